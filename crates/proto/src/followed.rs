//! What both ends of a connection conclude from a follow's answer.

use crate::Position;
use crate::limits::window_cost;
use crate::wire::follow::Start;
use crate::wire::{Follow, Followed};

impl Followed {
    /// The position after which the next follow starts.
    pub fn next_after(&self) -> Position {
        self.messages.last().map_or(self.after, |message| message.position).unwrap_or_default()
    }

    /// Whether the channel is closed, and this answer reaches its end.
    pub fn is_finished(&self) -> bool {
        self.form.as_ref().is_some_and(|form| form.closed) && Some(self.next_after()) == self.end
    }

    /// Whether it is finished because the writer fell silent, so that the channel may be incomplete.
    pub fn is_abandoned(&self) -> bool {
        self.is_finished() && self.form.as_ref().is_some_and(|form| form.abandoned)
    }

    /// What its messages take from a window.
    pub fn cost(&self) -> u32 {
        self.messages.iter().map(|message| window_cost(&message.body, &message.headers)).sum()
    }
}

impl Follow {
    /// Makes this the follow that goes on from one of its answers, with what that has left of its window.
    pub fn go_on_from(&mut self, answer: &Followed) {
        self.start = Some(Start::After(answer.next_after()));
        self.generation = Some(answer.generation);
        self.goes_on = true;
        self.window = self.window.saturating_sub(answer.cost());
    }
}
