//! A hold that is owed a message gets one within the history's patience.
//!
//! Time counts only while the cluster is healed, the client is taking messages, and nothing may be
//! pausing the group. Each delivery starts the count again, so a long backlog is no violation.

use runnel_proto::Position;

use crate::facts::{Channel, Deaths, Group, Hold, Pause, Taken};
use crate::history::Event;
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::{Micros, Span};

/// The time between two of a hold's deliveries, or before its first or after its last.
struct Wait<'w, 'a> {
    channel: &'w Channel<'a>,
    group: &'w Group<'a>,
    hold: &'w Hold<'a>,
    previous: Option<&'w Taken<'a>>,
    span: Span,
}

pub fn check<'a>(channel: &Channel<'a>, group: &Group<'a>, hold: &Hold<'a>, tally: &mut Tally) {
    let Some(end) = channel.run.end else { return };
    let replaced_at = hold.successor.map_or(end, |(attach, _)| attach.span.start);
    let held_until = end.min(replaced_at).min(hold.abandoned_at(channel.run));
    let mut previous: Option<&Taken> = None;
    for next in hold.deliveries.iter().map(Some).chain([None]) {
        let since = previous.map_or(hold.attach.span.end, |taken| taken.span.end);
        let span = Span::new(since, next.map_or(held_until, |taken| taken.span.start.min(held_until)));
        if span.end - span.start > channel.run.patience {
            Wait { channel, group, hold, previous, span }.check(tally);
        }
        if let Some(taken) = next {
            count_exercise(channel, hold, taken, tally);
        }
        previous = next;
    }
}

fn count_exercise(channel: &Channel<'_>, hold: &Hold<'_>, taken: &Taken<'_>, tally: &mut Tally) {
    let (run, Some(entry)) = (channel.run, channel.log.entry(taken.position)) else { return };
    if run.first_fault < taken.span.start {
        tally.exercised(Promise::NoSilentDrops);
    }
    let journey = Span::new(entry.span.start, taken.span.start);
    if !run.is_unhealed(journey) && run.stall_elsewhere(hold.client, channel.name, journey).is_some() {
        tally.exercised(Promise::Isolation);
    }
}

impl<'a> Wait<'_, 'a> {
    fn check(&self, tally: &mut Tally) {
        let committed = self.group.may_have_committed(self.span.end).max(self.hold.answer.committed);
        let taken = self.previous.map_or(committed, |taken| taken.position.max(committed));
        let again = self.hand_back().and_then(|pause| self.overdue(committed, pause.step.span.end));
        let Some((owed, stretch)) = self.overdue(taken, self.span.start).or(again) else { return };

        let events = [self.hold.attach.event, owed].into_iter().chain(self.previous.map(|taken| taken.event));
        let before = Span::new(self.span.start, stretch.start);
        let (run, pauses) = (self.channel.run, &self.group.pauses);
        if let Some(Pause { step, .. }) = pauses.suspensions.touching(before).last() {
            tally.violated(
                Promise::Suspension,
                "delivery did not go on after a suspension",
                events.chain([step.event]),
            );
        } else if let Some(Pause { step, .. }) = pauses.backoffs.touching(before).last() {
            tally.violated(
                Promise::Fail,
                "delivery did not go on after a back-off",
                events.chain([step.event]),
            );
        } else if let Some(stall) = run.stall_elsewhere(self.hold.client, self.channel.name, stretch) {
            let stall = Event::Stall(stall.clone());
            let mut events: Vec<&Event> = events.collect();
            events.push(&stall);
            tally.violated(
                Promise::Isolation,
                "a message waited while another channel or client was stalled",
                events,
            );
        } else {
            tally.violated(
                Promise::NoSilentDrops,
                "a message was not delivered, though held on a healed cluster",
                events,
            );
        }
    }

    /// A call that handed back what the hold had taken before this wait.
    fn hand_back(&self) -> Option<&Pause<'a>> {
        let previous = self.previous?;
        let is_after = |pause: &Pause| {
            // In simulated time, a holder's own call can share its instant with the delivery before it.
            let is_own = pause.step.hold().is_some() && *pause.step.call.client == *self.hold.client;
            let follows_own =
                pause.step.span.start >= previous.span.start && pause.step.span.end > previous.span.end;
            pause.step.span.start > previous.span.end || (is_own && follows_own)
        };
        self.group.pauses.calls.touching(self.span).find(|pause| pause.hands_back && is_after(pause))
    }

    /// A message above the position that was due for too long, and when.
    fn overdue(&self, mut above: Position, since: Micros) -> Option<(&'a Event, Span)> {
        let Wait { channel, group, hold, .. } = self;
        loop {
            let entry = channel.log.first_above(above).filter(|entry| entry.span.end < self.span.end)?;
            if hold.last_lent().is_some_and(|last| entry.position > last) {
                return None;
            }
            let life = channel.lives.of(entry.position);
            let due = Span::new(entry.span.end.max(since), self.span.end.min(life.may_end_at));
            let paused = group.pauses.suspensions.touching(due).chain(group.pauses.backoffs.touching(due));
            let mut busy: Vec<Span> = paused
                .map(Pause::span)
                .chain(channel.run.disturbances(hold.client, channel.name, due))
                .collect();
            if due.clear_stretch(channel.run.patience, busy.iter().copied()).is_some() {
                busy.extend(Deaths::new(channel, group).pauses());
            }
            if let Some(stretch) = due.clear_stretch(channel.run.patience, busy.into_iter()) {
                return Some((entry.witness, stretch));
            }
            above = life.last.value;
        }
    }
}
