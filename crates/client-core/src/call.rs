//! One unanswered call, and what can honestly be said of it if no answer comes.

use runnel_proto::wire::{self, call::Kind, follow::Start};
use runnel_proto::{Error, ShardId, Token, limits};

use super::agenda::{Agenda, CallId, CallNumber, Ending, TailId, Timer, WriterId};
use crate::outcome::Failure;
use crate::time::Instant;

/// The application's interest in a call.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Caller {
    pub id: CallId,
    pub deadline: Instant,
}

#[derive(Debug)]
pub(crate) struct Call {
    pub wire: wire::Call,
    /// `None` for the machine's own reattaches, detaches, joins, borrows and releases, which have no deadline.
    pub caller: Option<Caller>,
    /// For a commit: the callers of the later commits that were merged into it, in the order of their deadlines.
    pub merged: Vec<Caller>,
    /// Whether the agenda has a [`Timer::Deadline`] for its caller.
    pub has_timer: bool,
    /// Whether it has been handed to the driver, which may or may not have got it to a node.
    pub is_sent: bool,
    /// It is for a lease, of which the machine knows nothing, and not for one of its holds.
    pub is_leased: bool,
    /// Whether it is a send or an append that has a place in its channel's pipeline.
    pub is_pipelined: bool,
    /// For an independent append: the call that must be stored directly before it.
    pub chained_to: Option<CallId>,
    /// The writer that made this send, and gets its ending.
    pub writer: Option<WriterId>,
    /// Whether it is the follow of the tail that has its caller's id, which gets its answers.
    pub is_for_tail: bool,
    /// Whether it is a query that must be answered from the state at its place among the client's calls.
    pub is_placed: bool,
    /// Its part in a snapshot of its channel, if it has one.
    pub snapshot: Option<SnapshotPart>,
    /// Whether it waits, without a number, for an earlier query of its channel.
    pub is_in_line: bool,
    /// For a follow: when its wait is over, however often it is sent.
    pub waits_until: Option<Instant>,
}

/// A snapshot is a read of several calls. Its first one fixes the channel's end, and the others read only up to there.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotPart {
    /// Has its place among the application's calls. Later deletions and trims wait until the snapshot is closed.
    First,
    /// Waits in no line, since the line may be waiting for it.
    Later,
}

impl Call {
    pub fn new(wire: wire::Call, caller: Option<Caller>) -> Box<Call> {
        Box::new(Call {
            wire,
            caller,
            merged: Vec::new(),
            has_timer: false,
            is_sent: false,
            is_leased: false,
            is_pipelined: false,
            chained_to: None,
            writer: None,
            is_for_tail: false,
            is_placed: false,
            snapshot: None,
            is_in_line: false,
            waits_until: None,
        })
    }

    /// Sets the timer for the deadline of a call that has a number, unless it has one or needs none.
    pub fn set_timer(&mut self, agenda: &mut Agenda) {
        if let Some(caller) = self.caller
            && !std::mem::replace(&mut self.has_timer, true)
        {
            agenda.set(caller.deadline, self.timer());
        }
    }

    pub fn cancel_timer(&mut self, agenda: &mut Agenda) {
        if let Some(caller) = self.caller
            && std::mem::take(&mut self.has_timer)
        {
            agenda.cancel(caller.deadline, self.timer());
        }
    }

    fn timer(&self) -> Timer {
        Timer::Deadline(ShardId(self.wire.shard), CallNumber(self.wire.number))
    }

    pub fn is_follow(&self) -> bool {
        self.waits_until.is_some()
    }

    /// Whether it is a read of any kind, for which the shard keeps no outcome.
    pub fn is_query(&self) -> bool {
        matches!(self.wire.kind, Some(Kind::Read(_) | Kind::Follow(_) | Kind::Inspect(_) | Kind::List(_)))
    }

    /// Whether it takes messages away from the channel's readers.
    pub fn removes(&self) -> bool {
        match &self.wire.kind {
            Some(Kind::Append(append)) => append.effects.is_some_and(|it| it.trim_through.is_some()),
            kind => matches!(kind, Some(Kind::Delete(_))),
        }
    }

    pub fn tail(&self) -> Option<TailId> {
        self.caller.filter(|_| self.is_for_tail).map(|caller| TailId(caller.id.0))
    }

    /// Whether it asks about its channel as that is now. A follow that waits and goes on, or is a lease's, asks only for what comes next.
    pub fn asks_for_present(&self) -> bool {
        match self.wire.kind {
            Some(Kind::Follow(follow)) => follow.wait == 0 || !(follow.goes_on || self.is_leased),
            Some(Kind::Read(_) | Kind::Inspect(_)) => true,
            _ => false,
        }
    }

    pub fn is_waiting(&self) -> bool {
        matches!(self.wire.kind, Some(Kind::Follow(follow)) if follow.wait != 0)
    }

    /// Leaves a follow only what is left of its wait, and says in a call that may need the disk what is left of its timeout.
    pub fn update_times(&mut self, now: Instant) {
        if let (Some(Kind::Read(_) | Kind::List(_) | Kind::Follow(_)), Some(caller)) =
            (&self.wire.kind, self.caller)
        {
            let left = caller.deadline.saturating_duration_since(now).as_millis();
            self.wire.timeout = left.clamp(1, u32::MAX.into()) as u32;
        }
        if let (Some(Kind::Follow(follow)), Some(until)) = (&mut self.wire.kind, self.waits_until) {
            let left = until.saturating_duration_since(now).as_nanos().div_ceil(1_000_000) as u32;
            follow.wait =
                if self.is_placed || matches!(follow.start, Some(Start::AtEnd(_))) { 0 } else { left };
        }
    }

    /// Has a follow wait at the end that it has just been told of, and says whether it does.
    ///
    /// It does not wait until it knows that position, because a new leader would find a later end, and skip what lies between.
    /// Nor does it wait while it [has its place](Self::is_placed), because the channel's later calls would wait with it.
    pub fn wait_at_end(&mut self, now: Instant, answer: &wire::Followed) -> bool {
        let Some(Kind::Follow(follow)) = &mut self.wire.kind else { return false };
        let names_a_life = matches!(follow.start, Some(Start::After(after)) if after.life != 0);
        let is_news = answer.form.as_ref().is_some_and(|form| form.closed)
            || follow.await_creation && !names_a_life && answer.end.is_some()
            || !answer.messages.is_empty();
        let has_only_looked = self.is_placed || matches!(follow.start, Some(Start::AtEnd(_)));
        if !has_only_looked || is_news || self.waits_until <= Some(now) {
            return false;
        }
        follow.start = Some(Start::After(answer.after.unwrap_or_default()));
        follow.generation = Some(answer.generation);
        follow.goes_on |= answer.end.is_some();
        self.is_sent = false;
        true
    }

    pub fn token(&self) -> Token {
        Token(self.wire.token)
    }

    pub fn is_attach(&self) -> bool {
        matches!(self.wire.kind, Some(Kind::Attach(_)))
    }

    /// Whether it gives back one of the machine's holds. A lease lapses by itself.
    pub fn is_detach(&self) -> bool {
        matches!(self.wire.kind, Some(Kind::Detach(_))) && !self.is_leased
    }

    pub fn is_release(&self) -> bool {
        matches!(self.wire.kind, Some(Kind::Release(_)))
    }

    pub fn is_renewal(&self) -> bool {
        matches!(self.wire.kind, Some(Kind::Commit(_) | Kind::Extend(_)))
    }

    /// Whether it needs its loan or its lease to last until it is made.
    pub fn needs_hold(&self) -> bool {
        self.wire.token != 0
            && matches!(
                self.wire.kind,
                Some(Kind::Commit(_) | Kind::Suspend(_) | Kind::Fail(_) | Kind::Follow(_))
            )
    }

    /// What it counts for against the bound on queued bytes.
    pub fn bytes(&self) -> usize {
        match &self.wire.kind {
            Some(Kind::Send(send)) => limits::message_bytes(&send.body, &send.headers),
            Some(Kind::Append(append)) => limits::append_bytes(&append.messages),
            _ => 0,
        }
    }

    pub fn may_have_taken_effect(&self) -> bool {
        self.is_sent && !self.only_looks()
    }

    pub fn only_looks(&self) -> bool {
        matches!(
            self.wire.kind,
            Some(
                Kind::Read(_)
                    | Kind::Follow(_)
                    | Kind::Inspect(_)
                    | Kind::List(_)
                    | Kind::Describe(_)
                    | Kind::Reattach(_)
                    | Kind::Join(_)
            )
        )
    }

    /// The outcome of giving up on it, provided that it is never sent again.
    pub fn given_up(&self, cause: Error) -> Failure {
        if self.may_have_taken_effect() { Failure::Unknown(cause) } else { Failure::Refused(cause) }
    }
}

/// A failure in the form that the caller of an attach, or of anything else, expects.
pub(crate) fn failed(is_attach: bool, failure: Failure) -> Ending {
    if is_attach { Ending::Attached(Err(failure)) } else { Ending::Done(Err(failure)) }
}
