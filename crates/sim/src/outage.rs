//! Requires promises 11 and 12 during a long outage. Once some nodes have been down for 10 s, any other node can restart
//! unaided, and every shard with a majority serves, unless its nodes say that they lack disk witnesses.

use std::time::Duration;

use runnel_client::protocol::HoldOperation;
use runnel_client::{Code, Failure, NodeId, NodeState};
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::Shard;

use crate::agenda::{Moment, millis};
use crate::audit::witness_lists;
use crate::chance::Chance;
use crate::record::{PATIENCE, Subject};
use crate::world::{ClientId, HoldId, World};

/// A witness that has returned must count again within this time.
const RESTORED_WITHIN: Duration = Duration::from_secs(1);

impl World {
    /// The cluster must be whole and at rest, and is whole again afterwards. Gives the channels that were used.
    pub(crate) fn assert_restarts_in_an_outage(&mut self, chance: &mut Chance) -> Vec<Subject> {
        let (subjects, client) = (self.one_in_each_shard("outage"), self.add_client());

        let (down, mut failed_at) = (self.choose_outage(chance), self.now());
        for &node in &down {
            match chance.within(0..4) {
                0 => self.kill(node),
                1 => self.cut_power(node),
                2 => self.pause(node),
                _ => self.isolate(node),
            }
        }
        self.run_for(PATIENCE);
        self.assert_majorities_serve(client, &subjects, &down, failed_at);

        for _ in 0..chance.within(1..4) {
            let Some(node) = chance.pick_any(&self.witnessed_nodes(&down)) else { break };
            if self.gauge(node, "excused_witnesses") > 0 {
                self.coverage.reach("restarts_without_excused_witnesses");
            }
            failed_at = self.now();
            match chance.within(0..3) {
                0 => self.kill(node),
                1 => self.cut_power(node),
                _ => {
                    self.prepare_to_stop(node);
                    self.run_for(chance.span(millis(10)..millis(1_000)));
                    self.kill(node);
                }
            }
            self.run_for(chance.span(millis(1)..millis(9_000)));
            self.start(node);
            self.run_until("a node restarts unaided while others are down", PATIENCE, |world| {
                world.status(node).is_some_and(|status| status.state() != NodeState::Waiting)
            });
            self.assert_majorities_serve(client, &subjects, &down, failed_at);
        }

        self.heal();
        self.run_until("returning witnesses count again", RESTORED_WITHIN, |world| {
            world.member_ids().into_iter().all(|node| world.gauge(node, "excused_witnesses") == 0)
        });
        self.await_whole();
        subjects
    }

    /// One zone, or up to half of the nodes.
    fn choose_outage(&self, chance: &mut Chance) -> Vec<NodeId> {
        let members = self.member_ids();
        if self.can_lose_a_zone() && chance.one_in(2) {
            return self.nodes_in(&self.cluster().member(chance.pick(&members)).expect("it is one").zone);
        }
        let count = chance.within(1..members.len() as u64 / 2 + 1);
        (0..count).map(|_| chance.pick(&members)).collect()
    }

    /// The running members of whose witnesses at least half are running.
    fn witnessed_nodes(&self, down: &[NodeId]) -> Vec<NodeId> {
        let is_up = |&&id: &&u32| !down.contains(&NodeId(id)) && self.status(NodeId(id)).is_some();
        let has_half = |list: &Vec<u32>| 2 * list.iter().filter(is_up).count() >= list.len();
        let members = self.cluster().members.iter();
        members
            .filter(|it| is_up(&&it.id) && witness_lists(it).all(has_half))
            .map(|it| NodeId(it.id))
            .collect()
    }

    fn assert_majorities_serve(
        &mut self,
        client: ClientId,
        subjects: &[Subject],
        down: &[NodeId],
        failed_at: Moment,
    ) {
        let (witnessed, began) = (self.witnessed_nodes(down), self.now());
        for node in self.member_ids().into_iter().filter(|it| !down.contains(it) && !witnessed.contains(it)) {
            let is_reported = self.status(node).is_none() || self.gauge(node, "lacking_witnesses") > 0;
            assert!(is_reported, "node {node} hides that it lacks witnesses\n{}", self.describe_nodes());
            self.coverage.reach("lacking_witnesses_reported");
        }
        // A shard that is being healed needs a majority of its old nodes too.
        let has_majority = |shard: &Shard| {
            let before = shard.all_node_ids().filter(|node| !shard.joining.contains(&node.0)).collect();
            [before, shard.node_ids().collect::<Vec<_>>()]
                .iter()
                .all(|nodes| 2 * nodes.iter().filter(|node| witnessed.contains(node)).count() > nodes.len())
        };
        for subject in subjects {
            let cluster = self.cluster();
            let shard = cluster.shard_of(subject.topic.as_bytes(), subject.channel.as_bytes());
            let shard = shard.and_then(|shard| cluster.shard(shard));
            if shard.is_some_and(|it| has_majority(it) && !self.has_lost_its_old_voters(it, &witnessed)) {
                // A short session may not have outlasted the restart, and its holds end with it.
                let hold = self.hold_after_a_failure(client, subject, failed_at);
                let position = self.assert_sent_in_time(client, subject);
                let has_it = |world: &mut World| world.hold(hold).reached >= position;
                self.run_until("a message is delivered in an outage", PATIENCE, has_it);
                self.call_hold(hold, HoldOperation::Commit(position));
            }
        }
        assert!(self.now() < began + PATIENCE, "a majority is slow to serve\n{}", self.describe_nodes());
    }

    /// Whether a shard is exchanging voters, and no majority of the old ones is `up`. Those are not the description's old
    /// nodes if one of these is being rebuilt during a move.
    fn has_lost_its_old_voters(&self, shard: &Shard, up: &[NodeId]) -> bool {
        let replicas = up.iter().filter_map(|&node| self.status(node)).flat_map(|status| status.replicas);
        let newest = replicas.filter(|it| it.shard == shard.id).max_by_key(|it| it.applied_index);
        newest.filter(|replica| !replica.coming.is_empty()).is_some_and(|replica| {
            let old = replica.voters.iter().filter(|node| !replica.coming.contains(node));
            2 * old.clone().filter(|&&node| up.contains(&NodeId(node))).count() <= old.count()
        })
    }

    /// Attaches for a client that may not have noticed the failure yet, and so may write its attach to a dead connection.
    /// Promise 3 makes that attach unknown if the session has run out meanwhile. Only then is it made again, and only once.
    fn hold_after_a_failure(&mut self, client: ClientId, subject: &Subject, failed_at: Moment) -> HoldId {
        let mut hold = HoldId::default();
        let outcome = self.insist(|world| {
            let ticket;
            (ticket, hold) = world.attach(client, subject, DEFAULT);
            ticket
        });
        // A leader's clock may run a tenth fast.
        let may_be_forgotten = (self.now() - failed_at) * 11 / 10 >= self.setup().config.session_age;
        if may_be_forgotten
            && matches!(&outcome, Err(Failure::Unknown(it)) if it.code() == Code::SessionForgotten)
        {
            return self.insist_on_hold(client, subject, DEFAULT);
        }
        outcome.expect("an attach is taken");
        hold
    }

    /// One of the sizes in a node's status or one of its store's counters, or 0 if the node is down.
    pub fn gauge(&self, node: NodeId, name: &str) -> u64 {
        self.store_counter(node, name)
            .unwrap_or_else(|| self.status(node).map_or(0, |status| status.counters[name]))
    }
}
