//! Which replica each of one disk's spaces belongs to, as its notes say.

use bytes::Bytes;
use foldhash::HashMap;
use runnel_model::ids::{ReplicaId, SpaceId};
use runnel_model::storage::{EntryHeader, Fork, Logged, Saved};
use runnel_proto::{NodeId, ShardId};
use runnel_store::Store;

use super::notes;
use super::states::Arrival;
use crate::coverage::Coverage;

#[derive(Default)]
pub struct Spaces {
    owners: HashMap<SpaceId, (ShardId, ReplicaId)>,
    replicas: HashMap<ShardId, ReplicaId>,
    /// The index of the checkpoint that a transfer has put in a space.
    imported: HashMap<SpaceId, u64>,
    /// The copies that have come by transfer, and have no owner yet.
    arrivals: Vec<Arrival>,
}

impl Spaces {
    pub fn owner(&self, space: SpaceId) -> Option<(ShardId, ReplicaId)> {
        self.owners.get(&space).copied()
    }

    /// The space that a shard's replica has now.
    pub fn newest_of(&self, shard: ShardId) -> Option<SpaceId> {
        self.owners.iter().filter(|(_, owner)| owner.0 == shard).map(|(&space, _)| space).max()
    }

    /// A checkpoint has stored the child of a split, which has its parent's id.
    pub fn forked(&mut self, space: SpaceId, fork: Fork) {
        self.owners.insert(space, (fork.shard, self.owners[&fork.parent].1));
    }

    pub fn imported(&mut self, space: SpaceId, index: u64) {
        self.imported.insert(space, index);
    }

    /// Call when a transfer has just stored its last chunk.
    pub fn arrived(&mut self, at: (NodeId, &Store), saved: &Saved, coverage: &mut Coverage) {
        self.arrivals.extend(Arrival::read(at, saved, coverage));
    }

    /// Takes the copies that have come by transfer and now have an owner.
    pub fn take_adopted(&mut self) -> Vec<(ShardId, Arrival)> {
        let adopted = self.arrivals.extract_if(.., |arrival| self.owners.contains_key(&arrival.space));
        adopted.map(|arrival| (self.owners[&arrival.space].0, arrival)).collect()
    }

    /// The entry that a space began with, or 0.
    pub fn began_at(&self, space: SpaceId) -> u64 {
        self.imported.get(&space).copied().unwrap_or_default()
    }

    /// Learns from the notes among some appends, and gives the replicas that they delete.
    pub fn learn(&mut self, appends: &[Logged]) -> Vec<(ShardId, ReplicaId)> {
        let mut deleted = Vec::new();
        for identity in notes::decode(appends).flat_map(|note| note.replicas) {
            let (shard, replica) = (ShardId(identity.shard), ReplicaId(identity.replica));
            if replica.0 == 0 {
                deleted.extend(self.replicas.remove_entry(&shard));
            } else {
                self.replicas.insert(shard, replica);
                self.owners.insert(SpaceId(identity.space), (shard, replica));
            }
        }
        deleted
    }

    /// The entries among some appends.
    pub fn entries(&self, appends: &[Logged]) -> Vec<(ShardId, EntryHeader, Bytes)> {
        let entry = |append: &Logged| match append {
            Logged::Entry(header, _, data) => Some((self.owner(header.space)?.0, *header, data.clone())),
            Logged::Note(_) => None,
        };
        appends.iter().filter_map(entry).collect()
    }
}
