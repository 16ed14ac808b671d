//! A pool's members in one shard, and whose turn it is.
//!
//! A member's room is its own to count, since it borrows from every shard. It answers each offer by
//! taking it or by saying that it is full. Those with the fewest offers unanswered come first, so one
//! that has frozen soon gets no more.

use std::collections::BTreeMap;

use crate::ids::{ConnectionId, Map};

/// The most offers that one member can have unanswered in one shard.
const MAX_OFFERS: u32 = 8;

/// A connection, and the number that its client has given to the member.
pub type MemberId = (ConnectionId, u64);

#[derive(Clone, Copy, Default)]
struct Member {
    room: u32,
    unanswered: u32,
    /// When it last joined, answered or was offered something, by a count.
    turn: u64,
}

#[derive(Default)]
pub struct Members {
    all: Map<MemberId, Member>,
    with_room: BTreeMap<(u32, u64), MemberId>,
    turns: u64,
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

    /// The member that gets the next offer.
    pub fn next(&self) -> Option<MemberId> {
        self.with_room.first_key_value().map(|(_, &id)| id)
    }

    pub fn join(&mut self, id: MemberId, room: u32) {
        self.all.entry(id).or_default();
        self.change(id, |member| member.room = room.clamp(1, MAX_OFFERS));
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
            self.with_room.remove(&(member.unanswered, member.turn));
        }
    }

    fn change(&mut self, id: MemberId, change: impl FnOnce(&mut Member)) {
        let Some(member) = self.all.get_mut(&id) else { return };
        self.with_room.remove(&(member.unanswered, member.turn));
        change(member);
        self.turns += 1;
        member.turn = self.turns;
        if member.unanswered < member.room {
            self.with_room.insert((member.unanswered, member.turn), id);
        }
    }
}
