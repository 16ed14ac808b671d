//! All that a shard does because time has passed.
//!
//! - A few things are due at an exact moment. [`Shard::next_deadline`] gives the first, the worker queues the shard for
//!   it, and [`Shard::advance`] then does them.
//! - At every tick, a leader looks at its followers and a follower at its leader. [`Shard::role_deadline`] says how long
//!   that can wait.
//! - Everything else happens at a tick, and is a row of [`TIMERS`] or a timer in the leader's queue.
//!
//! To add a timer, add a row. Its [`Due`] both fires it and keeps an idle node ticking for it.

use std::time::Duration;

use runnel_model::time::Instant;

use super::Shard;
use crate::context::{Context, ReadContext};
use crate::timer::{Clocks, Due};

/// How long a thrifty leader waits for one follower before it sends an entry to the other too. It is the most that
/// a slow or dead follower adds to a message's wait, and about twice a usual commit on one network.
const HEDGE_DELAY: Duration = Duration::from_millis(3);

struct Timer {
    /// Only a leader knows the log's time, so this is never [`Due::AtLogTime`].
    due: fn(&Shard, ReadContext) -> Due,
    fire: fn(&mut Shard, &mut Context),
}

/// In the order in which they fire. The leader's come after them.
const TIMERS: &[Timer] = &[
    Timer { due: |it, _| Due::review(!it.transfer.is_absent()), fire: Shard::tend_transfer },
    Timer { due: |_, _| Due::AnyTick, fire: Shard::tend_log_only },
    Timer { due: |_, _| Due::AnyTick, fire: Shard::tend_message_repair },
    Timer {
        due: |it, _| Due::review(it.has_unapplied() || it.has_batch()),
        fire: |it, cx| it.sample_progress(cx.now),
    },
    Timer {
        due: |it, _| {
            Due::review(!it.is_rebuilt || it.members_known_at != it.state.summary.members_changed_at)
        },
        fire: |it, _| it.review_membership(),
    },
    Timer {
        due: |it, _| Due::review(it.repair.is_damaged),
        fire: |it, cx| it.repair.is_backlog_full = it.is_repairing() && cx.view.is_repair_backlog_full,
    },
    Timer { due: |_, _| Due::AnyTick, fire: |it, cx| it.compact_log(cx.now) },
];

impl Shard {
    /// When it must be advanced again, if that cannot wait for a tick. A new campaign, the end of a commit's wait
    /// for company, the end of a fence, and a hedge are each due at their very moment.
    pub fn next_deadline(&self, now: Instant) -> Option<Instant> {
        let Some(leader) = &self.leader else {
            return self.election_timer.campaign_due().filter(|&at| at > now);
        };
        let fence = leader.fenced_until().filter(|&at| at > now);
        leader.batch_due().into_iter().chain(fence).chain(self.hedge_due()).min()
    }

    /// When a thrifty leader stops waiting for its fastest follower alone, and sends to the other as well.
    pub(super) fn hedge_due(&self) -> Option<Instant> {
        let settled = self.consensus.last_offered().max(self.consensus.committed());
        Some(self.leader.as_ref()?.first_proposed_after(settled)? + HEDGE_DELAY)
    }

    /// Fires the timers that are due. `retained` is how many entries' places it may keep in memory for members that lag.
    pub fn tick(&mut self, cx: &mut Context, retained: u64) {
        self.retained = retained;
        self.judge_growth(cx.read());
        self.measure_calls(cx.read());
        if self.consensus.leads() {
            self.tend_followers(cx);
        } else {
            self.watch_leader(cx);
        }
        let tick = Clocks { instant: cx.now, log_time: 0 };
        for timer in TIMERS {
            if (timer.due)(self, cx.read()).fires_at(tick) {
                (timer.fire)(self, cx);
            }
        }
        if let Some(mut leading) = self.leading(cx) {
            leading.tick();
        }
    }

    /// Whether some timer would be late if there were no tick until the heartbeat at `heartbeat_at`.
    pub fn needs_tick_before(&self, heartbeat_at: Instant, cx: ReadContext) -> bool {
        let heartbeat = Clocks { instant: heartbeat_at, log_time: 0 };
        self.role_deadline(cx) < heartbeat_at
            || TIMERS.iter().any(|timer| (timer.due)(self, cx).needs_tick_before(heartbeat))
            || self
                .leader
                .as_ref()
                .is_some_and(|leader| leader.needs_tick_before(heartbeat_at, &self.state, cx))
    }

    /// When the replica must next look at its leader or its followers. It is no row of [`TIMERS`], because each tick would
    /// then search the members for a deadline that it does not need.
    fn role_deadline(&self, cx: ReadContext) -> Instant {
        match &self.leader {
            Some(leader) if leader.is_established() => self.followers_deadline(cx),
            None if !self.consensus.leads() => self.gives_up_at(cx).unwrap_or(cx.now),
            // It is taking office, or handing over.
            _ => cx.now,
        }
    }
}
