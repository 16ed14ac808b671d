//! Keeps the events that the feed refuses, so that no turn waits for the feed.
//!
//! An outbox is a channel among the outputs, which every server may write and commit. The broker never reclaims what is
//! unread, and an outbox is committed only as far as the feed has taken its events. So an event in an outbox counts as
//! reported. The client that has written there forwards it, and if that one ends first, any server does.

use std::time::Duration;

use futures_util::future::join_all;
use runnel_client_core::{Channel, Failure, HoldOperation, LeaseOperation, Operation, Outcome, Reply};
use runnel_proto::Token;
use runnel_proto::name::DEFAULT;
use runnel_proto::wire::{Append, Follow, Send, follow};

use super::report::{EVENTS_AT_ONCE, PATIENCE};
use super::{CHANNELS, Feed, find};
use crate::server::outputs;
use crate::topic::Topic;
use crate::watched::lock;

/// An output's name has a slash, and so is never that of an outbox.
const PREFIX: &str = ".feed-";
/// While the feed refuses, the pause between tries doubles from the first of these to the second.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);
/// So much is forwarded under one lease.
const PAGE_BYTES: u32 = 256 << 10;
const LEASE: Duration = Duration::from_secs(10);

/// The number of the feed's channel whose outbox has this name.
pub fn number_of(name: &[u8]) -> Option<u64> {
    str::from_utf8(name).ok()?.strip_prefix(PREFIX)?.parse().ok().filter(|&it| it < u64::from(CHANNELS))
}

fn channel(topic: &Topic, number: u64) -> Channel {
    Channel::new(format!("{PREFIX}{number}")).in_topic(topic.outputs.clone())
}

pub(super) async fn put(topic: &Topic, number: u64, messages: Vec<Send>) -> Outcome<()> {
    let append = Append { messages, form: Some(outputs::form(topic).await?), ..Append::default() };
    let io = topic.io.ending_by(topic.io.deadline().min(topic.io.now() + PATIENCE));
    io.append(channel(topic, number), append).await?;
    keep_forwarding(topic, number);
    Ok(())
}

/// Looks so often for the outboxes whose clients have ended. That costs as much in a cluster of any size, unlike a sweep.
pub async fn keep_adopting<T>(topic: &Topic, period: Duration) -> T {
    loop {
        topic.io.sleep(period).await;
        if matches!(Feed::of(topic).await, Ok(Some(_))) {
            let looks = (0..CHANNELS.into()).map(async |number| {
                let info = topic.io.inspect(channel(topic, number)).await;
                if info
                    .is_ok_and(|it| it.groups.iter().any(|group| group.name == DEFAULT && group.unread > 0))
                {
                    keep_forwarding(topic, number);
                }
            });
            join_all(looks).await;
        }
    }
}

/// Has one task of this client empty an outbox, however long that takes.
pub fn keep_forwarding(topic: &Topic, number: u64) {
    let key = (topic.name.clone(), number);
    if lock(&topic.registry).outboxes.insert(key.clone(), true).is_some() {
        return;
    }
    let feed = Feed { topic: topic.in_background(), is_of_worker: false, removes: Default::default() };
    topic.io.spawn(async move {
        let (topic, mut pause) = (&feed.topic, FIRST_PAUSE);
        loop {
            lock(&topic.registry).outboxes.insert(key.clone(), false);
            match forward_page(&feed, number).await {
                Ok(true) if !lock(&topic.registry).outboxes[&key] => break,
                Ok(_) => pause = FIRST_PAUSE,
                // The events stay, since this client may only have yet to hear of the feed.
                Err(_) if matches!(Feed::of(topic).await, Ok(None)) => break,
                Err(failure) => {
                    tracing::warn!("events are waiting in the topic {}: {failure}", topic.outputs);
                    topic.io.sleep(pause).await;
                    pause = LONGEST_PAUSE.min(2 * pause);
                }
            }
        }
        lock(&topic.registry).outboxes.remove(&key);
    });
}

/// Says whether the outbox is empty. Clients that do this at once only repeat events.
async fn forward_page(feed: &Feed, number: u64) -> Outcome<bool> {
    let (io, outbox) = (&feed.topic.io, channel(&feed.topic, number));
    let info = io.inspect(outbox.clone()).await?;
    let group = info.groups.iter().find(|group| group.name == DEFAULT && group.unread > 0);
    let Some(after) = group.and_then(|group| group.committed) else { return Ok(true) };
    let start = Some(follow::Start::After(after));
    let follow =
        Follow { start, generation: Some(info.generation), max_bytes: PAGE_BYTES, ..Follow::default() };
    let page = io.follow(outbox.clone(), follow).await?;
    let cluster = io.cluster(Operation::Ready).await?;
    // A topic's limit on a message applies to all of an append.
    let room = find(&feed.topic, &cluster).map_or(0, |it| it.max_message_bytes as usize / 2);
    let largest = page.messages.iter().map(|it| it.body.len()).fold(1, usize::max);
    for some in page.messages.chunks((room / largest).clamp(1, EVENTS_AT_ONCE)) {
        let events = some.iter().map(|it| Send { body: it.body.clone(), headers: Vec::new() });
        // The channel of its own number has just failed.
        feed.store(number + 1, events.collect()).await?;
    }
    // A salvage gives positions to other events. One after this inspect ends the lease.
    let end = page.next_after();
    let Reply::Leased(held) = io.call(Operation::Lease(outbox.clone(), LEASE)).await? else {
        return Err(Failure::unfitting_answer());
    };
    let leased = |operation| io.call(Operation::Leased(outbox.clone(), Token(held.token), operation));
    let committed = async {
        if io.inspect(outbox.clone()).await?.generation == page.generation && held.committed < Some(end) {
            leased(LeaseOperation::Hold(HoldOperation::Commit(end))).await?;
        }
        Ok(false)
    };
    let committed = committed.await;
    _ = leased(LeaseOperation::Detach).await;
    committed
}
