//! How the halves of a split shard share what was stored before the split, so that a split copies nothing.
//!
//! The lower half keeps its space, and the upper half gets a new one. Both note the space that they had in common as an
//! **ancestor**, and are its **heirs**. Three rules follow:
//!
//! - Records and unread keys stay under the oldest ancestor, the **keyspace**. Each heir sees those that its summary
//!   [owns](Summary::owns).
//! - Keys that have a position lie under the space in which that life began, its **home**. Both halves go on numbering lives
//!   from the same point, and their keys never meet.
//! - A piece of a segment's contents from before a split is judged by all heirs, since each has some of its messages.
//!
//! What no heir owns is garbage. So when one half moves to another node, the usual means give its room back.

use std::collections::BTreeMap;
use std::sync::Arc;

use prost::Message;
use runnel_model::channel::Key;
use runnel_model::ids::{LogTime, SpaceId};
use runnel_model::storage::Fork;
use runnel_model::summary::Summary;
use runnel_proto::{Position, ShardId};

use crate::catalog::Catalog;
use crate::contents::Label;
use crate::error::Error;
use crate::index::{Entries, Value};
use crate::keys::{self, IndexKey};
use crate::ledger::View;
use crate::read::Verified;
use crate::repair::decode_tombstone;

/// The splits that one space has been through. It is kept for as long as the space has an heir.
#[derive(Clone, PartialEq, Message)]
pub struct Lineage {
    #[prost(uint32, tag = "1")]
    space: u32,
    /// Its shard, if the space began in a split, and otherwise 0.
    #[prost(uint32, tag = "2")]
    shard: u32,
    /// One for each split, oldest first. Where it was the lower half, it is its own ancestor.
    #[prost(message, repeated, tag = "3")]
    ancestors: Vec<Ancestor>,
}

/// A space as it was when it split.
#[derive(Clone, Copy, PartialEq, Message)]
struct Ancestor {
    #[prost(uint32, tag = "1")]
    space: u32,
    #[prost(uint64, tag = "2")]
    last_life: u64,
    #[prost(uint64, tag = "3")]
    time: LogTime,
}

/// For each space, the other spaces that descend from it, each with the split at which it left. It is derived from the lineages.
pub type Descendants = Arc<BTreeMap<SpaceId, Vec<(SpaceId, Parting)>>>;

/// How much of a space's history an heir shares.
#[derive(Clone, Copy, Debug)]
pub struct Parting {
    /// A later life of the space is not the heir's, even if that has one with the same number.
    pub last_life: u64,
    /// Nothing that the space has applied after this time is the heir's.
    pub time: LogTime,
}

/// A space that is needed, and may have some of what another space, or it itself, has stored.
#[derive(Clone, Copy)]
pub struct Heir<'a> {
    pub space: SpaceId,
    pub summary: &'a Summary,
    pub parting: Parting,
}

impl Catalog {
    fn lineage(&self, space: SpaceId) -> Option<&Lineage> {
        let all = &self.standing.lineages;
        all.binary_search_by_key(&space.0, |it| it.space).ok().map(|at| &all[at])
    }

    fn ancestors(&self, space: SpaceId) -> &[Ancestor] {
        self.lineage(space).map_or(&[], |it| &it.ancestors)
    }

    /// The space under which a space's records and unread keys lie.
    pub fn keyspace(&self, space: SpaceId) -> SpaceId {
        self.home(space, 0)
    }

    /// The space under which the runs, moved entries and tombstones of one of a space's lives lie.
    #[inline]
    pub fn home(&self, space: SpaceId, life: u64) -> SpaceId {
        self.ancestors(space).iter().find(|it| life <= it.last_life).map_or(space, |it| SpaceId(it.space))
    }

    /// How a space began, if that was in a split.
    pub fn fork(&self, space: SpaceId) -> Option<Fork> {
        let lineage = self.lineage(space)?;
        let parent = lineage.ancestors.iter().rfind(|it| it.space != space.0)?;
        Some(Fork { parent: SpaceId(parent.space), shard: ShardId(lineage.shard) })
    }

    /// The space itself, if it has a summary, and then those that were split from it.
    pub fn heirs(&self, space: SpaceId) -> impl Iterator<Item = Heir<'_>> + Clone {
        let itself = (space, Parting { last_life: u64::MAX, time: LogTime::MAX });
        let all = [itself].into_iter().chain(self.descendants.get(&space).into_iter().flatten().copied());
        all.filter_map(|(space, parting)| Some(Heir { space, summary: self.summaries.get(&space)?, parting }))
    }

    /// The spaces that may have messages of a piece.
    pub fn heirs_of_piece(&self, label: &Label) -> impl Iterator<Item = Heir<'_>> {
        self.heirs(label.space).filter(|heir| label.earliest <= heir.parting.time)
    }

    /// The heir that has a name of a space now, unless that has left this node.
    pub fn owner(&self, space: SpaceId, key: Key) -> Option<Heir<'_>> {
        self.heirs(space).find(|heir| heir.summary.owns(key))
    }

    /// About how many of a piece's bytes are an heir's. Each split since then has halved its part.
    pub fn share(&self, heir: SpaceId, label: &Label, bytes: u64) -> u64 {
        let is_earlier = |it: &&Ancestor| it.space != label.space.0 || it.time < label.earliest;
        bytes.unbounded_shr(self.ancestors(heir).iter().skip_while(is_earlier).count() as u32)
    }

    /// Notes that `child` has been split off with this summary.
    pub fn add_fork(&mut self, child: SpaceId, Fork { parent, shard }: Fork, summary: &Summary) {
        let unsplit = Lineage { space: parent.0, ..Lineage::default() };
        let mut lower = self.lineage(parent).cloned().unwrap_or(unsplit);
        lower.ancestors.push(Ancestor { space: parent.0, last_life: summary.lives, time: summary.time });
        let all = &mut self.standing.lineages;
        all.retain(|it| it.space != parent.0);
        all.extend([Lineage { space: child.0, shard: shard.0, ancestors: lower.ancestors.clone() }, lower]);
        all.sort_by_key(|it| it.space);
    }

    /// Call when spaces have been added or given up. Forgets the lineages that have no heir.
    pub fn settle_lineages(&mut self) {
        let mut descendants = BTreeMap::<_, Vec<_>>::new();
        for Lineage { space, ancestors, .. } in &self.standing.lineages {
            // Of several splits of one ancestor, the last is where the two parted.
            let partings = ancestors.chunk_by(|a, b| a.space == b.space).filter_map(<[_]>::last);
            for it in partings.filter(|it| it.space != *space && !self.is_retired(SpaceId(*space))) {
                let parting = Parting { last_life: it.last_life, time: it.time };
                descendants.entry(SpaceId(it.space)).or_default().push((SpaceId(*space), parting));
            }
        }
        self.descendants = Arc::new(descendants);
        let mut all = std::mem::take(&mut self.standing.lineages);
        all.retain(|it| !self.is_abandoned(SpaceId(it.space)));
        self.standing.lineages = all;
    }

    /// Whether neither a space nor any that was split from it is needed.
    pub fn is_abandoned(&self, space: SpaceId) -> bool {
        self.is_retired(space) && !self.descendants.contains_key(&space)
    }
}

impl View {
    /// The stored record of a name that a space owns.
    pub fn stored_record(&self, space: SpaceId, key: Key) -> Result<Option<Value>, Error> {
        self.index.get(&IndexKey::Record(self.catalog.keyspace(space), key).to_vec())
    }

    /// What all replicas of a shard have alike beside the summary: the sessions and the records. The view must have the space.
    pub fn replicated(&self, space: SpaceId) -> Entries {
        let summary = self.catalog.summaries[&space].clone();
        let is_own = move |key: &[u8]| match IndexKey::decode(key) {
            Ok(IndexKey::Record(_, key)) => summary.owns(key),
            _ => true,
        };
        let records = self.index.range(keys::records(self.catalog.keyspace(space)));
        let records = records.filter(move |entry| entry.as_ref().map_or(true, |(key, _)| is_own(key)));
        Box::new(self.index.range(keys::sessions(space)).chain(records))
    }

    /// A space's tombstones after a position, in the order of their positions.
    pub fn tombstones(
        &self,
        space: SpaceId,
        after: Position,
    ) -> impl Iterator<Item = Result<(Position, Verified), Error>> {
        let mut homes = Vec::from_iter(self.catalog.ancestors(space).iter().map(|it| SpaceId(it.space)));
        homes.push(space);
        homes.dedup();
        let entries = homes.into_iter().flat_map(move |home| self.index.range(keys::tombstones(home, after)));
        let all = entries.map(|entry| {
            let (key, value) = entry?;
            match IndexKey::decode(&key) {
                Ok(IndexKey::Tombstone(_, position)) => Ok((position, decode_tombstone(&value)?)),
                _ => Err(Error::malformed("key")),
            }
        });
        let summary = self.catalog.summaries.get(&space);
        all.filter(move |it| {
            it.as_ref().map_or(true, |(_, it)| summary.is_none_or(|summary| summary.owns(it.tombstone_key())))
        })
    }
}
