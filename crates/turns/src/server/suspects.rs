//! Keeps a poison message's deaths from being held against the turns that ran beside it.
//!
//! A suspect is a turn that has failed twice. It is to blame for a death only if no other turn shared its process,
//! and its transcript says whether one did.
//!
//! A pool gives a last attempt a client of its own if workers die. It does not if only their separate handler does, so that
//! is done here: a last attempt that fails together with another turn counts no failure, and is made again alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_client_core::{Channel, Instant, Operation, Outcome};
use runnel_proto::wire::Append;
use runnel_proto::wire::append::Mode;

use super::Server;
use crate::io::{Io, outgoing};
use crate::json::Object;
use crate::transcript::Turn;
use crate::watched::{Watched, lock};

const SUSPECT_FAILURES: u32 = 2;
/// A process that is dying may still accept a connection, so a turn that has failed counts as running for this long.
const DYING: Duration = Duration::from_secs(1);
/// A turn that has failed says so only once it has stored its output and its end, which a slow disk or a failover holds up.
const RECORDING: Duration = Duration::from_secs(15);
/// How long a new turn waits for one that wants to run alone. That doubles whenever it has proved too short.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);

/// The turns of one client, by their numbers.
pub type Suspects = Watched<Company>;

#[derive(Default)]
pub struct Company {
    running: BTreeSet<u64>,
    /// Those of them that have failed in their separate handler, with their conversations.
    failed: BTreeMap<u64, Channel>,
    /// How many have ever done so.
    failures: usize,
    /// The turns that wait to run alone, or do so.
    loners: BTreeSet<u64>,
    /// While the first of those keeps new turns out: how long they put up with that.
    patience: Option<Duration>,
    kept_out: BTreeSet<u64>,
    /// The turn beside which no other has run.
    unaccompanied: Option<u64>,
    /// The suspect that began alone, while its transcript has yet to say otherwise.
    passes_for_alone: Option<Suspect>,
}

impl Company {
    fn run(&mut self, number: u64) {
        self.unaccompanied = self.running.is_empty().then_some(number);
        self.running.insert(number);
    }

    fn let_all_in(&mut self) {
        self.patience = None;
        std::mem::take(&mut self.kept_out).into_iter().for_each(|number| self.run(number));
    }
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
    /// Whether the death of its separate handler would park it.
    is_last: bool,
    began_at: Instant,
    /// How many failed turns had left by then.
    earlier_failures: usize,
}

/// The failures that a handler is told of.
pub(super) fn blamed(turn: &Turn, failures: u32) -> u32 {
    let alone = turn.company.range(SUSPECT_FAILURES..).filter(|&(&at, &shared)| at < failures && shared == 0);
    failures.min(SUSPECT_FAILURES) + alone.count() as u32
}

impl Suspicion {
    /// Waits until the turn may run.
    pub async fn admit(server: &Server, name: &str, turn: &Turn, failures: u32) -> Outcome<Suspicion> {
        let (topic, mut is_last) = (&server.topic, false);
        if server.settings.has_separate_handler {
            let cluster = topic.io.cluster(Operation::Ready).await?;
            let max_attempts = cluster.topic(topic.name.as_bytes()).map_or(0, |it| it.max_attempts);
            is_last = max_attempts != 0 && failures >= max_attempts - 1;
        }
        let (all, number) = (lock(&topic.registry).suspects.clone(), topic.io.new_number());
        let suspect = (failures >= SUSPECT_FAILURES || is_last).then(|| Suspect {
            number,
            conversation: topic.channel(name),
            id: turn.id.clone(),
            failures,
        });
        let mut place =
            Suspicion { all, number, suspect, is_last, began_at: topic.io.now(), earlier_failures: 0 };
        if server.settings.has_separate_handler {
            // Its own earlier attempt is no company.
            place.all.update(|all| {
                for (own, _) in all.failed.extract_if(.., |_, it| *it == topic.channel(name)) {
                    all.running.remove(&own);
                }
            });
        }
        match turn.company.get(&failures) {
            Some(&shared @ 1..) if is_last => {
                place.run_alone(FIRST_PATIENCE * (1 << (shared - 1).min(16))).await
            }
            _ => place.run_beside_others(&topic.io).await,
        }
        place.began_at = topic.io.now();
        place.earlier_failures = place.all.with(|all| all.failures - all.failed.len());
        Ok(place)
    }

    async fn run_beside_others(&self, io: &Io) {
        let Some(patience) = self.all.with(|all| all.patience) else {
            return self.all.with(|all| all.run(self.number));
        };
        self.all.with(|all| all.kept_out.insert(self.number));
        let is_let_in = || self.all.until(|all| all.running.contains(&self.number).then_some(()));
        let has_begun = |all: &mut Company| all.loners.first().is_some_and(|it| all.running.contains(it));
        let had_begun = self.all.with(has_begun);
        let mut outcome = io.within(patience, is_let_in()).await;
        // A turn that has waited for the others to end still gets its whole time alone.
        if let Some(solitude) = self.all.with(|all| all.patience.filter(|_| !had_begun && has_begun(all))) {
            outcome = io.within(solitude, is_let_in()).await;
        }
        if outcome.is_none() {
            self.all.update(Company::let_all_in);
        }
    }

    /// Keeps new turns out until no other runs, and then for `solitude` at least.
    async fn run_alone(&self, solitude: Duration) {
        self.all.with(|all| all.loners.insert(self.number));
        self.all.until(|all| (all.loners.first() == Some(&self.number)).then_some(())).await;
        for round in 0_u32.. {
            self.all.with(|all| all.patience = Some(FIRST_PATIENCE * (1 << round.min(16))));
            let earlier = self.all.with(|all| all.running.clone());
            self.all.until(|all| all.running.is_disjoint(&earlier).then_some(())).await;
            if self.all.with(|all| all.running.is_empty()) {
                break;
            }
        }
        self.all.with(|all| {
            all.patience = Some(solitude);
            all.run(self.number);
        });
    }

    /// Completes the turn's `start`. Its handler may kill the process at once, so the other suspect's record comes first.
    pub async fn declare(&self, io: &Io, start: Object) -> Outcome<Object> {
        let other = self.all.with(|all| all.passes_for_alone.clone()).filter(|it| it.number != self.number);
        if let Some(other) = other {
            let record = Object::of_type("shared").with("id", other.id).with("failures", other.failures);
            let append =
                Append { mode: Mode::Existing.into(), messages: vec![outgoing(record)], ..Append::default() };
            match io.append(other.conversation, append).await {
                Err(failure) if failure.error().is_transient() => return Err(failure),
                _ => self.all.with(|all| _ = all.passes_for_alone.take_if(|it| it.number == other.number)),
            }
        }
        let Some(own) = &self.suspect else { return Ok(start) };
        if !self.has_company() {
            self.all.with(|all| all.passes_for_alone = Some(own.clone()));
        }
        Ok(start.with("failures", own.failures).with_flag("shared", self.has_company()))
    }

    fn has_company(&self) -> bool {
        self.all.with(|all| all.unaccompanied != Some(self.number))
    }

    /// Call when the turn's separate handler has failed.
    pub fn note_failure(&self, conversation: Channel) {
        self.all.update(|all| {
            all.failed.insert(self.number, conversation);
            all.failures += 1;
        });
    }

    /// Whether its failure would park the turn, although another may be to blame.
    ///
    /// A message that kills or freezes a handler fails too. After a freeze that can take as long as this turn's own silence did.
    pub async fn is_excused(&self, io: &Io) -> bool {
        if !self.is_last || !self.has_company() {
            return false;
        }
        let mut others = self.all.with(|all| all.running.clone());
        others.remove(&self.number);
        let has_another_failed = self.all.until(|all| {
            let has_failed = all.failures > self.earlier_failures + 1;
            (has_failed || all.running.is_disjoint(&others)).then_some(has_failed)
        });
        io.within(RECORDING + (io.now() - self.began_at), has_another_failed).await.unwrap_or(false)
    }

    /// Keeps the place for a while after a failure.
    pub fn linger(self, io: &Io) {
        let pause = io.sleep(DYING);
        io.spawn(async move {
            pause.await;
            drop(self);
        });
    }
}

impl Drop for Suspicion {
    fn drop(&mut self) {
        self.all.update(|all| {
            all.running.remove(&self.number);
            all.failed.remove(&self.number);
            all.kept_out.remove(&self.number);
            all.passes_for_alone.take_if(|it| it.number == self.number);
            if all.loners.first() == Some(&self.number) {
                all.let_all_in();
            }
            all.loners.remove(&self.number);
        });
    }
}
