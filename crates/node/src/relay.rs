//! Threads that relay the connections of clients that cannot reach a node themselves.
//!
//! The engine hands a connection over once the broker has accepted its `Hello`, so only a client with a valid token
//! is relayed, and only to a member. Each relayed connection gets a TCP connection of its own to the target, apart
//! from the links that carry Raft.
//!
//! - **It cannot pass for a peer.** The relay writes the client's preamble itself. With TLS it shows the node's
//!   certificate only if the client has shown one, so the target grants no right that the client lacks.
//! - **It reaches nothing but the target.** The client's bytes are copied only after the target's own `Welcome`.
//! - **It says when its client has hung up.** The target could not otherwise tell a pool worker's death from the relay's.
//!   A second relay only passes that on, since its own client is the first relay. A report on a connection of its
//!   own needs no token, but must name the secret id of a connection that is being relayed, which is good for one report.
//! - **It says when its client's machine acknowledges nothing,** since the target sees only the relay's acknowledgments.
//! - **It buffers almost nothing.** Each direction reads again only when its last read has been written. So a slow
//!   reader pushes back on the writer through TCP, as it does without a relay.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::ControlFlow::{Break, Continue};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use runnel_model::config::{CLIENT_SILENCE, PROBE_TIMEOUT};
use runnel_proto::frame::{self, Boundaries, Caller};
use runnel_proto::wire::{Empty, Event, Hello, Request, event, request};
use runnel_proto::{Code, Error, NodeId};
use runnel_shard::Relay;
use runnel_tls::Credentials;
use rustls::ClientConfig;
use rustls::pki_types::ServerName;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;

use crate::limits::Share;
use crate::link::{Link, Outlet, Session};
use crate::{Sockets, greeting};

const MAX_THREADS: usize = 4;
const CORES_PER_THREAD: usize = 4;
/// The most threads that wait for names to resolve.
const MAX_LOOKUPS: usize = 16;
/// The most that one read takes, and so the most that each direction of a connection buffers.
const READ_BYTES: usize = 32 << 10;
/// How many connections to one target may be in the making. The rest wait in order. A frozen target therefore delays
/// no other, and relayed clients cannot crowd this node's own link out of the target's lobby.
const MAX_DIALS_PER_TARGET: usize = 64;
/// Each of the target's addresses is tried this long after the one before.
const DIAL_STAGGER: Duration = Duration::from_millis(250);
/// The time for reaching the target. A client waits 3 s for its `Welcome`, and should hear why there is none.
const DIAL_TIMEOUT: Duration = Duration::from_millis(2_750);
/// A connection ends if none of the client's bytes has been passed on for this long. Clients ping every 5 s.
/// The target must give up first: it counts an attempt for a worker that has vanished, but none for a relay that closes.
const IDLE_TIMEOUT: Duration = CLIENT_SILENCE.saturating_add(Duration::from_secs(10));
/// How long a client is given to read the last bytes, and to close its end.
const LINGER: Duration = Duration::from_secs(1);

/// The relay's threads, which start with the first relayed connection. Dropping this ends all such connections.
pub struct Relays {
    runtime: Option<Runtime>,
    own_ip: IpAddr,
    tls: Option<Arc<Credentials>>,
    dial_permits: BTreeMap<NodeId, Arc<Semaphore>>,
    sockets: Arc<Sockets>,
    counters: Arc<Counters>,
    reportable: Reportable,
}

/// The target and `relay_id` of each connection that this node carries as a second relay, until its end is reported.
type Reportable = Arc<Mutex<BTreeSet<(NodeId, u64)>>>;

#[derive(Default)]
struct Counters {
    established: AtomicU64,
    failed: AtomicU64,
    bytes: AtomicU64,
}

impl Relays {
    pub fn new(own_ip: IpAddr, tls: Option<Arc<Credentials>>, sockets: Arc<Sockets>) -> Relays {
        Relays {
            runtime: None,
            own_ip,
            tls,
            dial_permits: BTreeMap::new(),
            sockets,
            counters: Arc::default(),
            reportable: Arc::default(),
        }
    }

    /// How many connections are being relayed, or are waiting for their targets.
    pub fn open(&self) -> usize {
        self.sockets.relayed.load(Relaxed)
    }

    pub fn counters(&self) -> [(&'static str, u64); 4] {
        [
            ("relayed_connections", self.open() as u64),
            ("relays", self.counters.established.load(Relaxed)),
            ("relay_failures", self.counters.failed.load(Relaxed)),
            ("relayed_bytes", self.counters.bytes.load(Relaxed)),
        ]
    }

    /// Takes over a client's connection. `addresses` may lead to the target, and are in the order of preference.
    pub fn start(
        &mut self,
        mut client: Link,
        share: Option<Share>,
        relay: Relay,
        addresses: Vec<String>,
    ) -> io::Result<()> {
        let reported = relay.hello.hung_up_of;
        if reported != 0 && !self.reportable.lock().remove(&(relay.target, reported)) {
            return Ok(());
        }
        let runtime = match &mut self.runtime {
            Some(runtime) => runtime,
            none => none.insert(start_threads()?),
        };
        let is_first_relay = relay.hello.relay_hops == 1;
        let tls = self.tls.as_ref().map(|tls| (tls.relay_config(client.is_node), tls.node_name()));
        let (target, own_ip) = (relay.target, self.own_ip);
        let dialler = move |hello| {
            let hello = framed([Request { kind: Some(request::Kind::Hello(hello)) }]);
            let opening = [&Caller::Client.preamble()[..], &hello].concat();
            Arc::new(Dialler { target, own_ip, tls: tls.clone(), opening })
        };
        let hello = relay.hello;
        client.received = [&framed(relay.early)[..], &client.received].concat()[..].into();
        let new_permits = || Arc::new(Semaphore::new(MAX_DIALS_PER_TARGET));
        let permits = self.dial_permits.entry(relay.target).or_insert_with(new_permits).clone();
        let (place, counters) = (Place::take(self.sockets.clone()), self.counters.clone());
        let reportable = self.reportable.clone();
        runtime.spawn(async move {
            let _counted = (place, share);
            let Ok(mut client) = End::new(client) else { return };
            let relay_id = if is_first_relay { rand::random() } else { hello.relay_id };
            match dialler(Hello { relay_id, ..hello.clone() }).reach(addresses.clone(), &permits).await {
                Ok(mut target) => {
                    counters.established.fetch_add(1, Relaxed);
                    let name = (relay.target, relay_id);
                    reportable.lock().extend((!is_first_relay).then_some(name));
                    let ending = copy_both_ways(&mut client, &mut target, is_first_relay, &counters).await;
                    reportable.lock().remove(&name);
                    match ending {
                        Ending::HungUp => {
                            if is_first_relay {
                                let hung_up = Request { kind: Some(request::Kind::HungUp(Empty {})) };
                                target.link.outlet.push(framed([hung_up]));
                            }
                            drop(client);
                            let _ = timeout(LINGER, target.close()).await;
                            return;
                        }
                        // Nothing can follow half a frame, so the news takes a connection of its own. The target forgets
                        // the client's loans when the first one closes, so that stays open until the answer has come.
                        Ending::HungUpInFrame if is_first_relay => {
                            drop(client);
                            let report = dialler(Hello { hung_up_of: relay_id, relay_id: 0, ..hello });
                            let _ = timeout(LINGER, report.reach(addresses, &permits)).await;
                            return;
                        }
                        Ending::HungUpInFrame | Ending::Other => {}
                    }
                }
                Err(error) => {
                    counters.failed.fetch_add(1, Relaxed);
                    let why = format!("a relay cannot reach node {target}: {error}");
                    tracing::debug!("{why}");
                    client.link.outlet.push(greeting::fatal(Error::new(Code::Unavailable, why)));
                }
            }
            let _ = timeout(LINGER, client.close()).await;
        });
        Ok(())
    }
}

impl Drop for Relays {
    fn drop(&mut self) {
        // An ordinary drop would wait for name lookups, which can hang for many seconds.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

fn start_threads() -> io::Result<Runtime> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads((cores / CORES_PER_THREAD).clamp(1, MAX_THREADS))
        .max_blocking_threads(MAX_LOOKUPS)
        .thread_name("relay")
        .enable_all()
        .build()
}

fn framed(requests: impl IntoIterator<Item = Request>) -> Vec<u8> {
    let mut writer = frame::Writer::default();
    requests.into_iter().for_each(|request| writer.push(&request));
    writer.take()
}

/// Counts a relayed connection against the node's limits for as long as it lives.
struct Place(Arc<Sockets>);

impl Place {
    fn take(sockets: Arc<Sockets>) -> Place {
        sockets.relayed.fetch_add(1, Relaxed);
        Place(sockets)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.relayed.fetch_sub(1, Relaxed);
    }
}

/// Makes one client's connection to its target.
struct Dialler {
    target: NodeId,
    own_ip: IpAddr,
    tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
    /// The preamble and the client's `Hello`.
    opening: Vec<u8>,
}

impl Dialler {
    /// Races the addresses, and returns the first connection that the target welcomes. The error is the first one.
    async fn reach(self: Arc<Self>, addresses: Vec<String>, permits: &Semaphore) -> io::Result<End> {
        let mut first_error = None;
        let race = async {
            let _permit = permits.acquire().await.ok()?;
            let mut attempts = JoinSet::new();
            for (turn, address) in (0..).zip(addresses) {
                let dialler = self.clone();
                attempts.spawn(async move {
                    sleep(DIAL_STAGGER * turn).await;
                    dialler.greet(&address).await
                });
            }
            loop {
                match attempts.join_next().await?.ok()? {
                    Ok(end) => return Some(end),
                    Err(error) => _ = first_error.get_or_insert(error),
                }
            }
        };
        let end = timeout(DIAL_TIMEOUT, race).await.ok().flatten();
        end.ok_or_else(|| first_error.unwrap_or_else(|| io::Error::other("it does not answer")))
    }

    /// Sends the `Hello`, and waits for the target's `Welcome`, which it leaves in the buffer for the client.
    async fn greet(&self, address: &str) -> io::Result<End> {
        let mut end = End::new(self.secure(self.connect(address).await?).await?)?;
        write(&end.socket, self.opening.clone()).await?;
        while !frame::is_complete(&end.link.received).map_err(io::Error::other)? {
            read(&mut end.link, &end.socket).await?;
        }
        let first_frame = frame::split(&mut end.link.received.clone()).map_err(io::Error::other)?;
        for event in frame::items::<Event>(first_frame.unwrap_or_default()) {
            match event.map_err(io::Error::other)?.kind {
                Some(event::Kind::Welcome(welcome)) if welcome.node == self.target.0 => return Ok(end),
                Some(event::Kind::Welcome(welcome)) => {
                    return Err(io::Error::other(format!("node {} answers at {address}", welcome.node)));
                }
                Some(event::Kind::Fatal(error)) => return Err(io::Error::other(error)),
                _ => {}
            }
        }
        Err(io::Error::other(format!("no node answers at {address}")))
    }

    /// Connects from the node's own address, as its links do, so that the same firewall rules apply.
    async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let from = Some(self.own_ip).filter(|ip| !ip.is_unspecified());
        let fits = |to: &SocketAddr| from.is_none_or(|from| from.is_ipv4() == to.is_ipv4());
        let mut connected = Err(io::ErrorKind::AddrNotAvailable.into());
        let name = address.to_owned();
        let found = match runnel_tls::names::known(address) {
            Some(known) => known,
            None => tokio::task::spawn_blocking(move || runnel_tls::names::look_up(&name)).await??,
        };
        for to in found.into_iter().filter(fits) {
            let socket = if to.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
            // Without this, a node that restarts could not listen on the port that the system picks here.
            socket.set_reuseaddr(true)?;
            if let Some(from) = from {
                socket.bind(SocketAddr::new(from, 0))?;
            }
            connected = socket.connect(to).await;
            if connected.is_ok() {
                break;
            }
        }
        connected
    }

    async fn secure(&self, stream: TcpStream) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        let (stream, session) = match self.tls.clone() {
            None => (stream, None),
            Some((config, name)) => {
                let handshake = TlsConnector::from(config).connect(name, stream);
                let (stream, session) = handshake.await.map_err(runnel_tls::explain)?.into_inner();
                (stream, Some(Session::new(session.into())))
            }
        };
        let link = Link::new(mio::net::TcpStream::from_std(stream.into_std()?), session, self.tls.is_some())?;
        link.limit_system_buffer();
        Ok(link)
    }
}

/// One side of a relayed connection.
struct End {
    link: Link,
    socket: AsyncFd<Arc<Outlet>>,
}

impl End {
    #[expect(
        deprecated,
        reason = "its replacement is unsafe, and an `Outlet` keeps one socket open for life"
    )]
    fn new(link: Link) -> io::Result<End> {
        Ok(End { socket: AsyncFd::new(link.outlet.clone())?, link })
    }

    /// Waits for the other side to close first. Closing with bytes unread would reset the connection, and lose the
    /// `fatal` that says why it ends.
    async fn close(mut self) -> io::Result<()> {
        write(&self.socket, Vec::new()).await?;
        self.link.outlet.finish();
        loop {
            self.link.received.clear();
            read(&mut self.link, &self.socket).await?;
        }
    }
}

/// Why a relayed connection has ended.
enum Ending {
    /// The client has closed it after a whole frame.
    HungUp,
    /// The client has closed it in the middle of a frame.
    HungUpInFrame,
    Other,
}

/// Copies until either side has closed or failed.
async fn copy_both_ways(
    client: &mut End,
    target: &mut End,
    is_first_relay: bool,
    counters: &Counters,
) -> Ending {
    let ((written, writes), unreachable) = (watch::channel(Instant::now()), Notify::new());
    let to_target = async {
        let mut frames = Boundaries::default();
        loop {
            let pass_on = async {
                let received = loop {
                    tokio::select! {
                        biased;
                        received = receive(&mut client.link, &client.socket, counters) => break received,
                        () = unreachable.notified(), if frames.is_between_frames() => {}
                    }
                    let report = Request { kind: Some(request::Kind::Unreachable(Empty {})) };
                    if write(&target.socket, framed([report])).await.is_err() {
                        return Break(Ending::Other);
                    }
                };
                let Ok(bytes) = received else {
                    return Break(if frames.is_between_frames() {
                        Ending::HungUp
                    } else {
                        Ending::HungUpInFrame
                    });
                };
                frames.pass(&bytes);
                write(&target.socket, bytes).await.map_or(Break(Ending::Other), Continue)
            };
            if let Break(ending) = timeout(IDLE_TIMEOUT, pass_on).await.unwrap_or(Break(Ending::Other)) {
                return ending;
            }
        }
    };
    let to_client = async {
        while let Ok(bytes) = receive(&mut target.link, &target.socket, counters).await {
            written.send_replace(Instant::now());
            let result = tokio::select! {
                biased;
                result = write(&client.socket, bytes) => result,
                never = watch_full_socket(client.socket.get_ref(), &unreachable), if is_first_relay => match never {},
            };
            if result.is_err() {
                // The other direction passes on the client's last requests, and then meets its end too.
                return sleep(LINGER).await;
            }
        }
    };
    tokio::select! {
        ending = to_target => ending,
        () = to_client => Ending::Other,
        () = watch_acknowledgments(client.socket.get_ref(), writes, &unreachable), if is_first_relay => Ending::Other,
    }
}

/// Tells `unreachable` of each second in which a write to the client has waited, and its machine has acknowledged nothing.
async fn watch_acknowledgments(client: &Outlet, mut writes: watch::Receiver<Instant>, unreachable: &Notify) {
    while writes.changed().await.is_ok() {
        let written_at = *writes.borrow_and_update();
        sleep_until(written_at + PROBE_TIMEOUT).await;
        while !client.is_acknowledged(written_at.elapsed()) {
            unreachable.notify_waiters();
            sleep(PROBE_TIMEOUT).await;
        }
    }
}

/// Does the same while the client's socket is full, when no probe of the target's gets through to be written. The
/// system sends probes of its own, ever more seldom. One check may fall between such a probe and its answer, so it takes two.
async fn watch_full_socket(client: &Outlet, unreachable: &Notify) -> Infallible {
    let mut was_silent = false;
    loop {
        sleep(PROBE_TIMEOUT).await;
        let is_silent = !client.is_acknowledged(PROBE_TIMEOUT);
        if std::mem::replace(&mut was_silent, is_silent) && is_silent {
            unreachable.notify_waiters();
        }
    }
}

/// Takes what has been received, or else what one read brings.
async fn receive(link: &mut Link, from: &AsyncFd<Arc<Outlet>>, counters: &Counters) -> io::Result<Vec<u8>> {
    while link.received.is_empty() {
        read(link, from).await?;
    }
    counters.bytes.fetch_add(link.received.len() as u64, Relaxed);
    Ok(std::mem::take(&mut link.received).into())
}

async fn read(link: &mut Link, socket: &AsyncFd<Arc<Outlet>>) -> io::Result<()> {
    // A connection that is never idle must not keep its thread from the others.
    tokio::task::consume_budget().await;
    let mut readiness = socket.readable().await?;
    link.hung_up |= readiness.ready().is_read_closed();
    let (_, may_have_more) = link.read(&mut [0; READ_BYTES])?;
    if !may_have_more {
        readiness.clear_ready();
    }
    Ok(())
}

async fn write(socket: &AsyncFd<Arc<Outlet>>, bytes: Vec<u8>) -> io::Result<()> {
    let outlet = socket.get_ref();
    if !bytes.is_empty() {
        outlet.push(bytes);
    }
    loop {
        outlet.flush()?;
        let was_full = outlet.has_room();
        if !was_full {
            return Ok(());
        }
        socket.writable().await?.clear_ready();
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::Ipv4Addr;

    use socket2::{SockFilter, SockRef};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    /// The relay's end of a connection, and the other one.
    async fn connection() -> (End, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let far = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let near = listener.accept().await.unwrap().0.into_std().unwrap();
        let link = Link::new(mio::net::TcpStream::from_std(near), None, false).unwrap();
        link.limit_system_buffer();
        (End::new(link).unwrap(), far)
    }

    #[tokio::test]
    async fn a_client_whose_socket_is_full_is_reported_only_once_its_machine_has_vanished() {
        let ((mut client, worker), (mut target, leader)) = (connection().await, connection().await);
        tokio::spawn(
            async move { copy_both_ways(&mut client, &mut target, true, &Counters::default()).await },
        );
        let (mut reports, mut deliveries) = leader.into_split();
        tokio::spawn(async move { deliveries.write_all(&vec![0; 64 << 20]).await });

        let expected = framed([Request { kind: Some(request::Kind::Unreachable(Empty {})) }]);
        let mut report = vec![0; expected.len()];
        let early = timeout(4 * PROBE_TIMEOUT, reports.read_exact(&mut report)).await;
        assert!(early.is_err(), "a worker that only blocks was reported");

        // This filter drops every packet before TCP sees it.
        let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
        SockRef::from(&worker).attach_filter(&[drop_all]).unwrap();
        for _ in 0..2 {
            let read = timeout(30 * PROBE_TIMEOUT, reports.read_exact(&mut report)).await;
            read.expect("the vanished worker was not reported").unwrap();
            assert_eq!(report, expected);
        }
    }
}
