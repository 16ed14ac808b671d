//! `attach`, `commit` and `detach`: a conversation resumes anywhere, and the newest attach wins.

use futures_util::future::try_join_all;
use runnel_client::{Code, Position};
use runnel_proto::wire::{Empty, Reattach, Suspend, call, event, suspend};

use crate::harness::wire::Session;
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_conversation_begun_on_one_client_resumes_on_another_at_its_committed_position() {
    let cluster = Cluster::start(3);
    let (first, second) = (cluster.client().await, cluster.client().await);
    let mut hold = first.attach("chat").await.unwrap();
    assert_eq!(hold.committed(), Position::START);
    let sent = send_numbers(&first, "chat", 5).await;
    take(&mut hold, &sent[..4]).await;
    hold.commit(sent[2]).await.unwrap();
    first.abort();

    let mut hold = second.attach("chat").await.unwrap();
    assert_eq!(hold.committed(), sent[2]);
    let later = second.send("chat", "later").await.unwrap();
    take(&mut hold, &[sent[3], sent[4], later]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_position_only_advances_and_never_beyond_the_end() {
    let cluster = Cluster::start(3);
    let client = cluster.client().await;
    let sent = send_numbers(&client, "chat", 3).await;
    let hold = client.attach("chat").await.unwrap();
    assert_eq!(hold.committed(), Position::new(sent[0].life, 0));
    hold.commit(sent[1]).await.unwrap();
    hold.commit(sent[0]).await.unwrap();
    assert_refused(hold.commit(sent[2].next()).await, Code::BeyondEnd);
    assert_refused(hold.commit(Position::new(sent[0].life + 1, 1)).await, Code::BeyondEnd);
    assert_eq!(group(&client, "chat").await.committed, Some(sent[1]));

    // Commits that travel together are still judged one by one.
    let (good, bad) = (hold.commit(sent[2]), hold.commit(sent[2].next()));
    assert_refused(bad.await, Code::BeyondEnd);
    good.await.unwrap();
    assert_eq!(group(&client, "chat").await.committed, Some(sent[2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_ends_with_detach_and_with_the_connection() {
    let cluster = Cluster::start(3);
    let (operator, agent) = (cluster.client().await, cluster.named_client("agent").await);
    operator.send("chat", "hello").await.unwrap();
    agent.attach("chat").await.unwrap().detach().await.unwrap();
    assert_eq!(group(&operator, "chat").await.holder, None);

    let _hold = agent.attach("chat").await.unwrap();
    assert_eq!(group(&operator, "chat").await.holder.as_deref(), Some("agent"));
    agent.abort();
    until("nobody holds the channel", async || group(&operator, "chat").await.holder.is_none()).await;
    assert_eq!(group(&operator, "chat").await.unread, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_displaced_holder_is_told_and_stays_out_through_a_failover() {
    let mut cluster = Cluster::start(3);
    let (old, new) = (cluster.named_client("old").await, cluster.named_client("new").await);
    let mut displaced = old.attach("chat").await.unwrap();
    let mut hold = new.attach("chat").await.unwrap();
    assert_eq!(in_time("word of the loss", displaced.next()).await.unwrap_err().code(), Code::Displaced);

    let leader = cluster.leader(old.locate("chat").unwrap().shard).await;
    cluster.kill(leader).unwrap();
    let sent = old.send("chat", "hello").await.unwrap();
    assert_refused(displaced.commit(sent).await, Code::Displaced);
    drop(displaced);
    old.close().await;
    take(&mut hold, &[sent]).await;
    let group = group(&new, "chat").await;
    assert_eq!((group.holder.as_deref(), group.unread), (Some("new"), 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_displaced_holder_changes_nothing() {
    let mut cluster = Cluster::start(3);
    let client = cluster.named_client("new").await;
    let shard = client.locate("chat").unwrap().shard;
    let sent = send_numbers(&client, "chat", 2).await;
    let mut old = Session::open(&cluster, shard, "default").await;
    let token = old.attach("chat", 0);
    let mut hold = client.attach("chat").await.unwrap();
    let told = old.socket.expect(|event| match event {
        event::Kind::Interrupt(interrupt) if interrupt.token == token => interrupt.lost.clone(),
        _ => None,
    });
    assert_eq!(told.code(), Code::Displaced);

    let late_calls = |session: &mut Session| {
        let suspend = call::Kind::Suspend(Suspend {
            end: Some(suspend::End::Duration(3_600_000)),
            ..Default::default()
        });
        let (fail, reattach) =
            (call::Kind::Fail(Default::default()), call::Kind::Reattach(Reattach::default()));
        for kind in [call::Kind::Commit(sent[1]), suspend, fail, call::Kind::Resume(Empty {}), reattach] {
            let answer = session.call("chat", token, kind.clone());
            assert!(matches!(answer, Err(Code::Displaced | Code::HoldLost)), "{kind:?} got {answer:?}");
        }
        // Whatever the answer, the checks below show that it ended nobody's hold.
        let _ = session.call("chat", token, call::Kind::Detach(Empty {}));
    };
    late_calls(&mut old);

    // The fence is replicated: the same client fares no better with the next leader.
    let leader = cluster.leader(shard).await;
    cluster.kill(leader).unwrap();
    old.reopen(&cluster).await;
    late_calls(&mut old);

    let later = client.send("chat", "later").await.unwrap();
    take(&mut hold, &[sent[0], sent[1], later]).await;
    let group = group(&client, "chat").await;
    assert_eq!((group.holder.as_deref(), group.unread), (Some("new"), 3));
    assert_eq!(group.paused.unwrap_or_default(), Default::default());
}

#[tokio::test(flavor = "multi_thread")]
async fn thousands_of_holds_share_one_client_and_survive_a_failover() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let names: Vec<String> = (0..5_000).map(|number| format!("chat-{number}")).collect();
    let mut holds = try_join_all(names.iter().map(|name| client.attach(name))).await.unwrap();
    let mut exchange = async || {
        let sent = try_join_all(names.iter().map(|name| client.send(name, name.clone()))).await.unwrap();
        let mut commits = vec![];
        for ((hold, name), position) in holds.iter_mut().zip(&names).zip(sent) {
            let message = next(hold).await;
            assert!(message.position == position && message.body == name, "{name} got {message:?}");
            commits.push(hold.commit(position));
        }
        try_join_all(commits).await.unwrap();
    };
    exchange().await;
    let leader = cluster.leader(client.locate(&names[0]).unwrap().shard).await;
    cluster.kill(leader).unwrap();
    exchange().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_without_a_name_is_shown_by_its_process_and_host() {
    let cluster = Cluster::start(1);
    let client = cluster.builder().connect().await.unwrap();
    let _hold = client.attach("chat").await.unwrap();
    let holder = client.inspect("chat").await.unwrap().groups.remove(0).holder.unwrap();
    let host = holder.strip_prefix(&format!("{}@", std::process::id()));
    assert!(host.is_some_and(|host| !host.is_empty()), "{holder}");
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_that_are_dropped_become_durable_and_those_that_are_awaited_or_tagged_are_not_held_back() {
    let cluster = Cluster::start(1);
    let (client, observer) = (cluster.client().await, cluster.client().await);
    let sent = send_numbers(&client, "chat", 9).await;
    let mut hold = client.attach("chat").await.unwrap();
    take(&mut hold, &sent).await;
    // A send to another channel of the shard is answered after every commit that has been given a number.
    let shard_of = |name: &str| client.locate(name).unwrap().shard;
    let neighbour =
        (0..1_000).map(|n| n.to_string()).find(|name| shard_of(name) == shard_of("chat")).unwrap();
    let commit_all = |positions: &[Position]| {
        positions.iter().map(|&at| hold.commit(at)).collect::<Vec<_>>().pop().unwrap()
    };

    _ = futures_util::poll!(commit_all(&sent[..3]));
    client.send(&neighbour, "").await.unwrap();
    assert_eq!(group(&observer, "chat").await.committed, Some(sent[2]));

    commit_all(&sent[3..6]).tag(0);
    client.send(&neighbour, "").await.unwrap();
    assert_eq!(group(&observer, "chat").await.committed, Some(sent[5]));

    drop(commit_all(&sent[6..]));
    until("the merged commit is made", async || group(&observer, "chat").await.committed == Some(sent[8]))
        .await;
}
