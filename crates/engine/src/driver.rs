//! What a node needs of whoever runs it. The server and the simulator each implement [`Driver`], and
//! [`Node::step`](crate::Node::step) and [`Worker::step`](crate::Worker::step) alone decide in what order it is called.

use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Job, Log, Mark};

/// A node's log, sockets and disk. `Source` is what is being stepped: the node, or one of its workers.
pub trait Driver<Source> {
    /// The log's open batch.
    type Log: Log;

    /// Lets `append` add to the log, while no other thread does. All that it adds must be sealed together, with the
    /// watermark that it returns or a later one. If it fails, nothing more may be written, not even what it has added.
    fn append(
        &mut self,
        append: impl FnOnce(&mut Self::Log) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted>;

    /// The step has made all its appends, so an idle disk should begin to write them.
    fn start_sync(&mut self) {}

    /// Whether a control step is waiting for this worker. The worker then leaves the rest of its step for the next one, and
    /// its output for the node to poll. It asks often, so this must be as cheap as a load.
    fn is_pause_wanted(&mut self) -> bool {
        false
    }

    /// Sends all that `poll_peer` gives.
    fn write_to_nodes(&mut self, source: &mut Source);

    /// Sends all that `poll_client` gives, and reports each connection's backlog or end.
    fn write_to_clients(&mut self, source: &mut Source);

    /// Starts work on the disk. A read for a client comes with a ticket, which says how to queue it.
    fn start_job(&mut self, job: Job, ticket: Option<Ticket>);
}

/// The node has found that its disk can't be trusted. [`Node::distrust`](crate::Node::distrust) says why.
#[derive(Debug)]
pub struct Distrusted;
