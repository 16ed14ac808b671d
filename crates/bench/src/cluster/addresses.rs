//! Loopback addresses that no other cluster is given, even while their node is down.
//!
//! A process reserves a block of 100 ports, on every loopback IP, by holding a UDP socket on the block's first port at
//! 127.0.0.1. That does not hinder a TCP listener, and it ends with the process. Each port of a block is handed out once.
//! One socket for a whole block keeps a binary with hundreds of tests far below the limit on open files.
//!
//! The launchers in `clients/python/tests`, `clients/typescript/tests`, `compat` and `deploy/monitoring` follow the same rule.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use tokio::net::TcpSocket;

const BLOCK_SIZE: u16 = 100;
/// These blocks lie below the ports that the kernel gives to outgoing connections, one of which could otherwise take
/// the port of a node that is being restarted. They lie above 10080, to which browsers and `fetch` refuse to connect.
const BLOCKS: Range<u16> = 101..320;
const MAX_NODES: usize = 250;
const TRIES: usize = 1_000;

static RESERVED: Mutex<ReservedPorts> = Mutex::new(ReservedPorts::new());

/// An address for each of `nodes` nodes. On Linux each has an IP of its own, from 127.0.0.2, so that
/// packets between two nodes can be told from all others. Clients come from 127.0.0.1.
pub fn free_addresses(nodes: usize) -> Result<Vec<SocketAddr>> {
    ensure!((1..=MAX_NODES).contains(&nodes), "a local cluster has 1 to {MAX_NODES} nodes, not {nodes}");
    (0..nodes).map(free_address).collect()
}

/// An address for the HTTP server of each of these nodes.
pub fn http_addresses(nodes: &[SocketAddr]) -> Result<Vec<SocketAddr>> {
    free_addresses(nodes.len())
}

/// An address for the node with this index, counted from 0.
pub(super) fn free_address(index: usize) -> Result<SocketAddr> {
    ensure!(index < MAX_NODES, "a local cluster has at most {MAX_NODES} nodes");
    let host = if cfg!(target_os = "linux") { index as u8 + 2 } else { 1 };
    RESERVED.lock().expect("taking a port does not panic").take(Ipv4Addr::new(127, 0, 0, host))
}

struct ReservedPorts {
    /// One socket for each block. Child processes do not inherit them.
    reservations: Vec<UdpSocket>,
    /// The ports of the newest block that have not been handed out.
    unused: Range<u16>,
}

impl ReservedPorts {
    const fn new() -> ReservedPorts {
        ReservedPorts { reservations: Vec::new(), unused: 0..0 }
    }

    fn take(&mut self, ip: Ipv4Addr) -> Result<SocketAddr> {
        let mut last_error = None;
        for _ in 0..TRIES {
            let Some(port) = self.unused.next() else {
                last_error = self.reserve_block().err();
                continue;
            };
            let address = SocketAddr::from((ip, port));
            match check_unused(address) {
                Ok(()) => return Ok(address),
                Err(error) => last_error = Some(error),
            }
        }
        let error = last_error.unwrap_or_else(|| std::io::ErrorKind::AddrInUse.into());
        Err(error).with_context(|| format!("found no free port on {ip}"))
    }

    fn reserve_block(&mut self) -> std::io::Result<()> {
        let first = rand::random_range(BLOCKS) * BLOCK_SIZE;
        self.reservations.push(UdpSocket::bind((Ipv4Addr::LOCALHOST, first))?);
        self.unused = first..first + BLOCK_SIZE;
        Ok(())
    }
}

/// Fails if some other program listens on the address.
///
/// The probe must not listen itself. A child that another thread is starting has a copy of every socket until it calls
/// `exec`, and a copy of a listener would keep the node from binding.
fn check_unused(address: SocketAddr) -> std::io::Result<()> {
    let probe = TcpSocket::new_v4()?;
    probe.set_reuseaddr(true)?;
    probe.bind(address)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn no_address_is_handed_out_twice_although_nothing_listens_on_it() {
        // Each of these stands for a process. Among so many random draws, two would almost certainly be equal.
        let mut processes: Vec<_> = (0..40).map(|_| ReservedPorts::new()).collect();
        let mut seen = BTreeSet::new();
        for ports in &mut processes {
            for _ in 0..25 {
                let address = ports.take(Ipv4Addr::LOCALHOST).unwrap();
                assert!(seen.insert(address), "{address} was handed out twice");
            }
        }
    }

    #[test]
    fn a_port_on_which_another_program_listens_is_passed_over() {
        let mut ports = ReservedPorts::new();
        let address = ports.take(Ipv4Addr::LOCALHOST).unwrap();
        let _listener = TcpListener::bind(address).unwrap();
        ports.unused.start = address.port();
        assert_ne!(ports.take(Ipv4Addr::LOCALHOST).unwrap(), address);
    }
}
