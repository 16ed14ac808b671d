//! Old disks whose witnesses have forgotten them, and the cold starts that must not be mistaken for those.

use runnel_client::protocol::Operation;
use runnel_client::{NodeId, NodeState};
use runnel_sim::{Backup, ClientId, Setup, World};

use crate::cast::*;

const E: NodeId = NodeId(5);

/// Every node has replicas, and the four others for its witnesses. A and B are a majority of the first shard.
fn five(seed: u64) -> Setup {
    Setup { shards: 3, ..Setup::plain(5, seed) }
}

fn send_to_every_shard(world: &mut World, client: ClientId) {
    for subject in world.one_in_each_shard("everywhere") {
        let send = world.send(client, &subject, 100);
        world.outcome(send).unwrap();
    }
    world.run_for(seconds(2));
}

/// Copies the disks of A and B, has new nodes take over from them and from some of their witnesses, and
/// brings all of those back where they reach nobody else. `revive` says with which disks the witnesses come.
fn haunt(witnesses: &[NodeId], are_removed: bool, revive: impl Fn(&mut World, NodeId, &Backup, &Backup)) {
    play_on(five, |world, client| {
        send_to_every_shard(world, client);
        let older: Vec<Backup> = witnesses.iter().map(|&node| world.back_up(node)).collect();
        let stale = world.add_client();
        send_to_every_shard(world, stale);
        world.freeze(stale);
        let copies = [A, B].map(|node| world.back_up(node));
        let old = [&[A, B], witnesses].concat();
        (0..3).for_each(|_| _ = world.joined(""));
        for &node in &old {
            if are_removed {
                world.removed(client, node);
            } else {
                assert_eq!(world.ask(client, Operation::DrainNode(node)), Ok(()));
            }
        }
        world.await_rest();
        send_to_every_shard(world, client);

        for other in world.node_ids().into_iter().filter(|node| !old.contains(node)) {
            old.iter().for_each(|&node| world.cut(other, node));
            world.stall_answers(stale, other);
        }
        // What is on its way to them would give the copies away.
        old.iter().for_each(|&node| world.kill(node));
        world.run_for(seconds(1));
        copies.iter().for_each(|copy| world.restore(copy));
        witnesses.iter().zip(&older).for_each(|(&node, own)| revive(world, node, own, &copies[0]));
        old.iter().for_each(|&node| world.start(node));
        world.thaw(stale);
        world.set_deadline(stale, seconds(8));
        let mut subjects = world.one_in_each_shard("everywhere").into_iter();
        let subject = subjects.find(|it| world.cluster().shard_of(b"", it.channel.as_bytes()) == Some(SHARD));
        let send = world.send(stale, &subject.unwrap(), 100);
        assert!(world.outcome(send).is_err());
        for node in [A, B] {
            let detail = world.status(node).unwrap().detail;
            assert!(world.is_waiting(node) && detail.contains("lost what they knew"), "{detail}");
        }

        world.heal();
        world.await_rest();
    });
}

fn empty(world: &mut World, node: NodeId, _: &Backup, teller: &Backup) {
    world.stand_in(node, teller);
}

#[test]
fn empty_machines_at_old_addresses_do_not_speak_for_two_removed_nodes() {
    haunt(&[C, D], true, empty);
}

#[test]
fn nor_do_they_if_every_witness_is_there() {
    haunt(&[C, D, E], true, empty);
}

#[test]
fn nor_do_witnesses_with_still_older_disks() {
    haunt(&[C, D], true, |world, _, own, _| world.restore(own));
}

#[test]
fn nor_do_they_speak_for_members_whose_replicas_have_moved_away() {
    haunt(&[C, D], false, empty);
}

#[test]
fn a_witness_that_was_emptied_while_a_node_was_down_does_not_let_its_old_disk_pass() {
    for can_learn in [true, false] {
        play(5, |world, client| {
            world.sent(client);
            world.run_for(seconds(1));
            let copy = world.back_up(B);
            // Only A and D hear of these writes, and only A and B have them.
            [(B, C), (B, E), (A, C)].into_iter().for_each(|(from, to)| world.cut(from, to));
            world.sent(client);
            world.run_for(seconds(2));
            let last = world.sent(client);
            world.kill(B);
            if !can_learn {
                world.cut(A, D);
            }
            assert!(world.wipe(D));
            world.start(D);
            world.run_for(seconds(3));

            world.restore(&copy);
            world.rejoin(B);
            world.isolate(A);
            world.start(B);
            world.run_for(seconds(5));
            assert_eq!(world.is_waiting(B), !can_learn);
            world.heal();
            world.await_whole();
            assert_eq!(world.last(client), Some(last));
        });
    }
}

#[test]
fn a_node_starts_unaided_with_one_witness_missing_when_the_others_lost_their_disks_in_turn() {
    play(5, |world, client| {
        let first = world.sent(client);
        world.run_for(seconds(1));
        world.kill(A);
        for witness in [D, E] {
            assert!(world.wipe(witness));
            world.start(witness);
            world.run_for(seconds(3));
        }
        [B, C, D, E].into_iter().for_each(|node| world.cut_power(node));
        [A, B, D, E].into_iter().for_each(|node| world.start(node));
        assert_eq!(world.sent(client), first.next());
    });
}

#[test]
fn an_emptied_witness_is_catching_up_until_it_knows_how_far_its_nodes_have_got() {
    play(5, |world, client| {
        world.sent(client);
        world.run_for(seconds(1));
        [A, B].into_iter().for_each(|node| world.kill(node));
        assert!(world.wipe(D));
        [A, D].into_iter().for_each(|node| world.start(node));
        world.run_for(seconds(3));
        assert!(world.is_waiting(A));
        assert_eq!(world.status(D).unwrap().state(), NodeState::CatchingUp);
        world.start(B);
        world.await_whole();
    });
}
