//! Whether a shard accepts and delivers messages, judged by what its leader has seen happen.
//!
//! A shard counts as serving only on evidence: it has recently applied an entry and held its lease, and no step of a
//! message's path is stalled. So a failure that nobody foresaw shows as missing evidence, and never as health. Looking
//! for the cause is left to whoever asks, since that takes the word of several nodes.
//!
//! An idle shard has no evidence, and writes nothing to get any unless someone [asks for a probe](Leading::probe).

use std::time::Duration;

use runnel_model::config::STALL;
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_proto::wire::replica_status::Service;

use super::Leader;
use super::context::evidence::is_within;
use super::leading::Leading;
use crate::context::ReadContext;
use crate::state::State;

/// Evidence that is older than this proves nothing.
const EVIDENCE_LIFETIME: Duration = Duration::from_secs(6);
/// A probe renews evidence of this age, so that someone who asks every second never sees it lapse.
const PROBE_AFTER: Duration = Duration::from_secs(4);
/// A committed entry may wait this long for the index before that counts against the disk.
const APPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Calls that have waited this long for room are waiting for more than a handover.
const ROOM_AWAITED: Duration = Duration::from_secs(1);

/// How a replica's log is moving, sampled at each tick so that a message pays nothing for it.
///
/// This outlives a leadership, so that a shard which keeps changing its leader and commits nothing is seen to be stalled.
#[derive(Default)]
pub struct Progress {
    applied_index: u64,
    applied_at: Option<Instant>,
    awaited: Option<Awaited>,
    /// An awaited entry has stalled, and no later one has been applied in time. Progress short of that proves nothing.
    was_late: bool,
    /// Since when every sample has found a committed entry that is not applied.
    behind_commit_since: Option<Instant>,
}

/// An entry that has not been applied.
#[derive(Clone, Copy)]
struct Awaited {
    index: u64,
    since: Instant,
}

impl Progress {
    /// `wanted_index` is the last entry that the replica has, or is about to propose.
    pub fn sample(&mut self, applied_index: u64, wanted_index: u64, now: Instant) {
        if std::mem::replace(&mut self.applied_index, applied_index) != applied_index {
            self.applied_at = Some(now);
            let is_late = |it: Awaited| now >= it.since + STALL || self.was_late && it.index > applied_index;
            self.was_late = self.awaited.is_some_and(is_late);
        }
        // A new leader may have cut the awaited entry from the log.
        let awaited = self.awaited.map(|it| Awaited { index: it.index.min(wanted_index), ..it });
        let is_pending = |awaited: &Awaited| awaited.index > applied_index;
        self.awaited = awaited
            .filter(is_pending)
            .or(Some(Awaited { index: wanted_index, since: now }).filter(is_pending));
    }

    /// Counts the time of a leader's election as its first entry's wait, so that a long one does not end in a status that
    /// has yet to see a stall.
    pub fn await_since(&mut self, index: u64, since: Instant) {
        self.awaited = self.awaited.or(Some(Awaited { index, since }));
    }

    /// Call after [`Progress::sample`].
    pub fn sample_commit(&mut self, committed: u64, now: Instant) {
        let since = self.behind_commit_since.unwrap_or(now);
        self.behind_commit_since = (committed > self.applied_index).then_some(since);
    }

    /// Whether the log has stalled, and the index is to blame. After a long election or a slow commit, an entry has
    /// also waited long, and is for a moment committed but not applied.
    pub fn cannot_apply(&self, applied: u64, committed: u64, now: Instant) -> bool {
        !is_within(self.applied_at, STALL, now)
            && self.behind_commit_since.is_some_and(|since| now >= since + APPLY_TIMEOUT)
            && self.stall(None, applied, committed, now) == Some(Service::NotApplying)
    }

    /// What is stalled, if an entry has waited too long. The sample is of one entry only, and older ones may wait behind
    /// it, so the leader's own record of its proposals counts too.
    pub fn stall(
        &self,
        leader: Option<&Leader>,
        applied: u64,
        committed: u64,
        now: Instant,
    ) -> Option<Service> {
        let sampled_at = self.awaited.filter(|it| it.index > applied).map(|it| it.since);
        let proposed_at = leader.and_then(|leader| leader.first_proposed_after(applied));
        let is_stalled = sampled_at.into_iter().chain(proposed_at).any(|since| now >= since + STALL);
        let is_still_stalled =
            self.was_late && sampled_at.is_some() && is_within(self.applied_at, STALL, now);
        match is_stalled && committed > applied {
            true => Some(Service::NotApplying),
            false => (is_stalled || is_still_stalled).then_some(Service::NotCommitting),
        }
    }

    fn has_applied_within(&self, span: Duration, state: &State, now: Instant) -> bool {
        state.summary.index != self.applied_index || is_within(self.applied_at, span, now)
    }
}

impl Leader {
    /// How the shard is doing, given that its log is not [stalled](Progress::stall).
    pub fn service(&self, progress: &Progress, state: &State, cx: ReadContext) -> Service {
        let (evidence, now) = (&self.term.evidence, cx.now);

        let is_shedding = self.proposals.is_overloaded(state, cx.view) || evidence.has_shed_lately(now);
        let lacks_room =
            self.rate_limit.is_disk_full() || self.rate_limit.has_made_calls_wait(ROOM_AWAITED, now);
        let is_proven = self.is_established()
            && progress.has_applied_within(EVIDENCE_LIFETIME, state, now)
            && evidence.has_held_lease_within(EVIDENCE_LIFETIME, now);
        if let Some(stall) = evidence.stall(now) {
            stall
        } else if cx.local.jobs.is_stalled(now) && self.reads.longest_wait(&cx.local.jobs, now) >= STALL {
            Service::NotReading
        } else if lacks_room || state.summary.disk_full {
            // A leader also stops refusing when the full node dies, so the shortage is over only once the log says so.
            Service::NoRoom
        } else if is_shedding && self.shard != ShardId::CONTROL {
            Service::Shedding
        } else if is_proven {
            Service::Serving
        } else {
            Service::Unproven
        }
    }
}

impl Leading<'_> {
    /// Proposes an empty entry and asks for the lease, unless there is recent evidence of each or some is on its way.
    pub fn probe(&mut self, progress: &Progress) {
        let now = self.cx.now;
        if !self.cx.term.is_announced() || self.cx.rate_limit.is_disk_full() {
            return;
        }
        if !progress.has_applied_within(PROBE_AFTER, self.cx.state, now)
            && self.cx.state.pending_entries() == 0
        {
            self.cx.proposals.hurry(now);
        }
        if !self.cx.term.evidence.has_held_lease_within(PROBE_AFTER, now) {
            self.cx.ask_for_lease();
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::config::TICK;
    use runnel_model::storage::JobId;
    use runnel_model::summary::Summary;
    use runnel_proto::wire::Member;
    use runnel_proto::{NodeId, Position};

    use super::*;
    use crate::context::Fixture;
    use crate::leader::Allowance;
    use crate::leader::context::evidence::SHEDDING_LINGERS;
    use crate::leader::context::reads::Reading;
    use crate::state::HoldId;

    #[test]
    fn the_index_is_not_blamed_for_the_time_that_an_entry_took_to_commit() {
        let (mut progress, mut now) = (Progress::default(), Instant::ZERO);
        let mut cannot_apply_after = |span: Duration, committed| {
            for _ in 0..span.div_duration_f64(TICK) as u32 {
                now += TICK;
                progress.sample(0, 1, now);
                progress.sample_commit(committed, now);
            }
            progress.cannot_apply(0, committed, now)
        };
        assert!(!cannot_apply_after(2 * STALL, 0));
        assert!(!cannot_apply_after(2 * TICK, 1));
        assert!(cannot_apply_after(APPLY_TIMEOUT, 1));
    }

    type Event = fn(&mut Leader);

    /// What a leader reports `after` something has happened to it, although it goes on applying entries.
    fn service(after: Duration, happen: Event) -> Service {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(1), cluster, Instant::ZERO + after);
        let state = State::new(fixture.quotas.new_space(), Summary::default(), 0);
        let mut leader = Leader::new(ShardId(1), 1, 0, Instant::ZERO, Instant::ZERO);
        leader.term.announce();
        leader.term.lift_fence(Instant::ZERO, || true);
        leader.term.evidence.lease_held(Instant::ZERO);
        happen(&mut leader);
        leader.service(
            &Progress { applied_at: Some(Instant::ZERO + after), ..Progress::default() },
            &state,
            fixture.read(),
        )
    }

    #[test]
    fn a_leader_that_commits_is_not_serving_while_a_step_of_delivery_is_stalled() {
        let read = |leader: &mut Leader| {
            leader.reads.insert(JobId(1), Reading::Backlog(HoldId(1), Position::START), false, Instant::ZERO);
        };
        let stalls: [(Event, Service); 3] = [
            (|leader| leader.term.evidence.lease_wanted(Instant::ZERO), Service::NoLease),
            (|leader| leader.term.evidence.clock_seen(false, Instant::ZERO), Service::NoClock),
            (read, Service::NotReading),
        ];
        for (stall, expected) in stalls {
            assert_eq!([STALL / 2, STALL].map(|after| service(after, stall)), [Service::Serving, expected]);
        }
        assert_eq!(service(EVIDENCE_LIFETIME, |_| {}), Service::Unproven);
    }

    #[test]
    fn a_shortage_of_room_is_reported_until_its_end_has_been_committed() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(1), cluster, Instant::ZERO);
        let state =
            State::new(fixture.quotas.new_space(), Summary { disk_full: true, ..Summary::default() }, 0);
        let leader = Leader::new(ShardId(1), 1, 0, Instant::ZERO, Instant::ZERO);
        assert_eq!(leader.service(&Progress::default(), &state, fixture.read()), Service::NoRoom);
    }

    #[test]
    fn a_shard_whose_calls_wait_for_room_is_not_serving_for_long() {
        let wait = |leader: &mut Leader| {
            leader.rate_limit.update(Some(Allowance { common: 0, last: 0 }), Instant::ZERO, |_| true);
            assert!(leader.rate_limit.makes_calls_wait());
        };
        let reports = [ROOM_AWAITED / 2, ROOM_AWAITED].map(|after| service(after, wait));
        assert_eq!(reports, [Service::Serving, Service::NoRoom]);
    }

    #[test]
    fn a_refusal_for_overload_is_reported_for_a_while() {
        let after = |span| service(span, |leader| leader.term.evidence.send_shed(Instant::ZERO));
        assert_eq!(
            [SHEDDING_LINGERS / 2, SHEDDING_LINGERS].map(after),
            [Service::Shedding, Service::Serving]
        );
    }
}
