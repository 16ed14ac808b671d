//! Copies one checkpoint of one shard into a backup.
//!
//! It lists the channels a page at a time. Each takes over the extents that it can [share](crate::sharing) with the archive's last
//! copy of the shard, and only its other messages are read from the source.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use prost::Message;
use runnel_engine::offline::highest_number;
use runnel_model::backup::{
    MAX_RANGES, MessageRange, MessageRanges, Messages, Page, Stop, StoredChannel, Wanted,
};
use runnel_model::summary::Summary;

use crate::Error;
use crate::draft::Draft;
use crate::format::{Blob, Block, Channel, Extent, File, ShardManifest, Spare};
use crate::pack::PackWriter;
use crate::sharing::Comparison;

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
    let base = draft.base_for(&manifest.hashes());
    let (highest_number, last_life, time) = (highest_number(summary), summary.lives, summary.time);
    let mut writer = ShardWriter {
        manifest: ShardManifest { highest_number, last_life, time, ..manifest },
        packs: PackWriter::new(draft, "pack"),
        base: &base,
        shared_files: BTreeMap::new(),
        ranges_per_query: SPARE_RANGES,
    };
    let mut comparison = Comparison::begin(draft, &base);
    let mut records = PackWriter::new(draft, "records");
    // A backup has no log, and the handles may name channels that have been deleted.
    let (mut unwritten_summary, mut last) =
        (Some(Summary { handles: Vec::new(), ..summary.clone() }), MessageRange::default());
    loop {
        let page = source.read(Wanted::ChannelsAfter(take(&mut last)))?;
        last = page.channels.last().map(|channel| channel.retained.clone()).unwrap_or_default();
        let shared = comparison.counterparts(&page.channels, source)?;
        let channels = writer.copy(page.channels, shared, source)?;
        let bytes = Block { summary: unwritten_summary.take(), channels }.encode_to_vec();
        let block = records.push(&bytes, &mut writer.manifest)?;
        let copy = records.push(&bytes, &mut writer.manifest)?;
        writer.manifest.blocks.push(block);
        writer.manifest.spare_blocks.push(Spare { block, copy });
        if page.is_last {
            break;
        }
    }
    writer.packs.close(&writer.manifest)?;
    records.close(&writer.manifest)?;
    draft.cold_packs.add_to(&mut writer.manifest, summary, draft)?;
    draft.shard_finished(writer.manifest.clone());
    Ok(writer.manifest)
}

struct ShardWriter<'a> {
    manifest: ShardManifest,
    packs: PackWriter<'a>,
    base: &'a ShardManifest,
    /// For each of the base's files that is shared, its place in `manifest`.
    shared_files: BTreeMap<u32, u32>,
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
        shared: Vec<Vec<Extent>>,
        source: &mut impl ShardSource,
    ) -> Result<Vec<Channel>, Error> {
        let (mut channels, mut gaps) = (Vec::with_capacity(stored.len()), VecDeque::new());
        for (place, (StoredChannel { retained, record }, mut extents)) in
            stored.into_iter().zip(shared).enumerate()
        {
            for extent in &mut extents {
                extent.blob = self.share(extent.blob);
            }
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

    /// Lists the file of one of the base's blobs.
    fn share(&mut self, blob: Blob) -> Blob {
        let files = &mut self.manifest.files;
        let file = *self.shared_files.entry(blob.file).or_insert_with(|| {
            files.push(File { used_bytes: 0, ..self.base.files[blob.file as usize].clone() });
            files.len() as u32 - 1
        });
        files[file as usize].used_bytes += u64::from(blob.length);
        Blob { file, ..blob }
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
        if let Some(Gap { place, range }) = gaps.front().filter(|_| page.stop() != Stop::Full) {
            let message = MessageRange { last: range.first, ..range.clone() };
            let found = source
                .recover(message.clone(), page.stop())?
                .unwrap_or_else(|| self.tombstone(&channels[*place], message.first));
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

    fn tombstone(&mut self, channel: &Channel, seq: u64) -> Messages {
        self.manifest.note_lost(channel, seq, 1);
        let mut bytes = Vec::new();
        Messages::put(&mut bytes, self.manifest.time, &[]);
        Messages { count: 1, bytes: bytes.into() }
    }
}
