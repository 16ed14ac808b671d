//! When a node with an empty disk may begin its first run.
//!
//! That run condemns every former disk of the node. But the folder may be empty only because its volume was not mounted,
//! and a shard that has no majority may need the former disk. So the node waits until each of its shards has a leader
//! that can rebuild it. Its empty replicas would have had no votes anyway. It is a witness meanwhile, but its records
//! count for nothing, since the former disk would return without them.
//!
//! A peer that needs its record to start, or to end an [excuse](runnel_cluster::excuse), can take part in no election, so each would
//! wait for the other. While a peer says so, it is enough that a majority of a shard's voters are running on disks that
//! their witnesses have accepted, and have lost nothing that none of them has. The former disk has nothing committed that they lack.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_cluster::peer::{Heartbeat, Membership, Report};
use runnel_cluster::placement::REPLICAS;
use runnel_model::config::SILENCE;
use runnel_model::storage::Mark;
use runnel_model::time::Instant;
use runnel_proto::wire;
use runnel_proto::{NodeId, ShardId};

use super::Node;

/// What a node with an empty disk has heard of its shards.
pub struct FirstRun {
    started_at: Instant,
    /// The shards that have had a leader, with a majority of other nodes, since this start. So have those that could have
    /// had one, but for the lack of this node's record.
    pub(super) led: BTreeSet<ShardId>,
    /// Each peer's replicas by its latest heartbeat, and when that arrived.
    memberships: BTreeMap<NodeId, (Instant, Vec<Membership>)>,
}

/// Whether these replicas of one shard are a majority of its voters, and one of that majority has an intact copy.
///
/// A replica may not have applied the entries that added the other voters, so one is not enough once `shard` has grown.
fn is_majority(shard: &wire::Shard, replicas: &[&Membership]) -> bool {
    // A replica without a copy keeps its vote, but knows of no voters.
    let informed = replicas.iter().filter(|it| !it.new_voters.is_empty());
    let Some(latest) = informed.max_by_key(|it| it.index) else { return false };
    let settled = shard.nodes.iter().chain(&shard.leaving).filter(|node| !shard.joining.contains(node));
    let has_grown = settled.count() >= REPLICAS;
    [&latest.old_voters, &latest.new_voters].into_iter().all(|voters| {
        let present = || replicas.iter().filter(|it| voters.contains(&it.replica));
        let electorate = if has_grown { voters.len().max(REPLICAS) } else { voters.len() };
        // As in an election, one that has discarded its log backs only a replica that has all of it.
        present()
            .filter(|it| it.is_intact)
            .any(|intact| 2 * present().filter(|it| it.discarded <= intact.log_end).count() > electorate)
    })
}

impl FirstRun {
    pub fn new(now: Instant) -> FirstRun {
        FirstRun { started_at: now, led: BTreeSet::new(), memberships: BTreeMap::new() }
    }
}

impl Node {
    pub(super) fn awaits_first_run(&self) -> bool {
        self.witnessing.mark == Mark::default() && self.workers.shards().next().is_none()
    }

    /// Notes which shards a peer leads, going by a heartbeat that it sent after the moment `since` of this start.
    pub(super) fn note_leaders(&mut self, reports: &[Report], since: Instant) {
        if !self.awaits_first_run() {
            return;
        }
        // A leader takes a moment to step down, and its last majority may have included this node's former disk.
        let started_at = self.first_run.started_at;
        let is_led = |report: &&Report| {
            let age = report.lead.and_then(|lead| lead.majority_age_millis);
            age.is_some_and(|age| since > started_at + Duration::from_millis(age.into()))
        };
        self.first_run.led.extend(reports.iter().filter(is_led).map(|report| ShardId(report.shard)));
    }

    /// Notes a peer's replicas, by a heartbeat that it sent after this start. If the peer awaits this node's
    /// record, the shards that have a majority without this node count as led.
    pub(super) fn note_voters(&mut self, from: NodeId, heartbeat: &Heartbeat) {
        if !self.awaits_first_run() {
            return self.first_run.memberships.clear();
        }
        let (now, known) = (self.now, &mut self.first_run.memberships);
        known.insert(from, (now, heartbeat.memberships.clone()));
        // The replicas of a node with an older description may have been moved away or given up in a salvage.
        if heartbeat.cluster_version < self.view.cluster.version {
            known.remove(&from);
        }
        known.retain(|_, (heard_at, _)| now < *heard_at + SILENCE);
        if !heartbeat.awaits_record {
            return;
        }
        let mut shards = BTreeMap::<ShardId, Vec<&Membership>>::new();
        for replica in known.values().flat_map(|(_, replicas)| replicas) {
            shards.entry(ShardId(replica.shard)).or_default().push(replica);
        }
        shards.retain(|&id, replicas| {
            self.view.cluster.shard(id).is_some_and(|shard| is_majority(shard, replicas))
        });
        self.first_run.led.extend(shards.into_keys());
    }

    /// What a peer that waits on an empty disk is told of this node's replicas, once witnesses have accepted those.
    pub(super) fn memberships_for(&self, node: NodeId) -> Vec<Membership> {
        let is_accepted = || self.witnessing.awaited().is_empty() && self.distrust.is_none();
        if !self.view.peers.all[&node].is_provisional || !is_accepted() {
            return Vec::new();
        }
        let membership = |shard: &wire::Shard| match self.workers.shard(ShardId(shard.id)) {
            Some(replica) => replica.membership(),
            None => self.inherited_membership(shard),
        };
        self.view.cluster.shards_on(node).filter_map(membership).collect()
    }

    /// Whether the node's former disk may yet take this one's place. One that has missed a salvage would be refused.
    pub(super) fn is_provisional(&self) -> bool {
        self.awaits_first_run() && !self.cluster().surviving_disks.contains(&self.disk)
    }

    /// The shards for whose sake an empty disk does not begin a run. The control group holds no messages, so it is not one.
    pub(super) fn unled_shards(&self) -> Vec<ShardId> {
        if !self.awaits_first_run() {
            return Vec::new();
        }
        let placed = self.view.cluster.shards_on(self.view.node).filter(|shard| !shard.is_pending);
        let placed = placed.map(|shard| ShardId(shard.id));
        placed.filter(|shard| *shard != ShardId::CONTROL && !self.first_run.led.contains(shard)).collect()
    }
}

#[cfg(test)]
mod tests {
    use runnel_cluster::peer::Lead;
    use runnel_model::config::Config;
    use runnel_model::storage::Recovered;
    use runnel_model::summary::LogEnd;
    use runnel_proto::wire::Member;

    use super::*;
    use crate::node::Start;

    /// Node 3 of three, which have one shard.
    fn on_an_empty_disk() -> Node {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let (config, node, now) = (Config::default(), NodeId(3), Instant::ZERO);
        let start = Start { config, cluster, node, disk: 7, seed: 0, now, boot: None };
        let recovered = Recovered { mark: Mark::default(), spaces: Vec::new(), log: Vec::new() };
        Node::start(start, recovered).unwrap()
    }

    fn replica(replica: u64, index: u64, voters: &[u64]) -> Membership {
        let (old_voters, new_voters) = (voters.to_vec(), voters.to_vec());
        Membership {
            shard: 1,
            replica,
            index,
            old_voters,
            new_voters,
            is_intact: true,
            ..Membership::default()
        }
    }

    #[test]
    fn only_the_latest_voters_make_a_majority_and_one_of_them_must_be_intact() {
        let shard = wire::Shard { nodes: vec![1, 2, 3], ..wire::Shard::default() };
        let joined_by_two = wire::Shard { joining: vec![2, 3], ..shard.clone() };
        let alone = replica(1, 5, &[1]);
        assert!(is_majority(&joined_by_two, &[&alone]) && !is_majority(&shard, &[&alone]));

        let is_majority = |replicas: &[&Membership]| is_majority(&shard, replicas);
        let [one, two] = [1, 2].map(|id| replica(id, 9, &[1, 2, 3]));
        let log_only = Membership { is_intact: false, ..replica(2, 10, &[]) };
        assert!(is_majority(&[&one, &log_only]));
        let [bare_one, bare_two] = [&one, &two].map(|it| Membership { is_intact: false, ..it.clone() });
        assert!(is_majority(&[&one, &two]) && is_majority(&[&one, &bare_two]));
        assert!(!is_majority(&[&one]) && !is_majority(&[&bare_one, &bare_two]));

        let end = |index| Some(LogEnd { term: 1, index });
        let up_to_nine = Membership { log_end: end(9), ..one.clone() };
        let discarded_at = |index| Membership { discarded: end(index), ..log_only.clone() };
        assert!(is_majority(&[&up_to_nine, &discarded_at(9)]));
        assert!(!is_majority(&[&up_to_nine, &discarded_at(10)]));

        let rebuilt = replica(12, 9, &[1, 2, 3]);
        let after_a_move = replica(2, 10, &[2, 3, 4]);
        let in_an_exchange = Membership { old_voters: vec![1, 2, 3], ..after_a_move.clone() };
        for other in [rebuilt, after_a_move, in_an_exchange] {
            assert!(!is_majority(&[&one, &other]), "{other:?}");
        }
    }

    #[test]
    fn voters_stand_for_a_leader_only_while_they_run_together_and_one_awaits_a_record() {
        for (awaits_record, gap, is_led) in
            [(true, SILENCE / 2, true), (true, SILENCE, false), (false, SILENCE / 2, false)]
        {
            let mut broker = on_an_empty_disk();
            for node in [1, 2] {
                let memberships = vec![replica(node.into(), 9, &[1, 2, 3])];
                let cluster_version = broker.cluster().version;
                let heartbeat =
                    Heartbeat { awaits_record, memberships, cluster_version, ..Heartbeat::default() };
                broker.note_voters(NodeId(node), &heartbeat);
                broker.now += gap;
            }
            assert_eq!(broker.unled_shards().is_empty(), is_led);
        }
    }

    #[test]
    fn a_leader_counts_only_if_a_majority_has_confirmed_it_since_this_start() {
        let (mut broker, now) = (on_an_empty_disk(), Instant::ZERO);
        for (majority_age_millis, is_led) in [(None, false), (Some(500), false), (Some(100), true)] {
            let lead = Some(Lead { majority_age_millis, ..Lead::default() });
            let report = Report { shard: 1, lead, ..Report::default() };
            broker.note_leaders(&[report], now + Duration::from_millis(300));
            assert_eq!(broker.unled_shards().is_empty(), is_led);
        }
    }
}
