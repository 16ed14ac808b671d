//! Whether a shard takes more messages, and which calls count against their subject's share of the disks.
//! [`crate::context::Writers`] counts.

use runnel_model::channel::Key;
use runnel_model::command::{Action, Change};
use runnel_model::ids::{ConnectionId, TopicId};
use runnel_model::storage::{INDEX_ENTRY_BYTES, unread_key_bytes};
use runnel_proto::grants::{Action as Right, Scope};
use runnel_proto::wire::{Call, call};
use runnel_proto::{Code, Error, limits, wire};

use super::context::LeaderContext;
use crate::context::{Bulk, Clients, Stock};

/// About what a message takes in the log and the index, beside its content and its channel's name.
const MESSAGE_BYTES: u64 = 40;
/// About what a record remembers of one producer.
const PRODUCER_BYTES: u64 = 32;
/// About what a call takes to upload, beside its messages and its channel's name.
const UPLOAD_BYTES: u64 = 128;

/// What a call that has been let into the log may do.
pub enum Leave {
    ToStore,
    ToStoreNothingNew,
}

/// The subject that a call counts for. Callers without a token have none, and nor have the cluster's operators.
#[inline]
fn subject<'a>(clients: &'a Clients, from: ConnectionId, call: &'a Call) -> Option<&'a str> {
    match clients.all.get(&from)?.grants.as_deref() {
        Some(grants) => (!grants.allows(Right::Admin, Scope::Cluster)).then_some(&grants.subject),
        None => {
            let is_valid = |name: &&str| (1..=limits::MAX_NAME_BYTES).contains(&name.len());
            str::from_utf8(&call.on_behalf_of).ok().filter(is_valid)
        }
    }
}

fn bulk_of(name: &[u8], append: &wire::Append) -> Bulk {
    let content = append.messages.iter().map(|send| limits::message_bytes(&send.body, &send.headers) as u64);
    let (content, count) = (content.sum::<u64>(), append.messages.len() as u64);
    let headers: u64 = append.messages.iter().map(|send| send.headers.len() as u64).sum();
    let (content, name) = (content + count + 2 * headers, name.len() as u64);
    Bulk {
        messages: count,
        uploaded_bytes: content + name + UPLOAD_BYTES,
        stored_bytes: content + count * (name + MESSAGE_BYTES),
    }
}

/// Whether the shard takes more messages now.
#[inline]
pub fn check_intake(cx: &mut LeaderContext) -> Result<(), Error> {
    if cx.rate_limit.is_disk_full() {
        return cx.shed(Code::DiskFull);
    }
    if cx.proposals.is_overloaded(cx.state, cx.view) {
        cx.term.evidence.send_shed(cx.now);
        return cx.shed(Code::Overloaded);
    }
    Ok(())
}

/// Call before an append is encoded, so that a refusal costs little.
pub fn pace_append(
    from: ConnectionId,
    call: &Call,
    append: &wire::Append,
    cx: &mut LeaderContext,
) -> Result<(), Error> {
    let Some(subject) = subject(&cx.local.clients, from, call) else { return Ok(()) };
    cx.quotas.writers.pace(subject, bulk_of(&call.channel, append), cx.now)
}

/// Counts a call that is about to be logged against its subject's share of the disks. Beyond that share, messages
/// are refused here. Whether any other call would make a record is known only when it is applied.
#[inline]
pub fn take_share(
    from: ConnectionId,
    call: &Call,
    action: Action,
    cx: &mut LeaderContext,
) -> Result<Leave, Error> {
    // On full disks, the log itself refuses all that would store something new.
    if !cx.view.config.needs_tokens || cx.rate_limit.is_disk_full() {
        return Ok(Leave::ToStore);
    }
    let Some((stock, bytes)) = growth(call, action, cx) else { return Ok(Leave::ToStore) };
    let Some(subject) = subject(&cx.local.clients, from, call) else { return Ok(Leave::ToStore) };
    match (cx.quotas.writers.admit(subject, (stock, bytes), cx.voters.subject_share, cx.now), stock) {
        (Ok(()), _) => Ok(Leave::ToStore),
        (Err(_), Stock::Records) => Ok(Leave::ToStoreNothingNew),
        (Err(error), Stock::Messages) => {
            cx.local.counters.shed += 1;
            Err(error)
        }
    }
}

/// The most that a call can add to the disks, unless it only changes some numbers in a record that is there.
#[inline]
fn growth(call: &Call, action: Action, cx: &LeaderContext) -> Option<(Stock, u64)> {
    let for_record = || {
        let topic = cx.topic_named(&call.topic)?;
        let table = &cx.state.table;
        let slot = table.peek(Key { topic: TopicId(topic.id), name: &call.channel });
        let is_stored = slot.is_some_and(|slot| table.is_loaded(slot) && table.has_record(slot));
        // A send is spared the decoding. If its record had only a hold, the message is still counted.
        let exists = match action {
            Action::Send(_) => is_stored,
            _ => is_stored && cx.state.record(slot?).exists(),
        };
        (!exists).then(|| INDEX_ENTRY_BYTES + unread_key_bytes(&call.channel, 1 + topic.groups.len()))
    };
    match (action, call.kind.as_ref()?) {
        (Action::Send(message), _) => {
            Some((Stock::Messages, message.len() as u64 + INDEX_ENTRY_BYTES + for_record().unwrap_or(0)))
        }
        (Action::Append(_), call::Kind::Append(append)) => {
            let content_type = append.form.as_ref().map_or(0, |form| form.content_type.len());
            let for_producer = if append.producer.is_some() { PRODUCER_BYTES } else { 0 };
            let for_record = for_record().map_or(0, |bytes| bytes + content_type as u64) + for_producer;
            let bytes = for_record + append.order.len() as u64 + bulk_of(&call.channel, append).stored_bytes;
            let is_close = append.messages.is_empty() && append.form.as_ref().is_some_and(|form| form.closed);
            let stock = if is_close { Stock::Records } else { Stock::Messages };
            (bytes != 0).then_some((stock, bytes))
        }
        (Action::Change(.., Change::Fail { reason, .. }), _) if !reason.is_empty() => {
            Some((Stock::Records, reason.len() as u64))
        }
        (Action::Change(.., token, change), _) if change.can_create_record(token) => {
            Some((Stock::Records, for_record()?))
        }
        _ => None,
    }
}
