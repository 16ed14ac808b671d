//! Tails, which read a channel until it is closed, without a hold.
//!
//! A tail is a series of standing follows, one at a time. The leader answers each many times, and every such answer
//! moves the start of the unanswered call. So a tail has no failover of its own: its call is sent again, or goes to the
//! half of a split, as any follow does, and the leader checks its position and its generation as for any follow.
//!
//! The next call is made only when the application has taken all pages. A tail thus keeps at most its window and one
//! more message, and one that the application has forgotten soon costs the cluster nothing.
//!
//! A call stays open while the application is busy with what was pushed. Its deadline then says nothing of how long the
//! application has waited, so a tail runs out of time only in a call that has had no answer.
//!
//! A replay is a tail that ends at the channel's end. Its first call is a read. The others are plain follows that go on, which
//! need no round of the log as a read does. Its driver makes the next call as it takes a page, and so asks one page ahead.
//! The application may be too busy for that call to be sent or heard in time, so it is made again when its page is wanted.
//! Only an application that was away, or kept the client from running, gets more time in that call.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use runnel_proto::limits::{MAX_PAGE_ITEMS, MAX_WAIT, PAGE_BYTES};
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, Follow, Followed};
use runnel_proto::{Code, Error, Position, ShardId};

use super::Machine;
use crate::agenda::{CallId, CallNumber, Ending, Output, TailId};
use crate::call::{Call, Caller};
use crate::channel::Channel;
use crate::connection::{Haste, LINGER, SWEEP};
use crate::message::{Message, Page, Start};
use crate::operation::Operation;
use crate::outcome::{Failure, Reply};
use crate::time::Instant;

/// What [`Machine::take_from_tail`] gives.
#[derive(Clone, Debug, PartialEq)]
pub enum TailEvent {
    /// It begins where the one before it ended. It may have no messages.
    Page(Box<Followed>),
    /// [`Output::Tailed`] will follow.
    Waiting,
    /// Nothing more comes until [`Machine::continue_tail`].
    Idle,
    /// The last page of a closed channel, or of a replay, has been taken.
    Finished,
    /// It comes after the pages that had arrived, and is given again and again.
    Failed(Failure),
}

#[derive(Debug)]
enum State {
    Idle,
    /// With the call's number, once it has one.
    Asking(Option<CallNumber>),
    Finished,
    Failed(Failure),
}

#[derive(Clone, Copy, Debug)]
enum Course {
    UntilClosed,
    /// A replay that has yet to read its first page, of so many messages at most.
    ReplayFrom(Start, u32),
    /// A replay, with the latest end of the channel that it has been told of.
    ReplayTo(Position),
}

#[derive(Debug)]
pub(super) struct Tail {
    channel: Channel,
    course: Course,
    /// Whether a replay's next or present call is its first for the page ahead.
    is_ahead: bool,
    /// Whether its next call is its first, which has its place among the client's calls.
    is_new: bool,
    /// What its next call asks for.
    next: Follow,
    timeout: Duration,
    state: State,
    /// When its call was last answered, unless that was its last answer.
    pushed_at: Option<Instant>,
    /// When the cluster had to speak next, by its last call's start or its latest answer. The timeout counts from then.
    due_at: Instant,
    /// The deadline of its last call.
    deadline: Instant,
    /// Whether that has passed without ending the tail.
    is_overdue: bool,
    pages: VecDeque<Box<Followed>>,
    /// The cost of the last of the pages.
    newest_cost: u32,
}

impl Tail {
    pub(super) fn note_number(&mut self, number: CallNumber) {
        self.state = State::Asking(Some(number));
    }

    /// Keeps a page of a replay, and says whether it is the last.
    fn add_replayed(&mut self, mut page: Box<Followed>) -> bool {
        // A follow that goes on may be answered from a state that is older than the first page's.
        if let Course::ReplayTo(end) = self.course {
            page.end = page.end.max(Some(end));
        }
        let end = page.end.unwrap_or_default();
        (self.course, page.form) = (Course::ReplayTo(end), None);
        self.next.go_on_from(&page);
        self.is_ahead = true;
        let is_last = page.next_after() >= end;
        self.pages.push_back(page);
        is_last
    }

    /// Keeps an answer. It joins the last page if that has room, so a reader that is behind takes many at once.
    fn add(&mut self, mut page: Box<Followed>) {
        let Follow { window, wait, max_bytes, .. } = self.next;
        self.next.go_on_from(&page);
        (self.next.window, self.next.wait) = (window, if wait == 0 { MAX_WAIT } else { wait });
        // A message would keep all of the frame that it came in.
        for message in &mut page.messages {
            message.body = Bytes::copy_from_slice(&message.body);
            for header in &mut message.headers {
                header.value = Bytes::copy_from_slice(&header.value);
            }
        }
        page.stands = false;
        let (cost, most) = (page.cost(), if max_bytes == 0 { PAGE_BYTES as u32 } else { max_bytes });
        match self.pages.back_mut() {
            Some(last)
                if last.end.is_some()
                    && last.generation == page.generation
                    && last.messages.len() + page.messages.len() <= MAX_PAGE_ITEMS as usize
                    && self.newest_cost + cost <= most =>
            {
                last.messages.append(&mut page.messages);
                (last.end, last.form) = (page.end, page.form.take());
                self.newest_cost += cost;
            }
            _ => {
                self.pages.push_back(page);
                self.newest_cost = cost;
            }
        }
    }
}

/// These methods panic if given a tail that has been closed.
impl Machine {
    /// Begins a tail, whose id is from the series of calls.
    ///
    /// Its first call is `first`, which takes its place among the client's calls now. The later ones go on from there, and wait for as long, or for 30 s if it does not wait.
    /// The tail fails if the cluster says nothing for such a wait and the `timeout`.
    /// A `window` of 0 means 1 MiB.
    pub fn open_tail(&mut self, now: Instant, timeout: Duration, channel: Channel, first: Follow) -> TailId {
        let window = if first.window == 0 { PAGE_BYTES as u32 } else { first.window };
        self.open(now, timeout, channel, Course::UntilClosed, Follow { window, ..first })
    }

    /// Begins a tail that reads from `start` until it has reached the channel's end. Each page may take the `timeout`, and
    /// the first has at most `limit` messages. The pages have no form.
    pub fn open_replay(
        &mut self,
        now: Instant,
        timeout: Duration,
        channel: Channel,
        start: Start,
        limit: u32,
    ) -> TailId {
        self.open(now, timeout, channel, Course::ReplayFrom(start, limit), Follow::default())
    }

    fn open(
        &mut self,
        now: Instant,
        timeout: Duration,
        channel: Channel,
        course: Course,
        next: Follow,
    ) -> TailId {
        let id = TailId(self.new_call_id().0);
        let tail = Tail {
            channel,
            course,
            is_ahead: false,
            is_new: true,
            next,
            timeout,
            state: State::Idle,
            pushed_at: None,
            due_at: now,
            deadline: now,
            is_overdue: false,
            pages: VecDeque::new(),
            newest_cost: 0,
        };
        self.tails.insert(id, tail);
        self.continue_tail(now, id);
        id
    }

    /// Takes a tail's next page, or says why there is none.
    pub fn take_from_tail(&mut self, id: TailId) -> TailEvent {
        let tail = self.tail(id);
        match (tail.pages.pop_front(), &tail.state) {
            (Some(page), _) => TailEvent::Page(page),
            (None, State::Asking(_)) => TailEvent::Waiting,
            (None, State::Idle) => TailEvent::Idle,
            (None, State::Finished) => TailEvent::Finished,
            (None, State::Failed(failure)) => TailEvent::Failed(failure.clone()),
        }
    }

    /// Makes a tail's next call, if its last has ended and all its pages have been taken. Says whether it did.
    pub fn continue_tail(&mut self, now: Instant, id: TailId) -> bool {
        let (keeps_order, running_since) = (!self.config.independent_sends, self.running_since);
        let tail = self.tail(id);
        if !matches!(tail.state, State::Idle) || !tail.pages.is_empty() {
            return false;
        }
        tail.state = State::Asking(None);
        let is_first = std::mem::take(&mut tail.is_new);
        match tail_call(now, running_since, id, tail).and_then(|call| self.admit(call)) {
            Ok(mut call) if is_first => {
                call.is_placed = keeps_order && call.asks_for_present();
                self.route_in_order(now, call)
            }
            Ok(call) => self.route(now, call),
            Err(error) => self.end_tail_call(id, Ending::Done(Err(Failure::Refused(error)))),
        }
        true
    }

    /// Forgets a tail, and has the leader drop its follow.
    pub fn close_tail(&mut self, now: Instant, id: TailId) {
        let tail = self.tails.remove(&id).expect("a tail lasts until it is closed");
        let State::Asking(number) = tail.state else { return };
        let shard = self.locate(&tail.channel).map(|location| location.shard);
        let Some((shard, number)) = shard.zip(number) else {
            return self.cancel(now, &[CallId(id.0)].into(), false);
        };
        if self.tail_call_at(shard, number).is_some_and(|call| call.tail() == Some(id))
            && let Some(call) = self.withdraw(shard, number)
        {
            self.give_up(&call, self.closed_by.clone());
            if call.is_sent && self.session(shard).is_open() {
                self.session(shard).called_off.push(number);
                self.enlist(shard, Haste::By(now + LINGER));
            }
            self.advance_lines(now);
        }
    }

    /// Takes an answer that is not its call's last.
    pub(super) fn handle_push(
        &mut self,
        now: Instant,
        shard: ShardId,
        number: CallNumber,
        page: Box<Followed>,
    ) {
        let Some(call) = self.tail_call_at(shard, number) else { return };
        let (Some(id), Some(Kind::Follow(follow))) = (call.tail(), &mut call.wire.kind) else { return };
        follow.go_on_from(&page);
        let Some(tail) = self.tails.get_mut(&id) else { return };
        if tail.pages.is_empty() {
            self.agenda.emit(Output::Tailed(id));
        }
        tail.pushed_at = Some(now);
        tail.add(page);
        tail.due_at = now + Duration::from_millis(tail.next.wait.into());
    }

    pub(super) fn end_tail_call(&mut self, id: TailId, ending: Ending) {
        let Some(tail) = self.tails.get_mut(&id) else { return };
        if tail.pages.is_empty() {
            self.agenda.emit(Output::Tailed(id));
        }
        let ending = match ending {
            Ending::Done(Ok(Reply::Page(page))) => Ending::Done(Ok(Reply::Followed(as_followed(page)))),
            other => other,
        };
        tail.state = match ending {
            Ending::Done(Ok(Reply::Followed(page))) if !matches!(tail.course, Course::UntilClosed) => {
                if tail.add_replayed(page) { State::Finished } else { State::Idle }
            }
            Ending::Done(Ok(Reply::Followed(page))) => {
                let state = if page.is_finished() { State::Finished } else { State::Idle };
                tail.add(page);
                tail.pushed_at = None;
                state
            }
            Ending::Done(Err(failure))
                if (tail.pushed_at.is_some() || tail.is_ahead)
                    && matches!(failure.code(), Code::Unavailable | Code::Deadline) =>
            {
                (tail.is_ahead, tail.is_overdue) = (false, true);
                State::Idle
            }
            Ending::Done(Err(failure)) => State::Failed(failure),
            _ => State::Failed(Failure::unfitting_answer()),
        };
    }

    fn tail_call_at(&mut self, shard: ShardId, number: CallNumber) -> Option<&mut Call> {
        self.sessions.get_mut(&shard)?.get_mut(number).filter(|call| call.is_for_tail)
    }

    fn tail(&mut self, id: TailId) -> &mut Tail {
        self.tails.get_mut(&id).expect("a tail lasts until it is closed")
    }
}

/// A read that finds nothing has reached the end.
fn as_followed(Page { messages, end, generation }: Page) -> Box<Followed> {
    let before = |Position { life, seq }| Position::new(life, seq.saturating_sub(1));
    let after = messages.first().map_or(end, |first| before(first.position));
    let to_wire = |Message { position, time, body, headers, .. }| wire::Message {
        position: Some(position),
        time,
        body,
        headers,
    };
    let messages = messages.into_iter().map(to_wire).collect();
    Box::new(Followed { messages, after: Some(after), end: Some(end), generation, ..Followed::default() })
}

fn tail_call(now: Instant, running_since: Instant, id: TailId, tail: &mut Tail) -> Result<Box<Call>, Error> {
    // After a call that ran out of time, the wait counts from its latest answer.
    let waited = tail.pushed_at.take().map_or(Duration::ZERO, |at| now.saturating_duration_since(at));
    let wait = Duration::from_millis(tail.next.wait.into()).saturating_sub(waited);
    let follow = Follow { wait: wait.as_millis() as u32, ..tail.next };
    let operation = match tail.course {
        Course::ReplayFrom(start, limit) => Operation::ReadSome(tail.channel.clone(), start, limit),
        _ => Operation::Follow(tail.channel.clone(), follow),
    };
    let mut wire = operation.into_call(0)?;
    if let Some(Kind::Follow(follow)) = &mut wire.kind {
        follow.window = tail.next.window;
    }
    let waits_until = now + wait;
    // An application that asks as soon as a call has run out of time was waiting for it, and gets no second timeout.
    let was_waiting = std::mem::take(&mut tail.is_overdue) && now < tail.deadline + SWEEP;
    tail.due_at = if was_waiting { tail.due_at.max(running_since) } else { waits_until };
    tail.deadline = now.max(tail.due_at + tail.timeout);
    let mut call = Call::new(wire, Some(Caller { id: CallId(id.0), deadline: tail.deadline }));
    (call.is_for_tail, call.waits_until) = (true, Some(waits_until));
    Ok(call)
}
