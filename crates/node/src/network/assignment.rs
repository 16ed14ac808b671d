//! How the control step gives connections to workers, moves them, and acts on what workers have found.

use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::Registry;
use mio::unix::SourceFd;
use runnel_engine::Node;

use super::connection::{Ending, Party};
use super::poller::ForControl;
use super::{Network, Poller};

/// What one connection has cost its worker.
pub struct ConnectionLoad {
    pub key: usize,
    pub worker: usize,
    pub is_client: bool,
    /// Its bytes, with each read and write counted as some more.
    pub cost: usize,
}

impl Network {
    /// Acts on what has become of a worker's connections. Call it for all workers before any connection is added, since a new
    /// one may get the key of one that is closed here.
    pub fn settle(&mut self, poller: &mut Poller, broker: &mut Node) {
        let ForControl { events, endings, unlinked } = std::mem::take(&mut poller.for_control);
        for (key, ending) in endings {
            self.end(key, ending, broker);
        }
        for event in events {
            self.handle_event(&event, broker);
        }
        for (node, lane) in unlinked {
            self.dial(node, lane, broker);
        }
    }

    pub(super) fn end(&mut self, key: usize, ending: Ending, broker: &mut Node) {
        match ending {
            Ending::Broken => self.close(key, broker),
            Ending::Rejected(error) => self.reject(key, error, broker),
            Ending::Dismissed(id) => broker.handle_disconnected(id),
        }
    }

    /// Notes that a connection has proved who it is, so that the control step reads it no further.
    pub(super) fn establish(&mut self, key: usize) {
        self.leave_lobby(key);
        let connection = self.connections.at(key);
        (connection.has_early_frames, connection.readable) = (true, true);
        self.unassigned.push(key);
    }

    /// Ends a control step: gives each new connection a worker, and has the workers write what has been staged.
    pub fn hand_out(&mut self, pollers: &mut [&mut Poller]) {
        while let Some(key) = self.unassigned.pop() {
            deregister(&self.registry, self.connections.at(key).link.outlet.as_ref());
            self.adopt(key, pollers[key % pollers.len()]);
        }
        while let Some(key) = self.left_staged.pop() {
            if let Some(worker) = self.connections.worker(key) {
                pollers[worker].to_write.push(key);
            }
        }
        while let Some(key) = self.left_admitted.pop() {
            if let Some(worker) = self.connections.worker(key) {
                pollers[worker].queue(key, self.connections.at(key));
            }
        }
    }

    /// Takes a connection from its worker. Another must [adopt](Network::adopt) it.
    pub fn release(&mut self, key: usize, from: &Poller) {
        let connection = self.connections.at(key);
        deregister(from.registry_for(connection), connection.link.outlet.as_ref());
    }

    pub fn adopt(&mut self, key: usize, to: &mut Poller) {
        self.connections.set_worker(key, to.index);
        if let Err(error) = to.adopt(key, self.connections.at(key)) {
            tracing::warn!(%error, "can't watch a connection");
            to.for_control.endings.push((key, Ending::Broken));
        }
    }

    /// Has a worker serve its clients only once in `interval`. With zero, which is for a lone worker, they wake it.
    pub fn set_client_interval(&mut self, poller: &mut Poller, interval: Duration) {
        let mut changing_polls = Vec::new();
        if interval.is_zero() == poller.has_client_interval() {
            let own = self
                .connections
                .assigned()
                .filter(|(_, worker, it)| *worker == poller.index && it.is_welcomed);
            changing_polls.extend(own.map(|(key, ..)| key));
        }
        changing_polls.iter().for_each(|&key| self.release(key, poller));
        poller.client_interval = interval;
        changing_polls.iter().for_each(|&key| self.adopt(key, poller));
    }

    /// Every connection that has a worker, with its cost since the last call.
    pub fn connection_loads(&mut self) -> impl Iterator<Item = ConnectionLoad> {
        self.connections.assigned().map(|(key, worker, connection)| ConnectionLoad {
            key,
            worker,
            is_client: !matches!(connection.party, Party::Node(_)),
            cost: std::mem::take(&mut connection.cost),
        })
    }
}

fn deregister(registry: &Registry, socket: &impl AsRawFd) {
    // This fails only for a socket that could not be registered, and that is about to be closed.
    _ = registry.deregister(&mut SourceFd(&socket.as_raw_fd()));
}
