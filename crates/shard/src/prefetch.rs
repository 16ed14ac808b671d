//! Has the processor fetch memory that will be needed soon, while it goes on with other work.
//!
//! A message's channel, session and hold are seldom in the processor's cache, and one miss takes as long as
//! several hundred instructions. Misses that are asked for ahead overlap.

const CACHE_LINE_BYTES: usize = 64;
/// The processor follows a longer run by itself.
const MAX_BYTES: usize = 16 * CACHE_LINE_BYTES;

#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(MAX_BYTES));
    let fetch = |offset| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    (0..bytes).step_by(CACHE_LINE_BYTES).for_each(fetch);
    fetch(bytes.saturating_sub(1));
}
