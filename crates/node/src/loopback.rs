//! Debian and Ubuntu map a machine's own name to 127.0.1.1. A node that listens on that name can't be reached by others.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use crate::Config;

/// What is wrong, if the name by which other machines know the node would have it listen only on loopback.
pub(crate) fn problem(config: &Config) -> Option<String> {
    let listen = &config.listen;
    if config.address() != listen || listen.parse::<SocketAddr>().is_ok() {
        return None;
    }
    let own = resolve(listen);
    let own = own.first().filter(|_| own.iter().all(IpAddr::is_loopback))?;
    let remote = config.named().find(|other| resolve(other).iter().any(|ip| !ip.is_loopback()))?;
    let port = listen.rsplit(':').next()?;
    Some(format!(
        "--listen {listen} is the loopback address {own} on this machine, so {remote} could not reach it. Give \
         --listen 0.0.0.0:{port} --advertise {listen}, or correct /etc/hosts"
    ))
}

/// A name may be missing at first, and is then not judged.
fn resolve(address: &str) -> Vec<IpAddr> {
    address.to_socket_addrs().into_iter().flatten().map(|address| address.ip().to_canonical()).collect()
}
