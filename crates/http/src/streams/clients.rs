//! The clients through which streams reach the cluster.
//!
//! A client has one lock, so there is one for each thread that might want it. Each has a range of the channels' hashes,
//! and so of the shards. A shard then has no more than two sessions for a node, and its batches stay whole (journal 1601).

use std::sync::Arc;

use parking_lot::RwLock;
use runnel_client::{Client, Failure};

use crate::{Config, Problem};

pub struct Clients {
    config: Arc<Config>,
    count: usize,
    present: RwLock<Option<Made>>,
}

struct Made {
    /// The id that the node's cluster had when the clients were made.
    cluster_id: Option<u64>,
    clients: Vec<Client>,
}

impl Clients {
    pub fn new(config: Arc<Config>, count: usize) -> Clients {
        Clients { config, count, present: RwLock::default() }
    }

    /// Which of the clients has the channel with that hash.
    pub fn range_of(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.count as u64) >> u32::BITS) as usize
    }

    /// The client for the channel with that hash.
    ///
    /// All are made for the first request, so a node that gets none has no connections for them. They are made again when
    /// the node's cluster changes, since an empty node may first hear of one that a restore has replaced.
    pub fn for_hash(&self, hash: u32) -> Result<Client, Problem> {
        if self.config.token_keys.is_some() && self.config.tls.is_none() {
            return Err(Problem::unavailable(
                "with tokens, streams need --tls, for they are served with the rights of the node's certificate",
            ));
        }
        let cluster_id = self.config.vitals.cluster_id();
        let range = self.range_of(hash);
        let find = |present: &Option<Made>| {
            present
                .as_ref()
                .filter(|made| made.cluster_id == cluster_id)
                .map(|made| made.clients[range].clone())
        };
        if let Some(client) = find(&self.present.read()) {
            return Ok(client);
        }
        let mut present = self.present.write();
        if let Some(client) = find(&present) {
            return Ok(client);
        }
        // One user's refused request must not fail another's, and an overloaded node must answer 503 at once.
        let builder = self.config.client_for("http").independent_sends().gather_appends();
        // The other servers that it knows may be machines that a restore has replaced.
        let builders = std::iter::repeat_n(builder.cluster_id(cluster_id), self.count);
        let clients = builders.map(|it| it.build()).collect::<Result<_, _>>().map_err(Failure::Refused)?;
        Ok(present.insert(Made { cluster_id, clients }).clients[range].clone())
    }
}
