//! A machine, and three nodes that greet it and answer its pings, but otherwise do only what a test says.
//!
//! All channels are in shard 1. What the machine sends is written down in lines such as
//! `node 1: #3 commit 2`, and how its calls end in lines such as `unknown DEADLINE`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use runnel_client_core::{
    CallId, Config, ConnectionId, Ending, Failure, HoldEvent, HoldId, HoldOperation, Machine, MemberId,
    Operation, Output,
};
use runnel_proto::wire::{self, answer, call, event, request};
use runnel_proto::{Code, Position};

pub const DEADLINE_MS: u64 = 10_000;
pub const SESSION: u64 = 70;
pub const NOTHING: [&str; 0] = [];

pub struct Stage {
    pub machine: Machine,
    pub now: Instant,
    /// Nodes that refuse connections.
    pub down: BTreeSet<u32>,
    /// Nodes that take bytes and say nothing.
    pub mute: BTreeSet<u32>,
    /// Nodes that work, but to which the client's own packets are lost.
    pub cut_off: BTreeSet<u32>,
    /// Nodes that take the client's access token for expired.
    pub strict: BTreeSet<u32>,
    /// Nodes whose sockets take no bytes.
    pub stalled: BTreeSet<u32>,
    /// What nodes say of shard 1 in `Welcome`.
    pub route: wire::Route,
    /// What they say of the cluster.
    pub cluster: wire::Cluster,
    /// Nodes that have an older description.
    pub stale: BTreeMap<u32, wire::Cluster>,
    /// The nodes that have taken over others' addresses, by the id of the first.
    pub successors: BTreeMap<u32, u32>,
    /// Each attempt to connect directly: when, in milliseconds from the start, and to which node.
    pub dialled: Vec<(u128, u32)>,
    /// Each attempt to connect through a relay: when, to which node, and through which.
    pub relayed: Vec<(u128, u32, u32)>,
    /// The relay of each relayed connection.
    pub relays: BTreeMap<ConnectionId, u32>,
    /// The `Hello`s that have been taken from the machine to see whom they are for, and not yet answered.
    hellos: BTreeMap<ConnectionId, wire::Request>,
    pub pings: Vec<u32>,
    pub readable: Vec<HoldId>,
    pub lent: Vec<MemberId>,
    pub connections: BTreeMap<u32, ConnectionId>,
    pub is_closed: bool,
    /// The highest call number that nodes say they have seen, in `Opened`.
    pub last_call: u64,
    /// Whether nodes say in `Opened` that they will invite the holds back.
    pub invites: bool,
    /// The client's id in each `Hello`.
    pub ids: Vec<Bytes>,
    /// Whether the application looks at each ending as soon as there is one.
    pub is_attentive: bool,
    start: Instant,
    attempt: u64,
    requests: Vec<(u32, request::Kind)>,
    endings: BTreeMap<CallId, Ending>,
}

pub fn config() -> Config {
    Config { servers: vec!["node:1".into()], ..Config::default() }
}

pub fn route(term: u64, leader: u32) -> wire::Route {
    wire::Route { shard: 1, term, leader }
}

pub fn at(seq: u64) -> Position {
    Position::new(1, seq)
}

pub fn sent(seq: u64) -> answer::Kind {
    answer::Kind::Sent(at(seq))
}

pub fn done() -> answer::Kind {
    answer::Kind::Done(wire::Empty {})
}

pub fn refused(code: Code) -> answer::Kind {
    answer::Kind::Refused(code.into())
}

pub fn held(token: u64, round: u64) -> answer::Kind {
    answer::Kind::Held(wire::Held { token, round, committed: Some(at(0)), ..wire::Held::default() })
}

pub fn cluster() -> wire::Cluster {
    let member = |id| wire::Member { id, address: format!("node:{id}"), ..Default::default() };
    let shard = |id| wire::Shard { id, nodes: vec![1, 2, 3], ..wire::Shard::default() };
    let (members, shards) = ((1..=3).map(member).collect(), (0..=1).map(shard).collect());
    wire::Cluster { id: 9, version: 1, members, shards, ..wire::Cluster::default() }
}

impl Stage {
    /// Nothing has happened yet. Node 1 leads in term 1.
    pub fn new(config: Config) -> Stage {
        let start = Instant::now();
        Stage {
            machine: Machine::new(config, [7; 16], start).unwrap(),
            now: start,
            down: BTreeSet::new(),
            mute: BTreeSet::new(),
            strict: BTreeSet::new(),
            stalled: BTreeSet::new(),
            route: route(1, 1),
            cluster: cluster(),
            stale: BTreeMap::new(),
            successors: BTreeMap::new(),
            dialled: Vec::new(),
            relayed: Vec::new(),
            relays: BTreeMap::new(),
            hellos: BTreeMap::new(),
            cut_off: BTreeSet::new(),
            pings: Vec::new(),
            readable: Vec::new(),
            lent: Vec::new(),
            connections: BTreeMap::new(),
            is_closed: false,
            last_call: 0,
            invites: false,
            ids: Vec::new(),
            is_attentive: true,
            start,
            attempt: 0,
            requests: Vec::new(),
            endings: BTreeMap::new(),
        }
    }

    /// The shard is open at node 1, and call 1 has attached the channel `chat` with token 5 in round 0.
    pub fn holding(config: Config) -> (Stage, HoldId) {
        let mut stage = Stage::new(config);
        let attach = stage.call(Operation::Attach("chat".into()));
        stage.opened(1, 1, SESSION);
        assert_eq!(stage.requests(), ["node 1: open", "node 1: #1 attach chat"]);
        stage.answer(1, 1, held(5, 0));
        let hold = stage.hold_of(attach);
        (stage, hold)
    }

    pub fn deadline(&self) -> Instant {
        self.now + Duration::from_millis(DEADLINE_MS)
    }

    pub fn call(&mut self, operation: Operation) -> CallId {
        let call = self.machine.call(self.now, self.deadline(), operation);
        self.settle();
        call
    }

    pub fn send(&mut self, body: &str) -> CallId {
        self.call(Operation::Send("chat".into(), body.to_owned().into(), Vec::new()))
    }

    pub fn call_hold(&mut self, hold: HoldId, operation: HoldOperation) -> CallId {
        let call = self.machine.call_hold(self.now, self.deadline(), hold, operation);
        self.settle();
        call
    }

    /// Takes up to `most` of a hold's events.
    pub fn take(&mut self, hold: HoldId, most: usize) -> Vec<String> {
        let events = std::iter::from_fn(|| self.machine.take(self.now, hold)).take(most);
        let lines = events.map(|event| match event {
            HoldEvent::Message(message) => format!("{} in round {}", message.position.seq, message.round),
            HoldEvent::HandedBack(held) => format!("handed back for round {}", held.round),
            HoldEvent::Finished(end) => format!("finished at {}", end.seq),
            HoldEvent::LoanEnded => "loan ended".into(),
            HoldEvent::Lost(reason) => format!("lost {}", reason.code().as_str_name()),
        });
        let lines = lines.collect();
        self.settle();
        lines
    }

    pub fn take_all(&mut self, hold: HoldId) -> Vec<String> {
        self.take(hold, usize::MAX)
    }

    pub fn outcome(&self, call: CallId) -> String {
        match self.endings.get(&call) {
            None => "waiting".into(),
            Some(Ending::Done(Ok(_)) | Ending::Attached(Ok(_))) => "ok".into(),
            Some(Ending::Done(Err(failure)) | Ending::Attached(Err(failure))) => match failure {
                Failure::Refused(error) => format!("refused {}", error.code().as_str_name()),
                Failure::Unknown(error) => format!("unknown {}", error.code().as_str_name()),
            },
        }
    }

    pub fn ending(&self, call: CallId) -> &Ending {
        &self.endings[&call]
    }

    pub fn hold_of(&self, attach: CallId) -> HoldId {
        let Ending::Attached(Ok((hold, _))) = self.ending(attach) else { panic!("the attach has failed") };
        *hold
    }

    /// What has been sent since this was last asked, but for hellos and pings.
    pub fn requests(&mut self) -> Vec<String> {
        self.requests.drain(..).map(|(node, request)| format!("node {node}: {}", describe(request))).collect()
    }

    /// Like `requests`, but only the calls, as they are.
    pub fn calls(&mut self) -> Vec<wire::Call> {
        let call = |(_, request)| if let request::Kind::Call(call) = request { Some(call) } else { None };
        self.requests.drain(..).filter_map(call).collect()
    }

    /// The `Open`s that have been sent, and that `requests` would give.
    pub fn opens(&self) -> Vec<wire::Open> {
        let open =
            |(_, request): &_| if let request::Kind::Open(open) = request { Some(*open) } else { None };
        self.requests.iter().filter_map(open).collect()
    }

    pub fn tell(&mut self, node: u32, event: event::Kind) {
        self.machine.handle_event(self.now, self.connections[&node], wire::Event { kind: Some(event) });
        self.settle();
    }

    /// Answers the latest `Open`.
    pub fn opened(&mut self, node: u32, term: u64, session: u64) {
        self.tell(
            node,
            event::Kind::Opened(wire::Opened {
                end_hash: 0,
                shard: 1,
                term,
                session,
                attempt: self.attempt,
                last_call: self.last_call,
                invites: self.invites,
            }),
        );
    }

    /// A node says that it leads every data shard, and answers each `Open` that has been sent.
    pub fn open_all(&mut self, node: u32) {
        for shard in 1..self.cluster.shards.len() as u32 {
            self.tell(node, event::Kind::Route(wire::Route { shard, term: 1, leader: node }));
        }
        let is_open = |(_, request): &mut (u32, request::Kind)| matches!(request, request::Kind::Open(_));
        for (_, request) in self.requests.extract_if(.., is_open).collect::<Vec<_>>() {
            let request::Kind::Open(wire::Open { shard, attempt, .. }) = request else { unreachable!() };
            let opened = wire::Opened { shard, term: 1, session: SESSION, attempt, ..Default::default() };
            self.tell(node, event::Kind::Opened(opened));
        }
    }

    /// A node wins an election, says so, and opens the session.
    pub fn elect(&mut self, node: u32, term: u64) {
        self.route = route(term, node);
        self.tell(node, event::Kind::Route(self.route));
        self.opened(node, term, SESSION);
    }

    pub fn answer(&mut self, node: u32, number: u64, kind: answer::Kind) {
        self.tell(node, event::Kind::Answer(wire::Answer { shard: 1, number, kind: Some(kind) }));
    }

    /// Delivers messages that cost 100 each to the hold with token 5.
    pub fn deliver(&mut self, node: u32, seqs: impl IntoIterator<Item = u64>) {
        for seq in seqs {
            let message =
                wire::Message { position: Some(at(seq)), body: vec![0; 36].into(), ..Default::default() };
            self.tell(
                node,
                event::Kind::Delivery(wire::Delivery {
                    shard: 1,
                    token: 5,
                    message: Some(message),
                    writer_tag: 0,
                }),
            );
        }
    }

    pub fn finish(&mut self, node: u32, seq: u64) {
        self.tell(node, event::Kind::Finished(wire::Finished { shard: 1, token: 5, end: Some(at(seq)) }));
    }

    pub fn interrupt(&mut self, node: u32, lost: Option<Code>) {
        self.tell(
            node,
            event::Kind::Interrupt(wire::Interrupt { shard: 1, token: 5, lost: lost.map(Into::into) }),
        );
    }

    pub fn kill(&mut self, node: u32) {
        self.down.insert(node);
        self.machine.handle_disconnected(self.now, self.connections[&node], "reset");
        self.settle();
    }

    pub fn wait(&mut self, millis: u64) {
        let end = self.now + Duration::from_millis(millis);
        self.settle();
        while let Some(due) = self.machine.poll_timeout().filter(|&due| due <= end) {
            self.now = due;
            self.machine.handle_timeout(due);
            self.settle();
        }
        self.now = end;
    }

    /// Acts on all of the machine's outputs.
    pub fn settle(&mut self) {
        while let Some(output) = self.machine.poll_output() {
            match output {
                Output::Connect { connection, address } => self.connect(connection, &address),
                Output::Disconnect(id) => self.connections.retain(|_, known| *known != id),
                Output::Transmit(id) => self.receive(id),
                Output::Ended(call, ending) => {
                    assert_eq!(self.endings.insert(call, ending), None);
                    if self.is_attentive {
                        self.machine.handle_reported(call);
                    }
                }
                Output::Readable(hold) => self.readable.push(hold),
                Output::Lent(member) => self.lent.push(member),
                Output::Tailed(_) => {}
                Output::Closed => self.is_closed = true,
                Output::TokenWanted => {
                    let token = if self.strict.is_empty() { "good" } else { "expired" };
                    self.machine.handle_token(self.now, Ok(token.into()));
                }
            }
        }
    }

    fn connect(&mut self, id: ConnectionId, address: &str) {
        let node = address.strip_prefix("node:").unwrap().parse().unwrap();
        self.machine.handle_connected(id);
        let Some(request) = self.machine.poll_request(id) else { return };
        let Some(request::Kind::Hello(wire::Hello { relay_to, .. })) = request.kind else { panic!() };
        self.hellos.insert(id, request);
        let time = (self.now - self.start).as_millis();
        let target = if relay_to == 0 {
            self.dialled.push((time, node));
            node
        } else {
            self.relayed.push((time, relay_to, node));
            self.relays.insert(id, node);
            relay_to
        };
        if self.down.contains(&node) || self.down.contains(&target) {
            self.machine.handle_disconnected(self.now, id, "connection refused");
        } else if !self.is_silent(id, target) || relay_to == 0 && !self.cut_off.contains(&node) {
            self.connections.insert(target, id);
        }
    }

    /// Whether nothing that a node says on a connection reaches the client.
    fn is_silent(&self, id: ConnectionId, node: u32) -> bool {
        let dialled = self.relays.get(&id).unwrap_or(&node);
        self.mute.contains(&node) || self.mute.contains(dialled) || self.cut_off.contains(dialled)
    }

    fn receive(&mut self, id: ConnectionId) {
        let Some((&node, _)) = self.connections.iter().find(|(_, known)| **known == id) else { return };
        while !self.stalled.contains(&node)
            && let Some(request) = self.hellos.remove(&id).or_else(|| self.machine.poll_request(id))
        {
            if let Some(request::Kind::Hello(hello)) = &request.kind {
                self.ids.push(hello.client.clone());
            }
            let reply = match request.kind.unwrap() {
                request::Kind::Hello(_) if self.strict.contains(&node) => {
                    event::Kind::Fatal(Code::TokenExpired.into())
                }
                request::Kind::Hello(_) => event::Kind::Welcome(wire::Welcome {
                    expires_in: 0,
                    node: self.successors.get(&node).copied().unwrap_or(node),
                    cluster: Some(self.stale.get(&node).unwrap_or(&self.cluster).clone()),
                    routes: vec![self.route],
                }),
                request::Kind::Ping(empty) => {
                    self.pings.push(node);
                    event::Kind::Pong(empty)
                }
                other => {
                    if let request::Kind::Open(open) = other {
                        self.attempt = open.attempt;
                    }
                    self.requests.push((node, other));
                    continue;
                }
            };
            if !self.is_silent(id, node) {
                self.machine.handle_event(self.now, id, wire::Event { kind: Some(reply) });
            }
        }
    }
}

fn describe(request: request::Kind) -> String {
    let call = match request {
        request::Kind::Call(call) => call,
        request::Kind::Open(_) => return "open".into(),
        request::Kind::Pass(pass) if pass.leave => return "leave".into(),
        request::Kind::Pass(pass) => return format!("pass {}", String::from_utf8_lossy(&pass.channel)),
        request::Kind::Cluster(_) => return "cluster".into(),
        request::Kind::Deferred(report) => return format!("{} deferred", report.holds),
        request::Kind::Credit(credit) => return format!("credit {}", credit.cost),
        other => panic!("unexpected {other:?}"),
    };
    let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
    let what = match call.kind.unwrap() {
        call::Kind::Send(send) => format!("send {}", text(&send.body)),
        call::Kind::Commit(position) => format!("commit {}", position.seq),
        call::Kind::Attach(_) => format!("attach {}", text(&call.channel)),
        call::Kind::Reattach(again) => {
            format!("reattach round {} after {}", again.round, again.taken.unwrap().seq)
        }
        call::Kind::Detach(_) => format!("detach {} from {}", call.token, text(&call.channel)),
        call::Kind::Suspend(_) => "suspend".into(),
        call::Kind::Lease(_) => "lease".into(),
        call::Kind::Join(_) => "join".into(),
        call::Kind::Fail(_) => "fail".into(),
        call::Kind::Inspect(_) => "inspect".into(),
        call::Kind::Release(_) => "release".into(),
        other => panic!("unexpected {other:?}"),
    };
    format!("#{} {what}", call.number)
}
