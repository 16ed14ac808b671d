//! Every key of the index. Numbers are big-endian, so that keys sort as their parts do.
//!
//! ```text
//! space | 0                     the summary's head, which is all of it but the next four
//! space | 0 | 0                 its description of the cluster
//! space | 0 | 1                 its verdicts
//! space | 0 | 2 | topic         a topic's eras
//! space | 0 | 3 | topic         a topic's stats
//! space | 1 | session           a session's outcomes
//! space | 2 | topic | name      a channel's record
//! space | 3 | life | last seq   a run: where up to eight messages were first written
//! space | 4 | life | seq        where a message lies since it was moved
//! space | 8 | group | name      the group has something to read, by the channel's record
//! space | 9 | life | seq        a tombstone: the message is missing here
//! space | 10 | life | last seq  where a run's eight messages lie since they were moved together
//! space | 11 | life | last seq  where the blocks among up to 1,024 messages lie
//! NODE  | 5                     what the last checkpoint said of the node as a whole
//! NODE  | 6 | segment           a segment that is needed, and how much of it
//! NODE  | 7 | address           a piece of a segment's contents, by its first message
//! ```
//!
//! After a split, the kinds from 2 to 11 may lie under [an ancestor](crate::lineage) of the space that they belong to.

use std::ops::Range;

use runnel_model::channel::Key;
use runnel_model::codec::{Malformed, Reader};
use runnel_model::ids::{GroupId, SessionId, SpaceId, TopicId};
use runnel_model::message::Address;
use runnel_proto::Position;

use crate::index::Write;
use crate::segments::SegmentId;

/// Stands where the space does, in keys that belong to none.
const NODE: SpaceId = SpaceId(u32::MAX);

const SUMMARY: u8 = 0;
const SESSION: u8 = 1;
const RECORD: u8 = 2;
const RUN: u8 = 3;
const MOVED: u8 = 4;
const STANDING: u8 = 5;
const SEGMENT: u8 = 6;
const CONTENTS: u8 = 7;
const UNREAD: u8 = 8;
const TOMBSTONE: u8 = 9;
const MOVED_RUN: u8 = 10;
const BLOCKS: u8 = 11;

const CLUSTER_PART: u8 = 0;
const VERDICTS_PART: u8 = 1;
const ERAS_PART: u8 = 2;
const STATS_PART: u8 = 3;

/// The value of an [`IndexKey::Unread`], since one without bytes would remove it.
pub const LISTED: &[u8] = &[1];

/// See the module.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IndexKey<'a> {
    Summary(SpaceId),
    SummaryPart(SpaceId, SummaryPart),
    Session(SpaceId, SessionId),
    Record(SpaceId, Key<'a>),
    Run(SpaceId, Position),
    Moved(SpaceId, Position),
    MovedRun(SpaceId, Position),
    Blocks(SpaceId, Position),
    Unread(SpaceId, GroupId, &'a [u8]),
    Tombstone(SpaceId, Position),
    Standing,
    Segment(SegmentId),
    Contents(Address),
}

/// A part of a summary that has a key of its own. See [`crate::summaries`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SummaryPart {
    Cluster,
    Verdicts,
    Eras(TopicId),
    Stats(TopicId),
}

impl<'a> IndexKey<'a> {
    #[inline]
    pub fn encode(self, out: &mut Vec<u8>) {
        let mut put = |space: SpaceId, kind: u8, first: &[u8], second: &[u8]| {
            out.extend_from_slice(&space.0.to_be_bytes());
            out.push(kind);
            out.extend_from_slice(first);
            out.extend_from_slice(second);
        };
        match self {
            IndexKey::Summary(space) => put(space, SUMMARY, &[], &[]),
            IndexKey::SummaryPart(space, part) => match part {
                SummaryPart::Cluster => put(space, SUMMARY, &[CLUSTER_PART], &[]),
                SummaryPart::Verdicts => put(space, SUMMARY, &[VERDICTS_PART], &[]),
                SummaryPart::Eras(topic) => put(space, SUMMARY, &[ERAS_PART], &topic.0.to_be_bytes()),
                SummaryPart::Stats(topic) => put(space, SUMMARY, &[STATS_PART], &topic.0.to_be_bytes()),
            },
            IndexKey::Session(space, session) => put(space, SESSION, &session.0.to_be_bytes(), &[]),
            IndexKey::Record(space, key) => put(space, RECORD, &key.topic.0.to_be_bytes(), key.name),
            IndexKey::Run(space, at) => put(space, RUN, &at.life.to_be_bytes(), &at.seq.to_be_bytes()),
            IndexKey::Moved(space, at) => put(space, MOVED, &at.life.to_be_bytes(), &at.seq.to_be_bytes()),
            IndexKey::MovedRun(space, at) => {
                put(space, MOVED_RUN, &at.life.to_be_bytes(), &at.seq.to_be_bytes())
            }
            IndexKey::Blocks(space, at) => put(space, BLOCKS, &at.life.to_be_bytes(), &at.seq.to_be_bytes()),
            IndexKey::Unread(space, group, name) => put(space, UNREAD, &group.0.to_be_bytes(), name),
            IndexKey::Tombstone(space, at) => {
                put(space, TOMBSTONE, &at.life.to_be_bytes(), &at.seq.to_be_bytes())
            }
            IndexKey::Standing => put(NODE, STANDING, &[], &[]),
            IndexKey::Segment(segment) => put(NODE, SEGMENT, &segment.0.to_be_bytes(), &[]),
            IndexKey::Contents(address) => put(NODE, CONTENTS, &address.0.to_be_bytes(), &[]),
        }
    }

    pub fn to_vec(self) -> Vec<u8> {
        let mut out = Vec::with_capacity(64);
        self.encode(&mut out);
        out
    }

    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<IndexKey<'a>, Malformed> {
        let reader = &mut Reader(bytes);
        let narrow = |reader: &mut Reader| reader.array().map(u32::from_be_bytes);
        let wide = |reader: &mut Reader| reader.array().map(u64::from_be_bytes);
        let space = SpaceId(narrow(reader)?);
        let key = match (space == NODE, reader.array()?) {
            (false, [SUMMARY]) if reader.is_empty() => IndexKey::Summary(space),
            (false, [SUMMARY]) => {
                let part = match reader.array()? {
                    [CLUSTER_PART] => SummaryPart::Cluster,
                    [VERDICTS_PART] => SummaryPart::Verdicts,
                    [ERAS_PART] => SummaryPart::Eras(TopicId(narrow(reader)?)),
                    [STATS_PART] => SummaryPart::Stats(TopicId(narrow(reader)?)),
                    _ => return Err(Malformed),
                };
                IndexKey::SummaryPart(space, part)
            }
            (false, [SESSION]) => IndexKey::Session(space, SessionId(wide(reader)?)),
            (false, [RECORD]) => {
                let topic = TopicId(narrow(reader)?);
                IndexKey::Record(space, Key { topic, name: std::mem::take(&mut reader.0) })
            }
            (false, [RUN]) => IndexKey::Run(space, Position::new(wide(reader)?, wide(reader)?)),
            (false, [MOVED]) => IndexKey::Moved(space, Position::new(wide(reader)?, wide(reader)?)),
            (false, [MOVED_RUN]) => IndexKey::MovedRun(space, Position::new(wide(reader)?, wide(reader)?)),
            (false, [BLOCKS]) => IndexKey::Blocks(space, Position::new(wide(reader)?, wide(reader)?)),
            (false, [UNREAD]) => {
                IndexKey::Unread(space, GroupId(narrow(reader)?), std::mem::take(&mut reader.0))
            }
            (false, [TOMBSTONE]) => IndexKey::Tombstone(space, Position::new(wide(reader)?, wide(reader)?)),
            (true, [STANDING]) => IndexKey::Standing,
            (true, [SEGMENT]) => IndexKey::Segment(SegmentId(narrow(reader)?)),
            (true, [CONTENTS]) => IndexKey::Contents(Address(wide(reader)?)),
            _ => return Err(Malformed),
        };
        if reader.is_empty() { Ok(key) } else { Err(Malformed) }
    }

    /// The space that it belongs to.
    pub fn space(self) -> Option<SpaceId> {
        match self {
            IndexKey::Summary(space)
            | IndexKey::SummaryPart(space, _)
            | IndexKey::Session(space, _)
            | IndexKey::Record(space, _)
            | IndexKey::Run(space, _)
            | IndexKey::Moved(space, _)
            | IndexKey::MovedRun(space, _)
            | IndexKey::Blocks(space, _)
            | IndexKey::Tombstone(space, _)
            | IndexKey::Unread(space, ..) => Some(space),
            IndexKey::Standing | IndexKey::Segment(_) | IndexKey::Contents(_) => None,
        }
    }
}

fn kinds(space: SpaceId, kinds: Range<u8>) -> Range<Vec<u8>> {
    let start = |kind| [&space.0.to_be_bytes()[..], &[kind]].concat();
    start(kinds.start)..start(kinds.end)
}

/// The lowest key above all that start with `prefix`, which is never all ones.
fn after_prefix(mut prefix: Vec<u8>) -> Vec<u8> {
    while prefix.pop_if(|byte| *byte == u8::MAX).is_some() {}
    *prefix.last_mut().expect("a key's kind is not all ones") += 1;
    prefix
}

/// Every key.
pub fn all() -> Range<Vec<u8>> {
    Vec::new()..kinds(NODE, CONTENTS..CONTENTS + 1).end
}

/// Every key of a space and of the spaces above it.
pub fn spaces_from(space: SpaceId) -> Range<Vec<u8>> {
    IndexKey::Summary(space).to_vec()..NODE.0.to_be_bytes().to_vec()
}

/// Every key of a space.
pub fn space(space: SpaceId) -> Range<Vec<u8>> {
    kinds(space, SUMMARY..BLOCKS + 1)
}

/// The tombstones of a space whose positions lie after one.
pub fn tombstones(space: SpaceId, after: Position) -> Range<Vec<u8>> {
    let mut start = IndexKey::Tombstone(space, after).to_vec();
    start.push(0);
    start..kinds(space, TOMBSTONE..TOMBSTONE + 1).end
}

/// Every [`SummaryPart`] of a space.
pub fn summary_parts(space: SpaceId) -> Range<Vec<u8>> {
    IndexKey::SummaryPart(space, SummaryPart::Cluster).to_vec()..kinds(space, SUMMARY..SUMMARY + 1).end
}

/// Every session of a space.
pub fn sessions(space: SpaceId) -> Range<Vec<u8>> {
    kinds(space, SESSION..SESSION + 1)
}

/// Every record of a keyspace.
pub fn records(keyspace: SpaceId) -> Range<Vec<u8>> {
    kinds(keyspace, RECORD..RECORD + 1)
}

/// The keys of the names that start with `prefix` and lie above `after`.
pub fn names<'a>(
    key: impl Fn(&'a [u8]) -> IndexKey<'a>,
    prefix: &'a [u8],
    after: &'a [u8],
) -> Range<Vec<u8>> {
    let key = |name| key(name).to_vec();
    let mut above = key(after);
    above.push(0);
    above.max(key(prefix))..after_prefix(key(prefix))
}

/// The segments that are needed.
pub fn segments() -> Range<Vec<u8>> {
    kinds(NODE, SEGMENT..SEGMENT + 1)
}

/// The pieces of a segment's contents that start at or after an address in it.
pub fn contents_from(address: Address) -> Range<Vec<u8>> {
    let end = SegmentId::of(address).at(u32::MAX);
    IndexKey::Contents(address).to_vec()..IndexKey::Contents(end).to_vec()
}

/// Writes for one ingestion, gathered in any order with no allocation for each.
#[derive(Debug, Default)]
pub struct Writes {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

#[derive(Debug)]
struct Slot {
    /// The key's first bytes, which settle most comparisons without a look at `bytes`.
    head: u128,
    start: usize,
    key_length: u32,
    /// `u32::MAX` for a removal.
    value_length: u32,
}

impl Slot {
    fn key<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..][..self.key_length as usize]
    }
}

impl Writes {
    /// With room for so many writes, of so many bytes in all.
    pub fn with_room(count: usize, bytes: usize) -> Writes {
        Writes { bytes: Vec::with_capacity(bytes), slots: Vec::with_capacity(count) }
    }

    /// Sets a key to what `value` appends.
    #[inline]
    pub fn put_with(&mut self, key: IndexKey, value: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        key.encode(&mut self.bytes);
        let key_length = self.bytes.len() - start;
        let mut head = [0; 16];
        head[..key_length.min(16)].copy_from_slice(&self.bytes[start..][..key_length.min(16)]);
        value(&mut self.bytes);
        self.slots.push(Slot {
            head: u128::from_be_bytes(head),
            start,
            key_length: key_length as u32,
            value_length: (self.bytes.len() - start - key_length) as u32,
        });
    }

    /// Sets a key, or removes it if the value has no bytes.
    #[inline]
    pub fn put_or_remove(&mut self, key: IndexKey, value: &[u8]) {
        self.put_with(key, |out| out.extend_from_slice(value));
        if let ([], Some(slot)) = (value, self.slots.last_mut()) {
            slot.value_length = u32::MAX;
        }
    }

    /// Adds other writes, as if they were made now.
    pub fn append(&mut self, other: Writes) {
        let base = self.bytes.len();
        self.bytes.extend(other.bytes);
        self.slots.extend(other.slots.into_iter().map(|slot| Slot { start: base + slot.start, ..slot }));
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Takes back the writes that were made since [`Writes::bytes`] gave `bytes`. They must have replaced no earlier one.
    pub fn truncate(&mut self, bytes: usize) {
        self.slots.retain(|slot| slot.start < bytes);
        self.bytes.truncate(bytes);
    }

    /// By strictly rising key. Of two writes to one key, the later counts.
    pub fn sorted(&mut self) -> impl Iterator<Item = Write<'_>> {
        let bytes = &self.bytes;
        // This sort makes use of the stretches that are in order already.
        self.slots.sort_by(|a, b| {
            a.head.cmp(&b.head).then_with(|| a.key(bytes).cmp(b.key(bytes)).then(b.start.cmp(&a.start)))
        });
        self.slots.dedup_by(|a, b| a.head == b.head && a.key(bytes) == b.key(bytes));
        self.slots.iter().map(move |slot| {
            let value = || &bytes[slot.start + slot.key_length as usize..][..slot.value_length as usize];
            (slot.key(bytes), (slot.value_length != u32::MAX).then(value))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use proptest::prelude::*;

    fn name() -> impl Strategy<Value = Vec<u8>> {
        prop::collection::vec(prop::sample::select(vec![0, 1, 254, 255]), 0..10)
    }

    proptest! {
        #[test]
        fn every_key_round_trips_and_they_sort_as_listed(space in 0..u32::MAX, narrow: u32, life: u64, seq: u64, name: Vec<u8>) {
            let (space, position) = (SpaceId(space), Position::new(life, seq));
            let keys = [
                IndexKey::Summary(space),
                IndexKey::SummaryPart(space, SummaryPart::Cluster),
                IndexKey::SummaryPart(space, SummaryPart::Verdicts),
                IndexKey::SummaryPart(space, SummaryPart::Eras(TopicId(narrow))),
                IndexKey::SummaryPart(space, SummaryPart::Stats(TopicId(narrow))),
                IndexKey::Session(space, SessionId(seq)),
                IndexKey::Record(space, Key { topic: TopicId(narrow), name: &name }),
                IndexKey::Run(space, position),
                IndexKey::Moved(space, position),
                IndexKey::Unread(space, GroupId(narrow), &name),
                IndexKey::Tombstone(space, position),
                IndexKey::MovedRun(space, position),
                IndexKey::Blocks(space, position),
                IndexKey::Standing,
                IndexKey::Segment(SegmentId(narrow)),
                IndexKey::Contents(Address(life)),
            ];
            prop_assert!(keys.is_sorted_by_key(|key| key.to_vec()));
            for key in keys {
                let bytes = key.to_vec();
                prop_assert_eq!(IndexKey::decode(&bytes), Ok(key));
                prop_assert!(all().contains(&bytes));
                prop_assert_eq!(super::space(space).contains(&bytes), key.space().is_some());
            }
        }

        #[test]
        fn a_range_of_names_has_just_those_asked_for(name in name(), prefix in name(), after in name(), cut in 0..3usize) {
            let (space, topic, prefix) = (SpaceId(1), TopicId(u32::MAX), &prefix[..cut.min(prefix.len())]);
            let key = IndexKey::Record(space, Key { topic, name: &name }).to_vec();
            let wanted = name.starts_with(prefix) && name > after;
            prop_assert_eq!(names(|name| IndexKey::Record(space, Key { topic, name }), prefix, &after).contains(&key), wanted);
        }

        #[test]
        fn writes_come_out_sorted_and_the_last_one_counts(puts in prop::collection::vec((name(), name()), 0..200)) {
            let (mut writes, mut model) = (Writes::default(), BTreeMap::new());
            for (name, value) in &puts {
                let key = IndexKey::Record(SpaceId(1), Key { topic: TopicId(1), name });
                writes.put_or_remove(key, value);
                model.insert(key.to_vec(), (!value.is_empty()).then_some(&value[..]));
            }
            prop_assert!(writes.sorted().eq(model.iter().map(|(key, value)| (&key[..], *value))));
        }
    }
}
