//! How calls end: ok, refused or unknown.

use std::sync::Arc;

use bytes::Bytes;
use runnel_proto::wire::appended::Verdict;
use runnel_proto::wire::{self, Appended, ChannelInfo, Cluster, Followed, Paused, answer};
use runnel_proto::{Code, Error, Position};

use crate::message::{Message, Page};

/// How a call ended: ok, or one of the two [failures](Failure).
pub type Outcome<T> = Result<T, Failure>;

/// A call that did not end as ok. The library has already retried whatever was safe to retry.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    /// It certainly had no effect, and never will.
    #[error("refused: {0}")]
    Refused(Error),
    /// It may have taken effect, or may yet, though not after a later call on the same channel.
    #[error("outcome unknown: {0}")]
    Unknown(Error),
}

impl Failure {
    /// The cause, and what to do next.
    pub fn error(&self) -> &Error {
        let (Failure::Refused(error) | Failure::Unknown(error)) = self;
        error
    }

    /// The cause's stable code.
    pub fn code(&self) -> Code {
        self.error().code()
    }

    /// The node answered, but with something that does not say what became of the call.
    pub fn unfitting_answer() -> Failure {
        Failure::Unknown(Error::new(Code::BadFrame, "the node's answer does not fit the call"))
    }
}

/// The ok answer to any call but an attach, where its type is not known beforehand.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    /// To a send: the message's position.
    Sent(Position),
    /// To an append.
    Appended(Appended),
    /// To a follow. Its messages share the memory of the frame that they came in.
    Followed(Box<Followed>),
    /// To the call that begins a lease.
    Leased(Box<wire::Held>),
    /// To a commit, detach, extend, resume or delete, and to a change of topics.
    Done,
    /// To a suspend or a fail.
    Paused(Paused),
    /// To a read.
    Page(Page),
    /// To an inspect.
    Channel(Box<ChannelInfo>),
    /// To a list: one page of one shard's channels.
    Listing {
        /// In the order of their names.
        channels: Vec<ChannelInfo>,
        /// The next page starts after this name. Empty at the shard's end.
        next: Bytes,
        /// The shards that had been split from this one. Any that is new to the caller has the rest of some names.
        children: Vec<u32>,
    },
    /// To the calls that describe the cluster.
    Cluster(Arc<Cluster>),
}

impl Reply {
    /// Turns the answer to an append into a refusal if one of the append's conditions was not met.
    pub fn check_verdict(self, has_messages: bool) -> Outcome<Reply> {
        let Reply::Appended(appended) = &self else { return Ok(self) };
        // The accessor would read a verdict that is newer than this library as `ADDED`.
        let verdict = Verdict::try_from(appended.verdict);
        match verdict.map_or(Some(Code::Unspecified), |verdict| verdict.refusal(has_messages)) {
            Some(code) => Err(Failure::Refused(code.into())),
            None => Ok(self),
        }
    }

    /// Refuses an append whose position had no generation and was not met, if the channel has outlived a restore or a salvage.
    /// No new position is met there without one, so a loop that tries again at `WRONG_POSITION` would never end.
    pub fn check_bare_position(self) -> Outcome<Reply> {
        match &self {
            Reply::Appended(it) if it.verdict() == Verdict::WrongPosition && it.generation != 0 => {
                let why = format!(
                    "the channel has been restored or salvaged, and is not known to be at that position; read it \
                     again, and name generation {} with a position that you have got since",
                    it.generation
                );
                Err(Failure::Refused(Error::new(Code::NotHeld, why)))
            }
            _ => Ok(self),
        }
    }

    /// Copies what would otherwise share the memory of the answer's frame.
    pub(crate) fn from_wire(answer: Option<answer::Kind>) -> Outcome<Reply> {
        let own = |info: ChannelInfo| ChannelInfo { name: Bytes::copy_from_slice(&info.name), ..info };
        Ok(match answer {
            Some(answer::Kind::Sent(position)) => Reply::Sent(position),
            Some(answer::Kind::Done(_) | answer::Kind::PoolSize(_)) => Reply::Done,
            Some(answer::Kind::Paused(paused)) => Reply::Paused(paused),
            Some(answer::Kind::Page(page)) => Reply::Page(Page {
                messages: page.messages.into_iter().map(|message| Message::from_wire(message, 0)).collect(),
                end: page.end.unwrap_or_default(),
                generation: page.generation,
            }),
            Some(answer::Kind::Channel(info)) => Reply::Channel(Box::new(own(info))),
            Some(answer::Kind::Listing(listing)) => Reply::Listing {
                channels: listing.channels.into_iter().map(own).collect(),
                next: Bytes::copy_from_slice(&listing.next),
                children: listing.children,
            },
            Some(answer::Kind::Cluster(cluster)) => Reply::Cluster(Arc::new(cluster)),
            Some(answer::Kind::Refused(error)) => return Err(Failure::Refused(error)),
            Some(answer::Kind::Unknown(error)) => return Err(Failure::Unknown(error)),
            Some(answer::Kind::Appended(appended)) => Reply::Appended(appended),
            Some(answer::Kind::Followed(followed)) => Reply::Followed(followed),
            Some(answer::Kind::Held(held)) => Reply::Leased(Box::new(held)),
            None => return Err(Failure::unfitting_answer()),
        })
    }
}
