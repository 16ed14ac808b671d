//! The application's side of a hold. Whichever way it is let go of, the channel is detached.

use std::ops::{Deref, DerefMut};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use futures_core::Stream;
use runnel_proto::wire::Paused;
use runnel_proto::{Code, Error, Position, Token};

use super::clock::{Patience, now};
use super::handle::Handle;
use super::pace::poll_paced;
use super::pending::{DONE, Finish, PAUSED, Pending};
use crate::protocol::{Held, HoldEvent, HoldId, HoldOperation, Message, Suspension};

/// The calls that only a channel's holder can make. Dropping it detaches the channel.
///
/// A tagged attach gives one of these through the [`Inbox`](crate::Inbox), and a [`Hold`] or a
/// [`Loan`](crate::Loan) has one in it.
/// Once another attach has taken the channel, its calls are refused and change nothing.
#[derive(Debug)]
pub struct Holder {
    /// `None` only while `detach` drops it.
    handle: Option<Handle>,
    id: HoldId,
    patience: Patience,
}

impl Holder {
    pub(super) fn new(handle: Handle, patience: Patience, id: HoldId) -> Holder {
        Holder { handle: Some(handle), id, patience }
    }

    /// Records that everything up to and including `position` has been dealt with, so that the channel's
    /// next holder starts after it. A lower position than before changes nothing.
    ///
    /// There is no need to await a commit before taking the next message. One that is awaited or tagged waits up
    /// to 5 ms to ride with other traffic. Others may wait up to 250 ms to be merged with the hold's next commits.
    pub fn commit(&self, position: Position) -> Pending<()> {
        let commit = Pending::new(self.handle(), self.patience, DONE, |state, now, deadline| {
            state.machine.commit_lazily(now, deadline, self.id, position)
        });
        commit.hastening(self.id)
    }

    /// Like [`commit`](Self::commit), for a position from an answer of that generation. Beyond what the hold has given, it is
    /// refused with `NOT_HELD` if a restore or a salvage has undone it. The other calls count a position as from before those.
    pub fn commit_stored(&self, position: Position, generation: u64) -> Pending<()> {
        self.call_in(HoldOperation::Commit(position), generation, DONE)
    }

    /// Stops delivery, on any server, and hands back what is uncommitted. No message comes out of the hold
    /// from this moment until the suspension ends. `Duration::MAX` means until a resume.
    pub fn suspend_for(&self, duration: Duration) -> Pending<Paused> {
        self.call(HoldOperation::Suspend(Suspension::For(duration)), PAUSED)
    }

    /// Like [`suspend_for`](Self::suspend_for), until a time on the cluster's clock.
    pub fn suspend_until(&self, time: SystemTime) -> Pending<Paused> {
        self.call(HoldOperation::Suspend(Suspension::until(time)), PAUSED)
    }

    /// Commits and [suspends](Self::suspend_for) in one step: both take effect, or neither. This is a rate
    /// limit in a pool, where a commit of its own may end the loan, and with it the right to suspend.
    pub fn commit_and_suspend_for(&self, position: Position, duration: Duration) -> Pending<Paused> {
        self.call(HoldOperation::CommitAndSuspend(position, Suspension::For(duration)), PAUSED)
    }

    /// Like [`commit_and_suspend_for`](Self::commit_and_suspend_for), until a time on the cluster's clock.
    pub fn commit_and_suspend_until(&self, position: Position, time: SystemTime) -> Pending<Paused> {
        self.call(HoldOperation::CommitAndSuspend(position, Suspension::until(time)), PAUSED)
    }

    /// Gives a [loan](crate::Loan) this long from now, and from each later commit, before it is recalled.
    /// Any other hold has no deadline, and stays as it is.
    pub fn extend(&self, deadline: Duration) -> Pending<()> {
        self.call(HoldOperation::Extend(deadline), DONE)
    }

    /// Ends a suspension or a back-off, and forgets earlier failures. Parking needs an operator.
    pub fn resume(&self) -> Pending<()> {
        self.call(HoldOperation::Resume, DONE)
    }

    /// Says that the first uncommitted message could not be handled. It comes again after a back-off,
    /// with all that follow it. After the topic's `max_attempts` the channel is parked until a resume.
    pub fn fail(&self) -> Pending<Paused> {
        self.fail_with("")
    }

    /// Like [`fail`](Self::fail), with a reason that `inspect` shows to an operator. Its first 256 bytes are kept.
    pub fn fail_with(&self, reason: &str) -> Pending<Paused> {
        Pending::new(self.handle(), self.patience, PAUSED, |state, now, deadline| {
            state.machine.fail_hold(now, deadline, self.id, reason, false)
        })
    }

    /// Ends the hold, after the calls made before. If it ends as unknown, the client goes on trying by
    /// itself.
    pub fn detach(mut self) -> Pending<()> {
        let pending = Pending::new(self.handle(), self.patience, DONE, |state, now, deadline| {
            state.waiters.forget_hold(self.id);
            state.machine.detach(now, deadline, self.id)
        });
        self.handle = None;
        pending
    }

    /// Sets the deadline of the hold's later calls. Until then it is that of the attach.
    pub fn set_deadline(&mut self, deadline: Duration) {
        self.patience = Patience::new(deadline);
    }

    pub(super) fn poll_event(&self, context: &mut Context<'_>) -> Poll<HoldEvent> {
        let id = self.id;
        poll_paced(context, |context| {
            self.handle().turn(|state| {
                let event =
                    state.machine.take(now(), id).or_else(|| state.machine.lost(id).map(HoldEvent::last));
                if event.is_none() {
                    state.waiters.wait_for_hold(id, context.waker());
                }
                event.map_or(Poll::Pending, Poll::Ready)
            })
        })
    }

    pub(super) fn tag(&self, tag: u64) {
        self.handle().turn(|state| state.waiters.tag_hold(self.id, tag));
    }

    fn call<T>(&self, operation: HoldOperation, finish: Finish<T>) -> Pending<T> {
        self.call_in(operation, 0, finish)
    }

    fn call_in<T>(&self, operation: HoldOperation, generation: u64, finish: Finish<T>) -> Pending<T> {
        Pending::new(self.handle(), self.patience, finish, |state, now, deadline| {
            state.machine.call_hold_in(now, deadline, self.id, operation, generation)
        })
    }

    fn handle(&self) -> &Handle {
        self.handle.as_ref().expect("detaching consumes the holder")
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let Some(handle) = &self.handle else { return };
        handle.turn(|state| {
            state.waiters.forget_hold(self.id);
            state.machine.release(now(), self.id);
        });
    }
}

/// A channel that this client holds: its messages after the committed position, and the calls of a
/// [`Holder`]. Dropping it detaches the channel.
///
/// It lasts through failovers and reconnects unnoticed. Messages come again only after a suspension or a
/// `fail`, and then with a higher [`round`](Message::round). An application that stops taking messages
/// pauses this channel and no other.
///
/// As a [`Stream`] it gives what [`next`](Self::next) does, and ends after the error. At the end of a closed
/// channel it ends without one, and may be polled again.
#[derive(Debug)]
pub struct Hold {
    holder: Holder,
    held: Held,
    has_stream_ended: bool,
}

impl Hold {
    pub(super) fn new(handle: Handle, patience: Patience, id: HoldId, held: Held) -> Hold {
        Hold { holder: Holder::new(handle, patience, id), held, has_stream_ended: false }
    }

    /// The next message, or why the hold is lost. It is safe to cancel, as in a `select!`.
    ///
    /// After the last message of a closed channel it gives `CHANNEL_CLOSED`, once. The hold is not lost by that:
    /// it can commit, and a further call waits for what is handed back, or for the name's next life.
    pub async fn next(&mut self) -> Result<Message, Error> {
        let message = std::future::poll_fn(|context| self.poll_message(context)).await;
        message.unwrap_or_else(|| {
            Err(Error::new(Code::ChannelClosed, "the channel is closed, and has no more messages"))
        })
    }

    /// Like [`next`](Self::next), but also tells when messages have been handed back, and where a closed channel ends.
    pub async fn next_event(&mut self) -> HoldEvent {
        std::future::poll_fn(|context| self.holder.poll_event(context)).await
    }

    /// The answer to the attach.
    pub fn held(&self) -> &Held {
        &self.held
    }

    /// The hold's [token](Held::token).
    pub fn token(&self) -> Token {
        self.held.token
    }

    /// The committed position at the time of the attach.
    pub fn committed(&self) -> Position {
        self.held.committed
    }

    /// See [`Holder::detach`].
    pub fn detach(self) -> Pending<()> {
        self.holder.detach()
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Option<Result<Message, Error>>> {
        loop {
            match ready!(self.holder.poll_event(context)) {
                HoldEvent::Message(message) => return Poll::Ready(Some(Ok(message))),
                HoldEvent::Finished(_) => return Poll::Ready(None),
                HoldEvent::Lost(reason) => return Poll::Ready(Some(Err(reason))),
                HoldEvent::LoanEnded => return Poll::Ready(Some(Err(Code::LoanEnded.into()))),
                HoldEvent::HandedBack(_) => {}
            }
        }
    }
}

impl Stream for Hold {
    type Item = Result<Message, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.has_stream_ended {
            return Poll::Ready(None);
        }
        let item = ready!(self.poll_message(context));
        self.has_stream_ended = matches!(item, Some(Err(_)));
        Poll::Ready(item)
    }
}

impl Deref for Hold {
    type Target = Holder;

    fn deref(&self) -> &Holder {
        &self.holder
    }
}

impl DerefMut for Hold {
    fn deref_mut(&mut self) -> &mut Holder {
        &mut self.holder
    }
}
