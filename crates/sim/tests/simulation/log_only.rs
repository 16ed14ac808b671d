//! One voter is down, and another has a full disk and is too far behind to catch up. Commits and deletes must go on, and
//! must outlive whatever happens next. Every script ends by reading all channels back.

use std::time::Duration;

use runnel_client::diagnosis::Cause;
use runnel_client::protocol::{HoldOperation, Operation};
use runnel_client::{Code, Failure, NodeId, Position, ShardId};
use runnel_proto::wire::replica_status::Repair;
use runnel_sim::{ClientId, Crowd, Damage, HoldId, Subject, World};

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

    /// Starts the absent node, and requires a commit within 10 s. Then it reads the chat back.
    fn assert_is_served_once_back(&mut self, world: &mut World, absent: NodeId) {
        world.start(absent);
        world.run_for(seconds(9));
        world.set_deadline(self.client, seconds(1));
        self.commit_one(world);
        self.assert_commits_are_kept(world);
        world.read_all(self.client, &chat());
    }
}

/// Fills C's disk, and sends much more than it has room for.
fn leave_c_behind(world: &mut World, crowd: &mut Crowd) -> Reader {
    // This sets the size of C's disk, which must hold a copy once the messages have been deleted.
    crowd.send(world, DISK / 13);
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
    play_a_death_in_a_burst(backlog_bytes, &[kibs], |world, client, channels| {
        for (channels, pause) in channels.iter().zip([seconds(10), seconds(60)]) {
            world.run_for(pause);
            for (channel, _) in channels.iter().zip(kibs).filter(|&(_, kib)| kib <= largest_served) {
                attach_and_delete(world, client, channel);
            }
        }
        world.start(B);
    });
}

/// `afterwards` gets two channels in each shard, which have a message. The burst goes to the first of them, in rounds of so many KiB.
fn play_a_death_in_a_burst(
    backlog_bytes: u64,
    rounds: &[[usize; 4]],
    afterwards: impl Fn(&mut World, ClientId, &[Vec<Subject>; 2]),
) {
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
            for &kibs in rounds {
                for (channel, kib) in channels[0].iter().zip(kibs).filter(|&(_, kib)| kib > 0) {
                    world.send(client, channel, kib << 10);
                }
                world.run_for(Duration::from_millis(20));
            }
            world.kill(B);
            world.mend(A, B);

            let client = world.add_client();
            world.set_deadline(client, seconds(3));
            afterwards(world, client, &channels);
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
fn calls_go_on_after_a_death_in_a_long_burst_of_small_sends() {
    play_a_death_in_a_burst(DISK / 2, &[[3; 4]; 12], |world, client, channels| {
        world.run_for(seconds(10));
        channels[0].iter().for_each(|channel| attach_and_delete(world, client, channel));
        world.start(B);
    });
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

/// A known issue.
#[test]
#[should_panic(expected = "an attach ended as")]
fn calls_go_on_after_a_death_in_a_burst_that_does_not_fit() {
    die_in_a_burst(DISK / 2, [0, 25, 30, 100], 100);
}

/// Promise 12 for a shard that waits because C is full and another node is down.
#[track_caller]
fn assert_status_blames_c_and(world: &World, down: NodeId, shard: ShardId) {
    assert_status_explains(world, shard, &[(Cause::Down, down), (Cause::DiskFull, C)]);
}

/// Starts the absent node. Within 10 s, the channels must be read back and deleted.
fn assert_b_s_return_ends_the_wait(world: &mut World, channels: &[Subject]) {
    world.start(B);
    let (client, began) = (world.add_client(), world.now());
    for channel in channels {
        world.read_all(client, channel);
        attach_and_delete(world, client, channel);
    }
    assert!(world.now() < began + seconds(10), "a shard has waited for {:?}", world.now() - began);
}

#[test]
fn a_shard_whose_burst_does_not_fit_says_why_it_waits_and_loses_nothing() {
    play_a_death_in_a_burst(DISK / 2, &[[0, 25, 30, 100]], |world, client, channels| {
        for (channels, pause) in channels.iter().zip([seconds(10), seconds(60)]) {
            world.run_for(pause);
            channels[..3].iter().for_each(|channel| attach_and_delete(world, client, channel));
            let (attach, _) = world.attach(client, &channels[3], GROUP);
            if has_timed_out(world.outcome(attach)) {
                assert_status_blames_c_and(world, B, ShardId(4));
            }
        }
        assert_b_s_return_ends_the_wait(world, &channels.each_ref().map(|it| it[3].clone()));
    });
}

#[test]
fn deletes_go_on_although_the_leader_has_reclaimed_its_last_committed_entries() {
    reclaim_the_last_committed_entries(
        |_| {},
        |world, client, channels| {
            for channel in channels {
                let delete =
                    world.call(client, channel, None, |channel| Operation::Delete { channel, force: true });
                world.outcome(delete).unwrap();
            }
            world.mend(A, B);
            world.mend(B, A);
            world.start(B);
        },
    );
}

#[test]
fn a_leader_that_restarts_after_reclaiming_its_last_committed_entries_says_why_it_waits_and_loses_nothing() {
    let restart = |world: &mut World| {
        world.kill(A);
        world.start(A);
        world.run_for(seconds(1));
        // Otherwise A would wait for its dead witness, with or without a burst.
        world.vouch(A);
    };
    reclaim_the_last_committed_entries(restart, |world, client, channels| {
        // These deletes are of other channels, so that those of the burst are left to be read back.
        for (shard, channel) in (1..).zip(world.one_in_each_shard("a")) {
            let delete =
                world.call(client, &channel, None, |channel| Operation::Delete { channel, force: true });
            if has_timed_out(world.outcome(delete)) {
                assert_status_blames_c_and(world, B, ShardId(shard));
            }
        }
        world.mend(A, B);
        world.mend(B, A);
        assert_b_s_return_ends_the_wait(world, channels);
    });
}

/// The burst fits, but makes A reclaim the segment with the last entries that it does not know B to have.
/// `meanwhile` runs while C is paused, and `afterwards` 20 s later, with the channels of the burst.
fn reclaim_the_last_committed_entries(
    meanwhile: impl Fn(&mut World),
    afterwards: impl Fn(&mut World, ClientId, &[Subject]),
) {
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
                meanwhile(world);
                world.unpause(C);
                world.run_for(seconds(20));

                let client = world.add_client();
                afterwards(world, client, &channels);
            },
        );
    }
}

/// C's disk has room, since it has discarded its copy.
#[test]
fn a_shard_at_the_limit_of_a_log_only_replica_says_why_it_waits_and_keeps_its_commits() {
    play(|world, crowd| {
        let mut reader = until_log_only(world, crowd, B);
        let (position, mut taken_at) = (reader.committed.unwrap(), world.now());
        for _ in 0..3_000 {
            let commit = world.call_hold(reader.hold, HoldOperation::Commit(position));
            match world.outcome(commit) {
                Err(Failure::Refused(refusal)) if refusal.code() == Code::Overloaded => {}
                outcome if has_timed_out(outcome.clone()) => {}
                _ => taken_at = world.now(),
            }
            if world.now() >= taken_at + seconds(10) {
                assert_status_blames_c_and(world, B, SHARD);
            }
            world.run_for(Duration::from_millis(100));
        }
        reader.assert_is_served_once_back(world, B);
    });
}

/// Kills `down` and restarts some others at that moment, as an operator vouches for their disks.
fn restart_at_a_death(world: &mut World, crowd: &mut Crowd, down: NodeId, restarted: &[NodeId]) -> Reader {
    let reader = leave_c_behind(world, crowd);
    world.kill(down);
    restarted.iter().for_each(|&node| world.kill(node));
    restarted.iter().for_each(|&node| world.start(node));
    world.run_for(seconds(3));
    restarted.iter().for_each(|&node| world.vouch(node));
    reader
}

#[test]
fn commits_go_on_if_the_full_node_restarts_just_as_another_fails() {
    for down in [A, B] {
        play(|world, crowd| {
            let mut reader = restart_at_a_death(world, crowd, down, &[C]);
            reader.commit_one(world);
            reader.assert_commits_are_kept(world);
        });
    }
}

#[test]
fn two_nodes_that_restart_just_as_the_third_fails_say_why_they_wait_and_lose_nothing() {
    play(|world, crowd| {
        let mut reader = restart_at_a_death(world, crowd, A, &[B, C]);
        world.await_message(reader.hold, reader.unread[0]);
        let commit = world.call_hold(reader.hold, HoldOperation::Commit(reader.unread.remove(0)));
        if has_timed_out(world.outcome(commit)) {
            assert_status_blames_c_and(world, A, SHARD);
        }
        reader.assert_is_served_once_back(world, A);
    });
}

#[test]
fn both_halves_of_a_split_that_the_full_node_has_missed_go_on_and_no_further_split_is_taken() {
    play(|world, crowd| {
        let mut reader = leave_c_behind(world, crowd);
        world.ask(reader.client, Operation::SplitShard(SHARD)).unwrap();
        world.run_for(seconds(3));
        world.kill(B);
        world.run_for(seconds(20));
        reader.commit_one(world);
        assert_eq!(world.ask(reader.client, Operation::SplitShard(SHARD)), Err(Code::Unsafe));
        for subject in crowd.subjects() {
            assert!(!world.inspect(reader.client, &subject).is_err_and(|it| it.code() == Code::Unavailable));
        }
    });
}

#[test]
fn no_split_is_taken_beside_a_full_disk_and_a_hung_one() {
    play(|world, crowd| {
        let reader = leave_c_behind(world, crowd);
        world.hang_disk(B);
        world.send(reader.client, &chat(), 10);
        world.run_for(seconds(20));
        assert_eq!(world.ask(reader.client, Operation::SplitShard(SHARD)), Err(Code::Unsafe));
        world.release_disk(B);
    });
}

#[test]
fn a_copy_that_is_kept_for_its_upper_half_is_not_discarded_before_that_has_been_copied() {
    play(|world, crowd| {
        crowd.send(world, DISK / 4);
        world.kill(C);
        crowd.send(world, DISK / 20);
        let client = world.add_client();
        world.ask(client, Operation::SplitShard(SHARD)).unwrap();
        world.run_for(seconds(30));
        for node in [A, B] {
            world.kill(node);
            world.start(node);
            world.run_for(seconds(5));
        }
        [A, B].into_iter().for_each(|node| world.slow_link(node, C, seconds(1) / 20));
        world.start(C);
        world.run_until("C serves", seconds(20), |world| !world.is_waiting(C));
        world.run_for(seconds(1) / 2);
        world.kill(B);
        let has_child = |world: &mut World| world.status(C).is_some_and(|it| it.replicas.len() == 3);
        world.run_until("C has put the lower half off", seconds(60), has_child);
        world.leave_free(C, RESERVE);
        world.run_for(seconds(30));
        assert_eq!(world.counter(C, "copies_discarded"), 0);
        world.start(B);
    });
}

/// Kills B just after it has told A of a tombstone in the upper half of the hashes. A is left with one of two intact copies.
fn lose_b_while_it_lacks_a_message(world: &mut World, meanwhile: impl FnOnce(&mut World, ClientId)) {
    let mut names = (0..).map(|number| format!("upper-{number}"));
    let name = names.find(|name| runnel_proto::name::hash(b"", name.as_bytes()) > 1 << 31).unwrap();
    let client = world.add_client();
    let body = world.stored_body(client, &Subject::new("default", &name));
    meanwhile(world, client);
    world.slow_link(A, B, seconds(1) / 5);
    world.cut(C, B);
    assert!(world.damage_each_copy(B, &body, Damage::Flip));
    world.run_until("B finds the damage", seconds(60), |world| world.gauge(B, "missing_messages") > 0);
    world.run_for(Duration::from_millis(150));
    world.kill(B);
    world.mend(C, B);
}

fn start_vouched(world: &mut World, node: NodeId) {
    world.start(node);
    world.run_for(seconds(1));
    [node, A].into_iter().for_each(|node| world.vouch(node));
}

/// Leaves C down, and in need of a transfer that has only the lower half.
fn miss_a_split_and_lose_b(world: &mut World, crowd: &mut Crowd) {
    lose_b_while_it_lacks_a_message(world, |world, client| {
        crowd.send(world, DISK / 4);
        world.kill(C);
        crowd.send(world, DISK / 20);
        world.ask(client, Operation::SplitShard(SHARD)).unwrap();
        world.run_for(seconds(30));
        for node in [A, B] {
            world.kill(node);
            world.start(node);
            world.run_for(seconds(5));
        }
    });
    world.run_for(seconds(10));
}

#[test]
fn a_copy_from_before_a_split_is_not_discarded_although_neither_half_fits_beside_it() {
    play(|world, crowd| {
        miss_a_split_and_lose_b(world, crowd);
        world.leave_free(C, RESERVE);
        start_vouched(world, C);
        world.run_for(seconds(40));
        assert_ne!(world.replica(C, SHARD).unwrap().applied_index, 0, "C has discarded its copy");
        assert_status_blames_c_and(world, B, SHARD);
        world.start(B);
    });
}

#[test]
fn a_copy_that_is_kept_for_its_upper_half_is_still_kept_after_a_restart() {
    play(|world, crowd| {
        miss_a_split_and_lose_b(world, crowd);
        world.slow_link(A, C, seconds(1) / 20);
        start_vouched(world, C);
        let has_child = |world: &mut World| world.status(C).is_some_and(|it| it.replicas.len() == 3);
        world.run_until("C has put the lower half off", seconds(60), has_child);
        world.run_for(seconds(1) / 10);
        world.kill(C);
        world.start(C);
        for _ in 0..400 {
            world.leave_free(C, RESERVE);
            world.run_for(seconds(1) / 10);
            world.vouch(C);
        }
        assert_ne!(world.replica(C, SHARD).unwrap().applied_index, 0, "C has discarded its copy");
        world.start(B);
    });
}

#[test]
fn a_copy_is_not_discarded_while_the_absent_replica_lacks_one_of_its_messages() {
    play(|world, crowd| {
        lose_b_while_it_lacks_a_message(world, |world, _| _ = leave_c_behind(world, crowd));
        world.run_for(seconds(40));
        assert_ne!(world.replica(C, SHARD).unwrap().applied_index, 0, "C has discarded its copy");
        assert_status_blames_c_and(world, B, SHARD);
        world.start(B);
    });
}

#[test]
fn commits_go_on_if_a_full_node_that_has_missed_a_split_restarts_just_as_another_fails() {
    play(|world, crowd| {
        let mut reader = leave_c_behind(world, crowd);
        world.ask(reader.client, Operation::SplitShard(SHARD)).unwrap();
        world.run_for(seconds(3));
        [B, C].into_iter().for_each(|node| world.kill(node));
        start_vouched(world, C);
        world.run_for(seconds(20));
        assert_eq!(world.counter(C, "copies_discarded"), 1);
        reader.commit_one(world);
    });
}

const UPPER: ShardId = ShardId(2);

/// Has B fail before it gets a split's entry, so that only C could help to commit that.
fn until_a_split_needs_a_log_only_replica(world: &mut World, crowd: &mut Crowd) -> Reader {
    let reader = leave_c_behind(world, crowd);
    world.slow_link(A, B, seconds(1) / 10);
    world.administer(reader.client, Operation::SplitShard(SHARD));
    world.run_until("the split is due", seconds(10), |world| world.cluster().shard(UPPER).is_some());
    world.cut_power(B);
    world.run_for(seconds(30));
    assert_eq!(world.counter(C, "copies_discarded"), 1);
    reader
}

#[test]
fn a_half_that_was_split_off_beside_a_log_only_replica_outlives_the_leaders_disk() {
    // The first is room for one half.
    for room in [RESERVE + DISK * 3 / 5, DISK] {
        play(|world, crowd| {
            until_a_split_needs_a_log_only_replica(world, crowd);
            world.leave_free(C, room);
            world.run_for(seconds(60));
            world.kill(A);
            world.start(B);
            world.run_for(seconds(1));
            assert!(world.wipe(A));
            world.start(A);
            world.leave_free(C, DISK);
            world.run_until("the upper half has a leader", seconds(60), |it| it.leader(UPPER).is_some());
        });
    }
}

#[test]
fn a_split_that_needs_a_log_only_replica_says_why_it_waits_and_ends_with_room_or_the_absent_node() {
    for returns in [false, true] {
        play(|world, crowd| {
            let mut reader = until_a_split_needs_a_log_only_replica(world, crowd);
            assert_eq!(world.counter(A, "splits"), 0);
            assert_status_blames_c_and(world, B, SHARD);
            match returns {
                true => world.start(B),
                false => world.leave_free(C, 2 * DISK),
            }
            world.run_until("the upper half has a leader", seconds(20), |it| it.leader(UPPER).is_some());
            reader.commit_one(world);
            reader.assert_commits_are_kept(world);
        });
    }
}

/// C's last entry is where A's log begins, and C has forgotten that it is committed.
#[test]
fn a_log_only_replica_goes_on_after_it_and_its_leader_have_restarted() {
    play(|world, crowd| {
        let mut reader = until_log_only(world, crowd, B);
        reader.commit_one(world);
        world.kill(C);
        // A takes a checkpoint meanwhile.
        world.run_for(seconds(60));
        world.kill(A);
        // B is a witness again, but has no room for the transfer that it needs.
        world.leave_free(B, RESERVE / 4);
        [A, B, C].into_iter().for_each(|node| world.start(node));
        reader.commit_one(world);
        reader.assert_commits_are_kept(world);
    });
}
