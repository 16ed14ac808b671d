//! What answers say of a group's suspension, attempts, back-off and parking agrees with the calls.

use runnel_proto::Code;

use crate::facts::{Channel, Deaths, Ending, Group, Pause, Retry, Step};
use crate::history::{Operation, Outcome, Paused};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::{Span, millis};

pub fn check<'a>(channel: &Channel<'a>, group: &Group<'a>, tally: &mut Tally) {
    for step in channel.steps.iter().filter(|step| step.concerns(group.name)) {
        if let Some(paused) = paused_in_answer(step, group.name) {
            check_suspension(channel, group, step, paused, tally);
            if let Some(retry) = channel.settings.retry {
                check_attempts(channel, group, step, paused, retry, tally);
                check_backoff(channel, group, step, paused, retry, tally);
            }
        }
        if let Operation::Fail { .. } = step.operation() {
            check_had_unread(channel, group, step, tally);
        }
    }
    // A suspension that nothing was waiting behind shows nothing about delivery.
    let first_hold = channel.holds.iter().find(|hold| hold.group == group.name);
    for Pause { step, must_last_until, .. } in group.pauses.suspensions.iter() {
        if step.is_ok()
            && step.span.end < *must_last_until
            && first_hold.is_some_and(|hold| hold.attach.span.end < *must_last_until)
            && channel.unread(group, Span::at(*must_last_until)).is_some()
        {
            tally.exercised(Promise::Suspension);
        }
    }
}

/// The answer to a suspend of every group does not say whose state it gives.
fn paused_in_answer<'a>(step: &Step<'a>, group: &str) -> Option<&'a Paused> {
    match step.operation() {
        Operation::Suspend { outcome: Outcome::Ok(paused), .. }
        | Operation::Fail { outcome: Outcome::Ok(paused), .. } => step.group.map(|_| paused),
        Operation::Inspect { outcome: Outcome::Ok(info) } => {
            info.groups.iter().find(|state| *state.name == *group).map(|state| &state.paused)
        }
        _ => None,
    }
}

fn check_suspension<'a>(
    channel: &Channel<'a>,
    group: &Group<'a>,
    step: &Step<'a>,
    paused: &Paused,
    tally: &mut Tally,
) {
    let possible = || group.pauses.suspensions.touching(step.span);
    if paused.suspended_until_ms == 0 {
        let own =
            possible().find(|pause| pause.step.is(step)).map(|pause| step.at_end(pause.must_last_until));
        let earlier = group.pauses.suspended.before(step.span.start);
        if let Some(suspend) = own.into_iter().chain(earlier).find(|until| until.value > step.span.end) {
            tally.violated(Promise::Suspension, "a suspension was forgotten", [suspend.event, step.event]);
        }
        return;
    }
    let until = millis(paused.suspended_until_ms);
    let asked_for_it =
        |suspend: &Step| Pause::resume_times(channel.run, suspend).is_some_and(|times| times.contains(until));
    if possible().any(|pause| asked_for_it(&pause.step)) {
        return;
    }
    let mut earlier =
        channel.steps.iter().filter(|other| other.span.start <= step.span.end && other.concerns(group.name));
    let suspend = earlier.rfind(|other| asked_for_it(other));
    let (promise, what) = match suspend {
        Some(late) if late.is_fenced() => {
            (Promise::NewestAttachWins, "a suspend took effect after its hold had ended")
        }
        Some(refused) if !refused.may_have_effect() => (Promise::Refusal, "a refused suspend took effect"),
        Some(_) => (Promise::Suspension, "a suspension outlasted its time, or a later call that lifted it"),
        None => (Promise::Suspension, "a suspension has a resume time that nobody asked for"),
    };
    tally.violated(promise, what, suspend.map(|suspend| suspend.event).into_iter().chain([step.event]));
}

fn check_attempts<'a>(
    channel: &Channel<'a>,
    group: &Group<'a>,
    step: &Step<'a>,
    paused: &Paused,
    retry: Retry,
    tally: &mut Tally,
) {
    let possible = || group.pauses.attempts.touching(step.span);
    let certain = || {
        possible().filter(|attempt| {
            let is_earlier = attempt.step.span.end < step.span.start || attempt.step.is(step);
            attempt.step.is_ok() && is_earlier && attempt.must_count_until > step.span.end
        })
    };
    if certain().next().is_some() {
        tally.exercised(Promise::Fail);
    }
    // A commit that advances clears the attempts, but only `resume` ends parking.
    let may_be_left_parked = group.pauses.backoffs.touching(step.span).any(|fail| {
        let may_have_parked = match fail.step.operation() {
            Operation::Fail { outcome: Outcome::Ok(then), .. } => retry.parks(then.attempts),
            _ => retry.max_attempts != 0,
        };
        let still_counts = certain().any(|attempt| attempt.step.is(&fail.step));
        may_have_parked && !still_counts
    });
    let attempts = paused.attempts as usize;
    let deaths = std::cell::LazyCell::new(|| Deaths::new(channel, group));
    let parking_agrees = || match (paused.parked, retry.parks(paused.attempts)) {
        (true, false) => may_be_left_parked,
        (true, true) => may_be_left_parked || possible().next().is_some(),
        // Deaths can use up the attempts too, and park nothing.
        (false, true) => {
            !matches!(step.operation(), Operation::Fail { .. }) && deaths.most_counted(step.span) > 0
        }
        (false, false) => true,
    };
    if attempts < certain().count() && !retry.parks(paused.attempts) {
        let events = certain().take(attempts + 1).map(|attempt| attempt.step.event).chain([step.event]);
        tally.violated(Promise::Fail, "a fail was not counted", events);
    } else if attempts > possible().count() && attempts > possible().count() + deaths.most_counted(step.span)
    {
        tally.violated(
            Promise::Fail,
            "more attempts were counted than there were fails since the last reset",
            [step.event],
        );
    } else if !parking_agrees() {
        tally.violated(
            Promise::Fail,
            "parking does not agree with the attempts and their limit",
            [step.event],
        );
    }
}

fn check_backoff<'a>(
    channel: &Channel<'a>,
    group: &Group<'a>,
    step: &Step<'a>,
    paused: &Paused,
    retry: Retry,
    tally: &mut Tally,
) {
    if paused.parked {
        return;
    }
    let earlier = group.pauses.backed_off.before(step.span.start).filter(|until| until.value > step.span.end);
    if let Some(fail) = earlier.filter(|_| paused.retry_at_ms == 0) {
        return tally.violated(Promise::Fail, "a back-off was forgotten", [fail.event, step.event]);
    }
    if paused.attempts == 0 || !matches!(step.operation(), Operation::Fail { .. }) {
        return;
    }
    let (backoff, tolerance) = (retry.backoff_after(paused.attempts), channel.run.cluster_tolerance);
    let due = Span::new(
        step.span.start + backoff - tolerance,
        step.span.end + backoff + tolerance + channel.run.lateness(step.span),
    );
    let is_right = match paused.retry_at_ms {
        0 => due.start - tolerance <= step.span.end,
        retry_at => due.contains(millis(retry_at)),
    };
    if !is_right {
        tally.violated(Promise::Fail, "a back-off is not the one that the topic sets", [step.event]);
    }
}

fn check_had_unread<'a>(channel: &Channel<'a>, group: &Group<'a>, fail: &Step<'a>, tally: &mut Tally) {
    if fail.is_ok() && channel.all_read(group, fail.span) {
        tally.violated(Promise::Fail, "a fail was accepted with nothing unread", [fail.event]);
    } else if fail.ending == Ending::Refused(Code::NothingUnread)
        && let Some(unread) = channel.unread(group, fail.span)
        && !may_be_for_a_deleted_life(channel, fail)
    {
        tally.violated(
            Promise::Fail,
            "a fail was refused though a message was unread",
            [unread.event, fail.event],
        );
    }
}

/// Whether the channel may have been deleted during the hold, and the holder had taken nothing that came later.
fn may_be_for_a_deleted_life<'a>(channel: &Channel<'a>, fail: &Step<'a>) -> bool {
    let Some(hold) = channel.holds.iter().find(|hold| hold.calls.iter().any(|call| call.is(fail))) else {
        return false;
    };
    let taken = hold.deliveries.iter().rfind(|taken| taken.span.end < fail.span.start);
    let sent = taken.and_then(|taken| channel.log.entry(taken.position));
    let since = sent.map_or(hold.attach.span.start, |sent| sent.span.start.max(hold.attach.span.start));
    channel.steps.iter().any(|step| {
        matches!(step.operation(), Operation::Delete { .. })
            && step.may_have_effect()
            && step.span.start <= fail.span.end
            && since <= step.span.end
    })
}
