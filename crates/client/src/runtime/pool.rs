//! The application's side of a pool: a member, and the loans that it is given.

use std::ops::{Deref, DerefMut};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures_core::Stream;
use runnel_proto::Error;

use super::clock::{Patience, now};
use super::handle::Handle;
use super::hold::Holder;
use super::pending::Pending;
use crate::protocol::{Channel, HoldEvent, HoldId, Lent, MemberId, Message};

/// A member of a pool, which is lent channels that have unread messages and no holder. Dropping it leaves
/// the pool; the loans that it has given out go on.
///
/// ```no_run
/// # use runnel_client::{Client, Error, Loan, Pool};
/// # async fn serve(client: Client) -> Result<(), Error> {
/// let mut worker = client.join(Pool::new().room(100))?;
/// loop {
///     let mut loan = worker.next().await?;
///     tokio::spawn(async move {
///         while let Ok(Some(message)) = loan.next().await {
///             println!("{}: {:?}", loan.channel().name(), message.body);
///             loan.commit(message.position);
///         }
///     });
/// }
/// # }
/// ```
///
/// As a [`Stream`] it gives what [`next`](Self::next) does, and ends after the error.
#[derive(Debug)]
pub struct Worker {
    handle: Handle,
    id: MemberId,
    patience: Patience,
    has_stream_ended: bool,
}

impl Worker {
    pub(super) fn new(handle: Handle, patience: Patience, id: MemberId) -> Worker {
        Worker { handle, id, patience, has_stream_ended: false }
    }

    /// The next loan, or why there will be no more, such as `UNKNOWN_GROUP` or `CLOSED`. While the
    /// member's room is full, or the cluster is away, it waits. It is safe to cancel, as in a `select!`.
    pub async fn next(&mut self) -> Result<Loan, Error> {
        std::future::poll_fn(|context| self.poll_loan(context)).await
    }

    /// Sends the member's loans to the client's [`Inbox`](crate::Inbox) instead, under a tag. Keep the
    /// member for as long as it is to stay in the pool.
    pub fn tag(&self, tag: u64) {
        self.handle.turn(|state| state.waiters.tag_member(self.id, tag, self.patience));
    }

    fn poll_loan(&mut self, context: &mut Context<'_>) -> Poll<Result<Loan, Error>> {
        let budget = ready!(tokio::task::coop::poll_proceed(context));
        let taken = self.handle.turn(|state| {
            let taken = state.machine.take_loan(now(), self.id).transpose();
            if taken.is_none() {
                state.waiters.wait_for_member(self.id, context.waker());
            }
            taken
        });
        let Some(taken) = taken else { return Poll::Pending };
        budget.made_progress();
        Poll::Ready(taken.map(|(hold, lent)| Loan::new(self.handle.clone(), self.patience, hold, lent)))
    }
}

impl Stream for Worker {
    type Item = Result<Loan, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.has_stream_ended {
            return Poll::Ready(None);
        }
        let item = ready!(self.poll_loan(context));
        self.has_stream_ended = item.is_err();
        Poll::Ready(Some(item))
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.handle.turn(|state| {
            state.waiters.forget_member(self.id);
            state.machine.leave(now(), self.id);
        });
    }
}

/// A channel that a pool has lent: its unread messages, and the calls of a [`Holder`].
///
/// It ends by itself once a commit has caught up with the channel or used up the [turn](crate::Pool::turn),
/// or when the channel is suspended or failed. So commit each message, or the last that has come, without
/// waiting for more. It takes up its member's room until it is dropped, which gives the channel back.
#[derive(Debug)]
pub struct Loan {
    holder: Holder,
    lent: Lent,
    has_stream_ended: bool,
}

impl Loan {
    pub(super) fn new(handle: Handle, patience: Patience, id: HoldId, lent: Lent) -> Loan {
        Loan { holder: Holder::new(handle, patience, id), lent, has_stream_ended: false }
    }

    /// The next message, or `None` once the loan has ended in the ordinary way, and after the last message of a
    /// closed channel, which can still be committed. An error says that it was taken away, with `LOAN_OVERRUN`
    /// or `DISPLACED` for instance. It is safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Message>, Error> {
        std::future::poll_fn(|context| self.poll_message(context)).await
    }

    /// The channel that is lent.
    pub fn channel(&self) -> &Channel {
        &self.lent.channel
    }

    /// 1 for the first attempt at the first unread message, and one more for each `fail` or worker's death since.
    pub fn attempt(&self) -> u32 {
        self.lent.held.paused.attempts.saturating_add(1)
    }

    /// The loan as it began.
    pub fn lent(&self) -> &Lent {
        &self.lent
    }

    /// Sends the loan's events to the client's [`Inbox`](crate::Inbox), under a tag. Drop the holder at
    /// [`LoanEnded`](crate::Event::LoanEnded) or [`Lost`](crate::Event::Lost), to make room for the next.
    #[must_use = "dropping the holder gives the channel back"]
    pub fn tag(self, tag: u64) -> Holder {
        self.holder.tag(tag);
        self.holder
    }

    /// Gives the channel back early. See [`Holder::detach`].
    pub fn detach(self) -> Pending<()> {
        self.holder.detach()
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Message>, Error>> {
        loop {
            match ready!(self.holder.poll_event(context)) {
                HoldEvent::Message(message) => return Poll::Ready(Ok(Some(message))),
                HoldEvent::LoanEnded | HoldEvent::Finished(_) => return Poll::Ready(Ok(None)),
                HoldEvent::Lost(reason) => return Poll::Ready(Err(reason)),
                HoldEvent::HandedBack(_) => {}
            }
        }
    }
}

impl Stream for Loan {
    type Item = Result<Message, Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if self.has_stream_ended {
            return Poll::Ready(None);
        }
        let item = ready!(self.poll_message(context)).transpose();
        self.has_stream_ended = !matches!(item, Some(Ok(_)));
        Poll::Ready(item)
    }
}

impl Deref for Loan {
    type Target = Holder;

    fn deref(&self) -> &Holder {
        &self.holder
    }
}

impl DerefMut for Loan {
    fn deref_mut(&mut self) -> &mut Holder {
        &mut self.holder
    }
}
