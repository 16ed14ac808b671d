//! Runnel's data, and the rules that need nothing else. Every other crate of the broker builds on this one.
//!
//! - [`channel`]: one channel's record and rules.
//! - [`command`]: what a shard's log entries contain.
//! - [`summary`]: what a shard stores beside its records.
//! - [`storage`]: all that the broker asks of a disk.
//! - [`config`]: limits and timings.

pub mod append;
pub mod backup;
pub mod budget;
pub mod channel;
pub mod codec;
pub mod cold;
pub mod command;
pub mod config;
pub mod counters;
pub mod early_dates;
pub mod fingerprint;
pub mod handles;
pub mod ids;
pub mod memory;
pub mod message;
pub mod notes;
pub mod packing;
pub mod prefetch;
pub mod read_queue;
pub mod shares;
pub mod stats;
pub mod storage;
pub mod summary;
pub mod time;

/// Compiles only for a type that can move to another thread.
pub const fn assert_send<T: Send>() {}
