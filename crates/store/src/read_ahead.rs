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
/// A larger gap is passed over too while one in so many of the span's bytes is wanted.
const MAX_SPARSENESS: u64 = 4;
pub const MAX_SPAN_BYTES: u64 = 1 << 20;

/// Some places of one segment that are read together.
#[derive(Clone, Copy, Default)]
pub struct Span {
    pub location: Location,
    pub places: usize,
    wanted_bytes: u64,
}

impl Span {
    pub fn of(place: Location) -> Span {
        Span { location: place, places: 1, wanted_bytes: place.length.into() }
    }

    /// Adds a place if it follows closely enough, and the span would have at most `most_bytes`.
    pub fn try_add(&mut self, place: Location, most_bytes: u64) -> bool {
        let Location { address, length } = self.location;
        let Some(gap) = place.address.0.checked_sub(address.0 + u64::from(length)) else { return false };
        let length = u64::from(length) + gap + u64::from(place.length);
        let wanted_bytes = self.wanted_bytes + u64::from(place.length);
        let fits = SegmentId::of(address) == SegmentId::of(place.address)
            && length <= most_bytes
            && (gap <= MAX_GAP_BYTES || length <= MAX_SPARSENESS * wanted_bytes);
        if fits {
            (self.location.length, self.places, self.wanted_bytes) =
                (length as u32, self.places + 1, wanted_bytes);
        }
        fits
    }
}

/// See the module.
#[derive(Default)]
pub struct ReadAhead {
    unread: VecDeque<Span>,
    /// The one that was read last.
    present: SpanBytes,
    /// How many spans the latest batch had, and how many of them are unread.
    batch_spans: usize,
    unread_of_batch: usize,
    batch_began: Duration,
}

impl ReadAhead {
    /// Says that a place will be [taken](ReadAhead::take), after those that have been planned so far.
    pub fn plan(&mut self, place: Location) {
        self.plan_within(place, usize::MAX);
    }

    /// The same, but the place begins a new span if the last has so many.
    pub fn plan_within(&mut self, place: Location, most_places: usize) {
        if !self
            .unread
            .back_mut()
            .is_some_and(|span| span.places < most_places && span.try_add(place, MAX_SPAN_BYTES))
        {
            self.unread.push_back(Span::of(place));
        }
    }

    /// Whether the next place has been read already. A job that paused now would have to read it again.
    pub fn has_next_at_hand(&self) -> bool {
        self.present.span.places > 0 && self.present.bytes.is_some()
    }

    /// The unchecked bytes at `place`, which must be the next that was planned. `now` is by any monotonic clock.
    pub fn take(&mut self, parts: &Parts, place: Location, now: Duration) -> Option<Vec<u8>> {
        if self.present.span.places == 0 {
            self.present = self.next_read(now).expect("each place is planned first").run(parts);
        }
        self.present.take(place)
    }

    /// Gives the next span to a caller that reads it by itself, in place of [taking](ReadAhead::take) its places.
    pub fn next_read(&mut self, now: Duration) -> Option<SpanRead> {
        let mut ahead = Vec::new();
        if self.unread_of_batch == 0 {
            self.batch_spans =
                next_batch(self.batch_spans, now.saturating_sub(self.batch_began)).min(self.unread.len());
            (self.unread_of_batch, self.batch_began) = (self.batch_spans, now);
            if self.batch_spans > 1 {
                ahead.extend(self.unread.range(..self.batch_spans).map(|span| span.location));
            }
        }
        let span = self.unread.pop_front()?;
        self.unread_of_batch -= 1;
        // Otherwise the device would be idle while the caller works through a large span.
        let ends_large = self.unread_of_batch == 0 && u64::from(span.location.length) > MAX_GAP_BYTES;
        let next = self.unread.front().filter(|_| ends_large).map(|next| next.location);
        Some(SpanRead { span, ahead, next })
    }
}

/// A span that is due to be read, with what to tell the system of before and after that.
pub struct SpanRead {
    pub span: Span,
    ahead: Vec<Location>,
    next: Option<Location>,
}

/// A span that has been read.
#[derive(Default)]
pub struct SpanBytes {
    /// With the number of its places that have yet to be taken.
    span: Span,
    /// `None` if it could not be read.
    bytes: Option<Vec<u8>>,
}

impl SpanRead {
    pub fn run(self, parts: &Parts) -> SpanBytes {
        self.ahead.into_iter().for_each(|location| parts.segments.prefetch(location));
        parts.counters.segment_reads.add(self.span.places);
        parts.counters.span_reads.add(1);
        let bytes = parts.segments.read_quietly(self.span.location);
        if let Some(next) = self.next {
            parts.segments.prefetch(next);
        }
        SpanBytes { span: self.span, bytes }
    }
}

impl SpanBytes {
    /// Reads the span from [a file that is kept for exports](crate::transfer::Leftovers) if its segment has gone.
    pub fn or_left_over(self, parts: &Parts) -> SpanBytes {
        SpanBytes { bytes: self.bytes.or_else(|| parts.leftovers.read(self.span.location)), ..self }
    }

    /// The unchecked bytes at the next of its places.
    pub fn take(&mut self, place: Location) -> Option<Vec<u8>> {
        self.span.places -= 1;
        if self.span.location == place {
            return self.bytes.take();
        }
        // A copy, because a message that waits for a slow client must not keep a whole span in memory.
        let start = (place.address.0 - self.span.location.address.0) as usize;
        Some(self.bytes.as_ref()?[start..][..place.length as usize].to_vec())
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
