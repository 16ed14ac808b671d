//! Why one command line never means both a single node and a grown cluster.
//!
//! A node that runs alone serves with no witness, and its disk looks just like a copy from before a cluster grew. So such a
//! node admits nobody, and a node that may have admitted others does not run alone by default.

use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Member};

use crate::{Config, Error};

/// What the operator must do before the node at `applicant` can be admitted, unless that has been done.
pub fn remedy(cluster: &Cluster, applicant: &str) -> Option<String> {
    let [Member { address, .. }] = &cluster.members[..] else { return None };
    Some(format!(
        "A single node does not grow while it runs alone. Unless that has been done, restart the node at {address} \
         with `--join {applicant}` added to its command line for good and without --alone, and run \
         `runnel node vouch {address}`"
    ))
}

/// Refuses a command line with which this member would run alone, although its cluster may have others.
pub fn check_command_line(
    config: &Config,
    cluster: &Cluster,
    node: NodeId,
    had_join: bool,
) -> Result<(), Error> {
    let own = config.address();
    let other = cluster.members.iter().map(|member| &member.address).find(|&other| other != own);
    Err(Error::Config(match other {
        _ if !config.runs_alone() => return Ok(()),
        Some(_) if config.alone => format!("node {node} is one of several, so it can't run --alone"),
        Some(other) => format!("node {node} is one of several, and names no other: add `--join {other}`"),
        None if had_join && !config.alone => format!(
            "node {node} has been started with --join before, so its cluster may have grown: add `--join {own}`, or \
             --alone if it is to stay the only node"
        ),
        None => return Ok(()),
    }))
}
