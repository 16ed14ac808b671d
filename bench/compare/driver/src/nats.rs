//! NATS JetStream on three nodes that sync every write. A channel is a subject of a replicated stream,
//! which republishes each message to the holder. A commit is a put in a replicated key-value bucket.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use async_nats::{Client, ConnectOptions, Message, Subscriber};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::load::{AGENTS, Peer, Workload};
use crate::servers::{FIRST_PORT, REPLICAS, Servers};
use crate::tally::{ACKNOWLEDGED, COMMITTED, DELIVERED, Stamp, record_error};

const NODES: usize = REPLICAS as usize;
/// Each has a stream and a bucket. Every node leads one of each.
const SHARDS: usize = NODES;
const FIRST_ROUTE_PORT: u16 = FIRST_PORT + 10;
const MAX_AGE: Duration = Duration::from_secs(3600);
const CREATIONS_IN_FLIGHT: usize = 2000;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const API_TRIES: usize = 10;
const API_TIMEOUT: Duration = Duration::from_secs(2);
const API_PAUSE: Duration = Duration::from_millis(300);

pub struct Nats {
    agents: Vec<Client>,
    channels_per_agent: usize,
}

pub async fn start(servers: &mut Servers, workload: &Workload) -> Result<Arc<Nats>> {
    start_nodes(servers).await?;
    let mut agents = Vec::new();
    for node in (0..REPLICAS).cycle().take(AGENTS) {
        let options = ConnectOptions::new().request_timeout(Some(REQUEST_TIMEOUT));
        agents.push(options.connect(format!("127.0.0.1:{}", FIRST_PORT + node)).await?);
    }
    for shard in 0..SHARDS {
        create_shard(&agents[0], shard).await?;
    }
    let nats = Arc::new(Nats { agents, channels_per_agent: workload.channels_per_agent() });
    stream::iter(0..workload.channels())
        .map(|channel| tokio::spawn(nats.clone().create_channel(channel)))
        .buffer_unordered(CREATIONS_IN_FLIGHT)
        .map(|joined| joined?)
        .try_collect::<()>()
        .await?;
    Ok(nats)
}

async fn start_nodes(servers: &mut Servers) -> Result<()> {
    let route = |node| format!("\"nats://127.0.0.1:{}\"", FIRST_ROUTE_PORT + node);
    let routes = (0..REPLICAS).map(route).collect::<Vec<_>>().join(",");
    // The nodes share the cores, and have memory to spare for collecting garbage less often.
    let threads = format!("GOMAXPROCS={}", servers.cores.len().div_ceil(NODES));
    let command = ["env", &threads, "GOGC=300", "nats-server", "-c"];
    for node in 0..REPLICAS {
        let (port, route_port) = (FIRST_PORT + node, FIRST_ROUTE_PORT + node);
        let config = format!(
            "server_name: n{node}\nlisten: 127.0.0.1:{port}\n\
             jetstream {{\nstore_dir: \"data\"\nmax_file_store: 30GB\nsync_interval: always\n}}\n\
             cluster {{\nname: compare\nlisten: 127.0.0.1:{route_port}\nroutes: [{routes}]\n}}\n"
        );
        servers.start(&command, &config, port).await?;
    }
    Ok(())
}

async fn create_shard(client: &Client, shard: usize) -> Result<()> {
    let subjects = format!("c{shard}.*");
    let messages = json!({
        "subjects": [subjects], "republish": {"src": subjects, "dest": "live.{{wildcard(1)}}"},
    });
    let positions = json!({
        "subjects": [format!("$KV.P{shard}.>")], "max_msgs_per_subject": 1, "discard": "new",
        "allow_rollup_hdrs": true, "deny_delete": true,
    });
    create_stream(client, &format!("S{shard}"), messages, shard).await?;
    create_stream(client, &format!("KV_P{shard}"), positions, (shard + 1) % NODES).await
}

async fn create_stream(client: &Client, name: &str, mut config: Value, leader: usize) -> Result<()> {
    config["name"] = json!(name);
    config["storage"] = json!("file");
    config["num_replicas"] = json!(REPLICAS);
    config["max_age"] = json!(MAX_AGE.as_nanos());
    config["allow_direct"] = json!(true);
    let mut info = api(client, &format!("STREAM.CREATE.{name}"), &config).await?;
    let leader = format!("n{leader}");
    for _ in 0..API_TRIES {
        if info["cluster"]["leader"] == leader {
            return Ok(());
        }
        let placement = json!({"placement": {"preferred": leader}});
        sleep(API_PAUSE).await;
        api(client, &format!("STREAM.LEADER.STEPDOWN.{name}"), &placement).await?;
        sleep(API_PAUSE).await;
        info = api(client, &format!("STREAM.INFO.{name}"), &json!({})).await?;
    }
    bail!("{leader} did not come to lead {name}")
}

/// Calls the JetStream API, again if need be while leaders are being elected.
async fn api(client: &Client, call: &str, body: &Value) -> Result<Value> {
    let attempt = async || -> Result<Value> {
        let reply = request(client, format!("$JS.API.{call}"), body.to_string().into());
        Ok(serde_json::from_slice(&timeout(API_TIMEOUT, reply).await??)?)
    };
    for _ in 1..API_TRIES {
        match attempt().await {
            Ok(reply) => return Ok(reply),
            Err(_) => sleep(API_PAUSE).await,
        }
    }
    attempt().await.context(call.to_owned())
}

/// Only a reply that holds an error is parsed, to keep the driver light.
async fn request(client: &Client, subject: String, body: Bytes) -> Result<Bytes> {
    const ERROR_KEY: &[u8] = b"\"error\":";
    let reply = client.request(subject, body).await?.payload;
    if reply.windows(ERROR_KEY.len()).any(|window| window == ERROR_KEY) {
        bail!("{}", serde_json::from_slice::<Value>(&reply)?["error"]);
    }
    Ok(reply)
}

impl Nats {
    fn agent(&self, channel: usize) -> &Client {
        &self.agents[channel / self.channels_per_agent]
    }

    async fn publish(&self, channel: usize, stamp: Stamp) -> Result<()> {
        let subject = format!("c{}.{channel}", channel % SHARDS);
        request(self.agent(channel), subject, stamp.body()).await.map(drop)
    }

    async fn put_position(&self, channel: usize, position: String) -> Result<()> {
        let key = format!("$KV.P{}.{channel}", channel % SHARDS);
        request(self.agent(channel), key, position.into()).await.map(drop)
    }

    async fn create_channel(self: Arc<Self>, channel: usize) -> Result<()> {
        let deliveries = self.agent(channel).subscribe(format!("live.{channel}")).await?;
        self.publish(channel, Stamp::PRELOAD).await?;
        self.put_position(channel, "0".to_owned()).await?;
        tokio::spawn(self.hold(channel, deliveries));
        Ok(())
    }

    async fn hold(self: Arc<Self>, channel: usize, mut deliveries: Subscriber) {
        while let Some(message) = deliveries.next().await {
            let stamp = Stamp::of(&message.payload);
            if stamp == Stamp::PRELOAD {
                continue;
            }
            DELIVERED.record(stamp);
            let nats = self.clone();
            tokio::spawn(async move {
                match nats.commit(channel, message).await {
                    Ok(()) => COMMITTED.record(stamp),
                    Err(error) => record_error("commit", error),
                }
            });
        }
    }

    async fn commit(&self, channel: usize, message: Message) -> Result<()> {
        let headers = message.headers.context("no headers")?;
        let position = headers.get("Nats-Sequence").context("no sequence")?;
        self.put_position(channel, position.to_string()).await
    }
}

impl Peer for Nats {
    fn send(self: &Arc<Self>, channel: usize, stamp: Stamp) {
        let nats = self.clone();
        tokio::spawn(async move {
            match nats.publish(channel, stamp).await {
                Ok(()) => ACKNOWLEDGED.record(stamp),
                Err(error) => record_error("send", error),
            }
        });
    }
}
