//! Promises 1 to 4, 7, 9 and 10.

use runnel_check::Promise::*;
use runnel_check::history::Outcome::{Ok, Refused, Unknown};
use runnel_check::history::*;
use runnel_proto::{Code, Position};

use crate::story::*;

#[test]
fn an_acknowledged_message_is_lost() {
    plant(Durable, "replaced by another", |story, bug| {
        story.send(at(1));
        story.send_body(Body(7), Ok(Sent { position: at(if bug { 1 } else { 2 }) }));
    });
    plant(Durable, "lost its newest", |story, bug| {
        story.send(at(1));
        story.send(at(2));
        story.inspect(at(0), at(if bug { 1 } else { 2 }));
    });
    plant(Durable, "vanished", |story, bug| {
        story.send(at(1));
        story.attach("a", if bug { ABSENT } else { at(0) });
    });
    plant(Durable, "before its history had run out", |story, bug| {
        story.converse("a", 2);
        story.wait(if bug { HISTORY_MS / 2 } else { HISTORY_MS });
        story.read(ReadStart::Oldest, &[2], 2);
    });
}

#[test]
fn a_delivered_message_is_taken_back() {
    plant(Durable, "replaced by another", |story, bug| {
        story.attach("a", ABSENT);
        story.send_body(message(at(1)).body, Unknown);
        story.take("a", at(1));
        story.send_body(Body(7), Ok(Sent { position: at(if bug { 1 } else { 2 }) }));
    });
}

#[test]
fn an_acknowledged_commit_is_lost() {
    plant(Durable, "commit was lost", |story, bug| {
        story.converse("a", 1);
        story.attach("b", at(if bug { 0 } else { 1 }));
    });
}

#[test]
fn sends_change_places() {
    plant(Ordered, "later send has a lower position", |story, bug| {
        story.send(at(2));
        let late = story.send(at(1));
        if !bug {
            late.start = Time(0);
        }
        // Without it, the first answer would also show a hole.
        story.send_body(Body(7), Unknown).start = Time(0);
    });
    plant(Ordered, "pipelined", |story, bug| {
        for (number, seq) in [(1, 1), (2, 2)] {
            let send = story.send(at(seq));
            (send.start, send.number) = (Time(0), Some(if bug { 3 - number } else { number }));
        }
    });
}

#[test]
fn a_send_is_stored_behind_a_refused_one() {
    for code in [Code::Overloaded, Code::LimitReached, Code::EarlierSendRefused] {
        plant(Ordered, "an earlier one in its pipeline was refused", |story, bug| {
            let start = story.now();
            story.send_body(Body(7), Refused(code)).number = Some(1);
            let next = story.send(at(1));
            (next.start, next.number) = (if bug { start } else { next.start }, Some(2));
        });
    }
    // The application sends again once it has seen the first refusal, and looks at the second only later.
    plant(Ordered, "an earlier one in its pipeline was refused", |story, bug| {
        let start = story.now();
        story.send_body(Body(7), Refused(Code::LimitReached)).number = Some(1);
        story.send(at(1)).number = Some(3);
        let code = if bug { Code::LimitReached } else { Code::EarlierSendRefused };
        let second = story.send_body(Body(8), Refused(code));
        (second.start, second.number) = (start, Some(2));
    });
}

#[test]
fn positions_have_a_hole() {
    plant(Ordered, "no send can have filled", |story, bug| {
        story.send(at(1));
        story.send_body(Body(7), if bug { Refused(Code::Overloaded) } else { Unknown });
        story.send(at(3));
    });
    plant(Ordered, "seq 0", |story, bug| {
        story.send(at(if bug { 0 } else { 1 }));
    });
}

#[test]
fn a_hold_skips_a_message() {
    plant(Ordered, "a hold skipped", |story, bug| {
        story.converse("a", 1);
        story.send(at(2));
        story.send(at(3));
        if !bug {
            story.commit("a", at(2), Unknown);
        }
        story.take("a", at(3));
    });
    for suspender in ["a", "operator"] {
        plant(Ordered, "a hand-back skipped", |story, bug| {
            story.converse("a", 1);
            story.send(at(2));
            story.take("a", at(2));
            story.suspend(suspender, 500);
            story.send(at(3));
            story.wait(500);
            story.take("a", at(if bug { 3 } else { 2 }));
        });
    }
}

#[test]
fn a_hold_goes_back() {
    plant(Ordered, "for no reason", |story, bug| {
        story.attach("a", ABSENT);
        story.send(at(1));
        story.take("a", at(1));
        if !bug {
            story.fault(FaultKind::Network);
        }
        story.take("a", at(1));
    });
    plant(Ordered, "for no reason", |story, twice| {
        story.attach("a", ABSENT);
        story.send(at(1));
        story.take("a", at(1));
        story.suspend("operator", 0);
        (0..=u8::from(twice)).for_each(|_| story.take("a", at(1)));
    });
    plant(Ordered, "reached back", |story, bug| {
        story.converse("a", 1);
        story.send(at(2));
        story.take("a", at(2));
        story.suspend("a", 500);
        story.wait(500);
        story.take("a", at(if bug { 1 } else { 2 }));
    });
    plant(Ordered, "earlier life", |story, bug| {
        story.attach("a", ABSENT);
        story.send(at(1));
        story.delete(true, Ok(()));
        story.send(Position::new(5, 1));
        let mut order = [at(1), Position::new(5, 1)];
        order.rotate_left(bug.into());
        order.into_iter().for_each(|position| story.take("a", position));
    });
}

#[test]
fn a_retry_is_applied_again() {
    plant(Once, "two positions", |story, bug| {
        story.attach("a", ABSENT);
        story.send_body(Body(7), Unknown);
        story.send(at(2));
        story.take_message(
            "a",
            Message { position: at(1), body: if bug { message(at(2)).body } else { Body(7) } },
        );
    });
}

#[test]
fn a_position_goes_back() {
    plant(PositionsAdvance, "went back", |story, bug| {
        story.send(at(1));
        story.attach("a", at(0));
        story.commit("a", at(1), Unknown);
        story.inspect(at(1), at(1));
        story.attach("b", at(if bug { 0 } else { 1 }));
    });
    plant(PositionsAdvance, "lower life", |story, bug| {
        story.send(Position::new(5, 1));
        story.delete(true, Unknown);
        story.send(Position::new(if bug { 4 } else { 6 }, 1));
    });
}

#[test]
fn a_position_runs_ahead() {
    plant(PositionsAdvance, "with no commit", |story, bug| {
        story.send(at(1));
        story.attach("a", at(bug.into()));
    });
    plant(PositionsAdvance, "beyond the end was accepted", |story, bug| {
        story.converse("a", 1);
        story.commit("a", at(2), if bug { Ok(()) } else { Refused(Code::BeyondEnd) });
    });
    plant(PositionsAdvance, "refused as beyond", |story, bug| {
        story.converse("a", 1);
        story.commit("a", at(1), if bug { Refused(Code::BeyondEnd) } else { Ok(()) });
    });
}

#[test]
fn a_new_holder_does_not_resume_from_the_position() {
    for wrong in [1, 3] {
        plant(PositionsAdvance, "did not start after", |story, bug| {
            story.converse("a", 1);
            story.send(at(2));
            story.send(at(3));
            story.attach("b", at(1));
            story.take("b", at(if bug { wrong } else { 2 }));
        });
    }
}

#[test]
fn a_message_is_never_delivered() {
    plant(NoSilentDrops, "not delivered", |story, bug| {
        story.converse("a", 1);
        story.fault(FaultKind::Crash);
        story.send(at(2));
        story.wait(10 * PATIENCE_MS);
        story.heal();
        story.wait(if bug { PATIENCE_MS + 10 } else { PATIENCE_MS - 10 });
    });
}

#[test]
fn a_frozen_client_delays_another() {
    plant(Isolation, "stalled", |story, bug| {
        story.converse("a", 1);
        story.stall(if bug { "another" } else { "a" }, 2 * PATIENCE_MS);
        story.send(at(2));
        story.wait(2 * PATIENCE_MS);
        story.take("a", at(2));
    });
}

#[test]
fn damage_is_delivered() {
    plant(NoDamage, "nobody sent", |story, bug| {
        story.send(at(1));
        story.fault(FaultKind::DiskDamaged);
        story.attach("a", at(0));
        story
            .take_message("a", if bug { Message { position: at(1), body: Body(7) } } else { message(at(1)) });
    });
}
