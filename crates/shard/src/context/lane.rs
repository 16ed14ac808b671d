//! A queue whose members take turns at a limited pace, so that a crowd of them does not hold up live traffic.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use runnel_model::time::Instant;

use super::Shared;

/// Members are served in rotation, and each turn delays the next by what it has cost.
pub struct Lane<Member> {
    members: BTreeSet<Member>,
    last_served: Member,
    /// When the next turn may begin. All workers keep to one pace together.
    busy_until: Shared<Instant>,
    /// How much unused time the lane saves up, and may then spend at once.
    burst: Duration,
}

impl<Member: Copy + Default + Ord> Lane<Member> {
    pub fn new(burst: Duration) -> Self {
        Lane {
            members: BTreeSet::new(),
            last_served: Member::default(),
            busy_until: Shared::default(),
            burst,
        }
    }

    /// An empty lane for another worker, which shares this one's pace.
    pub fn for_worker(&self) -> Self {
        Lane { busy_until: self.busy_until.clone(), ..Lane::new(self.burst) }
    }

    pub fn move_members(&mut self, is_moving: impl FnMut(&Member) -> bool, to: &mut Self) {
        to.members.extend(self.members.extract_if(.., is_moving));
    }

    /// Gives a member one turn, unless it is waiting for one already.
    pub fn join(&mut self, member: Member) {
        self.members.insert(member);
    }

    pub fn leave(&mut self, member: Member) {
        self.members.remove(&member);
    }

    /// When the next turn is due, if any member is waiting.
    pub fn due_at(&self) -> Option<Instant> {
        (!self.members.is_empty()).then(|| *self.busy_until.lock())
    }

    /// Takes the member whose turn has come out of the lane.
    pub fn next(&mut self, now: Instant) -> Option<Member> {
        self.due_at().filter(|&due| due <= now)?;
        let after_last = self.members.range((Excluded(self.last_served), Unbounded)).next();
        self.last_served = *after_last.or(self.members.first())?;
        self.members.take(&self.last_served)
    }

    /// Counts the cost of a turn.
    pub fn charge(&mut self, cost: Duration, now: Instant) {
        let mut busy_until = self.busy_until.lock();
        *busy_until = busy_until.max(now.saturating_sub(self.burst)) + cost;
    }

    /// Gives back part of an earlier turn's cost.
    pub fn refund(&mut self, amount: Duration) {
        let mut busy_until = self.busy_until.lock();
        *busy_until = busy_until.saturating_sub(amount);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_take_turns_at_the_pace_after_one_burst() {
        let millis = Duration::from_millis;
        let mut lane = Lane::new(millis(20));
        (1..=2).for_each(|member| lane.join(member));
        let mut turns = Vec::new();
        for now in 1_000..=1_020 {
            while let Some(member) = lane.next(Instant::from_millis(now)) {
                turns.push((now, member));
                lane.charge(millis(10), Instant::from_millis(now));
                lane.join(member);
            }
        }
        assert_eq!(turns, [(1_000, 1), (1_000, 2), (1_000, 1), (1_010, 2), (1_020, 1)]);
    }
}
