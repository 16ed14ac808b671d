//! Who the members of each shard are, going by the changes that are committed in its replicas' logs, and
//! which of those changes each replica would still know of after a power cut.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use raft::eraftpb::MessageType;
use runnel_cluster::peer::RaftMessage;
use runnel_model::command::Membership;
use runnel_model::ids::{ReplicaId, SpaceId};
use runnel_model::storage::Logged;
use runnel_proto::wire::{Cluster, Shard};
use runnel_proto::{NodeId, ShardId};

use super::voters::{Step, Voters, hangs, nodes_of};
use super::{Spaces, notes};
use crate::coverage::Coverage;

#[derive(Default)]
struct Group {
    founders: Voters,
    /// The committed ones, by index.
    changes: BTreeMap<u64, Membership>,
    /// The changes in each copy's log that it does not know to be committed.
    pending: HashMap<(ReplicaId, SpaceId), Vec<(u64, Membership)>>,
    /// How far each replica has durably known its log to be committed.
    knows: HashMap<ReplicaId, u64>,
    /// By term.
    leaders: HashMap<u64, ReplicaId>,
    /// The highest index that a leader has called committed, and the first term in which one did.
    committed: (u64, u64),
    deleted: HashSet<ReplicaId>,
    /// The latest term in which a leader of its parent has proposed to split it off.
    split_term: u64,
}

pub struct Groups(Vec<Group>);

impl Group {
    /// The members at the founding, and after each change.
    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::founding(&self.founders)];
        for (&index, change) in &self.changes {
            steps.push(steps[steps.len() - 1].then(index, change));
        }
        steps
    }

    /// The voters at the founding and after each change of them, with its index.
    fn history(&self) -> Vec<(u64, Voters)> {
        let mut history: Vec<_> = self.steps().iter().map(|step| (step.index, step.voters())).collect();
        history.dedup_by(|later, earlier| later.1 == earlier.1);
        history
    }

    fn learn(&mut self, copy: (ReplicaId, SpaceId), commit: u64) {
        let knows = self.knows.entry(copy.0).or_default();
        *knows = commit.max(*knows);
        let Some(pending) = self.pending.get_mut(&copy) else { return };
        for (index, change) in pending.extract_if(.., |(index, _)| *index <= commit).collect::<Vec<_>>() {
            let first = self.changes.entry(index).or_insert(change.clone());
            assert_eq!(*first, change, "a shard has committed two changes of members at {index}");
            for replica in promoted(&change).iter().filter(|replica| self.deleted.contains(replica)) {
                let is_undone =
                    self.steps().iter().any(|it| it.index > index && !it.voters().contains(replica));
                assert!(is_undone, "a replica was deleted and became a voter: node {}", replica.node());
            }
        }
    }

    /// A move that replaces one node, or only adds or drops some, between two sets of voters that can each
    /// bear the loss of any zone, passes through none that can't. That holds until a voter is removed by itself, as a lost one is.
    fn assert_spread(&self, moved: &Shard, cluster: &Cluster, coverage: &mut Coverage) {
        let begin = Membership::BeginMove(moved.moved_version);
        let Some((&began, _)) = self.changes.iter().find(|(_, change)| **change == begin) else { return };
        let steps: Vec<Step> = self.steps().into_iter().filter(|step| step.index >= began).collect();
        let (from, to) = (nodes_of(&steps[0].voters()), moved.node_ids().collect());
        let (gone, new) = (from.difference(&to).count(), to.difference(&from).count());
        if gone.min(new) > 0 && gone.max(new) > 1 || steps[0].hangs_on_a_zone(cluster) || hangs(&to, cluster)
        {
            return;
        }
        for (before, step) in steps.iter().zip(&steps[1..]) {
            match &self.changes[&step.index] {
                Membership::Remove(id) if before.voters().contains(id) => return,
                Membership::BeginMove(_) => break,
                _ => {}
            }
            assert!(
                !step.hangs_on_a_zone(cluster),
                "a move hung on one zone: {moved:?}\n{}",
                self.describe()
            );
        }
        coverage.reach("moves_audited_for_zones");
    }

    /// The sets of voters that the shard has had since the last that `is_going` was in, and whose every
    /// member has durably known that it is out. Any majority of such a set can elect without it.
    fn without(&self, is_going: impl Fn(&ReplicaId) -> bool) -> Vec<Voters> {
        let history = self.history();
        let first =
            history.iter().rposition(|(_, voters)| voters.iter().any(&is_going)).map_or(0, |at| at + 1);
        let Some(&(out_at, _)) = history.get(first) else { return Vec::new() };
        let knows = |voter: &ReplicaId| self.knows.get(voter).copied().unwrap_or_default() >= out_at;
        history
            .into_iter()
            .skip(first)
            .map(|(_, voters)| voters)
            .filter(|all| all.iter().all(knows))
            .collect()
    }

    fn describe(&self) -> String {
        let known = |voter: &ReplicaId| (voter.node().0, self.knows.get(voter).copied().unwrap_or_default());
        let sets = self.history().into_iter().map(|(at, voters)| (at, voters.iter().map(known).collect()));
        format!(
            "from each index on, the voters' nodes and what they know: {:?}",
            Vec::<(_, Vec<_>)>::from_iter(sets)
        )
    }
}

fn promoted(change: &Membership) -> &[ReplicaId] {
    match change {
        Membership::Promote(replica) => std::slice::from_ref(replica),
        Membership::Exchange { coming, .. } => coming,
        _ => &[],
    }
}

impl Groups {
    pub fn new(founded: &Cluster) -> Groups {
        let group = |shard: &Shard| Group {
            founders: shard.node_ids().map(ReplicaId::founder).collect(),
            ..Group::default()
        };
        Groups(founded.shards.iter().map(group).collect())
    }

    fn of(&mut self, shard: u32) -> &mut Group {
        self.0.resize_with(self.0.len().max(shard as usize + 1), Group::default);
        &mut self.0[shard as usize]
    }

    /// Gives a child the members that its parent had at their split. Any entry that may be that split comes after the same changes.
    fn found_child(&mut self, parent: ShardId, child: ShardId, index: u64) {
        let Group { founders, changes, .. } = self.of(parent.0);
        let (founders, earlier) =
            (founders.clone(), Vec::from_iter(changes.range(..index).map(|(&at, it)| (at, it.clone()))));
        self.of(child.0).founders = founders;
        self.of(child.0).changes.extend(earlier);
    }

    /// Whether the shard has only ever had one voter, as far as that voter durably knows.
    pub fn is_lone(&self, shard: ShardId) -> bool {
        let Some(group) = self.0.get(shard.0 as usize) else { return false };
        group.founders.len() == 1 && group.changes.values().all(|change| promoted(change).is_empty())
    }

    /// Takes what a disk has synced or recovered. `spaces` has learnt from it already.
    pub fn stored(&mut self, spaces: &Spaces, appends: &[Logged]) {
        for append in appends {
            if let Logged::Entry(header, _, data) = append
                && let Some((shard, replica)) = spaces.owner(header.space)
            {
                let (group, copy) = (self.of(shard.0), (replica, header.space));
                let pending = group.pending.entry(copy).or_default();
                pending.retain(|(index, _)| *index < header.index);
                if header.membership {
                    pending.push((header.index, Membership::decode(data).expect("a leader encoded it")));
                }
                group.learn(copy, header.commit);
                if header.membership
                    && let Ok(Membership::Split(split)) = Membership::decode(data)
                    // A node that restarts may recover a split which a later leader has replaced.
                    && header.term >= self.of(split.child.0).split_term
                {
                    self.of(split.child.0).split_term = header.term;
                    self.found_child(shard, split.child, header.index);
                }
            }
            for it in notes::decode(std::slice::from_ref(append)).flat_map(|note| note.replicas) {
                let commit = it.members_changed_at.max(spaces.began_at(SpaceId(it.space)));
                self.of(it.shard).learn((ReplicaId(it.replica), SpaceId(it.space)), commit);
            }
        }
    }

    /// A replica has a checkpoint at this index.
    pub fn saved(&mut self, (shard, replica): (ShardId, ReplicaId), space: SpaceId, index: u64) {
        self.of(shard.0).learn((replica, space), index);
    }

    /// A node has deleted a replica that had no damage.
    pub fn deleted(&mut self, shard: ShardId, replica: ReplicaId, coverage: &mut Coverage) {
        let group = self.of(shard.0);
        let is_safe = !group.without(|voter| *voter == replica).is_empty();
        let whose = format_args!("node {}, shard {shard}", replica.node());
        assert!(is_safe, "a replica was deleted while its shard needed it: {whose}\n{}", group.describe());
        group.deleted.insert(replica);
        coverage.reach("deletions_audited");
    }

    /// A shard may be taken off a node only when it can do without it, and its move ends only when
    /// its voters have been just its nodes.
    pub fn described(&mut self, before: &Cluster, now: &Cluster, coverage: &mut Coverage) {
        for (was, is) in before.shards.iter().filter_map(|was| Some((was, now.shard(ShardId(was.id))?))) {
            let (group, has_ended) = (self.of(is.id), was.is_moving() && !is.is_moving());
            let has_kept_all = was.all_node_ids().all(|node| is.is_on(node));
            if !was.leaving.is_empty() && has_kept_all && was.moved_version != is.moved_version {
                coverage.reach("moves_overtaken");
            }
            if has_ended || was.all_node_ids().any(|node| !is.is_on(node)) {
                let sets = group.without(|voter| !is.is_on(voter.node()));
                let is_done = |voters: &Voters| !has_ended || nodes_of(voters) == is.node_ids().collect();
                assert!(sets.iter().any(is_done), "a move ended too soon: {was:?}\n{}", group.describe());
                // An exchange that only adds has the same voters before its end as after it.
                let is_midway = has_ended && group.steps().last().is_some_and(Step::is_exchanging);
                assert!(!is_midway, "a move ended in an exchange: {was:?}\n{}", group.describe());
                coverage.reach("moves_audited");
            }
            if was.is_moving() && (has_ended || was.moved_version != is.moved_version) {
                group.assert_spread(was, before, coverage);
            }
        }
    }

    /// A shard has one leader in a term, and that one has all that earlier leaders committed.
    pub fn sent(&mut self, message: &RaftMessage) {
        let &RaftMessage { shard, from, term, index, commit, .. } = message;
        let (group, from) = (self.of(shard), ReplicaId(from));
        assert!(
            !group.deleted.contains(&from),
            "a deleted replica is back: node {}, shard {shard}",
            from.node()
        );
        if message.kind != MessageType::MsgAppend as i32 {
            return;
        }
        let first = *group.leaders.entry(term).or_insert(from);
        assert_eq!(first, from, "shard {shard} has two leaders in term {term}");
        let (committed, by) = group.committed;
        let own = (index + 1..).zip(&message.entries).find(|(_, entry)| entry.term == term);
        let overwrites = term > by && own.is_some_and(|(index, _)| index <= committed);
        assert!(!overwrites, "shard {shard} has a leader in term {term} that lacks entry {committed}");
        if commit > committed {
            group.committed = (commit, term);
        }
    }

    /// The nodes of a shard's members, learners included.
    pub fn member_nodes(&self, shard: ShardId) -> Vec<NodeId> {
        let last = self.0[shard.0 as usize].steps().pop().expect("it was founded");
        last.voters().union(&last.learners).map(|member| member.node()).collect()
    }
}
