//! A connection begins and ceases to speak for a session, which concerns most parts of the leader.

use std::ops::Bound;

use runnel_model::command::Command;
use runnel_model::ids::{ConnectionId, SessionId};
use runnel_proto::Code;
use runnel_proto::wire::{Open, Opened, Placed, Route, event};

use super::latecomers::Room;
use crate::context::Connection;
use crate::leader::context::query::Query;
use crate::leader::context::rate_limit::Caller;
use crate::leader::delivery::holders::Holders;
use crate::leader::delivery::holds::Hold;
use crate::leader::leading::{Leading, Parts};

impl Leading<'_> {
    pub fn open(&mut self, connection: ConnectionId, open: Open) {
        let client = self.cx.local.clients.all.get(&connection).and_then(|connection| connection.client);
        let returning = client.and_then(|client| self.cx.state.sessions.of_client(&client));
        if let Some(session) = returning {
            // Binding waits for the log, and a slow log must not use up a worker's grace.
            self.parts.departures.note_return(session);
            self.parts.bindings.note_opener(session, connection);
        }
        if open.term > self.cx.term.number() {
            self.close(connection);
        } else {
            if let Some(session) = returning {
                self.parts.bindings.begin_opening(session);
            }
            self.wait(Query::Open { connection, open, returning, proposed_for: None });
        }
    }

    fn close(&mut self, connection: ConnectionId) {
        self.unbind(connection);
        self.cx.local.clients.send(connection, event::Kind::Closed(Route { leader: 0, ..self.cx.route() }));
    }

    /// Binds the client's session, which may first have to go through the log.
    pub(in crate::leader) fn bind(&mut self, connection: ConnectionId, open: Open) {
        let attempt = open.attempt;
        let Some(&Connection { client: Some(client), subject, .. }) =
            self.cx.local.clients.all.get(&connection)
        else {
            return;
        };
        self.parts.bindings.resize_budget(self.cx.view);
        let bindings = &self.parts.bindings;
        let kept = |session: &SessionId| !bindings.get(*session).is_some_and(|binding| binding.forgetting);
        let Some(session) = self.cx.state.sessions.of_client(&client).filter(kept) else {
            if self.cx.is_log_overloaded() {
                return self.close(connection);
            }
            if !self.parts.bindings.admits_session(subject, self.cx.state) {
                return self.refuse_session(connection);
            }
            let caller = Caller { connection, subject, call: None, makes_room: open.makes_room };
            match self.parts.latecomers.find_room(caller, client, bindings, &mut self.cx) {
                Room::None => return self.close(connection),
                Room::InPlaceOf(session) => self.evict_session(session),
                Room::Free => {}
            }
            self.parts.bindings.propose_session(subject);
            self.cx.proposals.push(Command::EnterGeneration, self.cx.now);
            self.cx.proposals.push(Command::Open(client, subject), self.cx.now);
            return self.wait(Query::Open { connection, open, returning: None, proposed_for: Some(subject) });
        };
        match bindings.get(session).and_then(|binding| binding.connection) {
            Some(other) if other != connection => self.close(other),
            // This one went round the log again, and a later one has overtaken it.
            Some(_) if bindings.get(session).is_some_and(|it| it.attempt > attempt) => return,
            _ => self.unbind(connection),
        }
        let last_call = self.parts.bindings.bind(session, connection, attempt, &self.cx);
        self.parts.bindings.set_detaches_overruns(session, open.detaches_overruns);
        let (shard, term) = (self.cx.shard.0, self.cx.term.number());
        let opened = Opened {
            shard,
            term,
            session: session.0,
            attempt,
            last_call,
            invites: open.holds > 0,
            end_hash: self.cx.state.summary.end_hash,
        };
        self.cx.local.clients.send(connection, event::Kind::Opened(opened));
        self.tell_placement(connection);
        let (Parts { bindings, holds, invitations, departures, .. }, cx) = (&mut *self.parts, &mut self.cx);
        departures.acquit(session, Bound::Excluded(open.frozen_up_to), u64::MAX, cx);
        // The session would otherwise learn only that these loans are over, and take that for the ordinary end.
        holds
            .loans_mut()
            .take_overruns(session, |token| cx.interrupt(connection, token, Some(Code::LoanOverrun)));
        invitations.begin_deferral(session, connection, open.holds, holds, bindings, cx);
    }

    /// Turns away a client whose subject has no room for another session. The client tries again until its deadline.
    #[cold]
    fn refuse_session(&mut self, connection: ConnectionId) {
        self.cx.local.counters.shed += 1;
        if self.parts.bindings.note_refusal() {
            let grants = self.cx.local.clients.all.get(&connection).and_then(|it| it.grants.as_deref());
            tracing::warn!(
                shard = self.cx.shard.0,
                subject = grants.map(|grants| grants.subject.as_str()),
                "a new client has no room for its session; reuse clients, or raise --max-session-bytes"
            );
        }
        self.close(connection);
    }

    /// Closes a connection whose client shares its session with a copy of itself. None of its unanswered calls is
    /// refused, because some of them may have been made before the copy was, and may have taken effect.
    #[cold]
    pub(in crate::leader) fn dismiss_copy(&mut self, connection: ConnectionId) {
        self.unbind(connection);
        self.cx.local.clients.dismiss(connection, Code::ClientCopied.into());
    }

    /// The shard has begun to move. Its clients get no description until all moves are over, and must
    /// be connected to its new nodes before one of those is elected.
    pub fn began_to_move(&mut self) {
        self.parts.bindings.connections().into_iter().for_each(|connection| self.tell_placement(connection));
    }

    fn tell_placement(&mut self, to: ConnectionId) {
        let known =
            self.cx.local.clients.all.get(&to).map_or(0, |connection| connection.shared.cluster_version());
        if let Some(shard) =
            self.cx.newest_cluster().shard(self.cx.shard).filter(|shard| shard.moved_version > known)
        {
            let placed = Placed { shard: shard.id, nodes: shard.all_node_ids().map(|node| node.0).collect() };
            self.cx.local.clients.send(to, event::Kind::Placed(placed));
        }
    }

    /// Ends a connection's holds and follows here. Their tokens stay good.
    pub fn unbind(&mut self, connection: ConnectionId) {
        let (Parts { bindings, holds, follows, pages, invitations, pools, .. }, cx) =
            (&mut *self.parts, &mut self.cx);
        let Some(session) = bindings.unbind(connection, cx.now) else { return };
        pools.remove_members_of(connection);
        holds.loans_mut().stragglers.forget(connection);
        follows.end_all_of(connection, cx);
        invitations.interrupt_deferral(session, bindings, cx);
        holds.end_all_of(connection, cx, |Hold { slot, token, .. }, holds, cx| {
            if cx.state.table.may_have_unread(slot) {
                invitations.name_later(session, token, bindings, cx);
            }
            if !pools.is_empty() {
                pools.reconsider(slot, &cx.state.record(slot), Holders { holds, bindings, invitations }, cx);
            }
        });
        pages.end_all_of(connection, cx);
    }

    /// Ends a session now, even if its client is connected.
    fn evict_session(&mut self, session: SessionId) {
        if self.parts.bindings.begin_forgetting(session) {
            if let Some(connection) = self.parts.bindings.get(session).and_then(|binding| binding.connection)
            {
                self.close(connection);
            }
            self.cx.proposals.push(Command::Forget(session), self.cx.now);
            self.cx.local.counters.sessions_forgotten += 1;
        }
    }
}
