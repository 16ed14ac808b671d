//! Restarts while half of a node's disk witnesses are down, what they cost, and the old disks that must not profit.

use std::time::Duration;

use runnel_client::NodeId;
use runnel_sim::{ClientId, Setup, World};

use crate::cast::*;

const E: NodeId = NodeId(5);

/// Cuts C off for 10 s, after which A and B have each excused it.
fn lose_c(world: &mut World, client: ClientId) {
    world.sent(client);
    world.isolate(C);
    world.run_for(seconds(10));
    assert_eq!([A, B].map(|node| world.gauge(node, "excused_witnesses")), [1, 1]);
}

fn send_for_longer_than_the_window(world: &mut World, client: ClientId) {
    world.sent(client);
    world.run_for(seconds(2));
    world.sent(client);
}

#[test]
fn two_of_three_nodes_restart_in_turn_and_together_while_the_third_is_down() {
    play(3, |world, client| {
        lose_c(world, client);
        for nodes in [&[B][..], &[A], &[B], &[A, B]] {
            nodes.iter().for_each(|&node| world.cut_power(node));
            world.run_for(seconds(8));
            nodes.iter().for_each(|&node| world.start(node));
            world.sent(client);
        }
    });
}

#[test]
fn three_of_five_nodes_restart_in_turn_while_two_are_down() {
    play(5, |world, client| {
        [C, E].into_iter().for_each(|node| world.kill(node));
        world.run_for(seconds(10));
        for node in [A, B, D] {
            world.cut_power(node);
            world.start(node);
            world.run_until("it serves", seconds(10), |world| !world.is_waiting(node));
            world.sent(client);
        }
    });
}

#[test]
fn two_nodes_wait_and_say_so_if_all_three_lost_power_together() {
    play(3, |world, client| {
        world.sent(client);
        [A, B, C].into_iter().for_each(|node| world.cut_power(node));
        [A, B].into_iter().for_each(|node| world.start(node));
        world.run_for(seconds(30));
        for node in [A, B] {
            assert!(world.is_waiting(node));
            assert!(world.status(node).unwrap().detail.contains(&world.address_of(C)));
        }
        [A, B].into_iter().for_each(|node| world.vouch(node));
        world.sent(client);
    });
}

#[test]
fn an_old_disk_is_found_out_by_the_one_witness_that_is_left() {
    play(3, |world, client| {
        lose_c(world, client);
        world.copy_disk(B);
        send_for_longer_than_the_window(world, client);
        assert!(world.roll_back(B));
        world.start(B);
        world.run_for(seconds(10));
        assert!(world.is_waiting(B));
    });
}

#[test]
fn a_copy_with_an_excuse_lacks_no_write_that_only_the_excused_witness_knows_of() {
    play(3, |world, client| {
        lose_c(world, client);
        world.copy_disk(B);
        // A drops out just as C returns, so it cannot record that B has recalled the excuse.
        world.rejoin(C);
        world.isolate(A);
        world.set_deadline(client, seconds(5));
        for _ in 0..2 {
            let send = world.send(client, &chat(), 100);
            assert!(world.outcome(send).is_err());
        }
        let detail = world.status(B).unwrap().detail;
        assert!(detail.contains(&format!("bring back {}", world.address_of(A))), "{detail}");

        world.rejoin(A);
        world.run_for(seconds(1));
        world.isolate(A);
        send_for_longer_than_the_window(world, client);
        assert!(world.roll_back(B));
        world.isolate(C);
        world.mend(A, B);
        world.mend(B, A);
        world.start(B);
        world.run_for(seconds(10));
        assert!(world.is_waiting(B));
    });
}

#[test]
fn an_operator_releases_a_node_whose_remaining_witness_is_lost_for_good() {
    play(3, |world, client| {
        lose_c(world, client);
        world.kill(A);
        world.rejoin(C);
        world.run_for(seconds(10));
        let detail = world.status(B).unwrap().detail;
        assert!(detail.contains(&format!("runnel node vouch {}", world.address_of(B))), "{detail}");
        world.vouch(B);
        world.sent(client);
    });
}

#[test]
fn a_pledge_that_was_never_recorded_does_not_bind() {
    play(3, |world, client| {
        world.isolate(C);
        world.run_for(seconds(5));
        // B gives up on C while it still takes A to be there.
        world.kill(A);
        world.run_for(seconds(10));
        world.rejoin(C);
        send_for_longer_than_the_window(world, client);
    });
}

#[test]
fn a_witness_that_only_another_node_has_lost_is_not_excused() {
    play(3, |world, _| {
        world.cut(A, C);
        world.cut(C, A);
        world.run_for(seconds(20));
        assert_eq!(world.gauge(B, "excused_witnesses"), 0);
    });
}

#[test]
fn nodes_that_lack_witnesses_say_so_without_any_traffic() {
    play_on(
        |seed| Setup::plain(5, seed),
        |world, _| {
            [C, D, E].into_iter().for_each(|node| world.kill(node));
            world.run_for(seconds(5));
            assert_eq!([A, B].map(|node| world.gauge(node, "lacking_witnesses")), [3, 3]);
            world.start(D);
            world.run_for(seconds(1));
            assert_eq!([A, B].map(|node| world.gauge(node, "lacking_witnesses")), [0, 0]);
        },
    );
}

#[test]
fn a_node_that_stops_hearing_both_witnesses_a_moment_apart_excuses_neither() {
    play(3, |world, client| {
        let moment = std::time::Duration::from_millis(300);
        world.sent(client);
        world.cut(B, A);
        world.run_for(moment);
        world.cut(C, A);
        world.run_for(seconds(10));

        // C has recorded all that A has written, and will record no more.
        world.cut(A, C);
        world.mend(C, A);
        world.run_for(moment);
        world.mend(B, A);
        world.run_for(seconds(5));
        assert_eq!(world.gauge(A, "lacking_witnesses"), 0);
    });
}

#[test]
fn one_vouch_releases_a_node_that_starts_beside_the_witness_that_it_had_excused() {
    play(3, |world, client| {
        lose_c(world, client);
        [A, B, C].into_iter().for_each(|node| world.kill(node));
        world.rejoin(C);
        [B, C].into_iter().for_each(|node| world.start(node));
        world.run_for(seconds(5));
        [B, C].into_iter().for_each(|node| world.vouch(node));
        world.sent(client);
    });
}

/// `runnel cluster wait` must not let an operator stop a node whose answer is about to grant an excuse.
#[test]
fn a_cluster_is_not_whole_while_an_excuse_may_yet_be_granted() {
    for cut_for in (6_800..7_300).step_by(20) {
        let mut world = World::ready(Setup::plain(3, 0));
        let client = world.add_client();
        world.sent(client);
        world.slow_link(A, B, Duration::from_millis(40));
        world.slow_link(C, B, Duration::from_millis(100));
        world.cut(C, B);
        world.run_for(Duration::from_millis(cut_for));
        world.mend(C, B);
        world.await_whole();
        world.isolate(A);
        send_for_longer_than_the_window(&mut world, client);
    }
}
