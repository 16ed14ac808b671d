//! One request, from its head until the last of its answer has been written. Handlers find it in the extensions.

use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use futures_util::future::AbortHandle;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use runnel_client::{Code, Error};
use runnel_node::SubjectId;
use tokio::time::Instant;

use super::connection_table::{Phase, Seat};
use super::tasks;

type Condition = Box<dyn Fn() -> Result<(), Error> + Send + Sync>;

pub struct Exchange {
    pub(super) seat: Arc<Seat>,
    /// The other end of its socket.
    pub address: Option<IpAddr>,
    key: usize,
    pub(super) cutter: AbortHandle,
    /// Of the task that answers.
    pub(super) waker: AtomicWaker,
    /// While a piece of the answer waits to be written: by when more of it must be.
    pub(super) due: Mutex<Option<Instant>>,
    /// For a live read: whose it is, and whether it may go on.
    read: OnceLock<(SubjectId, Condition)>,
    /// Called whenever the caller has taken part of a piece, and has more of it to take.
    pub(super) on_progress: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Exchange {
    pub(super) fn begin(seat: Arc<Seat>) -> Arc<Exchange> {
        seat.begin(|key| Exchange {
            seat: seat.clone(),
            address: seat.address(),
            key,
            cutter: tasks::own_cutter(),
            waker: AtomicWaker::new(),
            due: Mutex::default(),
            read: OnceLock::new(),
            on_progress: OnceLock::new(),
        })
    }

    /// The caller has been let in, so its connection may stay open for longer between requests.
    pub fn trust(&self) {
        self.seat.trust();
    }

    /// Whether the process is about to end. If not, it will wait for this request's answer, since that has been counted.
    pub fn is_too_late(&self) -> bool {
        self.seat.connection_table.phase() == Phase::Ended
    }

    /// Makes it a live read, which no other caller displaces, and which is over once the condition fails or the node
    /// stops. It may be called once.
    pub fn keep(
        &self,
        subject: SubjectId,
        condition: impl Fn() -> Result<(), Error> + Send + Sync + 'static,
    ) -> Result<(), Error> {
        self.confirm()?;
        self.seat.begin_read(subject)?;
        assert!(self.read.set((subject, Box::new(condition))).is_ok(), "a request is one live read at most");
        Ok(())
    }

    /// Has `listener` called while the caller is slowly taking a piece of the answer. It may be called once.
    pub fn watch_progress(&self, listener: impl Fn() + Send + Sync + 'static) {
        assert!(self.on_progress.set(Box::new(listener)).is_ok(), "a request has one listener at most");
    }

    /// Ready with the reason once the live read is over. The task is woken for that within a second.
    pub fn poll_over(&self, context: &mut Context<'_>) -> Poll<Error> {
        self.waker.register(context.waker());
        self.confirm().err().map_or(Poll::Pending, Poll::Ready)
    }

    pub(super) fn is_live(&self) -> bool {
        self.read.get().is_some()
    }

    /// Fails once the live read is over.
    pub fn confirm(&self) -> Result<(), Error> {
        if self.seat.connection_table.is_stopping() {
            return Err(Error::new(Code::Unavailable, "the node is stopping; go on at another"));
        }
        self.read.get().map_or(Ok(()), |(_, condition)| condition())
    }

    pub(super) fn review(&self, now: Instant) {
        if self.due.lock().is_some_and(|due| now >= due) {
            // To cut the request has not freed its piece.
            if self.cutter.is_aborted() {
                return self.seat.cutter.abort();
            }
            self.seat.connection_table.unwritten.lock().cuts += 1;
            self.cutter.abort();
        } else if self.confirm().is_err() {
            self.waker.wake();
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.seat.end(self.key, self.read.get().map(|&(subject, _)| subject));
    }
}
