//! Whether a shard takes more messages, and which calls count against their subject's quotas and share of the disks.
//! The node's [`Ledger`](crate::context::Ledger) counts.

use prost::Message;
use runnel_model::channel::{Key, Producer};
use runnel_model::command::{Action, Change};
use runnel_model::config::STALL;
use runnel_model::ids::{ConnectionId, ReplicaId, SubjectId, TopicId};
use runnel_model::message::{Stored, size_with_name};
use runnel_model::storage::{INDEX_ENTRY_BYTES, unread_key_bytes};
use runnel_proto::wire::{Call, Payer, Topic, call};
use runnel_proto::{Code, Error, limits, wire};

use super::deletes::is_for_removal;
use crate::context::{Bulk, Clients, Spend, Stock, Terms};
use crate::leader::context::LeaderContext;

/// About what a message takes in the log and the index, beside its content and its channel's name.
const MESSAGE_BYTES: u64 = 40;
/// About what the index takes to say where a message lies.
pub const LOCATION_BYTES: u64 = 16;
/// About what a record remembers of one producer.
const PRODUCER_BYTES: u64 = 32;
/// About what a call takes to upload, beside its messages and its channel's name.
const UPLOAD_BYTES: u64 = 128;
/// What one session may have on its way through a shard's log while the links are congested.
const CONGESTED_BYTES: usize = 32 << 10;
/// The same for a session that has only one call on its way.
const CONGESTED_BYTES_ALONE: usize = 128 << 10;
/// Room for the two largest records of two trims.
const MAX_TRIM_HEADROOM: u64 = 4 << 20;

/// How a call that has been let into the log is to be applied.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Leave {
    pub stores_nothing_new: bool,
    /// The subject that it counts against, if that is not its session's.
    pub on_behalf_of: Option<SubjectId>,
    /// The call has not been charged, and is refused with this code if it would store anything new.
    pub unpaid: Option<Code>,
}

/// The subject that a call counts against. Callers without a token have none, and nor have the cluster's operators.
#[inline]
fn payer(clients: &Clients, from: ConnectionId, call: &Call) -> Option<(Payer, Leave)> {
    let connection = clients.all.get(&from)?;
    let Some(grants) = &connection.grants else {
        let payer = Payer::decode(&call.on_behalf_of[..]).ok().filter(|payer| payer.subject != 0)?;
        let leave = Leave { on_behalf_of: Some(SubjectId(payer.subject)), ..Leave::default() };
        return Some((payer, leave));
    };
    let payer = Payer { subject: connection.subject.0, quota: Some(grants.quota), ..Payer::default() };
    (!grants.is_unlimited()).then_some((payer, Leave::default()))
}

/// The subject of a connection's token or, if it has none, the one on whose behalf it makes a call.
#[inline]
pub fn subject_of(own: SubjectId, call: &Call) -> SubjectId {
    if own != SubjectId::NO_TOKEN || call.on_behalf_of.is_empty() {
        return own;
    }
    Payer::decode(&call.on_behalf_of[..]).map_or(own, |payer| SubjectId(payer.subject))
}

/// Whether a quota, a pace or a share of the disks could charge or refuse a call.
pub fn is_metered(from: ConnectionId, call: &Call, cx: &LeaderContext) -> bool {
    may_be_metered(call, cx) && payer(&cx.local.clients, from, call).is_some()
}

/// Whether a call counts against a quota of messages or bytes a second.
#[inline]
pub fn has_rate(from: ConnectionId, call: &Call, cx: &LeaderContext) -> bool {
    let is_rate = |quota: wire::Quota| quota.messages_per_second != 0 || quota.bytes_per_second != 0;
    may_be_metered(call, cx)
        && payer(&cx.local.clients, from, call).is_some_and(|(payer, _)| {
            let of_topic = cx.topic_named(&call.topic).map(Topic::quota);
            !payer.skips_rates && payer.quota.into_iter().chain(of_topic).any(is_rate)
        })
}

#[inline]
fn may_be_metered(call: &Call, cx: &LeaderContext) -> bool {
    // On full disks, the log itself refuses all that would store something new.
    (cx.view.config.needs_tokens || !call.on_behalf_of.is_empty()) && !cx.rate_limit.is_disk_full()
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

/// Whether a send of so many bytes must leave congested links to others. Its session has `unapplied` calls on their way.
#[inline]
pub fn is_too_heavy(bytes: usize, unapplied: usize, cx: &LeaderContext) -> bool {
    let allowed = if unapplied == 0 { CONGESTED_BYTES_ALONE } else { CONGESTED_BYTES };
    cx.view.peers.has_congestion && bytes * (unapplied + 1) > allowed && needs_congested_link(cx)
}

/// Whether a follower's link is congested, and the shard has no majority without narrow ones. So one follower that is slow or catching
/// up slows nobody. If all links are narrow, the worst sets the pace, since its queue would otherwise grow by every difference.
#[cold]
fn needs_congested_link(cx: &LeaderContext) -> bool {
    let voters = &cx.state.summary.voters;
    let peers = voters.iter().filter_map(|&id| cx.view.peers.all.get(&ReplicaId(id).node()));
    let heard = || peers.clone().filter(|peer| peer.heard_within(cx.now, STALL));
    let wide = heard().filter(|peer| !peer.queue.is_narrow(cx.now)).count();
    heard().any(|peer| peer.queue.is_congested(cx.now)) && 2 * (1 + wide) <= voters.len()
}

/// Call before an append is encoded, so that a refusal costs little.
pub fn pace_append(
    from: ConnectionId,
    call: &Call,
    append: &wire::Append,
    cx: &mut LeaderContext,
) -> Result<(), Error> {
    let Some((payer, _)) = payer(&cx.local.clients, from, call) else { return Ok(()) };
    let cost = bulk_of(&call.channel, append).excess_cost();
    if cost.is_zero() || payer.skips_rates {
        return Ok(());
    }
    let result = cx.quotas.subjects.ledger.lock().appends.admit(SubjectId(payer.subject), cost, cx.now);
    result.inspect_err(|error| warn(from, &payer, error, cx))
}

/// Call for an append that is about to be logged, and will store no message. A quota of rates leaves room for many of those, since a
/// repeat, a heartbeat or a close must pass at the quota, but not for so many that they could fill the shard's log.
pub fn pace_empty_append(
    from: ConnectionId,
    call: &Call,
    append: &wire::Append,
    cx: &mut LeaderContext,
) -> Result<(), Error> {
    let Some((payer, _)) = payer(&cx.local.clients, from, call).filter(|(it, _)| !it.skips_rates) else {
        return Ok(());
    };
    let (of_token, of_topic) =
        (payer.quota.unwrap_or_default(), cx.topic_named(&call.topic).map(Topic::quota).unwrap_or_default());
    let rate = |of: fn(wire::Quota) -> u64| if of(of_token) == 0 { of(of_topic) } else { of(of_token) };
    let quota = wire::Quota {
        messages_per_second: rate(|it| it.messages_per_second),
        bytes_per_second: rate(|it| it.bytes_per_second),
        ..wire::Quota::default()
    };
    if quota == wire::Quota::default() {
        return Ok(());
    }
    let bytes = UPLOAD_BYTES + (call.channel.len() + append.encoded_len()) as u64;
    let result = cx.quotas.subjects.ledger.lock().empty_appends.admit_empty(
        SubjectId(payer.subject),
        bytes,
        quota,
        cx.now,
    );
    result.inspect_err(|error| warn(from, &payer, error, cx))
}

/// Counts a call that is about to be logged against its subject's quotas and share of the disks. Beyond that share,
/// messages are refused here. Whether any other call would make a record is known only when it is applied.
#[inline]
pub fn take_share(
    from: ConnectionId,
    call: &Call,
    action: Action,
    cx: &mut LeaderContext,
) -> Result<Leave, Error> {
    if !may_be_metered(call, cx) {
        return Ok(Leave::default());
    }
    let Some(topic) = cx.topic_named(&call.topic) else { return Ok(Leave::default()) };
    let Some((stock, spend)) = spend_of(call, action, topic, cx) else { return Ok(Leave::default()) };
    let Some((payer, leave)) = payer(&cx.local.clients, from, call) else { return Ok(Leave::default()) };
    let is_removal = is_for_removal(from, call, cx);
    let terms = Terms {
        subject: SubjectId(payer.subject),
        topic: TopicId(topic.id),
        of_token: with_trim_headroom(payer.quota.unwrap_or_default(), call, topic, is_removal),
        of_topic: match with_trim_headroom(topic.quota(), call, topic, is_removal) {
            quota if is_removal && quota.stored_bytes != 0 && closes_what_it_removes(call) => {
                wire::Quota { stored_bytes: u64::MAX, ..quota }
            }
            quota => quota,
        },
        share: cx.voters.subject_share.saturating_add(if is_removal { MAX_TRIM_HEADROOM } else { 0 }),
    };
    let spend = if payer.skips_rates { Spend { messages: 0, bytes: 0, ..spend } } else { spend };
    let admitted = match is_removal {
        true => cx.quotas.subjects.admit_removal(&terms, stock, spend, cx.now),
        false => cx.quotas.subjects.admit(&terms, stock, spend, cx.now),
    };
    let Err(error) = admitted else { return Ok(leave) };
    warn(from, &payer, &error, cx);
    let is_for_share = error.code() == Code::DiskFull;
    // The record may well be there, though it is not in memory.
    if !is_for_share
        && (stock == Stock::Records || stock == Stock::Notes && matches!(action, Action::Append(_)))
    {
        return Ok(Leave { unpaid: Some(error.code()), ..leave });
    }
    if stock == Stock::Notes || stock == Stock::Records && is_for_share {
        return Ok(Leave { stores_nothing_new: true, ..leave });
    }
    cx.local.counters.shed += u64::from(is_for_share);
    Err(error)
}

/// A channel is closed only once, and none is created so. Such an append therefore needs no bound on what is stored.
fn closes_what_it_removes(call: &Call) -> bool {
    let Some(call::Kind::Append(append)) = &call.kind else { return false };
    append.removes == call.channel
        && append.mode() == wire::append::Mode::Existing
        && append.form.as_ref().is_some_and(|form| form.closed)
}

/// Turns free room only by appending a record, so a subject that has reached its quota needs some more for that.
/// What a removal must write first gets as much again, so that trims cannot use up a deletion's room.
#[inline]
fn with_trim_headroom(quota: wire::Quota, call: &Call, topic: &Topic, is_removal: bool) -> wire::Quota {
    let Some(call::Kind::Append(append)) = &call.kind else { return quota };
    let is_trim = topic.holds_turns && append.effects.is_some_and(|effects| effects.trim_through.is_some());
    let headroom =
        quota.stored_bytes.min(MAX_TRIM_HEADROOM) * if is_removal { 2 } else { u64::from(is_trim) };
    wire::Quota { stored_bytes: quota.stored_bytes.saturating_add(headroom), ..quota }
}

#[cold]
fn warn(from: ConnectionId, payer: &Payer, error: &Error, cx: &LeaderContext) {
    let Some(stored_bytes) =
        cx.quotas.subjects.ledger.lock().take_warning(SubjectId(payer.subject), error.code(), cx.now)
    else {
        return;
    };
    let grants = cx.local.clients.all.get(&from).and_then(|connection| connection.grants.as_ref());
    let subject = grants.map_or(&payer.name, |grants| &grants.subject);
    match error.code() {
        Code::DiskFull => tracing::warn!(
            subject,
            stored_bytes,
            share_bytes = cx.voters.subject_share,
            "the disks are getting short, and a subject that has stored its share is refused; make room"
        ),
        Code::LimitReached => {
            tracing::warn!(subject, "a subject appends tiny messages faster than it may, and is refused")
        }
        _ => tracing::info!(subject, "{}", error.message),
    }
}

/// About what a record takes in the index, with its unread keys.
pub fn new_record_bytes(name: &[u8], topic: &Topic) -> u64 {
    INDEX_ENTRY_BYTES + unread_key_bytes(name, 1 + topic.groups.len())
}

/// Whether an append only shows that its writer lives. A writer that waits out a quota would be abandoned without it.
fn is_heartbeat(call: &Call, append: &wire::Append, topic: &Topic, cx: &LeaderContext) -> bool {
    if !append.messages.is_empty() || !append.order.is_empty() || append.effects.is_some() {
        return false;
    }
    let (table, producer) = (&cx.state.table, Producer::of(append));
    if producer.is_none() && append.mode() == wire::append::Mode::Existing {
        return true;
    }
    let slot = table.peek(Key { topic: TopicId(topic.id), name: &call.channel });
    slot.filter(|&slot| table.is_loaded(slot) && table.has_record(slot)).is_some_and(|slot| {
        let record = cx.state.record(slot);
        record.exists() && producer.is_none_or(|producer| record.has_producer(producer))
    })
}

/// What a call uses, unless it only changes some numbers in a record that is there.
#[inline]
fn spend_of(call: &Call, action: Action, topic: &Topic, cx: &LeaderContext) -> Option<(Stock, Spend)> {
    let for_record = || {
        let table = &cx.state.table;
        let slot = table.peek(Key { topic: TopicId(topic.id), name: &call.channel });
        let is_stored = slot.is_some_and(|slot| table.is_loaded(slot) && table.has_record(slot));
        // A send is spared the decoding. If its record had only a hold, the message is still counted.
        let exists = match action {
            Action::Send(_) => is_stored,
            _ => is_stored && cx.state.record(slot?).exists(),
        };
        (!exists).then(|| new_record_bytes(&call.channel, topic))
    };
    let only_stored = |stock, stored_bytes| Some((stock, Spend { stored_bytes, ..Spend::default() }));
    match (action, call.kind.as_ref()?) {
        (Action::Send(message), call::Kind::Send(send)) => {
            let bytes = limits::message_bytes(&send.body, &send.headers) as u64;
            let is_nameless = Stored::decode(message).is_ok_and(|it| it.key().is_none());
            let size =
                if is_nameless { size_with_name(message.len(), call.channel.len()) } else { message.len() };
            let stored_bytes = size as u64 + LOCATION_BYTES + for_record().unwrap_or(0);
            Some((Stock::Messages, Spend { messages: 1, bytes, stored_bytes }))
        }
        (Action::Append(_), call::Kind::Append(append)) if is_heartbeat(call, append, topic, cx) => None,
        (Action::Append(_), call::Kind::Append(append)) => {
            let content_type = append.form.as_ref().map_or(0, |form| form.content_type.len());
            let for_producer = if append.producer.is_some() { PRODUCER_BYTES } else { 0 };
            let for_record = for_record().map_or(0, |bytes| bytes + content_type as u64) + for_producer;
            let stored_bytes =
                for_record + append.order.len() as u64 + bulk_of(&call.channel, append).stored_bytes;
            if append.messages.is_empty() && append.form.as_ref().is_some_and(|form| form.closed) {
                return only_stored(
                    if append.order.is_empty() { Stock::Records } else { Stock::Notes },
                    stored_bytes,
                );
            }
            let (messages, bytes) = (
                append.messages.len().max(1) as u64,
                append
                    .messages
                    .iter()
                    .map(|send| limits::message_bytes(&send.body, &send.headers) as u64)
                    .sum(),
            );
            Some((Stock::Messages, Spend { messages, bytes, stored_bytes }))
        }
        (Action::Change(.., Change::Fail { reason, .. }), _) if !reason.is_empty() => {
            only_stored(Stock::Notes, reason.len() as u64)
        }
        (Action::Change(.., token, change), _) if change.can_create_record(token) => {
            only_stored(Stock::Records, for_record()?)
        }
        _ => None,
    }
}
