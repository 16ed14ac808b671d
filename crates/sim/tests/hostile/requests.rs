//! Well-formed requests that no library would make, against a broker that leads.

use proptest::collection::vec;
use proptest::prelude::*;
use runnel_model::ids::ConnectionId;
use runnel_model::storage::Done;
use runnel_proto::Code;
use runnel_proto::limits::MAX_FRAME_BYTES;
use runnel_proto::wire::{self, Call, Empty, TopicChange, admin, answer, call, event, request};

use crate::node::{Node, SHARD};
use crate::strategies::{self, NEWEST_TOKEN};

pub const BYSTANDER: ConnectionId = ConnectionId(u64::MAX);
/// Far above what the largest messages take, and far below what any extreme number would ask for.
const MAX_MEMORY: u64 = 128 << 20;

#[derive(Clone, Debug)]
enum Step {
    /// On one of the two connections.
    Request(usize, Box<request::Kind>),
    /// Replaces one of the two connections, as one of two clients.
    Reconnect(usize, u8),
    Turns(u32),
    Restart,
}

fn step() -> impl Strategy<Value = Step> {
    let which = || prop_oneof![4 => Just(0), 1 => Just(1usize)];
    prop_oneof![
        200 => (which(), strategies::request()).prop_map(|(which, kind)| Step::Request(which, kind.into())),
        6 => (which(), 0..2u8).prop_map(|(which, client)| Step::Reconnect(which, client)),
        50 => (1..12u32).prop_map(Step::Turns),
        1 => Just(Step::Restart),
    ]
}

fn append() -> impl Strategy<Value = Step> {
    strategies::append().boxed().prop_map(|kind| Step::Request(0, kind.into()))
}

fn create_topic(node: &mut Node, name: &str, add_groups: Vec<String>) {
    let change = TopicChange { name: name.into(), add_groups, ..TopicChange::default() };
    let create = call::Kind::Admin(wire::Admin { kind: Some(admin::Kind::CreateTopic(change)) });
    assert_eq!(node.call(BYSTANDER, "", "", create), answer::Kind::Done(Empty {}));
}

pub fn assert_serves(node: &mut Node) {
    node.connect(BYSTANDER, u8::MAX);
    create_topic(node, "untouched", Vec::new());
    let send = call::Kind::Send(wire::Send { body: "hello".into(), headers: Vec::new() });
    assert!(matches!(node.call(BYSTANDER, "untouched", "chat", send), answer::Kind::Sent(_)));
    let page = node.call(BYSTANDER, "untouched", "chat", call::Kind::Read(wire::Read::default()));
    assert!(matches!(page, answer::Kind::Page(page) if page.messages[0].body == "hello"));
}

fn play(steps: Vec<Step>) {
    let (mut node, mut connections) = (Node::new(), [ConnectionId(0), ConnectionId(1)]);
    let connect_both = |node: &mut Node, connections: [ConnectionId; 2]| {
        (0..).zip(connections).for_each(|(client, connection)| node.connect(connection, client));
    };
    connect_both(&mut node, connections);
    node.call(connections[0], "", "chat", call::Kind::Send(wire::Send::default()));
    node.call(connections[0], "", "chat", call::Kind::Attach(wire::Attach::default()));
    for (count, step) in (3..).zip(steps) {
        match step {
            Step::Request(which, mut kind) => {
                if let request::Kind::Call(call) = &mut *kind {
                    call.number = if call.number == 0 { count } else { call.number };
                    call.token = if call.token == NEWEST_TOKEN { node.newest_token } else { call.token };
                }
                node.request(connections[which], *kind);
            }
            Step::Reconnect(which, client) => {
                node.broker
                    .handle_disconnected(std::mem::replace(&mut connections[which], ConnectionId(count)));
                node.connect(connections[which], client);
            }
            Step::Turns(turns) => drop(node.run(turns)),
            Step::Restart => {
                node = node.restart();
                connect_both(&mut node, connections);
            }
        }
    }
    connections.into_iter().for_each(|connection| node.broker.handle_disconnected(connection));
    assert_serves(&mut node);
    assert_eq!(node.broker.status().counters["holds"], 0);
    assert_eq!(node.broker.status().counters["follows"], 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_200))]

    #[test]
    fn no_requests_harm_a_leader(steps in vec(step(), 1..200)) {
        let memory = allocation_counter::measure(|| play(steps));
        prop_assert!(memory.bytes_max < MAX_MEMORY, "{memory:?}");
    }

    #[test]
    fn nor_do_they_among_appends(steps in vec(prop_oneof![3 => step(), 1 => append()], 1..200)) {
        let memory = allocation_counter::measure(|| play(steps));
        prop_assert!(memory.bytes_max < MAX_MEMORY, "{memory:?}");
    }
}

fn join(member: u64, prefix: &str) -> call::Kind {
    call::Kind::Join(wire::Join {
        member,
        prefix: prefix.to_owned().into(),
        room: u32::MAX,
        ..wire::Join::default()
    })
}

#[test]
fn pools_and_members_are_limited_and_go_with_their_connection() {
    let (mut node, greedy) = (Node::new(), ConnectionId(1));
    let is_limited =
        |answer| matches!(answer, answer::Kind::Refused(error) if error.code() == Code::LimitReached);
    node.connect(greedy, 1);
    node.connect(BYSTANDER, 2);
    let first_refused =
        (0..).find(|&member| is_limited(node.call(greedy, "", "", join(member, &member.to_string()))));
    assert_eq!(first_refused, Some(256));
    assert!(is_limited(node.call(greedy, "", "", join(256, "0"))));
    assert!(is_limited(node.call(BYSTANDER, "", "", join(1, "new"))));
    node.broker.handle_disconnected(greedy);
    assert_eq!(node.call(BYSTANDER, "", "", join(1, "new")), answer::Kind::Done(Empty {}));
}

#[test]
fn a_borrow_outside_its_member_s_pool_keeps_nothing_from_that_pool() {
    let (mut node, odd) = (Node::new(), ConnectionId(1));
    node.connect(odd, 1);
    node.connect(BYSTANDER, 2);
    create_topic(&mut node, "other", Vec::new());
    node.call(odd, "", "chat", call::Kind::Send(wire::Send::default()));
    node.call(odd, "", "", join(1, ""));
    let loan = Some(wire::Loan { member: 1, ..wire::Loan::default() });
    node.call(odd, "other", "chat", call::Kind::Attach(wire::Attach { window: 0, loan }));
    assert!(node.run(100).iter().any(|event| matches!(event, event::Kind::Offer(_))));
}

#[test]
fn a_sweep_s_page_that_a_checkpoint_has_overtaken_hides_no_channel() {
    let mut node = Node::new();
    node.connect(BYSTANDER, 1);
    let for_ever = wire::Suspend { end: Some(wire::suspend::End::Duration(u64::MAX)), commit: None };
    node.call(BYSTANDER, "", "chat", call::Kind::Send(wire::Send::default()));
    node.call(BYSTANDER, "", "chat", call::Kind::Suspend(for_ever));
    node.run(100);
    node.late_listings = Some(Vec::new());
    node.call(BYSTANDER, "", "", join(1, ""));
    node.call(BYSTANDER, "", "chat", call::Kind::Resume(Empty {}));
    // The member answers no offer, and the record is stored and evicted.
    node.run(500);
    let [page] = node.late_listings.take().unwrap().try_into().expect("one page was asked for");
    node.broker.handle_done(page);
    node.call(BYSTANDER, "", "", join(2, ""));
    assert!(node.run(100).iter().any(|event| matches!(event, event::Kind::Offer(_))));
}

/// Gives a listing's page from the disk, which is so late that the listing must begin again.
fn overtaken_listing() -> (Node, Done) {
    let mut node = Node::with(runnel_model::config::Config { retained_eras: 1, ..Default::default() });
    node.connect(BYSTANDER, 1);
    let lengthen_idle = |node: &mut Node, days: u64| {
        let longer =
            TopicChange { name: "streams".into(), idle: Some(days * 86_400_000), ..TopicChange::default() };
        node.call(
            BYSTANDER,
            "",
            "",
            call::Kind::Admin(wire::Admin { kind: Some(admin::Kind::SetTopic(longer)) }),
        );
        node.run(500);
    };
    lengthen_idle(&mut node, 2);
    node.call(BYSTANDER, "streams", "chat", call::Kind::Send(wire::Send::default()));
    node.run(5);
    node.late_listings = Some(Vec::new());
    node.begin_call(BYSTANDER, ("streams", ""), 0, call::Kind::List(wire::List::default()));
    node.run(5);
    let [page] = node.late_listings.take().unwrap().try_into().expect("one page was asked for");
    // The record is written again, stored and evicted, and its former era is forgotten.
    (3..6).for_each(|days| lengthen_idle(&mut node, days));
    (node, page)
}

#[test]
fn a_listing_that_a_checkpoint_has_overtaken_ends_if_its_connection_has_closed() {
    let (mut node, page) = overtaken_listing();
    node.broker.handle_disconnected(BYSTANDER);
    node.late_listings = Some(Vec::new());
    node.broker.handle_done(page);
    node.run(10);
    assert!(node.late_listings.unwrap().is_empty());
}

#[test]
fn a_listing_that_a_checkpoint_has_overtaken_hides_no_channel() {
    let (mut node, page) = overtaken_listing();
    node.broker.handle_done(page);
    let listed = node.run(10).into_iter().find_map(|event| match event {
        event::Kind::Answer(wire::Answer { kind: Some(wire::answer::Kind::Listing(listing)), .. }) => {
            Some(listing.channels.len())
        }
        _ => None,
    });
    assert_eq!(listed, Some(1));
}

#[test]
fn a_listing_ends_although_a_checkpoint_has_overtaken_it_and_a_channel_has_expired() {
    let mut node = Node::new();
    node.connect(BYSTANDER, 1);
    let brief = TopicChange { name: "streams".into(), idle: Some(2_000), ..TopicChange::default() };
    node.call(BYSTANDER, "", "", call::Kind::Admin(wire::Admin { kind: Some(admin::Kind::SetTopic(brief)) }));
    node.run(50);
    node.call(BYSTANDER, "streams", "chat", call::Kind::Send(wire::Send::default()));
    node.late_listings = Some(Vec::new());
    node.begin_call(BYSTANDER, ("streams", ""), 0, call::Kind::List(wire::List::default()));
    node.run(1_500);
    for page in node.late_listings.replace(Vec::new()).unwrap() {
        node.broker.handle_done(page);
    }
    assert!(node.run(10).iter().any(|event| matches!(event, event::Kind::Answer(_))));
}

#[test]
fn sweeps_end_although_a_checkpoint_overtakes_every_page() {
    let mut node = Node::new();
    node.connect(BYSTANDER, 1);
    node.call(BYSTANDER, "", "chat", call::Kind::Send(wire::Send::default()));
    node.run(500);
    node.late_listings = Some(Vec::new());
    let longer = TopicChange { name: "default".into(), idle: Some(86_400_000), ..TopicChange::default() };
    node.call(
        BYSTANDER,
        "",
        "",
        call::Kind::Admin(wire::Admin { kind: Some(admin::Kind::SetTopic(longer)) }),
    );
    node.call(BYSTANDER, "", "", join(1, ""));
    let mut events = Vec::new();
    for _ in 0..2 {
        events.extend(node.run(10));
        let checkpoints = node.broker.status().counters["checkpoints"];
        node.call(BYSTANDER, "streams", "busy", call::Kind::Send(wire::Send::default()));
        events.extend(node.run(500));
        assert!(node.broker.status().counters["checkpoints"] > checkpoints);
        for page in node.late_listings.replace(Vec::new()).unwrap() {
            node.broker.handle_done(page);
        }
    }
    assert!(events.iter().any(|event| matches!(event, event::Kind::Offer(_))), "the pool has found nothing");
    assert!(
        node.broker.status().topics.iter().all(|topic| !topic.is_incomplete),
        "the recount has not ended"
    );
}

#[test]
fn a_recount_is_not_paced_through_channels_that_were_born_since_it_began() {
    let mut node = Node::new();
    node.connect(BYSTANDER, 1);
    let bear = |node: &mut Node, numbers: std::ops::Range<u32>| {
        for number in numbers {
            let send = call::Kind::Send(wire::Send::default());
            node.begin_call(BYSTANDER, ("", &format!("{number:05}")), 0, send);
        }
        node.run(100);
    };
    bear(&mut node, 0..300);
    node.late_listings = Some(Vec::new());
    let longer = TopicChange { name: "default".into(), idle: Some(86_400_000), ..TopicChange::default() };
    let set = wire::Admin { kind: Some(admin::Kind::SetTopic(longer)) };
    node.call(BYSTANDER, "", "", call::Kind::Admin(set));
    bear(&mut node, 300..8_000);
    for page in node.late_listings.take().unwrap() {
        node.broker.handle_done(page);
    }
    // At one page in a tick, it would take over 70 turns.
    node.run(45);
    assert_eq!(node.broker.status().counters["recounts"], 1);
}

#[test]
fn one_frame_of_small_questions_with_large_answers_ends_its_connection() {
    let (mut node, greedy) = (Node::new(), ConnectionId(1));
    node.connect(greedy, 1);
    let memory = allocation_counter::measure(|| {
        (0..MAX_FRAME_BYTES / 4)
            .for_each(|_| node.request(greedy, request::Kind::Status(Default::default())));
    });
    assert!(memory.bytes_max < 2 * MAX_MEMORY, "{memory:?}");
    node.turn();
    assert_eq!(node.broker.status().counters["connections"], 0);
    assert_serves(&mut node);
}

#[test]
fn a_listing_of_the_widest_channels_fits_in_frames() {
    let mut node = Node::new();
    node.connect(BYSTANDER, 1);
    let groups: Vec<String> = (0..32).map(|group| format!("{group:0255}")).collect();
    create_topic(&mut node, "wide", groups.clone());
    let holder = ConnectionId(1);
    node.connect(holder, 2);
    let names: Vec<String> = (0..300).map(|channel| format!("{channel:0255}")).collect();
    let mut number = 0;
    for name in &names {
        node.call(BYSTANDER, "wide", name, call::Kind::Send(wire::Send::default()));
        for group in &groups {
            number += 1;
            let (topic, channel, group) = ("wide".into(), name.clone().into(), group.clone().into());
            let kind = Some(call::Kind::Attach(wire::Attach::default()));
            let call =
                Call { shard: SHARD, number, awaited: 32, topic, channel, group, kind, ..Call::default() };
            node.request(holder, request::Kind::Call(call));
        }
        node.run(10);
    }

    let (mut listed, mut list) = (Vec::new(), wire::List::default());
    while listed.is_empty() || !list.after.is_empty() {
        let answer = node.call(BYSTANDER, "wide", "", call::Kind::List(list.clone()));
        let answer::Kind::Listing(page) = answer else { panic!("a list gives {answer:?}") };
        assert!(page.channels.iter().flat_map(|channel| &channel.groups).all(|group| group.holder.is_some()));
        listed.extend(page.channels.into_iter().map(|channel| channel.name));
        list.after = page.next;
    }
    assert_eq!(listed, names);
}
