//! Clusters whose disks have a fixed size. A `Crowd` asserts all the while that a majority with room serves, and the
//! world that no store runs out of room.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{NodeId, ShardId, TopicChange};
use runnel_sim::{Crowd, Setup, Subject, World};

use crate::cast::*;

pub const DISK: u64 = Setup::SMALL_DISK_BYTES;
/// What a disk that another program has filled is left with: the node's reserve.
pub const RESERVE: u64 = 256 << 10;

pub fn play_crowded(
    (nodes, shards): (u32, u32),
    adjust: fn(Setup) -> Setup,
    script: impl Fn(&mut World, &mut Crowd),
) {
    for seed in 0..3 {
        println!("seed {seed}");
        let mut world = World::ready(adjust(Setup { shards, ..Setup::small_disks(nodes, seed) }));
        let mut crowd = Crowd::new(&mut world);
        script(&mut world, &mut crowd);
        world.node_ids().into_iter().for_each(|node| world.resize_disk(node, u64::MAX));
        world.finish(&crowd.subjects());
    }
}

fn refusals(crowd: &Crowd) -> u64 {
    crowd.watch.refusals().iter().sum()
}

/// Restarts a node that has missed entries which no other node's log reaches any longer, so that it needs transfers.
pub fn leave_behind(world: &mut World, crowd: &mut Crowd, node: NodeId) {
    world.kill(node);
    crowd.watch.run_for(world, seconds(30));
    world.node_ids().into_iter().for_each(|node| world.kill(node));
    world.node_ids().into_iter().for_each(|node| world.start(node));
}

fn give_up_on_nodes_soon(world: &mut World) {
    let client = world.add_client();
    assert_eq!(world.ask(client, Operation::SetHealAfter(seconds(5))), Ok(()));
}

#[test]
fn two_replicas_with_room_go_on_without_a_full_one_which_catches_up_from_the_log_later() {
    for full in [A, C] {
        play_crowded(
            (3, 3),
            |it| it,
            |world, crowd| {
                crowd.send(world, DISK / 4);
                world.leave_free(full, RESERVE);
                crowd.watch.run_for(world, seconds(3));
                let before = refusals(crowd);
                crowd.send(world, DISK / 4);
                assert!(world.used_bytes(B) > DISK / 2);
                crowd.watch.run_for(world, seconds(20));
                assert_eq!(refusals(crowd), before);
                for shard in (1..=3).map(ShardId) {
                    assert!(world.replica(full, shard).unwrap().lacks_room, "shard {shard} does not wait");
                }
                // The control group lacks no entry, so it pauses only while reclaiming has not lifted the disk above its reserve.
                world.run_until("all four replicas wait for room", seconds(1), |world| {
                    if world.free_bytes(full) > RESERVE {
                        world.leave_free(full, RESERVE);
                    }
                    world.counter(full, "replicas_without_room") == 4
                });

                world.resize_disk(full, DISK);
                crowd.assert_all_catch_up(world);
                assert!(
                    world.counter(full, "transfers") <= 1,
                    "only the control group is smaller than its log"
                );
            },
        );
    }
}

#[test]
fn a_log_of_garbage_does_not_fill_a_short_disk_between_two_checkpoints() {
    let seldom = |mut setup: Setup| {
        setup.config.checkpoint_age = seconds(600);
        setup
    };
    play_crowded((3, 3), seldom, |world, crowd| {
        crowd.watch.run_for(world, seconds(2));
        world.kill(B);
        // The threshold is twice the reserve, and the index.
        world.leave_free(C, 3 * RESERVE);
        crowd.watch.run_for(world, seconds(90));
        assert_eq!(refusals(crowd), 0);
        world.start(B);
    });
}

#[test]
fn a_full_follower_takes_deletes_when_its_shard_cannot_do_without_it() {
    play_crowded(
        (3, 3),
        |it| it,
        |world, crowd| {
            crowd.send(world, DISK / 2);
            world.kill(B);
            world.leave_free(C, RESERVE);
            // C may reclaim so much that it is no longer nearly full, so the other program takes that room too.
            crowd.watch.run_for(world, seconds(2));
            world.leave_free(C, world.free_bytes(C).min(RESERVE));
            let before = refusals(crowd);
            crowd.watch.run_for(world, seconds(20));
            assert!(!world.has_room(C));
            assert!(refusals(crowd) > before);
            // The deletes must need the reserve, so nothing that C has reclaimed since is left to it.
            world.leave_free(C, world.free_bytes(C).min(RESERVE));
            crowd.delete(world, 100);
            crowd.assert_all_serve(world);
        },
    );
}

#[test]
fn a_full_follower_that_is_far_behind_does_not_fill_its_disk_when_it_is_needed() {
    play_crowded(
        (3, 3),
        |it| it,
        |world, crowd| {
            world.leave_free(C, RESERVE);
            crowd.send(world, DISK / 2);
            world.kill(B);
            crowd.watch.run_for(world, seconds(20));
            assert!(world.free_bytes(C) > 0);
            world.resize_disk(C, DISK);
            crowd.assert_all_serve(world);
        },
    );
}

#[test]
fn healing_starts_only_the_moves_that_fit_and_goes_on_when_a_node_joins() {
    play_crowded(
        (5, 10),
        |it| it,
        |world, crowd| {
            let dead = NodeId(5);
            give_up_on_nodes_soon(world);
            while world.node_ids().into_iter().all(|node| world.used_bytes(node) < DISK * 7 / 10) {
                crowd.send(world, 1);
            }
            world.take_away(dead);
            crowd.watch.run_for(world, seconds(60));
            assert_eq!(refusals(crowd), 0);
            assert!(!world.cluster().is_emptied(dead));
            let is_moving = |shard| world.cluster().shard(ShardId(shard)).unwrap().is_moving();
            assert!(!(1..=10).any(is_moving), "a move has begun that does not fit");

            (0..2).for_each(|_| _ = world.joined(""));
            crowd.watch.run_until(world, ("the node is emptied", seconds(60)), |it, _| {
                it.cluster().is_emptied(dead)
            });
            assert_eq!(refusals(crowd), 0);
        },
    );
}

#[test]
fn a_move_that_stops_fitting_is_paused_and_then_goes_to_another_node() {
    let slow = |mut setup: Setup| {
        setup.config.move_bytes_per_second = 128 << 10;
        setup
    };
    play_crowded((3, 1), slow, |world, crowd| {
        let client = world.add_client();
        crowd.send(world, DISK / 2);
        assert_eq!(world.joined(""), D);
        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        crowd
            .watch
            .run_until(world, ("the move has begun", seconds(30)), |it, _| it.used_bytes(D) > DISK / 16);
        world.leave_free(D, DISK / 4);
        for _ in 0..160 {
            crowd.watch.run_for(world, seconds(1) / 4);
            assert!(world.has_room(D), "the move has filled the disk");
        }
        assert!(!world.cluster().is_emptied(C));
        assert_eq!(world.counter(D, "replicas_without_room"), 1);

        world.joined("");
        crowd
            .watch
            .run_until(world, ("the node is emptied", seconds(60)), |it, _| it.cluster().is_emptied(C));
        assert_eq!(refusals(crowd), 0);
    });
}

#[test]
fn a_full_cluster_accepts_sends_again_after_one_node_has_joined() {
    play_crowded(
        (3, 12),
        |it| it,
        |world, crowd| {
            crowd.send(world, 2 * DISK);
            assert!(refusals(crowd) > 0 || !world.has_room(A));
            world.joined("");
            crowd.watch.run_until(world, ("every node has room", seconds(60)), |world, _| {
                world.node_ids().into_iter().all(|node| world.has_room(node))
            });
            crowd.assert_all_serve(world);
        },
    );
}

#[test]
fn a_node_that_returns_replaces_its_copies_in_the_room_that_it_has() {
    play_crowded(
        (3, 12),
        |it| it,
        |world, crowd| {
            crowd.send(world, DISK * 6 / 10);
            leave_behind(world, crowd, C);
            crowd.watch.run_until(world, ("it has every shard", seconds(60)), |world, _| {
                assert!(world.free_bytes(C) > 2 * RESERVE, "the transfers have filled the disk");
                world.counter(C, "transfers") >= 12
            });
            assert_eq!((refusals(crowd), world.counter(C, "copies_discarded")), (0, 0));
        },
    );
}

/// Has C miss some entries of the one shard, whose copy takes more than half of its disk, and then discard that copy.
fn until_discarded(world: &mut World, crowd: &mut Crowd) {
    crowd.send(world, DISK * 6 / 10);
    leave_behind(world, crowd, C);
    crowd.watch.run_for(world, seconds(5));
    world.run_until("C discards its copy", seconds(20), |world| world.counter(C, "copies_discarded") == 1);
}

#[test]
fn a_copy_that_leaves_no_room_for_its_successor_is_discarded_first() {
    for restarts in [false, true] {
        play_crowded(
            (3, 1),
            |it| it,
            |world, crowd| {
                until_discarded(world, crowd);
                if restarts {
                    world.run_for(seconds(1) / 10);
                    world.cut_power(C);
                    world.start(C);
                }
                crowd.assert_all_catch_up(world);
                assert_eq!(refusals(crowd), 0);
            },
        );
    }
}

#[test]
fn a_shard_outlives_a_lost_disk_while_another_replica_has_discarded_its_copy() {
    for lost in [A, B] {
        play_crowded(
            (3, 1),
            |it| it,
            |world, crowd| {
                until_discarded(world, crowd);
                assert!(world.wipe(lost));
                world.start(lost);
                crowd.assert_all_serve(world);
            },
        );
    }
}

#[test]
fn a_node_that_returns_with_little_room_does_not_take_a_backlog_that_would_fill_its_disk() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            world.kill(C);
            crowd.send(world, DISK / 2);
            world.leave_free(C, DISK * 3 / 10);
            world.start(C);
            crowd.watch.run_for(world, seconds(20));
            assert!(world.has_room(C) && world.counter(C, "replicas_without_room") > 0);
        },
    );
}

#[test]
fn a_node_that_returns_with_little_room_does_not_fill_its_disk_with_the_backlogs_of_several_shards() {
    play_crowded(
        (3, 3),
        |it| it,
        |world, crowd| {
            world.kill(C);
            crowd.send(world, DISK / 2);
            world.leave_free(C, 3 * RESERVE);
            world.start(C);
            crowd.watch.run_for(world, seconds(20));
            assert!(world.free_bytes(C) > RESERVE / 2 && world.counter(C, "replicas_without_room") > 0);
        },
    );
}

/// A leader keeps the data of its last 2 MiB of entries in memory, and here the places of only 64 entries.
#[test]
fn a_node_that_was_long_away_catches_up_from_the_log_that_is_still_on_disk() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        (setup.config.retained_entries, setup.config.checkpoint_bytes) = (128, 256 << 10);
        setup
    };
    for changes_leader in [false, true] {
        play_so_often(3, setup, |world, client| {
            world.kill(C);
            for _ in 0..600 {
                let send = world.send(client, &chat(), 8 << 10);
                world.outcome(send).unwrap();
            }
            if changes_leader {
                world.pause(A);
                world.start(C);
                world.run_for(seconds(3));
                world.unpause(A);
            }
            world.start(C);
            world.run_until("C has caught up", seconds(30), |world| world.used_bytes(C) > 600 * (8 << 10));
            assert_eq!(world.counter(C, "transfers"), 0);
            assert!(world.counter(A, "archive_blocks_read") + world.counter(B, "archive_blocks_read") > 0);
        });
    }
}

#[test]
fn a_node_that_starts_on_a_full_disk_takes_no_entries_before_it_knows_how_many_it_lacks() {
    play_crowded(
        (3, 3),
        |it| it,
        |world, crowd| {
            world.kill(C);
            crowd.send(world, DISK / 2);
            world.leave_free(C, RESERVE / 2);
            world.start(C);
            crowd.watch.run_for(world, seconds(5));
            assert!(world.counter(C, "replicas_without_room") > 0);
        },
    );
}

/// Sends a message and attaches to a new name in every shard, every 10 ms for `span`, and requires that all succeed.
fn assert_no_call_is_refused(world: &mut World, span: Duration) {
    let (client, end) = (world.add_client(), world.now() + span);
    let (subjects, mut calls) = (world.one_in_each_shard("steady"), Vec::new());
    while world.now() < end {
        calls.extend(subjects.iter().map(|subject| world.send(client, subject, 10)));
        let unborn = Subject::new("default", &format!("unborn-{}", calls.len()));
        calls.push(world.attach(client, &unborn, GROUP).0);
        world.run_for(seconds(1) / 100);
    }
    for call in calls {
        world.outcome(call).expect("a majority has room");
    }
}

#[test]
fn a_leader_whose_disk_fills_at_once_refuses_no_call_while_it_hands_over() {
    for seed in 0..5 {
        let mut world = World::ready(Setup { shards: 3, ..Setup::small_disks(3, seed) });
        // The second disk fills just after its node has been handed shards, so it must pass those on too.
        for full in [A, B] {
            world.leave_free(full, RESERVE / 2);
            assert_no_call_is_refused(&mut world, seconds(1) / 2);
            world.resize_disk(full, DISK);
            world.run_for(seconds(1) / 4);
        }
    }
}

#[test]
fn a_follower_whose_disk_is_slow_still_stands_in_for_a_full_one() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            world.leave_free(C, RESERVE);
            world.slow_disk(B, Some(seconds(1)));
            crowd.watch.run_for(world, seconds(30));
            assert_eq!(refusals(crowd), 0);
            world.slow_disk(B, None);
        },
    );
}

#[test]
fn a_follower_takes_no_backlog_that_only_a_new_leader_still_has() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            world.leave_free(C, RESERVE);
            crowd.send(world, DISK / 2);
            // After a restart, A's log begins at its last checkpoint.
            world.kill(A);
            world.run_for(seconds(1));
            world.start(A);
            world.run_until("A leads again", seconds(30), |world| world.leader(SHARD) == Some(A));
            world.leave_free(C, 3 * RESERVE);
            world.run_for(seconds(2));
            world.kill(A);
            world.run_for(seconds(2));
            assert!(world.free_bytes(C) > 2 * RESERVE);
        },
    );
}

#[test]
fn a_follower_catches_up_although_entries_that_were_read_back_for_it_are_lost() {
    play_so_often(
        3,
        |seed| Setup::plain(3, seed),
        |world, client| {
            world.kill(C);
            for _ in 0..400 {
                let send = world.send(client, &chat(), 32 << 10);
                world.outcome(send).unwrap();
            }
            world.start(C);
            world.run_until("C is catching up", seconds(10), |world| world.counter(C, "entries") > 50);
            // The cut is too short for either node to take the other for gone.
            world.cut(A, C);
            world.run_for(seconds(1) / 20);
            world.mend(A, C);
            world.run_until("C has caught up", seconds(10), |world| world.counter(C, "entries") >= 400);
        },
    );
}

#[test]
fn a_shard_that_cannot_catch_up_keeps_no_room_from_one_that_relies_on_the_same_node() {
    for spare in [RESERVE * 3 / 4, RESERVE] {
        play_crowded(
            (3, 2),
            |it| it,
            |world, crowd| {
                let (client, large) = (world.add_client(), world.one_in_each_shard("large").remove(0));
                world.kill(C);
                for _ in 0..64 {
                    let send = world.send(client, &large, 24 << 10);
                    world.outcome(send).unwrap();
                }
                // C's disk could just hold the first shard, but not beside its reserve.
                world.leave_free(C, 64 * (24 << 10) + spare);
                leave_behind(world, crowd, C);
                crowd.watch.run_for(world, seconds(10));
                world.kill(B);
                crowd.watch.run_for(world, seconds(20));
            },
        );
    }
}

#[test]
fn a_follower_that_lacks_one_entry_when_all_nodes_restart_on_full_disks_needs_no_transfer() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            let client = world.add_client();
            let send = world.send(client, &chat(), 10);
            world.outcome(send).unwrap();
            crowd.send(world, DISK / 2);
            // Another program also takes the room that the nodes reclaim.
            for _ in 0..5 {
                for node in world.node_ids() {
                    world.leave_free(node, world.free_bytes(node).min(RESERVE));
                }
                world.run_for(seconds(2));
            }
            let leader = world.leader(SHARD).unwrap();
            let others: Vec<_> = world.node_ids().into_iter().filter(|&node| node != leader).collect();
            let (ahead, behind) = (others[0], others[1]);

            // The other two save a checkpoint with an entry that has not reached the third.
            let checkpoints = |world: &World| [leader, ahead].map(|node| world.counter(node, "checkpoints"));
            let before = checkpoints(world);
            world.kill(behind);
            let delete =
                world.call(client, &chat(), None, |channel| Operation::Delete { channel, force: true });
            assert!(world.outcome(delete).is_ok());
            world.run_until("both have saved a checkpoint", seconds(2), |world| {
                checkpoints(world).iter().zip(before).all(|(&now, before)| now > before)
            });
            [leader, ahead].into_iter().for_each(|node| world.kill(node));
            world.node_ids().into_iter().for_each(|node| world.start(node));
            world.run_for(seconds(8));
            assert!(!world.replica(behind, SHARD).unwrap().lacks_room);
            assert_eq!(world.counter(behind, "transfers"), 0);
        },
    );
}

#[test]
fn a_replica_that_needs_a_transfer_catches_up_although_all_disks_are_full() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            crowd.send(world, DISK);
            let client = world.add_client();
            world.kill(C);
            for _ in 0..30 {
                _ = world.inspect(client, &chat());
                world.run_for(seconds(1));
            }
            let missed = world.replica(A, SHARD).unwrap().applied_index;
            leave_behind(world, crowd, C);
            // The count of transfers includes the control group's.
            world.run_until("C has a new copy", seconds(60), |world| {
                world.counter(C, "transfers") > 0 && world.replica(C, SHARD).unwrap().applied_index >= missed
            });
            world.run_for(seconds(5));
            assert!(!world.replica(C, SHARD).unwrap().lacks_room);
        },
    );
}

#[test]
fn a_slow_move_ends_although_its_sender_has_no_room_to_keep_the_log() {
    let mut setup = Setup { shards: 1, ..Setup::small_disks(3, 0) };
    setup.config.move_bytes_per_second = 32 << 10;
    let mut world = World::ready(setup);
    let (mut crowd, client) = (Crowd::new(&mut world), world.add_client());
    crowd.send(&mut world, DISK / 5);
    let topic = TopicChange { name: "brief".into(), history: Some(1), ..Default::default() };
    assert_eq!(world.ask(client, Operation::CreateTopic(topic.clone())), Ok(()));
    let no_groups = TopicChange { remove_groups: vec![GROUP.into()], ..topic };
    assert_eq!(world.ask(client, Operation::SetTopic(no_groups)), Ok(()));
    world.node_ids().into_iter().for_each(|node| world.leave_free(node, 7 * RESERVE / 2));
    world.joined("");
    assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
    let end = world.now() + seconds(200);
    while !world.cluster().is_emptied(C) {
        assert!(world.now() < end, "the move has not ended after {} copies", world.counter(D, "transfers"));
        let send = world.send(client, &Subject::new("brief", "feed"), 8 << 10);
        _ = world.outcome(send);
        world.run_for(seconds(1) / 10);
    }
}

#[test]
fn slow_nodes_with_room_hand_no_shard_to_a_full_one() {
    let mut world = World::ready(Setup::small_disks(3, 0));
    let client = world.add_client();
    world.sent(client);
    world.leave_free(C, 2 * RESERVE);
    world.run_for(seconds(2));
    [A, B].into_iter().for_each(|node| world.slow_syncs(node, Duration::from_millis(150)));
    for _ in 0..200 {
        world.send(client, &chat(), 10);
        world.run_for(Duration::from_millis(50));
        assert_ne!(world.leader(SHARD), Some(C), "the full node leads");
    }
}

#[test]
fn a_full_leader_hands_over_to_slow_nodes_with_room() {
    let mut world = World::ready(Setup::small_disks(3, 0));
    let client = world.add_client();
    world.sent(client);
    [B, C].into_iter().for_each(|node| world.slow_syncs(node, Duration::from_millis(150)));
    for _ in 0..100 {
        world.send(client, &chat(), 10);
        world.run_for(Duration::from_millis(50));
    }
    assert_eq!(world.leader(SHARD), Some(A));
    world.leave_free(A, RESERVE);
    // B and C still count as slow at the end of this.
    world.run_for(seconds(3));
    assert!(matches!(world.leader(SHARD), Some(B | C)), "the full node leads");
}
