//! Uses a node's streams as a browser would: over HTTP/1.1 or HTTP/2, and with server-sent events.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::{Bytes, BytesMut};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use runnel_tls::Tls;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// How to reach a node's HTTP server.
#[derive(Clone, Debug)]
pub struct Route {
    /// Its `--http`.
    pub address: SocketAddr,
    /// If it speaks TLS.
    pub tls: Option<Tls>,
    /// With TLS, insist on HTTP/2.
    pub http2: bool,
}

/// It stays open while this or an answer is in use.
pub struct Connection {
    origin: String,
    sender: Sender,
}

enum Sender {
    One(http1::SendRequest<Full<Bytes>>),
    Two(http2::SendRequest<Full<Bytes>>),
}

impl Route {
    /// Opens a connection.
    pub async fn connect(&self) -> Result<Connection> {
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        let origin = format!("{}://{}", if self.tls.is_some() { "https" } else { "http" }, self.address);
        let Some(tls) = &self.tls else { return Ok(Connection { origin, sender: speak_one(stream).await? }) };
        let (mut config, name) = tls.towards(&self.address.to_string())?;
        Arc::make_mut(&mut config).alpn_protocols = Vec::from_iter(self.http2.then(|| b"h2".to_vec()));
        let stream = TlsConnector::from(config).connect(name, stream).await?;
        if !self.http2 {
            return Ok(Connection { origin, sender: speak_one(stream).await? });
        }
        ensure!(stream.get_ref().1.alpn_protocol().is_some(), "the node does not offer HTTP/2");
        let mut http = http2::Builder::new(TokioExecutor::new());
        // As in a browser, one answer that is not read must leave room for the others.
        http.initial_stream_window_size(256 << 10).initial_connection_window_size(16 << 20);
        let (sender, connection) = http.handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        Ok(Connection { origin, sender: Sender::Two(sender) })
    }
}

async fn speak_one(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static) -> Result<Sender> {
    let (sender, connection) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(connection);
    Ok(Sender::One(sender))
}

impl Connection {
    /// `route` is such as `GET /v1/stream/a?offset=-1`. Returns when the answer's head has come.
    pub async fn ask(
        &mut self,
        route: &str,
        headers: &[(&str, &str)],
        body: impl Into<Bytes>,
    ) -> Result<Response<Incoming>> {
        let (method, path) = route.split_once(' ').context("a route is a method and a path")?;
        let request = Request::builder().method(method);
        let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        let body = Full::new(body.into());
        Ok(match &mut self.sender {
            Sender::One(sender) => {
                let host = self.origin.rsplit('/').next().unwrap_or_default();
                sender.ready().await?;
                sender.send_request(request.uri(path).header("host", host).body(body)?).await?
            }
            Sender::Two(sender) => {
                sender.send_request(request.uri(format!("{}{path}", self.origin)).body(body)?).await?
            }
        })
    }

    /// The node has closed it.
    pub fn is_closed(&self) -> bool {
        match &self.sender {
            Sender::One(sender) => sender.is_closed(),
            Sender::Two(sender) => sender.is_closed(),
        }
    }
}

/// An answer's body.
pub async fn text(response: Response<Incoming>) -> Result<String> {
    Ok(String::from_utf8(response.into_body().collect().await?.to_bytes().into())?)
}

/// One server-sent event. A heartbeat has nothing in it.
#[derive(Debug, Default)]
pub struct Event {
    /// Such as `data` or `control`.
    pub kind: String,
    /// From which to go on.
    pub id: String,
    /// Its lines, joined by line feeds.
    pub data: String,
}

/// The events of an answer. Nothing is read but in [`Self::next`].
pub struct Events {
    body: Incoming,
    received: BytesMut,
}

impl Events {
    /// Fails unless the answer is a 200.
    pub async fn of(response: Response<Incoming>) -> Result<Events> {
        ensure!(response.status() == 200, "{}: {}", response.status(), text(response).await?);
        Ok(Events { body: response.into_body(), received: BytesMut::new() })
    }

    /// `None` at a proper end, and an error if the answer breaks off.
    pub async fn next(&mut self) -> Result<Option<Event>> {
        loop {
            if let Some(end) = memchr::memmem::find(&self.received, b"\n\n") {
                return Ok(Some(parse(str::from_utf8(&self.received.split_to(end + 2))?)));
            }
            let Some(frame) = self.body.frame().await.transpose()? else {
                ensure!(self.received.is_empty(), "the answer ended within an event");
                return Ok(None);
            };
            self.received.extend_from_slice(&frame.into_data().unwrap_or_default());
        }
    }
}

fn parse(text: &str) -> Event {
    let (mut event, mut lines) = (Event::default(), Vec::new());
    for (field, value) in text.lines().filter_map(|line| line.split_once(':')) {
        let value = value.strip_prefix(' ').unwrap_or(value);
        match field {
            "event" => event.kind = value.into(),
            "id" => event.id = value.into(),
            "data" => lines.push(value),
            _ => {}
        }
    }
    Event { data: lines.join("\n"), ..event }
}
