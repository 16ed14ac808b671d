//! When a node with an empty disk may begin its first run.
//!
//! That run condemns every former disk of the node. But the folder may be empty only because its volume was not mounted,
//! and a shard that has no majority may need the former disk. So the node waits until each of its shards has a leader
//! that can rebuild it. Its empty replicas would have had no votes anyway. It is a witness meanwhile, but its records
//! confirm no writes, since the former disk would return without them.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_proto::ShardId;

use super::Broker;
use crate::config::Instant;
use crate::history::Run;
use crate::peer::Report;
use crate::storage::Mark;

/// What a node with an empty disk has heard of its shards.
pub struct FirstRun {
    started_at: Instant,
    /// The shards that have had a leader, with a majority of other nodes, since this start.
    pub(super) led: BTreeSet<ShardId>,
}

impl FirstRun {
    pub fn new(now: Instant) -> FirstRun {
        FirstRun { started_at: now, led: BTreeSet::new() }
    }
}

impl Broker {
    fn awaits_first_run(&self) -> bool {
        self.witnessing.mark == Mark::default() && self.replicas.iter().next().is_none()
    }

    /// Notes which shards a peer leads, going by a beat that it sent after the moment `since` of this start.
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

    /// Whether the node's former disk may yet take this one's place. One that has missed a salvage would be refused.
    pub(super) fn is_provisional(&self) -> bool {
        let is_own_salvage = |run: &Run| run.disk == self.disk && run.empty_in_salvage != 0;
        self.awaits_first_run() && !self.runs.all().iter().any(is_own_salvage)
    }

    /// The shards for whose sake an empty disk does not begin a run. The control group holds no messages, so it is not one.
    pub(super) fn unled_shards(&self) -> Vec<ShardId> {
        if !self.awaits_first_run() {
            return Vec::new();
        }
        let placed = self.host.cluster.shards_on(self.host.node).map(|shard| ShardId(shard.id));
        placed.filter(|shard| *shard != ShardId::CONTROL && !self.first_run.led.contains(shard)).collect()
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::NodeId;
    use runnel_proto::wire::Member;

    use super::*;
    use crate::broker::Start;
    use crate::config::Config;
    use crate::peer::Lead;
    use crate::storage::Recovered;

    #[test]
    fn a_leader_counts_only_if_a_majority_has_confirmed_it_since_this_start() {
        let cluster = crate::control::found(1, vec![Member::default(); 3], 1);
        let (config, node, now) = (Config::default(), NodeId(3), Instant::ZERO);
        let start = Start { config, cluster, node, disk: 7, seed: 0, now, boot: None };
        let recovered = Recovered { mark: Mark::default(), spaces: Vec::new(), log: Vec::new() };
        let mut broker = Broker::start(start, recovered).unwrap();
        for (majority_age_millis, is_led) in [(None, false), (Some(500), false), (Some(100), true)] {
            let lead = Some(Lead { majority_age_millis, ..Lead::default() });
            let report = Report { shard: 1, lead, ..Report::default() };
            broker.note_leaders(&[report], now + Duration::from_millis(300));
            assert_eq!(broker.unled_shards().is_empty(), is_led);
        }
    }
}
