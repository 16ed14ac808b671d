//! Which of a backup's channels a restore brings back: those with the plan's prefix that no later backup shows to have died.
//!
//! A life is never used twice, so a channel has died if a later state of the same history lacks its life. The archive thus
//! needs no list of deaths, which would keep the very names that are to be erased.

use std::collections::BTreeMap;

use runnel_model::ids::TopicId;
use runnel_model::summary::Summary;
use runnel_proto::ShardId;

use crate::format::{Channel, Manifest, Plan, ShardManifest};
use crate::shard_reader::{Channels, malformed};
use crate::{Archive, Error};

/// The later backups that a restore of `backup` must go by: each that follows an erasure, and unless deletions are to be
/// undone, the newest of each cluster and epoch that has gone on from it.
pub fn later_backups(
    archive: &Archive,
    name: &str,
    backup: &Manifest,
    undelete: bool,
) -> Result<Vec<String>, Error> {
    let plans = archive.plans()?;
    let restored_from = |name: &str| {
        let whole = plans.iter().filter(|plan| plan.backup == name && !plan.is_copy);
        Vec::from_iter(whole.map(|plan| plan.cluster.id))
    };
    let mut heirs = [vec![backup.cluster.id], restored_from(name)].concat();
    let mut newest = BTreeMap::new();
    for later_name in archive.backups()?.into_iter().skip_while(|it| it != name).skip(1) {
        let later = archive.manifest(&later_name).map_err(without_later_backup)?;
        if !heirs.contains(&later.cluster.id) {
            continue;
        }
        let follows = |shard: &ShardManifest| {
            backup.shards.iter().all(|earlier| !earlier.overlaps(&shard.hashes()) || shard.follows(earlier))
        };
        let has_all_shards = later.shards.iter().all(follows);
        if has_all_shards {
            heirs.extend(restored_from(&later_name));
        }
        if later.follows_erasure || !undelete {
            newest.insert((later.cluster.id, later.cluster.epoch, has_all_shards), later_name);
        }
    }
    Ok(newest.into_values().collect())
}

fn without_later_backup(error: Error) -> Error {
    let Error::Damaged { path, why } = error else { return error };
    Error::Refused(format!(
        "a later backup, which says what has been deleted since, is damaged: {} {why}. To restore without it, remove that \
         backup's manifest and plan again",
        path.display()
    ))
}

/// See the module.
pub struct Selection<'a> {
    archive: &'a Archive,
    prefix: &'a str,
    later_shards: Vec<ShardManifest>,
}

impl<'a> Selection<'a> {
    pub fn of(archive: &'a Archive, plan: &'a Plan, backup: &Manifest) -> Result<Selection<'a>, Error> {
        let mut later_shards = Vec::new();
        for name in &plan.later_backups {
            let Manifest { cluster, shards, .. } = archive.manifest(name).map_err(without_later_backup)?;
            // What a salvage has lost was not deleted, and may be why the operator restores.
            let has_lost_nothing = |shard: &ShardManifest| {
                let placed = cluster.shard(ShardId(shard.shard));
                placed.is_some_and(|it| it.salvaged_version.max(it.doubted_version) <= backup.cluster.version)
            };
            later_shards.extend(shards.into_iter().filter(has_lost_nothing));
        }
        Ok(Selection { archive, prefix: &plan.prefix, later_shards })
    }

    /// For one pass over the channels of a shard, which has this summary.
    pub fn filter(&self, shard: &ShardManifest, summary: &Summary) -> Filter<'_> {
        let later = self.later_shards.iter().filter(|it| it.overlaps(&shard.hashes()) && it.follows(shard));
        Filter {
            prefix: self.prefix,
            topics: summary.topics.iter().map(|eras| (eras.topic().id, eras.topic().name.clone())).collect(),
            later: later.map(|later| (later, Channels::new(self.archive, later))).collect(),
        }
    }

    /// Takes the channels that are left out off the stats in a shard's summary.
    pub fn uncount_others(&self, shard: &ShardManifest, summary: &mut Summary) -> Result<(), Error> {
        let (mut filter, time) = (self.filter(shard, summary), summary.time);
        if filter.prefix.is_empty() && filter.later.is_empty() {
            return Ok(());
        }
        for channel in Channels::new(self.archive, shard) {
            let channel = channel?;
            if !filter.selects(&channel)? {
                let topic = TopicId(channel.topic);
                let record = summary.record(topic, &channel.record).map_err(|_| malformed(self.archive))?;
                if let Some(eras) = summary.eras_mut(topic) {
                    eras.stats.replace(record.stats_entry(eras.topic()), None, time);
                }
            }
        }
        Ok(())
    }
}

/// Judges one shard's channels, in their order.
pub struct Filter<'a> {
    prefix: &'a str,
    topics: BTreeMap<u32, String>,
    later: Vec<(&'a ShardManifest, Channels<'a>)>,
}

impl Filter<'_> {
    pub fn selects(&mut self, channel: &Channel) -> Result<bool, Error> {
        if !channel.name.starts_with(self.prefix.as_bytes()) {
            return Ok(false);
        }
        let topic = self.topics.get(&channel.topic).map_or("", String::as_str);
        let hash = u64::from(runnel_proto::name::hash(topic.as_bytes(), &channel.name));
        for (_, channels) in self.later.iter_mut().filter(|(shard, _)| shard.hashes().contains(&hash)) {
            let later = channels.seek(channel.key()).map_err(without_later_backup)?;
            if later.is_none_or(|later| channel.life != 0 && later.life != channel.life) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
