//! What a history is judged against.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The ten numbered promises, then what the contract says of single calls and of pools.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Durable,
    Ordered,
    Once,
    PositionsAdvance,
    NewestAttachWins,
    Suspension,
    NoSilentDrops,
    Reclaiming,
    Isolation,
    NoDamage,
    Refusal,
    Inspect,
    Read,
    Fail,
    Delete,
    Loans,
    Lending,
}

impl Promise {
    /// In the contract's order.
    pub const ALL: [Promise; 17] = [
        Promise::Durable,
        Promise::Ordered,
        Promise::Once,
        Promise::PositionsAdvance,
        Promise::NewestAttachWins,
        Promise::Suspension,
        Promise::NoSilentDrops,
        Promise::Reclaiming,
        Promise::Isolation,
        Promise::NoDamage,
        Promise::Refusal,
        Promise::Inspect,
        Promise::Read,
        Promise::Fail,
        Promise::Delete,
        Promise::Loans,
        Promise::Lending,
    ];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Promise::Durable => "1. Durable",
            Promise::Ordered => "2. Ordered, without gaps",
            Promise::Once => "3. Once",
            Promise::PositionsAdvance => "4. Positions only advance",
            Promise::NewestAttachWins => "5. The newest attach wins",
            Promise::Suspension => "6. Suspended until its resume time",
            Promise::NoSilentDrops => "7. No silent drops",
            Promise::Reclaiming => "8. Unread is never reclaimed",
            Promise::Isolation => "9. Slow channels pause themselves",
            Promise::NoDamage => "10. Damage is never delivered",
            Promise::Refusal => "A refused call has no effect",
            Promise::Inspect => "inspect is current",
            Promise::Read => "read replays what is held",
            Promise::Fail => "fail backs off and parks",
            Promise::Delete => "delete spares what is unread",
            Promise::Loans => "A loan keeps to its terms",
            Promise::Lending => "A pool leaves nothing unread",
        })
    }
}
