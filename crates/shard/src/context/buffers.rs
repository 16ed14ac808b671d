//! Small buffers that a worker uses again and again.
//!
//! The allocator goes through a whole page before it hands out a freed block again. So a buffer that is allocated for
//! each message is never in the processor's cache, and pushes other things out of it.

/// Not a power of two, so that the first bytes of many buffers do not compete for the same few places in the cache.
const BUFFER_BYTES: usize = 2_560;
/// One that has grown beyond this is freed.
const MAX_BUFFER_BYTES: usize = 8 * BUFFER_BYTES;
const MAX_SPARE_BYTES: usize = 2 << 20;

#[derive(Default)]
pub struct SpareBuffers {
    all: Vec<Vec<u8>>,
    bytes: usize,
}

impl SpareBuffers {
    /// An empty buffer.
    #[inline]
    pub fn take(&mut self) -> Vec<u8> {
        let Some(buffer) = self.all.pop() else { return Vec::with_capacity(BUFFER_BYTES) };
        self.bytes -= buffer.capacity();
        buffer
    }

    #[inline]
    pub fn give_back(&mut self, mut buffer: Vec<u8>) {
        if (BUFFER_BYTES..=MAX_BUFFER_BYTES).contains(&buffer.capacity()) && self.bytes < MAX_SPARE_BYTES {
            buffer.clear();
            self.bytes += buffer.capacity();
            self.all.push(buffer);
        }
    }
}
