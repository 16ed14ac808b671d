//! The sizes that a node or a simulation chooses. All may change from one start to the next.

use std::time::Duration;

/// How a store is sized.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// A segment ends at about this size. A batch is never split, so the last one may overrun it.
    pub segment_bytes: u32,
    /// A very busy log bypasses the page cache, and makes longer segments if it has ample room. Nodes turn this on (journals
    /// 4051 and 4052). It is off by default, since by a clock that stands still every log is very busy.
    pub tunes_for_peaks: bool,
    /// A transfer's chunk ends once it holds this much, so it is larger by at most one item.
    pub chunk_bytes: usize,
    /// A monotonic clock, by which a chunk ends and a read pauses once it has taken long. The default stands still, so that a
    /// simulation repeats.
    pub clock: fn() -> Duration,
    /// Called between the pieces of long background work. It may block, to keep that work within the node's
    /// [budget](runnel_model::budget). No job that only reads calls it, or needs a lock that its caller holds.
    pub give_way: fn(),
    /// The most memory for the index's cached blocks, its Bloom filters included.
    pub index_cache_bytes: u64,
    /// The disk is nearly full when less than this is free, beside what a compaction may need.
    pub min_free_bytes: u64,
    /// A merge has met damage, so the index's newest tables are merged only with each other, and only when they must be.
    pub avoids_old_tables: bool,
}

impl Options {
    /// How much of `min_free_bytes` is allocated ahead of time, as the reserve.
    pub(crate) fn reserve_bytes(&self) -> u64 {
        self.min_free_bytes / 2
    }
}

impl Default for Options {
    fn default() -> Options {
        Options {
            segment_bytes: 32 << 20,
            tunes_for_peaks: false,
            chunk_bytes: 1 << 20,
            clock: Duration::default,
            give_way: || {},
            index_cache_bytes: 64 << 20,
            min_free_bytes: 256 << 20,
            avoids_old_tables: false,
        }
    }
}
