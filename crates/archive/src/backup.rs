//! Takes a backup from the data folders of stopped nodes.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use runnel_model::backup::{MessageRange, MessageRanges, Messages, Page, Stop, Wanted};
use runnel_proto::ShardId;
use runnel_proto::wire::Cluster;

use crate::draft::Draft;
use crate::format::{Manifest, ShardManifest};
use crate::shard_writer::{ShardSource, write_shard};
use crate::sources::{Gathered, ShardCopy, Source};
use crate::{Archive, BackupOptions, Error, Location, Taken};

/// Adds a backup of some folders to the archive at `to`, which is created if need be. `now` is in milliseconds since the
/// Unix epoch. A folder whose index or recent log is damaged is left out, as long as there is another.
/// `announce` gets the folders' description of their cluster before anything is copied, and may refuse the backup.
pub fn back_up(
    folders: &[PathBuf],
    to: &Location,
    options: BackupOptions,
    now: u64,
    announce: impl Fn(&Cluster) -> Result<(), Error>,
) -> Result<Taken, Error> {
    let mut sources = folders.iter().map(|folder| Source::lock(folder)).collect::<Result<Vec<_>, _>>()?;
    if to.is_folder() {
        refuse_inside(&to.path, folders)?;
    }
    let (archive, mut left_out) = (Archive::open_or_create(to)?, Vec::new());
    loop {
        let error = match write(&sources, &archive, options.clone(), now, &announce) {
            Ok(mut taken) => {
                taken.left_out.append(&mut left_out);
                return Ok(taken);
            }
            Err(error) => error,
        };
        let Error::Folder { path, cause: runnel_store::Error::Damaged(_) } = &error else {
            return Err(error);
        };
        let is_expected = sources.iter().any(|source| source.path == *path && source.is_of_removed_node());
        sources.retain(|source| source.path != *path);
        if sources.is_empty() {
            return Err(error);
        }
        left_out.extend((!is_expected).then_some(error));
    }
}

fn refuse_inside(to: &Path, folders: &[PathBuf]) -> Result<(), Error> {
    let absolute = std::path::absolute(to).map_err(Error::io(to))?;
    let existing = absolute.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()).unwrap_or_default();
    match folders.iter().find(|folder| folder.canonicalize().is_ok_and(|it| existing.starts_with(it))) {
        Some(folder) => Err(Error::Refused(format!(
            "{} is inside the data folder {}; choose a place on another disk",
            to.display(),
            folder.display()
        ))),
        None => Ok(()),
    }
}

fn write(
    sources: &[Source],
    archive: &Archive,
    options: BackupOptions,
    now: u64,
    announce: impl Fn(&Cluster) -> Result<(), Error>,
) -> Result<Taken, Error> {
    let gathered = Gathered::new(sources, now)?;
    let draft = Draft::begin(archive, &gathered.cluster, options, now)?;
    announce(&gathered.cluster)?;
    let shards = Vec::from_iter(gathered.cluster.hash_ranges()).into_par_iter().map(|(shard, hashes)| {
        let missing = ShardManifest {
            shard: shard.0,
            first_hash: hashes.start,
            end_hash: hashes.end,
            ..Default::default()
        };
        let Some((best, others)) = gathered.copies(shard).split_first() else { return Ok(missing) };
        let written = write_shard(&draft, missing, &best.reader.summary, &mut StoppedShard { best, others })?;
        // Backups are ordered by their logs, and a later one may have only folders that were stopped sooner.
        Ok(ShardManifest {
            may_be_behind: gathered.may_be_behind(shard),
            time: best.last_entry_at,
            ..written
        })
    });
    let mut records_salvages = true;
    for source in sources {
        records_salvages &= !source.has_earlier_format()?;
    }
    let manifest = Manifest {
        records_salvages,
        taken_at: now,
        shards: shards.collect::<Result<_, Error>>()?,
        topics_may_be_behind: gathered.may_be_behind(ShardId::CONTROL),
        cluster: gathered.cluster.clone(),
        is_of_several_moments: gathered.is_of_several_moments(),
        ..Manifest::default()
    };
    // The marks come before the manifest, so that no crash leaves a backup without them.
    let unmarked = sources.iter().filter_map(|it| it.mark_backed_up(&gathered.cluster).err()).collect();
    Ok(Taken { unmarked, ..draft.finish(manifest)? })
}

/// A shard's most complete copy, and those that can stand in for its damaged messages.
struct StoppedShard<'a> {
    best: &'a ShardCopy<'a>,
    others: &'a [ShardCopy<'a>],
}

impl ShardSource for StoppedShard<'_> {
    fn read(&mut self, wanted: Wanted) -> Result<Page, Error> {
        self.best.reader.read(&wanted).map_err(Error::folder(self.best.folder))
    }

    fn recover(&mut self, message: MessageRange, _: Stop) -> Result<Option<Messages>, Error> {
        let wanted = Wanted::Messages(MessageRanges { ranges: vec![message] });
        for copy in self.others {
            if let Some(found) = copy.reader.read(&wanted).map_err(Error::folder(copy.folder))?.messages.pop()
            {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }
}
