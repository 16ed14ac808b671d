//! Judges all that brokers say about channels by a plain model, which has no cache, disk or replicas.
//!
//! The committed `log` is the one order of events. `replay` takes it through the model of a `channel`, and
//! so knows each call's outcome and each channel's state after every entry. An answer is right if it fits a
//! state that was not yet outdated when its call came: see `answers`, and `follows` for those that wait.

mod answers;
mod channel;
mod effects;
mod follows;
mod log;
mod replay;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use runnel_check::history::Body;
use runnel_model::ids::{ConnectionId, SessionId};
use runnel_proto::wire::{Call, Delivery, Finished, answer, call};
use runnel_proto::{Position, ShardId};

use crate::agenda::Moment;
use crate::coverage::Coverage;
use answers::Judge;
use log::Logs;
use replay::Replay;

/// What a broker has said to a client.
#[derive(Debug)]
pub enum Said {
    Answer(Box<Exchange>),
    Delivery(Delivery),
    Finished(Finished),
}

/// A call as it reached a broker, and that broker's answer.
#[derive(Debug)]
pub struct Exchange {
    pub session: SessionId,
    pub call: Call,
    pub asked_at: Moment,
    /// The same, or for a standing follow the time of its previous answer.
    pub waits_since: Moment,
    /// Each coming of an append or a lease, with that broker's term. Its entry is from the first in the entry's own.
    pub tries: Vec<(u64, Moment)>,
    pub answer: answer::Kind,
}

/// What has been written and said so far.
#[derive(Default)]
pub struct Model {
    pub logs: Logs,
    said: BTreeMap<ShardId, Vec<(Moment, ConnectionId, Said)>>,
    pub tries: HashMap<(ShardId, SessionId, u64), Vec<(u64, Moment)>>,
    /// By channel, how many follows have come that count as activity.
    touches: HashMap<Bytes, u64>,
    /// What libraries have told their applications: that a message is at a position, or was refused.
    pub told: Vec<(Body, Option<Position>)>,
    /// When nothing was wrong, so that no follow had an excuse.
    pub calm: Range<Moment>,
}

impl Model {
    pub fn asked(
        &mut self,
        call: &Call,
        session: Option<SessionId>,
        term: impl FnOnce(u32) -> u64,
        now: Moment,
    ) {
        if let (Some(session), Some(call::Kind::Append(_) | call::Kind::Lease(_))) = (session, &call.kind) {
            let key = (ShardId(call.shard), session, call.number);
            self.tries.entry(key).or_default().push((term(call.shard), now));
        }
        if matches!(call.kind, Some(call::Kind::Follow(follow)) if !follow.goes_on) {
            *self.touches.entry(call.channel.clone()).or_default() += 1;
        }
    }

    /// Each coming of a call, also to the shards from which its own was split.
    pub fn tries_of(&self, (shard, session, number): (ShardId, SessionId, u64)) -> Vec<(u64, Moment)> {
        let earlier = self.logs.parent_of(shard).map(|parent| self.tries_of((parent, session, number)));
        earlier.iter().chain(self.tries.get(&(shard, session, number))).flatten().copied().collect()
    }

    pub fn said(&mut self, shard: ShardId, connection: ConnectionId, said: Said, now: Moment) {
        if shard != ShardId::CONTROL {
            self.said.entry(shard).or_default().push((now, connection, said));
        }
    }

    pub fn judge(self, coverage: &mut Coverage) {
        let mut places: HashMap<Body, Vec<Position>> = HashMap::default();
        for (&shard, said) in &self.said {
            let replay = Replay::of(self.logs.committed(shard), coverage);
            for (channel, &count) in &replay.touches {
                let asked = self.touches.get(channel).copied().unwrap_or_default();
                assert!(count <= asked, "a follow that goes on has counted as activity: {channel:?}");
            }
            for (&position, message) in &replay.messages {
                places.entry(message.body).or_default().push(position);
            }
            let mut judge = Judge::new(&replay, self.calm.clone(), coverage);
            said.iter().for_each(|(at, connection, said)| judge.hear(*at, *connection, said));
        }
        for (body, told) in self.told {
            let places = places.get(&body).map_or(&[][..], Vec::as_slice);
            let is_so = told.map_or(places.is_empty(), |position| places.contains(&position));
            assert!(
                is_so,
                "an application was misled about an append: told {told:?}, but it is at {places:?}"
            );
        }
    }
}
