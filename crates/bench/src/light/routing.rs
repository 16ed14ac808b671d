//! Keeps each agent connected to every member, and each of its sessions open at the shard's leader.
//!
//! This is "Finding a channel's leader" and "Sessions" of `docs/reference/protocol.md`, with two simplifications: a
//! thread's agents share what they learn of members and leaders, and none of them uses a relay.
//!
//! Every agent has a session in every shard, and a shard closes all of them when it splits. So the lower half's
//! next `Opened` is enough to learn of each split, and descriptions serve only to name the new shards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use mio::{Events, Poll, Token};
use runnel_proto::wire::{Cluster, Empty, Hello, Open, Opened, Route, event, request};
use runnel_proto::{Code, NodeId, ShardId};

use super::connection::Connection;
use crate::stage::Stage;
use crate::time::Moment;
use crate::traffic::Share;

const REDIAL_AFTER: Duration = Duration::from_millis(200);
/// A connection that has been silent for so long is pinged.
const PING_AFTER: Duration = Duration::from_secs(1);
/// How long a node may leave a `Hello`, a ping or an `Open` unanswered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause before a session that was closed tries another node.
const REOPEN_AFTER: Duration = Duration::from_millis(50);
const READ_BYTES: usize = 256 << 10;

runnel_proto::id! {
    /// One agent's session in one shard. They are numbered from 0 by shard and then by agent, so a split adds to the end.
    SessionId(u32)
}

/// One agent's way to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId {
    agent: u32,
    node: NodeId,
}

impl LinkId {
    pub fn agent(self) -> usize {
        self.agent as usize
    }

    pub fn node(self) -> NodeId {
        self.node
    }
}

/// What an event has done to the sessions.
pub enum Change {
    /// If `invites`, the leader will invite the session's holds to reattach.
    Opened { session: SessionId, invites: bool },
    /// Each agent has a new session in each of `children`, and none of those or of the parent's is open.
    Split { parent: ShardId, children: Vec<ShardId> },
}

struct Link {
    id: LinkId,
    connection: Option<Connection>,
    is_welcomed: bool,
    /// A `Hello` or a ping has brought no bytes yet.
    awaits_bytes: bool,
    /// When to dial, to ping, or to give the connection up.
    due: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The shard's split is not known to have happened, though that of a shard with a higher id is.
    Pending,
    Closed {
        retry_at: Moment,
    },
    Opening {
        link: LinkId,
        timeout: Moment,
    },
    Open {
        link: LinkId,
    },
}

/// Where a session is open.
#[derive(Clone, Copy, Debug)]
struct Binding {
    state: State,
    /// The highest term in which it has been open.
    term: u64,
    /// The shard's own number for the session.
    session: Option<u64>,
    attempt: u64,
    /// Attempts since it was last open, or a leader was last announced.
    failures: usize,
    holds: u32,
}

impl Binding {
    const PENDING: Binding =
        Binding { state: State::Pending, term: 0, session: None, attempt: 0, failures: 0, holds: 0 };

    fn link(&self) -> Option<LinkId> {
        match self.state {
            State::Pending | State::Closed { .. } => None,
            State::Opening { link, .. } | State::Open { link } => Some(link),
        }
    }
}

pub struct Routing {
    stage: Arc<Stage>,
    cluster: Cluster,
    poll: Poll,
    events: Events,
    scratch: Vec<u8>,
    /// By agent.
    hellos: Vec<Hello>,
    /// By node and then by agent, so that a new member adds to the end.
    links: Vec<Link>,
    /// The shards that have channels, by their first hashes.
    owners: BTreeMap<u32, ShardId>,
    /// By shard.
    routes: Vec<Route>,
    /// By [`SessionId`].
    bindings: Vec<Binding>,
}

impl Routing {
    pub fn new(stage: Arc<Stage>, share: Share) -> Result<Routing> {
        let hello = |number: u64| Hello {
            client: Bytes::copy_from_slice(&rand::random::<[u8; 16]>()),
            name: format!("agent-{number}"),
            cluster_id: stage.description.id,
            access_token: stage.access.token(number as usize).unwrap_or_default().to_owned(),
            unpacks: true,
            ..Hello::default()
        };
        let hellos: Vec<Hello> = share.items(stage.scenario.agents as u64).map(hello).collect();
        let description = stage.description.clone();
        let mut routing = Routing {
            cluster: Cluster::clone(&stage.description),
            poll: Poll::new()?,
            events: Events::with_capacity(hellos.len() * stage.description.members.len()),
            scratch: vec![0; READ_BYTES],
            links: vec![],
            owners: BTreeMap::new(),
            routes: vec![Route::default()],
            bindings: vec![],
            hellos,
            stage,
        };
        for (shard, hashes) in description.hash_ranges() {
            routing.add_shard(shard, hashes.start as u32);
        }
        Ok(routing)
    }

    pub fn agents(&self) -> usize {
        self.hellos.len()
    }

    pub fn sessions(&self) -> impl Iterator<Item = SessionId> + use<> {
        (0..self.bindings.len() as u32).map(SessionId)
    }

    /// The shard is not the control group.
    pub fn session(&self, agent: usize, shard: ShardId) -> SessionId {
        SessionId((shard.0 - 1) * self.agents() as u32 + agent as u32)
    }

    pub fn agent_of(&self, session: SessionId) -> usize {
        session.0 as usize % self.agents()
    }

    pub fn shard_of(&self, session: SessionId) -> ShardId {
        ShardId(session.0 / self.agents() as u32 + 1)
    }

    /// The shard that has a channel's hash, after all the splits that are known.
    pub fn owner_of(&self, hash: u32) -> ShardId {
        *self.owners.range(..=hash).next_back().expect("every hash has a shard").1
    }

    pub fn is_open(&self, session: SessionId) -> bool {
        matches!(self.bindings[session.0 as usize].state, State::Open { .. })
    }

    /// The node at which a session is open or being opened.
    pub fn node_of(&self, session: SessionId) -> Option<NodeId> {
        Some(self.bindings[session.0 as usize].link()?.node)
    }

    /// The session to which a shard's event on this link belongs. `None` if the event is to be ignored.
    pub fn open_session(&self, link: LinkId, shard: u32) -> Option<SessionId> {
        self.session_on(link, shard).filter(|&session| self.is_open(session))
    }

    /// All sessions of the link's agent, each with whether it uses that link.
    pub fn sessions_beside(&self, link: LinkId) -> impl Iterator<Item = (SessionId, bool)> {
        let sessions = (1..=self.shards()).map(move |shard| self.session(link.agent(), ShardId(shard)));
        sessions.map(move |session| (session, self.bindings[session.0 as usize].link() == Some(link)))
    }

    /// Notes how many holds a session has, for `Open.holds`.
    pub fn set_holds(&mut self, session: SessionId, holds: usize) {
        self.bindings[session.0 as usize].holds = holds as u32;
    }

    /// Sends a request where the session is open. It is dropped if there is no such place.
    pub fn push(&mut self, session: SessionId, request: request::Kind) {
        if let State::Open { link } = self.bindings[session.0 as usize].state {
            self.push_on(link, request);
        }
    }

    pub fn flush(&mut self, now: Moment) {
        for index in 0..self.links.len() {
            if self.links[index].connection.as_mut().is_some_and(|connection| connection.flush(now).is_err())
            {
                self.disconnect(self.links[index].id, now);
            }
        }
    }

    /// The links on which something has arrived, each with whether the node has closed it.
    pub fn readable(&mut self) -> Result<Vec<(LinkId, bool)>> {
        self.poll.poll(&mut self.events, Some(Duration::ZERO))?;
        Ok(self.events.iter().map(|event| (self.links[event.token().0].id, event.is_read_closed())).collect())
    }

    /// Reads a link's socket. If this returns false, take its frames and then [`Self::disconnect`] it.
    pub fn fill(&mut self, link: LinkId, now: Moment) -> bool {
        let index = self.index(link);
        let link = &mut self.links[index];
        if link.is_welcomed {
            (link.awaits_bytes, link.due) = (false, now + PING_AFTER);
        }
        link.connection.as_mut().is_some_and(|connection| connection.fill(&mut self.scratch).is_ok())
    }

    pub fn next_frame(&mut self, link: LinkId) -> Result<Option<Bytes>> {
        Ok(self.link(link).connection.as_mut().map_or(Ok(None), Connection::next_frame)?)
    }

    pub fn disconnect(&mut self, id: LinkId, now: Moment) {
        let link = self.link(id);
        (link.connection, link.is_welcomed, link.due) = (None, false, now + REDIAL_AFTER);
        (1..=self.shards()).for_each(|shard| self.close(id, shard, now));
    }

    /// Takes an event that is not about a call or a hold.
    pub fn on_event(&mut self, link: LinkId, event: event::Kind, now: Moment) -> Result<Option<Change>> {
        match event {
            event::Kind::Opened(opened) => return self.on_opened(link, opened, now),
            event::Kind::Closed(route) => {
                self.close(link, route.shard, now);
                self.learn_route(route, false, now);
            }
            event::Kind::Route(route) => self.learn_route(route, true, now),
            event::Kind::Welcome(welcome) => {
                // An address can pass to a new node. Such a connection is left to time out.
                let state = self.link(link);
                (state.is_welcomed, state.awaits_bytes) =
                    (welcome.node == link.node.0, welcome.node != link.node.0);
                if let Some(cluster) = welcome.cluster {
                    self.learn_cluster(cluster);
                }
                for route in welcome.routes {
                    self.learn_route(route, false, now);
                }
            }
            event::Kind::Spacing(micros) => {
                if let Some(connection) = &mut self.link(link).connection {
                    connection.spacing.set_slot(Duration::from_micros(micros.into()));
                }
            }
            event::Kind::Cluster(cluster) => self.learn_cluster(cluster),
            event::Kind::Newest(version) if version > self.cluster.version => {
                self.push_on(link, request::Kind::Cluster(Empty {}));
            }
            event::Kind::Placed(placed) => {
                if let Some(shard) = self.cluster.shards.iter_mut().find(|shard| shard.id == placed.shard) {
                    shard.nodes = placed.nodes;
                }
            }
            event::Kind::Fatal(error)
                if !matches!(error.code(), Code::Overloaded | Code::Unavailable | Code::LimitReached) =>
            {
                bail!("node {} has turned an agent away: {error}", link.node)
            }
            _ => {}
        }
        Ok(None)
    }

    /// Dials, pings, gives up and opens whatever is due.
    pub fn on_timer(&mut self, now: Moment) {
        let agents = self.agents();
        let last_node = self.cluster.members.iter().map(|member| member.id).max().unwrap_or(0);
        for index in self.links.len()..last_node as usize * agents {
            let id = LinkId { agent: (index % agents) as u32, node: NodeId((index / agents) as u32 + 1) };
            self.links.push(Link { id, connection: None, is_welcomed: false, awaits_bytes: false, due: now });
        }
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            let id = link.id;
            match &mut link.connection {
                _ if now < link.due => {}
                None => self.dial(id, now),
                Some(_) if link.awaits_bytes => self.disconnect(id, now),
                Some(connection) => {
                    connection.push(request::Kind::Ping(Empty {}));
                    (link.awaits_bytes, link.due) = (true, now + ANSWER_TIMEOUT);
                }
            }
        }
        for session in self.sessions() {
            if let State::Closed { retry_at: due } | State::Opening { timeout: due, .. } =
                self.bindings[session.0 as usize].state
                && due <= now
            {
                self.open(session, now);
            }
        }
    }

    fn dial(&mut self, id: LinkId, now: Moment) {
        let (tls, token) = (self.stage.access.tls.as_ref(), Token(self.index(id)));
        let member = self.cluster.member(id.node);
        let connection =
            member.and_then(|it| Connection::dial(&it.address, tls, self.poll.registry(), token).ok());
        let link = self.link(id);
        link.due = now + if connection.is_some() { ANSWER_TIMEOUT } else { REDIAL_AFTER };
        (link.connection, link.awaits_bytes) = (connection, true);
        let hello = Hello { cluster_version: self.cluster.version, ..self.hellos[id.agent as usize].clone() };
        self.push_on(id, request::Kind::Hello(hello));
    }

    /// Every other attempt goes to the last known leader, and the rest to the shard's nodes in turn.
    fn open(&mut self, session: SessionId, now: Moment) {
        let (agent, shard) = (self.agent_of(session) as u32, self.shard_of(session));
        let failures = self.bindings[session.0 as usize].failures;
        let is_usable = |link: &LinkId| {
            link.node.0 > 0 && self.links.get(self.index(*link)).is_some_and(|it| it.is_welcomed)
        };
        let leader = LinkId { agent, node: NodeId(self.routes[shard.0 as usize].leader) };
        let link = Some(leader).filter(|link| failures.is_multiple_of(2) && is_usable(link)).or_else(|| {
            let nodes = self.cluster.shard(shard)?.all_node_ids();
            let usable: Vec<LinkId> = nodes.map(|node| LinkId { agent, node }).filter(is_usable).collect();
            Some(usable[(failures / 2).checked_rem(usable.len())?])
        });
        let binding = &mut self.bindings[session.0 as usize];
        let Some(link) = link else {
            binding.state = State::Closed { retry_at: now + REOPEN_AFTER };
            return;
        };
        binding.failures += 1;
        binding.attempt += 1;
        binding.state = State::Opening { link, timeout: now + ANSWER_TIMEOUT };
        let Binding { term, attempt, holds, .. } = *binding;
        self.push_on(
            link,
            request::Kind::Open(Open { shard: shard.0, term, attempt, holds, ..Open::default() }),
        );
    }

    fn on_opened(&mut self, link: LinkId, opened: Opened, now: Moment) -> Result<Option<Change>> {
        let Opened { shard, term, .. } = opened;
        let Some(session) = self.session_on(link, shard) else { return Ok(None) };
        if opened.attempt != self.bindings[session.0 as usize].attempt {
            return Ok(None);
        }
        if term < self.routes[shard as usize].term {
            self.close(link, shard, now);
            return Ok(None);
        }
        if opened.end_hash != 0 && self.owner_of(opened.end_hash) == ShardId(shard) {
            return Ok(self.on_split(link, ShardId(shard), opened.end_hash, now));
        }
        let binding = &mut self.bindings[session.0 as usize];
        let is_remembered = *binding.session.get_or_insert(opened.session) == opened.session;
        ensure!(
            is_remembered,
            "shard {shard} has forgotten an agent's session, so its calls can't be checked"
        );
        (binding.state, binding.term, binding.failures) = (State::Open { link }, term, 0);
        self.learn_route(Route { shard, term, leader: link.node.0 }, false, now);
        Ok(Some(Change::Opened { session, invites: opened.invites }))
    }

    /// Forks every agent's session in a shard whose hashes now end at `end_hash`. If the description is too old to
    /// name the new shards, this asks for a newer one instead, and the shard is opened again.
    fn on_split(&mut self, link: LinkId, parent: ShardId, end_hash: u32, now: Moment) -> Option<Change> {
        let children = self.cluster.children_of(parent).map(|child| (child.first_hash, ShardId(child.id)));
        let children: BTreeMap<u32, ShardId> =
            children.filter(|&(hash, _)| hash >= end_hash && self.owner_of(hash) == parent).collect();
        if !children.contains_key(&end_hash) {
            self.push_on(link, request::Kind::Cluster(Empty {}));
            self.close(link, parent.0, now);
            return None;
        }
        for (&first_hash, &child) in &children {
            self.add_shard(child, first_hash);
            for agent in 0..self.agents() {
                let (old, new) =
                    (self.session(agent, parent).0 as usize, self.session(agent, child).0 as usize);
                self.bindings[old].state = State::Closed { retry_at: now };
                self.bindings[old].failures = 0;
                self.bindings[new].session = self.bindings[old].session;
            }
        }
        Some(Change::Split { parent, children: children.into_values().collect() })
    }

    /// Gives a shard its hashes, and has each agent open a session there.
    fn add_shard(&mut self, shard: ShardId, first_hash: u32) {
        self.owners.insert(first_hash, shard);
        let shards = self.shards().max(shard.0) as usize;
        self.routes.resize(shards + 1, Route::default());
        self.bindings.resize(shards * self.agents(), Binding::PENDING);
        for agent in 0..self.agents() {
            let session = self.session(agent, shard);
            self.bindings[session.0 as usize].state = State::Closed { retry_at: Moment(0) };
        }
    }

    fn close(&mut self, link: LinkId, shard: u32, now: Moment) {
        if let Some(session) = self.session_on(link, shard) {
            self.bindings[session.0 as usize].state = State::Closed { retry_at: now + REOPEN_AFTER };
        }
    }

    /// A pushed route counts in the known term too, since its sender has called off a handover.
    fn learn_route(&mut self, route: Route, is_pushed: bool, now: Moment) {
        let Some(known) = self.routes.get_mut(route.shard as usize) else { return };
        let is_news = route.term > known.term || is_pushed && route.term == known.term;
        if route.shard == 0 || route.leader == 0 || !is_news {
            return;
        }
        *known = route;
        for agent in 0..self.agents() {
            let session = self.session(agent, ShardId(route.shard));
            let binding = &mut self.bindings[session.0 as usize];
            let is_on_course = match binding.state {
                State::Pending => true,
                State::Closed { .. } => false,
                State::Opening { link, .. } => link.node.0 == route.leader,
                State::Open { .. } => binding.term >= route.term,
            };
            if !is_on_course {
                binding.failures = 0;
                self.open(session, now);
            }
        }
    }

    fn learn_cluster(&mut self, cluster: Cluster) {
        if cluster.version > self.cluster.version {
            self.cluster = cluster;
        }
    }

    /// The agent's session in a shard, if it is open or being opened on this link.
    fn session_on(&self, link: LinkId, shard: u32) -> Option<SessionId> {
        let session =
            (1..=self.shards()).contains(&shard).then(|| self.session(link.agent as usize, ShardId(shard)));
        session.filter(|session| self.bindings[session.0 as usize].link() == Some(link))
    }

    fn push_on(&mut self, link: LinkId, request: request::Kind) {
        if let Some(connection) = &mut self.link(link).connection {
            connection.push(request);
        }
    }

    /// The highest id of a shard that has channels.
    fn shards(&self) -> u32 {
        self.routes.len() as u32 - 1
    }

    fn index(&self, link: LinkId) -> usize {
        (link.node.0 as usize - 1) * self.agents() + link.agent as usize
    }

    fn link(&mut self, link: LinkId) -> &mut Link {
        let index = self.index(link);
        &mut self.links[index]
    }
}
