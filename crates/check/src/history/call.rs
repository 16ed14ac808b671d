//! A call on a channel, with what was asked and what came back.
//!
//! Fields that end in `_ms` are as on the wire: milliseconds, and times on the cluster's clock.

use runnel_proto::{Code, Position, wire};
use serde::{Deserialize, Serialize};

use super::values::{Body, HoldId, Name, Time, code, position};

/// One call as the application saw it. The library's retries are inside it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Call {
    /// One instance of a client library. A restarted process has a new name.
    pub client: Name,
    pub topic: Name,
    pub channel: Name,
    pub start: Time,
    pub end: Time,
    /// Rises in the order in which the client was handed its calls on this channel, and is how the
    /// order of pipelined sends is judged. Leave it out if several tasks race to make those calls.
    ///
    /// A line replaces an earlier one of the same client, channel and number. So a process that may be
    /// killed writes and flushes each call as unknown before making it, and again when it ends.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<u64>,
    pub operation: Operation,
}

/// What was asked, and how it ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Send {
        body: Body,
        outcome: Outcome<Sent>,
    },
    /// `hold` names the new hold in later events. It is ignored unless the outcome is ok.
    Attach {
        group: Name,
        hold: HoldId,
        outcome: Outcome<Attached>,
    },
    Commit {
        hold: HoldId,
        #[serde(with = "position")]
        position: Position,
        outcome: Outcome<()>,
    },
    Suspend {
        by: Actor,
        end: SuspendEnd,
        outcome: Outcome<Paused>,
    },
    Resume {
        by: Actor,
        outcome: Outcome<()>,
    },
    Fail {
        hold: HoldId,
        outcome: Outcome<Paused>,
    },
    Detach {
        hold: HoldId,
        outcome: Outcome<()>,
    },
    /// Starts a loan's deadline afresh, with a new length.
    Extend {
        hold: HoldId,
        deadline_ms: u64,
        outcome: Outcome<()>,
    },
    /// One page. A `limit` of 0 is the default limit.
    Read {
        start: ReadStart,
        limit: u32,
        outcome: Outcome<Page>,
    },
    Inspect {
        outcome: Outcome<Inspection>,
    },
    Delete {
        force: bool,
        outcome: Outcome<()>,
    },
}

/// How a call ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome<T> {
    Ok(T),
    /// It certainly had no effect.
    Refused(#[serde(with = "code")] Code),
    /// It may take effect at any time after its start, or never. Also a call that was abandoned.
    Unknown,
}

/// On whose behalf a suspend or resume is made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Actor {
    /// One of the calling client's holds.
    Hold(HoldId),
    /// An operator, for one group.
    Group(Name),
    /// An operator, for every group.
    EveryGroup,
}

/// When a suspension was asked to end.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SuspendEnd {
    UntilMs(u64),
    ForMs(u64),
}

/// Where a read was asked to start.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadStart {
    Oldest,
    From(#[serde(with = "position")] Position),
    SinceMs(u64),
    Last(u64),
}

/// The answer to a send.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sent {
    #[serde(with = "position")]
    pub position: Position,
}

/// The answer to an attach.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attached {
    #[serde(with = "position")]
    pub committed: Position,
    /// If the library shows it. It orders attaches that overlap.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<u64>,
    /// The client's member that borrowed the channel, if this is a loan. The call then starts when the
    /// library took the offer, or earlier, and ends when the application got the loan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<u64>,
}

/// Why a group gets no deliveries from a channel. All zero if it does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Paused {
    pub suspended_until_ms: u64,
    pub retry_at_ms: u64,
    pub attempts: u32,
    pub parked: bool,
}

/// A message in the answer to a read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Message {
    #[serde(with = "position")]
    pub position: Position,
    pub body: Body,
}

/// The answer to a read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Page {
    pub messages: Vec<Message>,
    /// The channel's last position.
    #[serde(with = "position")]
    pub end: Position,
}

/// The answer to an inspect. A position that is absent is `0-0`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inspection {
    pub exists: bool,
    #[serde(with = "position")]
    pub first: Position,
    #[serde(with = "position")]
    pub last: Position,
    pub groups: Vec<GroupState>,
}

/// One group in the answer to an inspect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GroupState {
    pub name: Name,
    #[serde(with = "position")]
    pub committed: Position,
    pub unread: u64,
    /// Judged only if it is the `client` of some attach to the channel.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<Name>,
    #[serde(default)]
    pub paused: Paused,
}

impl From<wire::Paused> for Paused {
    fn from(paused: wire::Paused) -> Paused {
        let wire::Paused { suspended_until, retry_at, attempts, parked } = paused;
        Paused { suspended_until_ms: suspended_until, retry_at_ms: retry_at, attempts, parked }
    }
}

/// For recorders whose bodies are [`Body::of`] the bytes.
impl From<&wire::Page> for Page {
    fn from(page: &wire::Page) -> Page {
        let message = |message: &wire::Message| Message {
            position: message.position.unwrap_or_default(),
            body: Body::of(&message.body),
        };
        Page { messages: page.messages.iter().map(message).collect(), end: page.end.unwrap_or_default() }
    }
}

impl From<&wire::ChannelInfo> for Inspection {
    fn from(info: &wire::ChannelInfo) -> Inspection {
        let group = |group: &wire::GroupInfo| GroupState {
            name: group.name.as_str().into(),
            committed: group.committed.unwrap_or_default(),
            unread: group.unread,
            holder: group.holder.as_deref().map(Name::from),
            paused: group.paused.unwrap_or_default().into(),
        };
        Inspection {
            exists: info.exists,
            first: info.first.unwrap_or_default(),
            last: info.last.unwrap_or_default(),
            groups: info.groups.iter().map(group).collect(),
        }
    }
}
