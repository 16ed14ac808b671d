//! Limits what a shard logs while one of its replicas has a nearly full disk.
//!
//! Commits, deletes and reads must go on then, and each of them adds to the log and the index. That room
//! comes back after a checkpoint, but a flood of calls could fill the disk first. So each nearly full node
//! tells its shards' leaders how much they may log per heartbeat, and the amount falls with its free room.
//! A call is charged for both the log and the index. With no headroom the amount is zero. Deletes, new sessions and reads
//! each have a small share of their own beside it, so that no other kind of call can keep an operator from making room.
//! Those shares fall too as the last room goes, so that no flood can use it up before its log is reclaimed.
//!
//! A shard may also be short of room only for a moment, as while a full leader hands over to a follower that has
//! room. Its calls then wait, so that no client sees a refusal which the next leader would not have made.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use runnel_model::config::{CALL_BYTES, HEARTBEAT};
use runnel_model::ids::{ConnectionId, Map, SubjectId};
use runnel_model::time::Instant;

/// In one heartbeat, a node's shards may together use its headroom divided by this, which is 4% of it a second.
/// The room that a call takes comes back only seconds later, after a checkpoint and the end of its log segment.
const HEADROOM_DIVISOR: u64 = 256;
/// They may use this much more, so that consuming stays useful until the headroom has all but gone.
const TRICKLE_BYTES: u64 = 32 << 10;
/// The trickle is at most the headroom divided by this.
const TRICKLE_DIVISOR: u64 = 4;
/// The most that a shard may log in a heartbeat beyond its allowance, for each [`Need`] but [`Need::TakesRoom`].
pub const OWN_SHARE_BYTES: u64 = 1 << 10;
/// In one heartbeat, a node's shards may together use its last room divided by this for deletes.
const LAST_ROOM_DIVISOR: u64 = 32;
/// Each of the other own shares gets this many times less.
const DELETES_PRECEDENCE: u64 = 8;
/// An own share gets at least this much in each heartbeat, which is about one call a second.
const LEAST_REFILL_BYTES: u64 = 16;
/// In one [`TOPICS_PERIOD`], changes of topics may use each shard's part of the last room divided by this. Every shard
/// logs all topics for each change, and the log's notes and the next checkpoint write them again.
const TOPICS_DIVISOR: u64 = 8;
/// By then the nodes have reported the room that the earlier changes took.
const TOPICS_PERIOD: Duration = Duration::from_secs(1);
/// A deletion of a topic that does not fit keeps the next such one waiting for at most so many periods.
const MAX_TOPICS_OVERDRAFT: u32 = 5;
/// A large call keeps its share closed for at most so many heartbeats.
const MAX_OVERDRAFT_HEARTBEATS: u64 = 20;
/// A queue that is this long gives places only to connections. A share remembers at least as many refusals.
const MAX_CALLS_QUEUED: usize = 1_024;
/// Room that has been set aside for a connection waits this long for its next call.
const PASS_LIFETIME: Duration = Duration::from_secs(5);
/// The longest that calls wait for a passing shortage of room to end. It covers two attempts at a handover.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// How many bytes each of a nearly full node's shards may log in one heartbeat.
pub fn shard_allowance(headroom: u64, shards: usize) -> u32 {
    let bytes = headroom / HEADROOM_DIVISOR + TRICKLE_BYTES.min(headroom / TRICKLE_DIVISOR);
    bytes.div_ceil(shards.max(1) as u64).try_into().unwrap_or(u32::MAX)
}

/// How many bytes of deletes each of a node's shards may log in one heartbeat, beyond its allowance.
pub fn last_allowance(last_room: u64, shards: usize) -> u32 {
    (last_room / LAST_ROOM_DIVISOR / shards.max(1) as u64).try_into().unwrap_or(u32::MAX)
}

/// What a shard may log in one heartbeat.
#[derive(Clone, Copy)]
pub struct Allowance {
    /// The lowest [`shard_allowance`] among its nearly full replicas.
    pub common: u32,
    /// Their lowest [`last_allowance`].
    pub last: u32,
}

/// What a call is for, which decides what it may use once the shard's allowance is spent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// It is a delete, or an operator's change.
    MakesRoom,
    /// It begins the session of a client that may delete.
    AdminConnects,
    /// It begins any other session, without which a client can make no call.
    Connects,
    /// It writes no channel's record.
    Reads,
    /// It may write a channel's record.
    TakesRoom,
}

/// Who asks to log a call.
#[derive(Clone, Copy)]
pub struct Caller {
    pub connection: ConnectionId,
    pub subject: SubjectId,
    /// A hash by which the call is known when it is made again, or `None` for the beginning of a session.
    pub call: Option<u64>,
    /// It begins a session for which a delete is waiting.
    pub makes_room: bool,
}

/// Those who wait behind each other in a queue. Different lines take turns.
#[derive(PartialEq, Eq, Hash)]
enum Line {
    Subject(SubjectId),
    /// The calls of a connection without a token.
    Connection(ConnectionId),
    /// A subject's new sessions that are to delete. Any number of its other clients may be waiting for sessions.
    ToMakeRoom(SubjectId),
}

impl Caller {
    fn line(self) -> Line {
        if self.makes_room {
            Line::ToMakeRoom(self.subject)
        } else if self.subject == SubjectId::NO_TOKEN && self.call.is_some() {
            Line::Connection(self.connection)
        } else {
            Line::Subject(self.subject)
        }
    }
}

/// A connection's place in a queue. It is for one call that is being repeated, or with `None` for any call.
type Place = (ConnectionId, Option<u64>);

/// What is left of some bytes in the present heartbeat, who has used the rest, and who is next.
///
/// A refused call cannot wait here, since its client decides whether to make it again. So its connection gets a place in
/// a queue instead. When its turn comes, the room is set aside as a *pass* for the connection's next call. Subjects take
/// turns, and so do connections without a token. This is start-time fair queuing (Goyal et al., 1996).
///
/// Hundreds of consumers may share a connection, so a call that is refused twice gets a place of its own. A first refusal
/// earns none, or calls that are never repeated would have all the room set aside for them.
#[derive(Default)]
struct Share {
    left: u64,
    /// By how much the last call was larger than what was left.
    overdraft: u64,
    used_by: Map<ConnectionId, u64>,
    /// The places by round, each with the size of its call, and the round of each place.
    queue: BTreeMap<(u64, Place), u64>,
    rounds: Map<Place, u64>,
    /// The round that is being served, and the last of each line.
    round: u64,
    last_rounds: Map<Line, u64>,
    /// The bytes that have been set aside for a place, and until when.
    passes: Map<Place, (u64, Instant)>,
    /// The latest calls that were refused, and those before them.
    refused: [BTreeSet<Place>; 2],
}

impl Share {
    /// Begins a heartbeat of an own share. That saves up, so that calls can be rarer than heartbeats.
    fn refill(&mut self, bytes: u64, now: Instant, is_connected: &impl Fn(ConnectionId) -> bool) {
        let bytes = bytes.clamp(LEAST_REFILL_BYTES, OWN_SHARE_BYTES);
        let owed = self.overdraft.min(MAX_OVERDRAFT_HEARTBEATS * bytes);
        self.overdraft = owed.saturating_sub(bytes);
        self.renew((self.left + bytes.saturating_sub(owed)).min(OWN_SHARE_BYTES), now, is_connected);
    }

    /// Begins a heartbeat, and gives the first of its bytes to those whose turn has come.
    fn renew(&mut self, bytes: u64, now: Instant, is_connected: &impl Fn(ConnectionId) -> bool) {
        (self.left, self.used_by) = (bytes, Map::default());
        self.passes.retain(|_, &mut (_, until)| now < until);
        self.queue.retain(|&(_, (connection, _)), _| is_connected(connection));
        self.rounds.retain(|&(connection, _), _| is_connected(connection));
        while self.left > 0
            && let Some(((round, place), bytes)) = self.queue.pop_first()
        {
            self.round = round;
            self.rounds.remove(&place);
            self.passes.insert(place, (bytes, now + PASS_LIFETIME));
            self.charge(place.0, bytes);
        }
        self.last_rounds.retain(|_, last| *last > self.round && !self.queue.is_empty());
    }

    /// Uses up the call's pass, or else its connection's, if there is one.
    fn redeem(&mut self, Caller { connection, call, .. }: Caller, bytes: u64) -> bool {
        let pass =
            self.passes.remove(&(connection, call)).or_else(|| self.passes.remove(&(connection, None)));
        let Some((paid, _)) = pass else { return false };
        self.charge(connection, bytes.saturating_sub(paid));
        true
    }

    /// A connection that has used as much as is left must wait, so that a flood leaves something for the others.
    fn take(&mut self, connection: ConnectionId, bytes: u64) -> bool {
        let is_open = self.used_by.get(&connection).copied().unwrap_or(0) < self.left;
        if is_open {
            self.charge(connection, bytes);
        }
        is_open
    }

    fn charge(&mut self, connection: ConnectionId, bytes: u64) {
        *self.used_by.entry(connection).or_default() += bytes;
        self.overdraft += bytes.saturating_sub(self.left);
        self.left = self.left.saturating_sub(bytes);
    }

    fn enqueue(&mut self, caller: Caller, bytes: u64) {
        let Caller { connection, call, .. } = caller;
        let is_repeated = self.refused.iter().any(|refused| refused.contains(&(connection, call)));
        if self.refused[0].len() >= MAX_CALLS_QUEUED {
            self.refused[1] = std::mem::take(&mut self.refused[0]);
        }
        self.refused[0].insert((connection, call));
        let place = (connection, call.filter(|_| is_repeated && self.queue.len() < MAX_CALLS_QUEUED));
        if !self.rounds.contains_key(&place) {
            let last = self.last_rounds.entry(caller.line()).or_default();
            *last = self.round.max(*last) + 1;
            self.rounds.insert(place, *last);
            self.queue.insert((*last, place), bytes);
        }
    }

    /// Gives up the place of a call that has been admitted.
    fn dequeue(&mut self, Caller { connection, call, .. }: Caller) {
        let place = (connection, call);
        for refused in &mut self.refused {
            refused.remove(&place);
        }
        if let Some(round) = self.rounds.remove(&place) {
            self.queue.remove(&(round, place));
        }
    }
}

/// What a shard may still log in the present heartbeat.
#[derive(Default)]
pub struct RateLimit {
    /// For any call. `None` while every replica has room.
    allowance: Option<Share>,
    /// The allowance was zero to begin with.
    is_for_deletes: bool,
    for_deletes: Share,
    for_admins: Share,
    for_sessions: Share,
    for_reads: Share,
    /// For the leader's own commands, such as recalls. It begins as large as the allowance, and no call can use it up.
    for_upkeep: u64,
    renews_at: Instant,
    /// Until when calls wait for the shortage to end, before any is refused for it.
    calls_wait_until: Option<Instant>,
}

impl RateLimit {
    /// Takes the lowest allowance among the shard's nearly full replicas, or `None` if there are none.
    pub fn update(
        &mut self,
        allowance: Option<Allowance>,
        now: Instant,
        is_connected: impl Fn(ConnectionId) -> bool,
    ) {
        let Some((bytes, last)) = allowance.map(|it| (u64::from(it.common), u64::from(it.last))) else {
            if self.is_in_force() {
                *self = RateLimit::default();
            }
            return;
        };
        let is_new = !self.is_in_force();
        if is_new {
            self.calls_wait_until = Some(now + LONGEST_WAIT);
        } else if now < self.renews_at {
            return;
        }
        self.calls_wait_until.take_if(|until| now >= *until);
        (self.is_for_deletes, self.for_upkeep, self.renews_at) = (bytes == 0, bytes, now + HEARTBEAT);
        self.allowance.get_or_insert_default().renew(bytes, now, &is_connected);
        let less = last / DELETES_PRECEDENCE;
        for (share, bytes) in [
            (&mut self.for_deletes, last),
            (&mut self.for_admins, less),
            (&mut self.for_sessions, less),
            (&mut self.for_reads, less),
        ] {
            share.refill(if is_new { OWN_SHARE_BYTES } else { bytes }, now, &is_connected);
        }
    }

    /// Lets no more calls wait for the present shortage, because it will not end by itself.
    pub fn stop_waiting(&mut self) {
        self.calls_wait_until = None;
    }

    /// Whether calls must wait, because the shard is short of room and that is expected to pass.
    #[inline]
    pub fn makes_calls_wait(&self) -> bool {
        self.calls_wait_until.is_some()
    }

    /// Whether calls have been [made to wait](RateLimit::makes_calls_wait) for so long.
    pub fn has_made_calls_wait(&self, span: Duration, now: Instant) -> bool {
        self.calls_wait_until.is_some_and(|until| now + LONGEST_WAIT >= until + span)
    }

    /// Whether the shard refuses what would store something new, because it has no majority with room.
    #[inline]
    pub fn is_disk_full(&self) -> bool {
        self.allowance.is_some() && !self.makes_calls_wait()
    }

    /// Whether calls are rate-limited, because the shard has no majority with room at present.
    pub fn is_in_force(&self) -> bool {
        self.allowance.is_some()
    }

    /// Whether every call of [`Need::TakesRoom`] is refused.
    #[inline]
    pub fn is_for_deletes(&self) -> bool {
        self.is_for_deletes
    }

    /// Whether the leader may log one more command of its own that writes a record.
    pub fn allows_upkeep(&self) -> bool {
        !self.is_in_force() || self.for_upkeep > 0
    }

    pub fn charge_upkeep(&mut self, bytes: u64) {
        self.for_upkeep = self.for_upkeep.saturating_sub(CALL_BYTES + bytes);
    }

    /// Says whether a call of so many `bytes` may be logged, and counts it if so. If not, its connection gets a turn.
    pub fn admit(&mut self, caller: Caller, need: Need, bytes: u64) -> bool {
        let Some(allowance) = &mut self.allowance else { return true };
        let own_share = match need {
            Need::MakesRoom => Some(&mut self.for_deletes),
            Need::AdminConnects => Some(&mut self.for_admins),
            Need::Connects => Some(&mut self.for_sessions),
            Need::Reads => Some(&mut self.for_reads),
            Need::TakesRoom => None,
        };
        let (connection, bytes) = (caller.connection, CALL_BYTES + bytes);
        let (last_resort, common) = match own_share {
            Some(own_share) => (own_share, Some(allowance)),
            None => (allowance, None),
        };
        let is_admitted = last_resort.redeem(caller, bytes)
            || common.is_some_and(|common| common.take(connection, bytes))
            || last_resort.take(connection, bytes);
        if is_admitted {
            last_resort.dequeue(caller);
        } else {
            last_resort.enqueue(caller, bytes);
        }
        is_admitted
    }
}

/// What changes of topics may still make every shard log. Only the control group's leader uses it.
///
/// Its methods take `last`, the lowest [`last_allowance`] among the nearly full nodes that some shard cannot do without.
#[derive(Default)]
pub struct TopicsRateLimit {
    used: u64,
    renews_at: Instant,
    /// Until then, a deletion too must fit.
    overdrawn_until: Instant,
}

impl TopicsRateLimit {
    fn per_period(last: u32) -> u64 {
        u64::from(last) * LAST_ROOM_DIVISOR / TOPICS_DIVISOR
    }

    fn fits(&self, bytes: u64, last: u32, now: Instant) -> bool {
        let used = if now < self.renews_at { self.used } else { 0 };
        now >= self.overdrawn_until && used + bytes <= Self::per_period(last)
    }

    /// Whether every shard may log so many `bytes`. Now and then a deletion may although they do not fit, since it can
    /// be the only way to make room.
    pub fn allows(&self, bytes: u64, is_deletion: bool, last: u32, now: Instant) -> bool {
        self.fits(bytes, last, now) || is_deletion && now >= self.overdrawn_until
    }

    pub fn charge(&mut self, bytes: u64, last: u32, now: Instant) {
        if !self.fits(bytes, last, now) {
            let periods = bytes.div_ceil(Self::per_period(last).max(1)).min(MAX_TOPICS_OVERDRAFT.into());
            self.overdrawn_until = now + TOPICS_PERIOD * periods as u32;
        }
        if now >= self.renews_at {
            (self.used, self.renews_at) = (0, now + TOPICS_PERIOD);
        }
        self.used += bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowing(common: u32) -> Option<Allowance> {
        Some(Allowance { common, last: u32::MAX })
    }

    #[test]
    fn a_deletion_of_a_topic_that_does_not_fit_keeps_the_next_one_waiting() {
        let (mut rate_limit, last, now) = (TopicsRateLimit::default(), 100, Instant::from_millis(10_000));
        let bytes = 3 * TopicsRateLimit::per_period(last);
        assert!(!rate_limit.allows(bytes, false, last, now) && rate_limit.allows(bytes, true, last, now));
        rate_limit.charge(bytes, last, now);
        assert!(!rate_limit.allows(bytes, true, last, now + 2 * TOPICS_PERIOD));
        assert!(rate_limit.allows(bytes, true, last, now + 3 * TOPICS_PERIOD));
    }

    fn caller(connection: u64) -> Caller {
        Caller { connection: ConnectionId(connection), subject: SubjectId(1), call: None, makes_room: false }
    }

    /// The heartbeat in which `victim` is admitted. It always asks last, after 300 connections of another subject or of its own.
    fn heartbeats_until_admitted(victim: Caller, need: Need) -> Option<u32> {
        let mut rate_limit = RateLimit::default();
        (0..100).find(|&heartbeat| {
            rate_limit.update(
                allowing(10 * (CALL_BYTES as u32 + 72)),
                Instant::ZERO + HEARTBEAT * heartbeat,
                |_| true,
            );
            let admitted = (0..300).filter(|&id| rate_limit.admit(caller(id), need, 72)).count();
            assert!(admitted <= 16, "{admitted} calls were admitted");
            rate_limit.admit(victim, need, 72)
        })
    }

    #[test]
    fn connections_that_are_refused_take_turns_and_so_do_subjects() {
        for need in [Need::TakesRoom, Need::Reads, Need::Connects, Need::MakesRoom] {
            assert!(heartbeats_until_admitted(caller(300), need).is_some_and(|heartbeat| heartbeat <= 60));
            assert_eq!(
                heartbeats_until_admitted(Caller { subject: SubjectId(7), ..caller(300) }, need),
                Some(1)
            );
        }
    }

    #[test]
    fn floods_of_every_kind_leave_some_of_the_last_room_even_if_nothing_is_reclaimed_for_five_seconds() {
        const LAST_ROOM: u64 = 1 << 20;
        let (mut rate_limit, mut left) = (RateLimit::default(), LAST_ROOM);
        for heartbeat in 0..50 {
            rate_limit.update(
                Some(Allowance { common: 0, last: last_allowance(left, 10) }),
                Instant::ZERO + HEARTBEAT * heartbeat,
                |_| true,
            );
            for need in [Need::Reads, Need::Connects, Need::AdminConnects, Need::MakesRoom] {
                let admitted = (0..100).filter(|&id| rate_limit.admit(caller(id), need, 72)).count() as u64;
                left = left.saturating_sub(10 * admitted * (CALL_BYTES + 72));
            }
        }
        assert!(left > LAST_ROOM / 20, "only {left} bytes were left");
    }

    #[test]
    fn calls_that_share_a_connection_take_turns_if_they_are_repeated() {
        let (mut rate_limit, mut served) = (RateLimit::default(), BTreeSet::new());
        for heartbeat in 0..50 {
            rate_limit.update(
                allowing(10 * (CALL_BYTES as u32 + 72)),
                Instant::ZERO + HEARTBEAT * heartbeat,
                |_| true,
            );
            let never_repeated = (1..=100).map(|number| 1_000 * u64::from(heartbeat + 1) + number);
            for call in never_repeated.chain(0..300) {
                if rate_limit.admit(Caller { call: Some(call), ..caller(1) }, Need::TakesRoom, 72) {
                    served.insert(call);
                }
            }
        }
        assert_eq!(served.range(..300).count(), 300);
    }

    #[test]
    fn a_connection_that_has_closed_gets_no_turn() {
        let mut rate_limit = RateLimit::default();
        rate_limit.update(allowing(1), Instant::ZERO, |_| true);
        assert_eq!((0..100).filter(|&id| rate_limit.admit(caller(id), Need::TakesRoom, 72)).count(), 1);
        rate_limit
            .update(allowing(1), Instant::ZERO + HEARTBEAT, |connection| connection == ConnectionId(99));
        assert!(
            !rate_limit.admit(caller(1), Need::TakesRoom, 72)
                && rate_limit.admit(caller(99), Need::TakesRoom, 72)
        );
    }

    #[test]
    fn a_flood_stays_within_the_allowance_and_leaves_some_for_others() {
        const ALLOWANCE: u32 = 100 * (CALL_BYTES as u32 + 72);
        let admitted = |rate_limit: &mut RateLimit, connection| {
            (0..1_000).filter(|_| rate_limit.admit(caller(connection), Need::TakesRoom, 72)).count()
        };
        let mut rate_limit = RateLimit::default();
        assert_eq!(admitted(&mut rate_limit, 1), 1_000);

        rate_limit.update(allowing(ALLOWANCE), Instant::ZERO, |_| true);
        assert_eq!([1, 2, 1].map(|connection| admitted(&mut rate_limit, connection)), [50, 25, 0]);
        assert_eq!((3..100).map(|connection| admitted(&mut rate_limit, connection)).sum::<usize>(), 25);
        rate_limit.update(allowing(ALLOWANCE), Instant::ZERO + HEARTBEAT / 2, |_| true);
        assert_eq!(admitted(&mut rate_limit, 100), 0);

        // Even a node with little headroom, and with very many shards, lets one call through.
        rate_limit
            .update(allowing(shard_allowance(1 << 10, usize::MAX)), Instant::ZERO + HEARTBEAT, |_| true);
        assert_eq!(admitted(&mut rate_limit, 1), 1);
        rate_limit.update(None, Instant::ZERO + HEARTBEAT, |_| true);
        assert_eq!(admitted(&mut rate_limit, 1), 1_000);
    }

    #[test]
    fn without_headroom_only_calls_that_make_room_go_on() {
        let mut rate_limit = RateLimit::default();
        rate_limit.update(allowing(shard_allowance(0, 3)), Instant::ZERO, |_| true);
        assert!(!rate_limit.admit(caller(1), Need::TakesRoom, 1));
        assert!(rate_limit.admit(caller(1), Need::MakesRoom, 1));
    }

    #[test]
    fn no_flood_of_other_calls_uses_up_what_a_delete_and_its_session_need() {
        for allowance in [0, 1, 10_000] {
            let mut rate_limit = RateLimit::default();
            rate_limit.update(allowing(allowance), Instant::ZERO, |_| true);
            for need in [Need::TakesRoom, Need::Reads, Need::Connects, Need::MakesRoom] {
                let admitted = (0..1_000).filter(|&id| rate_limit.admit(caller(id), need, 72)).count();
                assert!(admitted < 100, "{admitted} calls were admitted");
                assert!(admitted > 0 || need == Need::TakesRoom && allowance == 0);
            }
        }
    }

    #[test]
    fn a_flood_leaves_most_of_the_headroom_even_if_nothing_is_reclaimed_for_five_seconds() {
        const HEADROOM: u64 = 192 << 20;
        let left = (0..50).fold(HEADROOM, |left, _| left - 60 * u64::from(shard_allowance(left, 60)));
        assert!(left > HEADROOM * 3 / 4, "only {left} bytes were left");
    }
}
