//! Takes a backup from the data folders of stopped nodes.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use rayon::prelude::*;
use runnel_model::channel::Key;
use runnel_model::message::Stored;
use runnel_proto::wire::Cluster;
use runnel_proto::{Position, ShardId};

use crate::format::{DamagedMessage, Manifest, ShardManifest};
use crate::sources::{Gathered, ShardCopy, Source};
use crate::{Archive, Draft, Error, ShardWriter};

/// How many of a shard's damaged messages the manifest names.
const DAMAGED_NAMED: usize = 10;

/// A backup that has been written. Its manifest says what it lacks.
#[derive(Debug)]
pub struct Taken {
    /// Its name in the archive.
    pub name: String,
    /// Its manifest.
    pub manifest: Manifest,
    /// Why some of the folders were left out.
    pub left_out: Vec<Error>,
}

/// Adds a backup of some folders to the archive at `to`, which is created if need be. `now` is in milliseconds since the
/// Unix epoch. A folder whose index or recent log is damaged is left out, as long as there is another.
pub fn back_up(folders: &[PathBuf], to: &Path, now: u64) -> Result<Taken, Error> {
    let mut sources = folders.iter().map(|folder| Source::lock(folder)).collect::<Result<Vec<_>, _>>()?;
    refuse_inside(to, folders)?;
    let (archive, mut left_out) = (Archive::open_or_create(to)?, Vec::new());
    loop {
        let error = match write(&sources, &archive, now) {
            Ok((name, manifest)) => return Ok(Taken { name, manifest, left_out }),
            Err(error) => error,
        };
        let Error::Folder { path, cause: runnel_store::Error::Damaged(_) } = &error else {
            return Err(error);
        };
        sources.retain(|source| source.path != *path);
        if sources.is_empty() {
            return Err(error);
        }
        left_out.push(error);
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

fn write(sources: &[Source], archive: &Archive, now: u64) -> Result<(String, Manifest), Error> {
    let gathered = Gathered::new(sources, now)?;
    refuse_another_cluster(archive, &gathered.cluster)?;
    let draft = archive.begin(now)?;
    let shards = gathered.cluster.shards[1..].par_iter().map(|shard| {
        let shard = ShardId(shard.id);
        match gathered.copies(shard) {
            [] => Ok(ShardManifest { shard: shard.0, ..ShardManifest::default() }),
            [best, others @ ..] => {
                let written = write_shard(&draft, shard, best, others)?;
                Ok(ShardManifest { may_be_behind: gathered.may_be_behind(shard), ..written })
            }
        }
    });
    let manifest = Manifest {
        taken_at: now,
        shards: shards.collect::<Result<_, Error>>()?,
        topics_may_be_behind: gathered.may_be_behind(ShardId::CONTROL),
        cluster: gathered.cluster.clone(),
    };
    Ok((draft.finish(&manifest)?, manifest))
}

/// A restore takes the archive's newest backup and replaces all of its clusters, so those must be one line.
fn refuse_another_cluster(archive: &Archive, cluster: &Cluster) -> Result<(), Error> {
    let ids: Vec<u64> = archive.intact_manifests()?.map(|manifest| manifest.cluster.id).collect();
    match ids.last() {
        Some(other) if !ids.iter().any(|id| *id == cluster.id || cluster.replaced_ids.contains(id)) => {
            Err(Error::Refused(format!(
                "{} has backups of cluster {other:016x}, and these folders are of cluster {:016x}. Give each cluster a \
                 folder of its own",
                archive.path().display(),
                cluster.id
            )))
        }
        _ => Ok(()),
    }
}

fn write_shard(
    draft: &Draft,
    shard: ShardId,
    best: &ShardCopy,
    others: &[ShardCopy],
) -> Result<ShardManifest, Error> {
    let summary = &*best.reader.summary;
    let mut writer = ShardWriter::new(draft, shard, summary.clone())?;
    let (mut damaged, mut damaged_messages) = (Vec::new(), 0);
    for channel in best.reader.channels() {
        let channel = channel.map_err(Error::folder(best.folder))?;
        let key = Key { topic: channel.topic, name: &channel.name };
        writer.channel(key, channel.record)?;
        let mut messages = best.reader.messages(key, channel.life).map_err(Error::folder(best.folder))?;
        for seq in channel.held {
            let position = Position::new(channel.life, seq);
            let found = match messages.get(seq).map_err(Error::folder(best.folder))? {
                None => find_intact(others, key, position)?,
                own => own,
            };
            if let Some(bytes) = &found {
                let message = Stored::decode(bytes).expect("the store has verified it");
                writer.message(seq, message.time, message.content())?;
                continue;
            }
            writer.message(seq, summary.time, &[])?;
            damaged_messages += 1;
            if damaged.len() < DAMAGED_NAMED {
                damaged.push(DamagedMessage { topic: key.topic.0, channel: key.name.to_vec(), position });
            }
        }
    }
    Ok(ShardManifest { damaged, damaged_messages, ..writer.finish()? })
}

fn find_intact(copies: &[ShardCopy], key: Key, position: Position) -> Result<Option<Bytes>, Error> {
    for copy in copies {
        let found = copy.reader.messages(key, position.life).and_then(|mut it| it.get(position.seq));
        if let Some(bytes) = found.map_err(Error::folder(copy.folder))? {
            return Ok(Some(bytes));
        }
    }
    Ok(None)
}
