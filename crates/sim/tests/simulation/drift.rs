//! One node's clocks drift, at a rate that its own checks may not notice. That must change nothing for anybody.

use std::time::Duration;

use runnel_client::diagnosis::Cause;
use runnel_client::protocol::{HoldOperation, Operation, Suspension};
use runnel_client::{Append, ChannelInfo, Form, NodeId, Reply, Start, TopicChange};
use runnel_sim::{ClientId, DRIFTING, EPOCH, Setup, Subject, World, simulate_all};

use crate::cast::*;
use crate::leaps::{TOLERANCE_MS, assert_log_error, log_errors, probe, step_clocks};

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

/// Sends a message, and says by how many milliseconds its time is after the true time.
fn new_message_ahead_by(world: &mut World, client: ClientId) -> i64 {
    world.sent(client);
    let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, Start::Last(1), 1));
    let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
    page.messages[0].time as i64 - (EPOCH + world.now()).as_millis() as i64
}

#[test]
fn drawn_seeds_with_a_drifting_clock_keep_every_promise() {
    let campaign = simulate_all(std::slice::from_ref(&(DRIFTING..DRIFTING + 100)));
    assert!(campaign.failures.is_empty(), "{:#?}", campaign.failures);
}

/// One entry's time is 806 ms behind, and it has the doubt from which its `ttl` counts.
#[test]
fn spans_count_from_the_right_time_beside_one_drifting_clock_and_one_absent_node() {
    runnel_sim::simulate(DRIFTING + 610_008);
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
fn suspended_machines_catch_up_with_one_that_kept_running_through_a_leap() {
    for (leaping, span) in
        [(&[A][..], 30_000), (&[A, B, C], 30_000), (&[B, C], 30_000), (&[], 450), (&[], 900)]
    {
        let mut world = World::ready(Setup::plain(3, 0));
        let (client, span) = (world.add_client(), Duration::from_millis(span));
        step_clocks(&mut world, leaping, -HOUR_MS);
        world.run_for(seconds(3));
        [B, C].into_iter().for_each(|node| world.pause(node));
        world.run_for(span);
        for node in [B, C] {
            world.hold_back_monotonic_clock(node, span);
            world.unpause(node);
        }
        world.run_for(seconds(2));
        world.kill(A);
        assert_time_stays_right(&mut world, client, seconds(3));
    }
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

#[test]
fn a_clock_that_drifts_while_only_the_others_have_leapt_changes_nothing() {
    for leap in [-60_000, 60_000, 600] {
        play_drifts(&[8, -8, 30, -30], |world, client, drift| {
            step_clocks(world, &[B, C], leap);
            drift(world);
            assert_time_stays_right(world, client, seconds(20));
        });
    }
}

#[test]
fn a_clock_that_drifts_during_a_leap_while_its_node_is_cut_off_changes_nothing() {
    for leaping in [&[A, B, C][..], &[B, C]] {
        play_drifts(&[8, -8], |world, client, drift| {
            step_clocks(world, leaping, 60_000);
            world.isolate(A);
            drift(world);
            world.run_for(seconds(30));
            world.rejoin(A);
            assert_time_stays_right(world, client, seconds(15));
        });
    }
}

#[test]
fn a_clock_that_drifts_during_a_leap_over_slow_links_ends_no_suspension_early() {
    for leaping in [&[A, B, C][..], &[B, C]] {
        play_drifts(&[8, -8, 30], |world, client, drift| {
            world.slow_links(None, Duration::from_millis(250));
            world.run_for(seconds(5));
            // One until a time would wait for the clocks that have leapt, since they may have been set right.
            let (message, suspension) = (world.sent(client), Suspension::For(seconds(20)));
            let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
            let Ok(Reply::Paused(paused)) = world.outcome(suspend) else { panic!("a suspend has failed") };
            let ends = Duration::from_millis(paused.suspended_until) - EPOCH;
            let hold = world.attached(client);
            step_clocks(world, leaping, -60_000);
            drift(world);
            world.run_for(ends - Duration::from_millis(250) - world.now());
            assert_eq!(world.hold(hold).taken, []);
            world.run_for(Duration::from_millis(900));
            assert_eq!(world.hold(hold).taken, [message]);
        });
    }
}

/// Plays a script in which C is down and A's wall clock drifts, with monotonic clocks that are right, fast and slow.
fn play_drifts_beside_one(with_monotonic: bool, script: impl Fn(&mut World, ClientId, &dyn Fn(&mut World))) {
    for (percent, rate) in [8, -8, 3, -30].into_iter().flat_map(|it| [(it, 100), (it, 92), (it, 108)]) {
        println!("{percent}%, with monotonic clocks at {rate}%");
        let setup = |seed| Setup { rate: rate * 10_000..rate * 10_000 + 1, ..Setup::plain(3, seed) };
        play_so_often(2, setup, |world, client| {
            world.run_for(seconds(1));
            world.kill(C);
            script(world, client, &|world| world.drift_clock(A, percent, with_monotonic));
        });
    }
}

fn drift_during_a_leap(world: &mut World, client: ClientId, drift: &dyn Fn(&mut World)) {
    step_clocks(world, &[A, B, C], -60_000);
    drift(world);
    assert_time_stays_right(world, client, seconds(20));
}

fn suspend_after_drift(world: &mut World, client: ClientId, drift: &dyn Fn(&mut World)) {
    drift(world);
    world.run_for(seconds(20));
    world.sent(client);
    let suspension = Suspension::For(seconds(1));
    let suspend = world.call(client, &chat(), None, |chat| Operation::Suspend(chat, suspension));
    world.outcome(suspend).unwrap();
    let _ = world.inspect(client, &chat());
}

#[test]
fn a_clock_that_drifts_during_a_leap_while_the_third_node_is_down_changes_nothing() {
    play_drifts_beside_one(false, drift_during_a_leap);
}

#[test]
fn a_clock_that_gains_while_the_third_node_is_down_lengthens_no_suspension() {
    play_drifts_beside_one(false, suspend_after_drift);
}

#[test]
fn a_clock_that_drifts_while_the_third_node_is_down_changes_nothing() {
    play_drifts_beside_one(false, |world, client, drift| {
        drift(world);
        assert_time_stays_right(world, client, seconds(20));
    });
}

#[test]
fn a_clock_that_drifts_through_a_restart_while_the_third_node_is_down_changes_nothing() {
    play_drifts_beside_one(false, |world, client, drift| {
        world.run_for(seconds(12));
        world.sent(client);
        world.kill(A);
        drift(world);
        world.start(A);
        assert_time_stays_right(world, client, seconds(15));
    });
}

#[test]
fn a_clock_that_was_outvoted_before_a_leap_is_not_believed_once_the_third_node_is_down() {
    play_drifts(&[8, -8], |world, client, drift| {
        drift(world);
        world.run_for(seconds(10));
        world.kill(C);
        drift_during_a_leap(world, client, drift);
    });
}

/// The error that the guarantees allow while only A and B run, and nothing tells whose clock is right.
fn error_between_two_clocks(world: &World) -> i64 {
    TOLERANCE_MS + world.clock_difference(A, B) as i64
}

/// No majority of the clocks is right, which the guarantees assume. Journal 553 shows that nothing can tell.
#[test]
fn two_clocks_that_drift_together_during_a_leap_beside_one_other_make_times_late_by_at_most_their_difference()
{
    play_drifts_beside_one(true, |world, client, drift| {
        step_clocks(world, &[A, B, C], -60_000);
        drift(world);
        let end = world.now() + seconds(20);
        while world.now() < end {
            let ([stamp, span_start], limit) = (log_errors(world, client), error_between_two_clocks(world));
            assert!((-limit..=TOLERANCE_MS).contains(&stamp), "a message's time is out by {stamp} ms");
            assert!((-TOLERANCE_MS..=limit).contains(&span_start), "a span is late by {span_start} ms");
            world.run_for(Duration::from_millis(200));
        }
        world.allow_time_error(Duration::from_millis(error_between_two_clocks(world) as u64));
        world.heal();
        world.run_for(seconds(10));
        assert_log_error(world, client, 0);
        world.read_all(client, &probe());
    });
}

/// No majority of the clocks is right, which the guarantees assume. Journal 553 shows that nothing can tell.
#[test]
fn two_clocks_that_drift_together_beside_one_other_lengthen_a_suspension_by_at_most_their_difference() {
    play_drifts_beside_one(true, |world, client, drift| {
        drift(world);
        world.run_for(seconds(20));
        let (message, ends) = (world.sent(client), world.now() + seconds(1));
        let late = suspension_error_for(world, client, seconds(1));
        let limit = error_between_two_clocks(world);
        assert!((-TOLERANCE_MS..=limit).contains(&late), "a suspension is late by {late} ms");

        world.allow_time_error(Duration::from_millis(limit as u64));
        let hold = world.attached(client);
        world.run_for(ends - Duration::from_millis(TOLERANCE_MS as u64) - world.now());
        assert_eq!(world.hold(hold).taken, []);
        world.heal();
        world.await_message(hold, message);
        world.run_for(seconds(10));
        assert_log_error(world, client, 0);
    });
}

/// Begins everything that lasts for a span, lets `settle` end the doubt about the time, and requires that nothing ends early.
/// Each thing has a channel of its own.
fn assert_nothing_ends_early(world: &mut World, client: ClientId, settle: impl Fn(&mut World)) {
    const SPAN: Duration = seconds(20);
    let millis = Some(SPAN.as_millis() as u64);
    let create = |world: &mut World, topic: TopicChange| {
        let create = world.administer(client, Operation::CreateTopic(topic));
        world.outcome(create).unwrap();
    };
    let named = |name: &str| TopicChange { name: name.into(), ..Default::default() };
    create(world, TopicChange { idle: millis, backoff: millis, max_backoff: millis, ..named("feeds") });
    create(world, TopicChange { history: millis, ..named("forgetful") });
    let [idle, failed, leased, silent, suspended] =
        ["idle", "failed", "leased", "silent", "suspended"].map(|name| Subject::new("feeds", name));
    let read = Subject::new("forgetful", "read");

    let holds = [&idle, &read, &failed].map(|subject| {
        let (attach, hold) = world.attach(client, subject, GROUP);
        world.outcome(attach).unwrap();
        hold
    });
    let began = world.now();
    let sends = [&idle, &read, &failed].map(|subject| world.send(client, subject, 10));
    let form = Form { abandon_after: SPAN.as_millis() as u64, ..Form::default() };
    let append = Box::new(Append { form: Some(form), ..Append::default() });
    let group = GROUP.into();
    // A lease lasts for a quarter and a second more than it is asked for.
    let lease =
        world.call(client, &leased, Some(&group), |it| Operation::Lease(it, (SPAN - seconds(1)) * 4 / 5));
    let mut calls = vec![
        world.call(client, &silent, None, |it| Operation::Append(it, append)),
        world.call(client, &suspended, None, |it| Operation::Suspend(it, Suspension::For(SPAN))),
    ];
    for (hold, send) in holds.into_iter().zip(sends) {
        let Ok(Reply::Sent(message)) = world.outcome(send) else { panic!("a send has failed") };
        world.await_message(hold, message);
        let operation = if hold == holds[2] { HoldOperation::Fail } else { HoldOperation::Commit(message) };
        calls.push(world.call_hold(hold, operation));
    }
    calls.into_iter().chain([lease]).for_each(|call| _ = world.outcome(call).unwrap());

    settle(world);
    let lasts = |world: &mut World| {
        let [idle, read, failed, leased, silent, suspended] =
            [&idle, &read, &failed, &leased, &silent, &suspended]
                .map(|it| world.inspect(client, it).unwrap());
        let paused = |channel: &ChannelInfo| channel.groups[0].paused.unwrap_or_default();
        [
            ("idle", idle.exists),
            ("history", read.first.is_some()),
            ("back-off", paused(&failed).retry_at != 0),
            ("lease", leased.groups[0].holder.is_some()),
            ("abandon_after", silent.form.is_some_and(|form| !form.closed)),
            ("suspension", paused(&suspended).suspended_until != 0),
        ]
    };
    world.run_for(began + SPAN - Duration::from_millis(400) - world.now());
    let early = lasts(world);
    assert!(early.iter().all(|it| it.1), "something has ended early: {early:?}");
    world.run_for(seconds(40));
    let late = lasts(world);
    assert!(late.iter().all(|it| !it.1), "something has not ended: {late:?}");
}

/// Nothing tells which node is right, so things may end late. The judge of histories would not accept that.
#[test]
fn nothing_ends_early_although_two_clocks_drift_together_while_the_third_node_is_down() {
    for (node, percent) in [(A, -8), (B, -8), (A, 8), (B, 8), (A, -30), (B, 30)] {
        for (leaping, restarts) in [(&[][..], false), (&[A, B, C], false), (&[A, B, C], true), (&[A], false)]
        {
            println!("node {node} drifts by {percent}%, {leaping:?} leap, and A restarts: {restarts}");
            let mut world = World::ready(Setup::plain(3, 0));
            let client = world.add_client();
            world.run_for(seconds(1));
            step_clocks(&mut world, leaping, -60_000);
            world.kill(C);
            world.drift_clock(node, percent, true);
            world.run_for(seconds(30));
            if restarts {
                world.kill(A);
                world.start(A);
            }
            assert_nothing_ends_early(&mut world, client, |world| world.start(C));
        }
    }
}

#[test]
fn nothing_ends_early_that_began_while_a_restart_during_a_leap_had_left_the_time_in_doubt() {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.sent(client);
    [A, B, C].into_iter().for_each(|node| world.kill(node));
    step_clocks(&mut world, &[A, B, C], HOUR_MS);
    world.run_for(seconds(40));
    [A, B, C].into_iter().for_each(|node| world.start(node));
    assert_nothing_ends_early(&mut world, client, |world| step_clocks(world, &[A, B, C], 0));
}

#[test]
fn nothing_ends_early_although_a_clock_drifts_after_all_have_leapt_during_an_outage() {
    for (percent, with_monotonic) in [8, -8, 30].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        for (node, is_c_down) in [(A, false), (B, false), (A, true), (B, true)] {
            println!(
                "node {node} drifts by {percent}%, with its monotonic clock: {with_monotonic}, C down: {is_c_down}"
            );
            let mut world = World::ready(Setup::plain(3, 0));
            let client = world.add_client();
            world.sent(client);
            [A, B, C].into_iter().for_each(|node| world.kill(node));
            step_clocks(&mut world, &[A, B, C], HOUR_MS);
            world.run_for(seconds(8));
            [A, B, C].into_iter().for_each(|node| world.start(node));
            world.await_whole();
            if is_c_down {
                world.kill(C);
            }
            world.drift_clock(node, percent, with_monotonic);
            world.run_for(seconds(40));
            let ahead = new_message_ahead_by(&mut world, client);
            assert!(ahead <= 400, "the log's time is ahead by {ahead} ms");
            assert_nothing_ends_early(&mut world, client, |world| step_clocks(world, &[A, B, C], 0));
        }
    }
}

/// Reboots A and B while C has long been down, with A's wall clock out by so much. Then 8 s pass.
fn reboot_with_a_wrong_clock(millis: i64, before: fn(&mut World, ClientId)) -> (World, ClientId) {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.kill(C);
    world.run_for(seconds(12));
    before(&mut world, client);
    [A, B].into_iter().for_each(|node| world.cut_power(node));
    world.step_clock(A, millis);
    [A, B].into_iter().for_each(|node| world.start(node));
    world.run_for(seconds(8));
    (world, client)
}

#[test]
fn two_nodes_that_reboot_with_clocks_some_seconds_apart_serve_and_end_nothing_early() {
    for millis in [5_000, -5_000, 600, -8_900] {
        let (mut world, client) = reboot_with_a_wrong_clock(millis, |_, _| {});
        assert!(!world.is_waiting(A) && !world.is_waiting(B), "they wait for a third clock");
        assert_nothing_ends_early(&mut world, client, |world| world.start(C));
        assert_log_error(&mut world, client, 0);
    }
}

#[test]
fn two_nodes_that_reboot_with_clocks_an_hour_apart_say_so_and_serve_once_one_is_set_or_the_third_is_back() {
    let remedies: [fn(&mut World); 2] = [|world| world.step_clock(A, 0), |world| world.start(C)];
    for remedy in remedies {
        let (mut world, client) = reboot_with_a_wrong_clock(HOUR_MS, |world, client| _ = world.sent(client));
        let send = world.send(client, &chat(), 100);
        assert!(has_timed_out(world.outcome(send)), "a send was given a time that no two clocks agree on");
        assert_status_explains(&world, SHARD, &[(Cause::Waiting, A), (Cause::Waiting, B), (Cause::Down, C)]);
        assert!(world.status(A).unwrap().detail.contains("set the clocks, or start a third node"));

        remedy(&mut world);
        let began = world.now();
        world.sent(client);
        assert!(world.now() < began + seconds(10));
        assert_log_error(&mut world, client, 0);
        world.finish(&[chat(), probe()]);
    }
}

#[test]
fn nothing_ends_early_that_began_over_very_slow_links() {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.slow_links(None, Duration::from_millis(700));
    world.run_for(seconds(20));
    assert_nothing_ends_early(&mut world, client, World::heal);
}

/// Makes every link take so many milliseconds each way. Gives the node that leads then.
fn over_slow_links(millis: u64) -> (World, ClientId, NodeId) {
    let mut world = World::ready(Setup::plain(3, 0));
    let client = world.add_client();
    world.run_for(seconds(2));
    world.slow_links(None, Duration::from_millis(millis));
    world.run_for(seconds(20));
    let leader = world.leader(SHARD).unwrap();
    (world, client, leader)
}

/// Suspends the channel for a span, and says by how many milliseconds its resume time is late.
fn suspension_error_for(world: &mut World, client: ClientId, span: Duration) -> i64 {
    let ends = (EPOCH + world.now() + span).as_millis() as i64;
    let suspend = world.call(client, &chat(), None, |it| Operation::Suspend(it, Suspension::For(span)));
    world.outcome(suspend).unwrap();
    world.inspect(client, &chat()).unwrap().groups[0].paused.unwrap().suspended_until as i64 - ends
}

fn suspension_error(world: &mut World, client: ClientId) -> i64 {
    world.sent(client);
    suspension_error_for(world, client, seconds(30))
}

#[test]
fn a_suspension_that_begins_just_after_very_slow_links_is_not_shortened() {
    for (slow, pause) in [3, 5, 8, 12, 30].into_iter().flat_map(|slow| [(slow, 0), (slow, 1_500)]) {
        let mut world = World::ready(Setup::plain(3, 0));
        let client = world.add_client();
        world.sent(client);
        world.slow_links(None, Duration::from_millis(1_390));
        world.run_for(seconds(slow));
        world.slow_links(None, Duration::ZERO);
        world.run_for(Duration::from_millis(pause));
        let error = suspension_error(&mut world, client);
        assert!(error >= -400, "a suspension is early by {} ms", -error);
    }
}

#[test]
fn a_clock_that_has_lost_less_than_slow_links_can_show_shortens_no_suspension() {
    for (millis, with_monotonic) in [(700, false), (700, true), (1_000, false), (1_000, true)] {
        let (mut world, client, leader) = over_slow_links(millis);
        world.drift_clock(leader, -8, with_monotonic);
        world.run_for(Duration::from_millis(14 * millis));
        world.drift_clock(leader, 0, false);
        let error = suspension_error(&mut world, client);
        assert!(error >= -400, "a suspension is early by {} ms", -error);
    }
}

/// The guarantees assume quicker links. Journal 683 shows that nothing can tell how a round trip divides.
#[test]
fn a_clock_that_gains_over_slow_links_lengthens_a_suspension_by_at_most_a_round_trip() {
    const ROUND_TRIP_MS: u64 = 930;
    let (mut world, client, leader) = over_slow_links(ROUND_TRIP_MS / 2);
    world.allow_time_error(Duration::from_millis(ROUND_TRIP_MS));
    world.drift_clock(leader, 8, false);
    world.run_for(seconds(40));
    let (message, ends) = (world.sent(client), world.now() + seconds(30));
    let late = suspension_error_for(&mut world, client, seconds(30));
    assert!((-TOLERANCE_MS..=ROUND_TRIP_MS as i64).contains(&late), "a suspension is late by {late} ms");

    let hold = world.attached(client);
    world.run_for(ends - Duration::from_millis(TOLERANCE_MS as u64) - world.now());
    assert_eq!(world.hold(hold).taken, []);
    world.await_message(hold, message);
    world.heal();
    world.run_for(seconds(10));
    assert_log_error(&mut world, client, 0);
    world.finish(&[chat(), probe()]);
}

#[test]
fn a_read_since_a_time_has_what_was_sent_after_it_over_very_slow_links() {
    const ROUND_TRIP: Duration = seconds(2);
    let (mut world, client, _) = over_slow_links(ROUND_TRIP.as_millis() as u64 / 2);
    world.allow_time_error(ROUND_TRIP);
    let read = |world: &mut World, start| {
        let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, start, 9));
        let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
        Vec::from_iter(page.messages.iter().map(|it| it.position))
    };
    let since = |moment: Duration| Start::Since((EPOCH + moment).as_millis() as u64);
    let (first, between) = (world.sent(client), world.now());
    world.run_for(Duration::from_millis(400));
    let message = world.sent(client);
    assert!(read(&mut world, since(between)).contains(&message), "the message is left out");
    assert_eq!(read(&mut world, Start::From(first)), [first, message]);

    world.heal();
    world.run_for(seconds(10));
    assert_log_error(&mut world, client, 0);
    world.finish(&[chat(), probe()]);
}

#[test]
fn a_read_since_a_time_begins_at_most_a_round_trip_early_beside_one_fast_clock() {
    for (fast, pause_ms) in [A, B, C].into_iter().flat_map(|it| [0, 1_000, 2_000, 5_000].map(|ms| (it, ms))) {
        let mut world = World::ready(Setup::plain(3, pause_ms));
        let client = world.add_client();
        world.sent(client);
        world.slow_links(None, Duration::from_millis(398));
        world.run_for(Duration::from_millis(2_700));
        world.step_clock(fast, 3_924);
        world.run_for(Duration::from_millis(pause_ms));
        let old = world.sent(client);
        world.run_for(Duration::from_millis(3_600));
        let since = Start::Since((EPOCH + world.now()).as_millis() as u64);
        let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, since, 9));
        let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
        assert!(page.messages.iter().all(|it| it.position > old), "the read begins 3.6 s early");
    }
}

/// Gives all links round trips of 200 ms, and lets queues build up in them that take `wait_ms` in each direction.
fn fill_links(world: &mut World, wait_ms: u64) {
    world.slow_links(None, Duration::from_millis(100));
    for step in 1..=20 {
        for (from, to) in [(A, B), (A, C), (B, A), (B, C), (C, A), (C, B)] {
            world.queue_link(from, to, Duration::from_millis(wait_ms * step / 20));
        }
        world.run_for(Duration::from_millis(500));
    }
}

#[test]
fn a_read_since_a_time_has_what_was_sent_after_it_although_heartbeats_wait_behind_entries() {
    play(3, |world, client| {
        fill_links(world, 700);
        world.sent(client);
        let since = (EPOCH + world.now()).as_millis() as u64;
        world.run_for(Duration::from_millis(400));
        let message = world.sent(client);
        let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, Start::Since(since), 9));
        let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
        assert!(page.messages.iter().any(|it| it.position == message), "the message is left out");
    });
}

#[test]
fn a_drifting_clock_is_outvoted_although_heartbeats_wait_behind_entries() {
    play_drifts(&[8, -8], |world, client, drift| {
        fill_links(world, 700);
        drift(world);
        for _ in 0..8 {
            world.sent(client);
            let sent_at = (EPOCH + world.now()).as_millis() as u64;
            world.sent(client);
            let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, Start::Last(1), 1));
            let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
            let error = page.messages[0].time as i64 - sent_at as i64;
            assert!(error.abs() <= 400, "the message's time is out by {error} ms");
        }
    });
}

#[test]
fn a_leader_whose_two_clocks_jump_less_than_a_second_together_stamps_nothing_with_that_time() {
    for millis in [500, 700, 950] {
        play(3, |world, client| {
            world.sent(client);
            world.step_both_clocks(A, Duration::from_millis(millis));
            for _ in 0..30 {
                let ahead = new_message_ahead_by(world, client);
                assert!(ahead <= 400, "the log's time is ahead by {ahead} ms");
                world.run_for(Duration::from_millis(10));
            }
        });
    }
}

/// Kills two nodes so long apart, has both of A's clocks drift for 20 s, and starts B. The script goes on 3 s later.
fn restart_beside_runaway_clocks(
    (percents, seeds): (&[i64], u64),
    (first, apart, second): (NodeId, Duration, NodeId),
    script: impl Fn(&mut World, ClientId),
) {
    for (&percent, seed) in percents.iter().flat_map(|it| (0..seeds).map(move |seed| (it, seed))) {
        println!("{percent}%, seed {seed}");
        let mut world = World::ready(Setup::plain(3, seed));
        let client = world.add_client();
        world.kill(first);
        world.run_for(apart);
        world.sent(client);
        world.kill(second);
        world.drift_clock(A, percent, true);
        world.run_for(seconds(20));
        world.start(B);
        world.run_for(seconds(3));
        script(&mut world, client);
        assert_log_error(&mut world, client, 0);
    }
}

/// It matters whose heartbeat comes first, and to which side a millisecond is rounded, so this needs many seeds.
#[test]
fn a_node_that_restarts_does_not_take_its_time_from_one_whose_two_clocks_have_run_away() {
    let drifts = (&[8, 15, 20, 30, 100, -12, -30][..], 8);
    restart_beside_runaway_clocks(drifts, (C, seconds(12), B), |world, client| {
        assert_nothing_ends_early(world, client, |world| world.start(C))
    });
}

/// B's bounds are so wide that they take in both clocks, and A's take in only its own. B needs C in order to serve.
#[test]
fn a_node_that_was_long_down_does_not_take_its_time_from_one_whose_two_clocks_have_run_away() {
    restart_beside_runaway_clocks((&[30, 100, -30], 4), (B, seconds(200), C), |world, _| {
        world.start(C);
        world.run_for(seconds(3));
    });
}

/// Cuts B's power while C is down, and starts it after `alone`. The script goes on 3 s later.
fn reboot_beside_one_node(seed: u64, alone: Duration, fault: impl Fn(&mut World)) -> (World, ClientId) {
    let mut world = World::ready(Setup::plain(3, seed));
    let client = world.add_client();
    world.kill(C);
    world.run_for(seconds(12));
    world.sent(client);
    world.cut_power(B);
    fault(&mut world);
    world.run_for(alone);
    world.start(B);
    world.run_for(seconds(3));
    (world, client)
}

fn reboot_beside_runaway_clocks(percents: &[i64]) {
    for (&percent, seed) in percents.iter().flat_map(|it| (0..6).map(move |seed| (it, seed))) {
        println!("{percent}%, seed {seed}");
        let (mut world, client) =
            reboot_beside_one_node(seed, seconds(20), |world| world.drift_clock(A, percent, true));
        let ahead = new_message_ahead_by(&mut world, client);
        assert!(ahead <= 400, "the log's time is ahead by {ahead} ms");
        assert_nothing_ends_early(&mut world, client, |world| world.start(C));
        assert_log_error(&mut world, client, 0);
    }
}

#[test]
fn a_node_that_reboots_does_not_take_its_time_from_one_whose_two_clocks_have_run_away() {
    reboot_beside_runaway_clocks(&[8, 15, 30, 100, -8]);
}

/// Spans that began meanwhile would end late by the 80 s between the clocks.
#[test]
fn a_node_that_reboots_does_not_take_its_time_from_one_whose_two_clocks_race() {
    for seed in 0..6 {
        let (mut world, client) =
            reboot_beside_one_node(seed, seconds(20), |world| world.drift_clock(A, 400, true));
        let ahead = new_message_ahead_by(&mut world, client);
        assert!(ahead <= 400, "the log's time is ahead by {ahead} ms");
        let (message, asked) = (world.sent(client), world.now());
        let suspend =
            world.call(client, &chat(), None, |it| Operation::Suspend(it, Suspension::For(seconds(20))));
        world.outcome(suspend).unwrap();
        let hold = world.attached(client);
        world.start(C);
        world.run_for(seconds(3));
        assert_log_error(&mut world, client, 0);
        world.run_for(asked + seconds(20) - world.now());
        assert_eq!(world.hold(hold).taken, [], "it is early");
        world.run_until("the suspension ends", seconds(120), |world| {
            world.hold(hold).taken.contains(&message)
        });
    }
}

/// The nodes see just what they would if B and C had come back with fast clocks, so they treat it as a leap (journal 4001).
#[test]
fn a_time_that_was_taken_from_two_slow_clocks_ends_nothing_early_hides_no_message_and_is_right_after_ten_minutes()
 {
    for (percent, reboots) in [(-15, false), (-30, false), (-30, true), (-80, true)] {
        println!("{percent}%, C reboots: {reboots}");
        let (mut world, client) = reboot_beside_one_node(0, seconds(20), |world| {
            world.drift_clock(A, percent, true);
            if reboots {
                world.start(C);
                world.cut_power(C);
            }
        });
        world.drift_clock(A, 0, true);
        let (asked, message) = (world.now(), world.sent(client));
        let suspend =
            world.call(client, &chat(), None, |it| Operation::Suspend(it, Suspension::For(seconds(650))));
        world.outcome(suspend).unwrap();
        let hold = world.attached(client);
        world.start(C);
        for wait in [5, 644] {
            world.run_for(asked + seconds(wait) - world.now());
            let since = Start::Since((EPOCH + asked).as_millis() as u64 - TOLERANCE_MS as u64);
            let read = world.call(client, &chat(), None, |it| Operation::Read(it, since, 9));
            let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("a read has failed") };
            assert!(page.messages.iter().any(|it| it.position == message), "it is left out after {wait} s");
        }
        assert_log_error(&mut world, client, 0);
        world.run_for(asked + Duration::from_millis(650_000 - TOLERANCE_MS as u64) - world.now());
        assert_eq!(world.hold(hold).taken, [], "it is early");
    }
}

/// A known issue. Nothing ends early, but the log's time stays behind.
#[test]
#[should_panic(expected = "the log's time is out by -")]
fn a_node_that_reboots_does_not_take_its_time_from_one_whose_two_clocks_have_fallen_behind() {
    reboot_beside_runaway_clocks(&[-30]);
}

/// To both nodes, this looks just like an A whose two clocks have run away.
#[test]
fn nothing_ends_early_beside_a_node_that_reboots_with_a_clock_that_could_be_right() {
    for (step, seed) in [-4_000, -15_000].into_iter().flat_map(|it| (0..4).map(move |seed| (it, seed))) {
        println!("{step} ms, seed {seed}");
        let (mut world, client) =
            reboot_beside_one_node(seed, seconds(20), |world| world.step_clock(B, step));
        assert_nothing_ends_early(&mut world, client, |world| world.start(C));
        assert_log_error(&mut world, client, 0);
    }
}

#[test]
fn a_node_that_reboots_with_a_clock_far_out_changes_nothing_beside_only_one_other() {
    for (step, seed) in
        [-30_000, -HOUR_MS, HOUR_MS].into_iter().flat_map(|it| (0..4).map(move |seed| (it, seed)))
    {
        println!("{step} ms, seed {seed}");
        let (mut world, client) =
            reboot_beside_one_node(seed, seconds(20), |world| world.step_clock(B, step));
        assert_time_stays_right(&mut world, client, seconds(5));
    }
}

/// The step is within what B's monotonic clock can have drifted meanwhile, so B's bounds do not expose it.
#[test]
fn a_clock_that_was_set_wrong_while_its_node_was_down_changes_nothing_beside_only_one_other() {
    for (down, step) in [(5, 600), (5, -600), (100, 5_000), (100, -5_000)] {
        for seed in 0..4 {
            println!("{step} ms in {down} s, seed {seed}");
            let mut world = World::ready(Setup::plain(3, seed));
            let client = world.add_client();
            world.run_for(seconds(12));
            world.kill(B);
            world.run_for(seconds(down));
            world.kill(C);
            world.step_clock(B, step);
            world.start(B);
            world.run_for(seconds(1));
            if world.is_waiting(B) {
                world.start(C);
            }
            assert_time_stays_right(&mut world, client, seconds(10));
        }
    }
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

#[test]
fn a_read_since_a_time_leaves_out_nothing_that_a_slow_clock_has_dated_early() {
    let (mut world, client) = reboot_with_a_wrong_clock(-5_000, |world, client| _ = world.sent(client));
    let since = runnel_client::Start::Since((runnel_sim::EPOCH + world.now()).as_millis() as u64 - 400);
    let sent = [(); 8].map(|()| {
        let position = world.sent(client);
        world.run_for(seconds(1));
        position
    });
    world.start(C);
    world.await_whole();
    let read = world.call(client, &chat(), None, |chat| Operation::Read(chat, since, 100));
    let Ok(Reply::Page(page)) = world.outcome(read) else { panic!("the read has failed") };
    assert_eq!(Vec::from_iter(page.messages.iter().map(|it| it.position)), sent);
}
