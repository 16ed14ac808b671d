//! What a follow may be answered with, and when.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use runnel_proto::limits::{MAX_PAGE_ITEMS, window_cost};
use runnel_proto::wire::follow::Start;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Call, Follow, Followed, answer};
use runnel_proto::{Code, Position};

use super::Exchange;
use super::answers::Judge;
use super::channel::{Channel, Owner};
use super::replay::{Name, log_time};
use crate::agenda::millis;
use crate::record::CLOCK_TOLERANCE;

/// How long a healthy cluster may keep a follow waiting that has something to be told.
const PROMPTLY: Duration = Duration::from_secs(3);

/// What a channel has for a follow.
struct Sight {
    after: Position,
    has_messages: bool,
    /// There are no messages, and nothing is left to wait for.
    is_over: bool,
    opens_at: u64,
}

/// Where a reader starts in the present life.
fn start_in(channel: &Channel, follow: &Follow) -> Position {
    match follow.start {
        None => channel.at(channel.gone()),
        Some(Start::AtEnd(_)) => channel.at(channel.life.last),
        Some(Start::After(after)) if after.life == 0 => channel.at(0),
        Some(Start::After(after)) => after,
    }
}

/// Whether a follow waits for its channel to exist, and not for messages.
fn awaits_creation(call: &Call, follow: &Follow) -> bool {
    let names_a_life = matches!(follow.start, Some(Start::After(after)) if after.life != 0);
    follow.await_creation && call.token == 0 && !names_a_life
}

/// `start` is a reader's, and means nothing to a lease.
fn look(channel: &Channel, call: &Call, follow: &Follow, start: Position) -> Result<Sight, Code> {
    if awaits_creation(call, follow) && !channel.exists() && start.life == 0 {
        return Ok(Sight { after: Position::START, has_messages: false, is_over: false, opens_at: 0 });
    }
    let (after, opens_at) = if call.token == 0 {
        channel.end().ok_or(Code::NoSuchChannel)?;
        (Some(start).filter(|start| *start >= channel.at(channel.gone())).ok_or(Code::NotHeld)?, 0)
    } else {
        let cursor = channel.cursor(&call.group).ok_or(Code::HoldLost)?;
        let hold = cursor.fence(call.token, |owner| matches!(owner, Owner::Lease { .. }))?;
        let taken = match follow.start {
            Some(Start::After(taken)) if follow.round == hold.round => taken,
            _ => Position::START,
        };
        (taken.max(channel.at(cursor.committed)), cursor.opens_at())
    };
    if channel.end().is_some_and(|end| after > end) {
        return Err(Code::BeyondEnd);
    }
    let has_messages = after.seq < channel.life.last;
    let is_over = !has_messages && (channel.life.form.closed || awaits_creation(call, follow));
    Ok(Sight { after, has_messages, is_over, opens_at })
}

impl Judge<'_> {
    pub fn follow(&mut self, name: &Name, follow: &Follow, exchange: &Exchange) {
        let Exchange { call, asked_at, answer, .. } = exchange;
        let starts = self.starts(name, follow, exchange);
        match answer {
            answer::Kind::Followed(followed) => {
                let after = followed.after.unwrap_or_default();
                let is_its_start = call.token != 0 || starts.contains(&after);
                assert!(
                    is_its_start,
                    "a follow starts in the wrong place: {after}, not one of {starts:?}\n{exchange:?}"
                );
                self.followed(name, follow, exchange, followed);
                self.assert_prompt(name, follow, exchange, after);
            }
            answer::Kind::Refused(error) => {
                let places = self.current_at(*asked_at);
                let is_refused = |channel: &Channel| {
                    starts.iter().any(|&start| look(channel, call, follow, start).err() == Some(error.code()))
                };
                let is_right = self.ever(name, places.clone(), is_refused);
                assert!(
                    is_right,
                    "a follow is wrongly refused\n{exchange:?}\n{}",
                    self.describe(name, places)
                );
                self.coverage.reach(match error.code() {
                    Code::Displaced => "follows_displaced",
                    Code::HoldLost => "follows_of_lost_leases",
                    Code::NotHeld => "follows_not_held",
                    _ => "follows_refused",
                });
                self.assert_prompt(name, follow, exchange, *starts.last().expect("there is one"));
            }
            _ => panic!("an answer does not fit its call\n{exchange:?}"),
        }
    }

    /// Where a reader may start. That is settled when the leader first looks.
    fn starts(&self, name: &Name, follow: &Follow, exchange: &Exchange) -> BTreeSet<Position> {
        match follow.start {
            _ if exchange.call.token != 0 => [Position::START].into(),
            Some(Start::After(after)) if after.life != 0 => [after].into(),
            // A reader that has found no channel starts at the beginning of the next life.
            _ if awaits_creation(&exchange.call, follow) => {
                let (mut starts, mut was_absent) = (BTreeSet::new(), false);
                for channel in self.current_at(exchange.asked_at).map(|place| self.replay.state(name, place))
                {
                    was_absent |= !channel.exists();
                    starts.insert(start_in(&channel, follow));
                    starts.extend(was_absent.then(|| channel.at(0)));
                }
                starts
            }
            _ => {
                let states = self.current_at(exchange.asked_at).map(|place| self.replay.state(name, place));
                let starts: BTreeSet<_> = states.map(|channel| start_in(&channel, follow)).collect();
                let in_a_life = starts.into_iter().filter(|start| start.life != 0);
                Some(in_a_life.collect())
                    .filter(|it| !BTreeSet::is_empty(it))
                    .unwrap_or([Position::START].into())
            }
        }
    }

    fn followed(&mut self, name: &Name, follow: &Follow, exchange: &Exchange, followed: &Followed) {
        let (Exchange { call, asked_at, .. }, after) = (exchange, followed.after.unwrap_or_default());
        let (mut next, mut cost) = (after, 0);
        for message in &followed.messages {
            next = next.next();
            assert_eq!(message.position, Some(next), "a follow has a gap or a repeat\n{exchange:?}");
            assert!(follow.max_bytes == 0 || cost < follow.max_bytes, "a follow got too much\n{exchange:?}");
            assert!(
                follow.window == 0 || cost < follow.window,
                "a follow got more than its window\n{exchange:?}"
            );
            cost += window_cost(&message.body, &message.headers);
            self.message(name, message);
        }
        let is_empty = followed.messages.is_empty();
        assert!(
            followed.messages.len() <= MAX_PAGE_ITEMS as usize && (is_empty || Some(next) <= followed.end)
        );

        // A node's clock may run a tenth fast.
        let wait_ends = *asked_at + millis(follow.wait.into()) * 9 / 10;
        let is_closed = followed.form.as_ref().is_some_and(|form| form.closed);
        let is_over = (is_closed || awaits_creation(call, follow)) && followed.end == Some(after);
        assert!(!is_empty || is_over || self.now >= wait_ends, "a follow did not wait\n{exchange:?}");
        let mut places = match (is_empty, follow.goes_on) {
            (true, _) if !is_over => self.current_at(wait_ends),
            (false, true) => self.since(0),
            _ => self.current_at(*asked_at),
        };
        if call.token != 0 && !is_empty {
            places = self.fenced.before(self.now).max(*places.start())..=*places.end();
        }
        let (latest, tolerance) = (log_time(self.now), CLOCK_TOLERANCE.as_millis() as u64);
        let fits = |channel: &Channel| {
            let Ok(sight) = look(channel, call, follow, after) else { return false };
            let is_held_so = followed.held.as_ref().map_or(call.token == 0, |held| {
                channel.cursor(&call.group).is_some_and(|cursor| {
                    cursor.hold.is_some_and(|hold| (hold.token, hold.round) == (held.token, held.round))
                        && held.committed == channel.exists().then(|| channel.at(cursor.committed))
                })
            });
            let may_be_so = if is_empty {
                !sight.has_messages || sight.opens_at != 0
            } else {
                sight.opens_at <= latest + tolerance
            };
            (sight.after, channel.end(), channel.form()) == (after, followed.end, followed.form.as_ref())
                && is_held_so
                && may_be_so
        };
        let is_right = self.ever(name, places.clone(), fits);
        let story = || format!("{exchange:?}\n{}", self.describe(name, places.clone()));
        assert!(is_right, "a follow's answer is stale or wrong\n{}", story());

        let asked_after = self.replay.times[self.shown.before(*asked_at)].1;
        let is_renewed = |channel: &Channel| {
            let has_ttl = matches!(channel.life.form.expiry, Some(Expiry::Ttl(_)));
            let lease =
                channel.cursor(&call.group).and_then(|cursor| cursor.hold).filter(|_| call.token != 0);
            let lasts = |owner| matches!(owner, Owner::Lease { span, lapses_at } if lapses_at + tolerance >= latest + span);
            (follow.goes_on || !has_ttl || channel.life.active_at >= asked_after)
                && lease.is_none_or(|hold| lasts(hold.owner))
        };
        let is_renewed = self.ever(name, places.clone(), |channel| fits(channel) && is_renewed(channel));
        assert!(is_renewed, "a follow did not renew a ttl or a lease\n{}", story());
        self.count(name, exchange, followed, is_over, places);
    }

    fn count(
        &mut self,
        name: &Name,
        it: &Exchange,
        followed: &Followed,
        is_over: bool,
        places: RangeInclusive<usize>,
    ) {
        let (is_empty, is_lease) = (followed.messages.is_empty(), it.call.token != 0);
        let first =
            followed.messages.first().map(|first| &self.replay.messages[&first.position.unwrap_or_default()]);
        let was_woken = first.is_some_and(|first| self.replay.times[first.place].0 > it.asked_at);
        let is_behind = self.replay.state(name, *places.end()).end() > followed.end;
        for (branch, is_reached) in [
            ("follows_woken", was_woken),
            ("follows_catching_up", !is_empty && !was_woken),
            ("follows_behind_the_log", is_behind && !is_empty),
            ("follows_timed_out", is_empty && !is_over),
            (
                "follows_at_a_closure",
                is_empty && is_over && followed.form.as_ref().is_some_and(|it| it.closed),
            ),
            ("follows_at_an_abandonment", is_empty && followed.form.as_ref().is_some_and(|it| it.abandoned)),
            ("leases_served", is_lease && !is_empty),
            ("leases_kept_paused", is_lease && is_empty && followed.after < followed.end),
        ] {
            if is_reached {
                self.coverage.reach(branch);
            }
        }
    }

    /// In the calm, a follow is answered soon after its wait is over or there is something to tell.
    /// Nothing tells of an expiry or a lapse before the wait is over.
    fn assert_prompt(&mut self, name: &Name, follow: &Follow, exchange: &Exchange, start: Position) {
        let Exchange { call, asked_at, .. } = exchange;
        let due = self.now.min(self.calm.end).saturating_sub(PROMPTLY);
        if due <= self.calm.start.max(*asked_at) {
            return;
        }
        self.coverage.reach("long_waits_judged");
        let wait_ends = *asked_at + millis(follow.wait.into()) * 11 / 10;
        assert!(due < wait_ends, "a follow outstayed its wait until {:?}\n{exchange:?}", self.now);
        let places = self.since(self.shown.before(due));
        let has_news = |place: usize| {
            let mut channel = self.replay.state(name, place);
            channel.age(log_time(due - CLOCK_TOLERANCE), |_| false);
            match look(&channel, call, follow, start) {
                _ if awaits_creation(call, follow) => channel.exists(),
                Ok(sight) => sight.is_over || sight.has_messages && sight.opens_at == 0,
                Err(Code::NoSuchChannel) => {
                    self.replay.step(name, place).is_some_and(|step| step.is_deletion)
                }
                Err(code) => code == Code::Displaced,
            }
        };
        let is_late = exchange.waits_since < due && places.clone().rev().all(has_news);
        assert!(!is_late, "a follow was not woken\n{exchange:?}\n{}", self.describe(name, places));
    }
}
