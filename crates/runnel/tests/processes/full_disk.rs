//! Nodes on disks so small that unread messages fill them.

use runnel_client::{Code, Failure, NEVER, Start, TopicChange};

use crate::harness::isolation::isolated;
use crate::harness::*;

const DISK_BYTES: usize = 512 << 20;
const BODY_BYTES: usize = 512 << 10;

#[tokio::test(flavor = "multi_thread")]
async fn a_nearly_full_disk_refuses_sends_but_not_commits_or_reads_and_recovers_by_itself() {
    // Only an empty mount point stays behind, with the build's other files.
    let root = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("small-disks");
    isolated(async |namespaces| {
        namespaces.mount_disk(&root, DISK_BYTES);
        (1..=3).for_each(|node| namespaces.mount_disk(&root.join(format!("node-{node}")), DISK_BYTES));
        let mut cluster = Cluster::start_with(3, |options| options.data = Some(root.clone()));
        let client = cluster.client().await;
        let bulk = TopicChange { idle: Some(NEVER), history: Some(1_000), ..topic("bulk") };
        client.create_topic(bulk).await.unwrap();
        let channel = ("bulk", "chat");
        let small_talk = send_numbers(&client, "small-talk", 3).await;

        let mut sent = vec![];
        let refusal = loop {
            match client.send(channel, random_body(BODY_BYTES)).await {
                Ok(position) => sent.push(position),
                failed => break failed,
            }
            assert!(sent.len() * BODY_BYTES < DISK_BYTES, "the disks took more than they hold");
        };
        assert_refused(refusal, Code::DiskFull);
        assert!(
            sent.len() * BODY_BYTES > DISK_BYTES / 4,
            "the disks were full after {} messages",
            sent.len()
        );

        let says_so = async || {
            let status = cluster.run("cluster status").await.ok();
            ["does not serve", "refuse sends", "short of disk space", "Grow the disk"]
                .iter()
                .all(|it| status.contains(it))
        };
        until("status says why, and what to do", says_so).await;

        // Nothing has been freed yet, and all but sending works, a restart included.
        assert_eq!(positions(&client.read(channel, Start::Oldest, 1).await.unwrap().messages), sent[..1]);
        commit(&client, "small-talk", small_talk[1]).await;
        let leader = cluster.leader(client.locate(channel).unwrap().shard).await;
        cluster.restart(leader).unwrap();
        cluster.until_whole();
        let mut hold = client.attach(channel).await.unwrap();
        for part in sent.chunks(32) {
            take(&mut hold, part).await;
            hold.commit(part[part.len() - 1]).await.unwrap();
        }

        // The room comes back, and not just a crack of it.
        let mut last = sent[sent.len() - 1];
        for _ in 0..sent.len() / 2 {
            let accepted = async || match client.send(channel, random_body(BODY_BYTES)).await {
                Err(Failure::Refused(error)) if error.code() == Code::DiskFull => None,
                outcome => Some(outcome.unwrap()),
            };
            assert_eq!(until_some("a send is accepted", accepted).await, last.next());
            last = last.next();
        }
        take(&mut client.attach("small-talk").await.unwrap(), &small_talk[2..]).await;
    })
    .await;
}
