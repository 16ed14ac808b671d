//! Connections. However slow or many the callers are, a probe gets through and a live read goes on.
//!
//! The [`ConnectionTable`] knows who is connected and who must go to make room. An [`Exchange`] is one request until the last of
//! its answer has been written, and [`outflow`] bounds what waits to be written. A sweep keeps time for all three.

mod connection_table;
mod exchange;
mod outflow;
mod takeover;
mod tasks;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::Router;
use axum::extract::Request;
use axum::http::{HeaderValue, Response, Version, header};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::body::{Body, Incoming};
use hyper::server::conn::{http1, http2};
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use connection_table::Seat;
pub use connection_table::{ConnectionTable, Figures, Phase};
pub use exchange::Exchange;
use outflow::{HandoffSlot, Paced};

const MAX_HEAD_BYTES: usize = 32 << 10;
/// Under way on one HTTP/2 connection.
const MAX_REQUESTS: u32 = 256;
/// Requests of one HTTP/2 connection that were cancelled before the node took them. More end the connection, which a proxy
/// shares among many users, so all of its requests may come and go several times during a stall.
const MAX_EARLY_RESETS: usize = 4 * MAX_REQUESTS as usize;
/// What TLS, and again the system, may hold that is not yet on its way to a caller.
const MAX_UNSENT_BYTES: usize = 16 << 10;
/// After the system has had no socket to give.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// How long the port stays open for the handshakes that were under way when the server began to close it.
const LAST_HANDSHAKES: Duration = Duration::from_millis(200);
/// What may arrive of a request's body beyond what has been read of it. The connection's window has this for every request,
/// so a body that is not being read holds up no other.
pub const REQUEST_WINDOW_BYTES: u32 = 64 << 10;
const HTTP2: &[u8] = b"h2";

/// Answers a request, which has its [`Exchange`] among its extensions.
pub type Routes = Arc<dyn Fn(Request) -> Answering + Send + Sync>;
pub type Answering = BoxFuture<'static, axum::response::Response>;

/// Has the router answer.
pub fn route(router: &Router, request: Request) -> Answering {
    TowerToHyperService::new(router.clone()).call(request).map(|Ok(response)| response).boxed()
}

/// Accepts connections until the connection table is closing. Their tasks go on after that.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    routes: Routes,
    connection_table: Arc<ConnectionTable>,
) {
    let tls = tls.map(|tls| {
        let mut tls = Arc::unwrap_or_clone(tls);
        tls.alpn_protocols = vec![HTTP2.to_vec(), b"http/1.1".to_vec()];
        TlsAcceptor::from(Arc::new(tls))
    });
    let accept = async {
        loop {
            connection_table.settled().await;
            let Ok((stream, from)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            tune(&stream);
            let (seat, cuttable) = connection_table.admit();
            cuttable.spawn(attend(stream, from.ip(), tls.clone(), routes.clone(), seat));
        }
    };
    let close = async {
        connection_table.until(Phase::Closing).await;
        ignore_new_callers(&listener);
        tokio::time::sleep(LAST_HANDSHAKES).await;
    };
    tokio::select! {
        () = accept => {}
        () = close => {}
    }
    drop(listener);
    connection_table.enter(Phase::Closed);
}

/// Closing a port resets the connections that have been begun and not yet accepted, whose callers cannot tell that
/// nothing was done. So new handshakes are first dropped. When one is tried again, it is plainly refused.
fn ignore_new_callers(listener: &TcpListener) {
    #[cfg(target_os = "linux")]
    {
        use socket2::SockFilter;
        // Classic BPF, which sees the TCP header.
        const LOAD_BYTE: u16 = 0x30;
        const JUMP_IF_SET: u16 = 0x45;
        const KEEP_BYTES: u16 = 0x06;
        const FLAGS_AT: u32 = 13;
        const SYN: u32 = 0x02;
        let drop_syn = [
            SockFilter::new(LOAD_BYTE, 0, 0, FLAGS_AT),
            SockFilter::new(JUMP_IF_SET, 0, 1, SYN),
            SockFilter::new(KEEP_BYTES, 0, 0, 0),
            SockFilter::new(KEEP_BYTES, 0, 0, u32::MAX),
        ];
        if let Err(error) = socket2::SockRef::from(listener).attach_filter(&drop_syn) {
            tracing::debug!(%error, "a connection that is made just as the HTTP port closes may be reset");
        }
    }
    #[cfg(not(target_os = "linux"))]
    let _ = listener;
}

async fn attend(stream: TcpStream, from: IpAddr, tls: Option<TlsAcceptor>, routes: Routes, seat: Arc<Seat>) {
    // `readable` would not do, since a socket that has just been accepted is assumed to be.
    let Ok(1..) = stream.peek(&mut [0]).await else { return };
    seat.has_spoken(from);
    match tls {
        Some(tls) => Box::pin(converse_in_tls(stream, tls, routes, seat)).await,
        None => Box::pin(converse(stream, routes, seat)).await,
    }
}

fn tune(stream: &TcpStream) {
    let _ = stream.set_nodelay(true);
    // Linux would keep megabytes for a caller that has stopped reading, and for minutes after it has been cut.
    #[cfg(target_os = "linux")]
    {
        let socket = socket2::SockRef::from(stream);
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES as u32);
        let _ = socket.set_tcp_user_timeout(Some(outflow::PATIENCE));
    }
}

/// What goes wrong here is the caller's doing, and would let anyone fill the log.
async fn converse_in_tls(stream: TcpStream, tls: TlsAcceptor, routes: Routes, seat: Arc<Seat>) {
    // Each part is boxed, or the task would have room for all of them for as long as it lives.
    let handshake = Box::pin(tls.accept_with(stream, |tls| tls.set_buffer_limit(Some(MAX_UNSENT_BYTES))));
    let Ok(stream) = handshake.await.map(Box::new) else { return };
    if stream.get_ref().1.alpn_protocol() != Some(HTTP2) {
        return Box::pin(converse(stream, routes, seat)).await;
    }
    converse_in_http2(stream, routes, seat).await;
}

async fn converse_in_http2(stream: impl AsyncRead + AsyncWrite + Unpin, routes: Routes, seat: Arc<Seat>) {
    let mut http = http2::Builder::new(tasks::Executor);
    http.max_concurrent_streams(MAX_REQUESTS).max_header_list_size(MAX_HEAD_BYTES as u32);
    http.initial_stream_window_size(REQUEST_WINDOW_BYTES);
    http.initial_connection_window_size(2 * MAX_REQUESTS * REQUEST_WINDOW_BYTES);
    http.max_pending_accept_reset_streams(MAX_EARLY_RESETS);
    let connection_table = seat.connection_table.clone();
    let service = service_fn(move |request| Box::pin(answer(request, routes.clone(), seat.clone(), None)));
    let mut connection = Box::pin(http.serve_connection(TokioIo::new(stream), service));
    tokio::select! {
        _ = &mut connection => return,
        // A GOAWAY tells the caller which requests will be answered, and that it may repeat the others elsewhere.
        () = connection_table.until(Phase::Closing) => connection.as_mut().graceful_shutdown(),
    }
    let _ = connection.await;
}

async fn converse(stream: impl AsyncRead + AsyncWrite + Unpin, routes: Routes, seat: Arc<Seat>) {
    if let Some((stream, rest)) = Box::pin(until_taken_over(stream, routes, seat)).await {
        let _ = takeover::write_rest(stream, rest).await;
    }
}

async fn until_taken_over<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    routes: Routes,
    seat: Arc<Seat>,
) -> Option<(S, Paced)> {
    let handoff_slot = HandoffSlot::default();
    let service =
        service_fn(|request| answer(request, routes.clone(), seat.clone(), Some(handoff_slot.clone())));
    let mut http = http1::Builder::new();
    // Without `writev` it might copy an answer, and that would pass for written.
    http.header_read_timeout(None).max_buf_size(MAX_HEAD_BYTES).writev(true);
    let mut connection = http.serve_connection(TokioIo::new(stream), service);
    let rest = poll_fn(|context| match Pin::new(&mut connection).poll(context) {
        Poll::Ready(_) => Poll::Ready(None),
        Poll::Pending => handoff_slot.lock().take().map_or(Poll::Pending, |rest| Poll::Ready(Some(rest))),
    });
    rest.await.map(|rest| (connection.into_parts().io.into_inner(), rest))
}

async fn answer(
    mut request: Request<Incoming>,
    routes: Routes,
    seat: Arc<Seat>,
    handoff_slot: Option<HandoffSlot>,
) -> Result<Response<Paced>, Infallible> {
    let (exchange, version) = (Exchange::begin(seat), request.version());
    request.extensions_mut().insert(exchange.clone());
    // HTTP/2 names the host in the URI.
    if let Some(host) = request.uri().authority().and_then(|host| HeaderValue::from_str(host.as_str()).ok()) {
        request.headers_mut().insert(header::HOST, host);
    }
    let mut response = routes(request.map(axum::body::Body::new)).await;
    let is_in_chunks = version == Version::HTTP_11 && response.size_hint().exact().is_none();
    let handoff_slot = handoff_slot.filter(|_| is_in_chunks && exchange.is_live());
    if handoff_slot.is_some() || exchange.seat.connection_table.is_stopping() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response.map(|body| Paced::new(body, exchange, handoff_slot)))
}
