//! Gives back the room of messages that are no longer held, without the broker's help.
//!
//! Only segments that recovery no longer reads are touched, and they are judged by the last durable
//! checkpoint. The survivors are copied and synced; one commit then says where they went and that
//! the segment is not needed; only after that does its file go. A damaged message keeps its segment until it has been
//! repaired or is no longer held.

mod agenda;
mod assess;
mod gauge;
mod lives;
mod sizes;
mod sorting;

use std::collections::BTreeSet;

use runnel_model::ids::{LogTime, TopicId};
use runnel_model::storage::{Done, Room, RoomWanted};
use runnel_model::summary::Fate;
use runnel_proto::Position;

use self::agenda::Agenda;
pub use self::assess::cost;
use self::assess::{Assessment, MAX_WAIT_MS, Pressure, assess};
pub use self::gauge::Gauge;
use self::lives::Lives;
use self::sizes::Sizes;
use self::sorting::Sorting;
use crate::blocks;
use crate::catalog::Catalog;
use crate::contents::{self, Piece};
use crate::error::{Error, Fault};
use crate::kept::{Haul, Kept};
use crate::keys::Writes;
use crate::ledger::View;
use crate::listing::Listing;
use crate::parts::Parts;
use crate::repair::{self, Listed, Spoilt};
use crate::segments::SegmentId;
use crate::transfer::Exports;

/// The most segments that one step looks at. Those that it empties share one commit.
const SEGMENTS_PER_STEP: usize = 8;
/// A merge needs room for its output before its input goes, but seldom more than this, unless compaction is behind.
const USUAL_COMPACTION_BYTES: u64 = 512 << 20;
/// The disk is short of room while less than so many times the threshold for a nearly full disk is free. The log is
/// then no longer kept for transfers, so that no send is refused for it.
const THRESHOLDS_WHEN_SHORT: u64 = 2;
/// A subject is refused once it has stored eight times the room that is left. So no file is left for an export unless what the
/// segments hold, divided by this, is free besides.
const SHARES_DIVISOR: u64 = 4;

/// What reclaiming remembers. None of it need outlast the run.
#[derive(Default)]
pub struct Reclaimer {
    pressure: Pressure,
    /// Room is wanted at once, so every segment is looked at after each checkpoint.
    is_impatient: bool,
    sizes: Sizes,
    has_room_for_transfers: bool,
    has_room_for_leftovers: bool,
    has_had_spaces: bool,
    agenda: Agenda,
    lives: Lives,
    sorting: Sorting,
    /// How many messages had been repaired when `evacuating` was last filled.
    repairs: u64,
    /// The damaged segments that are emptied at their next look, however much of them is held.
    evacuating: BTreeSet<SegmentId>,
}

impl Reclaimer {
    /// See [`crate::Store::reclaim`].
    pub fn step(
        &mut self,
        parts: &Parts,
        kept: &Kept,
        exports: &Exports,
        gauge: &Gauge,
        room_wanted: RoomWanted,
        done: &mut Vec<Done>,
    ) -> Result<bool, Error> {
        parts.leftovers.release(&parts.spares, exports.reads_segment(&parts.ledger.view().catalog))?;
        self.watch_room(parts, gauge, room_wanted)?;
        let checkpoints = parts.counters.checkpoints.get();
        let is_measuring = self.sizes.step(&parts.ledger.view(), checkpoints)?;
        gauge.set_sizes(self.sizes.totals());
        self.watch_repairs(parts);
        let catalog = parts.ledger.view().catalog;
        let changed_topics = self.agenda.plan(&catalog, &self.sizes, self.is_impatient);
        self.lives.forget_scans(|topic| changed_topics.contains(&topic));
        self.lives.expire(&catalog);

        let wanted =
            exports.log_wanted_from(&catalog).filter(|_| self.has_room_for_transfers).map(SegmentId::of);
        // A backup must not be the reason why sends are refused.
        let backed_up = parts.backup_pin.segments_to_keep(parts).filter(|_| !self.pressure.is_short);
        let (mut emptied, mut haul) = (Vec::new(), Haul::default());
        for _ in 0..SEGMENTS_PER_STEP {
            let Some(segment) = self.agenda.pop() else { break };
            if !catalog.segments.contains_key(&segment) {
                continue;
            }
            self.sizes.invalidate(segment);
            let is_pinned = backed_up.as_ref().is_some_and(|it| it.segments.contains_key(&segment));
            if is_pinned || !segment.is_kept() && wanted.is_some_and(|first| segment >= first) {
                self.agenda.defer(segment, catalog.version, catalog.now());
            } else if let Some(survivors) = self.consider(parts, kept, segment, haul.bytes(), done)? {
                emptied.push(segment);
                haul.append(survivors);
            }
            if haul.bytes() >= parts.options.segment_bytes as usize / 4 {
                break;
            }
        }
        if emptied.is_empty() {
            // A transfer's scan would miss what is moved meanwhile.
            let may_sort = !self.pressure.is_short && backed_up.is_none() && exports.is_empty();
            return Ok(self.agenda.has_work()
                || is_measuring
                || may_sort && self.sort(parts, kept, exports, done)?);
        }
        self.remove(parts, kept, exports, &emptied, haul).map(|()| true)
    }

    /// Looks at one window, and [sorts](sorting) it if that pays. Says whether there was one.
    fn sort(
        &mut self,
        parts: &Parts,
        kept: &Kept,
        exports: &Exports,
        done: &mut Vec<Done>,
    ) -> Result<bool, Error> {
        let view = parts.ledger.view();
        if !view.index.has_slack() {
            return Ok(false);
        }
        let Some(window) = self.sorting.next_window(parts, &view)? else { return Ok(false) };
        let (mut emptied, mut survivors, mut sorted) = (Vec::new(), Haul::default(), Haul::default());
        for segment in window {
            self.evacuating.insert(segment);
            if let Some(haul) = self.consider(parts, kept, segment, survivors.bytes(), done)? {
                self.sizes.invalidate(segment);
                emptied.push(segment);
                survivors.append(haul);
            }
        }
        if !emptied.is_empty() {
            sorted.append(survivors);
            self.remove(parts, kept, exports, &emptied, sorted)?;
            // Blocks that have been joined would otherwise be written again with each segment's worth of new ones.
            if emptied[0].is_kept() {
                kept.close_any();
            }
            parts.counters.segments_sorted.add(emptied.len());
        }
        Ok(true)
    }

    /// Empties a segment now, however much of it is held, and says whether that was possible.
    pub fn evacuate(
        &mut self,
        parts: &Parts,
        kept: &Kept,
        exports: &Exports,
        segment: SegmentId,
        done: &mut Vec<Done>,
    ) -> Result<bool, Error> {
        self.evacuating.insert(segment);
        let Some(haul) = self.consider(parts, kept, segment, 0, done)? else { return Ok(false) };
        self.sizes.invalidate(segment);
        self.remove(parts, kept, exports, &[segment], haul).map(|()| true)
    }

    /// From now on nothing is copied that the last checkpoint does not hold.
    pub fn forget_scans(&mut self) {
        self.lives.forget_scans(|_| true);
    }

    /// Has a segment measured and assessed again, because its contents have changed.
    pub fn look_again(&mut self, segment: SegmentId) {
        self.sizes.invalidate(segment);
        self.agenda.look_again(segment);
    }

    /// Gives false only if a segment certainly has no message of these topics.
    pub fn may_have_topics(&self, catalog: &Catalog, segment: SegmentId, topics: &BTreeSet<TopicId>) -> bool {
        self.sizes.may_have_topics(catalog, segment, topics)
    }

    /// Stores the survivors of some segments, and then removes those.
    fn remove(
        &mut self,
        parts: &Parts,
        kept: &Kept,
        exports: &Exports,
        emptied: &[SegmentId],
        haul: Haul,
    ) -> Result<(), Error> {
        let (messages, bytes) = (haul.count(), haul.bytes());
        kept.commit(parts, haul, Writes::default(), |catalog| {
            catalog.segments.retain(|segment, _| !emptied.contains(segment));
        })?;
        parts.counters.relocated_messages.add(messages);
        parts.counters.relocated_bytes.add(bytes);
        parts.counters.segments_reclaimed.add(emptied.len());
        let is_exported = exports.reads_segment(&parts.ledger.view().catalog);
        for &segment in emptied {
            self.agenda.remove(segment);
            let length = parts.segments.sound_length(segment);
            if let Some(length) = length.filter(|_| self.has_room_for_leftovers && is_exported(segment)) {
                parts.leftovers.add(segment, length);
                parts.segments.forget(segment);
            } else {
                parts.spares.take_back(segment, parts.segments.forget(segment))?;
            }
        }
        Ok(())
    }

    fn watch_room(&mut self, parts: &Parts, gauge: &Gauge, wanted: RoomWanted) -> Result<(), Error> {
        let Room {
            free_bytes: free, threshold_bytes: threshold, merge_bytes, reserve_bytes: reserve, ..
        } = measure_room(parts)?;
        let held: u64 = parts.ledger.view().catalog.segments.values().copied().map(u64::from).sum();
        let floor = threshold.saturating_mul(THRESHOLDS_WHEN_SHORT).saturating_add(held / SHARES_DIVISOR);
        self.has_room_for_leftovers = free >= floor && wanted == RoomWanted::No;
        if !self.has_room_for_leftovers && parts.leftovers.release(&parts.spares, |_| false)? {
            return self.watch_room(parts, gauge, wanted);
        }
        let nearly_full = gauge.judge_fullness(free, threshold, parts);
        if nearly_full {
            parts.backup_pin.give_up_room(parts);
        }
        let headroom = free.saturating_sub(merge_bytes + reserve / 2);
        // A nearly full node leads only shards that refuse sends anyway, and moving those is what makes room.
        self.has_room_for_transfers =
            free >= threshold.saturating_mul(THRESHOLDS_WHEN_SHORT) || nearly_full && headroom > 0;
        self.is_impatient = nearly_full || wanted == RoomWanted::Here;
        let pressure = Pressure {
            is_urgent: nearly_full || wanted != RoomWanted::No,
            is_short: self.is_impatient || free < threshold.saturating_mul(THRESHOLDS_WHEN_SHORT),
        };
        if std::mem::replace(&mut self.pressure, pressure) != pressure {
            self.agenda.look_at_all_again();
        }
        // A node that has been drained writes too little to need a spare or a reserve.
        let has_spaces = !parts.ledger.view().catalog.summaries.is_empty();
        self.has_had_spaces |= has_spaces;
        let is_drained = self.has_had_spaces && !has_spaces;
        parts.spares.pause(pressure.is_short || is_drained)?;
        if is_drained {
            parts.disk.set_reserve(0);
        } else if headroom >= reserve {
            parts.disk.set_reserve(reserve);
        }
        Ok(())
    }

    /// A read tries a repaired message's first place first, and a disk can take seconds to fail at a bad sector.
    fn watch_repairs(&mut self, parts: &Parts) {
        let repairs = parts.counters.repaired_messages.get();
        if std::mem::replace(&mut self.repairs, repairs) != repairs {
            self.evacuating = parts.segments.damaged();
            self.evacuating.iter().for_each(|&segment| self.agenda.look_again(segment));
        }
    }

    /// Gives a segment's survivors if it is to be emptied, and else notes when to look again.
    fn consider(
        &mut self,
        parts: &Parts,
        kept: &Kept,
        segment: SegmentId,
        hauled: usize,
        done: &mut Vec<Done>,
    ) -> Result<Option<Haul>, Error> {
        (parts.options.give_way)();
        parts.counters.segments_assessed.add(1);
        let view = parts.ledger.view();
        let mut next_at = view.catalog.now();
        let assessment = match self.evacuating.remove(&segment) {
            true => Ok(Assessment::Empty),
            false => assess(parts, &view, &mut self.lives, segment, self.pressure),
        };
        let survivors = assessment.and_then(|assessment| match assessment {
            Assessment::Empty => {
                kept.close(segment);
                gather(parts, &mut self.lives, segment, &mut next_at)
            }
            Assessment::Later(time) => {
                next_at = time;
                Ok(None)
            }
        });
        match survivors {
            // Copying must leave room for the log, without which no checkpoint can be made.
            Ok(Some(haul))
                if haul.count() == 0 || 2 * (hauled + haul.bytes()) as u64 <= parts.disk.free_bytes()? =>
            {
                return Ok(Some(haul));
            }
            Ok(_) => {}
            Err(fault) => {
                fault.report(done)?;
                next_at = next_at.saturating_add(MAX_WAIT_MS);
            }
        }
        self.agenda.defer(segment, view.catalog.version, next_at);
        Ok(None)
    }
}

/// The free room and the thresholds, without the sizes of the segments and the spaces.
pub fn measure_room(parts: &Parts) -> Result<Room, Error> {
    let checkpoints = parts.counters.checkpoints.get();
    let index = parts.ledger.view().index;
    let merge_bytes = index.bytes().min(USUAL_COMPACTION_BYTES).max(index.merge_bytes());
    Ok(Room {
        free_bytes: parts.disk.free_bytes()?,
        threshold_bytes: parts.options.min_free_bytes.saturating_add(merge_bytes),
        merge_bytes,
        reserve_bytes: parts.options.reserve_bytes(),
        checkpoints,
        ..Room::default()
    })
}

/// Reads all that is still held in a segment. `None` if some of it cannot be judged yet, or awaits a repair. In that case
/// `next_look` is put off.
fn gather(
    parts: &Parts,
    lives: &mut Lives,
    segment: SegmentId,
    next_look: &mut LogTime,
) -> Result<Option<Haul>, Fault> {
    let view = parts.ledger.view();
    // One message of each life is read first. Its lookup usually shows that the others need not be.
    let (mut firsts, mut others, mut seen) = (Listing::default(), Vec::new(), foldhash::HashSet::default());
    for piece in contents::encoded_pieces(&*view.index, segment.at(0)) {
        (parts.options.give_way)();
        let piece = piece?;
        match view.catalog.fate(&piece.label) {
            None => return Ok(None),
            Some(Fate::Gone) => continue,
            Some(Fate::Ask | Fate::RecentUntil(_)) => {}
        }
        let mut piece = lives.sift(parts, &view, &piece)?;
        firsts.add(
            piece.label,
            piece.items.extract_if(.., |item| seen.insert((piece.label.space, item.position.life))),
        );
        others.push(piece);
    }
    let mut haul = Haul::default();
    let mut spoilt = haul_survivors(parts, &view, lives, firsts, &mut haul)?;
    let mut rest = Listing::default();
    for Piece { label, items } in others {
        let has_gone = lives.judge(&view, &label);
        rest.add(label, items.into_iter().filter(|item| !has_gone(item.position)));
    }
    spoilt.extend(haul_survivors(parts, &view, lives, rest, &mut haul)?);
    if repair::suspect_those_held(parts, spoilt)? {
        *next_look = next_look.saturating_add(MAX_WAIT_MS);
        return Ok(None);
    }
    Ok(Some(haul))
}

/// Reads some messages, adds those that are held to `haul`, and gives those that are not intact.
fn haul_survivors(
    parts: &Parts,
    view: &View,
    lives: &mut Lives,
    mut listing: Listing,
    haul: &mut Haul,
) -> Result<Vec<Spoilt>, Fault> {
    let mut spoilt = Vec::new();
    while !listing.is_empty() {
        listing.read_some(parts, |label, item, listed| {
            match listed {
                Listed::Intact(message)
                    if lives.is_survivor(parts, view, &label, item.position, &message)? =>
                {
                    let first = blocks::first_survivor(item.seqs(), |seq| {
                        let at = Position::new(item.position.life, seq);
                        lives.is_survivor(parts, view, &label, at, &message).map(|survives| !survives)
                    })?;
                    haul.push_survivors(parts, (label, item), &message, first)?;
                }
                Listed::Intact(_) => {}
                Listed::Spoilt(message) => spoilt.push(message),
                Listed::Gone => unreachable!("nothing is removed or erased during a step of reclaiming"),
            }
            Ok::<_, Fault>(())
        })?;
    }
    Ok(spoilt)
}
