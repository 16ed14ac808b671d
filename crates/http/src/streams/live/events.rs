//! Server-sent events. A step is a `data` event if it has something to show, and then a `control` event.
//!
//! Both have the offset as their id, so an `EventSource` that is cut anywhere comes back for exactly what
//! it lacks. The stream ends of itself only between steps.
//!
//! The first event of a response always has an id. By the HTML standard an event without one takes the
//! previous id of the same response, so a first event without one would make the reader forget its offset.

use std::convert::Infallible;
use std::io::Write;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::stream::{self, BoxStream, Stream, StreamExt};
use runnel_client::{Bytes, Form, Position};
use serde_json::{Value, json};
use tokio::time::{Instant, Sleep};

use super::cursor::Cursor;
use super::step::{Source, Step};
use crate::Problem;
use crate::listener::Exchange;
use crate::streams::seam::{Owed, Seam, has_seams, only_continues};
use crate::streams::{headers, json};

/// Ends the id of the event which says that the channel is closed.
pub const CLOSED_ID: &str = ";closed";
/// Keeps proxies from closing a quiet stream, and lets either end notice that the other has gone.
const HEARTBEAT: Duration = Duration::from_secs(15);
/// Steps are copied into one write up to this. A larger event is not copied for each reader.
const WRITE_BYTES: usize = 16 << 10;
const HEADERS: [(&str, &str); 3] = [
    ("content-type", "text/event-stream"),
    ("cache-control", "no-cache, no-store, no-transform"),
    ("x-accel-buffering", "no"),
];

pub async fn respond(
    exchange: Arc<Exchange>,
    cursor: Cursor,
    is_text: bool,
    owed: Owed,
    first: Step,
    source: impl Source,
) -> Result<Response, Problem> {
    let seam = owed.into_seam();
    let is_inside = seam.as_ref().is_some_and(|(_, seam)| seam.is_empty());
    let mut writer =
        Writer { source, cursor, is_text, next: Some(Arc::new(first)), seam, is_inside, is_done: false };
    writer.find_seam().await?;
    let writes = stream::unfold(writer, async |mut writer| Some((writer.next().await?, writer)));
    let heartbeat = Box::pin(tokio::time::sleep(HEARTBEAT));
    let events = Events { exchange, writes: Some(writes.boxed()), rest: None, heartbeat, has_begun: false };
    let mut response = (HEADERS, Body::from_stream(events.map(Ok::<_, Infallible>))).into_response();
    if !is_text {
        response.headers_mut().insert(headers::SSE_ENCODING, HeaderValue::from_static("base64"));
    }
    Ok(response)
}

/// A stream that ends at once, with its connection, so that the next try may reach another node.
pub fn only_end(problem: &Problem, last_id: &str) -> Response {
    let event = [format!("id:{last_id}\n").as_bytes(), &ended(problem)].concat();
    (HEADERS, [(header::CONNECTION, "close")], event).into_response()
}

fn ended(problem: &Problem) -> Bytes {
    let reason = json!({ "code": problem.code, "error": problem.message });
    format!("event: problem\ndata:{reason}\n\n").into()
}

pub fn is_text(form: &Form) -> bool {
    json::is_json(&form.content_type)
        || form.content_type.get(..5).is_some_and(|kind| kind.eq_ignore_ascii_case("text/"))
}

/// Bytes to write, and any that must follow them at once.
type Writing = (Bytes, Option<Bytes>);

struct Events {
    exchange: Arc<Exchange>,
    /// Gone once the read is over.
    writes: Option<BoxStream<'static, Writing>>,
    rest: Option<Bytes>,
    heartbeat: Pin<Box<Sleep>>,
    /// Whether the first step, which is always at hand and has an id, has been written.
    has_begun: bool,
}

impl Stream for Events {
    type Item = Bytes;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        let events = self.get_mut();
        let (None, Some(writes)) = (&events.rest, &mut events.writes) else {
            return Poll::Ready(events.rest.take());
        };
        if std::mem::replace(&mut events.has_begun, true)
            && let Poll::Ready(why) = events.exchange.poll_over(context)
        {
            events.writes = None;
            return Poll::Ready(Some(ended(&why.into())));
        }
        let (first, rest) = match writes.poll_next_unpin(context) {
            Poll::Ready(writing) => writing.unzip(),
            Poll::Pending => {
                ready!(events.heartbeat.as_mut().poll(context));
                (Some(Bytes::from_static(b":\n\n")), None)
            }
        };
        events.rest = rest.flatten();
        events.heartbeat.as_mut().reset(Instant::now() + HEARTBEAT);
        Poll::Ready(first)
    }
}

struct Writer<S> {
    source: S,
    cursor: Cursor,
    /// As the response's head has said.
    is_text: bool,
    /// Taken from the source and not yet written.
    next: Option<Arc<Step>>,
    /// The seam of a text stream, and the position at which it lies.
    seam: Option<(Position, Seam)>,
    /// The reader has had the start of a character by other means, and no other character has begun since.
    is_inside: bool,
    is_done: bool,
}

impl<S: Source> Writer<S> {
    async fn next(&mut self) -> Option<Writing> {
        match self.take_step().await {
            Ok(()) => self.next.is_some().then(|| self.gather()),
            Err(problem) => {
                (self.next, self.is_done) = (None, true);
                Some((ended(&problem), None))
            }
        }
    }

    /// Waits until `next` can be written, or nothing more will come.
    async fn take_step(&mut self) -> Result<(), Problem> {
        while self.next.is_none() && !self.is_done {
            self.next = Some(self.source.next().await?).filter(|step| step.is_news);
        }
        self.find_seam().await
    }

    /// The seam is unknown at the start of a response, and when a holder is given messages again.
    async fn find_seam(&mut self) -> Result<(), Problem> {
        if let Some(step) = self.next.as_ref().filter(|step| self.seam_before(step).is_none()) {
            let (client, channel) = self.source.origin();
            // Boxed, or every idle reader would have room for it.
            self.seam = Some((step.chunk.after, Box::pin(Seam::before(&step.chunk, client, channel)).await?));
        }
        Ok(())
    }

    fn seam_before(&self, step: &Step) -> Option<Seam> {
        match &self.seam {
            _ if !has_seams(&step.chunk) => Some(Seam::default()),
            Some((at, seam)) if *at == step.chunk.after => Some(seam.clone()),
            _ => None,
        }
    }

    fn gather(&mut self) -> Writing {
        let mut text = Vec::new();
        while let Some(step) = self.next.take() {
            // A holder's read goes on into the channel's next life, which may be of another type, and so may a
            // channel that was waited for. The reader must come back for a head that says so.
            if !step.chunk.messages.is_empty() && is_text(&step.chunk.form) != self.is_text {
                self.is_done = true;
                text.extend(ended(&Problem::unavailable("the content type has changed; go on from here")));
                break;
            }
            let Some(seam) = self.seam_before(&step) else {
                self.next = Some(step);
                break;
            };
            let has_text = step.chunk.messages.iter().any(|it| !it.body.is_empty());
            let next_seam =
                (has_seams(&step.chunk) && (has_text || !seam.is_empty())).then(|| seam.after(&step.chunk));
            let is_inside = self.is_inside && only_continues(&step.chunk);
            let offset = match &next_seam {
                _ if step.chunk.is_last() => step.offset.clone(),
                _ if is_inside => format!("{}~", step.offset),
                Some(seam) => seam.mark(&step.offset),
                None => step.offset.clone(),
            };
            let data = match seam.is_empty() && !is_inside {
                true => step.event.get_or_init(|| data(&step, &seam, &offset)).clone(),
                false => data(&step, &seam, &offset),
            };
            if !text.is_empty() && text.len() + data.len() > WRITE_BYTES {
                self.next = Some(step);
                break;
            }
            self.is_done = step.chunk.is_last();
            // Until some text has been written, the seam at the reader's offset has not been looked up.
            self.seam = next_seam.or(is_inside.then(Seam::default)).map(|seam| (step.chunk.next(), seam));
            self.is_inside = is_inside;
            if data.len() > WRITE_BYTES {
                control(&step, &offset, self.cursor, &mut text);
                return (data, Some(text.into()));
            }
            text.reserve(data.len() + 200);
            text.extend_from_slice(&data);
            control(&step, &offset, self.cursor, &mut text);
            if !self.is_done {
                self.next = self.source.at_hand().filter(|step| step.is_news);
            }
        }
        (text.into(), None)
    }
}

fn data(step: &Step, seam: &Seam, offset: &str) -> Bytes {
    let chunk = &step.chunk;
    let body = match is_text(&chunk.form) {
        true if has_seams(chunk) => seam.join(&chunk.body(), chunk.is_last()).into(),
        _ if chunk.messages.is_empty() => return Bytes::new(),
        true => chunk.body(),
        false => BASE64_STANDARD.encode(chunk.body()).into(),
    };
    if body.is_empty() && has_seams(chunk) {
        return Bytes::new();
    }
    let mut text = format!("id:{offset}\nevent: data\n").into_bytes();
    put_lines(&body, &mut text);
    text.push(b'\n');
    text.shrink_to_fit();
    text.into()
}

/// A reader takes CR, LF and CRLF alike for a line's end, so none may be left in a line. It drops one leading space.
fn put_lines(mut body: &[u8], text: &mut Vec<u8>) {
    text.reserve(body.len() + 8);
    loop {
        let (line, rest) = body.split_at(memchr::memchr2(b'\r', b'\n', body).unwrap_or(body.len()));
        text.extend_from_slice(if line.starts_with(b" ") { b"data: " } else { b"data:" });
        text.extend_from_slice(line);
        text.push(b'\n');
        body = match rest {
            [b'\r', b'\n', rest @ ..] | [_, rest @ ..] => rest,
            [] => return,
        };
    }
}

fn control(step: &Step, offset: &str, cursor: Cursor, text: &mut Vec<u8>) {
    let chunk = &step.chunk;
    let mut put = |part: std::fmt::Arguments| text.write_fmt(part).expect("a vector takes anything");
    put(format_args!("id:{offset}{}\n", if chunk.is_last() { CLOSED_ID } else { "" }));
    put(format_args!("event: control\ndata:{{\"streamNextOffset\":\"{offset}\""));
    match chunk.is_last() {
        true => put(format_args!(",\"streamClosed\":true")),
        false => put(format_args!(",\"streamCursor\":\"{}\"", cursor.now())),
    }
    if chunk.is_abandoned() {
        put(format_args!(",\"streamAbandoned\":true"));
    }
    if chunk.is_up_to_date() {
        put(format_args!(",\"upToDate\":true"));
    }
    for (name, value) in &step.notes {
        put(format_args!(",{}:{value}", Value::from(name.as_str())));
    }
    put(format_args!("}}\n\n"));
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn any_text_comes_back_whole_with_its_line_ends_as_line_feeds(body in "( |\r|\n|:|data:|é){0,12}") {
            let mut text = Vec::new();
            put_lines(body.as_bytes(), &mut text);
            let text = String::from_utf8(text).unwrap();
            let values = text.split_terminator(['\r', '\n']).map(|line| line.strip_prefix("data:").unwrap());
            let lines: Vec<_> = values.map(|value| value.strip_prefix(' ').unwrap_or(value)).collect();
            prop_assert_eq!(lines.join("\n"), body.replace("\r\n", "\n").replace('\r', "\n"));
        }
    }
}
