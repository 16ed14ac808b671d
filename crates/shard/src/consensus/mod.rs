//! One Raft group member: the `raft` crate's state machine, and the order of writing and sending.
//!
//! A leader's messages go out at once, beside its own write. Anyone else's wait until everything that
//! the replica has written before them is durable, except for pre-votes. The crate's clock is never
//! ticked: a thousand quiet shards must cost nothing, so elections and retransmission are driven by heartbeats
//! between nodes.
//!
//! A commit needs only one of two followers. So a lightly loaded leader is *thrifty*, as in Paxos: it sends a new
//! entry at once only to the follower that last completed a quorum. The other gets the entries of a whole heartbeat
//! period in one packet and one sync, or sooner if the first is slow. This changes only when messages are sent.

mod archive;
mod log;
mod members;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use bytes::Bytes;
use raft::eraftpb::{EntryType, HardState, Message, MessageType};
use raft::{GetEntriesContext, ProgressState, Raft, StateRole};
use smallvec::SmallVec;

pub use log::EntryLog;

use runnel_cluster::peer;
use runnel_model::command::Membership;
use runnel_model::ids::{ReplicaId, SpaceId};
use runnel_model::message::Address;
use runnel_model::storage::{EntryHeader, Log};
use runnel_model::summary::{LogEnd, Summary};

/// The most data in one append, unless one entry is larger.
pub const APPEND_BYTES: u64 = 512 << 10;
/// The most appends on their way to one follower.
const APPENDS_IN_FLIGHT: usize = 512;
/// How much applied data a leader keeps in memory for a follower that is a little behind.
const SPARE_BYTES: usize = 2 << 20;
/// It keeps this much while it feeds a follower that lacks no more. Otherwise further entries would have left memory by the
/// end of each read, and the follower would never rejoin the stream.
pub const JOINING_BYTES: u64 = 2 * SPARE_BYTES as u64;
/// And this much for one that is absent. All shards send it at once when that returns, however narrow the link.
const ABSENT_BYTES: usize = 128 << 10;
/// How much a thrifty leader keeps from a follower. This much fits in one append, and is far below [`SPARE_BYTES`],
/// so the follower never depends on a read from the leader's disk.
const MAX_DEFERRED_BYTES: usize = 64 << 10;

/// Whom a leader keeps applied entries in memory for.
#[derive(Clone, Copy)]
pub enum Laggard {
    Streaming,
    /// It is being fed, and about to rejoin the stream.
    Joining,
    /// It gets little, since all shards would send it what they have in memory at once, however narrow its link.
    Absent,
}

/// What must be durable before a replica acts on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Vote {
    pub term: u64,
    pub for_replica: u64,
}

/// What the leader knows of another member.
#[derive(Clone, Copy, Debug)]
pub struct Follower {
    pub id: ReplicaId,
    pub matched: u64,
    pub next: u64,
    /// Nothing is on its way there, and more may be sent.
    pub waiting: bool,
}

/// Writes that are not durable yet, and what waits for them.
struct Unsynced {
    address: Address,
    /// The last entry among them.
    entry: Option<LogEnd>,
    /// A note of the replica's identity is among them.
    note: bool,
    /// It has a new vote. A lone voter leads before its vote is durable, and must not be heard until then.
    /// No other note may silence a leader, or one whose disk hangs could never hand over.
    vote: bool,
    messages: Vec<Message>,
}

pub struct Consensus {
    raft: Raft<EntryLog>,
    unsynced: VecDeque<Unsynced>,
    /// Messages that have waited long enough.
    released: Vec<Message>,
    written_vote: Vote,
    /// The follower whose acknowledgment last advanced the commit index.
    fastest_follower: Option<ReplicaId>,
    /// The first entry that a thrifty leader has not yet offered to every follower.
    deferred: Option<u64>,
    deferred_bytes: usize,
}

impl Consensus {
    /// All of `log` is durable, and `summary` is the state that has been applied.
    pub fn new(id: ReplicaId, mut log: EntryLog, vote: Vote, commit: u64, summary: &Summary) -> Consensus {
        log.initial.conf_state = members::conf_state(summary);
        log.initial.hard_state =
            HardState { term: vote.term, vote: vote.for_replica, commit, ..HardState::default() };
        let config = raft::Config {
            applied: summary.index,
            max_size_per_msg: APPEND_BYTES,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            pre_vote: true,
            // Followers learn of a commit with the next append or heartbeat. Nobody waits for them.
            skip_bcast_commit: true,
            ..raft::Config::new(id.0)
        };
        let raft = Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()))
            .expect("the settings are valid");
        Consensus {
            raft,
            unsynced: VecDeque::new(),
            released: Vec::new(),
            written_vote: vote,
            fastest_follower: None,
            deferred: None,
            deferred_bytes: 0,
        }
    }

    /// This member with a log that begins at a checkpoint from another replica. Any entries that it has after that
    /// checkpoint are kept, because it may have confirmed them. They must be in memory, and are written again.
    pub fn after_transfer(&self, vote: Vote, summary: &Summary) -> Consensus {
        let Summary { index, term, .. } = *summary;
        let mut new = Consensus::new(self.id(), EntryLog::after(index, term), vote, index, summary);
        if self.has_entry(index, term) {
            let later = self.raft.raft_log.entries(index + 1, None, raft::GetEntriesContext::empty(false));
            new.raft.raft_log.append(&later.expect("entries that are not applied are in memory"));
            new.commit_to(self.committed());
        }
        new
    }

    pub fn id(&self) -> ReplicaId {
        ReplicaId(self.raft.id)
    }

    pub fn term(&self) -> u64 {
        self.raft.term
    }

    pub fn vote(&self) -> Vote {
        Vote { term: self.raft.term, for_replica: self.raft.vote }
    }

    pub fn role(&self) -> StateRole {
        self.raft.state
    }

    pub fn leads(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        (self.raft.leader_id != raft::INVALID_ID).then_some(ReplicaId(self.raft.leader_id))
    }

    pub fn last_index(&self) -> u64 {
        self.raft.raft_log.last_index()
    }

    pub fn last_term(&self) -> u64 {
        self.raft.raft_log.last_term()
    }

    pub fn committed(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub fn has_entry(&self, index: u64, term: u64) -> bool {
        self.raft.raft_log.match_term(index, term)
    }

    pub fn log(&self) -> &EntryLog {
        self.raft.store()
    }

    pub fn log_mut(&mut self) -> &mut EntryLog {
        self.raft.mut_store()
    }

    /// The other members, in no order. Their progress means something only on the leader.
    pub fn followers(&self) -> impl Iterator<Item = Follower> + '_ {
        self.raft.prs().iter().filter(|(id, _)| **id != self.raft.id).map(|(&id, progress)| Follower {
            id: ReplicaId(id),
            matched: progress.matched,
            next: progress.next_idx,
            waiting: !progress.is_paused()
                && (progress.state == ProgressState::Probe || progress.next_idx == progress.matched + 1),
        })
    }

    pub fn step(&mut self, message: Message) {
        let from = message.from;
        let committed = self.committed();
        // The only errors are for proposals, which don't come this way.
        let _ = self.raft.step(message);
        if self.leads() && self.committed() > committed {
            self.fastest_follower = Some(ReplicaId(from));
        }
        // A rejection that was overtaken can push `next_idx` down to what is matched already.
        if let Some(progress) = self.raft.mut_prs().get_mut(from) {
            progress.next_idx = progress.next_idx.max(progress.matched + 1);
        }
    }

    /// Steps a message that stands for something learnt from a heartbeat.
    fn imply(&mut self, msg_type: MessageType, from: ReplicaId, term: u64, commit: u64) {
        self.step(Message { msg_type, from: from.0, to: self.raft.id, term, commit, ..Message::default() });
    }

    /// Follows a leader. `commit` must not lie beyond what this replica has confirmed to it.
    pub fn follow(&mut self, leader: ReplicaId, term: u64, commit: u64) {
        self.imply(MessageType::MsgHeartbeat, leader, term, commit);
    }

    /// Tells the leader how far this replica has committed, which a transfer may have changed.
    pub fn report_committed(&mut self) {
        if let Some(leader) = self.leader().filter(|_| !self.leads() && self.committed() > 0) {
            self.imply(MessageType::MsgAppend, leader, self.raft.term, 0);
        }
    }

    /// Takes an entry that this replica has, and that another has applied, as committed.
    pub fn commit_to(&mut self, index: u64) {
        self.raft.raft_log.commit_to(index);
    }

    /// Commits the entries that another replica's [`Summary::term_ends`] show to be committed. Says whether those reach
    /// back far enough to judge all of this log.
    ///
    /// A term's leader never overwrites its own entries. So if one of them is committed, so are its earlier ones.
    pub fn commit_within(&mut self, term_ends: &[LogEnd]) -> bool {
        let (committed, log) = (self.committed(), &self.raft.raft_log);
        let is_committed =
            |&index: &u64| term_ends.iter().any(|end| index <= end.index && log.match_term(index, end.term));
        if let Some(index) = (committed + 1..=self.last_index()).rev().find(is_committed) {
            self.commit_to(index);
        }
        let next_term = self.raft.raft_log.term(self.committed() + 1).unwrap_or_default();
        self.committed() == self.last_index()
            || term_ends.first().is_some_and(|oldest| oldest.term <= next_term)
    }

    /// Sends a follower that has made no progress whatever will show where it stands.
    pub fn probe(&mut self, follower: ReplicaId) {
        self.imply(MessageType::MsgHeartbeatResponse, follower, self.raft.term, 0);
    }

    /// Has the next probe of a follower begin at the log's first entry, though it has confirmed less. It refuses that if it lacks the one before.
    pub fn probe_from_start(&mut self, follower: ReplicaId) {
        let first = self.log().base() + 1;
        if let Some(progress) = self.raft.mut_prs().get_mut(follower.0) {
            progress.become_probe();
            progress.next_idx = progress.next_idx.max(first);
        }
    }

    /// Stops streaming entries to a follower until it has been heard from.
    pub fn unreachable(&mut self, follower: ReplicaId) {
        self.imply(MessageType::MsgUnreachable, follower, 0, 0);
    }

    /// Asks for pre-votes, so that a replica that can't win disturbs nobody.
    pub fn campaign(&mut self) {
        // A lone voter wins at once, and may do so only with all of its log durable.
        if self.raft.promotable() && self.is_log_durable() {
            self.imply(MessageType::MsgHup, self.id(), 0, 0);
        }
    }

    /// The last entry that is durable here.
    pub fn last_durable(&self) -> u64 {
        self.raft.raft_log.persisted
    }

    pub fn is_log_durable(&self) -> bool {
        self.raft.raft_log.persisted == self.last_index()
    }

    /// Becomes a follower of nobody, in `term` if that is higher.
    pub fn step_down(&mut self, term: u64) {
        self.raft.become_follower(term.max(self.raft.term), raft::INVALID_ID);
    }

    /// Has `successor` campaign as soon as it has all entries.
    pub fn hand_over(&mut self, successor: ReplicaId) {
        self.imply(MessageType::MsgTransferLeader, successor, 0, 0);
    }

    /// Has `successor` campaign as soon as the entries that are on their way have reached it. A slow disk then syncs
    /// those and the vote together. If one of them is lost, the successor may lose its election.
    pub fn hand_over_at_once(&mut self, successor: ReplicaId) {
        self.send_deferred();
        self.raft.send_timeout_now(successor.0);
    }

    pub fn stop_handing_over(&mut self) {
        self.raft.abort_leader_transfer();
    }

    /// Appends an entry as the leader, sends it to every follower, and gives its index.
    pub fn propose(&mut self, data: Bytes, membership: bool) -> u64 {
        self.send_deferred();
        self.append(data, membership);
        self.raft.bcast_append();
        self.last_index()
    }

    /// Appends an entry as the leader, and gives its index. If one follower is enough for a quorum, only the fastest
    /// is sent the entry, and the caller must call [`Consensus::send_deferred`] later.
    pub fn propose_thriftily(&mut self, data: Bytes) -> u64 {
        let progress = self.raft.prs();
        let is_streaming = |progress: &raft::Progress| progress.state == ProgressState::Replicate;
        let is_healthy_trio = progress.iter().len() == 3
            && progress.conf().learners().is_empty()
            && progress.iter().all(|(_, follower)| is_streaming(follower));
        let may_defer = is_healthy_trio && self.deferred_bytes + data.len() <= MAX_DEFERRED_BYTES;
        let fastest = self.fastest_follower.filter(|id| may_defer && progress.get(id.0).is_some());
        let Some(fastest) = fastest else { return self.propose(data, false) };
        self.deferred_bytes += data.len();
        self.append(data, false);
        self.deferred.get_or_insert(self.last_index());
        self.raft.send_append(fastest.0);
        self.last_index()
    }

    /// Sends each follower the entries that [`Consensus::propose_thriftily`] has kept from it.
    pub fn send_deferred(&mut self) {
        self.deferred_bytes = 0;
        if self.deferred.take().is_none() || !self.leads() {
            return;
        }
        let behind = self.followers().filter(|follower| follower.next <= self.last_index());
        for follower in behind.collect::<SmallVec<[Follower; 2]>>() {
            self.raft.send_append(follower.id.0);
        }
    }

    /// Stops relying on `follower` alone for commits, if a thrifty leader does.
    pub fn stop_relying_on(&mut self, follower: ReplicaId) {
        if self.fastest_follower.take_if(|fastest| *fastest == follower).is_some() {
            self.send_deferred();
        }
    }

    /// The last entry that has been offered to every follower.
    pub fn last_offered(&self) -> u64 {
        self.deferred.map_or(self.last_index(), |first| self.last_index().min(first - 1))
    }

    fn append(&mut self, data: Bytes, membership: bool) {
        assert!(self.leads(), "only a leader proposes");
        let appended = self.raft.append_entry(&mut [peer::Entry { term: 0, membership, data }.into_raft(0)]);
        assert!(appended, "no limit is set on uncommitted entries");
        if membership {
            self.raft.pending_conf_index = self.last_index();
        }
    }

    /// If this replica has just been elected and its first entry is still empty and unwritten: the term of the entry before.
    pub fn term_before_first_entry(&self) -> Option<u64> {
        let log = &self.raft.raft_log;
        let first = log.unstable.entries.last().filter(|last| self.leads() && last.data.is_empty())?;
        log.term(first.index - 1).ok().filter(|&term| term < self.raft.term)
    }

    /// Puts commands into the empty entry with which the crate begins a term, and into the appends that are to carry it.
    pub fn fill_first_entry(&mut self, data: Bytes) {
        assert!(self.term_before_first_entry().is_some(), "the entry has been neither written nor sent");
        let (term, Raft { r: core, msgs, .. }) = (self.raft.term, &mut self.raft);
        let unsent = msgs.iter_mut().flat_map(|message| message.entries.iter_mut());
        for entry in core.raft_log.unstable.entries.iter_mut().chain(unsent).filter(|it| it.term == term) {
            entry.data = data.clone();
        }
    }

    /// Commits all that this replica has, and then an entry that makes it the only member, and any entry
    /// `afterwards`, as though a leader of `term` had said so.
    pub fn salvage(&mut self, term: u64, narrowing: Option<Membership>, afterwards: Option<Vec<u8>>) {
        let (id, term, index) = (self.raft.id, term.max(self.raft.term + 1), self.last_index());
        let changes = [Membership::Salvage(self.id())].into_iter().chain(narrowing);
        let all = changes.map(|it| (true, it.encode())).chain(afterwards.map(|it| (false, it)));
        let entry = |(at, (membership, data)): (u64, (bool, Vec<u8>))| {
            peer::Entry { term, membership, data: data.into() }.into_raft(at)
        };
        let entries = Vec::from_iter((index + 1..).zip(all).map(entry));
        self.step(Message {
            msg_type: MessageType::MsgAppend,
            from: id,
            to: id,
            term,
            index,
            log_term: self.last_term(),
            commit: index + entries.len() as u64,
            entries: entries.into(),
            ..Message::default()
        });
        self.step_down(0);
    }

    /// The appends that bring the candidate which sent a `request` for a vote closer to this replica's log, if that
    /// is the more up to date. The log must be wholly in memory.
    pub fn offers_for(&self, request: &Message) -> Vec<Message> {
        let (log, mut offers) = (&self.raft.raft_log, Vec::new());
        if log.is_up_to_date(request.index, request.log_term) {
            return offers;
        }
        let is_prefix = self.has_entry(request.index, request.log_term);
        let mut index = if is_prefix { request.index } else { request.commit.max(self.log().base()) };
        // The offers reach past the candidate's last entry, so they either extend its log or replace a part of it.
        while index <= request.index && index < self.last_index() {
            let entries = log.entries(index + 1, APPEND_BYTES, GetEntriesContext::empty(false));
            let (Ok(log_term), Ok(entries)) = (log.term(index), entries) else { break };
            let next = index + entries.len() as u64;
            offers.push(Message {
                msg_type: MessageType::MsgAppend,
                from: self.raft.id,
                to: request.from,
                term: self.last_term(),
                index: std::mem::replace(&mut index, next),
                log_term,
                entries: entries.into(),
                commit: self.committed(),
                ..Message::default()
            });
        }
        offers
    }

    /// Takes one of [`Consensus::offers_for`], and says whether it had new entries.
    ///
    /// An offer is what the leader of its term could have sent, so it replaces no entry that is committed unless this log
    /// has one of a later term. That leader gets no answer. This replica also leaves its present term, whose leader
    /// may believe that it has the entries which are replaced.
    pub fn accept_offer(&mut self, offer: Message) -> bool {
        let is_new = offer.entries.last().is_some_and(|last| !self.has_entry(last.index, last.term));
        let fits = offer.index >= self.committed() && self.has_entry(offer.index, offer.log_term);
        if offer.msg_type != MessageType::MsgAppend || offer.term < self.last_term() || !is_new || !fits {
            return false;
        }
        self.step(Message { from: self.raft.id, term: offer.term.max(self.raft.term) + 1, ..offer });
        self.step_down(0);
        true
    }

    /// Sends a follower entries that have been read back, from `first` on.
    pub fn send_fetched(&mut self, follower: ReplicaId, first: u64, data: Vec<Bytes>) {
        if self.leads() && self.raft.prs().get(follower.0).is_some() {
            self.log_mut().fetched = log::Fetched { first_index: first, data };
            self.raft.send_append(follower.0);
            self.log_mut().fetched = log::Fetched::default();
        }
    }

    /// Whether [`Consensus::write`] has entries to append.
    pub fn has_unwritten(&self) -> bool {
        !self.raft.raft_log.unstable.entries.is_empty()
    }

    /// Appends the new entries to the node's log. `noted` is where the replica's identity, with its vote,
    /// has just been written.
    pub fn write(
        &mut self,
        space: SpaceId,
        noted: Option<Address>,
        log: &mut impl Log,
        mut appended: impl FnMut(EntryHeader, Address, Bytes),
    ) {
        let (mut last_address, mut last_entry) = (noted, None);
        let raft_log = &mut self.raft.r.raft_log;
        for entry in &raft_log.unstable.entries {
            let header = EntryHeader {
                space,
                index: entry.index,
                term: entry.term,
                // Members change when an entry is applied, so after a restart a replica that has one
                // change must know that the one before it is committed.
                commit: raft_log.committed.min(entry.index),
                membership: entry.entry_type != EntryType::EntryNormal,
            };
            let address = log.append_shared_entry(header, &entry.data);
            raft_log.store.push(header, address, entry.data.clone());
            appended(header, address, entry.data.clone());
            last_address = Some(address);
            last_entry = Some(LogEnd { index: entry.index, term: entry.term });
        }
        if let Some(LogEnd { index, term }) = last_entry {
            raft_log.stable_entries(index, term);
        }
        if let Some(address) = last_address {
            let vote = self.vote();
            self.unsynced.push_back(Unsynced {
                address,
                entry: last_entry,
                note: noted.is_some(),
                vote: std::mem::replace(&mut self.written_vote, vote) != vote,
                messages: Vec::new(),
            });
        }
    }

    /// Whether anything waits for a sync.
    pub fn is_syncing(&self) -> bool {
        !self.unsynced.is_empty()
    }

    /// Whether a note of the replica's identity is among that.
    pub fn is_noting(&self) -> bool {
        self.unsynced.iter().any(|write| write.note)
    }

    /// Every append below `end` is durable.
    pub fn synced(&mut self, end: Address) {
        while let Some(mut write) = self.unsynced.pop_front_if(|write| write.address < end) {
            self.released.append(&mut write.messages);
            if let Some(LogEnd { index, term }) = write.entry {
                self.raft.on_persist_entries(index, term);
            }
        }
    }

    /// The messages that may go out now. Everything must have been written first.
    pub fn take_messages(&mut self) -> impl Iterator<Item = Message> + '_ {
        let is_vote_durable = !self.unsynced.iter().any(|write| write.vote);
        let leads = self.leads() && is_vote_durable;
        let (leading_term, mut new) = (leads.then_some(self.raft.term), std::mem::take(&mut self.raft.msgs));
        for message in new.drain(..) {
            // A pre-vote promises nothing, and on a slow disk each wait would add two syncs to the election. But a
            // request must not overtake this replica's vote, and spoil the election that needs it.
            let is_advice = message.msg_type == MessageType::MsgRequestPreVoteResponse && !message.reject
                || message.msg_type == MessageType::MsgRequestPreVote && is_vote_durable;
            match self.unsynced.back_mut() {
                Some(write) if Some(message.term) != leading_term && !is_advice => {
                    write.messages.push(message)
                }
                _ => self.released.push(message),
            }
        }
        self.raft.msgs = new;
        self.released.drain(..)
    }

    /// The state machine has got this far, which may be ahead of this replica's own disk. The entries after
    /// `kept_after` stay in memory even so. So do a few more for the followers' `laggard`.
    pub fn applied(&mut self, index: u64, kept_after: Option<u64>, laggard: Laggard) {
        let index = index.min(self.raft.raft_log.persisted);
        if index > self.raft.raft_log.applied {
            self.raft.commit_apply(index);
        }
        let wanted_after = self.followers().map(|follower| follower.matched).min().filter(|_| self.leads());
        let may_go = index.min(kept_after.unwrap_or(index));
        let spare_bytes = match laggard {
            Laggard::Joining => JOINING_BYTES as usize,
            Laggard::Streaming => SPARE_BYTES,
            Laggard::Absent => ABSENT_BYTES,
        };
        self.log_mut().drop_data(wanted_after.unwrap_or(index), may_go, spare_bytes);
    }
}
