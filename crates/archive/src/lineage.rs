//! How the backups of an archive descend from each other.
//!
//! A shard's backups are on one **branch** for as long as each has all that happened before the last. A restore, a salvage and
//! folders that were put back each begin another, which remembers how far it shares the earlier ones. That is counted in lives,
//! which rise along a history. So for any two backups there may be a life up to which both have seen every birth, and a
//! channel of such a life that one of them lacks has died there. If the other has used or suspended the channel since they parted, it is
//! an earlier state that has died, perhaps by expiring. That, and the absence of any other channel, says nothing.

use std::ops::Range;

use runnel_engine::offline::GENERATION_LEAP;
use runnel_proto::ShardId;
use runnel_proto::wire::Cluster;

use crate::archive::backup_second;
use crate::catalog::{Listed, State};
use crate::format::{Fork, Manifest, Plan, ShardManifest};

/// What a comparison of a shard with its parent has shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Kinship {
    /// The highest life that is shown to be the same channel in both.
    pub shown_life: u64,
    /// The latest time of a call that is shown to be in both.
    pub shown_time: u64,
    /// The shard's log has an entry with the term and index of the parent's last.
    pub has_last_entry: bool,
    /// The shard can't have come from the parent's state.
    pub has_diverged: bool,
    /// A divergence would have shown: the parent's summary has been read, and the shard has not had too many leaders since.
    pub is_conclusive: bool,
    /// They are in different generations. A salvage or the parent's uncommitted entries then explain a divergence.
    pub is_other_generation: bool,
}

impl Kinship {
    /// Notes that both have the same call to a channel of this life.
    pub fn show(&mut self, life: u64, time: u64) {
        (self.shown_life, self.shown_time) = (self.shown_life.max(life), self.shown_time.max(time));
    }

    /// The kinship with a grandparent, if `earlier` is the parent's.
    pub fn after(self, earlier: Kinship) -> Kinship {
        let has_all_of_parent = self.has_last_entry && self.is_conclusive && !self.has_diverged;
        let shown = if has_all_of_parent { earlier } else { self };
        Kinship {
            shown_life: shown.shown_life.min(earlier.shown_life),
            shown_time: shown.shown_time.min(earlier.shown_time),
            has_last_entry: self.has_last_entry && earlier.has_last_entry,
            has_diverged: self.has_diverged || earlier.has_diverged,
            is_conclusive: self.is_conclusive && earlier.is_conclusive,
            is_other_generation: self.is_other_generation || earlier.is_other_generation,
        }
    }
}

/// The last state in the archive from which a shard is thought to have gone on.
pub struct Parent<'a> {
    pub name: &'a str,
    pub backup: &'a Manifest,
    pub shard: &'a ShardManifest,
    /// A restore has left out some of its channels, because their records were damaged.
    is_partly_restored: bool,
}

impl<'a> Parent<'a> {
    /// Looks among the `earlier` backups for the cluster's own last one, and then for that from which it was restored.
    pub fn find(
        cluster: &Cluster,
        hashes: &Range<u64>,
        earlier: &'a [Listed],
        plans: &[Plan],
    ) -> Option<Parent<'a>> {
        let within = |listed: &'a Listed| {
            let backup = listed.outline.as_ref()?;
            let shard = backup.shards.iter().find(|it| it.overlaps(hashes) && !it.blocks.is_empty())?;
            Some(Parent { name: &listed.name, backup, shard, is_partly_restored: false })
        };
        let is_own = |listed: &&Listed| listed.current().is_some_and(|it| it.cluster.id == cluster.id);
        earlier.iter().rev().filter(is_own).find_map(within).or_else(|| {
            let plan = plans.iter().find(|plan| plan.cluster.id == cluster.id && plan.prefix.is_empty())?;
            let parent = within(earlier.iter().find(|it| it.name == plan.backup)?)?;
            let is_partly_restored = plan.lost_blocks.iter().any(|it| parent.shard.blocks.contains(it));
            Some(Parent { is_partly_restored, ..parent })
        })
    }

    /// Whether no restore or salvage lies between the parent and this cluster.
    pub fn is_of(&self, cluster: &Cluster) -> bool {
        (self.backup.cluster.id, self.backup.cluster.epoch) == (cluster.id, cluster.epoch)
    }

    /// Whether the cluster knows less of its backups than it did at this one, which only older folders explain.
    fn is_forgotten_by(&self, cluster: &Cluster) -> bool {
        let Manifest { cluster: then, taken_at, is_noted, .. } = self.backup;
        // A date from a clock that was ahead is replaced by a lower one.
        then.backed_up_at < *taken_at && cluster.backed_up_at < then.backed_up_at + u64::from(*is_noted)
    }

    /// Whether the cluster has certainly gone on from this backup, since it was restored from it or has its very date.
    fn is_vouched_for_by(&self, cluster: &Cluster) -> bool {
        self.backup.cluster.id != cluster.id || self.backup.taken_at == cluster.backed_up_at
    }

    fn was_salvaged_since(&self, cluster: &Cluster, shard: u32) -> bool {
        let mut ancestors = cluster.shard(ShardId(shard)).into_iter().flat_map(|it| cluster.lineage(it));
        ancestors.any(|it| it.salvaged_version.max(it.doubted_version) > self.backup.cluster.version)
    }
}

/// Gives each shard of a backup its branch and its forks. `new_branch` names a branch that begins here.
pub fn trace(
    backup: &mut Manifest,
    (earlier, plans): (&[Listed], &[Plan]),
    kinship_of: impl Fn(&ShardManifest) -> Kinship,
    new_branch: impl Fn() -> u64,
) {
    let Manifest { cluster, shards, .. } = backup;
    let parents = Vec::from_iter(
        shards.iter().map(|it| Some((Parent::find(cluster, &it.hashes(), earlier, plans)?, kinship_of(it)))),
    );
    // Folders are put back for all shards at once, and not every shard need show it.
    let has_gone_back = parents.iter().flatten().any(|(parent, kinship)| {
        parent.is_of(cluster)
            && (parent.is_forgotten_by(cluster) || kinship.has_diverged && !kinship.is_other_generation)
    });
    for (shard, parent) in shards.iter_mut().zip(parents) {
        shard.branch = new_branch().max(1);
        let Some((parent, kinship)) = parent else { continue };
        let may_have_lost = has_gone_back
            || kinship.has_diverged
            || !kinship.is_conclusive && !parent.is_vouched_for_by(cluster)
            || !kinship.has_last_entry && parent.was_salvaged_since(cluster, shard.shard);
        if parent.is_of(cluster) && !may_have_lost {
            (shard.branch, shard.forks) = (parent.shard.branch, parent.shard.forks.clone());
        } else if !parent.is_partly_restored {
            let shown = |fork| up_to(fork, kinship.shown_life, kinship.shown_time);
            shard.forks =
                history(parent.shard).map(|fork| if may_have_lost { shown(fork) } else { fork }).collect();
        }
    }
}

/// These backups, with a lineage for those of format 6, which have recorded none.
pub fn traced(backups: &[Listed], plans: &[Plan]) -> Vec<Listed> {
    traced_with(backups, plans, Kinship::default())
}

/// The same if no salvage between two backups of format 6 has lost anything.
pub fn traced_without_losses(backups: &[Listed], plans: &[Plan]) -> Vec<Listed> {
    traced_with(backups, plans, Kinship { shown_life: u64::MAX, shown_time: u64::MAX, ..Kinship::default() })
}

fn traced_with(backups: &[Listed], plans: &[Plan], assumed: Kinship) -> Vec<Listed> {
    let mut traced = Vec::<Listed>::with_capacity(backups.len());
    for mut listed in backups.iter().cloned() {
        if let Some(backup) = listed.outline.as_mut().filter(|it| !it.has_lineage()) {
            let branch = backup.cluster.id ^ backup.cluster.epoch;
            trace(backup, (&traced, plans), |_| Kinship { is_conclusive: true, ..assumed }, || branch);
        }
        traced.push(listed);
    }
    traced
}

fn history(shard: &ShardManifest) -> impl Iterator<Item = Fork> {
    shard.forks.iter().copied().chain([Fork {
        branch: shard.branch,
        last_life: shard.last_life,
        time: shard.time,
    }])
}

fn up_to(fork: Fork, life: u64, time: u64) -> Fork {
    Fork { last_life: fork.last_life.min(life), time: fork.time.min(time), ..fork }
}

/// How far two copies of a shard have the same history. `None` if they are not known to be related.
pub fn common_history(one: &ShardManifest, other: &ShardManifest) -> Option<Fork> {
    let common = |own: Fork| {
        history(other).find(|it| it.branch == own.branch).map(|it| up_to(own, it.last_life, it.time))
    };
    history(one).filter_map(common).last()
}

/// These `names` of backups, oldest first, without each one of folders whose whole committed state a later one has gone on from.
/// All that only such a backup shows is in its last entries, which may never have taken effect.
pub fn without_superseded(names: Vec<String>, backups: &[Listed]) -> Vec<String> {
    let supersedes = |later: &Manifest, backup: &Manifest| {
        backup.shards.iter().filter(|shard| !shard.blocks.is_empty()).all(|shard| {
            let Some(committed) = shard.committed else { return false };
            let reaches_it = |it: Fork| it.last_life >= committed.last_life && it.time >= committed.time;
            let mut heirs = later.shards.iter().filter(|it| it.overlaps(&shard.hashes()));
            heirs.all(|it| !it.blocks.is_empty() && common_history(shard, it).is_some_and(reaches_it))
        })
    };
    let outline = |name: &String| backups.iter().find(|it| it.name == *name)?.outline.as_ref();
    let mut kept = Vec::new();
    for name in names.into_iter().rev() {
        let is_superseded = |backup| kept.iter().filter_map(outline).any(|later| supersedes(later, backup));
        if !outline(&name).is_some_and(is_superseded) {
            kept.insert(0, name);
        }
    }
    kept
}

/// Why a backup must not pass for newer than the `earlier` ones, if that is so.
pub fn why_outdated(backup: &Manifest, earlier: &[Listed], plans: &[Plan]) -> Option<String> {
    why_older(backup, earlier).or_else(|| {
        let name = unread_rival(backup, earlier, plans)?;
        Some(format!("backup {name} may have a later state, and its manifest is damaged or unreadable"))
    })
}

/// The last of the `earlier` backups, if its manifest is lost and its date does not show that `backup` has come after it.
/// A backup gets its lineage only once it has passed this check.
fn unread_rival<'a>(backup: &Manifest, earlier: &'a [Listed], plans: &[Plan]) -> Option<&'a str> {
    let last = earlier.iter().rfind(|it| it.state != State::Outdated)?;
    let second = backup_second(&last.name).filter(|_| last.outline.is_none() && !backup.has_lineage())?;
    let (cluster, known) = (&backup.cluster, earlier.iter().rev().find_map(Listed::current));
    let is_later = backup.is_online
        || backup.shards.iter().any(|shard| shard.time >= second.end)
        || cluster.backed_up_at >= second.start && known.is_none_or(|it| cluster.backed_up_at > it.taken_at);
    let was_replaced = |plan: &Plan| {
        plan.cluster.replaced_ids.contains(&cluster.id) && plan.cluster.version / 1_000 < second.end
    };
    (!is_later || plans.iter().any(was_replaced)).then_some(&last.name)
}

fn why_older(backup: &Manifest, earlier: &[Listed]) -> Option<String> {
    let (name, last) = earlier.iter().rev().find_map(|it| Some((&it.name, &it.current()?.cluster)))?;
    let cluster = &backup.cluster;
    if last.replaced_ids.contains(&cluster.id) {
        return Some(format!(
            "a restore has replaced cluster {:016x}, and backup {name} is of its successor",
            cluster.id
        ));
    }
    if last.id != cluster.id {
        return (!cluster.replaced_ids.contains(&last.id)).then(|| {
            format!("this is cluster {:016x}, and backup {name} is of cluster {:016x}", cluster.id, last.id)
        });
    }
    if cluster.salvaged_version() < last.salvaged_version() {
        return Some(format!("these nodes have missed a salvage, and backup {name} is from after it"));
    }
    // A cluster that serves has the present state, even if its folders were put back.
    let shards = backup.shards.iter().filter(|shard| !backup.is_online && !shard.blocks.is_empty());
    let parent_of = |shard: &ShardManifest| {
        Parent::find(cluster, &shard.hashes(), earlier, &[]).filter(|it| it.is_of(cluster))
    };
    let pairs = Vec::from_iter(shards.filter_map(|shard| Some((shard, parent_of(shard)?))));
    let has_run_since = pairs.iter().any(|(shard, parent)| shard.time > parent.shard.time);
    pairs.iter().find_map(|(shard, parent)| {
        // A backup of folders gives its uncommitted entries a generation of their own. A cluster that goes on may drop those.
        let may_have_dropped =
            has_run_since && parent.shard.highest_number >= shard.highest_number + GENERATION_LEAP;
        (shard.time < parent.shard.time && !may_have_dropped).then(|| {
            format!("these folders have an older state of shard {} than backup {}", shard.shard, parent.name)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folders_that_have_run_on_and_dropped_a_backup_s_uncommitted_entries_are_not_older() {
        let backup = |shards: [(u64, u64); 2]| {
            let shard = |(shard, (time, highest_number)): (u32, _)| ShardManifest {
                shard,
                time,
                highest_number,
                first_hash: u64::from(shard - 1) << 31,
                end_hash: u64::from(shard) << 31,
                blocks: vec![Default::default()],
                ..Default::default()
            };
            Manifest { shards: (1..).zip(shards).map(shard).collect(), ..Default::default() }
        };
        let is_refused = |first, second| {
            let (state, outline) = (State::Complete, Some(backup(first)));
            why_older(&backup(second), &[Listed { name: "first".into(), state, outline }]).is_some()
        };
        let with_doubt = [(50, 3), (50, 1 << 50)];
        assert!(!is_refused(with_doubt, [(60, 4), (49, 4)]));
        assert!(is_refused(with_doubt, [(50, 3), (49, 3)]));
        assert!(is_refused([(50, 3), (50, 3)], [(60, 4), (49, 4)]));
    }

    #[test]
    fn a_restore_does_not_go_by_the_last_entries_of_folders_that_have_gone_on_without_them() {
        let kept_after_a_fork_at = |time| {
            let shard = ShardManifest {
                end_hash: 1 << 32,
                blocks: vec![Default::default()],
                last_life: 3,
                time: 60,
                ..Default::default()
            };
            let committed = Some(runnel_engine::offline::Committed { index: 9, last_life: 3, time: 50 });
            let forks = vec![Fork { branch: 1, last_life: 3, time }];
            let backups = [
                ("folders", ShardManifest { branch: 1, committed, ..shard.clone() }),
                ("later", ShardManifest { branch: 2, forks, ..shard }),
            ]
            .map(|(name, shard)| Listed {
                name: name.into(),
                state: State::Complete,
                outline: Some(Manifest { shards: vec![shard], ..Default::default() }),
            });
            without_superseded(vec!["folders".into(), "later".into()], &backups)
        };
        assert_eq!(kept_after_a_fork_at(50), ["later"]);
        assert_eq!(kept_after_a_fork_at(49), ["folders", "later"]);
    }

    /// This bug is open, and is among the known issues.
    #[test]
    #[should_panic(expected = "it passes for the newest")]
    fn nodes_that_have_missed_a_salvage_are_outdated_behind_a_damaged_manifest() {
        let before = Manifest { is_online: true, taken_at: 1_000, ..Default::default() };
        let earlier = [
            Listed {
                name: "000001-19700101T000001Z-0001".into(),
                state: State::Complete,
                outline: Some(before),
            },
            Listed { name: "000002-19700101T000002Z-0002".into(), state: State::Damaged, outline: None },
        ];
        // They have not heard of the second backup, which is of the salvaged cluster.
        let cluster = Cluster { backed_up_at: 1_000, ..Default::default() };
        let shards = vec![ShardManifest { time: 4_000, ..Default::default() }];
        let backup = Manifest { is_online: true, taken_at: 4_000, cluster, shards, ..Default::default() };
        assert!(why_outdated(&backup, &earlier, &[]).is_some(), "it passes for the newest");
    }
}
