//! `runnel channel purge`: deletes every channel whose name has a prefix, in all topics or in some.

use anyhow::{Context, Result, bail};
use clap::builder::NonEmptyStringValueParser;
use futures_util::future::join_all;
use runnel_archive::format::Names;
use runnel_client::{Channel, ChannelInfo, Client, Cluster, Code, Error, Failure, Topic};
use runnel_proto::name::LEASE_HOLDER;
use serde_json::json;

use super::channel::end_lease;
use super::connection::{Connection, Named};
use super::turns::{delete_reporting, has_conversations, is_feed};
use crate::output::{note, printable};
use crate::{exit, units};

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("names").required(true))]
pub struct Args {
    /// How the names start. It ends with a separator such as `/`
    #[arg(group = "names", value_parser = units::parse_prefix)]
    prefix: Option<String>,
    /// In place of PREFIX, a start that may end anywhere, so `user1` also covers `user12/chat`
    #[arg(long, group = "names", value_name = "TEXT", value_parser = NonEmptyStringValueParser::new())]
    starts_with: Option<String>,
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
    let prefix = args.prefix.clone().or(args.starts_with.clone()).expect("one of them is required");
    let names = Names { prefixes: vec![prefix], channels: Vec::new(), topics: args.topics.clone() };
    let mut chosen = Vec::from_iter(cluster.topics.iter().filter(|topic| names.cover_topic(&cluster, topic)));
    // The event of a turn that is cut short takes its usage from the output.
    chosen.sort_by_key(|topic| cluster.is_named_for_outputs(&topic.name));
    let purge =
        Purge { client, connection, cluster: &cluster, names, force: args.force, dry_run: args.dry_run };
    let mut counts = Counts::default();
    let deleted = async {
        for topic in &chosen {
            purge.delete_all(topic, &mut counts).await.with_context(|| format!("in topic {}", topic.name))?;
        }
        anyhow::Ok(())
    };
    let deleted = deleted.await;
    // A list that can't be mended must keep no channel, and no name in another list.
    let unlisted = join_all(chosen.iter().map(|topic| purge.unlist(topic))).await;
    match deleted.and(unlisted.into_iter().collect()) {
        Err(error) if counts.deleted > 0 && !args.dry_run => {
            return Err(exit::after_effect(error, format!("{} channels are deleted", counts.deleted)));
        }
        result => result?,
    }
    note!("Channels {}: {}.", if args.dry_run { "that would be deleted" } else { "deleted" }, counts.deleted);
    if counts.unread > 0 {
        bail!("channels that have unread messages stay: {}; --force deletes them too", counts.unread);
    }
    Ok(())
}

struct Purge<'a> {
    client: &'a Client,
    connection: &'a Connection,
    cluster: &'a Cluster,
    /// They have one prefix.
    names: Names,
    force: bool,
    dry_run: bool,
}

impl Purge<'_> {
    async fn delete_all(&self, described: &Topic, counts: &mut Counts) -> Result<()> {
        let topic = &described.name;
        let mut listing = self.client.list(topic, &self.names.prefixes[0]);
        while let Some(mut page) = listing.next_page().await? {
            page.retain(|info| self.names.cover(self.cluster, described, &info.name));
            let outcomes = join_all(page.iter().map(|info| self.delete(topic, info))).await;
            let (mut failed, mut held) = (None, Vec::new());
            for (info, outcome) in page.iter().zip(outcomes) {
                let code = outcome.as_ref().err().map(Failure::code);
                if matches!(code, None | Some(Code::NoSuchChannel)) && !self.dry_run {
                    held.extend(info.groups.iter().any(|group| group.holder.is_some()).then_some(info));
                }
                let (count, result) = match code {
                    None => (&mut counts.deleted, if self.dry_run { "matches" } else { "deleted" }),
                    Some(Code::Unread) => (&mut counts.unread, "unread"),
                    // It has expired since it was listed, or is only a leased name.
                    Some(Code::NoSuchChannel) => continue,
                    Some(_) => {
                        failed = outcome.err();
                        continue;
                    }
                };
                *count += 1;
                let json = json!({ "result": result, "topic": topic, "channel": String::from_utf8_lossy(&info.name) });
                self.connection.answer(format!("{result:8} {topic}  {}", printable(&info.name)), json)?;
            }
            let freed = join_all(held.into_iter().map(|info| self.free_name(described, info))).await;
            if let Some(failure) = failed.or(freed.into_iter().find_map(Result::err)) {
                return Err(failure.into());
            }
        }
        Ok(())
    }

    async fn delete(&self, topic: &str, info: &ChannelInfo) -> Result<(), Failure> {
        let Purge { client, connection, force, .. } = *self;
        if self.dry_run {
            let is_allowed = force || info.groups.iter().all(|group| group.unread == 0);
            return is_allowed.then_some(()).ok_or(Failure::Refused(Code::Unread.into()));
        }
        if let Ok(name) = str::from_utf8(&info.name)
            && is_feed(self.cluster, &format!("{topic}.feed"))
        {
            let named = Named { channel: name.into(), topic: topic.into() };
            if connection.patiently(async || delete_reporting(client, &named, force).await).await? {
                return Ok(());
            }
        }
        let channel = Channel::new(info.name.clone()).in_topic(topic.to_owned());
        connection.patiently(async || client.delete(&channel, force).await).await
    }

    /// A hold outlasts its channel, and keeps its name in use. This ends a worker's lease on an output, and tells of any other.
    async fn free_name(&self, topic: &Topic, info: &ChannelInfo) -> Result<(), Failure> {
        let channel = Channel::new(info.name.clone()).in_topic(topic.name.clone());
        let is_output = topic.holds_turns && !has_conversations(self.cluster, topic);
        for group in self.client.inspect(&channel).await?.groups {
            match group.holder.as_deref() {
                None => {}
                Some(LEASE_HOLDER) if is_output => {
                    end_lease(self.client, channel.clone().for_group(group.name)).await?
                }
                Some(holder) => note!(
                    "The name {} stays in use in topic {}, and can't be erased, while {} holds it.",
                    printable(&info.name),
                    topic.name,
                    if holder == LEASE_HOLDER { "a lease".into() } else { format!("the client {holder:?}") }
                ),
            }
        }
        Ok(())
    }

    /// Takes the deleted conversations out of the one index that has other names too. The prefix covers any other index whole.
    async fn unlist(&self, topic: &Topic) -> Result<()> {
        let Some((folder, _)) = self.names.prefixes[0].rsplit_once('/').filter(|it| !it.1.is_empty()) else {
            return Ok(());
        };
        if self.dry_run || !has_conversations(self.cluster, topic) {
            return Ok(());
        }
        let request = json!({ "folder": folder }).to_string();
        match self.client.turns(&topic.name, u64::MAX).ask("compact_index", &request).await {
            Ok(_) => Ok(()),
            Err(failure) => bail!(
                "the deleted names may still be in the list of {folder}/ in topic {}: {failure}",
                topic.name
            ),
        }
    }
}
