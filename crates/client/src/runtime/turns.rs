//! Runs the engine of turns beside the machine, for `runnel turns serve` and the console.
//!
//! Requests and results are the JSON of `turns/src/request.rs`. That is no interface for applications.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use runnel_proto::Code;
use runnel_turns::{Engine, Event};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::clock::{Patience, now};
use super::handle::Handle;
use crate::protocol::{Failure, Machine, Outcome, Output};

static NEXT_CALL: AtomicU64 = AtomicU64::new(1);

/// The engine, and where each of its events goes.
pub(super) struct Host {
    engine: Engine,
    calls: BTreeMap<u64, UnboundedSender<Event>>,
    /// The call `serve`, of which a client makes one at a time. It gets the events of attempts.
    server: u64,
}

impl Host {
    pub fn claim(&mut self, machine: &mut Machine, output: Output) -> Option<Output> {
        self.engine.claim(machine, now(), output)
    }

    /// Says whether the machine may have new outputs.
    pub fn run(&mut self, machine: &mut Machine) -> bool {
        let has_used_machine = self.engine.run(machine, now());
        if has_used_machine {
            // A worker awaits each of its commits, and another may be waiting for its loan.
            machine.stop_lingering();
        }
        while let Some(event) = self.engine.poll_event() {
            if let Event::AttemptBegun { call, .. } = event {
                self.server = call;
            }
            let call = match event {
                Event::Ended { call, .. } | Event::Pulled { call, .. } | Event::Problem { call, .. } => call,
                Event::AttemptBegun { .. } | Event::AttemptCancelled { .. } => self.server,
                // Chunks are never held back here.
                Event::AttemptIdle { .. } => continue,
            };
            if let Some(events) = self.calls.get(&call) {
                _ = events.send(event);
            }
        }
        has_used_machine
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.engine.poll_timeout()
    }
}

/// The turns of one topic.
#[derive(Clone, Debug)]
pub struct TurnsLink {
    handle: Handle,
    /// The fields that every request has.
    settings: String,
}

impl TurnsLink {
    pub(super) fn new(handle: Handle, patience: Patience, topic: &str, max_bytes: u64) -> TurnsLink {
        let (now, deadline) = patience.starting_now();
        let host =
            || Box::new(Host { engine: Engine::new(now, deadline - now), calls: BTreeMap::new(), server: 0 });
        handle.turn(|state| _ = state.turns.get_or_insert_with(host));
        TurnsLink {
            handle,
            settings: format!(r#""topic":{},"max_bytes":{max_bytes}"#, serde_json::Value::from(topic)),
        }
    }

    /// Begins a call. `fields` is a JSON object.
    pub fn begin(&self, operation: &str, fields: impl Display) -> TurnsCall {
        let request = format!(r#"{{{},"op":{{"{operation}":{fields}}}}}"#, self.settings);
        let (id, (sender, events)) = (NEXT_CALL.fetch_add(1, Relaxed), unbounded_channel());
        let time = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.with_host(|host| {
            host.calls.insert(id, sender);
            host.engine.call(id, now(), time, request.as_bytes());
        });
        TurnsCall { link: self.clone(), id, events }
    }

    /// Makes a call now. It goes on to its end even if the future is dropped.
    pub fn ask(&self, operation: &str, fields: &str) -> impl Future<Output = Outcome<String>> + use<> {
        let mut call = self.begin(operation, fields);
        let ended = tokio::spawn(async move { call.next().await });
        async {
            match ended.await {
                Ok(Event::Ended { outcome, .. }) => outcome,
                _ => closed(),
            }
        }
    }

    /// Takes what a handler has yielded, as JSON.
    pub fn add_chunk(&self, attempt: u64, chunk: &[u8]) {
        self.with_host(|host| host.engine.add_chunk(attempt, chunk));
    }

    fn with_host(&self, act: impl FnOnce(&mut Host)) {
        self.handle.turn(|state| state.turns.as_deref_mut().map(act));
    }
}

fn closed() -> Outcome<String> {
    Err(Failure::Unknown(Code::Closed.into()))
}

/// A call of turns, which is cancelled when this is dropped.
#[derive(Debug)]
pub struct TurnsCall {
    link: TurnsLink,
    id: u64,
    events: UnboundedReceiver<Event>,
}

impl TurnsCall {
    /// The last event is `Ended`.
    pub async fn next(&mut self) -> Event {
        self.events.recv().await.unwrap_or_else(|| Event::Ended { call: self.id, outcome: closed() })
    }

    /// A watch's next piece.
    pub async fn pull(&mut self) -> Outcome<String> {
        self.pull_unless_done().await?.map_or_else(closed, Ok)
    }

    /// The next piece of a call that has an end.
    pub async fn pull_unless_done(&mut self) -> Outcome<Option<String>> {
        self.link.with_host(|host| host.engine.pull(self.id));
        match self.next().await {
            Event::Pulled { data, .. } => Ok(Some(data)),
            Event::Ended { outcome, .. } => outcome.map(|_| None),
            _ => closed().map(Some),
        }
    }

    /// Has a server take no more turns, and end once its running ones have, or after `limit`.
    pub fn drain(&self, limit: Duration) {
        self.link.with_host(|host| host.engine.drain(self.id, limit));
    }
}

impl Drop for TurnsCall {
    fn drop(&mut self) {
        self.link.with_host(|host| {
            host.calls.remove(&self.id);
            host.engine.cancel(self.id);
        });
    }
}
