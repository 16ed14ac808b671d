//! Keeps a poison message's deaths from being held against the turns that ran beside it.
//!
//! A suspect is a turn that has failed twice. It is to blame for a death only if no other turn shared its process,
//! and its transcript says whether one did.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_client_core::{Channel, Instant, Outcome};
use runnel_proto::wire::Append;
use runnel_proto::wire::append::Mode;

use super::Server;
use crate::io::{Io, outgoing};
use crate::json::Object;
use crate::transcript::Turn;
use crate::watched::{Watched, lock};

const SUSPECT_FAILURES: u32 = 2;
/// A process that a turn has doomed may still accept a connection for this long after that turn's end.
const DYING: Duration = Duration::from_secs(1);

/// The turns of one client, by their numbers.
pub type Suspects = Watched<Company>;

#[derive(Default)]
pub struct Company {
    running: BTreeSet<u64>,
    latest_end: Option<Instant>,
    /// The turn beside which no other has run.
    unaccompanied: Option<u64>,
    /// The suspect that began alone, while its transcript has yet to say otherwise.
    passes_for_alone: Option<Suspect>,
}

#[derive(Clone)]
struct Suspect {
    number: u64,
    conversation: Channel,
    id: String,
    failures: u32,
}

/// A turn's place among those of its client, which it leaves when this is dropped.
pub(super) struct Suspicion {
    all: Suspects,
    number: u64,
    suspect: Option<Suspect>,
    io: Io,
    /// Until then its separate handler may be dying of an earlier turn.
    unsafe_until: Option<Instant>,
}

/// The failures that a handler is told of.
pub(super) fn blamed(turn: &Turn, failures: u32) -> u32 {
    let alone = turn.company.range(SUSPECT_FAILURES..).filter(|&(&at, &shared)| at < failures && shared == 0);
    failures.min(SUSPECT_FAILURES) + alone.count() as u32
}

impl Suspicion {
    pub fn admit(server: &Server, name: &str, turn: &Turn, failures: u32) -> Suspicion {
        let topic = &server.topic;
        let (all, number) = (lock(&topic.registry).suspects.clone(), topic.io.new_number());
        let suspect = (failures >= SUSPECT_FAILURES).then(|| Suspect {
            number,
            conversation: topic.channel(name),
            id: turn.id.clone(),
            failures,
        });
        let latest_end = all.with(|all| {
            all.unaccompanied = all.running.is_empty().then_some(number);
            all.running.insert(number);
            all.latest_end
        });
        let unsafe_until = latest_end.filter(|_| server.settings.has_separate_handler).map(|at| at + DYING);
        Suspicion { all, number, suspect, io: topic.io.clone(), unsafe_until }
    }

    /// Completes the turn's `start`. Its handler may kill the process at once, so the other suspect's record comes first.
    pub async fn declare(&self, start: Object) -> Outcome<Object> {
        let other = self.all.with(|all| all.passes_for_alone.clone()).filter(|it| it.number != self.number);
        if let Some(other) = other {
            let record = Object::of_type("shared").with("id", other.id).with("failures", other.failures);
            let append =
                Append { mode: Mode::Existing.into(), messages: vec![outgoing(record)], ..Append::default() };
            match self.io.append(other.conversation, append).await {
                Err(failure) if failure.error().is_transient() => return Err(failure),
                _ => self.all.with(|all| _ = all.passes_for_alone.take_if(|it| it.number == other.number)),
            }
        }
        let Some(own) = &self.suspect else { return Ok(start) };
        if let Some(until) = self.unsafe_until.filter(|_| !self.has_company()) {
            self.io.sleep(until.saturating_duration_since(self.io.now())).await;
        }
        if !self.has_company() {
            self.all.with(|all| all.passes_for_alone = Some(own.clone()));
        }
        Ok(start.with("failures", own.failures).with_flag("shared", self.has_company()))
    }

    /// Whether another turn has run beside this one at any time.
    fn has_company(&self) -> bool {
        self.all.with(|all| all.unaccompanied != Some(self.number))
    }
}

impl Drop for Suspicion {
    fn drop(&mut self) {
        let now = self.io.now();
        self.all.with(|all| {
            all.running.remove(&self.number);
            all.latest_end = Some(now);
            all.passes_for_alone.take_if(|it| it.number == self.number);
        });
    }
}
