//! A cluster that does as the planner says, and checks every step.

use std::collections::{BTreeMap, BTreeSet};

use runnel_proto::NodeId;

use crate::placement::*;

pub const LIMITS: Limits = Limits { per_node: 2, cluster: 16 };
/// Far more answers than any change here needs.
const MAX_ANSWERS: usize = 50_000;

#[derive(Clone, Debug)]
pub struct World {
    pub sites: Vec<Site>,
    pub shards: Vec<Placed>,
    pub limits: Limits,
    last_id: u32,
    random: u64,
}

/// What it took to come to rest.
#[derive(Debug, Default)]
pub struct Effort {
    pub moves: Vec<(usize, Move)>,
    pub reorders: usize,
    /// How often moves were waited for.
    pub rounds: usize,
}

impl Effort {
    /// Moves that gave a shard back to a node that had just given it up.
    pub fn returns(&self) -> usize {
        let mut left = BTreeSet::new();
        let returns = |&&(shard, Move { from, to }): &&(usize, Move)| {
            left.insert((shard, from));
            left.contains(&(shard, Some(to)))
        };
        self.moves.iter().filter(returns).count()
    }
}

/// Zone 0 is none.
pub fn site(id: u32, zone: usize) -> Site {
    let zone = if zone == 0 { String::new() } else { format!("zone-{zone}") };
    Site { node: NodeId(id), zone, role: Role::Open, room: u64::MAX, is_strained: false }
}

/// The zone of a cluster's nth node, if they take turns.
pub fn in_turn(nth: usize, zones: usize) -> usize {
    if zones == 0 { 0 } else { nth % zones + 1 }
}

pub fn spread(counts: impl Iterator<Item = usize> + Clone) -> usize {
    counts.clone().max().unwrap_or(0) - counts.min().unwrap_or(0)
}

impl World {
    pub fn new(zones: impl IntoIterator<Item = usize>, shards: u32, seed: u64) -> World {
        let sites: Vec<Site> = (1..).zip(zones).map(|(id, zone)| site(id, zone)).collect();
        let shards =
            found(&sites, shards).into_iter().map(|nodes| Placed { nodes, ..Placed::default() }).collect();
        World { last_id: sites.len() as u32, sites, shards, limits: LIMITS, random: seed }
    }

    pub fn even(nodes: usize, zones: usize, shards: u32) -> World {
        World::new((0..nodes).map(|nth| in_turn(nth, zones)), shards, 1)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.random = self.random.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.random >> 33) as usize % bound
    }

    pub fn join(&mut self, zone: usize) -> NodeId {
        self.last_id += 1;
        self.sites.push(site(self.last_id, zone));
        NodeId(self.last_id)
    }

    pub fn role(&self, node: NodeId) -> Role {
        self.sites.iter().find(|site| site.node == node).map_or(Role::Leaving, |site| site.role)
    }

    /// Whether a change makes some zone's loss stop a shard that could bear any, although there are three.
    pub fn comes_to_hang_on_a_zone(&self, before: &[NodeId], after: &[NodeId]) -> bool {
        let zone = |node: NodeId| match self.sites.iter().find(|site| site.node == node) {
            Some(site) if !site.zone.is_empty() => site.zone.clone(),
            _ => node.to_string(),
        };
        let hangs = |all: &[NodeId]| {
            all.iter().any(|&one| 2 * all.iter().filter(|&&it| zone(it) == zone(one)).count() >= all.len())
        };
        let staying = self.sites.iter().filter(|site| site.role != Role::Leaving);
        !hangs(before)
            && hangs(after)
            && staying.map(|site| zone(site.node)).collect::<BTreeSet<_>>().len() >= 3
    }

    /// Begins the steps of one answer, and says whether there were any.
    pub fn ask(&mut self, effort: &mut Effort) -> bool {
        let steps = next_moves(&self.sites, &self.shards, self.limits);
        assert_eq!(steps.iter().map(|step| step.0).collect::<BTreeSet<_>>().len(), steps.len());
        for (shard, nodes) in &steps {
            let before = &self.shards[*shard];
            assert!(before.moving.is_none() && before.nodes != *nodes);
            assert!(nodes.len() <= REPLICAS && nodes.iter().collect::<BTreeSet<_>>().len() == nodes.len());
            let gone: Vec<NodeId> =
                before.nodes.iter().copied().filter(|node| !nodes.contains(node)).collect();
            let new: Vec<NodeId> =
                nodes.iter().copied().filter(|node| !before.nodes.contains(node)).collect();
            assert!(gone.len() <= new.len() && new.len() <= 1, "{before:?} became {nodes:?}");
            assert!(!self.comes_to_hang_on_a_zone(&before.nodes, nodes), "{before:?} became {nodes:?}");
            assert!(gone.iter().all(|&node| self.role(node) != Role::Closed));
            assert!(new.iter().all(|&node| self.role(node) == Role::Open));
            let moving = new.first().map(|&to| Move { from: gone.first().copied(), to });
            effort.moves.extend(moving.map(|moving| (*shard, moving)));
            effort.reorders += usize::from(moving.is_none());
            self.shards[*shard] = Placed { nodes: nodes.clone(), moving, stalled: None, ..before.clone() };
        }
        let moving: Vec<Move> = self.shards.iter().filter_map(|shard| shard.moving).collect();
        assert!(moving.len() <= self.limits.cluster);
        for one in &moving {
            assert!(moving.iter().filter(|other| other.to == one.to).count() <= self.limits.per_node);
            let out = moving.iter().filter(|other| other.from.is_some() && other.from == one.from);
            assert!(out.count() <= self.limits.per_node);
        }
        !steps.is_empty()
    }

    /// Completes about half of the moves, and says whether there were any.
    pub fn wait(&mut self) -> bool {
        let moving: Vec<usize> =
            (0..self.shards.len()).filter(|&at| self.shards[at].moving.is_some()).collect();
        for &shard in &moving {
            if self.below(2) == 0 {
                self.shards[shard].moving = None;
            }
        }
        !moving.is_empty()
    }

    /// Runs until nothing is left to do, and removes the leaving nodes that are empty.
    pub fn settle(&mut self) -> Effort {
        let mut effort = Effort::default();
        for _ in 0..MAX_ANSWERS {
            if self.ask(&mut effort) {
                continue;
            }
            if !self.wait() {
                let replicas = self.replicas();
                self.sites.retain(|site| site.role != Role::Leaving || replicas[&site.node] > 0);
                return effort;
            }
            effort.rounds += 1;
        }
        panic!("the moves don't come to rest");
    }

    fn count(&self, places: usize) -> BTreeMap<NodeId, usize> {
        let mut counts: BTreeMap<NodeId, usize> = self.sites.iter().map(|site| (site.node, 0)).collect();
        for &node in self.shards.iter().flat_map(|shard| shard.nodes.iter().take(places)) {
            *counts.entry(node).or_default() += 1;
        }
        counts
    }

    pub fn replicas(&self) -> BTreeMap<NodeId, usize> {
        self.count(REPLICAS)
    }

    pub fn leaders(&self) -> BTreeMap<NodeId, usize> {
        self.count(1)
    }

    /// How many peers each node has.
    pub fn peers(&self) -> Vec<usize> {
        let mut known: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for Placed { nodes, .. } in &self.shards {
            nodes.iter().for_each(|&node| known.entry(node).or_default().extend(nodes));
        }
        known.values().map(|known| known.len() - 1).collect()
    }

    pub fn most_peers(&self) -> usize {
        self.peers().into_iter().max().unwrap_or(0)
    }
}
