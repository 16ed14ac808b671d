//! A leader's steps in each turn of its shard, in their order, and its end.

use runnel_model::config::TICK;
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_proto::wire::{Route, event};

use super::context::timer_queue::Timer;
use super::leading::Leading;
use crate::consensus::Consensus;

impl Leading<'_> {
    /// Turns the batches that are due into entries. Their appends will ask for a lease until `lease_until` or later.
    pub fn propose(&mut self, consensus: &mut Consensus, lease_until: Instant) {
        let (now, is_rate_limited) = (self.cx.now, self.cx.rate_limit.is_in_force());
        if is_rate_limited && self.cx.proposals.bytes() == 0 {
            // Nobody is charged for an entry that holds only the time, so on full disks there is at most one in a tick.
            self.cx.proposals.postpone(self.cx.proposals.last_proposed_at() + TICK);
        }
        while self.cx.proposals.due().is_some_and(|due| due <= now) {
            let time = self.cx.time();
            // A gap is logged by itself, and must not count twice.
            let doubt = self.cx.view.clock.doubt(self.cx.term.unlogged_gap().unwrap_or(time), now);
            // On a busy node every packet and sync is shared anyway, and the faster of two answers is worth more.
            // On full disks, a follower that lacks an entry when the leader restarts may have no room for a transfer.
            let is_thrifty = !self.cx.view.is_busy
                && self.cx.shard != ShardId::CONTROL
                && !self.cx.rate_limit.is_disk_full();
            // A restored shard numbers its generation by the first time in its log, which must be the end of its gap.
            let (time, doubt) = if self.cx.state.summary.is_newly_restored { (0, 0) } else { (time, doubt) };
            let data = self.cx.proposals.seal(time, doubt);
            let for_index = if is_rate_limited { self.cx.state.unread_key_bytes_of(&data) } else { 0 };
            let index =
                if is_thrifty { consensus.propose_thriftily(data) } else { consensus.propose(data, false) };
            // Whatever has put a command into the entry, its room is promised by now.
            let unpromised = self.cx.proposals.proposed(index, for_index, lease_until, now);
            self.cx.quotas.room.promise(unpromised);
            self.cx.timers.arm(Timer::Lease);
            self.cx.timers.arm(Timer::TimeEntry);
        }
    }

    /// Call before applying: an entry's commit is also proof of the lease under which to deliver it.
    pub fn committed(&mut self, index: u64) {
        while let Some(until) = self.cx.proposals.next_committed(index) {
            self.extend_lease(until);
        }
    }

    /// A majority has granted a lease that lasts `until` then.
    pub fn extend_lease(&mut self, until: Instant) {
        self.cx.term.extend_lease(until);
        if self.cx.has_lease() {
            self.cx.term.evidence.lease_held(self.cx.now);
            self.parts.holds.wake_unleased(&mut self.cx);
        }
    }

    /// Call after applying. `unanimous` says whether every member has confirmed an entry of this term.
    pub fn applied(&mut self, unanimous: impl FnOnce() -> bool) {
        self.parts.rations.review(&self.cx);
        if !self.cx.term.has_caught_up(self.cx.state.summary.index) {
            return;
        }
        if !self.cx.term.is_announced() {
            self.cx.term.announce();
            self.parts.leaps.review(&mut self.cx);
            super::admission::binder::Binder::unbind_inherited(&mut self.cx);
            self.parts.restamps.note_unsplit_topics(&mut self.cx);
            self.parts.bindings.note_announcement(self.cx.now);
            self.cx.local.clients.broadcast(&event::Kind::Route(self.cx.route()));
        }
        let is_unfenced = self.cx.term.lift_fence(self.cx.now, unanimous);
        // The control group may have confirmed the topics that an outcome waits for.
        if is_unfenced || self.cx.shard == ShardId::CONTROL {
            self.retry_held_back();
        }
        self.parts.follows.wake_notified(&mut self.cx);
        self.run_queries();
        let (pools, holders) = self.parts.pools_and_holders();
        pools.lend(holders, &mut self.cx);
    }

    /// Tells the clients to look elsewhere, and lets go of the table. The leader must then be dropped.
    pub fn resign(mut self, successor: Route) {
        self.count_deaths();
        self.cx.local.counters.deposed_in_flight +=
            u64::from(self.cx.proposals.oldest_lease_asked().is_some());
        self.parts.pools.clear(&mut self.cx);
        self.parts.holds.clear(&mut self.cx);
        let held_back = std::mem::take(&mut self.parts.held_back).into_iter().map(|held| held.query);
        for query in self.cx.proposals.take_queries().into_iter().chain(held_back) {
            self.abandon(query, successor);
        }
        for connection in self.parts.bindings.connections() {
            self.unbind(connection);
            self.cx.local.clients.send(connection, event::Kind::Closed(successor));
        }
        self.parts.follows.release_channels(&mut self.cx);
        self.parts.restamps.drop_restamp(&mut self.cx);
        self.parts.discounts.release_channels(&mut self.cx);
        self.parts.verdicts.release_channels(&mut self.cx);
        self.parts.archiving.release_channels(&mut self.cx);
        self.cx.reads.cancel_all(self.cx.local);
        assert_eq!(self.parts.follows.len(), 0, "a follow ends with its connection's binding");
    }
}
