//! A leader's part in its node's count of what each subject has stored. It reads every record, and writes nothing.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{Map, TopicId};
use runnel_model::storage::{JobId, Records};
use runnel_model::time::Instant;

use super::discounts::Discounts;
use super::sweep::Sweep;
use crate::context::Stock;
use crate::leader::admission::intake::{LOCATION_BYTES, new_record_bytes};
use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;

/// A node reads 20,000 records a second at most.
const TIME_PER_RECORD: Duration = Duration::from_micros(50);

#[derive(Default)]
pub struct StoredCount {
    /// Those that have yet to be swept.
    topics: Vec<TopicId>,
    sweep: Option<Sweep>,
    /// The hashes of the keys whose records were counted at the start, because the index did not have them yet.
    unsaved: Map<u64, ()>,
    next_page_at: Instant,
}

impl StoredCount {
    pub fn is_under_way(&self) -> bool {
        self.sweep.is_some()
    }

    pub fn begin(&mut self, cx: &mut LeaderContext) {
        self.topics = cx.state.summary.topics.iter().map(|eras| TopicId(eras.topic().id)).collect();
        self.unsaved.clear();
        self.next_topic(cx);
        self.next_page_at = Instant::ZERO;
    }

    fn next_topic(&mut self, cx: &LeaderContext) {
        self.sweep = self.topics.pop().map(|topic| Sweep::of_saved(topic, cx.state));
        if self.sweep.is_none() {
            self.unsaved = Map::default();
        }
    }

    pub fn tick(&mut self, discounts: &mut Discounts, cx: &mut LeaderContext) {
        // This is left to the first tick because a count begins in a control step, for which all workers wait.
        if self.next_page_at == Instant::ZERO {
            self.next_page_at = cx.now;
            let unsaved = cx.state.table.unsaved(false).filter(|(key, _)| cx.state.summary.owns(*key));
            count(unsaved.inspect(|(key, _)| _ = self.unsaved.insert(hash(*key), ())), discounts, cx);
            cx.timers.arm(Timer::Discounts);
        }
        if let Some(sweep) = self.sweep.as_mut().filter(|_| cx.now >= self.next_page_at) {
            sweep.ask(usize::MAX, cx);
        }
    }

    /// Takes a page of a sweep, if it is for this.
    pub fn take_page(
        &mut self,
        job: JobId,
        page: &Records,
        discounts: &mut Discounts,
        cx: &mut LeaderContext,
    ) {
        let Some(sweep) = self.sweep.as_mut().filter(|sweep| sweep.awaits(job)) else { return };
        let (records, _) = sweep.take(page, cx);
        count(records.iter().filter(|(key, _)| !self.unsaved.contains_key(&hash(*key))), discounts, cx);
        cx.timers.arm(Timer::Discounts);
        if sweep.is_over() {
            self.next_topic(cx);
        }
        if !self.is_under_way() {
            discounts.end_count();
        }
        self.next_page_at = cx.now + TIME_PER_RECORD * (page.len() * cx.view.leaders) as u32;
        self.tick(discounts, cx);
    }
}

fn hash(key: Key) -> u64 {
    FixedState::default().hash_one(key)
}

fn count<'a>(
    records: impl Iterator<Item = (Key<'a>, impl AsRef<[u8]>)>,
    discounts: &mut Discounts,
    cx: &LeaderContext,
) {
    let (summary, mut record, mut found) = (&cx.state.summary, Record::default(), Map::default());
    // The node's description began the count, and the log may not have a new quota yet.
    let limited =
        Vec::from_iter(cx.view.cluster.topics.iter().filter(|it| it.quota_stored_bytes != 0).map(|it| it.id));
    for (key, encoded) in records {
        let Some(topic) = summary.eras(key.topic).map(|eras| eras.topic()) else { continue };
        if summary.read_record(key.topic, encoded.as_ref(), &mut record).is_err() {
            continue;
        }
        if record.is_trimmed(topic.history) {
            discounts.note_counted(key);
        }
        let messages = record.last + 1 - record.first_local();
        let for_record = new_record_bytes(key.name, topic).max(encoded.as_ref().len() as u64);
        let bytes = for_record + record.local_bytes() + messages * LOCATION_BYTES;
        let limited_topic = limited.contains(&key.topic.0).then_some(key.topic);
        for (subject, part) in record.divide_among_writers(bytes) {
            *found.entry((subject, limited_topic, messages > 0)).or_insert(0) += part;
        }
    }
    let stored = &mut cx.quotas.subjects.ledger.lock().stored;
    for ((subject, topic, has_messages), bytes) in found {
        stored.add_counted(
            subject,
            topic,
            if has_messages { Stock::Messages } else { Stock::Records },
            bytes,
        );
    }
}
