//! Writes and reads one shard of a backup as a stream, with a few MiB of memory whatever its size.

use std::mem::take;

use prost::Message;
use runnel_engine::offline::highest_number;
use runnel_model::channel::Key;
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::message::Stored;
use runnel_model::summary::Summary;
use runnel_proto::ShardId;

use crate::format::{Block, Channel, Extent, ShardManifest};
use crate::pack::{PackReader, PackWriter};
use crate::{Archive, Draft, Error};

/// An extent or a block ends once it has this much.
const BLOB_BYTES: usize = 1 << 20;

/// Takes a shard's channels by topic and name, each followed by the messages that it holds.
pub struct ShardWriter {
    manifest: ShardManifest,
    records: PackWriter,
    packs: PackWriter,
    block: Block,
    block_bytes: usize,
    extent: Vec<u8>,
    /// The `seq` of the first message in `extent`, and of the next to come.
    extent_first: u64,
    next_seq: u64,
}

impl ShardWriter {
    /// Begins a shard of a backup.
    pub fn new(draft: &Draft, shard: ShardId, summary: Summary) -> Result<ShardWriter, Error> {
        let writer = |extension| PackWriter::new(draft.root(), draft.file_prefix(shard), extension);
        let highest_number = highest_number(&summary);
        Ok(ShardWriter {
            manifest: ShardManifest { shard: shard.0, highest_number, ..ShardManifest::default() },
            records: writer("records")?,
            packs: writer("pack")?,
            block: Block { summary: Some(summary), channels: Vec::new() },
            block_bytes: 0,
            extent: Vec::new(),
            extent_first: 0,
            next_seq: 0,
        })
    }

    /// Adds a name whose record is not vacant. The record has no locations.
    pub fn channel(&mut self, key: Key, record: Vec<u8>) -> Result<(), Error> {
        self.end_extent()?;
        self.manifest.channels += 1;
        self.add(Channel { topic: key.topic.0, name: key.name.to_vec(), record, extents: Vec::new() })
    }

    fn add(&mut self, channel: Channel) -> Result<(), Error> {
        if self.block_bytes >= BLOB_BYTES {
            self.end_block()?;
        }
        self.block_bytes += channel.encoded_len();
        self.block.channels.push(channel);
        Ok(())
    }

    /// Adds a message of the last channel, given its time and [`Stored::content`]. A tombstone has no content.
    pub fn message(&mut self, seq: u64, time: LogTime, content: &[u8]) -> Result<(), Error> {
        if self.extent.len() >= BLOB_BYTES || seq != self.next_seq {
            self.end_extent()?;
        }
        if self.extent.is_empty() {
            self.extent_first = seq;
        }
        self.extent.number(time);
        self.extent.string(content);
        self.next_seq = seq + 1;
        self.manifest.messages += u64::from(!content.is_empty());
        Ok(())
    }

    fn end_extent(&mut self) -> Result<(), Error> {
        if self.extent.is_empty() {
            return Ok(());
        }
        let blob = self.packs.push(&self.extent, &mut self.manifest)?;
        self.extent.clear();
        let channel = self.block.channels.last().expect("a message follows its channel");
        if self.block_bytes >= BLOB_BYTES && !channel.extents.is_empty() {
            self.add(Channel { topic: channel.topic, name: channel.name.clone(), ..Channel::default() })?;
        }
        let extent = Extent { first: self.extent_first, blob };
        self.block_bytes += extent.encoded_len();
        self.block.channels.last_mut().expect("it has just been seen").extents.push(extent);
        Ok(())
    }

    fn end_block(&mut self) -> Result<(), Error> {
        let blob = self.records.push(&take(&mut self.block).encode_to_vec(), &mut self.manifest)?;
        self.manifest.blocks.push(blob);
        self.block_bytes = 0;
        Ok(())
    }

    /// Makes the shard's files durable, and gives its part of the manifest.
    pub fn finish(mut self) -> Result<ShardManifest, Error> {
        self.end_extent()?;
        self.end_block()?;
        self.packs.close()?;
        self.records.close()?;
        Ok(self.manifest)
    }
}

/// A part of a shard, in the order in which it was written.
#[derive(Debug, PartialEq)]
pub enum Item<'a> {
    /// First of all.
    Summary(&'a Summary),
    /// A name and its record.
    Channel(Key<'a>, &'a [u8]),
    /// A message of the last channel with its `seq`, as a log has it.
    Message(u64, &'a [u8]),
}

/// Gives `take` everything in one shard of a backup, and nothing that has not passed its checksum.
pub fn read_shard(
    archive: &Archive,
    shard: &ShardManifest,
    mut take: impl FnMut(Item) -> Result<(), Error>,
) -> Result<(), Error> {
    let malformed = |_: Malformed| Error::damaged(archive.path(), "has a file that can't be decoded");
    let (mut packs, mut message) = (PackReader::new(archive.path(), &shard.files)?, Vec::new());
    for &blob in &shard.blocks {
        let block = Block::decode(&packs.read(blob)?[..]).map_err(|error| malformed(error.into()))?;
        if let Some(summary) = &block.summary {
            take(Item::Summary(summary))?;
        }
        for channel in &block.channels {
            let key = Key { topic: TopicId(channel.topic), name: &channel.name };
            if !channel.record.is_empty() {
                take(Item::Channel(key, &channel.record))?;
            }
            for extent in &channel.extents {
                let bytes = packs.read(extent.blob)?;
                let (mut reader, mut seq) = (Reader(&bytes), extent.first);
                while !reader.is_empty() {
                    let (time, content) =
                        (reader.number().map_err(malformed)?, reader.string().map_err(malformed)?);
                    message.clear();
                    Stored::encode_content(&mut message, key.topic, key.name, time, content);
                    take(Item::Message(seq, &message))?;
                    seq += 1;
                }
            }
        }
    }
    Ok(())
}
