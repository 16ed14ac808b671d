//! `POST /v1/batch`: many appends in one request, one on each line.
//!
//! 1. The whole body is received and checked, and room is made for all that it will take. A failure up to here has no effect.
//! 2. Each stream's lines are appended as a [`Series`], and all streams at once.
//! 3. The answer has an outcome for each line, which is what a POST of that line alone would have got.

mod line;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io::Write;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use runnel_client::{Append, Bytes, Channel, Client, Code, Error};
use runnel_proto::name;
use tokio::task::coop;

use super::asked::{self, Asked};
use super::body::Received;
use super::caller::Caller;
use super::receipt::{Posted, Receipt};
use super::series::Series;
use super::terms::Head;
use super::{Streams, compression, json, preconditions};
use crate::Problem;
use line::Line;

pub const PATH: &str = "/v1/batch";
/// For all of a node's batches together, apart from the beginnings of their bodies.
pub const ROOM_BYTES: usize = 256 << 20;
const MAX_BYTES: usize = 8 << 20;
const MAX_LINES: usize = 10_000;
/// What a line takes beside its text and its messages: its append, its stream's future, its call, and its outcome.
const LINE_BYTES: usize = 2_048;

/// A batch's lines for one stream.
struct Lines {
    client: Client,
    channel: Channel,
    has_quota: bool,
    appends: Vec<Append>,
    /// For each append, its index among the outcomes.
    places: Vec<(usize, Posted)>,
}

#[derive(Default)]
struct Batch {
    /// Each line's number, and its receipt once it has one.
    outcomes: Vec<(usize, Option<Receipt>)>,
    by_stream: Vec<Lines>,
}

/// It has a task of its own, which goes on if the caller hangs up. So its room is taken for as long as its calls keep its body.
pub async fn append(streams: Arc<Streams>, asked: Asked, body: Body) -> Result<Response, Problem> {
    let task = tokio::spawn(async move { receive_and_append(&streams, &asked, body).await });
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

async fn receive_and_append(streams: &Streams, asked: &Asked, body: Body) -> Result<Response, Problem> {
    if asked.method != Method::POST {
        let problem = Problem::new(StatusCode::METHOD_NOT_ALLOWED, "a batch is a POST");
        return Ok(([(header::ALLOW, "POST")], problem).into_response());
    }
    preconditions::allow_only(&asked.headers, &[])?;
    asked.check_batch_head()?;
    let mut body =
        streams.batches.receive(asked.caller.subject_id(), &asked.headers, body, MAX_BYTES).await?;
    let Batch { mut outcomes, by_stream } = Batch::read(streams, asked, &mut body).await?;
    asked.caller.confirm()?;

    let mut under_way = FuturesUnordered::new();
    for lines in by_stream {
        under_way.push(lines.append(streams, &asked.caller));
    }
    while let Some(receipts) = under_way.next().await {
        for (index, receipt) in receipts {
            outcomes[index].1 = Some(receipt);
        }
    }
    let (status, text) = answer(&outcomes);
    let response = (status, [(header::CONTENT_TYPE, "application/json")], text).into_response();
    Ok(compression::compress(&asked.headers, response).await)
}

impl Lines {
    /// Gives each line's receipt, with its index among the outcomes.
    async fn append(self, streams: &Streams, caller: &Caller) -> Vec<(usize, Receipt)> {
        let Lines { client, channel, has_quota, appends, places } = self;
        let series = Series { streams, caller, client: &client, channel: &channel, has_quota };
        let (mut places, mut receipts) = (places.into_iter(), Vec::with_capacity(appends.len()));
        let take = |outcome| {
            receipts.extend(places.next().map(|(index, posted)| (index, Receipt::new(posted, outcome))));
        };
        series.append(&appends, take).await;
        receipts
    }
}

impl Batch {
    async fn read(streams: &Streams, asked: &Asked, body: &mut Received<'_>) -> Result<Batch, Problem> {
        let bytes = body.bytes.clone();
        json::check_not_utf16(&bytes)?;
        let count = json::lines(json::text(&bytes)).take(MAX_LINES + 1).count();
        if count == 0 {
            return Err(Problem::bad_request("the batch has no lines"));
        }
        if count > MAX_LINES {
            let why = format!("a batch may have {MAX_LINES} lines; split it");
            return Err(Error::new(Code::MessageTooLarge, why).into());
        }
        body.make_room_for_bytes(bytes.len() + count * LINE_BYTES)?;

        let (mut batch, mut known) = (Batch::default(), HashMap::with_capacity(count));
        for (number, text) in json::lines(json::text(&bytes)) {
            let refusal = match Line::parse(&bytes, text)
                .and_then(|line| batch.add(streams, asked, &mut known, line))
            {
                Ok(0) => None,
                Ok(more_items) => body.make_room_for(more_items).map(|()| None)?,
                Err(problem) => Some(problem.into()),
            };
            batch.outcomes.push((number, refusal));
            coop::consume_budget().await;
        }
        Ok(batch)
    }

    /// Returns how many messages and headers the line has beyond its first message.
    fn add(
        &mut self,
        streams: &Streams,
        asked: &Asked,
        known: &mut HashMap<(Bytes, Bytes), usize>,
        line: Line,
    ) -> Result<usize, Problem> {
        let (topic, name) = line.target()?;
        asked::check_names(topic.as_bytes(), name.as_bytes())?;
        let stream = match known.entry((line.keep(topic), line.keep(name))) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => {
                let (topic, name) = unknown.key();
                let channel = asked.channel_of_line(topic, name)?;
                let client = streams.clients.for_hash(name::hash(topic, name))?;
                let has_quota = streams.has_quota(&asked.caller, topic);
                let (appends, places) = (Vec::with_capacity(1), Vec::with_capacity(1));
                self.by_stream.push(Lines { client, channel, has_quota, appends, places });
                *unknown.insert(self.by_stream.len() - 1)
            }
        };
        let (append, posted) = line.append(name)?;
        let items: usize = append.messages.iter().map(|message| 1 + message.headers.len()).sum();
        self.by_stream[stream].appends.push(append);
        self.by_stream[stream].places.push((self.outcomes.len(), posted));
        Ok(items.saturating_sub(1))
    }
}

/// Written by hand, since a `Value` for each line would cost as much as its append.
fn answer(outcomes: &[(usize, Option<Receipt>)]) -> (StatusCode, Vec<u8>) {
    let receipts = || outcomes.iter().map(|(line, it)| (line, it.as_ref().expect("every line has ended")));
    let failed = receipts().filter(|(_, receipt)| receipt.verdict.is_err()).count();
    let mut text = Vec::with_capacity(128 * outcomes.len());
    let mut write = || -> std::io::Result<()> {
        write!(text, r#"{{"failed":{failed},"outcomes":["#)?;
        for (index, (line, receipt)) in receipts().enumerate() {
            let status = receipt.verdict.as_ref().map_or_else(|problem| problem.status, |status| *status);
            let comma = if index == 0 { "" } else { "," };
            write!(text, "{comma}\n{{\"line\":{line},\"status\":{}", status.as_str())?;
            if let Some(offset) = receipt.end {
                write!(text, r#","offset":"{offset}""#)?;
            }
            if receipt.is_closed {
                text.extend(br#","closed":true"#);
            }
            if let Err(problem) = &receipt.verdict {
                write!(text, r#","code":"{}","error":"#, problem.code)?;
                serde_json::to_writer(&mut text, &problem.message)?;
                let numbers = [
                    ("retry_after", problem.retry_after().map(u64::from)),
                    ("producer_epoch", receipt.producer_epoch),
                    ("producer_expected_seq", receipt.gap.map(|(expected, _)| expected)),
                ];
                for (key, number) in numbers {
                    number.map_or(Ok(()), |number| write!(text, r#","{key}":{number}"#))?;
                }
            }
            text.push(b'}');
        }
        text.write_all(b"\n]}\n")
    };
    write().expect("a vector takes anything");
    (if failed == 0 { StatusCode::OK } else { StatusCode::MULTI_STATUS }, text)
}
