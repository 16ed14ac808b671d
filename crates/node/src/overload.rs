//! What a worker does when clients send more than it can read.
//!
//! First [`Senders`] asks those that send most to slow down, which costs one small event. Their libraries then keep the
//! excess to themselves. If clients still wait long for their turn to be read, [`Overload`] has sends refused.
//!
//! One client that sends much never waits: its turn comes round at once, and its own socket slows it.
//! Many wait after a failover, when all their holds attach again, but that passes. Only a wait that
//! stays long means that more is asked than can be done.

use std::time::{Duration, Instant};

use runnel_model::ids::{ConnectionId, Map, SubjectId};

const LONG_WAIT: Duration = Duration::from_millis(250);
const LASTING: Duration = Duration::from_secs(2);

/// Senders are asked to slow down once in this time, if the worker has not caught up in all of it.
const PERIOD: Duration = Duration::from_millis(100);
/// Before the first time, the worker must have been behind for this long, so that a burst slows nobody.
const BURST: Duration = Duration::from_millis(300);
/// A connection whose count has decayed below this many bytes is forgotten.
const NEGLIGIBLE_BYTES: usize = 64;

/// Who has sent how much since the worker last had nothing left to read.
#[derive(Default)]
pub struct Senders {
    /// Each count loses a quarter in each period.
    bytes: Map<ConnectionId, (Sender, usize)>,
    /// When to ask next, unless the worker has caught up by then.
    due_at: Option<Instant>,
    asked_at: Option<Instant>,
    /// How often senders have been asked since the worker fell behind.
    rounds: u32,
}

/// A subject cannot hide by spreading its calls over many connections.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Sender {
    Subject(SubjectId),
    WithoutToken(ConnectionId),
}

impl Senders {
    /// Counts what has been read from a client. It does nothing while the worker keeps up.
    #[inline]
    pub fn count(&mut self, id: ConnectionId, subject: Option<SubjectId>, bytes: usize) {
        if self.due_at.is_some() {
            let sender = subject.map_or(Sender::WithoutToken(id), Sender::Subject);
            self.bytes.entry(id).or_insert((sender, 0)).1 += bytes;
        }
    }

    /// Call after reading clients. Gives those to ask to slow down: first the senders within half of the heaviest, then
    /// within a quarter and so on, but never one below half of the mean.
    pub fn pick_heavy(&mut self, has_caught_up: bool, now: Instant) -> Vec<ConnectionId> {
        if has_caught_up {
            self.bytes.clear();
            (self.due_at, self.rounds) = (None, 0);
            return Vec::new();
        }
        let wait = if self.asked_at.is_some_and(|at| now < at + LASTING) { PERIOD } else { BURST };
        if now < *self.due_at.get_or_insert(now + wait) {
            return Vec::new();
        }
        (self.due_at, self.asked_at) = (Some(now + PERIOD), Some(now));
        self.rounds = self.rounds.saturating_add(1);
        let mut sums: Map<Sender, usize> = Map::default();
        for &(sender, bytes) in self.bytes.values() {
            *sums.entry(sender).or_default() += bytes;
        }
        let mean = sums.values().sum::<usize>() / sums.len().max(1);
        let least = sums.values().max().map_or(0, |most| most.unbounded_shr(self.rounds)).max(mean / 2);
        let heavy = self.bytes.iter().filter(|(_, (sender, _))| sums[sender] >= least);
        let heavy = heavy.map(|(&id, _)| id).collect();
        self.bytes.retain(|_, (_, bytes)| {
            *bytes -= *bytes / 4;
            *bytes >= NEGLIGIBLE_BYTES
        });
        heavy
    }
}

#[derive(Default)]
pub struct Overload {
    /// Since when every wait has been long.
    long_since: Option<Instant>,
    /// Refusing shortens the waits, which does not show that the overload is over.
    refused_at: Option<Instant>,
}

impl Overload {
    /// Whether to refuse the sends of a client that has waited `since` then.
    pub fn after_wait(&mut self, since: Instant, now: Instant) -> bool {
        if now < since + LONG_WAIT {
            self.long_since = None;
            return false;
        }
        let lasts = now >= *self.long_since.get_or_insert(now) + LASTING;
        let refuses = lasts || self.refused_at.is_some_and(|at| now < at + LASTING);
        self.refused_at = refuses.then_some(now);
        refuses
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runaway_subject_is_slowed_first_and_a_modest_one_never() {
        let (start, mut senders) = (Instant::now(), Senders::default());
        let mut slowed = |millis, has_caught_up| {
            for (connection, subject, bytes) in [(1, 1, 4_000), (2, 1, 4_000), (3, 2, 3_000), (4, 3, 500)] {
                senders.count(ConnectionId(connection), Some(SubjectId(subject)), bytes);
            }
            let ids = senders.pick_heavy(has_caught_up, start + Duration::from_millis(millis));
            Vec::from_iter((1..=4).filter(|&id| ids.contains(&ConnectionId(id))))
        };
        assert!([0, 100, 299].into_iter().all(|millis| slowed(millis, false).is_empty()));
        assert_eq!(slowed(300, false), [1, 2]);
        assert!(slowed(350, false).is_empty());
        assert!((4..100).all(|period| slowed(100 * period, false) == [1, 2, 3]));
        assert!(slowed(10_000, true).is_empty() && slowed(10_010, false).is_empty());
        assert_eq!(slowed(10_110, false), [1, 2]);
    }

    #[test]
    fn a_burst_is_waited_out_and_a_lasting_overload_is_not() {
        let (start, mut overload) = (Instant::now(), Overload::default());
        let at = |millis| start + Duration::from_millis(millis);
        let mut refuses = |now, wait| overload.after_wait(at(now - wait), at(now));
        assert_eq!([refuses(1_000, 900), refuses(2_900, 900), refuses(3_000, 10)], [false; 3]);
        assert_eq!([refuses(4_000, 300), refuses(6_000, 300)], [false, true]);
        assert_eq!([refuses(6_100, 10), refuses(6_200, 300), refuses(9_000, 10)], [false, true, false]);
        assert!(!refuses(9_100, 300));
    }
}
