//! Each hold with what it took and asked, and the time by which it was certainly over.

use foldhash::HashMap;
use runnel_proto::{Code, Position};

use super::members::Member;
use super::run::{Run, Settings};
use super::steps::{Ending, Step};
use crate::flaw::Flaw;
use crate::history::{Attached, Body, Event, HoldEndReason, HoldId, Operation, Outcome};
use crate::timeline::{Mark, Micros, Span, moment};

pub struct Hold<'a> {
    pub attach: Step<'a>,
    pub client: &'a str,
    pub group: &'a str,
    pub answer: Attached,
    /// Who borrowed it, if it is a loan.
    pub member: Option<&'a Member>,
    /// Of the attaches that were certainly newer, the first to be answered, and its answer.
    pub successor: Option<(Step<'a>, Attached)>,
    /// That attach or the hold's own detach, whichever was answered first.
    pub ended_by: Option<Step<'a>>,
    pub calls: Vec<Step<'a>>,
    pub deliveries: Vec<Taken<'a>>,
    pub hand_backs: Vec<Micros>,
    pub ends: Vec<Mark<'a, HoldEndReason>>,
}

/// A delivery. Its span is one moment on its client's clock, widened by the clock tolerance.
#[derive(Clone, Copy)]
pub struct Taken<'a> {
    pub event: &'a Event,
    pub span: Span,
    pub position: Position,
    pub body: Body,
}

impl Hold<'_> {
    /// The last message of a loan's turn.
    pub fn last_lent(&self) -> Option<Position> {
        let Position { life, seq } = self.answer.committed;
        Some(Position::new(life, seq.saturating_add(self.member?.join.turn.into())))
    }

    /// When the application said that it no longer had the hold, or was gone.
    pub fn let_go_at(&self, run: &Run) -> Micros {
        let detaches = self.calls.iter().filter(|step| matches!(step.operation(), Operation::Detach { .. }));
        let ends = self.ends.iter().map(|end| end.at).chain(detaches.map(|step| step.span.start));
        ends.fold(run.gone_at(self.client), Micros::min)
    }

    /// Whether the application may have ended the hold of its own accord by the moment.
    pub fn may_have_let_go(&self, run: &Run, by: Micros) -> bool {
        let is_detach = |step: &Step| matches!(step.operation(), Operation::Detach { .. });
        self.ends.iter().any(|end| end.value == HoldEndReason::Released && end.at <= by)
            || self.calls.iter().any(|step| is_detach(step) && step.span.start <= by)
            || run.gone_at(self.client) <= by
    }

    /// From when the application could not be expected to take anything more.
    pub fn abandoned_at(&self, run: &Run) -> Micros {
        let by_call = self.calls.iter().filter_map(|step| match step.operation() {
            Operation::Detach { .. } => Some(step.span.start),
            _ => step.is_fenced().then_some(moment(step.call.end)),
        });
        by_call.chain(self.ends.iter().map(|end| end.at)).fold(run.gone_at(self.client), Micros::min)
    }
}

/// Finds the holds, and gives each call that was made for one its group and the hold's end.
pub fn collect<'a>(
    run: &'a Run,
    settings: &Settings,
    steps: &mut [Step<'a>],
    events: &[&'a Event],
) -> Result<Vec<Hold<'a>>, Flaw<'a>> {
    let mut holds: Vec<Hold> = Vec::new();
    let mut places: HashMap<(&str, HoldId), usize> = HashMap::default();
    for step in steps.iter() {
        let Operation::Attach { group, hold, outcome: Outcome::Ok(answer) } = step.operation() else {
            continue;
        };
        if !settings.all_groups.contains(group) {
            return Err(Flaw { what: "a group is not in its topic's settings", events: vec![step.event] });
        }
        if let Some(other) = places.insert((&step.call.client, *hold), holds.len()) {
            let events = vec![holds[other].attach.event, step.event];
            return Err(Flaw { what: "two holds of a client have the same id", events });
        }
        let unjoined = || Flaw { what: "a loan's member or token is not recorded", events: vec![step.event] };
        let member = answer.member.map(|member| {
            run.members.get(&step.call.client, member).filter(|_| answer.token.is_some()).ok_or_else(unjoined)
        });
        holds.push(Hold {
            attach: *step,
            client: &step.call.client,
            group,
            answer: *answer,
            member: member.transpose()?,
            successor: None,
            ended_by: None,
            calls: Vec::new(),
            deliveries: Vec::new(),
            hand_backs: Vec::new(),
            ends: Vec::new(),
        });
    }
    let place = |client: &str, hold: HoldId, event: &'a Event| {
        let flaw = || Flaw { what: "a hold's attach is not recorded as ok", events: vec![event] };
        places.get(&(client, hold)).copied().ok_or_else(flaw)
    };

    for &event in events {
        let at = moment(event.time());
        match event {
            Event::Delivery(taken) => {
                let (span, position, body) =
                    (Span::new(at, run.latest(taken.at)), taken.position, taken.body);
                let hold = &mut holds[place(&taken.client, taken.hold, event)?];
                hold.deliveries.push(Taken { event, span, position, body });
            }
            Event::HandBack(back) => holds[place(&back.client, back.hold, event)?].hand_backs.push(at),
            Event::HoldEnd(end) => {
                holds[place(&end.client, end.hold, event)?].ends.push(Mark { at, value: end.reason, event })
            }
            _ => {}
        }
    }
    for hold in &mut holds {
        // Stable, so that deliveries with the same time stay in the order in which they were recorded.
        hold.deliveries.sort_by_key(|taken| taken.span.start);
        hold.hand_backs.sort_unstable();
    }
    for group in &settings.groups {
        find_successors(holds.iter_mut().filter(|hold| *hold.group == **group).collect());
    }
    for step in steps.iter() {
        if let Operation::Detach { hold, outcome: Outcome::Ok(()) } = step.operation() {
            let hold = &mut holds[place(&step.call.client, *hold, step.event)?];
            hold.ended_by = hold.ended_by.filter(|first| first.span.end < step.span.end).or(Some(*step));
        }
    }
    for step in steps {
        if let Some(hold) = step.hold() {
            holds[place(&step.call.client, hold, step.event)?].adopt(step);
        }
    }
    Ok(holds)
}

impl<'a> Hold<'a> {
    fn adopt(&mut self, step: &mut Step<'a>) {
        step.group = Some(self.group);
        if let (Ending::Unknown, Some(end)) = (step.ending, self.ended_by) {
            if end.span.end < step.span.start {
                step.ending = Ending::Refused(Code::HoldLost);
            }
            step.span.end = step.span.end.min(end.span.end).max(step.span.start);
        }
        self.calls.push(*step);
    }
}

/// An attach is newer than another if it began after the other was answered, or has the higher token.
fn find_successors(mut holds: Vec<&mut Hold<'_>>) {
    let by_start = first_answered(&holds, |hold| Some(hold.attach.span.start));
    let by_token = first_answered(&holds, |hold| hold.answer.token);
    for hold in &mut holds {
        let later = above(&by_start, hold.attach.span.end);
        let higher = hold.answer.token.and_then(|token| above(&by_token, token));
        // A higher token that was answered before this attach began is a violation, not a successor.
        let higher = higher.filter(|(attach, _)| attach.span.end >= hold.attach.span.start);
        hold.successor = later.into_iter().chain(higher).min_by_key(|(attach, _)| attach.span.end);
        hold.ended_by = hold.successor.map(|(attach, _)| attach);
    }
}

type Answered<'a> = (Step<'a>, Attached);

/// The holds' keys in order, each with the first attach to be answered among those from that key up.
fn first_answered<'a, K: Ord + Copy>(
    holds: &[&mut Hold<'a>],
    key: impl Fn(&Hold<'a>) -> Option<K>,
) -> Vec<(K, Answered<'a>)> {
    let mut keyed: Vec<_> =
        holds.iter().filter_map(|hold| Some((key(hold)?, (hold.attach, hold.answer)))).collect();
    keyed.sort_by_key(|(key, _)| *key);
    for place in (1..keyed.len()).rev() {
        let (_, next) = keyed[place];
        let (_, first) = &mut keyed[place - 1];
        if next.0.span.end < first.0.span.end {
            *first = next;
        }
    }
    keyed
}

fn above<'a, K: Ord>(keyed: &[(K, Answered<'a>)], key: K) -> Option<Answered<'a>> {
    keyed.get(keyed.partition_point(|(other, _)| *other <= key)).map(|(_, answered)| *answered)
}
