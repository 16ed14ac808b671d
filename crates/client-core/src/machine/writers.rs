//! Writers, which stream messages to one channel and have one outcome for all of them.
//!
//! Each message is an ordinary pipelined send, whose ending goes to its writer in place of the driver. After any
//! failure a writer sends nothing more, so what is stored is always the start of what was written. The application
//! hears of the failure once all the writer's sends have ended, since only then is it known which was the first.

use std::collections::hash_map::Entry;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use runnel_proto::wire::Header;
use runnel_proto::{Code, Error, Position, limits};

use super::Machine;
use crate::agenda::{CallId, Ending, Output, WriterId};
use crate::channel::Channel;
use crate::connection::{Haste, LINGER};
use crate::operation::Operation;
use crate::outcome::{Failure, Reply};
use crate::pipelines::{ChannelKey, Place, Sender, Slot};
use crate::time::Instant;

/// A writer with this many unanswered sends, or this many bytes in them, has no room.
const MAX_UNANSWERED: usize = 1_024;
const MAX_UNANSWERED_BYTES: usize = 4 << 20;

/// A longer flush interval counts as this.
const MAX_FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// When a new call is to leave.
pub(super) enum Departure {
    /// With anything else that leaves on its connection.
    Enlisted(Haste),
    /// At this time, unless a later call to the same shard leaves sooner.
    Gathered(Instant),
}

/// What an application waits for in [`Machine::await_writer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Until {
    /// The writer has room for another message. The reply is [`Reply::Done`].
    Room,
    /// All that has been written so far is stored. The reply is [`Reply::Sent`], with the last position.
    Stored,
}

/// Nothing iterates over the table.
#[derive(Debug, Default)]
pub(super) struct Writers {
    by_id: HashMap<WriterId, Writer>,
    /// The writers that may have waits to end, once the pipelines are in order again.
    unsettled: Vec<WriterId>,
    /// When the latest of the writers' messages was to leave.
    departure: Option<Instant>,
    /// All flush intervals count from this, so that the writers with the same one share their packets.
    origin: Option<Instant>,
}

impl Writers {
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    /// Whether any writer has been given a flush interval.
    pub fn has_intervals(&self) -> bool {
        self.origin.is_some()
    }

    /// With a flush interval, a writer's first message leaves at once, and so does the first after a pause of that length.
    /// The others wait for the interval's end, but not beyond `latest`.
    pub fn departure(&mut self, id: WriterId, now: Instant, latest: Instant) -> Departure {
        let gathering =
            self.origin.and_then(|origin| Some((origin, self.by_id.get_mut(&id)?.gathering.as_mut()?)));
        let Some((origin, Gathering { interval, written_at })) = gathering else {
            return Departure::Enlisted(self.haste(now));
        };
        if written_at.replace(now).is_none_or(|last| now >= last + *interval) {
            return Departure::Enlisted(Haste::Now);
        }
        let passed = now.saturating_duration_since(origin).as_nanos() % interval.as_nanos();
        Departure::Gathered(latest.min(now + (*interval - Duration::from_nanos(passed as u64))))
    }

    /// A message leaves at once if the writers have been quiet, and otherwise with the others of its 5 ms. A write,
    /// and the wake-ups for its answers and deliveries, cost as much as tens of messages.
    fn haste(&mut self, now: Instant) -> Haste {
        let next = self.departure.map_or(now, |last| if now < last { last } else { now.max(last + LINGER) });
        self.departure = Some(next);
        if next == now { Haste::Now } else { Haste::By(next) }
    }
}

#[derive(Debug)]
struct Gathering {
    interval: Duration,
    written_at: Option<Instant>,
}

#[derive(Debug)]
struct Writer {
    channel: Channel,
    gathering: Option<Gathering>,
    unanswered: usize,
    unanswered_bytes: usize,
    stored: u64,
    last: Position,
    /// The earliest send that has failed.
    failure: Option<Box<(CallId, Failure)>>,
    /// All that have.
    failed: Vec<CallId>,
    is_released: bool,
    /// Whether its sends' endings go to the driver as well.
    reports_sends: bool,
    room_waits: Vec<CallId>,
    flushes: Vec<Flush>,
}

/// A wait for the sends that were made before it.
#[derive(Debug)]
struct Flush {
    id: CallId,
    unanswered: usize,
    last: Position,
}

/// These methods panic if given a writer that has been released.
impl Machine {
    /// Makes a writer. Its id is from the series of calls, and the channel's name is checked with each message.
    pub fn open_writer(&mut self, channel: Channel) -> WriterId {
        let id = WriterId(self.new_call_id().0);
        let writer = Writer {
            channel,
            gathering: None,
            unanswered: 0,
            unanswered_bytes: 0,
            stored: 0,
            last: Position::START,
            failure: None,
            failed: Vec::new(),
            is_released: false,
            reports_sends: false,
            room_waits: Vec::new(),
            flushes: Vec::new(),
        };
        self.writers.by_id.insert(id, writer);
        id
    }

    /// Has a writer's messages wait up to `interval`, and 1 s at most, to leave together. Its first does not wait.
    ///
    /// Readers then get several tokens in one push, which saves the nodes and a relay much of their cost for each. It is
    /// off because later tokens wait half the interval on average. Turn it on where CPU counts for more (journal 3841).
    pub fn set_flush_interval(&mut self, now: Instant, id: WriterId, interval: Duration) {
        self.writers.origin.get_or_insert(now);
        let interval = interval.min(MAX_FLUSH_INTERVAL);
        self.writer(id).gathering = (!interval.is_zero()).then_some(Gathering { interval, written_at: None });
    }

    /// Sends a message, unless the writer has failed. Follow one or a few of these with [`must_wait`](Self::must_wait).
    ///
    /// The client's bounds refuse it only if a wait for room is under way, which the application has then ignored.
    pub fn write(
        &mut self,
        now: Instant,
        deadline: Instant,
        id: WriterId,
        body: Bytes,
        headers: Vec<Header>,
    ) {
        let writer = self.writer(id);
        if writer.failure.is_some() {
            return;
        }
        let bytes = limits::message_bytes(&body, &headers);
        writer.unanswered += 1;
        writer.unanswered_bytes += bytes;
        let writing = Writing { writer: id, bytes, is_paced: writer.room_waits.is_empty() };
        let send = Operation::Send(writer.channel.clone(), body, headers);
        self.make_call(now, deadline, send, Some(writing), None);
        self.settle_writers();
    }

    /// Like [`write`](Self::write), but the message is also a call with an ending of its own, as are all of the writer's from now
    /// on. It is refused if the writer has failed.
    pub fn write_as_call(
        &mut self,
        now: Instant,
        deadline: Instant,
        id: WriterId,
        body: Bytes,
        headers: Vec<Header>,
    ) -> CallId {
        let call = CallId(self.last_call + 1);
        self.writer(id).reports_sends = true;
        if self.has_failed(id) {
            let caller = self.new_caller(deadline);
            self.refuse(
                caller,
                false,
                Error::new(Code::EarlierSendRefused, "an earlier message of the writer has failed"),
            );
        } else {
            self.write(now, deadline, id, body, headers);
        }
        call
    }

    /// Fails a writer with a message that the driver has refused itself.
    pub fn refuse_write(&mut self, id: WriterId, error: Error) {
        let (send, writer) = (self.new_call_id(), self.writer(id));
        if writer.failure.is_none() {
            let key = ChannelKey::new(&writer.channel.topic, &writer.channel.name);
            writer.note_failure(send, Failure::Refused(error.clone()));
            self.pipelines.block(&key, send, Sender::Anyone(id.0), &error);
        }
    }

    /// Whether the application must wait for [`Until::Room`] before it writes more. That is also how it hears of a failure.
    pub fn must_wait(&self, id: WriterId) -> bool {
        !self.has_room_for(&self.writers.by_id[&id])
    }

    /// Makes a call that waits for a writer, and fails as the writer's first failed send did. It never leaves the client,
    /// and ends by the deadlines of the writer's sends. Report its ending as a send's.
    pub fn await_writer(&mut self, id: WriterId, until: Until) -> CallId {
        let (call, writer) = (self.new_call_id(), self.writer(id));
        match until {
            Until::Room => writer.room_waits.push(call),
            Until::Stored => {
                writer.flushes.push(Flush { id: call, unanswered: writer.unanswered, last: writer.last })
            }
        }
        let writer = &self.writers.by_id[&id];
        if let Some(Place::Numbered(shard, _)) = self.pipelines.last_place(&writer.channel) {
            self.enlist(shard, Haste::Now);
        }
        self.settle_writer(id);
        call
    }

    /// Whether some of the writers' messages are waiting to leave together.
    pub fn is_gathering_writes(&self, now: Instant) -> bool {
        self.writers.departure.is_some_and(|departure| now < departure)
    }

    /// How many of a writer's first messages are known to be stored.
    pub fn stored(&self, id: WriterId) -> u64 {
        self.writers.by_id[&id].stored
    }

    /// Whether a writer drops what it is given.
    pub fn has_failed(&self, id: WriterId) -> bool {
        self.writers.by_id[&id].failure.is_some()
    }

    /// The application has let go of a writer. Its sends and waits go on.
    pub fn release_writer(&mut self, id: WriterId) {
        self.writer(id).is_released = true;
        self.settle_writer(id);
    }

    /// Fails the writers that have stored something in channels whose shard has forgotten the client. A restore or a salvage
    /// does that, and may have undone their messages, so that the next would be stored behind a hole.
    pub(super) fn fail_writers(&mut self, is_forgotten: impl Fn(&Machine, &Channel) -> bool) {
        let in_doubt = |writer: &Writer| writer.stored > 0 && is_forgotten(self, &writer.channel);
        let mut ids = Vec::from_iter(self.writers.by_id.iter().filter(|it| in_doubt(it.1)).map(|it| *it.0));
        ids.sort();
        let why = "the shard has forgotten this client, perhaps in a restore or a salvage that has undone \
                   some of the writer's messages; read the channel";
        let error = Error::new(Code::SessionForgotten, why);
        for id in ids {
            let Some(writer) = self.writers.by_id.get_mut(&id) else { continue };
            // This comes before all of its sends.
            writer.note_failure(CallId(id.0), Failure::Unknown(error.clone()));
            let key = ChannelKey::new(&writer.channel.topic, &writer.channel.name);
            let is_own = |slot: &&Slot| slot.sender == Sender::Anyone(id.0);
            while let Some(&slot) = self.pipelines.sends(&key).and_then(|sends| sends.iter().find(is_own)) {
                let send = self.take_send(slot);
                self.give_up(&send, error.clone());
            }
        }
    }

    /// One of a writer's sends has ended. Follow this with [`settle_writers`](Self::settle_writers).
    pub(super) fn end_write(&mut self, id: WriterId, send: CallId, bytes: usize, ending: Ending) {
        let writer = self.writer(id);
        writer.unanswered -= 1;
        writer.unanswered_bytes -= bytes;
        let mut position = Position::START;
        match &ending {
            Ending::Done(Ok(Reply::Sent(sent))) => (position, writer.stored) = (*sent, writer.stored + 1),
            Ending::Done(Err(failure)) => writer.note_failure(send, failure.clone()),
            _ => writer.note_failure(send, Failure::unfitting_answer()),
        }
        writer.last = writer.last.max(position);
        for flush in writer.flushes.iter_mut().filter(|flush| send < flush.id) {
            flush.unanswered -= 1;
            flush.last = flush.last.max(position);
        }
        let reports_sends = writer.reports_sends;
        if writer.is_released || !writer.room_waits.is_empty() || !writer.flushes.is_empty() {
            self.writers.unsettled.push(id);
        }
        if reports_sends || self.config.reports_writes {
            self.agenda.emit(Output::Ended(send, ending));
        }
    }

    #[inline]
    pub(super) fn settle_writers(&mut self) {
        while let Some(id) = self.writers.unsettled.pop() {
            self.settle_writer(id);
        }
    }

    /// Ends the waits that are over, and forgets a released writer that has no more sends.
    fn settle_writer(&mut self, id: WriterId) {
        let has_room = self.writers.by_id.get(&id).is_some_and(|writer| self.has_room_for(writer));
        let Entry::Occupied(mut entry) = self.writers.by_id.entry(id) else { return };
        let writer = entry.get_mut();
        let is_idle = writer.unanswered == 0;
        let rooms = if has_room || is_idle { std::mem::take(&mut writer.room_waits) } else { Vec::new() };
        let flushes = writer.flushes.extract_if(.., |flush| flush.unanswered == 0);
        let rooms = rooms.into_iter().map(|wait| (wait, Reply::Done));
        for (wait, reply) in rooms.chain(flushes.map(|flush| (flush.id, Reply::Sent(flush.last)))) {
            let outcome = match writer.failure.as_deref().filter(|(send, _)| *send < wait) {
                None => Ok(reply),
                Some((send, failure)) => {
                    self.pipelines.report_through(*send, &writer.failed, wait);
                    Err(failure.clone())
                }
            };
            self.agenda.emit(Output::Ended(wait, Ending::Done(outcome)));
        }
        if is_idle && writer.is_released {
            for send in entry.remove().failed {
                self.handle_discarded(send);
            }
        }
    }

    /// An idle writer has room however full the client is. So only its own answers can give it room, and no timer is needed.
    fn has_room_for(&self, writer: &Writer) -> bool {
        let is_within_bounds = || {
            writer.unanswered < MAX_UNANSWERED
                && writer.unanswered_bytes < MAX_UNANSWERED_BYTES
                && self.has_spare_capacity()
                && !matches!(self.pipelines.last_place(&writer.channel), Some(Place::Throttled(_)))
        };
        writer.failure.is_none() && (writer.unanswered == 0 || is_within_bounds())
    }

    fn writer(&mut self, id: WriterId) -> &mut Writer {
        self.writers.by_id.get_mut(&id).expect("a writer lasts until it is released and idle")
    }
}

/// What a writer's send has that others lack.
#[derive(Clone, Copy)]
pub(super) struct Writing {
    pub writer: WriterId,
    pub bytes: usize,
    /// Whether the application waits when it is told to.
    pub is_paced: bool,
}

impl Writer {
    #[cold]
    fn note_failure(&mut self, send: CallId, failure: Failure) {
        self.failed.push(send);
        if self.failure.as_ref().is_none_or(|first| send < first.0) {
            self.failure = Some(Box::new((send, failure)));
        }
    }
}
