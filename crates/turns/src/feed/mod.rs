//! The feed: an event for each turn's end, each trim and each deletion, in the topic `TOPIC.feed`.
//!
//! It is on while that topic has a group. Every client has the list of topics, so no server needs a setting, and a
//! cluster without a feed pays no call.
//!
//! One rule keeps it complete: **whoever puts a finished turn out of the next worker's sight reports it first.** That is
//! a worker before a commit or a checkpoint, a trim, and a deletion. The broker lends a conversation until its records
//! are committed, and never expires it before. So a worker that dies before its report is followed by one that makes it.
//!
//! A removal is reported after its point of no return. That leaves an uncommitted record, so a worker reports it too.
//!
//! An event is a function of stored records alone, so all copies of one key are equal.
//!
//! | Module | Job |
//! |---|---|
//! | `report` | Makes events, and stores them |
//! | `outbox` | Keeps a worker's events while the feed refuses them |
//! | `deletion` | Closes a conversation, reports its turns, and deletes it |
//! | `damaged` | Finds those turns among damaged records |
//! | `consumer` | Gives a group's events to a host in batches |
//! | `follower` | Keeps track of what a standby is owed |

pub mod consumer;
mod damaged;
pub mod deletion;
pub mod follower;
pub mod outbox;
mod report;

pub use report::Feed;
use runnel_client_core::{Operation, Outcome};
use runnel_proto::Code;
use runnel_proto::wire::{self, Cluster, TopicChange};

use crate::io::{refused, unless};
use crate::topic::{Topic, check_label};

/// A feed has so many channels. That bounds how many processes can share a group's work.
const CHANNELS: u32 = 64;
/// After a sink's death its channels wait for so many milliseconds at most. No event is poison, so none is parked.
const BACKOFF: u64 = 1_000;

fn name_of(topic: &Topic) -> String {
    format!("{}.feed", topic.name)
}

/// The feed's own topic, if the feed is on.
pub fn find<'a>(topic: &Topic, cluster: &'a Cluster) -> Option<&'a wire::Topic> {
    cluster.feed_of(&topic.name)
}

/// Refuses the settings under which a sink that stalls would hold up turns, or be parked.
pub fn check(topic: &Topic, cluster: &Cluster) -> Outcome<()> {
    let Some(feed) = find(topic, cluster) else { return Ok(()) };
    let limits = feed.max_unread_messages | feed.max_unread_bytes | feed.max_topic_unread_bytes;
    let harm = if limits | feed.quota_stored_bytes != 0 {
        "would let a stalled sink delay turns; remove its limits on what is unread and stored"
    } else if feed.max_attempts != 0 {
        "would park a sink; set its max_attempts to 0"
    } else {
        return Ok(());
    };
    Err(refused(Code::BadRequest, format!("the topic {} {harm}", feed.name)))
}

/// Turns the feed on, and has it keep each event until this group has consumed it.
pub async fn subscribe(topic: Topic, group: String) -> Outcome<()> {
    check_label("a group's name", &group)?;
    let (io, name) = (&topic.io, name_of(&topic));
    let cluster = io.cluster(Operation::Describe).await?;
    let holds_turns = |name: &str| cluster.topic(name.as_bytes()).is_some_and(|it| it.holds_turns);
    let may_be_hidden = cluster.hides_topics && cluster.topic(topic.name.as_bytes()).is_none();
    if !holds_turns(&topic.name) && !may_be_hidden {
        let why = format!("no server has opened the topic {} for turns yet", topic.name);
        return Err(refused(Code::BadRequest, why));
    }
    if holds_turns(&name) {
        return Err(refused(
            Code::BadRequest,
            format!("the topic {name} has conversations, so it can be no feed"),
        ));
    }
    check(&topic, &cluster)?;
    if find(&topic, &cluster).is_some_and(|feed| feed.group(group.as_bytes()).is_some()) {
        return Ok(());
    }
    let change = TopicChange { name, add_groups: vec![group], ..TopicChange::default() };
    let creation = TopicChange { backoff: Some(BACKOFF / 10), max_backoff: Some(BACKOFF), ..change.clone() };
    if unless(&[Code::TopicExists], io.call(Operation::CreateTopic(creation)).await)?.is_none() {
        io.call(Operation::SetTopic(change)).await?;
    }
    io.cluster(Operation::Describe).await.map(drop)
}
