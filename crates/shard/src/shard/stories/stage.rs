//! Three replicas of one shard, with clients, links and disks that are just enough for a story. There is no node, and so no
//! heartbeat: a lease comes only with a commit, and the story says when followers give their leader up.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use runnel_cluster::clock::Reading;
use runnel_cluster::peer::{Item, Kind, Trust};
use runnel_model::ids::ConnectionId;
use runnel_model::message::{Address, Stored};
use runnel_model::storage::{EntryHeader, Job, Log, Read};
use runnel_model::time::Instant;
use runnel_proto::wire::{self, Call, Event, Member, Open, answer, call, event};
use runnel_proto::{NodeId, Position, ShardId, frame};

use crate::context::{Connection, Fixture, Turn};
use crate::leader::Leading;
use crate::shard::Shard;

const SHARD: ShardId = ShardId(1);
/// The time of day at which a story begins.
const EPOCH_MILLIS: u64 = 1_800_000_000_000;

#[derive(Default)]
struct MemoryLog(Vec<u8>);

impl Log for MemoryLog {
    fn append_entry(&mut self, _: EntryHeader, data: &[u8]) -> Address {
        self.append_note(data)
    }

    fn append_note(&mut self, note: &[u8]) -> Address {
        // No two appends share an address, and none has the address 0.
        self.0.push(0);
        self.0.extend_from_slice(note);
        Address((self.0.len() - note.len()) as u64)
    }
}

impl MemoryLog {
    /// There are no checkpoints, so the shard knows where each message lies.
    fn read(&self, read: &Read) -> Vec<wire::Message> {
        let wanted = read.known.iter().filter(|(seq, _)| (read.first.seq..=read.last).contains(seq));
        let messages = wanted.map(|&(seq, location)| {
            let bytes =
                Bytes::copy_from_slice(&self.0[location.address.0 as usize..][..location.length as usize]);
            Stored::verify(&bytes).unwrap().to_wire(Position::new(read.first.life, seq), &bytes).unwrap()
        });
        messages.collect()
    }
}

struct Replica {
    shard: Shard,
    fixture: Fixture,
    log: MemoryLog,
}

impl Replica {
    fn lead(&mut self, act: impl FnOnce(Leading)) {
        if let Some(leading) = self.shard.leading(&mut self.fixture.context()) {
            act(leading);
        }
    }

    fn set_time(&mut self, millis: u64) {
        let (now, wall) = (Instant::from_millis(millis), EPOCH_MILLIS + millis);
        self.fixture.now = now;
        self.fixture.view.clock.read_wall(wall, now);
        self.fixture.view.clock.check([Reading::new(wall, Trust::Right, now, now); 2].into_iter(), 3);
    }

    /// One turn, with a disk that takes no time.
    fn step(&mut self) {
        self.lead(|mut leading| leading.tick());
        self.shard.advance(&mut self.fixture.context(), &mut self.log);
        self.shard.finish(&mut self.fixture.context());
        while self.shard.look_up(usize::MAX, &mut self.fixture.context()) > 0 {}
        self.shard.synced(Address(u64::MAX));
        self.fixture.local.jobs.synced(Address(u64::MAX));
        self.fixture.local.clients.admit_resumed(Duration::ZERO, self.fixture.now);
        while let Some((connection, _, turn)) = self.fixture.local.clients.next_turn() {
            self.lead(|mut leading| match turn {
                Turn::Hold(id) => leading.serve_hold(connection, id),
                Turn::Follow { number } => leading.serve_follow(connection, number),
                Turn::Page { number } => leading.serve_page(connection, number),
            });
        }
        while let Some(job) = self.fixture.local.jobs.poll() {
            match job {
                // The index is empty, and so are the records in a request.
                Job::Load(_, wanted) => self.shard.loaded(&wanted, self.fixture.now).unwrap(),
                Job::Read(id, read) => {
                    let messages = self.log.read(&read);
                    self.lead(|mut leading| assert!(leading.read_done(id, Ok(messages)).is_none()));
                }
                _ => unreachable!("no story needs another job"),
            }
        }
    }
}

fn decode<T: prost::Message + Default>(bytes: &[u8]) -> impl Iterator<Item = T> {
    let mut received = BytesMut::from(bytes);
    std::iter::from_fn(move || frame::split(&mut received).unwrap())
        .flat_map(frame::items)
        .map(Result::unwrap)
}

/// A client, which has a connection with this id to each replica's node.
pub type Client = ConnectionId;

#[derive(Default)]
struct ClientState {
    node: usize,
    last_call: Call,
    heard: Vec<String>,
}

/// Nodes count from 1. Every call is to one channel.
#[derive(Default)]
pub struct Stage {
    replicas: Vec<Replica>,
    clients: BTreeMap<Client, ClientState>,
    millis: u64,
    /// The node that hears nothing from the others.
    pub deaf: Option<usize>,
    /// The node that the others do not hear.
    pub mute: Option<usize>,
}

impl Stage {
    /// Node 1 leads.
    pub fn new() -> Stage {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let replicas = cluster.shard(SHARD).unwrap().node_ids().map(|node| {
            let mut fixture = Fixture::new(node, cluster.clone(), Instant::ZERO);
            Replica {
                shard: Shard::founder(SHARD, &mut fixture.context()),
                fixture,
                log: MemoryLog::default(),
            }
        });
        let mut stage = Stage { replicas: replicas.collect(), ..Stage::default() };
        stage.pass(Duration::from_millis(5));
        assert!(stage.leads(1));
        stage
    }

    pub fn leads(&self, node: usize) -> bool {
        self.replicas[node - 1].shard.leader().is_some()
    }

    pub fn pass(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.millis += 1;
            for replica in &mut self.replicas {
                replica.set_time(self.millis);
            }
            self.settle();
        }
    }

    /// Runs for more round trips than any call takes. No time passes.
    fn settle(&mut self) {
        for from in (1..=3).cycle().take(60) {
            self.replicas[from - 1].step();
            while let Some((to, _, bytes)) = self.replicas[from - 1].fixture.out.poll() {
                self.carry(from, to, &bytes);
            }
            while let Some((client, bytes, _)) = self.replicas[from - 1].fixture.local.clients.poll() {
                self.clients.get_mut(&client).unwrap().heard.extend(decode(&bytes).filter_map(describe));
            }
        }
    }

    fn carry(&mut self, from: usize, to: NodeId, bytes: &[u8]) {
        let at = self.replicas.iter().position(|replica| replica.fixture.view.node == to).unwrap();
        if self.mute == Some(from) || self.deaf == Some(at + 1) {
            return;
        }
        let Replica { shard, fixture, .. } = &mut self.replicas[at];
        for Item { kind } in decode(bytes) {
            if let Some(Kind::Raft(message)) = kind {
                shard.receive(message, &mut fixture.context());
            }
        }
    }

    /// Node 1 is cut off, and the others elect node 2 at once. Node 1 still believes that it leads.
    pub fn fail_over(&mut self) {
        self.replicas[0].shard.send_deferred();
        self.settle();
        self.deaf = Some(1);
        self.mute = Some(1);
        for Replica { shard, fixture, .. } in &mut self.replicas[1..] {
            shard.lose_leader(fixture.read());
        }
        self.settle();
        assert!(self.leads(1) && self.leads(2));
    }

    /// Ends the cut of [`Self::fail_over`]. Node 2 probes node 1, as it would after that node's first heartbeat.
    pub fn heal(&mut self) {
        self.deaf = None;
        self.mute = None;
        let deposed = self.replicas[0].shard.id();
        self.replicas[1].shard.consensus.probe(deposed);
        self.settle();
    }

    /// Has a client open the shard at a node, to which its calls then go.
    pub fn open(&mut self, client: Client, node: usize) {
        self.clients.entry(client).or_default().node = node;
        let replica = &mut self.replicas[node - 1];
        let connection: &mut Connection = replica.fixture.local.clients.all.entry(client).or_default();
        connection.client = Some([client.0 as u8; _]);
        replica.lead(|mut leading| leading.open(client, Open::default()));
        self.settle();
        assert_eq!(self.heard(client), ["opened"]);
    }

    /// Makes a call with a fencing token, or 0, and gives what the client has heard since it last looked.
    pub fn call(&mut self, client: Client, token: u64, kind: call::Kind) -> Vec<String> {
        let last = &mut self.clients.get_mut(&client).unwrap().last_call;
        *last = Call {
            number: last.number + 1,
            channel: "chat".into(),
            token,
            kind: Some(kind),
            ..Call::default()
        };
        self.repeat(client)
    }

    /// Sends the client's last call again.
    pub fn repeat(&mut self, client: Client) -> Vec<String> {
        let ClientState { node, last_call, .. } = &self.clients[&client];
        self.replicas[node - 1].lead(|mut leading| leading.call(client, last_call));
        self.settle();
        self.heard(client)
    }

    pub fn heard(&mut self, client: Client) -> Vec<String> {
        std::mem::take(&mut self.clients.get_mut(&client).unwrap().heard)
    }
}

fn describe(event: Event) -> Option<String> {
    let text = |message: &wire::Message| {
        format!("{} {}", message.position.unwrap().seq, message.body.escape_ascii())
    };
    Some(match event.kind? {
        event::Kind::Route(_) => return None,
        event::Kind::Opened(_) => "opened".into(),
        event::Kind::Closed(_) => "closed".into(),
        event::Kind::Delivery(delivery) => format!("delivered {}", text(&delivery.message?)),
        event::Kind::Answer(answer) => match answer.kind? {
            answer::Kind::Done(_) => "done".into(),
            answer::Kind::Sent(position) => format!("sent {}", position.seq),
            answer::Kind::Held(held) => format!("held with token {}", held.token),
            answer::Kind::Followed(it) => {
                format!("followed {}", Vec::from_iter(it.messages.iter().map(text)).join(", "))
            }
            answer::Kind::Refused(error) => format!("refused: {:?}", error.code()),
            other => format!("{other:?}"),
        },
        other => format!("{other:?}"),
    })
}
