//! One hold: what is buffered for the application, and how far the application has got.
//!
//! A message counts only once it is taken. Until then it can be dropped at any moment, because a
//! reattach asks for everything after the last one taken. So a failover shows neither a gap nor a
//! repeat, and a suspension holds back even what has already arrived.

use std::collections::VecDeque;

use runnel_proto::wire::{self, call::Kind};
use runnel_proto::{Error, Position, ShardId, Token, limits};

use super::agenda::CallNumber;
use crate::channel::PackedChannel;
use crate::message::{Held, HoldEvent, Message};

/// A preview ends after this many messages, or with the one that reaches this many bytes, since it doubles their memory.
const PREVIEW_MESSAGES: usize = 64;
const PREVIEW_BYTES: usize = 32 << 10;

#[derive(Debug)]
pub(crate) struct Hold {
    pub shard: ShardId,
    pub token: Token,
    channel: PackedChannel,
    round: u64,
    /// The last position that the application took in this round.
    taken: Position,
    /// The cost of what has been taken, and not yet credited to the node.
    uncredited: u32,
    /// `None` while the hold is idle, which nearly all holds nearly always are.
    activity: Option<Box<Activity>>,
}

#[derive(Debug, Default)]
struct Activity {
    state: State,
    /// Whether the driver has been told that there is something to take.
    announced: bool,
    /// The start of a round that the application has not heard of. It comes before the messages.
    handed_back: Option<Held>,
    /// While there is one, the round that the application is still in.
    known_round: u64,
    messages: VecDeque<Message>,
    /// The last position of a closed channel, which comes behind the messages up to it.
    end: Option<Position>,
    /// The end that the application has taken in this round. A reattach brings it again.
    taken_end: Option<Position>,
    /// The highest position that the application took in an earlier round, if that was handed back.
    taken_earlier: Position,
    /// How many of the first messages the driver has copies of.
    previewed: usize,
    /// Whether the driver has copies that it must drop.
    is_revoked: bool,
    /// Events that were taken but never reached the application. They come before all else, the last first.
    given_back: Vec<HoldEvent>,
}

#[derive(Debug, Default)]
enum State {
    #[default]
    Delivering,
    /// Deliveries are dropped until this reattach is answered.
    Restarting(CallNumber),
    Lost {
        reason: Error,
        told: bool,
    },
}

/// News for a driver that keeps copies of a hold's next messages. See [`Machine::preview`](crate::Machine::preview).
#[derive(Debug, PartialEq)]
pub enum Preview<'a> {
    /// Drop all the copies.
    Revoked,
    /// This message follows the copies so far.
    Message(&'a Message),
    /// Something follows the copies, and only a take will tell what.
    More,
}

impl Activity {
    fn is_readable(&self) -> bool {
        self.handed_back.is_some()
            || !self.messages.is_empty()
            || self.end.is_some()
            || self.is_revoked
            || self.has_given_back()
            || matches!(self.state, State::Lost { told: false, .. })
    }

    /// Until a reattach is answered, the channel may have been suspended.
    fn has_given_back(&self) -> bool {
        !self.given_back.is_empty() && matches!(self.state, State::Delivering)
    }

    /// Call whenever the previewed messages may no longer be the next events.
    fn revoke_preview(&mut self) {
        self.is_revoked |= std::mem::take(&mut self.previewed) > 0;
    }

    fn take_end(&mut self) -> Option<Position> {
        let end = self.end.take_if(|end| self.messages.front().is_none_or(|next| next.position > *end))?;
        self.taken_end = Some(end);
        Some(end)
    }
}

impl Hold {
    pub fn new(attach: &wire::Call, held: &Held) -> Hold {
        Hold {
            shard: held.shard,
            token: held.token,
            channel: PackedChannel::of(attach),
            round: held.round,
            taken: Position::START,
            uncredited: 0,
            activity: None,
        }
    }

    /// A call on the hold's behalf.
    pub fn call(&self, mut kind: Kind) -> wire::Call {
        if let Kind::Fail(fail) = &mut kind {
            let behind = self.activity.as_ref().filter(|activity| activity.handed_back.is_some());
            fail.round = Some(behind.map_or(self.round, |activity| activity.known_round));
        }
        wire::Call { token: self.token.0, ..self.channel.unpack().into_call(kind) }
    }

    /// The number of the reattach whose answer it waits for.
    pub fn reattach_number(&self) -> Option<CallNumber> {
        if let State::Restarting(number) = self.activity.as_ref()?.state { Some(number) } else { None }
    }

    pub fn lost(&self) -> Option<&Error> {
        if let State::Lost { reason, .. } = &self.activity.as_ref()?.state { Some(reason) } else { None }
    }

    /// Whether it has nothing buffered and awaits no reattach, so that a restart would change nothing for the application.
    pub fn is_idle(&self) -> bool {
        self.activity.as_ref().is_none_or(|activity| {
            matches!(activity.state, State::Delivering)
                && activity.messages.is_empty()
                && activity.end.is_none()
                && activity.given_back.is_empty()
        })
    }

    /// Whether it is not lost, and the application has taken this position or a later one in this round.
    pub fn has_given(&self, position: Position) -> bool {
        position.life > 0 && position <= self.taken && self.lost().is_none()
    }

    /// Whether the application has taken this position or a later one, in this round or in one that was handed back.
    pub fn has_ever_given(&self, position: Position) -> bool {
        position <= self.taken || self.activity.as_ref().is_some_and(|it| position <= it.taken_earlier)
    }

    pub fn buffered(&self) -> usize {
        self.activity.as_ref().map_or(0, |activity| activity.messages.len())
    }

    pub fn uncredited(&self) -> u32 {
        self.uncredited
    }

    /// Whether there is something to take that the driver has not been told of. It is then told.
    pub fn announce(&mut self) -> bool {
        let readable = self.activity.as_mut().filter(|activity| activity.is_readable());
        readable.is_some_and(|activity| !std::mem::replace(&mut activity.announced, true))
    }

    pub fn deliver(&mut self, message: Message) {
        let activity = self.activity.get_or_insert_default();
        if matches!(activity.state, State::Delivering) {
            activity.messages.push_back(Message { round: self.round, ..message });
        }
    }

    pub fn finish(&mut self, end: Position) {
        let activity = self.activity.get_or_insert_default();
        if matches!(activity.state, State::Delivering) && activity.taken_end != Some(end) {
            activity.end = Some(end);
            activity.revoke_preview();
        }
    }

    pub fn take(&mut self) -> Option<HoldEvent> {
        let activity = self.activity.as_mut()?;
        activity.announced = false;
        if let State::Lost { reason, told } = &mut activity.state {
            return (!std::mem::replace(told, true)).then(|| HoldEvent::last(reason));
        }
        let event = if activity.has_given_back() {
            activity.given_back.pop()
        } else if let Some(held) = activity.handed_back.take() {
            Some(HoldEvent::HandedBack(held))
        } else if let Some(end) = activity.take_end() {
            Some(HoldEvent::Finished(end))
        } else {
            self.take_message_if(|_| true).map(HoldEvent::Message)
        };
        self.rest_if_idle();
        event
    }

    pub fn preview(&mut self, mut show: impl FnMut(Preview)) {
        let Some(activity) = self.activity.as_mut() else { return };
        activity.announced = false;
        if std::mem::take(&mut activity.is_revoked) {
            show(Preview::Revoked);
        }
        let is_preceded = activity.handed_back.is_some() || activity.has_given_back();
        let mut bytes = 0;
        for (index, message) in activity.messages.iter().take(PREVIEW_MESSAGES).enumerate() {
            if is_preceded || bytes >= PREVIEW_BYTES || activity.end.is_some_and(|end| end < message.position)
            {
                break;
            }
            bytes += limits::message_bytes(&message.body, &message.headers);
            if index == activity.previewed {
                activity.previewed += 1;
                show(Preview::Message(message));
            }
        }
        if is_preceded || activity.end.is_some() || activity.previewed < activity.messages.len() {
            show(Preview::More);
        }
        self.rest_if_idle();
    }

    /// An event of an earlier round is dropped, since the new round brings it anyway.
    pub fn give_back(&mut self, event: HoldEvent, round: u64) {
        if round == self.round && self.lost().is_none() {
            let activity = self.activity.get_or_insert_default();
            activity.given_back.push(event);
            activity.revoke_preview();
        }
    }

    pub fn has_given_back(&self) -> bool {
        self.activity.as_ref().is_some_and(|activity| activity.has_given_back())
    }

    /// A commit can cross a redelivery on the wire. What it covers is not passed on again.
    pub fn skip_through(&mut self, committed: Position) {
        let Some(activity) = self.activity.as_mut() else { return };
        activity
            .given_back
            .retain(|event| !matches!(event, HoldEvent::Message(it) if it.position <= committed));
        if activity.messages.front().is_some_and(|first| first.position <= committed) {
            activity.revoke_preview();
        }
        while self.take_message_if(|message| message.position <= committed).is_some() {}
        self.rest_if_idle();
    }

    pub fn take_credit(&mut self) -> Option<wire::Credit> {
        let cost = std::mem::take(&mut self.uncredited);
        (cost > 0).then(|| {
            let channel = self.channel.unpack();
            let (shard, token) = (self.shard.0, self.token.0);
            wire::Credit { shard, topic: channel.topic, channel: channel.name, token, cost, ends_follow: 0 }
        })
    }

    /// Drops the buffered messages, and returns the reattach to be sent under `number`. Only a loan has a
    /// deadline, of which `elapsed` has passed.
    pub fn restart(&mut self, number: CallNumber, window: u32, deadline: u32, elapsed: u32) -> wire::Call {
        let activity = self.activity.get_or_insert_default();
        (activity.messages, activity.end) = (VecDeque::new(), None);
        activity.state = State::Restarting(number);
        activity.revoke_preview();
        self.uncredited = 0;
        self.call(Kind::Reattach(wire::Reattach {
            window,
            round: self.round,
            taken: Some(self.taken),
            deadline,
            elapsed,
        }))
    }

    /// The latest reattach has been answered.
    pub fn restarted(&mut self, held: Held) {
        let activity = self.activity.get_or_insert_default();
        activity.state = State::Delivering;
        if held.round != self.round {
            if activity.handed_back.is_none() {
                activity.known_round = self.round;
            }
            let taken = activity.taken_earlier.max(self.taken);
            activity.taken_earlier = if taken > held.committed { taken } else { Position::START };
            self.round = held.round;
            self.taken = Position::START;
            (activity.handed_back, activity.taken_end) = (Some(held), None);
            activity.given_back.clear();
        }
        self.rest_if_idle();
    }

    pub fn lose(&mut self, reason: Error) {
        let activity = self.activity.get_or_insert_default();
        let state = State::Lost { reason, told: false };
        **activity = Activity { state, announced: activity.announced, ..Activity::default() };
    }

    fn take_message_if(&mut self, wanted: impl FnOnce(&mut Message) -> bool) -> Option<Message> {
        let activity = self.activity.as_mut()?;
        let message = activity.messages.pop_front_if(wanted)?;
        activity.previewed = activity.previewed.saturating_sub(1);
        self.taken = message.position;
        self.uncredited =
            self.uncredited.saturating_add(limits::window_cost(&message.body, &message.headers));
        Some(message)
    }

    fn rest_if_idle(&mut self) {
        self.activity.take_if(|activity| {
            matches!(activity.state, State::Delivering)
                && !activity.announced
                && !activity.is_readable()
                && activity.taken_earlier <= self.taken
                && activity.taken_end.is_none_or(|end| end < self.taken)
        });
    }
}

// A client may have millions of holds. Growing one should be a decision, not an accident.
const _: () = assert!(size_of::<Hold>() <= 64);
