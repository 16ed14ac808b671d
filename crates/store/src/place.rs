//! Tells a copy of a data folder from its original, whose bytes are the same.
//!
//! A **place** is a hash of what a copy does not share: the machine, the folder's path, and one file's inode and time of birth.

use std::fs;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use crate::disk::{private_file, sync_directory};

/// The file that has the folder's first place, in hexadecimal.
pub const FIRST_PLACE: &str = "first-place";

/// The file that has the marks which this folder's node may have left in its bucket.
pub const BUCKET_MARKS: &str = "bucket-marks";

/// Overwrites that file in place, which a full disk allows too.
pub(crate) fn save_bucket_marks(folder: &Path, marks: &[u8]) -> io::Result<()> {
    let mut file = private_file().create(true).truncate(false).open(folder.join(BUCKET_MARKS))?;
    file.write_all(marks)?;
    file.sync_all()?;
    sync_directory(folder)
}

/// See the module. The two differ in a folder that has been copied or moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Places {
    pub present: u64,
    pub first: u64,
}

impl Places {
    /// Notes the present place as the first, if the folder has none.
    pub(crate) fn of(folder: &Path) -> io::Result<Places> {
        let mut file =
            private_file().read(true).create(true).truncate(false).open(folder.join(FIRST_PLACE))?;
        let metadata = file.metadata()?;
        let born =
            metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        let (machine, path) = (fs::read("/etc/machine-id").unwrap_or_default(), fs::canonicalize(folder)?);
        let parts: [&[u8]; 4] = [
            &machine,
            path.as_os_str().as_bytes(),
            &metadata.ino().to_le_bytes(),
            &born.as_nanos().to_le_bytes(),
        ];
        let present = xxhash_rust::xxh3::xxh3_64(&parts.concat());
        let mut text = Vec::new();
        if file.read_to_end(&mut text)? == 0 {
            text = format!("{present:016x}").into();
            file.write_all(&text)?;
            file.sync_all()?;
            sync_directory(folder)?;
        }
        // A folder whose file is damaged passes for a copy, which is the safe mistake.
        let first = u64::from_str_radix(&String::from_utf8_lossy(&text), 16).unwrap_or(!present);
        Ok(Places { present, first })
    }
}
