//! The turns of a copy that have no message, because a trim of the original has [carried](super::cuts) them.
//!
//! Such a turn's first `start` stands in for its message. It was sent before every message that the copy has, so it
//! takes the `seq` of the first turn that has not started, even if that has ended in the queue, and each of those takes
//! the next one's. The last takes that of the `start`.

use std::sync::Arc;

use runnel_proto::wire::Message;
use serde::{Deserialize, Serialize};

use super::{Transcript, Turn};
use crate::json::Fields;

/// The latest `start` that has stood in for a message. Up to there, a turn's `seq` need not be that of its message.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Adopted {
    pub seq: u64,
    id: String,
}

impl Transcript {
    /// That of the latest [`Adopted`], or 0.
    pub fn adopted_at(&self) -> u64 {
        self.summary.adopted.as_ref().map_or(0, |it| it.seq)
    }

    /// A trim takes all the records up to this one or none, since they have their meaning only together.
    pub fn copied_through(&self) -> u64 {
        self.summary.original.as_ref().map_or(0, |it| it.through).max(self.adopted_at())
    }

    /// The turns that a carried one goes ahead of. Some readers lack those that had ended at the latest checkpoint.
    fn unstarted(&self) -> Vec<u64> {
        let oldest = self.current().map_or(u64::MAX, |turn| turn.seq);
        let moves = |turn: &&Arc<Turn>| {
            turn.seq >= oldest || (turn.attempt == 0 && turn.seq > self.summary.checkpoint_seq)
        };
        let mut seqs = Vec::from_iter(self.turns.values().rev().take_while(moves).map(|turn| turn.seq));
        seqs.reverse();
        seqs
    }

    /// Makes a turn of a `start`, if it is certain that none has had its id. Gives its `seq`.
    pub(super) fn adopt(&mut self, message: &Message, record: &Fields) -> Option<u64> {
        let knows_all_ids = !self.lacks_summary && self.summary.ids.count() == self.summary.count;
        let is_first = record.raw("content").is_some() && record.get::<u64>("epoch").is_some();
        (knows_all_ids && is_first && self.current().is_none_or(|turn| turn.attempt == 0)).then_some(())?;
        let previous = self.summary.adopted.as_ref().map(|it| it.id.clone());
        let turn = Turn::of(message, record, previous.clone()).filter(|turn| !self.knows(&turn.id))?;

        let last = (self.summary.last_id.clone()).filter(|id| Some(id) != previous.as_ref());
        let mut seqs = self.unstarted();
        if previous.is_none() && seqs.contains(&self.summary.title_seq) {
            self.summary.title_seq = 0;
        }
        self.count_turn(&turn);
        self.summary.last_id = last.or(Some(turn.id.clone()));
        self.summary.adopted = Some(Adopted { seq: turn.seq, id: turn.id.clone() });

        self.unfinished.clear();
        seqs.push(turn.seq);
        let mut queue = Vec::from_iter(seqs.iter().filter_map(|seq| self.turns.remove(seq)));
        if let Some(next) = queue.first_mut().filter(|next| next.parent == previous) {
            Arc::make_mut(next).parent = Some(turn.id.clone());
        }
        for (turn, &seq) in [turn].into_iter().chain(queue.into_iter().map(Arc::unwrap_or_clone)).zip(&seqs) {
            self.insert(Turn { seq, ..turn });
        }
        Some(seqs[0])
    }
}
