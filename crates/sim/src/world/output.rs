//! The simulator's side of [`Node::step`]. No simulated time passes within a step, so it only gathers what the
//! broker gives, and the world sets that on its way afterwards.

use runnel_cluster::peer::Lane;
use runnel_engine::Distrusted;
use runnel_engine::Driver;
use runnel_engine::Node;
use runnel_model::ids::ConnectionId;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Job, Mark};
use runnel_proto::NodeId;
use runnel_store::LogBuffer;

use super::connections::Connections;
use crate::audit::Tap;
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
}

pub struct Gatherer<'a> {
    pub log: Tap<'a, LogBuffer>,
    pub connections: &'a Connections,
    pub setup: &'a Setup,
    pub output: &'a mut Output,
}

impl<'a> Driver for Gatherer<'a> {
    type Log = Tap<'a, LogBuffer>;

    fn append(
        &mut self,
        append: impl FnOnce(&mut Tap<'a, LogBuffer>) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        append(&mut self.log).map(drop)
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
