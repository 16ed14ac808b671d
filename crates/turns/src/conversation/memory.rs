//! The conversations that a client has lately read, which its senders, workers and watchers share.
//!
//! An entry is made only of records that the broker has given, with the broker's times, and has nothing of an output.
//! It may be out of date, deleted, or undone by a restore. So **nobody acts on it before the broker has confirmed it,**
//! by an inspect, a follow or a conditional append that names its position and its generation.
//!
//! A loan's deliveries have no generation, so they leave the entry's as it is. If that is an earlier one than theirs,
//! the broker refuses it, and the conversation is loaded again.

use std::collections::BTreeMap;

use futures_channel::oneshot;
use futures_util::FutureExt;
use futures_util::future::Shared;
use runnel_proto::Position;
use runnel_proto::wire::Message;

use crate::transcript::{Hashes, Transcript};

/// Beyond about this much, the entries that have been unused for longest are dropped.
const MAX_BYTES: usize = 32 << 20;
/// What an entry counts besides its transcript.
const ENTRY_BYTES: usize = 2 << 10;
/// An entry is dropped once it has so many turns more than twice those that were loaded. Users copy it, so it must
/// not grow far beyond what they want.
const SPARE_TURNS: usize = 128;

/// A topic, and a conversation's name.
pub type Key = (String, String);
/// Gives a value once a sender has listed its message, and is cancelled if it could not.
pub type Listed = Shared<oneshot::Receiver<()>>;

#[derive(Default)]
pub struct Memory {
    entries: BTreeMap<Key, Entry>,
    /// The keys by their entries' `used_at`.
    by_use: BTreeMap<u64, Key>,
    uses: u64,
    bytes: usize,
}

#[derive(Default)]
pub struct Entry {
    pub transcript: Transcript,
    pub generation: u64,
    /// The position that this client's latest send has had, or would have had.
    pub sent: Position,
    /// The latest message that this client has stored, with its generation.
    listed: Option<(Position, u64, Listed)>,
    /// The `seq` of some archives, and all their ids.
    archived: (Vec<u64>, Vec<Hashes>),
    most_turns: usize,
    bytes: usize,
    used_at: u64,
}

impl Entry {
    fn is_of(&self, transcript: &Transcript, generation: u64) -> bool {
        (self.transcript.position.life, self.generation) == (transcript.position.life, generation)
    }
}

impl Memory {
    pub fn get(&self, key: &Key) -> Option<&Entry> {
        self.entries.get(key)
    }

    /// Keeps what a load has read.
    pub fn remember(&mut self, key: Key, transcript: &Transcript, generation: u64) {
        let Entry { sent, listed, .. } = self.forget(&key).unwrap_or_default();
        let (most_turns, bytes) =
            (2 * transcript.turns.len() + SPARE_TURNS, ENTRY_BYTES + transcript.bytes());
        let transcript = transcript.clone();
        self.insert(
            key,
            Entry { transcript, generation, sent, listed, most_turns, bytes, ..Entry::default() },
        );
    }

    /// Applies a record if it is the entry's next. A conversation's first record begins an entry.
    pub fn advance(&mut self, key: &Key, message: &Message, generation: Option<u64>) {
        let (position, known) = (message.position.unwrap_or_default(), self.entries.get(key));
        if position.seq == 1 && known.is_none_or(|it| it.transcript.position.life < position.life) {
            self.remember(key.clone(), &Transcript::new(position.life), generation.unwrap_or(0));
        }
        let is_next = |it: &Entry| {
            it.transcript.position.next() == position && generation.is_none_or(|own| own == it.generation)
        };
        let Some(mut entry) = self.entries.get(key).is_some_and(is_next).then(|| self.forget(key)).flatten()
        else {
            return;
        };
        let removals = entry.transcript.removals();
        entry.transcript.apply(message);
        entry.bytes += Transcript::bytes_of(message);
        // Only a load settles what a trim or a copy's records mean.
        if entry.transcript.removals() == removals && entry.transcript.turns.len() <= entry.most_turns {
            self.insert(key.clone(), entry);
        }
    }

    /// Whether the archives that a transcript names have this id, if they are remembered.
    pub fn has_archived(&self, key: &Key, of: &Transcript, generation: u64, id: &str) -> Option<bool> {
        let (seqs, ids) = &self.entries.get(key).filter(|it| it.is_of(of, generation))?.archived;
        (*seqs == of.summary.archives).then(|| ids.iter().any(|it| it.contains(id)))
    }

    pub fn note_archived(&mut self, key: &Key, of: &Transcript, generation: u64, ids: Vec<Hashes>) {
        if let Some(entry) = self.entries.get_mut(key).filter(|it| it.is_of(of, generation)) {
            entry.archived = (of.summary.archives.clone(), ids);
        }
    }

    pub fn note_send(&mut self, key: &Key, position: Position) {
        self.entries.get_mut(key).into_iter().for_each(|entry| entry.sent = position);
    }

    /// The sender of this message uses the result once it has listed it.
    pub fn note_listing(&mut self, key: &Key, message: Position, generation: u64) -> oneshot::Sender<()> {
        let (done, listed) = oneshot::channel();
        if let Some(entry) = self.entries.get_mut(key) {
            entry.listed = Some((message, generation, listed.shared()));
        }
        done
    }

    /// Absent unless this client has sent the message.
    pub fn listing_of(&self, key: &Key, message: Position, generation: u64) -> Option<Listed> {
        let (own, own_generation, listed) = self.entries.get(key)?.listed.as_ref()?;
        ((*own, *own_generation) == (message, generation)).then(|| listed.clone())
    }

    /// A token without `consume` is given messages without their headers, and nothing shows that. So a server that begins
    /// must not answer a turn that an earlier token has read.
    pub fn forget_unfinished(&mut self, topic: &str) {
        let unfinished =
            self.entries.iter().filter(|(key, it)| key.0 == topic && it.transcript.current().is_some());
        for key in Vec::from_iter(unfinished.map(|(key, _)| key.clone())) {
            self.forget(&key);
        }
    }

    pub fn forget(&mut self, key: &Key) -> Option<Entry> {
        let entry = self.entries.remove(key)?;
        self.by_use.remove(&entry.used_at);
        self.bytes -= entry.bytes;
        Some(entry)
    }

    fn insert(&mut self, key: Key, entry: Entry) {
        if entry.bytes > MAX_BYTES {
            return;
        }
        (self.uses, self.bytes) = (self.uses + 1, self.bytes + entry.bytes);
        self.by_use.insert(self.uses, key.clone());
        self.entries.insert(key, Entry { used_at: self.uses, ..entry });
        while self.bytes > MAX_BYTES
            && let Some((_, oldest)) = self.by_use.pop_first()
        {
            self.forget(&oldest);
        }
    }
}
