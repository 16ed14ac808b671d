//! The node's part in erasure. The store does the work, and `docs/operate/erasure.md` describes the whole.
//!
//! 1. When a [cutoff](runnel_proto::wire::Cluster::erasure_cutoff) passes, every quiet leader logs the time, and every other
//!    unbinds its handles.
//! 2. Once all of this node's replicas have applied that far, they know of every earlier death. From then on each
//!    checkpoint carries the cutoff to the store, in an [`ErasureOrder`].
//! 3. The store reports its progress. While it waits for something, the node takes further checkpoints.

use std::time::Duration;

use runnel_model::config::HEARTBEAT;
use runnel_model::ids::LogTime;
use runnel_model::storage::{ErasureOrder, ErasurePace, ErasureReport, Log};
use runnel_model::time::Instant;
use runnel_proto::wire::ErasureStatus;
use runnel_proto::wire::erasure_status::Obstacle;
use runnel_proto::{NEVER, ShardId};
use runnel_shard::state::State;

use super::Node;

/// A scheduled pass begins `erase_within` divided by this after its cutoff. By then ordinary reclaiming has removed
/// the segments of topics with a short history, and no follower needs the log from before the cutoff.
const GRACE_DIVISOR: u64 = 12;
/// A pass stops resting when no more is left than `erase_within` divided by this.
const HURRY_DIVISOR: u64 = 6;
/// For so many milliseconds after a cutoff, the node waits for all of its replicas. Then it erases for those that have reached it.
const REPLICA_PATIENCE: u64 = 10_000;
/// By so many milliseconds the time may seem to go back at a reboot, although the clocks are right.
const CLOCK_ERROR: u64 = 400;

/// What the node and its store have last told each other about erasure.
#[derive(Default)]
pub struct Erasure {
    /// `None` until the store has said how far it has erased.
    report: Option<ErasureReport>,
    /// For the checkpoint that has begun last.
    pub order: ErasureOrder,
    /// See [`Node::erasure_request`], as of the last heartbeat.
    request: LogTime,
    /// When to take another checkpoint for a store that is waiting, and the pause before that one, which doubles.
    retry_at: Instant,
    retry_pause: Duration,
    has_set_aside: bool,
}

impl Node {
    /// Says whether the data folder has data that was set aside. Erasure can't look into that, so status reports it.
    pub fn set_has_set_aside(&mut self, has_set_aside: bool) {
        self.erasure.has_set_aside = has_set_aside;
    }

    /// Says whether the data folder has been backed up while the node was stopped. The control group then notes that the
    /// cluster has backups.
    pub fn set_backed_up(&mut self, is_backed_up: bool) {
        self.view.health.is_backed_up = is_backed_up;
    }

    /// How many bytes this process has moved to the bucket.
    pub fn cold_bytes(&self) -> u64 {
        self.workers.local().counters.cold_bytes
    }

    pub(super) fn erasure_reported(&mut self, report: ErasureReport) {
        let earlier = self.erasure.report.replace(report);
        if earlier.is_none_or(|earlier| earlier.stage != report.stage) {
            (self.erasure.retry_at, self.erasure.retry_pause) = (self.now, Duration::ZERO);
        }
    }

    /// Whether the store needs a checkpoint in order to begin erasing, or to go on. Call it at each heartbeat.
    pub(super) fn erasure_needs_checkpoint(&mut self) -> bool {
        self.erasure.request = self.erasure_request();
        if self.has_future_cutoff() {
            return !self.erasure.order.voids_cutoffs || self.now >= self.erasure.retry_at;
        }
        let Some(report) = self.erasure.report.filter(|it| it.erased_before < self.erasure_cutoff()) else {
            return false;
        };
        let order = self.erasure_order();
        let is_waiting =
            report.obstacle != Obstacle::None || order.is_reached && report.accepted_cutoff < order.cutoff;
        order != self.erasure.order || is_waiting && self.now >= self.erasure.retry_at
    }

    /// Decides the order for a checkpoint that is beginning. Call it before any shard's changes are collected.
    pub(super) fn order_erasure(&mut self, log: &mut impl Log) {
        if let Some(report) = self.erasure.report.filter(|it| it.obstacle == Obstacle::Log) {
            log.leave_segment(report.log_end);
        }
        let order = self.erasure_order();
        let erasure = &mut self.erasure;
        let is_repeated = std::mem::replace(&mut erasure.order, order) == order;
        let pause = if is_repeated { 2 * erasure.retry_pause } else { Duration::ZERO };
        erasure.retry_pause = pause.min(self.view.config.checkpoint_age).max(HEARTBEAT);
        erasure.retry_at = self.now + erasure.retry_pause;
    }

    /// The operator's request that the node works on. It keeps to one until a pass has dealt with it, or frequent requests would
    /// keep every pass from beginning.
    fn erasure_request(&self) -> LogTime {
        let (present, latest) = (self.erasure.request, self.view.cluster.erase_before);
        let is_dealt_with = |report: ErasureReport| report.erased_before.max(report.passed_cutoff) >= present;
        if self.erasure.report.is_none_or(is_dealt_with) { latest } else { present.min(latest) }
    }

    /// The confirmed time stands still on a node that is cut off, which would then never call itself overdue.
    fn erasure_cutoff(&self) -> LogTime {
        self.view.cluster.erasure_cutoff(self.erasure_request(), self.view.clock.earliest(self.now))
    }

    /// Whether the store has gone by clocks that were fast before a reboot. A new request would then seem to have been dealt with.
    fn has_future_cutoff(&self) -> bool {
        let (clock, report) = (&self.view.clock, self.erasure.report.unwrap_or_default());
        clock.is_set()
            && report.accepted_cutoff.max(report.passed_cutoff) > clock.latest(self.now) + CLOCK_ERROR
    }

    /// A shard whose replica here may not know of every death before `cutoff`, or still has a handle from before then.
    /// The control group has no channels.
    fn shard_behind(&self, cutoff: LogTime) -> Option<ShardId> {
        let mut replicas = self.workers.shards().filter(|it| it.shard != ShardId::CONTROL);
        let time = |state: &State| state.offspring.first().map_or(&state.summary, |it| &it.summary).time;
        let is_behind = |state: &State| time(state) < cutoff || state.has_handle_from_before(cutoff);
        replicas.find(|it| is_behind(&it.state) && !it.is_empty()).map(|it| it.shard)
    }

    fn erasure_order(&self) -> ErasureOrder {
        let (cluster, now) = (&self.view.cluster, self.view.clock.earliest(self.now));
        let (cutoff, limit, request) =
            (self.erasure_cutoff(), cluster.erasure_limit(), self.erasure_request());
        let pace = match self.erasure.report.map(|it| it.erased_before) {
            Some(erased) if erased < request && request <= now => ErasurePace::Full,
            // The first pass after an upgrade goes over the whole disk, and has no deadline to catch up with.
            Some(erased @ 1..) if now.saturating_sub(erased) >= limit - limit / HURRY_DIVISOR => {
                ErasurePace::Full
            }
            Some(erased)
                if erased < cluster.erasure_cutoff(request, now.saturating_sub(limit / GRACE_DIVISOR)) =>
            {
                ErasurePace::Gentle
            }
            _ => ErasurePace::NotYet,
        };
        let is_reached = self.shard_behind(cutoff).is_none();
        let is_partial = !is_reached && now - cutoff >= REPLICA_PATIENCE.min(limit / GRACE_DIVISOR);
        ErasureOrder { cutoff, is_reached, is_partial, voids_cutoffs: self.has_future_cutoff(), pace }
    }

    pub(super) fn erasure_status(&self) -> Option<ErasureStatus> {
        let report = self.erasure.report?;
        let (cutoff, limit) = (self.erasure_cutoff(), self.view.cluster.erasure_limit());
        let behind = self.shard_behind(cutoff).filter(|_| report.accepted_cutoff < cutoff);
        let obstacle = behind.map_or(report.obstacle, |_| Obstacle::ReplicaBehind);
        let erased_before = if self.has_future_cutoff() { 0 } else { report.erased_before };
        let age = self.view.clock.earliest(self.now).saturating_sub(erased_before);
        Some(ErasureStatus {
            erased_before,
            is_overdue: limit != NEVER && age > limit,
            has_set_aside: self.erasure.has_set_aside,
            stage: report.stage.into(),
            done: report.done,
            total: report.total,
            obstacle: obstacle.into(),
            shard: behind.map_or(0, |shard| shard.0),
        })
    }
}
