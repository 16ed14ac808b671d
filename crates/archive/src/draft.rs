//! A backup that is being written, and what it can take over from the one before.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use runnel_proto::versions::FIRST_ROLLING_FORMAT;
use runnel_proto::wire::Cluster;

use crate::archive::{IdentityTag, backup_folder, backup_number, backup_of, manifest_file};
use crate::catalog::Catalog;
use crate::cold::PackCopies;
use crate::draft_lock::{DraftLock, remove_interrupted};
use crate::erasures::{self, last_erasure_number};
use crate::format::{Manifest, Names, ShardManifest};
use crate::ordering::{why_older, why_refused};
use crate::{Archive, Error, earlier_releases};

/// How a backup is taken, from whatever source.
#[derive(Clone, Debug, Default)]
pub struct BackupOptions {
    /// Copies every message, also those that the archive has.
    pub is_full: bool,
    /// The backup is an erasure's, which takes these channels out of all earlier ones.
    pub erased: Option<Names>,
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
    /// Why some of the folders, or some packs of cold history, were left out.
    pub left_out: Vec<Error>,
    /// Why some of the folders could not be marked as backed up. Their nodes will not tell the cluster of this backup.
    pub unmarked: Vec<Error>,
}

/// Its files are removed if it is dropped before its manifest was tried.
pub struct Draft<'a> {
    pub archive: &'a Archive,
    pub cold_packs: PackCopies,
    name: String,
    options: BackupOptions,
    /// The backup that this one builds on. It is empty if there is none.
    last: Manifest,
    /// The last backup's files that are still mostly in use. What lies in others is copied afresh, so that pruning can remove them.
    shareable_files: BTreeSet<String>,
    /// The shards that are durable, oldest first. They may be of a cut that was lost since.
    finished: Mutex<Vec<ShardManifest>>,
    files: AtomicU32,
    written_bytes: AtomicU64,
    may_have_manifest: bool,
    lock: Option<DraftLock>,
}

impl<'a> Draft<'a> {
    /// Begins a backup at a time in milliseconds since the Unix epoch.
    pub fn begin(
        archive: &'a Archive,
        cluster: &Cluster,
        options: BackupOptions,
        now: u64,
    ) -> Result<Draft<'a>, Error> {
        remove_interrupted(archive);
        let catalog = Catalog::read(archive)?;
        refuse(
            archive,
            why_older(&Manifest { cluster: cluster.clone(), ..Manifest::default() }, &catalog.backups),
        )?;
        // Format 6 has shared by position alone, so it may have messages that the cluster has not.
        let is_base = |last: &Manifest| {
            !options.is_full
                && !last.is_of_format_6()
                && (last.cluster.id, last.cluster.epoch) == (cluster.id, cluster.epoch)
        };
        let last = catalog.newest().filter(|last| last.outline.as_ref().is_some_and(is_base));
        let last = last.map(|last| archive.manifest(&last.name)).transpose()?.unwrap_or_default();
        let shareable_files = shareable_files(&last, &catalog.files);
        let last_number = catalog.folders().last().and_then(|name| backup_number(name));
        let number = last_number.max(last_erasure_number(archive)?).unwrap_or(0) + 1;
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(now));
        let mut draft = Draft {
            archive,
            cold_packs: PackCopies::new(
                cluster,
                last.files().filter(|it| shareable_files.contains(&it.name)),
            )?,
            // Two commands that begin together must not write to one folder.
            name: format!(
                "{number:06}-{}-{:04x}-{}",
                time.to_string().replace(['-', ':'], ""),
                rand::random::<u16>(),
                IdentityTag::of(cluster)
            ),
            options,
            last,
            shareable_files,
            finished: Mutex::default(),
            files: AtomicU32::new(0),
            written_bytes: AtomicU64::new(0),
            may_have_manifest: false,
            lock: None,
        };
        draft.lock = DraftLock::take(archive, &draft.name);
        Ok(draft)
    }

    /// The copy whose extents the shard with these hashes may share. It is empty if there is none.
    pub fn base_for(&self, hashes: &Range<u64>) -> ShardManifest {
        let finished = self.finished.lock();
        let base = finished.iter().rfind(|it| it.overlaps(hashes)).or_else(|| self.last.copy_of(hashes));
        // A tombstone may have been repaired since.
        base.filter(|it| it.damaged_messages == 0).cloned().unwrap_or_default()
    }

    pub fn may_share(&self, file: &str) -> bool {
        self.shareable_files.contains(file) || backup_of(file) == self.name
    }

    /// What has been read of an earlier backup, or `None` if this one does without it. A full backup needs none.
    pub fn unless_unreadable<T>(&self, read: Result<T, Error>) -> Result<Option<T>, Error> {
        match read {
            Err(error) if self.options.is_full || matches!(error, Error::Damaged { .. }) => Ok(None),
            read => read.map(Some),
        }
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
        self.finished.lock().push(shard);
    }

    /// Writes the manifest, once every shard is finished.
    pub fn finish(mut self, mut manifest: Manifest) -> Result<Taken, Error> {
        let (objects, catalog) = (&self.archive.objects, Catalog::read(self.archive)?);
        refuse(self.archive, why_refused(&manifest, &catalog.backups, &self.archive.plans()?.intact))?;
        // A prune would take this backup for an abandoned one.
        if let Some(later) =
            catalog.backups.last().filter(|it| backup_number(&it.name) > backup_number(&self.name))
        {
            return Err(Error::Refused(format!(
                "backup {} has overtaken this one, which is given up",
                later.name
            )));
        }
        let mut sizes = catalog.files.clone();
        if let Some(file) = manifest.files().find(|file| sizes.get(&file.name) != Some(&file.bytes)) {
            return Err(Error::damaged(
                &objects.path(&file.name),
                "was removed or changed during the backup",
            ));
        }
        for file in manifest.files() {
            sizes.remove(&file.name);
        }
        // The lock's file is among these, so a backup that loses its manifest never passes for an interrupted one.
        objects.remove(sizes.into_keys().filter(|file| backup_of(file) == self.name).collect())?;

        for shard in &mut manifest.shards {
            shard.branch = 1;
        }
        // The names come first, since the manifest without them would block every earlier backup.
        if let Some(names) = self.options.erased.take() {
            manifest.follows_erasure = true;
            erasures::write_record(self.archive, &catalog, &self.name, names, manifest.cluster.stamp())?;
        } else if manifest.cluster.stamp() > FIRST_ROLLING_FORMAT {
            earlier_releases::shut_out(self.archive, &catalog)?;
        }
        // An upload that has failed may still take effect, and the manifest must then find its files.
        self.may_have_manifest = true;
        self.archive.write_sealed(&manifest_file(&self.name), &manifest, manifest.cluster.stamp())?;
        earlier_releases::show_backup(self.archive, &catalog, &self.name)?;
        Ok(Taken {
            name: self.name.clone(),
            manifest,
            written_bytes: self.written_bytes(),
            left_out: std::mem::take(self.cold_packs.failures.get_mut()),
            unmarked: Vec::new(),
        })
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        // NFS removes no folder that has an open file.
        self.lock = None;
        if !self.may_have_manifest {
            let _ = self.archive.objects.remove_folder(&backup_folder(&self.name));
        }
    }
}

fn refuse(archive: &Archive, why: Option<String>) -> Result<(), Error> {
    why.map_or(Ok(()), |why| {
        let archive = archive.path().display();
        Err(Error::Refused(format!(
            "{why}. This backup would pass for the newest in {archive}, so give it a folder of its own"
        )))
    })
}

fn shareable_files(last: &Manifest, sizes: &BTreeMap<String, u64>) -> BTreeSet<String> {
    // The halves of a shard that has been split share its files.
    let mut used = BTreeMap::<(&String, u64), u64>::new();
    for file in last.files() {
        *used.entry((&file.name, file.bytes)).or_default() += file.used_bytes;
    }
    used.retain(|&(name, bytes), used| sizes.get(name) == Some(&bytes) && 2 * *used >= bytes);
    used.into_keys().map(|(name, _)| name.clone()).collect()
}
