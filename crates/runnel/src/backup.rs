//! `runnel backup` and `runnel restore`, which work on folders while no node runs on them.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use runnel_archive::Archive;
use runnel_archive::format::{Manifest, Plan};
use runnel_proto::wire::Member;

use crate::output::{note, printable, say};
use crate::serve::{DEFAULT_LISTEN, raise_open_file_limit};

#[derive(Debug, clap::Args)]
pub struct BackupArgs {
    /// The folder that holds this cluster's backups, which is created if it is missing
    #[arg(long, value_name = "ARCHIVE")]
    to: PathBuf,
    /// The data folders of stopped nodes, or atomic snapshots of them. They are only read
    #[arg(required = true, value_name = "FOLDER")]
    folders: Vec<PathBuf>,
}

#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct RestoreArgs {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    choice: Choice,
    /// The node's new data folder, which must be empty or missing
    #[arg(long, required = true, value_name = "DIR")]
    data: Option<PathBuf>,
    /// The node's address, as `serve` will have it in --advertise, or else in --listen
    #[arg(long, value_name = "HOST:PORT", default_value = DEFAULT_LISTEN)]
    address: String,
    /// What `runnel restore plan` has printed. Without it, the new cluster has only this node
    #[arg(long, value_name = "NAME", conflicts_with_all = ["backup", "as_copy", "accept_data_loss"])]
    plan: Option<String>,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// Fix the identity and the nodes of a restored cluster, and print the name by which each node then restores
    Plan {
        #[command(flatten)]
        choice: Choice,
        /// The nodes' addresses, as `serve` will have them in --advertise, or else in --listen
        #[arg(long, required = true, value_name = "A,B,C", value_delimiter = ',')]
        nodes: Vec<String>,
        /// The nodes' zones, in the same order
        #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
        zones: Vec<String>,
    },
}

/// What is restored, and as what.
#[derive(Debug, clap::Args)]
struct Choice {
    /// The folder that `runnel backup --to` was given. The restore is recorded in it
    #[arg(long, required = true, value_name = "ARCHIVE")]
    from: Option<PathBuf>,
    /// Which of its backups [default: the newest]
    #[arg(long, value_name = "NAME")]
    backup: Option<String>,
    /// Found a cluster that runs beside the original, as for a drill. Otherwise the original's nodes stop when they meet it
    #[arg(long)]
    as_copy: bool,
    /// Restore a backup that lacks shards or messages
    #[arg(long)]
    accept_data_loss: bool,
}

pub fn back_up(BackupArgs { to, folders }: BackupArgs) -> Result<ExitCode> {
    raise_open_file_limit();
    let taken = runnel_archive::back_up(&folders, &to, now()?)?;
    say!("backup {}\n{}", taken.name, contents(&taken.manifest))?;
    for error in &taken.left_out {
        note!("warning: a folder has been left out. {error}");
    }
    warn_of_gaps(&taken.manifest);
    if !taken.manifest.is_complete() {
        note!("error: the backup is INCOMPLETE. Take it again with more nodes' folders, if you have them");
        return Ok(ExitCode::FAILURE);
    }
    Ok(ExitCode::SUCCESS)
}

pub fn restore(RestoreArgs { step, choice, data, address, plan }: RestoreArgs) -> Result<()> {
    if let Some(Step::Plan { choice, nodes, zones }) = step {
        let plan = choice.plan(nodes, zones)?;
        note!(
            "On each node, run: runnel restore --from ARCHIVE --plan {} --address ADDRESS --data DIR",
            plan.name()
        );
        return say!("{}", plan.name());
    }
    let (archive, data) = (choice.archive()?, data.expect("it is required"));
    runnel_archive::check_target(&data)?;
    let plan = match plan {
        None => choice.plan(vec![address.clone()], Vec::new())?,
        Some(name) => archive.plans()?.into_iter().find(|plan| plan.name() == name).with_context(|| {
            format!(
                "{} has no plan {name:?}. Copy it again if the plan was made since",
                archive.path().display()
            )
        })?,
    };
    runnel_archive::restore(&archive, &plan, &address, &data)?;
    say!(
        "Restored a node of cluster {}. Start it with:\n  {}",
        plan.name(),
        serve_command(&plan, &address, &data)
    )
}

impl Choice {
    fn archive(&self) -> Result<Archive> {
        Ok(Archive::open(self.from.as_ref().expect("it is required"))?)
    }

    fn plan(&self, nodes: Vec<String>, mut zones: Vec<String>) -> Result<Plan> {
        ensure!(zones.is_empty() || zones.len() == nodes.len(), "--zones needs one zone for each of --nodes");
        zones.resize(nodes.len(), String::new());
        let member = |(address, zone)| Member { address, zone, ..Member::default() };
        let founders: Vec<Member> = nodes.into_iter().zip(zones).map(member).collect();
        runnel_node::check_founders(&founders)?;

        let archive = self.archive()?;
        let backup = self.backup.clone().map_or_else(|| newest(&archive), Ok)?;
        let manifest = archive.manifest(&backup)?;
        note!("backup {backup}\n{}", contents(&manifest));
        warn_of_gaps(&manifest);
        ensure!(
            manifest.is_complete() || self.accept_data_loss,
            "the backup is INCOMPLETE. Choose another with --backup, or add --accept-data-loss to restore the rest"
        );
        Ok(runnel_archive::plan(&archive, &backup, founders, self.as_copy, now()?)?)
    }
}

/// An unfinished backup may be a whole one that has lost its manifest, so only the operator may pass over it.
fn newest(archive: &Archive) -> Result<String> {
    match (archive.backups()?.pop(), archive.unfinished()?.pop()) {
        (None, _) => bail!("{} has no finished backup", archive.path().display()),
        (Some(finished), Some(later)) if later > finished => bail!(
            "the newest backup, {later}, was never finished or has lost its manifest. To restore the one before it, \
             add --backup {finished}"
        ),
        (Some(finished), _) => Ok(finished),
    }
}

fn contents(manifest: &Manifest) -> String {
    format!(
        "Cluster {:016x}, backed up at {}: {} channels and {} messages in {} shards, {}.",
        manifest.cluster.id,
        humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(manifest.taken_at)),
        manifest.total(|shard| shard.channels),
        manifest.total(|shard| shard.messages),
        manifest.shards.len(),
        ByteSize(manifest.total(|shard| shard.bytes)),
    )
}

fn warn_of_gaps(manifest: &Manifest) {
    let missing = manifest.missing_shards();
    if !missing.is_empty() {
        note!(
            "warning: no folder had {}. All of their channels are MISSING.",
            name_shards(&missing, manifest)
        );
    }
    let behind = Vec::from_iter(manifest.shards.iter().filter(|it| it.may_be_behind).map(|it| it.shard));
    if !behind.is_empty() {
        note!(
            "warning: too few replicas were given of {}. They may be behind, and lack what those replicas had not received.",
            name_shards(&behind, manifest)
        );
    }
    if manifest.topics_may_be_behind {
        note!(
            "warning: too few replicas were given of the control group. The topics' settings may be behind."
        );
    }
    let damaged = manifest.total(|shard| shard.damaged_messages);
    if damaged > 0 {
        note!(
            "warning: no folder had an intact copy of {damaged} of the messages, which are MISSING. Among them:"
        );
    }
    for message in manifest.shards.iter().flat_map(|shard| &shard.damaged) {
        let topic = manifest.cluster.topics.iter().find(|topic| topic.id == message.topic);
        let (topic, channel) = (topic.map_or("?", |topic| &topic.name), printable(&message.channel));
        note!("  {} in channel {channel} of topic {topic}", message.position);
    }
}

fn name_shards(shards: &[u32], manifest: &Manifest) -> String {
    if shards.len() == manifest.shards.len() {
        return "all shards".into();
    }
    format!("shards {}", Vec::from_iter(shards.iter().map(u32::to_string)).join(", "))
}

fn serve_command(plan: &Plan, address: &str, data: &Path) -> String {
    let data = data.to_string_lossy();
    let addresses = Vec::from_iter(plan.cluster.members.iter().map(|member| member.address.as_str()));
    let (all, mut words) =
        (addresses.join(","), vec!["runnel", "serve", "--data", &data, "--listen", address]);
    if addresses.len() > 1 {
        words.extend(["--join", &all]);
    }
    shlex::try_join(words).unwrap_or_default()
}

fn now() -> Result<u64> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64)
}
