//! `runnel cluster`: the commands that concern the cluster as a whole.

use std::time::Duration;

use anyhow::Result;
use runnel_proto::ShardId;

use super::connection::Connection;
use super::{bucket, erase, finalize, init, json, salvage, split, status, wait, zone};
use crate::units;

#[derive(Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Found a new cluster, of nodes that have been started with --join
    ///
    /// The founders are the nodes at --servers and all that those name. Each must be running and empty.
    /// Run this once, by hand. In a start-up script it would found a second cluster when the founders lose their disks.
    /// With TLS it needs a node's certificate, so give --tls.
    Init,
    /// Show each node's state, and the shards that are moving or not whole
    ///
    /// It asks each node, so it needs no leader, and it ends with status 0 if any node answers. A script should
    /// read `healthy` from --json, which says that every shard is fully replicated and serves, no node has a fault,
    /// and none waits to join. `at_rest` says that nothing is under way, and each of `problems` has `shards`,
    /// `causes`, `summary` and `remedies`.
    Status {
        /// Show every shard
        #[arg(long)]
        shards: bool,
    },
    /// Wait until another node may be stopped
    ///
    /// That is when every node serves, no shard is being moved, every replica has caught up, and every node
    /// leads its own shards again. A node that has been declared dead, and emptied, is not waited for.
    Wait(wait::Args),
    /// End an upgrade, once every node runs the new release. This can't be undone
    ///
    /// Until then the cluster keeps the earlier release's format, and any node can be put back. It is refused while
    /// a member is old or absent. Read docs/operate/upgrade.md first.
    Finalize,
    /// Move the leaders out of a zone before work on it, and wait until it has none
    ///
    /// Its nodes keep their replicas and their votes, and lead only a shard that no other node can. That lasts through
    /// restarts, until `cluster undrain`. Interrupting the command does not end it.
    Drain(zone::DrainArgs),
    /// Let a drained zone lead its shards again
    Undrain(zone::Named),
    /// Go on without a majority that is lost for good. This can lose acknowledged data
    ///
    /// Each shard that has no majority goes on from the one copy that is left, and the lost nodes are removed.
    /// Without --accept-data-loss it only says what it would do. Read docs/operate/disasters.md first.
    Salvage(salvage::Args),
    /// Erase from every node's files, now, whatever has been deleted or has expired
    ///
    /// Nodes do that by themselves within --erase-within. This shows their progress, and ends with status 0 once
    /// all of them have finished. Read docs/operate/erasure.md for what it covers.
    Erase(erase::Args),
    /// Delete from the cluster's bucket the packs that no channel needs any more
    ///
    /// Nodes never delete from the bucket, so run this from a timer. Read docs/operate/cold-history.md.
    PruneBucket(bucket::PruneArgs),
    /// Split a shard in two, while it serves
    ///
    /// Shards also split by themselves. No split can be undone. Read docs/operate/splits.md for when one helps.
    Split {
        /// The shard's number, as `runnel cluster status --shards` shows it
        shard: u32,
    },
    /// Change one of the cluster's settings
    #[command(group = clap::ArgGroup::new("setting").required(true))]
    Set {
        /// How long a node may be away before its replicas are rebuilt on others: 5s or more, or `never`.
        /// A new cluster has 10min
        #[arg(long, group = "setting", value_name = "DURATION", value_parser = units::parse_duration)]
        heal_after: Option<u64>,
        /// How long deleted and expired data may stay in the nodes' files: 10s or more, or `never`.
        /// A new cluster has 24h
        #[arg(long, group = "setting", value_name = "DURATION", value_parser = units::parse_duration)]
        erase_within: Option<u64>,
        /// Whether shards split by themselves: `on` or `off`. A new cluster has `on`
        #[arg(long, group = "setting", value_name = "SWITCH", value_parser = ["on", "off"])]
        auto_split: Option<String>,
        // This takes history off the nodes' disks, where it has three copies. It is off because only the operator has a
        // bucket. Turn it on if topics keep days or months of history (journal 1960).
        /// Move old messages to this bucket, which must exist. This can't be changed or undone
        #[arg(long, group = "setting", value_name = "s3://BUCKET/PREFIX", value_parser = bucket::parse_address)]
        bucket: Option<String>,
        /// For how long a channel is quiet before what has been read of it moves to the bucket: 100ms or more, or `never`.
        /// A new cluster has 15min
        #[arg(long, group = "setting", value_name = "DURATION", value_parser = units::parse_duration)]
        cold_after: Option<u64>,
    },
}

pub async fn run(command: ClusterCommand, connection: &Connection) -> Result<()> {
    match command {
        ClusterCommand::Init => init::init(connection).await,
        ClusterCommand::Status { shards } => status::status(shards, connection).await,
        ClusterCommand::Wait(args) => wait::wait(args, connection).await,
        ClusterCommand::Finalize => finalize::finalize(connection).await,
        ClusterCommand::Drain(args) => zone::drain(args, connection).await,
        ClusterCommand::Undrain(named) => zone::undrain(named, connection).await,
        ClusterCommand::Salvage(args) => salvage::salvage(args, connection).await,
        ClusterCommand::Erase(args) => erase::erase(args, connection).await,
        ClusterCommand::Split { shard } => split::split(ShardId(shard), connection).await,
        ClusterCommand::PruneBucket(args) => bucket::prune(args, connection).await,
        ClusterCommand::Set { bucket: Some(address), .. } => bucket::set(address, connection).await,
        ClusterCommand::Set { auto_split: Some(switch), .. } => {
            let set = async |client: &runnel_client::Client| {
                client.set_auto_split(switch == "on").await?;
                connection.answer(format!("Set auto-split to {switch}."), json::done())
            };
            connection.with_client(set).await
        }
        ClusterCommand::Set { heal_after, erase_within, cold_after, .. } => {
            let set = async |client: &runnel_client::Client| {
                let (name, millis, call) = match (heal_after, erase_within, cold_after) {
                    (Some(it), ..) => ("heal-after", it, client.set_heal_after(Duration::from_millis(it))),
                    (_, Some(it), _) => {
                        ("erase-within", it, client.set_erase_within(Duration::from_millis(it)))
                    }
                    (.., Some(it)) => ("cold-after", it, client.set_cold_after(Duration::from_millis(it))),
                    (None, None, None) => unreachable!("one setting is required"),
                };
                call.await?;
                connection.answer(format!("Set {name} to {}.", units::duration(millis)), json::done())
            };
            connection.with_client(set).await
        }
    }
}
