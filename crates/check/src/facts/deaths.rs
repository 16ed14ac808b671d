//! When the broker may have counted a pool worker's death as one of a group's attempts, and what may have followed.
//!
//! A death needs a member's client to be gone, frozen or cut off by the network. A node's failure explains none.
//! Working this out is slow, so the rules ask only about what they cannot explain otherwise.

use std::collections::BTreeSet;

use super::run::Retry;
use super::steps::Step;
use super::{Channel, Group};
use crate::history::Operation;
use crate::timeline::{FOREVER, Micros, Span, millis};

/// From this many deaths on, a channel backs off.
const DEATHS_TO_BACK_OFF: usize = 2;
/// The longest back-off after the second death and each further one, in multiples of the topic's `backoff`.
const BACKOFFS: [Micros; 8] = [4, 16, 32, 512, 2_048, 8_192, 32_768, 86_400];

/// One death that may have been counted.
struct Death {
    /// When the count may have gone up.
    span: Span,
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
                deaths.possible.push(Death { span, cleared_by: deaths.cleared_after(span.end) });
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

    /// The times at which a death may have had the channel backing off.
    pub fn pauses(&self) -> Vec<Span> {
        let backoff = |death: &Death| {
            let level = self.most_counted(death.span).checked_sub(DEATHS_TO_BACK_OFF)?;
            let factor = BACKOFFS[level.min(BACKOFFS.len() - 1)];
            let longest =
                self.retry().map_or(FOREVER, |retry| match retry.parks(self.most_attempts(death) - 1) {
                    true => retry.backoff.max(millis(1_000)).saturating_mul(factor).min(FOREVER),
                    false => retry.backoff.saturating_mul(factor).min(retry.max_backoff),
                });
            let end = death.span.end
                + longest
                + 2 * self.channel.run.cluster_tolerance
                + self.channel.run.lateness(death.span);
            Some(Span::new(death.span.start, end.min(FOREVER)))
        };
        self.possible.iter().filter_map(backoff).collect()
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
