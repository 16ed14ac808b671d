//! Asks nodes about themselves, each on a connection of its own that lasts for one question.
//!
//! A client would hide what is wanted here: it retries, and shares connections with the load.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use runnel_proto::frame::{self, Caller};
use runnel_proto::wire::node_status::State;
use runnel_proto::wire::replica_status::Role;
use runnel_proto::wire::{
    Cluster, Event, Hello, NodeStatus, ReplicaStatus, Request, StatusRequest, event, request,
};
use runnel_proto::{NodeId, ShardId};

use super::secured;

/// How long a node may be silent before it counts as not answering.
const PATIENCE: Duration = Duration::from_secs(1);

/// What one node says.
#[derive(Clone, Debug)]
pub struct Probed {
    /// About itself.
    pub status: NodeStatus,
    /// About the cluster, if it knows of one yet.
    pub cluster: Option<Cluster>,
}

/// Asks one node.
pub fn probe(address: SocketAddr) -> Result<Probed> {
    let stream = TcpStream::connect_timeout(&address, PATIENCE)?;
    stream.set_read_timeout(Some(PATIENCE))?;
    let mut stream = secured::wrap(stream, secured::tls_of(address).as_ref())?;
    let client = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
    let hello = Hello { client, name: "probe".into(), ..Hello::default() };
    let mut writer = frame::Writer::default();
    writer.push(&Request { kind: Some(request::Kind::Hello(hello)) });
    writer.push(&Request { kind: Some(request::Kind::Status(StatusRequest { probe: false })) });
    stream.write_all(&[&Caller::Client.preamble()[..], &writer.take()].concat())?;

    let (mut received, mut chunk, mut cluster) = (BytesMut::new(), [0; 16 << 10], None);
    loop {
        while let Some(frame) = frame::split(&mut received)? {
            for event in frame::items::<Event>(frame) {
                match event?.kind {
                    Some(event::Kind::Welcome(welcome)) => cluster = welcome.cluster,
                    Some(event::Kind::Status(status)) => return Ok(Probed { status, cluster }),
                    Some(event::Kind::Fatal(error)) => bail!(error),
                    _ => {}
                }
            }
        }
        let length = stream.read(&mut chunk)?;
        ensure!(length > 0, "the node closed the connection");
        received.extend_from_slice(&chunk[..length]);
    }
}

/// What several nodes said at about one time.
#[derive(Debug)]
pub struct Survey {
    /// In the order in which they were named.
    pub answers: Vec<(SocketAddr, Result<Probed>)>,
}

impl Survey {
    /// Asks all at once, so that paused nodes cost one timeout between them.
    pub fn take(addresses: &[SocketAddr]) -> Survey {
        thread::scope(|scope| {
            let asked: Vec<_> = addresses.iter().map(|&at| scope.spawn(move || (at, probe(at)))).collect();
            Survey { answers: asked.into_iter().map(|ask| ask.join().expect("no panic")).collect() }
        })
    }

    /// Asks the cluster's present members, which may have changed since `addresses` were its members.
    pub fn take_of_members(addresses: &[SocketAddr]) -> Survey {
        let survey = Survey::take(addresses);
        let members = survey.cluster().into_iter().flat_map(|cluster| &cluster.members);
        let members: Vec<SocketAddr> = members.filter_map(|member| member.address.parse().ok()).collect();
        let is_news = members.iter().any(|member| !addresses.contains(member));
        if is_news { Survey::take(&members) } else { survey }
    }

    /// The status of each node that answered.
    pub fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.answers.iter().filter_map(|(_, answer)| Some(&answer.as_ref().ok()?.status))
    }

    /// The newest description that any node has.
    pub fn cluster(&self) -> Option<&Cluster> {
        let known = self.answers.iter().filter_map(|(_, answer)| answer.as_ref().ok()?.cluster.as_ref());
        known.max_by_key(|cluster| cluster.version)
    }

    /// The node that claims to lead a shard in the highest term.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.leading().get(&shard).map(|(node, _)| *node)
    }

    /// The most entries by which a replica's log is behind its leader's.
    pub fn longest_lag(&self) -> u64 {
        let leading = self.leading();
        let lag = |replica: &ReplicaStatus| {
            Some(leading.get(&ShardId(replica.shard))?.1.last_index.saturating_sub(replica.last_index))
        };
        self.statuses().flat_map(|status| &status.replicas).filter_map(lag).max().unwrap_or(0)
    }

    /// Why the cluster is not whole, or `None` if it is: every node serves, and every shard has a leader
    /// under which all of its replicas vote.
    pub fn unready(&self) -> Option<String> {
        for (address, answer) in &self.answers {
            match answer {
                Err(error) => return Some(format!("{address} does not answer: {error}")),
                Ok(Probed { status, .. }) if status.state() != State::Serving => {
                    return Some(format!("{address} is {}: {}", status.state().as_str_name(), status.detail));
                }
                Ok(Probed { status, .. }) if status.has_excused_witnesses() => {
                    return Some(format!("{address} still depends on half of its disk witnesses"));
                }
                Ok(_) => {}
            }
        }
        let Some(cluster) = self.cluster() else { return Some("it has not been founded".into()) };
        let leading = self.leading();
        cluster.shards.iter().find_map(|shard| match leading.get(&ShardId(shard.id)) {
            None => Some(format!("shard {} has no leader", shard.id)),
            Some((_, replica)) if !shard.nodes.iter().all(|node| replica.voters.contains(node)) => {
                Some(format!("in shard {} only nodes {:?} vote", shard.id, replica.voters))
            }
            Some(_) => None,
        })
    }

    /// Like [`Self::unready`], but a replica that a move is adding is not waited for, and every voter must be
    /// among those that answered. So `None` means that any one disk could be lost, while shards may be moving.
    pub fn short_of_copies(&self) -> Option<String> {
        let Some(cluster) = self.cluster() else { return self.unready() };
        for (address, answer) in &self.answers {
            let Ok(Probed { status, .. }) = answer else { return Some(format!("{address} does not answer")) };
            let is_receiving =
                cluster.shards.iter().any(|shard| shard.is_moving() && shard.is_on(NodeId(status.node)));
            if status.state() == State::Waiting || status.state() == State::CatchingUp && !is_receiving {
                return Some(format!("{address} is {}: {}", status.state().as_str_name(), status.detail));
            }
        }
        let leading = self.leading();
        cluster.shards.iter().find_map(|shard| {
            let Some((_, leader)) = leading.get(&ShardId(shard.id)) else {
                return Some(format!("shard {} has no leader", shard.id));
            };
            let votes = |node: &u32| {
                let replicas = self.statuses().filter(|it| it.node == *node).flat_map(|it| &it.replicas);
                replicas.filter(|it| it.shard == shard.id).any(|it| it.role() != Role::Learner)
            };
            let before_move = shard.nodes.len() + shard.leaving.len() - shard.joining.len();
            let is_placed = shard.is_moving() || shard.nodes.iter().all(|node| leader.voters.contains(node));
            let is_whole = is_placed
                && leader.voters.iter().all(votes)
                && leader.voters.len() >= shard.nodes.len().min(before_move);
            (!is_whole).then(|| format!("shard {} is short of a voter among {:?}", shard.id, leader.voters))
        })
    }

    pub(super) fn leading(&self) -> BTreeMap<ShardId, (NodeId, &ReplicaStatus)> {
        let mut claims: Vec<_> = self
            .statuses()
            .flat_map(|status| status.replicas.iter().map(|replica| (NodeId(status.node), replica)))
            .filter(|(_, replica)| replica.role() == Role::Leader)
            .collect();
        claims.sort_by_key(|(_, replica)| replica.term);
        claims.into_iter().map(|claim| (ShardId(claim.1.shard), claim)).collect()
    }
}
