//! What a backup's files say. It is part of the disk format, so every later release must read it.
//!
//! ```text
//! backups/NAME/manifest          a sealed Manifest. It is written last, and without it there is no backup
//! backups/NAME/SHARD-N.records   blobs, each of a Block: the shard's summary, and its channels' names and records
//! backups/NAME/SHARD-N.pack      blobs, each of an extent: consecutive messages of one life, with no channel's name
//! plans/ID                       a sealed Plan
//! plans/ID.node-N                empty: that node has been restored by that plan
//!
//! sealed  xxh3 (8) | format (4) | message        little-endian; the hash covers the rest
//! blob    one zstd frame
//! extent  (time | length | content)*             the content is a stored message's after its time; a tombstone has none
//! ```
//!
//! The manifest has the hash of each block, and a block that of each of its extents. So no byte is used before it is checked.

use prost::Message;
use runnel_model::summary::Summary;
use runnel_proto::Position;
use runnel_proto::wire::Cluster;

/// One backup.
#[derive(Clone, PartialEq, Message)]
pub struct Manifest {
    /// When it was begun, in milliseconds since the Unix epoch.
    #[prost(uint64, tag = "1")]
    pub taken_at: u64,
    /// The newest description of the cluster.
    #[prost(message, required, tag = "2")]
    pub cluster: Cluster,
    /// Every shard but the control group, in order.
    #[prost(message, repeated, tag = "3")]
    pub shards: Vec<ShardManifest>,
    /// The sources may lack the last changes of topics, because too few of them have the control group.
    #[prost(bool, tag = "4")]
    pub topics_may_be_behind: bool,
}

/// One shard of a backup.
#[derive(Clone, PartialEq, Message)]
pub struct ShardManifest {
    /// The shard's id.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// Its files, from the top of the archive, so that a later backup can share an earlier one's.
    #[prost(string, repeated, tag = "2")]
    pub files: Vec<String>,
    /// Its blocks, in order. There are none if no source had the shard.
    #[prost(message, repeated, tag = "3")]
    pub blocks: Vec<Blob>,
    /// The highest term, life, fencing token, session or generation that it had given out.
    #[prost(uint64, tag = "4")]
    pub highest_number: u64,
    /// How many names it has.
    #[prost(uint64, tag = "5")]
    pub channels: u64,
    /// How many messages it has, without the lost ones.
    #[prost(uint64, tag = "6")]
    pub messages: u64,
    /// What its files take.
    #[prost(uint64, tag = "7")]
    pub bytes: u64,
    /// Replicas that were not among the sources may have acknowledged more.
    #[prost(bool, tag = "8")]
    pub may_be_behind: bool,
    /// How many messages no source had intact. Each is a tombstone.
    #[prost(uint64, tag = "9")]
    pub damaged_messages: u64,
    /// The first few of those.
    #[prost(message, repeated, tag = "10")]
    pub damaged: Vec<DamagedMessage>,
}

/// A message that no source had intact.
#[derive(Clone, PartialEq, Message)]
pub struct DamagedMessage {
    /// Its topic's id.
    #[prost(uint32, tag = "1")]
    pub topic: u32,
    /// Its channel.
    #[prost(bytes = "vec", tag = "2")]
    pub channel: Vec<u8>,
    /// Its position.
    #[prost(message, required, tag = "3")]
    pub position: Position,
}

/// Where some compressed bytes lie.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Blob {
    /// A place in [`ShardManifest::files`].
    #[prost(uint32, tag = "1")]
    pub file: u32,
    /// Of the first byte.
    #[prost(uint32, tag = "2")]
    pub offset: u32,
    /// In the file.
    #[prost(uint32, tag = "3")]
    pub length: u32,
    /// The XXH3-64 of those bytes.
    #[prost(fixed64, tag = "4")]
    pub hash: u64,
}

/// About 1 MiB of a shard's channels, by topic and name.
#[derive(Clone, PartialEq, Message)]
pub struct Block {
    /// Only the first block has it. Sessions are not kept, since a restore ends them.
    #[prost(message, optional, tag = "1")]
    pub summary: Option<Summary>,
    /// A channel with very many extents goes on in the next block, without its record.
    #[prost(message, repeated, tag = "2")]
    pub channels: Vec<Channel>,
}

/// A name that is in use, and its messages.
#[derive(Clone, PartialEq, Message)]
pub struct Channel {
    /// Its topic's id.
    #[prost(uint32, tag = "1")]
    pub topic: u32,
    /// Its name.
    #[prost(bytes = "vec", tag = "2")]
    pub name: Vec<u8>,
    /// Its record as an index has it, with no locations. Empty if the channel began in an earlier block.
    #[prost(bytes = "vec", tag = "3")]
    pub record: Vec<u8>,
    /// The messages that it holds, in order.
    #[prost(message, repeated, tag = "4")]
    pub extents: Vec<Extent>,
}

/// Up to about 1 MiB of consecutive messages.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Extent {
    /// The first one's `seq`.
    #[prost(uint64, tag = "1")]
    pub first: u64,
    /// Where they lie.
    #[prost(message, required, tag = "2")]
    pub blob: Blob,
}

/// One restore: which backup, and the cluster that is founded from it.
#[derive(Clone, PartialEq, Message)]
pub struct Plan {
    /// The backup's name.
    #[prost(string, tag = "1")]
    pub backup: String,
    /// The new cluster. Its version is its generation.
    #[prost(message, required, tag = "2")]
    pub cluster: Cluster,
    /// The new cluster replaces no other, and no later one replaces it.
    #[prost(bool, tag = "3")]
    pub is_copy: bool,
}

impl Manifest {
    /// The shards that no source had.
    pub fn missing_shards(&self) -> Vec<u32> {
        self.shards.iter().filter(|shard| shard.blocks.is_empty()).map(|shard| shard.shard).collect()
    }

    /// The sum of one of the shards' figures.
    pub fn total(&self, figure: impl Fn(&ShardManifest) -> u64) -> u64 {
        self.shards.iter().map(figure).sum()
    }

    /// Whether it has every shard, and every message that those hold.
    pub fn is_complete(&self) -> bool {
        self.missing_shards().is_empty() && self.total(|shard| shard.damaged_messages) == 0
    }
}

impl Plan {
    /// The new cluster's id, as operators write it.
    pub fn name(&self) -> String {
        format!("{:016x}", self.cluster.id)
    }
}
