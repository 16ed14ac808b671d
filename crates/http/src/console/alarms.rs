//! Holds back the problems that every restart and split shows for a moment, until they have lasted.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_client::diagnosis::{Cause, Problem};
use tokio::time::Instant;

const PASSING: [Cause; 3] = [Cause::Waiting, Cause::Partition, Cause::CatchingUp];
const LASTING: Duration = Duration::from_secs(3);

/// Since when every survey has shown each cause.
#[derive(Default)]
pub struct Alarms(BTreeMap<Cause, Instant>);

impl Alarms {
    /// Takes the problems out of a survey's that may yet pass. Says whether that was all of them.
    pub fn hold_back(&mut self, problems: &mut Vec<Problem>, now: Instant) -> bool {
        let causes = problems.iter().flat_map(|problem| problem.causes.keys());
        self.0 = causes.map(|cause| (*cause, self.0.get(cause).copied().unwrap_or(now))).collect();
        let may_pass = |cause| PASSING.contains(&cause) && now < self.0[&cause] + LASTING;
        let had_any = !problems.is_empty();
        problems.retain(|problem| problem.causes.is_empty() || !problem.causes.keys().copied().all(may_pass));
        had_any && problems.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_is_shown_once_it_has_lasted_and_damage_at_once() {
        let (mut alarms, start) = (Alarms::default(), Instant::now());
        let mut is_shown = |second, cause| {
            let causes = [(cause, [1].into())].into();
            let mut problems =
                vec![Problem { shards: None, causes, summary: String::new(), remedies: Vec::new() }];
            alarms.hold_back(&mut problems, start + Duration::from_secs(second));
            !problems.is_empty()
        };
        let surveys =
            [(0, Cause::Partition), (1, Cause::Damage), (4, Cause::Partition), (7, Cause::Partition)];
        assert_eq!(surveys.map(|(second, cause)| is_shown(second, cause)), [false, true, false, true]);
    }
}
