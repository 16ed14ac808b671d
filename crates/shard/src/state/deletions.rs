//! The conversations that a shard has lately deleted, so that its leader can refuse a message from before a deletion.
//!
//! Every replica notes them as it applies its log, by a hash and only in memory. So nothing is left to erase, and no entry's
//! outcome may depend on them.

use std::collections::VecDeque;
use std::hash::BuildHasher;

use runnel_model::channel::Key;
use runnel_model::ids::LogTime;

use super::State;

/// They take 16 KiB at most.
const MAX_DELETIONS: usize = 1_024;

/// Whether a conversation has been deleted since some time.
#[derive(Debug, PartialEq)]
pub enum Deleted {
    No,
    Yes,
    /// The time is before this replica's start, or before the oldest deletion that it has room for.
    Unknown,
}

pub struct Deletions {
    /// Each one's time and the hash of its key, oldest first.
    latest: VecDeque<(LogTime, u64)>,
    /// Every deletion after this time is there.
    complete_after: LogTime,
}

fn hash(key: Key) -> u64 {
    foldhash::quality::FixedState::default().hash_one((key.topic, key.name))
}

impl Deletions {
    pub fn beginning_at(time: LogTime) -> Deletions {
        Deletions { latest: VecDeque::new(), complete_after: time }
    }

    fn note(&mut self, key: Key, time: LogTime) {
        if self.latest.len() == MAX_DELETIONS
            && let Some((forgotten, _)) = self.latest.pop_front()
        {
            self.complete_after = forgotten;
        }
        self.latest.push_back((time, hash(key)));
    }

    pub fn since(&self, key: Key, time: LogTime) -> Deleted {
        let wanted = hash(key);
        let mut later = self.latest.iter().rev().take_while(|(deleted_at, _)| *deleted_at > time);
        if later.any(|(_, deleted)| *deleted == wanted) {
            Deleted::Yes
        } else if time < self.complete_after {
            Deleted::Unknown
        } else {
            Deleted::No
        }
    }
}

impl State {
    /// Call it when a channel is deleted or closed, but not for the deletion of a closed one.
    pub(super) fn note_deletion(&mut self, key: Key) {
        let Some(topic) = self.summary.eras(key.topic).map(|eras| eras.topic()) else { return };
        let has_outputs = || {
            let mut others = self.summary.topics.iter().map(|eras| eras.topic());
            others.any(|it| it.holds_turns && it.name.strip_suffix(".output") == Some(&topic.name))
        };
        // The topic of the outputs holds turns too, and loses a channel at the end of each.
        if topic.holds_turns && (!topic.name.ends_with(".output") || has_outputs()) {
            self.deletions.note(key, self.summary.time);
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::ids::TopicId;

    use super::*;

    #[test]
    fn a_deletion_that_has_been_forgotten_is_never_denied() {
        let key = |name: &'static str| Key { topic: TopicId(1), name: name.as_bytes() };
        let mut deletions = Deletions::beginning_at(10);
        deletions.note(key("a"), 20);
        assert_eq!(deletions.since(key("a"), 19), Deleted::Yes);
        assert_eq!(deletions.since(key("a"), 20), Deleted::No);
        assert_eq!(deletions.since(key("b"), 10), Deleted::No);
        assert_eq!(deletions.since(key("b"), 9), Deleted::Unknown);
        for _ in 0..MAX_DELETIONS {
            deletions.note(key("b"), 30);
        }
        assert_eq!(deletions.since(key("a"), 19), Deleted::Unknown);
        assert_eq!(deletions.since(key("a"), 20), Deleted::No);
    }
}
