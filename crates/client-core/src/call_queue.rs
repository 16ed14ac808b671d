//! A session's unanswered calls, in the order of their numbers.
//!
//! Calls are added at the back, and nearly always answered from the front, so both ends cost no search. A call
//! that ends in the middle leaves a gap, and the gaps are closed once they are half of the queue.

use std::collections::VecDeque;

use crate::agenda::CallNumber;
use crate::call::Call;

/// Room beyond this is given back once a burst has passed.
const SPARE_SLOTS: usize = 64;

#[derive(Debug, Default)]
pub(crate) struct CallQueue {
    /// The first is never a gap.
    slots: VecDeque<(CallNumber, Option<Box<Call>>)>,
    gaps: usize,
}

impl CallQueue {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn lowest(&self) -> Option<CallNumber> {
        self.slots.front().map(|&(number, _)| number)
    }

    /// The number must be above all earlier ones.
    pub fn push(&mut self, number: CallNumber, call: Box<Call>) -> &mut Call {
        self.slots.push_back_mut((number, None)).1.insert(call)
    }

    pub fn contains(&self, number: CallNumber) -> bool {
        self.index_of(number).is_some_and(|index| self.slots[index].1.is_some())
    }

    pub fn get_mut(&mut self, number: CallNumber) -> Option<&mut Call> {
        let index = self.index_of(number)?;
        self.slots[index].1.as_deref_mut()
    }

    pub fn remove(&mut self, number: CallNumber) -> Option<Box<Call>> {
        let index = self.index_of(number)?;
        let call = self.slots[index].1.take()?;
        self.gaps += 1;
        while self.slots.pop_front_if(|(_, call)| call.is_none()).is_some() {
            self.gaps -= 1;
        }
        if self.slots.is_empty() {
            self.slots.shrink_to(SPARE_SLOTS);
        } else if 2 * self.gaps > self.slots.len() {
            self.slots.retain(|(_, call)| call.is_some());
            self.gaps = 0;
        }
        Some(call)
    }

    pub fn values(&self) -> impl Iterator<Item = &Call> {
        self.slots.iter().filter_map(|(_, call)| call.as_deref())
    }

    /// The calls with this number and higher ones.
    pub fn starting_at(&mut self, first: CallNumber) -> impl Iterator<Item = &mut Call> {
        self.slots.range_mut(self.count_below(first)..).filter_map(|(_, call)| call.as_deref_mut())
    }

    fn index_of(&self, number: CallNumber) -> Option<usize> {
        Some(self.count_below(number))
            .filter(|&index| self.slots.get(index).is_some_and(|slot| slot.0 == number))
    }

    fn count_below(&self, number: CallNumber) -> usize {
        let (Some(first), Some(last)) = (self.slots.front(), self.slots.back()) else { return 0 };
        if number <= first.0 {
            return 0;
        }
        // This is right unless some of the later numbers are missing.
        let guess =
            (self.slots.len() as u64).saturating_sub((last.0.0 + 1).saturating_sub(number.0)) as usize;
        match self.slots.get(guess) {
            Some(slot) if slot.0 != number => self.slots.partition_point(|slot| slot.0 < number),
            _ => guess,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use runnel_proto::wire;

    use super::*;

    #[test]
    fn it_answers_as_an_ordered_set_does_and_keeps_few_gaps() {
        let (mut queue, mut model, mut last) = (CallQueue::default(), BTreeSet::new(), 0);
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..10_000 {
            if random.random_bool(0.1) {
                last += random.random_range(1..=2);
                queue.push(
                    CallNumber(last),
                    Call::new(wire::Call { number: last, ..Default::default() }, None),
                );
                model.insert(last);
            }
            let [removed, first] = [(); 2].map(|()| random.random_range(last.saturating_sub(60)..last + 3));
            assert_eq!(queue.remove(CallNumber(removed)).map(|call| call.wire.number), model.take(&removed));
            assert!(
                queue
                    .starting_at(CallNumber(first))
                    .map(|call| call.wire.number)
                    .eq(model.range(first..).copied())
            );
            assert_eq!(queue.lowest().map(|number| number.0), model.first().copied());
            assert!(queue.slots.len() <= 2 * model.len());
        }
    }
}
