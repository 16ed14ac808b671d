//! The receiving side of transfers.
//!
//! Chunks are checked, gathered in memory, and stored several at a time. The summary goes in with
//! the last of them, and until then recovery does not report the space and nothing in it is dropped.
//!
//! A tombstone never replaces a message that the receiver has intact. Both copies follow from the same committed
//! entries, so a position means the same message in both.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use prost::Message;
use runnel_model::channel::{Key, Record, encode_run};
use runnel_model::codec::Malformed;
use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::message::Stored;
use runnel_model::storage::{self, Records, Remainder, Saved};
use runnel_model::summary::Summary;
use runnel_proto::Position;
use runnel_proto::limits::MAX_NAME_BYTES;

use super::chunk::{self, Chunk, Item};
use super::locations::Locations;
use crate::catalog::{self, Catalog};
use crate::contents::{self, Label};
use crate::erasure::DeadNames;
use crate::error::{Error, Fault};
use crate::kept::{Haul, Kept};
use crate::keys::{self, IndexKey, Writes};
use crate::parts::Parts;
use crate::repair;

/// All imports share one commit, and so one table of the index, once each has about so many chunks' worth.
const CHUNKS_PER_COMMIT: usize = 4;
const MAX_CHUNKS_PER_COMMIT: usize = 24;
/// If no other thread has [made that commit](Imports::commit) when so many times more has come, the next import does.
const OVERDUE: usize = 2;
/// The [`Locations`] take up to the size of this many chunks, which by default is enough for 900,000 channels.
const LOCATIONS_CHUNKS: usize = 96;

/// The imports that are under way.
#[derive(Default)]
pub struct Imports {
    open: Mutex<BTreeMap<SpaceId, Import>>,
    /// Held during a commit, and taken before `open`. A commit that ends an import must follow all others, so it holds this alone.
    committing: RwLock<()>,
    /// A commit has failed, so no import can become whole.
    has_failed: AtomicBool,
    committing_bytes: AtomicUsize,
    locations: Mutex<Locations>,
}

struct Import {
    space: SpaceId,
    /// Of the last chunk that has been taken.
    digest: u64,
    next_chunk: u64,
    /// The pieces of the summary that have come, until the last one makes it whole.
    summary_pieces: Vec<u8>,
    summary: Option<Summary>,
    /// The last record, settled, with its topic and name.
    channel: Option<(TopicId, Vec<u8>, Record)>,
    writes: Writes,
    haul: Haul,
    records: UnstoredRecords,
    /// Those of the present chunk. They go into the index unless this node has their messages.
    tombstones: Vec<Tombstone>,
}

/// Records that get their tails once their messages have been stored.
#[derive(Default)]
struct UnstoredRecords {
    encoded: Records,
    newest_messages: Vec<Position>,
}

impl UnstoredRecords {
    fn write(&self, space: SpaceId, locations: &mut Locations, writes: &mut Writes) {
        for ((key, record), &last) in self.encoded.iter().zip(&self.newest_messages) {
            let tail = locations.take_tail(space, last, writes);
            // A record's encoding ends with its tail.
            writes.put_with(IndexKey::Record(space, key), |out| {
                out.extend_from_slice(record);
                encode_run(out, &tail);
            });
        }
    }
}

struct Tombstone {
    label: Label,
    name: Vec<u8>,
    position: Position,
    bytes: Vec<u8>,
}

impl Imports {
    /// See [`runnel_model::storage::Import`]. A chunk that fails its checksum or does not follow
    /// the last changes nothing. After any other refusal the space can only be given up.
    pub fn store(
        &self,
        parts: &Parts,
        kept: &Kept,
        &storage::Import { space, replaces, may_have_last_copy, chunk: ref bytes, .. }: &storage::Import,
    ) -> Result<Result<Option<Saved>, Malformed>, Error> {
        let Ok(mut chunk) = Chunk::verify(bytes) else { return Ok(Err(Malformed)) };
        let mut imports = self.open.lock();
        let import = match imports.remove(&space) {
            Some(import) if (import.digest, import.next_chunk) == (chunk.follows, chunk.number) => Ok(import),
            Some(import) => {
                imports.insert(space, import);
                Err(Malformed)
            }
            None if chunk.number == 0 && is_unused(parts, space)? => Ok(Import::new(space)),
            None => Err(Malformed),
        };
        let Ok(mut import) = import else { return Ok(Err(Malformed)) };
        let others = unstored_bytes(&imports) + self.committing_bytes.load(Relaxed);
        let mut unstored = others + import.unstored_bytes() + bytes.len();
        let Ok(is_last) = import.take(&mut chunk, bytes) else { return Ok(Err(Malformed)) };
        for Tombstone { label, name, position, bytes } in take(&mut import.tombstones) {
            match repair::saved_copy(parts, replaces, Key { topic: label.topic, name: &name }, position) {
                Ok(Ok(own)) => {
                    unstored += own.0.len();
                    import.haul.push(label, position, &own.0);
                }
                Err(Fault::Disk(error)) => return Err(error),
                // A read that has failed may succeed in the next transfer, but not once the present copy has been replaced.
                Ok(Err(Remainder::Unreadable)) if may_have_last_copy => {
                    tracing::warn!(%position, "a transfer must start again: its sender lacks a message that this node can't read at present");
                    return Ok(Err(Malformed));
                }
                // The space is being replaced, so its damage needs no repair.
                _ => import.writes.put_or_remove(IndexKey::Tombstone(space, position), &bytes),
            }
        }
        // A transfer may not use the reserve. Once it is given up, what it has stored is reclaimed.
        if parts.disk.free_bytes()? < parts.options.reserve_bytes() + unstored as u64 {
            return Ok(Err(Malformed));
        }
        parts.counters.imported_bytes.add(bytes.len());

        let summary = is_last.then(|| import.summary.clone().expect("the end comes after the summary"));
        imports.insert(space, import);
        let is_overdue = unstored_bytes(&imports) >= OVERDUE * bytes_per_commit(parts, &imports);
        drop(imports);
        let Some(summary) = summary.map(Arc::new) else {
            return if is_overdue { self.commit(parts, kept) } else { Ok(()) }.map(|()| Ok(None));
        };
        let _committing = self.committing.write();
        self.commit_with(parts, kept, Some((space, &summary)))?;
        // Nothing says when such a name died, and a sender of an earlier release keeps one for long.
        if !DeadNames::find(&parts.ledger.view()).is_ok_and(|found| found.are_only_handles()) {
            parts.ledger.commit(Writes::default(), |catalog| catalog.standing.erasure.note_copy(space, 0))?;
        }
        self.open.lock().remove(&space);
        Ok(Ok(Some(catalog::saved(&parts.ledger.view(), space, &summary)?)))
    }

    /// See [`crate::Store::has_imports_to_commit`].
    pub fn is_commit_due(&self, parts: &Parts) -> bool {
        let imports = self.open.lock();
        unstored_bytes(&imports) > bytes_per_commit(parts, &imports)
    }

    /// Stores what all imports have gathered.
    pub fn commit(&self, parts: &Parts, kept: &Kept) -> Result<(), Error> {
        let _committing = self.committing.read();
        self.commit_with(parts, kept, None)
    }

    /// `ending` is a space that this commit makes whole.
    fn commit_with(
        &self,
        parts: &Parts,
        kept: &Kept,
        ending: Option<(SpaceId, &Arc<Summary>)>,
    ) -> Result<(), Error> {
        if self.has_failed.load(Relaxed) {
            return Err(std::io::Error::other("an earlier part of a transfer could not be stored").into());
        }
        let mut imports = self.open.lock();
        let bytes = unstored_bytes(&imports);
        self.committing_bytes.fetch_add(bytes, Relaxed);
        let copies = Vec::from_iter(
            imports.values().filter_map(|it| Some((it.space, it.summary.as_ref()?.deaths_from()))),
        );
        let gathered =
            Vec::from_iter(imports.values_mut().map(|it| (take(&mut it.haul), take(&mut it.writes))));
        let records = Vec::from_iter(imports.values_mut().map(|it| (it.space, take(&mut it.records))));
        drop(imports);

        let (mut all_messages, mut all_writes) = (Haul::default(), Writes::default());
        for (haul, writes) in gathered {
            all_messages.append(haul);
            all_writes.append(writes);
        }
        let locate = |placed: &[(Label, contents::Item)], writes: &mut Writes| {
            let locations = &mut *self.locations.lock();
            for own in placed.chunk_by(|one, next| one.0.space == next.0.space) {
                locations.add(own[0].0.space, own.iter().map(|&(_, item)| item), writes);
            }
            records.iter().for_each(|(space, records)| records.write(*space, locations, writes));
            if let Some((space, _)) = ending {
                locations.flush(space, writes);
            }
            locations.shrink_to(LOCATIONS_CHUNKS * parts.options.chunk_bytes, writes);
        };
        let result = kept.commit_located_by(locate, parts, all_messages, all_writes, |catalog| {
            copies.iter().for_each(|&(space, time)| catalog.standing.erasure.note_copy(space, time));
            catalog.summaries.extend(ending.map(|(space, summary)| (space, summary.clone())));
        });
        self.has_failed.fetch_or(result.is_err(), Relaxed);
        self.committing_bytes.fetch_sub(bytes, Relaxed);
        result
    }

    /// Lets go of the imports whose spaces have been given up.
    pub fn expire(&self, catalog: &Catalog) {
        self.open.lock().retain(|&space, _| !catalog.is_retired(space));
        self.locations.lock().retain(|space| !catalog.is_retired(space));
    }
}

fn unstored_bytes(imports: &BTreeMap<SpaceId, Import>) -> usize {
    imports.values().map(Import::unstored_bytes).sum()
}

fn bytes_per_commit(parts: &Parts, imports: &BTreeMap<SpaceId, Import>) -> usize {
    (CHUNKS_PER_COMMIT * imports.len()).min(MAX_CHUNKS_PER_COMMIT) * parts.options.chunk_bytes
}

fn is_unused(parts: &Parts, space: SpaceId) -> Result<bool, Error> {
    let view = parts.ledger.view();
    Ok(!view.catalog.is_retired(space) && view.index.range(keys::space(space)).next().transpose()?.is_none())
}

impl Import {
    fn new(space: SpaceId) -> Import {
        let (summary_pieces, summary, channel, writes, haul, records, tombstones) = Default::default();
        Import {
            space,
            digest: 0,
            next_chunk: 0,
            summary_pieces,
            summary,
            channel,
            writes,
            haul,
            records,
            tombstones,
        }
    }

    fn unstored_bytes(&self) -> usize {
        self.haul.bytes() + self.writes.bytes() + self.records.encoded.bytes()
    }

    /// Takes one of the items that come before all others.
    fn take_summary(&mut self, item: Item) -> Result<(), Malformed> {
        let (Item::SummaryPiece(piece) | Item::Summary(piece)) = item else { return Err(Malformed) };
        self.summary_pieces.extend_from_slice(piece);
        if matches!(item, Item::Summary(_)) {
            let summary = Summary::decode(&take(&mut self.summary_pieces)[..])?;
            // Every topic has an era, and is stored under its id.
            if summary.topics.iter().any(|eras| eras.count() == 0)
                || !summary.topics.is_sorted_by(|a, b| a.topic().id < b.topic().id)
            {
                return Err(Malformed);
            }
            self.summary = Some(summary);
        }
        Ok(())
    }

    /// Gathers a chunk's items, and says whether it was the last. The chunk lies in `owner`.
    fn take(&mut self, chunk: &mut Chunk, owner: &Bytes) -> Result<bool, Malformed> {
        (self.next_chunk, self.digest) = (self.next_chunk + 1, chunk::digest(owner));
        while let Some(item) = chunk.next_item()? {
            match item {
                _ if self.summary.is_none() => self.take_summary(item)?,
                Item::SummaryPiece(_) | Item::Summary(_) => return Err(Malformed),
                Item::Session(session, outcomes) => {
                    self.writes.put_or_remove(IndexKey::Session(self.space, session), outcomes);
                }
                Item::Record(key, bytes) => {
                    let record = Record::decode(bytes)?;
                    // Another node's locations would point at anything here.
                    if key.name.len() > MAX_NAME_BYTES || record.tail().next().is_some() {
                        return Err(Malformed);
                    }
                    self.records.encoded.push(key, bytes);
                    self.records.newest_messages.push(record.position(record.last));
                    for group in record.unread_groups() {
                        self.writes
                            .put_or_remove(IndexKey::Unread(self.space, group, key.name), keys::LISTED);
                    }
                    let settled = self.summary.as_ref().ok_or(Malformed)?.record(key.topic, bytes)?;
                    self.channel = Some((key.topic, key.name.to_vec(), settled));
                }
                Item::Message(seq, bytes) => self.take_message(seq, owner.slice_ref(bytes))?,
                Item::Scanned { position, is_unread, message } => {
                    self.take_scanned(position, is_unread, owner.slice_ref(message))?
                }
                Item::End => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Its record has yet to come. If that does not hold it, it is garbage. If it is another channel's, a read finds damage.
    fn take_scanned(&mut self, position: Position, unread: bool, bytes: Bytes) -> Result<(), Malformed> {
        let (stored, summary) = (Stored::verify(&bytes)?, self.summary.as_ref().ok_or(Malformed)?);
        if stored.is_tombstone() || stored.channel.len() > MAX_NAME_BYTES {
            return Err(Malformed);
        }
        let label =
            Label { space: self.space, topic: stored.topic, unread, earliest: 0, latest: summary.time };
        self.haul.push_shared(label, position, bytes);
        Ok(())
    }

    fn take_message(&mut self, seq: u64, bytes: Bytes) -> Result<(), Malformed> {
        let (topic, name, record) = self.channel.as_ref().ok_or(Malformed)?;
        let (stored, position) = (Stored::verify(&bytes)?, record.position(seq));
        if !stored.matches(Key { topic: *topic, name }) || !record.keeps_locally(position) {
            return Err(Malformed);
        }
        let summary = self.summary.as_ref().ok_or(Malformed)?;
        let label = Label::of_copy(self.space, summary, *topic, record, position);
        if stored.is_tombstone() {
            self.tombstones.push(Tombstone { label, name: name.clone(), position, bytes: bytes.to_vec() });
        } else {
            self.haul.push_shared(label, position, bytes);
        }
        Ok(())
    }
}
