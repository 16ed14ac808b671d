//! What a segment's file held before the log came to it, by which recovery knows the sectors that a batch never reached.
//!
//! A new file holds zeros. A recycled one holds an old segment, and a file beside it has a hash of each of those
//! sectors, 4 bytes each. That does the work of [filler](Secret::fill) for a 128th of the writing.

use std::io;
use std::ops::Range;

use super::frame::Secret;
use crate::disk::{File, SECTOR_BYTES};

/// So much of a file is hashed at a time, which stays in the processor's cache.
const PIECE_BYTES: usize = 256 << 10;

/// The hashes of a file's first sectors, as they are stored. All later sectors held zeros.
#[derive(Debug, Default)]
pub struct OldSectors(pub Vec<u8>);

impl OldSectors {
    /// Reads and hashes a whole file.
    pub fn of(file: &dyn File, secret: Secret) -> io::Result<OldSectors> {
        let (length, mut piece, mut hashes) = (file.length()? as usize, vec![0; PIECE_BYTES], Vec::new());
        for offset in (0..length).step_by(PIECE_BYTES) {
            piece.truncate(length - offset);
            file.read_at(&mut piece, offset as u64)?;
            piece.resize(piece.len().next_multiple_of(SECTOR_BYTES), 0);
            hashes.extend(piece.as_chunks().0.iter().flat_map(|sector| secret.hash_sector(sector)));
        }
        Ok(OldSectors(hashes))
    }

    /// Whether `sector` is what the file held at `offset`.
    pub fn has(&self, sector: &[u8; SECTOR_BYTES], offset: usize, secret: Secret) -> bool {
        match self.0.as_chunks().0.get(offset / SECTOR_BYTES) {
            Some(hash) => secret.hash_sector(sector) == *hash,
            None => *sector == [0; SECTOR_BYTES],
        }
    }

    /// Whether any sector in a range of offsets held zeros, which damage could put back.
    pub fn has_zeros_in(&self, offsets: Range<usize>, secret: Secret) -> bool {
        let hashes = self.0.as_chunks().0.get(offsets.start / SECTOR_BYTES..offsets.end / SECTOR_BYTES);
        hashes.is_none_or(|hashes| hashes.contains(&secret.hash_sector(&[0; SECTOR_BYTES])))
    }

    /// How many sectors of the batch at `offset`, other than its first, are what the file held there.
    pub fn count_in(&self, batch: &[u8], offset: usize, secret: Secret) -> u32 {
        let sectors = batch.as_chunks().0.iter().zip((offset..).step_by(SECTOR_BYTES));
        sectors.skip(1).filter(|&(sector, offset)| self.has(sector, offset, secret)).count() as u32
    }
}
