//! What can go wrong, sorted by what the node should do about it.

use std::io;
use std::path::PathBuf;

use runnel_model::ids::SpaceId;
use runnel_model::storage::Done;
use runnel_proto::versions::DISK_FORMAT;
use rustix::io::Errno;

/// After any of these the store must not be used again.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The damage is not confined to one space. The node keeps its recent log if that is intact, sets the rest
    /// aside, and gets it again from its peers.
    #[error("the data folder is damaged: {0}")]
    Damaged(String),
    /// The system refused, or a sync failed. The node stops.
    #[error("disk error: {0}")]
    Io(#[from] io::Error),
    /// Another process has the folder.
    #[error("{} is locked by another runnel (process {holder}); stop it, or choose another --data", path.display())]
    Locked {
        /// The folder.
        path: PathBuf,
        /// The process id that the lock file names.
        holder: String,
    },
    /// The folder holds somebody else's files.
    #[error("{} is not a Runnel data folder: it holds {file:?}; choose an empty folder", path.display())]
    Foreign {
        /// The folder.
        path: PathBuf,
        /// One of those files.
        file: String,
    },
    /// Somebody else has put this among the index's tables.
    #[error("{} is not one of Runnel's files; nothing has been changed. Move it away, and start again", .0.display())]
    Stray(PathBuf),
    /// A later release wrote the folder.
    #[error(
        "the data folder has format {0}, and this runnel reads format {DISK_FORMAT}; nothing has been changed. \
         Start the later release that wrote it"
    )]
    NewerFormat(u32),
    /// A release wrote the folder that is too long ago.
    #[error(
        "the data folder has format {0}, and this runnel reads format {DISK_FORMAT}; nothing has been changed. {remedy}",
        remedy = if *.0 == 2 { "Convert it with `runnel migrate`" } else { "Start the earlier release that wrote it" }
    )]
    OlderFormat(u32),
    /// Something has passed its checksum, so it is as it was written, and is not in the folder's format.
    #[error(
        "{0} is intact, but is not in format {DISK_FORMAT}, which this runnel reads; the data has been left as \
         it is. Start the release that wrote it"
    )]
    Unreadable(String),
}

impl Error {
    /// For a read of bytes that are known to have been durable: it is damage if they are absent or unreadable.
    pub(crate) fn reading(what: impl std::fmt::Display, error: io::Error) -> Error {
        use io::ErrorKind::{InvalidData, InvalidInput, NotFound, UnexpectedEof};
        let is_absent = matches!(error.kind(), NotFound | UnexpectedEof | InvalidData | InvalidInput);
        if is_absent || is_bad_sector(&error) {
            Error::Damaged(format!("{what}: {error}"))
        } else {
            Error::Io(error)
        }
    }

    /// For an entry that passed the index's checksums and still makes no sense. It is as it was written, so it is
    /// not damage, and other replicas may have the same.
    pub(crate) fn malformed(what: &str) -> Error {
        Error::Unreadable(format!("a {what} in the index"))
    }
}

/// Whether a read has failed because the device could not give the bytes, or the file system found them corrupt.
pub fn is_bad_sector(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        Some(Errno::IO | Errno::BADMSG) => true,
        // This is how ext4 and XFS report corrupt records of their own.
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    }
}

/// A failure that may be confined to one space.
#[derive(Debug)]
pub(crate) enum Fault {
    Disk(Error),
    Space(SpaceId, String),
    /// Bytes were read, and fail their checksum. Only the message or the entry that they belong to is harmed.
    Checksum,
    /// The same, but the read failed. Unlike a wrong checksum, that may mend.
    BadSector,
}

impl From<Error> for Fault {
    fn from(error: Error) -> Fault {
        Fault::Disk(error)
    }
}

impl Fault {
    /// Tells the broker of one space's damage, or passes on the whole disk's error. Lesser damage has been logged.
    pub(crate) fn report(self, done: &mut Vec<Done>) -> Result<(), Error> {
        match self {
            Fault::Disk(error) => return Err(error),
            Fault::Space(space, why) => done.push(Done::Damaged(space, why)),
            Fault::Checksum | Fault::BadSector => {}
        }
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_corrupt_file_system_is_damage_and_a_lack_of_descriptors_is_not() {
        let is_damage = |errno: Errno| matches!(Error::reading("a file", errno.into()), Error::Damaged(_));
        assert_eq!([Errno::IO, Errno::BADMSG, Errno::UCLEAN].map(is_damage), [true; 3]);
        assert!(!is_damage(Errno::MFILE));
    }
}
