//! Requires service during a fault, and not only after it: with any one node, link or zone out of order,
//! for however long, every shard goes on taking and delivering messages.

use runnel_client::protocol::{HoldOperation, Operation};
use runnel_client::{NodeId, Position, Reply};
use runnel_proto::name::DEFAULT;

use crate::agenda::millis;
use crate::chance::Chance;
use crate::record::{PATIENCE, Subject};
use crate::world::{ClientId, HoldId, World};

impl World {
    /// Damage that has not been found yet is a fault already.
    pub(crate) fn can_endure_a_fault(&self) -> bool {
        self.is_replicated() && !self.has_bad_disk()
    }

    /// The cluster must be whole, and is again afterwards. Gives the channels that were used.
    pub(crate) fn assert_endures_a_fault(&mut self, chance: &mut Chance, in_a_move: bool) -> Vec<Subject> {
        let (subjects, client) = (self.one_in_each_shard("enduring"), self.add_client());
        let holds: Vec<_> =
            subjects.iter().map(|subject| self.insist_on_hold(client, subject, DEFAULT)).collect();

        if in_a_move {
            self.begin_a_move(client, chance);
        }
        let (node, mut others) = (chance.pick(&self.member_ids()), self.node_ids());
        others.retain(|&other| other != node);
        let (other, kind) = (chance.pick(&others), chance.within(0..9));
        match kind {
            _ if !in_a_move && self.can_lose_a_zone() && !chance.one_in(5) => {
                self.coverage.reach("zone_losses_endured");
                let zone = &self.cluster().member(node).expect("it was picked as one").zone;
                self.nodes_in(zone).into_iter().for_each(|node| self.cut_power(node));
            }
            0 => self.kill(node),
            1 => self.cut_power(node),
            2 => self.pause(node),
            3 => self.isolate(node),
            4 => others.into_iter().for_each(|other| self.cut(node, other)),
            5 => others.into_iter().for_each(|other| self.cut(other, node)),
            6 => self.cut(node, other),
            7 => [(node, other), (other, node)].into_iter().for_each(|(from, to)| self.cut(from, to)),
            _ => self.hang_disk(node),
        }
        self.assert_serves(client, subjects, &holds, chance)
    }

    /// Like [`World::assert_endures_a_fault`], with a round trip of up to 350 ms to one node or between all.
    pub(crate) fn assert_endures_slow_links(&mut self, chance: &mut Chance) -> Vec<Subject> {
        let (subjects, client) = (self.one_in_each_shard("distant"), self.add_client());
        let holds: Vec<_> =
            subjects.iter().map(|subject| self.insist_on_hold(client, subject, DEFAULT)).collect();
        let node = chance.pick(&self.member_ids());
        self.slow_links(chance.one_in(2).then_some(node), chance.span(millis(100)..millis(176)));
        self.assert_serves(client, subjects, &holds, chance)
    }

    /// Requires that each subject's messages are taken, and delivered to its hold. Then heals the world.
    fn assert_serves(
        &mut self,
        client: ClientId,
        subjects: Vec<Subject>,
        holds: &[HoldId],
        chance: &mut Chance,
    ) -> Vec<Subject> {
        let mut used = subjects.clone();
        for round in 0..3 {
            for (subject, &hold) in subjects.iter().zip(holds) {
                let position = self.assert_sent_in_time(client, subject);
                let has_it = |world: &mut World| world.hold(hold).reached >= position;
                self.run_until("a message is delivered in spite of one fault", PATIENCE, has_it);
                self.call_hold(hold, HoldOperation::Commit(position));
            }
            // These have to be looked up in the index.
            for subject in self.one_in_each_shard(&format!("cold-{round}")) {
                self.assert_sent_in_time(client, &subject);
                used.push(subject);
            }
            self.run_for(chance.span(millis(100)..millis(3_000)));
        }
        self.coverage.reach("faults_endured");
        self.heal();
        used
    }

    /// Has a node replaced, and returns at some moment of that.
    fn begin_a_move(&mut self, client: ClientId, chance: &mut Chance) {
        let placed = chance.pick(&self.cluster().shards).nodes;
        let mut members: Vec<_> = placed.iter().filter_map(|&id| self.cluster().member(NodeId(id))).collect();
        // Beside nodes that have zones, a second without one would add a zone, which no drain may then take away.
        if self.cluster().members.iter().any(|member| !member.zone.is_empty()) {
            members.retain(|member| !member.zone.is_empty());
        }
        let Some(member) = chance.pick_any(&members).cloned() else { return };
        let address = self.new_address();
        self.join(&address, &member.zone);
        self.run_until("a machine has joined", PATIENCE, |world| world.node_at(&address).is_some());
        let drain = Operation::DrainNode(NodeId(member.id));
        self.insist(|world| world.administer(client, drain.clone()))
            .expect("another node can take its place");
        self.run_for(chance.span(millis(50)..millis(3_000)));
        if !self.cluster().is_at_rest() {
            self.coverage.reach("faults_endured_in_a_move");
        }
    }

    pub(crate) fn assert_sent_in_time(&mut self, client: ClientId, subject: &Subject) -> Position {
        let began = self.now();
        let sent = self.insist(|world| world.send(client, subject, 20));
        let Ok(Reply::Sent(position)) = sent else { panic!("a send has ended as {sent:?}") };
        assert!(self.now() < began + PATIENCE, "one fault holds up a send\n{}", self.describe_nodes());
        position
    }
}
