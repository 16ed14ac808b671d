//! `runnel backup --to`, of a running cluster or of stopped nodes' folders.

use std::borrow::Borrow;
use std::cell::Cell;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytesize::ByteSize;
use futures_util::future::select_ok;
use runnel_archive::format::Names;
use runnel_archive::{Archive, BackupOptions, Error, Location, Progress, RunningCluster, State, Taken, now};
use runnel_client::{Builder, Client, Cluster, Failure};

use super::{KeyFile, contents, to_json, warn_of_gaps};
use crate::calls::Connection;
use crate::output::note;
use crate::serve::raise_open_file_limit;
use crate::units;

const DEFAULT_STREAMS: u8 = 4;
const DEFAULT_PATIENCE: &str = "1m";
/// How often the progress is printed.
const REMARK_GAP: Duration = Duration::from_secs(10);
/// How long a backup of folders waits for each answer of their cluster, which may well be unable to run.
const ANNOUNCING_DEADLINE: Duration = Duration::from_secs(3);
const ERASURE_NEEDS: &str = "`cluster erase` will not ask for this archive. Give it --archive and --prefix unasked, \
     or a restore brings the erased channels back.";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The folder that holds this cluster's backups, which is created if it is missing, or s3://BUCKET/PREFIX
    #[arg(long, required = true, value_name = "ARCHIVE")]
    to: Option<PathBuf>,
    /// The data folders of stopped nodes, or atomic snapshots of them, which may be read-only [default: the running cluster]
    #[arg(value_name = "FOLDER")]
    folders: Vec<PathBuf>,
    #[command(flatten)]
    key: KeyFile,
    /// Copy every message, also those that the archive has already
    #[arg(long)]
    full: bool,
    /// Accept folders from before an erasure that their running cluster has made. A restore brings those channels back
    #[arg(long, requires = "folders")]
    unerase: bool,
    /// How many shards to read from each node at once. They yield to live messages
    #[arg(long, value_name = "N", default_value_t = DEFAULT_STREAMS, value_parser = clap::value_parser!(u8).range(1..=32))]
    streams: u8,
    /// How long to wait for every shard to have a leader, and for another backup to end
    #[arg(long, value_name = "DURATION", default_value = DEFAULT_PATIENCE, value_parser = units::parse_finite_duration)]
    wait: Duration,
}

pub fn run(args: Args, connection: &Connection) -> Result<ExitCode> {
    raise_open_file_limit();
    let location = args.key.locate(&args.to.expect("it is required"))?;
    let options = BackupOptions { is_full: args.full, erased: None };
    let is_noted = Cell::new(false);
    let taken = if args.folders.is_empty() {
        let open = || Archive::open_or_create(&location);
        back_up_cluster(open, connection.builder()?, options, args.streams, args.wait)?
    } else {
        let announce = |folders: &Cluster| {
            let is_overtaken =
                |running: &Cluster| running.erase_before > folders.erase_before && !args.unerase;
            let running = announce(folders, connection, is_overtaken).ok();
            is_noted.set(is_noted.get() || folders.backed_up_at != 0 || running.is_some());
            match running.filter(|running| is_overtaken(running)) {
                Some(running) => Err(Error::Refused(format!(
                    "these folders are from before the cluster's erasure of {}, so a restore of them would bring the erased channels \
                     back. Take new snapshots, or back up the running cluster, or add --unerase",
                    units::time(running.erase_before)
                ))),
                None => Ok(()),
            }
        };
        runnel_archive::back_up(&args.folders, &location, options, now(), announce)?
    };
    let Taken { name, manifest, written_bytes, left_out, unmarked } = taken;
    let mut json = to_json(&name, &manifest);
    json["written_bytes"] = written_bytes.into();
    let mut text = format!("backup {name}\n{} Wrote {}.", contents(&manifest), ByteSize(written_bytes));
    let is_unannounced = !args.folders.is_empty() && !is_noted.get();
    if is_unannounced && unmarked.is_empty() {
        // A snapshot that can be written looks like the folder itself.
        let remark = format!(
            "The cluster could not be told of this backup, and learns of it when these folders serve again under this release. If they are copies or snapshots, {ERASURE_NEEDS}"
        );
        if connection.json {
            note!("{remark}");
        }
        text += &format!("\n{remark}");
    }
    connection.answer(text, json)?;
    if let Some(error) = unmarked.first().filter(|_| is_unannounced) {
        note!(
            "warning: a folder can't be marked as backed up ({error}). Unless another tells the cluster, {ERASURE_NEEDS}"
        );
    }
    for error in left_out {
        let what = if matches!(error, Error::Folder { .. }) { "a folder" } else { "a pack of cold history" };
        note!("warning: {what} has been left out. {error}");
    }
    warn_of_gaps(&manifest);
    if !manifest.is_complete() {
        match args.folders.is_empty() {
            true => note!("error: the backup is INCOMPLETE. Start any node that is down, and take it again"),
            false => note!(
                "error: the backup is INCOMPLETE. Take it again with more nodes' folders, if you have them"
            ),
        }
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

/// Tells the cluster from which some folders come that it has backups, if it is running. No mark in a snapshot would reach it.
/// Gives its description as of then, so any later erasure asks for the archive.
fn announce(
    folders: &Cluster,
    connection: &Connection,
    will_be_refused: impl Fn(&Cluster) -> bool,
) -> Result<Arc<Cluster>> {
    let members = || folders.members.iter().map(|member| member.address.clone()).collect();
    let servers: Vec<String> = connection.servers.clone().unwrap_or_else(members);
    let deadline = connection.deadline.min(ANNOUNCING_DEADLINE);
    let builder = connection.builder()?.servers(servers.clone()).cluster_id(folders.id).deadline(deadline);
    call(&builder, async |client| {
        // A client would wait out its deadline for a cluster that is down, which is the usual case.
        select_ok(servers.iter().map(|address| Box::pin(builder.node_status(address)))).await?;
        let running = client.describe().await?;
        if running.backed_up_at != 0 || will_be_refused(&running) {
            return Ok(running);
        }
        // That quiets no alert, since the backup may yet fail.
        client.record_backup(1).await?;
        client.describe().await
    })
}

/// Takes a backup, which has what is left of the named channels, and takes those out of all earlier ones.
pub fn record_erasure(location: &Location, client: Builder, names: Names) -> Result<()> {
    let cluster = call(&client, async |client| client.describe().await)?;
    let absent = Vec::from_iter(names.topics.iter().filter(|it| cluster.topic(it.as_bytes()).is_none()));
    // Only an archive that has answered before outlasts its storage's errors, so it is opened once.
    let archive = Archive::open(location)?;
    runnel_archive::require_topics(&archive, absent)?;
    let options = BackupOptions { is_full: false, erased: Some(names) };
    let patience = units::parse_finite_duration(DEFAULT_PATIENCE)?;
    let taken = back_up_cluster(|| Ok(&archive), client, options, DEFAULT_STREAMS, patience)?;
    note!(
        "Restores from {} leave the named channels out of every backup before {}, which has what the cluster has now.",
        location.path.display(),
        taken.name
    );
    warn_of_gaps(&taken.manifest);
    if let Some(blocked) =
        runnel_archive::list(&archive)?.backups.iter().find(|it| it.state == State::Blocked)
    {
        note!(
            "warning: an earlier erasure has not recorded its names, so some backups can't be restored. `runnel backup verify \
             ARCHIVE --backup {}` says how to mend that.",
            blocked.name
        );
    }
    Ok(())
}

/// The archive is opened only once the cluster has answered, so that a mistaken address creates no folder.
fn back_up_cluster<A: Borrow<Archive>>(
    open: impl FnOnce() -> Result<A, Error>,
    client: Builder,
    options: BackupOptions,
    streams: u8,
    patience: Duration,
) -> Result<Taken> {
    let description = (*call(&client, async |client| client.ready().await)?).clone();
    let remarked_at = Mutex::new(Instant::now());
    let report = |progress: Progress| match (progress, remarked_at.lock()) {
        (Progress::Interrupted(why), _) => note!("{why}. Going on from a later moment."),
        (Progress::Copied { shards, of, bytes }, Ok(mut at)) if at.elapsed() >= REMARK_GAP => {
            *at = Instant::now();
            note!("{shards} of {of} shards, {}", ByteSize(bytes));
        }
        _ => {}
    };
    let streams_per_node = streams.into();
    let source =
        RunningCluster { client: client.clone(), description, streams_per_node, patience, report: &report };
    let set_backed_up_at = |time| {
        let set = call(&client, async |client| {
            client.record_backup(time).await?;
            client.describe().await
        });
        set.inspect_err(|error| {
            note!("warning: the cluster's metric of its last backup may not show this one: {error}")
        })
        .ok()
    };
    match runnel_archive::back_up_cluster(source, open()?.borrow(), options, set_backed_up_at) {
        Err(Error::Denied(error)) => Err(Failure::Refused(error).into()),
        taken => Ok(taken?),
    }
}

fn call<T>(builder: &Builder, call: impl AsyncFnOnce(&Client) -> Result<T, Failure>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let client = builder.clone().build().map_err(Failure::Refused)?;
        let outcome = call(&client).await;
        client.close().await;
        Ok(outcome?)
    })
}
