//! `runnel topic`: namespaces of channels, and their settings.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use runnel_client::{Client, Code, Error, Failure, Topic, TopicChange};
use runnel_proto::name::DEFAULT;

use super::connection::Connection;
use super::json;
use crate::output::{self, note, say};
use crate::quota::{self, QuotaFlags};
use crate::units;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Create a topic
    Create {
        #[command(flatten)]
        settings: Settings,
        /// A group that reads the topic. Repeat it for more [default: default]
        #[arg(long = "group", short, value_name = "GROUP", value_delimiter = ',', value_parser = crate::units::parse_item)]
        groups: Vec<String>,
        /// Give the topic no groups, so that nothing in it counts as unread
        #[arg(long, conflicts_with = "groups")]
        no_groups: bool,
    },
    /// List the topics with their settings
    List,
    /// Change the settings that are named, and leave the others
    ///
    /// It ends once every shard has the change. If the outcome is unknown, bring back the shard that `runnel
    /// cluster status` names, and run it again.
    Set {
        #[command(flatten)]
        settings: Settings,
        /// Add a group, which starts at the oldest message that is still held
        #[arg(long = "add-group", value_name = "GROUP", value_delimiter = ',', value_parser = crate::units::parse_item)]
        add_groups: Vec<String>,
        /// Remove a group, with its positions
        #[arg(long = "remove-group", value_name = "GROUP", value_delimiter = ',')]
        remove_groups: Vec<String>,
        /// Remove a group without asking, even if it has unread messages
        #[arg(long, short, requires = "remove_groups")]
        yes: bool,
    },
    /// Remove a topic and all of its channels, read or not
    Delete {
        /// The topic's name
        name: String,
        /// Don't ask first. Without a terminal, this is required
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(Debug, clap::Args)]
pub struct Settings {
    /// The topic's name
    name: String,
    /// A channel with nothing unread goes after this long without activity, such as 1h or never
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    idle: Option<u64>,
    /// A message that has been read stays replayable this long, such as 1h or forever
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    history: Option<u64>,
    // Without a limit, a message that kills its workers kills one in each `max_backoff` for ever (journal 3440). It is
    // off, except for turns, because a parked channel waits for an operator. Set it for pools whose messages may be poison.
    /// A channel is parked after this many failures in a row. 0 means no limit
    #[arg(long, value_name = "N")]
    max_attempts: Option<u32>,
    /// The wait after the first failure, which doubles with each further one
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    backoff: Option<u64>,
    /// The longest wait after a failure
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    max_backoff: Option<u64>,
    /// The largest message, body and headers together, such as 64KiB
    #[arg(long, value_name = "SIZE", value_parser = units::parse_size)]
    max_message_bytes: Option<u32>,
    // This limit and the three after it keep one channel or topic from filling the disks. Their gain was not
    // measured. They are off because they refuse sends, and no size suits every application. Set them where
    // senders are not trusted, or consumers may stay away (journals 124, 324 and 600).
    /// Sends are refused while a channel has this many unread messages. 0 means no limit
    #[arg(long, value_name = "N")]
    max_unread_messages: Option<u64>,
    /// Sends are refused while a channel has this much unread, such as 10MiB. Without groups, all that it holds counts.
    /// 0 means no limit
    #[arg(long, value_name = "SIZE")]
    max_unread_bytes: Option<ByteSize>,
    /// New channels are refused while the topic has about this many. 0 means no limit
    #[arg(long, value_name = "N")]
    max_channels: Option<u64>,
    /// Sends are refused while the whole topic has about this much unread. 0 means no limit
    #[arg(long, value_name = "SIZE")]
    max_topic_unread_bytes: Option<ByteSize>,
    /// Refuse the changes that would destroy conversations. The libraries turn this on for their topics of turns
    #[arg(long, value_name = "BOOL")]
    holds_turns: Option<bool>,
    #[command(flatten)]
    quota: QuotaFlags,
}

impl Settings {
    fn change(&self, add_groups: Vec<String>, remove_groups: Vec<String>) -> TopicChange {
        TopicChange {
            name: self.name.clone(),
            idle: self.idle,
            history: self.history,
            add_groups,
            remove_groups,
            max_attempts: self.max_attempts,
            backoff: self.backoff,
            max_backoff: self.max_backoff,
            max_message_bytes: self.max_message_bytes,
            max_unread_messages: self.max_unread_messages,
            max_unread_bytes: self.max_unread_bytes.map(|size| size.as_u64()),
            max_channels: self.max_channels,
            max_topic_unread_bytes: self.max_topic_unread_bytes.map(|size| size.as_u64()),
            holds_turns: self.holds_turns,
            quota_messages_per_second: self.quota.messages_per_second,
            quota_bytes_per_second: self.quota.bytes_per_second,
            quota_connections: self.quota.connections,
            quota_stored_bytes: self.quota.stored_bytes,
        }
    }
}

pub async fn run(command: Command, connection: &Connection) -> Result<()> {
    let calls = async |client: &Client| match command {
        Command::Create { settings, groups, no_groups } => {
            // The broker adds `default` when no group is named, and then applies the removals.
            let removed = if no_groups { vec![DEFAULT.into()] } else { vec![] };
            client.create_topic(settings.change(groups, removed)).await?;
            connection.answer(format!("Topic {} is created.", settings.name), json::done())
        }
        Command::List => list(&client.topics().await?, connection),
        Command::Set { settings, add_groups, remove_groups, yes } => {
            // A group that is added in the same change keeps every message that is held.
            let keeps_all = |topic: &Topic| add_groups.iter().any(|it| topic.group(it.as_bytes()).is_none());
            let name = &settings.name;
            if !yes
                && !remove_groups.is_empty()
                && client.describe().await?.topic(name.as_bytes()).is_some_and(|topic| !keeps_all(topic))
            {
                for group in &remove_groups {
                    if has_unread(client, name, group).await? {
                        confirm(
                            &format!("This gives up the messages in {name} that {group} has not read"),
                            name,
                        )?;
                    }
                }
            }
            client.set_topic(settings.change(add_groups, remove_groups)).await?;
            connection.answer(format!("Topic {} is changed.", settings.name), json::done())
        }
        Command::Delete { name, yes } => {
            if !yes {
                confirm(&format!("This removes every channel in {name}, with its unread messages"), &name)?;
            }
            connection.patiently(async || client.delete_topic(&name).await).await?;
            connection.answer(format!("Topic {name} is deleted."), json::done())
        }
    };
    connection.with_client(calls).await
}

async fn has_unread(client: &Client, topic: &str, group: &str) -> Result<bool, Failure> {
    let mut listing = client.list(topic, "").unread_by(group);
    while let Some(page) = listing.next_page().await? {
        if !page.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Asks for the topic's `name` at a terminal, and refuses without one.
fn confirm(harm: &str, name: &str) -> Result<()> {
    if !io::stdin().is_terminal() {
        let message = format!("{harm}. Add --yes to go on");
        return Err(Failure::Refused(Error::new(Code::BadRequest, message)).into());
    }
    note!("{harm}. Type the topic's name to go on:");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == name, "nothing was changed");
    Ok(())
}

fn list(topics: &[Topic], connection: &Connection) -> Result<()> {
    if connection.json {
        return topics.iter().try_for_each(|topic| say!("{}", json::topic(topic)));
    }
    let limit = |limit: u64| if limit == 0 { "-".into() } else { limit.to_string() };
    let limits = |count, bytes| match bytes {
        0 => limit(count),
        _ => format!("{}, {}", limit(count), ByteSize(bytes)),
    };
    let rows = topics.iter().map(|topic| {
        [
            topic.name.clone(),
            units::duration(topic.idle),
            units::duration(topic.history).replace("never", "forever")
                + if topic.holds_turns { " (turns)" } else { "" },
            format!("{} to {}", units::duration(topic.backoff), units::duration(topic.max_backoff)),
            limit(topic.max_attempts.into()),
            ByteSize(topic.max_message_bytes.into()).to_string(),
            limits(topic.max_unread_messages, topic.max_unread_bytes),
            limits(topic.max_channels, topic.max_topic_unread_bytes),
            topic.groups.iter().map(|group| group.name.as_str()).collect::<Vec<_>>().join(","),
        ]
    });
    let heads = [
        "TOPIC",
        "IDLE",
        "HISTORY",
        "BACK-OFF",
        "MAX ATTEMPTS",
        "MAX MESSAGE",
        "MAX UNREAD",
        "MAX CHANNELS, UNREAD",
        "GROUPS",
    ];
    output::table(heads, rows)?;
    let quotas = topics.iter().map(|topic| (&topic.name, quota::describe(topic.quota())));
    quotas
        .filter(|(_, quota)| !quota.is_empty())
        .try_for_each(|(name, quota)| say!("Each subject's quota in {name}: {quota}"))
}
