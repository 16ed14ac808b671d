//! Worker pools: how a member says what it wants, and what it is told of each loan.

use std::time::Duration;

use bytes::Bytes;
use runnel_proto::limits::MAX_NAME_BYTES;
use runnel_proto::wire::{self, call::Kind};
use runnel_proto::{Code, Error, name};

use crate::channel::Channel;
use crate::message::Held;
use crate::time::Instant;

/// Which channels a member borrows, and on what terms.
///
/// Members of the same topic, group and prefix are one pool, in whichever process they are. Pools may
/// overlap: a channel still has one holder for each group.
///
/// ```
/// # use runnel_client_core::Pool;
/// let pool = Pool::new().in_topic("support").with_prefix("eu-").room(100);
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub struct Pool {
    /// Its name is the prefix.
    scope: Channel,
    pub(crate) room: u32,
    pub(crate) deadline: u32,
    turn: u32,
    pub(crate) keeps_alive: bool,
}

impl Default for Pool {
    fn default() -> Pool {
        Pool { scope: Channel::new(""), room: 16, deadline: 30_000, turn: 64, keeps_alive: false }
    }
}

impl Pool {
    /// All channels of the default topic, for the default group.
    pub fn new() -> Pool {
        Pool::default()
    }

    /// The channels of another topic.
    pub fn in_topic(self, topic: impl Into<Bytes>) -> Pool {
        Pool { scope: self.scope.in_topic(topic), ..self }
    }

    /// Reads them for another group.
    pub fn for_group(self, group: impl Into<Bytes>) -> Pool {
        Pool { scope: self.scope.for_group(group), ..self }
    }

    /// Only those whose names start so.
    pub fn with_prefix(self, prefix: impl Into<Bytes>) -> Pool {
        Pool { scope: Channel { name: prefix.into(), ..self.scope }, ..self }
    }

    /// The most loans that the member has at once. The default is 16.
    pub fn room(self, room: u32) -> Pool {
        Pool { room, ..self }
    }

    /// A loan is recalled after this long without a commit or an `extend`. The
    /// default is 30 s, and the most 49 days.
    pub fn deadline(self, deadline: Duration) -> Pool {
        Pool { deadline: loan_millis(deadline), ..self }
    }

    /// A loan ends after this many messages, so that other channels get their turn. The default is 64.
    pub fn turn(self, messages: u32) -> Pool {
        Pool { turn: messages, ..self }
    }

    // It gains that a message which freezes workers is parked. Without it, one froze 13 servers in 50 s
    // (journal 560). It is off because an ordinary worker may be silent while its handler is merely slow.
    // Turn it on only in code that extends every loan by itself.
    /// Promises to extend each loan at least twice in a deadline, as a server of turns does. If the client falls silent
    /// and a loan overruns, that counts as the worker's death.
    #[doc(hidden)]
    pub fn keeping_alive(self) -> Pool {
        Pool { keeps_alive: true, ..self }
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        name::check_label("topic", name::or_default(&self.scope.topic))?;
        name::check_label("group", name::or_default(&self.scope.group))?;
        if self.scope.name.len() > MAX_NAME_BYTES {
            return Err(Error::new(
                Code::BadName,
                format!("no channel's name is over {MAX_NAME_BYTES} bytes"),
            ));
        }
        if self.room == 0 || self.turn == 0 {
            return Err(Error::new(Code::BadRequest, "a member's room and turn must be at least 1"));
        }
        Ok(())
    }

    pub(crate) fn is_in(&self, cluster: &wire::Cluster) -> bool {
        cluster.topic(&self.scope.topic).is_some_and(|topic| topic.group(&self.scope.group).is_some())
    }

    pub(crate) fn join(&self, member: u64, room: u32, stands_for: u32) -> wire::Call {
        let join = wire::Join {
            member,
            prefix: self.scope.name.clone(),
            room,
            keeps_alive: self.keeps_alive,
            stands_for,
        };
        self.channel(Bytes::new()).into_call(Kind::Join(join))
    }

    pub(crate) fn borrow(&self, offer: &wire::Offer, window: u32) -> wire::Call {
        let loan = Some(wire::Loan { member: offer.member, deadline: self.deadline, turn: self.turn });
        // A copy, or the loan would keep the frame that the offer came in.
        let channel = self.channel(Bytes::copy_from_slice(&offer.channel));
        wire::Call { token: offer.token, ..channel.into_call(Kind::Attach(wire::Attach { window, loan })) }
    }

    pub(crate) fn channel(&self, name: Bytes) -> Channel {
        Channel { name, ..self.scope.clone() }
    }
}

/// Rounded up, and never 0, which on the wire means the default.
pub(crate) fn loan_millis(deadline: Duration) -> u32 {
    u32::try_from(deadline.as_nanos().div_ceil(1_000_000)).unwrap_or(u32::MAX).max(1)
}

/// A loan as it began.
#[derive(Clone, Debug, PartialEq)]
pub struct Lent {
    /// The channel, with the pool's topic and group.
    pub channel: Channel,
    /// Its token, and the position after which its messages start.
    pub held: Held,
    /// When the member asked for it. Its deadline runs from no earlier than this.
    pub asked: Instant,
}
