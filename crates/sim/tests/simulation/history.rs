//! A topic's `history` is shortened while a channel is in use.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Position, TopicChange};
use runnel_proto::NEVER;
use runnel_sim::{ClientId, Setup, World};

use crate::cast::{A, B, C, Script, chat, play_so_often, seconds, with_short_memory};

fn set_history(world: &mut World, client: ClientId, history: u64) {
    let change = TopicChange { name: "default".into(), history: Some(history), ..TopicChange::default() };
    assert_eq!(world.ask(client, Operation::SetTopic(change)), Ok(()));
}

fn first(world: &mut World, client: ClientId) -> Option<Position> {
    world.inspect(client, &chat()).unwrap().first
}

/// Sends a message each second for 40 s under a history of never, and commits them.
/// Gives each message with the moment at which it was sent.
fn fill(world: &mut World, client: ClientId) -> Vec<(Position, Duration)> {
    set_history(world, client, NEVER);
    let mut sent = Vec::new();
    for _ in 0..40 {
        world.run_for(seconds(1));
        sent.push((world.sent(client), world.now()));
    }
    let (hold, last) = (world.attached(client), sent[39].0);
    world.await_message(hold, last);
    world.committed(hold, last);
    sent
}

/// The history is 20 s, and the cluster's clock may be 400 ms out.
fn assert_each_leaves_in_time(world: &mut World, client: ClientId, sent: &[(Position, Duration)]) {
    for _ in 0..25 {
        let first = first(world, client);
        for &(message, at) in sent {
            let (is_held, age) = (first.is_some_and(|it| it <= message), (world.now() - at).as_millis());
            assert!(
                if is_held { age < 25_400 } else { age > 19_600 },
                "{message} at {age} ms, from {first:?}"
            );
        }
        world.run_for(seconds(1));
    }
}

#[test]
fn messages_leave_by_their_own_times_after_the_history_is_shortened() {
    play_so_often(3, with_short_memory, |world, client| {
        let sent = fill(world, client);
        set_history(world, client, 20_000);
        world.run_for(seconds(1));
        assert_each_leaves_in_time(world, client, &sent);
    });
}

#[test]
fn the_next_leader_splits_the_stamps_if_the_first_dies() {
    play_so_often(3, with_short_memory, |world, client| {
        let sent = fill(world, client);
        set_history(world, client, 20_000);
        world.kill(A);
        world.run_for(seconds(4));
        assert_each_leaves_in_time(world, client, &sent);
    });
}

/// This bug is open, and is among the README's known issues.
#[test]
#[should_panic(expected = "a message of 39 s is still held")]
fn a_shorter_history_is_exact_as_soon_as_it_is_answered() {
    let setup = |seed| Setup::plain(3, seed);
    play_so_often(1, setup, |world, client| {
        let sent = fill(world, client);
        for node in [A, B, C] {
            world.hang_reads(node);
        }
        set_history(world, client, 20_000);
        assert_ne!(first(world, client), Some(sent[0].0), "a message of 39 s is still held");
    });
}
