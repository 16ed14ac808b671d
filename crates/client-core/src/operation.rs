//! What an application can ask for, and what each request is on the wire.
//!
//! Whatever passes the checks here fits in a frame, so one bad call can't cost a client its connection.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use prost::Message as _;
use runnel_proto::limits::{self, MAX_HEADERS, MAX_LEASE, MAX_MESSAGE_BYTES, MAX_NAME_BYTES, MAX_WAIT};
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, Empty, Header, TopicChange, admin, read, suspend};
use runnel_proto::{Code, Error, NEVER, NodeId, Position, ShardId, Token, name};

use crate::channel::Channel;
use crate::message::ANY_GENERATION;
use crate::message::Start;
use crate::pool::loan_millis;

/// Every number on the wire but `NEVER` is below this, so that any language can hold it.
const NUMBER_LIMIT: u64 = 1 << 53;

/// A call that needs no hold. `runnel_client::Client` describes each.
#[derive(Clone, Debug)]
pub enum Operation {
    /// Sends a body with its headers.
    Send(Channel, Bytes, Vec<Header>),
    /// Adds messages on conditions, or makes or closes a channel.
    Append(Channel, Box<wire::Append>),
    /// Reads, or waits for something to read.
    Follow(Channel, wire::Follow),
    /// Begins a lease that lapses after so long unused.
    Lease(Channel, Duration),
    /// Begins such a lease only if the condition holds.
    LeaseIf(Channel, Duration, wire::LeaseCondition),
    /// A call on behalf of the lease with this token.
    Leased(Channel, Token, LeaseOperation),
    /// Makes the client the channel's holder.
    Attach(Channel),
    /// Suspends the channel as an operator.
    Suspend(Channel, Suspension),
    /// Resumes the channel as an operator.
    Resume(Channel),
    /// Skips the first unread message of the channel's group, which must be this one of this generation.
    Skip(Channel, Position, Option<u64>),
    /// Like [`Leased`](Self::Leased), for a position from an answer of this generation.
    LeasedIn(Channel, Token, LeaseOperation, u64),
    /// Fails the lease with this token, and says why.
    FailLease(Channel, Token, String, Option<u64>),
    /// Reads a page of at most so many messages.
    Read(Channel, Start, u32),
    /// The same, but the page may end early on a slow disk.
    ReadSome(Channel, Start, u32),
    /// Describes the channel.
    Inspect(Channel),
    /// Removes a channel.
    Delete {
        /// Which one.
        channel: Channel,
        /// Even if it has unread messages.
        force: bool,
    },
    /// A forced delete that is refused with `WRONG_POSITION` if the channel exists and ends elsewhere.
    DeleteIfEndsAt(Channel, Position),
    /// Lists a page of one shard's channels.
    List {
        /// Which shard.
        shard: ShardId,
        /// Which topic.
        topic: Bytes,
        /// Only names that start with this.
        prefix: Bytes,
        /// Only names above this one.
        after: Bytes,
        /// Only those in which this group has something unread.
        unread_by: Option<Bytes>,
    },
    /// Creates a topic.
    CreateTopic(TopicChange),
    /// Changes a topic.
    SetTopic(TopicChange),
    /// Removes a topic.
    DeleteTopic(String),
    /// Has a node's replicas moved to others.
    DrainNode(NodeId),
    /// Lets a node have replicas again.
    UndrainNode(NodeId),
    /// Has the nodes of a zone hand over the shards that they lead.
    DrainZone(String),
    /// Lets them lead again.
    UndrainZone(String),
    /// Forgets a node that has been drained.
    RemoveNode(NodeId),
    /// Sets how long a node may be away before its replicas are rebuilt elsewhere.
    SetHealAfter(Duration),
    /// Sets how long deleted and expired data may stay in the nodes' files.
    SetEraseWithin(Duration),
    /// Orders a shard of channels to be split in two.
    SplitShard(ShardId),
    /// Sets whether shards split by themselves.
    SetAutoSplit(bool),
    /// Ends an upgrade, by requiring this format of every member.
    Finalize(u32),
    /// Gives the cluster a bucket for cold history, as `s3://BUCKET/PREFIX`.
    SetBucket(String),
    /// Sets for how long a channel is quiet before its messages move there.
    SetColdAfter(Duration),
    /// Has every node begin to erase what has been deleted or has expired.
    Erase,
    /// Records the moment of a backup that has been completed, in milliseconds since the Unix epoch.
    RecordBackup(u64),
    /// Asks the control group for the cluster's description.
    Describe,
    /// Ends with the client's own copy of the description, as soon as it has one.
    Ready,
}

/// A call on behalf of a hold. `runnel_client::Holder` describes each.
#[derive(Clone, Copy, Debug)]
pub enum HoldOperation {
    /// Commits up to a position.
    Commit(Position),
    /// Suspends the channel.
    Suspend(Suspension),
    /// Commits up to a position and suspends the channel, both or neither.
    CommitAndSuspend(Position, Suspension),
    /// Starts a loan's deadline afresh, with this length.
    Extend(Duration),
    /// Resumes the channel.
    Resume,
    /// Gives up on the first uncommitted message for now.
    Fail,
}

/// A call on behalf of a lease. `runnel_client::Lease` describes each.
#[derive(Clone, Copy, Debug)]
pub enum LeaseOperation {
    /// Takes messages, or waits for some.
    Follow(wire::Follow),
    /// What any hold can do.
    Hold(HoldOperation),
    /// Ends the lease.
    Detach,
}

/// When a suspension ends. One that is too long to count lasts until a resume.
#[derive(Clone, Copy, Debug)]
pub enum Suspension {
    /// After this long.
    For(Duration),
    /// At this long after the Unix epoch, on the cluster's clock.
    Until(Duration),
}

impl Suspension {
    /// Until a time of day. One before the epoch is as much in the past as the epoch is.
    pub fn until(time: SystemTime) -> Suspension {
        Suspension::Until(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
    }

    fn into_kind(self, commit: Option<Position>) -> Kind {
        let end = match self {
            Suspension::For(span) => suspend::End::Duration(millis(span)),
            Suspension::Until(time) => suspend::End::Until(millis(time)),
        };
        Kind::Suspend(wire::Suspend { end: Some(end), commit })
    }
}

/// Rounded up, so that a wait never ends earlier than was asked.
fn millis(span: Duration) -> u64 {
    match u64::try_from(span.as_nanos().div_ceil(1_000_000)) {
        Ok(millis) if millis < NUMBER_LIMIT => millis,
        _ => NEVER,
    }
}

/// A `fail`, with as much of its reason as the broker keeps.
pub(crate) fn fail(reason: &str, round: Option<u64>, handler_died: bool) -> Kind {
    Kind::Fail(wire::Fail {
        handler_died,
        round,
        reason: Bytes::copy_from_slice(runnel_proto::limits::kept_reason(reason).as_bytes()),
    })
}

impl HoldOperation {
    /// The position that it commits.
    pub(crate) fn committed(self) -> Option<Position> {
        match self {
            HoldOperation::Commit(position) | HoldOperation::CommitAndSuspend(position, _) => Some(position),
            _ => None,
        }
    }

    pub(crate) fn generation_to_check(self, generation: u64) -> Option<u64> {
        generation_to_check(self.committed()?, Some(generation))
    }

    pub(crate) fn into_kind(self) -> Kind {
        match self {
            HoldOperation::Commit(position) => Kind::Commit(position),
            HoldOperation::Suspend(suspension) => suspension.into_kind(None),
            HoldOperation::CommitAndSuspend(position, suspension) => suspension.into_kind(Some(position)),
            HoldOperation::Extend(deadline) => Kind::Extend(loan_millis(deadline)),
            HoldOperation::Resume => Kind::Resume(Empty {}),
            HoldOperation::Fail => fail("", None, false),
        }
    }
}

impl Operation {
    /// The channel that a send or an append adds to.
    pub(crate) fn destination(&self) -> Option<&Channel> {
        match self {
            Operation::Send(channel, ..) | Operation::Append(channel, _) => Some(channel),
            _ => None,
        }
    }

    /// The call, without its number. One on a channel has no shard yet, and `Ready` has no kind.
    pub(crate) fn into_call(self, window: u32) -> Result<wire::Call, Error> {
        let (channel, kind) = match self {
            Operation::Send(channel, body, headers) => {
                check_message(&body, &headers)?;
                (channel, Kind::Send(wire::Send { body, headers }))
            }
            Operation::Append(channel, mut append) => {
                check_append(&append)?;
                append.expected_generation = named_position(&append)
                    .and_then(|it| generation_to_check(it, append.expected_generation));
                (channel, Kind::Append(append))
            }
            Operation::Follow(channel, mut follow) => {
                follow.generation = generation_of_start(&follow);
                (channel, checked_follow(follow)?)
            }
            Operation::Lease(channel, span) => (channel, checked_lease(span)?),
            Operation::LeaseIf(channel, span, condition) => {
                let call = Operation::Lease(channel, span).into_call(window)?;
                return Ok(wire::Call { lease_condition: Some(condition.into()), ..call });
            }
            Operation::Leased(channel, token, operation) => return leased(channel, token, operation),
            Operation::LeasedIn(channel, token, mut operation, generation) => {
                let generation = match &mut operation {
                    LeaseOperation::Hold(operation) => operation.generation_to_check(generation),
                    LeaseOperation::Follow(follow) => {
                        follow.generation = follow.generation.or(Some(generation));
                        follow.generation = generation_of_start(follow);
                        None
                    }
                    LeaseOperation::Detach => None,
                };
                return Ok(wire::Call { generation, ..leased(channel, token, operation)? });
            }
            Operation::Attach(channel) => (channel, Kind::Attach(wire::Attach { window, loan: None })),
            Operation::Suspend(channel, suspension) => (channel, suspension.into_kind(None)),
            Operation::Resume(channel) => (channel, Kind::Resume(Empty {})),
            Operation::Skip(channel, message, generation) => {
                channel.check()?;
                let generation = generation_to_check(message, generation);
                return Ok(wire::Call { generation, ..channel.into_call(Kind::Skip(message)) });
            }
            Operation::FailLease(channel, token, reason, round) => {
                let call = leased(channel, token, LeaseOperation::Hold(HoldOperation::Fail))?;
                return Ok(wire::Call { kind: Some(fail(&reason, round, false)), ..call });
            }
            Operation::Read(channel, start, limit) => (channel, read(start, limit, false)),
            Operation::ReadSome(channel, start, limit) => (channel, read(start, limit, true)),
            Operation::Inspect(channel) => (channel, Kind::Inspect(Empty {})),
            Operation::Delete { channel, force } => {
                (channel, Kind::Delete(wire::Delete { force, expected_last: None }))
            }
            Operation::DeleteIfEndsAt(channel, last) => {
                (channel, Kind::Delete(wire::Delete { force: true, expected_last: Some(last) }))
            }
            Operation::List { shard, topic, prefix, after, unread_by } => {
                return list(shard, topic, prefix, after, unread_by);
            }
            Operation::CreateTopic(topic) => return administer(admin::Kind::CreateTopic(topic)),
            Operation::SetTopic(change) => return administer(admin::Kind::SetTopic(change)),
            Operation::DeleteTopic(name) => return administer(admin::Kind::DeleteTopic(name)),
            Operation::DrainNode(node) => return administer(admin::Kind::DrainNode(node.0)),
            Operation::UndrainNode(node) => return administer(admin::Kind::UndrainNode(node.0)),
            Operation::DrainZone(zone) => return administer(admin::Kind::DrainZone(zone)),
            Operation::UndrainZone(zone) => return administer(admin::Kind::UndrainZone(zone)),
            Operation::RemoveNode(node) => return administer(admin::Kind::RemoveNode(node.0)),
            Operation::SetHealAfter(span) => return administer(admin::Kind::HealAfter(millis(span))),
            Operation::SetEraseWithin(span) => return administer(admin::Kind::EraseWithin(millis(span))),
            Operation::SplitShard(shard) => return administer(admin::Kind::SplitShard(shard.0)),
            Operation::Finalize(format) => return administer(admin::Kind::Finalize(format)),
            Operation::SetAutoSplit(is_on) => return administer(admin::Kind::AutoSplit(is_on)),
            Operation::SetBucket(address) => return administer(admin::Kind::Bucket(address)),
            Operation::SetColdAfter(span) => return administer(admin::Kind::ColdAfter(millis(span))),
            Operation::Erase => return administer(admin::Kind::Erase(true)),
            Operation::RecordBackup(time) => return administer(admin::Kind::BackedUpAt(time)),
            Operation::Describe => return Ok(in_shard(ShardId::CONTROL, Kind::Describe(Empty {}))),
            Operation::Ready => return Ok(wire::Call::default()),
        };
        channel.check()?;
        Ok(channel.into_call(kind))
    }
}

/// A topic may set a lower limit. That is the node's to enforce, for the client's copy may be old.
fn check_message(body: &[u8], headers: &[Header]) -> Result<(), Error> {
    let (bytes, count) = (limits::message_bytes(body, headers), headers.len());
    let excess = if bytes > MAX_MESSAGE_BYTES {
        format!("a message may have {MAX_MESSAGE_BYTES} bytes with its headers, and this one has {bytes}")
    } else if count > MAX_HEADERS {
        format!("a message may have {MAX_HEADERS} headers, and this one has {count}")
    } else {
        return Ok(());
    };
    Err(Error::new(Code::MessageTooLarge, excess))
}

fn check_append(append: &wire::Append) -> Result<(), Error> {
    append.messages.iter().try_for_each(|send| check_message(&send.body, &send.headers))?;
    limits::check_append(append, MAX_MESSAGE_BYTES)
}

/// Refuses a wait that the broker would shorten.
fn checked_follow(follow: wire::Follow) -> Result<Kind, Error> {
    if follow.wait > MAX_WAIT {
        return Err(Error::new(Code::BadRequest, format!("a follow can wait {MAX_WAIT} ms at most")));
    }
    // Only a tail can take more than one answer.
    Ok(Kind::Follow(wire::Follow { window: 0, ..follow }))
}

/// Refuses a span that the broker would change, because the holder relies on the lease for as long as it asked.
fn checked_lease(span: Duration) -> Result<Kind, Error> {
    match u32::try_from(millis(span)) {
        Ok(millis @ 1..=MAX_LEASE) => Ok(Kind::Lease(millis)),
        _ => Err(Error::new(Code::BadRequest, "a lease's span must be more than 0, and an hour at most")),
    }
}

fn leased(channel: Channel, token: Token, operation: LeaseOperation) -> Result<wire::Call, Error> {
    channel.check()?;
    // Without a token the call would be an operator's, or a plain reader's.
    if token == Token(0) {
        return Err(Error::new(Code::HoldLost, "no lease has the token 0"));
    }
    let kind = match operation {
        LeaseOperation::Follow(follow) => checked_follow(follow)?,
        LeaseOperation::Hold(operation) => operation.into_kind(),
        LeaseOperation::Detach => Kind::Detach(Empty {}),
    };
    Ok(wire::Call { token: token.0, ..channel.into_call(kind) })
}

/// A position without a generation may have been stored before any restore, so it counts only if none has undone it.
fn generation_to_check(position: Position, generation: Option<u64>) -> Option<u64> {
    generation.or(Some(0)).filter(|&generation| generation != ANY_GENERATION && position.life != 0)
}

fn generation_of_start(follow: &wire::Follow) -> Option<u64> {
    match follow.start {
        Some(wire::follow::Start::After(after)) => generation_to_check(after, follow.generation),
        _ => None,
    }
}

/// One of the messages that an append names in a condition or as a bound.
fn named_position(append: &wire::Append) -> Option<Position> {
    let trimmed = append.effects.and_then(|effects| effects.trim_through);
    [append.expected_last, append.expected_unread, trimmed].into_iter().flatten().find(|it| it.life != 0)
}

/// Whether an append names a message without a generation. Its answer then needs [`Reply::check_bare_position`](crate::Reply::check_bare_position).
pub fn has_bare_position(append: &wire::Append) -> bool {
    append.expected_generation.is_none() && named_position(append).is_some()
}

fn read(start: Start, limit: u32, may_end_early: bool) -> Kind {
    let generation = match start {
        Start::From(position) => generation_to_check(position, None),
        Start::Next { position, generation } => generation_to_check(position, Some(generation)),
        Start::Oldest | Start::Since(_) | Start::Last(_) => None,
    };
    let start = match start {
        Start::Oldest => None,
        Start::From(position) | Start::Next { position, .. } => Some(read::Start::From(position)),
        Start::Since(time) => Some(read::Start::Since(time)),
        Start::Last(count) => Some(read::Start::Last(count)),
    };
    Kind::Read(wire::Read { start, limit, may_end_early, generation })
}

fn list(
    shard: ShardId,
    topic: Bytes,
    prefix: Bytes,
    after: Bytes,
    unread_by: Option<Bytes>,
) -> Result<wire::Call, Error> {
    name::check_label("topic", name::or_default(&topic))?;
    if prefix.len().max(after.len()) > MAX_NAME_BYTES {
        return Err(Error::new(Code::BadName, format!("no channel's name is over {MAX_NAME_BYTES} bytes")));
    }
    let (list, group) =
        (wire::List { prefix, after, limit: 0, unread: unread_by.is_some() }, unread_by.unwrap_or_default());
    name::check_label("group", name::or_default(&group))?;
    Ok(wire::Call { topic, group, ..in_shard(shard, Kind::List(list)) })
}

fn administer(kind: admin::Kind) -> Result<wire::Call, Error> {
    match &kind {
        admin::Kind::CreateTopic(change) | admin::Kind::SetTopic(change) => {
            name::check_label("topic", change.name.as_bytes())?;
            for group in change.add_groups.iter().chain(&change.remove_groups) {
                name::check_label("group", group.as_bytes())?;
            }
            if change.encoded_len() > MAX_MESSAGE_BYTES {
                return Err(Error::new(Code::LimitReached, "the change names too many groups"));
            }
        }
        admin::Kind::DeleteTopic(topic) => name::check_label("topic", topic.as_bytes())?,
        _ => {}
    }
    Ok(in_shard(ShardId::CONTROL, Kind::Admin(wire::Admin { kind: Some(kind) })))
}

fn in_shard(shard: ShardId, kind: Kind) -> wire::Call {
    wire::Call { shard: shard.0, kind: Some(kind), ..wire::Call::default() }
}
