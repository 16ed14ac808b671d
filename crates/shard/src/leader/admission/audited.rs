//! Which of a leader's calls the [audit log](crate::audit) hears of, and under what names.

use runnel_model::ids::ConnectionId;
use runnel_proto::Error;
use runnel_proto::grants::{Action, Scope};
use runnel_proto::name::or_default;
use runnel_proto::wire::{Call, call, suspend};
use serde_json::{Value, json};

use super::rights::needs_admin_to_trim;
use crate::audit::{Act, Purpose};
use crate::leader::context::LeaderContext;

/// Reports a call that its rights allow, if it is administrative or an administrator's read.
#[inline]
pub fn report_allowed(from: ConnectionId, call: &Call, kind: &call::Kind, cx: &LeaderContext) {
    match kind {
        call::Kind::Send(_) | call::Kind::Commit(_) => {}
        call::Kind::Append(append) if append.effects.is_none() => {}
        _ => report(from, call, kind, None, cx),
    }
}

#[inline(never)]
pub fn report(
    from: ConnectionId,
    call: &Call,
    kind: &call::Kind,
    refusal: Option<&Error>,
    cx: &LeaderContext,
) {
    let Some(connection) = cx.local.clients.all.get(&from) else { return };
    let Some(trail) = connection.shared.trail.get() else { return };
    let (name, purpose) = classify(call, kind, cx);
    let prefix = match kind {
        call::Kind::List(list) => Some(&list.prefix[..]),
        call::Kind::Join(join) => Some(&join.prefix[..]),
        _ => None,
    };
    let grants = connection.grants.as_deref();
    let scope =
        prefix.map_or(Scope::Channel(&call.topic, &call.channel), |it| Scope::Prefix(&call.topic, it));
    let is_of_note = match purpose {
        None => false,
        Some(Purpose::Change) => true,
        Some(Purpose::Read | Purpose::Poll) => grants.is_none_or(|it| it.allows(Action::Admin, scope)),
    };
    if !is_of_note && refusal.is_none() {
        return;
    }
    let act = match kind {
        call::Kind::Admin(admin) => Act::of_admin(admin.kind.as_ref()),
        _ => Act {
            topic: Some(or_default(&call.topic)),
            channel: prefix.is_none().then_some(&call.channel[..]),
            prefix,
            group: Some(&call.group[..]).filter(|it| !it.is_empty()),
            detail: detail(kind),
            ..Act::new(name, purpose.unwrap_or_default())
        },
    };
    trail.report(grants, act, refusal);
}

/// A call without a purpose is reported only when it is refused.
fn classify(call: &Call, kind: &call::Kind, cx: &LeaderContext) -> (&'static str, Option<Purpose>) {
    use call::Kind::*;
    let by_operator = (call.token == 0).then_some(Purpose::Change);
    match kind {
        Admin(_) => ("admin", Some(Purpose::Change)),
        Delete(_) => ("delete", Some(Purpose::Change)),
        Skip(_) => ("skip", Some(Purpose::Change)),
        Append(append) if append.effects.iter().any(|it| needs_admin_to_trim(&cx.view.cluster, call, it)) => {
            ("trim", Some(Purpose::Change))
        }
        Suspend(_) => ("suspend", by_operator),
        Resume(_) => ("resume", by_operator),
        Read(_) => ("read", Some(Purpose::Read)),
        Inspect(_) => ("inspect", Some(Purpose::Read)),
        Attach(_) => ("attach", Some(Purpose::Read)),
        Lease(_) => ("lease", Some(Purpose::Read)),
        Follow(_) => ("follow", Some(Purpose::Poll)),
        // One listing, and one member of a pool, asks every shard.
        List(_) => ("list", Some(Purpose::Poll)),
        Join(_) => ("join", Some(Purpose::Poll)),
        Send(_) => ("send", None),
        Append(_) => ("append", None),
        Commit(_) => ("commit", None),
        Reattach(_) => ("reattach", None),
        Detach(_) => ("detach", None),
        Fail(_) => ("fail", None),
        Extend(_) => ("extend", None),
        Describe(_) => ("describe", None),
        Release(_) => ("release", None),
    }
}

fn detail(kind: &call::Kind) -> Value {
    match kind {
        call::Kind::Delete(delete) => json!({ "force": delete.force }),
        call::Kind::Suspend(suspend) => match suspend.end {
            Some(suspend::End::Duration(millis)) => json!({ "duration": millis }),
            Some(suspend::End::Until(time)) => json!({ "until": time }),
            None => Value::Null,
        },
        call::Kind::Skip(message) => json!({ "message": message.to_string() }),
        _ => Value::Null,
    }
}
