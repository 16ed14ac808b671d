//! A backup that is being written, and what it can take over from the one before.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use runnel_proto::wire::Cluster;

use crate::archive::{BACKUPS, backup_folder, backup_number, manifest_file};
use crate::cold::PackCopies;
use crate::format::{Manifest, ShardManifest};
use crate::{Archive, Error};

/// How a backup is taken, from whatever source.
#[derive(Clone, Copy, Debug, Default)]
pub struct BackupOptions {
    /// Copies every message, also those that the archive has.
    pub is_full: bool,
    /// See [`Manifest::follows_erasure`].
    pub follows_erasure: bool,
}

/// A backup that has been written. Its manifest says what it lacks.
#[derive(Debug)]
pub struct Taken {
    /// Its name in the archive.
    pub name: String,
    /// Its manifest.
    pub manifest: Manifest,
    /// How much has been written to the archive for it.
    pub written_bytes: u64,
    /// Why some of the folders were left out.
    pub left_out: Vec<Error>,
}

/// Its files are removed if it is dropped unfinished.
pub struct Draft<'a> {
    pub archive: &'a Archive,
    pub cold_packs: PackCopies,
    name: String,
    /// The shards of the last backup, and then those that this one has finished. They may be of a cut that was lost since.
    bases: Mutex<Vec<ShardManifest>>,
    /// The last backup's files that are missing, or that it has mostly no use for. Their messages are copied afresh, so that
    /// pruning can remove them.
    retired_files: BTreeSet<String>,
    files: AtomicU32,
    written_bytes: AtomicU64,
    is_finished: bool,
}

impl<'a> Draft<'a> {
    /// Begins a backup at a time in milliseconds since the Unix epoch.
    pub fn begin(
        archive: &'a Archive,
        cluster: &Cluster,
        options: BackupOptions,
        now: u64,
    ) -> Result<Draft<'a>, Error> {
        let bases = match last_backup_of(archive, cluster)? {
            Some((name, last))
                if !options.is_full
                    && (last.cluster.id, last.cluster.epoch) == (cluster.id, cluster.epoch)
                    && !archive.is_marked_damaged(&name)? =>
            {
                last.shards
            }
            _ => Vec::new(),
        };
        let number = archive.backup_folders()?.last().and_then(|name| backup_number(name)).unwrap_or(0) + 1;
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(now));
        let retired_files = retired_files(&bases, &archive.objects.sizes(BACKUPS)?);
        Ok(Draft {
            archive,
            cold_packs: PackCopies::new(cluster, &bases, &retired_files)?,
            // Two commands that begin together must not write to one folder.
            name: format!(
                "{number:06}-{}-{:04x}",
                time.to_string().replace(['-', ':'], ""),
                rand::random::<u16>()
            ),
            retired_files,
            bases: Mutex::new(bases),
            files: AtomicU32::new(0),
            written_bytes: AtomicU64::new(0),
            is_finished: false,
        })
    }

    /// The newest copy in the archive of a shard that has all of these hashes. Shards split, and never merge.
    pub fn base_for(&self, hashes: &Range<u64>) -> Option<ShardManifest> {
        self.bases
            .lock()
            .iter()
            .rfind(|base| base.first_hash <= hashes.start && hashes.end <= base.end_hash)
            .cloned()
    }

    pub fn may_share(&self, file: &str) -> bool {
        !self.retired_files.contains(file)
    }

    pub fn new_file_name(&self, shard: u32, extension: &str) -> String {
        self.file_name(format!("{shard}-{}.{extension}", self.files.fetch_add(1, Relaxed)))
    }

    /// The name of one of this backup's own files, from the top of the archive.
    pub fn file_name(&self, file: impl std::fmt::Display) -> String {
        format!("{}/{file}", backup_folder(&self.name))
    }

    pub fn put(&self, name: &str, bytes: Vec<u8>) -> Result<(), Error> {
        self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.archive.objects.put(name, bytes)
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    /// Notes a shard whose files are durable.
    pub fn shard_finished(&self, shard: ShardManifest) {
        self.bases.lock().push(shard);
    }

    /// Writes the manifest, once every shard is finished.
    pub fn finish(mut self, manifest: Manifest) -> Result<Taken, Error> {
        // A prune may have taken this backup for an abandoned one, if a later one has overtaken it.
        let objects = &self.archive.objects;
        let mut sizes = objects.sizes(BACKUPS)?;
        let files = || manifest.shards.iter().flat_map(|shard| &shard.files);
        if let Some(file) = files().find(|file| sizes.get(&file.name) != Some(&file.bytes)) {
            return Err(Error::damaged(
                &objects.path(&file.name),
                "was removed or changed during the backup",
            ));
        }
        for file in files() {
            sizes.remove(&file.name);
        }
        objects.remove(
            sizes.into_keys().filter(|name| name.starts_with(&backup_folder(&self.name))).collect(),
        )?;
        self.archive.write_sealed(&manifest_file(&self.name), &manifest)?;
        self.is_finished = true;
        Ok(Taken {
            name: self.name.clone(),
            manifest,
            written_bytes: self.written_bytes(),
            left_out: Vec::new(),
        })
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // The manifest goes first, in case the rest can't be removed. Without it, what remains only takes room.
        let objects = &self.archive.objects;
        if !self.is_finished && objects.remove(vec![manifest_file(&self.name)]).is_ok() {
            let _ = objects.remove_folder(&backup_folder(&self.name));
        }
    }
}

/// The newest backup of this cluster, or of one that it has replaced. A restore takes the archive's newest backup and replaces
/// all of its clusters, so an archive that has only others is refused.
fn last_backup_of(archive: &Archive, cluster: &Cluster) -> Result<Option<(String, Manifest)>, Error> {
    let mut other = None;
    for backup in archive.intact_manifests()? {
        let (name, manifest) = backup?;
        if manifest.cluster.id == cluster.id || cluster.replaced_ids.contains(&manifest.cluster.id) {
            return Ok(Some((name, manifest)));
        }
        other.get_or_insert(manifest.cluster.id);
    }
    other.map_or(Ok(None), |other| {
        Err(Error::Refused(format!(
            "{} has backups of cluster {other:016x}, and this is cluster {:016x}. Give each cluster a folder of its own",
            archive.path().display(),
            cluster.id
        )))
    })
}

fn retired_files(shards: &[ShardManifest], sizes: &BTreeMap<String, u64>) -> BTreeSet<String> {
    // The halves of a shard that has been split share its files.
    let mut used = BTreeMap::<(&String, u64), u64>::new();
    for file in shards.iter().flat_map(|shard| &shard.files) {
        *used.entry((&file.name, file.bytes)).or_default() += file.used_bytes;
    }
    used.retain(|&(name, bytes), used| sizes.get(name) != Some(&bytes) || 2 * *used < bytes);
    used.into_keys().map(|(name, _)| name.clone()).collect()
}
