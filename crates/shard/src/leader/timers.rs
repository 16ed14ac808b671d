//! All that a leader does at a tick. [`crate::shard`]'s `timers` module has the timers of the rest of the shard.

use std::time::Duration;

use runnel_model::config::{SLOW_HEARTBEAT, TICK};
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use super::{Leader, Leading};
use crate::context::ReadContext;
use crate::state::State;
use crate::timer::{Clocks, Due};

/// A quiet shard appends the time now and then, since the disk is reclaimed by its log's time. The
/// pauses double, so this costs next to nothing and reclaiming is never late by more than the quiet.
const QUIET_PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3_600));

struct Timer {
    /// This is asked in many turns of an idle node, so it must take constant time.
    due: fn(&Leader, &State, ReadContext) -> Due,
    fire: fn(&mut Leading),
}

/// In the order in which they fire. One may make a later one due in the same tick.
const TIMERS: &[Timer] = &[
    Timer { due: |_, _, _| Due::AnyTick, fire: |it| it.propose_topics() },
    Timer {
        due: |leader, _, _| Due::review(leader.rate_limit.is_disk_full()),
        fire: |it| it.propose_disk_full(),
    },
    Timer { due: |leader, _, cx| Due::lazy_if(leader.wants_lease(cx.now)), fire: |it| it.ask_for_lease() },
    Timer { due: |leader, _, _| Due::urgent_if(!leader.deferred.is_empty()), fire: |it| it.take_deferred() },
    Timer {
        due: |leader, _, _| Due::urgent_if(!leader.held_back.is_empty()),
        fire: |it| it.retry_held_back(),
    },
    Timer { due: |leader, _, _| leader.holds.resumptions_due(), fire: |it| it.wake_due() },
    Timer { due: |leader, _, _| leader.follows.due(), fire: |it| it.tick_follows() },
    Timer { due: |leader, _, _| leader.reads.review_due(), fire: |it| it.review_reads() },
    Timer { due: |leader, _, _| leader.holds.reminders.due(), fire: |it| it.tick_abandonments() },
    Timer {
        due: |leader, _, _| Due::review(!leader.holds.loans.is_empty()),
        fire: |it| it.recall_overruns(),
    },
    Timer {
        due: |leader, _, _| leader.departures.deaths_due(),
        fire: |it| it.abandon_loans_of_dead_workers(),
    },
    Timer { due: |leader, _, _| leader.departures.returns_due(), fire: |it| it.acquit_those_heard_again() },
    Timer { due: |leader, _, _| leader.departures.acquittals_due(), fire: |it| it.log_acquittals() },
    Timer {
        due: |leader, _, _| Due::urgent_if(leader.invitations.is_sweeping()),
        fire: |it| it.ask_for_unread(),
    },
    Timer { due: |leader, _, _| leader.pools.due(), fire: |it| it.tick_pools() },
    Timer { due: |leader, _, _| Due::review(leader.recount.is_some()), fire: |it| it.tick_recount() },
    Timer { due: |leader, _, _| leader.restamp_due(), fire: |it| it.tick_restamp() },
    Timer { due: |leader, _, _| leader.death_count_due(), fire: |it| it.count_deaths() },
    Timer { due: |_, _, _| Due::AnyTick, fire: |it| it.review_sessions() },
    Timer {
        due: |leader, state, _| leader.time_entry_due(state),
        fire: |it| it.leader.batches.hurry(it.cx.now),
    },
    Timer { due: Leader::erasure_entry_due, fire: |it| it.leader.batches.hurry(it.cx.now) },
];

impl Leading<'_> {
    /// Fires the timers that are due.
    pub fn tick(&mut self) {
        self.leader.evidence.clock_seen(self.cx.view.clock.is_checked(self.cx.now), self.cx.now);
        if !self.leader.announced {
            return;
        }
        let tick = Clocks { instant: self.cx.now, log_time: self.time() };
        for timer in TIMERS {
            if (timer.due)(self.leader, self.state, self.cx.read()).fires_at(tick) {
                (timer.fire)(self);
            }
        }
    }

    fn review_sessions(&mut self) {
        self.forget_absent_sessions();
        if !self.lacks_headroom() {
            self.leader.bindings.latecomers.clear();
        }
    }
}

impl Leader {
    /// Whether some timer would be late if there were no tick until the heartbeat at `heartbeat_at`.
    pub fn needs_tick_before(&self, heartbeat_at: Instant, state: &State, cx: ReadContext) -> bool {
        let (reached, at) = self.reached;
        let log_time =
            cx.view.clock.latest(heartbeat_at).max(reached + (heartbeat_at - at).as_millis() as u64);
        let heartbeat = Clocks { instant: heartbeat_at, log_time };
        TIMERS.iter().any(|timer| (timer.due)(self, state, cx).needs_tick_before(heartbeat))
    }

    /// Whether the lease should be renewed by a probe, and not only by the next entry or heartbeat.
    fn wants_lease(&self, now: Instant) -> bool {
        // With slow disks, an entry commits only after the lease that it asked for has ended.
        let is_short = |until: Instant| until < now + 2 * TICK;
        let has_slow_entry = self.in_flight.front().is_some_and(|&(_, until)| is_short(until));
        let is_awaited = !self.holds.unleased.is_empty() || self.evidence.awaits_lease();
        has_slow_entry && is_short(self.lease_until) || is_awaited
    }

    fn restamp_due(&self) -> Due {
        match self.restamp.is_some() || !self.unsplit_topics.is_empty() {
            true => Due::EveryTick,
            false => Due::lazy_if(self.last_restamped.is_some()),
        }
    }

    fn death_count_due(&self) -> Due {
        self.deaths.map_or(Due::AnyTick, |(_, at)| Due::AnyTickFrom(at + SLOW_HEARTBEAT))
    }

    /// A node erases what died before a cutoff only once each of its shards has logged a later time.
    fn erasure_entry_due(&self, state: &State, cx: ReadContext) -> Due {
        let cutoff = cx.view.cluster.erasure_cutoff(cx.view.clock.confirmed(cx.now));
        Due::lazy_if(
            self.shard != ShardId::CONTROL && state.summary.time < cutoff && state.pending_entries() == 0,
        )
    }

    /// When to log an entry that holds only the time.
    fn time_entry_due(&self, state: &State) -> Due {
        if state.summary.lives == 0 {
            return Due::Never;
        }
        let quiet = if self.rate_limit.is_disk_full() && !self.has_log_only_voter {
            Duration::ZERO
        } else {
            self.proposed_at.since(self.active_at)
        };
        Due::AnyTickFrom(self.proposed_at + quiet.clamp(QUIET_PAUSES.0, QUIET_PAUSES.1))
    }
}
