//! Searches a file as if its [blocks](crate::blocks) were not compressed. It trusts no index, and so also finds what was left behind.

use std::ops::Range;

use zstd::bulk::Decompressor;
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

use crate::blocks::MAX_PLAIN_BYTES;
use crate::compression::decompress;

/// The place and the content of each zstd frame among some bytes.
fn frames(bytes: &[u8]) -> Vec<(Range<usize>, Vec<u8>)> {
    let (mut frames, mut decompressor, mut end) = (Vec::new(), None, 0);
    for start in places(bytes, &MAGICNUMBER.to_le_bytes()) {
        let frame = start..start + find_frame_compressed_size(&bytes[start..]).unwrap_or(0);
        let decompressor = decompressor.get_or_insert_with(Decompressor::default);
        if start >= end
            && let Some(content) = decompress(&bytes[frame.clone()], 2 * MAX_PLAIN_BYTES, decompressor)
        {
            end = frame.end;
            frames.push((frame, content));
        }
    }
    frames
}

fn places<'a>(bytes: &'a [u8], wanted: &'a [u8]) -> impl Iterator<Item = usize> + 'a {
    let is_wanted = move |window: &[u8]| window[0] == wanted[0] && window == wanted;
    bytes.windows(wanted.len()).enumerate().filter(move |(_, window)| is_wanted(window)).map(|(at, _)| at)
}

/// A file's bytes, with the content of each zstd frame in place of that frame. A search for what should have been erased needs this.
pub fn with_frames_expanded(bytes: Vec<u8>) -> Vec<u8> {
    let (mut expanded, mut end) = (Vec::new(), 0);
    for (frame, content) in frames(&bytes) {
        expanded.extend_from_slice(&bytes[end..frame.start]);
        expanded.extend(content);
        end = frame.end;
    }
    expanded.extend_from_slice(&bytes[end..]);
    expanded
}

/// The offsets at which some bytes are. For a frame whose content has them, it is that frame's middle.
pub fn find_all(bytes: &[u8], wanted: &[u8]) -> Vec<usize> {
    let mut found = Vec::from_iter(places(bytes, wanted));
    for (frame, content) in frames(bytes) {
        found.retain(|&at| at <= frame.start || at >= frame.end);
        found.extend(places(&content, wanted).next().map(|_| frame.start.midpoint(frame.end)));
    }
    found.sort_unstable();
    found
}
