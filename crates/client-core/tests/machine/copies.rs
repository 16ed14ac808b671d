//! A client that learns that a copy of it, made by a snapshot of its machine, is using its sessions.

use runnel_proto::Code;
use runnel_proto::wire::event;

use crate::stage::*;

#[test]
fn a_client_that_is_told_that_it_is_a_copy_takes_a_new_id_and_repeats_no_change() {
    let (mut stage, hold) = Stage::holding(config());
    let send = stage.send("a");
    assert_eq!(stage.requests(), ["node 1: #2 send a"]);
    let first_id = stage.ids.drain(..).next().unwrap();
    stage.tell(1, event::Kind::Fatal(Code::ClientCopied.into()));
    assert_eq!(stage.outcome(send), "unknown CLIENT_COPIED");
    assert_eq!(stage.take_all(hold), ["lost CLIENT_COPIED"]);

    stage.wait(100);
    assert_eq!(stage.ids.len(), 3);
    assert!(stage.ids.iter().all(|id| *id != first_id));
    stage.send("b");
    stage.opened(1, 1, SESSION + 1);
    assert_eq!(stage.requests(), ["node 1: open", "node 1: #3 send b"]);
}

#[test]
fn a_client_whose_session_has_a_call_that_it_never_sent_moves_its_unsent_calls_to_a_new_one() {
    let mut stage = Stage::new(config());
    let send = stage.send("a");
    stage.last_call = 1;
    stage.opened(1, 1, SESSION);
    assert_eq!(stage.calls(), []);

    stage.wait(100);
    assert_ne!(stage.ids.first(), stage.ids.last());
    stage.last_call = 0;
    stage.opened(1, 1, SESSION + 1);
    stage.answer(1, 1, sent(1));
    assert_eq!(stage.outcome(send), "ok");
}

#[test]
fn copies_that_make_the_same_call_at_different_times_salt_it_differently() {
    let salts = [1, 2].map(|millis| {
        let (mut stage, _) = Stage::holding(config());
        stage.wait(millis);
        stage.send("same");
        let salt = stage.calls()[0].salt;
        stage.last_call = 2;
        stage.elect(2, 2);
        assert_eq!(stage.calls()[0].salt, salt, "a retry repeats the salt");
        salt
    });
    assert_ne!(salts[0], salts[1]);
}

#[test]
fn a_forked_child_does_not_call_refused_what_its_parent_will_send() {
    let mut stage = Stage::new(config());
    let unsent = stage.send("a");
    stage.machine.abort_after_fork();
    let later = stage.send("b");
    assert_eq!(
        [unsent, later].map(|call| stage.outcome(call)),
        ["unknown CLIENT_COPIED", "refused CLIENT_COPIED"]
    );
}

#[test]
fn a_forked_child_refuses_only_the_unanswered_calls_that_change_nothing() {
    use runnel_client_core::Operation::{Attach, Inspect};
    let mut stage = Stage::new(config());
    let calls = [Attach("chat".into()), Inspect("chat".into())].map(|operation| stage.call(operation));
    stage.machine.abort_after_fork();
    stage.settle();
    assert_eq!(calls.map(|call| stage.outcome(call)), ["unknown CLIENT_COPIED", "refused CLIENT_COPIED"]);
}
