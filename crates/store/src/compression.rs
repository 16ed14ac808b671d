//! The zstd frames of [blocks](crate::blocks), and of the blobs in backups and in the bucket.

use zstd::bulk::{Compressor, Decompressor};

/// The fastest of zstd's ordinary levels.
const LEVEL: i32 = 1;

/// Makes frames that state their content's size.
pub fn compressor() -> Compressor<'static> {
    Compressor::new(LEVEL).expect("zstd has that level")
}

/// Undoes what a [`compressor`] has done. `None` if the frame is malformed, or its content has more than `most_bytes`.
pub fn decompress(frame: &[u8], most_bytes: u64, decompressor: &mut Decompressor) -> Option<Vec<u8>> {
    let size = content_bytes(frame).filter(|&size| size <= most_bytes)?;
    decompressor.decompress(frame, size as usize).ok()
}

/// The size that a frame states.
pub fn content_bytes(frame: &[u8]) -> Option<u64> {
    zstd::zstd_safe::get_frame_content_size(frame).ok()?
}
