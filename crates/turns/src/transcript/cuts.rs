//! Where a trim may cut a conversation.
//!
//! A trim must take every record of its turns, and a channel can lose only its start. So the messages that were queued
//! behind those turns go too. Such a turn lives on, because its first `start` repeats its content, and that copy lies
//! among its own records and goes with them. A cut is sound once every turn that was queued at it has such a copy, and
//! has finished, since the broker keeps an unfinished turn's message and all that follows it.

use std::collections::VecDeque;

use runnel_proto::wire::Message;

use super::{Checkpoint, Transcript};
use crate::json::Fields;

#[derive(Clone, Copy)]
pub struct Cut {
    /// The last record that it covers.
    pub through: u64,
    pub turns: usize,
    /// Whether the queued messages stay, which they can if no words of a trimmed turn follow them.
    keeps_queue: bool,
}

impl Cut {
    /// The state of its `trim` record. `past` has been read through the cut.
    pub fn state(self, past: &Transcript) -> Option<Checkpoint> {
        if self.keeps_queue { past.checkpoint() } else { Some(past.cut()) }
    }
}

/// Finds the latest sound cut that takes only records up to a time.
pub struct Cuts {
    cutoff: u64,
    passed: usize,
    /// There have been only messages, stops and skips from this record on.
    wordless_from: u64,
    /// Those whose queued turns have yet to finish, oldest first.
    pending: VecDeque<Cut>,
    pub latest: Option<Cut>,
}

impl Cuts {
    pub fn new(cutoff: u64) -> Cuts {
        Cuts { cutoff, passed: 0, wordless_from: u64::MAX, pending: VecDeque::new(), latest: None }
    }

    /// Applies the next record of a conversation that is being read from its start. Says whether to go on.
    pub fn take(&mut self, transcript: &mut Transcript, message: &Message) -> bool {
        for seq in transcript.apply(message) {
            if transcript.turns.get(&seq).is_some_and(|turn| turn.ended_at.is_some() && !turn.is_repeated) {
                self.pending.retain(|cut| cut.through < seq);
            }
        }
        let (through, body) = (transcript.position.seq, String::from_utf8_lossy(&message.body));
        let record = Fields::of(&body);
        self.wordless_from = match record.kind() {
            "message" | "stop" | "skip" => self.wordless_from.min(through),
            _ => u64::MAX,
        };
        if record.kind() == "stop" && record.get::<String>("id").is_none() {
            // A library of a6452b6b knows no carried turns, and would apply the stop to a later one.
            let latest = transcript.turns.keys().next_back().copied().unwrap_or(0);
            self.pending.retain(|cut| cut.through >= latest);
        }
        let (count, is_old) = (transcript.forget_finished(), message.time <= self.cutoff);
        self.passed += count;
        // What follows the last of those turns goes too, since it may be an earlier title.
        if is_old && (count > 0 || (self.passed > 0 && transcript.turns.is_empty())) {
            self.pending.push_back(Cut { through, turns: self.passed, keeps_queue: false });
        }
        // A turn that was stopped in the queue has had no `start`.
        if count > 0
            && let Some(stopped) = transcript.turns.values().find(|turn| turn.ended_at.is_some())
        {
            self.pending.retain(|cut| cut.through < stopped.seq);
        }
        let unfinished = transcript.current().map_or(u64::MAX, |turn| turn.seq);
        if is_old && count > 0 && (self.wordless_from..=through).contains(&unfinished) {
            self.pending.clear();
            self.latest = Some(Cut { through, turns: self.passed, keeps_queue: true });
        }
        while let Some(cut) = self.pending.pop_front_if(|cut| cut.through < unfinished) {
            self.latest = Some(cut);
        }
        is_old || !self.pending.is_empty()
    }
}
