//! `runnel cluster`: the commands that concern the cluster as a whole.

use std::time::Duration;

use anyhow::Result;

use super::connection::Connection;
use super::{init, json, salvage, status, wait};
use crate::units;

#[derive(Debug, clap::Subcommand)]
pub enum ClusterCommand {
    /// Found a new cluster, of nodes that have been started with --join
    ///
    /// The founders are the nodes at --servers and all that those name in --join. Each must be running and empty.
    /// Run this once, by hand. In a start-up script it would found a second cluster when the founders lose their disks.
    /// With TLS it needs a node's certificate, so give --tls.
    Init,
    /// Show each node's state, and the shards that are moving or not whole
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
    /// Go on without a majority that is lost for good. This can lose acknowledged data
    ///
    /// Each shard that has no majority goes on from the one copy that is left, and the lost nodes are removed.
    /// Without --accept-data-loss it only says what it would do. Read docs/disasters.md first.
    Salvage(salvage::Args),
    /// Change the cluster's settings
    Set {
        /// How long a node may be away before its replicas are rebuilt on others: 5s or more, or `never`.
        /// A new cluster has 10min
        #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
        heal_after: u64,
    },
}

pub async fn run(command: ClusterCommand, connection: &Connection) -> Result<()> {
    match command {
        ClusterCommand::Init => init::init(connection).await,
        ClusterCommand::Status { shards } => status::status(shards, connection).await,
        ClusterCommand::Wait(args) => wait::wait(args, connection).await,
        ClusterCommand::Salvage(args) => salvage::salvage(args, connection).await,
        ClusterCommand::Set { heal_after } => {
            let set = async |client: &runnel_client::Client| {
                client.set_heal_after(Duration::from_millis(heal_after)).await?;
                connection.answer(format!("Set heal-after to {}.", units::duration(heal_after)), json::done())
            };
            connection.with_client(set).await
        }
    }
}
