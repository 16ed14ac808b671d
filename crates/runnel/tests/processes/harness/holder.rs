//! What a holder does over HTTP, on one channel of the default topic.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};

use serde_json::Value;

use super::PATIENCE;
use super::web::{Response, expect};

pub const CHAT: &str = "/v1/topics/default/chat";

#[track_caller]
pub fn get(status: u16, node: SocketAddr, query: &str) -> Response {
    expect(status, node, &format!("GET {CHAT}?{query}"), &[], "")
}

/// `query` begins with the call's name.
#[track_caller]
pub fn call(status: u16, node: SocketAddr, query: &str) -> Response {
    expect(status, node, &format!("POST {CHAT}?call={query}"), &[], "")
}

#[track_caller]
pub fn post(node: SocketAddr, json: &str) {
    expect(204, node, &format!("POST {CHAT}"), &[("Content-Type", "application/json")], json);
}

#[track_caller]
pub fn offset(response: &Response) -> String {
    response.header("stream-next-offset").unwrap().into()
}

#[track_caller]
pub fn json(response: Response) -> Value {
    serde_json::from_str(&response.body).unwrap()
}

#[derive(Debug, Default)]
pub struct Event {
    pub name: String,
    pub id: String,
    pub data: Value,
}

/// The SSE response to a read of JSON.
pub struct EventSource(BufReader<TcpStream>);

impl EventSource {
    /// With the id of the last event, it is a reconnect.
    #[track_caller]
    pub fn open(node: SocketAddr, query: &str, last: Option<&str>) -> EventSource {
        let last = last.map_or(String::new(), |id| format!("Last-Event-ID: {id}\r\n"));
        let mut stream = TcpStream::connect(node).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        write!(stream, "GET {CHAT}?live=sse&{query} HTTP/1.0\r\nHost: {node}\r\n{last}\r\n").unwrap();
        let mut source = EventSource(BufReader::new(stream));
        let head = source.block();
        assert!(head[0].contains(" 200 "), "{head:?}");
        source
    }

    fn block(&mut self) -> Vec<String> {
        (&mut self.0).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect()
    }

    /// `None` once the response has ended, or has had nothing but heartbeats for too long.
    pub fn event(&mut self) -> Option<Event> {
        let started = std::time::Instant::now();
        let mut event = Event::default();
        while event.name.is_empty() {
            let block =
                Some(self.block()).filter(|block| !block.is_empty() && started.elapsed() < PATIENCE)?;
            for (field, value) in block.iter().filter_map(|line| line.split_once(':')) {
                match field {
                    "event" => event.name = value.trim().into(),
                    "id" => event.id = value.trim().into(),
                    "data" => event.data = serde_json::from_str(value).unwrap(),
                    _ => {}
                }
            }
        }
        Some(event)
    }

    /// The next event but for `control`, which must have this name.
    #[track_caller]
    pub fn next(&mut self, name: &str) -> Event {
        let event = std::iter::from_fn(|| self.event()).find(|event| event.name != "control");
        assert_eq!(event.as_ref().map(|event| event.name.as_str()), Some(name), "{event:?}");
        event.unwrap()
    }
}
