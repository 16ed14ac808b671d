//! Lets a sender wait until its channel has room, so that it sends no faster than the cluster can take.
//!
//! Room depends on the channel, its session and the whole client. Senders wait only in an overload, so a timer looks
//! for it, and no answer to a send has to.

use std::time::Duration;

use runnel_proto::{Code, Error, ShardId, name};

use super::{Machine, Phase};
use crate::agenda::{CallId, ConnectionId, Ending, Output, Timer};
use crate::channel::Channel;
use crate::outcome::{Failure, Reply};
use crate::pipelines::{ChannelKey, Place, Slot};
use crate::time::Instant;

const POLL_PERIOD: Duration = Duration::from_millis(5);
/// A channel with this many unanswered sends has no room.
const MAX_UNANSWERED: usize = 4_096;
/// Nor has one whose sends have been waiting in the client for this long. That is well before any is refused.
const MAX_TIME_BEHIND: Duration = Duration::from_millis(100);

#[derive(Debug)]
pub(super) struct RoomWaiter {
    channel: ChannelKey,
    deadline: Instant,
}

impl Machine {
    /// Makes a call that is ok as soon as the channel has room for another send. It never leaves the client.
    pub fn await_room(&mut self, now: Instant, deadline: Instant, channel: &Channel) -> CallId {
        let id = self.new_caller(deadline).id;
        let waiter = RoomWaiter { channel: ChannelKey::new(&channel.topic, &channel.name), deadline };
        if let Err(error) = name::check_channel(&channel.name) {
            self.end_wait(id, Err(error));
        } else if let Some(result) = self.result_of(now, &waiter) {
            self.end_wait(id, result);
        } else {
            self.room_waiters.insert(id, waiter);
            self.set_room_timer(now);
        }
        id
    }

    pub(super) fn poll_room(&mut self, now: Instant) {
        self.has_room_timer = false;
        let ended = self.room_waiters.iter().filter_map(|(&id, it)| Some((id, self.result_of(now, it)?)));
        for (id, result) in Vec::from_iter(ended) {
            self.end_wait(id, result);
        }
        self.set_room_timer(now);
    }

    fn set_room_timer(&mut self, now: Instant) {
        if !self.room_waiters.is_empty() && !std::mem::replace(&mut self.has_room_timer, true) {
            self.agenda.set(now + POLL_PERIOD, Timer::Room);
        }
    }

    pub(super) fn end_wait(&mut self, id: CallId, result: Result<(), Error>) {
        self.room_waiters.remove(&id);
        let outcome = result.map(|()| Reply::Done).map_err(Failure::Refused);
        self.agenda.emit(Output::Ended(id, Ending::Done(outcome)));
    }

    /// Refuses a new send to a channel that is behind, if the application keeps sending more than the nodes can take.
    #[inline]
    pub(super) fn check_pressure(&self, now: Instant, channel: Option<&ChannelKey>) -> Result<(), Error> {
        match channel {
            Some(channel) if self.pressure.refuses(now, || self.behind(now, channel)) => Err(no_room()),
            _ => Ok(()),
        }
    }

    fn result_of(&self, now: Instant, waiter: &RoomWaiter) -> Option<Result<(), Error>> {
        if self.phase != Phase::Running {
            Some(Err(self.closed_by.clone()))
        } else if self.has_room(now, &waiter.channel) {
            Some(Ok(()))
        } else {
            (waiter.deadline < now + POLL_PERIOD).then(|| Err(no_room()))
        }
    }

    /// Half of the client's bounds is left for the many senders that may be told at once.
    pub(super) fn has_spare_capacity(&self) -> bool {
        self.queued.calls <= self.config.max_queued_calls / 2
            && self.queued.bytes <= self.config.max_queued_bytes / 2
    }

    fn has_room(&self, now: Instant, channel: &ChannelKey) -> bool {
        self.has_spare_capacity()
            && self.pipelines.sends(channel).is_none_or(|sends| sends.len() < MAX_UNANSWERED)
            && self.time_behind(now, channel) < MAX_TIME_BEHIND
    }

    fn time_behind(&self, now: Instant, channel: &ChannelKey) -> Duration {
        self.last_throttled(channel)
            .map_or(Duration::ZERO, |(shard, id)| self.sessions[&shard].throttle.time_behind(now, id))
    }

    /// The connection for which a channel's sends wait, and for how long they have.
    fn behind(&self, now: Instant, channel: &ChannelKey) -> Option<(ConnectionId, Duration)> {
        let (shard, id) = self.last_throttled(channel)?;
        let session = &self.sessions[&shard];
        Some((session.connection()?, session.throttle.time_behind(now, id)))
    }

    fn last_throttled(&self, channel: &ChannelKey) -> Option<(ShardId, CallId)> {
        match *self.pipelines.sends(channel)?.back()? {
            Slot { id, place: Place::Throttled(shard), .. } => Some((shard, id)),
            _ => None,
        }
    }
}

#[cold]
pub(super) fn no_room() -> Error {
    let why =
        "the channel's sends come faster than the cluster takes them; await `room` before each, or send less";
    Error::new(Code::Overloaded, why).with_retry_after(MAX_TIME_BEHIND)
}
