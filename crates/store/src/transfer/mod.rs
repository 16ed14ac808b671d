//! Copies a space to another node, one chunk at a time.
//!
//! A transfer carries one checkpoint: the summary, the sessions, the records that are not vacant,
//! and the messages that they hold. The copy appears at once and whole, when the last chunk is stored.

mod checklist;
mod chunk;
mod export;
mod import;
mod leftovers;
mod load;
mod locations;
mod scan;

pub use export::Exports;
pub use import::Imports;
pub use leftovers::Leftovers;
pub use load::Loader;
