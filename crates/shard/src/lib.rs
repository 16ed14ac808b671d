//! One replica of a shard as a state machine, with no sockets, files, clocks or randomness. From the bottom up:
//!
//! - [`state`]: the replicated state, with its channel table and sessions.
//! - [`consensus`]: Raft, and the order of writing and sending.
//! - [`context`]: all that a shard may see and touch outside itself.
//! - [`leader`]: calls, holds, deliveries and pools.
//! - [`shard`]: state, consensus and leader together, with elections, members and transfers.

mod arena;
pub mod audit;
pub mod consensus;
pub mod context;
pub mod leader;
pub mod shard;
pub mod state;
pub mod timer;

pub use context::Relay;
use runnel_model::prefetch;
pub use shard::StartError;
