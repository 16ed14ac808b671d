//! Gives a group's events to a host in batches. It is a member of a pool on the feed's channels.
//!
//! Each pull is answered with a JSON array of events. The next pull says that the host has stored them, and only then
//! are they committed. No loan is ever failed: a host that gives up ends the call, and the events are lent again.
//!
//! A follower's arrays have the lines of an [export](crate::conversation::transfer::follow) instead, as strings. Its
//! batch may take several pulls.
//!
//! An empty array follows each commit, and each second without a batch. A host can stop there, and repeats nothing.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use runnel_client_core::{
    ANY_GENERATION, Channel, Failure, HoldOperation, Instant, Operation, Outcome, Pool,
};
use runnel_proto::wire::{Cluster, Follow, Followed, follow};
use runnel_proto::{Code, Position};
use serde::Deserialize;

use super::follower::Follower;
use super::{CHANNELS, find, name_of};
use crate::io::{Event, Io, Loan, Member, race, refused};
use crate::json::{Fields, to_line};
use crate::request::Control;
use crate::topic::{Topic, check_label};
use crate::watched::Watched;

/// Another member gets the channels of one that is frozen for this long. A slow sink keeps them.
const DEADLINE: Duration = Duration::from_secs(30);
const HEARTBEAT: Duration = Duration::from_secs(1);
/// A batch waits this long for the reads and the commits of its channels, so that one shard cannot hold up the others.
const PATIENCE: Duration = Duration::from_secs(5);
/// A backlog's batches wait only this long for their loans.
const BACKLOG_LINGER: Duration = Duration::from_millis(50);
/// A batch has about so much of each channel at most, which is 800 events.
const PAGE_BYTES: u32 = 256 << 10;

#[derive(Deserialize)]
pub struct Consume {
    group: String,
    /// For how many milliseconds a batch's first event waits for others.
    linger: u32,
    /// Whether to give the lines that keep a standby up to date, in place of the events.
    #[serde(default)]
    follows: bool,
}

struct Consumer {
    io: Io,
    feed: String,
    member: Member,
    loans: Vec<Loan>,
    extended_at: Instant,
}

/// Ends only by a failure.
pub async fn consume(topic: Topic, call: u64, control: Watched<Control>, request: Consume) -> Outcome<()> {
    let (io, feed, Consume { group, linger, follows }) = (topic.io.clone(), name_of(&topic), request);
    check_label("a group's name", &group)?;
    let has_group =
        |cluster: Arc<Cluster>| find(&topic, &cluster).is_some_and(|it| it.group(group.as_bytes()).is_some());
    // A client that knows the group begins also during an outage. Another may have yet to hear of it.
    if !has_group(io.cluster(Operation::Ready).await?) && !has_group(io.cluster(Operation::Describe).await?) {
        let why = format!("the feed of the topic {} has no group {group:?}; subscribe it first", topic.name);
        return Err(refused(Code::UnknownGroup, why));
    }
    // A loan only says whose channel it is. With a longer turn it would be pushed the whole backlog for each batch.
    let pool = Pool::new().in_topic(feed.clone()).for_group(group.clone()).room(CHANNELS).turn(1);
    let member = io.join(pool.deadline(DEADLINE), None);
    let mut consumer = Consumer { io: io.clone(), feed, member, loans: Vec::new(), extended_at: io.now() };
    let pulled = || control.until(|it| std::mem::take(&mut it.is_pulled).then_some(()));
    let linger = Duration::from_millis(linger.into());
    let (mut due, mut next_linger, mut follower) =
        (None, linger, follows.then(|| Follower::new(&topic, &group)));
    loop {
        consumer.keeping_loans(pulled()).await;
        let heartbeat = io.now() + HEARTBEAT;
        if due.is_none() && consumer.await_loan().await? {
            due = Some(io.now() + next_linger);
        }
        if let Some(due) = due {
            io.sleep(due.min(heartbeat).saturating_duration_since(io.now())).await;
            consumer.take_loans()?;
        }
        if due.take_if(|due| *due <= io.now()).is_some() {
            let give = |data: String| {
                io.emit(Event::Pulled { call, data });
                pulled()
            };
            let pages = consumer.read(follower.as_ref()).await?;
            let ends = if let Some(follower) = &mut follower {
                for (loan, page) in consumer.loans.iter().zip(&pages) {
                    follower.take(&loan.name, page.as_deref());
                }
                consumer.keeping_loans(follower.pay(give)).await?;
                follower.settled(consumer.loans.iter().map(|loan| &*loan.name))
            } else {
                let events = pages.iter().flatten().flat_map(|page| events_in(page));
                consumer
                    .keeping_loans(give(to_line(format!("[{}]", Vec::from_iter(events).join(",")))))
                    .await;
                Vec::from_iter(pages.iter().map(|page| last_of(page.as_ref()?)))
            };
            next_linger = if pages.iter().flatten().any(|page| Some(page.next_after()) < page.end) {
                linger.min(BACKLOG_LINGER)
            } else if pages.iter().any(Option::is_none) {
                linger.max(HEARTBEAT)
            } else if ends.contains(&None) {
                // A channel that is held up is lent again at once.
                linger.max(BACKLOG_LINGER)
            } else {
                linger
            };
            consumer.commit(ends).await;
        }
        io.emit(Event::Pulled { call, data: "[]".into() });
    }
}

fn last_of(page: &Followed) -> Option<Position> {
    page.messages.last()?.position
}

/// Anybody who may send can store anything, and that must not stall a sink.
pub(super) fn events_in(page: &Followed) -> impl Iterator<Item = &str> {
    page.messages.iter().filter_map(|message| {
        let body = str::from_utf8(&message.body).ok();
        let event = body.filter(|body| Fields::of(body).get::<&str>("key").is_some());
        if event.is_none() {
            tracing::warn!("passing over a message of the feed that is no event");
        }
        event
    })
}

impl Consumer {
    /// Extends the loans for as long as the work takes.
    async fn keeping_loans<T>(&mut self, work: impl Future<Output = T>) -> T {
        let beats = async {
            loop {
                self.io
                    .sleep((self.extended_at + DEADLINE / 4).saturating_duration_since(self.io.now()))
                    .await;
                self.loans.iter().for_each(|loan| drop(loan.call(HoldOperation::Extend(DEADLINE))));
                self.extended_at = self.io.now();
            }
        };
        race(beats, work).await
    }

    /// Says whether one has come before the next heartbeat.
    async fn await_loan(&mut self) -> Outcome<bool> {
        let loan = self.io.within(HEARTBEAT, self.member.next()).await;
        self.loans.extend(loan.transpose().map_err(Failure::Refused)?);
        Ok(!self.loans.is_empty())
    }

    fn take_loans(&mut self) -> Outcome<()> {
        while let Some(loan) = self.member.next().now_or_never() {
            self.loans.push(loan.map_err(Failure::Refused)?);
        }
        self.loans.retain(|loan| !loan.is_lost());
        Ok(())
    }

    /// Gives a page for each loan, unless its shard is in trouble. That channel is lent again after the batch.
    async fn read(&self, follower: Option<&Follower>) -> Outcome<Vec<Option<Box<Followed>>>> {
        let io = self.io.ending_by(self.io.now() + PATIENCE);
        let reads = self.loans.iter().map(|loan| {
            let channel = Channel::new(loan.name.clone()).in_topic(self.feed.clone());
            let read = follower.and_then(|it| it.read_to(&loan.name)).filter(|it| it.0 > loan.held.committed);
            // The loan has just given its position, so no restore can have undone that.
            let (after, generation) = read.unwrap_or((loan.held.committed, ANY_GENERATION));
            let (start, generation) = (Some(follow::Start::After(after)), Some(generation));
            io.follow(channel, Follow { start, generation, max_bytes: PAGE_BYTES, ..Follow::default() })
        });
        let pages = join_all(reads).await.into_iter().map(|page| match page {
            Err(failure) if failure.code() != Code::Forbidden => {
                tracing::warn!("could not read a channel of the topic {}: {failure}", self.feed);
                Ok(None)
            }
            page => page.map(Some),
        });
        pages.collect()
    }

    /// Gives all loans back. The events of a commit that fails come again.
    async fn commit(&mut self, ends: Vec<Option<Position>>) {
        let commits = self.loans.iter().zip(ends).filter_map(|(loan, end)| {
            Some(loan.call(HoldOperation::Commit(end.filter(|&it| it > loan.held.committed)?)))
        });
        self.io.within(PATIENCE, join_all(commits)).await;
        self.loans.clear();
    }
}
