//! `send`, `consume` and `read`. `consume` commits a message only after its reader has had it.

use std::ffi::OsString;
use std::io::{self, IsTerminal, Read as _};
use std::os::unix::ffi::OsStringExt;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use runnel_client::limits::{MAX_MESSAGE_BYTES, MAX_PAGE_ITEMS};
use runnel_client::{Client, Failure, Header, Hold, HoldEvent, Message, Paused, Pending, Position, Start};
use serde_json::json;
use tokio::task::coop::unconstrained;

use super::channel::describe_pause;
use super::connection::{Connection, Named};
use super::json;
use super::stop::Stop;
use crate::output::{self, note, printable};
use crate::{exit, units};

/// Standard input may be endless, and one byte too many is enough for a refusal.
const MOST_INPUT_BYTES: u64 = MAX_MESSAGE_BYTES as u64 + 1;

/// `consume` prints and commits about this much at a time.
const PRINTOUT_BYTES: usize = 64 << 10;

#[derive(Debug, clap::Args)]
pub struct Send {
    #[command(flatten)]
    named: Named,
    /// The message. Without it, all of standard input
    body: Option<OsString>,
    /// A header. Repeat it for more
    #[arg(long = "header", short = 'H', value_name = "NAME=VALUE", value_parser = parse_header)]
    headers: Vec<Header>,
    /// Send each line of standard input as a message, and stop at the first that fails
    #[arg(long, conflicts_with = "body")]
    lines: bool,
}

#[derive(Debug, clap::Args)]
pub struct Consume {
    #[command(flatten)]
    named: Named,
    /// The group to read for [default: default]
    #[arg(long, short)]
    group: Option<String>,
    /// Stop after this many messages
    #[arg(long, short = 'n', value_name = "N")]
    limit: Option<u64>,
    /// Leave the messages unread
    #[arg(long)]
    no_commit: bool,
    /// Print only each body, byte for byte, and a newline
    #[arg(long, conflicts_with = "json")]
    raw: bool,
}

#[derive(Debug, clap::Args)]
pub struct Read {
    #[command(flatten)]
    named: Named,
    /// Start at this position, such as 7-42. Without a start, at the oldest message that is held
    #[arg(long, group = "start", value_name = "POSITION")]
    from: Option<Position>,
    /// The generation in which you got that position, as `channel inspect --json` shows it [default: before any restore]
    #[arg(long, requires = "from", value_name = "N")]
    generation: Option<u64>,
    /// Start this long ago, such as 10m, or at this time, such as 2031-05-04T12:00:00Z
    #[arg(long, group = "start", value_name = "TIME", value_parser = units::parse_past)]
    since: Option<u64>,
    /// Start this many messages before the end
    #[arg(long, group = "start", value_name = "N")]
    last: Option<u64>,
    /// Stop after this many messages
    #[arg(long, short = 'n', value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// Print only each body, byte for byte, and a newline
    #[arg(long, conflicts_with = "json")]
    raw: bool,
}

fn parse_header(text: &str) -> Result<Header> {
    let (name, value) = text.split_once('=').context("a header is NAME=VALUE")?;
    Ok(Header { name: name.into(), value: value.to_owned().into() })
}

pub async fn send(args: Send, connection: &Connection) -> Result<()> {
    let calls = async |client: &Client| {
        let send = async |body: Vec<u8>| {
            let position = client.send_with_headers(args.named.channel(), body, args.headers.clone()).await?;
            output::write(describe_sent(position, connection).as_bytes())
        };
        if let Some(body) = args.body {
            return send(body.into_vec()).await;
        }
        if io::stdin().is_terminal() {
            note!("Reading from the terminal. End with Ctrl-D.");
        }
        if args.lines {
            return super::lines::send(client, args.named.channel(), &args.headers, connection).await;
        }
        let mut body = vec![];
        io::stdin().take(MOST_INPUT_BYTES).read_to_end(&mut body).context("reading standard input")?;
        send(body).await
    };
    connection.with_client(calls).await
}

/// The line that `send` prints for a message that is stored.
pub fn describe_sent(position: Position, connection: &Connection) -> String {
    match connection.json {
        true => format!("{}\n", json!({ "outcome": "ok", "position": position.to_string() })),
        false => units::position(position) + "\n",
    }
}

pub async fn consume(args: Consume, connection: &Connection) -> Result<()> {
    let calls = async |client: &Client| {
        let mut hold = client.attach(args.named.for_group(args.group.clone())).await?;
        let mut last_commit = None;
        let followed = follow(client, &mut hold, &mut last_commit, &args, connection).await;
        // Commits are cumulative, so the last one speaks for all.
        let Some(commit) = last_commit else { return followed };
        let ended = commit.await.map_err(Into::into).and(followed);
        ended.map_err(|error| exit::after_effect(error, "the printed messages may be committed"))
    };
    connection.with_client(calls).await
}

async fn follow(
    client: &Client,
    hold: &mut Hold,
    last_commit: &mut Option<Pending<()>>,
    args: &Consume,
    connection: &Connection,
) -> Result<()> {
    explain_silence(&hold.held().paused);
    let (mut stop, mut left, mut taken) = (Stop::listen()?, args.limit.unwrap_or(u64::MAX), None);
    while left > 0 {
        let next = async {
            match taken.take() {
                Some(event) => event,
                None => hold.next_event().await,
            }
        };
        let Some(event) = stop.unless_stopped(next).await else { break };
        match event {
            HoldEvent::Message(first) => {
                let (mut printout, mut last_start, mut last) = (Vec::new(), 0, first.position);
                taken = Some(HoldEvent::Message(first));
                while let Some(HoldEvent::Message(message)) = &taken {
                    (last_start, last) = (printout.len(), message.position);
                    printout.extend(render(message, args.raw, connection));
                    left -= 1;
                    let wants_more = left > 0 && printout.len() < PRINTOUT_BYTES;
                    // Without the budget of the task, which would end a printout after 128 messages.
                    taken = wants_more.then(|| unconstrained(hold.next_event()).now_or_never()).flatten();
                }
                if stop.print(printout, last_start).await? && !args.no_commit {
                    *last_commit = Some(hold.commit(last));
                }
            }
            HoldEvent::HandedBack(held) => explain_silence(&held.paused),
            HoldEvent::Finished(_) => {
                if client.inspect(args.named.channel()).await?.form.is_some_and(|form| form.abandoned) {
                    super::tail::note_abandonment();
                }
                return Ok(());
            }
            HoldEvent::LoanEnded => return Ok(()),
            HoldEvent::Lost(error) => return Err(Failure::Refused(error).into()),
        }
    }
    Ok(())
}

fn explain_silence(paused: &Paused) {
    if let Some(pause) = describe_pause(paused) {
        note!("The channel is {pause}.");
    }
}

pub async fn read(args: Read, connection: &Connection) -> Result<()> {
    let from = args.from.map(|position| Start::Next { position, generation: args.generation.unwrap_or(0) });
    let start = from.or(args.since.map(Start::Since)).or(args.last.map(Start::Last));
    let calls = async |client: &Client| {
        let ask = |start, left: u64| {
            client.read_some(args.named.channel(), start, left.min(MAX_PAGE_ITEMS.into()) as u32)
        };
        let mut left = args.limit.unwrap_or(u64::MAX).min(args.last.unwrap_or(u64::MAX));
        // The end as it was at first, or a busy channel would be read for ever.
        let (mut asked, mut first_end) = (ask(start.unwrap_or(Start::Oldest), left), None);
        loop {
            let page = asked.await?;
            let end = *first_end.get_or_insert(page.end);
            left = left.saturating_sub(page.messages.len() as u64);
            let is_wanted =
                |next: &Start| matches!(next, Start::Next { position, .. } if left > 0 && *position <= end);
            let next = page.next_start().filter(is_wanted).map(|next| ask(next, left));
            let messages = page.messages.iter().take_while(|message| message.position <= end);
            output::write(
                &Vec::from_iter(messages.map(|message| render(message, args.raw, connection))).concat(),
            )?;
            match next {
                Some(next) => asked = next,
                None => return Ok(()),
            }
        }
    };
    connection.with_client(calls).await
}

pub fn render(message: &Message, raw: bool, connection: &Connection) -> Vec<u8> {
    if raw {
        return [&message.body[..], b"\n"].concat();
    }
    if connection.json {
        return format!("{}\n", json::message(message)).into_bytes();
    }
    let header =
        |header: &Header| format!("[{}={}]  ", printable(header.name.as_bytes()), printable(&header.value));
    let headers: String = message.headers.iter().map(header).collect();
    let (position, time) = (units::position(message.position), units::time(message.time));
    format!("{position}  {time}  {headers}{}\n", printable(&message.body)).into_bytes()
}
