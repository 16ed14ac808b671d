//! The same appends in batches, as agent servers would make them.
//!
//! Each writer owns some streams, and has one batch under way. That has all of its messages that have become due, so a slow
//! answer delays the later ones, and their waits show it. A tenth of all messages go to one stream of each writer.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::Deserialize;

use crate::Load;

const MAX_LINES: usize = 10_000;
/// The least time between a writer's batches, in nanoseconds.
const INTERVAL: u64 = 10_000_000;
/// As a model's chunk of JSON has.
const BODY_BYTES: usize = 90;

#[derive(Clone, Copy)]
pub struct Batches {
    pub writers: usize,
    pub has_producers: bool,
}

#[derive(Deserialize)]
struct Answer<'a> {
    failed: usize,
    #[serde(borrow)]
    outcomes: Vec<Outcome<'a>>,
}

#[derive(Deserialize)]
struct Outcome<'a> {
    line: usize,
    status: u16,
    offset: Option<&'a str>,
}

pub fn put_body(text: &mut Vec<u8>, id: usize) {
    text.extend(br#"{"text":""#);
    text.extend(crate::body(id, BODY_BYTES - 11));
    text.extend(br#""}"#);
}

impl Batches {
    /// The writer is the same for the message and for its stream, since the streams are a multiple of the writers.
    pub fn stream_of(self, id: usize, streams: usize) -> usize {
        if (id / self.writers).is_multiple_of(10) { id % self.writers } else { id % streams }
    }

    /// Sends one writer's messages among `ids`. Each answer must put each message at the position that is its turn.
    pub async fn write(self, load: Arc<Load>, writer: usize, ids: Range<usize>, due: impl Fn(usize) -> u64) {
        let (mut ids, streams) = (ids.filter(|id| id % self.writers == writer).peekable(), load.route.len());
        let mut earliest = load.now() + INTERVAL * writer as u64 / self.writers as u64;
        while let Some(&first) = ids.peek() {
            tokio::time::sleep(Duration::from_nanos(earliest.max(due(first)).saturating_sub(load.now())))
                .await;
            let (now, mut text, mut lines) = (load.now(), Vec::new(), Vec::new());
            earliest = now + INTERVAL;
            while lines.len() < MAX_LINES
                && let Some(id) = ids.next_if(|&id| id == first || due(id) <= now)
            {
                let stream = self.stream_of(id, streams);
                let seq = load.sent[stream].fetch_add(1, Relaxed);
                write!(text, r#"{{"stream":"s{stream}","json":"#).unwrap();
                put_body(&mut text, id);
                if self.has_producers {
                    write!(text, r#","producer_id":"agent","producer_epoch":0,"producer_seq":{seq}"#)
                        .unwrap();
                }
                text.extend(b"}\n");
                lines.push((id, seq + 1));
            }
            loop {
                let began = load.now();
                let answer = load
                    .request_at(&load.pool, "POST /v1/batch", writer, &text)
                    .await
                    .expect("no node answers");
                load.requests.lock().unwrap().add(load.now() - began, &answer.server_timing);
                let Answer { failed, outcomes } = serde_json::from_slice(&answer.body).unwrap();
                if failed > 0 {
                    let failure = String::from_utf8_lossy(&answer.body);
                    let failure = failure.lines().find(|line| line.contains("\"error\"")).unwrap_or_default();
                    assert!(self.has_producers, "without producers a batch can't be repeated: {failure}");
                    *load.last_error.lock().unwrap() = failure.into();
                    load.retries.fetch_add(1, Relaxed);
                    tokio::time::sleep(Duration::from_millis(20)).await;
                    continue;
                }
                let now = load.now();
                assert_eq!(outcomes.len(), lines.len());
                for ((number, outcome), &(id, seq)) in (1..).zip(outcomes).zip(&lines) {
                    let end: u64 = outcome.offset.unwrap().split_once('-').unwrap().1.parse().unwrap();
                    let is_repeat = self.has_producers && outcome.status == 204;
                    assert!(outcome.line == number && (end == seq || is_repeat && end > seq), "message {id}");
                    load.acked[id].store(now, Relaxed);
                }
                break;
            }
        }
    }
}
