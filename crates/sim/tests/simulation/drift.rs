//! One node's clocks drift, at a rate that its own checks may not notice. That must change nothing for anybody.

use std::time::Duration;

use runnel_client::protocol::{Operation, Suspension};
use runnel_sim::{ClientId, DRIFTING, EPOCH, Failure, Setup, World, simulate_all};

use crate::cast::*;
use crate::leaps::{assert_log_error, step_clocks};

/// Plays a script for each way to drift. It gets a function that begins the drift of A's clocks.
fn play_drifts(percents: &[i64], script: impl Fn(&mut World, ClientId, &dyn Fn(&mut World))) {
    for (&percent, with_monotonic) in percents.iter().flat_map(|it| [(it, false), (it, true)]) {
        println!("{percent}%, with the monotonic clock: {with_monotonic}");
        let drift = |world: &mut World| world.drift_clock(A, percent, with_monotonic);
        play_so_often(2, |seed| Setup::plain(3, seed), |world, client| script(world, client, &drift));
    }
}

fn assert_time_stays_right(world: &mut World, client: ClientId, span: Duration) {
    let end = world.now() + span;
    while world.now() < end {
        assert_log_error(world, client, 0);
        world.run_for(Duration::from_millis(200));
    }
}

#[test]
fn drawn_seeds_with_a_drifting_clock_keep_every_promise() {
    let campaign = simulate_all(std::slice::from_ref(&(DRIFTING..DRIFTING + 100)));
    // This seed is expected to fail in this way, and in no other. See `..._lengthens_no_suspension` for its bug.
    let is_known = |failure: &&Failure| {
        failure.seed == DRIFTING + 29
            && failure.message.starts_with("a suspension has a resume time that nobody asked for\n")
            && failure.message.matches("VIOLATED").count() == 1
            && failure.message.contains("VIOLATED (1)")
    };
    let unknown: Vec<&Failure> = campaign.failures.iter().filter(|it| !is_known(it)).collect();
    assert!(unknown.is_empty(), "{unknown:#?}");
}

#[test]
fn a_clock_that_drifts_while_its_node_is_cut_off_does_not_reach_the_log() {
    for before_cut in [0, 10].map(seconds) {
        play_drifts(&[8, -8, 30, -30, 100], |world, client, drift| {
            drift(world);
            assert_time_stays_right(world, client, before_cut);
            world.isolate(A);
            world.run_for(seconds(50));
            world.rejoin(A);
            assert_time_stays_right(world, client, seconds(10));
            world.run_until("A leads again", seconds(10), |world| world.leader(SHARD) == Some(A));
            assert_time_stays_right(world, client, seconds(2));
        });
    }
}

#[test]
fn a_clock_that_was_outvoted_is_not_believed_when_its_node_returns_to_only_one_other() {
    play_drifts(&[8, -8, 30, -30], |world, client, drift| {
        drift(world);
        world.run_for(seconds(20));
        world.isolate(A);
        world.run_for(seconds(30));
        world.mend(A, B);
        world.mend(B, A);
        assert_time_stays_right(world, client, seconds(15));
    });
}

#[test]
fn a_leader_that_hears_only_one_other_clock_makes_way_for_a_node_that_hears_two() {
    play_drifts(&[8, -8], |world, client, drift| {
        world.cut(A, C);
        world.cut(C, A);
        world.run_for(seconds(1));
        drift(world);
        world.run_for(seconds(20));
        assert_eq!(world.leader(SHARD), Some(B));
        assert_time_stays_right(world, client, seconds(2));
    });
}

#[test]
fn a_clock_that_gains_while_the_third_node_is_down_ends_no_suspension_early() {
    play_drifts(&[8, 30], |world, client, drift| {
        world.kill(C);
        drift(world);
        let (message, asked) = (world.sent(client), world.now());
        let suspension = Suspension::For(seconds(30));
        let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
        world.outcome(suspend).unwrap();
        let hold = world.attached(client);
        // B then has a clock that nobody has watched, and A one that has never jumped.
        world.pause(B);
        world.run_for(seconds(10));
        world.unpause(B);
        world.run_for(asked + seconds(30) - world.now());
        assert_eq!(world.hold(hold).taken, []);
        world.await_message(hold, message);
    });
}

#[test]
fn two_suspended_machines_do_not_outvote_one_that_kept_running_through_a_leap() {
    play(3, |world, client| {
        world.sent(client);
        step_clocks(world, &[A], 3_600_000);
        world.run_for(seconds(3));
        [B, C].into_iter().for_each(|node| world.pause(node));
        world.run_for(seconds(30));
        for node in [B, C] {
            world.hold_back_monotonic_clock(node, seconds(30));
            world.unpause(node);
        }
        world.run_for(seconds(2));
        step_clocks(world, &[A], 0);
        world.run_for(seconds(2));
        assert_time_stays_right(world, client, seconds(3));
    });
}

#[test]
fn a_clock_that_drifts_while_all_clocks_have_leapt_changes_nothing() {
    for (leap, drifts_first) in [(-60_000, true), (-60_000, false), (60_000, true), (60_000, false)] {
        play_drifts(&[8, -8, 30, -30], |world, client, drift| {
            if drifts_first {
                drift(world);
                world.run_for(seconds(10));
            }
            let (message, ends) = (world.sent(client), world.now() + seconds(20));
            let suspension = Suspension::For(seconds(20));
            let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
            world.outcome(suspend).unwrap();
            let hold = world.attached(client);
            step_clocks(world, &[A, B, C], leap);
            world.run_for(seconds(1));
            drift(world);
            assert_time_stays_right(world, client, seconds(17));
            world.run_for(ends - Duration::from_millis(250) - world.now());
            assert_eq!(world.hold(hold).taken, []);
            world.run_for(Duration::from_millis(650));
            assert_eq!(world.hold(hold).taken, [message]);
            step_clocks(world, &[B, C], 0);
            assert_time_stays_right(world, client, seconds(3));
        });
    }
}

/// This bug is open, and is among the README's known issues.
#[test]
#[should_panic(expected = "the log's time is out by")]
fn a_clock_that_drifts_during_a_leap_while_the_third_node_is_down_changes_nothing() {
    play_drifts(&[8], |world, client, drift| {
        step_clocks(world, &[A, B, C], -60_000);
        world.kill(C);
        drift(world);
        assert_time_stays_right(world, client, seconds(20));
    });
}

/// This bug is open, and is among the README's known issues.
#[test]
#[should_panic(expected = "the log's time is out by")]
fn a_clock_that_drifts_while_only_the_others_have_leapt_changes_nothing() {
    play_drifts(&[8], |world, client, drift| {
        step_clocks(world, &[B, C], -60_000);
        drift(world);
        assert_time_stays_right(world, client, seconds(20));
    });
}

/// This bug is open, and is among the README's known issues.
#[test]
#[should_panic(expected = "a suspension has a resume time that nobody asked for")]
fn a_clock_that_gains_while_the_third_node_is_down_lengthens_no_suspension() {
    play_drifts(&[8], |world, client, drift| {
        world.kill(C);
        drift(world);
        world.run_for(seconds(20));
        world.sent(client);
        let suspension = Suspension::For(seconds(1));
        let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
        world.outcome(suspend).unwrap();
        let _ = world.inspect(client, &chat());
    });
}

#[test]
fn a_leader_whose_two_clocks_jump_an_hour_together_stamps_nothing_with_that_time() {
    play(3, |world, client| {
        world.sent(client);
        world.send(client, &chat(), 1);
        world.step_both_clocks(A, seconds(3_600));
        assert_time_stays_right(world, client, seconds(10));
    });
}

/// Stops A's wall clock. From the start of a millisecond on, no rounding moves it.
fn stop_wall_clock(world: &mut World) {
    world.run_for(Duration::from_millis(world.now().as_millis() as u64 + 1) - world.now());
    world.drift_clock(A, -100, false);
}

#[test]
fn a_node_whose_wall_clock_has_stopped_judges_tokens_by_the_clusters_time() {
    play(3, |world, _| {
        stop_wall_clock(world);
        world.run_for(seconds(10));
        let error = world.time_for_tokens(A).unwrap() as i64 - (EPOCH + world.now()).as_millis() as i64;
        assert!(error.abs() <= 400, "tokens are judged by a time that is out by {error} ms");
    });
}

#[test]
fn a_wall_clock_that_stops_while_the_third_node_is_down_does_not_stop_the_log() {
    play(3, |world, client| {
        world.kill(C);
        stop_wall_clock(world);
        world.run_for(seconds(10));
        assert_time_stays_right(world, client, seconds(5));
    });
}
