//! Counts the large parts of a summary that have changed, since the next checkpoint writes each of those whole.

use std::collections::BTreeSet;

use prost::Message;
use runnel_model::channel::Eras;
use runnel_model::ids::TopicId;
use runnel_model::storage::INDEX_ENTRY_BYTES;
use runnel_model::summary::Verdict;

/// Each part is measured at its first change after a checkpoint. It grows from there by far less than the records
/// that make it grow, and those are counted generously.
#[derive(Default)]
pub struct UnsavedParts {
    all_stats: BTreeSet<TopicId>,
    has_verdicts: bool,
    bytes: u64,
}

impl UnsavedParts {
    #[inline]
    pub fn stats_changed(&mut self, eras: &Eras) {
        if self.all_stats.insert(TopicId(eras.topic().id)) {
            self.bytes += INDEX_ENTRY_BYTES + eras.stats.encoded_len() as u64;
        }
    }

    /// Some topics have changed, whose settings have so many bytes.
    pub fn topics_changed(&mut self, bytes: usize) {
        self.bytes += bytes as u64;
    }

    pub fn verdicts_changed(&mut self, verdicts: &[Verdict]) {
        if !std::mem::replace(&mut self.has_verdicts, true) {
            self.bytes += verdicts.iter().map(|verdict| verdict.encoded_len() as u64).sum::<u64>();
        }
    }

    pub fn topics_with_changed_stats(&self) -> impl Iterator<Item = TopicId> {
        self.all_stats.iter().copied()
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::channel::Record;
    use runnel_model::counters::Counters;
    use runnel_model::ids::{GroupId, SpaceId};
    use runnel_model::message::Address;
    use runnel_model::storage::EntryHeader;
    use runnel_model::summary::Summary;
    use runnel_proto::Token;
    use runnel_proto::wire::{Group, Topic};

    use super::*;
    use crate::state::State;

    #[test]
    fn a_stats_that_has_changed_counts_as_unsaved_once_and_whole() {
        let topic = Topic { groups: vec![Group { id: 1, name: "g".into() }], ..Topic::default() };
        let mut eras = Eras::new(topic.clone(), 0);
        for second in 10..50 {
            let mut record = Record::default();
            record.settle(&eras, 0, |_| true);
            record.lease(GroupId(1), Token(1), 1_000 * second, 0).unwrap();
            eras.stats.replace(None, record.stats_entry(&topic), 0);
        }
        let mut state = State::new(SpaceId(1), Summary { topics: vec![eras], ..Summary::default() }, 0);
        let mut unsaved_at = |second: u64| {
            let header = EntryHeader { index: state.summary.index + 1, ..EntryHeader::default() };
            state.append(header, Address(0), (1_000 * second).to_le_bytes().to_vec().into());
            state.apply_next(header.index, &mut Counters::default()).unwrap();
            state.unsaved_bytes()
        };
        let [before_any_lapse, after_one, after_more] = [5, 15, 20].map(&mut unsaved_at);
        assert_eq!((before_any_lapse, after_more), (0, after_one));
        assert!(after_one > state.take_changes().summary.topics[0].stats.encoded_len() as u64);
        assert_eq!(state.unsaved_bytes(), 0);
    }
}
