//! The engine's links to other nodes: dialling, greeting, and choosing one of two.
//!
//! Each [`Lane`] has links of its own. One is dialled when there is something to send, and closed when it falls silent.
//!
//! With TLS, a connection comes here only if the other end has shown a node's certificate.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::TcpStream;
use parking_lot::Mutex;
use runnel_cluster::identity::Relation;
use runnel_cluster::peer::Lane;
use runnel_engine::Node;
use runnel_proto::frame::{self, Caller};
use runnel_proto::{Error, NodeId};

use super::connection::MAX_BACKLOG_BYTES;
use super::packing::LinkPacking;
use super::{Dialled, Network, Party};
use crate::greeting::Greeting;
use crate::growth;
use crate::link::{self, Line, Link, Outlet};
use crate::versions;

const REDIAL: Duration = Duration::from_millis(50);

/// The connections of one lane to one node.
#[derive(Default)]
pub(super) struct Peer {
    /// If both ends dial at once there are two. The first is written to.
    pub links: Vec<PeerLink>,
    /// This end is dialling, or has a link that it dialled.
    pub dialling: bool,
    failed_at: Option<Instant>,
    /// The id of the other cluster that it has said it is in.
    foreign: Option<u64>,
}

/// The sending half of a link, which any worker may write to.
pub(super) struct PeerLink {
    pub key: usize,
    pub outlet: Arc<Outlet>,
    /// While one worker is writing, the frames that others have left for it to write too.
    left_for_writer: Mutex<Option<Vec<Vec<u8>>>>,
    /// Only the worker that is writing locks it, so frames are sent in the order in which they are packed.
    pub packing: Mutex<LinkPacking>,
}

impl PeerLink {
    /// Writes the frames, without waiting for another worker's system call. False if this has found the link broken.
    #[must_use]
    pub fn write(&self, frames: Vec<u8>) -> bool {
        match &mut *self.left_for_writer.lock() {
            Some(left) => {
                left.push(frames);
                return true;
            }
            none => *none = Some(Vec::new()),
        }
        let push = |frames| _ = self.outlet.push(self.packing.lock().pack(frames));
        push(frames);
        let mut is_good = true;
        loop {
            is_good &= self.outlet.flush().is_ok_and(|unsent| unsent < MAX_BACKLOG_BYTES);
            let mut left = self.left_for_writer.lock();
            let Some(more) = left.take().filter(|more| !more.is_empty()) else { return is_good };
            *left = Some(Vec::new());
            drop(left);
            more.into_iter().for_each(push);
        }
    }
}

impl Network {
    /// Ends a connection with a node that speaks none of this one's versions. Says whether it is such a one.
    fn refuse_version(&mut self, key: usize, greeting: &Greeting, broker: &mut Node) -> bool {
        let (cluster, dialled) = (broker.cluster(), self.connections.at(key).dialled);
        let node = dialled.or((greeting.cluster_id == cluster.id).then_some(NodeId(greeting.node)));
        let whom = match node.and_then(|node| cluster.member(node)) {
            Some(member) => format!("node {} at {}", member.id, member.address),
            None => format!("a node on {}", self.remote(key)),
        };
        let Err(why) = versions::check(whom, greeting.versions()) else { return false };
        if self.complaints.is_due(&why, self.now) {
            tracing::error!("{why}");
        }
        self.connections.at(key).party = Party::Leaving;
        if dialled.is_none() {
            // So that the other end can say what is wrong, too.
            self.send(key, self.greeting(NodeId(greeting.node), broker).to_frame(), broker);
        }
        true
    }

    pub(super) fn greeted(&mut self, key: usize, frame: Bytes, broker: &mut Node) -> Result<(), Error> {
        let greeting: Greeting = frame::items(frame).next().transpose()?.unwrap_or_default();
        if let Some((node, why)) = self.connections.at(key).dialled.zip(greeting.why_refused()) {
            self.complain_of(node, why);
            self.close(key, broker);
            return Ok(());
        }
        if self.refuse_version(key, &greeting, broker) {
            return Ok(());
        }
        let (node, dialled) = (NodeId(greeting.node), self.connections.at(key).dialled);
        let relation = greeting
            .identity
            .as_ref()
            .map_or(Relation::Stranger, |it| broker.meet(node, it, greeting.heard.unwrap_or_default()));
        let foreign = Some(greeting.cluster_id).filter(|&id| relation == Relation::Stranger && id != 0);
        // Member or not: that is how a node that has been away hears of newcomers, or that it was removed.
        let is_ours = relation == Relation::Peer && node != self.node;
        let is_meant = dialled.map_or([0, self.node.0].contains(&greeting.called), |dialled| dialled == node);
        if let Some(dialled) = dialled {
            self.peers.entry((dialled, Lane::Main)).or_default().foreign = foreign;
        } else if greeting.joins == broker.cluster().id {
            self.asked_to_admit(greeting.address, greeting.zone, broker);
        } else if broker.cluster().last_node == 1 && greeting.called != 0 && foreign.is_some() {
            // A node that is alone calls nobody, so only this can show that it has founded a cluster in error.
            self.peers.entry((node, Lane::Main)).or_default().foreign = foreign;
        }
        if relation == Relation::Predecessor {
            let why = format!("node {node} has missed a restore or a salvage, and is ignored");
            if self.complaints.is_due(&why, self.now) {
                tracing::warn!("{why}");
            }
        }
        if dialled.is_none() || greeting.cluster_id == 0 {
            let cluster = (greeting.cluster_id == 0).then(|| broker.cluster().clone());
            let copies = if cluster.is_some() { broker.sound_copies() } else { Vec::new() };
            let is_current = cluster.is_some() && broker.has_current_description();
            self.send(
                key,
                Greeting {
                    cluster,
                    copies,
                    is_current,
                    admits: !self.runs_alone,
                    ..self.greeting(node, broker)
                }
                .to_frame(),
                broker,
            );
        }
        let Some(connection) = self.connections.get_mut(key) else { return Ok(()) };
        if !is_ours || !is_meant {
            connection.party = Party::Leaving;
            return Ok(());
        }
        let lane = if greeting.is_for_clock { Lane::Clock } else { connection.lane };
        (connection.party, connection.lane) = (Party::Node(node), lane);
        if let Err(error) = connection.link.outlet.avoid_bbr() {
            tracing::debug!(%node, %error, "can't choose the link's congestion control");
        }
        connection.peer_unpacks = greeting.unpacks;
        self.audit_log.iter().for_each(|log| log.note_gateway(node, &greeting.gateway));
        let link = PeerLink {
            key,
            outlet: connection.link.outlet.clone(),
            left_for_writer: Mutex::default(),
            packing: Mutex::default(),
        };
        self.establish(key);
        // Both ends prefer the link that the lower node dialled, so that replies carry TCP's
        // acknowledgments. The other falls silent, and is closed.
        let links = &mut self.peers.entry((node, lane)).or_default().links;
        links.insert(if dialled.is_some() == (self.node < node) { 0 } else { links.len() }, link);
        if lane == Lane::Main {
            broker.handle_peer_connected(node);
        }
        Ok(())
    }

    /// Closes all connections with other nodes if the broker has entered another epoch, or has begun to wait for one.
    /// Says whether it has.
    pub fn close_outdated_links(&mut self, broker: &mut Node) -> bool {
        if std::mem::replace(&mut self.link_epoch, broker.link_epoch()) == self.link_epoch {
            return false;
        }
        // A node that has been refused would not dial again until its connection had timed out.
        for key in self.connections.keys_where(|it| !matches!(it.party, Party::Client(_) | Party::Unknown)) {
            self.close(key, broker);
        }
        true
    }

    fn asked_to_admit(&mut self, address: String, zone: String, broker: &mut Node) {
        if !self.runs_alone {
            broker.handle_join(address, zone);
        } else if let Some(remedy) = growth::remedy(broker.cluster(), &address) {
            if self.complaints.is_due("a node asks to join", self.now) {
                tracing::warn!("{address} asks to join. {remedy}");
            }
            broker.note_joiner(&address, remedy);
        }
    }

    fn greeting(&self, to: NodeId, broker: &Node) -> Greeting {
        Greeting {
            cluster_id: broker.cluster().id,
            node: self.node.0,
            identity: Some(broker.identity()),
            heard: Some(broker.heard_of(to)),
            unpacks: self.packs,
            gateway: self.gateway.into(),
            ..Greeting::default()
        }
    }

    /// Writes what the control step, or the only worker, has for other nodes.
    pub fn write_to_nodes(&mut self, broker: &mut Node) {
        while let Some((node, lane, frames)) = broker.poll_peer() {
            match self.link_to(node, lane) {
                Some(link) if link.write(frames) => {}
                Some(link) => self.close(link.key, broker),
                None => self.dial(node, lane, broker),
            }
        }
    }

    pub(super) fn links(&self) -> impl Iterator<Item = (NodeId, Lane, &PeerLink)> {
        self.peers
            .iter()
            .flat_map(|(&(node, lane), peer)| peer.links.iter().map(move |link| (node, lane, link)))
    }

    /// Tells the broker how many packets each link to another node has lost.
    pub fn report_packet_counts(&self, broker: &mut Node) {
        for &(node, lane) in self.peers.keys().filter(|(_, lane)| *lane == Lane::Main) {
            if let Some(counts) = self.link_to(node, lane).and_then(|link| link.outlet.packet_counts()) {
                broker.set_packet_counts(node, counts);
            }
        }
    }

    /// Tells the broker how much waits on each link to another node.
    pub fn report_link_queues(&self, broker: &mut Node) {
        broker.set_link_queues(|node, is_wanted| self.link_to(node, Lane::Main)?.outlet.queue(is_wanted));
    }

    pub(super) fn link_to(&self, node: NodeId, lane: Lane) -> Option<&PeerLink> {
        self.peers.get(&(node, lane))?.links.first()
    }

    pub(super) fn may_dial(&self, node: NodeId, lane: Lane, now: Instant) -> bool {
        let is_due = |peer: &Peer| !peer.dialling && peer.failed_at.is_none_or(|at| now >= at + REDIAL);
        self.peers.get(&(node, lane)).is_none_or(is_due)
    }

    pub(super) fn dial(&mut self, node: NodeId, lane: Lane, broker: &Node) {
        if let Some(member) = broker.cluster().member(node).filter(|_| self.may_dial(node, lane, self.now)) {
            let (from, to, report) = (self.own_ip, member.address.clone(), self.report_dial.clone());
            let tls = self.tls.clone();
            let dial = move || report((node, lane, link::call(from, &to, tls.as_deref())));
            self.peers.entry((node, lane)).or_default().dialling =
                std::thread::Builder::new().name("dial".into()).spawn(dial).is_ok();
        }
    }

    pub fn handle_dialled(&mut self, (node, lane, line): Dialled, broker: &mut Node) {
        let added = line.and_then(|Line { stream, session }| {
            stream.set_nonblocking(true)?;
            let link = Link::new(TcpStream::from_std(stream), session, self.tls.is_some())?;
            self.add(link, Party::Greeting, Some(node))
        });
        match added {
            Ok(key) => {
                self.connections.at(key).lane = lane;
                let greeting = Greeting {
                    called: node.0,
                    is_for_clock: lane == Lane::Clock,
                    ..self.greeting(node, broker)
                };
                self.send(key, [&Caller::Node.preamble()[..], &greeting.to_frame()].concat(), broker)
            }
            Err(error) => {
                if error.kind() == io::ErrorKind::InvalidData {
                    self.complain_of(node, &error.to_string());
                }
                self.dial_ended(node, lane)
            }
        }
    }

    fn complain_of(&mut self, node: NodeId, why: &str) {
        if self.complaints.is_due(&format!("{node} {}", versions::gist(why)), self.now) {
            tracing::error!("can't connect to node {node}: {why}");
        }
    }

    pub(super) fn dial_ended(&mut self, node: NodeId, lane: Lane) {
        let peer = self.peers.entry((node, lane)).or_default();
        (peer.dialling, peer.failed_at) = (false, Some(self.now));
    }

    /// Whether two of this node's peers agree on being in another cluster, and none is in this one.
    pub fn is_among_strangers(&self) -> bool {
        let foreign: Vec<u64> = self.peers.values().filter_map(|peer| peer.foreign).collect();
        let do_two_agree = foreign.len() >= 2 && foreign.iter().all(|&id| id == foreign[0]);
        do_two_agree && !self.has_links() && !self.knows_cluster
    }

    /// Whether any other node of the cluster is connected.
    pub fn has_links(&self) -> bool {
        self.peers.values().any(|peer| !peer.links.is_empty())
    }
}
