//! Which replicas move: first those that must, then for even load, then for fewer peers.

use super::chains::{Board, Chain, Set};
use super::nodes::{Node, Nodes, Row, without};
use super::peers::{CROWDED_PRICE, MAX_PEERS, Peers};
use super::types::{Limits, Placed, REPLICAS, Role};

/// How many hops one search may price, and one answer. This keeps an answer to a few milliseconds.
const SEARCH_EFFORT: usize = 6_000;
const ANSWER_EFFORT: usize = 20_000;
/// A move that is needed is made directly, unless its peers cost this much. It may crowd a node for the
/// moment, since the moves that follow often mend that for nothing.
const TOLERATED: i64 = CROWDED_PRICE * 3 / 2;

struct Plan<'a> {
    board: Board<'a>,
    rows: &'a mut [Row],
    leads: Vec<usize>,
    changed: Vec<usize>,
    /// No move is under way whose end could open a better way.
    is_quiet: bool,
}

/// Changes `rows`, and says which.
pub fn plan(
    nodes: &Nodes,
    shards: &[Placed],
    rows: &mut [Row],
    limits: Limits,
    is_quiet: bool,
) -> Vec<usize> {
    let mut leads = vec![0; nodes.count()];
    rows.iter().filter_map(|row| row.first()).for_each(|&leader| leads[leader] += 1);
    let mut plan =
        Plan { board: board(nodes, shards, rows, limits), rows, leads, changed: Vec::new(), is_quiet };
    // What must move goes to the emptiest nodes, which may be all the evening out that is needed.
    if !plan.mend() {
        while plan.may_go_on() && plan.even_out() {}
        if plan.is_quiet && !nodes.role.iter().any(|role| matches!(role, Role::Closed | Role::Full)) {
            plan.thin_out();
        }
    }
    plan.changed
}

fn board<'a>(nodes: &'a Nodes, shards: &[Placed], rows: &[Row], limits: Limits) -> Board<'a> {
    let describe = |(shard, row): (usize, &Row)| {
        let mut row = row.clone();
        row.sort_unstable();
        ((row, shards[shard].stalled.and_then(|id| nodes.find(id))), shard)
    };
    let mut sorted: Vec<((Row, Option<Node>), usize)> = rows.iter().enumerate().map(describe).collect();
    sorted.sort_unstable();
    let alike = || sorted.chunk_by(|a, b| a.0 == b.0);
    let mut board = Board {
        nodes,
        sets: Vec::new(),
        sets_of: vec![Vec::new(); nodes.count()],
        peers: Peers::new(nodes.count(), alike().map(|alike| (&alike[0].0.0[..], alike.len()))),
        load: vec![0; nodes.count()],
        room_in: vec![limits.per_node; nodes.count()],
        room_out: vec![limits.per_node; nodes.count()],
        room: limits.cluster,
        shard_bytes: shards.iter().map(|shard| shard.bytes).collect(),
        free_bytes: nodes.room.clone(),
        work: 0,
    };
    for alike in alike() {
        let (row, stalled) = alike[0].0.clone();
        row.iter().for_each(|&node| board.load[node] += alike.len());
        if row.len() >= nodes.replicas() && row.iter().all(|&node| nodes.is_open(node)) && stalled.is_none() {
            row.iter().for_each(|&node| board.sets_of[node].push(board.sets.len()));
        }
        let idle = alike.iter().map(|&(_, shard)| shard).filter(|&shard| shards[shard].moving.is_none());
        let mut idle: Vec<usize> = idle.collect();
        idle.sort_by_key(|&shard| shards[shard].bytes);
        board.sets.push(Set { nodes: row, idle, stalled });
    }
    for (moving, bytes) in shards.iter().filter_map(|shard| Some((shard.moving?, shard.bytes))) {
        if let Some(to) = nodes.find(moving.to) {
            board.free_bytes[to] = board.free_bytes[to].saturating_sub(bytes);
        }
        board.room = board.room.saturating_sub(1);
        for (room, id) in [(&mut board.room_out, moving.from), (&mut board.room_in, Some(moving.to))] {
            if let Some(node) = id.and_then(|id| nodes.find(id)) {
                room[node] = room[node].saturating_sub(1);
            }
        }
    }
    board
}

impl Plan<'_> {
    fn may_go_on(&self) -> bool {
        self.board.room > 0 && (self.board.work < ANSWER_EFFORT || self.is_quiet)
    }

    /// Replaces leaving, stalled and full nodes, adds missing replicas and parts those that share a zone, the shards
    /// with the fewest replicas to rely on first. Says whether any of that is being done or waits its turn.
    fn mend(&mut self) -> bool {
        let nodes = self.board.nodes;
        let mut needs = Vec::new();
        for (set, Set { nodes: row, stalled, .. }) in self.board.sets.iter().enumerate() {
            let mut goers: Vec<Option<Node>> =
                row.iter().copied().filter(|&node| nodes.is_leaving(node)).map(Some).collect();
            if goers.is_empty() {
                goers.extend(stalled.filter(|node| row.contains(node)).map(Some));
            }
            let sound = row.len() - goers.len();
            // A shard that is short of replicas gains one before it loses any.
            if (1..REPLICAS).contains(&row.len()) && sound < nodes.staying {
                goers = vec![None];
            } else if goers.is_empty() && nodes.clashes(row) > nodes.allowed_clashes() {
                let clashes = |&node: &Node| nodes.shares_zone(&without(row, Some(node)), node);
                goers.extend(
                    row.iter().copied().filter(|&node| nodes.is_open(node)).filter(clashes).map(Some),
                );
            }
            if goers.is_empty() {
                goers.extend(row.iter().copied().filter(|&node| nodes.role[node] == Role::Full).map(Some));
            }
            if !goers.is_empty() {
                needs.push((sound, set, goers));
            }
        }
        needs.sort_unstable();
        for (_, set, goers) in &mut needs {
            while self.may_go_on() && !self.board.sets[*set].idle.is_empty() {
                let Board { load, room_out, sets, .. } = &self.board;
                let free = goers.iter().filter(|from| from.is_none_or(|from| room_out[from] > 0));
                let Some(&from) = free.max_by_key(|from| from.map(|from| load[from])) else { break };
                let staying = without(&sets[*set].nodes, from);
                let takers = nodes.open().filter(|&to| Some(to) != from && nodes.fits(&staying, to));
                let takers = takers.filter(|&to| self.board.has_room(to, *set, 0));
                let Some(least) = takers.map(|to| load[to]).min() else { break };
                let ends: Vec<Node> =
                    nodes.open().filter(|&to| load[to] <= least && Some(to) != from).collect();
                let Some(chain) = self.board.search(&[(*set, from)], &ends, SEARCH_EFFORT, TOLERATED) else {
                    break;
                };
                self.take(&chain);
            }
        }
        !needs.is_empty() && !self.is_quiet
    }

    /// Takes a replica from the fullest nodes to the emptiest that it can help. Says whether it did.
    fn even_out(&mut self) -> bool {
        let Board { nodes, load, sets, sets_of, room_out, .. } = &self.board;
        let mut by_load: Vec<Node> = nodes.open().collect();
        by_load.sort_by_key(|&node| load[node]);
        let can_give = |from: Node, to: Node| {
            sets_of[from].iter().any(|&set| {
                self.board.has_room(to, set, 0) && nodes.fits(&without(&sets[set].nodes, Some(from)), to)
            })
        };
        let gap = by_load.iter().find_map(|&to| {
            let mut fuller = by_load.iter().rev().take_while(|&&from| load[from] > load[to] + 1);
            fuller.find(|&&from| can_give(from, to)).map(|&from| (load[from], load[to]))
        });
        let Some((most, least)) = gap else { return false };
        let givers = nodes.open().filter(|&from| load[from] >= most && room_out[from] > 0);
        let starts: Vec<_> =
            givers.flat_map(|from| sets_of[from].iter().map(move |&set| (set, Some(from)))).collect();
        let ends: Vec<Node> = nodes.open().filter(|&to| load[to] <= least).collect();
        let chain = self.board.search(&starts, &ends, SEARCH_EFFORT, TOLERATED);
        let chain = chain.filter(|chain| self.is_quiet || chain.cost < CROWDED_PRICE / 2);
        chain.inspect(|chain| self.take(chain)).is_some()
    }

    /// Parts crowded nodes from their rarest peers, by chains that leave the load as even as it was.
    fn thin_out(&mut self) {
        let nodes = self.board.nodes;
        for node in nodes.open() {
            let peers = self.board.peers.of(node);
            let Some(&(_, rare)) = peers.get(MAX_PEERS) else { continue };
            let rarest: Vec<Node> =
                peers.iter().rev().filter(|peer| peer.1 <= rare).map(|peer| peer.0).collect();
            for (peer, from) in rarest.into_iter().flat_map(|peer| [(peer, node), (peer, peer)]) {
                let Board { load, sets, sets_of, room, work, .. } = &self.board;
                if *room == 0 || *work > ANSWER_EFFORT {
                    return;
                }
                let shared = sets_of[node].iter().filter(|&&set| sets[set].nodes.contains(&peer));
                let starts: Vec<_> = shared.map(|&set| (set, Some(from))).collect();
                let ends: Vec<Node> =
                    nodes.open().filter(|&to| to == from || load[to] < load[from]).collect();
                let chain = self.board.search(&starts, &ends, SEARCH_EFFORT / 4, i64::MIN);
                if let Some(chain) = chain.filter(|chain| chain.cost < 0) {
                    self.take(&chain);
                    break;
                }
            }
        }
    }

    fn take(&mut self, chain: &Chain) {
        self.is_quiet = false;
        for hop in &chain.hops {
            let board = &mut self.board;
            board.shift(hop.set, hop.from, hop.from, Some(hop.to));
            board.room -= 1;
            board.room_in[hop.to] -= 1;
            board.load[hop.to] += 1;
            // The new node takes the old one's place in the order, so choose a shard that evens out leaders.
            // A full node gives the largest that fits instead.
            let hands_over = hop.from.is_some_and(|from| self.leads[from] > self.leads[hop.to]);
            let idle = &mut board.sets[hop.set].idle;
            let suits = |&shard: &usize| (Some(self.rows[shard][0]) == hop.from) == hands_over;
            let fitting = idle.partition_point(|&shard| board.shard_bytes[shard] <= board.free_bytes[hop.to]);
            let is_full = hop.from.is_some_and(|from| board.nodes.role[from] == Role::Full);
            let place =
                if is_full { fitting - 1 } else { idle[..fitting].iter().position(suits).unwrap_or(0) };
            let shard = idle.remove(place);
            board.free_bytes[hop.to] -= board.shard_bytes[shard];
            self.changed.push(shard);
            let row = &mut self.rows[shard];
            let Some(from) = hop.from else {
                row.push(hop.to);
                continue;
            };
            board.room_out[from] -= 1;
            board.load[from] -= 1;
            self.leads[row[0]] -= 1;
            row.iter_mut().filter(|node| **node == from).for_each(|node| *node = hop.to);
            self.leads[row[0]] += 1;
        }
    }
}
