//! A worker's inbox, which any thread may post to.
//!
//! Waking a thread costs about as much as ten messages. So a post wakes the owner only if it is asleep and no earlier
//! post has woken it, and what can wait for the owner's next step wakes nobody.
//!
//! A post never blocks, since two workers that waited for each other's room would wait for ever. Instead, workers
//! read no clients while any mailbox [is full](Mailbox::is_full).

use super::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use super::sync::{Mutex, MutexGuard};

/// With the smallest messages, this is about 10 ms of a worker's time.
pub const FULL_BYTES: usize = 1 << 20;

pub struct Mailbox<T> {
    state: Mutex<State<T>>,
    /// The size of the letters. It changes only while `state` is locked.
    bytes: AtomicUsize,
    wake: Box<dyn Fn() + Send + Sync>,
}

struct State<T> {
    letters: Vec<T>,
    owner: Owner,
}

#[derive(Clone, Copy, PartialEq)]
enum Owner {
    Awake,
    Asleep,
    /// It must take its letters before it sleeps again.
    Alerted,
    Gone,
}

impl<T> Mailbox<T> {
    /// `wake` must end the owner's present sleep, or else its next.
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Mailbox<T> {
        let state = Mutex::new(State { letters: Vec::new(), owner: Owner::Awake });
        Mailbox { state, bytes: AtomicUsize::new(0), wake: Box::new(wake) }
    }

    fn lock(&self) -> MutexGuard<'_, State<T>> {
        self.state.lock().expect("nothing panics while it has a mailbox locked")
    }

    /// Adds a letter, which waits for the owner's next step unless an [`Mailbox::alert`] follows.
    pub fn post(&self, letter: T, bytes: usize) {
        let mut state = self.lock();
        if state.owner != Owner::Gone {
            state.letters.push(letter);
            self.bytes.fetch_add(bytes, Relaxed);
        }
    }

    /// Has the owner begin another step as soon as it can.
    pub fn alert(&self) {
        let mut state = self.lock();
        let was = state.owner;
        if was != Owner::Gone {
            state.owner = Owner::Alerted;
        }
        drop(state);
        if was == Owner::Asleep {
            (self.wake)();
        }
    }

    pub fn is_full(&self) -> bool {
        self.bytes.load(Relaxed) >= FULL_BYTES
    }

    /// Says whether the owner may sleep. If so, the next alert wakes it.
    pub fn may_sleep(&self) -> bool {
        let mut state = self.lock();
        if state.owner == Owner::Awake {
            state.owner = Owner::Asleep;
        }
        state.owner == Owner::Asleep
    }

    /// Notes that the owner begins a step, which answers all alerts so far. False if the mailbox has been closed.
    pub fn begin_step(&self) -> bool {
        let mut state = self.lock();
        if state.owner != Owner::Gone {
            state.owner = Owner::Awake;
        }
        state.owner == Owner::Awake
    }

    /// Takes the letters, in the order in which they were posted.
    pub fn take(&self) -> Vec<T> {
        let mut state = self.lock();
        self.bytes.store(0, Relaxed);
        std::mem::take(&mut state.letters)
    }

    /// Ends the owner's loop. The letters are dropped, and so are all later ones.
    pub fn close(&self) {
        self.lock().owner = Owner::Gone;
        drop(self.take());
        (self.wake)();
    }
}
