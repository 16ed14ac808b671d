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

pub const HASH_BYTES: usize = 4;

/// The hashes of a file's first sectors, as they are stored. All later sectors held zeros.
#[derive(Debug, Default)]
pub struct OldSectors(pub Vec<u8>);

impl OldSectors {
    /// Reads and hashes a whole file.
    pub fn of(file: &dyn File, secret: Secret) -> io::Result<OldSectors> {
        let (length, mut piece, mut hashes) =
            (file.length()? as usize, vec![0; PIECE_BYTES], OldSectors::default());
        for offset in (0..length).step_by(PIECE_BYTES) {
            piece.truncate(length - offset);
            file.read_at(&mut piece, offset as u64)?;
            piece.resize(piece.len().next_multiple_of(SECTOR_BYTES), 0);
            hashes.put(&piece, offset, secret);
        }
        Ok(hashes)
    }

    /// Notes that the file holds these whole sectors at `offset`, which must not lie beyond the known ones. Gives their hashes.
    pub fn put(&mut self, sectors: &[u8], offset: usize, secret: Secret) -> &[u8] {
        let [start, end] = [offset, offset + sectors.len()].map(|it| it / SECTOR_BYTES * HASH_BYTES);
        self.0.resize(end.max(self.0.len()), 0);
        for (hash, sector) in self.0[start..end].as_chunks_mut().0.iter_mut().zip(sectors.as_chunks().0) {
            *hash = secret.hash_sector(sector);
        }
        &self.0[start..end]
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
        self.count_by(OldSectors::default().put(batch, 0, secret), batch, offset)
    }

    /// The same for a batch whose sectors have these hashes.
    pub fn count_by(&self, hashes: &[u8], batch: &[u8], offset: usize) -> u32 {
        let [old, new] = [&self.0, hashes].map(|it| it.as_chunks::<HASH_BYTES>().0);
        let is_old = |&(at, sector): &(usize, &[u8; SECTOR_BYTES])| match old.get(offset / SECTOR_BYTES + at)
        {
            Some(hash) => new[at] == *hash,
            None => *sector == [0; SECTOR_BYTES],
        };
        batch.as_chunks().0.iter().enumerate().skip(1).filter(is_old).count() as u32
    }
}
