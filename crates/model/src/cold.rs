//! Cold history: messages that every group has read move from the nodes' disks to a bucket.
//!
//! 1. A shard's leader hands out a [`PackOrder`]. That job goes through the records of the last checkpoint, and writes what is
//!    due to one object, a **pack**. It holds **extents**, each of consecutive messages of one life under a key of its own.
//! 2. Once the pack is durable, the leader logs an `Archive` command for each extent, and then `Packed`.
//! 3. Each replica adds the extent to its channel's record. From the next checkpoint on, its store treats those messages as gone.
//! 4. A read that starts among them [gets their extents](Read::find_extents), and is passed to the bucket's threads.
//!
//! An extent's keys are **chained**: each message's is the hash of the one before, and a record has only the oldest that it needs.
//! So when an extent is **cut**, by the death of its first messages, each replica erases those by hashing, and needs no bucket.
//!
//! Formats 6 and 7 gave an extent a **single key**, which must stay while any of its messages lives. So a leader **reseals** all such
//! extents with chained keys, and logs `Resealed` when none is left. Until then it takes no trim or `history` that would cut one,
//! and a topic that may have one gets no new group.
//!
//! A failure at any step leaves at most a pack that no record names. No node deletes a pack. An operator's prune does, if no record
//! names it and [none ever will](Summary::has_decided). `docs/operate/cold-history.md` is the operator's guide.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use runnel_proto::wire::Topic;
use runnel_proto::{NEVER, ShardId};
use sha2::{Digest, Sha256};

use crate::channel::{Key, Record};
use crate::codec::{Malformed, Put, Reader};
use crate::ids::{LogTime, SpaceId, TopicId};
use crate::storage::Read;
use crate::summary::Summary;

/// Messages are worth moving only if their topic keeps them for over so many times `cold_after`.
const MIN_RETENTION_FACTOR: u64 = 4;

/// The counter of the shards that a node leads and has yet to reseal.
pub const UNRESEALED_SHARDS: &str = "unresealed_shards";

/// Whether a topic's messages move to the bucket.
pub fn turns_cold(topic: &Topic, cold_after: u64) -> bool {
    topic.history.min(topic.idle) > cold_after.saturating_mul(MIN_RETENTION_FACTOR)
}

/// A pack's name in its cluster's folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PackId {
    /// The shard whose leader wrote it. After a split, both halves may name it.
    pub shard: ShardId,
    /// That leader's term.
    pub term: u64,
    /// Rises within a term.
    pub number: u64,
    /// Of all its bytes. Those are random, so a disk that was rolled back and repeats a term overwrites no pack.
    pub checksum: u32,
}

impl PackId {
    /// This name for a pack of these bytes.
    pub fn of(self, bytes: &[u8]) -> PackId {
        PackId { checksum: crc32fast::hash(bytes), ..self }
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}-{}-{}-{}.cold", self.shard.0, self.term, self.number, self.checksum)
    }
}

impl FromStr for PackId {
    type Err = Malformed;

    /// Takes the name, with or without folders before it.
    fn from_str(path: &str) -> Result<PackId, Malformed> {
        fn number<T: FromStr>(text: &str) -> Result<T, Malformed> {
            text.parse().map_err(|_| Malformed)
        }
        let name = path.rsplit('/').next().and_then(|name| name.strip_suffix(".cold")).ok_or(Malformed)?;
        let [shard, term, serial, checksum] = Vec::from_iter(name.split('-'))[..] else {
            return Err(Malformed);
        };
        let (shard, checksum) = (ShardId(number(shard)?), number(checksum)?);
        Ok(PackId { shard, term: number(term)?, number: number(serial)?, checksum })
    }
}

/// Takes a message's key in an extent's chain. Gives the key of the next message, and the one that encrypts this message.
pub fn derive_keys(key: [u8; 16]) -> [[u8; 16]; 2] {
    let hash: [u8; 32] = Sha256::digest(key).into();
    let halves = hash.as_chunks().0;
    [halves[0], halves[1]]
}

/// Consecutive messages of one life in a pack.
///
/// ```text
/// extent  (0 | erased)? | first | count | latest | stored bytes | shard | term | number | checksum (4) | offset | length | key (16)
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct ColdExtent {
    /// The first one's `seq`.
    pub first: u64,
    /// At least 1.
    pub count: u32,
    /// The last one's time.
    pub latest: LogTime,
    /// What they took in the log.
    pub stored_bytes: u32,
    pub pack: PackId,
    /// Where it begins in the pack.
    pub offset: u32,
    /// Its size there.
    pub length: u32,
    /// Random. Only the channel's record has it, so erasing it there erases the extent.
    pub key: [u8; 16],
    /// How many of its first messages `key` no longer opens. `None` if it has a single key.
    pub erased: Option<u32>,
}

impl fmt::Debug for ColdExtent {
    /// Leaves out the key, which must not reach a log of text.
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} from {} at {} of {}", self.count, self.first, self.offset, self.pack)
    }
}

impl ColdExtent {
    /// The last message's `seq`.
    pub fn last(&self) -> u64 {
        self.first + u64::from(self.count) - 1
    }

    /// Whether it is of format 6 or 7, and so can be erased only as a whole.
    pub fn has_single_key(&self) -> bool {
        self.erased.is_none()
    }

    /// The oldest message that its key opens.
    pub fn first_readable(&self) -> u64 {
        self.first + u64::from(self.erased.unwrap_or(0))
    }

    /// Moves a chained key on, so that it opens no message before `seq`. Says whether it has changed.
    pub fn erase_before(&mut self, seq: u64) -> bool {
        let steps = seq.min(self.last()).saturating_sub(self.first_readable()) as u32;
        let Some(erased) = &mut self.erased else { return false };
        *erased += steps;
        self.key = (0..steps).fold(self.key, |key, _| derive_keys(key)[0]);
        steps > 0
    }

    /// Its bytes in the pack.
    pub fn range(&self) -> Range<u64> {
        self.offset.into()..u64::from(self.offset) + u64::from(self.length)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let PackId { shard, term, number, checksum } = self.pack;
        let (count, stored_bytes) = (self.count.into(), self.stored_bytes.into());
        if let Some(erased) = self.erased {
            out.push(0);
            out.number(erased);
        }
        for number in [self.first, count, self.latest, stored_bytes, shard.0.into(), term, number] {
            out.number(number);
        }
        out.extend_from_slice(&checksum.to_le_bytes());
        out.number(self.offset);
        out.number(self.length);
        out.extend_from_slice(&self.key);
    }

    pub fn decode(reader: &mut Reader) -> Result<ColdExtent, Malformed> {
        let (erased, first) = match reader.number()? {
            0 => (Some(reader.number()?), reader.number()?),
            first => (None, first),
        };
        let extent = ColdExtent {
            erased,
            first,
            count: reader.number()?,
            latest: reader.number()?,
            stored_bytes: reader.number()?,
            pack: PackId {
                shard: ShardId(reader.number()?),
                term: reader.number()?,
                number: reader.number()?,
                checksum: u32::from_le_bytes(reader.array()?),
            },
            offset: reader.number()?,
            length: reader.number()?,
            key: reader.array()?,
        };
        let has_messages = extent.count > erased.unwrap_or(0)
            && (1..u64::MAX - u64::from(extent.count)).contains(&extent.first);
        if has_messages { Ok(extent) } else { Err(Malformed) }
    }
}

/// The topics that may have extents with a single key. No such extent can be made any more, so what is known of them stays true.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum SingleKeys {
    #[default]
    Anywhere,
    /// By the topics' ids.
    OnlyIn(BTreeSet<u32>),
}

impl SingleKeys {
    pub const NOWHERE: SingleKeys = SingleKeys::OnlyIn(BTreeSet::new());

    pub fn may_be_in(&self, topic: u32) -> bool {
        match self {
            SingleKeys::Anywhere => true,
            SingleKeys::OnlyIn(topics) => topics.contains(&topic),
        }
    }

    /// Adds what is known of other channels.
    pub fn widen(&mut self, other: SingleKeys) {
        match (self, other) {
            (SingleKeys::OnlyIn(topics), SingleKeys::OnlyIn(more)) => topics.extend(more),
            (own, _) => *own = SingleKeys::Anywhere,
        }
    }

    /// Adds what else is known of the same channels.
    pub fn narrow(&mut self, other: SingleKeys) {
        match self {
            SingleKeys::Anywhere => *self = other,
            SingleKeys::OnlyIn(topics) => topics.retain(|&topic| other.may_be_in(topic)),
        }
    }
}

/// The newest pack whose extents a shard has all logged.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct LastPack {
    #[prost(uint64, tag = "1")]
    pub term: u64,
    #[prost(uint64, tag = "2")]
    pub number: u64,
    /// The cluster's setting at the time.
    #[prost(uint64, tag = "3")]
    pub cold_after: u64,
    /// The entry that said so.
    #[prost(uint64, tag = "4")]
    pub index: u64,
}

impl Summary {
    /// Whether no later entry can name one of this shard's packs. A leader logs only its own, in the order of their numbers.
    pub fn has_decided(&self, pack: PackId) -> bool {
        pack.term < self.term
            || self.last_pack.is_some_and(|it| pack.term == it.term && pack.number <= it.number)
    }

    /// Whether any of this shard's extents may [have a single key](ColdExtent::has_single_key).
    pub fn may_have_single_keys(&self) -> bool {
        self.has_cold && self.resealed_before != NEVER
    }

    /// Call for each extent that is logged. Once a leader has chained an extent's keys, no single key follows in the log.
    pub fn note_extent(&mut self, extent: &ColdExtent) {
        if !self.has_cold && !extent.has_single_key() {
            self.resealed_before = NEVER;
        }
        self.has_cold = true;
    }

    /// For how long a topic's channels are quiet before their messages leave the disks, if they do. It only paces work.
    pub fn cold_after(&self, topic: TopicId) -> Option<u64> {
        let cold_after = self.last_pack?.cold_after;
        turns_cold(self.eras(topic)?.topic(), cold_after).then_some(cold_after)
    }
}

/// Work that needs the bucket. It has threads of its own, and is never taken for a stalled disk.
#[derive(Debug)]
pub struct ColdJob {
    /// See [`Cluster::cold_folder`](runnel_proto::wire::Cluster::cold_folder). It is empty if the node has yet to hear of that.
    pub folder: String,
    pub work: ColdWork,
}

#[derive(Debug)]
pub enum ColdWork {
    /// Gives [`Done::Packed`](crate::storage::Done::Packed).
    Pack(PackOrder),
    /// Reads as far as [`Read::cold`] goes. Gives [`Done::Fetched`](crate::storage::Done::Fetched).
    Fetch(Read),
}

/// A channel's name with its topic. The default precedes all others.
#[derive(Clone, Debug, Default)]
pub struct OwnedKey {
    pub topic: TopicId,
    pub name: Bytes,
}

impl OwnedKey {
    pub fn key(&self) -> Key<'_> {
        Key { topic: self.topic, name: &self.name }
    }
}

/// What goes into a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PackKind {
    /// Messages from the disk that are due.
    Move,
    /// Extents that have a single key.
    Reseal,
}

/// Writes at most one pack, of the next channels that have something for it.
#[derive(Debug)]
pub struct PackOrder {
    pub kind: PackKind,
    pub space: SpaceId,
    /// The pack's name, but for its checksum.
    pub pack: PackId,
    /// Only the channels after this one.
    pub after: OwnedKey,
    pub now: LogTime,
    pub cold_after: u64,
    /// See [`Config::extent_bytes`](crate::config::Config::extent_bytes).
    pub extent_bytes: usize,
}

/// What a [`PackOrder`] has made durable in the bucket.
#[derive(Debug, Default)]
pub struct Packed {
    /// A channel's are in the order of its messages.
    pub extents: Vec<NewExtent>,
    /// The last channel that is done, or `None` if the shard has no more.
    pub last: Option<OwnedKey>,
    /// How many records it has looked at.
    pub records: u32,
    /// Where a job that reseals has met extents with a single key.
    pub single_keys: SingleKeys,
}

#[derive(Debug)]
pub struct NewExtent {
    pub channel: OwnedKey,
    pub life: u64,
    pub extent: ColdExtent,
}

impl Read {
    /// Sets [`Read::cold`] from the channel's settled record, and passes over the extents that are too early.
    #[inline]
    pub fn find_extents(&mut self, record: &Record) {
        if !record.retains(self.first) || record.keeps_locally(self.first) {
            return;
        }
        // Of the first extent, only the last message is sure to be wanted.
        let mut certain = 1;
        for extent in record.cold_extents().take_while(|extent| extent.first <= self.last) {
            if !self.cold.is_empty() {
                certain += u64::from(extent.count);
            } else if extent.last() < self.first.seq || extent.latest < self.since {
                self.first.seq = self.first.seq.max(extent.last().min(self.last) + 1);
                continue;
            }
            self.cold.push(extent);
            if certain >= self.limit.into() {
                break;
            }
        }
    }
}
