//! What the tests stand on: clusters, clients, records of what was acknowledged, and ways to wait.
//!
//! Tests run on a multi-threaded runtime, so their clients go on while the test's own thread blocks.

pub mod backups;
#[cfg(target_os = "linux")]
pub mod balancer;
pub mod bucket;
mod cluster;
pub mod disasters;
pub mod guarded;
pub mod history;
pub mod holder;
#[cfg(target_os = "linux")]
pub mod isolation;
mod ledger;
pub mod lying_store;
mod members;
pub mod program;
mod steps;
mod traffic;
#[cfg(target_os = "linux")]
pub mod volatile_disk;
mod waiting;
pub mod web;
pub mod wire;

pub use cluster::{Cluster, Turn};
pub use ledger::Ledger;
pub use members::{REMOVED, found, is_even, until_serving};
pub use steps::*;
pub use traffic::Traffic;
pub use waiting::*;
