//! Collects what the rules find.
//!
//! It keeps one example for each rule, so its size does not grow with the history, and the choice of
//! that example does not depend on the order in which channels are judged.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::flaw::Flaw;
use crate::history::{Event, Time};
use crate::ledger::Ledger;
use crate::promise::Promise;
use crate::report::{Report, Status, Verdict, Violation};

/// A rule's promise, or none for a rule of recording, and the words for its breach.
type Rule = (Option<Promise>, &'static str);

#[derive(Default)]
pub struct Tally {
    pub events: u64,
    pub channels: u64,
    /// What only all channels together can show.
    pub ledger: Ledger,
    exercised: [u64; Promise::ALL.len()],
    broken: BTreeMap<Rule, Violation>,
}

impl Tally {
    /// Notes that something happened which could have shown the promise to be broken.
    pub fn exercised(&mut self, promise: Promise) {
        self.exercised[promise as usize] += 1;
    }

    /// Notes a violation, and the events that contradict each other.
    pub fn violated<'a>(
        &mut self,
        promise: Promise,
        what: &'static str,
        events: impl IntoIterator<Item = &'a Event>,
    ) {
        self.note((Some(promise), what), events);
    }

    pub fn flawed(&mut self, flaw: Flaw<'_>) {
        self.note((None, flaw.what), flaw.events);
    }

    pub fn merge(mut self, other: Tally) -> Tally {
        self.events += other.events;
        self.channels += other.channels;
        self.ledger.merge(other.ledger);
        for (sum, count) in self.exercised.iter_mut().zip(other.exercised) {
            *sum += count;
        }
        for (rule, violation) in other.broken {
            self.add(rule, violation);
        }
        self
    }

    pub fn into_report(self) -> Report {
        let breaches = |promise: Option<Promise>| {
            let of_promise = self.broken.iter().filter(|(rule, _)| rule.0 == promise);
            let mut violations: Vec<Violation> = of_promise.map(|(_, violation)| violation.clone()).collect();
            violations.sort_by(|a, b| rank(a).cmp(&rank(b)));
            violations
        };
        let verdict = |promise: Promise| {
            let (exercised, violations) = (self.exercised[promise as usize], breaches(Some(promise)));
            let status = match (violations.is_empty(), exercised) {
                (false, _) => Status::Violated,
                (true, 0) => Status::NotExercised,
                (true, _) => Status::Held,
            };
            Verdict { promise, status, exercised, violations }
        };
        let verdicts = Promise::ALL.map(verdict).into();
        Report { events: self.events, channels: self.channels, verdicts, flaws: breaches(None) }
    }

    fn note<'a>(&mut self, rule: Rule, events: impl IntoIterator<Item = &'a Event>) {
        let mut example: Vec<Event> = Vec::new();
        for event in events {
            if !example.contains(event) {
                example.push(event.clone());
            }
        }
        example.sort_by_key(Event::time);
        self.add(rule, Violation { what: rule.1.to_owned(), count: 1, example });
    }

    fn add(&mut self, rule: Rule, violation: Violation) {
        match self.broken.entry(rule) {
            Entry::Vacant(vacant) => {
                vacant.insert(violation);
            }
            Entry::Occupied(mut occupied) => {
                let kept = occupied.get_mut();
                kept.count += violation.count;
                if rank(&violation) < rank(kept) {
                    kept.example = violation.example;
                }
            }
        }
    }
}

/// The fewest events first, then the earliest, since later ones tend to be its consequences.
fn rank(violation: &Violation) -> (usize, Option<Time>, Option<(&str, &str)>) {
    let last = violation.example.last();
    (violation.example.len(), last.map(Event::time), last.and_then(Event::channel))
}
