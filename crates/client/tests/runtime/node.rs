//! A one-node cluster on a real socket, which greets the client and leaves the calls to the test.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::BytesMut;
use runnel_client::{Client, Position};
use runnel_proto::frame;
use runnel_proto::wire::{self, answer, event, request};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

pub struct Node {
    pub address: String,
    listener: TcpListener,
    stream: Option<TcpStream>,
    received: BytesMut,
    requests: VecDeque<request::Kind>,
}

pub fn at(seq: u64) -> Position {
    Position::new(1, seq)
}

impl Node {
    pub async fn start() -> Node {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        Node { address, listener, stream: None, received: BytesMut::new(), requests: VecDeque::new() }
    }

    /// With a deadline that a slow machine can't reach.
    pub fn client(&self) -> Client {
        Client::builder().servers([&self.address]).deadline(Duration::from_secs(600)).build().unwrap()
    }

    /// The next call, or `None` if the client has closed the connection.
    pub async fn next_call(&mut self) -> Option<wire::Call> {
        loop {
            let reply = match self.next_request().await? {
                request::Kind::Call(call) => return Some(call),
                request::Kind::Hello(_) => event::Kind::Welcome(self.welcome()),
                request::Kind::Open(open) => event::Kind::Opened(wire::Opened {
                    shard: open.shard,
                    term: 1,
                    session: 1,
                    attempt: open.attempt,
                    ..Default::default()
                }),
                request::Kind::Ping(empty) => event::Kind::Pong(empty),
                request::Kind::Status(_) | request::Kind::Vouch(_) | request::Kind::Salvage(_) => {
                    event::Kind::Status(wire::NodeStatus { node: 1, ..wire::NodeStatus::default() })
                }
                request::Kind::Credit(_)
                | request::Kind::Deferred(_)
                | request::Kind::BackupStep(_)
                | request::Kind::BackupQuery(_)
                | request::Kind::Cluster(_)
                | request::Kind::Pass(_)
                | request::Kind::HungUp(_)
                | request::Kind::Unreachable(_)
                | request::Kind::Renew(_) => continue,
            };
            self.tell([reply]).await;
        }
    }

    /// Answers the next call, and returns it.
    pub async fn answer_next(&mut self, kind: answer::Kind) -> wire::Call {
        let call = self.next_call().await.unwrap();
        let answer = wire::Answer { shard: call.shard, number: call.number, kind: Some(kind) };
        self.tell([event::Kind::Answer(answer)]).await;
        call
    }

    /// Answers an attach or a reattach, and delivers so many messages.
    pub async fn hold_next(&mut self, token: u64, messages: u64) -> wire::Call {
        let call = self.answer_next(answer::Kind::Held(wire::Held { token, ..wire::Held::default() })).await;
        let deliveries = (1..=messages).map(|seq| {
            let message = Some(wire::Message { position: Some(at(seq)), ..wire::Message::default() });
            event::Kind::Delivery(wire::Delivery { shard: call.shard, token, message, writer_tag: 0 })
        });
        self.tell(deliveries).await;
        call
    }

    pub async fn tell(&mut self, events: impl IntoIterator<Item = event::Kind>) {
        let mut writer = frame::Writer::default();
        events.into_iter().for_each(|kind| writer.push(&wire::Event { kind: Some(kind) }));
        self.stream.as_mut().unwrap().write_all(&writer.take()).await.unwrap();
    }

    pub fn hang_up(&mut self) {
        self.stream = None;
        self.received.clear();
        self.requests.clear();
    }

    async fn next_request(&mut self) -> Option<request::Kind> {
        if self.stream.is_none() {
            let (mut stream, _) = self.listener.accept().await.unwrap();
            let mut preamble = [0; frame::PREAMBLE_BYTES];
            stream.read_exact(&mut preamble).await.unwrap();
            assert_eq!(preamble, frame::Caller::Client.preamble());
            self.stream = Some(stream);
        }
        while self.requests.is_empty() {
            if let Some(frame) = frame::split(&mut self.received).unwrap() {
                self.requests
                    .extend(frame::items::<wire::Request>(frame).map(|item| item.unwrap().kind.unwrap()));
            } else if !self.stream.as_mut()?.read_buf(&mut self.received).await.is_ok_and(|bytes| bytes > 0) {
                self.hang_up();
                return None;
            }
        }
        self.requests.pop_front()
    }

    /// Shard 1 has every channel but those whose hash is the highest of all.
    fn welcome(&self) -> wire::Welcome {
        let shard = |(id, first_hash)| wire::Shard {
            id,
            first_hash,
            nodes: vec![1],
            founders: vec![1],
            ..Default::default()
        };
        let cluster = wire::Cluster {
            id: 9,
            version: 1,
            members: vec![wire::Member { id: 1, address: self.address.clone(), ..Default::default() }],
            shards: [(0, 0), (1, 0), (2, u32::MAX)].map(shard).into(),
            ..wire::Cluster::default()
        };
        wire::Welcome { node: 1, cluster: Some(cluster), ..Default::default() }
    }
}
