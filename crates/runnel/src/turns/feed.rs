//! `runnel turns subscribe` and `runnel turns consume`: the feed of finished turns, as JSON Lines.

use std::ffi::OsString;
use std::fs::File;
use std::io::ErrorKind;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use runnel_client::{Client, TurnsLink};
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::signal::unix::{SignalKind, signal};

use super::millis;
use crate::calls::Connection;
use crate::output::{self, note};
use crate::units::parse_finite_duration;
use crate::{exit, pipe};

/// After a command has failed, its events come again this much later.
const RETRY: Duration = Duration::from_secs(1);

#[derive(Debug, clap::Args)]
pub struct Group {
    /// The feed's consumer group, such as billing
    group: String,
    /// The conversations' topic
    #[arg(long, short, default_value = "turns")]
    topic: String,
}

#[derive(Debug, clap::Args)]
pub struct Consume {
    #[command(flatten)]
    group: Group,
    /// How long a batch's first event waits for others
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_finite_duration)]
    linger: Duration,
    /// Run this for each batch, with the events on its standard input. They come again until it exits with 0
    /// [default: print them]
    #[arg(last = true, value_name = "COMMAND")]
    command: Vec<OsString>,
}

pub async fn subscribe(Group { group, topic }: Group, connection: &Connection) -> Result<()> {
    let calls = async |client: &Client| {
        client.turns(&topic, u64::MAX).ask("subscribe", &json!({ "group": group }).to_string()).await?;
        connection
            .answer(format!("The feed of {topic} keeps its events for {group}."), json!({ "outcome": "ok" }))
    };
    connection.with_client(calls).await
}

pub async fn consume(Consume { group, linger, command }: Consume, connection: &Connection) -> Result<()> {
    let request = json!({ "group": group.group, "linger": millis(linger) });
    let lines_of = |batch: &str| {
        let events: Vec<&RawValue> = serde_json::from_str(batch)?;
        Ok(String::from_iter(events.iter().flat_map(|event| [event.get(), "\n"])))
    };
    pass_batches(&group.topic, &request, lines_of, &command, connection).await
}

/// Passes the lines of each batch to a command, or prints them, until a signal comes.
pub async fn pass_batches(
    topic: &str,
    request: &Value,
    lines_of: impl Fn(&str) -> Result<String>,
    command: &[OsString],
    connection: &Connection,
) -> Result<()> {
    let calls = async |client: &Client| {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let link = client.turns(topic, u64::MAX);
        tokio::select! {
            ended = keep_consuming(&link, request, lines_of, command) => ended,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    };
    connection.with_client(calls).await
}

async fn keep_consuming(
    link: &TurnsLink,
    request: &Value,
    lines_of: impl Fn(&str) -> Result<String>,
    command: &[OsString],
) -> Result<()> {
    let (mut feed, mut has_stored) = (link.begin("consume", request), false);
    loop {
        let batch = feed.pull().await.map_err(|failure| match has_stored {
            true => exit::after_effect(failure.into(), "the earlier events may be committed"),
            false => failure.into(),
        });
        let lines = lines_of(&batch?)?;
        if lines.is_empty() {
            continue;
        } else if store(lines, command).await? {
            has_stored = true;
        } else {
            drop(feed);
            tokio::time::sleep(RETRY).await;
            feed = link.begin("consume", request);
        }
    }
}

/// Says whether the sink has taken the events.
async fn store(lines: String, command: &[OsString]) -> Result<bool> {
    let last_start = pipe::last_line_start(&lines);
    let Some((program, arguments)) = command.split_first() else {
        output::hand_over(lines.into(), last_start).await?;
        return Ok(true);
    };
    let mut child = (tokio::process::Command::new(program).args(arguments).stdin(Stdio::piped()).spawn())
        .with_context(|| format!("can't run {}", program.display()))?;
    let input = File::from(child.stdin.take().context("the command has no input")?.into_owned_fd()?);
    let written =
        tokio::task::spawn_blocking(move || pipe::hand_over(input, lines.as_bytes(), last_start)).await?;
    let status = child.wait().await?;
    let has_read_all = match written {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => false,
        written => written.map(|()| true)?,
    };
    if !status.success() {
        note!("{} has failed with {status}, so its events will come again", program.display());
    } else if !has_read_all {
        note!("{} has not read all its events, so they will come again", program.display());
    }
    Ok(status.success() && has_read_all)
}
