//! The order of each shard's nodes: leaders are even, and a leader's successors share its shards.
//!
//! A closed node keeps its places, so that a restart changes nothing.

use std::collections::{BTreeMap, VecDeque};

use super::nodes::{Node, Nodes, Row};

/// An answer stops growing at this many changes, since each new leader makes its clients look for it.
const MAX_CHANGES: usize = 32;

/// Reorders some of the `rows` that are idle, and says which.
pub fn plan(nodes: &Nodes, rows: &mut [Row], is_idle: impl Fn(usize) -> bool) -> Vec<usize> {
    let idle: Vec<usize> = (0..rows.len()).filter(|&shard| is_idle(shard) && rows[shard].len() > 1).collect();
    let mut changed = demote(nodes, rows, &idle);
    if changed.is_empty() {
        changed = even_out(nodes, rows, &idle);
    }
    if changed.is_empty() {
        changed = spread_successors(nodes, rows, &idle);
    }
    changed
}

/// Puts a leaving node that can't be replaced behind the open ones.
fn demote(nodes: &Nodes, rows: &mut [Row], idle: &[usize]) -> Vec<usize> {
    let demoted = |&shard: &usize| {
        let row = &mut rows[shard];
        let Some(leaving) = row.iter().position(|&node| nodes.is_leaving(node)) else { return false };
        let open = (leaving..row.len()).find(|&at| nodes.is_open(row[at]));
        open.inspect(|&open| row[leaving..=open].rotate_right(1)).is_some()
    };
    idle.iter().copied().filter(demoted).take(MAX_CHANGES).collect()
}

fn even_out(nodes: &Nodes, rows: &mut [Row], idle: &[usize]) -> Vec<usize> {
    let mut leads = vec![0; nodes.count()];
    rows.iter().filter_map(|row| row.first()).for_each(|&leader| leads[leader] += 1);
    let mut led = vec![Vec::new(); nodes.count()];
    idle.iter().for_each(|&shard| led[rows[shard][0]].push(shard));
    let mut changed = Vec::new();
    while changed.len() < MAX_CHANGES
        && let Some(path) = path(nodes, rows, &led, &leads)
    {
        for (shard, to) in path {
            let row = &mut rows[shard];
            led[row[0]].retain(|&other| other != shard);
            leads[row[0]] -= 1;
            leads[to] += 1;
            let at = row.iter().position(|&node| node == to).expect("it is a follower");
            row[..=at].rotate_right(1);
            changed.push(shard);
        }
    }
    changed
}

/// Shards and their new leaders, by which one node leads one less, and one that led two fewer one more.
fn path(nodes: &Nodes, rows: &[Row], led: &[Vec<usize>], leads: &[usize]) -> Option<Vec<(usize, Node)>> {
    let mut levels: Vec<usize> = nodes.open().map(|node| leads[node]).collect();
    levels.sort_unstable();
    levels.dedup();
    // What the busier nodes reached in vain is of no use to the less busy.
    let mut seen = vec![false; nodes.count()];
    let mut through = vec![None; nodes.count()];
    for &level in levels.iter().rev().take_while(|&&level| level > levels[0] + 1) {
        let mut queue: VecDeque<Node> =
            nodes.open().filter(|&node| leads[node] == level && !seen[node]).collect();
        queue.iter().for_each(|&node| seen[node] = true);
        let mut end: Option<Node> = None;
        while let Some(node) = queue.pop_front() {
            if leads[node] + 1 < level && end.is_none_or(|end| leads[node] < leads[end]) {
                end = Some(node);
            }
            for &shard in &led[node] {
                for &follower in rows[shard][1..].iter().filter(|&&follower| nodes.is_open(follower)) {
                    if !std::mem::replace(&mut seen[follower], true) {
                        through[follower] = Some(shard);
                        queue.push_back(follower);
                    }
                }
            }
        }
        if let Some(mut node) = end {
            let mut path = Vec::new();
            while let Some(shard) = through[node] {
                path.push((shard, node));
                node = rows[shard][0];
            }
            return Some(path);
        }
    }
    None
}

/// Swaps a shard's followers if the second would inherit two fewer of its leader's shards than the first.
fn spread_successors(nodes: &Nodes, rows: &mut [Row], idle: &[usize]) -> Vec<usize> {
    let mut inherits: BTreeMap<(Node, Node), usize> = BTreeMap::new();
    rows.iter()
        .filter(|row| row.len() > 1)
        .for_each(|row| *inherits.entry((row[0], row[1])).or_default() += 1);
    let swapped = |&shard: &usize| {
        let [leader, successor, other] = rows[shard][..] else { return false };
        let (more, fewer) =
            (inherits[&(leader, successor)], inherits.get(&(leader, other)).copied().unwrap_or(0));
        let is_better = more > fewer + 1 && nodes.is_open(successor) && nodes.is_open(other);
        if is_better {
            inherits.extend([((leader, successor), more - 1), ((leader, other), fewer + 1)]);
            rows[shard].swap(1, 2);
        }
        is_better
    };
    idle.iter().copied().filter(swapped).take(MAX_CHANGES).collect()
}
