//! Deciding that a pool worker has died.
//!
//! The leader takes a worker for dead when the worker's end of a connection closes, and the worker does not open
//! the shard again within `reconnect_grace`. It then logs the end of each loan, which counts as an attempt.
//! If the worker opens the shard after all, it was only slow, and those attempts are taken back. The verdicts
//! are in the shard's summary, so a later leader can do that too.
//!
//! A worker that freezes closes nothing. If it has promised to keep its loans alive, an overrun in silence counts as its death.
//! A cut looks the same, but shows itself later: the worker opens the shard again, or its delayed `extend` arrives.
//! A worker that wakes from a freeze may have to open the shard too, and then says which loans it lost in that way.
//!
//! The broker's own failures must never count. So there is no verdict on a connection that this node or a relay has
//! closed, or that ended while this node was paused or refusing calls. Nor does a new leader give one, since it has
//! seen no connection close. In those cases the loans are lent again after the longer `absence`, with no attempt counted.

use std::collections::BTreeMap;
use std::time::Duration;

use runnel_proto::Token;

use super::Leading;
use crate::channel::Key;
use crate::command::Command;
use crate::config::{Instant, SLOW_BEAT};
use crate::ids::{ConnectionId, GroupId, SessionId, TopicId};
use crate::state::HoldId;
use crate::summary::Verdict;

#[derive(Default)]
pub struct Departures {
    /// The sessions whose connections have closed, and whose grace has not run out.
    awaited: BTreeMap<SessionId, Departure>,
    /// By the lost loan's fencing token, the verdicts that will be taken back once the disks have room for that.
    acquittals: BTreeMap<u64, Verdict>,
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
        self.awaited.is_empty() && self.acquittals.is_empty()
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
        let is_node_at_fault = self.may_be_at_fault();
        let Some((session, binding)) = self.leader.bindings.of(connection).filter(|_| !is_node_at_fault)
        else {
            return;
        };
        if binding.is_back(&self.host.clients) {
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

    /// Takes back the attempts that were counted for the death of a session that has just been bound.
    pub(super) fn acquit_returned(&mut self, session: SessionId, frozen_up_to: u64) {
        let binding = self.leader.bindings.by_session.get_mut(&session).expect("it is bound");
        // The verdicts stay until their acquittals are applied, and each further `Open` would log all of those again.
        if !std::mem::replace(&mut binding.is_acquitted, true) {
            self.acquit(session, |loan| loan.0 > frozen_up_to);
        }
    }

    /// Takes back the attempts that were counted for a session's death, for those of its loans that it `has_survived`.
    pub(super) fn acquit(&mut self, session: SessionId, has_survived: impl Fn(Token) -> bool) {
        for verdict in &self.state.summary.verdicts {
            if verdict.session == session.0 && has_survived(Token(verdict.token)) {
                self.leader.departures.acquittals.insert(verdict.token, verdict.clone());
            }
        }
        self.log_acquittals();
    }

    pub(super) fn log_acquittals(&mut self) {
        while self.has_room_for_upkeep()
            && let Some((token, verdict)) = self.leader.departures.acquittals.pop_first()
        {
            let key = Key { topic: TopicId(verdict.topic), name: &verdict.channel };
            let command = Command::Acquit(key, GroupId(verdict.group), verdict.message, Token(token));
            self.charge_upkeep(self.upkeep_bytes(key));
            self.leader.batches.push(command, self.host.now);
        }
    }

    /// Whether a loan of this `length` has overrun because its worker has frozen.
    pub(super) fn has_frozen(&self, id: HoldId, session: SessionId, length: Duration) -> bool {
        let (hold, binding) = (&self.leader.holds[id], &self.leader.bindings.by_session[&session]);
        let Some(client) = self.host.clients.all.get(&hold.connection) else { return false };
        let key = self.state.table.get(hold.slot).0;
        // Silence during this node's own pause proves nothing.
        let is_silent = |heard_at: Instant| heard_at.max(self.host.dazed_until) + length / 2 <= self.host.now;
        let may_have_lost_relay = client.is_relayed && self.has_peer_fallen_silent(client.heard_at);
        is_silent(client.heard_at)
            && !client.closing
            && !may_have_lost_relay
            && !binding.is_back(&self.host.clients)
            && !self.may_be_at_fault()
            && !self.host.is_behind
            && self.leader.pools.keeps_alive(hold.connection, &binding.members, key, hold.group)
    }

    /// Whether some node that was still there at about that time has stopped sending heartbeats.
    fn has_peer_fallen_silent(&self, since: Instant) -> bool {
        let mut due = self.host.peers.all.values().map(|peer| peer.sent_arrived_at + 2 * SLOW_BEAT);
        due.any(|due| since <= due && due <= self.host.now)
    }

    /// Whether a client may have given up on this node, or may have made calls that were not accepted.
    fn may_be_at_fault(&self) -> bool {
        self.host.now < self.host.dazed_until || self.is_log_overloaded() || !self.leader.put_off.is_empty()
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
        let dead = self.leader.departures.awaited.extract_if(.., |_, departure| departure.dead_at <= now);
        for (session, Departure { dead_at, loans }) in dead.collect::<Vec<_>>() {
            let mut loans = loans.into_iter();
            while self.has_room_for_upkeep()
                && let Some(LostLoan { topic, channel, group, token, was_granted }) = loans.next()
            {
                let key = Key { topic, name: &channel };
                let end = if was_granted { Command::Abandon } else { Command::Recall };
                self.charge_upkeep(self.upkeep_bytes(key));
                self.leader.batches.push(end(key, group, token), now);
            }
            if loans.len() > 0 {
                self.leader.departures.awaited.insert(session, Departure { dead_at, loans: loans.collect() });
            }
        }
    }
}
