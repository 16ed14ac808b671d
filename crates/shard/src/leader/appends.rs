//! What is checked of an append before it goes into the log.

use runnel_model::append::Append;
use runnel_model::channel::Key;
use runnel_model::ids::{ConnectionId, GroupId, TopicId};
use runnel_proto::limits::MAX_HEADERS;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::effects::Group;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Call, Topic};
use runnel_proto::{Code, Error, Position, limits, wire};

use super::context::LeaderContext;
use super::intake::{check_intake, pace_append};
use super::proposals::MAX_COMMAND_BYTES;
use super::target::topic_of_channel;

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

/// In a topic that holds turns, a skip is logged as an append of a record that tells of it. Readers and workers then
/// find it in its order among the stops.
pub fn encode_skip(key: Key, group: GroupId, message: Position, cx: &mut LeaderContext) -> Vec<u8> {
    let body = format!(r#"{{"type":"skip","seq":{}}}"#, message.seq).into();
    let append = wire::Append {
        messages: vec![wire::Send { body, headers: Vec::new() }],
        effects: Some(wire::Effects { group: Some(Group::Skip(message)), trim_through: None }),
        ..wire::Append::default()
    };
    let mut bytes = Vec::new();
    Append::encode(&mut bytes, key, group, cx.time(), &append);
    bytes
}

/// Checks an append, and encodes it for the log.
pub fn encode_append(
    from: ConnectionId,
    call: &Call,
    append: &wire::Append,
    cx: &mut LeaderContext,
) -> Result<Vec<u8>, Error> {
    let topic = topic_of_channel(call, cx)?;
    check(append, topic)?;
    let key = Key { topic: TopicId(topic.id), name: &call.channel };
    let group = match append.expected_unread.is_some() || append.effects.is_some() {
        true => GroupId(topic.group(&call.group).ok_or(Code::UnknownGroup)?.id),
        false => GroupId::default(),
    };
    // Like a commit, a close adds nothing, and lets its channel's readers come to an end.
    // If it would create the channel or lengthen its order, a nearly full disk refuses it when it is applied.
    if !(append.messages.is_empty() && append.form.as_ref().is_some_and(|form| form.closed)) {
        check_intake(cx)?;
    }
    pace_append(from, call, append, cx)?;
    let mut bytes = cx.local.clients.spare_buffers.take();
    Append::encode(&mut bytes, key, group, cx.time(), append);
    if bytes.len() > MAX_COMMAND_BYTES {
        let why = format!(
            "each message is stored with the channel's name, and then an append may have {MAX_COMMAND_BYTES} bytes; this one has {}",
            bytes.len()
        );
        return Err(Error::new(Code::MessageTooLarge, why));
    }
    Ok(bytes)
}
