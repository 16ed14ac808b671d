//! Removes from the store's files whatever died before a cutoff: bodies, headers and channels' names.
//!
//! Reclaiming alone does not do that, since it leaves a segment alone while most of it is alive. A **pass** does:
//!
//! 1. A checkpoint brings the cutoff, once every replica has applied its log that far ([`state`]). The pass waits until
//!    neither recovery nor a transfer needs the log up to that checkpoint. If a replica stays behind, a pass is made for the sake of
//!    the others, and leaves `erased_before` as it is.
//! 2. It scans the records of the topics that have changed, to learn what has died ([`losses`]).
//! 3. It strikes the dead messages from the segments' contents, and commits that ([`striking`]).
//! 4. It overwrites with zeros every byte of those segments that is not in a listed message ([`zeroing`]). That also
//!    removes the log's other commands, which name channels. Living messages stay where they are.
//! 5. If a name has died, it rewrites the index, and waits until the old tables' files have gone. A dead name that the broker has
//!    yet to let go of takes another pass ([`lingering`]).
//! 6. It removes the spares and the files that are left for exports, and has the log leave the last segment that was a spare.
//!    A closed segment has no old bytes.
//! 7. It commits the cutoff as `erased_before`. If it has met a [cut](runnel_model::cold) extent with a single key, it commits no
//!    later time than that shard's `resealed_before`, and another pass follows once its leader has resealed all such extents.
//!
//! After a crash the pass begins again, but first finishes step 4. What has been struck is not written twice.

mod lingering;
mod listed;
mod losses;
mod state;
mod striking;
mod zeroing;

use std::collections::{BTreeSet, VecDeque};

use parking_lot::Mutex;
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::message::Address;
use runnel_model::storage::{Done, ErasurePace, ErasureReport};
use runnel_proto::NEVER;
use runnel_proto::wire::erasure_status::{Obstacle, Stage};

use self::lingering::Awaited;
pub use self::lingering::DeadNames;
pub use self::listed::{ListedOffsets, has_erased};
use self::losses::Losses;
pub use self::state::{CheckpointEffects, ErasureState};
use self::striking::{Striking, Struck};
use self::zeroing::{Zeroed, Zeroing};
use crate::error::{Error, Fault};
use crate::index::Reach;
use crate::kept::Kept;
use crate::keys::Writes;
use crate::parts::Parts;
use crate::reclaim::{Reclaimer, measure_room};
use crate::segments::SegmentId;
use crate::transfer::Exports;

/// The parts of the store that a pass works with.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub parts: &'a Parts,
    pub kept: &'a Kept,
    pub exports: &'a Exports,
    /// Locked while a segment is judged or written to, so that it is not reclaimed meanwhile.
    pub reclaimer: &'a Mutex<Reclaimer>,
}

/// See the module.
#[derive(Default)]
pub struct Eraser {
    pass: Option<Pass>,
    /// What the last pass has found, while the next must wait for a leader to reseal.
    unresealed: Option<Losses>,
    awaited: Awaited,
    /// How many checkpoints there had been when the awaited names were last looked for.
    looked_at: u64,
    reported: Option<ErasureReport>,
}

struct Pass {
    stage: Stage,
    /// What it waits for, and how many checkpoints there had been when it last tried. It tries again after the next.
    waiting: Option<(Obstacle, u64)>,
    /// The segment that the log must leave before the stage can end.
    to_leave: Option<SegmentId>,
    losses: Losses,
    /// The topics to judge in segments that have been stripped before, or `None` for all.
    topics: Option<BTreeSet<TopicId>>,
    segment_count: usize,
    unjudged: VecDeque<SegmentId>,
    striking: Striking,
    unzeroed: VecDeque<Struck>,
    /// Segments that have a bad sector, and can't be reclaimed either.
    stuck: Vec<SegmentId>,
    /// Segments that are judged again, because a block there that has dead messages awaits a repair.
    uncut: Vec<SegmentId>,
    sweep: Option<Sweep>,
}

/// What a rewrite of the index has achieved.
#[derive(Clone, Copy)]
struct Sweep {
    /// Every name that died before this time has gone.
    names_gone_before: LogTime,
    has_left_names: bool,
}

impl Eraser {
    /// See [`crate::Store::erase`].
    pub fn step(&mut self, cx: Context, pace: ErasurePace, done: &mut Vec<Done>) -> Result<bool, Error> {
        let checkpoints = cx.parts.counters.checkpoints.get();
        let catalog = cx.parts.ledger.view().catalog;
        let state = &catalog.standing.erasure;
        // A pass that has done nothing yet may as well go by the latest cutoff.
        self.pass
            .take_if(|pass| pass.stage == Stage::EndingLog && pass.losses.state().cutoff != state.cutoff);
        self.unresealed.take_if(|losses| !losses.awaits_resealing(&catalog));
        if self.pass.is_none()
            && self.awaited.obstacle(state).is_some()
            && std::mem::replace(&mut self.looked_at, checkpoints) != checkpoints
        {
            match DeadNames::find(&cx.parts.ledger.view()) {
                Ok(found) => self.awaited.forget_all_but(&found),
                Err(fault) => fault.report(done)?,
            }
        }
        if self.pass.is_none()
            && self.unresealed.is_none()
            && self.awaited.obstacle(state).is_none()
            && pace != ErasurePace::NotYet
            && state.needs_pass()
        {
            self.pass = Some(Pass::new(cx));
        }
        let mut has_worked = false;
        if let Some(pass) = self.pass.as_mut().filter(|it| it.waiting.is_none_or(|(_, at)| at != checkpoints))
        {
            let obstacle = pass
                .step(cx, &mut self.awaited, done)
                .or_else(|fault| fault.report(done).map(|()| Obstacle::Damage))?;
            has_worked = obstacle == Obstacle::None;
            pass.waiting = (!has_worked).then_some((obstacle, checkpoints));
        }
        if let Some(ended) = self.pass.take_if(|pass| pass.stage == Stage::Idle) {
            self.unresealed = Some(ended.losses).filter(|losses| losses.awaits_resealing(&catalog));
        }
        let report = self.report(cx.parts);
        if self.reported.replace(report) != Some(report) {
            done.push(Done::Erasure(report));
        }
        Ok(has_worked)
    }

    fn report(&self, parts: &Parts) -> ErasureReport {
        let catalog = parts.ledger.view().catalog;
        let ErasureState { erased_before, cutoff: accepted_cutoff, passed_cutoff, .. } =
            catalog.standing.erasure;
        let obstacle = if self.unresealed.is_some() {
            Obstacle::Bucket
        } else {
            self.awaited.obstacle(&catalog.standing.erasure).unwrap_or_default()
        };
        let idle = ErasureReport {
            erased_before,
            accepted_cutoff,
            passed_cutoff,
            obstacle,
            ..ErasureReport::default()
        };
        let Some(pass) = &self.pass else { return idle };
        let (done, total) = match pass.stage {
            Stage::Records => pass.losses.progress(),
            Stage::Segments => {
                let waiting = pass.stuck.len() + pass.uncut.len();
                let left = pass.unjudged.len() + pass.striking.len() + pass.unzeroed.len() + waiting;
                (pass.segment_count.saturating_sub(left), pass.segment_count)
            }
            Stage::Idle | Stage::EndingLog | Stage::Index | Stage::Spares => (0, 0),
        };
        ErasureReport {
            stage: pass.stage,
            done: done as u64,
            total: total as u64,
            obstacle: pass.waiting.map_or(Obstacle::None, |(obstacle, _)| obstacle),
            log_end: pass.to_leave.unwrap_or_default().at(0),
            ..idle
        }
    }
}

impl Pass {
    fn new(cx: Context) -> Pass {
        // A step of reclaiming that is under way may be copying what was alive before the cutoff. So might a later one, by an
        // earlier scan, and into a segment that this pass does not judge.
        let mut reclaimer = cx.reclaimer.lock();
        reclaimer.forget_scans();
        let catalog = cx.parts.ledger.view().catalog;
        let state = &catalog.standing.erasure;
        let last = SegmentId::of(Address(state.log_end));
        let unjudged: VecDeque<_> = catalog
            .segments
            .keys()
            .copied()
            .filter(|&segment| segment <= last || segment.is_kept())
            .collect();
        Pass {
            stage: Stage::EndingLog,
            waiting: None,
            to_leave: Some(last),
            topics: None,
            segment_count: unjudged.len(),
            unjudged,
            striking: Striking::default(),
            unzeroed: state.unzeroed.iter().copied().map(SegmentId).map(Struck::earlier).collect(),
            stuck: Vec::new(),
            uncut: Vec::new(),
            sweep: None,
            losses: Losses::new(catalog.clone()),
        }
    }

    fn step(&mut self, cx: Context, awaited: &mut Awaited, done: &mut Vec<Done>) -> Result<Obstacle, Fault> {
        match self.stage {
            Stage::EndingLog => {
                let catalog = cx.parts.ledger.view().catalog;
                let last = self.to_leave.expect("a pass begins with one");
                if SegmentId::of(catalog.replay_from()) <= last {
                    return Ok(Obstacle::Log);
                }
                if cx.exports.log_wanted_from(&catalog).is_some_and(|from| SegmentId::of(from) <= last) {
                    return Ok(Obstacle::Transfer);
                }
                (self.stage, self.to_leave) = (Stage::Records, None);
            }
            Stage::Records => {
                if !self.losses.scan_next(cx.parts, &cx.parts.ledger.view())? {
                    self.topics = (!self.losses.is_reset()).then(|| self.losses.topics_with_dead_messages());
                    if self.topics.as_ref().is_some_and(BTreeSet::is_empty) {
                        self.unjudged.retain(|&segment| !self.losses.state().is_stripped(segment));
                    }
                    self.stage = Stage::Segments;
                }
            }
            Stage::Segments if cx.parts.backup_pin.is_held() => return Ok(Obstacle::Transfer),
            Stage::Segments => return self.clean_segments(cx, done),
            Stage::Index => return self.clean_index(cx.parts, awaited),
            Stage::Spares => return Ok(self.finish(cx)?),
            Stage::Idle => {}
        }
        Ok(Obstacle::None)
    }

    fn clean_segments(&mut self, cx: Context, done: &mut Vec<Done>) -> Result<Obstacle, Fault> {
        let reclaimer = &mut *cx.reclaimer.lock();
        if let Some(&next) = self.unjudged.front() {
            cx.kept.close(next);
        }
        let view = cx.parts.ledger.view();
        if let Some(struck) = self.unzeroed.pop_front() {
            if view.catalog.segments.contains_key(&struck.segment) {
                self.zero(cx, reclaimer, struck, done)?;
            }
        } else if let Some(&segment) = self.unjudged.front().filter(|_| !self.striking.is_full()) {
            let only = self.topics.as_ref().filter(|_| view.catalog.standing.erasure.is_stripped(segment));
            let is_affected =
                only.is_none_or(|topics| reclaimer.may_have_topics(&view.catalog, segment, topics));
            if is_affected
                && view.catalog.segments.contains_key(&segment)
                && !self.striking.judge(cx.parts, &view, segment, only, &mut self.losses.retained)?
            {
                self.uncut.push(segment);
            }
            self.unjudged.pop_front();
        } else if !self.striking.is_empty() {
            if !self.striking.fits(cx.parts)? {
                return Ok(Obstacle::Room);
            }
            self.unzeroed = std::mem::take(&mut self.striking).commit(cx.parts, cx.kept, &self.stuck)?.into();
        } else if !self.stuck.is_empty() || !self.uncut.is_empty() {
            (self.unjudged, self.topics) = (self.uncut.drain(..).collect(), None);
            self.unzeroed = self.stuck.drain(..).map(Struck::earlier).collect();
            return Ok(Obstacle::Damage);
        } else {
            self.losses.retained.clear();
            self.stage = Stage::Index;
        }
        Ok(Obstacle::None)
    }

    fn zero(
        &mut self,
        Context { parts, kept, exports, .. }: Context,
        reclaimer: &mut Reclaimer,
        Struck { segment, zeroing, is_sparse }: Struck,
        done: &mut Vec<Done>,
    ) -> Result<(), Error> {
        if is_sparse && reclaimer.evacuate(parts, kept, exports, segment, done)? {
            return Ok(());
        }
        let mut zeroing = zeroing.map_or_else(|| Zeroing::of_unlisted(parts, segment), Ok)?;
        match zeroing.step(parts, segment)? {
            Zeroed::Partly => {
                self.unzeroed.push_front(Struck { segment, zeroing: Some(zeroing), is_sparse: false })
            }
            Zeroed::Wholly => reclaimer.look_again(segment),
            Zeroed::Unreadable if reclaimer.evacuate(parts, kept, exports, segment, done)? => {}
            Zeroed::Unreadable => self.stuck.push(segment),
        }
        Ok(())
    }

    fn clean_index(&mut self, parts: &Parts, awaited: &mut Awaited) -> Result<Obstacle, Fault> {
        if self.sweep.is_none() && (self.losses.have_names_died() || self.losses.have_keys_died()) {
            let found = DeadNames::find(&parts.ledger.view())?;
            // Sends must not be refused for the room that the second copy takes.
            let (room, bytes) = (measure_room(parts)?, parts.ledger.view().index.bytes());
            let fits = room.free_bytes >= room.threshold_bytes.saturating_add(bytes);
            if !fits || !parts.ledger.compact(Reach::Sweep)? {
                return Ok(Obstacle::Room);
            }
            parts.counters.index_sweeps.add(1);
            let has_left_names = !found.is_empty();
            let names_gone_before = awaited.note_sweep(found, self.losses.state());
            self.sweep = Some(Sweep { names_gone_before, has_left_names });
        }
        if self.sweep.is_some() && parts.ledger.has_swept_files()? {
            return Ok(Obstacle::Transfer);
        }
        self.stage = Stage::Spares;
        Ok(Obstacle::None)
    }

    fn finish(&mut self, Context { parts, reclaimer, .. }: Context) -> Result<Obstacle, Error> {
        if self.to_leave.is_none() {
            let _reclaimer = reclaimer.lock();
            parts.leftovers.release(&parts.spares, |_| false)?;
            self.to_leave = Some(parts.spares.discard()?);
        }
        if Some(SegmentId::of(parts.ledger.view().catalog.replay_from())) <= self.to_leave {
            return Ok(Obstacle::Log);
        }
        // A power cut must not bring back the files that have been removed.
        parts.disk.sync_names()?;
        parts.ledger.commit(Writes::default(), |catalog| {
            catalog.standing.erasure.unzeroed.clear();
            let sweep = self.sweep.unwrap_or(Sweep { names_gone_before: NEVER, has_left_names: false });
            self.losses.settle(&mut catalog.standing.erasure, sweep);
        })?;
        parts.counters.erasure_passes.add(1);
        self.stage = Stage::Idle;
        Ok(Obstacle::None)
    }
}
