//! Makes one pack from a shard's last checkpoint, which it reads as a backup does.
//!
//! A message is **due** when every group has read it and it is older than `cold_after`. A channel gets an extent if it has been quiet
//! for as long, or if a whole one is due. An extent ends where a step of the topic's history does, so that it dies as a whole.
//!
//! A pack that moves messages reads nothing from the bucket, and one that reseals lets go of the checkpoint before it does.

use runnel_model::backup::{MessageRange, MessageRanges, Messages, Page, StoredChannel, Wanted};
use runnel_model::channel::Record;
use runnel_model::codec::Reader;
use runnel_model::cold::{
    ColdExtent, NewExtent, OwnedKey, PackId, PackKind, PackOrder, Packed, SingleKeys, turns_cold,
};
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::message::Stored;
use runnel_proto::wire::Topic;
use runnel_store::{SpaceReader, Store};

use super::chain::Sealer;
use super::{Bucket, fetching};
use crate::Error;

/// A pack ends once it has the size of so many whole extents, or so many extents, or so many records have been looked at.
const WHOLE_EXTENTS_PER_PACK: usize = 16;
const MAX_EXTENTS_PER_PACK: usize = 16_384;
const MAX_RECORDS: u32 = 100_000;
/// Each extent adds about 40 bytes to its record, which every checkpoint writes whole while the channel is in use. A channel that has so
/// many keeps its later messages on the nodes.
const MAX_EXTENTS_PER_CHANNEL: usize = 1_024;
/// A channel's first extents may be of any size. Each further one needs a 1,024th of a whole one more than the last, so
/// that a trickle of messages does not use them up.
const FREE_EXTENTS: usize = 16;
/// A pack reseals at most so many extents, since each takes a request, and its shard's next move waits meanwhile.
const MAX_RESEALED_PER_PACK: usize = 256;

/// Adds to `passed_over` why each extent that it has failed to reseal can't be read.
pub fn pack(
    order: &PackOrder,
    store: &Store,
    bucket: &dyn Bucket,
    passed_over: &mut Vec<Error>,
) -> Result<Packed, Error> {
    let Some(reader) = store.read_space(order.space) else {
        return Ok(Packed::default());
    };
    let writer = PackWriter { bucket, sealer: None, bytes: Vec::new(), packed: Packed::default() };
    let mut packer = Packer { order, reader, writer, to_reseal: Vec::new() };
    packer.writer.packed.last = packer.fill()?;
    // The bucket may hang, and the checkpoint keeps old tables of the index.
    let Packer { reader, mut writer, to_reseal, .. } = packer;
    drop(reader);
    writer.packed.single_keys = SingleKeys::OnlyIn(to_reseal.iter().map(|it| it.channel.topic.0).collect());
    writer.reseal(to_reseal, order, passed_over);
    writer.upload(order.pack)
}

struct Packer<'a> {
    order: &'a PackOrder,
    reader: SpaceReader,
    writer: PackWriter<'a>,
    /// Extents with a single key.
    to_reseal: Vec<NewExtent>,
}

struct PackWriter<'a> {
    bucket: &'a dyn Bucket,
    /// Most jobs find nothing to pack, and need none.
    sealer: Option<Sealer>,
    bytes: Vec<u8>,
    packed: Packed,
}

impl PackWriter<'_> {
    /// Takes an extent that has yet to get its place and its key.
    fn add(&mut self, new: NewExtent, messages: &[u8]) -> ColdExtent {
        let key = self.bucket.new_key();
        let sealed = self.sealer.get_or_insert_with(Sealer::new).seal(key, messages);
        let (offset, length) = (self.bytes.len() as u32, sealed.len() as u32);
        let extent = ColdExtent { offset, length, key, erased: Some(0), ..new.extent };
        self.bytes.extend_from_slice(&sealed);
        self.packed.extents.push(NewExtent { extent, ..new });
        extent
    }

    fn reseal(&mut self, mut left: Vec<NewExtent>, order: &PackOrder, passed_over: &mut Vec<Error>) {
        while !left.is_empty() {
            // They share the link and one limit of time, so together they are no larger than one whole extent.
            let mut bytes = 0;
            let fitting = left.iter().take(fetching::CONCURRENT_EXTENTS).take_while(|it| {
                bytes += it.extent.length as usize;
                bytes <= order.extent_bytes
            });
            let batch = Vec::from_iter(left.drain(..fitting.count().max(1)));
            let fetched = self.bucket.get(&Vec::from_iter(batch.iter().map(|it| it.extent)));
            for (old, messages) in batch.into_iter().zip(fetched) {
                match messages {
                    Ok(messages) => _ = self.add(old, &messages),
                    Err(error) => {
                        // Each further request to a pack that hangs would take its whole time.
                        if !matches!(error, Error::Damaged { .. }) {
                            left.retain(|other| other.extent.pack != old.extent.pack);
                        }
                        passed_over.push(error);
                    }
                }
            }
        }
    }

    fn upload(self, name: PackId) -> Result<Packed, Error> {
        let PackWriter { bucket, bytes, mut packed, .. } = self;
        if !bytes.is_empty() {
            let pack = name.of(&bytes);
            bucket.put(pack, bytes)?;
            packed.extents.iter_mut().for_each(|new| new.extent.pack = pack);
        }
        Ok(packed)
    }
}

/// An extent that is being gathered.
struct Draft {
    extent: ColdExtent,
    messages: Vec<u8>,
    /// What each message takes in the log beside its content.
    overhead: usize,
}

impl Draft {
    fn new(channel: &OwnedKey, first: u64, now: LogTime) -> Draft {
        let mut empty = Vec::new();
        Stored::encode_tombstone(&mut empty, channel.topic, &channel.name, now);
        Draft {
            extent: ColdExtent { first, ..ColdExtent::default() },
            messages: Vec::new(),
            overhead: empty.len(),
        }
    }

    fn push(&mut self, time: LogTime, content: &[u8]) {
        Messages::put(&mut self.messages, time, content);
        self.extent.count += 1;
        self.extent.latest = time;
        self.extent.stored_bytes += (self.overhead + content.len()) as u32;
    }

    fn next_seq(&self) -> u64 {
        self.extent.first + u64::from(self.extent.count)
    }
}

impl Packer<'_> {
    /// Gives the last channel that is done, or `None` if there are no more.
    fn fill(&mut self) -> Result<Option<OwnedKey>, Error> {
        let (summary, mut done) = (self.reader.summary.clone(), self.order.after.clone());
        let (first_topic, cold_after) = (done.topic.0, self.order.cold_after);
        let topics = summary.topics.iter().map(|eras| eras.topic());
        let mut previous: Option<&Topic> = None;
        // A topic whose messages no longer move may still have some in the bucket.
        let reseals = self.order.kind == PackKind::Reseal;
        for topic in topics.filter(|it| it.id >= first_topic && (reseals || turns_cold(it, cold_after))) {
            // A pack stays for as long as any of its extents.
            let is_unlike = previous
                .replace(topic)
                .is_some_and(|it| (it.history, it.idle) != (topic.history, topic.idle));
            if done.topic.0 != topic.id {
                done = OwnedKey { topic: TopicId(topic.id), ..OwnedKey::default() };
            }
            if is_unlike && self.bytes() > 0 || !self.add_topic(&mut done)? {
                return Ok(Some(done));
            }
        }
        Ok(None)
    }

    /// Adds a topic's channels after `done`, and moves that on. Says whether all have fitted.
    fn add_topic(&mut self, done: &mut OwnedKey) -> Result<bool, Error> {
        while self.writer.packed.records < MAX_RECORDS {
            let page = self.reader.channels_of_topic(done.key()).map_err(unreadable)?;
            for StoredChannel { retained, record } in page.channels {
                let channel = OwnedKey { topic: done.topic, name: retained.name };
                let record =
                    self.reader.summary.record(channel.topic, &record).expect("the store has decoded it");
                self.writer.packed.records += 1;
                if !self.add_channel(&channel, record)? {
                    return Ok(false);
                }
                *done = channel;
            }
            if page.is_last {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The size that the pack will have at most.
    fn bytes(&self) -> usize {
        self.writer.bytes.len() + self.to_reseal.iter().map(|it| it.extent.length as usize).sum::<usize>()
    }

    fn is_full(&self) -> bool {
        self.bytes() >= WHOLE_EXTENTS_PER_PACK * self.order.extent_bytes
            || self.writer.packed.extents.len() >= MAX_EXTENTS_PER_PACK
            || self.to_reseal.len() >= MAX_RESEALED_PER_PACK
            || self.writer.bucket.is_closed()
    }

    /// Gives false if the pack is full, so that the channel may have more.
    fn add_channel(&mut self, channel: &OwnedKey, mut record: Record) -> Result<bool, Error> {
        if self.order.kind == PackKind::Reseal {
            for (at, extent) in record.cold_extents().filter(ColdExtent::has_single_key).enumerate() {
                // This checkpoint may not show the pack yet when the next is made, so a later pass takes the channel's rest.
                if self.is_full() {
                    return Ok(at > 0);
                }
                self.to_reseal.push(NewExtent { channel: channel.clone(), life: record.life, extent });
            }
            return Ok(true);
        }
        while !self.is_full()
            && let Some(next) = self.next_extent(channel, &record)?
        {
            let new = NewExtent { channel: channel.clone(), life: record.life, extent: next.extent };
            let extent = self.writer.add(new, &next.messages);
            assert!(record.archive(record.life, extent), "it was made from this record");
        }
        Ok(!self.is_full())
    }

    fn next_extent(&self, channel: &OwnedKey, record: &Record) -> Result<Option<Draft>, Error> {
        let &PackOrder { now, cold_after, extent_bytes, .. } = self.order;
        let (first, extents, due_by) =
            (record.first_local(), record.cold_extents().count(), now.saturating_sub(cold_after));
        let least_bytes = match record.active_at <= due_by {
            true => extents.saturating_sub(FREE_EXTENTS) * extent_bytes / MAX_EXTENTS_PER_CHANNEL,
            false => extent_bytes,
        };
        let (last, read_bytes) =
            (record.last_read_of_stamp(first), record.local_bytes() - record.backlog.bytes());
        if first > last || read_bytes < least_bytes as u64 || extents >= MAX_EXTENTS_PER_CHANNEL {
            return Ok(None);
        }
        let draft = self.gather(channel, record.life, first..=last, due_by)?;
        let is_enough = draft.extent.stored_bytes as usize >= least_bytes.max(1) || draft.next_seq() > last;
        Ok(is_enough.then_some(draft))
    }

    /// Reads up to a whole extent, and stops before a message that is not due, is damaged or has gone.
    fn gather(
        &self,
        channel: &OwnedKey,
        life: u64,
        wanted: std::ops::RangeInclusive<u64>,
        due_by: LogTime,
    ) -> Result<Draft, Error> {
        let (mut draft, last) = (Draft::new(channel, *wanted.start(), self.order.now), *wanted.end());
        while draft.next_seq() <= last {
            let range = MessageRange {
                topic: channel.topic.0,
                name: channel.name.clone(),
                life,
                first: draft.next_seq(),
                last,
            };
            let Page { messages, .. } = self
                .reader
                .read(&Wanted::Messages(MessageRanges { ranges: vec![range] }))
                .map_err(unreadable)?;
            let Some(mut reader) = messages.first().map(|it| Reader(&it.bytes)) else { break };
            while let Ok((time, content)) = Messages::take(&mut reader) {
                if time > due_by {
                    return Ok(draft);
                }
                draft.push(time, content);
                if draft.messages.len() >= self.order.extent_bytes {
                    return Ok(draft);
                }
            }
        }
        Ok(draft)
    }
}

/// The store's own work finds such damage too, and acts on it.
fn unreadable(cause: runnel_store::Error) -> Error {
    Error::Unavailable(format!("the disk can't be read: {cause}"))
}
