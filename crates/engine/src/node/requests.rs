//! The node's dealings with clients as connections: greetings, status, and finding each request's shard.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use runnel_cluster::control::salvage::GENERATION_LEAP;
use runnel_model::channel::Evidence;
use runnel_model::cold::UNRESEALED_SHARDS;
use runnel_model::command::ClientId;
use runnel_model::config::{CLIENT_SILENCE, STALL};
use runnel_model::ids::{ConnectionId, SubjectId};
use runnel_model::time::Instant;
use runnel_proto::frame::Items;
use runnel_proto::grants::Grants;
use runnel_proto::limits::{MAX_FRAME_BYTES, NO_DESCRIPTION};
use runnel_proto::wire::replica_status::Repair;
use runnel_proto::wire::{
    Cluster, Empty, Hello, NodeStatus, PoolCensus, ReplicaStatus, Request, Topic, TopicCensus, Welcome,
    event, node_status, request,
};
use runnel_proto::{Code, Error, NodeId, ShardId};
use runnel_shard::context::Connection;
use runnel_shard::shard::Shard;

use super::relay::MAX_HOPS;
use super::{Node, guard};
use crate::worker::{Worker, shard_of_request};

/// The most that a status says of the unread topics of single shards, so that it fits in a frame.
const MAX_UNREAD_TOPICS_BYTES: usize = MAX_FRAME_BYTES / 3;
/// With more topics than this, a node's status leaves out those of which it has nothing to tell.
const MAX_TOPICS_IN_FULL: usize = 256;
/// Of a status or a renewal, in a connection's questions.
const HEAVY_QUESTION: u32 = 10;
/// A connection with holds is probed this long before it would be closed for its silence.
const PROBE_BEFORE_CLOSING: Duration = Duration::from_secs(3);
/// The detail of a survivor that the salvage's command has not reached.
const AWAITS_EPOCH: &str =
    "waiting, since a salvage has begun and has not reached this node; run `runnel cluster salvage` again";

impl Node {
    /// A client has connected, and sent its preamble.
    pub fn handle_connected(&mut self, id: ConnectionId) {
        let connection = Connection::default();
        connection.shared.heard_at.advance_to(self.now);
        self.workers.local_mut().clients.all.insert(id, connection);
    }

    /// Whether a connection's `Hello` has been accepted.
    pub fn is_welcomed(&self, id: ConnectionId) -> bool {
        self.workers.local().clients.all.get(&id).is_some_and(|connection| connection.client.is_some())
    }

    /// The subject of a connection's access token.
    pub fn subject_of(&self, id: ConnectionId) -> SubjectId {
        self.workers.local().clients.all.get(&id).map_or(SubjectId::NO_TOKEN, |connection| connection.subject)
    }

    /// A client's connection has ended, and with it its holds.
    pub fn handle_disconnected(&mut self, id: ConnectionId) {
        self.end_backup_of(id);
        self.open_requests_of(id);
        self.workers.iter_mut().for_each(|worker| worker.unbind(id, &self.view, self.now));
        self.workers.iter_mut().for_each(|worker| worker.local.clients.remove(id));
    }

    /// Lets the requests of a connection take effect that still wait in the workers' mail.
    fn open_requests_of(&mut self, id: ConnectionId) {
        self.workers.iter_mut().for_each(|worker| worker.open_requests_of(id, &self.view, self.now));
    }

    /// A client's connection has been closed from the other end, or has broken. If the client is a pool worker and
    /// does not come back, that counts as its death. The other end may be a relay that has failed, so there it counts
    /// only if the relay has said that its client hung up.
    pub fn handle_hung_up(&mut self, id: ConnectionId) {
        self.open_requests_of(id);
        let is_direct_and_open = |worker: &Worker| {
            worker
                .local
                .clients
                .all
                .get(&id)
                .is_some_and(|connection| !connection.is_relayed && !connection.closing)
        };
        if self.workers.iter().all(is_direct_and_open) {
            self.note_departure(id, Evidence::Certain);
        }
        self.handle_disconnected(id);
    }

    /// Takes a relay's word that the client of this connection has hung up.
    fn end_relayed(&mut self, id: ConnectionId) {
        self.note_departure(id, Evidence::Certain);
        self.dismiss(id, Error::new(Code::Unavailable, "the client has closed its connection to the relay"));
    }

    /// Takes a relay's report that a client has hung up in the middle of a frame, or has the driver pass it on. The driver
    /// does so only for a connection that it is relaying, so a stranger cannot make it dial.
    fn take_report(&mut self, id: ConnectionId, hello: &Hello, is_first_request: bool) {
        if is_first_request && let Some(relay) = self.relay_for(id, hello) {
            self.workers.local_mut().clients.all.get_mut(&id).expect("it has just sent this").relay =
                Some(Box::new(relay));
            return;
        }
        if let Some(relayed) = self.workers.local_mut().clients.by_relay_id.remove(&hello.hung_up_of) {
            self.end_relayed(relayed);
        }
        self.dismiss(id, Error::new(Code::Unavailable, "the relay's report has been taken"));
    }

    fn note_departure(&mut self, id: ConnectionId, evidence: Evidence) {
        self.workers.iter_mut().for_each(|worker| worker.note_departure(id, evidence, &self.view, self.now));
    }

    /// Whether a connection has no relay, or its relays have answered since then.
    fn is_own_silence(&self, id: ConnectionId, since: Instant) -> bool {
        let client = self.workers.local().clients.all.get(&id);
        client.is_some_and(|it| !it.is_relayed || it.shared.acknowledged_at.get() >= since)
    }

    /// Closes the connections that have been silent for too long. A loan's deadline may be longer than that.
    pub(super) fn close_silent_connections(&mut self) {
        let now = self.now;
        let due = self.workers.local().clients.all.iter().map(|(&id, it)| {
            (id, it.shared.heard_at.get() + CLIENT_SILENCE, it.shared.holds.get() > 0 || it.is_relayed)
        });
        for (id, due, needs_probe) in
            Vec::from_iter(due.filter(|&(_, due, _)| due <= now + PROBE_BEFORE_CLOSING))
        {
            if due <= now {
                if self.context().read().has_vanished(id) {
                    self.note_departure(id, Evidence::Doubtful);
                } else if self.is_own_silence(id, due - PROBE_BEFORE_CLOSING) {
                    // A proxy acknowledges for a machine that has vanished.
                    self.workers.iter_mut().for_each(|worker| worker.note_silence(id, &self.view, now));
                }
                self.dismiss(id, Error::new(Code::Unavailable, "the connection was silent for a minute"));
            } else if needs_probe {
                self.context().probe_client(id, due - PROBE_BEFORE_CLOSING);
            }
        }
    }

    /// Asks the driver, of each silent client that has been probed, whether its machine has acknowledged anything within
    /// the given time. Call this in each turn, before `step`. A driver that cannot tell says yes.
    pub fn check_probes(&mut self, is_acknowledged: impl FnMut(ConnectionId, Duration) -> bool) {
        self.context().check_probes(is_acknowledged);
    }

    /// Says how much of what was polled for a client the socket has yet to take.
    pub fn handle_backlog(&mut self, id: ConnectionId, bytes: usize) {
        if self.workers.local().clients.set_backlog(id, bytes).next().is_some() {
            self.workers.iter_mut().for_each(|worker| worker.local.clients.serve_again(id));
        }
    }

    /// Says whether clients together have left so much unread that the slow ones among them should be given less.
    pub fn handle_short_of_buffers(&mut self, is_short: bool) {
        self.workers.iter_mut().for_each(|worker| worker.local.clients.is_short = is_short);
    }

    /// The memory that is kept for requests which a client has given up, until it reads what it has been sent.
    pub fn stale_bytes(&self, id: ConnectionId) -> usize {
        self.workers.iter().map(|worker| worker.local.clients.stale_bytes(id)).sum()
    }

    /// Says whether clients' calls are waiting so long to be read that sends had better be refused.
    pub fn handle_behind(&mut self, is_behind: bool) {
        self.view.is_behind = is_behind;
    }

    /// Asks a client to keep fewer sends in flight.
    pub fn slow_down(&mut self, id: ConnectionId) {
        self.workers.first_mut().slow_down(id);
    }

    /// Tells a client why, and has its connection closed.
    pub fn dismiss(&mut self, id: ConnectionId, why: Error) {
        for worker in self.workers.iter_mut() {
            worker.unbind(id, &self.view, self.now);
            // The driver closes the connection after the first of these.
            worker.local.clients.dismiss(id, why.clone());
        }
    }

    /// Takes the first of a client's requests. If that is a send or a commit, it may take some more such calls with it.
    pub fn handle_requests(&mut self, id: ConnectionId, requests: &mut Items<Request>) -> Result<(), Error> {
        let has_taken = self.workers.count() == 1
            && requests.pass_plain_calls(|calls| {
                self.workers.first_mut().handle_plain_calls(id, calls, &self.view, self.now)
            });
        if !has_taken && let Some(request) = requests.next_request() {
            self.handle_request(id, request?);
        }
        Ok(())
    }

    /// Takes one request from a client.
    pub fn handle_request(&mut self, id: ConnectionId, request: Request) {
        if self.workers.count() > 1 {
            self.open_requests_of(id);
        }
        let worker = match shard_of_request(&request) {
            Some(shard) => self.workers.of_mut(shard),
            None => self.workers.first_mut(),
        };
        if let Some(request) = worker.handle_request(id, request, &self.view, self.now) {
            self.answer_request(id, request);
        }
    }

    /// Takes a request that concerns the connection or the node, and no shard's leader.
    fn answer_request(&mut self, id: ConnectionId, request: Request) {
        let Some(connection) =
            self.workers.local_mut().clients.all.get_mut(&id).filter(|connection| !connection.closing)
        else {
            return;
        };
        connection.shared.heard_at.advance_to(self.now);
        if let Some(relay) = &mut connection.relay {
            return relay.early.push(request);
        }
        let is_greeted = connection.client.is_some();
        // The client's access token may have expired since its `Hello`, so the secret id has to do instead.
        if let Some(request::Kind::Hello(hello)) = &request.kind
            && hello.hung_up_of != 0
        {
            let is_first_request = !is_greeted && connection.verifying.is_none();
            return self.take_report(id, hello, is_first_request);
        }
        if self.view.config.needs_tokens && !is_greeted {
            return self.challenge(id, request).unwrap_or_else(|error| self.dismiss(id, error));
        }
        if let Some(kind) = &request.kind
            && let Err(error) = guard::permit_request(connection, kind)
        {
            self.workers.local_mut().clients.forbidden += 1;
            return self.dismiss(id, error);
        }
        use request::Kind::{Renew, Salvage, Status, Vouch};
        if matches!(request.kind, Some(Status(_) | Vouch(_) | Salvage(_) | Renew(_)))
            && let Err(error) = self.context().charge(id, HEAVY_QUESTION)
        {
            return self.dismiss(id, error);
        }
        match request.kind {
            Some(request::Kind::Ping(_)) => {
                self.workers.local_mut().clients.send(id, event::Kind::Pong(Empty {}))
            }
            Some(request::Kind::Status(request)) => {
                if request.probe {
                    self.probe_shards();
                }
                self.send_status(id);
            }
            Some(request::Kind::Vouch(_)) => {
                if self.awaits_proof() {
                    tracing::warn!("an operator has vouched for this node's disk");
                    self.trust_disk();
                }
                self.witnessing.vouch(self.now);
                self.send_status(id);
            }
            Some(request::Kind::Salvage(order)) => match self.salvage(&order) {
                Ok(()) => self.send_status(id),
                Err(error) => self.dismiss(id, error),
            },
            Some(request::Kind::Hello(hello)) if !is_greeted => {
                self.greet(id, hello, None).unwrap_or_else(|error| self.dismiss(id, error));
            }
            Some(request::Kind::BackupStep(step)) if is_greeted => self.step_backup(id, step),
            Some(request::Kind::Renew(token)) if is_greeted => self.renew(id, token),
            Some(request::Kind::HungUp(_)) if is_greeted => self.end_relayed(id),
            Some(_) => {
                self.dismiss(id, Error::new(Code::BadRequest, "a connection must begin with one `Hello`"))
            }
            None => {
                self.dismiss(id, Error::new(Code::BadRequest, "this node does not know that kind of request"))
            }
        }
    }

    fn send_status(&mut self, id: ConnectionId) {
        let status = self.status();
        self.workers.local_mut().clients.send(id, event::Kind::Status(status));
    }

    /// Accepts a `Hello`. `verified` has the rights of its token, and the id that stands for this client and subject.
    pub(super) fn greet(
        &mut self,
        id: ConnectionId,
        hello: Hello,
        verified: Option<(Grants, ClientId)>,
    ) -> Result<(), Error> {
        let sent_client = guard::client_of(&hello)?;
        if let Some(relay) = self.relay_for(id, &hello) {
            self.workers.local_mut().clients.all.get_mut(&id).expect("it has just sent this").relay =
                Some(Box::new(relay));
            return Ok(());
        }
        let (grants, client) = verified.unzip();
        let client = client.unwrap_or(sent_client);
        let expires_in = grants.as_ref().map_or(0, |grants| self.watch_expiry(grants.expires_at));
        let cluster = &self.view.cluster;
        check_cluster(&hello, cluster)?;
        // What the client has of this version may have been given to another token.
        let hides_topics = grants.as_ref().is_some_and(Grants::hides_topics);
        let is_current = hello.cluster_version == cluster.version;
        let needs_topics = is_current && hides_topics && hello.takes_diffs;
        let needs_all =
            hello.cluster_version < cluster.version || is_current && hello.lacks_topics && !hides_topics;
        let welcome = Welcome {
            expires_in,
            node: self.view.node.0,
            cluster: needs_all.then(|| cluster.seen_by(grants.as_ref())),
            routes: self.workers.shards().map(Shard::route).filter(|route| route.leader != 0).collect(),
        };
        if let Some(connection) = self.workers.local_mut().clients.all.get_mut(&id) {
            if let Some(trail) = connection.shared.trail.get() {
                trail.greet(&hello);
            }
            (connection.client, connection.name) = (Some(client), hello.name);
            connection.grants = grants.map(Arc::new);
            connection.is_relayed = hello.relay_hops > 0;
            let relays = hello.relayed_by.iter().take(MAX_HOPS as usize).map(|&node| NodeId(node));
            connection.relays = relays.filter(|&node| node != self.view.node).collect();
            connection.shared.raise_cluster_version(hello.cluster_version.max(cluster.version));
            // A client that is ahead of a single node whose disk has gone back has a description of another history.
            connection.shared.set_unpacks(hello.unpacks);
            connection.shared.set_takes_diffs(hello.takes_diffs && hello.cluster_version <= cluster.version);
            if hello.relay_id != 0 {
                connection.relay_id = hello.relay_id;
                self.workers.local_mut().clients.by_relay_id.insert(hello.relay_id, id);
            }
        }
        self.workers.local_mut().clients.send(id, event::Kind::Welcome(welcome));
        if needs_topics {
            self.context().describe_since(id, hello.cluster_version);
        }
        self.tell_unheard_to(id);
        self.workers.mirror_connection(id);
        Ok(())
    }

    /// Counts and sizes of the driver's own, to be given out with the broker's.
    pub fn set_driver_counters(&mut self, counters: Vec<(&'static str, u64)>) {
        self.driver_counters = counters;
    }

    /// The driver's own timings, to be given out with the broker's.
    pub fn set_stages(&mut self, stages: BTreeMap<String, runnel_proto::wire::Timing>) {
        self.workers.local_mut().timings.stages = stages;
    }

    /// Says how long the disk took to write and sync a batch.
    pub fn record_sync(&mut self, took: Duration) {
        self.workers.local_mut().timings.sync.get_or_insert_default().record(took, 1);
    }

    /// How the node is, and why.
    pub fn status(&self) -> NodeStatus {
        let (behind, without_room) = (self.unbuilt_replicas(), self.replicas_without_room());
        let unknown = self.unknown_nodes().next().map_or(0, |node| node.0);
        let lacking = self.witnessing.lacking(self.now);
        let is_waiting = |replica: &&Shard| replica.repair_status() == Repair::Waiting;
        let unrepairable: Vec<ShardId> =
            self.workers.shards().filter(is_waiting).map(|it| it.shard).collect();
        let damaged = self.workers.shards().find(|replica| replica.is_damaged_beyond_repair());
        let incomplete = self.workers.shards().find(|replica| replica.missing_messages() > 0);
        let refuses_subjects = self.ledger().lock().is_refusing(self.now);
        let unled = self.unled_shards().first().copied();
        let (state, detail) = match behind {
            // Operators are told to vouch for nodes that are `waiting`, which would condemn this one's former disk.
            _ if let Some(shard) = unled => (node_status::State::CatchingUp, self.why_unbuilt(shard)),
            _ if !self.view.health.serving => (node_status::State::Waiting, self.why_waiting()),
            _ if !unrepairable.is_empty() => (node_status::State::CatchingUp, why_unrepaired(&unrepairable)),
            0 if unknown != 0 => (
                node_status::State::CatchingUp,
                format!(
                    "as a witness for node {unknown}, it must hear from that node or from all of its other witnesses"
                ),
            ),
            _ if without_room > 0 => (
                node_status::State::CatchingUp,
                format!(
                    "{without_room} replicas have no room on the disk to catch up; grow the disk or add a node"
                ),
            ),
            0 if self.view.health.nearly_full => (
                node_status::State::Serving,
                "the disk is nearly full, so a shard that cannot do without it refuses sends".into(),
            ),
            0 if let lagging @ 1.. = self.lagging_voters() => {
                (node_status::State::CatchingUp, format!("{lagging} replicas are seconds behind their leaders"))
            }
            0 if let Some(Shard { shard, .. }) = damaged => (
                node_status::State::Serving,
                format!("its copy of shard {shard} is damaged and is the only one, so calls that need what is damaged are refused"),
            ),
            0 if let Some(replica) = incomplete => (node_status::State::Serving, self.why_incomplete(replica)),
            0 if refuses_subjects => (
                node_status::State::Serving,
                "disks are getting short, so subjects that have stored their share are refused; the log names them".into(),
            ),
            0 if self.view.cluster.members.len() == 1 => {
                (node_status::State::Serving, "a single node keeps one copy of the data".into())
            }
            0 => (node_status::State::Serving, self.why_reluctant().unwrap_or_default().into()),
            _ => (
                node_status::State::CatchingUp,
                format!("{behind} replicas are being rebuilt from other nodes"),
            ),
        };
        let (state, detail) = match self.awaits_epoch {
            true => (node_status::State::Waiting, AWAITS_EPOCH.into()),
            false => (state, detail),
        };
        let detail = match state {
            _ if self.awaits_epoch => detail,
            node_status::State::Waiting if !self.witnessing.is_stranded(self.now) => detail,
            _ if lacking.is_empty() || unled.is_some() => detail,
            _ => self.why_unwitnessed(&lacking),
        };
        let detail = match self.awaits_first_run() && detail.contains("node vouch") {
            true => format!(
                "{detail}. But its data folder is empty, so vouch only if its former disk is gone for good"
            ),
            false => detail,
        };
        let sum = |size: fn(&Shard) -> usize| self.workers.shards().map(size).sum::<usize>() as u64;
        let now = self.now;
        let waits = self.workers.shards().filter_map(|replica| {
            Some(replica.leader()?.reads().longest_wait(&self.workers.of(replica.shard).local.jobs, now))
        });
        let read_wait = waits.max().unwrap_or_default();
        let erasure = self.erasure_status();
        let backup_age_seconds = match self.view.cluster.backed_up_at {
            0 | 1 => 0,
            time => 1 + self.view.clock.wall().saturating_sub(time) / 1_000,
        };
        let is_unresealed = |it: &&Shard| it.leader().is_some() && it.state.summary.may_have_single_keys();
        let sizes = [
            ("cached_channels", sum(|replica| replica.state.table.channels())),
            ("cached_bytes", sum(|replica| replica.state.table.bytes() as usize)),
            ("session_bytes", sum(|replica| replica.state.sessions.sums().total().bytes() as usize)),
            ("holds", sum(|replica| replica.leader().map_or(0, |leader| leader.hold_count()))),
            ("pool_members", sum(|replica| replica.leader().map_or(0, |leader| leader.pool_member_count()))),
            ("follows", sum(|replica| replica.leader().map_or(0, |leader| leader.follow_count()))),
            ("disk_nearly_full", self.view.health.nearly_full.into()),
            ("erasure_overdue", erasure.is_some_and(|it| it.is_overdue).into()),
            ("has_set_aside", erasure.is_some_and(|it| it.has_set_aside).into()),
            ("backup_age_seconds", backup_age_seconds),
            ("folder_backed_up", self.view.health.is_backed_up.into()),
            ("disk_short", self.view.health.subject_share.is_some().into()),
            ("refuses_subjects", refuses_subjects.into()),
            ("recent_bytes", sum(|replica| replica.state.recent.bytes())),
            ("waiting_reads", sum(|replica| replica.leader().map_or(0, |leader| leader.reads().len()))),
            ("read_wait_millis", read_wait.as_millis() as u64),
            ("reads_behind", (read_wait >= STALL).into()),
            ("disk_slow", (self.has_very_slow_syncs() || self.have_reads_suffered()).into()),
            ("disk_slower_than_peers", self.has_slower_syncs().into()),
            ("short_of_cpu", self.is_short_of_cpu().into()),
            ("led_calls_per_second", self.led_calls_per_second()),
            ("input_wait_micros", self.input_wait().as_micros() as u64),
            ("losing_packets", self.loses_packets().into()),
            ("disk_stalled", self.is_disk_stalled().into()),
            ("clock_error_seconds", self.view.clock.leap_millis().unsigned_abs().div_ceil(1_000)),
            ("lacking_witnesses", lacking.len() as u64),
            ("excused_witnesses", self.excused_witnesses() as u64),
            ("dispensable_witnesses", self.witnessing.dispensable().len() as u64),
            ("repairing_replicas", sum(|replica| replica.is_repairing().into())),
            ("unrepairable_replicas", sum(|replica| replica.is_damaged_beyond_repair().into())),
            ("missing_messages", self.workers.shards().map(Shard::missing_messages).sum()),
            ("replicas_without_room", without_room as u64),
            ("quota_refusals", self.ledger().lock().refusals),
            ("refused_tokens", self.workers.local().clients.refused_tokens),
            ("forbidden", self.workers.local().clients.forbidden),
            ("connections", self.workers.local().clients.all.len() as u64),
            (UNRESEALED_SHARDS, self.workers.shards().filter(is_unresealed).count() as u64),
        ];
        let counters = self
            .workers
            .local()
            .counters
            .named()
            .into_iter()
            .chain(sizes)
            .chain(self.driver_counters.iter().copied());
        let leaders = self.led().count();
        NodeStatus {
            node: self.view.node.0,
            disk: self.disk,
            timings: Some(self.workers.local().timings.clone()),
            state: state.into(),
            detail,
            cluster_version: self.view.cluster.version,
            replicas: self.workers.shards().map(|replica| self.replica_status(replica, leaders)).collect(),
            newest_format: self.view.config.newest_format,
            has_nothing_planned: self.has_nothing_planned(),
            peers: self.peer_statuses(),
            joiners: self.joiners.recent(self.now),
            erasure,
            pools: self.pool_census(),
            is_ready: self.is_ready(),
            http_address: self.view.config.http_address.clone(),
            place: self.view.config.place,
            first_place: self.view.config.first_place,
            powered_on_at: self.view.clock.powered_on_at,
            topics: self.led_topics(),
            counters: counters.map(|(name, count)| (name.to_owned(), count)).collect(),
        }
    }

    fn pool_census(&self) -> Vec<PoolCensus> {
        let mut census = BTreeMap::new();
        for leader in self.workers.shards().filter_map(Shard::leader) {
            leader.pools().add_to(&mut census);
        }
        let groups =
            self.view.cluster.topics.iter().flat_map(|it| it.groups.iter().map(move |group| (it, group)));
        let named = groups.filter_map(|(topic, group)| {
            let ids = (runnel_model::ids::TopicId(topic.id), runnel_model::ids::GroupId(group.id));
            Some(PoolCensus { topic: topic.name.clone(), group: group.name.clone(), ..census.remove(&ids)? })
        });
        named.collect()
    }

    /// What the shards that this node leads hold of each topic.
    fn led_topics(&self) -> Vec<TopicCensus> {
        let (topics, mut census) = (&self.view.cluster.topics, self.census(self.led()));
        if topics.len() <= MAX_TOPICS_IN_FULL {
            topics.iter().for_each(|topic| _ = census.entry(topic.id).or_insert_with(|| empty_census(topic)));
        }
        census.into_values().collect()
    }

    /// What some replicas hold, by topic. It leaves out the topics of which they hold nothing.
    fn census<'a>(&self, replicas: impl Iterator<Item = &'a Shard>) -> BTreeMap<u32, TopicCensus> {
        let mut census = BTreeMap::new();
        for summary in replicas.map(|replica| &replica.state.summary) {
            let now = self.time_to_count_at(summary);
            for eras in summary.topics.iter().filter(|eras| eras.stats.may_have_names(now)) {
                if let Some(topic) = self.view.cluster.topic_with_id(eras.topic().id) {
                    eras.stats.add_to(census.entry(topic.id).or_insert_with(|| empty_census(topic)), now);
                }
            }
        }
        census
    }

    fn replica_status(&self, replica: &Shard, leaders: usize) -> ReplicaStatus {
        let topics =
            replica.leader().into_iter().flat_map(|_| self.census([replica].into_iter()).into_values());
        ReplicaStatus {
            unread_topics: within_share(topics.filter(|topic| topic.unread_channels > 0).collect(), leaders),
            service: replica.service(self.read_context(replica)).into(),
            ..replica.status()
        }
    }

    /// The detail of a node whose `replica` lacks messages.
    fn why_incomplete(&self, replica: &Shard) -> String {
        let sources = Vec::from_iter(
            replica.possible_sources(self.read_context(replica)).iter().map(NodeId::to_string),
        );
        let outlook = match sources.is_empty() {
            true => "no node has an intact copy, so calls that need one are refused".to_owned(),
            false => format!(
                "these nodes may have an intact copy, and keep their replicas until they have given it: {}",
                sources.join(", ")
            ),
        };
        let (count, shard) = (replica.missing_messages(), replica.shard);
        format!(
            "{count} damaged messages of shard {shard} are missing here, and the log names a channel; {outlook}"
        )
    }

    fn why_unwitnessed(&self, lacking: &[NodeId]) -> String {
        let address = |&node| self.view.cluster.member(node).map_or("?", |member| &member.address);
        let is_empty = |node: &&NodeId| self.hears(**node) && self.view.peers.all[*node].is_provisional;
        let empty = lacking.iter().find(is_empty).map(address);
        let lacking = lacking.iter().map(address).collect::<Vec<_>>().join(" or ");
        let mut why = format!(
            "confirms no writes, because too few of its disk witnesses record them: bring back {lacking}"
        );
        if let Some(empty) = empty {
            why += &format!(
                ". {empty} runs on an empty folder, so start it on its former disk. Only if that is gone for good, run \
                 `runnel node vouch {empty}`"
            );
        }
        if !self.witnessing.is_stranded(self.now) {
            return why;
        }
        format!(
            "{why}. Its other witnesses were away, and don't count until then. If you are sure that this disk is the \
             node's latest, and that no copy of it will be restored, run `runnel node vouch {}`",
            address(&self.view.node),
        )
    }

    fn why_waiting(&self) -> String {
        let address = |node| self.view.cluster.member(node).map_or("?", |member| &member.address);
        if self.awaits_vouch() {
            return format!(
                "waiting, since this disk knows of no other node, and may be from before the cluster grew. If it has not \
                 grown, run `runnel node vouch {}`. If it is to stay a single node, start it with --alone",
                address(self.view.node),
            );
        }
        let awaited = self.witnessing.awaited();
        if awaited.is_empty() && self.witnessing.is_established() {
            return "waiting for another node's clock to agree with this one's; set the clocks, or start a third node".into();
        }
        if awaited.is_empty() {
            return "waiting for other nodes to record that this one has started".into();
        }
        let those = |have_answered| -> Vec<&str> {
            let those = awaited.iter().filter(|&&node| self.witnessing.has_answered(node) == have_answered);
            those.copied().map(address).collect()
        };
        let (silent, forgetful) = (those(false).join(" or "), those(true).join(" and "));
        let lost = format!("witnesses have lost what they knew of it ({forgetful})");
        let wait =
            format!("waiting to hear from {silent}, which may know that this disk is not the node's latest");
        let why = match (silent.is_empty(), forgetful.is_empty()) {
            (true, _) => format!("{}: {lost}", runnel_cluster::control::salvage::FORGOTTEN),
            (_, true) => wait,
            _ => format!("{wait}; other {lost}"),
        };
        format!(
            "{why}. If you are sure that it is, and has not been restored from a copy, run `runnel node vouch {}`",
            address(self.view.node),
        )
    }

    fn why_unbuilt(&self, shard: ShardId) -> String {
        let lead = match self.witnessing.awaited().is_empty() {
            true => "its data folder is empty",
            false => runnel_cluster::control::salvage::EMPTY_AND_UNANSWERED,
        };
        format!(
            "{lead}, and shard {shard} has no leader to rebuild it from. If the node's former disk can be had back, \
             start it on that. Otherwise bring back that shard's other nodes, or see `runnel cluster salvage`"
        )
    }
}

/// Refuses a client of another cluster, and one that has seen a salvage which this node has missed.
fn check_cluster(hello: &Hello, cluster: &Cluster) -> Result<(), Error> {
    let (theirs, ours) = (hello.cluster_id, cluster.id);
    if cluster.replaced_ids.contains(&theirs) {
        let message = format!(
            "a restore has replaced cluster {theirs:016x} with {ours:016x}, and has undone what came after its backup; \
             start the client again, with the new id if it was given one"
        );
        Err(Error { replaced_by: Some(ours), ..Error::new(Code::WrongCluster, message) })
    } else if theirs != 0 && theirs != ours {
        let message = format!(
            "the node belongs to another cluster, {ours:016x} and not {theirs:016x}; check the addresses and the id"
        );
        Err(Error::new(Code::WrongCluster, message))
    } else if (cluster.version + GENERATION_LEAP..NO_DESCRIPTION).contains(&hello.cluster_version) {
        Err(Error::new(Code::Unavailable, "the node has missed a salvage that the client has seen"))
    } else {
        Ok(())
    }
}

/// The detail of a node whose damaged replicas of these shards have been offered no good copy.
fn why_unrepaired(shards: &[ShardId]) -> String {
    let shards: Vec<String> = shards.iter().map(ShardId::to_string).collect();
    format!(
        "its replicas of these shards are damaged, and no node within reach has a good copy of all that they had: {}; \
         start the nodes that are down",
        shards.join(", ")
    )
}

fn empty_census(topic: &Topic) -> TopicCensus {
    TopicCensus { topic: topic.name.clone(), ..TopicCensus::default() }
}

/// One shard's unread topics, on a node that leads so many. If they do not all fit, those that have waited longest.
fn within_share(mut topics: Vec<TopicCensus>, leaders: usize) -> Vec<TopicCensus> {
    let share = MAX_UNREAD_TOPICS_BYTES / leaders.max(1);
    let size = |topic: &TopicCensus| prost::encoding::message::encoded_len(1, topic);
    let mut bytes: usize = topics.iter().map(size).sum();
    if bytes > share {
        topics.sort_by_key(|topic| std::cmp::Reverse(topic.oldest_unread_age));
    }
    while let Some(topic) = topics.pop_if(|_| bytes > share) {
        bytes -= size(&topic);
    }
    topics
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn a_status_fits_in_a_frame_and_keeps_each_shard_s_oldest_unread_topic() {
        let topic =
            |age| TopicCensus { topic: "x".repeat(255), oldest_unread_age: age, ..TopicCensus::default() };
        for leaders in [64, runnel_cluster::control::MAX_SHARDS as usize] {
            let unread_topics = within_share((1..=256).map(topic).collect(), leaders);
            let replica = ReplicaStatus { unread_topics, ..ReplicaStatus::default() };
            assert!(leaders * replica.encoded_len() <= MAX_FRAME_BYTES / 2);
            assert_eq!(replica.unread_topics[0].oldest_unread_age, 256);
        }
    }
}
