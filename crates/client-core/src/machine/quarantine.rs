//! Keeping apart the loans of channels that workers have died with.
//!
//! A death does not say which loan caused it. So it parks a channel only if that was its client's only loan:
//!
//! 1. A last attempt begins only in a client that has no other loan. A busy client **drains** for it, by taking no new ones.
//! 2. The client then takes nothing else. If a channel becomes overdue, the client first tells the last attempt's shard that
//!    this loan is **shared** from now on. Its death then parks nothing, and the next attempt is left alone for twice as long.
//! 3. Other loans may never end, or may be waiting for this one. So after a long wait it begins beside them, shared from the start.
//!
//! The rules are the client's and not a member's, because all of a client's members die together.

use std::time::Duration;

use runnel_proto::{Code, ShardId, wire};

use super::Machine;
use crate::agenda::{HoldId, MemberId};
use crate::member::{Isolation, Member, Terms};
use crate::time::Instant;

/// A shard repeats a declined offer several times a second. After this long without one, the channel has gone elsewhere.
const OFFERS_LAPSE: Duration = Duration::from_secs(2);
/// How long the first drain holds out against overdue channels. Each that has to give way doubles it, so one outlasts the jobs.
const FIRST_DRAIN: Duration = Duration::from_secs(5);
/// That doubling is forgotten if no last attempt has been offered for this long.
const DRAINS_FORGOTTEN: Duration = Duration::from_secs(3_600);
/// A last attempt waits for so many times its `solitude` before it begins beside loans that are at least as old.
const SOLITUDES_BEFORE_SHARING: u32 = 6;

#[derive(Debug, Default)]
pub(super) struct Quarantine {
    last_attempt: Option<LastAttempt>,
    /// How long the latest last attempt to be borrowed must be left alone.
    solitude: Duration,
    /// Whether that one may begin beside other loans.
    may_begin_shared: bool,
    /// The first and the latest of the offers of last attempts, since the last long gap between them.
    offered: Option<(Instant, Instant)>,
    drain: Option<Drain>,
    /// How many drains have given way since the latest last attempt.
    failed_drains: u32,
    /// When a last attempt last kept an overdue channel out. Such channels come before the next one.
    kept_out_at: Option<Instant>,
}

#[derive(Debug)]
struct LastAttempt {
    hold: HoldId,
    alone_until: Instant,
    sharing: Sharing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sharing {
    Alone,
    /// Each join in its shard says that it is shared, but none has been answered yet.
    Announced,
    Confirmed,
}

#[derive(Clone, Copy, Debug)]
struct Drain {
    began_at: Instant,
    /// The latest offer of a last attempt.
    asked_at: Instant,
}

impl Machine {
    /// Whether an offer has to be declined for the sake of an isolated loan. Call it only if the member has room.
    pub(super) fn keeps_apart(&mut self, now: Instant, offer: &wire::Offer) -> bool {
        if let Some(&LastAttempt { hold, alone_until, sharing }) = self.last_attempt() {
            if sharing == Sharing::Confirmed {
                return offer.isolated;
            }
            if offer.overdue && !offer.last_attempt {
                self.quarantine.kept_out_at = Some(now);
            }
            if offer.overdue && (!offer.isolated || self.has_overrun(hold)) && alone_until <= now {
                self.announce_sharing(now, hold);
            }
            return true;
        }
        let expected = self.members.values().filter_map(Member::expected_isolation).max();
        if expected == Some(Isolation::LastAttempt) {
            return true;
        }
        if offer.last_attempt {
            return !self.is_ready_for_last_attempt(now, offer);
        }
        if self.goes_on_draining(now, offer.overdue) {
            return true;
        }
        let is_isolated = |terms: &Terms| terms.isolation != Isolation::Ordinary;
        offer.isolated && !offer.overdue && (expected.is_some() || self.loans.values().any(is_isolated))
    }

    /// Whether a loan that has been granted may begin. The answer may be late, or the channel may have changed since the offer.
    pub(super) fn may_begin(&self, member: MemberId, borrow: &wire::Call, held: &wire::Held) -> bool {
        match self.last_attempt() {
            Some(running) => running.sharing == Sharing::Confirmed && !held.isolated,
            None => {
                !held.last_attempt
                    || self.quarantine.may_begin_shared
                    || !self.has_company(member, &borrow.channel)
            }
        }
    }

    pub(super) fn begin_last_attempt(
        &mut self,
        now: Instant,
        member: MemberId,
        borrow: &wire::Call,
        hold: HoldId,
    ) {
        let alone_until = now + self.quarantine.solitude;
        let sharing =
            if self.has_company(member, &borrow.channel) { Sharing::Announced } else { Sharing::Alone };
        self.quarantine.last_attempt = Some(LastAttempt { hold, alone_until, sharing });
        (self.quarantine.drain, self.quarantine.failed_drains) = (None, 0);
        if sharing == Sharing::Announced {
            self.ask_to_join(now, member, ShardId(borrow.shard));
        }
    }

    pub(super) fn has_last_attempt(&self) -> bool {
        self.last_attempt().is_some()
    }

    /// Call when a hold has been let go of.
    pub(super) fn end_last_attempt(&mut self, hold: HoldId) {
        self.quarantine.last_attempt.take_if(|it| it.hold == hold);
    }

    /// The `shared_loan` of a join or a reattach in this shard. A new leader must hear of it even if the member has left.
    pub(super) fn shared_loan(&self, shard: ShardId) -> u64 {
        let shared = self.quarantine.last_attempt.as_ref().filter(|it| it.sharing != Sharing::Alone);
        let hold = shared.and_then(|it| self.holds.get(it.hold.0 as usize));
        hold.filter(|hold| hold.shard == shard).map_or(0, |hold| hold.token.0)
    }

    /// Call when a shard has accepted a join.
    pub(super) fn confirm_sharing(&mut self, join: &wire::Call) {
        if join.shared_loan != 0
            && join.shared_loan == self.shared_loan(ShardId(join.shard))
            && let Some(running) = &mut self.quarantine.last_attempt
        {
            running.sharing = Sharing::Confirmed;
        }
    }

    /// One that has overrun can still be parked by the client's death, until its shard knows that it is shared.
    fn last_attempt(&self) -> Option<&LastAttempt> {
        self.quarantine.last_attempt.as_ref().filter(|it| {
            self.lost(it.hold).is_none() || self.has_overrun(it.hold) && it.sharing != Sharing::Confirmed
        })
    }

    /// The loans whose handlers may be at work. One that has lost its loan can still kill the client, until it lets go.
    fn live_loans(&self) -> impl Iterator<Item = (&HoldId, &Terms)> {
        self.loans.iter().filter(|&(&hold, _)| self.lost(hold).is_none_or(|it| it.code() != Code::LoanEnded))
    }

    /// All of them but this member's loans of this channel. Another member's may be of another topic or group.
    fn company(&self, member: MemberId, channel: &[u8]) -> impl Iterator<Item = &Terms> {
        let is_another = move |&(id, terms): &(&HoldId, &Terms)| {
            terms.member != member || self.holds[id.0 as usize].channel_name() != channel
        };
        self.live_loans().filter(is_another).map(|(_, terms)| terms)
    }

    fn has_company(&self, member: MemberId, channel: &[u8]) -> bool {
        self.company(member, channel).next().is_some()
    }

    /// A join carries the news, because it is answered and changes nothing.
    fn announce_sharing(&mut self, now: Instant, hold: HoldId) {
        let shard = self.holds[hold.0 as usize].shard;
        if let Some((&id, member)) = self.members.iter().find(|(_, member)| member.belongs_in(shard))
            && !member.joins.contains_key(&shard)
            && let Some(running) = &mut self.quarantine.last_attempt
        {
            running.sharing = Sharing::Announced;
            self.ask_to_join(now, id, shard);
        }
    }

    /// Begins or prolongs a drain, unless another client has been asked to.
    fn is_ready_for_last_attempt(&mut self, now: Instant, offer: &wire::Offer) -> bool {
        if self.quarantine.kept_out_at.is_some_and(|at| now < at + OFFERS_LAPSE) {
            return false;
        }
        let is_idle = self.company(MemberId(offer.member), &offer.channel).next().is_none()
            && !self.members.values().any(Member::is_borrowing);
        let is_futile = self.is_draining_futile();
        let Quarantine { drain, failed_drains, solitude, .. } = &mut self.quarantine;
        if is_idle || !offer.another_drains {
            if drain.is_some_and(|it| it.asked_at + DRAINS_FORGOTTEN <= now) {
                *failed_drains = 0;
            }
            let present = drain.filter(|it| now < it.asked_at + OFFERS_LAPSE && !is_futile);
            *drain = Some(Drain { began_at: present.map_or(now, |it| it.began_at), asked_at: now });
        }
        *solitude = Duration::from_millis(offer.solitude.into());
        self.quarantine.may_begin_shared = self.has_waited_in_vain(now, offer) && !offer.another_drains;
        is_idle || self.quarantine.may_begin_shared
    }

    fn has_waited_in_vain(&mut self, now: Instant, offer: &wire::Offer) -> bool {
        let patience = self.quarantine.solitude * SOLITUDES_BEFORE_SHARING;
        let recent = self.quarantine.offered.filter(|&(_, latest)| now < latest + patience);
        let first = recent.map_or(now, |(first, _)| first);
        self.quarantine.offered = Some((first, now));
        first + patience <= now
            && self.company(MemberId(offer.member), &offer.channel).any(|it| it.granted + patience <= now)
    }

    /// Whether a loan that has outlasted one drain is still there. One very long job must not stall its worker again and again.
    fn is_draining_futile(&self) -> bool {
        self.live_loans().any(|(_, terms)| terms.has_outlasted_drain)
    }

    fn goes_on_draining(&mut self, now: Instant, is_overdue: bool) -> bool {
        let drain = self.quarantine.drain.filter(|it| now < it.asked_at + OFFERS_LAPSE);
        let Some(drain) = drain.filter(|_| !self.is_draining_futile()) else { return false };
        if !is_overdue || now < drain.began_at + FIRST_DRAIN * (1 << self.quarantine.failed_drains.min(16)) {
            return true;
        }
        self.quarantine.failed_drains += 1;
        self.loans.values_mut().for_each(|terms| terms.has_outlasted_drain = true);
        false
    }
}
