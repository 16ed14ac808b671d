//! Options on trial, which can be switched while a node runs so that they all meet the same host.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// An engine with time to spare writes to clients itself.
pub const OWN_WRITES: u32 = 1;
/// A turn's lookups, and its reads, share a thread.
pub const SHARED_JOBS: u32 = 2;
/// A message that no holder has taken stays in memory for a moment.
pub const KEEP: u32 = 4;
/// The engine spins between turns, so that its core never halts.
pub const SPIN: u32 = 8;
/// Turns are 1 ms apart, not 2.
pub const SHORT_GATHERING: u32 = 16;
/// A checkpoint's turns are kept apart as any others.
pub const PACED_CHECKPOINT: u32 = 32;
/// A sync that ends cuts the gathering short.
pub const PROMPT_SYNC: u32 = 64;

static CHOSEN: AtomicU32 = AtomicU32::new(0);

/// Takes the sum of some options.
pub fn choose(options: u32) {
    CHOSEN.store(options, Relaxed);
}

/// Whether an option is among them.
pub fn has(option: u32) -> bool {
    CHOSEN.load(Relaxed) & option != 0
}
