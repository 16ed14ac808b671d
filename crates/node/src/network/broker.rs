//! What a worker's sockets need of the broker. That is the whole node while it has one worker, and otherwise one worker.

use prost::Message;
use runnel_cluster::peer::Item;
use runnel_engine::{Node, NodeView, Worker};
use runnel_model::ids::ConnectionId;
use runnel_model::time::Instant;
use runnel_proto::frame::Items;
use runnel_proto::wire::{Empty, Request, request};
use runnel_proto::{Error, NodeId};

const PING: Request = Request { kind: Some(request::Kind::Ping(Empty {})) };

/// Each method does what [`Node`]'s of that name does.
pub trait Broker {
    fn set_time(&mut self, now: Instant, wall: u64);
    /// Takes the first of `requests`, which must not be empty, or a few small ones together.
    fn handle_request(&mut self, id: ConnectionId, requests: &mut Items<Request>) -> Result<(), Error>;
    fn handle_ping(&mut self, id: ConnectionId);
    fn handle_peer(&mut self, from: NodeId, item: Item);
    fn handle_backlog(&mut self, id: ConnectionId, bytes: usize);
    fn handle_behind(&mut self, is_behind: bool);
    fn slow_down(&mut self, id: ConnectionId);
    /// Only the node knows.
    fn stale_bytes(&self, id: ConnectionId) -> Option<usize>;
}

impl Broker for Node {
    fn set_time(&mut self, now: Instant, wall: u64) {
        self.set_time(now, wall);
    }

    fn handle_request(&mut self, id: ConnectionId, requests: &mut Items<Request>) -> Result<(), Error> {
        self.handle_requests(id, requests)
    }

    fn handle_ping(&mut self, id: ConnectionId) {
        self.handle_request(id, PING);
    }

    fn handle_peer(&mut self, from: NodeId, item: Item) {
        self.handle_peer(from, item);
    }

    fn handle_backlog(&mut self, id: ConnectionId, bytes: usize) {
        self.handle_backlog(id, bytes);
    }

    fn handle_behind(&mut self, is_behind: bool) {
        self.handle_behind(is_behind);
    }

    fn slow_down(&mut self, id: ConnectionId) {
        self.slow_down(id);
    }

    fn stale_bytes(&self, id: ConnectionId) -> Option<usize> {
        Some(self.stale_bytes(id))
    }
}

/// One of several workers.
pub struct Lent<'a> {
    pub worker: &'a mut Worker,
    pub view: &'a NodeView,
}

impl Broker for Lent<'_> {
    fn set_time(&mut self, now: Instant, wall: u64) {
        self.worker.set_time(now, wall, self.view);
    }

    fn handle_request(&mut self, id: ConnectionId, requests: &mut Items<Request>) -> Result<(), Error> {
        requests.pass_encoded(|request| self.worker.route_request(id, request, self.view))
    }

    fn handle_ping(&mut self, id: ConnectionId) {
        self.worker.route_request(id, &PING.encode_to_vec(), self.view);
    }

    fn handle_peer(&mut self, from: NodeId, item: Item) {
        self.worker.route_peer(from, item);
    }

    fn handle_backlog(&mut self, id: ConnectionId, bytes: usize) {
        self.worker.handle_backlog(id, bytes);
    }

    fn handle_behind(&mut self, is_behind: bool) {
        self.worker.handle_behind(is_behind);
    }

    fn slow_down(&mut self, id: ConnectionId) {
        self.worker.slow_down(id);
    }

    fn stale_bytes(&self, _: ConnectionId) -> Option<usize> {
        None
    }
}
