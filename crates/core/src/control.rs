//! The control group's state machine, which is the cluster's description, and how one is founded.

use runnel_proto::limits::MAX_MESSAGE_BYTES;
use runnel_proto::name::{self, DEFAULT};
use runnel_proto::wire::{Admin, Cluster, Group, Member, Shard, Topic, TopicChange, admin};
use runnel_proto::{Code, Error};

/// Every shard has this many replicas, if there are that many nodes.
pub const REPLICAS: usize = 3;
/// The most shards that a cluster can have.
pub const MAX_SHARDS: u32 = 4_096;
/// Every shard and every client has all topics' settings, so a topic is not as cheap as a channel.
const MAX_TOPICS: usize = 256;
/// Every record has a cursor for each group.
const MAX_GROUPS: usize = 32;
/// The description travels as one entry and as one frame.
const MAX_TOPICS_BYTES: usize = 512 << 10;
const HOUR: u64 = 3_600_000;

/// Enough shards to spread evenly over the founders, and over a good many more nodes.
pub fn default_shards(nodes: u32) -> u32 {
    (nodes * 4).max(48).next_multiple_of(nodes).min(MAX_SHARDS)
}

/// Describes a new cluster of the given addresses and disks.
///
/// A shard's replicas are neighbours on the ring of nodes, so a node replicates with four others
/// however large the cluster is, and its shards share packets.
pub fn found(id: u64, founders: Vec<(String, u64)>, shards: u32) -> Cluster {
    let count = founders.len() as u32;
    let shard = |id: u32| {
        let ordinal = id.saturating_sub(1);
        let mut nodes: Vec<u32> =
            (0..count.min(REPLICAS as u32)).map(|step| (ordinal + step) % count + 1).collect();
        // The second node takes over from a failed leader, so let the neighbours share that.
        if (ordinal / count) % 2 == 1 {
            nodes[1..].reverse();
        }
        let first_hash = ((u64::from(ordinal) << 32) / u64::from(shards)) as u32;
        Shard { id, first_hash, founders: nodes.clone(), nodes, ..Shard::default() }
    };
    let member = |(id, (address, founding_disk))| Member { id, address, founding_disk, ..Member::default() };
    let mut cluster = Cluster {
        id,
        members: (1..).zip(founders).map(member).collect(),
        shards: (0..=shards).map(shard).collect(),
        ..Cluster::default()
    };
    let default = TopicChange { name: DEFAULT.into(), ..TopicChange::default() };
    cluster = apply(&cluster, &Admin { kind: Some(admin::Kind::CreateTopic(default)) })
        .expect("the defaults are valid");
    cluster
}

/// The description with which a cluster began, whatever has changed since. The control group's
/// founders must all start from the same, and a slow one may first hear of a later version.
pub(crate) fn as_founded(cluster: &Cluster) -> Cluster {
    let founders = cluster.members.iter().map(|member| (member.address.clone(), member.founding_disk));
    found(cluster.id, founders.collect(), cluster.shards.len() as u32 - 1)
}

/// What is wrong with a change whatever the cluster's state, in words that a code alone can't give.
pub(crate) fn check(admin: &Admin) -> Result<(), Error> {
    let change = match &admin.kind {
        Some(admin::Kind::CreateTopic(change) | admin::Kind::SetTopic(change)) => change,
        Some(admin::Kind::DeleteTopic(name)) => return name::check_label("topic", name.as_bytes()),
        _ => return Err(Error::new(Code::BadRequest, "this node does not know that kind of change")),
    };
    name::check_label("topic", change.name.as_bytes())?;
    if change.add_groups.len().max(change.remove_groups.len()) > MAX_GROUPS {
        return Err(Error::new(Code::LimitReached, format!("a topic can have {MAX_GROUPS} groups")));
    }
    for group in change.add_groups.iter().chain(&change.remove_groups) {
        name::check_label("group", group.as_bytes())?;
    }
    if change.max_message_bytes.is_some_and(|bytes| bytes == 0 || bytes as usize > MAX_MESSAGE_BYTES) {
        return Err(Error::new(
            Code::BadRequest,
            format!("max_message_bytes must be 1 to {MAX_MESSAGE_BYTES}"),
        ));
    }
    Ok(())
}

/// The description that follows from a change.
pub(crate) fn apply(before: &Cluster, admin: &Admin) -> Result<Cluster, Code> {
    let mut cluster = Cluster { version: before.version + 1, ..before.clone() };
    let find = |name: &str| before.topics.iter().position(|topic| topic.name == name);
    match admin.kind.as_ref().ok_or(Code::BadRequest)? {
        admin::Kind::CreateTopic(change) => {
            if find(&change.name).is_some() {
                return Err(Code::TopicExists);
            }
            let mut topic = new_topic(&change.name, &mut cluster.last_id);
            if change.add_groups.is_empty() {
                add_group(&mut topic, DEFAULT, &mut cluster.last_id);
            }
            set(&mut topic, change, &mut cluster.last_id)?;
            cluster.topics.push(topic);
        }
        admin::Kind::SetTopic(change) => {
            let at = find(&change.name).ok_or(Code::UnknownTopic)?;
            set(&mut cluster.topics[at], change, &mut cluster.last_id)?;
        }
        admin::Kind::DeleteTopic(name) => drop(cluster.topics.remove(find(name).ok_or(Code::UnknownTopic)?)),
        _ => return Err(Code::BadRequest),
    }
    let bytes: usize = cluster.topics.iter().map(prost::Message::encoded_len).sum();
    if cluster.topics.len() > MAX_TOPICS || bytes > MAX_TOPICS_BYTES {
        return Err(Code::LimitReached);
    }
    Ok(cluster)
}

fn new_topic(name: &str, last_id: &mut u32) -> Topic {
    *last_id += 1;
    Topic {
        id: *last_id,
        name: name.into(),
        idle: HOUR,
        history: HOUR,
        backoff: 1_000,
        max_backoff: 60_000,
        max_message_bytes: MAX_MESSAGE_BYTES as u32,
        ..Topic::default()
    }
}

fn add_group(topic: &mut Topic, name: &str, last_id: &mut u32) {
    if topic.group(name.as_bytes()).is_none() {
        *last_id += 1;
        topic.groups.push(Group { id: *last_id, name: name.into() });
    }
}

fn set(topic: &mut Topic, change: &TopicChange, last_id: &mut u32) -> Result<(), Code> {
    topic.idle = change.idle.unwrap_or(topic.idle);
    topic.history = change.history.unwrap_or(topic.history);
    topic.max_attempts = change.max_attempts.unwrap_or(topic.max_attempts);
    topic.backoff = change.backoff.unwrap_or(topic.backoff);
    topic.max_backoff = change.max_backoff.unwrap_or(topic.max_backoff.max(topic.backoff));
    topic.max_message_bytes = change.max_message_bytes.unwrap_or(topic.max_message_bytes);
    topic.max_unread_messages = change.max_unread_messages.unwrap_or(topic.max_unread_messages);
    for name in &change.remove_groups {
        let at = topic.groups.iter().position(|group| group.name == *name).ok_or(Code::UnknownGroup)?;
        topic.groups.remove(at);
    }
    change.add_groups.iter().for_each(|name| add_group(topic, name, last_id));
    if topic.groups.len() > MAX_GROUPS { Err(Code::LimitReached) } else { Ok(()) }
}
