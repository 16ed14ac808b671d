//! Copies packs to a backup, and from there to a restored cluster's folder.
//!
//! A copy keeps its pack's name and bytes. It is checked as a node checks the original, by decrypting each extent with the key in its
//! channel's record. So no change goes unnoticed, and damage costs only the extents that it touches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rayon::prelude::*;
use runnel_model::cold::{ColdExtent, PackId};
use runnel_model::summary::Summary;
use runnel_proto::wire::Cluster;

use super::chain::{is_intact, open_extent};
use super::folder::{open_objects, try_bucket};
use super::referrers::RESTORED;
use crate::draft::Draft;
use crate::format::{Channel, File, Plan, ShardManifest};
use crate::objects::Objects;
use crate::selection::Selection;
use crate::shard_reader::{Channels, malformed, read_summary};
use crate::verify::Damage;
use crate::{Archive, Error, READING_THREADS, with_threads};

/// The copies that a backup which is being written has, or can take over.
pub struct PackCopies {
    folder: Option<Objects>,
    earlier: BTreeMap<PackId, File>,
    /// Each is locked while it is being chosen, since the halves of a split shard may ask for it together.
    chosen: Mutex<BTreeMap<PackId, Arc<Mutex<Option<File>>>>>,
    /// Why the bucket has not given some packs. This backup lacks them, and the next tries again.
    pub failures: Mutex<Vec<Error>>,
}

impl PackCopies {
    /// `earlier` are the files of the last backup that may be shared.
    pub fn new<'a>(cluster: &Cluster, earlier: impl Iterator<Item = &'a File>) -> Result<PackCopies, Error> {
        Ok(PackCopies {
            folder: cluster.cold_folder().as_deref().map(open_objects).transpose()?,
            earlier: copies(earlier),
            chosen: Mutex::default(),
            failures: Mutex::default(),
        })
    }

    /// Adds to a shard, whose blocks are durable, the packs in which its channels have messages.
    pub fn add_to(&self, shard: &mut ShardManifest, summary: &Summary, draft: &Draft) -> Result<(), Error> {
        let needs = Needs::of(draft.archive, summary, Channels::new(draft.archive, shard))?;
        let mut lost = BTreeSet::new();
        for (&pack, extents) in &needs.extents {
            let (file, lost_extents) = self.choose(pack, extents, draft)?;
            lost.extend(lost_extents.iter().map(|&offset| (pack, offset)));
            shard.files.extend(file.map(|file| File { lost_extents, ..file }));
        }
        shard.messages += needs.messages;
        note_lost(draft.archive, shard, summary, &lost)
    }

    /// The archive's copy of a pack, which is made if need be, and the offsets of the extents that it lacks.
    fn choose(
        &self,
        pack: PackId,
        extents: &[ColdExtent],
        draft: &Draft,
    ) -> Result<(Option<File>, Vec<u32>), Error> {
        let entry = self.chosen.lock().entry(pack).or_default().clone();
        let mut chosen = entry.lock();
        let copy = chosen.clone().or_else(|| self.earlier.get(&pack).cloned());
        let copied = copy
            .as_ref()
            .map(|it| read_pack(&draft.archive.objects, &it.name))
            .transpose()?
            .unwrap_or_default();
        let lost = unreadable(&copied, extents);
        let is_whole = |bytes: &[u8], lost: &[u32]| lost.is_empty() && pack.of(bytes) == pack;
        if let Some(folder) = self.folder.as_ref().filter(|_| chosen.is_none() && !is_whole(&copied, &lost)) {
            let original = folder.get_if_readable(&pack.to_string())?.unwrap_or_else(|error| {
                self.failures.lock().extend(matches!(error, Error::Io { .. }).then_some(error));
                Bytes::new()
            });
            let lost_there = unreadable(&original, extents);
            if lost_there.len() < lost.len() || is_whole(&original, &lost_there) {
                let (name, bytes) = (draft.file_name(pack), original.len() as u64);
                draft.put(&name, original.into())?;
                *chosen = Some(File { name, bytes, used_bytes: bytes, lost_extents: Vec::new() });
                return Ok((chosen.clone(), lost_there));
            }
        }
        *chosen = copy;
        Ok((chosen.clone(), lost))
    }
}

/// What some channels have in the bucket.
#[derive(Default)]
struct Needs {
    extents: BTreeMap<PackId, Vec<ColdExtent>>,
    messages: u64,
}

impl Needs {
    fn of(
        archive: &Archive,
        summary: &Summary,
        channels: impl Iterator<Item = Result<Channel, Error>>,
    ) -> Result<Needs, Error> {
        let mut needs = Needs::default();
        visit_extents(archive, summary, channels, |_, extent, first| {
            needs.messages += extent.last() + 1 - first;
            needs.extents.entry(extent.pack).or_default().push(extent);
        })?;
        Ok(needs)
    }
}

/// Gives `visit` each cold extent of some channels, with the first of its messages that is retained.
fn visit_extents(
    archive: &Archive,
    summary: &Summary,
    channels: impl Iterator<Item = Result<Channel, Error>>,
    mut visit: impl FnMut(&Channel, ColdExtent, u64),
) -> Result<(), Error> {
    if !summary.has_cold {
        return Ok(());
    }
    for channel in channels {
        let channel = channel?;
        let record = summary.record(channel.key().topic, &channel.record).map_err(|_| malformed(archive))?;
        for extent in record.cold_extents() {
            visit(&channel, extent, extent.first.max(record.first()));
        }
    }
    Ok(())
}

/// Counts the messages of the extents at these places as lost.
fn note_lost(
    archive: &Archive,
    shard: &mut ShardManifest,
    summary: &Summary,
    lost: &BTreeSet<(PackId, u32)>,
) -> Result<(), Error> {
    if lost.is_empty() {
        return Ok(());
    }
    visit_extents(archive, summary, Channels::new(archive, &shard.clone()), |channel, extent, first| {
        if lost.contains(&(extent.pack, extent.offset)) {
            shard.note_lost(channel, first, extent.last() + 1 - first);
        }
    })
}

fn copies<'a>(files: impl IntoIterator<Item = &'a File>) -> BTreeMap<PackId, File> {
    files.into_iter().filter_map(|file| Some((file.name.parse().ok()?, file.clone()))).collect()
}

/// A pack that is missing, or has a bad sector, is empty.
fn read_pack(objects: &Objects, name: &str) -> Result<Bytes, Error> {
    match objects.get(name) {
        Err(Error::Damaged { .. }) => Ok(Bytes::new()),
        Err(error) if error.is_bad_sector() => Ok(Bytes::new()),
        bytes => bytes,
    }
}

/// The offsets of those extents that can't be read from a pack.
fn unreadable(pack: &[u8], extents: &[ColdExtent]) -> Vec<u32> {
    let opens = |extent: &ColdExtent| {
        let range = extent.range();
        pack.get(range.start as usize..range.end as usize).is_some_and(|sealed| is_intact(extent, sealed))
    };
    extents.iter().filter(|it| !opens(it)).map(|extent| extent.offset).collect()
}

/// Reads a copy. Gives its bytes, and the offsets of those extents that it has lost since it was made.
fn read_copy(archive: &Archive, file: &File, extents: &[ColdExtent]) -> Result<(Bytes, Vec<u32>), Error> {
    let bytes = read_pack(&archive.objects, &file.name)?;
    let mut lost = unreadable(&bytes, extents);
    lost.retain(|offset| !file.lost_extents.contains(offset));
    Ok((bytes, lost))
}

/// Opens one extent in a shard's copies.
pub fn read_copied_extent(
    archive: &Archive,
    shard: &ShardManifest,
    extent: &ColdExtent,
) -> Result<Bytes, Error> {
    let missing = || Error::damaged(archive.path(), "lacks a pack of cold history");
    let file = copies(&shard.files).remove(&extent.pack).ok_or_else(missing)?;
    let (bytes, range) = (read_pack(&archive.objects, &file.name)?, extent.range());
    let sealed = bytes.get(range.start as usize..range.end as usize);
    open_extent(extent, sealed.ok_or_else(|| damaged(archive, &file, &bytes))?)
}

fn damaged(archive: &Archive, file: &File, bytes: &[u8]) -> Error {
    Error::damaged(
        &archive.objects.path(&file.name),
        if bytes.is_empty() { "is missing" } else { "fails its checksum" },
    )
}

/// Reads and checks some of a shard's copies, and counts what they have lost.
pub fn check_copies(
    archive: &Archive,
    shard: &mut ShardManifest,
    summary: &Summary,
    is_wanted: impl Fn(&File) -> bool,
    damage: &Mutex<Damage>,
) -> Result<(), Error> {
    let (files, mut lost) = (copies(&shard.files), BTreeSet::new());
    for (pack, extents) in Needs::of(archive, summary, Channels::new(archive, shard))?.extents {
        let Some(file) = files.get(&pack).filter(|file| is_wanted(file)) else { continue };
        let (bytes, offsets) = read_copy(archive, file, &extents)?;
        if !offsets.is_empty() {
            damage.lock().note(damaged(archive, file, &bytes))?;
        }
        lost.extend(offsets.into_iter().map(|offset| (pack, offset)));
    }
    damage.lock().lost_cold_extents.extend(&lost);
    note_lost(archive, shard, summary, &lost)
}

/// Gives a plan's cluster the packs that its channels name.
pub fn restore_packs(
    archive: &Archive,
    selection: &Selection,
    plan: &Plan,
    accepted: &Damage,
) -> Result<(), Error> {
    let Some(address) = plan.cluster.cold_folder() else { return Ok(()) };
    try_bucket(&address).map_err(|error| {
        Error::Refused(format!("the cluster keeps its history in a bucket. Give keys to that, or name another with --bucket: {error}"))
    })?;
    let (folder, copied) = (open_objects(&address)?, Mutex::new(BTreeSet::new()));
    let restore_shard = |shard: &ShardManifest| {
        let (summary, files) = (read_summary(archive, shard)?, copies(&shard.files));
        for (pack, extents) in Needs::of(archive, &summary, selection.channels(shard, &summary))?.extents {
            let Some(file) = files.get(&pack) else { continue };
            let (bytes, lost) = read_copy(archive, file, &extents)?;
            if lost.iter().any(|&offset| !accepted.lost_cold_extents.contains(&(pack, offset))) {
                return Err(damaged(archive, file, &bytes));
            }
            if !bytes.is_empty() && copied.lock().insert(pack) {
                folder.put(&pack.to_string(), bytes.into())?;
            }
        }
        Ok(())
    };
    // No cluster will ever have this id.
    with_threads(READING_THREADS, || {
        folder.put(RESTORED, Vec::new())?;
        selection.backup.shards.par_iter().with_max_len(1).try_for_each(restore_shard)
    })
    .inspect_err(|_: &Error| _ = folder.remove_folder(""))
}
