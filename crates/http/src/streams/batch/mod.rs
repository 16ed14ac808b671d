//! `POST /v1/batch`: many appends in one request, one on each line.
//!
//! 1. The whole body is received and checked, and room is made for all that it will take. A failure up to here has no effect.
//! 2. The lines are [appended](calls), each stream's in their order and all streams at once.
//! 3. The answer has an outcome for each line, which is what a POST of that line alone would have got. But a stream's lines stop at
//!    its first failure, and all lines stop at one whose stream cannot be told.

mod calls;
mod line;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, btree_map};
use std::io::Write;
use std::sync::Arc;

use axum::body::Body;
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use foldhash::{HashMap, HashMapExt};
use futures_util::future::join_all;
use runnel_client::{Bytes, Code, Error};
use runnel_proto::name;
use tokio::task::coop;
use tokio::time::Instant;

use super::asked::{self, Asked};
use super::body::Received;
use super::receipt::Receipt;
use super::terms::Head;
use super::{Streams, compression, json, preconditions, series};
use crate::Problem;
use calls::{Calls, Group, Place, Stream};
use line::Line;

pub const PATH: &str = "/v1/batch";
/// For all of a node's batches together, apart from the beginnings of their bodies.
pub const ROOM_BYTES: usize = 256 << 20;
const MAX_BYTES: usize = 8 << 20;
const MAX_LINES: usize = 10_000;
/// What a line takes beside its text and its messages: its append, its stream's future, its call, and its outcome.
const LINE_BYTES: usize = 2_048;

#[derive(Default)]
struct Batch<'a> {
    /// Each line's number, and its receipt once it has one.
    outcomes: Vec<(usize, Option<Receipt>)>,
    streams: Vec<Stream>,
    /// By the index of the client.
    groups: BTreeMap<usize, Group<'a>>,
    /// Whether a line has failed that may have been any stream's.
    is_stopped: bool,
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
    asked.check_sends_anywhere()?;
    let began = Instant::now();
    let mut body = streams
        .batches
        .receive(asked.caller.subject_id(), (asked.version, &asked.headers), body, MAX_BYTES)
        .await?;
    let (received, bytes) = (Instant::now(), body.bytes.clone());
    let mut batch = Batch::read(streams, asked, &bytes, &mut body).await?;
    asked.caller.confirm()?;

    let read = Instant::now();
    let deadline = read + series::PATIENCE;
    let calls =
        Calls { server: streams, caller: &asked.caller, body: &bytes, streams: &batch.streams, deadline };
    let receipts = join_all(batch.groups.into_values().map(|group| calls.make(group))).await;
    let stored = Instant::now();
    for (index, receipt) in receipts.into_iter().flatten() {
        batch.outcomes[index].1 = Some(receipt);
    }
    let (status, text) = answer(&batch.outcomes);
    let spans = [received - began, read - received, stored - read, stored.elapsed()];
    let [receive, read, store, answer] = spans.map(|span| span.as_secs_f64() * 1e3);
    let timing =
        format!("receive;dur={receive:.2}, read;dur={read:.2}, store;dur={store:.2}, answer;dur={answer:.2}");
    let response =
        (status, [("content-type", "application/json"), ("server-timing", &timing)], text).into_response();
    Ok(compression::compress(&asked.headers, response).await)
}

impl<'a> Batch<'a> {
    async fn read(
        streams: &Streams,
        asked: &Asked,
        bytes: &'a Bytes,
        body: &mut Received<'_>,
    ) -> Result<Batch<'a>, Problem> {
        json::check_not_utf16(bytes)?;
        let count = json::lines(json::text(bytes)).take(MAX_LINES + 1).count();
        if count == 0 {
            return Err(Problem::bad_request("the batch has no lines"));
        }
        if count > MAX_LINES {
            let why = format!("a batch may have {MAX_LINES} lines; split it");
            return Err(Error::new(Code::MessageTooLarge, why).into());
        }
        body.make_room_for_bytes(bytes.len() + count * LINE_BYTES)?;

        let (mut batch, mut known) = (Batch::default(), HashMap::with_capacity(count));
        batch.outcomes.reserve_exact(count);
        for (number, text) in json::lines(json::text(bytes)) {
            let refusal = match batch.add(streams, asked, &mut known, bytes, text) {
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
        bytes: &'a Bytes,
        text: &'a [u8],
    ) -> Result<usize, Problem> {
        let line = Line::parse(bytes, text).inspect_err(|_| self.is_stopped = true)?;
        let (topic, name) = line.target().inspect_err(|_| self.is_stopped = true)?;
        asked::check_names(topic.as_bytes(), name.as_bytes())?;
        let stream = match known.entry((line.keep(topic), line.keep(name))) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(unknown) => {
                let (topic, name) = unknown.key();
                let channel = asked.channel_of_line(topic, name)?;
                let hash = name::hash(topic, name);
                let range = streams.clients.range_of(hash);
                if let btree_map::Entry::Vacant(group) = self.groups.entry(range) {
                    group.insert(Group {
                        client: streams.clients.for_hash(hash).inspect_err(|_| self.is_stopped = true)?,
                        lines: Vec::new(),
                    });
                }
                let has_quota = streams.has_quota(&asked.caller, topic);
                self.streams.push(Stream { channel, has_quota, range, is_stopped: false });
                *unknown.insert(self.streams.len() - 1)
            }
        };
        let Stream { range, is_stopped, .. } = &mut self.streams[stream];
        let (append, posted) = line.append(name).inspect_err(|_| *is_stopped = true)?;
        if self.is_stopped || *is_stopped {
            return Err(series::behind_failure());
        }
        let items: usize = append.messages.iter().map(|message| 1 + message.headers.len()).sum();
        let group = self.groups.get_mut(range).expect("it was made with the stream");
        group.lines.push((Place { text, posted, outcome: self.outcomes.len(), stream }, append.into()));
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
    // No stock client or proxy takes this for a success, or repeats the request because of it.
    (if failed == 0 { StatusCode::OK } else { StatusCode::UNPROCESSABLE_ENTITY }, text)
}
