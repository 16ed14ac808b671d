//! Most wall clocks leap at once. A false leap must change nothing, and a real one must be followed in the end.

use std::time::Duration;

use runnel_client::protocol::{HoldOperation, Operation, Suspension};
use runnel_client::wire::form::Expiry;
use runnel_client::wire::{Append, Form};
use runnel_client::{NodeId, Reply, Start, TopicChange};
use runnel_sim::{ClientId, EPOCH, LEAPING, Setup, Subject, Terms, World, simulate_all};

use crate::cast::*;
use crate::gaps::{has_message, stream};

pub const DAY_MS: i64 = 24 * HOUR_MS;
const ALL: [NodeId; 3] = [A, B, C];
pub const TOLERANCE_MS: i64 = 400;

/// The channel in which [`log_errors`] takes the time.
pub fn probe() -> Subject {
    Subject::new("default", "probe")
}

/// How many milliseconds two times are ahead of the true time: a new message's, and the one that its `idle` counts from.
pub fn log_errors(world: &mut World, client: ClientId) -> [i64; 2] {
    let probe = probe();
    let send = |world: &mut World| {
        let send = world.send(client, &probe, 1);
        world.outcome(send).unwrap();
    };
    // The first send waits out any election, so that the second is stamped promptly.
    send(world);
    send(world);
    let now = (EPOCH + world.now()).as_millis() as i64;
    let active_at = world.inspect(client, &probe).unwrap().active_at;
    let read = world.call(client, &probe, None, |probe| Operation::Read(probe, Start::Last(1), 1));
    let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
    [page.messages[0].time, active_at].map(|time| time as i64 - now)
}

#[track_caller]
pub fn assert_log_error(world: &mut World, client: ClientId, expected: i64) {
    for error in log_errors(world, client) {
        assert!(
            (error - expected).abs() <= TOLERANCE_MS,
            "the log's time is out by {error} ms, not {expected}"
        );
    }
}

pub fn step_clocks(world: &mut World, nodes: &[NodeId], millis: i64) {
    nodes.iter().for_each(|&node| world.step_clock(node, millis));
}

/// Runs a script on a cluster whose time is going to be wrong, which the judge of histories would not accept.
pub fn unjudged(nodes: u32, script: impl Fn(&mut World, ClientId)) {
    for seed in 0..2 {
        let mut world = World::ready(Setup::plain(nodes, seed));
        let client = world.add_client();
        script(&mut world, client);
    }
}

/// Has two clocks or three leap a day either way around `fault`. A suspension must last, and the time stay right.
fn assert_survives_leaps(fault: impl Fn(&mut World)) {
    for (nodes, leap) in [(&ALL[..], DAY_MS), (&ALL[..], -DAY_MS), (&ALL[..2], DAY_MS), (&ALL[1..], -DAY_MS)]
    {
        let script = |world: &mut World, client| {
            let (message, ends) = (world.sent(client), world.now() + seconds(60));
            let suspension = Suspension::Until(EPOCH + ends);
            let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
            assert!(matches!(world.outcome(suspend), Ok(Reply::Paused(_))));
            let hold = world.attached(client);

            step_clocks(world, nodes, leap);
            fault(world);
            world.await_whole();
            world.run_for(seconds(2));
            assert_log_error(world, client, 0);
            step_clocks(world, nodes, 0);
            world.run_for(seconds(1));
            assert_log_error(world, client, 0);

            world.run_for(ends - world.now() - Duration::from_millis(10));
            assert_eq!(world.hold(hold).taken, []);
            world.run_for(Duration::from_millis(500));
            assert_eq!(world.hold(hold).taken, [message]);
        };
        play_so_often(4, |seed| Setup::plain(3, seed), script);
    }
}

#[test]
fn drawn_seeds_with_leaps_keep_every_promise() {
    let campaign = simulate_all(std::slice::from_ref(&(LEAPING..LEAPING + 150)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
    assert!(campaign.coverage.count("broker: clock_leaps") > 150);
}

#[test]
fn a_leap_changes_nothing() {
    assert_survives_leaps(|_| {});
}

#[test]
fn a_small_leap_changes_nothing_although_every_node_has_long_been_cut_off() {
    for leap in [2_000, -2_000] {
        let script = |world: &mut World, client| {
            ALL.into_iter().for_each(|node| world.isolate(node));
            world.run_for(seconds(40));
            step_clocks(world, &ALL, leap);
            world.run_for(seconds(1));
            ALL.into_iter().for_each(|node| world.rejoin(node));
            world.run_for(seconds(5));
            assert_log_error(world, client, 0);
        };
        play_so_often(4, |seed| Setup::plain(3, seed), script);
    }
}

/// Pauses every node for 4 s, which `wake` ends with a leap of so many milliseconds. The time may then be behind, but
/// must not be ahead. Monotonic clocks run at `rate`, in millionths.
fn assert_ignores_a_leap_in_a_pause(leap: i64, rate: u64, wake: fn(&mut World, i64)) {
    play_a_leap_in_a_pause(leap, rate, wake, |world, client| {
        // `idle` counts from the latest bound, which is rightly ahead while the time is in doubt.
        let [error, _] = log_errors(world, client);
        assert!(error <= TOLERANCE_MS, "the log has followed the leap, by {error} ms");
        step_clocks(world, &ALL, 0);
    });
}

fn play_a_leap_in_a_pause(
    leap: i64,
    rate: u64,
    wake: fn(&mut World, i64),
    afterwards: impl Fn(&mut World, ClientId),
) {
    let setup = |seed| Setup { rate: rate..rate + 1, ..Setup::plain(3, seed) };
    play_so_often(4, setup, |world, client| {
        world.run_for(seconds(2));
        ALL.into_iter().for_each(|node| world.pause(node));
        world.run_for(seconds(4));
        wake(world, leap);
        world.run_for(seconds(1));
        afterwards(world, client);
    });
}

fn wake_with_all_clocks_ahead(world: &mut World, leap: i64) {
    step_clocks(world, &ALL, leap);
    ALL.into_iter().for_each(|node| world.unpause(node));
}

/// Gives B's clock the only vote: C's is in quarantine, and A wakes later.
fn wake_beside_an_empty_disk(world: &mut World, leap: i64) {
    world.step_clock(B, leap);
    world.step_clock(C, DAY_MS);
    assert!(world.wipe(B));
    world.start(B);
    world.unpause(C);
    world.run_for(Duration::from_millis(500));
    world.unpause(A);
}

#[test]
fn a_leap_of_more_than_a_quarter_of_a_pause_is_not_followed() {
    assert_ignores_a_leap_in_a_pause(1_300, 1_000_000, wake_with_all_clocks_ahead);
    assert_ignores_a_leap_in_a_pause(1_300, 1_000_000, wake_beside_an_empty_disk);
}

#[test]
fn a_leap_of_a_sixth_of_a_pause_is_not_taken_from_a_node_with_an_empty_disk() {
    assert_ignores_a_leap_in_a_pause(700, 1_000_000, wake_beside_an_empty_disk);
}

#[test]
fn a_leap_of_little_more_than_an_eighth_of_a_pause_is_not_followed() {
    for leap in [560, 700] {
        assert_ignores_a_leap_in_a_pause(leap, 1_000_000, wake_with_all_clocks_ahead);
    }
}

#[test]
fn a_leap_of_a_sixth_of_a_pause_is_not_followed_although_every_process_then_restarts() {
    assert_ignores_a_leap_in_a_pause(700, 1_000_000, |world, leap| {
        wake_with_all_clocks_ahead(world, leap);
        // An idle node would not save its bounds again, and the time since the pause would count as part of it.
        let client = world.add_client();
        for _ in 0..2 {
            world.run_for(seconds(1));
            world.sent(client);
        }
        world.run_for(Duration::from_millis(300));
        ALL.into_iter().for_each(|node| world.kill(node));
        ALL.into_iter().for_each(|node| world.start(node));
    });
}

/// Lets every node put a leap in quarantine, and keeps A away for long enough that its bounds widen to reach its clock.
fn wake_and_lose_a_node(world: &mut World, leap: i64, leave: fn(&mut World), come_back: fn(&mut World)) {
    wake_with_all_clocks_ahead(world, leap);
    let client = world.add_client();
    for _ in 0..2 {
        world.run_for(seconds(1));
        world.sent(client);
    }
    world.run_for(Duration::from_millis(300));
    leave(world);
    world.run_for(seconds(3));
    come_back(world);
    world.run_for(seconds(3));
}

#[test]
fn a_quarantine_outlasts_the_restart_of_one_node() {
    assert_ignores_a_leap_in_a_pause(560, 1_000_000, |world, leap| {
        wake_and_lose_a_node(world, leap, |world| world.kill(A), |world| world.start(A))
    });
}

#[test]
fn a_quarantine_outlasts_the_pause_of_one_node() {
    assert_ignores_a_leap_in_a_pause(560, 1_000_000, |world, leap| {
        wake_and_lose_a_node(world, leap, |world| world.pause(A), |world| world.unpause(A))
    });
}

/// The other side of the limit: what a slow monotonic clock misses in a pause is no leap.
#[test]
fn right_clocks_are_believed_at_once_after_a_pause_although_monotonic_clocks_lose() {
    let setup = |seed| Setup { rate: 910_000..910_001, ..Setup::plain(3, seed) };
    play_so_often(2, setup, |world, client| {
        for pause in [2, 4, 8].map(seconds) {
            world.run_for(seconds(2));
            ALL.into_iter().for_each(|node| world.pause(node));
            world.run_for(pause);
            ALL.into_iter().for_each(|node| world.unpause(node));
            assert_log_error(world, client, 0);
        }
    });
}

/// No wall clock is right, which the guarantees assume of a majority. Journal 994 shows that nothing can tell.
#[test]
fn a_leap_that_gaining_monotonic_clocks_hide_puts_the_time_out_by_no_more_than_the_leap() {
    const LEAP_MS: i64 = 700;
    play_a_leap_in_a_pause(LEAP_MS, 1_080_000, wake_with_all_clocks_ahead, |world, client| {
        // The log's time is a few milliseconds from the wall clocks' even when they are right.
        let limit = LEAP_MS + 10;
        world.allow_time_error(Duration::from_millis(limit as u64));
        for error in log_errors(world, client) {
            assert!((-TOLERANCE_MS..=limit).contains(&error), "the log's time is out by {error} ms");
        }
        world.sent(client);
        step_clocks(world, &ALL, 0);
        // To the nodes this is a leap back. They follow it after ten minutes, by running an eighth slow.
        world.run_for(seconds(610));
        assert_log_error(world, client, 0);
        world.sent(client);
        world.read_all(client, &probe());
    });
}

#[test]
fn the_leader_fails_during_a_leap() {
    assert_survives_leaps(|world| {
        world.cut_power(A);
        world.run_for(seconds(5));
        world.start(A);
    });
}

#[test]
fn every_process_restarts_during_a_leap() {
    assert_survives_leaps(|world| {
        world.run_for(seconds(1));
        ALL.into_iter().for_each(|node| world.kill(node));
        world.run_for(seconds(20));
        ALL.into_iter().for_each(|node| world.start(node));
    });
}

#[test]
fn the_clocks_leap_while_every_process_is_down() {
    assert_survives_leaps(|world| {
        ALL.into_iter().for_each(|node| world.kill(node));
        world.run_for(seconds(1));
        ALL.into_iter().for_each(|node| world.start(node));
    });
}

/// A and B have been down for so long that their bounds hide the last step. C's do not. It matters who is heard first.
#[test]
fn clocks_that_have_jumped_within_wide_bounds_have_served_no_quarantine() {
    for seed in 0..12 {
        println!("seed {seed}");
        let mut world = World::ready(Setup::plain(5, seed));
        let (client, all) = (world.add_client(), [1, 2, 3, 4, 5].map(NodeId));
        [A, B].into_iter().for_each(|node| world.kill(node));
        world.run_for(seconds(20));
        step_clocks(&mut world, &all, HOUR_MS);
        for node in [A, B] {
            world.isolate(node);
            world.start(node);
        }
        world.run_for(seconds(1));
        all[3..].iter().for_each(|&node| world.kill(node));
        step_clocks(&mut world, &all, 1_500);
        world.run_for(seconds(1));
        [A, B].into_iter().for_each(|node| world.rejoin(node));
        world.run_for(seconds(2));
        all[3..].iter().for_each(|&node| world.start(node));
        assert_log_error(&mut world, client, 0);
        step_clocks(&mut world, &all, 0);
        world.run_for(seconds(1));
        assert_log_error(&mut world, client, 0);
        world.finish(&[probe()]);
    }
}

#[test]
fn every_machine_reboots_in_turn_during_a_leap() {
    assert_survives_leaps(|world| {
        for node in [A, B] {
            world.cut_power(node);
            world.start(node);
            world.await_whole();
        }
        world.cut_power(C);
        world.start(C);
    });
}

#[test]
fn two_machines_reboot_during_a_leap_and_hear_each_other_before_the_third() {
    assert_survives_leaps(|world| {
        world.run_for(seconds(1));
        world.kill(C);
        [A, B].into_iter().for_each(|node| world.cut_power(node));
        [A, B].into_iter().for_each(|node| world.start(node));
        world.run_for(seconds(1));
        world.start(C);
    });
}

#[test]
fn two_machines_reboot_during_a_leap_while_the_third_keeps_running() {
    assert_survives_leaps(|world| {
        [A, B].into_iter().for_each(|node| world.cut_power(node));
        world.run_for(seconds(1));
        [A, B].into_iter().for_each(|node| world.start(node));
    });
}

#[test]
fn a_machine_whose_clock_has_leapt_too_joins_during_a_leap() {
    play(3, |world, client| {
        step_clocks(world, &ALL, DAY_MS);
        let joiner = world.joined("");
        world.step_clock(joiner, DAY_MS);
        world.cut_power(joiner);
        world.start(joiner);
        world.run_for(seconds(10));
        assert!(!world.is_waiting(joiner));
        assert_log_error(world, client, 0);
    });
}

#[test]
fn a_single_node_ignores_a_leap_even_if_it_restarts() {
    play(1, |world, client| {
        world.step_clock(A, DAY_MS);
        world.run_for(seconds(1));
        assert_log_error(world, client, 0);
        world.kill(A);
        world.run_for(seconds(20));
        world.start(A);
        assert_log_error(world, client, 0);
        world.step_clock(A, 0);
    });
}

#[test]
fn a_leap_that_lasts_ten_minutes_is_followed_even_if_processes_restart_meanwhile() {
    for (nodes, leaping) in [(1, &ALL[..1]), (2, &ALL[..2]), (3, &ALL[1..]), (3, &ALL[..])] {
        unjudged(nodes, |world, client| {
            let follows_at = world.now() + seconds(600);
            step_clocks(world, leaping, DAY_MS);
            world.run_for(seconds(300));
            leaping.iter().for_each(|&node| world.kill(node));
            leaping.iter().for_each(|&node| world.start(node));
            world.run_for(follows_at - seconds(1) - world.now());
            assert_log_error(world, client, 0);
            world.run_for(seconds(2));
            assert_log_error(world, client, DAY_MS);
        });
    }
}

#[test]
fn a_lasting_leap_backwards_is_followed_by_running_slowly() {
    unjudged(3, |world, client| {
        step_clocks(world, &ALL, -5_000);
        world.run_for(seconds(599));
        assert_log_error(world, client, 0);
        world.run_for(seconds(17));
        assert_log_error(world, client, -2_000);
        world.run_for(seconds(60));
        assert_log_error(world, client, -5_000);
    });
}

#[test]
fn a_cluster_that_was_switched_off_for_a_day_believes_its_clocks_at_once() {
    unjudged(3, |world, client| {
        world.sent(client);
        ALL.into_iter().for_each(|node| world.cut_power(node));
        step_clocks(world, &ALL, DAY_MS);
        ALL.into_iter().for_each(|node| world.start(node));
        assert_log_error(world, client, DAY_MS);
    });
}

#[test]
fn suspended_machines_learn_the_time_at_once_from_one_that_kept_running() {
    for suspended in [&[A][..], &[A, B]] {
        unjudged(3, |world, client| {
            // The simulator times unwitnessed writes by the true clock, so none may be left when a monotonic one stops.
            world.run_for(seconds(2));
            suspended.iter().for_each(|&node| world.pause(node));
            world.run_for(seconds(30));
            suspended.iter().for_each(|&node| world.hold_back_monotonic_clock(node, seconds(30)));
            suspended.iter().for_each(|&node| world.unpause(node));
            world.run_for(seconds(2));
            world.kill(C);
            assert_log_error(world, client, 0);
        });
    }
}

#[test]
fn a_suspension_until_a_time_does_not_end_early_after_clocks_have_been_set_right() {
    for (corrected, wait, reboots) in
        [(&ALL[..], 2, false), (&ALL[1..], 2, false), (&ALL[..], 620, false), (&ALL[..], 5, true)]
    {
        unjudged(3, |world, client| {
            let message = world.sent(client);
            // Nodes cannot tell this from a correction, so the client goes by the new time.
            step_clocks(world, corrected, -20_000);
            if reboots {
                ALL.into_iter().for_each(|node| world.cut_power(node));
                ALL.into_iter().for_each(|node| world.start(node));
            }
            world.run_for(seconds(wait));

            let ends = world.now() + seconds(25);
            let suspension = Suspension::Until(EPOCH + ends - seconds(20));
            let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
            world.outcome(suspend).unwrap();
            let hold = world.attached(client);
            world.run_for(ends - world.now() - Duration::from_millis(TOLERANCE_MS as u64));
            assert_eq!(world.hold(hold).taken, []);
            world.run_for(seconds(5));
            assert_eq!(world.hold(hold).taken, [message]);
        });
    }
}

pub fn suspend(world: &mut World, client: ClientId, channel: &Subject, suspension: Suspension) {
    let suspend = world.call(client, channel, None, |it| Operation::Suspend(it, suspension));
    world.outcome(suspend).unwrap();
}

/// Requires that something comes true at a moment, to within the tolerance.
#[track_caller]
fn assert_comes_at(world: &mut World, moment: Duration, mut is_so: impl FnMut(&mut World) -> bool) {
    let tolerance = Duration::from_millis(TOLERANCE_MS as u64);
    world.run_for(moment - tolerance - world.now());
    assert!(!is_so(world), "it is early");
    world.run_for(moment + tolerance - world.now());
    assert!(is_so(world), "it is late");
}

#[test]
fn an_earlier_suspension_ends_on_time_by_clocks_that_have_been_set_right() {
    // The log is 20 s ahead for ten minutes, and then takes 160 s to fall back.
    for (wait, fails_over) in [(25, false), (25, true), (680, false), (800, false)] {
        unjudged(3, |world, client| {
            let ends = world.now() + seconds(wait);
            suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
            let hold = world.attached(client);
            step_clocks(world, &ALL, -20_000);
            if fails_over {
                world.cut_power(A);
            }
            world.run_for(seconds(wait + 10));
            let message = world.sent(client);
            assert_comes_at(world, ends + seconds(20), |world| world.hold(hold).taken == [message]);
        });
    }
}

#[test]
fn a_suspension_for_a_duration_keeps_its_length_when_clocks_are_set_back() {
    unjudged(3, |world, client| {
        let (message, ends) = (world.sent(client), world.now() + seconds(25));
        suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
        suspend(world, client, &chat(), Suspension::For(seconds(25)));
        let hold = world.attached(client);
        step_clocks(world, &ALL, -20_000);
        assert_comes_at(world, ends, |world| world.hold(hold).taken == [message]);
    });
}

#[test]
fn a_suspension_from_within_a_false_leap_back_ends_on_time_for_holders_and_pools() {
    play(3, |world, client| {
        let send = world.send(client, &probe(), 1);
        world.outcome(send).unwrap();
        let (message, ends) = (world.sent(client), world.now() + seconds(25));
        step_clocks(world, &ALL, -DAY_MS);
        world.run_for(seconds(2));
        suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
        suspend(world, client, &probe(), Suspension::Until(EPOCH + ends + seconds(2)));
        let (hold, member) = (world.attached(client), world.add_client());
        let worker = world.join_pool(member, Terms::new("default", GROUP));
        world.run_for(seconds(5));
        step_clocks(world, &ALL, 0);
        assert_comes_at(world, ends, |world| world.hold(hold).taken == [message]);
        assert_comes_at(world, ends + seconds(2), |world| !world.worker(worker).loans.is_empty());
    });
}

#[test]
fn a_stream_expires_on_time_by_clocks_that_have_been_set_right() {
    for is_made_first in [true, false] {
        unjudged(3, |world, client| {
            let (stream, expires) = (Subject::new("streams", "answer"), world.now() + seconds(5));
            if !is_made_first {
                step_clocks(world, &ALL, -20_000);
                world.run_for(seconds(10));
            }
            let expiry = Some(Expiry::ExpiresAt((EPOCH + expires).as_millis() as u64));
            let create =
                Box::new(Append { form: Some(Form { expiry, ..Form::default() }), ..Append::default() });
            let create = world.call(client, &stream, None, |it| Operation::Append(it, create));
            world.outcome(create).unwrap();
            step_clocks(world, &ALL, -20_000);
            assert_comes_at(world, expires + seconds(20), |world| {
                !world.inspect(client, &stream).unwrap().exists
            });
        });
    }
}

#[test]
fn a_read_since_a_time_goes_by_clocks_that_were_set_forward_unless_they_came_back() {
    for (leap, lasting, wait) in [(20_000, 20_000, 0), (20_000, 20_000, 620), (DAY_MS, 0, 2)] {
        unjudged(3, |world, client| {
            step_clocks(world, &ALL, leap);
            world.run_for(seconds(2));
            world.sent(client);
            world.run_for(seconds(2));
            let since = Start::Since((EPOCH + world.now()).as_millis() as u64 + lasting as u64);
            world.run_for(Duration::from_millis(TOLERANCE_MS as u64));
            let later = [world.sent(client), world.sent(client)];
            step_clocks(world, &ALL, lasting);
            world.run_for(seconds(wait));
            world.cut_power(A);

            let read = world.call(client, &chat(), None, |it| Operation::Read(it, since, 9));
            let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
            assert_eq!(Vec::from_iter(page.messages.iter().map(|it| it.position)), later);
        });
    }
}

#[test]
fn a_leader_delivers_although_its_clock_keeps_jumping() {
    let errors: [fn(i64) -> i64; 2] = [|step| 300 * step, |step| 300 * (step % 2)];
    for error in errors {
        play(3, |world, client| {
            world.slow_links(None, Duration::from_millis(75));
            let hold = world.attached(client);
            for step in 0..100 {
                world.step_clock(A, error(step));
                world.run_for(Duration::from_millis(50));
                if step == 20 {
                    world.send(client, &chat(), 1);
                }
            }
            assert_eq!(world.hold(hold).taken.len(), 1);
        });
    }
}

#[test]
fn a_duration_is_not_lengthened_by_another_s_suspension_until_a_time() {
    for is_operator_s_time in [true, false] {
        unjudged(3, |world, client| {
            step_clocks(world, &ALL, -20_000);
            world.run_for(seconds(2));
            let (hold, ends) = (world.attached(client), world.now() + seconds(5));
            let mut both = [Suspension::For(seconds(5)), Suspension::Until(EPOCH + ends - seconds(22))];
            both.rotate_left(is_operator_s_time.into());
            suspend(world, client, &chat(), both[0]);
            let suspend = world.call_hold(hold, HoldOperation::Suspend(both[1]));
            world.outcome(suspend).unwrap();
            let message = world.sent(client);
            assert_comes_at(world, ends, |world| world.hold(hold).taken == [message]);
        });
    }
}

#[test]
fn a_suspension_that_awaits_a_group_goes_by_clocks_that_have_been_set_right() {
    unjudged(3, |world, client| {
        let (job, ends) = (Subject::new("scratch", "job"), world.now() + seconds(5));
        let topic = TopicChange { name: "scratch".into(), ..TopicChange::default() };
        assert_eq!(world.ask(client, Operation::CreateTopic(topic.clone())), Ok(()));
        suspend(world, client, &job, Suspension::Until(EPOCH + ends));
        let remove = TopicChange { remove_groups: vec![GROUP.into()], ..topic.clone() };
        assert_eq!(world.ask(client, Operation::SetTopic(remove)), Ok(()));
        step_clocks(world, &ALL, -20_000);
        world.run_for(seconds(10));
        let add = TopicChange { add_groups: vec!["new".into()], ..topic };
        assert_eq!(world.ask(client, Operation::SetTopic(add)), Ok(()));
        assert_comes_at(world, ends + seconds(20), |world| {
            world.inspect(client, &job).unwrap().groups[0].paused.unwrap_or_default().suspended_until == 0
        });
    });
}

#[test]
fn a_correction_of_most_clocks_stands_while_one_of_them_is_down_and_another_pauses_or_restarts() {
    for restarts in [false, true] {
        unjudged(3, |world, client| {
            let (message, ends) = (world.sent(client), world.now() + seconds(5));
            suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
            let hold = world.attached(client);
            step_clocks(world, &[B, C], -60_000);
            world.run_for(seconds(2));
            world.kill(C);
            world.run_for(seconds(15));
            if restarts {
                world.kill(B)
            } else {
                world.pause(B)
            }
            world.run_for(seconds(4));
            if restarts {
                world.start(B)
            } else {
                world.unpause(B)
            }
            world.run_for(ends + seconds(58) - world.now());
            assert_eq!(world.hold(hold).taken, []);
            world.run_for(seconds(4));
            assert_eq!(world.hold(hold).taken, [message]);
        });
    }
}

#[test]
fn clocks_that_are_set_right_while_no_node_runs_end_nothing_that_was_due_meanwhile() {
    type Step = fn(&mut World, NodeId);
    let gaps: [(Step, Step); 3] =
        [(World::kill, World::start), (World::pause, World::unpause), (World::isolate, World::rejoin)];
    for (leave, come_back) in gaps {
        for corrected in [&ALL[..], &ALL[1..], &ALL[..2]] {
            unjudged(3, |world, client| {
                let (message, ends) = (world.sent(client), world.now() + seconds(10));
                suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
                let hold = world.attached(client);
                ALL.into_iter().for_each(|node| leave(world, node));
                world.run_for(seconds(2));
                step_clocks(world, corrected, -60_000);
                world.run_for(seconds(14));
                for node in ALL {
                    come_back(world, node);
                    world.run_for(Duration::from_millis(100));
                }
                world.run_for(ends + seconds(59) - world.now());
                assert_eq!(world.hold(hold).taken, []);
                world.run_for(seconds(3));
                assert_eq!(world.hold(hold).taken, [message]);
            });
        }
    }
}

#[test]
fn clocks_that_are_set_right_in_a_gap_end_nothing_although_the_other_nodes_return_long_before() {
    [3, 5].into_iter().for_each(assert_awaits_corrected_clocks);
}

/// Three of seven nodes can have enough witnesses, and nothing shows them that any clock has been set.
#[test]
fn a_minority_that_can_serve_awaits_clocks_that_were_set_right_in_a_gap() {
    assert_awaits_corrected_clocks(7);
}

fn assert_awaits_corrected_clocks(nodes: u32) {
    type Step = fn(&mut World, NodeId);
    let gaps: [(Step, Step); 3] =
        [(World::kill, World::start), (World::pause, World::unpause), (World::isolate, World::rejoin)];
    let reboot: (Step, Step) = (World::cut_power, World::start);
    for (early, late) in gaps.map(|it| (it, it)).into_iter().chain([(gaps[1], reboot)]) {
        unjudged(nodes, |world, client| {
            let (message, ends) = (world.sent(client), world.now() + seconds(10));
            suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
            let (hold, all) = (world.attached(client), world.node_ids());
            let (uncorrected, corrected) = all.split_at(all.len() / 2);
            uncorrected.iter().for_each(|&node| early.0(world, node));
            corrected.iter().for_each(|&node| late.0(world, node));
            world.run_for(seconds(2));
            step_clocks(world, corrected, -200_000);
            world.run_for(seconds(14));
            for node in all.iter().copied() {
                if corrected.contains(&node) {
                    late.1(world, node)
                } else {
                    early.1(world, node)
                }
                world.run_for(seconds(20));
            }
            // The time for which no vote was possible blurs the size of the leap.
            world.run_for(ends + seconds(185) - world.now());
            assert_eq!(world.hold(hold).taken, [], "it is early");
            world.run_for(seconds(30));
            assert_eq!(world.hold(hold).taken, [message]);
        });
    }
}

#[test]
fn a_read_since_a_time_leaves_out_nothing_that_a_minority_has_dated_while_the_other_clocks_were_set_forward()
{
    unjudged(7, |world, client| {
        let all = world.node_ids();
        all[3..].iter().for_each(|&node| world.pause(node));
        step_clocks(world, &all[3..], 300_000);
        world.run_for(seconds(8));
        let since = Start::Since((EPOCH + world.now()).as_millis() as u64 + 299_000);
        world.sent(client);
        all[3..].iter().for_each(|&node| world.unpause(node));
        for wait in [0, 5, 610] {
            world.run_for(seconds(wait));
            let read = world.call(client, &chat(), None, |it| Operation::Read(it, since, 9));
            assert!(
                matches!(world.outcome(read), Ok(Reply::Page(page)) if page.messages.len() == 1),
                "it is left out after {wait} s"
            );
        }
    });
}

#[test]
fn clocks_that_are_set_right_beside_an_absent_node_end_no_stream() {
    for (absence, wait) in [(0, 1), (3, 8)] {
        unjudged(3, |world, client| {
            world.kill(C);
            world.run_for(seconds(absence));
            step_clocks(world, &[B, C], -600_000);
            world.run_for(seconds(wait));
            let expiry = Some(Expiry::ExpiresAt((EPOCH + world.now() - seconds(300)).as_millis() as u64));
            let stream = stream(world, client, "answer", Form { expiry, ..Form::default() });
            world.run_for(seconds(2));
            assert!(has_message(world, client, &stream));
        });
    }
}

#[test]
fn one_clock_that_went_back_holds_nothing_up_while_most_others_are_heard() {
    for (nodes, absent) in [(3, &[][..]), (5, &[C])] {
        unjudged(nodes, |world, client| {
            let (message, ends) = (world.sent(client), world.now() + seconds(30));
            suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
            let (hold, all) = (world.attached(client), world.node_ids());
            all.iter().for_each(|&node| world.pause(node));
            world.run_for(seconds(2));
            world.step_clock(B, -DAY_MS);
            for &node in all.iter().filter(|node| !absent.contains(node)) {
                world.unpause(node);
                world.run_for(seconds(2));
            }
            assert_comes_at(world, ends, |world| world.hold(hold).taken == [message]);
        });
    }
}

/// The two nodes can't tell this from a run in which the absent one's clock has been set too.
#[test]
fn a_time_of_day_waits_for_an_absent_node_to_outvote_a_slow_clock_while_the_shard_serves() {
    unjudged(3, |world, client| {
        let (message, ends) = (world.sent(client), world.now() + seconds(10));
        suspend(world, client, &chat(), Suspension::Until(EPOCH + ends));
        let hold = world.attached(client);
        world.step_clock(B, -DAY_MS);
        world.pause(C);
        world.run_for(seconds(20));
        assert_log_error(world, client, 0);
        assert_eq!(world.hold(hold).taken, []);
        world.unpause(C);
        world.run_for(seconds(1));
        assert_eq!(world.hold(hold).taken, [message]);
    });
}

#[test]
fn every_node_follows_the_leap_of_a_bare_majority() {
    assert_follows_a_bare_majority(5);
}

/// A node votes only with those that it hears, and the leader hears too few of the clocks that have leapt.
#[test]
fn a_node_follows_the_leap_of_a_majority_that_it_does_not_hear() {
    assert_follows_a_bare_majority(7);
}

fn assert_follows_a_bare_majority(nodes: u32) {
    for seed in 0..3 {
        let mut world = World::ready(Setup::plain(nodes, seed));
        let (client, all) = (world.add_client(), world.node_ids());
        for &node in &all[all.len() / 2..] {
            world.step_clock(node, DAY_MS);
            world.run_for(seconds(seed));
        }
        world.run_for(seconds(605));
        assert_log_error(&mut world, client, DAY_MS);
    }
}

#[test]
fn a_read_since_a_time_leaves_nothing_out_after_corrected_clocks_have_briefly_shown_their_old_time() {
    for (leap, restarts) in [(2_000, false), (300_000, false), (300_000, true)] {
        unjudged(3, |world, client| {
            step_clocks(world, &ALL, leap);
            world.run_for(seconds(2));
            let since = Start::Since((EPOCH + world.now()).as_millis() as u64 + leap as u64);
            world.run_for(Duration::from_millis(TOLERANCE_MS as u64));
            let first = world.sent(client);
            world.run_for(seconds(5));
            step_clocks(world, &ALL, 0);
            world.run_for(seconds(2));
            let second = world.sent(client);
            if restarts {
                ALL.into_iter().for_each(|node| world.kill(node));
                ALL.into_iter().for_each(|node| world.start(node));
                world.run_for(seconds(3));
            }
            step_clocks(world, &ALL, leap);
            world.run_for(seconds(2));

            let read = world.call(client, &chat(), None, |it| Operation::Read(it, since, 9));
            let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
            assert_eq!(Vec::from_iter(page.messages.iter().map(|it| it.position)), [first, second]);
        });
    }
}

#[test]
fn a_minority_of_wrong_clocks_is_not_followed_while_right_ones_are_cut_off() {
    for (nodes, error) in [(5, HOUR_MS), (5, -HOUR_MS), (6, HOUR_MS)] {
        unjudged(nodes, |world, client| {
            let all = world.node_ids();
            step_clocks(world, &[A, B], error);
            world.run_for(seconds(605));
            all[3..].iter().for_each(|&node| world.isolate(node));
            world.run_for(seconds(8));
            all[3..].iter().for_each(|&node| world.rejoin(node));
            assert_log_error(world, client, 0);
        });
    }
}

#[test]
fn a_read_since_a_time_leaves_nothing_out_after_clocks_have_been_set_right_one_by_one() {
    for order in [[A, B, C], [C, B, A]] {
        unjudged(3, |world, client| {
            for node in order {
                world.step_clock(node, 300_000);
                world.run_for(seconds(2));
            }
            let since = Start::Since((EPOCH + world.now()).as_millis() as u64 + 299_000);
            world.sent(client);
            world.run_for(seconds(610));
            let read = world.call(client, &chat(), None, |it| Operation::Read(it, since, 9));
            assert!(matches!(world.outcome(read), Ok(Reply::Page(page)) if page.messages.len() == 1));
        });
    }
}

#[test]
fn a_holder_s_span_keeps_its_length_under_an_operator_s_time_when_a_leap_ahead_is_followed() {
    for (span, until) in [(30, 15), (15, 30)] {
        unjudged(3, |world, client| {
            step_clocks(world, &ALL, DAY_MS);
            world.run_for(seconds(590));
            let (hold, began) = (world.attached(client), world.now());
            suspend(world, client, &chat(), Suspension::Until(EPOCH + began + seconds(86_400 + until)));
            let suspend = world.call_hold(hold, HoldOperation::Suspend(Suspension::For(seconds(span))));
            world.outcome(suspend).unwrap();
            assert_comes_at(world, began + seconds(30), |world| {
                world.inspect(client, &chat()).unwrap().groups[0].paused.unwrap_or_default().suspended_until
                    == 0
            });
        });
    }
}

#[test]
fn spans_keep_their_lengths_under_a_leader_that_follows_a_leap_later_than_a_peer() {
    for leap in [5_000, 300_000] {
        unjudged(3, |world, client| {
            let follows_at = world.now() + seconds(601);
            for (node, wait) in [(B, 1), (C, 60), (A, 0)] {
                world.step_clock(node, leap);
                world.run_for(seconds(wait));
            }
            world.run_for(follows_at - seconds(5) - world.now());
            let (message, ends) = (world.sent(client), world.now() + seconds(45));
            suspend(world, client, &chat(), Suspension::For(seconds(45)));
            let hold = world.attached(client);
            // C still has B's last reading when its own ten minutes end, so it follows alone.
            world.run_for(follows_at - Duration::from_millis(80) - world.now());
            world.isolate(C);
            world.run_for(seconds(20));
            assert_log_error(world, client, 0);
            world.rejoin(C);
            assert_comes_at(world, ends, |world| world.hold(hold).taken == [message]);
            assert_log_error(world, client, leap);
        });
    }
}

#[test]
fn spans_keep_their_lengths_when_a_leap_ahead_is_followed() {
    for (nodes, leaping) in [(1, &ALL[..1]), (3, &ALL[1..]), (3, &ALL[..])] {
        unjudged(nodes, |world, client| {
            let (stream, timed) = (Subject::new("streams", "answer"), Subject::new("default", "timed"));
            let (message, ends) = (world.sent(client), world.now() + seconds(620));
            suspend(world, client, &chat(), Suspension::For(seconds(620)));
            suspend(world, client, &timed, Suspension::Until(EPOCH + ends + seconds(86_410)));
            let hold = world.attached(client);
            step_clocks(world, leaping, DAY_MS);
            world.run_for(ends - seconds(40) - world.now());
            let form = Some(Form { expiry: Some(Expiry::Ttl(45_000)), ..Form::default() });
            let create = Box::new(Append { form, ..Append::default() });
            let create = world.call(client, &stream, None, |it| Operation::Append(it, create));
            world.outcome(create).unwrap();
            let send = world.send(client, &stream, 1);
            world.outcome(send).unwrap();

            assert_comes_at(world, ends, |world| world.hold(hold).taken == [message]);
            let read = world.call(client, &stream, None, |it| Operation::Read(it, Start::Oldest, 9));
            assert!(matches!(world.outcome(read), Ok(Reply::Page(page)) if page.messages.len() == 1));
            assert_comes_at(world, ends + seconds(5), |world| {
                !world.inspect(client, &stream).unwrap().exists
            });
            assert_comes_at(world, ends + seconds(10), |world| {
                world.inspect(client, &timed).unwrap().groups[0].paused.unwrap_or_default().suspended_until
                    == 0
            });
            assert_log_error(world, client, DAY_MS);
        });
    }
}
