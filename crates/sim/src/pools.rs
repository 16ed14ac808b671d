//! Members of pools that join, leave and treat their loans in every way, beside the ordinary workload.
//!
//! Prefixes overlap, so that pools compete for a channel. Members die, freeze and stall with their
//! clients and holds, which the workload sees to.

use runnel_check::history::HoldEndReason;
use runnel_client::Position;
use runnel_client::protocol::{HoldOperation, Suspension};
use runnel_proto::name::DEFAULT;

use crate::agenda::millis;
use crate::chance::Chance;
use crate::record::{PASSING_GROUP, Subject, UNRECORDED_TOPIC};
use crate::world::{ClientId, HoldId, Terms, World};

/// The longest deadline that a loan is given.
pub const LONGEST_DEADLINE_MS: u64 = 4_000;
/// The workload's channels are `c0` to `c39`, or with pools up to `c119`.
const PREFIXES: [&str; 8] = ["", "", "", "c", "c1", "c1", "c10", "c2"];
const MOST_WORKERS: usize = 8;

/// What a member does with a message that it has taken.
#[derive(Clone, Copy)]
enum Reaction {
    Commit,
    Nothing,
    Extend,
    RateLimit,
    Suspend,
    Fail,
    Release,
}

pub struct Pools {
    chance: Chance,
    reactions: Vec<Reaction>,
}

impl Pools {
    pub fn draw(mut chance: Chance) -> Pools {
        use Reaction::*;
        let mut reactions = chance.swarm(&[
            (Nothing, 10),
            (Extend, 6),
            (RateLimit, 8),
            (Suspend, 3),
            (Fail, 3),
            (Release, 3),
        ]);
        reactions.extend([Commit; 30]);
        Pools { chance, reactions }
    }

    /// Has a member join the pool of a channel's topic and group, or one leave.
    pub fn come_or_go(&mut self, client: ClientId, subject: &Subject, group: &str, world: &mut World) {
        let workers = world.live_workers();
        if self.chance.within(0..MOST_WORKERS as u64) < workers.len() as u64 {
            let worker = self.chance.pick(&workers);
            if world.running_clients().contains(&world.worker(worker).client) {
                world.leave_pool(worker);
            }
            return;
        }
        let (topic, group, prefix) = match self.chance.within(0..12) {
            0 => (UNRECORDED_TOPIC, DEFAULT, ""),
            1 | 2 => (&*subject.topic, PASSING_GROUP, ""),
            _ => (&*subject.topic, group, self.chance.pick(&PREFIXES)),
        };
        let terms = Terms {
            prefix: prefix.into(),
            room: self.chance.scaled(1..12) as u32,
            // Long enough for a message and its commit, on the slowest healthy cluster.
            deadline: millis(self.chance.scaled(500..LONGEST_DEADLINE_MS)),
            turn: self.chance.scaled(1..80) as u32,
            ..Terms::new(topic, group)
        };
        world.join_pool(client, terms);
    }

    /// A member has taken a message.
    pub fn took(&mut self, hold: HoldId, position: Position, suspension: Suspension, world: &mut World) {
        let operation = match self.chance.pick(&self.reactions) {
            Reaction::Nothing => return,
            Reaction::Release => return world.let_go(hold, HoldEndReason::Released),
            Reaction::Commit => HoldOperation::Commit(position),
            Reaction::Extend => HoldOperation::Extend(millis(self.chance.scaled(16..LONGEST_DEADLINE_MS))),
            Reaction::RateLimit => HoldOperation::CommitAndSuspend(position, suspension),
            Reaction::Suspend => HoldOperation::Suspend(suspension),
            Reaction::Fail => HoldOperation::Fail,
        };
        world.call_hold(hold, operation);
    }
}
