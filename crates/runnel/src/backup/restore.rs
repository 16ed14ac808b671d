//! `runnel restore`, which writes the data folders of a new cluster before its nodes first start.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use runnel_archive::format::{Manifest, Plan};
use runnel_archive::{Archive, Catalog, Damage, RestoreOptions, State, now};
use runnel_cluster::control::salvage::{GENERATION, MAX_EXACT};
use runnel_proto::wire::Member;

use super::{KeyFile, contents, warn_of_gaps};
use crate::output::{note, printable, say};
use crate::serve::{DEFAULT_LISTEN, raise_open_file_limit};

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
    #[arg(long, value_name = "NAME", conflicts_with_all = ["backup", "replace", "as_copy", "accept_data_loss", "prefix", "undelete", "unerase", "above", "bucket"])]
    plan: Option<String>,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    /// Fix the identity and the nodes of a restored cluster, and print the name by which each node then restores
    Plan {
        #[command(flatten)]
        choice: Choice,
        /// The nodes' addresses, as `serve` will have them in --advertise, or else in --listen
        #[arg(long, required = true, value_name = "A,B,C", value_delimiter = ',', value_parser = crate::units::parse_item)]
        nodes: Vec<String>,
        /// The nodes' zones, in the same order
        #[arg(long, value_name = "A,B,C", value_delimiter = ',', value_parser = crate::units::parse_item)]
        zones: Vec<String>,
    },
}

/// What is restored, and as what.
#[derive(Debug, clap::Args)]
struct Choice {
    /// The folder or bucket that `runnel backup --to` was given. The restore is recorded in it
    #[arg(long, required = true, value_name = "ARCHIVE")]
    from: Option<PathBuf>,
    #[command(flatten)]
    key: KeyFile,
    /// Which of its backups [default: the newest]
    #[arg(long, value_name = "NAME")]
    backup: Option<String>,
    /// Found a cluster that takes the place of the one in service, which has this id. Its nodes STOP FOR GOOD when they meet it
    #[arg(long, value_name = "CLUSTER_ID", num_args = 0..=1, value_delimiter = ',', value_parser = runnel_proto::parse_cluster_id, conflicts_with_all = ["as_copy", "prefix"])]
    replace: Option<Vec<u64>>,
    /// The highest life or fencing token of a replaced cluster that has no backup in this archive
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u64).range(..MAX_EXACT - 8 * GENERATION))]
    above: Option<u64>,
    /// Found a cluster that runs beside the original, as for a drill
    #[arg(long)]
    as_copy: bool,
    /// Restore only the channels whose names start so, in all topics. This founds a copy
    #[arg(long, value_name = "PREFIX", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Accept a backup that is not the newest. Channels that have been deleted since return, unless an erasure has named them
    #[arg(long)]
    undelete: bool,
    /// Accept that the channels of an erasure return whose names the archive does not know, or whose backup is unfinished
    #[arg(long)]
    unerase: bool,
    /// Restore what there is of a backup that is incomplete or damaged
    #[arg(long)]
    accept_data_loss: bool,
    /// Where the new cluster keeps its cold history, in a folder of its own [default: the old cluster's bucket]
    #[arg(long, value_name = "s3://BUCKET/PREFIX", value_parser = crate::calls::bucket::parse_address)]
    bucket: Option<String>,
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
        Some(name) => find_plan(&archive, &name)?,
    };
    raise_open_file_limit();
    runnel_archive::restore(&archive, &plan, &address, &data)?;
    say!(
        "Restored a node of cluster {}. Start it with:\n  {}",
        plan.name(),
        serve_command(&plan, &address, &data)
    )
}

impl Choice {
    fn archive(&self) -> Result<Archive> {
        Ok(Archive::open(&self.key.locate(self.from.as_ref().expect("it is required"))?)?)
    }

    fn plan(&self, nodes: Vec<String>, mut zones: Vec<String>) -> Result<Plan> {
        ensure!(zones.is_empty() || zones.len() == nodes.len(), "--zones needs one zone for each of --nodes");
        zones.resize(nodes.len(), String::new());
        let member = |(address, zone)| Member { address, zone, ..Member::default() };
        let founders: Vec<Member> = nodes.into_iter().zip(zones).map(member).collect();
        runnel_node::check_founders(&founders)?;

        let archive = self.archive()?;
        ensure!(
            self.replace.is_some() || self.as_copy || self.prefix.is_some(),
            "say what the restored cluster is for. With --replace CLUSTER_ID it takes that cluster's place, whose nodes stop for good \
             when they meet it. With --as-copy it runs beside the original, as for a drill"
        );
        let catalog = Catalog::read(&archive)?;
        let backup = self.backup.clone().map_or_else(|| newest(&archive, &catalog), Ok)?;
        let (state, mut manifest) = (catalog.since(&backup)?[0].state, archive.manifest(&backup)?);
        note!("backup {backup}\n{}", contents(&manifest));
        ensure!(
            self.replace.as_ref().is_none_or(|ids| !ids.is_empty()),
            "--replace needs the id of the cluster that was last in service, as `runnel cluster status` or its last restore has \
             shown it. That is this backup's, {:016x}, unless a restore has come since",
            manifest.cluster.id
        );
        if state == State::Outdated {
            note!("warning: an earlier backup has a later state than this one.");
        }
        let damage = self.accept_data_loss.then(|| assess(&archive, &mut manifest)).transpose()?;
        warn_of_gaps(&manifest);
        ensure!(
            manifest.is_complete() || self.accept_data_loss,
            "the backup is INCOMPLETE. Choose another with --backup, or add --accept-data-loss to restore the rest"
        );
        let prefix = self.prefix.clone().unwrap_or_default();
        let options = RestoreOptions {
            replaces: self.replace.clone().unwrap_or_default(),
            above: self.above,
            unerase: self.unerase,
            prefix,
            undelete: self.undelete,
            bucket: self.bucket.clone(),
            accepted_damage: damage,
        };
        let plan = runnel_archive::plan(&archive, &backup, founders, options, now())?;
        if !plan.erasures.is_empty() {
            let exception = if plan.undone_erasures.is_empty() { "" } else { ", except as follows" };
            note!("The channels that later erasures have named are left out{exception}.");
        }
        for backup in &plan.undone_erasures {
            note!("warning: what was erased at backup {backup} RETURNS.");
        }
        if !plan.is_copy {
            let ids = Vec::from_iter(plan.cluster.replaced_ids.iter().map(|id| format!("{id:016x}")));
            let nodes = Vec::from_iter(
                manifest.cluster.members.iter().map(|it| printable(it.address.as_bytes()).to_string()),
            );
            note!(
                "The new cluster REPLACES cluster {}, whose nodes were at {}. Any of those nodes that meets it stops for \
                 good, and its clients end. The restored nodes call only the cluster that --replace has named, and any that it has replaced by a plan in this archive.",
                ids.join(", "),
                nodes.join(", ")
            );
        }
        Ok(plan)
    }
}

fn find_plan(archive: &Archive, name: &str) -> Result<Plan> {
    let plans = archive.plans()?;
    if let Some((_, path)) = plans.damaged.iter().find(|(_, path)| path.ends_with(name)) {
        bail!("the plan {} is damaged. Make a new plan, and restore every node by it", path.display());
    }
    let plan = plans.intact.into_iter().find(|plan| plan.name() == name);
    plan.with_context(|| format!("{} has no plan {name:?}", archive.path().display()))
}

/// Reads the whole backup, so that the operator learns what is lost before any node is restored.
fn assess(archive: &Archive, manifest: &mut Manifest) -> Result<Damage> {
    let damage = runnel_archive::assess(archive, manifest)?;
    for (path, why) in &damage.files {
        note!("warning: {} {why}.", path.display());
    }
    if damage.lost_channels > 0 {
        note!(
            "warning: the records of {} channels are damaged. Those channels are MISSING.",
            damage.lost_channels
        );
    }
    Ok(damage)
}

/// An unfinished backup may be a whole one that has lost its manifest, so only the operator may pass over it.
fn newest(archive: &Archive, catalog: &Catalog) -> Result<String> {
    match (catalog.newest().map(|it| it.name.clone()), catalog.unfinished().pop()) {
        (None, _) => bail!("{} has no finished backup", archive.path().display()),
        (Some(finished), Some(later)) => bail!(
            "the newest backup, {later}, was never finished or has lost its manifest. To restore the one before it, \
             add --backup {finished}"
        ),
        (Some(finished), _) => Ok(finished),
    }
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
