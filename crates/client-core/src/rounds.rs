//! The order in which a [throttle](crate::throttle) releases new sends: round by round, and within a round by id.
//!
//! In an overload every send passes through here, so a client that spent much on each could never catch up. The sends lie
//! in one queue by id, and each round is a list through that queue. Adding a send and taking the next take constant time.

use std::collections::VecDeque;

use crate::agenda::CallId;

/// So many empty slots may stay however few sends there are.
const SPARE_SLOTS: usize = 32;

/// See the module.
#[derive(Debug)]
pub(crate) struct Rounds<T> {
    /// By rising id. The first is not empty.
    slots: VecDeque<Slot<T>>,
    /// The place of `slots[0]`.
    first_place: u64,
    /// How many slots are not empty.
    count: usize,
    /// The round that is being released.
    round: u64,
    /// The list of each round from that one on.
    lists: VecDeque<Option<List>>,
}

#[derive(Debug)]
struct Slot<T> {
    id: CallId,
    round: u64,
    /// The place of the next slot in its round's list, unless it is the last.
    next: u64,
    /// A slot whose send has been removed stays in its list until it is the first.
    send: Option<T>,
}

/// The places of a list's ends.
#[derive(Clone, Copy, Debug)]
struct List {
    first: u64,
    last: u64,
}

impl<T> Default for Rounds<T> {
    fn default() -> Self {
        Rounds { slots: VecDeque::new(), first_place: 0, count: 0, round: 0, lists: VecDeque::new() }
    }
}

impl<T> Rounds<T> {
    pub fn len(&self) -> usize {
        self.count
    }

    /// About how many sends the channel with the most has.
    pub fn depth(&self) -> usize {
        self.lists.len()
    }

    /// By rising id.
    pub fn iter(&self) -> impl Iterator<Item = (CallId, &T)> {
        self.slots.iter().filter_map(|slot| Some((slot.id, slot.send.as_ref()?)))
    }

    /// A send and its round.
    pub fn get(&self, id: CallId) -> Option<(&T, u64)> {
        let slot = &self.slots[self.index_of(id)?];
        Some((slot.send.as_ref()?, slot.round))
    }

    /// Whether a send with this id may be added.
    pub fn may_push(&self, id: CallId) -> bool {
        self.slots.back().is_none_or(|last| last.id < id)
    }

    /// Adds a send to the round after the one that is being released, or after `previous_round` if that is later.
    pub fn push(&mut self, id: CallId, previous_round: u64, send: T) {
        assert!(self.may_push(id), "the ids of new sends rise");
        let round = previous_round.max(self.round) + 1;
        self.slots.push_back(Slot { id, round, next: 0, send: Some(send) });
        self.count += 1;
        self.link(self.slots.len() - 1);
    }

    /// The send whose turn it is. Its round is being released from now on.
    pub fn next(&mut self) -> Option<CallId> {
        loop {
            let Some(list) = *self.lists.front()? else {
                self.lists.pop_front();
                self.round += 1;
                continue;
            };
            let index = (list.first - self.first_place) as usize;
            if self.slots[index].send.is_some() {
                return Some(self.slots[index].id);
            }
            self.unlink(index);
        }
    }

    pub fn remove(&mut self, id: CallId) -> Option<T> {
        let index = self.index_of(id)?;
        let send = self.slots[index].send.take()?;
        self.count -= 1;
        while self.slots.front().is_some_and(|slot| slot.send.is_none()) {
            self.unlink(0);
            self.slots.pop_front();
            self.first_place += 1;
        }
        if self.count == 0 || self.slots.len() > 4 * self.count + SPARE_SLOTS {
            self.compact();
        }
        Some(send)
    }

    /// Drops the empty slots, which pile up behind a runaway channel's sends, and gives back the memory of a past overload.
    fn compact(&mut self) {
        self.slots.retain(|slot| slot.send.is_some());
        self.lists.clear();
        (0..self.slots.len()).for_each(|index| self.link(index));
        self.slots.shrink_to(2 * self.count + SPARE_SLOTS);
        self.lists.shrink_to(SPARE_SLOTS);
    }

    /// Adds a slot to the end of its round's list.
    fn link(&mut self, index: usize) {
        let (place, ahead) =
            (self.first_place + index as u64, (self.slots[index].round - self.round) as usize);
        self.lists.resize(self.lists.len().max(ahead + 1), None);
        let list = self.lists[ahead].get_or_insert(List { first: place, last: place });
        let last = std::mem::replace(&mut list.last, place);
        self.slots[(last - self.first_place) as usize].next = place;
    }

    /// Takes a slot off its round's list, if it is the first there.
    fn unlink(&mut self, index: usize) {
        let (Slot { round, next, .. }, place) = (&self.slots[index], self.first_place + index as u64);
        if let Some(entry) =
            round.checked_sub(self.round).and_then(|ahead| self.lists.get_mut(ahead as usize))
            && let Some(list) = entry.filter(|list| list.first == place)
        {
            *entry = (list.last != place).then_some(List { first: *next, ..list });
        }
    }

    /// The send that is asked for is nearly always the one whose turn it is, or one of the newest.
    fn index_of(&self, id: CallId) -> Option<usize> {
        if id < self.slots.front()?.id {
            return None;
        }
        let in_turn =
            self.lists.front().copied().flatten().map(|list| (list.first - self.first_place) as usize);
        if let Some(index) = in_turn.filter(|&index| self.slots[index].id == id) {
            return Some(index);
        }
        let (mut low, mut high, mut stride) = (self.slots.len() - 1, self.slots.len(), 1);
        while self.slots[low].id > id {
            (low, high, stride) = (low.saturating_sub(stride), low, 2 * stride);
        }
        while high - low > 1 {
            let middle = low.midpoint(high);
            (low, high) = if self.slots[middle].id > id { (low, middle) } else { (middle, high) };
        }
        (self.slots[low].id == id).then_some(low)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sends_leave_by_round_and_id_whatever_is_removed_in_between(
            steps in prop::collection::vec((0..10u8, 0..6usize, any::<prop::sample::Index>()), 0..1_500),
            adding in 3..8u8,
        ) {
            // The model has each send's round, and `latest` each channel's last id.
            let (mut rounds, mut model) = (Rounds::default(), BTreeMap::<u64, u64>::new());
            let (mut round, mut id, mut latest) = (0, 0, [0; 6]);
            for (kind, channel, any) in steps {
                if kind < adding {
                    id += 1 + any.index(3) as u64;
                    let previous = std::mem::replace(&mut latest[channel.saturating_sub(2)], id);
                    let previous_round = rounds.get(CallId(previous)).map_or(0, |(_, round)| round);
                    rounds.push(CallId(id), previous_round, id);
                    model.insert(id, model.get(&previous).map_or(0, |round| *round).max(round) + 1);
                } else if kind < 9 {
                    let next = model.iter().map(|(&id, &round)| (round, id)).min();
                    prop_assert_eq!(rounds.next(), next.map(|(_, id)| CallId(id)));
                    if let Some((its_round, id)) = next {
                        round = its_round;
                        model.remove(&id);
                        prop_assert_eq!(rounds.remove(CallId(id)), Some(id));
                    }
                } else {
                    let id = any.index(id as usize + 2) as u64;
                    prop_assert_eq!(rounds.remove(CallId(id)), model.remove(&id).map(|_| id));
                }
                prop_assert_eq!(rounds.len(), model.len());
                prop_assert!(rounds.slots.len() <= 4 * model.len() + SPARE_SLOTS);
            }
            prop_assert!(rounds.iter().map(|(id, &send)| (id.0, send)).eq(model.keys().map(|&id| (id, id))));
        }
    }

    #[test]
    fn a_runaway_channel_keeps_no_slots_of_the_sends_that_have_passed_it() {
        let mut rounds = Rounds::default();
        rounds.push(CallId(1), 5_000, 1);
        for id in 2..2_000 {
            rounds.push(CallId(id), 0, id);
            assert_eq!(rounds.next().and_then(|id| rounds.remove(id)), Some(id));
            assert!(rounds.slots.len() <= 4 + SPARE_SLOTS);
        }
        assert_eq!(rounds.next(), Some(CallId(1)));
    }
}
