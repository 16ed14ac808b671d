//! The places of old entries, kept on disk for a member that is far behind.
//!
//! A replica remembers where each of its newest entries lies. For older ones that would take too much memory, so it
//! writes their places to the node's log in blocks, and remembers only where each block lies. A block is reclaimed with
//! its segment like the entries themselves, and a member that needs what has gone gets a transfer instead.

use std::collections::VecDeque;

use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::SpaceId;
use runnel_model::message::{Address, Location};
use runnel_model::storage::{EntryHeader, Log};

/// Blocks are written as entries of a space that no replica has, so they have checksums and recovery ignores them.
const BLOCK_SPACE: SpaceId = SpaceId(0);
/// How many blocks stay in memory once they have been read back: one for each follower of a shard.
const CACHED_BLOCKS: usize = 2;

/// Consecutive entries that have the same term, and that all change the members or all do not.
#[derive(Clone, Copy)]
pub struct Block {
    pub first: u64,
    pub last: u64,
    pub term: u64,
    pub membership: bool,
    /// The size of all of the log's entries before these.
    pub bytes_before: u64,
}

impl Block {
    fn header(&self) -> EntryHeader {
        EntryHeader { space: BLOCK_SPACE, index: self.first, term: self.term, ..EntryHeader::default() }
    }
}

/// Consecutive blocks, the oldest first.
#[derive(Default)]
pub struct Archive {
    blocks: VecDeque<(Block, Location)>,
    /// The places in the blocks that were read back last, each with the index of its first entry.
    cache: VecDeque<(u64, Vec<Location>)>,
}

impl Archive {
    /// Writes the places of a block's entries to the log.
    pub fn push(&mut self, block: Block, places: impl Iterator<Item = Location>, log: &mut impl Log) {
        let (mut bytes, mut previous) = (Vec::new(), 0);
        for Location { address, length } in places {
            bytes.number(address.0.wrapping_sub(std::mem::replace(&mut previous, address.0)));
            bytes.number(length);
        }
        let address = log.append_entry(block.header(), &bytes);
        self.blocks.push_back((block, Location { address, length: bytes.len() as u32 }));
    }

    /// Forgets the oldest block if it ends at or before `index`, and gives it.
    pub fn pop_through(&mut self, index: u64) -> Option<Block> {
        let (block, _) = self.blocks.pop_front_if(|(block, _)| block.last <= index)?;
        self.cache.retain(|(first, _)| *first != block.first);
        if self.blocks.is_empty() {
            self.blocks.shrink_to_fit();
        }
        Some(block)
    }

    /// The last index of the blocks that are older than the newest `kept`, or 0.
    pub fn end_of_excess(&self, kept: usize) -> u64 {
        self.blocks.iter().rev().nth(kept).map_or(0, |(block, _)| block.last)
    }

    /// The block that has an entry.
    pub fn block_of(&self, index: u64) -> Option<&Block> {
        self.find(index).map(|(block, _)| block)
    }

    fn find(&self, index: u64) -> Option<&(Block, Location)> {
        let at = self.blocks.partition_point(|(block, _)| block.last < index);
        self.blocks.get(at).filter(|(block, _)| block.first <= index)
    }

    /// The places of an archived entry and of the rest of its block, if that block has been read back.
    pub fn places_from(&self, index: u64) -> Option<&[Location]> {
        let first = self.block_of(index)?.first;
        let (_, places) = self.cache.iter().find(|(cached, _)| *cached == first)?;
        Some(&places[(index - first) as usize..])
    }

    /// What must be read back before an entry can be located, if anything.
    pub fn block_to_read(&self, index: u64) -> Option<(EntryHeader, Location)> {
        let (block, location) = self.find(index).filter(|_| self.places_from(index).is_none())?;
        Some((block.header(), *location))
    }

    /// Takes the block that begins at `first`, as it was read back.
    pub fn load(&mut self, first: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let (mut reader, mut places, mut address) = (Reader(bytes), Vec::new(), 0u64);
        while !reader.is_empty() {
            address = address.wrapping_add(reader.number()?);
            places.push(Location { address: Address(address), length: reader.number()? });
        }
        if self.block_of(first).is_some() {
            self.cache.truncate(CACHED_BLOCKS - 1);
            self.cache.push_front((first, places));
        }
        Ok(())
    }
}
