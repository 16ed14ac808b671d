//! Lists an import's messages in the index as a checkpoint would: in runs, and the newest in their records' tails.
//!
//! They come in the order of the sender's log, so a channel's are spread over many commits. With a moved entry for each, merging
//! the index would take longer than the transfer does. So their locations wait here until a run is complete or the record
//! comes. Only what then fits into neither gets a moved entry. Nothing reads a space before its import has ended.

use std::collections::BTreeMap;

use runnel_model::channel::{RUN_LENGTH, Run};
use runnel_model::ids::{Map, SpaceId};
use runnel_model::message::{Address, Location};
use runnel_proto::Position;

use crate::contents::Item;
use crate::keys::Writes;
use crate::runs;

/// What has come of one run. A length of 0 means that the message has not.
#[derive(Default)]
struct PartialRun {
    addresses: [Address; RUN_LENGTH as usize],
    lengths: [u32; RUN_LENGTH as usize],
}

/// See the module.
#[derive(Default)]
pub struct Locations {
    /// Each by the position before its first message.
    waiting: BTreeMap<SpaceId, Map<Position, PartialRun>>,
}

/// The position before the run that has a message, and the message's place in that run.
fn place_of(Position { life, seq }: Position) -> (Position, usize) {
    let place = seq.saturating_sub(1) % RUN_LENGTH;
    (Position::new(life, seq.saturating_sub(1) - place), place as usize)
}

impl Locations {
    /// Takes some messages of one space, and writes the runs that they complete.
    pub fn add(&mut self, space: SpaceId, items: impl Iterator<Item = Item>, writes: &mut Writes) {
        let (waiting, mut complete) = (self.waiting.entry(space).or_default(), Vec::new());
        for Item { position, location, .. } in items {
            let (before, place) = place_of(position);
            let run = waiting.entry(before).or_default();
            (run.addresses[place], run.lengths[place]) = (location.address, location.length);
            if !run.lengths.contains(&0) {
                complete.extend(waiting.remove_entry(&before));
            }
        }
        write(space, complete, writes);
    }

    /// Gives the tail for a record whose newest message is `last`.
    pub fn take_tail(&mut self, space: SpaceId, last: Position, writes: &mut Writes) -> Run {
        let (before, _) = place_of(last);
        let Some(mut run) = self.waiting.get_mut(&space).and_then(|waiting| waiting.remove(&before)) else {
            return Run::new();
        };
        let tail = run.take_consecutive((last.seq % RUN_LENGTH) as usize);
        write(space, [(before, run)], writes);
        tail
    }

    /// Writes all that is waiting of a space.
    pub fn flush(&mut self, space: SpaceId, writes: &mut Writes) {
        write(space, self.waiting.remove(&space).unwrap_or_default(), writes);
    }

    /// Flushes the largest spaces until the rest fit into so many bytes.
    pub fn shrink_to(&mut self, bytes: usize, writes: &mut Writes) {
        while self.waiting.values().map(Map::len).sum::<usize>() * size_of::<(Position, PartialRun)>() > bytes
        {
            let largest = self.waiting.iter().max_by_key(|(_, waiting)| waiting.len());
            self.flush(*largest.expect("the sum is above 0").0, writes);
        }
    }

    /// Forgets the spaces that have been given up.
    pub fn retain(&mut self, is_needed: impl Fn(SpaceId) -> bool) {
        self.waiting.retain(|&space, _| is_needed(space));
    }
}

impl PartialRun {
    fn take(&mut self, place: usize) -> Option<Location> {
        let length = std::mem::take(&mut self.lengths[place]);
        (length > 0).then_some(Location { address: self.addresses[place], length })
    }

    /// Takes the messages before the place `end`, back to the first gap.
    fn take_consecutive(&mut self, end: usize) -> Run {
        let mut run = Run::from_iter((0..end).rev().map_while(|place| self.take(place)));
        run.reverse();
        run
    }
}

/// A run may lack its first messages, but no others. A space that is being imported is the home of all its lives.
fn write(
    space: SpaceId,
    partial_runs: impl IntoIterator<Item = (Position, PartialRun)>,
    writes: &mut Writes,
) {
    let mut whole_runs = Vec::new();
    for (before, mut partial) in partial_runs {
        let position = |place: usize| Position::new(before.life, before.seq.wrapping_add(place as u64 + 1));
        let run = partial.take_consecutive(RUN_LENGTH as usize);
        whole_runs.extend((!run.is_empty()).then(|| (position(RUN_LENGTH as usize - 1), run)));
        for place in 0..RUN_LENGTH as usize {
            if let Some(location) = partial.take(place) {
                runs::write_moved(space, Item::message(position(place), location), writes);
            }
        }
    }
    runs::write(|_| space, &whole_runs, writes);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::index::{Index, Lsm};
    use crate::read::moved_to;
    use crate::runs::RunReader;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn each_message_is_found_whatever_the_order_the_gaps_and_the_flushes(
            seqs in prop::sample::subsequence(Vec::from_iter(1..=75u64), 60..=75).prop_shuffle(),
            (flush_at, record_at) in (0..150usize, 40..150usize),
        ) {
            let (space, last) = (SpaceId(1), *seqs.iter().max().unwrap());
            let location = |seq: u64| Location { address: Address(seq << 40), length: seq as u32 };
            let (mut locations, mut writes, mut tail) = (Locations::default(), Writes::default(), Run::new());
            for (at, &seq) in seqs.iter().enumerate() {
                let item = Item::message(Position::new(7, seq), location(seq));
                locations.add(space, [item].into_iter(), &mut writes);
                locations.shrink_to(if at == flush_at { 0 } else { usize::MAX }, &mut writes);
                if at == record_at.min(seqs.len() - 1) {
                    tail = locations.take_tail(space, Position::new(7, last), &mut writes);
                }
            }
            locations.flush(space, &mut writes);
            let folder = tempfile::tempdir().unwrap();
            let index = Lsm::open(folder.path(), 1 << 20).unwrap();
            index.ingest(&mut writes.sorted()).unwrap();

            prop_assert!(tail.len() as u64 <= last % RUN_LENGTH);
            let (index, mut reader) = (index.snapshot().unwrap(), RunReader::default());
            for at in (1..=last).map(|seq| Position::new(7, seq)) {
                let in_tail = tail.iter().nth_back((last - at.seq) as usize).copied();
                let places = [in_tail, reader.find(&*index, space, at).unwrap(), moved_to(&*index, space, at).unwrap()];
                let expected = seqs.contains(&at.seq).then(|| location(at.seq));
                prop_assert_eq!(Vec::from_iter(places.into_iter().flatten()), Vec::from_iter(expected));
            }
        }
    }
}
