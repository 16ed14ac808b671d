//! A whole [`Node`] as a state machine, with no sockets, files, clocks or randomness.
//!
//! The `runnel-node` crate drives it with threads and sockets, and the simulator with a seed.
//!
//! - `worker`: some shards, with their connections, disk jobs and output.
//! - `node`: the workers, with heartbeats, witnesses, the clock and checkpoints.
//! - [`life_cycle`]: whether a node keeps, sets aside or deletes its data when its broker ends.
//! - [`offline`]: the replicas of a stopped node, for backups and restores.

mod driver;
pub mod life_cycle;
mod node;
pub mod offline;
mod worker;

pub use driver::{Distrusted, Driver};
pub use node::{Credential, Leadership, Node, Start, Verified, WorkerDelays};
pub use runnel_shard::context::NodeView;
pub use worker::{Mail, ShardLoad, Worker};
