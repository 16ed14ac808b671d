//! A cluster with an archive, for tests of what backups and restores make of its history.

use std::fs;
use std::path::{Path, PathBuf};

use runnel_bench::cluster::disk;
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use super::lying_store::{ARCHIVE, LyingStore};
use super::program::{Ended, Running, run, runnel};
use super::*;

pub struct History {
    pub cluster: Cluster,
    pub archive: PathBuf,
    /// For copies, keys and restored folders.
    pub place: TempDir,
}

impl History {
    pub fn of(cluster: Cluster) -> History {
        let place = tempdir().unwrap();
        History { cluster, archive: place.path().join("archive"), place }
    }

    /// One node with one shard.
    pub fn begin() -> History {
        History::of(Cluster::start_sharded(1, 1, 0))
    }

    /// Runs a command beside the archive, which it can name as `archive`.
    pub async fn run(&self, words: &str) -> Ended {
        run(runnel(words).env("RUNNEL_SERVERS", self.cluster.servers()).current_dir(&self.place)).await
    }

    /// Starts a command, whose last word is the archive in this store.
    pub fn begin_with(&self, store: &LyingStore, words: &str) -> Running {
        let mut command = runnel(&format!("{words} {ARCHIVE}"));
        store.introduce_to(&mut command).env("RUNNEL_SERVERS", self.cluster.servers());
        Running::start(command.current_dir(&self.place))
    }

    pub async fn send(&self, channels: &[&str], body: &str) {
        let client = self.cluster.client().await;
        for channel in channels {
            client.send(channel.to_string(), body.to_owned()).await.unwrap();
        }
    }

    /// Gives the backup's name.
    pub async fn back_up(&self) -> String {
        self.cluster.back_up(&self.archive, "").await["backup"].as_str().unwrap().into()
    }

    pub async fn states(&self) -> Vec<Value> {
        let listed = self.run("backup list archive --json").await.json_lines();
        listed.into_iter().map(|line| line["state"].clone()).collect()
    }

    /// Replaces the cluster with a restored one, and starts that.
    pub async fn restore(&mut self, flags: &str) {
        self.cluster.restore(&self.archive, flags).await;
        self.cluster.start_all();
    }

    /// The sorted names in the default topic.
    pub async fn channels(&self) -> Vec<String> {
        let listed = self.cluster.run("channel list --json").await.json_lines();
        let mut names = Vec::from_iter(listed.iter().map(|line| line["name"].as_str().unwrap().to_owned()));
        names.sort_unstable();
        names
    }

    pub async fn bodies(&self, channel: &str) -> Vec<String> {
        let messages = read_all(&self.cluster.client().await, channel.to_owned()).await;
        messages.iter().map(|message| String::from_utf8_lossy(&message.body).into()).collect()
    }

    /// Copies the folders to `NAME-1` and so on, while all nodes are down.
    pub fn copy_folders(&mut self, name: &str) {
        self.cluster.kill_all();
        for node in self.cluster.nodes() {
            disk::copy(&self.cluster.folder(node), &self.place.path().join(format!("{name}-{node}")))
                .unwrap();
        }
        self.cluster.start_all();
    }

    pub fn put_folders_back(&mut self, name: &str) {
        self.cluster.kill_all();
        for node in self.cluster.nodes() {
            fs::remove_dir_all(self.cluster.folder(node)).unwrap();
            disk::copy(&self.place.path().join(format!("{name}-{node}")), &self.cluster.folder(node))
                .unwrap();
        }
        self.cluster.start_all();
    }

    /// A backup's first file with this ending.
    pub fn file(&self, backup: &str, ending: &str) -> PathBuf {
        let files = disk::files(&self.archive.join("backups").join(backup));
        files.into_iter().find(|file| file.to_str().unwrap().ends_with(ending)).unwrap()
    }
}

pub fn flip_first_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[0] ^= 1;
    fs::write(file, bytes).unwrap();
}
