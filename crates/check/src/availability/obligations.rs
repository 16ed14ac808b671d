//! Which shards promise 11 obliges to serve, computed from the injected faults alone.
//!
//! This restates the table of failures in `docs/internals/fault-tolerance.md`, and asks no broker for anything but the placement. Where
//! the promise leaves a node free to wait or to serve, the node counts as waiting.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Member, Shard};

use super::{Conditions, LONGEST_ROUND_TRIP, Machine, Moment, PATIENCE};

/// A node may have excused a witness that has been absent this long. That is 7 s on a fast clock, less one look.
const MAY_EXCUSE_AFTER: Duration = Duration::from_millis(6_000);
/// A node has got past its start, or has ended an excuse, once it has been able to for this long.
const SETTLED_AFTER: Duration = Duration::from_millis(3_000);

/// Follows the conditions through time, since what a node may wait for depends on the order of the faults.
#[derive(Default)]
pub struct Obligations {
    conditions: Conditions,
    standings: BTreeMap<NodeId, Standing>,
    /// Whether an excuse may bind its node once it can have reached the other witnesses, though no answer can return.
    pub unanswered_excuses_bind: bool,
}

/// How one node stands with its disk witnesses. Each moment is when something began that has been so ever since.
#[derive(Default)]
struct Standing {
    starts: u64,
    /// Enough witnesses have answered its present process.
    has_started: bool,
    /// Its present process waits for witnesses that are out of its reach, and so casts no vote.
    lacks_answers: bool,
    could_start_since: Option<Moment>,
    witnessed_since: Option<Moment>,
    absent_since: BTreeMap<NodeId, Moment>,
    present_since: BTreeMap<NodeId, Moment>,
    /// The witnesses that it may have excused, whose records alone may not count.
    maybe_excused: BTreeSet<NodeId>,
    /// The witnesses that it must have excused, so that it can start without them.
    surely_excused: BTreeSet<NodeId>,
}

impl Obligations {
    /// The cluster must be whole.
    pub fn new(conditions: Conditions, cluster: &Cluster, now: Moment) -> Obligations {
        let whole = |(&node, machine): (&NodeId, &Machine)| {
            (node, Standing { starts: machine.starts, has_started: true, ..Standing::default() })
        };
        let standings = conditions.machines.iter().map(whole).collect();
        let mut obligations = Obligations { standings, ..Obligations::default() };
        obligations.observe(conditions, cluster, now);
        obligations
    }

    pub fn conditions(&self) -> &Conditions {
        &self.conditions
    }

    /// Call several times a second.
    pub fn observe(&mut self, conditions: Conditions, cluster: &Cluster, now: Moment) {
        self.conditions = conditions;
        let nodes = cluster.members.iter().map(|member| NodeId(member.id));
        let provisional = nodes.filter(|&node| self.may_await_leader(cluster, node)).collect();
        for member in &cluster.members {
            let standing = self.standings.entry(NodeId(member.id)).or_default();
            standing.observe(member, &self.conditions, &provisional, now);
            if self.unanswered_excuses_bind {
                standing.note_unanswered_excuses(member, &self.conditions, now);
            }
        }
    }

    /// Whether a running node has no reason to wait for its disk witnesses.
    pub fn is_witnessed(&self, node: NodeId) -> bool {
        self.standings.get(&node).is_some_and(|standing| standing.witnessed_since.is_some())
    }

    /// Whether a majority of a shard's replicas are sound and reach each other, and the client reaches a node that
    /// reaches them. While the shard moves, they must be a majority of its old nodes and of its new ones.
    pub fn must_serve(&self, shard: &Shard) -> bool {
        let conditions = &self.conditions;
        let is_sound = |&node: &NodeId| {
            let machine = conditions.machine(node);
            machine.writes()
                && !machine.is_disk_bad
                && self.is_witnessed(node)
                && !shard.joining.contains(&node.0)
        };
        let sound: Vec<NodeId> = shard.node_ids().filter(is_sound).collect();
        let has_way_to = |pair: [NodeId; 2]| {
            let mut near = conditions.machines.iter().filter(|(_, machine)| machine.is_near_client);
            near.any(|(&relay, _)| pair.iter().all(|&node| reach(conditions, relay, node)))
        };
        pairs(&sound).any(|[one, other]| reach(conditions, one, other) && has_way_to([one, other]))
    }

    /// Whether no two of a shard's replicas could confirm a write to each other, however slowly.
    pub fn cannot_serve(&self, shard: &Shard) -> bool {
        let nodes: Vec<NodeId> = shard.all_node_ids().collect();
        let writers: Vec<_> =
            nodes.iter().filter(|&&node| !self.conditions.machine(node).is_disk_hung).collect();
        let reaches_two = |&leader: &NodeId| {
            writers.iter().filter(|&&&node| self.conditions.added_round_trip(leader, node).is_some()).count()
                >= 2
        };
        !nodes.iter().any(reaches_two)
    }

    /// Whether a node may be waiting on an empty disk, because one of its shards has no majority without it. One that
    /// is moving may need a majority of its old nodes as well as of its new ones.
    fn may_await_leader(&self, cluster: &Cluster, node: NodeId) -> bool {
        let conditions = &self.conditions;
        let is_held_up = |other| self.standings.get(&other).is_some_and(|it| it.lacks_answers);
        let lacks_pair = |mut voters: Vec<NodeId>| {
            voters.retain(|&other| other != node && conditions.machine(other).writes() && !is_held_up(other));
            !pairs(&voters).any(|[one, other]| reach(conditions, one, other))
        };
        let lacks_majority = |shard: &Shard| {
            lacks_pair(shard.node_ids().collect())
                || lacks_pair(shard.all_node_ids().filter(|it| !shard.joining.contains(&it.0)).collect())
        };
        conditions.machine(node).is_disk_emptied
            && cluster.shards_on(node).filter(|it| it.id != 0).any(lacks_majority)
    }
}

fn pairs(nodes: &[NodeId]) -> impl Iterator<Item = [NodeId; 2]> {
    nodes.iter().enumerate().flat_map(|(at, &one)| nodes[at + 1..].iter().map(move |&other| [one, other]))
}

fn reach(conditions: &Conditions, one: NodeId, other: NodeId) -> bool {
    conditions.added_round_trip(one, other).is_some_and(|round_trip| round_trip <= LONGEST_ROUND_TRIP)
}

/// Keeps the moment since which something has been so, and says for how long that is.
fn track(since: &mut Option<Moment>, is_so: bool, now: Moment) -> Option<Duration> {
    *since = is_so.then(|| since.unwrap_or(now));
    since.map(|since| now - since)
}

impl Standing {
    fn observe(
        &mut self,
        member: &Member,
        conditions: &Conditions,
        provisional: &BTreeSet<NodeId>,
        now: Moment,
    ) {
        let (node, machine) = (NodeId(member.id), conditions.machine(NodeId(member.id)));
        if std::mem::replace(&mut self.starts, machine.starts) != machine.starts || member.dead {
            (self.has_started, self.could_start_since, self.witnessed_since) = (false, None, None);
        }
        for witness in member.witness_ids() {
            let (begun, ended) = match reach(conditions, node, witness) {
                true => (&mut self.present_since, &mut self.absent_since),
                false => (&mut self.absent_since, &mut self.present_since),
            };
            begun.entry(witness).or_insert(now);
            ended.remove(&witness);
        }
        let is_any_back =
            self.surely_excused.iter().any(|&it| conditions.added_round_trip(node, it).is_some());
        if is_any_back || machine.is_disk_bad || member.dead || !member.next_witnesses.is_empty() {
            self.surely_excused.clear();
        }

        let records =
            |witness: NodeId| reach(conditions, node, witness) && conditions.machine(witness).writes();
        let has_records = witness_lists(member).all(|list| {
            // The records of an empty disk that waits for a leader confirm no writes.
            let records = |witness| records(witness) && !provisional.contains(&witness);
            let recording = |witness| records(witness) && !self.maybe_excused.contains(&witness);
            2 * count(list, records) > list.len() || 2 * count(list, recording) >= list.len()
        });
        let remembers =
            |witness| reach(conditions, node, witness) && !conditions.machine(witness).is_disk_bad;
        let has_answers = witness_lists(member).all(|list| {
            let is_excused = |witness| self.surely_excused.contains(&witness);
            let has_other_half = 2 * count(list, is_excused) == list.len()
                && count(list, |witness| remembers(witness) || is_excused(witness)) == list.len();
            let have_all_answered = count(list, |witness| reach(conditions, node, witness)) == list.len();
            2 * count(list, remembers) > list.len() || has_other_half || have_all_answered
        });
        self.lacks_answers = !self.has_started && !has_answers;
        // An emptied node's first write must reach more than half of its witnesses.
        let is_unblocked =
            !machine.is_disk_bad || witness_lists(member).all(|it| 2 * count(it, records) > it.len());
        let can_start = machine.writes() && has_answers && has_records && is_unblocked && !member.dead;
        // An empty disk that waits for a leader makes no first write, so it still needs those witnesses later.
        let does_start = can_start && !provisional.contains(&node);
        self.has_started |= track(&mut self.could_start_since, does_start, now) >= Some(SETTLED_AFTER);
        let is_witnessed = machine.runs && has_records && (self.has_started || can_start);
        let witnessed_for = track(&mut self.witnessed_since, is_witnessed && machine.writes(), now);

        if witnessed_for >= Some(SETTLED_AFTER) {
            let is_restored = |witness: &NodeId| {
                self.present_since.get(witness).is_some_and(|&at| now >= at + SETTLED_AFTER)
            };
            self.maybe_excused.retain(|witness| !is_restored(witness));
        }
        let absent_for =
            |span| self.absent_since.iter().filter(move |&(_, &at)| now >= at + span).map(|(&it, _)| it);
        // An excuse takes effect only once the other half has recorded it.
        let might_record = |witness| conditions.added_round_trip(node, witness).is_some();
        if witness_lists(member).all(|list| 2 * count(list, might_record) >= list.len()) {
            self.maybe_excused.extend(absent_for(MAY_EXCUSE_AFTER));
        }
        let gone: BTreeSet<NodeId> = absent_for(PATIENCE).filter(|&witness| !might_record(witness)).collect();
        if witnessed_for >= Some(PATIENCE) && 2 * gone.len() == member.witnesses.len() {
            self.surely_excused = gone;
        }
    }

    fn note_unanswered_excuses(&mut self, member: &Member, conditions: &Conditions, now: Moment) {
        let hears = |witness| {
            conditions.machine(witness).runs && !conditions.cuts.contains(&(NodeId(member.id), witness))
        };
        if witness_lists(member).all(|list| 2 * count(list, hears) >= list.len()) {
            let absent = self.absent_since.iter().filter(|&(_, &at)| now >= at + MAY_EXCUSE_AFTER);
            self.maybe_excused.extend(absent.map(|(&witness, _)| witness));
        }
    }
}

fn count(witnesses: &[u32], is_so: impl Fn(NodeId) -> bool) -> usize {
    witnesses.iter().filter(|&&witness| is_so(NodeId(witness))).count()
}

/// A member's witnesses, and its next ones if they are being changed.
fn witness_lists(member: &Member) -> impl Iterator<Item = &Vec<u32>> {
    std::iter::once(&member.witnesses).chain(Some(&member.next_witnesses).filter(|next| !next.is_empty()))
}
