//! The broker's part in removing a conversation whose topic has a feed. `crates/turns/src/feed/deletion.rs` has the steps.

use runnel_model::channel::Key;
use runnel_model::ids::{ConnectionId, TopicId};
use runnel_proto::grants::{Action, Scope};
use runnel_proto::limits::{MAX_REMOVAL_BYTES, message_bytes};
use runnel_proto::name::{DEFAULT, MAX_CONVERSATION_BYTES, TURNS_INDEX, or_default};
use runnel_proto::wire::{Call, Cluster, Delete, call};
use runnel_proto::{Code, Error};

use crate::leader::context::LeaderContext;

/// Whether a call is an append that a trim or a deletion must make first, by a caller who may remove that conversation.
#[inline]
pub fn is_for_removal(from: ConnectionId, call: &Call, cx: &LeaderContext) -> bool {
    let Some(call::Kind::Append(append)) = &call.kind else { return false };
    if append.removes.is_empty() {
        return false;
    }
    let own = or_default(&call.topic);
    let bytes: usize = append.messages.iter().map(|it| message_bytes(&it.body, &it.headers) + 1).sum();
    let may_remove = |topic: &[u8]| {
        let scope = Scope::Channel(topic, &append.removes);
        let connection = cx.local.clients.all.get(&from);
        cx.view.cluster.topic(topic).is_some_and(|topic| topic.holds_turns)
            && connection
                .is_some_and(|it| it.grants.as_deref().is_none_or(|it| it.allows(Action::Admin, scope)))
    };
    let topic = match cx.view.cluster.topic(own).filter(|topic| topic.holds_turns) {
        Some(topic) if cx.view.cluster.is_named_for_outputs(&topic.name) => own.strip_suffix(b".output"),
        Some(_) => Some(own),
        None => own.strip_suffix(b".feed"),
    };
    bytes <= MAX_REMOVAL_BYTES && topic.is_some_and(may_remove)
}

/// Whether a call deletes a conversation that a deletion has closed, and is by somebody who may answer its turns.
/// Only `admin` can close a conversation, so this finishes what an administrator has begun.
pub fn finishes_deletion(from: ConnectionId, call: &Call, cx: &LeaderContext) -> bool {
    let Some(call::Kind::Delete(Delete { expected_last: Some(last), .. })) = &call.kind else { return false };
    let (cluster, table, scope) =
        (&cx.view.cluster, &cx.state.table, Scope::Channel(&call.topic, &call.channel));
    let topic =
        cluster.topic(&call.topic).filter(|it| it.holds_turns && !cluster.is_named_for_outputs(&it.name));
    let slot = topic.and_then(|topic| table.peek(Key { topic: TopicId(topic.id), name: &call.channel }));
    let record = slot.filter(|&it| table.is_loaded(it) && table.has_record(it)).map(|it| cx.state.record(it));
    let grants = cx.local.clients.all.get(&from).and_then(|it| it.grants.as_deref());
    record.is_some_and(|it| it.exists() && it.is_closed() && it.position(it.last) == *last)
        && grants.is_some_and(|it| {
            it.allows(Action::Send, scope) && it.check_consume(DEFAULT.as_bytes(), scope).is_ok()
        })
}

/// A broker cannot write a feed's events. Whoever has written them says in `expected_last` how far they go.
pub fn check_delete(cluster: &Cluster, call: &Call, delete: &Delete) -> Result<(), Error> {
    let is_conversation = str::from_utf8(&call.channel)
        .is_ok_and(|name| name.len() <= MAX_CONVERSATION_BYTES && !name.ends_with(TURNS_INDEX));
    let topic = cluster.topic(&call.topic).filter(|topic| topic.holds_turns && is_conversation);
    match topic.and_then(|topic| cluster.feed_of(&topic.name)) {
        Some(feed) if delete.expected_last.is_none() => {
            let why = format!(
                "a plain delete would write no event to {}; use `turns.delete` or `runnel channel delete`",
                feed.name
            );
            Err(Error::new(Code::BadRequest, why))
        }
        _ => Ok(()),
    }
}
