//! Looks at a cluster as Prometheus and open consoles do, for a run that measures what that costs.

use std::net::SocketAddr;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::cluster::web;

/// As often as the console's page asks, and far more often than Prometheus is likely to.
const PERIOD: Duration = Duration::from_secs(1);

pub struct Watchers {
    running: Sender<()>,
    thread: JoinHandle<Result<()>>,
}

impl Watchers {
    /// Every node is scraped, and the first has the consoles open.
    pub fn start(nodes: Vec<SocketAddr>, consoles: usize) -> Result<Watchers> {
        let (running, stopped) = mpsc::channel();
        let watch = move || {
            loop {
                let next = Instant::now() + PERIOD;
                nodes.iter().try_for_each(|&node| get(node, "/metrics").map(drop))?;
                (0..consoles).try_for_each(|_| look(nodes[0]))?;
                if stopped.recv_timeout(next.saturating_duration_since(Instant::now()))
                    != Err(RecvTimeoutError::Timeout)
                {
                    return Ok(());
                }
            }
        };
        Ok(Watchers { running, thread: thread::Builder::new().name("watchers".into()).spawn(watch)? })
    }

    /// Fails if any request did, since the run has then not measured what it says.
    pub fn stop(self) -> Result<()> {
        drop(self.running);
        self.thread.join().expect("it does not panic").context("watching the cluster over HTTP")
    }
}

/// The first page, and that of the channel which lags most.
fn look(node: SocketAddr) -> Result<()> {
    let picture: Value = serde_json::from_str(&get(node, "/api/cluster")?)?;
    let worst = &picture["lagging"]["channels"][0];
    if let (Some(topic), Some(name)) = (worst["topic"].as_str(), worst["name"].as_str()) {
        let name: String = name.bytes().map(|byte| format!("%{byte:02x}")).collect();
        get(node, &format!("/api/channel?topic={topic}&name={name}"))?;
    }
    Ok(())
}

fn get(node: SocketAddr, path: &str) -> Result<String> {
    let response = web::request(node, &format!("GET {path}"), &[("Runnel-Console", "1")], "")?;
    ensure!(response.status == 200, "{node}{path} answered {}: {}", response.status, response.body);
    Ok(response.body)
}
