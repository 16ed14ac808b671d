//! What a shard does about replicas whose disks are short of room.
//!
//! A shard accepts sends while a majority of its voters have room. A follower without room then pauses: it takes no
//! entries, as if it were away, but it still votes. When no such majority exists, the leader refuses sends and
//! rate-limits all other calls, and the followers may use more of their remaining room to take those.
//!
//! A follower that cannot catch up beside its old copy may discard that copy. It keeps its id and its vote, and
//! it remembers where its log ended, so that it never helps to elect a leader that lacks an entry it has confirmed.
//! If the shard cannot go on without that follower, it becomes [log-only](super::log_only).

use std::time::Duration;

use raft::eraftpb::{EntryType, Message};
use runnel_cluster::control::REPLICAS;
use runnel_cluster::peer::{CatchUp, Health};
use runnel_model::config::{HEARTBEAT, SILENCE};
use runnel_model::ids::ReplicaId;
use runnel_model::message::Address;
use runnel_model::summary::{LogEnd, Summary};
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use smallvec::SmallVec;

use super::Shard;
use crate::consensus::{Consensus, EntryLog};
use crate::context::{Context, ReadContext};
use crate::leader::{Allowance, VotersRoom};
use crate::state::State;

/// A follower that calls its disk slow is taken to hang once it has confirmed nothing for this long.
const HUNG_AFTER: Duration = Duration::from_secs(2);
/// A voter with room that has been silent for less than this, and is still connected, may only have been held up.
const BRIEF_SILENCE: Duration = Duration::from_secs(2);

/// More than how many times its own size an entry can add to the index, times the appends that come in one tick.
const WORST_GROWTH: u64 = 1 << 12;

/// A follower's need for room on its disk.
#[derive(Default)]
pub struct Demand {
    /// What the leader said last about catching up.
    pub catch_up: CatchUp,
    /// The disk has no room for the entries that this replica lacks, so it takes none.
    pub is_paused: bool,
    /// Since when the replica has been unable to catch up for lack of room.
    pub(super) waiting_since: Option<Instant>,
    /// By how much an earlier transfer outgrew the leader's estimate of it.
    pub(super) underestimate: u64,
    /// That says nothing about a shard which has since shrunk below this.
    pub(super) underestimate_lapses_below: u64,
    /// A move that needs another copy was too slow for its sender's log, so each of these doubles its rate.
    pub(super) copies_received: u32,
    /// Since when leaders have said that the shard is stopped, while the other voters have got no further.
    pub(super) stopped_since: Option<Instant>,
    /// Until then the backlog that the leader has told of may be that of a copy which a transfer has replaced.
    pub(super) outdated_until: Instant,
}

impl Demand {
    /// Call when a transfer has replaced the copy. The leader needs a report to measure its backlog, and one to answer.
    pub(super) fn note_new_copy(&mut self, now: Instant) {
        self.copies_received += 1;
        self.outdated_until = now + 3 * HEARTBEAT;
    }

    /// Takes what a leader says. What a new leader does not know yet stays as an earlier one has said it.
    pub(super) fn hear(&mut self, news: CatchUp, now: Instant) {
        let log_bytes = news.log_bytes.or(self.catch_up.log_bytes);
        let on_all_others = news.on_all_others.or(self.catch_up.on_all_others);
        let earlier_doubt = self.catch_up.unproven_from.filter(|_| news.on_all_others.is_none());
        let unproven_from = news.unproven_from.or(earlier_doubt);
        let is_still_stopped = news.is_stopped && on_all_others == self.catch_up.on_all_others;
        self.stopped_since = is_still_stopped.then(|| self.stopped_since.unwrap_or(now));
        self.catch_up = CatchUp { log_bytes, on_all_others, unproven_from, ..news };
    }
}

impl Shard {
    /// Tells the leader whether the shard has a majority with room, and otherwise how much it may log.
    pub(super) fn watch_disks(&mut self, cx: ReadContext) {
        let health_within = |node: NodeId, silence: Duration| -> Option<Health> {
            let peer = cx.view.peers.all.get(&node).filter(|peer| peer.heard_within(cx.now, silence));
            if node == cx.view.node { Some(cx.view.health) } else { peer.map(|peer| peer.health) }
        };
        let health = |node: NodeId| health_within(node, SILENCE);
        let is_working = |id: ReplicaId, health: Health| {
            health.serving
                && !(health.declines_leadership && self.followers.stuck_for(id, cx.now) >= HUNG_AFTER)
        };
        let is_full = |id: ReplicaId, health: Health| health.nearly_full || self.followers.is_log_only(id);
        // Voters that have room may soon be a majority that accepts sends, after a handover or once they have caught up.
        let has_room = |&id: &ReplicaId| {
            health_within(id.node(), BRIEF_SILENCE).is_some_and(|it| is_working(id, it) && !is_full(id, it))
                && !self.followers.waits_for_room(id)
        };
        let may_pass = self.is_majority(&self.voters().filter(has_room).collect::<SmallVec<[_; 4]>>(), None);
        // A disk that hangs, or a replica that is far behind, cannot stand in for one that is full.
        let can_confirm = |id: ReplicaId| {
            let is_prompt = health(id.node()).is_some_and(|health| is_working(id, health));
            id == self.id() || is_prompt && !self.is_far_behind(id, cx)
        };
        let mut voters: SmallVec<[ReplicaId; 4]> = self.voters().filter(|&id| can_confirm(id)).collect();
        let is_stalled =
            |&id: &ReplicaId| self.followers.takes_no_entries(id) && self.followers.waits_for_room(id);
        let confirming: SmallVec<[ReplicaId; 4]> =
            voters.iter().copied().filter(|id| !is_stalled(id)).collect();
        let is_stopped = !self.is_majority(&confirming, None);
        voters.retain(|&mut id| health(id.node()).is_some_and(|health| !is_full(id, health)));
        let full =
            self.voters().filter_map(|id| Some((id, health(id.node()).filter(|&it| is_full(id, it))?)));
        // A voter that takes no entries must not stop the others by having no room for any.
        let allowance = |(id, health): (ReplicaId, Health)| match health.shard_allowance {
            0 if !is_stopped && !confirming.contains(&id) => Allowance { common: u32::MAX, last: u32::MAX },
            common => Allowance { common, last: health.last_allowance },
        };
        let lower = |a: Allowance, b: Allowance| Allowance {
            common: a.common.min(b.common),
            last: a.last.min(b.last),
        };
        let allowance = full.map(allowance).reduce(lower);
        let has_majority = self.is_majority(&voters, None);
        (self.followers.with_room, self.followers.is_stopped) = (voters, is_stopped);
        // A nearly full leader writes every entry too, so it accepts sends only while it hands over and they fit.
        let can_lead = !cx.view.health.nearly_full || cx.quotas.room.above_reserve() > 0;
        self.followers.needs_all_voters = !(has_majority && can_lead);

        let mut shares: SmallVec<[u64; 4]> = self
            .voters()
            .filter_map(|id| health(id.node()))
            .map(|it| it.subject_share.unwrap_or(u64::MAX))
            .collect();
        // A shard needs room on two disks, so the second largest share counts.
        shares.sort_unstable();
        let subject_share = shares.get(shares.len().saturating_sub(2)).copied().unwrap_or(u64::MAX);

        let any_is_log_only = self.voters().any(|id| self.followers.is_log_only(id));
        if let Some(leader) = &mut self.leader {
            leader.set_voters_room(VotersRoom { any_is_log_only, subject_share });
            leader.set_allowance(allowance.filter(|_| self.followers.needs_all_voters), may_pass, cx);
        }
    }

    pub(super) fn is_majority(&self, replicas: &[ReplicaId], without: Option<ReplicaId>) -> bool {
        let counts = |id: ReplicaId| Some(id) != without && replicas.contains(&id);
        let margin = |id: u64| if counts(ReplicaId(id)) { 1 } else { -1 };
        self.state.summary.majorities().into_iter().all(|voters| voters.map(margin).sum::<i32>() > 0)
    }

    /// Whether the shard that this replica leads accepts sends, and would not if a voter's disk were nearly full.
    fn relies_on(&self, voter: ReplicaId) -> bool {
        !self.followers.needs_all_voters && !self.is_majority(&self.followers.with_room, Some(voter))
    }

    fn is_far_behind(&self, id: ReplicaId, cx: ReadContext) -> bool {
        let log = self.consensus.log();
        match self.followers.last_report(id.node()) {
            _ if self.followers.without_replica.contains(&id.node()) => true,
            Some((replica, _)) if replica != id => true,
            // A discarded log ends at 0, whatever the follower had confirmed before.
            Some((_, 0)) => true,
            Some((_, reported)) => {
                let matched =
                    self.consensus.followers().find(|follower| follower.id == id).map(|it| it.matched);
                let end = reported.max(matched.unwrap_or(0));
                end < log.base() || log.bytes_after(end) > cx.view.config.backlog_bytes
            }
            None => false,
        }
    }

    /// What a leader tells the follower `to`, whose log ends at `last_index`, about catching up.
    pub(super) fn catch_up_for(&self, to: ReplicaId, last_index: Option<u64>, cx: ReadContext) -> CatchUp {
        let (log, shard_bytes) = (self.consensus.log(), cx.quotas.room.size_of(self.state.space));
        // The next leader's log may reach further back, and it would send entries before it has measured them.
        let backlog = |index| log.bytes_after(index) + if index < log.base() { shard_bytes } else { 0 };
        CatchUp {
            log_bytes: last_index.map(backlog),
            shard_bytes,
            is_needed: self.followers.needs_all_voters,
            is_stopped: self.followers.is_stopped,
            is_relied_on: self.relies_on(to),
            on_all_others: self.on_all_but(to, cx),
            log_base: log.base(),
            unproven_from: self.first_unproven_hash(to, cx),
        }
    }

    /// The newest committed entry that every voter but `follower` has in a copy of the shard, if this leader knows.
    /// No commit has counted on a learner, so for one it is just the newest committed entry. Otherwise a learner that
    /// needs a second transfer could not make room for it while a voter is down, and would never replace that voter.
    fn on_all_but(&self, follower: ReplicaId, cx: ReadContext) -> Option<LogEnd> {
        if cx.view.is_index_doubted {
            return Some(LogEnd::default());
        }
        let summary = &self.state.summary;
        let is_redundant = summary.voters.len() >= REPLICAS && !summary.is_exchanging();
        let is_learner = summary.learners.contains(&follower.0) && !summary.is_exchanging();
        let is_needed_for_repair = self.repair.is_damaged || self.may_have_last_copy(follower.node(), cx);
        if is_needed_for_repair || !is_redundant && summary.voters.contains(&follower.0) {
            return Some(LogEnd::default());
        }
        let mut index = summary.index.min(self.consensus.last_durable());
        let others =
            self.consensus.followers().filter(|it| it.id != follower && summary.voters.contains(&it.id.0));
        for other in others.filter(|_| !is_learner) {
            index = index.min(self.followers.copy_reaches(&other).or_else(|| self.seen_in_copy(other.id))?);
        }
        let term = raft::Storage::term(self.consensus.log(), index);
        Some(term.map_or(LogEnd::default(), |term| LogEnd { term, index }))
    }

    /// Remembers how far a voter's copy reaches. If that voter fails and the full one restarts, nobody else knows.
    pub(super) fn see_copy(&mut self, voter: ReplicaId, committed: u64) {
        let voters = &self.state.summary.voters;
        self.seen_in_copies.insert(voter, committed);
        self.seen_in_copies.retain(|id, _| voters.contains(&id.0));
    }

    /// How far a voter's copy reached before this term. A leader may not have synced what it calls committed, but then
    /// the other two have it, and neither is behind. That holds only for what the present voters have committed.
    fn seen_in_copy(&self, voter: ReplicaId) -> Option<u64> {
        let seen = self.seen_in_copies.get(&voter).copied();
        seen.filter(|&index| index > self.state.summary.members_changed_at)
    }

    /// Whether a transfer would take less room than the entries from `last_index` up to its checkpoint.
    pub(super) fn is_transfer_smaller(&self, last_index: u64, cx: ReadContext) -> bool {
        let log = self.consensus.log();
        let replaced = log.bytes_after(last_index).saturating_sub(log.bytes_after(self.state.saved_index()));
        cx.quotas.room.size_of(self.state.space) < replaced
    }

    /// Whether every member is known to have the entries that this replica's last checkpoint reflects.
    pub fn is_checkpoint_everywhere(&self) -> bool {
        self.everywhere >= self.state.saved_index()
    }

    /// The last entry that every member is known to have, and the address of the next, if this replica has applied
    /// that one and another member is short of room. A restart must not forget the entries from there on, because a
    /// member that lacked even one of them would need a transfer.
    pub fn entries_to_keep(&self, cx: ReadContext) -> Option<(LogEnd, Address)> {
        let (log, shard_bytes) = (self.consensus.log(), cx.quotas.room.size_of(self.state.space));
        let is_short_of_room = |node: NodeId| {
            let peer = cx.view.peers.all.get(&node).filter(|peer| peer.heard_within(cx.now, SILENCE));
            peer.is_some_and(|peer| peer.health.room_for_moves <= shard_bytes)
        };
        let index = self.everywhere.max(log.base());
        if index >= self.state.summary.index || !self.member_nodes().any(is_short_of_room) {
            return None;
        }
        let term = raft::Storage::term(log, index).ok()?;
        Some((LogEnd { term, index }, log.address_of(index + 1)?))
    }

    /// Whether Raft has this replica as the leader, even if it is handing over.
    pub fn leads(&self) -> bool {
        self.consensus.leads()
    }

    /// Whether the replica is a voter as far as it knows, or has discarded or lost its copy and so may be one.
    pub fn has_vote(&self) -> bool {
        self.is_voter() || self.discarded.is_some() || self.has_lost_checkpoint()
    }

    /// False from when the replica discards its copy of the shard until it has received a new one.
    pub fn has_copy(&self) -> bool {
        self.discarded.is_none()
    }

    pub(super) fn has_log(&self) -> bool {
        self.has_copy() || self.is_log_only()
    }

    /// Whether the replica ignores entries, because it has no room for them or no log to add them to. A log-only replica
    /// takes them only while its shard needs it, since they would otherwise include every message.
    pub(super) fn takes_no_entries(&self) -> bool {
        self.demand.is_paused
            || self.is_paused_for_repair()
            || !self.has_log()
            || self.is_log_only() && !self.demand.catch_up.is_needed
    }

    /// Says whether an append fits on the disk, and counts it against the room if so. Backlogs are judged only at each
    /// tick, and leaders can send more in between than there is room for.
    pub(super) fn claim_room_for(&self, append: &Message, cx: &mut Context) -> bool {
        let room = match self.demand.catch_up {
            CatchUp { log_bytes: None, .. } => cx.quotas.room.above_threshold(),
            CatchUp { is_needed: true, .. } => cx.quotas.room.for_needed_entries(),
            CatchUp { .. } => cx.quotas.room.above_reserve(),
        };
        let bytes: u64 = append.entries.iter().map(|entry| entry.data.len() as u64).sum();
        let fits = bytes <= room;
        if fits {
            cx.quotas.room.count_bytes(bytes);
            // Decoding the entries is worth its time only if what they can add to the index might not fit.
            if bytes.saturating_mul(WORST_GROWTH) > room {
                let commands = append.entries.iter().filter(|it| it.entry_type == EntryType::EntryNormal);
                cx.quotas
                    .room
                    .promise(commands.map(|entry| self.state.unread_key_bytes_of(&entry.data)).sum());
            }
        }
        fits
    }

    /// Whether the shard would stop accepting sends if this node's disk became nearly full.
    pub fn is_relied_on(&self) -> bool {
        if self.leads() { self.relies_on(self.id()) } else { self.demand.catch_up.is_relied_on }
    }

    /// For how long the replica has been unable to catch up for lack of room, or `None` if it is able to.
    pub fn waited_for_room(&self, now: Instant) -> Option<Duration> {
        self.demand.waiting_since.map(|since| now - since)
    }

    /// About how much room the shard takes, as the leader has it.
    pub fn current_bytes(&self, cx: ReadContext) -> u64 {
        let shard_bytes = self.demand.catch_up.shard_bytes;
        match self.leads() {
            true => cx.quotas.room.size_of(self.state.space),
            false if shard_bytes < self.demand.underestimate_lapses_below => shard_bytes,
            false => shard_bytes + self.demand.underestimate,
        }
    }

    /// How much room a transfer of this shard may take now.
    pub(super) fn room_for_transfer(&self, cx: ReadContext) -> u64 {
        let is_joining =
            cx.view.cluster.shard(self.shard).is_some_and(|it| it.joining.contains(&cx.view.node.0));
        let stops_no_shard =
            cx.view.health.nearly_full || self.demand.catch_up.is_needed && !cx.quotas.room.is_relied_on;
        if is_joining && !self.has_vote() {
            cx.quotas.room.for_moves()
        } else if stops_no_shard {
            cx.quotas.room.above_reserve()
        } else {
            cx.quotas.room.above_threshold()
        }
    }

    /// Whether the replica's copy of the shard can go: both other voters have had all of it, and more.
    pub fn can_discard(&self, cx: ReadContext) -> bool {
        self.has_copy() && self.redundant_through(cx).is_some()
    }

    /// An entry that all other voters have had, and that lies beyond everything which this follower has confirmed.
    pub(super) fn redundant_through(&self, cx: ReadContext) -> Option<LogEnd> {
        if self.must_keep_for_descendants(cx) {
            return None;
        }
        let is_following = self.election_timer.has_leader() && !self.leads();
        // The child of a missed split has a vote, and has confirmed nothing.
        let least = u64::from(self.has_copy());
        let is_beyond = |entry: &LogEnd| (least..entry.index).contains(&self.last_confirmable());
        self.demand
            .catch_up
            .on_all_others
            .filter(|entry| is_following && is_beyond(entry) && self.state.offspring.is_empty())
    }

    /// The highest index that the replica can have confirmed to a leader.
    pub(super) fn last_confirmable(&self) -> u64 {
        self.consensus.last_index().max(self.discarded.map_or(0, |end| end.index))
    }

    /// Gives up the replica's copy of the shard, to make room for a transfer.
    pub fn discard(&mut self, cx: &mut Context) {
        tracing::warn!(
            shard = self.shard.0,
            "discarding an outdated copy of the shard to make room for a new one"
        );
        cx.local.counters.copies_discarded += 1;
        let end = LogEnd { term: self.consensus.last_term(), index: self.consensus.last_index() };
        let state = State::new(cx.quotas.new_space(), Summary::default(), cx.local.random());
        self.replace_copy(end, state, EntryLog::default());
    }

    /// Puts an empty `state` and `log` in the place of what the replica has. It will vote for no log that ends before `end`.
    pub(super) fn replace_copy(&mut self, end: LogEnd, state: State, log: EntryLog) {
        let (leader, vote) = (self.consensus.leader(), self.consensus.vote());
        self.consensus = Consensus::new(self.id(), log, vote, state.summary.index, &state.summary);
        (self.state, self.discarded) = (state, Some(end));
        (self.transfer, self.members_changed_at, self.message_repair) = Default::default();
        if let Some(leader) = leader {
            self.consensus.follow(leader, vote.term, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use raft::eraftpb::MessageType;
    use runnel_cluster::peer::{Entry, Lead, RaftMessage, Report};
    use runnel_model::message::Address;
    use runnel_model::storage::{EntryHeader, Log, Room};
    use runnel_proto::ShardId;
    use runnel_proto::wire::Member;

    use super::*;
    use crate::context::Fixture;
    use crate::shard::Replay;

    const SHARD: ShardId = ShardId(1);
    const TERM: u64 = 2;

    /// A log that forgets everything.
    struct NoLog;

    impl Log for NoLog {
        fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
            Address(1)
        }

        fn append_note(&mut self, _: &[u8]) -> Address {
            Address(1)
        }
    }

    fn founder(node: u32) -> ReplicaId {
        ReplicaId::founder(NodeId(node))
    }

    fn receive(replica: &mut Shard, fixture: &mut Fixture, from: u32, message: Message) {
        let message = Message { from: founder(from).0, to: replica.id().0, ..message };
        replica.receive(
            RaftMessage::from_raft(SHARD.0, message, Duration::ZERO).unwrap(),
            &mut fixture.context(),
        );
        replica.advance(&mut fixture.context(), &mut NoLog);
        replica.synced(Address(u64::MAX));
    }

    /// Node 3's replica, which has confirmed the entries up to 5 to the leader on node 1.
    fn follower() -> (Shard, Fixture) {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(3), cluster, Instant::ZERO);
        let mut replica = Shard::founder(SHARD, &mut fixture.context());
        let entries =
            (2..=5).map(|index| Entry { term: TERM, membership: false, data: Bytes::new() }.into_raft(index));
        let append = Message {
            msg_type: MessageType::MsgAppend,
            term: TERM,
            index: 1,
            log_term: 1,
            ..Message::default()
        };
        receive(&mut replica, &mut fixture, 1, Message { entries: entries.collect(), ..append });
        assert_eq!(replica.consensus.last_index(), 5);
        (replica, fixture)
    }

    #[test]
    fn a_copy_that_has_just_been_received_is_not_discarded_for_the_backlog_of_the_old_one() {
        let (mut replica, mut fixture) = follower();
        let on_all_others = Some(LogEnd { term: TERM, index: 99 });
        let catch_up = CatchUp { is_needed: true, is_stopped: true, on_all_others, ..CatchUp::default() };
        replica.demand.catch_up = catch_up;
        replica.demand.hear(catch_up, fixture.now);
        fixture.now += Duration::from_secs(6);
        let summary = Summary { index: 95, term: TERM, ..replica.state.summary.clone() };
        let received = State::new(fixture.quotas.new_space(), summary, 1);
        replica.install(received, 0, &mut fixture.context());
        assert_eq!(replica.consensus.last_index(), 95);
        replica.demand.waiting_since = Some(fixture.now);
        for is_discarded in [false, false, false, true] {
            replica.tend_log_only(&mut fixture.context());
            assert_eq!(replica.is_log_only(), is_discarded);
            fixture.now += HEARTBEAT;
        }
    }

    #[test]
    fn a_replica_that_has_discarded_its_log_votes_as_if_it_still_had_it_also_after_a_restart() {
        let (mut replica, mut fixture) = follower();
        replica.discard(&mut fixture.context());
        let restarted =
            Shard::recover(replica.identity(), None, Replay::default(), &mut fixture.context()).unwrap();
        for mut replica in [replica, restarted] {
            assert_eq!((replica.consensus.last_index(), replica.is_voter()), (0, false));
            let mut grants = |term, (log_term, index)| {
                let request = Message {
                    msg_type: MessageType::MsgRequestVote,
                    term,
                    log_term,
                    index,
                    ..Message::default()
                };
                receive(&mut replica, &mut fixture, 2, request);
                replica.consensus.vote().for_replica == founder(2).0
            };
            assert!(
                !grants(3, (TERM, 4)),
                "it voted for a candidate that lacks an entry which it has confirmed"
            );
            assert!(!grants(4, (1, 9)));
            assert!(grants(5, (TERM, 5)));
        }
    }

    #[test]
    fn a_thrifty_leader_never_sends_only_to_a_follower_that_takes_no_entries() {
        use MessageType::{MsgAppendResponse, MsgRequestVoteResponse, MsgTimeoutNow};
        let message = |msg_type, term, index| Message { msg_type, term, index, ..Message::default() };
        let recipients_of_a_proposal = |replica: &mut Shard| {
            let index = replica.consensus.propose_thriftily(Bytes::new());
            let has_entry = |message: &Message| message.entries.iter().any(|entry| entry.index == index);
            let messages = replica.consensus.take_messages().filter(has_entry);
            messages.map(|message| ReplicaId(message.to).node().0).collect::<Vec<_>>()
        };
        let (mut replica, mut fixture) = follower();
        receive(&mut replica, &mut fixture, 1, message(MsgTimeoutNow, TERM, 0));
        receive(&mut replica, &mut fixture, 1, message(MsgRequestVoteResponse, TERM + 1, 0));
        for node in [1, 2] {
            receive(&mut replica, &mut fixture, node, message(MsgAppendResponse, TERM + 1, 6));
        }
        assert_eq!(recipients_of_a_proposal(&mut replica), [1]);
        replica.advance(&mut fixture.context(), &mut NoLog);
        replica.synced(Address(u64::MAX));

        // The follower pauses, and only then confirms the entry that it was syncing.
        let report =
            Report { replica: founder(1).0, term: TERM + 1, takes_no_entries: true, ..Report::default() };
        replica.follower_reported(NodeId(1), report, None, &mut fixture.context());
        receive(&mut replica, &mut fixture, 1, message(MsgAppendResponse, TERM + 1, 7));
        assert!(recipients_of_a_proposal(&mut replica).contains(&2));
    }

    #[test]
    fn a_node_that_has_room_but_no_replica_does_not_stand_in_for_a_full_one() {
        let (mut replica, mut fixture) = follower();
        let message = |msg_type, term| Message { msg_type, term, ..Message::default() };
        receive(&mut replica, &mut fixture, 1, message(MessageType::MsgTimeoutNow, TERM));
        receive(&mut replica, &mut fixture, 1, message(MessageType::MsgRequestVoteResponse, TERM + 1));
        for node in [1, 2] {
            let peer = fixture.view.peers.all.entry(NodeId(node)).or_default();
            peer.health = Health { serving: true, nearly_full: node == 1, ..Health::default() };
            peer.heard_at = Some(Instant::ZERO);
        }
        replica.reported_none(NodeId(2), &mut fixture.context());
        replica.watch_disks(fixture.read());
        assert!(replica.followers.needs_all_voters);

        let report = Report { replica: founder(2).0, term: TERM + 1, last_index: 5, ..Report::default() };
        replica.reported(NodeId(2), report, None, &mut fixture.context());
        replica.watch_disks(fixture.read());
        assert!(!replica.followers.needs_all_voters);
    }

    #[test]
    fn a_leader_lets_a_follower_discard_only_what_the_other_follower_has() {
        let (mut replica, mut fixture) = follower();
        let from_leader = |msg_type, term, index| Message { msg_type, term, index, ..Message::default() };
        receive(&mut replica, &mut fixture, 1, from_leader(MessageType::MsgTimeoutNow, TERM, 0));
        receive(&mut replica, &mut fixture, 1, from_leader(MessageType::MsgRequestVoteResponse, TERM + 1, 0));
        receive(&mut replica, &mut fixture, 1, from_leader(MessageType::MsgAppendResponse, TERM + 1, 6));
        receive(&mut replica, &mut fixture, 2, from_leader(MessageType::MsgAppendResponse, TERM + 1, 3));
        replica.finish(&mut fixture.context());
        replica.advance(&mut fixture.context(), &mut NoLog);
        replica.state.take_changes();
        replica.state.saved();

        let mut limits_after_reports = |has_no_copy| {
            for (node, last_index) in [(1, 6), (2, 3)] {
                let replica_id = founder(node).0;
                let report = Report {
                    replica: replica_id,
                    term: TERM + 1,
                    last_index,
                    has_no_copy,
                    ..Report::default()
                };
                replica.follower_reported(NodeId(node), report, None, &mut fixture.context());
            }
            [1, 2].map(|node| replica.on_all_but(founder(node), fixture.read()).map(|entry| entry.index))
        };
        assert_eq!(limits_after_reports(false), [Some(3), Some(6)]);
        assert_eq!(limits_after_reports(true), [Some(0), Some(0)], "a log without a copy counts as a copy");
    }

    #[test]
    fn nobody_may_discard_a_copy_for_one_whose_index_is_in_doubt() {
        let (replica, mut fixture) = follower();
        assert!(replica.report(NodeId(1), fixture.read()).is_whole());
        assert_ne!(replica.on_all_but(founder(1), fixture.read()), Some(LogEnd::default()));
        fixture.view.is_index_doubted = true;
        assert!(!replica.report(NodeId(1), fixture.read()).is_whole());
        assert_eq!(replica.on_all_but(founder(1), fixture.read()), Some(LogEnd::default()));
    }

    #[test]
    fn set_aside_data_is_needed_unless_two_other_nodes_offer_a_repair_now() {
        let (mut replica, mut fixture) = follower();
        replica.found_damage("a test says so", &mut fixture.context());
        let mut is_needed_after = |node, offered_bytes, delay| {
            fixture.now += delay;
            let report =
                Report { replica: founder(node).0, last_index: 5, offered_bytes, ..Report::default() };
            replica.reported(NodeId(node), report, None, &mut fixture.context());
            replica.may_need_set_aside_data(fixture.now)
        };
        assert!(is_needed_after(1, Some(9), Duration::ZERO), "the only source may be damaged too");
        assert!(is_needed_after(2, None, Duration::ZERO), "node 2 is behind");
        assert!(!is_needed_after(2, Some(9), Duration::ZERO));
        assert!(is_needed_after(1, Some(9), SILENCE), "node 2 has gone");
    }

    #[test]
    fn a_learner_may_discard_its_copy_although_a_voter_has_less() {
        let (mut replica, mut fixture) = follower();
        let message = |msg_type, term, index| Message { msg_type, term, index, ..Message::default() };
        receive(&mut replica, &mut fixture, 1, message(MessageType::MsgTimeoutNow, TERM, 0));
        receive(&mut replica, &mut fixture, 1, message(MessageType::MsgRequestVoteResponse, TERM + 1, 0));
        receive(&mut replica, &mut fixture, 1, message(MessageType::MsgAppendResponse, TERM + 1, 6));
        replica.finish(&mut fixture.context());
        replica.advance(&mut fixture.context(), &mut NoLog);

        let learner = ReplicaId::fresh(NodeId(4), 9);
        replica.state.summary.learners.push(learner.0);
        assert_eq!(replica.on_all_but(founder(1), fixture.read()), None, "node 2 has been heard from");
        assert_eq!(replica.on_all_but(learner, fixture.read()).map(|entry| entry.index), Some(6));
    }

    /// An offer to node 3 of the entries after 4, which all have the term `term`.
    fn offer(term: u64, last: u64) -> RaftMessage {
        let entries = (5..=last).map(|_| Entry { term, membership: false, data: Bytes::new() }).collect();
        let (kind, from, to) = (MessageType::MsgAppend as i32, founder(2).0, founder(3).0);
        RaftMessage { kind, from, to, term, index: 4, log_term: TERM, entries, ..RaftMessage::default() }
    }

    #[test]
    fn an_offered_log_replaces_entries_only_if_it_is_newer_and_there_is_no_leader() {
        let (mut replica, mut fixture) = follower();
        let mut end_after = |replica: &mut Shard, offer| {
            replica.log_offered(offer, &mut fixture.context());
            replica.advance(&mut fixture.context(), &mut NoLog);
            let end = (replica.consensus.last_term(), replica.consensus.last_index());
            replica.lose_leader(fixture.read());
            end
        };
        assert_eq!(end_after(&mut replica, offer(TERM + 1, 6)), (TERM, 5), "it still has a leader");
        assert_eq!(end_after(&mut replica, offer(TERM + 1, 6)), (TERM + 1, 6));
        assert!(replica.consensus.term() > TERM + 1, "a leader of its term may count on what it had");
        assert_eq!(end_after(&mut replica, offer(TERM, 9)), (TERM + 1, 6), "an older log has won");
    }

    #[test]
    fn a_checkpoint_writes_unapplied_entries_again_only_if_they_fit() {
        let (mut replica, mut fixture) = follower();
        let entry = Entry { term: TERM, membership: false, data: vec![0; 1_000].into() }.into_raft(6);
        let append = Message {
            msg_type: MessageType::MsgAppend,
            term: TERM,
            index: 5,
            log_term: TERM,
            ..Message::default()
        };
        receive(&mut replica, &mut fixture, 1, Message { entries: vec![entry].into(), ..append });
        for (free_bytes, carried) in [(900, 0), (1_100, 1)] {
            fixture.quotas.room.reported(Room { free_bytes, ..Room::default() }, 0);
            replica.unapplied_from(Address(u64::MAX), true, &mut fixture.context(), &mut NoLog);
            assert_eq!(fixture.local.counters.entries_carried, carried);
        }
    }

    #[test]
    fn appends_between_two_ticks_take_no_more_than_the_room_that_there_is() {
        // A backlog of unknown size must leave a threshold and a quarter free, and one of known size the reserve.
        for (log_bytes, taken) in [(None, 2), (Some(0), 5)] {
            let (mut replica, mut fixture) = follower();
            replica.demand.catch_up.log_bytes = log_bytes;
            let room =
                Room { free_bytes: 7_500, threshold_bytes: 4_000, reserve_bytes: 2_000, ..Room::default() };
            fixture.quotas.room.reported(room, 0);
            for index in 5..15 {
                let entry = Entry { term: TERM, membership: false, data: vec![0; 1_000].into() };
                let append = Message {
                    msg_type: MessageType::MsgAppend,
                    term: TERM,
                    index,
                    log_term: TERM,
                    ..Message::default()
                };
                receive(
                    &mut replica,
                    &mut fixture,
                    1,
                    Message { entries: vec![entry.into_raft(index + 1)].into(), ..append },
                );
            }
            assert_eq!(replica.consensus.last_index(), 5 + taken);
        }
    }

    #[test]
    fn a_follower_remembers_its_backlog_until_a_new_leader_has_measured_it() {
        let (mut replica, mut fixture) = follower();
        for (node, log_bytes, expected) in [(1, Some(9_000), 9_000), (2, None, 9_000), (2, Some(7), 7)] {
            let catch_up = CatchUp { log_bytes, ..CatchUp::default() };
            let lead = Some(Lead { to: replica.id().0, catch_up, ..Lead::default() });
            let (term, leader) = (TERM + u64::from(node), founder(node));
            let report = Report { shard: SHARD.0, replica: leader.0, term, lead, ..Report::default() };
            replica.reported(leader.node(), report, None, &mut fixture.context());
            assert_eq!(replica.demand.catch_up.log_bytes, Some(expected));
        }
    }

    #[test]
    fn what_the_other_voters_have_is_not_forgotten_when_a_new_leader_does_not_know_it() {
        let (mut demand, on_all_others) = (Demand::default(), Some(LogEnd { term: 2, index: 9 }));
        demand.hear(CatchUp { on_all_others, ..CatchUp::default() }, Instant::ZERO);
        demand.hear(CatchUp::default(), Instant::ZERO);
        assert_eq!(demand.catch_up.on_all_others, on_all_others);
    }
}
