//! `runnel bench` on the scenarios that are short enough, and `runnel check` on the histories that they leave.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;

use crate::harness::program::{Running, run, runnel};
use crate::harness::*;

/// Runs a scenario, has its history judged, and returns its figures.
fn bench_and_check(scenario: &str, scale: f64) -> Value {
    let _turn = Turn::wait();
    let folder = tempfile::tempdir().unwrap();
    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../bench/scenarios/{scenario}.toml"));
    let mut bench = runnel(&format!("bench --scale {scale} --seed 1 --json --history run.history"));
    let printed = Running::start(bench.arg(file).current_dir(&folder)).end_by_itself().ok();
    Running::start(runnel("check run.history").current_dir(&folder)).end_by_itself().ok();
    serde_json::from_str(printed.lines().last().unwrap()).unwrap()
}

#[test]
fn smoke_delivers_through_a_killed_leader_with_no_violation() {
    let figures = bench_and_check("smoke", 1.0);
    assert_eq!((figures["nodes"].as_u64(), figures["violations"].as_u64()), (Some(3), Some(0)));
    assert!(figures["delivered_per_s"].as_f64().unwrap() > 0.0, "{figures}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_minute_of_chaos_breaks_no_promise() {
    let figures = bench_and_check("chaos-short", 0.1);
    assert_eq!(figures["violations"], 0);
    assert!(figures["faults"].as_u64().unwrap() > 0, "{figures}");
}

/// Runs a scenario with three nodes and four agents, given the rest of its file, and returns its figures.
fn bench_inline(rest: &str) -> Value {
    let _turn = Turn::wait();
    let folder = tempfile::tempdir().unwrap();
    let head = "nodes = 3\nagents = 4\ncores = { brokers = 4, generator = 2 }\nwarm_up = \"1s\"\n";
    fs::write(folder.path().join("inline.toml"), format!("{head}{rest}")).unwrap();
    let printed =
        Running::start(runnel("bench inline.toml --json").current_dir(&folder)).end_by_itself().ok();
    serde_json::from_str(printed.lines().last().unwrap()).unwrap()
}

#[test]
fn a_long_outage_is_named_by_status_and_a_majority_serves_around_it() {
    // Node 3 is down throughout. Node 2 is then down for 16 s, and must come back unaided.
    let figures = bench_inline(
        r#"
        measure = "44s"
        judges_availability = true
        faults = [
            { at = "0s", do = "kill", node = 3, for = "44s" },
            { at = "14s", do = "kill", node = 2, for = "16s" },
        ]
        [classes.talking]
        channels = 100
        attached = true
        activities.messages = { do = "send", per_s = 100 }
        "#,
    );
    let judged = &figures["availability"];
    assert_eq!(figures["violations"], 0);
    assert!(
        judged["service_beside_a_fault"].as_u64() > Some(0) && judged["outages_named"].as_u64() > Some(0),
        "{judged}"
    );
}

#[test]
fn an_attach_is_not_charged_for_its_own_agents_freeze_but_is_for_the_wait_before() {
    // The nodes are paused so that the attaches are certain to be unanswered when their agents freeze.
    let figures = bench_inline(
        r#"
        measure = "21s"
        faults = [
            { at = "0s", do = "pause", node = "all", for = "6s" },
            { at = "5s", do = "freeze_agents", agents = 4, for = "15s" },
        ]
        [classes.talking]
        channels = 100
        attached = true
        activities.moves = { do = "take_over", per_s = 50, arrivals = "even", from = "2s", to = "3s" }
        "#,
    );
    let longest = figures["attach_max_ms"].as_f64().unwrap();
    assert!((2_000.0..15_000.0).contains(&longest), "the longest attach took {longest} ms");
    assert_eq!(figures["attach_max_ms_by_kind"]["pause"], longest);
}

#[test]
fn every_channel_of_a_surge_is_measured_apart_from_the_live_messages() {
    let figures = bench_inline(
        r#"
        measure = "10s"
        [classes.surging]
        channels = 2_000
        attached = true
        [classes.surging.activities.suspensions]
        do = "suspend"
        per_s = 2_000
        arrivals = "even"
        pick = "in_turn"
        to = "1s"
        until = "9s"
        waiting = 5
        "#,
    );
    assert_eq!((figures["wakes"].as_u64(), figures["timed_messages"].as_u64()), (Some(2_000), Some(0)));
    let figure = |key: &str| figures[key].as_f64().unwrap();
    assert!((figure("wake_p99_ms")..1e9).contains(&figure("wake_backlog_max_ms")), "{figures}");
}

#[test]
#[cfg(target_os = "linux")]
fn parts_meet_and_their_results_merge_with_what_a_meter_read() {
    let (cluster, folder) = (Cluster::start(3), tempfile::tempdir().unwrap());
    let start = |command: &mut Command| Running::start(command.current_dir(&folder));
    let mut meter = start(runnel("bench --meter").args(cluster.nodes().map(|node| cluster.folder(node))));
    let mut usage = meter.read_until("until");

    let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/scenarios/smoke.toml");
    let outside = r#"outside=[{ at = "1s", for = "1s", nodes = [1], what = "nothing" }]"#;
    let part = |part| {
        let words =
            format!("bench --scale 0.1 --set faults=[] --part {part}/2 --meet test --save {part}.json");
        start(runnel(&words).args(["--servers", &cluster.servers(), "--set", outside]).arg(&file))
    };
    for running in [1, 2].map(part) {
        running.end_by_itself().ok();
    }
    meter.signal(Signal::TERM);
    usage += &meter.end_by_itself().stdout;
    fs::write(folder.path().join("usage"), usage).unwrap();

    let printed = start(&mut runnel("bench --merge 2.json 1.json --usage usage --json")).end_by_itself().ok();
    let figures: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    assert_eq!(figures["fault_log"][0]["what"], "nothing");
    for figure in ["broker_cores", "packets_per_msg", "longest_stall_ms"] {
        assert!(figures[figure].as_f64().unwrap() > 0.0, "{figure} in {figures}");
    }
    part(1).end_by_itself().failed(1, "another run has used --meet test");
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_are_missing_are_named() {
    run(&mut runnel("bench missing.toml")).await.failed(1, "missing.toml");
    run(&mut runnel("check missing.history")).await.failed(1, "missing.history");
}

/// Runs a tiny version of a cold scenario, with 8,100 messages in 200 conversations and a delay for each read.
#[cfg(target_os = "linux")]
fn bench_cold(scenario: &str, groups: &[&str]) -> Value {
    let _turn = Turn::wait();
    let mut bench = runnel("bench --scale 0.001 --json --set agents=4 --set measure=5s");
    let channels = 200_000 / groups.len();
    let sizes =
        groups.iter().map(|it| format!("conversations.{it}={{channels={channels},messages=[40,41]}}"));
    for setting in sizes.chain(["clients=6", "read_back=1", "read_delay=100us"].map(String::from)) {
        bench.args(["--set", &format!("cold.{setting}")]);
    }
    bench.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../bench/scenarios/{scenario}.toml")));
    let printed = Running::start(&mut bench).end_by_itself().ok();
    let figures: Value = serde_json::from_str(printed.lines().last().unwrap()).unwrap();
    assert!(figures["violations"] == 0 && figures["cold_read_back"] == 200, "{figures}");
    figures
}

#[test]
#[cfg(target_os = "linux")]
fn cold_replays_give_what_was_stored() {
    let figures = bench_cold("cold-replay", &["all"]);
    assert!(
        figures["replays_failed"] == 0 && figures["replay_bytes_per_s"].as_f64() > Some(0.0),
        "{figures}"
    );
    assert!(figures["counters"]["message_reads"].as_u64() > Some(0), "{figures}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_cold_drain_gives_what_was_stored() {
    let figures = bench_cold("cold-drain", &["hot", "talking"]);
    assert!(figures["drains_failed"] == 0 && figures["drained_messages"].as_u64() > Some(0), "{figures}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_node_that_is_rebuilt_from_cold_disks_has_what_was_stored() {
    let figures = bench_cold("cold-rebuild", &["hot", "talking"]);
    assert!(figures["rebuild_bytes_per_s"].as_f64() > Some(0.0), "{figures}");
}
