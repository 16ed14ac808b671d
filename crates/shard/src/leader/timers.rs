//! All that a leader does at a tick. [`crate::shard`]'s `timers` module has the timers of the rest of the shard.

use std::time::Duration;

use runnel_model::config::TICK;
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use super::Leader;
use super::context::VotersRoom;
use super::leading::{Leading, Parts};
use super::proposals::Proposals;
use super::rate_limit::RateLimit;
use super::reads::Reads;
use super::term::Term;
use crate::context::ReadContext;
use crate::state::State;
use crate::timer::{Clocks, Due};

/// A quiet shard appends the time now and then, since the disk is reclaimed by its log's time. The
/// pauses double, so this costs next to nothing and reclaiming is never late by more than the quiet.
const QUIET_PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(3_600));

/// All of a leader, to be read.
struct Standing<'a> {
    parts: &'a Parts,
    term: &'a Term,
    proposals: &'a Proposals,
    rate_limit: &'a RateLimit,
    reads: &'a Reads,
    voters: &'a VotersRoom,
}

struct Timer {
    /// This is asked in many turns of an idle node, so it must take constant time.
    due: fn(&Standing, &State, ReadContext) -> Due,
    fire: fn(&mut Leading),
}

/// In the order in which they fire. One may make a later one due in the same tick.
const TIMERS: &[Timer] = &[
    Timer { due: |_, _, _| Due::AnyTick, fire: |it| it.parts.topics.propose_topics(&mut it.cx) },
    Timer {
        due: |leader, _, _| Due::review(leader.rate_limit.is_disk_full()),
        fire: |it| it.propose_disk_full(),
    },
    Timer { due: |leader, _, cx| Due::lazy_if(leader.wants_lease(cx.now)), fire: |it| it.cx.ask_for_lease() },
    Timer {
        due: |leader, _, _| Due::urgent_if(!leader.parts.deferred.is_empty()),
        fire: |it| it.take_deferred(),
    },
    Timer {
        due: |leader, _, _| Due::urgent_if(!leader.parts.held_back.is_empty()),
        fire: |it| it.retry_held_back(),
    },
    Timer {
        due: |leader, _, _| leader.parts.holds.resumptions_due(),
        fire: |it| it.parts.holds.wake_due(&mut it.cx),
    },
    Timer { due: |leader, _, _| leader.parts.follows.due(), fire: |it| it.parts.follows.tick(&mut it.cx) },
    Timer { due: |leader, _, _| leader.reads.review_due(), fire: |it| it.review_reads() },
    Timer {
        due: |leader, _, _| leader.parts.holds.reminders_due(),
        fire: |it| it.parts.holds.tick_abandonments(&mut it.cx),
    },
    Timer {
        due: |leader, _, _| Due::review(!leader.parts.holds.loans().is_empty()),
        fire: |it| it.recall_overruns(),
    },
    Timer {
        due: |leader, _, _| leader.parts.departures.deaths_due(),
        fire: |it| it.parts.departures.abandon_loans_of_dead_workers(&mut it.cx),
    },
    Timer {
        due: |leader, _, _| leader.parts.departures.returns_due(),
        fire: |it| it.parts.departures.acquit_those_heard_again(&it.parts.bindings, &mut it.cx),
    },
    Timer {
        due: |leader, _, _| leader.parts.departures.acquittals_due(),
        fire: |it| it.parts.departures.log_acquittals(&mut it.cx),
    },
    Timer {
        due: |leader, _, _| Due::urgent_if(leader.parts.invitations.is_sweeping()),
        fire: |it| it.parts.invitations.ask_for_unread(&mut it.cx),
    },
    Timer {
        due: |leader, _, _| leader.parts.pools.due(),
        fire: |it| {
            let (pools, holders) = it.parts.pools_and_holders();
            pools.tick(holders, &mut it.cx)
        },
    },
    Timer { due: |leader, _, _| leader.parts.recounts.due(), fire: |it| it.parts.recounts.tick(&mut it.cx) },
    Timer { due: |leader, _, _| leader.parts.restamps.due(), fire: |it| it.parts.restamps.tick(&mut it.cx) },
    Timer { due: |leader, _, _| leader.parts.deaths.due(), fire: |it| it.count_deaths() },
    Timer { due: |_, _, _| Due::AnyTick, fire: |it| it.review_sessions() },
    Timer {
        due: |leader, state, _| leader.time_entry_due(state),
        fire: |it| it.cx.proposals.hurry(it.cx.now),
    },
    Timer { due: |_, _, _| Due::AnyTick, fire: |it| it.pass_erasure_cutoff() },
];

impl Leader {
    /// Whether some timer would be late if there were no tick until the heartbeat at `heartbeat_at`.
    pub fn needs_tick_before(&self, heartbeat_at: Instant, state: &State, cx: ReadContext) -> bool {
        let log_time = self.term.latest_time(&cx.view.clock, heartbeat_at);
        let Leader { parts, term, proposals, rate_limit, reads, voters, .. } = self;
        let standing = Standing { parts, term, proposals, rate_limit, reads, voters };
        let heartbeat = Clocks { instant: heartbeat_at, log_time };
        TIMERS.iter().any(|timer| (timer.due)(&standing, state, cx).needs_tick_before(heartbeat))
    }
}

impl Standing<'_> {
    /// Whether the lease should be renewed by a probe, and not only by the next entry or heartbeat.
    fn wants_lease(&self, now: Instant) -> bool {
        // With slow disks, an entry commits only after the lease that it asked for has ended.
        let is_short = |until: Instant| until < now + 2 * TICK;
        let has_slow_entry = self.proposals.oldest_lease_asked().is_some_and(is_short);
        let is_awaited = self.parts.holds.any_awaits_lease() || self.term.evidence.awaits_lease();
        has_slow_entry && is_short(self.term.lease_until()) || is_awaited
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
        Due::AnyTickFrom(self.proposals.last_proposed_at() + quiet.clamp(QUIET_PAUSES.0, QUIET_PAUSES.1))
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
        for timer in TIMERS {
            if (timer.due)(&self.standing(), self.cx.state, self.cx.read()).fires_at(tick) {
                (timer.fire)(self);
            }
        }
    }

    /// A node erases what died before a cutoff only once each of its shards has logged a later time.
    fn pass_erasure_cutoff(&mut self) {
        let cx = &mut self.cx;
        let cutoff = cx.view.cluster.erasure_cutoff(cx.view.clock.confirmed(cx.now));
        if cx.shard != ShardId::CONTROL && cx.state.summary.time < cutoff && cx.state.pending_entries() == 0 {
            cx.proposals.hurry(cx.now);
        }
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
