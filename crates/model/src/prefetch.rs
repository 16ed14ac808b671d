//! Has the processor fetch memory that will be needed soon, while it goes on with other work.
//!
//! A message's channel, session and hold are seldom in the processor's cache, and one miss takes as long as
//! several hundred instructions. Misses that are asked for ahead overlap.

const CACHE_LINE_BYTES: usize = 64;
/// The processor follows a longer run by itself.
const MAX_BYTES: usize = 16 * CACHE_LINE_BYTES;

/// Fetches a value, or the beginning of a long one.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value).min(MAX_BYTES));
    let fetch = |offset| branches::prefetch_read_data::<u8, 0>(start.wrapping_add(offset));
    (0..bytes).step_by(CACHE_LINE_BYTES).for_each(fetch);
    fetch(bytes.saturating_sub(1));
}

/// Fetches only the line in which a value begins.
#[inline(always)]
pub fn prefetch_line<T: ?Sized>(value: &T) {
    branches::prefetch_read_data::<u8, 0>(std::ptr::from_ref(value).cast());
}

/// Fetches the line in which a list's item after this one would end.
#[inline(always)]
pub fn prefetch_after<T>(item: &T) {
    branches::prefetch_read_data::<u8, 0>(
        std::ptr::from_ref(item).wrapping_add(2).cast::<u8>().wrapping_sub(1),
    );
}

/// Fetches the lines that the next small message will take in a buffer which has these bytes so far.
#[inline(always)]
pub fn prefetch_room(buffer: &[u8]) {
    if !buffer.is_empty() {
        let end = buffer.as_ptr_range().end;
        (0..4).for_each(|line| {
            branches::prefetch_write_data::<u8, 0>(end.wrapping_add(line * CACHE_LINE_BYTES))
        });
    }
}

/// Fetches the lines that a list's items will take, a few items from now. A store that misses holds up all stores behind it, and
/// any load that needs one of those.
#[inline(always)]
pub fn prefetch_ahead<T>(list: &[T], items: usize) {
    let start = list.as_ptr_range().end.wrapping_add(items).cast::<u8>();
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        branches::prefetch_write_data::<u8, 0>(start.wrapping_add(offset));
    }
}

/// A command is applied after three stages of fetching, each of which reads only what the one before has asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// It asks for what the command itself leads to.
    First,
    /// It asks for what that points to.
    Second,
    /// The last before the command.
    Third,
}
