//! The messages of the last seconds, which every replica keeps in memory.
//!
//! A holder that is a little behind, as after a failover or a takeover, is served from here and needs no disk.
//! Whole entries are kept, so a message costs nothing, not even a copy. A message is found as
//! on disk: the channel's record or one of its runs gives an address, and that lies in an entry.
//!
//! A position names one message for good, so nothing here can be stale. Whatever is missing is read from disk.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{RUN_LENGTH, Record};
use runnel_model::message::{Address, Location, Stored};
use runnel_model::time::Instant;
use runnel_proto::limits::window_cost;
use runnel_proto::wire;

use super::State;
use super::runs::Runs;

/// What an entry costs here beyond its data.
const ENTRY_OVERHEAD: usize = 96;
/// What a run costs with its place in a hash map.
const RUN_BYTES: usize = 256;
/// Entries of this age may fill the whole budget. That covers a failover, and what holders have yet to commit.
const FRESH: Duration = Duration::from_secs(1);
/// Older entries are seldom read, so they stay only within this fraction of the budget.
const OLDER_DIVISOR: usize = 4;

struct Entry {
    index: u64,
    address: Address,
    applied_at: Instant,
    data: Bytes,
}

/// One replica's newest entries that have messages.
#[derive(Default)]
pub struct Recent {
    /// By rising index and address.
    entries: VecDeque<Entry>,
    /// The runs that checkpoints have stored, each map with the last entry that its checkpoint reflects.
    saved_runs: VecDeque<(u64, Runs)>,
    bytes: usize,
    /// The whole node's budget, which bounds one replica between two ticks.
    limit: usize,
    now: Instant,
}

impl Recent {
    /// `data` should be no part of a larger buffer, which would stay in memory uncounted.
    pub(super) fn keep(&mut self, index: u64, address: Address, data: &Bytes) {
        if ENTRY_OVERHEAD + data.len() > self.limit {
            return;
        }
        self.bytes += ENTRY_OVERHEAD + data.len();
        self.entries.push_back(Entry { index, address, applied_at: self.now, data: data.clone() });
        self.drop_while(|recent, _| recent.bytes > recent.limit);
    }

    /// Takes the runs that a checkpoint of the entries up to `index` has stored, which locate those entries' messages.
    pub(super) fn keep_runs(&mut self, index: u64, runs: Runs) {
        if runs.count() > 0 && self.entries.front().is_some_and(|oldest| oldest.index <= index) {
            self.bytes += RUN_BYTES * runs.count();
            self.saved_runs.push_back((index, runs));
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Call at each tick, for all of a node's replicas. Drops what was applied before `oldest`, and then the
    /// oldest entries of any replica until all fit in `limit`, or in a part of it unless they are [`FRESH`].
    pub fn trim(all: &mut [&mut Recent], limit: usize, oldest: Instant, now: Instant) {
        for recent in &mut *all {
            (recent.limit, recent.now) = (limit, now);
            recent.drop_while(|_, entry| entry.applied_at < oldest);
        }
        let total = |all: &[&mut Recent]| all.iter().map(|recent| recent.bytes).sum::<usize>();
        while total(all) > limit / OLDER_DIVISOR {
            let fronts = all.iter().filter_map(|recent| recent.entries.front());
            let tick = fronts.map(|entry| entry.applied_at).min().expect("runs go with their entries");
            if now < tick + FRESH && total(all) <= limit {
                break;
            }
            for recent in &mut *all {
                recent.drop_while(|_, entry| entry.applied_at <= tick);
            }
        }
    }

    fn drop_while(&mut self, must_go: impl Fn(&Recent, &Entry) -> bool) {
        while let Some(oldest) = self.entries.front().filter(|oldest| must_go(self, oldest)) {
            self.bytes -= ENTRY_OVERHEAD + oldest.data.len();
            self.entries.pop_front();
            let first = self.entries.front().map_or(u64::MAX, |entry| entry.index);
            while let Some((_, runs)) = self.saved_runs.pop_front_if(|(index, _)| *index < first) {
                self.bytes -= RUN_BYTES * runs.count();
            }
        }
        if self.entries.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to(2 * self.entries.len());
        }
    }

    fn get(&self, location: Location) -> Option<Bytes> {
        let after = self.entries.partition_point(|entry| entry.address <= location.address);
        let entry = self.entries.get(after.checked_sub(1)?)?;
        let start = usize::try_from(location.address.0 - entry.address.0).ok()?;
        let end = start + location.length as usize;
        (end <= entry.data.len()).then(|| entry.data.slice(start..end))
    }
}

impl State {
    /// Up to `limit` of a channel's messages from `first` on, ending with the one whose window cost reaches `budget`.
    /// `None` unless all of them are in memory.
    pub fn recent_messages(
        &self,
        record: &Record,
        first: u64,
        limit: u32,
        budget: u32,
    ) -> Option<Vec<wire::Message>> {
        let (mut messages, mut cost) = (Vec::new(), 0);
        for seq in (first..=record.last).take(limit as usize) {
            let bytes = self.recent.get(self.recent_location(record, seq)?)?;
            let message = Stored::decode(&bytes).and_then(|it| it.to_wire(record.position(seq), &bytes));
            let message = message.expect("a leader encoded it");
            cost += window_cost(&message.body, &message.headers);
            messages.push(message);
            if cost >= budget {
                break;
            }
        }
        Some(messages)
    }

    fn recent_location(&self, record: &Record, seq: u64) -> Option<Location> {
        if let Some((_, location)) = record.tail().find(|&(in_tail, _)| in_tail == seq) {
            return Some(location);
        }
        let end = record.position(seq.next_multiple_of(RUN_LENGTH));
        let saved = self.recent.saved_runs.iter().rev().map(|(_, runs)| runs);
        let run = [&self.runs, &self.saving_runs].into_iter().chain(saved).find_map(|runs| runs.get(end))?;
        run.iter().nth_back((end.seq - seq) as usize).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: usize = ENTRY_OVERHEAD + 10;

    fn keep(recent: &mut Recent, index: u64) {
        recent.keep(index, Address(100 * index), &vec![index as u8; 10].into());
    }

    fn kept(recent: &Recent) -> Vec<u8> {
        let at = |index: u64| Location { address: Address(100 * index + 2), length: 8 };
        (0..20).filter_map(|index| recent.get(at(index))).map(|bytes| bytes[0]).collect()
    }

    #[test]
    fn replicas_share_one_budget_and_the_oldest_entries_go_first() {
        let (mut busy, mut quiet) = (Recent::default(), Recent::default());
        for index in 1..=10 {
            Recent::trim(&mut [&mut busy, &mut quiet], 5 * COST, Instant::ZERO, Instant::from_millis(index));
            keep(if index % 4 == 0 { &mut quiet } else { &mut busy }, index);
        }
        let now = Instant::from_millis(11);
        Recent::trim(&mut [&mut busy, &mut quiet], 5 * COST, Instant::ZERO, now);
        assert_eq!((kept(&busy), kept(&quiet)), (vec![6, 7, 9, 10], vec![8]));
        Recent::trim(&mut [&mut busy, &mut quiet], 5 * COST, Instant::from_millis(9), now);
        assert_eq!((kept(&busy), kept(&quiet), quiet.bytes()), (vec![9, 10], vec![], 0));
    }

    #[test]
    fn entries_older_than_a_second_stay_only_within_a_quarter_of_the_budget() {
        let mut recent = Recent::default();
        let trim_at = |recent: &mut Recent, millis| {
            Recent::trim(&mut [recent], 8 * COST, Instant::ZERO, Instant::from_millis(millis))
        };
        for index in 1..=6 {
            trim_at(&mut recent, index);
            keep(&mut recent, index);
        }
        trim_at(&mut recent, 1_002);
        assert_eq!(kept(&recent), [3, 4, 5, 6]);
        trim_at(&mut recent, 9_000);
        assert_eq!(kept(&recent), [5, 6]);
    }

    #[test]
    fn a_burst_between_two_ticks_stays_within_the_budget_and_runs_go_with_their_entries() {
        let mut recent = Recent::default();
        Recent::trim(&mut [&mut recent], 3 * COST + RUN_BYTES, Instant::ZERO, Instant::ZERO);
        keep(&mut recent, 1);
        let mut runs = Runs::default();
        runs.insert(runnel_proto::Position::new(1, 8), Default::default());
        recent.keep_runs(1, runs);
        assert_eq!(recent.bytes(), COST + RUN_BYTES);
        (2..=9).for_each(|index| keep(&mut recent, index));
        assert_eq!((kept(&recent), recent.bytes()), (vec![5, 6, 7, 8, 9], 5 * COST));
    }
}
