//! Runnel's segment log and index: what [`runnel_model::storage`] asks of a disk.
//!
//! Nothing here starts a thread, reads a clock or draws a random number. A node's threads call in,
//! or a simulator does, and only the [`Disk`] and the [`Index`] differ between the two.
//!
//! Start at [`Folder`] and [`Store`]. `docs/internals/storage.md` is the tour.

mod backup;
mod blocks;
mod catalog;
mod checkpoint;
pub mod compression;
mod contents;
mod counters;
mod disk;
mod erasure;
mod error;
mod folder;
mod format2;
mod index;
mod kept;
mod keys;
mod ledger;
mod lineage;
mod listing;
mod log;
pub mod memory;
mod options;
mod parallel;
mod parts;
mod place;
mod read;
mod read_ahead;
mod reclaim;
mod repair;
mod rescue;
mod reserve;
mod retained;
mod runs;
mod scanned;
mod scrub;
mod segments;
mod spares;
mod stopped;
mod store;
mod summaries;
mod transfer;
mod unread;
mod urgency;

pub use backup::SpaceReader;
pub use disk::{Disk, File, files_to_keep_open};
pub use error::{Error, is_bad_sector};
pub use folder::{Folder, Identity};
pub use format2::{Migrated, MigrationError, migrate};
pub use index::{Entries, Filter, Index, Lsm, Reach, Snapshot, Value, Verdict, Write};
pub use log::{Batch, LogBuffer, LogWriter};
pub use options::Options;
pub use place::Places;
pub use stopped::StoppedFolder;
pub use store::{Opened, Store};
pub use transfer::Loader;
