//! A damaged message is fetched from any replica that has it, and no replica that may have its last copy is dropped.

use std::time::Duration;

use bytes::Bytes;
use runnel_client::protocol::Operation;
use runnel_client::{Code, NodeId, NodeState, Reply, Start};
use runnel_proto::wire::replica_status::Repair;
use runnel_sim::{ClientId, Damage, Setup, Subject, World};

use crate::cast::*;
use crate::disk_space::{DISK, play_crowded};

const E: NodeId = NodeId(5);

fn old() -> Subject {
    Subject::new("default", "old")
}

/// Like [`play_so_often`], but any number of disks may be damaged, and `old` is not read back, since it may be lost.
/// No message is packed, since they are damaged by their text.
fn play_with_bad_disks(nodes: u32, script: impl Fn(&mut World, ClientId, &Bytes)) {
    let setup = |seed| Setup { nodes, packs_blocks: false, ..with_short_memory(seed) };
    play_so_often(8, setup, |world, client| {
        world.harms_any_disk = true;
        let body = old_body(world, client);
        script(world, client, &body);
    });
}

/// Sends a message to `old`, and gives its body once it lies before what any node would replay.
fn old_body(world: &mut World, client: ClientId) -> Bytes {
    let body = world.stored_body(client, &old());
    pass_checkpoints(world, client);
    body
}

fn pass_checkpoints(world: &mut World, client: ClientId) {
    for _ in 0..3 {
        world.run_for(Duration::from_millis(500));
        world.sent(client);
    }
}

/// Sends so much that a leader no longer has the earlier entries in memory.
fn flood(world: &mut World, client: ClientId) {
    for _ in 0..5 {
        let send = world.send(client, &chat(), 500_000);
        world.outcome(send).unwrap();
    }
}

fn harm(world: &mut World, nodes: &[NodeId], body: &[u8], damage: Damage) {
    nodes.iter().for_each(|&node| assert!(world.damage_each_copy(node, body, damage), "node {node}"));
}

fn read_old(world: &mut World, client: ClientId) -> Result<Bytes, Code> {
    let read = world.call(client, &old(), None, |channel| Operation::Read(channel, Start::Oldest, 1));
    match world.outcome(read) {
        Ok(Reply::Page(page)) => Ok(page.messages[0].body.clone()),
        other => Err(other.unwrap_err().code()),
    }
}

fn await_missing(world: &mut World, nodes: &[NodeId], count: u64) {
    let is_so = |world: &mut World| nodes.iter().all(|&node| world.gauge(node, "missing_messages") == count);
    world.run_until(&format!("{nodes:?} miss {count} messages"), seconds(40), is_so);
}

fn await_repair(world: &mut World, node: NodeId) {
    world.run_until("a message is repaired", seconds(40), |it| it.gauge(node, "repaired_messages") > 0);
    await_missing(world, &[node], 0);
}

fn restart(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| world.kill(node));
    nodes.iter().for_each(|&node| world.start(node));
}

fn await_voters(world: &mut World, node: NodeId, voters: &[NodeId]) {
    world.run_until(&format!("{voters:?} vote"), seconds(60), |world| {
        let mut found = world.replica(node, SHARD).map_or(Vec::new(), |replica| replica.voters);
        found.sort_unstable();
        found.into_iter().map(NodeId).eq(voters.iter().copied())
    });
}

#[test]
fn a_reader_only_waits_for_the_repair_and_the_replica_goes_on_leading_while_the_third_node_is_down() {
    for damage in [Damage::Flip, Damage::BadSector] {
        // The second message is in no checkpoint of either replica.
        for checkpoint_age in [Duration::from_millis(200), seconds(3_600)] {
            let setup = |seed| {
                let mut setup = Setup::plain(3, seed);
                setup.config.checkpoint_age = checkpoint_age;
                setup
            };
            play_so_often(5, setup, |world, client| {
                let body = world.stored_body(client, &chat());
                world.run_for(seconds(1));
                world.kill(C);
                let (before, began) = (term(world, A), world.now());
                assert!(world.damage_body(A, &body, damage));
                let (hold, position) = (world.attached(client), world.sent(client));
                world.await_message(hold, position);
                assert!(world.now() < began + seconds(1), "the repair took {:?}", world.now() - began);
                assert_eq!(world.hold(hold).taken.len(), 2);
                assert_eq!((world.leader(SHARD), term(world, A)), (Some(A), before));
                let counted = ["repaired_messages", "missing_messages", "transfers", "damaged_replicas"];
                assert_eq!(counted.map(|name| world.gauge(A, name)), [1, 0, 0, 0]);
            });
        }
    }
}

#[test]
fn a_hold_waits_for_the_absent_node_that_has_the_last_copy_and_the_shard_serves_meanwhile() {
    play_so_often(5, with_short_memory, |world, client| {
        world.cut(A, C);
        let body = old_body(world, client);
        flood(world, client);
        world.kill(B);
        harm(world, &[A], &body, Damage::Flip);
        // A can't give C the entry, and gives it a checkpoint with a tombstone instead.
        world.mend(A, C);
        world.sent(client);
        await_missing(world, &[A, C], 1);
        let (attach, hold) = world.attach(client, &old(), GROUP);
        world.outcome(attach).unwrap();
        for _ in 0..3 {
            assert_eq!(read_old(world, client), Err(Code::Unavailable));
            world.sent(client);
        }
        let status = world.status(A).unwrap();
        assert!(status.detail.ends_with("have given it: 2"), "{}", status.detail);
        assert_eq!((world.hold(hold).taken.len(), world.hold(hold).lost), (0, None));

        world.start(B);
        world.run_until("the holder has it", seconds(3), |world| world.hold(hold).taken.len() == 1);
        await_missing(world, &[A, C], 0);
    });
}

#[test]
fn a_node_that_never_heard_a_message_to_be_committed_gives_it_after_a_transfer_or_its_replacement() {
    for is_replaced in [false, true] {
        play_with_bad_disks(3, |world, client, _| {
            let late = Subject::new("default", "late");
            // So the message is acknowledged by C's disk.
            world.cut(A, B);
            let body = world.stored_body(client, &late);
            world.cut_power(C);
            world.mend(A, B);
            pass_checkpoints(world, client);
            // Now no log reaches back to C's, and its last term is over.
            restart(world, &[A, B]);
            [A, B].into_iter().for_each(|node| world.vouch(node));
            pass_checkpoints(world, client);
            harm(world, &[A, B], &body, Damage::Flip);
            if is_replaced {
                world.set_least_heal_after();
                world.joined("");
                await_voters(world, A, &[A, B, D]);
            }

            world.start(C);
            [A, B].into_iter().for_each(|node| await_repair(world, node));
            world.await_rest();
        });
    }
}

#[test]
fn a_leader_that_finds_much_damage_hands_over() {
    play_with_bad_disks(3, |world, client, _| {
        let stream = Subject::new("default", "stream");
        let bodies = Vec::from_iter((0..200).map(|_| world.stored_body(client, &stream)));
        pass_checkpoints(world, client);
        bodies.iter().for_each(|body| harm(world, &[A], body, Damage::Flip));
        let read = world.call(client, &stream, None, |channel| Operation::Read(channel, Start::Oldest, 0));
        assert!(matches!(world.outcome(read), Ok(Reply::Page(page)) if page.messages.len() == 200));
        world.run_until("A has handed over", seconds(3), |world| {
            world.leader(SHARD).is_some_and(|it| it != A)
        });
    });
}

#[test]
fn a_learner_that_was_declared_dead_keeps_the_last_copy_until_it_has_given_it() {
    play_with_bad_disks(3, |world, client, body| {
        world.joined("");
        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        let has_copy = |world: &mut World| world.replica(D, SHARD).is_some_and(|it| it.applied_index > 0);
        world.run_until("D has a copy", seconds(30), has_copy);
        world.isolate(D);
        world.run_for(seconds(1));
        world.kill(D);
        assert!(!world.voters(A).contains(&D.0));
        harm(world, &[A, B, C], body, Damage::Flip);

        world.set_least_heal_after();
        world.joined("");
        await_voters(world, A, &[A, B, E]);
        restart(world, &[B]);
        world.run_for(seconds(20));
        restart(world, &[A]);
        world.run_for(seconds(20));
        await_missing(world, &[A, B, E], 1);
        let shard = &world.cluster().shards[1];
        assert!(shard.joining.is_empty() && shard.leaving.contains(&D.0), "{shard:?}");
        assert_eq!(read_old(world, client), Err(Code::Unavailable));

        world.rejoin(D);
        world.start(D);
        await_missing(world, &[A, B, E], 0);
        assert_eq!(read_old(world, client).as_ref(), Ok(body));
        world.await_rest();
    });
}

#[test]
fn a_dead_node_that_may_have_the_last_copy_holds_up_no_move_and_is_given_up_when_it_is_drained() {
    play_with_bad_disks(3, |world, client, body| {
        world.kill(C);
        harm(world, &[A, B], body, Damage::Flip);
        world.set_least_heal_after();
        world.joined("");
        await_voters(world, A, &[A, B, D]);
        world.joined("");
        assert_eq!(world.ask(client, Operation::DrainNode(B)), Ok(()));
        await_voters(world, A, &[A, D, E]);
        world.run_for(seconds(5));
        assert!(world.cluster().shards[1].is_on(C));

        assert_eq!(world.ask(client, Operation::DrainNode(C)), Ok(()));
        world.run_until("the move is over", seconds(10), |world| !world.cluster().shards[1].is_moving());
        assert_eq!(read_old(world, client), Err(Code::Damaged));
    });
}

#[test]
fn a_replica_that_needs_a_transfer_keeps_the_message_that_the_others_have_lost() {
    play_with_bad_disks(3, |world, client, body| {
        world.kill(C);
        pass_checkpoints(world, client);
        restart(world, &[A, B]);
        world.start(C);
        world.run_until("C serves", seconds(20), |world| !world.is_waiting(C));
        // Only the transfer finds this.
        harm(world, &[A, B], body, Damage::Flip);
        world.await_whole();
        world.run_until("C has a new copy", seconds(20), |world| world.gauge(C, "transfers") > 0);
        [A, B].into_iter().for_each(|node| await_repair(world, node));
        assert_eq!(read_old(world, client).as_ref(), Ok(body));
    });
}

#[test]
fn a_replica_saves_its_own_messages_before_it_takes_a_transfer() {
    let setup = |seed| {
        let mut setup = Setup::plain(3, seed);
        setup.config.checkpoint_age = seconds(3_600);
        setup
    };
    play_so_often(8, setup, |world, client| {
        world.harms_any_disk = true;
        let body = world.stored_body(client, &old());
        world.run_for(seconds(1));
        world.isolate(C);
        let missed = world.stored_body(client, &Subject::new("default", "missed"));
        flood(world, client);
        world.run_for(seconds(1));
        // The entry that C needs is damaged, so it gets a transfer.
        assert!(world.damage_each_copy(A, &missed, Damage::Flip));
        harm(world, &[A, B], &body, Damage::Flip);
        world.rejoin(C);
        world.run_until("C has a new copy", seconds(20), |world| world.gauge(C, "transfers") > 0);
        assert_eq!(read_old(world, client), Ok(body));
    });
}

#[test]
fn an_only_copy_with_a_bad_sector_is_copied_and_is_not_dropped_before_the_sector_can_be_read() {
    play_with_bad_disks(1, |world, client, body| {
        harm(world, &[A], body, Damage::BadSector);
        assert_eq!(read_old(world, client), Err(Code::Damaged));
        (0..3).for_each(|_| _ = world.joined(""));
        world.await_rest();
        assert_eq!(world.ask(client, Operation::DrainNode(A)), Ok(()));
        await_voters(world, B, &[B, C, D]);
        world.run_for(seconds(40));
        await_missing(world, &[B, C, D], 1);
        assert!(world.cluster().shards[1].is_on(A));

        world.mend_sectors(A);
        await_missing(world, &[B, C, D], 0);
        world.run_until("A is emptied", seconds(30), |world| world.cluster().is_emptied(A));
        assert_eq!(read_old(world, client).as_ref(), Ok(body));
    });
}

#[test]
fn a_cluster_of_two_with_a_damaged_only_copy_comes_to_rest() {
    play_with_bad_disks(1, |world, client, body| {
        harm(world, &[A], body, Damage::Flip);
        world.joined("");
        world.await_rest();
        await_voters(world, A, &[A, B]);
        assert_eq!(read_old(world, client), Err(Code::Damaged));
        for node in [A, B] {
            restart(world, &[node]);
            world.await_whole();
            let status = world.status(node).unwrap();
            assert_eq!((status.state(), status.counters["missing_messages"]), (NodeState::Serving, 1));
        }

        let delete = world.call(client, &old(), None, |channel| Operation::Delete { channel, force: true });
        world.outcome(delete).unwrap();
        await_missing(world, &[A, B], 0);
    });
}

#[test]
fn a_damaged_voter_of_two_that_has_no_room_for_a_second_copy_stops_no_shard() {
    for damaged in [A, B] {
        play_crowded(
            (2, 1),
            |it| it,
            |world, crowd| {
                world.harms_any_disk = true;
                let client = world.add_client();
                let body = world.stored_body(client, &old());
                crowd.send(world, DISK * 6 / 10);
                harm(world, &[damaged], &body, Damage::Flip);
                assert_eq!(read_old(world, client), Ok(body));
                crowd.watch.run_until(world, ("it is repaired", seconds(90)), |world, _| {
                    assert_eq!(world.replica(damaged, SHARD).unwrap().repair(), Repair::None);
                    world.gauge(damaged, "repaired_messages") > 0
                });
                assert_eq!(["transfers", "copies_discarded"].map(|name| world.gauge(damaged, name)), [0, 0]);
                crowd.assert_all_serve(world);
            },
        );
    }
}

#[test]
fn a_full_replica_that_has_the_last_copy_holds_up_no_other_and_gives_that_before_it_discards_its_own() {
    play_crowded(
        (3, 1),
        |it| it,
        |world, crowd| {
            world.harms_any_disk = true;
            let client = world.add_client();
            let body = world.stored_body(client, &old());
            crowd.send(world, DISK * 6 / 10);
            crate::disk_space::leave_behind(world, crowd, C);
            harm(world, &[A, B], &body, Damage::Flip);
            // C's answers come only after it has long waited for room.
            world.hang_reads(C);
            assert_eq!(read_old(world, client), Err(Code::Unavailable));
            world.run_for(seconds(30));
            assert!(world.replica(C, SHARD).unwrap().lacks_room);
            assert_eq!(world.gauge(C, "copies_discarded"), 0);

            world.release_reads(C);
            [A, B].into_iter().for_each(|node| await_repair(world, node));
            world.run_until("C makes room", seconds(60), |world| world.gauge(C, "copies_discarded") == 1);
            assert_eq!(read_old(world, client), Ok(body));
        },
    );
}

#[test]
fn a_leader_whose_disk_cannot_read_any_message_hands_over() {
    play_with_bad_disks(3, |world, client, body| {
        world.fail_all_reads_of_messages(A);
        assert_eq!(read_old(world, client).as_ref(), Ok(body));
        assert_ne!(world.leader(SHARD), Some(A));
        world.mend_sectors(A);
    });
}

#[test]
fn a_move_keeps_the_old_copy_while_an_absent_follower_lacks_a_message() {
    play_with_bad_disks(3, |world, client, body| {
        world.kill(C);
        harm(world, &[A, B], body, Damage::Flip);
        world.set_least_heal_after();
        world.joined("");
        await_voters(world, A, &[A, B, D]);
        await_missing(world, &[D], 1);
        world.run_for(seconds(3));
        assert_eq!(world.ask(client, Operation::SetHealAfter(seconds(3_600))), Ok(()));
        world.kill(D);
        world.run_for(seconds(2));
        world.start(C);
        world.run_for(seconds(5));
        assert_eq!(read_old(world, client).as_ref(), Ok(body));
        world.run_for(seconds(10));
        assert!(world.cluster().shards[1].is_on(C));

        world.start(D);
        await_repair(world, D);
        world.run_until("the move is over", seconds(20), |world| !world.cluster().shards[1].is_moving());
    });
}
