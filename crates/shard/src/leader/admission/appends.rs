//! An append's way into the log. [`forecasts`](super::forecasts) says why some go there without their messages.

use runnel_model::append::Append;
use runnel_model::channel::Key;
use runnel_model::command::Action;
use runnel_model::ids::{ConnectionId, GroupId, TopicId};
use runnel_model::message::NameHash;
use runnel_proto::limits::MAX_HEADERS;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::effects::Group;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Call, Topic};
use runnel_proto::{Code, Error, Position, limits, wire};

use super::binder::Binder;
use super::deletes::is_for_removal;
use super::forecasts::{Forecast, wrong_forecast};
use super::intake::{check_intake, is_metered, pace_append, pace_empty_append};
use super::target::{Target, topic_of_channel};
use crate::leader::context::LeaderContext;
use crate::leader::context::proposals::MAX_COMMAND_BYTES;
use crate::leader::context::reply_to::ReplyTo;
use crate::leader::leading::Leading;

fn check(append: &wire::Append, topic: &Topic) -> Result<(), Error> {
    limits::check_append(append, topic.max_message_bytes as usize)?;
    if append.messages.iter().any(|send| send.headers.len() > MAX_HEADERS) {
        return Err(Error::new(Code::MessageTooLarge, format!("a message may have {MAX_HEADERS} headers")));
    }
    if Mode::try_from(append.mode).is_err() {
        return Err(Error::new(Code::BadRequest, "this node does not know that mode of append"));
    }
    if append.form.as_ref().is_some_and(|form| form.abandoned) {
        return Err(Error::new(Code::BadRequest, "only its writer's silence can make a channel abandoned"));
    }
    if append.effects.is_some_and(|effects| matches!(effects.group, Some(Group::Skip(_)))) {
        return Err(Error::new(Code::BadRequest, "an append cannot skip a message; use the call `skip`"));
    }
    match append.form.as_ref().and_then(|form| form.expiry) {
        Some(Expiry::Ttl(ttl)) if ttl > topic.idle => {
            let why = format!("a ttl can't be longer than the topic's idle, which is {} ms", topic.idle);
            Err(Error::new(Code::BadRequest, why))
        }
        _ => Ok(()),
    }
}

/// Whether this is the group that answers a topic's turns. Any other reads the topic as a plain one.
pub fn answers_turns(topic: &Topic, group: GroupId) -> bool {
    topic.holds_turns
        && topic.groups.iter().any(|it| it.id == group.0 && it.name == runnel_proto::name::DEFAULT)
}

/// For the group that answers turns, a skip is logged as an append of a record that tells of it. Readers and workers
/// then find it in its order among the stops.
pub fn encode_skip(
    Target { key, group }: Target,
    (message, expected_generation): (Position, Option<u64>),
    leaves_record: bool,
    cx: &mut LeaderContext,
) -> Vec<u8> {
    // A copy of the record is stored at another time, and so shows that it names a position of another channel.
    let (Position { life, seq }, time) = (message, cx.time());
    // The record gets a higher `seq` than this, unless it is in a copy that lacks the trimmed records.
    let slot = cx.state.table.peek(key).filter(|&slot| cx.state.table.is_loaded(slot));
    let behind = slot.map_or(seq, |slot| cx.state.record(slot).last);
    let body =
        format!(r#"{{"type":"skip","seq":{seq},"life":{life},"time":{time},"behind":{behind}}}"#).into();
    let append = wire::Append {
        messages: Vec::from_iter(leaves_record.then(|| wire::Send { body, headers: Vec::new() })),
        expected_generation,
        effects: Some(wire::Effects { group: Some(Group::Skip(message)), trim_through: None }),
        ..wire::Append::default()
    };
    let mut bytes = Vec::new();
    Append::encode(&mut bytes, key, group, time, &append);
    bytes
}

impl Leading<'_> {
    pub(in crate::leader) fn append(
        &mut self,
        reply_to: ReplyTo,
        call: &Call,
        append: &wire::Append,
    ) -> Result<(), Error> {
        let target = target_of(reply_to.connection, call, append, &mut self.cx)?;
        if !is_metered(reply_to.connection, call, &self.cx) {
            return self.log_append(reply_to, call, target, append, None);
        }
        let refusal = match self.parts.forecasts.of(target.key, append, &self.cx) {
            Forecast::NoEffect => wrong_forecast(),
            forecast => {
                let result = pace_append(reply_to.connection, call, append, &mut self.cx)
                    .and_then(|()| self.log_append(reply_to, call, target, append, None));
                match result {
                    Err(error) if forecast == Forecast::Unknown && is_for_new_data(&error) => error,
                    _ => {
                        return result.map(|()| self.parts.forecasts.note_paid(reply_to, target.key, append));
                    }
                }
            }
        };
        // A verdict depends only on whether there are any messages.
        let messages = vec![wire::Send::default(); append.messages.len().min(1)];
        let hollow = wire::Append { messages, ..append.clone() };
        self.log_append(reply_to, call, target, &hollow, Some(refusal.code()))?;
        self.parts.forecasts.note_unpaid(reply_to, refusal);
        Ok(())
    }

    fn log_append(
        &mut self,
        reply_to: ReplyTo,
        call: &Call,
        target: Target,
        append: &wire::Append,
        unpaid: Option<Code>,
    ) -> Result<(), Error> {
        if unpaid.is_some() || append.messages.is_empty() {
            pace_empty_append(reply_to.connection, call, append, &mut self.cx)?;
        }
        let may_be_row = unpaid.is_none() && Append::fits_row(append) && Binder::is_allowed(&self.cx);
        let hash = may_be_row.then(|| NameHash::of(target.key.name));
        let handle = hash.and_then(|hash| self.parts.binder.handle_of(target.key, hash));
        let (bytes, is_row) = encode_append(target, hash.filter(|_| handle.is_some()), append, &mut self.cx)?;
        if let Some(Expiry::ExpiresAt(_)) = append.form.as_ref().and_then(|form| form.expiry) {
            self.parts.leaps.expect_time_of_day(target.key.topic, &mut self.cx);
        }
        let result = self.log_by(handle.filter(|_| is_row), reply_to, call, Action::Append(&bytes), unpaid);
        self.cx.local.clients.spare_buffers.give_back(bytes);
        if let (Ok(()), Some(hash), None) = (&result, hash, handle) {
            self.parts.binder.note_named_send(target.key, hash, &mut self.cx);
        }
        result
    }
}

/// Whether a refusal is a quota's, the pace's or that of a share of the disks.
fn is_for_new_data(error: &Error) -> bool {
    matches!(error.code(), Code::QuotaExceeded | Code::MessageTooLarge | Code::LimitReached | Code::DiskFull)
}

/// Checks an append, and whether the shard takes it now.
fn target_of<'c>(
    from: ConnectionId,
    call: &'c Call,
    append: &wire::Append,
    cx: &mut LeaderContext,
) -> Result<Target<'c>, Error> {
    if append.not_after != 0 && append.not_after < cx.time() {
        return Err(Error::new(Code::WrongPosition, "the append has come later than its `not_after`"));
    }
    let topic = topic_of_channel(call, cx)?;
    check(append, topic)?;
    let is_removal = is_for_removal(from, call, cx);
    let may_close = is_removal && append.removes == call.channel;
    if append.form.as_ref().is_some_and(|form| form.closed && !may_close || form.abandon_after != 0)
        && topic.holds_turns
        && !cx.view.cluster.is_named_for_outputs(&topic.name)
    {
        let why = "a conversation can't be closed or abandoned, since none of its turns could then end; delete it instead";
        return Err(Error::new(Code::BadRequest, why));
    }
    let key = Key { topic: TopicId(topic.id), name: &call.channel };
    let group = match append.expected_unread.is_some() || append.effects.is_some() {
        true => GroupId(topic.group(&call.group).ok_or(Code::UnknownGroup)?.id),
        false => GroupId::default(),
    };
    // Like a commit, a close adds nothing, and lets its channel's readers come to an end.
    // If it would create the channel or lengthen its order, a nearly full disk refuses it when it is applied.
    if !(is_removal || append.messages.is_empty() && append.form.as_ref().is_some_and(|form| form.closed)) {
        check_intake(cx)?;
    }
    if let Some(through) = append.effects.and_then(|effects| effects.trim_through) {
        check_trim(key, through, cx)?;
    }
    if is_removal && append.expected_life == u64::MAX {
        check_trial(key, cx)?;
    }
    Ok(Target { key, group })
}

/// Refuses a removal's trial as the topic's limits would refuse its event. The log judges a condition before any limit.
fn check_trial(key: Key, cx: &mut LeaderContext) -> Result<(), Error> {
    let is_limited = |it: &Topic| {
        it.max_channels | it.max_topic_unread_bytes | it.max_unread_messages | it.max_unread_bytes != 0
    };
    if !cx.state.summary.eras(key.topic).is_some_and(|eras| is_limited(eras.topic())) {
        return Ok(());
    }
    // Pinning has the record loaded for the client's next try.
    let (time, slot) = (cx.time(), cx.state.table.pin(key));
    let record = cx.state.table.is_loaded(slot).then(|| cx.state.record(slot));
    cx.state.table.unpin(slot);
    let why = "the channel's record is being loaded; send the append again";
    let record = record.ok_or_else(|| Error::new(Code::Overloaded, why))?;
    let eras = cx.state.summary.eras(key.topic).ok_or(Code::UnknownTopic)?;
    eras.stats.admit(eras.topic(), !record.is_in_use(), true, time)?;
    Ok(record.check_room(eras.topic(), 1)?)
}

/// Refuses a trim whose erasure would depend on the bucket. See [`runnel_model::cold`].
fn check_trim(key: Key, through: Position, cx: &mut LeaderContext) -> Result<(), Error> {
    if !cx.state.summary.may_have_single_keys() {
        return Ok(());
    }
    // Pinning has the record loaded for the client's next try.
    let slot = cx.state.table.pin(key);
    let is_known = cx.state.table.is_loaded(slot) && cx.state.summary.term == cx.term.number();
    let would_cut = is_known.then(|| cx.state.record(slot).would_cut_single_key(through));
    cx.state.table.unpin(slot);
    match would_cut {
        Some(false) => Ok(()),
        Some(true) => Err(Error::new(
            Code::Unavailable,
            "those messages can't be erased until their pack, which is of an earlier release, has been written to the bucket again; trim later",
        )),
        None => {
            Err(Error::new(Code::Overloaded, "the channel's record is being loaded; send the trim again"))
        }
    }
}

/// With a `hash`, it leaves out the name if that can't decide whether the append is too large. Says whether it has.
fn encode_append(
    Target { key, group }: Target,
    hash: Option<NameHash>,
    append: &wire::Append,
    cx: &mut LeaderContext,
) -> Result<(Vec<u8>, bool), Error> {
    let mut bytes = cx.local.clients.spare_buffers.take();
    if hash.is_some() {
        Append::encode_as(&mut bytes, (key, hash), group, cx.time(), append);
        // Each name may also make a length longer by a byte.
        if bytes.len() + (append.messages.len() + 1) * (key.name.len() + 1) <= MAX_COMMAND_BYTES {
            return Ok((bytes, true));
        }
        bytes.clear();
    }
    Append::encode(&mut bytes, key, group, cx.time(), append);
    if bytes.len() > MAX_COMMAND_BYTES {
        let why = format!(
            "each message is stored with the channel's name, and then an append may have {MAX_COMMAND_BYTES} bytes; this one has {}",
            bytes.len()
        );
        return Err(Error::new(Code::MessageTooLarge, why));
    }
    Ok((bytes, false))
}
