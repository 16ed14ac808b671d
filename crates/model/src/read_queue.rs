//! The order in which a node's disk does its reads. The server and the simulator both use this.
//!
//! A read for a client passes three stages:
//!
//! 1. It waits in its connection's ready set until the connection has a free slot for its kind of read.
//! 2. It waits in a [`FairQueue`]. The driver has one for each [`Length`], with its own threads. So a holder that is a few
//!    messages behind never waits for a long read, and nor does the replay of a short conversation.
//! 3. It gets one slice of a thread's time, unless it has been [cancelled](Ticket::skipped). A backlog is delivered as
//!    far as it has been read. A page comes back for more slices, ahead of those that have not begun.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::ids::Map;
use crate::storage::{Done, JobId};

/// A flow that has been idle may have this many jobs ahead of those that keep the disk busy.
const HEAD_START: u64 = 8;

/// Whose job it is, for sharing the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Place {
    /// Owners take turns, a job each. For clients, this is a token's subject with the kind of read.
    pub owner: (u64, bool),
    /// An owner's turns are shared equally among its flows. For clients, this is the connection.
    pub flow: u64,
    /// The job has paused, and goes ahead of its owner's others. Behind them, all would end at the same late time.
    pub has_begun: bool,
}

impl Place {
    /// The place of a job whose owner has only one flow.
    pub fn of(owner: u64) -> Place {
        Place { owner: (owner, false), ..Place::default() }
    }

    /// Whether a client's job is for a page, and not for a hold or a tail.
    pub fn is_page(self) -> bool {
        self.owner.1
    }
}

/// How many messages a read may give, which decides whom it can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Small,
    Short,
    Long,
}

impl Length {
    /// The most messages of a small read. A holder that lacks no more is nearly caught up.
    pub const SMALL: u64 = 32;
    /// The most of a short one. That is a usual conversation or answer, and half of a full page.
    const SHORT: u64 = 500;

    pub fn of(messages: u64) -> Length {
        match messages {
            _ if messages <= Length::SMALL => Length::Small,
            _ if messages <= Length::SHORT => Length::Short,
            _ => Length::Long,
        }
    }
}

/// What a driver needs to know of a read for a client. Copies are cancelled together.
#[derive(Clone, Debug)]
pub struct Ticket {
    /// Where it queues.
    pub place: Place,
    pub length: Length,
    id: JobId,
    is_cancelled: Arc<AtomicBool>,
}

impl Ticket {
    /// The ticket of a job that is wanted.
    pub fn new(id: JobId, place: Place, length: Length) -> Ticket {
        Ticket { place, length, id, is_cancelled: Arc::default() }
    }

    pub fn is_small(&self) -> bool {
        self.length == Length::Small
    }

    pub fn cancel(&self) {
        self.is_cancelled.store(true, Relaxed);
    }

    /// Call just before running the job. If the broker no longer wants it, this is the result to report instead.
    pub fn skipped(&self) -> Option<Done> {
        self.is_cancelled.load(Relaxed).then_some(Done::Skipped(self.id))
    }
}

/// Round robin among owners, and start-time fair queueing among each owner's flows.
pub struct FairQueue<T> {
    /// Only owners that have jobs.
    owners: Map<(u64, bool), Rounds<T>>,
    turns: VecDeque<(u64, bool)>,
    len: usize,
    arrivals: u64,
}

/// One owner's jobs. A flow gets one in each round.
struct Rounds<T> {
    /// By round and order of arrival. Those that have begun are in round 0.
    jobs: BTreeMap<(u64, u64), T>,
    /// The round of each flow's newest job.
    flows: Map<u64, u64>,
    round: u64,
    taken_in_round: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        FairQueue { owners: Map::default(), turns: VecDeque::new(), len: 0, arrivals: 0 }
    }
}

impl<T> FairQueue<T> {
    /// Adds a job.
    pub fn push(&mut self, place: Place, job: T) {
        let rounds = self.owners.entry(place.owner).or_insert_with(|| {
            self.turns.push_back(place.owner);
            Rounds { jobs: BTreeMap::new(), flows: Map::default(), round: HEAD_START + 1, taken_in_round: 0 }
        });
        let round = if place.has_begun { 0 } else { rounds.next_for(place.flow) };
        rounds.jobs.insert((round, self.arrivals), job);
        self.arrivals += 1;
        self.len += 1;
    }

    /// Takes the job whose turn it is.
    pub fn pop(&mut self) -> Option<T> {
        let owner = self.turns.pop_front()?;
        let rounds = self.owners.get_mut(&owner).expect("only an owner with jobs has a turn");
        let job = rounds.pop();
        if rounds.jobs.is_empty() {
            self.owners.remove(&owner);
        } else {
            self.turns.push_back(owner);
        }
        self.len -= 1;
        job
    }

    /// How many jobs wait.
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many jobs of a place's owner wait.
    pub fn len_of(&self, place: Place) -> usize {
        self.owners.get(&place.owner).map_or(0, |rounds| rounds.jobs.len())
    }

    /// Whether no job waits.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

impl<T> Rounds<T> {
    fn next_for(&mut self, flow: u64) -> u64 {
        let earliest = self.round - HEAD_START;
        // Sweeping only when the map would grow keeps the cost constant for each job.
        if self.flows.len() == self.flows.capacity() {
            self.flows.retain(|_, newest| *newest >= earliest);
            self.flows.reserve(self.flows.len());
        }
        let newest = self.flows.entry(flow).or_default();
        *newest = earliest.max(*newest + 1);
        *newest
    }

    fn pop(&mut self) -> Option<T> {
        let ((round, _), job) = self.jobs.pop_first()?;
        // A round also ends after a queue's length of jobs, or a stream of new flows would starve the old ones.
        self.taken_in_round += usize::from(round != 0);
        if round > self.round || self.taken_in_round > self.jobs.len() {
            (self.round, self.taken_in_round) = (round.max(self.round + 1), 0);
        }
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flow(flow: u64) -> Place {
        Place { flow, ..Place::default() }
    }

    fn all<T>(mut queue: FairQueue<T>) -> Vec<T> {
        std::iter::from_fn(|| queue.pop()).collect()
    }

    #[test]
    fn owners_take_turns_and_each_keeps_its_order() {
        let mut queue = FairQueue::default();
        (0..4).for_each(|job| queue.push(Place::of(7), job));
        (10..12).for_each(|job| queue.push(Place::of(8), job));
        queue.push(Place::of(0), 20);
        assert_eq!(queue.len(), 7);
        assert_eq!(all(queue), [0, 10, 20, 1, 11, 2, 3]);
    }

    #[test]
    fn a_job_that_has_paused_goes_on_before_its_owner_s_others_but_in_its_owner_s_turn() {
        let mut queue = FairQueue::default();
        queue.push(Place::of(8), 10);
        queue.push(Place::of(7), 1);
        queue.push(Place { has_begun: true, ..Place::of(7) }, 0);
        assert_eq!(all(queue), [10, 0, 1]);
    }

    #[test]
    fn a_connection_that_has_been_idle_goes_ahead_of_a_fleet_but_only_for_its_head_start() {
        let mut queue = FairQueue::default();
        (0..100).flat_map(|agent| [agent; 16]).for_each(|agent| queue.push(flow(agent), agent));
        let mut served = [0; 100];
        for _ in 0..2_050 {
            let agent = queue.pop().unwrap();
            served[agent as usize] += 1;
            queue.push(flow(agent), agent);
        }
        assert!(served.iter().all(|count| (20..=21).contains(count)), "{served:?}");
        (0..16).for_each(|_| queue.push(flow(100), 100));
        let ahead = all(queue).into_iter().take_while(|&agent| agent == 100).count();
        assert_eq!(ahead as u64, HEAD_START);
    }

    #[test]
    fn a_stream_of_new_connections_starves_no_old_one_and_is_forgotten() {
        let mut queue = FairQueue::default();
        (0..16).for_each(|_| queue.push(flow(0), 0));
        (1..10).for_each(|new| queue.push(flow(new), new));
        let mut old_served = 0;
        for new in 10..10_000 {
            queue.push(flow(new), new);
            old_served += u32::from(queue.pop() == Some(0));
        }
        assert_eq!(old_served, 16);
        assert!(queue.owners.values().all(|rounds| rounds.flows.len() < 1_000));
    }
}
