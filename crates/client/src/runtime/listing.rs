//! Listing a topic's channels, a page at a time, so that no shard is held up for long.

use bytes::Bytes;
use runnel_proto::ShardId;
use runnel_proto::wire::ChannelInfo;

use super::clock::Patience;
use super::handle::Handle;
use super::pending::{CLUSTER, Finish, Pending};
use crate::protocol::{Operation, Outcome, Reply, keep_invalid};

const PAGE: Finish<(Vec<ChannelInfo>, Bytes)> =
    Finish::Reply(
        |reply| if let Reply::Listing { channels, next } = reply { Some((channels, next)) } else { None },
    );

/// A walk over a topic's channels: shard by shard, and by name within each. It is not a snapshot, so a
/// channel that is born or goes meanwhile may or may not be seen.
#[derive(Debug)]
pub struct Listing {
    handle: Handle,
    patience: Patience,
    topic: Bytes,
    prefix: Bytes,
    unread_by: Option<Bytes>,
    /// The shards still to list, the next one last. `None` before the first page.
    shards: Option<Vec<ShardId>>,
    after: Bytes,
}

impl Listing {
    pub(super) fn new(handle: Handle, patience: Patience, topic: &str, prefix: &str) -> Listing {
        let (topic, prefix) = (keep_invalid(topic.to_owned().into()), prefix.to_owned().into());
        Listing { handle, patience, topic, prefix, unread_by: None, shards: None, after: Bytes::new() }
    }

    /// Only the channels in which a group has something unread. The others then cost the broker nothing.
    #[must_use]
    pub fn unread_by(self, group: &str) -> Listing {
        Listing { unread_by: Some(keep_invalid(group.to_owned().into())), ..self }
    }

    /// Only one shard's channels.
    #[must_use]
    pub fn in_shard(self, shard: ShardId) -> Listing {
        Listing { shards: Some(vec![shard]), ..self }
    }

    /// One call for one shard's page of the names above `after`, for a walk with a pace or an order of its own. With
    /// the channels comes the next page's `after`, which is empty at the shard's end.
    pub fn page(&self, shard: ShardId, after: Bytes) -> Pending<(Vec<ChannelInfo>, Bytes)> {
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
        if self.shards.is_none() {
            let cluster = Pending::call(&self.handle, self.patience, CLUSTER, Operation::Ready).await?;
            let shards = cluster.shards.iter().rev().map(|shard| ShardId(shard.id));
            self.shards = Some(shards.filter(|&shard| shard != ShardId::CONTROL).collect());
        }
        while let Some(&shard) = self.shards.as_ref().and_then(|shards| shards.last()) {
            let (channels, next) = self.page(shard, self.after.clone()).await?;
            if next.is_empty() {
                self.shards.as_mut().and_then(Vec::pop);
            }
            self.after = next;
            if !channels.is_empty() {
                return Ok(Some(channels));
            }
        }
        Ok(None)
    }
}
