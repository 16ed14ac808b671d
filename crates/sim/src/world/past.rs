//! What a node has synced and confirmed, and so how far its disk can't go back without that being known.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_model::storage::Mark;
use runnel_proto::ShardId;

use crate::agenda::Moment;

/// A rollback may go unseen if it is confined to this long before the last write that was confirmed.
/// It is the broker's 900 ms on a clock that runs a tenth slow.
const UNSEEN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Past {
    /// That of the last batch that was synced.
    pub mark: Mark,
    /// By shard and index: when an entry was first synced and in which batch, until it is confirmed.
    entries: BTreeMap<(ShardId, u64), Option<(Moment, Mark)>>,
    /// When something was confirmed, with the highest mark that had been by then.
    confirmations: Vec<(Moment, Mark)>,
    /// When the latest write that has been confirmed was synced.
    latest: Moment,
}

impl Past {
    pub fn synced(&mut self, mark: Mark, entries: impl Iterator<Item = (ShardId, u64)>, now: Moment) {
        self.mark = mark;
        entries.for_each(|entry| _ = self.entries.entry(entry).or_insert(Some((now, mark))));
    }

    /// The disk has been replaced.
    pub fn forget_entries(&mut self) {
        self.entries.clear();
    }

    pub fn confirms(&mut self, shard: ShardId, index: u64, now: Moment) {
        if let Some((synced_at, mark)) = self.entries.get_mut(&(shard, index)).and_then(Option::take) {
            self.latest = self.latest.max(synced_at);
            self.confirmations.push((now, self.confirmations.last().map_or(mark, |last| last.1.max(mark))));
        }
    }

    /// The highest mark that was confirmed so long ago that witnesses must have recorded it.
    pub fn long_confirmed(&self) -> Mark {
        let count = self.confirmations.partition_point(|(at, _)| *at + UNSEEN < self.latest);
        self.confirmations[..count].last().map(|(_, mark)| *mark).unwrap_or_default()
    }
}
