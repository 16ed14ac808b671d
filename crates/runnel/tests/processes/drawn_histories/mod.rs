//! Draws orders of calls, commands and mishaps from seeds, and compares what an archive restores with a model.
//!
//! A seed's lowest bit chooses a folder or a store that lies, and the next one node or three. To run another seed, or another
//! build, set `HISTORY_SEED` and `HISTORY_PROGRAM`, and name one of the tests.

mod model;
mod site;

use std::fs;

use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use runnel_bench::cluster::disk;

use crate::harness::disasters::{A, B, C};
use crate::harness::program::Ended;
use crate::harness::*;
use model::{Channels, Model};
use site::{Fault, Site};

const STEPS: usize = 24;
const NAMES: [&str; 5] = ["a", "b", "c", "d", "e"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    BackUp,
    BackUpElsewhere,
    BackUpFolders,
    BackUpCopiedFolders,
    Erase,
    Verify,
    Prune,
    Damage,
    Drill,
    Restore,
    Salvage,
    Split,
    CopyFolders,
    PutFoldersBack,
}

const WEIGHTS: [(Step, u32); 14] = [
    (Step::BackUp, 6),
    (Step::BackUpElsewhere, 1),
    (Step::BackUpFolders, 2),
    (Step::BackUpCopiedFolders, 1),
    (Step::Erase, 3),
    (Step::Verify, 1),
    (Step::Prune, 4),
    (Step::Damage, 1),
    (Step::Drill, 1),
    (Step::Restore, 2),
    (Step::Salvage, 2),
    (Step::Split, 1),
    (Step::CopyFolders, 3),
    (Step::PutFoldersBack, 4),
];

/// The nodes' folders as they once were.
struct Copied {
    channels: Channels,
    /// No restore or salvage has come since.
    is_of_this_cluster: bool,
    /// How many ancestors the model had then, unless the cluster has gone back since.
    ancestors: Option<usize>,
}

struct Run {
    site: Site,
    model: Model,
    random: StdRng,
    copied: Option<Copied>,
    /// The folders have been put back, and no online backup has shown the archive that they count.
    may_seem_old: bool,
    /// The backups that the last check has restored.
    restorable: Vec<String>,
}

impl Run {
    async fn make_calls(&mut self) {
        for _ in 0..self.random.random_range(0..5) {
            let name = *NAMES.choose(&mut self.random).unwrap();
            match (self.random.random_range(0..10), self.model.live.get_mut(name)) {
                (0..4, Some(_)) => {
                    self.site.call(&format!("channel delete {name} --force")).await;
                    self.model.live.remove(name);
                }
                (4, Some(channel)) => {
                    self.site.call(&format!("channel suspend {name} --for 1d")).await;
                    channel.is_suspended = true;
                }
                _ => {
                    let body = self.random.random::<u64>().to_string();
                    let position = self.site.run(&format!("send {name} {body} --deadline 55s")).await.ok();
                    self.model.send(name, position.trim().parse().unwrap(), &body);
                }
            }
        }
    }

    fn fault(&mut self, methods: &[&'static str]) -> Option<Fault> {
        (self.site.store.is_some() && self.random.random_bool(0.4))
            .then(|| Fault::draw(&mut self.random, methods))
    }

    /// The backup that a command has added. It may have done so even if it has failed.
    async fn added_by(&self, ended: &Ended) -> Option<String> {
        let added =
            self.site.listed().await.pop_last().filter(|(name, _)| !self.model.backups.contains_key(name));
        println!("added {added:?}");
        assert!(
            ended.status != Some(0) || added.as_ref().is_some_and(|it| it.1 == "complete"),
            "no complete backup was added"
        );
        added.map(|(name, _)| name)
    }

    /// Runs a command that backs up the running cluster.
    async fn back_up_with(&mut self, words: &str, fault: Option<Fault>) -> (Ended, Option<String>) {
        let ended = self.site.run_with(&format!("{words} ARCHIVE --deadline 55s"), fault).await;
        let added = self.added_by(&ended).await;
        if let Some(name) = &added {
            self.model.add_backup_of_cluster(name.clone());
            self.may_seem_old = false;
        }
        (ended, added)
    }

    async fn back_up(&mut self) {
        let fault = self.fault(&["PUT", "PUT", "GET"]);
        let (ended, _) = self.back_up_with("backup --to", fault).await;
        assert!(ended.status == Some(0) || fault.is_some(), "a backup has failed without a fault");
    }

    async fn erase(&mut self) {
        let fault = self.fault(&["PUT", "GET"]);
        let channel = *NAMES.choose(&mut self.random).unwrap();
        let (ended, added) =
            self.back_up_with(&format!("cluster erase --channel {channel} --archive"), fault).await;
        assert!(ended.status == Some(0) || fault.is_some(), "an erasure has failed without a cause");
        let Some(own) = added else { return };
        if ended.status != Some(0) {
            self.site
                .run(&format!("backup name-erased ARCHIVE --backup {own} --channel {channel}"))
                .await
                .ok();
        }
        self.model.erase(&own, channel);
    }

    /// With three nodes, one is behind, and its folder may be the only one that is given.
    async fn back_up_folders(&mut self) {
        let mut folders = self.site.cluster.folders();
        let is_partial = folders.len() > 1 && self.random.random();
        if folders.len() > 1 {
            self.site.cluster.kill(A).unwrap();
            self.make_calls().await;
        }
        self.site.cluster.kill_all();
        folders.truncate(if is_partial { 1 } else { 3 });
        let folders = String::from_iter(folders.iter().map(|it| format!(" {}", it.display())));
        let ended = self.site.run(&format!("backup --to ARCHIVE{folders}")).await;
        let added = self.added_by(&ended).await;
        let is_refused = (self.may_seem_old || is_partial) && ended.stderr.contains("an older state");
        if !(is_refused || is_partial && ended.stderr.contains("INCOMPLETE")) {
            ended.ok();
        }
        if let Some(name) = added {
            self.model.add_backup_of_cluster(name).may_be_incomplete = is_partial;
        }
        self.site.cluster.start_all();
    }

    async fn back_up_copied_folders(&mut self) {
        let Some(copied) = &self.copied else { return };
        let folders = String::from_iter(self.site.cluster.nodes().map(|node| format!(" copy-{node}")));
        let (complete, model) = (self.site.complete().await, &self.model);
        let mut later = copied.ancestors.iter().flat_map(|&count| &model.ancestors[count..]);
        let is_older = later.any(|it| complete.contains(it) && model.backups[it].channels != copied.channels);
        let ended = self.site.run(&format!("backup --to ARCHIVE{folders}")).await;
        if let Some(name) = self.added_by(&ended).await {
            assert!(!is_older, "older folders have become the newest backup");
            self.model.add_backup(name, copied.channels.clone());
        }
    }

    async fn verify(&mut self) {
        for name in self.site.complete().await {
            let fault = self.fault(&["GET"]);
            let ended = self.site.run_with(&format!("backup verify ARCHIVE --backup {name}"), fault).await;
            let backup = self.model.backups.get_mut(&name).unwrap();
            if ended.status == Some(0) {
                backup.is_suspect = false;
            } else if fault.is_none() {
                assert!(backup.is_suspect, "{name} fails its check without damage");
                assert!(
                    !self.site.complete().await.contains(&name),
                    "{name} fails its check, and is listed as complete"
                );
            }
        }
    }

    /// Says whether it has removed a backup.
    async fn prune(&mut self) -> bool {
        let (last, fault) = (self.random.random_range(1..4), self.fault(&["POST", "GET"]));
        let before = self.site.listed().await;
        let (newest, state) = before.iter().rfind(|(_, state)| *state != "incomplete").unwrap();
        let is_sound = state == "complete" && !self.model.backups[newest].is_suspect;
        let ended = self.site.run_with(&format!("backup prune ARCHIVE --keep-last {last}"), fault).await;
        let after = self.site.listed().await;
        assert!(
            before.keys().rev().take(last).all(|it| after.contains_key(it)),
            "a prune has removed what it should keep"
        );
        assert!(after.keys().all(|it| !ended.stdout.contains(it)), "a prune has not removed what it says");
        assert!(
            ended.status == Some(0) || fault.is_some() || !is_sound,
            "a prune has failed without a cause"
        );
        after.len() < before.len()
    }

    /// Whoever removes a manifest removes its backup, so those are only changed.
    fn damage(&mut self) {
        let ending = *["pack", "pack", "records", "manifest"].choose(&mut self.random).unwrap();
        let files = self
            .site
            .files()
            .into_iter()
            .rev()
            .filter(|(name, bytes)| name.ends_with(ending) && !bytes.is_empty());
        let Some((name, mut bytes)) = files.take(3).choose(&mut self.random) else { return };
        let (place, kind) =
            ((self.random.random::<f64>() * bytes.len() as f64) as usize, self.random.random_range(0..4));
        match kind {
            0 => bytes.truncate(place),
            _ => bytes[place] = bytes[place].wrapping_add(1),
        }
        println!("damage of kind {kind} to {name}");
        self.site.set_file(&name, (kind != 1 || ending == "manifest").then_some(bytes));
        self.model.damage();
    }

    /// One plan restores its node once, although a fault may strike, and although the archive has been copied.
    async fn drill(&mut self) {
        let Some(backup) = self.restorable.last() else { return };
        let site = &self.site;
        let plan = site
            .run(&format!("restore plan --as-copy --undelete --nodes a:1 --backup {backup} --from ARCHIVE"))
            .await
            .ok();
        let (plan, has_copy) = (plan.trim(), self.random.random_bool(0.3));
        let restore =
            |data: &str| format!("restore --plan {plan} --address a:1 --data {plan}-{data} --from ARCHIVE");
        for (name, bytes) in site.files().into_iter().filter(|_| has_copy) {
            site.set_file(&name.replacen("archive", &format!("archive-{plan}"), 1), Some(bytes));
        }
        if site.run_with(&restore("first"), Some(Fault::at_claim(&mut self.random))).await.status != Some(0) {
            assert_eq!(
                site.run(&restore("first")).await.status,
                Some(0),
                "an interrupted restore can't be run again"
            );
        }
        let again = restore("second") + &if has_copy { format!("-{plan}") } else { String::new() };
        assert_eq!(site.run(&again).await.status, Some(1), "a plan has restored a node twice");
    }

    fn go_back(&mut self, channels: Channels, is_same_cluster: bool) {
        self.model.go_back(channels, !is_same_cluster);
        self.may_seem_old = is_same_cluster;
        if let Some(copied) = &mut self.copied {
            copied.is_of_this_cluster &= is_same_cluster;
            copied.ancestors = None;
        }
    }

    async fn restore(&mut self) {
        let Some(backup) = self.restorable.choose(&mut self.random) else { return };
        self.site.replace(backup, self.model.highest_life()).await;
        let found = self.site.read_channels(&self.site.cluster.servers()).await;
        self.model.check(backup, &found);
        self.go_back(found, false);
    }

    /// One node misses some calls and a backup, and the other two then lose their disks.
    async fn salvage(&mut self) {
        self.site.call("cluster wait").await;
        let survivor = self.model.live.clone();
        self.site.cluster.kill(A).unwrap();
        self.make_calls().await;
        self.back_up().await;
        let cluster = &mut self.site.cluster;
        cluster.kill_all();
        for node in [B, C] {
            disk::wipe(&cluster.folder(node)).unwrap();
        }
        for node in [A, B, C] {
            cluster.start_node(node).unwrap();
        }
        let salvage = async || {
            let offer = self.site.run("cluster salvage").await.stderr;
            let id = offer.split_once("--accept-data-loss ")?.1.split_whitespace().next()?;
            let ended = self
                .site
                .run(&format!("cluster salvage --accept-data-loss {id} --archive ARCHIVE --deadline 55s"))
                .await;
            (ended.status != Some(disasters::REFUSED)).then_some(ended)
        };
        until_some("the salvage is accepted", salvage).await.ok();
        self.site.cluster.until_whole();
        self.site.call("cluster wait").await;
        let found = self.site.read_channels(&self.site.cluster.servers()).await;
        assert_eq!(found, survivor, "a salvage has not left what its one copy had");
        self.go_back(found, false);
    }

    /// Copies the nodes' folders while they are down, or puts the copies back.
    fn copy_folders(&mut self, is_back: bool) {
        self.site.cluster.kill_all();
        for node in self.site.cluster.nodes() {
            let (own, copy) =
                (self.site.cluster.folder(node), self.site.place.path().join(format!("copy-{node}")));
            let (from, to) = if is_back { (copy, own) } else { (own, copy) };
            _ = fs::remove_dir_all(&to);
            disk::copy(&from, &to).unwrap();
        }
        self.site.cluster.start_all();
    }

    fn is_possible(&self, step: Step) -> bool {
        match step {
            Step::Salvage => self.site.cluster.nodes().count() == 3,
            Step::PutFoldersBack => self.copied.as_ref().is_some_and(|it| it.is_of_this_cluster),
            Step::BackUpCopiedFolders => self.copied.is_some(),
            _ => true,
        }
    }

    /// Draws a step, unless one is given, and says which it has taken.
    async fn step(&mut self, given: Option<Step>) -> Step {
        self.make_calls().await;
        let possible = Vec::from_iter(WEIGHTS.into_iter().filter(|it| self.is_possible(it.0)));
        let step = given.unwrap_or_else(|| possible.choose_weighted(&mut self.random, |it| it.1).unwrap().0);
        println!("-- {step:?}");
        let (before, mut has_pruned) = (self.site.files(), false);
        match step {
            Step::BackUp => self.back_up().await,
            Step::BackUpElsewhere => self.site.call("backup --to elsewhere").await,
            Step::BackUpFolders => self.back_up_folders().await,
            Step::BackUpCopiedFolders => self.back_up_copied_folders().await,
            Step::Erase => self.erase().await,
            Step::Verify => self.verify().await,
            Step::Prune => has_pruned = self.prune().await,
            Step::Damage => self.damage(),
            Step::Drill => self.drill().await,
            Step::Restore => self.restore().await,
            Step::Salvage => self.salvage().await,
            Step::Split => {
                self.site.call("cluster split 1").await;
                self.site.call("cluster wait --allow-small").await;
            }
            Step::CopyFolders => {
                self.copy_folders(false);
                let (channels, ancestors) = (self.model.live.clone(), Some(self.model.ancestors.len()));
                self.copied = Some(Copied { channels, is_of_this_cluster: true, ancestors });
            }
            Step::PutFoldersBack => {
                self.copy_folders(true);
                let Copied { channels, .. } = self.copied.as_ref().unwrap();
                self.go_back(channels.clone(), true);
            }
        }
        if self.site.files() != before {
            self.check_every_complete_backup().await;
            assert!(!has_pruned || !self.restorable.is_empty(), "a prune has left no backup that restores");
        }
        step
    }

    async fn check_every_complete_backup(&mut self) {
        let (listed, complete) = (self.site.listed().await, self.site.complete().await);
        for (name, state) in &listed {
            let is_expected =
                state == "complete" || state == "incomplete" && self.model.backups[name].may_be_incomplete;
            assert!(is_expected || self.model.has_damage, "{name} is {state} without damage");
        }
        let (site, model) = (&self.site, &self.model);
        let restore = async |name: &String| {
            match site.restore_copy(&format!("--backup {name} --undelete")).await {
                Ok(found) => model.check(name, &found),
                Err(ended) => {
                    assert!(model.backups[name].is_suspect, "{name} is complete, and does not restore");
                    ended.failed(1, "damaged");
                    return None;
                }
            }
            Some(name.clone())
        };
        self.restorable = join_all(complete.iter().map(restore)).await.into_iter().flatten().collect();
    }
}

async fn draw_and_check(seed: u64) {
    let seed = std::env::var("HISTORY_SEED").map_or(seed, |it| it.parse().unwrap());
    println!("seed {seed}");
    let site = Site::start(if seed & 2 == 0 { 1 } else { 3 }, seed & 1 == 1).await;
    let (model, random) = (Model::default(), StdRng::seed_from_u64(seed));
    let mut run = Run { site, model, random, copied: None, may_seem_old: false, restorable: Vec::new() };
    run.make_calls().await;
    run.back_up_with("backup --to", None).await.0.ok();
    // Shards are copied side by side, so timing decides which file a fault strikes. That must not change later draws.
    let (mut randoms, mut taken) =
        ((1_u64..).map(|step| StdRng::seed_from_u64(seed ^ (step << 32))), Vec::new());
    for random in randoms.by_ref().take(STEPS) {
        run.random = random;
        taken.push(run.step(None).await);
    }
    // Each run ends with the steps that it has not drawn, and with a backup that shows what they have done.
    for (step, _) in WEIGHTS.into_iter().filter(|(step, _)| !taken.contains(step)) {
        run.random = randoms.next().unwrap();
        if step != Step::Salvage && !run.is_possible(step) {
            run.step(Some(Step::CopyFolders)).await;
        }
        if run.is_possible(step) {
            run.step(Some(step)).await;
        }
    }
    run.step(Some(Step::BackUp)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_s_backups_in_a_folder_restore_exactly() {
    draw_and_check(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_node_s_backups_in_a_lying_store_restore_exactly() {
    draw_and_check(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_backups_in_a_folder_restore_exactly() {
    draw_and_check(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_nodes_backups_in_a_lying_store_restore_exactly() {
    draw_and_check(3).await;
}
