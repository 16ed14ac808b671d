//! Runs all workers in lockstep. In each iteration they read their sockets, wait for each other, advance their shards, and
//! wait again. So no mail needs a wake-up, each shard makes one entry, and the control step finds them all at rest.

use std::sync::LazyLock;
use std::time::Instant;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::event::{PollFd, PollFlags};

use super::{Alarm, Pausable, Sleeper};
use crate::pace::Pace;

/// This is only for comparing the two schedulers (journal 1440).
pub static IS_CHOSEN: LazyLock<bool> = LazyLock::new(|| std::env::var_os("RUNNEL_FORK_JOIN").is_some());

thread_local! {
    static PACE: std::cell::RefCell<Pace> = Pace::new().into();
}

#[derive(Default)]
pub struct ForkJoin {
    /// Those of all workers but the first.
    pub sleepers: Vec<Mutex<Sleeper>>,
    pool: Option<ThreadPool>,
}

impl ForkJoin {
    /// Waits until any worker has input, and runs one step of each.
    pub fn iterate(&mut self, alarm: Alarm, first: &mut Sleeper, all: &Pausable) -> Alarm {
        if first.mailbox.may_sleep() {
            let sleepers = self.sleepers.iter_mut().map(|it| &*it.get_mut()).chain([&*first]);
            let mut polls = Vec::from_iter(sleepers.map(|it| PollFd::new(it.registry(), PollFlags::IN)));
            let timeout = alarm.at.saturating_duration_since(Instant::now()).try_into().ok();
            _ = rustix::event::poll(&mut polls, timeout.as_ref());
        }
        let helpers = self.sleepers.len();
        self.pool.take_if(|pool| pool.current_num_threads() != helpers);
        let builder = || ThreadPoolBuilder::new().num_threads(helpers).thread_name(|_| "worker".into());
        let pool = self.pool.get_or_insert_with(|| builder().build().expect("threads can be started"));
        let on_all = |phase: &(dyn Fn(usize) + Sync)| {
            pool.in_place_scope(|scope| {
                scope.spawn_broadcast(|_, helper| phase(helper.index() + 1));
                phase(0);
            })
        };

        let (first, serves_clients) = (Mutex::new(first), Mutex::new(false));
        on_all(&|index| {
            let read = |sleeper: &mut Sleeper| {
                PACE.with_borrow_mut(|pace| sleeper.sleep(Alarm::now(), pace));
                let is_due = all.step(index, |shared, thread| thread.first_phase(&sleeper.events, shared));
                *serves_clients.lock() |= is_due == Some(true);
            };
            match index {
                0 => read(&mut first.lock()),
                _ => read(&mut self.sleepers[index - 1].lock()),
            }
        });
        let (serves_clients, alarms) = (serves_clients.into_inner(), Mutex::new(Vec::new()));
        on_all(&|index| {
            let at = PACE.with_borrow(|pace| {
                all.step(index, |shared, thread| thread.second_phase(serves_clients, pace, shared))
            });
            alarms.lock().extend(at);
        });
        Alarm { at: alarms.into_inner().into_iter().min().expect("there is a worker"), ..Alarm::now() }
    }
}
