//! Bounds on what waits to be written to callers.
//!
//! An answer is asked for its next piece only when the last has been written, so a caller that stops reading holds
//! one. It is cut when that has not moved for too long, or sooner if all pieces together are too much and its is the oldest.
//! HTTP/2 keeps a piece in the connection, which may outlive its request. Only the connection's end surely frees that.

use std::collections::{BTreeMap, HashMap};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::{Body, Bytes};
use futures_util::future::AbortHandle;
use hyper::body::{Buf, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::exchange::Exchange;

/// For any of a piece to be taken.
pub const PATIENCE: Duration = Duration::from_secs(30);
pub const ALL_BYTES: usize = 256 << 20;
/// A piece up to this is not counted. It is less than its connection costs anyway.
const FREE_BYTES: usize = 4 << 10;

/// The pieces that are counted.
#[derive(Default)]
pub struct Unwritten {
    /// Oldest first, with their bytes' address and length.
    pieces: BTreeMap<u64, (AbortHandle, (usize, usize))>,
    /// Many readers of one message have the same bytes, which count once.
    sharers: HashMap<(usize, usize), usize>,
    tickets: u64,
    pub bytes: usize,
    /// Of callers that did not read.
    pub cuts: u64,
}

impl Unwritten {
    fn add(&mut self, bytes: &Bytes, cutter: AbortHandle) -> u64 {
        let memory = (bytes.as_ptr().addr(), bytes.len());
        let sharers = self.sharers.entry(memory).or_default();
        self.bytes += if *sharers == 0 { bytes.len() } else { 0 };
        *sharers += 1;
        self.tickets += 1;
        self.pieces.insert(self.tickets, (cutter, memory));
        while self.bytes > ALL_BYTES
            && let Some((&oldest, (cutter, _))) = self.pieces.first_key_value()
        {
            cutter.abort();
            self.cuts += 1;
            self.remove(oldest);
        }
        self.tickets
    }

    fn remove(&mut self, ticket: u64) {
        let Some((_, memory)) = self.pieces.remove(&ticket) else { return };
        let sharers = self.sharers.get_mut(&memory).expect("every piece is counted");
        *sharers -= 1;
        if *sharers == 0 {
            self.sharers.remove(&memory);
            self.bytes -= memory.1;
        }
    }
}

/// It is dropped when it has been written.
pub struct Piece {
    bytes: Bytes,
    ticket: Option<u64>,
    exchange: Arc<Exchange>,
}

impl Piece {
    fn new(bytes: Bytes, exchange: Arc<Exchange>) -> Piece {
        *exchange.due.lock() = Some(Instant::now() + PATIENCE);
        let count =
            || exchange.seat.connection_table.unwritten.lock().add(&bytes, exchange.seat.cutter.clone());
        let ticket = (bytes.len() > FREE_BYTES).then(count);
        Piece { bytes, ticket, exchange }
    }

    /// Drops it, for a writer that will ask for the next without being woken.
    pub fn written(self) {
        self.exchange.waker.take();
    }
}

impl Buf for Piece {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
        if count > 0 && !self.bytes.is_empty() {
            *self.exchange.due.lock() = Some(Instant::now() + PATIENCE);
            if let Some(listener) = self.exchange.on_progress.get() {
                listener();
            }
        }
    }
}

impl Drop for Piece {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            self.exchange.seat.connection_table.unwritten.lock().remove(ticket);
        }
        *self.exchange.due.lock() = None;
        self.exchange.waker.wake();
    }
}

/// An answer's body, a piece at a time.
pub struct Paced {
    body: Body,
    exchange: Arc<Exchange>,
    has_begun: bool,
    handoff_slot: Option<HandoffSlot>,
}

/// Where the rest of a body is put once its first piece, and so all before that, has been written.
pub type HandoffSlot = Arc<Mutex<Option<Paced>>>;

impl Paced {
    pub fn new(body: Body, exchange: Arc<Exchange>, handoff_slot: Option<HandoffSlot>) -> Paced {
        Paced { body, exchange, has_begun: false, handoff_slot }
    }
}

impl hyper::body::Body for Paced {
    type Data = Piece;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Piece>, axum::Error>>> {
        self.exchange.waker.register(context.waker());
        if self.exchange.due.lock().is_some() {
            return Poll::Pending;
        }
        if self.has_begun
            && let Some(handoff_slot) = self.handoff_slot.take()
        {
            let never = Body::from_stream(futures_util::stream::pending::<Result<Bytes, axum::Error>>());
            *handoff_slot.lock() =
                Some(Paced::new(std::mem::replace(&mut self.body, never), self.exchange.clone(), None));
        }
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context)?);
        self.has_begun = true;
        Poll::Ready(frame.map(|frame| Ok(frame.map_data(|bytes| Piece::new(bytes, self.exchange.clone())))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
