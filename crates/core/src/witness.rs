//! How a node finds out that its disk has been rolled back, which nothing on the disk can reveal.
//!
//! Other nodes remember how far each disk has got. A node confirms writes only while enough of its
//! witnesses have recorded a recent mark. On starting it asks so many of them that one must know,
//! and until they have answered it takes part in nothing but being a witness itself.
//!
//! A witness may have lost its own disk, and then has nothing against any copy. So a node notes what each has
//! recorded of it, and keeps its mark to itself until it has begun a run. One that then knows less has forgotten,
//! and its answer does not count, unless it is the only such one and all have answered.
//!
//! Witnesses change in two steps. While the description names next ones too, everything needs enough of
//! both. The old are let go once both have recorded that description, and a mark from after the disk took it.
//! So a disk that does not know of the change, even an empty one, is told of it by the old ones, and an
//! old disk that does know is found out by the new.
//!
//! All of this compares marks, so a copy of a disk must never get ahead of a later one without being noticed.
//! Hence a mark stands still until its run has been recorded, and leaps only on a disk without replicas.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;
use smallvec::SmallVec;

use crate::config::{Instant, TICK, UNWITNESSED};
use crate::storage::Mark;

/// A blank disk's runs begin at so many for each version of the description.
const RUNS_PER_VERSION: u64 = 1 << 10;

/// What this node knows of another's disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Testimony {
    pub heard: Mark,
    /// Appended to the log.
    pub noted: Mark,
    pub noted_at: Instant,
    pub recorded: Mark,
}

/// What a witness's answer is worth, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answer {
    Forgetful,
    Sound,
}

pub struct Witnessing {
    /// What this node can say of others.
    pub others: BTreeMap<NodeId, Testimony>,
    /// This node's witnesses and its next ones. Enough of each set are needed.
    sets: [Vec<NodeId>; 2],
    /// The version in which they last changed, and the first mark that implies knowing so.
    sets_since: (u64, Mark),
    /// What each node has recorded of this disk.
    mine: BTreeMap<NodeId, Mark>,
    /// The version of the description that each node has said is on its disk, and that on this one.
    informed: BTreeMap<NodeId, u64>,
    pub durable_version: u64,
    /// What each witness is known to have recorded, in this run or an earlier one.
    pub entrusted: BTreeMap<NodeId, Mark>,
    /// The best answer of each since the start.
    answers: BTreeMap<NodeId, Answer>,
    /// The disk has no replicas, so it has nothing to be wrong about.
    blank: bool,
    at_start: Mark,
    highest_heard: Mark,
    /// What the next batch of the log carries. Its `run` rises when the disk is found trustworthy.
    pub mark: Mark,
    /// Durable marks that too few witnesses have recorded, each with the moment since which it waits.
    unwitnessed: VecDeque<(Mark, Instant)>,
    witnessed: Mark,
}

/// How many must record a mark: one of two, two of three or four. To ask all but one fewer than that is
/// to meet one of them.
fn quorum(witnesses: &[NodeId]) -> usize {
    witnesses.len().div_ceil(2)
}

/// Above every run that began under an earlier description. Witnesses that were chosen while a node was
/// dead know nothing of those.
fn floor(version: u64) -> u64 {
    version.saturating_sub(1) * RUNS_PER_VERSION
}

impl Witnessing {
    pub fn new(at_start: Mark, blank: bool, others: BTreeMap<NodeId, Mark>) -> Witnessing {
        let testimony = |(node, mark)| {
            (node, Testimony { heard: mark, noted: mark, noted_at: Instant::ZERO, recorded: mark })
        };
        Witnessing {
            others: others.into_iter().map(testimony).collect(),
            sets: Default::default(),
            sets_since: Default::default(),
            mine: BTreeMap::new(),
            informed: BTreeMap::new(),
            durable_version: 0,
            entrusted: BTreeMap::new(),
            answers: BTreeMap::new(),
            blank,
            at_start,
            highest_heard: at_start,
            mark: at_start,
            unwitnessed: VecDeque::new(),
            witnessed: Mark::default(),
        }
    }

    /// Takes the witnesses that a description names. It must go into the log in this turn.
    pub fn follow(&mut self, cluster: &Cluster, me: NodeId) {
        self.mine.retain(|&node, _| !cluster.has_removed(node));
        self.informed.retain(|&node, _| !cluster.has_removed(node));
        let Some(member) = cluster.member(me) else { return };
        self.sets =
            [&member.witnesses, &member.next_witnesses].map(|set| set.iter().copied().map(NodeId).collect());
        self.entrusted.retain(|node, _| self.sets.iter().any(|set| set.contains(node)));
        if member.witnesses_version != self.sets_since.0 {
            // Until a run is recorded the mark must stand still, or an old disk could creep up on its witnesses.
            self.mark.writes += u64::from(self.is_established());
            let next_run = Mark { run: self.at_start.run + 1, writes: 0 };
            self.sets_since = (member.witnesses_version, self.mark.max(next_run));
        }
        self.count_records();
    }

    /// The version in which the witnesses last changed, once they have recorded it, and that this disk knows.
    pub fn witnessed_version(&self) -> u64 {
        let (version, since) = self.sets_since;
        let knows = |node: &&NodeId| self.informed.get(node).is_some_and(|known| *known >= version);
        let is_known = self.durable_version >= version && self.is_so_of_enough(knows);
        if is_known && self.is_established() && self.witnessed >= since { version } else { 0 }
    }

    /// Takes a node's word for the description that it has made durable.
    pub fn informed(&mut self, node: NodeId, version: u64) {
        self.informed.insert(node, version);
    }

    /// Some may come twice.
    pub fn witnesses(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.sets.iter().flatten().copied()
    }

    pub fn has_begun(&self) -> bool {
        self.mark.run > self.at_start.run
    }

    #[cfg(test)]
    pub fn witnessed(&self) -> Mark {
        self.witnessed
    }

    /// Where the disk ended at the start.
    pub fn at_start(&self) -> Mark {
        self.at_start
    }

    /// Whether others may be told of a mark. One from before this run would teach a witness that has
    /// forgotten just what it needs in order to pass for one that has not.
    pub fn may_tell(&self, mark: Mark) -> bool {
        mark.run > self.at_start.run
    }

    /// The witnesses whose word is lacking, while more of them must give it.
    pub fn awaited(&self) -> Vec<NodeId> {
        let mut awaited = BTreeSet::new();
        for set in self.sets.iter().filter(|_| !self.has_begun()) {
            let below = |least| set.iter().filter(move |node| self.answers.get(node).copied() < Some(least));
            // That is a loss of power with one bad disk, which needs no operator.
            let is_cold_start = below(Answer::Forgetful).count() == 0 && below(Answer::Sound).count() == 1;
            if below(Answer::Sound).count() >= quorum(set) && !is_cold_start {
                awaited.extend(below(Answer::Sound));
            }
        }
        awaited.into_iter().collect()
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node)
    }

    /// Whether a node's disk is known to have gone back: it has `heard` less of this one than it once had recorded,
    /// or has started with an `unproven` mark below one that it had reached.
    pub fn has_forgotten(&self, node: NodeId, heard: Mark, unproven: Option<Mark>) -> bool {
        let reached = self.others.get(&node).map(|testimony| testimony.heard);
        Some(&heard) < self.entrusted.get(&node) || unproven.is_some() && unproven < reached
    }

    /// Takes the disk as current, and begins a run. Says whether that is new.
    pub fn begin(&mut self, cluster_version: u64) -> bool {
        let is_new = !self.has_begun();
        if is_new {
            let floor = if self.blank { floor(cluster_version) } else { 0 };
            self.mark = Mark { run: self.highest_heard.run.max(floor) + 1, writes: 0 };
        }
        is_new
    }

    /// The disk has got a replica that counts before its witnesses have answered, so it can be wrong.
    pub fn gain_data(&mut self) {
        self.blank &= self.has_begun();
    }

    /// Whether the disk's last run must be recorded before it begins another. Starts that nobody knows of would
    /// add up, and carry a copy of the disk past the writes of a later run.
    pub fn has_unrecorded_run(&self) -> bool {
        let knows = |node: &&NodeId| self.mine.get(node).map_or(0, |mark| mark.run) >= self.at_start.run;
        !self.blank && !self.has_begun() && !self.is_so_of_enough(knows)
    }

    fn is_so_of_enough(&self, is_so: impl Fn(&&NodeId) -> bool) -> bool {
        self.sets.iter().all(|set| set.iter().filter(&is_so).count() >= quorum(set))
    }

    /// The node has been taken for dead, and its disk has no replicas left. Says whether it has begun another
    /// run, as it must if its witnesses may have been replaced in its absence.
    pub fn lose_data(&mut self) -> bool {
        self.blank = true;
        self.outrun(Mark { run: floor(self.sets_since.0), writes: 0 })
    }

    /// Begins another run, above a mark of a former disk that has come to light late. Says whether that was
    /// needed. It is right only for a disk that was blank and has been given nothing since, and any replicas
    /// that it has made must go in the same batch.
    pub fn outrun(&mut self, heard: Mark) -> bool {
        let is_needed = self.blank && self.has_begun() && heard > self.mark;
        if is_needed {
            self.mark = Mark { run: heard.run + 1, writes: 0 };
        }
        is_needed
    }

    /// Whether this run has begun and been recorded.
    pub fn is_established(&self) -> bool {
        self.has_begun() && self.witnessed.run == self.mark.run
    }

    pub fn hear(&mut self, from: NodeId, mark: Mark) {
        let heard = &mut self.others.entry(from).or_default().heard;
        *heard = mark.max(*heard);
    }

    /// Takes what a node says of this one's disk. It is an `answer` if it said so after this start.
    /// Any node's word counts against the disk, whenever it comes.
    pub fn testimony(
        &mut self,
        from: NodeId,
        heard: Mark,
        recorded: Mark,
        answer: Option<Answer>,
    ) -> Result<(), String> {
        let is_of_this_run = self.has_begun() && heard.run == self.mark.run && heard <= self.mark;
        let is_of_a_former_disk = self.blank && (!self.has_begun() || heard.run < self.mark.run);
        if heard > self.at_start && !is_of_this_run && !is_of_a_former_disk {
            let Mark { run, writes } = self.at_start;
            return Err(format!(
                "node {from} saw this node at write {} of run {}, but the disk ends at write {writes} of run {run}",
                heard.writes, heard.run
            ));
        }
        self.highest_heard = self.highest_heard.max(heard);
        self.mine.insert(from, recorded);
        let best = answer.max(self.answers.get(&from).copied());
        self.answers.extend(best.map(|best| (from, best)));
        self.count_records();
        Ok(())
    }

    /// Holds a run's witnesses to what they have recorded, as far as they could learn it again from each other.
    /// Says whether that is of another run than before for any of them.
    pub fn entrust(&mut self) -> bool {
        let mut is_new_run = false;
        for &node in self.sets.iter().flatten().filter(|_| self.mark.run > self.at_start.run) {
            let recorded = |node| self.mine.get(&node).copied().unwrap_or_default();
            let others = self.sets.iter().flatten().copied().filter(|&other| other != node);
            let mark = recorded(node).min(others.map(recorded).max().unwrap_or_default());
            let entrusted = self.entrusted.entry(node).or_default();
            is_new_run |= mark.run > entrusted.run;
            *entrusted = mark.max(*entrusted);
        }
        is_new_run
    }

    /// The disk has made `mark` durable.
    pub fn synced(&mut self, mark: Mark, now: Instant) {
        match self.unwitnessed.back_mut() {
            Some((last, since)) if now < *since + TICK || *last == mark => *last = mark,
            _ => self.unwitnessed.push_back((mark, now)),
        }
        self.count_records();
    }

    fn count_records(&mut self) {
        let recorded_by_enough = |set: &Vec<NodeId>| {
            let mut recorded: SmallVec<[Mark; 4]> =
                set.iter().map(|node| self.mine.get(node).copied().unwrap_or_default()).collect();
            recorded.sort_unstable_by(|a, b| b.cmp(a));
            quorum(set).checked_sub(1).map(|at| recorded[at])
        };
        let enough = self.sets.iter().filter_map(recorded_by_enough).min();
        while let Some((mark, _)) =
            self.unwitnessed.pop_front_if(|(mark, _)| enough.is_none_or(|enough| *mark <= enough))
        {
            self.witnessed = mark;
        }
    }

    /// Whether writes may be confirmed. A rollback that nobody can prove is thus confined to the
    /// writes of [`UNWITNESSED`].
    pub fn is_current(&self, now: Instant) -> bool {
        self.unwitnessed.front().is_none_or(|(_, since)| now < *since + UNWITNESSED)
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Member;

    use super::*;

    #[test]
    fn a_running_node_that_is_taken_for_dead_begins_a_run_above_all_that_its_new_witnesses_have_missed() {
        let mut cluster = crate::control::found(1, vec![Member::default(); 3], 1);
        let mut witnessing = Witnessing::new(Mark { run: 1, writes: 9 }, false, BTreeMap::new());
        witnessing.follow(&cluster, NodeId(1));
        witnessing.begin(cluster.version);

        // A later copy of this disk may have begun any run of versions 1 to 4.
        (cluster.version, cluster.members[0].witnesses_version) = (5, 5);
        witnessing.follow(&cluster, NodeId(1));
        assert!(witnessing.lose_data());
        assert!(witnessing.mark.run > 4 * RUNS_PER_VERSION);
    }
}
