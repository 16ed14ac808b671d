//! Classes of channels, and what is done to them.

use std::collections::BTreeMap;
use std::time::Duration;

use humantime_serde::Serde;
use rand::{Rng, RngExt};
use rand_distr::{LogNormal, NormalError};
use serde::Deserialize;

/// Channels that are alike. Waits are also reported for each class.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Class {
    /// Absent means the default topic.
    pub topic: Option<String>,
    /// How many there are before the load begins. Activities pick among these.
    pub channels: u64,
    pub preload: Preload,
    /// Each has a holder before the load begins.
    pub attached: bool,
    /// Each is suspended from before the load until the read-back.
    pub suspended: bool,
    /// No agent attaches by name. Every one is a member of a pool instead.
    pub pool: Option<PoolTerms>,
    pub size: Size,
    /// By a name of your choice, so that `--set` and `extends` can reach them.
    pub activities: BTreeMap<String, Activity>,
}

/// What each member of a pool asks for.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolTerms {
    pub room: u32,
    #[serde(with = "humantime_serde")]
    pub deadline: Duration,
    pub turn: u32,
}

/// Whether a channel starts with a small message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Preload {
    #[default]
    None,
    /// One that nobody has read, unless the class is attached.
    Unread,
    /// One that has been delivered and committed.
    Read,
}

/// Log-normal sizes of bodies, cut off at 16 bytes and 1 MiB.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Size {
    pub mean: u32,
    /// Of the size's logarithm. With 0 all are alike.
    #[serde(default)]
    pub sigma: f64,
}

impl Size {
    pub fn distribution(self) -> Result<LogNormal<f64>, NormalError> {
        LogNormal::new(f64::from(self.mean).ln() - self.sigma * self.sigma / 2.0, self.sigma)
    }
}

impl Default for Size {
    fn default() -> Size {
        Size { mean: 512, sigma: 0.8 }
    }
}

/// Something that happens at a rate, whether or not the broker keeps up.
#[derive(Clone, Debug, Deserialize)]
pub struct Activity {
    pub per_s: f64,
    #[serde(default)]
    pub arrivals: Arrivals,
    #[serde(default)]
    pub pick: Pick,
    /// Absent means from the start of the warm-up.
    #[serde(default, with = "humantime_serde")]
    pub from: Option<Duration>,
    #[serde(default, with = "humantime_serde")]
    pub to: Option<Duration>,
    /// Takes the remaining keys, and refuses unknown ones.
    #[serde(flatten)]
    pub action: Action,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Arrivals {
    #[default]
    Poisson,
    Even,
}

/// Which channel's turn it is.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Pick {
    #[default]
    Uniform,
    /// Each once in a round. A channel's gap lies within a third of the mean.
    InTurn,
    /// The channel of rank `r` in proportion to `r` to the power of minus this.
    Zipf(f64),
    /// In proportion to weights that are spread evenly between these two.
    Between(f64, f64),
    Streams(Streams),
}

/// A changing set of channels streams, and the rest are quiet. The set is as large as the activity's rate needs.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Streams {
    /// The streams' own rates are spread evenly between these two.
    pub per_s: (f64, f64),
    /// The mean length of a stream. Lengths are geometric.
    pub messages: u32,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    Send {},
    /// Another agent attaches, without the holder's help.
    TakeOver {},
    /// The holder detaches, `waiting` messages are sent, and after `away` another agent attaches.
    Move {
        away: Span,
        waiting: u32,
    },
    /// An agent attaches unless one has, a message is sent, and the agent leaves after `stay`.
    Wake {
        stay: Span,
    },
    /// Suspends either `for` a while or `until` a time, then sends `waiting` messages.
    Suspend {
        #[serde(default)]
        by: Suspender,
        #[serde(rename = "for")]
        lasts: Option<Span>,
        #[serde(default, with = "humantime_serde")]
        until: Option<Duration>,
        #[serde(default)]
        waiting: u32,
        /// The share that an operator resumes half-way.
        #[serde(default)]
        resumed: f64,
    },
    /// Sends a message, and the holder answers its next delivery with `fail`.
    Fail {},
    /// A member leaves the class's pool, and joins again after `away`.
    Leave {
        away: Span,
    },
    Read {},
    Inspect {},
    /// A new channel is born.
    Converse(Conversation),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Suspender {
    #[default]
    Holder,
    Operator,
}

/// An agent attaches to a new name, some messages are sent, and it detaches. The rest are shares of all.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conversation {
    /// The least and the most messages.
    pub turns: (u32, u32),
    pub gap: Span,
    /// The last message is sent after the agent has left, and stays unread.
    #[serde(default)]
    pub abandoned: f64,
    /// One more message is sent just as the channel expires.
    #[serde(default)]
    pub returning: f64,
    /// The channel is deleted, and inspected.
    #[serde(default)]
    pub deleted: f64,
    /// The channel is inspected just before it may die, and once it must have.
    #[serde(default)]
    pub inspected: f64,
}

/// A duration drawn evenly from `["LEAST", "MOST"]`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Span(Serde<Duration>, Serde<Duration>);

impl Span {
    pub fn draw(&self, random: &mut impl Rng) -> Duration {
        *self.0 + self.1.saturating_sub(*self.0).mul_f64(random.random())
    }
}
