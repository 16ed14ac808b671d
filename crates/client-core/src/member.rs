//! One member of a pool: how its room is taken up, and which shards wait to hear that it has some.
//!
//! It never has more loans than its room. An answer that is late stops counting against the room, so that
//! one shard which can't answer does not keep the member from all the others.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use runnel_proto::{Error, ShardId};

use super::agenda::{CallNumber, HoldId, MemberId};
use crate::pool::{Lent, Pool};
use crate::reach::Reach;
use crate::time::Instant;

/// How long room is kept for an answer.
const PATIENCE: Duration = Duration::from_millis(500);
/// A head start allows so much for distance: seven round trips of the slowest link that is supported.
const FARTHEST: Duration = Duration::from_millis(4_500);
/// After so long without room, a member tells the shards that count on it.
const LONG_BUSY: Duration = Duration::from_secs(1);
/// Withheld room comes back once the application has taken so many loans in time.
const WITHHELD_FOR_LOANS: u32 = 256;

/// When each of some calls was made.
type Asked = BTreeMap<(ShardId, CallNumber), Instant>;

#[derive(Debug)]
pub(crate) struct Member {
    pub pool: Pool,
    /// The loans that have not been let go of, whether or not the application has taken them.
    pub loans: u32,
    /// Those that it has not.
    pub waiting: VecDeque<(HoldId, Lent)>,
    /// Whether the driver has been told that there is something to take.
    pub announced: bool,
    /// Why it is no longer in its pool.
    pub ended: Option<Error>,
    /// The unanswered joins. Each keeps room for one offer until then.
    pub joins: BTreeMap<ShardId, (CallNumber, Instant)>,
    /// The shards that were told that it is full, in the order in which they will hear otherwise.
    pub passed: VecDeque<ShardId>,
    pub head_start: HeadStart,
    pub reach: Reach,
    /// The shards out of its reach in which it stays for its loans' sake, since only a member's freeze counts as a death.
    pub former_shards: Vec<ShardId>,
    /// The shards that could not take a join for now.
    pub postponed: Vec<ShardId>,
    /// The shards that count it among those with room, on which the other members of a large pool rely.
    counted_in: BTreeSet<ShardId>,
    /// Since when it has had no room at every look.
    full_since: Option<Instant>,
    /// Room that is not used, because loans that were borrowed ahead for it have overrun before the application took them.
    withheld: u32,
    /// How many loans the application has taken since the last of those.
    taken_in_time: u32,
    borrows: Asked,
    late_borrows: Asked,
}

/// A new member asks one random shard for its first loan before it joins the others. Otherwise the nearest
/// shards would always answer first, and workers that live for a few loans would serve no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HeadStart {
    /// The shards are not known yet.
    Undrawn,
    /// No other shard is joined until this one has answered a borrow, has nothing to offer, or is late.
    Given {
        shard: ShardId,
        since: Instant,
        joined_at: Option<Instant>,
    },
    Over,
}

impl HeadStart {
    pub fn give(now: Instant, shard: ShardId) -> HeadStart {
        HeadStart::Given { shard, since: now, joined_at: None }
    }

    pub fn note_joined(&mut self, now: Instant, joined: ShardId) {
        if let HeadStart::Given { shard, joined_at, .. } = self
            && *shard == joined
        {
            joined_at.get_or_insert(now);
        }
    }

    /// The first shard, if it has no leader or takes longer than its distance explains. The answer to the join shows that distance.
    pub fn late_shard(self, now: Instant, is_leaderless: impl Fn(ShardId) -> bool) -> Option<ShardId> {
        let HeadStart::Given { shard, since, joined_at } = self else { return None };
        let for_distance = match joined_at {
            Some(at) => ((at - since) * 2).min(FARTHEST),
            None if is_leaderless(shard) => Duration::ZERO,
            None => FARTHEST,
        };
        (since + for_distance + PATIENCE <= now).then_some(shard)
    }
}

/// What a hold has if it is a loan.
#[derive(Debug)]
pub(crate) struct Terms {
    pub member: MemberId,
    /// In milliseconds, as last asked for.
    pub deadline: u32,
    /// When it was granted, or its last commit or extend ended, in whatever way, or the machine made an extend of its own.
    renewed: Instant,
    /// The commits and extends that are awaited.
    renewals: u32,
    /// If its member keeps loans alive: when it was granted, or its last commit or extend was made.
    tended: Option<Instant>,
    /// When it was asked for or last extended, until a call is made that may end it.
    running_since: Option<Instant>,
}

impl Terms {
    pub fn new(now: Instant, asked: Instant, member: MemberId, pool: &Pool) -> Terms {
        let (deadline, tended) = (pool.deadline, pool.keeps_alive.then_some(now));
        Terms { member, deadline, renewed: now, renewals: 0, tended, running_since: Some(asked) }
    }

    pub fn note_call(&mut self, now: Instant, is_extend: bool) {
        self.running_since = self.running_since.and(is_extend.then_some(now));
    }

    /// Whether its deadline may have passed, and none of its calls can have ended it.
    pub fn seems_overrun(&self, now: Instant) -> bool {
        self.running_since.is_some_and(|at| at + Duration::from_millis(self.deadline.into()) <= now)
    }

    pub fn begin_renewal(&mut self, now: Instant) {
        self.renewals += 1;
        self.tended = self.tended.and(Some(now));
    }

    /// Whether its member has promised to keep it alive, and has made no call to do so for a whole deadline.
    pub fn is_neglected(&self, now: Instant) -> bool {
        self.tended.is_some_and(|at| at + Duration::from_millis(self.deadline.into()) <= now)
    }

    /// Once half of its deadline has passed, begins an extend in place of a commit that cannot leave yet, and gives its span.
    pub fn stand_in_for_commit(&mut self, now: Instant) -> Option<Duration> {
        let deadline = Duration::from_millis(self.deadline.into());
        (self.renewed + deadline / 2 <= now).then(|| {
            (self.renewed, self.renewals) = (now, self.renewals + 1);
            deadline
        })
    }

    pub fn end_renewal(&mut self, now: Instant) {
        (self.renewed, self.renewals) = (now, self.renewals - 1);
    }

    /// The milliseconds of the deadline that have certainly passed.
    pub fn elapsed(&self, now: Instant) -> u32 {
        let since = now.saturating_duration_since(self.renewed).as_millis();
        if self.renewals > 0 { 0 } else { since.try_into().unwrap_or(u32::MAX) }
    }
}

impl Member {
    pub fn new(pool: Pool) -> Member {
        let (waiting, joins, passed, postponed, borrows, late_borrows) = Default::default();
        let (loans, announced, ended) = (0, false, None);
        Member {
            pool,
            loans,
            waiting,
            announced,
            ended,
            joins,
            passed,
            head_start: HeadStart::Undrawn,
            reach: Reach::everywhere(),
            former_shards: Vec::new(),
            postponed,
            counted_in: BTreeSet::new(),
            full_since: None,
            withheld: 0,
            taken_in_time: 0,
            borrows,
            late_borrows,
        }
    }

    /// How many more offers it can take.
    pub fn free(&self) -> u32 {
        self.pool.room.saturating_sub(self.withheld).saturating_sub(self.loans + self.borrows.len() as u32)
    }

    /// A loan has overrun untaken, which has cost its channel its turn. If that happened in each round, the channel would starve.
    pub fn borrow_less(&mut self) {
        let taken = self.loans.saturating_sub(self.waiting.len() as u32 + 1);
        (self.withheld, self.taken_in_time) = (self.pool.room - taken.clamp(1, self.pool.room), 0);
    }

    /// The application has taken a loan. Says whether room is still withheld.
    pub fn note_taken(&mut self) -> bool {
        self.taken_in_time = self.taken_in_time.saturating_add(1);
        self.withheld > 0
    }

    /// The application wants a loan, and none waits. Says whether that has given room back.
    pub fn note_demand(&mut self) -> bool {
        let most = match self.taken_in_time {
            ..WITHHELD_FOR_LOANS => self.pool.room.saturating_sub(self.loans + 1),
            _ => 0,
        };
        let is_too_much = self.withheld > most;
        self.withheld = self.withheld.min(most);
        is_too_much
    }

    pub fn belongs_in(&self, shard: ShardId) -> bool {
        self.ended.is_none() && (self.reach.covers(shard) || self.former_shards.contains(&shard))
    }

    /// The shards that have yet to answer a borrow.
    pub fn borrowing_in(&self) -> impl Iterator<Item = ShardId> {
        self.borrows.keys().chain(self.late_borrows.keys()).map(|&(shard, _)| shard)
    }

    pub fn is_borrowing(&self) -> bool {
        !self.borrows.is_empty()
    }

    pub fn joining(&mut self, now: Instant, shard: ShardId, number: CallNumber) {
        self.joins.insert(shard, (number, now + PATIENCE));
        if self.free() > 0 && self.reach.stands_for() != 0 {
            self.counted_in.insert(shard);
        } else {
            self.counted_in.remove(&shard);
        }
    }

    /// The shards that must now hear that it has no room. A quiet one would never learn that from an offer.
    pub fn take_misled_shards(&mut self, now: Instant) -> BTreeSet<ShardId> {
        self.full_since = self.full_since.or(Some(now)).filter(|_| self.free() == 0);
        if self.full_since.is_none_or(|since| now < since + LONG_BUSY) {
            return BTreeSet::new();
        }
        let mut misled = std::mem::take(&mut self.counted_in);
        self.passed.iter().for_each(|shard| _ = misled.remove(shard));
        misled
    }

    pub fn borrowing(&mut self, now: Instant, call: (ShardId, CallNumber)) {
        self.borrows.insert(call, now);
    }

    /// A call has gone to another shard in a split, and may be one of this member's borrows.
    pub fn move_borrow(&mut self, from: (ShardId, CallNumber), to: (ShardId, CallNumber)) {
        for borrows in [&mut self.borrows, &mut self.late_borrows] {
            if let Some(asked) = borrows.remove(&from) {
                borrows.insert(to, asked);
            }
        }
    }

    /// A borrow has been answered. Gives when it was made, if there is still room for the loan.
    pub fn borrowed(&mut self, call: (ShardId, CallNumber)) -> Option<Instant> {
        self.borrows.remove(&call).or_else(|| self.late_borrows.remove(&call)).filter(|_| self.free() > 0)
    }

    /// Frees the room of borrows that are late, and forgets those that are no longer awaited.
    pub fn lose_patience(&mut self, now: Instant, is_awaited: impl Fn(ShardId, CallNumber) -> bool) {
        self.late_borrows.extend(self.borrows.extract_if(.., |_, asked| now >= *asked + PATIENCE));
        self.late_borrows.retain(|&(shard, number), _| is_awaited(shard, number));
    }

    /// The shard that is to hear next that there is room, unless what there is has been spoken for.
    pub fn next_to_tell(&mut self, now: Instant, is_open: impl Fn(ShardId) -> bool) -> Option<ShardId> {
        let free = Some(self.free() as usize).filter(|&free| free > 0 && !self.passed.is_empty())?;
        let expected = self.joins.iter().filter(|&(&shard, &(_, until))| now < until && is_open(shard));
        if expected.take(free).count() == free {
            return None;
        }
        self.passed.remove(self.passed.iter().position(|&shard| is_open(shard))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_hear_of_room_in_the_order_in_which_they_were_passed() {
        let mut member = Member::new(Pool::new().room(1));
        member.passed.extend([2, 3, 1].map(ShardId));
        let told: Vec<_> = std::iter::from_fn(|| member.next_to_tell(Instant::now(), |_| true)).collect();
        assert_eq!(told, [2, 3, 1].map(ShardId));
    }
}
