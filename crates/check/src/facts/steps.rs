//! Each call with the span in which it took effect, if it did.

use runnel_proto::Code;

use super::run::Run;
use crate::flaw::Flaw;
use crate::history::{Actor, Call, Event, HoldId, Operation, Outcome};
use crate::timeline::{FOREVER, Mark, Span, moment};

#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub event: &'a Event,
    pub call: &'a Call,
    pub span: Span,
    pub ending: Ending,
    /// `None` if the call concerns every group.
    pub group: Option<&'a str>,
}

/// An outcome without its answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    Ok,
    Refused(Code),
    Unknown,
}

impl<'a> Step<'a> {
    fn new(run: &Run, event: &'a Event, call: &'a Call) -> Step<'a> {
        let ending = Ending::of_call(call);
        let group = match &call.operation {
            Operation::Attach { group, .. }
            | Operation::Suspend { by: Actor::Group(group), .. }
            | Operation::Resume { by: Actor::Group(group), .. } => Some(&**group),
            _ => None,
        };
        let end = if ending == Ending::Unknown { FOREVER } else { run.latest(call.end) };
        Step { event, call, span: Span::new(moment(call.start), end), ending, group }
    }

    pub fn operation(&self) -> &'a Operation {
        &self.call.operation
    }

    pub fn is(&self, other: &Step<'_>) -> bool {
        std::ptr::eq(self.event, other.event)
    }

    pub fn is_ok(&self) -> bool {
        self.ending == Ending::Ok
    }

    pub fn may_have_effect(&self) -> bool {
        !matches!(self.ending, Ending::Refused(_))
    }

    /// Whether it was refused because its hold was over.
    pub fn is_fenced(&self) -> bool {
        matches!(
            self.ending,
            Ending::Refused(Code::Displaced | Code::HoldLost | Code::LoanEnded | Code::LoanOverrun)
        )
    }

    /// Whether its client heard so. An unknown call counts as fenced too, if it came too late.
    pub fn was_told_fenced(&self) -> bool {
        self.is_fenced() && Ending::of_call(self.call) == self.ending
    }

    /// Whether it is an attach, and no loan.
    pub fn is_named_attach(&self) -> bool {
        match self.operation() {
            Operation::Attach { outcome: Outcome::Ok(answer), .. } => answer.member.is_none(),
            other => matches!(other, Operation::Attach { .. }),
        }
    }

    pub fn concerns(&self, group: &str) -> bool {
        self.group.is_none_or(|own| own == group)
    }

    /// The hold on whose behalf it was made.
    pub fn hold(&self) -> Option<HoldId> {
        match self.operation() {
            Operation::Commit { hold, .. }
            | Operation::Fail { hold, .. }
            | Operation::Detach { hold, .. }
            | Operation::Extend { hold, .. }
            | Operation::Suspend { by: Actor::Hold(hold), .. }
            | Operation::Resume { by: Actor::Hold(hold), .. } => Some(*hold),
            _ => None,
        }
    }

    /// Whether this certainly did not take effect after `other` did. Both must be calls that change
    /// something: a client's take effect in the order in which it made them, even the unknown ones.
    /// The exception is a send that waits out an overload, which only later sends and deletes stay behind.
    /// A send that has ended waits no longer, even if it ended as unknown.
    pub fn precedes(&self, other: &Step<'_>) -> bool {
        let made_first = || match (self.call.number, other.call.number) {
            (Some(own), Some(others)) => own < others,
            _ => self.call.end < other.call.start,
        };
        // A line that was written ahead of its call ends when it starts, and says nothing of when the call ended.
        let had_ended = self.call.start < self.call.end && self.call.end < other.call.start;
        let may_be_overtaken = !had_ended
            && matches!(self.operation(), Operation::Send { .. })
            && !matches!(other.operation(), Operation::Send { .. } | Operation::Delete { .. });
        self.span.end < other.span.start
            || (self.call.client == other.call.client && made_first() && !may_be_overtaken)
    }

    /// A value that may hold from the start of this call.
    pub fn at_start<V>(&self, value: V) -> Mark<'a, V> {
        Mark { at: self.span.start, value, event: self.event }
    }

    /// A value that holds by the end of this call.
    pub fn at_end<V>(&self, value: V) -> Mark<'a, V> {
        Mark { at: self.span.end, value, event: self.event }
    }

    /// Whether the shard has certainly applied this, and so will apply nothing that its client asked
    /// earlier. A library may answer a detach by itself.
    fn is_barrier(&self) -> bool {
        let weak = matches!(
            self.operation(),
            Operation::Read { .. }
                | Operation::Inspect { .. }
                | Operation::Detach { .. }
                | Operation::Extend { .. }
        );
        self.is_ok() && !weak
    }
}

impl Ending {
    fn of_call(call: &Call) -> Ending {
        match &call.operation {
            Operation::Send { outcome, .. } => Ending::of(outcome),
            Operation::Attach { outcome, .. } => Ending::of(outcome),
            Operation::Suspend { outcome, .. } | Operation::Fail { outcome, .. } => Ending::of(outcome),
            Operation::Read { outcome, .. } => Ending::of(outcome),
            Operation::Inspect { outcome } => Ending::of(outcome),
            Operation::Commit { outcome, .. }
            | Operation::Resume { outcome, .. }
            | Operation::Detach { outcome, .. }
            | Operation::Extend { outcome, .. }
            | Operation::Delete { outcome, .. } => Ending::of(outcome),
        }
    }

    fn of<T>(outcome: &Outcome<T>) -> Ending {
        match outcome {
            Outcome::Ok(_) => Ending::Ok,
            Outcome::Refused(code) => Ending::Refused(*code),
            Outcome::Unknown => Ending::Unknown,
        }
    }
}

/// A channel's calls, in the order of their starts.
pub fn collect<'a>(run: &Run, events: &[&'a Event]) -> Result<Vec<Step<'a>>, Flaw<'a>> {
    let mut steps = Vec::new();
    for &event in events {
        match event {
            Event::Call(call) if call.end < call.start => {
                return Err(Flaw { what: "a call ends before it starts", events: vec![event] });
            }
            Event::Call(call) => steps.push(Step::new(run, event, call)),
            _ => {}
        }
    }
    steps.sort_by_key(|step| (&step.call.client, step.call.number, step.span.start));
    let mut steps = keep_last_lines(steps)?;
    for of_client in steps.chunk_by_mut(|a, b| a.call.client == b.call.client) {
        bound_unknown(of_client);
    }
    steps.sort_by_key(|step| step.span.start);
    Ok(steps)
}

/// Drops the lines that were written ahead of a call which then ended.
fn keep_last_lines<'a>(sorted: Vec<Step<'a>>) -> Result<Vec<Step<'a>>, Flaw<'a>> {
    let mut steps: Vec<Step> = Vec::with_capacity(sorted.len());
    for step in sorted {
        let same_call = |earlier: &&mut Step| {
            let Call { client, number, .. } = earlier.call;
            number.is_some() && *number == step.call.number && *client == step.call.client
        };
        match steps.last_mut().filter(same_call) {
            Some(earlier) if earlier.ending == Ending::Unknown => *earlier = step,
            Some(earlier) => {
                let events = vec![earlier.event, step.event];
                return Err(Flaw { what: "two calls of a client have the same number", events });
            }
            None => steps.push(step),
        }
    }
    Ok(steps)
}

/// An unknown call takes effect, if ever, before the next call of its client that cannot overtake it.
fn bound_unknown(steps: &mut [Step<'_>]) {
    steps.sort_by_key(|step| step.span.start);
    let barriers: Vec<Step> = steps.iter().filter(|step| step.is_barrier()).copied().collect();
    for step in steps.iter_mut().filter(|step| step.ending == Ending::Unknown) {
        let later = &barriers[barriers.partition_point(|barrier| barrier.span.start < step.span.start)..];
        if let Some(barrier) = later.iter().find(|barrier| step.precedes(barrier)) {
            step.span.end = barrier.span.end;
        }
    }
}
