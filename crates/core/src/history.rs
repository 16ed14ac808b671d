//! How nodes tell that one of them has missed the restore of a backup.
//!
//! A restore forks the cluster's history. Both branches go on to use the same runs, terms and versions for different
//! things, so nothing that a node of one branch says may count in the other. Its records would condemn the restored
//! disks, its description would delete their topics, and its entries would pass for theirs.
//!
//! The witnesses see to it that no disk serves twice in a run of the same number, unless their own disks have gone back
//! with it. So each node names every run in which it serves, all nodes pass these names on, and two names for one run
//! prove a restore. Nodes compare their histories before they make a link, and make none across a fork.
//!
//! A snapshot of a running node forks within a run, which need not have ended in the other branch. But that restore takes a
//! salvage, which makes the snapshot's last mark final. A node that has heard a later one is of the other branch,
//! and so is the snapshot's own disk if it went on in that run.
//!
//! Nobody may remember such a mark, if the snapshot's node was down for good or has been removed. So each empty disk that
//! takes part in a salvage says so. Another disk of its node, with data from before that salvage, is of the other branch.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use runnel_proto::NodeId;

use crate::notes::Witnessed;
use crate::storage::Mark;

/// How many runs a node remembers, of all nodes together. They take about 45 bytes each, in every greeting and checkpoint.
const MAX_RUNS: usize = 512;

/// A run in which a node has served, on a disk that already had replicas.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Run {
    /// The node.
    #[prost(uint32, tag = "1")]
    pub node: u32,
    /// Its disk, whose [id](Run::disk_id) a backup shares.
    #[prost(fixed64, tag = "2")]
    pub disk: u64,
    /// The `run` of its marks.
    #[prost(uint64, tag = "3")]
    pub number: u64,
    /// Random for each start.
    #[prost(fixed64, tag = "4")]
    pub name: u64,
    /// The time of day at which it began to serve. This decides only which side of a fork stops.
    #[prost(uint64, tag = "5")]
    pub began_at: u64,
    /// If a salvage has gone on from this disk, where the disk ended before the run.
    #[prost(message, optional, tag = "6")]
    pub salvaged_from: Option<Mark>,
    /// An operator vouched for the disk before it served.
    #[prost(bool, tag = "7")]
    pub is_vouched_for: bool,
    /// Another node was starting or joining at the same time, as after any backup and any restore.
    #[prost(bool, tag = "8")]
    pub is_cold_start: bool,
    /// The version of a salvage in which the disk took part while it was empty. Such a record is of no real run. Its
    /// number and its name are 0, so it is never a twin.
    #[prost(uint64, tag = "9")]
    pub empty_in_salvage: u64,
}

impl Run {
    /// The id under which a disk's runs are named. It changes when the node is given up and gets new witnesses. The former
    /// ones may not have heard of that, and could let an earlier copy of the disk begin a run whose number has been used.
    pub(crate) fn disk_id(disk: u64, emptied_version: u64) -> u64 {
        disk ^ emptied_version.rotate_left(32)
    }

    /// The number under which a single node names its growth, once since its founding or since a salvage. No real run gets
    /// so high. Its own runs cannot show a restore, since a disk without witnesses may well serve twice in one.
    pub(crate) fn number_of_growth(salvaged_version: u64) -> u64 {
        u64::MAX - salvaged_version
    }

    fn salvage_news(&self) -> (Option<Mark>, u64) {
        (self.salvaged_from, self.empty_in_salvage)
    }

    fn is_numbered_like(&self, other: &Run) -> bool {
        (self.node, self.disk, self.number) == (other.node, other.disk, other.number)
    }

    /// How likely the run is to be the first of a branch, and so to be needed as proof of a fork.
    fn rank(&self) -> (bool, bool) {
        (
            self.salvaged_from.is_some(),
            self.is_vouched_for || self.is_cold_start || self.empty_in_salvage != 0,
        )
    }

    fn age_order(&self) -> (u64, u64) {
        (self.began_at, self.name)
    }
}

/// What a node shows another of its past, before either heeds the other.
#[derive(Clone, PartialEq, prost::Message)]
pub struct History {
    /// The latest runs that it knows of.
    #[prost(message, repeated, tag = "1")]
    pub runs: Vec<Run>,
    /// How far it has heard other nodes' disks get.
    #[prost(message, repeated, tag = "2")]
    pub heard: Vec<Witnessed>,
    /// Its own disk, unless that is empty.
    #[prost(message, optional, tag = "3")]
    pub own_disk: Option<OwnDisk>,
}

/// The disk of the node that shows a [`History`].
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct OwnDisk {
    /// The node.
    #[prost(uint32, tag = "1")]
    pub node: u32,
    /// The random id that the disk got when it was empty.
    #[prost(fixed64, tag = "2")]
    pub disk: u64,
    /// The version of the last salvage that its description has, or 0.
    #[prost(uint64, tag = "3")]
    pub salvaged_version: u64,
    /// Where it ended when the node started.
    #[prost(message, required, tag = "4")]
    pub at_start: Mark,
}

impl History {
    /// The run with which this history has undone `other`, if they have forked and this one was chosen last.
    pub fn run_undoing(&self, other: &History) -> Option<Run> {
        let (own_twin, their_twin) = (self.first_later_twin(other), other.first_later_twin(self));
        let has_twins = own_twin.is_some() || their_twin.is_some();
        if !has_twins && !self.has_salvage_missed_by(other) && !other.has_salvage_missed_by(self) {
            return None;
        }
        // Only the first twin of all is a restore. The undone branch may go on to make later ones.
        let last_choice = |ours: &History, theirs: &History, twin: Option<Run>, rival: Option<Run>| {
            let restore = twin.filter(|twin| rival.is_none_or(|rival| twin.age_order() < rival.age_order()));
            // A source that crashes before it serves names no run for its salvage, and only the empty disks tell of it.
            let stand_in = ours.stand_in_for(theirs).filter(|run| !theirs.knows(run));
            let salvage = ours.salvages_unknown_to(theirs).max_by_key(|run| run.age_order()).or(stand_in);
            let choices = salvage.into_iter().chain(ours.vouches_against(theirs));
            choices.copied().chain(restore).max_by_key(Run::age_order)
        };
        let theirs = last_choice(other, self, their_twin, own_twin);
        let own = last_choice(self, other, own_twin, their_twin);
        own.filter(|own| theirs.is_none_or(|theirs| own.age_order() > theirs.age_order()))
    }

    /// Whether `peer` alone may stop a node of this history, by showing it the `restore` that has undone it.
    ///
    /// One peer may be a single old disk that was vouched for in error, so only a salvage counts. Even that may have been
    /// undone since by a newer backup, if its node has gone on to serve in this history. Only that node can then deny it.
    pub(crate) fn yields_to_one(&self, peer: NodeId, restore: &Run) -> bool {
        let is_rival = |run: &Run| run.node == restore.node && run.age_order() > restore.age_order();
        restore.salvaged_from.is_some() && (peer.0 == restore.node || !self.runs.iter().any(is_rival))
    }

    /// The first of this history's runs whose number `other` had already given to another.
    fn first_later_twin(&self, other: &History) -> Option<Run> {
        let numbered: BTreeMap<_, _> =
            other.runs.iter().map(|it| ((it.node, it.disk, it.number), it)).collect();
        let is_later = |run: &&Run| {
            let twin = numbered.get(&(run.node, run.disk, run.number));
            twin.is_some_and(|twin| twin.name != run.name && twin.age_order() < run.age_order())
        };
        self.runs.iter().filter(is_later).min_by_key(|run| run.age_order()).copied()
    }

    fn salvages_unknown_to<'a>(&'a self, other: &'a History) -> impl Iterator<Item = &'a Run> {
        self.runs.iter().filter(|run| run.salvaged_from.is_some() && !other.knows(run))
    }

    /// The runs in which an operator has preferred this history's copy of a disk to one that has served in `other`.
    /// That is how a backup is restored whose own future had already been undone. A vouch for a machine that has merely
    /// missed a restore is no such choice, since no copy of its disk has served in the other branch.
    fn vouches_against<'a>(&'a self, other: &'a History) -> impl Iterator<Item = &'a Run> {
        let has_forked = |rival: &Run| {
            !self.knows(rival)
                && (rival.salvaged_from.is_some() || self.runs.iter().any(|it| it.is_numbered_like(rival)))
        };
        self.runs.iter().filter(move |run| {
            let is_rival =
                |rival: &Run| (rival.node, rival.disk) == (run.node, run.disk) && has_forked(rival);
            run.is_vouched_for && !other.knows(run) && other.runs.iter().any(is_rival)
        })
    }

    fn knows(&self, run: &Run) -> bool {
        self.runs.iter().any(|it| it.is_numbered_like(run) && it.name == run.name)
    }

    fn has_salvage_missed_by(&self, other: &History) -> bool {
        self.salvages_unknown_to(other).any(|run| {
            run.salvaged_from
                .is_some_and(|end| other.has_heard_beyond(run, end) || other.has_written_beyond(run, end))
        }) || self.stand_in_for(other).is_some()
    }

    /// The record of an empty disk that stood in for `other`'s own, in a salvage that `other` has not heard of.
    fn stand_in_for(&self, other: &History) -> Option<&Run> {
        let OwnDisk { node, disk, salvaged_version, .. } = other.own_disk?;
        self.runs
            .iter()
            .find(|run| run.node == node && run.disk != disk && run.empty_in_salvage > salvaged_version)
    }

    /// Whether this history's own disk is the one of which `run` was salvaged from a snapshot that ended at `end`.
    ///
    /// Only more writes in the snapshot's own run show that. The salvage's source may itself have crashed before it noted
    /// `run`, but its disk then ends at `end` or in a later run.
    fn has_written_beyond(&self, run: &Run, end: Mark) -> bool {
        self.own_disk
            .is_some_and(|own| own.node == run.node && own.at_start.run == end.run && own.at_start > end)
    }

    /// Whether this history, which lacks `run`, has that run's disk going on from `end` in some other way.
    fn has_heard_beyond(&self, run: &Run, end: Mark) -> bool {
        // A node that knows no older run is new. What it has heard may have come after this one.
        self.runs.iter().any(|older| older.age_order() < run.age_order())
            // A run's first mark is heard before the run has a name.
            && self.heard.iter().any(|it| it.node == run.node && it.mark > end && it.mark.run != run.number)
    }
}

/// The runs that a node knows of, each with a serial number that says when it learnt of it. Those from its disk have 0.
#[derive(Default)]
pub(crate) struct Runs {
    known: Vec<(u64, Run)>,
    last_serial: u64,
    /// The last serial number that is in the log.
    noted: u64,
    /// The last that each peer has been sent since its link was made.
    told: BTreeMap<NodeId, u64>,
}

impl Runs {
    pub fn recover(noted: Vec<Run>) -> Runs {
        let mut runs = Runs::default();
        noted.into_iter().for_each(|run| runs.learn(run));
        Runs { known: runs.all().into_iter().map(|run| (0, run)).collect(), ..Runs::default() }
    }

    /// Adds a run, or the news of its salvage. The first name for a run stays.
    pub fn learn(&mut self, run: Run) {
        if let Some(at) = self.known.iter().position(|(_, known)| known.is_numbered_like(&run)) {
            let known = self.known[at].1;
            if known.name != run.name || known.salvage_news() >= run.salvage_news() {
                return;
            }
            self.known.remove(at);
        }
        self.last_serial += 1;
        self.known.push((self.last_serial, run));
        if self.known.len() > MAX_RUNS {
            self.forget_one();
        }
    }

    /// Forgets the oldest run of the node with the most, so that one which keeps crashing pushes out only its own.
    /// Runs that may have begun a branch outlast all others. Salvages go last, because a history that lacks one is taken to
    /// have missed it.
    fn forget_one(&mut self) {
        let mut counts = BTreeMap::<u32, usize>::new();
        for (_, run) in &self.known {
            *counts.entry(run.node).or_default() += 1;
        }
        let worth = |run: &Run| (run.rank(), Reverse(counts[&run.node]), run.age_order());
        let least = (0..self.known.len()).min_by_key(|&at| worth(&self.known[at].1));
        self.known.remove(least.expect("there are many"));
    }

    pub fn all(&self) -> Vec<Run> {
        self.known.iter().map(|&(_, run)| run).collect()
    }

    fn since(&self, serial: u64) -> Vec<Run> {
        let first = self.known.partition_point(|&(learnt, _)| learnt <= serial);
        self.known[first..].iter().map(|&(_, run)| run).collect()
    }

    /// The runs that must go into the log now.
    pub fn take_unnoted(&mut self) -> Vec<Run> {
        let noted = std::mem::replace(&mut self.noted, self.last_serial);
        self.since(noted)
    }

    /// The runs that the next beat to a peer must carry.
    pub fn untold(&self, peer: NodeId) -> Vec<Run> {
        self.since(self.told.get(&peer).copied().unwrap_or(0))
    }

    pub fn mark_told(&mut self, peer: NodeId) {
        self.told.insert(peer, self.last_serial);
    }

    /// Beats to a peer may have been lost, and the greeting of its new link may be older than they were.
    pub fn tell_again(&mut self, peer: NodeId) {
        self.told.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(number: u64, began_at: u64) -> Run {
        Run { node: 1, disk: 7, number, name: began_at, began_at, ..Run::default() }
    }

    fn history(runs: &[Run], (run, writes): (u64, u64)) -> History {
        let heard = vec![Witnessed { node: 1, mark: Mark { run, writes } }];
        History { runs: runs.to_vec(), heard, own_disk: None }
    }

    #[test]
    fn the_later_of_two_runs_with_one_number_undoes_the_other_however_far_either_has_got() {
        let undone = history(&[run(1, 10), run(2, 20), run(3, 30)], (3, 5));
        let restored = [run(1, 10), run(2, 40), run(3, 50), run(4, 60)];
        for length in 2..=4 {
            let restored = history(&restored[..length], (0, 0));
            assert_eq!(restored.run_undoing(&undone), Some(run(2, 40)));
            assert_eq!(undone.run_undoing(&restored), None);
        }
        let old_copy = history(&restored[..1], (0, 0));
        assert_eq!((old_copy.run_undoing(&undone), undone.run_undoing(&old_copy)), (None, None));
    }

    #[test]
    fn a_salvage_undoes_only_what_came_after_its_disk_without_it() {
        let salvage = Run { salvaged_from: Some(Mark { run: 1, writes: 9 }), ..run(2, 40) };
        let salvaged = history(&[run(1, 10), salvage], (0, 0));
        let undoes = |runs: &[Run], heard| salvaged.run_undoing(&history(runs, heard)).is_some();
        assert!(undoes(&[run(1, 10)], (1, 10)) && undoes(&[run(1, 10)], (3, 0)));
        assert!(!undoes(&[run(1, 10)], (1, 9)) && !undoes(&[run(1, 10)], (2, 0)));
        assert!(!undoes(&[run(1, 10), run(2, 40)], (3, 0)) && !undoes(&[run(3, 50)], (3, 0)));
    }

    #[test]
    fn a_salvage_undoes_a_disk_for_which_an_empty_one_stood_in_and_no_other() {
        let salvage = Run { salvaged_from: Some(Mark { run: 1, writes: 9 }), ..run(2, 40) };
        let stand_in = Run { node: 2, disk: 8, empty_in_salvage: 500, ..Run::default() };
        let salvaged = history(&[run(1, 10), salvage, stand_in], (0, 0));
        let undoes = |own_disk| {
            let other = History { own_disk, ..history(&[run(1, 10)], (1, 9)) };
            assert_eq!(other.run_undoing(&salvaged), None);
            salvaged.run_undoing(&other).is_some()
        };
        let disk = |node, disk, salvaged_version| {
            Some(OwnDisk { node, disk, salvaged_version, ..OwnDisk::default() })
        };
        assert!(undoes(disk(2, 9, 0)) && undoes(disk(2, 9, 400)));
        // The stand-in itself, its successor, a survivor that has not heard yet, and an empty disk.
        assert_eq!([disk(2, 8, 0), disk(2, 9, 500), disk(3, 9, 0), None].map(undoes), [false; 4]);
    }

    #[test]
    fn a_salvage_whose_source_crashed_before_it_served_still_undoes_the_old_disks() {
        let stand_in = Run { node: 2, disk: 8, began_at: 40, empty_in_salvage: 500, ..Run::default() };
        let salvaged = history(&[run(1, 10), stand_in, run(3, 50)], (0, 0));
        let own_disk = Some(OwnDisk { node: 2, disk: 9, ..OwnDisk::default() });
        let old = History { own_disk, ..history(&[run(1, 10)], (1, 99)) };
        assert_eq!((salvaged.run_undoing(&old), old.run_undoing(&salvaged)), (Some(stand_in), None));
    }

    #[test]
    fn a_salvage_undoes_the_disk_of_its_snapshot_but_not_a_source_that_crashed_before_it_noted_its_run() {
        let salvage = Run { salvaged_from: Some(Mark { run: 1, writes: 9 }), ..run(2, 40) };
        let salvaged = history(&[run(1, 10), salvage], (2, 5));
        let undoes = |(node, number, writes)| {
            let own_disk =
                OwnDisk { node, disk: 7, salvaged_version: 0, at_start: Mark { run: number, writes } };
            let other = History { own_disk: Some(own_disk), ..history(&[run(1, 10)], (0, 0)) };
            assert_eq!(other.run_undoing(&salvaged), None);
            salvaged.run_undoing(&other).is_some()
        };
        assert!(undoes((1, 1, 10)));
        // The source before its run, in it and after another crash, then an older copy, and another node.
        assert_eq!(
            [(1, 1, 9), (1, 2, 0), (1, 2, 12), (1, 3, 0), (1, 1, 8), (2, 1, 10)].map(undoes),
            [false; 6]
        );
    }

    #[test]
    fn a_later_restore_undoes_a_salvage() {
        let salvage = |run: Run, end| Run { salvaged_from: Some(Mark { run: end, writes: 9 }), ..run };
        let other = Run { node: 2, ..salvage(run(2, 40), 1) };
        let of_other_node = history(&[run(1, 10), other], (3, 0));
        let first = history(&[run(1, 10), salvage(run(2, 30), 1)], (2, 5));
        for (undone, restored) in [
            // A backup, and a snapshot of another node, and a newer snapshot of the same one.
            (history(&[run(2, 20), salvage(run(3, 30), 2)], (3, 0)), history(&[run(2, 40)], (2, 10))),
            (first.clone(), of_other_node),
            (first, history(&[run(1, 10), run(2, 20), salvage(run(3, 40), 2)], (3, 0))),
        ] {
            assert_eq!(restored.run_undoing(&undone).map(|run| run.began_at), Some(40));
            assert_eq!(undone.run_undoing(&restored), None);
        }
    }

    #[test]
    fn a_vouch_for_a_newer_backup_undoes_the_restore_before_it_and_one_for_a_missing_machine_does_not() {
        let salvage = Run { salvaged_from: Some(Mark { run: 1, writes: 9 }), ..run(2, 30) };
        let first = history(&[run(1, 10), salvage], (2, 5));
        let going_on = |last: Run| history(&[run(1, 10), run(2, 20), last], (2, 9));
        let vouched = Run { is_vouched_for: true, ..run(3, 40) };
        assert_eq!(going_on(vouched).run_undoing(&first), Some(vouched));
        assert_eq!(first.run_undoing(&going_on(vouched)), None);
        for no_restore in [run(3, 40), Run { node: 3, disk: 8, ..vouched }] {
            assert_eq!(first.run_undoing(&going_on(no_restore)), Some(salvage));
            assert_eq!(going_on(no_restore).run_undoing(&first), None);
        }
    }

    /// Whether one machine stops the nodes that were restored from a newer backup, without a vouch, after a salvage on
    /// node 1. `restored` is one of them that has served since.
    fn stops_a_newer_backup(machine: u32, restored: u32) -> bool {
        let salvage = Run { salvaged_from: Some(Mark { run: 1, writes: 9 }), ..run(2, 30) };
        let first = history(&[run(1, 10), salvage], (2, 5));
        let newer = history(&[run(1, 10), run(2, 20), Run { node: restored, ..run(3, 40) }], (2, 9));
        first.run_undoing(&newer).is_some_and(|restore| newer.yields_to_one(NodeId(machine), &restore))
    }

    #[test]
    fn one_machine_does_not_stop_a_newer_backup_on_which_the_salvaged_node_has_served_since() {
        assert!(!stops_a_newer_backup(3, 1));
    }

    /// This bug is among the known issues. Journal 1034 shows that it cannot be fixed.
    #[test]
    #[should_panic(expected = "the restored nodes stop")]
    fn the_machine_of_a_salvage_does_not_stop_a_newer_backup_that_it_has_missed() {
        assert!(!stops_a_newer_backup(1, 2), "the restored nodes stop");
    }

    /// Whether a restore is still recognised once both branches have had more starts than a node remembers.
    fn is_recognised_after_many(is_cold_start: bool) -> bool {
        let branch = |since: u64, starts: u64| {
            let later = (3..3 + starts).map(|number| Run { is_cold_start, ..run(number, since + number) });
            let first = Run { is_cold_start: true, ..run(2, since) };
            history(&Runs::recover([first].into_iter().chain(later).collect()).all(), (0, 0))
        };
        let starts = MAX_RUNS as u64;
        branch(10_000, 3 * starts).run_undoing(&branch(10, starts)).is_some()
    }

    #[test]
    fn a_restore_is_recognised_after_any_number_of_rolling_restarts() {
        assert!(is_recognised_after_many(false));
    }

    /// This bug is open, and is among the known issues.
    #[test]
    #[should_panic(expected = "the restore has been forgotten")]
    fn a_restore_is_recognised_after_any_number_of_cold_starts() {
        assert!(is_recognised_after_many(true), "the restore has been forgotten");
    }

    #[test]
    fn a_node_that_keeps_restarting_pushes_out_only_its_own_runs_and_they_are_not_news_again() {
        let other = Run { node: 2, ..run(1, 0) };
        let restarts = (1..=MAX_RUNS as u64).map(|number| run(number, number));
        let mut runs = Runs::recover([other].into_iter().chain(restarts).collect());
        assert!(runs.all().contains(&other));
        runs.learn(run(1, 1));
        assert_eq!((runs.all().len(), runs.take_unnoted()), (MAX_RUNS, vec![]));
    }
}
