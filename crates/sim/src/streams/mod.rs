//! Applications that append, follow and lease as nodes do for HTTP: each call goes through any client.
//!
//! They use the topic `streams`, and `feeds`, where the ordinary workload's holders and pools compete with
//! them. Only the model can judge those two. `writers` append and `readers` follow, and `calm` is what is
//! required of both once the cluster is well.

mod calm;
mod effects;
mod readers;
mod writers;

use std::time::Duration;

use runnel_check::history::Name;
use runnel_client::protocol::Operation;
use runnel_client::{Channel, NodeId, Position, TopicChange};
use runnel_proto::name::STREAMS;

use crate::agenda::{Agenda, millis};
use crate::chance::Chance;
use crate::record::{FEEDS, PASSING_GROUP, Subject, UNRECORDED_TOPIC};
use crate::world::{ClientId, Ticket, World};
use readers::{Reaction, Reader};
use writers::{Producer, Writing};

#[derive(Clone, Copy, Debug)]
enum Action {
    Create,
    Append,
    Batch,
    Produce,
    Close,
    Send,
    Delete,
    Inspect,
    Follow,
    Lease,
    /// A plain batch or follow on a channel of the ordinary workload, which the history has lines for.
    Recorded,
    /// A fault, and a flurry of calls on one channel while two nodes lead its shard.
    Depose,
    Effect,
}

#[allow(clippy::large_enum_variant, reason = "the simulator keeps few of these")]
pub enum Intent {
    Act,
    Follow(Reader),
    /// A producer's append, once more.
    Repeat(Writing),
    ActOn(Subject),
    Rejoin(NodeId, ClientId),
}

/// Why a call was made.
#[allow(clippy::large_enum_variant, reason = "the simulator keeps few of these")]
enum Errand {
    Write(Writing),
    Lease(Reader),
    Follow(Reader),
}

pub struct Streams {
    chance: Chance,
    pub agenda: Agenda<Intent>,
    /// Of both topics. The first get the most calls.
    pub subjects: Vec<Subject>,
    recorded: Vec<Subject>,
    groups: Vec<String>,
    actions: Vec<Action>,
    reactions: Vec<Reaction>,
    producers: Vec<Producer>,
    /// Where an append last found each channel to end.
    ends: Vec<(Subject, Position)>,
    errands: Vec<(Ticket, Errand)>,
    readers: u64,
    most_readers: u64,
    longest_gap: Duration,
    longest_batch: u64,
    longest_body: u64,
    /// It rises with each append that has an `order`.
    order: u64,
    /// Whether there may be faults.
    pub is_stormy: bool,
}

impl Streams {
    /// `recorded` are the ordinary workload's channels.
    pub fn draw(mut chance: Chance, feeds: &TopicChange, recorded: Vec<Subject>) -> Streams {
        use Action::*;
        let subjects = (0..chance.scaled(1..24)).map(|at| match chance.one_in(2) {
            true => Subject::new(FEEDS, &format!("c1f{at}")),
            false => Subject::new(STREAMS, &format!("stream/{at}")),
        });
        let subjects = subjects.collect();
        let mut actions = chance.swarm(&[
            (Create, 10),
            (Append, 30),
            (Batch, 10),
            (Produce, 40),
            (Close, 3),
            (Send, 10),
            (Delete, 4),
            (Inspect, 10),
            (Follow, 20),
            (Lease, 12),
            (Recorded, 10),
            (Depose, 4),
        ]);
        actions.extend([Create, Append, Append, Append, Append, Follow, Follow, Lease]);
        Streams {
            agenda: Agenda::new(),
            subjects,
            recorded,
            groups: feeds.add_groups.clone(),
            actions,
            reactions: Reaction::draw(&mut chance),
            producers: Vec::new(),
            ends: Vec::new(),
            errands: Vec::new(),
            readers: 0,
            most_readers: chance.scaled(2..40),
            longest_gap: chance.span(millis(20)..millis(600)),
            longest_batch: chance.scaled(3..40),
            longest_body: chance.scaled(16..1_024),
            order: 0,
            is_stormy: true,
            chance,
        }
    }

    pub fn begin(&mut self, world: &World) {
        self.agenda.add(world.now(), Intent::Act);
    }

    pub fn carry_out(&mut self, intent: Intent, world: &mut World) {
        match intent {
            Intent::Follow(reader) => self.follow(reader, world),
            Intent::Repeat(writing) => self.write(writing, world),
            Intent::ActOn(subject) => {
                let action = self.chance.pick(&[Action::Append, Action::Follow, Action::Lease]);
                self.act_on(subject, action, world);
            }
            Intent::Rejoin(node, client) => {
                world.rejoin(node);
                world.unstall(client);
            }
            Intent::Act => {
                let longest = if self.chance.one_in(100) { millis(6_000) } else { self.longest_gap };
                self.later(longest / 256..longest, Intent::Act, world);
                self.act(world);
            }
        }
        self.collect(world);
    }

    fn later(&mut self, pause: std::ops::Range<Duration>, intent: Intent, world: &World) {
        self.agenda.add(world.now() + self.chance.span(pause), intent);
    }

    fn act(&mut self, world: &mut World) {
        let at = self.chance.scaled(1..self.subjects.len() as u64 + 1) as usize % self.subjects.len();
        let subject = match self.chance.one_in(50) {
            true => Subject::new(UNRECORDED_TOPIC, "s0"),
            false => self.subjects[at].clone(),
        };
        let action = self.chance.pick(&self.actions);
        self.act_on(subject, action, world);
    }

    fn depose(&mut self, subject: Subject, world: &mut World) {
        let shard = world.cluster().shard_of(subject.topic.as_bytes(), subject.channel.as_bytes());
        let leader = shard.and_then(|shard| world.leader(shard)).filter(|_| self.is_stormy);
        let (Some(leader), Some(loyal)) = (leader, self.chance.pick_any(&world.running_clients())) else {
            return;
        };
        world.depose(leader, loyal);
        world.coverage.reach("leaders_deposed_unawares");
        self.later(millis(600)..millis(1_500), Intent::Rejoin(leader, loyal), world);
        for _ in 0..20 {
            self.agenda
                .add(world.now() + millis(self.chance.within(0..1_000)), Intent::ActOn(subject.clone()));
        }
    }

    fn act_on(&mut self, subject: Subject, action: Action, world: &mut World) {
        match action {
            Action::Depose => self.depose(subject, world),
            Action::Effect => self.append_with_effects(subject, world),
            Action::Create => self.create(subject, world),
            Action::Append => self.append(subject, 1, false, world),
            Action::Batch => {
                let count = self.chance.scaled(2..self.longest_batch);
                self.append(subject, count, false, world)
            }
            Action::Close => {
                let count = self.chance.pick(&[0, 0, 1, 3]);
                self.append(subject, count, true, world)
            }
            Action::Produce => self.produce(subject, world),
            Action::Send => {
                let client = self.chance.pick_any(&world.running_clients());
                client.into_iter().for_each(|client| _ = world.send(client, &subject, 20));
            }
            Action::Delete => {
                let force = !self.chance.one_in(3);
                self.call(&subject, None, |channel| Operation::Delete { channel, force }, world);
            }
            Action::Inspect => _ = self.call(&subject, None, Operation::Inspect, world),
            Action::Follow | Action::Lease if self.readers >= self.most_readers => {}
            Action::Lease if *subject.topic != *STREAMS => {
                let group =
                    if self.chance.one_in(12) { PASSING_GROUP } else { &self.chance.pick(&self.groups) };
                self.lease(subject, group.into(), world)
            }
            Action::Follow | Action::Lease => self.begin_to_follow(subject, world),
            Action::Recorded => {
                let subject = self.chance.pick(&self.recorded);
                if self.chance.one_in(2) {
                    self.add_plainly(subject, world)
                } else {
                    self.glance(subject, world)
                }
            }
        }
    }

    /// Through any client, unless none is running.
    fn call(
        &mut self,
        subject: &Subject,
        group: Option<&Name>,
        operation: impl FnOnce(Channel) -> Operation,
        world: &mut World,
    ) -> Option<Ticket> {
        let client = self.chance.pick_any(&world.running_clients())?;
        Some(world.call(client, subject, group, operation))
    }

    /// Acts on the calls that have ended.
    pub fn collect(&mut self, world: &mut World) {
        while let Some(at) = self.errands.iter().position(|(ticket, _)| world.has_ended(*ticket)) {
            let (ticket, errand) = self.errands.remove(at);
            let outcome = world.outcome(ticket);
            match errand {
                Errand::Write(writing) => self.written(writing, outcome, world),
                Errand::Lease(reader) => self.leased(reader, outcome, world),
                Errand::Follow(reader) => self.followed(reader, outcome, world),
            }
        }
    }
}
