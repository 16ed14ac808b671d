//! Loans, and the members that have them.

use runnel_check::Promise::*;
use runnel_check::history::HoldEndReason::{Displaced, LoanEnded, Lost, Overrun, Released};
use runnel_check::history::Outcome::{Ok, Refused};
use runnel_check::history::*;
use runnel_proto::{Code, Position};

use crate::story::*;

const DEADLINE_MS: u64 = 2_000;

/// Each client has one member, with room for one loan of two messages.
fn join(story: &mut Story, client: &str, prefix: &str) {
    let (client, topic, group, prefix) = (client.into(), "default".into(), "default".into(), prefix.into());
    let (room, turn, at) = (1, 2, story.now());
    let join = Join { client, member: 1, topic, group, prefix, room, deadline_ms: DEADLINE_MS, turn, at };
    story.events.push(Event::Join(join));
}

fn borrow(story: &mut Story, client: &str, committed: Position) {
    let call = story.attach(client, committed);
    let Operation::Attach { outcome: Ok(answer), .. } = &mut call.operation else { unreachable!() };
    answer.member = Some(1);
}

/// Members a and b have joined, so many messages have been sent, and a has borrowed and taken the first.
fn lent(story: &mut Story, messages: u64) {
    join(story, "a", "");
    join(story, "b", "ch");
    (1..=messages).for_each(|seq| _ = story.send(at(seq)));
    borrow(story, "a", at(0));
    story.take("a", at(1));
}

/// Tells part of a story of another channel.
fn elsewhere(story: &mut Story, tell: impl FnOnce(&mut Story)) {
    in_channel(story, "other", tell);
}

fn in_channel(story: &mut Story, name: &str, tell: impl FnOnce(&mut Story)) {
    let before = story.events.len();
    tell(story);
    for event in &mut story.events[before..] {
        if let Event::Call(Call { channel, .. })
        | Event::Delivery(Delivery { channel, .. })
        | Event::HoldEnd(HoldEnd { channel, .. }) = event
        {
            *channel = name.into();
        }
    }
}

#[test]
fn a_loan_is_fenced_and_ordered_as_any_hold_is() {
    plant(NewestAttachWins, "accepted after its hold had ended", |story, bug| {
        lent(story, 2);
        story.attach("named", at(0));
        story.commit("a", at(1), if bug { Ok(()) } else { Refused(Code::Displaced) });
        story.hold_ends("a", Displaced);
    });
    plant(PositionsAdvance, "did not start after the committed position", |story, bug| {
        lent(story, 2);
        story.hold_ends("a", Released);
        borrow(story, "b", at(0));
        story.take("b", at(1 + u64::from(bug)));
    });
}

#[test]
fn a_channel_is_lent_that_is_not_to_be() {
    plant(Loans, "outside its member's pool", |story, bug| {
        join(story, "a", if bug { "chit" } else { "cha" });
        story.send(at(1));
        borrow(story, "a", at(0));
    });
    plant(Loans, "with nothing unread", |story, bug| {
        lent(story, 1);
        story.commit("a", at(1), Ok(()));
        story.hold_ends("a", LoanEnded);
        (!bug).then(|| story.send(at(2)));
        borrow(story, "b", at(1));
    });
    plant(Loans, "while it was paused", |story, bug| {
        lent(story, 1);
        story.suspend("a", 1_000);
        story.hold_ends("a", LoanEnded);
        story.wait(if bug { 500 } else { 1_000 });
        borrow(story, "b", at(0));
    });
}

#[test]
fn a_channel_is_lent_that_has_a_holder() {
    plant(Loans, "displaced a holder that was there", |story, bug| {
        lent(story, 2);
        story.commit("a", at(if bug { 1 } else { 2 }), Ok(()));
        story.send(at(3));
        borrow(story, "b", at(if bug { 1 } else { 2 }));
    });
    plant(Loans, "displaced a holder that was there", |story, bug| {
        join(story, "a", "");
        story.attach("named", ABSENT);
        story.send(at(1));
        (!bug).then(|| story.stall("named", 10));
        borrow(story, "a", at(0));
    });
}

#[test]
fn a_loan_goes_on_too_long() {
    plant(Loans, "beyond its turn", |story, bug| {
        lent(story, 3);
        story.take("a", at(2));
        bug.then(|| story.take("a", at(3)));
    });
    let endings: [fn(&mut Story); 3] =
        [|it| _ = it.commit("a", at(1), Ok(())), |it| _ = it.suspend("a", 60_000), |it| _ = it.fail("a", 1)];
    for end in endings {
        plant(Loans, "went on after it was caught up or paused", |story, bug| {
            lent(story, 1);
            end(story);
            story.commit("a", at(1), if bug { Ok(()) } else { Refused(Code::LoanEnded) });
        });
    }
    plant(Loans, "did not end when it was caught up", |story, bug| {
        lent(story, 1);
        story.commit("a", at(1), Ok(()));
        story.wait(if bug { PATIENCE_MS + 1 } else { PATIENCE_MS - 2 });
        story.hold_ends("a", LoanEnded);
    });
    plant(Loans, "outlasted its deadline", |story, bug| {
        lent(story, 1);
        story.wait(DEADLINE_MS + if bug { PATIENCE_MS } else { 0 });
        story.hold_ends("a", Overrun);
    });
}

#[test]
fn a_loan_ends_too_soon() {
    plant(Loans, "neither caught up nor paused", |story, bug| {
        lent(story, 1 + u64::from(bug));
        story.commit("a", at(1), Ok(()));
        story.hold_ends("a", LoanEnded);
    });
    for reason in [Displaced, Lost] {
        plant(Loans, "taken away for no reason", |story, bug| {
            lent(story, 1);
            (!bug).then(|| story.fault(FaultKind::Network));
            story.hold_ends("a", reason);
        });
    }
    let extend = |deadline_ms| Operation::Extend { hold: HoldId(1), deadline_ms, outcome: Ok(()) };
    let commit = Operation::Commit { hold: HoldId(1), position: at(1), outcome: Ok(()) };
    for (renewal, deadline_ms) in [(None, 1_000), (Some(commit), DEADLINE_MS), (Some(extend(4_000)), 4_000)] {
        plant(Loans, "recalled before its deadline", |story, bug| {
            lent(story, 2);
            story.take("a", at(2));
            story.wait(1_000);
            renewal.clone().map(|renewal| story.call("a", renewal));
            story.wait(deadline_ms - if bug { 300 } else { 0 });
            story.hold_ends("a", Overrun);
        });
    }
}

#[test]
fn a_member_has_more_loans_than_its_room() {
    plant(Loans, "more loans than its room", |story, bug| {
        lent(story, 1);
        (!bug).then(|| story.hold_ends("a", Released));
        elsewhere(story, |story| {
            story.send(at(1));
            borrow(story, "a", at(0));
        });
    });
}

#[test]
fn a_channel_is_forgotten() {
    let excuses: [fn(&mut Story); 6] = [
        |story| story.events.push(Event::Leave { client: "a".into(), member: 1, at: story.now() }),
        |story| story.stall("a", PATIENCE_MS),
        |story| story.fault(FaultKind::Crash),
        |story| _ = story.suspend("operator", PATIENCE_MS),
        |story| {
            story.attach("named", at(0));
            story.take("named", at(1));
        },
        |story| {
            elsewhere(story, |story| {
                story.send(at(1));
                borrow(story, "a", at(0));
                story.take("a", at(1));
            })
        },
    ];
    for excuse in excuses {
        plant(Lending, "was not lent", |story, bug| {
            join(story, "a", "");
            join(story, "b", "elsewhere");
            story.send(at(1));
            (!bug).then(|| excuse(story));
            story.wait(PATIENCE_MS + 1_000);
        });
    }
    plant(Lending, "was not lent", |story, bug| {
        lent(story, 1);
        story.events.push(Event::Gone { client: "a".into(), at: story.now() });
        story.wait(if bug { PATIENCE_MS + 1_000 } else { 3_000 });
        borrow(story, "b", at(0));
    });
}

#[test]
fn an_attempt_without_a_fail_needs_a_worker_that_may_have_died() {
    let gone = |story: &mut Story| story.events.push(Event::Gone { client: "a".into(), at: story.now() });
    let shows = |story: &mut Story, paused| story.inspect(at(0), at(1)).groups[0].paused = paused;
    plant(Fail, "more attempts", |story, bug| {
        lent(story, 1);
        gone(story);
        shows(story, Paused { attempts: 1 + u32::from(bug), ..Paused::default() });
    });
    plant(Fail, "more attempts", |story, bug| {
        lent(story, 1);
        story.fault(if bug { FaultKind::Crash } else { FaultKind::Network });
        shows(story, Paused { attempts: 1, ..Paused::default() });
    });
    plant(Fail, "parking does not agree", |story, bug| {
        lent(story, 1);
        gone(story);
        shows(story, Paused { attempts: 1, parked: bug, ..Paused::default() });
    });
}

/// Has one worker after another borrow the first message, and die after so long.
fn lose_workers(story: &mut Story, lives_ms: &[u64]) {
    story.send(at(1));
    for (number, &life_ms) in lives_ms.iter().enumerate() {
        let client = format!("victim-{number}");
        join_patiently(story, &client, "ch");
        borrow(story, &client, at(0));
        story.take(&client, at(1));
        story.wait(life_ms);
        story.events.push(Event::Gone { client: client.as_str().into(), at: story.now() });
    }
}

/// Adds a member with room for two loans, which never overrun.
fn join_patiently(story: &mut Story, client: &str, prefix: &str) {
    join(story, client, prefix);
    let Some(Event::Join(join)) = story.events.last_mut() else { unreachable!() };
    (join.room, join.deadline_ms) = (2, 600_000);
}

#[test]
fn no_number_of_deaths_parks_a_channel() {
    plant(Fail, "parking does not agree", |story, bug| {
        lose_workers(story, &[10; 4]);
        story.inspect(at(0), at(1)).groups[0].paused =
            Paused { attempts: 4, parked: bug, ..Paused::default() };
    });
}
