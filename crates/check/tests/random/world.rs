//! Draws a history from a seed: clients with skewed clocks make overlapping calls to the model broker,
//! give up on some, stall, reconnect and are cut off.

use std::time::Duration;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use runnel_check::history::Outcome::{Refused, Unknown};
use runnel_check::history::*;
use runnel_proto::{Code, Position};

use crate::broker::{Bug, Node};
use crate::client::{Client, Detail, Reply, Request};

const EPOCH_US: u64 = 1_800_000_000_000_000;
const CLIENTS: usize = 3;
const PHASES: usize = 8;
const TICKS_IN_PHASE: usize = 250;
/// Over a hundred ticks, in each of which a connection is likelier than not to make progress.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Busy,
    /// Nothing but commits and inspects, so that the channel can expire.
    Lull,
    CutOff(usize),
    Stalled(usize),
}

struct World {
    random: ChaCha8Rng,
    now: u64,
    cluster_tolerance_us: u64,
    broker: Node,
    clients: Vec<Client>,
    skews: [u64; CLIENTS],
    /// How often a call is given up, and how often one is a suspend, resume, fail or delete.
    unknown_rate: f64,
    control_rate: f64,
    /// Gives out bodies and holds.
    counter: u64,
    events: Vec<Event>,
}

pub fn history(seed: u64, bug: Option<Bug>) -> Vec<Event> {
    let mut world = World::new(seed, bug);
    for _ in 0..PHASES {
        let client = world.random.random_range(0..CLIENTS);
        let phase = world.pick([
            Phase::Busy,
            Phase::Lull,
            Phase::Lull,
            Phase::CutOff(client),
            Phase::Stalled(client),
        ]);
        world.run(phase);
    }
    world.run(Phase::Lull);
    world.events.push(Event::End { at: Time(world.now) });
    world.clients[0].call(Operation::Read { start: ReadStart::Oldest, limit: 1_000, outcome: Unknown });
    while world.clients.iter().any(Client::is_waiting) {
        (0..CLIENTS).for_each(|client| world.exchange(client));
    }
    world.events.into_iter().chain(world.clients.into_iter().flat_map(|client| client.events)).collect()
}

impl World {
    fn new(seed: u64, bug: Option<Bug>) -> World {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut pick = |choices: &[u64]| *choices.choose(&mut random).expect("there are choices");
        let clock_tolerance_us = pick(&[0, 0, 30_000]);
        let cluster_tolerance_us = pick(&[0, 400_000]);
        let topic = Topic {
            name: "topic".into(),
            groups: ["a", "b"][..pick(&[1, 2]) as usize].iter().map(|&name| name.into()).collect(),
            idle_ms: Some(pick(&[0, 300, 2_000, 5_000])).filter(|idle| *idle != 0),
            history_ms: Some(pick(&[0, 500, 20_000])).filter(|history| *history != 0),
            max_attempts: pick(&[0, 2]) as u32,
            backoff_ms: pick(&[50, 1_500]),
            max_backoff_ms: 4_000,
        };
        let (unknown_rate, control_rate) =
            (pick(&[0, 1, 10]) as f64 / 100.0, pick(&[2, 10, 30]) as f64 / 100.0);
        let detail =
            Detail { numbers: random.random(), tokens: random.random(), hand_backs: random.random() };
        let client = |number| {
            Client::new(
                format!("client-{number}"),
                topic.name.clone(),
                format!("channel-{seed}").into(),
                detail,
            )
        };
        let header = Header::new(
            Duration::from_micros(clock_tolerance_us),
            Duration::from_micros(cluster_tolerance_us + clock_tolerance_us),
            PATIENCE,
        );
        World {
            skews: std::array::from_fn(|_| random.random_range(0..=clock_tolerance_us)),
            random,
            now: EPOCH_US,
            cluster_tolerance_us,
            clients: (0..CLIENTS).map(client).collect(),
            unknown_rate,
            control_rate,
            counter: 0,
            events: vec![Event::Header(header), Event::Topic(topic.clone()), Event::Healed { at: Time(0) }],
            broker: Node::new(topic, bug),
        }
    }

    fn run(&mut self, phase: Phase) {
        let start = Time(self.now);
        if let Phase::CutOff(_) = phase {
            let kind = self.pick([FaultKind::Network, FaultKind::DiskWiped]);
            self.events.push(Event::Fault(Fault { at: start, kind, detail: String::new() }));
        }
        for _ in 0..TICKS_IN_PHASE {
            self.tick(phase);
        }
        match phase {
            Phase::CutOff(_) => self.events.push(Event::Healed { at: Time(self.now) }),
            Phase::Stalled(client) => {
                let client = self.clients[client].name.clone();
                self.events.push(Event::Stall(Stall { client, channel: None, start, end: Time(self.now) }));
            }
            Phase::Busy | Phase::Lull => {}
        }
    }

    fn tick(&mut self, phase: Phase) {
        // Steps of 0 make events share an instant, as they do in simulated time.
        self.now += self.pick([0, 1, 700, 20_000, 100_000, 250_000]);
        let error = self.pick([0, self.cluster_tolerance_us, 2 * self.cluster_tolerance_us]);
        // The clock never goes back, so it lags only while the error stays low for a while.
        let error = if (self.now / 3_000_000).is_multiple_of(2) { 0 } else { error };
        self.broker.advance((self.now + error - self.cluster_tolerance_us) / 1_000);
        if matches!(phase, Phase::CutOff(_)) && self.random.random_bool(0.02) {
            self.broker.fail_over();
            self.clients.iter_mut().for_each(Client::reconnect);
        }
        for client in 0..CLIENTS {
            self.clients[client].now = Time(self.now + self.skews[client]);
            if phase != Phase::Stalled(client) {
                self.act(client, phase);
            }
            if phase != Phase::CutOff(client) {
                self.exchange(client);
            }
        }
        for group in 0..self.broker.groups.len() {
            while let Some(message) = self.broker.push(group) {
                self.tell_holder(group, |hold| Reply::Push(hold, message));
            }
        }
    }

    /// What the application does in a tick.
    fn act(&mut self, client: usize, phase: Phase) {
        while self.random.random_bool(0.7)
            && let Some((hold, position)) = self.clients[client].take()
        {
            if phase == Phase::Lull || self.random.random_bool(0.6) {
                self.clients[client].call(Operation::Commit { hold, position, outcome: Unknown });
            }
        }
        if phase == Phase::Lull {
            if self.random.random_bool(0.02) {
                self.clients[client].call(Operation::Inspect { outcome: Unknown });
            }
            return;
        }
        for _ in 0..self.pick([0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 2]) {
            let operation = self.draw_call(client);
            self.clients[client].call(operation);
        }
        if self.random.random_bool(self.unknown_rate) {
            self.clients[client].give_up(self.random.random());
        }
        if self.clients[client].detail.hand_backs && self.random.random_bool(0.002) {
            self.clients[client].reconnect();
        }
    }

    fn draw_call(&mut self, client: usize) -> Operation {
        self.counter += 1;
        let group = self.broker.topic.groups.choose(&mut self.random).expect("a topic has groups").clone();
        let recent = self.clients[client].holds.iter().rev().take(2).choose(&mut self.random);
        let (hold, latest) =
            recent.map_or((None, Position::START), |(hold, state)| (Some(*hold), state.latest));
        let by = self.pick([
            hold.map_or(Actor::EveryGroup, Actor::Hold),
            Actor::Group(group.clone()),
            Actor::EveryGroup,
        ]);
        let (now_ms, duration) = (self.now / 1_000, self.pick([0, 200, 3_000, 25_000]));
        let end = self.pick([SuspendEnd::ForMs(duration), SuspendEnd::UntilMs(now_ms + duration)]);
        let start = self.pick([
            ReadStart::Oldest,
            ReadStart::From(latest),
            ReadStart::Last(3),
            ReadStart::SinceMs(now_ms - duration),
        ]);
        if self.random.random_bool(self.control_rate) {
            return match (self.random.random_range(0..10), hold) {
                (0, _) => Operation::Delete { force: self.random.random(), outcome: Unknown },
                (1..=3, Some(hold)) => Operation::Fail { hold, outcome: Unknown },
                (4..=6, _) => Operation::Suspend { by, end, outcome: Unknown },
                _ => Operation::Resume { by, outcome: Unknown },
            };
        }
        match (self.random.random_range(0..40), hold) {
            (0..=3, _) => Operation::Attach { group, hold: HoldId(self.counter), outcome: Unknown },
            (4, Some(hold)) => Operation::Detach { hold, outcome: Unknown },
            (5..=8, Some(hold)) if latest.life != 0 => {
                let position = self.pick([latest, latest, Position::new(latest.life, latest.seq + 2)]);
                Operation::Commit { hold, position, outcome: Unknown }
            }
            (9..=14, _) => Operation::Inspect { outcome: Unknown },
            (15..=19, _) => Operation::Read { start, limit: self.pick([2, 1_000]), outcome: Unknown },
            _ => Operation::Send { body: Body(self.counter), outcome: Unknown },
        }
    }

    /// Moves some of what is waiting on a connection, in each direction.
    fn exchange(&mut self, client: usize) {
        while self.random.random_bool(0.75)
            && let Some(request) = self.clients[client].outgoing.pop_front()
        {
            self.serve(client, request);
        }
        for _ in 0..self.pick([0, 1, 3, 1_000]) {
            let Some(reply) = self.clients[client].incoming.pop_front() else { break };
            self.clients[client].receive(reply);
        }
    }

    fn serve(&mut self, client: usize, request: Request) {
        let holders = |broker: &Node| -> Vec<_> {
            let holders = broker.groups.iter().map(|group| group.holder.as_ref());
            holders
                .map(|holder| holder.map(|holder| (holder.client.clone(), holder.hold, holder.round)))
                .collect()
        };
        let before = holders(&self.broker);
        let is_behind = |number| self.clients[client].is_behind_a_refusal(number);
        let reply = match request {
            Request::Call(number, Operation::Send { body, .. })
                if self.random.random_bool(0.05) || is_behind(number) =>
            {
                let code = if is_behind(number) { Code::EarlierSendRefused } else { Code::Overloaded };
                self.clients[client].unreported_refusals += 1;
                Reply::Answer(number, Operation::Send { body, outcome: Refused(code) })
            }
            Request::Call(number, mut operation) => {
                self.broker.apply(&self.clients[client].name, &mut operation);
                Reply::Answer(number, operation)
            }
            Request::Reattach { hold, restart, round, taken } => {
                match self.broker.reattach(hold, round, taken) {
                    Some(round) => Reply::Held { hold, restart, round },
                    None => Reply::Displaced(hold),
                }
            }
        };
        self.clients[client].incoming.push_back(reply);
        for (before, after) in before.into_iter().zip(holders(&self.broker)) {
            match (before, after) {
                (Some((name, old, _)), Some((_, new, _))) if old != new => {
                    self.tell(&name, Reply::Displaced(old))
                }
                (Some((name, hold, old)), Some((_, _, new))) if old != new => {
                    self.tell(&name, Reply::HandedBack(hold))
                }
                _ => {}
            }
        }
    }

    fn tell_holder(&mut self, group: usize, reply: impl FnOnce(HoldId) -> Reply) {
        if let Some(holder) = &self.broker.groups[group].holder {
            self.tell(&holder.client.clone(), reply(holder.hold));
        }
    }

    fn tell(&mut self, name: &Name, reply: Reply) {
        let client = self.clients.iter_mut().find(|client| client.name == *name);
        client.expect("the broker knows only these clients").incoming.push_back(reply);
    }

    fn pick<T: Clone, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.random.random_range(0..N)].clone()
    }
}
