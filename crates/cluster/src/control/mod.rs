//! The control group's state machine, which is the cluster's description, and how one is founded.
//!
//! A description changes in three ways: by an operator's call, which is applied from the log, by the
//! leader's `review` of what it hears from the nodes, and by a [`salvage`], which needs no majority. All
//! of it is a function of its arguments.

#[cfg(test)]
mod diff_tests;
mod disks;
mod formats;
#[cfg(test)]
mod load_tests;
mod loads;
mod members;
mod review;
pub mod salvage;
mod splits;
#[cfg(test)]
mod tests;
mod topics;
mod witnesses;

use prost::Message;
use runnel_proto::cold::{MIN_COLD_AFTER, check_bucket};
use runnel_proto::erasure::MIN_ERASE_WITHIN;
use runnel_proto::versions::DISK_FORMAT;
use runnel_proto::wire::{Admin, Cluster, Member, Shard, admin};
use runnel_proto::{Code, Error, NodeId, ShardId};

pub use disks::Disks;
pub use formats::check_finalize;
pub use loads::{LOAD_SAMPLES, LoadHistory, Loads};
pub use members::{MAX_MEMBERS, check_applicant};
pub use review::{News, Sighting, review};
pub use splits::Growth;
pub use topics::limit_reached;

use crate::placement;
pub use crate::placement::REPLICAS;

/// The most shards that a cluster can have.
pub const MAX_SHARDS: u32 = 4_096;
/// Longer than a reboot, since rebuilding a node's replicas elsewhere copies all that it holds.
const HEAL_AFTER: u64 = 600_000;

/// Few shards make larger entries, which cost less CPU and time (journal 3921). But they split for a grown cluster only once
/// that has doubled, so a small one gets six for each founder, of which each node then still leads three.
pub fn default_shards(nodes: u32) -> u32 {
    (nodes * 6).clamp(18, 60).max(nodes * 4).next_multiple_of(nodes).min(MAX_SHARDS)
}

/// Describes a new cluster. Of each founder it needs the address, the disk and the zone.
pub fn found(id: u64, founders: Vec<Member>, shards: u32) -> Cluster {
    let mut cluster = Cluster {
        id,
        version: 1,
        topics_version: 1,
        last_node: founders.len() as u32,
        founders: founders.len() as u32,
        heal_after: HEAL_AFTER,
        active_format: DISK_FORMAT.newest,
        required_format: DISK_FORMAT.newest,
        members: (1..).zip(founders).map(|(id, founder)| Member { id, ..founder }).collect(),
        ..Cluster::default()
    };
    let sites = members::sites(&cluster, |_| true);
    let placed = [placement::found_control(&sites)].into_iter().chain(placement::found(&sites, shards));
    let shard = |(id, nodes): (u32, Vec<NodeId>)| {
        let first_hash = ((u64::from(id.saturating_sub(1)) << 32) / u64::from(shards)) as u32;
        let nodes: Vec<u32> = nodes.into_iter().map(|node| node.0).collect();
        Shard { id, first_hash, founders: nodes.clone(), nodes, ..Shard::default() }
    };
    cluster.shards = (0..).zip(placed).map(shard).collect();
    let chosen = witnesses::choose(&cluster, |_| true);
    cluster.members.iter_mut().zip(chosen).for_each(|(member, chosen)| member.witnesses = chosen);
    topics::found(&mut cluster);
    cluster
}

/// What is wrong with a change, in words that a code alone can't give. `cluster` may be a little old.
pub fn check(cluster: &Cluster, admin: &Admin) -> Result<(), Error> {
    match &admin.kind {
        Some(admin::Kind::CreateTopic(change) | admin::Kind::SetTopic(change)) => {
            topics::check(change)?;
            // Only the log can say whether a topic or a group exists, since this description may be behind.
            match topics::Effect::of(admin, cluster, topics::LIMITS) {
                Err(error) if error.code() == Code::BadRequest => Err(error),
                _ => Ok(()),
            }
        }
        Some(admin::Kind::DeleteTopic(name)) => topics::check_deletion(name),
        Some(_) => change(cluster, admin).map(drop),
        None => Err(Error::new(Code::BadRequest, "this node does not know that kind of change")),
    }
}

/// Whether a change creates, sets or deletes a topic.
pub fn concerns_topics(admin: &Admin) -> bool {
    use admin::Kind::{CreateTopic, DeleteTopic, SetTopic};
    matches!(admin.kind, Some(CreateTopic(_) | SetTopic(_) | DeleteTopic(_)))
}

/// Whether a change adds a topic or a group, which every shard must then store.
pub fn adds_state(admin: &Admin) -> bool {
    match &admin.kind {
        Some(admin::Kind::CreateTopic(_)) => true,
        Some(admin::Kind::SetTopic(change)) => !change.add_groups.is_empty(),
        _ => false,
    }
}

/// Follows the call that removes a member in its entry.
#[derive(Clone, Copy, PartialEq, Message)]
struct RemovedProcess {
    #[prost(fixed64, tag = "2700")]
    process: u64,
}

/// A change as the control group's log has it. `process_of` gives a member's process that the leader has last heard, if that served.
pub fn encode(admin: &Admin, process_of: impl Fn(NodeId) -> Option<u64>) -> Vec<u8> {
    let process = match admin.kind {
        Some(admin::Kind::RemoveNode(node)) => process_of(NodeId(node)).unwrap_or(0),
        _ => 0,
    };
    [admin.encode_to_vec(), topics::LIMITS.encode_to_vec(), RemovedProcess { process }.encode_to_vec()]
        .concat()
}

/// Completes the record of a member's removal that has just been [applied](apply), so that a node can tell whether it is meant.
pub fn date_removal(cluster: &mut Cluster, logged: &[u8], time: u64) {
    if let (Some(removal), Ok(removed)) = (cluster.removals.last_mut(), RemovedProcess::decode(logged)) {
        (removal.process, removal.time) = (removed.process, time);
    }
}

/// Makes a change from the log and gives it, or else leaves the description as it is.
pub fn apply(cluster: &mut Cluster, logged: &[u8]) -> Result<Admin, Error> {
    let (Ok(admin), Ok(limits)) = (Admin::decode(logged), topics::Limits::decode(logged)) else {
        return Err(Code::BadRequest.into());
    };
    if concerns_topics(&admin) {
        let effect = topics::Effect::of(&admin, cluster, limits)?;
        cluster.begin_version();
        effect.apply(cluster);
    } else {
        *cluster = change(cluster, &admin)?;
    }
    Ok(admin)
}

/// The description that follows from a change.
pub fn change(before: &Cluster, admin: &Admin) -> Result<Cluster, Error> {
    let mut cluster = before.clone();
    cluster.begin_version();
    match admin.kind.as_ref().ok_or(Code::BadRequest)? {
        admin::Kind::CreateTopic(_) | admin::Kind::SetTopic(_) | admin::Kind::DeleteTopic(_) => {
            topics::Effect::of(admin, before, topics::LIMITS)?.apply(&mut cluster);
        }
        admin::Kind::DrainNode(node) => members::drain(&mut cluster, NodeId(*node))?,
        admin::Kind::UndrainNode(node) => members::find(&mut cluster, NodeId(*node))?.draining = false,
        admin::Kind::DrainZone(zone) => members::drain_zone(&mut cluster, zone)?,
        admin::Kind::UndrainZone(zone) => members::undrain_zone(&mut cluster, zone)?,
        admin::Kind::RemoveNode(node) => members::remove(&mut cluster, NodeId(*node))?,
        admin::Kind::SplitShard(shard) => splits::order(&mut cluster, ShardId(*shard))?,
        admin::Kind::AutoSplit(is_on) => cluster.splits_by_order_only = !is_on,
        admin::Kind::HealAfter(millis) => members::set_heal_after(&mut cluster, *millis)?,
        admin::Kind::EraseWithin(millis @ MIN_ERASE_WITHIN..) => cluster.erase_within = *millis,
        admin::Kind::EraseWithin(_) => {
            let message = format!("erase_within must be {} seconds or more", MIN_ERASE_WITHIN / 1_000);
            return Err(Error::new(Code::BadRequest, message));
        }
        admin::Kind::Bucket(address) => {
            check_bucket(address).map_err(|why| Error::new(Code::BadRequest, why))?;
            address.clone_into(&mut cluster.bucket);
            if before.cold_folder().is_some_and(|folder| Some(folder) != cluster.cold_folder()) {
                let message =
                    format!("the cluster's history is in {}, so that can't be changed", before.bucket);
                return Err(Error::new(Code::Unsafe, message));
            }
        }
        admin::Kind::ColdAfter(millis @ MIN_COLD_AFTER..) => cluster.cold_after = *millis,
        admin::Kind::ColdAfter(_) => {
            return Err(Error::new(
                Code::BadRequest,
                format!("cold_after must be {MIN_COLD_AFTER} ms or more"),
            ));
        }
        admin::Kind::Finalize(format) => cluster.required_format = before.stamp().max(*format),
        admin::Kind::BackedUpAt(time) => cluster.backed_up_at = *time,
        // `erase_before` is set where the entry's time is known.
        admin::Kind::Erase(true) => {}
        admin::Kind::Erase(false) => return Err(Error::new(Code::BadRequest, "`erase` must be true")),
    }
    cluster.stamp_placement(before);
    Ok(cluster)
}
