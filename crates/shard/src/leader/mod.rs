//! What only a shard's leader has: calls on their way into the log, open sessions, holds, follows and pools.
//!
//! None of it is replicated. It is made when a replica wins a term and dropped when it stops
//! leading, and clients then rebuild it on the next leader from their sessions and tokens.
//!
//! There are three layers, and each calls only downwards. `docs/internals/architecture.md` follows one message through them.
//!
//! | Layer | Files |
//! |---|---|
//! | [`Leading`] takes the inputs, and owns nothing. | `admission::calls` and `admission::connections` from clients; `turn`, `watch` and `answers` from the log; `jobs` from the disk; `timers`; `pools::recalls` |
//! | Each part owns one kind of state. `leading` lists them. | The rest of `admission`, `delivery`, `pools` and `upkeep` |
//! | Every part may use what is in the `context`. | `context` |

mod admission;
mod answers;
mod context;
mod delivery;
mod jobs;
mod leading;
mod pools;
mod service;
mod stopwatch;
mod timers;
mod turn;
mod upkeep;
mod watch;

use std::collections::BTreeMap;

use runnel_cluster::peer::TopicsInForce;
use runnel_model::ids::TopicId;
use runnel_model::stats::Full;
use runnel_model::summary::Summary;
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use crate::context::{Context, ReadContext};
use crate::state::{SlotId, State};
use context::LeaderContext;
use context::proposals::Proposals;
use context::rate_limit::RateLimit;
use context::reads::Reads;
use context::term::Term;
use context::timer_queue::{Timer, TimerQueue};
use leading::Parts;

pub use admission::rows::CALLS_AT_ONCE;
pub use context::VotersRoom;
pub use context::rate_limit::{Allowance, last_allowance, shard_allowance};
pub use leading::Leading;
pub use service::Progress;
pub use stopwatch::Lap;
pub use watch::Watch;

pub struct Leader {
    shard: ShardId,
    term: Term,
    proposals: Proposals,
    rate_limit: RateLimit,
    reads: Reads,
    timers: TimerQueue,
    voters: VotersRoom,
    parts: Parts,
}

impl Leader {
    /// `first_index` is the last entry of the log, which is of this term. Earlier leaders' leases end by `fence`.
    pub fn new(shard: ShardId, term: u64, first_index: u64, fence: Instant, now: Instant) -> Leader {
        Leader {
            shard,
            term: Term::new(term, first_index, fence, now),
            proposals: Proposals::new(first_index, now),
            rate_limit: RateLimit::default(),
            reads: Reads::default(),
            timers: TimerQueue::new(),
            voters: VotersRoom { any_is_log_only: false, subject_share: u64::MAX },
            parts: Parts::new(now),
        }
    }

    #[inline]
    pub fn at_work<'a>(&'a mut self, state: &'a mut State, cx: &'a mut Context) -> Leading<'a> {
        let Leader { shard, term, proposals, rate_limit, reads, timers, voters, parts } = self;
        let Context { now, view, local, quotas, out } = cx.reborrow();
        Leading {
            parts,
            cx: LeaderContext {
                shard: *shard,
                now,
                view,
                local,
                quotas,
                out,
                state,
                term,
                proposals,
                rate_limit,
                reads,
                timers,
                voters,
            },
        }
    }

    pub fn term(&self) -> u64 {
        self.term.number()
    }

    /// Whether it has caught up, and no earlier leader can be delivering.
    pub fn is_established(&self) -> bool {
        self.term.is_established()
    }

    /// See [`Term::void_leases`].
    pub(crate) fn void_leases(&mut self, asked_until: Instant) {
        self.term.void_leases(asked_until);
    }

    pub fn lease_until(&self) -> Instant {
        self.term.lease_until()
    }

    /// When the fence ends, unless it has been lifted.
    pub fn fenced_until(&self) -> Option<Instant> {
        self.term.fenced_until()
    }

    /// How many clients have the shard open.
    pub fn client_count(&self) -> usize {
        self.parts.bindings.bound()
    }

    /// The records that the queries need which wait for no entry beyond `applied`, in their order.
    pub(crate) fn slots_of_next_queries(&self, applied: u64) -> impl Iterator<Item = SlotId> {
        self.proposals.due_queries(applied).filter_map(|query| query.slot())
    }

    pub fn hold_count(&self) -> usize {
        self.parts.holds.len()
    }

    /// The shard's worker pools.
    pub fn pools(&self) -> &pools::Pools {
        &self.parts.pools
    }

    pub fn follow_count(&self) -> usize {
        self.parts.follows.len()
    }

    pub fn reads(&self) -> &Reads {
        &self.reads
    }

    /// Whether it has yet to finish its part in the node's count of stored bytes.
    pub fn is_counting_stored(&self) -> bool {
        self.parts.stored_count.is_under_way()
    }

    pub fn pool_member_count(&self) -> usize {
        self.parts.pools.member_count()
    }

    pub fn has_pools(&self) -> bool {
        self.parts.pools.has_members()
    }

    /// Whether [`Leading::set_full`] would certainly find no news in these.
    pub fn has_said_full(&self, reached: &BTreeMap<TopicId, Full>) -> bool {
        self.shard == ShardId::CONTROL || self.parts.topics.has_said_full(reached)
    }

    /// The topics whose recounts have fallen so far behind their changes that they should get no more eras.
    pub fn topics_with_excess_eras(&self) -> &[u32] {
        self.parts.recounts.topics_with_excess_eras()
    }

    /// What the control group is told of a shard.
    pub fn topics_in_force(&self, summary: &Summary) -> TopicsInForce {
        self.parts.restamps.topics_in_force(self.shard, summary, self.parts.archiving.single_keys())
    }

    pub fn set_voters_room(&mut self, voters: VotersRoom) {
        if std::mem::replace(&mut self.voters, voters).any_is_log_only != voters.any_is_log_only {
            self.timers.arm(Timer::TimeEntry);
        }
    }

    /// Sets how many bytes the shard may log in each heartbeat, or `None` unless a replica's disk is nearly full.
    /// If the shortage `may_pass` by itself, calls wait for that briefly.
    pub fn set_allowance(&mut self, allowance: Option<Allowance>, may_pass: bool, cx: ReadContext) {
        let was_full = self.rate_limit.is_disk_full();
        self.rate_limit
            .update(allowance, cx.now, |connection| cx.local.clients.all.contains_key(&connection));
        if !may_pass {
            self.rate_limit.stop_waiting();
        }
        if self.rate_limit.is_disk_full() != was_full {
            self.timers.arm(Timer::DiskFull);
            self.timers.arm(Timer::TimeEntry);
        }
    }

    /// The most that the calls which are accepted and not yet applied will add to the index.
    pub fn promised_bytes(&self) -> u64 {
        self.proposals.promised_bytes()
    }

    /// When the first entry after `index` was proposed, unless it has been applied.
    pub fn first_proposed_after(&self, index: u64) -> Option<Instant> {
        self.proposals.first_proposed_after(index)
    }

    /// Call for each entry that is applied. `lap` began just before that.
    pub fn entry_applied(&mut self, index: u64, lap: Lap, cx: &mut Context) {
        if let Some(proposed_at) = self.proposals.applied(index) {
            lap.record(cx.now - proposed_at, cx.local);
        }
    }

    /// Proposes nothing before then, unless more comes that is in a hurry.
    pub fn postpone(&mut self, until: Instant) {
        self.proposals.postpone(until);
    }

    /// Has an entry proposed now, even one that holds only the time.
    pub fn hurry(&mut self, now: Instant) {
        self.proposals.hurry(now);
    }

    /// When commands that are waiting for company must be proposed without it.
    pub fn batch_due(&self) -> Option<Instant> {
        self.proposals.due()
    }
}
