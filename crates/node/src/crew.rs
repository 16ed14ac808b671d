//! Threads that share a heavy turn's chores with the engine, which waits for them.
//!
//! Two thirds of what a node applies it applies as a follower, and each shard's share of that touches
//! nothing else. A light turn is over before a thread could be woken, and the engine does it alone.

use std::io;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use runnel_shard::Chore;

const THREADS: usize = 3;
/// A thread is woken for each so many bytes of entries. With the smallest messages they are about half a millisecond's work.
const SHARE_BYTES: u64 = 64 << 10;

pub struct Crew(ThreadPool, usize);

impl Crew {
    pub fn start() -> io::Result<Crew> {
        let spare_cores = std::thread::available_parallelism()?.get() - 1;
        let pool = ThreadPoolBuilder::new().num_threads(THREADS).thread_name(|_| "apply".into()).build();
        Ok(Crew(pool.map_err(io::Error::other)?, spare_cores.min(THREADS)))
    }

    /// Without a spare core the engine does all the chores itself, since it would wait for a helper that waits for a core.
    pub fn run(&self, chores: &mut [Chore], has_spare_cores: bool) {
        let helpers = self.1.min((chores.iter().map(Chore::bytes).sum::<u64>() / SHARE_BYTES) as usize);
        if helpers == 0 || !has_spare_cores {
            return chores.iter_mut().for_each(Chore::run);
        }
        let chores = Mutex::new(chores.iter_mut());
        let work = || std::iter::from_fn(|| chores.lock().next()).for_each(Chore::run);
        self.0.in_place_scope(|scope| {
            (0..helpers).for_each(|_| scope.spawn(|_| work()));
            work();
        });
    }
}
