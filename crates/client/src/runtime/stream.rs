//! A connection to a node, with TLS or without.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use runnel_tls::{Tls, names};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// How long one of a name's addresses may be silent before the next is tried beside it, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);

pub(super) fn closed_by_node() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the node closed the connection")
}

/// Tokio would look a name up on its pool of blocking threads, all of which may be waiting for this client.
async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Some(known) = names::known(address) {
        return Ok(known);
    }
    let (address, (sender, found)) = (address.to_owned(), tokio::sync::oneshot::channel());
    let look_up = move || drop(sender.send(names::look_up(&address)));
    std::thread::Builder::new().name("runnel-lookup".into()).spawn(look_up)?;
    found.await.map_err(io::Error::other)?
}

/// Connects to whichever address answers first. Their order is random, because a frozen node still accepts
/// connections, and would otherwise get every attempt.
async fn race(mut addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    addresses.shuffle(&mut rand::rng());
    let mut attempts = FuturesUnordered::new();
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        attempts.extend(addresses.pop().map(TcpStream::connect));
        let ended = if addresses.is_empty() {
            Ok(attempts.next().await)
        } else {
            tokio::time::timeout(HEAD_START, attempts.next()).await
        };
        match ended {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

pub(super) enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
    Near(Box<dyn Duplex>),
}

pub(super) trait Duplex: AsyncRead + AsyncWrite + Unpin + Send + Sync {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Duplex for T {}

impl Stream {
    /// Goes through a gateway if the trial in [`runnel_near`] is on.
    pub async fn connect_near(client: usize, address: &str, tls: Option<&Tls>) -> io::Result<Stream> {
        let Some(pipe) = runnel_near::connect(client, address).transpose()? else {
            return Stream::connect(address, tls).await;
        };
        let Some(tls) = tls else { return Ok(Stream::Near(Box::new(pipe))) };
        let (config, name) = tls.towards(address)?;
        Ok(Stream::Near(Box::new(TlsConnector::from(config).connect(name, pipe).await?)))
    }

    pub async fn connect(address: &str, tls: Option<&Tls>) -> io::Result<Stream> {
        let stream = race(look_up(address).await?).await?;
        stream.set_nodelay(true)?;
        let Some(tls) = tls else { return Ok(Stream::Plain(stream)) };
        let (config, name) = tls.towards(address)?;
        let stream = TlsConnector::from(config).connect(name, stream).await.map_err(runnel_tls::explain)?;
        Ok(Stream::Tls(Box::new(stream)))
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Plain(stream) => Pin::new(stream).poll_read(context, buffer),
            Stream::Near(stream) => Pin::new(stream).poll_read(context, buffer),
            // Frames show whether they are whole, so an end without TLS's notice is an end like any other.
            Stream::Tls(stream) => Pin::new(stream).poll_read(context, buffer).map_err(|error| {
                if error.kind() == io::ErrorKind::UnexpectedEof { closed_by_node() } else { error }
            }),
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.get_mut() {
            Stream::Plain(stream) => Pin::new(stream).poll_write(context, bytes),
            Stream::Near(stream) => Pin::new(stream).poll_write(context, bytes),
            Stream::Tls(stream) => Pin::new(stream).poll_write(context, bytes),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Plain(_) => Poll::Ready(Ok(())),
            Stream::Near(stream) => Pin::new(stream).poll_flush(context),
            Stream::Tls(stream) => Pin::new(stream).poll_flush(context),
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Plain(stream) => Pin::new(stream).poll_shutdown(context),
            Stream::Near(stream) => Pin::new(stream).poll_shutdown(context),
            Stream::Tls(stream) => Pin::new(stream).poll_shutdown(context),
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn no_address_of_a_name_keeps_the_client_from_the_others() {
        // A listener with a full backlog drops packets, as a lost machine does.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let full = socket.listen(0).unwrap();
        let silent = full.local_addr().unwrap();
        let _queued = TcpStream::connect(silent).await.unwrap();
        let listeners = [TcpListener::bind("127.0.0.1:0").await, TcpListener::bind("127.0.0.1:0").await];
        let open = listeners.each_ref().map(|listener| listener.as_ref().unwrap().local_addr().unwrap());

        let races = (0..40).map(|_| race(vec![silent, open[0], open[1]]));
        let streams = futures_util::future::try_join_all(races);
        let streams = tokio::time::timeout(Duration::from_secs(30), streams).await.unwrap().unwrap();
        let reached: Vec<_> = streams.iter().map(|stream| stream.peer_addr().unwrap()).collect();
        assert!(open.iter().all(|address| reached.contains(address)), "{reached:?}");
        assert_eq!(race(Vec::new()).await.unwrap_err().kind(), io::ErrorKind::NotFound);
    }
}
