//! One replica of one shard: its Raft member, its state and, while it leads, its leader.
//!
//! [`Shard::advance`] is a replica's turn, in the order that safety needs: propose,
//! write, apply, send. What nobody waits for is left to [`Shard::finish`].

mod catch_up_pace;
mod cut;
mod distance;
mod election;
mod exchange;
mod followers;
mod inheritance;
mod lag;
mod lease;
mod load;
mod log_only;
mod members;
mod memory;
mod message_repair;
mod recovery;
mod repair;
mod room;
mod split;
#[cfg(test)]
mod stories;
mod timers;
mod transfer;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use raft::StateRole;
use raft::eraftpb::MessageType;
use runnel_proto::wire::{Lag, ReplicaStatus, Route, replica_status::Role, replica_status::Service};
use runnel_proto::{NodeId, ShardId};

pub use memory::LOOKUPS_PER_JOB;
pub use message_repair::RepairProgress;
pub use recovery::{Replay, StartError};

use runnel_cluster::peer::{Kind, RaftMessage};
use runnel_model::command::Membership;
use runnel_model::config::TICK;
use runnel_model::ids::{ReplicaId, SpaceId};
use runnel_model::message::Address;
use runnel_model::notes::{Identity, Note};
use runnel_model::storage::Log;
use runnel_model::summary::{LogEnd, Summary};
use runnel_model::time::Instant;

use crate::consensus::Consensus;
use crate::context::{Context, Load, NodeEvent, ReadContext};
use crate::leader::{Lap, Leader, Leading, Progress, Watch};
use crate::state::State;
use cut::ApplyPause;
use distance::Distance;
use election::{ElectionTimer, PreVoteRequest, SilentLeader};
use followers::Followers;
use lag::ApplyLag;
use lease::Leases;
use message_repair::MessageRepair;
use repair::Repair;
use room::Demand;
use split::Splits;
use transfer::Transfer;

/// How many entries' places are archived together. It is the number that stay in memory, within these bounds.
const MIN_BLOCK_ENTRIES: u64 = 8;
const MAX_BLOCK_ENTRIES: u64 = 4_096;
/// The archive keeps one block for so many of the entries that stay in memory. While a member is catching up it
/// keeps one for each, because a transfer is in vain if the log has moved on by the time that it ends.
const ENTRIES_PER_KEPT_BLOCK: u64 = 4;

/// How often a lone voter that is gaining a second looks whether it may propose again.
const GROWING_PAUSE: Duration = Duration::from_millis(1);

/// A follower on a busy node applies its entries when it has this many, or this many bytes, or after a tick.
const APPLY_BATCH_ENTRIES: usize = 32;
const APPLY_BATCH_BYTES: u64 = 128 << 10;

/// This node's replica of one shard. It has no reference to its node or its worker, so any thread can run it.
pub struct Shard {
    pub shard: ShardId,
    consensus: Consensus,
    pub state: State,
    leader: Option<Leader>,
    /// What the log says of this replica, which is written again when it no longer holds.
    noted: Identity,
    repair: Repair,
    message_repair: MessageRepair,
    election_timer: ElectionTimer,
    /// The last request for a pre-vote, if it came while this replica still trusted its leader.
    pre_vote_request: Option<PreVoteRequest>,
    silent_leader: Option<SilentLeader>,
    leases: Leases,
    apply_lag: ApplyLag,
    /// Whether its log, and what it has applied, are far behind what the shard has committed.
    log_distance: Distance,
    apply_distance: Distance,
    apply_pause: ApplyPause,
    /// Committed entries wait for a turn at the memory for unsaved changes.
    awaits_memory: bool,
    followers: Followers,
    transfer: Transfer,
    splits: Splits,
    call_rate: load::CallRate,
    pub demand: Demand,
    /// Where the log ended when the replica discarded its copy of the shard, until a transfer has replaced that.
    /// If the replica is log-only, this is the entry after which its new log begins.
    discarded: Option<LogEnd>,
    /// For other voters, the newest committed entry that this replica has seen in their copies, in any term.
    seen_in_copies: BTreeMap<ReplicaId, u64>,
    /// While another member's disk is full, the entry after which it would begin a log if it became log-only.
    expected_log_only_base: Option<u64>,
    /// Every member has the entries up to here.
    everywhere: u64,
    /// How many entries' places it may keep in memory, for members that lag.
    retained: u64,
    /// The last change of members that has been applied.
    members_changed_at: u64,
    /// The last that it would still know of after a restart.
    members_known_at: u64,
    /// It is a voter, and would still know so after a restart.
    is_rebuilt: bool,
    /// That has been so at some time since the start.
    was_rebuilt: bool,
    /// The last entry that was applied when a checkpoint last found the replica stuck.
    stuck_at: Option<u64>,
    /// When [`Shard::finish`] was last called.
    finished_at: Instant,
    progress: Progress,
}

const _: () = runnel_model::assert_send::<Shard>();

impl Shard {
    fn new(shard: ShardId, consensus: Consensus, state: State, cx: &mut Context) -> Shard {
        let mut replica = Shard {
            shard,
            consensus,
            state,
            leader: None,
            noted: Identity::default(),
            repair: Repair::default(),
            message_repair: MessageRepair::default(),
            election_timer: ElectionTimer::default(),
            pre_vote_request: None,
            silent_leader: None,
            leases: Leases::new(cx.now),
            apply_lag: ApplyLag::default(),
            log_distance: Distance::default(),
            apply_distance: Distance::default(),
            apply_pause: ApplyPause::default(),
            awaits_memory: false,
            followers: Followers::default(),
            transfer: Transfer::default(),
            splits: Splits::default(),
            call_rate: load::CallRate::default(),
            demand: Demand::default(),
            discarded: None,
            seen_in_copies: BTreeMap::new(),
            expected_log_only_base: None,
            everywhere: 0,
            retained: u64::MAX,
            members_changed_at: 0,
            members_known_at: 0,
            is_rebuilt: false,
            was_rebuilt: false,
            stuck_at: None,
            finished_at: Instant::ZERO,
            progress: Progress::default(),
        };
        replica.is_rebuilt = replica.is_voter();
        replica.note_own_hashes(&cx.view.cluster);
        replica.lose_leader(cx.read());
        replica
    }

    pub fn id(&self) -> ReplicaId {
        self.consensus.id()
    }

    fn is_voter(&self) -> bool {
        self.state.summary.voters.contains(&self.id().0)
    }

    /// Whether the shard can now do without either of its other replicas. Until its promotion is known
    /// durably here, perhaps only the leader knows of it, and without that nobody could be elected.
    pub fn is_rebuilt(&self) -> bool {
        self.is_rebuilt
    }

    /// Whether it has never had an entry or a transfer.
    pub fn is_empty(&self) -> bool {
        self.consensus.last_index() == 0 && self.discarded.is_none()
    }

    pub fn was_rebuilt(&self) -> bool {
        self.was_rebuilt
    }

    /// The nodes of the shard's members, as far as this replica has applied.
    pub fn member_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        let summary = &self.state.summary;
        summary.voters.iter().chain(&summary.learners).map(|&id| ReplicaId(id).node())
    }

    pub fn leader(&self) -> Option<&Leader> {
        self.leader.as_ref()
    }

    #[inline]
    pub fn leading<'a>(&'a mut self, cx: &'a mut Context) -> Option<Leading<'a>> {
        Some(self.leader.as_mut()?.at_work(&mut self.state, cx))
    }

    /// Where a client should go, as far as this replica knows.
    pub fn route(&self) -> Route {
        let leader =
            self.consensus.leader().filter(|_| self.leader.is_some() || self.election_timer.has_leader());
        Route {
            shard: self.shard.0,
            term: self.consensus.term(),
            leader: leader.map_or(0, |leader| leader.node().0),
        }
    }

    pub fn receive(&mut self, message: RaftMessage, cx: &mut Context) {
        use MessageType::{
            MsgAppend, MsgRequestPreVote, MsgRequestVote, MsgRequestVoteResponse, MsgTimeoutNow,
        };
        let lease = Duration::from_micros(message.lease_micros);
        // A message for a replica that this node has lost must never reach its successor.
        let Some(mut message) = message.into_raft().filter(|message| message.to == self.id().0) else {
            return;
        };
        let (kind, term, from) = (message.msg_type, message.term, ReplicaId(message.from));
        let is_stalled = self.state.pending_bytes() > cx.view.config.backlog_bytes
            && self.state.summary.index < self.consensus.committed()
            || cx.view.memory.is_backlog_full
                && self.state.pending_bytes() > 2 * APPLY_BATCH_BYTES
                && self.has_entries_to_apply(cx.read());
        let candidate_end = LogEnd { term: message.log_term, index: message.index };
        match kind {
            MsgAppend if self.takes_no_entries() || !self.claim_room_for(&message, cx) => return,
            MsgRequestVote | MsgRequestPreVote | MsgTimeoutNow if self.is_repairing() => return,
            // The candidate may lack an entry that this replica confirmed before it discarded its log.
            MsgRequestVote | MsgRequestPreVote if Some(candidate_end) < self.discarded => return,
            // The leader sends them again when this replica makes no progress.
            MsgAppend if is_stalled || cx.view.disk_load == Load::Extreme => return,
            MsgAppend if self.refuses_split_in(&message, cx.read()) => return,
            MsgRequestPreVote => {
                self.offer_log(&message, cx);
                return self.pre_vote_requested(message, cx);
            }
            MsgAppend | MsgRequestVoteResponse if term >= self.consensus.term() => {
                self.leases.hear_of(lease, cx.now)
            }
            _ => {}
        }
        if self.is_log_only() || self.is_repairing() {
            // These entries may stay for hours, and each would keep the whole buffer that it arrived in.
            for entry in message.entries.iter_mut() {
                entry.data = Bytes::copy_from_slice(&entry.data);
            }
        }
        let (vote, role) = (self.consensus.vote(), self.consensus.role());
        self.consensus.step(message);
        self.redate_if_first_of_generation();
        self.note_candidacy(role, cx);
        match kind {
            MsgAppend if term == self.consensus.term() => self.election_timer.heard_leader(cx.now),
            MessageType::MsgAppendResponse if term == self.consensus.term() && self.consensus.leads() => {
                self.followers.answered(from, self.consensus.last_index(), cx.now);
                // A follower that has paused still confirms the entries that it was syncing.
                if self.followers.takes_no_entries(from) {
                    self.consensus.stop_relying_on(from);
                }
            }
            MsgRequestVote if term == vote.term && vote.for_replica == self.id().0 => {
                self.rival_stands(from, candidate_end, cx.read())
            }
            MsgTimeoutNow | MsgRequestVote if vote != self.consensus.vote() => {
                // Late answers to its own pre-vote would have it depose the candidate that it has just voted for.
                if self.consensus.role() == StateRole::PreCandidate {
                    self.consensus.step_down(0);
                }
                match kind {
                    MsgTimeoutNow => {
                        self.election_timer.await_election(true, self.election_delay(cx.read()), cx)
                    }
                    _ => self.vote_requested(from, cx),
                }
            }
            _ => {}
        }
        self.track_role(cx);
    }

    /// Makes or drops the leader's soft state to match what Raft says.
    fn track_role(&mut self, cx: &mut Context) {
        let leads = self.consensus.leads()
            && !self.followers.is_handing_over(self.consensus.term())
            && !self.is_repairing();
        let (serves, term) = (leads && !self.must_stop_for_split(cx.read()), self.consensus.term());
        if self.leader.as_ref().is_some_and(|leader| !serves || leader.term() != term) {
            self.resign(cx);
        }
        if serves && self.leader.is_none() {
            let fence = self.leases.others_end_at();
            self.leader = Some(Leader::new(self.shard, term, self.consensus.last_index(), fence, cx.now));
            if let Some(mut leading) = self.leading(cx) {
                leading.count_deaths();
            }
            self.fit_lease(cx.read());
            self.watch_disks(cx.read());
        }
        // One that is elected while a split is due needs its followers before it may serve.
        if leads && self.followers.begin(term, cx.now) {
            if let Some(began_at) = self.election_timer.began_at {
                self.progress.await_since(self.consensus.last_index(), began_at);
            }
            cx.local.counters.elections += u64::from(!self.election_timer.won());
            tracing::debug!(shard = self.shard.0, term, "leading");
            self.apply_lag.set_returned_at(None);
            (self.log_distance, self.apply_distance) = Default::default();
            // The answers bring the lease. Entries are also read back only for a follower that has been heard from.
            self.member_nodes().for_each(|node| cx.out.emit(NodeEvent::ProbeWanted(node)));
        }
    }

    pub fn resign(&mut self, cx: &mut Context) {
        if let Some(mut leader) = self.leader.take() {
            let successor = self.route();
            leader.at_work(&mut self.state, cx).resign(successor);
        }
    }

    /// Does everything that has become possible and that a message may be waiting for.
    pub fn advance(&mut self, cx: &mut Context, log: &mut impl Log) {
        if !self.consensus.leads() && !self.election_timer.has_leader() {
            self.watch_leader(cx);
        }
        self.track_role(cx);
        let lease_until = self.leases.wanted_until(cx.now);
        loop {
            if self.leader.is_none() && self.consensus.leads() {
                self.propose_split(cx);
            }
            // Until a promotion is applied, a lone voter would commit what follows it with one copy.
            let Summary { voters, learners, .. } = &self.state.summary;
            let is_growing =
                voters.len() == 1 && !learners.is_empty() && !self.consensus.members_are_settled();
            if let Some(leader) = &mut self.leader {
                match is_growing {
                    true => leader.postpone(cx.now + GROWING_PAUSE),
                    false => leader.at_work(&mut self.state, cx).propose(&mut self.consensus, lease_until),
                }
            }
            self.write(cx, log);
            if self.consensus.leads() {
                self.within_memory(cx, Shard::apply);
            }
            // What was applied may have let a query propose something.
            if self.leader.as_ref().and_then(Leader::batch_due).is_none_or(|due| due > cx.now) {
                break;
            }
        }
        self.archive_entries(log);
        if self.hedge_due().is_some_and(|due| due <= cx.now) {
            self.send_deferred();
        }
        self.fetch_for_followers(cx);
        self.pull(cx, log);
        for message in self.consensus.take_messages() {
            let to = ReplicaId(message.to).node();
            let lease = match message.msg_type {
                MessageType::MsgAppend => self.leases.wanted_until(cx.now) - cx.now,
                MessageType::MsgRequestVoteResponse => self.leases.others_end_at().since(cx.now),
                _ => Duration::ZERO,
            };
            if let Some(message) =
                RaftMessage::from_raft(self.shard.0, message, lease).filter(|_| to != cx.view.node)
            {
                cx.send(to, Kind::Raft(message));
            }
        }
    }

    /// Sends every follower the entries that a thrifty leader has kept from it.
    pub fn send_deferred(&mut self) {
        self.consensus.send_deferred();
    }

    /// Moves the places of the entries beyond those that it may keep in memory to the node's log.
    fn archive_entries(&mut self, log: &mut impl Log) {
        let excess = self.consensus.last_index().saturating_sub(self.retained).min(self.state.saved_index());
        let block_entries = self.retained.clamp(MIN_BLOCK_ENTRIES, MAX_BLOCK_ENTRIES);
        self.consensus.log_mut().archive_through(excess, block_entries, log);
    }

    /// Whether the replica should be [finished](Shard::finish) in this turn. No client waits for a follower to apply entries, so
    /// on a busy node it lets a few gather: their records can then be fetched from memory side by side.
    ///
    /// If other followers have filled the step, it lets half as many again gather.
    pub fn is_finish_due(&self, is_step_full: bool, cx: ReadContext) -> bool {
        let halves: u8 = if is_step_full { 3 } else { 2 };
        let may_wait = cx.view.is_busy
            && self.election_timer.has_leader()
            && !self.consensus.leads()
            && self.shard != ShardId::CONTROL
            && cx.now < self.finished_at + TICK * halves.into() / 2
            && self.state.pending_entries() < APPLY_BATCH_ENTRIES * usize::from(halves) / 2
            && self.state.pending_bytes() < APPLY_BATCH_BYTES * u64::from(halves) / 2;
        !may_wait
    }

    /// The part of its turn that no message waits for: finding the records of new entries and, on a follower,
    /// applying the committed ones. The worker must then have it [look up](Shard::look_up) those that are not in memory.
    pub fn finish(&mut self, cx: &mut Context) {
        self.finished_at = cx.now;
        // The records of a replica that is being repaired must not be looked up.
        if !self.is_repairing() {
            self.state.prepare();
            if !self.consensus.leads() {
                self.within_memory(cx, |replica, cx| {
                    replica.state.apply_unwatched(replica.consensus.committed(), &mut cx.local.counters);
                    replica.apply(cx);
                });
            } else {
                self.state.lookups.note_leadership();
            }
        }
    }

    /// Appends the entries and the identity that the log does not have yet.
    pub fn write(&mut self, cx: &mut Context, log: &mut impl Log) {
        if self.noted != self.identity() || self.consensus.has_unwritten() {
            // A note that names a new space and the entries that move there are in one batch, so no crash parts them.
            log.together(|mut log| self.write_together(cx, &mut log));
        }
    }

    fn write_together(&mut self, cx: &mut Context, log: &mut impl Log) {
        let identity = self.identity();
        let before = std::mem::replace(&mut self.noted, identity);
        let noted = (before != identity).then(|| {
            let checkpoints =
                Vec::from_iter((before.space != identity.space).then(|| self.checkpoint_note()));
            Note { replicas: vec![identity], checkpoints, ..Note::default() }
                .append(cx.quotas.next_space(), log)
        });
        let state = &mut self.state;
        self.consensus.write(state.space, noted, log, |header, address, data| {
            cx.local.counters.entries += 1;
            cx.local.counters.entries_overwritten += state.append(header, address, data);
        });
    }

    fn apply(&mut self, cx: &mut Context) {
        if self.is_repairing() {
            return;
        }
        let committed = self.consensus.committed();
        if let Some(mut leading) = self.leading(cx) {
            leading.committed(committed);
        }
        if self.apply_pause.is_on() {
            return;
        }
        let mut lap = Lap::of(&cx.local.counters);
        // A change of members may commit further entries.
        while let Some(membership) = self.state.apply_next(
            self.last_to_apply(cx.read()),
            &mut Watch { leader: self.leader.as_mut(), cx: cx.reborrow() },
        ) {
            if let Some(leader) = &mut self.leader {
                leader.entry_applied(self.state.summary.index, lap, cx);
            }
            lap = Lap::of(&cx.local.counters);
            if let Some(change) = membership {
                self.consensus.change_members(&change);
                if let Membership::Split(_) = change {
                    self.split_applied(cx);
                }
                self.members_changed_at = self.members_changed_at.max(self.state.summary.index);
                self.track_role(cx);
            }
        }
        self.consensus.applied(
            self.state.summary.index,
            self.kept_for_log_only(cx.read()),
            self.laggard(cx.now),
        );
        if let Some(cluster) = self.state.summary.cluster.as_ref().filter(|it| cx.view.would_adopt(it)) {
            cx.out.emit(NodeEvent::ClusterCommitted(Box::new(cluster.clone())));
        }
        if let Some(leader) = &mut self.leader {
            let unanimous = || self.consensus.followers().all(|follower| follower.matched > 0);
            leader.at_work(&mut self.state, cx).applied(unanimous);
        }
    }

    /// Every append below `end` is durable. Says whether more of this replica's are on their way.
    pub fn synced(&mut self, end: Address) -> bool {
        self.consensus.synced(end);
        self.is_syncing()
    }

    pub fn log_end(&self) -> LogEnd {
        LogEnd { term: self.consensus.last_term(), index: self.consensus.last_index() }
    }

    /// Whether it follows, and could apply what is committed.
    pub fn is_follower_with_copy(&self) -> bool {
        !self.consensus.leads() && !self.is_repairing() && !self.state.is_placeholder()
    }

    pub fn has_unapplied(&self) -> bool {
        self.state.summary.index < self.consensus.last_index()
    }

    /// Whether this replica is a voting follower that applies its leader's entries late.
    pub fn is_lagging(&self, now: Instant) -> bool {
        self.is_rebuilt && !self.consensus.leads() && self.apply_lag.is_behind(self.state.summary.index, now)
    }

    /// Notes that the replica may have missed entries while its node was down.
    pub fn note_return(&mut self, now: Instant) {
        self.apply_lag.set_returned_at(Some(now));
    }

    /// Whether the replica has yet to catch up on those entries, or its log lacks what was committed seconds ago. A majority
    /// has that, so no load makes it true of most of a shard's replicas.
    pub fn is_returning(&self, now: Instant) -> bool {
        let has_leader = self.election_timer.has_leader();
        self.apply_lag.is_returning(has_leader, now) || has_leader && self.log_distance.is_far()
    }

    /// Whether the replica follows a leader, and is returning or seconds behind in applying. All followers can be so at once.
    pub fn trails_its_leader(&self, now: Instant) -> bool {
        self.election_timer.has_leader() && (self.is_returning(now) || self.apply_distance.is_far())
    }

    pub fn is_syncing(&self) -> bool {
        self.consensus.is_syncing()
    }

    /// Notes how far the replica has got, by which a status tells a shard that is stuck.
    fn sample_progress(&mut self, now: Instant) {
        // Without a leader it awaits the next one's first entry, so the time of the election counts against that.
        let is_leaderless = !self.consensus.leads() && !self.election_timer.has_leader();
        let wanted_index = self.consensus.last_index() + u64::from(self.has_batch() || is_leaderless);
        self.progress.sample(self.state.summary.index, wanted_index, now);
        self.progress.sample_commit(self.consensus.committed(), now);
    }

    fn has_batch(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.batch_due().is_some())
    }

    /// Notes what the replica would still know of its membership after a restart.
    fn review_membership(&mut self) {
        let is_noted = self.noted == self.identity() && !self.consensus.is_noting();
        self.was_rebuilt |= self.is_rebuilt;
        self.is_rebuilt = self.is_voter() && !self.is_repairing() && (self.is_rebuilt || is_noted);
        if is_noted {
            self.members_known_at = self.state.summary.members_changed_at;
        }
    }

    /// Forgets the places of the entries that no member will need.
    fn compact_log(&mut self, now: Instant) {
        // A transfer starts from the last checkpoint, so the log must reach back to that.
        self.consensus.log_mut().compact(self.everywhere.min(self.state.saved_index()));
        let kept_blocks =
            if self.is_feeding(now) { self.retained } else { self.retained / ENTRIES_PER_KEPT_BLOCK };
        self.consensus.log_mut().limit_archive(kept_blocks as usize);
    }

    /// The spaces that the store must keep for this replica.
    pub fn spaces(&self) -> impl Iterator<Item = SpaceId> {
        let offspring = self.state.offspring.iter().filter_map(|it| it.space);
        [self.state.space, self.transfer.space()].into_iter().filter(|space| space.0 != 0).chain(offspring)
    }

    /// How much a checkpoint must write again so that this replica keeps none of the log before `stale`.
    pub fn bytes_before(&self, stale: Address, cx: ReadContext) -> u64 {
        if self.state.first_pending_address().is_some_and(|it| it < stale) && !self.is_held_back(cx) {
            self.state.pending_bytes()
        } else {
            0
        }
    }

    /// How much every checkpoint will have to write again, for as long as this replica applies nothing.
    pub fn stuck_bytes(&self) -> u64 {
        let is_stuck = self.stuck_at == Some(self.state.summary.index) && !self.is_log_only();
        if is_stuck { self.state.pending_bytes() } else { 0 }
    }

    /// Says where the entries begin that are not applied. If that is before `stale`, the shard is stuck, and they are
    /// written again, if they fit, so that it does not keep the whole log from being reclaimed. That helps only if
    /// `all_fit`: those of the node's other stuck replicas too.
    pub fn unapplied_from(
        &mut self,
        stale: Address,
        all_fit: bool,
        cx: &mut Context,
        log: &mut impl Log,
    ) -> Option<Address> {
        // A backlog that takes many checkpoints to apply would be written again by each of them.
        if self.state.first_pending_address()? < stale && !self.is_held_back(cx.read()) {
            self.stuck_at = Some(self.state.summary.index);
            let bytes = self.state.pending_bytes();
            if all_fit && bytes <= cx.quotas.room.for_carrying() {
                cx.quotas.room.count_bytes(bytes);
                cx.local.counters.entries_carried += 1;
                // A crash that left only the first of them would have a later replay take those for replacements of the rest.
                log.together(|mut log| self.rewrite_unapplied(&mut log));
            }
        }
        self.state.pending_mut().iter().map(|entry| entry.address).min()
    }

    fn rewrite_unapplied(&mut self, log: &mut impl Log) {
        for entry in self.state.pending_mut() {
            entry.address = log.append_entry(entry.header, &entry.data);
            self.consensus.log_mut().relocate(entry.header.index, entry.address);
        }
    }

    /// Has an idle shard that this replica leads show that it still works.
    pub fn probe(&mut self, cx: &mut Context) {
        if let Some(leader) = &mut self.leader {
            leader.at_work(&mut self.state, cx).probe(&self.progress);
        }
    }

    /// Whether this replica has long waited as a leader for a record, or to apply a committed entry, as when reads of the index hang.
    /// A queue that advances does not count, since the next leader would have the same.
    pub fn awaits_stalled_index(&self, cx: ReadContext) -> bool {
        let (applied, committed) = (self.state.summary.index, self.consensus.committed());
        self.consensus.leads()
            && self.progress.cannot_apply(applied, committed, cx.now)
            && !self.has_advancing_backlog(cx)
            || self.has_hung_lookup(cx.now)
    }

    /// Whether the shard accepts and delivers messages, if this replica leads it.
    pub fn service(&self, cx: ReadContext) -> Service {
        let (applied, committed) = (self.state.summary.index, self.consensus.committed());
        match (self.progress.stall(self.leader.as_ref(), applied, committed, cx.now), &self.leader) {
            _ if !self.consensus.leads() => Service::Unreported,
            (Some(stall), _) => stall,
            (None, Some(_)) if self.has_hung_lookup(cx.now) => Service::NotReading,
            (None, Some(leader)) => leader.service(&self.progress, &self.state, cx),
            // It is handing over.
            (None, None) => Service::Unproven,
        }
    }

    pub fn status(&self) -> ReplicaStatus {
        let role = match self.consensus.role() {
            _ if !self.is_voter() => Role::Learner,
            _ if self.is_repairing() => Role::Follower,
            raft::StateRole::Leader => Role::Leader,
            raft::StateRole::Follower => Role::Follower,
            raft::StateRole::Candidate | raft::StateRole::PreCandidate => Role::Candidate,
        };
        let lags = self.consensus.followers().filter(|_| self.consensus.leads()).map(|follower| Lag {
            node: follower.id.node().0,
            entries: self.consensus.last_index().saturating_sub(follower.matched),
        });
        let nodes = |ids: &[u64]| ids.iter().map(|&id| ReplicaId(id).node().0).collect();
        // A log-only replica has nothing that a salvage could go on from.
        let of_copy = |value: u64| if self.has_copy() { value } else { 0 };
        ReplicaStatus {
            lags: lags.collect(),
            shard: self.shard.0,
            role: role.into(),
            term: self.consensus.term(),
            leader: self.route().leader,
            last_index: of_copy(self.consensus.last_index()),
            unread_topics: Vec::new(),
            last_term: of_copy(self.consensus.last_term()),
            applied_index: of_copy(self.state.summary.index),
            durable_index: of_copy(self.state.summary.index.min(self.consensus.last_durable())),
            voters: nodes(&self.state.summary.voters),
            coming: nodes(&self.state.summary.coming),
            going: nodes(&self.state.summary.going),
            service: Service::Unreported.into(),
            lacks_room: self.demand.waiting_since.is_some(),
            repair: self.repair_status().into(),
            end_hash: self.end_hash(),
        }
    }
}
