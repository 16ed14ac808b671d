//! A node's standard error, which never makes the node wait for whoever reads it.
//!
//! One thread does the writing. Whoever logs waits a moment for its line to be written, so that a crash loses none
//! while the reader keeps up. Once the reader has fallen behind, lines are queued, and then dropped and counted.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use serde_json::json;

use crate::output::note;
use crate::serve::LogFormat;

const MAX_QUEUED_BYTES: usize = 4 << 20;
const LINE_PATIENCE: Duration = Duration::from_millis(5);
/// How long a process that is ending waits for its last lines to be written.
const LAST_PATIENCE: Duration = Duration::from_secs(2);

static QUEUE: Mutex<Queue> = Mutex::new(Queue { format: None, lines: VecDeque::new(), bytes: 0, dropped: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    /// `None` until the thread has started.
    format: Option<LogFormat>,
    lines: VecDeque<Vec<u8>>,
    /// Includes the line that is being written.
    bytes: usize,
    /// The number of lines that have been dropped and not yet reported.
    dropped: u64,
}

/// Takes one whole line in each write.
pub struct Writer;

impl Write for Writer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock();
        if queue.bytes >= MAX_QUEUED_BYTES {
            queue.dropped += 1;
        } else if queue.push(line.to_vec()) {
            wait_until_written(queue, LINE_PATIENCE);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Queue {
    /// Says whether all earlier lines had been written.
    fn push(&mut self, line: Vec<u8>) -> bool {
        let was_idle = self.bytes == 0;
        self.bytes += line.len();
        self.lines.push_back(line);
        CHANGED.notify_all();
        was_idle
    }
}

/// Starts the thread that writes.
pub fn start(format: LogFormat) -> io::Result<()> {
    std::thread::Builder::new().name("stderr".into()).spawn(write_lines)?;
    lock().format = Some(format);
    // The usual hook writes to standard error itself, so a node that had panicked would hang instead of ending.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        last_words(format_args!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or("<unnamed>")));
    }));
    Ok(())
}

/// Prints why the process is ending, after whatever has been logged.
pub fn last_words(words: std::fmt::Arguments) {
    let format = lock().format;
    let line = match format {
        None => return note!("{words}"),
        Some(LogFormat::Text) => words.to_string(),
        Some(LogFormat::Json) => {
            let now = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
            json!({ "timestamp": now, "level": "ERROR", "target": "runnel", "message": words.to_string() })
                .to_string()
        }
    };
    lock().push((line + "\n").into_bytes());
    finish();
}

/// Gives the reader a little time to take what has been logged.
pub fn finish() {
    wait_until_written(lock(), LAST_PATIENCE);
}

fn write_lines() {
    loop {
        let waited = CHANGED.wait_while(lock(), |queue| queue.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front().unwrap_or_default();
        // If this fails there is nowhere left to say so.
        let _ = io::stderr().write_all(&line);
        let dropped = {
            let mut queue = lock();
            if queue.lines.is_empty() { std::mem::take(&mut queue.dropped) } else { 0 }
        };
        if dropped > 0 {
            tracing::warn!(
                lines = dropped,
                "dropped part of the log, since standard error was not being read"
            );
        }
        lock().bytes -= line.len();
        CHANGED.notify_all();
    }
}

fn wait_until_written(queue: MutexGuard<Queue>, patience: Duration) {
    drop(CHANGED.wait_timeout_while(queue, patience, |queue| queue.bytes > 0));
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Whether a line may be logged, whatever `RUNNEL_LOG` says. Below `info`, the libraries for HTTP and TLS quote what
/// they receive, which may hold an access token. Those for the index and for Raft never see one.
pub fn is_safe(line: &tracing::Metadata) -> bool {
    *line.level() <= tracing::Level::INFO
        || ["runnel", "lsm_tree", "raft"].iter().any(|ours| line.target().starts_with(ours))
}
