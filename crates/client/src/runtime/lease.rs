//! A hold that is only a token. The client keeps nothing for it, so any client can carry on with it.

use runnel_proto::wire::{Follow, Followed, Paused};
use runnel_proto::{Position, Token};

use super::clock::Patience;
use super::handle::Handle;
use super::pending::{DONE, FOLLOWED, Finish, PAUSED, Pending};
use crate::protocol::{Channel, HoldOperation, LeaseOperation, Operation, Suspension};

/// The calls of a [lease](crate::Client::lease). Each renews it. Dropping this changes nothing.
///
/// Once another attach has taken the channel they are refused with `DISPLACED`, and once the lease has lapsed
/// with `HOLD_LOST`.
#[derive(Clone, Debug)]
pub struct Lease {
    handle: Handle,
    patience: Patience,
    channel: Channel,
    token: Token,
    generation: u64,
}

impl Lease {
    pub(super) fn new(handle: Handle, patience: Patience, channel: Channel, token: Token) -> Lease {
        Lease { handle, patience, channel, token, generation: 0 }
    }

    /// The same lease, for positions from an answer of that generation. Without this, a position that a restore or a salvage
    /// may have given out twice is refused with `NOT_HELD`.
    #[must_use]
    pub fn in_generation(&self, generation: u64) -> Lease {
        Lease { generation, ..self.clone() }
    }

    /// Takes messages from after the committed position, or from after the given one if that is higher.
    pub fn follow(&self, follow: Follow) -> Pending<Followed> {
        self.call(self.patience.after(follow.wait), LeaseOperation::Follow(follow), FOLLOWED)
    }

    /// See [`Holder::commit`](crate::Holder::commit).
    pub fn commit(&self, position: Position) -> Pending<()> {
        self.as_holder(HoldOperation::Commit(position), DONE)
    }

    /// Stops delivery and hands back what is uncommitted. A commit takes effect together with that, or not at all.
    pub fn suspend(&self, suspension: Suspension, commit: Option<Position>) -> Pending<Paused> {
        let operation = match commit {
            Some(position) => HoldOperation::CommitAndSuspend(position, suspension),
            None => HoldOperation::Suspend(suspension),
        };
        self.as_holder(operation, PAUSED)
    }

    /// See [`Holder::resume`](crate::Holder::resume).
    pub fn resume(&self) -> Pending<()> {
        self.as_holder(HoldOperation::Resume, DONE)
    }

    /// See [`Holder::fail`](crate::Holder::fail). Prefer [`fail_in`](Self::fail_in): once an operator has skipped or
    /// deleted an unread message, this is refused with `BAD_REQUEST` until the lease's next commit.
    pub fn fail(&self) -> Pending<Paused> {
        self.as_holder(HoldOperation::Fail, PAUSED)
    }

    /// See [`Holder::fail_with`](crate::Holder::fail_with).
    pub fn fail_with(&self, reason: &str) -> Pending<Paused> {
        self.fail_in(None, reason)
    }

    /// Like [`fail_with`](Self::fail_with), for a message that was taken in `round`. It is refused with
    /// `WRONG_POSITION` if an operator has skipped that message since, and with `NOTHING_UNREAD` if it was deleted.
    pub fn fail_in(&self, round: Option<u64>, reason: &str) -> Pending<Paused> {
        let operation = Operation::FailLease(self.channel.clone(), self.token, reason.into(), round);
        Pending::call(&self.handle, self.patience, PAUSED, operation)
    }

    /// Ends the lease.
    pub fn detach(&self) -> Pending<()> {
        self.call(self.patience, LeaseOperation::Detach, DONE)
    }

    fn as_holder<T>(&self, operation: HoldOperation, finish: Finish<T>) -> Pending<T> {
        self.call(self.patience, LeaseOperation::Hold(operation), finish)
    }

    fn call<T>(&self, patience: Patience, operation: LeaseOperation, finish: Finish<T>) -> Pending<T> {
        let operation = Operation::LeasedIn(self.channel.clone(), self.token, operation, self.generation);
        Pending::call(&self.handle, patience, finish, operation)
    }
}
