//! A backup that is being written, and what it can take over from the one before.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use runnel_proto::wire::Cluster;

use crate::archive::{backup_folder, backup_number, backup_of, manifest_file};
use crate::catalog::{Catalog, Listed};
use crate::cold::PackCopies;
use crate::format::{Manifest, Plan, ShardManifest};
use crate::lineage::{self, Kinship, Parent};
use crate::sharing::Base;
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

/// Its files are removed if it is dropped before its manifest was tried.
pub struct Draft<'a> {
    pub archive: &'a Archive,
    pub cold_packs: PackCopies,
    name: String,
    options: BackupOptions,
    cluster: Cluster,
    /// The archive's backups when this one began, each with its lineage.
    earlier: Vec<Listed>,
    plans: Vec<Plan>,
    /// The manifests that have been read of those, by name.
    manifests: Mutex<BTreeMap<String, Manifest>>,
    /// The last backup's files that are still mostly in use. What lies in others is copied afresh, so that pruning can remove them.
    shareable_files: BTreeSet<String>,
    /// The shards that are durable, oldest first. They may be of a cut that was lost since.
    finished: Mutex<Vec<(ShardManifest, Kinship)>>,
    files: AtomicU32,
    written_bytes: AtomicU64,
    may_have_manifest: bool,
}

impl<'a> Draft<'a> {
    /// Begins a backup at a time in milliseconds since the Unix epoch.
    pub fn begin(
        archive: &'a Archive,
        cluster: &Cluster,
        options: BackupOptions,
        now: u64,
    ) -> Result<Draft<'a>, Error> {
        let (catalog, plans) = (Catalog::read(archive)?, archive.plans()?.intact);
        refuse_outdated(
            archive,
            &Manifest { cluster: cluster.clone(), ..Manifest::default() },
            &catalog,
            &plans,
        )?;
        // A backup without a lineage has shared by position alone, so it may have messages that the cluster has not.
        let is_base = |last: &Manifest| {
            !options.is_full
                && last.has_lineage()
                && (last.cluster.id, last.cluster.epoch) == (cluster.id, cluster.epoch)
        };
        let last = catalog.newest().filter(|last| last.outline.as_ref().is_some_and(is_base));
        let last = last.map(|last| archive.manifest(&last.name)).transpose()?.unwrap_or_default();
        let shareable_files = shareable_files(&last, &catalog.files);
        let number = catalog.folders().last().and_then(|name| backup_number(name)).unwrap_or(0) + 1;
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(now));
        Ok(Draft {
            archive,
            cold_packs: PackCopies::new(
                cluster,
                last.files().filter(|it| shareable_files.contains(&it.name)),
            )?,
            // Two commands that begin together must not write to one folder.
            name: format!(
                "{number:06}-{}-{:04x}",
                time.to_string().replace(['-', ':'], ""),
                rand::random::<u16>()
            ),
            options,
            cluster: cluster.clone(),
            earlier: lineage::traced(&catalog.backups, &plans),
            plans,
            manifests: Mutex::default(),
            shareable_files,
            finished: Mutex::default(),
            files: AtomicU32::new(0),
            written_bytes: AtomicU64::new(0),
            may_have_manifest: false,
        })
    }

    /// The newest copy in the archive of the shard with these hashes.
    pub fn base_for(&self, hashes: &Range<u64>) -> Result<Base, Error> {
        let base = |shard: &ShardManifest, is_of_same_cluster, kinship| Base {
            // A tombstone may have been repaired since.
            may_share: shard.damaged_messages == 0,
            shard: shard.clone(),
            is_of_same_cluster,
            kinship,
        };
        if let Some((own, kinship)) = self.finished.lock().iter().rfind(|(it, _)| it.overlaps(hashes)) {
            return Ok(base(own, true, Some(*kinship)));
        }
        let Some(parent) = Parent::find(&self.cluster, hashes, &self.earlier, &self.plans) else {
            return Ok(Base::default());
        };
        let mut manifests = self.manifests.lock();
        if !manifests.contains_key(parent.name) {
            // It need not be the newest backup, so a prune may have removed it meanwhile.
            let manifest = self.unless_unreadable(self.archive.manifest(parent.name))?;
            manifests.insert(parent.name.into(), manifest.unwrap_or_default());
        }
        let shard = manifests[parent.name].shards.iter().find(|it| it.shard == parent.shard.shard);
        Ok(shard.map(|it| base(it, parent.backup.cluster.id == self.cluster.id, None)).unwrap_or_default())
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
    pub fn shard_finished(&self, shard: ShardManifest, kinship: Kinship) {
        self.finished.lock().push((shard, kinship));
    }

    /// Writes the manifest, once every shard is finished.
    pub fn finish(mut self, mut manifest: Manifest) -> Result<Taken, Error> {
        let (objects, catalog) = (&self.archive.objects, Catalog::read(self.archive)?);
        refuse_outdated(self.archive, &manifest, &catalog, &self.plans)?;
        // A prune would take this backup for an abandoned one.
        if let Some(later) =
            catalog.backups.last().filter(|it| backup_number(&it.name) > backup_number(&self.name))
        {
            return Err(Error::Refused(format!(
                "backup {} has overtaken this one, which is given up",
                later.name
            )));
        }
        let mut sizes = catalog.files;
        if let Some(file) = manifest.files().find(|file| sizes.get(&file.name) != Some(&file.bytes)) {
            return Err(Error::damaged(
                &objects.path(&file.name),
                "was removed or changed during the backup",
            ));
        }
        for file in manifest.files() {
            sizes.remove(&file.name);
        }
        objects.remove(sizes.into_keys().filter(|file| backup_of(file) == self.name).collect())?;

        let kinships =
            BTreeMap::from_iter(self.finished.get_mut().iter().map(|(it, kinship)| (it.shard, *kinship)));
        lineage::trace(
            &mut manifest,
            (&self.earlier, &self.plans),
            |it| kinships.get(&it.shard).copied().unwrap_or_default(),
            rand::random,
        );
        manifest.follows_erasure = self.options.follows_erasure;
        // An upload that has failed may still take effect, and the manifest must then find its files.
        self.may_have_manifest = true;
        self.archive.write_sealed(&manifest_file(&self.name), &manifest)?;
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
        if !self.may_have_manifest {
            let _ = self.archive.objects.remove_folder(&backup_folder(&self.name));
        }
    }
}

/// Restores and prunes go by the backups' numbers, so a higher one must never have an older state.
fn refuse_outdated(
    archive: &Archive,
    backup: &Manifest,
    catalog: &Catalog,
    plans: &[Plan],
) -> Result<(), Error> {
    lineage::why_outdated(backup, &catalog.backups, plans).map_or(Ok(()), |why| {
        Err(Error::Refused(format!(
            "{why}. This backup would pass for the newest in {}, so give it a folder of its own. Before you restore it in the \
             place of a cluster that was restored from this archive, copy this archive's `plans` there",
            archive.path().display()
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
