//! What clients and nodes share: names, positions, errors, limits and the wire messages.
//!
//! Nothing here does IO. `docs/reference/protocol.md` says how the messages are used.

mod cluster;
pub mod cold;
mod diff;
pub mod erasure;
mod error;
mod followed;
pub mod frame;
mod frequent_appends;
mod frequent_calls;
mod frequent_events;
mod frequent_in_clients;
pub mod grants;
mod ids;
pub mod limits;
pub mod name;
pub mod packing;
mod position;
pub mod spacing;
pub mod timing;
mod topics;
pub mod varint;
pub mod versions;
mod visibility;

/// The messages of `proto/*.proto`.
#[allow(clippy::large_enum_variant, clippy::doc_lazy_continuation)]
pub mod wire {
    include!(concat!(env!("OUT_DIR"), "/runnel.v1.rs"));
}

pub use cluster::parse_cluster_id;
pub use ids::{NodeId, ShardId, Token};
pub use position::ParsePositionError;
pub use wire::{Code, Error, Position};

/// As a time or a duration: never.
pub const NEVER: u64 = u64::MAX;
