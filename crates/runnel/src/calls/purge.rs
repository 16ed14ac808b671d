//! `runnel channel purge`: deletes every channel whose name has a prefix, in all topics or in some.

use anyhow::{Context, Result, bail};
use futures_util::future::join_all;
use runnel_client::{Channel, ChannelInfo, Client, Code, Error, Failure, outbox_number};
use serde_json::json;

use super::connection::{Connection, Named};
use super::turns::{delete_reporting, is_feed, outputs_topic};
use crate::exit;
use crate::output::{note, printable};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How the names start. End it with your separator, since `user1` also matches `user12/chat`
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: String,
    /// Only this topic and that of its turns' answers, and not all. It may be repeated
    #[arg(long = "topic", short, value_name = "TOPIC")]
    topics: Vec<String>,
    // This is off because it destroys acknowledged messages. Turn it on when they are unwanted, as when their
    // owner has asked to be forgotten. The gain has no figure (journal 1460).
    /// Even those that have unread messages
    #[arg(long)]
    force: bool,
    /// Only print what would be deleted
    #[arg(long)]
    dry_run: bool,
}

#[derive(Default)]
struct Counts {
    deleted: u64,
    unread: u64,
}

pub async fn purge(client: &Client, args: Args, connection: &Connection) -> Result<()> {
    // Either guess could do harm: one deletes in topics that were not meant, and the other leaves a user's data behind.
    if args.topics.is_empty() && std::env::var_os("RUNNEL_TOPIC").is_some() {
        let message =
            "RUNNEL_TOPIC is set; name the topics to purge with --topic, or unset it to purge all topics";
        return Err(Failure::Refused(Error::new(Code::BadRequest, message)).into());
    }
    let cluster = client.describe().await?;
    if args.topics.is_empty() && cluster.hides_topics {
        let message = "the access token is not for all topics; name those to purge with --topic";
        return Err(Failure::Refused(Error::new(Code::Forbidden, message)).into());
    }
    if let Some(unknown) = args.topics.iter().find(|name| cluster.topic(name.as_bytes()).is_none()) {
        let message = format!("there is no topic {unknown:?}; see `runnel topic list`");
        return Err(Failure::Refused(Error::new(Code::UnknownTopic, message)).into());
    }
    let outputs = Vec::from_iter(args.topics.iter().filter_map(|topic| outputs_topic(&cluster, topic)));
    // A feed's channels are numbers, which have nothing to do with a user of that name.
    let is_chosen = |name: &&String| {
        args.topics.is_empty() && !is_feed(&cluster, name)
            || args.topics.contains(name)
            || outputs.contains(name)
    };
    let mut chosen = Vec::from_iter(cluster.topics.iter().map(|topic| &topic.name).filter(is_chosen));
    // The event of a turn that is cut short takes its usage from the output.
    chosen.sort_by_key(|name| cluster.is_named_for_outputs(name));
    let mut counts = Counts::default();
    for topic in chosen {
        match purge_topic(client, topic, &args, connection, &mut counts).await {
            Err(error) if counts.deleted > 0 && !args.dry_run => {
                let done = format!("{} channels are deleted, but not all in topic {topic}", counts.deleted);
                return Err(exit::after_effect(error, done));
            }
            result => result.with_context(|| format!("in topic {topic}"))?,
        }
    }
    note!("Channels {}: {}.", if args.dry_run { "that would be deleted" } else { "deleted" }, counts.deleted);
    if counts.unread > 0 {
        bail!("channels that have unread messages stay: {}; --force deletes them too", counts.unread);
    }
    Ok(())
}

async fn purge_topic(
    client: &Client,
    topic: &str,
    args: &Args,
    connection: &Connection,
    counts: &mut Counts,
) -> Result<()> {
    let has_feed = is_feed(&*client.ready().await?, &format!("{topic}.feed"));
    let reports = async |info: &ChannelInfo| match str::from_utf8(&info.name) {
        Ok(name) if has_feed => {
            delete_reporting(client, &Named { channel: name.into(), topic: topic.into() }, args.force).await
        }
        _ => Ok(false),
    };
    let delete = async |info: &ChannelInfo| {
        let channel = Channel::new(info.name.clone()).in_topic(topic.to_owned());
        match args.dry_run {
            true if args.force || info.groups.iter().all(|group| group.unread == 0) => Ok(()),
            true => Err(Failure::Refused(Code::Unread.into())),
            false if connection.patiently(async || reports(info).await).await? => Ok(()),
            false => connection.patiently(async || client.delete(&channel, args.force).await).await,
        }
    };
    let mut listing = client.list(topic, &args.prefix);
    let has_outboxes = client.ready().await?.is_named_for_outputs(topic);
    while let Some(mut page) = listing.next_page().await? {
        // An outbox has events of every user's turns, which the feed has yet to take.
        page.retain(|info| !has_outboxes || outbox_number(&info.name).is_none());
        let mut failed = None;
        for (info, outcome) in page.iter().zip(join_all(page.iter().map(delete)).await) {
            let (count, result) = match outcome {
                Ok(()) => (&mut counts.deleted, if args.dry_run { "matches" } else { "deleted" }),
                Err(failure) if failure.code() == Code::Unread => (&mut counts.unread, "unread"),
                // It has expired since it was listed, or is only a leased name.
                Err(failure) if failure.code() == Code::NoSuchChannel => continue,
                Err(failure) => {
                    failed = Some(failure);
                    continue;
                }
            };
            *count += 1;
            let json =
                json!({ "result": result, "topic": topic, "channel": String::from_utf8_lossy(&info.name) });
            connection.answer(format!("{result:8} {topic}  {}", printable(&info.name)), json)?;
        }
        if let Some(failure) = failed {
            return Err(failure.into());
        }
    }
    Ok(())
}
