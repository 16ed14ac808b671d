//! One replica's index is damaged while another is down. It is repaired from the third if that is safe, and otherwise waits.

use std::time::Duration;

use runnel_client::{NodeId, NodeState};
use runnel_proto::wire::replica_status::Repair;
use runnel_sim::{ClientId, Damage, Setup, World};

use crate::cast::*;
use crate::disk_space::{DISK, leave_behind, play_crowded};

#[derive(Clone, Copy)]
enum Harm {
    /// The node starts again without its index.
    WholeIndex,
    /// The replica stays as it is until it has been replaced.
    OneReplica,
}

const HARMS: [Harm; 2] = [Harm::WholeIndex, Harm::OneReplica];

/// Three nodes that take a checkpoint only at their start, and when a damaged replica asks for one.
fn without_checkpoints(seed: u64) -> Setup {
    let mut setup = Setup::plain(3, seed);
    setup.config.checkpoint_age = seconds(3_600);
    setup
}

/// Sends a message, and waits until every node has long had it.
fn send_old(world: &mut World, client: ClientId) {
    world.stored_body(client, &chat());
    world.run_for(seconds(2));
}

fn harm(world: &mut World, node: NodeId, harm: Harm) {
    assert!(match harm {
        Harm::WholeIndex => world.damage(node, Damage::Index),
        Harm::OneReplica => world.doubt_records(node, SHARD),
    });
}

fn repair(world: &World, node: NodeId) -> Repair {
    world.replica(node, SHARD).unwrap().repair()
}

fn await_damage(world: &mut World, node: NodeId) {
    world.run_until("the damage is found", seconds(20), |world| repair(world, node) != Repair::None);
}

fn await_repair(world: &mut World, node: NodeId) {
    world.run_until("the replica is repaired", seconds(5), |world| repair(world, node) == Repair::None);
}

/// Kills the leader A, and keeps B from being elected and passing on its entries.
fn kill_a_and_part_the_others(world: &mut World) {
    world.cut(B, C);
    world.cut(C, B);
    world.kill(A);
}

fn join_the_others(world: &mut World) {
    world.mend(B, C);
    world.mend(C, B);
}

#[test]
fn a_damaged_leader_or_follower_is_repaired_while_the_third_node_is_down() {
    for (damaged, damage) in [A, B].into_iter().flat_map(|node| HARMS.map(|damage| (node, damage))) {
        play_so_often(5, with_short_memory, |world, client| {
            send_old(world, client);
            world.kill(C);
            harm(world, damaged, damage);
            await_damage(world, damaged);
            assert!(world.replica(damaged, SHARD).unwrap().term > 1, "it has forgotten its term");
            await_repair(world, damaged);
            let (hold, position) = (world.attached(client), world.sent(client));
            world.await_message(hold, position);
            assert_eq!(world.hold(hold).taken.len(), 2);
            assert_eq!(world.counter(A, "member_changes") + world.counter(B, "member_changes"), 0);
        });
    }
}

#[test]
fn a_shard_goes_on_serving_while_its_only_follower_is_repaired() {
    let in_many_chunks = |seed| {
        let mut setup = with_short_memory(seed);
        setup.options.chunk_bytes = 100;
        setup
    };
    play_on(in_many_chunks, |world, client| {
        send_old(world, client);
        (0..200).for_each(|_| _ = world.sent(client));
        world.kill(C);
        harm(world, B, Harm::OneReplica);
        await_damage(world, B);
        let mut sends = 0;
        while repair(world, B) != Repair::None {
            let began = world.now();
            world.sent(client);
            assert!(world.now() < began + Duration::from_millis(250), "a send has waited for the repair");
            sends += 1;
        }
        assert!(sends > 20, "only {sends} sends were made during the repair");
    });
}

#[test]
fn a_repair_keeps_the_entries_that_only_the_damaged_replica_and_the_absent_one_have() {
    play_on(without_checkpoints, |world, client| {
        send_old(world, client);
        world.cut(A, C);
        let acknowledged = world.sent(client);
        kill_a_and_part_the_others(world);
        assert!(world.damage(B, Damage::Index));
        await_damage(world, B);

        join_the_others(world);
        await_repair(world, B);
        assert_eq!(world.last(client), Some(acknowledged));
    });
}

#[test]
fn a_damaged_replica_waits_if_the_other_lacks_an_entry_that_it_has_applied_also_after_a_restart() {
    for damage in HARMS {
        play_so_often(5, with_short_memory, |world, client| {
            world.cut(A, C);
            send_old(world, client);
            let acknowledged = world.last(client);
            kill_a_and_part_the_others(world);
            harm(world, B, damage);
            await_damage(world, B);
            join_the_others(world);

            for restarts in [false, true] {
                if restarts {
                    world.kill(B);
                    world.start(B);
                }
                for _ in 0..100 {
                    world.run_for(Duration::from_millis(100));
                    assert_eq!(world.leader(SHARD), None);
                }
                let status = world.status(B).unwrap();
                assert_eq!((repair(world, B), status.state()), (Repair::Waiting, NodeState::CatchingUp));
                assert!(status.detail.contains("damaged"), "{}", status.detail);
            }

            // A needs C's word on its disk, and then leads with C's vote.
            world.mend(A, C);
            world.start(A);
            await_repair(world, B);
            assert_eq!(world.last(client), acknowledged);
        });
    }
}

#[test]
fn a_replica_that_does_not_know_an_entry_to_be_committed_learns_it_from_the_damaged_one() {
    play_on(with_short_memory, |world, client| {
        send_old(world, client);
        let before = world.replica(C, SHARD).unwrap().last_index;
        world.cut(B, A);
        world.cut(C, A);
        let send = world.send(client, &chat(), 100);
        world.run_until("C has the entry", seconds(1), |world| {
            world.replica(C, SHARD).unwrap().last_index > before
        });
        world.cut(A, C);
        world.mend(B, A);
        world.outcome(send).unwrap();
        world.run_until("B has applied the entry", seconds(1), |world| {
            world.replica(B, SHARD).unwrap().applied_index > before
        });
        kill_a_and_part_the_others(world);
        assert_eq!(world.replica(C, SHARD).unwrap().applied_index, before);

        harm(world, B, Harm::OneReplica);
        await_damage(world, B);
        join_the_others(world);
        await_repair(world, B);
        world.sent(client);
    });
}

#[test]
fn a_damaged_copy_that_leaves_no_room_for_a_good_one_is_discarded_but_not_while_a_node_is_down() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            let client = world.add_client();
            send_old(world, client);
            crowd.send(world, DISK * 6 / 10);
            world.kill(B);
            crowd.watch.run_for(world, seconds(2));
            harm(world, C, Harm::OneReplica);
            crowd.watch.run_until(world, ("the damage is found", seconds(60)), |it, _| {
                repair(it, C) != Repair::None
            });
            crowd.watch.run_for(world, seconds(30));
            assert_eq!((repair(world, C), world.counter(C, "copies_discarded")), (Repair::Copying, 0));

            world.start(B);
            crowd
                .watch
                .run_until(world, ("it is repaired", seconds(90)), |it, _| repair(it, C) == Repair::None);
            assert_eq!(world.counter(C, "copies_discarded"), 1);
        },
    );
}

#[test]
fn a_full_replica_keeps_its_copy_beside_a_damaged_one() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            let client = world.add_client();
            send_old(world, client);
            crowd.send(world, DISK * 6 / 10);
            // B needs a transfer for which it has no room, and C has no room for its repair.
            leave_behind(world, crowd, B);
            harm(world, C, Harm::OneReplica);
            world.kill(B);
            world.run_until("the damage is found", seconds(60), |world| repair(world, C) != Repair::None);
            world.start(B);
            crowd.watch.run_for(world, seconds(40));
            assert_eq!([B, C].map(|node| world.counter(node, "copies_discarded")), [0, 0]);
        },
    );
}

#[test]
fn damage_to_the_last_batch_loses_no_acknowledged_message_although_no_witness_remembers_it() {
    let harms = [Damage::Flip, Damage::ZeroSector, Damage::BadSector, Damage::Truncate, Damage::Lose];
    for harm in [World::damage_body, World::damage_header] {
        for (damaged, damage) in [A, B].into_iter().flat_map(|node| harms.map(|damage| (node, damage))) {
            play_so_often(2, without_checkpoints, |world, client| {
                send_old(world, client);
                world.cut(A, C);
                let body = world.stored_body(client, &chat());
                [A, B, C].into_iter().for_each(|node| world.cut_power(node));
                world.mend(A, C);
                assert!(harm(world, damaged, &body, damage));

                // The two nodes that lack the message are given time to elect a leader.
                world.start(damaged);
                world.start(C);
                world.run_for(seconds(2));
                world.start(if damaged == A { B } else { A });
                world.await_whole();
                assert_eq!(world.last(client).map(|last| last.seq), Some(2));
            });
        }
    }
}

#[test]
fn a_damaged_replica_lets_no_empty_folder_condemn_the_only_good_copy() {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.harms_any_disk = true;
    world.kill(C);
    world.run_for(seconds(12));
    world.sent(client);
    world.run_for(seconds(10));
    [A, B].into_iter().for_each(|node| world.kill(node));
    assert!(world.damage(A, Damage::Index) && world.wipe(B));
    [A, B, C].into_iter().for_each(|node| world.start(node));
    world.run_for(seconds(15));
    assert!(world.status(B).unwrap().detail.contains("folder is empty"), "the empty disk has begun a run");
}
