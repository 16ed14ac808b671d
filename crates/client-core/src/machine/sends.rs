//! Keeps each channel's sends in order and without holes, through refusals and overloads.
//!
//! A send that an overloaded shard refused has had no effect, and neither have the sends behind it. They all give
//! up their numbers, wait in the session's throttle, and are made again as new calls. Any other refusal ends them.

use std::time::Duration;

use runnel_proto::wire::{answer, call::Kind};
use runnel_proto::{Code, Error, ShardId};

use super::{Machine, Phase};
use crate::agenda::{CallId, ConnectionId, Ending, Timer};
use crate::call::Call;
use crate::connection::Haste;
use crate::outcome::{Failure, Reply};
use crate::pipelines::{ChannelKey, Place, Sender, Slot};
use crate::session::State;
use crate::throttle::{Backlog, refuses_all};
use crate::time::Instant;

/// A send that has waited long is refused if it has less than this left, since it would probably end as unknown.
const ANSWER_MARGIN: Duration = Duration::from_millis(500);

impl Machine {
    /// Says who makes the sends that follow. A driver that never calls this has one task.
    pub fn name_sender(&mut self, sender: Sender) {
        self.sender = sender;
    }

    /// The application has been given a call's ending. After a send is refused, the machine refuses all new sends to that
    /// channel until it hears this of a send that was refused with it, and a [sender's](Self::name_sender) until that is one of its own.
    pub fn handle_reported(&mut self, call: CallId) {
        self.pipelines.forget_refusal(call, true);
    }

    /// The application does not want a call's ending, so no channel waits for that to be reported.
    pub fn handle_discarded(&mut self, call: CallId) {
        self.pipelines.forget_refusal(call, false);
        if self.phase == Phase::Closed {
            self.pipelines.log_unseen(u64::MAX);
        }
    }

    /// Gives a new send its number, unless it must wait out an overload.
    pub(super) fn enqueue_send(&mut self, now: Instant, shard: ShardId, call: Box<Call>) {
        if self.sessions.get(&shard).is_some_and(|it| it.throttle.holds_back(now, it.sends_in_flight())) {
            let (id, previous) = self.note_throttled(shard, &call);
            let throttle = &mut self.sessions.get_mut(&shard).expect("it has just been asked").throttle;
            // It may have waited for a query of its channel, while other channels' sends came here.
            if throttle.is_late(id) {
                let sends = self.pipelines.sends(&ChannelKey::of(&call)).expect("it is one of them");
                let earlier = sends.range(..sends.partition_point(|slot| slot.id < id));
                throttle.insert_late(now, id, earlier.rev().map(|slot| slot.id), call);
            } else {
                throttle.insert(now, id, previous, call);
            }
        } else {
            self.enqueue(now, shard, call);
        }
    }

    pub(super) fn handle_send_answer(&mut self, now: Instant, call: Box<Call>, answer: Option<answer::Kind>) {
        let shard = ShardId(call.wire.shard);
        match Reply::from_wire(answer) {
            // `EARLIER_SEND_REFUSED` can overtake the earlier send's own answer, which decides what becomes of both.
            Err(Failure::Refused(error))
                if matches!(error.code(), Code::Overloaded | Code::EarlierSendRefused) =>
            {
                self.repeat_later(now, shard, call, error)
            }
            outcome => {
                if outcome.is_ok() {
                    self.session(shard).throttle.widen(now);
                }
                self.end_send(&call, Ending::Done(outcome));
            }
        }
        self.release_sends(now, shard);
    }

    /// Ends a send that the machine no longer keeps, and draws the consequences for the sends behind it.
    pub(super) fn end_send(&mut self, call: &Call, ending: Ending) {
        self.end_in_pipeline(call, ending);
        self.settle_writers();
    }

    fn end_in_pipeline(&mut self, call: &Call, ending: Ending) {
        let has_messages =
            matches!(&call.wire.kind, Some(Kind::Append(append)) if !append.messages.is_empty());
        let refusal = match &ending {
            Ending::Done(Err(Failure::Refused(error))) => Some(error.clone()),
            Ending::Done(Ok(Reply::Appended(appended))) => {
                appended.verdict().refusal(has_messages).map(Error::from)
            }
            _ => None,
        };
        let has_succeeded = matches!(ending, Ending::Done(Ok(_)));
        let mut caused_by = None;
        if let (Ending::Done(Err(Failure::Unknown(error))), Some(caller)) = (&ending, call.caller) {
            self.pipelines.watch(ChannelKey::of(call), caller.id, error);
            caused_by = Some(error.code);
        }
        self.tell_caller(call, ending);
        if let Some(cause) = refusal {
            let (behind, error) = self.pipelines.remove_refused(call, &cause);
            for slot in behind {
                let later = self.take_send(slot);
                self.tell_caller(&later, Ending::Done(Err(Failure::Refused(error.clone()))));
            }
            return;
        }
        let Some((next, is_first)) = self.pipelines.remove(call, has_succeeded) else { return };
        match next.place {
            // The shard may have dropped this send's outcome by the time that the next is retried.
            Place::Numbered(shard, number) if is_first && !next.is_behind_unknown => {
                self.session(shard)
                    .get_mut(number)
                    .expect("a numbered send is in its session")
                    .wire
                    .previous = 0;
            }
            // A machine that has closed ends them all by itself.
            Place::Unrouted if self.phase == Phase::Closed => {}
            Place::Throttled(_) | Place::Unrouted if !has_succeeded => {
                let later = self.take_send(next);
                self.give_up(&later, Error { caused_by, ..Code::EarlierSendRefused.into() });
            }
            _ => {}
        }
    }

    /// Sees to it that no send which was made before a deletion is stored after it.
    pub(super) fn keep_sends_ahead_of(&mut self, delete: &Call) {
        if let Some((shard, id)) = self.pipelines.forbid_repeats(&ChannelKey::of(delete)) {
            self.expire_throttled(shard, id);
        }
    }

    /// Refuses a send that can wait no longer for an overload to pass.
    pub(super) fn expire_throttled(&mut self, shard: ShardId, id: CallId) {
        let call = self.take_throttled(shard, id);
        let cause = self.session(shard).throttle.cause();
        self.give_up(&call, cause);
    }

    pub(super) fn handle_slow_down(&mut self, now: Instant, from: ConnectionId) {
        for session in self.sessions.values_mut().filter(|session| session.connection() == Some(from)) {
            session.throttle.slow_down(now, session.sends_in_flight());
        }
        self.handle_complaint(now, from);
    }

    fn handle_complaint(&mut self, now: Instant, from: ConnectionId) {
        let sessions = self.sessions.values().filter(|session| session.connection() == Some(from));
        let longest_queue = sessions.map(|it| it.throttle.longest_queue(it.sends_in_flight())).max();
        let backlog = Backlog { calls: self.queued.calls, longest_queue: longest_queue.unwrap_or(0) };
        if let Some(limit) = self.pressure.complain(now, from, backlog, CallId(self.last_call + 1)) {
            for shard in self.shards_where(|session| session.state() == State::Open(from)) {
                self.refuse_overdue(shard, limit);
            }
        }
    }

    /// Refuses a shard's waiting sends that were made before `limit`. A writer bounds its own, and so may wait.
    fn refuse_overdue(&mut self, shard: ShardId, limit: CallId) {
        for id in self.session(shard).throttle.ids_below(limit, |call| call.writer.is_none()) {
            // A refusal takes the channel's later sends with it.
            if self.session(shard).throttle.get(id).is_some() {
                self.expire_throttled(shard, id);
            }
        }
    }

    /// Numbers as many of a shard's waiting sends as its window has room for.
    pub(super) fn release_sends(&mut self, now: Instant, shard: ShardId) {
        loop {
            let session = self.session(shard);
            let (in_flight, throttle) = (session.sends_in_flight(), &mut session.throttle);
            let Some(id) = throttle.next_to_release(now, in_flight) else { return };
            let margin = (throttle.time_behind(now, id) / 4).min(ANSWER_MARGIN);
            let caller = throttle.get(id).and_then(|call| call.caller);
            if throttle.is_slowed(now) && caller.is_some_and(|caller| caller.deadline < now + margin) {
                self.expire_throttled(shard, id);
            } else {
                let call = self.take_throttled(shard, id);
                self.enqueue(now, shard, call);
                // It has waited already, even if it is a writer's.
                self.enlist(shard, Haste::Now);
            }
        }
    }

    pub(super) fn take_throttled(&mut self, shard: ShardId, id: CallId) -> Box<Call> {
        let call = self.session(shard).throttle.remove(id).expect("the send is throttled");
        let deadline = call.caller.expect("only the application makes sends").deadline;
        self.agenda.cancel(deadline, Timer::Throttled(shard, id));
        call
    }

    pub(super) fn move_throttled(&mut self, now: Instant, from: ShardId, to: ShardId, id: CallId) {
        let call = self.take_throttled(from, id);
        self.note_throttled(to, &call);
        self.session(to).throttle.insert_again(now, id, call);
    }

    /// Moves a send that the shard has refused, and those behind it, to the throttle. The first of them that may
    /// not be repeated is refused instead, and so are the rest.
    fn repeat_later(&mut self, now: Instant, shard: ShardId, call: Box<Call>, error: Error) {
        let (slots, mut refused) = (self.pipelines.numbered_from(&call), Some(call));
        let is_repeated = slots[0].may_repeat;
        for slot in slots {
            let mut call = refused.take().unwrap_or_else(|| self.take_send(slot));
            if !slot.may_repeat {
                self.end_send(&call, Ending::Done(Err(Failure::Refused(error.clone()))));
                break;
            }
            self.session(shard).retries += u64::from(std::mem::take(&mut call.is_sent));
            let (id, _) = self.note_throttled(shard, &call);
            self.session(shard).throttle.insert_again(now, id, call);
        }
        let session = self.session(shard);
        let complainer = session.connection().filter(|_| refuses_all(&error));
        if is_repeated && let Some(until) = session.throttle.back_off(now, error, session.sends_in_flight()) {
            self.agenda.set(until, Timer::Unpause(shard));
            if let Some(from) = complainer {
                self.handle_complaint(now, from);
            }
        }
    }

    /// Call for a send that is about to enter the throttle. Returns its id, and that of the send before it in its channel.
    fn note_throttled(&mut self, shard: ShardId, call: &Call) -> (CallId, Option<CallId>) {
        let caller = call.caller.expect("only the application makes sends");
        self.agenda.set(caller.deadline, Timer::Throttled(shard, caller.id));
        (caller.id, self.pipelines.mark_throttled(call, shard))
    }

    /// Takes a send from wherever it is kept.
    pub(super) fn take_send(&mut self, slot: Slot) -> Box<Call> {
        match slot.place {
            Place::Numbered(shard, number) => {
                self.withdraw(shard, number).expect("a numbered send is in its session")
            }
            Place::Throttled(shard) => self.take_throttled(shard, slot.id),
            Place::Unrouted => self.take_unrouted(slot.id).expect("the send is unrouted"),
        }
    }
}
