//! Passes log appends from any thread to the one that syncs them.
//!
//! The log thread seals each batch itself, at the moment when it can write it. The disk therefore never
//! waits for a worker to notice that a sync has ended, and every append that was made during one sync
//! shares the next one (group commit). Only one batch is ever being written, which recovery relies on.

use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Instant;

use runnel_model::storage::Mark;
use runnel_store::{Batch, LogBuffer};

const POISONED: &str = "a panic in an append ends the node";

pub struct LogQueue {
    /// Not `parking_lot`'s, which now and then hands the lock to a sleeping thread. All workers then wait until that has a core.
    state: Mutex<State>,
    has_appends: Condvar,
}

struct State {
    buffer: LogBuffer,
    /// The disk watermark that the batch must carry if it is sealed now.
    mark: Mark,
    /// When the open batch got its first append.
    opened_at: Option<Instant>,
    is_closed: bool,
}

impl LogQueue {
    pub fn new(buffer: LogBuffer) -> LogQueue {
        let state = State { buffer, mark: Mark::default(), opened_at: None, is_closed: false };
        LogQueue { state: Mutex::new(state), has_appends: Condvar::new() }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(POISONED)
    }

    /// Lets `append` add to the open batch. All that it adds is sealed together, with at least the watermark that it
    /// returns. If it returns an error, nothing more is written, not even what it has added.
    ///
    /// Other appends and the next sync wait for `append`, so it should do nothing else. Call [`LogQueue::wake`] afterwards.
    pub fn append<E>(&self, append: impl FnOnce(&mut LogBuffer) -> Result<Mark, E>) -> Result<(), E> {
        let mut state = self.lock();
        state.opened_at.get_or_insert_with(Instant::now);
        match append(&mut state.buffer) {
            Ok(mark) => state.mark = state.mark.max(mark),
            Err(error) => {
                state.is_closed = true;
                return Err(error);
            }
        }
        Ok(())
    }

    /// Starts a sync if there are appends and the log thread is asleep. One call after many appends lets them share it.
    pub fn wake(&self) {
        let has_appends = !self.lock().buffer.is_empty();
        if has_appends {
            self.has_appends.notify_one();
        }
    }

    /// Waits until there are appends, and seals them. Also says when the first was made. Returns `None` once the queue is closed.
    pub fn next_batch(&self) -> Option<(Batch, Instant)> {
        let is_idle = |state: &mut State| state.buffer.is_empty() && !state.is_closed;
        let mut state = self.has_appends.wait_while(self.lock(), is_idle).expect(POISONED);
        if state.is_closed {
            return None;
        }
        let mark = state.mark;
        state.buffer.seal(mark).zip(state.opened_at.take())
    }

    /// Ends the log thread after the batch that it is writing. Appends that were not sealed are dropped.
    pub fn close(&self) {
        self.lock().is_closed = true;
        self.has_appends.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::storage::{Log, Logged};
    use runnel_store::memory::Drive;
    use runnel_store::{Opened, Options};

    use super::*;

    #[test]
    fn a_batch_has_the_appends_of_all_threads_and_the_highest_watermark() {
        let drive = Drive::new(0);
        let Opened { buffer, mut writer, .. } = drive.open(Options::default()).unwrap();
        let queue = LogQueue::new(buffer);
        let append = |writes: u8| {
            let appended = queue.append(|log| {
                log.append_note(&[writes]);
                Ok::<_, ()>(Mark { run: 1, writes: writes.into() })
            });
            appended.unwrap();
        };
        for writes in [1, 3, 2] {
            std::thread::scope(|scope| _ = scope.spawn(|| append(writes)));
        }
        writer.write(queue.next_batch().unwrap().0).unwrap();

        let recovered = drive.open(Options::default()).unwrap().recovered;
        assert_eq!(recovered.mark, Mark { run: 1, writes: 3 });
        assert!(matches!(recovered.log[..], [Logged::Note(_), Logged::Note(_), Logged::Note(_)]));
    }
}
