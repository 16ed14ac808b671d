//! What an append can do in the same step: wake, suspend, commit and trim. A skip of a turn is such an append too.

use runnel_client::{Append, Client, Code, Pool, Position, Producer, TopicChange, Verdict};
use runnel_proto::NEVER;
use runnel_proto::limits::LOAN_HEADROOM_MESSAGES;
use runnel_proto::wire::effects::Group;
use runnel_proto::wire::{Effects, Empty, Form, Paused, Send, Wake};

use crate::harness::*;

pub fn with(group: Option<Group>, trim_through: Option<Position>) -> Append {
    let messages = vec![Send { body: "{}".into(), headers: vec![] }];
    Append { messages, effects: Some(Effects { group, trim_through }), ..Append::default() }
}

pub fn waking(through: u64, also: u64, keeps_failures: bool) -> Append {
    with(Some(Group::Wake(Wake { through, also, keeps_failures })), None)
}

/// Makes the default topic one of turns, which one failure parks, and sends the first message of "chat".
async fn begin_chat(client: &Client, max_unread: u64) -> Position {
    let (history, holds_turns, max_unread_messages) = (Some(NEVER), Some(true), Some(max_unread));
    let change =
        TopicChange { history, holds_turns, max_unread_messages, max_attempts: Some(1), ..topic("default") };
    client.set_topic(change).await.unwrap();
    client.send("chat", "first").await.unwrap()
}

async fn park(client: &Client) {
    let mut hold = client.attach("chat").await.unwrap();
    in_time("a message", hold.next()).await.unwrap();
    assert!(hold.fail().await.unwrap().parked);
    hold.detach().await.unwrap();
}

async fn paused(client: &Client) -> Paused {
    client.inspect("chat").await.unwrap().groups[0].paused.unwrap_or_default()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wake_ends_only_the_parking_that_it_names_even_in_a_full_channel_and_no_operator_s_suspension() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    begin_chat(&client, 3).await;
    park(&client).await;
    for missing in [waking(0, 2, false), waking(1, 0, true)] {
        client.append("chat", missing).await.unwrap();
        assert!(paused(&client).await.parked);
    }
    assert_refused(client.append("chat", waking(0, 2, false)).await, Code::LimitReached);

    let suspended_until = client.suspend_for("chat", 100 * PATIENCE).await.unwrap().suspended_until;
    client.append("chat", waking(0, 1, false)).await.unwrap();
    assert_eq!(paused(&client).await, Paused { suspended_until, ..Paused::default() });
    assert_refused(client.append("chat", waking(9, 0, false)).await, Code::LimitReached);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_borrower_appends_without_limit_and_suspends_unless_a_message_has_come() {
    let cluster = Cluster::start(1);
    let (client, stranger) = (cluster.client().await, cluster.client().await);
    let first = begin_chat(&client, 1).await;
    let mut worker = client.join(Pool::new().deadline(10 * PATIENCE)).unwrap();
    let loan = in_time("a loan", worker.next()).await.unwrap();
    let by = |epoch| Some(Producer { id: "loan".into(), epoch, seq: 0 });
    let suspending = |last| Append {
        producer: by(loan.lent().held.token.0),
        expected_last: Some(last),
        ..with(Some(Group::SuspendFor(3_600_000)), None)
    };
    assert_refused(stranger.append("chat", suspending(first)).await, Code::HoldLost);
    let late = client.try_append("chat", suspending(first.next())).await.unwrap();
    assert_eq!((late.verdict(), paused(&client).await), (Verdict::WrongPosition, Paused::default()));
    client.append("chat", suspending(first)).await.unwrap();
    assert_ne!(paused(&client).await.suspended_until, 0);

    stranger.append("chat", waking(1, 0, true)).await.unwrap();
    let again = in_time("another loan", worker.next()).await.unwrap();
    let messages = vec![Send::default(); 2 * LOAN_HEADROOM_MESSAGES as usize];
    let producer = by(again.lent().held.token.0);
    client.append("chat", Append { messages, producer, ..Append::default() }).await.unwrap();
    let messages = vec![Send { body: r#"{"type":"stop","id":null}"#.into(), headers: vec![] }];
    let stop = Append { messages, ..waking(1, 0, false) };
    stranger.append("chat", stop.clone()).await.unwrap();

    // Without a borrower, only the reserve is left.
    let _hold = stranger.attach("chat").await.unwrap();
    for _ in 0..16 {
        stranger.append("chat", stop.clone()).await.unwrap();
    }
    assert_refused(stranger.append("chat", stop).await, Code::LimitReached);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_skip_of_a_turn_leaves_a_record_and_a_refused_one_does_not() {
    let mut cluster = Cluster::start(1);
    let client = cluster.client().await;
    let first = begin_chat(&client, 1).await;
    park(&client).await;
    client.skip("chat", first).await.unwrap();
    assert_refused(client.skip("chat", first).await, Code::WrongPosition);
    cluster.kill_all();
    cluster.start_all();
    let messages = read_all(&client, "chat").await;
    let skip =
        format!(r#"{{"type":"skip","seq":1,"life":{},"time":{},"behind":1}}"#, first.life, messages[1].time);
    assert_eq!(Vec::from_iter(messages.into_iter().map(|message| message.body)), ["first", &skip]);
    let mut worker = client.join(Pool::new()).unwrap();
    assert_eq!(in_time("a loan", worker.next()).await.unwrap().lent().held.committed, first);
}

#[tokio::test(flavor = "multi_thread")]
async fn trimmed_messages_go_once_they_are_committed() {
    let mut cluster = Cluster::start(1);
    let client = cluster.client().await;
    let life = begin_chat(&client, 0).await.life;
    client.append("chat", Append { messages: vec![Send::default(); 19], ..Append::default() }).await.unwrap();
    for through in [Position::new(life, 11), Position::new(life, 3), Position::new(life + 1, 15)] {
        client.append("chat", with(None, Some(through))).await.unwrap();
    }
    assert_eq!(read_all(&client, "chat").await.len(), 23);
    client.append("chat", with(Some(Group::Commit(Empty {})), None)).await.unwrap();
    cluster.kill_all();
    cluster.start_all();
    let left = read_all(&client, "chat").await;
    assert!(left.iter().map(|message| message.position.seq).eq(12..=24));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_conversation_takes_a_stop_or_a_reply_but_no_message() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    begin_chat(&client, 1).await;
    let record = |kind: &str, id: &str| {
        let body = format!(r#"{{"type":"{kind}","id":"{id}"}}"#).into();
        Append { messages: vec![Send { body, headers: vec![] }], ..waking(1, 0, false) }
    };
    for kind in ["stop", "reply"] {
        client.append("chat", record(kind, "a")).await.unwrap();
    }
    for refused in [record("message", "b"), record("stop", &"a".repeat(5_000))] {
        assert_refused(client.append("chat", refused).await, Code::LimitReached);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_conversation_cannot_be_closed() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    begin_chat(&client, 0).await;
    let closed = Form { closed: true, ..Form::default() };
    for (name, form) in [("chat", closed), ("new", Form { abandon_after: 1, ..Form::default() })] {
        let closing = Append { form: Some(form), ..Append::default() };
        assert_refused(client.append(name, closing).await, Code::BadRequest);
        client.send(name, "more").await.unwrap();
    }
}
