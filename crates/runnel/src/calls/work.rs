//! `work`: a member of a pool that prints what it is lent. It commits a message only after its reader has had it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use runnel_client::{Channel, Client, Event, Failure, Holder, Message, Pool};
use runnel_proto::name::DEFAULT;

use super::connection::Connection;
use super::stop::Stop;
use super::{json, messages};
use crate::exit;
use crate::output::{note, printable};

/// The member's own. Its loans have the tags above it.
const MEMBER: u64 = 0;
const LOAN_DEADLINE: Duration = Duration::from_secs(30);
/// A loan may have waited for nearly its deadline, so its first extension comes as soon as the reader proves to be busy.
const FIRST_EXTENSION: Duration = Duration::from_millis(50);

#[derive(Debug, clap::Args)]
pub struct Work {
    /// The topic whose channels to borrow
    #[arg(long, short, env = "RUNNEL_TOPIC", default_value = DEFAULT)]
    topic: String,
    /// The group to read for
    #[arg(long, short, default_value = DEFAULT)]
    group: String,
    /// Only channels whose names start with this
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: String,
    /// Stop after this many messages
    #[arg(long, short = 'n', value_name = "N")]
    limit: Option<u64>,
    /// Print only each body, byte for byte, and a newline
    #[arg(long, conflicts_with = "json")]
    raw: bool,
}

pub async fn work(args: Work, connection: &Connection) -> Result<()> {
    let calls = async |client: &Client| {
        let mut printed = 0;
        // Closing the client waits for the commits that are under way.
        match follow(client, &args, connection, &mut printed).await {
            Err(error) if printed > 0 => {
                Err(exit::after_effect(error, "the printed messages may be committed"))
            }
            worked => worked,
        }
    };
    connection.with_client(calls).await
}

async fn follow(client: &Client, args: &Work, connection: &Connection, printed: &mut u64) -> Result<()> {
    let mut stop = Stop::listen()?;
    // A member would wait for a cluster that is not there for ever, and a typo in its address look like quiet.
    let Some(ready) = stop.unless_stopped(client.ready()).await else { return Ok(()) };
    ready?;
    let pool = Pool::new().in_topic(args.topic.clone()).for_group(args.group.clone()).deadline(LOAN_DEADLINE);
    let worker = client.join(pool.with_prefix(args.prefix.clone())).map_err(Failure::Refused)?;
    worker.tag(MEMBER);
    let (inbox, mut last_tag) = (client.inbox(), MEMBER);
    let mut loans: BTreeMap<u64, (Channel, Holder)> = BTreeMap::new();
    while args.limit.is_none_or(|limit| *printed < limit)
        && let Some(Some((tag, event))) = stop.unless_stopped(inbox.next()).await
    {
        match event {
            Event::Lent(loan) => {
                let loan = loan.map_err(Failure::Refused)?;
                last_tag += 1;
                loans.insert(last_tag, (loan.channel().clone(), loan.tag(last_tag)));
            }
            Event::Message(message) => {
                let (channel, holder) = &loans[&tag];
                let is_taken = tokio::select! {
                    is_taken = stop.print(render(channel, &message, args.raw, connection), 0) => is_taken?,
                    never = keep(holder) => never,
                };
                if !is_taken {
                    break;
                }
                *printed += 1;
                let commit = holder.commit(message.position);
                if args.limit == Some(*printed) {
                    commit.await?;
                }
            }
            Event::LoanEnded => drop(loans.remove(&tag)),
            Event::Lost(why) => {
                if let Some((channel, _)) = loans.remove(&tag) {
                    note!("Lost {}: {why}", printable(channel.name().as_bytes()));
                }
            }
            Event::Attached(_) | Event::HandedBack(_) | Event::Finished(_) | Event::Done(_) => {}
        }
    }
    Ok(())
}

/// Extends a loan whose message waits for the reader. If it overran, that message would be printed again after each slow job.
async fn keep<T>(loan: &Holder) -> T {
    tokio::time::sleep(FIRST_EXTENSION).await;
    loop {
        drop(loan.extend(LOAN_DEADLINE));
        tokio::time::sleep(LOAN_DEADLINE / 4).await;
    }
}

fn render(channel: &Channel, message: &Message, raw: bool, connection: &Connection) -> Vec<u8> {
    if connection.json {
        let mut object = json::message(message);
        object["channel"] = channel.name().into();
        return format!("{object}\n").into_bytes();
    }
    let name = if raw { String::new() } else { format!("{}  ", printable(channel.name().as_bytes())) };
    [name.into_bytes(), messages::render(message, raw, connection)].concat()
}
