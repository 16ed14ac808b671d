//! Requires that nodes which were replaced and removed stay out of their shards when they come back together
//! from copies of their disks, beside empty machines at their witnesses' addresses, and reach no member.

use runnel_client::protocol::Operation;
use runnel_client::{NodeId, NodeState};
use runnel_proto::wire::{Member, NodeStatus};

use crate::agenda::millis;
use crate::chance::Chance;
use crate::record::{PATIENCE, Subject};
use crate::world::{Backup, ClientId, REBUILD, World};

#[derive(Clone, Copy, PartialEq)]
enum Return {
    Never,
    Empty,
    /// From a copy that knows less of every other node than they know it to have recorded.
    Older,
    Copy,
}

impl World {
    /// The cluster must be at rest, and is again afterwards. Gives the channels that were used.
    pub(crate) fn assert_copies_are_held_off(&mut self, chance: &mut Chance) -> Vec<Subject> {
        let (subjects, client) = (self.one_in_each_shard("haunted"), self.add_client());
        let mut nodes = self.member_ids();
        nodes.retain(|&node| self.cluster().member(node).is_some_and(|member| !member.draining));
        let older: Vec<Backup> = nodes.iter().map(|&node| self.back_up(node)).collect();
        // A new run is a later mark even for a node without replicas.
        for &node in &nodes {
            self.kill(node);
            self.start(node);
            self.await_rest();
        }
        let copies: Vec<Backup> = nodes.iter().map(|&node| self.back_up(node)).collect();
        let kinds = [Return::Never, Return::Empty, Return::Empty, Return::Older, Return::Copy, Return::Copy];
        let mut plan: Vec<(NodeId, Return)> = nodes.iter().map(|&node| (node, chance.pick(&kinds))).collect();
        // Beside nodes that have zones, a second without one would add a zone, which no drain may then take away.
        let has_zones = self.cluster().members.iter().any(|member| !member.zone.is_empty());
        for (_, kind) in plan.iter_mut().filter(|(node, _)| has_zones && self.zone_of(*node).is_empty()) {
            *kind = Return::Never;
        }
        let then = &copies[0].description;
        while let Some(at) = plan.iter().position(|&(node, kind)| {
            let is_restored = matches!(kind, Return::Older | Return::Copy);
            is_restored
                && then.member(node).is_some_and(|member| World::is_like_a_cold_start(member, kind, &plan))
        }) {
            plan[at].1 = Return::Never;
        }
        if older[0].description != *then {
            return Vec::new();
        }

        let returning = || plan.iter().enumerate().filter(|(_, (_, kind))| *kind != Return::Never);
        for (_, &(node, _)) in returning() {
            self.replace_member(node, client);
            subjects.iter().for_each(|subject| _ = self.insist(|world| world.send(client, subject, 20)));
        }
        // A machine that had taken another's place joins again when it is removed, and keeps the address.
        let is_free: Vec<bool> = nodes.iter().map(|&node| self.is_free(&self.address_of(node))).collect();
        let returning = || returning().filter(|(at, _)| is_free[*at]);
        for (at, &(node, kind)) in returning() {
            match kind {
                Return::Older => self.restore(&older[at]),
                Return::Copy => self.restore(&copies[at]),
                _ => self.stand_in(node, &copies[at]),
            }
            for member in self.member_ids() {
                self.cut(member, node);
            }
        }
        for (_, &(node, _)) in returning() {
            self.start(node);
            self.run_for(chance.span(millis(1)..millis(1_000)));
        }
        self.run_for(millis(3_000));
        for (_, &(node, _)) in returning().filter(|(_, (node, _))| self.is_restored(*node)) {
            let serves =
                |status: NodeStatus| status.state() != NodeState::Waiting && !status.replicas.is_empty();
            let serves = self.status(node).is_some_and(serves);
            assert!(!serves, "a removed node serves from a copy: node {node}\n{}", self.describe_nodes());
        }
        self.heal();
        self.await_rest();
        subjects
    }

    /// Whether a copy's witnesses might be just as they are after a loss of power, with one bad disk at a time.
    fn is_like_a_cold_start(member: &Member, own: Return, plan: &[(NodeId, Return)]) -> bool {
        let kind = |id| plan.iter().find(|(node, _)| *node == id).map_or(Return::Never, |(_, kind)| *kind);
        let count = |pick: &dyn Fn(NodeId) -> bool| member.witness_ids().filter(|&id| pick(id)).count();
        let agrees = |id| kind(id) == Return::Copy || kind(id) == own;
        let unsound = count(&|id| !agrees(id));
        unsound < member.witnesses.len().div_ceil(2)
            || unsound == 1 && count(&|id| kind(id) == Return::Never) == 0
    }

    fn replace_member(&mut self, node: NodeId, client: ClientId) {
        let (address, zone) = (self.new_address(), self.zone_of(node).to_owned());
        self.join(&address, &zone);
        self.run_until("a machine has joined", PATIENCE, |world| world.node_at(&address).is_some());
        self.await_rest();
        self.insist(|world| world.administer(client, Operation::DrainNode(node)))
            .expect("another node can take its place");
        self.await_rest();
        // An attempt that is reported as unknown may have removed it.
        _ = self.insist(|world| world.administer(client, Operation::RemoveNode(node)));
        self.run_until("a node has retired", REBUILD, |world| !world.node_ids().contains(&node));
    }
}
