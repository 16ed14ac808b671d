//! How a voter that has no room for its shard keeps commits and deletes going while another voter is down.
//!
//! A paused follower falls behind for as long as the other two accept sends. If one of those then fails, the shard can
//! commit nothing, not even the deletes that would make room. So the paused follower becomes *log-only*. It discards
//! its copy, and begins an empty log after a committed entry that both other voters have. It confirms the entries that
//! follow, and keeps them without applying any. The leader refuses sends meanwhile and rate-limits the rest, so they are few.
//!
//! ```text
//! leader       ──────────────────────┬────────▶
//! down         ──────────────────────┤
//! log-only     ─ ─ discarded ─ ─     ├────────▶
//!                              on all others
//! ```
//!
//! Every committed entry is thus on two disks. If the leader's is lost, the voter that returns lacks the newest ones, and
//! the log-only replica cannot lead. So it offers its log to that candidate, which can then be elected. This is close
//! to the witness replica of Harp (Liskov et al., 1991), which also keeps a log only while a full replica is away.

use std::time::Duration;

use raft::eraftpb::Message;
use runnel_cluster::peer::{Kind, RaftMessage};
use runnel_model::config::{CALL_BYTES, HEARTBEAT};
use runnel_model::ids::ReplicaId;
use runnel_model::summary::LogEnd;

use super::Shard;
use crate::consensus::EntryLog;
use crate::context::{Context, ReadContext};
use crate::state::State;

/// A shard must have been stopped for this long before a replica gives up its copy for it. A quick restart of
/// another node is over by then, and commits still resume within the 10 s of promise 11.
const STOPPED_TIMEOUT: Duration = Duration::from_secs(5);

impl Shard {
    /// Whether the replica has no copy of the shard, and keeps only the entries after the one that `discarded` names.
    pub fn is_log_only(&self) -> bool {
        self.state.is_placeholder() && !self.has_copy()
    }

    /// About how much memory and disk the entries of a log-only replica take. It is 0 for any other replica.
    pub fn log_only_bytes(&self) -> u64 {
        match self.is_log_only() {
            true => self.state.pending_bytes() + CALL_BYTES * self.state.pending_entries() as u64,
            false => 0,
        }
    }

    /// Whether another member's node is silent. A follower knows that before a new leader tells it that it is needed.
    pub fn lacks_a_member(&self, cx: ReadContext) -> bool {
        let is_heard =
            |node| cx.view.peers.all.get(&node).is_some_and(|it| it.heard_within(cx.now, 3 * HEARTBEAT));
        self.member_nodes().any(|node| node != cx.view.node && !is_heard(node))
    }

    /// Whether this follower would become log-only if it stayed paused and its shard stopped.
    pub fn could_become_log_only(&self, cx: ReadContext) -> bool {
        self.has_vote() && self.lacks_a_member(cx) && self.log_only_base(cx).is_some()
    }

    /// The entry after which an empty log could begin: all other voters have it, and the leader's log reaches back to it.
    fn log_only_base(&self, cx: ReadContext) -> Option<LogEnd> {
        self.redundant_through(cx).filter(|base| base.index >= self.demand.catch_up.log_base)
    }

    /// Notes that a log-only replica could have to begin after `base`, if another member's disk is full.
    pub(super) fn expect_log_only_after(&mut self, base: Option<u64>, cx: ReadContext) {
        let is_full = |node| cx.view.peers.all.get(&node).is_some_and(|peer| peer.health.nearly_full);
        let is_possible = self.has_follower_without_room() || self.member_nodes().any(is_full);
        self.expected_log_only_base = base.filter(|&index| is_possible && index > 0);
    }

    /// The applied entries after this one must stay in memory. The store may reclaim them once they are in a checkpoint,
    /// and a log-only replica that lacked one could never confirm another. They are about one heartbeat's worth.
    pub(super) fn kept_for_log_only(&self, cx: ReadContext) -> Option<u64> {
        let could_fit = |&base: &u64| self.consensus.log().bytes_after(base) <= cx.view.config.backlog_bytes;
        self.expected_log_only_base.filter(could_fit)
    }

    /// Begins an empty log after the newest entry that all other voters have, if the shard cannot go on otherwise. A
    /// log-only replica also does that to let go of entries which the shard no longer needs from it.
    pub(super) fn tend_log_only(&mut self, cx: &mut Context) {
        let catch_up = self.demand.catch_up;
        let is_due = if self.is_log_only() {
            catch_up.is_stopped || !catch_up.is_needed && self.state.pending_entries() > 0
        } else {
            let has_stopped = self.demand.stopped_since.is_some_and(|at| cx.now >= at + STOPPED_TIMEOUT);
            let lacks_room = self.demand.waiting_since.is_some() && cx.now >= self.demand.outdated_until;
            has_stopped && lacks_room && self.has_vote()
        };
        if !is_due || self.is_receiving() {
            return;
        }
        let Some(base) = self.log_only_base(cx.read()) else { return };
        if !self.is_log_only() {
            tracing::warn!(
                shard = self.shard.0,
                "the shard has stopped and its copy here cannot catch up: discarding it to take commits and deletes"
            );
            cx.local.counters.copies_discarded += u64::from(self.has_copy());
        }
        let state = State::placeholder(cx.quotas.new_space(), base, cx.local.random());
        self.replace_copy(base, state, EntryLog::after(base.index, base.term));
        self.demand.catch_up.log_bytes = None;
        self.consensus.report_committed();
    }

    /// Sends a candidate whose log is behind the entries that it lacks, since this replica can neither lead nor vote for it.
    pub(super) fn offer_log(&self, request: &Message, cx: &mut Context) {
        if self.is_log_only() && !self.election_timer.has_leader() {
            let offers = self.consensus.offers_for(request).into_iter();
            for offer in
                offers.filter_map(|offer| RaftMessage::from_raft(self.shard.0, offer, Duration::ZERO))
            {
                cx.send(ReplicaId(request.from).node(), Kind::LogOffer(offer));
            }
        }
    }

    /// Takes the entries that a log-only replica has offered, if this replica is still looking for a leader.
    pub fn log_offered(&mut self, offer: RaftMessage, cx: &mut Context) {
        let Some(offer) = offer.into_raft().filter(|offer| offer.to == self.id().0) else { return };
        let is_wanted = self.has_copy() && !self.leads() && !self.election_timer.has_leader();
        if is_wanted && cx.quotas.room.headroom() > 0 && self.consensus.accept_offer(offer) {
            cx.local.counters.log_offers_taken += 1;
            tracing::info!(
                shard = self.shard.0,
                "took the newest entries from a replica that has only its log"
            );
        }
    }
}
