//! A node's part in keeping the branches of a forked [history](crate::history) apart.

use runnel_proto::{NodeId, ShardId};

use super::Node;
use crate::history::{History, OwnDisk, Run};
use crate::notes::Witnessed;
use crate::shard::Shard;

impl Node {
    /// What another node must be shown before it heeds this one.
    pub fn history(&self) -> History {
        let heard =
            self.witnessing.others.iter().map(|(node, it)| Witnessed { node: node.0, mark: it.heard });
        let own_disk = (!self.worker.shards.iter().all(Shard::is_empty)).then(|| OwnDisk {
            node: self.view.node.0,
            disk: self.disk,
            salvaged_version: self.view.cluster.salvaged_version(),
            at_start: self.witnessing.at_start(),
        });
        History { runs: self.runs.all(), heard: heard.collect(), own_disk }
    }

    /// Compares another node's history with this one's. If they have forked, this says how, and the driver must pass on
    /// nothing that the node says, and send it nothing but this node's history.
    pub fn meet(&mut self, node: NodeId, theirs: &History) -> Result<(), String> {
        let ours = self.history();
        let restore = match (ours.run_undoing(theirs), theirs.run_undoing(&ours)) {
            (None, None) => {
                self.restored_peers.remove(&node);
                // The name of a growth that this disk has forgotten would pass for that of its next one.
                if !self.has_admitted_nobody() {
                    self.inherit(&theirs.runs);
                }
                return Ok(());
            }
            (_, Some(restore)) => restore,
            _ => return Err(format!("node {node} has missed the restore of a backup, and is ignored")),
        };
        let why = format!(
            "node {node} goes on from an earlier copy of node {}'s disk than this node has known",
            restore.node
        );
        self.restored_peers.insert(node);
        if self.restored_peers.len() > 1 || ours.yields_to_one(node, &restore) {
            (self.distrust, self.is_undone) = (Some(why.clone()), true);
        }
        Err(why)
    }

    /// Takes on the runs of the node from which it has its description, and so that node's side of any fork.
    pub fn inherit(&mut self, runs: &[Run]) {
        runs.iter().for_each(|&run| self.runs.learn(run));
    }

    /// Whether this disk is that of a single node, by its own control log, whatever description it has heard of.
    pub(super) fn has_admitted_nobody(&self) -> bool {
        self.worker.shards.get(ShardId::CONTROL).is_some_and(|seat| seat.state.has_admitted_nobody(seat.id()))
    }

    /// Whether witnesses have accepted this disk, and its own control log has other voters. It is then no disk from when
    /// its node was alone.
    pub fn serves_with_others(&self) -> bool {
        let seat = self.worker.shards.get(ShardId::CONTROL);
        self.serves() && seat.is_some_and(|seat| seat.state.summary.voters.len() > 1)
    }

    /// Lets all nodes know if this disk is empty as it hears of a salvage. The disk that the node had before may return.
    pub(super) fn note_if_empty_in_salvage(&mut self) {
        if self.worker.shards.iter().all(Shard::is_empty) {
            self.runs.learn(Run {
                node: self.view.node.0,
                disk: self.disk,
                began_at: self.view.clock.estimate(self.now),
                empty_in_salvage: self.view.cluster.salvaged_version(),
                ..Run::default()
            });
        }
    }

    /// Names the growth of a single node, ahead of the entry that admits the second. If a backup from before it is restored
    /// and grows again, the two clusters give the same ids to different nodes, and only this tells them apart.
    pub(super) fn name_growth(&mut self) {
        self.runs.learn(Run {
            node: self.view.node.0,
            disk: self.disk,
            number: Run::number_of_growth(self.view.cluster.salvaged_version()),
            // The process's own id is the name of its real run.
            name: !self.process,
            began_at: self.view.clock.estimate(self.now),
            is_cold_start: true,
            ..Run::default()
        });
    }

    /// Names the run in which this node serves, if no other start of its disk can have served in it.
    pub(super) fn name_run(&mut self) {
        if !self.witnessing.is_run_unique(self.is_salvage_source) {
            return;
        }
        let named = self.runs.all().into_iter().find(|run| run.name == self.process);
        let member = self.view.cluster.member(self.view.node);
        let run = named.unwrap_or(Run {
            node: self.view.node.0,
            disk: Run::disk_id(self.disk, member.map_or(0, |member| member.emptied_version)),
            number: self.witnessing.mark.run,
            name: self.process,
            began_at: self.view.clock.estimate(self.now),
            salvaged_from: None,
            is_vouched_for: self.witnessing.is_vouched_for(),
            is_cold_start: self.is_cold_start,
            empty_in_salvage: 0,
        });
        self.runs
            .learn(Run { salvaged_from: self.is_salvage_source.then(|| self.witnessing.at_start()), ..run });
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::{Cluster, Member};

    use super::*;
    use crate::config::{Config, Instant};
    use crate::node::Start;
    use crate::peer::{Beat, Item, Kind};
    use crate::storage::{Mark, Recovered};

    /// Node 1 of a cluster whose control group has committed its first description.
    fn founder(members: usize) -> Node {
        let members = vec![Member { founding_disk: 7, ..Member::default() }; members];
        let (config, cluster) = (Config::default(), crate::control::found(1, members, 1));
        let start =
            Start { config, cluster, node: NodeId(1), disk: 7, seed: 0, now: Instant::ZERO, boot: None };
        let recovered = Recovered { mark: Mark::default(), spaces: Vec::new(), log: Vec::new() };
        let mut broker = Node::start(start, recovered).unwrap();
        broker.worker.shards.touch(ShardId::CONTROL).unwrap().state.summary.cluster =
            Some(broker.cluster().clone());
        broker
    }

    /// Node 2001 shows a description in which it is the only member.
    fn tell_of_removal(broker: &mut Node) {
        let members = vec![Member { id: 2_001, ..Member::default() }];
        let cluster = Cluster { version: 100, last_node: 2_001, members, ..broker.cluster().clone() };
        broker.handle_peer(NodeId(2_001), Item { kind: Some(Kind::Cluster(cluster)) });
    }

    #[test]
    fn a_member_with_any_id_proves_a_lone_disk_old() {
        let mut broker = founder(1);
        let beat = Beat { heard: Mark { run: 1, writes: 1 }, ..Beat::default() };
        broker.handle_peer(NodeId(2_001), Item { kind: Some(Kind::Beat(beat)) });
        assert!(broker.distrust.is_some());
    }

    #[test]
    fn an_old_disk_takes_a_description_from_a_member_with_any_id() {
        let mut broker = founder(3);
        tell_of_removal(&mut broker);
        assert!(broker.is_removed());
    }

    #[test]
    fn a_lone_disk_learns_that_it_has_been_removed() {
        let mut broker = founder(1);
        assert!(broker.has_admitted_nobody());
        tell_of_removal(&mut broker);
        assert!(broker.is_removed());
    }

    /// This bug is among the known issues. Journals 904 and 1034 show that it cannot be fixed.
    #[test]
    #[should_panic(expected = "the restored node stops")]
    fn two_machines_that_missed_a_newer_backup_do_not_stop_five_nodes_that_needed_no_vouch() {
        let run =
            |number, began_at| Run { node: 1, disk: 7, number, name: began_at, began_at, ..Run::default() };
        let older_backup = History { runs: vec![run(1, 10), run(2, 30)], ..History::default() };
        let mut restored = founder(5);
        restored.inherit(&[run(1, 10), run(2, 20), run(3, 40)]);
        for machine in [4, 5] {
            restored.meet(NodeId(machine), &older_backup).unwrap_err();
        }
        assert!(!restored.is_undone, "the restored node stops");
    }

    #[test]
    fn a_lone_disk_that_has_met_its_former_growth_gives_the_next_another_name() {
        let mut first = founder(1);
        first.process = 1;
        first.name_growth();
        let mut restored = founder(1);
        restored.meet(NodeId(2), &first.history()).unwrap();
        restored.name_growth();
        assert_ne!(restored.history().runs, first.history().runs);
    }
}
