//! `read` and `list`, which need the disk, and so take their turns in the connection's ready set.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{ConnectionId, GroupId, LogTime, TopicId};
use runnel_model::storage::{self, Job, JobId, Missing, Records};
use runnel_proto::limits::{MAX_NAME_BYTES, MAX_PAGE_ITEMS, PAGE_BYTES};
use runnel_proto::wire::{self, Listing, Page, answer, read};
use runnel_proto::{Code, Error, Position};

use super::Leading;
use super::reads::too_late;
use super::reply_to::{FollowId, ReplyTo};
use super::sessions::Binding;
use crate::context::{ReadKind, Turn};
use crate::state::{HoldId, SlotId};

/// The most `read` and `list` calls that one session may have waiting in a shard.
const MAX_WAITING: usize = 4_096;
/// A listing is put together on the thread that delivers messages, so its pages are short.
const MAX_LISTED: u32 = 256;

#[derive(Debug)]
pub struct PageCall {
    pub reply_to: ReplyTo,
    pub kind: PageKind,
}

#[derive(Debug)]
pub enum PageKind {
    Read(SlotId, wire::Read),
    /// With the group whose unread channels are wanted, if only those are.
    List(TopicId, Option<GroupId>, wire::List),
}

impl PageKind {
    pub fn list(topic: TopicId, unread_by: Option<GroupId>, list: &wire::List) -> Result<PageKind, Error> {
        if list.prefix.len().max(list.after.len()) > MAX_NAME_BYTES {
            return Err(Code::BadName.into());
        }
        let (prefix, after) = (Bytes::copy_from_slice(&list.prefix), Bytes::copy_from_slice(&list.after));
        Ok(PageKind::List(
            topic,
            unread_by,
            wire::List { prefix, after, limit: page_limit(list.limit).min(MAX_LISTED), ..*list },
        ))
    }
}

impl PageCall {
    pub fn slot(&self) -> Option<SlotId> {
        match self.kind {
            PageKind::Read(slot, _) => Some(slot),
            PageKind::List(..) => None,
        }
    }
}

fn page_limit(limit: u32) -> u32 {
    if limit == 0 { MAX_PAGE_ITEMS } else { limit.min(MAX_PAGE_ITEMS) }
}

/// What a job is reading for.
pub enum Reading {
    /// A hold, from a position.
    Backlog(HoldId, Position),
    /// A follow, from a position.
    Follow { id: FollowId, reply_to: ReplyTo, kind: ReadKind, first: Position },
    /// A `read`, with the channel's name, the first message to consider and the channel's end.
    Messages {
        reply_to: ReplyTo,
        topic: TopicId,
        name: Bytes,
        first: Position,
        end: Position,
        gone_since: bool,
    },
    /// A `list`, with the records that the index did not have yet.
    Names {
        reply_to: ReplyTo,
        topic: TopicId,
        unread_by: Option<GroupId>,
        list: Box<wire::List>,
        unsaved: Records,
        began: Began,
    },
}

impl Reading {
    /// The call that waits for it. A hold makes none.
    pub fn reply_to(&self) -> Option<ReplyTo> {
        match *self {
            Reading::Backlog(..) => None,
            Reading::Follow { reply_to, .. }
            | Reading::Messages { reply_to, .. }
            | Reading::Names { reply_to, .. } => Some(reply_to),
        }
    }
}

/// How things stood when a listing began.
#[derive(Clone, Copy)]
pub struct Began {
    saved_index: u64,
    time: LogTime,
    /// When the topic's present era began, and how many it remembered.
    eras: Option<(LogTime, usize)>,
}

impl Leading<'_> {
    fn began(&self, topic: TopicId) -> Began {
        let eras = self.state.summary.eras(topic).map(|eras| (eras.present().from, eras.count()));
        Began { saved_index: self.state.saved_index(), time: self.state.summary.time, eras }
    }

    pub(super) fn queue_page(&mut self, page: PageCall) {
        let ReplyTo { connection, number, .. } = page.reply_to;
        let waiting = &mut self.leader.bindings.of(connection).expect("it is bound").1.pages;
        if waiting.len() < MAX_WAITING {
            waiting.push_back(page);
            self.cx.local.clients.count_pages(connection, 1);
            self.cx.local.clients.enqueue(connection, self.leader.shard, Turn::Page);
        } else {
            page.slot().into_iter().for_each(|slot| self.state.table.unpin(slot));
            self.refuse(connection, number, Code::Overloaded);
        }
    }

    /// A `read` or `list` has its turn.
    pub fn serve_page(&mut self, connection: ConnectionId) {
        let Some((_, Binding { pages, .. })) = self.leader.bindings.of(connection) else { return };
        let Some(page) = pages.pop_front() else { return };
        // Only the calls that wait are counted, so the memory of a burst must not outlast it.
        if pages.len() < pages.capacity() / 4 {
            pages.shrink_to(2 * pages.len() + 4);
        }
        self.cx.local.clients.count_pages(connection, -1);
        match page.kind {
            PageKind::List(topic, unread_by, list) => self.list(page.reply_to, topic, unread_by, list),
            PageKind::Read(slot, read) => {
                if let Err(error) = self.read(page.reply_to, slot, read) {
                    self.refuse(connection, page.reply_to.number, error);
                }
                self.state.table.unpin(slot);
            }
        }
    }

    fn read(&mut self, reply_to: ReplyTo, slot: SlotId, read: wire::Read) -> Result<(), Error> {
        let record = self.state.record(slot);
        if !record.exists() {
            return Err(Code::NoSuchChannel.into());
        }
        let (oldest, end) = (record.position(record.first()), record.position(record.last));
        let (first, since) = match read.start {
            None => (oldest, 0),
            Some(read::Start::Since(time)) => (oldest, time),
            Some(read::Start::Last(count)) => {
                (oldest.max(record.position(record.last.saturating_sub(count) + 1)), 0)
            }
            Some(read::Start::From(from)) if from.life == 0 => (record.position(1), 0),
            Some(read::Start::From(from)) => (Position::new(from.life, from.seq.max(1)), 0),
        };
        let gone_since =
            matches!(read.start, Some(read::Start::Since(_))) && record.may_have_lost_since(since);
        if first < oldest || (gone_since && first > end) {
            return Err(not_held(oldest, end));
        }
        let limit = page_limit(read.limit);
        let at_hand = match read.start {
            _ if first > end => Some(Vec::new()),
            Some(read::Start::Since(_)) => None,
            _ => self.answer_from_memory(&record, first.seq, limit, PAGE_BYTES as u32),
        };
        if let Some(messages) = at_hand {
            self.answer(
                reply_to.connection,
                reply_to.number,
                answer::Kind::Page(Page { messages, end: Some(end) }),
            );
            return Ok(());
        }
        let job = storage::Read {
            may_end_early: read.may_end_early,
            ..self.plan_read(slot, &record, first.seq, limit, since)
        };
        if self.sheds_read(reply_to, &job) {
            return Err(too_late());
        }
        let reading =
            Reading::Messages { reply_to, topic: job.topic, name: job.name.clone(), first, end, gone_since };
        self.start_read(reply_to.connection, ReadKind::Page, reading, job);
        Ok(())
    }

    pub(super) fn plan_read(
        &self,
        slot: SlotId,
        record: &Record,
        first: u64,
        limit: u32,
        since: LogTime,
    ) -> storage::Read {
        let key = self.state.table.get(slot).0;
        let last = if since == 0 { record.last.min(first + u64::from(limit) - 1) } else { record.last };
        storage::Read {
            space: self.state.space,
            topic: key.topic,
            name: Bytes::copy_from_slice(key.name),
            first: record.position(first),
            last,
            since,
            limit,
            budget: PAGE_BYTES as u32,
            known: self.state.known_locations(record, first, last),
            so_far: Vec::new(),
            may_end_early: false,
        }
    }

    /// Takes a read's result. If messages that are held were not there, the replica is damaged, and
    /// this gives what is needed to say so to a client that has no other replica to go to.
    pub fn read_done(&mut self, job: JobId, result: Result<Vec<wire::Message>, Missing>) -> Option<Stranded> {
        let Some(reading) = self.leader.reads.remove(job) else {
            self.restamp_read(job, result);
            return None;
        };
        match reading {
            Reading::Backlog(id, first) => {
                self.backlog_read(job, id, first, result).then_some(Stranded::Hold(id))
            }
            Reading::Follow { id, first, .. } => self.follow_read(id, first, result).map(Stranded::Read),
            Reading::Messages { reply_to, topic, name, first, end, gone_since } => {
                let kind = match result {
                    // The oldest held message is late enough, so one that has gone may have been too.
                    Ok(messages)
                        if gone_since
                            && messages.first().is_some_and(|message| message.position == Some(first)) =>
                    {
                        answer::Kind::Refused(not_held(first, end))
                    }
                    Ok(messages) => answer::Kind::Page(Page { messages, end: Some(end) }),
                    Err(missing) => {
                        let slot = self.state.table.peek(Key { topic, name: &name });
                        if missing != Missing::Gone
                            || slot.is_some_and(|slot| self.state.record(slot).retains(first))
                        {
                            return Some(Stranded::Read(reply_to));
                        }
                        answer::Kind::Refused(Code::NotHeld.into())
                    }
                };
                self.answer(reply_to.connection, reply_to.number, kind);
                None
            }
            Reading::Names { .. } => unreachable!("a listing has its own kind of result"),
        }
    }

    /// Tells a client that what it needs is damaged, and that there is no other copy.
    pub fn give_up(&mut self, stranded: Stranded) {
        match stranded {
            Stranded::Hold(id) => {
                let slot = self.leader.holds[id].slot;
                self.end_hold(id, Some(Code::Damaged));
                self.reconsider(slot, &self.state.record(slot));
            }
            Stranded::Read(reply_to) => self.refuse(reply_to.connection, reply_to.number, Code::Damaged),
        }
    }

    /// Tells a call that the message which it needs may still be repaired. A hold just reads again.
    pub fn await_repair(&mut self, stranded: Stranded) {
        match stranded {
            Stranded::Hold(id) => self.rewake(id),
            Stranded::Read(reply_to) => {
                let why =
                    "a damaged message is waiting for a copy from another node; see `runnel cluster status`";
                self.refuse(reply_to.connection, reply_to.number, Error::new(Code::Unavailable, why));
            }
        }
    }

    fn list(&mut self, reply_to: ReplyTo, topic: TopicId, unread_by: Option<GroupId>, list: wire::List) {
        let wire::List { prefix, after, limit, .. } = list.clone();
        let listed = unread_by.filter(|&group| self.state.summary.lists_unread(topic, group));
        let mut unsaved = Records::default();
        for (key, record) in self.state.table.unsaved(listed.is_some()) {
            if key.topic == topic && key.name > &after[..] && key.name.starts_with(&prefix) {
                unsaved.push(key, record);
            }
        }
        let id = self.expect(
            reply_to.connection,
            ReadKind::Page,
            Reading::Names {
                reply_to,
                topic,
                unread_by,
                list: Box::new(list),
                unsaved,
                began: self.began(topic),
            },
            false,
        );
        self.cx.local.jobs.push(Job::List(
            id,
            storage::List {
                space: self.state.space,
                topic,
                prefix,
                after,
                limit,
                unread_by: listed,
                so_far: Records::default(),
            },
        ));
    }

    pub fn list_done(&mut self, job: JobId, stored: &Records) {
        let Some(Reading::Names { reply_to, topic, unread_by, list, unsaved, began }) =
            self.leader.reads.remove(job)
        else {
            self.recount_page(job, stored);
            self.restamp_page(job, stored);
            self.unread_page(job, stored);
            return self.pool_page(job, stored);
        };
        let all: BTreeMap<&[u8], &[u8]> =
            stored.iter().chain(unsaved.iter()).map(|(key, record)| (key.name, record)).collect();
        let (mut listing, mut bytes, limit) = (Listing::default(), 0, list.limit as usize);
        // The first `limit` of them can't pass the end of what the index gave, unless that was all.
        for (count, (&name, &record)) in (1..=limit).zip(&all) {
            let (key, table) = (Key { topic, name }, &self.state.table);
            let slot = table.peek(key);
            let copy = slot.map_or(record, |slot| table.get(slot).1);
            let mut record = self.state.summary.record(topic, copy);
            // Since a checkpoint the table may have dropped a newer record than this copy, which only seems to have expired.
            let may_be_stale = slot.is_none() && began.saved_index != self.state.saved_index();
            if may_be_stale && record.as_ref().is_ok_and(|record| !record.is_in_use()) {
                if began.eras != self.began(topic).eras {
                    // The connection may have closed while the disk was listing.
                    if self.cx.local.clients.all.contains_key(&reply_to.connection) {
                        self.list(reply_to, topic, unread_by, *list);
                    }
                    return;
                }
                record = self.state.summary.record_at(topic, copy, began.time);
            }
            let record = record.ok().filter(|record| {
                record.is_in_use()
                    && unread_by.is_none_or(|wanted| record.unread_groups().any(|group| group == wanted))
            });
            let channel =
                record.and_then(|record| self.describe_channel(reply_to.connection, key, &record, slot));
            bytes += channel.as_ref().map_or(0, Message::encoded_len);
            listing.channels.extend(channel);
            if count == limit || bytes >= PAGE_BYTES {
                listing.next = Bytes::copy_from_slice(name);
                break;
            }
        }
        self.answer(reply_to.connection, reply_to.number, answer::Kind::Listing(listing));
    }
}

/// A client whose messages are damaged.
#[derive(Clone, Copy, Debug)]
pub enum Stranded {
    Hold(HoldId),
    Read(ReplyTo),
}

pub(super) fn not_held(oldest: Position, end: Position) -> Error {
    let held = if oldest > end {
        "no message is".to_owned()
    } else {
        format!("the oldest message that is held is {oldest}")
    };
    Error::new(Code::NotHeld, format!("the start is no longer held; {held}"))
}
