//! Buffers that a leader uses for one call after another.

/// A buffer that has grown beyond this is let go, so that one large message costs no lasting memory.
const MAX_KEPT_BYTES: usize = 4 << 10;

#[derive(Default)]
pub struct Scratch(Vec<u8>);

impl Scratch {
    /// An empty buffer, which should be [given back](Self::give_back).
    #[inline]
    pub fn take(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.0)
    }

    #[inline]
    pub fn give_back(&mut self, mut buffer: Vec<u8>) {
        if buffer.capacity() <= MAX_KEPT_BYTES {
            buffer.clear();
            self.0 = buffer;
        }
    }
}
