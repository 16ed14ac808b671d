//! Reads the log of format 2. Its appends are as they are today, but a batch has a shorter header and no filler.
//!
//! ```text
//! batch   header | append* | zeros, at least one, up to a multiple of 512
//! header  address (8) | number (8) | run (8) | writes (8) | length (4) | crc32 of appends (4) | crc32 (4)
//! ```

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use bytes::{Buf, Bytes};
use prost::Message;
use runnel_model::command::decode_entry;
use runnel_model::ids::SpaceId;
use runnel_model::message::Address;
use runnel_model::notes::{self, Note};
use runnel_model::storage::{EntryHeader, Logged, Mark};

use crate::disk::SECTOR_BYTES;
use crate::error::Error;
use crate::log::decode_appends;
use crate::segments::{SegmentId, offset_of};

const HEADER_BYTES: usize = 44;

/// What a node of format 2 would replay at its start.
#[derive(Default)]
pub struct OldLog {
    pub notes: Vec<Note>,
    /// That of the last whole batch.
    pub mark: Mark,
    entries: BTreeMap<SpaceId, BTreeMap<u64, Entry>>,
    last_batch: Option<u64>,
}

pub struct Entry {
    pub header: EntryHeader,
    pub data: Bytes,
}

impl Entry {
    /// Whether applying the entry does more than advance the time.
    pub fn has_commands(&self) -> bool {
        self.header.membership || decode_entry(&self.data).1.next().is_some()
    }
}

struct Header {
    number: u64,
    mark: Mark,
    length: usize,
    checksum: u32,
}

impl Header {
    fn at(segment: SegmentId, bytes: &[u8], offset: usize) -> Option<Header> {
        let (mut fields, checksum) = bytes.get(offset..offset + HEADER_BYTES)?.split_last_chunk()?;
        let is_intact = crc32fast::hash(fields) == u32::from_le_bytes(*checksum);
        // A recycled file still has the headers of its former addresses.
        (is_intact && fields.get_u64_le() == segment.at(offset as u32).0).then(|| Header {
            number: fields.get_u64_le(),
            mark: Mark { run: fields.get_u64_le(), writes: fields.get_u64_le() },
            length: fields.get_u32_le() as usize,
            checksum: fields.get_u32_le(),
        })
    }

    fn batch_bytes(&self) -> usize {
        (HEADER_BYTES + self.length + 1).next_multiple_of(SECTOR_BYTES)
    }
}

impl OldLog {
    /// Reads from the batch that has the address `from`. `durable` has the lengths that the last checkpoint saw.
    pub fn read(folder: &Path, from: Address, durable: &BTreeMap<SegmentId, usize>) -> Result<OldLog, Error> {
        let mut segments = Vec::from_iter(durable.keys().copied());
        for file in fs::read_dir(folder)? {
            segments.extend(file?.file_name().to_str().and_then(SegmentId::from_file_name));
        }
        segments.retain(|segment| !segment.is_kept() && *segment >= SegmentId::of(from));
        segments.sort_unstable();
        segments.dedup();

        let mut log = OldLog::default();
        for segment in segments {
            let name = segment.file_name();
            let bytes =
                Bytes::from(fs::read(folder.join(&name)).map_err(|error| Error::reading(&name, error))?);
            let start = if segment == SegmentId::of(from) { offset_of(from) as usize } else { 0 };
            let end = log.read_segment(segment, &bytes, start)?;
            // A batch is begun only when the one before is durable, so only the very last may be torn.
            let mut later = (end..bytes.len()).step_by(SECTOR_BYTES).skip(1);
            if end < durable.get(&segment).copied().unwrap_or(0)
                || later.any(|offset| Header::at(segment, &bytes, offset).is_some())
            {
                return Err(Error::Damaged(format!("{name} lacks a batch that was durable, at {end}")));
            }
        }
        Ok(log)
    }

    /// Takes the whole batches from the one that contains `start`, and returns where they end.
    fn read_segment(&mut self, segment: SegmentId, bytes: &Bytes, start: usize) -> Result<usize, Error> {
        let mut sectors = (0..=start / SECTOR_BYTES).rev().map(|sector| sector * SECTOR_BYTES);
        let mut offset = sectors.find(|&offset| Header::at(segment, bytes, offset).is_some()).unwrap_or(0);
        while let Some(header) = Header::at(segment, bytes, offset) {
            let place = format!("the batch at {offset} of {}", segment.file_name());
            if self.last_batch.is_some_and(|last| last + 1 != header.number) {
                return Err(Error::Damaged(format!("{place} follows one that is lost")));
            }
            let range = offset + HEADER_BYTES..offset + HEADER_BYTES + header.length;
            if bytes.get(range.clone()).is_none_or(|appends| crc32fast::hash(appends) != header.checksum) {
                break;
            }
            let unreadable = || Error::Unreadable(place.clone());
            for (_, logged) in decode_appends(Address(0), &bytes.slice(range)).map_err(|_| unreadable())? {
                match logged {
                    Logged::Note(note) => self.notes.push(Note::decode(note).map_err(|_| unreadable())?),
                    Logged::Entry(header, _, data) => self.push(Entry { header, data }),
                }
            }
            (self.mark, self.last_batch) = (header.mark, Some(header.number));
            offset += header.batch_bytes();
        }
        Ok(offset)
    }

    fn push(&mut self, entry: Entry) {
        let (entries, index) = (self.entries.entry(entry.header.space).or_default(), entry.header.index);
        // The same entry may be written again, and then does not replace those after it.
        if entries.get(&index).is_none_or(|known| known.header.term != entry.header.term) {
            entries.split_off(&index);
        }
        entries.insert(index, entry);
    }

    /// The replicas that the node has, as the latest notes describe them.
    pub fn replicas(&self) -> impl Iterator<Item = notes::Identity> {
        let noted = self.notes.iter().flat_map(|note| &note.replicas);
        let latest: BTreeMap<u32, notes::Identity> = noted.map(|replica| (replica.shard, *replica)).collect();
        latest.into_values().filter(|replica| replica.replica != 0)
    }

    pub fn entries_after(&self, space: SpaceId, index: u64) -> impl Iterator<Item = &Entry> + Clone {
        self.entries
            .get(&space)
            .into_iter()
            .flat_map(move |entries| entries.range(index + 1..))
            .map(|it| it.1)
    }
}
