//! Promise 11 for a client that cannot reach the leader. A leads throughout, so only a relay can serve the client.

use std::time::Duration;

use runnel_sim::{ClientId, HoldId, World};

use crate::cast::*;

/// Sends a message, waits until the hold has it, and returns how long that took.
fn round_trip(world: &mut World, sender: ClientId, hold: HoldId) -> Duration {
    let began = world.now();
    let position = world.sent(sender);
    world.await_message(hold, position);
    assert_eq!(world.leader(SHARD), Some(A));
    world.now() - began
}

#[test]
fn a_client_that_is_cut_off_from_the_leader_is_served_within_two_seconds_and_sees_no_repeat() {
    play(3, |world, client| {
        let hold = world.attached(client);
        round_trip(world, client, hold);
        world.cut_client(client, A);
        assert!(round_trip(world, client, hold) < seconds(2));
        world.unstall(client);
        for _ in 0..12 {
            world.run_for(seconds(1));
            assert!(round_trip(world, client, hold) < Duration::from_millis(100));
        }
        assert!(world.hold(hold).taken.iter().map(|position| position.seq).eq(1..=14));
    });
}

#[test]
fn an_idle_holder_that_is_cut_off_from_the_leader_gets_its_message() {
    play(3, |world, holder| {
        let (hold, sender) = (world.attached(holder), world.add_client());
        world.cut_client(holder, A);
        world.cut_client(holder, B);
        assert!(round_trip(world, sender, hold) < seconds(7));
    });
}

#[test]
fn a_client_is_served_through_two_relays_if_its_only_node_cannot_reach_the_leader() {
    play(3, |world, client| {
        let hold = world.attached(client);
        world.cut_client(client, A);
        world.cut_client(client, B);
        world.cut(A, C);
        world.cut(C, A);
        assert!(round_trip(world, client, hold) < seconds(3));
    });
}

#[test]
fn a_client_finds_another_relay_when_its_relay_is_killed_frozen_or_cut_off() {
    let faults: [fn(&mut World); 4] =
        [|world| world.kill(B), |world| world.cut_power(B), |world| world.pause(B), |world| world.isolate(B)];
    for fault in faults {
        play_so_often(
            5,
            |seed| runnel_sim::Setup::plain(3, seed),
            |world, client| {
                let hold = world.attached(client);
                // B becomes the relay, since it is the only node that the client can reach.
                world.cut_client(client, A);
                world.cut_client(client, C);
                round_trip(world, client, hold);
                world.unstall(client);
                world.cut_client(client, A);
                fault(world);
                assert!(round_trip(world, client, hold) < seconds(6));
            },
        );
    }
}

#[test]
fn a_node_that_no_other_hears_draws_no_relays_and_gets_them_again_when_it_returns_hidden() {
    for fault in [World::kill, World::cut_power] {
        play(3, |world, client| {
            let hold = world.attached(client);
            let crowd = [(); 20].map(|()| world.add_client());
            crowd.iter().for_each(|&client| _ = world.sent(client));
            let before = world.relays_asked();
            fault(world, A);
            for _ in 0..10 {
                crowd.iter().for_each(|&client| _ = world.sent(client));
                world.run_for(seconds(1));
            }
            assert_eq!(world.relays_asked(), before);

            world.cut_client(client, A);
            world.start(A);
            world.run_until("A leads again", seconds(20), |world| world.leader(SHARD) == Some(A));
            assert!(round_trip(world, client, hold) < seconds(1));
        });
    }
}

/// After a power cut the client still has its old connection, which it must first find silent.
#[test]
fn a_node_that_returns_out_of_its_clients_reach_leads_again_and_serves_them() {
    for (has_lost_power, limit) in [(false, seconds(1)), (true, seconds(2))] {
        play(3, |world, client| {
            let hold = world.attached(client);
            if has_lost_power {
                world.cut_power(A)
            } else {
                world.kill(A)
            }
            world.sent(client);
            world.cut_client(client, A);
            world.start(A);
            world.run_until("A leads again", seconds(20), |world| world.leader(SHARD) == Some(A));
            assert!(round_trip(world, client, hold) < limit);
        });
    }
}

/// This is the slowest case. The holder finds the silence only by its pings, and has just changed its connection.
#[test]
fn an_idle_holder_is_served_within_ten_seconds_when_its_new_relay_fails_at_once() {
    for fault in [World::cut_power, World::pause, World::isolate] {
        play(3, |world, holder| {
            let (hold, sender) = (world.attached(holder), world.add_client());
            world.cut_client(holder, A);
            world.cut_client(holder, C);
            round_trip(world, sender, hold);
            world.unstall(holder);
            world.cut_client(holder, A);
            fault(world, B);
            assert!(round_trip(world, sender, hold) < seconds(10));
        });
    }
}

/// A client whose one connection came through the balancer must not seek its relays only there, by chance.
#[test]
fn a_client_finds_a_relay_although_most_of_a_balancer_s_nodes_are_cut_off() {
    for (has_balancer, way) in [(false, "at the nodes' addresses"), (true, "through the balancer")] {
        let setup = |seed| runnel_sim::Setup { has_balancer, ..runnel_sim::Setup::plain(6, seed) };
        play_on(setup, |world, _| {
            let mut cut_off = world.node_ids();
            cut_off.pop();
            let clients = [(); 50].map(|()| world.add_client());
            let sends = clients.map(|client| {
                cut_off.iter().for_each(|&node| world.cut_client(client, node));
                world.send(client, &chat(), 100)
            });
            world.run_for(seconds(10));
            assert!(sends.iter().all(|&send| world.has_ended(send)), "no relay was found in 10 s {way}");
        });
    }
}

/// The 10 s assume a balancer that drops the nodes which it cannot reach. With this one, an attempt has one chance in six.
#[test]
fn clients_whose_balancer_keeps_five_unreachable_nodes_of_six_only_wait() {
    play_on(
        |seed| runnel_sim::Setup::plain(6, seed),
        |world, _| {
            let mut cut_off = world.node_ids();
            cut_off.pop();
            let sends = [(); 50].map(|()| {
                let client = world.add_client_behind_balancer();
                cut_off.iter().for_each(|&node| world.cut_client(client, node));
                (client, world.send(client, &chat(), 100))
            });
            world.run_for(seconds(10));
            let waiting = sends.into_iter().filter(|&(_, send)| has_timed_out(world.outcome(send))).count();
            assert!(waiting < sends.len(), "no client has found the working node");

            world.heal();
            for send in sends.map(|(client, _)| world.send(client, &chat(), 100)) {
                world.outcome(send).unwrap();
            }
        },
    );
}
