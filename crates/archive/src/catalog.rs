//! An archive's backups as one listing shows them, and what each is worth. Every command judges backups by this.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;

use crate::archive::{backup_number, backup_of, damage_mark, manifest_file};
use crate::format::Manifest;
use crate::{Archive, Error, READING_THREADS, ordering, with_threads};

/// What is known of a finished backup without reading its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It is of one moment, and has everything that was acknowledged before.
    Complete,
    /// It lacks shards or messages, or may.
    Incomplete,
    /// A backup with a lower number or of an earlier release has a later state, or is of a cluster that has replaced this one's.
    Outdated,
    /// Its manifest is damaged, one of its files is missing, or the last check has found damage.
    Damaged,
    /// The system has refused to read its manifest, which may pass.
    Unreadable,
    /// An erasure covers it whose names are unknown. Only [`list`](crate::list) finds this out.
    Blocked,
}

/// A backup that has a manifest.
#[derive(Clone)]
pub struct Listed {
    /// Its name in the archive.
    pub name: String,
    /// What it is worth.
    pub state: State,
    /// Its manifest without the files and the topics, which can be large. `None` if it is damaged.
    pub(crate) outline: Option<Manifest>,
}

/// See the module.
pub struct Catalog {
    /// Oldest first.
    pub backups: Vec<Listed>,
    /// Every file of a backup, finished or not, with its size.
    pub(crate) files: BTreeMap<String, u64>,
    /// The place of the last backup that is unreadable or may be outdated by such a one, and what the system has said.
    unreadable: Option<(usize, String)>,
}

impl Listed {
    /// Its outline, unless it is off the cluster's history.
    pub(crate) fn current(&self) -> Option<&Manifest> {
        self.outline.as_ref().filter(|_| self.state != State::Outdated)
    }

    fn read(archive: &Archive, name: &str, files: &BTreeMap<String, u64>) -> Result<Listed, Error> {
        let mut manifest = match archive.manifest(name) {
            Err(Error::Damaged { .. }) => {
                return Ok(Listed { name: name.into(), state: State::Damaged, outline: None });
            }
            manifest => manifest?,
        };
        let has_its_files = manifest.files().all(|file| files.get(&file.name) == Some(&file.bytes));
        let state = match has_its_files && !files.contains_key(&damage_mark(name)) {
            false => State::Damaged,
            true if manifest.is_complete() => State::Complete,
            true => State::Incomplete,
        };
        (manifest.cluster.topics, manifest.cluster.topic_index) = Default::default();
        for shard in &mut manifest.shards {
            shard.files = Vec::new();
        }
        Ok(Listed { name: name.into(), state, outline: Some(manifest) })
    }
}

impl Catalog {
    /// Lists the archive, and reads every manifest.
    pub fn read(archive: &Archive) -> Result<Catalog, Error> {
        let files = archive.backup_files()?;
        let mut names = folders(&files);
        names.retain(|name| files.contains_key(&manifest_file(name)));
        let read: Vec<_> = with_threads(READING_THREADS, || {
            names.par_iter().map(|name| Listed::read(archive, name, &files)).collect()
        });
        let has_lost_any = read.iter().any(|it| !it.as_ref().is_ok_and(|it| it.outline.is_some()));
        let plans = if has_lost_any { archive.plans()?.intact } else { Vec::new() };
        let earlier_releases = ordering::EarlierReleases::of(read.iter().flatten());
        let (mut backups, mut unreadable) = (Vec::with_capacity(read.len()), None);
        // The error may pass, so it stands unless a backup is known to have a later state.
        let mut failure = None;
        for (place, listed) in read.into_iter().enumerate() {
            let mut listed = match listed {
                Err(error @ Error::Io { .. }) => {
                    (unreadable, failure) = (Some((place, error.to_string())), Some(error));
                    Listed { name: names[place].into(), state: State::Unreadable, outline: None }
                }
                listed => listed?,
            };
            match listed.outline.as_ref().map(|it| ordering::why_outdated(it, &backups, &plans)) {
                _ if earlier_releases.have_undone(&listed) => listed.state = State::Outdated,
                Some(Some(_)) => listed.state = State::Outdated,
                Some(None) => failure = None,
                None => {}
            }
            if let Some((last, _)) = unreadable.as_mut().filter(|_| failure.is_some()) {
                *last = place;
            }
            backups.push(listed);
        }
        failure.map_or(Ok(()), Err)?;
        Ok(Catalog { backups, files, unreadable })
    }

    /// The backup with the latest state.
    pub fn newest(&self) -> Option<&Listed> {
        self.backups.iter().rfind(|it| it.state != State::Outdated)
    }

    /// The backups after the last finished one, which are under way or were interrupted, oldest first.
    pub fn unfinished(&self) -> Vec<&str> {
        let last = self.backups.last().and_then(|it| backup_number(&it.name));
        self.folders().into_iter().filter(|name| backup_number(name) > last).collect()
    }

    /// All backups that have a file, oldest first. A pruned one keeps the packs that later ones use.
    pub(crate) fn folders(&self) -> Vec<&str> {
        folders(&self.files)
    }

    /// A backup, and all after it. None of them may be unreadable, or be judged by one that is.
    pub fn since(&self, name: &str) -> Result<&[Listed], Error> {
        let why: &str = match self.backups.iter().position(|it| it.name == name) {
            Some(place) => match &self.unreadable {
                Some((last, why)) if place <= *last => &format!("needs a manifest that can't be read: {why}"),
                _ => return Ok(&self.backups[place..]),
            },
            None if self.folders().contains(&name) => {
                "was never finished, has been pruned, or has lost its manifest"
            }
            None => "does not exist",
        };
        Err(Error::Refused(format!("the backup {name:?} {why}")))
    }
}

fn folders(files: &BTreeMap<String, u64>) -> Vec<&str> {
    let numbered =
        files.keys().map(|file| backup_of(file)).filter_map(|name| Some((backup_number(name)?, name)));
    BTreeSet::from_iter(numbered).into_iter().map(|(_, name)| name).collect()
}
