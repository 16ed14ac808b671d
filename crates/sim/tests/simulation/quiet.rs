//! A quiet node leaves out ticks, and is late for nothing.

use std::time::Duration;

use runnel_client::ShardId;
use runnel_client::protocol::{Operation, Suspension};
use runnel_model::config::{HEARTBEAT, SILENCE};
use runnel_sim::{Setup, World};

use crate::cast::*;

/// Lets the cluster fall quiet, and stops so long after a heartbeat.
fn rest(world: &mut World, after_heartbeat: Duration) {
    world.run_for(seconds(5) - Duration::from_nanos((world.now().as_nanos() % HEARTBEAT.as_nanos()) as u64));
    world.run_for(after_heartbeat);
}

#[test]
fn a_quiet_node_ticks_only_when_it_heartbeats() {
    play(3, |world, client| {
        world.sent(client);
        world.run_for(seconds(20));
        let ticks = |world: &World| world.status(C).unwrap().counters["ticks"];
        let before = ticks(world);
        world.run_for(seconds(10));
        assert!((100..=110).contains(&(ticks(world) - before)), "{}", ticks(world) - before);
    });
}

#[test]
fn a_suspension_that_ends_between_two_heartbeats_does_not_wait_for_the_second() {
    play_on(
        |seed| Setup { shards: 5, ..Setup::plain(6, seed) },
        |world, client| {
            // The control group's leader is never quiet.
            let shard = world.cluster().shard_of(b"default", b"chat").unwrap();
            world.await_rest();
            assert_ne!(world.leader(shard), world.leader(ShardId::CONTROL));
            let hold = world.attached(client);
            rest(world, Duration::from_millis(10));
            let end = world.now() + seconds(7);
            let suspend = world
                .call(client, &chat(), None, |chat| Operation::Suspend(chat, Suspension::For(seconds(7))));
            world.outcome(suspend).unwrap();
            let position = world.sent(client);
            world.run_for(end + Duration::from_millis(40) - world.now());
            assert_eq!(world.hold(hold).taken, [position]);
        },
    );
}

#[test]
fn a_silent_leader_is_given_up_at_the_very_end_of_its_time() {
    play(3, |world, client| {
        world.sent(client);
        rest(world, Duration::from_millis(5));
        world.pause(A);
        world.run_for(SILENCE + Duration::from_millis(10));
        assert_ne!(world.leader(SHARD), Some(A));
    });
}
