//! The receiving side of transfers.
//!
//! Chunks are checked, gathered in memory, and stored several at a time. The summary goes in with
//! the last of them, and until then recovery does not report the space and nothing in it is dropped.
//!
//! A tombstone never replaces a message that the receiver has intact. Both copies follow from the same committed
//! entries, so a position means the same message in both.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use prost::Message;
use runnel_model::channel::{Key, Record};
use runnel_model::codec::Malformed;
use runnel_model::ids::{SpaceId, TopicId};
use runnel_model::message::Stored;
use runnel_model::storage::{self, Remainder, Saved};
use runnel_model::summary::Summary;
use runnel_proto::Position;
use runnel_proto::limits::MAX_NAME_BYTES;

use super::chunk::{Chunk, Item};
use crate::catalog::{self, Catalog};
use crate::contents::Label;
use crate::error::{Error, Fault};
use crate::kept::{Haul, Kept};
use crate::keys::{self, IndexKey, Writes};
use crate::parts::Parts;
use crate::repair;

/// All imports share one commit, and so one table of the index, for so many chunks' worth each, or the most together.
const CHUNKS_PER_COMMIT: usize = 8;
const MAX_CHUNKS_PER_COMMIT: usize = 32;

/// The imports that are under way.
#[derive(Default)]
pub struct Imports(Mutex<BTreeMap<SpaceId, Import>>);

struct Import {
    space: SpaceId,
    transfer: u64,
    next_chunk: u64,
    /// The pieces of the summary that have come, until the last one makes it whole.
    summary_pieces: Vec<u8>,
    summary: Option<Summary>,
    /// The last record, settled, with its topic and name.
    channel: Option<(TopicId, Vec<u8>, Record)>,
    writes: Writes,
    haul: Haul,
    /// Those of the present chunk. They go into the index unless this node has their messages.
    tombstones: Vec<Tombstone>,
}

struct Tombstone {
    label: Label,
    name: Vec<u8>,
    position: Position,
    bytes: Vec<u8>,
}

impl Imports {
    /// See [`runnel_model::storage::Import`]. A chunk that fails its checksum or comes out of
    /// turn changes nothing. After any other refusal the space can only be given up.
    pub fn store(
        &self,
        parts: &Parts,
        kept: &Kept,
        &storage::Import { space, replaces, may_have_last_copy, chunk: ref bytes }: &storage::Import,
    ) -> Result<Result<Option<Saved>, Malformed>, Error> {
        let Ok(mut chunk) = Chunk::verify(bytes) else { return Ok(Err(Malformed)) };
        let imports = &mut *self.0.lock();
        let import = match imports.remove(&space) {
            Some(import) if (import.transfer, import.next_chunk) == (chunk.transfer, chunk.number) => {
                Ok(import)
            }
            Some(import) => {
                imports.insert(space, import);
                Err(Malformed)
            }
            None if chunk.number == 0 && is_unused(parts, space)? => Ok(Import::new(space, chunk.transfer)),
            None => Err(Malformed),
        };
        let Ok(mut import) = import else { return Ok(Err(Malformed)) };
        let mut unstored =
            imports.values().chain([&import]).map(Import::unstored_bytes).sum::<usize>() + bytes.len();
        let Ok(is_last) = import.take(&mut chunk) else { return Ok(Err(Malformed)) };
        for Tombstone { label, name, position, bytes } in std::mem::take(&mut import.tombstones) {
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

        if is_last {
            let summary = Arc::new(import.summary.expect("the end comes after the summary"));
            kept.commit(parts, import.haul, import.writes, |catalog| {
                catalog.summaries.insert(space, summary.clone());
                catalog.standing.erasure.note_copy(space, summary.time);
            })?;
            return Ok(Ok(Some(catalog::saved(&*parts.ledger.view().index, space, &summary)?)));
        }
        imports.insert(space, import);
        let chunks = (CHUNKS_PER_COMMIT * imports.len()).min(MAX_CHUNKS_PER_COMMIT);
        if imports.values().map(Import::unstored_bytes).sum::<usize>() >= chunks * parts.options.chunk_bytes {
            let (mut haul, mut writes) = (Haul::default(), Writes::default());
            for import in imports.values_mut() {
                haul.append(std::mem::take(&mut import.haul));
                writes.append(std::mem::take(&mut import.writes));
            }
            let copies = Vec::from_iter(
                imports.values().map(|it| (it.space, it.summary.as_ref().map_or(0, |summary| summary.time))),
            );
            kept.commit(parts, haul, writes, |catalog| {
                copies.iter().for_each(|&(space, time)| catalog.standing.erasure.note_copy(space, time));
            })?;
        }
        Ok(Ok(None))
    }

    /// Lets go of the imports whose spaces have been given up.
    pub fn expire(&self, catalog: &Catalog) {
        self.0.lock().retain(|&space, _| !catalog.is_retired(space));
    }
}

fn is_unused(parts: &Parts, space: SpaceId) -> Result<bool, Error> {
    let view = parts.ledger.view();
    Ok(!view.catalog.is_retired(space) && view.index.range(keys::space(space)).next().transpose()?.is_none())
}

impl Import {
    fn new(space: SpaceId, transfer: u64) -> Import {
        let (summary_pieces, summary, channel, writes, haul, tombstones) = Default::default();
        Import { space, transfer, next_chunk: 0, summary_pieces, summary, channel, writes, haul, tombstones }
    }

    fn unstored_bytes(&self) -> usize {
        self.haul.bytes() + self.writes.bytes()
    }

    /// Takes one of the items that come before all others.
    fn take_summary(&mut self, item: Item) -> Result<(), Malformed> {
        let (Item::SummaryPiece(piece) | Item::Summary(piece)) = item else { return Err(Malformed) };
        self.summary_pieces.extend_from_slice(piece);
        if matches!(item, Item::Summary(_)) {
            let summary = Summary::decode(&std::mem::take(&mut self.summary_pieces)[..])?;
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

    /// Gathers a chunk's items, and says whether it was the last.
    fn take(&mut self, chunk: &mut Chunk) -> Result<bool, Malformed> {
        self.next_chunk += 1;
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
                    self.writes.put_or_remove(IndexKey::Record(self.space, key), bytes);
                    for group in record.unread_groups() {
                        self.writes
                            .put_or_remove(IndexKey::Unread(self.space, group, key.name), keys::LISTED);
                    }
                    let settled = self.summary.as_ref().ok_or(Malformed)?.record(key.topic, bytes)?;
                    self.channel = Some((key.topic, key.name.to_vec(), settled));
                }
                Item::Message(seq, bytes) => self.take_message(seq, bytes)?,
                Item::Scanned { position, is_unread, message } => {
                    self.take_scanned(position, is_unread, message)?
                }
                Item::End => return Ok(true),
            }
        }
        Ok(false)
    }

    /// Its record has yet to come. If that does not hold it, it is garbage. If it has another name, a read finds damage.
    fn take_scanned(&mut self, position: Position, unread: bool, bytes: &[u8]) -> Result<(), Malformed> {
        let (stored, summary) = (Stored::verify(bytes)?, self.summary.as_ref().ok_or(Malformed)?);
        if stored.is_tombstone() || stored.channel.len() > MAX_NAME_BYTES {
            return Err(Malformed);
        }
        let label =
            Label { space: self.space, topic: stored.topic, unread, earliest: 0, latest: summary.time };
        self.haul.push(label, position, bytes);
        Ok(())
    }

    fn take_message(&mut self, seq: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let (topic, name, record) = self.channel.as_ref().ok_or(Malformed)?;
        let (stored, position) = (Stored::verify(bytes)?, record.position(seq));
        if (stored.topic, stored.channel) != (*topic, name) || !record.retains(position) {
            return Err(Malformed);
        }
        let summary = self.summary.as_ref().ok_or(Malformed)?;
        let label = Label::of_copy(self.space, summary, *topic, record, position);
        if stored.is_tombstone() {
            self.tombstones.push(Tombstone { label, name: name.clone(), position, bytes: bytes.to_vec() });
        } else {
            self.haul.push(label, position, bytes);
        }
        Ok(())
    }
}
