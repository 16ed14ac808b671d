//! Kept segments: messages that came by relocation or by transfer, end to end with nothing between.
//!
//! Their bytes are synced first. Then one commit says where each lies and how long the segment now
//! is, so a crash leaves at most some bytes that nothing refers to. Each run begins a new one.

use std::sync::Arc;

use parking_lot::Mutex;
use runnel_model::channel::encode_run;
use runnel_model::message::Location;
use runnel_proto::Position;

use crate::catalog::Catalog;
use crate::contents::{Item, Label, Packer};
use crate::disk::File;
use crate::error::Error;
use crate::keys::{IndexKey, Writes};
use crate::parts::Parts;
use crate::segments::SegmentId;

/// A sync of the log may have to wait for this much to be written.
const PIECE_BYTES: usize = 1 << 20;

/// Messages on their way to a kept segment.
#[derive(Debug, Default)]
pub struct Haul {
    bytes: Vec<u8>,
    /// With their lengths.
    messages: Vec<(Label, Position, u32)>,
}

impl Haul {
    pub fn with_room(bytes: usize) -> Haul {
        Haul { bytes: Vec::with_capacity(bytes), messages: Vec::new() }
    }

    pub fn push(&mut self, label: Label, position: Position, message: &[u8]) {
        self.bytes.extend_from_slice(message);
        self.messages.push((label, position, message.len() as u32));
    }

    /// Adds another haul's messages in the order of their positions, so that a channel's can be read together.
    pub fn append(&mut self, other: Haul) {
        let mut rest = &other.bytes[..];
        let mut messages = Vec::from_iter(other.messages.iter().map(|(label, position, length)| {
            (label, position, rest.split_off(..*length as usize).expect("the lengths add up"))
        }));
        messages.sort_by_key(|&(label, position, _)| (label.space, position));
        self.bytes.reserve(other.bytes.len());
        messages.into_iter().for_each(|(label, position, message)| self.push(*label, *position, message));
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn count(&self) -> usize {
        self.messages.len()
    }
}

/// The kept segment that is being filled.
#[derive(Default)]
pub struct Kept {
    writing: Mutex<Writing>,
    /// Taken before `writing` is released. So one haul is written while the one before is committed, and they keep their order.
    committing: Mutex<()>,
}

#[derive(Default)]
struct Writing {
    open: Option<Open>,
    /// The catalog's count of kept segments lags behind this until the last one's first commit.
    segments_begun: u32,
}

struct Open {
    segment: SegmentId,
    file: Arc<dyn File>,
    length: u32,
}

impl Kept {
    /// From now on nothing is added to a segment, and every view has all of its contents.
    pub fn close(&self, segment: SegmentId) {
        self.writing.lock().open.take_if(|open| open.segment == segment);
        drop(self.committing.lock());
    }

    /// Stores a haul, and commits it together with some other changes.
    pub fn commit(
        &self,
        parts: &Parts,
        haul: Haul,
        mut writes: Writes,
        change: impl Fn(&mut Catalog),
    ) -> Result<(), Error> {
        if haul.messages.is_empty() {
            return parts.ledger.commit(writes, change);
        }
        let mut writing = self.writing.lock();
        let Writing { open, segments_begun } = &mut *writing;
        let Open { segment, file, length } = match open {
            // The bad sector of a damaged segment may be its last, which the next message would share.
            Some(open)
                if open.length < parts.options.segment_bytes
                    && !parts.segments.damaged().contains(&open.segment) =>
            {
                open
            }
            full => full.insert(begin(parts, segments_begun)?),
        };

        // Only a restore has larger chunks, and no log waits for its syncs.
        let piece_bytes = PIECE_BYTES.max(parts.options.chunk_bytes);
        for (at, piece) in haul.bytes.chunks(piece_bytes).enumerate() {
            file.write_at(piece, u64::from(*length) + (at * piece_bytes) as u64)?;
            file.sync()?;
        }
        let (mut packer, catalog) = (Packer::default(), parts.ledger.view().catalog);
        for (label, position, bytes) in haul.messages {
            let location = Location { address: segment.at(*length), length: bytes };
            let home = catalog.home(label.space, position.life);
            writes.put_with(IndexKey::Moved(home, position), |out| encode_run(out, &[location]));
            packer.add(label, Item { position, location }, &mut writes);
            *length += bytes;
        }
        packer.finish(&mut writes);

        let (segment, length, _committing) = (*segment, *length, self.committing.lock());
        drop(writing);
        parts.segments.extend_to(segment.at(length));
        parts.ledger.commit(writes, |catalog| {
            catalog.standing.kept_segments = segment.next().0 - SegmentId::FIRST_KEPT.0;
            catalog.segments.insert(segment, length);
            change(catalog);
        })
    }
}

fn begin(parts: &Parts, begun: &mut u32) -> Result<Open, Error> {
    let number = parts.ledger.view().catalog.standing.kept_segments.max(*begun);
    *begun = number + 1;
    let segment = SegmentId(SegmentId::FIRST_KEPT.0 + number);
    let file = parts.disk.create(&segment.file_name())?;
    parts.disk.sync_names()?;
    Ok(Open { segment, file, length: 0 })
}
