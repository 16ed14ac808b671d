//! The short way in: a batch of sends and commits as they came from the sockets, of which most become rows without being made a `Call`.
//!
//! What holds for all calls at one moment is asked once for the batch, and a handle proves that its name has passed the checks of names.
//! The short way is only for a new call to a leader that is short of nothing. Any other goes through [`Leading::call`].

use bytes::Bytes;
use runnel_model::command::{Action, Origin};
use runnel_model::fingerprint::Fingerprint;
use runnel_model::handles::Handle;
use runnel_model::ids::{ConnectionId, LogTime, TopicId};
use runnel_model::message::{NameHash, Stored};
use runnel_model::storage::unread_key_bytes;
use runnel_proto::frame::{PlainCall, PlainSend};
use runnel_proto::limits::{MAX_AWAITED, message_bytes};
use runnel_proto::wire::Call;
use runnel_proto::{Error, ShardId};
use smallvec::SmallVec;

use super::intake::{Leave, is_too_heavy, take_share};
use super::rights::check_rights;
use super::target::topic_of_channel;
use crate::context::Deadline;
use crate::leader::context::reply_to::ReplyTo;
use crate::leader::delivery::redaction::Redaction;
use crate::leader::leading::Leading;

/// What so many calls need is fetched from memory together.
pub const CALLS_AT_ONCE: usize = 48;

/// What a send needs of its topic.
#[derive(Clone, Copy)]
struct Settings {
    id: TopicId,
    max_message_bytes: u32,
    groups: u32,
}

/// A send whose channel is likely to have this handle.
#[derive(Clone, Copy)]
struct Guess {
    topic: Settings,
    hash: NameHash,
    handle: Handle,
}

/// What the rows of one batch share.
struct Batch<'a> {
    /// What the calls were decoded from.
    owner: &'a Bytes,
    time: LogTime,
    /// See [`Proposals::note_doubt`](crate::leader::context::proposals::Proposals::note_doubt).
    doubt: u64,
    leap: u64,
    message: Vec<u8>,
    fields: Vec<u8>,
}

impl Leading<'_> {
    /// Does what [`Leading::call`] would for each, unless its connection is closing. They have been decoded from `owner`.
    pub fn plain_calls<'a>(
        &mut self,
        calls: impl Iterator<Item = &'a (ConnectionId, PlainCall<'a>)> + Clone,
        owner: &Bytes,
    ) {
        let guesses = self.guess_handles(calls.clone());
        let mut batch = if guesses.iter().any(Option::is_some) { self.begin_rows(owner) } else { None };
        for (&(from, ref call), guess) in calls.zip(&guesses) {
            if self.cx.local.clients.all.get(&from).is_none_or(|connection| connection.closing) {
                continue;
            }
            if let (Some(batch), Some(guess), Some(send)) = (&mut batch, guess, call.send())
                && self.try_row(from, (call, &send), guess, batch)
            {
                continue;
            }
            self.call(from, &call.to_wire(owner));
        }
        if let Some(Batch { message, fields, .. }) = batch {
            [fields, message].into_iter().for_each(|it| self.cx.local.clients.spare_buffers.give_back(it));
        }
    }

    /// Each loop is short, so that the misses of many calls overlap.
    #[inline(always)]
    fn guess_handles<'a>(
        &self,
        calls: impl Iterator<Item = &'a (ConnectionId, PlainCall<'a>)> + Clone,
    ) -> SmallVec<[Option<Guess>; CALLS_AT_ONCE]> {
        let mut last_topic = None;
        let hash = |(_, call): &'a (ConnectionId, PlainCall<'a>)| {
            let send = call.send()?;
            if last_topic.is_none_or(|(name, _)| name != send.topic) {
                let topic = self.cx.topic_named(send.topic)?;
                let (id, groups) = (TopicId(topic.id), topic.groups.len() as u32);
                last_topic =
                    Some((send.topic, Settings { id, max_message_bytes: topic.max_message_bytes, groups }));
            }
            Some(Guess { topic: last_topic?.1, hash: NameHash::of(send.channel), handle: Handle(0) })
        };
        let mut guesses = SmallVec::from_iter(calls.clone().map(hash));
        for guess in guesses.iter_mut() {
            let handle =
                |it: Guess| Some(Guess { handle: self.parts.binder.guess(it.topic.id, it.hash)?, ..it });
            *guess = Option::and_then(*guess, handle);
        }
        calls.for_each(|&(from, _)| self.parts.bindings.warm_connection(from));
        guesses
    }

    /// `None` if calls must wait or be rationed, or something must be logged ahead of them. No call changes any of that.
    fn begin_rows<'a>(&mut self, owner: &'a Bytes) -> Option<Batch<'a>> {
        let is_usual = !self.must_defer_calls()
            && self.parts.deferred.is_empty()
            && self.cx.shard != ShardId::CONTROL
            && self.cx.term.is_announced()
            && !self.parts.topics.lacks_topics(&self.cx)
            && !self.cx.rate_limit.is_in_force()
            && !self.cx.proposals.says_disk_full(&self.cx.state.summary);
        if !is_usual {
            return None;
        }
        let (time, doubt, leap) = self.cx.date_of_messages();
        let [message, fields] = [(); 2].map(|()| self.cx.local.clients.spare_buffers.take());
        // Asking for the time may have stopped it.
        (!self.cx.term.stands_still()).then_some(Batch { owner, time, doubt, leap, message, fields })
    }

    /// Says whether the send has been logged or refused. If not, it must go the long way.
    #[inline(always)]
    fn try_row(
        &mut self,
        from: ConnectionId,
        (plain, send): (&PlainCall, &PlainSend),
        &Guess { topic, hash, handle }: &Guess,
        batch: &mut Batch,
    ) -> bool {
        let &PlainSend { number, awaited, previous, channel, body, .. } = send;
        let Some((session, binding)) = self.parts.bindings.call_received(from, number) else { return false };
        let (cx, generation) = (&mut self.cx, binding.generation);
        let is_usual = previous <= binding.proposed
            && binding.proposed < number
            && awaited <= MAX_AWAITED
            && message_bytes(body, &[]) <= topic.max_message_bytes as usize
            && !cx.proposals.is_overloaded(cx.state, cx.view)
            && !is_too_heavy(body.len(), binding.unapplied, cx)
            && !cx.lacks_headroom()
            && !cx.quotas.room.may_lack_headroom()
            && self.parts.binder.stands_for(handle, channel);
        let call = || plain.to_wire(batch.owner);
        if !is_usual {
            return false;
        }
        debug_assert!(topic_of_channel(&call(), cx).is_ok_and(|it| it.id == topic.id.0));
        batch.message.clear();
        Stored::encode_nameless_parts(&mut batch.message, topic.id, hash, batch.time, (&[], body));
        let share = match cx.view.config.needs_tokens {
            true => self.take_share_if_allowed(from, &call(), &batch.message),
            false => Some(Ok(())),
        };
        let Some(share) = share else { return false };
        self.parts.latecomers.clear();
        self.cx.promise(unread_key_bytes(channel, topic.groups as usize));
        if let Err(error) =
            share.and_then(|()| self.parts.bindings.propose_call(session, (number, awaited), &mut self.cx))
        {
            let (call, redaction) = (call(), Redaction::Nothing);
            let subject = self.cx.local.clients.pinner(from).subject;
            let deadline = Deadline::new(self.cx.now, call.timeout);
            self.refuse_call(
                ReplyTo { connection: from, session, generation, number, deadline, redaction, subject },
                &call,
                error,
            );
            return true;
        }
        let fingerprint = Fingerprint::of_plain(&mut batch.fields, send);
        debug_assert_eq!(fingerprint, Fingerprint::of(&call()));
        let (cx, origin) = (&mut self.cx, Origin { session, number, awaited, fingerprint, previous });
        cx.proposals.push_row((origin, handle, &batch.message), cx.now);
        cx.proposals.note_doubt(batch.time, batch.doubt, batch.leap);
        cx.note_activity();
        cx.local.counters.rows += 1;
        true
    }

    /// Counts a send against its subject's quotas, unless its access token does not grant it.
    #[inline(never)]
    fn take_share_if_allowed(
        &mut self,
        from: ConnectionId,
        call: &Call,
        message: &[u8],
    ) -> Option<Result<(), Error>> {
        check_rights(from, call, call.kind.as_ref()?, &self.cx).ok()?;
        let leave = take_share(from, call, Action::Send(message), &mut self.cx);
        Some(leave.map(|leave| {
            assert!(leave == Leave::default(), "a plain send is its own subject's, and is paid for")
        }))
    }
}
