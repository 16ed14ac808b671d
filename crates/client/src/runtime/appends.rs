//! Many appends that are made together and awaited together, in two turns of the client's lock.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use runnel_proto::wire::{Append, Appended};

use super::clock::Patience;
use super::handle::Handle;
use crate::protocol::{CallId, Channel, Ending, Failure, Operation, Outcome, Reply};

/// Appends that have taken their places in the order. Await it for all their outcomes, in that order.
///
/// Dropping it does not cancel them.
#[derive(Debug)]
pub struct PendingAppends {
    handle: Handle,
    /// The others have the ids that follow. `None` if there is nothing more to wait for.
    first: Option<CallId>,
}

impl PendingAppends {
    pub(super) fn new(
        handle: &Handle,
        patience: Patience,
        appends: Vec<(Channel, Box<Append>)>,
    ) -> PendingAppends {
        let endings = vec![None; appends.len()];
        let first = handle.turn(|state| {
            let (now, deadline) = patience.starting_now();
            state.machine.name_sender(super::pending::current_task());
            let (mut appends, mut is_chained) = (appends.into_iter().peekable(), false);
            let mut calls = std::iter::from_fn(|| {
                let (channel, append) = appends.next()?;
                let is_followed = appends.peek().is_some_and(|(next, _)| *next == channel);
                let append = Operation::Append(channel, append);
                Some(match std::mem::replace(&mut is_chained, is_followed) {
                    true => state.machine.call_behind(now, deadline, append),
                    false => state.machine.call(now, deadline, append),
                })
            });
            let first = calls.next()?;
            assert!(calls.map(|call| call.0).eq(first.0 + 1..first.0 + endings.len() as u64));
            state.waiters.expect_group(first, endings);
            Some(first)
        });
        PendingAppends { handle: handle.clone(), first }
    }
}

impl Future for PendingAppends {
    type Output = Vec<Outcome<Appended>>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let Some(first) = self.first else { return Poll::Ready(Vec::new()) };
        let endings = ready!(self.handle.turn(|state| {
            let endings = ready!(state.waiters.poll_group(first, context.waker()));
            (first.0..).take(endings.len()).for_each(|call| state.machine.handle_reported(CallId(call)));
            Poll::Ready(endings)
        }));
        self.first = None;
        let outcome = |ending| match ending {
            Some(Ending::Done(Ok(Reply::Appended(appended)))) => Ok(appended),
            Some(Ending::Done(Err(failure))) => Err(failure),
            _ => Err(Failure::unfitting_answer()),
        };
        Poll::Ready(endings.into_iter().map(outcome).collect())
    }
}

impl Drop for PendingAppends {
    fn drop(&mut self) {
        let Some(first) = self.first else { return };
        self.handle.turn(|state| {
            for (call, ending) in (first.0..).zip(state.waiters.forget_group(first)) {
                if let Some(ending) = ending {
                    state.discard(CallId(call), ending);
                }
            }
        });
    }
}
