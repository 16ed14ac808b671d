//! Keeps an older state from passing for an archive's newest backup, since restores and prunes go by the backups' numbers.

use std::collections::BTreeMap;

use runnel_engine::offline::GENERATION_LEAP;

use crate::archive::{IdentityTag, backup_identity, backup_second};
use crate::catalog::{Listed, State};
use crate::earlier_releases::is_of_earlier_release;
use crate::format::{Manifest, Plan, ShardManifest};

/// Why a stored backup must not pass for newer than the `earlier` ones, if that is so. Only format 6 has written such backups.
pub fn why_outdated(backup: &Manifest, earlier: &[Listed], plans: &[Plan]) -> Option<String> {
    why_older(backup, earlier).or_else(|| {
        let last = unread_backups(earlier).next().filter(|_| backup.is_of_format_6())?;
        let is_later = backup.is_online || is_dated_after(last, backup, earlier);
        (!is_later || was_replaced_before(last, backup, plans)).then(|| may_be_later(last))
    })
}

/// For each cluster, the latest time of its logs in any backup of formats 6 and 7. Those number their backups without regard to
/// later releases'.
pub struct EarlierReleases(BTreeMap<u64, u64>);

impl EarlierReleases {
    pub fn of<'a>(backups: impl Iterator<Item = &'a Listed>) -> EarlierReleases {
        let mut times = BTreeMap::new();
        for backup in backups.filter(|it| is_of_earlier_release(&it.name)).flat_map(|it| &it.outline) {
            let time = times.entry(backup.cluster.id).or_default();
            *time = last_time(backup).max(*time);
        }
        EarlierReleases(times)
    }

    /// Whether the cluster has gone back to one of them after this backup. Within one history, a log's time never goes back.
    pub fn have_undone(&self, backup: &Listed) -> bool {
        let is_before = |it: &Manifest| self.0.get(&it.cluster.id).is_some_and(|&time| last_time(it) < time);
        !is_of_earlier_release(&backup.name) && backup.outline.as_ref().is_some_and(is_before)
    }
}

/// That of the last entry in any shard. A backup without any can't be dated by its logs.
fn last_time(backup: &Manifest) -> u64 {
    backup.shards.iter().map(|shard| shard.time).max().filter(|&time| time != 0).unwrap_or(backup.taken_at)
}

/// Why a new backup must not be added after the `earlier` ones, if that is so.
pub fn why_refused(backup: &Manifest, earlier: &[Listed], plans: &[Plan]) -> Option<String> {
    let cluster = &backup.cluster;
    let follows = |unread: &str| match backup_identity(unread) {
        Some(tag) if tag == IdentityTag::of(cluster) => {
            backup.is_online || is_dated_after(unread, backup, earlier)
        }
        Some(tag) => tag.is_replaced_by(cluster),
        // A name of formats 6 and 7 has no identity. Nodes that have missed a salvage have not heard of the backups since.
        None => knows_date_of(unread, backup, earlier) && !was_replaced_before(unread, backup, plans),
    };
    why_older(backup, earlier).or_else(|| unread_backups(earlier).find(|it| !follows(it)).map(may_be_later))
}

/// The backups after the last one whose manifest can be read, newest first.
fn unread_backups(backups: &[Listed]) -> impl Iterator<Item = &str> {
    let current = backups.iter().rev().filter(|it| it.state != State::Outdated);
    current.take_while(|it| it.outline.is_none()).map(|it| it.name.as_str())
}

fn may_be_later(unread: &str) -> String {
    format!("backup {unread} may have a later state, and its manifest is damaged or unreadable")
}

fn is_dated_after(unread: &str, backup: &Manifest, earlier: &[Listed]) -> bool {
    backup_second(unread).is_some_and(|second| backup.shards.iter().any(|shard| shard.time >= second.end))
        || knows_date_of(unread, backup, earlier)
}

/// Whether the cluster has noted a backup that is as late as the `unread` one, and later than any that can be read.
fn knows_date_of(unread: &str, backup: &Manifest, earlier: &[Listed]) -> bool {
    let (noted, known) = (backup.cluster.backed_up_at, earlier.iter().rev().find_map(Listed::current));
    backup_second(unread).is_some_and(|second| noted >= second.start)
        && known.is_none_or(|it| noted > it.taken_at)
}

fn was_replaced_before(unread: &str, backup: &Manifest, plans: &[Plan]) -> bool {
    let mut successors =
        plans.iter().map(|it| &it.cluster).filter(|it| it.replaced_ids.contains(&backup.cluster.id));
    backup_second(unread).is_some_and(|second| successors.any(|it| it.version / 1_000 < second.end))
}

/// Why the `earlier` backups whose manifests can be read have a later state than this one, if that is so.
pub fn why_older(backup: &Manifest, earlier: &[Listed]) -> Option<String> {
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
    let own = earlier.iter().rev().filter_map(|it| Some((&it.name, it.current()?)));
    let own = own.filter(|(_, it)| it.cluster.id == cluster.id);
    let last_copy = |shard: &ShardManifest| {
        let (name, last, copy) =
            own.clone().find_map(|(name, it)| Some((name, it, it.copy_of(&shard.hashes())?)))?;
        (last.cluster.epoch == cluster.epoch).then_some((name, copy))
    };
    let pairs = Vec::from_iter(shards.filter_map(|shard| Some((shard, last_copy(shard)?))));
    let has_run_since = pairs.iter().any(|(shard, (_, last))| shard.time > last.time);
    pairs.iter().find_map(|(shard, (name, last))| {
        // A backup of folders gives its uncommitted entries a generation of their own. A cluster that goes on may drop those.
        let may_have_dropped = has_run_since && last.highest_number >= shard.highest_number + GENERATION_LEAP;
        (shard.time < last.time && !may_have_dropped)
            .then(|| format!("these folders have an older state of shard {} than backup {name}", shard.shard))
    })
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Cluster;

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
    fn the_backups_of_an_upgrade_that_was_undone_are_outdated() {
        let listed = |(name, time): (&str, u64)| {
            let outline = Some(Manifest {
                shards: vec![ShardManifest { time, ..Default::default() }],
                ..Default::default()
            });
            Listed { name: name.into(), state: State::Complete, outline }
        };
        let backups = [
            ("000001-19700101T000001Z-0001", 10),
            ("000002-19700101T000002Z-0002-0123456789ab", 20),
            ("000002-19700101T000004Z-0004", 40),
            ("000003-19700101T000003Z-0003-0123456789ab", 30),
            ("000004-19700101T000005Z-0005-0123456789ab", 40),
        ]
        .map(listed);
        let earlier = EarlierReleases::of(backups.iter());
        assert_eq!(backups.map(|it| earlier.have_undone(&it)), [false, true, false, true, false]);
    }

    #[test]
    fn nodes_that_have_missed_a_salvage_are_outdated_behind_a_damaged_manifest() {
        let missed = Cluster { id: 1, epoch: 1, backed_up_at: 1_000, ..Default::default() };
        let salvaged = Cluster { epoch: 2, replaced_epochs: vec![1], backed_up_at: 2_000, ..missed.clone() };
        let salvaged_again = Cluster { epoch: 3, replaced_epochs: vec![1, 2], ..salvaged.clone() };
        let restored = Cluster { id: 2, replaced_ids: vec![1], backed_up_at: 2_000, ..Default::default() };
        let online = |cluster: &Cluster, time| {
            let shards = vec![ShardManifest { time, ..Default::default() }];
            Manifest {
                is_online: true,
                taken_at: time,
                cluster: cluster.clone(),
                shards,
                ..Default::default()
            }
        };
        for tag in [String::new(), format!("-{}", IdentityTag::of(&salvaged))] {
            let (name, outline) = ("000001-19700101T000001Z-0001".into(), Some(online(&missed, 1_000)));
            let earlier = [
                Listed { name, state: State::Complete, outline },
                Listed {
                    name: format!("000002-19700101T000002Z-0002{tag}"),
                    state: State::Damaged,
                    outline: None,
                },
            ];
            let is_refused = |cluster| why_refused(&online(cluster, 4_000), &earlier, &[]).is_some();
            assert_eq!(
                [&missed, &salvaged, &salvaged_again, &restored].map(is_refused),
                [true, false, false, false]
            );
        }
    }
}
