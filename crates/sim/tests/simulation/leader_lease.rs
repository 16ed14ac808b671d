//! A leader delivers only while its lease lasts. A message can leave a leader in three ways: straight from the entry
//! that commits it, from the newest messages that are kept in memory, and from a read of the disk. Each way checks
//! the lease by itself, so each has a script here.
//!
//! In those scripts node A is about to deliver when it is deposed without knowing it, and another client attaches
//! through the new leader. The audit of fences fails the script if A delivers after that.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Code, Reply};
use runnel_model::config::SHORTEST_LEASE;
use runnel_sim::{ClientId, HoldId, Setup, World};

use crate::cast::*;

/// Long enough for a few packets and syncs on a healthy cluster, and much shorter than any timeout.
const MOMENT: Duration = Duration::from_millis(20);
/// Four messages of this size fill a hold's window.
const MESSAGE_BYTES: usize = 64 << 10;
const BACKLOG_MESSAGES: usize = 8;

/// Returns a hold whose application has stopped reading, so that its window is full and A has a backlog for it.
fn hold_with_backlog(world: &mut World, holder: ClientId) -> HoldId {
    let hold = world.attached(holder);
    world.stall(hold);
    for _ in 0..BACKLOG_MESSAGES {
        let send = world.send(holder, &chat(), MESSAGE_BYTES);
        world.outcome(send).unwrap();
    }
    hold
}

/// Returns a client that already has the shard open, so that it can turn to a new leader at once.
fn connected_client(world: &mut World) -> ClientId {
    let client = world.add_client();
    world.last(client);
    client
}

/// Elects a new leader and attaches `successor` there, while A and `holder` hear nothing of it.
fn displace_behind_a(world: &mut World, holder: ClientId, successor: ClientId) {
    world.depose(A, holder);
    world.stall_requests(successor, A);
    world.attached(successor);
}

/// Runs `prompt`, which must bring A to the point of delivering, and requires that A delivers nothing.
fn assert_withheld(world: &mut World, hold: HoldId, prompt: impl FnOnce(&mut World)) {
    let deliveries =
        |world: &World| world.counter(A, "live_deliveries") + world.counter(A, "backlog_deliveries");
    let (delivered, withheld) = (deliveries(world), world.counter(A, "unleased_deliveries"));
    prompt(world);
    world.run_for(5 * MOMENT);
    assert_eq!(deliveries(world), delivered);
    assert!(world.counter(A, "unleased_deliveries") > withheld, "the script never brought A to deliver");

    world.heal();
    world.run_until("the old holder is told", seconds(10), |world| {
        world.hold(hold).lost == Some(Code::Displaced)
    });
}

#[test]
fn a_deposed_leader_does_not_push_a_backlog_that_it_has_in_memory() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.recent_bytes = 16 * BACKLOG_MESSAGES * MESSAGE_BYTES;
        setup
    };
    play_on(setup, |world, holder| {
        let successor = connected_client(world);
        let hold = hold_with_backlog(world, holder);
        displace_behind_a(world, holder, successor);
        assert_withheld(world, hold, |world| world.go_on(hold));
    });
}

#[test]
fn a_deposed_leader_does_not_push_a_backlog_that_it_began_to_read_within_its_lease() {
    play(3, |world, holder| {
        let successor = connected_client(world);
        let hold = hold_with_backlog(world, holder);
        world.run_for(MOMENT);
        world.hang_disk(A);
        world.go_on(hold);
        world.run_for(MOMENT);
        displace_behind_a(world, holder, successor);
        assert_withheld(world, hold, |world| world.release_disk(A));
    });
}

#[test]
fn a_deposed_leader_does_not_push_a_message_whose_commit_it_hears_of_late() {
    play(3, |world, holder| {
        let successor = connected_client(world);
        let hold = world.attached(holder);
        world.run_for(MOMENT);

        // The followers confirm the message only once A is paused, so their answers wait in A's inbox.
        world.hang_disk(B);
        world.hang_disk(C);
        world.send(holder, &chat(), 100);
        world.run_for(MOMENT);
        world.pause(A);
        world.release_disk(B);
        world.release_disk(C);
        world.run_for(MOMENT);

        displace_behind_a(world, holder, successor);
        assert_withheld(world, hold, |world| world.unpause(A));
    });
}

#[test]
fn a_backlog_goes_on_unprompted_when_the_lease_comes_back() {
    play(3, |world, holder| {
        let hold = hold_with_backlog(world, holder);
        let withheld = world.counter(A, "unleased_deliveries");
        [B, C].into_iter().for_each(|follower| world.cut(follower, A));
        world.run_for(SHORTEST_LEASE + MOMENT);
        world.go_on(hold);
        world.run_for(MOMENT);
        assert!(world.counter(A, "unleased_deliveries") > withheld, "the script never brought A to deliver");

        world.heal();
        world.run_until("the backlog is taken", seconds(2), |world| {
            world.hold(hold).taken.len() == BACKLOG_MESSAGES
        });
        assert_eq!(
            world.counter(B, "elections") + world.counter(C, "elections"),
            0,
            "a failover has woken the hold"
        );
    });
}

#[test]
fn a_deposed_leader_does_not_answer_an_inspect_from_its_own_state() {
    play(3, |world, loyal| {
        let writer = connected_client(world);
        world.sent(loyal);
        world.depose(A, loyal);
        world.stall_requests(writer, A);
        let newest = world.sent(writer);

        let inspect = world.call(loyal, &chat(), None, Operation::Inspect);
        world.run_for(5 * MOMENT);
        assert!(!world.has_ended(inspect));
        world.heal();
        let Ok(Reply::Channel(info)) = world.outcome(inspect) else { panic!("the inspect has failed") };
        assert_eq!(info.last, Some(newest));
    });
}

#[test]
fn a_deposed_leader_keeps_no_record_in_memory_for_the_calls_that_it_has_dropped() {
    play_on(with_short_memory, |world, loyal| {
        world.sent(loyal);
        world.depose(A, loyal);
        let inspect = world.call(loyal, &chat(), None, Operation::Inspect);
        world.run_for(5 * MOMENT);
        assert!(!world.has_ended(inspect));
        world.heal();
        world.outcome(inspect).unwrap();
        await_eviction(world, A);
    });
}

#[test]
fn a_deposed_leader_gives_no_hold_back_to_a_client_that_reconnects() {
    play(3, |world, client| {
        world.attached(client);
        world.run_for(seconds(1));
        assert_eq!(world.gauge(A, "holds"), 1);
        world.depose(A, client);
        world.run_for(std::time::Duration::from_millis(400));
        world.break_connection(client, A);
        world.run_for(std::time::Duration::from_millis(200));
        assert_eq!(world.gauge(A, "holds"), 0);
    });
}

#[test]
fn a_leader_whose_monotonic_clock_has_stood_still_does_not_use_the_rest_of_its_lease() {
    for seed in 0..4 {
        let world = &mut World::ready(Setup::plain(3, seed));
        let (holder, successor) = (world.add_client(), connected_client(world));
        let hold = hold_with_backlog(world, holder);
        world.run_for(seconds(2));
        // This renews the lease.
        world.last(successor);
        let paused_at = world.now();
        world.pause(A);
        displace_behind_a(world, holder, successor);
        world.hold_back_monotonic_clock(A, world.now() - paused_at);
        assert_withheld(world, hold, |world| {
            world.go_on(hold);
            world.unpause(A);
        });
    }
}
