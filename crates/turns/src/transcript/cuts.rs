//! Where a trim cuts a conversation.
//!
//! A trim must take every record of its turns, and a channel can lose only its start. So the messages that were queued
//! behind those turns go too. Such a turn lives on, because its first `start` repeats its content, and that copy lies
//! among its own records and goes with them. A cut is whole once every turn that was queued at it has such a copy, and
//! has finished, since the broker keeps an unfinished turn's message and all that follows it.
//!
//! Until then a trim cuts before the queued messages, which only hides what follows them. A later trim makes it whole.

use std::collections::VecDeque;

use runnel_proto::wire::Message;

use super::{Checkpoint, Transcript};
use crate::json::Fields;

#[derive(Clone, Copy)]
pub struct Cut {
    /// The last record that it covers.
    pub through: u64,
    pub turns: usize,
    /// The first record that it keeps.
    first: u64,
}

impl Cut {
    /// The state of its `trim` record. `past` has been read through the cut.
    pub fn state(self, past: &Transcript) -> Option<Checkpoint> {
        if self.first > self.through { Some(past.cut()) } else { past.checkpoint() }
    }
}

/// Finds the best cut that covers only records up to a time.
#[derive(Default)]
pub struct Cuts {
    cutoff: u64,
    passed: usize,
    /// The whole cuts whose queued turns have yet to finish, oldest first.
    pending: VecDeque<Cut>,
    whole: Option<Cut>,
    hiding: Option<Cut>,
}

impl Cuts {
    pub fn new(cutoff: u64) -> Cuts {
        Cuts { cutoff, ..Cuts::default() }
    }

    pub fn best(&self) -> Option<Cut> {
        let is_better = |cut: &Cut| self.whole.is_none_or(|it| cut.turns > it.turns && cut.first >= it.first);
        self.hiding.filter(is_better).or(self.whole)
    }

    /// Applies the next record of a conversation that is being read from its start. Says whether to go on.
    pub fn take(&mut self, transcript: &mut Transcript, message: &Message) -> bool {
        for seq in transcript.apply(message) {
            if transcript.turns.get(&seq).is_some_and(|turn| turn.ended_at.is_some() && !turn.is_repeated) {
                self.pending.retain(|cut| cut.through < seq);
            }
        }
        if !self.pending.is_empty() && is_stop_without_id(message) {
            // A library of a6452b6b knows no carried turns, and would apply the stop to a later one.
            let latest = transcript.turns.keys().next_back().copied().unwrap_or(0);
            self.pending.retain(|cut| cut.through >= latest);
        }
        let (count, through) = (transcript.forget_finished(), transcript.position.seq);
        let (unfinished, is_old) = (transcript.current().map(|turn| turn.seq), message.time <= self.cutoff);
        self.passed += count;
        let ends_hidden = transcript.restoring.as_ref().is_some_and(|start| start.seq == through);
        // What follows the last of those turns goes too, since it may be an earlier title.
        if is_old && (count > 0 || ends_hidden || (self.passed > 0 && unfinished.is_none())) {
            let cut = Cut { through, turns: self.passed, first: through + 1 };
            // A turn that was stopped in the queue has had no `start`.
            if transcript.turns.values().all(|turn| turn.ended_at.is_none()) {
                self.pending.push_back(cut);
            }
            if let Some(first) = unfinished.filter(|&seq| count > 0 && seq > transcript.first()) {
                self.hiding = Some(Cut { first, ..cut });
            }
        }
        while let Some(cut) = self.pending.pop_front_if(|cut| unfinished.is_none_or(|seq| cut.through < seq))
        {
            self.whole = Some(cut);
        }
        is_old || !self.pending.is_empty()
    }
}

fn is_stop_without_id(message: &Message) -> bool {
    let body = String::from_utf8_lossy(&message.body);
    let record = Fields::of(&body);
    record.kind() == "stop" && record.get::<String>("id").is_none()
}
