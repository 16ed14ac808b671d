//! Kept segments: messages that came by relocation or by transfer, end to end with nothing between.
//! Those of one channel are packed into [blocks](crate::blocks) on the way.
//!
//! Their bytes are synced first. Then one commit says where each lies and how long the segment now
//! is, so a crash leaves at most some bytes that nothing refers to. Each run begins a new one.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use runnel_model::message::{Address, Location, Stored};
use runnel_proto::Position;

use crate::blocks::places::{self, Place};
use crate::blocks::{Block, packing};
use crate::catalog::Catalog;
use crate::contents::{Item, Label, Packer};
use crate::disk::File;
use crate::error::{Error, Fault};
use crate::keys::Writes;
use crate::parts::Parts;
use crate::read::Verified;
use crate::runs;
use crate::segments::{SegmentId, offset_of};

/// A haul goes to the disk in pieces of this size,
const PIECE_BYTES: usize = 1 << 20;
/// with a sync after so many. A sync of the log may have to wait for those to be written.
const PIECES_PER_SYNC: usize = 4;

/// One intact message or block of a haul. Its fields are those of its future [`Item`].
#[derive(Debug)]
pub struct Load {
    pub label: Label,
    pub position: Position,
    pub count: u32,
    pub bytes: Bytes,
}

impl Load {
    pub fn messages(&self) -> u64 {
        self.count.max(1).into()
    }

    pub fn stored(&self) -> Stored<'_> {
        Stored::decode(&self.bytes).expect("it has been verified")
    }

    pub fn block(&self) -> Option<Block<'_>> {
        (self.count > 0).then(|| Block::of(self.stored()))?
    }

    /// About what it has before compression.
    pub fn plain_bytes(&self) -> u64 {
        self.block().map_or(self.bytes.len() as u64, |it| it.plain_bytes())
    }

    /// The position that `next` has if its messages follow this one's.
    pub fn position_after(&self, next: &Load) -> Position {
        Position::new(self.position.life, self.position.seq.saturating_add(next.messages()))
    }
}

/// Messages on their way to a kept segment.
#[derive(Debug, Default)]
pub struct Haul {
    messages: Vec<Load>,
    bytes: usize,
}

impl Haul {
    pub fn push(&mut self, label: Label, position: Position, message: &[u8]) {
        self.push_shared(label, position, Bytes::copy_from_slice(message));
    }

    /// Saves a copy, but keeps all of the memory that `message` is a part of.
    pub fn push_shared(&mut self, label: Label, position: Position, message: Bytes) {
        self.push_load(Load { label, position, count: 0, bytes: message });
    }

    /// Adds the messages of a listed message or block from the seq `first` on, which must be one of them.
    pub fn push_survivors(
        &mut self,
        parts: &Parts,
        (label, item): (Label, Item),
        Verified(bytes): &Verified,
        first: u64,
    ) -> Result<(), Fault> {
        let Item { position, count, .. } = item;
        let dead = (first - item.seqs().start()) as u32;
        let bytes = if dead == 0 {
            Bytes::copy_from_slice(bytes)
        } else {
            let block = Stored::decode(bytes).ok().and_then(Block::of).filter(|it| it.seqs() == item.seqs());
            let rest = block.and_then(|block| block.cut(first).ok());
            parts.counters.blocks_cut.add(1);
            rest.ok_or_else(|| {
                Fault::Space(label.space, format!("the block of message {position} is malformed"))
            })?
        };
        self.push_load(Load { label, position, count: count - dead, bytes });
        Ok(())
    }

    fn push_load(&mut self, load: Load) {
        self.bytes += load.bytes.len();
        self.messages.push(load);
    }

    /// Joins neighbours into blocks, if the cluster's format has those.
    pub fn pack(&mut self, parts: &Parts) {
        if parts.allows_blocks.load(Relaxed) {
            self.messages = packing::pack(parts, std::mem::take(&mut self.messages));
            self.bytes = self.messages.iter().map(|load| load.bytes.len()).sum();
        }
    }

    /// Adds another haul's messages in the order of their positions, so that a channel's can be read together.
    pub fn append(&mut self, mut other: Haul) {
        other.messages.sort_by_cached_key(|load| (load.label.space, load.position));
        self.messages.append(&mut other.messages);
        self.bytes += other.bytes;
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// How many messages it has, those in blocks included.
    pub fn count(&self) -> usize {
        self.messages.iter().map(Load::messages).sum::<u64>() as usize
    }

    /// Makes the messages durable, end to end.
    fn write(&self, file: &dyn File, mut offset: u64, piece_bytes: usize) -> io::Result<()> {
        let (mut messages, mut piece) = (self.messages.iter(), Vec::new());
        for number in 1.. {
            while piece.len() < piece_bytes
                && let Some(load) = messages.next()
            {
                piece.extend_from_slice(&load.bytes);
            }
            file.write_at(&piece, offset)?;
            if messages.len() == 0 {
                break;
            } else if number % PIECES_PER_SYNC == 0 {
                file.sync()?;
            } else {
                file.uncache_from(offset);
            }
            offset += piece.drain(..).len() as u64;
        }
        file.sync()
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

    /// Has the next haul begin a new segment.
    pub fn close_any(&self) {
        self.writing.lock().open = None;
    }

    /// Stores a haul with its moved entries, and commits it together with some other changes.
    pub fn commit(
        &self,
        parts: &Parts,
        haul: Haul,
        writes: Writes,
        change: impl Fn(&mut Catalog),
    ) -> Result<(), Error> {
        // This may be the commit that makes the room for which another is waiting.
        if haul.messages.is_empty() {
            return parts.ledger.commit(writes, change);
        }
        let locate = |placed: &[(Label, Item)], writes: &mut Writes| {
            let catalog = parts.ledger.view().catalog;
            let life_of = |(label, item): &(Label, Item)| (label.space, item.position.life);
            for own in placed.chunk_by(|one, next| life_of(one) == life_of(next)) {
                let ((space, life), items) = (life_of(&own[0]), Vec::from_iter(own.iter().map(|it| it.1)));
                runs::write_moved_together(catalog.home(space, life), &items, writes);
            }
        };
        self.commit_located_by(locate, parts, haul, writes, change)
    }

    /// Leaves it to `locate` to say in the index where the messages lie that are in no block. All earlier hauls have been committed when that is called.
    pub fn commit_located_by(
        &self,
        locate: impl FnOnce(&[(Label, Item)], &mut Writes),
        parts: &Parts,
        mut haul: Haul,
        mut writes: Writes,
        change: impl Fn(&mut Catalog),
    ) -> Result<(), Error> {
        haul.pack(parts);
        let plain_sizes =
            Vec::from_iter(haul.messages.iter().filter(|it| it.count > 0).map(Load::plain_bytes));
        let mut writing = self.writing.lock();
        let mut placed = writing.store(parts, haul)?;
        let _committing = self.committing.lock();
        drop(writing);

        let mut packer = Packer::default();
        placed.iter().for_each(|&(label, item)| packer.add(label, item, &mut writes));
        packer.finish(&mut writes);
        let end = placed.last().map(|(_, it)| Address(it.location.address.0 + u64::from(it.location.length)));
        let blocks = placed.extract_if(.., |(_, item)| item.is_block()).zip(plain_sizes);
        let blocks =
            Vec::from_iter(blocks.map(|((label, block), plain_bytes)| (label, Place { block, plain_bytes })));
        places::write(&parts.ledger.view(), &blocks, &mut writes)?;
        locate(&placed, &mut writes);
        for (_, Place { block, .. }) in blocks {
            parts.counters.blocks_written.add(1);
            parts.counters.block_bytes.add(block.location.length as usize);
            parts.counters.packed_messages.add(block.count as usize);
        }
        if let Some(end) = end {
            parts.segments.extend_to(end);
        }
        parts.ledger.commit(writes, |catalog| {
            if let Some(end) = end {
                catalog.standing.kept_segments = SegmentId::of(end).next().0 - SegmentId::FIRST_KEPT.0;
                catalog.segments.insert(SegmentId::of(end), offset_of(end));
            }
            change(catalog);
        })
    }
}

impl Writing {
    /// Makes a haul durable, and says where its messages lie.
    fn store(&mut self, parts: &Parts, haul: Haul) -> Result<Vec<(Label, Item)>, Error> {
        if haul.messages.is_empty() {
            return Ok(Vec::new());
        }
        let Writing { open, segments_begun } = self;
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
        haul.write(&**file, (*length).into(), PIECE_BYTES.max(parts.options.chunk_bytes))?;
        let place = |Load { label, position, count, bytes }| {
            let location = Location { address: segment.at(*length), length: bytes.len() as u32 };
            *length += location.length;
            (label, Item { position, location, count })
        };
        Ok(haul.messages.into_iter().map(place).collect())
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
