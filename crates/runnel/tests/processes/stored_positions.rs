//! A restore gives a lost message's position to a new one. No condition or bound that names the first is met by the second.

use std::time::Duration;

use runnel_client::wire::Effects;
use runnel_client::{Append, Code, Follow, FollowStart, HoldEvent, Position, Token};

use crate::harness::history::History;
use crate::harness::*;

/// Gives the position of a message that was kept, and the next, which a lost and then a new message have had.
async fn given_out_twice() -> (History, Position, Position) {
    let mut history = History::begin();
    let kept = history.cluster.client().await.send("chat", "kept").await.unwrap();
    history.back_up().await;
    let lost = history.cluster.client().await.send("chat", "lost").await.unwrap();
    history.restore("").await;
    assert_eq!(history.cluster.client().await.send("chat", "new").await.unwrap(), lost);
    (history, kept, lost)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_meets_a_new_message_s_position_only_with_its_generation() {
    let (history, kept, lost) = given_out_twice().await;
    let client = history.cluster.client().await;
    let generation = client.inspect("chat").await.unwrap().generation;
    let trim = |through| Some(Effects { group: None, trim_through: Some(through) });
    for append in [
        Append { expected_last: Some(lost), ..Append::default() },
        Append { expected_unread: Some(lost), ..Append::default() },
        Append { effects: trim(lost), ..Append::default() },
    ] {
        let named = |generation| Append { expected_generation: Some(generation), ..append.clone() };
        assert_refused(client.append("chat", append.clone()).await, Code::NotHeld);
        assert_refused(client.append("chat", named(0)).await, Code::WrongPosition);
        client.append("chat", named(generation)).await.unwrap();
        client.append("chat", named(runnel_client::ANY_GENERATION)).await.unwrap();
    }
    client.append("chat", Append { expected_unread: Some(kept), ..Append::default() }).await.unwrap();
    let create = Append { expected_last: Some(Position::START), ..Append::default() };
    assert_refused(client.append("chat", create).await, Code::WrongPosition);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_skip_takes_a_new_message_only_with_its_generation() {
    let (history, kept, lost) = given_out_twice().await;
    let client = history.cluster.client().await;
    client.skip("chat", kept).await.unwrap();
    assert_refused(client.skip("chat", lost).await, Code::NotHeld);
    let info = client.inspect("chat").await.unwrap();
    assert_eq!((info.groups[0].unread, info.last), (1, Some(lost)));
    history.run(&format!("channel skip chat {lost} --generation {}", info.generation)).await.ok();
    assert_eq!(client.inspect("chat").await.unwrap().groups[0].unread, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_commits_a_new_message_only_once_it_has_given_it() {
    let (history, kept, lost) = given_out_twice().await;
    let client = history.cluster.client().await;
    let mut hold = client.attach("chat").await.unwrap();
    assert_refused(hold.commit(lost).await, Code::NotHeld);
    assert_refused(hold.commit_and_suspend_for(lost, Duration::ZERO).await, Code::NotHeld);
    hold.commit(kept).await.unwrap();
    assert_eq!(client.inspect("chat").await.unwrap().groups[0].unread, 1);
    assert_eq!(hold.next().await.unwrap().position, lost);
    // What was taken before a hand-back counts too.
    hold.suspend_for(Duration::MAX).await.unwrap();
    assert!(matches!(hold.next_event().await, HoldEvent::HandedBack(_)));
    hold.commit(lost).await.unwrap();

    let hold = client.attach("chat").await.unwrap();
    hold.commit(lost).await.expect("it changes nothing");
    let later = client.send("chat", "later").await.unwrap();
    assert_refused(hold.commit_stored(later, 0).await, Code::NotHeld);
    hold.commit_stored(later, client.inspect("chat").await.unwrap().generation).await.unwrap();
    assert_eq!(client.inspect("chat").await.unwrap().groups[0].unread, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lease_passes_a_new_message_only_with_its_generation() {
    let (history, kept, lost) = given_out_twice().await;
    let client = history.cluster.client().await;
    let held = client.lease("chat", Duration::from_secs(600)).await.unwrap();
    let lease = client.leased("chat", Token(held.token));
    let after = |position| Follow {
        start: Some(FollowStart::After(position)),
        round: held.round,
        ..Follow::default()
    };
    assert_refused(lease.follow(after(lost)).await, Code::NotHeld);
    assert_refused(lease.commit(lost).await, Code::NotHeld);
    let followed = lease.follow(after(kept)).await.unwrap();
    assert_eq!(followed.messages.len(), 1);
    lease.in_generation(followed.generation).follow(after(lost)).await.unwrap();
    lease.in_generation(followed.generation).commit(lost).await.unwrap();
    assert_eq!(client.inspect("chat").await.unwrap().groups[0].unread, 0);
}
