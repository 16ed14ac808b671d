//! The pieces of an answer that have yet to be stored, one in each record.

use std::collections::VecDeque;

use runnel_client_core::Outcome;
use runnel_proto::Code;

use crate::transcript::{Answer, Mark, Part};

pub struct Pieces(VecDeque<Vec<Part>>);

impl Pieces {
    /// What an answer has beyond a mark, in at least one piece.
    pub fn of(answer: &Answer, mark: Mark, room: usize) -> Pieces {
        Pieces(answer.pieces_since(mark, room).into())
    }

    pub fn first(&self) -> Option<&[Part]> {
        self.0.front().map(Vec::as_slice)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Takes the outcome of storing the first piece. Gives nothing if that has been split, to be tried again.
    ///
    /// A quota of bytes bounds a record's size too, and only its refusal tells of that.
    pub fn advance<T>(&mut self, outcome: Outcome<T>) -> Outcome<Option<T>> {
        let piece = self.0.pop_front().unwrap_or_default();
        if outcome.as_ref().is_err_and(|failure| failure.code() == Code::MessageTooLarge) {
            let mut whole = Answer::default();
            piece.into_iter().for_each(|part| _ = whole.push(part));
            let smaller = whole.pieces_since(Mark::default(), whole.bytes() / 2);
            if smaller.len() > 1 {
                smaller.into_iter().rev().for_each(|piece| self.0.push_front(piece));
                return Ok(None);
            }
        }
        outcome.map(Some)
    }
}
