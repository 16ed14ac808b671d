//! Runs as the index has them: where consecutive messages of one life were first written.
//!
//! A record completes a run at every eighth message. A stream completes several between two checkpoints, and an entry of
//! the index costs far more than its locations do. So a checkpoint joins them, but never across a multiple of
//! [`LONGEST`]. A message's run therefore has one of eight keys, and is found by lookups, which Bloom filters make cheap.
//!
//! ```text
//! run  0 | (address - previous address | change of length)*
//! ```
//!
//! Moved entries, and the runs of format 5, are [encoded as in a record](encode_run). No address is 0.

use runnel_model::channel::{RUN_LENGTH, Run, decode_run, encode_run};
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::SpaceId;
use runnel_model::message::{Address, Location};
use runnel_model::prefetch::prefetch;
use runnel_proto::Position;

use crate::contents::Item;
use crate::error::Error;
use crate::index::Snapshot;
use crate::keys::{IndexKey, Writes};
use crate::segments::SegmentId;

/// The most messages in one run.
pub const LONGEST: u64 = 8 * RUN_LENGTH;
/// A checkpoint has the processor fetch a run so many before it is written.
const RUNS_AHEAD: usize = 16;

/// A number that is small if two lengths are close (zigzag encoding).
#[inline]
pub fn change_of_length(previous: u32, length: u32) -> u32 {
    let difference = length.wrapping_sub(previous) as i32;
    (difference << 1 ^ difference >> 31) as u32
}

/// Undoes [`change_of_length`].
#[inline]
pub fn changed_length(previous: u32, change: u32) -> u32 {
    previous.wrapping_add(change >> 1 ^ (change & 1).wrapping_neg())
}

/// Adds a checkpoint's runs, each of which comes with the position of its last message.
pub fn write(home_of: impl Fn(u64) -> SpaceId, runs: &[(Position, Run)], writes: &mut Writes) {
    let mut runs = Vec::from_iter(runs.iter().map(|(last, run)| (*last, &run[..])));
    runs.sort_unstable_by_key(|&(last, _)| last);
    // A run is short if its first messages had left the history before it was complete.
    let goes_on = |(end, _): &(Position, _), (last, run): &(Position, &[Location])| {
        *last == Position::new(end.life, end.seq + run.len() as u64) && !end.seq.is_multiple_of(LONGEST)
    };
    // They lie in the order in which they were completed, so each would be a miss in the processor's cache.
    let mut ahead = runs.iter().skip(RUNS_AHEAD);
    for joined in runs.chunk_by(goes_on) {
        ahead.by_ref().take(joined.len()).for_each(|&(_, run)| prefetch(run));
        let last = joined[joined.len() - 1].0;
        writes.put_with(IndexKey::Run(home_of(last.life), last), |out| {
            out.push(0);
            let mut previous = Location::default();
            for &location in joined.iter().flat_map(|&(_, run)| run) {
                out.number(location.address.0.wrapping_sub(previous.address.0));
                out.number(change_of_length(previous.length, location.length));
                previous = location;
            }
        });
    }
}

/// Adds a moved entry.
pub fn write_moved(home: SpaceId, Item { position, location, .. }: Item, writes: &mut Writes) {
    writes.put_with(IndexKey::Moved(home, position), |out| encode_run(out, &[location]));
}

/// Adds the moved entries for some messages of one life. A whole run among them takes only one.
pub fn write_moved_together(home: SpaceId, mut items: &[Item], writes: &mut Writes) {
    while let Some(&first) = items.first() {
        let is_run =
            |run: &&[Item]| run.iter().zip(first.position.seq..).all(|(it, seq)| it.position.seq == seq);
        let run =
            items.get(..RUN_LENGTH as usize).filter(|_| first.position.seq % RUN_LENGTH == 1).filter(is_run);
        match run {
            Some(run @ [.., last]) => writes.put_with(IndexKey::MovedRun(home, last.position), |out| {
                encode_run(out, &Run::from_iter(run.iter().map(|item| item.location)))
            }),
            _ => write_moved(home, first, writes),
        }
        items = &items[run.map_or(1, <[Item]>::len)..];
    }
}

/// The locations of a message and of the rest of its run, if they have ever been moved together.
pub fn moved_together(index: &dyn Snapshot, home: SpaceId, at: Position) -> Result<Run, Error> {
    let last = Position::new(at.life, at.seq.next_multiple_of(RUN_LENGTH));
    let mut run = run_at(index, IndexKey::MovedRun(home, last))?;
    run.drain(..run.len().saturating_sub((last.seq - at.seq) as usize + 1));
    Ok(run)
}

/// The locations in a run or a moved entry.
fn decode(bytes: &[u8]) -> Result<Run, Malformed> {
    let Some(bytes) = bytes.strip_prefix(&[0]) else { return decode_run(bytes) };
    let mut run = Run::with_capacity(bytes.len() / 4);
    for_each_joined(bytes, |location| run.push(location))?;
    Ok(run)
}

#[inline]
fn for_each_joined(bytes: &[u8], mut take: impl FnMut(Location)) -> Result<(), Malformed> {
    let (mut reader, mut last) = (Reader(bytes), Location::default());
    while !reader.is_empty() {
        let address = Address(last.address.0.wrapping_add(reader.number()?));
        last = Location { address, length: changed_length(last.length, reader.number()?) };
        take(last);
    }
    Ok(())
}

/// Whether a run or a moved entry is well formed, and `test` is true of an address in each of its segments.
pub fn lies_only_in(bytes: &[u8], test: impl Fn(Address) -> bool) -> bool {
    let (mut segment, mut is_true) = (None, true);
    let mut take = |Location { address, .. }| {
        if segment.replace(SegmentId::of(address)) != segment {
            is_true = is_true && test(address);
        }
    };
    let decoded = match bytes.strip_prefix(&[0]) {
        Some(joined) => for_each_joined(joined, take),
        None => decode_run(bytes).map(|run| run.into_iter().for_each(&mut take)),
    };
    decoded.is_ok() && is_true
}

/// Looks up locations in one view of the index, and remembers the last run.
#[derive(Default)]
pub struct RunReader {
    /// `run` ends at `last`. No other has a message from `first` up to there.
    first: Position,
    last: Position,
    run: Run,
}

impl RunReader {
    /// Where a message was first written, if a run says so.
    pub fn find(
        &mut self,
        index: &dyn Snapshot,
        space: SpaceId,
        at: Position,
    ) -> Result<Option<Location>, Error> {
        if !(self.first..=self.last).contains(&at) {
            *self = RunReader::around(index, space, at)?;
        }
        Ok(self.run.iter().nth_back((self.last.seq - at.seq) as usize).copied())
    }

    fn around(
        index: &dyn Snapshot,
        space: SpaceId,
        Position { life, seq }: Position,
    ) -> Result<RunReader, Error> {
        let mut last = Position::new(life, seq.next_multiple_of(RUN_LENGTH));
        let first = Position::new(life, (last.seq + 1).saturating_sub(RUN_LENGTH));
        loop {
            let run = run_at(index, IndexKey::Run(space, last))?;
            if !run.is_empty() || last.seq.is_multiple_of(LONGEST) {
                return Ok(RunReader { first, last, run });
            }
            last.seq += RUN_LENGTH;
        }
    }
}

/// Empty if there is none.
pub fn run_at(index: &dyn Snapshot, key: IndexKey) -> Result<Run, Error> {
    decode(index.get(&key.to_vec())?.as_deref().unwrap_or_default()).map_err(|_| Error::malformed("run"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::index::{Index, Lsm};
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]

        #[test]
        fn each_location_is_found_at_its_own_position_however_runs_are_joined(
            runs in prop::collection::vec((1..3u64, 0..40usize, 0..12u8, any::<[(u64, u32); 8]>()), 0..80),
        ) {
            let (mut writes, mut unsaved, mut ends) = (Writes::default(), Vec::new(), [0; 3]);
            let mut expected = BTreeMap::new();
            for (life, length, until_checkpoint, places) in runs {
                ends[life as usize] += RUN_LENGTH;
                let last = Position::new(life, ends[life as usize]);
                let places = places.into_iter().take(length);
                let run = Run::from_iter(places.map(|(at, length)| Location { address: Address(at), length }));
                expected.extend((1..=last.seq).rev().map(|seq| Position::new(life, seq)).zip(run.iter().rev().copied()));
                unsaved.extend((length > 0).then_some((last, run)));
                if until_checkpoint == 0 {
                    write(|_| SpaceId(1), &std::mem::take(&mut unsaved), &mut writes);
                }
            }
            write(|_| SpaceId(1), &unsaved, &mut writes);
            let folder = tempfile::tempdir().unwrap();
            let index = Lsm::open(folder.path(), 1 << 20).unwrap();
            index.ingest(&mut writes.sorted()).unwrap();

            let (index, mut reader) = (index.snapshot().unwrap(), RunReader::default());
            let all = (1..3).flat_map(|life| (1..700).map(move |seq| Position::new(life, seq)));
            for at in all.clone().chain(all.rev()) {
                prop_assert_eq!(reader.find(&*index, SpaceId(1), at).unwrap(), expected.get(&at).copied());
            }
            let scanned = crate::scanned::Scanned::new(&*index, SpaceId(1), Position::new(1, 21), 200);
            for at in (1..3).flat_map(|life| (1..700).map(move |seq| Position::new(life, seq))) {
                prop_assert_eq!(reader.find(&scanned, SpaceId(1), at).unwrap(), expected.get(&at).copied());
            }
        }
    }
}
