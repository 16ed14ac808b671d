//! The simulator's side of [`Node::step`] and [`Worker::step`]. No simulated time passes within a step, so it only gathers what the
//! broker gives, and the world sets that on its way afterwards.

use std::collections::BTreeSet;

use runnel_cluster::peer::Lane;
use runnel_engine::Distrusted;
use runnel_engine::Driver;
use runnel_engine::Node;
use runnel_engine::Worker;
use runnel_model::ids::ConnectionId;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Job, Mark};
use runnel_proto::NodeId;
use runnel_store::LogBuffer;

use super::connections::Connections;
use super::storage::Storage;
use crate::audit::Tap;
use crate::chance::Chance;
use crate::setup::Setup;

/// Frames for a client, and whether its connection is closed after them.
pub struct ClientFrames {
    pub connection: ConnectionId,
    pub bytes: Vec<u8>,
    pub is_last: bool,
}

/// All that one step has given, besides its appends.
#[derive(Default)]
pub struct Output {
    pub to_nodes: Vec<(NodeId, Lane, Vec<u8>)>,
    pub to_clients: Vec<ClientFrames>,
    pub jobs: Vec<(Job, Option<Ticket>)>,
    /// The worker has been told that a control step is waiting, so one must follow.
    pub is_pause_wanted: bool,
}

pub struct Gatherer<'a> {
    pub storage: &'a mut Storage,
    pub dismissed: &'a mut BTreeSet<ConnectionId>,
    pub connections: &'a Connections,
    pub setup: &'a Setup,
    pub scheduling: &'a mut Chance,
    pub output: Output,
}

impl Gatherer<'_> {
    fn append_to_log(
        &mut self,
        append: impl FnOnce(&mut Tap<LogBuffer>) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        let mark = append(&mut self.storage.buffer)?;
        assert!(mark >= self.storage.mark, "a disk's watermark has gone back");
        self.storage.mark = mark;
        // The log's thread may take the batch in the middle of a step.
        if self.setup.max_workers > 1 && self.scheduling.one_in(4) {
            self.storage.seal();
        }
        Ok(())
    }
}

impl Driver<Worker> for Gatherer<'_> {
    type Log = Tap<LogBuffer>;

    fn append(
        &mut self,
        append: impl FnOnce(&mut Self::Log) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        self.append_to_log(append)
    }

    fn is_pause_wanted(&mut self) -> bool {
        self.output.is_pause_wanted |= self.scheduling.one_in(32);
        self.output.is_pause_wanted
    }

    fn write_to_nodes(&mut self, worker: &mut Worker) {
        self.output.to_nodes.extend(std::iter::from_fn(|| worker.poll_peer()));
    }

    fn write_to_clients(&mut self, worker: &mut Worker) {
        while let Some((connection, bytes, is_last)) = worker.poll_client() {
            if !self.dismissed.contains(&connection) {
                self.output.to_clients.push(ClientFrames { connection, bytes, is_last });
                self.dismissed.extend(is_last.then_some(connection));
            }
        }
    }

    fn start_job(&mut self, job: Job, ticket: Option<Ticket>) {
        self.output.jobs.push((job, ticket));
    }
}

impl Driver<Node> for Gatherer<'_> {
    type Log = Tap<LogBuffer>;

    fn append(
        &mut self,
        append: impl FnOnce(&mut Self::Log) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        self.append_to_log(append)
    }

    fn write_to_nodes(&mut self, broker: &mut Node) {
        self.output.to_nodes.extend(std::iter::from_fn(|| broker.poll_peer()));
    }

    fn write_to_clients(&mut self, broker: &mut Node) {
        while let Some((connection, bytes, is_last)) = broker.poll_client() {
            self.output.to_clients.push(ClientFrames { connection, bytes, is_last });
            if is_last {
                broker.handle_disconnected(connection);
            } else {
                let gathered = self.output.to_clients.iter().filter(|it| it.connection == connection);
                let gathered = gathered.map(|it| it.bytes.len()).sum();
                broker.handle_backlog(connection, self.connections.backlog(connection, gathered, self.setup));
            }
        }
    }

    fn start_job(&mut self, job: Job, ticket: Option<Ticket>) {
        self.output.jobs.push((job, ticket));
    }
}
