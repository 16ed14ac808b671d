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
//! A node whose witnesses are half down [excuses](crate::excuse) that half, so that it can restart without them.
//!
//! A machine that has missed a restore or a salvage is kept out by its [identity](crate::identity), before any of this applies.
//!
//! All of this compares marks, so a copy of a disk must never get ahead of a later one without being noticed.
//! Hence a mark stands still until its run has been recorded, and leaps only on a disk without replicas.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use runnel_model::config::{TICK, UNWITNESSED};
use runnel_model::storage::Mark;
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

use crate::excuse::{Excuse, Stage};

/// A blank disk's runs begin at so many for each version of the description.
const RUNS_PER_VERSION: u64 = 1 << 10;
/// Status reports a witness as lacking once it has not answered, or not recorded a watermark, for this long.
const LACKING_AFTER: Duration = Duration::from_secs(3);

/// What this node knows of another's disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskRecord {
    pub heard: Mark,
    /// Appended to the log.
    pub noted: Mark,
    pub noted_at: Instant,
    pub recorded: Mark,
}

/// What a process that has served with a disk remembers of it, for the broker that it starts next.
#[derive(Clone, Copy, Debug)]
pub struct Proof {
    mark: Mark,
    /// A copy of the disk may have been granted its excuse. The disk does not tell that from a mere pledge.
    may_be_granted: bool,
}

/// What a witness's answer is worth, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Answer {
    Forgetful,
    Sound,
}

/// When a witness was last known to hear this node, and to be heard by it.
#[derive(Clone, Copy)]
struct Contact {
    /// The moment that its latest answer echoed. Until it has answered, the moment at which this node began to listen.
    at: Instant,
    has_answered: bool,
}

pub struct Witnessing {
    /// What this node can say of others.
    pub others: BTreeMap<NodeId, DiskRecord>,
    /// This node's witnesses and its next ones. Enough of each set are needed.
    sets: [Vec<NodeId>; 2],
    /// The version in which they last changed, and the first mark that implies knowing so.
    sets_since: (u64, Mark),
    /// They changed while the mark had to stand still, so no mark implies knowing of the change yet.
    is_change_unmarked: bool,
    /// What each node has recorded of this disk.
    mine: BTreeMap<NodeId, Mark>,
    /// The version of the description that each node has said is on its disk, and that on this one.
    informed: BTreeMap<NodeId, u64>,
    pub durable_version: u64,
    /// What each witness is known to have recorded, in this run or an earlier one.
    pub entrusted: BTreeMap<NodeId, Mark>,
    /// The best answer of each since the start.
    answers: BTreeMap<NodeId, Answer>,
    contacts: BTreeMap<NodeId, Contact>,
    excuse: Excuse,
    /// The excuse has changed, and must go into the log in this turn.
    pub must_note_excuse: bool,
    /// The first mark of this run whose batch has the excuse's present stage.
    excuse_since: Mark,
    /// The disk has no replicas and no excuse, so it has nothing to be wrong about.
    blank: bool,
    /// An operator has vouched for the disk in this run.
    is_vouched_for: bool,
    /// This process served with the disk before this start, and has seen that it has lost nothing since.
    is_proven: bool,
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

/// Whether the witnesses that `is_among` picks from `set` could record a mark by themselves, under an excuse.
fn can_record(set: &[NodeId], excuse: &Excuse, is_among: impl Fn(NodeId) -> bool) -> bool {
    set.is_empty()
        || set.iter().filter(|&&node| is_among(node)).count() >= quorum(set) && !excuse.covers(set, is_among)
}

/// Whether the witnesses that `is_among` picks from `set` include one of any that could record a mark.
fn meets_every_record(set: &[NodeId], excuse: &Excuse, is_among: impl Fn(NodeId) -> bool) -> bool {
    set.is_empty() || !can_record(set, excuse, |node| !is_among(node))
}

/// Above every run that began under an earlier description. Witnesses that were chosen while a node was
/// dead know nothing of those.
fn floor(version: u64) -> u64 {
    version.saturating_sub(1) * RUNS_PER_VERSION
}

/// Where a blank disk begins, if a former disk is known to have reached `run`. A copy of that disk may have begun one
/// more run that nobody has recorded. The blank disk skips that number, so that its first mark exposes the copy.
fn first_mark_after(run: u64) -> Mark {
    Mark { run: run + 2, writes: 0 }
}

impl Witnessing {
    pub fn new(
        at_start: Mark,
        has_replicas: bool,
        excuse: Excuse,
        others: BTreeMap<NodeId, Mark>,
    ) -> Witnessing {
        let disk_record = |(node, mark)| {
            (node, DiskRecord { heard: mark, noted: mark, noted_at: Instant::ZERO, recorded: mark })
        };
        Witnessing {
            others: others.into_iter().map(disk_record).collect(),
            sets: Default::default(),
            sets_since: Default::default(),
            is_change_unmarked: false,
            mine: BTreeMap::new(),
            informed: BTreeMap::new(),
            durable_version: 0,
            entrusted: BTreeMap::new(),
            answers: BTreeMap::new(),
            contacts: BTreeMap::new(),
            // An excuse can be out of date, just as a replica can.
            blank: !has_replicas && excuse.stage == Stage::None,
            excuse,
            must_note_excuse: false,
            excuse_since: Mark::default(),
            is_vouched_for: false,
            is_proven: false,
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
        self.contacts.retain(|node, _| self.sets.iter().any(|set| set.contains(node)));
        if member.witnesses_version != self.sets_since.0 {
            // Until a run is recorded the mark must stand still, or an old disk could creep up on its witnesses.
            self.mark.writes += u64::from(self.is_established());
            let next_run = Mark { run: self.at_start.run + 1, writes: 0 };
            self.sets_since = (member.witnesses_version, self.mark.max(next_run));
            // A copy of the disk without this description may have the run's first mark too: one that was made since
            // the run began, or one that began the same run before and was never recorded.
            self.is_change_unmarked =
                !self.is_established() && (self.has_begun() || !self.sets[1].is_empty());
        }
        self.count_records();
    }

    /// Advances the mark for a change of witnesses that came while it stood still, once it may move. Says whether it
    /// has. Something must then go into the log in this turn, since an idle node would never sync the new mark.
    pub fn mark_change(&mut self) -> bool {
        let is_due = self.is_change_unmarked && self.is_established();
        if is_due {
            self.mark.writes += 1;
            (self.sets_since.1, self.is_change_unmarked) = (self.mark, false);
        }
        is_due
    }

    /// The version in which the witnesses last changed, once they have recorded it, and that this disk knows.
    pub fn witnessed_version(&self) -> u64 {
        let (version, since) = self.sets_since;
        let knows = |node| self.informed.get(&node).is_some_and(|known| *known >= version);
        let is_known = self.durable_version >= version && self.is_so_of_enough(knows);
        let is_marked = !self.is_change_unmarked && self.witnessed >= since;
        if is_known && self.is_established() && is_marked { version } else { 0 }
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
        let no_excuse = Excuse::default();
        let excuse = if self.excuse.stage == Stage::Granted { &self.excuse } else { &no_excuse };
        for set in self.sets.iter().filter(|_| !self.has_begun() && !self.is_proven) {
            let below = |least| set.iter().filter(move |node| self.answers.get(node).copied() < Some(least));
            // That is a loss of power with one bad disk, which needs no operator.
            let is_cold_start = below(Answer::Forgetful).count() == 0 && below(Answer::Sound).count() == 1;
            let is_sound = |node| self.answers.get(&node) == Some(&Answer::Sound);
            if !meets_every_record(set, excuse, is_sound) && !is_cold_start {
                awaited.extend(below(Answer::Sound));
            }
        }
        awaited.into_iter().collect()
    }

    /// What this process can tell its next broker, if `mark` is durable.
    pub fn proof(&self, mark: Mark) -> Proof {
        Proof { mark, may_be_granted: !matches!(self.excuse.stage, Stage::None | Stage::Pledged(_)) }
    }

    /// The same for a broker that has not served, if it has itself [taken](Witnessing::succeed) a proof.
    pub fn inherited_proof(&self, mark: Mark) -> Option<Proof> {
        self.is_proven.then(|| self.proof(mark.max(self.at_start)))
    }

    /// Takes the process's own memory of the disk's last mark, which stands in for the witnesses' answers.
    pub fn succeed(&mut self, proof: Proof) -> Result<(), String> {
        self.is_proven = self.at_start >= proof.mark;
        if self.is_proven && !proof.may_be_granted && self.excuse.stage == Stage::Interrupted {
            self.drop_excuse();
        }
        if self.is_proven { Ok(()) } else { Err("the log lacks writes that this process had synced".into()) }
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node)
    }

    /// Whether a node's disk is known to have gone back: it has `heard` less of this one than it once had recorded,
    /// or has started with an `unproven` mark below one that it had reached.
    pub fn has_forgotten(&self, node: NodeId, heard: Mark, unproven: Option<Mark>) -> bool {
        let reached = self.others.get(&node).map(|disk_record| disk_record.heard);
        Some(&heard) < self.entrusted.get(&node) || unproven.is_some() && unproven < reached
    }

    /// Takes the disk as current, and begins a run. Says whether that is new.
    pub fn begin(&mut self, cluster_version: u64) -> bool {
        let is_new = !self.has_begun();
        if is_new {
            self.mark = match self.blank {
                true => first_mark_after(self.highest_heard.run.max(floor(cluster_version))),
                false => Mark { run: self.highest_heard.run + 1, writes: 0 },
            };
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
        let knows = |node| self.mine.get(&node).map_or(0, |mark| mark.run) >= self.at_start.run;
        !self.blank && !self.has_begun() && !self.is_so_of_enough(knows)
    }

    fn is_so_of_enough(&self, is_so: impl Fn(NodeId) -> bool) -> bool {
        self.sets.iter().all(|set| can_record(set, &self.excuse, &is_so))
    }

    /// The node has been taken for dead, and its disk has no replicas left. Says whether it has begun another
    /// run, as it must if its witnesses may have been replaced in its absence.
    pub fn lose_data(&mut self) -> bool {
        self.blank = true;
        if !self.is_established() {
            self.drop_excuse();
        }
        self.outrun(Mark { run: floor(self.sets_since.0), writes: 0 })
    }

    /// Begins another run, above a mark of a former disk that has come to light late. Says whether that was
    /// needed. It is right only for a disk that was blank and has been given nothing since, and any replicas
    /// that it has made must go in the same batch.
    pub fn outrun(&mut self, heard: Mark) -> bool {
        let is_needed = self.blank && self.has_begun() && heard > self.mark;
        if is_needed {
            self.mark = first_mark_after(heard.run);
            self.drop_excuse();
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
    pub fn disk_record(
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

    /// Whether this node waits for a record of its start or of the end of its excuse, and one by `witness` would help.
    pub fn awaits_record_by(&self, witness: NodeId) -> bool {
        let is_starting =
            !self.is_established() && self.awaited().is_empty() && (!self.blank || self.has_begun());
        (is_starting || matches!(self.excuse.stage, Stage::Recalled(_)))
            && self.witnesses().any(|node| node == witness)
            && (is_starting || !self.excuse.witnesses.contains(&witness))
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
        while let Some(&(mark, _)) = self.unwitnessed.front()
            && self.are_enough(|node| self.has_recorded(node, mark))
        {
            self.witnessed = mark;
            self.unwitnessed.pop_front();
        }
    }

    fn has_recorded(&self, node: NodeId, mark: Mark) -> bool {
        self.mine.get(&node).copied().unwrap_or_default() >= mark
    }

    /// Whether the records of the witnesses that `is_among` picks are enough for the next mark to count as witnessed.
    fn are_enough(&self, is_among: impl Fn(NodeId) -> bool) -> bool {
        // A blank disk does not know whom its predecessor had excused, so its first mark must reach both halves.
        if self.blank && !self.is_established() && !self.is_vouched_for {
            return self.sets.iter().all(|set| meets_every_record(set, &Excuse::default(), &is_among));
        }
        self.is_so_of_enough(is_among)
    }

    /// A node has answered something that this one sent at `moment`.
    pub fn answered(&mut self, node: NodeId, moment: Instant) {
        if let Some(contact) = self.contacts.get_mut(&node) {
            *contact = Contact { at: contact.at.max(moment), has_answered: true };
        }
    }

    pub fn excuse(&self) -> &Excuse {
        &self.excuse
    }

    /// The witnesses without which this node could start again if it crashed now.
    pub fn dispensable(&self) -> &[NodeId] {
        let is_durable = self.excuse.stage == Stage::Granted && self.witnessed >= self.excuse_since;
        if is_durable { &self.excuse.witnesses } else { &[] }
    }

    /// Whether a copy of this disk may be able to start without asking `node`.
    pub fn has_excused(&self, node: NodeId) -> bool {
        !matches!(self.excuse.stage, Stage::None | Stage::Pledged(_)) && self.excuse.witnesses.contains(&node)
    }

    /// Takes the excuse to its next stage, if that is due. A witness is absent when it has been silent for `patience`.
    pub fn review_excuse(&mut self, now: Instant, patience: Duration) {
        for &node in self.sets.iter().flatten() {
            self.contacts.entry(node).or_insert(Contact { at: now, has_answered: false });
        }
        // Until a run is recorded its mark must stand still.
        if !self.is_established() {
            // A vouch that began the run came before any witness could record it, so too early to show this.
            if self.is_vouched_for && self.is_stranded(now) {
                self.drop_excuse();
            }
            return;
        }
        let is_absent = |node: &NodeId| now >= self.contacts[node].at + patience;
        // A node that is no longer a witness needs no excuse either.
        let is_back = |node| self.contacts.get(node).is_none_or(|it| it.has_answered && !is_absent(node));
        let is_any_back = self.excuse.witnesses.iter().any(is_back);
        // Witnesses that fall silent together become absent a moment apart. A pledge for the first would be granted
        // as they return, and leave the node dependent on the others for nothing.
        let are_enough_present = self.is_so_of_enough(|node| !is_absent(&node));
        let next_mark = Mark { writes: self.mark.writes + 1, ..self.mark };
        self.excuse.stage = match self.excuse.stage {
            Stage::None => {
                let is_half_absent =
                    |set: &&Vec<NodeId>| 2 * set.iter().filter(|it| is_absent(it)).count() == set.len();
                let absent: BTreeSet<NodeId> =
                    self.sets.iter().filter(is_half_absent).flatten().copied().filter(is_absent).collect();
                if absent.is_empty() || !are_enough_present {
                    return;
                }
                self.excuse.witnesses = absent.into_iter().collect();
                Stage::Pledged(next_mark)
            }
            // No disk has been granted this excuse, so nothing relies on the pledge.
            Stage::Pledged(_) if is_any_back || !are_enough_present => return self.drop_excuse(),
            Stage::Pledged(since) if self.witnessed >= since => Stage::Granted,
            Stage::Granted if is_any_back => Stage::Recalled(next_mark),
            Stage::Interrupted => Stage::Recalled(next_mark),
            Stage::Recalled(since) if self.witnessed >= since => return self.drop_excuse(),
            Stage::Pledged(_) | Stage::Granted | Stage::Recalled(_) => return,
        };
        tracing::info!(witnesses = ?self.excuse.witnesses, stage = ?self.excuse.stage, "excusing absent witnesses");
        (self.mark, self.excuse_since, self.must_note_excuse) = (next_mark, next_mark, true);
    }

    fn drop_excuse(&mut self) {
        if std::mem::take(&mut self.excuse).stage != Stage::None {
            tracing::info!("no witness is excused any more");
            self.must_note_excuse = true;
            self.count_records();
        }
    }

    /// Whether a witness answers, and records what it is told.
    fn is_working(&self, node: NodeId, now: Instant) -> bool {
        let is_overdue =
            |&(mark, since): &(Mark, Instant)| now >= since + LACKING_AFTER && !self.has_recorded(node, mark);
        self.contacts.get(&node).is_none_or(|contact| now < contact.at + LACKING_AFTER)
            && !self.unwitnessed.front().is_some_and(is_overdue)
    }

    /// The witnesses that are not working, if this node can confirm no write for lack of them.
    pub fn lacking(&self, now: Instant) -> Vec<NodeId> {
        if self.are_enough(|node| self.is_working(node, now)) {
            return Vec::new();
        }
        let lacking: BTreeSet<NodeId> =
            self.witnesses().filter(|&node| !self.is_working(node, now)).collect();
        lacking.into_iter().collect()
    }

    /// Whether the excused witnesses are back, and the others have failed before the excuse could be recalled.
    pub fn is_stranded(&self, now: Instant) -> bool {
        let has_answered = |node| self.contacts.get(&node).is_some_and(|contact| contact.has_answered);
        let is_there = |node| has_answered(node) && self.is_working(node, now);
        self.sets.iter().any(|set| !set.is_empty() && self.excuse.covers(set, is_there))
    }

    pub fn is_vouched_for(&self) -> bool {
        self.is_vouched_for
    }

    /// Takes an operator's word that this disk is the node's latest, and that no copy of it will be started.
    pub fn vouch(&mut self, now: Instant) {
        if self.is_stranded(now) {
            self.drop_excuse();
        }
        self.is_vouched_for = true;
        self.count_records();
    }

    /// Whether a write that is synced `now` may be confirmed. A rollback that nobody can prove is thus confined to the
    /// writes of [`UNWITNESSED`].
    pub fn is_current(&self, now: Instant) -> bool {
        self.unwitnessed.front().is_none_or(|(_, since)| now < *since + UNWITNESSED)
    }

    /// Until when [`Witnessing::is_current`] is sure to hold, whatever is synced from `now` on.
    pub fn current_until(&self, now: Instant) -> Instant {
        self.unwitnessed.front().map_or(now, |&(_, since)| since) + UNWITNESSED
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Member;

    use super::*;

    #[test]
    fn a_process_that_remembers_its_last_mark_needs_no_answers_unless_the_log_ends_earlier() {
        let cluster = crate::control::found(1, vec![Member::default(); 3], 1);
        for (writes, is_current) in [(8, true), (9, true), (10, false)] {
            let mut witnessing =
                Witnessing::new(Mark { run: 1, writes: 9 }, true, Excuse::default(), BTreeMap::new());
            witnessing.follow(&cluster, NodeId(1));
            assert_eq!(witnessing.succeed(witnessing.proof(Mark { run: 1, writes })).is_ok(), is_current);
            assert_eq!(witnessing.awaited().is_empty(), is_current);
        }
    }

    #[test]
    fn a_process_that_knows_that_its_pledge_was_never_granted_is_not_bound_by_it() {
        let mark = Mark { run: 1, writes: 9 };
        for (stage, is_bound) in [(Stage::Pledged(mark), false), (Stage::Recalled(mark), true)] {
            let excuse = Excuse { witnesses: vec![NodeId(2)], stage };
            let mut next = Witnessing::new(mark, true, Excuse::from_note(excuse.to_note()), BTreeMap::new());
            next.succeed(Witnessing::new(mark, true, excuse, BTreeMap::new()).proof(mark)).unwrap();
            assert_eq!(next.has_excused(NodeId(2)), is_bound);
        }
    }

    #[test]
    fn a_witness_is_dispensable_only_once_its_excuse_is_granted_on_the_disk() {
        let cluster = crate::control::found(1, vec![Member::default(); 3], 1);
        let mut witnessing =
            Witnessing::new(Mark { run: 1, writes: 9 }, true, Excuse::default(), BTreeMap::new());
        witnessing.follow(&cluster, NodeId(1));
        witnessing.begin(cluster.version);
        let record = |witnessing: &mut Witnessing| {
            let mark = witnessing.mark;
            witnessing.synced(mark, Instant::ZERO);
            witnessing.disk_record(NodeId(2), mark, mark, Some(Answer::Sound)).unwrap();
        };
        record(&mut witnessing);
        let patience = Duration::from_secs(7);
        let later = Instant::ZERO + patience;
        witnessing.review_excuse(Instant::ZERO, patience);
        witnessing.answered(NodeId(2), later);

        witnessing.review_excuse(later, patience);
        record(&mut witnessing);
        assert!(
            matches!(witnessing.excuse().stage, Stage::Pledged(_)) && witnessing.dispensable().is_empty()
        );
        witnessing.review_excuse(later, patience);
        assert!(witnessing.excuse().stage == Stage::Granted && witnessing.dispensable().is_empty());
        record(&mut witnessing);
        assert_eq!(witnessing.dispensable(), [NodeId(3)]);
    }

    #[test]
    fn a_running_node_that_is_taken_for_dead_begins_a_run_above_all_that_its_new_witnesses_have_missed() {
        let mut cluster = crate::control::found(1, vec![Member::default(); 3], 1);
        let mut witnessing =
            Witnessing::new(Mark { run: 1, writes: 9 }, true, Excuse::default(), BTreeMap::new());
        witnessing.follow(&cluster, NodeId(1));
        witnessing.begin(cluster.version);

        // A later copy of this disk may have begun any run of versions 1 to 4.
        (cluster.version, cluster.members[0].witnesses_version) = (5, 5);
        witnessing.follow(&cluster, NodeId(1));
        assert!(witnessing.lose_data());
        assert!(witnessing.mark.run > 4 * RUNS_PER_VERSION);
    }

    #[test]
    fn a_change_that_comes_just_after_a_run_has_begun_waits_for_a_later_mark() {
        let mut cluster = crate::control::found(1, vec![Member::default(); 3], 1);
        let mut witnessing =
            Witnessing::new(Mark { run: 1, writes: 9 }, true, Excuse::default(), BTreeMap::new());
        witnessing.follow(&cluster, NodeId(1));
        witnessing.begin(cluster.version);
        let first = witnessing.mark;
        witnessing.synced(first, Instant::ZERO);

        (cluster.version, cluster.members[0].witnesses_version) = (5, 5);
        witnessing.follow(&cluster, NodeId(1));
        witnessing.durable_version = 5;
        for witness in [NodeId(2), NodeId(3)] {
            witnessing.informed(witness, 5);
            witnessing.disk_record(witness, first, first, Some(Answer::Sound)).unwrap();
        }
        assert_eq!(witnessing.witnessed_version(), 0, "no mark from after the change has been recorded");

        assert!(witnessing.mark_change() && !witnessing.mark_change());
        let second = witnessing.mark;
        witnessing.synced(second, Instant::ZERO);
        assert_eq!(witnessing.witnessed_version(), 0, "the later mark has not been recorded");
        witnessing.disk_record(NodeId(2), second, second, None).unwrap();
        assert_eq!(witnessing.witnessed_version(), 5);
    }
}
