//! Machines that are brought back several at once, from copies of their disks or with empty ones. Unlike
//! `harm`, this does not ask what the contract allows: the caller must know that the copies can be held off.

use runnel_check::history::FaultKind;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;
use runnel_store::memory::Drive;

use super::{Presence, World};

/// A node's disk as it was at some moment.
pub struct Backup {
    node: NodeId,
    drive: Drive,
    disk: u64,
    given: Cluster,
    /// The one that the node had then.
    pub(crate) description: Cluster,
}

impl World {
    /// Copies a running node's disk.
    pub fn back_up(&mut self, id: NodeId) -> Backup {
        let description = self.process(id).expect("it is running").broker.cluster().clone();
        let node = self.node(id);
        Backup {
            node: id,
            drive: node.drive.clone(),
            disk: node.disk,
            given: node.given.clone(),
            description,
        }
    }

    /// Puts a node's machine back with a copy of its disk, which must never take part in a shard. It is not started.
    pub fn restore(&mut self, backup: &Backup) {
        self.put_back(backup.node, FaultKind::DiskRolledBack);
        self.coverage.reach("backups_restored");
        let node = self.node(backup.node);
        (node.drive, node.disk, node.given) = (backup.drive.clone(), backup.disk, backup.given.clone());
        node.is_restored = true;
    }

    /// Puts an empty machine at a node's address, where a restored node has told it who it is. It is not started.
    pub fn stand_in(&mut self, id: NodeId, teller: &Backup) {
        self.put_back(id, FaultKind::DiskWiped);
        self.node(id).given = teller.description.clone();
    }

    fn put_back(&mut self, id: NodeId, kind: FaultKind) {
        self.end_process(id);
        self.fault(kind, format!("node {id} is put back"));
        self.renew_disk(id);
        (self.node(id).presence, self.node(id).is_new) = (Presence::Present, false);
    }

    /// Whether a node still has the copy that it was restored from.
    pub(crate) fn is_restored(&self, id: NodeId) -> bool {
        self.nodes[id.0 as usize - 1].is_restored
    }
}
