//! `/metrics`: this node alone, from one status. The series grow with topics and with the nodes that it shares
//! shards with, and never with channels, clients or shards. `docs/reference/metrics.md` is generated from the help texts here.

#[cfg(test)]
mod reference;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use runnel_auth::KeyFile;
use runnel_client::diagnosis::{Cause, Diagnosis};
use runnel_client::{Cluster, NodeStatus, ReplicaRole, ReplicaStatus};
use runnel_node::{AuditCounts, WorkerTimes};
use runnel_proto::timing::BOUNDS;
use runnel_proto::wire::{PoolCensus, Timing, TopicCensus};

use crate::backlogs::{Backlog, Backlogs};
use crate::listener::{ConnectionTable, Figures};
use crate::roles::Role;
use crate::streams::Tally;
use crate::{Config, probes};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The node's counters that are promised to operators. The others, in `runnel node status`, may change.
const COUNTERS: &[(&str, &str)] = &[
    ("sends", "Messages acknowledged."),
    ("commits", "Commit calls acknowledged. Each may cover many messages."),
    ("committed_messages", "Messages that commits have moved their groups past."),
    ("live_deliveries", "Messages pushed to a holder that was caught up."),
    ("backlog_deliveries", "Messages pushed after waiting."),
    ("births", "Channels created."),
    ("deaths", "Channels deleted or expired. Expiries while a shard has no leader are missed."),
    ("suspensions", "Suspensions. They are not failures."),
    ("failures", "Calls of `fail`."),
    ("displacements", "Holds ended by a newer attach."),
    ("loans", "Channels lent to members of pools."),
    ("overruns", "Loans recalled at their deadlines."),
    ("abandoned_loans", "Loans ended because their workers had died."),
    ("repeats", "Retries that were answered with their first outcome."),
    ("quota_refusals", "Calls, requests and connections refused for a subject's quota."),
    ("shed", "Calls refused for overload or a full disk."),
    ("cancelled_reads", "Reads that the disk was spared, because nobody awaited them or it was too late."),
    ("cold_messages", "Messages moved to the bucket, on their leader."),
    ("cold_bytes", "Bytes moved to the bucket."),
    ("cold_reads", "Reads that needed the bucket."),
    ("cold_failures", "Reads from the bucket and uploads to it that have failed."),
    ("late_reads", "Reads, listings and follows refused because the disk could not do them in time."),
    ("refused_tokens", "Native connections and renewals refused for a missing, bad or expired access token."),
    ("forbidden", "Calls that an access token did not grant."),
    ("relays", "Clients' connections that this node has relayed to another."),
    ("relay_failures", "Requests for a relay whose target this node could not reach."),
    ("relayed_bytes", "Bytes relayed, in both directions."),
    ("bytes_to_other_zones", "Bytes written to nodes of other zones, with TLS and without packet headers."),
    ("bytes_from_clients", "Bytes read from native clients, with TLS and without packet headers."),
    ("bytes_to_clients", "Bytes written to native clients, with TLS and without packet headers."),
    ("elections", "Elections won, other than by a handover."),
    ("handovers", "Leaderships offered to another replica."),
    ("rebalances", "Times that leaders were placed anew for an uneven load."),
    ("transfers", "Shards received whole."),
    ("damaged_replicas", "Replicas or whole folders that were found damaged."),
    ("damaged_segments", "Files of messages in which damage was found."),
    ("repaired_messages", "Damaged or missing messages that were replaced by an intact copy."),
    ("copies_discarded", "Outdated copies of shards discarded to make room for a transfer."),
    ("log_offers_taken", "Batches of entries that a candidate took from a log-only replica."),
    ("clock_leaps", "Times that this node's wall clock has leapt away from the cluster's time."),
    ("loads", "Channels looked up in the index, for not being in memory."),
    ("checkpoints", "Checkpoints made durable."),
    ("log_bytes", "Bytes written to the log."),
    (
        "bucket_checks",
        "Times that the node has checked in the bucket whether another copy of its folder has run.",
    ),
    ("background_rest_millis", "Time that copies, merges and replays have yielded to live messages."),
    ("worker_pauses", "Times that several workers were paused for a control step."),
];

/// Each with its name in the status.
const SIZES: &[(&str, &str, &str)] = &[
    ("connections", "connections", "Clients' connections."),
    (
        "relayed_connections",
        "relayed_connections",
        "Clients' connections that it is relaying to other nodes.",
    ),
    ("workers", "workers", "Threads that run shards and sockets."),
    ("holds", "holds", "Channels that have a holder, for each group."),
    ("pool_memberships", "pool_members", "Members of pools, counted in each shard that they have joined."),
    ("follows", "follows", "Reads that are waiting for a message, or for their turn."),
    ("waiting_reads", "waiting_reads", "Clients' reads that are queued for the disk, or running."),
    ("recent_bytes", "recent_bytes", "Memory taken by the messages of the last seconds."),
    ("erasure_overdue", "erasure_overdue", "1 while its files may hold what died over `erase_within` ago."),
    (
        "backup_age_seconds",
        "backup_age_seconds",
        "Age of the last complete online backup or of the one restored, or 0 if there is none.",
    ),
    ("has_set_aside", "has_set_aside", "1 while its data folder has data that was set aside."),
    ("disk_nearly_full", "disk_nearly_full", "1 while the disk is nearly full."),
    (
        "disk_slower_than_peers",
        "disk_slower_than_peers",
        "1 while others lead because its syncs have been slow.",
    ),
    (
        "short_of_cpu",
        "short_of_cpu",
        "1 while others lead because its input has been waiting, or its host takes its cores.",
    ),
    ("losing_packets", "losing_packets", "1 while others lead because it has been losing packets."),
    (
        "refuses_subjects",
        "refuses_subjects",
        "1 while it refuses a subject that has stored its share of the disks.",
    ),
    (
        "repairing_replicas",
        "repairing_replicas",
        "Damaged replicas that wait for a good copy, or are pulling one.",
    ),
    ("missing_messages", "missing_messages", "Messages of which this node has no intact copy yet."),
    ("replicas_without_room", "replicas_without_room", "Replicas that have no room on the disk to catch up."),
    ("clock_error_seconds", "clock_error_seconds", "How far the wall clock has leapt, rounded up, or 0."),
    (
        "lacking_witnesses",
        "lacking_witnesses",
        "Disk witnesses for lack of which this node confirms no writes.",
    ),
    (
        "excused_witnesses",
        "excused_witnesses",
        "Absent disk witnesses that this node has excused or is excusing.",
    ),
    (
        "dispensable_witnesses",
        "dispensable_witnesses",
        "Absent disk witnesses without which this node can restart.",
    ),
    ("cache_bytes", "cached_bytes", "Memory taken by cached channels."),
    ("session_bytes", "session_bytes", "Memory taken by sessions and the outcomes that they remember."),
    ("segment_bytes", "held_segment_bytes", "Disk taken by the log."),
    ("index_bytes", "held_index_bytes", "Disk taken by the index."),
];

type Figure = fn(&TopicCensus) -> f64;
const CENSUS: &[(&str, Figure, &str)] = &[
    ("live_channels", |topic| topic.channels as f64, "Channels in the shards that this node leads."),
    ("unread_channels", |topic| topic.unread_channels as f64, "Channels with something unread."),
    ("suspended_channels", |topic| topic.suspended_channels as f64, "Suspended channels."),
    (
        "parked_channels",
        |topic| topic.parked_channels as f64,
        "Channels whose next message has used up its attempts.",
    ),
    (
        "crash_looping_channels",
        |topic| topic.crash_looping_channels as f64,
        "Channels that back off for long, because their workers keep dying.",
    ),
    ("unread_bytes", |topic| topic.unread_bytes as f64, "The size of the unread messages."),
    (
        "oldest_unread_age_seconds",
        |topic| topic.oldest_unread_age as f64 / 1e3,
        "An upper bound on the age of unread messages, suspended and parked ones included.",
    ),
    (
        "recounting",
        |topic| u8::from(topic.is_incomplete).into(),
        "1 while the topic is being counted again, so that its other gauges may be too low.",
    ),
];

#[derive(Debug)]
struct Scrape {
    state: &'static str,
    status: Option<Arc<NodeStatus>>,
    cluster: Arc<Cluster>,
    /// Its size, and what is free.
    disk: Option<(f64, f64)>,
    stream_requests: BTreeMap<u16, u64>,
    http: Figures,
    key_file: KeyFile,
    audit: AuditCounts,
    has_refused_tls_files: bool,
    certificate_time_left: Option<Duration>,
    /// In milliseconds, by topic.
    backlogs_by_topic: BTreeMap<String, Backlog>,
    worker_times: WorkerTimes,
}

pub async fn scrape(
    State(config): State<Arc<Config>>,
    Extension(tally): Extension<Tally>,
    Extension(connection_table): Extension<Arc<ConnectionTable>>,
    Extension(backlogs): Extension<Arc<Backlogs>>,
) -> impl IntoResponse {
    // The next scrape shows an idle shard whose probe has stalled.
    config.vitals.probe_shards();
    let (state, status) = probes::look(&config.vitals).await;
    let cluster = config.vitals.cluster();
    let key_file = config.token_keys.as_ref().map(|keys| keys.key_file()).unwrap_or_default();
    let audit = config.audit_log.as_ref().map(|log| log.counts()).unwrap_or_default();
    let has_refused_tls_files = config.tls.as_ref().is_some_and(|tls| tls.has_refused_files());
    let certificate_time_left = config.tls.as_ref().map(|tls| tls.time_left());
    let backlogs_by_topic = status.as_ref().map(|status| backlogs.look(&config, status)).unwrap_or_default();
    let worker_times = config.vitals.worker_times();
    let disk = tokio::task::spawn_blocking(move || disk(&config.data)).await.ok().flatten();
    let (mut registry, mut page) = (Registry::default(), String::new());
    registry.register_collector(Box::new(Scrape {
        state,
        status,
        cluster,
        disk,
        stream_requests: tally.by_status(),
        http: connection_table.figures(),
        key_file,
        audit,
        has_refused_tls_files,
        certificate_time_left,
        backlogs_by_topic,
        worker_times,
    }));
    text::encode(&mut page, &registry).expect("a string takes anything");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], page)
}

fn disk(folder: &Path) -> Option<(f64, f64)> {
    let system = rustix::fs::statvfs(folder).ok()?;
    Some((system.f_blocks as f64 * system.f_frsize as f64, system.f_bavail as f64 * system.f_frsize as f64))
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut page = Page(encoder);
        let states = probes::STATES.map(|state| (state, f64::from(state == self.state)));
        page.gauges("node_state", "1 for the state that the node is in.", "state", states)?;
        page.gauges(
            "version",
            "1 for the version that it runs.",
            "version",
            [(env!("CARGO_PKG_VERSION"), 1.0)],
        )?;
        let Figures { connections, reads, unwritten_bytes, cuts } = self.http;
        page.gauge("http_connections", "HTTP connections.", connections as f64)?;
        page.gauge("http_live_reads", "Long-polls and event streams under way.", reads as f64)?;
        page.gauge(
            "http_unwritten_bytes",
            "Bytes that wait for HTTP callers to read them.",
            unwritten_bytes as f64,
        )?;
        page.counter("http_cuts", "HTTP answers given up because their callers did not read.", cuts)?;
        let AuditCounts { written, waiting, dropped, dropped_refusals } = self.audit;
        page.counter("audit_lines", "Lines written to the audit log.", written)?;
        page.gauge("audit_waiting_lines", "Lines of the audit log that wait to be written.", waiting as f64)?;
        page.counter("audit_dropped_lines", "Allowed calls that the audit log had no room for.", dropped)?;
        page.counter(
            "audit_dropped_refusals",
            "Refusals that the audit log had no room for.",
            dropped_refusals,
        )?;
        let refused = [("token_keys", self.key_file.is_refused), ("tls", self.has_refused_tls_files)];
        page.gauges(
            "file_refused",
            "1 while the node can't use this file, and goes on with what it had read before.",
            "file",
            refused.map(|(file, is_refused)| (file, f64::from(is_refused))),
        )?;
        page.gauge(
            "skipped_token_keys",
            "Signing keys in --token-keys that the node can't use.",
            self.key_file.skipped_keys as f64,
        )?;
        page.gauge(
            "token_keys_age_seconds",
            "How long ago the identity provider's keys were fetched. 0 for a file.",
            self.key_file.age.as_secs_f64(),
        )?;
        let left = self.certificate_time_left.map_or(f64::INFINITY, |left| left.as_secs_f64());
        page.gauge(
            "certificate_left_seconds",
            "Time until the node's certificate or an intermediate one expires. Infinite without TLS.",
            left,
        )?;
        if let Some((size, free)) = self.disk {
            page.gauge("disk_size_bytes", "The size of the data folder's file system.", size)?;
            page.gauge("disk_free_bytes", "The free space of the data folder's file system.", free)?;
        }
        page.stream_requests(&self.stream_requests)?;
        let Some(status) = &self.status else { return Ok(()) };
        page.status(status)?;
        page.backlogs(status, &self.cluster, &self.backlogs_by_topic)?;
        page.worker_times(&self.worker_times)?;
        page.diagnosis(&Diagnosis::from_one_node(&self.cluster, status))
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn status(&mut self, status: &NodeStatus) -> fmt::Result {
        self.gauge("node_id", "The node's number in its cluster.", status.node.into())?;
        for (name, help) in COUNTERS {
            status.counters.get(*name).map_or(Ok(()), |&count| self.counter(name, help, count))?;
        }
        for (name, source, help) in SIZES {
            status.counters.get(*source).map_or(Ok(()), |&size| self.gauge(name, help, size as f64))?;
        }
        if let Some(&calls) = status.counters.get("led_calls_per_second") {
            let help =
                "Calls in the last second to the shards that it leads. Leaders are placed by this load.";
            self.gauge("led_calls_per_second", help, calls as f64)?;
        }
        if let Some(&micros) = status.counters.get("input_wait_micros") {
            let help = "How late the node's ticks have been, or how long clients have waited to be read, up to 50 ms.";
            self.gauge("input_wait_seconds", help, micros as f64 / 1e6)?;
        }
        if let Some(&millis) = status.counters.get("read_wait_millis") {
            let help = "The longest that a client's read has now waited for the disk.";
            self.gauge("read_wait_seconds", help, millis as f64 / 1e3)?;
        }
        for (name, figure, help) in CENSUS {
            self.gauges(
                name,
                help,
                "topic",
                status.topics.iter().map(|topic| (&topic.topic[..], figure(topic))),
            )?;
        }
        self.replicas(&status.replicas)?;
        let timings = status.timings.clone().unwrap_or_default();
        self.histogram(
            "acknowledgment",
            "From reading a send to answering it, without the network, waits to be read and retries.",
            timings.acknowledgment,
        )?;
        let live = "From reading a send to pushing it to a holder that was caught up.";
        self.histogram("live_delivery", live, timings.live_delivery)?;
        let backlog =
            "The age of a message that is pushed after waiting, as for a holder or in a suspension.";
        self.histogram("backlog_delivery", backlog, timings.backlog_delivery)?;
        self.histogram("sync", "Writing and syncing one batch of the log.", timings.sync)
    }

    fn backlogs(
        &mut self,
        status: &NodeStatus,
        cluster: &Cluster,
        backlogs: &BTreeMap<String, Backlog>,
    ) -> fmt::Result {
        let topics = || status.topics.iter().map(|census| &census.topic[..]);
        let pools = BTreeMap::from_iter(status.pools.iter().map(|it| ((&it.topic[..], &it.group[..]), it)));
        let groups = || {
            let known = topics().filter_map(|topic| cluster.topic(topic.as_bytes()));
            known.flat_map(|topic| topic.groups.iter().map(|group| (&topic.name[..], &group.name[..])))
        };
        let mut of_pools = |name, help, figure: fn(&PoolCensus) -> u64| {
            let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
            groups().try_for_each(|(topic, group)| {
                let value = pools.get(&(topic, group)).copied().map_or(0, figure) as f64;
                family.encode_family(&[("topic", topic), ("group", group)])?.encode_gauge(&value)
            })
        };
        of_pools(
            "runnel_pool_members",
            "Members of the group's largest pool. Take the largest of all nodes.",
            |pools| pools.members,
        )?;
        let help = "At least so many channels wait for a member to have room.";
        of_pools("runnel_pool_queued_channels", help, |pools| pools.queued_channels)?;
        let backlog = |topic| backlogs.get(topic).copied().unwrap_or_default();
        let ages = topics().map(|topic| (topic, backlog(topic).age as f64 / 1e3));
        let help = "Age of the oldest unread message that is neither suspended nor parked.";
        self.gauges("oldest_due_age_seconds", help, "topic", ages)?;
        let conversations = topics().filter(|topic| Role::of(cluster, topic) == Role::Conversations);
        let due = conversations.map(|topic| (topic, backlog(topic).due_turns as f64));
        self.gauges("due_turns", "Conversations whose turn is running, or waits for a server.", "topic", due)
    }

    fn diagnosis(&mut self, diagnosis: &Diagnosis) -> fmt::Result {
        // The series for no known cause is always there, so that a healthy node shows a zero.
        let mut stopped = BTreeMap::from([(Cause::Unknown.name(), 0.0)]);
        for problem in &diagnosis.problems {
            if let Some((_, shards)) = problem.shards.as_ref().filter(|(state, _)| state.is_stopped()) {
                *stopped.entry(problem.main_cause().name()).or_default() += shards.len() as f64;
            }
        }
        let help = "Shards that accept no sends or cannot deliver. Several nodes count the same shard, so do not add them up.";
        self.gauges("stopped_shards", help, "cause", stopped)?;
        let joiners = diagnosis.problems.iter().filter(|problem| problem.main_cause() == Cause::Joining);
        self.gauge("waiting_joiners", "Nodes that ask this one to let them join.", joiners.count() as f64)
    }

    fn worker_times(&mut self, times: &WorkerTimes) -> fmt::Result {
        let (name, help) = ("runnel_worker_paused_seconds", "Time for which several workers were paused.");
        let mut paused = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        paused.encode_counter::<NoLabelSet, _, f64>(&times.paused.as_secs_f64(), None)?;
        let (name, help) = (
            "runnel_worker_busy_seconds",
            "Each worker's busy time. A rate near 1 for all means too few cores, and for one a hot shard.",
        );
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        times.busy.iter().enumerate().try_for_each(|(worker, busy)| {
            family
                .encode_family(&[("worker", worker)])?
                .encode_counter::<NoLabelSet, _, f64>(&busy.as_secs_f64(), None)
        })
    }

    fn stream_requests(&mut self, by_status: &BTreeMap<u16, u64>) -> fmt::Result {
        let (name, help) = (
            "runnel_stream_requests",
            "HTTP requests for streams that were answered. A 504 is an unknown outcome.",
        );
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        by_status.iter().try_for_each(|(status, count)| {
            family.encode_family(&[("status", *status)])?.encode_counter::<NoLabelSet, _, u64>(count, None)
        })
    }

    fn replicas(&mut self, replicas: &[ReplicaStatus]) -> fmt::Result {
        use ReplicaRole::{Candidate, Follower, Leader, Learner};
        let count = |role| replicas.iter().filter(|replica| replica.role() == role).count() as f64;
        let roles =
            [("leader", Leader), ("follower", Follower), ("candidate", Candidate), ("learner", Learner)];
        self.gauges(
            "replicas",
            "This node's replicas.",
            "role",
            roles.map(|(name, role)| (name, count(role))),
        )?;
        let leaderless = replicas.iter().filter(|replica| replica.leader == 0 && replica.role() != Learner);
        self.gauge("leaderless_replicas", "Voters that know of no leader.", leaderless.count() as f64)?;
        let mut lags = BTreeMap::<String, f64>::new();
        for lag in replicas.iter().flat_map(|replica| &replica.lags) {
            let most = lags.entry(lag.node.to_string()).or_default();
            *most = most.max(lag.entries as f64);
        }
        let help = "The most entries that another node has yet to confirm in a shard that this one leads.";
        self.gauges(
            "replica_lag_entries",
            help,
            "follower",
            lags.iter().map(|(node, &most)| (&node[..], most)),
        )
    }

    fn counter(&mut self, name: &str, help: &str, count: u64) -> fmt::Result {
        self.0
            .encode_descriptor(&format!("runnel_{name}"), help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&count, None)
    }

    fn gauge(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        self.0
            .encode_descriptor(&format!("runnel_{name}"), help, None, MetricType::Gauge)?
            .encode_gauge(&value)
    }

    /// The library escapes no label, and these need none: a topic's name is letters, digits and a few signs.
    fn gauges<'v>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        values: impl IntoIterator<Item = (&'v str, f64)>,
    ) -> fmt::Result {
        let name = format!("runnel_{name}");
        let mut family = self.0.encode_descriptor(&name, help, None, MetricType::Gauge)?;
        values
            .into_iter()
            .try_for_each(|(of, value)| family.encode_family(&[(label, of)])?.encode_gauge(&value))
    }

    fn histogram(&mut self, name: &str, help: &str, timing: Option<Timing>) -> fmt::Result {
        let (name, Timing { counts, micros }) =
            (format!("runnel_{name}_seconds"), timing.unwrap_or_default());
        let bounds = BOUNDS.iter().map(|&bound| bound as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(counts.iter().copied().chain(std::iter::repeat(0))).collect();
        let mut histogram = self.0.encode_descriptor(&name, help, None, MetricType::Histogram)?;
        histogram.encode_histogram::<NoLabelSet>(micros as f64 / 1e6, counts.iter().sum(), &buckets, None)
    }
}
