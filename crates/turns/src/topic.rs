//! The two topics of turns: their names, and the settings that they need.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use futures_channel::oneshot;
use futures_util::future::join;
use runnel_client_core::{Channel, Failure, Operation, Outcome};
use runnel_proto::limits::{MAX_MESSAGE_BYTES, MAX_NAME_BYTES};
use runnel_proto::name::{DEFAULT, MAX_CONVERSATION_BYTES, TURNS_INDEX};
use runnel_proto::wire::{Cluster, TopicChange};
use runnel_proto::{Code, NEVER};
use serde::Deserialize;

use crate::conversation::Shared;
use crate::conversation::memory::Memory;
use crate::feed::follower::Progress;
use crate::io::{Io, refused, unless};
use crate::server::draft::Draft;
use crate::server::metrics::Metrics;
use crate::server::suspects::Suspects;
use crate::watched::{Watched, lock};

const OUTPUT_IDLE: u64 = 3_600_000;

/// What the tasks of one client have in common. Conversations are keyed by their topic and name.
#[derive(Default)]
pub struct Registry {
    /// The running attempts.
    pub drafts: BTreeMap<u64, Watched<Draft>>,
    /// The number of each conversation's latest write that has not ended, and what tells of its end.
    pub writes: BTreeMap<(String, String), (u64, oneshot::Receiver<()>)>,
    pub watched: BTreeMap<(String, String), Weak<Shared>>,
    pub memory: Memory,
    /// The ends of the conversations that imports have left, without their turns. Their times are estimates.
    pub import_ends: Memory,
    pub suspects: Suspects,
    /// By topic, the `keep` of the server that has begun last.
    pub keep: BTreeMap<String, Option<u64>>,
    /// The outboxes that are being emptied, by topic and number, and whether each has got more since it was last read.
    pub outboxes: BTreeMap<(String, u64), bool>,
    /// By topic and group, what a follower whose call has ended still owes.
    pub followers: BTreeMap<(String, String), Progress>,
    /// By topic.
    metrics: BTreeMap<String, Metrics>,
}

#[derive(Clone)]
pub struct Topic {
    pub io: Io,
    pub registry: Arc<Mutex<Registry>>,
    pub name: String,
    pub outputs: String,
    pub max_bytes: u64,
}

#[derive(Deserialize)]
pub struct Open {
    /// Absent for never.
    idle: Option<u64>,
    max_attempts: u32,
}

pub fn check_conversation(name: &str) -> Outcome<()> {
    if !(1..=MAX_CONVERSATION_BYTES).contains(&name.len()) {
        return Err(refused(
            Code::BadName,
            format!("a conversation needs a name, of {MAX_CONVERSATION_BYTES} bytes at most"),
        ));
    }
    if name.ends_with(TURNS_INDEX) {
        return Err(refused(Code::BadName, format!("a conversation's name may not end in {TURNS_INDEX}")));
    }
    Ok(())
}

pub fn check_label(what: &str, label: &str) -> Outcome<()> {
    match (1..=MAX_NAME_BYTES).contains(&label.len()) {
        true => Ok(()),
        false => Err(refused(Code::BadName, format!("{what} must have 1 to {MAX_NAME_BYTES} bytes"))),
    }
}

impl Topic {
    pub fn new(io: Io, registry: Arc<Mutex<Registry>>, name: String, max_bytes: u64) -> Topic {
        Topic { io, registry, outputs: format!("{name}.output"), name, max_bytes }
    }

    /// A handle for work that outlasts its call.
    pub fn in_background(&self) -> Topic {
        let mut own = self.clone();
        own.io.shared_deadline = None;
        own
    }

    pub fn with_metrics<T>(&self, act: impl FnOnce(&mut Metrics) -> T) -> T {
        act(lock(&self.registry).metrics.entry(self.name.clone()).or_default())
    }

    pub fn channel(&self, name: &str) -> Channel {
        Channel::new(name.to_owned()).in_topic(self.name.clone())
    }

    pub fn output(&self, conversation: &str, epoch: u64) -> Channel {
        Channel::new(format!("{conversation}/{epoch}")).in_topic(self.outputs.clone())
    }

    /// The conversation and the epoch that an output's name has.
    pub fn parse_output(name: &[u8]) -> Option<(&str, u64)> {
        let (conversation, epoch) = str::from_utf8(name).ok()?.rsplit_once('/')?;
        Some((conversation, epoch.parse().ok()?))
    }

    /// The most that a record may have in both topics.
    pub async fn max_record_bytes(&self) -> Outcome<usize> {
        let cluster = self.io.cluster(Operation::Ready).await?;
        let topics = [&self.name, &self.outputs].map(|name| cluster.topic(name.as_bytes()));
        Ok(topics
            .iter()
            .flatten()
            .map(|topic| topic.max_message_bytes as usize)
            .fold(MAX_MESSAGE_BYTES, usize::min))
    }

    /// Whether no conversation can lose its start, which a client that remembers one would not notice.
    pub async fn keeps_history(&self) -> bool {
        let cluster = self.io.cluster(Operation::Ready).await;
        cluster.is_ok_and(|it| it.topic(self.name.as_bytes()).is_some_and(|topic| topic.history == NEVER))
    }

    /// Creates the topics if they are missing, and refuses settings that would harm conversations.
    pub async fn open(self, Open { idle, max_attempts }: Open) -> Outcome<()> {
        let (io, mut has_created) = (&self.io, false);
        let mut cluster = io.cluster(Operation::Ready).await?;
        for (name, idle, max_attempts) in
            [(&self.name, idle.unwrap_or(NEVER), max_attempts), (&self.outputs, OUTPUT_IDLE, 0)]
        {
            runnel_proto::name::check_label("topic", name.as_bytes()).map_err(Failure::Refused)?;
            if cluster.topic(name.as_bytes()).is_none() {
                let (idle, history, max_attempts) = (Some(idle), Some(NEVER), Some(max_attempts));
                let topic =
                    TopicChange { idle, history, max_attempts, holds_turns: Some(true), ..change_of(name) };
                let created = io.call(Operation::CreateTopic(topic)).await;
                // A sink's token may name the feed alone, and is then not told of the conversations' topics.
                let is_sink = cluster.hides_topics && crate::feed::find(&self, &cluster).is_some();
                if is_sink && created.as_ref().is_err_and(|it| it.code() == Code::Forbidden) {
                    return crate::feed::check(&self, &cluster);
                }
                unless(&[Code::TopicExists], created)?;
                has_created = true;
            }
        }
        if has_created {
            cluster = io.cluster(Operation::Describe).await?;
        }
        let topics: Vec<_> =
            cluster.topics.iter().filter(|it| it.name == self.name || it.name == self.outputs).collect();
        for topic in &topics {
            let is_limited =
                topic.max_unread_messages | topic.max_unread_bytes | topic.max_topic_unread_bytes != 0;
            let harm = if topic.history != NEVER {
                "would drop the start of a transcript; set its history to never"
            } else if is_limited && topic.name == self.outputs {
                "would stall answers; remove its limits on what is unread"
            } else {
                continue;
            };
            return Err(refused(Code::BadRequest, format!("the topic {} {harm}", topic.name)));
        }
        crate::feed::check(&self, &cluster)?;
        for topic in topics {
            // Only what some group has not committed is safe from expiry.
            if topic.group(DEFAULT.as_bytes()).is_none() {
                let change = TopicChange { add_groups: vec![DEFAULT.into()], ..change_of(&topic.name) };
                io.call(Operation::SetTopic(change)).await.map_err(|failure| match failure {
                    Failure::Refused(error) => refused(
                        error.code(),
                        format!(
                            "the topic {} needs the group `default`, which was refused: {error}",
                            topic.name
                        ),
                    ),
                    unknown => unknown,
                })?;
            }
        }
        let (conversations, outputs) =
            join(self.mark(&cluster, &self.name), self.mark(&cluster, &self.outputs)).await;
        conversations.and(outputs)
    }

    /// Has the broker keep private records from readers, and refuse the changes that would destroy conversations.
    async fn mark(&self, cluster: &Cluster, name: &str) -> Outcome<()> {
        let change = TopicChange { holds_turns: Some(true), ..change_of(name) };
        if cluster.topic(name.as_bytes()).is_some_and(|topic| !topic.holds_turns)
            && let Err(failure) = self.io.call(Operation::SetTopic(change)).await
        {
            if failure.code() == Code::Forbidden {
                let why = format!(
                    "the topic {name} is not marked as one of turns, and that needs `admin`; run `runnel topic set {name} \
                     --holds-turns true`"
                );
                return Err(refused(Code::Forbidden, why));
            }
            tracing::warn!(
                "could not mark the topic {name:?} as one of turns; the next start will: {failure}"
            );
        }
        Ok(())
    }
}

fn change_of(topic: &str) -> TopicChange {
    TopicChange { name: topic.into(), ..TopicChange::default() }
}
