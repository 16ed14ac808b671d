//! Which connection speaks for which session.
//!
//! A session is bound to one connection at a time, and only after every earlier term's entries have
//! been applied. So the leader knows exactly which calls are in the log: a call with a higher number
//! has never taken effect and can be refused for good. Any other is a retry if its
//! [fingerprint](runnel_model::fingerprint) matches, and otherwise comes from a copy of the client.

use std::collections::VecDeque;
use std::ops::Bound;
use std::time::Duration;

use runnel_model::command::Command;
use runnel_model::ids::{ConnectionId, Map, SessionId, SubjectId};
use runnel_model::time::Instant;
use runnel_proto::Code;
use runnel_proto::wire::{Open, Opened, Placed, Route, event};

use super::Leading;
use super::budget::Budget;
use super::holds::Hold;
use super::latecomers::Latecomers;
use super::pages::PageCall;
use super::queries::Query;
use crate::context::{Clients, Connection};
use crate::state::{HoldId, Usage};

/// An absent session that is in its own subject's way is forgotten this many times as soon.
const HASTE: u32 = 10;

/// A session, as far as this leader has had to do with it.
#[derive(Default)]
pub struct Binding {
    pub connection: Option<ConnectionId>,
    /// The connection of the latest `Open` that has been read. It takes the place of `connection` once it is bound.
    pub opener: Option<ConnectionId>,
    /// Rises with each `Open`, after which the client asks again for whatever it still awaits.
    pub generation: u64,
    /// The highest call that is in the log, or on its way there.
    pub proposed: u64,
    /// What `proposed` was at the last `Open`.
    pub inherited: u64,
    /// The highest number of any call that this leader has received, including calls that change nothing.
    pub received: u64,
    /// Whose budget the session counts against. It is set when the session is bound.
    pub subject: SubjectId,
    /// How many of the session's calls this leader has proposed and not yet applied.
    pub unapplied: usize,
    pub holds: Vec<HoldId>,
    pub pages: VecDeque<PageCall>,
    /// The numbers of its members in pools.
    pub members: Vec<u64>,
    /// Until then, pools leave the session's channels alone, because it has lately had deferred holds.
    pub expected_until: Instant,
    attempt: u64,
    /// When the session last lost its connection, or last had a request to come back that stopped waiting for this leader.
    seen_at: Instant,
    forgetting: bool,
}

impl Binding {
    /// Whether the client is back on a new connection, whose `Open` has been read and waits for the log.
    pub fn is_back(&self, clients: &Clients) -> bool {
        self.opener.is_some_and(|new| Some(new) != self.connection && clients.all.contains_key(&new))
    }
}

pub struct Bindings {
    pub by_session: Map<SessionId, Binding>,
    pub by_connection: Map<ConnectionId, SessionId>,
    /// How many `Open`s of each session wait for the log. Such a session may have no binding yet.
    opening: Map<SessionId, u32>,
    /// A session without a binding has been away at least since then.
    since: Instant,
    swept_at: Instant,
    pub budget: Budget,
    pub latecomers: Latecomers,
    /// Whether the refusal of a session has been logged since the last sweep.
    has_warned: bool,
}

impl Bindings {
    pub fn new(now: Instant) -> Bindings {
        Bindings {
            by_session: Map::default(),
            by_connection: Map::default(),
            opening: Map::default(),
            since: now,
            swept_at: now,
            budget: Budget::default(),
            latecomers: Latecomers::default(),
            has_warned: false,
        }
    }

    #[inline]
    pub fn of(&mut self, connection: ConnectionId) -> Option<(SessionId, &mut Binding)> {
        let session = *self.by_connection.get(&connection)?;
        Some((session, self.by_session.get_mut(&session)?))
    }

    /// Ends the reservation for a call's outcome, which its session now counts, and gives the session's binding.
    /// A call of an earlier leader has no reservation, and is applied before there is any binding.
    #[inline]
    pub fn call_applied(&mut self, session: SessionId) -> Option<&Binding> {
        let binding = self.by_session.get_mut(&session)?;
        binding.unapplied -= 1;
        self.budget.proposed.remove(binding.subject, Usage::OUTCOME);
        Some(binding)
    }

    /// For how long a session has had no connection here.
    pub fn away_for(&self, session: SessionId, now: Instant) -> Duration {
        match self.by_session.get(&session) {
            Some(binding) if binding.connection.is_some() => Duration::ZERO,
            binding => now - binding.map_or(self.since, |binding| binding.seen_at),
        }
    }

    /// Call when the leader announces itself. No client could come back before that, so every absence counts from now.
    pub fn note_announcement(&mut self, now: Instant) {
        self.since = now;
    }

    /// The moment from which a session has had its time to bring its holds back. Waiting for the log uses none of it.
    pub fn seen_at(&self, session: SessionId, now: Instant) -> Instant {
        if self.opening.contains_key(&session) {
            return now;
        }
        self.by_session.get(&session).map_or(self.since, |binding| binding.seen_at)
    }

    /// Call when one of a session's `Open`s has stopped waiting for the log, whether or not it is then bound.
    pub fn end_opening(&mut self, session: SessionId, now: Instant) {
        let waiting = self.opening.get_mut(&session).expect("it was counted when it was read");
        *waiting -= 1;
        if *waiting == 0 {
            self.opening.remove(&session);
        }
        self.note_seen(session, now);
    }

    /// Starts a session's time to bring its holds back afresh.
    pub fn note_seen(&mut self, session: SessionId, now: Instant) {
        self.by_session.entry(session).or_default().seen_at = now;
    }

    /// Whether a session has yet to open the shard at this leader, which began less than `patience` ago.
    pub fn is_awaited(&self, session: SessionId, patience: Duration, now: Instant) -> bool {
        let has_come = |binding: &Binding| binding.connection.is_some() || binding.generation != 0;
        now < self.since + patience && !self.by_session.get(&session).is_some_and(has_come)
    }

    pub fn is_bound(&self, session: SessionId) -> bool {
        self.by_session.get(&session).is_some_and(|binding| binding.connection.is_some())
    }

    pub fn bound(&self) -> usize {
        self.by_connection.len()
    }

    pub fn connections(&self) -> Vec<ConnectionId> {
        self.by_connection.keys().copied().collect()
    }
}

impl Leading<'_> {
    pub fn open(&mut self, connection: ConnectionId, open: Open) {
        let returning = self.note_return(connection);
        if open.term > self.leader.term {
            self.close(connection);
        } else {
            if let Some(session) = returning {
                *self.leader.bindings.opening.entry(session).or_default() += 1;
            }
            self.wait(Query::Open { connection, open, returning, proposed_for: None });
        }
    }

    fn close(&mut self, connection: ConnectionId) {
        self.unbind(connection);
        self.cx.local.clients.send(connection, event::Kind::Closed(Route { leader: 0, ..self.route() }));
    }

    /// Binds the client's session, which may first have to go through the log.
    pub(super) fn bind(&mut self, connection: ConnectionId, open: Open) {
        let attempt = open.attempt;
        let Some(&Connection { client: Some(client), subject, .. }) =
            self.cx.local.clients.all.get(&connection)
        else {
            return;
        };
        self.leader.bindings.budget.resize(self.cx.view.config.session_bytes, &self.cx.view.cluster);
        let bindings = &self.leader.bindings.by_session;
        let kept = |session: &SessionId| !bindings.get(session).is_some_and(|binding| binding.forgetting);
        let Some(session) = self.state.sessions.of_client(&client).filter(kept) else {
            if self.is_log_overloaded() {
                return self.close(connection);
            }
            if !self.leader.bindings.budget.admits_session(self.state.sessions.sums(), subject) {
                return self.refuse_session(connection);
            }
            if !self.find_room_for_session(connection, client, subject, open.makes_room) {
                return self.close(connection);
            }
            self.leader.bindings.budget.proposed.add(subject, Usage::SESSION);
            self.leader.batches.push(Command::EnterGeneration, self.cx.now);
            self.leader.batches.push(Command::Open(client, subject), self.cx.now);
            return self.wait(Query::Open { connection, open, returning: None, proposed_for: Some(subject) });
        };
        match bindings.get(&session).and_then(|binding| binding.connection) {
            Some(other) if other != connection => self.close(other),
            // This one went round the log again, and a later one has overtaken it.
            Some(_) if bindings[&session].attempt > attempt => return,
            _ => self.unbind(connection),
        }
        let binding = self.leader.bindings.by_session.entry(session).or_default();
        binding.proposed = binding.proposed.max(self.state.sessions.last(session).unwrap_or(0));
        binding.inherited = binding.proposed;
        binding.subject = self.state.sessions.usage(session).expect("the session exists").0;
        (binding.connection, binding.attempt, binding.seen_at) = (Some(connection), attempt, self.cx.now);
        let last_call = binding.received.max(binding.proposed);
        self.leader.bindings.by_connection.insert(connection, session);
        let (shard, term) = (self.leader.shard.0, self.leader.term);
        let opened = Opened { shard, term, session: session.0, attempt, last_call, invites: open.holds > 0 };
        self.cx.local.clients.send(connection, event::Kind::Opened(opened));
        self.tell_placement(connection);
        self.acquit(session, Bound::Excluded(open.frozen_up_to), u64::MAX);
        self.repeat_overruns(session, connection);
        self.begin_deferral(session, connection, open.holds);
    }

    /// Turns away a client whose subject has no room for another session. The client tries again until its deadline.
    #[cold]
    fn refuse_session(&mut self, connection: ConnectionId) {
        self.cx.local.counters.shed += 1;
        if !std::mem::replace(&mut self.leader.bindings.has_warned, true) {
            let grants = self.cx.local.clients.all.get(&connection).and_then(|it| it.grants.as_deref());
            tracing::warn!(
                shard = self.leader.shard.0,
                subject = grants.map(|grants| grants.subject.as_str()),
                "a new client has no room for its session; reuse clients, or raise --max-session-bytes"
            );
        }
        self.close(connection);
    }

    /// Closes a connection whose client shares its session with a copy of itself. None of its unanswered calls is
    /// refused, because some of them may have been made before the copy was, and may have taken effect.
    #[cold]
    pub(super) fn dismiss_copy(&mut self, connection: ConnectionId) {
        self.unbind(connection);
        self.cx.local.clients.dismiss(connection, Code::ClientCopied.into());
    }

    /// The shard has begun to move. Its clients get no description until all moves are over, and must
    /// be connected to its new nodes before one of those is elected.
    pub fn began_to_move(&mut self) {
        self.leader.bindings.connections().into_iter().for_each(|connection| self.tell_placement(connection));
    }

    fn tell_placement(&mut self, to: ConnectionId) {
        let known =
            self.cx.local.clients.all.get(&to).map_or(0, |connection| connection.shared.cluster_version());
        if let Some(shard) =
            self.newest_cluster().shard(self.leader.shard).filter(|shard| shard.moved_version > known)
        {
            let placed = Placed { shard: shard.id, nodes: shard.all_node_ids().map(|node| node.0).collect() };
            self.cx.local.clients.send(to, event::Kind::Placed(placed));
        }
    }

    /// Ends a connection's holds and follows here. Their tokens stay good.
    pub fn unbind(&mut self, connection: ConnectionId) {
        let Some((session, binding)) = self.leader.bindings.of(connection) else { return };
        (binding.connection, binding.seen_at) = (None, self.cx.now);
        binding.generation += 1;
        let (holds, pages) = (std::mem::take(&mut binding.holds), std::mem::take(&mut binding.pages));
        self.leader.pools.remove_members(binding.members.drain(..).map(|member| (connection, member)));
        self.leader.bindings.by_connection.remove(&connection);
        self.drop_follows(connection);
        self.cx.local.clients.count_holds(connection, -(holds.len() as isize));
        self.cx.local.clients.count_pages(connection, -(pages.len() as isize));
        self.interrupt_deferral(session);
        for hold in holds {
            let Hold { slot, token, .. } = self.leader.holds.remove(hold, &mut self.state.table);
            if self.state.table.may_have_unread(slot) {
                self.name_later(session, token);
            }
            if !self.leader.pools.is_empty() {
                self.reconsider(slot, &self.state.record(slot));
            }
        }
        pages.into_iter().filter_map(|page| page.slot()).for_each(|slot| self.state.table.unpin(slot));
    }

    /// Ends every session's holds at once, for a leader that is resigning.
    pub(super) fn drop_all_holds(&mut self) {
        for binding in self.leader.bindings.by_session.values_mut() {
            if let Some(connection) = binding.connection {
                self.cx
                    .local
                    .clients
                    .count_holds(connection, -(std::mem::take(&mut binding.holds).len() as isize));
            }
        }
        self.leader.holds.clear(&mut self.state.table);
    }

    /// Ends a session now, even if its client is connected.
    pub(super) fn evict_session(&mut self, session: SessionId) {
        let binding = self.leader.bindings.by_session.entry(session).or_default();
        if !std::mem::replace(&mut binding.forgetting, true) {
            if let Some(connection) = binding.connection {
                self.close(connection);
            }
            self.leader.batches.push(Command::Forget(session), self.cx.now);
            self.cx.local.counters.sessions_forgotten += 1;
        }
    }

    pub(super) fn forget_absent_sessions(&mut self) {
        let (bindings, sessions, now) =
            (&mut self.leader.bindings, &self.state.summary.sessions, self.cx.now);
        bindings.budget.resize(self.cx.view.config.session_bytes, &self.cx.view.cluster);
        let (sums, age) = (self.state.sessions.sums(), self.cx.view.config.session_age);
        let patience = |is_hurried| if is_hurried { age / HASTE } else { age };
        if now < bindings.swept_at + patience(bindings.budget.may_be_short(sums)) / 8 {
            return;
        }
        (bindings.swept_at, bindings.has_warned) = (now, false);
        bindings.by_session.retain(|session, _| self.state.summary.has_session(*session));
        self.leader.invitations.retain_sessions(|session| self.state.summary.has_session(session));
        for session in sessions.iter().copied().map(SessionId) {
            let away = || Binding { seen_at: bindings.since, ..Binding::default() };
            let binding = bindings.by_session.entry(session).or_insert_with(away);
            if binding.connection.is_some() || binding.forgetting {
                continue;
            }
            let is_in_the_way = (self.state.sessions.usage(session))
                .is_some_and(|(subject, usage)| bindings.budget.is_in_the_way(sums, subject, usage));
            if now >= binding.seen_at + patience(is_in_the_way) {
                binding.forgetting = true;
                self.leader.batches.push(Command::Forget(session), now);
                self.cx.local.counters.sessions_forgotten += 1;
            }
        }
    }
}
