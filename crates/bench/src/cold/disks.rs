//! Makes the nodes' data seem far larger than memory, and their disks seem far away.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::await_schedule;
use crate::cluster::disk;
use crate::stage::Stage;

/// Runs from the warm-up until the cluster has healed.
pub fn keep_cold(stage: &Stage, folders: &[PathBuf], every: Duration) -> Result<()> {
    await_schedule(stage);
    let delay_reads = |delay| stage.slow_disks.iter().try_for_each(|disks| disks.delay_reads(delay));
    delay_reads(stage.scenario.read_delay())?;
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
    delay_reads(Duration::ZERO)
}
