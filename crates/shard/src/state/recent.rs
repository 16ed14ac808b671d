//! The messages of the last seconds, which every replica keeps in memory.
//!
//! A holder that is a little behind, as after a failover or a takeover, is served from here and needs no disk.
//! Whole entries are kept, so a message costs nothing, not even a copy. A message is found as
//! on disk: the channel's record or one of its runs gives an address, and that lies in an entry.
//!
//! Nearly all messages are committed within milliseconds, and few are read again so soon. So an entry stays for those
//! seconds only if some consumer still awaits one of its messages, or there are few others. Journal 1840 has the figures.
//!
//! A position names one message for good, so nothing here can be stale. Whatever is missing is read from disk.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use runnel_model::channel::{RUN_LENGTH, Record};
use runnel_model::ids::LogTime;
use runnel_model::message::{Address, Location, Stored};
use runnel_model::time::Instant;
use runnel_proto::limits::window_cost;
use runnel_proto::wire;
use smallvec::SmallVec;

use super::runs::Runs;
use super::{Pending, SlotId, State, Table};

/// What an entry costs here beyond its data.
const ENTRY_OVERHEAD: usize = 96;
/// What a run costs with its place in a hash map.
const RUN_BYTES: usize = 256;
/// Entries of this age may fill the whole budget. That covers a failover, and what holders have yet to commit.
const FRESH: Duration = Duration::from_secs(1);
/// Older entries are seldom read, so they stay only within this fraction of the budget.
const OLDER_DIVISOR: usize = 4;
/// An entry is sifted once it has this age, by which a holder that keeps up has committed its messages,
const SIFTING_AGE: Duration = Duration::from_millis(100);
/// and the unsifted ones take more than this fraction of the budget.
const UNSIFTED_DIVISOR: usize = 64;

struct Entry {
    index: u64,
    address: Address,
    applied_at: Instant,
    data: Bytes,
}

/// An entry of which it has not been asked yet whether anybody awaits it.
struct Unsifted {
    entry: Entry,
    time: LogTime,
    /// Those of its channels. They are not pinned.
    slots: SmallVec<[SlotId; 4]>,
}

impl Entry {
    fn cost(&self) -> usize {
        ENTRY_OVERHEAD + self.data.len()
    }
}

/// One replica's newest entries that have messages.
#[derive(Default)]
pub struct Recent {
    /// By rising index and address.
    awaited: VecDeque<Entry>,
    /// These follow `awaited` in the same order.
    unsifted: VecDeque<Unsifted>,
    unsifted_bytes: usize,
    /// The runs that checkpoints have stored, each map with the last entry that its checkpoint reflects.
    saved_runs: VecDeque<(u64, Runs)>,
    bytes: usize,
    /// The whole node's budget, which bounds one replica between two ticks.
    limit: usize,
    now: Instant,
}

impl Recent {
    /// Takes an entry that has been applied at `time`. Its data should be no part of a larger buffer, which would stay in
    /// memory uncounted.
    pub(super) fn keep(&mut self, Pending { header, address, data, slots, .. }: Pending, time: LogTime) {
        let entry = Entry { index: header.index, address, applied_at: self.now, data };
        if entry.cost() > self.limit {
            return;
        }
        self.bytes += entry.cost();
        self.unsifted_bytes += entry.cost();
        self.unsifted.push_back(Unsifted { entry, time, slots });
        self.drop_while(|recent, _| recent.bytes > recent.limit);
    }

    /// Takes the runs that a checkpoint of the entries up to `index` has stored, which locate those entries' messages.
    pub(super) fn keep_runs(&mut self, index: u64, runs: Runs) {
        if runs.count() > 0 && self.oldest().is_some_and(|oldest| oldest.index <= index) {
            self.bytes += RUN_BYTES * runs.count();
            self.saved_runs.push_back((index, runs));
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Call at each tick, for all of a worker's replicas. Drops what was applied before `oldest` or is not awaited, and then the
    /// oldest entries of any replica until all fit in `limit`, or in a part of it unless they are [`FRESH`].
    pub fn trim(all: &mut [(&mut Recent, &Table)], limit: usize, oldest: Instant, now: Instant) {
        for (recent, _) in &mut *all {
            (recent.limit, recent.now) = (limit, now);
            recent.drop_while(|_, entry| entry.applied_at < oldest);
        }
        while all.iter().map(|(recent, _)| recent.unsifted_bytes).sum::<usize>() > limit / UNSIFTED_DIVISOR
            && let Some(tick) =
                all.iter().filter_map(|(it, _)| Some(it.unsifted.front()?.entry.applied_at)).min()
            && now >= tick + SIFTING_AGE
        {
            all.iter_mut().for_each(|(recent, table)| recent.sift_through(tick, table));
        }
        let total = |all: &[(&mut Recent, &Table)]| all.iter().map(|(recent, _)| recent.bytes).sum::<usize>();
        while total(all) > limit / OLDER_DIVISOR {
            let fronts = all.iter().filter_map(|(recent, _)| recent.oldest());
            let tick = fronts.map(|entry| entry.applied_at).min().expect("runs go with their entries");
            if now < tick + FRESH && total(all) <= limit {
                break;
            }
            for (recent, _) in &mut *all {
                recent.drop_while(|_, entry| entry.applied_at <= tick);
            }
        }
    }

    fn sift_through(&mut self, tick: Instant, table: &Table) {
        while let Some(Unsifted { entry, time, slots }) =
            self.unsifted.pop_front_if(|it| it.entry.applied_at <= tick)
        {
            self.unsifted_bytes -= entry.cost();
            if slots.iter().any(|&slot| table.awaits_message_from(slot, time)) {
                self.awaited.push_back(entry);
            } else {
                self.bytes -= entry.cost();
            }
        }
        self.drop_unused_runs();
    }

    fn oldest(&self) -> Option<&Entry> {
        self.awaited.front().or(self.unsifted.front().map(|it| &it.entry))
    }

    fn drop_while(&mut self, must_go: impl Fn(&Recent, &Entry) -> bool) {
        while let Some(cost) = self.oldest().filter(|oldest| must_go(self, oldest)).map(Entry::cost) {
            self.bytes -= cost;
            if self.awaited.pop_front().is_none() {
                self.unsifted.pop_front();
                self.unsifted_bytes -= cost;
            }
            self.drop_unused_runs();
        }
        shrink(&mut self.awaited);
        shrink(&mut self.unsifted);
    }

    fn drop_unused_runs(&mut self) {
        let first = self.oldest().map_or(u64::MAX, |entry| entry.index);
        while let Some((_, runs)) = self.saved_runs.pop_front_if(|(index, _)| *index < first) {
            self.bytes -= RUN_BYTES * runs.count();
        }
    }

    fn get(&self, location: Location) -> Option<Bytes> {
        let begins_by = |entry: &Entry| entry.address <= location.address;
        let entry = match self.unsifted.partition_point(|it| begins_by(&it.entry)).checked_sub(1) {
            Some(at) => &self.unsifted[at].entry,
            None => &self.awaited[self.awaited.partition_point(begins_by).checked_sub(1)?],
        };
        let start = usize::try_from(location.address.0 - entry.address.0).ok()?;
        let end = start + location.length as usize;
        (end <= entry.data.len()).then(|| entry.data.slice(start..end))
    }
}

fn shrink<T>(entries: &mut VecDeque<T>) {
    if entries.len() < entries.capacity() / 4 {
        entries.shrink_to(2 * entries.len());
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
    use runnel_model::channel::{Eras, Key};
    use runnel_model::command::{Action, Change, Command, Origin};
    use runnel_model::counters::Counters;
    use runnel_model::ids::{GroupId, SessionId, SpaceId, SubjectId, TopicId};
    use runnel_model::storage::EntryHeader;
    use runnel_model::summary::Summary;
    use runnel_proto::{Position, Token};

    use super::*;

    const COST: usize = ENTRY_OVERHEAD + 10;

    fn keep(recent: &mut Recent, index: u64) {
        let header = EntryHeader { index, ..EntryHeader::default() };
        let (address, data) = (Address(100 * index), vec![index as u8; 10].into());
        recent
            .keep(Pending { header, address, data, commands: Vec::new(), slots: [SlotId(0)][..].into() }, 0);
    }

    fn trim(all: &mut [&mut Recent], limit: usize, oldest: Instant, now: Instant) {
        let table = Table::default();
        Recent::trim(&mut Vec::from_iter(all.iter_mut().map(|it| (&mut **it, &table))), limit, oldest, now);
    }

    fn kept(recent: &Recent) -> Vec<u8> {
        let at = |index: u64| Location { address: Address(100 * index + 2), length: 8 };
        (0..20).filter_map(|index| recent.get(at(index))).map(|bytes| bytes[0]).collect()
    }

    #[test]
    fn replicas_share_one_budget_and_the_oldest_entries_go_first() {
        let (mut busy, mut quiet) = (Recent::default(), Recent::default());
        for index in 1..=10 {
            trim(&mut [&mut busy, &mut quiet], 5 * COST, Instant::ZERO, Instant::from_millis(index));
            keep(if index % 4 == 0 { &mut quiet } else { &mut busy }, index);
        }
        let now = Instant::from_millis(11);
        trim(&mut [&mut busy, &mut quiet], 5 * COST, Instant::ZERO, now);
        assert_eq!((kept(&busy), kept(&quiet)), (vec![6, 7, 9, 10], vec![8]));
        trim(&mut [&mut busy, &mut quiet], 5 * COST, Instant::from_millis(9), now);
        assert_eq!((kept(&busy), kept(&quiet), quiet.bytes()), (vec![9, 10], vec![], 0));
    }

    #[test]
    fn entries_older_than_a_second_stay_only_within_a_quarter_of_the_budget() {
        let mut recent = Recent::default();
        let trim_at = |recent: &mut Recent, millis| {
            trim(&mut [recent], 8 * COST, Instant::ZERO, Instant::from_millis(millis))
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

    /// How many of a channel's 100 messages are in memory after half a second, if so many have been committed.
    fn kept_after_commit(groups: Vec<wire::Group>, committed: u64, limit: usize) -> usize {
        let key = Key { topic: TopicId(0), name: b"chat" };
        let topics = vec![Eras::new(wire::Topic { groups, history: 60_000, ..Default::default() }, 0)];
        let mut state = State::new(SpaceId(1), Summary { topics, ..Summary::default() }, 0);
        let slot = state.table.pin(key);
        state.table.loaded(key, &[]).unwrap();
        trim(&mut [&mut state.recent], limit, Instant::ZERO, Instant::ZERO);
        let mut message = Vec::new();
        Stored::encode(
            &mut message,
            key.topic,
            key.name,
            0,
            &wire::Send { body: vec![0; 900].into(), ..Default::default() },
        );
        let commit = Action::Change(key, GroupId(1), Token(1), Change::Commit(Position::new(1, committed)));
        let attach = Action::Change(key, GroupId(1), Token(0), Change::Attach);
        let actions = [attach].into_iter().chain([Action::Send(&message); 100]).chain([commit]);
        let origin = |number| Origin { session: SessionId(1), number, ..Origin::default() };
        let calls = actions.zip(1..).map(|(action, number)| Command::Call(origin(number), action));
        for (command, index) in [Command::Open([1; 16], SubjectId(0))].into_iter().chain(calls).zip(1u64..) {
            let mut data = index.to_le_bytes().to_vec();
            command.encode(&mut data);
            state.append(EntryHeader { index, ..EntryHeader::default() }, Address(index << 20), data.into());
            state.apply_next(index, &mut Counters::default()).unwrap();
        }
        Recent::trim(
            &mut [(&mut state.recent, &state.table)],
            limit,
            Instant::ZERO,
            Instant::from_millis(500),
        );
        (1..=100).filter(|&seq| state.recent_messages(&state.record(slot), seq, 1, 1).is_some()).count()
    }

    #[test]
    fn a_busy_replica_keeps_only_what_a_consumer_awaits() {
        let group = || vec![wire::Group { id: 1, name: "g".into() }];
        assert_eq!(kept_after_commit(group(), 0, 1 << 20), 100);
        assert_eq!(kept_after_commit(group(), 100, 1 << 20), 0);
        assert!(
            (10..60).contains(&kept_after_commit(group(), 90, 1 << 20)),
            "a backlog's age is approximate"
        );
        assert_eq!(kept_after_commit(group(), 100, 128 << 20), 100, "a quiet one keeps everything");
        assert_eq!(
            kept_after_commit(Vec::new(), 100, 1 << 20),
            100,
            "without groups, nobody says what has been read"
        );
    }

    #[test]
    fn a_burst_between_two_ticks_stays_within_the_budget_and_runs_go_with_their_entries() {
        let mut recent = Recent::default();
        trim(&mut [&mut recent], 3 * COST + RUN_BYTES, Instant::ZERO, Instant::ZERO);
        keep(&mut recent, 1);
        let mut runs = Runs::default();
        runs.insert(Position::new(1, 8), Default::default());
        recent.keep_runs(1, runs);
        assert_eq!(recent.bytes(), COST + RUN_BYTES);
        (2..=9).for_each(|index| keep(&mut recent, index));
        assert_eq!((kept(&recent), recent.bytes()), (vec![5, 6, 7, 8, 9], 5 * COST));
    }
}
