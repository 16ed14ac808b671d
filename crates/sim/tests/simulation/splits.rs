//! The stories of shards that split by themselves. The seeds that split have the faults.

use runnel_client::diagnosis::Cause;
use runnel_client::protocol::Operation;
use runnel_client::{NodeId, ShardId};
use runnel_model::config::Config;
use runnel_sim::{ClientId, Damage, Setup, Subject, World};

use crate::cast::*;

fn with(change: impl Fn(&mut Config)) -> impl Fn(u64) -> Setup {
    move |seed| {
        let mut setup = Setup { has_balancer: true, ..Setup::plain(3, seed) };
        setup.config.split_after = seconds(5);
        change(&mut setup.config);
        setup
    }
}

fn shards(world: &World) -> usize {
    world.cluster().owners().count()
}

/// Sends to each of 64 channels once a second.
fn talk(world: &mut World, client: ClientId, rounds: usize, bytes: usize) {
    for _ in 0..rounds {
        let send = |number| world.send(client, &Subject::new("default", &format!("talk-{number}")), bytes);
        let sends = Vec::from_iter((0..64).map(send));
        world.run_for(seconds(1));
        sends.into_iter().for_each(|send| _ = world.outcome(send).unwrap());
    }
}

#[test]
fn a_busy_shard_splits_until_its_parts_are_not_and_a_burst_splits_nothing() {
    play_so_often(3, with(|config| config.split_rate = 55), |world, client| {
        talk(world, client, 1, 100);
        world.run_for(seconds(12));
        assert_eq!(shards(world), 1);
        talk(world, client, 25, 100);
        assert_eq!(shards(world), 2);
    });
}

#[test]
fn a_large_shard_splits_until_its_parts_are_not() {
    play_so_often(3, with(|config| config.split_bytes = 1 << 20), |world, client| {
        talk(world, client, 3, 16 << 10);
        world.run_for(seconds(60));
        assert_eq!(shards(world), 4);
    });
}

#[test]
fn a_cluster_that_outgrows_its_one_shard_ends_with_every_node_leading() {
    play_so_often(3, with(|config| config.shards_per_node = 2), |world, client| {
        let hold = world.attached(client);
        for _ in 0..5 {
            world.joined("");
        }
        for _ in 0..100 {
            let sent = world.sent(client);
            world.committed(hold, sent);
            world.run_for(seconds(1) / 10);
        }
        world.await_rest();
        assert_eq!(shards(world), 16);
        for node in world.node_ids() {
            assert_eq!(
                world.cluster().owners().filter(|&shard| world.leader(shard) == Some(node)).count(),
                2
            );
        }
    });
}

#[test]
fn a_leader_that_is_elected_while_a_split_is_due_catches_its_follower_up() {
    play_so_often(3, with(|_| ()), |world, client| {
        talk(world, client, 6, 16 << 10);
        world.isolate(B);
        talk(world, client, 2, 16 << 10);
        world.hang_reads(A);
        world.kill(C);
        world.rejoin(B);
        world.run_for(seconds(2));
        world.ask(client, Operation::SplitShard(SHARD)).unwrap();
        // The leader's read of the entries that B lacks ends only after it has stepped down.
        world.isolate(B);
        world.run_for(seconds(3));
        world.release_reads(A);
        world.run_for(seconds(1));
        world.rejoin(B);
        world.run_until("the shard is split", seconds(10), |world| shards(world) == 2);
        world.sent(client);
    });
}

/// Leaves C down, with the only intact copy of a message whose shard has been split off since.
fn split_without_the_last_copy(world: &mut World, client: ClientId) -> Subject {
    split_after_losing_the_last_copy(world, client, false)
}

fn split_after_losing_the_last_copy(world: &mut World, client: ClientId, is_only_cut_off: bool) -> Subject {
    let mut names = (0..).map(|number| format!("upper-{number}"));
    let name = names.find(|name| runnel_proto::name::hash(b"", name.as_bytes()) > 1 << 31).unwrap();
    let subject = Subject::new("default", &name);
    world.isolate(B);
    let body = world.stored_body(client, &subject);
    talk(world, client, 3, 16 << 10);
    if !is_only_cut_off {
        world.kill(C);
    }
    assert!(world.damage_body(A, &body, Damage::Flip));
    world.rejoin(B);
    if is_only_cut_off {
        world.isolate(C);
    }
    world.run_until("B has a tombstone", seconds(30), |world| world.counter(B, "missing_messages") == 1);
    world.ask(client, Operation::SplitShard(SHARD)).unwrap();
    talk(world, client, 25, 100);
    subject
}

fn await_lower_half_leaving_c(world: &mut World) {
    let has_left = |world: &mut World| {
        world.cluster().shard(SHARD).is_some_and(|it| !it.nodes.contains(&C.0) && it.joining.is_empty())
    };
    world.run_until("the lower half has left C", seconds(60), has_left);
}

fn assert_repaired_from_c(world: &mut World) {
    world.start(C);
    // Searches for missing messages are up to 30 s apart.
    world.run_until("no message is missing", seconds(40), |world| {
        world.node_ids().into_iter().all(|node| world.counter(node, "missing_messages") == 0)
    });
    world.await_whole();
    assert_eq!(world.counter(C, "splits"), 0, "it has missed the split");
}

#[test]
fn a_replica_that_has_missed_a_split_gives_up_no_last_copy_of_the_upper_half() {
    play_so_often(6, with(|_| ()), |world, client| {
        split_without_the_last_copy(world, client);
        // After a restart, a log begins at its checkpoint.
        for node in [A, B] {
            world.kill(node);
            world.start(node);
            world.run_for(seconds(3));
        }
        world.start(C);
        world.run_for(seconds(10));
        assert_eq!(world.counter(C, "splits"), 0, "it has missed the split");
        assert_eq!([A, B, C].map(|node| world.counter(node, "missing_messages")), [0; 3]);
        assert!(world.is_whole());
    });
}

#[test]
fn a_replica_that_has_missed_a_split_keeps_a_last_copy_although_both_halves_have_moved_away() {
    play_so_often(
        6,
        |seed| Setup::plain(5, seed),
        |world, client| {
            split_without_the_last_copy(world, client);
            world.set_least_heal_after();
            await_lower_half_leaving_c(world);
            world.run_for(seconds(5));
            assert_repaired_from_c(world);
        },
    );
}

#[test]
fn a_replica_that_has_missed_a_split_keeps_a_last_copy_while_only_the_upper_half_is_still_moving() {
    play_so_often(
        6,
        |seed| Setup::plain(5, seed),
        |world, client| {
            let subject = split_without_the_last_copy(world, client);
            for _ in 0..60 {
                world.send(client, &subject, 512 << 10);
                world.run_for(seconds(1) / 10);
            }
            world.set_least_heal_after();
            await_lower_half_leaving_c(world);
            assert_repaired_from_c(world);
        },
    );
}

#[test]
fn a_replica_that_has_missed_a_split_keeps_a_last_copy_although_its_sender_lacks_the_upper_half() {
    play_so_often(
        6,
        |seed| Setup::plain(5, seed),
        |world, client| {
            split_without_the_last_copy(world, client);
            world.ask(client, Operation::DrainNode(A)).unwrap();
            world.run_for(seconds(30));
            assert_repaired_from_c(world);
        },
    );
}

#[test]
fn a_replica_that_has_missed_a_split_keeps_the_upper_half_while_an_absent_one_may_lack_messages() {
    play_so_often(
        6,
        |seed| Setup::plain(5, seed),
        |world, client| {
            let subject = split_without_the_last_copy(world, client);
            for _ in 0..8 {
                let send = world.send(client, &subject, 512 << 10);
                world.outcome(send).unwrap();
            }
            talk(world, client, 12, 100);
            let applied = |world: &World, node| {
                let replicas = world.status(node).unwrap_or_default().replicas;
                replicas.iter().find(|it| it.shard == SHARD.0).map_or(0, |it| it.applied_index)
            };
            let after_split = applied(world, A);
            talk(world, client, 12, 100);
            // A restart leaves A without its log, and without any memory of what B lacks.
            world.kill(B);
            world.kill(A);
            world.start(A);
            world.slow_link(A, C, seconds(1) / 10);
            world.start(C);
            world.run_until("C has the lower half", seconds(60), |world| applied(world, C) >= after_split);
            assert_eq!(world.counter(C, "splits"), 0, "it has missed the split");
            world.kill(A);
            assert!(world.wipe(A));
            world.start(A);
            world.start(B);
            world.await_whole();
            world.read_all(client, &subject);
        },
    );
}

#[test]
fn a_node_that_returns_is_ready_only_once_it_has_caught_up_and_a_split_makes_no_other_unready() {
    for splits in [false, true] {
        play_so_often(3, with(|_| ()), |world, client| {
            let is_ready = |world: &World, node| world.status(node).is_some_and(|it| it.is_ready);
            let applied = |world: &World, node| {
                Vec::from_iter(world.status(node).unwrap().replicas.iter().map(|it| it.applied_index))
            };
            world.kill(C);
            talk(world, client, 3, 16 << 10);
            if splits {
                world.administer(client, Operation::SplitShard(SHARD));
                world.run_until("the upper half has a leader", seconds(10), |world| {
                    assert!(is_ready(world, A) && is_ready(world, B));
                    world.leader(runnel_client::ShardId(2)).is_some()
                });
            }
            talk(world, client, 3, 100);
            let missed = applied(world, A);
            world.slow_links(Some(C), seconds(1) / 20);
            world.start(C);
            world.run_until("C is ready", seconds(30), |world| is_ready(world, C));
            let got = applied(world, C);
            let has_all =
                got.len() == missed.len() && got.iter().zip(&missed).all(|(got, missed)| got >= missed);
            assert!(has_all, "C is ready at {got:?} of {missed:?}");
        });
    }
}

#[test]
fn a_split_lifts_no_limit_of_a_topic() {
    split_among_limited_topics(false);
}

#[test]
fn a_split_lifts_no_limit_although_all_topics_are_in_use() {
    split_among_limited_topics(true);
}

fn split_among_limited_topics(are_all_in_use: bool) {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    let takes = |world: &mut World, topic: u32, name: u32| {
        let send = world.send(client, &Subject::new(&format!("tenant-{topic}"), &name.to_string()), 100);
        world.outcome(send).is_ok()
    };
    for topic in 0..300 {
        let name = format!("tenant-{topic}");
        let change = runnel_client::TopicChange { name, max_channels: Some(100), ..Default::default() };
        world.ask(client, Operation::CreateTopic(change)).unwrap();
        assert!(takes(&mut world, topic, 0));
    }
    let (full, nearly_full) = (299, 298);
    assert!((1..100).all(|name| takes(&mut world, full, name)));
    assert!((1..99).all(|name| takes(&mut world, nearly_full, name)));
    world.run_for(seconds(3));
    world.ask(client, Operation::SplitShard(SHARD)).unwrap();
    if are_all_in_use {
        world.run_for(seconds(1) / 2);
        for (topic, name) in (0..nearly_full).flat_map(|topic| (0..4).map(move |name| (topic, name))) {
            world.send(client, &Subject::new(&format!("tenant-{topic}"), &name.to_string()), 100);
        }
    }
    let mut taken = 0;
    for name in 100..200 {
        assert!(!takes(&mut world, full, name));
        taken += u32::from(takes(&mut world, nearly_full, name));
        world.run_for(seconds(1) / 10);
    }
    assert!(taken <= 21, "{taken} channels are more than two seconds' traffic");
}

#[test]
fn a_full_topic_that_is_emptied_after_a_split_does_not_wait_for_the_recounts_of_idle_ones() {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    let takes = |world: &mut World, topic: &str, name| {
        let send = world.send(client, &Subject::new(topic, name), 100);
        world.outcome(send).is_ok()
    };
    for (name, most) in (0..600).map(|number| (format!("idle-{number}"), 9)).chain([("full".into(), 1)]) {
        let change =
            runnel_client::TopicChange { name: name.clone(), max_channels: Some(most), ..Default::default() };
        world.ask(client, Operation::CreateTopic(change)).unwrap();
        assert!(takes(&mut world, &name, "first"));
    }
    world.run_for(seconds(3));
    world.ask(client, Operation::SplitShard(SHARD)).unwrap();
    let delete = |channel| Operation::Delete { channel, force: true };
    let delete = world.call(client, &Subject::new("full", "first"), None, delete);
    world.outcome(delete).unwrap();
    world.run_for(seconds(5));
    assert!(takes(&mut world, "full", "second"));
}

#[test]
fn a_leader_whose_disk_hangs_while_a_split_is_due_hands_over() {
    play_so_often(
        4,
        |seed| Setup { shards: 3, ..Setup::plain(3, seed) },
        |world, client| {
            talk(world, client, 1, 100);
            // A leads the control group.
            let shard = world.cluster().owners().find(|&shard| world.leader(shard) == Some(B)).unwrap();
            world.hang_disk(B);
            // The leader cannot look new names up, so it applies nothing more.
            for number in 0..32 {
                world.send(client, &Subject::new("default", &format!("new-{number}")), 100);
            }
            world.run_for(seconds(1) / 10);
            let (operator, began) = (world.add_client(), world.now());
            world.ask(operator, Operation::SplitShard(shard)).unwrap();
            talk(world, operator, 1, 100);
            assert!(world.now() < began + seconds(10));
        },
    );
}

/// The leader serves both halves while it waits for the slow disks, and each fault may come during that wait or after it.
#[test]
fn a_split_on_slow_disks_loses_nothing_whenever_a_fault_comes() {
    let faults: [fn(&mut World); 4] = [
        |world| world.kill(A),
        |world| world.cut_power(B),
        |world| world.isolate(A),
        |world| world.hang_disk(C),
    ];
    for (fault, steps) in faults.into_iter().flat_map(|fault| (1..30).step_by(3).map(move |it| (fault, it))) {
        let setup = |_| {
            let mut setup = with(|config| config.checkpoint_age = seconds(1))(steps);
            setup.options = runnel_store::Options::default();
            setup
        };
        play_so_often(1, setup, |world, client| {
            let load_for = |world: &mut World, steps: u64| {
                for step in 0..steps {
                    world.send(client, &Subject::new("default", &format!("load-{}", step % 8)), 100);
                    world.run_for(seconds(1) / 5);
                }
            };
            [A, B, C].into_iter().for_each(|node| world.slow_syncs(node, seconds(2) / 5));
            load_for(world, 25);
            world.ask(client, Operation::SplitShard(SHARD)).unwrap();
            load_for(world, steps);
            fault(world);
            load_for(world, 100);
            assert_eq!(shards(world), 2);
            talk(world, client, 1, 100);
        });
    }
}

/// A known issue. C's old copy may be the last of some message of the upper half, and the lower half would replace it.
#[test]
#[should_panic(expected = "the lower half does not serve")]
fn a_node_that_has_missed_a_split_helps_the_lower_half_while_the_upper_is_out_of_reach() {
    let mut world = World::ready(Setup::plain(7, 0));
    let client = world.add_client();
    let mut names = (0..).map(|number| format!("lower-{number}"));
    let name = names.find(|name| runnel_proto::name::hash(b"", name.as_bytes()) < 1 << 31).unwrap();
    world.isolate(C);
    world.ask(client, Operation::SplitShard(SHARD)).unwrap();
    talk(&mut world, client, 25, 100);
    // Only the lower half gets its new replica.
    [A, B].into_iter().for_each(|node| world.cut(node, NodeId(5)));
    world.ask(client, Operation::DrainNode(A)).unwrap();
    talk(&mut world, client, 30, 100);
    let [lower, upper] = [1, 2].map(|place| world.cluster().shards[place].clone());
    let newcomer =
        lower.all_node_ids().find(|&node| !upper.is_on(node)).expect("the halves have moved apart");
    assert!(lower.is_on(C) && upper.is_on(C), "{lower:?} {upper:?}");
    let voters = world.replica(newcomer, SHARD).unwrap().voters;
    assert!(voters.len() == 3 && voters.contains(&newcomer.0) && voters.contains(&C.0), "{voters:?}");

    [A, B].into_iter().for_each(|node| world.kill(node));
    world.rejoin(C);
    world.run_for(seconds(15));
    for node in [C, newcomer] {
        assert!(!world.status(node).unwrap().lacks_witnesses());
    }
    let send = world.send(client, &Subject::new("default", &name), 100);
    let outcome = world.outcome(send);
    if outcome.is_err() {
        assert_status_explains(&world, SHARD, &[(Cause::CatchingUp, C), (Cause::Down, A), (Cause::Down, B)]);
    }
    outcome.expect("the lower half does not serve");
}

/// Why C waits in that test: it can't tell those faults from these.
#[test]
fn a_replica_that_has_missed_a_split_keeps_a_last_copy_while_the_upper_half_is_out_of_reach() {
    let mut world = World::ready(Setup::plain(7, 0));
    let client = world.add_client();
    let subject = split_after_losing_the_last_copy(&mut world, client, true);
    [A, B].into_iter().for_each(|node| world.cut(node, NodeId(5)));
    world.ask(client, Operation::DrainNode(A)).unwrap();
    talk(&mut world, client, 30, 100);
    let voters = world.replica(NodeId(4), SHARD).unwrap().voters;
    assert!(voters.contains(&4) && voters.contains(&C.0), "{voters:?}");

    [A, B].into_iter().for_each(|node| world.kill(node));
    world.rejoin(C);
    world.run_for(seconds(15));
    for node in [A, B] {
        world.mend(node, NodeId(5));
        world.start(node);
    }
    world.run_for(seconds(40));
    assert_eq!([B, C].map(|node| world.counter(node, "missing_messages")), [0; 2], "the last copy has gone");
    world.read_all(client, &subject);
}

/// This seed no longer meets the bug of journal 3011, which is still among the known issues.
#[test]
fn a_node_that_has_missed_splits_keeps_its_replica_until_all_voters_know_of_the_move() {
    runnel_sim::simulate(2_000_003_620_022);
}

#[test]
fn a_founder_that_has_never_served_helps_its_shards_after_another_is_lost() {
    runnel_sim::simulate(6_000_003_620_040);
}

/// The story of that seed. B has two witnesses, so it cannot begin without D, and the second shard has only A.
#[test]
fn a_waiting_founder_that_misses_a_split_keeps_its_other_votes_through_a_restart() {
    for seed in 0..5 {
        let mut world = World::new(Setup { zones: 2, shards: 2, ..Setup::plain(4, seed) });
        let (client, other) = (world.add_client(), ShardId(2));
        assert!(world.destroy(D));
        world.joined("zone-1");
        world.ask(client, Operation::SplitShard(SHARD)).unwrap();
        world.ask(client, Operation::SetHealAfter(seconds(5))).unwrap();
        world.run_until("B has passed on its vote, and lost the shard", seconds(60), |world| {
            world.replica(B, SHARD).is_none()
        });
        world.run_for(seconds(1));
        assert!(world.is_waiting(B) && world.leader(other).is_none());

        world.kill(B);
        world.start(B);
        world.run_for(seconds(15));
        assert!(world.replica(B, other).is_some(), "the founder has lost its vote");
        let status = world.status(B).unwrap();
        assert!(world.is_waiting(B) && status.detail.contains("node vouch"), "{status:?}");
        world.vouch(B);
        world.run_until("the shard has a leader", seconds(10), |world| world.leader(other).is_some());
        world.finish(&[chat()]);
    }
}
