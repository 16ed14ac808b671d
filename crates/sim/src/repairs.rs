//! Requires promises 10 and 11 of a damaged replica while another node is down. The replica must be repaired from the
//! one that is left, and its shard must serve. It may wait only if its index is damaged, and that one lacks an entry which
//! it has applied.

use std::time::Duration;

use bytes::Bytes;
use runnel_client::protocol::{HoldOperation, Operation};
use runnel_client::{NodeId, NodeState, ShardId};
use runnel_engine::Node;
use runnel_model::config::HEARTBEAT;
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::ReplicaStatus;
use runnel_proto::wire::replica_status::Repair;

use crate::agenda::{micros, millis};
use crate::audit::witness_lists;
use crate::chance::Chance;
use crate::record::{PATIENCE, Subject};
use crate::world::{ClientId, Damage, World};

/// The scrub rests for up to 8 s between its rounds, and sees a message only after the next checkpoint.
const FOUND_WITHIN: Duration = Duration::from_secs(20);
/// How long the transfers of all of a node's shards may take.
const REPAIRED_WITHIN: Duration = Duration::from_secs(30);

impl World {
    /// The cluster must be whole and at rest, and is whole again afterwards. Gives the channels that were used.
    pub(crate) fn assert_repairs_in_an_outage(&mut self, chance: &mut Chance) -> Vec<Subject> {
        let (subjects, client) = (self.one_in_each_shard("repair"), self.add_client());
        let shard = chance.within(0..subjects.len() as u64) as usize;
        let body = self.stored_body(client, &subjects[shard]);
        self.run_for(millis(2_000));
        let nodes_of = |world: &World| {
            let (cluster, Subject { topic, channel }) = (world.cluster(), &subjects[shard]);
            let owner =
                cluster.shard_of(topic.as_bytes(), channel.as_bytes()).and_then(|id| cluster.shard(id));
            Vec::from_iter(owner.expect("every hash has a shard").node_ids())
        };
        let nodes = nodes_of(self);
        let first = chance.within(0..6) as usize;
        let [damaged, absent, good] = [0, 1 + first / 3, 2 - first / 3].map(|step| nodes[(first + step) % 3]);
        let earlier_transfers = self.gauge(damaged, "transfers");

        // The replica that is left may be behind when the other node fails, and sends may be under way.
        let is_behind = chance.one_in(3);
        if is_behind {
            self.isolate(good);
        }
        let began = self.now();
        for _ in 0..chance.within(0..20) {
            self.send(client, &chance.pick(&subjects), 100);
            self.run_for(chance.span(micros(100)..millis(200)));
        }
        // The last answer came up to a heartbeat before the isolation, and a clock may run a tenth fast.
        let may_be_excused = (self.now() - began + HEARTBEAT) * 11 / 10 >= self.setup().config.excuse_after;
        match chance.within(0..4) {
            0 => self.kill(absent),
            1 => self.cut_power(absent),
            2 => self.pause(absent),
            _ => self.isolate(absent),
        }
        self.run_for(chance.span(micros(100)..millis(12_000)));

        // A thrifty leader leaves one follower behind too, so the last sends may have gone only to the other.
        let lagging =
            Vec::from_iter(self.cluster().shards.iter().map(|it| ShardId(it.id)).filter(|&shard| {
                let replicas = self.replica(good, shard).zip(self.replica(damaged, shard));
                replicas.is_some_and(|(good, damaged)| good.last_index < damaged.last_index)
            }));

        let damage = chance.pick(&[Damage::Flip, Damage::BadSector, Damage::Index]);
        let is_one_replica = damage == Damage::Index && chance.one_in(2);
        let earlier_places = self.places_of(damaged, &body);
        let is_in_block = self.file_contents(damaged).iter().any(|(file, bytes)| {
            earlier_places.iter().any(|(name, at)| name == file && !bytes[*at as usize..].starts_with(&body))
        });
        let is_harmed = match damage {
            _ if is_one_replica => {
                // If the shard has moved away meanwhile, there are no records to doubt.
                let shard = ShardId(shard as u32 + 1);
                self.replica(damaged, shard).is_some() && self.doubt_records(damaged, shard)
            }
            Damage::Index => self.damage(damaged, damage),
            // A transfer since the send leaves an old copy, which nobody reads.
            _ if self.gauge(damaged, "transfers") != earlier_transfers => {
                self.damage_each_copy(damaged, &body, damage)
            }
            _ => self.damage_body(damaged, &body, damage),
        };
        if is_harmed {
            let found = |world: &World| {
                (
                    world.starts(damaged),
                    ["damaged_replicas", "damaged_segments"].map(|it| world.gauge(damaged, it)),
                )
            };
            let before = found(self);
            let (transfers, end) = (self.gauge(damaged, "transfers"), self.now() + FOUND_WITHIN);
            self.run_until("the damage is found", FOUND_WITHIN, |world| {
                // A transfer that was due anyway may have replaced the damaged message, which nobody then reads.
                // One of another shard is no excuse, so the node must have the message intact in a new place.
                let is_replaced = world.now() >= end
                    && damage != Damage::Index
                    && world.gauge(damaged, "transfers") != transfers
                    && world.places_of(damaged, &body).iter().any(|place| !earlier_places.contains(place));
                // If the absent node has been given up, the shard may have moved away, and left only garbage.
                let has_moved = damage != Damage::Index && !nodes_of(world).contains(&damaged);
                is_replaced || has_moved || found(world) != before
            });
            for other in self.node_ids().into_iter().filter(|&other| other != absent) {
                self.mend(good, other);
                self.mend(other, good);
            }
            // Promise 11 excepts a node that excused the isolated witness, and then lost the one that it relied on.
            self.run_for(millis(4_000));
            let bystanders = Vec::from_iter(self.node_ids().into_iter().filter(|node| !nodes.contains(node)));
            // An excuse that was only pledged binds the node too, once it has started again with a new index.
            // The faults must allow that, or a node that waits needlessly would excuse itself.
            let is_stranded = |node, may_be_bound| {
                is_behind
                    && may_be_bound
                    && self.lacks_witnesses_without(node, [good, absent])
                    && ["excused_witnesses", "lacking_witnesses"]
                        .iter()
                        .all(|name| self.gauge(node, name) > 0)
            };
            let stranded_bystanders =
                Vec::from_iter(bystanders.into_iter().filter(|&node| is_stranded(node, may_be_excused)));
            if is_stranded(damaged, may_be_excused || damage == Damage::Index && !is_one_replica) {
                self.heal();
                self.await_whole();
                return subjects;
            }
            // A block, or a sector of a kept segment, may also hold later messages, which the other replica has never had.
            let may_stay_missing = |world: &mut World| {
                let has_new_copy = |it: &(String, u64)| !earlier_places.contains(it);
                let is_explained = |it: &Node| it.incomplete_shards().all(|shard| lagging.contains(&shard));
                (is_behind || world.broker(damaged).is_some_and(is_explained))
                    && (damage == Damage::BadSector || damage == Damage::Flip && is_in_block)
                    && world.gauge(good, "missing_messages") > 0
                    && world.places_of(damaged, &body).iter().any(has_new_copy)
            };
            self.assert_repaired_or_waiting(damaged, absent);
            self.run_until("a message is repaired while a node is down", REPAIRED_WITHIN, |world| {
                world.gauge(damaged, "missing_messages") == 0 || may_stay_missing(world)
            });
            let is_complete = self.gauge(damaged, "missing_messages") == 0;
            for (shard, subject) in (1..).map(ShardId).zip(&subjects) {
                let placed = self.cluster().shard(shard).into_iter().flat_map(|it| it.node_ids());
                let confirm_nothing =
                    placed.filter(|node| *node == absent || stranded_bystanders.contains(node));
                if confirm_nothing.count() < 2
                    && self.replica(damaged, shard).is_none_or(|replica| replica.repair() == Repair::None)
                {
                    let hold = self.insist_on_hold(client, subject, DEFAULT);
                    let position = self.assert_sent_in_time(client, subject);
                    if !is_complete {
                        continue;
                    }
                    let has_it = |world: &mut World| world.hold(hold).reached >= position;
                    self.run_until("a message is delivered after a repair", PATIENCE, has_it);
                    self.call_hold(hold, HoldOperation::Commit(position));
                }
            }
        }
        self.heal();
        self.await_whole();
        subjects
    }

    /// Requires every message that any node lacks to be repaired. Each pause between two passes is shorter than this wait.
    pub(crate) fn await_all_messages(&mut self) {
        self.run_until("no message is missing", REPAIRED_WITHIN + FOUND_WITHIN, |world| {
            world.node_ids().into_iter().all(|node| world.gauge(node, "missing_messages") == 0)
        });
    }

    fn lacks_witnesses_without(&self, node: NodeId, others: [NodeId; 2]) -> bool {
        let has_too_few = |witnesses: &Vec<u32>| {
            let left = witnesses.iter().filter(|&&witness| !others.contains(&NodeId(witness)));
            2 * left.count() < witnesses.len()
        };
        self.cluster().member(node).is_some_and(|member| witness_lists(member).any(has_too_few))
    }

    fn assert_repaired_or_waiting(&mut self, damaged: NodeId, absent: NodeId) {
        let must_wait = |world: &World, replica: &ReplicaStatus| {
            let (shard, needed) = (ShardId(replica.shard), replica.applied_index);
            let term_on = |node| world.audit.copies.highest_term(node, shard, needed, replica.term);
            let lacks_entry = |node: NodeId| {
                world.replica(node, shard).is_none_or(|other| {
                    // An entry at the same index may be of an earlier term.
                    let has_another = other.applied_index < needed
                        && other.last_term < replica.last_term
                        && term_on(node) != term_on(damaged);
                    other.last_index < needed || has_another
                })
            };
            world.node_ids().into_iter().filter(|node| ![damaged, absent].contains(node)).all(lacks_entry)
        };
        let is_settled = |world: &mut World| {
            let status = world.status(damaged).expect("a damaged node keeps running");
            let is_right = |replica: &ReplicaStatus| match replica.repair() {
                Repair::None => true,
                Repair::Copying => false,
                Repair::Waiting => must_wait(world, replica),
            };
            status.state() != NodeState::Waiting && status.replicas.iter().all(is_right)
        };
        // Other damaged replicas may be found meanwhile, and an offer of a copy takes a moment to come.
        for _ in 0..2 {
            self.run_for(millis(3_000));
            self.run_until("a damaged node is repaired while another is down", REPAIRED_WITHIN, is_settled);
        }
        let status = self.status(damaged).expect("it was running just now");
        let is_waiting = status.replicas.iter().any(|replica| replica.repair() == Repair::Waiting);
        assert!(
            !is_waiting || status.state() == NodeState::CatchingUp,
            "a node hides its damage: {status:?}"
        );
        self.coverage.reach(if is_waiting { "repairs_awaiting_a_node" } else { "repairs_in_an_outage" });
    }

    /// Has a message acknowledged, and gives its body, which is no part of any other body.
    pub fn stored_body(&mut self, client: ClientId, subject: &Subject) -> Bytes {
        let mut body = Bytes::new();
        let sent = self.insist(|world| {
            body = [b"marked-", &world.new_message(40).body[..]].concat().into();
            world.call(client, subject, None, |channel| Operation::Send(channel, body.clone(), Vec::new()))
        });
        sent.expect("a send is taken");
        body
    }

    /// What a running node says of its replica of a shard.
    pub fn replica(&self, node: NodeId, shard: ShardId) -> Option<ReplicaStatus> {
        self.status(node)?.replicas.into_iter().find(|replica| replica.shard == shard.0)
    }
}
