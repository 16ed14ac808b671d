//! The budget for sessions and the outcomes that they remember, and how subjects share it.

use futures_util::future::try_join_all;
use runnel_client::{Code, NodeId};
use runnel_proto::frame;
use runnel_proto::limits::RESERVED_OUTCOMES;
use runnel_proto::wire::{Call, Hello, Open, Request, answer, event, request};

use crate::harness::guarded::{Guarded, SHARD, hello_with, talk};
use crate::harness::wire::{Session, send};
use crate::harness::*;

/// The node has two replicas, the shard and the control group, so the shard gets 512 KiB.
const BUDGET: &str = "--max-session-bytes=1MiB";
const SUBJECT_BYTES: u64 = 128 << 10;
const SESSION_BYTES: u64 = 512;
/// Outcomes take 32 bytes each, and half of a subject's share at most.
const SUBJECT_OUTCOMES: usize = 2_048;

type Outcome = Result<answer::Kind, Code>;

/// Writes sends with these numbers at once. Each says that every call from `oldest_awaited` on is still awaited.
fn pipeline(
    session: &mut Session,
    numbers: std::ops::RangeInclusive<u64>,
    oldest_awaited: u64,
) -> Vec<Outcome> {
    let mut writer = frame::Writer::default();
    for number in numbers.clone() {
        let (awaited, kind) = ((number - oldest_awaited) as u32, Some(send("")));
        let call = Call { shard: SHARD.0, number, awaited, channel: "a".into(), kind, ..Call::default() };
        writer.push(&Request { kind: Some(request::Kind::Call(call)) });
    }
    session.socket.write(&writer.take());
    let next_answer = |event: &event::Kind| match event {
        event::Kind::Answer(answer) => Some((answer.number, answer.kind.clone()?)),
        _ => None,
    };
    let mut answers: Vec<_> = numbers.map(|_| session.socket.expect(next_answer)).collect();
    answers.sort_by_key(|(number, _)| *number);
    let to_outcome = |(_, kind)| match kind {
        answer::Kind::Refused(error) => Err(error.code()),
        ok => Ok(ok),
    };
    answers.into_iter().map(to_outcome).collect()
}

fn accepted(outcomes: &[Outcome]) -> usize {
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(_) | Err(Code::Overloaded))));
    outcomes.iter().flatten().count()
}

fn opens(guarded: &Guarded, hello: &Hello) -> bool {
    let mut socket = guarded.greet(hello);
    socket.request(request::Kind::Open(Open {
        shard: SHARD.0,
        term: 0,
        attempt: 1,
        holds: 0,
        ..Default::default()
    }));
    socket.expect(|event| match event {
        event::Kind::Opened(_) => Some(true),
        event::Kind::Closed(_) => Some(false),
        _ => None,
    })
}

async fn session_bytes(guarded: &Guarded) -> u64 {
    guarded.cluster.status(NodeId(1)).await.counters["session_bytes"]
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subject_that_awaits_everything_fills_only_its_share_and_no_outcome_is_dropped() {
    let mut guarded = Guarded::start(1, &[BUDGET]);
    let (alice, mallory) = (guarded.token("alice", &talk("")), guarded.token("mallory", &talk("")));
    let (alices_hello, mallorys_hello) = (hello_with(&alice), hello_with(&mallory));
    let alices = pipeline(&mut guarded.session(&alices_hello, SHARD, ""), 1..=100, 1);
    assert_eq!(accepted(&alices), 100);
    let before = session_bytes(&guarded).await;

    let mallorys = pipeline(&mut guarded.session(&mallorys_hello, SHARD, ""), 1..=10_000, 1);
    let kept = accepted(&mallorys);
    assert!(
        (SUBJECT_OUTCOMES * 9 / 10..=SUBJECT_OUTCOMES + RESERVED_OUTCOMES as usize).contains(&kept),
        "{kept}"
    );

    for is_restarted in [false, true] {
        if is_restarted {
            guarded.cluster.kill_all();
            guarded.cluster.start_all();
            guarded.cluster.until_whole();
        }
        for _ in 0..10 {
            let more = pipeline(&mut guarded.session(&hello_with(&mallory), SHARD, ""), 1..=1_000, 1);
            assert_eq!(accepted(&more), RESERVED_OUTCOMES as usize);
        }
        assert!(session_bytes(&guarded).await <= before + SUBJECT_BYTES);

        // Every retry gets its first outcome, and another subject still has room for a deep pipeline.
        assert_eq!(pipeline(&mut guarded.session(&alices_hello, SHARD, ""), 1..=100, 1), alices);
        let retried = pipeline(&mut guarded.session(&mallorys_hello, SHARD, ""), 1..=100, 1);
        assert_eq!(retried, mallorys[..100]);
        let bob = guarded.client(&guarded.token("bob", &talk(""))).await;
        try_join_all((0..1_000).map(|_| bob.send("b", ""))).await.unwrap();
        bob.close().await;
    }

    // A session at the limit goes on as soon as it stops awaiting its old calls.
    let mut session = guarded.session(&mallorys_hello, SHARD, "");
    assert!(accepted(&pipeline(&mut session, 10_001..=11_000, 1)) <= RESERVED_OUTCOMES as usize);
    assert_eq!(accepted(&pipeline(&mut session, 11_001..=12_000, 11_001)), 1_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_subject_that_opens_sessions_without_end_leaves_room_for_others() {
    let guarded = Guarded::start(1, &[BUDGET]);
    let (alice, mallory) = (guarded.token("alice", &talk("")), guarded.token("mallory", &talk("")));
    let first = hello_with(&mallory);
    assert!(opens(&guarded, &first));
    let most = (SUBJECT_BYTES / SESSION_BYTES) as usize;
    let opened = 1 + (0..most + 20).filter(|_| opens(&guarded, &hello_with(&mallory))).count();
    assert!((most * 9 / 10..=most).contains(&opened), "{opened}");

    assert!(opens(&guarded, &first), "a session that exists can always be opened again");
    guarded.client(&alice).await.send("a", "").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_are_idle_after_a_burst_leave_the_budget_to_the_others() {
    let guarded = Guarded::start(1, &[BUDGET]);
    let (token, mut idle) = (guarded.token("agents", &talk("")), Vec::new());
    for _ in 0..4 {
        let client = guarded.client(&token).await;
        client.send("a", "").await.unwrap();
        let before = session_bytes(&guarded).await;
        try_join_all((0..SUBJECT_OUTCOMES / 2).map(|_| client.send("a", ""))).await.unwrap();
        until("the burst's outcomes are dropped", async || session_bytes(&guarded).await == before).await;
        idle.push(client);
    }
}
