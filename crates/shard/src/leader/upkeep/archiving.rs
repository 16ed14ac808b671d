//! The leader's part in moving history [to the bucket](runnel_model::cold). It has one pack made at a time, and logs its extents.
//!
//! A **pass** goes through all of the shard's channels. The job does that on its own thread, so it costs the worker nothing.
//! Passes that move messages take turns with those that reseal, and each kind rests after its own failures, so a pack that can't be
//! read stops no move.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_model::cold::{
    ColdWork, NewExtent, OwnedKey, PackId, PackKind, PackOrder, Packed, SingleKeys, turns_cold,
};
use runnel_model::command::Command;
use runnel_model::storage::JobId;
use runnel_model::time::Instant;
use runnel_proto::{NEVER, Position};

use crate::context::{Jobs, Load, Purpose};
use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;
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
    moving: Passes,
    resealing: Passes,
    /// A checkpoint shows every extent with a single key once it has this entry, which is of the leader's own term.
    reseals_from: Option<u64>,
    /// Where the present pass that reseals has met extents with a single key.
    met: SingleKeys,
    /// The same for the last whole pass.
    single_keys: SingleKeys,
    has_logged_resealed: bool,
    /// The number of the last pack that this leader has logged.
    logged: Option<u64>,
    rests_until: Instant,
}

/// The passes of one kind.
#[derive(Default)]
struct Passes {
    /// The last channel that the present pass has done. `None` between two passes.
    after: Option<OwnedKey>,
    ended_at: Option<Instant>,
    rests_until: Instant,
    backoff: Duration,
}

impl Passes {
    fn back_off(&mut self, now: Instant) {
        self.backoff = (2 * self.backoff).clamp(BACKOFF.0, BACKOFF.1);
        self.rests_until = self.rests_until.max(now + self.backoff);
    }
}

#[derive(Default)]
enum Stage {
    #[default]
    Resting,
    Packing(JobId, PackKind),
    Logging(Logging),
}

struct Logging {
    /// The pack's.
    number: u64,
    kind: PackKind,
    extents: VecDeque<NewExtent>,
    /// The channels of the first few.
    pinned: VecDeque<SlotId>,
}

impl Archiving {
    pub fn single_keys(&self) -> &SingleKeys {
        &self.single_keys
    }

    pub fn due(&self) -> Due {
        match self.stage {
            Stage::Resting => Due::AnyTickFrom(self.rests_until),
            Stage::Packing(..) => Due::Never,
            Stage::Logging(..) => Due::EveryTick,
        }
    }

    pub fn tick(&mut self, cx: &mut LeaderContext) {
        if cx.view.load != Load::Normal || cx.view.is_behind {
            return;
        }
        match &mut self.stage {
            Stage::Resting => self.order_pack(cx),
            Stage::Packing(..) => {}
            Stage::Logging(logging) => {
                if logging.step(cx) {
                    let kind = logging.kind;
                    self.logged = Some(logging.number);
                    self.end_pack(kind, cx);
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

    /// Whether the last checkpoint has every pack. A job that read an earlier one would pack the same messages again.
    fn are_packs_saved(&self, cx: &LeaderContext) -> bool {
        let last_pack = cx.state.summary.last_pack;
        let is_applied = self.logged.is_none() || self.logged == last_pack.map(|it| it.number);
        is_applied && last_pack.is_none_or(|it| it.index <= cx.state.saved_index())
    }

    /// From when messages are to be moved, if any do.
    fn move_due_at(&self, cx: &LeaderContext) -> Option<Instant> {
        let (cluster, summary, passes) = (&cx.view.cluster, &cx.state.summary, &self.moving);
        let cold_after = cluster.cold_delay();
        let moves = !cluster.bucket.is_empty()
            && summary.lives > 0
            && summary.topics.iter().any(|eras| turns_cold(eras.topic(), cold_after));
        let rested_at = || passes.ended_at.map(|at| at + Duration::from_millis(cold_after / 2));
        moves.then(|| passes.rests_until.max(rested_at().unwrap_or_default()))
    }

    /// From when extents are to be resealed, if any may need that. Passes go on until one finds none.
    fn reseal_due_at(&mut self, cx: &LeaderContext) -> Option<Instant> {
        let summary = &cx.state.summary;
        if !summary.may_have_single_keys() || self.has_logged_resealed || summary.term != cx.term.number() {
            return None;
        }
        let is_saved = *self.reseals_from.get_or_insert(summary.index) <= cx.state.saved_index();
        is_saved.then_some(self.resealing.rests_until)
    }

    fn order_pack(&mut self, cx: &mut LeaderContext) {
        let due = [(self.reseal_due_at(cx), PackKind::Reseal), (self.move_due_at(cx), PackKind::Move)];
        let next = due.into_iter().filter_map(|(at, kind)| Some((at?, kind))).min_by_key(|&(at, _)| at);
        self.rests_until = next.map_or(cx.now + REVIEW_GAP, |(at, _)| at.min(cx.now + REVIEW_GAP));
        let Some((_, kind)) = next.filter(|&(at, _)| at <= cx.now) else { return };
        let passes = if kind == PackKind::Move { &self.moving } else { &self.resealing };
        // A pass that reseals meets each channel once.
        let is_safe = kind == PackKind::Reseal && passes.after.is_some() || self.are_packs_saved(cx);
        if !is_safe {
            return;
        }
        let job = cx.local.jobs.expect(cx.shard, Purpose::Pack);
        let order = PackOrder {
            kind,
            space: cx.state.space,
            pack: PackId {
                shard: cx.shard,
                term: cx.term.number(),
                number: Jobs::serial_of(job),
                checksum: 0,
            },
            after: passes.after.clone().unwrap_or_default(),
            now: cx.time(),
            cold_after: cx.view.cluster.cold_delay(),
            extent_bytes: cx.view.config.extent_bytes,
        };
        cx.local.jobs.push_cold(job, ColdWork::Pack(order), &cx.view.cluster);
        self.stage = Stage::Packing(job, kind);
    }

    /// Takes a job's result, which is `None` if it has failed. An earlier leader's pack is left to be pruned.
    pub fn packed(&mut self, job: JobId, packed: Option<Packed>, cx: &mut LeaderContext) {
        let kind = match self.stage {
            Stage::Packing(awaited, kind) if awaited == job => kind,
            _ => return,
        };
        cx.timers.arm(Timer::Archiving);
        self.stage = Stage::Resting;
        let passes = if kind == PackKind::Move { &mut self.moving } else { &mut self.resealing };
        let Some(Packed { mut extents, last, records, single_keys }) = packed else {
            return passes.back_off(cx.now);
        };
        passes.rests_until = cx.now + TIME_PER_RECORD * records * cx.view.leaders as u32;
        passes.ended_at = last.is_none().then_some(cx.now);
        let begins_pass = std::mem::replace(&mut passes.after, last).is_none();
        if kind == PackKind::Move || !extents.is_empty() {
            passes.backoff = Duration::ZERO;
        }
        match kind {
            PackKind::Reseal if begins_pass => self.met = single_keys,
            PackKind::Reseal => self.met.widen(single_keys),
            PackKind::Move => {}
        }
        // The index learns of a split only with the next checkpoint.
        extents.retain(|new| cx.state.summary.owns(new.channel.key()));
        if extents.is_empty() {
            return self.end_pack(kind, cx);
        }
        let (number, extents) = (Jobs::serial_of(job), extents.into());
        self.stage = Stage::Logging(Logging { number, kind, extents, pinned: VecDeque::new() });
    }

    /// Call when all of a pack's extents have been logged.
    fn end_pack(&mut self, kind: PackKind, cx: &mut LeaderContext) {
        self.stage = Stage::Resting;
        if kind == PackKind::Move || self.resealing.after.is_some() {
            return;
        }
        self.single_keys.narrow(std::mem::take(&mut self.met));
        if self.single_keys != SingleKeys::NOWHERE {
            self.resealing.back_off(cx.now);
        } else {
            self.has_logged_resealed = true;
            cx.proposals.push(Command::Resealed(NEVER), cx.now);
        }
    }
}

impl Logging {
    /// Logs the extents whose records have been loaded, and has the next ones loaded. Says whether the pack is done.
    fn step(&mut self, cx: &mut LeaderContext) -> bool {
        while let Some(slot) =
            self.pinned.pop_front_if(|slot| cx.state.table.is_loaded(*slot) && cx.has_room_for_upkeep())
        {
            let mut new = self.extents.pop_front().expect("each slot is for one");
            // The channel may have been deleted and erased meanwhile. Its name and the key must not come back to the disks.
            // Nor must a key to some of its messages. A move that has lost some is made again, since it would count their bytes.
            let needed = if self.kind == PackKind::Move { new.extent.first } else { new.extent.last() };
            let record = cx.state.record(slot);
            if record.retains(Position::new(new.life, needed)) {
                new.extent.erase_before(record.first());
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
