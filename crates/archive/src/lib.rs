//! Backups of a Runnel cluster, and restores that found a new cluster from one.
//!
//! A backup has each shard's replicated state once, and nothing of the nodes that held it.
//!
//! - [`format`]: what the files say.
//! - [`Archive`]: the folder or bucket that holds a cluster's backups and the plans of its restores.
//! - [`back_up_cluster`] and [`back_up`]: a running cluster, or stopped data folders, to a backup. They differ only in who
//!   answers the [queries](runnel_model::backup).
//! - [`Catalog`], [`verify`] and [`prune`]: what each backup is worth, and upkeep.
//! - [`plan`] and [`restore`]: a backup to the data folders of a new cluster.
//! - [`extract`]: one channel's messages, without a restore.
//! - [`record_erasure`]: the channels that restores of earlier backups leave out.
//! - [`compare_folders`]: whether the replicas in stopped data folders are equal.
//! - [`run_cold`] and [`prune_bucket`]: the bucket of [cold history](runnel_model::cold), whose packs are like a backup's.
//!
//! Every call blocks, so none may be made from an asynchronous task. `docs/operate/backups.md` is the operator's guide.

mod archive;
mod backup;
mod catalog;
mod cold;
mod comparison;
mod cut;
mod draft;
mod draft_lock;
mod earlier_releases;
mod erasures;
mod error;
mod extract;
mod folders;
pub mod format;
mod names;
mod objects;
mod online;
mod ordering;
mod pack;
mod plans;
mod prune;
mod replay;
mod restore;
mod scratch;
mod sealing;
mod selection;
mod shard_reader;
mod shard_writer;
mod sharing;
mod sources;
mod succession;
mod verify;

use std::sync::LazyLock;
use std::time::{SystemTime, UNIX_EPOCH};

use tokio::runtime::{self, Runtime};

pub use archive::{Archive, Location};
pub use backup::back_up;
pub use catalog::{Catalog, Listed, State};
pub use cold::{
    Bucket, ColdFolder, ExtentCache, MARK_CHECK_GAP, MARK_CHECKS, Marker, PackCensus, PruneBucketOptions,
    PrunedPacks, claim_bucket, cold_failure, open_extent, prune_bucket, run_cold, try_bucket,
};
pub use comparison::{ComparedReplica, ComparedShard, DifferingChannel, StoppedDisks, compare_folders};
pub use draft::{BackupOptions, Taken};
pub use erasures::{record_erasure, require_topics};
pub use error::Error;
pub use extract::{Extracted, extract};
pub use online::{Progress, RunningCluster, back_up_cluster};
pub use pack::{compressor, seal_blob};
pub use plans::{Plans, RestoreOptions, plan};
pub use prune::{Pruned, Retention, prune};
pub use restore::{check_target, restore};
pub use sealing::ArchiveKey;
pub use verify::{Damage, assess, list, verify};

/// How many shards a restore or a check reads at once.
const READING_THREADS: usize = 8;

/// Drives the connections to nodes and buckets, for threads that block on it.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()
        .expect("threads can be started")
});

/// Runs parallel iterators on so many threads. They mostly wait, so the number of cores is no guide.
fn with_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .build()
        .expect("threads can be started")
        .install(work)
}

/// This machine's time, in milliseconds since the Unix epoch.
pub fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
