//! Backups and restores, by the commands that an operator uses.

use std::path::{Path, PathBuf};

use runnel_bench::cluster::disk;

use super::Cluster;
use super::program::{Ended, Running, run, runnel};

/// Flags that replace every cluster which the archive knows of, with or without a backup. `successions.rs` names real ids.
pub const REPLACE: &str = "--replace 00000000000000ff --above 0";
/// The id in those flags, which is no cluster's.
pub const NAMED_ID: u64 = 0xff;

/// Runs `runnel backup`.
pub async fn back_up(archive: &Path, folders: &[PathBuf]) -> Ended {
    run(runnel("backup --to").arg(archive).args(folders)).await
}

impl Cluster {
    /// Starts `runnel backup --json` for the running cluster, with further `flags`.
    pub fn begin_backup(&self, archive: &Path, flags: &str) -> Running {
        self.begin(&format!("backup --json {flags} --to '{}'", archive.display()))
    }

    /// Takes a backup of the running cluster, and gives what the command has printed.
    pub async fn back_up(&self, archive: &Path, flags: &str) -> serde_json::Value {
        self.begin_backup(archive, flags).end().await.json()
    }

    /// Every node's data folder.
    pub fn folders(&self) -> Vec<PathBuf> {
        self.nodes().map(|node| self.folder(node)).collect()
    }

    /// Runs `runnel restore plan` for this cluster's addresses, with further `flags`. Unless those ask for a copy, it replaces the cluster.
    pub async fn plan_restore(&self, archive: &Path, flags: &str) -> Ended {
        let has_purpose = ["--as-copy", "--prefix", "--replace"].iter().any(|flag| flags.contains(flag));
        let purpose = if has_purpose { "" } else { REPLACE };
        run(runnel(&format!("restore plan --nodes {} {purpose} {flags} --from", self.servers())).arg(archive))
            .await
    }

    /// Kills the nodes, and replaces their folders with a restore of the archive's newest backup. It does not start them.
    pub async fn restore(&mut self, archive: &Path, flags: &str) {
        self.kill_all();
        let plan = self.plan_restore(archive, flags).await.ok();
        for node in self.nodes() {
            disk::wipe(&self.folder(node)).unwrap();
            restore_node(archive, &plan, &self.address(node).to_string(), &self.folder(node)).await.ok();
        }
    }
}

/// Runs `runnel restore` for one node of a plan.
pub async fn restore_node(archive: &Path, plan: &str, address: &str, data: &Path) -> Ended {
    let mut command = runnel(&format!("restore --plan {plan} --address {address} --from"));
    run(command.arg(archive).arg("--data").arg(data)).await
}
