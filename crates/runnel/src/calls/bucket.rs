//! The commands of cold history. `docs/operate/cold-history.md` describes them.

use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use runnel_archive::{Error, PruneBucketOptions, PrunedPacks, RunningCluster};
use runnel_client::{Client, Failure, Survey};
use runnel_model::cold::UNRESEALED_SHARDS;
use runnel_proto::wire::Cluster;
use serde_json::json;
use tokio::task::spawn_blocking;

use super::connection::Connection;
use crate::units;

/// How many shards' records are read from each node at once.
const STREAMS_PER_NODE: usize = 2;

#[derive(Debug, clap::Args)]
pub struct PruneArgs {
    /// Only say what would be deleted
    #[arg(long)]
    dry_run: bool,
    /// After data folders have been copied or moved: these are the ones that count, and any other copy may lose its history
    #[arg(long, conflicts_with = "dry_run")]
    abandon_other_copies: bool,
    /// How long to wait for every shard to have a leader, for a backup to end, and for every replica to catch up
    #[arg(long, value_name = "DURATION", default_value = "1m", value_parser = units::parse_finite_duration)]
    wait: Duration,
}

pub fn parse_address(text: &str) -> Result<String, &'static str> {
    runnel_proto::cold::check_bucket(text).map(|()| text.into())
}

/// The bucket is tried first, since a mistake in its name could not be corrected.
pub async fn set(bucket: String, connection: &Connection) -> Result<()> {
    let set = async |client: &Client| {
        let present = client.describe().await?;
        if present.bucket.is_empty() {
            let folder =
                Cluster { id: present.id, bucket: bucket.clone(), ..Cluster::default() }.cold_folder();
            let nodes = Vec::from_iter(connection.builder()?.survey(present).await.statuses().cloned());
            let folder = folder.unwrap_or_default();
            let try_and_claim = move || {
                runnel_archive::try_bucket(&folder)
                    .and_then(|()| runnel_archive::claim_bucket(&folder, &nodes))
            };
            let tried = spawn_blocking(try_and_claim).await?;
            tried.context("the bucket can't be used from here, so it has not been set")?;
        }
        client.set_bucket(&bucket).await?;
        connection.answer(format!("Set bucket to {bucket}."), super::json::done())
    };
    connection.with_client(set).await
}

pub async fn prune(
    PruneArgs { dry_run, abandon_other_copies, wait }: PruneArgs,
    connection: &Connection,
) -> Result<()> {
    let (mut description, client) = (Cluster::default(), connection.builder()?);
    let describe = async |client: &Client| {
        description.clone_from(&*client.describe().await?);
        Ok(())
    };
    connection.with_client(describe).await?;
    let prune = move || {
        let source = RunningCluster {
            client,
            description,
            streams_per_node: STREAMS_PER_NODE,
            patience: wait,
            report: &|_| {},
        };
        let options = PruneBucketOptions { is_dry_run: dry_run, abandons_other_copies: abandon_other_copies };
        runnel_archive::prune_bucket(source, options)
    };
    let PrunedPacks { packs, bytes, waiting_packs, waiting_bytes, kept_packs, kept_bytes } =
        match spawn_blocking(prune).await? {
            Err(Error::Denied(error)) => return Err(Failure::Refused(error).into()),
            pruned => pruned?,
        };
    let verb = if dry_run { "Would delete" } else { "Deleted" };
    connection.answer(
        format!(
            "{verb} {packs} packs, {}. The cluster keeps {kept_packs}, {}. Another {waiting_packs}, {}, stay until they have been listed as garbage for 30 days.",
            ByteSize(bytes),
            ByteSize(kept_bytes),
            ByteSize(waiting_bytes)
        ),
        json!({
            "outcome": "ok", "packs": packs, "bytes": bytes, "kept_packs": kept_packs, "kept_bytes": kept_bytes,
            "waiting_packs": waiting_packs, "waiting_bytes": waiting_bytes,
        }),
    )
}

/// What status says while the leaders write an earlier release's packs again.
pub fn resealing(survey: &Survey) -> Option<String> {
    let shards: u64 = survey.statuses().filter_map(|it| it.counters.get(UNRESEALED_SHARDS)).sum();
    (shards > 0).then(|| {
        format!(
            "Packs of an earlier release are being written to the bucket again. Shards left: {shards}. If this lasts, a \
             node's log has the cause."
        )
    })
}
