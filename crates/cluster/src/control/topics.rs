//! Creating, changing and deleting topics.

use runnel_proto::limits::MAX_MESSAGE_BYTES;
use runnel_proto::name::{self, DEFAULT, STREAMS};
use runnel_proto::wire::{Admin, Cluster, Group, Topic, TopicChange, admin};
use runnel_proto::{Code, Error, NEVER};

/// Every shard and every client has all topics' settings, so a topic is not as cheap as a channel.
const MAX_TOPICS: u64 = 10_000;
/// Every record has a cursor for each group.
const MAX_GROUPS: usize = 32;
/// The whole description still travels at times, as one entry and as one frame.
const MAX_TOPICS_BYTES: u64 = 1_536 << 10;
const HOUR: u64 = 3_600_000;

/// The limits by which a logged call is judged. They follow the call in its entry, so that raising them cannot turn
/// a refusal into a success when a log is replayed. The defaults are those of format 5, whose entries have none.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Limits {
    #[prost(uint64, optional, tag = "1880", default = "256")]
    topics: Option<u64>,
    #[prost(uint64, optional, tag = "1881", default = "524288")]
    bytes: Option<u64>,
}

pub const LIMITS: Limits = Limits { topics: Some(MAX_TOPICS), bytes: Some(MAX_TOPICS_BYTES) };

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
    if change.name == STREAMS && change.history.is_some_and(|history| history != NEVER) {
        let why = format!(
            "the topic `{STREAMS}` is built in, and a `history` other than forever would destroy the older tasks and \
             transcripts that adapters keep there; to free room, shorten `idle` or delete channels"
        );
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
    let mut default = new_topic(DEFAULT, &mut cluster.last_id);
    add_group(&mut default, DEFAULT, &mut cluster.last_id);
    let streams = Topic { idle: NEVER, history: NEVER, ..new_topic(STREAMS, &mut cluster.last_id) };
    cluster.set_topics(vec![default, streams]);
}

/// What an operator's call does to the topics. It is worked out apart from the description, which is too large to
/// copy for each of thousands of calls.
pub enum Effect {
    Put { topic: Box<Topic>, last_id: u32 },
    Delete(u32),
}

impl Effect {
    pub fn of(admin: &Admin, cluster: &Cluster, limits: Limits) -> Result<Effect, Error> {
        let mut last_id = cluster.last_id;
        let (mut topic, change) = match &admin.kind {
            Some(admin::Kind::CreateTopic(change)) if find(cluster, &change.name).is_ok() => {
                return Err(Code::TopicExists.into());
            }
            Some(admin::Kind::CreateTopic(change)) => {
                let mut topic = new_topic(&change.name, &mut last_id);
                if change.add_groups.is_empty() {
                    add_group(&mut topic, DEFAULT, &mut last_id);
                }
                (topic, change)
            }
            Some(admin::Kind::SetTopic(change)) => (find(cluster, &change.name)?.clone(), change),
            Some(admin::Kind::DeleteTopic(name)) => return Ok(Effect::Delete(find(cluster, name)?.id)),
            _ => return Err(Code::BadRequest.into()),
        };
        set(&mut topic, change, &mut last_id)?;
        check_size(cluster, &topic, limits)?;
        Ok(Effect::Put { topic: topic.into(), last_id })
    }

    pub fn apply(self, cluster: &mut Cluster) {
        match self {
            Effect::Put { topic, last_id } => {
                cluster.last_id = last_id;
                cluster.change_topic(*topic);
            }
            Effect::Delete(id) => cluster.delete_topic(id),
        }
    }
}

fn find<'a>(cluster: &'a Cluster, name: &str) -> Result<&'a Topic, Code> {
    cluster.topic(name.as_bytes()).filter(|topic| topic.name == name).ok_or(Code::UnknownTopic)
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

/// Whether a new or changed topic fits beside the others.
fn check_size(cluster: &Cluster, topic: &Topic, limits: Limits) -> Result<(), Code> {
    let before = cluster.topic_with_id(topic.id);
    let count = cluster.topics.len() + usize::from(before.is_none());
    let bytes = cluster.topics_bytes() + topic.settings_bytes() - before.map_or(0, Topic::settings_bytes);
    if count as u64 > limits.topics() || bytes > limits.bytes() { Err(Code::LimitReached) } else { Ok(()) }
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
