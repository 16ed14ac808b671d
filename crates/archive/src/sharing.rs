//! Compares a shard that is being backed up with its **base**, the archive's last copy of it, to find what need not be copied.
//!
//! A position does not identify a message, since folders that are put back give out terms, lives and `seq`s again. So a channel
//! shares the base's extents only if its record is unchanged, or the source has the last of their messages, with its time.
//! And each extent is read back first, so that no backup is built on a damaged one.

use runnel_engine::offline::Committed;
use runnel_model::backup::{MAX_RANGES, MessageRange, MessageRanges, Messages, Stop, StoredChannel, Wanted};
use runnel_model::channel::Record;
use runnel_model::codec::Reader;
use runnel_model::summary::{LogEnd, Summary};
use runnel_proto::NEVER;
use xxhash_rust::xxh3::xxh3_128;

use crate::Error;
use crate::draft::Draft;
use crate::format::{Channel, Extent, ShardManifest};
use crate::lineage::Kinship;
use crate::shard_reader::{Channels, Extents, read_summary};
use crate::shard_writer::ShardSource;

/// The copy of a shard with which a new one is compared. It is empty if there is none.
#[derive(Clone, Default)]
pub struct Base {
    pub shard: ShardManifest,
    /// It has the new copy's cluster id, so that their logs can be compared.
    pub is_of_same_cluster: bool,
    pub may_share: bool,
    /// Its own kinship with the shard's parent, if it is from an earlier cut of the same backup.
    pub kinship: Option<Kinship>,
}

/// One pass over a shard's channels, in their order.
pub struct Comparison<'a> {
    draft: &'a Draft<'a>,
    base: &'a Base,
    /// `None` once a part of the base could not be read.
    channels: Option<Channels<'a>>,
    kinship: Kinship,
}

/// A message that the source must have if the channel at `place` is to share anything.
struct Probe {
    place: usize,
    message: MessageRange,
    time: u64,
    hash: u128,
}

impl<'a> Comparison<'a> {
    pub fn begin(
        draft: &'a Draft,
        base: &'a Base,
        shard: &ShardManifest,
        summary: &Summary,
    ) -> Result<Comparison<'a>, Error> {
        let then = &base.shard;
        // Shards split, and never merge.
        let has_grown = shard.first_hash < then.first_hash || shard.end_hash > then.end_hash;
        let has_diverged = shard.last_life < then.last_life || has_grown;
        let mut kinship = Kinship { has_diverged, ..Kinship::default() };
        let earlier = draft.unless_unreadable(read_summary(draft.archive, then))?;
        if let Some(earlier) = earlier.as_ref().filter(|_| base.is_of_same_cluster) {
            let has_entry = has_last_entry(summary, earlier);
            kinship.has_last_entry = has_entry == Some(true) && shard.shard == then.shard;
            kinship.has_diverged |= has_entry == Some(false) && shard.shard == then.shard;
            kinship.has_diverged |= summary.contradicts(earlier);
            kinship.is_conclusive = summary.reaches_back_to(earlier);
            kinship.is_other_generation = summary.generations != earlier.generations;
            // The later entries may have been acknowledged, and then undone with folders that were put back.
            let is_shared = |it: &Committed| !has_grown && parts_only_after(it.index, summary, earlier);
            if let Some(committed) = then.committed.filter(is_shared) {
                kinship.has_diverged = true;
                kinship.show(committed.last_life, committed.time);
            }
        }
        let channels = earlier.map(|_| Channels::new(draft.archive, then));
        Ok(Comparison { draft, base, channels, kinship })
    }

    /// The shard's kinship with its parent.
    pub fn end(self) -> Kinship {
        self.base.kinship.map_or(self.kinship, |earlier| self.kinship.after(earlier))
    }

    /// For each of the next channels, what it takes over from the base: extents, and the date of its suspension.
    pub fn counterparts(
        &mut self,
        stored: &[StoredChannel],
        source: &mut impl ShardSource,
    ) -> Result<Vec<Channel>, Error> {
        let earlier = stored.iter().map(|it| self.counterpart(it)).collect::<Result<Vec<_>, _>>()?;
        let mut reader = Extents::new(self.draft.archive, &self.base.shard, &earlier);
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
                let last = last_message(&messages);
                let time = Messages::take(&mut Reader(last)).map_or(0, |(time, _)| time);
                probes.push(Probe { place, message, time, hash: xxh3_128(last) });
            }
            shared.push(intact);
        }
        for (probe, found) in probes.iter().zip(hashes_at_source(&probes, source)?) {
            if found == Some(probe.hash) {
                self.kinship.show(probe.message.life, probe.time);
            } else {
                self.kinship.has_diverged |= found.is_some();
                shared[probe.place].clear();
            }
        }
        drop(reader);
        Ok(earlier.into_iter().zip(shared).map(|(then, extents)| Channel { extents, ..then }).collect())
    }

    /// The same life in the base, with only the extents that it may share. It is empty if there is none.
    fn counterpart(&mut self, StoredChannel { retained, record }: &StoredChannel) -> Result<Channel, Error> {
        let Some(channels) = &mut self.channels else { return Ok(Channel::default()) };
        let Some(found) = self.draft.unless_unreadable(channels.seek(retained.key()))? else {
            self.channels = None;
            return Ok(Channel::default());
        };
        let Some(mut earlier) = found.filter(|channel| channel.life == retained.life) else {
            self.kinship.has_diverged |= (1..=self.base.shard.last_life).contains(&retained.life);
            return Ok(Channel::default());
        };
        if earlier.record == record {
            self.kinship.show(retained.life, Record::decode(record).map_or(0, |it| it.active_at));
        }
        let was_suspended = end_of_span(record).is_some_and(|end| end_of_span(&earlier.record) == Some(end));
        earlier.suspended_by = was_suspended.then(|| earlier.suspended_by.unwrap_or(self.base.shard.time));
        let is_beyond_end = |it: &Extent| it.first + it.count > retained.last + 1;
        self.kinship.has_diverged |= earlier.extents.iter().any(is_beyond_end);
        let is_in_kept_file = |it: &Extent| {
            self.base
                .shard
                .files
                .get(it.blob.file as usize)
                .is_some_and(|file| self.draft.may_share(&file.name))
        };
        // An extent of which some messages have died is not shared, so that those can't be read once the base is pruned.
        earlier.extents.retain(|it| {
            self.base.may_share && retained.first <= it.first && !is_beyond_end(it) && is_in_kept_file(it)
        });
        Ok(earlier)
    }
}

/// The end of a record's suspension, if that tells it from any other. Two for ever, or until one time of day, end together.
fn end_of_span(record: &[u8]) -> Option<u64> {
    let record = Record::decode(record).ok()?;
    Some(record.suspended_until())
        .filter(|end| !record.is_suspended_until_a_time() && (1..NEVER).contains(end))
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

/// Whether a state's log has an entry in the place of an earlier state's last. `None` if it has forgotten that term.
fn has_last_entry(summary: &Summary, earlier: &Summary) -> Option<bool> {
    has_entry(summary, LogEnd::of(earlier))
}

fn has_entry(summary: &Summary, LogEnd { term, index }: LogEnd) -> Option<bool> {
    let ends = summary.term_ends();
    let has_forgotten_its_term = term < ends[0].term && index <= ends[0].index;
    (!has_forgotten_its_term).then(|| ends.iter().any(|end| end.term == term && end.index >= index))
}

/// Whether a state's log is shown to have an earlier state's entries up to `index`, and to lack some of the later ones.
fn parts_only_after(index: u64, summary: &Summary, earlier: &Summary) -> bool {
    let end = earlier.term_ends().into_iter().find(|end| end.index >= index);
    index < earlier.index
        && (has_last_entry(summary, earlier) == Some(false) || summary.contradicts(earlier))
        && end.is_some_and(|end| has_entry(summary, LogEnd { index, ..end }) == Some(true))
        && summary.reaches_back_to(earlier)
        && !summary.contradicts_up_to(earlier, index)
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
    fn a_log_shows_whether_it_has_an_earlier_state_s_last_entry() {
        let earlier = after(&[1, 2, 2]);
        assert_eq!(has_last_entry(&earlier, &earlier), Some(true));
        assert_eq!(has_last_entry(&after(&[1, 2, 2, 2, 3]), &earlier), Some(true));
        assert_eq!(has_last_entry(&after(&Vec::from_iter([1, 2].into_iter().chain(2..99))), &earlier), None);
        assert_eq!(
            has_last_entry(&after(&[1, 2, 3, 3, 3]), &earlier),
            Some(false),
            "it went back by one entry"
        );
    }

    #[test]
    fn dropped_entries_are_told_from_going_back_beyond_them() {
        let earlier = after(&[1, 2, 2, 2]);
        let parts_only_after_3 = |summary: &Summary| parts_only_after(3, summary, &earlier);
        assert!(parts_only_after_3(&after(&[1, 2, 2, 3, 3])));
        assert!(
            !parts_only_after_3(&after(&[1, 2, 3, 3, 3])) && !parts_only_after_3(&after(&[1, 2, 2, 2, 3]))
        );
        let mut with_term_2_again = Summary { time: 50, ..after(&[1, 2, 2, 3, 3]) };
        with_term_2_again.note_landmark(2, 2);
        assert!(!parts_only_after_3(&with_term_2_again));
    }
}
