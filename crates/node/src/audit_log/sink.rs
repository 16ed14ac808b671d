//! Where the audit log's lines go.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Refusals are only counted while the file's disk has less free than this, or than a tenth of its size if that is less.
const RESERVE_BYTES: u64 = 1 << 30;

pub struct Sink {
    file: File,
    /// `None` for standard output.
    path: Option<PathBuf>,
}

impl Sink {
    pub fn open(path: Option<&Path>) -> io::Result<Sink> {
        let file = match path {
            // Without `O_NONBLOCK`, a named pipe that nobody reads would keep the node from starting, in silence.
            Some(path) => File::options()
                .append(true)
                .create(true)
                .mode(0o640)
                .custom_flags(libc::O_NONBLOCK)
                .open(path)?,
            None => io::stdout().as_fd().try_clone_to_owned()?.into(),
        };
        Ok(Sink { file, path: path.map(Path::to_owned) })
    }

    /// Goes on in a new file if this one has been moved away. While that fails, the lines go to the old one.
    pub fn follow_rotation(&mut self) {
        let Some(path) = &self.path else { return };
        let identity = |file: io::Result<fs::Metadata>| file.map(|it| (it.dev(), it.ino())).ok();
        if identity(fs::metadata(path)) != identity(self.file.metadata())
            && let Ok(next) = Sink::open(Some(path))
        {
            self.sync();
            *self = next;
        }
    }

    /// Whether the file ends with an unfinished line. That is unknown for a pipe and for standard output.
    pub fn is_within_line(&self) -> Option<bool> {
        let (path, mut last) = (self.path.as_ref()?, [b'\n']);
        let length = self.file.metadata().ok().filter(|it| it.is_file())?.len();
        if length > 0 {
            File::open(path).ok()?.read_exact_at(&mut last, length - 1).ok()?;
        }
        Some(last != [b'\n'])
    }

    pub fn is_short_of_room(&self) -> bool {
        self.file.metadata().is_ok_and(|it| it.is_file())
            && rustix::fs::fstatvfs(&self.file)
                .is_ok_and(|it| it.f_bavail * it.f_frsize < RESERVE_BYTES.min(it.f_blocks / 10 * it.f_frsize))
    }

    /// One system call, so that a line is not torn by what standard error writes to the same place.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.file.write(bytes)? {
            0 => Err(io::ErrorKind::WriteZero.into()),
            count => Ok(count),
        }
    }

    pub fn sync(&self) {
        if self.path.is_some()
            && self.file.metadata().is_ok_and(|it| it.is_file())
            && let Err(error) = self.file.sync_data()
        {
            tracing::error!(%error, "can't sync the audit log, so its last lines may be lost");
        }
    }
}
