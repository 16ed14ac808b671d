//! A node's part in keeping [identities](runnel_cluster::identity) apart, and the rules for a node that is its cluster's only member.

use runnel_cluster::identity::{ClusterIdentity, Relation, Superseded};
use runnel_model::storage::Mark;
use runnel_proto::{NodeId, ShardId};

use super::Node;

impl Node {
    /// What another node must be shown before it heeds this one.
    pub fn identity(&self) -> ClusterIdentity {
        self.cluster().into()
    }

    /// How far this node has heard another's disk get.
    pub fn heard_of(&self, node: NodeId) -> Mark {
        self.witnessing.others.get(&node).map(|disk_record| disk_record.heard).unwrap_or_default()
    }

    /// Compares another node's identity with this one's. `heard` is its [`Node::heard_of`] this one. Unless that node is a
    /// [`Relation::Peer`], the driver must pass on nothing that it says, and send it nothing but those two.
    pub fn meet(&mut self, node: NodeId, theirs: &ClusterIdentity, heard: Mark) -> Relation {
        let ours = self.identity();
        if ours.replaces(theirs) {
            return Relation::Predecessor;
        }
        let is_same_cluster = theirs.id == ours.id;
        if is_same_cluster && theirs.epoch == ours.epoch {
            return if self.awaits_epoch { Relation::OtherBranch } else { Relation::Peer };
        }
        // A salvage cannot list an epoch that only its lost nodes had heard of. But it has removed those.
        let has_given_up_this_node =
            is_same_cluster && ours.members.contains(&node.0) && !theirs.members.contains(&self.view.node.0);
        if theirs.replaces(&ours) && is_same_cluster && theirs.surviving_disks.contains(&self.disk) {
            self.awaits_epoch = true;
            // A copy of a surviving disk has the same id, and must not wait for an order that its original has had.
            if self.has_replicas() && heard > self.witnessing.mark {
                self.contradict(format!("it is from before a salvage, and node {node} has seen a later one"));
            }
        } else if theirs.replaces(&ours) || has_given_up_this_node {
            self.distrust = Some(theirs.how_it_replaced(&ours));
            self.superseded = Some(Superseded::ReplacedBy(theirs.clone()));
        } else if !is_same_cluster {
            return Relation::Stranger;
        }
        Relation::OtherBranch
    }

    /// The epoch of the nodes with which this one may be linked, if any. When it changes, the driver must close all links.
    pub fn link_epoch(&self) -> Option<u64> {
        (!self.awaits_epoch).then_some(self.cluster().epoch)
    }

    /// Set if the reason for [`Node::distrust`] forbids rebuilding the disk. The driver must then stop the node.
    pub fn superseded(&self) -> Option<&Superseded> {
        self.superseded.as_ref()
    }

    /// Whether the disk has any replica.
    pub fn has_replicas(&self) -> bool {
        self.workers.shards().next().is_some()
    }

    /// Takes another node's proof that this disk is not its node's latest. If the disk has served on an operator's word, and
    /// not on that of its witnesses, only that operator can say which of the two is wanted.
    pub(super) fn contradict(&mut self, why: String) {
        if self.distrust.is_none() {
            let is_chosen = self.witnessing.is_vouched_for()
                || self.is_salvage_source
                || self.cluster().members.len() == 1;
            self.superseded = (self.serves() && is_chosen).then_some(Superseded::Contradicted);
            self.distrust = Some(why);
        }
    }

    /// Whether this disk has no witnesses, and may be from before its cluster grew. It then serves only once a member has
    /// given it some, or an operator has chosen it.
    pub(super) fn awaits_vouch(&self) -> bool {
        self.view.config.waits_when_alone
            && self.cluster().members.len() == 1
            && !self.witnessing.has_begun()
            && !self.is_salvage_source
    }

    /// Whether this disk is that of a single node, by its own control log, whatever description it has heard of.
    pub(super) fn has_admitted_nobody(&self) -> bool {
        self.workers.shard(ShardId::CONTROL).is_some_and(|seat| seat.state.has_admitted_nobody(seat.id()))
    }
}

#[cfg(test)]
mod tests {
    use runnel_cluster::peer::{Heartbeat, Item, Kind};
    use runnel_model::config::Config;
    use runnel_model::storage::Recovered;
    use runnel_model::time::Instant;
    use runnel_proto::wire::{Cluster, Member};

    use super::*;
    use crate::node::Start;

    const DISK: u64 = 7;

    /// Node 1 of a cluster whose control group has committed its first description.
    fn founder(members: usize) -> Node {
        let members = vec![Member { founding_disk: DISK, ..Member::default() }; members];
        let (config, cluster) = (Config::default(), runnel_cluster::control::found(1, members, 1));
        let start =
            Start { config, cluster, node: NodeId(1), disk: DISK, seed: 0, now: Instant::ZERO, boot: None };
        let recovered = Recovered { mark: Mark::default(), spaces: Vec::new(), log: Vec::new() };
        let mut broker = Node::start(start, recovered).unwrap();
        broker.workers.first_mut().shards.touch(ShardId::CONTROL).unwrap().state.summary.cluster =
            Some(broker.cluster().clone());
        broker
    }

    /// Node 2001 shows a description in which it is the only member.
    fn tell_of_removal(broker: &mut Node) {
        let members = vec![Member { id: 2_001, ..Member::default() }];
        let cluster = Cluster { version: 100, last_node: 2_001, members, ..broker.cluster().clone() };
        broker.handle_peer(NodeId(2_001), Item { kind: Some(Kind::Cluster(cluster)) });
    }

    fn tell_of_a_later_disk(broker: &mut Node, node: u32) {
        let heartbeat = Heartbeat { heard: Mark { run: 9, writes: 1 }, ..Heartbeat::default() };
        broker.handle_peer(NodeId(node), Item { kind: Some(Kind::Heartbeat(heartbeat)) });
    }

    #[test]
    fn a_member_with_any_id_proves_a_lone_disk_old() {
        let mut broker = founder(1);
        tell_of_a_later_disk(&mut broker, 2_001);
        assert!(broker.distrust().is_some());
    }

    #[test]
    fn an_old_disk_takes_a_description_from_a_member_with_any_id() {
        let mut broker = founder(3);
        tell_of_removal(&mut broker);
        assert!(broker.is_removed());
    }

    #[test]
    fn a_lone_disk_learns_that_it_has_been_removed() {
        let mut broker = founder(1);
        assert!(broker.has_admitted_nobody());
        tell_of_removal(&mut broker);
        assert!(broker.is_removed());
    }

    #[test]
    fn an_old_disk_is_rebuilt_unless_it_has_served_on_an_operators_word() {
        for (members, has_served, is_vouched_for, stops) in [
            (1, false, false, false),
            (1, true, false, true),
            (3, false, true, false),
            (3, true, false, false),
            (3, true, true, true),
        ] {
            let mut broker = founder(members);
            broker.view.health.serving = has_served;
            if is_vouched_for {
                broker.witnessing.vouch(Instant::ZERO);
            }
            tell_of_a_later_disk(&mut broker, 2);
            assert!(broker.distrust().is_some());
            assert_eq!(broker.superseded(), stops.then_some(&Superseded::Contradicted));
        }
    }

    #[test]
    fn one_restored_node_stops_a_machine_of_any_epoch_and_no_number_of_those_stops_it() {
        for epoch in [0, 5] {
            let (mut old, mut restored) = (founder(5), founder(5));
            old.view.cluster.epoch = epoch;
            restored.view.cluster.id = 2;
            restored.view.cluster.replace([1]);
            for machine in 2..=5 {
                assert_eq!(
                    restored.meet(NodeId(machine), &old.identity(), Mark::default()),
                    Relation::Predecessor
                );
            }
            assert_eq!(restored.distrust(), None);
            assert_eq!(old.meet(NodeId(2), &restored.identity(), Mark::default()), Relation::OtherBranch);
            assert_eq!(old.superseded(), Some(&Superseded::ReplacedBy(restored.identity())));
        }
    }

    #[test]
    fn a_copy_of_a_cluster_stops_nobody() {
        let mut original = founder(3);
        let copy = ClusterIdentity { id: 2, members: vec![2], ..original.identity() };
        assert_eq!(
            (original.meet(NodeId(2), &copy, Mark::default()), original.distrust()),
            (Relation::Stranger, None)
        );
    }

    #[test]
    fn a_survivor_takes_a_new_epoch_from_no_peer_and_heeds_nobody_until_it_has_it() {
        let mut broker = founder(3);
        let old = broker.identity();
        let salvaged = Cluster {
            version: 1 << 40,
            epoch: 5,
            replaced_epochs: vec![0],
            surviving_disks: vec![DISK],
            ..broker.cluster().clone()
        };
        broker.handle_peer(NodeId(2), Item { kind: Some(Kind::Cluster(salvaged.clone())) });
        assert_eq!(broker.link_epoch(), Some(0));

        assert_eq!(broker.meet(NodeId(2), &(&salvaged).into(), Mark::default()), Relation::OtherBranch);
        assert_eq!((broker.link_epoch(), broker.distrust()), (None, None));
        assert_eq!(broker.meet(NodeId(3), &old, Mark::default()), Relation::OtherBranch);
        assert!(broker.status().detail.contains("runnel cluster salvage"));
    }

    #[test]
    fn a_disk_that_a_salvage_did_without_stops_although_its_node_is_still_a_member() {
        let mut broker = founder(3);
        let salvaged = ClusterIdentity {
            epoch: 5,
            replaced_epochs: vec![0],
            surviving_disks: vec![8],
            ..broker.identity()
        };
        broker.meet(NodeId(2), &salvaged, Mark::default());
        assert_eq!(broker.superseded(), Some(&Superseded::ReplacedBy(salvaged)));
    }

    #[test]
    fn of_two_epochs_that_do_not_list_each_other_only_a_node_that_the_other_has_given_up_stops() {
        for (ours, theirs, stops) in [(3, vec![2], true), (3, vec![1, 2], false), (1, vec![2], false)] {
            let mut broker = founder(ours);
            let rival = ClusterIdentity { epoch: 5, members: theirs, ..broker.identity() };
            assert_eq!(broker.meet(NodeId(2), &rival, Mark::default()), Relation::OtherBranch);
            assert_eq!(broker.superseded().is_some(), stops);
        }
    }
}
