//! Temporary folders for what is made of a stopped node's data. They have channels' names, so no other user may read them, and
//! they go when a signal ends the command.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::{self, IsTerminal};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use parking_lot::{Mutex, RwLock};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

/// A removal fails if another thread adds a file meanwhile.
const MAX_REMOVALS: usize = 100;

/// The folders that exist. `None` until signals are watched.
static FOLDERS: Mutex<Option<BTreeSet<PathBuf>>> = Mutex::new(None);

/// Read by whoever [fills](Scratch::fill) a folder, and written by a signal's removal.
static FILLING: RwLock<()> = RwLock::new(());

/// A folder in `$TMPDIR`, which is removed when this is dropped.
pub struct Scratch(PathBuf);

impl Scratch {
    pub fn create() -> io::Result<Scratch> {
        let mut folders = FOLDERS.lock();
        if folders.is_none() {
            watch_signals()?;
        }
        let private = Permissions::from_mode(0o700);
        let path = tempfile::Builder::new().prefix("runnel-backup-").permissions(private).tempdir()?.keep();
        folders.get_or_insert_default().insert(path.clone());
        Ok(Scratch(path))
    }

    /// Runs `work` on the folder. A signal waits for it, since making a subfolder would bring a removed folder back.
    pub fn fill<T>(&self, work: impl FnOnce(&Path) -> T) -> T {
        let _filling = FILLING.read();
        work(&self.0)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let mut folders = FOLDERS.lock();
        folders.get_or_insert_default().remove(&self.0);
        remove(&self.0);
    }
}

fn watch_signals() -> io::Result<()> {
    // A handler would undo `nohup`, which also takes the terminal away.
    let hangup = io::stderr().is_terminal().then_some(SIGHUP);
    let mut signals = Signals::new([SIGINT, SIGTERM].into_iter().chain(hangup))?;
    std::thread::Builder::new().spawn(move || {
        let Some(signal) = signals.forever().next() else { return };
        // The locks keep the other threads from making a folder, or from ending the command first.
        let _filling = FILLING.write();
        let folders = FOLDERS.lock();
        folders.iter().flatten().for_each(|folder| remove(folder));
        _ = emulate_default_handler(signal);
    })?;
    Ok(())
}

fn remove(folder: &Path) {
    for _ in (0..MAX_REMOVALS).take_while(|_| folder.exists()) {
        _ = fs::remove_dir_all(folder);
    }
}
