//! In which generation each message of a life was written.
//!
//! A restore or a salvage may take a life back to an earlier `seq`, and its next messages then get positions that other messages
//! have had. A reader that shows only a position would skip them. So a reader also shows the generation in which it got there,
//! and its position counts only if that message had been written by then.

use super::Record;
use crate::codec::{Malformed, Put, Reader};

/// The first message that a life got in a later generation than its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Boundary {
    first: u64,
    generation: u64,
}

impl Record {
    /// Call when the last message has just been added, in `generation`.
    #[inline]
    pub fn note_generation(&mut self, generation: u64) {
        if !self.is_in_generation(generation) {
            self.extras.get_or_insert_default().boundaries.push(Boundary { first: self.last, generation });
        }
    }

    /// Whether the last message is known to have been written in `generation`, which is the latest.
    #[inline]
    pub(super) fn is_in_generation(&self, generation: u64) -> bool {
        // Lives are numbered from their generation, so most records never need more than that.
        self.life > generation || self.generation_of(self.last) >= generation
    }

    /// Counts the last so many messages as written in `generation`, which is the latest. Says whether there are any.
    pub fn redate(&mut self, count: u64, generation: u64) -> bool {
        let first = self.last.saturating_sub(count) + 1;
        if first <= self.last {
            let boundaries = &mut self.extras.get_or_insert_default().boundaries;
            boundaries.retain(|boundary| boundary.first < first);
            boundaries.push(Boundary { first, generation });
        }
        first <= self.last
    }

    /// The generation in which a message of the present life was written, or 0 if that is the life's own.
    pub fn generation_of(&self, seq: u64) -> u64 {
        let mut boundaries = self.extras.iter().flat_map(|extras| &extras.boundaries);
        boundaries.rfind(|boundary| boundary.first <= seq).map_or(0, |boundary| boundary.generation)
    }
}

pub(super) fn encode(boundaries: &[Boundary], out: &mut Vec<u8>) {
    out.number(boundaries.len() as u64);
    for boundary in boundaries {
        out.number(boundary.first);
        out.number(boundary.generation);
    }
}

pub(super) fn decode(reader: &mut Reader) -> Result<Vec<Boundary>, Malformed> {
    let count: u32 = reader.number()?;
    (0..count).map(|_| Ok(Boundary { first: reader.number()?, generation: reader.number()? })).collect()
}

#[cfg(test)]
mod tests {
    use runnel_proto::Position;
    use runnel_proto::wire::Topic;

    use super::*;
    use crate::message::Location;
    use crate::summary::Summary;

    /// One channel, which is stored and read back after each step.
    #[derive(Clone, Default)]
    struct Shard(Summary, Record);

    impl Shard {
        fn send(mut self, count: u64) -> Shard {
            for _ in 0..count {
                self.1.send(&Topic::default(), (1, 1), Location::default(), &mut self.0.lives).unwrap();
                self.1.note_generation(self.0.generation());
            }
            let mut bytes = Vec::new();
            self.1.encode(&mut bytes);
            Shard(self.0, Record::decode(&bytes).unwrap())
        }

        fn restore(mut self, generation: u64) -> Shard {
            self.0.generations.push(generation);
            self.0.lives = generation;
            self
        }

        /// The `seq`s at which a reader that was told `generation` may go on.
        fn accepted(&self, generation: u64) -> Vec<u64> {
            let stands = |&seq: &u64| self.0.has_kept(&self.1, Position::new(self.1.life, seq), generation);
            (0..=self.1.last).filter(stands).collect()
        }
    }

    #[test]
    fn a_position_counts_only_in_a_generation_that_had_its_message() {
        let twice = Shard::default().send(2).restore(100).send(2).restore(200).restore(300).send(1);
        assert_eq!(twice.accepted(0), [0, 1, 2]);
        assert_eq!((twice.accepted(100), twice.accepted(200)), (vec![0, 1, 2, 3, 4], vec![0, 1, 2, 3, 4]));
        assert_eq!(twice.accepted(300), [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn no_position_counts_from_a_restore_that_another_has_undone() {
        // The first restore was of an earlier backup, so its readers have seen other messages from 3 on.
        let second = Shard::default().send(5).restore(200).send(1);
        assert_eq!(second.accepted(100), [0; 0]);
    }

    #[test]
    fn redated_messages_belong_to_the_latest_generation_whatever_they_did_before() {
        let mut shard = Shard::default().send(3).restore(100).send(1).restore(200);
        assert!(shard.1.redate(2, 200) && !Record::default().redate(2, 200));
        let shard = shard.send(1);
        assert_eq!((shard.accepted(0), shard.accepted(100)), (vec![0, 1, 2], vec![0, 1, 2]));
        assert_eq!(shard.accepted(200), [0, 1, 2, 3, 4, 5]);
    }

    #[test]
    fn a_life_that_no_restore_has_outlived_stores_and_shows_no_generation() {
        let (old, new) = (Shard::default().send(3), Shard::default().restore(100).send(3));
        for Shard(summary, record) in [&old, &new] {
            assert_eq!((record.extras.is_none(), summary.generation_shown(record.life)), (true, 0));
        }
        assert_eq!(new.accepted(0), [0, 1, 2, 3]);
        assert_eq!(old.restore(100).0.generation_shown(1), 100);
    }
}
