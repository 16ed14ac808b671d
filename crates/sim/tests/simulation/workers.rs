//! Nodes with several workers, whose number keeps changing. There are six shards, so a client's calls cross between them.

use std::time::Duration;

use runnel_client::NodeId;
use runnel_model::config::UNWITNESSED;
use runnel_sim::{ClientId, HoldId, Setup, Subject, World};

use crate::cast::*;

fn play_with_workers(adjust: fn(&mut Setup), script: impl Fn(&mut World, ClientId, &[Subject])) {
    for seed in 0..PLAYS {
        println!("seed {seed}");
        let mut setup = Setup { shards: 6, max_workers: 4, ..Setup::plain(3, seed) };
        adjust(&mut setup);
        let mut world = World::ready(setup);
        world.run_for(seconds(5));
        let client = world.add_client();
        let channels =
            Vec::from_iter((0..12).map(|number| Subject::new("default", &format!("chat-{number}"))));
        send_to_each(&mut world, client, &channels);
        script(&mut world, client, &channels);
        world.finish(&channels);
    }
}

/// The client would repeat a lost call in the end, so each must be answered long before that.
#[track_caller]
fn send_to_each(world: &mut World, client: ClientId, channels: &[Subject]) {
    let began = world.now();
    for send in Vec::from_iter(channels.iter().map(|channel| world.send(client, channel, 200))) {
        world.outcome(send).unwrap();
    }
    assert!(world.now() < began + Duration::from_millis(250), "sends took {:?}", world.now() - began);
}

fn attached(world: &mut World, client: ClientId, channel: &Subject) -> HoldId {
    let (attach, hold) = world.attach(client, channel, GROUP);
    world.outcome(attach).unwrap();
    hold
}

#[test]
fn no_call_or_delivery_is_held_up_while_workers_come_and_go() {
    play_with_workers(
        |_| {},
        |world, client, channels| {
            let holds = Vec::from_iter(channels.iter().map(|channel| attached(world, client, channel)));
            (0..200).for_each(|_| send_to_each(world, client, channels));
            world.run_until("all has been delivered", Duration::from_millis(250), |world| {
                holds.iter().all(|&hold| world.hold(hold).taken.len() == 201)
            });
        },
    );
}

#[test]
fn a_backlog_drains_through_a_small_socket_from_all_workers_while_its_shards_move() {
    play_with_workers(
        |setup| (setup.socket_bytes, setup.config.connection_bytes) = (256, 512),
        |world, client, channels| {
            let reader = world.add_client();
            let holds = Vec::from_iter(channels.iter().map(|channel| attached(world, reader, channel)));
            world.freeze(reader);
            (0..40).for_each(|_| send_to_each(world, client, channels));
            world.thaw(reader);
            world.run_until("all has been delivered", seconds(3), |world| {
                holds.iter().all(|&hold| world.hold(hold).taken.last().is_some_and(|it| it.seq == 41))
            });
        },
    );
}

#[test]
fn checkpoints_that_several_workers_collect_lose_nothing_in_a_loss_of_power() {
    play_with_workers(
        |setup| setup.config.checkpoint_bytes = 8 << 10,
        |world, client, channels| {
            (0..100).for_each(|_| send_to_each(world, client, channels));
            [A, B, C].into_iter().for_each(|node| world.cut_power(node));
            [A, B, C].into_iter().for_each(|node| world.start(node));
        },
    );
}

#[test]
fn a_busy_node_spaces_its_checkpoints_out_and_loses_nothing_in_a_loss_of_power() {
    play_with_workers(
        |setup| (setup.config.checkpoint_bytes, setup.config.checkpoint_spacing) = (8 << 10, seconds(1)),
        |world, client, channels| {
            let count = |world: &World, name| world.store_counter(A, name).unwrap();
            let before = count(world, "log_bytes") / (8 << 10);
            (0..300).for_each(|_| send_to_each(world, client, channels));
            // The log is only a part of the work, so without spacing there would be more than this.
            assert!(
                (1..count(world, "log_bytes") / (8 << 10) - before)
                    .contains(&world.status(A).unwrap().counters["checkpoints"])
            );
            [A, B, C].into_iter().for_each(|node| world.cut_power(node));
            [A, B, C].into_iter().for_each(|node| world.start(node));
        },
    );
}

#[test]
fn logs_that_are_tuned_for_a_peak_lose_nothing_in_losses_of_power() {
    play_with_workers(
        |setup| (setup.options.segment_bytes, setup.options.tunes_for_peaks) = (16 << 10, true),
        |world, client, channels| {
            for _ in 0..3 {
                (0..50).for_each(|_| send_to_each(world, client, channels));
                [A, B, C].into_iter().for_each(|node| world.cut_power(node));
                [A, B, C].into_iter().for_each(|node| world.start(node));
                world.run_for(seconds(3));
            }
        },
    );
}

#[test]
fn no_worker_confirms_a_sync_once_the_witnesses_have_stopped_recording() {
    play_on(
        |seed| Setup { max_workers: 4, ..Setup::plain(5, seed) },
        |world, client| {
            world.run_for(seconds(10));
            // Of B's four witnesses only A still hears it, and A needs B for every commit.
            [(B, C), (B, D), (B, NodeId(5)), (A, C)].into_iter().for_each(|(from, to)| world.cut(from, to));
            world.sent(client);
            world.run_for(2 * UNWITNESSED);

            let send = world.send(client, &chat(), 100);
            world.run_for(Duration::from_millis(100));
            assert!(!world.has_ended(send));
            world.heal();
            world.outcome(send).unwrap();
        },
    );
}

#[test]
fn a_read_that_hangs_is_not_forgotten_when_its_shard_moves_to_another_worker() {
    play_so_often(
        4,
        |seed| Setup { max_workers: 4, ..Setup::plain(3, seed) },
        |world, client| {
            let message = world.sent(client);
            world.hang_reads(A);
            let hold = world.attached(client);
            world.await_message(hold, message);
            for _ in 0..30 {
                world.run_for(seconds(1));
                assert_eq!(world.leader(SHARD), Some(B));
            }
        },
    );
}

#[test]
fn founders_that_lose_power_as_they_begin_to_serve_keep_all_of_their_votes() {
    for seed in 0..200 {
        println!("seed {seed}");
        let mut world = World::new(Setup { shards: 6, max_workers: 4, ..Setup::plain(3, seed) });
        let moment = Duration::from_micros(50);
        while world.is_waiting(A) {
            world.run_for(moment);
        }
        world.run_for(moment * (seed % 25) as u32);
        [A, B, C].into_iter().for_each(|node| world.cut_power(node));
        [A, B, C].into_iter().for_each(|node| world.start(node));
        world.await_whole();
        // A replica that has lost its vote gets a new one only by copying its shard.
        assert_eq!([A, B, C].map(|node| world.gauge(node, "imported_bytes")), [0; 3]);
    }
}
