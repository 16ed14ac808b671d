//! `runnel channel`: an operator's view of channels. Only `delete --end-leases` takes a channel from its holder.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use runnel_client::{
    Append, AppendMode, Channel, ChannelInfo, Client, Code, Expiry, Failure, Form, GroupInfo, NEVER, Paused,
    Position, Token,
};
use runnel_proto::name::{DEFAULT, LEASE_HOLDER};
use runnel_proto::wire::LeaseCondition;
use serde_json::json;

use super::connection::{Connection, Named};
use super::{json, parked, purge, turns};
use crate::output::{self, note, printable, say};
use crate::units;

#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Show a channel's positions, holders, pauses and nodes
    Inspect(Named),
    /// List a topic's channels, shard by shard
    List(List),
    /// Stop delivering from a channel for a while. Sends are still accepted
    ///
    /// The channel's holder can neither lift nor shorten this. Without --group it also covers groups that are added
    /// later.
    Suspend(Suspend),
    /// End a suspension, a back-off or parking
    Resume {
        /// The channel's name
        #[arg(required_unless_present = "all_parked")]
        channel: Option<String>,
        /// The channel's topic
        #[arg(long, short, env = "RUNNEL_TOPIC", default_value = DEFAULT)]
        topic: String,
        /// Every channel of the topic that is parked for --group, or else for the group `default`
        #[arg(long, conflicts_with = "channel")]
        all_parked: bool,
        /// Only this group, and not all
        #[arg(long, short)]
        group: Option<String>,
    },
    /// Give up a group's first unread message, and end the back-off or parking that it caused
    Skip {
        #[command(flatten)]
        named: Named,
        /// The message's position, as `inspect` shows it. Any other message is not skipped
        #[arg(value_parser = str::parse::<Position>)]
        position: Position,
        /// The generation that `inspect --json` showed with the position, if the channel has outlived a restore or a salvage
        #[arg(long, default_value_t = 0)]
        generation: u64,
        /// The group that is not to get the message
        #[arg(long, short)]
        group: Option<String>,
    },
    /// Refuse further sends. Readers end after the last message
    Close(Named),
    /// Remove a channel with whatever it holds. A conversation of turns goes with its answers
    Delete {
        #[command(flatten)]
        named: Named,
        // This frees a channel that nobody will finish reading, which has no figure. It is off because it
        // destroys acknowledged messages. Turn it on when they are unwanted. Journal 603 says why it leaves
        // leases alone.
        /// Even if it has unread messages
        #[arg(long)]
        force: bool,
        // This frees a name that only a lease keeps in use. The gain was not measured. It is off because a
        // hold must outlast its channel. Turn it on when unwanted leases use up `max_channels` (journal 603).
        /// Also end its leases, which otherwise outlast it and keep its name in use
        #[arg(long)]
        end_leases: bool,
    },
    /// Delete every channel whose name has a prefix, in all topics
    Purge(purge::Args),
}

#[derive(Debug, clap::Args)]
pub struct List {
    /// The topic
    #[arg(long, short, env = "RUNNEL_TOPIC", default_value = DEFAULT)]
    topic: String,
    /// Only names that start with this
    #[arg(long)]
    prefix: Option<String>,
    /// Only those in which a group has something unread. The others cost nothing
    #[arg(long, value_name = "GROUP", num_args = 0..=1, default_missing_value = DEFAULT)]
    unread: Option<String>,
    /// Stop after this many channels
    #[arg(long, short = 'n', value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
}

#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("end").required(true))]
pub struct Suspend {
    #[command(flatten)]
    named: Named,
    /// For this long, such as 10m. `forever` lasts until `resume`
    #[arg(long = "for", group = "end", value_name = "DURATION", value_parser = units::parse_duration)]
    millis: Option<u64>,
    /// Until this time, such as 2031-05-04T12:00:00Z
    #[arg(long, group = "end", value_name = "TIME", value_parser = units::parse_time)]
    until: Option<SystemTime>,
    /// Only this group, and not all
    #[arg(long, short)]
    group: Option<String>,
}

pub async fn run(command: Command, connection: &Connection) -> Result<()> {
    let calls = async |client: &Client| match command {
        Command::Inspect(named) => inspect(client, named, connection).await,
        Command::List(args) => list(client, args, connection).await,
        Command::Suspend(args) => suspend(client, args, connection).await,
        Command::Resume { channel: None, topic, group, .. } => {
            let group = group.filter(|group| !group.is_empty());
            parked::resume_all(client, (&topic, group.as_deref().unwrap_or(DEFAULT)), connection).await
        }
        Command::Resume { channel: Some(channel), topic, group, .. } => {
            let named = Named { channel, topic };
            client.resume(named.for_group(group)).await?;
            connection.answer(format!("{} is resumed.", named.channel), json::done())
        }
        Command::Skip { named, position, generation, group } => {
            client.skip_stored(named.for_group(group), position, generation).await?;
            let text = format!("Message {} of {} is skipped.", units::position(position), named.channel);
            connection.answer(text, json::done())
        }
        Command::Purge(args) => purge::purge(client, args, connection).await,
        Command::Close(named) => close(client, named, connection).await,
        Command::Delete { named, force, end_leases } => {
            let deletion = delete(client, &named, force, end_leases, connection);
            turns::delete_with_outputs(client, &named, connection, deletion).await?;
            connection.answer(format!("{} is deleted.", named.channel), json::done())
        }
    };
    connection.with_client(calls).await
}

/// The call `delete` ends no hold, because one that came late or twice would take a lease that awaits the next life.
/// An operator who asks for it displaces each lease with another, and detaches that.
async fn delete(
    client: &Client,
    named: &Named,
    force: bool,
    end_leases: bool,
    connection: &Connection,
) -> Result<()> {
    let deleted = match turns::delete_reporting(client, named, force).await {
        Ok(false) => connection.patiently(async || client.delete(named.channel(), force).await).await,
        reported => reported.map(drop),
    };
    let was_absent = deleted.as_ref().is_err_and(|failure| failure.code() == Code::NoSuchChannel);
    if !(was_absent || deleted.is_ok() && end_leases) {
        return Ok(deleted?);
    }
    // Neither the exit status nor the JSON may call the command refused once it has had an effect.
    let explain = |failure: Failure, has_had_effect| match failure {
        Failure::Refused(cause) if has_had_effect => {
            anyhow::anyhow!("{} is partly deleted, and the rest was refused: {cause}", named.channel)
        }
        failure => failure.into(),
    };
    let mut leased = client.inspect(named.channel()).await.map_err(|it| explain(it, !was_absent))?.groups;
    leased.retain(|group| group.holder.as_deref() == Some(LEASE_HOLDER));
    if leased.is_empty() {
        return Ok(deleted?);
    }
    if !end_leases {
        note!("{} has no channel, but a lease keeps its name in use; --end-leases ends that", named.channel);
        return Ok(deleted?);
    }
    for (ended, group) in leased.into_iter().enumerate() {
        let channel = named.channel().for_group(group.name);
        end_lease(client, channel).await.map_err(|it| explain(it, !was_absent || ended > 0))?;
    }
    Ok(())
}

/// Ends the lease of a channel's group, and spares any other kind of holder.
pub(super) async fn end_lease(client: &Client, channel: Channel) -> Result<(), Failure> {
    let only_a_lease = LeaseCondition { spares_attach: true, spares_loan: true, ..LeaseCondition::default() };
    match client.lease_if(&channel, Duration::from_secs(60), only_a_lease).await {
        // Another holder has ended the lease since the inspect.
        Err(failure) if failure.code() == Code::NotAvailable => Ok(()),
        Err(failure) => Err(failure),
        // The first lease has been displaced by now, so this is no plain refusal.
        Ok(lease) => {
            let detached = client.leased(channel, Token(lease.token)).detach().await;
            detached.map_err(|failure| Failure::Unknown(failure.error().clone()))
        }
    }
}

async fn inspect(client: &Client, named: Named, connection: &Connection) -> Result<()> {
    let channel = client.inspect(named.channel()).await?;
    if connection.json {
        return say!("{}", json::channel(&channel));
    }
    say!("channel   {} in topic {}", printable(&channel.name), named.topic)?;
    match (channel.first, channel.last) {
        (Some(first), Some(last)) => {
            say!("messages  {} to {}", units::position(first), units::position(last))?
        }
        (None, Some(last)) if last.seq == 0 => say!("messages  none has been sent")?,
        (None, Some(last)) => say!("messages  none is held; the last was {}", units::position(last))?,
        (_, None) => say!("messages  none: the channel does not exist, and appears on its first send")?,
    }
    if channel.exists {
        say!("active    {}", units::time(channel.active_at))?;
    }
    let paused = Paused { suspended_until: channel.suspended_without_groups_until, ..Paused::default() };
    if let Some(pause) = describe_pause(&paused) {
        say!("paused    {pause}, for any group that is added")?;
    }
    channel.form.as_deref().map_or(Ok(()), show_form)?;
    let nodes: Vec<String> = channel.nodes.iter().map(u32::to_string).collect();
    say!("shard     {} on nodes {}, led by {}\n", channel.shard, nodes.join(", "), channel.leader)?;
    let groups = channel.groups.iter().map(|group| {
        let paused = group.paused.unwrap_or_default();
        [
            group.name.clone(),
            units::position(group.committed.unwrap_or_default()),
            group.unread.to_string(),
            paused.attempts.to_string(),
            group.holder.as_ref().map_or("-".into(), |holder| printable(holder.as_bytes())),
            describe_pause(&paused).unwrap_or("-".into()),
        ]
    });
    output::table(["GROUP", "COMMITTED", "UNREAD", "ATTEMPTS", "HOLDER", "PAUSED"], groups)?;
    channel.groups.iter().try_for_each(show_failure)
}

/// Names the message at which a group's attempts have failed, and the latest reason.
fn show_failure(group: &GroupInfo) -> Result<()> {
    let Some(committed) = group.committed.filter(|_| group.paused.is_some_and(|it| it.attempts > 0)) else {
        return Ok(());
    };
    let message = units::position(Position::new(committed.life, committed.seq + 1));
    let reason = if group.failure_reason.is_empty() { "no reason was given" } else { &group.failure_reason };
    say!("\nGroup {} failed at message {message}: {}", group.name, printable(reason.as_bytes()))
}

fn show_form(form: &Form) -> Result<()> {
    if !form.content_type.is_empty() {
        say!("type      {}", printable(form.content_type.as_bytes()))?;
    }
    let silence = units::duration(form.abandon_after);
    if form.abandoned {
        say!("closed    yes: it was abandoned after {silence} without a write")?;
    } else if form.closed {
        say!("closed    yes: it takes no more messages")?;
    } else if form.abandon_after != 0 {
        say!("closes    after {silence} without a write")?;
    }
    match form.expiry {
        Some(Expiry::Ttl(ttl)) => say!("expires   after {} without activity", units::duration(ttl)),
        Some(Expiry::ExpiresAt(time)) => say!("expires   at {}", units::time(time)),
        None => Ok(()),
    }
}

/// Only one that exists, so that a mistyped name is not taken for success.
async fn close(client: &Client, named: Named, connection: &Connection) -> Result<()> {
    let form = Form { closed: true, ..Form::default() };
    let append = Append { mode: AppendMode::Existing.into(), form: Some(form), ..Append::default() };
    let end = client.append(named.channel(), append).await?.end.unwrap_or_default();
    let text = format!("{} is closed, and ends at {}.", named.channel, units::position(end));
    connection.answer(text, json!({ "outcome": "ok", "position": end.to_string() }))
}

/// Prints each page as it comes, since a topic may have millions of channels.
async fn list(client: &Client, args: List, connection: &Connection) -> Result<()> {
    let mut listing = client.list(&args.topic, &args.prefix.unwrap_or_default());
    if let Some(group) = &args.unread {
        listing = listing.unread_by(group);
    }
    let mut listed = 0;
    while let Some(page) = listing.next_page().await? {
        for channel in &page {
            if listed == 0 && !connection.json {
                say!("{}", list_line(["LAST", "UNREAD", "ACTIVE", "CHANNEL"].map(String::from)))?;
            }
            connection.answer(list_line(list_cells(channel)), json::channel(channel))?;
            listed += 1;
            if args.limit == Some(listed) {
                return Ok(());
            }
        }
    }
    if listed == 0 && !connection.json {
        note!("No channels found.");
    }
    Ok(())
}

/// What is unread is what the slowest group has not committed.
fn list_cells(channel: &ChannelInfo) -> [String; 4] {
    let unread = channel.groups.iter().map(|group| group.unread).fold(0, u64::max);
    let last = units::position(channel.last.unwrap_or_default());
    // A name without a channel is listed only while it is suspended.
    let active =
        if channel.exists { units::time(channel.active_at) } else { "suspended, no messages".into() };
    [last, unread.to_string(), active, printable(&channel.name)]
}

fn list_line([last, unread, active, name]: [String; 4]) -> String {
    format!("{last:14}  {unread:>7}  {active:24}  {name}")
}

async fn suspend(client: &Client, args: Suspend, connection: &Connection) -> Result<()> {
    let channel = args.named.for_group(args.group);
    let paused = match (args.until, args.millis) {
        (Some(time), _) => client.suspend_until(channel, time).await?,
        (None, Some(NEVER) | None) => client.suspend_for(channel, Duration::MAX).await?,
        (None, Some(millis)) => client.suspend_for(channel, Duration::from_millis(millis)).await?,
    };
    let state = describe_pause(&paused).unwrap_or("not suspended, since that time has passed".into());
    let json = json!({ "outcome": "ok", "paused": json::paused(&paused) });
    connection.answer(format!("{} is {state}.", args.named.channel), json)
}

/// Why nothing is delivered, to follow "the channel is".
pub fn describe_pause(paused: &Paused) -> Option<String> {
    if paused.parked {
        Some(format!("parked after {} attempts, until it is resumed", paused.attempts))
    } else if paused.suspended_until == NEVER {
        Some("suspended until it is resumed".into())
    } else if paused.suspended_until > paused.retry_at {
        Some(format!("suspended until {}", units::time(paused.suspended_until)))
    } else {
        (paused.retry_at > 0).then(|| format!("backing off until {}", units::time(paused.retry_at)))
    }
}
