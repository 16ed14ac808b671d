//! Translates between the protobuf messages in records and the machine's own types.
//!
//! A host's call is rebuilt as an [`Operation`], so that it passes the same checks as a Rust program's.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message as _;
use runnel_client_core::{
    Channel, Failure, Held, HoldEvent, HoldOperation, LeaseOperation, Message, Operation, Reply, Start,
    Suspension,
};
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, admin, answer, read, suspend};
use runnel_proto::{NodeId, ShardId, Token};

use crate::{Event, Malformed};

const NOT_FOR_HOSTS: Malformed = Malformed("a call is of a kind that this record cannot make");

/// The kind of reply that a call must get.
#[derive(Clone, Copy)]
pub(crate) enum Expected {
    Sent,
    Appended {
        has_messages: bool,
        has_bare_position: bool,
    },
    Followed,
    Held,
    Done,
    Paused,
    Page,
    Channel,
    Listing,
    Cluster,
    /// A writer's send, whose ending is only recorded.
    Nothing,
}

impl Expected {
    pub fn of(call: &wire::Call) -> Expected {
        match &call.kind {
            Some(Kind::Send(_)) => Expected::Sent,
            Some(Kind::Append(append)) => Expected::Appended {
                has_messages: !append.messages.is_empty(),
                has_bare_position: runnel_client_core::has_bare_position(append),
            },
            Some(Kind::Follow(_)) => Expected::Followed,
            Some(Kind::Attach(_) | Kind::Lease(_)) => Expected::Held,
            Some(Kind::Suspend(_) | Kind::Fail(_)) => Expected::Paused,
            Some(Kind::Read(_)) => Expected::Page,
            Some(Kind::Inspect(_)) => Expected::Channel,
            Some(Kind::List(_)) => Expected::Listing,
            Some(Kind::Describe(_)) | None => Expected::Cluster,
            Some(_) => Expected::Done,
        }
    }
}

/// On the wire, an empty topic or group is the default.
pub(crate) fn channel(topic: Bytes, name: Bytes, group: Bytes) -> Channel {
    let channel = Channel::new(name);
    let channel = if topic.is_empty() { channel } else { channel.in_topic(topic) };
    if group.is_empty() { channel } else { channel.for_group(group) }
}

pub(crate) fn operation(call: wire::Call) -> Result<Operation, Malformed> {
    let wire::Call { shard, topic, channel: name, group, token, lease_condition, generation, kind, .. } =
        call;
    let kind = match kind {
        None => return Ok(Operation::Ready),
        Some(Kind::List(wire::List { prefix, after, unread, .. })) => {
            let unread_by = unread.then_some(group);
            return Ok(Operation::List { shard: ShardId(shard), topic, prefix, after, unread_by });
        }
        Some(kind) => kind,
    };
    let channel = channel(topic, name, group);
    Ok(match kind {
        kind if token != 0 => lease_operation(channel, Token(token), kind, generation.unwrap_or(0))?,
        Kind::Send(send) => Operation::Send(channel, send.body, send.headers),
        Kind::Append(append) => Operation::Append(channel, append),
        Kind::Follow(follow) => Operation::Follow(channel, follow),
        Kind::Attach(_) => Operation::Attach(channel),
        Kind::Lease(span) => match lease_condition {
            Some(condition) => Operation::LeaseIf(channel, millis(span), *condition),
            None => Operation::Lease(channel, millis(span)),
        },
        Kind::Suspend(suspend) => Operation::Suspend(channel, suspension(&suspend)?),
        Kind::Resume(_) => Operation::Resume(channel),
        Kind::Skip(position) => Operation::Skip(channel, position, generation),
        Kind::Read(read) if read.may_end_early => Operation::ReadSome(channel, start(&read), read.limit),
        Kind::Read(read) => Operation::Read(channel, start(&read), read.limit),
        Kind::Inspect(_) => Operation::Inspect(channel),
        Kind::Delete(delete) => Operation::Delete { channel, force: delete.force },
        Kind::Describe(_) => Operation::Describe,
        Kind::Admin(admin) => admin_operation(admin)?,
        _ => return Err(NOT_FOR_HOSTS),
    })
}

fn lease_operation(
    channel: Channel,
    token: Token,
    kind: Kind,
    generation: u64,
) -> Result<Operation, Malformed> {
    let operation = match kind {
        Kind::Fail(fail) => {
            let reason = String::from_utf8_lossy(&fail.reason).into();
            return Ok(Operation::FailLease(channel, token, reason, fail.round));
        }
        Kind::Follow(follow) => LeaseOperation::Follow(follow),
        Kind::Detach(_) => LeaseOperation::Detach,
        other => LeaseOperation::Hold(hold_operation(&other)?),
    };
    Ok(Operation::LeasedIn(channel, token, operation, generation))
}

pub(crate) fn hold_operation(kind: &Kind) -> Result<HoldOperation, Malformed> {
    Ok(match kind {
        Kind::Commit(position) => HoldOperation::Commit(*position),
        Kind::Suspend(suspend) => match suspend.commit {
            Some(position) => HoldOperation::CommitAndSuspend(position, suspension(suspend)?),
            None => HoldOperation::Suspend(suspension(suspend)?),
        },
        Kind::Extend(deadline) => HoldOperation::Extend(millis(*deadline)),
        Kind::Resume(_) => HoldOperation::Resume,
        _ => return Err(NOT_FOR_HOSTS),
    })
}

fn admin_operation(admin: wire::Admin) -> Result<Operation, Malformed> {
    Ok(match admin.kind {
        Some(admin::Kind::CreateTopic(topic)) => Operation::CreateTopic(topic),
        Some(admin::Kind::SetTopic(change)) => Operation::SetTopic(change),
        Some(admin::Kind::DeleteTopic(name)) => Operation::DeleteTopic(name),
        Some(admin::Kind::DrainNode(node)) => Operation::DrainNode(NodeId(node)),
        Some(admin::Kind::UndrainNode(node)) => Operation::UndrainNode(NodeId(node)),
        Some(admin::Kind::RemoveNode(node)) => Operation::RemoveNode(NodeId(node)),
        Some(admin::Kind::HealAfter(span)) => Operation::SetHealAfter(millis(span)),
        Some(admin::Kind::SplitShard(shard)) => Operation::SplitShard(ShardId(shard)),
        Some(admin::Kind::AutoSplit(is_on)) => Operation::SetAutoSplit(is_on),
        Some(admin::Kind::EraseWithin(span)) => Operation::SetEraseWithin(millis(span)),
        Some(admin::Kind::Erase(_)) => Operation::Erase,
        _ => return Err(NOT_FOR_HOSTS),
    })
}

pub(crate) fn millis(count: impl Into<u64>) -> Duration {
    Duration::from_millis(count.into())
}

fn suspension(suspend: &wire::Suspend) -> Result<Suspension, Malformed> {
    match suspend.end.ok_or(Malformed("a suspension has no end"))? {
        suspend::End::Until(time) => Ok(Suspension::Until(millis(time))),
        suspend::End::Duration(span) => Ok(Suspension::For(millis(span))),
    }
}

fn start(read: &wire::Read) -> Start {
    match read.start {
        None => Start::Oldest,
        Some(read::Start::From(position)) => {
            read.generation.map_or(Start::From(position), |generation| Start::Next { position, generation })
        }
        Some(read::Start::Since(time)) => Start::Since(time),
        Some(read::Start::Last(count)) => Start::Last(count),
    }
}

/// Decodes a record's `headers`.
#[inline]
pub(crate) fn headers(encoded: &[u8]) -> Result<Vec<wire::Header>, Malformed> {
    Ok(if encoded.is_empty() { Vec::new() } else { wire::Send::decode(encoded)?.headers })
}

#[inline]
pub(crate) fn encode_headers(headers: &[wire::Header]) -> Vec<u8> {
    match headers {
        [] => Vec::new(),
        _ => wire::Send { headers: headers.to_vec(), ..Default::default() }.encode_to_vec(),
    }
}

/// Takes the messages out of a reply, and writes them as `Item`s.
pub(crate) fn write_items(reply: &mut Reply, events: &mut Vec<u8>) {
    let mut write = |wire::Position { life, seq }, time, round, body: &[u8], headers: &[wire::Header]| {
        Event::Item { life, seq, time, round, body, headers: &encode_headers(headers) }.write(events);
    };
    match reply {
        Reply::Page(page) => {
            for it in std::mem::take(&mut page.messages) {
                write(it.position, it.time, it.round, &it.body, &it.headers);
            }
        }
        Reply::Followed(followed) => {
            let round = followed.held.as_ref().map_or(0, |held| held.round);
            for it in std::mem::take(&mut followed.messages) {
                write(it.position.unwrap_or_default(), it.time, round, &it.body, &it.headers);
            }
        }
        _ => {}
    }
}

/// Ends a call with its reply. One of the wrong kind does not say what became of the call.
pub(crate) fn write_reply(call: u64, expected: Expected, reply: Reply, events: &mut Vec<u8>) {
    let kind = match (expected, reply) {
        (Expected::Sent, Reply::Sent(wire::Position { life, seq })) => {
            return Event::Sent { call, life, seq }.write(events);
        }
        (Expected::Done, Reply::Done) => return Event::Done { call }.write(events),
        (Expected::Appended { has_messages, has_bare_position }, Reply::Appended(appended)) => {
            if has_bare_position && let Err(failure) = Reply::Appended(appended).check_bare_position() {
                return write_failure(call, failure, events);
            }
            if let Err(failure) = Reply::Appended(appended).check_verdict(has_messages) {
                let (error, appended) = (&failure.error().encode_to_vec(), &appended.encode_to_vec());
                return Event::Unmet { call, error, appended }.write(events);
            }
            answer::Kind::Appended(appended)
        }
        (Expected::Followed, Reply::Followed(followed)) => answer::Kind::Followed(followed),
        (Expected::Held, Reply::Leased(held)) => answer::Kind::Held(*held),
        (Expected::Paused, Reply::Paused(paused)) => answer::Kind::Paused(paused),
        (Expected::Page, Reply::Page(page)) => answer::Kind::Page(wire::Page {
            generation: page.generation,
            messages: page.messages.into_iter().map(wire_message).collect(),
            end: Some(page.end),
        }),
        (Expected::Channel, Reply::Channel(info)) => answer::Kind::Channel(*info),
        (Expected::Listing, Reply::Listing { channels, next, children }) => {
            answer::Kind::Listing(wire::Listing { channels, next, children })
        }
        (Expected::Cluster, Reply::Cluster(cluster)) => answer::Kind::Cluster(Arc::unwrap_or_clone(cluster)),
        _ => return write_failure(call, Failure::unfitting_answer(), events),
    };
    write_answer(call, kind, events);
}

pub(crate) fn write_failure(call: u64, failure: Failure, events: &mut Vec<u8>) {
    match failure {
        Failure::Refused(error) => write_answer(call, answer::Kind::Refused(error), events),
        Failure::Unknown(error) => write_answer(call, answer::Kind::Unknown(error), events),
    }
}

fn write_answer(call: u64, kind: answer::Kind, events: &mut Vec<u8>) {
    let answer = wire::Answer { kind: Some(kind), ..Default::default() };
    Event::Answered { call, answer: &answer.encode_to_vec() }.write(events);
}

fn wire_message(Message { position, time, body, headers, .. }: Message) -> wire::Message {
    wire::Message { position: Some(position), time, body, headers }
}

pub(crate) fn wire_held(Held { token, committed, round, paused, .. }: Held) -> wire::Held {
    wire::Held { token: token.0, committed: Some(committed), round, paused: Some(paused) }
}

/// The `event` of a `Took`. The end of a hold has a record of its own.
pub(crate) fn encode_hold_event(event: HoldEvent) -> Option<Vec<u8>> {
    let mut followed = wire::Followed::default();
    match event {
        HoldEvent::Message(message) => followed.messages.push(wire_message(message)),
        HoldEvent::HandedBack(held) => followed.held = Some(wire_held(held)),
        HoldEvent::Finished(end) => followed.end = Some(end),
        HoldEvent::LoanEnded | HoldEvent::Lost(_) => return None,
    }
    Some(followed.encode_to_vec())
}

pub(crate) fn decode_hold_event(event: &[u8], shard: ShardId, round: u64) -> Result<HoldEvent, Malformed> {
    let wire::Followed { mut messages, held, end, .. } = wire::Followed::decode(event)?;
    Ok(match (messages.pop(), held) {
        (Some(message), _) => HoldEvent::Message(Message::from_wire(message, round)),
        (None, Some(held)) => HoldEvent::HandedBack(Held::from_wire(shard, held)),
        (None, None) => HoldEvent::Finished(end.unwrap_or_default()),
    })
}
