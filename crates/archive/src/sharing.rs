//! Compares a shard that is being backed up with its **base**, the archive's last copy of it, to find what need not be copied.
//!
//! A position does not identify a message, since folders that are put back give out terms, lives and `seq`s again. So a channel
//! shares the base's extents only if its record is unchanged, or the source has the last of their messages, with its time.
//! And each extent is read back first, so that no backup is built on a damaged one.

use runnel_model::backup::{MAX_RANGES, MessageRange, MessageRanges, Messages, Stop, StoredChannel, Wanted};
use runnel_model::codec::Reader;
use xxhash_rust::xxh3::xxh3_128;

use crate::Error;
use crate::draft::Draft;
use crate::format::{Channel, Extent, ShardManifest};
use crate::shard_reader::{Channels, Extents};
use crate::shard_writer::ShardSource;

/// One pass over a shard's channels, in their order.
pub struct Comparison<'a> {
    draft: &'a Draft<'a>,
    base: &'a ShardManifest,
    /// `None` once a part of the base could not be read.
    channels: Option<Channels<'a>>,
}

/// A message that the source must have if the channel at `place` is to share anything.
struct Probe {
    place: usize,
    message: MessageRange,
    hash: u128,
}

impl<'a> Comparison<'a> {
    pub fn begin(draft: &'a Draft, base: &'a ShardManifest) -> Comparison<'a> {
        Comparison { draft, base, channels: Some(Channels::new(draft.archive, base)) }
    }

    /// For each of the next channels, the extents that it takes over from the base.
    pub fn counterparts(
        &mut self,
        stored: &[StoredChannel],
        source: &mut impl ShardSource,
    ) -> Result<Vec<Vec<Extent>>, Error> {
        let earlier = stored.iter().map(|it| self.counterpart(it)).collect::<Result<Vec<_>, _>>()?;
        let mut reader = Extents::new(self.draft.archive, self.base, &earlier);
        let (mut shared, mut probes) = (Vec::with_capacity(stored.len()), Vec::new());
        for (place, (now, then)) in stored.iter().zip(&earlier).enumerate() {
            let (mut intact, mut last) = (Vec::new(), None);
            for extent in &then.extents {
                if let Some(messages) = self.draft.unless_unreadable(reader.read_next())? {
                    intact.push(*extent);
                    last = Some((extent.first + extent.count - 1, messages));
                }
            }
            if let Some((seq, messages)) = last.filter(|_| now.record != then.record) {
                let message = MessageRange { first: seq, last: seq, ..now.retained.clone() };
                probes.push(Probe { place, message, hash: xxh3_128(last_message(&messages)) });
            }
            shared.push(intact);
        }
        for (probe, found) in probes.iter().zip(hashes_at_source(&probes, source)?) {
            if found != Some(probe.hash) {
                shared[probe.place].clear();
            }
        }
        Ok(shared)
    }

    /// The same life in the base, with only the extents that it may share. It is empty if there is none.
    fn counterpart(&mut self, StoredChannel { retained, .. }: &StoredChannel) -> Result<Channel, Error> {
        let Some(channels) = &mut self.channels else { return Ok(Channel::default()) };
        let Some(found) = self.draft.unless_unreadable(channels.seek(retained.key()))? else {
            self.channels = None;
            return Ok(Channel::default());
        };
        let Some(mut earlier) = found.filter(|channel| channel.life == retained.life) else {
            return Ok(Channel::default());
        };
        let is_beyond_end = |it: &Extent| it.first + it.count > retained.last + 1;
        let is_in_kept_file = |it: &Extent| {
            self.base.files.get(it.blob.file as usize).is_some_and(|file| self.draft.may_share(&file.name))
        };
        // An extent of which some messages have died is not shared, so that those can't be read once the base is pruned.
        earlier.extents.retain(|it| retained.first <= it.first && !is_beyond_end(it) && is_in_kept_file(it));
        Ok(earlier)
    }
}

/// The last of an extent's messages, as a page would have it alone.
fn last_message(messages: &[u8]) -> &[u8] {
    let (mut reader, mut last) = (Reader(messages), messages);
    while Messages::take(&mut reader).is_ok() && !reader.0.is_empty() {
        last = reader.0;
    }
    last
}

/// For each probe, the hash of the source's message, unless that can't be read.
fn hashes_at_source(probes: &[Probe], source: &mut impl ShardSource) -> Result<Vec<Option<u128>>, Error> {
    let (mut hashes, hash) = (Vec::with_capacity(probes.len()), |it: &Messages| xxh3_128(&it.bytes));
    while hashes.len() < probes.len() {
        let ranges = probes[hashes.len()..].iter().take(MAX_RANGES).map(|it| it.message.clone()).collect();
        let page = source.read(Wanted::Messages(MessageRanges { ranges }))?;
        hashes.extend(page.messages.iter().map(hash).map(Some));
        match (page.stop(), probes.get(hashes.len())) {
            (Stop::Damaged, Some(probe)) => {
                hashes.push(source.recover(probe.message.clone(), Stop::Damaged)?.as_ref().map(hash));
            }
            (Stop::Gone, Some(_)) => hashes.push(None),
            _ => {}
        }
    }
    Ok(hashes)
}
