//! The threads that run a node's workers. `docs/internals/threads.md` is the tour.
//!
//! A quiet node has one worker, which the engine's thread runs as part of each control step. A busy node lends its workers
//! to threads that run freely, each with some of the shards and some of the sockets. They pass each other batches through
//! [mailboxes](mailbox), and are [paused](pause) together for the control step. The engine's thread is then the first of them.

mod balance;
mod control_requests;
mod cores;
#[cfg(test)]
mod interleavings;
mod mailbox;
mod pause;
mod policy;
mod scaling;
mod sleeper;
mod syncs;
mod worker;

use std::sync::{self, Arc};
use std::time::Instant;

use crossbeam_channel::Receiver;
use parking_lot::RwLock;
use runnel_engine::{Mail, Node};
use runnel_model::storage::Done;

use crate::disk::Disk;
use crate::network::{ClientOutput, Network};
use crate::untaken::Counted;
pub use control_requests::{ControlBudget, ControlRequests, Urgency, patience};
pub use cores::interrupted_core;
pub use scaling::Scaling;
pub use sleeper::{Alarm, Sleeper};
pub use syncs::Syncs;
pub use worker::WorkerThread;

pub type Mailbox = mailbox::Mailbox<Letter>;
pub type Pausable = pause::Pausable<Shared, WorkerThread>;
pub type Paused = pause::Paused<Shared, WorkerThread>;

/// What one worker posts to another.
pub enum Letter {
    /// With what counts the disk's results among it, which stay counted until their worker has taken them,
    /// and with the time at which it was posted.
    ForShards(Mail, Option<Arc<[Counted]>>, Instant),
    ForClients(ClientOutput),
}

/// What all workers read, and only the control step changes.
pub struct Shared {
    pub broker: Node,
    pub network: Network,
    /// The results of the disk's jobs. A thread that reads may be waiting for these to be dropped.
    pub results: Receiver<(Done, Option<Counted>)>,
    pub disk: Disk,
    pub syncs: Arc<Syncs>,
    /// One for each worker.
    pub mailboxes: Vec<Arc<Mailbox>>,
    pub control_requests: ControlRequests,
}

impl Paused {
    /// Begins a control step: delivers all mail, and gives the workers back to the node.
    pub fn collect_workers(&mut self) {
        if self.workers.len() > 1 {
            let workers: Vec<_> =
                self.workers.iter_mut().map(|thread| thread.give_back(&self.shared)).collect();
            self.shared.broker.return_workers(workers);
            self.shared.control_requests = ControlRequests::default();
        }
    }

    /// Ends a control step: lends each thread its worker, and wakes those that now have something to do.
    pub fn release_workers(&mut self) {
        self.shared
            .network
            .hand_out(&mut Vec::from_iter(self.workers.iter_mut().map(|thread| &mut thread.poller)));
        if self.workers.len() > 1 {
            for (thread, worker) in self.workers.iter_mut().zip(self.shared.broker.lend_workers()) {
                thread.lend(worker, &self.shared);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    /// Whether a pause that has no patience runs, if it is asked for while another thread is in a step.
    fn waits_for_a_straggler(workers: usize) -> bool {
        let all = super::pause::Pausable::new((), ());
        all.pause(|paused| (1..workers).for_each(|_| paused.workers.push(())));
        let ((enter, entered), (leave, left)) = (mpsc::channel(), mpsc::channel::<()>());
        let stay = if workers == 1 { Duration::from_millis(200) } else { Duration::MAX };
        std::thread::scope(|scope| {
            scope.spawn(|| {
                all.step(0, move |(), ()| {
                    enter.send(()).unwrap();
                    _ = left.recv_timeout(stay);
                })
            });
            entered.recv().unwrap();
            let has_run = all.try_pause(Duration::ZERO, |_| ()).is_some();
            drop(leave);
            has_run
        })
    }

    #[test]
    fn only_one_of_several_workers_puts_a_pause_off() {
        assert!(waits_for_a_straggler(1));
        assert!(!waits_for_a_straggler(2));
    }
}
