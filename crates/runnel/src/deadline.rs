//! Ends the process of a node that should have ended, whatever its threads are doing.
//!
//! One step of a disk's thread can take minutes, and a read or a sync can hang. The store is made for being killed at any
//! moment, so nothing is lost by not waiting for them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, process, thread};

use runnel_node::Vitals;

const POLL: Duration = Duration::from_millis(100);
/// How long the disk's threads get once the engine has ended.
const AFTER_THE_ENGINE: Duration = Duration::from_secs(2);
/// A handover takes 16 s at most, and the last HTTP requests 9 s. The documents promise 26 s.
const AFTER_THE_SIGNAL: Duration = Duration::from_millis(25_400);

/// Watches from a thread of its own until the process ends.
pub fn enforce(stop: Arc<AtomicBool>, vitals: Arc<Vitals>) -> io::Result<()> {
    let watch = move || {
        let mut signalled_at = None;
        let failure = loop {
            thread::sleep(POLL);
            signalled_at = signalled_at.or_else(|| stop.load(Ordering::Relaxed).then(Instant::now));
            let end = vitals.end().filter(|end| end.at.elapsed() >= AFTER_THE_ENGINE);
            if end.is_some() && vitals.drain()
                || signalled_at.is_some_and(|at| at.elapsed() >= AFTER_THE_SIGNAL)
            {
                break vitals.end().and_then(|end| end.failure);
            }
        };
        match &failure {
            Some(why) => crate::log::last_words(format_args!("error: {why}")),
            None => tracing::warn!("stopping without waiting for the disk's work to end"),
        }
        // For the log's thread, and for the last answers over HTTP.
        thread::sleep(POLL);
        process::exit(failure.is_some().into())
    };
    thread::Builder::new().name("deadline".into()).spawn(watch).map(drop)
}
