//! Questions for one node about itself. Each takes a connection of its own and needs no leader, for they
//! matter most when the cluster is unwell.

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use runnel_proto::wire::{Empty, Event, Hello, NodeStatus, Request, Salvage, event, request};
use runnel_proto::{Code, Error, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::client::{Builder, Client};
use super::stream::{Stream, closed_by_node};
use crate::outcome::{Failure, Outcome};

/// How much room each read is given.
const READ_BYTES: usize = 16 << 10;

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
        ask(self, address, request::Kind::Status(Empty {})).await.map_err(|failure| match failure {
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
    let mut is_sent = false;
    let exchange = exchange(settings, address, question, &mut is_sent);
    let answer = tokio::time::timeout(settings.deadline, exchange).await;
    let cause = match answer {
        Ok(Ok(answer)) => return answer,
        Ok(Err(error)) => error.to_string(),
        Err(_) => "no answer came by the deadline".to_owned(),
    };
    let error = Error::new(Code::Unavailable, format!("{address}: {cause}"));
    Err(if is_sent { Failure::Unknown(error) } else { Failure::Refused(error) })
}

async fn exchange(
    settings: &Builder,
    address: &str,
    question: request::Kind,
    is_sent: &mut bool,
) -> std::io::Result<Outcome<NodeStatus>> {
    let access_token = match settings.present_token().await {
        Ok(token) => token,
        Err(why) => {
            let why = format!("no access token was provided: {why}");
            return Ok(Err(Failure::Refused(Error::new(Code::Unauthenticated, why))));
        }
    };
    let client = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
    // It claims the newest description, so as not to be sent one: at 200 nodes that is far longer than the answer.
    let hello = Hello { client, access_token, cluster_version: (1 << 53) - 1, ..Hello::default() };
    let hello = framed(request::Kind::Hello(hello));
    let mut stream = Stream::connect(address, settings.tls.as_ref()).await?;
    stream.write_all(&[&frame::Caller::Client.preamble()[..], &hello].concat()).await?;
    stream.flush().await?;
    let mut received = BytesMut::new();
    loop {
        while let Some(frame) = frame::split(&mut received).map_err(std::io::Error::other)? {
            for event in frame::items::<Event>(frame) {
                match event.map_err(std::io::Error::other)?.kind {
                    // Only now, since a node takes little before it knows who is asking.
                    Some(event::Kind::Welcome(_)) => {
                        *is_sent = true;
                        stream.write_all(&framed(question.clone())).await?;
                        stream.flush().await?;
                    }
                    Some(event::Kind::Status(status)) => return Ok(Ok(status)),
                    Some(event::Kind::Fatal(error)) => return Ok(Err(Failure::Refused(error))),
                    _ => {}
                }
            }
        }
        received.reserve(READ_BYTES);
        if stream.read_buf(&mut received).await? == 0 {
            return Err(closed_by_node());
        }
    }
}

fn framed(kind: request::Kind) -> Vec<u8> {
    let mut writer = frame::Writer::default();
    writer.push(&Request { kind: Some(kind) });
    writer.take()
}
