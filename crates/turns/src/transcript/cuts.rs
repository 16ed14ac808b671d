//! Where a trim cuts a conversation.
//!
//! A trim must take every record of its turns, and a channel can lose only its start. So the messages that were queued
//! behind those turns go too. Such a turn lives on, because its first `start` repeats its content, and that copy lies
//! among its own records and goes with them. A cut is whole once every turn that was queued at it has such a copy, and
//! has finished, since the broker keeps an unfinished turn's message and all that follows it.
//!
//! A trim takes only whole cuts, so all that it hides from readers can be erased.

use std::collections::VecDeque;

use runnel_proto::wire::Message;

use super::Transcript;

#[derive(Clone, Copy)]
pub struct Cut {
    /// The last record that it covers.
    pub through: u64,
    pub turns: usize,
}

/// Finds the best cut that covers only records up to a time.
#[derive(Default)]
pub struct Cuts {
    cutoff: u64,
    /// No cut ends before this record.
    earliest: u64,
    passed: usize,
    /// The whole cuts whose queued turns have yet to finish, oldest first.
    pending: VecDeque<Cut>,
    whole: Option<Cut>,
    /// The record at which the last old turn has ended.
    wanted: u64,
}

impl Cuts {
    /// `present` has been read to the conversation's end.
    pub fn new(cutoff: u64, present: &Transcript) -> Cuts {
        Cuts { cutoff, earliest: present.copied_through(), ..Cuts::default() }
    }

    pub fn best(&self) -> Option<Cut> {
        self.whole
    }

    /// Whether the best cut leaves records of old turns.
    pub fn falls_short(&self) -> bool {
        self.whole.map_or(0, |cut| cut.through) < self.wanted
    }

    /// Applies the next record of a conversation that is being read from its start. Says whether to go on.
    pub fn take(&mut self, transcript: &mut Transcript, message: &Message) -> bool {
        for seq in transcript.apply(message) {
            if transcript.turns.get(&seq).is_some_and(|turn| turn.ended_at.is_some() && !turn.is_repeated) {
                self.pending.retain(|cut| cut.through < seq);
            }
        }
        let (count, through) = (transcript.forget_finished(), transcript.position.seq);
        let (unfinished, is_old) = (transcript.current().map(|turn| turn.seq), message.time <= self.cutoff);
        self.passed += count;
        // A stored trim of format 7 or earlier may have hidden a turn, and kept its records.
        let ends_hidden = transcript.restoring.as_ref().is_some_and(|start| start.seq == through);
        let ends_turn = count > 0 || ends_hidden;
        if is_old && ends_turn {
            self.wanted = through;
        }
        // What follows the last of those turns goes too, since it may be an earlier title.
        let is_cut =
            is_old && through >= self.earliest && (ends_turn || (self.passed > 0 && unfinished.is_none()));
        // A turn that was stopped in the queue has had no `start`.
        if is_cut && transcript.turns.values().all(|turn| turn.ended_at.is_none() && turn.halt.is_none()) {
            self.pending.push_back(Cut { through, turns: self.passed });
        }
        while let Some(cut) = self.pending.pop_front_if(|cut| unfinished.is_none_or(|seq| cut.through < seq))
        {
            self.whole = Some(cut);
        }
        is_old || !self.pending.is_empty()
    }
}
