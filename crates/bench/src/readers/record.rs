//! What was written and what was read, in a form that can be compared at the end.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use super::case::Class;
use crate::measure::Waits;
use crate::time::{Clock, Moment};

/// So that readers seldom wait for each other's locks.
const STRIPES: usize = 64;

/// A set of messages, each with its position. Two are equal only if the sets are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Digest {
    pub count: u64,
    sum: u64,
}

impl Digest {
    pub fn add(&mut self, seq: u64, message: &str) {
        let hash = foldhash::quality::FixedState::default().hash_one((seq, message));
        *self = Digest { count: self.count + 1, sum: self.sum.wrapping_add(hash) };
    }
}

pub struct Channel {
    pub class: usize,
    pub acknowledged: Mutex<Digest>,
    /// By each of its readers that read.
    pub received: Vec<Mutex<Digest>>,
}

pub struct Record {
    pub clock: Clock,
    pub classes: Vec<Class>,
    pub channels: Vec<Channel>,
    pub measured: std::sync::OnceLock<Range<Moment>>,
    /// From a POST's schedule to its event, by stripe and class.
    waits: Vec<Mutex<Vec<Waits>>>,
    pub violations: Mutex<BTreeMap<String, u64>>,
}

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under these locks")
}

impl Record {
    pub fn new(classes: Vec<Class>) -> Record {
        let channels = classes.iter().enumerate().flat_map(|(index, class)| {
            (0..class.channels).map(move |_| Channel {
                class: index,
                acknowledged: Mutex::default(),
                received: (0..class.readers).map(|_| Mutex::default()).collect(),
            })
        });
        Record {
            clock: Clock::start(),
            channels: channels.collect(),
            measured: Default::default(),
            waits: (0..STRIPES).map(|_| Mutex::new(vec![Waits::default(); classes.len()])).collect(),
            violations: Mutex::default(),
            classes,
        }
    }

    pub fn measures(&self, scheduled: Moment) -> bool {
        self.measured.get().is_some_and(|measured| measured.contains(&scheduled))
    }

    pub fn note_event(&self, channel: usize, reader: usize, scheduled: Moment) {
        if self.measures(scheduled) {
            let wait = self.clock.now().since(scheduled);
            lock(&self.waits[(channel + reader) % STRIPES])[self.channels[channel].class].record(wait);
        }
    }

    pub fn note_violation(&self, what: String) {
        *lock(&self.violations).entry(what).or_default() += 1;
    }

    /// Of one class, of which so many events were due. One that never came has waited for ever.
    pub fn waits(&self, class: usize, due: u64) -> Waits {
        let mut sum = Waits::default();
        self.waits.iter().for_each(|stripe| sum.add(&lock(stripe)[class]));
        (sum.count()..due).for_each(|_| sum.begin());
        sum
    }

    /// How many readers have anything but what was acknowledged.
    pub fn differing(&self) -> usize {
        let differing = |channel: &Channel| {
            let acknowledged = *lock(&channel.acknowledged);
            channel.received.iter().filter(|received| *lock(received) != acknowledged).count()
        };
        self.channels.iter().map(differing).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_tells_lost_doubled_and_swapped_messages() {
        let of = |messages: &[(u64, &str)]| {
            let mut digest = Digest::default();
            messages.iter().for_each(|&(seq, message)| digest.add(seq, message));
            digest
        };
        let right = of(&[(1, "a"), (2, "b")]);
        assert_eq!(right, of(&[(2, "b"), (1, "a")]));
        for wrong in [&[(1, "a")][..], &[(1, "a"), (2, "a")], &[(1, "b"), (2, "a")]] {
            assert_ne!(right, of(wrong));
        }
    }
}
