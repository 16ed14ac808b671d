//! Leaders leave a node that loses packets, and a zone that is drained, and later come back.

use runnel_client::{NodeId, ReplicaRole};

use crate::harness::*;

const REFUSED: i32 = 3;

async fn shards_led_by(cluster: &Cluster, node: NodeId) -> usize {
    cluster.status(node).await.replicas.iter().filter(|replica| replica.role() == ReplicaRole::Leader).count()
}

#[tokio::test(flavor = "multi_thread")]
#[cfg(target_os = "linux")]
async fn a_node_that_loses_packets_is_named_and_leads_nothing_until_that_has_ended() {
    isolation::isolated(async |network| {
        let (cluster, node) = (Cluster::start(3), NodeId(2));
        let traffic = Traffic::start(&cluster).await;
        // Only its peers can see this loss.
        network.lose_on_the_way_to(cluster.address(node).ip(), 5);
        until("the node has handed its shards over, and status says why", async || {
            shards_led_by(&cluster, node).await == 0
                && cluster.run("cluster status").await.stdout.contains("Node 2 has been losing packets")
        })
        .await;
        network.heal();
        until("the loss is over", async || !cluster.status(node).await.shows("losing_packets")).await;
        until("the node leads again", async || shards_led_by(&cluster, node).await > 0).await;
        traffic.finish().await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_zone_is_drained_of_leaders_and_gets_them_back() {
    let (cluster, node) = (Cluster::start_sharded(3, 6, 3), NodeId(1));
    let traffic = Traffic::start_light(&cluster).await;
    cluster.run("cluster drain --zone mars").await.failed(REFUSED, "no node is in zone mars");

    assert!(cluster.run("cluster drain --zone zone-1").await.ok().contains("Zone zone-1 is drained"));
    assert!(cluster.run("cluster status").await.stdout.contains("its zone is drained"));
    cluster.run("cluster wait").await.ok();
    until("the node leads nothing", async || shards_led_by(&cluster, node).await == 0).await;

    cluster.run("cluster undrain --zone zone-1").await.ok();
    until("the node leads again", async || shards_led_by(&cluster, node).await >= 2).await;
    traffic.finish().await;
}
