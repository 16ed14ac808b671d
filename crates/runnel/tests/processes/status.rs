//! Promise 12: the command line, the console and the metrics all say which shards do not serve, why, and what to do.

use std::net::SocketAddr;

use runnel_client::NodeId;
use serde_json::{Value, json};

use crate::harness::web::{Scrape, probe, request, watched_cluster};
use crate::harness::*;

async fn report(cluster: &Cluster) -> Value {
    cluster.run("cluster status --json").await.json()
}

/// What the console shows, or null until its first survey has ended.
fn console(address: SocketAddr) -> Value {
    let response = request(address, "GET /api/cluster", &[("Runnel-Console", "1")], "").unwrap();
    serde_json::from_str(&response.body).ok().filter(|_| response.status == 200).unwrap_or_default()
}

fn stopped_for(cause: &str, address: SocketAddr) -> f64 {
    let series = format!("runnel_stopped_shards{{cause=\"{cause}\"}}");
    Scrape::of(&[address]).0.iter().filter(|(name, _)| *name == series).map(|&(_, count)| count).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn when_all_nodes_stop_and_two_return_everything_names_the_shards_and_the_command_that_mends_them() {
    let (mut cluster, http) = watched_cluster(3);
    let client = cluster.client().await;
    client.send("chat", "hello").await.unwrap();
    cluster.nodes().for_each(|node| cluster.kill(node).unwrap());
    [1, 2].into_iter().for_each(|node| cluster.start_node(NodeId(node)).unwrap());
    for address in &http[..2] {
        until("the node waits", async || probe(*address, "/readyz") == Some((503, "waiting".into()))).await;
    }

    let causes = json!([{ "cause": "waiting", "nodes": [1, 2] }, { "cause": "down", "nodes": [3] }]);
    let named = async || Some(report(&cluster).await).filter(|it| it["problems"][0]["causes"] == causes);
    let named = until_some("status gives the causes", named).await;
    let problem = &named["problems"][0];
    assert_eq!((&named["healthy"], &problem["shards"]), (&json!(false), &json!([1, 2, 3, 4])));

    let summary = problem["summary"].as_str().unwrap();
    let vouches = [1, 2].map(|node| format!("node vouch {}", cluster.address(NodeId(node))));
    let leads_with_it = async || {
        let text = cluster.run("cluster status").await.ok();
        let lead = text.split("NODE ").next().unwrap();
        ["does not serve 4 of its 4 shards", summary, &vouches[0], &vouches[1]]
            .iter()
            .all(|it| lead.contains(it))
    };
    until("status leads with the problem and its remedy", leads_with_it).await;
    cluster.run("cluster wait --timeout 1s").await.failed(1, "Shards 1-4 have no leader");
    until("the console says the same", async || console(http[0])["problems"][0]["summary"] == summary).await;
    assert_eq!(console(http[0])["healthy"], false);
    until("the metrics count them and the control group", async || stopped_for("waiting", http[0]) == 5.0)
        .await;

    for vouch in &vouches {
        cluster.run(vouch).await.ok();
    }
    client.send("chat", "again").await.unwrap();
    let is_degraded = async || cluster.run("cluster status").await.ok().contains("but every shard serves");
    until("status says that every shard serves", is_degraded).await;
    until("the metrics agree", async || Scrape::of(&http[..2]).sum("stopped_shards") == 0.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_not_healthy_while_a_node_waits_to_join_it() {
    // A node that runs alone admits no other.
    let (mut cluster, http) = watched_cluster(1);
    until("it is healthy", async || report(&cluster).await["healthy"] == true).await;
    let joiner = cluster.add_node().unwrap();

    let summary = format!("The node at {} is waiting to join.", cluster.address(joiner));
    let named = async || Some(report(&cluster).await).filter(|it| it["problems"][0]["summary"] == summary);
    let named = until_some("status names the joiner", named).await;
    assert_eq!(named["healthy"], false);
    assert!(named["problems"][0]["remedies"][0].as_str().unwrap().contains("with `--join"), "{named}");
    // Without the joiner, this would end with success after 1.5 s.
    cluster.run("cluster wait --timeout 3s").await.failed(1, "the cluster is not ready");
    until("the console says the same", async || console(http[0])["problems"][0]["summary"] == summary).await;
    until("the metrics count it", async || Scrape::of(&http).sum("waiting_joiners") > 0.0).await;

    cluster.switch_to_join(NodeId(1), PATIENCE).unwrap();
    cluster.vouch(NodeId(1));
    assert_eq!(cluster.status(joiner).await.node, joiner.0);
    cluster.join().await;
    cluster.until_even(3).await;
    until("it is healthy again", async || report(&cluster).await["healthy"] == true).await;
}
