//! Whoever asks to be a member, and whatever nodes that have no replicas say of moves.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use runnel_cluster::control::{MAX_MEMBERS, check_applicant};
use runnel_cluster::peer::{Applicant, Heartbeat, Item, Kind, Moved, Report};
use runnel_proto::NodeId;
use runnel_proto::wire::{Admin, Call, call, request};

use crate::node::Node;
use crate::requests::{BYSTANDER, assert_serves};
use crate::strategies::{self, label, number, small_number};

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "there are few")]
enum Step {
    /// From the node's own driver.
    Join(Applicant),
    Peer(u32, Box<Kind>),
    Administer(Admin),
    Turns(u32),
    Restart,
}

fn applicant() -> impl Strategy<Value = Applicant> {
    let address = prop_oneof![select(vec!["node:1", "node:2", "node:3"]).prop_map(String::from), label()];
    // Half of them are newcomers.
    let member = prop_oneof![Just(0), 1..5u32];
    (address, label(), member).prop_map(|(address, zone, member)| Applicant { address, zone, member })
}

prop_compose! {
    /// Of a node that does not claim to serve, or to have heard of this one's disk.
    fn heartbeat()(
        (cluster_version, witnessed_version, needed, close) in (number(), number(), any::<bool>(), any::<bool>()),
        moved in vec((small_number(), number()).prop_map(|(shard, version)| Moved { shard, version, keeps_old_copies: version % 3 == 0 }), 0..3),
        reports in vec((small_number(), number(), number()), 0..3),
    ) -> Heartbeat {
        let report = |(shard, replica, members_known_at)| Report { shard, replica, members_known_at, ..Report::default() };
        let replicas = reports.into_iter().map(report).collect();
        Heartbeat { cluster_version, witnessed_version, needed, close, moved, replicas, ..Heartbeat::default() }
    }
}

fn step() -> impl Strategy<Value = Step> {
    let kind = prop_oneof![applicant().prop_map(Kind::Join), heartbeat().prop_map(Kind::Heartbeat)];
    prop_oneof![
        10 => applicant().prop_map(Step::Join),
        20 => (small_number(), kind).prop_map(|(from, kind)| Step::Peer(from, kind.into())),
        20 => strategies::member_change().prop_map(|kind| Step::Administer(Admin { kind: Some(kind) })),
        20 => (1..200u32).prop_map(Step::Turns),
        1 => Just(Step::Restart),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(256))]

    #[test]
    fn no_joiners_and_no_changes_of_members_harm_a_single_node(steps in vec(step(), 1..60)) {
        let mut node = Node::new();
        node.connect(BYSTANDER, 1);
        for (number, step) in (1..).zip(steps) {
            match step {
                Step::Join(Applicant { address, zone, .. }) => node.broker.handle_join(address, zone),
                Step::Peer(from, kind) => node.broker.handle_peer(NodeId(from), Item { kind: Some(*kind) }),
                Step::Administer(admin) => {
                    let call = Call { number, kind: Some(call::Kind::Admin(admin)), ..Call::default() };
                    node.request(BYSTANDER, request::Kind::Call(call));
                }
                Step::Turns(turns) => drop(node.run(turns)),
                Step::Restart => {
                    node = node.restart();
                    node.connect(BYSTANDER, 1);
                }
            }
        }
        node = node.restart();
        let cluster = node.broker.cluster();
        prop_assert!(cluster.members.iter().all(|it| check_applicant(&it.address, &it.zone).is_ok()));
        prop_assert!(cluster.shards.iter().all(|shard| shard.nodes == [1] && !shard.is_moving()));
        assert_serves(&mut node);
    }
}

#[test]
fn a_flood_of_the_widest_joiners_fills_the_description_and_no_more() {
    let mut node = Node::new();
    for round in 0..3 {
        for number in 0..MAX_MEMBERS {
            node.broker.handle_join(format!("{round}{number:0254}"), format!("{number:0255}"));
        }
        node.run(30);
    }
    assert_eq!(node.broker.cluster().members.len(), MAX_MEMBERS);
    assert_serves(&mut node.restart());
}

#[test]
fn a_request_for_a_zone_from_one_that_is_no_longer_a_member_admits_nobody() {
    let mut node = Node::new();
    node.broker.handle_join("node:2".into(), "a".into());
    node.run(30);
    let mut ask = |member, address: &str| {
        let applicant = Applicant { address: address.into(), zone: "b".into(), member };
        node.broker.handle_peer(NodeId(2), Item { kind: Some(Kind::Join(applicant)) });
        node.run(30);
        node.broker.cluster().members[1..].iter().map(|member| member.zone.clone()).collect::<Vec<_>>()
    };
    assert_eq!(ask(3, "node:3"), ["a"]);
    // Nor does it speak for the node that has its address now.
    assert_eq!(ask(3, "node:2"), ["a"]);
    assert_eq!(ask(2, "node:2"), ["b"]);
}
