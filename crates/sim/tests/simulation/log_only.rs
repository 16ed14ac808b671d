//! One voter is down, and another has a full disk and is too far behind to catch up. Commits and deletes must go on, and
//! must outlive whatever happens next. Every script ends by reading all channels back.

use std::time::Duration;

use runnel_client::protocol::{HoldOperation, Operation};
use runnel_client::{Code, NodeId, Position, ShardId};
use runnel_proto::wire::replica_status::Repair;
use runnel_sim::{ClientId, Crowd, HoldId, Subject, World};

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
fn a_damaged_leader_makes_way_for_a_voter_that_only_the_log_only_replica_can_bring_up_to_date() {
    play(|world, crowd| {
        let mut reader = until_log_only(world, crowd, B);
        (0..5).for_each(|_| reader.commit_one(world));
        // After a checkpoint and a restart, A's log no longer reaches back to B's.
        crowd.watch.run_for(world, seconds(15));
        world.kill(A);
        world.start(A);
        reader.commit_one(world);
        assert!(world.doubt_records(A, SHARD));
        let is_repairing = |world: &World| world.replica(A, SHARD).unwrap().repair() != Repair::None;
        world.run_until("the damage is found", seconds(60), |world| is_repairing(world));

        world.start(B);
        world.run_until("B leads", seconds(10), |world| world.leader(SHARD) == Some(B));
        reader.assert_commits_are_kept(world);
        reader.commit_one(world);
        world.resize_disk(A, 2 * DISK);
        world.run_until("A is repaired", seconds(60), |world| !is_repairing(world));
    });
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

/// Leaves C behind in four shards, and kills B while sends of so many KiB are under way in each. Requires that the shards
/// with at most `largest_served` KiB take attaches and deletes 10 s later, and again after their entries have been carried.
fn die_in_a_burst(backlog_bytes: u64, kibs: [usize; 4], largest_served: usize) {
    play_crowded(
        (3, 4),
        |it| it,
        |world, crowd| {
            world.leave_free(C, RESERVE);
            crowd.send(world, backlog_bytes);
            let client = world.add_client();
            let channels = ["early", "late"].map(|prefix| world.one_in_each_shard(prefix));
            for channel in channels.iter().flatten() {
                let send = world.send(client, channel, 10);
                world.outcome(send).unwrap();
            }
            // B must lead nothing, or the sends to its shards would die with it.
            world.kill(B);
            world.start(B);
            world.run_for(seconds(2));
            assert!((1..=4).all(|shard| world.leader(ShardId(shard)) == Some(A)));
            world.leave_free(C, RESERVE);
            world.cut(A, B);
            for (channel, kib) in channels[0].iter().zip(kibs).filter(|&(_, kib)| kib > 0) {
                world.send(client, channel, kib << 10);
            }
            world.run_for(Duration::from_millis(20));
            world.kill(B);
            world.mend(A, B);

            let client = world.add_client();
            world.set_deadline(client, seconds(3));
            for (channels, pause) in channels.iter().zip([seconds(10), seconds(60)]) {
                world.run_for(pause);
                for (channel, _) in channels.iter().zip(kibs).filter(|&(_, kib)| kib <= largest_served) {
                    attach_and_delete(world, client, channel);
                }
            }
            world.start(B);
        },
    );
}

/// An attach needs the same allowance as a commit. There is none for the moment in which a checkpoint has written the
/// entries a second time, so it is tried for a second.
fn attach_and_delete(world: &mut World, client: ClientId, subject: &Subject) {
    let mut tries = 0;
    loop {
        let (attach, _) = world.attach(client, subject, GROUP);
        match world.outcome(attach) {
            Ok(_) => break,
            Err(refusal) if refusal.code() == Code::Overloaded && tries < 4 => tries += 1,
            Err(failure) => panic!("an attach ended as {failure:?}"),
        }
        world.run_for(Duration::from_millis(250));
    }
    let delete = world.call(client, subject, None, |channel| Operation::Delete { channel, force: true });
    world.outcome(delete).unwrap();
}

#[test]
fn calls_go_on_after_a_death_in_a_burst_of_sends() {
    // This is as much as 40 MiB would be beside the real reserve.
    die_in_a_burst(DISK / 2, [20; 4], 20);
}

#[test]
fn a_shard_that_could_catch_up_leaves_room_for_the_logs_of_those_that_cannot() {
    for backlog_kib in [300, 400, 500] {
        die_in_a_burst(backlog_kib << 10, [20; 4], 20);
    }
}

#[test]
fn sends_that_do_not_fit_stop_only_their_own_shard() {
    for largest in [40, 45, 50, 55, 100] {
        die_in_a_burst(DISK / 2, [0, 25, 30, largest], 30);
    }
}

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "no leader answered by the deadline")]
fn calls_go_on_after_a_death_in_a_burst_that_does_not_fit() {
    die_in_a_burst(DISK / 2, [0, 25, 30, 100], 100);
}

#[test]
fn deletes_go_on_although_the_leader_has_reclaimed_its_last_committed_entries() {
    reclaim_the_last_committed_entries(|_| {});
}

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "no leader answered by the deadline")]
fn deletes_go_on_although_the_leader_restarts_after_reclaiming_its_last_committed_entries() {
    reclaim_the_last_committed_entries(|world| {
        world.kill(A);
        world.start(A);
        world.run_for(seconds(1));
        // Otherwise A would wait for its dead witness, with or without a burst.
        world.vouch(A);
    });
}

/// The burst fits, but makes A reclaim the segment with the last entries that it does not know B to have.
fn reclaim_the_last_committed_entries(afterwards: impl Fn(&mut World)) {
    for backlog_bytes in [DISK / 2, 100 << 10] {
        play_crowded(
            (3, 4),
            |it| it,
            |world, crowd| {
                world.leave_free(C, RESERVE * 3 / 4);
                crowd.send(world, backlog_bytes);
                let client = world.add_client();
                let channels = world.one_in_each_shard("late");
                world.run_for(seconds(1));
                for channel in channels.iter().rev() {
                    let send = world.send(client, channel, 10);
                    world.outcome(send).unwrap();
                }
                world.cut(A, B);
                world.cut(B, A);
                for channel in &channels {
                    world.send(client, channel, 15 << 10);
                }
                world.run_for(Duration::from_millis(20));
                world.kill(B);
                world.run_for(seconds(1));
                world.pause(C);
                world.run_for(seconds(2));
                afterwards(world);
                world.unpause(C);
                world.run_for(seconds(20));

                let client = world.add_client();
                for channel in &channels {
                    let delete = world
                        .call(client, channel, None, |channel| Operation::Delete { channel, force: true });
                    world.outcome(delete).unwrap();
                }
                world.mend(A, B);
                world.mend(B, A);
                world.start(B);
            },
        );
    }
}

/// This bug is open, and is among the known issues. C's disk has room, since it has discarded its copy.
#[test]
#[should_panic(expected = "no commit was taken for 20 s")]
fn commits_go_on_beyond_the_limit_of_a_log_only_replica() {
    play(|world, crowd| {
        let reader = until_log_only(world, crowd, B);
        let (position, mut taken_at) = (reader.committed.unwrap(), world.now());
        for _ in 0..3_000 {
            let commit = world.call_hold(reader.hold, HoldOperation::Commit(position));
            if world.outcome(commit).is_ok() {
                taken_at = world.now();
            }
            assert!(world.now() < taken_at + seconds(20), "no commit was taken for 20 s");
            world.run_for(Duration::from_millis(100));
        }
        world.start(B);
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

/// This bug is open, and is among the known issues.
#[test]
#[should_panic(expected = "no leader answered by the deadline")]
fn commits_go_on_if_both_other_nodes_restart_just_as_one_fails() {
    play(|world, crowd| commit_after_restarts(world, crowd, A, &[B, C]));
}
