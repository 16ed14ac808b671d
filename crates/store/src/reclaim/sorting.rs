//! Chooses segments of the log whose messages are worth sorting by channel.
//!
//! A conversation that is not in the page cache costs a random read for each message, as long as it lies where it was written.
//! Reclaiming sorts what it copies, so a *window* of neighbouring segments is sorted by emptying it. That writes its messages a
//! second time, and so is done only for those that will stay for hours. Journal 1843 has the figures.

use runnel_model::summary::Fate;

use crate::contents;
use crate::error::Error;
use crate::ledger::View;
use crate::read_ahead::{MAX_SPAN_BYTES, Span};
use crate::segments::SegmentId;

/// A window is sorted in memory. It has up to so many segments, but no further one once it has so many messages.
const WINDOW_SEGMENTS: usize = 4;
const WINDOW_MESSAGES: u64 = 170_000;
/// Only messages count whose history lasts this much longer. So those of a topic with the default settings never do.
const MIN_STAY_MS: u64 = 2 * 3_600_000;
/// Sorting must save half of the reads, and one for each so many bytes that it writes.
const MAX_BYTES_PER_SAVED_READ: u64 = 4 << 10;

/// How far the log has been looked at in this run.
#[derive(Default)]
pub struct Sorting {
    next: SegmentId,
}

impl Sorting {
    /// Looks at the next window, and gives its segments if it is worth sorting. `None` if no window may be sorted now.
    pub fn next_window(&mut self, view: &View) -> Result<Option<Vec<SegmentId>>, Error> {
        let View { catalog, index } = view;
        let mut topics = catalog.summaries.values().flat_map(|summary| &summary.topics);
        if catalog.sortable_before <= self.next || !topics.any(|eras| eras.topic().history > MIN_STAY_MS) {
            return Ok(None);
        }
        let (mut window, mut staying, mut messages, mut bytes) = (Vec::new(), Vec::new(), 0, 0);
        let segments = catalog.segments.range(self.next..catalog.sortable_before).take(WINDOW_SEGMENTS);
        if segments.clone().count() < WINDOW_SEGMENTS {
            return Ok(None);
        }
        let stays_until = catalog.now().saturating_add(MIN_STAY_MS);
        for (&segment, _) in segments {
            if messages >= WINDOW_MESSAGES {
                break;
            }
            window.push(segment);
            self.next = segment.next();
            for piece in contents::encoded_pieces(&**index, segment.at(0)) {
                let piece = piece?;
                let extent = piece.extent()?;
                (messages, bytes) = (messages + extent.messages, bytes + extent.bytes);
                if matches!(catalog.fate(&piece.label), Some(Fate::RecentUntil(end)) if end > stays_until) {
                    staying.extend(piece.decode()?.items.into_iter().map(|item| (piece.label.space, item)));
                }
            }
        }

        staying.sort_unstable_by_key(|&(space, item)| (space, item.position));
        let (mut channels, mut saved_reads) = (0, 0);
        for channel in staying.chunk_by(|a, b| (a.0, a.1.position.life) == (b.0, b.1.position.life)) {
            channels += 1;
            let mut span = Span::of(channel[0].1.location);
            for (_, item) in &channel[1..] {
                if !span.try_add(item.location, MAX_SPAN_BYTES) {
                    (span, saved_reads) = (Span::of(item.location), saved_reads + 1);
                }
            }
        }
        let pays = saved_reads >= channels && saved_reads * MAX_BYTES_PER_SAVED_READ > bytes;
        Ok(Some(if pays { window } else { Vec::new() }))
    }
}
