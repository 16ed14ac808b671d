//! `runnel backup list`, `verify`, `prune` and `name-erased`, which need only the archive.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use runnel_archive::{Archive, Catalog, Error, Listed, Retention, State};
use serde_json::json;

use super::{ErasedNames, KeyFile, contents, to_json, warn_of_gaps};
use crate::calls::Connection;
use crate::units;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// List an archive's backups, oldest first
    List(Place),
    /// Read and check every byte of a backup
    Verify {
        #[command(flatten)]
        place: Place,
        /// Which backup [default: the newest]
        #[arg(long, value_name = "NAME")]
        backup: Option<String>,
    },
    /// Remove old backups, and the files that no other needs. The newest that is complete and passes `verify` always stays
    #[command(group = clap::ArgGroup::new("keep").required(true).multiple(true))]
    Prune {
        #[command(flatten)]
        place: Place,
        /// Keep so many of the newest backups
        #[arg(long, value_name = "N", group = "keep")]
        keep_last: Option<usize>,
        /// Keep the backups that are at most this much older than the newest
        #[arg(long, value_name = "DURATION", group = "keep", value_parser = units::parse_finite_duration)]
        keep_within: Option<Duration>,
        /// Only say what would be removed
        #[arg(long)]
        dry_run: bool,
    },
    /// Name the channels of an erasure that has not recorded them, so that the backups before it can be restored
    NameErased {
        #[command(flatten)]
        place: Place,
        /// The backup that was taken for the erasure, which a refused restore names
        #[arg(long, value_name = "NAME")]
        backup: String,
        #[command(flatten)]
        names: ErasedNames,
    },
}

#[derive(Debug, clap::Args)]
pub struct Place {
    /// The folder or bucket that `runnel backup --to` was given
    #[arg(value_name = "ARCHIVE")]
    archive: PathBuf,
    #[command(flatten)]
    key: KeyFile,
}

impl Place {
    fn open(&self) -> Result<Archive> {
        Ok(Archive::open(&self.key.locate(&self.archive)?)?)
    }
}

pub fn run(command: Command, output: &Connection) -> Result<()> {
    match command {
        Command::List(place) => list(&place.open()?, output),
        Command::Verify { place, backup } => verify(&place.open()?, backup, output),
        Command::NameErased { place, backup, names } => {
            let (archive, names) = (place.open()?, names.require()?);
            runnel_archive::require_topics(&archive, names.topics.iter().collect())?;
            runnel_archive::record_erasure(&archive, &backup, names)?;
            let text = format!("Restores leave the named channels out of every backup before {backup}.");
            output.answer(text, json!({ "outcome": "ok", "backup": backup }))
        }
        Command::Prune { place, keep_last, keep_within, dry_run } => {
            let within = keep_within.map(|span| span.as_millis() as u64);
            prune(&place.open()?, Retention { last: keep_last.unwrap_or(0), within }, dry_run, output)
        }
    }
}

fn list(archive: &Archive, output: &Connection) -> Result<()> {
    let unusable = |name: &str, state: &str| {
        output.answer(format!("{name}  {state}"), json!({ "backup": name, "state": state }))
    };
    let catalog = runnel_archive::list(archive)?;
    for Listed { name, state, .. } in &catalog.backups {
        let state = match state {
            State::Unreadable => {
                unusable(name, "unreadable")?;
                continue;
            }
            State::Complete => "complete",
            State::Incomplete => "incomplete",
            State::Outdated => "outdated",
            State::Damaged => "damaged",
            State::Blocked => "blocked",
        };
        match archive.manifest(name) {
            Err(Error::Damaged { .. }) => unusable(name, "damaged")?,
            Err(error) => return Err(error.into()),
            Ok(manifest) => {
                let mut json = to_json(name, &manifest);
                json["state"] = state.into();
                output.answer(format!("{name}  {state:10}  {}", contents(&manifest)), json)?;
            }
        }
    }
    catalog.unfinished().iter().try_for_each(|name| unusable(name, "unfinished"))
}

fn verify(archive: &Archive, backup: Option<String>, output: &Connection) -> Result<()> {
    let catalog = Catalog::read(archive)?;
    let Listed { name, state, .. } = match backup {
        Some(name) => &catalog.since(&name)?[0],
        None => catalog
            .newest()
            .with_context(|| format!("{} has no finished backup", archive.path().display()))?,
    };
    let manifest = runnel_archive::verify(archive, &catalog, name)?;
    warn_of_gaps(&manifest);
    ensure!(manifest.is_complete(), "backup {name} is as it was written, but is INCOMPLETE");
    ensure!(
        *state != State::Outdated,
        "backup {name} is as it was written, but an earlier one has a later state"
    );
    if let Some((id, path)) = archive.plans()?.damaged.first() {
        bail!(
            "backup {name} is intact and can be restored, but the plan {} is damaged. Remove that file once cluster {id:016x} \
             is gone, or has a backup here",
            path.display()
        );
    }
    output.answer(format!("backup {name} is intact\n{}", contents(&manifest)), to_json(name, &manifest))
}

fn prune(archive: &Archive, retention: Retention, is_dry_run: bool, output: &Connection) -> Result<()> {
    let pruned = runnel_archive::prune(archive, retention, is_dry_run)?;
    let names = String::from_iter(pruned.backups.iter().map(|name| format!("{name}\n")));
    let verb = if is_dry_run { "Would remove" } else { "Removed" };
    let text = format!("{names}{verb} {} backups and {}.", pruned.backups.len(), ByteSize(pruned.bytes));
    output.answer(text, json!({ "backups": pruned.backups, "bytes": pruned.bytes, "dry_run": is_dry_run }))
}
