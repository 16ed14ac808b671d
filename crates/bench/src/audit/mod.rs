//! Checks every answer as it arrives, with about a hundred bytes for each channel.
//!
//! Nothing here does IO or reads a clock. A violation is always the broker's or the client library's:
//! where a race or an unknown outcome leaves doubt, the answer passes. `runnel check` judges a history
//! more finely, but needs all of it in memory.

/// Returns a [`Violation`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $promise:ident, $($what:tt)+) => {
        if !$condition {
            let promise = runnel_check::Promise::$promise;
            return Err($crate::audit::Violation { promise, what: format!($($what)+) });
        }
    };
}

pub mod body;
pub mod events;
mod hold;
mod ledger;
mod sends;
mod sequence;
#[cfg(test)]
mod tests;

use runnel_check::Promise;
use runnel_proto::ShardId;

use crate::time::Moment;
pub use hold::{Hold, Suspension};
pub use ledger::{Before, Ledger, Rules};
pub use sends::{SendNumber, Timing};
pub use sequence::Sequence;

/// How many of a channel's last messages a read asks for.
pub const REPLAYED: u64 = 100;

/// An answer that no correct broker could have given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

impl Violation {
    /// The line for the report.
    pub fn describe(&self, topic: &[u8], channel: &[u8], shard: ShardId, at: Moment) -> String {
        let (topic, channel) = (String::from_utf8_lossy(topic), String::from_utf8_lossy(channel));
        format!(
            "{}: {} (topic {topic}, channel {channel}, shard {shard}, at {})",
            self.promise, self.what, at.0
        )
    }
}

pub type Verdict<T = ()> = Result<T, Violation>;
