//! What is measured: waits and counts as clients see them, and the use of the machine as the operating
//! system sees it. All of it can be saved, and added up over threads and processes.

mod ends;
pub mod meter;
pub mod stages;
mod tally;
mod usage;
mod waits;

pub use ends::{End, Ends};
pub use tally::{ClassId, Second, Tally};
pub use usage::{Meter, Usage, cpu_seconds, rss_bytes};
pub use waits::{NEVER_MS, Waits};
