//! All that a shard may see and touch outside itself. A shard keeps none of it: its worker lends it a [`Context`] for
//! the length of one call.
//!
//! | Part | Owner | A shard may |
//! |---|---|---|
//! | [`NodeView`] | The node | Only read it |
//! | [`Local`] | The worker | Write to clients, queue disk jobs, count, and draw random numbers |
//! | [`Quotas`] | The worker, which has them from the node | Spend them |
//! | [`Outbox`] | The worker | Send to other nodes, and tell its own node of a [`NodeEvent`] |

mod buffers;
mod clients;
mod connection;
#[cfg(test)]
mod fixture;
mod jobs;
mod lane;
mod ledger;
mod link_loss;
mod link_queue;
mod local;
mod memory;
mod outbox;
mod peers;
mod pins;
mod probes;
mod pulls;
mod quotas;
mod read_pace;
mod read_slots;
mod relay;
mod room;
mod shared;
mod timing;
mod view;

use runnel_proto::wire::event;
use runnel_proto::{Error, NodeId};

pub use clients::{Clients, Connection, Turn, Verifying};
pub use connection::MAX_WORKERS;
#[cfg(test)]
pub use fixture::Fixture;
pub use jobs::{CopyRequest, Fetch, Jobs, Purpose};
pub use lane::Lane;
pub use ledger::{Bulk, Ledger, LiveRead, Spend, Stock, Tabs, Terms};
pub use link_loss::PacketCounts;
pub use link_queue::QueueSample;
pub use local::Local;
pub use memory::{ApplyCredit, MemoryState};
pub use outbox::{NodeEvent, Outbox};
pub use peers::{Peer, Peers};
pub use pins::{Pin, Pinner, WAITING_CALL_BYTES};
pub use probes::RELAY_TIMEOUT;
pub use pulls::{LastChunk, PullState, Pulls};
pub use quotas::Quotas;
pub use read_pace::{Deadline, ReadPace};
pub use read_slots::{Claim, ReadKind};
pub use relay::Relay;
pub use room::DiskRoom;
pub use shared::Shared;
pub use timing::{Extremes, SignsOfLife, SyncTimes, election_timeout};
pub use view::{Load, NodeView, RestampProgress};

use runnel_cluster::peer::Kind;
use runnel_model::ids::ConnectionId;
use runnel_model::time::Instant;

/// What a shard is lent for one call that may have effects.
pub struct Context<'a> {
    pub now: Instant,
    pub view: &'a NodeView,
    pub local: &'a mut Local,
    pub quotas: &'a mut Quotas,
    pub out: &'a mut Outbox,
}

/// What a shard is lent for one call that has no effect outside the shard.
#[derive(Clone, Copy)]
pub struct ReadContext<'a> {
    pub now: Instant,
    pub view: &'a NodeView,
    pub local: &'a Local,
    pub quotas: &'a Quotas,
    pub out: &'a Outbox,
}

impl Context<'_> {
    #[inline]
    pub fn read(&self) -> ReadContext<'_> {
        let Context { now, view, local, quotas, out } = self;
        ReadContext { now: *now, view, local, quotas, out }
    }

    /// Lends the context on, to a value that keeps it for a while.
    #[inline]
    pub fn reborrow(&mut self) -> Context<'_> {
        let Context { now, view, local, quotas, out } = self;
        Context { now: *now, view, local, quotas, out }
    }

    /// Sends to another node.
    #[inline]
    pub fn send(&mut self, to: NodeId, kind: Kind) {
        self.out.send(to, self.view.peers.mark, kind);
    }

    /// Lets a client know of the description. Where all nodes' copies to all clients would be a flood, it is
    /// only offered, and the client asks one node.
    pub fn announce_to(&mut self, id: ConnectionId) {
        let (cluster, connections) = (&self.view.cluster, &mut self.local.clients.all);
        if connections.len() * (cluster.shards.len() + cluster.topics.len())
            <= self.view.config.described_shards
        {
            self.describe_to(id);
        } else if let Some(connection) = connections.get_mut(&id)
            && connection.client.is_some()
            && connection.shared.cluster_version() < cluster.version
        {
            connection.offer = Some(cluster.version);
        }
    }

    /// Sends a client the description, unless it has this one.
    pub fn describe_to(&mut self, id: ConnectionId) {
        let cluster = &self.view.cluster;
        if let Some(connection) = self.local.clients.all.get(&id)
            && connection.client.is_some()
            && let known = connection.shared.raise_cluster_version(cluster.version)
            && known < cluster.version
        {
            self.describe_since(id, known);
        }
    }

    /// Sends a client what its token may see of the changes since a version. Version 0 gives the whole description.
    pub fn describe_since(&mut self, id: ConnectionId, known: u64) {
        let Some(connection) = self.local.clients.all.get(&id) else { return };
        let (cluster, grants) = (&self.view.cluster, connection.grants.as_deref());
        let diff = connection.shared.takes_diffs().then(|| cluster.diff_seen_by(known, grants)).flatten();
        let event = match diff {
            Some(diff) => event::Kind::ClusterDiff(diff.into()),
            None => event::Kind::Cluster(cluster.seen_by(grants)),
        };
        self.local.clients.send(id, event);
    }

    /// Counts against a connection's questions.
    pub fn charge(&mut self, id: ConnectionId, cost: u32) -> Result<(), Error> {
        self.local.clients.charge(id, cost, self.view.config.per_connection.questions, self.now)
    }
}

impl ReadContext<'_> {
    /// Whether a shard of this node has given a peer up as a silent leader since that peer's last heartbeat.
    pub fn suspects(&self, node: NodeId) -> bool {
        self.view.peers.all.get(&node).is_some_and(|peer| peer.is_suspected)
            || self.out.has(&NodeEvent::LeaderSuspected(node))
    }
}
