//! A connection to a node, with TLS or without.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::pin::Pin;
use std::task::{Context, Poll};

use runnel_tls::Tls;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

pub(super) fn closed_by_node() -> io::Error {
    io::Error::new(io::ErrorKind::UnexpectedEof, "the node closed the connection")
}

/// Tokio would look a name up on its pool of blocking threads, all of which may be waiting for this client.
async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let (address, (sender, found)) = (address.to_owned(), tokio::sync::oneshot::channel());
    let look_up = move || drop(sender.send(address.to_socket_addrs().map(Vec::from_iter)));
    std::thread::Builder::new().name("runnel-lookup".into()).spawn(look_up)?;
    found.await.map_err(io::Error::other)?
}

pub(super) enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

impl Stream {
    pub async fn connect(address: &str, tls: Option<&Tls>) -> io::Result<Stream> {
        let stream = TcpStream::connect(&look_up(address).await?[..]).await?;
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
            Stream::Tls(stream) => Pin::new(stream).poll_write(context, bytes),
        }
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Plain(_) => Poll::Ready(Ok(())),
            Stream::Tls(stream) => Pin::new(stream).poll_flush(context),
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match self.get_mut() {
            Stream::Plain(stream) => Pin::new(stream).poll_shutdown(context),
            Stream::Tls(stream) => Pin::new(stream).poll_shutdown(context),
        }
    }
}
