//! Questions for one node about itself. Each takes a connection of its own and needs no leader, for they
//! matter most when the cluster is unwell.
//!
//! If the node cannot be reached at its address, one of the builder's servers is asked to relay the connection.

use std::fmt::Display;
use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use runnel_proto::wire::{
    Empty, Event, Hello, NodeStatus, Request, Salvage, StatusRequest, Welcome, event, request,
};
use runnel_proto::{Code, Error, frame};
use runnel_tls::Tls;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout, timeout_at};

use super::client::{Builder, Client};
use super::stream::{Stream, closed_by_node};
use crate::outcome::{Failure, Outcome};

/// How much room each read is given.
const READ_BYTES: usize = 16 << 10;
/// How long the direct connection has before a relay is tried too. Each relay has twice as long before the next.
const RELAY_STAGGER: Duration = Duration::from_millis(250);
const RELAY_ATTEMPTS: usize = 6;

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
        self.ask_status(address, StatusRequest { probe: false }).await
    }

    /// Like [`Builder::node_status`], and has the node's idle shards show that they work.
    pub(super) async fn probe_node(&self, address: &str) -> Outcome<NodeStatus> {
        self.ask_status(address, StatusRequest { probe: true }).await
    }

    async fn ask_status(&self, address: &str, request: StatusRequest) -> Outcome<NodeStatus> {
        ask(self, address, request::Kind::Status(request)).await.map_err(|failure| match failure {
            // It changes nothing, so there is nothing to be unsure of.
            Failure::Unknown(error) | Failure::Refused(error) => Failure::Refused(error),
        })
    }

    /// Gives a [waiting](crate::NodeState::Waiting) node an operator's word that its disk is current, and
    /// returns its status. Vouching for a disk that was rolled back can lose acknowledged messages.
    pub async fn vouch(&self, address: &str) -> Outcome<NodeStatus> {
        ask(self, address, request::Kind::Vouch(Empty {})).await
    }

    /// Orders the node at `address` to have its cluster go on without majorities that are lost, and returns its
    /// status. This can lose acknowledged messages. `runnel cluster salvage` works out such an order.
    pub async fn salvage(&self, address: &str, order: Salvage) -> Outcome<NodeStatus> {
        ask(self, address, request::Kind::Salvage(order)).await
    }
}

async fn ask(settings: &Builder, address: &str, question: request::Kind) -> Outcome<NodeStatus> {
    let deadline = sleep(settings.deadline).deadline();
    let late = || unavailable(address, "no answer came by the deadline");
    // The question is sent only after the `Welcome`, since a node takes little before it knows who is asking.
    let reached = timeout_at(deadline, reach(settings, address)).await;
    let mut line = reached.unwrap_or_else(|_| Err(late())).map_err(Failure::Refused)?;
    let exchange = async {
        line.send(&framed(question)).await?;
        loop {
            match line.next_event().await? {
                event::Kind::Status(status) => return io::Result::Ok(Ok(status)),
                event::Kind::Fatal(error) => return Ok(Err(Failure::Refused(error))),
                _ => {}
            }
        }
    };
    match timeout_at(deadline, exchange).await {
        Ok(Ok(answer)) => answer,
        Ok(Err(error)) => Err(Failure::Unknown(unavailable(address, error))),
        Err(_) => Err(Failure::Unknown(late())),
    }
}

fn unavailable(address: &str, cause: impl Display) -> Error {
    Error::new(Code::Unavailable, format!("{address}: {cause}"))
}

/// Connects to the node at `address`, or else has one of the servers relay to the member with that address.
/// An error is always that of the direct attempt.
async fn reach(settings: &Builder, address: &str) -> Result<Line, Error> {
    let access_token = settings
        .present_token()
        .await
        .map_err(|why| Error::new(Code::Unauthenticated, format!("no access token was provided: {why}")))?;
    let client = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
    // It claims the newest description, so as not to be sent one: at 200 nodes that is far longer than the answer.
    let hello = Hello { client, access_token, cluster_version: (1 << 53) - 1, ..Hello::default() };
    let mut direct = pin!(Line::open(settings.tls.as_ref(), address, hello.clone()));
    let mut relayed = pin!(reach_by_relay(settings, address, &hello));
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
async fn reach_by_relay(settings: &Builder, address: &str, hello: &Hello) -> Option<Line> {
    let servers = settings.config.servers.iter().filter(|server| *server != address);
    let mut servers = servers.cycle().take(RELAY_ATTEMPTS);
    let mut attempts = JoinSet::new();
    loop {
        match servers.next() {
            Some(server) => {
                attempts.spawn(ask_to_relay(
                    settings.tls.clone(),
                    server.clone(),
                    address.into(),
                    hello.clone(),
                ));
            }
            None if attempts.is_empty() => return None,
            None => {}
        }
        if let Ok(Some(Ok(Ok(verdict)))) = timeout(2 * RELAY_STAGGER, attempts.join_next()).await {
            return verdict;
        }
    }
}

/// An error means that the server did not answer. `None` means that it answered, and has no way to that address.
async fn ask_to_relay(
    tls: Option<Tls>,
    server: String,
    address: String,
    hello: Hello,
) -> Result<Option<Line>, Error> {
    let (_, welcome) =
        Line::open(tls.as_ref(), &server, Hello { cluster_version: 0, ..hello.clone() }).await?;
    let cluster = welcome.cluster.unwrap_or_default();
    let Some(member) = cluster.members.iter().find(|member| member.address == address) else {
        return Ok(None);
    };
    let hello = Hello { relay_to: member.id, cluster_id: cluster.id, ..hello };
    let welcomed =
        Line::greet(tls.as_ref(), &server, hello).await.map_err(|error| unavailable(&server, error))?;
    Ok(welcomed.ok().filter(|(_, welcome)| welcome.node == member.id).map(|(line, _)| line))
}

/// A connection for one question.
struct Line {
    stream: Stream,
    received: BytesMut,
    events: frame::Items<Event>,
}

impl Line {
    async fn open(tls: Option<&Tls>, address: &str, hello: Hello) -> Result<(Line, Welcome), Error> {
        Line::greet(tls, address, hello).await.map_err(|error| unavailable(address, error))?
    }

    /// The inner error is the node's refusal.
    async fn greet(
        tls: Option<&Tls>,
        address: &str,
        hello: Hello,
    ) -> io::Result<Result<(Line, Welcome), Error>> {
        let stream = Stream::connect(address, tls).await?;
        let mut line = Line { stream, received: BytesMut::new(), events: frame::items(Bytes::new()) };
        line.send(&[&frame::Caller::Client.preamble()[..], &framed(request::Kind::Hello(hello))].concat())
            .await?;
        loop {
            match line.next_event().await? {
                event::Kind::Welcome(welcome) => return Ok(Ok((line, welcome))),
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
