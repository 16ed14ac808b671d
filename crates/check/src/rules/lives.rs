//! A life ends only by a delete or once it is idle, read and not suspended; and then it does end.

use std::collections::BTreeMap;

use runnel_proto::Code;

use super::RECLAIM_WITHIN;
use crate::facts::{Channel, Ending, Life, Shown, Step};
use crate::history::{Call, Event, Operation, Outcome};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::{FOREVER, Highest, Mark, Micros, Span};

pub fn check(channel: &Channel<'_>, tally: &mut Tally) {
    let ends = first_signs_of_ends(channel);
    for life in channel.lives.iter() {
        if let Some(end) = ends.get(&life.last.value.life) {
            check_end(channel, life, end, tally);
        }
        if life.alive.at > life.active.at + channel.settings.idle.end {
            tally.exercised(Promise::Reclaiming);
        }
    }
    for delete in channel.lives.deletes.iter() {
        check_delete(channel, delete, tally);
    }
    check_reclaimed(channel, tally);
}

/// For each life, the first event that shows it to be over: an absence, a delete or a later life.
fn first_signs_of_ends<'a>(channel: &Channel<'a>) -> BTreeMap<u64, Mark<'a, ()>> {
    let lives = &channel.lives;
    let mut ends: BTreeMap<u64, Mark<()>> = BTreeMap::new();
    let mut note = |life: &Life, sign: Mark<'a, ()>| {
        // A sign that the life outlasted is a wrong answer, and is reported as that.
        if sign.at >= life.alive.at {
            let first = ends.entry(life.last.value.life).or_insert(sign);
            *first = if sign.at < first.at { sign } else { *first };
        }
    };
    let absences = lives.looks.iter().filter(|look| look.shown == Shown::Absent).map(|look| &look.step);
    for step in absences.chain(lives.deletes.iter().filter(|delete| delete.is_ok())) {
        if let Some(newest) = lives.newest.before(step.span.start) {
            note(lives.of(newest.value), step.at_end(()));
        }
    }
    for (life, next) in lives.iter().zip(lives.iter().skip(1)) {
        note(life, next.born);
    }
    ends
}

fn check_end(channel: &Channel<'_>, life: &Life<'_>, end: &Mark<'_, ()>, tally: &mut Tally) {
    if end.at >= life.may_end_at {
        let expired = life.may_end_at == life.may_expire.at;
        return tally.exercised(if expired { Promise::Reclaiming } else { Promise::Delete });
    }
    let meanwhile = || channel.lives.deletes.touching(Span::new(life.alive.at, end.at));
    let was_refused =
        |delete: &&Step| !delete.may_have_effect() && delete.ending != Ending::Refused(Code::NoSuchChannel);
    let is_delete = |event: &Event| {
        matches!(
            event,
            Event::Call(Call { operation: Operation::Delete { outcome: Outcome::Ok(()), .. }, .. })
        )
    };
    let was_idle = end.at >= life.active.at + channel.settings.idle.start - 2 * channel.run.cluster_tolerance;
    let events = [life.last.event, end.event];
    if is_delete(end.event) {
        tally.violated(Promise::Delete, "a delete that was not forced removed unread messages", events);
    } else if let Some(refused) = meanwhile().find(was_refused) {
        let events = events.into_iter().chain([refused.event]);
        tally.violated(Promise::Refusal, "a channel was gone after a refused delete", events);
    } else if life.read_at <= end.at {
        let what = "a channel was reclaimed before it had been idle and free of suspension";
        tally.violated(Promise::Reclaiming, what, [life.may_expire.event, end.event]);
    } else if was_idle {
        tally.violated(Promise::Reclaiming, "a channel was reclaimed with a message unread", events);
    } else {
        tally.violated(Promise::Durable, "a channel vanished with a message unread", events);
    }
}

fn check_delete(channel: &Channel<'_>, delete: &Step<'_>, tally: &mut Tally) {
    if delete.is_ok()
        && let Some(newest) = channel.lives.newest.before(delete.span.start)
    {
        let alive = channel.lives.of(newest.value).alive;
        if alive.at > delete.span.end {
            tally.violated(
                Promise::Delete,
                "a deleted channel lived on",
                [newest.event, delete.event, alive.event],
            );
        }
    }
    if delete.ending == Ending::Refused(Code::Unread) {
        tally.exercised(Promise::Delete);
        let forced = matches!(delete.operation(), Operation::Delete { force: true, .. });
        if forced || channel.read_by_all(delete.span) {
            let what = "a delete was refused though it was forced or nothing was unread";
            tally.violated(Promise::Delete, what, [delete.event]);
        }
    }
}

/// Looks for a lull in all that may have been activity, so long that the channel had to go in it.
fn check_reclaimed(channel: &Channel<'_>, tally: &mut Tally) {
    let idle = channel.settings.idle.end + 2 * channel.run.cluster_tolerance;
    let sends = channel.log.entries.iter().map(|entry| (entry.span, entry.witness));
    let others = channel.steps.iter().filter(|step| {
        step.may_have_effect()
            && matches!(step.operation(), Operation::Attach { .. } | Operation::Commit { .. })
    });
    let others = others.chain(channel.log.unseen.iter()).map(|step| (step.span, step.event));
    let mut activity: Vec<(Span, &Event)> = sends.chain(others).collect();
    activity.sort_by_key(|(span, _)| span.start);
    let suspensions = channel.groups.iter().flat_map(|group| group.pauses.suspensions.iter());
    let suspended: Highest<Micros> =
        suspensions.map(|pause| pause.step.at_start(pause.may_last_until)).collect();

    let Some(&(mut latest)) = activity.first() else { return };
    for (place, this) in activity.iter().enumerate() {
        latest = if this.0.end > latest.0.end { *this } else { latest };
        let lull =
            Span::new(latest.0.end + 1, activity.get(place + 1).map_or(FOREVER, |(next, _)| next.start));
        let mut due = channel.run.lifetime_start(lull.start, lull.end) + idle;
        while let Some(until) = suspended.by(due + RECLAIM_WITHIN).filter(|until| until.value > due) {
            due = until.value;
        }
        let deadline = due + RECLAIM_WITHIN;
        if deadline < lull.end
            && channel.read_by_all(Span::at(lull.start))
            && let Some(newest) = channel.lives.newest.before(lull.start)
        {
            let alive = channel.lives.of(newest.value).alive;
            if alive.at > deadline {
                let what = "a channel was still there 10 s after it was due to go";
                tally.violated(Promise::Reclaiming, what, [latest.1, alive.event]);
            }
        }
    }
}
