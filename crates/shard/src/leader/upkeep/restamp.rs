//! Splitting a topic's stamps after its `history` has been changed.
//!
//! A stamp has only the newest time of messages that were sent within a quarter of the `history` of their day, so under
//! a shorter one its oldest messages would stay too long. So they would under a longer one, if the stamp lies across two
//! of the new periods and takes in the rest of the second. Only the messages themselves say when they were sent. So the
//! leader goes through the topic once, looks those times up, and puts them in the log for every replica.
//! The call that set the `history` is answered when every shard has done so.
//!
//! A pass always splits for the present `history`, and is not begun anew when that changes. Its end then answers the
//! calls that came before its start, and another pass follows for the others.
//!
//! A channel whose messages the bucket does not give is put off until the others are done. It is never given up, since even a
//! missing pack may be copied back. So is one whose split lies inside an extent with a single key, until that has been resealed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use runnel_cluster::peer::TopicsInForce;
use runnel_model::channel::{Extent, Key, Record};
use runnel_model::cold::{ColdExtent, SingleKeys};
use runnel_model::command::Command;
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::message::Stored;
use runnel_model::storage::{Job, JobId, Missing, Read, Records};
use runnel_model::summary::Summary;
use runnel_proto::{Position, ShardId, wire};

use super::sweep::Sweep;
use super::topics::report_topics;
use crate::context::{Load, Purpose};
use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;
use crate::leader::delivery::plan_read;
use crate::state::SlotId;
use crate::timer::Due;

/// A node looks at 20,000 records a second at most.
const PER_TICK: usize = 500;
/// So many records are loaded ahead of their turns.
const MAX_PINNED: usize = 32;
/// One job measures at most so many messages.
pub const MEASURED_AT_ONCE: u32 = 8_192;
/// A pass that has measured so many messages in its turn pauses, if another topic waits.
const MEASURED_PER_TURN: u64 = 4 * MEASURED_AT_ONCE as u64;

/// A topic whose stamps have yet to be split for its present `history`.
struct Unsplit {
    /// Every channel keeps to the `history` that the topic had in this version of the topics, or to a later one.
    split_version: u64,
    /// Its pass, while another topic has the turn.
    waiting: Option<Restamp>,
}

struct Restamp {
    topic: TopicId,
    /// The version of the topics when the pass began.
    version: u64,
    /// The number of the era that called for it.
    era: u32,
    sweep: Sweep,
    /// The channels that may have a stamp to split.
    names: Vec<Box<[u8]>>,
    /// Those that are to be tried again, once the sweep is over.
    put_off: Vec<Box<[u8]>>,
    /// Whether it has put one off since it got the turn. Other topics then go first.
    has_put_off: bool,
    /// Whether the search's read begins in the bucket.
    is_search_cold: bool,
    /// The next channels. The first is being worked on, and is done up to the time `from`.
    pinned: VecDeque<SlotId>,
    from: LogTime,
    /// The message of the latest split, which the record may not show yet.
    split_at: Option<Position>,
    /// The search that is with the disk.
    search: Option<(JobId, Search)>,
    /// Whether it has asked for a page since it got the turn.
    has_had_page: bool,
    /// The messages that it has measured since it got the turn.
    measured_in_turn: u64,
    /// The first channel's split, if its measuring goes on in the next turn.
    paused: Option<Split>,
    has_ended: bool,
}

impl Restamp {
    /// Whether it has finished a page and has more to go, so that another pass can take over.
    fn is_between_pages(&self) -> bool {
        self.has_had_page && self.names.is_empty() && self.pinned.is_empty() && self.sweep.can_ask()
    }

    /// Whether it has paused a split or put a channel off, and has not had a new turn since.
    fn is_paused(&self) -> bool {
        self.paused.is_some() && self.measured_in_turn > 0 || self.has_put_off
    }

    fn begin_search(&mut self, search: Search, read: Read, cx: &mut LeaderContext) {
        let job = cx.local.jobs.expect(cx.shard, Purpose::Sweep);
        (self.search, self.is_search_cold) = (Some((job, search)), !read.cold.is_empty());
        cx.local.jobs.push(Job::Read(job, read));
    }

    fn end_channel(&mut self, cx: &mut LeaderContext) {
        self.from = 0;
        cx.state.table.unpin(self.pinned.pop_front().expect("it is being worked on"));
    }

    fn put_channel_off(&mut self, cx: &mut LeaderContext) {
        self.put_off.push(cx.state.table.key(self.pinned[0]).name.into());
        // The split that was being measured has not been logged.
        (self.has_put_off, self.split_at) = (true, None);
        self.end_channel(cx);
    }

    /// Whether another pass can take over. Only the pass that has the turn is given the results of jobs.
    fn can_yield(&self) -> bool {
        self.is_between_pages() || self.is_paused() && (self.sweep.can_ask() || self.sweep.is_over())
    }
}

/// The reads that one split takes.
enum Search {
    /// For the first message, from `first` on, that may have been sent at or after `boundary`. Its own time is at least
    /// `since`, which is earlier by the doubt that there was about the time.
    Boundary { boundary: LogTime, since: LogTime, first: Position },
    /// For the time of the message ahead of that one, which is known to be before `before`. The new stamp needs the
    /// exact time, because once it has aged, it decides whether a read since a time would miss anything.
    Time { message: Position, before: LogTime },
    /// For the size of the part that is split off. Any topic may get a limit that counts it.
    Size(Split),
}

/// A split that has yet to be logged.
struct Split {
    /// The last message of the earlier part, and the time by which it was sent.
    message: Position,
    sent_by: LogTime,
    /// The next message to measure, and the size of those before it.
    next: u64,
    measured: Extent,
}

impl Split {
    fn add(&mut self, extent: Extent) {
        self.next += extent.messages;
        self.measured.messages += extent.messages;
        self.measured.bytes += extent.bytes;
    }
}

/// What messages from the bucket took in the log.
fn stored_size(key: Key, messages: Vec<wire::Message>) -> Extent {
    let (count, mut stored) = (messages.len() as u64, Vec::new());
    for wire::Message { time, body, headers, .. } in messages {
        Stored::encode(&mut stored, key.topic, key.name, time, &wire::Send { body, headers });
    }
    Extent { messages: count, bytes: stored.len() as u64 }
}

fn next_split(record: &Record, summary: &Summary, topic: TopicId, from: LogTime) -> Option<(u64, LogTime)> {
    let eras = summary.eras(topic)?;
    record.next_split(eras, summary.time, from, summary.latest_for(eras.present().from))
}
#[derive(Default)]
pub struct Restamps {
    /// The pass that has the turn.
    restamp: Option<Restamp>,
    /// The topic that was last given the turn.
    last_restamped: Option<TopicId>,
    /// The topics whose stamps have yet to be split. A topic is here from the moment at which its shortening is applied.
    unsplit_topics: BTreeMap<TopicId, Unsplit>,
    /// The version of the topics when `unsplit_topics` was last brought up to date.
    noted_topics_version: u64,
}

impl Restamps {
    /// What the control group is told of a shard.
    pub fn topics_in_force(
        &self,
        ShardId(shard): ShardId,
        summary: &Summary,
        found: &SingleKeys,
    ) -> TopicsInForce {
        let unsplit = self.unsplit_topics.iter().map(|(topic, it)| (topic.0, it.split_version)).collect();
        TopicsInForce {
            shard,
            version: summary.topics_version,
            unsplit,
            has_single_keys: summary.may_have_single_keys() && *found != SingleKeys::NOWHERE,
            single_key_topics: match found {
                SingleKeys::Anywhere => Vec::new(),
                SingleKeys::OnlyIn(topics) => topics.iter().copied().collect(),
            },
        }
    }

    pub fn due(&self) -> Due {
        match self.restamp.is_some() || !self.unsplit_topics.is_empty() {
            true => Due::EveryTick,
            false => Due::lazy_if(self.last_restamped.is_some()),
        }
    }

    /// Brings up to date what the control group is told of the passes.
    pub fn note_unsplit_topics(&mut self, cx: &mut LeaderContext) {
        let summary = &cx.state.summary;
        let split_version = std::mem::replace(&mut self.noted_topics_version, summary.topics_version);
        let mut known = std::mem::take(&mut self.unsplit_topics);
        for eras in summary.topics.iter().filter(|eras| eras.periods_changed_in != 0) {
            let topic = TopicId(eras.topic().id);
            let unsplit = known.remove(&topic).unwrap_or(Unsplit { split_version, waiting: None });
            self.unsplit_topics.insert(topic, unsplit);
            cx.timers.arm(Timer::Restamp);
        }
    }

    /// Call when the end of a pass has been applied, and with it all of its splits.
    pub fn restamped(&mut self, topic: TopicId, era: u32, cx: &mut LeaderContext) {
        if let Some(pass) = self.restamp.take_if(|it| it.has_ended && (it.topic, it.era) == (topic, era))
            && let Some(unsplit) = self.unsplit_topics.get_mut(&topic)
        {
            unsplit.split_version = pass.version;
        }
        self.note_unsplit_topics(cx);
        report_topics(cx);
    }

    pub fn tick(&mut self, cx: &mut LeaderContext) {
        self.choose_restamp(cx);
        let is_alone = self.unsplit_topics.len() == 1;
        if let Some(Restamp { sweep, names, has_had_page, .. }) = &mut self.restamp
            && names.is_empty()
            && sweep.can_ask()
            && (is_alone || !*has_had_page)
            && cx.view.load == Load::Normal
        {
            *has_had_page = true;
            sweep.ask(PER_TICK.div_ceil(cx.view.leaders.max(1)), cx);
        }
        self.continue_restamp(cx);
    }

    /// Goes on with the present pass or another. Topics take turns by the page, or sooner if there is much to measure,
    /// so a small one waits for no large one.
    fn choose_restamp(&mut self, cx: &mut LeaderContext) {
        let Restamps { restamp, unsplit_topics, last_restamped, .. } = self;
        if let Some(present) = restamp
            && let Some(unsplit) = unsplit_topics.get_mut(&present.topic)
        {
            if !present.can_yield() {
                return;
            }
            (present.has_had_page, present.has_put_off) = (false, false);
            present.measured_in_turn = 0;
            // A waiting pass pins nothing. Names are taken from the back, so the first channel will be the first again.
            for slot in present.pinned.drain(..).rev() {
                present.names.push(cx.state.table.key(slot).name.into());
                cx.state.table.unpin(slot);
            }
            unsplit.waiting = restamp.take();
        }
        let next = unsplit_topics.keys().copied().min_by_key(|&topic| Some(topic) <= *last_restamped);
        let waiting = next.and_then(|topic| unsplit_topics.get_mut(&topic)?.waiting.take());
        *last_restamped = next;
        self.drop_restamp(cx);
        self.restamp = waiting.or_else(|| begin_restamp(next?, cx));
    }

    pub fn drop_restamp(&mut self, cx: &mut LeaderContext) {
        for slot in self.restamp.take().into_iter().flat_map(|restamp| restamp.pinned) {
            cx.state.table.unpin(slot);
        }
    }

    /// Takes a page of a sweep, if it is for this.
    pub fn take_page(&mut self, job: JobId, page: &Records, cx: &mut LeaderContext) {
        if let Some(restamp) = self.restamp.as_mut().filter(|it| it.sweep.awaits(job)) {
            let (page, _) = restamp.sweep.take(page, cx);
            let names = names_to_restamp(&page, cx);
            self.restamp.as_mut().expect("it took the page").names.extend(names);
            self.continue_restamp(cx);
        }
    }

    /// Begins the next search, or logs that the pass is over. A shard has one search at a time.
    fn continue_restamp(&mut self, cx: &mut LeaderContext) {
        if cx.view.load != Load::Normal || !cx.has_room_for_upkeep() {
            return;
        }
        while let Some(restamp) = self.restamp.as_mut().filter(|it| it.search.is_none() && !it.is_paused()) {
            let topic = restamp.topic;
            if restamp.sweep.is_over() && restamp.names.is_empty() && restamp.pinned.is_empty() {
                restamp.names = std::mem::take(&mut restamp.put_off);
            }
            while restamp.pinned.len() < MAX_PINNED
                && let Some(name) = restamp.names.pop()
            {
                restamp.pinned.push_back(cx.state.table.pin(Key { topic, name: &name }));
            }
            let Some(&slot) = restamp.pinned.front() else {
                if restamp.sweep.is_over() && !std::mem::replace(&mut restamp.has_ended, true) {
                    cx.proposals.push(Command::Restamped(topic, restamp.era), cx.now);
                }
                return;
            };
            if !cx.state.table.is_loaded(slot) {
                return;
            }
            if let Some(split) = restamp.paused.take() {
                self.measure_or_log(slot, split, cx);
                continue;
            }
            let (record, summary) = (cx.state.record(slot), &cx.state.summary);
            let Some((first, boundary)) = next_split(&record, summary, topic, restamp.from) else {
                restamp.end_channel(cx);
                continue;
            };
            let since = summary.earliest_for(boundary);
            let search = Search::Boundary { boundary, since, first: record.position(first) };
            restamp.begin_search(search, plan_read(slot, &record, first, 1, since, cx), cx);
        }
    }

    /// Takes the result of a read, if it is for this.
    pub fn read_done(
        &mut self,
        job: JobId,
        result: Result<Vec<wire::Message>, Missing>,
        cx: &mut LeaderContext,
    ) {
        let Some(restamp) = &mut self.restamp else { return };
        let Some((_, search)) = restamp.search.take_if(|(awaited, _)| *awaited == job) else { return };
        let slot = restamp.pinned[0];
        let (record, summary) = (cx.state.record(slot), &cx.state.summary);
        let found =
            result.as_deref().map(|messages| messages.first().and_then(|it| Some((it.position?, it.time))));
        match (search, found) {
            (Search::Boundary { boundary, since, .. }, Ok(Some((found, sent_at)))) => {
                restamp.from = summary.latest_for(sent_at).max(boundary) + 1;
                let message = Position::new(found.life, found.seq - 1);
                if record.stamp_to_split(message, 0).is_some() {
                    let read = plan_read(slot, &record, message.seq, 1, 0, cx);
                    restamp.begin_search(Search::Time { message, before: since }, read, cx);
                }
            }
            // Messages have left the history during the search, so it is made again.
            (Search::Boundary { first, .. }, Err(Missing::Gone)) if !record.retains(first) => {}
            (_, Err(&why)) if why == Missing::Bucket || why == Missing::Lost && restamp.is_search_cold => {
                restamp.put_channel_off(cx)
            }
            (Search::Time { message, .. }, _) if record.would_cut_single_key(message) => {
                restamp.put_channel_off(cx)
            }
            // No message is that late, or the channel is damaged. Its stamps then stay as they are.
            (Search::Boundary { .. }, _) => restamp.from = LogTime::MAX,
            (Search::Time { message, before }, found) => {
                let sent_at = found.ok().flatten().map_or(before.saturating_sub(1), |(_, sent_at)| sent_at);
                let sent_by = summary.latest_for(sent_at);
                if let Some(at) = record.stamp_to_split(message, sent_by) {
                    // A pass may meet a channel twice, and the second time under another `history`.
                    let is_earlier = |it: &Position| it.life == message.life && it.seq < message.seq;
                    let earlier = restamp.split_at.replace(message).filter(is_earlier);
                    let next = record.first_in_stamp(at).max(earlier.map_or(0, |it| it.seq + 1));
                    self.measure_or_log(
                        slot,
                        Split { message, sent_by, next, measured: Extent::default() },
                        cx,
                    );
                }
            }
            (Search::Size(split), _) => {
                let size = stored_size(cx.state.table.key(slot), result.unwrap_or_default());
                return self.add_to_split(split, size, cx);
            }
        }
        self.continue_restamp(cx);
    }

    /// Takes the size of the next messages of a split's earlier part.
    pub fn measured(&mut self, job: JobId, extent: Extent, cx: &mut LeaderContext) {
        let Some(restamp) = &mut self.restamp else { return };
        let Some((_, Search::Size(split))) = restamp.search.take_if(|(awaited, _)| *awaited == job) else {
            return;
        };
        self.add_to_split(split, extent, cx);
    }

    fn add_to_split(&mut self, mut split: Split, extent: Extent, cx: &mut LeaderContext) {
        let restamp = self.restamp.as_mut().expect("the split is its own");
        if extent.messages == 0 && cx.state.record(restamp.pinned[0]).extent_of(split.next).is_none() {
            // The messages have gone meanwhile, or the index is damaged. Any bytes stay with the later part.
            (split.next, split.measured) = (split.message.seq + 1, Extent::default());
        }
        split.add(extent);
        restamp.measured_in_turn += extent.messages;
        if restamp.measured_in_turn >= MEASURED_PER_TURN && self.unsplit_topics.len() > 1 {
            restamp.paused = Some(split);
            return;
        }
        let slot = restamp.pinned[0];
        self.measure_or_log(slot, split, cx);
        self.continue_restamp(cx);
    }

    /// Measures the next messages of a split's earlier part, or logs the split if none is left.
    fn measure_or_log(&mut self, slot: SlotId, split: Split, cx: &mut LeaderContext) {
        let (record, Split { message, sent_by, next, measured }) = (cx.state.record(slot), &split);
        if record.stamp_to_split(*message, *sent_by).is_none() {
            return;
        }
        if *next > message.seq {
            cx.charge_upkeep(cx.upkeep_bytes(cx.state.table.key(slot)));
            let command = Command::Restamp(cx.state.table.key(slot), *message, *sent_by, *measured);
            cx.proposals.push(command, cx.now);
            return;
        }
        let (next, last) = (*next, message.seq);
        let limit = (last + 1 - next).min(MEASURED_AT_ONCE.into()) as u32;
        let restamp = self.restamp.as_mut().expect("the split is its own");
        let is_inside = |extent: &ColdExtent| extent.first >= next && extent.last() <= last;
        match record.extent_of(next) {
            Some(extent) if is_inside(&extent) => {
                let mut split = split;
                for extent in record.cold_extents().filter(is_inside) {
                    split.add(Extent { messages: extent.count.into(), bytes: extent.stored_bytes.into() });
                }
                self.measure_or_log(slot, split, cx);
            }
            Some(extent) => {
                let limit = limit.min((extent.last() + 1 - next) as u32);
                restamp.begin_search(Search::Size(split), plan_read(slot, &record, next, limit, 0, cx), cx);
            }
            None => {
                let job = cx.local.jobs.expect(cx.shard, Purpose::Sweep);
                let read = plan_read(slot, &record, next, limit, 0, cx);
                cx.local.jobs.push(Job::Measure(job, read, cx.state.summary.has_nameless));
                restamp.search = Some((job, Search::Size(split)));
            }
        }
    }
}

fn begin_restamp(topic: TopicId, cx: &LeaderContext) -> Option<Restamp> {
    let era = cx.state.summary.eras(topic)?.periods_changed_in;
    let sweep = Sweep::begin(topic, Bytes::new(), None, cx.state);
    Some(Restamp {
        topic,
        version: cx.state.summary.topics_version,
        era,
        sweep,
        names: Vec::new(),
        put_off: Vec::new(),
        has_put_off: false,
        is_search_cold: false,
        pinned: VecDeque::new(),
        from: 0,
        split_at: None,
        search: None,
        has_had_page: false,
        measured_in_turn: 0,
        paused: None,
        has_ended: false,
    })
}

fn names_to_restamp(records: &Records, cx: &LeaderContext) -> Vec<Box<[u8]>> {
    let (summary, table) = (&cx.state.summary, &cx.state.table);
    let may_split = |&(key, stored): &(Key, &[u8])| {
        let record =
            summary.record(key.topic, &table.peek(key).map_or(stored.into(), |slot| table.encoded(slot)));
        record.is_ok_and(|record| next_split(&record, summary, key.topic, 0).is_some())
    };
    records.iter().filter(may_split).map(|(key, _)| key.name.into()).collect()
}
