//! Each send has one position, each position one message, and positions follow the order of sends.

use runnel_proto::{Code, Position};

use crate::facts::{Channel, Conflict, Ending, Log, Step};
use crate::history::{Call, Operation};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::Highest;

pub fn check(channel: &Channel<'_>, tally: &mut Tally) {
    report_conflicts(&channel.log, tally);
    check_order(&channel.log, tally);
    check_pipelines(&channel.log, tally);
    check_sends_behind_refusals(channel, tally);
    check_holes(&channel.log, tally);
    count_exercise(channel, tally);
}

fn report_conflicts(log: &Log<'_>, tally: &mut Tally) {
    for conflict in &log.conflicts {
        match *conflict {
            Conflict::TwoBodies(events) => {
                tally.violated(Promise::Durable, "a message was replaced by another at its position", events)
            }
            Conflict::TwoPositions(events) => {
                tally.violated(Promise::Once, "one send has two positions", events)
            }
            Conflict::NeverSent { seen } => {
                tally.violated(Promise::NoDamage, "a client was given a body that nobody sent", [seen])
            }
            Conflict::Refused { send, seen } => {
                tally.violated(Promise::Refusal, "a refused send was applied", [send, seen])
            }
        }
    }
}

fn check_order(log: &Log<'_>, tally: &mut Tally) {
    let known: Highest<Position> = log.entries.iter().map(|entry| entry.at_end()).collect();
    for entry in &log.entries {
        let (Some(send), Some(earlier)) = (entry.send, known.before(entry.span.start)) else { continue };
        tally.exercised(Promise::Ordered);
        let events = [earlier.event, send.event, entry.witness];
        if earlier.value.life > entry.position.life {
            tally.violated(Promise::PositionsAdvance, "a later send went to a lower life", events);
        } else if earlier.value > entry.position {
            tally.violated(Promise::Ordered, "a later send has a lower position", events);
        }
    }
}

fn check_pipelines(log: &Log<'_>, tally: &mut Tally) {
    let numbered = |send: &Step| send.call.number.is_some();
    let mut sends: Vec<_> =
        log.entries.iter().filter_map(|entry| Some((entry.send.filter(numbered)?, entry))).collect();
    sends.sort_by_key(|(send, _)| (&send.call.client, send.call.number));
    for [(first, first_entry), (second, second_entry)] in sends.array_windows() {
        // Sends that did not overlap have been judged by their times.
        let pipelined = first.call.client == second.call.client && first_entry.span.end >= second.span.start;
        if pipelined && first_entry.position > second_entry.position {
            let events = [first.event, first_entry.witness, second.event, second_entry.witness];
            tally.violated(Promise::Ordered, "a client's pipelined sends changed places", events);
        }
    }
}

/// No send may be stored that its client made after a refused one, and before that refusal was reported.
fn check_sends_behind_refusals(channel: &Channel<'_>, tally: &mut Tally) {
    let is_numbered_send =
        |step: &&Step| matches!(step.operation(), Operation::Send { .. }) && step.call.number.is_some();
    let mut refused: Vec<&Step> =
        channel.steps.iter().filter(is_numbered_send).filter(|send| !send.may_have_effect()).collect();
    if refused.is_empty() {
        return;
    }
    refused.sort_by_key(|send| (&send.call.client, send.call.end));
    let mut stored: Vec<(&Step, _)> =
        channel.log.entries.iter().filter_map(|entry| Some((entry.send.as_ref()?, entry.witness))).collect();
    stored.sort_by_key(|(send, _)| (&send.call.client, send.call.number));

    for send in &refused {
        let Call { client, number, start, end, .. } = send.call;
        // A send that is refused because of another shares that one's report. The application may send again
        // as soon as it has seen the first of them, without looking at the rest.
        let reported_at = match send.ending {
            Ending::Refused(Code::EarlierSendRefused | Code::Unauthenticated | Code::TokenExpired) => {
                refused[refused.partition_point(|it| (&it.call.client, it.call.end) < (client, *start))]
                    .call
                    .end
            }
            _ => *end,
        };
        let later = stored.partition_point(|(it, _)| (&it.call.client, it.call.number) <= (client, *number));
        if let Some((next, witness)) = stored.get(later)
            && next.call.client == *client
            && next.call.start < reported_at
        {
            let what = "a send was stored although an earlier one in its pipeline was refused";
            tally.violated(Promise::Ordered, what, [send.event, next.event, witness]);
        }
    }
}

/// Every position that nobody saw needs an unknown send of its own.
fn check_holes(log: &Log<'_>, tally: &mut Tally) {
    let mut holes: u64 = 0;
    let mut previous = None;
    for entry in &log.entries {
        let below = previous.replace(entry).filter(|below| below.position.life == entry.position.life);
        let Some(skipped) = entry.position.seq.checked_sub(below.map_or(0, |below| below.position.seq) + 1)
        else {
            tally.violated(Promise::Ordered, "a message has seq 0", [entry.witness]);
            continue;
        };
        if skipped > 0 && holes.saturating_add(skipped) > log.unseen.started_by(entry.span.end) {
            let events = below.map(|below| below.witness).into_iter().chain([entry.witness]);
            tally.violated(Promise::Ordered, "no send can have filled the positions below a message", events);
        } else {
            holes += skipped;
        }
    }
}

fn count_exercise(channel: &Channel<'_>, tally: &mut Tally) {
    let run = channel.run;
    for entry in &channel.log.entries {
        let (Some(send), Some(last_seen)) = (entry.send, entry.last_seen) else { continue };
        if send.is_ok() {
            tally.exercised(Promise::Durable);
        }
        // A history does not show retries, but these are the sends that are likely to have had some.
        if send.ending == Ending::Unknown
            || (run.first_fault <= entry.span.end && run.is_unhealed(entry.span))
        {
            tally.exercised(Promise::Once);
        }
        if last_seen > run.first_disk_fault {
            tally.exercised(Promise::NoDamage);
        }
    }
    let looked_at = channel.log.entries.iter().filter_map(|entry| entry.last_seen).max();
    for step in &channel.steps {
        let is_send = matches!(step.operation(), Operation::Send { .. });
        if is_send && !step.may_have_effect() && looked_at > Some(step.span.end) {
            tally.exercised(Promise::Refusal);
        }
    }
}
