//! What an operator has had erased, and which backups that covers.
//!
//! A channel that a later backup lacks may have been deleted, have expired or have been lost, and no archive can tell which. So a
//! restore leaves out only what an erasure has **named**. `cluster erase` takes a backup whose manifest says that it follows an
//! erasure, and then writes the [`Erasure`] under that backup's name. While the names are missing or damaged, as they are for
//! every erasure of formats 6 and 7, a restore of an earlier backup is refused.

use std::collections::BTreeMap;

use crate::archive::{backup_identity, backup_number};
use crate::catalog::{Catalog, Listed, State};
use crate::format::{Erasure, Names};
use crate::{Archive, Error};

const ERASURES: &str = "erasures";

/// The erasures that cover one backup.
#[derive(Debug, Default)]
pub struct Erased {
    /// Those whose names are known.
    pub named: Vec<Erasure>,
    /// The others, each by the name of its own backup.
    pub unnamed: Vec<String>,
}

impl Erased {
    /// Fails if any erasure's names are unknown, unless it is among the `accepted`.
    pub fn require_names(&self, accepted: &[String]) -> Result<(), Error> {
        let Some(backup) = self.unnamed.iter().find(|it| !accepted.contains(it)) else { return Ok(()) };
        Err(Error::Refused(format!(
            "a restore of this backup could bring back what was erased at backup {backup}. The names of those channels are \
             unknown, because an earlier release did not record them, the erasure was interrupted, or that backup's manifest \
             or the file {ERASURES}/{backup} is damaged. Restore a later backup, or give the names with `runnel backup \
             name-erased ARCHIVE --backup {backup} --prefix PREFIX`, or plan with --unerase to bring those channels back"
        )))
    }
}

/// An archive's records of erasures, by the names of their backups. A damaged one is `None`.
pub struct Erasures(BTreeMap<String, Option<Erasure>>);

impl Erasures {
    /// Call it after [`Catalog::read`], since a record is written after its backup.
    pub fn read(archive: &Archive) -> Result<Erasures, Error> {
        let names = archive.objects.children(ERASURES)?.into_iter().filter(|it| backup_number(it).is_some());
        let records = names.map(|name| Ok((name.clone(), read_record(archive, &name)?)));
        records.collect::<Result<_, Error>>().map(Erasures)
    }

    /// Those that cover this backup.
    pub fn covering(&self, catalog: &Catalog, backup: &Listed) -> Erased {
        let named = self.0.values().flatten().filter(|it| it.covered_backups.contains(&backup.name));
        let damaged = self.0.iter().filter(|(_, record)| record.is_none()).map(|(name, _)| name);
        let missing =
            catalog.backups.iter().filter(|it| may_follow_erasure(it) && !self.0.contains_key(&it.name));
        let unnamed = damaged.chain(missing.map(|it| &it.name)).filter(|it| precedes(backup, it));
        Erased { named: named.cloned().collect(), unnamed: unnamed.cloned().collect() }
    }

    /// Removes each record that covers none of the `kept` backups, so that no name outlasts the last backup that has it.
    pub(crate) fn remove_unneeded(&self, archive: &Archive, kept: &[Listed]) -> Result<(), Error> {
        let is_needed = |name: &str| kept.iter().any(|backup| precedes(backup, name));
        let unneeded = self.0.keys().filter(|name| !is_needed(name));
        archive.objects.remove(unneeded.map(|name| record_file(name)).collect())
    }
}

/// Whether an erasure's backup may be this one. Formats 6 and 7 say so only in the manifest.
pub fn may_follow_erasure(backup: &Listed) -> bool {
    backup.outline.as_ref().map_or(backup_identity(&backup.name).is_none(), |it| it.follows_erasure)
}

/// Whether a backup may have a state from before the `erasure`'s backup.
fn precedes(backup: &Listed, erasure: &str) -> bool {
    is_earlier(&backup.name, erasure) || backup.state == State::Outdated && backup.name != erasure
}

/// Two backups that began together have the same number.
fn is_earlier(backup: &str, erasure: &str) -> bool {
    backup != erasure && backup_number(backup) <= backup_number(erasure)
}

/// Records that no restore of a backup from before `backup` may have these channels. It replaces only a damaged record.
pub fn record_erasure(archive: &Archive, backup: &str, names: Names) -> Result<(), Error> {
    let (catalog, Erasures(mut records)) = (Catalog::read(archive)?, Erasures::read(archive)?);
    let is_erasure =
        |it: &Listed| it.name == backup && it.outline.as_ref().is_none_or(|it| it.follows_erasure);
    if !records.contains_key(backup) && !catalog.backups.iter().any(is_erasure) {
        let archive = archive.path().display();
        return Err(Error::Refused(format!(
            "{archive} has no backup {backup:?} that was taken for an erasure"
        )));
    }
    match records.remove(backup) {
        Some(Some(record)) if record.names == names => return Ok(()),
        Some(Some(_)) => {
            return Err(Error::Refused(format!(
                "that erasure has other names already. If those are wrong, remove {} and run this again",
                archive.objects.path(&record_file(backup)).display()
            )));
        }
        Some(None) => archive.objects.remove(vec![record_file(backup)])?,
        None => {}
    }
    // An unfinished backup is covered too, since the upload of its manifest may yet take effect.
    let earlier = catalog.folders().into_iter().filter(|it| is_earlier(it, backup));
    let outdated = catalog.backups.iter().filter(|it| it.state == State::Outdated && precedes(it, backup));
    let covered_backups = earlier.chain(outdated.map(|it| it.name.as_str())).map(String::from).collect();
    let record = Erasure { id: rand::random(), backup: backup.into(), names, covered_backups };
    archive.write_sealed(&record_file(backup), &record)
}

fn read_record(archive: &Archive, backup: &str) -> Result<Option<Erasure>, Error> {
    match archive.read_sealed::<Erasure>(&record_file(backup)) {
        Err(Error::Damaged { .. }) => Ok(None),
        record => Ok(Some(record?).filter(|it| it.backup == backup)),
    }
}

fn record_file(backup: &str) -> String {
    format!("{ERASURES}/{backup}")
}
