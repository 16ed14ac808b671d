//! The folder or bucket that holds one cluster's backups, those of the clusters restored from them, and the plans of those restores.

use std::path::{Path, PathBuf};

use prost::Message;
use runnel_proto::NodeId;

use crate::folders::{create_folder, is_ignored};
use crate::format::{Manifest, Plan};
use crate::objects::{Objects, split_url};
use crate::sealing::{seal, unseal};
use crate::{ArchiveKey, Error};

pub const BACKUPS: &str = "backups";
const PLANS: &str = "plans";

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
    location: Location,
    pub(crate) objects: Objects,
}

/// The number that orders the backups, whatever the clocks of the machines that took them.
pub fn backup_number(name: &str) -> Option<u64> {
    let (number, rest) = name.split_once('-')?;
    number.parse().ok().filter(|_| rest.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-'))
}

pub fn backup_folder(name: &str) -> String {
    format!("{BACKUPS}/{name}")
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

    /// The names of the backups that were finished, oldest first.
    pub fn backups(&self) -> Result<Vec<String>, Error> {
        let names = self.backup_folders()?;
        let finished = self.objects.exist(names.iter().map(|name| manifest_file(name)))?;
        Ok(names
            .into_iter()
            .zip(finished)
            .filter_map(|(name, is_finished)| is_finished.then_some(name))
            .collect())
    }

    /// The names of the backups after the last finished one, which are under way or were interrupted, oldest first.
    pub fn unfinished(&self) -> Result<Vec<String>, Error> {
        let last = self.backups()?.last().and_then(|name| backup_number(name));
        Ok(self.backup_folders()?.into_iter().filter(|name| backup_number(name) > last).collect())
    }

    /// The names of all backups that have a folder, oldest first. A pruned one keeps the packs that later ones use.
    pub(crate) fn backup_folders(&self) -> Result<Vec<String>, Error> {
        let mut names = self.objects.children(BACKUPS)?;
        names.retain(|name| backup_number(name).is_some());
        names.sort_by_key(|name| backup_number(name));
        Ok(names)
    }

    /// A backup's manifest.
    pub fn manifest(&self, name: &str) -> Result<Manifest, Error> {
        if backup_number(name).is_none() || !self.objects.exists(manifest_file(name))? {
            let why = match self.backup_folders()?.iter().any(|known| known == name) {
                true => "was never finished, has been pruned, or has lost its manifest",
                false => "does not exist",
            };
            return Err(Error::Refused(format!("the backup {name:?} in {} {why}", self.path().display())));
        }
        self.read_sealed(&manifest_file(name))
    }

    /// Whether the last [`verify`](crate::verify) of a backup has found damage.
    pub fn is_marked_damaged(&self, name: &str) -> Result<bool, Error> {
        self.objects.exists(damage_mark(name))
    }

    /// The backups whose manifests can be read, newest first. A damaged backup must not keep an operator from taking or
    /// restoring another.
    pub(crate) fn intact_manifests(
        &self,
    ) -> Result<impl Iterator<Item = Result<(String, Manifest), Error>>, Error> {
        Ok(self.backups()?.into_iter().rev().filter_map(|name| {
            match self.read_sealed(&manifest_file(&name)) {
                Err(Error::Damaged { .. }) => None,
                manifest => Some(manifest.map(|manifest| (name, manifest))),
            }
        }))
    }

    /// Every plan that has been made.
    pub fn plans(&self) -> Result<Vec<Plan>, Error> {
        let is_plan = |name: &String| name.bytes().all(|byte| byte.is_ascii_hexdigit());
        let names = self.objects.children(PLANS)?.into_iter().filter(is_plan);
        names.map(|name| self.read_sealed(&format!("{PLANS}/{name}"))).collect()
    }

    pub(crate) fn save_plan(&self, plan: &Plan) -> Result<(), Error> {
        self.write_sealed(&format!("{PLANS}/{}", plan.name()), plan)
    }

    pub(crate) fn is_restored(&self, plan: &Plan, node: NodeId) -> Result<bool, Error> {
        self.objects.exists(restored_mark(plan, node))
    }

    pub(crate) fn mark_restored(&self, plan: &Plan, node: NodeId) -> Result<(), Error> {
        self.objects.put(&restored_mark(plan, node), Vec::new())
    }

    pub(crate) fn write_sealed(&self, name: &str, message: &impl Message) -> Result<(), Error> {
        self.objects.put(name, seal(message, self.location.key.as_ref()))
    }

    fn read_sealed<T: Message + Default>(&self, name: &str) -> Result<T, Error> {
        unseal(&self.objects.get(name)?, self.location.key.as_ref(), &self.objects.path(name))
    }
}

fn restored_mark(plan: &Plan, node: NodeId) -> String {
    format!("{PLANS}/{}.node-{node}", plan.name())
}
