//! What a worker keeps for each channel, and what it keeps only while something happens to one.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use foldhash::HashMap;
use runnel_check::history::{HoldId, SuspendEnd};
use runnel_client::{Holder, Position, ShardId, Token};
use slab::Slab;

use super::agents::AgentId;
use crate::audit::{self, Before, Ledger, SendNumber, body};
use crate::measure::ClassId;
use crate::time::Moment;
pub use crate::traffic::ChannelId;

runnel_proto::id! {
    /// Where a hold is kept, and the tag of its events. It is used again once the hold is over.
    HoldSlot(u32)
}

macro_rules! index {
    ($store:ty, $id:ty, $item:ty) => {
        impl Index<$id> for $store {
            type Output = $item;

            fn index(&self, id: $id) -> &$item {
                &self[id.0 as usize]
            }
        }

        impl IndexMut<$id> for $store {
            fn index_mut(&mut self, id: $id) -> &mut $item {
                &mut self[id.0 as usize]
            }
        }
    };
}

index!(Vec<Channel>, ChannelId, Channel);
index!(Slab<Hold>, HoldSlot, Hold);

#[derive(Debug)]
pub struct Channel {
    pub ledger: Ledger,
    pub class: ClassId,
    pub shard: ShardId,
    pub sender: AgentId,
    /// The newest. A displaced one stays in its slot until it is told.
    pub hold: Option<HoldSlot>,
    pub chore: Chore,
    /// It has a [`Pause`].
    pub paused: bool,
    /// A call failed or a commit was not tagged, and a [`Step::Retry`] is on its way.
    pub retrying: bool,
    pub fail_next: bool,
    /// The load has used it, or it has a holder.
    pub touched: bool,
}

/// There are up to 50 million, and `docs/reference/benchmarks.md` states their size.
const _: () = assert!(size_of::<Channel>() <= 160);

/// What is to be done with a channel as soon as it has no call on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    None,
    Prepare,
    /// Detach once everything has been committed.
    Leave(Ending),
    /// This and the rest are the steps of the read-back.
    Inspect,
    Drain,
    Replay,
    Finish,
}

/// What follows a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// It was a visit to a standing channel.
    Nothing,
    Expire,
    Abandon,
    Return,
    Delete,
    Inspect,
}

#[derive(Debug)]
pub struct Hold {
    pub channel: ChannelId,
    pub agent: AgentId,
    /// The number of its attach.
    pub id: HoldId,
    pub state: HoldState,
}

#[derive(Debug)]
pub enum HoldState {
    Attaching {
        asked: Box<Asked>,
        timing: AttachTiming,
    },
    /// The same agent will try again, so that the two attaches keep their order.
    Failed {
        timing: AttachTiming,
    },
    Held {
        holder: Holder,
        audit: audit::Hold,
    },
}

/// What is needed to measure an attach's wait. It is kept through all retries of that attach.
#[derive(Clone, Copy, Debug)]
pub struct AttachTiming {
    pub scheduled: Moment,
    /// How long the attaching agent itself has been frozen since `scheduled`. A frozen agent cannot take
    /// its answer, so this time is left out of the wait. The time before and after the freeze still counts.
    pub frozen: Duration,
}

/// A call that is on its way.
#[derive(Clone, Copy, Debug)]
pub struct Asked {
    pub channel: ChannelId,
    pub agent: AgentId,
    /// Rises with each of the worker's calls.
    pub number: u64,
    pub before: Before,
    pub question: Question,
}

#[derive(Clone, Copy, Debug)]
pub enum Question {
    Send {
        number: SendNumber,
        scheduled: Moment,
    },
    Attach,
    Commit {
        hold: HoldId,
        position: Position,
    },
    /// Without a hold it is an operator's.
    Suspend {
        hold: Option<HoldId>,
        end: SuspendEnd,
        waiting: u32,
        resumed: bool,
    },
    Resume,
    Fail {
        hold: HoldId,
    },
    Detach {
        hold: HoldId,
    },
    Read {
        last: u64,
    },
    Inspect,
    Delete,
}

impl Question {
    pub fn name(self) -> &'static str {
        match self {
            Question::Send { .. } => "send",
            Question::Attach => "attach",
            Question::Commit { .. } => "commit",
            Question::Suspend { .. } => "suspend",
            Question::Resume => "resume",
            Question::Fail { .. } => "fail",
            Question::Detach { .. } => "detach",
            Question::Read { .. } => "read",
            Question::Inspect => "inspect",
            Question::Delete => "delete",
        }
    }

    /// The hold on whose behalf it is asked.
    pub fn hold(self) -> Option<HoldId> {
        match self {
            Question::Commit { hold, .. } | Question::Fail { hold } | Question::Detach { hold } => Some(hold),
            Question::Suspend { hold, .. } => hold,
            _ => None,
        }
    }
}

/// A suspension or a back-off, from when it is asked for. Messages sent meanwhile are not timed.
#[derive(Clone, Copy, Debug)]
pub struct Pause {
    /// `NEVER` while a call about it is on its way.
    pub ends: Moment,
    pub audit: Option<audit::Suspension>,
    pub asked_by: Option<HoldId>,
    /// This hold and newer ones began after it was answered.
    pub first_later_hold: HoldId,
    /// A `Step::Resume` is planned. Nothing else may end this pause, or that step would resume the next one.
    pub awaits_resume: bool,
}

/// Something to do at a set time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    /// Of the source with this index.
    Arrival(usize),
    /// A message that its agent has kept for a burst.
    Send(ChannelId),
    Turn(Talk),
    Return(ChannelId),
    Inspect(ChannelId),
    Leave(ChannelId),
    Attach {
        channel: ChannelId,
        except: AgentId,
    },
    Resume(ChannelId),
    Unpause(ChannelId),
    Retry(ChannelId),
    Join {
        agent: AgentId,
        class: ClassId,
    },
    /// Of the plan's faults of agents, the one with this index.
    Fault(usize),
    Thaw {
        agent: AgentId,
        since: Moment,
    },
}

/// The rest of a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Talk {
    pub channel: ChannelId,
    pub source: usize,
    pub turns: u32,
    pub ending: Ending,
}

/// A worker's part in its pools.
#[derive(Debug, Default)]
pub struct Loans {
    /// Each with its number in the history.
    pub members: HashMap<(AgentId, ClassId), (u64, runnel_client::Worker)>,
    /// The channels of pooled classes by their keys, each with the newest token that has been seen.
    pub channels: HashMap<u64, (ChannelId, Token)>,
}

impl Loans {
    pub fn add_channel(&mut self, key: body::Key, channel: ChannelId) {
        self.channels.insert(key.0, (channel, Token(0)));
    }
}
