//! Makes the disks of local nodes seem slow, by a library that the nodes preload.

use std::ffi::OsString;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;

/// Linux gives no process a higher id. The file of delays has a place for each, and is sparse.
const MAX_PID: u64 = 1 << 22;
/// A place has a delay and then a cap.
const FIELD_BYTES: u64 = size_of::<u64>() as u64;
const PLACE_BYTES: u64 = 2 * FIELD_BYTES;

/// The library, and the delays that it adds. They are all zero at first.
#[derive(Debug)]
pub struct SlowDisks {
    folder: TempDir,
    delays: File,
}

impl SlowDisks {
    pub fn build() -> Result<SlowDisks> {
        let folder = tempfile::tempdir()?;
        fs::write(folder.path().join("slow_disks.c"), include_str!("slow_disks.c"))?;
        let delays = File::create(folder.path().join("delays"))?;
        delays.set_len((MAX_PID + 1) * PLACE_BYTES)?;
        let arguments = ["-O2", "-shared", "-fPIC", "-o", "slow_disks.so", "slow_disks.c", "-ldl"];
        let built = Command::new("cc").args(arguments).current_dir(&folder).status();
        let built = built.context("slow or capped disks need a C compiler named `cc`")?;
        ensure!(built.success(), "`cc` has failed");
        Ok(SlowDisks { folder, delays })
    }

    /// What makes a node load it.
    pub fn environment(&self) -> Vec<(OsString, OsString)> {
        let variables = [("LD_PRELOAD", "slow_disks.so"), ("DISK_DELAYS", "delays")];
        variables.map(|(name, file)| (name.into(), self.folder.path().join(file).into())).into()
    }

    /// Delays the reads of every node.
    pub fn delay_reads(&self, delay: Duration) -> Result<()> {
        self.set(0, delay)
    }

    /// Delays the syncs of one process.
    pub fn delay_syncs(&self, pid: u32, delay: Duration) -> Result<()> {
        self.set(pid, delay)
    }

    /// Caps the writes of one process, or else of every node that has no cap of its own. Zero lifts the cap.
    pub fn cap_writes(&self, pid: Option<u32>, mib_per_s: u32) -> Result<()> {
        let (rate, place) = (u64::from(mib_per_s) << 20, u64::from(pid.unwrap_or(0)));
        Ok(self.delays.write_all_at(&rate.to_ne_bytes(), place * PLACE_BYTES + FIELD_BYTES)?)
    }

    fn set(&self, place: u32, delay: Duration) -> Result<()> {
        let nanos = delay.as_nanos() as u64;
        Ok(self.delays.write_all_at(&nanos.to_ne_bytes(), u64::from(place) * PLACE_BYTES)?)
    }
}
