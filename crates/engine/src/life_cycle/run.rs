//! What one broker has done with the disk, as far as that decides what becomes of the data.

use std::time::Duration;

use runnel_cluster::identity::Superseded;
use runnel_cluster::peer::CopyEnd;
use runnel_cluster::witness::Proof;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

use crate::Node;

/// The record of one broker. The driver begins it before it opens the store.
#[derive(Clone, Debug)]
pub struct Run {
    pub(super) node: NodeId,
    /// The newest description that the folder's identity or the broker has had.
    pub(super) latest: Cluster,
    /// The folder's identity knew of no other member.
    pub(super) began_alone: bool,
    /// The store has opened, and the broker has started.
    pub(super) has_opened: bool,
    pub(super) has_served: bool,
    /// The last epoch in which it has served as a member.
    served_epoch: Option<u64>,
    /// The node has been a member while this process ran, so a removal is meant for it and not for a predecessor.
    pub(super) was_member: bool,
    /// It has been removed while it ran on this very disk. One that has not served may be a copy that somebody
    /// keeps, and a salvage removes nodes whose data no other has.
    pub(super) is_data_spare: bool,
    pub(super) proven_mark: Option<Proof>,
    pub(super) superseded: Option<Superseded>,
    pub(super) has_replicas: bool,
    pub(super) applied: Vec<CopyEnd>,
}

impl Run {
    /// `latest` is the newest description in the folder's identity.
    pub fn new(node: NodeId, latest: Cluster) -> Run {
        Run {
            node,
            began_alone: latest.members.len() == 1,
            latest,
            has_opened: false,
            has_served: false,
            served_epoch: None,
            was_member: false,
            is_data_spare: false,
            proven_mark: None,
            superseded: None,
            has_replicas: true,
            applied: Vec::new(),
        }
    }

    /// Whether the broker has been seen to serve.
    pub fn has_served(&self) -> bool {
        self.has_served
    }

    /// Most of the control group has just been heard to have the node as a member.
    pub fn confirm_membership(&mut self) {
        self.was_member = true;
    }

    /// Call a few times a second, with the age of the process. If the node has been removed, the driver must then end the broker.
    pub fn observe(&mut self, broker: &Node, process_age: Duration) {
        self.has_served |= broker.serves();
        if broker.is_removed() {
            self.was_member |= broker.time_since_removal().is_some_and(|since| since < process_age);
            self.is_data_spare =
                broker.has_handed_all_over() && self.served_epoch == Some(broker.cluster().epoch);
        } else if broker.serves() {
            self.served_epoch = Some(broker.cluster().epoch);
        }
    }

    /// Takes from a broker that has ended what the next one, or the process, must know.
    pub fn end(&mut self, broker: &Node) {
        if broker.cluster().version > self.latest.version {
            self.latest = broker.cluster().clone();
        }
        self.has_served |= broker.serves();
        (self.proven_mark, self.superseded) = (broker.proven_mark(), broker.superseded().cloned());
        (self.has_opened, self.has_replicas, self.applied) =
            (true, broker.has_replicas(), broker.applied_copies());
    }
}
