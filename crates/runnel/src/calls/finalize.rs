//! `runnel cluster finalize`: ends an upgrade, and waits until the new format is active.

use std::time::Duration;

use anyhow::{Result, anyhow};
use runnel_client::{Client, Code, Error, Failure, Member, Survey};
use serde_json::json;

use super::connection::Connection;

const LOOK: Duration = Duration::from_millis(100);
/// Nodes stamp their folders within a second, and report that within two more.
const PATIENCE: Duration = Duration::from_secs(30);

pub async fn finalize(connection: &Connection) -> Result<()> {
    let finalize = async |client: &Client| {
        let survey = connection.builder()?.survey(client.describe().await?).await;
        super::status::denial(survey.reports.iter().map(|it| &it.status)).map_or(Ok(()), Err)?;
        let (before, format) = (survey.cluster.format(), newest_format(&survey).max(survey.cluster.stamp()));
        // An absent node may be the only one that has been upgraded, so "nothing to do" would be a guess.
        let mut reports = survey.cluster.members.iter().zip(&survey.reports);
        if let Some((Member { id, address, .. }, _)) = reports.find(|(_, report)| report.status.is_err()) {
            let why = format!(
                "node {id} at {address} does not answer. Start it with the new release, or remove it"
            );
            return Err(Failure::Refused(Error::new(Code::Unsafe, why)).into());
        }
        if format > before {
            client.finalize(format).await?;
            let waited = tokio::time::timeout(PATIENCE, await_format(client, format)).await;
            waited.unwrap_or_else(|_| Err(anyhow!("not every node has stamped its folder"))).map_err(|error| {
                anyhow!("format {format} is required, and was not seen to become active: {error:#}. See `runnel cluster status`")
            })?;
        }
        let text = match format > before {
            true => {
                format!("Finalized the upgrade from format {before} to {format}. No node can be put back.")
            }
            false => format!("The cluster has format {format}, and no node reads a later one."),
        };
        connection.answer(text, json!({ "format": format, "changed": format > before }))
    };
    connection.with_client(finalize).await
}

async fn await_format(client: &Client, format: u32) -> Result<()> {
    while client.describe().await?.format() < format {
        tokio::time::sleep(LOOK).await;
    }
    Ok(())
}

fn formats(survey: &Survey) -> impl Iterator<Item = (u32, Option<u32>)> {
    let reports = survey.cluster.members.iter().zip(&survey.reports);
    reports.map(|(member, report)| (member.id, report.status.as_ref().ok().map(|it| it.newest_format)))
}

fn newest_format(survey: &Survey) -> u32 {
    formats(survey).filter_map(|(_, format)| format).max().unwrap_or(0)
}

/// What status says of an upgrade that is under way.
pub fn progress(survey: &Survey) -> Option<String> {
    let (active, required, newest) = (survey.cluster.format(), survey.cluster.stamp(), newest_format(survey));
    let behind = formats(survey).filter(|(_, format)| *format < Some(newest));
    let behind = Vec::from_iter(behind.map(|(node, _)| node.to_string())).join(", ");
    if required > active {
        Some(format!(
            "Format {required} becomes active once every member serves with a release that reads it."
        ))
    } else if newest <= active {
        None
    } else if behind.is_empty() {
        Some(format!(
            "Every node reads format {newest}, and the cluster has {active}. End the upgrade with `runnel cluster finalize`."
        ))
    } else {
        Some(format!(
            "An upgrade from format {active} to {newest} is under way. These nodes are old or absent: {behind}."
        ))
    }
}
