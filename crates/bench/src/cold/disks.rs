//! Makes the nodes' data seem far larger than memory, and their disks seem far away.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

use super::{Spec, await_schedule};
use crate::cluster::disk;
use crate::stage::Stage;

/// A library that delays the reads of the nodes that have loaded it.
pub struct SlowReads {
    folder: TempDir,
    delay: Duration,
}

impl SlowReads {
    /// `None` if the scenario adds no delay.
    pub fn build(spec: Option<&Spec>) -> Result<Option<SlowReads>> {
        let Some(delay) = spec.map(|spec| spec.read_delay).filter(|delay| !delay.is_zero()) else {
            return Ok(None);
        };
        let folder = tempfile::tempdir()?;
        fs::write(folder.path().join("slow_reads.c"), include_str!("slow_reads.c"))?;
        fs::write(folder.path().join("delay"), 0u64.to_ne_bytes())?;
        let arguments = ["-O2", "-shared", "-fPIC", "-o", "slow_reads.so", "slow_reads.c", "-ldl"];
        let built = Command::new("cc").args(arguments).current_dir(&folder).status();
        ensure!(built.context("`read_delay` needs a C compiler named `cc`")?.success(), "`cc` has failed");
        Ok(Some(SlowReads { folder, delay }))
    }

    /// What makes a node load it.
    pub fn environment(&self) -> Vec<(OsString, OsString)> {
        let variables = [("LD_PRELOAD", "slow_reads.so"), ("READ_DELAY", "delay")];
        variables.map(|(name, file)| (name.into(), self.folder.path().join(file).into())).into()
    }

    fn set(&self, delay: Duration) -> Result<()> {
        let file = File::options().write(true).open(self.folder.path().join("delay"))?;
        Ok(file.write_all_at(&(delay.as_nanos() as u64).to_ne_bytes(), 0)?)
    }
}

/// Runs from the warm-up until the cluster has healed.
pub fn keep_cold(stage: &Stage, folders: &[PathBuf], every: Duration, slow: Option<SlowReads>) -> Result<()> {
    await_schedule(stage);
    slow.iter().try_for_each(|slow| slow.set(slow.delay))?;
    while !stage.healed.load(Relaxed) {
        // A file that is being written would be cached however large the rest is.
        let is_stored = |file: &Path| {
            let modified = file.metadata().and_then(|metadata| metadata.modified());
            modified.is_ok_and(|time| time.elapsed().is_ok_and(|age| age > every))
        };
        let files = folders.iter().flat_map(|folder| disk::files(folder)).filter(|file| is_stored(file));
        files.filter_map(|file| File::open(file).ok()).try_for_each(|file| disk::evict_clean_pages(&file))?;
        thread::sleep(every);
    }
    slow.iter().try_for_each(|slow| slow.set(Duration::ZERO))
}
