//! The receiving side of transfers.
//!
//! Chunks are checked, gathered in memory, and stored several at a time. The summary goes in with
//! the last of them, and until then recovery does not report the space and nothing in it is dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use prost::Message;
use runnel_core::channel::{Eras, Record};
use runnel_core::codec::Malformed;
use runnel_core::ids::{SpaceId, TopicId};
use runnel_core::message::Stored;
use runnel_core::storage::Saved;
use runnel_core::summary::Summary;
use runnel_proto::limits::MAX_NAME_BYTES;

use super::chunk::{Chunk, Item};
use crate::catalog::{self, Catalog};
use crate::contents::Label;
use crate::error::Error;
use crate::kept::{Haul, Kept};
use crate::keys::{self, IndexKey, Writes};
use crate::parts::Parts;

/// So many chunks' worth share one sync and one table of the index.
const CHUNKS_PER_COMMIT: usize = 8;

/// The imports that are under way.
#[derive(Default)]
pub struct Imports(Mutex<BTreeMap<SpaceId, Import>>);

struct Import {
    space: SpaceId,
    transfer: u64,
    next_chunk: u64,
    summary: Summary,
    /// The last record, with its topic and name.
    channel: Option<(TopicId, Vec<u8>, Record)>,
    writes: Writes,
    haul: Haul,
}

impl Imports {
    /// See [`runnel_core::storage::Job::Import`]. A chunk that fails its checksum or comes out of
    /// turn changes nothing. After any other refusal the space can only be given up.
    pub fn store(
        &self,
        parts: &Parts,
        kept: &Kept,
        space: SpaceId,
        bytes: &[u8],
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
            None if chunk.number == 0 && is_unused(parts, space)? => Import::begin(space, &mut chunk),
            None => Err(Malformed),
        };
        let Ok(mut import) = import else { return Ok(Err(Malformed)) };
        // A transfer may not use the reserve. Once it is given up, what it has stored is reclaimed.
        let unstored = import.haul.bytes() + import.writes.bytes() + bytes.len();
        if parts.disk.free_bytes()? < parts.options.reserve_bytes() + unstored as u64 {
            return Ok(Err(Malformed));
        }
        let Ok(is_last) = import.take(&mut chunk) else { return Ok(Err(Malformed)) };
        parts.counters.imported_bytes.add(bytes.len());

        if is_last {
            let summary = Arc::new(import.summary);
            kept.commit(parts, import.haul, import.writes, |catalog| {
                catalog.summaries.insert(space, summary.clone());
            })?;
            return Ok(Ok(Some(catalog::saved(&*parts.ledger.view().index, space, &summary)?)));
        }
        if import.haul.bytes() + import.writes.bytes() >= CHUNKS_PER_COMMIT * parts.options.chunk_bytes {
            kept.commit(parts, std::mem::take(&mut import.haul), std::mem::take(&mut import.writes), |_| {})?;
        }
        imports.insert(space, import);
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
    fn begin(space: SpaceId, chunk: &mut Chunk) -> Result<Import, Malformed> {
        let Some(Item::Summary(summary)) = chunk.next_item()? else { return Err(Malformed) };
        let summary = Summary::decode(summary)?;
        // Every topic has an era.
        if summary.topics.contains(&Eras::default()) {
            return Err(Malformed);
        }
        let (writes, haul) = Default::default();
        Ok(Import { space, transfer: chunk.transfer, next_chunk: 0, summary, channel: None, writes, haul })
    }

    /// Gathers a chunk's items, and says whether it was the last.
    fn take(&mut self, chunk: &mut Chunk) -> Result<bool, Malformed> {
        self.next_chunk += 1;
        while let Some(item) = chunk.next_item()? {
            match item {
                Item::Summary(_) => return Err(Malformed),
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
                    self.channel = Some((key.topic, key.name.to_vec(), record));
                }
                Item::Message(seq, bytes) => self.take_message(seq, bytes)?,
                Item::End => return Ok(true),
            }
        }
        Ok(false)
    }

    fn take_message(&mut self, seq: u64, bytes: &[u8]) -> Result<(), Malformed> {
        let (topic, name, record) = self.channel.as_ref().ok_or(Malformed)?;
        let (stored, position) = (Stored::verify(bytes)?, record.position(seq));
        if (stored.topic, stored.channel) != (*topic, name) || !record.holds(position) {
            return Err(Malformed);
        }
        // When it was applied is not known here, so the label allows for any time up to the checkpoint.
        let unread = seq > record.read_by_all();
        let label =
            Label { space: self.space, topic: *topic, unread, earliest: 0, latest: self.summary.time };
        self.haul.push(label, position, bytes);
        Ok(())
    }
}
