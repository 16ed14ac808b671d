//! What every job and every background step works with.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use crate::backup::BackupPin;
use crate::counters::Counters;
use crate::disk::Disk;
use crate::erasure::ListedOffsets;
use crate::ledger::Ledger;
use crate::log::Throughput;
use crate::options::Options;
use crate::repair::Suspects;
use crate::segments::Segments;
use crate::spares::Spares;
use crate::transfer::Leftovers;

/// Each part guards its own state.
pub struct Parts {
    pub options: Options,
    pub disk: Arc<dyn Disk>,
    pub ledger: Arc<Ledger>,
    pub segments: Segments,
    pub leftovers: Leftovers,
    pub spares: Spares,
    pub throughput: Arc<Throughput>,
    pub suspects: Suspects,
    pub listed_offsets: ListedOffsets,
    pub backup_pin: BackupPin,
    /// See [`runnel_model::storage::Checkpoint::allows_blocks`].
    pub allows_blocks: AtomicBool,
    pub counters: Arc<Counters>,
}
