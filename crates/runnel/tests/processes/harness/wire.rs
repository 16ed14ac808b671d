//! A connection that speaks `docs/reference/protocol.md` by hand, to do what the library never would: break the
//! rules, use a stale token, stay with a deposed leader, or stop reading.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use runnel_bench::cluster::secured::{self, Stream};
use runnel_client::Tls;
use runnel_proto::frame::{self, Caller};
use runnel_proto::wire::{
    Attach, Call, Credit, Event, Hello, Message, Open, Request, Send, answer, call, event, request,
};
use runnel_proto::{Code, Error, ShardId, limits};

use super::cluster::Cluster;
use super::steps::random_body;
use super::waiting::{PATIENCE, QUIET, until, until_some};

/// One TCP connection to a node.
pub struct Socket {
    tcp: TcpStream,
    stream: Box<dyn Stream>,
    received: BytesMut,
    /// Those that have arrived and that nobody has asked for yet.
    events: VecDeque<event::Kind>,
}

impl Socket {
    /// With TLS, if the node speaks that.
    pub fn connect(address: SocketAddr) -> Socket {
        Socket::connect_with(address, secured::tls_of(address))
    }

    pub fn connect_with(address: SocketAddr, tls: Option<Tls>) -> Socket {
        let tcp = TcpStream::connect(address).unwrap();
        let stream = secured::wrap(tcp.try_clone().unwrap(), tls.as_ref()).unwrap();
        Socket { tcp, stream, received: BytesMut::new(), events: VecDeque::new() }
    }

    /// Connects, and says the preamble and `hello`.
    pub fn greet(address: SocketAddr, hello: Hello) -> Socket {
        let mut socket = Socket::connect(address);
        socket.write(&Caller::Client.preamble());
        socket.request(request::Kind::Hello(hello));
        socket
    }

    /// The node may have hung up, which the next read shows.
    pub fn write(&mut self, bytes: &[u8]) {
        let _ = self.stream.write_all(bytes);
    }

    pub fn request(&mut self, kind: request::Kind) {
        let mut writer = frame::Writer::default();
        writer.push(&Request { kind: Some(kind) });
        self.write(&writer.take());
    }

    /// The earliest event that `pick` wants. The others stay.
    #[track_caller]
    pub fn expect<T>(&mut self, pick: impl Fn(&event::Kind) -> Option<T>) -> T {
        loop {
            if let Some((index, picked)) =
                self.events.iter().enumerate().find_map(|(at, e)| Some((at, pick(e)?)))
            {
                self.events.remove(index);
                return picked;
            }
            assert!(self.receive(PATIENCE), "the node closed or fell silent, after {:?}", self.events);
        }
    }

    /// Everything that arrives until the node closes the connection or falls quiet.
    pub fn drain(&mut self) -> Vec<event::Kind> {
        while self.receive(QUIET) {}
        self.events.drain(..).collect()
    }

    /// Everything that arrives until the node closes the connection.
    pub fn drain_to_end(mut self) -> Vec<event::Kind> {
        while self.receive(PATIENCE) {}
        self.events.into()
    }

    /// The node must give this reason, and then hang up.
    #[track_caller]
    pub fn expect_fatal(mut self, code: Code) -> Error {
        let error = self
            .expect(|event| if let event::Kind::Fatal(error) = event { Some(error.clone()) } else { None });
        assert_eq!(error.code(), code, "{error}");
        let end = self.stream.read_to_end(&mut vec![]);
        assert!(!end.is_err_and(|error| error.kind() == ErrorKind::WouldBlock), "the connection stays open");
        error
    }

    fn receive(&mut self, patience: Duration) -> bool {
        let mut chunk = [0; 64 << 10];
        self.tcp.set_read_timeout(Some(patience)).unwrap();
        let length = loop {
            match self.stream.read(&mut chunk) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                read => break read.unwrap_or(0),
            }
        };
        self.received.extend_from_slice(&chunk[..length]);
        while let Some(frame) = frame::split(&mut self.received).unwrap() {
            self.events.extend(frame::items::<Event>(frame).map(|event| event.unwrap().kind.unwrap()));
        }
        length > 0
    }
}

pub fn hello() -> Hello {
    Hello { client: random_body(16), name: "by hand".into(), ..Hello::default() }
}

/// A client's session in one shard, for the channels of one topic.
pub struct Session {
    pub socket: Socket,
    /// Setting it back makes the next call a retry.
    pub last_number: u64,
    /// The salt of the calls from now on.
    pub salt: u32,
    id: u64,
    hello: Hello,
    shard: ShardId,
    topic: Bytes,
}

impl Session {
    pub async fn open(cluster: &Cluster, shard: ShardId, topic: &'static str) -> Session {
        let hello = hello();
        await_handover(cluster, shard).await;
        let (socket, id) = open_at_leader(cluster, shard, &hello).await;
        Session { socket, last_number: 0, salt: 0, id, hello, shard, topic: topic.into() }
    }

    /// On a connection that has greeted the shard's leader.
    pub fn over(mut socket: Socket, hello: Hello, shard: ShardId, topic: &'static str) -> Session {
        let id = open_on(&mut socket, shard).expect("the node leads the shard");
        Session { socket, last_number: 0, salt: 0, id, hello, shard, topic: topic.into() }
    }

    /// A copy of this client, as a fork or a snapshot makes, which takes the session over on a connection of its own.
    pub async fn copy(&self, cluster: &Cluster) -> Session {
        let (socket, id) = open_at_leader(cluster, self.shard, &self.hello).await;
        Session { socket, id, hello: self.hello.clone(), topic: self.topic.clone(), ..*self }
    }

    /// Moves the session to a new connection, at the shard's present leader.
    pub async fn reopen(&mut self, cluster: &Cluster) {
        let (socket, id) = open_at_leader(cluster, self.shard, &self.hello).await;
        assert_eq!(id, self.id, "the shard has forgotten the session");
        self.socket = socket;
    }

    /// Sends the next call, and returns its number. All earlier ones count as still awaited.
    pub fn start(&mut self, channel: impl AsRef<[u8]>, token: u64, kind: Option<call::Kind>) -> u64 {
        self.last_number += 1;
        self.socket.request(request::Kind::Call(Call {
            on_behalf_of: Default::default(),
            lease_condition: None,
            generation: None,
            untaken: false,
            shard: self.shard.0,
            number: self.last_number,
            awaited: self.last_number as u32 - 1,
            topic: self.topic.clone(),
            channel: Bytes::copy_from_slice(channel.as_ref()),
            group: Bytes::new(),
            token,
            salt: self.salt,
            previous: 0,
            elapsed: None,
            timeout: 0,
            kind,
        }));
        self.last_number
    }

    #[track_caller]
    pub fn answer(&mut self, number: u64) -> Result<answer::Kind, Code> {
        let answer = self.socket.expect(|event| match event {
            event::Kind::Answer(answer) if answer.number == number => answer.kind.clone(),
            _ => None,
        });
        match answer {
            answer::Kind::Refused(error) => Err(error.code()),
            ok => Ok(ok),
        }
    }

    #[track_caller]
    pub fn call(
        &mut self,
        channel: impl AsRef<[u8]>,
        token: u64,
        kind: call::Kind,
    ) -> Result<answer::Kind, Code> {
        let number = self.start(channel, token, Some(kind));
        self.answer(number)
    }

    /// Returns the hold's token.
    #[track_caller]
    pub fn attach(&mut self, channel: &str, window: u32) -> u64 {
        match self.call(channel, 0, call::Kind::Attach(Attach { window, ..Default::default() })) {
            Ok(answer::Kind::Held(held)) => held.token,
            other => panic!("the attach was answered with {other:?}"),
        }
    }

    #[track_caller]
    pub fn delivery(&mut self, token: u64) -> Message {
        self.socket.expect(|event| match event {
            event::Kind::Delivery(delivery) if delivery.token == token => delivery.message.clone(),
            _ => None,
        })
    }

    pub fn credit(&mut self, channel: &str, token: u64, cost: u32) {
        let (shard, topic, channel) = (self.shard.0, self.topic.clone(), channel.to_owned().into());
        self.socket.request(request::Kind::Credit(Credit {
            shard,
            topic,
            channel,
            token,
            cost,
            ends_follow: 0,
        }));
    }

    #[track_caller]
    pub fn assert_nothing_delivered(&mut self) {
        let events = self.socket.drain();
        assert!(!events.iter().any(|event| matches!(event, event::Kind::Delivery(_))), "got {events:?}");
    }
}

/// A shard whose first node has started late is soon handed over to it, which would end a session made by hand.
async fn await_handover(cluster: &Cluster, shard: ShardId) {
    let description = cluster.client().await.ready().await.unwrap();
    let first = description.shard(shard).and_then(|shard| shard.node_ids().next());
    if let Some(first) = first.filter(|&node| cluster.pid(node).is_some()) {
        until("the shard's first node leads it", async || cluster.leader(shard).await == first).await;
    }
}

async fn open_at_leader(cluster: &Cluster, shard: ShardId, hello: &Hello) -> (Socket, u64) {
    let attempt = async || {
        let mut socket = Socket::greet(cluster.address(cluster.leader(shard).await), hello.clone());
        let id = open_on(&mut socket, shard)?;
        Some((socket, id))
    };
    until_some("the shard opens", attempt).await
}

fn open_on(socket: &mut Socket, shard: ShardId) -> Option<u64> {
    socket.request(request::Kind::Open(Open {
        shard: shard.0,
        term: 0,
        attempt: 1,
        holds: 0,
        ..Default::default()
    }));
    socket.expect(|event| match event {
        event::Kind::Opened(opened) => Some(Some(opened.session)),
        event::Kind::Closed(_) => Some(None),
        _ => None,
    })
}

pub fn send(body: impl Into<Bytes>) -> call::Kind {
    call::Kind::Send(Send { body: body.into(), headers: vec![] })
}

/// What a message without headers takes from its hold's window.
pub fn cost(body: impl AsRef<[u8]>) -> u32 {
    limits::window_cost(body.as_ref(), &[])
}
