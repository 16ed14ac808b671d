//! Why a backup or a restore has failed.

use std::io;
use std::path::{Path, PathBuf};

/// Each says what the operator can do, where that is known.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The command can't work as it was given, and has changed nothing.
    #[error("{0}")]
    Refused(String),
    /// A file is sealed with another key than the given one, or only one of the two has a key.
    #[error("{0}")]
    OtherKey(String),
    /// A file of the archive is not as it was written.
    #[error("the backup is damaged: {} {why}. Use another copy of the archive or another backup, or restore what is intact with --accept-data-loss", path.display())]
    Damaged {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        why: &'static str,
    },
    /// The system has refused to read or write.
    #[error("{}: {cause}", path.display())]
    Io {
        /// The file or folder.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// A node has refused the caller.
    #[error("{0}")]
    Denied(runnel_proto::Error),
    /// The cluster can't give a backup at present.
    #[error("{0}")]
    Unavailable(String),
    /// A data folder can't be used.
    #[error("{}: {cause}", path.display())]
    Folder {
        /// The folder, as the operator named it.
        path: PathBuf,
        /// What its store said.
        cause: runnel_store::Error,
    },
}

impl Error {
    /// Whether a disk has failed to read some bytes, which is also how some file systems report a flipped bit.
    pub(crate) fn is_bad_sector(&self) -> bool {
        let Error::Io { cause, .. } = self else { return false };
        let first = cause.get_ref().map(|inner| inner as &(dyn std::error::Error + 'static));
        let causes = std::iter::successors(first, |cause| cause.source());
        causes.filter_map(|cause| cause.downcast_ref()).any(runnel_store::is_bad_sector)
    }

    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Error {
        move |cause| Error::Io { path: path.into(), cause }
    }

    pub(crate) fn folder(path: &Path) -> impl Fn(runnel_store::Error) -> Error {
        move |cause| Error::Folder { path: path.into(), cause }
    }

    pub(crate) fn damaged(path: &Path, why: &'static str) -> Error {
        Error::Damaged { path: path.into(), why }
    }
}
