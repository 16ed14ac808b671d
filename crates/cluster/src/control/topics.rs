//! Creating, changing and deleting topics.

use runnel_proto::limits::MAX_MESSAGE_BYTES;
use runnel_proto::name::{self, DEFAULT, STREAMS};
use runnel_proto::wire::{Cluster, Group, Topic, TopicChange};
use runnel_proto::{Code, Error, NEVER};

/// Every shard and every client has all topics' settings, so a topic is not as cheap as a channel.
const MAX_TOPICS: usize = 256;
/// Every record has a cursor for each group.
const MAX_GROUPS: usize = 32;
/// The description travels as one entry and as one frame.
const MAX_TOPICS_BYTES: usize = 512 << 10;
const HOUR: u64 = 3_600_000;

/// What is wrong with a change whatever the cluster's state.
pub fn check(change: &TopicChange) -> Result<(), Error> {
    name::check_label("topic", change.name.as_bytes())?;
    if change.add_groups.len().max(change.remove_groups.len()) > MAX_GROUPS {
        return Err(Error::new(Code::LimitReached, format!("a topic can have {MAX_GROUPS} groups")));
    }
    if change.name == STREAMS && !change.add_groups.is_empty() {
        let why = format!("the topic `{STREAMS}` is built in and has no groups; create another topic");
        return Err(Error::new(Code::BadRequest, why));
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

/// The same for a deletion.
pub fn check_deletion(name: &str) -> Result<(), Error> {
    if name == STREAMS {
        let why = format!("the topic `{STREAMS}` is built in and can't be deleted; delete its channels");
        return Err(Error::new(Code::BadRequest, why));
    }
    name::check_label("topic", name.as_bytes())
}

/// Adds the two topics that exist from the start.
pub fn found(cluster: &mut Cluster) {
    let default = TopicChange { name: DEFAULT.into(), ..TopicChange::default() };
    create(cluster, &default).expect("the defaults are valid");
    cluster.topics.push(Topic { idle: NEVER, history: NEVER, ..new_topic(STREAMS, &mut cluster.last_id) });
}

pub fn create(cluster: &mut Cluster, change: &TopicChange) -> Result<(), Error> {
    if find(cluster, &change.name).is_ok() {
        return Err(Code::TopicExists.into());
    }
    let mut topic = new_topic(&change.name, &mut cluster.last_id);
    if change.add_groups.is_empty() {
        add_group(&mut topic, DEFAULT, &mut cluster.last_id);
    }
    set(&mut topic, change, &mut cluster.last_id)?;
    cluster.topics.push(topic);
    Ok(check_size(cluster)?)
}

pub fn change(cluster: &mut Cluster, change: &TopicChange) -> Result<(), Error> {
    let at = find(cluster, &change.name)?;
    set(&mut cluster.topics[at], change, &mut cluster.last_id)?;
    Ok(check_size(cluster)?)
}

pub fn delete(cluster: &mut Cluster, name: &str) -> Result<(), Code> {
    cluster.topics.remove(find(cluster, name)?);
    Ok(())
}

fn find(cluster: &Cluster, name: &str) -> Result<usize, Code> {
    cluster.topics.iter().position(|topic| topic.name == name).ok_or(Code::UnknownTopic)
}

/// For a change that the log has refused for a limit. An outcome keeps only its code, so this names all three.
pub fn limit_reached() -> Error {
    let why = format!(
        "a cluster can have {MAX_TOPICS} topics, with {MAX_GROUPS} groups each and {} KiB of names and settings in all, \
         and no setting raises that; delete one, or let tenants share a topic with a prefix of names each",
        MAX_TOPICS_BYTES >> 10
    );
    Error::new(Code::LimitReached, why)
}

fn check_size(cluster: &Cluster) -> Result<(), Code> {
    let bytes: usize = cluster.topics.iter().map(prost::Message::encoded_len).sum();
    if cluster.topics.len() > MAX_TOPICS || bytes > MAX_TOPICS_BYTES {
        Err(Code::LimitReached)
    } else {
        Ok(())
    }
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

fn set(topic: &mut Topic, change: &TopicChange, last_id: &mut u32) -> Result<(), Error> {
    topic.idle = change.idle.unwrap_or(topic.idle);
    topic.history = change.history.unwrap_or(topic.history);
    topic.max_attempts = change.max_attempts.unwrap_or(topic.max_attempts);
    topic.backoff = change.backoff.unwrap_or(topic.backoff);
    topic.max_backoff = change.max_backoff.unwrap_or(topic.max_backoff.max(topic.backoff));
    topic.max_message_bytes = change.max_message_bytes.unwrap_or(topic.max_message_bytes);
    topic.max_unread_messages = change.max_unread_messages.unwrap_or(topic.max_unread_messages);
    topic.max_unread_bytes = change.max_unread_bytes.unwrap_or(topic.max_unread_bytes);
    topic.max_channels = change.max_channels.unwrap_or(topic.max_channels);
    topic.quota_messages_per_second =
        change.quota_messages_per_second.unwrap_or(topic.quota_messages_per_second);
    topic.quota_bytes_per_second = change.quota_bytes_per_second.unwrap_or(topic.quota_bytes_per_second);
    topic.quota_connections = change.quota_connections.unwrap_or(topic.quota_connections);
    topic.quota_stored_bytes = change.quota_stored_bytes.unwrap_or(topic.quota_stored_bytes);
    topic.max_topic_unread_bytes = change.max_topic_unread_bytes.unwrap_or(topic.max_topic_unread_bytes);
    topic.holds_turns = change.holds_turns.unwrap_or(topic.holds_turns);
    for name in &change.remove_groups {
        let at = topic.groups.iter().position(|group| group.name == *name).ok_or(Code::UnknownGroup)?;
        topic.groups.remove(at);
    }
    change.add_groups.iter().for_each(|name| add_group(topic, name, last_id));
    if topic.groups.len() > MAX_GROUPS {
        return Err(Code::LimitReached.into());
    }
    check_turns(topic)?;
    check_unread_limits(topic)
}

/// Refuses the settings that would destroy conversations. One that has lost its first records can't be read at all,
/// and only the group `default` keeps a waiting message or a running answer from expiring.
fn check_turns(topic: &Topic) -> Result<(), Error> {
    let why = if !topic.holds_turns {
        return Ok(());
    } else if topic.history != NEVER {
        "a `history` other than forever would destroy older conversations; to free room, shorten `idle` or delete \
         conversations"
    } else if topic.group(DEFAULT.as_bytes()).is_none() {
        "unanswered messages would be lost without the group `default`"
    } else {
        return Ok(());
    };
    Err(Error::new(Code::BadRequest, format!("the topic `{}` holds turns, and {why}", topic.name)))
}

/// Refuses a limit on unread messages in a topic without groups, where it would limit nothing. There
/// `max_unread_bytes` limits what each channel holds.
fn check_unread_limits(topic: &Topic) -> Result<(), Error> {
    let limits = [topic.max_unread_messages, topic.max_topic_unread_bytes];
    if topic.groups.is_empty() && limits != [0; 2] {
        let why = "nothing is ever unread in a topic without groups, so max_unread_messages and \
                   max_topic_unread_bytes would have no effect; set them to 0, and use max_unread_bytes to limit \
                   what each channel holds";
        return Err(Error::new(Code::BadRequest, why));
    }
    Ok(())
}
