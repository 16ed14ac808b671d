//! The network between nodes. Healthy, it keeps the order of each direction and lane. Otherwise it does far worse
//! than TCP would: any packet may be lost, repeated, or late enough to reach a later process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_cluster::peer::{Item, Kind, Lane};
use runnel_proto::NodeId;
use runnel_shard::context::PacketCounts;

use super::nodes::{Input, items};
use super::{Event, World};
use crate::agenda::{Moment, millis};

/// How long TCP takes to repair a loss: when later packets reveal it, and when only its timeout does.
const REPAIR_TIMES: [Duration; 4] = [millis(2), millis(5), millis(10), millis(205)];

/// What happens to packets, in percent of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: u64,
    pub duplication: u64,
    /// These take up to `delay` longer, and others pass them.
    pub lateness: u64,
    pub delay: Duration,
}

#[derive(Default)]
pub struct Links {
    pub weather: Weather,
    /// From and to.
    pub cut: BTreeSet<(NodeId, NodeId)>,
    /// From and to, with what the link adds to every packet's way.
    pub delays: BTreeMap<(NodeId, NodeId), Duration>,
    pub longest_delay: Option<Duration>,
    /// From and to, with how long packets wait behind others in the main lane's connection.
    pub queues: BTreeMap<(NodeId, NodeId), Duration>,
    /// The percentage of the packets to and from a node that TCP has to send again. What follows such a packet waits for it.
    pub lossy: BTreeMap<NodeId, u64>,
    /// From and to, for the main lane.
    pub packet_counts: BTreeMap<(NodeId, NodeId), PacketCounts>,
    /// Every description that is sent to one of these is lost, and nothing else.
    pub uninformed: BTreeSet<NodeId>,
    /// Of the chunks that each node has been sent for shards that were moving to it. Only those may be throttled.
    moved_bytes: BTreeMap<NodeId, u64>,
    last_arrival: BTreeMap<(NodeId, NodeId, Lane), Moment>,
    packing: super::packing::LinkPacking,
}

impl World {
    pub(crate) fn forget_throttling(&mut self) {
        self.links.moved_bytes.clear();
    }

    /// The longest that the rate for moves has held up any one node since then. Each has that rate to itself.
    pub(crate) fn throttled_for(&self) -> Duration {
        let most = self.links.moved_bytes.values().copied().max().unwrap_or(0);
        Duration::from_millis(most * 1_000 / self.setup.config.move_bytes_per_second)
    }

    pub(super) fn write_to_nodes(&mut self, from: NodeId, frames: Vec<(NodeId, Lane, Vec<u8>)>) {
        for (to, lane, bytes) in frames {
            self.digest(&bytes);
            self.links.packing.check(from, to, &bytes);
            let mut items: Vec<Item> = items(&bytes);
            if self.links.uninformed.contains(&to) {
                items.retain(|item| !matches!(item.kind, Some(Kind::Cluster(_) | Kind::ClusterDiff(_))));
            }
            for item in &items {
                tracing::trace!(%to, "sends {item:?}");
                if let Some(Kind::Raft(message)) = &item.kind {
                    self.took_part(from, message);
                } else if let Some(Kind::Chunk(chunk)) = &item.kind
                    && self
                        .cluster
                        .shard(runnel_proto::ShardId(chunk.shard))
                        .is_some_and(|it| it.joining.contains(&to.0))
                {
                    *self.links.moved_bytes.entry(to).or_default() += chunk.data.len() as u64;
                }
            }
            // It can dial the members that it knows, and answer whoever has dialled it.
            let process = self.process(from).expect("it is running");
            let has_link = process.broker.cluster().member(to).is_some() || process.heard.contains_key(&to);
            let weather = self.links.weather;
            if !has_link || self.links.cut.contains(&(from, to)) || self.chance.percent(weather.loss) {
                self.coverage.reach("packets_lost");
                continue;
            }
            if self.chance.percent(weather.duplication) {
                self.coverage.reach("packets_duplicated");
                self.launch(from, to, lane, items.clone(), true);
            }
            let is_late = self.chance.percent(weather.lateness);
            self.launch(from, to, lane, items, is_late);
        }
    }

    fn launch(&mut self, from: NodeId, to: NodeId, lane: Lane, items: Vec<Item>, is_late: bool) {
        let mut at =
            self.now + self.latency() + self.links.delays.get(&(from, to)).copied().unwrap_or_default();
        if lane == Lane::Main {
            at += self.links.queues.get(&(from, to)).copied().unwrap_or_default();
            let loss = self.links.lossy.get(&from).max(self.links.lossy.get(&to));
            let counts = self.links.packet_counts.entry((from, to)).or_default();
            counts.sent += 1;
            if loss.is_some_and(|&percent| self.chance.percent(percent)) {
                counts.lost += 1;
                at += self.chance.pick(&REPAIR_TIMES);
            }
        }
        if is_late {
            let longest = self.links.weather.delay;
            at += self.chance.span(longest / 64..longest);
        } else {
            let last = self.links.last_arrival.entry((from, to, lane)).or_default();
            at = at.max(*last);
            *last = at;
        }
        self.agenda.add(at, Event::Packet { from, to, items });
    }

    /// Tells a running node what its system has counted on each link.
    pub(super) fn report_packet_counts(&mut self, id: NodeId) {
        let process = self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running");
        for (&(_, to), &counts) in self.links.packet_counts.range((id, NodeId(0))..=(id, NodeId(u32::MAX))) {
            process.broker.set_packet_counts(to, counts);
        }
    }

    pub(super) fn packet_arrives(&mut self, from: NodeId, to: NodeId, items: Vec<Item>) {
        let Some(process) = self.process_mut(to) else { return };
        for item in &items {
            if let Some(Kind::Mark(mark) | Kind::Heartbeat(runnel_cluster::peer::Heartbeat { mark, .. })) =
                item.kind
            {
                let heard = process.heard.entry(from).or_default();
                *heard = mark.max(*heard);
            }
        }
        self.post(to, Input::Peer(from, items));
    }

    /// Lets a node notice that its connection to a peer has broken, if that news can reach it.
    pub(super) fn tell_of_loss(&mut self, node: NodeId, peer: NodeId) {
        if node != peer && !self.links.cut.contains(&(peer, node)) {
            let after = self.links.last_arrival.get(&(peer, node, Lane::Main)).copied().unwrap_or_default();
            let at = after.max(self.now + self.latency());
            self.agenda.add(at, Event::PeerLost { node, peer });
        }
    }
}
