//! The newest messages of some channels, so that an attach, a loan or a follow need not begin with a read from disk.
//!
//! A position names one message for good, so nothing here can be stale. Whatever is missing is read as any backlog is.

use std::collections::VecDeque;

use bytes::Bytes;
use runnel_proto::Position;

use crate::ids::Map;

/// What a message costs here beyond its bytes.
const OVERHEAD: usize = 96;

#[derive(Default)]
pub struct Recent {
    messages: Map<Position, Bytes>,
    oldest_first: VecDeque<Position>,
    bytes: usize,
}

impl Recent {
    /// Copies a message, since a part of an entry would keep all of it. One that would push out many is left out.
    pub fn keep(&mut self, position: Position, message: &[u8], limit: usize) {
        if message.len() > limit / 4 {
            return;
        }
        self.messages.insert(position, Bytes::copy_from_slice(message));
        self.oldest_first.push_back(position);
        self.bytes += OVERHEAD + message.len();
        while self.bytes > limit {
            let oldest = self.oldest_first.pop_front().and_then(|oldest| self.messages.remove(&oldest));
            self.bytes -= OVERHEAD + oldest.expect("each was kept once").len();
        }
    }

    /// A message as the log has it.
    pub fn get(&self, position: Position) -> Option<Bytes> {
        self.messages.get(&position).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_go_first_and_a_large_one_pushes_out_nothing() {
        let (mut recent, limit) = (Recent::default(), 3 * (OVERHEAD + 10));
        (1..=5).for_each(|seq| recent.keep(Position::new(1, seq), &[seq as u8; 10], limit));
        recent.keep(Position::new(1, 6), &[6; 100], limit);
        let kept = (1..=6).filter_map(|seq| recent.get(Position::new(1, seq))).map(|message| message[0]);
        assert_eq!(kept.collect::<Vec<_>>(), [3, 4, 5]);
    }
}
