//! Founds a new cluster from a backup, in two steps and with no node running.
//!
//! 1. A [`plan`] fixes the cluster's id, members and generation, and is recorded in the archive. Before that, the cluster
//!    gets its own copy of any cold history.
//! 2. Each member [`restore`]s its shards into an empty folder. All replicas of a shard get the same state, so none
//!    begins with one copy.
//!
//! A folder is built in `restoring/` and gets its identity last, so no node starts on a restore that was interrupted.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use rayon::prelude::*;
use runnel_engine::offline;
use runnel_model::storage::Mark;
use runnel_proto::wire::{Cluster, Member};
use runnel_proto::{NodeId, ShardId};
use runnel_store::{Folder, Identity, Loader, Opened, Options, Store};

use crate::cold::restore_packs;
use crate::folders::{create_folder, is_ignored, names, sync_folder};
use crate::format::{Manifest, Plan, ShardManifest};
use crate::selection::{self, Selection};
use crate::shard_reader::{Channels, Item, read_messages, read_summary};
use crate::{Archive, Error};

/// The store commits eight times this at once. Each commit is a table of the index, and merging those is most of a restore's work.
const CHUNK_BYTES: usize = 4 << 20;
const MERGE_POLL_GAP: Duration = Duration::from_millis(10);
const UNFINISHED: &str = "restoring";
/// What a finished folder consists of, in the order in which it is moved into place.
const PARTS: [&str; 3] = ["log", "index", "identity"];

/// What is restored of a backup, and as what.
#[derive(Clone, Debug, Default)]
pub struct RestoreOptions {
    /// See [`Plan::is_copy`].
    pub is_copy: bool,
    /// See [`Plan::prefix`]. A part of a cluster must not replace the whole, so this makes a copy too.
    pub prefix: String,
    /// Also restores the channels that have been deleted since, unless an operator has had them erased.
    pub undelete: bool,
    /// The new cluster's bucket, if that is not the old one's.
    pub bucket: Option<String>,
}

/// Records a plan to restore a backup on `founders`, of which it needs the addresses and zones. `now` is in milliseconds since
/// the Unix epoch.
///
/// Unless it is a copy, the new cluster replaces every cluster that the archive knows of. So of two restores the later plan
/// wins, whatever the clocks say.
pub fn plan(
    archive: &Archive,
    backup: &str,
    founders: Vec<Member>,
    options: RestoreOptions,
    now: u64,
) -> Result<Plan, Error> {
    let manifest = archive.manifest(backup)?;
    let (mut replaced, mut highest) = (BTreeSet::new(), 0);
    for known in archive.intact_manifests()? {
        let (_, known) = known?;
        highest = known.shards.iter().map(|shard| shard.highest_number).fold(highest, u64::max);
        highest = highest.max(known.cluster.version);
        replaced.extend(known.cluster.replaced_ids.into_iter().chain([known.cluster.id]));
    }
    for earlier in archive.plans()? {
        highest = highest.max(earlier.cluster.version);
        replaced.extend((!earlier.is_copy).then_some(earlier.cluster.id));
    }
    let random_id = || rand::random::<u64>().max(1);
    let founders = founders.into_iter().map(|founder| Member { founding_disk: random_id(), ..founder });
    let mut cluster = offline::refound(&manifest.cluster, random_id(), founders.collect(), highest, now);
    cluster.bucket = options.bucket.unwrap_or(cluster.bucket);
    let is_copy = options.is_copy || !options.prefix.is_empty();
    if !is_copy {
        cluster.replace(replaced);
    }
    let later_backups = selection::later_backups(archive, backup, &manifest, options.undelete)?;
    let plan = Plan { backup: backup.into(), cluster, is_copy, prefix: options.prefix, later_backups };
    restore_packs(archive, &manifest, &plan)?;
    archive.save_plan(&plan).map_err(|error| {
        Error::Refused(format!("the plan can't be recorded in the archive, which must be writable: {error}"))
    })?;
    Ok(plan)
}

/// Fails unless `data` is missing, is empty, or holds only a restore that was interrupted.
pub fn check_target(data: &Path) -> Result<(), Error> {
    let names = names(data)?;
    let was_interrupted = names.iter().any(|name| name == UNFINISHED);
    let is_left_over = |name: &str| was_interrupted && (name == UNFINISHED || PARTS[..2].contains(&name));
    match names.iter().find(|name| !is_ignored(name) && !is_left_over(name)) {
        Some(name) => Err(Error::Refused(format!(
            "{} holds {name:?}, and a restore needs an empty folder. Move what is in it elsewhere, or choose another",
            data.display()
        ))),
        None => Ok(()),
    }
}

/// Writes the data folder of the plan's member at `address`.
pub fn restore(archive: &Archive, plan: &Plan, address: &str, data: &Path) -> Result<(), Error> {
    let member = find_member(archive, plan, address)?;
    let manifest = archive.manifest(&plan.backup)?;
    check_target(data)?;
    create_folder(data)?;

    let unfinished = data.join(UNFINISHED);
    let folder = Folder::lock(&unfinished).map_err(Error::folder(data))?;
    remove_parts(data)?;
    remove_parts(&unfinished)?;
    let built = build(archive, &manifest, plan, member, &folder, data)
        .and_then(|()| archive.mark_restored(plan, NodeId(member.id)));
    if built.is_ok() {
        for part in PARTS {
            fs::rename(unfinished.join(part), data.join(part)).map_err(Error::io(data))?;
            sync_folder(data)?;
        }
    }
    built.and(fs::remove_dir_all(&unfinished).map_err(Error::io(&unfinished)))
}

fn find_member<'a>(archive: &Archive, plan: &'a Plan, address: &str) -> Result<&'a Member, Error> {
    let (name, members) = (plan.name(), &plan.cluster.members);
    let Some(member) = members.iter().find(|member| member.address == address) else {
        let addresses: Vec<&str> = members.iter().map(|member| member.address.as_str()).collect();
        let addresses = addresses.join(", ");
        return Err(Error::Refused(format!("plan {name} has no node at {address:?}, only at {addresses}")));
    };
    if let Some(later) = archive.plans()?.iter().find(|it| it.cluster.replaced_ids.contains(&plan.cluster.id))
    {
        return Err(Error::Refused(format!("plan {name} has been replaced by plan {}", later.name())));
    }
    // The same plan would give out the same positions and fencing tokens again, and nobody could tell the two apart.
    if archive.is_restored(plan, NodeId(member.id))? {
        return Err(Error::Refused(format!(
            "plan {name} has restored {address} before. If the new cluster is running, start that node on an empty \
             folder instead. To go back to the backup again, make a new plan and restore every node by it"
        )));
    }
    Ok(member)
}

fn remove_parts(folder: &Path) -> Result<(), Error> {
    for path in PARTS.iter().rev().map(|part| folder.join(part)).filter(|path| path.exists()) {
        let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        removed.map_err(Error::io(&path))?;
    }
    Ok(())
}

fn build(
    archive: &Archive,
    manifest: &Manifest,
    plan: &Plan,
    member: &Member,
    folder: &Folder,
    data: &Path,
) -> Result<(), Error> {
    let (failed, node, cluster) = (Error::folder(data), NodeId(member.id), &plan.cluster);
    let selection = Selection::of(archive, plan, manifest)?;
    let identity = Identity {
        disk: member.founding_disk,
        secret: rand::random(),
        address: member.address.clone(),
        cluster: Some(cluster.clone()),
        ..Identity::default()
    };
    folder.save_identity(&identity).map_err(&failed)?;
    let options = Options { chunk_bytes: CHUNK_BYTES, ..Options::default() };
    let Opened { store, mut buffer, mut writer, .. } = folder.open(options).map_err(&failed)?;
    offline::note_refounded_replicas(cluster, node, &mut buffer);
    writer.write(buffer.seal(Mark::default()).expect("it has the note")).map_err(&failed)?;

    let is_here =
        |shard: &&ShardManifest| cluster.shard(ShardId(shard.shard)).is_some_and(|it| it.is_on(node));
    // In order, so that each table of the index overlaps only a few others.
    let shards = manifest.shards.iter().filter(is_here).par_bridge();
    std::thread::scope(|scope| {
        let (loading, loaded) = mpsc::channel();
        let merging = scope.spawn(|| merge_index_until(&store, loaded));
        let result = crate::with_threads(crate::READING_THREADS, || {
            shards.try_for_each(|shard| load(archive, shard, &selection, cluster, &store, data))
        });
        drop(loading);
        result.and(merging.join().expect("the store catches its index's panics").map_err(&failed))
    })
}

/// Without this, all loading would stop for one long merge whenever the index has too many tables.
fn merge_index_until(store: &Store, ended: mpsc::Receiver<()>) -> Result<(), runnel_store::Error> {
    while ended.recv_timeout(MERGE_POLL_GAP) == Err(mpsc::RecvTimeoutError::Timeout) {
        store.compact()?;
    }
    Ok(())
}

fn load(
    archive: &Archive,
    shard: &ShardManifest,
    selection: &Selection,
    cluster: &Cluster,
    store: &Store,
    data: &Path,
) -> Result<(), Error> {
    let (failed, id) = (Error::folder(data), ShardId(shard.shard));
    let mut summary = read_summary(archive, shard)?;
    selection.uncount_others(shard, &mut summary)?;
    let mut filter = selection.filter(shard, &summary);
    let mut loader = Loader::new(store, offline::refounded_space(id));
    loader.summary(&offline::refounded_summary(cluster, id, summary)).map_err(&failed)?;
    let channels = Channels::new(archive, shard)
        .filter_map(|channel| channel.and_then(|it| Ok(filter.selects(&it)?.then_some(it))).transpose());
    read_messages(archive, shard, channels, |item| {
        match item {
            Item::Channel(key, record) => loader.record(key, record),
            Item::Message(seq, message) => loader.message(seq, message),
        }
        .map_err(&failed)
    })?;
    loader.finish().map_err(&failed)
}
