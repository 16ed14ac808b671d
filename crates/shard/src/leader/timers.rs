//! All that a leader does at a tick. [`crate::shard`]'s `timers` module has the timers of the rest of the shard.

use std::time::Duration;

use runnel_model::config::TICK;
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use super::Leader;
use super::context::VotersRoom;
use super::context::proposals::Proposals;
use super::context::rate_limit::RateLimit;
use super::context::reads::Reads;
use super::context::term::Term;
use super::context::timer_queue::{Timer, TimerQueue};
use super::leading::{Leading, Parts};
use crate::context::ReadContext;
use crate::state::State;
use crate::timer::{Clocks, Due};

/// A quiet shard appends the time now and then, since the disk is reclaimed by its log's time. The
/// pauses double, so this costs next to nothing and reclaiming is never late by more than the quiet.
const SHORTEST_QUIET_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_QUIET_PAUSE: Duration = Duration::from_secs(3_600);

/// All of a leader, to be asked when its timers are due.
struct Standing<'a> {
    parts: &'a Parts,
    term: &'a Term,
    proposals: &'a Proposals,
    rate_limit: &'a RateLimit,
    reads: &'a Reads,
    voters: &'a VotersRoom,
}

impl Leader {
    /// Whether some timer would be late if there were no tick until the heartbeat at `heartbeat_at`.
    pub fn needs_tick_before(&self, heartbeat_at: Instant, state: &State, cx: ReadContext) -> bool {
        let log_time = self.term.latest_time(&cx.view.clock, heartbeat_at);
        let Leader { parts, term, proposals, rate_limit, reads, voters, .. } = self;
        let standing = Standing { parts, term, proposals, rate_limit, reads, voters };
        let heartbeat = Clocks { instant: heartbeat_at, log_time };
        let is_needed = |due: Due| due.needs_tick_before(heartbeat);
        standing.assert_armed(&self.timers, is_needed, state);
        let next = |after| self.timers.next(after, is_needed);
        std::iter::successors(next(None), |&timer| next(Some(timer)))
            .any(|timer| is_needed(standing.due(timer, state)))
    }
}

impl Standing<'_> {
    fn due(&self, timer: Timer, state: &State) -> Due {
        let Standing { parts, proposals, .. } = self;
        match timer {
            // These follow the node's view, whose changes arm nothing.
            Timer::Topics | Timer::Leaps | Timer::Sessions | Timer::Erasure => Due::AnyTick,
            Timer::DiskFull if self.rate_limit.is_disk_full() => Due::EveryTick,
            Timer::DiskFull => Due::lazy_if(proposals.says_disk_full(&state.summary)),
            Timer::Lease => Due::lazy_if(proposals.oldest_lease_asked().is_some() || self.is_lease_awaited()),
            Timer::DeferredCalls => Due::urgent_if(!parts.deferred.is_empty()),
            Timer::WaitingRoom => Due::urgent_if(!parts.waiting_room.is_empty()),
            Timer::HeldBack => Due::urgent_if(!parts.held_back.is_empty()),
            Timer::Resumptions => parts.holds.resumptions_due(),
            Timer::Follows => parts.follows.due(),
            Timer::Reads => self.reads.review_due(),
            Timer::Abandonments => parts.holds.reminders_due(),
            Timer::Loans => Due::urgent_if(!parts.holds.loans().is_empty()),
            Timer::DeadWorkers if parts.holds.loans().stragglers.has_recent() => Due::urgent_if(true),
            Timer::DeadWorkers => parts.departures.deaths_due(),
            Timer::ReturnedWorkers => parts.departures.returns_due(),
            Timer::Verdicts => parts.verdicts.due(&state.summary),
            Timer::Acquittals => parts.departures.acquittals_due(),
            Timer::UnreadSweep => Due::urgent_if(parts.invitations.is_sweeping()),
            Timer::Pools => parts.pools.due(),
            Timer::Recount => parts.recounts.due(&state.summary),
            Timer::Restamp => parts.restamps.due(),
            Timer::StoredCount => Due::urgent_if(parts.stored_count.is_under_way()),
            Timer::Discounts => parts.discounts.due(),
            Timer::Archiving => parts.archiving.due(),
            Timer::DeathCount => parts.deaths.due(),
            Timer::Handles => parts.binder.due(),
            Timer::TimeEntry => self.time_entry_due(state),
        }
    }

    /// In development builds, and so in the simulator: the queue has every timer whose deadline `has_come`.
    fn assert_armed(&self, queue: &TimerQueue, has_come: impl Fn(Due) -> bool, state: &State) {
        for &timer in Timer::ALL {
            debug_assert!(
                has_come(queue.deadline(timer)) || !has_come(self.due(timer, state)),
                "the timer {timer:?} has work, and has not been armed"
            );
        }
    }

    /// Whether the lease should be renewed by a probe, and not only by the next entry or heartbeat.
    fn wants_lease(&self, now: Instant) -> bool {
        // With slow disks, an entry commits only after the lease that it asked for has ended.
        let is_short = |until: Instant| until < now + 2 * TICK;
        let has_slow_entry = self.proposals.oldest_lease_asked().is_some_and(is_short);

        has_slow_entry && is_short(self.term.lease_until()) || self.is_lease_awaited()
    }

    fn is_lease_awaited(&self) -> bool {
        self.parts.holds.any_awaits_lease() || self.term.evidence.awaits_lease()
    }

    /// When to log an entry that holds only the time.
    fn time_entry_due(&self, state: &State) -> Due {
        if state.summary.lives == 0 {
            return Due::Never;
        }
        let quiet = if self.rate_limit.is_disk_full() && !self.voters.any_is_log_only {
            Duration::ZERO
        } else {
            self.proposals.quiet_before_last()
        };
        Due::AnyTickFrom(
            self.proposals.last_proposed_at() + quiet.clamp(SHORTEST_QUIET_PAUSE, LONGEST_QUIET_PAUSE),
        )
    }
}

impl Leading<'_> {
    /// Fires the timers that are due.
    pub fn tick(&mut self) {
        self.cx.term.evidence.clock_seen(self.cx.view.clock.is_checked(self.cx.now), self.cx.now);
        if !self.cx.term.is_announced() {
            return;
        }
        let tick = Clocks { instant: self.cx.now, log_time: self.cx.time() };
        let has_come = |due: Due| due.fires_at(tick);
        self.standing().assert_armed(self.cx.timers, has_come, self.cx.state);
        let mut last = None;
        while let Some(timer) = self.cx.timers.next(last, has_come) {
            if has_come(self.standing().due(timer, self.cx.state)) {
                self.fire(timer);
            }
            let due = self.standing().due(timer, self.cx.state);
            self.cx.timers.store(timer, due);
            last = Some(timer);
        }
    }

    fn fire(&mut self, timer: Timer) {
        let Leading { parts, cx } = self;
        match timer {
            Timer::Topics => parts.topics.propose_topics(cx),
            Timer::Leaps => parts.leaps.review(cx),
            Timer::Handles => parts.binder.unbind_next(cx),
            Timer::DiskFull => self.propose_disk_full(),
            Timer::Lease => {
                if self.standing().wants_lease(self.cx.now) {
                    self.cx.ask_for_lease();
                }
            }
            Timer::DeferredCalls => self.take_deferred(),
            Timer::WaitingRoom => self.tick_waiting_room(),
            Timer::HeldBack => self.retry_held_back(),
            Timer::Resumptions => parts.holds.wake_due(cx),
            Timer::Follows => parts.follows.tick(cx),
            Timer::Reads => self.review_reads(),
            Timer::Abandonments => parts.holds.tick_abandonments(cx),
            Timer::Loans => self.recall_overruns(),
            Timer::DeadWorkers => self.judge_dead_workers(),
            Timer::ReturnedWorkers => parts.departures.acquit_those_heard_again(&parts.bindings, cx),
            Timer::Verdicts => parts.verdicts.tick(&mut parts.departures, cx),
            Timer::Acquittals => parts.departures.log_acquittals(cx),
            Timer::UnreadSweep => parts.invitations.ask_for_unread(cx),
            Timer::Pools => {
                let (pools, holders) = parts.pools_and_holders();
                pools.tick(holders, cx);
            }
            Timer::Recount => parts.recounts.tick(cx),
            Timer::Restamp => parts.restamps.tick(cx),
            Timer::StoredCount => parts.stored_count.tick(&mut parts.discounts, cx),
            Timer::Discounts => parts.discounts.tick(cx),
            Timer::Archiving => parts.archiving.tick(cx),
            Timer::DeathCount => parts.deaths.update(cx),
            Timer::Sessions => self.review_sessions(),
            Timer::TimeEntry => cx.proposals.hurry(cx.now),
            Timer::Erasure => self.pass_erasure_cutoff(),
        }
    }

    /// A node erases what died before a cutoff only once each of its shards has logged a later time, and has no earlier handle.
    fn pass_erasure_cutoff(&mut self) {
        let cx = &mut self.cx;
        let cutoff = cx.view.cluster.latest_erasure_cutoff(cx.view.clock.confirmed(cx.now));
        if cx.shard != ShardId::CONTROL && cx.state.summary.time < cutoff && cx.state.pending_entries() == 0 {
            cx.proposals.hurry(cx.now);
        }
        self.parts.binder.pass_cutoff(cutoff, cx);
    }

    fn review_sessions(&mut self) {
        if self.parts.bindings.forget_absent(&mut self.cx) {
            self.parts.invitations.retain_sessions(|session| self.cx.state.summary.has_session(session));
        }
        if !self.cx.lacks_headroom() {
            self.parts.latecomers.clear();
        }
    }

    fn standing(&self) -> Standing<'_> {
        let cx = &self.cx;
        Standing {
            parts: self.parts,
            term: cx.term,
            proposals: cx.proposals,
            rate_limit: cx.rate_limit,
            reads: cx.reads,
            voters: cx.voters,
        }
    }
}
