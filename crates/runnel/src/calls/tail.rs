//! `runnel tail`, which watches a channel.
//!
//! Watching must be safe on a production channel, so this command makes only calls that change nothing. It takes no
//! hold and commits nothing. Every follow has `goes_on` set, because a follow without it would renew the channel's TTL.

use anyhow::Result;
use runnel_client::limits::MAX_WAIT;
use runnel_client::{Channel, Client, Code, Failure, Follow, FollowStart, Message, Outcome, Position, Start};
use tokio::signal::unix::{SignalKind, signal};

use super::connection::{Connection, Named};
use super::messages::render;
use crate::output::{self, note};

#[derive(Debug, clap::Args)]
pub struct Tail {
    #[command(flatten)]
    named: Named,
    /// Start this many messages before the end, whether or not they have been read
    #[arg(long, value_name = "N", default_value_t = 10)]
    last: u64,
    /// Stop after this many messages
    #[arg(long, short = 'n', value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Print only each body, byte for byte, and a newline
    #[arg(long, conflicts_with = "json")]
    raw: bool,
}

pub async fn tail(args: Tail, connection: &Connection) -> Result<()> {
    let calls = async |client: &Client| {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        tokio::select! {
            watched = watch(client, &args, connection) => watched,
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
        }
    };
    connection.with_client(calls).await
}

/// Prints messages until the channel is closed or `--limit` is reached.
async fn watch(client: &Client, args: &Tail, connection: &Connection) -> Result<()> {
    let channel = args.named.channel();
    let (mut after, generation) = position_before(client, &channel, Start::Last(args.last)).await?;
    let tail_after = |(after, generation)| {
        let (start, generation) = (Some(FollowStart::After(after)), Some(generation));
        client
            .tail(&channel, Follow { start, generation, wait: MAX_WAIT, goes_on: true, ..Follow::default() })
    };
    let (mut tail, mut left) = (tail_after((after, generation)), args.limit.unwrap_or(u64::MAX));
    while left > 0 {
        let page = match tail.next_page().await {
            Ok(Some(page)) => page,
            Ok(None) => break,
            Err(failure) if has_life_ended(client, &channel, after, &failure).await? => {
                note!("The channel has been deleted or has expired.");
                let start = position_before(client, &channel, Start::Oldest).await?;
                (after, tail) = (start.0, tail_after(start));
                continue;
            }
            Err(failure) => return Err(failure.into()),
        };
        let (is_abandoned, mut lines) = (page.is_abandoned(), Vec::new());
        for message in page.messages.into_iter().take(left.try_into().unwrap_or(usize::MAX)) {
            after = message.position.unwrap_or_default();
            let (time, body, headers) = (message.time, message.body, message.headers);
            lines.extend(render(
                &Message { position: after, time, body, headers, round: 0 },
                args.raw,
                connection,
            ));
            left -= 1;
        }
        // The write has a thread of its own, so that Ctrl-C works while the reader is stuck.
        tokio::task::spawn_blocking(move || output::write(&lines)).await??;
        if is_abandoned && left > 0 {
            note_abandonment();
        }
    }
    Ok(())
}

/// Returns the position just before the first message to print, and its generation. If the channel does not exist, this waits for it and
/// starts at its oldest message, since all of its messages are then new.
async fn position_before(client: &Client, channel: &Channel, mut start: Start) -> Outcome<(Position, u64)> {
    let mut has_explained = false;
    loop {
        match client.read(channel, start, 1).await {
            Ok(page) => {
                let first = page.messages.first().map(|message| message.position);
                return Ok((
                    first.map_or(page.end, |it| Position::new(it.life, it.seq - 1)),
                    page.generation,
                ));
            }
            Err(failure) if failure.code() == Code::NoSuchChannel => {}
            Err(failure) => return Err(failure),
        }
        if !std::mem::replace(&mut has_explained, true) {
            note!("The channel does not exist. Waiting for its first message.");
        }
        start = Start::Oldest;
        let creation =
            Follow { wait: MAX_WAIT, max_bytes: 1, goes_on: true, await_creation: true, ..Follow::default() };
        match client.follow(channel, creation).await {
            // The channel has come, and has lost its first messages already.
            Err(failure) if failure.code() == Code::NotHeld => {}
            outcome => drop(outcome?),
        }
    }
}

/// Whether a follow from `after` failed because that life of the channel is over. `NOT_HELD` can also mean that the
/// watcher has fallen behind the topic's history, which must be reported because messages were missed.
async fn has_life_ended(
    client: &Client,
    channel: &Channel,
    after: Position,
    failure: &Failure,
) -> Outcome<bool> {
    Ok(match failure.code() {
        Code::NoSuchChannel => true,
        Code::NotHeld => client.inspect(channel).await?.last.is_none_or(|last| last.life != after.life),
        _ => false,
    })
}

pub fn note_abandonment() {
    note!("The channel was abandoned, so its writer may not have finished.");
}
