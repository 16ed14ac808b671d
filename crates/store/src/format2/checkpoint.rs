//! Reads the checkpoints of format 2, and imports them into a present store.
//!
//! The index has today's keys and files. But a summary lies whole under one key, and its stats have other types of fields.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use runnel_model::channel::{Eras, Key, RUN_LENGTH, Run, decode_run};
use runnel_model::codec::{Malformed, Reader};
use runnel_model::ids::SpaceId;
use runnel_model::message::{Address, Location, Stored};
use runnel_model::summary::Summary;
use runnel_proto::Position;

use super::record::OldRecord;
use super::{Migrated, upgrade_description};
use crate::catalog::Standing;
use crate::error::Error;
use crate::index::{Index, Lsm, Snapshot};
use crate::keys::{self, IndexKey};
use crate::options::Options;
use crate::segments::{SegmentId, offset_of};
use crate::store::Store;
use crate::transfer::Loader;

const TOPICS_FIELD: u32 = 11;
const STATS_FIELD: u32 = 2;
/// Each salvage began to number fencing tokens at the next multiple of this.
const TOKENS_PER_GENERATION: u64 = 1 << 40;
const MAX_OPEN_SEGMENTS: usize = 128;

/// The topics of a summary, still encoded.
#[derive(Message)]
struct EncodedTopics {
    #[prost(bytes = "vec", repeated, tag = "11")]
    topics: Vec<Vec<u8>>,
}

/// The index and the segments of an old folder.
pub struct Checkpoints {
    index: Arc<dyn Snapshot>,
    log: PathBuf,
    /// The segments that the last checkpoint needed. Any other file is a leftover, and may be half recycled.
    lengths: BTreeMap<SegmentId, usize>,
    open: BTreeMap<SegmentId, fs::File>,
}

impl Checkpoints {
    /// Opening an index tidies its files, so this opens a copy that it makes in `scratch`.
    pub fn open(folder: &Path, scratch: &Path) -> Result<Checkpoints, Error> {
        copy_tree(&folder.join("index"), scratch).map_err(|error| Error::reading("the index", error))?;
        let index = Lsm::open(scratch, Options::default().index_cache_bytes)?.snapshot()?;
        let mut lengths = BTreeMap::new();
        for entry in index.range(keys::segments()) {
            let (key, value) = entry?;
            match (IndexKey::decode(&key), Reader(&value).number()) {
                (Ok(IndexKey::Segment(segment)), Ok(length)) => lengths.insert(segment, length),
                _ => return Err(Error::malformed("segment")),
            };
        }
        Ok(Checkpoints { index, log: folder.join("log"), lengths, open: BTreeMap::new() })
    }

    pub fn replay_from(&self) -> Result<Address, Error> {
        let standing = self.index.get(&IndexKey::Standing.to_vec())?;
        let standing = standing.ok_or_else(|| Error::Damaged("its index is empty".into()))?;
        Ok(Address(Standing::decode(&*standing).map_err(|_| Error::malformed("standing"))?.replay_from))
    }

    /// How much of each segment the last checkpoint knew to be durable.
    pub fn durable_lengths(&self) -> &BTreeMap<SegmentId, usize> {
        &self.lengths
    }

    /// A space's summary in the present format, unless it has had no checkpoint.
    pub fn summary(&self, space: SpaceId) -> Result<Option<Summary>, Error> {
        let bytes = self.index.get(&IndexKey::Summary(space).to_vec())?;
        bytes.map(|bytes| convert_summary(&bytes).map_err(|_| Error::malformed("summary"))).transpose()
    }

    /// Imports a space's records and the messages that they retain.
    pub fn copy(
        &mut self,
        space: SpaceId,
        summary: &Summary,
        store: &Store,
        migrated: &mut Migrated,
    ) -> Result<(), Error> {
        let mut loader = Loader::new(store, space, runnel_proto::versions::FIRST_ROLLING_FORMAT);
        loader.summary(summary)?;
        for entry in self.index.range(keys::records(space)) {
            let (key, value) = entry?;
            let Ok(IndexKey::Record(_, key)) = IndexKey::decode(&key) else { continue };
            let malformed = |_| Error::malformed("record");
            let mut record = OldRecord::decode(&value).map_err(malformed)?;
            let settled = summary.record(key.topic, &record.encode()).map_err(malformed)?;
            if settled.is_vacant() {
                continue;
            }
            // The record must go first and needs its messages' sizes. A channel may not fit in memory, so it is read twice.
            let retained = settled.first()..=settled.last;
            for seq in retained.clone() {
                let message = self.message(space, key, &record, seq)?;
                record.measure(seq, Stored::decode(&message).map_err(malformed)?.time, message.len());
            }
            loader.record(key, &record.encode())?;
            for seq in retained {
                loader.message(seq, &self.message(space, key, &record, seq)?)?;
                migrated.messages += 1;
            }
            migrated.channels += u64::from(settled.exists());
        }
        loader.finish()
    }

    /// A message lies where it was first written while that segment is needed, and then where its moved entry says.
    fn message(&mut self, space: SpaceId, key: Key, record: &OldRecord, seq: u64) -> Result<Vec<u8>, Error> {
        let position = Position::new(record.life, seq);
        let mut location = record.tail.iter().nth_back((record.last - seq) as usize).copied();
        if location.is_none() {
            let last = seq.next_multiple_of(RUN_LENGTH);
            let run = self.run(IndexKey::Run(space, Position::new(record.life, last)))?;
            location = run.iter().nth_back((last - seq) as usize).copied();
        }
        if !location.is_some_and(|location| self.lengths.contains_key(&SegmentId::of(location.address))) {
            location = self.run(IndexKey::Moved(space, position))?.pop();
        }
        let what = || format!("message {position} of {:?}", String::from_utf8_lossy(key.name));
        let location = location.ok_or_else(|| Error::Damaged(format!("{} is missing", what())))?;
        let bytes = self.read(location).map_err(|error| Error::reading(what(), error))?;
        match Stored::verify(&bytes) {
            Ok(stored) if (stored.topic, stored.channel) == (key.topic, key.name) => Ok(bytes),
            _ => Err(Error::Damaged(format!("{} fails its checksum", what()))),
        }
    }

    fn run(&self, key: IndexKey) -> Result<Run, Error> {
        let bytes = self.index.get(&key.to_vec())?;
        decode_run(bytes.as_deref().unwrap_or_default()).map_err(|_| Error::malformed("run"))
    }

    fn read(&mut self, Location { address, length }: Location) -> std::io::Result<Vec<u8>> {
        let segment = SegmentId::of(address);
        if !self.open.contains_key(&segment) {
            if self.open.len() == MAX_OPEN_SEGMENTS {
                self.open.pop_first();
            }
            self.open.insert(segment, fs::File::open(self.log.join(segment.file_name()))?);
        }
        let mut bytes = vec![0; length as usize];
        self.open[&segment].read_exact_at(&mut bytes, offset_of(address).into()).map(|()| bytes)
    }
}

fn convert_summary(bytes: &[u8]) -> Result<Summary, Malformed> {
    let mut summary = Summary::decode(&*without_field(bytes, TOPICS_FIELD)?)?;
    for topic in EncodedTopics::decode(bytes)?.topics {
        let mut eras = Eras::decode(&*without_field(&topic, STATS_FIELD)?)?;
        let groups = eras.topic().groups.iter().map(|group| group.id).collect();
        eras.stats.reset(summary.topics_version, groups);
        summary.topics.push(eras);
    }
    summary.cluster.iter_mut().for_each(upgrade_description);
    summary.sessions.clear();
    summary.tokens_at_salvage = summary.tokens - summary.tokens % TOKENS_PER_GENERATION;
    Ok(summary)
}

/// A Protocol Buffers message, less one of its fields.
fn without_field(mut message: &[u8], unwanted: u32) -> Result<Vec<u8>, Malformed> {
    let mut kept = Vec::with_capacity(message.len());
    while !message.is_empty() {
        let field = message;
        let (tag, wire_type) = decode_key(&mut message)?;
        skip_field(wire_type, tag, &mut message, DecodeContext::default())?;
        if tag != unwanted {
            kept.extend_from_slice(&field[..field.len() - message.len()]);
        }
    }
    Ok(kept)
}

fn copy_tree(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy_tree(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            // Not `fs::copy`, which would keep the mode of a read-only source.
            std::io::copy(
                &mut fs::File::open(entry.path())?,
                &mut fs::File::create(to.join(entry.file_name()))?,
            )?;
        }
    }
    Ok(())
}
