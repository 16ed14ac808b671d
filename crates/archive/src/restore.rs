//! The second step of a restore: each member of a [plan](crate::plan) writes its shards into an empty folder, with no node
//! running. All replicas of a shard get the same state, so none begins with one copy.
//!
//! A folder is built in `restoring/` and gets its identity last, so no node starts on a restore that was interrupted. Before that
//! it **claims** its node in the archive, with a random number that it keeps. So only one folder ever becomes that node, and it
//! knows its own claim when the restore is run again.

use std::collections::{BTreeSet, HashSet};
use std::io::Write;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, io};

use rayon::prelude::*;
use runnel_engine::offline;
use runnel_model::message::Stored;
use runnel_model::storage::Mark;
use runnel_proto::wire::Member;
use runnel_proto::{NodeId, ShardId};
use runnel_store::{Folder, Identity, Loader, Opened, Options, Store};

use crate::catalog::Catalog;
use crate::erasures::Erasures;
use crate::folders::{create_folder, is_ignored, names, sync_folder};
use crate::format::{Blob, Names, Plan, ShardManifest};
use crate::selection::Selection;
use crate::shard_reader::{Item, check_block, read_messages, read_summary};
use crate::{Archive, Error};

/// The store commits eight times this at once. Each commit is a table of the index, and merging those is most of a restore's work.
const CHUNK_BYTES: usize = 4 << 20;
const MERGE_POLL_GAP: Duration = Duration::from_millis(10);
const UNFINISHED: &str = "restoring";
/// In [`UNFINISHED`], once the claim may be in the archive.
const CLAIM: &str = ".claim";
/// What a finished folder consists of, in the order in which it is moved into place.
const PARTS: [&str; 3] = ["log", "index", "identity"];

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
    let (member, catalog) = (find_member(plan, address)?, Catalog::read(archive)?);
    check_plan(archive, plan)?;
    let erased = Erasures::read(archive)?.covering(&catalog, &catalog.since(&plan.backup)?[0]);
    let selection = Selection::of(archive, plan, erased)?;
    check_target(data)?;
    let (node, unfinished) = (NodeId(member.id), data.join(UNFINISHED));
    if archive.is_claimed_by_another(plan, node, read_claim(&unfinished).as_deref())? {
        return Err(restored_before(plan, address));
    }

    let (named_ids, replaced_addresses) = predecessors(archive, &catalog, plan)?;
    let identity = Identity {
        disk: member.founding_disk,
        secret: rand::random(),
        address: member.address.clone(),
        cluster: Some(plan.cluster.clone()),
        replaced_addresses,
        named_ids,
        ..Identity::default()
    };

    create_folder(data)?;
    let folder = Folder::lock(&unfinished).map_err(Error::folder(data))?;
    remove_parts(data)?;
    remove_parts(&unfinished)?;
    let clean_up = || fs::remove_dir_all(&unfinished).map_err(Error::io(&unfinished));
    if let Err(error) = build(archive, &selection, plan, (node, &identity), &folder, data) {
        _ = if read_claim(&unfinished).is_some() { remove_parts(&unfinished) } else { clean_up() };
        return Err(error);
    }
    let own = read_claim(&unfinished).map_or_else(|| write_claim(&unfinished), Ok)?;
    if !archive.claim(plan, node, &own)? {
        return clean_up().and(Err(restored_before(plan, address)));
    }
    for part in PARTS {
        fs::rename(unfinished.join(part), data.join(part)).map_err(Error::io(data))?;
        sync_folder(data)?;
    }
    clean_up().and_then(|()| sync_folder(data))
}

/// The clusters that the restored nodes must keep calling, and where the archive knows of their nodes. Those are the ones that the
/// operator has named as replaced, and the ones that those were calling in their turn.
fn predecessors(archive: &Archive, catalog: &Catalog, plan: &Plan) -> Result<(Vec<u64>, Vec<String>), Error> {
    let (plans, backups) = (archive.plans()?.intact, catalog.backups.iter().flat_map(|it| &it.outline));
    let (mut ids, mut unvisited) = (BTreeSet::new(), plan.named_ids.clone());
    while let Some(id) = unvisited.pop() {
        if ids.insert(id) {
            unvisited.extend(plans.iter().filter(|it| it.cluster.id == id).flat_map(|it| &it.named_ids));
        }
    }
    let clusters = backups.map(|it| &it.cluster).chain(plans.iter().map(|it| &it.cluster));
    let members = clusters.filter(|it| ids.contains(&it.id)).flat_map(|it| &it.members);
    let addresses = BTreeSet::from_iter(members.map(|member| member.address.clone()));
    let addresses = addresses.into_iter().filter(|address| plan.cluster.member_at(address).is_none());
    Ok((ids.into_iter().collect(), addresses.collect()))
}

fn read_claim(unfinished: &Path) -> Option<String> {
    fs::read_to_string(unfinished.join(CLAIM)).ok().filter(|claim| u128::from_str_radix(claim, 16).is_ok())
}

fn write_claim(unfinished: &Path) -> Result<String, Error> {
    let claim = format!("{:032x}", rand::random::<u128>());
    let write = |mut file: fs::File| -> io::Result<()> {
        file.write_all(claim.as_bytes()).and_then(|()| file.sync_all())
    };
    fs::File::create(unfinished.join(CLAIM)).and_then(write).map_err(Error::io(unfinished))?;
    sync_folder(unfinished).map(|()| claim)
}

/// The same plan would give out the same positions and fencing tokens again, and nobody could tell the two apart.
fn restored_before(plan: &Plan, address: &str) -> Error {
    Error::Refused(format!(
        "plan {} has restored {address} before. If the new cluster is running, start that node on an empty folder \
         instead. To go back to the backup again, make a new plan and restore every node by it",
        plan.name()
    ))
}

fn find_member<'a>(plan: &'a Plan, address: &str) -> Result<&'a Member, Error> {
    let members = &plan.cluster.members;
    members.iter().find(|member| member.address == address).ok_or_else(|| {
        let addresses = Vec::from_iter(members.iter().map(|member| member.address.as_str())).join(", ");
        Error::Refused(format!("plan {} has no node at {address:?}, only at {addresses}", plan.name()))
    })
}

/// Fails if a plan must not be used here, or no longer.
fn check_plan(archive: &Archive, plan: &Plan) -> Result<(), Error> {
    let refused = |why: String| Err(Error::Refused(format!("plan {} {why}", plan.name())));
    if !archive.is_home_of(plan)? {
        return refused(
            "was made in another copy of this archive, and only that one knows which nodes it has restored. Restore every \
             node from the archive in which you plan, with the same endpoint if it has one. If the machines share none, \
             restore all folders on one, and move each to \
             its machine"
                .into(),
        );
    }
    if let Some(later) =
        archive.plans()?.intact.iter().find(|it| it.cluster.replaced_ids.contains(&plan.cluster.id))
    {
        return refused(format!("has been replaced by plan {}", later.name()));
    }
    if !plan.later_backups.iter().eq((!plan.erasures.is_empty()).then_some(Names::RULES)) {
        return refused(
            "is an earlier release's, or a later one's, which leaves out other channels. If its cluster is running, start \
             this node on an empty folder instead. Otherwise make a new plan, and restore every node with the same release"
                .into(),
        );
    }
    Ok(())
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
    selection: &Selection,
    plan: &Plan,
    (node, identity): (NodeId, &Identity),
    folder: &Folder,
    data: &Path,
) -> Result<(), Error> {
    let (failed, cluster) = (Error::folder(data), &plan.cluster);
    folder.save_identity(identity).map_err(&failed)?;
    let options = Options { chunk_bytes: CHUNK_BYTES, ..Options::default() };
    let Opened { store, mut buffer, mut writer, .. } = folder.open(options).map_err(&failed)?;
    offline::note_refounded_replicas(cluster, node, &mut buffer);
    writer.write(buffer.seal(Mark::default()).expect("it has the note")).map_err(&failed)?;

    let is_here =
        |shard: &&ShardManifest| cluster.shard(ShardId(shard.shard)).is_some_and(|it| it.is_on(node));
    // In order, so that each table of the index overlaps only a few others.
    let shards = selection.backup.shards.iter().filter(is_here).par_bridge();
    std::thread::scope(|scope| {
        let (loading, loaded) = mpsc::channel();
        let merging = scope.spawn(|| merge_index_until(&store, loaded));
        let result = crate::with_threads(crate::READING_THREADS, || {
            shards.try_for_each(|shard| load(archive, shard, selection, plan, &store, data))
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
    plan: &Plan,
    store: &Store,
    data: &Path,
) -> Result<(), Error> {
    let (failed, id) = (Error::folder(data), ShardId(shard.shard));
    if !plan.accepts_loss {
        shard.blocks.iter().try_for_each(|&block| check_block(archive, shard, block))?;
    }
    let mut summary = read_summary(archive, shard)?;
    selection.recount(shard, &mut summary)?;
    let channels = selection.channels(shard, &summary);
    let mut loader = Loader::new(store, offline::refounded_space(id), plan.cluster.format());
    let mut summary = offline::refounded_summary(&plan.cluster, id, summary);
    // All replicas must agree, and an earlier release may have restored other nodes of its own plan.
    summary.is_newly_restored = plan.home.is_some();
    summary.is_at_backup_time = true;
    loader.summary(&summary).map_err(&failed)?;
    let lost_extents = HashSet::<&Blob>::from_iter(&plan.lost_extents);
    read_messages(archive, shard, channels, |item| match item {
        Item::Channel(key, record) => loader.record(key, record).map_err(&failed),
        Item::Message(seq, message) => loader.message(seq, message).map_err(&failed),
        Item::Damaged(channel, extent, _) if lost_extents.contains(&extent.blob) => {
            let mut tombstone = Vec::new();
            Stored::encode_content(&mut tombstone, channel.key().topic, &channel.name, shard.time, &[]);
            let mut seqs = extent.first..extent.first + extent.count;
            seqs.try_for_each(|seq| loader.message(seq, &tombstone)).map_err(&failed)
        }
        Item::Damaged(.., Error::Damaged { path, why }) if plan.accepts_loss => Err(Error::Refused(format!(
            "{} {why}, and plan {} has not given that up. Use another copy of the file, or make a new plan",
            path.display(),
            plan.name()
        ))),
        Item::Damaged(.., error) => Err(error),
    })?;
    loader.finish().map_err(&failed)
}
