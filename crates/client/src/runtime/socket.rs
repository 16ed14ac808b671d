//! The task of one connection: it moves bytes between a socket and the machine.
//!
//! It always reads, even while a write is stalled. It asks for bytes only when it can write them, so all
//! that was queued since its last write leaves in one. Between reads and writes it keeps no buffer.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use runnel_tls::Tls;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::clock::now;
use super::shared::Shared;
use super::stream::{Stream, closed_by_node};
use crate::protocol::ConnectionId;

/// The most that one read takes, and so the most that is decoded in one turn of the lock.
const READ_BYTES: usize = 64 << 10;

/// Runs until the connection fails. The driver aborts it if the machine gives the connection up first.
pub(super) async fn run(shared: Arc<Shared>, id: ConnectionId, address: String, tls: Option<Tls>) {
    let cause = match Stream::connect_near(Arc::as_ptr(&shared).addr(), &address, tls.as_ref()).await {
        Ok(stream) => {
            let mut socket = Socket {
                shared: &shared,
                id,
                stream,
                outgoing: Vec::new(),
                written: 0,
                fork_guard: forkguard::new(),
            };
            socket.serve().await
        }
        Err(error) => error,
    };
    shared.turn(|state| state.machine.handle_disconnected(now(), id, &cause.to_string()));
}

struct Socket<'a> {
    shared: &'a Shared,
    id: ConnectionId,
    stream: Stream,
    outgoing: Vec<u8>,
    written: usize,
    fork_guard: forkguard::Guard,
}

impl Drop for Socket<'_> {
    fn drop(&mut self) {
        self.shared.turn(|state| state.sockets.remove(&self.id));
    }
}

impl Socket<'_> {
    async fn serve(&mut self) -> io::Error {
        // This future is a task's own, so its waker stays the same.
        let waker = std::future::poll_fn(|context| Poll::Ready(context.waker().clone())).await;
        self.shared.turn(|state| {
            state.sockets.insert(self.id, waker);
            state.machine.handle_connected(self.id);
        });
        std::future::poll_fn(|context| self.poll_failure(context)).await
    }

    /// Tokio's budget ends the loop on a connection that never rests.
    fn poll_failure(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        // A child process shares the socket with its parent, and would take the parent's answers and deliveries.
        if self.fork_guard.detected_fork() {
            return Poll::Ready(io::Error::other("the connection belongs to the parent process"));
        }
        loop {
            match (self.poll_read(context), self.poll_write(context)) {
                (Poll::Ready(Err(error)), _) | (_, Poll::Ready(Err(error))) => return Poll::Ready(error),
                (Poll::Pending, Poll::Pending) => return Poll::Pending,
                _ => {}
            }
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut buffer = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut self.stream).poll_read(context, &mut buffer))?;
        if buffer.filled().is_empty() {
            return Poll::Ready(Err(closed_by_node()));
        }
        self.shared.turn(|state| state.machine.handle_bytes(now(), self.id, buffer.filled()));
        Poll::Ready(Ok(()))
    }

    /// With nothing to write it is pending until the machine's next `Transmit`.
    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.written == self.outgoing.len() {
            // TLS may have kept some of the last write.
            ready!(Pin::new(&mut self.stream).poll_flush(context))?;
            self.outgoing =
                self.shared.turn(|state| state.machine.poll_transmit(self.id)).unwrap_or_default();
            self.written = 0;
            if self.outgoing.is_empty() {
                return Poll::Pending;
            }
        }
        self.written +=
            ready!(Pin::new(&mut self.stream).poll_write(context, &self.outgoing[self.written..]))?;
        Poll::Ready(Ok(()))
    }
}
