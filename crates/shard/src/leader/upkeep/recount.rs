//! Writing a topic's records again after its `idle`, `history` or groups have changed.
//!
//! New settings take effect without that. But the stats, and the index's list of what each group has to
//! read, follow only records that are written. So the leader goes through the topic once, at its leisure.
//! That can make the index many times larger, so it waits while the disks are nearly full or checkpoints are behind. Until it ends, a new
//! group's listings and pools go through all of the topic's records.
//!
//! Afterwards no living channel is in an era from before the recount, so a topic that has many can forget those.
//! If changes outrun the recounts all the same, the control group refuses those that would leave more eras.

use runnel_model::channel::{Eras, Key};
use runnel_model::command::{Command, EVERY_GROUP};
use runnel_model::ids::TopicId;
use runnel_model::storage::{JobId, Records, unread_key_bytes};
use runnel_model::summary::Summary;
use runnel_proto::Token;
use runnel_proto::limits::MAX_NAME_BYTES;

use super::sweep::Sweep;
use crate::context::Load;
use crate::leader::context::LeaderContext;
use crate::timer::Due;

/// A node looks at 20,000 records a second at most.
const PER_TICK: usize = 500;
/// A recount waits while its shard has more lookups than this, so that its own hold up no message for long.
const MAX_LOOKUPS: usize = 256;
/// Taking a record through so many eras of its topic's settings costs about as much as writing it again.
const ERAS_PER_RECORD: usize = 16;
/// With more eras than this in some shard, a topic takes no change that would leave another until its recount has ended.
const MAX_ERAS: usize = 128;
/// A topic takes a tick or two however small it is, so up to this many whose limits are at risk are counted at once.
const MAX_URGENT: usize = 32;
/// Fewer are, if each would otherwise get fewer records than this in a tick.
const MIN_SHARE: usize = 8;

struct Recount {
    is_urgent: bool,
    topic: TopicId,
    /// Of the description that called for it.
    version: u64,
    /// The number of the era in which it began.
    era: u32,
    sweep: Sweep,
    /// The names whose records the index lacked when the sweep began. They come first.
    unsaved: Vec<Box<[u8]>>,
}

#[derive(Default)]
pub struct Recounts {
    /// At most one of these is not urgent.
    present: Vec<Recount>,
    /// The last topic that has had an ordinary turn, and the last that has had an urgent one.
    last_topics: [u32; 2],
    topics_with_excess_eras: Vec<u32>,
}

impl Recounts {
    /// The topics whose recounts have fallen so far behind their changes that they should get no more eras.
    pub fn topics_with_excess_eras(&self) -> &[u32] {
        &self.topics_with_excess_eras
    }

    pub fn due(&self, summary: &Summary) -> Due {
        if !self.present.is_empty() {
            return Due::EveryTick;
        }
        Due::lazy_if(summary.topics.iter().any(|eras| eras.stats.recount != 0))
    }

    pub fn tick(&mut self, cx: &mut LeaderContext) {
        // Only a recount ends the excess, so without one the next change must be let through to begin it.
        let topics = cx.state.summary.topics.iter();
        let excess = topics.filter(|eras| eras.count() > MAX_ERAS && eras.stats.recount != 0);
        self.topics_with_excess_eras = excess.map(|eras| eras.topic().id).collect();
        self.present.retain(|Recount { topic, version, sweep, .. }| {
            // To begin again with every change would never let the eras be forgotten.
            let must_end_first = !sweep.is_over() && has_many_eras(*topic, cx);
            cx.state.summary.eras(*topic).is_some_and(|eras| eras.stats.recount == *version || must_end_first)
        });
        self.begin_recounts(cx);
        let sharers = self.present.iter().filter(|it| !it.sweep.is_over()).count();
        for Recount { topic, sweep, unsaved, .. } in &mut self.present {
            let is_strained = cx.view.load != Load::Normal
                || cx.view.memory.is_unsaved_short
                || cx.state.table.unloaded() > MAX_LOOKUPS;
            if !sweep.is_over() && !is_strained && !cx.rate_limit.is_in_force() {
                let count = records_per_tick(*topic, cx).div_ceil(sharers);
                if unsaved.is_empty() {
                    sweep.ask(count, cx);
                }
                for name in unsaved.split_off(unsaved.len().saturating_sub(count)) {
                    rewrite(Key { topic: *topic, name: &name }, cx);
                }
            }
        }
    }

    fn begin_recounts(&mut self, cx: &LeaderContext) {
        let known = self.present.len();
        for is_urgent in [true, false] {
            for eras in self.next_topics(is_urgent, cx) {
                let (topic, version, era) = (TopicId(eras.topic().id), eras.stats.recount, eras.number());
                let sweep = Sweep::of_saved(topic, cx.state);
                self.present.push(Recount { is_urgent, topic, version, era, sweep, unsaved: Vec::new() });
                self.last_topics[usize::from(is_urgent)] = topic.0;
            }
        }
        if known == self.present.len() {
            return;
        }
        for (key, record) in cx.state.table.unsaved(false) {
            if let Some(recount) = self.present[known..].iter_mut().find(|it| it.topic == key.topic)
                && cx.state.summary.owns(key)
                && is_uncounted(key, &record, cx)
            {
                recount.unsaved.push(key.name.into());
            }
        }
    }

    /// The topics whose recounts can begin now. They take turns, so that one which keeps changing holds up no other.
    fn next_topics<'c>(&self, is_urgent: bool, cx: &'c LeaderContext) -> Vec<&'c Eras> {
        let (summary, last) = (&cx.state.summary, self.last_topics[usize::from(is_urgent)]);
        // A limit is passed unseen for as long as a topic that is in use is counted short, and a full one stays full.
        let is_at_risk = |eras: &Eras| {
            (eras.stats.channels(summary.time) != 0 || eras.stats.full != Default::default())
                && cx.view.cluster.topic_with_id(eras.topic().id).is_some_and(|it| it.has_total_limit())
        };
        let is_due = |eras: &&Eras| {
            eras.stats.recount != 0
                && (!is_urgent || is_at_risk(eras))
                && self.present.iter().all(|it| it.topic.0 != eras.topic().id)
        };
        let most = |eras: &Eras| match is_urgent {
            true => (records_per_tick(TopicId(eras.topic().id), cx) / MIN_SHARE).clamp(1, MAX_URGENT),
            false => 1,
        };
        let (earlier, later) =
            summary.topics.split_at(summary.topics.partition_point(|it| it.topic().id <= last));
        let running = self.present.iter().filter(|it| it.is_urgent == is_urgent).count();
        let due = later.iter().chain(earlier).filter(is_due).zip(running..);
        due.map_while(|(eras, ahead)| (ahead < most(eras)).then_some(eras)).collect()
    }

    /// Takes a page of a sweep, if it is for this.
    pub fn take_page(&mut self, job: JobId, page: &Records, cx: &mut LeaderContext) {
        if let Some(Recount { topic, version, era, sweep, .. }) =
            self.present.iter_mut().find(|it| it.sweep.awaits(job))
        {
            let (page, _) = sweep.take(page, cx);
            let end = sweep.is_over().then_some((*topic, *version, *era));
            for (key, record) in page.iter() {
                if is_uncounted(key, record, cx) {
                    rewrite(key, cx);
                }
            }
            if let Some((topic, version, era)) = end {
                cx.local.counters.recounts += 1;
                cx.proposals.push(Command::Swept(topic, version), cx.now);
                if has_many_eras(topic, cx) {
                    cx.proposals.push(Command::ForgetEras(topic, era), cx.now);
                }
            }
        }
    }
}

/// How many of a topic's records this leader may look at in a tick, if it counts no other topic.
fn records_per_tick(topic: TopicId, cx: &LeaderContext) -> usize {
    let most_per_record = unread_key_bytes(&[0; MAX_NAME_BYTES], cx.state.summary.group_count(topic).max(1));
    // Three nodes' leaders may each do this before they see the others' records, and a debt counts twice.
    let fitting = (cx.quotas.room.headroom() / most_per_record / 8).clamp(1, PER_TICK as u64) as usize;
    let eras = cx.state.summary.eras(topic).map_or(1, Eras::count);
    fitting.div_ceil(cx.view.leaders.max(1) * eras.div_ceil(ERAS_PER_RECORD))
}

fn has_many_eras(topic: TopicId, cx: &LeaderContext) -> bool {
    cx.state.summary.eras(topic).is_some_and(|eras| eras.count() > cx.view.config.retained_eras)
}

fn is_uncounted(key: Key, record: &[u8], cx: &LeaderContext) -> bool {
    cx.state.summary.record(key.topic, record).is_ok_and(|record| record.is_uncounted)
}

fn rewrite(key: Key, cx: &mut LeaderContext) {
    cx.promise(unread_key_bytes(key.name, cx.state.summary.group_count(key.topic)));
    cx.proposals.push(Command::Recall(key, EVERY_GROUP, Token(0)), cx.now);
}
