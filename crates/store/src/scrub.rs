//! Goes round and round over what nobody reads, so that damage is found while there are other copies.
//!
//! It makes three rounds side by side: the messages that may be held, the index's files, and the
//! index's entries. The last is for garbage, which stays wherever no new keys bring a compaction.

use std::time::Duration;

use runnel_model::storage::Done;
use runnel_model::summary::Fate;

use crate::contents;
use crate::error::Error;
use crate::index::Verdict;
use crate::keys::{self, Writes};
use crate::ledger::View;
use crate::listing::Listing;
use crate::parts::Parts;
use crate::repair::{self, Listed};
use crate::segments::SegmentId;

/// A round over the messages, or over the index's files, takes no longer than this, however much is stored.
const ROUND: Duration = Duration::from_hours(5 * 24);
/// Each step checks at least this much of the segments, and as much of the index's files.
const MIN_STEP_BYTES: u64 = 256 << 10;
/// A read, or a look at a segment's contents, counts as so many bytes beside its own.
const READ_OVERHEAD_BYTES: u64 = 1 << 10;
/// A round saves its place so many times, but at most once in so many segments.
const SAVES_PER_ROUND: u64 = 256;
const MIN_SEGMENTS_PER_SAVE: u64 = 8;
/// Each step judges so many entries, and more on a busy node, so that the round always ends.
const MIN_SURVEYED: u64 = 4 << 10;
const MAX_SURVEYED: u64 = 64 << 10;
/// Or only so many, if the last step met little garbage and the node has not been writing since.
const IDLY_SURVEYED: u64 = 512;
/// A node is taken to be writing if its log has grown by this much between two steps.
const WRITING_BYTES: u64 = 64 << 10;
/// The whole index is rewritten when one part in so many is garbage.
const SWEEP_AT_ONE_IN: u64 = 4;

/// Where the rounds go on after a restart. Both go from the highest id to the lowest, so new data never prolongs them.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ScrubPlace {
    /// The segment that is being checked.
    #[prost(uint32, optional, tag = "1")]
    segment: Option<u32>,
    /// See [`crate::Index::scrub`].
    #[prost(uint64, optional, tag = "2")]
    table: Option<u64>,
}

/// How far the rounds over the messages and the index's files have got.
pub struct Scrubber {
    place: ScrubPlace,
    /// What is left of the present segment, once its contents have been read.
    listing: Option<Listing>,
    unsaved_bytes: u64,
    /// The round over the index's files has begun since the store was opened.
    is_whole_round: bool,
}

impl Scrubber {
    pub fn new(place: ScrubPlace) -> Scrubber {
        Scrubber { place, listing: None, unsaved_bytes: 0, is_whole_round: false }
    }

    /// Does the share of a round that falls into `span`. Says whether the round over the messages goes on.
    pub fn step(&mut self, parts: &Parts, span: Duration, done: &mut Vec<Done>) -> Result<bool, Error> {
        let view = parts.ledger.view();
        let share = |bytes: u64| MIN_STEP_BYTES.max((bytes as f64 * span.div_duration_f64(ROUND)) as u64);
        self.is_whole_round |= self.place.table.is_none();
        parts.ledger.scrub(share(view.index.bytes()) as usize, &mut self.place.table)?;
        if self.is_whole_round && self.place.table.is_none() {
            parts.counters.index_scrubs.add(1);
        }

        let (segments, segment_bytes) = (&view.catalog.segments, u64::from(parts.options.segment_bytes));
        let stored = segments.values().map(|&length| segment_bytes.max(length.into())).sum();
        let (mut spent, mut spoilt) = (0, Vec::new());
        self.place.segment = self.place.segment.or(segments.keys().next_back().map(|newest| newest.0));
        while spent < share(stored)
            && let Some(segment) = self.place.segment.map(SegmentId)
        {
            match &mut self.listing {
                None => {
                    self.listing = Some(list(&view, segment)?);
                    spent += READ_OVERHEAD_BYTES;
                }
                Some(listing) if listing.is_empty() || !segments.contains_key(&segment) => {
                    self.listing = None;
                    self.place.segment = segments.range(..segment).next_back().map(|(next, _)| next.0);
                }
                Some(listing) => {
                    let read = listing.read_some(parts, |_, _, listed| {
                        match listed {
                            Listed::Intact(message) => parts.counters.scrubbed_bytes.add(message.0.len()),
                            Listed::Spoilt(message) => spoilt.push(message),
                            Listed::Gone => {}
                        }
                        Ok::<_, Error>(())
                    })?;
                    spent += READ_OVERHEAD_BYTES + u64::from(read.length);
                }
            }
        }
        if let Err(fault) = repair::suspect_those_held(parts, spoilt) {
            fault.report(done)?;
        }
        self.unsaved_bytes += spent;
        if self.unsaved_bytes >= (stored / SAVES_PER_ROUND).max(MIN_SEGMENTS_PER_SAVE * segment_bytes) {
            self.save(parts)?;
        }
        Ok(self.place.segment.is_some())
    }

    fn save(&mut self, parts: &Parts) -> Result<(), Error> {
        self.unsaved_bytes = 0;
        // On a full disk the commit would wait for room, and hold up the reclaiming that shares this thread.
        if parts.disk.free_bytes()? <= parts.options.min_free_bytes {
            return Ok(());
        }
        parts.ledger.commit(Writes::default(), |catalog| catalog.standing.scrub = self.place)
    }
}

/// The messages of a segment that may be held.
fn list(view: &View, segment: SegmentId) -> Result<Listing, Error> {
    let mut listing = Listing::default();
    for piece in contents::encoded_pieces(&*view.index, segment.at(0)) {
        let piece = piece?;
        if view.catalog.fate(&piece.label) != Some(Fate::Gone) {
            listing.add(piece.label, piece.decode()?.items);
        }
    }
    Ok(listing)
}

/// How far the round over the index's entries has got, and what it has seen.
#[derive(Default)]
pub struct Survey {
    /// The next key, during a round.
    from: Option<Vec<u8>>,
    /// How many checkpoints and reclaimed segments there had been when the last round began. Only those make garbage.
    causes: Option<u64>,
    /// The count of entries written, at the last step.
    written: u64,
    /// The log's bytes at the last step, if that met little garbage.
    clean_at: Option<u64>,
    bytes: u64,
    garbage: u64,
}

impl Survey {
    /// If a round has just ended and found enough garbage to pay for a sweep, gives about how much that would write.
    /// A step that `is_urgent` is as long as any, and settles for half as much garbage.
    pub fn step(&mut self, parts: &Parts, is_urgent: bool) -> Result<Option<u64>, Error> {
        let View { catalog, index } = parts.ledger.view();
        let causes = parts.counters.checkpoints.get() + parts.counters.segments_reclaimed.get();
        if self.from.is_none() && self.causes.replace(causes) == Some(causes) {
            return Ok(None);
        }
        let written = parts.counters.index_entries.get();
        let written = written - std::mem::replace(&mut self.written, written);
        // Writing brings merges, which drop the garbage in the levels that they reach.
        let unreached_share =
            index.bytes().saturating_sub(index.merge_bytes()) as f64 / index.bytes().max(1) as f64;
        let count = ((written as f64 * unreached_share) as u64 / 4).clamp(MIN_SURVEYED, MAX_SURVEYED);
        let logged = parts.counters.log_bytes.get();
        let is_idle = self.clean_at.is_some_and(|before| logged < before + WRITING_BYTES);
        let count = if is_idle { IDLY_SURVEYED } else { count };
        let (count, before) = (if is_urgent { MAX_SURVEYED } else { count }, (self.bytes, self.garbage));

        let mut entries = index.range(self.from.take().unwrap_or_default()..keys::all().end);
        for entry in entries.by_ref().take(count as usize) {
            let (key, value) = entry?;
            let bytes = (key.len() + value.len()) as u64;
            self.bytes += bytes;
            self.garbage += if catalog.verdict(&key, &value) == Verdict::Keep { 0 } else { bytes };
        }
        let is_clean = (self.garbage - before.1) * 2 * SWEEP_AT_ONE_IN < self.bytes - before.0;
        self.clean_at = is_clean.then_some(logged);
        self.from = entries.next().transpose()?.map(|(key, _)| key.to_vec());
        if self.from.is_some() {
            return Ok(None);
        }
        let (bytes, garbage) = (std::mem::take(&mut self.bytes), std::mem::take(&mut self.garbage));
        let one_in = if is_urgent { 2 * SWEEP_AT_ONE_IN } else { SWEEP_AT_ONE_IN };
        let pays = garbage * one_in >= bytes && garbage >= u64::from(parts.options.segment_bytes / 32);
        Ok(pays.then(|| index.bytes().min(bytes - garbage)))
    }
}
