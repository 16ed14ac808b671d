//! `runnel cluster erase`, and what `runnel cluster status` says about erasure.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use runnel_archive::Location;
use runnel_archive::format::Names;
use runnel_client::wire::erasure_status::{Obstacle, Stage};
use runnel_client::wire::{Cluster, ErasureStatus};
use runnel_client::{Client, Member, NodeStatus, Report, Survey};
use runnel_cluster::control::salvage::GENERATION;
use serde_json::{Value, json};

use super::connection::Connection;
use super::status;
use super::turns::{Compacted, compact_indexes};
use crate::backup::{ErasedNames, KeyFile, record_erasure};
use crate::output::{note, printable};
use crate::{exit, units};

/// How often the nodes are asked.
const POLL_GAP: Duration = Duration::from_millis(250);
/// How often the progress is printed while it changes, and while it does not.
const REMARK_GAPS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

const SET_ASIDE: &str = "has data in the folder set-aside, which erasure can't look into. The node deletes that once it has \
     been rebuilt, unless it may be the only copy of something. Then its log says so, and you must remove it";

const BUCKET: &str = "has erased all but some keys, and waits until the living messages that share them have been written \
     to the bucket again. If that lasts, a node's log names the pack or the bucket's error. Mend that, or give up those \
     messages: delete the channels that an earlier release has trimmed, and erase again";

#[derive(Debug, clap::Args)]
pub struct Args {
    /// Stop waiting after this long, with status 1. The nodes go on erasing
    #[arg(long, value_name = "DURATION", default_value = "6h", value_parser = units::parse_finite_duration)]
    timeout: Duration,
    /// The cluster's archive of backups. A backup is added to it, and restores of earlier ones leave out the channels that you name
    #[arg(long, value_name = "ARCHIVE")]
    archive: Vec<PathBuf>,
    #[command(flatten)]
    names: ErasedNames,
    #[command(flatten)]
    key: KeyFile,
    /// Erase only the nodes' files, although the cluster has backups
    #[arg(long, conflicts_with = "archive")]
    ignore_backups: bool,
}

/// Fails if the cluster has backups, or may have. `has_backed_up_folder` is whether some node says that its folder has one.
fn require_no_backups(cluster: &Cluster, has_backed_up_folder: bool) -> Result<()> {
    let doubt = match cluster.backed_up_at {
        0 if has_backed_up_folder => "",
        0 if cluster.version < GENERATION => return Ok(()),
        0 => "a salvage or a restore may have lost the note that ",
        _ => "",
    };
    bail!(
        "{doubt}the cluster has backups, from which a restore would bring back what is erased now. Name their archive \
         with --archive and the channels with --prefix or --channel, or add --ignore-backups"
    )
}

pub async fn erase(
    Args { timeout, archive, names, key, ignore_backups }: Args,
    connection: &Connection,
) -> Result<()> {
    ensure!(
        names.is_empty() || !archive.is_empty(),
        "--prefix, --channel and --topic say what to leave out of backups, and need --archive. They delete nothing"
    );
    let names = if archive.is_empty() { Names::default() } else { names.require()? };
    let archives = archive.iter().map(|archive| key.locate(archive)).collect::<Result<Vec<_>>>()?;
    let forbids_backups = archives.is_empty() && !ignore_backups;
    let began = Instant::now();
    let erase = async |client: &Client| {
        if forbids_backups {
            require_no_backups(&*client.describe().await?, false)?;
        }
        // The nodes' files come first, since they depend on neither a bucket nor an archive.
        let cutoff = order_erasure(client).await?;
        let mut erasure = Erasure { client, connection, cutoff, unfinished: Vec::new() };
        let finish = async {
            let Compacted { began, shortfalls } = erasure.unlist().await?;
            erasure.record(archives, names).await?;
            let survey = erasure.await_nodes().await?;
            if forbids_backups {
                // The nodes may have waited for the cluster's first backup. And a node that has just started may have a
                // backup of which the control group has yet to hear, or whose mark an earlier release there ignores.
                let has_backed_up_folder = survey.statuses().any(NodeStatus::is_backed_up);
                require_no_backups(&*client.describe().await?, has_backed_up_folder)?;
            }
            if !shortfalls.is_empty() {
                bail!("every node has erased what was deleted, but {}", shortfalls.join(". Also, "));
            }
            // A conversation that has expired since then is still named in its folder's index.
            Ok(erasure.cutoff.min(began))
        };
        let Ok(finished) = tokio::time::timeout(timeout.saturating_sub(began.elapsed()), finish).await else {
            let unfinished = erasure.unfinished.join("; ");
            bail!("erasure goes on after {}: {unfinished}", humantime::format_duration(timeout));
        };
        let cutoff =
            finished.map_err(|error| exit::after_effect(error, "the nodes have been told to erase"))?;
        let text =
            format!("Every node has erased what was deleted or had expired before {}.", units::time(cutoff));
        connection.answer(text, json!({ "outcome": "ok", "erased_before": cutoff }))
    };
    connection.with_client(erase).await
}

/// Gives the time before which the nodes will erase what has died.
async fn order_erasure(client: &Client) -> Result<u64> {
    client.erase().await?;
    let described = client.describe().await;
    Ok(described.map_err(|it| exit::after_effect(it.into(), "the nodes are erasing"))?.erase_before)
}

/// An erasure that has been ordered.
struct Erasure<'a> {
    client: &'a Client,
    connection: &'a Connection,
    cutoff: u64,
    /// What would be left undone if the command ended now.
    unfinished: Vec<String>,
}

impl Erasure<'_> {
    /// Takes expired conversations' names out of their folders' lists, and has the nodes erase those too.
    async fn unlist(&mut self) -> Result<Compacted> {
        self.unfinished = vec![
            "the lists of conversations may still have expired names, and any archive has not been told. Run this again"
                .into(),
        ];
        let Some(compacted) = compact_indexes(self.client).await? else { return Ok(Compacted::NOTHING) };
        // Others may have taken names out meanwhile, even if this run has found none.
        self.cutoff = order_erasure(self.client).await?;
        Ok(compacted)
    }

    async fn record(&mut self, archives: Vec<Location>, names: Names) -> Result<()> {
        for location in archives {
            self.unfinished =
                vec![format!("the archive {} has not been told. Run this again", location.path.display())];
            let (client, names) = (self.connection.builder()?, names.clone());
            let (sender, recorded) = tokio::sync::oneshot::channel();
            // The runtime would wait for a blocking task of its own, also after the timeout.
            std::thread::spawn(move || sender.send(record_erasure(&location, client, names)));
            recorded.await??;
        }
        Ok(())
    }

    /// Gives the survey in which every node has finished.
    async fn await_nodes(&mut self) -> Result<Survey> {
        let (mut remarked_at, mut remark) = (Instant::now(), Vec::new());
        self.unfinished = vec!["the nodes have not said how far they are".into()];
        loop {
            self.unfinished = match status::survey(self.connection).await? {
                Ok(survey) => match describe_nodes(&survey, |report| progress(report, self.cutoff)) {
                    unfinished if unfinished.is_empty() => return Ok(survey),
                    unfinished => unfinished,
                },
                Err(_) => {
                    vec![format!("no node serves at {}", self.connection.servers_or_default().join(", "))]
                }
            };
            if remarked_at.elapsed() >= if self.unfinished == remark { REMARK_GAPS.1 } else { REMARK_GAPS.0 }
            {
                self.unfinished.iter().for_each(|line| note!("{line}"));
                (remarked_at, remark) = (Instant::now(), self.unfinished.clone());
            }
            tokio::time::sleep(POLL_GAP).await;
        }
    }
}

/// One line for each node of which `describe` has something to say.
fn describe_nodes(survey: &Survey, describe: impl Fn(&Report) -> Option<String>) -> Vec<String> {
    let line = |(member, report): (&Member, &Report)| {
        Some(format!("node {} at {} {}", member.id, printable(member.address.as_bytes()), describe(report)?))
    };
    survey.cluster.members.iter().zip(&survey.reports).filter_map(line).collect()
}

/// What a node is doing, unless it has erased all that died before `cutoff`.
fn progress(report: &Report, cutoff: u64) -> Option<String> {
    match report.status.as_ref().map(|status| status.erasure) {
        Err(_) => Some("does not answer, and erases nothing while it is down".into()),
        Ok(None) => Some("is starting".into()),
        Ok(Some(erasure)) if erasure.erased_before < cutoff => Some(activity(&erasure)),
        Ok(Some(erasure)) => erasure.has_set_aside.then(|| SET_ASIDE.into()),
    }
}

fn activity(erasure: &ErasureStatus) -> String {
    let ErasureStatus { done, total, shard, .. } = erasure;
    match (erasure.obstacle(), erasure.stage()) {
        (Obstacle::ReplicaBehind, _) => format!("waits for its replica of shard {shard} to catch up"),
        (Obstacle::Transfer, _) => "waits for a transfer to another node, or a backup, to end".into(),
        (Obstacle::Room, _) => {
            "has no room for a second copy of its index or of some packed messages; grow the disk or add a node".into()
        }
        (Obstacle::Damage, _) => "waits for damaged messages to be repaired".into(),
        (Obstacle::Bucket, _) => BUCKET.into(),
        (Obstacle::DeadWorker, _) => "waits for a leader to forget a worker's death in a channel that has expired".into(),
        (Obstacle::Log, _) | (_, Stage::EndingLog | Stage::Spares) => "waits for a checkpoint".into(),
        (_, Stage::Idle) => "has not begun".into(),
        (_, Stage::Records) => format!("is looking for dead channels: {}%", 100 * done / total.max(&1)),
        (_, Stage::Segments) => format!("is erasing messages: {done} of {total} segments"),
        (_, Stage::Index) => "is rewriting its index".into(),
    }
}

/// The paragraph of the status that names the nodes which may not erase in time.
pub fn laggards(survey: &Survey) -> Option<String> {
    let lines = describe_nodes(survey, |report| match &report.status {
        Ok(status) if status.erasure?.is_overdue => {
            Some(format!("is overdue, and {}", progress(report, u64::MAX)?))
        }
        _ => progress(report, 0),
    });
    (!lines.is_empty()).then(|| format!("Deleted data may not have been erased:\n  {}", lines.join("\n  ")))
}

pub fn to_json(erasure: &ErasureStatus) -> Value {
    json!({
        "erased_before": erasure.erased_before,
        "overdue": erasure.is_overdue,
        "has_set_aside": erasure.has_set_aside,
        "stage": erasure.stage().as_str_name(),
        "done": erasure.done,
        "total": erasure.total,
        "obstacle": erasure.obstacle().as_str_name(),
    })
}

#[cfg(test)]
mod tests {
    use runnel_cluster::control::salvage::first_version;

    use super::*;

    #[test]
    fn a_restored_cluster_asks_for_its_archive_although_it_has_no_note_of_a_backup() {
        let founded = Cluster { version: 1_000, ..Cluster::default() };
        assert!(require_no_backups(&founded, false).is_ok() && require_no_backups(&founded, true).is_err());
        for now in [0, 1_800_000_000_000] {
            let restored = Cluster { version: first_version(&founded, now), ..Cluster::default() };
            assert!(require_no_backups(&restored, false).is_err());
        }
    }
}
