//! Messages, and the two ways in which they arrive: through a hold, and in pages.
//!
//! Each message owns its bytes, so keeping one never keeps the frame that it came in.

use bytes::Bytes;
use runnel_proto::wire::{self, Header, Paused};
use runnel_proto::{Code, Error, Position, ShardId, Token};

/// One message of a channel.
#[derive(Clone, Debug, PartialEq)]
pub struct Message {
    /// Its place in the channel. Commit this once the message has been dealt with.
    pub position: Position,
    /// When the broker took it, in milliseconds since the Unix epoch on the cluster's clock.
    pub time: u64,
    /// What was sent.
    pub body: Bytes,
    /// The headers that were sent with it.
    pub headers: Vec<Header>,
    /// The hold's [round](Held::round) in which it was delivered. 0 in a [`Page`].
    pub round: u64,
}

impl Message {
    /// A copy of a message from the wire, as delivered in a round.
    pub fn from_wire(message: wire::Message, round: u64) -> Message {
        let wire::Message { position, time, body, mut headers } = message;
        for header in &mut headers {
            header.value = Bytes::copy_from_slice(&header.value);
        }
        let body = Bytes::copy_from_slice(&body);
        Message { position: position.unwrap_or_default(), time, body, headers, round }
    }
}

/// A hold as the broker described it, at the attach or when messages were handed back.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Held {
    /// The channel's shard.
    pub shard: ShardId,
    /// Unique in the shard, and higher for each attach, so it can fence writes to other systems.
    pub token: Token,
    /// Delivery starts after this position.
    pub committed: Position,
    /// Rises whenever what is uncommitted is handed back. Within a round no message comes twice.
    pub round: u64,
    /// Why nothing is delivered for now. All zero if delivery goes ahead.
    pub paused: Paused,
}

impl Held {
    /// What a shard has said of a hold on the wire.
    pub fn from_wire(shard: ShardId, held: wire::Held) -> Held {
        Held {
            shard,
            token: Token(held.token),
            committed: held.committed.unwrap_or_default(),
            round: held.round,
            paused: held.paused.unwrap_or_default(),
        }
    }
}

/// What happens to a hold.
#[derive(Clone, Debug, PartialEq)]
pub enum HoldEvent {
    /// The channel's next message.
    Message(Message),
    /// A suspension, a `fail` or a deletion has begun a new round. Everything after the committed
    /// position comes again, once the channel is no longer paused.
    HandedBack(Held),
    /// The channel is closed, and its messages have all been taken or committed, up to this position. It comes
    /// once in a round. The hold goes on, for its commits and into the name's next life.
    Finished(Position),
    /// The hold was a loan, and has ended in the ordinary way. Nothing follows.
    LoanEnded,
    /// The hold is over, for this reason. Nothing follows.
    Lost(Error),
}

impl HoldEvent {
    /// The event that ends a hold for this reason.
    pub fn last(reason: &Error) -> HoldEvent {
        if reason.code() == Code::LoanEnded { HoldEvent::LoanEnded } else { HoldEvent::Lost(reason.clone()) }
    }
}

/// The generation for a position that is known to be from after the last restore or salvage, such as one that a send or
/// a delivery has just given. A read or a follow from it is not checked.
pub const ANY_GENERATION: u64 = (1 << 53) - 1;

/// Where a read starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the oldest message that is held.
    Oldest,
    /// At the first message at or after this position. Refused with `NOT_HELD` if that one has gone, or if a restore or a
    /// salvage may have given out the position before it twice. [`Start::Next`] says which of the two is meant.
    From(Position),
    /// At the first message at or after this time, in milliseconds since the Unix epoch. Refused with
    /// `NOT_HELD` if such a one may have gone.
    Since(u64),
    /// At the first of the last so many messages.
    Last(u64),
    /// Where an earlier page ended, as [`Page::next_start`] gives it. Refused with `NOT_HELD` if that message
    /// has gone, or if a salvage or a restore has undone the end of that page.
    Next {
        /// The position after that page's last.
        position: Position,
        /// That page's generation, or [`ANY_GENERATION`].
        generation: u64,
    },
}

/// A run of a channel's messages.
#[derive(Clone, Debug, PartialEq)]
pub struct Page {
    /// In the channel's order.
    pub messages: Vec<Message>,
    /// The channel's last position when the page was read.
    pub end: Position,
    /// Tells the page's positions from those that a later salvage or restore gives to other messages.
    pub generation: u64,
}

impl Page {
    /// Where the next page starts, or `None` if this one reaches the channel's end.
    pub fn next_start(&self) -> Option<Start> {
        let last = self.messages.last()?.position;
        (last < self.end).then(|| Start::Next { position: last.next(), generation: self.generation })
    }
}
