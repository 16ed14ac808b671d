//! Redis Streams, in shards of a primary and two replicas that sync every write. A channel is a stream with
//! a consumer group. Its holder is woken by a keyspace notification, and then reads only that stream.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use redis::aio::{MultiplexedConnection as Connection, PubSub};
use redis::streams::StreamReadReply;
use redis::{AsyncConnectionConfig, Client, Pipeline, Value};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::load::{AGENTS, Peer, Workload};
use crate::servers::{FIRST_PORT, REPLICAS, Servers};
use crate::tally::{ACKNOWLEDGED, COMMITTED, DELIVERED, Stamp, record_error};

/// The most sends, reads or commits of one agent in one round trip.
const BATCH: usize = 1000;
const WAIT_TIMEOUT_MS: u32 = 10_000;
const IDLE_SECONDS: u32 = 3600;
const KEYSPACE: &str = "__keyspace@0__:";
const GROUP: &str = "g";
const CONSUMER: &str = "a";
const FIELD: &str = "m";

/// A stream's node holds one message, or every channel would reserve 4 KiB.
const CONFIG: &str = "\
bind 127.0.0.1
save \"\"
appendonly yes
appendfsync always
auto-aof-rewrite-percentage 0
repl-diskless-sync-delay 0
stream-node-max-bytes 640
client-output-buffer-limit replica 2gb 0 0
";

/// The load is open loop, so an agent's queue of these has no bound but the length of the run.
struct Outgoing {
    channel: usize,
    stamp: Stamp,
}

struct Delivery {
    key: String,
    position: String,
    stamp: Stamp,
}

pub struct Redis {
    agents: Vec<UnboundedSender<Outgoing>>,
    channels_per_agent: usize,
}

pub async fn start(servers: &mut Servers, workload: &Workload, shards: u16) -> Result<Arc<Redis>> {
    let mut primaries = Vec::new();
    for shard in 0..shards {
        primaries.push(start_shard(servers, FIRST_PORT + shard * REPLICAS).await?);
    }
    for primary in &primaries {
        let mut probe = redis::pipe();
        probe.set("ready", 1).ignore();
        replicate(probe, &mut connect(primary).await?, REPLICAS - 1).await?;
    }
    let channels_per_agent = workload.channels_per_agent();
    let agents = stream::iter((0..AGENTS).zip(primaries.iter().cycle()))
        .map(|(agent, primary)| {
            let first = agent * channels_per_agent;
            tokio::spawn(start_agent(primary.clone(), first..first + channels_per_agent))
        })
        .buffered(primaries.len())
        .map(|joined| joined?)
        .try_collect()
        .await?;
    Ok(Arc::new(Redis { agents, channels_per_agent }))
}

async fn start_shard(servers: &mut Servers, primary: u16) -> Result<Client> {
    for port in primary..primary + REPLICAS {
        let role = if port == primary {
            "notify-keyspace-events Kt".to_owned()
        } else {
            format!("replicaof 127.0.0.1 {primary}")
        };
        servers.start(&["redis-server"], &format!("{CONFIG}port {port}\n{role}\n"), port).await?;
    }
    Ok(Client::open(format!("redis://127.0.0.1:{primary}"))?)
}

async fn start_agent(primary: Client, channels: Range<usize>) -> Result<UnboundedSender<Outgoing>> {
    let mut writer = connect(&primary).await?;
    let mut creations = redis::pipe();
    for channel in channels.clone() {
        append(&mut creations, channel, Stamp::PRELOAD);
        creations.cmd("XGROUP").arg("CREATE").arg(channel).arg(GROUP).arg("$").ignore();
        creations.cmd("XGROUP").arg("CREATECONSUMER").arg(channel).arg(GROUP).arg(CONSUMER).ignore();
    }
    replicate(creations, &mut writer, 1).await?;
    let mut wake_ups = primary.get_async_pubsub().await?;
    wake_ups.subscribe(channels.map(|channel| format!("{KEYSPACE}{channel}")).collect::<Vec<_>>()).await?;

    let (to_send, outgoing) = unbounded_channel();
    let (to_commit, deliveries) = unbounded_channel();
    spawn("send", send_all(writer, outgoing));
    spawn("read", read_all(connect(&primary).await?, wake_ups, to_commit));
    spawn("commit", commit_all(connect(&primary).await?, deliveries));
    Ok(to_send)
}

async fn connect(client: &Client) -> Result<Connection> {
    let config = AsyncConnectionConfig::new().set_response_timeout(None).set_connection_timeout(None);
    Ok(client.get_multiplexed_async_connection_with_config(&config).await?)
}

fn spawn(doing: &'static str, task: impl Future<Output = Result<()>> + Send + 'static) {
    tokio::spawn(async move { task.await.unwrap_or_else(|error| record_error(doing, error)) });
}

/// Runs the writes, and waits until so many replicas have them. One WAIT covers the whole batch.
async fn replicate(mut writes: Pipeline, connection: &mut Connection, replicas: u16) -> Result<()> {
    writes.cmd("WAIT").arg(replicas).arg(WAIT_TIMEOUT_MS);
    let (reached,): (u16,) = writes.query_async(connection).await?;
    ensure!(reached >= replicas, "WAIT timed out");
    Ok(())
}

fn append(writes: &mut Pipeline, channel: usize, stamp: Stamp) {
    writes.cmd("XADD").arg(channel).arg("*").arg(FIELD).arg(&stamp.body()[..]).ignore();
    writes.cmd("EXPIRE").arg(channel).arg(IDLE_SECONDS).ignore();
}

async fn send_all(mut connection: Connection, mut outgoing: UnboundedReceiver<Outgoing>) -> Result<()> {
    let mut batch = Vec::new();
    while outgoing.recv_many(&mut batch, BATCH).await > 0 {
        let mut writes = redis::pipe();
        batch.iter().for_each(|send| append(&mut writes, send.channel, send.stamp));
        replicate(writes, &mut connection, 1).await?;
        batch.drain(..).for_each(|send| ACKNOWLEDGED.record(send.stamp));
    }
    Ok(())
}

async fn read_all(
    mut connection: Connection,
    wake_ups: PubSub,
    to_commit: UnboundedSender<Delivery>,
) -> Result<()> {
    let mut wake_ups = wake_ups.into_on_message().ready_chunks(BATCH);
    while let Some(events) = wake_ups.next().await {
        let added = events.iter().filter(|event| event.get_payload_bytes() == b"xadd");
        let keys: Vec<&str> = added.map(|event| &event.get_channel_name()[KEYSPACE.len()..]).collect();
        if keys.is_empty() {
            continue;
        }
        let mut read = redis::cmd("XREADGROUP");
        read.arg(&["GROUP", GROUP, CONSUMER, "STREAMS"]).arg(&keys).arg(vec![">"; keys.len()]);
        let reply: Option<StreamReadReply> = read.query_async(&mut connection).await?;
        for stream in reply.into_iter().flat_map(|reply| reply.keys) {
            for entry in stream.ids {
                if let Some(Value::BulkString(body)) = entry.map.get(FIELD) {
                    let stamp = Stamp::of(body);
                    DELIVERED.record(stamp);
                    to_commit.send(Delivery { key: stream.key.clone(), position: entry.id, stamp })?;
                }
            }
        }
    }
    Ok(())
}

async fn commit_all(mut connection: Connection, mut deliveries: UnboundedReceiver<Delivery>) -> Result<()> {
    let mut batch = Vec::new();
    while deliveries.recv_many(&mut batch, BATCH).await > 0 {
        let mut writes = redis::pipe();
        for Delivery { key, position, .. } in &batch {
            writes.cmd("XACK").arg(key).arg(GROUP).arg(position).ignore();
            writes.cmd("XTRIM").arg(key).arg("MINID").arg(position).ignore();
        }
        replicate(writes, &mut connection, 1).await?;
        batch.drain(..).for_each(|delivery| COMMITTED.record(delivery.stamp));
    }
    Ok(())
}

impl Peer for Redis {
    fn send(self: &Arc<Self>, channel: usize, stamp: Stamp) {
        let agent = &self.agents[channel / self.channels_per_agent];
        agent.send(Outgoing { channel, stamp }).unwrap_or_else(|error| record_error("send", error));
    }
}
