//! The folder or bucket that holds one cluster's backups, those of the clusters restored from them, and the plans of those restores.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use prost::Message;
use runnel_proto::wire::Cluster;
use xxhash_rust::xxh3::xxh3_64;

use crate::folders::{create_folder, is_ignored};
use crate::format::{Manifest, ShardManifest};
use crate::objects::{Objects, split_url};
use crate::sealing::{seal, unseal};
use crate::{ArchiveKey, Error};

pub const BACKUPS: &str = "backups";

/// Where an archive is, and what opens it.
#[derive(Clone)]
pub struct Location {
    /// A folder, or `s3://BUCKET/PREFIX`.
    pub path: PathBuf,
    /// All backups of an archive have the same key, or none.
    pub key: Option<ArchiveKey>,
}

impl Location {
    pub(crate) fn is_folder(&self) -> bool {
        split_url(&self.path).is_none()
    }
}

/// See the module.
pub struct Archive {
    pub(crate) location: Location,
    pub(crate) objects: Objects,
}

/// The number that orders the backups, whatever the clocks of the machines that took them. `None` for any name but a backup's,
/// since other programs may keep theirs in the same folder, and a prune removes whatever has a number.
pub fn backup_number(name: &str) -> Option<u64> {
    let (number, random) = match Vec::from_iter(name.split('-'))[..] {
        [number, _, random] => (number, random),
        [number, _, random, _] if backup_identity(name).is_some() => (number, random),
        _ => return None,
    };
    let is_plain = number.bytes().all(|byte| byte.is_ascii_digit())
        && random.len() == 4
        && random.bytes().all(|byte| byte.is_ascii_hexdigit());
    backup_second(name).filter(|_| is_plain).and(number.parse().ok())
}

/// The second in which a backup was begun, in milliseconds since the Unix epoch. Its name outlasts its manifest.
pub fn backup_second(name: &str) -> Option<Range<u64>> {
    let mut text = name.split('-').nth(1).filter(|it| it.len() == 16 && it.is_ascii())?.to_owned();
    [(13, ':'), (11, ':'), (6, '-'), (4, '-')].into_iter().for_each(|(place, mark)| text.insert(place, mark));
    let start = humantime::parse_rfc3339(&text).ok()?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64;
    Some(start..start + 1_000)
}

/// Short hashes of a cluster's id and epoch. They end a backup's name, which outlasts its manifest.
#[derive(Clone, Copy, PartialEq)]
pub struct IdentityTag {
    id: u64,
    epoch: u64,
}

impl IdentityTag {
    pub fn of(cluster: &Cluster) -> IdentityTag {
        IdentityTag { id: short_hash(cluster.id), epoch: short_hash(cluster.epoch) }
    }

    /// Whether a restore or a salvage has put this cluster in the place of the tag's.
    pub fn is_replaced_by(self, cluster: &Cluster) -> bool {
        let has = |numbers: &[u64], hash: u64| numbers.iter().any(|&number| short_hash(number) == hash);
        has(&cluster.replaced_ids, self.id)
            || has(&[cluster.id], self.id) && has(&cluster.replaced_epochs, self.epoch)
    }
}

impl fmt::Display for IdentityTag {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:06x}{:06x}", self.id, self.epoch)
    }
}

fn short_hash(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes()) >> 40
}

/// Whose backup this is. The names of formats 6 and 7 do not say.
pub fn backup_identity(name: &str) -> Option<IdentityTag> {
    let text = name.split('-').nth(3).filter(|it| it.len() == 12)?;
    u64::from_str_radix(text, 16).ok().map(|both| IdentityTag { id: both >> 24, epoch: both & 0xff_ffff })
}

pub fn backup_folder(name: &str) -> String {
    format!("{BACKUPS}/{name}")
}

/// The backup that has written a file.
pub fn backup_of(file: &str) -> &str {
    file.split('/').nth(1).unwrap_or_default()
}

pub fn manifest_file(name: &str) -> String {
    format!("{BACKUPS}/{name}/manifest")
}

pub fn damage_mark(name: &str) -> String {
    format!("{BACKUPS}/{name}/damaged")
}

impl Archive {
    /// An archive that exists.
    pub fn open(location: &Location) -> Result<Archive, Error> {
        if !location.is_folder() || location.path.try_exists().map_err(Error::io(&location.path))? {
            let objects = Objects::open(&location.path)?;
            if objects.children("")?.iter().any(|name| name == BACKUPS) {
                return Ok(Archive { location: location.clone(), objects });
            }
        }
        Err(Error::Refused(format!(
            "{} holds no backup. Name what `runnel backup --to` was given. If you have copies of data folders, run that \
             command on them first",
            location.path.display()
        )))
    }

    /// An archive that exists, or a new one in a place that is empty or missing.
    pub fn open_or_create(location: &Location) -> Result<Archive, Error> {
        if location.is_folder() {
            create_folder(&location.path)?;
        }
        let objects = Objects::open(&location.path)?;
        let names = objects.children("")?;
        if !names.iter().any(|name| name == BACKUPS)
            && let Some(name) = names.iter().find(|name| !is_ignored(name))
        {
            let path = location.path.display();
            return Err(Error::Refused(format!(
                "{path} holds {name:?} and no backups; choose an empty folder"
            )));
        }
        Ok(Archive { location: location.clone(), objects })
    }

    /// As the operator has named it.
    pub fn path(&self) -> &Path {
        &self.location.path
    }

    /// Every file of a backup, with its size. Some tools store an empty object for a folder, which is listed like a file.
    pub(crate) fn backup_files(&self) -> Result<BTreeMap<String, u64>, Error> {
        let mut files = self.objects.sizes(BACKUPS)?;
        files.retain(|file, _| file.split('/').count() > 2);
        Ok(files)
    }

    /// The manifest of a backup that a [`Catalog`](crate::Catalog) lists.
    pub fn manifest(&self, name: &str) -> Result<Manifest, Error> {
        let (file, manifest) = (manifest_file(name), self.read_sealed::<Manifest>(&manifest_file(name))?);
        // Each backup writes all of its blocks, so the names of their files say whose manifest this is.
        let is_own = |shard: &ShardManifest| {
            let mut files = shard.blocks.iter().map(|block| shard.files.get(block.file as usize));
            files.all(|file| file.is_some_and(|file| backup_of(&file.name) == name))
        };
        match manifest.shards.iter().all(is_own) {
            true => Ok(manifest),
            false => Err(Error::damaged(&self.objects.path(&file), "is another backup's")),
        }
    }

    pub(crate) fn write_sealed(&self, name: &str, message: &impl Message, format: u32) -> Result<(), Error> {
        self.objects.put(name, seal(message, format, self.location.key.as_ref()))
    }

    /// Reads a plan, or the record of an erasure or a salvage. A bad sector there is damage, which every command can get past.
    pub(crate) fn read_record<T: Message + Default>(&self, name: &str) -> Result<T, Error> {
        self.read_sealed(name).map_err(|error| match error.is_bad_sector() {
            true => Error::damaged(&self.objects.path(name), "has a sector that can't be read"),
            false => error,
        })
    }

    fn read_sealed<T: Message + Default>(&self, name: &str) -> Result<T, Error> {
        unseal(&self.objects.get(name)?, self.location.key.as_ref(), &self.objects.path(name))
    }
}
