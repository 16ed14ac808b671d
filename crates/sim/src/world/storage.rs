//! What a process has of its disk, and the work that is under way on it.

use std::collections::VecDeque;
use std::sync::Arc;

use runnel_model::read_queue::{FairQueue, Ticket};
use runnel_model::storage::{Done, Job, Logged};
use runnel_store::{Batch, LogBuffer, LogWriter, Store};

use crate::audit::Spaces;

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
    Read(Job),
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
    pub buffer: LogBuffer,
    pub spaces: Spaces,
    /// A copy of what the buffer holds.
    pub unsealed: Vec<Logged>,
    pub is_syncing: bool,
    /// What would have happened but for a pause, or a disk that hangs.
    pub put_off: Vec<DiskEvent>,
    pub writer: LogWriter,
    pub sealed: Option<(Batch, Vec<Logged>)>,
    /// Clients' reads: first the queue of the large ones, then that of the small.
    pub reads: [FairQueue<(Job, Ticket)>; 2],
    pub writes: VecDeque<Job>,
    pub is_writing: bool,
}

impl Storage {
    pub fn new(store: Arc<Store>, buffer: LogBuffer, writer: LogWriter) -> Storage {
        let (spaces, unsealed, put_off, sealed, reads, writes) = Default::default();
        let (is_syncing, is_writing) = (false, false);
        Storage {
            store,
            buffer,
            spaces,
            unsealed,
            is_syncing,
            put_off,
            writer,
            sealed,
            reads,
            writes,
            is_writing,
        }
    }
}
