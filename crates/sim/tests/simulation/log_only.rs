//! One voter is down, and another has a full disk and is too far behind to catch up. Commits and deletes must go on, and
//! must outlive whatever happens next. Every script ends by reading all channels back.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Code, NodeId, Position};
use runnel_sim::{ClientId, Crowd, HoldId, World};

use crate::cast::*;
use crate::disk_space::{DISK, RESERVE, play_crowded};

/// A holder of the chat, with messages that it has yet to commit.
struct Reader {
    client: ClientId,
    hold: HoldId,
    unread: Vec<Position>,
    committed: Option<Position>,
}

impl Reader {
    fn commit_one(&mut self, world: &mut World) {
        let position = self.unread.remove(0);
        world.committed(self.hold, position);
        self.committed = Some(position);
    }

    fn assert_commits_are_kept(&self, world: &mut World) {
        let channel = world.inspect(self.client, &chat()).unwrap();
        assert_eq!(channel.groups[0].committed, self.committed);
    }
}

/// Fills C's disk, and sends much more than it has room for.
fn leave_c_behind(world: &mut World, crowd: &mut Crowd) -> Reader {
    crowd.send(world, DISK / 16);
    world.leave_free(C, RESERVE);
    crowd.send(world, DISK / 2);
    let client = world.add_client();
    let (hold, unread) = (world.attached(client), (0..20).map(|_| world.sent(client)).collect());
    crowd.watch.run_for(world, seconds(1));
    Reader { client, hold, unread, committed: None }
}

/// Leaves C behind, kills another node, and requires a commit within 10 s.
fn until_log_only(world: &mut World, crowd: &mut Crowd, down: NodeId) -> Reader {
    let mut reader = leave_c_behind(world, crowd);
    world.kill(down);
    let killed_at = world.now();
    reader.commit_one(world);
    assert!(world.now() < killed_at + seconds(10));
    reader
}

fn play(script: impl Fn(&mut World, &mut Crowd)) {
    play_crowded((3, 1), |it| it, script);
}

#[test]
fn commits_and_deletes_go_on_and_make_room_for_sends() {
    // A leads at first, so its successor learns nothing about its log.
    for down in [A, B] {
        play(|world, crowd| {
            let mut reader = until_log_only(world, crowd, down);
            let send = world.send(reader.client, &chat(), 10);
            assert_eq!(world.outcome(send).unwrap_err().code(), Code::DiskFull);
            crowd.watch.run_for(world, seconds(60));
            reader.commit_one(world);

            crowd.delete(world, 100);
            world.run_until("C has a copy", seconds(60), |world| world.voters(C).len() == 3);
            reader.commit_one(world);
            reader.assert_commits_are_kept(world);
        });
    }
}

#[test]
fn what_only_the_leader_and_a_log_only_replica_have_outlives_the_leaders_disk() {
    for restarts in [false, true] {
        play(|world, crowd| {
            let mut reader = until_log_only(world, crowd, B);
            crowd.watch.run_for(world, seconds(10));
            if restarts {
                world.cut_power(C);
                world.start(C);
            }
            (0..5).for_each(|_| reader.commit_one(world));
            world.kill(A);
            world.start(B);
            world.run_for(seconds(1));
            assert!(world.wipe(A));
            world.start(A);
            world.run_until("B leads", seconds(20), |world| world.leader(SHARD) == Some(B));
            reader.assert_commits_are_kept(world);
            crowd.assert_all_serve(world);
        });
    }
}

#[test]
fn a_log_only_replica_keeps_the_entries_that_follow_the_checkpoint_which_it_receives() {
    for delay in [0, 3, 10, 30, 300].map(Duration::from_millis) {
        play(|world, crowd| {
            let mut reader = until_log_only(world, crowd, B);
            crowd.watch.run_for(world, seconds(15));
            let transfers = world.counter(C, "transfers");
            reader.commit_one(world);
            world.resize_disk(C, DISK);
            world.run_until("C has a copy", seconds(60), |it| it.counter(C, "transfers") > transfers);
            world.run_for(delay);
            world.cut_power(C);
            world.start(C);
            crowd.assert_all_serve(world);
            reader.assert_commits_are_kept(world);
        });
    }
}

#[test]
fn a_log_only_replica_stands_in_for_each_of_the_others_in_turn() {
    play(|world, crowd| {
        let mut reader = until_log_only(world, crowd, B);
        for (returning, down) in [(B, A), (A, B)] {
            world.start(returning);
            crowd.assert_all_serve(world);
            crowd.send(world, DISK / 16);
            crowd.watch.run_for(world, seconds(2));
            world.kill(down);
            reader.commit_one(world);
        }
        reader.assert_commits_are_kept(world);
    });
}

#[test]
fn a_second_full_replica_keeps_its_copy_beside_a_log_only_one() {
    play(|world, crowd| {
        let mut reader = until_log_only(world, crowd, B);
        (0..10).for_each(|_| reader.commit_one(world));
        world.leave_free(B, RESERVE / 4);
        world.start(B);
        crowd.watch.run_for(world, seconds(20));
        world.kill(C);
        crowd.watch.run_for(world, seconds(20));
        assert_eq!(world.counter(B, "copies_discarded"), 0);
    });
}

#[test]
fn a_lost_disk_is_rebuilt_although_another_replica_has_no_room_to_catch_up() {
    play(|world, crowd| {
        let mut reader = leave_c_behind(world, crowd);
        assert!(world.wipe(B));
        world.start(B);
        reader.commit_one(world);
        crowd.assert_all_serve(world);
    });
}

#[test]
fn a_new_node_takes_the_place_of_a_dead_one_beside_a_log_only_replica() {
    play(|world, crowd| {
        let reader = until_log_only(world, crowd, B);
        assert_eq!(world.ask(reader.client, Operation::SetHealAfter(seconds(5))), Ok(()));
        world.take_away(B);
        world.joined("");
        crowd.assert_all_serve(world);
        reader.assert_commits_are_kept(world);
    });
}

/// Kills `down` and restarts some others at that moment, as an operator vouches for their disks.
fn commit_after_restarts(world: &mut World, crowd: &mut Crowd, down: NodeId, restarted: &[NodeId]) {
    let mut reader = leave_c_behind(world, crowd);
    world.kill(down);
    restarted.iter().for_each(|&node| world.kill(node));
    restarted.iter().for_each(|&node| world.start(node));
    world.run_for(seconds(3));
    restarted.iter().for_each(|&node| world.vouch(node));
    reader.commit_one(world);
    reader.assert_commits_are_kept(world);
}

#[test]
fn commits_go_on_if_the_full_node_restarts_just_as_another_fails() {
    for down in [A, B] {
        play(|world, crowd| commit_after_restarts(world, crowd, down, &[C]));
    }
}

/// This bug is open, and is among the README's known issues.
#[test]
#[should_panic(expected = "no leader answered by the deadline")]
fn commits_go_on_if_both_other_nodes_restart_just_as_one_fails() {
    play(|world, crowd| commit_after_restarts(world, crowd, A, &[B, C]));
}
