//! `read` and `list`, which need the disk, and so take their turns in the connection's ready set.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use runnel_model::early_dates::EarlyDates;
use runnel_model::ids::{ConnectionId, GroupId, Map, TopicId};
use runnel_model::read_queue::Length;
use runnel_model::storage;
use runnel_model::storage::{Job, Records};
use runnel_proto::limits::PAGE_BYTES;
use runnel_proto::wire::{Listing, Page, answer, read};
use runnel_proto::{Code, Error, Position, wire};

use super::doubtful_reads;
use super::holders::Holders;
use super::inspect::describe_channel;
use super::{
    answer_from_memory, claim_slot, expect_read, length, not_held, plan_read, sheds_read, start_read,
    too_late,
};
use crate::context::{Claim, ReadKind, Turn};
use crate::context::{Pin, WAITING_CALL_BYTES};
use crate::leader::context::LeaderContext;
use crate::leader::context::query::{PageCall, PageKind, page_limit};
use crate::leader::context::reads::{Began, ErasSeen, Reading};
use crate::leader::context::reply_to::ReplyTo;
use crate::leader::context::unsaved_page::UnsavedPage;
use crate::state::SlotId;

/// The most `read` and `list` calls that one session may have waiting in a shard.
const MAX_WAITING: usize = 4_096;

/// The `read` and `list` calls that wait for their turns.
#[derive(Default)]
pub struct Pages {
    by_connection: Map<ConnectionId, BTreeMap<u32, PageCall>>,
    last_number: u32,
}

impl Pages {
    pub fn queue(&mut self, mut page: PageCall, cx: &mut LeaderContext) {
        let ReplyTo { connection, number, .. } = page.reply_to;
        let waiting = self.by_connection.entry(connection).or_default();
        let bytes =
            WAITING_CALL_BYTES as usize + page.slot().map_or(0, |slot| cx.state.table.slot_bytes(slot));
        if waiting.len() < MAX_WAITING && cx.has_room_to_pin(page.reply_to.subject, Pin::Brief, bytes) {
            page.charged = bytes as u32;
            cx.local.clients.count_pinned(page.reply_to.pinner(), bytes as isize);
            self.last_number = self.last_number.wrapping_add(1);
            waiting.insert(self.last_number, page);
            cx.local.clients.count_pages(connection, 1);
            cx.local.clients.enqueue(connection, cx.shard, Turn::Page { number: self.last_number });
        } else {
            if let Some(slot) = page.slot() {
                cx.state.table.unpin(slot);
            }
            cx.refuse(connection, number, Code::Overloaded);
        }
    }

    /// A `read` or `list` has its turn. It stays here if it needs the disk, and its connection has no free slot for its length.
    pub fn serve(&mut self, connection: ConnectionId, number: u32, cx: &mut LeaderContext) {
        let Some(pages) = self.by_connection.get_mut(&connection) else { return };
        let Some(&PageCall { reply_to, ref kind, charged }) = pages.get(&number) else { return };
        let claim = |kind, cx: &mut LeaderContext| {
            claim_slot(connection, kind, Turn::Page { number }, reply_to.deadline, cx)
        };
        let claimed = match *kind {
            PageKind::List(topic, unread_by, ref list) => {
                let claim = claim(ReadKind::LongPage, cx);
                if claim == Claim::Granted {
                    begin_listing(reply_to, topic, unread_by, list.clone(), cx);
                }
                Ok(claim)
            }
            PageKind::Read(slot, read) => begin_read(reply_to, slot, read, claim, cx),
        };
        match claimed {
            Ok(Claim::Waits) => return,
            Ok(Claim::Granted) => {}
            Ok(Claim::TooLate) => cx.refuse(connection, reply_to.number, too_late()),
            Err(error) => cx.refuse(connection, reply_to.number, error),
        }
        cx.local.clients.count_pages(connection, -1);
        cx.local.clients.count_pinned(reply_to.pinner(), -(charged as isize));
        if let Some(slot) = pages.remove(&number).and_then(|page| page.slot()) {
            cx.state.table.unpin(slot);
        }
    }

    /// Drops a connection's calls. Its client makes them again wherever it opens the shard next.
    pub fn end_all_of(&mut self, connection: ConnectionId, cx: &mut LeaderContext) {
        let pages = self.by_connection.remove(&connection).unwrap_or_default();
        cx.local.clients.count_pages(connection, -(pages.len() as isize));
        for page in pages.values() {
            cx.local.clients.count_pinned(page.reply_to.pinner(), -(page.charged as isize));
        }
        for slot in pages.values().filter_map(PageCall::slot) {
            cx.state.table.unpin(slot);
        }
    }
}

fn listing_start(topic: TopicId, cx: &LeaderContext) -> Began {
    let eras = cx
        .state
        .summary
        .eras(topic)
        .map(|eras| ErasSeen { present_from: eras.present().from, count: eras.count() });
    Began { saved_index: cx.state.saved_index(), time: cx.state.summary.time, eras }
}

/// Answers a `read`, or starts it at the disk if `claim` gives it a slot.
pub fn begin_read(
    reply_to: ReplyTo,
    slot: SlotId,
    read: wire::Read,
    claim: impl FnOnce(ReadKind, &mut LeaderContext) -> Claim,
    cx: &mut LeaderContext,
) -> Result<Claim, Error> {
    let record = cx.state.record(slot);
    if !record.exists() {
        return Err(Code::NoSuchChannel.into());
    }
    doubtful_reads::check_start(&read, &record, cx)?;
    let (oldest, end) = (record.position(record.first()), record.position(record.last));
    let before_leaps = |time| EarlyDates::earliest_date(&cx.state.summary.leap_dates, time);
    let (first, since) = match read.start {
        None => (oldest, 0),
        Some(read::Start::Since(time)) => {
            (oldest, EarlyDates::earliest_date(&cx.state.summary.early_dates, time).min(before_leaps(time)))
        }
        Some(read::Start::Last(count)) => {
            (oldest.max(record.position(record.last.saturating_sub(count) + 1)), 0)
        }
        Some(read::Start::From(from)) if from.life == 0 => (record.position(1), 0),
        Some(read::Start::From(from)) => (Position::new(from.life, from.seq.max(1)), 0),
    };
    // A record's own times allow for doubt, but not for leaps.
    let gone_since = matches!(read.start, Some(read::Start::Since(time)) if record.may_have_lost_since(before_leaps(time)));
    if first < oldest || (gone_since && first > end) {
        return Err(not_held(oldest, end));
    }
    let (summary, last_read) = (&cx.state.summary, Position::new(first.life, first.seq - 1));
    let generation = summary.generation_shown(record.life);
    // The present generation has given out no position beyond the end, so a bare one is from an earlier generation.
    let claimed = read.generation.or((last_read > end).then_some(0));
    if claimed.is_some_and(|claimed| !summary.has_kept(&record, last_read, claimed)) {
        let why = format!(
            "a restore or a salvage may have undone messages before this position, so a read from it could skip newer ones; \
             read the channel again from its start, or name generation {generation} if you have got the position since"
        );
        return Err(Error::new(Code::NotHeld, why));
    }
    let limit = page_limit(read.limit);
    let at_hand = match read.start {
        _ if first > end => Some(Vec::new()),
        Some(read::Start::Since(_)) => None,
        _ => answer_from_memory(&record, first.seq, limit, PAGE_BYTES as u32, cx),
    };
    if let Some(messages) = at_hand {
        cx.answer(
            reply_to.connection,
            reply_to.number,
            answer::Kind::Page(Page {
                messages: reply_to.redaction.apply(messages),
                end: Some(end),
                generation,
            }),
        );
        return Ok(Claim::Granted);
    }
    let job = storage::Read {
        may_end_early: read.may_end_early,
        ..plan_read(slot, &record, first.seq, limit, since, cx)
    };
    let kind = ReadKind::page(length(&job));
    if let claim @ (Claim::Waits | Claim::TooLate) = claim(kind, cx) {
        return Ok(claim);
    }
    if sheds_read(reply_to, &job, cx) {
        return Err(too_late());
    }
    let reading = Reading::Messages {
        reply_to,
        topic: job.topic,
        name: job.name.clone(),
        first,
        end,
        gone_since,
        asked: read,
        generation,
    };
    start_read(reply_to.connection, kind, reading, job, cx);
    Ok(Claim::Granted)
}

fn begin_listing(
    reply_to: ReplyTo,
    topic: TopicId,
    unread_by: Option<GroupId>,
    list: wire::List,
    cx: &mut LeaderContext,
) {
    let wire::List { prefix, after, limit, .. } = list.clone();
    let listed = unread_by.filter(|&group| cx.state.summary.lists_unread(topic, group));
    let (space, so_far) = (cx.state.space, Records::default());
    let job = storage::List { space, topic, prefix, after, limit, unread_by: listed, so_far };
    let unsaved = UnsavedPage::copy(&job, cx.reads.room_for_listing(), cx);
    let id = expect_read(
        reply_to.connection,
        ReadKind::LongPage,
        Reading::Names {
            reply_to,
            topic,
            unread_by,
            list: Box::new(list),
            unsaved,
            began: listing_start(topic, cx),
        },
        Length::Long,
        cx,
    );
    cx.local.jobs.push(Job::List(id, job));
}

/// Answers a `list` with what the index has given for it.
pub fn answer_listing(reading: Reading, stored: &Records, holders: Holders, cx: &mut LeaderContext) {
    let Reading::Names { reply_to, topic, unread_by, list, unsaved, began } = reading else {
        unreachable!("only a listing gets records")
    };
    let (page, has_more) = unsaved.merge(stored, list.limit as usize);
    let (mut listing, mut bytes) = (Listing::default(), 0);
    for (count, &(key, record)) in (1..).zip(&page) {
        let table = &cx.state.table;
        let slot = table.peek(key);
        let copy = &*slot.map_or(record.into(), |slot| table.encoded(slot));
        let mut record = cx.state.summary.record(topic, copy);
        // Since a checkpoint the table may have dropped a newer record than this copy, which only seems to have expired.
        let may_be_stale = slot.is_none() && began.saved_index != cx.state.saved_index();
        if may_be_stale && record.as_ref().is_ok_and(|record| !record.is_in_use()) {
            if began.eras != listing_start(topic, cx).eras {
                // The connection may have closed while the disk was listing.
                if cx.local.clients.all.contains_key(&reply_to.connection) {
                    begin_listing(reply_to, topic, unread_by, *list, cx);
                }
                return;
            }
            record = cx.state.summary.record_at(topic, copy, began.time);
        }
        let record = record.ok().filter(|record| {
            record.is_in_use()
                && cx.state.summary.owns(key)
                && unread_by.is_none_or(|wanted| record.unread_groups().any(|group| group == wanted))
        });
        let channel =
            record.and_then(|record| describe_channel(reply_to.connection, key, &record, slot, holders, cx));
        bytes += channel.as_ref().map_or(0, Message::encoded_len);
        listing.channels.extend(channel);
        if has_more && count == page.len() || bytes >= PAGE_BYTES {
            listing.next = Bytes::copy_from_slice(key.name);
            break;
        }
    }
    let split_off =
        cx.view.cluster.children_of(cx.shard).filter(|it| !cx.state.summary.covers(it.first_hash));
    listing.children = split_off.map(|child| child.id).collect();
    cx.answer(reply_to.connection, reply_to.number, answer::Kind::Listing(listing));
}
