//! The leader's part in moving history [to the bucket](runnel_model::cold). It has one pack made at a time, and logs its extents.
//!
//! A **pass** goes through all of the shard's channels. The job does that on its own thread, so it costs the worker nothing.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_model::cold::{ColdWork, NewExtent, OwnedKey, PackId, PackOrder, Packed, turns_cold};
use runnel_model::command::Command;
use runnel_model::storage::JobId;
use runnel_model::time::Instant;
use runnel_proto::Position;

use super::context::LeaderContext;
use super::timer_queue::Timer;
use crate::context::{Jobs, Load, Purpose};
use crate::state::SlotId;
use crate::timer::Due;

/// A node logs 20,000 extents a second at most. Each needs its record to be loaded on every replica.
const EXTENTS_PER_TICK: usize = 500;
/// A node looks at 50,000 records a second at most.
const TIME_PER_RECORD: Duration = Duration::from_micros(20);
/// How often a leader that has nothing to do looks at the cluster's settings.
const REVIEW_GAP: Duration = Duration::from_secs(1);
/// The rest after a failure doubles from the first of these to the second.
const BACKOFF: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(30));

#[derive(Default)]
pub struct Archiving {
    stage: Stage,
    /// The last channel that the present pass has done. `None` between two passes.
    after: Option<OwnedKey>,
    pass_ended_at: Option<Instant>,
    /// The number of the last pack that this leader has logged.
    logged: Option<u64>,
    rests_until: Instant,
    backoff: Duration,
}

#[derive(Default)]
enum Stage {
    #[default]
    Resting,
    Packing(JobId),
    Logging(Logging),
}

struct Logging {
    /// The pack's.
    number: u64,
    extents: VecDeque<NewExtent>,
    /// The channels of the first few.
    pinned: VecDeque<SlotId>,
}

impl Archiving {
    pub fn due(&self) -> Due {
        match self.stage {
            Stage::Resting => Due::AnyTickFrom(self.rests_until),
            Stage::Packing(_) => Due::Never,
            Stage::Logging(..) => Due::EveryTick,
        }
    }

    pub fn tick(&mut self, cx: &mut LeaderContext) {
        if cx.view.load != Load::Normal || cx.view.is_behind {
            return;
        }
        match &mut self.stage {
            Stage::Resting => self.order_pack(cx),
            Stage::Packing(_) => {}
            Stage::Logging(logging) => {
                if logging.step(cx) {
                    self.logged = Some(logging.number);
                    self.stage = Stage::Resting;
                }
            }
        }
    }

    /// Call when the leadership ends.
    pub fn release_channels(&mut self, cx: &mut LeaderContext) {
        if let Stage::Logging(logging) = std::mem::take(&mut self.stage) {
            logging.pinned.into_iter().for_each(|slot| cx.state.table.unpin(slot));
        }
    }

    fn order_pack(&mut self, cx: &mut LeaderContext) {
        let (cluster, summary) = (&cx.view.cluster, &cx.state.summary);
        let cold_after = cluster.cold_delay();
        self.rests_until = cx.now + REVIEW_GAP;
        if cluster.bucket.is_empty()
            || summary.lives == 0
            || !summary.topics.iter().any(|eras| turns_cold(eras.topic(), cold_after))
        {
            return;
        }
        // The job reads the last checkpoint, and would pack the same messages again.
        let is_applied = self.logged.is_none() || self.logged == summary.last_pack.map(|it| it.number);
        if !is_applied || summary.last_pack.is_some_and(|it| it.index > cx.state.saved_index()) {
            self.rests_until = cx.now;
            return;
        }
        let between_passes = Duration::from_millis(cold_after / 2);
        let rested = self.pass_ended_at.filter(|_| self.after.is_none()).map(|at| cx.now.since(at));
        if let Some(left) = rested.and_then(|rested| between_passes.checked_sub(rested)) {
            self.rests_until = cx.now + left.min(REVIEW_GAP);
            return;
        }
        let job = cx.local.jobs.expect(cx.shard, Purpose::Pack);
        let order = PackOrder {
            space: cx.state.space,
            pack: PackId {
                shard: cx.shard,
                term: cx.term.number(),
                number: Jobs::serial_of(job),
                checksum: 0,
            },
            after: self.after.clone().unwrap_or_default(),
            now: cx.time(),
            cold_after,
            extent_bytes: cx.view.config.extent_bytes,
        };
        cx.local.jobs.push_cold(job, ColdWork::Pack(order), &cx.view.cluster);
        self.stage = Stage::Packing(job);
    }

    /// Takes a job's result, which is `None` if it has failed. An earlier leader's pack is left to be pruned.
    pub fn packed(&mut self, job: JobId, packed: Option<Packed>, cx: &mut LeaderContext) {
        if !matches!(self.stage, Stage::Packing(awaited) if awaited == job) {
            return;
        }
        cx.timers.arm(Timer::Archiving);
        self.stage = Stage::Resting;
        let Some(Packed { mut extents, last, records }) = packed else {
            self.backoff = (2 * self.backoff).clamp(BACKOFF.0, BACKOFF.1);
            self.rests_until = cx.now + self.backoff;
            return;
        };
        self.backoff = Duration::ZERO;
        self.rests_until = cx.now + TIME_PER_RECORD * records * cx.view.leaders as u32;
        self.pass_ended_at = last.is_none().then_some(cx.now);
        self.after = last;
        // The index learns of a split only with the next checkpoint.
        extents.retain(|new| cx.state.summary.owns(new.channel.key()));
        if !extents.is_empty() {
            let (number, extents) = (Jobs::serial_of(job), extents.into());
            self.stage = Stage::Logging(Logging { number, extents, pinned: VecDeque::new() });
        }
    }
}

impl Logging {
    /// Logs the extents whose records have been loaded, and has the next ones loaded. Says whether the pack is done.
    fn step(&mut self, cx: &mut LeaderContext) -> bool {
        while let Some(slot) =
            self.pinned.pop_front_if(|slot| cx.state.table.is_loaded(*slot) && cx.has_room_for_upkeep())
        {
            let new = self.extents.pop_front().expect("each slot is for one");
            // The channel may have been deleted and erased meanwhile. Its name and the key must not come back to the disks.
            if cx.state.record(slot).retains(Position::new(new.life, new.extent.last())) {
                log_extent(&new, cx);
            }
            cx.state.table.unpin(slot);
        }
        let most = EXTENTS_PER_TICK.div_ceil(cx.view.leaders.max(1));
        for new in self.extents.iter().take(most).skip(self.pinned.len()) {
            self.pinned.push_back(cx.state.table.pin(new.channel.key()));
        }
        if self.extents.is_empty() {
            cx.proposals.push(
                Command::Packed { number: self.number, cold_after: cx.view.cluster.cold_delay() },
                cx.now,
            );
            // The disks are reclaimed by the log's time.
            cx.note_activity();
        }
        self.extents.is_empty()
    }
}

fn log_extent(NewExtent { channel, life, extent }: &NewExtent, cx: &mut LeaderContext) {
    let mut encoded = Vec::new();
    extent.encode(&mut encoded);
    cx.charge_upkeep(cx.upkeep_bytes(channel.key()) + encoded.len() as u64);
    cx.proposals.push(Command::Archive(channel.key(), *life, &encoded), cx.now);
    cx.local.counters.cold_messages += u64::from(extent.count);
    cx.local.counters.cold_bytes += u64::from(extent.length);
}
