//! The node's side of the trial in [`runnel_near`]: pipes that stand in for clients' sockets.

use std::io::{self, IoSlice, Read, Write};
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use runnel_near::{Gateway, Pipe};
use runnel_tls::Credentials;
use tokio_rustls::TlsAcceptor;

use crate::link::{Link, Session};

const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

pub fn serve(
    own: SocketAddr,
    tls: Option<Arc<Credentials>>,
    admit: impl Fn(io::Result<Link>) + Clone + Send + Sync + 'static,
) -> io::Result<Option<Gateway>> {
    runnel_near::serve(own, || {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let threads = builder.worker_threads(1).thread_name("handshake").enable_all().build()?;
        Ok(move |pipe| {
            let (tls, admit) = (tls.clone(), admit.clone());
            threads.spawn(async move {
                tokio::time::timeout(HANDSHAKE_TIME, shake_hands(pipe, tls)).await.map(admit)
            });
        })
    })
}

async fn shake_hands(mut pipe: Pipe, tls: Option<Arc<Credentials>>) -> io::Result<Link> {
    let (mut session, mut is_node) = (None::<Session>, false);
    if let Some(credentials) = tls {
        let (same, server) = TlsAcceptor::from(credentials.server_config()).accept(pipe).await?.into_inner();
        (pipe, is_node) = (same, credentials.is_node(&server));
        session = Some(Box::new(server.into()));
    }
    pipe.add_bell()?;
    Link::on(Wire::Pipe(pipe), session, is_node)
}

/// Options for sockets fail on a pipe's file, and do no harm.
pub enum Wire {
    Tcp(TcpStream),
    Pipe(Pipe),
}

impl Wire {
    pub fn pipe(&self) -> Option<&Pipe> {
        match self {
            Wire::Tcp(_) => None,
            Wire::Pipe(pipe) => Some(pipe),
        }
    }

    pub fn peer_addr(&self) -> io::Result<SocketAddr> {
        match self {
            Wire::Tcp(stream) => stream.peer_addr(),
            Wire::Pipe(pipe) => Ok(pipe.peer_addr()),
        }
    }

    pub fn shutdown(&self, how: Shutdown) -> io::Result<()> {
        match self {
            Wire::Tcp(stream) => return stream.shutdown(how),
            Wire::Pipe(pipe) => pipe.close(),
        }
        Ok(())
    }
}

impl AsFd for Wire {
    fn as_fd(&self) -> BorrowedFd<'_> {
        match self {
            Wire::Tcp(stream) => stream.as_fd(),
            Wire::Pipe(pipe) => pipe.as_fd(),
        }
    }
}

impl AsRawFd for Wire {
    fn as_raw_fd(&self) -> RawFd {
        self.as_fd().as_raw_fd()
    }
}

impl Read for &Wire {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Wire::Tcp(stream) => (&*stream).read(buffer),
            Wire::Pipe(pipe) => (&*pipe).read(buffer),
        }
    }
}

impl Write for &Wire {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Wire::Tcp(stream) => (&*stream).write(bytes),
            Wire::Pipe(pipe) => (&*pipe).write(bytes),
        }
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        match self {
            Wire::Tcp(stream) => (&*stream).write_vectored(slices),
            Wire::Pipe(pipe) => (&*pipe).write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
