//! What a process has of its disk, and the work that is under way on it.

use std::collections::VecDeque;
use std::sync::Arc;

use runnel_model::cold::ColdJob;
use runnel_model::read_queue::{FairQueue, Ticket};
use runnel_model::storage::{Done, Job, JobId, Logged, Mark};
use runnel_store::{Batch, LogBuffer, LogWriter, Store};

use super::budget::Background;
use crate::audit::{Spaces, Tap};

/// The kinds of work that a disk does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    Recovery,
    Sync,
    Read,
    Checkpoint,
    Import,
    Reclaim,
    Compact,
    Scrub,
}

/// Makes a drive fail in the middle of the next work of a kind that changes it often enough.
#[derive(Clone, Copy, Debug)]
pub struct Trap {
    pub work: Work,
    /// How many changes succeed first.
    pub changes: u64,
    /// Whether that was the power going, rather than an error that the process sees.
    pub cuts_power: bool,
}

pub enum DiskEvent {
    Sync,
    /// The log's [pause](LogWriter::pause) has ended.
    Paused,
    Read(Job),
    Cold(JobId, Box<ColdJob>, Option<Ticket>),
    /// A thread takes the next of the clients' small reads, or of their others.
    TakeRead {
        is_small: bool,
    },
    Write,
    Chore(Work),
    Report(Work, Vec<Done>),
}

pub struct Storage {
    pub store: Arc<Store>,
    pub buffer: Tap<LogBuffer>,
    pub spaces: Spaces,
    /// The watermark that the last append has asked for.
    pub mark: Mark,
    pub is_syncing: bool,
    pub is_pausing: bool,
    /// A batch has been sealed, and its write has not been put on the agenda.
    pub must_start_sync: bool,
    /// What would have happened but for a pause, or a disk that hangs.
    pub put_off: Vec<DiskEvent>,
    pub writer: LogWriter,
    pub sealed: Option<(Batch, Vec<Logged>)>,
    /// Clients' reads: first the queue of the large ones, then that of the small.
    pub reads: [FairQueue<(Job, Ticket)>; 2],
    pub writes: VecDeque<Job>,
    pub is_writing: bool,
    /// Set if its background work must yield to messages.
    pub background: Option<Background>,
}

impl Storage {
    pub fn new(store: Arc<Store>, buffer: LogBuffer, writer: LogWriter) -> Storage {
        let (spaces, put_off, sealed, reads, writes) = Default::default();
        let (is_syncing, is_writing) = (false, false);
        Storage {
            store,
            buffer: Tap { log: buffer, appended: Vec::new() },
            spaces,
            mark: Mark::default(),
            is_syncing,
            is_pausing: false,
            must_start_sync: false,
            put_off,
            writer,
            sealed,
            reads,
            writes,
            is_writing,
            background: None,
        }
    }

    /// Seals the open batch, unless it is empty or another is being synced.
    pub fn seal(&mut self) {
        if !self.is_syncing
            && !self.is_pausing
            && let Some(batch) = self.buffer.log.seal(self.mark)
        {
            self.sealed = Some((batch, std::mem::take(&mut self.buffer.appended)));
            self.is_syncing = true;
            self.must_start_sync = true;
        }
    }
}
