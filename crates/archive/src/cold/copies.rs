//! Copies packs to a backup, and from there to a restored cluster's folder. A copy keeps its name, which has its checksum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use runnel_model::cold::PackId;
use runnel_proto::wire::Cluster;

use super::folder::{open_objects, try_bucket};
use crate::draft::Draft;
use crate::format::{File, Manifest, Plan, ShardManifest};
use crate::objects::Objects;
use crate::selection::Selection;
use crate::shard_reader::{Channels, malformed, read_summary};
use crate::{Archive, Error, READING_THREADS, with_threads};

/// The copies that a backup which is being written has, or can take over.
pub struct PackCopies {
    folder: Option<Objects>,
    /// Each is locked while it is being made, since the halves of a split shard may ask for it together.
    files: Mutex<BTreeMap<PackId, Arc<Mutex<Option<File>>>>>,
}

impl PackCopies {
    pub fn new(
        cluster: &Cluster,
        bases: &[ShardManifest],
        retired: &BTreeSet<String>,
    ) -> Result<PackCopies, Error> {
        let usable = copies(bases).into_iter().filter(|(_, file)| !retired.contains(&file.name));
        Ok(PackCopies {
            folder: cluster.cold_folder().as_deref().map(open_objects).transpose()?,
            files: Mutex::new(
                usable.map(|(pack, file)| (pack, Arc::new(Some(file.clone()).into()))).collect(),
            ),
        })
    }

    /// The archive's copy of a pack, which is made if need be. `None` if the bucket does not have it intact.
    pub fn get(&self, pack: PackId, draft: &Draft) -> Result<Option<File>, Error> {
        let entry = self.files.lock().entry(pack).or_default().clone();
        let mut file = entry.lock();
        if let (None, Some(folder)) = (&*file, &self.folder) {
            let bytes = match read_pack(folder, &pack.to_string(), pack) {
                Err(Error::Damaged { .. }) => return Ok(None),
                bytes => bytes?,
            };
            let (name, size) = (draft.file_name(pack), bytes.len() as u64);
            draft.put(&name, bytes)?;
            *file = Some(File { name, bytes: size, used_bytes: size });
        }
        Ok(file.clone())
    }
}

fn copies(shards: &[ShardManifest]) -> BTreeMap<PackId, &File> {
    shards
        .iter()
        .flat_map(|shard| &shard.files)
        .filter_map(|file| Some((file.name.parse().ok()?, file)))
        .collect()
}

fn read_pack(objects: &Objects, name: &str, pack: PackId) -> Result<Vec<u8>, Error> {
    let bytes = objects.get(name)?;
    if pack.of(&bytes) == pack {
        Ok(bytes.into())
    } else {
        Err(Error::damaged(&objects.path(name), "fails its checksum"))
    }
}

/// Reads and checks all of a backup's copies.
pub fn check_copies(archive: &Archive, manifest: &Manifest) -> Result<(), Error> {
    let check = |(pack, file): (PackId, &File)| read_pack(&archive.objects, &file.name, pack).map(drop);
    copies(&manifest.shards).into_par_iter().try_for_each(check)
}

/// Gives a plan's cluster the packs that its channels name.
pub fn restore_packs(archive: &Archive, manifest: &Manifest, plan: &Plan) -> Result<(), Error> {
    let Some(address) = plan.cluster.cold_folder() else { return Ok(()) };
    try_bucket(&address).map_err(|error| {
        Error::Refused(format!("the cluster keeps its history in a bucket. Give keys to that, or name another with --bucket: {error}"))
    })?;
    let (folder, selection) = (open_objects(&address)?, Selection::of(archive, plan, manifest)?);
    let uncopied = Mutex::new(copies(&manifest.shards));
    let restore_shard = |shard: &ShardManifest| {
        let summary = read_summary(archive, shard)?;
        let mut filter = selection.filter(shard, &summary);
        for channel in Channels::new(archive, shard) {
            let channel = channel?;
            let record =
                summary.record(channel.key().topic, &channel.record).map_err(|_| malformed(archive))?;
            if !filter.selects(&channel)? {
                continue;
            }
            for pack in record.cold_extents().map(|extent| extent.pack) {
                let Some(file) = uncopied.lock().remove(&pack) else { continue };
                folder.put(&pack.to_string(), read_pack(&archive.objects, &file.name, pack)?)?;
            }
        }
        Ok(())
    };
    // No cluster will ever have this id.
    with_threads(READING_THREADS, || manifest.shards.par_iter().with_max_len(1).try_for_each(restore_shard))
        .inspect_err(|_: &Error| _ = folder.remove_folder(""))
}
