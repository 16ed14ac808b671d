//! Takes trimmed messages out of what limits and quotas count.
//!
//! A stamp has only the sum of its messages' sizes, so a trim that cuts one can't say how much has gone. The leader then measures what
//! is left, one channel at a time, and logs the difference. An extent counts whole while any of it lives, so none of this
//! waits for the bucket.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use runnel_model::channel::{Extent, Key};
use runnel_model::command::Command;
use runnel_model::ids::TopicId;
use runnel_model::storage::{Job, JobId};
use runnel_proto::Position;

use super::restamp::MEASURED_AT_ONCE;
use crate::context::{Load, Purpose};
use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;
use crate::leader::delivery::plan_read;
use crate::state::SlotId;
use crate::timer::Due;

/// So many channels wait at most. Any others are found again by the count of stored bytes.
const MAX_WAITING: usize = 16_384;
/// So many records are loaded ahead of their turns, and as many discounts may be on their way through the log.
const MAX_PINNED: usize = 256;

type Name = (TopicId, Box<[u8]>);

#[derive(Default)]
pub struct Discounts {
    waiting: BTreeSet<Name>,
    /// The last that has left `waiting`. They take turns in the order of their names.
    last_taken: Name,
    /// The next channels. The first is being worked on.
    pinned: VecDeque<SlotId>,
    stage: Stage,
    /// The channels whose discounts have yet to be applied. Measuring one again would take the same bytes off twice.
    logged: VecDeque<(SlotId, u64)>,
    search: Search,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Measuring(JobId, Measurement),
}

struct Measurement {
    life: u64,
    unmeasured: RangeInclusive<u64>,
    /// The stamp's bytes at the start, less those that have been measured.
    excess: u64,
}

/// The search for trims that this leader has not seen, or had no room for. Each count of stored bytes takes it further.
#[derive(Default)]
struct Search {
    is_over: bool,
    /// How many trimmed channels the present count has met, and how many of the first have been taken.
    met: usize,
    taken: usize,
}

impl Discounts {
    pub fn due(&self) -> Due {
        let has_work = !self.waiting.is_empty() || !self.pinned.is_empty();
        if has_work { Due::EveryTick } else { Due::Never }
    }

    /// Call when a channel has been trimmed, or a trimmed one has been given an extent.
    pub fn note_trim(&mut self, slot: SlotId, cx: &mut LeaderContext) {
        cx.timers.arm(Timer::Discounts);
        if !self.add(cx.state.table.key(slot)) {
            self.search = Search { met: self.search.met, ..Search::default() };
        }
    }

    /// Call for each trimmed channel that a count of stored bytes meets, and arm the timer afterwards.
    pub fn note_counted(&mut self, key: Key) {
        if !self.search.is_over && self.search.met == self.search.taken && self.add(key) {
            self.search.taken += 1;
        }
        self.search.met += 1;
    }

    /// Call when such a count has ended.
    pub fn end_count(&mut self) {
        self.search.is_over |= std::mem::take(&mut self.search.met) <= self.search.taken;
    }

    /// Says whether there was room.
    fn add(&mut self, key: Key) -> bool {
        let has_room = self.waiting.len() < MAX_WAITING;
        self.waiting.extend(has_room.then(|| (key.topic, key.name.into())));
        has_room
    }

    /// Call when the leadership ends.
    pub fn release_channels(&mut self, cx: &mut LeaderContext) {
        let Discounts { pinned, logged, .. } = std::mem::take(self);
        for slot in pinned.into_iter().chain(logged.into_iter().map(|(slot, _)| slot)) {
            cx.state.table.unpin(slot);
        }
    }

    pub fn tick(&mut self, cx: &mut LeaderContext) {
        while matches!(self.stage, Stage::Idle) && cx.view.load == Load::Normal && cx.has_room_for_upkeep() {
            self.pin_next(cx);
            let Some(&slot) = self.pinned.front().filter(|&&slot| cx.state.table.is_loaded(slot)) else {
                return;
            };
            if self.logged.len() >= MAX_PINNED || self.logged.iter().any(|&(logged, _)| logged == slot) {
                return;
            }
            let record = cx.state.record(slot);
            match record.oldest_stamp() {
                Some((unmeasured, excess)) => {
                    self.measure(Measurement { life: record.life, unmeasured, excess }, cx)
                }
                None => self.end_channel(cx),
            }
        }
    }

    fn pin_next(&mut self, cx: &mut LeaderContext) {
        while self.pinned.len() < MAX_PINNED {
            let mut later = self.waiting.range(&self.last_taken..).filter(|&name| *name != self.last_taken);
            let Some(next) = later.next().or(self.waiting.first()).cloned() else { return };
            self.waiting.remove(&next);
            let key = Key { topic: next.0, name: &next.1 };
            if cx.state.summary.owns(key) {
                self.pinned.push_back(cx.state.table.pin(key));
            }
            self.last_taken = next;
        }
    }

    fn end_channel(&mut self, cx: &mut LeaderContext) {
        self.stage = Stage::Idle;
        cx.state.table.unpin(self.pinned.pop_front().expect("it is being worked on"));
    }

    /// Has the next messages measured, or logs the result.
    fn measure(&mut self, mut measurement: Measurement, cx: &mut LeaderContext) {
        let (slot, (mut next, last)) = (self.pinned[0], measurement.unmeasured.clone().into_inner());
        let record = cx.state.record(slot);
        // A later trim has the channel measured again.
        if !record.retains(Position::new(measurement.life, next.min(last))) {
            return self.end_channel(cx);
        }
        for extent in record.cold_extents() {
            if next <= last.min(extent.last()) {
                measurement.excess = measurement.excess.saturating_sub(extent.stored_bytes.into());
                next = extent.last() + 1;
            }
        }
        if measurement.excess == 0 {
            self.end_channel(cx);
        } else if next > last {
            cx.charge_upkeep(cx.upkeep_bytes(cx.state.table.key(slot)));
            let command =
                Command::Discount(cx.state.table.key(slot), record.position(last), measurement.excess);
            cx.proposals.push(command, cx.now);
            self.pinned.pop_front();
            self.logged.push_back((slot, measurement.excess));
            self.stage = Stage::Idle;
        } else {
            let job = cx.local.jobs.expect(cx.shard, Purpose::Sweep);
            let limit = (last + 1 - next).min(MEASURED_AT_ONCE.into()) as u32;
            let read = plan_read(slot, &record, next, limit, 0, cx);
            cx.local.jobs.push(Job::Measure(job, read, cx.state.summary.has_nameless));
            self.stage = Stage::Measuring(job, Measurement { unmeasured: next..=last, ..measurement });
        }
    }

    /// Takes the size of some messages, if it is for this.
    pub fn measured(&mut self, job: JobId, size: Extent, cx: &mut LeaderContext) {
        let (life, unmeasured, excess) = match &self.stage {
            Stage::Measuring(awaited, it) if *awaited == job => (it.life, &it.unmeasured, it.excess),
            _ => return,
        };
        let unmeasured = unmeasured.start() + size.messages..=*unmeasured.end();
        match size.messages {
            // They have been trimmed or moved meanwhile, or the index is damaged.
            0 => self.end_channel(cx),
            _ => {
                self.measure(Measurement { life, unmeasured, excess: excess.saturating_sub(size.bytes) }, cx)
            }
        }
        self.tick(cx);
    }

    /// Call when a discount has been applied, which an earlier leader may have logged.
    pub fn discounted(&mut self, slot: SlotId, bytes: u64, cx: &mut LeaderContext) {
        if self.logged.pop_front_if(|oldest| *oldest == (slot, bytes)).is_some() {
            cx.state.table.unpin(slot);
        }
    }
}
