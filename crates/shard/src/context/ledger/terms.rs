//! Which limits apply to a call, and what it would use.

use std::time::Duration;

use runnel_cluster::peer::{Meter, Resource};
use runnel_model::ids::{SubjectId, TopicId};
use runnel_proto::wire::Quota;
use runnel_proto::{Code, Error};

/// In a [`Meter`]. No topic has this id.
pub(super) const ALL_TOPICS: u32 = 0;
/// A subject may make so many other HTTP requests for each message that it may send.
const REQUESTS_PER_MESSAGE: u64 = 10;

/// The limits on one subject's calls in one topic.
#[derive(Clone, Copy, PartialEq)]
pub struct Terms {
    pub subject: SubjectId,
    pub topic: TopicId,
    pub of_token: Quota,
    pub of_topic: Quota,
    /// What it may store through this node because the disks are getting short, or `u64::MAX`.
    pub share: u64,
}

/// One quota.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    pub meter: Meter,
    pub amount: u64,
}

impl Terms {
    /// The token's quota, which is for all topics together, or else the topic's.
    pub(super) fn limit(&self, resource: Resource) -> Option<Limit> {
        let amount = |quota: Quota| match resource {
            Resource::Messages => quota.messages_per_second,
            Resource::Bytes => quota.bytes_per_second,
            Resource::Requests => quota.messages_per_second.saturating_mul(REQUESTS_PER_MESSAGE),
            Resource::LiveReads => quota.connections,
            Resource::Stored | Resource::Records => quota.stored_bytes,
        };
        let (topic, amount) = match amount(self.of_token) {
            0 => (self.topic.0, amount(self.of_topic)),
            amount => (ALL_TOPICS, amount),
        };
        (amount != 0).then(|| Limit { meter: meter(self.subject, topic, resource), amount })
    }
}

pub(super) fn meter(subject: SubjectId, topic: u32, resource: Resource) -> Meter {
    Meter { subject: subject.0, topic, resource: resource.into() }
}

impl Limit {
    /// How long a rate takes to allow so much.
    pub fn cost(&self, used: u64) -> Duration {
        Duration::from_nanos(
            u64::try_from(u128::from(used) * 1_000_000_000 / u128::from(self.amount)).unwrap_or(u64::MAX),
        )
    }

    pub fn describe(&self) -> String {
        let whose = if self.meter.topic == ALL_TOPICS { "its token's" } else { "the topic's" };
        let unit = match self.meter.resource() {
            Resource::Messages => "messages a second",
            Resource::Bytes => "bytes a second",
            Resource::Requests => "requests a second",
            Resource::LiveReads => "live reads",
            Resource::Stored | Resource::Records => "stored bytes",
        };
        format!("{whose} quota of {} {unit}", self.amount)
    }

    #[cold]
    pub fn exceeded(&self, retry_after: Duration) -> Error {
        let advice = match self.meter.resource() {
            Resource::Messages | Resource::Bytes | Resource::Requests => "slow down",
            Resource::LiveReads => "end one",
            Resource::Stored | Resource::Records => "delete some, or let them expire",
        };
        let why = format!("the subject has reached {}; {advice}", self.describe());
        Error::new(Code::QuotaExceeded, why).with_retry_after(retry_after)
    }
}

/// What a call adds to the disks. Each is judged apart, so that a subject whose sends are refused can still close its
/// channels and consume them.
#[derive(Clone, Copy, PartialEq)]
pub enum Stock {
    Messages,
    /// Records that have no message.
    Records,
    /// Text in a record, such as the reason of a `fail`. A record does not say whose that is.
    Notes,
}

/// What some calls use.
#[derive(Clone, Copy, Default)]
pub struct Spend {
    pub messages: u64,
    /// Of their bodies and headers.
    pub bytes: u64,
    /// The most that they add to the disks.
    pub stored_bytes: u64,
}
