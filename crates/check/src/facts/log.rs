//! The channel's messages, pieced together from acknowledgments, deliveries and reads.
//!
//! Bodies are unique, so each sighting of a message names its send, and settles an unknown one. A
//! sighting that contradicts another is set aside as a conflict, so that it misleads no other rule.

use std::collections::BTreeMap;

use foldhash::HashMap;
use runnel_proto::Position;

use super::holds::Hold;
use super::steps::{Ending, Step};
use crate::flaw::Flaw;
use crate::history::{Body, Event, Operation, Outcome};
use crate::timeline::{Highest, Mark, Micros, Span, Spans};

pub struct Log<'a> {
    /// The positions at which a message was seen, in order.
    pub entries: Vec<Entry<'a>>,
    /// The unknown sends that were never seen. Each may fill a position that is not among the entries.
    pub unseen: Spans<Step<'a>>,
    pub conflicts: Vec<Conflict<'a>>,
    started: Highest<'a, Position>,
}

pub struct Entry<'a> {
    pub position: Position,
    body: Body,
    /// `None` if the entry is part of a conflict.
    pub send: Option<Step<'a>>,
    /// When it was appended.
    pub span: Span,
    /// The earliest sighting.
    pub witness: &'a Event,
    /// When it was last seen in a delivery or a read.
    pub last_seen: Option<Micros>,
}

pub enum Conflict<'a> {
    TwoBodies([&'a Event; 2]),
    TwoPositions([&'a Event; 2]),
    NeverSent { seen: &'a Event },
    Refused { send: &'a Event, seen: &'a Event },
}

struct Sighting<'a> {
    event: &'a Event,
    by: Micros,
    position: Position,
    body: Body,
}

/// A send, and the first sighting of it.
type Sends<'a> = HashMap<Body, (Step<'a>, Option<&'a Event>)>;

impl<'a> Log<'a> {
    pub fn new(steps: &[Step<'a>], holds: &[Hold<'a>]) -> Result<Log<'a>, Flaw<'a>> {
        let mut sends = sends_by_body(steps)?;
        let mut entries: BTreeMap<Position, Entry> = BTreeMap::new();
        let mut conflicts = Vec::new();
        for sighting in sightings(steps, holds) {
            let Sighting { event, by, position, body } = sighting;
            let send = sends.get_mut(&body);
            if let Some((send, _)) = send.as_ref().filter(|(send, _)| by < send.span.start) {
                let what =
                    "a message was seen before it was sent, so the clocks are further apart than stated";
                return Err(Flaw { what, events: vec![send.event, event] });
            }
            let entry = entries.entry(position).or_insert_with(|| Entry::unexplained(&sighting));
            match send {
                None => conflicts.push(Conflict::NeverSent { seen: event }),
                Some((send, _)) if !send.may_have_effect() => {
                    conflicts.push(Conflict::Refused { send: send.event, seen: event })
                }
                Some(_) if entry.send.is_some() && entry.body != body => {
                    conflicts.push(Conflict::TwoBodies([entry.witness, event]))
                }
                Some((send, _)) if entry.send.is_some() => entry.seen(send, &sighting),
                Some((_, Some(first))) => conflicts.push(Conflict::TwoPositions([first, event])),
                Some((send, first)) => {
                    *first = Some(event);
                    *entry = Entry { send: Some(*send), ..Entry::unexplained(&sighting) };
                    entry.span.start = send.span.start;
                    entry.seen(send, &sighting);
                }
            }
        }
        let entries: Vec<Entry> = entries.into_values().collect();
        let is_unseen = |step: &&Step| match step.operation() {
            Operation::Send { body, .. } => step.ending == Ending::Unknown && sends[body].1.is_none(),
            _ => false,
        };
        let unseen = steps.iter().filter(is_unseen).map(|step| (step.span, *step)).collect();
        let started = entries.iter().map(|entry| entry.at_start(entry.position)).collect();
        Ok(Log { entries, unseen, conflicts, started })
    }

    pub fn entry(&self, position: Position) -> Option<&Entry<'a>> {
        self.at_or_below(position).filter(|entry| entry.position == position)
    }

    /// The nearest entry of the same life.
    pub fn at_or_below(&self, position: Position) -> Option<&Entry<'a>> {
        let up_to = &self.entries[..self.entries.partition_point(|entry| entry.position <= position)];
        up_to.last().filter(|entry| entry.position.life == position.life)
    }

    pub fn first_above(&self, position: Position) -> Option<&Entry<'a>> {
        self.entries.get(self.entries.partition_point(|entry| entry.position <= position))
    }

    /// Whether enough sends had begun by the moment for there to be a message at the position.
    pub fn may_reach(&self, position: Position, moment: Micros) -> bool {
        let below = self.at_or_below(position);
        let holes = position.seq - below.map_or(0, |entry| entry.position.seq);
        below.is_none_or(|entry| entry.span.start <= moment) && holes <= self.unseen.started_by(moment)
    }

    /// Whether there may have been a message above the position by the moment.
    pub fn may_go_beyond(&self, position: Position, moment: Micros) -> bool {
        let since = self.entry(position).map_or(0, |entry| entry.span.start);
        self.started.by(moment).is_some_and(|newest| newest.value > position)
            || self.unseen.touching(Span::new(since, moment)).next().is_some()
    }
}

impl<'a> Entry<'a> {
    /// A value that may hold from the start of the entry's send.
    pub fn at_start<V>(&self, value: V) -> Mark<'a, V> {
        Mark { at: self.span.start, value, event: self.send.map_or(self.witness, |send| send.event) }
    }

    /// The entry's position, which certainly existed from the end of its span.
    pub fn at_end(&self) -> Mark<'a, Position> {
        Mark { at: self.span.end, value: self.position, event: self.witness }
    }

    fn unexplained(sighting: &Sighting<'a>) -> Entry<'a> {
        let Sighting { event, by, position, body } = *sighting;
        Entry { position, body, send: None, span: Span::new(0, by), witness: event, last_seen: None }
    }

    fn seen(&mut self, send: &Step<'a>, sighting: &Sighting<'a>) {
        if sighting.by < self.span.end {
            (self.span.end, self.witness) = (sighting.by, sighting.event);
        }
        if !std::ptr::eq(send.event, sighting.event) {
            self.last_seen = self.last_seen.max(Some(sighting.by));
        }
    }
}

fn sends_by_body<'a>(steps: &[Step<'a>]) -> Result<Sends<'a>, Flaw<'a>> {
    let mut sends = Sends::default();
    for step in steps {
        let Operation::Send { body, .. } = step.operation() else { continue };
        let (kept, _) = sends.entry(*body).or_insert((*step, None));
        if !kept.may_have_effect() {
            *kept = *step;
        } else if step.may_have_effect() && !kept.is(step) {
            return Err(Flaw { what: "two sends have the same body", events: vec![kept.event, step.event] });
        }
    }
    Ok(sends)
}

/// Acknowledgments come first, so that in a conflict it is the other sighting that is set aside.
fn sightings<'a>(steps: &[Step<'a>], holds: &[Hold<'a>]) -> impl Iterator<Item = Sighting<'a>> {
    let in_answer =
        |step: &Step<'a>, position, body| Sighting { event: step.event, by: step.span.end, position, body };
    let acknowledged = steps.iter().filter_map(move |step| match step.operation() {
        Operation::Send { body, outcome: Outcome::Ok(sent) } => Some(in_answer(step, sent.position, *body)),
        _ => None,
    });
    let delivered = holds.iter().flat_map(|hold| &hold.deliveries).map(|taken| Sighting {
        event: taken.event,
        by: taken.span.end,
        position: taken.position,
        body: taken.body,
    });
    let read = steps.iter().flat_map(move |step| {
        let messages = match step.operation() {
            Operation::Read { outcome: Outcome::Ok(page), .. } => &page.messages[..],
            _ => &[],
        };
        messages.iter().map(move |message| in_answer(step, message.position, message.body))
    });
    acknowledged.chain(delivered).chain(read)
}
