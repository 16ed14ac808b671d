//! Commands on their way through the log: gathered into entries, proposed, and not yet applied. Queries wait behind them.
//!
//! Everything keeps the order in which it came. A commit is in no hurry, and waits a little for
//! something that is, so that it costs no packet or sync of its own.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use runnel_model::command::{Action, Change, Command, RowFields, TIME_BYTES};
use runnel_model::ids::LogTime;
use runnel_model::storage::MAX_ENTRY_BYTES;
use runnel_model::summary::Summary;
use runnel_model::time::Instant;

use super::query::Query;
use crate::context::{Load, NodeView};
use crate::leader::admission::intake::Leave;
use crate::prefetch::prefetch_room;
use crate::state::State;

/// A batch takes no more commands past this size. With the largest command it is still a legal entry.
const FULL_BYTES: usize = 256 << 10;
/// Nor past so many that may name a channel. All of an entry's records are in memory together, however large they turn out to be.
const FULL_COMMANDS: usize = 512;
/// Only an append of many messages to a channel with a long name can come near this.
pub const MAX_COMMAND_BYTES: usize = runnel_proto::limits::MAX_LOGGED_APPEND_BYTES;
const _: () = assert!(FULL_BYTES + FULL_BYTES / 2 + MAX_COMMAND_BYTES <= MAX_ENTRY_BYTES);

/// A batch starts with this much room.
const USUAL_BYTES: usize = 1_024;
/// A batch's buffer is used again unless it has over so many times the room that was needed.
const SPARE_FACTOR: usize = 64;

struct Batch {
    data: Vec<u8>,
    /// How many of its commands are no rows.
    commands: usize,
    due: Instant,
    /// By how many milliseconds the true time may have been after the time that one of its messages was given.
    doubt: u64,
    /// The same if most wall clocks, which have leapt ahead, are right.
    leap: u64,
    /// The time of the first message that had either.
    doubted_from: LogTime,
    queries: Vec<Query>,
}

/// An entry that this leader has proposed, and that is not committed.
struct InFlight {
    index: u64,
    /// The end of the lease that its commit will prove.
    lease_until: Instant,
}

/// An entry that this leader has proposed, and that is not applied.
struct Unapplied {
    index: u64,
    proposed_at: Instant,
    /// What its commands can add to the index.
    promised_bytes: u64,
}

struct WaitingQuery {
    /// The query may run once this entry is applied.
    after_index: u64,
    query: Query,
}

pub struct Proposals {
    /// Only the last takes more commands.
    open: VecDeque<Batch>,
    /// The last batch's buffer, which has grown already and is in the processor's cache.
    spare: Vec<u8>,
    /// Commands with which the next batch begins.
    riders: Vec<u8>,
    bytes: u64,
    /// The last entry that was proposed.
    last_index: u64,
    waiting: VecDeque<WaitingQuery>,
    /// What the commands in `open` can add to the index.
    promised_bytes: u64,
    in_flight: VecDeque<InFlight>,
    unapplied: VecDeque<Unapplied>,
    /// What this leader has last said in the log about whether a disk is nearly full.
    logged_disk_full: Option<bool>,
    proposed_at: Instant,
    /// When a call or a change of topics was last taken.
    active_at: Instant,
}

impl Proposals {
    pub fn new(last_index: u64, now: Instant) -> Proposals {
        Proposals {
            open: VecDeque::new(),
            spare: Vec::new(),
            riders: Vec::new(),
            bytes: 0,
            last_index,
            waiting: VecDeque::new(),
            promised_bytes: 0,
            in_flight: VecDeque::new(),
            unapplied: VecDeque::new(),
            logged_disk_full: None,
            proposed_at: now,
            active_at: now,
        }
    }

    #[cold]
    fn begin_batch(&mut self, due: Instant) {
        self.open.iter_mut().for_each(|full| full.due = Instant::ZERO);
        let mut data = std::mem::take(&mut self.spare);
        data.reserve(USUAL_BYTES);
        data.resize(TIME_BYTES, 0);
        self.bytes += self.riders.len() as u64;
        data.append(&mut self.riders);
        self.open.push_back(Batch {
            data,
            commands: 0,
            due,
            doubt: 0,
            leap: 0,
            doubted_from: 0,
            queries: Vec::new(),
        });
    }

    #[inline]
    fn open(&mut self, due: Instant) -> &mut Batch {
        if self
            .open
            .back()
            .is_none_or(|batch| batch.data.len() >= FULL_BYTES || batch.commands >= FULL_COMMANDS)
        {
            self.begin_batch(due);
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

    /// Adds a command to the next entry, without causing one or making any query wait.
    pub fn push_rider(&mut self, command: Command) {
        match self.open.back() {
            Some(batch) => self.push(command, batch.due),
            None => command.encode(&mut self.riders),
        }
    }

    /// The same as [`Proposals::push`], for a row.
    #[inline(always)]
    pub fn push_row(&mut self, row: RowFields, due: Instant) {
        let data = &mut self.open(due).data;
        let before = data.len();
        Command::encode_row(data, row);
        prefetch_room(data);
        self.bytes += (data.len() - before) as u64;
    }

    /// Adds commands that must be in one entry.
    #[inline]
    pub fn push_together<'a>(&mut self, commands: impl IntoIterator<Item = Command<'a>>, due: Instant) {
        let Batch { data, commands: count, .. } = self.open(due);
        let before = data.len();
        for command in commands {
            *count += usize::from(!matches!(command, Command::Row(..) | Command::AppendRow(..)));
            command.encode(data);
        }
        self.bytes += (data.len() - before) as u64;
    }

    /// Logs a call that counts against another subject than its session's or against none, or that alone is applied as on full disks.
    /// A `fail` must then go on, but does so without its reason.
    pub fn push_limited(
        &mut self,
        mut call: Command,
        Leave { on_behalf_of, stores_nothing_new: as_if_full, unpaid }: Leave,
        due: Instant,
    ) {
        if as_if_full {
            self.logged_disk_full = Some(false);
            if let Command::Call(_, Action::Change(.., Change::Fail { reason, .. })) = &mut call {
                *reason = "";
            }
        }
        let disk_full = |is_full| as_if_full.then_some(Command::DiskFull(is_full));
        let (subject, call) = (on_behalf_of.map(Command::OnBehalfOf), Some(call));
        let commands = [disk_full(true), subject, unpaid.map(Command::Unpaid), call, disk_full(false)];
        self.push_together(commands.into_iter().flatten(), due);
    }

    /// Says in the log whether a replica's disk is nearly full, if that is news. Whether a call would create a record is
    /// known only when it is applied, and every replica must then refuse the same calls.
    #[inline]
    pub fn set_disk_full(&mut self, is_full: bool, summary: &Summary, now: Instant) {
        if self.logged_disk_full.replace(is_full).unwrap_or(summary.disk_full) != is_full {
            self.push(Command::DiskFull(is_full), now);
        }
    }

    /// Whether the log says, or is about to say, that a disk is nearly full.
    pub fn says_disk_full(&self, summary: &Summary) -> bool {
        self.logged_disk_full.unwrap_or(summary.disk_full)
    }

    /// Counts what a command that is about to be added can add to the index.
    #[inline]
    pub fn promise(&mut self, bytes: u64) {
        self.promised_bytes += bytes;
    }

    /// The most that the commands which are not yet applied will add to the index.
    pub fn promised_bytes(&self) -> u64 {
        self.promised_bytes + self.unapplied.iter().map(|entry| entry.promised_bytes).sum::<u64>()
    }

    #[inline]
    pub fn note_activity(&mut self, now: Instant) {
        self.active_at = now;
    }

    pub fn last_proposed_at(&self) -> Instant {
        self.proposed_at
    }

    /// For how long the shard had been quiet when its last entry was proposed.
    pub fn quiet_before_last(&self) -> Duration {
        self.proposed_at.since(self.active_at)
    }

    /// The messages of the last command may have been sent so many milliseconds after their time, by the bounds or by clocks that have leapt.
    #[inline]
    pub fn note_doubt(&mut self, time: LogTime, doubt: u64, leap: u64) {
        if let Some(batch) = self.open.back_mut() {
            batch.doubted_from = if batch.doubt | batch.leap == 0 { time } else { batch.doubted_from };
            (batch.doubt, batch.leap) = (batch.doubt.max(doubt), batch.leap.max(leap));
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
            None => self.waiting.push_back(WaitingQuery { after_index: self.last_index, query }),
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

    /// Whether sends must be refused because the node or the shard is too far behind.
    #[inline]
    pub fn is_overloaded(&self, state: &State, view: &NodeView) -> bool {
        view.is_behind || view.load >= Load::High || self.has_large_backlog(state, view)
    }

    /// Whether this shard alone has too many bytes that are accepted and not yet applied.
    #[inline]
    pub fn has_large_backlog(&self, state: &State, view: &NodeView) -> bool {
        state.pending_bytes() + self.bytes > view.config.backlog_bytes / 4
    }

    /// Makes the oldest batch an entry's data, which must then be [proposed](Self::proposed). The true time may be `doubt`
    /// milliseconds after `time`.
    pub fn seal(&mut self, time: LogTime, doubt: u64) -> Bytes {
        let batch = self.open.front_mut().expect("a batch is due");
        let (mut data, earlier_doubt) = (std::mem::take(&mut batch.data), batch.doubt);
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
        if earlier_doubt != 0 {
            Command::DatedEarly(batch.doubted_from, earlier_doubt).encode(&mut data);
        }
        if batch.leap != 0 {
            Command::DatedInLeap(batch.doubted_from, batch.leap).encode(&mut data);
        }
        // The entry stays in memory for seconds, so it gets just the room that it needs.
        let entry = Bytes::copy_from_slice(&data);
        if data.capacity() <= (SPARE_FACTOR * data.len()).clamp(USUAL_BYTES, 2 * FULL_BYTES) {
            data.clear();
            self.spare = data;
        }
        entry
    }

    /// The sealed batch has become the entry at `index`, whose appends ask for a lease until `lease_until` or later. It can
    /// add at least `index_bytes` to the index. Gives how many of those had not been promised.
    pub fn proposed(&mut self, index: u64, index_bytes: u64, lease_until: Instant, now: Instant) -> u64 {
        let batch = self.open.pop_front_if(|batch| batch.data.is_empty()).expect("a batch has been sealed");
        assert!(index > self.last_index, "a leader never overwrites its own entries");
        self.last_index = index;
        self.proposed_at = now;
        self.waiting
            .extend(batch.queries.into_iter().map(|query| WaitingQuery { after_index: index, query }));
        self.in_flight.push_back(InFlight { index, lease_until });
        let promised = std::mem::take(&mut self.promised_bytes);
        self.unapplied.push_back(Unapplied {
            index,
            proposed_at: now,
            promised_bytes: promised.max(index_bytes),
        });
        index_bytes.saturating_sub(promised)
    }

    /// The end of the lease that the oldest uncommitted entry will prove, if there is such an entry.
    pub fn oldest_lease_asked(&self) -> Option<Instant> {
        self.in_flight.front().map(|entry| entry.lease_until)
    }

    /// Takes the next entry up to `committed` as committed, and gives the end of the lease that this proves.
    #[inline]
    pub fn next_committed(&mut self, committed: u64) -> Option<Instant> {
        self.in_flight.pop_front_if(|entry| entry.index <= committed).map(|entry| entry.lease_until)
    }

    /// Call for each entry that is applied. Gives when it was proposed, unless an earlier leader did that.
    pub fn applied(&mut self, index: u64) -> Option<Instant> {
        let entry = self.unapplied.pop_front_if(|entry| entry.index <= index)?;
        assert_eq!(entry.index, index, "a leader sees each of its entries being applied");
        Some(entry.proposed_at)
    }

    /// When the first entry after `index` was proposed, unless it has been applied.
    pub fn first_proposed_after(&self, index: u64) -> Option<Instant> {
        let first = self.unapplied.partition_point(|entry| entry.index <= index);
        self.unapplied.get(first).map(|entry| entry.proposed_at)
    }

    /// The oldest query, if its entry has been applied and it is otherwise ready.
    pub fn next_query(&mut self, applied: u64, ready: impl FnOnce(&Query) -> bool) -> Option<Query> {
        self.waiting.pop_front_if(|it| it.after_index <= applied && ready(&it.query)).map(|it| it.query)
    }

    /// The queries that wait for no entry beyond `applied`, in their order.
    pub fn due_queries(&self, applied: u64) -> impl Iterator<Item = &Query> {
        self.waiting.iter().take_while(move |it| it.after_index <= applied).map(|it| &it.query)
    }

    /// How many queries wait for entries that have been proposed, or for their records.
    pub fn waiting_queries(&self) -> usize {
        self.waiting.len()
    }

    pub fn take_queries(&mut self) -> Vec<Query> {
        let unproposed = self.open.drain(..).flat_map(|batch| batch.queries);
        self.waiting.drain(..).map(|it| it.query).chain(unproposed).collect()
    }
}
