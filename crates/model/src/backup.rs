//! What a backup asks of one checkpoint of a shard, and what it gets.
//!
//! Each [`Query`] stands alone, so it can be repeated on any connection. A running node and a stopped node's folder answer
//! with the same code. These bytes have the [disk format](runnel_proto::versions::DISK_FORMAT)'s number.

use bytes::Bytes;
use prost::{Message, Oneof};

use crate::channel::Key;
use crate::codec::{Malformed, Put, Reader};
use crate::ids::{LogTime, SpaceId, TopicId};

/// The most ranges that one query may name.
pub const MAX_RANGES: usize = 2_048;

/// Reads from the checkpoint that the store [keeps for a backup](crate::storage::Checkpoint::backup).
#[derive(Debug)]
pub struct BackupRead {
    /// The backup's id.
    pub backup: u64,
    /// The replica's space.
    pub space: SpaceId,
    /// An encoded [`Query`]. It comes from the network, and is decoded on the disk's thread.
    pub query: Bytes,
}

/// One question. It is answered by a [`Page`].
#[derive(Clone, PartialEq, Message)]
pub struct Query {
    #[prost(oneof = "Wanted", tags = "1, 2, 3")]
    pub wanted: Option<Wanted>,
}

/// What a [`Query`] asks for.
#[derive(Clone, PartialEq, Oneof)]
pub enum Wanted {
    /// The encoded summary, from this offset on.
    #[prost(uint64, tag = "1")]
    Summary(u64),
    /// The channels after this one, by topic and name. Only those two fields count.
    #[prost(message, tag = "2")]
    ChannelsAfter(MessageRange),
    #[prost(message, tag = "3")]
    Messages(MessageRanges),
}

/// Consecutive messages of one life. There are none if `first` is above `last`.
#[derive(Clone, PartialEq, Message)]
pub struct MessageRange {
    #[prost(uint32, tag = "1")]
    pub topic: u32,
    #[prost(bytes = "bytes", tag = "2")]
    pub name: Bytes,
    #[prost(uint64, tag = "3")]
    pub life: u64,
    #[prost(uint64, tag = "4")]
    pub first: u64,
    #[prost(uint64, tag = "5")]
    pub last: u64,
}

/// Up to [`MAX_RANGES`] ranges, none of them empty.
#[derive(Clone, PartialEq, Message)]
pub struct MessageRanges {
    #[prost(message, repeated, tag = "1")]
    pub ranges: Vec<MessageRange>,
}

/// About 1 MiB of what was asked for, or less from a slow disk.
#[derive(Clone, PartialEq, Message)]
pub struct Page {
    /// The next bytes of the summary.
    #[prost(bytes = "bytes", tag = "1")]
    pub summary: Bytes,
    /// The next channels.
    #[prost(message, repeated, tag = "2")]
    pub channels: Vec<StoredChannel>,
    /// The summary or the list of channels ends with this page.
    #[prost(bool, tag = "3")]
    pub is_last: bool,
    /// One for each of the first ranges. Only the last may end before its range does.
    #[prost(message, repeated, tag = "4")]
    pub messages: Vec<Messages>,
    /// Why the message after those is not given.
    #[prost(enumeration = "Stop", tag = "5")]
    pub stop: i32,
    // Earlier builds have used the tag 6.
}

/// Why a page of messages ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Stop {
    /// It is full, or has all that was asked for.
    Full = 0,
    /// The next message is damaged here. A running node repairs it if another has a copy.
    Damaged = 1,
    /// The checkpoint does not have the next message, or its segment has been reclaimed.
    Gone = 2,
}

/// A name whose record is not vacant.
#[derive(Clone, PartialEq, Message)]
pub struct StoredChannel {
    /// The messages that it retains on the nodes. Its record names those in the bucket.
    #[prost(message, required, tag = "1")]
    pub retained: MessageRange,
    /// Its record as it is stored, but without this node's locations.
    #[prost(bytes = "bytes", tag = "2")]
    pub record: Bytes,
}

/// Consecutive messages without their channel's name, each as `time | length | content`.
#[derive(Clone, PartialEq, Message)]
pub struct Messages {
    /// At least 1.
    #[prost(uint64, tag = "1")]
    pub count: u64,
    #[prost(bytes = "bytes", tag = "2")]
    pub bytes: Bytes,
}

impl MessageRange {
    pub fn key(&self) -> Key<'_> {
        Key { topic: TopicId(self.topic), name: &self.name }
    }
}

impl Messages {
    /// Appends a message, given its [content](crate::message::Stored::content). A tombstone has none.
    pub fn put(out: &mut Vec<u8>, time: LogTime, content: &[u8]) {
        out.number(time);
        out.string(content);
    }

    /// Reads what [`Messages::put`] has written.
    pub fn take<'a>(reader: &mut Reader<'a>) -> Result<(LogTime, &'a [u8]), Malformed> {
        Ok((reader.number()?, reader.string()?))
    }
}
