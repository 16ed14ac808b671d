//! A cluster of one that leads its one shard: the real broker and store, on a disk that takes no time.

use std::time::Duration;

use bytes::BytesMut;
use runnel_cluster::control;
use runnel_engine::Distrusted;
use runnel_engine::Driver;
use runnel_engine::Start;
use runnel_model::config::Config;
use runnel_model::ids::ConnectionId;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Done, Job, Mark, RoomWanted};
use runnel_model::time::Instant;
use runnel_proto::wire::{Answer, Call, Event, Hello, Open, Request, answer, call, event, request};
use runnel_proto::{NodeId, frame};
use runnel_store::memory::Drive;
use runnel_store::{LogBuffer, Opened, Options};

/// The time of day at which the node first starts, in milliseconds.
pub const EPOCH: u64 = 1_800_000_000_000;
pub const SHARD: u32 = 1;
const TURN: Duration = Duration::from_millis(10);
/// The turns in which a call is answered, and in which a node that has started comes to lead.
const ANSWER_TURNS: u32 = 10;
const START_TURNS: u32 = 100;

pub struct Node {
    pub broker: runnel_engine::Node,
    /// The last that an answer has named.
    pub newest_token: u64,
    /// While this is set, listings of the index that have been read wait in it.
    pub late_listings: Option<Vec<Done>>,
    /// The same for messages.
    pub late_reads: Option<Vec<Done>>,
    /// While this is set, no checkpoint becomes durable. One that has begun meanwhile never does.
    pub loses_checkpoints: bool,
    /// While this is set, clients' reads wait in it, and have not been run.
    pub queued_reads: Option<Vec<(Job, Ticket)>>,
    /// What the last checkpoint told the store.
    pub room_wanted: RoomWanted,
    drive: Drive,
    disk: Opened,
    now: Duration,
    calls: u64,
}

/// What a step has given.
struct Output<'a> {
    log: &'a mut LogBuffer,
    mark: Mark,
    written: Vec<u8>,
    jobs: Vec<(Job, Option<Ticket>)>,
}

impl Driver<runnel_engine::Node> for Output<'_> {
    type Log = LogBuffer;

    fn append(
        &mut self,
        append: impl FnOnce(&mut LogBuffer) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        append(self.log).map(|mark| self.mark = mark)
    }

    fn write_to_nodes(&mut self, broker: &mut runnel_engine::Node) {
        while let Some((_, _, bytes)) = broker.poll_peer() {
            let mut bytes = BytesMut::from(&bytes[..]);
            while frame::split(&mut bytes).expect("what it tells other nodes is in legal frames").is_some() {}
        }
    }

    fn write_to_clients(&mut self, broker: &mut runnel_engine::Node) {
        while let Some((connection, bytes, is_last)) = broker.poll_client() {
            self.written.extend(bytes);
            if is_last {
                broker.handle_disconnected(connection)
            } else {
                broker.handle_backlog(connection, 0)
            }
        }
    }

    fn start_job(&mut self, job: Job, ticket: Option<Ticket>) {
        self.jobs.push((job, ticket));
    }
}

impl Node {
    pub fn new() -> Node {
        Node::with(Config::default())
    }

    pub fn with(config: Config) -> Node {
        Node::start(Drive::new(1), Duration::ZERO, config, Options::default())
    }

    /// Its store goes by `clock`, and it keeps no message in memory.
    pub fn with_store_clock(clock: fn() -> Duration) -> Node {
        let config = Config { recent_bytes: 0, ..Config::default() };
        Node::start(Drive::new(1), Duration::ZERO, config, Options { clock, ..Options::default() })
    }

    /// Starts again from the disk, with no connections.
    pub fn restart(self) -> Node {
        self.restart_with(Config::default())
    }

    pub fn restart_with(self, config: Config) -> Node {
        Node::start(self.drive.clone(), self.now, config, Options::default())
    }

    fn start(drive: Drive, now: Duration, config: Config, options: Options) -> Node {
        let options = Options { segment_bytes: 64 << 10, min_free_bytes: 0, ..options };
        let mut disk = drive.open(options).unwrap();
        // So that records go through the index too, and all but a few messages come from disk.
        let recent_bytes = config.recent_bytes.min(32 << 10);
        let config =
            Config { recent_bytes, cache_bytes: 64, checkpoint_age: Duration::from_millis(200), ..config };
        let cluster = control::found(
            1,
            vec![runnel_proto::wire::Member {
                address: "node:1".into(),
                founding_disk: 1,
                ..Default::default()
            }],
            1,
        );
        let start = Start {
            config,
            cluster,
            node: NodeId(1),
            disk: 1,
            seed: now.as_millis() as u64,
            now: Instant::ZERO + now,
            boot: None,
        };
        let mut broker = runnel_engine::Node::start(start, std::mem::take(&mut disk.recovered)).unwrap();
        broker.set_stamp(broker.cluster().stamp());
        let mut node = Node {
            broker,
            newest_token: 0,
            late_listings: None,
            loses_checkpoints: false,
            late_reads: None,
            queued_reads: None,
            room_wanted: RoomWanted::No,
            drive,
            disk,
            now,
            calls: 0,
        };
        node.run(START_TURNS);
        node
    }

    /// Gives what the node said meanwhile, all of which must be in legal frames.
    pub fn run(&mut self, turns: u32) -> Vec<event::Kind> {
        let mut events = Vec::new();
        for _ in 0..turns {
            let mut bytes = BytesMut::from(&self.turn()[..]);
            while let Some(frame) = frame::split(&mut bytes).unwrap() {
                events.extend(frame::items::<Event>(frame).filter_map(|event| event.unwrap().kind));
            }
        }
        for event in &events {
            if let event::Kind::Answer(Answer { kind: Some(answer::Kind::Held(held)), .. }) = event {
                self.newest_token = held.token;
            }
        }
        events
    }

    /// Gives the bytes that the node wrote to its clients.
    pub fn turn(&mut self) -> Vec<u8> {
        let (broker, Opened { store, buffer, writer, .. }) = (&mut self.broker, &mut self.disk);
        self.now += TURN;
        broker.set_time(Instant::ZERO + self.now, EPOCH + self.now.as_millis() as u64);
        let mut output = Output { log: buffer, mark: Mark::default(), written: Vec::new(), jobs: Vec::new() };
        broker.step(&mut output).expect("its disk is trusted");
        let Output { mark, written, jobs, .. } = output;
        let mut done = Vec::from_iter(buffer.seal(mark).map(|batch| writer.write(batch).unwrap()));
        for (job, ticket) in jobs {
            if let Job::Checkpoint(checkpoint) = &job {
                self.room_wanted = checkpoint.room_wanted;
            }
            match &mut self.queued_reads {
                Some(queued) if let Some(ticket) = ticket => queued.push((job, ticket)),
                _ => store.run(job, &mut done).unwrap(),
            }
        }
        if let Some(late) = &mut self.late_listings {
            late.extend(done.extract_if(.., |done| matches!(done, Done::Listed(..))));
        }
        if let Some(late) = &mut self.late_reads {
            late.extend(done.extract_if(.., |done| matches!(done, Done::Read(..))));
        }
        done.retain(|done| !(self.loses_checkpoints && matches!(done, Done::Checkpointed)));
        done.into_iter().for_each(|done| broker.handle_done(done));
        assert_eq!((broker.distrust(), broker.counters().damaged_replicas), (None, 0));

        written
    }

    /// Takes one of the queued reads as a driver does.
    pub fn take_read(&mut self, (job, ticket): (Job, Ticket)) {
        let mut done = Vec::from_iter(ticket.skipped());
        if done.is_empty() {
            self.disk.store.run(job, &mut done).unwrap();
        }
        done.into_iter().for_each(|done| self.broker.handle_done(done));
    }

    /// Has the store reclaim all that it can.
    pub fn reclaim(&mut self) {
        let mut done = Vec::new();
        while self.disk.store.reclaim(&mut done).unwrap() {}
        done.into_iter().for_each(|done| self.broker.handle_done(done));
    }

    /// How many messages the store has read.
    pub fn messages_read(&self) -> u64 {
        self.disk.store.read_totals().0
    }

    pub fn used_bytes(&self) -> u64 {
        self.drive.used_bytes()
    }

    pub fn request(&mut self, connection: ConnectionId, kind: request::Kind) {
        self.broker.handle_request(connection, Request { kind: Some(kind) });
    }

    /// Connects a client with the longest name, and opens both the shard and the control group.
    pub fn connect(&mut self, connection: ConnectionId, client: u8) {
        self.broker.handle_connected(connection);
        let hello = Hello { client: vec![client; 16].into(), name: "c".repeat(255), ..Hello::default() };
        self.request(connection, request::Kind::Hello(hello));
        for shard in [0, SHARD] {
            self.request(
                connection,
                request::Kind::Open(Open { shard, term: 0, attempt: 1, holds: 0, ..Default::default() }),
            );
        }
        self.run(ANSWER_TURNS);
    }

    /// Makes a call as a sound client would, and requires an answer.
    pub fn call(
        &mut self,
        connection: ConnectionId,
        topic: &str,
        channel: &str,
        kind: call::Kind,
    ) -> answer::Kind {
        self.call_with_token(connection, (topic, channel), 0, kind)
    }

    /// The same, on behalf of the newest hold.
    pub fn call_as_holder(
        &mut self,
        connection: ConnectionId,
        channel: &str,
        kind: call::Kind,
    ) -> answer::Kind {
        self.call_with_token(connection, ("", channel), self.newest_token, kind)
    }

    /// Makes a call without awaiting its answer, and gives its shard and number.
    pub fn begin_call(
        &mut self,
        connection: ConnectionId,
        (topic, channel): (&str, &str),
        token: u64,
        kind: call::Kind,
    ) -> (u32, u64) {
        self.calls += 1;
        let (shard, number) = (if matches!(kind, call::Kind::Admin(_)) { 0 } else { SHARD }, self.calls);
        let (topic, channel) = (topic.to_owned().into(), channel.to_owned().into());
        let call = Call { shard, number, topic, channel, token, kind: Some(kind), ..Call::default() };
        self.request(connection, request::Kind::Call(call));
        (shard, number)
    }

    fn call_with_token(
        &mut self,
        connection: ConnectionId,
        subject: (&str, &str),
        token: u64,
        kind: call::Kind,
    ) -> answer::Kind {
        let (shard, number) = self.begin_call(connection, subject, token, kind);
        let answer = self.run(ANSWER_TURNS).into_iter().find_map(|event| match event {
            event::Kind::Answer(answer) if (answer.shard, answer.number) == (shard, number) => answer.kind,
            _ => None,
        });
        answer.expect("a sound call is answered")
    }
}
