//! Overwrites parts of a segment's file with zeros, a slice at a time.
//!
//! A sector that has both dead and living bytes is written with the living ones unchanged. A crash leaves it old or
//! new, so it can't harm them.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use runnel_model::message::Location;

use crate::contents;
use crate::error::{Error, is_bad_sector};
use crate::parts::Parts;
use crate::segments::{SegmentId, offset_of};

/// Ranges that are closer than this share a read and a write. It is also what the smallest write costs the disk.
const PAGE_BYTES: u64 = 4 << 10;
/// A slice reads and writes about this much, which is what a sync of the log may have to wait for.
const SLICE_BYTES: u64 = 1 << 20;

/// How a slice has ended.
#[derive(PartialEq, Eq)]
pub enum Zeroed {
    Partly,
    Wholly,
    /// A sector can't be read, so the segment must be replaced.
    Unreadable,
}

/// The ranges of one segment that have yet to be zeroed, in rising order.
pub struct Zeroing(VecDeque<Range<u64>>);

fn range_of(location: Location) -> Range<u64> {
    let start = u64::from(offset_of(location.address));
    start..start + u64::from(location.length)
}

impl Zeroing {
    pub fn of_messages(mut messages: Vec<Location>) -> Zeroing {
        messages.sort_unstable_by_key(|location| location.address);
        Zeroing(messages.into_iter().map(range_of).collect())
    }

    /// Covers all of the file but the messages that the segment's contents list.
    pub fn of_unlisted(parts: &Parts, segment: SegmentId) -> Result<Zeroing, Error> {
        let mut listed = Vec::new();
        for piece in contents::pieces(&*parts.ledger.view().index, segment.at(0)) {
            listed.extend(piece?.items.iter().map(|item| range_of(item.location)));
        }
        listed.sort_by_key(|range| range.start);
        let (end, mut from, mut gaps) = (parts.segments.file_bytes(segment)?, 0, VecDeque::new());
        for message in listed.into_iter().chain(std::iter::once(end..end)) {
            gaps.extend(Some(from..message.start).filter(|gap| !gap.is_empty()));
            from = from.max(message.end);
        }
        Ok(Zeroing(gaps))
    }

    /// Zeroes the next slice, durably. Nothing may reclaim the segment meanwhile.
    pub fn step(&mut self, parts: &Parts, segment: SegmentId) -> Result<Zeroed, Error> {
        parts.spares.own_sums.forget(segment)?;
        let reading = |error: io::Error| Error::reading(segment.file_name(), error);
        let file = parts.disk.open(&segment.file_name()).map_err(reading)?;
        let (mut spent, mut bytes) = (0, Vec::new());
        while spent < SLICE_BYTES
            && let Some(window) = self.next_window()
        {
            spent += PAGE_BYTES + window.end - window.start;
            bytes.resize((window.end - window.start) as usize, 0);
            match file.read_at(&mut bytes, window.start) {
                Err(error) if is_bad_sector(&error) => {
                    parts.segments.note_damage(segment.at(window.start as u32), &error.to_string());
                    return Ok(Zeroed::Unreadable);
                }
                result => result.map_err(reading)?,
            }
            if self.zero(&mut bytes, &window) {
                file.write_at(&bytes, window.start)?;
                parts.counters.erasure_written_bytes.add(bytes.len());
            }
        }
        // Zeros that were there already may be from a process that was killed before it synced them.
        file.sync()?;
        Ok(if self.0.is_empty() { Zeroed::Wholly } else { Zeroed::Partly })
    }

    fn next_window(&self) -> Option<Range<u64>> {
        let start = self.0.front()?.start;
        let (limit, mut end) = (start + SLICE_BYTES, start);
        for range in &self.0 {
            if range.start >= limit.min(end + PAGE_BYTES) {
                break;
            }
            end = range.end.min(limit);
        }
        Some(start..end)
    }

    /// Takes the ranges that lie in a window, and says whether zeroing them has changed its bytes.
    fn zero(&mut self, bytes: &mut [u8], window: &Range<u64>) -> bool {
        let mut has_changed = false;
        while let Some(range) = self.0.pop_front_if(|range| range.start < window.end) {
            let end = range.end.min(window.end);
            let dead = &mut bytes[(range.start - window.start) as usize..(end - window.start) as usize];
            has_changed = has_changed || dead.iter().any(|&byte| byte != 0);
            dead.fill(0);
            if end < range.end {
                self.0.push_front(end..range.end);
            }
        }
        has_changed
    }
}
