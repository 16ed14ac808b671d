//! The channels that wait for a pool, as far as they are in memory: the ready ones in the order of their
//! coming, those whose time has yet to come, and those that have been offered.
//!
//! It is bounded. What does not fit is left to the next sweep of the index, and this says when that is due.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use runnel_model::ids::{LogTime, Map, SessionId};
use runnel_model::time::Instant;
use runnel_proto::Token;

/// The least limit. A sweep's page is a quarter of it.
const LEAST_LIMIT: usize = 4;
/// Fewer channels than this are no backlog, and do not lower other pools' limits.
const BACKLOG: usize = 16;

/// A channel that has unread messages and no holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// The token of a holder that is not here, or 0.
    pub token: Token,
    /// That holder's session, unless it has a lease.
    pub session: Option<SessionId>,
    /// Until then that holder may come back. The log's time would not do, since it can leap ahead.
    pub absent_until: Instant,
    /// The end of its suspension, back-off or lease.
    pub open_at: LogTime,
    pub age: Age,
    /// How many workers have died with its first unread message.
    pub deaths: u8,
    pub is_crash_looping: bool,
}

/// Orders the channels that a new pool finds, by what their records tell of when they became lendable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age {
    pub since: LogTime,
    /// Lives count births, so this orders new channels within a millisecond.
    pub life: u64,
}

impl Age {
    const NEWEST: Age = Age { since: LogTime::MAX, life: u64::MAX };
}

/// The present on both clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub time: LogTime,
    pub instant: Instant,
}

impl Candidate {
    /// When to look at it again, unless it can be lent now.
    fn due(&self, now: Now) -> Option<LogTime> {
        let absent = self.absent_until.since(now.instant).as_nanos().div_ceil(1_000_000) as u64;
        Some(self.open_at.max(now.time + absent)).filter(|&due| due > now.time)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// [`Age::NEWEST`], unless the channel came while the pool was sorting, or was put back.
    age: Age,
    number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// With the length of queue that it may still join when its time has come.
    Later {
        due: LogTime,
        room: usize,
    },
    /// With its place in the queue, which it keeps if the offer comes to nothing.
    Ready(Place),
    Offered {
        place: Place,
        offer: u64,
    },
    /// A member's attach is in the log.
    Taken,
}

/// The channels that can be offered now.
#[derive(Default)]
struct Ready {
    all: BTreeMap<Place, Bytes>,
    /// Those that a client may take beside an isolated loan, by their deaths.
    bereft: BTreeSet<(u32, Place)>,
}

impl Ready {
    fn insert(&mut self, place: Place, name: Bytes, candidate: &Candidate) {
        self.all.insert(place, name);
        if candidate.deaths > 0 && !candidate.is_crash_looping {
            self.bereft.insert((candidate.deaths.into(), place));
        }
    }

    fn remove(&mut self, place: Place, candidate: &Candidate) {
        self.all.remove(&place);
        self.bereft.remove(&(candidate.deaths.into(), place));
    }

    fn first(&self, least_deaths: Option<u32>) -> Option<(&Place, &Bytes)> {
        let Some(deaths) = least_deaths else { return self.all.first_key_value() };
        let head = Place { age: Age { since: 0, life: 0 }, number: 0 };
        self.all.get_key_value(&self.bereft.range((deaths, head)..).next()?.1)
    }
}

pub struct Waiting {
    all: Map<Bytes, (Candidate, Stage)>,
    ready: Ready,
    later: BTreeSet<(LogTime, Bytes)>,
    places: u64,
    limit: usize,
    /// From then on there may be channels to lend that are not here.
    pub sweep_at: Option<LogTime>,
    /// Whether channels are queued by their age, because the first sweep is still finding those that were there before.
    pub is_sorting: bool,
}

impl Waiting {
    pub fn new(limit: usize) -> Waiting {
        let (all, ready, later) = Default::default();
        Waiting {
            all,
            ready,
            later,
            places: 0,
            limit: limit.max(LEAST_LIMIT),
            sweep_at: Some(0),
            is_sorting: true,
        }
    }

    /// Whether it has use for a share of the node's room.
    pub fn has_backlog(&self) -> bool {
        self.all.len() >= BACKLOG || self.sweep_at.is_some()
    }

    /// Leaves the last channels to a sweep if there are far more than the new limit. A limit that only wavers drops none.
    pub fn set_limit(&mut self, limit: usize, now: LogTime) {
        self.limit = limit.max(LEAST_LIMIT);
        let (most, capacity) = (4 * self.limit, self.all.capacity());
        while self.ready.all.len() > most {
            let name = self.ready.all.last_key_value().expect("it is too full").1.clone();
            self.remove(&name);
            self.leave_to_sweep(now);
        }
        while self.later.len() > most {
            self.drop_latest();
        }
        if capacity > 4 * self.all.len().max(most) {
            self.all.shrink_to(2 * self.all.len());
        }
    }

    fn drop_latest(&mut self) {
        let (due, name) = self.later.pop_last().expect("it is too full");
        self.all.remove(&name);
        self.leave_to_sweep(due);
    }

    /// Whether no channel waits, here or for a sweep.
    pub fn is_empty(&self) -> bool {
        self.all.is_empty() && self.sweep_at.is_none()
    }

    /// How many of the channels in memory could be lent now.
    pub fn ready_count(&self) -> usize {
        self.ready.all.len()
    }

    /// How many channels a sweep may bring at a time, if it may go on or, with `anew`, begin.
    ///
    /// A sweep keeps the queue fuller than news may, so under a lasting backlog every channel has to
    /// wait for the sweep to come round, and busy ones can't crowd out the rest.
    pub fn room_for_sweep(&self, anew: bool) -> Option<usize> {
        (self.ready.all.len() < self.limit * if anew { 2 } else { 3 } / 4).then_some(self.limit / 4)
    }

    /// Takes the latest on a channel. One that a sweep has found is kept however long the queue is.
    pub fn set(&mut self, name: &[u8], candidate: Option<Candidate>, now: Now, is_swept: bool) {
        let Some(mut candidate) = candidate else { return self.remove(name) };
        let mut room = if is_swept { usize::MAX } else { self.limit / 2 };
        if let Some((known, stage)) = self.all.get_mut(name) {
            if known.token == candidate.token {
                candidate.absent_until = candidate.absent_until.min(known.absent_until);
                known.age = candidate.age;
                if !matches!(stage, Stage::Later { .. }) && candidate.due(now).is_none()
                    || *known == candidate
                {
                    return;
                }
            }
            room = room.max(if let Stage::Later { room, .. } = *stage { room } else { self.limit });
            self.remove(name);
        }
        self.insert(Bytes::copy_from_slice(name), candidate, now, room);
    }

    /// Queues a channel by its age, ahead of all that came as news. A sweep may have filled the queue since it left.
    pub fn put_back(&mut self, name: &[u8], candidate: Candidate, now: Now) {
        self.remove(name);
        self.insert_at(candidate.age, Bytes::copy_from_slice(name), candidate, now, 2 * self.limit);
    }

    fn insert(&mut self, name: Bytes, candidate: Candidate, now: Now, room: usize) {
        let age = if self.is_sorting { candidate.age } else { Age::NEWEST };
        self.insert_at(age, name, candidate, now, room);
    }

    fn insert_at(&mut self, age: Age, name: Bytes, candidate: Candidate, now: Now, room: usize) {
        if let Some(due) = candidate.due(now) {
            self.later.insert((due, name.clone()));
            self.all.insert(name, (candidate, Stage::Later { due, room }));
            if self.later.len() > self.limit {
                self.drop_latest();
            }
        } else if self.ready.all.len() < room {
            self.places += 1;
            let place = Place { age, number: self.places };
            self.ready.insert(place, name.clone(), &candidate);
            self.all.insert(name, (candidate, Stage::Ready(place)));
        } else {
            self.leave_to_sweep(now.time);
        }
    }

    fn leave_to_sweep(&mut self, due: LogTime) {
        self.sweep_at = Some(self.sweep_at.map_or(due, |at| at.min(due)));
    }

    pub fn remove(&mut self, name: &[u8]) {
        match self.all.remove_entry(name) {
            Some((name, (_, Stage::Later { due, .. }))) => drop(self.later.remove(&(due, name))),
            Some((_, (candidate, Stage::Ready(place)))) => self.ready.remove(place, &candidate),
            _ => {}
        }
    }

    /// Queues those whose time has come. News gets no further for having waited, or channels that are
    /// suspended after each message would keep the queue too full for a sweep, for good.
    pub fn wake(&mut self, now: Now) {
        while self.later.first().is_some_and(|(due, _)| *due <= now.time) {
            let (_, name) = self.later.pop_first().expect("it has just been seen");
            let Some((candidate, Stage::Later { room, .. })) = self.all.remove(&name) else {
                unreachable!("it is listed as later")
            };
            self.insert(name, candidate, now, room);
        }
    }

    /// Takes channels off the heads of the queues while their holders are expected back, and keeps them for later.
    pub fn skip_expected(&mut self, now: Now, expected_until: impl Fn(SessionId) -> Instant) {
        while let Some((_, name)) = self.ready.first(None)
            && let candidate = self.all[name].0
            && let Some(absent_until) = candidate.session.map(&expected_until)
            && absent_until > now.instant
        {
            let name = name.clone();
            self.remove(&name);
            self.insert(name, Candidate { absent_until, ..candidate }, now, self.limit);
        }
    }

    pub fn candidate(&self, name: &[u8]) -> Option<Candidate> {
        self.all.get(name).map(|&(candidate, _)| candidate)
    }

    /// The channel that has waited longest, and what is known of it. With `least_deaths`, it is one that has had
    /// so many and is in no crash loop.
    pub fn offer(&mut self, offer: u64, least_deaths: Option<u32>) -> Option<(Bytes, Candidate)> {
        let (place, name) = self.ready.first(least_deaths).map(|(&place, name)| (place, name.clone()))?;
        let (candidate, stage) = self.all.get_mut(&name).expect("it is listed");
        self.ready.remove(place, candidate);
        *stage = Stage::Offered { place, offer };
        Some((name, *candidate))
    }

    /// Puts a channel back where it was, unless something has happened to it since that offer. Says whether it did.
    pub fn withdraw(&mut self, name: &[u8], withdrawn: u64) -> bool {
        if let Some((name, (candidate, stage))) = self.all.get_key_value_mut(name)
            && let Stage::Offered { place, offer } = *stage
            && offer == withdrawn
        {
            *stage = Stage::Ready(place);
            self.ready.insert(place, name.clone(), candidate);
            return true;
        }
        false
    }

    /// Keeps a channel from being offered until it is removed.
    pub fn take(&mut self, name: &[u8]) {
        if let Some(&(candidate, _)) = self.all.get(name) {
            self.remove(name);
            self.all.insert(Bytes::copy_from_slice(name), (candidate, Stage::Taken));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FREE: Candidate = Candidate {
        token: Token(0),
        session: None,
        absent_until: Instant::ZERO,
        open_at: 0,
        age: Age::NEWEST,
        deaths: 0,
        is_crash_looping: false,
    };

    fn at(time: LogTime) -> Now {
        Now { time, instant: Instant::from_millis(time) }
    }

    fn drain(waiting: &mut Waiting) -> Vec<u8> {
        std::iter::from_fn(|| waiting.offer(0, None)).map(|(name, ..)| name[0]).collect()
    }

    #[test]
    fn a_channel_keeps_its_place_through_further_sends_and_a_declined_offer() {
        let mut waiting = Waiting::new(8);
        [1, 2, 3, 1].into_iter().for_each(|name| waiting.set(&[name], Some(FREE), at(0), false));
        waiting.offer(7, None);
        waiting.withdraw(&[1], 7);
        assert_eq!(drain(&mut waiting), [1, 2, 3]);
    }

    #[test]
    fn a_client_that_isolates_a_loan_is_offered_what_it_takes_and_the_rest_keep_their_places() {
        let mut waiting = Waiting::new(16);
        for (name, deaths, is_crash_looping) in [(1, 0, false), (2, 2, false), (3, 5, true), (4, 3, false)] {
            waiting.set(&[name], Some(Candidate { deaths, is_crash_looping, ..FREE }), at(0), false);
        }
        assert_eq!(waiting.offer(7, Some(3)).map(|(name, _)| name[0]), Some(4));
        assert_eq!((waiting.offer(8, Some(3)), drain(&mut waiting)), (None, vec![1, 2, 3]));
    }

    #[test]
    fn sends_do_not_prolong_an_absent_holder_s_time() {
        let mut waiting = Waiting::new(8);
        for now in [0, 50] {
            waiting.set(
                &[1],
                Some(Candidate { token: Token(9), absent_until: at(now + 100).instant, ..FREE }),
                at(now),
                false,
            );
        }
        waiting.wake(at(100));
        assert_eq!(drain(&mut waiting), [1]);
    }

    #[test]
    fn a_leap_of_the_log_s_time_does_not_shorten_it() {
        let mut waiting = Waiting::new(8);
        let absent = Candidate { token: Token(9), absent_until: at(100).instant, ..FREE };
        waiting.set(&[1], Some(absent), at(0), false);
        waiting.wake(Now { time: 300, ..at(99) });
        assert_eq!(drain(&mut waiting), [0; 0]);
        waiting.wake(Now { time: 301, ..at(100) });
        assert_eq!(drain(&mut waiting), [1]);
    }

    #[test]
    fn channels_that_wake_leave_room_for_a_sweep() {
        let mut waiting = Waiting::new(8);
        (1..=8).for_each(|name| waiting.set(&[name], Some(Candidate { open_at: 5, ..FREE }), at(0), false));
        waiting.wake(at(5));
        waiting.offer(1, None);
        assert!(waiting.room_for_sweep(true).is_some());
    }

    #[test]
    fn what_does_not_fit_is_left_to_a_sweep_at_its_time() {
        let mut waiting = Waiting { sweep_at: None, ..Waiting::new(4) };
        (1..=6).for_each(|name| {
            waiting.set(&[name], Some(Candidate { open_at: name.into(), ..FREE }), at(0), true)
        });
        assert_eq!(waiting.sweep_at, Some(5));
        (7..=9).for_each(|name| waiting.set(&[name], Some(FREE), at(0), false));
        assert_eq!((waiting.sweep_at, drain(&mut waiting)), (Some(0), vec![7, 8]));
    }
}
