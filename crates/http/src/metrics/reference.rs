//! Generates the table of `docs/reference/metrics.md` from a scrape in which every metric has a series.

use std::fmt::Write;

use runnel_proto::wire::{Lag, Topic};

use super::*;

const PAGE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference/metrics.md");
/// The page is written by hand up to this line.
const MARKER: &str =
    "<!-- The rest is generated: UPDATE_EXPECT=1 cargo test --workspace --lib reference_of_metrics -->\n";

fn full_scrape() -> Scrape {
    let counters = (COUNTERS.iter().map(|(name, _)| name).chain(SIZES.iter().map(|(_, source, _)| source)))
        .chain(&["led_calls_per_second", "input_wait_micros", "read_wait_millis"]);
    let status = NodeStatus {
        counters: counters.map(|name| (name.to_string(), 0)).collect(),
        topics: vec![TopicCensus { topic: "turns".into(), ..Default::default() }],
        replicas: vec![ReplicaStatus { lags: vec![Lag::default()], ..Default::default() }],
        ..Default::default()
    };
    let groups = vec![Default::default()];
    let topic = Topic { name: "turns".into(), holds_turns: true, groups, ..Default::default() };
    Scrape {
        state: "serving",
        status: Some(Arc::new(status)),
        cluster: Arc::new(Cluster { topics: vec![topic], ..Default::default() }),
        disk: Some((0.0, 0.0)),
        stream_requests: BTreeMap::from([(200, 0)]),
        http: Figures { connections: 0, reads: 0, unwritten_bytes: 0, cuts: 0 },
        key_file: KeyFile::default(),
        audit: AuditCounts::default(),
        has_refused_tls_files: false,
        certificate_time_left: None,
        backlogs_by_topic: BTreeMap::new(),
        worker_times: WorkerTimes { busy: vec![Duration::ZERO], ..Default::default() },
    }
}

#[test]
fn the_reference_of_metrics_is_current() {
    let (mut registry, mut scraped) = (Registry::default(), String::new());
    registry.register_collector(Box::new(full_scrape()));
    text::encode(&mut scraped, &registry).unwrap();

    let mut rows_by_type = BTreeMap::<&str, BTreeMap<String, String>>::new();
    for family in scraped.split("# HELP runnel_").skip(1) {
        let [help, kind, series, ..] = family.lines().collect::<Vec<_>>()[..] else {
            panic!("give this metric a series in `full_scrape`: {family}");
        };
        let (name, help) = help.split_once(' ').unwrap();
        let kind = kind.rsplit_once(' ').unwrap().1;
        let name = if kind == "counter" { format!("{name}_total") } else { name.to_owned() };
        let labels = series.split(['{', ',']).skip(1).filter_map(|pair| pair.split_once('='));
        let labels: Vec<_> = labels.map(|(label, _)| format!("`{label}`")).collect();
        let by = if labels.is_empty() { String::new() } else { format!(" by {}", labels.join(", ")) };
        let row = format!("| `{name}`{by} | {help} |\n");
        rows_by_type.entry(kind).or_default().insert(name, row);
    }

    let page = std::fs::read_to_string(PAGE).unwrap();
    let mut expected = format!("{}{MARKER}", page.split_once(MARKER).unwrap().0);
    for (kind, rows) in rows_by_type {
        let rows: String = rows.into_values().collect();
        write!(expected, "\n## A node's {kind}s\n\n| Name | Meaning |\n|---|---|\n{rows}").unwrap();
    }
    expect_test::expect_file![PAGE].assert_eq(&expected);
}
