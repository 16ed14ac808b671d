//! Which lives have unread messages, as far as this run's checkpoints have shown.
//!
//! A segment's contents say whether a message was unread at its checkpoint, as most of a stream's are. Nearly all of those
//! are read moments later, and the checkpoint that stores the commit sees that. So reclaiming need not look them up.

use runnel_model::channel::Record;
use runnel_model::ids::{GroupId, LogTime, Map};
use runnel_proto::Position;

use crate::contents::Label;

/// The most lives that one space keeps from a checkpoint to the next. They take 800 KiB.
const MAX_LIVES: usize = 28_000;

/// Of one space. It is not stored.
#[derive(Clone, Debug)]
pub struct UnreadLives {
    /// If a message was applied after this time, its life has been in `lives` until every group had read it.
    since: LogTime,
    /// One that was deleted while it was unread stays.
    lives: Map<u64, Life>,
}

#[derive(Clone, Copy, Debug)]
struct Life {
    read_through: u64,
    /// One of the groups for which the index has an unread key.
    listed_group: GroupId,
}

impl UnreadLives {
    /// For a space whose last checkpoint has this time.
    pub fn since(time: LogTime) -> UnreadLives {
        UnreadLives { since: time, lives: Map::default() }
    }

    /// Takes a record that a checkpoint stores with its unread keys. Gives a group that had such a key before, if one is known.
    pub fn update(&mut self, record: &Record) -> Option<GroupId> {
        let before = match record.unread_groups().next() {
            Some(listed_group) => {
                self.lives.insert(record.life, Life { read_through: record.read_by_all(), listed_group })
            }
            None => self.lives.remove(&record.life),
        };
        before.map(|life| life.listed_group)
    }

    /// Whether a message may be unread. It must be [covered](UnreadLives::covers).
    #[inline]
    pub fn has(&self, at: Position) -> bool {
        self.lives.get(&at.life).is_some_and(|life| at.seq > life.read_through)
    }

    /// Whether it has seen the checkpoints of all of a piece's messages. A transfer's or a repair's are dated from 0.
    pub fn covers(&self, label: &Label) -> bool {
        label.earliest > self.since
    }

    /// Bounds the memory, after a checkpoint of this time.
    pub fn trim(&mut self, time: LogTime) {
        if self.lives.len() > MAX_LIVES {
            *self = UnreadLives::since(time);
        }
        self.lives.shrink_to(2 * self.lives.len());
    }
}
