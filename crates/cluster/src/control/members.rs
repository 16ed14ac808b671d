//! Admitting, draining and removing nodes.

use runnel_proto::limits::MAX_NAME_BYTES;
use runnel_proto::wire::{Cluster, Member, Shard};
use runnel_proto::{Code, Error, NodeId, name};

use crate::placement::{self, Role, Site};

/// The most nodes that a cluster can have.
pub const MAX_MEMBERS: usize = 1_024;
/// Node ids are never used twice, and a replica's id has room for so many.
pub const MAX_NODE_ID: u32 = (1 << 20) - 1;
/// The control group hears from a node once a second, so less would take healthy nodes for dead.
const LEAST_HEAL_AFTER: u64 = 5_000;

/// The members as placement sees them. `is_open` says whether one could take a replica just now.
pub fn sites(cluster: &Cluster, is_open: impl Fn(&Member) -> bool) -> Vec<Site> {
    let site = |member: &Member| {
        let role = match member.draining || member.dead {
            true => Role::Leaving,
            false if is_open(member) => Role::Open,
            false => Role::Closed,
        };
        Site { node: NodeId(member.id), zone: member.zone.clone(), role, room: u64::MAX, is_strained: false }
    };
    cluster.members.iter().map(site).collect()
}

/// What is wrong with the address and zone of a node that wants to be a member.
pub fn check_applicant(address: &str, zone: &str) -> Result<(), Error> {
    if address.is_empty() || address.len() > MAX_NAME_BYTES {
        return Err(Error::new(Code::BadName, format!("an address has 1 to {MAX_NAME_BYTES} bytes")));
    }
    if zone.is_empty() { Ok(()) } else { name::check_label("zone", zone.as_bytes()) }
}

/// Makes the node at an address a member, or gives that member its zone.
pub fn admit(cluster: &mut Cluster, address: &str, zone: &str) {
    if let Some(member) = cluster.members.iter_mut().find(|member| member.address == address) {
        if !zone.is_empty() {
            member.zone = zone.into();
        }
    } else if cluster.members.len() < MAX_MEMBERS && cluster.last_node < MAX_NODE_ID {
        cluster.last_node += 1;
        let (id, address, zone) = (cluster.last_node, address.into(), zone.into());
        cluster.members.push(Member { id, address, zone, ..Member::default() });
    }
}

pub fn find(cluster: &mut Cluster, node: NodeId) -> Result<&mut Member, Code> {
    cluster.members.iter_mut().find(|member| member.id == node.0).ok_or(Code::UnknownNode)
}

pub fn drain(cluster: &mut Cluster, node: NodeId) -> Result<(), Error> {
    // One that has nothing may be what another was allowed to drain into.
    let is_unfinished = |member: &Member| member.draining && !cluster.is_emptied(NodeId(member.id));
    let is_spare = cluster.is_emptied(node) && !cluster.members.iter().any(is_unfinished);
    if !find(cluster, node)?.draining && !is_spare {
        placement::can_leave(&sites(cluster, |_| true), node)
            .map_err(|why| Error::new(Code::Unsafe, format!("node {node} can't be emptied: {why}")))?;
    }
    find(cluster, node)?.draining = true;
    Ok(())
}

pub fn drain_zone(cluster: &mut Cluster, zone: &str) -> Result<(), Error> {
    undrain_zone(cluster, zone)?;
    cluster.drained_zones.push(zone.into());
    match cluster.shards.iter().find(|shard| shard.node_ids().all(|node| cluster.is_in_drained_zone(node))) {
        Some(Shard { id, .. }) => {
            let why =
                format!("zone {zone} can't be drained: all nodes of shard {id} would be in drained zones");
            Err(Error::new(Code::Unsafe, why))
        }
        None => Ok(()),
    }
}

pub fn undrain_zone(cluster: &mut Cluster, zone: &str) -> Result<(), Error> {
    name::check_label("zone", zone.as_bytes())?;
    let mut known = cluster.members.iter().map(|member| &member.zone).chain(&cluster.drained_zones);
    if !known.any(|known| known == zone) {
        let why = format!("no node is in zone {zone}; see `runnel cluster status`");
        return Err(Error::new(Code::UnknownNode, why));
    }
    cluster.drained_zones.retain(|drained| drained != zone);
    Ok(())
}

pub fn remove(cluster: &mut Cluster, node: NodeId) -> Result<(), Error> {
    let (shards, witnessed) = (cluster.shards_on(node).count(), cluster.witnessed_by(node).next().cloned());
    let why = match witnessed {
        _ if !find(cluster, node)?.draining => "it has not been drained".into(),
        _ if shards > 0 => format!("it still has replicas of {shards} shards; wait until they have moved"),
        Some(Member { id, .. }) => {
            format!("it is still a witness for node {id}, which must be running to change that")
        }
        None => {
            cluster.members.retain(|member| member.id != node.0);
            return Ok(());
        }
    };
    Err(Error::new(Code::Unsafe, format!("node {node} can't be removed: {why}")))
}

pub fn set_heal_after(cluster: &mut Cluster, millis: u64) -> Result<(), Error> {
    if millis < LEAST_HEAL_AFTER {
        let message = format!("heal_after must be {} seconds or more", LEAST_HEAL_AFTER / 1_000);
        return Err(Error::new(Code::BadRequest, message));
    }
    cluster.heal_after = millis;
    Ok(())
}
