//! Decides whether a segment is worth emptying now, and if not, when to look again.
//!
//! These are only guesses about cost. What is dropped is decided by [`Fate::Gone`], by [`Lives`] and, for
//! damaged bytes, by [`crate::repair::suspect_those_held`].

use runnel_model::ids::LogTime;
use runnel_model::summary::Fate;

use super::lives::Lives;
use crate::contents::{self, EncodedPiece, Item, Label, Piece};
use crate::error::{Error, Fault};
use crate::ledger::View;
use crate::parts::Parts;
use crate::read;
use crate::repair::Listed;
use crate::segments::SegmentId;

/// About what a moved message adds to the index. It counts as part of the message.
const MOVE_OVERHEAD_BYTES: u64 = 64;
/// How many messages are looked up to guess how much of a segment is held.
const SAMPLES: u64 = 32;
/// A look at a segment costs about as much as to copy one in so many of its bytes.
const LOOK_COST_DIVISOR: u64 = 16;
/// A message that is within its history is presumed to be held until it is this old, or as old as
/// its topic's `idle`. After that its channel may well have died or been deleted.
const PRESUMED_HELD_MS: u64 = 3_600_000;
/// A segment that had to stay is left alone for an eighth of its age. If that is more than the upper bound, it is
/// left until a part of it is due to go.
const MIN_WAIT_MS: u64 = 100;
pub const MAX_WAIT_MS: u64 = 900_000;

/// What to do with a segment.
#[derive(Debug)]
pub enum Assessment {
    /// Copy what is still held, and let it go.
    Empty,
    /// Look again at this time.
    Later(LogTime),
}

/// How much room a message takes where it is copied to.
pub fn cost(item: &Item) -> u64 {
    u64::from(item.location.length) + MOVE_OVERHEAD_BYTES
}

/// The [`cost`] of all of a piece's messages.
pub fn total_cost(piece: &EncodedPiece) -> Result<u64, Error> {
    piece.extent().map(|extent| extent.bytes + extent.messages * MOVE_OVERHEAD_BYTES)
}

/// How much effort reclaiming is worth at present.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Pressure {
    /// Messages are looked up even if they are probably held, and none is waited for to leave its history.
    pub is_urgent: bool,
    /// The disk is short of room, so a segment is emptied even if up to seven eighths of it must be copied.
    pub is_short: bool,
}

/// A segment is usually emptied when at most half of it is held, so each byte copied frees at least one.
pub fn assess(
    parts: &Parts,
    view: &View,
    lives: &mut Lives,
    segment: SegmentId,
    pressure: Pressure,
) -> Result<Assessment, Fault> {
    let urgent = pressure.is_urgent;
    let now = view.catalog.now();
    let (mut presumed, mut doubtful, mut is_dying) = (Vec::new(), Vec::new(), false);
    let (mut newest, mut next_change, mut last_leaving) = (0, LogTime::MAX, None);
    let mut next_end = LogTime::MAX;
    for piece in contents::encoded_pieces(&*view.index, segment.at(0)) {
        let piece = piece?;
        let label = piece.label;
        newest = newest.max(label.latest);
        let cold_after =
            view.catalog.heirs(label.space).find_map(|heir| heir.summary.cold_after(label.topic));
        match view.catalog.fate(&label) {
            None => return Ok(Assessment::Later(now.saturating_add(MIN_WAIT_MS))),
            Some(Fate::Gone) => {}
            Some(Fate::Ask) => doubtful.push(piece),
            Some(Fate::RecentUntil(until))
                if !urgent && cold_after.is_none() && is_leaving(&label, until, now) =>
            {
                last_leaving = last_leaving.max(Some(until));
            }
            Some(Fate::RecentUntil(until)) => {
                let idle = view
                    .catalog
                    .heirs(label.space)
                    .find_map(|heir| heir.summary.eras(label.topic))
                    .map_or(0, |eras| eras.topic().idle);
                // For this disk, a move to the bucket is like an expiry, which may come at any age.
                let idle = cold_after.map_or(idle, |quiet| 2 * quiet);
                if cold_after.is_some() {
                    next_end = next_end.min(now + now.saturating_sub(label.latest) / 8);
                }
                let doubted_at = label.latest.saturating_add(idle.min(PRESUMED_HELD_MS));
                if urgent || now > doubted_at {
                    is_dying |= !urgent && now <= doubted_at.saturating_add(idle.min(PRESUMED_HELD_MS));
                    doubtful.push(piece);
                    let ends =
                        [until, label.latest.saturating_add(idle)].into_iter().filter(|&end| end >= now);
                    next_end = ends.fold(next_end, LogTime::min);
                } else {
                    presumed.push(piece);
                    next_change = next_change.min(until).min(doubted_at);
                }
            }
        }
    }
    if let Some(until) = last_leaving {
        return Ok(Assessment::Later(now.saturating_add(until.abs_diff(now) + 1)));
    }

    let file_bytes = parts.segments.file_bytes(segment)?;
    let limit = match (pressure.is_short, is_dying) {
        (true, _) => file_bytes - file_bytes / 8,
        // Channels that began together die together. To copy at half would be to copy those that are next.
        (false, true) => file_bytes / 8,
        (false, false) => file_bytes / 2,
    };
    let presumed = presumed.iter().map(total_cost).sum::<Result<u64, _>>()?;
    let doubtful =
        doubtful.iter().map(|piece| lives.remainder(view, piece)).collect::<Result<Vec<_>, _>>()?;
    let in_doubt: u64 = doubtful.iter().flat_map(|piece| &piece.items).map(cost).sum();
    let mut held = presumed + in_doubt;
    if presumed <= limit && held > limit {
        held = presumed + sample(parts, view, lives, &doubtful, in_doubt, urgent)?;
    }
    if held <= limit {
        return Ok(Assessment::Empty);
    }
    let rested = match now.saturating_sub(newest) / 8 {
        wait @ ..=MAX_WAIT_MS => now.saturating_add(wait.max(MIN_WAIT_MS)),
        _ => next_end.saturating_add(MAX_WAIT_MS),
    };
    Ok(Assessment::Later(if presumed > limit { rested.max(next_change) } else { rested }))
}

/// Whether messages are in the second half of their history. A quiet shard's time lags, so they
/// count a little beyond its end too, but not for so long as to pin a segment.
fn is_leaving(label: &Label, until: LogTime, now: LogTime) -> bool {
    let history = until - label.latest;
    (until - history / 2..=until.saturating_add(history / 8)).contains(&now)
}

/// Guesses how much of the pieces' `total` cost is held, from messages at even steps through it.
fn sample(
    parts: &Parts,
    view: &View,
    lives: &mut Lives,
    pieces: &[Piece],
    total: u64,
    is_urgent: bool,
) -> Result<u64, Fault> {
    let step = total.div_ceil(SAMPLES);
    let at_stake = if is_urgent { step } else { step / LOOK_COST_DIVISOR };
    let (mut passed, mut held) = (step / 2, 0);
    for Piece { label, items } in pieces {
        for item in items {
            let steps = (passed + cost(item)) / step - passed / step;
            passed += cost(item);
            if steps > 0 {
                let is_held = match Listed::read(parts, *label, *item)? {
                    Listed::Intact(message) => match message.stored().key() {
                        Some(key) => {
                            read::inherited_record(view, label.space, key)?.keeps_locally(item.position)
                        }
                        None => lives.may_be_held(parts, view, label, item.position, steps * at_stake)?,
                    },
                    Listed::Spoilt(_) | Listed::Gone => false,
                };
                held += if is_held { steps * step } else { 0 };
            }
        }
    }
    Ok(held)
}
