//! Times a replica's lookups in the index. Entries and queries go in order, so one lookup that hangs holds up all behind it.

use std::collections::VecDeque;

use runnel_model::config::STALL;
use runnel_model::time::Instant;

use super::SlotId;

/// The jobs that are under way.
#[derive(Default)]
pub struct Lookups {
    /// The slot of each job's first name, the oldest job first.
    jobs: VecDeque<SlotId>,
    /// Since when the first of them has been the oldest.
    oldest_since: Instant,
    /// A leader has waited for them. That outlasts the leadership, so that a disk which hangs does not get its shards back.
    is_awaited: bool,
}

impl Lookups {
    pub fn begin(&mut self, first: SlotId, now: Instant) {
        if self.jobs.is_empty() {
            (self.oldest_since, self.is_awaited) = (now, false);
        }
        self.jobs.push_back(first);
    }

    pub fn end(&mut self, first: SlotId, now: Instant) {
        let Some(at) = self.jobs.iter().position(|&it| it == first) else { return };
        self.jobs.remove(at);
        if at == 0 {
            self.oldest_since = now;
        }
    }

    pub fn note_leadership(&mut self) {
        self.is_awaited = true;
    }

    /// Whether the oldest job hangs. It does not matter how long the queue is, nor whether later jobs pass.
    pub fn hang(&self, now: Instant) -> bool {
        !self.jobs.is_empty() && now >= self.oldest_since + STALL
    }

    /// Whether that has held up a leader.
    pub fn hang_for_leader(&self, now: Instant) -> bool {
        self.is_awaited && self.hang(now)
    }

    /// Whether there are jobs, and the oldest does not hang.
    pub fn advance(&self, now: Instant) -> bool {
        !self.jobs.is_empty() && !self.hang(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn three_jobs() -> Lookups {
        let mut lookups = Lookups::default();
        (0..3).for_each(|slot| lookups.begin(SlotId(slot), Instant::ZERO));
        lookups
    }

    #[test]
    fn a_long_queue_that_advances_does_not_hang() {
        let mut lookups = three_jobs();
        lookups.end(SlotId(0), Instant::ZERO + STALL / 2);
        assert!(lookups.advance(Instant::ZERO + STALL));
    }

    #[test]
    fn one_job_hangs_although_later_ones_pass() {
        let mut lookups = three_jobs();
        lookups.end(SlotId(1), Instant::ZERO + STALL / 2);
        assert!(lookups.hang(Instant::ZERO + STALL));
    }
}
