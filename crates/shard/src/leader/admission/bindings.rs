//! Which connection speaks for which session.
//!
//! A session is bound to one connection at a time, and only after every earlier term's entries have
//! been applied. So the leader knows exactly which calls are in the log: a call with a higher number
//! has never taken effect and can be refused for good. Any other is a retry if its
//! [fingerprint](runnel_model::fingerprint) matches, and otherwise comes from a copy of the client.

use std::time::Duration;

use runnel_model::command::Command;
use runnel_model::ids::{ConnectionId, Map, SessionId, SubjectId};
use runnel_model::time::Instant;
use runnel_proto::Error;

use super::budget::{Budget, too_many_outcomes};
use crate::context::{Clients, NodeView};
use crate::leader::context::LeaderContext;
use crate::leader::context::reply_to::ReplyTo;
use crate::prefetch::prefetch;
use crate::state::{State, Usage};

/// An absent session that is in its own subject's way is forgotten this many times as soon.
const HASTE: u32 = 10;

/// A session, as far as this leader has had to do with it. Only [`Bindings`] can change one.
#[derive(Default)]
pub struct Binding {
    pub connection: Option<ConnectionId>,
    /// The connection of the latest `Open` that has been read. It takes the place of `connection` once it is bound.
    opener: Option<ConnectionId>,
    /// Rises with each `Open`, after which the client asks again for whatever it still awaits.
    pub generation: u64,
    /// The highest call that is in the log, or on its way there.
    pub proposed: u64,
    /// What `proposed` was at the last `Open`.
    pub inherited: u64,
    /// The highest number of any call that this leader has received, including calls that change nothing.
    received: u64,
    /// Whose budget the session counts against. It is set when the session is bound.
    pub subject: SubjectId,
    /// How many of the session's calls this leader has proposed and not yet applied.
    pub unapplied: usize,

    /// Until then, pools leave the session's channels alone, because it has lately had deferred holds.
    pub expected_until: Instant,
    pub attempt: u64,
    /// As its latest `Open` said.
    pub detaches_overruns: bool,
    /// When the session last lost its connection, or last had a request to come back that stopped waiting for this leader.
    seen_at: Instant,
    /// Its end is on its way through the log.
    pub forgetting: bool,
}

impl Binding {
    /// Whether the client is back on a new connection, whose `Open` has been read and waits for the log.
    pub fn is_back(&self, clients: &Clients) -> bool {
        self.opener.is_some_and(|new| Some(new) != self.connection && clients.all.contains_key(&new))
    }
}

pub struct Bindings {
    /// They are boxed, so that a lookup stays within a few kilobytes and can ask for the binding ahead.
    by_session: Map<SessionId, Box<Binding>>,
    by_connection: Map<ConnectionId, SessionId>,
    /// How many `Open`s of each session wait for the log. Such a session may have no binding yet.
    opening: Map<SessionId, u32>,
    /// A session without a binding has been away at least since then.
    since: Instant,
    swept_at: Instant,
    budget: Budget,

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

            has_warned: false,
        }
    }

    #[inline]
    pub fn of(&self, connection: ConnectionId) -> Option<(SessionId, &Binding)> {
        let session = *self.by_connection.get(&connection)?;
        Some((session, self.by_session.get(&session)?))
    }

    #[inline]
    pub fn get(&self, session: SessionId) -> Option<&Binding> {
        self.by_session.get(&session).map(Box::as_ref)
    }

    /// Brings a session's binding into the processor's cache.
    #[inline]
    pub fn warm(&self, session: SessionId) {
        self.get(session).into_iter().for_each(prefetch);
    }

    /// The same for the session that a connection speaks for.
    #[inline]
    pub fn warm_connection(&self, connection: ConnectionId) {
        self.of(connection).into_iter().for_each(|(_, binding)| prefetch(binding));
    }

    /// Whether a call's answer is still awaited where the call came from.
    pub fn awaits(&self, call: ReplyTo) -> bool {
        self.get(call.session).is_some_and(|binding| binding.generation == call.generation)
    }

    /// Notes that a call has come, and gives its session if the connection has one.
    #[inline]
    pub fn call_received(&mut self, connection: ConnectionId, number: u64) -> Option<(SessionId, &Binding)> {
        let session = *self.by_connection.get(&connection)?;
        let binding = self.by_session.get_mut(&session)?;
        binding.received = binding.received.max(number);
        Some((session, binding))
    }

    /// Takes a call for the log, and counts its outcome against its subject's budget until it is applied. A call that takes
    /// the place of outcomes that its own session no longer needs is always admitted, so no session is ever stuck.
    #[inline(always)]
    pub fn propose_call(
        &mut self,
        session: SessionId,
        (number, awaited): (u64, u32),
        cx: &mut LeaderContext,
    ) -> Result<(), Error> {
        let (binding, sessions) =
            (self.by_session.get_mut(&session).expect("it is bound"), &cx.state.sessions);
        let oldest_awaited = number.saturating_sub(awaited.into());
        if !self.budget.admits_outcome(sessions.sums(), binding.subject)
            && binding.unapplied >= sessions.room_in(session, oldest_awaited)
        {
            cx.local.counters.shed += 1;
            return Err(too_many_outcomes());
        }
        assert!(number > binding.proposed, "a retry is never logged");
        binding.proposed = number;
        binding.unapplied += 1;
        self.budget.proposed.add(binding.subject, Usage::OUTCOME);
        Ok(())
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

    /// Call as soon as a session's `Open` is read.
    pub fn note_opener(&mut self, session: SessionId, connection: ConnectionId) {
        if let Some(binding) = self.by_session.get_mut(&session) {
            binding.opener = Some(connection);
        }
    }

    /// Call when one of a session's `Open`s begins to wait for the log.
    pub fn begin_opening(&mut self, session: SessionId) {
        *self.opening.entry(session).or_default() += 1;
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
        now < self.since + patience && !self.get(session).is_some_and(has_come)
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

    /// Fits the budget to the cluster's present size.
    pub fn resize_budget(&mut self, view: &NodeView) {
        self.budget.resize(view.config.session_bytes, &view.cluster);
    }

    pub fn admits_session(&self, subject: SubjectId, state: &State) -> bool {
        self.budget.admits_session(state.sessions.sums(), subject)
    }

    /// Says whether this is the first refusal of a session since the last sweep, and so worth a warning.
    pub fn note_refusal(&mut self) -> bool {
        !std::mem::replace(&mut self.has_warned, true)
    }

    /// Counts a new session against its subject's budget, until [`Self::session_applied`].
    pub fn propose_session(&mut self, subject: SubjectId) {
        self.budget.proposed.add(subject, Usage::SESSION);
    }

    pub fn session_applied(&mut self, subject: SubjectId) {
        self.budget.proposed.remove(subject, Usage::SESSION);
    }

    /// How many new sessions are on their way through the log.
    pub fn proposed_sessions(&self) -> u64 {
        self.budget.proposed.total().sessions
    }

    /// Lets a connection speak for a session, and gives the highest call that the session is known to have made.
    pub fn bind(
        &mut self,
        session: SessionId,
        connection: ConnectionId,
        attempt: u64,
        cx: &LeaderContext,
    ) -> u64 {
        assert!(cx.term.is_announced(), "every earlier term's calls have been applied");
        let binding = self.by_session.entry(session).or_default();
        assert!(binding.connection.replace(connection).is_none(), "a session has one connection");
        binding.proposed = binding.proposed.max(cx.state.sessions.last(session).unwrap_or(0));
        binding.inherited = binding.proposed;
        binding.subject = cx.state.sessions.usage(session).expect("the session exists").0;
        binding.attempt = attempt;
        binding.seen_at = cx.now;
        self.by_connection.insert(connection, session);
        binding.received.max(binding.proposed)
    }

    /// Gives the session that the connection spoke for, if any.
    pub fn unbind(&mut self, connection: ConnectionId, now: Instant) -> Option<SessionId> {
        let session = self.by_connection.remove(&connection)?;
        let binding = self.by_session.get_mut(&session)?;
        binding.connection = None;
        binding.seen_at = now;
        binding.generation += 1;
        Some(session)
    }

    pub fn set_detaches_overruns(&mut self, session: SessionId, does: bool) {
        self.by_session.entry(session).and_modify(|it| it.detaches_overruns = does);
    }

    /// Sets [`Binding::expected_until`].
    pub fn expect_until(&mut self, session: SessionId, until: Instant) {
        self.by_session.entry(session).or_default().expected_until = until;
    }

    /// Marks a session whose end is about to be logged. Says whether that is news.
    pub fn begin_forgetting(&mut self, session: SessionId) -> bool {
        !std::mem::replace(&mut self.by_session.entry(session).or_default().forgetting, true)
    }

    /// Logs the end of the sessions that have been away too long. Says whether it has looked for them, which it seldom does.
    pub fn forget_absent(&mut self, cx: &mut LeaderContext) -> bool {
        let (sessions, now) = (&cx.state.summary.sessions, cx.now);
        self.resize_budget(cx.view);
        let (sums, age) = (cx.state.sessions.sums(), cx.view.config.session_age);
        let patience = |is_hurried| if is_hurried { age / HASTE } else { age };
        if now < self.swept_at + patience(self.budget.may_be_short(sums)) / 8 {
            return false;
        }
        self.swept_at = now;
        self.has_warned = false;
        self.by_session.retain(|session, _| cx.state.summary.has_session(*session));

        for session in sessions.iter().copied().map(SessionId) {
            let away = || Box::new(Binding { seen_at: self.since, ..Binding::default() });
            let binding = self.by_session.entry(session).or_insert_with(away);
            if binding.connection.is_some() || binding.forgetting {
                continue;
            }
            let is_in_the_way = (cx.state.sessions.usage(session))
                .is_some_and(|(subject, usage)| self.budget.is_in_the_way(sums, subject, usage));
            if now >= binding.seen_at + patience(is_in_the_way) {
                binding.forgetting = true;
                cx.proposals.push(Command::Forget(session), now);
                cx.local.counters.sessions_forgotten += 1;
            }
        }
        true
    }
}
