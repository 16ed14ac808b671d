//! Times what followers do with a stream's messages, without sockets or disks: `cargo run --release -p runnel-shard --example follower`.
//!
//! The load is that of `bench/scenarios/tokens.toml` on one node. Each entry has 4 ms of one shard's calls. With the argument `rows`, sends are rows.

use std::time::{Duration, Instant};

use runnel_model::channel::{Eras, Key};
use runnel_model::command::{Action, Change, Command, Origin};
use runnel_model::counters::Counters;
use runnel_model::fingerprint::Fingerprint;
use runnel_model::handles::Handle;
use runnel_model::ids::{GroupId, LogTime, SessionId, SpaceId, SubjectId, TopicId};
use runnel_model::message::{Address, NameHash, Stored};
use runnel_model::storage::EntryHeader;
use runnel_model::summary::Summary;
use runnel_proto::wire::{Group, Send, Topic};
use runnel_proto::{Position, Token};
use runnel_shard::state::State;

const SHARDS: usize = 24;
const SESSIONS: u64 = 300;
const STREAMS: usize = 900;
const SENDS_PER_ENTRY: usize = 333;
const ENTRY_MILLIS: u64 = 4;
const COMMIT_MILLIS: u64 = 250;
const CHECKPOINT_MILLIS: u64 = 1_000;
const MILLIS: u64 = 6_000;

#[derive(Default)]
struct Channel {
    name: String,
    /// Its last message, and the last of an earlier entry.
    last: Position,
    delivered: u64,
    committed_at: LogTime,
}

struct Shard {
    state: State,
    channels: Vec<Channel>,
    /// Each session's last call, and its last call of an earlier entry.
    numbers: Vec<(u64, u64)>,
    lives: u64,
    has_rows: bool,
}

impl Shard {
    fn new(has_rows: bool) -> Shard {
        let groups = vec![Group { id: 1, name: "g".into() }];
        let topic = Topic { groups, idle: 60_000, history: 2_000, ..Topic::default() };
        let summary = Summary { topics: vec![Eras::new(topic, 0)], ..Summary::default() };
        let channel = |at| Channel {
            name: format!("{at:040}"),
            committed_at: at as u64 % COMMIT_MILLIS,
            ..Channel::default()
        };
        let (state, channels) = (State::new(SpaceId(1), summary, 0), (0..STREAMS).map(channel).collect());
        let mut shard =
            Shard { state, channels, numbers: vec![(0, 0); SESSIONS as usize], lives: 0, has_rows };
        let mut entry = 1_u64.to_le_bytes().to_vec();
        for client in 0..SESSIONS {
            Command::Open(u128::from(client).to_le_bytes(), SubjectId(0)).encode(&mut entry);
        }
        for at in 0..STREAMS {
            let origin = shard.origin(at);
            let attach = Action::Change(shard.key(at), GroupId(1), Token(0), Change::Attach);
            Command::Call(origin, attach).encode(&mut entry);
            if has_rows {
                Command::Bind(Handle(at as u16), shard.key(at)).encode(&mut entry);
            }
        }
        shard.apply(entry);
        shard
    }

    fn key(&self, channel: usize) -> Key<'_> {
        Key { topic: TopicId(0), name: self.channels[channel].name.as_bytes() }
    }

    /// A tenth of the sessions have half of the channels.
    fn origin(&mut self, channel: usize) -> Origin {
        let session = channel as u64 / 2 % if channel.is_multiple_of(2) { SESSIONS / 10 } else { SESSIONS };
        let (number, answered) = &mut self.numbers[session as usize];
        *number += 1;
        let awaited = (*number - answered.saturating_sub(*number - *answered)).min(*number - 1) as u32;
        let (session, fingerprint) = (SessionId(session + 1), Fingerprint([0; 4]));
        Origin { session, number: *number, awaited, fingerprint, previous: 0 }
    }

    fn entry(&mut self, time: LogTime, random: &mut impl FnMut() -> usize) -> Vec<u8> {
        self.numbers.iter_mut().for_each(|(number, answered)| *answered = *number);
        self.channels.iter_mut().for_each(|channel| channel.delivered = channel.last.seq);
        let (mut entry, mut message) = (time.to_le_bytes().to_vec(), Vec::new());
        let send = Send { body: vec![0; 100].into(), headers: Vec::new() };
        for _ in 0..SENDS_PER_ENTRY {
            let at = random() % STREAMS;
            let mut origin = self.origin(at);
            origin.previous = if origin.awaited == 0 { 0 } else { origin.number - 1 };
            message.clear();
            if self.has_rows {
                Stored::encode_nameless(
                    &mut message,
                    TopicId(0),
                    NameHash::of(self.key(at).name),
                    time,
                    &send,
                );
                Command::Row(origin, Handle(at as u16), &message).encode(&mut entry);
            } else {
                Stored::encode(&mut message, TopicId(0), self.key(at).name, time, &send);
                Command::Call(origin, Action::Send(&message)).encode(&mut entry);
            }
            let channel = &mut self.channels[at];
            if channel.last.life == 0 {
                self.lives += 1;
                channel.last.life = self.lives;
            }
            channel.last.seq += 1;
            if time >= channel.committed_at + COMMIT_MILLIS {
                channel.committed_at = time;
                let commit = Change::Commit(Position::new(channel.last.life, channel.delivered));
                let origin = self.origin(at);
                let commit = Action::Change(self.key(at), GroupId(1), Token(at as u64 + 1), commit);
                Command::Call(origin, commit).encode(&mut entry);
            }
        }
        entry
    }

    fn apply(&mut self, entry: Vec<u8>) {
        let (index, state) = (self.state.summary.index + 1, &mut self.state);
        state.append(EntryHeader { index, ..EntryHeader::default() }, Address(index << 20), entry.into());
        state.prepare();
        if let Some((_, wanted)) = state.table.take_wanted(usize::MAX) {
            state.loaded(&wanted).expect("a name without a record is well formed");
        }
        state.apply_next(index, &mut Counters::default()).expect("it is committed and loaded");
    }
}

fn main() {
    let mut seed = 1_u64;
    let mut random = || {
        seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (seed >> 33) as usize
    };
    let has_rows = std::env::args().any(|it| it == "rows");
    let mut shards = Vec::from_iter((0..SHARDS).map(|_| Shard::new(has_rows)));
    let (mut applying, mut collecting, mut bytes) = (Duration::ZERO, Duration::ZERO, 0);
    for time in (ENTRY_MILLIS..=MILLIS).step_by(ENTRY_MILLIS as usize) {
        for shard in &mut shards {
            let (entry, began) = (shard.entry(time, &mut random), Instant::now());
            bytes += entry.len();
            shard.apply(entry);
            applying += began.elapsed();
            if time.is_multiple_of(CHECKPOINT_MILLIS) {
                let began = Instant::now();
                drop(shard.state.take_changes());
                shard.state.saved();
                collecting += began.elapsed();
            }
        }
    }
    for Shard { state, channels, .. } in &shards {
        for Channel { name, last, .. } in channels {
            let slot = state.table.peek(Key { topic: TopicId(0), name: name.as_bytes() });
            let record = state.record(slot.expect("it is unsaved or in use"));
            assert_eq!(record.position(record.last), *last, "every send has been stored");
            assert!(record.read_by_all() > 0, "commits have been accepted");
        }
    }
    let sends = SHARDS * SENDS_PER_ENTRY * (MILLIS / ENTRY_MILLIS) as usize;
    let [applying, collecting] = [applying, collecting].map(|it| it.as_nanos() / sends as u128);
    println!(
        "for each send: {applying} ns to apply, {collecting} ns for checkpoints, {} B of log",
        bytes / sends
    );
}
