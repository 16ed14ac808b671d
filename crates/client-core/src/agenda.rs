//! What the machine asks of its driver: outputs to act on now, and timers for later.
//!
//! Every timer of a client is in one ordered set, so a driver needs one alarm, however many calls and
//! holds there are.

use std::collections::{BTreeSet, VecDeque};

use runnel_proto::{NodeId, ShardId, Token, id};

use crate::message::Held;
use crate::outcome::{Outcome, Reply};
use crate::time::Instant;

/// Room for outputs beyond this is given back once a burst has passed.
const SPARE_OUTPUTS: usize = 256;

id! {
    /// A call that the application made. Never used twice.
    CallId(u64)
}

id! {
    /// One attempt to connect, and the connection that comes of it. Never used twice.
    ConnectionId(u64)
}

id! {
    /// A hold, from its attach until the application detaches or releases it, even if it is lost before
    /// then. Ids are small and are used again, so they can index a table.
    HoldId(u32)
}

id! {
    /// A member of a pool, until the application has it leave. Never used twice.
    MemberId(u64)
}

id! {
    /// A writer, until the application releases it. Never used twice.
    WriterId(u64)
}

id! {
    /// A tail, until the application closes it. Never used twice.
    TailId(u64)
}

id! {
    /// A call's place in the order of its session.
    CallNumber(u64)
}

/// Something for the driver to do or to pass on.
#[derive(Debug, PartialEq)]
pub enum Output {
    /// Open a TCP connection, and report it as connected or as disconnected.
    Connect {
        /// The id to report it by.
        connection: ConnectionId,
        /// `host:port`.
        address: String,
    },
    /// Close a connection, or give up opening it. Nothing more need be reported about it.
    Disconnect(ConnectionId),
    /// There is something to send. This is not repeated until polling the connection has given `None`.
    Transmit(ConnectionId),
    /// A call has ended. Each does so exactly once. Follow this with
    /// [`handle_reported`](super::Machine::handle_reported) or [`handle_discarded`](super::Machine::handle_discarded).
    Ended(CallId, Ending),
    /// A hold may have an event to [take](super::Machine::take). This is not repeated until a take, and
    /// follows each take that leaves more.
    Readable(HoldId),
    /// A member may have a loan to [take](super::Machine::take_loan), or has been ended. It is repeated
    /// as `Readable` is.
    Lent(MemberId),
    /// A tail has something to [take](super::Machine::take_from_tail). This is not repeated while it has pages left.
    Tailed(TailId),
    /// Get an access token, and pass it to [`Machine::handle_token`](super::Machine::handle_token).
    TokenWanted,
    /// The machine has closed. It has no connections, live holds or timers, and refuses every call.
    Closed,
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Ending {
    /// An attach.
    Attached(Outcome<(HoldId, Held)>),
    /// Any other call.
    Done(Outcome<Reply>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    /// A call's deadline.
    Deadline(ShardId, CallNumber),
    /// The deadline of a call that was made before the client knew the cluster.
    Unrouted(CallId),
    /// The deadline of a send that is waiting out an overload.
    Throttled(ShardId, CallId),
    /// The pause after an overloaded shard refused a send is over.
    Unpause(ShardId),
    /// It is time to look whether the channels that senders wait for have room.
    Room,
    /// What is not urgent has waited long enough for company.
    Linger(ConnectionId),
    /// The flush interval of some writers' messages for the shard is over.
    Gathered(ShardId),
    /// A hold's commits have waited long enough to be merged.
    Commit(HoldId),
    /// A node's back-off is over.
    Reconnect(NodeId),
    /// It is time to try another of the shard's nodes.
    Seek(ShardId),
    /// It is time to repeat a reattach that an overloaded node refused.
    Restart(ShardId, Token),
    /// Likewise for the shard's detaches.
    Detach(ShardId),
    /// It is time to look at the health of the connections.
    Sweep,
    /// Closing has taken too long.
    Abort,
}

#[derive(Debug, Default)]
pub(crate) struct Agenda {
    outputs: VecDeque<Output>,
    timers: BTreeSet<(Instant, Timer)>,
}

impl Agenda {
    pub fn emit(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    #[inline]
    pub fn next_output(&mut self) -> Option<Output> {
        if self.outputs.len() == 1 && self.outputs.capacity() > SPARE_OUTPUTS {
            self.outputs.shrink_to(SPARE_OUTPUTS);
        }
        self.outputs.pop_front()
    }

    #[inline]
    pub fn has_outputs(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn set(&mut self, at: Instant, timer: Timer) {
        self.timers.insert((at, timer));
    }

    pub fn cancel(&mut self, at: Instant, timer: Timer) {
        self.timers.remove(&(at, timer));
    }

    pub fn cancel_all(&mut self) {
        self.timers.clear();
    }

    pub fn earliest(&self) -> Option<Instant> {
        self.timers.first().map(|&(at, _)| at)
    }

    pub fn next_due(&mut self, now: Instant) -> Option<Timer> {
        if self.earliest()? > now {
            return None;
        }
        self.timers.pop_first().map(|(_, timer)| timer)
    }
}
