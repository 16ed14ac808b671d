//! What the client library makes of a closed channel.

use futures_util::TryStreamExt;
use runnel_client::{Code, HoldEvent, Pool};

use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_ends_once_after_the_last_message_through_failovers_and_goes_on_after_a_deletion() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let shard = client.locate("chat").unwrap().shard;
    let mut hold = client.attach("chat").await.unwrap();
    let sent = send_numbers(&client, "chat", 5).await;
    assert_eq!(client.close_channel("chat").await.unwrap(), sent[4]);
    take(&mut hold, &sent[..2]).await;

    cluster.kill_all();
    cluster.start_all();
    let rest: Vec<_> = in_time("the stream ends", (&mut hold).try_collect()).await.unwrap();
    assert_eq!(positions(&rest), sent[2..]);
    assert_refused(client.send("chat", "late").await, Code::ChannelClosed);

    let leader = cluster.leader(shard).await;
    cluster.kill(leader).unwrap();
    hold.commit(sent[4]).await.unwrap();
    assert_eq!(client.close_channel("chat").await.unwrap(), sent[4]);
    client.delete("chat", false).await.unwrap();
    let reborn = client.send("chat", "again").await.unwrap();
    take(&mut hold, &[reborn]).await;
    client.close_channel("chat").await.unwrap();
    assert_eq!(in_time("it ends", hold.next_event()).await, HoldEvent::Finished(reborn));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_channel_and_a_loan_end_too() {
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    let mut hold = client.attach("empty").await.unwrap();
    assert_eq!(client.close_channel("empty").await.unwrap().seq, 0);
    let ending = in_time("it ends", hold.next()).await;
    assert_eq!(ending.unwrap_err().code(), Code::ChannelClosed);

    let sent = send_numbers(&client, "job", 2).await;
    client.close_channel("job").await.unwrap();
    let mut worker = client.join(Pool::new()).unwrap();
    let mut loan = in_time("it is lent", worker.next()).await.unwrap();
    let all: Vec<_> = in_time("it ends", (&mut loan).try_collect()).await.unwrap();
    assert_eq!(positions(&all), sent);
    loan.commit(sent[1]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn consume_says_whether_its_channel_was_abandoned() {
    use crate::harness::program::{run, runnel};
    use runnel_client::{Append, Form, NodeId, wire};
    let cluster = Cluster::start(1);
    let client = cluster.client().await;
    for (name, closed) in [("finished", true), ("abandoned", false)] {
        let append = Append {
            messages: vec![wire::Send { body: "Once".into(), headers: Vec::new() }],
            form: Some(Form { closed, abandon_after: 1, ..Form::default() }),
            ..Append::default()
        };
        client.append(name, append).await.unwrap();
        let ended = run(&mut runnel(&format!(
            "consume {name} --deadline 60s --servers {}",
            cluster.address(NodeId(1))
        )))
        .await;
        assert_eq!(ended.stderr.contains("was abandoned"), !closed, "{ended:?}");
        assert!(ended.ok().contains("Once"));
    }
}
