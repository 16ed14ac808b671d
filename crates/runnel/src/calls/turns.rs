//! What the command line knows of turns: a conversation's answers are also in channels of another topic.

use anyhow::{Result, anyhow};
use runnel_client::{Channel, Client, Cluster, Code, Failure, Topic};
use runnel_proto::limits::MAX_NAME_BYTES;
use serde::Deserialize;

use super::connection::{Connection, Named};
use crate::output::note;

/// Runs a channel's deletion, and then deletes its outputs and its entry in a list if it is a conversation.
///
/// The outputs are listed first, so that those of a new conversation with the same name are spared.
pub async fn delete_with_outputs(
    client: &Client,
    named: &Named,
    connection: &Connection,
    deletion: impl Future<Output = Result<()>>,
) -> Result<()> {
    let outputs = match list_outputs(client, named).await {
        Err(failure) if failure.code() == Code::Forbidden => {
            note!("Unfinished answers stay in {}.output for a while: {failure}", named.topic);
            Vec::new()
        }
        outputs => outputs?,
    };
    let is_absent = |failure: &Failure| failure.code() == Code::NoSuchChannel;
    // An earlier run may have been cut short after the deletion.
    let deleted = match deletion.await {
        Err(error) if !error.downcast_ref().is_some_and(is_absent) => return Err(error),
        Err(_) if !outputs.is_empty() => Ok(()),
        deleted => deleted,
    };
    for output in outputs {
        match connection.patiently(async || client.delete(&output, true).await).await {
            // Neither the exit status nor the JSON may call the command refused once it has had an effect.
            Err(failure) if !is_absent(&failure) => {
                return Err(anyhow!("{} is deleted, but not all its answers: {failure}", named.channel));
            }
            _ => {}
        }
    }
    if client
        .ready()
        .await
        .is_ok_and(|it| it.topic(named.topic.as_bytes()).is_some_and(|topic| topic.holds_turns))
    {
        let request = serde_json::json!({ "conversation": named.channel }).to_string();
        if let Err(failure) = client.turns(&named.topic, u64::MAX).ask("unlist", &request).await
            && deleted.is_ok()
        {
            return Err(anyhow!(
                "{} is deleted, but its name may still be in its folder's index: {failure}",
                named.channel
            ));
        }
    }
    deleted
}

/// Deletes a conversation whose topic has a feed, and reports that and its turns. Says whether it was such a one.
pub async fn delete_reporting(client: &Client, named: &Named, force: bool) -> Result<bool, Failure> {
    if outputs_topic(&*client.ready().await?, &named.topic).is_none() {
        return Ok(false);
    }
    let request = serde_json::json!({ "conversation": named.channel, "force": force }).to_string();
    Ok(client.turns(&named.topic, u64::MAX).ask("delete_reporting", &request).await? == "true")
}

/// What has become of the names of expired and deleted conversations in their folders' indexes.
#[derive(Deserialize)]
pub struct Compacted {
    /// Those that went before this time have been taken out.
    pub began: u64,
    /// One remark for each topic in which some may be left.
    #[serde(skip)]
    pub shortfalls: Vec<String>,
}

impl Compacted {
    pub const NOTHING: Compacted = Compacted { began: u64::MAX, shortfalls: Vec::new() };
}

/// Takes the names of conversations that have gone out of the indexes of all topics. `None` if no topic has conversations.
pub async fn compact_indexes(client: &Client) -> Result<Option<Compacted>> {
    let (cluster, mut all) = (client.ready().await?, None);
    for topic in cluster.topics.iter().filter(|it| has_conversations(&cluster, it)) {
        let all = all.get_or_insert(Compacted::NOTHING);
        let topic = &topic.name;
        match client.turns(topic, u64::MAX).ask("compact_indexes", "{}").await {
            Ok(answer) => {
                let one: Compacted = serde_json::from_str(&answer)?;
                all.began = all.began.min(one.began);
            }
            Err(failure) => {
                all.shortfalls.push(format!(
                    "the lists of the topic {topic} may still have names of expired conversations: {failure}"
                ));
            }
        }
    }
    Ok(all)
}

pub fn has_conversations(cluster: &Cluster, topic: &Topic) -> bool {
    topic.holds_turns && !cluster.is_named_for_outputs(&topic.name)
}

/// Whether a topic has the events of another's turns.
pub fn is_feed(cluster: &Cluster, topic: &str) -> bool {
    let holds_turns = |name: &str| cluster.topic(name.as_bytes()).map(|topic| topic.holds_turns);
    topic.strip_suffix(".feed").and_then(holds_turns) == Some(true) && holds_turns(topic) == Some(false)
}

/// The topic that has the answers of this one's conversations, if it holds turns.
pub fn outputs_topic(cluster: &Cluster, topic: &str) -> Option<String> {
    let holds_turns = |name: &str| cluster.topic(name.as_bytes()).is_some_and(|topic| topic.holds_turns);
    Some(format!("{topic}.output")).filter(|outputs| holds_turns(topic) && holds_turns(outputs))
}

/// An output's name is its conversation's, a slash and a fencing token.
async fn list_outputs(client: &Client, named: &Named) -> Result<Vec<Channel>, Failure> {
    let (cluster, prefix) = (client.ready().await?, format!("{}/", named.channel));
    let mut outputs = Vec::new();
    let Some(topic) = outputs_topic(&cluster, &named.topic).filter(|_| prefix.len() < MAX_NAME_BYTES) else {
        return Ok(outputs);
    };
    let mut listing = client.list(&topic, &prefix);
    while let Some(page) = listing.next_page().await? {
        let names = page.iter().filter_map(|channel| str::from_utf8(&channel.name).ok());
        let own = names.filter(|name| name[prefix.len()..].bytes().all(|byte| byte.is_ascii_digit()));
        outputs.extend(own.map(|name| Channel::new(name.to_owned()).in_topic(topic.clone())));
    }
    Ok(outputs)
}
