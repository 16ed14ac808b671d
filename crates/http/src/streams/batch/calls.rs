//! Makes a batch's appends.
//!
//! Each stream's lines are one [chain](crate::streams::series), and nearly all are stored at the first try. Those of all of a client's
//! streams are made and awaited together, and no copy is kept. Any other stream's lines are read again, and go on as a series.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use runnel_client::{Append, Appended, Bytes, Channel, Client, Outcome};
use tokio::time::Instant;

use super::line::Line;
use crate::streams::Streams;
use crate::streams::caller::Caller;
use crate::streams::receipt::{Posted, Receipt};
use crate::streams::retries::{Writer, is_stored};
use crate::streams::series;

/// How many calls are made in one turn of a client's lock, unless a chain goes on.
const TURN_CALLS: usize = 256;

pub struct Stream {
    pub channel: Channel,
    pub has_quota: bool,
    /// The index of its client.
    pub range: usize,
    /// Whether one of its lines has failed the checks.
    pub is_stopped: bool,
}

/// A line that has passed the checks.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub text: &'a [u8],
    pub posted: Posted,
    /// Its index among the outcomes, and that of its stream.
    pub outcome: usize,
    pub stream: usize,
}

/// The lines that go through one client.
pub struct Group<'a> {
    pub client: Client,
    pub lines: Vec<(Place<'a>, Box<Append>)>,
}

/// What a batch's groups share.
pub struct Calls<'a> {
    pub server: &'a Streams,
    pub caller: &'a Caller,
    pub body: &'a Bytes,
    pub streams: &'a [Stream],
    pub deadline: Instant,
}

/// Each with its index among the outcomes.
type Receipts = Vec<(usize, Receipt)>;
/// By their stream: lines, and the outcomes of their first tries.
type Unsettled<'a> = BTreeMap<usize, (Vec<Place<'a>>, Vec<Outcome<Appended>>)>;

impl<'a> Calls<'a> {
    pub async fn make(&self, Group { client, mut lines }: Group<'a>) -> Receipts {
        lines.sort_by_key(|(place, _)| place.stream);
        let places = Vec::from_iter(lines.iter().map(|(place, _)| *place));
        let (mut lines, mut under_way) = (lines.into_iter(), Vec::new());
        while let left @ [_, ..] = lines.as_slice() {
            let last = left[left.len().min(TURN_CALLS) - 1].0.stream;
            let count = left.partition_point(|(place, _)| place.stream <= last);
            if !under_way.is_empty() {
                tokio::task::yield_now().await;
            }
            let with_channel =
                |(place, append): (Place, _)| (self.streams[place.stream].channel.clone(), append);
            under_way.push(client.try_append_all(lines.by_ref().take(count).map(with_channel).collect()));
        }
        let mut outcomes = Vec::with_capacity(places.len());
        for appends in under_way {
            outcomes.extend(appends.await);
        }
        let failed = places.iter().zip(&outcomes).filter(|(_, outcome)| !is_stored(outcome));
        let troubled = BTreeSet::from_iter(failed.map(|(place, _)| place.stream));
        let (mut receipts, mut unsettled) = (Vec::with_capacity(places.len()), Unsettled::new());
        for (place, outcome) in places.into_iter().zip(outcomes) {
            if troubled.contains(&place.stream) {
                let (places, outcomes) = unsettled.entry(place.stream).or_default();
                places.push(place);
                outcomes.push(outcome);
            } else {
                receipts.push((place.outcome, Receipt::new(place.posted, outcome.map_err(Into::into))));
            }
        }
        receipts.extend(self.settle(&client, unsettled).await);
        receipts
    }

    async fn settle(&self, client: &Client, unsettled: Unsettled<'a>) -> Receipts {
        let all = unsettled.into_iter().map(|(stream, (places, first_tries))| {
            self.settle_stream(client, &self.streams[stream], places, first_tries)
        });
        join_all(all).await.into_iter().flatten().collect()
    }

    async fn settle_stream(
        &self,
        client: &Client,
        Stream { channel, has_quota, .. }: &Stream,
        places: Vec<Place<'a>>,
        first_tries: Vec<Outcome<Appended>>,
    ) -> Receipts {
        let mut appends = Vec::with_capacity(places.len());
        for place in &places {
            let read = Line::parse(self.body, place.text).and_then(|line| line.append(channel.name()));
            appends.push(read.expect("the line has been read before").0);
            tokio::task::coop::consume_budget().await;
        }
        let (streams, caller, has_quota) = (self.server, self.caller, *has_quota);
        let writer = Writer { streams, caller, client, channel, has_quota, has_parts: false };
        let (mut places, mut receipts) = (places.into_iter(), Vec::with_capacity(appends.len()));
        let take = |outcome| {
            receipts.extend(places.next().map(|it| (it.outcome, Receipt::new(it.posted, outcome))));
        };
        series::append(writer, &appends, first_tries, self.deadline, take).await;
        receipts
    }
}
