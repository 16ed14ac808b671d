//! The node's log: batches of appends, one after another in segment files.
//!
//! The broker fills a [`LogBuffer`], and a [`LogWriter`] makes each [`Batch`] durable, most
//! with one write and one sync. A batch lies in one segment, and after a crash is there whole or not at all.

mod buffer;
mod direct;
mod frame;
mod old_sectors;
mod own_sums;
mod recovery;
mod throughput;
mod writer;

pub use buffer::{Batch, LogBuffer};
pub use frame::{ENTRY_TRAILER_BYTES, Secret, decode_appends, strip_entry_trailer};
pub use old_sectors::OldSectors;
pub use own_sums::OwnSums;
pub use recovery::{check, create, find_replay_start, recover};
pub use throughput::Throughput;
pub use writer::LogWriter;

/// A file that stands in for the log until its first batch, so that a log which is lost never passes for an empty one.
const EMPTY_LOG: &str = "empty";
