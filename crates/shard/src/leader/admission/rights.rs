//! What a connection may ask of a shard: which calls, by its access token, and how many.
//!
//! A refusal says that a call has had no effect, so a retry of one that is in the log is never refused here.
//! It learns its own outcome, whatever its token has become since, and nothing more.

use runnel_model::channel::Key;
use runnel_model::ids::ConnectionId;
use runnel_proto::grants::{Action, Grants, Scope};
use runnel_proto::name::{DEFAULT, TURNS_INDEX, or_default};
use runnel_proto::wire::{Call, Cluster, Effects, admin, call, effects};
use runnel_proto::{Code, Error};

use crate::context::{Pin, Pinner, WAITING_CALL_BYTES};
use crate::leader::context::lacks_memory;
use crate::leader::context::{LeaderContext, too_many_calls};

/// When nodes fail, one may lead all of a client's shards. It takes over this many times a connection's holds.
const FAILOVER_SLACK: usize = 4;

fn check(grants: &Grants, cluster: &Cluster, call: &Call, kind: &call::Kind) -> Result<(), Error> {
    use call::Kind::*;
    let channel = Scope::Channel(&call.topic, &call.channel);
    grants.check_output(&call.topic, &call.channel, || {
        cluster.topic(&call.topic).is_some_and(|it| it.holds_turns)
    })?;
    let (action, scope) = match kind {
        Send(_) => (Action::Send, channel),
        Append(append) => {
            append.effects.iter().try_for_each(|effects| check_effects(grants, cluster, call, effects))?;
            (Action::Send, channel)
        }
        Suspend(_) | Resume(_) if call.token == 0 => (Action::Admin, channel),
        Delete(_) | Skip(_) => (Action::Admin, channel),
        Read(_) | Inspect(_) => (Action::Read, channel),
        // With a fencing token, a follow renews a lease and takes its deliveries.
        Follow(_) if call.token == 0 => (Action::Read, channel),
        Attach(_) | Reattach(_) | Commit(_) | Detach(_) | Suspend(_) | Resume(_) | Fail(_) | Extend(_)
        | Follow(_) | Lease(_) => return grants.check_consume(&call.group, channel),
        List(list) => (Action::Read, Scope::Prefix(&call.topic, &list.prefix)),
        Join(join) => return grants.check_consume(&call.group, Scope::Prefix(&call.topic, &join.prefix)),
        Admin(admin) => (Action::Admin, scope_of(admin.kind.as_ref())),
        // Every client has been given the description.
        Describe(_) => return Ok(()),
        // It touches only the client's own session.
        Release(_) => return Ok(()),
    };
    grants.check(action, scope)
}

/// Whoever may send to a conversation may stop its turns, and its servers compact the index of its folder.
fn check_effects(grants: &Grants, cluster: &Cluster, call: &Call, effects: &Effects) -> Result<(), Error> {
    let channel = || Scope::Channel(&call.topic, &call.channel);
    if needs_admin_to_trim(cluster, call, effects) {
        grants.check(Action::Admin, channel())?;
    }
    match effects {
        Effects { group: Some(effects::Group::Wake(_)), trim_through: None }
            if is_for_turns(cluster, call) =>
        {
            Ok(())
        }
        _ => grants.check_consume(&call.group, channel()),
    }
}

fn is_for_turns(cluster: &Cluster, call: &Call) -> bool {
    cluster.topic(&call.topic).is_some_and(|topic| topic.holds_turns)
        && or_default(&call.group) == DEFAULT.as_bytes()
}

pub fn needs_admin_to_trim(cluster: &Cluster, call: &Call, effects: &Effects) -> bool {
    effects.trim_through.is_some()
        && !(is_for_turns(cluster, call) && call.channel.ends_with(TURNS_INDEX.as_bytes()))
}

fn scope_of(change: Option<&admin::Kind>) -> Scope<'_> {
    use admin::Kind::*;
    match change {
        Some(CreateTopic(topic) | SetTopic(topic)) => Scope::Prefix(topic.name.as_bytes(), b""),
        Some(DeleteTopic(name)) => Scope::Prefix(name.as_bytes(), b""),
        Some(
            DrainNode(_) | UndrainNode(_) | DrainZone(_) | UndrainZone(_) | RemoveNode(_) | HealAfter(_)
            | EraseWithin(_) | Erase(_),
        )
        | Some(BackedUpAt(_) | SplitShard(_) | AutoSplit(_) | Bucket(_) | ColdAfter(_) | Finalize(_))
        | None => Scope::Cluster,
    }
}

#[cold]
fn too_many_holds(most: usize) -> Error {
    let why =
        format!("the connection has the {most} holds that it may; detach some, or raise --max-attachments");
    Error::new(Code::LimitReached, why)
}

#[cold]
fn node_has_all_holds() -> Error {
    let why = "the node has all the holds that it may for this token's subject; detach some, or raise --max-attachments";
    Error::new(Code::LimitReached, why)
}

#[cold]
fn node_has_all_reads() -> Error {
    let why = "the node has all the waiting reads that it may for this token's subject; await some, or raise --max-waiting-calls";
    Error::new(Code::Overloaded, why)
}

#[inline]
pub fn check_rights(
    from: ConnectionId,
    call: &Call,
    kind: &call::Kind,
    cx: &LeaderContext,
) -> Result<(), Error> {
    if !cx.view.config.needs_tokens {
        return Ok(());
    }
    let connection = cx.local.clients.all.get(&from).ok_or(Code::Unauthenticated)?;
    connection.grants.as_deref().map_or(Ok(()), |grants| check(grants, &cx.view.cluster, call, kind))
}

/// Whether a connection may consume a channel for a group, and so see the reasons of that group's failures.
/// Those often hold an exception's text, which is not for whoever only watches.
pub fn may_consume(id: ConnectionId, key: Key, group: &str, cx: &LeaderContext) -> bool {
    let (Some(connection), Some(eras)) = (cx.local.clients.all.get(&id), cx.state.summary.eras(key.topic))
    else {
        return false;
    };
    let channel = Scope::Channel(eras.topic().name.as_bytes(), key.name);
    connection.grants.as_deref().is_none_or(|grants| grants.check_consume(group.as_bytes(), channel).is_ok())
}

/// For a new call. Sends and commits wait in the log, which has bounds of its own.
#[inline]
pub fn check_room(from: Pinner, kind: &call::Kind, cx: &LeaderContext) -> Result<(), Error> {
    if matches!(
        kind,
        call::Kind::Send(_) | call::Kind::Append(_) | call::Kind::Commit(_) | call::Kind::Detach(_)
    ) {
        return Ok(());
    }
    let (Some(connection), limits) =
        (cx.local.clients.all.get(&from.connection), cx.view.config.per_connection)
    else {
        return Ok(());
    };
    if matches!(kind, call::Kind::Attach(_))
        && connection.shared.holds.get() + connection.shared.attaching.get() >= limits.holds
    {
        return Err(too_many_holds(limits.holds));
    }
    if matches!(kind, call::Kind::Follow(_)) && connection.shared.follows.get() >= limits.waiting {
        return Err(too_many_calls(limits.waiting));
    }
    if connection.shared.waiting.get() >= limits.waiting {
        return Err(too_many_calls(limits.waiting));
    }
    check_memory(from, kind, cx)?;
    let (clients, subject) = (&cx.local.clients, connection.subject);
    match kind {
        call::Kind::Attach(_) if !clients.has_room_to_hold(subject, limits.holds) => {
            Err(node_has_all_holds())
        }
        call::Kind::Follow(_) | call::Kind::Read(_) | call::Kind::List(_)
            if !clients.has_room_to_read(subject, limits.waiting) =>
        {
            Err(node_has_all_reads())
        }
        _ => Ok(()),
    }
}

/// A record's size is not known yet, so a hold or a follow is charged for that once it is loaded.
fn check_memory(from: Pinner, kind: &call::Kind, cx: &LeaderContext) -> Result<(), Error> {
    use call::Kind::{Admin, Attach, Describe, Follow, Release};
    let (pin, code) = match kind {
        Attach(_) => (Pin::New, Code::LimitReached),
        Follow(_) => (Pin::New, Code::Overloaded),
        Admin(_) | Describe(_) | Release(_) => return Ok(()),
        _ => (Pin::Brief, Code::Overloaded),
    };
    if cx.has_room_to_pin(from.subject, pin, WAITING_CALL_BYTES as usize) {
        Ok(())
    } else {
        Err(lacks_memory(code))
    }
}

/// For a call that has to wait although those of its kind usually don't.
pub fn check_room_to_wait(from: ConnectionId, cx: &LeaderContext) -> Result<(), Error> {
    let most = cx.view.config.per_connection.waiting;
    match cx.local.clients.all.get(&from) {
        Some(connection) if connection.shared.waiting.get() >= most => Err(too_many_calls(most)),
        _ => Ok(()),
    }
}

/// For a hold that comes back to this node.
pub fn check_room_to_return(to: ConnectionId, cx: &LeaderContext) -> Result<(), Error> {
    let most = cx.view.config.per_connection.holds.saturating_mul(FAILOVER_SLACK);
    match cx.local.clients.all.get(&to) {
        Some(connection) if connection.shared.holds.get() >= most => Err(too_many_holds(most)),
        Some(connection) if !cx.local.clients.has_room_to_hold(connection.subject, most) => {
            Err(node_has_all_holds())
        }
        _ => Ok(()),
    }
}
