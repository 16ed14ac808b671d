//! The way of a channel's messages to a reader, which holds and follows share.
//!
//! 1. [`Next::after`] says, from the record alone, whether the reader may have more.
//! 2. [`fetch`] takes those messages from memory if they are new. Otherwise it reads them from disk, in the connection's turn.
//! 3. [`take_read`] checks what the disk has brought.
//!
//! Only the output differs: a hold pushes each message, and a follow answers with all of them.

pub(super) mod abandonment;
pub mod doubtful_reads;
pub(super) mod follows;
pub(super) mod holders;
pub(super) mod holds;
pub(super) mod inspect;
pub(super) mod invitations;
pub(super) mod pages;
pub(super) mod redaction;

use bytes::Bytes;
use runnel_model::channel::{Cursor, Record};
use runnel_model::ids::{ConnectionId, LogTime};
use runnel_model::read_queue::Length;
use runnel_model::storage;
use runnel_model::storage::{Job, JobId, Missing, Read};
use runnel_proto::limits::{PAGE_BYTES, window_cost};
use runnel_proto::{Code, Error, Position, wire};

use super::context::LeaderContext;
use super::context::reads::Reading;
use super::context::reply_to::{FollowId, ReplyTo};
use super::context::timer_queue::Timer;
use crate::context::{Claim, Deadline, ReadKind, Turn};
use crate::state::{HoldId, SlotId, Subject};

/// A smaller answer comes from memory however much else has.
const SMALL_ANSWER_BYTES: u32 = 16 << 10;

/// What a record has for a reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    Messages,
    /// There are some, but the group is paused until then. The record is as of the last entry, so that time may have passed.
    Paused(LogTime),
    Nothing,
    /// The channel is closed, and there are no more.
    End,
}

impl Next {
    /// For a reader that has had the messages up to `seq`. It has a `cursor` if it reads for a group.
    #[inline]
    pub fn after(seq: u64, record: &Record, cursor: Option<&Cursor>) -> Next {
        let (last, open_at) = cursor.map_or((record.last, 0), |it| (record.last_for(it), it.open_at()));
        match seq < last {
            true if open_at != 0 => Next::Paused(open_at),
            true => Next::Messages,
            false if record.is_closed() && seq >= record.last => Next::End,
            false => Next::Nothing,
        }
    }
}

/// Whom messages are fetched for.
#[derive(Clone, Copy)]
pub enum Reader {
    Hold(ConnectionId, HoldId),
    Follow {
        id: FollowId,
        reply_to: ReplyTo,
        is_lease: bool,
        /// It goes on from an earlier follow, and waits for news.
        is_tailing: bool,
    },
}

/// Some messages of one channel that a reader may have now.
pub struct Fetch<'a> {
    pub reader: Reader,
    pub channel: Subject<'a>,
    pub first: u64,
    /// The most messages.
    pub limit: u32,
    /// The most bytes, if they come from memory.
    pub memory_budget: u32,
    /// The most bytes, if they come from disk.
    pub disk_budget: u32,
    /// Whether the reader is having its turn in its connection's ready set.
    pub has_turn: bool,
}

pub enum Fetched {
    Messages(Vec<wire::Message>),
    /// The reader has been queued in its connection's ready set.
    AwaitsTurn,
    AwaitsDisk(JobId),
    /// The disk could not answer before the call's deadline.
    TooLate,
}

pub fn fetch(wanted: Fetch, cx: &mut LeaderContext) -> Fetched {
    let Fetch { reader, channel: Subject { slot, record }, first, limit, .. } = wanted;
    assert!((1..=record.last).contains(&first), "only messages that exist are fetched");
    let (connection, turn) = match reader {
        Reader::Hold(connection, id) => (connection, Turn::Hold(id)),
        Reader::Follow { id, .. } => (id.connection, Turn::Follow { number: id.number }),
    };
    if cx.local.clients.has_room(connection)
        && let Some(messages) = fetch_from_memory(&wanted, cx)
    {
        return Fetched::Messages(messages);
    }
    if !wanted.has_turn {
        cx.local.clients.enqueue(connection, cx.shard, turn);
        return Fetched::AwaitsTurn;
    }
    // A message costs at least what an empty one does, so a small budget makes a small read.
    let limit = limit.min(wanted.disk_budget.div_ceil(window_cost(&[], &[])).max(1));
    let kind = read_kind(reader, record.last + 1 - first, limit);
    let deadline = match reader {
        Reader::Follow { reply_to, .. } if kind.is_page() => reply_to.deadline,
        _ => Deadline::NONE,
    };
    match claim_slot(connection, kind, turn, deadline, cx) {
        Claim::Granted => {}
        Claim::Waits => return Fetched::AwaitsTurn,
        Claim::TooLate => return Fetched::TooLate,
    }
    let read = Read {
        budget: wanted.disk_budget,
        may_end_early: true,
        ..plan_read(slot, record, first, limit, 0, cx)
    };
    let reading = match reader {
        Reader::Hold(_, id) => Reading::Backlog(id, read.first),
        Reader::Follow { reply_to, .. } if sheds_read(reply_to, &read, cx) => return Fetched::TooLate,
        Reader::Follow { id, reply_to, .. } => Reading::Follow { id, reply_to, kind, first: read.first },
    };
    Fetched::AwaitsDisk(start_read(connection, kind, reading, read, cx))
}

fn fetch_from_memory(wanted: &Fetch, cx: &mut LeaderContext) -> Option<Vec<wire::Message>> {
    let &Fetch { reader, channel, first, limit, memory_budget, .. } = wanted;
    if let Reader::Follow { .. } = reader {
        return answer_from_memory(channel.record, first, limit, memory_budget, cx);
    }
    let messages = cx.state.recent_messages(channel.record, first, limit, memory_budget)?;
    cx.local.clients.count_copied_for_hold(total_cost(&messages));
    cx.local.counters.kept_deliveries += messages.len() as u64;
    Some(messages)
}

fn read_kind(reader: Reader, behind: u64, limit: u32) -> ReadKind {
    match (reader, behind <= Length::SMALL) {
        (Reader::Follow { is_tailing: false, is_lease: true, .. }, true) => ReadKind::Near,
        (Reader::Follow { is_tailing: false, .. }, _) => ReadKind::page(Length::of(behind.min(limit.into()))),
        (_, true) => ReadKind::Near,
        (_, false) => ReadKind::Backlog,
    }
}

fn claim_slot(
    of: ConnectionId,
    kind: ReadKind,
    turn: Turn,
    deadline: Deadline,
    cx: &mut LeaderContext,
) -> Claim {
    let deadline = cx.local.read_pace.latest_start(deadline, kind == ReadKind::SmallPage, cx.now);
    let claim = cx.local.clients.claim_slot(of, kind, (cx.shard, turn), deadline, cx.now);
    cx.local.counters.late_reads += u64::from(claim == Claim::TooLate);
    claim
}

/// Messages that a record holds were not on the disk.
pub struct Damaged;

/// Gives what has been read from `first` on, or nothing if the reader should fetch again. The channel may have changed
/// meanwhile, so the reader must still ask [`Next::after`].
pub fn take_read(
    result: Result<Vec<wire::Message>, Missing>,
    first: Position,
    slot: SlotId,
    to: ConnectionId,
    cx: &LeaderContext,
) -> Result<Vec<wire::Message>, Damaged> {
    match result {
        Ok(messages) if !cx.local.clients.is_overfed(to) => Ok(messages),
        Err(_) if cx.state.record(slot).retains(first) => Err(Damaged),
        _ => Ok(Vec::new()),
    }
}

/// The messages for a `read` or a follow, if all are in memory and the engine has time to copy them.
pub fn answer_from_memory(
    record: &Record,
    first: u64,
    limit: u32,
    budget: u32,
    cx: &mut LeaderContext,
) -> Option<Vec<wire::Message>> {
    let most = if cx.local.clients.may_copy_for_calls() { u32::MAX } else { SMALL_ANSWER_BYTES };
    let messages = cx.state.recent_messages(record, first, limit, budget.min(most))?;
    let cost = Some(total_cost(&messages)).filter(|&cost| cost < most)?;
    cx.local.clients.count_copied_for_call(cost);
    Some(messages)
}

/// Whether a caller's read that needs the disk must be refused instead. That is counted.
pub fn sheds_read(reply_to: ReplyTo, read: &storage::Read, cx: &mut LeaderContext) -> bool {
    let is_late = cx.local.read_pace.is_too_late(reply_to.deadline, length(read) == Length::Small, cx.now);
    cx.local.counters.late_reads += u64::from(is_late);
    is_late
}

pub fn plan_read(
    slot: SlotId,
    record: &Record,
    first: u64,
    limit: u32,
    since: LogTime,
    cx: &LeaderContext,
) -> storage::Read {
    let key = cx.state.table.key(slot);
    let last = if since == 0 { record.last.min(first + u64::from(limit) - 1) } else { record.last };
    let mut read = storage::Read {
        space: cx.state.space,
        topic: key.topic,
        name: Bytes::copy_from_slice(key.name),
        first: record.position(first),
        last,
        since,
        limit,
        budget: PAGE_BYTES as u32,
        known: cx.state.known_locations(record, first, last),
        so_far: Vec::new(),
        cold: Vec::new(),
        may_end_early: false,
    };
    read.find_extents(record);
    read
}

pub fn start_read(
    connection: ConnectionId,
    kind: ReadKind,
    reading: Reading,
    read: storage::Read,
    cx: &mut LeaderContext,
) -> JobId {
    let length = if kind == ReadKind::Backlog { Length::Long } else { length(&read) };
    let id = expect_read(connection, kind, reading, length, cx);
    cx.local.jobs.push(Job::Read(id, read));
    id
}

/// Takes one of a connection's slots, and gives the id for the job.
pub fn expect_read(
    connection: ConnectionId,
    kind: ReadKind,
    reading: Reading,
    length: Length,
    cx: &mut LeaderContext,
) -> JobId {
    let client = (cx.local.clients.all[&connection].subject, connection);
    let id = cx.local.jobs.expect_read(cx.shard, client, kind, length);
    cx.local.clients.read_started(connection, kind);
    cx.reads.insert(id, reading, length == Length::Small, cx.now);
    cx.timers.arm(Timer::Reads);
    id
}

fn total_cost(messages: &[wire::Message]) -> u32 {
    messages.iter().map(|it| window_cost(&it.body, &it.headers)).sum()
}

fn length(read: &storage::Read) -> Length {
    Length::of((read.last + 1 - read.first.seq).min(read.limit.into()))
}

/// It has the code that the caller's own timeout would soon have given.
pub fn too_late() -> Error {
    let why =
        "the node's disk has more reads waiting than it can do within this call's timeout; try again shortly";
    Error::new(Code::Unavailable, why)
}

pub fn not_held(oldest: Position, end: Position) -> Error {
    let held = if oldest > end {
        "no message is".to_owned()
    } else {
        format!("the oldest message that is held is {oldest}")
    };
    Error::new(Code::NotHeld, format!("the start is no longer held; {held}"))
}

/// The [writer tag](runnel_proto::packing) of a channel's messages from `first` on. Without access tokens whoever may send
/// may also read, so there is nothing to keep apart.
#[inline]
fn writer_tag(to: ConnectionId, record: &Record, first: Position, cx: &LeaderContext) -> u32 {
    if !cx.view.config.needs_tokens {
        return 0;
    }
    cx.local.clients.writer_tag(to, record.only_writer().filter(|_| first == record.position(record.last)))
}
