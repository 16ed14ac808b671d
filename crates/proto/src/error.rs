//! The catalogue of errors: each has a stable code, a cause and what to do next.

use std::fmt;
use std::time::Duration;

use crate::wire::appended::Verdict;
use crate::{Code, Error};

impl Error {
    /// An error that says more than its code's usual words.
    pub fn new(code: Code, message: impl Into<String>) -> Error {
        Error {
            code: code.into(),
            message: message.into(),
            replaced_by: None,
            retry_after: None,
            caused_by: None,
        }
    }

    /// Says when the call is worth making again. That is rounded up to a millisecond.
    #[must_use]
    pub fn with_retry_after(self, wait: Duration) -> Error {
        let millis = wait.as_nanos().div_ceil(1_000_000);
        Error { retry_after: Some(millis.try_into().unwrap_or(u32::MAX)), ..self }
    }

    /// How long to wait before making the call again, if the error says.
    pub fn retry_delay(&self) -> Option<Duration> {
        self.retry_after.map(|millis| Duration::from_millis(millis.into()))
    }

    /// Whether the cause passes without the caller's doing, so that the same call can succeed later.
    ///
    /// A writer with work under way repeats such a refused call in place, after [`retry_delay`](Self::retry_delay) if
    /// there is one. It never ends or restarts that work. If the outcome is unknown, only a conditional call is safe to repeat.
    pub fn is_transient(&self) -> bool {
        use Code::*;
        match self.code() {
            Overloaded | DiskFull | QuotaExceeded => true,
            Unavailable | Deadline | SessionForgotten => true,
            // A client asks for a new token, and goes on once it has one.
            Unauthenticated | TokenExpired => true,
            // Only a pace says when it passes. A topic's limits are there to turn writers away.
            LimitReached => self.retry_after.is_some(),
            TopicFull | TooManyChannels | MessageTooLarge | Forbidden => false,
            Unspecified | BadRequest | BadName | BadFrame | WrongShard | WrongVersion | WrongCluster => false,
            UnknownTopic | UnknownGroup | UnknownNode | TopicExists | Unsafe => false,
            NoSuchChannel | ChannelExists | ChannelClosed | NotHeld | BeyondEnd | Damaged => false,
            Displaced | HoldLost | LoanEnded | LoanOverrun | NotAvailable => false,
            Unread | NothingUnread | SuspendedByOperator => false,
            OtherForm | OutOfOrder | StaleEpoch | EpochBegunLate | Gap | WrongPosition => false,
            Closed | ClientCopied | EarlierSendRefused => false,
        }
    }
}

impl From<Code> for Error {
    fn from(code: Code) -> Error {
        Error::new(code, code.explanation())
    }
}

impl fmt::Display for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code().as_str_name())
    }
}

impl std::error::Error for Error {}

impl Verdict {
    /// The error code that reports this verdict, or `None` if the channel now is as the append asked.
    ///
    /// `EXISTS` counts as success only for an append without messages, because any messages were not stored.
    pub fn refusal(self, has_messages: bool) -> Option<Code> {
        match self {
            Verdict::Added | Verdict::Created | Verdict::Repeated => None,
            Verdict::Exists => has_messages.then_some(Code::ChannelExists),
            Verdict::OtherForm => Some(Code::OtherForm),
            Verdict::IsClosed => Some(Code::ChannelClosed),
            Verdict::OutOfOrder => Some(Code::OutOfOrder),
            Verdict::StaleEpoch => Some(Code::StaleEpoch),
            Verdict::EpochBegunLate => Some(Code::EpochBegunLate),
            Verdict::Gap => Some(Code::Gap),
            Verdict::WrongPosition => Some(Code::WrongPosition),
        }
    }
}

impl Code {
    /// The cause, and what to do next.
    pub fn explanation(self) -> &'static str {
        match self {
            Code::Unspecified => "the error's code is unknown here; upgrade the client",
            Code::BadRequest => "the request breaks the protocol's rules; see docs/reference/protocol.md",
            Code::BadName => "the name is not allowed; use 1 to 255 bytes of UTF-8",
            Code::MessageTooLarge => "the message is over the topic's limit; split it, or send a reference",
            Code::UnknownTopic => "there is no such topic; create it with `runnel topic create`",
            Code::UnknownGroup => "the topic has no such group; add it with `runnel topic set`",
            Code::TopicExists => "the topic exists already; change it with `runnel topic set`",
            Code::NoSuchChannel => "the channel does not exist; it appears on its first send",
            Code::NotHeld => "the start is no longer held; read from the oldest message instead",
            Code::BeyondEnd => "the position lies beyond the channel's end; commit only what was delivered",
            Code::Displaced => "a newer attach has taken the channel; leave it to its new holder",
            Code::HoldLost => "the hold has ended; attach again if the channel is still yours",
            Code::Unread => "the channel has unread messages; read them first, or force the deletion",
            Code::NothingUnread => "there is no unread message that could have failed",
            Code::LimitReached => {
                "the channel has all the unread messages, or all the producers, that it may; let its readers catch up, or use fewer producers"
            }
            Code::Overloaded => "the node has more work than it can take; try again shortly",
            Code::DiskFull => {
                "the shard's disks are nearly full; sends and new channels resume once there is room"
            }
            Code::Damaged => "no replica has an intact copy of the data; see docs/operate/failures.md",
            Code::WrongShard => {
                "the channel belongs to another shard; check that the client hashes names and follows splits"
            }
            Code::WrongVersion => "the two ends speak different protocol versions; upgrade the older",
            Code::WrongCluster => {
                "the node belongs to another cluster, or a restore has replaced the client's; check the addresses and the id"
            }
            Code::BadFrame => "the bytes received are not a Runnel frame; see docs/reference/protocol.md",
            Code::Unavailable => "no leader was reached by the deadline; check `runnel cluster status`",
            Code::Deadline => "no answer came by the deadline; the call may or may not have taken effect",
            Code::SessionForgotten => "the client was away too long to learn what became of the call",
            Code::Closed => "the client has been closed",
            Code::UnknownNode => "the cluster has no such node; see `runnel cluster status`",
            Code::Unsafe => "the change would endanger data; add a node, or let this one be emptied first",
            Code::LoanEnded => "the loan is over: the channel is caught up or paused, or has had its turn",
            Code::LoanOverrun => "the loan's deadline has passed; commit sooner, or extend it",
            Code::NotAvailable => "the channel has a holder by now, is paused, or has nothing unread",
            Code::TooManyChannels => {
                "the topic has all the channels that it may; let some expire, or raise max_channels"
            }
            Code::TopicFull => {
                "the topic has too much unread; let readers catch up, or raise max_topic_unread_bytes"
            }
            Code::Unauthenticated => {
                "the node needs a valid access token; make one with `runnel token create`"
            }
            Code::TokenExpired => "the access token has expired; get a new one",
            Code::Forbidden => "the access token does not grant this; get one that does",
            Code::ChannelClosed => "the channel has been closed; use another name, or delete it first",
            Code::ClientCopied => {
                "the client has been copied, by a fork or a snapshot; make one in each process"
            }
            Code::SuspendedByOperator => {
                "an operator has suspended the channel, or it is parked; ask an operator to resume it"
            }
            Code::EarlierSendRefused => {
                "an earlier send to the channel failed; deal with that one, then send this again"
            }
            Code::QuotaExceeded => {
                "the token's subject has used up a quota; try again later, or raise the quota"
            }
            Code::OtherForm => "the channel has another content type, expiry or closure; inspect it",
            Code::OutOfOrder => "the order does not sort above the last one that the channel accepted",
            Code::StaleEpoch => {
                "the producer has begun a later epoch, or may have been forgotten; stop writing with this one, or check what is stored and begin the epoch after the answer's"
            }
            Code::EpochBegunLate => "a producer's new epoch must begin with seq 0",
            Code::Gap => "an earlier append of the producer is missing; send that first",
            Code::WrongPosition => {
                "the channel is not at the position that the call expects; read what is new, and try again"
            }
            Code::ChannelExists => "the channel exists already, so the messages were not added",
        }
    }
}
