//! How a witness with a new disk learns again how far a node has got, if that node is not there to say.
//!
//! Any one of the node's other witnesses may be the last that knows, so it takes the word of all of them, given
//! while they serve. Until then the loss of its disk has not been made good, and it is not whole.

use std::collections::BTreeMap;

use runnel_cluster::peer::Heartbeat;
use runnel_model::notes::Witnessed;
use runnel_model::storage::Mark;
use runnel_proto::NodeId;

use super::Node;

/// For each node with replicas of which this witness has recorded nothing, its other witnesses and their word.
pub type RelayedMarks = BTreeMap<NodeId, BTreeMap<NodeId, Option<Mark>>>;

impl Node {
    /// Works out whom to ask about whom. A founder's first disk has forgotten nothing.
    pub(super) fn plan_relayed_marks(&mut self) {
        let (cluster, me) = (&self.view.cluster, self.view.node);
        let is_first = cluster.member(me).is_some_and(|member| member.founding_disk == self.disk);
        let mut relayed_marks = RelayedMarks::new();
        // A next witness is needed for the node's start too. The present ones know all that was confirmed.
        for member in cluster.members.iter().filter(|it| !is_first && it.witness_ids().any(|id| id == me)) {
            let node = NodeId(member.id);
            if !self.has_record_of(node) && cluster.shards_on(node).next().is_some() {
                let word = |other| self.relayed_marks.get(&node).and_then(|words| *words.get(&other)?);
                let others = member.witnesses.iter().copied().map(NodeId).filter(|&other| other != me);
                relayed_marks.insert(node, others.map(|other| (other, word(other))).collect());
            }
        }
        self.relayed_marks = relayed_marks;
    }

    fn has_record_of(&self, node: NodeId) -> bool {
        self.witnessing.others.get(&node).is_some_and(|disk_record| disk_record.recorded != Mark::default())
    }

    /// The nodes for which it is a witness, and of which it has no record yet.
    pub(super) fn unknown_nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.relayed_marks.keys().copied().filter(|&node| !self.has_record_of(node))
    }

    /// The nodes that it asks a peer about.
    pub(super) fn questions_for(&self, peer: NodeId) -> Vec<u32> {
        self.unknown_nodes()
            .filter(|node| self.relayed_marks[node].contains_key(&peer))
            .map(|node| node.0)
            .collect()
    }

    /// What it knows of the nodes that a peer has asked about.
    pub(super) fn relayed_marks_for(&self, peer: NodeId) -> Vec<Witnessed> {
        let asked = self.view.peers.all[&peer].asks_about.iter().filter(|_| self.view.health.serving);
        let known = |&node| Some(Witnessed { node, mark: self.witnessing.others.get(&NodeId(node))?.heard });
        asked.filter_map(known).filter(|known| known.mark != Mark::default()).collect()
    }

    /// Takes a heartbeat that was sent after this start, by a node with no newer description.
    pub(super) fn relayed_marks_arrived(&mut self, from: NodeId, heartbeat: &Heartbeat) {
        for &Witnessed { node, mark } in &heartbeat.relayed_marks {
            let Some(words) = self.relayed_marks.get_mut(&NodeId(node)) else { continue };
            words.entry(from).and_modify(|word| *word = Some(mark).max(*word));
            if words.values().all(Option::is_some) {
                words.values().flatten().for_each(|&mark| self.witnessing.hear(NodeId(node), mark));
            }
        }
    }
}
