//! A hold ends when a newer attach is answered, and only for a reason; its client is told; and nothing
//! that it asks afterwards is accepted.

use runnel_proto::Code;

use crate::facts::{Channel, Ending, Group, Hold, Step};
use crate::history::{HoldEndReason, Operation, Outcome};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::{Highest, Mark, Span, Spans, moment};

pub fn check<'a>(channel: &Channel<'a>, group: &Group<'a>, tally: &mut Tally) {
    let holds: Vec<&Hold> = channel.holds.iter().filter(|hold| hold.group == group.name).collect();
    let is_attach = |step: &&Step| {
        matches!(step.operation(), Operation::Attach { .. })
            && step.concerns(group.name)
            && step.may_have_effect()
    };
    let attaches: Spans<Step> =
        channel.steps.iter().filter(is_attach).map(|step| (step.span, *step)).collect();
    let tokens: Highest<u64> =
        holds.iter().filter_map(|hold| Some(hold.attach.at_end(hold.answer.token?))).collect();
    for hold in &holds {
        if let (Some(token), Some(earlier)) = (hold.answer.token, tokens.before(hold.attach.span.start))
            && earlier.value >= token
        {
            let events = [earlier.event, hold.attach.event];
            tally.violated(Promise::NewestAttachWins, "a later attach did not get a higher token", events);
        }
        check_fenced(hold, tally);
        check_told(channel, hold, tally);
        if hold.member.is_none() {
            check_ended_for_a_reason(channel, hold, &attaches, tally);
        }
    }
    for step in &channel.steps {
        check_holder_shown(channel, step, group, &holds, &attaches, tally);
    }
}

fn check_fenced(hold: &Hold<'_>, tally: &mut Tally) {
    let Some(end) = hold.ended_by else { return };
    // A late detach may be ok, since there is nothing left for it to change.
    let accepted = hold
        .calls
        .iter()
        .filter(|step| step.is_ok() && !matches!(step.operation(), Operation::Detach { .. }));
    for step in accepted {
        if end.span.end < step.span.start {
            let events = [hold.attach.event, end.event, step.event];
            tally.violated(Promise::NewestAttachWins, "a call was accepted after its hold had ended", events);
        } else if let (Operation::Commit { position, .. }, Some((successor, answer))) =
            (step.operation(), hold.successor)
            && step.span.end >= successor.span.start
            && position.life == answer.committed.life
            && *position > answer.committed
        {
            let what = "a commit was accepted that the next holder's attach had not seen";
            tally.violated(Promise::NewestAttachWins, what, [hold.attach.event, successor.event, step.event]);
        }
    }
}

fn check_told(channel: &Channel<'_>, hold: &Hold<'_>, tally: &mut Tally) {
    let (run, Some((successor, _))) = (channel.run, hold.successor) else { return };
    let abandoned_at = hold.abandoned_at(run);
    if abandoned_at >= successor.span.start {
        tally.exercised(Promise::NewestAttachWins);
    }
    let Some(end) = run.end else { return };
    let untold = Span::new(successor.span.end, abandoned_at.min(end));
    if untold.clear_stretch(run.patience, run.disturbances(hold.client, channel.name, untold)).is_some() {
        let events = [hold.attach.event, successor.event];
        tally.violated(Promise::NewestAttachWins, "a displaced holder was not told", events);
    }
}

/// This is how an old holder's late detach, or its reconnect, would show if it took the channel back.
fn check_ended_for_a_reason<'a>(
    channel: &Channel<'a>,
    hold: &Hold<'a>,
    attaches: &Spans<Step<'a>>,
    tally: &mut Tally,
) {
    let run = channel.run;
    // An unknown call counts as fenced when it came too late, but then its client was told nothing.
    let refusals = hold
        .calls
        .iter()
        .filter(|step| step.is_fenced() && hold.ended_by.is_none_or(|end| step.span.start <= end.span.end));
    let refusals = refusals.map(|step| {
        let displaced = step.ending == Ending::Refused(Code::Displaced);
        Mark { at: moment(step.call.end), value: displaced, event: step.event }
    });
    let notices = hold.ends.iter().filter(|end| end.value != HoldEndReason::Released);
    let notices = notices.map(|end| Mark {
        at: end.at,
        value: end.value == HoldEndReason::Displaced,
        event: end.event,
    });
    let Some(Mark { at, value: displaced, event }) = refusals.chain(notices).min_by_key(|told| told.at)
    else {
        return;
    };

    let held = Span::new(hold.attach.span.start, at + run.clock_tolerance);
    let is_older = |other: &Step| match (other.operation(), hold.answer.token) {
        (Operation::Attach { outcome: Outcome::Ok(answer), .. }, Some(token)) => {
            answer.token.is_some_and(|other| other < token)
        }
        _ => false,
    };
    let may_be_replaced = attaches.touching(held).any(|other| !other.is(&hold.attach) && !is_older(other));
    let let_go = hold.ends.iter().any(|end| end.value == HoldEndReason::Released && end.at <= at)
        || hold
            .calls
            .iter()
            .any(|step| matches!(step.operation(), Operation::Detach { .. }) && step.span.start <= at)
        || run.gone_at(hold.client) <= held.end;
    // A loan that its member never heard of is not recorded.
    let may_be_lent = run.members.of_channel(channel.topic, hold.group, channel.name, held).next().is_some();
    let may_be_forgotten =
        (!displaced || may_be_lent) && run.may_have_reconnected(hold.client, channel.name, held);
    if !(may_be_replaced || let_go || may_be_forgotten) {
        tally.violated(
            Promise::NewestAttachWins,
            "the newest holder lost the channel",
            [hold.attach.event, event],
        );
    }
}

fn check_holder_shown(
    channel: &Channel<'_>,
    step: &Step<'_>,
    group: &Group<'_>,
    holds: &[&Hold<'_>],
    attaches: &Spans<Step<'_>>,
    tally: &mut Tally,
) {
    let Operation::Inspect { outcome: Outcome::Ok(info) } = step.operation() else { return };
    let state = info.groups.iter().find(|state| *state.name == *group.name);
    let Some(holder) = state.and_then(|state| state.holder.as_deref()) else { return };
    let its_holds =
        || holds.iter().filter(|hold| hold.client == holder && hold.attach.span.start <= step.span.end);
    let its_unknown = |attach: &Step| {
        !attach.is_ok() && *attach.call.client == *holder && attach.span.start <= step.span.end
    };
    let end_before = |hold: &Hold<'_>| hold.ended_by.is_some_and(|end| end.span.end < step.span.start);
    let mut members =
        channel.run.members.of_channel(channel.topic, group.name, channel.name, Span::new(0, step.span.end));
    if let Some(last) = its_holds().next_back()
        && its_holds().all(|hold| end_before(hold))
        && !attaches.iter().any(its_unknown)
        && !members.any(|member| *member.join.client == *holder)
    {
        let events = [last.attach.event, step.event].into_iter().chain(last.ended_by.map(|end| end.event));
        tally.violated(
            Promise::Inspect,
            "an answer is stale: it names a holder whose hold had ended",
            events,
        );
    }
}
