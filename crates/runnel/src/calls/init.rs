//! `runnel cluster init`: founds a cluster of nodes that wait on empty folders.

use anyhow::Result;
use runnel_client::{Code, Error, Failure};
use runnel_node::InitError;
use serde_json::json;

use super::connection::Connection;
use crate::output::printable;

pub async fn init(connection: &Connection) -> Result<()> {
    let (mut servers, patience, tls) =
        (connection.servers_or_default(), connection.deadline, connection.node_credentials()?);
    // The default is only a guess at where nodes are. The first names any others.
    if connection.servers.is_none() {
        servers.truncate(1);
    }
    let founding = tokio::task::spawn_blocking(move || runnel_node::init(&servers, tls.as_deref(), patience));
    let cluster = founding.await?.map_err(|error| match error {
        InitError::Unreachable(why) => Failure::Refused(Error::new(Code::Unavailable, why)),
        InitError::Refused(why) => Failure::Refused(Error::new(Code::Unsafe, why)),
        InitError::Unconfirmed(why) => Failure::Unknown(Error::new(Code::Unavailable, why)),
    })?;
    let (id, shards) = (format!("{:016x}", cluster.id), cluster.shards.len() - 1);
    let nodes: Vec<&str> = cluster.members.iter().map(|member| member.address.as_str()).collect();
    let text =
        format!("Founded cluster {id} with {shards} shards on {}.", printable(nodes.join(", ").as_bytes()));
    connection.answer(text, json!({ "outcome": "ok", "cluster": id, "shards": shards, "nodes": nodes }))
}
