//! The lines of a history: what happened on a channel, and the circumstances of the whole run.

use std::time::Duration;

use runnel_proto::{NEVER, Position, wire};
use serde::{Deserialize, Serialize};

use super::call::Call;
use super::values::{Body, HoldId, Name, Time, position};

/// The version of the format.
pub const FORMAT: u32 = 1;

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Event {
    Header(Header),
    Topic(Topic),
    Call(Call),
    Delivery(Delivery),
    HandBack(HandBack),
    HoldEnd(HoldEnd),
    Join(Join),
    /// A member is about to leave its pool, or has been ended by its library. Its loans go on.
    Leave {
        client: Name,
        member: u64,
        at: Time,
    },
    Fault(Fault),
    /// Every fault so far is over. Progress is required from here to the next fault, and only then, so
    /// also write this when a run begins on a healthy cluster.
    Healed {
        at: Time,
    },
    Stall(Stall),
    /// A client was killed or closed, and takes nothing more.
    Gone {
        client: Name,
        at: Time,
    },
    /// The run is over: until now every client that was not gone or stalled took what it was given.
    /// Of several, the earliest counts. Without one, no progress is required.
    End {
        at: Time,
    },
}

impl Event {
    /// The topic and channel, unless the event concerns the whole run.
    pub fn channel(&self) -> Option<(&str, &str)> {
        match self {
            Event::Call(Call { topic, channel, .. })
            | Event::Delivery(Delivery { topic, channel, .. })
            | Event::HandBack(HandBack { topic, channel, .. })
            | Event::HoldEnd(HoldEnd { topic, channel, .. }) => Some((topic, channel)),
            _ => None,
        }
    }

    /// When the event began. Headers and settings come before everything.
    pub fn time(&self) -> Time {
        match self {
            Event::Header(_) | Event::Topic(_) => Time(0),
            Event::Call(Call { start, .. }) | Event::Stall(Stall { start, .. }) => *start,
            Event::Delivery(Delivery { at, .. })
            | Event::HandBack(HandBack { at, .. })
            | Event::HoldEnd(HoldEnd { at, .. })
            | Event::Join(Join { at, .. })
            | Event::Leave { at, .. }
            | Event::Fault(Fault { at, .. })
            | Event::Healed { at }
            | Event::Gone { at, .. }
            | Event::End { at } => *at,
        }
    }
}

/// How far the history's times can be trusted. Of several headers, the largest of each field counts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub format: u32,
    /// How far two clients' clocks may differ. 0 if all read the same clock.
    pub clock_tolerance_us: u64,
    /// How far the cluster's clock may differ from any client's.
    pub cluster_tolerance_us: u64,
    /// How long a healed cluster may take over a delivery that is due.
    pub patience_us: u64,
    /// How far most of the nodes' clocks have leapt back. Meanwhile a suspension until a time may last so much longer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leap_back_us: Option<u64>,
    /// How far they have leapt ahead. A read since a time may begin so much earlier, among the messages that are sent meanwhile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leap_ahead_us: Option<u64>,
    /// The round trip between nodes, while it is very long. A span that begins meanwhile may end so much later, and reads as above.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub round_trip_us: Option<u64>,
    /// How much of a lone node's pause or restart nothing could measure, since its clock had leapt. A span that begins meanwhile may end so much later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmeasured_us: Option<u64>,
    /// Whether no node serves and a machine has lost its power. Nothing may have measured that gap, so lifetimes do not run in it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_powered_off: bool,
    /// From when those five hold, until the next header that has this field. Without it they excuse nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leap_at: Option<Time>,
}

impl Header {
    /// A header of the present format.
    pub fn new(clock_tolerance: Duration, cluster_tolerance: Duration, patience: Duration) -> Header {
        Header {
            format: FORMAT,
            clock_tolerance_us: clock_tolerance.as_micros() as u64,
            cluster_tolerance_us: cluster_tolerance.as_micros() as u64,
            patience_us: patience.as_micros() as u64,
            leap_back_us: None,
            leap_ahead_us: None,
            round_trip_us: None,
            unmeasured_us: None,
            is_powered_off: false,
            leap_at: None,
        }
    }
}

/// A topic's settings. If they change, record each version: only what holds under all is required.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topic {
    pub name: Name,
    pub groups: Vec<Name>,
    /// `None` means never.
    pub idle_ms: Option<u64>,
    /// `None` means for ever.
    pub history_ms: Option<u64>,
    /// 0 means no limit.
    pub max_attempts: u32,
    pub backoff_ms: u64,
    pub max_backoff_ms: u64,
}

impl From<&wire::Topic> for Topic {
    fn from(topic: &wire::Topic) -> Topic {
        let finite = |duration| (duration != NEVER).then_some(duration);
        Topic {
            name: topic.name.as_str().into(),
            groups: topic.groups.iter().map(|group| group.name.as_str().into()).collect(),
            idle_ms: finite(topic.idle),
            history_ms: finite(topic.history),
            max_attempts: topic.max_attempts,
            backoff_ms: topic.backoff,
            max_backoff_ms: topic.max_backoff,
        }
    }
}

/// The application took a message from a hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delivery {
    pub client: Name,
    pub topic: Name,
    pub channel: Name,
    pub hold: HoldId,
    pub at: Time,
    #[serde(with = "position")]
    pub position: Position,
    pub body: Body,
}

/// The library told the application that a hold starts again after the committed position.
/// A library that does not tell needs none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandBack {
    pub client: Name,
    pub topic: Name,
    pub channel: Name,
    pub hold: HoldId,
    pub at: Time,
}

/// A hold ended, other than by a recorded detach.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HoldEnd {
    pub client: Name,
    pub topic: Name,
    pub channel: Name,
    pub hold: HoldId,
    pub at: Time,
    pub reason: HoldEndReason,
}

/// Why a hold ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldEndReason {
    /// The library said `DISPLACED`.
    Displaced,
    /// The library said `HOLD_LOST`, or gave up for another reason.
    Lost,
    /// The library said that a loan had ended in the ordinary way.
    LoanEnded,
    /// The library said `LOAN_OVERRUN`.
    Overrun,
    /// The application let go without awaiting a detach.
    Released,
}

/// A member is about to join a pool.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Join {
    pub client: Name,
    /// Tells it from its client's other members.
    pub member: u64,
    pub topic: Name,
    pub group: Name,
    pub prefix: Name,
    pub room: u32,
    pub deadline_ms: u64,
    pub turn: u32,
    pub at: Time,
}

/// A fault began. It lasts until the next [`Event::Healed`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at: Time,
    pub kind: FaultKind,
    /// For people, such as `node 2`.
    #[serde(default)]
    pub detail: String,
}

/// What was done to the cluster. Faults of clients are [`Stall`] and [`Event::Gone`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// A node was killed, stopped or restarted.
    Crash,
    Pause,
    PowerLoss,
    /// A partition of any shape, a broken connection, or loss, delay or reordering.
    Network,
    ClockStep,
    DiskWiped,
    DiskRolledBack,
    DiskDamaged,
    DiskFull,
    /// More load than the cluster is expected to carry.
    Overload,
}

/// A client was frozen, or was slow on purpose to take one channel's messages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stall {
    pub client: Name,
    /// `None` means all of the client's channels.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub channel: Option<Name>,
    pub start: Time,
    pub end: Time,
}
