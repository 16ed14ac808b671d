//! A call that has been made, and the three things that can be done with it: await, tag or drop.

use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Instant;
use std::{fmt, thread};

use runnel_proto::wire::{Cluster, Followed, Paused};

use super::clock::{Patience, now};
use super::handle::Handle;
use super::shared::State;
use super::waiters::Tagged;
use crate::protocol::{CallId, Ending, Failure, Held, HoldId, Operation, Outcome, Reply, Sender};

/// Turns an ok answer into what the method promised.
pub(super) enum Finish<T> {
    /// `None` if the reply is of another kind.
    Reply(fn(Reply) -> Option<T>),
    Hold(fn(Handle, Patience, HoldId, Held) -> T),
}

/// Looks at an ok answer before the application gets it, and may turn it into a refusal.
pub(super) type Check = fn(Reply) -> Outcome<Reply>;

pub(super) const DONE: Finish<()> = Finish::Reply(|reply| matches!(reply, Reply::Done).then_some(()));
pub(super) const PAUSED: Finish<Paused> =
    Finish::Reply(|reply| if let Reply::Paused(paused) = reply { Some(paused) } else { None });
pub(super) const FOLLOWED: Finish<Followed> =
    Finish::Reply(|reply| if let Reply::Followed(followed) = reply { Some(*followed) } else { None });
pub(super) const CLUSTER: Finish<Arc<Cluster>> =
    Finish::Reply(|reply| if let Reply::Cluster(cluster) = reply { Some(cluster) } else { None });

/// Names the caller's task, or its thread if it has none.
pub(super) fn current_task() -> Sender {
    let hasher = foldhash::fast::FixedState::default();
    let of_thread = || hasher.hash_one((0, thread::current().id()));
    Sender::Task(tokio::task::try_id().map_or_else(of_thread, |task| hasher.hash_one(task)))
}

/// A call that has already taken its place in the order. Await it for its [`Outcome`].
///
/// Dropping it does not cancel the call. An attach that is dropped is detached once it is answered.
///
/// If a send is refused, so is every later send to its channel until one of those refusals has been awaited or
/// taken from the inbox, or all of them have been dropped. That holds for each task's own. A failed send that nobody has looked at for a second is
/// logged as a warning.
pub struct Pending<T> {
    handle: Handle,
    /// `None` once it has finished or been tagged.
    call: Option<CallId>,
    patience: Patience,
    finish: Finish<T>,
    check: Check,
    /// For a commit that may be waiting to be merged: its hold.
    merging: Option<HoldId>,
}

impl<T> Pending<T> {
    /// `make` is given the time and the deadline.
    pub(super) fn new(
        handle: &Handle,
        patience: Patience,
        finish: Finish<T>,
        make: impl FnOnce(&mut State, Instant, Instant) -> CallId,
    ) -> Pending<T> {
        let call = handle.turn(|state| {
            let (now, deadline) = patience.starting_now();
            let call = make(state, now, deadline);
            state.waiters.expect(call);
            call
        });
        Pending { handle: handle.clone(), call: Some(call), patience, finish, check: Ok, merging: None }
    }

    /// Applies `check` to the answer, whether the call is awaited or tagged.
    pub(super) fn checked(mut self, check: Check) -> Pending<T> {
        self.check = check;
        self
    }

    /// Has the hold's commits sent as soon as this one is awaited or tagged.
    pub(super) fn hastening(mut self, hold: HoldId) -> Pending<T> {
        self.merging = Some(hold);
        self
    }

    pub(super) fn call(
        handle: &Handle,
        patience: Patience,
        finish: Finish<T>,
        operation: Operation,
    ) -> Pending<T> {
        Pending::new(handle, patience, finish, |state, now, deadline| {
            state.machine.name_sender(current_task());
            state.machine.call(now, deadline, operation)
        })
    }

    /// Sends the outcome to the client's [`Inbox`](crate::Inbox), under a tag of the caller's choosing.
    /// For an attach, all of the hold's events follow it there under the same tag.
    pub fn tag(mut self, tag: u64) {
        if let Some(call) = self.call.take() {
            let tagged = Tagged { tag, patience: self.patience, check: self.check };
            self.handle.turn(|state| {
                if let Some(hold) = self.merging {
                    state.machine.hasten_commits(now(), hold);
                }
                state.waiters.tag_call(call, tagged)
            });
        }
    }
}

impl<T> Future for Pending<T> {
    type Output = Outcome<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Outcome<T>> {
        let call = self.call.expect("a call was polled after it had finished");
        let merging = self.merging.take();
        let ending = ready!(self.handle.turn(|state| {
            if let Some(hold) = merging {
                state.machine.hasten_commits(now(), hold);
            }
            let ending = ready!(state.waiters.poll_call(call, context.waker()));
            state.machine.handle_reported(call);
            Poll::Ready(ending)
        }));
        self.call = None;
        Poll::Ready(match (ending, &self.finish) {
            (Ending::Done(outcome), Finish::Reply(finish)) => outcome
                .and_then(self.check)
                .and_then(|reply| finish(reply).ok_or_else(Failure::unfitting_answer)),
            (Ending::Attached(outcome), Finish::Hold(finish)) => {
                outcome.map(|(hold, held)| finish(self.handle.clone(), self.patience, hold, held))
            }
            _ => unreachable!("attaches, and only they, end as `Attached`"),
        })
    }
}

impl<T> Drop for Pending<T> {
    fn drop(&mut self) {
        let Some(call) = self.call else { return };
        self.handle.turn(|state| match state.waiters.forget(call) {
            Some(ending) => state.discard(call, ending),
            None => state.machine.handle_abandoned(now(), call),
        });
    }
}

impl<T> fmt::Debug for Pending<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Pending").field("call", &self.call).finish_non_exhaustive()
    }
}
