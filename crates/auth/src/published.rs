//! The keys that an identity provider publishes, on their way from whoever fetches them to a [`Verifier`](crate::Verifier).
//!
//! A provider may sign with a new key at once. So a token with an unknown `kid` asks for a fetch, and is told to try again
//! until one has ended that began after it. Only then is it known to be bad.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// Anyone can make up a `kid`. Beyond so many, a token with an unknown one is refused at once.
const MAX_UNKNOWN_IDS: usize = 64;
/// How long an unknown `kid` is remembered.
const UNKNOWN_ID_LIFE: Duration = Duration::from_secs(60);
const NO_KEYS: &[u8] = br#"{"keys": []}"#;

/// The last key set that was fetched. It stays in force for a stated time.
pub struct Published {
    pub(crate) address: String,
    lasts: Duration,
    state: Mutex<State>,
    is_wanted: Condvar,
}

struct State {
    text: Vec<u8>,
    /// The text had this age at this moment.
    age: (Duration, Instant),
    /// When the last fetch that has ended began, and the same as of the verifier's last look.
    tried_at: Instant,
    taken_at: Instant,
    /// By hash, with the moment when each was first seen.
    unknown_ids: HashMap<u64, Instant>,
    is_wanted: bool,
}

impl Published {
    /// Begins with a key set of this `age`. Each set is dropped when it is as old as `lasts`.
    pub fn new(address: String, lasts: Duration, text: Vec<u8>, age: Duration) -> Published {
        let (now, unknown_ids) = (Instant::now(), HashMap::new());
        let state =
            State { text, age: (age, now), tried_at: now, taken_at: now, unknown_ids, is_wanted: false };
        Published { address, lasts, state: Mutex::new(state), is_wanted: Condvar::new() }
    }

    /// How long ago the keys were fetched.
    pub fn age(&self) -> Duration {
        self.state.lock().age()
    }

    /// Waits until a token with an unknown key has come, or for so long.
    pub fn wait_until_wanted(&self, most: Duration) {
        let mut state = self.state.lock();
        self.is_wanted.wait_while_for(&mut state, |state| !state.is_wanted, most);
        state.is_wanted = false;
    }

    /// Takes the result of a fetch that `began` then: a key set that parses, or nothing.
    pub fn fetched(&self, began: Instant, text: Option<Vec<u8>>) {
        let mut state = self.state.lock();
        state.tried_at = began;
        state.unknown_ids.retain(|_, seen_at| seen_at.elapsed() < UNKNOWN_ID_LIFE);
        if let Some(text) = text {
            (state.text, state.age) = (text, (Duration::ZERO, began));
        }
    }

    /// The key set in force, and what to pass to [`Published::note_taken`] once tokens are judged by it.
    pub(crate) fn look(&self) -> (Vec<u8>, Instant) {
        let state = self.state.lock();
        (if state.age() < self.lasts { state.text.clone() } else { NO_KEYS.to_vec() }, state.tried_at)
    }

    pub(crate) fn note_taken(&self, tried_at: Instant) {
        self.state.lock().taken_at = tried_at;
    }

    /// Asks for a fetch. Says whether the provider may yet turn out to have a key that was not there at `looked_at`.
    pub(crate) fn may_have(&self, id: &str, looked_at: Instant) -> bool {
        let (id, mut state) = (crate::subject_hash(id), self.state.lock());
        state.is_wanted = true;
        self.is_wanted.notify_one();
        if state.unknown_ids.len() < MAX_UNKNOWN_IDS {
            state.unknown_ids.entry(id).or_insert(looked_at);
        }
        state.unknown_ids.get(&id).is_some_and(|&seen_at| seen_at >= state.taken_at)
    }
}

impl State {
    fn age(&self) -> Duration {
        self.age.0.saturating_add(self.age.1.elapsed())
    }
}
