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

use super::{IMPORT_EPOCH, Transcript, Turn};

#[derive(Clone, Copy)]
pub struct Cut {
    /// The last record that it covers.
    pub through: u64,
    pub turns: usize,
}

/// Which turns are old.
#[derive(Clone, Copy)]
pub enum Cutoff {
    /// Those that ended by then. An imported turn goes by its original time.
    Time(u64),
    /// Those that ended before the record with this `seq`.
    Before(u64),
}

/// Finds the best cut that covers only old turns.
pub struct Cuts {
    cutoff: Cutoff,
    /// Whether a turn has started or ended beyond the cutoff. Until then an old turn may yet come, by an import.
    is_beyond: bool,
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
    pub fn new(cutoff: Cutoff, present: &Transcript) -> Cuts {
        let (is_beyond, passed, pending, whole, wanted) = Default::default();
        Cuts { cutoff, is_beyond, earliest: present.copied_through(), passed, pending, whole, wanted }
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
        let mut ended_at = None;
        for seq in transcript.apply(message) {
            if let Some(turn) = transcript.turns.get(&seq).filter(|turn| turn.ended_at.is_some()) {
                ended_at = turn.ended_at.filter(|_| turn.is_imported).or(Some(message.time));
                self.pending.retain(|cut| turn.is_repeated || cut.through < seq);
            }
        }
        let (count, through) = (transcript.forget_finished(), transcript.position.seq);
        let unfinished = transcript.current().map(|turn| turn.seq);
        let is_old = match self.cutoff {
            Cutoff::Time(cutoff) => !self.is_beyond && ended_at.unwrap_or(message.time) <= cutoff,
            Cutoff::Before(seq) => through < seq,
        };
        self.is_beyond |=
            !is_old && (ended_at.is_some() || transcript.output.is_some_and(|it| it != IMPORT_EPOCH));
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
        // A turn that was stopped in the queue has had no `start`, and none repeats the mark of an import.
        let can_carry = |turn: &Turn| turn.ended_at.is_none() && turn.halt.is_none() && !turn.is_importing;
        if is_cut && transcript.turns.values().all(|turn| can_carry(turn)) {
            self.pending.push_back(Cut { through, turns: self.passed });
        }
        while let Some(cut) = self.pending.pop_front_if(|cut| unfinished.is_none_or(|seq| cut.through < seq))
        {
            self.whole = Some(cut);
        }
        !self.is_beyond || !self.pending.is_empty()
    }
}
