//! The records of channels that are streaming, kept decoded so that each message need not decode and encode one.
//!
//! A decoded record takes about five times the memory, so the table keeps all others encoded. Which records are decoded
//! differs between replicas, and must make no difference to what an entry does.
//!
//! A record is *open* for as long as it is known that a send would change nothing about its slot but the record, and that it
//! need not be settled first. Such a send touches neither the slot nor the name.

use runnel_model::channel::Record;
use runnel_model::ids::LogTime;

use crate::arena::Arena;
use crate::prefetch::prefetch;

/// The most that one replica keeps, which take about 9 MiB. Further channels stream at the ordinary cost.
const MAX_RECORDS: usize = 12_288;

struct Entry<Owner> {
    owner: Owner,
    /// Absent while it is lent.
    record: Option<Box<Record>>,
    /// The record is open before this time.
    closes_at: LogTime,
}

/// Where a record is among the decoded ones.
#[derive(Clone, Copy)]
pub struct Place(pub u16);

/// Each record has an `Owner`, which is its slot in the table.
pub struct DecodedRecords<Owner> {
    entries: Arena<Entry<Owner>>,
    /// False if all records are known to be closed.
    may_have_open: bool,
}

impl<Owner> Default for DecodedRecords<Owner> {
    fn default() -> Self {
        DecodedRecords { entries: Arena::default(), may_have_open: false }
    }
}

impl<Owner: Copy + PartialEq> DecodedRecords<Owner> {
    pub fn has_room(&self) -> bool {
        self.entries.len() < MAX_RECORDS
    }

    pub fn bytes(&self) -> u64 {
        (self.entries.len() * size_of::<Record>()) as u64
    }

    pub fn insert(&mut self, owner: Owner, record: Record) -> Place {
        assert!(self.has_room());
        Place(self.entries.insert(Entry { owner, record: Some(Box::new(record)), closes_at: 0 }) as u16)
    }

    pub fn remove(&mut self, place: Place) {
        self.entries.remove(place.0.into());
        if self.entries.len() == 0 {
            *self = DecodedRecords::default();
        }
    }

    #[inline]
    pub fn get(&self, place: Place) -> &Record {
        self.entries[place.0.into()].record.as_ref().expect("a record is not read while it is lent")
    }

    /// It holds nothing while the record is lent.
    #[inline]
    pub fn get_mut(&mut self, place: Place) -> &mut Option<Box<Record>> {
        &mut self.entries[place.0.into()].record
    }

    /// Whether the record at a place is this owner's, and is open `now`.
    #[inline]
    pub fn is_open(&self, place: Place, owner: Owner, now: LogTime) -> bool {
        self.entries.get(place.0.into()).is_some_and(|entry| entry.owner == owner && now < entry.closes_at)
    }

    #[inline]
    pub fn open(&mut self, place: Place, until: LogTime) {
        (self.entries[place.0.into()].closes_at, self.may_have_open) = (until.saturating_add(1), true);
    }

    #[inline]
    pub fn close(&mut self, place: Place) {
        self.entries[place.0.into()].closes_at = 0;
    }

    pub fn close_all(&mut self) {
        if std::mem::take(&mut self.may_have_open) {
            self.entries.iter_mut().for_each(|entry| entry.closes_at = 0);
        }
    }

    /// Brings a record's address into the processor's cache.
    #[inline]
    pub fn prefetch_place(&self, place: Place) {
        self.entries.prefetch(place.0.into());
    }

    #[inline]
    pub fn prefetch_record(&self, place: Place) {
        prefetch(self.get(place));
    }

    /// The owners of the records that have not been opened since they were last closed.
    pub fn owners_of_closed(&self) -> impl Iterator<Item = Owner> {
        self.entries.iter().filter(|(_, entry)| entry.closes_at == 0).map(|(_, entry)| entry.owner)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use runnel_model::append::Append;
    use runnel_model::channel::{Eras, Key, Record};
    use runnel_model::command::{Action, Change, Command, Origin};
    use runnel_model::counters::Counters;
    use runnel_model::fingerprint::Fingerprint;
    use runnel_model::ids::{GroupId, LogTime, SessionId, SpaceId, SubjectId, TopicId};
    use runnel_model::message::{Address, Stored};
    use runnel_model::storage::EntryHeader;
    use runnel_model::summary::Summary;
    use runnel_proto::wire::{self, Group, Send, Topic};
    use runnel_proto::{Position, Token};

    use crate::state::table::Keep;
    use crate::state::{SlotId, State};

    const KEY: Key = Key { topic: TopicId(0), name: b"answer" };

    /// A replica whose channel is decoded whenever the table chooses, or one that has it encoded before each entry.
    struct Replica {
        state: State,
        slot: SlotId,
        keeps_decoded: bool,
    }

    impl Replica {
        fn new(keeps_decoded: bool) -> Replica {
            let groups = vec![Group { id: 1, name: "g".into() }];
            let topics = vec![Eras::new(Topic { groups, idle: 2_000, history: 400, ..Topic::default() }, 0)];
            let mut state = State::new(SpaceId(1), Summary { topics, ..Summary::default() }, 0);
            let slot = state.table.pin(KEY);
            state.table.loaded(KEY, &[]).unwrap();
            let mut replica = Replica { state, slot, keeps_decoded };
            replica.apply(1, Command::Open([1; 16], SubjectId(0)));
            replica.call(1, Action::Change(KEY, GroupId(1), Token(0), Change::Attach));
            replica
        }

        fn apply(&mut self, time: LogTime, command: Command) {
            let mut data = time.to_le_bytes().to_vec();
            command.encode(&mut data);
            let index = self.state.summary.index + 1;
            self.state.append(
                EntryHeader { index, ..EntryHeader::default() },
                Address(index << 20),
                data.into(),
            );
            self.state.apply_next(index, &mut Counters::default()).unwrap();
            if !self.keeps_decoded && self.state.table.decoded(self.slot).is_some() {
                let mut record = Record::default();
                self.state.table.read(self.slot, &mut record);
                self.state.table.put_as(Keep::Encoded, self.slot, &record);
            }
        }

        fn call(&mut self, time: LogTime, action: Action) {
            self.call_after(0, time, action);
        }

        fn call_after(&mut self, previous: u64, time: LogTime, action: Action) {
            let (number, fingerprint) = (self.state.summary.index, Fingerprint([0; 4]));
            let origin = Origin { session: SessionId(1), number, awaited: 9, fingerprint, previous };
            self.apply(time, Command::Call(origin, action));
        }

        fn send(&mut self, time: LogTime) {
            self.send_after(0, time);
        }

        fn send_after(&mut self, previous: u64, time: LogTime) {
            let mut message = Vec::new();
            Stored::encode(&mut message, KEY.topic, KEY.name, time, &Send::default());
            self.call_after(previous, time, Action::Send(&message));
        }

        fn append(&mut self, time: LogTime, append: wire::Append) {
            let mut bytes = Vec::new();
            Append::encode(&mut bytes, KEY, GroupId(1), time, &append);
            self.call(time, Action::Append(&bytes));
        }

        fn checkpoint(&mut self) -> String {
            let changes = self.state.take_changes();
            self.state.saved();
            format!("{changes:?}")
        }
    }

    #[test]
    fn a_stream_s_record_is_decoded_until_it_has_been_saved_and_has_fallen_quiet() {
        let mut replica = Replica::new(true);
        (1..20).for_each(|time| replica.send(time));
        let before = replica.state.record(replica.slot);
        (replica.state.table.eviction.second, replica.state.table.eviction.age) = (5, 100);
        replica.state.table.age();
        assert!(replica.state.table.decoded(replica.slot).is_some());
        replica.checkpoint();
        replica.state.table.age();
        assert!(replica.state.table.decoded(replica.slot).is_none());
        assert_eq!((before.last, replica.state.record(replica.slot)), (19, before));
    }

    #[test]
    fn no_entry_is_applied_between_the_slices_of_a_checkpoint() {
        let [mut whole, mut sliced] = [true; 2].map(Replica::new);
        (1..20).for_each(|time| [&mut whole, &mut sliced].into_iter().for_each(|it| it.send(time)));
        assert!(!sliced.state.copy_changes(0));
        let header = EntryHeader { index: sliced.state.summary.index + 1, ..EntryHeader::default() };
        sliced.state.append(header, Address(0), 20u64.to_le_bytes().to_vec().into());
        let applies =
            |it: &mut Replica| it.state.apply_next(header.index, &mut Counters::default()).is_some();
        assert!(!applies(&mut sliced) && sliced.state.copy_changes(1) && !applies(&mut sliced));
        assert_eq!(sliced.checkpoint(), whole.checkpoint());
        assert!(applies(&mut sliced));
    }

    /// Each has a new epoch, so it is its producer's next if its `epoch` is the highest so far.
    fn append_of(producer: u64, epoch: u64, count: u64) -> wire::Append {
        let producer = Some(wire::Producer { id: producer.to_string().into(), epoch, seq: 0 });
        wire::Append { producer, messages: vec![Send::default(); count as usize], ..Default::default() }
    }

    #[test]
    fn appends_keep_a_record_decoded_until_its_producers_grow() {
        let mut replica = Replica::new(true);
        let mut is_decoded_after = |time, producer| {
            replica.append(time, append_of(producer, time, 3));
            replica.state.table.decoded(replica.slot).is_some()
        };
        let decoded =
            [(1, 1), (2, 1), (3, 1), (4, 1), (5, 2), (6, 2)].map(|(time, by)| is_decoded_after(time, by));
        assert_eq!(decoded, [false, false, true, true, false, true]);
    }

    #[test]
    fn a_decoded_record_forgets_why_an_attempt_failed_once_its_message_is_committed() {
        let [one, other] = [true, false].map(|keeps_decoded| {
            let mut replica = Replica::new(keeps_decoded);
            let change = |change| Action::Change(KEY, GroupId(1), Token(1), change);
            replica.send(1);
            replica.call(
                1,
                change(Change::Fail {
                    reason: "too long",
                    round: None,
                    cause: runnel_model::channel::FailCause::Message,
                }),
            );
            (2..20).for_each(|time| replica.send(time));
            let record = replica.state.table.decoded(replica.slot).cloned();
            assert_eq!(record.is_some_and(|it| it.cursors[0].attempts == 1), keeps_decoded);
            let life = replica.state.record(replica.slot).life;
            replica.call(20, change(Change::Commit(Position::new(life, 1))));
            replica.state.record(replica.slot)
        });
        assert_eq!((one.cursors[0].attempts, one), (0, other));
    }

    proptest! {
        #[test]
        fn replicas_agree_whether_or_not_a_record_is_decoded(
            steps in prop::collection::vec((0..40u8, 0..60u64), 0..400),
        ) {
            let (mut replicas, mut time) = ([true, false].map(Replica::new), 1);
            for (kind, amount) in steps {
                time += if kind == 0 { 100 * amount } else { amount };
                let [one, other] = replicas.each_mut().map(|replica| {
                    let record = replica.state.record(replica.slot);
                    let commit = Change::Commit(Position::new(record.life, (record.last + 1).saturating_sub(amount % 4)));
                    let change = |token, change| Action::Change(KEY, GroupId(1), Token(token), change);
                    match kind {
                        0..=5 => replica.call(time, change(1, commit)),
                        6 => replica.call(time, change(2, commit)),
                        7 => replica.call(time, change(1, Change::SuspendFor(10 * amount))),
                        8 | 9 => return (record, replica.checkpoint()),
                        // The session remembers only nine calls, so some of these are refused.
                        10..=13 => replica.send_after(replica.state.summary.index.saturating_sub(amount % 16), time),
                        14..=22 => replica.append(time, append_of(amount / 25, time / 50, amount % 4)),
                        23 => {
                            let trim_through = Some(record.position(record.last.saturating_sub(amount % 4)));
                            let effects = Some(wire::Effects { trim_through, ..Default::default() });
                            replica.append(time, wire::Append { effects, ..append_of(0, time / 50, 1) })
                        }
                        _ => replica.send(time),
                    }
                    (replica.state.record(replica.slot), String::new())
                });
                prop_assert_eq!(one, other);
            }
        }
    }
}
