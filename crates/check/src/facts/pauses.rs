//! For each suspension and back-off of a group, how long it must have lasted and how long it may have.
//!
//! It must last until its time, or until the start of any call that may have lifted it. It may last
//! until its time, or until the end of a call that certainly lifted it.

use runnel_proto::Position;

use super::log::Log;
use super::run::{Run, Settings};
use super::steps::Step;
use crate::history::{Operation, Outcome, SuspendEnd};
use crate::timeline::{FOREVER, Highest, Micros, Span, Spans, millis};

#[derive(Clone, Copy)]
pub struct Pause<'a> {
    /// The suspend or fail.
    pub step: Step<'a>,
    /// Once in effect, it stayed so until then.
    pub must_last_until: Micros,
    pub may_last_until: Micros,
    /// Whether it certainly handed back what was uncommitted.
    pub hands_back: bool,
}

/// A fail as one of the group's attempts.
pub struct Attempt<'a> {
    pub step: Step<'a>,
    /// Nothing can have cleared the count until then.
    pub must_count_until: Micros,
}

pub struct Pauses<'a> {
    /// By the spans in which they took effect.
    pub calls: Spans<Pause<'a>>,
    /// By the spans in which they may have been in force.
    pub suspensions: Spans<Pause<'a>>,
    pub backoffs: Spans<Pause<'a>>,
    /// By the spans in which they may have counted.
    pub attempts: Spans<Attempt<'a>>,
    /// Until when the group must stay suspended, by the calls answered before some moment.
    pub suspended: Highest<'a, Micros>,
    /// The same for back-off and parking.
    pub backed_off: Highest<'a, Micros>,
    /// The latest start of a call that handed back, among those answered before some moment.
    pub handed_back: Highest<'a, Micros>,
}

impl<'a> Pause<'a> {
    /// The times on the cluster's clock at which a suspend can have set its suspension to end.
    pub fn resume_times(run: &Run, step: &Step<'_>) -> Option<Span> {
        let Operation::Suspend { end, outcome, .. } = step.operation() else { return None };
        let asked = match *end {
            SuspendEnd::UntilMs(until) => Span::at(millis(until)),
            SuspendEnd::ForMs(duration) => Span::new(
                (step.span.start + millis(duration) - run.cluster_tolerance).min(FOREVER),
                step.span.end + millis(duration) + run.cluster_tolerance + run.lateness(step.span),
            ),
        };
        Some(match outcome {
            Outcome::Ok(paused)
                if paused.suspended_until_ms != 0 && asked.contains(millis(paused.suspended_until_ms)) =>
            {
                Span::at(millis(paused.suspended_until_ms))
            }
            _ => asked,
        })
    }

    /// When it may have been in force.
    pub fn span(&self) -> Span {
        Span::new(self.step.span.start, self.may_last_until.max(self.step.span.start))
    }
}

/// What a group's pauses are worked out from.
struct Sources<'s, 'a> {
    run: &'s Run,
    settings: &'s Settings,
    log: &'s Log<'a>,
    /// The suspends, resumes and deletes that were not refused.
    controls: Spans<Step<'a>>,
    commits: Spans<(Position, Step<'a>)>,
    committed: &'s Highest<'a, Position>,
    attempted: &'s Highest<'a, Position>,
}

impl<'a> Pauses<'a> {
    /// From the calls that concern the group, and its bounds on the committed position.
    pub fn new<'s>(
        run: &Run,
        settings: &Settings,
        steps: impl Iterator<Item = &'s Step<'a>>,
        log: &Log<'a>,
        committed: &Highest<'a, Position>,
        attempted: &Highest<'a, Position>,
    ) -> Pauses<'a>
    where
        'a: 's,
    {
        let (mut controls, mut commits, mut fails) = (Vec::new(), Vec::new(), Vec::new());
        for step in steps.filter(|step| step.may_have_effect()) {
            match step.operation() {
                Operation::Suspend { .. } | Operation::Resume { .. } | Operation::Delete { .. } => {
                    controls.push((step.span, *step))
                }
                Operation::Commit { position, .. } => commits.push((step.span, (*position, *step))),
                Operation::Fail { .. } => fails.push(*step),
                _ => {}
            }
        }
        let (controls, commits) = (controls.into_iter().collect(), commits.into_iter().collect());
        let sources = Sources { run, settings, log, controls, commits, committed, attempted };

        let suspensions: Vec<Pause> =
            sources.controls.iter().filter_map(|step| sources.suspension(step)).collect();
        let (backoffs, attempts): (Vec<Pause>, Vec<_>) =
            fails.iter().map(|step| sources.failure(step)).unzip();
        let in_force = |pauses: &[Pause<'a>]| pauses.iter().map(|pause| (pause.span(), *pause)).collect();
        let answered = |pauses: &[Pause<'a>]| {
            let answered = pauses.iter().filter(|pause| pause.step.is_ok());
            answered.map(|pause| pause.step.at_end(pause.must_last_until)).collect()
        };
        let all = || suspensions.iter().chain(&backoffs);
        let handing_back = all().filter(|pause| pause.hands_back);
        Pauses {
            calls: all().map(|pause| (pause.step.span, *pause)).collect(),
            suspensions: in_force(&suspensions),
            backoffs: in_force(&backoffs),
            attempts: attempts.into_iter().collect(),
            suspended: answered(&suspensions),
            backed_off: answered(&backoffs),
            handed_back: handing_back.map(|pause| pause.step.at_end(pause.step.span.start)).collect(),
        }
    }
}

impl<'a> Sources<'_, 'a> {
    fn suspension(&self, step: &Step<'a>) -> Option<Pause<'a>> {
        let tolerance = self.run.cluster_tolerance;
        let resume = Pause::resume_times(self.run, step)?;
        let (mut must_last_until, mut may_last_until) = (resume.start - tolerance, resume.end + tolerance);
        if let Operation::Suspend { end: SuspendEnd::UntilMs(_), .. } = step.operation() {
            // It lasts until the clocks that have leapt back show its time, or are right again.
            for &(span, leap) in &self.run.leaps_back {
                if span.start <= may_last_until.max(step.span.end) {
                    may_last_until =
                        may_last_until.max(span.end.min(resume.end.saturating_add(leap)) + tolerance);
                }
            }
        }
        for other in self.controls.touching(Span::new(step.span.start, FOREVER)) {
            if other.span.start > must_last_until.max(may_last_until) {
                break;
            }
            if other.is(step) || other.precedes(step) {
                continue;
            }
            // A holder can neither lift nor shorten an operator's suspension.
            let is_outranked = step.hold().is_none() && other.hold().is_some();
            if !is_outranked {
                // Another suspend replaces this one, but keeps the group suspended until its own time.
                let own_time =
                    Pause::resume_times(self.run, other).map_or(0, |resume| resume.start - tolerance);
                must_last_until = must_last_until.min(other.span.start.max(own_time));
            }
            // A holder's resume is ok only if no operator's suspension is in force, so it too shows that this is over.
            let ends_it = !is_outranked || matches!(other.operation(), Operation::Resume { .. });
            if ends_it && other.is_ok() && step.precedes(other) {
                may_last_until = may_last_until.min(other.span.end);
            }
        }
        let hands_back = matches!(
            step.operation(),
            Operation::Suspend { outcome: Outcome::Ok(paused), .. } if paused.suspended_until_ms != 0
        );
        Some(Pause { step: *step, must_last_until, may_last_until, hands_back })
    }

    /// A fail's back-off, and its attempt with the span in which that may have counted.
    fn failure(&self, step: &Step<'a>) -> (Pause<'a>, (Span, Attempt<'a>)) {
        let onward = Span::new(step.span.start, FOREVER);
        let clearing = || {
            let controls = self.controls.touching(onward);
            controls.filter(|other| !matches!(other.operation(), Operation::Suspend { .. }))
        };
        let committed = self.committed.before(step.span.start).map_or(Position::START, |mark| mark.value);
        let advancing = self.commits.touching(onward).filter(|(position, _)| *position > committed);
        let first_commit = advancing.map(|(_, commit)| commit).find(|commit| !commit.precedes(step));
        let first_control = clearing().find(|other| !other.precedes(step));
        let may_clear = first_commit.into_iter().chain(first_control);
        let must_count_until = may_clear.map(|other| other.span.start).fold(FOREVER, Micros::min);

        let lifting = clearing().find(|other| other.is_ok() && step.precedes(other));
        let lifted_by = lifting.map_or(FOREVER, |other| other.span.end);
        let retry = self.retry_times(step);
        // A commit leaves parking as it is, but lets the channel expire, which takes parking with it.
        let may_lift = if retry.start == FOREVER {
            let idle = (self.settings.idle.start - 2 * self.run.cluster_tolerance).max(0);
            let may_expire = first_commit.map_or(FOREVER, |commit| commit.span.start + idle);
            first_control.map_or(FOREVER, |other| other.span.start).min(may_expire)
        } else {
            must_count_until
        };
        let pause = Pause {
            step: *step,
            must_last_until: retry.start.min(may_lift),
            may_last_until: retry.end.min(lifted_by),
            hands_back: step.is_ok(),
        };
        let may_count = Span::new(step.span.start, lifted_by.min(self.advanced_after(step)));
        (pause, (may_count, Attempt { step: *step, must_count_until }))
    }

    /// The times on a client's clock at which a fail's back-off can end, if nothing lifts it.
    fn retry_times(&self, step: &Step<'a>) -> Span {
        let tolerance = self.run.cluster_tolerance;
        match (step.operation(), self.settings.retry) {
            (Operation::Fail { outcome: Outcome::Ok(paused), .. }, Some(_)) if paused.parked => {
                Span::at(FOREVER)
            }
            (Operation::Fail { outcome: Outcome::Ok(paused), .. }, Some(_)) => {
                let retry_at = millis(paused.retry_at_ms);
                Span::new(retry_at - tolerance, step.span.end.max(retry_at + tolerance))
            }
            (_, Some(retry)) if retry.max_attempts == 0 => {
                Span::new(0, step.span.end + retry.max_backoff + 2 * tolerance + self.run.lateness(step.span))
            }
            _ => Span::new(0, FOREVER),
        }
    }

    /// By when the committed position had certainly advanced since a fail.
    fn advanced_after(&self, fail: &Step<'a>) -> Micros {
        let attempted = self.attempted.by(fail.span.end).map_or(Position::START, |mark| mark.value);
        // A commit is also ok, and advances nothing, when its message has been deleted.
        let outlived_the_fail = |position: Position| {
            self.log.entry(position).is_some_and(|entry| {
                let mut meanwhile = self.controls.touching(Span::new(entry.span.start, fail.span.end));
                !meanwhile.any(|other| matches!(other.operation(), Operation::Delete { .. }))
            })
        };
        let mut later = self.commits.touching(Span::new(fail.span.end, FOREVER));
        let advance = later.find(|(position, commit)| {
            commit.is_ok() && *position > attempted && outlived_the_fail(*position)
        });
        advance.map_or(FOREVER, |(_, commit)| commit.span.end)
    }
}
