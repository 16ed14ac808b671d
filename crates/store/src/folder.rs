//! A node's data folder: who may use it, whose it is, and how it is put out of the way.
//!
//! A folder is blank only if it has neither an identity nor data. Every change here is atomic, or
//! is finished by the next [`Folder::lock`].

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use prost::Message;
use runnel_proto::versions::{DISK_FORMAT, FIRST_ROLLING_FORMAT, Misfit, Versions};
use runnel_proto::wire::Cluster;

use crate::disk::{Directory, free_bytes, private_file, sync_directory};
use crate::error::Error;
use crate::index::{Index, Lsm};
use crate::log::Secret;
use crate::options::Options;
use crate::place::{BUCKET_MARKS, FIRST_PLACE, Places, save_bucket_marks};
use crate::rescue::Rescue;
use crate::reserve::{RESERVE_FILE, Reserve};
use crate::store::{Opened, Store};

pub(crate) const LOCK: &str = "lock";
pub(crate) const IDENTITY: &str = "identity";
const NEW_IDENTITY: &str = "identity.new";
pub(crate) const LOG: &str = "log";
pub(crate) const INDEX: &str = "index";
/// While this file exists, no node starts on the folder. It says why.
const SUPERSEDED: &str = "superseded";
/// The name that format 5 gave to [`SUPERSEDED`].
const SUPERSEDED_IN_FORMAT_5: &str = "undone";
/// An empty file, which says that another machine has answered at this node's address. It is apart from the identity,
/// since that may be what is damaged.
const REPLACED: &str = "replaced";
/// An empty file, which is set aside together with the data. That place is then never deleted.
const IRREPLACEABLE: &str = "irreplaceable";
/// An empty file, while the index is in use although damage has been found in it.
const DAMAGED: &str = "damaged";
/// An empty file, while a node that has been removed deletes its data.
const DELETING: &str = "deleting";
const SET_ASIDE: &str = "set-aside";
/// In [`SET_ASIDE`]. While it exists, a move is unfinished.
const MOVING: &str = "moving";
/// In each place that has been set aside: the cluster's id and the version of its description at that time, in decimal.
const SET_ASIDE_AT: &str = "cluster-version";
/// A start that finds less free than this releases the reserve, since it may write before the store is open.
const START_BYTES: u64 = 1 << 20;
/// So many segments reach back beyond the last checkpoint.
const SEGMENTS_SEARCHED: usize = 24;

/// Whose a folder is.
#[derive(Clone, PartialEq, Message)]
pub struct Identity {
    /// Random, and chosen when the folder was blank.
    #[prost(fixed64, tag = "1")]
    pub disk: u64,
    /// The address by which the node is known.
    #[prost(string, tag = "2")]
    pub address: String,
    /// The cluster, once the node has founded or joined one.
    #[prost(message, optional, tag = "3")]
    pub cluster: Option<Cluster>,
    /// A later description, from when its members last changed.
    #[prost(message, optional, tag = "4")]
    pub latest: Option<Cluster>,
    /// The node has run with `--join`, so it may have admitted others.
    #[prost(bool, tag = "5")]
    pub had_join: bool,
    /// Random, and chosen when the folder was blank. Unlike `disk` it is never sent to anybody, since it keeps
    /// messages from passing for the log's own structure.
    #[prost(fixed64, tag = "6")]
    pub secret: u64,
    // Format 5 used tag 7, which is skipped.
    /// The addresses of the nodes that a restore has replaced with this one's cluster.
    #[prost(string, repeated, tag = "8")]
    pub replaced_addresses: Vec<String>,
    /// The clusters that the operator of that restore has named. A node of any other at those addresses is left alone.
    #[prost(fixed64, repeated, tag = "9")]
    pub named_ids: Vec<u64>,
}

impl Identity {
    fn to_file(&self, format: u32) -> Vec<u8> {
        let body = [&format.to_le_bytes()[..], &self.encode_to_vec()].concat();
        [&crc32fast::hash(&body).to_le_bytes()[..], &body].concat()
    }

    /// Checks an identity file of any format, and returns that format and the encoded identity.
    pub(crate) fn unseal(bytes: &[u8]) -> Result<(u32, &[u8]), Error> {
        let damaged = || Error::Damaged("the identity file fails its checksum".into());
        let (checksum, body) = bytes.split_first_chunk().ok_or_else(damaged)?;
        let (format, message) = body.split_first_chunk().ok_or_else(damaged)?;
        if u32::from_le_bytes(*checksum) != crc32fast::hash(body) {
            return Err(damaged());
        }
        Ok((u32::from_le_bytes(*format), message))
    }

    pub(crate) fn from_file(bytes: &[u8]) -> Result<Identity, Error> {
        let (found, message) = Identity::unseal(bytes)?;
        match DISK_FORMAT.agree(Versions::only(found)) {
            Err(Misfit::TooNew) => Err(Error::NewerFormat(found)),
            Err(Misfit::TooOld) => Err(Error::OlderFormat(found)),
            Ok(_) => Identity::decode(message).map_err(|_| Error::Unreadable("the identity file".into())),
        }
    }
}

/// A data folder that no other process uses for as long as this value lives.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    reserve: Arc<Reserve>,
    lock: fs::File,
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Closing would leave the lock to a child process that has been forked and has not yet started its program.
        _ = self.lock.unlock();
    }
}

impl Folder {
    /// Takes a folder, and creates it if need be.
    pub fn lock(path: impl AsRef<Path>) -> Result<Folder, Error> {
        let path = std::path::absolute(path)?;
        if !path.try_exists()? {
            create_private_directory(&path)?;
        }
        if !path.join(IDENTITY).try_exists()? {
            sync_ancestors(&path)?;
        }
        refuse_foreign(&path)?;
        refuse_other_format(&path)?;
        for name in [IDENTITY, NEW_IDENTITY, SET_ASIDE] {
            if_present(close_to_others(&path.join(name)))?;
        }

        let mut lock = fs::File::options().create(true).append(true).open(path.join(LOCK))?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(fs::TryLockError::Error(error)) => return Err(error.into()),
            Err(fs::TryLockError::WouldBlock) => {
                let holder = String::from_utf8_lossy(&fs::read(path.join(LOCK))?).trim().to_owned();
                return Err(Error::Locked { path, holder });
            }
        }
        let reserve = Arc::new(Reserve::in_folder(&path));
        if free_bytes(&path)? < START_BYTES {
            reserve.make_room();
        }
        // The process id only serves an error message, so a disk without room for it must not stop the start.
        let _ = lock.set_len(0).and_then(|()| writeln!(lock, "{}", std::process::id()));

        let folder = Folder { path, reserve, lock };
        if folder.path.join(SET_ASIDE).join(MOVING).try_exists()? {
            folder.set_aside()?;
        }
        Ok(folder)
    }

    /// Whose the folder is, or `None` if it is blank.
    pub fn identity(&self) -> Result<Option<Identity>, Error> {
        match self.read_identity()? {
            None if self.holds_files(LOG)? || self.holds_files(INDEX)? => {
                Err(Error::Damaged("it holds data but no identity file".into()))
            }
            identity => Ok(identity),
        }
    }

    fn read_identity(&self) -> Result<Option<Identity>, Error> {
        let bytes = if_present(fs::read(self.path.join(IDENTITY)));
        let bytes = bytes.map_err(|error| Error::reading("the identity file", error))?;
        bytes.map(|bytes| Identity::from_file(&bytes)).transpose()
    }

    fn holds_files(&self, name: &str) -> io::Result<bool> {
        Ok(if_present(fs::read_dir(self.path.join(name)))?.is_some_and(|mut files| files.next().is_some()))
    }

    /// Notes that the cluster has gone on without what this folder has, so that no node may start on it again.
    pub fn mark_superseded(&self, why: &str) -> Result<(), Error> {
        let mut file = self.reserve.retry(|| fs::File::create(self.path.join(SUPERSEDED)))?;
        // The name alone is enough, and needs less room.
        let _ = file.write_all(why.as_bytes()).and_then(|()| file.sync_all());
        Ok(sync_directory(&self.path)?)
    }

    /// What [`Folder::mark_superseded`] has noted, if anything.
    pub fn why_superseded(&self) -> Result<Option<String>, Error> {
        for name in [SUPERSEDED, SUPERSEDED_IN_FORMAT_5] {
            if let Some(why) = if_present(fs::read(self.path.join(name)))? {
                return Ok(Some(String::from_utf8_lossy(&why).into()));
            }
        }
        Ok(None)
    }

    /// Notes that another machine has answered in the place of this folder's node.
    pub fn mark_replaced(&self) -> Result<(), Error> {
        self.create_mark(REPLACED)
    }

    /// Whether [`Folder::mark_replaced`] has been called, by any process, and has not been taken back.
    pub fn is_marked_replaced(&self) -> Result<bool, Error> {
        Ok(self.path.join(REPLACED).try_exists()?)
    }

    /// Takes back [`Folder::mark_replaced`].
    pub fn unmark_replaced(&self) -> Result<(), Error> {
        if_present(fs::remove_file(self.path.join(REPLACED)))?;
        Ok(sync_directory(&self.path)?)
    }

    /// Notes that the data may have the only copy of some messages, and must be kept if it is ever set aside.
    pub fn mark_irreplaceable(&self) -> Result<(), Error> {
        self.create_mark(IRREPLACEABLE)
    }

    /// Whether [`Folder::mark_irreplaceable`] has been called for the data that the folder has now.
    pub fn is_marked_irreplaceable(&self) -> Result<bool, Error> {
        Ok(self.path.join(IRREPLACEABLE).try_exists()?)
    }

    /// Notes that the data stays in use in spite of damage.
    pub fn mark_damaged(&self) -> Result<(), Error> {
        self.create_mark(DAMAGED)
    }

    /// Whether [`Folder::mark_damaged`] has been called, by any process, and has not been taken back.
    pub fn is_marked_damaged(&self) -> Result<bool, Error> {
        Ok(self.path.join(DAMAGED).try_exists()?)
    }

    /// Takes back [`Folder::mark_damaged`]. A crash may undo that, which only prolongs the doubt.
    pub fn unmark_damaged(&self) -> Result<(), Error> {
        if_present(fs::remove_file(self.path.join(DAMAGED)))?;
        Ok(())
    }

    /// Whether [`StoppedFolder::mark_backed_up`](crate::StoppedFolder::mark_backed_up) has been called for this cluster.
    pub fn is_marked_backed_up(&self, cluster: &Cluster) -> Result<bool, Error> {
        Ok(self.path.join(backup_mark(cluster)).try_exists()?)
    }

    fn create_mark(&self, name: &str) -> Result<(), Error> {
        self.reserve.retry(|| private_file().create(true).truncate(true).open(self.path.join(name)))?;
        Ok(sync_directory(&self.path)?)
    }

    /// Where the folder is, and where it was when this was first called.
    pub fn places(&self) -> Places {
        // A full disk must not stop the start.
        Places::of(&self.path).unwrap_or_default()
    }

    /// What [`Folder::save_bucket_marks`] has saved. Without it the folder passes for a copy, which is the safe mistake.
    pub fn bucket_marks(&self) -> Vec<u8> {
        fs::read(self.path.join(BUCKET_MARKS)).unwrap_or_default()
    }

    /// Durably notes the marks that the node may have left in its bucket.
    pub fn save_bucket_marks(&self, marks: &[u8]) -> io::Result<()> {
        save_bucket_marks(&self.path, marks)
    }

    /// Replaces the identity, atomically and durably. A blank folder needs one before it is opened.
    /// This stamps the folder with the format that the identity's descriptions require, and never lowers its stamp.
    pub fn save_identity(&self, identity: &Identity) -> Result<(), Error> {
        let required = identity.cluster.iter().chain(&identity.latest).map(Cluster::stamp);
        let format = required.chain(self.stamp()?).fold(FIRST_ROLLING_FORMAT, u32::max);
        let mut file = private_file().create(true).truncate(true).open(self.path.join(NEW_IDENTITY))?;
        file.write_all(&identity.to_file(format))?;
        file.sync_all()?;
        fs::rename(self.path.join(NEW_IDENTITY), self.path.join(IDENTITY))?;
        Ok(sync_directory(&self.path)?)
    }

    /// Recovers the store that is in the folder, or makes an empty one.
    pub fn open(&self, options: Options) -> Result<Opened, Error> {
        self.stamp_format()?;
        for name in [LOG, INDEX] {
            create_private_directory(&self.path.join(name))?;
        }
        sync_directory(&self.path)?;
        let mut index = Lsm::open(&self.path.join(INDEX), options.index_cache_bytes)?;
        index.avoids_old_tables = options.avoids_old_tables;
        Store::open(Directory(self.path.join(LOG), self.reserve.clone()), index, self.secret()?, options)
    }

    /// Stamps the folder before anything is stored in it, so that an earlier release refuses it at the start, and not halfway through a log.
    fn stamp_format(&self) -> Result<(), Error> {
        match self.read_identity()? {
            Some(identity) if self.has_earlier_format()? => self.save_identity(&identity),
            _ => Ok(()),
        }
    }

    /// Whether the folder is of a release that can't run beside this one, and can still open it. Opening it or saving an identity ends that.
    pub fn has_earlier_format(&self) -> Result<bool, Error> {
        has_earlier_format(&self.path)
    }

    /// The format that a release must read in order to open the folder. Nothing if it has no intact identity.
    pub fn stamp(&self) -> Result<Option<u32>, Error> {
        read_stamp(&self.path)
    }

    fn secret(&self) -> Result<Secret, Error> {
        Ok(Secret(self.read_identity()?.unwrap_or_default().secret))
    }

    /// Runs `serve`, during which the store's writes wait for room on a full disk instead of failing.
    /// Afterwards they fail, so that the threads that make them can end.
    pub fn waiting_for_room<T>(&self, serve: impl FnOnce() -> T) -> T {
        self.reserve.allow_waiting(true);
        let result = serve();
        self.reserve.allow_waiting(false);
        result
    }

    /// Leaves the folder blank, and what it held in `set-aside/N`, which it names. Every part of
    /// the store must have been dropped first.
    pub fn set_aside(&self) -> Result<PathBuf, Error> {
        let aside = self.path.join(SET_ASIDE);
        let moving = aside.join(MOVING);
        create_private_directory(&aside)?;
        fs::create_dir_all(&moving)?;
        sync_directory(&aside)?;
        sync_directory(&self.path)?;
        for name in [IDENTITY, LOG, INDEX, IRREPLACEABLE, DAMAGED] {
            if_present(fs::rename(self.path.join(name), moving.join(name)))?;
        }
        sync_directory(&moving)?;
        sync_directory(&self.path)?;

        let place = next_place(&aside)?;
        fs::rename(moving, &place)?;
        sync_directory(&aside)?;
        Ok(place)
    }

    /// Leaves the folder blank, and deletes what it held. Every part of the store must have been dropped first.
    pub fn erase(&self) -> Result<(), Error> {
        fs::remove_dir_all(self.set_aside()?)?;
        // It stays if it has older places.
        let _ = fs::remove_dir(self.path.join(SET_ASIDE));
        Ok(())
    }

    /// Deletes the index and the log, and keeps the identity. Every part of the store must have been dropped first.
    pub fn delete_data(&self) -> Result<(), Error> {
        self.create_mark(DELETING)?;
        self.finish_deleting_data()
    }

    /// Finishes a [`Folder::delete_data`] that was interrupted, if there was one.
    pub fn finish_deleting_data(&self) -> Result<(), Error> {
        if self.path.join(DELETING).try_exists()? {
            for name in [LOG, INDEX] {
                if_present(fs::remove_dir_all(self.path.join(name)))?;
            }
            sync_directory(&self.path)?;
            fs::remove_file(self.path.join(DELETING))?;
        }
        Ok(())
    }

    /// Moves the index and the older segments to `set-aside/N`, which it names, and keeps the identity and the recent log. It fails as
    /// damaged, and changes nothing, unless those are intact. Every part of the store must have been dropped first.
    pub fn set_checkpoints_aside(&self, options: Options) -> Result<PathBuf, Error> {
        self.identity()?;
        let (log, index) = (self.path.join(LOG), self.path.join(INDEX));
        let open_index = || Lsm::open(&index, options.index_cache_bytes);
        let old_index = open_index().ok();
        let disk = Directory(log.clone(), self.reserve.clone());
        let rescue =
            Rescue::plan(&disk, old_index.as_ref().map(|index| index as &dyn Index), self.secret()?)?;
        drop(old_index);

        let aside = self.path.join(SET_ASIDE);
        create_private_directory(&aside)?;
        let place = next_place(&aside)?;
        fs::create_dir_all(place.join(LOG))?;
        // This shows whose the data is, if a crash comes before the note. A link takes no room.
        let _ = fs::hard_link(self.path.join(IDENTITY), place.join(IDENTITY));
        if self.is_marked_irreplaceable()? {
            self.reserve
                .retry(|| private_file().create(true).truncate(true).open(place.join(IRREPLACEABLE)))?;
        }
        for directory in [&place, &aside, &self.path] {
            sync_directory(directory)?;
        }
        for name in names(&log)?.into_iter().filter(|name| rescue.gives_up(name)) {
            fs::rename(log.join(&name), place.join(LOG).join(&name))?;
        }
        if_present(fs::rename(&index, place.join(INDEX)))?;
        self.unmark_damaged()?;
        create_private_directory(&index)?;
        for directory in [&place.join(LOG), &place, &log, &self.path] {
            sync_directory(directory)?;
        }
        rescue.finish(&open_index()?).map(|()| place)
    }

    /// Whether the folder's data is known to be this cluster's. A node whose identity is damaged has only been told by
    /// other nodes which cluster they belong to, so it looks for that cluster's random id in the newest segments.
    /// Every checkpoint writes the id to the log.
    pub fn belongs_to(&self, cluster: &Cluster) -> bool {
        if let Ok(Some(identity)) = self.read_identity() {
            return identity.cluster.is_none_or(|own| own.id == cluster.id);
        }
        let (log, id) = (self.path.join(LOG), cluster.id.to_le_bytes());
        let mut segments = names(&log).unwrap_or_default();
        segments.retain(|name| name.ends_with(".log"));
        segments.sort_unstable();
        let has_id = |name| fs::read(log.join(name)).is_ok_and(|it| it.windows(id.len()).any(|it| it == id));
        segments.iter().rev().take(SEGMENTS_SEARCHED).any(has_id)
    }

    /// Notes in a `place` that has just been set aside which description of the cluster was the latest then.
    pub fn date_set_aside(&self, place: &Path, cluster: &Cluster) {
        // Without the note, the place is taken to be older than any salvage, and is ours only if its identity says so.
        // So a full disk or a crash loses nothing.
        let note = format!("{} {}", cluster.id, cluster.version);
        let _ = self.reserve.retry(|| fs::write(place.join(SET_ASIDE_AT), &note));
    }

    /// Whether anything has been set aside, and not deleted. A folder that can't be read is taken to have something.
    pub fn has_set_aside(&self) -> bool {
        self.holds_files(SET_ASIDE).unwrap_or(true)
    }

    /// Deletes what has been set aside, once other replicas are known to have all that their shards have committed.
    /// That says nothing of another cluster's data, or of what a shard had before a salvage. Those stay, and are returned.
    /// So does whatever can't be proved to be this cluster's, or has been [marked](Folder::mark_irreplaceable).
    pub fn discard_set_aside(&self, cluster: &Cluster) -> Result<Vec<PathBuf>, Error> {
        let salvaged_at = cluster.shards.iter().map(|shard| shard.salvaged_version).max().unwrap_or(0);
        let (aside, mut kept) = (self.path.join(SET_ASIDE), Vec::new());
        for place in if_present(names(&aside))?.unwrap_or_default().iter().map(|name| aside.join(name)) {
            let note = fs::read_to_string(place.join(SET_ASIDE_AT)).unwrap_or_default();
            let (id, version) = note.split_once(' ').unwrap_or_default();
            let is_foreign =
                id.parse().map_or_else(|_| !has_identity_of(&place, cluster), |id: u64| id != cluster.id);
            // A place that can't be looked into, such as an operator's file, is kept.
            let is_irreplaceable = place.join(IRREPLACEABLE).try_exists().unwrap_or(true);
            if is_foreign || is_irreplaceable || version.parse().unwrap_or(0) < salvaged_at {
                kept.push(place);
            } else {
                // The proof goes last, or a crash would leave data that is never deleted.
                for name in [LOG, INDEX] {
                    if_present(fs::remove_dir_all(place.join(name)))?;
                }
                fs::remove_dir_all(place)?;
            }
        }
        if kept.is_empty() {
            if_present(fs::remove_dir_all(aside))?;
        }
        Ok(kept)
    }
}

/// The name of an empty file, which says that the folder has been backed up. It has the cluster's id, since the folder may be
/// emptied and join another. The dot has earlier releases accept it in a folder that is otherwise blank.
pub(crate) fn backup_mark(cluster: &Cluster) -> String {
    format!(".backed-up-{:016x}", cluster.id)
}

/// Whether a place that has been set aside has an intact identity of this cluster, or of a node that never had one.
fn has_identity_of(place: &Path, cluster: &Cluster) -> bool {
    let identity = Identity::from_file(&fs::read(place.join(IDENTITY)).unwrap_or_default());
    identity.is_ok_and(|identity| identity.cluster.is_none_or(|own| own.id == cluster.id))
}

fn create_private_directory(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    close_to_others(path)
}

/// Closes a file or a directory to other users, whatever the umask is and whatever a restore has left.
fn close_to_others(path: &Path) -> io::Result<()> {
    let mode = path.metadata()?.mode();
    if mode & 0o077 != 0
        && let Err(error) = fs::set_permissions(path, fs::Permissions::from_mode(mode & 0o700))
    {
        // It may be another user's, as on a volume that is shared through a group.
        tracing::warn!(%error, "other users of this machine may be able to read {}", path.display());
    }
    Ok(())
}

/// The first unused number in the folder of what has been set aside, as a path.
fn next_place(aside: &Path) -> io::Result<PathBuf> {
    let earlier = names(aside)?.iter().filter_map(|name| name.parse::<u32>().ok()).max();
    Ok(aside.join((u64::from(earlier.unwrap_or(0)) + 1).to_string()))
}

/// Makes the path to a blank data folder durable. Any directory on it may have just been created, by this
/// process, by one that was killed, or by an operator, and a power cut would take the whole folder with it.
fn sync_ancestors(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let device = folder.metadata()?.dev();
    for ancestor in folder.ancestors().skip(1) {
        if ancestor.metadata()?.dev() != device {
            break;
        }
        match sync_directory(ancestor) {
            // A node may be allowed to pass through a directory that it may not open.
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            result => result?,
        }
    }
    Ok(())
}

/// A mistyped `--data` must not scatter files among somebody's own.
fn refuse_foreign(path: &Path) -> Result<(), Error> {
    let names = names(path)?;
    if names.iter().any(|name| name == IDENTITY || name == SET_ASIDE) {
        return Ok(());
    }
    let expected = |name: &str| {
        [
            LOCK,
            NEW_IDENTITY,
            LOG,
            INDEX,
            RESERVE_FILE,
            REPLACED,
            IRREPLACEABLE,
            FIRST_PLACE,
            BUCKET_MARKS,
            "lost+found",
        ]
        .contains(&name)
    };
    match names.into_iter().find(|name| !expected(name) && !name.starts_with('.')) {
        Some(file) => Err(Error::Foreign { path: path.to_owned(), file }),
        None => Ok(()),
    }
}

fn read_stamp(folder: &Path) -> Result<Option<u32>, Error> {
    let bytes = if_present(fs::read(folder.join(IDENTITY)))?;
    Ok(bytes.and_then(|bytes| Some(Identity::unseal(&bytes).ok()?.0)))
}

pub(crate) fn has_earlier_format(folder: &Path) -> Result<bool, Error> {
    Ok(read_stamp(folder)? < Some(FIRST_ROLLING_FORMAT))
}

/// Nothing may be touched in a folder of another format, not even its lock or an unfinished move.
fn refuse_other_format(path: &Path) -> Result<(), Error> {
    let bytes = fs::read(path.join(IDENTITY)).map_err(|error| Error::reading("the identity file", error));
    // A file that is missing counts as damage too.
    match bytes.and_then(|bytes| Identity::from_file(&bytes)) {
        Ok(_) | Err(Error::Damaged(_)) => Ok(()),
        Err(error) => Err(error),
    }
}

fn names(path: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

pub(crate) fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn an_identity_round_trips_and_no_flip_or_cut_passes(disk: u64, address: String, at: prop::sample::Index) {
            let identity = Identity { disk, address, cluster: Some(Cluster { id: 7, ..Cluster::default() }), ..Identity::default() };
            let mut bytes = identity.to_file(DISK_FORMAT.newest);
            prop_assert_eq!(Identity::from_file(&bytes).unwrap(), identity);

            let bit = at.index(bytes.len() * 8);
            prop_assert!(matches!(Identity::from_file(&bytes[..bit / 8]), Err(Error::Damaged(_))));
            bytes[bit / 8] ^= 1 << (bit % 8);
            prop_assert!(matches!(Identity::from_file(&bytes), Err(Error::Damaged(_))));
        }
    }

    #[test]
    fn opening_stamps_a_folder_of_an_earlier_format_and_no_later_save_undoes_that() {
        let directory = tempfile::tempdir().unwrap();
        let (file, identity) = (directory.path().join(IDENTITY), Identity { disk: 7, ..Identity::default() });
        fs::write(&file, identity.to_file(DISK_FORMAT.oldest)).unwrap();

        let folder = Folder::lock(directory.path()).unwrap();
        assert_eq!(fs::read(&file).unwrap(), identity.to_file(DISK_FORMAT.oldest));
        folder.open(Options::default()).unwrap();
        assert_eq!(fs::read(&file).unwrap(), identity.to_file(FIRST_ROLLING_FORMAT));
        folder.save_identity(&identity).unwrap();
        assert_eq!(fs::read(&file).unwrap(), identity.to_file(FIRST_ROLLING_FORMAT));
    }

    #[test]
    fn a_folder_is_stamped_only_when_its_cluster_requires_that_and_then_for_good() {
        let (directory, newest) = (tempfile::tempdir().unwrap(), DISK_FORMAT.newest);
        for (required_format, stamp) in [(newest - 1, newest - 1), (newest, newest), (newest - 1, newest)] {
            let folder = Folder::lock(directory.path()).unwrap();
            let latest = Some(Cluster { required_format, ..Cluster::default() });
            folder.save_identity(&Identity { latest, ..Identity::default() }).unwrap();
            folder.open(Options::default()).unwrap();
            assert_eq!(folder.stamp().unwrap(), Some(stamp));
        }
    }

    #[test]
    fn another_format_is_not_taken_for_damage() {
        let read = |format| Identity::from_file(&Identity::default().to_file(format));
        assert!(matches!(read(DISK_FORMAT.newest + 1), Err(Error::NewerFormat(_))));
        assert!(matches!(read(DISK_FORMAT.oldest - 1), Err(Error::OlderFormat(_))));
    }
}
