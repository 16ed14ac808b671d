use runnel_proto::wire::admin::Kind;

use super::*;

/// With so many shards that a few more nodes can share them evenly.
pub(super) fn founded(zones: &[&str]) -> Cluster {
    founded_with(zones, |nodes| 60u32.next_multiple_of(nodes))
}

fn founded_with(zones: &[&str], shards: fn(u32) -> u32) -> Cluster {
    let founder = |(at, zone): (usize, &&str)| Member {
        address: format!("node:{at}"),
        zone: zone.to_string(),
        ..Member::default()
    };
    found(1, zones.iter().enumerate().map(founder).collect(), shards(zones.len() as u32))
}

fn administer(cluster: &mut Cluster, kind: Kind) -> Result<(), Code> {
    *cluster = change(cluster, &Admin { kind: Some(kind) }).map_err(|error| error.code())?;
    Ok(())
}

/// What the leader hears if all but the `dead` do at once what the description asks of them.
pub(super) fn news(cluster: &Cluster, dead: &[u32]) -> News {
    let sighting = |member: &Member| {
        let (is_overdue, witnessed_version) = (dead.contains(&member.id), member.witnesses_version);
        (
            NodeId(member.id),
            Sighting { is_serving: !is_overdue, has_room: true, is_overdue, witnessed_version, stamp: 0 },
        )
    };
    let done = cluster.shards.iter().filter(|shard| !shard.nodes.iter().any(|node| dead.contains(node)));
    News {
        nodes: cluster.members.iter().map(sighting).collect(),
        moved: done.map(|shard| (shard.id, shard.moved_version)).collect(),
        is_calm: true,
        ..News::default()
    }
}

pub(super) fn come_to_rest(cluster: &mut Cluster, dead: &[u32]) {
    for _ in 0..1_000 {
        let Some(next) = review(cluster, &news(cluster, dead)) else { return assert!(cluster.is_at_rest()) };
        *cluster = next;
    }
    panic!("the cluster does not come to rest");
}

fn join(cluster: &mut Cluster, address: &str) {
    let applicants = [(address.into(), String::new())].into();
    *cluster = review(cluster, &News { applicants, ..news(cluster, &[]) }).expect("it is admitted");
}

#[test]
fn a_new_cluster_is_at_rest() {
    for count in 1..=12 {
        for zones in [[""; 3], ["a", "b", "c"]] {
            let cluster = founded_with(&zones.repeat(4)[..count], default_shards);
            assert_eq!(review(&cluster, &news(&cluster, &[])), None, "{count} nodes in {zones:?}");
        }
    }
}

#[test]
fn no_zone_takes_a_node_s_witnesses_with_it() {
    for zones in ["abca", "abcab", "aaabc", "abcabcabc"] {
        let cluster = founded(&zones.split("").filter(|zone| !zone.is_empty()).collect::<Vec<_>>());
        for (member, lost) in
            cluster.members.iter().flat_map(|member| ["a", "b", "c"].map(|zone| (member, zone)))
        {
            let left = member.witness_ids().filter(|&id| cluster.member(id).unwrap().zone != lost).count();
            assert!(
                member.zone == lost || left >= member.witnesses.len().div_ceil(2).max(1),
                "{zones}: {member:?}"
            );
        }
    }
}

#[test]
fn a_node_is_removed_only_when_nothing_depends_on_it() {
    let mut cluster = founded(&[""; 3]);
    assert_eq!(administer(&mut cluster, Kind::DrainNode(1)), Err(Code::Unsafe));
    assert_eq!(administer(&mut cluster, Kind::DrainNode(4)), Err(Code::UnknownNode));
    join(&mut cluster, "new:1");
    assert_eq!(administer(&mut cluster, Kind::RemoveNode(1)), Err(Code::Unsafe));
    assert_eq!(administer(&mut cluster, Kind::DrainNode(1)), Ok(()));
    assert_eq!(administer(&mut cluster, Kind::DrainNode(2)), Err(Code::Unsafe));
    assert_eq!(administer(&mut cluster, Kind::RemoveNode(1)), Err(Code::Unsafe));
    come_to_rest(&mut cluster, &[]);
    assert_eq!(administer(&mut cluster, Kind::RemoveNode(1)), Ok(()));
    join(&mut cluster, "node:0");
    assert!(cluster.has_removed(NodeId(1)) && cluster.member(NodeId(5)).is_some());
}

#[test]
fn a_move_to_a_node_that_dies_is_begun_again() {
    let mut cluster = founded(&[""; 3]);
    join(&mut cluster, "new:1");
    cluster = review(&cluster, &news(&cluster, &[])).unwrap();
    assert!(cluster.shards.iter().any(|shard| shard.joining == [4]));
    come_to_rest(&mut cluster, &[4]);
    assert!(cluster.member(NodeId(4)).unwrap().dead && cluster.is_emptied(NodeId(4)));
    come_to_rest(&mut cluster, &[]);
    assert_eq!(cluster.shards_on(NodeId(4)).count(), cluster.shards.len() * 3 / 4);
}

#[test]
fn a_shard_that_has_lost_its_majority_is_not_moved() {
    let (mut cluster, dead) = (founded(&[""; 6]), [5, 6]);
    let stopped =
        cluster.shards[1..].iter().filter(|shard| dead.iter().all(|node| shard.nodes.contains(node)));
    let stopped: Vec<_> = stopped.cloned().collect();
    assert!(!stopped.is_empty());

    // Such a move could never end, and would keep a receiving node's turn from the shards that can be healed.
    while let Some(next) = review(&cluster, &news(&cluster, &dead)) {
        cluster = next;
        assert!(stopped.iter().all(|shard| cluster.shards.contains(shard)));
    }
}

#[test]
fn nothing_is_evened_out_while_a_node_is_away() {
    let mut cluster = founded(&[""; 3]);
    join(&mut cluster, "new:1");
    let mut news = news(&cluster, &[]);
    news.nodes.insert(NodeId(2), Sighting::default());
    assert!(review(&cluster, &news).is_none_or(|next| next.shards == cluster.shards));
}

#[test]
fn no_majority_of_the_seats_takes_a_node_s_witnesses_with_it() {
    for (founders, zones) in
        [3, 4, 9].into_iter().flat_map(|count| [(count, [""; 3]), (count, ["a", "b", "c"])])
    {
        let mut cluster = founded(&zones.repeat(3)[..founders]);
        for count in founders..14 {
            let seats = &cluster.shards[0].nodes;
            for member in cluster.members.iter().filter(|member| member.witnesses.len() == 4) {
                let seated = member.witnesses.iter().filter(|id| seats.contains(id)).count();
                assert!(seated.min(seats.len() / 2 + 1) <= 2, "{count} nodes, seats {seats:?}: {member:?}");
            }
            let applicants = [(format!("new:{count}"), zones[count % 3].into())].into();
            cluster = review(&cluster, &News { applicants, ..news(&cluster, &[]) }).unwrap();
            come_to_rest(&mut cluster, &[]);
        }
    }
}

#[test]
fn a_shard_in_an_exchange_needs_a_salvage_if_the_old_voters_or_the_new_have_lost_their_majority() {
    use runnel_proto::wire::{NodeStatus, ReplicaStatus};
    let mut cluster = founded(&[""; 9]);
    cluster.shards[0].nodes = vec![1, 2, 3, 4, 5];
    let replica = ReplicaStatus {
        last_index: 9,
        voters: vec![1, 2, 3, 4, 5],
        coming: vec![4, 5],
        ..Default::default()
    };
    for (survivors, is_lost) in [([1, 2, 4], false), ([1, 4, 5], true)] {
        let status = |node| NodeStatus { node, replicas: vec![replica.clone()], ..Default::default() };
        let losses = salvage::Losses::find(&cluster, &survivors.map(status));
        assert_eq!(losses.shards.iter().any(|(shard, _)| *shard == 0), is_lost);
    }
}

#[test]
fn a_node_keeps_two_witnesses_while_all_others_are_draining() {
    let mut cluster = found(1, vec![Member::default(); 4], 1);
    cluster.members[..3].iter_mut().for_each(|member| member.draining = true);
    let chosen = witnesses::choose(&cluster, |_| true);
    assert!(chosen.iter().all(|witnesses| witnesses.len() >= 2), "{chosen:?}");
}

#[test]
fn two_lost_nodes_of_one_zone_can_be_removed_without_healing() {
    let mut cluster = founded(&["a", "b", "c", "a", "b"]);
    let lost = [1, 4];
    for address in ["new:1", "new:2"] {
        let applicants = [(address.into(), "a".into())].into();
        cluster = review(&cluster, &News { applicants, ..News::default() }).expect("it is admitted");
    }
    lost.into_iter().for_each(|node| administer(&mut cluster, Kind::DrainNode(node)).unwrap());
    for _ in 0..1_000 {
        let mut news = news(&cluster, &lost);
        news.nodes.values_mut().for_each(|sighting| sighting.is_overdue = false);
        let Some(next) = review(&cluster, &news) else { break };
        cluster = next;
    }
    lost.into_iter().for_each(|node| assert_eq!(administer(&mut cluster, Kind::RemoveNode(node)), Ok(())));
}

pub(super) fn grow_to_rest(cluster: &mut Cluster, growth: impl Fn(&Cluster) -> Growth) {
    for _ in 0..5_000 {
        let Some(next) = review(cluster, &News { growth: growth(cluster), ..news(cluster, &[]) }) else {
            return;
        };
        *cluster = next;
    }
    panic!("it does not come to rest");
}

#[test]
fn a_cluster_that_grows_splits_into_equal_shards_until_each_node_leads_at_least_four() {
    let mut cluster = founded(&["a", "b", "c"]);
    let applicants = (3..45).map(|at| (format!("node:{at}"), ["a", "b", "c"][at % 3].to_owned())).collect();
    cluster = review(&cluster, &News { applicants, ..news(&cluster, &[]) }).unwrap();
    let growth = |_: &Cluster| Growth { shards_per_node: 4, ..Growth::default() };

    administer(&mut cluster, Kind::AutoSplit(false)).unwrap();
    grow_to_rest(&mut cluster, growth);
    assert_eq!(cluster.owners().count(), 60);

    administer(&mut cluster, Kind::AutoSplit(true)).unwrap();
    grow_to_rest(&mut cluster, growth);
    assert_eq!(cluster.owners().count(), 240);
    assert!(cluster.hash_ranges().all(|(_, it)| (239..=240).contains(&((1 << 32) / (it.end - it.start)))));
    for member in &cluster.members {
        let led = cluster.shards[1..].iter().filter(|shard| shard.nodes[0] == member.id).count();
        assert!((5..=6).contains(&led), "node {} leads {led}", member.id);
    }
}

#[test]
fn a_report_from_before_a_split_orders_no_second_one() {
    let mut cluster = founded(&["a", "b", "c"]);
    grow_to_rest(&mut cluster, |_| Growth { outgrown: [(ShardId(7), 0)].into(), ..Growth::default() });
    assert_eq!(cluster.owners().count(), 61);
}

#[test]
fn one_hot_channel_splits_its_shard_only_twice() {
    let mut cluster = founded(&["a", "b", "c"]);
    grow_to_rest(&mut cluster, |cluster| {
        let hot = cluster.hash_ranges().filter(|(_, hashes)| hashes.contains(&1_234_567_890));
        Growth {
            outgrown: hot.map(|(shard, hashes)| (shard, hashes.end as u32)).collect(),
            ..Growth::default()
        }
    });
    assert_eq!(cluster.owners().count(), 62);
}

#[test]
fn the_default_shards_give_each_node_several_to_lead_however_far_a_cluster_grows() {
    for founders in [1, 3, 5, 9] {
        let mut cluster = founded_with(&vec![""; founders], default_shards);
        let sizes = [2 * founders.max(3), 40].into_iter().chain((founders == 3).then_some(200));
        for nodes in sizes {
            let applicants = (cluster.members.len()..nodes).map(|at| (format!("node:{at}"), String::new()));
            cluster =
                review(&cluster, &News { applicants: applicants.collect(), ..news(&cluster, &[]) }).unwrap();
            grow_to_rest(&mut cluster, |_| Growth { shards_per_node: 4, ..Growth::default() });
            assert_eq!(cluster.members.len(), nodes);
            for member in &cluster.members {
                let led = cluster.shards[1..].iter().filter(|shard| shard.nodes[0] == member.id).count();
                assert!((3..=8).contains(&led), "node {} of {nodes} leads {led}", member.id);
            }
        }
    }
}

#[test]
fn a_cluster_whose_founders_have_been_replaced_has_not_grown() {
    for is_recorded in [true, false] {
        let founder =
            |disk| Member { address: format!("node:{disk}"), founding_disk: disk, ..Member::default() };
        let mut cluster = found(1, (1..=7).map(founder).collect(), 7);
        cluster.founders *= u32::from(is_recorded);
        let growth = |_: &Cluster| Growth { shards_per_node: 4, ..Growth::default() };
        grow_to_rest(&mut cluster, growth);
        cluster.members.iter_mut().for_each(|member| member.founding_disk = 0);
        grow_to_rest(&mut cluster, growth);
        assert_eq!(cluster.owners().count(), 7);
    }
}
