//! Pipelined sends leave no holes, even when the answer that refused one of them is lost.

use std::time::Duration;

use runnel_client::protocol::{HoldOperation, Operation};
use runnel_client::{Code, TopicChange};
use runnel_sim::{ClientId, Setup, World};

use crate::cast::*;

fn set_limits(world: &mut World, client: ClientId, limits: TopicChange) {
    let change = TopicChange { name: "default".into(), ..limits };
    let set = world.administer(client, Operation::SetTopic(change));
    world.outcome(set).unwrap();
}

#[test]
fn a_refusal_before_the_log_holds_for_later_sends_through_a_failover() {
    play(3, |world, client| {
        set_limits(world, client, TopicChange { max_message_bytes: Some(200), ..TopicChange::default() });
        let last = world.sent(client);
        world.stall_answers(client, A);
        let large = world.send(client, &chat(), 300);
        // This puts a later call of the session in the log, so the leader cannot tell that the send is missing.
        let (attach, _) = world.attach(client, &chat(), GROUP);
        let behind = world.send(client, &chat(), 20);
        world.run_for(Duration::from_millis(200));
        world.kill(A);
        world.unstall(client);

        assert_eq!(world.outcome(large).unwrap_err().code(), Code::MessageTooLarge);
        assert_eq!(world.outcome(behind).unwrap_err().code(), Code::EarlierSendRefused);
        world.outcome(attach).unwrap();
        assert_eq!(world.sent(client).seq, last.seq + 1);
    });
}

#[test]
fn a_refusal_in_the_log_holds_for_later_sends_although_the_limit_has_lifted() {
    play(3, |world, client| {
        set_limits(world, client, TopicChange { max_unread_messages: Some(1), ..TopicChange::default() });
        let hold = world.attached(client);
        let unread = world.sent(client);
        world.await_message(hold, unread);
        world.stall_answers(client, A);
        let over = world.send(client, &chat(), 20);
        let commit = world.call_hold(hold, HoldOperation::Commit(unread));
        let behind = world.send(client, &chat(), 20);
        world.run_for(Duration::from_millis(200));
        world.break_connection(client, A);
        world.unstall(client);

        assert_eq!(world.outcome(over).unwrap_err().code(), Code::LimitReached);
        assert_eq!(world.outcome(behind).unwrap_err().code(), Code::EarlierSendRefused);
        world.outcome(commit).unwrap();
        assert_eq!(world.last(client), Some(unread));
    });
}

#[test]
fn a_long_pipeline_waits_out_an_overload_and_a_failover() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.backlog_bytes = 16 << 10;
        setup
    };
    play_on(setup, |world, client| {
        let first = world.sent(client);
        [A, B, C].into_iter().for_each(|node| world.hang_disk(node));
        let sends: Vec<_> = (0..200).map(|_| world.send(client, &chat(), 1_000)).collect();
        world.run_for(Duration::from_millis(300));
        world.kill(A);
        [B, C].into_iter().for_each(|node| world.release_disk(node));

        sends.into_iter().for_each(|send| drop(world.outcome(send).unwrap()));
        assert_eq!(world.last(client).unwrap().seq, first.seq + 200);
    });
}
