//! Copies one checkpoint of one shard into a backup.
//!
//! It lists the channels a page at a time, beside those of the **base**: the archive's last copy of the shard. Each channel
//! takes over the base's extents that it still retains whole, and only its other messages are read from the source.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use prost::Message;
use runnel_engine::offline::highest_number;
use runnel_model::backup::{
    MAX_RANGES, MessageRange, MessageRanges, Messages, Page, Stop, StoredChannel, Wanted,
};
use runnel_model::cold::PackId;
use runnel_model::summary::Summary;
use runnel_proto::Position;

use crate::Error;
use crate::draft::Draft;
use crate::format::{Blob, Block, Channel, DamagedMessage, Extent, File, ShardManifest};
use crate::pack::PackWriter;
use crate::shard_reader::{Channels, read_summary};

/// How many of a shard's damaged messages the manifest names.
const DAMAGED_NAMED: usize = 10;
/// A query names twice as many ranges as the last page had room for, and this many more.
const SPARE_RANGES: usize = 32;

/// Answers a backup's queries for one checkpoint of one shard.
pub trait ShardSource {
    fn read(&mut self, wanted: Wanted) -> Result<Page, Error>;
    /// Tries once more to get the one message before which a page has stopped. `None` if it is lost.
    fn recover(&mut self, message: MessageRange, why: Stop) -> Result<Option<Messages>, Error>;
}

/// Makes the shard's files durable, and completes its `manifest`, which has only its id and its hashes so far.
pub fn write_shard(
    draft: &Draft,
    manifest: ShardManifest,
    summary: &Summary,
    source: &mut impl ShardSource,
) -> Result<ShardManifest, Error> {
    let base = usable_base(draft, &manifest, summary)?;
    let (highest_number, last_life, time) = (highest_number(summary), summary.lives, summary.time);
    let mut writer = ShardWriter {
        draft,
        manifest: ShardManifest { highest_number, last_life, time, ..manifest },
        packs: PackWriter::new(draft, "pack"),
        base: &base,
        base_channels: Channels::new(draft.archive, &base),
        shared_files: BTreeMap::new(),
        cold_packs: BTreeMap::new(),
        ranges_per_query: SPARE_RANGES,
    };
    let mut records = PackWriter::new(draft, "records");
    let (mut unwritten_summary, mut last) = (Some(summary.clone()), MessageRange::default());
    loop {
        let page = source.read(Wanted::ChannelsAfter(take(&mut last)))?;
        last = page.channels.last().map(|channel| channel.retained.clone()).unwrap_or_default();
        page.channels.iter().try_for_each(|channel| writer.copy_cold_packs(channel, summary))?;
        let block =
            Block { summary: unwritten_summary.take(), channels: writer.copy(page.channels, source)? };
        let blob = records.push(&block.encode_to_vec(), &mut writer.manifest)?;
        writer.manifest.blocks.push(blob);
        if page.is_last {
            break;
        }
    }
    writer.packs.close(&writer.manifest)?;
    records.close(&writer.manifest)?;
    draft.shard_finished(writer.manifest.clone());
    Ok(writer.manifest)
}

/// The base, or an empty shard if there is none. A base with tombstones is not used, since those may have been repaired.
fn usable_base(draft: &Draft, shard: &ShardManifest, summary: &Summary) -> Result<ShardManifest, Error> {
    let base = draft.base_for(&shard.hashes()).filter(|base| base.damaged_messages == 0).unwrap_or_default();
    match read_summary(draft.archive, &base) {
        Ok(earlier) if continues(summary, &earlier) => Ok(base),
        Ok(_) | Err(Error::Damaged { .. }) => Ok(ShardManifest::default()),
        Err(error) => Err(error),
    }
}

/// Whether a state follows from an earlier one, so that a position means the same message in both.
fn continues(summary: &Summary, earlier: &Summary) -> bool {
    let ends = summary.term_ends();
    let has_its_last_entry = ends.iter().any(|end| end.term == earlier.term && end.index >= earlier.index);
    let has_forgotten_its_term = earlier.term < ends[0].term && earlier.index <= ends[0].index;
    summary.generations == earlier.generations && (has_its_last_entry || has_forgotten_its_term)
}

struct ShardWriter<'a> {
    draft: &'a Draft<'a>,
    manifest: ShardManifest,
    packs: PackWriter<'a>,
    base: &'a ShardManifest,
    base_channels: Channels<'a>,
    /// For each of the base's files that has been met, its place in `manifest` if it is shared.
    shared_files: BTreeMap<u32, Option<u32>>,
    /// The bucket's packs that have been met, and whether the backup has each.
    cold_packs: BTreeMap<PackId, bool>,
    ranges_per_query: usize,
}

/// Messages that must be read from the source, for the channel at a place in the block.
struct Gap {
    place: usize,
    range: MessageRange,
}

impl ShardWriter<'_> {
    /// Gives the channels with the extents of all their messages.
    fn copy(
        &mut self,
        stored: Vec<StoredChannel>,
        source: &mut impl ShardSource,
    ) -> Result<Vec<Channel>, Error> {
        let (mut channels, mut gaps) = (Vec::with_capacity(stored.len()), VecDeque::new());
        for (place, StoredChannel { retained, record }) in stored.into_iter().enumerate() {
            let extents = self.share_extents(&retained)?;
            let firsts = [retained.first].into_iter().chain(extents.iter().map(|it| it.first + it.count));
            let lasts = extents.iter().map(|it| it.first - 1).chain([retained.last]);
            let between = firsts.zip(lasts).filter(|(first, last)| first <= last);
            gaps.extend(
                between.map(|(first, last)| Gap {
                    place,
                    range: MessageRange { first, last, ..retained.clone() },
                }),
            );
            self.manifest.channels += 1;
            self.manifest.messages += (retained.last + 1).saturating_sub(retained.first);
            channels.push(Channel {
                topic: retained.topic,
                name: retained.name,
                life: retained.life,
                record,
                extents,
            });
        }
        while !gaps.is_empty() {
            self.fill_some(&mut gaps, &mut channels, source)?;
        }
        for channel in &mut channels {
            channel.extents.sort_unstable_by_key(|extent| extent.first);
        }
        Ok(channels)
    }

    /// Has the backup include the packs in which a channel has messages.
    fn copy_cold_packs(&mut self, channel: &StoredChannel, summary: &Summary) -> Result<(), Error> {
        if !summary.has_cold {
            return Ok(());
        }
        let record = summary.record(channel.retained.key().topic, &channel.record);
        let record = record.map_err(|_| Error::Unavailable("a node has sent a malformed record".into()))?;
        for extent in record.cold_extents() {
            if !self.cold_packs.contains_key(&extent.pack) {
                let file = self.draft.cold_packs.get(extent.pack, self.draft)?;
                self.cold_packs.insert(extent.pack, file.is_some());
                self.manifest.files.extend(file);
            }
            let (first, last) = (extent.first.max(record.first()), extent.last());
            self.manifest.messages += last + 1 - first;
            if !self.cold_packs[&extent.pack] {
                self.note_lost(&MessageRange { first, last, ..channel.retained.clone() });
            }
        }
        Ok(())
    }

    /// An extent of which some messages have died is not shared, so that those can't be read once the base is pruned.
    fn share_extents(&mut self, retained: &MessageRange) -> Result<Vec<Extent>, Error> {
        let earlier = match self.base_channels.seek(retained.key()) {
            Err(Error::Damaged { .. }) => None,
            found => found?.filter(|channel| channel.life == retained.life),
        };
        let is_retained =
            |it: &Extent| retained.first <= it.first && it.first + it.count <= retained.last + 1;
        let extents = earlier.into_iter().flat_map(|channel| channel.extents).filter(is_retained);
        Ok(extents.filter_map(|extent| Some(Extent { blob: self.share(extent.blob)?, ..extent })).collect())
    }

    fn share(&mut self, blob: Blob) -> Option<Blob> {
        let files = &mut self.manifest.files;
        let file = (*self.shared_files.entry(blob.file).or_insert_with(|| {
            let file =
                self.base.files.get(blob.file as usize).filter(|file| self.draft.may_share(&file.name))?;
            files.push(File { used_bytes: 0, ..file.clone() });
            Some(files.len() as u32 - 1)
        }))?;
        files[file as usize].used_bytes += u64::from(blob.length);
        Some(Blob { file, ..blob })
    }

    /// Reads one page of messages.
    fn fill_some(
        &mut self,
        gaps: &mut VecDeque<Gap>,
        channels: &mut [Channel],
        source: &mut impl ShardSource,
    ) -> Result<(), Error> {
        let ranges = gaps.iter().take(self.ranges_per_query).map(|gap| gap.range.clone()).collect();
        let page = source.read(Wanted::Messages(MessageRanges { ranges }))?;
        self.ranges_per_query = (2 * page.messages.len() + SPARE_RANGES).min(MAX_RANGES);
        for messages in &page.messages {
            self.fill_first(gaps, channels, messages)?;
        }
        if let Some(Gap { range, .. }) = gaps.front().filter(|_| page.stop() != Stop::Full) {
            let message = MessageRange { last: range.first, ..range.clone() };
            let found =
                source.recover(message.clone(), page.stop())?.unwrap_or_else(|| self.tombstone(&message));
            self.fill_first(gaps, channels, &found)?;
        }
        Ok(())
    }

    /// Writes the first gap's first messages as one extent.
    fn fill_first(
        &mut self,
        gaps: &mut VecDeque<Gap>,
        channels: &mut [Channel],
        messages: &Messages,
    ) -> Result<(), Error> {
        let Gap { place, range } = gaps.front_mut().expect("a page has only what was asked for");
        let blob = self.packs.push(&messages.bytes, &mut self.manifest)?;
        channels[*place].extents.push(Extent { first: range.first, count: messages.count, blob });
        range.first += messages.count;
        gaps.pop_front_if(|gap| gap.range.first > gap.range.last);
        Ok(())
    }

    fn note_lost(&mut self, lost: &MessageRange) {
        self.manifest.messages -= lost.last + 1 - lost.first;
        self.manifest.damaged_messages += lost.last + 1 - lost.first;
        if self.manifest.damaged.len() < DAMAGED_NAMED {
            let position = Position::new(lost.life, lost.first);
            self.manifest.damaged.push(DamagedMessage {
                topic: lost.topic,
                channel: lost.name.to_vec(),
                position,
            });
        }
    }

    fn tombstone(&mut self, lost: &MessageRange) -> Messages {
        self.note_lost(lost);
        let mut bytes = Vec::new();
        Messages::put(&mut bytes, self.manifest.time, &[]);
        Messages { count: 1, bytes: bytes.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A state whose log has entries of these terms.
    fn after(terms: &[u64]) -> Summary {
        let mut summary = Summary::default();
        (1..).zip(terms).for_each(|(index, &term)| summary.advance_to(index, term));
        summary
    }

    #[test]
    fn a_backup_builds_only_on_a_state_that_its_own_follows_from() {
        let earlier = after(&[1, 2, 2]);
        assert!(continues(&earlier, &earlier));
        assert!(continues(&after(&[1, 2, 2, 2, 3]), &earlier));
        assert!(continues(&after(&Vec::from_iter([1, 2].into_iter().chain(2..99))), &earlier));
        assert!(!continues(&after(&[1, 2, 3, 3, 3]), &earlier), "its disk went back by one entry");
        assert!(!continues(&Summary { generations: vec![1 << 40], ..earlier.clone() }, &earlier));
    }
}
