//! What the clients of one thread saw, second by second.
//!
//! A message's wait belongs to the second in which it was scheduled, however late it was sent.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Waits;
use crate::audit::Timing;
use crate::time::{Moment, Schedule};

/// How many violations are kept word for word. All are counted.
const MAX_EXAMPLES: usize = 20;

runnel_proto::id! {
    /// A class of channels, in the order of the classes' names.
    ClassId(u16)
}

/// One second of the measured time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Sends that were scheduled in it.
    pub offered: u64,
    /// Those of them that were refused, or ended as unknown.
    pub failed: u64,
    /// First deliveries that happened in it.
    pub delivered: u64,
    /// Commits that were answered in it.
    pub commits: u64,
    pub births: u64,
    pub deaths: u64,
    /// From schedule to delivery, for each class.
    pub classes: Vec<Waits>,
    /// The same for the messages of all classes whose shards no fault touched.
    pub bystanders: Waits,
    /// From schedule to answer, for the attaches that were scheduled in this second.
    pub attaches: Waits,
    /// From schedule to the moment when the generator got round to it.
    pub lag: Waits,
    /// Half of the light generator's turns, once for each 100 µs of them. A delivery waits about so long to be read.
    #[serde(default)]
    pub client_read: Waits,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The measured time, once it is known.
    measured: Option<(Moment, Moment)>,
    pub seconds: Vec<Second>,
    /// Births less deaths, from the preloading to the end of the measured time.
    pub live: i64,
    /// From an attach's schedule to the first message that was waiting for it.
    pub resume: Waits,
    /// The same to the last one, where several were.
    pub backlog: Waits,
    /// From the end of a suspension or back-off to the first message that was waiting for it.
    pub wake: Waits,
    /// From the end of a suspension or back-off to the last message that was waiting for it.
    pub wake_backlog: Waits,
    /// Calls of the whole run by kind and outcome, such as `send refused OVERLOADED`.
    pub calls: BTreeMap<String, u64>,
    pub violations: u64,
    pub examples: Vec<String>,
}

impl Tally {
    pub fn begin(&mut self, schedule: &Schedule, classes: usize) {
        self.measured = Some((schedule.start, schedule.end));
        let second = Second { classes: vec![Waits::default(); classes], ..Second::default() };
        self.seconds = vec![second; schedule.end.since(schedule.start).as_secs() as usize];
    }

    pub fn measures(&self, at: Moment) -> bool {
        self.measured.is_some_and(|(start, end)| (start..end).contains(&at))
    }

    /// `None` outside the measured time.
    pub fn second(&mut self, at: Moment) -> Option<&mut Second> {
        let (start, _) = self.measured.filter(|_| self.measures(at))?;
        self.seconds.get_mut(at.since(start).as_secs() as usize)
    }

    /// Counts something, if it happened in the measured time.
    pub fn count(&mut self, at: Moment, counter: impl FnOnce(&mut Second) -> &mut u64) {
        if let Some(second) = self.second(at) {
            *counter(second) += 1;
        }
    }

    pub fn begin_wait(&mut self, class: ClassId, timing: Timing) {
        self.waits(class, timing).for_each(Waits::begin);
    }

    /// The message waits for a reason of the scenario's own, and is no sample after all.
    pub fn withdraw_wait(&mut self, class: ClassId, timing: Timing) {
        self.waits(class, timing).for_each(Waits::withdraw);
    }

    /// `disturbed` if a fault has touched the message's shard since it was scheduled.
    pub fn end_wait(&mut self, class: ClassId, timing: Timing, now: Moment, disturbed: bool) {
        let wait = now.since(timing.scheduled);
        let Some(second) = self.second(timing.scheduled) else { return };
        second.classes[usize::from(class.0)].end(wait);
        match (timing.bystander, disturbed) {
            (true, false) => second.bystanders.end(wait),
            (true, true) => second.bystanders.withdraw(),
            (false, _) => {}
        }
    }

    pub fn birth(&mut self, at: Moment) {
        self.live += i64::from(self.measured.is_none_or(|(_, end)| at < end));
        self.count(at, |second| &mut second.births);
    }

    /// `at` may lie ahead.
    pub fn death(&mut self, at: Moment) {
        self.live -= i64::from(self.measured.is_none_or(|(_, end)| at < end));
        self.count(at, |second| &mut second.deaths);
    }

    pub fn violation(&mut self, description: String) {
        self.violations += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(description);
        }
    }

    /// Goes before the others, of which it is likely the cause.
    pub fn violation_of_cluster(&mut self, description: String) {
        self.violations += 1;
        self.examples.insert(0, description);
    }

    /// Adds what another thread or process saw of the same run.
    pub fn plus(mut self, other: Tally) -> Tally {
        for (mine, theirs) in self.seconds.iter_mut().zip(&other.seconds) {
            mine.offered += theirs.offered;
            mine.failed += theirs.failed;
            mine.delivered += theirs.delivered;
            mine.commits += theirs.commits;
            mine.births += theirs.births;
            mine.deaths += theirs.deaths;
            mine.classes.iter_mut().zip(&theirs.classes).for_each(|(mine, theirs)| mine.add(theirs));
            mine.bystanders.add(&theirs.bystanders);
            mine.attaches.add(&theirs.attaches);
            mine.lag.add(&theirs.lag);
            mine.client_read.add(&theirs.client_read);
        }
        self.live += other.live;
        self.resume.add(&other.resume);
        self.backlog.add(&other.backlog);
        self.wake.add(&other.wake);
        self.wake_backlog.add(&other.wake_backlog);
        for (kind, count) in other.calls {
            *self.calls.entry(kind).or_default() += count;
        }
        self.violations += other.violations;
        self.examples.extend(other.examples);
        self.examples.truncate(MAX_EXAMPLES);
        self
    }

    fn waits(&mut self, class: ClassId, timing: Timing) -> impl Iterator<Item = &mut Waits> {
        self.second(timing.scheduled).into_iter().flat_map(move |second| {
            let bystanders = timing.bystander.then_some(&mut second.bystanders);
            bystanders.into_iter().chain([&mut second.classes[usize::from(class.0)]])
        })
    }
}
