//! The load that every peer gets: Poisson sends to random channels, each delivered and then committed.
//! It is open loop: a wait runs from the time that was drawn for the send, whatever the peer is doing.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::time::sleep;

use crate::servers::{REPLICAS, Servers};
use crate::tally::{self, ACKNOWLEDGED, COMMITTED, DELIVERED, ISSUED, Stamp};

pub const AGENTS: usize = 300;
const WARM_UP: Duration = Duration::from_secs(2);
/// Late messages get 6 s after the window.
const DRAIN_POLLS: usize = 12;
const DRAIN_POLL: Duration = Duration::from_millis(500);
/// The share of the offered rate that must be acknowledged, delivered and committed for it to be held.
const HELD_SHARE: f64 = 0.95;

/// A running peer whose channels exist and are attached.
pub trait Peer: Send + Sync + 'static {
    /// Starts a send without blocking. The peer records each later stage in the tally.
    fn send(self: &Arc<Self>, channel: usize, stamp: Stamp);
}

#[derive(clap::Args)]
pub struct Workload {
    /// Rounded up to the same number for each agent.
    #[arg(long)]
    channels: usize,
    /// Messages a second, offered in turn until one rate is not held.
    #[arg(long, value_delimiter = ',', required = true)]
    rates: Vec<u32>,
    /// Measured at each rate.
    #[arg(long)]
    seconds: u64,
}

#[derive(Serialize)]
struct Point {
    offered_per_s: f64,
    delivered_per_s: f64,
    commits_per_s: f64,
    held: bool,
    p50_ms: f64,
    p99_ms: f64,
    never_delivered: usize,
    cpu_us_per_msg: f64,
    rss_bytes_per_channel_replica: f64,
    generator_lag_p99_ms: f64,
    errors: BTreeMap<String, u64>,
}

impl Workload {
    pub fn channels_per_agent(&self) -> usize {
        self.channels.div_ceil(AGENTS)
    }

    pub fn channels(&self) -> usize {
        self.channels_per_agent() * AGENTS
    }

    /// Prints each point as soon as it is known, so that a run that is cut short keeps the earlier ones.
    pub async fn offer(&self, peer: Arc<impl Peer>, servers: &Servers) -> Result<()> {
        eprintln!("{} channels are attached", self.channels());
        for &rate in &self.rates {
            let point = self.measure(peer.clone(), servers, rate).await?;
            println!("{}", serde_json::to_string(&point)?);
            if !point.held {
                break;
            }
        }
        Ok(())
    }

    async fn measure(&self, peer: Arc<impl Peer>, servers: &Servers, rate: u32) -> Result<Point> {
        let length = Duration::from_secs(self.seconds);
        let start = Stamp::now().after(WARM_UP);
        let window = start..start.after(length);
        let sending = tokio::task::spawn_blocking({
            let (channels, window) = (self.channels(), window.clone());
            move || send_until_end(&peer, channels, rate, &window)
        });
        sleep(window.start.since(Stamp::now())).await;
        let cpu_before = servers.cpu_seconds()?;
        sleep(window.end.since(Stamp::now())).await;
        let cores = (servers.cpu_seconds()? - cpu_before) / length.as_secs_f64();
        let resident_bytes = servers.resident_bytes()?;
        let offered = sending.await?;

        for _ in 0..DRAIN_POLLS {
            sleep(DRAIN_POLL).await;
            if ACKNOWLEDGED.reached(&window) >= offered && COMMITTED.reached(&window) >= offered {
                break;
            }
        }
        let [issued, acknowledged, delivered, committed] =
            [&ISSUED, &ACKNOWLEDGED, &DELIVERED, &COMMITTED].map(|stage| stage.take(&window, offered));
        let offered_per_s = offered as f64 / length.as_secs_f64();
        let slowest_per_s = acknowledged.per_s.min(delivered.per_s).min(committed.per_s);
        let replicas = self.channels() * usize::from(REPLICAS);
        Ok(Point {
            offered_per_s,
            delivered_per_s: delivered.per_s,
            commits_per_s: committed.per_s,
            held: slowest_per_s >= HELD_SHARE * offered_per_s,
            p50_ms: delivered.p50_ms,
            p99_ms: delivered.p99_ms,
            never_delivered: delivered.missing,
            cpu_us_per_msg: cores * 1e6 / delivered.per_s,
            rss_bytes_per_channel_replica: resident_bytes as f64 / replicas as f64,
            generator_lag_p99_ms: issued.p99_ms,
            errors: tally::take_errors(),
        })
    }
}

/// Sends from now until `window` ends, and returns how many sends were scheduled in it.
fn send_until_end(peer: &Arc<impl Peer>, channels: usize, rate: u32, window: &Range<Stamp>) -> usize {
    let (mut due, mut offered) = (Stamp::now(), 0);
    while due < window.end {
        std::thread::sleep(due.since(Stamp::now()));
        ISSUED.record(due);
        peer.send(fastrand::usize(..channels), due);
        offered += usize::from(window.contains(&due));
        due = due.after(Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / f64::from(rate)));
    }
    offered
}
