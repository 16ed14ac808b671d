//! Promise 8, and `delete`.

use runnel_check::Promise::*;
use runnel_check::history::Outcome::{Ok, Refused, Unknown};
use runnel_check::history::*;
use runnel_proto::{Code, Position};

use crate::story::*;

#[test]
fn an_unread_message_is_reclaimed() {
    plant(Reclaiming, "with a message unread", |story, bug| {
        story.attach("a", ABSENT);
        story.send(at(1));
        story.take("a", at(1));
        story.commit("a", at(1), if bug { Refused(Code::Unavailable) } else { Unknown });
        story.wait(IDLE_MS);
        story.send(Position::new(5, 1));
    });
    plant(Reclaiming, "an unread message was gone", |story, bug| {
        story.converse("a", 1);
        story.send(at(2));
        story.take("a", at(2));
        story.wait(HISTORY_MS);
        story.read(ReadStart::Oldest, if bug { &[] } else { &[2] }, 2);
    });
}

#[test]
fn a_channel_is_reclaimed_that_only_one_group_has_read() {
    plant(Reclaiming, "with a message unread", |story, bug| {
        let topic = Event::Topic(Topic { groups: vec!["default".into(), "audit".into()], ..Story::topic() });
        // Beside the first settings, these say only that the topic had the group at some time.
        if bug {
            story.events[1] = topic
        } else {
            story.events.push(topic)
        }
        story.converse("a", 1);
        story.wait(IDLE_MS);
        story.inspect(ABSENT, ABSENT);
    });
}

#[test]
fn a_channel_is_reclaimed_early() {
    let keepers: [fn(&mut Story); 4] = [
        |story| {
            story.attach("c", at(1));
            story.hold_ends("c", HoldEndReason::Released);
        },
        |story| _ = story.commit("a", at(1), Ok(())),
        |story| _ = story.suspend("operator", IDLE_MS),
        |story| {
            story.send(at(2));
            story.take("a", at(2));
            story.commit("a", at(2), Unknown);
        },
    ];
    for keep in keepers {
        plant(Reclaiming, "before it had been idle", |story, bug| {
            story.converse("a", 1);
            story.wait(IDLE_MS / 2);
            keep(story);
            story.hold_ends("a", HoldEndReason::Released);
            story.wait(if bug { IDLE_MS - 1_000 } else { IDLE_MS });
            story.attach("b", ABSENT);
        });
    }
}

#[test]
fn a_commit_after_the_expiry_does_not_keep_the_channel() {
    let report = judge(|story| {
        story.converse("a", 1);
        story.wait(IDLE_MS);
        story.commit("a", at(1), Ok(()));
        story.send(Position::new(5, 1));
        story.commit("a", at(1), Ok(()));
        story.take("a", Position::new(5, 1));
    });
    assert!(report.passed(), "{report}");
}

#[test]
fn a_channel_is_not_reclaimed() {
    let looks: [fn(&mut Story); 2] =
        [|story| story.inspect(at(1), at(1)).first = ABSENT, |story| _ = story.send(at(2))];
    for look in looks {
        plant(Reclaiming, "still there", |story, bug| {
            story.converse("a", 1);
            story.wait(IDLE_MS + if bug { 10_300 } else { 10_000 });
            look(story);
        });
    }
}

#[test]
fn a_hold_does_not_see_the_next_life() {
    plant(NoSilentDrops, "not delivered", |story, bug| {
        story.converse("a", 1);
        story.wait(IDLE_MS);
        story.send(Position::new(5, 1));
        if !bug {
            story.take("a", Position::new(5, 1));
        }
        story.wait(2 * PATIENCE_MS);
    });
}

#[test]
fn a_delete_goes_wrong() {
    plant(Delete, "not forced", |story, bug| {
        story.send(at(1));
        story.delete(!bug, Ok(()));
    });
    plant(Delete, "lived on", |story, bug| {
        story.send(at(1));
        story.delete(true, if bug { Ok(()) } else { Unknown });
        story.send(at(2));
    });
    plant(Delete, "was refused though", |story, bug| {
        story.converse("a", 1);
        story.delete(false, if bug { Refused(Code::Unread) } else { Ok(()) });
    });
}

#[test]
fn an_unknown_send_that_had_ended_is_not_stored_after_its_clients_next_call() {
    // The attach can overtake only a send that may still be waiting out an overload.
    for was_written_ahead in [false, true] {
        plant(Delete, "nothing was unread", |story, bug| {
            let after_the_attach = Time((story.now_ms + 10) * 1_000);
            let send = story.send_body(Body(7), Unknown);
            (send.client, send.number) = ("a".into(), Some(1));
            if !bug {
                send.end = if was_written_ahead { send.start } else { after_the_attach };
            }
            story.attach("a", ABSENT).number = Some(2);
            story.send(at(1));
            story.take("a", at(1));
            story.commit("a", at(1), Ok(()));
            story.delete(false, Refused(Code::Unread));
        });
    }
}
