//! The thread that keeps the node's [mark](Marker) in the bucket of cold history.

use std::io;
use std::sync::Arc;
use std::thread::Scope;
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender};
use parking_lot::Mutex;
use runnel_archive::{ColdFolder, MARK_CHECK_GAP, Marker};
use runnel_proto::wire::Cluster;
use runnel_store::Folder;
use tokio::sync::watch;

/// The log has only one of so many failures.
const FAILURES_PER_WARNING: u64 = 24;

/// A bucket that hangs delays the node's stop by no more than this.
const LAST_MARK_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
struct Shared {
    address: Option<String>,
    packed_bytes: u64,
    checks: u64,
}

/// The thread ends when this is dropped.
pub struct BucketMark {
    shared: Arc<Mutex<Shared>>,
    /// Brings the next check forward.
    wake: Sender<()>,
    _running: watch::Sender<()>,
}

impl BucketMark {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        folder: &'scope Folder,
        disk: u64,
    ) -> io::Result<BucketMark> {
        let ((wake, woken), (_running, stop)) = (crossbeam_channel::bounded(1), watch::channel(()));
        let mark = BucketMark { shared: Arc::default(), wake, _running };
        let shared = mark.shared.clone();
        std::thread::Builder::new().name("mark".into()).spawn_scoped(scope, move || {
            let (mut marker, mut bucket, mut marked_bytes, mut failures) = (Marker::new(folder, disk), None, 0, 0_u64);
            while woken.recv_timeout(MARK_CHECK_GAP) != Err(RecvTimeoutError::Disconnected) {
                let Shared { address: Some(address), packed_bytes, .. } = shared.lock().clone() else { continue };
                let opened = bucket.take().map_or_else(|| ColdFolder::open(&address, stop.clone()), Ok);
                match opened.and_then(|it| marker.check(bucket.insert(it), packed_bytes != marked_bytes)) {
                    Ok(checks) => (shared.lock().checks, marked_bytes) = (checks, packed_bytes),
                    Err(error) => {
                        if failures.is_multiple_of(FAILURES_PER_WARNING) && stop.has_changed().is_ok() {
                            tracing::warn!(%error, "the node can't check its mark in the bucket, so no prune deletes anything");
                        }
                        failures += 1;
                    }
                }
            }
            let address = shared.lock().address.clone();
            if let Some(address) = address {
                renew_at_the_end(&mut marker, &address);
            }
        })?;
        Ok(mark)
    }

    /// Takes the description, and how much the node has moved to the bucket. Gives how many checks have succeeded.
    pub fn follow(&self, cluster: &Cluster, packed_bytes: u64) -> u64 {
        let (mut shared, address) = (self.shared.lock(), cluster.cold_folder());
        if shared.address != address {
            _ = self.wake.try_send(());
        }
        (shared.address, shared.packed_bytes) = (address, packed_bytes);
        shared.checks
    }
}

/// Leaves a mark that no snapshot of the running machine knows.
fn renew_at_the_end(marker: &mut Marker, address: &str) {
    let (running, stop) = watch::channel(());
    let timer = std::thread::Builder::new().spawn(move || {
        std::thread::sleep(LAST_MARK_TIME);
        drop(running);
    });
    if timer.is_ok() {
        _ = ColdFolder::open(address, stop).and_then(|bucket| marker.check(&bucket, true));
    }
}
