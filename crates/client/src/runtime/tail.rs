//! The application's side of a tail.

use std::future::poll_fn;
use std::task::{Context, Poll};

use runnel_proto::wire::{Follow, Followed};

use super::clock::{Patience, now};
use super::handle::Handle;
use crate::protocol::{Channel, Outcome, TailEvent, TailId};

/// Reads a channel until it is closed, through failovers. It takes no hold, and moves no position.
///
/// It keeps at most its window, 1 MiB by default, of messages that have not been taken. Dropping it ends the read.
#[derive(Debug)]
pub struct Tail {
    handle: Handle,
    id: TailId,
}

impl Tail {
    pub(super) fn open(handle: &Handle, patience: Patience, channel: Channel, first: Follow) -> Tail {
        let (now, deadline) = patience.starting_now();
        let id = handle.turn(|state| state.machine.open_tail(now, deadline - now, channel, first));
        Tail { handle: handle.clone(), id }
    }

    /// The next page, which begins where the last one ended and may have no messages. `None` follows the page that
    /// [is finished](Followed::is_finished). A failure is final. Dropping the future loses nothing.
    pub async fn next_page(&mut self) -> Outcome<Option<Followed>> {
        poll_fn(|context| self.poll_page(context)).await
    }

    /// [`next_page`](Self::next_page), for a caller that polls.
    pub fn poll_page(&mut self, context: &mut Context<'_>) -> Poll<Outcome<Option<Followed>>> {
        self.handle.turn(|state| {
            let event = state.machine.take_from_tail(self.id);
            state.machine.continue_tail(now(), self.id);
            match event {
                TailEvent::Page(page) => Poll::Ready(Ok(Some(*page))),
                TailEvent::Finished => Poll::Ready(Ok(None)),
                TailEvent::Failed(failure) => Poll::Ready(Err(failure)),
                TailEvent::Waiting | TailEvent::Idle => {
                    state.waiters.tails.insert(self.id, context.waker().clone());
                    Poll::Pending
                }
            }
        })
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        let _waker = self.handle.turn(|state| {
            state.machine.close_tail(now(), self.id);
            state.waiters.tails.remove(&self.id)
        });
    }
}
