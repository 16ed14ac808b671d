//! Removes old backups, once a later one has been shown to restore.

use std::collections::BTreeSet;

use crate::archive::{BACKUPS, backup_folder, backup_number, backup_of, damage_mark, manifest_file};
use crate::catalog::{Catalog, Listed, State};
use crate::erasures::{Erasures, may_follow_erasure};
use crate::verify::verify_listed;
use crate::{Archive, Error};

/// Which backups [`prune`] keeps. It also keeps the newest that is complete and passes [`verify`](crate::verify), and always
/// all backups after one that it keeps.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// So many of the newest.
    pub last: usize,
    /// Those that are at most so many milliseconds older than the newest. A fast clock must not age them all.
    pub within: Option<u64>,
}

/// What [`prune`] has removed, or would.
#[derive(Debug, Default)]
pub struct Pruned {
    /// The backups, oldest first.
    pub backups: Vec<String>,
    /// The size of the files, with those of interrupted backups.
    pub bytes: u64,
}

/// Removes old backups, and every file before the newest backup that no remaining one uses. It is safe to interrupt it, and
/// to run it during a backup, which builds only on the newest.
pub fn prune(archive: &Archive, retention: Retention, is_dry_run: bool) -> Result<Pruned, Error> {
    let (catalog, objects) = (Catalog::read(archive)?, &archive.objects);
    let Some(newest) = catalog.backups.last().map(|it| backup_number(&it.name)) else {
        return Ok(Pruned::default());
    };
    let first = match first_to_retain(&catalog.backups, retention, crate::now()) {
        0 => 0,
        first => first.min(newest_that_restores(archive, &catalog)?),
    };
    let (removed, kept) = catalog.backups.split_at(keep_needed_erasures(&catalog.backups, first));
    // A backup whose manifest can't be read just now may use any earlier file.
    catalog.since(&kept[0].name)?;
    let mut used = BTreeSet::new();
    for Listed { name, outline, .. } in kept {
        match outline {
            Some(_) => used.extend(archive.manifest(name)?.files().map(|file| file.name.clone())),
            None => used.extend(catalog.files.keys().filter(|file| backup_of(file) == name).cloned()),
        }
        used.extend([manifest_file(name), damage_mark(name)]);
    }
    let is_old = |backup: &str| backup_number(backup).is_some_and(|number| Some(number) < newest);
    let mut unused = archive.backup_files()?;
    unused.retain(|file, _| !used.contains(file) && is_old(backup_of(file)));
    let is_unknown_manifest =
        |file: &&String| **file == manifest_file(backup_of(file)) && !catalog.files.contains_key(*file);
    if let Some(file) = unused.keys().find(is_unknown_manifest) {
        return Err(Error::Refused(format!(
            "{file} has appeared meanwhile, so nothing was removed. Run the command again"
        )));
    }
    let pruned =
        Pruned { backups: removed.iter().map(|it| it.name.clone()).collect(), bytes: unused.values().sum() };
    if !is_dry_run {
        // One by one, so that no backup outlasts the manifest that tells of its erasure. For an outdated backup, that may
        // be an earlier one.
        let (outdated, current): (Vec<_>, Vec<_>) =
            removed.iter().partition(|it| it.state == State::Outdated);
        outdated.iter().chain(&current).try_for_each(|it| objects.remove(vec![manifest_file(&it.name)]))?;
        objects.remove(unused.into_keys().collect())?;
        let in_use = BTreeSet::from_iter(used.iter().map(|file| backup_of(file)));
        for name in objects.children(BACKUPS)?.iter().filter(|it| is_old(it) && !in_use.contains(it.as_str()))
        {
            objects.remove_folder(&backup_folder(name))?;
        }
        Erasures::read(archive)?.remove_unneeded(archive, kept)?;
        // A copy's plan may have a user's name as its prefix, and no later plan needs it.
        let is_gone = |backup: &str| backup_number(backup) < backup_number(&kept[0].name);
        for plan in archive.plans()?.intact.iter().filter(|plan| plan.is_copy && is_gone(&plan.backup)) {
            archive.remove_plan(plan)?;
        }
    }
    Ok(pruned)
}

/// The place of the oldest backup that the operator wants to keep, or else of the newest.
fn first_to_retain(backups: &[Listed], retention: Retention, now: u64) -> usize {
    let (mut first, mut newer, mut date, mut newest) = (0, 0, now, None);
    for (place, listed) in backups.iter().enumerate().rev().filter(|(_, it)| it.state != State::Outdated) {
        // Whatever one clock has said, a backup is no older than its last entry, and no younger than the next backup.
        if let Some(backup) = &listed.outline {
            let entries = backup.shards.iter().map(|shard| shard.time).filter(|&time| time <= now);
            date = date.min(entries.fold(backup.taken_at, u64::max));
            // A backup of folders is dated by one machine's clock, so it ages the others only as far as its entries do.
            let last_entry = backup.shards.iter().map(|shard| shard.time).max().filter(|_| !backup.is_online);
            newest.get_or_insert(last_entry.map_or(date, |time| date.min(time)));
        }
        let is_young =
            retention.within.is_some_and(|span| newest.unwrap_or(date).saturating_sub(date) <= span);
        // A backup whose manifest can't be read now may use any file of the one before.
        let is_base_of_unread = first == place + 1 && backups[first].outline.is_none();
        if newer < retention.last.max(1) || is_young || is_base_of_unread {
            first = place;
        }
        newer += 1;
    }
    first
}

/// An outdated backup may have what was erased before it was written, so the records of those erasures stay as long as it does.
fn keep_needed_erasures(backups: &[Listed], first: usize) -> usize {
    let keeps_outdated = backups[first..].iter().any(|it| it.state == State::Outdated);
    backups[..first].iter().position(|it| keeps_outdated && may_follow_erasure(it)).unwrap_or(first)
}

/// It trusts no earlier check, since damage may have come or gone since.
fn newest_that_restores(archive: &Archive, catalog: &Catalog) -> Result<usize, Error> {
    let mut known_damaged = BTreeSet::new();
    for (place, listed) in catalog.backups.iter().enumerate().rev() {
        if listed.current().is_some_and(|it| it.is_complete()) && !known_damaged.contains(&listed.name) {
            match verify_listed(archive, catalog, &listed.name, &mut known_damaged) {
                Err(Error::Damaged { .. }) => {}
                verified => return verified.map(|_| place),
            }
        }
    }
    Err(Error::Refused(format!(
        "{} has no backup that is complete and intact, so nothing was removed. Take one first",
        archive.path().display()
    )))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{Manifest, ShardManifest};

    /// Of backups with these dates and times of their last entries, the first that is retained at 100 for 10.
    fn first_retained(times: &[(u64, u64)]) -> usize {
        let listed = |&(taken_at, time): &(u64, u64)| {
            let shards = vec![ShardManifest { time, ..Default::default() }];
            let outline = Some(Manifest { taken_at, shards, ..Default::default() });
            Listed { name: String::new(), state: State::Complete, outline }
        };
        let retention = Retention { last: 0, within: Some(10) };
        first_to_retain(&Vec::from_iter(times.iter().map(listed)), retention, 100)
    }

    #[test]
    fn an_erasure_s_record_stays_as_long_as_a_later_outdated_backup() {
        let listed = |(state, follows_erasure)| Listed {
            name: String::new(),
            state,
            outline: Some(Manifest { follows_erasure, ..Default::default() }),
        };
        let plain = (State::Complete, false);
        let backups = [plain, (State::Complete, true), plain, (State::Outdated, false), plain].map(listed);
        assert_eq!([2, 4].map(|first| keep_needed_erasures(&backups, first)), [1, 4]);
    }

    #[test]
    fn one_wrong_clock_neither_keeps_old_backups_nor_removes_young_ones() {
        assert_eq!(first_retained(&[(70, 70), (80, 80), (92, 92), (99, 99)]), 2);
        assert_eq!(first_retained(&[(5_000, 70), (80, 80), (92, 92), (99, 99)]), 2);
        assert_eq!(first_retained(&[(80, 80), (92, 92), (1, 95), (99, 99)]), 1);
        assert_eq!(first_retained(&[(70, 5_000), (80, 5_000), (99, 5_000)]), 2);
        assert_eq!(first_retained(&[(5, 5), (15, 15), (18, 18), (100, 20)]), 1);
        assert_eq!(first_retained(&[(5, 5), (15, 15), (20, 20)]), 1);
    }
}
