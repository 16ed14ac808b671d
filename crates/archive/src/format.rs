//! What a backup's files say. It is part of the disk format, so every later release must read it.
//!
//! ```text
//! backups/NAME/manifest          a sealed Manifest. It is written last, and without it there is no backup
//! backups/NAME/SHARD-N.records   blobs, each of a Block: the shard's summary, and its channels' names and records
//! backups/NAME/SHARD-N.pack      blobs, each of an extent: consecutive messages of one life, with no channel's name
//! backups/NAME/PACK.cold         a copy of a pack of cold history, whose extents are named by the records
//! backups/NAME/damaged           empty: the last `verify` has found damage
//! backups/NAME/unfinished        in a folder only: the command that is writing this backup has a lock on it
//! erasures/NAME                  a sealed Erasure, for which that backup was taken. It is written just before the manifest
//! salvages/ID-EPOCH-N            a sealed Salvage of the cluster with that identity. The highest N is the latest
//! plans/ID                       a sealed Plan
//! plans/ID.CLAIM.node-N          empty: that plan has restored that node, in the folder with this random number if it has one
//!
//! sealed  xxh3 (8) | format (4) | 0 | message                       little-endian; the hash covers the rest
//!         xxh3 (8) | format (4) | 1 | nonce (12) | message | tag    AES-256-GCM with the operator's key
//! blob    one zstd frame | tag                                      AES-128-GCM with a random key of its own, and a nonce of zeros
//! extent  (time | length | content)*      the content is a stored message's after its time; a tombstone has none
//! ```
//!
//! The manifest has the key of each block, and a block that of each of its extents. That one chain does three jobs. No byte is
//! used before it is checked. Encrypting the manifest encrypts the whole backup. And an extent can't be read once no backup
//! refers to it, even if its pack stays for the sake of others.
//!
//! Each backup writes all of its blocks, and refers to earlier backups' extents where it can.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use runnel_model::channel::Key;
use runnel_model::ids::TopicId;
use runnel_model::summary::Summary;
use runnel_proto::Position;
use runnel_proto::wire::Cluster;

/// How many of a shard's damaged messages the manifest names.
const DAMAGED_NAMED: usize = 10;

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
    /// It was taken for an operator's erasure, so the earlier backups are not restored without its [`Erasure`].
    #[prost(bool, tag = "5")]
    pub follows_erasure: bool,
    /// It was taken from a running cluster, whose state is the present one whatever earlier backups have.
    #[prost(bool, tag = "6")]
    pub is_online: bool,
    /// The cluster has since raised its `backed_up_at` above that in `cluster`.
    #[prost(bool, tag = "7")]
    pub is_noted: bool,
    /// The sources are snapshots of nodes that went on, taken at different moments.
    #[prost(bool, tag = "8")]
    pub is_of_several_moments: bool,
    /// The sources had disk format 8 or later, so any later salvage has asked for an archive in which to record its number.
    #[prost(bool, tag = "9")]
    pub records_salvages: bool,
}

/// One shard of a backup.
#[derive(Clone, PartialEq, Message)]
pub struct ShardManifest {
    /// The shard's id.
    #[prost(uint32, tag = "1")]
    pub shard: u32,
    /// Its files, some of which earlier backups have written.
    #[prost(message, repeated, tag = "2")]
    pub files: Vec<File>,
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
    /// Replicas that were not among the sources may have acknowledged more.
    #[prost(bool, tag = "8")]
    pub may_be_behind: bool,
    /// How many messages no source had intact. Each is a tombstone.
    #[prost(uint64, tag = "9")]
    pub damaged_messages: u64,
    /// The first few of those.
    #[prost(message, repeated, tag = "10")]
    pub damaged: Vec<DamagedMessage>,
    /// The first hash that it owns. Shards split, so backups are compared by hashes and not by ids.
    #[prost(uint64, tag = "11")]
    pub first_hash: u64,
    /// The first hash above those, up to 2^32.
    #[prost(uint64, tag = "12")]
    pub end_hash: u64,
    /// The last life that it had given out.
    #[prost(uint64, tag = "13")]
    pub last_life: u64,
    /// The time of its last entry.
    #[prost(uint64, tag = "14")]
    pub time: u64,
    /// It is 0 in format 6, and in no later one. Format 7 has also used the tags 16 and 19.
    #[prost(fixed64, tag = "15")]
    pub branch: u64,
    /// A second copy of each block, since one bad byte would otherwise cost all of its channels. Format 6 has none.
    #[prost(message, repeated, tag = "17")]
    pub spare_blocks: Vec<Spare>,
}

/// A block and its second copy.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Spare {
    /// One of [`ShardManifest::blocks`].
    #[prost(message, required, tag = "1")]
    pub block: Blob,
    /// The copy.
    #[prost(message, required, tag = "2")]
    pub copy: Blob,
}

/// A file of blobs, as one shard of one backup uses it.
#[derive(Clone, PartialEq, Message)]
pub struct File {
    /// From the top of the archive.
    #[prost(string, tag = "1")]
    pub name: String,
    /// Its size.
    #[prost(uint64, tag = "2")]
    pub bytes: u64,
    /// How much of that the shard refers to.
    #[prost(uint64, tag = "3")]
    pub used_bytes: u64,
    /// In a copy of a pack of cold history, the offsets of the shard's extents that could not be read when the backup was taken.
    #[prost(uint32, repeated, tag = "4")]
    pub lost_extents: Vec<u32>,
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

/// Where some compressed and encrypted bytes lie.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Message)]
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
    /// The first half of its key, little-endian.
    #[prost(fixed64, tag = "5")]
    pub key_low: u64,
    /// The second half.
    #[prost(fixed64, tag = "6")]
    pub key_high: u64,
}

/// About 1 MiB of a shard's channels, by topic and name.
#[derive(Clone, PartialEq, Message)]
pub struct Block {
    /// Only the first block has it. Sessions are not kept, since a restore ends them.
    #[prost(message, optional, tag = "1")]
    pub summary: Option<Summary>,
    /// The next channels.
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
    #[prost(bytes = "bytes", tag = "2")]
    pub name: Bytes,
    /// Its record as an index has it, with no locations.
    #[prost(bytes = "bytes", tag = "3")]
    pub record: Bytes,
    /// The messages that it holds, in order.
    #[prost(message, repeated, tag = "4")]
    pub extents: Vec<Extent>,
    /// Its present life, or 0 if the name is only held or suspended. Format 7 has also used the tag 6.
    #[prost(uint64, tag = "5")]
    pub life: u64,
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
    /// How many there are.
    #[prost(uint64, tag = "3")]
    pub count: u64,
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
    /// Only the channels whose names start so are restored.
    #[prost(string, tag = "4")]
    pub prefix: String,
    /// Formats 6 and 7 left out the channels that these backups lack, and later builds refuse a plan that has any. So a plan with
    /// `erasures` has the [version of their rules](Names::RULES) here, which keeps out the builds that would select otherwise.
    #[prost(string, repeated, tag = "5")]
    pub later_backups: Vec<String>,
    /// The operator has accepted the loss of `lost_blocks` and `lost_extents`. Any other damage fails a restore.
    #[prost(bool, tag = "6")]
    pub accepts_loss: bool,
    /// Damaged blocks, whose channels every node leaves out.
    #[prost(message, repeated, tag = "7")]
    pub lost_blocks: Vec<Blob>,
    /// The archive in which it was made. Format 6 does not say.
    #[prost(message, optional, tag = "8")]
    pub home: Option<Home>,
    /// The ids of the erasures whose channels every node leaves out, oldest first.
    #[prost(fixed64, repeated, tag = "9")]
    pub erasures: Vec<u64>,
    /// The backups of the erasures whose names were unknown or which never finished, and whose channels the operator has let return.
    #[prost(string, repeated, tag = "10")]
    pub undone_erasures: Vec<String>,
    /// Damaged extents, whose messages are restored as tombstones.
    #[prost(message, repeated, tag = "11")]
    pub lost_extents: Vec<Blob>,
    /// The replaced clusters that the operator has named. The restored nodes call only those, and whom those have called.
    #[prost(fixed64, repeated, tag = "12")]
    pub named_ids: Vec<u64>,
}

/// What an operator has had erased from some backups.
#[derive(Clone, PartialEq, Message)]
pub struct Erasure {
    /// It is drawn anew whenever the record is written, so that a plan notices.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    /// The backup that was taken for it. That one has what the cluster had left of these channels.
    #[prost(string, tag = "2")]
    pub backup: String,
    /// The channels.
    #[prost(message, required, tag = "3")]
    pub names: Names,
    /// The backups with higher numbers that it covers, because they were outdated. It covers all with lower numbers.
    #[prost(string, repeated, tag = "4")]
    pub covered_backups: Vec<String>,
}

/// Some channels, as an operator has named them.
#[derive(Clone, PartialEq, Message)]
pub struct Names {
    /// Those whose names start so.
    #[prost(string, repeated, tag = "1")]
    pub prefixes: Vec<String>,
    /// Those with these names, and all below `NAME/`.
    #[prost(string, repeated, tag = "2")]
    pub channels: Vec<String>,
    /// Only in these topics, or in all if there are none. Without prefixes and channels, these topics are named whole.
    #[prost(string, repeated, tag = "3")]
    pub topics: Vec<String>,
}

/// A salvage, whose numbers a later restore must exceed.
#[derive(Clone, PartialEq, Message)]
pub struct Salvage {
    /// The cluster's id.
    #[prost(fixed64, tag = "1")]
    pub cluster_id: u64,
    /// The epoch that the salvage ends.
    #[prost(fixed64, tag = "2")]
    pub epoch: u64,
    /// The cluster's version when this was written.
    #[prost(uint64, tag = "3")]
    pub version: u64,
    /// This was written after the salvage, or once it was known not to have been ordered.
    #[prost(bool, tag = "4")]
    pub is_finished: bool,
}

/// What tells an archive from its copies.
#[derive(Clone, PartialEq, Message)]
pub struct Home {
    /// Its address and its endpoint, if it is in a bucket.
    #[prost(string, tag = "1")]
    pub url: String,
    /// Otherwise the inode of its folder `backups`, which is the same wherever its volume is mounted.
    #[prost(uint64, tag = "2")]
    pub inode: u64,
    /// When that folder was created, in nanoseconds since the Unix epoch, if the file system says.
    #[prost(uint64, optional, tag = "3")]
    pub created_at: Option<u64>,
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

    /// How much of the archive's files it uses.
    pub fn bytes(&self) -> u64 {
        let mut used = BTreeMap::<&str, u64>::new();
        for file in self.files() {
            // Both halves of a split shard count the whole of a pack of cold history.
            let bytes = used.entry(&file.name).or_default();
            *bytes = file.bytes.min(*bytes + file.used_bytes);
        }
        used.values().sum()
    }

    /// The files of all its shards.
    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.shards.iter().flat_map(|shard| &shard.files)
    }

    /// Whether it is of one moment, and certainly has all that was acknowledged before.
    pub fn is_complete(&self) -> bool {
        let is_whole =
            |it: &ShardManifest| !it.blocks.is_empty() && it.damaged_messages == 0 && !it.may_be_behind;
        self.shards.iter().all(is_whole) && !self.topics_may_be_behind && !self.is_of_several_moments
    }

    /// Whether format 6 has written it.
    pub fn is_of_format_6(&self) -> bool {
        self.shards.iter().any(|shard| shard.branch == 0)
    }

    /// Its copy of the shard with these hashes, or of the one from which that was split off.
    pub(crate) fn copy_of(&self, hashes: &Range<u64>) -> Option<&ShardManifest> {
        self.shards.iter().find(|it| it.overlaps(hashes) && !it.blocks.is_empty())
    }
}

impl ShardManifest {
    /// The hashes that it owns.
    pub fn hashes(&self) -> Range<u64> {
        self.first_hash..self.end_hash
    }

    /// Whether it owns any of these hashes.
    pub fn overlaps(&self, hashes: &Range<u64>) -> bool {
        self.first_hash < hashes.end && hashes.start < self.end_hash
    }

    /// A block's second copy.
    pub(crate) fn spare_of(&self, block: Blob) -> Option<Blob> {
        self.spare_blocks.iter().find(|spare| spare.block == block).map(|spare| spare.copy)
    }

    /// Counts some consecutive messages of a channel as lost.
    pub(crate) fn note_lost(&mut self, channel: &Channel, first: u64, count: u64) {
        self.messages = self.messages.saturating_sub(count);
        self.damaged_messages += count;
        if self.damaged.len() < DAMAGED_NAMED {
            let position = Position::new(channel.life, first);
            self.damaged.push(DamagedMessage {
                topic: channel.topic,
                channel: channel.name.to_vec(),
                position,
            });
        }
    }
}

impl Channel {
    /// Its topic and name.
    pub fn key(&self) -> Key<'_> {
        Key { topic: TopicId(self.topic), name: &self.name }
    }
}

impl Plan {
    /// The new cluster's id, as operators write it.
    pub fn name(&self) -> String {
        format!("{:016x}", self.cluster.id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_two_shards_use_counts_for_no_more_than_its_size() {
        let file =
            |name: &str, used_bytes| File { name: name.into(), bytes: 100, used_bytes, ..File::default() };
        let shard = ShardManifest { files: vec![file("whole", 100), file("part", 20)], ..Default::default() };
        assert_eq!(Manifest { shards: vec![shard; 2], ..Manifest::default() }.bytes(), 140);
    }
}
