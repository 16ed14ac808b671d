//! Limits what a shard logs while one of its replicas has a nearly full disk.
//!
//! Commits, deletes and reads must go on then, and each of them adds to the log and the index. That room
//! comes back after a checkpoint, but a flood of calls could fill the disk first. So each nearly full node
//! tells its shards' leaders how much they may log per heartbeat, and the amount falls with its free room.
//! A call is charged for both the log and the index. With no headroom the amount is zero. Deletes, new sessions and reads
//! each have a small share of their own beside it, so that no other kind of call can keep an operator from making room.
//!
//! A shard may also be short of room only for a moment, as while a full leader hands over to a follower that has
//! room. Its calls then wait, so that no client sees a refusal which the next leader would not have made.

use std::time::Duration;

use crate::config::{BEAT, CALL_BYTES, Instant};
use crate::ids::{ConnectionId, Map};

/// In one heartbeat, a node's shards may together use its headroom divided by this, which is 4% of it a second.
/// The room that a call takes comes back only seconds later, after a checkpoint and the end of its log segment.
const HEADROOM_DIVISOR: u64 = 256;
/// They may use this much more, so that consuming stays useful until the headroom has all but gone.
const TRICKLE_BYTES: u64 = 32 << 10;
/// The trickle is at most the headroom divided by this.
const TRICKLE_DIVISOR: u64 = 4;
/// What a shard may log in each heartbeat beyond its allowance, for each [`Need`] but [`Need::TakesRoom`].
const OWN_SHARE_BYTES: u64 = 1 << 10;
/// The longest that calls wait for a passing shortage of room to end. It covers two attempts at a handover.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// How many bytes each of a nearly full node's shards may log in one heartbeat.
pub fn shard_allowance(headroom: u64, shards: usize) -> u32 {
    let bytes = headroom / HEADROOM_DIVISOR + TRICKLE_BYTES.min(headroom / TRICKLE_DIVISOR);
    bytes.div_ceil(shards.max(1) as u64).try_into().unwrap_or(u32::MAX)
}

/// What a call is for, which decides what it may use once the shard's allowance is spent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    /// It is a delete, or an operator's change.
    MakesRoom,
    /// It begins a session, without which a client can make no call.
    Connects,
    /// It writes no channel's record.
    Reads,
    /// It may write a channel's record.
    TakesRoom,
}

/// What is left of some bytes in the present heartbeat, and who has used the rest.
#[derive(Default)]
struct Share {
    left: u64,
    used_by: Map<ConnectionId, u64>,
}

impl Share {
    fn new(left: u64) -> Share {
        Share { left, used_by: Map::default() }
    }

    /// A connection that has used as much as is left must wait, so that a flood leaves something for the others.
    fn is_open_to(&self, connection: ConnectionId) -> bool {
        self.used_by.get(&connection).copied().unwrap_or(0) < self.left
    }

    fn charge(&mut self, connection: ConnectionId, bytes: u64) {
        *self.used_by.entry(connection).or_default() += bytes;
        self.left = self.left.saturating_sub(bytes);
    }
}

/// What a shard may still log in the present heartbeat.
#[derive(Default)]
pub struct Ration {
    /// For any call. `None` while every replica has room.
    allowance: Option<Share>,
    /// The allowance was zero to begin with.
    is_for_deletes: bool,
    for_deletes: Share,
    for_sessions: Share,
    for_reads: Share,
    renews_at: Instant,
    /// Until when calls wait for the shortage to end, before any is refused for it.
    calls_wait_until: Option<Instant>,
}

impl Ration {
    /// Takes the lowest allowance among the shard's nearly full replicas, or `None` if there are none.
    pub fn update(&mut self, allowance: Option<u32>, now: Instant) {
        if now >= self.renews_at || allowance.is_some() != self.allowance.is_some() {
            let calls_wait_until = match (&self.allowance, allowance) {
                (_, None) => None,
                (None, Some(_)) => Some(now + LONGEST_WAIT),
                (Some(_), Some(_)) => self.calls_wait_until.filter(|&until| now < until),
            };
            *self = Ration {
                allowance: allowance.map(|it| Share::new(it.into())),
                is_for_deletes: allowance == Some(0),
                for_deletes: Share::new(OWN_SHARE_BYTES),
                for_sessions: Share::new(OWN_SHARE_BYTES),
                for_reads: Share::new(OWN_SHARE_BYTES),
                renews_at: now + BEAT,
                calls_wait_until,
            };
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

    /// Whether the shard refuses what would store something new, because it has no majority with room.
    #[inline]
    pub fn is_disk_full(&self) -> bool {
        self.allowance.is_some() && !self.makes_calls_wait()
    }

    /// Whether calls are rationed, because the shard has no majority with room at present.
    pub fn is_in_force(&self) -> bool {
        self.allowance.is_some()
    }

    /// Whether every call of [`Need::TakesRoom`] is refused.
    #[inline]
    pub fn is_for_deletes(&self) -> bool {
        self.is_for_deletes
    }

    /// Says whether a connection may log a call, and counts it if so.
    #[inline]
    pub fn admit(&mut self, connection: ConnectionId, need: Need, bytes: impl FnOnce() -> u64) -> bool {
        let Some(allowance) = &mut self.allowance else { return true };
        let own_share = match need {
            Need::MakesRoom => Some(&mut self.for_deletes),
            Need::Connects => Some(&mut self.for_sessions),
            Need::Reads => Some(&mut self.for_reads),
            Need::TakesRoom => None,
        };
        let Some(share) = std::iter::once(allowance).chain(own_share).find(|it| it.is_open_to(connection))
        else {
            return false;
        };
        share.charge(connection, CALL_BYTES + bytes());
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_stays_within_the_allowance_and_leaves_some_for_others() {
        const ALLOWANCE: u32 = 100 * (CALL_BYTES as u32 + 72);
        let admitted = |ration: &mut Ration, connection| {
            (0..1_000).filter(|_| ration.admit(ConnectionId(connection), Need::TakesRoom, || 72)).count()
        };
        let mut ration = Ration::default();
        assert_eq!(admitted(&mut ration, 1), 1_000);

        ration.update(Some(ALLOWANCE), Instant::ZERO);
        assert_eq!([1, 2, 1].map(|connection| admitted(&mut ration, connection)), [50, 25, 0]);
        assert_eq!((3..100).map(|connection| admitted(&mut ration, connection)).sum::<usize>(), 25);
        ration.update(Some(ALLOWANCE), BEAT / 2);
        assert_eq!(admitted(&mut ration, 100), 0);

        // Even a node with little headroom, and with very many shards, lets one call through.
        ration.update(Some(shard_allowance(1 << 10, usize::MAX)), BEAT);
        assert_eq!(admitted(&mut ration, 1), 1);
        ration.update(None, BEAT);
        assert_eq!(admitted(&mut ration, 1), 1_000);
    }

    #[test]
    fn without_headroom_only_calls_that_make_room_go_on() {
        let mut ration = Ration::default();
        ration.update(Some(shard_allowance(0, 3)), Instant::ZERO);
        assert!(!ration.admit(ConnectionId(1), Need::TakesRoom, || 1));
        assert!(ration.admit(ConnectionId(1), Need::MakesRoom, || 1));
    }

    #[test]
    fn no_flood_of_other_calls_uses_up_what_a_delete_and_its_session_need() {
        for allowance in [0, 1, 10_000] {
            let mut ration = Ration::default();
            ration.update(Some(allowance), Instant::ZERO);
            for need in [Need::TakesRoom, Need::Reads, Need::Connects, Need::MakesRoom] {
                let admitted = (0..1_000).filter(|&id| ration.admit(ConnectionId(id), need, || 72)).count();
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
