//! The program under test, its cluster and its archive, and the faults that can befall a command.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use runnel_bench::cluster::{disk, free_addresses};
use serde_json::Value;
use tempfile::{TempDir, tempdir};
use tokio::sync::Notify;

use super::model::{Channel, Channels};
use crate::harness::lying_store::{ARCHIVE, Lie, LyingStore};
use crate::harness::program::{Ended, RUNNEL, Running};
use crate::harness::*;

/// Befalls one request, after so many others with the same method and the same end of the key.
#[derive(Clone, Copy, Debug)]
pub struct Fault {
    method: &'static str,
    ending: &'static str,
    after: usize,
    /// With [`Lie::Silence`], the command is killed while it waits.
    lie: Lie,
}

impl Fault {
    /// Draws one for a command that makes requests with these methods.
    pub fn draw(random: &mut StdRng, methods: &[&'static str]) -> Fault {
        let method = *methods.choose(random).unwrap();
        let ending = if method != "POST" && random.random() { "manifest" } else { "" };
        let lies = [
            Lie::Status(200),
            Lie::Status(403),
            Lie::Status(404),
            Lie::Status(500),
            Lie::Late,
            Lie::Silence,
            Lie::Silence,
        ];
        let after = if (method, ending) == ("PUT", "manifest") { 0 } else { random.random_range(0..3) };
        Fault { method, ending, after, lie: *lies.choose(random).unwrap() }
    }

    /// One that befalls the mark by which a restore claims its node.
    pub fn at_claim(random: &mut StdRng) -> Fault {
        Fault { ending: ".node-1", after: 0, ..Fault::draw(random, &["PUT"]) }
    }
}

pub struct Site {
    pub cluster: Cluster,
    /// The archive is in this store, or else in a folder.
    pub store: Option<LyingStore>,
    /// Where commands run.
    pub place: TempDir,
    program: PathBuf,
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

impl Site {
    pub async fn start(nodes: usize, has_store: bool) -> Site {
        let program = PathBuf::from(std::env::var_os("HISTORY_PROGRAM").unwrap_or(RUNNEL.into()));
        let cluster = Cluster::start_with(nodes, |options| {
            options.broker.clone_from(&program);
            (options.uses_join, options.serve_args) = (nodes > 1, vec!["--shards=2".into()]);
        });
        let store = if has_store { Some(LyingStore::start().await) } else { None };
        Site { cluster, store, place: tempdir().unwrap(), program }
    }

    /// The word `ARCHIVE` stands for the archive.
    fn begin(&self, words: &str) -> Running {
        let (mut command, archive) =
            (Command::new(&self.program), self.store.as_ref().map_or("archive", |_| ARCHIVE));
        command
            .args(words.replace("ARCHIVE", archive).split_whitespace())
            .current_dir(&self.place)
            .env_clear();
        if let Some(store) = &self.store {
            store.introduce_to(&mut command);
        }
        Running::start(command.env("RUNNEL_SERVERS", self.cluster.servers()).env("TMPDIR", self.place.path()))
    }

    pub async fn run(&self, words: &str) -> Ended {
        self.run_with(words, None).await
    }

    /// Runs a command that calls the cluster, and must succeed.
    pub async fn call(&self, words: &str) {
        self.run(&format!("{words} --deadline 55s")).await.ok();
    }

    pub async fn run_with(&self, words: &str, fault: Option<Fault>) -> Ended {
        let (hangs, faulty) = (Arc::new(Notify::new()), self.store.as_ref().zip(fault));
        if let Some((store, Fault { method, ending, after, lie })) = faulty {
            let (hangs, mut count) = (hangs.clone(), 0..);
            store.lie(move |request| {
                let is_alike =
                    request.method.as_str().replace("HEAD", "GET") == method && request.key.ends_with(ending);
                let is_struck = is_alike && count.next() == Some(after);
                if is_struck && lie == Lie::Silence {
                    hangs.notify_one();
                }
                is_struck.then_some(lie)
            });
        }
        let ended = tokio::select! {
            ended = self.begin(words).end() => ended,
            () = hangs.notified() => Ended { status: None, stdout: String::new(), stderr: "killed".into() },
        };
        if let Some((store, fault)) = faulty {
            store.tell_the_truth();
            println!("with {fault:?}");
        }
        println!("{words}: {:?} {}", ended.status, if ended.status == Some(0) { "" } else { &ended.stderr });
        ended
    }

    /// The finished backups with their states, oldest first.
    pub async fn listed(&self) -> BTreeMap<String, String> {
        let lines = self.begin("backup list ARCHIVE --json").end().await.json_lines();
        let finished = lines.iter().filter(|it| it["state"] != "unfinished");
        finished.map(|it| (text(&it["backup"]), text(&it["state"]))).collect()
    }

    pub async fn complete(&self) -> Vec<String> {
        self.listed()
            .await
            .into_iter()
            .filter(|(_, state)| state == "complete")
            .map(|(name, _)| name)
            .collect()
    }

    pub async fn read_channels(&self, servers: &str) -> Channels {
        let ask = async |words: &str| {
            self.begin(&format!("{words} --json --deadline 55s --servers {servers}")).end().await.json_lines()
        };
        let mut channels = Channels::new();
        for name in ask("channel list").await.iter().map(|it| text(&it["name"])) {
            let bodies = ask(&format!("read {name}"))
                .await
                .iter()
                .map(|it| format!("{} {}", text(&it["position"]), text(&it["body"])))
                .collect();
            let is_suspended =
                !ask(&format!("channel inspect {name}")).await[0]["groups"][0]["paused"]["suspended_until"]
                    .is_null();
            channels.insert(name, Channel { bodies, is_suspended });
        }
        channels
    }

    /// Restores a copy on one node, and reads it.
    pub async fn restore_copy(&self, flags: &str) -> Result<Channels, Ended> {
        let (address, data) = (free_addresses(1).unwrap()[0], tempdir().unwrap());
        let data = data.path().display();
        let ended = self
            .run(&format!("restore {flags} --as-copy --from ARCHIVE --address {address} --data {data}"))
            .await;
        if ended.status != Some(0) {
            return Err(ended);
        }
        let _node = self.begin(&format!("serve --listen {address} --data {data}"));
        Ok(self.read_channels(&address.to_string()).await)
    }

    /// Restores a backup in the cluster's place.
    pub async fn replace(&mut self, backup: &str, highest_life: u64) {
        let (id, nodes) = (self.cluster.description().await.id, self.cluster.servers());
        self.cluster.kill_all();
        let words = format!(
            "restore plan --replace {id:016x} --undelete --backup {backup} --nodes {nodes} --from ARCHIVE"
        );
        let mut planned = self.run(&words).await;
        if planned.stderr.contains("--above") {
            planned = self.run(&format!("{words} --above {highest_life}")).await;
        }
        let plan = planned.ok();
        for node in self.cluster.nodes() {
            let (address, data) = (self.cluster.address(node), self.cluster.folder(node));
            disk::wipe(&data).unwrap();
            self.run(&format!(
                "restore --plan {plan} --address {address} --data {} --from ARCHIVE",
                data.display()
            ))
            .await
            .ok();
        }
        self.cluster.start_all();
    }

    /// The archive's files, by their paths from [`Site::place`] or their keys.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let name = |file: &Path| file.strip_prefix(&self.place).unwrap().display().to_string();
        let read = |file: PathBuf| (name(&file), fs::read(file).unwrap());
        match &self.store {
            Some(store) => {
                store.objects().clone().into_iter().filter(|(key, _)| key.starts_with("archive/")).collect()
            }
            None => disk::files(&self.place.path().join("archive")).into_iter().map(read).collect(),
        }
    }

    /// Writes or removes such a file.
    pub fn set_file(&self, name: &str, bytes: Option<Vec<u8>>) {
        let path = self.place.path().join(name);
        match (&self.store, bytes) {
            (Some(store), Some(bytes)) => _ = store.objects().insert(name.into(), bytes),
            (Some(store), None) => _ = store.objects().remove(name),
            (None, Some(bytes)) => {
                fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap()
            }
            (None, None) => fs::remove_file(path).unwrap(),
        }
    }
}
