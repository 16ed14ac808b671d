//! Questions for one node about itself. Each takes a connection of its own and needs no leader, for they
//! matter most when the cluster is unwell.
//!
//! If the node cannot be reached at its address, one of the builder's servers is asked to relay the connection.

use std::fmt::Display;
use std::io;
use std::pin::pin;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use runnel_proto::limits::NO_DESCRIPTION;
use runnel_proto::wire::{
    BackupQuery, BackupStatus, BackupStep, Cluster, Empty, Event, Hello, NodeStatus, Request, Salvage,
    StatusRequest, Welcome, event, request,
};
use runnel_proto::{Code, Error, frame};
use runnel_tls::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::client::{Builder, Client};
use super::stream::{Stream, closed_by_node};
use crate::protocol::{Failure, Outcome};

/// How much room each read is given.
const READ_BYTES: usize = 16 << 10;
/// How long the direct connection has before a relay is tried too. Each relay has as long before the next.
const RELAY_STAGGER: Duration = Duration::from_millis(250);
/// A load balancer may give any attempt to a node that is frozen or dead.
const RELAY_ATTEMPTS: usize = 16;
/// How often a backup's connections show their access token again.
const RENEWAL_GAP: Duration = Duration::from_secs(5);

/// [`Builder::node_status`], for a node that needs no credentials.
pub async fn node_status(address: &str, deadline: Duration) -> Outcome<NodeStatus> {
    Client::builder().deadline(deadline).node_status(address).await
}

/// [`Builder::vouch`], for a node that needs no credentials.
pub async fn vouch(address: &str, deadline: Duration) -> Outcome<NodeStatus> {
    Client::builder().deadline(deadline).vouch(address).await
}

impl Builder {
    /// Asks the node at `address` for its state, its replicas and its counters.
    pub async fn node_status(&self, address: &str) -> Outcome<NodeStatus> {
        let question = request::Kind::Status(StatusRequest { probe: false });
        Ok(ask(self, address, question, Limit::whole(self)).await.map_err(as_refusal)?.0)
    }

    /// Like [`Builder::node_status`], and has the node's idle shards show that they work. This builder's deadline
    /// applies to each of up to five steps, so a slow path through a relay does not pass for a silent node.
    pub async fn probe_node(&self, address: &str) -> Outcome<NodeStatus> {
        self.probe_on(&mut None, address).await
    }

    /// Asks on the connection that an earlier probe has left in `kept`, and on a new one if that fails. Making a relayed
    /// connection can take so long that the result of the earlier probe has lapsed.
    pub(super) async fn probe_on(&self, kept: &mut Option<Line>, address: &str) -> Outcome<NodeStatus> {
        let question = || request::Kind::Status(StatusRequest { probe: true });
        if let Some(line) = kept
            && let Ok(Ok(Ok(status))) = timeout(self.deadline / 3 * 2, line.exchange(question())).await
        {
            return Ok(status);
        }
        *kept = None;
        let (status, line) =
            ask(self, address, question(), Limit::for_each_step(self)).await.map_err(as_refusal)?;
        *kept = Some(line);
        Ok(status)
    }

    /// Asks the node at `address` for its own description of the cluster, until this builder's deadline.
    pub async fn node_description(&self, address: &str) -> Outcome<Arc<Cluster>> {
        let limit = Limit::whole(self);
        let until_described = async {
            loop {
                match reach(self, address, 0, &limit).await.map(|line| line.description) {
                    Ok(Some(description)) => return Ok(description),
                    Err(error) if error.code() != Code::Unavailable => return Err(error),
                    _ => sleep(RELAY_STAGGER).await,
                }
            }
        };
        limit.apply_to(until_described).await.unwrap_or_else(|| Err(late(address))).map_err(Failure::Refused)
    }

    /// Gives a [waiting](crate::NodeState::Waiting) node an operator's word that its disk is current, and
    /// returns its status. Vouching for a disk that was rolled back can lose acknowledged messages.
    pub async fn vouch(&self, address: &str) -> Outcome<NodeStatus> {
        Ok(ask(self, address, request::Kind::Vouch(Empty {}), Limit::whole(self)).await?.0)
    }

    /// Orders the node at `address` to have its cluster go on without majorities that are lost, and returns its
    /// status. This can lose acknowledged messages. `runnel cluster salvage` works out such an order.
    pub async fn salvage(&self, address: &str, order: Salvage) -> Outcome<NodeStatus> {
        Ok(ask(self, address, request::Kind::Salvage(order), Limit::whole(self)).await?.0)
    }
}

/// A connection to one node for `runnel backup`, which asks one thing at a time. After an error it is of no more use.
pub struct BackupConnection {
    settings: Builder,
    address: String,
    line: Line,
    renewed_at: Instant,
}

impl BackupConnection {
    /// Connects within the builder's deadline, through a relay if need be.
    pub async fn open(settings: &Builder, address: &str) -> Result<BackupConnection, Error> {
        let limit = Limit::whole(settings);
        let line = limit
            .apply_to(reach(settings, address, NO_DESCRIPTION, &limit))
            .await
            .ok_or_else(|| late(address))??;
        Ok(BackupConnection {
            settings: settings.clone(),
            address: address.into(),
            line,
            renewed_at: Instant::now(),
        })
    }

    /// Takes one step of the cut. It has no deadline.
    pub async fn step(&mut self, step: BackupStep) -> Result<BackupStatus, Error> {
        match self.exchange(request::Kind::BackupStep(step)).await? {
            event::Kind::BackupStatus(status) => Ok(status),
            _ => Err(unavailable(&self.address, "it has answered another question")),
        }
    }

    /// Reads one page, which is empty if the node no longer has the checkpoint. It has no deadline.
    pub async fn query(&mut self, query: BackupQuery) -> Result<Bytes, Error> {
        match self.exchange(request::Kind::BackupQuery(query)).await? {
            event::Kind::BackupPage(page) => Ok(page),
            _ => Err(unavailable(&self.address, "it has answered another question")),
        }
    }

    /// Shows the node the present access token, unless it has just seen one. A backup may outlast its first token.
    pub async fn renew_token(&mut self) -> Result<(), Error> {
        if self.renewed_at.elapsed() < RENEWAL_GAP {
            return Ok(());
        }
        self.renewed_at = Instant::now();
        match self.settings.present_token().await {
            Ok(token) if !token.is_empty() => {
                let sent = self.line.send(&framed(request::Kind::Renew(token))).await;
                sent.map_err(|error| unavailable(&self.address, error))
            }
            _ => Ok(()),
        }
    }

    async fn exchange(&mut self, question: request::Kind) -> Result<event::Kind, Error> {
        let broken = |error| unavailable(&self.address, error);
        self.line.send(&framed(question)).await.map_err(broken)?;
        loop {
            match self.line.next_event().await.map_err(broken)? {
                answer @ (event::Kind::BackupStatus(_) | event::Kind::BackupPage(_)) => return Ok(answer),
                event::Kind::Fatal(error) => return Err(error),
                _ => {}
            }
        }
    }
}

/// How far a question has got. A direct one leaves out the steps that concern a relay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Begun,
    /// A connection has been made, with its TLS handshake.
    Connected,
    RelayFound,
    RelayConnected,
    Welcomed,
}

/// The time limit of a question, which all attempts to reach the node share.
#[derive(Clone)]
struct Limit {
    /// The furthest step of any attempt, and the deadline. Repeating a step gains no time.
    progress: Arc<Mutex<(Step, Instant)>>,
    for_each_step: Option<Duration>,
}

impl Limit {
    fn whole(settings: &Builder) -> Limit {
        let progress = Arc::new(Mutex::new((Step::Begun, sleep(settings.deadline).deadline())));
        Limit { progress, for_each_step: None }
    }

    fn for_each_step(settings: &Builder) -> Limit {
        Limit { for_each_step: Some(settings.deadline), ..Limit::whole(settings) }
    }

    fn reach(&self, step: Step) {
        let mut progress = self.progress.lock().expect("nothing panics while it is locked");
        if let Some(patience) = self.for_each_step.filter(|_| step > progress.0) {
            *progress = (step, sleep(patience).deadline());
        }
    }

    fn deadline(&self) -> Instant {
        self.progress.lock().expect("nothing panics while it is locked").1
    }

    /// Gives `None` if the deadline passes first.
    async fn apply_to<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            let deadline = self.deadline();
            match timeout_at(deadline, &mut work).await {
                Err(_) if self.deadline() > deadline => {}
                result => return result.ok(),
            }
        }
    }
}

async fn ask(
    settings: &Builder,
    address: &str,
    question: request::Kind,
    limit: Limit,
) -> Outcome<(NodeStatus, Line)> {
    // The question is sent only after the `Welcome`, since a node takes little before it knows who is asking.
    let reached = limit.apply_to(reach(settings, address, NO_DESCRIPTION, &limit)).await;
    let mut line = reached.unwrap_or_else(|| Err(late(address))).map_err(Failure::Refused)?;
    limit.reach(Step::Welcomed);
    match timeout_at(limit.deadline(), line.exchange(question)).await {
        Ok(Ok(answer)) => Ok((answer.map_err(Failure::Refused)?, line)),
        Ok(Err(error)) => Err(Failure::Unknown(unavailable(address, error))),
        Err(_) => Err(Failure::Unknown(late(address))),
    }
}

/// A request for a status changes nothing, so there is nothing to be unsure of.
fn as_refusal(failure: Failure) -> Failure {
    let (Failure::Unknown(error) | Failure::Refused(error)) = failure;
    Failure::Refused(error)
}

fn late(address: &str) -> Error {
    unavailable(address, "no answer came by the deadline")
}

fn unavailable(address: &str, cause: impl Display) -> Error {
    Error::new(Code::Unavailable, format!("{address}: {cause}"))
}

/// Connects to the node at `address`, or else has one of the servers relay to the member with that address.
/// An error is always that of the direct attempt.
///
/// The node sends its description if that is newer than `cluster_version`. At 200 nodes that is far longer than most answers.
async fn reach(
    settings: &Builder,
    address: &str,
    cluster_version: u64,
    limit: &Limit,
) -> Result<Line, Error> {
    let access_token = settings
        .present_token()
        .await
        .map_err(|why| Error::new(Code::Unauthenticated, format!("no access token was provided: {why}")))?;
    let client = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
    let cluster_id = settings.config.cluster_id.unwrap_or(0);
    let hello = Hello { client, access_token, cluster_id, cluster_version, ..Hello::default() };
    let mut direct = pin!(Line::open(settings.tls.as_ref(), address, hello.clone(), limit));
    let mut relayed = pin!(reach_by_relay(settings, address, &hello, limit));
    let direct = match timeout(RELAY_STAGGER, &mut direct).await {
        Ok(result) => result,
        Err(_) => tokio::select! {
            result = &mut direct => result,
            line = &mut relayed => return match line {
                Some(line) => Ok(line),
                None => direct.await.map(|(line, _)| line),
            },
        },
    };
    match direct {
        Ok((line, _)) => Ok(line),
        Err(error) if error.code() == Code::Unavailable => relayed.await.ok_or(error),
        Err(error) => Err(error),
    }
}

/// Tries the servers in turn, and a load balancer's address several times, until one of them gives a verdict.
async fn reach_by_relay(settings: &Builder, address: &str, hello: &Hello, limit: &Limit) -> Option<Line> {
    let servers = settings.config.servers.iter().filter(|server| *server != address);
    let mut servers = servers.cycle().take(RELAY_ATTEMPTS);
    let (mut attempts, relay_hello) = (JoinSet::new(), Arc::new(OnceLock::new()));
    loop {
        match servers.next() {
            Some(server) => {
                attempts.spawn(ask_to_relay(
                    settings.tls.clone(),
                    server.clone(),
                    address.into(),
                    hello.clone(),
                    relay_hello.clone(),
                    limit.clone(),
                ));
            }
            None if attempts.is_empty() => return None,
            None => {}
        }
        if let Ok(Some(Ok(Ok(verdict)))) = timeout(RELAY_STAGGER, attempts.join_next()).await {
            return verdict;
        }
    }
}

/// An error means that the server did not answer. `None` means that it answered, and has no way to that address.
/// The first attempt that finds the member leaves its `Hello` in `relay_hello`, so that later ones need only one connection.
async fn ask_to_relay(
    tls: Option<Tls>,
    server: String,
    address: String,
    hello: Hello,
    relay_hello: Arc<OnceLock<Hello>>,
    limit: Limit,
) -> Result<Option<Line>, Error> {
    let hello = match relay_hello.get() {
        Some(hello) => hello,
        None => {
            let (line, _) =
                Line::open(tls.as_ref(), &server, Hello { cluster_version: 0, ..hello.clone() }, &limit)
                    .await?;
            let cluster = line.description.unwrap_or_default();
            let Some(member) = cluster.members.iter().find(|member| member.address == address) else {
                return Ok(None);
            };
            limit.reach(Step::RelayFound);
            relay_hello.get_or_init(|| Hello { relay_to: member.id, cluster_id: cluster.id, ..hello })
        }
    };
    let welcomed = Line::greet(tls.as_ref(), &server, hello.clone(), &limit)
        .await
        .map_err(|error| unavailable(&server, error))?;
    Ok(welcomed.ok().filter(|(_, welcome)| welcome.node == hello.relay_to).map(|(line, _)| line))
}

/// A connection for one question at a time.
pub(super) struct Line {
    stream: Stream,
    received: BytesMut,
    events: frame::Items<Event>,
    /// What the node has sent with its welcome.
    description: Option<Arc<Cluster>>,
}

impl Line {
    async fn open(
        tls: Option<&Tls>,
        address: &str,
        hello: Hello,
        limit: &Limit,
    ) -> Result<(Line, Welcome), Error> {
        Line::greet(tls, address, hello, limit).await.map_err(|error| unavailable(address, error))?
    }

    /// The inner error is the node's refusal.
    async fn greet(
        tls: Option<&Tls>,
        address: &str,
        hello: Hello,
        limit: &Limit,
    ) -> io::Result<Result<(Line, Welcome), Error>> {
        let stream = Stream::connect(address, tls).await?;
        limit.reach(if hello.relay_to == 0 { Step::Connected } else { Step::RelayConnected });
        let mut line =
            Line { stream, received: BytesMut::new(), events: frame::items(Bytes::new()), description: None };
        line.send(&[&frame::Caller::Client.preamble()[..], &framed(request::Kind::Hello(hello))].concat())
            .await?;
        loop {
            match line.next_event().await? {
                event::Kind::Welcome(mut welcome) => {
                    line.description = welcome.cluster.take().map(Arc::new);
                    return Ok(Ok((line, welcome)));
                }
                event::Kind::Fatal(error) => return Ok(Err(error)),
                _ => {}
            }
        }
    }

    /// The inner error is the node's refusal.
    async fn exchange(&mut self, question: request::Kind) -> io::Result<Result<NodeStatus, Error>> {
        self.send(&framed(question)).await?;
        loop {
            match self.next_event().await? {
                event::Kind::Status(status) => return Ok(Ok(status)),
                event::Kind::Fatal(error) => return Ok(Err(error)),
                _ => {}
            }
        }
    }

    async fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await?;
        self.stream.flush().await
    }

    async fn next_event(&mut self) -> io::Result<event::Kind> {
        loop {
            for event in &mut self.events {
                if let Some(kind) = event.map_err(io::Error::other)?.kind {
                    return Ok(kind);
                }
            }
            if let Some(frame) = frame::split(&mut self.received).map_err(io::Error::other)? {
                self.events = frame::items(frame);
                continue;
            }
            self.received.reserve(READ_BYTES);
            if self.stream.read_buf(&mut self.received).await? == 0 {
                return Err(closed_by_node());
            }
        }
    }
}

fn framed(kind: request::Kind) -> Vec<u8> {
    let mut writer = frame::Writer::default();
    writer.push(&Request { kind: Some(kind) });
    writer.take()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_new_step_of_a_probe_gains_time() {
        let settings = Client::builder();
        for (limit, is_probe) in [(Limit::for_each_step(&settings), true), (Limit::whole(&settings), false)] {
            for (step, is_new) in
                [(Step::RelayFound, true), (Step::RelayFound, false), (Step::Connected, false)]
            {
                let before = limit.deadline();
                sleep(Duration::from_millis(2)).await;
                limit.reach(step);
                assert_eq!(limit.deadline() > before, is_probe && is_new);
            }
        }
    }
}
