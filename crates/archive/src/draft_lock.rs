//! Tells an interrupted backup from one that is under way, so that the next can have its room on the disk.
//!
//! A draft keeps a lock on a file in its folder, and removes that file before it writes its manifest. A file that nobody has locked
//! therefore marks a draft whose command has died. A bucket has no locks and does not fill up, so there a prune removes such drafts.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;

use crate::Archive;
use crate::archive::{BACKUPS, backup_folder, backup_number, manifest_file};
use crate::folders::{create_folder, sync_folder};

/// A draft is safe from [`remove_interrupted`] until this is dropped.
pub struct DraftLock {
    _file: File,
}

impl DraftLock {
    /// `None` if the storage gives no lock. Only a prune then removes the draft.
    pub fn take(archive: &Archive, backup: &str) -> Option<DraftLock> {
        if !archive.location.is_folder() {
            return None;
        }
        let folder = archive.objects.path(&backup_folder(backup));
        create_folder(&folder).ok()?;
        let mut file = File::create_new(lock_file(archive, backup)).ok()?;
        file.lock().ok()?;
        // An empty file has not been locked yet.
        _ = file.write_all(b"\n").and_then(|()| file.sync_all());
        _ = sync_folder(&folder);
        Some(DraftLock { _file: file })
    }
}

/// Removes the drafts whose commands have died, as far as it can. A backup may well fit beside them.
pub fn remove_interrupted(archive: &Archive) {
    if archive.location.is_folder() {
        let names = archive.objects.children(BACKUPS).unwrap_or_default();
        for name in names.iter().filter(|name| backup_number(name).is_some()) {
            if is_interrupted(archive, name).unwrap_or(false) {
                _ = archive.objects.remove_folder(&backup_folder(name));
            }
        }
    }
}

fn is_interrupted(archive: &Archive, backup: &str) -> io::Result<bool> {
    let file = File::open(lock_file(archive, backup))?;
    // The command may have finished between the opening and the lock.
    Ok(file.metadata()?.len() > 0
        && file.try_lock_shared().is_ok()
        && !archive.objects.path(&manifest_file(backup)).try_exists()?)
}

fn lock_file(archive: &Archive, backup: &str) -> PathBuf {
    archive.objects.path(&backup_folder(backup)).join("unfinished")
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Cluster;

    use super::*;
    use crate::draft::Draft;
    use crate::{BackupOptions, Location};

    #[test]
    fn a_draft_is_marked_and_locked_from_its_beginning() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::open_or_create(&Location { path: folder.path().into(), key: None }).unwrap();
        let _draft = Draft::begin(&archive, &Cluster::default(), BackupOptions::default(), 0).unwrap();
        let name = &archive.objects.children(BACKUPS).unwrap()[0];
        assert!(lock_file(&archive, name).metadata().unwrap().len() > 0);
        assert!(!is_interrupted(&archive, name).unwrap());
    }
}
