//! Going on without majorities that are lost for good, at an operator's word.
//!
//! One new description says it all: the lost nodes are removed, and each shard that has no majority goes on
//! from one replica on one disk. So no shard gets two groups, however often and late the news comes. The
//! control group always begins anew, since its whole state is that description.
//!
//! The description has a new [epoch](crate::identity), so no disk that has missed the salvage is heeded again.
//!
//! The lost nodes may have given out numbers that nobody else has seen. Each salvage therefore begins a
//! generation, whose versions, terms, lives, tokens and sessions lie above all earlier ones. They all start from the time
//! of the salvage in microseconds, since a snapshot that is restored twice has no memory of the first time.
//!
//! A survivor that waits for its witnesses may have been rolled back, and the lost nodes may be the only ones that knew.
//! Its shards are *doubted*: they may have lost their last writes although they have a majority. They begin the new
//! generation too, but keep every replica, since after a loss of power all survivors wait and all their copies are sound.
//! Each replica merely raises its term, which Raft allows at any time, and the next leader's first entry begins the generation
//! and redates the messages that were in doubt.

use runnel_model::ids::LogTime;
use runnel_proto::wire::node_status::State as NodeState;
use runnel_proto::wire::replica_status::{Repair, Role};
use runnel_proto::wire::{Cluster, NodeStatus, ReplicaStatus, Salvage, Shard, Source};
use runnel_proto::{Code, Error, NodeId, ShardId};

use super::{REPLICAS, members, witnesses};

/// More versions, terms, lives, tokens or sessions than a generation gives out in one shard.
pub const GENERATION: u64 = 1 << 40;
/// An entry whose term is this far above that of the entry before it begins a generation. Elections alone would have to
/// fail for hours on end to get there, by when the shard has forgotten its sessions anyway.
pub const GENERATION_LEAP: u64 = 100_000;
/// JavaScript's numbers are exact below this, which in microseconds is the year 2255.
pub const MAX_EXACT: u64 = 1 << 53;
/// A salvage leaves room for so many topics and groups that the survivors have not heard of, and for at least half as
/// many nodes.
pub const IDS: u32 = 1_000;

/// The number from which a generation that begins `now` counts. No shard gives out a million of anything in each second,
/// so earlier generations have stayed below it. A clock that is plainly wrong is not used.
pub fn first_version(before: &Cluster, now: LogTime) -> u64 {
    match now.saturating_mul(1_000) {
        micros if micros > before.version.max(GENERATION) && micros < MAX_EXACT - GENERATION => {
            micros.max(before.version + 2 * GENERATION_LEAP)
        }
        _ => before.version + GENERATION,
    }
}

/// How a waiting node's detail begins if all of its witnesses have answered, and too many have lost their own disks.
pub const FORGOTTEN: &str = "waiting, since nobody can tell whether this disk is the node's latest";
/// How the detail of a node with an empty disk begins while it waits both for leaders and for its witnesses.
pub const EMPTY_AND_UNANSWERED: &str = "its data folder is empty, too few of its witnesses have answered";

/// What is wrong with a cluster, judging by what all of its surviving nodes say.
#[derive(Debug, Default, PartialEq)]
pub struct Losses {
    /// The shards without a majority, each with its most complete replica, if any has data.
    pub shards: Vec<(u32, Option<Source>)>,
    /// The nodes that have too few witnesses left to confirm a write.
    pub unwitnessed: Vec<NodeId>,
}

impl Losses {
    /// Looks for what the cluster can't mend by itself.
    pub fn find(cluster: &Cluster, survivors: &[NodeStatus]) -> Losses {
        let survives = |id: &&u32| survivors.iter().any(|status| status.node == **id);
        let is_short = |set: &Vec<u32>| set.iter().filter(survives).count() < set.len().div_ceil(2);
        let members = cluster.members.iter().filter(|member| survives(&&member.id));
        Losses {
            shards: lost_shards(cluster, survivors),
            unwitnessed: members
                .filter(|member| is_short(&member.witnesses))
                .map(|member| NodeId(member.id))
                .collect(),
        }
    }
}

/// The shards that keep their majority, but have a replica on a node whose disk may be old.
pub fn doubted(cluster: &Cluster, survivors: &[NodeStatus]) -> Vec<u32> {
    let waiting = survivors.iter().filter(|status| status.state() == NodeState::Waiting);
    let lost = lost_shards(cluster, survivors);
    let is_doubted = |shard: &&Shard| {
        waiting.clone().any(|status| replica_of(cluster, shard, status).is_some())
            && lost.iter().all(|(id, _)| *id != shard.id)
    };
    cluster.shards.iter().filter(|shard| shard.id != 0).filter(is_doubted).map(|shard| shard.id).collect()
}

/// The survivor on which the control group begins anew. Only one with the newest description can take the order.
pub fn seat(survivors: &[NodeStatus]) -> Option<&NodeStatus> {
    survivors.iter().max_by_key(|status| {
        // The control group's leader, if there is one, knows first of any change.
        let leads = status.replicas.iter().any(|of| of.shard == 0 && of.role() == Role::Leader);
        // A waiting node's disk may yet be proved old, and the control group's only copy would go with it.
        let is_proven = status.state() != NodeState::Waiting;
        // An empty disk that got the group before it could begin a run would be taken for an old one too.
        let is_proven = is_proven && !status.detail.starts_with(EMPTY_AND_UNANSWERED);
        (status.cluster_version, is_proven, leads, status.replicas.len())
    })
}

/// A node's replica of a shard or, if that has nothing, the replica from which it has yet to be split off there.
fn replica_of<'a>(cluster: &Cluster, shard: &Shard, status: &'a NodeStatus) -> Option<&'a ReplicaStatus> {
    let own = |id| status.replicas.iter().find(|of| of.shard == id);
    let has_it = |of: &&ReplicaStatus| of.last_index > 0 && shard.first_hash <= of.end_hash.wrapping_sub(1);
    cluster.lineage(shard).filter_map(|it| own(it.id)).find(has_it).or_else(|| own(shard.id))
}

type Loss = (u32, Option<Source>);

/// A replica that has missed a split counts for several shards, and the salvage of one may take it from the others.
fn lost_shards(cluster: &Cluster, survivors: &[NodeStatus]) -> Vec<Loss> {
    let mut lost = Vec::new();
    loop {
        let before = lost.len();
        for shard in &cluster.shards {
            lost.extend(loss(cluster, shard, survivors, &lost));
        }
        if lost.len() == before {
            return lost;
        }
    }
}

/// Whether a replica keeps its vote. It does not if its own shard is salvaged, or if a descendant goes on from it.
fn keeps_vote(cluster: &Cluster, status: &NodeStatus, replica: &ReplicaStatus, lost: &[Loss]) -> bool {
    let stands_for = |shard: &Shard| {
        cluster.lineage(shard).any(|it| it.id == replica.shard)
            && replica_of(cluster, shard, status).is_some_and(|of| of.shard == replica.shard)
    };
    !lost.iter().any(|&(id, source)| {
        id == replica.shard
            || source.is_some_and(|it| it.node == status.node)
                && cluster.shard(ShardId(id)).is_some_and(stands_for)
    })
}

/// `None` also if the shard is among those that are `lost` already.
fn loss(cluster: &Cluster, shard: &Shard, survivors: &[NodeStatus], lost: &[Loss]) -> Option<Loss> {
    if lost.iter().any(|(id, _)| *id == shard.id) {
        return None;
    }
    let replicas: Vec<(&NodeStatus, &ReplicaStatus)> = survivors
        .iter()
        .filter(|status| shard.is_on(NodeId(status.node)))
        .filter_map(|status| Some((status, replica_of(cluster, shard, status)?)))
        .filter(|(_, replica)| replica.last_index > 0)
        .collect();
    // A replica that has lost its checkpoint knows no voters, and has nothing to go on from.
    let sources = replicas.iter().filter(|(_, of)| of.repair() == Repair::None || !of.voters.is_empty());
    // A child has a higher id than its parent, and all that the parent had of it.
    let rank = |of: &ReplicaStatus| (of.repair() == Repair::None, of.shard, of.last_term, of.last_index);
    // Of two equal copies, a waiting node's may yet be proved old and set aside.
    let Some((holder, best)) =
        sources.max_by_key(|(status, of)| (rank(of), status.state() != NodeState::Waiting))
    else {
        return Some((shard.id, None));
    };
    let will_vote = |of: &ReplicaStatus| match of.repair() {
        Repair::None => of.role() != Role::Learner,
        Repair::Copying => true,
        Repair::Waiting => false,
    };
    let votes = |node: NodeId| {
        replicas.iter().any(|&(status, of)| {
            status.node == node.0 && will_vote(of) && keeps_vote(cluster, status, of, lost)
        })
    };
    let source = Source { shard: shard.id, node: holder.node, disk: holder.disk };
    // A node that waits has not applied the end of its log, in which the shard may have gained or exchanged voters.
    let may_have_changed =
        holder.state() == NodeState::Waiting && shard.nodes.iter().any(|node| !best.voters.contains(node));
    let lacks_placed_majority = 2 * shard.node_ids().filter(|&node| votes(node)).count() <= shard.nodes.len();
    let is_lost = !best.has_majority(votes) || may_have_changed && lacks_placed_majority;
    is_lost.then_some((shard.id, Some(source)))
}

/// The description that follows from a salvage. `epoch` must be random.
pub fn describe(before: &Cluster, salvage: &Salvage, now: LogTime, epoch: u64) -> Result<Cluster, Error> {
    let refuse = |why: &str| Err(Error::new(Code::Unsafe, format!("nothing has been salvaged: {why}")));
    if (salvage.cluster_id, salvage.cluster_version) != (before.id, before.version) {
        return refuse("the cluster has changed since it was looked at; try again");
    }
    let version = first_version(before, now);
    let mut cluster = Cluster {
        version,
        epoch,
        replaced_epochs: [&before.replaced_epochs[..], &[before.epoch]].concat(),
        surviving_disks: salvage.surviving_disks.clone(),
        // A shard may have logged a change of topics that was lost with the control group.
        topics_version: version,
        last_node: (before.last_node + IDS / 2).next_multiple_of(IDS),
        last_id: before.last_id.saturating_add(IDS),
        ..before.clone()
    };
    cluster.forget_diffs_before(version);
    cluster.members.retain(|member| !salvage.lost.contains(&member.id));
    if salvage.sources.iter().any(|source| cluster.member(NodeId(source.node)).is_none())
        || !salvage.sources.iter().any(|source| source.shard == 0)
        || cluster.last_node > members::MAX_NODE_ID
    {
        return refuse("each source must be a surviving member, and the control group needs one");
    }
    if cluster.surviving_disks.len() != cluster.members.len() {
        return refuse("the order must name the disk of each surviving member");
    }
    for shard in &mut cluster.shards {
        if let Some(source) = salvage.sources.iter().find(|source| source.shard == shard.id) {
            (shard.nodes, shard.joining, shard.leaving) = (vec![source.node], Vec::new(), Vec::new());
            (shard.salvaged_version, shard.salvaged_disk, shard.moved_version) =
                (version, source.disk, version);
        } else if shard.all_node_ids().any(|node| salvage.lost.contains(&node.0)) {
            strike(shard, &salvage.lost);
            shard.moved_version = version;
        }
        // Its split may have happened on the lost nodes, and must not found a second group.
        shard.is_pending &= !salvage.sources.iter().any(|source| source.shard == shard.parent);
        if salvage.doubted.contains(&shard.id) {
            shard.doubted_version = version;
        }
        if shard.nodes.is_empty() {
            return refuse("a shard that has lost all of its nodes needs a source");
        }
    }
    let chosen = witnesses::choose(&cluster, |_| true);
    for (member, chosen) in cluster.members.iter_mut().zip(chosen) {
        (member.witnesses, member.next_witnesses, member.witnesses_version) = (chosen, Vec::new(), version);
    }
    Ok(cluster)
}

/// Takes lost nodes off a shard that has kept its majority. Nodes that it was leaving stay in their place.
fn strike(shard: &mut Shard, lost: &[u32]) {
    for nodes in [&mut shard.nodes, &mut shard.joining, &mut shard.leaving] {
        nodes.retain(|node| !lost.contains(node));
    }
    let staying = REPLICAS.saturating_sub(shard.nodes.len()).min(shard.leaving.len());
    shard.nodes.extend(shard.leaving.drain(..staying));
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Member;

    use super::*;

    const NOW: LogTime = 1_800_000_000_000;

    fn loss(cluster: &Cluster, shard: &Shard, survivors: &[NodeStatus]) -> Option<Loss> {
        super::loss(cluster, shard, survivors, &[])
    }

    fn snapshot() -> Cluster {
        crate::control::found(1, vec![Member::default(); 3], 1)
    }

    fn salvaged(before: &Cluster, now: LogTime) -> Cluster {
        let sources = (0..2).map(|shard| Source { shard, node: 3, disk: 7 }).collect();
        let order = Salvage {
            cluster_id: 1,
            cluster_version: before.version,
            lost: vec![1, 2],
            sources,
            surviving_disks: vec![7],
            ..Salvage::default()
        };
        describe(before, &order, now, before.epoch + 1).unwrap()
    }

    #[test]
    fn a_snapshot_that_is_restored_again_counts_from_above_all_that_followed_it() {
        let lost = salvaged(&salvaged(&snapshot(), NOW), NOW + 10_000);
        let again = salvaged(&snapshot(), NOW + 20_000);
        assert!(again.version >= lost.version + 10_000_000);
        assert_eq!(again.shards[1].salvaged_version, again.version);
    }

    #[test]
    fn a_salvage_keeps_the_id_and_replaces_every_earlier_epoch() {
        let twice = salvaged(&salvaged(&snapshot(), NOW), NOW + 10_000);
        assert_eq!((twice.id, twice.epoch, twice.replaced_epochs), (snapshot().id, 2, vec![0, 1]));
    }

    #[test]
    fn a_restored_node_whose_checkpoint_is_from_when_it_was_the_only_voter_is_a_source() {
        let losses = |state: NodeState| {
            let replica = ReplicaStatus { shard: 1, last_index: 9, voters: vec![3], ..Default::default() };
            let status = NodeStatus {
                node: 3,
                disk: 7,
                state: state.into(),
                replicas: vec![replica],
                ..Default::default()
            };
            loss(&snapshot(), &snapshot().shards[1], &[status])
        };
        assert_eq!(losses(NodeState::Waiting), Some((1, Some(Source { shard: 1, node: 3, disk: 7 }))));
        assert_eq!(losses(NodeState::Serving), None);
    }

    /// Shard 2 has been split from shard 1. Each replica is given as its node, its shard, its voters, and whether it has split.
    fn sources_after_a_split(state: NodeState, replicas: &[(u32, u32, [u32; 3], bool)]) -> Vec<(u32, u32)> {
        const MIDDLE: u32 = 1 << 31;
        let mut cluster = snapshot();
        let (nodes, leaving) = (vec![1, 2, 4], vec![3]);
        cluster.insert_shard(Shard {
            id: 2,
            parent: 1,
            first_hash: MIDDLE,
            nodes,
            leaving,
            ..Shard::default()
        });
        let survivors = Vec::from_iter(replicas.iter().map(|&(node, shard, voters, has_split)| {
            let (last_index, end_hash) =
                (5 + u64::from(has_split), if has_split && shard == 1 { MIDDLE } else { 0 });
            let replica =
                ReplicaStatus { shard, last_index, end_hash, voters: voters.into(), ..Default::default() };
            NodeStatus { node, state: state.into(), replicas: vec![replica], ..Default::default() }
        }));
        let sources = lost_shards(&cluster, &survivors).into_iter().filter_map(|(_, source)| source);
        sources.map(|it| (it.shard, it.node)).collect()
    }

    #[test]
    fn a_replica_that_missed_a_split_votes_in_neither_half_once_one_goes_on_from_it() {
        let with = |other| sources_after_a_split(NodeState::Serving, &[(1, 1, [1, 2, 3], false), other]);
        assert_eq!(with((4, 2, [1, 2, 4], true)), [(1, 1), (2, 4)]);
        assert_eq!(with((3, 1, [1, 2, 3], true)), [(2, 1), (1, 3)]);
    }

    #[test]
    fn waiting_nodes_may_name_voters_that_have_been_exchanged() {
        let replicas = [(1, 2, [1, 2, 3], true), (3, 2, [1, 2, 3], true)];
        assert_eq!(sources_after_a_split(NodeState::Waiting, &replicas), [(2, 3)]);
        assert_eq!(sources_after_a_split(NodeState::Serving, &replicas), []);
    }

    #[test]
    fn waiting_nodes_count_towards_a_majority_but_lose_a_tie() {
        let survivor = |node, state: NodeState, voters: &[u64]| {
            let replica = ReplicaStatus {
                shard: 1,
                last_index: 5,
                voters: voters.iter().map(|&id| id as _).collect(),
                ..Default::default()
            };
            NodeStatus { node, disk: 7, state: state.into(), replicas: vec![replica], ..Default::default() }
        };
        let shard = &snapshot().shards[1];
        assert_eq!(
            loss(&snapshot(), shard, &[1, 2].map(|node| survivor(node, NodeState::Waiting, &[1, 2, 3]))),
            None
        );
        let of_four = [(2, NodeState::Serving), (3, NodeState::Waiting)]
            .map(|(node, state)| survivor(node, state, &[1, 2, 3, 4]));
        assert_eq!(
            loss(&snapshot(), shard, &of_four),
            Some((1, Some(Source { shard: 1, node: 2, disk: 7 })))
        );
    }

    fn survivor(node: u32, state: NodeState, last_index: u64) -> NodeStatus {
        let replica =
            |shard| ReplicaStatus { shard, last_index, voters: vec![1, 2, 3], ..Default::default() };
        let replicas = vec![replica(0), replica(1)];
        NodeStatus { node, disk: 7, state: state.into(), replicas, ..Default::default() }
    }

    #[test]
    fn a_waiting_node_s_longer_log_heartbeats_a_serving_node_s() {
        let mut survivors = [survivor(2, NodeState::Serving, 5), survivor(3, NodeState::Waiting, 6)];
        survivors[0].replicas[1].role = Role::Learner.into();
        let source = Source { shard: 1, node: 3, disk: 7 };
        assert_eq!(loss(&snapshot(), &snapshot().shards[1], &survivors), Some((1, Some(source))));
    }

    #[test]
    fn a_shard_that_keeps_its_majority_is_doubted_if_a_waiting_node_has_a_replica() {
        let (serving, waiting) = (survivor(2, NodeState::Serving, 5), survivor(3, NodeState::Waiting, 5));
        assert_eq!(doubted(&snapshot(), &[serving.clone(), waiting.clone()]), [1]);
        assert_eq!(doubted(&snapshot(), &[serving, survivor(3, NodeState::Serving, 5)]), [0; 0]);
        assert_eq!(doubted(&snapshot(), &[waiting]), [0; 0], "it goes on from one copy instead");
    }

    #[test]
    fn the_control_group_s_seat_goes_to_a_node_that_is_not_waiting() {
        let mut survivors = [survivor(2, NodeState::Serving, 5), survivor(3, NodeState::Waiting, 5)];
        assert_eq!(seat(&survivors).unwrap().node, 2);
        survivors[1].cluster_version += 1;
        assert_eq!(seat(&survivors).unwrap().node, 3);
    }

    #[test]
    fn every_salvage_skips_the_ids_of_nodes_that_only_the_lost_have_heard_of() {
        let first = salvaged(&snapshot(), NOW);
        assert_eq!((first.last_node, salvaged(&first, NOW + 10_000).last_node), (1_000, 2_000));
        assert_eq!(salvaged(&Cluster { last_node: 999, ..snapshot() }, NOW).last_node, 2_000);
    }

    #[test]
    fn a_salvage_beside_a_drain_leaves_no_lost_node_as_a_witness() {
        let mut before = crate::control::found(1, vec![Member::default(); 4], 1);
        before.members[3].draining = true;
        let sources = vec![Source { shard: 0, node: 4, disk: 8 }, Source { shard: 1, node: 3, disk: 7 }];
        let order = Salvage {
            cluster_id: 1,
            cluster_version: before.version,
            lost: vec![1, 2],
            sources,
            surviving_disks: vec![7, 8],
            ..Salvage::default()
        };
        assert_eq!(describe(&before, &order, NOW, 1).unwrap().member(NodeId(3)).unwrap().witnesses, [4]);
    }

    #[test]
    fn a_salvage_under_a_wrong_clock_still_counts_from_above_the_generation_before() {
        for before in [snapshot(), salvaged(&snapshot(), NOW)] {
            for now in [0, 60_000, NOW - 1, u64::MAX] {
                assert!((before.version + GENERATION..MAX_EXACT).contains(&salvaged(&before, now).version));
            }
        }
    }
}
