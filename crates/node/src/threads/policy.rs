//! Decides how many workers a node has, and how often they serve their clients.
//!
//! A hand-over between threads costs about as much as ten messages, so a node has no more workers than its load needs. A
//! busy worker first serves its clients less often, which makes each message cheaper. Workers that wait for cores would only
//! wait longer if there were more of them, and would make the others wait for them at each pause.
//!
//! Being busy does not show that workers are too few, since those with time to spare make smaller batches. So busy workers
//! get another only while many cores are idle, or when their steps grow long.
//!
//! Input that comes in bulk leaves the mean step short and the workers idle in between, while most messages wait for a long
//! step. So workers are also too few when they are *late*, which means that much of their time goes to long steps (journal 4360).

use std::time::Duration;

pub const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

/// Workers this busy no longer show how much more is asked of them, so their number is doubled if most cores are idle.
const SATURATED: f64 = 0.95;
const MOSTLY_IDLE: f64 = 0.6;
/// Busy workers get another while this share of the cores is idle. The disk's threads and other nodes need some of that.
const SPARE: f64 = 1.0 / 3.0;
/// A third worker needs more, because it ends the roles of the first two.
const SPARE_FOR_THIRD: f64 = 0.5;
/// Workers whose steps take this long on average are falling behind. A message waits for about nine steps.
pub const LONG_STEP: Duration = Duration::from_millis(3);
/// Workers that spend this share of their time in long steps are late, unless they are less busy than [`BUSY_WHEN_LATE`].
const LATE: f64 = 0.3;
const BUSY_WHEN_LATE: f64 = 0.6;
/// Late workers get more once their shares add up to this in consecutive reviews. That takes two, or one if they are very late.
const LATENESS_TO_GROW: f64 = 2.0 * LATE;
/// Late workers become so many at once while cores are spare, since a backlog grows during each further review.
/// So many never count as late, since more were not seen to help (journal 4360).
const ENOUGH_FOR_BULK: usize = 4;
/// Beyond this share of time in which workers wait for a core, none is added.
const CROWDED: f64 = 0.12;
/// Without spare cores, one of three or more workers is removed beyond this share unless they are behind, and none is added
/// beyond half of it. One more on each node of a machine would double the waits, and lengthen the tail (journal 1820).
const TIGHT: f64 = 0.08;
/// The share that decides that is a moving average over about so many reviews.
const AVERAGED_REVIEWS: f64 = 5.0;
/// Beyond this share one is removed in any case. Only that removes one of two, since a lone worker has much longer steps.
const OVERCROWDED: f64 = 0.35;
/// In how many reviews in a row there must be too few workers, or too many. One burst, or one lull, changes nothing.
const REVIEWS_TO_GROW: u32 = 2;
const REVIEWS_TO_SHRINK: u32 = 10;

/// The clients' interval for each core that the workers keep busy, beyond the first half.
const INTERVAL_PER_CORE: Duration = Duration::from_millis(1);
/// The most for each active client. That is about what a read and a write cost, so a few clients are not kept waiting for nothing.
const INTERVAL_PER_CLIENT: Duration = Duration::from_micros(15);
/// Workers that are busier than this on average lengthen the interval, by `LONGEST_RELIEF` if they never rest.
const STRAINED: f64 = 0.85;
const LONGEST_RELIEF: Duration = Duration::from_millis(1);
/// Two workers look equally busy under a wide range of loads, since they use their spare time on smaller packets. So their
/// interval is at least this for each unit of [work](runnel_engine::ShardLoad) in a second, within a limit (journal 1820).
const INTERVAL_PER_WORK: Duration = Duration::from_nanos(4);
const LONGEST_FOR_WORK: Duration = Duration::from_millis(3);
const SHORTEST_INTERVAL: Duration = Duration::from_micros(250);
const LONGEST_INTERVAL: Duration = Duration::from_millis(4);
const STEPS_PER_INTERVAL: u32 = 3;
const LONGEST_SPACING: Duration = Duration::from_micros(700);
const STEPS_PER_INTERVAL_OF_TWO: u32 = 8;
const SHORTEST_SPACING_OF_TWO: Duration = Duration::from_micros(100);
const LONGEST_SPACING_OF_TWO: Duration = Duration::from_micros(300);

/// How things have been since the last review.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub workers: usize,
    /// The sum of the shares of their time that they spent in steps.
    pub busy: f64,
    /// The same sum for their long steps.
    pub late: f64,
    /// The mean share of their time for which they waited for a core.
    pub waiting: f64,
    /// The mean length of their steps.
    pub step: Duration,
    /// The share of the cores that nobody has used, or 1 if that is not known.
    pub idle: f64,
}

#[derive(Default)]
pub struct Policy {
    too_few_for: u32,
    too_many_for: u32,
    /// The sum of the mean shares of long steps, over the latest reviews in which the workers were late.
    lateness: f64,
    /// The most workers that were needed in those reviews.
    needed: usize,
    /// The moving average of [`Load::waiting`].
    usual_waiting: Option<f64>,
}

impl Load {
    /// Whether there is nothing to balance, and no worker is about to be added.
    pub fn is_light(&self) -> bool {
        self.workers == 1 && self.busy <= grow_above(1) && !self.is_late()
    }

    fn mean(&self) -> f64 {
        self.busy / self.workers as f64
    }

    fn is_behind(&self) -> bool {
        self.step >= LONG_STEP
    }

    fn has_cores(&self) -> bool {
        self.waiting <= CROWDED
    }

    fn is_late(&self) -> bool {
        self.workers < ENOUGH_FOR_BULK
            && self.late / self.workers as f64 >= LATE
            && self.mean() > BUSY_WHEN_LATE
    }

    /// Whether so many workers could take over without being too busy or late.
    fn fits(&self, workers: usize) -> bool {
        self.busy / workers as f64 <= shrink_to(workers) && !Load { workers, ..*self }.is_late()
    }

    /// A second worker always pays, because it takes the clients' sockets off the shards' thread.
    fn wants_another(&self, usual_waiting: f64) -> bool {
        let has_spare_cores =
            if self.workers == 2 { self.idle >= SPARE_FOR_THIRD } else { self.idle >= SPARE };
        let would_help = self.workers == 1
            || has_spare_cores
            || self.is_behind() && (self.workers == 2 || usual_waiting <= TIGHT / 2.0);
        self.mean() > grow_above(self.workers) && self.has_cores() && would_help
    }

    fn lacks_cores(&self, usual_waiting: f64) -> bool {
        match self.workers <= 2 || self.is_behind() {
            true => self.waiting > OVERCROWDED,
            false => usual_waiting > if self.idle < SPARE { TIGHT } else { CROWDED },
        }
    }

    /// Several workers always have an interval, since they do not wake each other for clients' output.
    pub fn client_interval(&self, active_clients: usize, work_per_second: f64) -> Duration {
        let for_work = INTERVAL_PER_WORK.mul_f64(if self.workers == 2 { work_per_second } else { 0.0 });
        let for_many = INTERVAL_PER_CORE.mul_f64((self.busy - 0.5).max(0.0));
        let strain = (self.mean() - STRAINED).max(0.0) / (1.0 - STRAINED);
        (for_many + LONGEST_RELIEF.mul_f64(strain))
            .max(for_work.min(LONGEST_FOR_WORK))
            .min(INTERVAL_PER_CLIENT * active_clients as u32)
            .clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL)
    }
}

/// The least time between two steps of one of several workers. Without it, each batch from each other worker, and each packet
/// from each worker of each peer, would cost a step of its own, and those steps would use up any number of cores.
/// Two workers have few such batches, and a message waits for four of their steps (journal 3922).
pub fn step_spacing(client_interval: Duration, workers: usize) -> Duration {
    if workers == 2 {
        (client_interval / STEPS_PER_INTERVAL_OF_TWO).clamp(SHORTEST_SPACING_OF_TWO, LONGEST_SPACING_OF_TWO)
    } else {
        (client_interval / STEPS_PER_INTERVAL).clamp(SHORTEST_INTERVAL, LONGEST_SPACING)
    }
}

/// How busy so many workers may be on average before another is added. Two may be busier, because a third costs a seventh more
/// CPU and shortens no wait (journal 1441).
fn grow_above(workers: usize) -> f64 {
    if workers == 2 { 0.9 } else { 0.8 }
}

/// How busy so many workers may become when others are removed.
fn shrink_to(workers: usize) -> f64 {
    if workers == 2 { 0.85 } else { 0.6 }
}

/// The most workers that so many cores can carry, beside the threads for the disk.
pub fn most_workers(cores: usize) -> usize {
    cores - cores / 4
}

/// How many workers should apply the entries that a start has found, if that is more than one. By its load alone, the node
/// would get them only when the replay is over. Two would gain nothing, since the second has only clients.
pub fn workers_for_replay(bytes: u64) -> Option<usize> {
    const BYTES_PER_WORKER: u64 = 8 << 20;
    Some((bytes / BYTES_PER_WORKER).min(4) as usize).filter(|&workers| workers > 2)
}

impl Policy {
    /// How many workers there should be from now on.
    pub fn review(&mut self, load: Load, most: usize) -> usize {
        let Load { workers, late, waiting, .. } = load;
        let usual_waiting = self.usual_waiting.map_or(waiting, |it| it + (waiting - it) / AVERAGED_REVIEWS);
        self.usual_waiting = Some(usual_waiting);
        let mut needed = (1..workers).find(|&fewer| load.fits(fewer)).unwrap_or(workers);
        if load.lacks_cores(usual_waiting) {
            needed = needed.min(workers - 1);
        }
        self.too_few_for = if load.wants_another(usual_waiting) { self.too_few_for + 1 } else { 0 };
        self.too_many_for = if needed < workers { self.too_many_for + 1 } else { 0 };
        self.needed = if self.too_many_for > 1 { self.needed.max(needed) } else { needed };
        let is_late = load.is_late() && load.has_cores();
        self.lateness = if is_late { self.lateness + late / workers as f64 } else { 0.0 };
        let is_too_late = self.lateness >= LATENESS_TO_GROW;
        let wanted = if self.too_few_for >= REVIEWS_TO_GROW || is_too_late {
            self.lateness = 0.0;
            let fewest = if is_too_late && load.idle >= SPARE { ENOUGH_FOR_BULK } else { 1 };
            if load.mean() > SATURATED && load.idle >= MOSTLY_IDLE {
                fewest.max(2 * workers)
            } else {
                self.too_few_for = 0;
                fewest.max(workers + 1)
            }
        } else if self.too_many_for >= REVIEWS_TO_SHRINK {
            self.too_many_for = 0;
            self.needed
        } else {
            workers
        };
        wanted.clamp(1, most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(workers: usize, busy: f64) -> Load {
        Load { workers, busy, late: 0.0, waiting: 0.0, step: Duration::ZERO, idle: 1.0 }
    }

    #[test]
    fn without_spare_cores_only_long_steps_add_a_worker_or_keep_a_crowded_one() {
        let after_a_second = |workers: usize, waiting, step| {
            let (mut policy, full) = (Policy::default(), load(workers, workers as f64));
            [Load { idle: 0.2, waiting, step, ..full }; 10].map(|load| policy.review(load, 16))[9]
        };
        assert_eq!([after_a_second(4, 0.0, LONG_STEP / 2), after_a_second(4, 0.0, LONG_STEP)], [4, 5]);
        assert_eq!([after_a_second(4, 0.2, LONG_STEP / 2), after_a_second(4, 0.2, LONG_STEP)], [3, 4]);
        assert_eq!([after_a_second(7, 0.1, LONG_STEP / 2), after_a_second(6, 0.055, LONG_STEP)], [6, 6]);
        assert_eq!([after_a_second(1, 0.0, LONG_STEP / 2), after_a_second(2, 0.2, LONG_STEP / 2)], [2, 2]);
    }

    /// The number of workers after each review. Each has the cores that the load asks for, and the share of waiting.
    fn course(mut workers: usize, most: usize, reviews: &[(f64, f64)]) -> Vec<usize> {
        let mut policy = Policy::default();
        let review = |&(demand, waiting): &(f64, f64)| {
            workers = policy.review(Load { waiting, ..load(workers, demand.min(workers as f64)) }, most);
            workers
        };
        reviews.iter().map(review).collect()
    }

    #[test]
    fn a_quiet_node_keeps_one_worker_through_short_bursts() {
        assert_eq!(course(1, 16, &[(0.3, 0.0), (5.0, 0.0)].repeat(20)), [1; 40]);
    }

    #[test]
    fn a_sudden_load_gets_its_workers_within_half_a_second_and_gives_them_back_after_one() {
        let workers = course(1, 16, &[[(6.0, 0.0); 10], [(0.1, 0.0); 10]].concat());
        assert_eq!(workers[..5], [1, 2, 4, 8, 8]);
        assert_eq!(workers[18..], [8, 1]);
    }

    /// The number of workers after each review, given their mean busy share and their mean share of long steps.
    fn late_course(mut workers: usize, idle: f64, waiting: f64, reviews: &[(f64, f64)]) -> Vec<usize> {
        let mut policy = Policy::default();
        let review = |&(busy, late): &(f64, f64)| {
            let (busy, late) = (busy * workers as f64, late * workers as f64);
            workers = policy.review(Load { late, idle, waiting, ..load(workers, busy) }, 16);
            workers
        };
        reviews.iter().map(review).collect()
    }

    #[test]
    fn input_in_bulk_gets_workers_although_they_rest_and_their_mean_step_is_short() {
        assert_eq!(late_course(2, 0.45, 0.0, &[(0.75, 0.4), (0.75, 0.4), (0.55, 0.0)]), [2, 4, 4]);
        assert_eq!(late_course(1, 0.7, 0.0, &[(1.0, 0.95), (0.55, 0.0)]), [4, 4]);
        assert_eq!(late_course(2, 0.2, 0.06, &[(0.75, 0.7); 4]), [3, 4, 4, 4]);
        assert_eq!(late_course(6, 0.3, 0.0, &[(0.7, 0.6); 4]), [6; 4]);
        assert_eq!(late_course(2, 0.45, 0.2, &[(0.75, 0.7); 4]), [2; 4]);
        assert!(!Load { late: 0.4, ..load(1, 0.7) }.is_light());
    }

    #[test]
    fn single_stalls_and_the_long_steps_of_a_resting_worker_add_none() {
        assert_eq!(late_course(2, 0.45, 0.0, &[(0.8, 0.5), (0.7, 0.0)].repeat(10)), [2; 20]);
        assert_eq!(late_course(1, 0.9, 0.0, &[(0.5, 0.5); 20]), [1; 20]);
    }

    #[test]
    fn one_late_shard_does_not_keep_the_number_changing() {
        for (tenths, first) in (7..30).flat_map(|tenths| [(tenths, 1), (tenths, 12)]) {
            let (mut policy, mut workers, busy) = (Policy::default(), first, f64::from(tenths) / 10.0);
            let counts = [(); 100].map(|()| {
                let late = busy.min(1.0);
                workers = policy.review(Load { late, ..load(workers, busy.min(workers as f64)) }, 16);
                workers
            });
            assert!(counts[50..].iter().all(|&count| count == counts[50]), "{busy}: {counts:?}");
        }
    }

    #[test]
    fn no_steady_load_keeps_the_number_changing() {
        for (tenths, first) in (1..120).flat_map(|tenths| [(tenths, 1), (tenths, 24)]) {
            let demand = f64::from(tenths) / 10.0;
            let workers = course(first, 24, &[(demand, 0.0); 100]);
            assert!(workers[50..].iter().all(|&count| count == workers[50]), "{demand}: {workers:?}");
            assert!(demand / workers[50] as f64 <= grow_above(workers[50]));
        }
    }

    #[test]
    fn a_node_that_is_short_of_cores_adds_no_worker() {
        assert_eq!([1, 2, 4, 22].map(most_workers), [1, 2, 3, 17]);
        assert_eq!(course(1, most_workers(1), &[(9.0, 0.0); 20]), [1; 20]);
        assert_eq!(course(2, 16, &[(9.0, 0.2); 20]), [2; 20]);
        assert_eq!(course(3, 16, &[(9.0, 0.5); 40]).last(), Some(&1));
        assert_eq!(course(8, 2, &[(9.0, 0.0)]), [2]);
    }

    #[test]
    fn the_interval_grows_with_the_load_and_spares_a_few_clients() {
        let micros = |workers, busy, clients| load(workers, busy).client_interval(clients, 0.0).as_micros();
        assert_eq!(
            [micros(2, 0.3, 300), micros(2, 1.0, 300), micros(3, 2.0, 300), micros(9, 7.0, 300)],
            [250, 500, 1_500, 4_000]
        );
        assert_eq!([micros(9, 7.0, 4), micros(2, 2.0, 300)], [250, 2_500]);
    }

    #[test]
    fn two_workers_with_many_calls_serve_clients_less_often_and_still_step_often() {
        let micros = |workers, clients, work| {
            let interval = load(workers, 1.5).client_interval(clients, work);
            [interval, step_spacing(interval, workers)].map(|it| it.as_micros())
        };
        assert_eq!(
            [2e5, 6.5e5, 2e6].map(|work| micros(2, 300, work)),
            [[1_000, 125], [2_600, 300], [3_000, 300]]
        );
        assert_eq!([micros(2, 4, 2e6), micros(3, 300, 2e6)], [[250, 100], [1_000, 333]]);
    }
}
