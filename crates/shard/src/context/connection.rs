//! What is true of a client's connection on all workers together.
//!
//! A connection's shards may be on any worker, so each worker has a [`Connection`](super::Connection) of its own for
//! it, with its own output and ready set. The limits of a connection must not grow with the number of workers, so
//! whatever counts against them is here.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use runnel_model::time::Instant;

use super::shared::{Shared, SharedCount, SharedInstant};
use crate::audit::Trail;

/// The most workers that a node can have, because a set of them is one word.
pub const MAX_WORKERS: usize = u64::BITS as usize;

#[derive(Default)]
pub struct SharedConnection {
    pub holds: SharedCount,
    /// Its queries that wait for the log.
    pub waiting: SharedCount,
    /// How many of its waiting queries may become holds.
    pub attaching: SharedCount,
    pub follows: SharedCount,
    /// Its `read` and `list` calls that wait for their turn.
    pub(super) waiting_pages: SharedCount,
    pub heard_at: SharedInstant,
    /// When the latest [probe](super::probes) was sent that its machine, or each of its relays, has answered.
    pub acknowledged_at: SharedInstant,
    /// When its relay last said that its machine acknowledges nothing.
    pub unreachable_at: SharedInstant,
    /// Set on a node that has an audit log.
    pub trail: OnceLock<Box<Trail>>,
    pub(super) backlog: Backlog,
    cluster_version: AtomicU64,
    takes_diffs: AtomicBool,
    unpacks: AtomicBool,
    questions: Shared<Questions>,
}

/// The cost of what a connection has asked within one second.
#[derive(Default)]
struct Questions {
    second: u64,
    cost: u32,
}

impl SharedConnection {
    /// The version of the newest description that the client has.
    pub fn cluster_version(&self) -> u64 {
        self.cluster_version.load(Relaxed)
    }

    /// Notes that the client has this version of the description, and gives the newest that it had before.
    pub fn raise_cluster_version(&self, version: u64) -> u64 {
        self.cluster_version.fetch_max(version, Relaxed)
    }

    /// Whether the client may be sent differences in place of whole descriptions.
    pub fn takes_diffs(&self) -> bool {
        self.takes_diffs.load(Relaxed)
    }

    pub fn set_takes_diffs(&self, takes_diffs: bool) {
        self.takes_diffs.store(takes_diffs, Relaxed);
    }

    /// Whether what the client is sent may be [packed](runnel_proto::packing).
    pub fn unpacks(&self) -> bool {
        self.unpacks.load(Relaxed)
    }

    pub fn set_unpacks(&self, unpacks: bool) {
        self.unpacks.store(unpacks, Relaxed);
    }

    /// Counts a costly question, unless those of this second have already cost `most`. Says whether it has.
    pub(super) fn ask(&self, cost: u32, most: u32, now: Instant) -> bool {
        let second = now.since(Instant::ZERO).as_secs();
        let mut asked = self.questions.lock();
        let before = if asked.second == second { asked.cost } else { 0 };
        if before < most {
            *asked = Questions { second, cost: before.saturating_add(cost) };
        }
        before < most
    }
}

/// The bytes that the driver has taken for a connection and its socket has not.
///
/// Every delivery reads this, so it has a cache line of its own, which is not written while the client keeps up.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Backlog {
    bytes: AtomicUsize,
    /// A bit for each worker that has found no room, and must be told when the driver next reports.
    blocked_workers: AtomicU64,
}

impl Backlog {
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    /// Counts output that is on its way to the socket, until the driver reports.
    pub fn add(&self, bytes: usize) {
        self.bytes.fetch_add(bytes, SeqCst);
    }

    /// The worker must look at the bytes again afterwards, or it could miss a report that came just before.
    pub fn block(&self, worker: usize) {
        self.blocked_workers.fetch_or(1 << worker, SeqCst);
    }

    /// Takes the driver's report, and gives the workers that were blocked.
    #[inline]
    pub fn report(&self, bytes: usize) -> impl Iterator<Item = usize> + use<> {
        if self.bytes() != bytes {
            self.bytes.store(bytes, SeqCst);
        }
        let is_any_blocked = self.blocked_workers.load(SeqCst) != 0;
        let blocked = if is_any_blocked { self.blocked_workers.swap(0, SeqCst) } else { 0 };
        (0..MAX_WORKERS - blocked.leading_zeros() as usize).filter(move |worker| blocked >> worker & 1 == 1)
    }
}
