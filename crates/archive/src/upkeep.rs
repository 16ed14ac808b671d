//! Checks backups, and removes old ones.

use std::collections::BTreeSet;

use rayon::prelude::*;

use crate::archive::{BACKUPS, backup_folder, backup_number, damage_mark, manifest_file};
use crate::cold::check_copies;
use crate::format::Manifest;
use crate::shard_reader::{Channels, read_messages};
use crate::{Archive, Error};

/// Reads and checks every byte that a restore of a backup would use. Damage is noted in the archive, if that is writable, so
/// that the next backup copies everything afresh.
pub fn verify(archive: &Archive, name: &str) -> Result<Manifest, Error> {
    let manifest = archive.manifest(name)?;
    let checked = crate::with_threads(crate::READING_THREADS, || {
        let shards = manifest.shards.par_iter().with_max_len(1);
        shards
            .try_for_each(|shard| read_messages(archive, shard, Channels::new(archive, shard), |_| Ok(())))?;
        check_copies(archive, &manifest)
    });
    match &checked {
        Ok(()) if archive.is_marked_damaged(name)? => _ = archive.objects.remove(vec![damage_mark(name)]),
        Err(Error::Damaged { path, .. }) => {
            for (user, manifest) in archive.intact_manifests()?.flatten() {
                let mut files = manifest.shards.iter().flat_map(|shard| &shard.files);
                if user == name || files.any(|file| archive.objects.path(&file.name) == *path) {
                    _ = archive.objects.put(&damage_mark(&user), Vec::new());
                }
            }
        }
        _ => {}
    }
    checked.map(|()| manifest)
}

/// Which backups [`prune`] keeps. It also keeps the newest that is complete and not known to be damaged, and always all
/// backups after one that it keeps.
#[derive(Clone, Copy, Debug)]
pub struct Retention {
    /// So many of the newest.
    pub last: usize,
    /// Those that were taken at or after this time, in milliseconds since the Unix epoch.
    pub since: u64,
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
    let (mut backups, objects) = (archive.backups()?, &archive.objects);
    let Some(newest) = backups.last().map(|name| backup_number(name)) else { return Ok(Pruned::default()) };
    let kept = backups.split_off(first_to_keep(archive, &backups, retention)?);
    let mut used = BTreeSet::new();
    for name in &kept {
        // A manifest that can't be read ends the prune, since its backup may use any file.
        let shards = archive.manifest(name)?.shards;
        used.extend(shards.into_iter().flat_map(|shard| shard.files).map(|file| file.name));
        used.extend([manifest_file(name), damage_mark(name)]);
    }
    let is_old = |backup: &str| backup_number(backup).is_some_and(|number| Some(number) < newest);
    let mut unused = objects.sizes(BACKUPS)?;
    unused.retain(|file, _| !used.contains(file) && is_old(backup_of(file)));
    let pruned = Pruned { backups, bytes: unused.values().sum() };
    if !is_dry_run {
        // One by one, so that no backup outlasts a later one that says what has been deleted since.
        pruned.backups.iter().try_for_each(|name| objects.remove(vec![manifest_file(name)]))?;
        objects.remove(unused.into_keys().collect())?;
        let in_use = BTreeSet::from_iter(used.iter().map(|file| backup_of(file)));
        let emptied =
            archive.backup_folders()?.into_iter().filter(|it| is_old(it) && !in_use.contains(it.as_str()));
        for name in emptied {
            objects.remove_folder(&backup_folder(&name))?;
        }
    }
    Ok(pruned)
}

/// The backup that has written a file.
fn backup_of(file: &str) -> &str {
    file.split('/').nth(1).unwrap_or_default()
}

fn first_to_keep(archive: &Archive, backups: &[String], retention: Retention) -> Result<usize, Error> {
    let (mut first, mut has_good_one) = (backups.len().saturating_sub(retention.last), false);
    for (place, name) in backups.iter().enumerate().rev() {
        let manifest = match archive.manifest(name) {
            Err(Error::Damaged { .. }) => continue,
            manifest => manifest?,
        };
        if !has_good_one || manifest.taken_at >= retention.since {
            first = first.min(place);
        }
        has_good_one = has_good_one || manifest.is_complete() && !archive.is_marked_damaged(name)?;
    }
    Ok(if has_good_one { first } else { 0 })
}
