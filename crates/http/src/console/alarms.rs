//! Holds back the problems that every restart, handover and split shows for a moment, until they have lasted.
//!
//! A survey asks the nodes at slightly different moments, so it can find a shard between two leaders. Only later
//! surveys can tell that from a shard that has stopped.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_client::diagnosis::{Cause, Diagnosis, Problem, ShardState};
use tokio::time::Instant;

/// The causes that a sound cluster shows too. `Unknown` is that of an election among sound nodes. A node that wakes
/// from a freeze lacks `Witnesses` until it has heard from them.
const PASSING: [Cause; 5] =
    [Cause::Waiting, Cause::Witnesses, Cause::Partition, Cause::CatchingUp, Cause::Unknown];
const LASTING: Duration = Duration::from_secs(3);

/// What a problem is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Shard(u32),
    Nodes(Cause),
}

fn shards_of(problem: &Problem) -> impl Iterator<Item = Subject> {
    problem.shard_ids().iter().copied().map(Subject::Shard)
}

fn causes_of(problem: &Problem) -> impl Iterator<Item = Subject> {
    problem.causes.keys().copied().map(Subject::Nodes)
}

/// Since when every survey has shown a problem of each subject.
#[derive(Default)]
pub struct Alarms(BTreeMap<Subject, Instant>);

impl Alarms {
    /// Takes the problems out of a diagnosis that may yet pass, and shows their stopped shards as unproven. Says
    /// whether that was all of its problems.
    pub fn hold_back(&mut self, diagnosis: &mut Diagnosis, now: Instant) -> bool {
        let Diagnosis { problems, shards } = diagnosis;
        let subjects = problems.iter().flat_map(|problem| shards_of(problem).chain(causes_of(problem)));
        self.0 = subjects.map(|subject| (subject, self.0.get(&subject).copied().unwrap_or(now))).collect();
        let is_new = |subject| now < self.0[&subject] + LASTING;
        let may_pass = |problem: &mut Problem| {
            !problem.causes.is_empty()
                && problem.causes.keys().all(|cause| PASSING.contains(cause))
                && match problem.shards {
                    Some(_) => shards_of(problem).all(is_new),
                    None => causes_of(problem).all(is_new),
                }
        };
        let held: Vec<Problem> = problems.extract_if(.., may_pass).collect();
        for shard in shards.iter_mut().filter(|shard| shard.state.is_stopped()) {
            if held.iter().any(|problem| problem.shard_ids().contains(&shard.id)) {
                shard.state = ShardState::Unproven;
            }
        }
        !held.is_empty() && problems.is_empty()
    }

    /// Whether the last survey has shown a cause that has yet to last.
    pub fn is_new(&self, cause: Cause, now: Instant) -> bool {
        self.0.get(&Subject::Nodes(cause)).is_some_and(|&since| now < since + LASTING)
    }
}

#[cfg(test)]
mod tests {
    use runnel_client::diagnosis::ShardHealth;

    use super::*;

    fn problem(shards: Option<(ShardState, Vec<u32>)>, cause: Cause) -> Problem {
        Problem { shards, causes: [(cause, [1].into())].into(), summary: String::new(), remedies: Vec::new() }
    }

    #[test]
    fn a_cut_is_shown_once_it_has_lasted_and_damage_at_once() {
        let (mut alarms, start) = (Alarms::default(), Instant::now());
        let mut is_shown = |second, cause| {
            let mut diagnosis = Diagnosis { shards: Vec::new(), problems: vec![problem(None, cause)] };
            alarms.hold_back(&mut diagnosis, start + Duration::from_secs(second));
            !diagnosis.problems.is_empty()
        };
        let surveys =
            [(0, Cause::Partition), (1, Cause::Damage), (4, Cause::Partition), (7, Cause::Partition)];
        assert_eq!(surveys.map(|(second, cause)| is_shown(second, cause)), [false, true, false, true]);
    }

    #[test]
    fn a_lack_of_witnesses_is_shown_once_it_has_lasted() {
        let (mut alarms, start) = (Alarms::default(), Instant::now());
        let shown = [0, 1, 3].map(|second| {
            let problems = vec![problem(None, Cause::Witnesses)];
            let (mut diagnosis, now) =
                (Diagnosis { shards: Vec::new(), problems }, start + Duration::from_secs(second));
            alarms.hold_back(&mut diagnosis, now);
            (!diagnosis.problems.is_empty(), !alarms.is_new(Cause::Witnesses, now))
        });
        assert_eq!(shown, [(false, false), (false, false), (true, true)]);
    }

    #[test]
    fn a_shard_between_two_leaders_is_down_only_once_that_has_lasted_or_a_fault_explains_it() {
        let (mut alarms, start) = (Alarms::default(), Instant::now());
        let mut is_down = |second, id, cause| {
            let state = ShardState::Leaderless;
            let shard =
                ShardHealth { id, state, leader: None, serving: vec![], waiting: vec![], is_whole: false };
            let problems = vec![problem(Some((state, vec![id])), cause)];
            let mut diagnosis = Diagnosis { shards: vec![shard], problems };
            let is_checking = alarms.hold_back(&mut diagnosis, start + Duration::from_secs(second));
            let is_down = diagnosis.shards[0].state.is_stopped();
            assert_eq!((is_checking, diagnosis.problems.is_empty()), (!is_down, !is_down));
            is_down
        };
        // A node that has returned is handed one shard after another, for longer than any of them lacks a leader.
        for (second, shard) in (0..6).zip(1..) {
            assert!(!is_down(second, shard, Cause::CatchingUp));
        }
        assert_eq!([6, 8, 9].map(|second| is_down(second, 9, Cause::Unknown)), [false, false, true]);
        assert!(is_down(10, 1, Cause::Down));
    }
}
