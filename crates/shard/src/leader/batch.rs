//! Commands gathered into entries, and the queries that wait behind them.
//!
//! Everything keeps the order in which it came. A commit is in no hurry, and waits a little for
//! something that is, so that it costs no packet or sync of its own.

use std::collections::VecDeque;

use bytes::Bytes;
use runnel_model::command::{Command, TIME_BYTES};
use runnel_model::ids::LogTime;
use runnel_model::storage::MAX_ENTRY_BYTES;
use runnel_model::time::Instant;

use super::queries::Query;

/// A batch takes no more commands past this size. With the largest command it is still a legal entry.
const FULL_BYTES: usize = 256 << 10;
/// Only an append of many messages to a channel with a long name can come near this.
pub const MAX_COMMAND_BYTES: usize = 5 << 19;
const _: () = assert!(2 * FULL_BYTES + MAX_COMMAND_BYTES <= MAX_ENTRY_BYTES);

struct Batch {
    data: Vec<u8>,
    due: Instant,
    /// By how many milliseconds the true time may have been after the time that one of its messages was given.
    doubt: u64,
    queries: Vec<Query>,
}

pub struct Batches {
    /// Only the last takes more commands.
    open: VecDeque<Batch>,
    bytes: u64,
    /// The last entry that was proposed.
    last_index: u64,
    /// Each may run once the entry with its index is applied.
    waiting: VecDeque<(u64, Query)>,
}

impl Batches {
    pub fn new(last_index: u64) -> Batches {
        Batches { open: VecDeque::new(), bytes: 0, last_index, waiting: VecDeque::new() }
    }

    fn open(&mut self, due: Instant) -> &mut Batch {
        if self.open.back().is_none_or(|batch| batch.data.len() >= FULL_BYTES) {
            self.open.iter_mut().for_each(|full| full.due = Instant::ZERO);
            let mut data = Vec::with_capacity(1_024);
            data.resize(TIME_BYTES, 0);
            self.open.push_back(Batch { data, due, doubt: 0, queries: Vec::new() });
        }
        let batch = self.open.back_mut().expect("there is one now");
        batch.due = batch.due.min(due);
        batch
    }

    /// Adds a command, to be proposed by `due`.
    #[inline]
    pub fn push(&mut self, command: Command, due: Instant) {
        self.push_together([command], due);
    }

    /// Adds commands that must be in one entry.
    #[inline]
    pub fn push_together<const N: usize>(&mut self, commands: [Command; N], due: Instant) {
        let data = &mut self.open(due).data;
        let before = data.len();
        commands.into_iter().for_each(|command| command.encode(data));
        self.bytes += (data.len() - before) as u64;
    }

    /// The messages of the last command may have been sent so many milliseconds after their time.
    #[inline]
    pub fn note_doubt(&mut self, doubt: u64) {
        if let Some(batch) = self.open.back_mut() {
            batch.doubt = batch.doubt.max(doubt);
        }
    }

    /// Has an entry proposed now, even one that holds only the time.
    pub fn hurry(&mut self, now: Instant) {
        self.open(now);
    }

    /// Has a query run once everything before it has been applied.
    pub fn wait(&mut self, query: Query, now: Instant) {
        match self.open.back_mut() {
            Some(batch) => {
                batch.due = batch.due.min(now);
                batch.queries.push(query);
            }
            None => self.waiting.push_back((self.last_index, query)),
        }
    }

    pub fn postpone(&mut self, until: Instant) {
        self.open.iter_mut().for_each(|batch| batch.due = batch.due.max(until));
    }

    pub fn due(&self) -> Option<Instant> {
        self.open.front().map(|batch| batch.due)
    }

    /// The bytes that have not been proposed.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Proposes the oldest batch, and gives its index. The true time may be `doubt` milliseconds after `time`.
    pub fn seal(&mut self, time: LogTime, doubt: u64, propose: impl FnOnce(Bytes) -> u64) -> u64 {
        let Batch { mut data, doubt: earlier_doubt, queries, .. } =
            self.open.pop_front().expect("a batch is due");
        self.bytes -= (data.len() - TIME_BYTES) as u64;
        data[..TIME_BYTES].copy_from_slice(&time.to_le_bytes());
        if doubt != 0 && data.len() > TIME_BYTES {
            let mut command = Vec::new();
            Command::Doubt(doubt).encode(&mut command);
            data.splice(TIME_BYTES..TIME_BYTES, command);
        }
        // A split of a stamp goes by the messages' own times, and must allow for the doubt that those had. At the
        // entry's end, that doubt lengthens nothing that the entry's calls begin.
        if earlier_doubt > doubt {
            Command::Doubt(earlier_doubt).encode(&mut data);
        }
        self.last_index = propose(data.into());
        self.waiting.extend(queries.into_iter().map(|query| (self.last_index, query)));
        self.last_index
    }

    /// The oldest query, if its entry has been applied and it is otherwise ready.
    pub fn next_query(&mut self, applied: u64, ready: impl FnOnce(&Query) -> bool) -> Option<Query> {
        self.waiting.pop_front_if(|(index, query)| *index <= applied && ready(query)).map(|(_, query)| query)
    }

    /// How many queries wait for entries that have been proposed, or for their records.
    pub fn waiting_queries(&self) -> usize {
        self.waiting.len()
    }

    pub fn take_queries(&mut self) -> Vec<Query> {
        let unproposed = self.open.drain(..).flat_map(|batch| batch.queries);
        self.waiting.drain(..).map(|(_, query)| query).chain(unproposed).collect()
    }
}
