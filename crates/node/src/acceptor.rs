//! Threads that accept connections and do their TLS handshakes, for a node that has certificates.
//!
//! A handshake costs as much as several messages, and anyone can ask for one. So the engine sees a connection
//! only when that is over, and a storm of them can take no more than these threads.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use runnel_proto::frame::{Caller, PREAMBLE_BYTES};
use runnel_proto::{Code, Error};
use runnel_tls::Credentials;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;
use tokio_rustls::TlsAcceptor;

use crate::greeting::{self, Greeting};
use crate::link::Session;
use crate::lobby::Lobby;
use crate::versions::{Complaints, gist};
use crate::{Limits, Sockets};

const MAX_THREADS: usize = 4;
const CORES_PER_THREAD: usize = 4;
/// How many connections may be on their way to the engine, and so how many one turn can find.
const MAX_HANDED: usize = 64;
/// The first byte of a TLS connection.
const HANDSHAKE_RECORD: u8 = 0x16;
const ACCEPT_AGAIN: Duration = Duration::from_millis(250);

/// A connection whose handshake is over.
pub struct Admitted {
    pub stream: std::net::TcpStream,
    pub session: Session,
    /// It has shown a node's certificate.
    pub is_node: bool,
    _place: OwnedSemaphorePermit,
}

/// The threads end when this is dropped, and the handshakes under way with them.
pub struct Acceptor {
    _threads: Runtime,
}

struct Keeper {
    credentials: Arc<Credentials>,
    limits: Limits,
    sockets: Arc<Sockets>,
    lobby: Mutex<Lobby<AbortHandle>>,
    complaints: Mutex<Complaints>,
    places: Arc<Semaphore>,
    admit: Box<dyn Fn(Admitted) + Send + Sync>,
}

impl Acceptor {
    pub fn open(
        listener: std::net::TcpListener,
        credentials: Arc<Credentials>,
        limits: Limits,
        sockets: Arc<Sockets>,
        admit: impl Fn(Admitted) + Send + Sync + 'static,
    ) -> io::Result<Acceptor> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = tokio::runtime::Builder::new_multi_thread()
            .worker_threads((cores / CORES_PER_THREAD).clamp(1, MAX_THREADS))
            .thread_name("handshake")
            .enable_all()
            .build()?;
        // An earlier TLS acceptor's handshakes have ended with it.
        sockets.acceptor.store(0, Relaxed);
        let keeper = Keeper {
            credentials,
            limits,
            sockets,
            lobby: Mutex::new(Lobby::new()),
            complaints: Mutex::default(),
            places: Arc::new(Semaphore::new(MAX_HANDED)),
            admit: Box::new(admit),
        };
        let listener = threads.block_on(async { TcpListener::from_std(listener) })?;
        threads.spawn(Arc::new(keeper).accept(listener));
        Ok(Acceptor { _threads: threads })
    }
}

impl Keeper {
    async fn accept(self: Arc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((stream, from)) => self.begin(stream, from.ip()),
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "can't accept a connection");
                    tokio::time::sleep(ACCEPT_AGAIN).await;
                }
            }
            // Handshakes under way come first. Otherwise a storm would displace them faster than they end.
            tokio::task::yield_now().await;
        }
    }

    fn begin(self: &Arc<Self>, stream: TcpStream, from: IpAddr) {
        let most = self.limits.room(true, self.sockets.http.load(Relaxed)).unauthenticated;
        let keeper = self.clone();
        let mut lobby = self.lobby.lock();
        lobby.enter(from, |ticket| {
            let handshake = async move {
                match tokio::time::timeout(keeper.limits.handshake_time, keeper.shake_hands(stream)).await {
                    // A check of whether the port is open is nobody's mistake.
                    Ok(Err(error)) if error.kind() != io::ErrorKind::InvalidData => {}
                    Ok(Err(error)) => keeper.complain(from, &error.to_string()),
                    Err(_) => keeper.complain(from, "it took longer than --handshake-time"),
                    Ok(Ok(())) => {}
                }
                let mut lobby = keeper.lobby.lock();
                lobby.leave(ticket);
                keeper.sockets.acceptor.store(lobby.len(), Relaxed);
            };
            tokio::spawn(handshake).abort_handle()
        });
        // There may be several too many, since the room shrinks as the HTTP server takes files.
        let displaced: Vec<_> = (most..lobby.len()).filter_map(|_| lobby.displace()).collect();
        self.sockets.acceptor.store(lobby.len(), Relaxed);
        drop(lobby);
        for displaced in displaced {
            displaced.abort();
            self.complain(from, "more were under way than --max-unauthenticated, or the open files, allow");
        }
    }

    async fn shake_hands(&self, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut first = [0];
        if stream.peek(&mut first).await? == 1 && first != [HANDSHAKE_RECORD] {
            refuse_plain(stream).await?;
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the caller does not speak TLS"));
        }
        // In a long storm most of the queue has given up, and answering those would keep it going.
        if stream.ready(Interest::READABLE).await?.is_read_closed() {
            return Ok(());
        }
        let (stream, session) =
            TlsAcceptor::from(self.credentials.server_config()).accept(stream).await?.into_inner();
        let is_node = self.credentials.is_node(&session);
        let _place = self.places.clone().acquire_owned().await.map_err(io::Error::other)?;
        (self.admit)(Admitted {
            stream: stream.into_std()?,
            session: Box::new(session.into()),
            is_node,
            _place,
        });
        Ok(())
    }

    fn complain(&self, from: IpAddr, why: &str) {
        if self.complaints.lock().is_due(&gist(why), Instant::now()) {
            tracing::warn!(%from, "gave up a TLS handshake: {why}");
        }
    }
}

/// Says why, in the form that the caller expects, and nothing about the cluster.
async fn refuse_plain(mut stream: TcpStream) -> io::Result<()> {
    let mut preamble = [0; PREAMBLE_BYTES];
    stream.read_exact(&mut preamble).await?;
    let refusal = match Caller::from_preamble(&preamble) {
        Ok(Caller::Node) => Greeting::refusing("it speaks only TLS; start this node with --tls"),
        _ => greeting::fatal(Error::new(
            Code::BadFrame,
            "this node speaks only TLS; give the client its cluster's authority, as with --tls-ca",
        )),
    };
    stream.write_all(&refusal).await?;
    stream.shutdown().await?;
    // Closing with bytes unread would reset the connection, and lose the reason.
    let _ = tokio::io::copy(&mut stream.take(greeting::MAX_UNHEEDED_BYTES), &mut tokio::io::sink()).await;
    Ok(())
}
