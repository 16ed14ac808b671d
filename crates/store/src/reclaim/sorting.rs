//! Chooses segments of the log whose messages are worth sorting by channel.
//!
//! A conversation that is not in the page cache costs a random read for each message, as long as it lies where it was written.
//! Reclaiming sorts what it copies, so a *window* of neighbouring segments is sorted by emptying it. That writes its messages a
//! second time, and so is done only for those that will stay for hours. Journal 1843 has the figures.
//!
//! What is copied is also [packed](crate::blocks), so a window is sorted too if that halves it. Among thousands of streams, one
//! window has only a few dozen messages of each. So each full kept segment is a window in its turn, which joins their blocks.

use std::sync::atomic::Ordering::Relaxed;

use runnel_model::summary::Fate;

use crate::blocks::MAX_PLAIN_BYTES;
use crate::blocks::packing::MIN_MESSAGES;
use crate::catalog::Catalog;
use crate::contents::{self, Item, Label};
use crate::error::Error;
use crate::kept::Haul;
use crate::ledger::View;
use crate::parts::Parts;
use crate::read::Verified;
use crate::read_ahead::{MAX_SPAN_BYTES, Span};
use crate::segments::SegmentId;

/// A window is sorted in memory. It has up to so many segments, but no further one once it has so many messages.
const WINDOW_SEGMENTS: usize = 4;
const WINDOW_MESSAGES: u64 = 170_000;
/// Only messages count whose history lasts this much longer. So those of a topic with the default settings never do.
const MIN_STAY_MS: u64 = 2 * 3_600_000;
/// Sorting must save half of the reads, and one for each so many bytes that it writes.
const MAX_BYTES_PER_SAVED_READ: u64 = 4 << 10;
/// What packing would save is guessed from so many stretches, each of up to so many messages.
const SAMPLES: u64 = 16;
const SAMPLE_MESSAGES: usize = 16;

/// How far the log and the kept segments have been looked at in this run.
#[derive(Default)]
pub struct Sorting {
    next: SegmentId,
    next_kept: SegmentId,
}

impl Sorting {
    /// Looks at the next window, and gives its segments if it is worth sorting. `None` if no window may be sorted now.
    pub fn next_window(&mut self, parts: &Parts, view: &View) -> Result<Option<Vec<SegmentId>>, Error> {
        let View { catalog, index } = view;
        let mut topics = catalog.summaries.values().flat_map(|summary| &summary.topics);
        if catalog.sortable_before == SegmentId(0) || !topics.any(|eras| eras.topic().history > MIN_STAY_MS) {
            return Ok(None);
        }
        let (mut window, mut staying, mut messages, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        let Some((segments, next)) = self.candidates(parts, catalog) else { return Ok(None) };
        let stays_until = catalog.now().saturating_add(MIN_STAY_MS);
        for segment in segments {
            if messages >= WINDOW_MESSAGES {
                break;
            }
            window.push(segment);
            *next = segment.next();
            for piece in contents::encoded_pieces(&**index, segment.at(0)) {
                let piece = piece?;
                let extent = piece.extent()?;
                (messages, bytes) = (messages + extent.messages, bytes + extent.bytes);
                if matches!(catalog.fate(&piece.label), Some(Fate::RecentUntil(end)) if end > stays_until) {
                    staying.extend(piece.decode()?.items.into_iter().map(|item| (piece.label, item)));
                }
            }
        }

        staying.sort_unstable_by_key(|&(label, item)| (label.space, item.position));
        let (mut channels, mut saved_reads) = (0, 0);
        for channel in
            staying.chunk_by(|a, b| (a.0.space, a.1.position.life) == (b.0.space, b.1.position.life))
        {
            channels += 1;
            let mut span = Span::of(channel[0].1.location);
            for (_, item) in &channel[1..] {
                if !span.try_add(item.location, MAX_SPAN_BYTES) {
                    (span, saved_reads) = (Span::of(item.location), saved_reads + 1);
                }
            }
        }
        // A kept segment was packed when it was written.
        let may_shrink = parts.allows_blocks.load(Relaxed) && !window[0].is_kept();
        let pays = saved_reads >= channels && saved_reads * MAX_BYTES_PER_SAVED_READ > bytes
            || may_shrink && 2 * saved_by_packing(parts, &staying) > bytes;
        Ok(Some(if pays { window } else { Vec::new() }))
    }

    /// The segments that the next window may have, and the mark to move past those that it takes.
    fn candidates(&mut self, parts: &Parts, catalog: &Catalog) -> Option<(Vec<SegmentId>, &mut SegmentId)> {
        let from = self.next_kept.max(SegmentId::FIRST_KEPT);
        let is_closed = |&(&segment, &length): &(&SegmentId, &u32)| {
            length >= parts.options.segment_bytes
                || segment.next().0 - SegmentId::FIRST_KEPT.0 < catalog.standing.kept_segments
        };
        // Larger windows would join earlier results again after every restart, into ever larger segments.
        let kept = catalog.segments.range(from..).next().filter(is_closed).map(|(&segment, _)| vec![segment]);
        let log = catalog.segments.range(self.next..catalog.sortable_before.max(self.next));
        let log = Vec::from_iter(log.take(WINDOW_SEGMENTS).map(|(&segment, _)| segment));
        if log.len() == WINDOW_SEGMENTS {
            Some((log, &mut self.next))
        } else {
            kept.filter(|_| parts.allows_blocks.load(Relaxed)).map(|kept| (kept, &mut self.next_kept))
        }
    }
}

/// Guesses how many bytes packing would save, from stretches at even steps through some sorted messages.
fn saved_by_packing(parts: &Parts, messages: &[(Label, Item)]) -> u64 {
    let bytes_of =
        |some: &[(Label, Item)]| some.iter().map(|(_, it)| u64::from(it.location.length)).sum::<u64>();
    let step = bytes_of(messages).div_ceil(SAMPLES).max(1);
    let (mut passed, mut saved) = (step / 2, 0);
    let stretches = messages.chunk_by(|a, b| (a.0.space, a.1.position.next()) == (b.0.space, b.1.position));
    for sample in stretches.flat_map(|stretch| stretch.chunks(SAMPLE_MESSAGES)) {
        let steps = (passed + bytes_of(sample)) / step - passed / step;
        passed += bytes_of(sample);
        let count = sample.len() as u64;
        if steps == 0 || count < MIN_MESSAGES || bytes_of(sample) / count > MAX_PLAIN_BYTES / MIN_MESSAGES {
            continue;
        }
        (parts.options.give_way)();
        let mut haul = Haul::default();
        for (label, item) in sample {
            if let Some(message) = parts.segments.read_quietly(item.location).and_then(Verified::intact) {
                haul.push_shared(*label, item.position, message.0);
            }
        }
        let plain = haul.bytes();
        haul.pack(parts);
        saved += steps * step * (plain - haul.bytes()) as u64 / bytes_of(sample);
    }
    saved
}
