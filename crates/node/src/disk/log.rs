//! The thread that writes and syncs the log.

use std::io;
use std::sync::Arc;
use std::thread::Scope;
use std::time::Instant;

use runnel_model::message::Address;
use runnel_model::storage::{Done, Mark};
use runnel_store::{Error, LogBuffer, LogWriter};

use super::maintenance::Bells;
use super::{Background, spawn};
use crate::log_queue::LogQueue;

/// A batch has become durable.
#[derive(Clone, Copy, Debug)]
pub struct Synced {
    /// Every append below this address is durable.
    pub end: Address,
    /// The disk watermark that the batch carries.
    pub mark: Mark,
    pub bytes: usize,
    /// When it got its first append.
    pub opened_at: Instant,
    pub began_at: Instant,
    pub ended_at: Instant,
}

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
        background: Arc<Background>,
        synced: impl Fn(Result<Synced, Error>) + Send + 'scope,
    ) -> io::Result<LogThread> {
        let queue = Arc::new(LogQueue::new(buffer));
        let log = Arc::clone(&queue);
        spawn(scope, "log", move || {
            while let Some((batch, opened_at)) = log.next_batch() {
                let (began_at, bytes) = (Instant::now(), batch.bytes());
                let (end, mark) = match writer.write(batch) {
                    Ok(Done::Synced(end, mark)) => (end, mark),
                    Ok(_) => unreachable!("the writer reports only syncs"),
                    // After a failed sync nobody knows what the file holds, so nothing may be written behind it.
                    Err(error) => return synced(Err(error)),
                };
                let ended_at = Instant::now();
                writer.record_duration(ended_at - began_at);
                synced(Ok(Synced { end, mark, bytes, opened_at, began_at, ended_at }));
                background.count_sync(ended_at - began_at);
                bells.ring();
                std::thread::sleep(
                    writer.shortest_interval().saturating_sub(ended_at - began_at).max(writer.pause()),
                );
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
