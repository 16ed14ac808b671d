//! Draws orders of calls, commands and mishaps from seeds, and compares what an archive restores with a model.
//!
//! `HISTORY_SEEDS=10..40` runs other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use runnel_bench::cluster::disk;
use runnel_client::NodeId;

use crate::harness::history::{History, flip_first_bit};
use crate::harness::program::Ended;

const STEPS: usize = 30;
const NAMES: [&str; 4] = ["a", "b", "c", "d"];

/// Each channel's bodies. No body is sent twice, so the first stands for the channel's life.
type Channels = BTreeMap<String, Vec<String>>;

struct Backup {
    channels: Channels,
    /// The lives that an erasure has promised never to bring back.
    erased: BTreeSet<String>,
}

struct Model {
    history: History,
    random: StdRng,
    live: Channels,
    /// What the copy of the folders has.
    copied: Option<Channels>,
    /// The folders have been put back, and have had no call since.
    is_as_copied: bool,
    backups: BTreeMap<String, Backup>,
    deleted: BTreeSet<String>,
    /// The lives that had been deleted at the last erasure. No others may be missing from a restore with `--undelete`.
    erasable: BTreeSet<String>,
}

fn lives(channels: &Channels) -> BTreeSet<String> {
    channels.values().map(|bodies| bodies[0].clone()).collect()
}

impl Model {
    async fn run(&self, words: &str) -> Ended {
        let ended = self.history.run(words).await;
        println!("{words}: {:?} {}", ended.status, ended.stderr);
        ended
    }

    async fn listed(&self, state: &str) -> Vec<String> {
        let listed = self.history.run("backup list archive --json").await.json_lines();
        listed
            .iter()
            .filter(|it| it["state"] == state)
            .map(|it| it["backup"].as_str().unwrap().into())
            .collect()
    }

    async fn call(&mut self) {
        self.is_as_copied = false;
        let name = *NAMES.choose(&mut self.random).unwrap();
        if self.random.random_bool(0.3)
            && let Some(bodies) = self.live.remove(name)
        {
            self.run(&format!("channel delete {name} --force")).await.ok();
            self.deleted.insert(bodies[0].clone());
        } else {
            let body = self.random.random::<u64>().to_string();
            println!("send {name} {body}");
            self.history.send(&[name], &body).await;
            self.live.entry(name.into()).or_default().push(body);
        }
    }

    /// Runs a command that may add a backup of these channels.
    async fn back_up(&mut self, words: &str, channels: Channels) -> Ended {
        let ended = self.run(words).await;
        let new = self.listed("complete").await.pop().filter(|name| !self.backups.contains_key(name));
        assert!(new.is_some() || ended.status != Some(0));
        self.backups.extend(new.map(|name| (name, Backup { channels, erased: BTreeSet::new() })));
        ended
    }

    async fn erase(&mut self) {
        let ended = self.back_up("cluster erase --archive archive", self.live.clone()).await;
        self.erasable.clone_from(&self.deleted);
        if ended.status != Some(0) {
            ended.failed(1, "may still bring back");
            return;
        }
        for backup in self.backups.values_mut() {
            backup.erased.extend(&lives(&backup.channels) - &lives(&self.live));
        }
    }

    /// The operator learns of the damage only from a later check.
    async fn damage_and_go_on(&mut self) {
        let packs = disk::files(&self.history.archive)
            .into_iter()
            .filter(|it| it.extension() == Some("pack".as_ref()));
        let Some(pack) = packs.max() else { return };
        flip_first_bit(&pack);
        self.back_up("backup --to archive", self.live.clone()).await.ok();
        for name in self.listed("complete").await.iter().rev().skip(1) {
            self.run(&format!("backup verify archive --backup {name}")).await;
        }
    }

    /// Says whether the archive may have changed.
    async fn step(&mut self) -> bool {
        for _ in 0..self.random.random_range(0..5) {
            self.call().await;
        }
        match (self.random.random_range(0..12), self.copied.clone()) {
            (0 | 1, _) => _ = self.back_up("backup --to archive", self.live.clone()).await.ok(),
            (2, _) => self.erase().await,
            (3, _) => self.damage_and_go_on().await,
            (4 | 5, _) => {
                let last = self.random.random_range(1..4);
                self.run(&format!("backup prune archive --keep-last {last}")).await.ok();
            }
            (6, _) => {
                self.history.cluster.kill_all();
                let words =
                    format!("backup --to archive {}", self.history.cluster.folder(NodeId(1)).display());
                let ended = self.back_up(&words, self.live.clone()).await;
                if !(self.is_as_copied && ended.stderr.contains("an older state")) {
                    ended.ok();
                }
                self.history.cluster.start_all();
            }
            (7, Some(copied)) => _ = self.back_up("backup --to archive copy-1", copied).await,
            (8 | 9, Some(copied)) => {
                println!("put the folders back");
                self.history.put_folders_back("copy");
                (self.live, self.is_as_copied) = (copied, true);
                return false;
            }
            (10, _) => {
                let name = self.listed("complete").await.into_iter().choose(&mut self.random).unwrap();
                println!("restore {name}");
                (self.live, self.copied) = (self.restored(&name, "").await, None);
                return false;
            }
            _ => {
                println!("copy the folders");
                _ = fs::remove_dir_all(self.history.place.path().join("copy-1"));
                self.history.copy_folders("copy");
                self.copied = Some(self.live.clone());
                return false;
            }
        }
        true
    }

    /// Restores a backup in the cluster's place, and checks what it has.
    async fn restored(&mut self, name: &str, flags: &str) -> Channels {
        self.history.restore(&format!("--backup {name} --undelete {flags}")).await;
        let (backup, mut found) = (&self.backups[name], Channels::new());
        for channel in self.history.channels().await {
            let bodies = self.history.bodies(&channel).await;
            assert_eq!(
                Some(&bodies),
                backup.channels.get(&channel),
                "{name} has other messages in {channel}"
            );
            assert!(!backup.erased.contains(&bodies[0]), "{name} brings back the erased channel {channel}");
            found.insert(channel, bodies);
        }
        let missing = &lives(&backup.channels) - &lives(&found);
        assert!(
            missing.is_subset(&self.erasable),
            "{name} lacks a channel that nobody has erased: {missing:?}"
        );
        found
    }

    async fn check_every_complete_backup(&mut self) {
        let complete = self.listed("complete").await;
        assert!(!complete.is_empty(), "no backup is left");
        let (data, aside) =
            (self.history.cluster.folder(NodeId(1)), self.history.cluster.root().join("aside"));
        self.history.cluster.kill_all();
        fs::rename(&data, &aside).unwrap();
        fs::create_dir(&data).unwrap();
        for name in complete {
            self.restored(&name, "--as-copy").await;
        }
        self.history.cluster.kill_all();
        fs::remove_dir_all(&data).unwrap();
        fs::rename(&aside, &data).unwrap();
        self.history.cluster.start_all();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_complete_backup_restores_exactly_whatever_the_operator_has_done() {
    let seeds = std::env::var("HISTORY_SEEDS").unwrap_or("2..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        let mut model = Model {
            history: History::begin(),
            random: StdRng::seed_from_u64(seed),
            live: Channels::new(),
            copied: None,
            is_as_copied: false,
            backups: BTreeMap::new(),
            deleted: BTreeSet::new(),
            erasable: BTreeSet::new(),
        };
        model.back_up("backup --to archive", Channels::new()).await.ok();
        for _ in 0..STEPS {
            if model.step().await {
                model.check_every_complete_backup().await;
            }
        }
    }
}
