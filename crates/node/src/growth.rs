//! Why a cluster can't be founded twice: it does not outgrow its founders while they could do it again.
//!
//! This restricts only a cluster that founded itself, from `--peers` or as a single node. One that an operator has
//! [founded](crate::init) has `--join` on every founder from the start.
//!
//! Founders that have all lost their disks, and hear from nobody, can't tell that from a first start. But it takes
//! every one of them to found, and one with `--join` takes no part. So until one has that flag, the cluster stays so
//! small that each shard has most of its replicas on founders, and to lose them all is to lose the shards too.
//!
//! A node that runs `--alone` admits nobody, so one command line never means both a single node and a grown cluster.
//!
//! A node that has had `--join` is never again started without it, since others may have been admitted on its word.

use runnel_cluster::control::REPLICAS;
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Member};

use crate::{Config, Error};

/// What a member does with a request to join.
#[derive(PartialEq)]
pub enum Admission {
    /// It passes it on to the control group.
    Any,
    /// The control group's leader may take one. So a dead founder of three can be replaced with no restart.
    One,
    /// It leaves it to a founder that has `--join`.
    None,
}

impl Admission {
    /// By the description alone, without knowing of any founder's command line.
    pub fn of(cluster: &Cluster) -> Admission {
        let founders = founders(cluster).count();
        match cluster.members.len() - founders {
            0 if founders >= REPLICAS => Admission::One,
            0 | 1 if founders > 0 => Admission::None,
            // Only a founder with `--join` can have let it get so far.
            _ => Admission::Any,
        }
    }
}

fn founders(cluster: &Cluster) -> impl Iterator<Item = &Member> {
    cluster.members.iter().filter(|member| member.founding_disk != 0)
}

pub fn is_founder(cluster: &Cluster, node: NodeId) -> bool {
    founders(cluster).any(|founder| founder.id == node.0)
}

/// What the operator must do before the node at `applicant` can be admitted, unless that has been done.
pub fn remedy(cluster: &Cluster, applicant: &str) -> Option<String> {
    if let [Member { address, .. }] = &cluster.members[..] {
        return Some(format!(
            "A single node does not grow while it runs alone. Unless that has been done, restart the node at {address} \
             with `--join {applicant}` added to its command line for good and without --alone, and run \
             `runnel node vouch {address}`"
        ));
    }
    let founder = founders(cluster).next().filter(|_| Admission::of(cluster) == Admission::None)?;
    let whom = match founders(cluster).count() {
        1 => format!("the node at {}", founder.address),
        _ => format!("any one of them, such as {},", founder.address),
    };
    Some(format!(
        "The cluster does not grow while its founders, if emptied, could found a second one. Unless that has been \
         done, restart {whom} with `--join {}` added to its command line for good",
        other_than(cluster, &founder.address).unwrap_or(applicant)
    ))
}

/// Refuses a command line with which this member, once emptied, could found a cluster that it should not.
///
/// `first` is the cluster as this disk first knew it. The one founder that had `--join` may have been removed since, and
/// then only its place in the others' `--peers` keeps them from founding.
pub fn check_command_line(
    config: &Config,
    first: &Cluster,
    cluster: &Cluster,
    node: NodeId,
    had_join: bool,
) -> Result<(), Error> {
    if config.alone && cluster.members.len() > 1 {
        return Err(Error::Config(format!("node {node} is one of several, so it can't run --alone")));
    }
    let (own, named) = (config.address(), config.named().collect::<Vec<_>>());
    let names_the_founders = !named.is_empty()
        && is_founder(cluster, node)
        && founders(first).all(|founder| founder.address == *own || named.contains(&&founder.address));
    let why = if !config.join.is_empty() {
        return Ok(());
    } else if had_join {
        "has been started with --join before"
    } else if cluster.members.len() > 1 && !names_the_founders {
        "is one of several, and has neither --join nor the --peers with which they were founded"
    } else {
        return Ok(());
    };
    Err(Error::Config(format!(
        "node {node} {why}. If it lost its disk, this command line could found a second cluster: add `--join {}`",
        other_than(cluster, own).unwrap_or(own)
    )))
}

fn other_than<'a>(cluster: &'a Cluster, address: &str) -> Option<&'a str> {
    cluster.members.iter().map(|member| member.address.as_str()).find(|&other| other != address)
}
