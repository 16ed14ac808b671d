//! How a node divides the memory that its channels' records may take.
//!
//! | A record is in memory because | Its bound | At the bound |
//! |---|---|---|
//! | It has changed, and its checkpoint is not durable | [`MemoryBudget::unsaved`] | Applying waits for a checkpoint. |
//! | A hold, a follow or a waiting call has it pinned | [`MemoryBudget::pinned`] | The subjects that have most are refused. |
//! | It has been loaded for an entry or a call, or was used lately | The cache, and [`MemoryBudget::table_slack`] | Unused records are evicted, and lookups wait. |
//! | The index is reading it | [`MemoryBudget::lookups`] | Lookups wait. |
//!
//! A call enters the log before its record's size is known, and a restart must replay whatever is there. So the bounds are
//! kept where entries are applied. Leaders refuse heavy subjects earlier only so that others need not wait.

/// What a lookup counts as until it is answered. That is about a record with all the producers that it may have.
const LARGE_RECORD_BYTES: u64 = 64 << 10;
/// More lookups at once would only lengthen the disk's queue.
const MAX_LOOKUPS: u64 = 16 << 10;
/// Further memory is only for what is pinned. Larger checkpoints and backlogs would take too long.
const MAX_WORKING_BYTES: u64 = 16 << 30;

/// The parts of a node's memory, which has so many bytes.
#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget(pub u64);

impl MemoryBudget {
    fn working(self) -> u64 {
        self.0.min(MAX_WORKING_BYTES)
    }

    /// For changed records, with the copies and the keys that checkpoints make of them.
    pub fn unsaved(self) -> u64 {
        self.working() / 16 * 3
    }

    /// A checkpoint is due once the changes since the last one take this much.
    pub fn checkpoint_due(self) -> u64 {
        self.unsaved() / 3
    }

    /// From here on, leaders ration the calls that change further records.
    pub fn unsaved_short(self) -> u64 {
        self.unsaved() / 3 * 2
    }

    /// The last of [`Self::unsaved`], which only leaders may use, since clients wait for those.
    pub fn leaders_reserve(self) -> u64 {
        self.unsaved() / 6
    }

    /// For holds, follows and waiting calls, with the records that they pin.
    pub fn pinned(self) -> u64 {
        self.0 / 4
    }

    /// By how much the channel tables may pass the cache's size, or what is pinned if that is more.
    pub fn table_slack(self) -> u64 {
        self.working() / 8
    }

    /// How many records the index may be reading at once.
    pub fn lookups(self) -> u64 {
        (self.0 / 32 / LARGE_RECORD_BYTES).min(MAX_LOOKUPS)
    }

    /// For the entries that followers have yet to apply.
    pub fn followers_backlog(self) -> u64 {
        self.working() / 16
    }

    /// The most log that should lie between two checkpoints, eight times which a restart may have to keep in memory.
    pub fn checkpoint_bytes(self) -> u64 {
        self.0 / 32
    }
}
