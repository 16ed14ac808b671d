//! Which of a backup's channels a restore brings back: those with the plan's prefix that no later backup shows to have died.
//!
//! A channel has died if a backup lacks it whose [history](crate::lineage) has its birth. The archive thus needs no list of
//! deaths, which would keep the very names that are to be erased.

use std::collections::BTreeSet;

use runnel_model::channel::Record;
use runnel_model::ids::TopicId;
use runnel_model::summary::Summary;

use crate::archive::manifest_file;
use crate::catalog::{Catalog, Listed, State};
use crate::format::{Channel, Fork, Manifest, Plan, ShardManifest};
use crate::lineage::{self, common_history};
use crate::shard_reader::{Channels, malformed, read_summary};
use crate::{Archive, Error};

/// The backups that a restore of the first must go by: those that follow an erasure, and unless deletions are to be undone,
/// all others. One is left out if a later one says all that it does.
pub fn later_backups(backups: &[Listed], undelete: bool) -> Result<Vec<String>, Error> {
    let branches = |it: &Manifest| {
        (
            BTreeSet::from_iter(it.shards.iter().map(|shard| shard.branch)),
            it.cluster.id,
            it.cluster.epoch,
            it.missing_shards(),
        )
    };
    let (mut names, mut seen) = (Vec::new(), BTreeSet::new());
    for (place, later) in backups.iter().enumerate().skip(1).rev() {
        if let Some(backup) = later.current().filter(|it| it.follows_erasure || !undelete) {
            names.extend(seen.insert(branches(backup)).then(|| later.name.clone()));
        }
        let before = || backups[..place].iter().rev().find_map(Listed::current);
        if later.outline.is_none() && !before().is_some_and(|it| seen.contains(&branches(it))) {
            return Err(without_later_backup(&manifest_file(&later.name)));
        }
    }
    names.reverse();
    Ok(names)
}

/// [`later_backups`] for the backup with this name. An outdated one may also have what was erased before it was written.
pub fn backups_to_go_by(catalog: &Catalog, name: &str, undelete: bool) -> Result<Vec<String>, Error> {
    let since = catalog.since(name)?;
    let earlier = &catalog.backups[..catalog.backups.len() - since.len()];
    let erasures = earlier.iter().filter(|it| since[0].state == State::Outdated && may_follow_erasure(it));
    Ok(erasures.map(|it| it.name.clone()).chain(later_backups(since, undelete)?).collect())
}

pub fn may_follow_erasure(backup: &Listed) -> bool {
    backup.outline.as_ref().is_none_or(|it| it.follows_erasure)
}

fn without_later_backup(file: &dyn std::fmt::Display) -> Error {
    Error::Refused(format!(
        "a later backup, which says what has been deleted since, is damaged: {file}. A restore with --undelete may not \
         need it. If the cluster runs, take another backup, or for --undelete run `cluster erase --archive` again. Otherwise \
         move that backup's manifest out of the archive and plan again, which brings back what only it shows to be erased"
    ))
}

/// The backups from which a restore could bring back a channel that is not in the backup `record`, which follows an erasure.
pub fn backups_beyond_erasure(archive: &Archive, record: &str) -> Result<Vec<String>, Error> {
    let (catalog, plans) = (Catalog::read(archive)?, archive.plans()?.intact);
    let erased = archive.manifest(record)?;
    let has_more = |listed: &Listed| {
        let traced = lineage::traced(std::slice::from_ref(listed), &plans);
        let is_covered = |shard: &ShardManifest| {
            let mut later = erased.shards.iter().filter(|it| it.overlaps(&shard.hashes()));
            later.all(|later| {
                common_history(shard, later)
                    .is_some_and(|it| it.last_life >= shard.last_life && it.time >= shard.time)
            })
        };
        if listed.state != State::Unreadable
            && traced[0].outline.iter().flat_map(|it| &it.shards).all(is_covered)
        {
            return Ok(false);
        }
        let later_backups = backups_to_go_by(&catalog, &listed.name, true)?;
        let plan = Plan { backup: listed.name.clone(), later_backups, ..Plan::default() };
        Selection::of(archive, &catalog, &plan)?.has_more_than(&erased, |_, _| Some(u64::MAX))
    };
    let (mut names, earlier) = (Vec::new(), catalog.backups.len() - catalog.since(record)?.len());
    for listed in &catalog.backups[..earlier] {
        match has_more(listed) {
            Ok(false) => {}
            Ok(true) | Err(Error::Damaged { .. } | Error::Refused(_)) => names.push(listed.name.clone()),
            Err(error) => return Err(error),
        }
    }
    Ok(names)
}

/// What one plan restores.
pub struct Selection<'a> {
    /// The backup, without the blocks that the plan has given up.
    pub backup: Manifest,
    archive: &'a Archive,
    plan: &'a Plan,
    later_shards: Vec<ShardManifest>,
}

impl<'a> Selection<'a> {
    pub fn of(archive: &'a Archive, catalog: &Catalog, plan: &'a Plan) -> Result<Selection<'a>, Error> {
        // All nodes must select alike, so this depends on no earlier backup, which a prune may remove meanwhile.
        let (backups, plans) = (catalog.since(&plan.backup)?, archive.plans()?.intact);
        let traced = lineage::traced(backups, &plans);
        let read = |name: &String| {
            let mut manifest = archive.manifest(name)?;
            let outline = traced.iter().find(|it| it.name == *name).and_then(|it| it.outline.as_ref());
            let branch = manifest.cluster.id ^ manifest.cluster.epoch;
            for (place, shard) in manifest.shards.iter_mut().enumerate().filter(|(_, it)| it.branch == 0) {
                let traced = outline.and_then(|it| it.shards.get(place));
                (shard.branch, shard.forks) =
                    traced.map_or((branch, Vec::new()), |it| (it.branch, it.forks.clone()));
            }
            Ok(manifest)
        };
        let mut backup = read(&plan.backup)?;
        for shard in &mut backup.shards {
            shard.blocks.retain(|block| !plan.lost_blocks.contains(block));
        }
        let mut later_shards = Vec::new();
        for name in &plan.later_backups {
            let Manifest { shards, .. } = read(name).map_err(in_later_backup)?;
            later_shards.extend(shards.into_iter().filter(|shard| !shard.blocks.is_empty()));
        }
        let selection = Selection { backup, archive, plan, later_shards };
        for name in untraced_erasures(catalog, &backups[0]) {
            let erased = read(name).map_err(in_later_backup)?;
            if selection.may_undo(name, &erased, &lineage::traced_without_losses(&catalog.backups, &plans))? {
                return Err(undoes_erasure(name, erased.cluster.id, &backups[0], &plans));
            }
        }
        Ok(selection)
    }

    /// Whether it selects a channel that an erasure's backup lacks, although its cluster may have had that channel.
    /// `lossless` has the most that the backups can have in common.
    fn may_undo(&self, name: &str, erased: &Manifest, lossless: &[Listed]) -> Result<bool, Error> {
        let find = |name: &str, shard: &ShardManifest| {
            let outline = lossless.iter().find(|it| it.name == name)?.outline.as_ref()?;
            outline.shards.iter().find(|it| it.shard == shard.shard)
        };
        self.has_more_than(erased, |own, later| {
            let common = find(&self.plan.backup, own).zip(find(name, later));
            let most = common.and_then(|(own, later)| common_history(own, later));
            let last_life = most.map_or(u64::MAX, |it| it.last_life);
            let is_judged = |it: Fork| it.last_life >= last_life && it.time >= own.time;
            (!common_history(own, later).is_some_and(is_judged)).then_some(last_life)
        })
    }

    /// The selected channels of one of the backup's shards, which has this summary.
    pub fn channels(
        &'a self,
        shard: &'a ShardManifest,
        summary: &Summary,
    ) -> impl Iterator<Item = Result<Channel, Error>> + use<'a> {
        let mut filter = self.filter(shard, summary);
        Channels::new(self.archive, shard).filter_map(move |channel| {
            channel.and_then(|it| Ok(filter.selects(&it)?.then_some(it))).transpose()
        })
    }

    fn filter(&self, shard: &ShardManifest, summary: &Summary) -> Filter<'_> {
        let later = self.later_shards.iter().filter_map(|it| Some((it, common_history(shard, it)?)));
        self.filter_by(later, shard, summary)
    }

    fn filter_by<'b>(
        &'b self,
        later: impl Iterator<Item = (&'b ShardManifest, Fork)>,
        shard: &ShardManifest,
        summary: &Summary,
    ) -> Filter<'b> {
        let later = later.filter(|(it, _)| it.overlaps(&shard.hashes()));
        Filter {
            prefix: &self.plan.prefix,
            summary: summary.clone(),
            later: later
                .map(|(shard, common)| Later { shard, common, channels: Channels::new(self.archive, shard) })
                .collect(),
        }
    }

    /// Whether it selects any channel that another backup lacks, up to the life that `last_life` gives for a shard of each.
    fn has_more_than(
        &self,
        other: &Manifest,
        last_life: impl Fn(&ShardManifest, &ShardManifest) -> Option<u64>,
    ) -> Result<bool, Error> {
        for shard in &self.backup.shards {
            let up_to = |it| Some((it, Fork { branch: 0, last_life: last_life(shard, it)?, time: u64::MAX }));
            let later = Vec::from_iter(
                other.shards.iter().filter(|it| it.overlaps(&shard.hashes())).filter_map(up_to),
            );
            if later.is_empty() {
                continue;
            }
            let summary = read_summary(self.archive, shard)?;
            let mut in_other = self.filter_by(later.into_iter(), shard, &summary);
            for channel in self.channels(shard, &summary) {
                if !in_other.selects(&channel?)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Makes the stats in a shard's summary those of the selected channels.
    pub fn recount(&self, shard: &ShardManifest, summary: &mut Summary) -> Result<(), Error> {
        if self.plan.prefix.is_empty() && self.later_shards.is_empty() && self.plan.lost_blocks.is_empty() {
            return Ok(());
        }
        let time = summary.time;
        for eras in &mut summary.topics {
            eras.stats.clear();
        }
        for channel in self.channels(shard, summary) {
            let channel = channel?;
            let topic = TopicId(channel.topic);
            let record = summary.record(topic, &channel.record).map_err(|_| malformed(self.archive))?;
            if let Some(eras) = summary.eras_mut(topic) {
                eras.stats.replace(None, record.stats_entry(eras.topic()), time);
            }
        }
        Ok(())
    }
}

/// The erasures of format 6 that a restore of this backup must keep, although a restore or a salvage lies in between. That
/// format has no lineage, and its `cluster erase` promised to cover every backup all the same.
pub fn untraced_erasures<'a>(catalog: &'a Catalog, backup: &Listed) -> Vec<&'a String> {
    let identity = |it: &Manifest| (it.cluster.id, it.cluster.epoch);
    let own = backup.outline.as_ref().map(identity);
    let is_untraced = |it: &Manifest| it.follows_erasure && !it.has_lineage() && Some(identity(it)) != own;
    let binding =
        catalog.backups.iter().skip_while(|it| backup.state != State::Outdated && it.name != backup.name);
    binding.filter(|it| it.current().is_some_and(is_untraced)).map(|it| &it.name).collect()
}

fn undoes_erasure(name: &str, erasing_cluster: u64, restored: &Listed, plans: &[Plan]) -> Error {
    let mut known = plans.iter().map(|it| &it.cluster).chain(restored.outline.iter().map(|it| &it.cluster));
    let hint = match known.any(|it| it.id == erasing_cluster) {
        true => String::new(),
        false => format!(" The file plans/{erasing_cluster:016x} might tell, but is damaged or missing."),
    };
    Error::Refused(format!(
        "this restore could bring back what was erased before backup {name}. An earlier release took that one after a \
         restore or a salvage, and did not record which channels were lost and which were deleted.{hint} Restore a later \
         backup. Or move the manifest of {name} out of the archive and plan again, which brings back both kinds"
    ))
}

fn in_later_backup(error: Error) -> Error {
    let Error::Damaged { path, why } = error else { return error };
    without_later_backup(&format_args!("{} {why}", path.display()))
}

/// Judges one shard's channels, in their order.
struct Filter<'a> {
    prefix: &'a str,
    summary: Summary,
    later: Vec<Later<'a>>,
}

struct Later<'a> {
    shard: &'a ShardManifest,
    common: Fork,
    channels: Channels<'a>,
}

impl Filter<'_> {
    fn selects(&mut self, channel: &Channel) -> Result<bool, Error> {
        if !channel.name.starts_with(self.prefix.as_bytes()) {
            return Ok(false);
        }
        let (summary, eras) = (&self.summary, self.summary.eras(TopicId(channel.topic)));
        let topic = eras.map_or("", |eras| &eras.topic().name);
        let hash = u64::from(runnel_proto::name::hash(topic.as_bytes(), &channel.name));
        // A name that is only held or suspended may be as young as the backup.
        let born = if channel.life == 0 { summary.lives } else { channel.life };
        let has_changed_since = |time: u64| {
            // A suspension keeps a channel from expiring, and is no activity.
            let is_suspended = || {
                channel.suspended_by.is_none_or(|by| by > time)
                    && summary
                        .record(TopicId(channel.topic), &channel.record)
                        .is_ok_and(|it| it.is_suspended())
            };
            let may_be_newer = |it: Record| it.active_at > summary.latest_for(time) || is_suspended();
            let was_used = || Record::decode(&channel.record).is_ok_and(may_be_newer);
            time < summary.time && (was_used() || eras.is_some_and(|eras| eras.present().from > time))
        };
        for later in &mut self.later {
            let Fork { last_life, time, .. } = later.common;
            if born <= last_life && later.shard.hashes().contains(&hash) && !has_changed_since(time) {
                let later = later.channels.seek(channel.key()).map_err(in_later_backup)?;
                if later.is_none_or(|later| channel.life != 0 && later.life != channel.life) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
