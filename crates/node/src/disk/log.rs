//! The thread that writes and syncs the log.

use std::io;
use std::sync::Arc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use runnel_model::storage::Done;
use runnel_store::{Error, LogBuffer, LogWriter};

use super::maintenance::Bells;
use super::spawn;
use crate::log_queue::LogQueue;

/// The thread ends when this is dropped.
pub(super) struct LogThread {
    pub queue: Arc<LogQueue>,
}

impl LogThread {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        buffer: LogBuffer,
        mut writer: LogWriter,
        bells: Bells,
        synced: impl Fn(Result<Done, Error>, Duration) + Send + 'scope,
    ) -> io::Result<LogThread> {
        let queue = Arc::new(LogQueue::new(buffer));
        let log = Arc::clone(&queue);
        spawn(scope, "log", move || {
            let mut written = None;
            while let Some(mut batch) = log.next_batch(written) {
                let began = Instant::now();
                let result = writer.write(&mut batch);
                let has_failed = result.is_err();
                let took = began.elapsed();
                writer.record_duration(took);
                synced(result, took);
                // After a failed sync nobody knows what the file holds, so nothing may be written behind it.
                if has_failed {
                    return;
                }
                bells.ring();
                written = Some(batch);
            }
        })?;
        Ok(LogThread { queue })
    }
}

impl Drop for LogThread {
    fn drop(&mut self) {
        self.queue.close();
    }
}
