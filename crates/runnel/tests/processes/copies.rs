//! Two copies of one client share a session and its call numbers, and neither gets the other's answer.

use runnel_client::Code;
use runnel_proto::wire::answer;

use crate::harness::wire::{self, Session};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_s_send_is_not_taken_for_a_retry_by_this_leader_or_a_later_one() {
    let mut cluster = Cluster::start(3);
    let client = cluster.client().await;
    let shard = client.locate("chat").unwrap().shard;
    let mut original = Session::open(&cluster, shard, "default").await;
    let first_answer = original.call("chat", 0, wire::send("original"));
    assert!(matches!(first_answer, Ok(answer::Kind::Sent(_))));
    original.last_number = 0;

    let try_copies = async |cluster: &Cluster| {
        for (body, salt) in [("copy", 0), ("original", 1)] {
            let mut copy = original.copy(cluster).await;
            copy.salt = salt;
            copy.start("chat", 0, Some(wire::send(body)));
            copy.socket.expect_fatal(Code::ClientCopied);
        }
        assert_eq!(original.copy(cluster).await.call("chat", 0, wire::send("original")), first_answer);
    };
    try_copies(&cluster).await;

    let leader = cluster.leader(shard).await;
    cluster.restart(leader).unwrap();
    cluster.until_whole();
    try_copies(&cluster).await;

    cluster.kill_all();
    cluster.start_all();
    cluster.until_whole();
    try_copies(&cluster).await;
    assert_eq!(read_all(&client, "chat").await.len(), 1);
}
