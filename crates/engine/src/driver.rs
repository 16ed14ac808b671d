//! What a broker needs of whoever runs it. The server and the simulator each implement [`Driver`], and
//! [`Node::step`] alone decides in what order they are called.

use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Job, Log, Mark};
use runnel_shard::Chore;

use crate::Node;

/// A broker's log, sockets, spare threads and disk.
pub trait Driver {
    /// The log's open batch.
    type Log: Log;

    /// Lets `append` add to the log. All that it adds must be sealed together, with the watermark that it returns.
    /// If it fails, nothing more may be written, not even what it has added.
    fn append(
        &mut self,
        append: impl FnOnce(&mut Self::Log) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted>;

    /// Sends all that [`Node::poll_peer`] gives.
    fn write_to_nodes(&mut self, broker: &mut Node);

    /// Sends all that [`Node::poll_client`] gives, and tells the broker of each connection's backlog or end.
    fn write_to_clients(&mut self, broker: &mut Node);

    /// Runs every chore before it returns, on any threads.
    fn run_chores(&mut self, chores: &mut [Chore]) {
        chores.iter_mut().for_each(Chore::run);
    }

    /// Starts work on the disk. A read for a client comes with a ticket, which says how to queue it.
    fn start_job(&mut self, job: Job, ticket: Option<Ticket>);
}

/// The broker has found that its disk can't be trusted. [`Node::distrust`] says why.
#[derive(Debug)]
pub struct Distrusted;
