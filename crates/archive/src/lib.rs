//! Backups of a Runnel cluster, and restores that found a new cluster from one.
//!
//! A backup has each shard's replicated state once, and nothing of the nodes that held it.
//!
//! - [`format`]: what the files say. [`ShardWriter`] and [`read_shard`] write and read one shard's.
//! - [`Archive`]: the folder that holds a cluster's backups and the plans of its restores.
//! - [`back_up`]: stopped data folders to a backup.
//! - [`plan`] and [`restore`]: a backup to the data folders of a new cluster.
//!
//! `docs/disasters.md` is the operator's guide.

mod archive;
mod backup;
mod error;
pub mod format;
mod pack;
mod restore;
mod shard;
mod sources;

pub use archive::{Archive, Draft};
pub use backup::{Taken, back_up};
pub use error::Error;
pub use restore::{check_target, plan, restore};
pub use shard::{Item, ShardWriter, read_shard};
