//! Has the processor fetch memory that will be needed soon, while it goes on with other work.
//!
//! A message's channel, session and hold are seldom in the processor's cache, and one miss takes as long as
//! several hundred instructions. Misses that are asked for ahead overlap.

const CACHE_LINE_BYTES: usize = 64;
/// The processor follows a longer run by itself.
const MAX_BYTES: usize = 16 * CACHE_LINE_BYTES;

/// More would push its own beginning out of the cache.
const MAX_LONG_BYTES: usize = 128 << 10;

/// For bytes that are about to be copied under a lock, so that nobody else waits while they come.
pub fn prefetch_long(bytes: &[u8]) {
    bytes.chunks(MAX_BYTES).take(MAX_LONG_BYTES / MAX_BYTES).for_each(prefetch);
}

#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(MAX_BYTES));
    let fetch = |offset| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    (0..bytes).step_by(CACHE_LINE_BYTES).for_each(fetch);
    fetch(bytes.saturating_sub(1));
}
