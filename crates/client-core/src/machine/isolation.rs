//! Gives a job that has lost several workers a few seconds in which no newer poison message can kill it.
//!
//! Random back-offs separate a job from one poison message. Among many, every worker dies as soon as it starts, and the
//! job's deaths look like theirs. So a client that borrows such a channel **isolates** it: it declines the channels that
//! have lost fewer workers, and those in a crash loop. Those that have lost as many are mostly the job's harmless
//! neighbours, and are taken, since they would otherwise wait for each other.
//!
//! This is the client's rule and not a member's, because all of a client's members die together.

use std::time::Duration;

use bytes::Bytes;
use runnel_proto::wire::Offer;

use crate::agenda::{HoldId, MemberId};
use crate::time::Instant;

/// A channel is isolated once so many workers have died with its first unread message.
const DEATHS: u32 = 3;
/// A client isolates loans for so long at a stretch, which is the longest that a channel waits because of that.
const STRETCH: Duration = Duration::from_secs(8);
/// It begins a stretch at most so often.
const INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Isolation {
    /// When the latest stretch began.
    began_at: Option<Instant>,
    loan: Option<Isolated>,
}

#[derive(Debug)]
struct Isolated {
    member: MemberId,
    channel: Bytes,
    deaths: u32,
    /// `None` until the borrow has been answered.
    hold: Option<HoldId>,
}

impl Isolation {
    /// Decides on an offer to a member with room. A refusal has the fewest deaths that a channel needs to be taken.
    pub fn admit(&mut self, now: Instant, offer: &Offer) -> Result<(), u32> {
        if offer.deaths >= DEATHS && self.began_at.is_none_or(|at| at + INTERVAL <= now) {
            (self.began_at, self.loan) = (Some(now), None);
        }
        if self.began_at.is_none_or(|at| at + STRETCH <= now) {
            return Ok(());
        }
        match &self.loan {
            Some(loan) if offer.deaths < loan.deaths || offer.is_crash_looping => return Err(loan.deaths),
            None if offer.deaths >= DEATHS => {
                let (member, channel) = (MemberId(offer.member), offer.channel.clone());
                self.loan = Some(Isolated { member, channel, deaths: offer.deaths, hold: None });
            }
            _ => {}
        }
        Ok(())
    }

    /// Call when a borrow has been answered, with its loan if that begins.
    pub fn borrowed(&mut self, member: MemberId, channel: &[u8], hold: Option<HoldId>) {
        let is_awaited =
            |it: &mut Isolated| it.hold.is_none() && it.member == member && it.channel == channel;
        if let Some(loan) = self.loan.take_if(is_awaited) {
            self.loan = hold.is_some().then_some(Isolated { hold, ..loan });
        }
    }

    /// Call when a hold has been let go of.
    pub fn released(&mut self, hold: HoldId) {
        self.loan.take_if(|it| it.hold == Some(hold));
    }
}
