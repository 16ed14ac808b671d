//! Which conversations a follower owes its standby, and in which batches it gives them.
//!
//! A host says that lines have failed only by ending the call, so this outlasts the call. The conversations of a batch
//! that has failed are given apart from the others, in ever smaller batches. So one that the standby keeps refusing ends up
//! alone, and keeps only the feed's channels that have its events from being committed. Their later events are read all the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use runnel_client_core::{Instant, Outcome};
use runnel_proto::wire::Followed;
use runnel_proto::{Code, Position};

use super::consumer::events_in;
use crate::conversation::transfer::follow::{Given, Removals, changes};
use crate::json::{Fields, encode};
use crate::topic::{Topic, check_conversation};
use crate::watched::lock;

/// A follower reads so many conversations at once, and gives their lines in arrays of about this size at most.
const AT_ONCE: usize = 256;
const BATCH_BYTES: usize = 16 << 20;
/// It remembers what it has given of so many conversations, or of twice as many. It reads no events while it owes as many.
const MAX_NOTED: usize = 250_000;
/// A conversation that has failed by itself waits this much longer after each failure, and so many times this at most.
const PAUSE: Duration = Duration::from_secs(1);
const MAX_PAUSES: u32 = 10;
/// How long it looks out for a removal that an event names.
const REMOVAL_PATIENCE: Duration = Duration::from_secs(10);

struct Debt {
    removals: Removals,
    /// The feed's channels that have its events.
    channels: BTreeSet<String>,
    last_event_at: Instant,
    /// It counts a try before that is made.
    failures: u32,
    due: Instant,
}

#[derive(Default)]
pub struct Progress {
    /// How far each of the feed's channels has been read, and in which generation.
    read: BTreeMap<String, (Position, u64)>,
    debts: BTreeMap<String, Debt>,
    recent: BTreeMap<String, Given>,
    earlier: BTreeMap<String, Given>,
    /// How many conversations that have failed go in the next batch, if not all.
    retried_at_once: Option<usize>,
}

/// Leaves its progress to the client's next follower of the group, if it still owes something.
pub struct Follower {
    topic: Topic,
    key: (String, String),
    progress: Progress,
}

impl Drop for Follower {
    fn drop(&mut self) {
        if !self.progress.debts.is_empty() {
            lock(&self.topic.registry).followers.insert(self.key.clone(), std::mem::take(&mut self.progress));
        }
    }
}

impl Follower {
    pub fn new(topic: &Topic, group: &str) -> Follower {
        let key = (topic.name.clone(), group.to_owned());
        let progress = lock(&topic.registry).followers.remove(&key).unwrap_or_default();
        Follower { topic: topic.clone(), key, progress }
    }

    pub fn read_to(&self, channel: &str) -> Option<(Position, u64)> {
        self.progress.read.get(channel).copied()
    }

    /// Takes the events that follow [`read_to`](Self::read_to). A channel without a page is read from its commit again.
    pub fn take(&mut self, channel: &str, page: Option<&Followed>) {
        let (Progress { read, debts, .. }, now) = (&mut self.progress, self.topic.io.now());
        let Some(page) = page else {
            read.remove(channel);
            return;
        };
        if debts.len() >= MAX_NOTED {
            return;
        }
        read.insert(channel.into(), (page.next_after(), page.generation));
        for event in events_in(page).map(Fields::of) {
            let Some(name) = event.get::<String>("conversation").filter(|it| check_conversation(it).is_ok())
            else {
                continue;
            };
            let (removals, channels) = Default::default();
            let debt = Debt { removals, channels, last_event_at: now, failures: 0, due: now };
            let debt = debts.entry(name).or_insert(debt);
            debt.removals.note(&event);
            debt.channels.insert(channel.into());
            debt.last_event_at = now;
        }
    }

    /// How far each of these channels may be committed.
    pub fn settled<'a>(&self, channels: impl Iterator<Item = &'a str>) -> Vec<Option<Position>> {
        let held_up =
            BTreeSet::from_iter(self.progress.debts.values().flat_map(|it| &it.channels).map(String::as_str));
        channels.map(|name| self.read_to(name).filter(|_| !held_up.contains(name)).map(|it| it.0)).collect()
    }

    /// Gives all that is due. `give` returns once the host has stored the lines.
    pub async fn pay<Giving: Future<Output = ()>>(&mut self, give: impl Fn(String) -> Giving) -> Outcome<()> {
        let now = self.topic.io.now();
        let mut due = Vec::from_iter(self.progress.debts.iter().filter(|(_, debt)| debt.due <= now));
        due.sort_by_key(|(_, debt)| debt.due);
        let [fresh, failed] = [false, true].map(|has_failed| {
            Vec::from_iter(
                due.iter().filter(|(_, debt)| (debt.failures > 0) == has_failed).map(|it| it.0.clone()),
            )
        });
        self.give_batch(&fresh, &give).await?;
        let mut left = &failed[..];
        while !left.is_empty() {
            let (batch, rest) =
                left.split_at(self.progress.retried_at_once.unwrap_or(usize::MAX).min(left.len()));
            self.progress.retried_at_once = Some(batch.len().div_ceil(2));
            self.give_batch(batch, &give).await?;
            (self.progress.retried_at_once, left) = ((!rest.is_empty()).then_some(2 * batch.len()), rest);
        }
        Ok(())
    }

    async fn give_batch<Giving: Future<Output = ()>>(
        &mut self,
        names: &[String],
        give: &impl Fn(String) -> Giving,
    ) -> Outcome<()> {
        let (topic, progress, mut reads) = (&self.topic, &mut self.progress, Vec::new());
        for name in names {
            let Some(debt) = progress.debts.get_mut(name) else { continue };
            let pauses = if names.len() == 1 { debt.failures.min(MAX_PAUSES) } else { 0 };
            (debt.failures, debt.due) = (debt.failures.saturating_add(1), topic.io.now() + PAUSE * pauses);
            // After a failure the conversation is given whole.
            let (given, removals) =
                (progress.recent.remove(name).or(progress.earlier.remove(name)), debt.removals);
            reads.push(async move { (name, changes(topic, name, given, removals).await) });
        }
        let mut reads = stream::iter(reads).buffer_unordered(AT_ONCE);
        let (mut lines, mut bytes, mut included, mut is_done) = (Vec::new(), 0, Vec::new(), false);
        while !is_done {
            match reads.next().await {
                Some((name, Ok(changes))) => {
                    bytes += changes.lines.iter().map(String::len).sum::<usize>();
                    lines.extend(changes.lines.into_iter().map(|line| line + "\n"));
                    included.push((name, changes.given, changes.awaits_removal));
                }
                Some((_, Err(failure))) if failure.code() == Code::Forbidden => return Err(failure),
                Some((name, Err(failure))) => {
                    tracing::warn!("could not read the conversation {name:?}: {failure}")
                }
                None => is_done = true,
            }
            if is_done || bytes >= BATCH_BYTES {
                if std::mem::take(&mut bytes) > 0 {
                    give(encode(std::mem::take(&mut lines))).await;
                }
                for (name, given, awaits_removal) in included.drain(..) {
                    progress.note(name, given, awaits_removal, topic.io.now());
                }
            }
        }
        Ok(())
    }
}

impl Progress {
    fn note(&mut self, name: &str, given: Option<Given>, awaits_removal: bool, now: Instant) {
        match self
            .debts
            .get_mut(name)
            .filter(|it| awaits_removal && now < it.last_event_at + REMOVAL_PATIENCE)
        {
            Some(debt) => (debt.failures, debt.due) = (0, now + PAUSE),
            None => _ = self.debts.remove(name),
        }
        if self.recent.len() >= MAX_NOTED {
            self.earlier = std::mem::take(&mut self.recent);
        }
        self.recent.extend(given.map(|given| (name.to_owned(), given)));
    }
}
