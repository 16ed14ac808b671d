//! What an operator has had erased, and which backups that covers.
//!
//! A channel that a later backup lacks may have been deleted, have expired or have been lost, and no archive can tell which. So a
//! restore leaves out only what an erasure has **named**. `cluster erase` takes a backup, and writes the [`Erasure`] under its
//! name just before the manifest, which says that it follows an erasure. While the names are missing or damaged, as they are for
//! every erasure of formats 6 and 7, a restore of an earlier backup is refused.

use std::collections::BTreeMap;

use runnel_proto::versions::FIRST_ROLLING_FORMAT;

use crate::archive::{backup_identity, backup_number};
use crate::catalog::{Catalog, Listed, State};
use crate::format::{Erasure, Names};
use crate::{Archive, Error, earlier_releases};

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
    /// Call it after [`Catalog::read`], so that no listed backup is newer than the records.
    pub fn read(archive: &Archive) -> Result<Erasures, Error> {
        let names = archive.objects.children(ERASURES)?.into_iter().filter(|it| backup_number(it).is_some());
        let records = names.map(|name| Ok((name.clone(), read_record(archive, &name)?)));
        records.collect::<Result<_, Error>>().map(Erasures)
    }

    /// Those that cover this backup.
    pub fn covering(&self, catalog: &Catalog, backup: &Listed) -> Erased {
        // By its number, since a copy of the archive may have earlier backups that the original had pruned by then.
        let covers =
            |it: &&Erasure| is_earlier(&backup.name, &it.backup) || it.covered_backups.contains(&backup.name);
        let named = self.0.values().flatten().filter(covers);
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
    write_record(archive, &catalog, backup, names, FIRST_ROLLING_FORMAT)
}

/// Writes the record of an erasure's backup, which need not have its manifest yet. The record has at least this format.
pub fn write_record(
    archive: &Archive,
    catalog: &Catalog,
    backup: &str,
    names: Names,
    format: u32,
) -> Result<(), Error> {
    let outdated = catalog.backups.iter().filter(|it| it.state == State::Outdated && precedes(it, backup));
    let covered_backups = outdated.map(|it| it.name.clone()).collect();
    let record = Erasure { id: rand::random(), backup: backup.into(), names, covered_backups };
    earlier_releases::shut_out(archive, catalog)?;
    let formats = catalog.backups.iter().flat_map(|it| &it.outline).map(|it| it.cluster.stamp());
    archive.write_sealed(
        &record_file(backup),
        &record,
        formats.fold(format.max(FIRST_ROLLING_FORMAT), u32::max),
    )
}

/// The highest number of an erasure's backup, which may have been lost. No new backup may take a number that an erasure covers.
pub fn last_erasure_number(archive: &Archive) -> Result<Option<u64>, Error> {
    Ok(archive.objects.children(ERASURES)?.iter().filter_map(|name| backup_number(name)).max())
}

/// Fails unless some backup has each of these topics, since an erasure with a mistyped one would leave nothing out.
pub fn require_topics(archive: &Archive, mut topics: Vec<&String>) -> Result<(), Error> {
    for backup in Catalog::read(archive)?.backups.iter().rev().filter(|it| it.outline.is_some()) {
        if !topics.is_empty() {
            let cluster = archive.manifest(&backup.name)?.cluster;
            topics.retain(|name| cluster.topics.iter().all(|it| it.name != **name));
        }
    }
    topics.first().map_or(Ok(()), |topic| {
        Err(Error::Refused(format!(
            "no backup in {} has a topic {topic:?}, so nothing was recorded there. Check the name, and repeat --topic for \
             each topic. If it is right, no restore from there can bring that topic back, and you need not name it",
            archive.path().display()
        )))
    })
}

fn read_record(archive: &Archive, backup: &str) -> Result<Option<Erasure>, Error> {
    match archive.read_record::<Erasure>(&record_file(backup)) {
        Err(Error::Damaged { .. }) => Ok(None),
        record => Ok(Some(record?).filter(|it| it.backup == backup)),
    }
}

fn record_file(backup: &str) -> String {
    format!("{ERASURES}/{backup}")
}
