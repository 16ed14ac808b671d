//! A loan is of a channel that was free, unread and open, lasts for its turn at most, and ends for a reason.
//!
//! That it is fenced and in order is judged as for any hold.

use runnel_proto::{Code, Position};

use crate::facts::{Channel, Ending, Group, Hold, Member, Step};
use crate::history::{Event, HoldEndReason, Operation};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::{FOREVER, Mark, Micros, Span, Spans, millis, moment};

struct Loan<'l, 'a> {
    channel: &'l Channel<'a>,
    group: &'l Group<'a>,
    hold: &'l Hold<'a>,
    member: &'a Member,
    rivals: &'l Rivals<'a>,
}

/// The calls by which others can end a loan, by the spans in which they may have taken effect.
struct Rivals<'a> {
    named_attaches: Spans<Step<'a>>,
    deletes: Spans<Step<'a>>,
}

pub fn check<'a>(channel: &Channel<'a>, group: &Group<'a>, tally: &mut Tally) {
    let mut holds: Vec<&Hold> = channel.holds.iter().filter(|hold| hold.group == group.name).collect();
    if holds.iter().all(|hold| hold.member.is_none()) {
        return;
    }
    let calls = |wanted: fn(&Step) -> bool| {
        let steps = channel.steps.iter().filter(|step| step.concerns(group.name) && step.may_have_effect());
        steps.filter(|step| wanted(step)).map(|step| (step.span, *step)).collect()
    };
    let rivals = Rivals {
        named_attaches: calls(|step| step.is_named_attach()),
        deletes: calls(|step| matches!(step.operation(), Operation::Delete { .. })),
    };
    holds.sort_by_key(|hold| hold.answer.token);
    for (place, hold) in holds.iter().enumerate() {
        let Some(member) = hold.member else { continue };
        let loan = Loan { channel, group, hold, member, rivals: &rivals };
        tally.exercised(Promise::Loans);
        tally.ledger.note_loan(channel.run, member, hold);
        loan.check_lendable(tally);
        loan.check_turn(tally);
        loan.check_end(tally);
        loan.check_overdue(tally);
        if let Some(before) = holds[..place].last().filter(|before| before.answer.token.is_some()) {
            loan.check_was_free(before, tally);
        }
    }
}

impl<'a> Loan<'_, 'a> {
    fn broken(&self, what: &'static str, others: impl IntoIterator<Item = &'a Event>, tally: &mut Tally) {
        tally.violated(Promise::Loans, what, [self.hold.attach.event].into_iter().chain(others));
    }

    fn check_lendable(&self, tally: &mut Tally) {
        let (channel, pauses, span) = (self.channel, &self.group.pauses, self.hold.attach.span);
        let mut paused =
            [&pauses.suspended, &pauses.backed_off].into_iter().filter_map(|it| it.before(span.start));
        if !self.member.covers(channel.topic, self.group.name, channel.name) {
            let events = [self.hold.attach.event, &self.member.event()];
            tally.violated(Promise::Loans, "a channel was lent outside its member's pool", events);
        } else if channel.all_read(self.group, span) {
            self.broken("a channel was lent with nothing unread", [], tally);
        } else if let Some(pause) = paused.find(|until| until.value > span.end) {
            self.broken("a channel was lent while it was paused", [pause.event], tally);
        }
    }

    /// The hold with the next lower token had ended, or its holder had been away.
    fn check_was_free(&self, before: &Hold<'a>, tally: &mut Tally) {
        let (run, by) = (self.channel.run, self.hold.attach.span.end);
        let span = Span::new(before.attach.span.start, by);
        let is_unknown = |attach: &Step| !attach.is_ok();
        let as_loan = before.member.map(|member| Loan { hold: before, member, ..*self });
        let may_be_over = before.may_have_let_go(run, by)
            || run.may_have_reconnected(before.client, self.channel.name, span)
            || self.rivals.named_attaches.touching(span).any(is_unknown)
            || as_loan.is_some_and(|loan| loan.may_have_ended(by) || loan.may_have_overrun(by));
        if !may_be_over {
            self.broken("a loan displaced a holder that was there", [before.attach.event], tally);
        }
    }

    fn check_turn(&self, tally: &mut Tally) {
        let last = self.last();
        if let Some(taken) = self.hold.deliveries.iter().find(|taken| taken.position > last) {
            self.broken("a loan was given a message beyond its turn", [taken.event], tally);
        }
    }

    /// Whatever first told the member that the loan was over had a reason.
    fn check_end(&self, tally: &mut Tally) {
        let (run, hold) = (self.channel.run, self.hold);
        let refusals = hold.calls.iter().filter(|step| step.was_told_fenced()).map(|step| {
            let reason = match step.ending {
                Ending::Refused(Code::LoanOverrun) => Some(HoldEndReason::Overrun),
                Ending::Refused(Code::LoanEnded) => Some(HoldEndReason::LoanEnded),
                // The shard says no more than that the token is not the present one.
                _ => None,
            };
            Mark { at: moment(step.call.end), value: reason, event: step.event }
        });
        let notices = hold.ends.iter().filter(|end| end.value != HoldEndReason::Released);
        let notices = notices.map(|end| Mark { at: end.at, value: Some(end.value), event: end.event });
        for Mark { at, value: reason, event } in refusals.chain(notices) {
            let held = Span::new(hold.attach.span.start, at + run.clock_tolerance);
            let was_away = run.may_have_reconnected(hold.client, self.channel.name, held);
            let was_taken = was_away || self.rivals.named_attaches.touching(held).next().is_some();
            let what = match reason {
                _ if hold.may_have_let_go(run, at - 1) => continue,
                Some(HoldEndReason::Overrun) if self.may_have_overrun(held.end) => continue,
                Some(HoldEndReason::Overrun) => "a loan was recalled before its deadline",
                Some(HoldEndReason::LoanEnded) if was_away || self.may_have_ended(held.end) => continue,
                Some(HoldEndReason::LoanEnded) => "a loan ended though it was neither caught up nor paused",
                Some(HoldEndReason::Displaced) if was_taken => continue,
                Some(_) if was_away || run.gone_at(hold.client) <= held.end => continue,
                None if was_taken || self.may_have_ended(held.end) || self.may_have_overrun(held.end) => {
                    continue;
                }
                _ => "a loan was taken away for no reason",
            };
            return self.broken(what, [event], tally);
        }
    }

    /// Once a loan is certainly over, or overdue, its member is told, and nothing more of it is accepted.
    fn check_overdue(&self, tally: &mut Tally) {
        let (run, hold) = (self.channel.run, self.hold);
        let ending =
            hold.calls.iter().filter(|step| self.certainly_ends(step)).min_by_key(|step| step.span.end);
        let is_accepted =
            |step: &&Step| step.is_ok() && !matches!(step.operation(), Operation::Detach { .. });
        if let Some(end) = ending
            && let Some(late) =
                hold.calls.iter().filter(is_accepted).find(|step| end.span.end < step.span.start)
        {
            let what = "a loan went on after it was caught up or paused";
            return self.broken(what, [end.event, late.event], tally);
        }
        let Some(end) = run.end else { return };
        let until = hold.abandoned_at(run).min(end);
        let is_untold = |since: Micros| {
            let span = Span::new(since, until);
            span.clear_stretch(run.patience, run.disturbances(hold.client, self.channel.name, span)).is_some()
        };
        if let Some(end) = ending.filter(|end| is_untold(end.span.end)) {
            return self.broken("a loan did not end when it was caught up or paused", [end.event], tally);
        }
        // Any call counts as a renewal, and the time of a disturbance is excused.
        let renewals = hold.calls.iter().map(|step| step.span.end.min(moment(step.call.end) + run.patience));
        let span = Span::new(renewals.fold(hold.attach.span.end, Micros::max), until);
        let longest = hold.calls.iter().filter_map(extension).fold(self.deadline(), Micros::max);
        if span
            .clear_stretch(longest + run.patience, run.disturbances(hold.client, self.channel.name, span))
            .is_some()
        {
            self.broken("a loan outlasted its deadline", [], tally);
        }
    }

    fn certainly_ends(&self, step: &Step<'_>) -> bool {
        step.is_ok()
            && match *step.operation() {
                Operation::Suspend { .. } | Operation::Fail { .. } => true,
                Operation::Commit { position, .. } if position.life == self.last().life => {
                    position >= self.last() || !self.channel.log.may_go_beyond(position, step.span.end)
                }
                _ => false,
            }
    }

    /// Whether it may have been caught up, had its turn, or been paused or deleted by the moment.
    fn may_have_ended(&self, by: Micros) -> bool {
        let span = Span::new(self.hold.attach.span.start, by);
        let may_catch_up = |step: &Step| {
            let Operation::Commit { position, .. } = *step.operation() else { return false };
            let next =
                self.channel.log.first_above(position).filter(|next| next.position.life == position.life);
            position >= self.last() || next.is_none_or(|next| next.span.end >= step.span.start)
        };
        self.hold
            .calls
            .iter()
            .any(|step| step.may_have_effect() && step.span.start <= by && may_catch_up(step))
            || self.group.pauses.calls.touching(span).next().is_some()
            || self.rivals.deletes.touching(span).next().is_some()
    }

    /// Whether a whole deadline may have passed, by the moment, with nothing to start it afresh.
    fn may_have_overrun(&self, by: Micros) -> bool {
        let (mut since, mut length) = (self.hold.attach.span.start, self.deadline());
        let is_up = |since: Micros, length: Micros, now: Micros| {
            now.min(by) - since >= length - 2 * self.channel.run.cluster_tolerance
        };
        for step in self.hold.calls.iter().filter(|step| step.span.start <= by) {
            let extension = extension(step);
            if step.is_ok() && (extension.is_some() || matches!(step.operation(), Operation::Commit { .. })) {
                if is_up(since, length, step.span.end) {
                    return true;
                }
                (since, length) = (step.span.start, extension.unwrap_or(length));
            } else {
                // The library names it again after a failover, whatever became of the call.
                length = length.min(extension.unwrap_or(FOREVER));
            }
        }
        is_up(since, length, by)
    }

    fn deadline(&self) -> Micros {
        millis(self.member.join.deadline_ms)
    }

    fn last(&self) -> Position {
        self.hold.last_lent().expect("it is a loan")
    }
}

fn extension(step: &Step<'_>) -> Option<Micros> {
    if let Operation::Extend { deadline_ms, .. } = *step.operation() {
        Some(millis(deadline_ms))
    } else {
        None
    }
}
