//! The calls of one agent in one shard: their numbers, what a retry needs, and which sends must wait.
//!
//! A message becomes a send, with a number, only when it can be written at once. Until then it waits here,
//! and can be given up without leaving any doubt about its channel. Under overload, the client library's own
//! [`Throttle`] decides which messages may go.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use runnel_client::protocol::CallId;
use runnel_client::protocol::throttle::Throttle;
use runnel_proto::Code;
use runnel_proto::limits::{MAX_AWAITED, RESERVED_OUTCOMES};

use crate::audit::SendNumber;
use crate::time::Moment;
use crate::traffic::ChannelId;

/// Unanswered sends span at most so much of the schedule. This holds nothing back until answers take as
/// long, and at any rate and skew it leaves an overloaded cluster little to finish when the run ends.
const MAX_SPAN: Duration = Duration::from_millis(500);
/// In a throttle, new messages get ids from here upwards, and refused ones from here downwards.
const MIDDLE_ID: u64 = 1 << 63;

/// A message that is to be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message {
    pub channel: ChannelId,
    pub length: u32,
    pub scheduled: Moment,
}

/// All that is needed to write a call, the first time or again, and to check its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// `previous` is the call number of the channel's preceding send.
    Send {
        message: Message,
        number: SendNumber,
        previous: u64,
    },
    Commit {
        channel: ChannelId,
        seq: u32,
    },
    Attach(ChannelId),
    /// Commits up to `committed` were ok before it was made.
    Reattach {
        channel: ChannelId,
        committed: u32,
    },
    Inspect(ChannelId),
    Read(ChannelId),
    Release,
}

impl Call {
    pub fn name(self) -> &'static str {
        match self {
            Call::Send { .. } => "send",
            Call::Commit { .. } => "commit",
            Call::Attach(_) => "attach",
            Call::Reattach { .. } => "reattach",
            Call::Inspect(_) => "inspect",
            Call::Read(_) => "read",
            Call::Release => "release",
        }
    }

    pub fn channel(self) -> Option<ChannelId> {
        match self {
            Call::Send { message: Message { channel, .. }, .. }
            | Call::Commit { channel, .. }
            | Call::Attach(channel)
            | Call::Reattach { channel, .. }
            | Call::Inspect(channel)
            | Call::Read(channel) => Some(channel),
            Call::Release => None,
        }
    }
}

#[derive(Debug, Default)]
struct Overload {
    throttle: Throttle<Message>,
    /// How many messages have entered the throttle.
    throttled: u64,
    /// With their call numbers. While there are any, no send is made.
    refused: Vec<(u64, Message)>,
}

#[derive(Debug, Default)]
pub struct Session {
    /// From the lowest call that is awaited on. `None` for one that no longer is.
    calls: VecDeque<Option<Call>>,
    /// How many calls came before `calls[0]`.
    forgotten: u64,
    /// How many of `calls` have been written since the session was last opened.
    written: usize,
    unanswered_sends: u32,
    /// No unanswered send was scheduled before about this time.
    span_start: Moment,
    /// The messages that the library would have in flight, and that are not yet sends.
    waiting: VecDeque<Message>,
    /// Made at the first sign of an overload.
    overload: Option<Box<Overload>>,
    owes_release: bool,
}

impl Session {
    pub fn awaited_calls(&self) -> impl Iterator<Item = Call> {
        self.calls.iter().flatten().copied()
    }

    /// About how many calls are awaited, and how many messages wait.
    pub fn backlog(&self) -> usize {
        self.calls.len()
            + self.waiting.len()
            + self.overload.as_ref().map_or(0, |it| it.refused.len() + it.throttle.count())
    }

    /// See [`Throttle::longest_queue`].
    pub fn longest_queue(&self) -> usize {
        let in_flight = self.in_flight();
        self.overload.as_ref().map_or(in_flight, |it| it.throttle.longest_queue(in_flight + it.refused.len()))
    }

    fn in_flight(&self) -> usize {
        self.unanswered_sends as usize + self.waiting.len()
    }

    /// `last_throttled` is the id of the last message of its channel that has entered the throttle.
    pub fn offer(&mut self, message: Message, last_throttled: &mut CallId, now: Instant) {
        let in_flight = self.in_flight();
        match self.overload.as_mut().filter(|it| it.throttle.holds_back(now, in_flight)) {
            None => self.waiting.push_back(message),
            Some(overload) => {
                overload.throttled += 1;
                let id = CallId(MIDDLE_ID + overload.throttled);
                overload.throttle.insert(now, id, Some(std::mem::replace(last_throttled, id)), message);
            }
        }
    }

    /// See [`Throttle::time_behind`].
    pub fn time_behind(&self, last_throttled: CallId, now: Instant) -> Duration {
        self.overload.as_ref().map_or(Duration::ZERO, |it| it.throttle.time_behind(now, last_throttled))
    }

    /// Whether some sends have been refused, and wait for the answers of the others.
    pub fn has_refusals(&self) -> bool {
        self.overload.as_ref().is_some_and(|it| !it.refused.is_empty())
    }

    pub fn slow_down(&mut self, now: Instant) {
        let in_flight = self.in_flight();
        self.overload.get_or_insert_default().throttle.slow_down(now, in_flight);
    }

    /// Takes the next message, if it may be sent now. The caller must [`Self::push`] its send.
    pub fn next_message(&mut self, now: Instant) -> Option<Message> {
        if let Some(Overload { throttle, refused, .. }) = self.overload.as_deref_mut() {
            if !refused.is_empty() {
                return None;
            }
            if self.waiting.is_empty() {
                let id = throttle.next_to_release(now, self.unanswered_sends as usize)?;
                let message = throttle.remove(id)?;
                self.span_start = self.span_start.max(message.scheduled);
                return Some(message);
            }
        }
        if self.unanswered_sends == 0 {
            self.span_start = self.waiting.front()?.scheduled;
        }
        self.waiting.pop_front_if(|message| message.scheduled <= self.span_start + MAX_SPAN)
    }

    /// Gives up the oldest message, if it was scheduled before `limit`.
    pub fn next_expired(&mut self, limit: Moment) -> Option<Message> {
        self.waiting.pop_front_if(|message| message.scheduled < limit).or_else(|| {
            let throttle = &mut self.overload.as_mut()?.throttle;
            let id =
                throttle.oldest().filter(|&id| throttle.get(id).is_some_and(|it| it.scheduled < limit))?;
            throttle.remove(id)
        })
    }

    /// Returns the call's number.
    pub fn push(&mut self, call: Call) -> u64 {
        self.unanswered_sends += u32::from(matches!(call, Call::Send { .. }));
        self.calls.push_back(Some(call));
        self.forgotten + self.calls.len() as u64
    }

    /// The next call to write, with its number and its `awaited`.
    pub fn next_unwritten(&mut self) -> Option<(Call, u64, u32)> {
        while self.written <= MAX_AWAITED as usize {
            let (call, awaited) = (*self.calls.get(self.written)?, self.written as u32);
            self.written += 1;
            if let Some(call) = call {
                self.owes_release |= awaited >= RESERVED_OUTCOMES;
                return Some((call, self.forgotten + self.written as u64, awaited));
            }
        }
        None
    }

    /// Every awaited call is to be written again, except reattaches, which the caller makes anew.
    pub fn on_opened(&mut self) {
        for call in &mut self.calls {
            call.take_if(|call| matches!(call, Call::Reattach { .. }));
        }
        self.forget_answered();
        self.written = 0;
    }

    /// The same session in the upper half of a split shard, with all that is for the channels that have moved there.
    /// Calls keep their numbers, so that the new shard knows a retry of what the old one has applied.
    pub fn fork(&mut self, has_moved: impl Fn(ChannelId) -> bool, now: Instant) -> Session {
        let take = |call: &mut Option<Call>| call.take_if(|call| call.channel().is_some_and(&has_moved));
        let mut fork = Session {
            calls: self.calls.iter_mut().map(take).collect(),
            waiting: VecDeque::new(),
            overload: None,
            ..*self
        };
        (fork.waiting, self.waiting) = self.waiting.iter().partition(|it| has_moved(it.channel));
        if let Some(old) = &mut self.overload {
            let new = fork.overload.insert(Box::default());
            new.throttled = old.throttled;
            new.refused.extend(old.refused.extract_if(.., |(_, it)| has_moved(it.channel)));
            for id in old.throttle.ids_where(|it| has_moved(it.channel)) {
                new.throttle.insert_again(now, id, old.throttle.remove(id).expect("it has just been listed"));
            }
            // A new throttle's window is 0, and would never release those.
            new.throttle.widen(now);
        }
        for half in [&mut *self, &mut fork] {
            half.unanswered_sends =
                half.awaited_calls().filter(|it| matches!(it, Call::Send { .. })).count() as u32;
            half.forget_answered();
            half.requeue_refused(now);
        }
        fork
    }

    /// Stops awaiting a call, and returns it. If it is a send and `is_refused`, its message will be sent again.
    pub fn on_answer(&mut self, number: u64, is_refused: bool, now: Instant) -> Option<Call> {
        let call = self.calls.get_mut(number.checked_sub(self.forgotten + 1)? as usize)?.take()?;
        if let Call::Send { message, .. } = call {
            self.unanswered_sends -= 1;
            if is_refused {
                self.overload.get_or_insert_default().refused.push((number, message));
            } else {
                self.on_accepted_send(message, now);
            }
            self.requeue_refused(now);
        }
        self.forget_answered();
        if self.calls.is_empty() && std::mem::take(&mut self.owes_release) {
            self.push(Call::Release);
        }
        Some(call)
    }

    fn on_accepted_send(&mut self, message: Message, now: Instant) {
        self.span_start = self.span_start.max(message.scheduled);
        if let Some(overload) = &mut self.overload {
            overload.throttle.widen(now);
        }
    }

    /// Refusals come in any order, so their messages go back in line only once every send has its answer.
    fn requeue_refused(&mut self, now: Instant) {
        let Some(Overload { throttle, throttled, refused }) = self.overload.as_deref_mut() else { return };
        if self.unanswered_sends > 0 || refused.is_empty() {
            return;
        }
        refused.sort_unstable_by_key(|&(number, _)| number);
        for message in refused.drain(..).map(|(_, message)| message).chain(self.waiting.drain(..)).rev() {
            *throttled += 1;
            throttle.insert_again(now, CallId(MIDDLE_ID - *throttled), message);
        }
        throttle.back_off(now, Code::Overloaded.into(), 0);
    }

    fn forget_answered(&mut self) {
        while self.calls.pop_front_if(|call| call.is_none()).is_some() {
            self.forgotten += 1;
            self.written = self.written.saturating_sub(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        static START: std::sync::LazyLock<Instant> = std::sync::LazyLock::new(Instant::now);
        *START + Duration::from_millis(millis)
    }

    /// Messages that are scheduled for these milliseconds wait in it. Even ones are for channel 0, and odd ones for 1.
    fn offered(times: &[u64]) -> Session {
        let mut session = Session::default();
        for &time in times {
            let channel = ChannelId(time as u32 % 2);
            let message = Message { channel, length: 24, scheduled: Moment::from_millis(time) };
            session.offer(message, &mut CallId(0), at(time));
        }
        session
    }

    /// Makes the sends that are allowed. Returns each written one's time, number and `awaited`.
    fn write(session: &mut Session, now_ms: u64) -> Vec<(u64, u64, u32)> {
        while let Some(message) = session.next_message(at(now_ms)) {
            session.push(Call::Send { message, number: SendNumber(0), previous: 0 });
        }
        let describe = |(call, number, awaited)| match call {
            Call::Send { message, .. } => (message.scheduled.millis(), number, awaited),
            other => panic!("{other:?} was never made"),
        };
        std::iter::from_fn(|| session.next_unwritten()).map(describe).collect()
    }

    #[test]
    fn a_reopened_session_repeats_its_unanswered_calls_with_their_old_numbers() {
        let mut session = offered(&[10, 20, 30, 40]);
        write(&mut session, 40);
        for number in [1, 3] {
            assert!(session.on_answer(number, false, at(0)).is_some());
            assert!(session.on_answer(number, false, at(0)).is_none());
        }
        session.on_opened();
        assert_eq!(write(&mut session, 50), [(20, 2, 0), (40, 4, 2)]);
    }

    #[test]
    fn refused_sends_are_made_again_in_order_after_a_pause_and_slowly_at_first() {
        let mut session = offered(&[10, 20, 30]);
        write(&mut session, 30);
        for number in [3, 1, 2] {
            session.on_answer(number, true, at(40));
        }
        assert_eq!(write(&mut session, 49), []);
        assert_eq!(write(&mut session, 50), [(10, 4, 0)]);
        session.on_answer(4, false, at(51));
        assert_eq!(write(&mut session, 51), [(20, 5, 0), (30, 6, 1)]);
    }

    #[test]
    fn a_fork_takes_its_channels_calls_with_their_numbers_and_their_waiting_messages() {
        let mut lower = offered(&[10, 11, 12, 13, 900, 901]);
        write(&mut lower, 901);
        let mut upper = lower.fork(|channel| channel.0 == 1, at(901));
        for (half, first, odd) in [(&mut lower, 1, 0), (&mut upper, 2, 1)] {
            half.on_opened();
            assert_eq!(write(half, 902), [(10 + odd, first, 0), (12 + odd, first + 2, 2)]);
            half.on_answer(first, false, at(903));
            half.on_answer(first + 2, false, at(903));
            assert_eq!(write(half, 903), [(900 + odd, 5, 0)]);
        }
    }

    #[test]
    fn a_fork_sends_what_was_refused_or_throttled_before_the_split() {
        let mut lower = offered(&[10, 11]);
        write(&mut lower, 11);
        lower.on_answer(2, true, at(12));
        assert_eq!(write(&mut lower.fork(|channel| channel.0 == 1, at(12)), 22), [(11, 3, 0)]);

        let mut lower = offered(&[2, 4, 6, 8]);
        write(&mut lower, 8);
        lower.slow_down(at(8));
        let message = Message { channel: ChannelId(1), length: 24, scheduled: Moment::from_millis(9) };
        lower.offer(message, &mut CallId(0), at(9));
        assert_eq!(write(&mut lower, 9), []);
        assert_eq!(write(&mut lower.fork(|channel| channel.0 == 1, at(9)), 9), [(9, 5, 0)]);
    }

    #[test]
    fn a_silent_shard_gets_half_a_second_of_the_schedule_and_the_rest_can_be_given_up() {
        let mut session = offered(&[100, 400, 700, 1_000]);
        assert_eq!(write(&mut session, 2_000), [(100, 1, 0), (400, 2, 1)]);
        let given_up = std::iter::from_fn(|| session.next_expired(Moment::from_millis(800)));
        assert_eq!(Vec::from_iter(given_up.map(|message| message.scheduled.millis())), [700]);
    }
}
