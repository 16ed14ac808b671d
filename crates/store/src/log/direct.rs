//! Writes a very busy log past the page cache, which takes whole pages from aligned memory.
//!
//! A batch begins at any sector. So a write repeats the earlier sectors of its first page, unchanged, just as the page cache would.

use std::io;

use crate::disk::{File, PAGE_BYTES};

/// One write takes so much at most. A disk gains little from more.
const PIECE_BYTES: usize = 4 << 20;
/// Memory that begins at a huge page reaches the device in fewer pieces. That gave it 40% more bytes a second (journal 4052).
const ALIGNMENT: usize = 2 << 20;

#[derive(Default)]
pub struct DirectWriter {
    /// What the log has in its last page.
    tail: Vec<u8>,
    staging: Vec<u8>,
}

impl DirectWriter {
    /// Call for every batch, however it has been written.
    pub fn note_batch(&mut self, batch: &[u8], offset: usize) {
        let in_last_page = (offset + batch.len()) % PAGE_BYTES;
        if in_last_page <= batch.len() {
            self.tail.clear();
        }
        self.tail.extend_from_slice(&batch[batch.len().saturating_sub(in_last_page)..]);
    }

    /// Writes bytes that begin where the last batch has ended, or a file begins, and that end with a page.
    pub fn write(&mut self, file: &dyn File, mut bytes: &[u8], offset: usize) -> io::Result<()> {
        let mut head = if offset == 0 { &[][..] } else { &self.tail };
        assert!(head.len() == offset % PAGE_BYTES && (offset + bytes.len()).is_multiple_of(PAGE_BYTES));
        self.staging.resize(ALIGNMENT + PIECE_BYTES, 0);
        let (aligned, mut at) = (self.staging.as_ptr().align_offset(ALIGNMENT), offset - head.len());
        while !bytes.is_empty() {
            let piece = &mut self.staging[aligned..][..PIECE_BYTES.min(head.len() + bytes.len())];
            let (repeated, new) = piece.split_at_mut(head.len());
            repeated.copy_from_slice(std::mem::take(&mut head));
            new.copy_from_slice(bytes.split_off(..new.len()).expect("a piece has no more than is left"));
            file.write_direct(piece, at as u64)?;
            at += piece.len();
        }
        Ok(())
    }
}
