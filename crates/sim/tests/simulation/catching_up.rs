//! A node that returns to a busy cluster catches up at full speed, unless its leader is strained and does not need it.

use std::time::Duration;

use runnel_client::NodeState;
use runnel_client::protocol::Operation;
use runnel_model::budget::Task;
use runnel_sim::{ClientId, Setup, Subject, World};
use runnel_store::Options;

use crate::cast::*;

const ABSENCE: Duration = seconds(6);

/// Sends 2 MB a second until a condition holds, and gives how long that took.
fn load_until(world: &mut World, client: ClientId, is_done: impl Fn(&World) -> bool) -> Duration {
    let began = world.now();
    while !is_done(world) {
        assert!(world.now() < began + 3 * ABSENCE, "the node does not catch up");
        for _ in 0..10 {
            world.send(client, &Subject::new("default", "load"), 2_000);
        }
        world.run_for(Duration::from_millis(10));
    }
    world.now() - began
}

fn strain(world: &mut World) {
    for node in [A, B, C] {
        world.delay_workers(node, Duration::from_millis(30), 1.0);
    }
}

/// Lets C miss some traffic, and gives the time that it takes to catch up once it is back and `on_return` has run.
fn time_to_catch_up(change: fn(&mut Setup), before: fn(&mut World), on_return: fn(&mut World)) -> Duration {
    let mut setup = Setup { options: Options::default(), ..Setup::plain(3, 0) };
    setup.config.move_bytes_per_second = 100_000;
    change(&mut setup);
    let mut world = World::ready(setup);
    world.run_until("A leads", seconds(10), |world| world.leader(SHARD) == Some(A));
    let client = world.add_client();
    before(&mut world);
    world.isolate(C);
    let end = world.now() + ABSENCE;
    load_until(&mut world, client, |world| world.now() >= end);
    world.rejoin(C);
    on_return(&mut world);
    let last_index = |world: &World, node| world.status(node).unwrap().replicas[SHARD.0 as usize].last_index;
    let took = load_until(&mut world, client, |world| last_index(world, C) + 20 >= last_index(world, A));
    world.finish(&[chat()]);
    println!("it took {took:?}");
    took
}

#[test]
fn a_follower_catches_up_at_once_even_if_its_leader_s_input_waits_a_little() {
    assert!(time_to_catch_up(|_| {}, |_| {}, |_| {}) < ABSENCE / 10);
    assert!(time_to_catch_up(|setup| setup.is_strained = true, |_| {}, |_| {}) < ABSENCE / 10);
}

#[test]
fn a_strained_leader_feeds_it_more_slowly_but_still_faster_than_the_traffic() {
    assert!((ABSENCE * 3 / 2..ABSENCE * 5 / 2).contains(&time_to_catch_up(|_| {}, strain, |_| {})));
}

#[test]
fn a_follower_that_is_needed_catches_up_at_once() {
    let faults: [fn(&mut World); 4] = [
        |world| world.kill(B),
        |world| world.cut(A, B),
        |world| world.slow_syncs(B, Duration::from_millis(300)),
        |world| world.hang_disk(A),
    ];
    for fault in faults {
        assert!(time_to_catch_up(|_| {}, strain, fault) < ABSENCE / 4);
    }
}

#[test]
fn a_follower_is_needed_while_the_other_confirms_steadily_but_late() {
    let delay_answers = |world: &mut World| {
        strain(world);
        world.slow_link(B, A, Duration::from_millis(350));
    };
    assert!(time_to_catch_up(|_| {}, delay_answers, |_| {}) < ABSENCE / 4);
}

#[test]
fn a_follower_rejoins_the_stream_although_entries_leave_memory_during_each_read() {
    let slow_disks =
        |setup: &mut Setup| setup.disk_latency = Duration::from_millis(15)..Duration::from_millis(16);
    assert!(time_to_catch_up(slow_disks, |_| {}, |_| {}) < ABSENCE / 4);
}

#[test]
fn a_copy_yields_to_messages_only_while_its_shard_serves_without_it() {
    let rests_of_exports = |seed, on_return: fn(&mut World)| {
        let mut setup = Setup { is_strained: true, ..with_short_memory(seed) };
        (setup.config.retained_entries, setup.options.chunk_bytes) = (8, 256);
        setup.disk_latency = Duration::from_micros(10)..Duration::from_micros(20);
        setup.latency = setup.disk_latency.clone();
        let mut world = World::ready(setup);
        world.run_until("A leads", seconds(10), |world| world.leader(SHARD) == Some(A));
        let client = world.add_client();
        for _ in 0..4 {
            let end = world.now() + Duration::from_millis(300);
            load_until(&mut world, client, |world| world.now() >= end);
            world.run_for(seconds(1));
        }
        // A node that has restarted can give only the entries that it has replayed.
        for node in [A, B] {
            world.kill(node);
            world.start(node);
            world.run_for(seconds(5));
        }
        // The copy must not end before the leader knows what has happened.
        let leader = world.leader(SHARD).unwrap();
        world.hang_reads(leader);
        assert!(world.wipe(C));
        world.start(C);
        world.run_for(seconds(2));
        on_return(&mut world);
        world.run_for(Duration::from_millis(1_500));
        world.release_reads(leader);
        world.run_until("C has a copy", seconds(60), |world| world.counter(C, "transfers") > 0);
        world.rests_of(Task::Export)
    };
    let lose_follower = |world: &mut World| {
        world.kill(if world.leader(SHARD) == Some(A) { B } else { A });
    };
    // Each seed has spells in which no message waits.
    let seeds = [0, 1, 2, 3, 4, 5];
    assert_eq!(seeds.map(|seed| rests_of_exports(seed, lose_follower)), [0; 6]);
    assert_ne!(seeds.map(|seed| rests_of_exports(seed, |_| {})), [0; 6]);
}

/// Raft ignores a request to campaign while a change of members has yet to be applied.
#[test]
fn a_shard_is_not_handed_to_a_new_voter_that_has_stored_its_promotion_and_not_applied_it() {
    play_so_often(
        3,
        |seed| Setup::plain(3, seed),
        |world, client| {
            world.sent(client);
            assert_eq!(world.joined(""), D);
            // By then the node gets shards even while it says that it is settling.
            world.run_for(seconds(61));
            assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
            world.hang_reads(D);
            for channel in 0..400 {
                let (began, send) =
                    (world.now(), world.send(client, &Subject::new("default", &channel.to_string()), 100));
                world.outcome(send).unwrap();
                assert!(
                    world.now() - began < Duration::from_millis(200),
                    "a send took {:?}",
                    world.now() - began
                );
                world.run_for(Duration::from_millis(5));
            }
            assert!(world.voters(B).contains(&D.0), "the move has not got far enough to tell");
        },
    );
}

#[test]
fn a_node_that_is_far_behind_after_a_cut_is_catching_up_and_not_ready() {
    let setup = |seed| {
        let mut setup = Setup { options: Options::default(), ..Setup::plain(3, seed) };
        setup.config.move_bytes_per_second = 100_000;
        setup
    };
    // A leads when it is cut off.
    for node in [A, C] {
        play_so_often(1, setup, |world, client| {
            let applied =
                |world: &World, node| world.status(node).unwrap().replicas[SHARD.0 as usize].applied_index;
            // Loads for a second, and gives how far B has applied then.
            let load = |world: &mut World| {
                let end = world.now() + seconds(1);
                load_until(world, client, |world| world.now() >= end);
                applied(world, B)
            };
            // Otherwise it would have caught up before anybody could ask.
            strain(world);
            world.isolate(node);
            let mut of_b = Vec::from_iter((0..ABSENCE.as_secs()).map(|_| load(world)));
            world.rejoin(node);
            of_b.extend([load(world), load(world)]);
            let status = world.status(node).unwrap();
            assert_eq!((status.state(), status.is_ready), (NodeState::CatchingUp, false));
            while !world.status(node).unwrap().is_ready {
                assert!(of_b.len() < 30, "it does not get ready");
                of_b.push(load(world));
            }
            assert!(applied(world, node) >= of_b[of_b.len() - 5], "it is ready while it is 4 s behind");
            for node in [A, B, C] {
                world.delay_workers(node, Duration::ZERO, 0.0);
            }
            // The shard goes back to A, and no handover makes a node unready.
            let end = world.now() + ABSENCE;
            load_until(world, client, |world| {
                assert!([A, B, C].iter().all(|&node| world.status(node).unwrap().is_ready));
                world.now() >= end
            });
        });
    }
}

#[test]
fn a_voter_that_returns_while_it_is_being_replaced_is_not_ready_while_it_is_behind() {
    let setup = |seed| Setup { options: Options::default(), ..Setup::plain(4, seed) };
    play_so_often(1, setup, |world, client| {
        let nodes = Vec::from_iter(world.cluster().shard(SHARD).unwrap().node_ids());
        let (late, spare) = (nodes[2], [A, B, C, D].into_iter().find(|it| !nodes.contains(it)).unwrap());
        world.set_least_heal_after();
        world.kill(late);
        let is_leaving = |world: &World| world.cluster().shard(SHARD).unwrap().leaving.contains(&late.0);
        load_until(world, client, is_leaving);
        // Its successor stores nothing, so the move lasts.
        world.hang_disk(spare);
        world.start(late);
        world.run_until("it is ready", seconds(20), |world| world.status(late).is_some_and(|it| it.is_ready));
        let applied = |node| {
            let replicas = world.status(node).unwrap().replicas;
            replicas.iter().find(|it| it.shard == SHARD.0).unwrap().applied_index
        };
        assert!(is_leaving(world) && applied(late) + 20 >= applied(nodes[0]));
    });
}

#[test]
fn followers_that_only_apply_late_are_catching_up_and_stay_ready() {
    play_so_often(2, with_short_memory, |world, client| {
        // The leader keeps the record of a held channel, and its followers drop it.
        world.attached(client);
        await_eviction(world, B);
        await_eviction(world, C);
        [B, C].into_iter().for_each(|node| world.hang_reads(node));
        world.sent(client);
        world.run_for(seconds(5));
        for status in [B, C].map(|node| world.status(node).unwrap()) {
            assert_eq!((status.state(), status.is_ready), (NodeState::CatchingUp, true));
        }
    });
}
