//! Three replicas get the same calls. The plain one has names in its log, and applies every send to an encoded record. The other
//! two share a log with rows: one of them has no open records either, and the other closes them, saves and restarts at random moments.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::prelude::*;
use prost::Message;
use runnel_model::append::Append;
use runnel_model::channel::{Eras, Key, Record};
use runnel_model::command::{Action, Change, Command, Origin};
use runnel_model::counters::Counters;
use runnel_model::fingerprint::Fingerprint;
use runnel_model::handles::Handle;
use runnel_model::ids::{GroupId, LogTime, SessionId, SpaceId, SubjectId, TopicId};
use runnel_model::message::{Address, NameHash, Stored};
use runnel_model::stats::Full;
use runnel_model::storage::{EntryHeader, Placed, Saved};
use runnel_model::summary::Summary;
use runnel_proto::wire::{self, Cluster, Group, Send, Topic};
use runnel_proto::{Position, Token};

use super::table::Keep;
use super::{Applied, Observer, Recollection, State, Subject};

const TOPIC: TopicId = TopicId(0);
const GROUP: GroupId = GroupId(1);
const KEYS: [Key; 2] = [Key { topic: TOPIC, name: b"a" }, Key { topic: TOPIC, name: &[b'b'; 200] }];
const PRINT: Fingerprint = Fingerprint([7; 4]);

#[derive(Default)]
struct Tally {
    counters: Counters,
    streamed: u64,
}

impl Observer for Tally {
    fn counters(&mut self) -> &mut Counters {
        &mut self.counters
    }

    fn call_applied(&mut self, _: &mut State, _: Applied) {}

    fn sent(&mut self, _: &mut State, _: Origin, _: Subject, _: &[u8], _: &Bytes) {
        self.streamed += 1;
    }
}

/// A state, and all that its checkpoints have stored.
struct Replica {
    state: State,
    has_streams: bool,
    tally: Tally,
    records: BTreeMap<Vec<u8>, Vec<u8>>,
    sessions: BTreeMap<SessionId, Bytes>,
    placed: Vec<Placed>,
    runs: Vec<String>,
}

impl Replica {
    fn new(topic: Topic, has_streams: bool) -> Replica {
        let state =
            State::new(SpaceId(1), Summary { topics: vec![Eras::new(topic, 0)], ..Summary::default() }, 0);
        let (tally, records, sessions, placed, runs) = Default::default();
        Replica { state, has_streams, tally, records, sessions, placed, runs }
    }

    fn load(&mut self) {
        for (key, _) in self.state.table.take_wanted(usize::MAX).unwrap_or_default().1.iter() {
            self.state.table.loaded(key, self.records.get(key.name).map_or(&[], Vec::as_slice)).unwrap();
        }
    }

    fn append(&mut self, time: LogTime, commands: &[Command]) -> u64 {
        let (mut data, index) =
            (time.to_le_bytes().to_vec(), self.state.summary.index + 1 + self.state.pending_entries() as u64);
        commands.iter().for_each(|command| command.encode(&mut data));
        self.state.append(EntryHeader { index, ..EntryHeader::default() }, Address(index << 20), data.into());
        index
    }

    fn apply(&mut self, time: LogTime, commands: &[Command]) {
        let index = self.append(time, commands);
        if self.state.apply_next(index, &mut self.tally).is_none() {
            self.load();
            self.state.apply_next(index, &mut self.tally).unwrap();
        }
        for slot in KEYS.map(|key| self.state.table.peek(key)).into_iter().flatten() {
            if let Some(record) = self.state.table.decoded(slot).filter(|_| !self.has_streams).cloned() {
                self.state.table.put_as(Keep::Encoded, slot, &record);
                // It is not the debt that is tested here.
                self.state.dirty += super::UnsavedCost { disk: 1 << 20, memory: 1 << 20 };
            }
        }
    }

    fn record(&self, key: Key) -> Record {
        match self.state.table.peek(key) {
            Some(slot) => self.state.record(slot),
            None => self
                .state
                .summary
                .record(TOPIC, self.records.get(key.name).map_or(&[], Vec::as_slice))
                .unwrap(),
        }
    }

    fn save(&mut self) -> Summary {
        let changes = self.state.take_changes();
        self.state.saved();
        self.records.extend(changes.records.iter().map(|(key, bytes)| (key.name.to_vec(), bytes.to_vec())));
        self.sessions.extend(changes.sessions);
        self.sessions.retain(|_, bytes| !bytes.is_empty());
        self.placed.extend(changes.placed.iter());
        self.runs.extend(changes.runs.iter().map(|run| format!("{run:?}")));
        changes.summary
    }

    fn restart(&mut self) {
        let summary = Summary::decode(&self.save().encode_to_vec()[..]).unwrap();
        let sessions = self.sessions.clone().into_iter().collect();
        let saved = Saved { space: SpaceId(1), summary, sessions, missing_messages: 0, fork: None };
        self.state = State::restore(saved, 1).unwrap();
    }
}

/// Plays the leader and its clients. Session 1 holds the channels, and the later ones send.
struct Shard {
    plain: Replica,
    unbuffered: Replica,
    buffered: Replica,
    topic: Topic,
    time: LogTime,
    /// The last call of any session.
    number: u64,
    handles: [Option<Handle>; 2],
}

impl Shard {
    fn new(topic: Topic) -> Shard {
        let topic = Topic { groups: vec![Group { id: GROUP.0, name: "g".into() }], ..topic };
        let [plain, unbuffered, buffered] = [false, false, true].map(|it| Replica::new(topic.clone(), it));
        let mut shard = Shard { plain, unbuffered, buffered, topic, time: 1, number: 0, handles: [None; 2] };
        shard.log(&[1, 2, 3].map(|client| Command::Open([client; 16], SubjectId(client.into()))));
        shard.change(0, Change::Attach);
        shard
    }

    fn log(&mut self, commands: &[Command]) {
        self.log_either(commands, commands);
    }

    fn log_either(&mut self, plain: &[Command], with_rows: &[Command]) {
        self.plain.apply(self.time, plain);
        self.unbuffered.apply(self.time, with_rows);
        self.buffered.apply(self.time, with_rows);
    }

    fn origin(&mut self, session: u64, previous: u64) -> Origin {
        self.number += 1;
        Origin { session: SessionId(session), number: self.number, awaited: 9, fingerprint: PRINT, previous }
    }

    fn change(&mut self, channel: usize, change: Change) {
        let cursor = self.plain.record(KEYS[channel]).cursor(GROUP).copied();
        let token = cursor.filter(|_| change.is_a_holder_s()).map_or(Token(0), |it| it.token());
        let session = if self.plain.state.summary.has_session(SessionId(1)) { 1 } else { 3 };
        let origin = self.origin(session, 0);
        self.log(&[Command::Call(origin, Action::Change(KEYS[channel], GROUP, token, change))]);
    }

    fn bind(&mut self, channel: usize, handle: Handle) {
        self.handles = self.handles.map(|it| it.filter(|&it| it != handle));
        self.handles[channel] = Some(handle);
        self.log_either(&[], &[Command::Bind(handle, KEYS[channel])]);
    }

    fn send(&mut self, channel: usize, (session, previous): (u64, u64), bytes: u64, prefix: Option<Command>) {
        let (origin, key) = (self.origin(session, previous), KEYS[channel]);
        let (send, mut named, mut nameless) =
            (Send { body: vec![0; bytes as usize].into(), headers: vec![] }, vec![], vec![]);
        Stored::encode(&mut named, TOPIC, key.name, self.time, &send);
        Stored::encode_nameless(&mut nameless, TOPIC, NameHash::of(key.name), self.time, &send);
        let plain = Command::Call(origin, Action::Send(&named));
        let row = self.handles[channel].map_or(plain, |handle| Command::Row(origin, handle, &nameless));
        let [plain, row] = [plain, row].map(|it| Vec::from_iter(prefix.into_iter().chain([it])));
        self.log_either(&plain, &row);
    }

    /// Each has a new epoch, so it is its producer's next unless the time has stood still.
    fn append(&mut self, channel: usize, amount: u64) {
        let (origin, key) = (self.origin(2, 0), KEYS[channel]);
        let append = wire::Append {
            messages: vec![
                Send { body: vec![0; amount as usize].into(), headers: vec![] };
                1 + amount as usize % 11
            ],
            producer: amount.is_multiple_of(2).then(|| wire::Producer {
                id: (amount / 20).to_string().into(),
                epoch: self.time,
                seq: 0,
            }),
            form: (amount > 55).then(|| wire::Form {
                closed: amount == 59,
                abandon_after: 300,
                ..Default::default()
            }),
            ..Default::default()
        };
        let [named, nameless] = [None, Some(NameHash::of(key.name))].map(|hash| {
            let mut bytes = Vec::new();
            Append::encode_as(&mut bytes, (key, hash), GROUP, self.time, &append);
            bytes
        });
        let plain = Command::Call(origin, Action::Append(&named));
        let row = self.handles[channel].map_or(plain, |handle| Command::AppendRow(origin, handle, &nameless));
        self.log_either(&[plain], &[row]);
    }

    fn step(&mut self, kind: u8, channel: usize, amount: u64) {
        self.time += if kind == 0 { 20 * amount } else { amount / 4 };
        let record = self.plain.record(KEYS[channel]);
        match kind {
            0..=5 => {
                let position = Position::new(record.life, record.last.saturating_sub(amount % 4));
                self.change(channel, Change::Commit(position))
            }
            6 => self.change(channel, Change::Attach),
            7 if amount < 20 => self.change(channel, Change::SuspendFor(5 * amount)),
            7 if amount < 40 => self.change(channel, Change::Delete { force: true, expected_last: None }),
            7 => self.change(channel, Change::Lease { span: amount as u32, condition: Default::default() }),
            8 => drop(self.buffered.save()),
            9 => self.buffered.restart(),
            10..=12 => self.bind(channel, Handle(amount as u16 % 3)),
            13 => {
                let part = amount as u8 % 4;
                self.handles = self.handles.map(|it| it.filter(|it| it.part() != part));
                self.log_either(&[], &[Command::Unbind(part)]);
            }
            14 if amount < 10 => self.log(&[Command::Forget(SessionId(1))]),
            14 => {
                self.log(&[Command::Full(TOPIC, Full { of_bytes: (amount / 45) << 20, ..Full::default() })])
            }
            15 => {
                (self.topic.history, self.topic.max_unread_messages) = (10 * amount, amount % 3 * 10);
                let topics =
                    Cluster { version: self.time, topics: vec![self.topic.clone()], ..Cluster::default() };
                self.log(&[Command::Topics(&topics.encode_to_vec())]);
            }
            16 => self.log(&[Command::LeapTo(self.time + amount)]),
            17 => self.send(channel, (2, 0), amount, Some(Command::Doubt(amount))),
            18 => self.send(channel, (2, 0), amount, Some(Command::OnBehalfOf(SubjectId(amount % 5)))),
            19 => self.send(channel, (3, 0), amount, None),
            // A session remembers only its calls among the last ten, so some of these are refused.
            20..=25 => self.send(channel, (2, self.number.saturating_sub(amount % 12)), amount, None),
            26..=35 => self.append(channel, amount),
            _ => self.send(channel, (2, 0), amount, None),
        }
    }

    fn assert_same_answers(&self) {
        let outcomes = |replica: &Replica| -> [Recollection; 3] {
            [1, 2, 3].map(|session| replica.state.sessions.recall(SessionId(session), self.number, PRINT))
        };
        assert_eq!(outcomes(&self.buffered), outcomes(&self.plain));
        assert_eq!(self.buffered.state.summary.topics, self.plain.state.summary.topics);
        for key in KEYS {
            let [mut plain, unbuffered, mut buffered] =
                [&self.plain, &self.unbuffered, &self.buffered].map(|it| it.record(key));
            assert_eq!(buffered, unbuffered);
            plain.clear_tail();
            buffered.clear_tail();
            assert_eq!(buffered, plain);
        }
    }

    fn assert_same_checkpoints(&mut self) {
        let [plain, unbuffered, buffered] =
            [&mut self.plain, &mut self.unbuffered, &mut self.buffered].map(Replica::save);
        assert_eq!(buffered, unbuffered);
        assert_eq!(Summary { handles: Vec::new(), has_nameless: false, ..buffered }, plain);
        assert_eq!(self.buffered.sessions, self.plain.sessions);
        assert_eq!(
            (&self.buffered.placed, &self.buffered.runs),
            (&self.unbuffered.placed, &self.unbuffered.runs)
        );
    }
}

fn lasting() -> Topic {
    Topic { idle: 60_000, history: 60_000, ..Topic::default() }
}

proptest! {
    #[test]
    fn rows_with_random_folds_and_restarts_give_exactly_the_state_of_plain_sends(
        (idle, history) in (prop_oneof![1..500u64, Just(60_000)], prop_oneof![0..500u64, Just(60_000)]),
        max_unread_bytes in prop_oneof![Just(0), 500..10_000u64],
        max_topic_unread_bytes in prop_oneof![Just(0), 2_000..30_000u64],
        steps in prop::collection::vec((0..120u8, prop::bool::weighted(0.3), 0..60u64), 0..500),
    ) {
        let mut shard = Shard::new(Topic { idle, history, max_unread_bytes, max_topic_unread_bytes, ..Topic::default() });
        for (kind, channel, amount) in steps {
            shard.step(kind, channel.into(), amount);
            shard.assert_same_answers();
        }
        shard.assert_same_checkpoints();
    }
}

#[test]
fn a_streaming_channel_s_sends_take_the_short_way_with_or_without_a_handle() {
    let mut shard = Shard::new(lasting());
    shard.bind(1, Handle(0));
    for channel in [0, 1] {
        (0..8).for_each(|_| shard.send(channel, (2, 0), 10, None));
        shard.buffered.tally.streamed = 0;
        (0..80).for_each(|_| shard.send(channel, (2, 0), 10, None));
        assert_eq!(shard.buffered.tally.streamed, 80);
    }
    assert_eq!(shard.plain.tally.streamed + shard.unbuffered.tally.streamed, 0);
    shard.assert_same_answers();
}

#[test]
fn a_salvage_redates_the_rows_of_handles_that_were_bound_before_a_restart_or_in_doubt() {
    let mut shard = Shard::new(lasting());
    shard.bind(0, Handle(1));
    shard.buffered.restart();
    let mut message = Vec::new();
    Stored::encode_nameless(&mut message, TOPIC, NameHash::default(), 1, &Send::default());
    let (replica, row) =
        (&mut shard.buffered, Command::Row(Origin { number: 9, ..Origin::default() }, Handle(1), &message));
    let committed = replica.append(1, &[row]);
    let (mut append, two) =
        (Vec::new(), wire::Append { messages: vec![Send::default(); 2], ..Default::default() });
    Append::encode_as(&mut append, (KEYS[1], Some(NameHash::default())), GROUP, 1, &two);
    let append = Command::AppendRow(Origin { number: 9, ..Origin::default() }, Handle(1), &append);
    replica.append(1, &[row, Command::Bind(Handle(1), KEYS[1]), row, row, append]);
    let entry = replica.state.redating_entry(committed).unwrap();
    let commands = Vec::from_iter(runnel_model::command::decode_entry(&entry).1.map(Result::unwrap));
    assert_eq!(
        commands,
        [Command::EnterGeneration, Command::Redate(KEYS[0], 1), Command::Redate(KEYS[1], 4)]
    );
}
