//! Listing a topic's channels, a page at a time, so that no shard is held up for long.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use runnel_proto::ShardId;
use runnel_proto::wire::{self, ChannelInfo};

use super::clock::Patience;
use super::handle::Handle;
use super::pending::{CLUSTER, Finish, Pending};
use crate::protocol::{Operation, Outcome, Reply, keep_invalid};

const PAGE: Finish<wire::Listing> = Finish::Reply(|reply| match reply {
    Reply::Listing { channels, next, children } => Some(wire::Listing { channels, next, children }),
    _ => None,
});

/// A walk over a topic's channels: shard by shard, and by name within each. It is not a snapshot, so a
/// channel that is born or goes meanwhile may or may not be seen.
#[derive(Debug)]
pub struct Listing {
    handle: Handle,
    patience: Patience,
    topic: Bytes,
    prefix: Bytes,
    unread_by: Option<Bytes>,
    only: Option<ShardId>,
    /// The shards that there were at the first page, and those that have been split off since.
    known: BTreeSet<ShardId>,
    /// The shards still to list, each with the name after which it goes on.
    remaining: VecDeque<(ShardId, Bytes)>,
}

impl Listing {
    pub(super) fn new(handle: Handle, patience: Patience, topic: &str, prefix: &str) -> Listing {
        let (topic, prefix) = (keep_invalid(topic.to_owned().into()), prefix.to_owned().into());
        Listing {
            handle,
            patience,
            topic,
            prefix,
            unread_by: None,
            only: None,
            known: BTreeSet::new(),
            remaining: VecDeque::new(),
        }
    }

    /// Only the channels in which a group has something unread. The others then cost the broker nothing.
    #[must_use]
    pub fn unread_by(self, group: &str) -> Listing {
        Listing { unread_by: Some(keep_invalid(group.to_owned().into())), ..self }
    }

    /// Only one shard's channels.
    #[must_use]
    pub fn in_shard(self, shard: ShardId) -> Listing {
        Listing { only: Some(shard), ..self }
    }

    /// One call for one shard's page of the names above `after`, for a walk with a pace or an order of its own. With
    /// the channels comes the next page's `after`, which is empty at the shard's end.
    pub fn page(&self, shard: ShardId, after: Bytes) -> Pending<wire::Listing> {
        let (topic, prefix, unread_by) = (self.topic.clone(), self.prefix.clone(), self.unread_by.clone());
        Pending::call(
            &self.handle,
            self.patience,
            PAGE,
            Operation::List { shard, topic, prefix, after, unread_by },
        )
    }

    /// The next page that has any channels, or `None` at the end. After a failure, calling it again goes
    /// on from the same place.
    pub async fn next_page(&mut self) -> Outcome<Option<Vec<ChannelInfo>>> {
        if self.known.is_empty() {
            let cluster = Pending::call(&self.handle, self.patience, CLUSTER, Operation::Ready).await?;
            self.known = cluster.owners().collect();
            let shards = self.only.map_or_else(|| self.known.clone(), |only| [only].into());
            self.remaining = shards.into_iter().map(|shard| (shard, Bytes::new())).collect();
        }
        while let Some((shard, after)) = self.remaining.front().cloned() {
            let wire::Listing { channels, next, children } = self.page(shard, after.clone()).await?;
            self.remaining.pop_front();
            if !next.is_empty() {
                self.remaining.push_front((shard, next));
            }
            let split_off = children.into_iter().map(ShardId).filter(|&child| self.known.insert(child));
            self.remaining.extend(split_off.map(|child| (child, after.clone())));
            if !channels.is_empty() {
                return Ok(Some(channels));
            }
        }
        Ok(None)
    }
}
