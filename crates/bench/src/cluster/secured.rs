//! Which nodes speak TLS, and how this process is to reach them.
//!
//! It is kept by address, as ssh keeps its known hosts, so that whatever has a node's address can ask it.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result};
use runnel_tls::Tls;
use rustls::{ClientConnection, StreamOwned};

static KNOWN: Mutex<BTreeMap<SocketAddr, Tls>> = Mutex::new(BTreeMap::new());
/// For every other address, since the members of someone else's cluster are not known ahead.
pub(crate) static ELSEWHERE: OnceLock<Tls> = OnceLock::new();

/// A connection that blocks.
pub trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

/// Notes how an address is to be reached from now on.
pub fn set(address: SocketAddr, tls: Option<Tls>) {
    let mut known = KNOWN.lock().expect("nothing panics under this lock");
    match tls {
        Some(tls) => known.insert(address, tls),
        None => known.remove(&address),
    };
}

/// Resolves a member's advertised address. Its certificate is for that host, and is checked against it from now on.
pub(crate) fn resolve(advertised: &str) -> Result<SocketAddr> {
    let address = advertised.to_socket_addrs()?.next().with_context(|| format!("resolving {advertised}"))?;
    if let Some(tls) = tls_of(address) {
        let (_, host) = tls.towards(advertised)?;
        set(address, Some(tls.expecting(&*host.to_str())));
    }
    Ok(address)
}

/// How to reach a node, if that takes TLS.
pub fn tls_of(address: SocketAddr) -> Option<Tls> {
    KNOWN.lock().expect("nothing panics under this lock").get(&address).or(ELSEWHERE.get()).cloned()
}

/// Puts TLS around a connection, if there is any. The handshake comes with the first write.
pub fn wrap(stream: TcpStream, tls: Option<&Tls>) -> io::Result<Box<dyn Stream>> {
    let Some(tls) = tls else { return Ok(Box::new(stream)) };
    let (config, name) = tls.towards(&stream.peer_addr()?.to_string())?;
    stream.set_nodelay(true)?;
    Ok(Box::new(StreamOwned::new(ClientConnection::new(config, name).map_err(io::Error::other)?, stream)))
}
