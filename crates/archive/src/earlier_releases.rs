//! Keeps the releases of formats 6 and 7 from taking their own last backup for an archive's newest.
//!
//! They pass over a name with a fourth part as another program's, and so never meet a manifest whose format they would refuse. In an
//! archive that has a backup of theirs, later releases therefore leave files that they do see, and that mean nothing to any other.

use runnel_proto::versions::FIRST_ROLLING_FORMAT;

use crate::archive::{backup_folder, backup_identity};
use crate::catalog::{Catalog, Listed};
use crate::format::Plan;
use crate::plans::plan_file;
use crate::{Archive, Error};

/// No prune takes a plan of this backup for one whose backup has gone.
const LAST_BACKUP: &str = "18446744073709551615-19700101T000000Z-0000";

pub fn is_of_earlier_release(name: &str) -> bool {
    backup_identity(name).is_none()
}

fn has_their_backups(catalog: &Catalog) -> bool {
    catalog.backups.iter().any(|Listed { name, .. }| is_of_earlier_release(name))
}

/// Leaves what they take for an unfinished backup with this one's number. They then restore nothing as the newest, and number their
/// next backup above it. So a cluster that goes back to them can still be backed up.
pub fn show_backup(archive: &Archive, catalog: &Catalog, name: &str) -> Result<(), Error> {
    match name.rsplit_once('-').filter(|_| has_their_backups(catalog)) {
        Some((theirs, _)) => {
            archive.objects.put(&format!("{}/later-release", backup_folder(theirs)), Vec::new())
        }
        None => Ok(()),
    }
}

/// Leaves the plan of a copy of nothing, in a format that each of their commands refuses. They know of no erasure's names.
pub fn shut_out(archive: &Archive, catalog: &Catalog) -> Result<(), Error> {
    let plan = Plan { backup: LAST_BACKUP.into(), is_copy: true, ..Plan::default() };
    if !has_their_backups(catalog) || archive.plans()?.intact.contains(&plan) {
        return Ok(());
    }
    let file = plan_file(&plan.name());
    archive.objects.remove(vec![file.clone()])?;
    archive.write_sealed(&file, &plan, FIRST_ROLLING_FORMAT)
}
