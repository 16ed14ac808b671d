//! What `inspect` and `list` say of a channel.

use bytes::Bytes;
use runnel_model::channel::{Key, Record};
use runnel_model::ids::ConnectionId;
use runnel_proto::name::LEASE_HOLDER;
use runnel_proto::wire::{ChannelInfo, GroupInfo};

use super::holders::Holders;
use crate::leader::admission::rights::may_consume;
use crate::leader::context::LeaderContext;
use crate::state::SlotId;

/// Nothing if the topic has been deleted.
pub fn describe_channel(
    to: ConnectionId,
    key: Key,
    record: &Record,
    slot: Option<SlotId>,
    holders: Holders,
    cx: &LeaderContext,
) -> Option<ChannelInfo> {
    let (topic, connection) = (cx.state.summary.eras(key.topic)?.topic(), cx.local.clients.all.get(&to));
    if let Some(grants) = connection.and_then(|it| it.grants.as_deref()) {
        grants.check_output(topic.name.as_bytes(), key.name, || topic.holds_turns).ok()?;
    }
    let position = |seq| record.exists().then(|| record.position(seq));
    let groups = topic.groups.iter().zip(&record.cursors).map(|(group, cursor)| {
        let connection = holders.connection_of(slot, cursor, cx);
        let holder = connection.and_then(|connection| cx.local.clients.all.get(&connection));
        let reason = Some(record.failure_reason(cursor))
            .filter(|reason| !reason.is_empty() && may_consume(to, key, &group.name, cx));
        GroupInfo {
            name: group.name.clone(),
            committed: position(cursor.committed),
            unread: record.last - cursor.committed,
            holder: holder
                .map(|connection| connection.name.clone())
                .or_else(|| cursor.is_leased().then(|| LEASE_HOLDER.into())),
            paused: Some(cursor.paused()),
            failure_reason: reason.unwrap_or_default().into(),
        }
    });
    Some(ChannelInfo {
        name: Bytes::copy_from_slice(key.name),
        exists: record.exists(),
        first: position(record.first()).filter(|first| first.seq <= record.last),
        last: position(record.last),
        last_cold: record.cold_extents().last().map(|extent| record.position(extent.last())),
        history_bytes: record.cold_extents().next().map_or(0, |_| record.history_bytes()),
        active_at: record.date_of_activity(),
        unread_bytes: record.backlog.bytes(),
        unread_since: record.backlog.since().unwrap_or(0),
        form: record.form().cloned().map(Box::new),
        groups: groups.collect(),
        suspended_without_groups_until: record.suspended_without_groups_until,
        generation: cx.state.summary.generation_shown(record.life),
        time: 0,
        doubt: 0,
        lead: 0,
        doubts: Vec::new(),
        powered_on_at: 0,
        shard: cx.shard.0,
        leader: cx.view.node.0,
        nodes: cx.view.cluster.shard(cx.shard).map(|shard| shard.nodes.clone()).unwrap_or_default(),
    })
}
