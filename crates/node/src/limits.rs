//! How much of a node callers can take up with connections alone.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use runnel_model::ids::SubjectId;
use runnel_model::shares::Shares;
use runnel_proto::limits::{MAX_FRAME_BYTES, MAX_MESSAGE_BYTES};
use rustix::process::{Resource, getrlimit};

/// So many open files, or half of those allowed, are left to the store, since a node stops if it can't open one.
const RESERVED_FILES: u64 = 1_024;
/// A connection's key has this many bits.
pub(crate) const KEY_BITS: u32 = 24;
/// Clients fill frames to a size of their own, and may then add a whole append.
const LEAST_FRAME_BYTES: usize = 3 * MAX_MESSAGE_BYTES;
const LEAST_HELLO_BYTES: usize = 1 << 10;

/// See the module.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Clients that have been welcomed, and twice those that are being relayed.
    pub connections: usize,
    /// Callers that have yet to be, and as many again in TLS handshakes.
    pub unauthenticated: usize,
    /// For the TLS handshake, and as long again for the caller to say who it is.
    pub handshake_time: Duration,
    /// A client's frame before it has been welcomed.
    pub hello_bytes: usize,
    /// A client's frame afterwards.
    pub frame_bytes: usize,
    /// All frames that have arrived in part, other than from nodes.
    pub half_sent_bytes: usize,
    /// All answers and deliveries that clients' sockets have not taken.
    pub buffered_bytes: usize,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            connections: 50_000,
            unauthenticated: 4_096,
            handshake_time: Duration::from_secs(3),
            hello_bytes: 16 << 10,
            frame_bytes: MAX_FRAME_BYTES,
            half_sent_bytes: 256 << 20,
            buffered_bytes: 768 << 20,
        }
    }
}

impl Limits {
    pub(crate) fn problem(&self) -> Option<&'static str> {
        if self.connections == 0 || self.unauthenticated == 0 || self.handshake_time.is_zero() {
            Some("--max-connections, --max-unauthenticated and --handshake-time can't be 0")
        } else if !(LEAST_FRAME_BYTES..=MAX_FRAME_BYTES).contains(&self.frame_bytes) {
            Some("--max-frame-bytes must be 3MiB to 4MiB")
        } else if !(LEAST_HELLO_BYTES..=self.frame_bytes).contains(&self.hello_bytes) {
            Some("--max-hello-bytes must be at least 1KiB, and at most --max-frame-bytes")
        } else if self.half_sent_bytes < 2 * self.frame_bytes {
            Some("--max-half-sent-bytes must be at least twice --max-frame-bytes")
        } else if self.buffered_bytes < 2 * MAX_FRAME_BYTES {
            Some("--max-buffered-bytes must be at least 8MiB")
        } else {
            None
        }
    }

    /// The numbers of connections that the limit on open files allows just now, beside so many of HTTP.
    pub(crate) fn room(&self, has_tls: bool, http: usize) -> Room {
        let all = files_for_sockets().saturating_sub(http);
        let unauthenticated = self.unauthenticated.min(all / 4).max(1);
        let sockets = if has_tls { all.saturating_sub(unauthenticated) } else { all };
        // The rest is for other nodes, and for telling a caller that there is no room.
        Room { sockets, unauthenticated, clients: self.connections.min(sockets - sockets / 8) }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// All of the engine's.
    pub sockets: usize,
    pub clients: usize,
    pub unauthenticated: usize,
}

/// How many sockets the engine, the TLS acceptor and the HTTP server have, which share the process's limit on open files.
#[derive(Debug, Default)]
pub struct Sockets {
    pub(crate) engine: AtomicUsize,
    pub(crate) http: AtomicUsize,
    /// Connections to the native port that are in their TLS handshakes.
    pub(crate) acceptor: AtomicUsize,
    /// Relayed connections, each of which has two sockets. `engine` includes those.
    pub(crate) relayed: AtomicUsize,
    /// How many clients, direct or relayed, each subject of a token has on the native port.
    pub(crate) subjects: Mutex<Shares>,
}

/// Counts a client among those of its subject until it is dropped.
pub(crate) struct Share(Arc<Sockets>, SubjectId);

impl Share {
    pub fn take(sockets: Arc<Sockets>, subject: SubjectId) -> Share {
        sockets.subjects.lock().count(subject, 1);
        Share(sockets, subject)
    }

    pub fn subject(&self) -> SubjectId {
        self.1
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.subjects.lock().count(self.1, -1);
    }
}

impl Sockets {
    /// Says how many the HTTP server has.
    pub fn set_http(&self, open: usize) {
        self.http.store(open, Relaxed);
    }

    /// How many it may have just now. That leaves the TLS acceptor what it has, and the engine twice what it has and a sixteenth
    /// of all. However many those two have, probes get a few of the store's.
    pub fn room_for_http(&self) -> usize {
        let all = files_for_sockets();
        let left =
            (all - all / 16).saturating_sub(2 * self.engine.load(Relaxed) + self.acceptor.load(Relaxed));
        left.max(all.min(RESERVED_FILES as usize) / 4)
    }
}

fn files_for_sockets() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (files - RESERVED_FILES.min(files / 2)).min(1 << KEY_BITS) as usize
}
