//! When to try a relay for one node.
//!
//! A node that does not answer is usually dead, and then every relayed attempt costs the other nodes handshakes just
//! when they are busy electing. So a node that was reached directly gets no relayed attempt for half a second, and
//! few of them once nothing is waiting for it. Attempts overlap, so a frozen relay does not delay the next.
//! None is made while the other nodes say that the node [is down](is_down).

use std::collections::BTreeMap;

use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

/// 500 ms: the gap between attempts while calls or holds are waiting for the node.
const URGENT_SWEEPS: u32 = 2;
/// Otherwise attempts are made after 1, 2, 4 and 8 s, and then every 8 s.
const FIRST_IDLE_SWEEPS: u32 = 4;
const LONGEST_IDLE_SWEEPS: u32 = 32;
/// How many attempts follow each other without a pause, for a node that is not expected to be reachable directly.
const IMMEDIATE_ATTEMPTS: u32 = 2;
/// 5 s: after a relay has replaced a silent connection, none replaces another for this long. The silence may come
/// from a large message on a slow link, which would never arrive if it were begun again each time.
const COOLDOWN_SWEEPS: u32 = 20;
/// After 2 s, and then every 4 s, a load balancer that has led to no relay is bypassed once.
const BYPASS_SWEEPS: u32 = 16;

/// Whether a relay to `node` would be of no use. `unheard` has each responsive node, with the members that it does not hear.
///
/// A node serves nothing unless another node of one of its shards hears it. So it is down if all of those say that they do
/// not. One that the client cannot ask may be a second relay, unless no responsive node hears either of the two.
pub(crate) fn is_down(node: NodeId, cluster: &Cluster, unheard: &BTreeMap<NodeId, &[u32]>) -> bool {
    let nobody_hears = |node: NodeId| unheard.values().all(|nodes| nodes.contains(&node.0));
    let mut neighbours =
        cluster.shards_on(node).flat_map(|shard| shard.all_node_ids()).filter(|&it| it != node);
    unheard.values().any(|nodes| nodes.contains(&node.0))
        && neighbours.all(|neighbour| match unheard.get(&neighbour) {
            Some(nodes) => nodes.contains(&node.0),
            None => nobody_hears(neighbour) && nobody_hears(node),
        })
}

#[derive(Debug)]
pub(crate) struct Fallback {
    /// How many sweeps in a row have found the node without a responsive connection.
    absent_sweeps: u32,
    cooldown_sweeps: u32,
    /// Whether the node's last connection was made to the node's own address.
    was_direct: bool,
    immediate_attempts: u32,
    attempts: usize,
}

impl Default for Fallback {
    /// The first direct attempt is given its chance. If it fails outright, the client may be behind a load balancer.
    fn default() -> Fallback {
        let immediate_attempts = IMMEDIATE_ATTEMPTS;
        Fallback { absent_sweeps: 0, cooldown_sweeps: 0, was_direct: true, immediate_attempts, attempts: 0 }
    }
}

impl Fallback {
    /// Returns whether an attempt is due.
    pub fn sweep(&mut self, is_responsive: bool, is_urgent: bool) -> bool {
        self.cooldown_sweeps = self.cooldown_sweeps.saturating_sub(1);
        self.absent_sweeps = if is_responsive { 0 } else { self.absent_sweeps.wrapping_add(1) };
        let gap = match is_urgent {
            true => URGENT_SWEEPS,
            false => self.absent_sweeps.clamp(FIRST_IDLE_SWEEPS, LONGEST_IDLE_SWEEPS).next_power_of_two(),
        };
        !is_responsive && self.absent_sweeps.is_multiple_of(gap)
    }

    /// Whether this sweep's attempt should be joined by one that bypasses a load balancer.
    pub fn is_bypass_due(&self) -> bool {
        self.absent_sweeps % BYPASS_SWEEPS == BYPASS_SWEEPS / 2
    }

    /// Whether a relayed connection may replace one that has fallen silent, and has not been given up yet.
    pub fn may_replace(&self) -> bool {
        self.cooldown_sweeps == 0
    }

    pub fn handle_welcome(&mut self, has_replaced_silent: bool) {
        (self.absent_sweeps, self.immediate_attempts) = (0, 0);
        if has_replaced_silent {
            self.cooldown_sweeps = COOLDOWN_SWEEPS;
        }
    }

    /// A connection that the node had welcomed has ended.
    pub fn handle_loss(&mut self, was_direct: bool) {
        self.was_direct = was_direct;
        self.hurry_if_indirect();
    }

    /// Allows immediate attempts if the node's last connection was not direct, and returns whether it has.
    pub fn hurry_if_indirect(&mut self) -> bool {
        if !self.was_direct {
            self.immediate_attempts = IMMEDIATE_ATTEMPTS;
        }
        !self.was_direct
    }

    /// Whether an attempt may be made now, without waiting for a sweep.
    pub fn take_immediate_attempt(&mut self) -> bool {
        let is_allowed = self.immediate_attempts > 0;
        self.immediate_attempts = self.immediate_attempts.saturating_sub(1);
        is_allowed
    }

    /// Counts through the relays, beginning at `first`.
    pub fn next_turn(&mut self, first: usize) -> usize {
        self.attempts += 1;
        first + self.attempts
    }
}
