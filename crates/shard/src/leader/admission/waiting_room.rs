//! Calls that wait outside the log for room in the [windows of lookups](super::lookup_windows), so that they hold up no other client.
//!
//! A session's calls must enter the log in the order of their numbers, so a connection's later calls wait behind the first that does.
//! A query may be answered at any later time, so queries wait by themselves, and hold up none of their connection's calls.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use runnel_model::ids::{ConnectionId, Map};
use runnel_model::time::Instant;
use runnel_proto::wire::{Call, call};

use super::lookup_windows::Lookup;
use super::rations::{Claimant, Pace};
use crate::context::{Pin, Pinner};
use crate::leader::context::LeaderContext;
use crate::leader::context::timer_queue::Timer;
use crate::shard::LOOKUPS_PER_JOB;

/// Calls that wait for each other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum LineId {
    Connection(ConnectionId),
    Queries(Claimant),
}

pub struct WaitingCall {
    pub from: Pinner,
    /// That of the connection's binding when the call came.
    pub generation: u64,
    pub since: Instant,
    /// A decoded call would keep the whole frame that it came in.
    encoded: Bytes,
    token: u64,
}

impl WaitingCall {
    pub fn new(from: Pinner, generation: u64, call: &Call, since: Instant) -> WaitingCall {
        WaitingCall { from, generation, since, encoded: call.encode_to_vec().into(), token: call.token }
    }

    /// The call, with what is left of its timeout.
    pub fn call(&self, now: Instant) -> Call {
        let call = Call::decode(self.encoded.clone()).expect("it was encoded here");
        let waited = now.since(self.since).as_millis().try_into().unwrap_or(u32::MAX);
        Call { timeout: call.timeout.saturating_sub(waited).max(call.timeout.min(1)), ..call }
    }

    fn bytes(&self) -> usize {
        self.encoded.len() + 2 * size_of::<WaitingCall>()
    }
}

/// What a line's first call waits for, and until when at most.
#[derive(Clone, Copy)]
pub struct Obstacle {
    pub lookup: Lookup,
    pub claimant: Claimant,
    pub until: Option<Instant>,
}

#[derive(Default)]
struct Line {
    calls: VecDeque<WaitingCall>,
    bytes: usize,
    /// How many of the calls have each fencing token.
    tokens: Map<u64, usize>,
    obstacle: Option<Obstacle>,
    /// So many of the first calls need no lookup to be begun for them before their turns.
    looked_ahead: usize,
}

#[derive(Default)]
pub struct WaitingRoom {
    lines: Map<LineId, Line>,
    /// Every line once, in the order of their turns.
    turns: VecDeque<LineId>,
    waiting: usize,
    left: u64,
    pace: Pace,
}

impl WaitingRoom {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    #[inline]
    pub fn has_line_of(&self, connection: ConnectionId) -> bool {
        !self.is_empty() && self.lines.contains_key(&LineId::Connection(connection))
    }

    /// Whether a call must wait behind its connection's earlier ones. A hold's return or extension, or a lease's follow, has little
    /// time, and depends only on the calls of that hold.
    #[inline]
    pub fn holds_up(&self, connection: ConnectionId, call: &Call) -> bool {
        let holds_up = |line: &Line| match call.kind {
            Some(call::Kind::Reattach(_) | call::Kind::Extend(_)) => line.tokens.contains_key(&call.token),
            Some(call::Kind::Follow(_)) if call.token != 0 => line.tokens.contains_key(&call.token),
            _ => true,
        };
        !self.is_empty() && self.lines.get(&LineId::Connection(connection)).is_some_and(holds_up)
    }

    /// The connections that have calls of their holds here.
    pub fn holders(&self) -> impl Iterator<Item = ConnectionId> {
        self.lines.iter().filter_map(|(id, line)| match id {
            LineId::Connection(connection) if !line.tokens.is_empty() => Some(*connection),
            _ => None,
        })
    }

    /// Whether a line that is not short would take longer than `span`, by the pace of a backlog that has lasted.
    pub fn takes_longer(&self, line: LineId, span: Duration) -> bool {
        self.pace.lasting_within(span).is_some_and(|most| self.waiting >= most)
            && self.lines.get(&line).is_some_and(|line| line.calls.len() >= LOOKUPS_PER_JOB)
    }

    /// Says whether the call fits in its subject's memory, and in what one connection's calls may take.
    pub fn enter(&mut self, id: LineId, call: WaitingCall, cx: &mut LeaderContext) -> bool {
        let bytes = self.lines.get(&id).map_or(0, |line| line.bytes);
        if bytes as u64 >= cx.view.config.backlog_bytes
            || !cx.has_room_to_pin(call.from.subject, Pin::Brief, call.bytes())
        {
            return false;
        }
        cx.local.clients.count_pinned(call.from, call.bytes() as isize);
        cx.timers.arm(Timer::WaitingRoom);
        let line = self.lines.entry(id).or_insert_with(|| {
            self.turns.push_back(id);
            Line::default()
        });
        if call.token != 0 {
            *line.tokens.entry(call.token).or_default() += 1;
        }
        line.bytes += call.bytes();
        line.calls.push_back(call);
        self.waiting += 1;
        true
    }

    pub fn first(&self, id: LineId) -> Option<(&WaitingCall, Option<Obstacle>)> {
        let line = self.lines.get(&id)?;
        Some((line.calls.front()?, line.obstacle))
    }

    /// The first call of a line that has not been [looked at ahead](Self::note_looked_ahead) of its turn.
    pub fn next_to_look_at(&self, id: LineId) -> Option<&WaitingCall> {
        self.lines.get(&id).and_then(|line| line.calls.get(line.looked_ahead))
    }

    pub fn note_looked_ahead(&mut self, id: LineId) {
        self.lines.entry(id).and_modify(|line| line.looked_ahead += 1);
    }

    pub fn note_obstacle(&mut self, id: LineId, obstacle: Obstacle) {
        self.lines.entry(id).and_modify(|line| line.obstacle = Some(obstacle));
    }

    /// Drops a line's first call, and says whether another with its fencing token is left.
    pub fn leave(&mut self, id: LineId, cx: &mut LeaderContext) -> bool {
        let line = self.lines.get_mut(&id).expect("it has a first call");
        let call = line.calls.pop_front().expect("it has a first call");
        cx.local.clients.count_pinned(call.from, -(call.bytes() as isize));
        (line.bytes, line.obstacle) = (line.bytes - call.bytes(), None);
        line.looked_ahead = line.looked_ahead.saturating_sub(1);
        (self.waiting, self.left) = (self.waiting - 1, self.left + 1);
        let others = line.tokens.remove(&call.token).map_or(0, |count| count - 1);
        if others != 0 {
            line.tokens.insert(call.token, others);
        }
        others != 0
    }

    /// Takes out the order of the lines' turns. [`Self::end_turns`] must follow before any line is looked for again.
    pub fn begin_turns(&mut self) -> VecDeque<LineId> {
        std::mem::take(&mut self.turns)
    }

    pub fn end_turns(&mut self, turns: impl Iterator<Item = LineId>, now: Instant) {
        for id in turns {
            match self.lines.get(&id).is_some_and(|line| !line.calls.is_empty()) {
                true => self.turns.push_back(id),
                false => _ = self.lines.remove(&id),
            }
        }
        self.pace.observe(self.waiting, self.left, now);
    }

    /// Drops a connection's calls, which its client makes again when it has opened the shard. Its queries go when their turns come.
    pub fn end_all_of(&mut self, connection: ConnectionId, cx: &mut LeaderContext) {
        self.drop_calls(LineId::Connection(connection), cx);
    }

    /// Call when the leadership ends.
    pub fn clear(&mut self, cx: &mut LeaderContext) {
        self.begin_turns().into_iter().for_each(|id| self.drop_calls(id, cx));
    }

    fn drop_calls(&mut self, id: LineId, cx: &mut LeaderContext) {
        for call in self.lines.get_mut(&id).map(std::mem::take).unwrap_or_default().calls {
            cx.local.clients.count_pinned(call.from, -(call.bytes() as isize));
            self.waiting -= 1;
        }
    }
}
