//! Which nodes should be a node's witnesses.
//!
//! Those that share shards with it come first: they hear of its writes anyway, and a disk of theirs
//! that is rolled back along with its own is already beyond what is promised. A node confirms writes
//! only while half of its witnesses answer, so no other zone may have more than half of them.
//! Nor may five seats of the control group, since messages must go on without three of them.

use std::cmp::Reverse;

use runnel_proto::wire::{Cluster, Member};

/// With four, a node can write while two are away, and start while one is.
const WITNESSES: usize = 4;
/// With fewer, a node would stop for good when its one witness was destroyed.
const LEAST_WITNESSES: usize = 2;

/// For each member in turn, its witnesses in rising order. A node that is not `present` can stay a
/// witness, but becomes one only for lack of others.
pub fn choose(cluster: &Cluster, present: impl Fn(&Member) -> bool) -> Vec<Vec<u32>> {
    let members = &cluster.members;
    let count = members.len();
    let place = |id: u32| members.binary_search_by_key(&id, |member| member.id).ok();
    let mut shared = vec![0u16; count * count];
    for shard in cluster.shards.iter().skip(1) {
        let places: Vec<usize> = shard.all_node_ids().filter_map(|node| place(node.0)).collect();
        places.iter().for_each(|a| places.iter().for_each(|b| shared[a * count + b] += 1));
    }
    let present: Vec<bool> = members.iter().map(present).collect();
    // Of three seats a majority is two, which any four witnesses can do without.
    let many_seats =
        Some(&cluster.shards[0].nodes[..]).filter(|seats| seats.len() > WITNESSES).unwrap_or_default();
    let choose_for = |(at, member): (usize, &Member)| {
        let rank = |other: usize| {
            let (shards, is_now) =
                (shared[at * count + other], member.witnesses.contains(&members[other].id));
            let is_going = members[other].draining || members[other].dead;
            let is_eligible = if is_going { is_now && shards > 0 } else { is_now || present[other] };
            let distance = at.abs_diff(other).min(count - at.abs_diff(other));
            (is_eligible && other != at).then_some((
                is_going,
                shards == 0,
                !is_now,
                Reverse(shards),
                distance,
                other,
            ))
        };
        let mut ranked: Vec<_> = (0..count).filter_map(rank).collect();
        ranked.sort_unstable();
        let ranked: Vec<&Member> = ranked.into_iter().map(|(.., other)| &members[other]).collect();
        let mut seats_last = ranked.clone();
        seats_last.sort_by_key(|other| many_seats.contains(&other.id));
        let spread = (2..=WITNESSES).rev().find_map(|wanted| {
            let tries = [(&ranked, many_seats), (&seats_last, many_seats), (&ranked, &[])];
            tries.into_iter().find_map(|(ranked, seats)| spread_out(member, ranked, seats, wanted))
        });
        let chosen = spread.unwrap_or_else(|| ranked.into_iter().take(WITNESSES).collect());
        let mut ids: Vec<u32> = chosen.into_iter().map(|witness| witness.id).collect();
        // A node that is going, or that has a seat and is away, is better than none.
        let others = (0..count).filter(|&other| present[other]).map(|other| members[other].id);
        let seats = cluster.shards[0].nodes.iter().copied().filter(|&id| id != member.id);
        let least = seats.clone().count().min(LEAST_WITNESSES);
        // A salvage has just removed the lost nodes, which are still named here.
        let former = member.witnesses.iter().copied().filter(|&id| place(id).is_some());
        for id in former.chain(others).chain(seats) {
            if ids.len() < least && id != member.id && !ids.contains(&id) {
                ids.push(id);
            }
        }
        ids.sort_unstable();
        ids
    };
    members.iter().enumerate().map(choose_for).collect()
}

/// The first so many, if there are enough without any other zone, or the `seats`, having more than half.
fn spread_out<'a>(
    member: &Member,
    ranked: &[&'a Member],
    seats: &[u32],
    wanted: usize,
) -> Option<Vec<&'a Member>> {
    let mut chosen: Vec<&Member> = Vec::new();
    for candidate in ranked {
        let in_zone = chosen.iter().filter(|witness| witness.zone == candidate.zone).count();
        let seated = chosen.iter().filter(|witness| seats.contains(&witness.id)).count();
        let fits_zone = candidate.zone.is_empty() || candidate.zone == member.zone || in_zone < wanted / 2;
        if fits_zone && (!seats.contains(&candidate.id) || seated < wanted / 2) {
            chosen.push(candidate);
        }
        if chosen.len() == wanted {
            return Some(chosen);
        }
    }
    None
}
