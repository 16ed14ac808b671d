//! The Runnel broker as a state machine, with no sockets, files, clocks or randomness.
//!
//! [`Node`] is a whole node. The `runnel-node` crate drives it with threads and sockets, and the
//! simulator with a seed. From the bottom up:
//!
//! - [`placement`] and [`control`]: the cluster's description, and how it changes.
//! - [`census`]: how many channels a topic has in a shard.
//! - [`channel`]: one channel's record and rules.
//! - `state`: a shard's replicated state, with its channel table and sessions.
//! - `consensus`: Raft, and the order of writing and sending.
//! - `context`: all that a shard may see and touch outside itself.
//! - `leader`: calls, holds, deliveries and pools.
//! - `shard`: one replica's state, consensus and leader together, with elections, members and transfers.
//! - `worker`: some shards, with their connections, disk jobs and output.
//! - `node`: a worker, with heartbeats, witnesses, the clock and checkpoints.
//!
//! [`storage`] is what all this asks of a disk, and [`peer`] what nodes say to each other.

pub mod append;
pub mod census;
pub mod channel;
pub mod codec;
pub mod command;
pub mod config;
mod consensus;
mod context;
pub mod control;
pub mod counters;
mod driver;
mod excuse;
pub mod fingerprint;
pub mod identity;
pub mod ids;
mod leader;
pub mod message;
mod node;
pub mod notes;
pub mod offline;
pub mod peer;
pub mod placement;
pub mod read_queue;
mod shard;
pub mod shares;
mod state;
pub mod storage;
pub mod summary;
mod timer;
mod witness;
mod worker;

pub use driver::{Distrusted, Driver};
pub use node::{Credential, Leadership, Node, Relay, Start, StartError, Verified};
pub use shard::Chore;
pub use witness::Proof;

/// Compiles only for a type that can move to another thread.
const fn assert_send<T: Send>() {}
