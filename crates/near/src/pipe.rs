//! One end of a logical connection. It behaves as a socket that does not block, and needs no system call.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::pin::Pin;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::trunk::{CLOSE, CREDIT, DATA, Route, Trunk};

/// How much may be on its way in each direction, or unread.
const WINDOW_BYTES: usize = 512 << 10;

/// The keys of the pipes that have news for one thread.
#[derive(Default)]
pub struct Ready(Mutex<Vec<usize>>);

impl Ready {
    pub fn take(&self) -> Vec<usize> {
        std::mem::take(&mut self.0.lock())
    }
}

enum Watcher {
    Nobody,
    Task(Waker),
    Bell,
    /// If it `rings`, the first pipe on the list rings its bell for all.
    List {
        ready: Arc<Ready>,
        key: usize,
        rings: bool,
    },
}

struct State {
    unread: VecDeque<u8>,
    /// How much more may be written.
    credit: usize,
    /// What has been read, and not yet credited to the other end.
    owed: usize,
    is_closed: bool,
    watcher: Watcher,
}

pub struct End {
    state: Mutex<State>,
    /// An event counter, which stands for the pipe in a poll.
    bell: OnceLock<OwnedFd>,
}

impl End {
    /// Says whether the other end has kept to its window.
    pub fn handle_frame(&self, kind: u8, body: &[u8]) -> bool {
        let mut state = self.state.lock();
        let is_news = match kind {
            DATA => {
                state.unread.extend(body);
                state.unread.len() == body.len()
            }
            CREDIT => {
                let more = body.try_into().map_or(0, u32::from_le_bytes) as usize;
                state.credit += more;
                state.credit == more
            }
            _ => !std::mem::replace(&mut state.is_closed, true),
        };
        let is_sound = state.unread.len() <= WINDOW_BYTES;
        let rings = is_news
            && match &state.watcher {
                Watcher::Nobody => false,
                Watcher::Task(waker) => {
                    waker.wake_by_ref();
                    false
                }
                Watcher::Bell => true,
                Watcher::List { ready, key, rings } => {
                    let mut keys = ready.0.lock();
                    keys.push(*key);
                    *rings && keys.len() == 1
                }
            };
        drop(state);
        if rings {
            self.ring();
        }
        is_sound
    }

    fn ring(&self) {
        _ = self.bell.get().map(|bell| rustix::io::write(bell, &1u64.to_ne_bytes()));
    }
}

pub struct Pipe {
    end: Arc<End>,
    trunk: Arc<Trunk>,
    stream: u32,
    /// What is written may wait for [`crate::flush`].
    pub is_corked: bool,
}

impl Pipe {
    /// The caller must add the route to the trunk's.
    pub(crate) fn new(trunk: Arc<Trunk>, stream: u32) -> (Pipe, Route) {
        let (unread, is_closed) = (VecDeque::new(), trunk.is_dead.load(SeqCst));
        let state = State { unread, credit: WINDOW_BYTES, owed: 0, is_closed, watcher: Watcher::Nobody };
        let end = Arc::new(End { state: Mutex::new(state), bell: OnceLock::new() });
        (Pipe { end: end.clone(), trunk, stream, is_corked: false }, Route::Local(end))
    }

    /// Gives the pipe a file that a poll can watch for edges.
    pub fn add_bell(&self) -> io::Result<()> {
        _ = self.end.bell.set(eventfd(1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        self.end.state.lock().watcher = Watcher::Bell;
        Ok(())
    }

    /// Has its news reported in `ready`, beginning with one report now.
    pub fn report_to(&self, ready: &Arc<Ready>, key: usize, rings: bool) {
        self.end.state.lock().watcher = Watcher::List { ready: ready.clone(), key, rings };
        ready.0.lock().push(key);
        self.end.ring();
    }

    pub fn is_closed(&self) -> bool {
        self.end.state.lock().is_closed
    }

    /// That of the trunk.
    pub fn peer_addr(&self) -> SocketAddr {
        self.trunk.peer
    }

    /// Ends both directions. The other end still gets what has been written.
    pub fn close(&self) {
        if self.trunk.routes.lock().remove(&self.stream).is_some() {
            self.trunk.send(self.stream, CLOSE, &[]);
            self.end.handle_frame(CLOSE, &[]);
        }
    }

    fn poll<T>(&self, context: &Context, act: impl FnOnce(&Pipe) -> io::Result<T>) -> Poll<io::Result<T>> {
        match &mut self.end.state.lock().watcher {
            Watcher::Task(waker) => waker.clone_from(context.waker()),
            other => *other = Watcher::Task(context.waker().clone()),
        }
        match act(self) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Poll::Pending,
            outcome => Poll::Ready(outcome),
        }
    }

    /// Gives `take` up to `most` unread bytes, in two pieces.
    fn read_with(&self, most: usize, mut take: impl FnMut(&[u8])) -> io::Result<usize> {
        let mut state = self.end.state.lock();
        if state.unread.is_empty() && !state.is_closed {
            return Err(ErrorKind::WouldBlock.into());
        }
        let (count, (first, second)) = (state.unread.len().min(most), state.unread.as_slices());
        let of_first = first.len().min(count);
        take(&first[..of_first]);
        take(&second[..count - of_first]);
        state.unread.drain(..count);
        state.owed += count;
        if state.owed >= WINDOW_BYTES / 4 {
            let owed = std::mem::take(&mut state.owed) as u32;
            drop(state);
            self.trunk.send(self.stream, CREDIT, &owed.to_le_bytes());
        }
        Ok(count)
    }
}

impl Drop for Pipe {
    fn drop(&mut self) {
        self.close();
    }
}

impl AsFd for Pipe {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.end.bell.get().expect("a pipe that is polled has a bell").as_fd()
    }
}

impl Read for &Pipe {
    fn read(&mut self, mut buffer: &mut [u8]) -> io::Result<usize> {
        self.read_with(buffer.len(), |piece| _ = buffer.write(piece))
    }
}

impl Write for &Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let mut state = self.end.state.lock();
        if state.is_closed {
            return Err(ErrorKind::BrokenPipe.into());
        } else if state.credit == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        let count = state.credit.min(slices.iter().map(|slice| slice.len()).sum());
        state.credit -= count;
        drop(state);
        let mut left = count;
        let pieces = slices.iter().map(|slice| {
            let piece = &slice[..slice.len().min(left)];
            left -= piece.len();
            piece
        });
        if count > 0 && self.trunk.push(self.stream, DATA, pieces) && !self.is_corked {
            self.trunk.hub.wake();
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsyncRead for Pipe {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.poll(context, |pipe| pipe.read_with(buffer.remaining(), |it| buffer.put_slice(it)).map(drop))
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll(context, |mut pipe| Write::write(&mut pipe, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.close();
        Poll::Ready(Ok(()))
    }
}
