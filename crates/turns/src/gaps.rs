//! A shard's time may skip a gap that nothing has measured, as when all machines boot with fast clocks. Dates stay as they
//! are, so a span that counts from one must allow for the gaps since.

use runnel_proto::wire::ChannelInfo;
use runnel_proto::wire::channel_info::Doubt;
use serde::{Deserialize, Serialize};

/// A lead of at least this says only that most members' clocks are not heard.
const UNKNOWN_LEAD: u64 = 1 << 39;

/// What an inspect says of its shard's gaps.
#[derive(Default)]
pub struct Gaps {
    doubts: Vec<Doubt>,
    powered_on_at: u64,
}

/// The shard's clock when a turn began to wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Since {
    /// The latest that its time can have been.
    pub time: u64,
    /// How far that was ahead of the time of day, if that was known.
    lead: u64,
    powered_on_at: u64,
}

impl Since {
    pub fn at(time: u64) -> Since {
        Since { time, ..Since::default() }
    }

    /// `earliest` is an earlier reading of the time.
    pub fn of(info: &ChannelInfo, earliest: u64) -> Since {
        let time = earliest.max(info.time.saturating_add(info.doubt));
        let lead = if info.lead < UNKNOWN_LEAD { info.lead } else { 0 };
        Since { time, lead, powered_on_at: info.powered_on_at }
    }
}

impl Gaps {
    pub fn of(info: &ChannelInfo) -> Gaps {
        Gaps { doubts: info.doubts.clone(), powered_on_at: info.powered_on_at }
    }

    /// The time from which a span counts that began at `date`.
    pub fn put_off(&self, date: u64) -> u64 {
        self.doubts.iter().map(|doubt| date.saturating_add(doubt.width).min(doubt.until)).fold(date, u64::max)
    }

    /// The lead that still holds for a time of day. A boot with fast clocks may skip no time, and only end the lead.
    pub fn kept_lead(&self, since: Since) -> u64 {
        if self.powered_on_at == since.powered_on_at { 0 } else { since.lead }
    }
}
