//! `runnel cluster drain` and `undrain`: moving the leaders out of a zone, and back.
//!
//! The nodes do the work. Waiting only watches them, so the command can be interrupted and run again.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use runnel_client::{Client, NodeId};
use serde_json::json;

use super::connection::Connection;
use super::status;
use crate::output::note;

/// How often a drain looks at the cluster.
const POLL: Duration = Duration::from_millis(250);

#[derive(Debug, clap::Args)]
pub struct Named {
    /// The zone, as `runnel cluster status` shows it
    #[arg(long)]
    zone: String,
}

#[derive(Debug, clap::Args)]
pub struct DrainArgs {
    #[command(flatten)]
    named: Named,
    /// Stop waiting after this long, with status 1. The zone stays drained
    #[arg(long, value_name = "DURATION", default_value = "1min", value_parser = crate::units::parse_finite_duration)]
    timeout: Duration,
}

pub async fn drain(
    DrainArgs { named: Named { zone }, timeout }: DrainArgs,
    connection: &Connection,
) -> Result<()> {
    let drain = async |client: &Client| {
        client.drain_zone(&zone).await?;
        let (began, mut said) = (Instant::now(), String::new());
        while let Some(obstacle) = obstacle(&zone, connection).await? {
            ensure!(
                began.elapsed() < timeout,
                "zone {zone} is still being drained after {}: {obstacle}; see `runnel cluster status`",
                humantime::format_duration(timeout)
            );
            if obstacle != said {
                note!("waiting: {obstacle}");
                said = obstacle;
            }
            tokio::time::sleep(POLL).await;
        }
        done(&zone, "is drained, and leads no shard", connection)
    };
    connection.with_client(drain).await
}

pub async fn undrain(Named { zone }: Named, connection: &Connection) -> Result<()> {
    let undrain = async |client: &Client| {
        client.undrain_zone(&zone).await?;
        done(&zone, "takes its shards back", connection)
    };
    connection.with_client(undrain).await
}

fn done(zone: &str, what: &str, connection: &Connection) -> Result<()> {
    connection.answer(format!("Zone {zone} {what}."), json!({ "outcome": "ok", "zone": zone }))
}

/// What the drain still waits for. If that is nothing, it warns of a shard that needs the zone's votes.
async fn obstacle(zone: &str, connection: &Connection) -> Result<Option<String>> {
    let Ok(survey) = status::survey(connection).await? else { return Ok(Some("no node answers".into())) };
    let is_outside =
        |node: u32| survey.cluster.member(NodeId(node)).is_some_and(|member| member.zone != zone);
    let shards = &survey.diagnosis.shards;
    let left = shards.iter().filter(|shard| !shard.leader.is_some_and(is_outside)).count();
    if left > 0 {
        return Ok(Some(format!("shards without a leader in another zone: {left}")));
    }
    let dependent = shards.iter().zip(&survey.cluster.shards).find(|(health, shard)| {
        2 * health.serving.iter().filter(|&&node| is_outside(node)).count() <= shard.nodes.len()
    });
    if let Some((shard, _)) = dependent {
        note!("Shard {} has no majority without zone {zone}, so do not stop all of its nodes.", shard.id);
    }
    Ok(None)
}
