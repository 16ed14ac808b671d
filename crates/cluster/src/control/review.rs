//! What the control group's leader changes by itself: who is a member, who is dead, which shards split or move,
//! and who is whose witness.
//!
//! Nothing is remembered between reviews but the description, so any leader can carry on.

use std::collections::{BTreeMap, BTreeSet};

use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Member, Shard};

use super::{Disks, Growth, Loads, formats, loads, members, splits, witnesses};
use crate::placement::{self, Limits, Move, Placed, REPLICAS, Role};

const LIMITS: Limits = Limits { per_node: 2, cluster: 32 };

/// What the leader has heard.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct News {
    pub nodes: BTreeMap<NodeId, Sighting>,
    /// Shards whose move or pending split is over, each with its `moved_version`.
    pub moved: BTreeSet<(u32, u64)>,
    /// The same for moves that are over, except that the former nodes may have the last copy of a message.
    pub arrived: BTreeSet<(u32, u64)>,
    /// The zones of nodes that have asked to be members, by their addresses.
    pub applicants: BTreeMap<String, String>,
    /// No node has come or gone just now, so more may be done than what is urgent.
    pub is_calm: bool,
    /// Some node's folder has been backed up while it was stopped.
    pub has_backups: bool,
    pub disks: Disks,
    pub growth: Growth,
    pub loads: Loads,
}

/// How one node seems.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sighting {
    pub is_serving: bool,
    /// Its disk is neither slow nor nearly full, and it is not stopping.
    pub has_room: bool,
    /// It has not served for the cluster's `heal_after`.
    pub is_overdue: bool,
    /// Its witnesses and its next ones have recorded that it knows of this `witnesses_version`.
    pub witnessed_version: u64,
    /// The format with which its folder is stamped, or 0.
    pub stamp: u32,
}

impl News {
    pub(super) fn of(&self, member: &Member) -> Sighting {
        self.nodes.get(&NodeId(member.id)).copied().unwrap_or_default()
    }
}

/// The next description, if anything is to change.
pub fn review(before: &Cluster, news: &News) -> Option<Cluster> {
    let mut cluster = before.clone();
    cluster.begin_version();
    news.applicants.iter().for_each(|(address, zone)| members::admit(&mut cluster, address, zone));
    for member in &mut cluster.members {
        let Sighting { is_serving, is_overdue, witnessed_version, .. } = news.of(member);
        // Its witnesses may have been replaced in its absence, which is safe only once it has no replicas.
        let is_back = is_serving && witnessed_version >= member.witnesses_version;
        let is_given_up = is_overdue || !is_serving && holds_up_a_removal(before, member);
        member.dead = if member.dead { !is_back } else { is_given_up };
    }
    for shard in &mut cluster.shards {
        if news.moved.contains(&(shard.id, shard.moved_version)) {
            (shard.joining, shard.leaving, shard.is_pending) = Default::default();
        } else if news.arrived.contains(&(shard.id, shard.moved_version)) {
            shard.joining.clear();
        }
    }
    if !awaits_second_witness(&cluster, news) {
        splits::start_splits(&mut cluster, news);
        start_moves(&mut cluster, news);
    }
    change_witnesses(&mut cluster, before.last_node, news);
    formats::follow_stamps(&mut cluster, news);
    if news.has_backups {
        cluster.backed_up_at = cluster.backed_up_at.max(1);
    }
    cluster.stamp_placement(before);
    let numbers = |it: &Cluster| (it.founders, it.required_format, it.active_format, it.backed_up_at);
    ((&cluster.members, &cluster.shards, numbers(&cluster))
        != (&before.members, &before.shards, numbers(before)))
        .then_some(cluster)
}

/// Whether a member has been drained of its replicas, and has a witness that is being drained too. While it is silent,
/// that witness can be relieved only by taking it for dead. Two lost nodes would otherwise wait for each other.
fn holds_up_a_removal(cluster: &Cluster, member: &Member) -> bool {
    let is_draining = |node| cluster.member(node).is_some_and(|it| it.draining);
    member.draining
        && cluster.shards_on(NodeId(member.id)).next().is_none()
        && member.witness_ids().any(is_draining)
}

/// Whether a node is about to get a second witness. Moves wait for that, because a shard with three voters would
/// still stop with the node that is the only witness of the other two.
fn awaits_second_witness(cluster: &Cluster, news: &News) -> bool {
    let is_serving = |member: &Member| news.of(member).is_serving;
    // Without its present witness the change cannot end, and must hold nothing up.
    let can_change = |member: &Member| {
        member.witnesses.len() == 1
            && is_serving(member)
            && cluster.member(NodeId(member.witnesses[0])).is_some_and(is_serving)
    };
    cluster.members.iter().any(can_change)
        && (cluster.members.iter().zip(witnesses::choose(cluster, is_serving)))
            .any(|(member, chosen)| can_change(member) && chosen.len() > 1)
}

fn start_moves(cluster: &mut Cluster, news: &News) {
    let mut sites = members::sites(cluster, |member| news.of(member).is_serving && news.of(member).has_room);
    for site in &mut sites {
        site.room = news.disks.room_of(site.node);
        site.is_strained = news.loads.strained.contains(&site.node);
        if site.role != Role::Leaving && news.disks.full.contains(&site.node) {
            site.role = Role::Full;
        }
    }
    let ids = |pick: &dyn Fn(&Member) -> bool| -> BTreeSet<u32> {
        cluster.members.iter().filter(|member| pick(member)).map(|member| member.id).collect()
    };
    let going = ids(&|member| member.dead || member.draining);
    let silent = ids(&|member| !news.of(member).is_serving);
    let pending = cluster.shards.iter().filter(|shard| shard.is_pending);
    let splitting: BTreeSet<u32> = pending.flat_map(|child| [child.id, child.parent]).collect();
    // A move ends only when all of its nodes have answered, so one that has such a node is begun again.
    let is_under_way = |shard: &Shard| {
        shard.is_moving() && !shard.nodes.iter().any(|id| going.contains(id) && silent.contains(id))
    };
    let is_urgent = |shard: &Shard| {
        let is_short = shard.nodes.len() < REPLICAS || shard.nodes.iter().any(|id| going.contains(id));
        is_short && sites.len() - going.len() >= REPLICAS
    };
    // Nodes that are only restarting, or that join one after another, must not set replicas wandering.
    let may_balance = news.is_calm && silent.is_subset(&going) && splitting.is_empty();
    let (version, weights) = (cluster.version, loads::weights(cluster));
    let (control, data) = cluster.shards.split_first_mut().expect("there is a control group");

    if !is_under_way(control)
        && (may_balance || is_urgent(control))
        && let Some(nodes) = placement::next_control(&sites, &control.node_ids().collect::<Vec<_>>())
    {
        aim(control, &nodes, version);
    }
    let lacks_room = !news.disks.full.is_empty() || !news.disks.stalled.is_empty();
    if may_balance || news.is_calm && lacks_room || data.iter().any(is_urgent) {
        // Nor does a move end while one of its nodes has no room to catch up.
        let stalled = |shard: &Shard| {
            news.disks.stalled.get(&shard.id).copied().filter(|node| shard.nodes.contains(&node.0))
        };
        // One that only keeps old copies for a repair may do so for ever, and must hold up no other.
        let is_under_way =
            |shard: &Shard| is_under_way(shard) && stalled(shard).is_none() && !shard.joining.is_empty();
        let placed = |shard: &Shard| {
            // A dead node sends nothing, so only the receivers limit how many of its replicas are rebuilt at once.
            let from =
                shard.leaving.first().copied().filter(|id| !(going.contains(id) && silent.contains(id)));
            let from = from.map(NodeId);
            let to = NodeId(*shard.joining.first().unwrap_or(&shard.nodes[0]));
            Placed {
                nodes: shard.node_ids().collect(),
                moving: is_under_way(shard).then_some(Move { from, to }),
                bytes: news.disks.size_of(shard.id),
                stalled: stalled(shard),
                weight: weights[&shard.id],
                is_measured: shard.heat != 0,
            }
        };
        // A shard without its majority can't move, and must not take the turns of those that can.
        let can_move = |shard: &&mut Shard| {
            let had = || shard.all_node_ids().filter(|node| !shard.joining.contains(&node.0));
            let has_majority = 2 * had().filter(|node| silent.contains(&node.0)).count() < had().count();
            // One that is half moved may have a majority by its new node.
            !news.disks.blocked.contains(&shard.id)
                && !splitting.contains(&shard.id)
                && (has_majority || shard.is_moving() && !is_under_way(shard))
        };
        let mut movable: Vec<&mut Shard> = data.iter_mut().filter(can_move).collect();
        let placements: Vec<Placed> = movable.iter().map(|shard| placed(shard)).collect();
        let moves = placement::next_moves(&sites, &placements, LIMITS);
        for (at, nodes) in &moves {
            aim(movable[*at], nodes, version);
        }
        if may_balance && moves.is_empty() && placements.iter().all(|shard| shard.moving.is_none()) {
            loads::record_heats(cluster, &sites, &news.loads.heats);
        }
    }
}

/// Gives a shard other nodes. Those that it had keep their replicas until the move is over.
fn aim(shard: &mut Shard, nodes: &[NodeId], version: u64) {
    let nodes: Vec<u32> = nodes.iter().map(|node| node.0).collect();
    let before = std::mem::replace(&mut shard.nodes, nodes.clone());
    if before.len() != nodes.len() || nodes.iter().any(|id| !before.contains(id)) {
        shard.joining.extend(nodes.iter().filter(|id| !before.contains(id)));
        shard.joining.retain(|id| nodes.contains(id));
        shard.leaving.extend(before);
        shard.leaving.retain(|id| !nodes.contains(id));
        shard.moved_version = version;
    }
}

/// `last_node` is the last member that was there before this review.
fn change_witnesses(cluster: &mut Cluster, last_node: u32, news: &News) {
    let chosen = witnesses::choose(cluster, |member| news.of(member).is_serving);
    let (mut placed, mut moving) = (BTreeSet::new(), BTreeSet::new());
    for shard in &cluster.shards {
        placed.extend(shard.all_node_ids());
        moving.extend(shard.all_node_ids().filter(|_| shard.is_moving()));
    }
    let going: BTreeSet<u32> = cluster
        .members
        .iter()
        .filter(|member| member.dead || member.draining)
        .map(|member| member.id)
        .collect();
    for (member, chosen) in cluster.members.iter_mut().zip(chosen) {
        let (sighting, node) = (news.of(member), NodeId(member.id));
        let (mut witnesses, mut next) = (member.witnesses.clone(), member.next_witnesses.clone());
        let needs_relief = member.witness_ids().any(|witness| going.contains(&witness.0));
        let gains_second = witnesses.len() == 1 && chosen.len() > 1;
        let is_emptied = member.dead && !placed.contains(&node);
        if member.id > last_node || is_emptied {
            // It has nothing that a rollback could harm.
            (witnesses, next) = (chosen, Vec::new());
        } else if !sighting.is_serving {
            // It would need both sets in order to start. Calling a change off is always safe.
            next.clear();
        } else if !next.is_empty() && sighting.witnessed_version >= member.witnesses_version {
            witnesses = std::mem::take(&mut next);
        } else if chosen.is_empty() {
            // It is alone again, and no record has to be handed on.
            (witnesses, next) = (Vec::new(), Vec::new());
        } else if needs_relief || gains_second || news.is_calm && !moving.contains(&node) {
            next = if chosen == witnesses { Vec::new() } else { chosen };
        }
        if (&witnesses, &next) != (&member.witnesses, &member.next_witnesses) {
            (member.witnesses, member.next_witnesses) = (witnesses, next);
            member.witnesses_version = cluster.version;
            if is_emptied {
                member.emptied_version = cluster.version;
            }
        }
    }
}
