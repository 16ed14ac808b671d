//! Reads that need [the bucket](runnel_model::cold).
//!
//! While a read is there it takes none of its connection's turns at the disk, and is no stall. So a bucket that hangs delays
//! no other read, and moves no leader.

use runnel_model::cold::ColdWork;
use runnel_model::storage::{Done, Job, JobId, Missing, Read};
use runnel_model::time::Instant;
use runnel_shard::context::{NodeView, Purpose};

use super::Worker;

impl Worker {
    /// Takes a read whose next messages are in the bucket.
    pub(super) fn read_is_cold(&mut self, id: JobId, read: Read, view: &NodeView) {
        self.local.counters.cold_reads += 1;
        self.local.suspend_read(id);
        self.local.jobs.push_cold(id, ColdWork::Fetch(read), &view.cluster);
    }

    /// Takes it back, and has the disk do what is left of it.
    pub(super) fn read_fetched(
        &mut self,
        id: JobId,
        result: Result<Read, Missing>,
        view: &NodeView,
        now: Instant,
    ) {
        // Its turns did not hold a client back that asks for pages and takes no answers.
        let is_overfed = matches!(
            self.local.resume_read(id),
            Purpose::Client { connection, kind } if kind.is_page() && self.local.clients.is_overfed(connection)
        );
        match result {
            Ok(_) if is_overfed => self.handle_done(Done::Read(id, Err(Missing::Bucket)), view, now),
            Ok(rest) if rest.first.seq <= rest.last => self.local.jobs.go_on(Job::Read(id, rest)),
            result => self.handle_done(Done::Read(id, result.map(|read| read.so_far)), view, now),
        }
    }
}
