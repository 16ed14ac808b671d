//! Deciding that a pool worker has died.
//!
//! The leader takes a worker for dead when the worker's end of a connection closes, and the worker does not open
//! the shard again within `reconnect_grace`. It then logs the end of each loan, which counts as an attempt.
//! If the worker opens the shard after all, it was only slow, and those attempts are taken back.
//!
//! The broker's own failures must never count. So there is no verdict on a connection that this node or a relay has
//! closed, or that ended while this node was paused or refusing calls. Nor does a new leader give one, since it has
//! seen no connection close. In those cases the loans are lent again after the longer `absence`, with no attempt counted.

use std::collections::{BTreeMap, VecDeque};

use runnel_proto::{Position, Token};

use super::Leading;
use crate::channel::Key;
use crate::command::Command;
use crate::config::Instant;
use crate::ids::{ConnectionId, GroupId, SessionId, TopicId};

/// A leader remembers so many of the latest attempts that it has counted, in case their workers come back.
const MAX_VERDICTS: usize = 4_096;

#[derive(Default)]
pub struct Departures {
    /// The sessions whose connections have closed, and whose grace has not run out.
    awaited: BTreeMap<SessionId, Departure>,
    verdicts: VecDeque<Verdict>,
}

/// An attempt that was counted against a message because a session was taken for dead.
struct Verdict {
    session: SessionId,
    topic: TopicId,
    channel: Box<[u8]>,
    group: GroupId,
    message: Position,
}

struct Departure {
    dead_at: Instant,
    loans: Vec<LostLoan>,
}

struct LostLoan {
    topic: TopicId,
    channel: Box<[u8]>,
    group: GroupId,
    token: Token,
    /// False if the loan began after the connection had closed, so that its message cannot have killed the worker.
    was_granted: bool,
}

impl LostLoan {
    fn new(key: Key, group: GroupId, token: Token, was_granted: bool) -> LostLoan {
        LostLoan { topic: key.topic, channel: key.name.into(), group, token, was_granted }
    }
}

impl Departures {
    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    /// Call when the end of a dead worker's loan is applied.
    pub fn add_verdict(&mut self, session: SessionId, key: Key, group: GroupId, message: Position) {
        if self.verdicts.len() == MAX_VERDICTS {
            self.verdicts.pop_front();
        }
        self.verdicts.push_back(Verdict {
            session,
            topic: key.topic,
            channel: key.name.into(),
            group,
            message,
        });
    }

    /// Call when a borrow is applied. If its worker has left meanwhile, the loan will end with that worker's others.
    pub fn add_unseen_loan(&mut self, session: SessionId, key: Key, group: GroupId, token: Token) {
        if let Some(departure) = self.awaited.get_mut(&session) {
            departure.loans.push(LostLoan::new(key, group, token, false));
        }
    }
}

impl Leading<'_> {
    /// Starts the grace of a client that has closed its connection. Call this before the connection is unbound.
    pub fn note_departure(&mut self, connection: ConnectionId) {
        // The client may have given up on this node, or its detaches may not have been accepted.
        let is_node_at_fault = self.host.now < self.host.dazed_until
            || self.is_log_overloaded()
            || !self.leader.put_off.is_empty();
        let Some((session, binding)) = self.leader.bindings.of(connection).filter(|_| !is_node_at_fault)
        else {
            return;
        };
        // The client is back already. Its new connection's `Open` was read first, and waits for the log.
        if binding.opener.is_some_and(|new| new != connection && self.host.clients.all.contains_key(&new)) {
            return;
        }
        let holds = &self.leader.holds;
        let loans = binding.holds.iter().filter(|&&id| holds.loans.contains(id)).map(|&id| &holds[id]);
        let loans: Vec<LostLoan> = loans
            .map(|hold| LostLoan::new(self.state.table.get(hold.slot).0, hold.group, hold.token, true))
            .collect();
        if !loans.is_empty() || !binding.members.is_empty() {
            let dead_at = self.host.now + self.host.config.reconnect_grace;
            self.leader.departures.awaited.insert(session, Departure { dead_at, loans });
        }
    }

    /// Call as soon as an `Open` is read. Binding it waits for the log, and a slow log must not use up the grace.
    pub(super) fn note_return(&mut self, connection: ConnectionId) {
        let client = self.host.clients.all.get(&connection).and_then(|connection| connection.client);
        if let Some(session) = client.and_then(|client| self.state.sessions.of_client(&client)) {
            self.leader.departures.awaited.remove(&session);
            if let Some(binding) = self.leader.bindings.by_session.get_mut(&session) {
                binding.opener = Some(connection);
            }
        }
    }

    /// Takes back the attempts that were counted for a session's death, since it has opened the shard again.
    pub(super) fn acquit(&mut self, returned: SessionId) {
        self.leader.departures.verdicts.retain(|&Verdict { session, topic, ref channel, group, message }| {
            if session == returned {
                let command = Command::Acquit(Key { topic, name: channel }, group, message);
                self.leader.batches.push(command, self.host.now);
            }
            session != returned
        });
    }

    pub(super) fn abandon_loans_of_dead_workers(&mut self) {
        let now = self.host.now;
        if now < self.host.dazed_until {
            // The node has been paused, so a worker that tried to reconnect in time got no answer.
            self.leader.departures.awaited.clear();
        }
        if self.host.is_behind {
            // A worker's `Open` may be waiting to be read.
            return;
        }
        for (_, departure) in
            self.leader.departures.awaited.extract_if(.., |_, departure| departure.dead_at <= now)
        {
            for LostLoan { topic, channel, group, token, was_granted } in departure.loans {
                let end = if was_granted { Command::Abandon } else { Command::Recall };
                self.leader.batches.push(end(Key { topic, name: &channel }, group, token), now);
            }
        }
    }
}
