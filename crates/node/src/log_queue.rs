//! Passes log appends from the engine to the thread that syncs them.
//!
//! The log thread seals each batch itself, at the moment when it can write it. The disk therefore never
//! waits for the engine to notice that a sync has ended, and every append that was made during one sync
//! shares the next one (group commit). Only one batch is ever being written, which recovery relies on.

use parking_lot::{Condvar, Mutex};
use runnel_model::storage::Mark;
use runnel_store::{Batch, LogBuffer};

pub struct LogQueue {
    state: Mutex<State>,
    has_appends: Condvar,
}

struct State {
    buffer: LogBuffer,
    /// The disk watermark that the batch must carry if it is sealed now.
    mark: Mark,
    is_closed: bool,
}

impl LogQueue {
    pub fn new(buffer: LogBuffer) -> LogQueue {
        let state = State { buffer, mark: Mark::default(), is_closed: false };
        LogQueue { state: Mutex::new(state), has_appends: Condvar::new() }
    }

    /// Lets `append` add to the open batch. All that it adds is sealed together, with the watermark that it
    /// returns. If it returns an error, nothing more is written, not even what it has added.
    pub fn append<E>(&self, append: impl FnOnce(&mut LogBuffer) -> Result<Mark, E>) -> Result<(), E> {
        let mut state = self.state.lock();
        match append(&mut state.buffer) {
            Ok(mark) => state.mark = mark,
            Err(error) => {
                state.is_closed = true;
                return Err(error);
            }
        }
        let has_appends = !state.buffer.is_empty();
        drop(state);
        if has_appends {
            self.has_appends.notify_one();
        }
        Ok(())
    }

    /// Waits until there are appends, and seals them. Returns `None` once the queue is closed.
    /// `written` is the previous batch, whose memory is used again.
    pub fn next_batch(&self, written: Option<Batch>) -> Option<Batch> {
        let mut state = self.state.lock();
        if let Some(written) = written {
            state.buffer.recycle(written);
        }
        self.has_appends.wait_while(&mut state, |state| state.buffer.is_empty() && !state.is_closed);
        if state.is_closed {
            return None;
        }
        let mark = state.mark;
        state.buffer.seal(mark)
    }

    /// Ends the log thread after the batch that it is writing. Appends that were not sealed are dropped.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_appends.notify_one();
    }
}
