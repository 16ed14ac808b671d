//! Loopback addresses that stay free while their node is down.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

/// Below the ports that the kernel gives to outgoing connections, one of which could otherwise take
/// the port of a node that is being restarted.
const PORTS: Range<u16> = 10_000..32_000;
const MAX_NODES: usize = 250;
const TRIES: usize = 1_000;

/// An address for each of `nodes` nodes. On Linux each has an IP of its own, from 127.0.0.2, so that
/// packets between two nodes can be told from all others. Clients come from 127.0.0.1.
pub fn free_addresses(nodes: usize) -> Result<Vec<SocketAddr>> {
    ensure!((1..=MAX_NODES).contains(&nodes), "a local cluster has 1 to {MAX_NODES} nodes, not {nodes}");
    // The listeners stay open until all are found, so that no port is drawn twice.
    let listeners = (0..nodes).map(listen).collect::<Result<Vec<_>>>()?;
    listeners.iter().map(|listener| Ok(listener.local_addr()?)).collect()
}

/// An address for the HTTP server of each of these nodes.
pub fn http_addresses(nodes: &[SocketAddr]) -> Result<Vec<SocketAddr>> {
    loop {
        let addresses = free_addresses(nodes.len())?;
        if addresses.iter().all(|address| !nodes.contains(address)) {
            return Ok(addresses);
        }
    }
}

/// An address for one more node. Those that are `taken` may be down just now.
pub(super) fn next_address(taken: &[SocketAddr]) -> Result<SocketAddr> {
    ensure!(taken.len() < MAX_NODES, "a local cluster has at most {MAX_NODES} nodes");
    loop {
        let address = listen(taken.len())?.local_addr()?;
        if !taken.contains(&address) {
            return Ok(address);
        }
    }
}

fn listen(index: usize) -> Result<TcpListener> {
    let host = if cfg!(target_os = "linux") { index as u8 + 2 } else { 1 };
    let ip = Ipv4Addr::new(127, 0, 0, host);
    (0..TRIES)
        .find_map(|_| TcpListener::bind((ip, rand::random_range(PORTS))).ok())
        .with_context(|| format!("found no free port on {ip}"))
}
