//! When the broker may have counted a pool worker's death as one of a group's attempts, and what may have followed.
//!
//! A death needs a member's client to be gone, frozen or cut off by the network. A node's failure explains none.
//! Working this out is slow, so the rules ask only about what they cannot explain otherwise.

use std::collections::BTreeSet;

use super::run::Retry;
use super::steps::Step;
use super::{Channel, Group};
use crate::history::{Operation, Outcome, Paused};
use crate::timeline::{FOREVER, Micros, Span, millis};

/// From this many deaths on, a channel backs off and its loans are isolated.
const DEATHS_TO_BACK_OFF: usize = 2;
/// Only this death, or a later one, can park a channel.
const DEATHS_TO_PARK: usize = 3;
/// How long a doubtful death holds a channel back before it is parked.
const DOUBT_MS: u64 = 600_000;
/// A last attempt has its worker to itself for at least this long.
const SOLITUDE_MS: u64 = 5_000;
/// It may be shared from its start if it has waited for a worker for this long.
const WAIT_BEFORE_SHARING_MS: u64 = 30_000;

/// One death that may have been counted.
struct Death {
    /// When the count may have gone up.
    span: Span,
    /// By then its client had gone, or was in touch again.
    lost_by: Micros,
    /// By then a call had certainly cleared the count again.
    cleared_by: Micros,
}

pub struct Deaths<'d, 'a> {
    channel: &'d Channel<'a>,
    group: &'d Group<'a>,
    possible: Vec<Death>,
}

impl<'d, 'a> Deaths<'d, 'a> {
    pub fn new(channel: &'d Channel<'a>, group: &'d Group<'a>) -> Deaths<'d, 'a> {
        let (run, mut losses) = (channel.run, Vec::new());
        let members = run.members.of_channel(channel.topic, group.name, channel.name, Span::at(FOREVER));
        let clients: BTreeSet<&str> = members.map(|member| &*member.join.client).collect();
        // A loan that was granted, and never given to the application, is not in the history.
        for client in clients {
            let gone_at = run.gone_at(client);
            let alive = Span::new(-FOREVER, gone_at);
            let mut times: Vec<Span> = run.disconnections(client, alive).collect();
            times.dedup_by_key(|time| time.end);
            losses.extend(times.into_iter().chain((gone_at != FOREVER).then_some(Span::at(gone_at))));
        }
        for loan in channel.holds.iter().filter(|hold| hold.group == group.name && hold.member.is_some()) {
            let held = Span::new(loan.attach.span.start, loan.let_go_at(run));
            if let Some(time) = run.disconnections(loan.client, held).next() {
                losses.push(Span::new(time.start.max(held.start), time.end));
            }
        }
        let mut deaths = Deaths { channel, group, possible: Vec::new() };
        for loss in losses {
            // The leader waits for the worker, and then for its log, which a fault can hold up.
            let soon = Span::new(loss.start - run.clock_tolerance, (loss.end + run.patience).min(FOREVER));
            let healed = run.unhealed(soon).map(|fault| (fault.end + run.patience).min(FOREVER));
            let span = Span::new(soon.start, healed.fold(soon.end, Micros::max));
            if !channel.all_read(group, Span::new(span.start, loss.end.max(span.start))) {
                deaths.possible.push(Death {
                    span,
                    lost_by: loss.end,
                    cleared_by: deaths.cleared_after(span.end),
                });
            }
        }
        deaths
    }

    /// The most deaths that can be among the group's attempts at some time in the span.
    pub fn most_counted(&self, span: Span) -> usize {
        self.possible
            .iter()
            .filter(|death| death.span.start <= span.end && span.start <= death.cleared_by)
            .count()
    }

    /// The most deaths that can be counted in the span and have parked nothing, because their loans may have been shared.
    pub fn most_shared(&self, span: Span) -> u32 {
        let (run, moment) = (self.channel.run, span.end);
        let ends_in_death = |held: &Span| {
            let is_its =
                |death: &Death| death.span.start <= held.end.min(moment) && held.start <= death.lost_by;
            self.possible.iter().any(|death| is_its(death) && span.start <= death.cleared_by)
        };
        let loans =
            self.channel.holds.iter().filter(|hold| hold.group == self.group.name && hold.member.is_some());
        let held = loans.map(|loan| Span::new(loan.attach.span.start, loan.let_go_at(run)));
        let is_long =
            |held: &Span| held.start + millis(SOLITUDE_MS) <= held.end.min(moment) + run.clock_tolerance;
        let is_late = |held: &Span| {
            held.start <= moment && self.may_isolate(Span::at(held.start - millis(WAIT_BEFORE_SHARING_MS)))
        };
        held.filter(ends_in_death)
            .filter(|held| (is_long(held) || is_late(held)) && self.may_isolate(*held))
            .count() as u32
    }

    /// Whether a back-off is long enough to be the one with which a doubtful death puts off a parking.
    pub fn may_await_parking(&self, paused: &Paused) -> bool {
        let began = millis(paused.retry_at_ms) - millis(DOUBT_MS) + self.channel.run.cluster_tolerance;
        paused.retry_at_ms != 0 && self.possible.iter().any(|death| death.span.start <= began)
    }

    /// Whether the group's loans may have been isolated in the span.
    pub fn may_isolate(&self, span: Span) -> bool {
        self.most_counted(span) >= DEATHS_TO_BACK_OFF
    }

    /// The part of a span in which the group's next loan may have been its last attempt.
    pub fn last_attempts(&self, span: Span) -> Option<Span> {
        let leads_there = |death: &&Death| {
            span.start <= death.cleared_by
                && self.may_isolate(Span::at(death.span.start))
                && self.retry().is_none_or(|retry| retry.parks(self.most_attempts(death)))
        };
        let first = self.possible.iter().filter(leads_there).map(|death| death.span.start).min()?;
        (first < span.end).then(|| Span::new(first.max(span.start), span.end))
    }

    /// The times at which a death may have had the channel backing off or parked.
    pub fn pauses(&self) -> Vec<Span> {
        let backoffs = self.possible.iter().filter(|death| self.may_isolate(death.span)).map(|death| {
            let longest =
                self.retry().map_or(FOREVER, |retry| retry.backoff_after(self.most_attempts(death)));
            let end = death.span.end
                + longest
                + 2 * self.channel.run.cluster_tolerance
                + self.channel.run.lateness(death.span);
            Span::new(death.span.start, end.min(FOREVER))
        });
        backoffs.chain(self.parkings()).collect()
    }

    /// The times at which a death may have had the channel parked.
    pub fn parkings(&self) -> impl Iterator<Item = Span> {
        let may_park = |death: &&Death| {
            self.most_counted(death.span) >= DEATHS_TO_PARK
                && self.retry().is_none_or(|retry| retry.parks(self.most_attempts(death) - 1))
        };
        self.possible.iter().filter(may_park).map(|death| self.parked_until(death))
    }

    /// Parking lasts until a resume or a delete. So it did not outlast the death if the channel was seen unparked before those.
    /// The long back-off that comes before the parking if a death is doubtful shows nothing.
    fn parked_until(&self, death: &Death) -> Span {
        let lifts = || self.steps().filter(|step| is_lift(step) && step.may_have_effect());
        let may_lift = lifts().filter(|lift| lift.span.end >= death.span.start).map(|lift| lift.span.start);
        let may_lift_at = may_lift.fold(FOREVER, Micros::min);
        let shows_unparked = |step: &Step| match step.operation() {
            Operation::Attach { outcome: Outcome::Ok(answer), .. } => answer.member.is_some(),
            Operation::Inspect { outcome: Outcome::Ok(info) } => info.groups.iter().any(|it| {
                *it.name == *self.group.name
                    && it.unread > 0
                    && !it.paused.parked
                    && !self.may_await_parking(&it.paused)
            }),
            _ => false,
        };
        let mut meanwhile =
            self.steps().filter(|step| step.span.start > death.span.end && step.span.end < may_lift_at);
        let lifted = lifts().filter(|lift| lift.is_ok() && lift.span.start > death.span.end);
        let lifted_by = lifted.map(|lift| lift.span.end).fold(FOREVER, Micros::min);
        Span::new(death.span.start, if meanwhile.any(shows_unparked) { death.span.end } else { lifted_by })
    }

    fn cleared_after(&self, moment: Micros) -> Micros {
        let clears = |step: &&Step| match *step.operation() {
            // A commit of a life that has been deleted is ok too, and advances nothing.
            Operation::Commit { position, .. } => {
                position > self.group.may_have_committed(step.span.start - 1)
                    && self.channel.lives.of(position).may_end_at > step.span.end
            }
            _ => is_lift(step),
        };
        let later = self.steps().filter(|step| step.is_ok() && step.span.start > moment);
        later.filter(clears).map(|step| step.span.end).fold(FOREVER, Micros::min)
    }

    fn most_attempts(&self, death: &Death) -> u32 {
        (self.most_counted(death.span) + self.group.pauses.attempts.touching(death.span).count()) as u32
    }

    fn retry(&self) -> Option<Retry> {
        self.channel.settings.retry
    }

    fn steps(&self) -> impl Iterator<Item = &Step<'a>> {
        self.channel.steps.iter().filter(|step| step.concerns(self.group.name))
    }
}

fn is_lift(step: &Step<'_>) -> bool {
    matches!(step.operation(), Operation::Resume { .. } | Operation::Delete { .. })
}
