//! Converts a data folder of disk format 2 into a new folder of the present format. The old folder is only read.
//!
//! 1. The [log](log) gives the node's notes, its watermark, and the entries that follow each replica's checkpoint.
//! 2. Each replica's checkpoint is [read](checkpoint), its [records](record) are encoded anew, and the result is imported
//!    as if it had come by a transfer.
//! 3. The notes and entries are written to the new log.
//!
//! Commands beyond a checkpoint are refused. The rules for applying them have changed, so a replay could give another
//! result than the one that clients were told. Sessions are dropped, since no client of that time can connect any more.

mod checkpoint;
mod log;
mod record;

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use prost::Message;
use runnel_model::ids::SpaceId;
use runnel_model::notes::Note;
use runnel_model::storage::Log;
use runnel_proto::wire::Cluster;

use crate::disk::sync_directory;
use crate::error::Error;
use crate::folder::{Folder, Identity};
use crate::options::Options;
use checkpoint::Checkpoints;
use log::OldLog;

const FORMAT: u32 = 2;
/// The new folder is built in here. No node starts on a folder that has this and no identity.
const UNFINISHED: &str = "unfinished-migration";

/// What a migration has copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Migrated {
    /// The node's replicas, that of the control group included.
    pub replicas: u64,
    /// The channels of those replicas.
    pub channels: u64,
    /// The messages that those channels retain.
    pub messages: u64,
}

/// Why a folder has not been migrated.
#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    /// There is no identity file.
    #[error("{} is not a Runnel data folder: it has no identity file", .0.display())]
    NoIdentity(PathBuf),
    /// The folder is not of format 2.
    #[error(
        "the data folder has format {0}. Only format 2 is migrated, and formats 5 and later open as they are"
    )]
    OtherFormat(u32),
    /// A node has the old folder.
    #[error("a node is running on {}; stop all nodes first", .0.display())]
    Running(PathBuf),
    /// The new folder would overwrite something, or change the old one.
    #[error("{} must be a new or empty folder outside the old one", .0.display())]
    UnfitTarget(PathBuf),
    /// A replica has work left that only the old release can do.
    #[error(
        "shard {0} has {1}. Start all nodes with the release that wrote them, keep clients away until the cluster is \
         healthy and 15 s more have passed, stop the nodes, and migrate again"
    )]
    Unsettled(u32, &'static str),
    /// The old folder is damaged, or a disk has failed.
    #[error(transparent)]
    Store(#[from] Error),
}

impl From<io::Error> for MigrationError {
    fn from(error: io::Error) -> MigrationError {
        MigrationError::Store(error.into())
    }
}

/// Writes the contents of `old` to `new`, which becomes a data folder only once it is whole. `secret` must be random.
pub fn migrate(old: &Path, new: &Path, secret: u64) -> Result<Migrated, MigrationError> {
    let identity = Identity { secret, ..read_identity(old)? };
    let _lock = lock_for_reading(old)?;
    let is_used = |entry: io::Result<fs::DirEntry>| !entry.is_ok_and(|it| it.file_name() == "lost+found");
    let existing = std::path::absolute(new)?.ancestors().find_map(|path| path.canonicalize().ok());
    if existing.is_some_and(|existing| old.canonicalize().is_ok_and(|old| existing.starts_with(old)))
        || fs::read_dir(new).is_ok_and(|mut entries| entries.any(is_used))
    {
        return Err(MigrationError::UnfitTarget(new.into()));
    }

    let unfinished = new.join(UNFINISHED);
    let result = convert(old, &unfinished, identity).and_then(|migrated| {
        // The identity goes last, since it makes the folder a node's.
        for name in ["log", "index", "identity"] {
            fs::rename(unfinished.join(name), new.join(name))?;
            sync_directory(new)?;
        }
        Ok(migrated)
    });
    let removed = fs::remove_dir_all(unfinished);
    result.and_then(|migrated| Ok(removed.map(|()| migrated)?))
}

fn read_identity(old: &Path) -> Result<Identity, MigrationError> {
    let bytes = fs::read(old.join("identity")).map_err(|error| match error.kind() {
        io::ErrorKind::NotFound => MigrationError::NoIdentity(old.into()),
        _ => error.into(),
    })?;
    match Identity::unseal(&bytes)? {
        (FORMAT, message) => {
            let mut identity =
                Identity::decode(message).map_err(|_| Error::Unreadable("the identity file".into()))?;
            identity.cluster.iter_mut().chain(&mut identity.latest).for_each(upgrade_description);
            Ok(identity)
        }
        (format, _) => Err(MigrationError::OtherFormat(format)),
    }
}

/// Keeps a node from starting on the folder meanwhile. A copy of a folder may lack the file.
fn lock_for_reading(old: &Path) -> Result<Option<fs::File>, MigrationError> {
    let Ok(lock) = fs::File::open(old.join("lock")) else { return Ok(None) };
    match lock.try_lock_shared() {
        Ok(()) => Ok(Some(lock)),
        Err(fs::TryLockError::WouldBlock) => Err(MigrationError::Running(old.into())),
        Err(fs::TryLockError::Error(error)) => Err(error.into()),
    }
}

/// Format 2 did not note when the topics last changed. The latest possible version makes every shard log them again.
fn upgrade_description(cluster: &mut Cluster) {
    cluster.topics_version = cluster.version;
}

fn convert(old: &Path, new: &Path, identity: Identity) -> Result<Migrated, MigrationError> {
    let folder = Folder::lock(new)?;
    folder.save_identity(&identity)?;
    let mut checkpoints = Checkpoints::open(old, &new.join("old-index"))?;
    let log = OldLog::read(&old.join("log"), checkpoints.replay_from()?, checkpoints.durable_lengths())?;

    // Every replica is judged before any is copied, which may take hours.
    let mut replicas = Vec::new();
    for replica in log.replicas() {
        let (space, unsettled) =
            (SpaceId(replica.space), |what| MigrationError::Unsettled(replica.shard, what));
        if replica.is_repairing || replica.discarded.is_some() {
            return Err(unsettled("a replica that is being repaired or lacks room"));
        }
        let summary = checkpoints.summary(space)?;
        let entries = log.entries_after(space, summary.as_ref().map_or(0, |summary| summary.index));
        if entries.clone().any(log::Entry::has_commands) {
            return Err(unsettled("calls that no checkpoint has yet"));
        }
        replicas.push((space, summary, entries));
    }

    let (mut opened, mut migrated) = (folder.open(Options::default())?, Migrated::default());
    for note in &log.notes {
        let mut note = Note { replay_from: None, ..note.clone() };
        note.cluster.iter_mut().for_each(upgrade_description);
        opened.buffer.append_note(&note.encode_to_vec());
    }
    for (space, summary, entries) in replicas {
        if let Some(summary) = summary {
            checkpoints.copy(space, &summary, &opened.store, &mut migrated)?;
        }
        entries.for_each(|entry| _ = opened.buffer.append_entry(entry.header, &entry.data));
        migrated.replicas += 1;
    }
    if let Some(batch) = opened.buffer.seal(log.mark) {
        opened.writer.write(batch)?;
    }
    Ok(migrated)
}
