//! Deletes the packs that no channel needs.
//!
//! An extent is never moved to an older pack, and what has died stays dead. So a pack is garbage once its shard has logged all of
//! its extents that it ever will, and no record of any shard names it, [on any replica](super::referrers).
//! It is deleted when it has been [listed](super::garbage) as such for 30 days.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use runnel_model::backup::{MessageRange, Wanted};
use runnel_model::channel::Record;
use runnel_model::cold::PackId;
use runnel_model::summary::Summary;
use runnel_proto::ShardId;

use super::folder::open_objects;
use super::garbage::GarbageList;
use super::marks::COPIED;
use super::referrers::{await_replicas, claim_folders, refuse_copies};
use crate::cut::ClusterCut;
use crate::online::MAX_CUTS;
use crate::shard_writer::ShardSource;
use crate::{Error, RunningCluster};

/// Which packs a cluster needs. It must be shown committed states of shards that have all hashes between them, each with all of
/// its records.
#[derive(Default)]
pub struct PackCensus {
    shards: BTreeMap<ShardId, Summary>,
    named: BTreeSet<PackId>,
}

impl PackCensus {
    pub fn add_shard(&mut self, shard: ShardId, summary: &Summary) {
        self.shards.insert(shard, summary.head());
    }

    /// Takes a record that its shard's summary has settled.
    pub fn add_record(&mut self, record: &Record) {
        self.named.extend(record.cold_extents().map(|extent| extent.pack));
    }

    /// The last entry of a shard that it has seen, or 0.
    pub(super) fn index_of(&self, shard: ShardId) -> u64 {
        self.shards.get(&shard).map_or(0, |summary| summary.index)
    }

    pub fn is_garbage(&self, pack: PackId) -> bool {
        !self.named.contains(&pack) && self.shards.get(&pack.shard).is_some_and(|it| it.has_decided(pack))
    }
}

/// How [`prune_bucket`] goes about it.
#[derive(Clone, Copy, Debug)]
pub struct PruneBucketOptions {
    /// Only count.
    pub is_dry_run: bool,
    /// The operator says that no other copy of the nodes' folders will run again.
    pub abandons_other_copies: bool,
}

/// What [`prune_bucket`] has removed, or would, and what stays.
#[derive(Debug, Default)]
pub struct PrunedPacks {
    pub packs: usize,
    pub bytes: u64,
    /// Garbage that has not been listed for long enough.
    pub waiting_packs: usize,
    pub waiting_bytes: u64,
    pub kept_packs: usize,
    pub kept_bytes: u64,
}

/// See the module. It reads the records as a backup does, and may be interrupted.
pub fn prune_bucket(mut source: RunningCluster, options: PruneBucketOptions) -> Result<PrunedPacks, Error> {
    let address = source.description.cold_folder().unwrap_or_default();
    let (objects, mut cuts) = (open_objects(&address)?, 1);
    let census = loop {
        let cut = source.cut()?;
        match take_census(&source, &cut) {
            Err(Error::Unavailable(_)) if cuts < MAX_CUTS => cuts += 1,
            census => break census?,
        }
    };
    if source.description.cold_folder() != Some(address) {
        return Err(Error::Unavailable("another cluster has answered at the same addresses".into()));
    }
    let list = GarbageList::read(&objects, options.is_dry_run)?;
    let (mut pruned, mut due, mut waiting) = (PrunedPacks::default(), Vec::new(), BTreeSet::new());
    for (name, bytes) in objects.sizes("")? {
        // Another cluster's bucket may lie below this folder.
        let (packs, sum) = match name.parse().ok().filter(|pack: &PackId| pack.to_string() == name) {
            None => continue,
            Some(pack) if !census.is_garbage(pack) => (&mut pruned.kept_packs, &mut pruned.kept_bytes),
            Some(_) if list.is_due(&name) => {
                due.push(name);
                (&mut pruned.packs, &mut pruned.bytes)
            }
            Some(_) => {
                waiting.insert(name);
                (&mut pruned.waiting_packs, &mut pruned.waiting_bytes)
            }
        };
        (*packs, *sum) = (*packs + 1, *sum + bytes);
    }
    if options.is_dry_run {
        return Ok(pruned);
    }
    // With no garbage, it only keeps the claims up to date if it can.
    let is_idle = due.is_empty() && waiting.is_empty() && !options.abandons_other_copies;
    if is_idle {
        source.patience = Duration::ZERO;
    }
    let nodes = await_replicas(&source, &census, !is_idle);
    // A copy may have been noticed during the wait.
    let files = objects.sizes("")?;
    let nodes = nodes.and_then(|nodes| match options.abandons_other_copies {
        true => Ok(nodes),
        false => refuse_copies(&nodes, &files).map(|()| nodes),
    });
    if !is_idle || nodes.is_ok() {
        claim_folders(&nodes?, &files, &objects)?;
        objects.remove(due)?;
        list.replace(&waiting, &objects)?;
        objects.remove(Vec::from_iter(files.contains_key(COPIED).then(|| COPIED.into())))?;
    }
    Ok(pruned)
}

fn take_census(source: &RunningCluster, cut: &ClusterCut) -> Result<PackCensus, Error> {
    let census = Mutex::new(PackCensus::default());
    source.visit_shards(cut, |shard, summary| {
        let mut last = MessageRange::default();
        loop {
            let page = shard.read(Wanted::ChannelsAfter(std::mem::take(&mut last)))?;
            let census = &mut *census.lock();
            for channel in page.channels {
                let record = summary.record(channel.retained.key().topic, &channel.record);
                census.add_record(&record.map_err(|_| shard.lost("has sent a malformed record"))?);
                last = channel.retained;
            }
            if page.is_last {
                census.add_shard(shard.id(), summary);
                return Ok(());
            }
        }
    })?;
    Ok(census.into_inner())
}
