//! Goes round and round over what nobody reads, so that damage is found while there are other copies.
//!
//! It makes three rounds side by side: the messages that may be held, the index's files, and the
//! index's entries. The last is for garbage, which stays wherever no new keys bring a compaction.

use runnel_model::message::Address;
use runnel_model::storage::Done;
use runnel_model::summary::Fate;

use crate::contents::{self, Piece};
use crate::error::Error;
use crate::index::Verdict;
use crate::keys;
use crate::ledger::View;
use crate::parts::Parts;
use crate::repair::{self, Listed};

/// Each step checks about this much of the segments,
const MESSAGE_BYTES: usize = 768 << 10;
/// counting this much for each read beside its bytes,
const READ_OVERHEAD_BYTES: usize = 1 << 10;
/// and this much of the index's files.
const INDEX_BYTES: usize = 256 << 10;
/// Each step judges so many entries, and more on a busy node, so that the round always ends.
const MIN_SURVEYED: u64 = 4 << 10;
const MAX_SURVEYED: u64 = 64 << 10;
/// Or only so many, if the last step met little garbage and the node has not been writing since.
const IDLY_SURVEYED: u64 = 512;
/// A node is taken to be writing if its log has grown by this much between two steps.
const WRITING_BYTES: u64 = 64 << 10;
/// The whole index is rewritten when one part in so many is garbage.
const SWEEP_AT_ONE_IN: u64 = 4;

/// How far the round over the messages has got.
#[derive(Default)]
pub struct Scrubber {
    /// The rest of the round, the present segment last: the address of the next piece in each.
    round: Vec<Address>,
    /// How many messages of the present piece are done.
    checked: usize,
}

impl Scrubber {
    /// Says whether the round over the messages goes on.
    pub fn step(&mut self, parts: &Parts, done: &mut Vec<Done>) -> Result<bool, Error> {
        parts.ledger.scrub(INDEX_BYTES)?;
        let view = parts.ledger.view();
        if self.round.is_empty() {
            self.round = view.catalog.segments.keys().map(|segment| segment.at(0)).collect();
        }
        // To seek is to look into every table of the index, and a kept segment may have a piece for each message.
        let (mut spent, mut open) = (0, None);
        while spent < MESSAGE_BYTES
            && let Some(from) = self.round.pop()
        {
            spent += READ_OVERHEAD_BYTES;
            let mut pieces = open.take().unwrap_or_else(|| contents::pieces(&*view.index, from));
            let Some(piece) = pieces.next().transpose()? else { continue };
            let first = piece.items[0].location.address;
            // A checkpoint may have put another piece before the one that was begun.
            let checked = if first == from { self.checked } else { 0 };
            let stopped = check(parts, &view, &piece, checked, &mut spent, done)?;
            self.checked = stopped.unwrap_or(0);
            self.round.push(Address(first.0 + u64::from(stopped.is_none())));
            open = stopped.is_none().then_some(pieces);
        }
        Ok(!self.round.is_empty())
    }
}

/// Checks a piece's messages from one on. Says where it stopped, unless it is done with the piece.
fn check(
    parts: &Parts,
    view: &View,
    Piece { label, items }: &Piece,
    from: usize,
    spent: &mut usize,
    done: &mut Vec<Done>,
) -> Result<Option<usize>, Error> {
    *spent += items.len();
    if view.catalog.fate(label) == Some(Fate::Gone) {
        return Ok(None);
    }
    let (mut spoilt, mut stopped) = (Vec::new(), None);
    for (at, &item) in items.iter().enumerate().skip(from) {
        if *spent >= MESSAGE_BYTES {
            stopped = Some(at);
            break;
        }
        *spent += READ_OVERHEAD_BYTES + item.location.length as usize;
        match Listed::read(parts, *label, item)? {
            Listed::Intact(message) => parts.counters.scrubbed_bytes.add(message.0.len()),
            Listed::Spoilt(message) => spoilt.push(message),
            Listed::Gone => break,
        }
    }
    if let Err(fault) = repair::suspect_those_held(parts, spoilt) {
        fault.report(done)?;
    }
    Ok(stopped)
}

/// How far the round over the index's entries has got, and what it has seen.
#[derive(Default)]
pub struct Survey {
    /// The next key, during a round.
    from: Option<Vec<u8>>,
    /// Of the catalog when the last round began. Garbage arises only with a new one.
    version: Option<u64>,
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
        if self.from.is_none() && self.version.replace(catalog.version) == Some(catalog.version) {
            return Ok(None);
        }
        let written = parts.counters.index_entries.get();
        let count =
            ((written - std::mem::replace(&mut self.written, written)) / 4).clamp(MIN_SURVEYED, MAX_SURVEYED);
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
