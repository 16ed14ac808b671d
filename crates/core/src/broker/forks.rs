//! A node's part in keeping the branches of a forked [history](crate::history) apart.

use runnel_proto::NodeId;

use super::Broker;
use crate::history::{History, OwnDisk, Run};
use crate::notes::Witnessed;
use crate::replica::Replica;

impl Broker {
    /// What another node must be shown before it heeds this one.
    pub fn history(&self) -> History {
        let heard =
            self.witnessing.others.iter().map(|(node, it)| Witnessed { node: node.0, mark: it.heard });
        let own_disk = (!self.replicas.iter().all(Replica::is_empty)).then(|| OwnDisk {
            node: self.host.node.0,
            disk: self.disk,
            salvaged_version: self.host.cluster.salvaged_version(),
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
                self.inherit(&theirs.runs);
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
            (self.host.distrust, self.is_undone) = (Some(why.clone()), true);
        }
        Err(why)
    }

    /// Takes on the runs of the node from which it has its description, and so that node's side of any fork.
    pub fn inherit(&mut self, runs: &[Run]) {
        runs.iter().for_each(|&run| self.runs.learn(run));
    }

    /// Lets all nodes know if this disk is empty as it hears of a salvage. The disk that the node had before may return.
    pub(super) fn note_if_empty_in_salvage(&mut self) {
        if self.replicas.iter().all(Replica::is_empty) {
            self.runs.learn(Run {
                node: self.host.node.0,
                disk: self.disk,
                began_at: self.host.clock.estimate(self.host.now),
                empty_in_salvage: self.host.cluster.salvaged_version(),
                ..Run::default()
            });
        }
    }

    /// Names the growth of a single node, ahead of the entry that admits the second. If a backup from before it is restored
    /// and grows again, the two clusters give the same ids to different nodes, and only this tells them apart.
    pub(super) fn name_growth(&mut self) {
        self.runs.learn(Run {
            node: self.host.node.0,
            disk: self.disk,
            number: Run::number_of_growth(self.host.cluster.salvaged_version()),
            // The process's own id is the name of its real run.
            name: !self.process,
            began_at: self.host.clock.estimate(self.host.now),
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
        let member = self.host.cluster.member(self.host.node);
        let run = named.unwrap_or(Run {
            node: self.host.node.0,
            disk: Run::disk_id(self.disk, member.map_or(0, |member| member.emptied_version)),
            number: self.witnessing.mark.run,
            name: self.process,
            began_at: self.host.clock.estimate(self.host.now),
            salvaged_from: None,
            is_vouched_for: self.witnessing.is_vouched_for(),
            is_cold_start: self.is_cold_start,
            empty_in_salvage: 0,
        });
        self.runs
            .learn(Run { salvaged_from: self.is_salvage_source.then(|| self.witnessing.at_start()), ..run });
    }
}
