//! Everything before the first channel: a whole cluster, the scenario's topics, and the history's header.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use runnel_auth::Action;
use runnel_check::history::{Event, Header, Writer};
use runnel_client::{Client, Cluster, Code, Outcome, Tls, TopicChange};

use super::{Brokers, Options};
use crate::cluster::slow_disks::SlowDisks;
use crate::cluster::{self, LocalCluster};
use crate::faults::Errand;
use crate::machine::CoreSplit;
use crate::scenario::Scenario;
use crate::stage::{Access, Stage};
use crate::time::Clock;

/// `None` if the run uses somebody else's.
pub fn start_cluster(
    scenario: &Scenario,
    options: &Options,
    cores: &CoreSplit,
    slow_disks: Option<&SlowDisks>,
) -> Result<Option<LocalCluster>> {
    let Brokers::Local { binary, .. } = &options.brokers else { return Ok(None) };
    let addresses = cluster::free_addresses(scenario.nodes)?;
    let http = if scenario.consoles > 0 { cluster::http_addresses(&addresses)? } else { vec![] };
    let mut cluster = LocalCluster::start(cluster::Options {
        addresses,
        http,
        serve_args: scenario.serve_args.iter().map(Into::into).collect(),
        cores: cores.brokers.clone(),
        cores_each: if scenario.cores.apart {
            (cores.brokers.len() / scenario.all_nodes()).max(1)
        } else {
            0
        },
        environment: slow_disks.map(SlowDisks::environment).unwrap_or_default(),
        zones: scenario.zones,
        tls: scenario.tls,
        as_node: scenario.access_tokens,
        asks_for_tokens: scenario.access_tokens,
        uses_join: scenario.all_nodes() > scenario.nodes,
        ..cluster::Options::new(binary, scenario.nodes)?
    })?;
    cluster.wait_until_ready(scenario.limits.patience)?;
    if scenario.auto_split == Some(false) {
        Errand::new("cluster set --auto-split off").finish(&cluster, scenario.limits.patience)?;
    }
    if let Some(after) = scenario.heal_after {
        Errand::new(format!("cluster set --heal-after {}ms", after.as_millis()))
            .finish(&cluster, scenario.limits.patience)?;
    }
    Ok(Some(cluster))
}

pub fn set_stage(
    scenario: Scenario,
    options: &Options,
    cluster: Option<&LocalCluster>,
    slow_disks: Option<SlowDisks>,
) -> Result<Stage> {
    let (servers, name_seed) = match &options.brokers {
        // Somebody else's cluster may still have the channels of an earlier run.
        Brokers::Servers(servers) => (servers.clone(), rand::random()),
        Brokers::Local { .. } => {
            let addresses = cluster.iter().flat_map(|cluster| cluster.addresses());
            (addresses.map(ToString::to_string).collect(), options.seed)
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let tls = cluster.map_or(cluster::secured::ELSEWHERE.get().cloned(), LocalCluster::tls);
    let description = runtime.block_on(create_topics(&scenario, &servers, tls.clone()))?;
    // All clients of a channel are in one process, and no promise relates two channels.
    let header = Header::new(Duration::ZERO, scenario.limits.clock_tolerance, scenario.limits.patience);
    let create = |path: &_| Writer::create(path, header).context("creating the history");
    let stage = Stage {
        history: options.history.as_deref().map(create).transpose()?,
        seed: options.seed,
        name_seed,
        access: access(&scenario, cluster, tls.clone())?,
        scenario,
        servers,
        tls,
        description,
        slow_disks: slow_disks.map(Arc::new),
        clock: Clock::start(),
        schedule: Default::default(),
        healed: Default::default(),
        pids: Default::default(),
        injected: Default::default(),
        progress: Default::default(),
    };
    runnel_near::set_nodes(stage.description.members.iter().map(|member| member.address.clone()).collect());
    for topic in &stage.description.topics {
        stage.record(|| Event::Topic(topic.into()));
    }
    // Somebody else's cluster may be having faults that the history knows nothing of.
    if cluster.is_some() {
        stage.record(|| Event::Healed { at: stage.clock.now().into() });
    }
    Ok(stage)
}

/// Agents with tokens do not get `own_tls`, whose node's certificate would give them every right.
fn access(scenario: &Scenario, cluster: Option<&LocalCluster>, own_tls: Option<Tls>) -> Result<Access> {
    let Some(cluster) = cluster.filter(|_| scenario.access_tokens) else {
        return Ok(Access { tls: own_tls, tokens: vec![] });
    };
    // In some scenarios, agents also make an operator's calls.
    let actions = [Action::Send, Action::Consume, Action::Admin];
    let token = |agent| cluster.token(&format!("agent-{agent}"), &actions);
    Ok(Access {
        tls: Some(Tls::with_authority(cluster.certificates().join("ca.pem"))?),
        tokens: (0..scenario.agents).filter_map(token).collect(),
    })
}

/// Returns the cluster's description once it has them.
async fn create_topics(
    scenario: &Scenario,
    servers: &[String],
    tls: Option<runnel_client::Tls>,
) -> Result<Arc<Cluster>> {
    let client = Client::builder()
        .servers(servers.to_vec())
        .tls(tls)
        .deadline(scenario.limits.deadline)
        .connect()
        .await?;
    let millis = |duration: Option<Duration>| duration.map(|duration| duration.as_millis() as u64);
    for (name, topic) in &scenario.topics {
        let (idle, history, backoff) = (millis(topic.idle), millis(topic.history), millis(topic.backoff));
        let change = TopicChange {
            name: name.clone(),
            idle,
            history,
            backoff,
            quota_messages_per_second: topic.quota_messages_per_second,
            quota_bytes_per_second: topic.quota_bytes_per_second,
            quota_connections: topic.quota_connections,
            quota_stored_bytes: topic.quota_stored_bytes,
            ..TopicChange::default()
        };
        match client.create_topic(change.clone()).await {
            Err(failure) if failure.code() == Code::TopicExists => change_topic(&client, change).await,
            outcome => outcome,
        }
        .with_context(|| format!("creating the topic {name}"))?;
    }
    let description = client.describe().await?;
    client.close().await;
    Ok(description)
}

/// Every change goes to every node and client, so a part does not repeat what another has done.
async fn change_topic(client: &Client, change: TopicChange) -> Outcome<()> {
    let is_done = client.describe().await?.topic(change.name.as_bytes()).is_some_and(|topic| {
        let settings = [
            (change.idle, topic.idle),
            (change.history, topic.history),
            (change.backoff, topic.backoff),
            (change.quota_messages_per_second, topic.quota_messages_per_second),
            (change.quota_bytes_per_second, topic.quota_bytes_per_second),
            (change.quota_connections, topic.quota_connections),
            (change.quota_stored_bytes, topic.quota_stored_bytes),
        ];
        settings.iter().all(|&(wanted, present)| wanted.is_none_or(|wanted| wanted == present))
    });
    if is_done { Ok(()) } else { client.set_topic(change).await }
}
