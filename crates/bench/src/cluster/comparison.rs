//! Ends a cluster, and has `runnel compare` judge its folders. Clients see only leaders, so nothing else shows a wrong follower.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use runnel_client::NodeId;

use super::LocalCluster;

/// The status of `runnel compare` when a replica stopped before another's last checkpoint.
const NOT_COMPARED: i32 = 4;
const ATTEMPTS: usize = 3;

impl LocalCluster {
    /// Kills all nodes of a whole cluster. Unless all replicas of every shard are shown to be equal, it says what is wrong.
    /// `runnel` is the program that compares, since the nodes may be of an earlier build. The `damaged` node may not
    /// have found what has been done to its disk.
    pub fn end_and_compare(
        &mut self,
        runnel: &Path,
        damaged: Option<NodeId>,
        patience: Duration,
    ) -> Result<Option<String>> {
        let mut attempts = 1..ATTEMPTS;
        loop {
            self.await_level_logs(patience);
            // Killing a large process takes long enough for the others to elect new leaders.
            self.nodes().filter(|&node| self.pid(node).is_some()).try_for_each(|node| self.pause(node))?;
            self.nodes().try_for_each(|node| self.kill(node))?;
            let folders = self.nodes().map(|node| self.folder(node));
            let ended = Command::new(runnel).arg("compare").args(folders).output()?;
            let said = String::from_utf8_lossy(&[ended.stdout, ended.stderr].concat()).into_owned();
            let is_left_out = |node| said.contains(&format!("left out: {}:", self.folder(node).display()));
            match ended.status.code() {
                Some(0) => return Ok(None),
                Some(NOT_COMPARED) if damaged.is_some_and(is_left_out) => return Ok(None),
                Some(NOT_COMPARED) if attempts.next().is_some() => {}
                _ => return Ok(Some(format!("the replicas are not shown to be equal: {said}"))),
            }
            self.nodes().try_for_each(|node| self.start_node(node))?;
            self.wait_until_ready(patience)?;
        }
    }

    /// If a follower stays behind, the comparison will say so.
    fn await_level_logs(&self, patience: Duration) {
        let deadline = Instant::now() + patience;
        let is_any_behind =
            || self.survey().leading().values().flat_map(|(_, it)| &it.lags).any(|lag| lag.entries > 0);
        while is_any_behind() && Instant::now() < deadline {
            std::thread::sleep(super::POLL);
        }
    }
}
