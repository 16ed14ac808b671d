//! The sending side of transfers.
//!
//! An export sends the summary, and then the channels in one or more passes. Each pass has three stages:
//!
//! 1. It puts the next channels' messages on a [`Checklist`], until that has used its memory.
//! 2. It sends those that the node's [`Scan`] finds, in the order of the log.
//! 3. It sends the same channels' records, each followed by its messages that have no tick.
//!
//! An export keeps one view of the index, and the [files](super::leftovers) of that view's segments. If those have had to go, a
//! message is left out, but only if the latest checkpoint agrees that it is no longer held.
//!
//! It also asks for the log after its checkpoint to be kept, until the receiver has caught up or the
//! export is forgotten. Otherwise a transfer that took longer than `history` would be in vain every time. The longer it took, the
//! more log the receiver needs, and the later it is forgotten.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::{LogTime, SpaceId, TopicId};
use runnel_model::message::{Address, Location};
use runnel_model::storage::Export;
use runnel_model::summary::Summary;
use runnel_proto::{NodeId, Position};

use super::checklist::Checklist;
use super::chunk::{ChunkWriter, Item, digest};
use super::scan::{Found, Rider, Scan};
use crate::blocks::Unpacked;
use crate::catalog::Catalog;
use crate::error::{Error, Fault};
use crate::index::Entries;
use crate::keys::IndexKey;
use crate::ledger::View;
use crate::parts::Parts;
use crate::read::{self, Finder};
use crate::segments::SegmentId;

/// So many exports are remembered that have made their last chunk. One that is still sending makes way for no other, or
/// many transfers could restart each other for ever. Those are at most one for each space and receiver.
const MAX_ENDED: usize = 64;
/// An export is forgotten when nothing was asked of it for a whole period of this length.
const PERIOD_MS: LogTime = 30_000;
/// One that has ended is kept for so many times as long as it took, while its log is followed. A follower is sent at least
/// one and a half times the shard's traffic, so catching up takes up to twice as long as the transfer did.
const CATCH_UP_FACTOR: u64 = 3;
/// What is passed over counts this much towards a chunk's size, so that each chunk's work is bounded.
const PASSED_OVER_BYTES: usize = 16;
/// A chunk ends after this long, however small it is. A full chunk of tiny messages from a slow disk would outlast
/// the receiver's patience.
const CHUNK_TIME: Duration = Duration::from_millis(250);
/// Each export has one chunk on its way, and heartbeats wait behind those. So they share the size of this many chunks
/// evenly, or by how much the scan has found for each.
const CHUNKS_IN_FLIGHT: usize = 4;
/// A pass's checklist takes up to the size of this many chunks.
const CHECKLIST_CHUNKS: usize = 8;
/// The scan reads every segment's contents, so a pass joins it only with a message for each so many bytes of segments.
const MAX_SCANNED_BYTES_PER_MESSAGE: u64 = 256 << 10;

/// The exports that are under way.
#[derive(Default)]
pub struct Exports {
    table: Mutex<Table>,
    scan: Scan,
}

#[derive(Default)]
struct Table {
    /// The most recently asked for first.
    open: VecDeque<Open>,
    period: u64,
    /// As the latest checkpoint named them.
    unfollowed: Vec<SpaceId>,
}

struct Open {
    space: SpaceId,
    to: NodeId,
    transfer: u64,
    asked_in_period: bool,
    /// For how many idle periods it may be kept after its last chunk.
    periods_to_catch_up: u64,
    /// Its checkpoint reflects every entry before this.
    replay_from: Address,
    /// That of its checkpoint. It lasts for as long as the export sends.
    catalog: Weak<Catalog>,
    progress: Arc<Mutex<Progress>>,
}

impl Open {
    fn outlasts_period(&mut self, is_followed: bool) -> bool {
        let was_asked = std::mem::take(&mut self.asked_in_period);
        if self.is_sending() {
            self.periods_to_catch_up += CATCH_UP_FACTOR;
        } else if !was_asked && is_followed && self.periods_to_catch_up > 0 {
            self.periods_to_catch_up -= 1;
            return true;
        }
        was_asked
    }

    fn is_sending(&self) -> bool {
        // One that is locked is making a chunk.
        self.progress.try_lock().is_none_or(|it| it.source.is_some())
    }
}

struct Progress {
    /// `None` once the last chunk is made, or one has failed.
    source: Option<Source>,
    /// How many chunks have been made.
    count: u64,
    latest: Bytes,
}

impl Exports {
    /// See [`Export`]. `None` if the transfer is not known, or cannot go on.
    pub fn chunk(&self, parts: &Parts, export: &Export) -> Result<Option<Bytes>, Fault> {
        let Some(progress) = self.find_or_begin(parts, export) else { return Ok(None) };
        let progress = &mut *progress.lock();
        if export.chunk == progress.count
            && let Some(mut source) = progress.source.take()
        {
            let follows = if export.chunk == 0 { export.transfer } else { digest(&progress.latest) };
            let mut chunk = ChunkWriter::new(follows, export.chunk);
            match source.fill(parts, &self.scan, self.chunk_bytes(parts, &source), &mut chunk)? {
                Filled::Chunk => progress.source = Some(source),
                Filled::LastChunk => chunk.push(Item::End),
                Filled::Nothing => return Ok(None),
            }
            parts.counters.exported_bytes.add(chunk.bytes());
            (progress.count, progress.latest) = (progress.count + 1, chunk.finish());
        }
        Ok((progress.count.checked_sub(1) == Some(export.chunk)).then(|| progress.latest.clone()))
    }

    /// See [`CHUNKS_IN_FLIGHT`].
    fn chunk_bytes(&self, parts: &Parts, source: &Source) -> usize {
        let sending = self.table.lock().open.iter().filter(|open| open.is_sending()).count();
        let found = match &source.stage {
            Stage::Scanning(rider) => rider.inbox_bytes(),
            _ => 0,
        };
        let all = CHUNKS_IN_FLIGHT * parts.options.chunk_bytes;
        let by_found = all * found / self.scan.inbox_bytes().max(all);
        all.div_ceil(sending.max(1)).max(by_found).min(parts.options.chunk_bytes)
    }

    fn find_or_begin(&self, parts: &Parts, export: &Export) -> Option<Arc<Mutex<Progress>>> {
        let (&Export { space, to, transfer, chunk, .. }, open) = (export, &mut self.table.lock().open);
        let has_same_ends = |open: &Open| (open.space, open.to) == (space, to);
        let known = open.iter().position(|open| has_same_ends(open) && open.transfer == transfer);
        let asked = match known {
            Some(at) => Open { asked_in_period: true, ..open.remove(at)? },
            None if chunk == 0 => {
                let view = parts.ledger.view();
                let (replay_from, catalog) = (view.catalog.replay_from(), Arc::downgrade(&view.catalog));
                let (source, mut ended) = (Some(Source::new(view, space)?), 0..MAX_ENDED);
                open.retain(|open| !has_same_ends(open) && (open.is_sending() || ended.next().is_some()));
                Open {
                    space,
                    to,
                    transfer,
                    asked_in_period: true,
                    periods_to_catch_up: 0,
                    replay_from,
                    catalog,
                    progress: Arc::new(Mutex::new(Progress { source, count: 0, latest: Bytes::new() })),
                }
            }
            None => return None,
        };
        let progress = asked.progress.clone();
        open.push_front(asked);
        Some(progress)
    }

    /// Says of a segment that has been reclaimed before this call whether an export may still read it.
    /// One whose space is not in `catalog` does not count, since no time passes for a node without replicas, and so it may never expire.
    pub fn reads_segment(&self, catalog: &Catalog) -> impl Fn(SegmentId) -> bool + use<> {
        let open = &self.table.lock().open;
        let sending =
            open.iter().filter(|open| open.is_sending() && catalog.summaries.contains_key(&open.space));
        let catalogs = Vec::from_iter(sending.filter_map(|open| open.catalog.upgrade()));
        move |segment| catalogs.iter().any(|catalog| catalog.segments.contains_key(&segment))
    }

    /// Where the entries begin that the receivers will want. Those of a space that has gone won't come from here.
    pub fn log_wanted_from(&self, catalog: &Catalog) -> Option<Address> {
        let Table { open, unfollowed, .. } = &*self.table.lock();
        let is_followed = |space| catalog.summaries.contains_key(space) && !unfollowed.contains(space);
        open.iter().filter(|open| is_followed(&open.space)).map(|open| open.replay_from).min()
    }

    /// Whether no export is under way or has been lately.
    pub fn is_empty(&self) -> bool {
        self.table.lock().open.is_empty()
    }

    /// See [`runnel_model::storage::Checkpoint::unfollowed`].
    pub fn set_unfollowed(&self, spaces: Vec<SpaceId>) {
        self.table.lock().unfollowed = spaces;
    }

    /// Lets go of abandoned exports. It counts periods, so one leap of time ends none that is in use.
    pub fn expire(&self, now: LogTime) {
        let table = &mut *self.table.lock();
        if std::mem::replace(&mut table.period, now / PERIOD_MS) != now / PERIOD_MS {
            table.open.retain_mut(|open| open.outlasts_period(!table.unfollowed.contains(&open.space)));
        }
        if table.open.is_empty() {
            self.scan.abandon();
        }
    }
}

enum Filled {
    Chunk,
    LastChunk,
    /// The export cannot go on.
    Nothing,
}

/// One checkpoint of one space, and how much of it has been sent.
struct Source {
    space: SpaceId,
    summary: Arc<Summary>,
    view: View,
    /// The sessions and records that have not been sent.
    entries: Entries,
    /// The same for those that no checklist has covered. It is `listed` entries ahead.
    unlisted: Entries,
    listed: usize,
    stage: Stage,
    /// What is left to send of the encoded summary. Only the history of the topics' settings limits its size, so it may
    /// need many chunks.
    unsent_summary: Option<Bytes>,
    channel: Option<Channel>,
}

/// See the module.
enum Stage {
    Listing(Checklist),
    Scanning(Arc<Rider>),
    Completing(Checklist),
}

/// A channel whose record has been sent, and some of whose messages have not.
struct Channel {
    topic: TopicId,
    name: Vec<u8>,
    life: u64,
    unsent: RangeInclusive<u64>,
    tail: Vec<(u64, Location)>,
    unpacked: Option<Unpacked>,
}

impl Source {
    fn new(view: View, space: SpaceId) -> Option<Source> {
        let summary = view.catalog.summaries.get(&space)?.clone();
        let [entries, unlisted] = [(); 2].map(|()| view.replicated(space));
        Some(Source {
            space,
            unsent_summary: Some(summary.encode_to_vec().into()),
            summary,
            view,
            entries,
            unlisted,
            listed: 0,
            stage: Stage::Listing(Checklist::default()),
            channel: None,
        })
    }

    fn fill(
        &mut self,
        parts: &Parts,
        scan: &Scan,
        bytes: usize,
        chunk: &mut ChunkWriter,
    ) -> Result<Filled, Fault> {
        let (mut passed_over, due) = (0, (parts.options.clock)() + CHUNK_TIME);
        loop {
            let before = chunk.bytes();
            if let Some(mut summary) = self.unsent_summary.take() {
                if summary.len() > parts.options.chunk_bytes {
                    chunk.push(Item::SummaryPiece(&summary.split_to(parts.options.chunk_bytes)));
                    self.unsent_summary = Some(summary);
                } else {
                    chunk.push(Item::Summary(&summary));
                }
            } else {
                match &self.stage {
                    Stage::Listing(_) => {
                        if !self.list_entry(parts, scan)? {
                            return Ok(Filled::LastChunk);
                        }
                    }
                    Stage::Scanning(rider) => {
                        if let Some(Found { position, is_unread, message }) = rider.take() {
                            chunk.push(Item::Scanned { position, is_unread, message: &message.0 });
                            parts.counters.exports_scanned.add(1);
                        } else if let Some(checklist) = scan.finish(rider) {
                            self.stage = Stage::Completing(checklist);
                        } else if !scan.drive(
                            parts,
                            rider,
                            &self.view,
                            bytes.saturating_sub(before).max(1),
                            due,
                        )? && rider.inbox_bytes() == 0
                        {
                            return Ok(Filled::Chunk);
                        }
                    }
                    Stage::Completing(_) => {
                        if !self.complete(parts, chunk)? {
                            return Ok(Filled::Nothing);
                        }
                    }
                }
            }
            passed_over += if chunk.bytes() == before { PASSED_OVER_BYTES } else { 0 };
            let has_worked = chunk.bytes() + passed_over >= parts.options.chunk_bytes;
            if chunk.bytes() >= bytes || has_worked || (parts.options.clock)() >= due {
                return Ok(Filled::Chunk);
            }
        }
    }

    /// One step of [`Stage::Listing`]. Gives false if nothing is left for this pass.
    fn list_entry(&mut self, parts: &Parts, scan: &Scan) -> Result<bool, Fault> {
        let Stage::Listing(checklist) = &mut self.stage else { unreachable!("the caller has checked") };
        let most_bytes = CHECKLIST_CHUNKS * parts.options.chunk_bytes;
        if checklist.bytes() < most_bytes
            && let Some((key, value)) = self.unlisted.next().transpose()?
        {
            self.listed += 1;
            // What is malformed is reported when it is to be sent.
            if let Ok(IndexKey::Record(_, key)) = IndexKey::decode(&key)
                && let Ok(record) = self.summary.record(key.topic, &value)
            {
                checklist.add(key, &record, most_bytes);
            }
            return Ok(true);
        }
        let (mut checklist, catalog) = (std::mem::take(checklist), parts.ledger.view().catalog);
        checklist.sort();
        let log_bytes: u64 = catalog.segments.values().copied().map(u64::from).sum();
        self.stage = if u64::from(checklist.unticked()) > log_bytes / MAX_SCANNED_BYTES_PER_MESSAGE {
            let segments = catalog.segments.keys().chain(self.view.catalog.segments.keys());
            Stage::Scanning(scan.join(self.space, checklist, segments.copied().collect()))
        } else {
            Stage::Completing(checklist)
        };
        Ok(self.listed > 0)
    }

    /// One step of [`Stage::Completing`]. Says whether the export can go on.
    fn complete(&mut self, parts: &Parts, chunk: &mut ChunkWriter) -> Result<bool, Fault> {
        let Stage::Completing(checklist) = &self.stage else { unreachable!("the caller has checked") };
        if let Some(channel) = &mut self.channel
            && let Some(seq) = channel.unsent.next()
        {
            let is_sent =
                checklist.find(Position::new(channel.life, seq)).is_some_and(|it| checklist.is_ticked(it));
            return Ok(is_sent || channel.send(parts, self.space, &self.view, self.summary.time, seq, chunk)?);
        }
        if self.listed > 0 {
            let (key, value) = self.entries.next().expect("it has been listed")?;
            self.listed -= 1;
            self.send_entry(&key, &value, chunk)?;
        } else {
            self.stage = Stage::Listing(Checklist::default());
        }
        Ok(true)
    }

    fn send_entry(&mut self, key: &[u8], value: &[u8], chunk: &mut ChunkWriter) -> Result<(), Fault> {
        match IndexKey::decode(key) {
            Ok(IndexKey::Session(_, session)) => chunk.push(Item::Session(session, value)),
            Ok(IndexKey::Record(_, key)) => {
                let malformed = |_| Fault::Space(self.space, "a record is malformed".into());
                let record = self.summary.record(key.topic, value).map_err(malformed)?;
                if record.is_vacant() {
                    return Ok(());
                }
                self.channel = Some(Channel {
                    topic: key.topic,
                    name: key.name.to_vec(),
                    life: record.life,
                    unsent: record.first_local()..=record.last,
                    tail: record.tail().collect(),
                    unpacked: None,
                });
                // The record goes as it is stored, not settled, so that only the log ever changes a replica's records.
                let mut stored = Record::decode(value).map_err(malformed)?;
                stored.clear_tail();
                stored.drop_dead_extents(&record);
                let mut bytes = Vec::with_capacity(value.len());
                stored.encode(&mut bytes);
                chunk.push(Item::Record(key, &bytes));
            }
            _ => return Err(Error::malformed("key").into()),
        }
        Ok(())
    }
}

impl Channel {
    /// Adds a message of the checkpoint of `time` to a chunk if it is still held, or its tombstone if it is missing here.
    /// Says whether the export can go on.
    fn send(
        &mut self,
        parts: &Parts,
        space: SpaceId,
        view: &View,
        time: LogTime,
        seq: u64,
        chunk: &mut ChunkWriter,
    ) -> Result<bool, Fault> {
        let (key, position) = (Key { topic: self.topic, name: &self.name }, Position::new(self.life, seq));
        let mut finder = Finder::new(&view.catalog, space, key, &self.tail).of_checkpoint();
        finder.unpacked = self.unpacked.take();
        let found = match finder.find(parts, &*view.index, position)? {
            None => finder.find_as_it_lay(parts, &*view.index, position)?,
            found => found,
        };
        self.unpacked = finder.unpacked;
        if let Some(message) = found {
            let message = if message.stored().is_tombstone() { message.no_later_than(time) } else { message };
            chunk.push(Item::Message(seq, &message.0));
            return Ok(true);
        }
        // A space that has been split since has no record of the upper half, whose messages may well be alive.
        let now = parts.ledger.view();
        let owns = |view: &View| view.catalog.summaries.get(&space).is_some_and(|it| it.owns(key));
        let latest = read::record(&now, space, key)?.filter(|_| owns(&now) || !owns(view));
        let has_gone =
            |seq| latest.as_ref().is_some_and(|record| !record.keeps_locally(Position::new(self.life, seq)));
        if has_gone(seq) {
            // It takes a dozen lookups to learn that a message has been reclaimed, and with a short `history` most are.
            let gone = self.unsent.clone().take_while(|&seq| has_gone(seq)).count();
            self.unsent.by_ref().take(gone).for_each(drop);
            parts.counters.exports_passed_over.add(1 + gone);
            return Ok(true);
        }
        // This is no damage: the space has been given up or split.
        tracing::warn!(%space, %position, "a transfer must start again: a message has been reclaimed");
        Ok(false)
    }
}
