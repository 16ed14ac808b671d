//! The Runnel broker as a state machine, with no sockets, files, clocks or randomness.
//!
//! [`Broker`] is a whole node. The `runnel-node` crate drives it with threads and sockets, and the
//! simulator with a seed. From the bottom up:
//!
//! - [`placement`] and [`control`]: the cluster's description, and how it changes.
//! - [`census`]: how many channels a topic has in a shard.
//! - [`channel`]: one channel's record and rules.
//! - `state`: a shard's replicated state, with its channel table and sessions.
//! - `consensus`: Raft, and the order of writing and sending.
//! - `leader`: calls, holds, deliveries and pools.
//! - `replica`: those three together, with elections, members and transfers.
//! - `broker`: all replicas of a node, with beats, witnesses and checkpoints.
//!
//! [`storage`] is what all this asks of a disk, and [`peer`] what nodes say to each other.

pub mod append;
mod broker;
pub mod census;
pub mod channel;
pub mod codec;
pub mod command;
pub mod config;
mod consensus;
pub mod control;
pub mod counters;
mod driver;
mod excuse;
pub mod fingerprint;
pub mod history;
mod host;
pub mod ids;
mod leader;
pub mod message;
pub mod notes;
pub mod offline;
pub mod peer;
pub mod placement;
mod replica;
pub mod shares;
mod state;
pub mod storage;
pub mod summary;
mod witness;

pub use broker::{Broker, Credential, Leadership, Relay, Start, StartError, Verified};
pub use driver::{Distrusted, Driver};
pub use replica::Chore;
pub use witness::Proof;
