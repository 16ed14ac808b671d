//! Well-formed requests. Most fields are plausible, so that a request gets far before an extreme one tells.

use bytes::Bytes;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use runnel_proto::Position;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{self, Empty, admin, call, read, request, suspend};

use crate::node::{EPOCH, SHARD};

/// Stands for the token that the node has given out last.
pub const NEWEST_TOKEN: u64 = 1;

/// The nested strategies are boxed, or their values would not fit on a test's stack.
pub fn number() -> impl Strategy<Value = u64> {
    let edges = vec![255, 65_535, 65_536, 1 << 31, (1 << 32) - 1, 1 << 53, 1 << 63, u64::MAX - 1, u64::MAX];
    prop_oneof![6 => 0..4u64, 1 => 0..500u64, 1 => EPOCH..EPOCH + 5_000, 3 => select(edges), 1 => any::<u64>()]
        .boxed()
}

pub fn small_number() -> impl Strategy<Value = u32> {
    number().prop_map(|number| number as u32)
}

pub fn label() -> impl Strategy<Value = String> {
    let odd = select(vec![String::new(), "\0".into(), "l".repeat(255), "l".repeat(256)]);
    prop_oneof![12 => Just("default".to_owned()), 3 => Just("other".to_owned()), 1 => odd].boxed()
}

fn channel() -> impl Strategy<Value = Bytes> {
    let odd = select(vec![vec![], vec![0], vec![0xff], vec![0xff; 255], vec![b'c'; 255], vec![b'c'; 256]]);
    prop_oneof![12 => Just(b"chat".to_vec()), 1 => odd].prop_map(Bytes::from).boxed()
}

fn position() -> impl Strategy<Value = Position> {
    (prop_oneof![3 => Just(1), 1 => number()], number()).prop_map(|(life, seq)| Position::new(life, seq))
}

fn send() -> impl Strategy<Value = wire::Send> {
    let bytes = prop_oneof![50 => 0..100usize, 1 => select(vec![1 << 20, (1 << 20) + 1])];
    (bytes, select(vec![0, 0, 0, 1, 64, 65])).prop_map(|(bytes, headers)| wire::Send {
        body: vec![7; bytes].into(),
        headers: vec![wire::Header::default(); headers],
    })
}

fn follow() -> impl Strategy<Value = wire::Follow> {
    use wire::follow::Start;
    let start = prop_oneof![4 => position().prop_map(Start::After), 1 => Just(Start::AtEnd(Empty {}))];
    (option::weighted(0.8, start), small_number(), small_number(), any::<[bool; 2]>(), number())
        .prop_map(|(start, wait, max_bytes, [goes_on, await_creation], round)| wire::Follow {
            generation: (round % 2 == 1).then_some(round / 2),
            window: if wait % 2 == 1 { round as u32 } else { 0 },
            start,
            wait,
            max_bytes,
            goes_on,
            await_creation,
            round,
        })
        .boxed()
}

prop_compose! {
    fn topic_change()(
        name in label(),
        [add_groups, remove_groups] in [vec(label(), 0..2), vec(label(), 0..2)],
        [idle, history, backoff, max_backoff, max_unread_messages] in [(); 5].map(|()| option::of(number())),
        [max_unread_bytes, max_channels, max_topic_unread_bytes] in [(); 3].map(|()| option::of(number())),
        [max_attempts, max_message_bytes] in [0.5, 0.1].map(|chance| option::weighted(chance, small_number())),
        holds_turns in option::weighted(0.1, any::<bool>()),
    ) -> wire::TopicChange {
        wire::TopicChange {
            name, idle, history, add_groups, remove_groups, max_attempts, backoff, max_backoff,
            max_message_bytes, max_unread_messages, max_unread_bytes, max_channels, max_topic_unread_bytes,
            holds_turns, ..Default::default()
        }
    }
}

pub fn member_change() -> impl Strategy<Value = admin::Kind> {
    use admin::Kind::{DrainNode, HealAfter, RemoveNode, UndrainNode};
    let changes: Vec<fn(u32) -> admin::Kind> = vec![DrainNode, UndrainNode, RemoveNode];
    let change = (select(changes), small_number()).prop_map(|(change, node)| change(node));
    prop_oneof![6 => change, 1 => prop_oneof![Just(5_000), number()].prop_map(HealAfter)].boxed()
}

fn call_kind() -> impl Strategy<Value = call::Kind> {
    use call::Kind;
    let end = prop_oneof![number().prop_map(suspend::End::Until), number().prop_map(suspend::End::Duration)];
    let start = prop_oneof![
        position().prop_map(read::Start::From),
        number().prop_map(read::Start::Since),
        number().prop_map(read::Start::Last),
    ];
    let admin = prop_oneof![
        2 => topic_change().boxed().prop_map(admin::Kind::CreateTopic),
        8 => topic_change().boxed().prop_map(admin::Kind::SetTopic),
        1 => label().prop_map(admin::Kind::DeleteTopic),
        2 => member_change(),
    ];
    let plain = [Kind::Detach, Kind::Resume, Kind::Inspect, Kind::Describe];
    let prefix = || prop_oneof![Just(Bytes::new()), channel()];
    let loan = (number(), small_number(), small_number()).prop_map(|(member, deadline, turn)| wire::Loan {
        member,
        deadline,
        turn,
    });
    prop_oneof![
        8 => send().prop_map(Kind::Send),
        4 => position().prop_map(Kind::Commit),
        2 => small_number().prop_map(|window| Kind::Attach(wire::Attach { window, loan: None })),
        3 => (small_number(), loan).prop_map(|(window, loan)| Kind::Attach(wire::Attach { window, loan: Some(loan) })),
        3 => (number(), prefix(), small_number())
            .prop_map(|(member, prefix, room)| Kind::Join(wire::Join { member, prefix, room, keeps_alive: room % 2 == 1, stands_for: room })),
        2 => small_number().prop_map(Kind::Extend),
        2 => small_number().prop_map(Kind::Lease),
        6 => follow().prop_map(Kind::Follow),
        3 => (small_number(), number(), option::of(position()), small_number(), small_number()).prop_map(|(window, round, taken, deadline, elapsed)| {
            Kind::Reattach(wire::Reattach { window, round, taken, deadline, elapsed })
        }),
        3 => (option::weighted(0.9, end), option::weighted(0.3, position()))
            .prop_map(|(end, commit)| Kind::Suspend(wire::Suspend { end, commit })),
        4 => (option::weighted(0.9, start), small_number())
            .prop_map(|(start, limit)| Kind::Read(wire::Read { start, limit, may_end_early: limit % 2 == 1, generation: (limit % 3 == 1).then_some(0) })),
        1 => any::<bool>().prop_map(|force| Kind::Delete(wire::Delete { force, expected_last: None })),
        1 => (prefix(), channel(), small_number())
            .prop_map(|(prefix, after, limit)| Kind::List(wire::List { prefix, after, limit, unread: limit % 2 == 1 })),
        3 => option::weighted(0.9, admin).prop_map(|kind| Kind::Admin(wire::Admin { kind })),
        2 => (channel(), proptest::option::of(number()), any::<bool>()).prop_map(|(reason, round, handler_died)| Kind::Fail(wire::Fail { reason, round, handler_died })),
        1 => position().prop_map(Kind::Skip),
        4 => select(plain.map(|kind| kind(Empty {})).to_vec()),
    ]
}

prop_compose! {
    /// The number 0 stands for the next one.
    fn call()(
        kind in option::weighted(0.99, call_kind().boxed()),
        shard in option::weighted(0.03, small_number()),
        number in option::weighted(0.02, number()),
        awaited in prop_oneof![9 => 0..100u32, 1 => small_number()],
        (topic, channel, group) in (label(), channel(), label()),
        token in prop_oneof![4 => Just(NEWEST_TOKEN), 1 => Just(0), 1 => number()],
        previous in prop_oneof![8 => Just(0), 1 => 1..20u64, 1 => number()],
    ) -> wire::Call {
        let is_control = matches!(kind, Some(call::Kind::Admin(_) | call::Kind::Describe(_)));
        let (shard, number) = (shard.unwrap_or(if is_control { 0 } else { SHARD }), number.unwrap_or(0));
        let elapsed = (awaited % 2 == 0).then_some(awaited);
        wire::Call { shard, number, awaited, topic: topic.into(), channel, group: group.into(), token, salt: 0, previous, elapsed, kind, ..Default::default() }
    }
}

prop_compose! {
    /// Of the channel that most other calls name.
    pub fn append()(
        topic in select(vec!["default", "default", "streams"]),
        (mode, messages) in (select(vec![0, 0, 0, 1, 2, 3, -1]), vec(send(), 0..4)),
        (content_type, closed) in (select(vec!["", "", "a/b", "A/B;c", ";", "\n"]), prop::bool::weighted(0.15)),
        expiry in option::of(prop_oneof![number().prop_map(Expiry::Ttl), number().prop_map(Expiry::ExpiresAt)]),
        (abandon_after, abandoned) in (prop_oneof![3 => Just(0), 1 => number()], prop::bool::weighted(0.02)),
        order in prop_oneof![3 => Just(Bytes::new()), 1 => channel()],
        producer in option::weighted(0.4, (channel(), number(), prop_oneof![Just(0), number()])),
        expected_last in option::weighted(0.1, (number(), number())),
        expected_unread in option::weighted(0.1, (number(), number())),
    ) -> request::Kind {
        let expected_last = expected_last.map(|(life, seq)| wire::Position { life, seq });
        let expected_unread = expected_unread.map(|(life, seq)| wire::Position { life, seq });
        let form = Some(wire::Form { content_type: content_type.into(), closed, expiry, abandon_after, abandoned });
        let producer = producer.map(|(id, epoch, seq)| wire::Producer { id, epoch, seq });
        let kind = Some(call::Kind::Append(Box::new(wire::Append { mode, messages, form, order, producer, expected_last, expected_unread, ..wire::Append::default() })));
        let (topic, channel) = (topic.into(), "chat".into());
        request::Kind::Call(wire::Call { shard: SHARD, topic, channel, kind, ..wire::Call::default() })
    }
}

pub fn request() -> impl Strategy<Value = request::Kind> {
    use request::Kind;
    let credit = (label(), channel(), number(), small_number()).prop_map(|(topic, channel, token, cost)| {
        Kind::Credit(wire::Credit {
            shard: SHARD,
            topic: topic.into(),
            channel,
            token,
            cost,
            ends_follow: if cost % 4 == 1 { token } else { 0 },
        })
    });
    let open = (small_number(), prop_oneof![Just(0), number()], number(), small_number()).prop_map(
        |(shard, term, attempt, holds)| {
            Kind::Open(wire::Open { shard, term, attempt, holds, ..Default::default() })
        },
    );
    let deferred = small_number().prop_map(|holds| Kind::Deferred(wire::Deferred { shard: SHARD, holds }));
    let pass =
        (option::weighted(0.1, small_number()), number(), channel(), number(), any::<bool>(), small_number())
            .prop_map(|(shard, member, channel, offer, leave, least_deaths)| {
                Kind::Pass(wire::Pass {
                    shard: shard.unwrap_or(SHARD),
                    member,
                    channel,
                    offer,
                    leave,
                    least_deaths,
                })
            });
    let plain = [Kind::Ping, Kind::Vouch, Kind::Cluster].map(|kind| kind(Empty {}));
    let statuses = [false, true].map(|probe| Kind::Status(wire::StatusRequest { probe }));
    prop_oneof![
        180 => call().prop_map(Kind::Call).boxed(),
        15 => credit,
        8 => pass.boxed(),
        6 => open,
        3 => deferred.boxed(),
        3 => select([&plain[..], &statuses[..]].concat()),
        1 => Just(Kind::Hello(wire::Hello::default())),
    ]
}
