//! The order by name of a table's unsaved slots, so that a page of a listing costs what its limit says.
//!
//! Nothing is ordered until a page asks for it, so a shard that nobody lists pays nothing. Each page orders at most one
//! run of further slots, and looks through the rest. A slot is thus ordered once between two checkpoints.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use runnel_model::channel::Key;

use super::SlotId;

/// The length of a sorted run. Ordering one takes about a millisecond.
const RUN: usize = 4_096;

/// The start of a list of slots that only grows, as sorted runs.
#[derive(Default)]
pub(super) struct UnsavedOrder {
    runs: Vec<SlotId>,
}

/// Some slots that are still to come, in the order of their names. `name` is the first one's.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Head<'a> {
    name: &'a [u8],
    slots: &'a [SlotId],
}

fn rank(key: Key<'_>) -> (u32, &[u8]) {
    (key.topic.0, key.name)
}

impl UnsavedOrder {
    /// Orders up to a run more of `slots`, and says how many are left.
    pub fn extend<'a>(&mut self, slots: &[SlotId], key: impl Fn(SlotId) -> Key<'a>) -> usize {
        for &slot in slots[self.runs.len()..].iter().take(RUN) {
            let (start, own) = (self.runs.len() / RUN * RUN, rank(key(slot)));
            let place = start + self.runs[start..].partition_point(|&other| rank(key(other)) < own);
            self.runs.insert(place, slot);
        }
        slots.len() - self.runs.len()
    }

    /// The sorted runs that make up `slots`. Each slot that has not been ordered yet is a run of its own.
    pub fn runs<'a>(&'a self, slots: &'a [SlotId]) -> impl Iterator<Item = &'a [SlotId]> {
        self.runs.chunks(RUN).chain(slots[self.runs.len()..].chunks(1))
    }
}

/// The slots of these runs whose names begin with `prefix` and come after `after`, by name and each once.
pub(super) fn ascending<'a>(
    runs: impl Iterator<Item = &'a [SlotId]>,
    prefix: Key<'a>,
    after: &'a [u8],
    key: impl Fn(SlotId) -> Key<'a> + Copy,
) -> impl Iterator<Item = SlotId> {
    let head = move |slots: &'a [SlotId]| {
        let first = key(*slots.first()?);
        let is_wanted = first.topic == prefix.topic && first.name.starts_with(prefix.name);
        is_wanted.then_some(Reverse(Head { name: first.name, slots }))
    };
    let is_early = |&slot: &SlotId| {
        let own = rank(key(slot));
        own < rank(prefix) || own <= rank(Key { name: after, ..prefix })
    };
    let mut heads: BinaryHeap<_> =
        runs.filter_map(|run| head(&run[run.partition_point(is_early)..])).collect();
    let mut last = None;
    std::iter::from_fn(move || {
        loop {
            let Reverse(Head { slots, .. }) = heads.pop()?;
            heads.extend(head(&slots[1..]));
            if last.replace(slots[0]) != Some(slots[0]) {
                return last;
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::BTreeSet;

    use runnel_model::ids::TopicId;

    use super::*;

    const SLOTS: u32 = 5 * RUN as u32;

    fn names() -> Vec<String> {
        (0..SLOTS).map(|number| (number * 7_919 % SLOTS).to_string()).collect()
    }

    fn key_in(names: &[String], slot: SlotId) -> Key<'_> {
        Key { topic: TopicId(slot.0 % 3), name: names[slot.0 as usize].as_bytes() }
    }

    #[test]
    fn a_range_has_the_right_slots_however_many_have_been_ordered() {
        let (names, slots) = (names(), Vec::from_iter((0..SLOTS).map(SlotId)));
        let mut order = UnsavedOrder::default();
        for length in [0, 10, 11, 9_000, 9_000, 9_000, SLOTS as usize] {
            let slots = &slots[..length];
            order.extend(slots, |slot| key_in(&names, slot));
            let key = |slot| key_in(&names, slot);
            for (prefix, after) in
                [("", ""), ("12", ""), ("12", "12"), ("12", "1250"), ("12", "2"), ("x", "")]
            {
                let prefix = Key { topic: TopicId(1), name: prefix.as_bytes() };
                let is_wanted = |it: &Key| {
                    it.topic == prefix.topic && it.name.starts_with(prefix.name) && it.name > after.as_bytes()
                };
                let wanted = BTreeSet::from_iter(slots.iter().map(|&it| key(it)).filter(is_wanted).map(rank));
                // A slot can be in a checkpoint and have changed again.
                let twice = order.runs(slots).chain(slots.chunks(1).step_by(5));
                assert!(ascending(twice, prefix, after.as_bytes(), key).map(|it| rank(key(it))).eq(wanted));
            }
        }
    }

    #[test]
    fn a_page_of_ordered_slots_looks_at_few_others() {
        let (names, slots, looks) = (names(), Vec::from_iter((0..SLOTS).map(SlotId)), Cell::new(0));
        let key = |slot| {
            looks.set(looks.get() + 1);
            key_in(&names, slot)
        };
        let mut order = UnsavedOrder::default();
        while order.extend(&slots, key) > 0 {}
        looks.set(0);
        let prefix = Key { topic: TopicId(1), name: b"1" };
        assert_eq!(ascending(order.runs(&slots), prefix, b"", key).take(100).count(), 100);
        assert!(looks.get() < 200, "{}", looks.get());
    }
}
