//! The light generator of `runnel bench`: it follows faults, ends under overload, and can find a violation.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::harness::program::{Running, runnel};
use crate::harness::*;

/// A scenario that is shipped, with 6,000 channels and a two-hundredth of its rate.
fn small(scenario: &str, settings: &[&str]) -> Command {
    let mut bench = runnel("bench --json --scale 0.005 --set agents=10 --set warm_up=1s");
    bench.args(["--set", "cores = { brokers = 4, generator = 2 }"]);
    bench.args(settings.iter().flat_map(|setting| ["--set", setting]));
    bench.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../bench/scenarios/{scenario}.toml")));
    bench
}

fn figures_of(bench: &mut Command) -> Value {
    let _turn = Turn::wait();
    serde_json::from_str(Running::start(bench).end_by_itself().ok().lines().last().unwrap()).unwrap()
}

fn assert_all_arrived(figures: &Value) {
    let count = |key: &str| figures[key].as_u64().unwrap();
    assert_eq!(["violations", "sends_failed", "never_delivered"].map(count), [0; 3], "{figures}");
    assert!(count("timed_messages") > 0 && count("faults") == count("faults_planned"), "{figures}");
}

#[test]
#[cfg(target_os = "linux")]
fn every_token_arrives_through_kills_pauses_and_cuts_with_tls_and_access_tokens() {
    let faults = r#"faults = [
        { at = "1s", do = "kill", node = "leader", for = "1s" },
        { at = "5s", do = "pause", node = 1, for = "2s" },
        { at = "8s", do = "isolate", node = 2, for = "5s" },
        { at = "14s", do = "partition", node = 3, for = "2s" },
        { at = "17s", do = "restart", node = "all" },
    ]"#;
    let figures = figures_of(&mut small("tokens-secure", &["measure=20s", "light.hot_shard=0.3", faults]));
    assert_all_arrived(&figures);
    assert!(figures["calls"]["reattach"].as_u64() > Some(0), "{figures}");
    // A body of 100 B goes to three nodes and a holder.
    assert!(figures["network_bytes_per_msg"].as_f64() > Some(400.0), "{figures}");
}

#[test]
fn every_message_is_committed_while_a_zone_is_killed_and_a_node_joins() {
    let faults = r#"faults = [
        { at = "1s", do = "kill", node = { zone = 1 }, for = "2s" },
        { at = "4s", do = "join" },
    ]"#;
    let settings =
        ["nodes=6", "zones=3", "measure=10s", "steps=[4]", r#"serve_args=["--shards=12"]"#, faults];
    let figures = figures_of(&mut small("chat-capacity", &settings));
    assert_all_arrived(&figures);
    assert_eq!(figures["calls"]["commit"], figures["calls"]["send"]);
    // Two copies of each body, of 512 B on average, go to other zones.
    assert!(figures["zone_bytes_per_msg"]["between_nodes"].as_f64() > Some(200.0), "{figures}");
}

#[test]
#[cfg(target_os = "linux")]
fn every_token_arrives_while_one_zone_loses_packets_and_another_syncs_slowly() {
    let faults = r#"faults = [
        { at = "0s", do = "lose_packets", node = { zone = 1 }, on_and_off = "1s", for = "4s" },
        { at = "0s", do = "slow_syncs", node = { zone = 2 }, for = "4s" },
    ]"#;
    assert_all_arrived(&figures_of(&mut small("gray-zone", &["nodes=3", "measure=6s", faults])));
}

#[test]
fn every_token_arrives_while_a_node_loses_most_of_its_time() {
    let faults = r#"faults = [{ at = "0s", do = "stutter", node = 2, loss = 0.8, for = "3s" }]"#;
    let figures = figures_of(&mut small("tokens", &["measure=4s", faults]));
    assert_all_arrived(&figures);
    assert_eq!(figures["fault_log"][0]["kind"], "stutter");
}

#[test]
fn every_token_arrives_and_every_shard_serves_while_shards_split_and_a_node_is_killed() {
    let faults = r#"faults = [
        { at = "0s", do = "split", node = "all" },
        { at = "1s", do = "kill", node = 2, for = "1s" },
        { at = "3s", do = "split", node = 1 },
    ]"#;
    let settings = ["measure=8s", "judges_availability=true", r#"serve_args=["--shards=3"]"#, faults];
    let figures = figures_of(&mut small("tokens", &settings));
    assert_all_arrived(&figures);
    assert!(figures["fault_log"][0]["what"].as_str().unwrap().contains("shard 3"), "{figures}");
}

#[test]
fn events_are_packed_between_zones_and_arrive_through_splits_kills_and_pauses() {
    let faults = r#"faults = [
        { at = "1s", do = "split", node = "all" },
        { at = "2s", do = "kill", node = 2, for = "1s" },
        { at = "5s", do = "pause", node = 1, for = "4s" },
        { at = "10s", do = "restart", node = 3 },
    ]"#;
    let settings =
        ["nodes=3", "warm_up=3s", "measure=14s", r#"serve_args=["--shards=3", "--always-pack"]"#, faults];
    assert_all_arrived(&figures_of(&mut small("tokens-events", &settings)));

    // A body has 135 B on average. Without zones it goes whole, though agents could unpack it.
    let [apart, together] = ["zones=3", "zones=0"].map(|zones| {
        let always = r#"serve_args=["--always-pack"]"#;
        figures_of(&mut small("tokens-events", &["nodes=3", zones, "warm_up=4s", "measure=4s", always]))
    });
    let sent = |figures: &Value, counter: &str| {
        figures["counters"][counter].as_f64().unwrap() / figures["counters"]["sends"].as_f64().unwrap()
    };
    assert!(
        sent(&apart, "bytes_from_clients") < 135.0 && sent(&apart, "bytes_to_clients") < 135.0,
        "{apart}"
    );
    assert!(
        sent(&together, "bytes_from_clients") > 170.0 && sent(&together, "bytes_to_other_zones") == 0.0,
        "{together}"
    );
}

#[test]
fn a_split_that_waits_for_a_majority_does_not_keep_the_nodes_from_being_healed() {
    let faults = r#"faults = [
        { at = "0s", do = "kill", node = 1, for = "2s" },
        { at = "0s", do = "kill", node = 2, for = "2s" },
        { at = "0s", do = "split", node = 3 },
    ]"#;
    let figures = figures_of(&mut small("tokens", &["measure=5s", r#"serve_args=["--shards=3"]"#, faults]));
    assert_all_arrived(&figures);
    assert!(figures["fault_log"][2]["what"].as_str().unwrap().contains("shard"), "{figures}");
}

#[test]
fn the_client_library_can_offer_the_same_scenario() {
    assert_all_arrived(&figures_of(&mut small("tokens-secure", &["measure=2s", "generator=library"])));
}

#[test]
fn what_could_not_be_sent_in_time_counts_as_failed_and_as_an_infinite_wait() {
    let faults = r#"faults = [{ at = "0s", do = "pause", node = "all", for = "8s" }]"#;
    let figures =
        figures_of(&mut small("tokens", &["measure=9s", "steps=[1]", "limits.deadline=5s", faults]));
    assert!(figures["sends_failed"].as_u64() > Some(10_000), "{figures}");
    assert_eq!(figures["sends_failed"], figures["never_delivered"]);
    assert_eq!((figures["deliver_p99_ms"].as_f64(), figures["capacity_per_s"].as_f64()), (Some(1e9), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_message_that_the_generator_never_sent_fails_the_run() {
    let cluster = Cluster::start(1);
    let settings = ["measure=5s", "limits.patience=5s"];
    let mut bench = Running::start(small("tokens", &settings).args(["--servers", &cluster.servers()]));
    let client = cluster.builder().connect().await.unwrap();
    bench.read_errors_until("warming up");
    let held = client.list("chat", "").next_page().await.unwrap().unwrap().remove(0);
    let channel = runnel_client::Channel::new(held.name).in_topic("chat");
    client.send(channel, vec![0; 100]).await.unwrap();
    let ended = bench.end_by_itself();
    assert!(ended.stdout.contains("a body of 100 bytes was never sent to this channel"), "{}", ended.stdout);
    ended.failed(1, "");
}
