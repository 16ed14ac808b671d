//! How a client yields to an overloaded node. The light generator of `runnel bench` uses this module too.
//!
//! 1. A node that cannot keep up says `slow_down`, or refuses sends. Each session's [`Throttle`] then keeps only a
//!    window of sends in flight. The rest wait in the client, where they cost the node nothing and can still be
//!    refused for certain.
//! 2. The waiting sends of different channels take turns, so a runaway channel delays mostly itself.
//! 3. Once the node has stopped complaining, the window grows by one with each stored send, as in TCP's slow start.
//! 4. If the application keeps sending faster than that, no queue can help. [`Pressure`] finds this out, and new sends
//!    to the channels that are behind are then refused at once. So are the sends that have waited for 1.5 s.
//! 5. A mild overload hardly shows in the sum, since turns leave it all to the fastest channels. If the longest channel's queue
//!    keeps growing, the sends that have waited for 2.5 s are refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use runnel_proto::{Code, Error};

use crate::agenda::CallId;
use crate::rounds::Rounds;
use crate::time::Instant;

/// The pause after a refusal. It doubles, up to the longest, for as long as the shard stores nothing.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A `slow_down` leaves a session at least this window.
const SMALLEST_WINDOW: usize = 4;
/// A `slow_down` keeps the window from growing for this long. A node repeats it every 100 ms.
const SLOW_DOWN_LASTS: Duration = Duration::from_millis(200);
/// How often [`Pressure`] looks at the number of unanswered calls, and how often it must find a new record.
const SAMPLE_PERIOD: Duration = Duration::from_millis(500);
const RISING_SAMPLES: u32 = 5;
/// An overload is over when no node has complained for this long.
const OVERLOAD_LINGERS: Duration = Duration::from_secs(2);
/// Under pressure, a channel that has had sends waiting for this long takes no more until they have left.
const MAX_TIME_BEHIND: Duration = Duration::from_millis(400);
/// Under pressure, a send waits in the client for no longer than this. Finding the pressure takes longer, so the first
/// sends of an overload wait for up to 2.5 s.
const MAX_WAIT: Duration = Duration::from_millis(1_500);
/// The same while only the longest channel's queue keeps growing.
const MAX_MILD_WAIT: Duration = Duration::from_millis(2_500);

/// The sends of one session that wait for their turn, and how many may be in flight meanwhile.
#[derive(Debug)]
pub struct Throttle<T> {
    /// The sends that have had their turn already, and go first.
    again: BTreeMap<CallId, Waiting<T>>,
    /// The others. A round has at most one send of each channel.
    new: Rounds<Waiting<T>>,
    /// How many sends may be in flight while others wait, or until `slowed_until`. It is never 0, since only an answer widens it.
    window: usize,
    slowed_until: Option<Instant>,
    paused_until: Option<Instant>,
    /// How many pauses there have been since the shard last stored a send.
    pauses: u32,
    /// The shard's latest `OVERLOADED`, which says which limit was reached.
    cause: Option<Error>,
}

#[derive(Debug)]
struct Waiting<T> {
    send: T,
    /// Since when its channel has had sends waiting without a break.
    behind_since: Instant,
}

impl<T> Default for Throttle<T> {
    fn default() -> Self {
        Throttle {
            again: BTreeMap::new(),
            new: Rounds::default(),
            window: 1,
            slowed_until: None,
            paused_until: None,
            pauses: 0,
            cause: None,
        }
    }
}

impl<T> Throttle<T> {
    /// The same throttle for a shard that has been split from this one's, so far without sends.
    #[must_use]
    pub fn fork(&self) -> Throttle<T> {
        let Throttle { again: _, new: _, window, slowed_until, paused_until, pauses, ref cause } = *self;
        Throttle { window, slowed_until, paused_until, pauses, cause: cause.clone(), ..Throttle::default() }
    }

    /// The end of the pause that is under way.
    pub fn pause_end(&self, now: Instant) -> Option<Instant> {
        self.paused_until.filter(|&until| now < until)
    }

    /// Whether any send is waiting.
    pub fn is_active(&self) -> bool {
        self.count() > 0
    }

    /// How many sends are waiting.
    pub fn count(&self) -> usize {
        self.again.len() + self.new.len()
    }

    /// The most unanswered sends that one channel can have, with so many in flight. It does not grow if the sender bounds each channel's.
    pub fn longest_queue(&self, in_flight: usize) -> usize {
        in_flight + self.again.len() + self.new.depth()
    }

    /// Whether the node has just said `slow_down`.
    #[inline]
    pub fn is_slowed(&self, now: Instant) -> bool {
        self.slowed_until.is_some_and(|until| now < until)
    }

    /// Whether a new send must wait, with so many in flight.
    #[inline]
    pub fn holds_back(&self, now: Instant, in_flight: usize) -> bool {
        self.is_active() || self.is_slowed(now) && in_flight >= self.window
    }

    /// Some of the waiting sends, in the order in which the application made them.
    pub fn ids_where(&self, wanted: impl Fn(&T) -> bool) -> Vec<CallId> {
        self.ids_below(CallId(u64::MAX), wanted)
    }

    /// The same among the sends whose ids are below `limit`.
    pub fn ids_below(&self, limit: CallId, wanted: impl Fn(&T) -> bool) -> Vec<CallId> {
        let new = self.new.iter().take_while(|&(id, _)| id < limit);
        let all = self.again.range(..limit).map(|(&id, it)| (id, it)).chain(new);
        let mut ids = Vec::from_iter(all.filter(|(_, it)| wanted(&it.send)).map(|(id, _)| id));
        ids.sort();
        ids
    }

    /// Has a new send wait. `previous` is the send before it in its channel. Ids must rise.
    pub fn insert(&mut self, now: Instant, id: CallId, previous: Option<CallId>, send: T) {
        let previous = previous.and_then(|id| self.find(id));
        let (behind_since, round) = previous.map_or((now, 0), |(it, round)| (it.behind_since, round));
        self.new.push(id, round, Waiting { send, behind_since });
    }

    /// Whether later sends have come before this one, which must then be [inserted late](Self::insert_late).
    pub fn is_late(&self, id: CallId) -> bool {
        !self.new.may_push(id)
    }

    /// Has a send wait that has been kept elsewhere, as if it had had its turn. `earlier` are its channel's earlier sends,
    /// latest first, which stay ahead of it.
    pub fn insert_late(&mut self, now: Instant, id: CallId, earlier: impl Iterator<Item = CallId>, send: T) {
        let Throttle { again, new, .. } = self;
        again.extend(earlier.map_while(|id| Some((id, new.remove(id)?))));
        self.insert_again(now, id, send);
    }

    /// Has a send wait that has had its turn already. Such sends go first, in the order of their ids.
    pub fn insert_again(&mut self, now: Instant, id: CallId, send: T) {
        self.again.insert(id, Waiting { send, behind_since: now });
    }

    /// A waiting send and its round, which is 0 if it has had its turn already.
    fn find(&self, id: CallId) -> Option<(&Waiting<T>, u64)> {
        self.new.get(id).or_else(|| Some((self.again.get(&id)?, 0)))
    }

    /// A send, if it is waiting.
    pub fn get(&self, id: CallId) -> Option<&T> {
        self.find(id).map(|(waiting, _)| &waiting.send)
    }

    /// If a send is waiting: for how long its channel has had sends waiting without a break. Otherwise zero.
    pub fn time_behind(&self, now: Instant, id: CallId) -> Duration {
        self.find(id).map_or(Duration::ZERO, |(it, _)| now.saturating_duration_since(it.behind_since))
    }

    /// Takes out a send, whether or not it is its turn.
    pub fn remove(&mut self, id: CallId) -> Option<T> {
        self.new.remove(id).or_else(|| self.again.remove(&id)).map(|waiting| waiting.send)
    }

    /// The waiting send with the lowest id.
    pub fn oldest(&self) -> Option<CallId> {
        self.again.keys().next().copied().into_iter().chain(self.new.iter().next().map(|(id, _)| id)).min()
    }

    /// The send that may go now, with so many in flight. The caller must [remove](Self::remove) it.
    #[inline]
    pub fn next_to_release(&mut self, now: Instant, in_flight: usize) -> Option<CallId> {
        if in_flight >= self.window || !self.is_active() || self.is_paused(now) {
            return None;
        }
        self.again.keys().next().copied().or_else(|| self.new.next())
    }

    fn is_paused(&self, now: Instant) -> bool {
        self.pause_end(now).is_some()
    }

    /// The node has said `slow_down`. That takes a quarter off the window, unless the last cut has yet to take effect.
    pub fn slow_down(&mut self, now: Instant, in_flight: usize) {
        let has_window = self.is_active() || self.is_slowed(now);
        if !has_window || in_flight <= self.window {
            self.window = (in_flight - in_flight / 4).max(SMALLEST_WINDOW);
        }
        self.slowed_until = Some(now + SLOW_DOWN_LASTS);
    }

    /// The shard has refused a send, with so many others still in flight. Returns the end of the pause that
    /// begins now, unless one is under way.
    pub fn back_off(&mut self, now: Instant, error: Error, in_flight: usize) -> Option<Instant> {
        self.window = in_flight.max(1);
        if error.code() == Code::Overloaded {
            self.cause = Some(error);
        }
        if self.is_paused(now) {
            return None;
        }
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.pauses)).min(LONGEST_PAUSE);
        self.pauses = self.pauses.saturating_add(1);
        self.paused_until = Some(now + pause);
        self.paused_until
    }

    /// The shard has stored a send.
    #[inline]
    pub fn widen(&mut self, now: Instant) {
        if !self.is_slowed(now) {
            self.window = self.window.saturating_add(1);
        }
        self.pauses = 0;
    }

    /// The error for a send that cannot wait, or can wait no longer.
    pub fn cause(&self) -> Error {
        self.cause.clone().unwrap_or_else(|| Code::Overloaded.into()).with_retry_after(MAX_TIME_BEHIND)
    }
}

/// Whether a send's refusal says that its node is behind. That is all that one with a slow disk says, since it reads its clients in
/// time. A refusal that names a limit is about a share, which a sender can wait for.
pub fn refuses_all(error: &Error) -> bool {
    *error == Code::Overloaded.into()
}

/// Tells an application that keeps sending faster than a node can take from one that has sent a burst, or that
/// bounds its unanswered sends. Only the first has more and more of them, for seconds on end.
///
/// Each node's overload is judged by itself. Of many nodes, one or another is always behind for a moment.
/// A `Mark` is whatever tells the client's earlier sends from its later ones.
#[derive(Debug)]
pub struct Pressure<Node, Mark>(BTreeMap<Node, Overload<Mark>>);

#[derive(Debug)]
struct Overload<Mark> {
    until: Instant,
    next_sample_at: Instant,
    unanswered: Growth,
    longest_queue: Growth,
    /// Of each recent complaint.
    marks: VecDeque<(Instant, Mark)>,
}

/// A count's record in one overload, and how many samples have set one.
#[derive(Debug, Default)]
struct Growth {
    record: usize,
    rises: u32,
}

impl Growth {
    fn sample(&mut self, count: usize) {
        if count > self.record + self.record / 16 {
            (self.record, self.rises) = (count, self.rises + 1);
        }
    }

    fn lasts(&self) -> bool {
        self.rises >= RISING_SAMPLES
    }
}

/// What a client has unanswered.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// Its calls to all nodes, since those of a sender that bounds them gather at the slowest.
    pub calls: usize,
    /// The most of [`Throttle::longest_queue`] among its sessions at the node that complains.
    pub longest_queue: usize,
}

impl<Node, Mark> Default for Pressure<Node, Mark> {
    fn default() -> Self {
        Pressure(BTreeMap::new())
    }
}

impl<Node: Ord, Mark: Copy> Pressure<Node, Mark> {
    /// A node has said `slow_down` or [is refusing all sends](refuses_all), while the client has this backlog, and has made its sends up to `mark`.
    /// Gives the mark before which the sends that wait for that node have waited too long, if the client is under pressure.
    /// Only a node that is serving says this, so no send is refused for having waited out a failover.
    pub fn complain(&mut self, now: Instant, node: Node, backlog: Backlog, mark: Mark) -> Option<Mark> {
        self.0.retain(|_, overload| now < overload.until);
        let overload = self.0.entry(node).or_insert_with(|| Overload {
            until: now,
            next_sample_at: now,
            unanswered: Growth::default(),
            longest_queue: Growth::default(),
            marks: VecDeque::new(),
        });
        let Overload { until, next_sample_at, unanswered, longest_queue, marks } = overload;
        *until = now + OVERLOAD_LINGERS;
        if now >= *next_sample_at {
            *next_sample_at = now + SAMPLE_PERIOD;
            unanswered.sample(backlog.calls);
            longest_queue.sample(backlog.longest_queue);
        }
        marks.push_back((now, mark));
        let max_wait = if unanswered.lasts() { MAX_WAIT } else { MAX_MILD_WAIT };
        let is_old = |&(at, _): &(Instant, Mark)| now >= at + max_wait;
        while marks.get(1).is_some_and(is_old) {
            marks.pop_front();
        }
        let is_pressed = unanswered.lasts() || longest_queue.lasts();
        marks.front().filter(|it| is_old(it) && is_pressed).map(|&(_, mark)| mark)
    }

    /// Whether to refuse a new send at once. `behind` gives its channel's node and [`Throttle::time_behind`].
    #[inline]
    pub fn refuses(&self, now: Instant, behind: impl FnOnce() -> Option<(Node, Duration)>) -> bool {
        let presses = |overload: &Overload<Mark>| overload.unanswered.lasts() && now < overload.until;
        self.0.values().any(presses)
            && behind()
                .is_some_and(|(node, time)| time >= MAX_TIME_BEHIND && self.0.get(&node).is_some_and(presses))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// The nodes, of 40, for whose waiting channels sends are ever refused, while the unanswered calls grow for 30 s.
    /// Every 100 ms, one node says `slow_down`.
    fn refused(complainer: impl Fn(u64) -> u64) -> BTreeSet<u64> {
        let (start, mut pressure, mut refused) = (Instant::now(), Pressure::default(), BTreeSet::new());
        for step in 0..300 {
            let (now, node) = (start + Duration::from_millis(100 * step), complainer(step));
            let backlog = Backlog { calls: 100 * step as usize, longest_queue: step as usize };
            refused.extend(pressure.complain(now, node, backlog, step).map(|_| node));
            refused.extend((0..40).filter(|&node| pressure.refuses(now, || Some((node, MAX_TIME_BEHIND)))));
        }
        refused
    }

    #[test]
    fn short_overloads_of_one_node_after_another_refuse_nothing() {
        assert_eq!(refused(|step| step / 15), BTreeSet::new());
    }

    #[test]
    fn one_node_s_lasting_overload_refuses_only_what_waits_for_it() {
        assert_eq!(refused(|step| if step % 2 == 0 { 39 } else { step / 15 }), BTreeSet::from([39]));
    }
}
