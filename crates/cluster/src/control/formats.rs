//! The gate between one release's format and the next.
//!
//! Nodes of two releases run side by side in the cluster's active format, and any of them can be put back. An operator ends that:
//!
//! 1. The control group's leader takes the call only if every member has just been heard to read the new format.
//! 2. The call raises the required format. Each node then stamps its folder, which an earlier release refuses from then on.
//!    A node that was put back between the two steps stops instead.
//! 3. The leader raises the active format once every member has reported its stamp. Only then is anything written in it.
//!
//! So whatever is in a new format reaches only folders that are stamped with it. An earlier release on a lost or rolled-back
//! disk has no stamp to stop it, but it must hear from its witnesses before it serves, and their heartbeats show theirs.

use runnel_proto::wire::Cluster;
use runnel_proto::{Code, Error, NodeId};

use super::News;

/// Refuses a format unless every member reads it. `newest_of` gives the newest that a member reads, if that serves.
pub fn check_finalize(
    cluster: &Cluster,
    format: u32,
    newest_of: impl Fn(NodeId) -> Option<u32>,
) -> Result<(), Error> {
    if format <= cluster.stamp() {
        return Ok(());
    }
    for member in &cluster.members {
        let (id, address) = (member.id, &member.address);
        let why = match newest_of(NodeId(id)) {
            None => {
                format!("node {id} at {address} does not serve. Start it with the new release, or remove it")
            }
            Some(newest) if newest < format => {
                format!("node {id} at {address} reads formats only up to {newest}. Upgrade it")
            }
            Some(_) => continue,
        };
        return Err(Error::new(Code::Unsafe, format!("format {format} can't be finalized: {why}")));
    }
    Ok(())
}

/// Activates the format with which all members have stamped their folders.
pub(super) fn follow_stamps(cluster: &mut Cluster, news: &News) {
    let sightings = || cluster.members.iter().map(|member| news.of(member));
    let highest = sightings().map(|it| it.stamp).max().unwrap_or(0);
    let lowest = sightings().map(|it| if it.is_serving { it.stamp } else { 0 }).min().unwrap_or(0);
    // A salvage may have gone on from a description that lacks the operator's call.
    if highest > cluster.stamp() {
        cluster.required_format = highest;
    }
    if lowest > cluster.format() {
        cluster.active_format = lowest;
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::{Admin, Member, admin};

    use super::super::{Sighting, change, found, review};
    use super::*;

    fn cluster() -> Cluster {
        found(1, vec![Member::default(); 3], 1)
    }

    fn reviewed(cluster: &Cluster, stamps: [Option<u32>; 3]) -> Cluster {
        let sighting = |stamp: Option<u32>| Sighting {
            is_serving: stamp.is_some(),
            stamp: stamp.unwrap_or(cluster.stamp()),
            ..Sighting::default()
        };
        let news = News { nodes: (1..).map(NodeId).zip(stamps.map(sighting)).collect(), ..News::default() };
        review(cluster, &news).unwrap_or_else(|| cluster.clone())
    }

    #[test]
    fn an_old_or_absent_member_is_named() {
        let (cluster, old) = (cluster(), cluster().format());
        let check = |second| {
            check_finalize(&cluster, old + 1, |node| [Some(old + 1), second][usize::from(node.0 == 2)])
        };
        assert!(check(None).unwrap_err().message.contains("node 2 at  does not serve"));
        assert!(check(Some(old)).unwrap_err().message.contains("node 2 at  reads formats only up to"));
        assert_eq!(check(Some(old + 1)), Ok(()));
    }

    #[test]
    fn a_format_is_active_only_once_every_member_serves_with_its_stamp_and_never_falls() {
        let (old, new) = (cluster().format(), cluster().format() + 1);
        let finalize =
            |cluster, format| change(cluster, &Admin { kind: Some(admin::Kind::Finalize(format)) }).unwrap();
        let founded = cluster();
        let required = finalize(&founded, new);
        assert_eq!((required.stamp(), required.format()), (new, old));
        for third in [Some(old), None] {
            assert_eq!(reviewed(&required, [Some(new), Some(new), third]).format(), old);
        }
        let active = reviewed(&required, [Some(new); 3]);
        assert_eq!(active.format(), new);
        let later = reviewed(&finalize(&active, old), [Some(old); 3]);
        assert_eq!((later.stamp(), later.format()), (new, new));
    }

    #[test]
    fn a_stamp_restores_a_requirement_that_a_salvage_has_lost() {
        let (old, new) = (cluster().format(), cluster().format() + 1);
        let next = reviewed(&cluster(), [Some(old), Some(new), Some(old)]);
        assert_eq!((next.stamp(), next.format()), (new, old));
    }
}
