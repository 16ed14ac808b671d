//! Which of a life's messages are [in the bucket](crate::cold). They are always its oldest, without a gap.

use runnel_proto::Position;

use super::Record;
use crate::codec::{Malformed, Reader};
use crate::cold::ColdExtent;

/// A record's extents, in the order of their messages. They stay encoded, since most calls only copy them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ColdExtents(Box<[u8]>);

impl ColdExtents {
    pub fn decode(bytes: &[u8]) -> Result<ColdExtents, Malformed> {
        let (mut reader, mut next) = (Reader(bytes), None);
        while !reader.is_empty() {
            let extent = ColdExtent::decode(&mut reader)?;
            if next.replace(extent.last() + 1).is_some_and(|next| next != extent.first) {
                return Err(Malformed);
            }
        }
        Ok(ColdExtents(bytes.into()))
    }

    /// The encoding of those that have a message from `first` on.
    pub fn from(&self, first: u64) -> &[u8] {
        let mut reader = Reader(&self.0);
        loop {
            let rest = reader.0;
            if !ColdExtent::decode(&mut reader).is_ok_and(|extent| extent.last() < first) {
                return rest;
            }
        }
    }
}

impl Record {
    /// The extents that have a message which is held.
    #[inline]
    pub fn cold_extents(&self) -> impl Iterator<Item = ColdExtent> + '_ {
        let mut reader = Reader(self.cold().map_or(&[], |cold| cold.from(self.first())));
        std::iter::from_fn(
            move || if reader.is_empty() { None } else { ColdExtent::decode(&mut reader).ok() },
        )
    }

    #[inline]
    fn cold(&self) -> Option<&ColdExtents> {
        self.extras.as_ref()?.cold.as_deref()
    }

    /// Whether the first extent has a single key, and some of its messages have died.
    #[inline]
    pub fn has_cut_single_key(&self) -> bool {
        self.cold_extents().next().is_some_and(|it| it.has_single_key() && it.first < self.first())
    }

    /// Whether an extent with a single key could be cut if the messages up to this one left the history. Those that are unread
    /// would die one by one, as they are committed.
    pub fn would_cut_single_key(&self, through: Position) -> bool {
        let dead_at_once = through.seq.min(self.read_by_all());
        let is_cut = |it: ColdExtent| it.first <= through.seq && it.last() > dead_at_once;
        self.retains(through) && self.cold_extents().any(|it| it.has_single_key() && is_cut(it))
    }

    /// The extent that has a message, if that is held in the bucket.
    pub fn extent_of(&self, seq: u64) -> Option<ColdExtent> {
        self.cold_extents().find(|extent| (extent.first.max(self.first())..=extent.last()).contains(&seq))
    }

    /// The oldest message that is held on the nodes' disks, or one past the last if none is.
    #[inline]
    pub fn first_local(&self) -> u64 {
        self.cold_extents().last().map_or(self.first(), |extent| extent.last() + 1)
    }

    /// Whether the nodes' disks must keep a message.
    #[inline]
    pub fn keeps_locally(&self, position: Position) -> bool {
        position.life == self.life && (self.first_local()..=self.last).contains(&position.seq)
    }

    /// About how much of [`Record::retained_bytes`] is on the nodes' disks.
    pub fn local_bytes(&self) -> u64 {
        if self.first_local() > self.last {
            return 0;
        }
        let cold: u64 = self.cold_extents().map(|extent| u64::from(extent.stored_bytes)).sum();
        self.retained_bytes().saturating_sub(cold).max(self.backlog.bytes())
    }

    /// The last message that every group has read, of those that leave the history together with `seq`.
    pub fn last_read_of_stamp(&self, seq: u64) -> u64 {
        let stamp = self.stamps.iter().find(|stamp| stamp.seq >= seq);
        stamp.map_or(self.last, |stamp| stamp.seq).min(self.read_by_all())
    }

    /// Takes an extent that follows the others, or a resealed one. Says whether it did. The channel may have changed since the
    /// extent was made.
    pub fn archive(&mut self, life: u64, extent: ColdExtent) -> bool {
        if !self.retains(Position::new(life, extent.last())) {
            return false;
        }
        let (mut all, has_oldest) = (Vec::from_iter(self.cold_extents()), extent.first <= self.first());
        let is_resealed = |old: &&mut ColdExtent| {
            // Formats 6 and 7 resealed only a cut extent, and left out its dead messages.
            let begins_right = if extent.has_single_key() {
                has_oldest && old.first < extent.first
            } else {
                old.first == extent.first
            };
            old.has_single_key() && old.last() == extent.last() && begins_right
        };
        if all.last().map_or(has_oldest, |last| extent.first == last.last() + 1) {
            all.push(extent);
        } else if let Some(old) = all.iter_mut().find(is_resealed) {
            *old = extent;
        } else {
            return false;
        }
        let mut bytes = Vec::new();
        all.iter().for_each(|extent| extent.encode(&mut bytes));
        self.extras.get_or_insert_default().cold = Some(Box::new(ColdExtents(bytes.into())));
        let local = (self.last + 1 - self.first_local()) as usize;
        self.tail.drain(..self.tail.len().saturating_sub(local));
        true
    }

    /// Drops from a stored record the keys of the messages that it no longer has once it is `settled`. Says whether
    /// there were any. No later state depends on them, so each replica may do this when it likes.
    pub fn drop_dead_extents(&mut self, settled: &Record) -> bool {
        self.drop_extents_before(if settled.life == self.life { settled.first() } else { u64::MAX })
    }

    /// The same for a settled record that is about to be written. It would otherwise bring back keys that have been erased.
    #[inline]
    pub fn drop_stale_extents(&mut self) {
        if self.cold().is_some() {
            self.drop_extents_before(self.first());
        }
    }

    #[cold]
    fn drop_extents_before(&mut self, first: u64) -> bool {
        let Some(extras) = &mut self.extras else { return false };
        let Some(cold) = &extras.cold else { return false };
        let alive = cold.from(first);
        let mut later = Reader(alive);
        if let Ok(mut oldest) = ColdExtent::decode(&mut later)
            && oldest.erase_before(first)
        {
            let mut bytes = Vec::new();
            oldest.encode(&mut bytes);
            bytes.extend_from_slice(later.0);
            extras.cold = Some(Box::new(ColdExtents(bytes.into())));
            return true;
        }
        let has_dead = alive.len() < cold.0.len();
        if has_dead {
            extras.cold = (!alive.is_empty()).then(|| Box::new(ColdExtents(alive.into())));
        }
        has_dead
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Topic;

    use super::*;
    use crate::channel::Eras;
    use crate::message::Location;

    fn topic() -> Topic {
        Topic { idle: 100_000, history: 4_000, ..Topic::default() }
    }

    /// Messages 1 to 3 leave the history after 5 s, and 4 to 6 after 6 s.
    fn record() -> Record {
        let mut record = Record::default();
        for time in [1_000, 1_000, 1_000, 2_000, 2_000, 2_000] {
            record.send(&topic(), (time, time), Location::default(), &mut 0).unwrap();
        }
        record
    }

    fn at(time: u64, record: &Record) -> Record {
        let mut settled = record.clone();
        settled.settle(&Eras::new(topic(), 0), time, |_| true);
        settled
    }

    fn extent(first: u64, count: u32) -> ColdExtent {
        ColdExtent { first, count, key: [0xA0 + first as u8; 16], ..ColdExtent::default() }
    }

    fn has_key(record: &Record, extent: ColdExtent) -> bool {
        let mut bytes = Vec::new();
        record.encode(&mut bytes);
        assert!(Record::decode(&bytes).unwrap().cold_extents().eq(record.cold_extents()));
        bytes.windows(16).any(|window| window == extent.key)
    }

    #[test]
    fn an_extent_is_taken_only_if_it_leaves_no_gap_and_is_of_this_life() {
        let mut record = record();
        assert!(!record.archive(1, extent(2, 2)) && !record.archive(2, extent(1, 3)));
        assert!(!record.archive(1, extent(1, 7)) && record.archive(1, extent(1, 3)));
        for wrong in [extent(1, 3), extent(1, 4), extent(2, 2), extent(3, 2), extent(5, 1)] {
            assert!(!record.archive(1, wrong), "{wrong:?}");
        }
        assert!(record.archive(1, extent(4, 2)));
        assert_eq!((record.first(), record.first_local(), record.tail().count()), (1, 6, 1));
    }

    #[test]
    fn an_extent_that_has_partly_gone_can_be_replaced_by_its_rest() {
        let mut record = record();
        assert!(record.archive(1, extent(1, 5)));
        let mut record = at(5_500, &record);
        assert!(!record.archive(1, extent(5, 1)) && record.archive(1, extent(4, 2)));
        assert_eq!((record.first_local(), has_key(&record, extent(1, 5))), (6, false));
    }

    fn chained(first: u64, count: u32) -> ColdExtent {
        ColdExtent { erased: Some(0), key: [0xC0 + first as u8; 16], ..extent(first, count) }
    }

    #[test]
    fn any_extent_with_a_single_key_can_be_resealed_once() {
        let mut record = record();
        assert!(record.archive(1, extent(1, 3)) && record.archive(1, extent(4, 3)));
        assert!(!record.archive(1, chained(5, 2)) && !record.archive(1, chained(4, 2)));
        assert!(record.archive(1, chained(4, 3)) && !record.archive(1, chained(4, 3)));
        assert!(record.cold_extents().eq([extent(1, 3), chained(4, 3)]));
        let cuts = (0..=6).map(|seq| record.would_cut_single_key(Position::new(1, seq)));
        assert!(cuts.eq([false, true, true, false, false, false, false]));
    }

    #[test]
    fn a_cut_extent_keeps_only_the_key_of_its_oldest_living_message() {
        let mut stored = record();
        assert!(stored.archive(1, chained(1, 5)) && stored.archive(1, chained(6, 1)));
        let mut settled = at(5_500, &stored);
        assert!(stored.drop_dead_extents(&settled) && !stored.drop_dead_extents(&settled));
        settled.drop_stale_extents();
        let key = (0..3).fold(chained(1, 5).key, |key, _| crate::cold::derive_keys(key)[0]);
        for record in [stored, settled] {
            assert!(!has_key(&record, chained(1, 5)));
            assert!(
                record
                    .cold_extents()
                    .eq([ColdExtent { erased: Some(3), key, ..chained(1, 5) }, chained(6, 1)])
            );
        }
    }

    #[test]
    fn no_key_of_a_dead_extent_is_written_again() {
        let (mut stored, extents) = (record(), [extent(1, 3), extent(4, 3)]);
        assert!(extents.iter().all(|&extent| stored.archive(1, extent)));
        for (time, keys) in [(4_000, [true, true]), (5_500, [false, true]), (200_000, [false, false])] {
            let (mut settled, mut stored) = (at(time, &stored), stored.clone());
            settled.drop_stale_extents();
            assert_eq!(stored.drop_dead_extents(&settled), keys != [true, true]);
            assert_eq!(extents.map(|extent| has_key(&settled, extent)), keys);
            assert_eq!(extents.map(|extent| has_key(&stored, extent)), keys);
        }
    }
}
