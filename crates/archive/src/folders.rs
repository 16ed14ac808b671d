//! Local folders, for archives and for the data folders that a restore writes.

use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::{fs, io};

use crate::Error;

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
