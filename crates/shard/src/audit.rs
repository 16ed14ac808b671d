//! What the audit log is told: each administrative call, each read by an administrator, and each refusal of rights.
//!
//! A call is reported where its rights are checked, and so before it can take effect. That is its shard's leader, or for
//! HTTP the node that took the request. A [`Record`] has no place for a body, a header or an access token.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use runnel_proto::Error;
use runnel_proto::grants::Grants;
use runnel_proto::wire::{Hello, TopicChange, admin, request};
use serde_json::{Map, Value, json};

/// The purposes of the clients by which a node's HTTP server reaches the cluster. Such a client's name is its purpose, a space and
/// its process's secret. That server reports its callers itself, so their reads share one line.
const GATEWAYS: [&str; 3] = ["http", "console", "metrics"];
/// How many relays of a connection, or groups of a topic's change, a record names.
const MAX_LISTED: usize = 16;

/// Takes records from any thread, and never waits for a disk or a reader.
pub trait Auditor: Send + Sync {
    fn record(&self, record: &Record);

    /// Whether this is the secret of a member's HTTP server.
    fn is_gateway_key(&self, secret: &str) -> bool;
}

/// What an allowed call is to the audit log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Purpose {
    /// It needs `admin`, and changes something.
    Change,
    #[default]
    Read,
    /// A read that programs repeat all the time, such as a follow. Its repeats share a line.
    Poll,
}

/// A call, and what it is aimed at. The names are the caller's, and have not been checked.
#[derive(Debug, Default)]
pub struct Act<'a> {
    pub call: &'static str,
    pub purpose: Purpose,
    pub topic: Option<&'a [u8]>,
    pub channel: Option<&'a [u8]>,
    pub prefix: Option<&'a [u8]>,
    pub group: Option<&'a [u8]>,
    /// The call's other arguments as an object, or null.
    pub detail: Value,
}

pub struct Record<'a> {
    /// Of the caller's token, if that is good.
    pub subject: Option<&'a str>,
    /// The caller has shown a node's certificate.
    pub is_node: bool,
    /// The other end of the socket.
    pub address: Option<IpAddr>,
    /// What the connection says of the addresses that it has been relayed for.
    pub relayed_for: &'a [IpAddr],
    /// `native`, `http` or `console`.
    pub via: &'static str,
    pub act: Act<'a>,
    pub refusal: Option<&'a Error>,
}

/// Reports the calls of one client's connection.
pub struct Trail {
    auditor: Arc<dyn Auditor>,
    address: Option<IpAddr>,
    is_node: bool,
    greeting: OnceLock<Greeting>,
}

struct Greeting {
    relayed_for: Vec<IpAddr>,
    /// The purpose and the secret in its name, if it claims to be among [`GATEWAYS`].
    gateway: Option<(&'static str, String)>,
    has_read_as_gateway: AtomicBool,
}

impl Trail {
    pub fn new(auditor: Arc<dyn Auditor>, address: Option<IpAddr>, is_node: bool) -> Trail {
        Trail { auditor, address, is_node, greeting: OnceLock::new() }
    }

    pub fn address(&self) -> Option<IpAddr> {
        self.address
    }

    /// Takes an accepted `Hello`.
    pub fn greet(&self, hello: &Hello) {
        // The relays write at the end, so a client's own claims cannot displace theirs.
        let last = &hello.relayed_for[hello.relayed_for.len().saturating_sub(MAX_LISTED)..];
        let relayed_for = last.iter().filter_map(|address| address.parse().ok()).collect();
        let gateway = hello.name.split_once(' ').and_then(|(purpose, secret)| {
            Some((GATEWAYS.into_iter().find(|&it| it == purpose)?, secret.into()))
        });
        _ = self.greeting.set(Greeting { relayed_for, gateway, has_read_as_gateway: false.into() });
    }

    pub fn report(&self, grants: Option<&Grants>, mut act: Act, refusal: Option<&Error>) {
        if let Some(Greeting { gateway: Some((name, secret)), has_read_as_gateway, .. }) = self.greeting.get()
            && act.purpose != Purpose::Change
            && act.call != "backup"
        {
            // The load keeps the workers from writing to one cache line at each read.
            if has_read_as_gateway.load(Ordering::Relaxed) {
                return;
            }
            // This node may have been greeted by the client's node only since the `Hello`.
            if self.auditor.is_gateway_key(secret) {
                if has_read_as_gateway.swap(true, Ordering::Relaxed) {
                    return;
                }
                act = Act { detail: json!({ "name": name }), ..Act::new("gateway", Purpose::Read) };
            }
        }
        self.auditor.record(&Record {
            subject: grants.map(|grants| grants.subject.as_str()),
            is_node: self.is_node,
            address: self.address,
            relayed_for: self.greeting.get().map_or(&[], |it| &it.relayed_for),
            via: "native",
            act,
            refusal,
        });
    }
}

impl<'a> Act<'a> {
    pub fn new(call: &'static str, purpose: Purpose) -> Act<'a> {
        Act { call, purpose, ..Act::default() }
    }

    /// `None` for a request that any token allows.
    pub fn of_request(kind: &request::Kind) -> Option<Act<'a>> {
        let (call, purpose, detail) = match kind {
            request::Kind::Status(_) => ("status", Purpose::Poll, Value::Null),
            request::Kind::Vouch(_) => ("vouch", Purpose::Change, Value::Null),
            request::Kind::Salvage(order) => {
                ("salvage", Purpose::Change, json!({ "lost": first(&order.lost) }))
            }
            request::Kind::BackupStep(step) => {
                let name = step.kind().as_str_name().to_ascii_lowercase();
                ("backup", Purpose::Poll, json!({ "id": format!("{:016x}", step.id), "step": name }))
            }
            request::Kind::BackupQuery(query) => return Some(Act::of_backup_read(query.id)),
            _ => return None,
        };
        Some(Act { detail, ..Act::new(call, purpose) })
    }

    pub fn of_backup_read(backup: u64) -> Act<'a> {
        let detail = json!({ "id": format!("{backup:016x}"), "step": "read" });
        Act { detail, ..Act::new("backup", Purpose::Poll) }
    }

    pub fn of_admin(change: Option<&'a admin::Kind>) -> Act<'a> {
        use admin::Kind::*;
        let act = |call, detail| Act { detail, ..Act::new(call, Purpose::Change) };
        let on = |topic: &'a String, act| Act { topic: Some(topic.as_bytes()), ..act };
        let Some(change) = change else { return act("admin", Value::Null) };
        match change {
            CreateTopic(topic) => on(&topic.name, act("create_topic", settings(topic))),
            SetTopic(topic) => on(&topic.name, act("set_topic", settings(topic))),
            DeleteTopic(name) => on(name, act("delete_topic", Value::Null)),
            DrainNode(node) => act("drain_node", json!({ "node": node })),
            UndrainNode(node) => act("undrain_node", json!({ "node": node })),
            RemoveNode(node) => act("remove_node", json!({ "node": node })),
            DrainZone(zone) => act("drain_zone", json!({ "zone": text(zone.as_bytes()) })),
            UndrainZone(zone) => act("undrain_zone", json!({ "zone": text(zone.as_bytes()) })),
            SplitShard(shard) => act("split_shard", json!({ "shard": shard })),
            Erase(_) => act("erase", Value::Null),
            Finalize(format) => act("finalize", json!({ "format": format })),
            HealAfter(millis) => act("set_cluster", json!({ "heal_after": millis })),
            EraseWithin(millis) => act("set_cluster", json!({ "erase_within": millis })),
            ColdAfter(millis) => act("set_cluster", json!({ "cold_after": millis })),
            BackedUpAt(time) => act("set_cluster", json!({ "backed_up_at": time })),
            AutoSplit(is_on) => act("set_cluster", json!({ "auto_split": is_on })),
            // Such an address may hold a password.
            Bucket(url) if url.contains(['@', '?']) => act("set_cluster", json!({ "bucket": "(hidden)" })),
            Bucket(url) => act("set_cluster", json!({ "bucket": text(url.as_bytes()) })),
        }
    }
}

/// A caller's name for something, cut to the longest that is valid.
pub fn text(name: &[u8]) -> String {
    String::from_utf8_lossy(&name[..name.len().min(runnel_proto::limits::MAX_NAME_BYTES)]).into_owned()
}

fn first<T>(all: &[T]) -> &[T] {
    &all[..all.len().min(MAX_LISTED)]
}

/// The settings that a change of a topic gives.
fn settings(change: &TopicChange) -> Value {
    let mut given = Map::new();
    macro_rules! add {
        ($($field:ident)*) => {
            let TopicChange { name: _, add_groups: _, remove_groups: _, $($field),* } = change;
            $(given.extend($field.map(|value| (stringify!($field).to_owned(), value.into())));)*
        };
    }
    add!(
        idle history max_attempts backoff max_backoff max_message_bytes max_unread_messages max_unread_bytes
        max_channels max_topic_unread_bytes holds_turns quota_messages_per_second quota_bytes_per_second
        quota_connections quota_stored_bytes
    );
    for (name, groups) in [("add_groups", &change.add_groups), ("remove_groups", &change.remove_groups)] {
        if !groups.is_empty() {
            given.insert(name.into(), first(groups).iter().map(|it| text(it.as_bytes())).collect());
        }
        if groups.len() > MAX_LISTED {
            given.insert(format!("{name}_in_all"), groups.len().into());
        }
    }
    given.into()
}
