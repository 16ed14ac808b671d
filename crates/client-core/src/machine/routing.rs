//! Keeps each session that is needed open at its shard's leader.
//!
//! Failover is driven by news: the client is connected to all of a shard's nodes, and follows the
//! winner's `route` the moment that it arrives. Asking the nodes in turn is only the fallback.

use std::sync::Arc;
use std::time::Duration;

use runnel_proto::wire::{self, Cluster, Route, request};
use runnel_proto::{Code, Error, NodeId, ShardId};

use super::{Leader, Location, Machine, Stats};
use crate::agenda::{ConnectionId, Timer};
use crate::call::Call;
use crate::channel::Channel;
use crate::connection::Haste;
use crate::member::Terms;
use crate::session::{Session, State};
use crate::time::Instant;

/// The pause after a node refuses to open a shard. It doubles with each refusal, up to the longest.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);
/// A node that answers pings but not an `Open` is given up after this long. The answer may be queued behind a backlog on a
/// narrow link, so the patience doubles each time, up to so often.
const OPEN_PATIENCE: Duration = Duration::from_secs(3);
const MAX_DOUBLINGS: u32 = 4;

pub(super) const REMOVED: &str = "it has been removed from the cluster";

impl Machine {
    /// The newest description of the cluster that the client has been given.
    pub fn cluster(&self) -> Option<&Arc<Cluster>> {
        self.cluster.as_ref()
    }

    /// Where a channel lives, as far as the client knows. `None` until a node has welcomed it.
    pub fn locate(&self, channel: &Channel) -> Option<Location> {
        let cluster = self.cluster.as_ref()?;
        let shard = cluster.shard_of(&channel.topic, &channel.name)?;
        let leader =
            self.leaders.get(&shard).map(|leader| leader.node).filter(|&node| !cluster.has_removed(node));
        Some(Location { shard, leader, nodes: cluster.shard(shard)?.node_ids().collect() })
    }

    /// The client's counters. This takes time in proportion to the unanswered calls.
    pub fn stats(&self) -> Stats {
        let calls_in_flight = self.sessions.values().map(|session| session.calls_in_flight()).sum();
        Stats {
            reconnects: self.connections.reconnects,
            retries: self.retries_before_closing
                + self.sessions.values().map(|session| session.retries).sum::<u64>(),
            queued_calls: self.queued.calls - calls_in_flight,
            calls_in_flight,
        }
    }

    /// Opening costs the shard's leader some work, so it waits until there is a reason. A quiet writer is one, since it
    /// [fails](Self::fail_writers) if its shard forgets the client.
    pub(super) fn is_needed(&self, session: &Session) -> bool {
        session.is_in_use() || session.has_served_writers && !self.writers.is_empty()
    }

    pub(super) fn learn_cluster(&mut self, now: Instant, cluster: Arc<Cluster>) {
        if self
            .cluster
            .as_ref()
            .is_some_and(|known| known.version >= cluster.version && !cluster.is_other_view_of(known))
        {
            return;
        }
        let used = self.sessions.iter().filter_map(|(shard, _)| cluster.shard(shard));
        for node in used.flat_map(wire::Shard::all_node_ids) {
            self.connections.want(node, &cluster, &mut self.agenda);
        }
        let removed = self.connections.forget_removed(&cluster, &mut self.agenda);
        self.adopt_shards(now, cluster);
        for id in removed {
            self.handle_disconnected(now, id, REMOVED);
        }
        // A shard none of whose nodes could be reached may have moved to some that are connected already.
        for shard in self.shards_where(|session| session.state() == State::Closed) {
            self.seek_if_idle(now, shard);
        }
        self.spread_members(now);
    }

    /// A difference builds on what its connection has given, so it applies unless the client is further already.
    pub(super) fn learn_diff(&mut self, now: Instant, diff: &wire::ClusterDiff) {
        if let Some(known) = self.cluster.as_ref().filter(|known| known.can_apply(diff)) {
            let mut cluster = Cluster::clone(known);
            cluster.apply(diff);
            self.learn_cluster(now, cluster.into());
        }
    }

    pub(super) fn learn_route(&mut self, now: Instant, route: Route) {
        let (shard, node) = (ShardId(route.shard), NodeId(route.leader));
        if route.leader == 0 || self.leaders.get(&shard).is_some_and(|known| known.term >= route.term) {
            return;
        }
        self.leaders.insert(shard, Leader { term: route.term, node });
        if let Some(session) = self.sessions.get_mut(&shard) {
            (session.search.refusals, session.search.silences) = (0, 0);
            if let Some(cluster) = &self.cluster {
                self.connections.connect_to_leader(node, cluster, &mut self.agenda);
            }
            self.seek_leader(now, shard, node);
        }
    }

    /// A node says that it leads. That is news even in a term that the client knows of: the node may have
    /// called off a handover, and the client be waiting for the successor that never came.
    pub(super) fn handle_route(&mut self, now: Instant, route: Route) {
        let (shard, node) = (ShardId(route.shard), NodeId(route.leader));
        if self.leaders.get(&shard).is_some_and(|known| known.term == route.term && known.node == node)
            && self.sessions.get(&shard).is_some_and(|session| !matches!(session.state(), State::Open(_)))
        {
            self.seek_leader(now, shard, node);
        } else {
            self.learn_route(now, route);
        }
    }

    /// A node that the description lacks comes with the one that has been offered.
    pub(super) fn handle_placed(&mut self, placed: &wire::Placed) {
        if let Some(cluster) = &self.cluster {
            placed
                .nodes
                .iter()
                .for_each(|&node| self.connections.want(NodeId(node), cluster, &mut self.agenda));
        }
    }

    pub(super) fn connect_now(&mut self, node: NodeId) {
        if let Some(cluster) = &self.cluster {
            self.connections.connect_now(node, cluster, &mut self.agenda);
        }
    }

    /// A node has become reachable, which may be what some sessions were waiting for.
    pub(super) fn seek_with(&mut self, now: Instant, node: NodeId) {
        for shard in self.shards_where(|session| !matches!(session.state(), State::Open(_))) {
            if self.leaders.get(&shard).is_some_and(|leader| leader.node == node) {
                self.seek_leader(now, shard, node);
            } else {
                self.seek_if_idle(now, shard);
            }
        }
    }

    /// Starts the search for a shard's leader, unless it is under way or over.
    pub(super) fn seek_if_idle(&mut self, now: Instant, shard: ShardId) {
        let session = self.session(shard);
        if session.state() == State::Closed && session.search.timer.is_none() {
            self.seek(now, shard);
        }
    }

    /// The pause after a refusal is over, or the patience for an `Opened`.
    pub(super) fn seek_again(&mut self, now: Instant, shard: ShardId) {
        let session = self.session(shard);
        session.search.doubt |= session.is_opening();
        session.search.silences += u32::from(session.is_opening());
        self.seek(now, shard);
    }

    /// The client itself has been paused, so this much of each wait for an `Opened` is not the node's fault.
    pub(super) fn excuse_pause(&mut self, pause: Duration) {
        for shard in self.shards_where(Session::is_opening) {
            let later = self.session(shard).search.timer.map(|at| at + pause);
            self.set_seek_timer(shard, later);
        }
    }

    /// Closes the session, and if it is needed, opens it at the likeliest node that is connected. With
    /// none connected, the search goes on at the next `Welcome`.
    pub(super) fn seek(&mut self, now: Instant, shard: ShardId) {
        self.session(shard).close();
        self.set_seek_timer(shard, None);
        if self.is_needed(&self.sessions[&shard])
            && let Some(id) = self.likeliest(shard)
        {
            let is_neglected = |(&loan, terms): (_, &Terms)| terms.is_neglected(now).then_some(loan);
            for loan in self.loans.iter().filter_map(is_neglected).collect::<Vec<_>>() {
                self.note_neglect(now, loan);
            }
            let open = self.session(shard).start_opening(shard, id);
            let connection = self.connections.get_mut(id).expect("it has just been named");
            connection.send(request::Kind::Open(open), &mut self.agenda);
            let doublings = self.session(shard).search.silences.min(MAX_DOUBLINGS);
            self.set_seek_timer(shard, Some(now + OPEN_PATIENCE * (1 << doublings)));
        }
    }

    pub(super) fn handle_opened(
        &mut self,
        now: Instant,
        id: ConnectionId,
        node: NodeId,
        opened: wire::Opened,
    ) {
        let shard = ShardId(opened.shard);
        if !self.sessions.get(&shard).is_some_and(|session| session.expects(id, &opened)) {
            return;
        }
        if self.session(shard).is_used_by_a_copy(&opened) {
            return self.start_afresh(now);
        }
        if self.leaders.get(&shard).is_some_and(|known| known.term > opened.term) {
            // It has been replaced, and does not know yet.
            return self.pause(now, shard, false);
        }
        self.leaders.insert(shard, Leader { term: opened.term, node });
        if self.is_unknown_split(shard, opened.end_hash) {
            if !self.learn_split(now, shard, opened.end_hash) {
                let connection = self.connections.get_mut(id).expect("it has just answered");
                connection.send(request::Kind::Cluster(wire::Empty {}), &mut self.agenda);
                self.pause(now, shard, false);
            }
            return;
        }
        self.set_seek_timer(shard, None);
        let session = self.session(shard);
        (session.search.doubt, session.search.refusals, session.search.silences) = (false, 0, 0);
        let forgotten = session.open(now, id, &opened);
        let holds = session.holds.all();
        if forgotten {
            self.give_up_where(shard, Code::SessionForgotten, Call::may_have_taken_effect);
            self.fail_writers(|machine, channel| machine.locate(channel).is_some_and(|it| it.shard == shard));
            self.release_sends(now, shard);
            let reason = "the client was away for so long that the hold has ended; attach again";
            holds.into_iter().for_each(|hold| self.lose(hold, Error::new(Code::SessionForgotten, reason)));
        } else if opened.invites {
            self.defer_idle_holds(now, shard, holds);
        } else {
            holds.into_iter().for_each(|hold| self.regain(now, hold));
        }
        self.rejoin_all(now, shard);
        self.enlist(shard, Haste::Now);
    }

    pub(super) fn handle_closed(&mut self, now: Instant, id: ConnectionId, route: Route) {
        let shard = ShardId(route.shard);
        if self.sessions.get(&shard).and_then(Session::connection) == Some(id) {
            let is_current = self.leaders.get(&shard).is_none_or(|known| route.term >= known.term);
            self.pause(now, shard, route.leader == 0 || !is_current);
        }
        self.learn_route(now, route);
    }

    /// Goes to the known leader, unless an `Open` is already on its way there.
    fn seek_leader(&mut self, now: Instant, shard: ShardId, leader: NodeId) {
        let opening_there = self.connections.welcomed(leader).map(State::Opening);
        let session = self.session(shard);
        session.search.doubt = false;
        if opening_there != Some(session.state()) {
            self.seek(now, shard);
        }
    }

    /// The known leader's connection, or else that of the shard's next node in turn.
    fn likeliest(&mut self, shard: ShardId) -> Option<ConnectionId> {
        let cluster = self.cluster.as_ref()?;
        let nodes: Vec<NodeId> = cluster.shard(shard)?.all_node_ids().collect();
        let leader = self.leaders.get(&shard).map(|leader| leader.node);
        for node in leader.into_iter().chain(nodes.iter().copied()) {
            self.connections.want(node, cluster, &mut self.agenda);
        }
        let search = &mut self.sessions.get_mut(&shard)?.search;
        leader.filter(|_| !search.doubt).and_then(|leader| self.connections.welcomed(leader)).or_else(|| {
            (0..nodes.len()).find_map(|_| {
                let turn = search.turn % nodes.len();
                search.turn = turn + 1;
                self.connections.welcomed(nodes[turn])
            })
        })
    }

    fn pause(&mut self, now: Instant, shard: ShardId, doubt: bool) {
        let session = self.session(shard);
        session.close();
        let search = &mut session.search;
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(search.refusals)).min(LONGEST_PAUSE);
        (search.doubt, search.refusals) = (doubt, search.refusals.saturating_add(1));
        self.set_seek_timer(shard, Some(now + pause));
    }

    pub(super) fn set_seek_timer(&mut self, shard: ShardId, at: Option<Instant>) {
        if let Some(earlier) = std::mem::replace(&mut self.session(shard).search.timer, at) {
            self.agenda.cancel(earlier, Timer::Seek(shard));
        }
        if let Some(at) = at {
            self.agenda.set(at, Timer::Seek(shard));
        }
    }
}
