//! Turns the shards' measured calls into the weights by which leaders are placed.
//!
//! A shard's weight is its width times its *heat*: how many calls each of its hashes gets, as a percentage of what is
//! typical. Heat is in the description, so placement stays a function of that alone, and a new controller agrees with the last.
//!
//! 1. Each seat of the control group samples the leaders' reports in a [`LoadHistory`].
//! 2. A shard whose samples have differed from its recorded heat throughout a whole window is proposed for another.
//! 3. The controller [records](record_heats) the proposals only if placing by them would clearly relieve a busy node.
//! 4. Each such record doubles the window, so a hot spot that wanders is soon left alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use runnel_model::config::Config;
use runnel_model::time::Instant;
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Shard};

use crate::placement::{self, Placed, Site};

/// The shortest window has this many samples. One in as many may disagree, since a stall or a handover spoils it.
pub const LOAD_SAMPLES: u32 = 10;
const TYPICAL_HEAT: u32 = 100;
/// An idle shard still has some weight, so that idle shards are spread too when the cluster grows.
const LEAST_HEAT: u32 = 25;
/// A sample differs from the recorded heat if one is over this percentage of the other.
const DIFFERENT_PERCENT: u64 = 125;
/// The window doubles at most so often, and halves after this many shortest windows without a record.
const MOST_DOUBLINGS: u32 = 5;
const WINDOWS_TO_FORGET: u32 = 360;
/// Heats are recorded if a node with over the first percentage of the mean would be left with at most the second of its load.
const BUSY_PERCENT: u64 = 115;
const RELIEVED_PERCENT: u64 = 90;
/// The weight of the widest shard, for each percent of its heat. It is a power of two, so that rounding keeps halves equal.
const WIDEST: u64 = 1 << 10;

/// The part of the news that concerns load.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Loads {
    /// The shards whose heat has long differed from the recorded one, each with its present heat.
    pub heats: BTreeMap<u32, u32>,
    /// The nodes that have no load to spare, whatever the weight of the shards that are placed on them.
    pub strained: BTreeSet<NodeId>,
}

fn heat(shard: &Shard) -> u32 {
    if shard.heat == 0 { TYPICAL_HEAT } else { shard.heat }
}

/// The weight of each shard of channels, by its id.
pub fn weights(cluster: &Cluster) -> BTreeMap<u32, u64> {
    let widest = cluster.shards[1..].iter().map(|shard| cluster.width_of(shard)).max().unwrap_or(1);
    let weight = |shard: &Shard| {
        let width = (cluster.width_of(shard) * WIDEST + widest / 2) / widest;
        (shard.id, width.max(1) * u64::from(heat(shard)))
    };
    cluster.shards[1..].iter().map(weight).collect()
}

/// Writes the proposed heats into the description of a cluster at rest, if that is worth the handovers which will follow.
pub fn record_heats(cluster: &mut Cluster, sites: &[Site], heats: &BTreeMap<u32, u32>) {
    if heats.is_empty() {
        return;
    }
    let mut trial = cluster.clone();
    for shard in &mut trial.shards {
        if let Some(&heat) = heats.get(&shard.id) {
            shard.heat = if heat == TYPICAL_HEAT { 0 } else { heat };
        }
    }
    let weights = weights(&trial);
    let placed = |shard: &Shard| Placed {
        nodes: shard.node_ids().collect(),
        weight: weights[&shard.id],
        ..Placed::default()
    };
    let loads = placement::loads_once_even(sites, &Vec::from_iter(trial.shards[1..].iter().map(placed)));
    let mean = weights.values().sum::<u64>() / loads.len().max(1) as u64;
    if loads.iter().any(|it| 100 * it.now > BUSY_PERCENT * mean && 100 * it.then <= RELIEVED_PERCENT * it.now)
    {
        *cluster = trial;
    }
}

/// What a seat of the control group remembers of the shards' loads.
#[derive(Default)]
pub struct LoadHistory {
    sample_due: Instant,
    shards: BTreeMap<u32, ShardHistory>,
    doublings: u32,
    doubled_at: Instant,
    heats: BTreeMap<u32, u32>,
}

#[derive(Default)]
struct ShardHistory {
    /// The heat that the description had at the last sample, and the width.
    recorded: u32,
    width: u64,
    /// The newest is last.
    samples: VecDeque<u32>,
}

impl LoadHistory {
    pub fn is_sample_due(&self, now: Instant) -> bool {
        now >= self.sample_due
    }

    /// See [`Loads::heats`].
    pub fn heats(&self) -> &BTreeMap<u32, u32> {
        &self.heats
    }

    /// Takes the calls a second that leaders have reported, by shard.
    pub fn sample(&mut self, cluster: &Cluster, rates: &BTreeMap<u32, u64>, config: &Config, now: Instant) {
        self.sample_due = now + config.balance_after / LOAD_SAMPLES;
        self.adjust_window(cluster, config.balance_after, now);
        let window = (LOAD_SAMPLES << self.doublings) as usize;
        let measured = measure(cluster, rates, config.balance_rate);
        self.heats.clear();
        for shard in &cluster.shards[1..] {
            let (history, recorded) = (self.shards.entry(shard.id).or_default(), heat(shard));
            if (history.recorded, history.width) != (recorded, cluster.width_of(shard)) {
                *history =
                    ShardHistory { recorded, width: cluster.width_of(shard), samples: VecDeque::new() };
            }
            // Where nothing is known, the record stands.
            history.samples.push_back(measured.get(&shard.id).copied().unwrap_or(recorded));
            history.samples.drain(..history.samples.len().saturating_sub(window));
            if history.samples.len() == window {
                self.heats.extend(history.lasting_change().map(|heat| (shard.id, heat)));
            }
        }
    }

    /// Goes by the description, so that a seat which takes over is as patient as the controller was.
    fn adjust_window(&mut self, cluster: &Cluster, shortest: Duration, now: Instant) {
        let has_changed = |shard: &Shard| match self.shards.get(&shard.id) {
            Some(history) => history.recorded != heat(shard),
            None => self.shards.is_empty() && shard.heat != 0,
        };
        if cluster.shards[1..].iter().any(has_changed) {
            (self.doublings, self.doubled_at) = (MOST_DOUBLINGS.min(self.doublings + 1), now);
            // Otherwise shards could take turns, each with a window that began long ago.
            self.shards.values_mut().for_each(|history| history.samples.clear());
        } else if self.doublings > 0 && now >= self.doubled_at + shortest * WINDOWS_TO_FORGET {
            (self.doublings, self.doubled_at) = (self.doublings - 1, now);
        }
    }
}

impl ShardHistory {
    /// The present heat, if nearly all samples differ from the recorded one in the same direction.
    fn lasting_change(&self) -> Option<u32> {
        let mut sorted = Vec::from_iter(self.samples.iter().copied());
        sorted.sort_unstable();
        let spoiled = sorted.len() / LOAD_SAMPLES as usize;
        let (low, high) = (sorted[spoiled], sorted[sorted.len() - 1 - spoiled]);
        if exceeds(self.recorded, high) {
            return Some(rounded_to_typical(high));
        }
        // The median is the best estimate, but a burst on top of a lasting difference must not make it.
        let most = u64::from(low) * DIFFERENT_PERCENT / 100;
        let heat = u64::from(sorted[sorted.len() / 2]).min(most) as u32;
        exceeds(low, self.recorded).then(|| rounded_to_typical(heat))
    }
}

fn exceeds(more: u32, less: u32) -> bool {
    100 * u64::from(more) > DIFFERENT_PERCENT * u64::from(less)
}

/// A shard that has calmed down becomes just like the others again.
fn rounded_to_typical(heat: u32) -> u32 {
    if exceeds(heat, TYPICAL_HEAT) || exceeds(TYPICAL_HEAT, heat) { heat } else { TYPICAL_HEAT }
}

/// The heat of each shard that has reported, unless no node's shards have `least_rate` calls a second together.
fn measure(cluster: &Cluster, rates: &BTreeMap<u32, u64>, least_rate: u64) -> BTreeMap<u32, u32> {
    let (mut by_node, mut densities) = (BTreeMap::<_, u64>::new(), BTreeMap::new());
    for shard in &cluster.shards[1..] {
        if let Some(&rate) = rates.get(&shard.id) {
            *by_node.entry(shard.nodes.first()).or_default() += rate;
            densities.insert(shard.id, rate as f64 / cluster.width_of(shard) as f64);
        }
    }
    if by_node.values().all(|&rate| rate < least_rate.max(1)) {
        return BTreeMap::new();
    }
    let mut sorted = Vec::from_iter(densities.values().copied());
    sorted.sort_by(f64::total_cmp);
    // The median is the same with a hot shard as without. It will not do where most shards are idle.
    let typical = sorted[sorted.len() / 2].max(sorted.iter().sum::<f64>() / sorted.len() as f64 / 2.0);
    let heat = |density: f64| LEAST_HEAT.max((density / typical * f64::from(TYPICAL_HEAT)).round() as u32);
    densities.into_iter().map(|(shard, density)| (shard, heat(density))).collect()
}
