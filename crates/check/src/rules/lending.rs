//! A member never has more loans than its room, and does not sit idle while a channel waits for it.
//!
//! Both span channels. Each channel leaves its loans and its long waits in a [`Ledger`], which is judged
//! at the end. A wait counts only against a member that had room and was lent nothing, so a backlog is no
//! violation, however long.

use runnel_proto::Position;

use crate::facts::{Channel, Deaths, Group, Member, Pause, Run, Step};
use crate::ledger::{Ledger, Wait};
use crate::promise::Promise;
use crate::tally::Tally;
use crate::timeline::{Micros, Span, Spans, moment};

pub fn note_waits<'a>(channel: &Channel<'a>, group: &Group<'a>, tally: &mut Tally) {
    let (run, Some(end)) = (channel.run, channel.run.end) else { return };
    if run.members.of_channel(channel.topic, group.name, channel.name, Span::at(end)).next().is_none() {
        return;
    }
    let holds = channel.holds.iter().filter(|hold| hold.group == group.name);
    let held = holds.clone().map(|hold| {
        let replaced_at = hold.ended_by.map_or(end, |step| step.span.end);
        Span::new(hold.attach.span.start, hold.let_go_at(run).min(replaced_at))
    });
    // An attach that was given up holds the channel for as long as it takes its library to detach.
    let is_unknown = |step: &&Step| {
        step.is_named_attach() && step.concerns(group.name) && !step.is_ok() && step.may_have_effect()
    };
    let given_up =
        channel.steps.iter().filter(is_unknown).map(|step| Span::new(step.span.start, moment(step.call.end)));
    let held: Spans<Span> = held.chain(given_up).map(|span| (span, span)).collect();
    let has_loans = holds.clone().any(|hold| hold.member.is_some());
    if has_loans {
        tally.exercised(Promise::Lending);
    }

    let deaths = std::cell::LazyCell::new(|| Deaths::new(channel, group));
    let mut above = Position::START;
    while let Some(entry) = channel.log.first_above(above) {
        above = entry.position;
        let until =
            group.may_have_committed_by(entry.position).min(channel.lives.of(above).may_end_at).min(end);
        let mut span = Span::new(entry.span.end, until);
        if span.end - span.start <= run.patience {
            continue;
        }
        let paused = group.pauses.suspensions.touching(span).chain(group.pauses.backoffs.touching(span));
        let mut busy: Vec<Span> =
            paused.map(Pause::span).chain(held.touching(span).copied()).chain(run.unhealed(span)).collect();
        if span.clear_stretch(run.patience, busy.iter().copied()).is_some() {
            busy.extend(deaths.pauses());
        }
        while let Some(stretch) = span.clear_stretch(run.patience, busy.iter().copied()) {
            let last =
                tally.ledger.waits.last().filter(|wait| wait.witness.channel() == entry.witness.channel());
            if !last.is_some_and(|wait| wait.span.end == stretch.end && *wait.group == *group.name) {
                let (group, witness) = (group.name.into(), entry.witness.clone());
                tally.ledger.waits.push(Wait { group, witness, span: stretch });
            }
            span.start = stretch.end;
        }
    }
}

/// Judges what all channels have left in the ledger.
pub fn conclude(run: &Run, tally: &mut Tally) {
    let Ledger { mut loans, waits } = std::mem::take(&mut tally.ledger);
    loans.sort_unstable();
    let mut idle: Vec<(&Member, Span)> = Vec::new();
    for member in &run.members.all {
        let own = &loans[loans.partition_point(|(place, _)| *place < member.place)..];
        let own = own.iter().take_while(|(place, _)| *place == member.place).map(|(_, span)| *span);
        idle.extend(follow(run, member, own, tally).into_iter().map(|span| (member, span)));
    }
    let idle: Spans<(&Member, Span)> =
        idle.into_iter().map(|(member, span)| (span, (member, span))).collect();
    for Wait { group, witness, span } in &waits {
        let (topic, name) = witness.channel().expect("a message is in a channel");
        let sat_idle = |&&(member, idle): &&(&Member, Span)| {
            let both = Span::new(span.start.max(idle.start), span.end.min(idle.end));
            let busy = run.disturbances(&member.join.client, name, both);
            member.covers(topic, group, name) && both.clear_stretch(run.patience, busy).is_some()
        };
        if let Some((member, _)) = idle.touching(*span).find(sat_idle) {
            let what = "a channel was not lent, though a member had room and nothing to do";
            tally.violated(Promise::Lending, what, [witness, &member.event()]);
        }
    }
}

/// Counts a member's loans as they come and go. Gives the long times in which it had room and got none.
fn follow(run: &Run, member: &Member, loans: impl Iterator<Item = Span>, tally: &mut Tally) -> Vec<Span> {
    // Of changes at one moment, those that make room come first.
    let mut changes: Vec<(Micros, i64)> =
        loans.flat_map(|span| [(span.start, 1), (span.end.max(span.start), -1)]).collect();
    changes.sort_unstable();
    let (room, mut count, mut since, mut idle) =
        (i64::from(member.join.room), 0, member.span.start, Vec::new());
    for (at, change) in changes.into_iter().chain([(member.span.end, 0)]) {
        let span = Span::new(since, at.min(member.span.end));
        if count < room && change >= 0 && span.end - span.start > run.patience {
            idle.push(span);
        }
        if change > 0 || count >= room {
            since = at;
        }
        count += change;
        if change > 0 && count > room {
            tally.violated(Promise::Loans, "a member had more loans than its room", [&member.event()]);
        }
    }
    idle
}
