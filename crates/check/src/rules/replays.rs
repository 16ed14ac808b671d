//! A page starts where it was asked to and has no gaps, and messages are held for as long as promised.

use runnel_proto::limits::MAX_PAGE_ITEMS;
use runnel_proto::{Code, Position};

use super::RECLAIM_WITHIN;
use super::looks::answerable;
use crate::facts::{Channel, Group, Step};
use crate::history::{Operation, Outcome, Page, ReadStart};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::millis;

pub fn check(channel: &Channel<'_>, tally: &mut Tally) {
    for look in channel.lives.looks.iter().filter(|look| look.possible) {
        let step = &look.step;
        match step.operation() {
            Operation::Read { start, limit, outcome: Outcome::Ok(page) } => {
                let limit = if *limit == 0 { MAX_PAGE_ITEMS } else { MAX_PAGE_ITEMS.min(*limit) };
                check_page(channel, step, *start, limit.into(), page, tally);
            }
            Operation::Inspect { outcome: Outcome::Ok(info) } if info.exists => {
                let first = if info.first == Position::START { info.last.next() } else { info.first };
                check_gone(channel, step, before(first), tally);
                check_held(channel, step, info.first, tally);
            }
            _ => {}
        }
    }
    for step in &channel.steps {
        if let Operation::Read {
            start: ReadStart::From(from), outcome: Outcome::Refused(Code::NotHeld), ..
        } = step.operation()
            && channel
                .lives
                .newest_throughout(step.span)
                .is_some_and(|newest| newest.value.life == from.life && newest.value >= *from)
        {
            check_gone(channel, step, Position::new(from.life, from.seq.max(1)), tally);
        }
    }
}

fn before(position: Position) -> Position {
    Position::new(position.life, position.seq.saturating_sub(1))
}

fn check_page(
    channel: &Channel<'_>,
    step: &Step<'_>,
    start: ReadStart,
    limit: u64,
    page: &Page,
    tally: &mut Tally,
) {
    let Page { messages, end } = page;
    let is_run = messages.array_windows().all(|[a, b]| b.position == a.position.next());
    let is_inside =
        messages.last().is_none_or(|last| last.position.life == end.life && last.position <= *end);
    if !is_run || !is_inside || messages.len() as u64 > limit {
        return tally.violated(
            Promise::Read,
            "a page is not a run of messages within its limit and its end",
            [step.event],
        );
    }
    let first = messages.first().map_or(end.next(), |message| message.position);
    let left_out = before(first);
    let tolerance = channel.run.cluster_tolerance;
    // Whether the page starts before what was asked for, whether it leaves some of that out, and whether
    // that would have called for a refusal even if the message had rightly gone.
    let (too_early, leaves_out, must_say_so) = match start {
        ReadStart::Oldest => (false, true, false),
        ReadStart::From(from) => (first < from, left_out >= from, from.life == end.life && from.seq > 0),
        ReadStart::Last(count) => {
            let from_end = end.seq.saturating_sub(left_out.seq);
            (from_end > count, from_end < count.min(limit), false)
        }
        ReadStart::SinceMs(since) => (
            channel.log.entry(first).is_some_and(|entry| {
                entry.span.end + tolerance < millis(since) - channel.run.doubt(entry.span)
            }),
            channel.log.entry(left_out).is_some_and(|entry| entry.span.start - tolerance >= millis(since)),
            true,
        ),
    };
    if too_early && !messages.is_empty() {
        tally.violated(Promise::Read, "a page starts before what was asked for", [step.event]);
    } else if leaves_out && left_out.seq > 0 && must_say_so {
        tally.violated(
            Promise::Read,
            "a page starts after what was asked for, and does not say so",
            [step.event],
        );
    } else if leaves_out {
        check_gone(channel, step, left_out, tally);
    }
    if !messages.is_empty() {
        check_held(channel, step, first, tally);
    }
}

/// An answer says that the message at this position is no longer held, though its life goes on.
fn check_gone(channel: &Channel<'_>, step: &Step<'_>, position: Position, tally: &mut Tally) {
    if position.seq == 0 {
        return;
    }
    let history = channel.settings.history.start - 2 * channel.run.cluster_tolerance;
    let entry = channel.log.at_or_below(position);
    let events = entry.map(|entry| entry.witness).into_iter().chain([step.event]);
    if entry.is_some_and(|entry| step.span.end < entry.span.start + history) {
        tally.violated(Promise::Durable, "a message was gone before its history had run out", events);
    } else if channel.groups.iter().any(|group| group.may_have_committed(step.span.end) < position) {
        tally.violated(Promise::Reclaiming, "an unread message was gone", events);
    } else {
        tally.exercised(Promise::Reclaiming);
    }
}

/// An answer says that the message at this position is held, which ends by 1.25 times `history`.
fn check_held(channel: &Channel<'_>, step: &Step<'_>, position: Position, tally: &mut Tally) {
    let Some(entry) = channel.log.entry(position) else { return };
    let history = channel.settings.history.end;
    let overdue_since = step.span.start - RECLAIM_WITHIN;
    let has_read =
        |group: &Group| group.committed.before(overdue_since).is_some_and(|mark| mark.value >= position);
    let from = channel.run.lifetime_start(entry.span.end, step.span.end);
    if from.saturating_add(history + history / 4 + 2 * channel.run.cluster_tolerance) < overdue_since
        && channel.settings.groups_fixed()
        && channel.groups.iter().all(has_read)
    {
        let what = "a read message was still held 10 s after its history had run out";
        tally.violated(answerable(step), what, [entry.witness, step.event]);
    }
}
