//! Which nodes belong together, and which have been replaced.
//!
//! A restore or a salvage forks a cluster's history. Both branches go on to use the same terms, versions and positions for
//! different things, so nothing that a node of one says may count in the other. No node infers such a fork:
//!
//! 1. A cluster's identity is its id and its epoch. Nodes link only if both are equal.
//! 2. A restore founds a cluster with a new id. A salvage keeps the id, so that clients go on, and draws a new epoch.
//! 3. A disk with data changes its epoch only on an operator's order, never on a peer's word.
//! 4. Every greeting lists the identities that the sender's has replaced. A node that finds its own there stops for good and
//!    keeps its data, unless its disk survived the salvage. That one waits until the operator's command reaches it,
//!    or is rebuilt if it turns out to be an earlier copy of that disk.
//!
//! Any other old disk has the identity of its cluster, and is found out by its disk witnesses.

use runnel_proto::wire::Cluster;

/// The part of a cluster's description that a node shows another before either heeds the other.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ClusterIdentity {
    /// [`Cluster::id`].
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    /// [`Cluster::epoch`].
    #[prost(fixed64, tag = "2")]
    pub epoch: u64,
    /// [`Cluster::replaced_ids`].
    #[prost(fixed64, repeated, tag = "3")]
    pub replaced_ids: Vec<u64>,
    /// [`Cluster::replaced_epochs`].
    #[prost(fixed64, repeated, tag = "4")]
    pub replaced_epochs: Vec<u64>,
    /// [`Cluster::surviving_disks`].
    #[prost(fixed64, repeated, tag = "5")]
    pub surviving_disks: Vec<u64>,
    /// The ids of the members.
    #[prost(uint32, repeated, tag = "6")]
    pub members: Vec<u32>,
}

impl From<&Cluster> for ClusterIdentity {
    fn from(cluster: &Cluster) -> ClusterIdentity {
        ClusterIdentity {
            id: cluster.id,
            epoch: cluster.epoch,
            replaced_ids: cluster.replaced_ids.clone(),
            replaced_epochs: cluster.replaced_epochs.clone(),
            surviving_disks: cluster.surviving_disks.clone(),
            members: cluster.members.iter().map(|member| member.id).collect(),
        }
    }
}

impl ClusterIdentity {
    /// Whether a restore or a salvage has put this identity in the place of `other`.
    pub fn replaces(&self, other: &ClusterIdentity) -> bool {
        self.replaced_ids.contains(&other.id)
            || self.id == other.id && self.replaced_epochs.contains(&other.epoch)
    }

    /// Says what has become of an identity that this one replaces.
    pub fn how_it_replaced(&self, other: &ClusterIdentity) -> String {
        match self.id == other.id {
            true => format!("cluster {:016x} has been salvaged without this disk", self.id),
            false => format!("a restore has replaced cluster {:016x} with {:016x}", other.id, self.id),
        }
    }
}

/// What another node is to this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    /// It has the same identity, so the two may link.
    Peer,
    /// A restore or a salvage has replaced its identity with this node's.
    Predecessor,
    /// It is of another branch of this cluster's history, which may have replaced this node's.
    OtherBranch,
    /// It is of another cluster, or of none.
    Stranger,
}

/// Why a node must stop and leave its disk as it is.
#[derive(Clone, Debug, PartialEq)]
pub enum Superseded {
    /// A restore or a salvage has put this identity in the place of the node's.
    ReplacedBy(ClusterIdentity),
    /// The disk was found to be an old one after it had served on an operator's word, so it may have what no other has.
    Contradicted,
}
