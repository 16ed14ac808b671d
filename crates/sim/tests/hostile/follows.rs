//! Follows and leases, turn by turn: what they cost a leader, and what may come between a read and its answer.

use runnel_model::config::Config;
use runnel_model::ids::ConnectionId;
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::follow::Start;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{self, Call, Follow, Form, answer, event, request};
use runnel_proto::{Code, Position};

use crate::node::{Node, SHARD};
use crate::requests::BYSTANDER;

const READER: ConnectionId = ConnectionId(1);

/// A node with one channel, `chat`, that has one message. Its reader's calls need not be answered at once.
struct Scene {
    node: Node,
    calls: u64,
}

fn after(seq: u64) -> Follow {
    Follow {
        start: Some(Start::After(Position::new(1, seq))),
        wait: 30_000,
        goes_on: true,
        ..Follow::default()
    }
}

fn suspend() -> Kind {
    Kind::Suspend(wire::Suspend { end: Some(wire::suspend::End::Duration(u64::MAX)), commit: None })
}

fn append(messages: usize, form: Form) -> Kind {
    let messages = vec![wire::Send::default(); messages];
    Kind::Append(Box::new(wire::Append { messages, form: Some(form), ..wire::Append::default() }))
}

impl Scene {
    fn new() -> Scene {
        Scene::on(Node::new())
    }

    fn on(mut node: Node) -> Scene {
        node.connect(BYSTANDER, 1);
        node.connect(READER, 2);
        node.call(BYSTANDER, "", "chat", append(1, Form::default()));
        Scene { node, calls: 0 }
    }

    fn start_in(&mut self, topic: &'static str, token: u64, kind: Kind) {
        self.calls += 1;
        let (number, topic, channel) = (self.calls, topic.into(), "chat".into());
        let call = Call { shard: SHARD, number, topic, channel, token, kind: Some(kind), ..Call::default() };
        self.node.request(READER, request::Kind::Call(call));
    }

    fn start(&mut self, token: u64, kind: Kind) {
        self.start_in("", token, kind);
    }

    /// The answers to follows, and the refusals, of so many turns of 10 ms.
    fn run(&mut self, turns: u32) -> Vec<String> {
        let line = |event| match event {
            event::Kind::Answer(wire::Answer { kind: Some(answer::Kind::Followed(followed)), .. }) => {
                let seqs: Vec<_> = followed.messages.iter().map(|it| it.position.unwrap().seq).collect();
                Some(format!(
                    "{seqs:?}{}",
                    if followed.form.is_some_and(|it| it.closed) { " closed" } else { "" }
                ))
            }
            event::Kind::Answer(wire::Answer { kind: Some(answer::Kind::Refused(error)), .. }) => {
                Some(error.code().as_str_name().to_owned())
            }
            _ => None,
        };
        self.node.run(turns).into_iter().filter_map(line).collect()
    }

    fn lease(&mut self, span: u32) -> u64 {
        self.node.call(BYSTANDER, "", "chat", Kind::Lease(span));
        self.node.newest_token
    }

    fn count(&self, name: &str) -> u64 {
        self.node.broker.status().counters[name]
    }
}

#[test]
fn a_reader_that_keeps_up_costs_no_entry_and_no_read_whenever_its_messages_come() {
    let mut scene = Scene::new();
    scene.node.late_reads = Some(Vec::new());
    let entries = scene.count("entries");
    scene.start(0, Kind::Follow(after(1)));
    scene.start(0, append(2, Form::default()));
    assert_eq!(scene.run(5), ["[2, 3]"]);
    for seq in 3..200 {
        scene.start(0, append(1, Form::default()));
        scene.run(3);
        scene.start(0, Kind::Follow(after(seq)));
        assert_eq!(scene.run(1), [format!("[{}]", seq + 1)]);
    }
    assert_eq!(scene.count("entries") - entries, 198);
}

#[test]
fn a_closure_comes_with_its_messages_and_without_any() {
    for (messages, answer) in [(0, "[] closed"), (2, "[2, 3] closed")] {
        let mut scene = Scene::new();
        let token = scene.lease(60_000);
        [0, token].into_iter().for_each(|token| scene.start(token, Kind::Follow(after(1))));
        assert!(scene.run(10).is_empty());
        scene.start(0, append(messages, Form { closed: true, ..Form::default() }));
        assert_eq!(scene.run(10), [answer; 2]);
    }
}

#[test]
fn only_a_follow_that_does_not_go_on_renews_a_ttl_and_one_that_waits_finds_the_channel_gone() {
    let mut scene = Scene::new();
    let form = Form { expiry: Some(Expiry::Ttl(1_000)), ..Form::default() };
    scene.start_in("streams", 0, append(0, form));
    for _ in 0..5 {
        scene.start_in("streams", 0, Kind::Follow(Follow::default()));
        assert_eq!(scene.run(70), ["[]"]);
    }
    scene.start_in("streams", 0, Kind::Follow(Follow { wait: 500, goes_on: true, ..Follow::default() }));
    assert_eq!(scene.run(70), [Code::NoSuchChannel.as_str_name()]);
}

#[test]
fn what_was_read_for_a_lease_is_judged_again_before_it_goes_out() {
    let commit = Kind::Commit(Position::new(1, 1));
    let cases = [
        (false, suspend(), &[][..]),
        (false, Kind::Attach(wire::Attach::default()), &["DISPLACED"]),
        (false, Kind::Delete(wire::Delete { force: true, expected_last: None }), &[]),
        (true, Kind::Fail(Default::default()), &[]),
        (true, commit, &["[2]"]),
    ];
    for ((is_the_holder_s, change, answers), goes_on) in
        cases.iter().flat_map(|case| [(case.clone(), true), (case.clone(), false)])
    {
        let mut scene = Scene::on(Node::with(Config { recent_bytes: 0, ..Config::default() }));
        scene.start(0, append(1, Form::default()));
        let token = scene.lease(60_000);
        scene.node.late_reads = Some(Vec::new());
        scene.start(token, Kind::Follow(Follow { goes_on, ..after(0) }));
        scene.run(5);
        scene.start(if is_the_holder_s { token } else { 0 }, change);
        scene.run(5);
        let pages = scene.node.late_reads.take().unwrap();
        assert!(!pages.is_empty());
        pages.into_iter().for_each(|page| scene.node.broker.handle_done(page));
        assert_eq!(scene.run(10), answers);
    }
}

#[test]
fn a_lease_s_follows_write_a_renewal_only_now_and_then() {
    let mut scene = Scene::new();
    let (token, entries) = (scene.lease(4_000), scene.count("entries"));
    for _ in 0..200 {
        scene.start(token, Kind::Follow(after(0)));
        assert_eq!(scene.run(10), ["[1]"]);
    }
    assert!(scene.count("entries") - entries < 20);
    scene.run(390);
    scene.start(token, Kind::Follow(after(0)));
    assert_eq!(scene.run(610), ["[1]"]);
    scene.start(token, Kind::Follow(after(0)));
    assert_eq!(scene.run(10), ["HOLD_LOST"]);
}

#[test]
fn a_lease_s_token_makes_no_hold_and_a_retry_of_a_lease_takes_nothing_back() {
    let mut scene = Scene::new();
    scene.start(0, Kind::Lease(0));
    scene.run(10);
    let first = scene.node.newest_token;
    scene.start(first, Kind::Reattach(wire::Reattach::default()));
    assert_eq!(scene.run(10), ["HOLD_LOST"]);

    let second = scene.lease(60_000);
    scene.calls = 0;
    scene.start(0, Kind::Lease(0));
    scene.run(10);
    assert_eq!(scene.node.newest_token, first);
    [first, second].into_iter().for_each(|token| scene.start(token, Kind::Follow(after(0))));
    let mut answers = scene.run(10);
    answers.sort();
    assert_eq!(answers, ["DISPLACED", "[1]"]);
}

#[test]
fn follows_are_limited_and_leave_nothing_behind_their_connection() {
    let mut scene = Scene::new();
    let token = scene.lease(1);
    (0..257).for_each(|_| scene.start(token, Kind::Follow(after(1))));
    assert_eq!(scene.run(10), ["OVERLOADED"]);
    (256..=1 << 18).for_each(|_| scene.start(0, Kind::Follow(after(1))));
    assert_eq!(scene.run(10), ["OVERLOADED"]);
    assert_eq!(scene.count("follows"), 1 << 18);

    scene.node.broker.handle_disconnected(READER);
    scene.run(1_000);
    assert_eq!((scene.count("follows"), scene.count("cached_channels")), (0, 0));
}

#[test]
fn a_holder_is_told_of_an_abandonment_whether_it_came_before_the_channel_or_after() {
    for attaches_first in [true, false] {
        let mut scene = Scene::new();
        let is_finished_within = |scene: &mut Scene, turns| {
            scene.node.run(turns).iter().any(|event| matches!(event, event::Kind::Finished(_)))
        };
        let create = append(0, Form { abandon_after: 3_000, ..Form::default() });
        let mut calls = [Kind::Attach(wire::Attach::default()), create];
        calls.rotate_left(usize::from(!attaches_first));
        scene.start(0, Kind::Delete(wire::Delete { force: true, expected_last: None }));
        for call in calls {
            scene.start(0, call);
            scene.run(50);
        }
        for _ in 0..3 {
            assert!(!is_finished_within(&mut scene, 150));
            scene.start(0, append(1, Form::default()));
        }
        assert!(!is_finished_within(&mut scene, 290));
        assert!(is_finished_within(&mut scene, 30), "the holder still waits");
    }
}

#[test]
fn an_append_cannot_claim_that_its_channel_was_abandoned() {
    let mut scene = Scene::new();
    scene.start_in("streams", 0, append(0, Form { abandoned: true, ..Form::default() }));
    assert_eq!(scene.run(5), ["BAD_REQUEST"]);
}
