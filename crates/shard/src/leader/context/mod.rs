//! What every part of a leader may use. A part is given any other part that it needs as an argument.

pub(super) mod evidence;
pub(super) mod proposals;
pub(super) mod query;
pub(super) mod rate_limit;
pub(super) mod reads;
pub(super) mod reply_to;
pub(super) mod term;
pub(super) mod timer_queue;
pub(super) mod unsaved_page;

use runnel_model::channel::Key;
use runnel_model::ids::{ConnectionId, LogTime, ReplicaId, SubjectId};
use runnel_model::storage::unread_key_bytes;
use runnel_model::time::Instant;
use runnel_proto::wire::{Answer, Cluster, Interrupt, Route, Topic, answer, event};
use runnel_proto::{Code, Error, ShardId, Token};

use crate::context::{Context, Load, Local, NodeEvent, NodeView, Outbox, Quotas, ReadContext};
use crate::context::{Pin, Pinner, WAITING_CALL_BYTES};
use crate::state::State;
use proposals::Proposals;
use query::Query;
use rate_limit::RateLimit;
use reads::Reads;
use term::Term;
use timer_queue::{Timer, TimerQueue};

/// What the shard has told its leader of the room on the voters' disks.
#[derive(Clone, Copy)]
pub struct VotersRoom {
    /// A voter may be keeping every entry in memory, so the shard should log as few as it can.
    pub any_is_log_only: bool,
    /// How many bytes one token's subject may have stored through this node.
    pub subject_share: u64,
}

/// The shard's [`Context`] and state, with the leader's term and its ways to the log and the disk.
pub struct LeaderContext<'a> {
    pub shard: ShardId,
    pub now: Instant,
    pub view: &'a NodeView,
    pub local: &'a mut Local,
    pub quotas: &'a mut Quotas,
    pub out: &'a mut Outbox,
    pub state: &'a mut State,
    pub term: &'a mut Term,
    pub proposals: &'a mut Proposals,
    pub rate_limit: &'a mut RateLimit,
    pub reads: &'a mut Reads,
    pub timers: &'a mut TimerQueue,
    pub voters: &'a VotersRoom,
}

impl LeaderContext<'_> {
    #[inline]
    pub fn read(&self) -> ReadContext<'_> {
        ReadContext { now: self.now, view: self.view, local: self.local, quotas: self.quotas, out: self.out }
    }

    pub fn of_shard(&mut self) -> Context<'_> {
        Context { now: self.now, view: self.view, local: self.local, quotas: self.quotas, out: self.out }
    }

    /// The present on the [log's clock](Term::time).
    #[inline]
    pub fn time(&mut self) -> LogTime {
        if self.shard == ShardId::CONTROL {
            // It has no callers' times, and logs no lead.
            return self.running_time();
        }
        self.term.time(&self.state.summary, &self.view.clock, self.local.wall, self.now)
    }

    /// The time that a message gets now, and what [`Proposals::note_doubt`] must be told of it.
    #[inline]
    pub fn date_of_messages(&mut self) -> (LogTime, u64, u64) {
        let (time, clock) = (self.time(), &self.view.clock);
        (time, clock.doubt_of_dates(time, self.now), clock.lag_of_dates(time, self.now))
    }

    /// See [`Term::running_time`].
    pub fn running_time(&mut self) -> LogTime {
        self.term.running_time(self.state.summary.time, &self.view.clock, self.local.wall, self.now)
    }

    /// Whether spans may be counted from [`Self::time`]. After a pause that is behind, and they would end early.
    #[inline]
    pub fn knows_time(&mut self) -> bool {
        let clock = &self.view.clock;
        let summary = &self.state.summary;
        let has_news = clock.leapt_to > summary.time
            || clock.powered_on_at > summary.powered_on_at
            || summary.awaits_restore_gap();
        if clock.has_walls_behind() || has_news || self.term.stands_still() {
            self.time();
        }
        self.view.clock.is_settled(self.now) && !self.term.stands_still()
    }

    /// Whether no other leader can have answered a call that stops deliveries.
    #[inline]
    pub fn has_lease(&self) -> bool {
        self.now < self.term.lease_until()
    }

    /// Probes the other voters, so that the lease is renewed in one round trip and not with the next heartbeats.
    pub fn ask_for_lease(&mut self) {
        self.term.evidence.lease_wanted(self.now);
        self.timers.arm(Timer::Lease);
        for &voter in &self.state.summary.voters {
            let node = ReplicaId(voter).node();
            if node != self.view.node {
                self.out.emit(NodeEvent::LeaseWanted(node));
            }
        }
    }

    /// The node's description, or one that the control group has just applied here and that the node has yet to take.
    pub fn newest_cluster(&self) -> &Cluster {
        let applied = self.state.summary.cluster.as_ref().filter(|it| self.view.would_adopt(it));
        applied.unwrap_or(&self.view.cluster)
    }

    /// A topic as of the description or of the log, whichever is newer. A node may be elected before it has
    /// heard of a topic in which its predecessor has already given out holds.
    #[inline]
    pub fn topic_named(&self, name: &[u8]) -> Option<&Topic> {
        let summary = &self.state.summary;
        if summary.topics_version <= self.view.cluster.version {
            return self.view.cluster.topic(name);
        }
        let mut topics = summary.topics.iter().map(|eras| eras.topic());
        topics.find(|topic| topic.name.as_bytes() == runnel_proto::name::or_default(name))
    }

    pub fn route(&self) -> Route {
        Route { shard: self.shard.0, term: self.term.number(), leader: self.view.node.0 }
    }

    pub fn answer(&mut self, to: ConnectionId, number: u64, kind: answer::Kind) {
        let answer = Answer { shard: self.shard.0, number, kind: Some(kind) };
        self.local.clients.send(to, event::Kind::Answer(answer));
    }

    pub fn refuse(&mut self, to: ConnectionId, number: u64, error: impl Into<Error>) {
        self.answer(to, number, answer::Kind::Refused(error.into()));
    }

    pub fn interrupt(&mut self, to: ConnectionId, token: Token, lost: Option<Code>) {
        // No other limit ends a hold, and the code's usual words are about a channel's.
        let lost = lost.map(|code| if code == Code::LimitReached { lacks_memory(code) } else { code.into() });
        let interrupt = Interrupt { shard: self.shard.0, token: token.0, lost };
        self.local.clients.send(to, event::Kind::Interrupt(interrupt));
    }

    /// Has a query run once everything before it has been applied. It counts until [`Self::waited`].
    pub fn wait(&mut self, query: Query) {
        let (id, most) = (query.connection(), self.view.config.per_connection.waiting);
        if let Some(connection) = self.local.clients.all.get(&id) {
            connection.shared.waiting.add(1);
            connection.shared.attaching.add(query.is_attach().into());
            // Only retries and `Open`s get this far, which can't be refused.
            if connection.shared.waiting.get() > most.saturating_mul(2) {
                self.local.clients.dismiss(id, too_many_calls(most));
            }
        }
        self.local.clients.count_pinned(self.local.clients.pinner(id), WAITING_CALL_BYTES);
        self.proposals.wait(query, self.now);
    }

    pub fn waited(&mut self, id: ConnectionId, is_attach: bool) {
        if let Some(connection) = self.local.clients.all.get(&id) {
            connection.shared.waiting.add(-1);
            connection.shared.attaching.add(-isize::from(is_attach));
        }
        self.local.clients.count_pinned(self.local.clients.pinner(id), -WAITING_CALL_BYTES);
    }

    /// Whether a subject may pin `bytes` more.
    pub fn has_room_to_pin(&self, subject: SubjectId, pin: Pin, bytes: usize) -> bool {
        self.local.clients.has_room_to_pin(subject, pin, bytes, self.view.config.memory())
    }

    /// Brings what a hold or a follow is `charged` up to the `bytes` that it now takes, to within a quarter. Says whether it may stay.
    /// One that `is_return` has been accepted at its present size, by an earlier leader.
    #[inline]
    pub fn recharge(&mut self, pinner: Pinner, charged: &mut u32, bytes: usize, is_return: bool) -> bool {
        let before = *charged as usize;
        if bytes.abs_diff(before) <= before / 4 {
            return true;
        }
        let pin = if is_return { Pin::Accepted } else { Pin::for_size(bytes) };
        let fits = bytes < before || self.has_room_to_pin(pinner.subject, pin, bytes - before);
        self.local.clients.count_pinned(pinner, bytes as isize - before as isize);
        *charged = bytes as u32;
        fits
    }

    /// Call for each command that is more than upkeep.
    #[inline]
    pub fn note_activity(&mut self) {
        self.proposals.note_activity(self.now);
        self.timers.arm(Timer::TimeEntry);
    }

    /// Counts what a command that is about to be logged can add to the index against the node's room.
    #[inline]
    pub fn promise(&mut self, bytes: u64) {
        self.proposals.promise(bytes);
        self.quotas.room.promise(bytes);
    }

    /// Whether the disks have room only for deletes.
    #[inline]
    pub fn lacks_headroom(&self) -> bool {
        // The rate limit follows the room only by the heartbeat, and far more than the room can be accepted in one.
        self.rate_limit.is_for_deletes() || self.quotas.room.headroom() == 0
    }

    pub fn refuse_without_headroom(&mut self) -> Error {
        self.local.counters.shed += 1;
        let why = "the disks have room only for deletes; if this lasts, delete channels or topics, or grow the disks";
        Error::new(Code::Overloaded, why)
    }

    /// Whether the leader may log one more command of its own that writes a record. If not, that must wait.
    pub fn has_room_for_upkeep(&self) -> bool {
        !self.lacks_headroom() && self.rate_limit.allows_upkeep()
    }

    /// Counts a command of the leader's own against the room. Take `bytes` from [`Self::upkeep_bytes`].
    pub fn charge_upkeep(&mut self, bytes: u64) {
        self.rate_limit.charge_upkeep(bytes);
        self.promise(bytes);
    }

    /// What a checkpoint must write if a channel's record changes.
    pub fn upkeep_bytes(&self, key: Key) -> u64 {
        self.record_bytes(key) + unread_key_bytes(key.name, self.state.summary.group_count(key.topic))
    }

    /// The size of a channel's record, if that is in memory. Any other becomes a debt when it is written.
    pub fn record_bytes(&self, key: Key) -> u64 {
        let slot = self.state.table.peek(key).filter(|&slot| self.state.table.is_loaded(slot));
        slot.map_or(0, |slot| self.state.table.encoded(slot).len() as u64)
    }

    /// Whether the node is too far behind to add any call or session to this shard's log.
    ///
    /// The control group is refused only if its own backlog is large too. An operator needs it most when messages
    /// overload a node, for example to drain that node or to limit a topic.
    #[inline]
    pub fn is_log_overloaded(&self) -> bool {
        self.view.load == Load::Extreme
            && (self.shard != ShardId::CONTROL || self.proposals.has_large_backlog(self.state, self.view))
    }

    pub fn shed(&mut self, code: Code) -> Result<(), Error> {
        self.local.counters.shed += 1;
        Err(code.into())
    }
}

#[cold]
pub fn lacks_memory(code: Code) -> Error {
    let why = "the node has no more memory for this subject's holds and waiting calls; end some, or give the node more memory";
    Error::new(code, why)
}

#[cold]
pub fn too_many_calls(most: usize) -> Error {
    let why = format!("the connection has {most} calls waiting; await some, or raise --max-waiting-calls");
    Error::new(Code::Overloaded, why)
}
