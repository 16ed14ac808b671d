//! Fills a space of a store that no broker is using, by the path that a transfer from another node takes.

use std::io;

use prost::Message;
use runnel_model::channel::Key;
use runnel_model::ids::SpaceId;
use runnel_model::storage::{Done, Import, Job, JobId};
use runnel_model::summary::Summary;
use runnel_proto::versions::BLOCKS_FORMAT;

use super::chunk::{ChunkWriter, Item, digest};
use crate::error::Error;
use crate::store::Store;

const CHUNK_BYTES: usize = 1 << 20;

/// Takes a summary, and then each record followed by the messages that it holds. The space exists once it has finished.
pub struct Loader<'a> {
    store: &'a Store,
    space: SpaceId,
    chunk: ChunkWriter,
    chunks: u64,
    allows_blocks: bool,
}

impl<'a> Loader<'a> {
    /// The space must never have been used. `format` is that of the cluster which will use it.
    pub fn new(store: &'a Store, space: SpaceId, format: u32) -> Loader<'a> {
        Loader {
            store,
            space,
            chunk: ChunkWriter::new(0, 0),
            chunks: 0,
            allows_blocks: format >= BLOCKS_FORMAT,
        }
    }

    /// First of all.
    pub fn summary(&mut self, summary: &Summary) -> Result<(), Error> {
        self.push(Item::Summary(&summary.encode_to_vec()))
    }

    /// A record that has no locations.
    pub fn record(&mut self, key: Key, record: &[u8]) -> Result<(), Error> {
        self.push(Item::Record(key, record))
    }

    /// A message of the last record, as a log has it.
    pub fn message(&mut self, seq: u64, message: &[u8]) -> Result<(), Error> {
        self.push(Item::Message(seq, message))
    }

    /// Makes the space durable.
    pub fn finish(mut self) -> Result<(), Error> {
        self.chunk.push(Item::End);
        self.store_chunk()
    }

    fn push(&mut self, item: Item) -> Result<(), Error> {
        self.chunk.push(item);
        if self.chunk.bytes() >= CHUNK_BYTES { self.store_chunk() } else { Ok(()) }
    }

    fn store_chunk(&mut self) -> Result<(), Error> {
        self.chunks += 1;
        let chunk = std::mem::replace(&mut self.chunk, ChunkWriter::new(0, 0)).finish();
        self.chunk = ChunkWriter::new(digest(&chunk), self.chunks);
        let Loader { space, allows_blocks, .. } = *self;
        let import = Import { space, replaces: SpaceId(0), may_have_last_copy: false, allows_blocks, chunk };
        let mut done = Vec::new();
        self.store.run(Job::Import(JobId(0), import), &mut done)?;
        match done.pop() {
            Some(Done::Imported(_, Ok(_))) if self.store.has_imports_to_commit() => {
                self.store.commit_imports()
            }
            Some(Done::Imported(_, Ok(_))) => Ok(()),
            // An import that would need the disk's reserve is refused just as a malformed one is.
            _ if self.store.is_short_of_room()? => {
                let why = "there is no room for the data beside the reserve that a node keeps free";
                Err(io::Error::new(io::ErrorKind::StorageFull, why).into())
            }
            _ => Err(Error::Unreadable("a shard that was to be loaded".into())),
        }
    }
}
