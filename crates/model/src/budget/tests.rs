use super::*;

const PIECE: Cost = Cost { cpu: millis(2), elapsed: millis(2) };
const CALM: Waits =
    Waits { workers: 1, strained_time: Duration::ZERO, core_wait: Duration::ZERO, sync_time: None };
const NO_SPARE_CORE: Waits = Waits { strained_time: PERIOD, core_wait: millis(20), ..CALM };

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Threads that always have work, on a clock that goes by milliseconds.
struct Bench {
    budget: Budget,
    now: Instant,
    urgency: Urgency,
    piece: Cost,
}

impl Bench {
    fn new() -> Bench {
        Bench { budget: Budget::new(Instant::ZERO), now: Instant::ZERO, urgency: Urgency::NONE, piece: PIECE }
    }

    /// The share of some seconds for which each thread works. `waits` is given how many threads were at work in the last period.
    fn run(&mut self, threads: &[Task], seconds: u64, waits: impl Fn(f64) -> Waits) -> Vec<f64> {
        let (mut debts, mut pieces) = (vec![None; threads.len()], vec![0; threads.len()]);
        let (mut busy_until, mut lately) = (vec![self.now + self.piece.elapsed; threads.len()], 0.0);
        for _ in 0..seconds * 1_000 {
            self.now += millis(1);
            if self.budget.is_review_due(self.now) {
                self.budget.review(waits(std::mem::take(&mut lately)), self.now);
            }
            for (at, &task) in threads.iter().enumerate() {
                if self.now == busy_until[at] {
                    debts[at] = Some(self.budget.charge(task, self.piece, self.now));
                    pieces[at] += 1;
                    lately += self.piece.elapsed.div_duration_f64(PERIOD);
                }
                if debts[at]
                    .take_if(|debt| self.budget.rest_left(debt, self.urgency, self.now).is_none())
                    .is_some()
                {
                    busy_until[at] = self.now + self.piece.elapsed;
                }
            }
        }
        pieces.into_iter().map(|count| (self.piece.elapsed * count).as_secs_f64() / seconds as f64).collect()
    }

    /// The share of all threads together, once the rates have settled.
    fn settled(&mut self, threads: &[Task], waits: impl Fn(f64) -> Waits) -> f64 {
        self.run(threads, 2, &waits);
        self.run(threads, 5, waits).iter().sum()
    }
}

#[track_caller]
fn assert_near(share: f64, expected: f64) {
    assert!((0.8 * expected..=1.25 * expected).contains(&share), "{share} is not about {expected}");
}

#[test]
fn nothing_rests_while_no_message_waits() {
    assert_eq!(Bench::new().run(&[Task::Merge, Task::Replay, Task::Replay], 5, |_| CALM), [1.0; 3]);
}

#[test]
fn while_messages_wait_a_task_gets_its_guarantee_however_many_threads_it_has() {
    for threads in [1, 3, 20] {
        assert_near(Bench::new().settled(&vec![Task::Export; threads], |_| NO_SPARE_CORE), 0.1);
    }
    let on_four_workers = Waits { workers: 4, strained_time: 4 * PERIOD, core_wait: PERIOD, sync_time: None };
    assert_near(Bench::new().settled(&[Task::Export; 3], |_| on_four_workers), 0.4);
}

#[test]
fn a_crowd_of_replays_takes_nothing_from_another_task_s_guarantee() {
    let threads = [&[Task::Merge][..], &[Task::Replay; 100]].concat();
    let mut bench = Bench::new();
    bench.run(&threads, 2, |_| NO_SPARE_CORE);
    assert_near(bench.run(&threads, 5, |_| NO_SPARE_CORE)[0], Task::Merge.guaranteed_rate());
}

#[test]
fn the_rate_settles_at_what_messages_leave_and_is_shared_equally() {
    let mut bench = Bench::new();
    let waits = |at_work| if at_work > 0.8 { NO_SPARE_CORE } else { CALM };
    bench.run(&[Task::Merge, Task::Export, Task::Export], 2, waits);
    let shares = bench.run(&[Task::Merge, Task::Export, Task::Export], 10, waits);
    assert_near(shares.iter().sum(), 0.6);
    assert_near(shares[0], shares[1] + shares[2]);
}

#[test]
fn work_is_at_full_speed_again_soon_after_messages_have_stopped_waiting() {
    let mut bench = Bench::new();
    bench.settled(&[Task::Merge], |_| NO_SPARE_CORE);
    assert_eq!(bench.settled(&[Task::Merge], |_| CALM), 1.0);
}

#[test]
fn urgent_work_rests_less_and_late_work_not_at_all() {
    let share = |urgency| Bench { urgency, ..Bench::new() }.settled(&[Task::Merge], |_| NO_SPARE_CORE);
    assert_near(share(Urgency::between(5, 10, 0)), 0.31);
    assert_eq!(share(Urgency::FULL), 1.0);
}

#[test]
fn busy_workers_beside_idle_cores_slow_only_replays() {
    let waits = |_| Waits { core_wait: Duration::ZERO, ..NO_SPARE_CORE };
    assert_eq!(Bench::new().settled(&[Task::Merge], waits), 1.0);
    assert_near(Bench::new().settled(&[Task::Replay], waits), 0.1);
}

#[test]
fn waiting_for_the_disk_costs_nothing_while_only_cores_are_short() {
    let piece = Cost { cpu: Duration::from_micros(10), elapsed: millis(2) };
    assert_near(Bench { piece, ..Bench::new() }.settled(&[Task::Export; 8], |_| NO_SPARE_CORE), 8.0);
}

#[test]
fn work_that_slows_the_log_s_syncs_stays_slowed() {
    let piece = Cost { cpu: Duration::ZERO, elapsed: millis(2) };
    let mut bench = Bench { piece, ..Bench::new() };
    let waits = |at_work: f64| Waits { sync_time: Some(millis(1) + millis(2).mul_f64(at_work)), ..CALM };
    bench.run(&[], 1, waits);
    bench.run(&[Task::Replay; 30], 60, waits);
    assert_near(bench.settled(&[Task::Replay; 30], waits), 1.9);
}

#[test]
fn a_disk_that_has_become_slow_by_itself_does_not_slow_work_for_good() {
    let mut bench = Bench::new();
    bench.run(&[], 1, |_| Waits { sync_time: Some(millis(1)), ..CALM });
    let slow = |_| Waits { sync_time: Some(millis(300)), ..CALM };
    bench.run(&[Task::Export], 10, slow);
    assert_eq!(bench.settled(&[Task::Export], slow), 1.0);
}

#[test]
fn no_rest_is_longer_than_the_limit_however_much_a_piece_has_cost() {
    let piece = Cost { cpu: millis(4_000), elapsed: millis(4_000) };
    assert_eq!(Bench { piece, ..Bench::new() }.run(&[Task::Merge], 50, |_| NO_SPARE_CORE), [0.8]);
}
