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

/// Reads a block from either of its copies.
pub fn read_block(archive: &Archive, shard: &ShardManifest, block: Blob) -> Result<Block, Error> {
    match (read_copy(archive, shard, block), shard.spare_of(block)) {
        (Err(Error::Damaged { .. }), Some(spare)) => read_copy(archive, shard, spare),
        (read, _) => read,
    }
}

/// Fails if either copy of a block is damaged.
pub fn check_block(archive: &Archive, shard: &ShardManifest, block: Blob) -> Result<(), Error> {
    [block]
        .into_iter()
        .chain(shard.spare_of(block))
        .try_for_each(|copy| read_copy(archive, shard, copy).map(drop))
}

fn read_copy(archive: &Archive, shard: &ShardManifest, blob: Blob) -> Result<Block, Error> {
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
    /// An extent of the last channel that can't be read, and why.
    Damaged(&'a Channel, &'a Extent, Error),
}

/// Gives `take` some of a shard's channels, each followed by its messages, and nothing that has not passed its check.
pub fn read_messages(
    archive: &Archive,
    shard: &ShardManifest,
    mut channels: impl Iterator<Item = Result<Channel, Error>>,
    mut take: impl FnMut(Item) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut message = Vec::new();
    loop {
        let batch = next_batch(&mut channels)?;
        if batch.is_empty() {
            return Ok(());
        }
        let mut extents = Extents::new(archive, shard, &batch);
        for channel in &batch {
            let key = channel.key();
            take(Item::Channel(key, &channel.record))?;
            for extent in &channel.extents {
                let bytes = match extents.read_next() {
                    Err(error @ Error::Damaged { .. }) => {
                        take(Item::Damaged(channel, extent, error))?;
                        continue;
                    }
                    bytes => bytes?,
                };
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

/// Reads all extents of some channels in order. It fetches a few at a time, since one channel may be of any size.
pub struct Extents<'a> {
    packs: PackReader<'a>,
    unread: vec::IntoIter<Blob>,
    /// How many of those have been fetched.
    at_hand: usize,
}

impl<'a> Extents<'a> {
    pub fn new(archive: &'a Archive, shard: &'a ShardManifest, channels: &[Channel]) -> Extents<'a> {
        let blobs = Vec::from_iter(channels.iter().flat_map(|channel| &channel.extents).map(|it| it.blob));
        Extents { packs: PackReader::new(archive, shard), unread: blobs.into_iter(), at_hand: 0 }
    }

    /// The next extent's messages. After an error it goes on with the extent after that.
    pub fn read_next(&mut self) -> Result<Vec<u8>, Error> {
        let mut fetched = Ok(());
        if self.at_hand == 0 {
            let (blobs, mut bytes) = (self.unread.as_slice(), 0);
            while bytes < FETCH_BYTES && self.at_hand < blobs.len() {
                bytes += blobs[self.at_hand].length as usize;
                self.at_hand += 1;
            }
            fetched = self.packs.fetch(blobs[..self.at_hand].iter().copied());
        }
        let blob = self.unread.next().expect("no more are read than the channels have");
        self.at_hand -= 1;
        fetched.and_then(|()| self.packs.open(blob))
    }
}
