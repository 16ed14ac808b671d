//! Reads many places of the log at the disk's speed, instead of waiting for each in turn.
//!
//! Places that lie close together are read as one *span*. The system is told of several spans at once, so that the device
//! works on all of them while this thread waits for the first. Each such batch is sized to take about [`BATCH_TIME`]. So
//! a device that is saturated gets small batches, and the log's syncs never find a long queue there.
//!
//! This is only a short cut. If it gives no bytes, or wrong ones, the caller reads that place by itself, and only that
//! read says what has gone or is damaged.

use std::collections::VecDeque;
use std::time::Duration;

use runnel_model::message::Location;

use crate::parts::Parts;
use crate::segments::SegmentId;

/// See the module.
const BATCH_TIME: Duration = Duration::from_millis(3);
const MAX_BATCH_SPANS: usize = 128;
/// A batch that came from the page cache says nothing about the device, so the next is at most so many times larger.
const MAX_BATCH_GROWTH: usize = 16;
/// One more request costs a device about as much as it does to pass over this many bytes.
const MAX_GAP_BYTES: u64 = 16 << 10;
const MAX_SPAN_BYTES: u64 = 1 << 20;

/// See the module.
#[derive(Default)]
pub struct ReadAhead {
    /// The spans that have yet to be read, each with the number of its places.
    unread: VecDeque<(Location, usize)>,
    present: Span,
    /// How many spans the latest batch had, and how many of them are unread.
    batch_spans: usize,
    unread_of_batch: usize,
    batch_began: Duration,
}

#[derive(Default)]
struct Span {
    location: Location,
    /// `None` if it could not be read.
    bytes: Option<Vec<u8>>,
    untaken_places: usize,
}

impl ReadAhead {
    /// Says that a place will be [taken](ReadAhead::take), after those that have been planned so far.
    pub fn plan(&mut self, place: Location) {
        if let Some((span, places)) = self.unread.back_mut()
            && SegmentId::of(span.address) == SegmentId::of(place.address)
            && let Some(gap) = place.address.0.checked_sub(span.address.0 + u64::from(span.length))
            && let length = u64::from(span.length) + gap + u64::from(place.length)
            && gap <= MAX_GAP_BYTES
            && crate::is_tried("merge")
            && length <= MAX_SPAN_BYTES
        {
            (span.length, *places) = (length as u32, *places + 1);
        } else {
            self.unread.push_back((place, 1));
        }
    }

    /// The unchecked bytes at `place`, which must be the next that was planned. `now` is by any monotonic clock.
    pub fn take(&mut self, parts: &Parts, place: Location, now: Duration) -> Option<Vec<u8>> {
        if self.present.untaken_places == 0 {
            self.read_span(parts, now);
        }
        let Span { location, bytes, untaken_places } = &mut self.present;
        *untaken_places -= 1;
        if *location == place {
            return bytes.take();
        }
        // A copy, because a message that waits for a slow client must not keep a whole span in memory.
        Some(
            bytes.as_ref()?[(place.address.0 - location.address.0) as usize..][..place.length as usize]
                .to_vec(),
        )
    }

    fn read_span(&mut self, parts: &Parts, now: Duration) {
        if self.unread_of_batch == 0 {
            self.batch_spans = next_batch(self.batch_spans, now - self.batch_began).min(self.unread.len());
            (self.unread_of_batch, self.batch_began) = (self.batch_spans, now);
            if self.batch_spans > 1 && crate::is_tried("prefetch") {
                self.unread.range(..self.batch_spans).for_each(|&(span, _)| parts.segments.prefetch(span));
            }
        }
        let (location, untaken_places) = self.unread.pop_front().expect("each place is planned first");
        self.unread_of_batch -= 1;
        parts.counters.segment_reads.add(1);
        self.present = Span { location, bytes: parts.segments.read_quietly(location), untaken_places };
    }
}

/// How many spans a batch should have, after one of `spans` that `took` so long.
fn next_batch(spans: usize, took: Duration) -> usize {
    let growth = BATCH_TIME.div_duration_f64(took).min(MAX_BATCH_GROWTH as f64);
    ((spans as f64 * growth) as usize).clamp(1, MAX_BATCH_SPANS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_grow_on_a_quick_device_and_shrink_on_a_saturated_one() {
        let next = |spans, micros| next_batch(spans, Duration::from_micros(micros));
        assert_eq!([next(0, 0), next(1, 0), next(16, 100)], [1, 16, 128]);
        assert_eq!([next(1, 550), next(128, 40_000), next(1, 40_000)], [5, 9, 1]);
    }
}
