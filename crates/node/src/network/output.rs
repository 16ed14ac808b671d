//! How a worker's output reaches the sockets.
//!
//! Frames for another node are written at once, by whichever worker has made them, since a commit waits for each. A client's
//! frames go to the worker that has its socket, so that one write carries those of all workers.

use std::time::Instant;

use runnel_cluster::peer::{Item, Kind, Lane};
use runnel_model::ids::ConnectionId;
use runnel_proto::wire::Empty;
use runnel_proto::{NodeId, frame};

use super::connection::{Ending, Party, key_of};
use super::{Broker, Network, Poller};
use crate::stages::Stage;

/// A client with this much output is written to without waiting for the interval, which would limit its bandwidth.
const LARGE_WRITE_BYTES: usize = 64 << 10;
/// Buffers start with so much room, which spares most of them growing.
const USUAL_OUTPUT_BYTES: usize = 12 << 10;
const USUAL_PARTS: usize = 48;
const USUAL_STAGED_BYTES: usize = 2_560;

/// One step's output for the clients of one worker. Most clients get only a message or two, so they share a buffer.
pub struct ClientOutput {
    /// When the shards began the step that made it.
    made_at: Instant,
    bytes: Vec<u8>,
    parts: Vec<Part>,
}

struct Part {
    to: ConnectionId,
    length: usize,
    is_last: bool,
}

impl ClientOutput {
    pub fn new(made_at: Instant) -> ClientOutput {
        ClientOutput { made_at, bytes: Vec::new(), parts: Vec::new() }
    }

    pub fn push(&mut self, to: ConnectionId, frames: &[u8], is_last: bool) {
        if self.is_empty() {
            self.bytes.reserve(USUAL_OUTPUT_BYTES);
            self.parts.reserve(USUAL_PARTS);
        }
        self.bytes.extend_from_slice(frames);
        self.parts.push(Part { to, length: frames.len(), is_last });
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Whether it is worth waking a worker for.
    pub fn is_urgent(&self) -> bool {
        self.parts.iter().any(|part| part.length >= LARGE_WRITE_BYTES)
    }
}

impl Network {
    /// The worker that writes to a client.
    pub fn writer_of(&self, id: ConnectionId) -> Option<usize> {
        self.connections.worker(key_of(id))
    }
}

impl Poller {
    /// Gives each client its part. That of a client which has gone, or has had its last words, is dropped.
    pub fn stage(&mut self, output: &ClientOutput, network: &Network) {
        self.unwritten.push((output.made_at, output.bytes()));
        let mut rest = &output.bytes[..];
        for &Part { to, length, is_last } in &output.parts {
            let frames = rest.split_off(..length).expect("the parts add up to the buffer");
            self.with(key_of(to), network, |poller, connection| {
                if connection.party != Party::Client(to) {
                    return Ok(());
                }
                if is_last {
                    connection.leave(frames, poller.clock.now(), &network.totals);
                    poller.queue(key_of(to), connection);
                    return Err(Ending::Dismissed(to));
                }
                if connection.staged.is_empty() {
                    connection.staged.reserve(USUAL_STAGED_BYTES.max(frames.len()));
                    poller.to_write.push(key_of(to));
                }
                connection.staged.extend_from_slice(frames);
                poller.has_large_write |= connection.staged.len() >= LARGE_WRITE_BYTES;
                Ok(())
            });
        }
    }

    /// Writes to all clients that have staged output if their interval is over, and otherwise to those that have much.
    pub fn write_to_clients(
        &mut self,
        network: &Network,
        broker: &mut impl Broker,
        must_stop: impl Fn() -> bool,
    ) {
        let is_over = !self.is_slice_over() && std::mem::take(&mut self.is_write_due);
        if !std::mem::take(&mut self.has_large_write) && !is_over {
            return;
        }
        let mut keys = std::mem::take(&mut self.to_write).into_iter();
        for key in keys.by_ref() {
            self.with(key, network, |poller, connection| {
                let has_turn = is_over && poller.take_write_turn(connection, network);
                if !has_turn && connection.staged.len() < LARGE_WRITE_BYTES {
                    poller.to_write.extend((!connection.staged.is_empty()).then_some(key));
                    return Ok(());
                }
                connection.flush(broker, &network.totals)
            });
            if is_over && (must_stop() || self.is_slice_over()) {
                self.is_write_due = true;
                break;
            }
        }
        self.to_write.extend(keys);
        if is_over && !self.is_write_due {
            // A client that was written to when it was read, and has had more output since, is listed twice.
            self.to_write.sort_unstable();
            self.to_write.dedup();
        }
        if is_over && !self.is_write_due && std::mem::take(&mut self.has_slot_begun) {
            let halfway = self.pass_began_at + self.pass_began_at.elapsed() / 2;
            for (made_at, bytes) in self.unwritten.extract_if(.., |(made_at, _)| *made_at <= halfway) {
                self.stages.record(Stage::Output, halfway - made_at, bytes);
            }
        }
    }

    /// Sends [`Kind::Alive`] to every node that has a link.
    pub fn tell_peers_alive(&mut self, network: &Network) {
        for (node, lane, _) in network.links().filter(|&(_, lane, _)| lane == Lane::Main) {
            let mut out = frame::Writer::default();
            out.push(&Item { kind: Some(Kind::Alive(Empty {})) });
            self.write_to_node(node, lane, out.take(), network);
        }
    }

    pub fn write_to_node(&mut self, node: NodeId, lane: Lane, frames: Vec<u8>, network: &Network) {
        match network.link_to(node, lane) {
            Some(link) if link.write(frames) => {}
            Some(link) => self.for_control.endings.push((link.key, Ending::Broken)),
            None if network.may_dial(node, lane, self.clock.now()) => {
                self.for_control.unlinked.push((node, lane))
            }
            None => {}
        }
    }
}
