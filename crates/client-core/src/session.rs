//! The client's side of its session in one shard: its calls in order, and where they go.
//!
//! Calls leave in the order of their numbers, from the lowest unanswered one each time the shard is
//! opened, and never further than `MAX_AWAITED` above that one. The rest wait their turn here.
//! The shard keeps no outcome for a query, so one that waits holds nothing back.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use runnel_proto::limits::{MAX_AWAITED, RESERVED_OUTCOMES};
use runnel_proto::{ShardId, Token, wire};

use super::agenda::{Agenda, CallNumber, ConnectionId, HoldId};
use super::call::Call;
use super::call_queue::CallQueue;
use super::throttle::Throttle;
use super::tokens::Tokens;
use crate::time::Instant;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum State {
    #[default]
    Closed,
    Opening(ConnectionId),
    Open(ConnectionId),
}

/// The search for a shard's leader.
#[derive(Debug, Default)]
pub(crate) struct Search {
    /// Whether the last node that was asked gave reason to doubt the known leader.
    pub doubt: bool,
    /// Refusals since the last news of a leader.
    pub refusals: u32,
    /// `Open`s that have not been answered in time since then.
    pub silences: u32,
    /// Which of the shard's nodes is next, when they are tried in turn.
    pub turn: usize,
    /// When the pause after a refusal ends, or the wait for an `Opened`.
    pub timer: Option<Instant>,
}

#[derive(Debug, Default)]
pub(crate) struct Session {
    pub search: Search,
    /// The sends that wait, without a number, for an overload to pass.
    pub throttle: Throttle<Box<Call>>,
    /// The holds that are not lost.
    pub holds: Tokens,
    /// The holds that have not been reattached since the shard was opened, and wait for the leader's invitation.
    pub deferred: BTreeSet<HoldId>,
    /// Whether any writer's message has been given a number here.
    pub has_served_writers: bool,
    /// The hold that was last reattached in the background. The next leader's invitations go on behind it.
    last_invited: Option<HoldId>,
    /// The leader awaits a report of the deferred holds, which goes behind the calls up to this one.
    report_behind: Option<CallNumber>,
    /// The holds whose credit is due.
    pub credits: VecDeque<Token>,
    /// The standing follows that the leader is to be told to drop.
    pub called_off: Vec<CallNumber>,
    /// Attaches that are past their deadline but may yet be answered, with a token to give back.
    pub abandoned: BTreeMap<CallNumber, Box<Call>>,
    /// Detaches that an overloaded node refused, to be made again shortly.
    pub postponed: Vec<wire::Call>,
    /// Whether the client has members of pools, which need every shard that has channels.
    pub has_members: bool,
    /// How often a call has had to be sent again.
    pub retries: u64,
    /// The highest fencing token of a loan that the client promised to keep alive, and did not.
    pub neglected: u64,
    state: State,
    /// The shard's name for the session, once it has been open.
    id: Option<u64>,
    /// The highest term in which it has been open.
    term: u64,
    /// Counts `Open`s.
    attempt: u64,
    calls: CallQueue,
    /// The calls for which the shard keeps no outcome.
    queries: CallQueue,
    /// How many of `calls` are pipelined sends.
    sends: usize,
    last_number: u64,
    /// Every call up to this number has a timer for its deadline.
    last_timed: u64,
    /// The highest number of a call that has been handed to the driver.
    last_sent: u64,
    /// Calls from this number on have not been sent since the shard was opened.
    unsent: CallNumber,
    /// The next call is too far above the lowest unanswered one.
    blocked: bool,
    /// Whether the shard may remember more outcomes for this session than it reserves for each.
    needs_release: bool,
}

impl Session {
    pub fn state(&self) -> State {
        self.state
    }

    /// The connection on which the shard is open or opening.
    pub fn connection(&self) -> Option<ConnectionId> {
        match self.state {
            State::Closed => None,
            State::Opening(connection) | State::Open(connection) => Some(connection),
        }
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    pub fn is_opening(&self) -> bool {
        matches!(self.state, State::Opening(_))
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty() || !self.queries.is_empty()
    }

    pub fn is_in_use(&self) -> bool {
        self.has_calls() || !self.holds.is_empty() || self.has_members
    }

    /// Returns the `Open` to send.
    pub fn start_opening(&mut self, shard: ShardId, connection: ConnectionId) -> wire::Open {
        self.attempt += 1;
        self.state = State::Opening(connection);
        wire::Open {
            shard: shard.0,
            term: self.term,
            attempt: self.attempt,
            holds: self.holds.len() as u32,
            frozen_up_to: self.neglected,
            detaches_overruns: true,
            makes_room: self.calls.values().any(|call| {
                matches!(call.wire.kind, Some(wire::call::Kind::Delete(_) | wire::call::Kind::Admin(_)))
            }),
        }
    }

    /// Whether this answers the latest `Open`.
    pub fn expects(&self, connection: ConnectionId, opened: &wire::Opened) -> bool {
        self.state == State::Opening(connection) && opened.attempt == self.attempt
    }

    /// Whether the shard has seen a call that this client never sent, which only a copy of the client can have made.
    pub fn is_used_by_a_copy(&self, opened: &wire::Opened) -> bool {
        opened.last_call > self.last_sent
    }

    /// Returns whether the shard has forgotten the session that the client had.
    pub fn open(&mut self, now: Instant, connection: ConnectionId, opened: &wire::Opened) -> bool {
        self.state = State::Open(connection);
        self.term = self.term.max(opened.term);
        self.unsent = CallNumber(0);
        for call in self.calls.starting_at(self.unsent).chain(self.queries.starting_at(self.unsent)) {
            call.update_times(now);
        }
        self.id.replace(opened.session).is_some_and(|earlier| earlier != opened.session)
    }

    /// Picks the deferred hold to reattach for an invitation that names none. The holds take turns across changes of
    /// leader. If each leader began with the first hold, a series of handovers would keep the last ones waiting.
    pub fn next_deferred(&mut self) -> Option<HoldId> {
        let later =
            self.last_invited.and_then(|last| self.deferred.range((Excluded(last), Unbounded)).next());
        let next = *later.or(self.deferred.first())?;
        self.last_invited = Some(next);
        Some(next)
    }

    /// Has the number of deferred holds reported. The leader takes the others for gone soon afterwards, so their reattaches go first.
    pub fn report_deferred(&mut self) {
        self.report_behind = Some(CallNumber(self.last_number));
    }

    /// That number, once its turn has come.
    pub fn take_report(&mut self) -> Option<u32> {
        let behind = self.report_behind?;
        if self.calls.starting_at(self.unsent).next().is_some_and(|call| call.wire.number <= behind.0) {
            return None;
        }
        self.report_behind = None;
        Some(self.deferred.len() as u32)
    }

    /// The same session in a shard that has been split from this one, so far without calls or holds.
    pub fn fork(&self) -> Session {
        // Every field is named, so that a new one cannot be forgotten here.
        let Session {
            id,
            last_number,
            last_sent,
            neglected,
            needs_release,
            ref throttle,
            has_served_writers,
            // The machine divides these between the halves.
            calls: _,
            queries: _,
            sends: _,
            holds: _,
            postponed: _,
            has_members: _,
            // These begin afresh, as the new shard has yet to be opened.
            search: _,
            state: _,
            term: _,
            attempt: _,
            deferred: _,
            last_invited: _,
            report_behind: _,
            credits: _,
            called_off: _,
            abandoned: _,
            unsent: _,
            blocked: _,
            last_timed: _,
            retries: _,
        } = *self;
        let throttle = throttle.fork();
        let kept = Session { neglected, needs_release, has_served_writers, ..Session::default() };
        Session { id, last_number, last_sent, throttle, ..kept }
    }

    pub fn close(&mut self) {
        self.state = State::Closed;
        self.deferred.clear();
        self.report_behind = None;
        self.credits.clear();
        self.called_off.clear();
        self.abandoned.clear();
    }

    pub fn next_number(&self) -> CallNumber {
        CallNumber(self.last_number + 1)
    }

    pub fn push(&mut self, mut call: Box<Call>) -> &mut Call {
        let number = self.next_number();
        self.last_number = number.0;
        call.wire.number = number.0;
        self.insert(number, call)
    }

    /// Adds a call that has its number, which is above those of the others of its kind.
    pub fn insert(&mut self, number: CallNumber, call: Box<Call>) -> &mut Call {
        self.sends += usize::from(call.is_pipelined);
        self.has_served_writers |= call.writer.is_some();
        if call.is_query() { &mut self.queries } else { &mut self.calls }.push(number, call)
    }

    /// Gives timers to the calls that have been made since this was last done.
    pub fn set_timers(&mut self, agenda: &mut Agenda) {
        let first = CallNumber(std::mem::replace(&mut self.last_timed, self.last_number) + 1);
        for call in self.calls.starting_at(first).chain(self.queries.starting_at(first)) {
            call.set_timer(agenda);
        }
    }

    pub fn awaits(&self, number: CallNumber) -> bool {
        self.calls.contains(number) || self.queries.contains(number)
    }

    pub fn get_mut(&mut self, number: CallNumber) -> Option<&mut Call> {
        self.calls.get_mut(number).or_else(|| self.queries.get_mut(number))
    }

    /// Stops awaiting a call.
    pub fn remove(&mut self, number: CallNumber) -> Option<Box<Call>> {
        let call = self.calls.remove(number).or_else(|| self.queries.remove(number))?;
        self.sends -= usize::from(call.is_pipelined);
        Some(call)
    }

    /// How many pipelined sends have a number and no answer.
    pub fn sends_in_flight(&self) -> usize {
        self.sends
    }

    /// How many of the application's calls, apart from follows, wait for the leader's answer.
    pub fn calls_in_flight(&self) -> usize {
        let calls = self.calls.values().chain(self.queries.values().filter(|call| !call.is_follow()));
        let sent = calls.filter(|call| call.is_sent && call.caller.is_some());
        if self.is_open() { sent.count() } else { 0 }
    }

    pub fn numbers_where(&self, wanted: impl Fn(&Call) -> bool) -> Vec<CallNumber> {
        let calls = self.calls.values().chain(self.queries.values());
        calls.filter(|call| wanted(call)).map(|call| CallNumber(call.wire.number)).collect()
    }

    /// Whether sending had to stop for want of answers, and should be tried again.
    pub fn take_blocked(&mut self) -> bool {
        std::mem::take(&mut self.blocked)
    }

    /// Whether a burst of calls has just ended, so that the shard should be told to drop their outcomes.
    /// It would otherwise count them against the subject's budget until the session's next call.
    pub fn take_release(&mut self) -> bool {
        self.calls.is_empty() && std::mem::take(&mut self.needs_release)
    }

    /// The next call to send, which from now on counts as sent.
    pub fn next_call(&mut self) -> Option<&wire::Call> {
        let lowest = self.calls.lowest().map_or(u64::MAX, |number| number.0);
        let next = [&mut self.calls, &mut self.queries].map(|calls| calls.starting_at(self.unsent).next());
        let call = next.into_iter().flatten().min_by_key(|call| call.wire.number)?;
        let number = CallNumber(call.wire.number);
        let awaited = number.0.saturating_sub(lowest);
        self.blocked = awaited > MAX_AWAITED.into();
        if self.blocked {
            return None;
        }
        self.unsent = CallNumber(number.0 + 1);
        self.last_sent = self.last_sent.max(number.0);
        self.needs_release |= awaited >= RESERVED_OUTCOMES.into();
        self.retries += u64::from(call.is_sent);
        call.is_sent = true;
        call.wire.awaited = awaited as u32;
        Some(&call.wire)
    }
}
