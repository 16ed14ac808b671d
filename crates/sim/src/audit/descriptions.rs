//! What each description of the cluster must be, given the one before it.

use foldhash::HashMap;
use runnel_cluster::control::REPLICAS;
use runnel_model::storage::Logged;
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Member};

use super::notes;
use crate::coverage::Coverage;

#[derive(Default)]
pub struct Descriptions {
    /// Those that nodes have written down, by version.
    noted: HashMap<u64, Cluster>,
    /// By node, each list of witnesses that it has had, with a version from which it no longer had it.
    former_witnesses: HashMap<NodeId, Vec<(Vec<u32>, u64)>>,
    /// By node, the last version in which it was given up, or the highest number while it still is.
    given_up: HashMap<NodeId, u64>,
    /// It has been at rest with three replicas of every shard, and two witnesses for every node.
    pub is_replicated: bool,
}

fn is_replicated(cluster: &Cluster) -> bool {
    let needs_none = |member: &Member| cluster.shards_on(NodeId(member.id)).next().is_none();
    cluster.shards.iter().all(|shard| shard.nodes.len() >= REPLICAS)
        && cluster.members.iter().all(|member| member.witnesses.len() >= REPLICAS - 1 || needs_none(member))
}

/// A member's lists of witnesses: one, or two while it is changing them.
pub fn witness_lists(member: &Member) -> impl Iterator<Item = &Vec<u32>> {
    std::iter::once(&member.witnesses).chain(Some(&member.next_witnesses).filter(|next| !next.is_empty()))
}

impl Descriptions {
    pub fn new(founded: &Cluster) -> Descriptions {
        Descriptions { is_replicated: is_replicated(founded), ..Descriptions::default() }
    }

    /// Gives the descriptions among the appends. One that a difference leads to must equal every other of its version.
    pub fn synced(&mut self, appends: &[Logged]) -> Vec<Cluster> {
        let described = notes::decode(appends).filter_map(|mut note| {
            let mut cluster = note.cluster_diff.as_ref().map(|diff| self.noted[&diff.base_version].clone());
            note.update_description(&mut cluster);
            cluster.inspect(|cluster| self.assert_unique(cluster))
        });
        described.collect()
    }

    fn assert_unique(&mut self, cluster: &Cluster) {
        let first = self.noted.entry(cluster.version).or_insert_with(|| cluster.clone());
        assert_eq!(first, cluster, "there are two descriptions of version {}", cluster.version);
    }

    /// Some versions between the two may have gone unseen.
    pub fn follows(&mut self, before: &Cluster, now: &Cluster, coverage: &mut Coverage) {
        let all_differ = |ids: &[u32]| (0..ids.len()).all(|at| !ids[..at].contains(&ids[at]));
        let are_members = |ids: &[u32]| ids.iter().all(|&id| now.member(NodeId(id)).is_some());
        for shard in &now.shards {
            let all = [&shard.nodes[..], &shard.leaving].concat();
            assert!(all_differ(&all) && are_members(&all), "a shard is misplaced: {shard:?}");
            let is_enough = shard.leaving.is_empty() || shard.nodes.len() >= REPLICAS;
            assert!(is_enough, "a shard that is short of replicas gives one up: {shard:?}");
        }
        for (at, member) in now.members.iter().enumerate() {
            let id = NodeId(member.id);
            assert!(!before.has_removed(id) && id.0 <= now.last_node, "an id is used twice: {member:?}");
            let is_shared = now.members[..at].iter().any(|other| other.address == member.address);
            assert!(!is_shared, "two members have one address: {member:?}");
            for list in witness_lists(member) {
                let is_sound = all_differ(list) && are_members(list) && !list.contains(&id.0);
                assert!(is_sound, "a node has the wrong witnesses: {member:?}");
            }
        }
        for was in &before.members {
            let (id, is) = (NodeId(was.id), now.member(NodeId(was.id)));
            for list in witness_lists(was) {
                if !is.is_some_and(|is| witness_lists(is).any(|kept| kept == list)) {
                    self.former_witnesses.entry(id).or_default().push((list.clone(), now.version));
                }
            }
        }
        let is_given_up = |&id: &NodeId| {
            now.member(id).is_none_or(|member| member.dead && now.shards_on(id).next().is_none())
        };
        self.given_up
            .values_mut()
            .filter(|until| **until == u64::MAX)
            .for_each(|until| *until = now.version - 1);
        self.given_up.extend((1..=now.last_node).map(NodeId).filter(is_given_up).map(|id| (id, u64::MAX)));
        if now.members.iter().all(|member| member.founding_disk == 0) {
            coverage.reach("descriptions_without_founders");
        }
        assert!(is_replicated(now) || !self.is_replicated, "the cluster can no longer lose a disk: {now:?}");
        let is_witnessed = now.members.iter().all(|member| member.witnesses.len() >= REPLICAS - 1);
        self.is_replicated |= is_replicated(now) && is_witnessed && now.is_at_rest();
    }

    /// Whether, at or after a version, a node was removed or was dead and had no shards.
    pub fn was_given_up(&self, node: NodeId, version: u64) -> bool {
        self.given_up.get(&node).is_some_and(|until| *until >= version)
    }

    /// The lists of witnesses that a node has had at or after a version, and no longer has.
    pub fn former_witnesses(&self, node: NodeId, version: u64) -> impl Iterator<Item = &Vec<u32>> {
        let lists = self.former_witnesses.get(&node).into_iter().flatten();
        lists.filter(move |(_, until)| *until > version).map(|(list, _)| list)
    }
}
