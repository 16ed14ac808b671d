//! `runnel cluster split`: orders a shard to be split, and waits until that has happened.

use std::time::Duration;

use anyhow::{Context, Result};
use runnel_client::Client;
use runnel_proto::ShardId;
use serde_json::json;

use super::connection::Connection;

const LOOK: Duration = Duration::from_millis(50);
/// A shard that has a majority splits within a second.
const PATIENCE: Duration = Duration::from_secs(30);

pub async fn split(shard: ShardId, connection: &Connection) -> Result<()> {
    let split = async |client: &Client| {
        client.split_shard(shard).await?;
        let child = tokio::time::timeout(PATIENCE, await_child(client, shard))
            .await
            .ok()
            .with_context(|| {
                format!("shard {shard} will split as soon as it has a leader; see `runnel cluster status`")
            })?
            .map_err(|error| {
                anyhow::anyhow!(
                    "the split of shard {shard} has been ordered, and was not seen to end: {error:#}"
                )
            })?;
        let text = format!("Split shard {shard}. The upper half of its hashes is now shard {child}.");
        connection.answer(text, json!({ "shard": shard.0, "child": child }))
    };
    connection.with_client(split).await
}

async fn await_child(client: &Client, parent: ShardId) -> Result<u32> {
    loop {
        if let Some(child) = client.describe().await?.children_of(parent).last().filter(|it| !it.is_pending) {
            return Ok(child.id);
        }
        tokio::time::sleep(LOOK).await;
    }
}
