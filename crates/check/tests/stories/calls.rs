//! Refusals, `inspect`, `read` and `fail`.

use runnel_check::Promise::*;
use runnel_check::history::Outcome::{Ok, Refused, Unknown};
use runnel_check::history::*;
use runnel_proto::{Code, Position};

use crate::story::*;

fn refused_if<T>(bug: bool) -> Outcome<T> {
    if bug { Refused(Code::Unavailable) } else { Unknown }
}

/// Client a has taken a message and not committed it.
fn taken(story: &mut Story) {
    story.attach("a", ABSENT);
    story.send(at(1));
    story.take("a", at(1));
}

#[test]
fn a_refused_call_takes_effect() {
    plant(Refusal, "send", |story, bug| {
        story.attach("a", ABSENT);
        story.send_body(message(at(1)).body, refused_if(bug));
        story.take("a", at(1));
    });
    plant(Refusal, "commit", |story, bug| {
        taken(story);
        story.commit("a", at(1), refused_if(bug));
        story.inspect(at(1), at(1));
    });
    plant(Refusal, "suspend", |story, bug| {
        let end = SuspendEnd::UntilMs(999_999);
        story.call("operator", Operation::Suspend { by: Actor::EveryGroup, end, outcome: refused_if(bug) });
        story.inspect(ABSENT, ABSENT).groups[0].paused.suspended_until_ms = 999_999;
    });
    plant(Refusal, "delete", |story, bug| {
        story.send(at(1));
        story.delete(true, refused_if(bug));
        story.inspect(ABSENT, ABSENT);
    });
}

#[test]
fn an_inspect_is_stale() {
    plant(Inspect, "ends before", |story, bug| {
        story.send(at(1));
        story.send(at(2));
        story.inspect(at(0), at(if bug { 1 } else { 2 }));
        story.inspect(at(0), at(2));
    });
    plant(Inspect, "absent in the middle", |story, bug| {
        story.send(at(1));
        story.inspect(if bug { ABSENT } else { at(0) }, if bug { ABSENT } else { at(1) });
        story.send(at(2));
    });
    plant(Inspect, "life that had ended", |story, bug| {
        story.send(at(1));
        story.delete(true, Unknown);
        story.send(Position::new(5, 1));
        let life = if bug { 1 } else { 5 };
        story.inspect(Position::new(life, 0), Position::new(life, 1));
    });
    plant(Inspect, "lacks a commit", |story, bug| {
        story.converse("a", 1);
        story.inspect(at(if bug { 0 } else { 1 }), at(1));
        story.inspect(at(1), at(1));
    });
    plant(Inspect, "names a holder", |story, bug| {
        story.attach("a", ABSENT);
        story.attach("b", ABSENT);
        story.inspect(ABSENT, ABSENT).groups[0].holder = Some(if bug { "a" } else { "b" }.into());
    });
}

#[test]
fn an_inspect_is_wrong() {
    plant(Inspect, "no send can have had", |story, bug| {
        story.send_body(Body(7), refused_if(bug));
        story.inspect(at(0), at(1));
    });
    plant(Inspect, "contradicts itself", |story, bug| {
        story.send(at(1));
        story.inspect(at(0), at(1)).groups[0].unread = if bug { 0 } else { 1 };
    });
}

#[test]
fn a_page_is_wrong() {
    let cases: [(&str, ReadStart, &[u64], &[u64]); 5] = [
        ("not a run", ReadStart::Oldest, &[1, 2, 3], &[1, 3]),
        ("starts before", ReadStart::From(at(2)), &[2, 3], &[1, 2, 3]),
        ("starts before", ReadStart::Last(1), &[3], &[2, 3]),
        ("does not say so", ReadStart::From(at(2)), &[2, 3], &[3]),
        ("does not say so", ReadStart::SinceMs(0), &[1, 2, 3], &[]),
    ];
    for (words, start, right, wrong) in cases {
        plant(Read, words, |story, bug| {
            story.converse("a", 3);
            story.read(start, if bug { wrong } else { right }, 3);
        });
    }
    plant(Read, "still held", |story, bug| {
        story.converse("a", 1);
        story.wait(HISTORY_MS * 5 / 4 + if bug { 11_000 } else { 0 });
        story.read(ReadStart::Oldest, &[1], 1);
    });
    plant(Durable, "before its history had run out", |story, bug| {
        story.converse("a", 1);
        story.wait(if bug { 0 } else { HISTORY_MS });
        let (start, outcome) = (ReadStart::From(at(1)), Refused(Code::NotHeld));
        story.call("operator", Operation::Read { start, limit: 0, outcome });
    });
}

#[test]
fn a_failed_message_comes_too_soon_or_never() {
    plant(Fail, "delivered during", |story, bug| {
        taken(story);
        story.fail("a", 1);
        story.wait(if bug { BACKOFF_MS / 2 } else { BACKOFF_MS });
        story.take("a", at(1));
    });
    plant(Fail, "delivered during", |story, bug| {
        taken(story);
        story.fail("a", 1);
        story.fail("a", 2);
        story.wait(100 * BACKOFF_MS);
        if !bug {
            story.resume("operator", Ok(()));
        }
        story.take("a", at(1));
    });
    plant(Fail, "did not go on", |story, bug| {
        taken(story);
        story.fail("a", 1);
        if !bug {
            story.fail("a", 2);
        }
        story.wait(2 * PATIENCE_MS);
    });
}

#[test]
fn parking_outlasts_the_commit_that_clears_attempts_but_not_a_resume() {
    let parked = Paused { parked: true, ..Paused::default() };
    plant(Fail, "parking", |story, bug| {
        taken(story);
        story.fail("a", 1);
        story.fail("a", 2);
        story.commit("a", at(1), Ok(()));
        if bug {
            story.call("operator", Operation::Resume { by: Actor::EveryGroup, outcome: Ok(()) });
        }
        story.inspect(at(1), at(1)).groups[0].paused = parked;
    });
    plant(Fail, "parking", |story, bug| {
        taken(story);
        story.fail("a", 1);
        if !bug {
            story.fail("a", 2);
        }
        story.commit("a", at(1), Ok(()));
        story.inspect(at(1), at(1)).groups[0].paused = parked;
    });
}

#[test]
fn a_commit_ends_parking() {
    plant(Fail, "forgotten", |story, bug| {
        taken(story);
        story.fail("a", 1);
        story.fail("a", 2);
        story.commit("a", at(1), Ok(()));
        story.inspect(at(1), at(1)).groups[0].paused = Paused { parked: !bug, ..Paused::default() };
    });
}

#[test]
fn attempts_are_miscounted() {
    plant(Fail, "not counted", |story, bug| {
        taken(story);
        story.fail("a", 1);
        story.fail("a", if bug { 1 } else { 2 });
    });
    plant(Fail, "more attempts", |story, bug| {
        taken(story);
        story.fail("a", 1);
        story.commit("a", at(1), Ok(()));
        story.inspect(at(1), at(1)).groups[0].paused.attempts = bug.into();
    });
    plant(Fail, "parking", |story, bug| {
        taken(story);
        let paused = story.fail("a", 1);
        story.inspect(at(0), at(1)).groups[0].paused = Paused { parked: bug, ..paused };
    });
}

#[test]
fn a_back_off_is_wrong() {
    plant(Fail, "forgotten", |story, bug| {
        taken(story);
        let paused = story.fail("a", 1);
        story.inspect(at(0), at(1)).groups[0].paused =
            if bug { Paused { retry_at_ms: 0, ..paused } } else { paused };
    });
    plant(Fail, "not the one that the topic sets", |story, bug| {
        taken(story);
        let retry_at_ms = story.now_ms + if bug { 2 * BACKOFF_MS } else { BACKOFF_MS };
        let outcome = Ok(Paused { retry_at_ms, attempts: 1, ..Paused::default() });
        story.call("a", Operation::Fail { hold: HoldId(1), outcome });
    });
}

#[test]
fn a_fail_is_wrong_about_what_is_unread() {
    plant(Fail, "with nothing unread", |story, bug| {
        taken(story);
        story.commit("a", at(1), if bug { Ok(()) } else { Unknown });
        story.fail("a", 1);
    });
    plant(Fail, "though a message was unread", |story, bug| {
        taken(story);
        story.commit("a", at(1), refused_if(bug));
        story.call("a", Operation::Fail { hold: HoldId(1), outcome: Refused(Code::NothingUnread) });
    });
    plant(Fail, "though a message was unread", |story, bug| {
        taken(story);
        story.delete(true, Ok(()));
        let reborn = runnel_proto::Position::new(2, 1);
        story.send(reborn);
        if bug {
            story.take("a", reborn);
        }
        story.call("a", Operation::Fail { hold: HoldId(1), outcome: Refused(Code::NothingUnread) });
    });
}
