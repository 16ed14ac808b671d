//! A pool's members in one shard, and whose turn it is.
//!
//! A member's room is its own to count, since it borrows from every shard. It answers each offer by
//! taking it or by saying that it is full. Those with the fewest offers unanswered come first, so one
//! that has frozen soon gets no more.

use std::collections::BTreeSet;

use runnel_model::ids::{ConnectionId, Map};
use runnel_model::time::Instant;
use runnel_proto::wire::PoolSize;

/// The most offers that one member can have unanswered in one shard.
const MAX_OFFERS: u32 = 8;
/// The most members that one can stand for. The libraries join at least 64 of at most 4,096 shards.
const MAX_WEIGHT: u32 = 64;

/// Names a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId {
    pub connection: ConnectionId,
    /// The number that the client has given it.
    pub number: u64,
}

#[derive(Clone, Copy, Default)]
struct Member {
    room: u32,
    unanswered: u32,
    /// Its last join said that it has no room. It gets an offer all the same, so that it says when it has some.
    is_busy: bool,
    keeps_alive: bool,
    /// Until then its client isolates a loan, and takes only channels that have had `least_deaths`.
    isolates_until: Instant,
    least_deaths: u32,
    /// How many of the whole pool's members it stands for.
    weight: u32,
    /// Its place in the rotation: a random 32-bit number at first, and then a count above all of those.
    turn: u64,
}

impl Member {
    fn rank(&self, id: MemberId) -> Rank {
        Rank { unanswered: self.unanswered, turn: self.turn, id }
    }

    fn idle_weight(&self) -> u32 {
        if self.is_busy { 0 } else { self.weight }
    }
}

/// The member with the lowest gets the next offer.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    unanswered: u32,
    turn: u64,
    id: MemberId,
}

#[derive(Default)]
pub struct Members {
    all: Map<MemberId, Member>,
    with_room: BTreeSet<Rank>,
    turns: u64,
    /// The weights of `all`, and of those in `with_room` that are not busy.
    size: PoolSize,
}

impl Members {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn contains(&self, id: MemberId) -> bool {
        self.all.contains_key(&id)
    }

    pub fn ids(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.all.keys().copied()
    }

    /// The members that have room for an offer. The first is the one whose turn it is.
    pub fn in_turn(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.with_room.iter().map(|rank| rank.id)
    }

    /// The fewest deaths that a channel needs to be taken by this member, if its client isolates a loan.
    pub fn least_deaths(&self, id: MemberId, now: Instant) -> Option<u32> {
        self.all.get(&id).filter(|member| now < member.isolates_until).map(|member| member.least_deaths)
    }

    pub fn isolates(&mut self, id: MemberId, least_deaths: u32, until: Instant) {
        self.all.entry(id).and_modify(|it| (it.least_deaths, it.isolates_until) = (least_deaths, until));
    }

    pub fn keeps_alive(&self, id: MemberId) -> bool {
        self.all.get(&id).is_some_and(|member| member.keeps_alive)
    }

    /// Adds a member, or takes its word that it has room again.
    ///
    /// A new member gets a `random` place among those that have had no offer yet. Members join all shards in the
    /// same order, so in that order a light load would go to the first few of them.
    pub fn join(&mut self, id: MemberId, room: u32, keeps_alive: bool, random: u32) {
        let (is_busy, room) = (room == 0, room.clamp(1, MAX_OFFERS));
        if self.contains(id) {
            return self.change(id, |member| (member.room, member.is_busy) = (room, is_busy));
        }
        let member =
            Member { room, is_busy, keeps_alive, weight: 1, turn: random.into(), ..Member::default() };
        self.all.insert(id, member);
        self.list(id, member);
    }

    pub fn weigh(&mut self, id: MemberId, stands_for: u32) {
        let Some(member) = self.all.get_mut(&id) else { return };
        let before = *member;
        member.weight = stands_for.clamp(1, MAX_WEIGHT);
        let after = *member;
        self.unlist(id, before);
        self.list(id, after);
    }

    /// An estimate of the pool in all shards together.
    pub fn size(&self) -> PoolSize {
        self.size
    }

    pub fn offered(&mut self, id: MemberId) {
        self.change(id, |member| member.unanswered += 1);
    }

    pub fn answered(&mut self, id: MemberId, is_full: bool) {
        self.change(id, |member| {
            member.unanswered = member.unanswered.saturating_sub(1);
            member.room *= u32::from(!is_full);
        });
    }

    pub fn remove(&mut self, id: MemberId) {
        if let Some(member) = self.all.remove(&id) {
            self.unlist(id, member);
        }
    }

    fn change(&mut self, id: MemberId, change: impl FnOnce(&mut Member)) {
        let Some(member) = self.all.get_mut(&id) else { return };
        let before = *member;
        change(member);
        self.turns += 1;
        member.turn = u64::from(u32::MAX) + self.turns;
        let after = *member;
        self.unlist(id, before);
        self.list(id, after);
    }

    fn list(&mut self, id: MemberId, member: Member) {
        self.size.members += member.weight;
        if member.unanswered < member.room {
            self.with_room.insert(member.rank(id));
            self.size.with_room += member.idle_weight();
        }
    }

    fn unlist(&mut self, id: MemberId, member: Member) {
        self.size.members -= member.weight;
        if self.with_room.remove(&member.rank(id)) {
            self.size.with_room -= member.idle_weight();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_members_are_served_in_their_random_order_and_then_in_rotation() {
        let mut members = Members::default();
        for (number, random) in [(1, 30), (2, 10), (3, 20), (4, 20)] {
            members.join(MemberId { connection: ConnectionId(number), number: 0 }, 8, false, random);
        }
        let mut lend = || {
            let id = members.in_turn().next().unwrap();
            members.offered(id);
            members.answered(id, false);
            id.connection.0
        };
        assert_eq!([(); 8].map(|()| lend()), [2, 3, 4, 1, 2, 3, 4, 1]);
    }
}
