//! Threads that write to clients' sockets for an engine that has many to write to.
//!
//! A write costs ten times what the broker spends on a message, and a busy turn has hundreds. Waking
//! a thread costs about one write, so a turn with only a few keeps them.

use std::io;
use std::sync::Arc;

use crate::link::Outlet;
use crate::queue::Queue;

const THREADS: usize = 3;
/// A turn with fewer writes than this does them itself.
const WORTH_A_THREAD: usize = 12;
/// A further thread is woken for each so many.
const SHARE: usize = 48;

/// The threads end when this is dropped.
pub struct Scribes(Arc<Queue<Vec<Arc<Outlet>>>>);

impl Scribes {
    pub fn start() -> io::Result<Scribes> {
        let scribes = Scribes(Arc::new(Queue::new()));
        for _ in 0..THREADS {
            let shares = Arc::clone(&scribes.0);
            std::thread::Builder::new().name("write".into()).spawn(move || {
                while let Some(share) = shares.take() {
                    flush(share);
                }
            })?;
        }
        Ok(scribes)
    }

    /// Has the outlets flushed, now or in a moment. Without a spare core, another thread would only add its
    /// own wait for one, so the calling thread writes.
    pub fn flush(&self, mut outlets: Vec<Arc<Outlet>>, has_spare_cores: bool) {
        // Threads that are behind are short of cores too, and the engine must not run ahead of them.
        if !has_spare_cores || outlets.len() < WORTH_A_THREAD || self.0.waiting() > 4 * THREADS {
            return flush(outlets);
        }
        for shares in (1..=outlets.len().div_ceil(SHARE)).rev() {
            self.0.push(outlets.split_off(outlets.len() - outlets.len() / shares));
        }
        self.0.wake(false);
    }
}

impl Drop for Scribes {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// The engine learns of a broken connection when it next reads from it.
fn flush(outlets: Vec<Arc<Outlet>>) {
    outlets.into_iter().for_each(|outlet| drop(outlet.flush()));
}
