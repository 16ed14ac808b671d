//! What answers have ruled out. It holds for every broker, also one that does not know that it is deposed.

use bytes::Bytes;
use foldhash::HashMap;
use runnel_proto::wire::{Call, Delivery, Held, answer, call};
use runnel_proto::{ShardId, Token, name};

use super::copies::{CallKey, Copies};
use crate::agenda::Moment;
use crate::coverage::Coverage;
use crate::record::{CLOCK_TOLERANCE, EPOCH, PASSING_GROUP, UNRECORDED_TOPIC};

/// A channel and a group. An empty group stands for all of them.
type Cursor = (Bytes, Bytes);

#[derive(Default)]
pub struct Fences {
    holds: HashMap<(ShardId, Token), Cursor>,
    newest: HashMap<Cursor, Token>,
    /// The suspends that have been answered.
    suspensions: HashMap<Cursor, Vec<Suspension>>,
}

struct Suspension {
    call: CallKey,
    until: u64,
    /// A `wake` may end only such a one.
    is_by_holder: bool,
}

fn cursor(call: &Call) -> Cursor {
    (call.channel.clone(), Bytes::copy_from_slice(name::or_default(&call.group)))
}

impl Fences {
    pub fn granted(&mut self, call: &Call, held: &Held) {
        self.holds.insert((ShardId(call.shard), Token(held.token)), cursor(call));
    }

    pub fn raise(&mut self, key: CallKey, call: &Call, answer: &answer::Kind) {
        // A suspension ends with its topic, as it does with its group.
        let may_vanish = call.topic == UNRECORDED_TOPIC;
        match (&call.kind, answer) {
            (_, answer::Kind::Held(held)) => {
                let newest = self.newest.entry(cursor(call)).or_default();
                *newest = Token(held.token).max(*newest);
            }
            (Some(call::Kind::Suspend(_)), answer::Kind::Paused(paused)) if !may_vanish => {
                let is_for_all = call.token == 0 && call.group.is_empty();
                let cursor = if is_for_all { (call.channel.clone(), Bytes::new()) } else { cursor(call) };
                self.suspensions.entry(cursor).or_default().push(Suspension {
                    call: key,
                    until: paused.suspended_until,
                    is_by_holder: call.token != 0,
                });
            }
            _ => {}
        }
    }

    pub fn assert_open(&self, delivery: &Delivery, copies: &Copies, now: Moment, coverage: &mut Coverage) {
        let token = Token(delivery.token);
        let cursor = self.holds.get(&(ShardId(delivery.shard), token)).expect("deliveries follow an answer");
        let newest = self.newest.get(cursor).copied().unwrap_or_default();
        assert!(
            token >= newest,
            "a delivery left after a newer attach was answered: {cursor:?}, token {token}"
        );
        if cursor.1 == PASSING_GROUP {
            return;
        }
        let latest = (EPOCH + now + CLOCK_TOLERANCE).as_millis() as u64;
        let for_all = (cursor.0.clone(), Bytes::new());
        for &Suspension { call, until, is_by_holder } in
            [cursor, &for_all].into_iter().filter_map(|key| self.suspensions.get(key)).flatten()
        {
            if copies.is_last_pause(&cursor.0, call) && !(is_by_holder && copies.is_woken(&cursor.0)) {
                coverage.reach("fenced_deliveries_audited");
                assert!(
                    until <= latest,
                    "a delivery left after a suspend was answered: {cursor:?} until {until}"
                );
            }
        }
    }
}
