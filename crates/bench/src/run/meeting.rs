//! Lets the parts of a run agree on when to start, with nothing in common but the cluster.
//!
//! Each sends one message to a channel when it is ready. The time that the broker gave the last of them
//! is the same for all, whatever their own clocks say.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use runnel_client::{Client, Start};

use crate::stage::Stage;
use crate::time::Moment;

const POLL: Duration = Duration::from_millis(250);
/// From the last part's message to the start, so that every part learns of it in time.
const NOTICE: Duration = Duration::from_secs(2);
/// How long the slowest part may go on preloading after this one, as a multiple of the scenario's patience.
const PATIENCES: u32 = 5;

/// Waits until all `parts` are ready, and returns the whole second at which the warm-up begins.
pub fn meet(stage: &Stage, name: &str, parts: u64) -> Result<Moment> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let last = runtime.block_on(last_arrival(stage, name, parts)).context("meeting the other parts")?;
    Ok(Moment::from_millis((last + NOTICE).millis().next_multiple_of(1_000)))
}

async fn last_arrival(stage: &Stage, name: &str, parts: u64) -> Result<Moment> {
    let limits = stage.scenario.limits;
    let client = Client::builder()
        .servers(stage.servers.clone())
        .tls(stage.tls.clone())
        .deadline(limits.deadline)
        .connect()
        .await?;
    let channel = format!("runnel-bench-{name}");
    let own = client.send(channel.as_str(), "ready").await?;
    ensure!(own.seq <= parts, "another run has used --meet {name}");
    let give_up = stage.clock.now() + PATIENCES * limits.patience;
    loop {
        let page = client.read(channel.as_str(), Start::Last(1), 1).await?;
        ensure!(page.end.seq <= parts, "another run has used --meet {name}");
        if let Some(last) = page.messages.last().filter(|last| last.position.seq == parts) {
            client.close().await;
            return Ok(Moment::from_millis(last.time));
        }
        ensure!(stage.clock.now() < give_up, "only {} of {parts} have come", page.end.seq);
        tokio::time::sleep(POLL).await;
    }
}
