//! Keeps a poison message's deaths from being held against the turns that ran beside it.
//!
//! A suspect is a turn that has failed twice. A turn that dies only with a poison message has failed no more often than that
//! one, so a suspect is to blame for a death only if no other suspect shared its process. The transcript says whether one did.
//!
//! The broker keeps last attempts apart if their workers die. It does not if only their separate handler does, so that
//! is done here: a shared last attempt counts no failure, and is made again alone.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_client_core::{Channel, Operation, Outcome};
use runnel_proto::wire::Append;
use runnel_proto::wire::append::Mode;

use super::Server;
use crate::io::{Io, outgoing};
use crate::json::Object;
use crate::transcript::Turn;
use crate::watched::{Watched, lock};

const SUSPECT_FAILURES: u32 = 2;
/// A process that is dying may still accept a connection, so no last attempt follows another's failure sooner than this.
const DYING: Duration = Duration::from_secs(1);

/// Those that one client is running.
pub type Suspects = Watched<BTreeMap<u64, Suspect>>;

#[derive(Clone)]
pub struct Suspect {
    conversation: Channel,
    id: String,
    failures: u32,
    runs_alone: bool,
    has_company: bool,
    /// Whether it began alone, and its transcript has yet to say otherwise.
    passes_for_alone: bool,
}

/// A turn's place among the suspects, which it leaves when this is dropped.
pub(super) struct Suspicion {
    all: Suspects,
    number: u64,
    /// Whether the death of its separate handler would park it.
    is_last: bool,
}

/// The failures that a handler is told of.
pub(super) fn blamed(turn: &Turn, failures: u32) -> u32 {
    let alone =
        turn.company.range(SUSPECT_FAILURES..).filter(|&(&at, &is_shared)| at < failures && !is_shared);
    failures.min(SUSPECT_FAILURES) + alone.count() as u32
}

impl Suspicion {
    /// Waits until the turn may run. Gives nothing if it is no suspect.
    pub async fn admit(
        server: &Server,
        name: &str,
        turn: &Turn,
        failures: u32,
    ) -> Outcome<Option<Suspicion>> {
        let (topic, mut is_last) = (&server.topic, false);
        if server.settings.has_separate_handler {
            let cluster = topic.io.cluster(Operation::Ready).await?;
            let max_attempts = cluster.topic(topic.name.as_bytes()).map_or(0, |it| it.max_attempts);
            is_last = max_attempts != 0 && failures >= max_attempts - 1;
        }
        if failures < SUSPECT_FAILURES && !is_last {
            return Ok(None);
        }
        let runs_alone = is_last && turn.company.get(&failures) == Some(&true);
        let (all, number) = (lock(&topic.registry).suspects.clone(), topic.io.new_number());
        all.until(|all| all.values().all(|other| !runs_alone && !other.runs_alone).then_some(())).await;
        all.update(|all| {
            all.values_mut().for_each(|other| other.has_company = true);
            let (conversation, id, has_company) = (topic.channel(name), turn.id.clone(), !all.is_empty());
            all.insert(
                number,
                Suspect {
                    conversation,
                    id,
                    failures,
                    runs_alone,
                    has_company,
                    passes_for_alone: !has_company,
                },
            );
        });
        Ok(Some(Suspicion { all, number, is_last }))
    }

    /// Completes the turn's `start`. Its handler may kill the process at once, so the other suspect's record comes first.
    pub async fn declare(&self, io: &Io, start: Object) -> Outcome<Object> {
        let (own, first) = self.all.with(|all| {
            let first = all.iter().find(|&(&number, other)| number != self.number && other.passes_for_alone);
            (all[&self.number].clone(), first.map(|(&number, other)| (number, other.clone())))
        });
        if let Some((number, other)) = first {
            let record = Object::of_type("shared").with("id", other.id).with("failures", other.failures);
            let append =
                Append { mode: Mode::Existing.into(), messages: vec![outgoing(record)], ..Append::default() };
            match io.append(other.conversation, append).await {
                Err(failure) if failure.error().is_transient() => return Err(failure),
                _ => self.all.with(|all| _ = all.entry(number).and_modify(|it| it.passes_for_alone = false)),
            }
        }
        Ok(start.with("failures", own.failures).with_flag("shared", own.has_company))
    }

    /// Whether a failure would park the turn, although another may be to blame.
    pub fn is_excused(&self) -> bool {
        self.is_last && self.all.with(|all| all[&self.number].has_company)
    }

    /// Keeps the place for a while after a failure.
    pub fn linger(self, io: &Io) {
        if self.is_last {
            let pause = io.sleep(DYING);
            io.spawn(async move {
                pause.await;
                drop(self);
            });
        }
    }
}

impl Drop for Suspicion {
    fn drop(&mut self) {
        self.all.update(|all| all.remove(&self.number));
    }
}
