use proptest::prelude::*;

use super::*;

const DAY: u64 = 86_400_000;
const STEP: u64 = 25;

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
        node.run(100, 0, &[(0, Trust::Right); 2]);
        node
    }

    fn now(&self) -> Instant {
        Duration::from_micros(self.elapsed * self.rate * 10)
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

    /// How far the bounds are from the true time.
    fn errors(&self) -> (i64, i64) {
        let error = |time: u64| time as i64 - (DAY + self.elapsed) as i64;
        (error(self.clock.earliest(self.now())), error(self.clock.latest(self.now())))
    }
}

#[test]
fn one_wrong_clock_moves_nothing_and_two_move_the_time_ahead() {
    let mut node = Node::new(100);
    node.run(1_000, 9_000, &[(0, Trust::Right); 2]);
    node.run(1_000, 0, &[(-9_000, Trust::Right), (0, Trust::Right)]);
    assert_eq!(node.errors(), (0, 0));
    node.run(1_000, 9_000, &[(9_000, Trust::Wrong), (0, Trust::Right)]);
    assert_eq!(node.errors(), (9_000, 9_000));
    // It comes back only by running slowly.
    node.run(8_000, 0, &[(0, Trust::Right); 2]);
    assert_eq!(node.errors(), (8_000, 8_000));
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
fn a_step_that_a_pause_could_hide_is_not_followed() {
    let mut node = Node::new(100);
    node.elapsed += 8_000;
    node.run(1_000, 500, &[]);
    assert!(node.errors().0 <= 0 && !node.clock.is_checked(node.now()));
    node.run(1_000, 500, &[(0, Trust::Unknown)]);
    assert_eq!(node.errors(), (0, 500));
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
        node.clock.check([last; 2].into_iter(), 3);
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
