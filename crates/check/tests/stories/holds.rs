//! Promises 5 and 6.

use runnel_check::Promise::*;
use runnel_check::history::Outcome::{Ok, Refused, Unknown};
use runnel_check::history::*;
use runnel_proto::Code;

use crate::story::*;

/// Client a has taken a message, and b has attached since.
fn moved(story: &mut Story) {
    story.attach("a", ABSENT);
    story.send(at(1));
    story.take("a", at(1));
    story.attach("b", at(0));
}

#[test]
fn a_stale_holder_is_heeded() {
    plant(NewestAttachWins, "accepted after its hold had ended", |story, bug| {
        moved(story);
        story.commit("a", at(1), if bug { Ok(()) } else { Refused(Code::Displaced) });
    });
    plant(NewestAttachWins, "had not seen", |story, bug| {
        moved(story);
        let while_b_attached = story.now();
        story.commit("a", at(1), if bug { Ok(()) } else { Refused(Code::Displaced) }).start =
            while_b_attached;
    });
    for outcome in [Unknown, Refused(Code::Displaced)] {
        plant(NewestAttachWins, "a commit took effect", |story, bug| {
            moved(story);
            story.commit("a", at(1), outcome.clone());
            story.inspect(at(bug.into()), at(1));
        });
    }
    plant(NewestAttachWins, "a suspend took effect", |story, bug| {
        moved(story);
        let until = story.now_ms + 1_000;
        let (by, end) = (Actor::Hold(HoldId(1)), SuspendEnd::UntilMs(until));
        story.call("a", Operation::Suspend { by, end, outcome: Unknown });
        story.inspect(at(0), at(1)).groups[0].paused.suspended_until_ms = if bug { until } else { 0 };
    });
}

#[test]
fn an_old_holder_gets_a_message_sent_after_the_move() {
    plant(NewestAttachWins, "pushed to a hold that had ended", |story, bug| {
        story.attach("a", ABSENT);
        if !bug {
            story.send(at(1));
        }
        story.attach("b", if bug { ABSENT } else { at(0) });
        if bug {
            story.send(at(1));
        }
        story.take("a", at(1));
    });
}

#[test]
fn an_old_holder_is_not_told() {
    plant(NewestAttachWins, "not told", |story, bug| {
        moved(story);
        story.take("b", at(1));
        if !bug {
            story.hold_ends("a", HoldEndReason::Displaced);
        }
        story.wait(2 * PATIENCE_MS);
    });
}

#[test]
fn the_newest_attach_loses() {
    for reason in [HoldEndReason::Displaced, HoldEndReason::Lost] {
        plant(NewestAttachWins, "newest holder lost", |story, bug| {
            moved(story);
            story.call("a", Operation::Detach { hold: HoldId(1), outcome: Ok(()) });
            if !bug {
                story.call(
                    "c",
                    Operation::Attach { group: "default".into(), hold: HoldId(1), outcome: Unknown },
                );
            }
            story.hold_ends("b", reason);
        });
    }
    plant(NewestAttachWins, "higher token", |story, bug| {
        moved(story);
        let outcome = Ok(Attached { committed: at(0), token: Some(if bug { 2 } else { 3 }), member: None });
        story.call("c", Operation::Attach { group: "default".into(), hold: HoldId(1), outcome });
    });
}

#[test]
fn the_library_passes_on_a_buffered_message_after_asking_to_suspend() {
    plant(Suspension, "delivered during", |story, bug| {
        story.attach("a", ABSENT);
        story.send(at(1));
        // An operator's suspend can be answered while the message is on its way.
        story.suspend(if bug { "a" } else { "operator" }, 60_000);
        story.take("a", at(1));
    });
}

#[test]
fn a_broker_pushes_during_a_suspension() {
    plant(Suspension, "delivered during", |story, bug| {
        story.attach("a", ABSENT);
        story.suspend("operator", 2_000);
        story.send(at(1));
        // The cluster's clock may be 100 ms ahead.
        story.wait(if bug { 1_850 } else { 1_900 });
        story.take("a", at(1));
    });
    plant(Suspension, "delivered during", |story, bug| {
        story.send(at(1));
        story.suspend("operator", 60_000);
        story.fault(FaultKind::Crash);
        story.resume("operator", if bug { Refused(Code::Unavailable) } else { Unknown });
        story.attach("a", at(0));
        story.take("a", at(1));
    });
    plant(Suspension, "delivered during", |story, bug| {
        story.attach("a", ABSENT);
        story.send(at(1));
        story.suspend("operator", 60_000);
        if !bug {
            story.fault(FaultKind::Network);
        }
        story.wait(2 * PATIENCE_MS);
        story.take("a", at(1));
    });
}

#[test]
fn a_suspension_is_misremembered() {
    plant(Suspension, "forgotten", |story, bug| {
        let paused = story.suspend("operator", 60_000);
        story.inspect(ABSENT, ABSENT).groups[0].paused = if bug { Paused::default() } else { paused };
    });
    plant(Suspension, "outlasted", |story, bug| {
        let first = story.suspend("operator", 60_000);
        let last = story.suspend("operator", 30_000);
        story.inspect(ABSENT, ABSENT).groups[0].paused = if bug { first } else { last };
    });
    plant(Suspension, "outlasted", |story, bug| {
        story.attach("a", ABSENT);
        let paused = story.suspend("operator", 60_000);
        story.resume("a", if bug { Ok(()) } else { Refused(Code::SuspendedByOperator) });
        story.inspect(ABSENT, ABSENT).groups[0].paused = paused;
    });
    plant(Suspension, "nobody asked for", |story, bug| {
        story.inspect(ABSENT, ABSENT).groups[0].paused.suspended_until_ms = if bug { 999_999 } else { 0 };
    });
}

#[test]
fn a_resume_lifts_a_suspension_that_replaced_another() {
    let report = judge(|story| {
        story.suspend("operator", 30_000);
        story.suspend("operator", 60_000);
        story.resume("operator", Ok(()));
        story.converse("a", 1);
    });
    assert!(report.passed(), "{report}");
}

#[test]
fn delivery_never_resumes() {
    plant(Suspension, "did not go on", |story, bug| {
        story.attach("a", ABSENT);
        story.send(at(1));
        story.take("a", at(1));
        story.suspend("a", 3 * PATIENCE_MS);
        story.wait(3 * PATIENCE_MS);
        if !bug {
            story.take("a", at(1));
        }
        story.wait(2 * PATIENCE_MS);
    });
}
