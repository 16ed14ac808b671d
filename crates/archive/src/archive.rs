//! The folder that holds one cluster's backups, those of the clusters restored from them, and the plans of those restores.
//!
//! Every file is written once under a name of its own, so the same layout will serve in an object store.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use prost::Message;
use runnel_proto::versions::{DISK_FORMAT, Versions};
use runnel_proto::{NodeId, ShardId};
use xxhash_rust::xxh3::xxh3_64;

use crate::Error;
use crate::format::{Manifest, Plan};

const BACKUPS: &str = "backups";
const PLANS: &str = "plans";
const MANIFEST: &str = "manifest";

/// See the module.
#[derive(Clone, Debug)]
pub struct Archive(PathBuf);

impl Archive {
    /// An archive that exists.
    pub fn open(path: &Path) -> Result<Archive, Error> {
        if !names(path)?.iter().any(|name| name == BACKUPS) {
            return Err(Error::Refused(format!(
                "{} holds no backup. Name the folder that `runnel backup --to` was given. If you have copies of data \
                 folders, run that command on them first",
                path.display()
            )));
        }
        Ok(Archive(path.into()))
    }

    /// An archive that exists, or a new one in a folder that is empty or missing.
    pub fn open_or_create(path: &Path) -> Result<Archive, Error> {
        let names = names(path)?;
        if !names.iter().any(|name| name == BACKUPS)
            && let Some(name) = names.iter().find(|name| !is_ignored(name))
        {
            let path = path.display();
            return Err(Error::Refused(format!(
                "{path} holds {name:?} and no backups; choose an empty folder"
            )));
        }
        create_folder(&path.join(BACKUPS))?;
        Ok(Archive(path.into()))
    }

    /// Its folder.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The names of the backups that were finished, oldest first.
    pub fn backups(&self) -> Result<Vec<String>, Error> {
        self.list(true)
    }

    /// The names of the backups that are under way or were interrupted, oldest first.
    pub fn unfinished(&self) -> Result<Vec<String>, Error> {
        self.list(false)
    }

    fn list(&self, is_finished: bool) -> Result<Vec<String>, Error> {
        let mut listed = Vec::new();
        for name in names(&self.0.join(BACKUPS))? {
            let folder = self.0.join(BACKUPS).join(&name);
            if folder.is_dir() && exists(&folder.join(MANIFEST))? == is_finished {
                listed.push(name);
            }
        }
        Ok(listed)
    }

    /// A backup's manifest.
    pub fn manifest(&self, name: &str) -> Result<Manifest, Error> {
        if !self.backups()?.iter().any(|known| known == name) {
            let why = match self.unfinished()?.iter().any(|known| known == name) {
                true => "was never finished, or has lost its manifest",
                false => "does not exist",
            };
            return Err(Error::Refused(format!("the backup {name:?} in {} {why}", self.0.display())));
        }
        read_sealed(&self.0.join(BACKUPS).join(name).join(MANIFEST))
    }

    /// The manifests that can be read. A damaged backup must not keep an operator from taking or restoring another.
    pub(crate) fn intact_manifests(&self) -> Result<impl Iterator<Item = Manifest> + '_, Error> {
        let read = |name| read_sealed(&self.0.join(BACKUPS).join(name).join(MANIFEST)).ok();
        Ok(self.backups()?.into_iter().filter_map(read))
    }

    /// Begins a backup at a time in milliseconds since the Unix epoch.
    pub fn begin(&self, now: u64) -> Result<Draft, Error> {
        // The number orders the backups whatever the clocks of the machines that took them.
        let number = |name: &String| name.split_once('-')?.0.parse::<u64>().ok();
        let next = names(&self.0.join(BACKUPS))?.iter().filter_map(number).max().unwrap_or(0) + 1;
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(now));
        let name = format!("{next:06}-{}", time.to_string().replace(['-', ':'], ""));
        let folder = self.0.join(BACKUPS).join(&name);
        fs::DirBuilder::new().mode(0o700).create(&folder).map_err(Error::io(&folder))?;
        Ok(Draft { root: self.0.clone(), name, is_finished: false })
    }

    /// Every plan that has been made.
    pub fn plans(&self) -> Result<Vec<Plan>, Error> {
        let names = names(&self.0.join(PLANS))?.into_iter().filter(|name| !name.contains('.'));
        names.map(|name| read_sealed(&self.0.join(PLANS).join(name))).collect()
    }

    pub(crate) fn save_plan(&self, plan: &Plan) -> Result<(), Error> {
        create_folder(&self.0.join(PLANS))?;
        write_sealed(&self.0.join(PLANS).join(plan.name()), plan)
    }

    pub(crate) fn is_restored(&self, plan: &Plan, node: NodeId) -> Result<bool, Error> {
        exists(&self.restored_mark(plan, node))
    }

    pub(crate) fn mark_restored(&self, plan: &Plan, node: NodeId) -> Result<(), Error> {
        create_private(&self.restored_mark(plan, node))?;
        sync_folder(&self.0.join(PLANS))
    }

    fn restored_mark(&self, plan: &Plan, node: NodeId) -> PathBuf {
        self.0.join(PLANS).join(format!("{}.node-{node}", plan.name()))
    }
}

/// A backup that is being written. Its files are removed if it is dropped unfinished.
pub struct Draft {
    root: PathBuf,
    name: String,
    is_finished: bool,
}

impl Draft {
    pub(crate) fn root(&self) -> &Path {
        &self.root
    }

    pub(crate) fn file_prefix(&self, shard: ShardId) -> String {
        format!("{BACKUPS}/{}/{shard}-", self.name)
    }

    fn folder(&self) -> PathBuf {
        self.root.join(BACKUPS).join(&self.name)
    }

    /// Writes the manifest, once every shard's writer has finished, and gives the backup's name.
    pub fn finish(mut self, manifest: &Manifest) -> Result<String, Error> {
        sync_folder(&self.folder())?;
        write_sealed(&self.folder().join(MANIFEST), manifest)?;
        sync_folder(&self.root.join(BACKUPS))?;
        self.is_finished = true;
        Ok(self.name.clone())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_finished {
            // The manifest goes first, in case the rest can't be removed. Without it, what remains only takes room.
            let _ = fs::remove_file(self.folder().join(MANIFEST));
            let _ = fs::remove_dir_all(self.folder());
        }
    }
}

fn write_sealed(path: &Path, message: &impl Message) -> Result<(), Error> {
    let body = [&DISK_FORMAT.newest.to_le_bytes()[..], &message.encode_to_vec()].concat();
    let unfinished = path.with_extension("new");
    let mut file = create_private(&unfinished)?;
    file.write_all(&[&xxh3_64(&body).to_le_bytes()[..], &body].concat())
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(&unfinished, path))
        .map_err(Error::io(path))?;
    sync_folder(path.parent().expect("it is in the archive"))
}

fn read_sealed<T: Message + Default>(path: &Path) -> Result<T, Error> {
    let bytes = fs::read(path).map_err(Error::reading(path))?;
    let (format, message) = bytes
        .split_first_chunk()
        .filter(|(hash, body)| u64::from_le_bytes(**hash) == xxh3_64(body))
        .and_then(|(_, body)| body.split_first_chunk())
        .ok_or_else(|| Error::damaged(path, "fails its checksum"))?;
    let format = u32::from_le_bytes(*format);
    if DISK_FORMAT.agree(Versions::only(format)).is_err() {
        return Err(Error::Refused(format!(
            "{} has format {format}, and this runnel reads format {DISK_FORMAT}. Use the release that wrote it",
            path.display()
        )));
    }
    T::decode(message).map_err(|_| Error::damaged(path, "can't be decoded"))
}

/// What a file system or a file browser leaves in a folder that its owner calls empty.
pub fn is_ignored(name: &str) -> bool {
    name == "lost+found" || name.starts_with('.')
}

/// The sorted names in a folder, which may be missing.
pub fn names(folder: &Path) -> Result<Vec<String>, Error> {
    let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
    match fs::read_dir(folder).and_then(|entries| entries.map(name).collect::<io::Result<Vec<_>>>()) {
        Ok(mut names) => {
            names.sort_unstable();
            Ok(names)
        }
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(Error::io(folder)(error)),
    }
}

fn exists(path: &Path) -> Result<bool, Error> {
    path.try_exists().map_err(Error::io(path))
}

/// Creates a file that only this user can open. The name must be unused.
pub fn create_private(path: &Path) -> Result<fs::File, Error> {
    fs::File::options().write(true).create_new(true).mode(0o600).open(path).map_err(Error::io(path))
}

/// Creates a folder and its missing ancestors, durably and closed to other users.
pub fn create_folder(path: &Path) -> Result<(), Error> {
    let path = std::path::absolute(path).map_err(Error::io(path))?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&path).map_err(Error::io(&path))?;
    path.ancestors().skip(1).take(missing).try_for_each(sync_folder)
}

pub fn sync_folder(path: &Path) -> Result<(), Error> {
    fs::File::open(path).and_then(|folder| folder.sync_all()).map_err(Error::io(path))
}
