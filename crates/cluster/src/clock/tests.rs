use proptest::prelude::*;

use super::*;

const DAY: u64 = 86_400_000;
const STEP: u64 = 25;
const HOUR: i64 = 3_600_000;
const TEN_MINUTES: u64 = 600_000;
/// A peer whose wall clock is in quarantine, and whose bounds are right.
const QUARANTINED: (i64, Trust) = (0, Trust::Quarantined);

/// One node of three, whose peers' clocks are only numbers. Times are in milliseconds.
struct Node {
    clock: Clock,
    /// The true time, less [`DAY`].
    elapsed: u64,
    /// Of its monotonic clock, in hundredths.
    rate: u64,
}

impl Node {
    fn new(rate: u64) -> Node {
        let mut node = Node { clock: Clock::default(), elapsed: 0, rate };
        // It hears every member, so most of those that it hears are most of all. `Walls` has tests of its own.
        node.clock.walls.have_most_leapt = true;
        node.run(100, 0, &[(0, Trust::Right); 2]);
        node
    }

    fn now(&self) -> Instant {
        Instant::from_micros(self.elapsed * self.rate * 10)
    }

    /// Runs with its own wall clock and those of the peers that it hears out by so much.
    fn run(&mut self, span: u64, own: i64, peers: &[(i64, Trust)]) {
        for _ in 0..span / STEP {
            self.elapsed += STEP;
            let (now, time) = (self.now(), |error| (DAY + self.elapsed).saturating_add_signed(error));
            self.clock.read_wall(time(own), now);
            self.clock
                .check(peers.iter().map(|&(error, trust)| Reading::new(time(error), trust, now, now)), 3);
        }
    }

    /// Whether the true time is between the bounds, and neither is further from it than `millis`.
    fn is_within(&self, millis: i64) -> bool {
        let (earliest, latest) = self.errors();
        (-millis..=0).contains(&earliest) && (-1..=millis).contains(&latest)
    }

    /// How far the bounds are from the true time.
    fn errors(&self) -> (i64, i64) {
        let error = |time: u64| time as i64 - (DAY + self.elapsed) as i64;
        (error(self.clock.earliest(self.now())), error(self.clock.latest(self.now())))
    }
}

#[test]
fn one_wrong_clock_moves_nothing_and_two_move_the_time_ahead_after_ten_minutes() {
    let mut node = Node::new(100);
    node.run(1_000, 9_000, &[(0, Trust::Right); 2]);
    node.run(1_000, 0, &[(-9_000, Trust::Right), (0, Trust::Right)]);
    assert_eq!(node.errors(), (0, 0));
    let peers = [(9_000, Trust::Wrong), (0, Trust::Right)];
    node.run(TEN_MINUTES, 9_000, &peers);
    assert_eq!(node.errors(), (0, 0));
    node.run(STEP, 9_000, &peers);
    assert_eq!(node.errors(), (9_000, 9_000));
    // It comes back only by running slowly.
    node.run(8_000, 0, &[(0, Trust::Wrong); 2]);
    assert_eq!(node.errors(), (8_000, 8_000));
}

#[test]
fn the_time_stays_right_while_every_clock_is_in_quarantine() {
    for (rate, leap) in [(91, HOUR), (109, HOUR), (91, -HOUR), (109, -HOUR), (100, 600)] {
        let mut node = Node::new(rate);
        node.run(TEN_MINUTES, leap, &[QUARANTINED; 2]);
        assert!(node.is_within(10) && node.clock.is_checked(node.now()), "{:?}", node.errors());
        assert!((node.clock.leap_millis() - leap).abs() <= 10);
        node.run(100, 0, &[(0, Trust::Wrong); 2]);
        assert_eq!((node.errors(), node.clock.leap()), ((0, 0), None));
    }
}

#[test]
fn peers_that_round_their_clocks_down_do_not_hold_the_time_back() {
    let mut node = Node::new(100);
    for _ in 0..10 {
        node.elapsed += STEP;
        let (now, time) = (node.now(), DAY + node.elapsed);
        // The peers read their clocks a moment ago, just before the millisecond began.
        let heard_at = now - Duration::from_micros(100);
        let peer = Reading::new(time - 1, Trust::Right, heard_at - Duration::from_micros(100), heard_at);
        node.clock.read_wall(time, now);
        node.clock.check([peer; 2].into_iter(), 3);
        assert_eq!(node.clock.confirmed(now), time);
    }
}

#[test]
fn each_jump_begins_the_quarantine_again() {
    let mut node = Node::new(100);
    for leap in [HOUR, 2 * HOUR, 0, 2 * HOUR] {
        node.run(TEN_MINUTES, leap, &[(leap, Trust::Wrong), QUARANTINED]);
        assert!(node.is_within(10), "{:?}", node.errors());
    }
}

#[test]
fn a_clock_that_has_long_been_wrong_does_not_win_when_the_others_leap() {
    let mut node = Node::new(100);
    node.run(5_000, HOUR, &[(HOUR, Trust::Wrong), QUARANTINED]);
    assert!(node.is_within(10), "{:?}", node.errors());
    node.run(5_000, HOUR, &[(HOUR, Trust::Wrong), (HOUR, Trust::Wrong), QUARANTINED, QUARANTINED]);
    assert!(node.is_within(10), "{:?}", node.errors());
}

#[test]
fn peers_that_have_just_rebooted_with_wrong_clocks_do_not_outvote_a_running_node() {
    let mut node = Node::new(100);
    node.run(1_000, 0, &[(HOUR, Trust::Unknown); 2]);
    assert_eq!(node.errors(), (0, 0));
}

#[test]
fn a_node_that_was_paused_as_the_clocks_leapt_learns_the_time_from_its_peers_bounds() {
    // The smaller leap is within the drift of the pause, so only the peers can expose it.
    for leap in [HOUR, 2_000] {
        let mut node = Node::new(91);
        node.elapsed += 60_000;
        node.run(100, leap, &[]);
        assert!(!node.clock.is_checked(node.now()));
        node.run(100, leap, &[QUARANTINED]);
        assert!(node.is_within(110) && node.clock.is_checked(node.now()), "{:?}", node.errors());
    }
}

#[test]
fn a_saved_clock_exposes_a_leap_until_the_machine_reboots() {
    let saved = Node::new(100).clock.save(Boot { id: 7, uptime_at_zero: Duration::from_secs(50) });
    let restarted = |id, uptime| {
        let boot = Boot { id, uptime_at_zero: Duration::from_secs(uptime) };
        let mut clock = Clock::restore(saved.clone(), Some(boot), Instant::ZERO);
        assert!(!clock.is_set());
        clock.read_wall(2 * DAY, Instant::ZERO);
        clock.check(std::iter::empty(), 1);
        (clock.earliest(Instant::ZERO), clock.latest(Instant::ZERO))
    };
    let (earliest, latest) = restarted(7, 58);
    assert!(earliest < DAY + 8_000 && DAY + 8_000 < latest && latest - earliest <= 2_000);
    assert_eq!(restarted(8, 58), (2 * DAY, 2 * DAY));
    // An uptime that has gone back shows that the machine was restored from a snapshot.
    assert_eq!(restarted(7, 40), (2 * DAY, 2 * DAY));
}

#[test]
fn a_monotonic_clock_that_is_fast_or_slow_does_not_carry_the_time_away() {
    for rate in [91, 109] {
        let mut node = Node::new(rate);
        node.run(60_000, 0, &[(0, Trust::Right); 2]);
        node.run(60_000, 0, &[]);
        node.run(60_000, 0, &[(-3_000, Trust::Wrong)]);
        node.run(60_000, 3_000, &[(0, Trust::Right)]);
        assert_eq!(node.errors(), (0, 0));
    }
}

#[test]
fn of_two_middle_clocks_the_lower_one_sets_the_earliest_time() {
    let mut node = Node::new(100);
    node.run(5_000, 0, &[(200, Trust::Right)]);
    assert_eq!(node.errors().0, 0);
}

#[test]
fn a_step_that_a_pause_could_hide_is_not_followed() {
    let mut node = Node::new(100);
    node.elapsed += 8_000;
    node.run(1_000, 500, &[]);
    assert!(node.errors().0 <= 0 && !node.clock.is_checked(node.now()));
    node.run(1_000, 500, &[(0, Trust::Unknown)]);
    assert_eq!(node.errors(), (0, 500));
    // The peer's clock has never jumped, but it could be the one that has crept.
    node.run(1_000, 500, &[(0, Trust::Right)]);
    assert_eq!(node.errors(), (0, 500));
    node.run(1_000, 500, &[(0, Trust::Right); 2]);
    node.run(1_000, 500, &[(0, Trust::Right)]);
    assert_eq!(node.errors(), (0, 0));
}

#[test]
fn the_last_readings_of_silent_peers_do_not_outvote_a_running_clock() {
    let mut node = Node::new(91);
    let last = Reading::new(DAY + node.elapsed, Trust::Right, node.now(), node.now());
    for _ in 0..200 {
        node.elapsed += STEP;
        node.clock.read_wall(DAY + node.elapsed, node.now());
        let running = Reading::new(DAY + node.elapsed, Trust::Right, node.now(), node.now());
        node.clock.check([last, last, last, running].into_iter(), 5);
        assert!(node.is_within(100), "{:?}", node.errors());
    }
    assert_eq!(node.errors(), (0, 0));
}

proptest! {
    /// In each spell the node may first be paused, hears some of its peers, and has or hears the one wrong clock.
    #[test]
    fn the_true_time_stays_between_the_bounds(
        rate in 90..=110u64,
        is_own_wrong: bool,
        spells in prop::collection::vec(
            (prop_oneof![Just(0), 0..20_000u64], 0..3_000u64, -4..=4i64, any::<[bool; 4]>()),
            1..12,
        ),
    ) {
        let mut node = Node::new(rate);
        for (pause, span, steps, [hears_one, hears_other, one_knows, other_knows]) in spells {
            let (own, other) = if is_own_wrong { (500 * steps, 0) } else { (0, 500 * steps) };
            let peer = |error, knows| match (knows, error) {
                (false, _) => (error, Trust::Unknown),
                (true, 0) => (error, Trust::Right),
                (true, _) => (error, Trust::Wrong),
            };
            let peers = [hears_one.then(|| peer(0, one_knows)), hears_other.then(|| peer(other, other_knows))];
            node.elapsed += pause;
            node.run(span, own, &peers.into_iter().flatten().collect::<Vec<_>>());
            let (earliest, latest) = node.errors();
            prop_assert!(earliest <= 0 && latest >= -1, "{earliest}..{latest}");
        }
    }
}

#[test]
fn the_bounds_hold_after_two_pauses_and_three_steps_of_the_own_clock() {
    let mut node = Node::new(107);
    node.elapsed += 7_819;
    node.run(25, -500, &[]);
    node.elapsed += 1_177;
    node.run(25, 0, &[]);
    node.run(0, 0, &[]);
    node.run(25, 500, &[(0, Trust::Unknown)]);
    let (earliest, latest) = node.errors();
    assert!(earliest <= 0 && latest >= -1, "the bounds miss the true time: {earliest}..{latest}");
}

#[test]
fn old_readings_do_not_carry_a_starting_node_ahead_of_the_time() {
    // The peers' clocks were read 20 s ago, and the monotonic clock has since run 9% fast.
    let (now, true_time) = (Instant::from_millis(21_800), DAY + 20_000);
    let reading = Reading::new(DAY, Trust::Right, Instant::ZERO, Instant::ZERO);
    let mut clock = Clock::default();
    clock.read_wall(true_time, now);
    clock.check([reading; 2].into_iter(), 3);
    assert!((clock.earliest(now)..=clock.latest(now)).contains(&true_time), "{clock:?}");
}

#[test]
fn tokens_expire_by_the_clusters_time_only_while_sound_clocks_outvote_the_nodes_own() {
    for leap in [HOUR, -HOUR] {
        let mut node = Node::new(100);
        let error = |node: &Node| node.clock.time_for_tokens(node.now()) as i64 - (DAY + node.elapsed) as i64;
        node.run(2 * TEN_MINUTES, leap, &[(0, Trust::Right); 2]);
        assert_eq!(error(&node), 0);
        node.run(8_000, leap, &[]);
        assert_eq!(error(&node), 1_000, "a node that is cut off must let no token outlive its time");
        node.run(100, 2 * leap, &[QUARANTINED; 2]);
        assert_eq!(error(&node), 2 * leap);
    }
}

#[test]
fn a_node_that_hears_no_peer_does_not_follow_its_own_clock() {
    for (gain, heard_for) in [(2, 0), (-2, 0), (2, 400), (-2, 400)] {
        let mut node = Node::new(100);
        for step in 0..2_000 {
            node.run(STEP, gain * step, if step < heard_for { &[(0, Trust::Right); 2] } else { &[] });
            let (earliest, latest) = node.errors();
            assert!(earliest <= 0 && latest >= -250, "{earliest}..{latest}");
        }
        assert!(!node.clock.is_checked(node.now()));
    }
}

#[test]
fn a_late_reading_makes_a_node_that_was_cut_off_late_by_less_than_its_round_trip_until_a_timely_one() {
    let mut node = Node::new(100);
    node.run(20_000, 0, &[]);
    let late =
        Reading::new(DAY + node.elapsed - 10, Trust::Right, node.now() - Duration::from_secs(1), node.now());
    node.clock.check([late].into_iter(), 3);
    assert!(matches!(node.errors(), (-400..=0, 0..=650)), "{:?}", node.errors());
    node.run(STEP, 0, &[(0, Trust::Right)]);
    assert!(node.is_within(400), "{:?}", node.errors());
}

#[test]
fn a_creeping_clock_cannot_use_a_late_reading_to_push_a_right_one_out_of_the_bounds() {
    let mut node = Node::new(100);
    for step in 0..200 {
        node.elapsed += STEP;
        let (now, time) = (node.now(), DAY + node.elapsed);
        let delay = if step < 150 { Duration::from_millis(400) } else { Duration::ZERO };
        node.clock.read_wall(time + 3 * step, now);
        node.clock.check([Reading::new(time, Trust::Unknown, now.saturating_sub(delay), now)].into_iter(), 3);
        assert!(node.errors().0 <= 100, "{:?}", node.errors());
    }
}

#[test]
fn a_wall_clock_whose_rate_was_never_possible_yields_to_the_only_other() {
    let mut node = Node::new(100);
    for step in 0..400 {
        node.run(STEP, -5 * step, &[(0, Trust::Right)]);
    }
    assert_eq!(node.errors(), (0, 0));
}

#[test]
fn a_sound_node_never_yields_to_a_peer_that_drifts() {
    for (rate, gain) in [91, 100, 109].into_iter().flat_map(|rate| [-3, -2, 2, 3].map(|gain| (rate, gain))) {
        let mut node = Node::new(rate);
        for step in 0..2_000 {
            node.run(STEP, 0, &[(gain * step, Trust::Right)]);
            let (earliest, latest) = node.errors();
            assert!(earliest <= 0 && latest >= -1, "{earliest}..{latest}");
        }
    }
}

#[test]
fn the_reckonings_of_suspended_machines_do_not_outvote_a_running_one() {
    let mut node = Node::new(100);
    node.run(100, HOUR, &[(0, Trust::Right); 2]);
    let (now, time) = (node.now(), DAY + node.elapsed - 30_000);
    let reckoning = Reckoning { earliest: time, latest: time };
    let behind = Reading::quarantined(time, time, now, now).reckoning(Some(reckoning), now);
    node.clock.check([behind; 2].into_iter(), 3);
    assert!(node.is_within(10), "{:?}", node.errors());
}

#[test]
fn a_node_whose_clock_jumped_in_a_pause_follows_the_only_peer() {
    // The smaller jump still fits the bounds. Neither leaves a precise reckoning.
    for jump in [1_500, HOUR] {
        let mut node = Node::new(100);
        node.run(20_000, 0, &[]);
        node.elapsed += 8_000;
        node.run(100, jump, &[(0, Trust::Right)]);
        assert_eq!(node.errors(), (0, 0));
    }
}

#[test]
fn a_peers_bounds_expose_a_step_that_a_pause_has_hidden() {
    let mut node = Node::new(100);
    node.elapsed += 60_000;
    node.run(100, 2_000, &[QUARANTINED]);
    assert!(node.is_within(110), "{:?}", node.errors());
}

#[test]
fn an_entry_that_is_sealed_after_the_check_has_run_out_counts_spans_from_when_its_calls_were_taken() {
    let mut node = Node::new(100);
    node.run(1_000, 0, &[]);
    assert!(node.clock.is_settled(node.now()));
    let taken_at = DAY + node.elapsed;
    node.run(STEP, 0, &[]);
    let time = node.clock.confirmed(node.now());
    assert!(time + node.clock.doubt(time, node.now()) >= taken_at);
}

#[test]
fn a_node_that_restarts_in_quarantine_does_not_vote_with_the_time_of_the_peer_that_it_starts_from() {
    let mut node = Node::new(100);
    node.run(1_000, HOUR, &[(0, Trust::Right); 2]);
    let boot = Boot { id: 7, uptime_at_zero: Duration::ZERO };
    node.clock = Clock::restore(node.clock.save(boot), Some(boot), node.now());
    node.run(STEP, HOUR, &[]);
    let time = DAY + node.elapsed;
    node.clock.start_from(time + 100, time + 350, 0, node.now());
    assert!(node.clock.reckoning().unwrap().latest < time + 50);
}

#[test]
fn a_clock_that_loses_behind_links_that_are_slow_one_way_shortens_no_span() {
    const DELAY: u64 = 700;
    let mut node = Node::new(100);
    node.run(1_000, 0, &[(0, Trust::Right); 2]);
    let mut confirmed = 0;
    for step in 0..320 {
        node.elapsed += STEP;
        let (now, time) = (node.now(), DAY + node.elapsed);
        node.clock.read_wall(time - 2 * step, now);
        let late = Reading::new(time - DELAY, Trust::Right, now - Duration::from_millis(DELAY), now);
        node.clock.check([late; 2].into_iter(), 3);

        let (earliest, latest) = node.errors();
        assert!(earliest <= 0 && latest >= -400, "the bounds are out by {:?}", node.errors());
        assert!(node.clock.confirmed(now) >= confirmed, "the time has gone back");
        confirmed = node.clock.confirmed(now);
    }
    // The links are quick again, and the clock is still behind.
    node.run(1_000, -640, &[(0, Trust::Right); 2]);
    assert!(node.is_within(400), "{:?}", node.errors());
}

#[test]
fn a_blurred_reading_does_not_let_a_drifted_clock_lengthen_spans() {
    let mut node = Node::new(108);
    let gain = |node: &Node| (node.elapsed + STEP) as i64 * 8 / 100;
    for peers in [&[(0, Trust::Right); 2][..], &[]] {
        for _ in 0..200 {
            node.run(STEP, gain(&node), peers);
        }
    }
    assert!(node.clock.has_drifted);
    let (now, time) = (node.now(), DAY + node.elapsed);
    let reading = |delay| Reading::new(time, Trust::Right, now - Duration::from_millis(delay), now);
    node.clock.check([reading(1_200), reading(5)].into_iter(), 3);
    assert!(node.is_within(400), "{:?}", node.errors());
}

#[test]
fn a_node_follows_a_peer_that_has_already_followed_a_leap_and_ignores_one_that_has_not() {
    let mut node = Node::new(100);
    node.run(TEN_MINUTES + 1_000, HOUR, &[(0, Trust::Right); 2]);
    let (behind, leapt) = (DAY + node.elapsed, DAY + node.elapsed + HOUR as u64);
    let peer =
        |time, is_clock_set| Heartbeat { earliest: time, latest: time, is_clock_set, ..Heartbeat::default() };
    let (clock, now) = (&mut node.clock, Instant::from_micros(node.elapsed * 1_000));
    assert!(!clock.follow_peer(&peer(leapt, true), now, now), "no leap has been recorded");
    assert!(clock.hear_records(0, leapt));
    assert!(!clock.is_peer_outdated(&peer(behind, true), now), "the node has not followed either");
    assert!(!clock.follow_peer(&peer(behind, true), now, now));
    assert!(!clock.follow_peer(&peer(leapt, false), now, now), "the peer's bounds are not checked");
    assert!(clock.follow_peer(&peer(leapt, true), now, now));
    assert!(!clock.follow_peer(&peer(leapt + 1_000, true), now, now), "it has followed already");
    assert_eq!([behind, leapt].map(|time| clock.is_peer_outdated(&peer(time, true), now)), [true, false]);
    node.run(STEP, HOUR, &[(HOUR, Trust::Right)]);
    assert_eq!(node.errors(), (HOUR, HOUR));
}

#[test]
fn a_leap_is_not_refuted_when_peers_carry_a_quarantined_node_along() {
    let mut node = Node::new(100);
    node.run(5_000, HOUR, &[(0, Trust::Right); 2]);
    node.run(STEP, HOUR, &[(HOUR, Trust::Right); 2]);
    assert_eq!(node.errors(), (HOUR, HOUR));
    assert_eq!(node.clock.steady_since, node.clock.earliest(node.now()));
}
