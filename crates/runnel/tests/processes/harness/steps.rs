//! Steps that many tests take with a client. Each fails the test if it does not go as expected.

use std::fmt::Debug;
use std::time::Duration;

use futures_util::future::try_join_all;
use runnel_client::limits::MAX_WAIT;
use runnel_client::{
    Bytes, Channel, Client, Code, Failure, Follow, FollowStart, Followed, GroupInfo, Hold, Message, Outcome,
    Position, ShardId, Start, TopicChange,
};

use super::waiting::{QUIET, in_time, millis, until};

/// Sends the numbers from 1 to `count` without waiting in between.
pub async fn send_numbers(client: &Client, channel: impl Into<Channel>, count: u64) -> Vec<Position> {
    let channel = channel.into();
    try_join_all((1..=count).map(|number| client.send(&channel, number.to_string()))).await.unwrap()
}

/// Bytes that no layer can compress, and that occur nowhere else.
pub fn random_body(length: usize) -> Bytes {
    let mut body = vec![0; length];
    rand::fill(&mut body[..]);
    body.into()
}

pub async fn next(hold: &mut Hold) -> Message {
    in_time("a delivery", hold.next()).await.unwrap()
}

/// Takes exactly the messages at these positions.
pub async fn take(hold: &mut Hold, positions: &[Position]) {
    for position in positions {
        assert_eq!(next(hold).await.position, *position);
    }
}

pub async fn assert_nothing_delivered(hold: &mut Hold) {
    if let Ok(delivered) = tokio::time::timeout(QUIET, hold.next()).await {
        panic!("expected nothing, and got {delivered:?}");
    }
}

/// Commits as a holder that comes and goes. The position is of the channel's present generation.
pub async fn commit(client: &Client, channel: impl Into<Channel>, position: Position) {
    let channel = channel.into();
    let generation = client.inspect(&channel).await.unwrap().generation;
    let hold = client.attach(channel).await.unwrap();
    hold.commit_stored(position, generation).await.unwrap();
    hold.detach().await.unwrap();
}

/// Every message that is held, over as many pages as it takes.
pub async fn read_all(client: &Client, channel: impl Into<Channel>) -> Vec<Message> {
    let (channel, mut start, mut messages) = (channel.into(), Some(Start::Oldest), vec![]);
    while let Some(from) = start {
        let page = client.read(&channel, from, 0).await.unwrap();
        start = page.next_start();
        messages.extend(page.messages);
    }
    messages
}

pub fn positions(messages: &[Message]) -> Vec<Position> {
    messages.iter().map(|message| message.position).collect()
}

/// The state of a channel in a topic with one group.
pub async fn group(client: &Client, channel: impl Into<Channel>) -> GroupInfo {
    let [group] = client.inspect(channel).await.unwrap().groups.try_into().unwrap();
    group
}

pub async fn exists(client: &Client, channel: impl Into<Channel>) -> bool {
    client.inspect(channel).await.unwrap().exists
}

pub async fn until_gone(client: &Client, channel: impl Into<Channel>) {
    let channel = channel.into();
    until("the channel has expired", async || !exists(client, &channel).await).await;
}

pub fn topic(name: &str) -> TopicChange {
    TopicChange { name: name.into(), ..TopicChange::default() }
}

pub fn topic_with_idle(name: &str, idle: Duration) -> TopicChange {
    TopicChange { idle: Some(millis(idle)), ..topic(name) }
}

/// Endless names of channels in one shard.
pub fn names_in(client: &Client, shard: ShardId, topic: &str, prefix: &str) -> impl Iterator<Item = String> {
    let names = (0..).map(move |number| format!("{prefix}-{number}"));
    names.filter(move |name| client.locate((topic, name.as_str())).unwrap().shard == shard)
}

/// The shards that own channels.
pub async fn shards(client: &Client) -> Vec<ShardId> {
    client.ready().await.unwrap().shards[1..].iter().map(|shard| ShardId(shard.id)).collect()
}

#[track_caller]
pub fn assert_refused<T: Debug>(outcome: Outcome<T>, code: Code) {
    match outcome {
        Err(Failure::Refused(error)) if error.code() == code => assert!(!error.message.is_empty()),
        other => panic!("expected a refusal with {code:?}, and got {other:?}"),
    }
}

/// A follow from the start, which waits for as long as one can.
pub fn waiting() -> Follow {
    Follow { wait: MAX_WAIT, ..Follow::default() }
}

pub fn going_on(after: Position) -> Follow {
    Follow { start: Some(FollowStart::After(after)), goes_on: true, ..waiting() }
}

pub fn followed(answer: &Followed) -> Vec<Position> {
    answer.messages.iter().filter_map(|message| message.position).collect()
}
