//! Requires that a healed cluster comes to rest by itself, and that everything is then where it belongs.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_cluster::control::REPLICAS;
use runnel_proto::wire::{Member, Shard};
use runnel_proto::{NodeId, ShardId};

use crate::agenda::millis;
use crate::audit::witness_lists;
use crate::operator::HEAL_AFTER;
use crate::world::{REBUILD, World};

/// A cluster that has started nothing for this long is not going to.
const QUIET: Duration = Duration::from_secs(5);
/// One that keeps changing for this long never stops.
const RESTLESS: Duration = Duration::from_secs(300);
/// For so long after much damage or a failed repair, a disk is given no replica.
const UNFIT: Duration = Duration::from_secs(60);
const SHARED_ZONE: &str = "a shard's replicas share a zone";
const LOOK: Duration = millis(250);

/// In how many zones some members are. One without a zone is a zone of its own.
fn zones<'a>(members: impl Iterator<Item = &'a Member>) -> usize {
    let zone = |member: &'a Member| if member.zone.is_empty() { &member.address } else { &member.zone };
    members.map(zone).collect::<BTreeSet<_>>().len()
}

impl World {
    /// Has the cluster give up on a silent node as soon as it may.
    pub fn set_least_heal_after(&mut self) {
        let client = self.add_operator();
        let set = self.administer(client, Operation::SetHealAfter(HEAL_AFTER));
        self.run_until("the control group answers", REBUILD, |world| {
            world.vouch_where_witnesses_are_lost();
            world.has_ended(set)
        });
        self.outcome(set).expect("a healed cluster takes a setting");
    }

    /// A node with two witnesses can't start unaided once one of them has been destroyed.
    fn vouch_where_witnesses_are_lost(&mut self) {
        let is_lost = |&id: &u32| self.is_lost(NodeId(id));
        let is_stranded = |&node: &NodeId| {
            let mut lists = self.own_entry(node).into_iter().flat_map(witness_lists);
            lists.any(|list| list.len() <= 2 && list.iter().any(is_lost))
        };
        let stranded: Vec<NodeId> = self.member_ids().into_iter().filter(is_stranded).collect();
        stranded.into_iter().for_each(|node| self.vouch(node));
    }

    /// Lets time pass until the cluster is at rest. If too few machines are left for that, more join.
    /// Each step is given as long as a rebuild, and besides that what the throttle makes its transfers take.
    pub fn await_rest(&mut self) {
        let (began, mut version) = (self.now(), 0);
        let (mut changed_at, mut unrest_at, mut excused_until) = (began, began, began);
        while self.now() < unrest_at + QUIET {
            self.vouch_where_witnesses_are_lost();
            let stays = |member: &&Member| !member.draining && !self.is_lost(NodeId(member.id));
            let staying = self.cluster().members.iter().filter(stays).count();
            let is_stuck =
                |it: &Member| it.draining && self.cluster().shards_on(NodeId(it.id)).next().is_some();
            let needs_three = self.is_replicated() || self.cluster().members.iter().any(is_stuck);
            if needs_three && staying < REPLICAS && self.joiners() == 0 {
                let address = self.new_address();
                self.join(&address, "");
            }
            if std::mem::replace(&mut version, self.cluster().version) != version {
                (changed_at, unrest_at) = (self.now(), self.now());
                self.forget_throttling();
            }
            if let Some(why) = self.unrest() {
                unrest_at = self.now();
                let is_about_zones = why.starts_with(SHARED_ZONE);
                if is_about_zones && self.now() < began + UNFIT && self.has_only_unfit_zones_left() {
                    excused_until = self.now() + QUIET;
                }
                assert!(
                    self.now() < changed_at + REBUILD + self.throttled_for()
                        || is_about_zones && self.now() < excused_until,
                    "the cluster is stuck: {why}\n{}",
                    self.describe_nodes()
                );
            }
            assert!(
                self.now() < began + RESTLESS,
                "the cluster never comes to rest\n{}",
                self.describe_nodes()
            );
            self.run_for(LOOK);
        }
        self.coverage.reach("rests_checked");
    }

    /// Whether each shard that is out of place could spread only to nodes whose disks are unfit.
    fn has_only_unfit_zones_left(&self) -> bool {
        let cluster = self.cluster();
        cluster.shards.iter().all(|shard| {
            let Some(why) = self.shard_unrest(shard) else { return true };
            let own = || shard.node_ids().filter_map(|node| cluster.member(node));
            let mut takers = self.open_members().filter(|&it| zones(own().chain([it])) > zones(own()));
            why == SHARED_ZONE && takers.all(|it| self.has_unfit_disk(NodeId(it.id)))
        })
    }

    /// Those that may have replicas.
    fn open_members(&self) -> impl Iterator<Item = &Member> {
        self.cluster().members.iter().filter(|member| !member.draining && !member.dead)
    }

    /// Whether each shard lies in three zones, and every node is in one.
    pub(crate) fn can_lose_a_zone(&self) -> bool {
        zones(self.open_members()) >= REPLICAS && self.open_members().all(|member| !member.zone.is_empty())
    }

    fn unrest(&self) -> Option<String> {
        let cluster = self.cluster();
        let general = [
            (self.joiners() > 0, "a machine has not been admitted"),
            (!cluster.is_at_rest(), "a move or a change of witnesses does not end"),
            (!self.is_whole(), "it is not whole"),
        ];
        (general.into_iter().find(|(is_so, _)| *is_so).map(|(_, why)| why.to_owned()))
            .or_else(|| {
                cluster.members.iter().find_map(|it| Some(format!("{}: {it:?}", self.member_unrest(it)?)))
            })
            .or_else(|| {
                cluster.shards.iter().find_map(|it| Some(format!("{}: {it:?}", self.shard_unrest(it)?)))
            })
    }

    fn member_unrest(&self, member: &Member) -> Option<&'static str> {
        let (cluster, id) = (self.cluster(), NodeId(member.id));
        let status = self.status(id);
        if member.dead != status.is_none() {
            return Some("a member is taken for dead or alive, and is not");
        }
        if (member.dead || member.draining) && !cluster.is_emptied(id) {
            return Some("a member is not emptied");
        }
        let status = status?;
        let placed = cluster.shards_on(id).map(|shard| (shard.id, BTreeSet::from_iter(shard.nodes.clone())));
        let held = status.replicas.into_iter().map(|it| (it.shard, BTreeSet::from_iter(it.voters)));
        let others = self.open_members().filter(|other| other.id != member.id).count();
        if status.cluster_version != cluster.version {
            Some("a member has an old description")
        } else if !BTreeSet::from_iter(placed).into_iter().eq(held) {
            Some("a member's replicas or their voters are not as described")
        } else if !self.zone_of(id).is_empty() && self.zone_of(id) != member.zone {
            Some("a member's zone is not known")
        } else if !member.draining && self.can_lose_a_zone() && self.leans_on_one_zone(member) {
            Some("another zone has most of a member's witnesses")
        } else {
            (!member.draining && member.witnesses.len() < others.min(2)).then_some("a member lacks witnesses")
        }
    }

    fn leans_on_one_zone(&self, member: &Member) -> bool {
        let zone = |&id: &u32| self.cluster().member(NodeId(id)).map(|witness| &witness.zone);
        let others = || member.witnesses.iter().filter_map(zone).filter(|zone| **zone != member.zone);
        others().any(|zone| 2 * others().filter(|other| *other == zone).count() > member.witnesses.len())
    }

    fn shard_unrest(&self, shard: &Shard) -> Option<&'static str> {
        let mut nodes: Vec<NodeId> = shard.node_ids().collect();
        nodes.sort();
        let members = nodes.iter().filter_map(|&node| self.cluster().member(node));
        if nodes.len() < self.open_members().count().min(REPLICAS) {
            Some("a shard has too few replicas")
        } else if zones(members) < zones(self.open_members()).min(REPLICAS) {
            Some(SHARED_ZONE)
        } else {
            (self.members_of(ShardId(shard.id)) != nodes)
                .then_some("a shard has other members than its nodes")
        }
    }
}
