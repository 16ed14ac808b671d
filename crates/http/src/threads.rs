//! The threads that serve HTTP.
//!
//! Each has a runtime of its own, and keeps the connections that it is given. With a client for each thread, a request
//! goes from its socket to the leader and back without waking another thread (journal 1601).

use std::cell::Cell;
use std::io;

use tokio::runtime::{Builder, Handle};

/// Or half of the cores. The broker has the others.
const MAX_THREADS: usize = 8;

thread_local! {
    static OWN_NUMBER: Cell<usize> = const { Cell::new(0) };
}

/// They run until the process ends.
#[derive(Clone)]
pub struct Threads(Vec<Handle>);

impl Threads {
    pub fn start() -> io::Result<Threads> {
        let count = std::thread::available_parallelism().map_or(1, |cores| cores.get() / 2);
        let start = |number| {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let handle = runtime.handle().clone();
            std::thread::Builder::new().name("http".into()).spawn(move || {
                OWN_NUMBER.set(number);
                runtime.block_on(std::future::pending::<()>());
            })?;
            Ok(handle)
        };
        (0..count.clamp(1, MAX_THREADS)).map(start).collect::<io::Result<_>>().map(Threads)
    }

    /// Their runtimes, in turn and without end.
    pub fn in_turn(&self) -> impl Iterator<Item = &Handle> {
        self.0.iter().cycle()
    }

    /// Makes one value for each thread. Tasks that `make` spawns run on that thread.
    pub fn make_for_each<T, E>(&self, make: impl Fn() -> Result<T, E>) -> Result<PerThread<T>, E> {
        let make_in = |runtime: &Handle| {
            let _entered = runtime.enter();
            make()
        };
        self.0.iter().map(make_in).collect::<Result<_, _>>().map(PerThread)
    }
}

/// One value for each of the [`Threads`].
pub struct PerThread<T>(Vec<T>);

impl<T> PerThread<T> {
    /// The calling thread's.
    pub fn own(&self) -> &T {
        &self.0[OWN_NUMBER.get()]
    }
}
