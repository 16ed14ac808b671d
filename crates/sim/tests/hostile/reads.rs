//! What becomes of a client's read between its call and the disk: it is cancelled, refused, paused or ended early.

use std::cell::Cell;
use std::time::Duration;

use runnel_model::ids::ConnectionId;
use runnel_proto::wire::call::Kind;
use runnel_proto::wire::{self, Answer, Call, Open, answer, event, request};
use runnel_proto::{Code, Position};

use crate::node::{Node, SHARD};

const READER: ConnectionId = ConnectionId(1);
const MESSAGES: usize = 200;
/// The number of the call that a test makes, which is above those of the set-up.
const NUMBER: u64 = 1_000;

/// Each message takes a whole slice to read.
fn slow_disk() -> Duration {
    thread_local!(static NOW: Cell<Duration> = Cell::default());
    NOW.replace(NOW.get() + Duration::from_millis(20))
}

/// A node with a slow disk and one channel. A turn takes 10 ms.
fn node() -> Node {
    let mut node = Node::with_store_clock(slow_disk);
    node.connect(READER, 1);
    // Other bytes lie between the messages, or one read of the disk would give many.
    let between = wire::Send { body: vec![1; 20_000].into(), ..Default::default() };
    for _ in 0..MESSAGES {
        node.call(READER, "", "chat", Kind::Send(wire::Send::default()));
        node.call(READER, "", "other", Kind::Send(between.clone()));
    }
    node
}

fn ask(node: &mut Node, kind: Kind, timeout: u32) {
    let call = Call {
        shard: SHARD,
        number: NUMBER,
        channel: "chat".into(),
        timeout,
        kind: Some(kind),
        ..Call::default()
    };
    node.request(READER, request::Kind::Call(call));
}

fn answer_in(events: Vec<event::Kind>) -> Option<answer::Kind> {
    events.into_iter().find_map(|event| match event {
        event::Kind::Answer(Answer { number: NUMBER, kind, .. }) => kind,
        _ => None,
    })
}

fn read(may_end_early: bool) -> Kind {
    Kind::Read(wire::Read { may_end_early, ..Default::default() })
}

fn pages() -> [Kind; 3] {
    [read(false), Kind::Follow(wire::Follow::default()), Kind::List(wire::List::default())]
}

/// Makes a call whose read then waits in the disk's queue.
fn queued(kind: Kind, timeout: u32) -> Node {
    let mut node = node();
    node.queued_reads = Some(Vec::new());
    ask(&mut node, kind, timeout);
    node.run(10);
    assert_eq!(node.queued_reads.as_ref().unwrap().len(), 1);
    node
}

fn take_queued(node: &mut Node) {
    for job in node.queued_reads.take().unwrap() {
        node.take_read(job);
    }
}

#[test]
fn a_read_that_nobody_awaits_costs_the_disk_nothing_and_gets_no_answer() {
    let ends: [fn(&mut Node); 2] = [
        |node| node.broker.handle_disconnected(READER),
        |node| {
            node.request(READER, request::Kind::Open(Open { shard: SHARD, attempt: 2, ..Default::default() }))
        },
    ];
    for end in ends {
        for kind in pages().into_iter().chain([Kind::Attach(wire::Attach::default())]) {
            let mut node = queued(kind, 0);
            end(&mut node);
            node.run(20);
            take_queued(&mut node);
            assert_eq!(answer_in(node.run(10)), None);
            assert_eq!((node.messages_read(), node.broker.counters().cancelled_reads), (0, 1));
        }
    }
}

#[test]
fn a_read_that_has_waited_until_near_its_deadline_is_refused_and_one_without_a_deadline_is_not() {
    for kind in pages() {
        let mut node = queued(kind.clone(), 2_000);
        node.run(180);
        take_queued(&mut node);
        let answer = answer_in(node.run(1));
        assert!(
            matches!(&answer, Some(answer::Kind::Refused(why)) if why.code() == Code::Unavailable),
            "{answer:?}"
        );
        assert_eq!((node.messages_read(), node.broker.counters().late_reads), (0, 1));

        let mut node = queued(kind, 0);
        node.run(180);
        take_queued(&mut node);
        assert!(!matches!(answer_in(node.run(300)), None | Some(answer::Kind::Refused(_))));
    }
}

#[test]
fn a_slow_page_is_whole_unless_it_may_end_early_and_then_it_says_where_the_channel_ends() {
    let answered = |kind| {
        let mut node = node();
        ask(&mut node, kind, 10_000);
        match answer_in(node.run(300)) {
            Some(answer::Kind::Page(page)) => (page.messages, page.end),
            Some(answer::Kind::Followed(followed)) => (followed.messages, followed.end),
            other => panic!("{other:?}"),
        }
    };
    let (whole, end) = answered(read(false));
    assert_eq!((whole.len(), end), (MESSAGES, Some(Position::new(1, MESSAGES as u64))));
    for kind in [read(true), Kind::Follow(wire::Follow::default())] {
        // The first slice, and one in each turn of the next half second.
        assert_eq!(answered(kind), (whole[..51].to_vec(), end));
    }
}

#[test]
fn a_backlog_is_delivered_slice_by_slice() {
    let mut node = queued(Kind::Attach(wire::Attach::default()), 0);
    take_queued(&mut node);
    let deliveries =
        |events: Vec<_>| events.iter().filter(|it| matches!(it, event::Kind::Delivery(_))).count();
    assert_eq!(deliveries(node.run(1)), 1);
    assert_eq!(deliveries(node.run(300)), MESSAGES - 1);
}

#[test]
fn only_a_read_of_a_few_messages_is_small() {
    let is_small = |kind| queued(kind, 0).queued_reads.unwrap()[0].1.is_small();
    let last =
        |count| Kind::Read(wire::Read { start: Some(wire::read::Start::Last(count)), ..Default::default() });
    let behind = |count| {
        let start = Some(wire::follow::Start::After(Position::new(1, MESSAGES as u64 - count)));
        Kind::Follow(wire::Follow { start, goes_on: true, ..Default::default() })
    };
    assert_eq!([last(32), last(33), behind(32), behind(33)].map(is_small), [true, false, true, false]);
    assert!(!is_small(Kind::Attach(wire::Attach::default())));
}

#[test]
fn a_connection_s_long_pages_keep_no_short_follow_from_the_disk() {
    let mut node = node();
    node.queued_reads = Some(Vec::new());
    let near = Some(wire::follow::Start::After(Position::new(1, MESSAGES as u64 - 1)));
    for start in [None; 10].into_iter().chain([near]) {
        node.begin_call(READER, ("", "chat"), 0, Kind::Follow(wire::Follow { start, ..Default::default() }));
    }
    node.run(10);
    let are_small = Vec::from_iter(node.queued_reads.unwrap().iter().map(|(_, ticket)| ticket.is_small()));
    assert_eq!(are_small, [false, false, false, false, true]);
}

/// Reads at most `limit` messages of `chat`, as the call with a number that is so far beyond [`NUMBER`].
fn ask_for(node: &mut Node, beyond: u64, limit: u32, timeout: u32) {
    let kind = Some(Kind::Read(wire::Read { limit, ..Default::default() }));
    let call = Call {
        shard: SHARD,
        number: NUMBER + beyond,
        channel: "chat".into(),
        timeout,
        kind,
        ..Call::default()
    };
    node.request(READER, request::Kind::Call(call));
}

#[test]
fn a_connection_s_listings_and_longer_reads_keep_no_shorter_read_from_the_disk() {
    let mut node = node();
    node.queued_reads = Some(Vec::new());
    (0..20).for_each(|_| _ = node.begin_call(READER, ("", ""), 0, Kind::List(wire::List::default())));
    (0..20).for_each(|beyond| ask_for(&mut node, beyond, 100, 0));
    ask_for(&mut node, 20, 1, 0);
    node.run(10);
    assert_eq!(node.queued_reads.as_ref().unwrap().len(), 4 + 4 + 1);
}

#[test]
fn reads_beyond_what_the_disk_can_do_in_time_are_refused_at_once() {
    let (mut node, mut asked_at, mut waits, mut served) = (node(), Vec::new(), Vec::new(), 0);
    // The disk does eight in a second, and is asked for twenty.
    for turn in 0..3_000 {
        if turn % 5 == 0 {
            ask_for(&mut node, asked_at.len() as u64, 50, 5_000);
            asked_at.push(turn);
        }
        for event in node.run(1) {
            let event::Kind::Answer(Answer { number, kind, .. }) = event else { continue };
            match (asked_at[(number - NUMBER) as usize], kind) {
                (..1_000, _) => {}
                (at, Some(answer::Kind::Refused(_))) => waits.push(turn - at),
                _ => served += 1,
            }
        }
    }
    let late = waits.iter().filter(|&&turns| turns > 5).count();
    assert!(
        served > 100 && waits.len() > 200 && late < 10,
        "{served} were served, and others refused after {waits:?}"
    );
}

#[test]
fn a_flood_of_large_reads_from_memory_goes_to_the_disk_s_queue_and_holds_up_no_small_one() {
    let mut node = Node::new();
    let readers = Vec::from_iter((1..=250).map(|client| (ConnectionId(client.into()), client)));
    readers.iter().for_each(|&(connection, client)| node.connect(connection, client));
    for (channel, bytes) in [("large", 20 << 10), ("chat", 1)] {
        node.call(
            READER,
            "",
            channel,
            Kind::Send(wire::Send { body: vec![0; bytes].into(), ..Default::default() }),
        );
    }
    node.queued_reads = Some(Vec::new());
    for &(connection, _) in &readers {
        node.begin_call(connection, ("", "large"), 0, read(false));
    }
    ask(&mut node, read(false), 0);
    assert!(matches!(answer_in(node.run(10)), Some(answer::Kind::Page(page)) if page.messages.len() == 1));
    // Four mebibytes are 205 of the large ones.
    assert_eq!(node.queued_reads.unwrap().len(), 250 - 205);
}

#[test]
fn status_shows_a_read_that_has_waited_three_seconds() {
    let shown =
        |node: &Node| ["waiting_reads", "reads_behind"].map(|name| node.broker.status().counters[name]);
    let mut node = queued(read(true), 0);
    assert_eq!(shown(&node), [1, 0]);
    node.run(300);
    assert_eq!(shown(&node), [1, 1]);
    assert!((3_000..3_100).contains(&node.broker.status().counters["read_wait_millis"]));
    take_queued(&mut node);
    node.run(100);
    assert_eq!(shown(&node), [0, 0]);
}

#[test]
fn a_read_is_answered_although_older_messages_are_reclaimed_while_it_waits() {
    for is_since in [true, false] {
        let mut node = Node::new();
        node.connect(READER, 1);
        let change = wire::TopicChange { name: "default".into(), history: Some(3_000), ..Default::default() };
        node.call(
            READER,
            "",
            "",
            Kind::Admin(wire::Admin { kind: Some(wire::admin::Kind::SetTopic(change)) }),
        );
        let send = |node: &mut Node, channel| {
            let message = wire::Send { body: vec![1; 20_000].into(), ..Default::default() };
            let answer::Kind::Sent(position) = node.call(READER, "", channel, Kind::Send(message)) else {
                panic!()
            };
            position
        };
        let backlog = Vec::from_iter((0..40).map(|_| send(&mut node, "chat")));
        node.run(600);
        let new = send(&mut node, "chat");
        let from = |start| Kind::Read(wire::Read { start, ..Default::default() });
        let answer::Kind::Page(wanted) =
            node.call(READER, "", "chat", from(Some(wire::read::Start::From(new))))
        else {
            panic!()
        };

        node.connect(ConnectionId(2), 2);
        node.queued_reads = Some(Vec::new());
        ask(&mut node, from(is_since.then_some(wire::read::Start::Since(wanted.messages[0].time))), 0);
        node.run(5);
        let read = node.queued_reads.take().unwrap().remove(0);
        node.call(ConnectionId(2), "", "chat", Kind::Attach(Default::default()));
        node.call_as_holder(ConnectionId(2), "chat", Kind::Commit(backlog[39]));
        node.run(150);
        node.reclaim();
        node.take_read(read);
        match answer_in(node.run(20)) {
            Some(answer::Kind::Page(page)) => assert_eq!(page.messages[0].position, Some(new)),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_follow_that_asks_for_few_bytes_is_a_small_read() {
    let is_small = |max_bytes| {
        let node = queued(Kind::Follow(wire::Follow { max_bytes, ..Default::default() }), 0);
        node.queued_reads.unwrap()[0].1.is_small()
    };
    assert_eq!([1, 2_000, 100_000].map(is_small), [true, true, false]);
}

#[test]
fn pages_get_shorter_while_many_listings_wait_and_leave_out_no_unsaved_channel() {
    let names = Vec::from_iter((0..300).map(|number| format!("{number:0250}")));
    let (mut node, listers) = (Node::new(), (2..=40).map(ConnectionId));
    [READER].into_iter().chain(listers.clone()).for_each(|it| node.connect(it, it.0 as u8));
    node.loses_checkpoints = true;
    names.iter().rev().for_each(|name| _ = node.call(READER, "", name, Kind::Send(wire::Send::default())));
    node.queued_reads = Some(Vec::new());
    for connection in listers {
        node.begin_call(connection, ("", ""), 0, Kind::List(wire::List::default()));
    }
    node.run(2);
    let waiting = node.queued_reads.take().unwrap();

    let (mut listed, mut after) = (Vec::new(), Default::default());
    loop {
        let list = Kind::List(wire::List { after, ..Default::default() });
        let answer::Kind::Listing(page) = node.call(READER, "", "", list) else { panic!("it is refused") };
        assert!(page.channels.len() <= 16, "{}", page.channels.len());
        listed.extend(page.channels.into_iter().map(|it| String::from_utf8(it.name.into()).unwrap()));
        after = page.next;
        if after.is_empty() {
            break;
        }
    }
    assert_eq!((listed, waiting.len()), (names, 39));
}
