//! Leaders follow a load that lasts, and no other.

use std::collections::{BTreeMap, BTreeSet};

use runnel_model::config::Config;
use runnel_model::time::Instant;

use super::tests::{come_to_rest, founded, grow_to_rest, news};
use super::*;

const ZONES: [&str; 3] = ["a", "b", "c"];
const RATE: u64 = 25_000;

/// A controller that hears of each shard's calls once a second.
struct Watched {
    cluster: Cluster,
    history: LoadHistory,
    strained: BTreeSet<NodeId>,
    seconds: u64,
}

impl Watched {
    fn new(nodes: usize, shards: u32) -> Watched {
        let members = founded(&ZONES.repeat(nodes)[..nodes]).members;
        let cluster = found(1, members, shards);
        Watched { cluster, history: LoadHistory::default(), strained: BTreeSet::new(), seconds: 0 }
    }

    /// Takes each shard's rate by the second and its id. Returns the second of each handover.
    fn run(&mut self, seconds: u64, rate: impl Fn(u64, u32) -> u64) -> Vec<u64> {
        let mut handovers = Vec::new();
        for second in 0..seconds {
            self.seconds += 1;
            let rates = self.cluster.owners().map(|shard| (shard.0, rate(second, shard.0))).collect();
            let now = Instant::from_millis(1_000 * self.seconds);
            self.history.sample(&self.cluster, &rates, &Config::default(), now);
            let loads = Loads { heats: self.history.heats().clone(), strained: self.strained.clone() };
            while let Some(next) =
                review(&self.cluster, &News { loads: loads.clone(), ..news(&self.cluster, &[]) })
            {
                let pairs = self.cluster.shards.iter().zip(&next.shards);
                handovers.extend(pairs.filter(|(old, new)| old.nodes[0] != new.nodes[0]).map(|_| second));
                self.cluster = next;
            }
        }
        handovers
    }

    fn leader_of(&self, shard: u32) -> u32 {
        self.cluster.shard(ShardId(shard)).unwrap().nodes[0]
    }

    fn led_by(&self, node: u32) -> usize {
        self.cluster.shards[1..].iter().filter(|shard| shard.nodes[0] == node).count()
    }
}

/// One shard has six times the others' calls, and all vary by a few percent.
fn hot(hot_shard: u32, second: u64, shard: u32) -> u64 {
    let noise = 95 + (second * 7 + u64::from(shard) * 13) % 11;
    RATE * noise / 100 * if shard == hot_shard { 6 } else { 1 }
}

#[test]
fn a_hot_shard_gets_its_node_to_itself_until_it_has_cooled_under_load() {
    let mut watched = Watched::new(3, 12);
    assert_eq!(watched.run(600, |second, shard| hot(1, second, shard)), [9; 3]);
    assert_eq!(watched.led_by(watched.leader_of(1)), 1);

    watched.history = LoadHistory::default();
    assert_eq!(watched.run(600, |second, shard| hot(1, second, shard)), [], "under a new controller");
    assert_eq!(watched.run(600, |_, _| 0), [], "while it is idle");

    assert_eq!(watched.run(600, |second, shard| hot(0, second, shard)).len(), 3);
    assert_eq!([1, 2, 3].map(|node| watched.led_by(node)), [4; 3]);
    assert!(watched.cluster.shards.iter().all(|shard| shard.heat == 0));
}

#[test]
fn nothing_moves_for_an_even_load_a_light_one_bursts_or_a_lone_busy_shard() {
    let loads: [fn(u64, u32) -> u64; 5] = [
        |second, shard| 100 * hot(0, second, shard),
        |second, shard| hot(1, second, shard) / 100,
        |second, shard| hot(u32::from(second % 20 < 8), second, shard),
        |second, shard| if second % 20 < 8 { hot(1, second, shard) } else { 0 },
        |_, shard| if shard == 1 { RATE } else { 0 },
    ];
    for (nth, load) in loads.into_iter().enumerate() {
        let mut watched = Watched::new(3, 12);
        let before = watched.cluster.clone();
        watched.run(600, load);
        assert_eq!(watched.cluster, before, "load {nth}");
    }
}

#[test]
fn a_hot_spot_that_wanders_is_soon_left_alone() {
    for stay in [3, 11, 15, 30, 60] {
        let mut watched = Watched::new(3, 12);
        let mut handovers =
            watched.run(1_800, |second, shard| hot(1 + (second / stay % 3) as u32, second, shard));
        handovers.dedup();
        assert!(handovers.len() <= 5 && handovers.last() < Some(&600), "{stay} s in each: {handovers:?}");
    }
}

#[test]
fn a_strained_node_is_given_nothing() {
    let mut watched = Watched::new(3, 12);
    let hot_node = watched.leader_of(1);
    watched.strained = (1..=3).map(NodeId).collect();
    assert_eq!(watched.run(60, |second, shard| hot(1, second, shard)), []);

    let spare = hot_node % 3 + 1;
    watched.strained.remove(&NodeId(spare));
    watched.run(60, |second, shard| hot(1, second, shard));
    assert_eq!([hot_node, spare, spare % 3 + 1].map(|node| watched.led_by(node)), [2, 6, 4]);
}

#[test]
fn two_hot_shards_of_one_node_are_parted_by_one_handover() {
    let mut watched = Watched::new(3, 60);
    let node = watched.leader_of(1);
    let other = (2..=60).find(|&shard| watched.leader_of(shard) == node).unwrap();
    assert_eq!(watched.run(60, |_, shard| if [1, other].contains(&shard) { RATE } else { 0 }).len(), 1);
    assert_ne!(watched.leader_of(1), watched.leader_of(other));
}

#[test]
fn among_two_hundred_nodes_a_hot_shard_moves_only_its_neighbours() {
    let mut watched = Watched::new(200, 800);
    let handovers = watched.run(30, |second, shard| hot(400, second, shard));
    assert!(handovers.len() <= 6, "{handovers:?}");
    assert_eq!(watched.led_by(watched.leader_of(400)), 1);
}

/// The busiest node's share of the hashes over the mean, with all zones and then without each.
fn busiest(cluster: &Cluster) -> [f64; 4] {
    ["", "a", "b", "c"].map(|lost| {
        let is_there = |node: &u32| cluster.member(NodeId(*node)).unwrap().zone != lost;
        let mut hashes = BTreeMap::<u32, u64>::new();
        for shard in &cluster.shards[1..] {
            *hashes.entry(shard.nodes.iter().copied().find(is_there).unwrap()).or_default() +=
                cluster.width_of(shard);
        }
        let nodes = cluster.members.iter().filter(|member| is_there(&member.id)).count();
        (hashes.into_values().max().unwrap() * nodes as u64) as f64 / (1u64 << 32) as f64
    })
}

fn grown(nodes: usize, at_once: usize) -> Cluster {
    let mut cluster = founded(&ZONES);
    for step in Vec::from_iter(3..nodes).chunks(at_once) {
        let applicants = step.iter().map(|at| (format!("node:{at}"), ZONES[at % 3].to_owned())).collect();
        cluster = review(&cluster, &News { applicants, ..news(&cluster, &[]) }).unwrap();
        grow_to_rest(&mut cluster, |_| Growth { shards_per_node: 4, ..Growth::default() });
    }
    cluster
}

#[test]
fn a_cluster_that_has_grown_to_forty_is_even_with_all_zones_and_without_any() {
    for at_once in [1, 5, 37] {
        let shares = busiest(&grown(40, at_once));
        assert!(shares.iter().all(|&share| share <= 1.15), "{at_once} at once: {shares:?}");
    }
}

#[test]
fn leaders_are_weighed_by_their_widths() {
    let mut cluster = Watched::new(3, 12).cluster;
    for shard in [1, 4, 7, 10] {
        splits::order(&mut cluster, ShardId(shard)).unwrap();
        come_to_rest(&mut cluster, &[]);
    }
    assert!(busiest(&cluster)[0] <= 1.13, "{:?}", busiest(&cluster));
}

/// `cargo test -p runnel-cluster --lib load_tests::table -- --ignored --nocapture`
#[test]
#[ignore = "prints figures"]
fn table() {
    for nodes in [6, 9, 12, 20, 30, 40, 47, 59, 100, 200] {
        let (grown, founded) = (grown(nodes, nodes), founded(&ZONES.repeat(nodes)[..nodes]));
        let began = std::time::Instant::now();
        review(&grown, &news(&grown, &[]));
        let (took, shards) = (began.elapsed(), grown.owners().count());
        let without_node = |lost: u32| {
            let heirs = grown.shards[1..].iter().map(|it| it.nodes[usize::from(it.nodes[0] == lost)]);
            let mut led = vec![0; nodes + 1];
            heirs.for_each(|heir| led[heir as usize] += 1);
            led.into_iter().max().unwrap() as f64 * nodes as f64 / shards as f64
        };
        let worst = (1..=nodes as u32).map(without_node).fold(0.0, f64::max);
        print!("{worst:.2} without a node; ");
        println!(
            "{nodes:3} nodes: founded {:.2?}, grown {:.2?} with {shards} shards, review {took:.1?}",
            busiest(&founded),
            busiest(&grown)
        );
    }
}
