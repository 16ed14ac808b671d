//! Reads all that a restore of a backup would, and finds out what damage costs.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use parking_lot::Mutex;
use rayon::prelude::*;
use runnel_model::cold::PackId;

use crate::archive::damage_mark;
use crate::catalog::{Catalog, State};
use crate::cold::check_copies;
use crate::erasures::Erasures;
use crate::format::{Blob, File, Manifest, ShardManifest};
use crate::shard_reader::{Item, check_block, read_block, read_messages};
use crate::{Archive, Error, READING_THREADS, with_threads};

/// What has happened to a backup's files since it was written.
#[derive(Clone, Debug, Default)]
pub struct Damage {
    /// The damaged files, and what is wrong with each.
    pub files: BTreeMap<PathBuf, &'static str>,
    /// The blocks whose channels can't be restored.
    pub lost_blocks: Vec<Blob>,
    /// How many channels those have.
    pub lost_channels: u64,
    /// The extents whose messages can't be restored.
    pub lost_extents: Vec<Blob>,
    /// The same for cold history, by pack and offset.
    pub lost_cold_extents: BTreeSet<(PackId, u32)>,
}

impl Damage {
    /// Passes on any other error.
    pub(crate) fn note(&mut self, error: Error) -> Result<(), Error> {
        let Error::Damaged { path, why } = error else { return Err(error) };
        self.files.insert(path, why);
        Ok(())
    }
}

/// Reads and checks every byte that a restore of a backup would use. Damage is noted in the archive, if that is writable, for
/// each backup that it touches.
pub fn verify(archive: &Archive, catalog: &Catalog, name: &str) -> Result<Manifest, Error> {
    let manifest = verify_listed(archive, catalog, name, &mut BTreeSet::new())?;
    Erasures::read(archive)?.covering(catalog, &catalog.since(name)?[0]).require_names(&[])?;
    archive.plans()?;
    archive.salvages()?;
    Ok(manifest)
}

/// [`verify`] for the backup's own files, which also adds to `damaged` the backups that it finds to be so.
pub(crate) fn verify_listed(
    archive: &Archive,
    catalog: &Catalog,
    name: &str,
    damaged: &mut BTreeSet<String>,
) -> Result<Manifest, Error> {
    catalog.since(name)?;
    let mut manifest = archive.manifest(name)?;
    let damage = assess(archive, &mut manifest)?;
    let is_marked = |name: &str| catalog.files.contains_key(&damage_mark(name));
    if let Some((path, why)) = damage.files.first_key_value() {
        let is_suspect = |file: &File| damage.files.contains_key(&archive.objects.path(&file.name));
        let is_touched = |mut other: Manifest| {
            other.files().any(is_suspect)
                && assess_files(archive, &mut other, &is_suspect).is_ok_and(|it| !it.files.is_empty())
        };
        for user in catalog.backups.iter().map(|it| &it.name) {
            if user == name || archive.manifest(user).is_ok_and(is_touched) {
                damaged.insert(user.clone());
                if !is_marked(user) {
                    _ = archive.objects.put(&damage_mark(user), Vec::new());
                }
            }
        }
        return Err(Error::damaged(path, why));
    }
    if is_marked(name) {
        _ = archive.objects.remove(vec![damage_mark(name)]);
    }
    Ok(manifest)
}

/// The archive's backups, of which none is called complete if its restore would be refused for an erasure's sake.
pub fn list(archive: &Archive) -> Result<Catalog, Error> {
    let (mut catalog, erasures) = (Catalog::read(archive)?, Erasures::read(archive)?);
    for place in 0..catalog.backups.len() {
        let backup = &catalog.backups[place];
        if backup.state == State::Complete && !erasures.covering(&catalog, backup).unnamed.is_empty() {
            catalog.backups[place].state = State::Blocked;
        }
    }
    Ok(catalog)
}

/// Reads all of a backup, and counts the messages that damage has cost as lost in its manifest.
pub fn assess(archive: &Archive, manifest: &mut Manifest) -> Result<Damage, Error> {
    assess_files(archive, manifest, &|_| true)
}

/// The same for its records and the messages in some of its files.
fn assess_files(
    archive: &Archive,
    manifest: &mut Manifest,
    is_wanted: &(impl Fn(&File) -> bool + Sync),
) -> Result<Damage, Error> {
    let damage = Mutex::default();
    with_threads(READING_THREADS, || {
        let shards = manifest.shards.par_iter_mut().with_max_len(1);
        shards.try_for_each(|shard| assess_shard(archive, shard, is_wanted, &damage))
    })?;
    Ok(damage.into_inner())
}

fn assess_shard(
    archive: &Archive,
    shard: &mut ShardManifest,
    is_wanted: &impl Fn(&File) -> bool,
    damage: &Mutex<Damage>,
) -> Result<(), Error> {
    let (written, mut summary, mut channels) = (shard.clone(), None, 0);
    shard.blocks.clear();
    for &blob in &written.blocks {
        check_block(archive, &written, blob).or_else(|error| damage.lock().note(error))?;
        let block = read_block(archive, &written, blob).map(Some);
        let mut block = block.or_else(|error| damage.lock().note(error).map(|()| None))?;
        // No record can be read without the summary, which is in the first block.
        summary = summary.or_else(|| block.as_mut()?.summary.take());
        let Some(mut block) = block.filter(|_| summary.is_some()) else {
            damage.lock().lost_blocks.push(blob);
            continue;
        };
        shard.blocks.push(blob);
        channels += block.channels.len() as u64;
        for channel in &mut block.channels {
            channel.extents.retain(|it| written.files.get(it.blob.file as usize).is_none_or(is_wanted));
        }
        read_messages(archive, &written, block.channels.into_iter().map(Ok), |item| match item {
            Item::Damaged(channel, extent, error) => {
                shard.note_lost(channel, extent.first, extent.count);
                damage.lock().lost_extents.push(extent.blob);
                damage.lock().note(error)
            }
            Item::Channel(..) | Item::Message(..) => Ok(()),
        })?;
    }
    damage.lock().lost_channels += written.channels.saturating_sub(channels);
    check_copies(archive, shard, &summary.unwrap_or_default(), is_wanted, damage)?;
    shard.blocks = written.blocks;
    Ok(())
}
