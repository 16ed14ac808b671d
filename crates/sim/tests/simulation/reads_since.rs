//! Reads since a time, beside clocks that have been set, over slow links and through faults.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_client::{Code, NodeId, Position, Reply, Start};
use runnel_sim::{Chance, ClientId, EPOCH, Setup, World};

use crate::cast::*;
use crate::leaps::TOLERANCE_MS;

type Step = fn(&mut World, NodeId);

/// A confirmed message, with the true times in milliseconds of its send and its answer.
#[derive(Clone)]
struct Sent {
    position: Position,
    began: u64,
    ended: u64,
}

struct Story {
    world: World,
    client: ClientId,
    chance: Chance,
    /// By how many milliseconds the true time is after the simulator's.
    leap: u64,
    longest_delay: u64,
    sent: Vec<Sent>,
}

impl Story {
    fn new(seed: u64) -> Story {
        println!("seed {seed}");
        let mut chance = Chance::new(seed);
        let mut world = World::ready(Setup::plain(chance.pick(&[3, 3, 5]), seed));
        let client = world.add_client();
        world.sent(client);
        Story { world, client, chance, leap: 0, longest_delay: 0, sent: Vec::new() }
    }

    fn tell(&self, what: String) {
        println!("{:?}: {what}", self.world.now());
    }

    fn true_time(&self) -> u64 {
        (EPOCH + self.world.now()).as_millis() as u64 + self.leap
    }

    fn wait(&mut self, choices: &[u64]) {
        let millis = self.chance.pick(choices);
        self.world.run_for(Duration::from_millis(millis));
    }

    fn shuffled_nodes(&mut self) -> Vec<NodeId> {
        let mut nodes = self.world.node_ids();
        nodes.sort_by_cached_key(|_| self.chance.number());
        nodes
    }

    fn change_links(&mut self) {
        let delay = self.chance.pick(&[1, 150, 398, 398, 600, 900]);
        let nodes = self.world.node_ids();
        let only = self.chance.pick(&[None, None, Some(nodes[0]), Some(nodes[1])]);
        self.longest_delay = self.longest_delay.max(delay);
        self.tell(format!("links of {only:?} take {delay}"));
        self.world.slow_links(only, Duration::from_millis(delay));
    }

    fn send(&mut self) {
        let (began, send) = (self.true_time(), self.world.send(self.client, &chat(), 10));
        if let Ok(Reply::Sent(position)) = self.world.outcome(send) {
            self.tell(format!("sent {position}"));
            self.sent.push(Sent { position, began, ended: self.true_time() });
        }
    }

    /// Sends without waiting for answers, so that the later messages are rows, and several share an entry.
    fn stream(&mut self) {
        let mut sends = Vec::new();
        for _ in 0..6 {
            sends.push((self.true_time(), self.world.send(self.client, &chat(), 10)));
            self.wait(&[0, 0, 20, 200]);
        }
        for (began, send) in sends {
            if let Ok(Reply::Sent(position)) = self.world.outcome(send) {
                self.tell(format!("sent {position}"));
                self.sent.push(Sent { position, began, ended: self.true_time() });
            }
        }
    }

    fn set_clocks_one_by_one(&mut self) {
        let step = self.chance.pick(&[700, 1_000, 1_500, 2_500, 3_924, 300_000]);
        self.leap += step;
        for node in self.shuffled_nodes() {
            self.wait(&[0, 0, 300, 700, 2_000]);
            self.tell(format!("{node} is set by {step}"));
            self.world.step_clock(node, self.leap as i64);
        }
    }

    fn disturb(&mut self) {
        let mut nodes = self.shuffled_nodes();
        nodes.truncate(self.chance.pick(&[1, 1, 2]));
        let (harm, mend, name): (Step, Step, _) = match self.chance.within(0..7) {
            0 => (World::kill, World::start, "kill"),
            1 => (World::cut_power, World::start, "power cut"),
            2 => (World::pause, World::unpause, "pause"),
            3 => (World::isolate, World::rejoin, "cut"),
            4 => {
                self.tell("split".into());
                let split = self.world.administer(self.client, Operation::SplitShard(SHARD));
                return drop(self.world.outcome(split));
            }
            _ => return self.change_links(),
        };
        self.tell(format!("{name} of {nodes:?}"));
        nodes.iter().for_each(|&node| harm(&mut self.world, node));
        self.wait(&[100, 1_000, 4_000, 20_000]);
        self.tell("mended".into());
        nodes.iter().for_each(|&node| mend(&mut self.world, node));
    }

    fn go_on(&mut self) {
        for _ in 0..4 {
            self.wait(&[0, 250, 600, 1_100, 3_000]);
            self.send();
            self.disturb();
        }
        self.world.run_for(seconds(10));
    }

    fn first_since(&mut self, time: u64) -> Option<Position> {
        for _ in 0..10 {
            let read =
                self.world.call(self.client, &chat(), None, |it| Operation::Read(it, Start::Since(time), 1));
            if let Ok(Reply::Page(page)) = self.world.outcome(read) {
                return page.messages.first().map(|it| it.position);
            }
        }
        panic!("no read succeeds")
    }

    fn assert_nothing_is_left_out(&mut self) {
        for Sent { position, began, .. } in self.sent.clone() {
            let first = self.first_since(began - TOLERANCE_MS as u64);
            assert!(first.is_some_and(|it| it <= position), "{position} is left out");
        }
    }

    fn assert_no_read_begins_early(&mut self) {
        for Sent { position, ended, .. } in self.sent.clone() {
            let first = self.first_since(ended + TOLERANCE_MS as u64 + 2 * self.longest_delay);
            assert!(first.is_none_or(|it| it > position), "{position} is too old for the read");
        }
    }
}

/// All clocks were slow, and are set right one by one.
fn set_all_clocks(seed: u64) {
    let mut story = Story::new(seed);
    story.change_links();
    story.wait(&[0, 2_700, 15_000]);
    story.set_clocks_one_by_one();
    story.go_on();
    if seed.is_multiple_of(8) {
        story.world.run_for(seconds(620));
    }
    story.assert_nothing_is_left_out();
}

/// The later seeds each met a way to leave a message out (journals 4000 and 4004).
#[test]
fn a_read_since_a_time_leaves_nothing_out_after_all_clocks_were_set() {
    (0..24)
        .chain([51, 64, 82, 85, 95, 130, 149, 154, 156, 207, 215, 220, 265, 289, 337])
        .for_each(set_all_clocks);
}

#[test]
fn a_message_that_is_sent_as_all_clocks_are_set_is_found_after_its_leader_has_gone() {
    [206, 293, 299, 445].into_iter().for_each(set_all_clocks);
}

#[test]
fn a_read_since_a_time_leaves_nothing_out_after_all_clocks_were_set_by_about_a_round_trip() {
    [24, 540].into_iter().for_each(set_all_clocks);
}

/// A channel streams before and after the clocks are set, which happens so many `times`.
fn set_all_clocks_beside_a_stream(seed: u64, times: u32) {
    let mut story = Story::new(seed);
    story.change_links();
    for _ in 0..times {
        story.wait(&[0, 2_700, 15_000]);
        story.stream();
        story.set_clocks_one_by_one();
        for _ in 0..2 {
            story.wait(&[0, 0, 250, 1_100]);
            story.stream();
            story.disturb();
        }
    }
    story.world.run_for(seconds(if seed.is_multiple_of(8) { 630 } else { 10 }));
    story.assert_nothing_is_left_out();
}

#[test]
fn a_stream_is_found_although_wide_bounds_hide_most_of_its_leader_s_leap() {
    set_all_clocks_beside_a_stream(4, 1);
}

#[test]
fn a_stream_is_found_although_its_leader_heard_no_other_clock_and_has_gone() {
    set_all_clocks_beside_a_stream(78, 1);
}

#[test]
fn a_read_since_a_time_leaves_out_nothing_of_a_stream_after_all_clocks_were_set_twice() {
    (0..16).for_each(|seed| set_all_clocks_beside_a_stream(seed, 2));
}

/// The clocks follow the leap in two steps, and the second comes before the entry of the first has been applied.
#[test]
fn reads_succeed_over_very_slow_links_after_all_clocks_were_set() {
    set_all_clocks(824);
    set_all_clocks_beside_a_stream(64, 1);
}

fn set_one_clock(seed: u64) {
    let mut story = Story::new(seed);
    story.change_links();
    story.wait(&[0, 2_700, 15_000]);
    let (node, step) = (story.chance.pick(&[A, B, C]), story.chance.pick(&[1_000, 3_924, -3_924, HOUR_MS]));
    story.tell(format!("{node} is set by {step}"));
    story.world.step_clock(node, step);
    story.go_on();
    story.assert_nothing_is_left_out();
    story.assert_no_read_begins_early();
}

#[test]
fn a_read_since_a_time_is_right_to_a_round_trip_beside_one_wrong_clock() {
    (0..24).chain([44, 63, 80, 96, 885, 1342, 1429, 2052]).for_each(set_one_clock);
}

#[test]
fn a_cut_does_not_pass_for_a_slow_link_beside_one_wrong_clock() {
    set_one_clock(89);
}

/// The leader's clock is set by a second, and all nodes are cut off for 20 s before the roll call has ended.
#[test]
fn a_false_leap_is_refuted_after_a_long_cut() {
    set_one_clock(444);
}

/// The one clock that could refute it is cut off, and two nodes reboot as soon as it is back.
#[test]
fn a_false_leap_is_refuted_by_a_leader_that_has_rebooted() {
    set_one_clock(1165);
}

/// The returning node's bounds are still wide, and may hide a leap like the leader's (journal 4386).
#[test]
fn a_read_does_not_begin_early_just_after_a_cut_beside_a_fast_leader() {
    for (seed, delay) in (0..4).zip([50, 100, 150, 150]) {
        let mut story = Story::new(seed);
        story.longest_delay = delay;
        story.world.slow_links(None, Duration::from_millis(delay));
        story.world.run_for(seconds(3));
        let leader = story.world.leader(SHARD).unwrap();
        let other = story.shuffled_nodes().into_iter().find(|&it| it != leader).unwrap();
        story.world.step_clock(leader, HOUR_MS);
        story.world.isolate(other);
        story.world.run_for(seconds(4));
        story.world.rejoin(other);
        (0..4).for_each(|_| story.send());
        story.world.run_for(seconds(10));
        story.assert_nothing_is_left_out();
        story.assert_no_read_begins_early();
    }
}

/// One node is away while all clocks are set, and comes back to a stream.
fn set_all_clocks_in_an_absence(seed: u64) {
    let mut story = Story::new(seed);
    story.change_links();
    story.wait(&[2_700, 15_000]);
    let node = story.shuffled_nodes()[0];
    let absences: [(Step, Step); 2] = [(World::isolate, World::rejoin), (World::pause, World::unpause)];
    let (harm, mend) = story.chance.pick(&absences);
    harm(&mut story.world, node);
    story.wait(&[1_000, 4_000, 20_000]);
    story.set_clocks_one_by_one();
    mend(&mut story.world, node);
    story.wait(&[0, 100, 300, 700]);
    story.stream();
    story.disturb();
    story.world.run_for(seconds(10));
    story.assert_nothing_is_left_out();
}

#[test]
fn a_stream_is_found_although_a_returning_node_s_bounds_hide_its_leap() {
    (0..12).for_each(set_all_clocks_in_an_absence);
}

/// By the leader's own clocks, its bounds then seem not to move when they follow the others to the new time.
#[test]
fn a_message_is_found_although_its_leader_s_clocks_gain_a_whole_leap_during_a_cut() {
    let absences: [(Step, Step); 3] =
        [(World::isolate, World::rejoin), (World::pause, World::unpause), (World::kill, World::start)];
    for (seed, (harm, mend)) in (0..12).zip(absences.into_iter().cycle()) {
        let mut story = Story::new(seed);
        story.world.run_for(seconds(3));
        let (leader, mut others) = (story.world.leader(SHARD).unwrap(), story.world.node_ids());
        story.leap = 2_000;
        others.iter().for_each(|&node| story.world.step_clock(node, 2_000));
        story.wait(&[0, 100, 2_000]);
        story.send();
        others.retain(|&node| node != leader);
        others.iter().for_each(|&node| harm(&mut story.world, node));
        story.world.drift_clock(leader, 5, true);
        story.world.run_for(seconds(40));
        story.world.drift_clock(leader, 0, false);
        others.iter().for_each(|&node| mend(&mut story.world, node));
        story.world.run_for(seconds(10));
        story.assert_nothing_is_left_out();
    }
}

/// Most nodes have yet to say that their clocks were not set with the leader's, so the read waits for them.
#[test]
fn a_read_does_not_begin_early_just_after_its_leader_s_clock_was_set() {
    let mut story = Story::new(0);
    story.world.run_for(seconds(3));
    let leader = story.world.leader(SHARD).unwrap();
    story.world.step_clock(leader, HOUR_MS);
    story.send();
    story.world.run_for(Duration::from_millis(TOLERANCE_MS as u64 + 20));
    assert_eq!(story.first_since(story.true_time()), None, "the message is too old for the read");
}

/// A known issue. The dead node's clock may have been set after its last heartbeat, and most would then be ahead (journal 4440).
#[test]
#[should_panic(expected = "is too old for the read")]
fn a_read_does_not_begin_early_after_a_death_beside_one_fast_clock() {
    let mut story = Story::new(0);
    story.world.run_for(seconds(3));
    let (leader, mut others) = (story.world.leader(SHARD).unwrap(), story.world.node_ids());
    others.retain(|&node| node != leader);
    let (fast, dying) = others.split_at(others.len() / 2);
    story.world.step_clock(fast[0], HOUR_MS);
    story.world.run_for(seconds(3));
    story.send();
    dying.iter().for_each(|&node| story.world.kill(node));
    story.world.run_for(seconds(7));
    assert_eq!(story.first_since(story.true_time()), None, "the message is too old for the read");
}

/// A shard's three nodes serve, as each other's witnesses, and hear only half of the clocks. Gives the paused nodes too.
fn three_of_six_members() -> (Story, Vec<NodeId>) {
    let mut world = World::ready(Setup::plain(6, 0));
    let client = world.add_client();
    world.sent(client);
    let mut absent = world.node_ids();
    absent.retain(|node| !world.cluster().shard(SHARD).unwrap().nodes.contains(&node.0));
    for &node in &absent {
        world.pause(node);
        world.run_for(seconds(12));
    }
    let mut story =
        Story { world, client, chance: Chance::new(0), leap: 0, longest_delay: 0, sent: Vec::new() };
    story.send();
    assert_eq!(story.sent.len(), 1, "the shard serves");
    story.world.run_for(seconds(2));
    (story, absent)
}

#[test]
fn a_read_is_refused_and_does_not_begin_early_while_half_of_the_clocks_are_unheard() {
    let (mut story, absent) = three_of_six_members();
    let (client, time) = (story.client, story.true_time());
    let read = story.world.call(client, &chat(), None, |it| Operation::Read(it, Start::Since(time), 1));
    assert_eq!(story.world.outcome(read).map_err(|it| it.code()), Err(Code::Unavailable));
    assert!(story.first_since(time - 60_000).is_some(), "a read from before the doubt is answered");

    let read = story.world.call(client, &chat(), None, |it| Operation::Read(it, Start::Since(time), 1));
    absent.into_iter().for_each(|node| story.world.unpause(node));
    assert!(matches!(story.world.outcome(read), Ok(Reply::Page(page)) if page.messages.is_empty()));
    story.assert_nothing_is_left_out();
}

/// A known issue. A distant peer's heartbeats are a second apart, which passes for a link that could hide such a leap (journal 5206).
#[test]
#[should_panic(expected = "is too old for the read")]
fn a_read_does_not_begin_early_beside_distant_peers_while_its_leader_s_clock_is_a_second_ahead() {
    let mut world = World::ready(Setup { shards: 6, ..Setup::plain(9, 0) });
    let client = world.add_client();
    world.sent(client);
    let shard = world.cluster().shard_of(chat().topic.as_bytes(), chat().channel.as_bytes()).unwrap();
    world.step_clock(world.leader(shard).unwrap(), 970);
    let mut story =
        Story { world, client, chance: Chance::new(0), leap: 0, longest_delay: 0, sent: Vec::new() };
    story.world.run_for(seconds(10));
    for _ in 0..40 {
        story.send();
        story.wait(&[250]);
    }
    story.assert_no_read_begins_early();
}
