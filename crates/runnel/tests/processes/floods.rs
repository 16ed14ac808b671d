//! The limits on what one connection may ask, and clients that ask all they can beside a good one.

use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::join_all;
use runnel_auth::{Action, Signer};
use runnel_client::{Code, NodeId, ShardId};
use runnel_proto::frame;
use runnel_proto::wire::{self, Call, Empty, Request, call, event, request};

use crate::harness::guarded::{Guarded, LONG, SHARD, hello_with, on_prefix, sign, talk};
use crate::harness::wire::{Session, send};
use crate::harness::*;

const WAITING: u64 = 4_096;

/// Numbered from 1, and written at once.
fn flood(session: &mut Session, shard: ShardId, count: u64, kind: impl Fn(u64) -> (u64, call::Kind)) {
    let mut writer = frame::Writer::default();
    for (number, kind) in (1..=count).map(kind) {
        let call = Call { shard: shard.0, number, channel: "a".into(), kind: Some(kind), ..Call::default() };
        writer.push(&Request { kind: Some(request::Kind::Call(call)) });
    }
    session.socket.write(&writer.take());
}

/// How many of so many answers are refusals that name this flag.
fn refusals(session: &mut Session, count: u64, flag: &str) -> usize {
    let names_flag = |event: &event::Kind| match event {
        event::Kind::Answer(answer) => Some(matches!(
            &answer.kind,
            Some(wire::answer::Kind::Refused(error)) if error.code() == Code::Overloaded && error.message.contains(flag)
        )),
        _ => None,
    };
    (0..count).filter(|_| session.socket.expect(names_flag)).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connection_has_no_more_holds_than_it_may_and_keeps_them_through_a_failover() {
    let mut guarded = Guarded::start(3, &["--max-attachments=5"]);
    let client = guarded.client(&guarded.token("alice", &talk(""))).await;
    let (mut names, mut holds) = (vec![], vec![]);
    for shard in shards(&client).await {
        names.extend(names_in(&client, shard, "default", "a").take(20));
    }
    for (name, outcome) in names.iter().zip(join_all(names.iter().map(|name| client.attach(name))).await) {
        match outcome {
            Ok(hold) => holds.push((name, hold)),
            refused => assert_refused(refused, Code::LimitReached),
        }
    }
    assert!((5..=15).contains(&holds.len()), "it has {} holds on three nodes", holds.len());
    guarded.cluster.kill(NodeId(1)).unwrap();
    for (name, mut hold) in holds {
        client.send(name, "kept").await.unwrap();
        assert_eq!(next(&mut hold).await.body, "kept");
        hold.detach().await.unwrap();
    }
    // Every place is free again.
    for name in names.iter().step_by(12) {
        std::mem::forget(client.attach(name).await.unwrap());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_flood_is_refused_by_the_name_of_its_limit() {
    let guarded = Guarded::start(1, &["--max-waiting-calls=4096", "--max-questions=20"]);
    let token = guarded.token("ops", &[on_prefix(Action::Admin, "*", "")]);
    let open = |shard| guarded.session(&hello_with(&token), shard, "");
    let (inspect, many) = (call::Kind::Inspect(Empty {}), 25 * WAITING);

    for kind in [inspect.clone(), call::Kind::Read(Default::default()), call::Kind::List(Default::default())]
    {
        let mut session = open(SHARD);
        flood(&mut session, SHARD, many, |number| (number, kind.clone()));
        assert!(refusals(&mut session, many, "--max-waiting-calls") > 0, "{kind:?}");
        assert!(session.call("a", 0, inspect.clone()).is_ok());
    }
    let mut session = open(SHARD);
    // The first of each turn holds up the rest.
    let reattach =
        |at| if at % 100 == 1 { inspect.clone() } else { call::Kind::Reattach(Default::default()) };
    flood(&mut session, SHARD, many, |number| (number, reattach(number)));
    assert!(refusals(&mut session, many, "--max-waiting-calls") > 0);

    // A retry must not be refused.
    let mut session = open(SHARD);
    flood(&mut session, SHARD, many, |_| (1, send("")));
    assert!(session.socket.expect_fatal(Code::Overloaded).message.contains("--max-waiting-calls"));

    let mut session = open(ShardId::CONTROL);
    flood(&mut session, ShardId::CONTROL, 200, |number| (number, call::Kind::Describe(Empty {})));
    assert!(refusals(&mut session, 200, "--max-questions") >= 100);
    let mut session = open(SHARD);
    let join = |member: u64| wire::Join {
        member,
        prefix: member.to_string().into(),
        room: 1,
        ..wire::Join::default()
    };
    flood(&mut session, SHARD, 200, |number| (number, call::Kind::Join(join(number))));
    assert!(refusals(&mut session, 200, "--max-questions") >= 100);
    for question in [request::Kind::Status(Default::default()), request::Kind::Renew(token.clone())] {
        let mut socket = open(SHARD).socket;
        (0..200).for_each(|_| socket.request(question.clone()));
        assert!(socket.expect_fatal(Code::Overloaded).message.contains("--max-questions"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn conversations_go_on_beside_floods_of_bad_tokens_forbidden_calls_and_questions() {
    const CALLS: u64 = 10_000;
    let guarded = Guarded::start(1, &[]);
    let (good, eve) = (guarded.token("alice", &talk("")), guarded.token("eve", &talk("a")));
    let foreign = sign(&Signer::generate(), "eve", LONG, &talk(""));
    // It names the right key, so that its signature has to be checked.
    let forged = format!("{}.{}", good.rsplit_once('.').unwrap().0, foreign.rsplit_once('.').unwrap().1);
    let mut traffic = Traffic::between(guarded.client(&good).await, guarded.client(&good).await, 8).await;
    let list =
        |prefix: &'static str| call::Kind::List(wire::List { prefix: prefix.into(), ..Default::default() });
    let kinds = [
        (SHARD, list("a")),
        (SHARD, list("forbidden")),
        (SHARD, call::Kind::Reattach(Default::default())),
        (ShardId::CONTROL, call::Kind::Describe(Empty {})),
    ];
    let (guarded, is_over) = (&guarded, &AtomicBool::new(false));
    let count = async |name: &str| guarded.cluster.status(NodeId(1)).await.counters[name];
    let beside = async {
        until("the floods are under way", async || {
            traffic.until_moving().await;
            count("refused_tokens").await > 1_000 && count("forbidden").await > 10 * CALLS
        })
        .await;
        guarded.client(&good).await.send("newcomer", "").await.unwrap();
        traffic.finish().await;
    };
    let ended = std::thread::scope(|scope| {
        for (shard, kind) in &kinds {
            scope.spawn(|| {
                let mut session = guarded.session(&hello_with(&eve), *shard, "");
                while !is_over.load(Ordering::Relaxed) {
                    flood(&mut session, *shard, CALLS, |number| (number, kind.clone()));
                    refusals(&mut session, CALLS, "");
                }
            });
            scope.spawn(|| {
                while !is_over.load(Ordering::Relaxed) {
                    guarded.greet(&hello_with(&forged)).expect_fatal(Code::Unauthenticated);
                }
            });
        }
        let runtime = tokio::runtime::Handle::current();
        let watch = std::panic::AssertUnwindSafe(|| tokio::task::block_in_place(|| runtime.block_on(beside)));
        let ended = std::panic::catch_unwind(watch);
        is_over.store(true, Ordering::Relaxed);
        ended
    });
    ended.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}
