//! Reads one shard of a backup as a stream, with a few dozen MiB of memory whatever its size.

use std::{slice, vec};

use bytes::Bytes;
use prost::Message;
use runnel_model::backup::Messages;
use runnel_model::channel::Key;
use runnel_model::codec::Reader;
use runnel_model::message::Stored;
use runnel_model::summary::Summary;

use crate::format::{Blob, Block, Channel, Extent, ShardManifest};
use crate::pack::PackReader;
use crate::{Archive, Error};

/// Extents are fetched together until they have this much.
const FETCH_BYTES: usize = 16 << 20;

pub fn malformed(archive: &Archive) -> Error {
    Error::damaged(archive.path(), "has a file that can't be decoded")
}

fn read_block(archive: &Archive, shard: &ShardManifest, blob: Blob) -> Result<Block, Error> {
    let mut reader = PackReader::new(archive, shard);
    reader.fetch([blob])?;
    Block::decode(Bytes::from(reader.open(blob)?)).map_err(|_| malformed(archive))
}

/// That of a shard which the backup lacks is empty.
pub fn read_summary(archive: &Archive, shard: &ShardManifest) -> Result<Summary, Error> {
    let Some(&first) = shard.blocks.first() else { return Ok(Summary::default()) };
    read_block(archive, shard, first)?.summary.ok_or_else(|| malformed(archive))
}

/// A shard's channels, by topic and name.
pub struct Channels<'a> {
    archive: &'a Archive,
    shard: &'a ShardManifest,
    blocks: slice::Iter<'a, Blob>,
    block: vec::IntoIter<Channel>,
}

impl<'a> Channels<'a> {
    pub fn new(archive: &'a Archive, shard: &'a ShardManifest) -> Channels<'a> {
        Channels { archive, shard, blocks: shard.blocks.iter(), block: vec::IntoIter::default() }
    }

    fn peek(&mut self) -> Result<Option<&Channel>, Error> {
        while self.block.len() == 0
            && let Some(&blob) = self.blocks.next()
        {
            self.block = read_block(self.archive, self.shard, blob)?.channels.into_iter();
        }
        Ok(self.block.as_slice().first())
    }

    /// Passes over the channels before `key`, and takes that one if it is there.
    pub fn seek(&mut self, key: Key) -> Result<Option<Channel>, Error> {
        while self.peek()?.is_some_and(|next| (next.topic, &next.name[..]) < (key.topic.0, key.name)) {
            self.block.next();
        }
        Ok(if self.peek()?.is_some_and(|next| next.key() == key) { self.block.next() } else { None })
    }
}

impl Iterator for Channels<'_> {
    type Item = Result<Channel, Error>;

    fn next(&mut self) -> Option<Result<Channel, Error>> {
        self.peek().map(drop).map(|()| self.block.next()).transpose()
    }
}

/// A part of a shard.
pub enum Item<'a> {
    /// A name and its record.
    Channel(Key<'a>, &'a [u8]),
    /// A message of the last channel with its `seq`, as a log has it.
    Message(u64, &'a [u8]),
}

/// Gives `take` some of a shard's channels, each followed by its messages, and nothing that has not passed its check.
pub fn read_messages(
    archive: &Archive,
    shard: &ShardManifest,
    mut channels: impl Iterator<Item = Result<Channel, Error>>,
    mut take: impl FnMut(Item) -> Result<(), Error>,
) -> Result<(), Error> {
    let (mut packs, mut message) = (PackReader::new(archive, shard), Vec::new());
    loop {
        let batch = next_batch(&mut channels)?;
        if batch.is_empty() {
            return Ok(());
        }
        let (mut unfetched, mut at_hand) = (batch.iter().flat_map(|channel| &channel.extents), 0);
        for channel in &batch {
            let key = channel.key();
            take(Item::Channel(key, &channel.record))?;
            for extent in &channel.extents {
                if at_hand == 0 {
                    let blobs = next_blobs(&mut unfetched);
                    at_hand = blobs.len();
                    packs.fetch(blobs)?;
                }
                at_hand -= 1;
                let bytes = packs.open(extent.blob)?;
                let mut reader = Reader(&bytes);
                for seq in extent.first..extent.first + extent.count {
                    let (time, content) = Messages::take(&mut reader).map_err(|_| malformed(archive))?;
                    message.clear();
                    Stored::encode_content(&mut message, key.topic, key.name, time, content);
                    take(Item::Message(seq, &message))?;
                }
            }
        }
    }
}

/// The next channels, up to the one with which they reach [`FETCH_BYTES`].
fn next_batch(channels: &mut impl Iterator<Item = Result<Channel, Error>>) -> Result<Vec<Channel>, Error> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < FETCH_BYTES
        && let Some(channel) = channels.next().transpose()?
    {
        bytes += size_of::<Channel>() + channel.encoded_len();
        bytes += channel.extents.iter().map(|extent| extent.blob.length as usize).sum::<usize>();
        batch.push(channel);
    }
    Ok(batch)
}

/// The same for extents, since one channel may be of any size.
fn next_blobs<'a>(extents: &mut impl Iterator<Item = &'a Extent>) -> Vec<Blob> {
    let (mut blobs, mut bytes) = (Vec::new(), 0);
    while bytes < FETCH_BYTES
        && let Some(extent) = extents.next()
    {
        bytes += extent.blob.length as usize;
        blobs.push(extent.blob);
    }
    blobs
}
