//! Starts and ends workers' threads, and moves shards and connections between them.
//!
//! All of that happens in a control step, when no batch is on its way, so a move needs no protocol.

use std::io;
use std::sync::Arc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use runnel_engine::WorkerDelays;

use super::balance::{self, Item};
use super::cores::Cores;
use super::policy::{self, Load, Policy, REVIEW_INTERVAL};
use super::{Mailbox, Pausable, Paused, Sleeper, WorkerThread, worker};
use crate::Config;
use crate::network::Poller;
use crate::scheduling::CoreTimes;
use crate::versions::Complaints;

/// A unit of a shard's work costs about as much as this many bytes through a socket.
const BYTES_PER_WORK: f64 = 1_000.0;
/// How often the workers are evened out. Over a shorter time, a burst or a checkpoint would pass for an uneven load.
const BALANCE_INTERVAL: Duration = Duration::from_millis(500);
/// How often a busy node looks how many cores it may use. That reads several files.
const CORES_INTERVAL: Duration = Duration::from_secs(2);
/// Steal is measured over this time, while the workers together are at least so busy.
const STEAL_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_FOR_STEAL: f64 = 0.25;

/// The threads end when this is dropped.
pub struct Scaling<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    all: &'env Pausable,
    config: &'env Config,
    /// Those of the threads that this has started.
    mailboxes: Vec<Arc<Mailbox>>,
    policy: Policy,
    reviewed_at: Instant,
    /// The busy time of each worker that there has ever been, up to the last review.
    busy_totals: Vec<Duration>,
    /// Each worker's busy shares, added up over the reviews since the workers were last balanced.
    busy_since_balancing: Vec<f64>,
    balanced_at: Instant,
    active_clients: usize,
    work_per_second: f64,
    /// As of the last review that found the node busy.
    core_times: CoreTimes,
    times_for_steal: Option<CoreTimes>,
    steal_due_at: Instant,
    cores: Cores,
    most_for_cores: usize,
    cores_due_at: Instant,
    complaints: Complaints,
    has_served: bool,
}

impl<'scope, 'env> Scaling<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>, all: &'env Pausable, config: &'env Config) -> Self {
        Scaling {
            scope,
            all,
            config,
            mailboxes: Vec::new(),
            policy: Policy::default(),
            reviewed_at: Instant::now(),
            busy_totals: vec![Duration::ZERO],
            busy_since_balancing: Vec::new(),
            balanced_at: Instant::now(),
            active_clients: 0,
            work_per_second: 0.0,
            core_times: CoreTimes::default(),
            times_for_steal: None,
            steal_due_at: Instant::now(),
            cores: Cores::new(),
            most_for_cores: 1,
            cores_due_at: Instant::now(),
            complaints: Complaints::default(),
            has_served: false,
        }
    }

    pub fn busy_totals(&self) -> &[Duration] {
        &self.busy_totals
    }

    /// Fits the workers to the load, if that is due. Call it before the node's step.
    pub fn review(&mut self, paused: &mut Paused, now: Instant) {
        let for_replay = self.take_workers_for_replay(paused);
        if now < self.reviewed_at + REVIEW_INTERVAL && for_replay.is_none() {
            return;
        }
        report_delays(paused);
        let mean_step = |thread: &mut WorkerThread| thread.busy / std::mem::take(&mut thread.steps).max(1);
        let step = paused.workers.iter_mut().map(mean_step).sum::<Duration>() / paused.workers.len() as u32;
        let late: Duration = paused.workers.iter_mut().map(|thread| std::mem::take(&mut thread.late)).sum();
        let late = late.div_duration_f64((now - self.reviewed_at).max(REVIEW_INTERVAL));
        let busy = self.measure(paused, now);
        let waiting =
            paused.workers.iter_mut().map(|thread| thread.shares.waited).sum::<f64>() / busy.len() as f64;
        let mut load = Load { workers: busy.len(), busy: busy.iter().sum(), late, waiting, step, idle: 1.0 };
        self.report_steal(paused, load.busy, now);
        if load.is_light() && for_replay.is_none() && !self.config.shuffles_workers {
            self.policy = Policy::default();
            return;
        }
        if let Some(times) = CoreTimes::read(self.cores.avoided) {
            load.idle = times.idle_since(std::mem::replace(&mut self.core_times, times)).unwrap_or(load.idle);
        }
        let most = self.most_workers(now).min(paused.shared.broker.max_workers());
        let wanted = match self.config.shuffles_workers {
            true => rand::random_range(1..=most),
            false if let Some(workers) = for_replay => workers.min(most),
            false => self.policy.review(load, most),
        };
        let workers = self.start_threads(wanted, paused, now);
        if workers > 1 {
            let interval = load.client_interval(self.active_clients, self.work_per_second);
            for thread in paused.workers.iter_mut() {
                paused.shared.network.set_client_interval(&mut thread.poller, interval);
            }
        }
        self.busy_since_balancing.resize(busy.len(), 0.0);
        self.busy_since_balancing.iter_mut().zip(busy).for_each(|(sum, share)| *sum += share);
        if workers != load.workers
            || self.config.shuffles_workers
            || now >= self.balanced_at + BALANCE_INTERVAL
        {
            self.balance(paused, workers, now);
        }
        self.end_threads(workers, paused);
    }

    /// A node with little to do has no queues that steal could lengthen, and spares itself the reading. But one with much
    /// steal may have little to do only because it has handed over.
    fn report_steal(&mut self, paused: &mut Paused, busy: f64, now: Instant) {
        if now >= self.steal_due_at {
            self.steal_due_at = now + STEAL_INTERVAL;
            let is_wanted = busy >= BUSY_FOR_STEAL || paused.shared.broker.view().health.has_high_steal();
            let times = is_wanted.then(|| CoreTimes::read(self.cores.avoided)).flatten();
            let earlier = std::mem::replace(&mut self.times_for_steal, times);
            let steal = times.zip(earlier).and_then(|(times, earlier)| times.stolen_since(earlier));
            paused.shared.broker.set_steal(steal);
        }
    }

    /// Gives a number at most once: when the node begins to serve, and is about to replay much of its log.
    fn take_workers_for_replay(&mut self, paused: &Paused) -> Option<usize> {
        let broker = &paused.shared.broker;
        let begins_to_serve = broker.view().health.serving && !std::mem::replace(&mut self.has_served, true);
        begins_to_serve.then(|| policy::workers_for_replay(broker.unapplied_bytes()))?
    }

    fn balance(&mut self, paused: &mut Paused, workers: usize, now: Instant) {
        let busy = std::mem::take(&mut self.busy_since_balancing);
        let period = now - std::mem::replace(&mut self.balanced_at, now);
        let prefers_roles = workers == 2 && paused.shared.network.spaces_writes();
        let cores = paused.workers.iter_mut().map(|thread| thread.shares.ran).sum();
        let (active_clients, work) = rearrange(paused, workers, |items| {
            balance::calibrate(items, &busy);
            if self.config.shuffles_workers {
                items.iter_mut().for_each(|item| item.worker = rand::random_range(0..workers));
            } else if workers == busy.len() {
                if !(prefers_roles && balance::restore_roles(items, cores)) {
                    balance::even_out(items, workers);
                }
            } else {
                tracing::debug!(workers, "changing the number of workers");
                balance::deal(items, workers);
            }
        });
        self.active_clients = active_clients;
        self.work_per_second = work as f64 / period.max(REVIEW_INTERVAL).as_secs_f64();
    }

    /// Ends the threads whose workers the node has removed by itself. Call it after the node's step.
    pub fn follow_node(&mut self, paused: &mut Paused) {
        let workers = paused.shared.broker.worker_count();
        if workers < paused.workers.len() {
            let orphans = paused.shared.network.connection_loads().filter(|it| it.worker >= workers);
            for orphan in Vec::from_iter(orphans) {
                move_connection(paused, orphan.key, orphan.worker, orphan.key % workers);
            }
            self.end_threads(workers, paused);
        }
    }

    /// The share of the time since the last review for which each worker has been busy.
    fn measure(&mut self, paused: &mut Paused, now: Instant) -> Vec<f64> {
        let period = now - std::mem::replace(&mut self.reviewed_at, now);
        self.busy_totals.resize(self.busy_totals.len().max(paused.workers.len()), Duration::ZERO);
        let share = |(thread, total): (&mut WorkerThread, &mut Duration)| {
            *total += thread.busy;
            std::mem::take(&mut thread.busy).div_duration_f64(period).min(1.0)
        };
        paused.workers.iter_mut().zip(&mut self.busy_totals).map(share).collect()
    }

    fn most_workers(&mut self, now: Instant) -> usize {
        if now >= self.cores_due_at {
            self.most_for_cores = self.cores.review();
            self.cores_due_at = now + CORES_INTERVAL;
        }
        match self.config.most_workers {
            Some(most) if self.config.shuffles_workers => most.get(),
            most => self.most_for_cores.min(most.map_or(usize::MAX, usize::from)),
        }
    }

    /// Says how many of the `wanted` workers have a thread. A node that is refused one goes on without it.
    fn start_threads(&mut self, wanted: usize, paused: &mut Paused, now: Instant) -> usize {
        if let Err(error) =
            (paused.workers.len()..wanted).try_for_each(|index| self.start_thread(index, paused))
            && self.complaints.is_due("a worker can't start", now)
        {
            tracing::warn!(%error, "can't start another worker");
        }
        wanted.min(paused.workers.len())
    }

    fn start_thread(&mut self, index: usize, paused: &mut Paused) -> io::Result<()> {
        let (sleeper, all) = (Sleeper::new()?, self.all);
        let poller = Poller::new(index, sleeper.registry(), paused.shared.network.clock)?;
        let mailbox = sleeper.mailbox.clone();
        crate::disk::spawn(self.scope, "worker", move || worker::run(index, sleeper, all))?;
        self.mailboxes.push(mailbox.clone());
        paused.shared.mailboxes.push(mailbox);
        paused.workers.push(WorkerThread::new(index, poller));
        Ok(())
    }

    pub fn end_threads(&mut self, workers: usize, paused: &mut Paused) {
        self.mailboxes.drain(workers - 1..).for_each(|mailbox| mailbox.close());
        paused.shared.mailboxes.truncate(workers);
        paused.workers.truncate(workers);
        if workers == 1 {
            paused.shared.network.set_client_interval(&mut paused.workers.at(0).poller, Duration::ZERO);
        }
    }
}

fn report_delays(paused: &mut Paused) {
    let mut delays = WorkerDelays::default();
    for thread in paused.workers.iter_mut() {
        delays.client_wait = delays.client_wait.max(thread.poller.take_mean_client_wait());
        delays.run_share = delays.run_share.max(thread.shares.ran);
    }
    paused.shared.broker.set_worker_delays(delays);
}

impl Drop for Scaling<'_, '_> {
    fn drop(&mut self) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.close());
    }
}

/// Gives the node so many workers, and moves each shard and connection to where `place` puts it. Says how many clients have
/// been active, and how much work the shards have done.
fn rearrange(paused: &mut Paused, workers: usize, place: impl FnOnce(&mut [Item])) -> (usize, u64) {
    let broker = &mut paused.shared.broker;
    let (shards, connections) =
        (broker.shard_loads(), Vec::from_iter(paused.shared.network.connection_loads()));
    // Even an idle shard has ticks.
    let of_shards = shards.iter().map(|it| Item {
        worker: it.worker,
        cost: (it.work + 1) as f64 * BYTES_PER_WORK,
        is_client: false,
    });
    let of_connections = connections.iter().map(|it| Item {
        worker: it.worker,
        cost: it.cost as f64,
        is_client: it.is_client,
    });
    let mut items = Vec::from_iter(of_shards.chain(of_connections));
    place(&mut items);

    let is_resized = workers != broker.worker_count();
    if is_resized {
        broker.set_workers(workers);
    }
    for (shard, item) in
        shards.iter().zip(&items).filter(|(shard, item)| is_resized || shard.worker != item.worker)
    {
        broker.move_shard(shard.shard, item.worker);
    }
    for (connection, item) in connections.iter().zip(&items[shards.len()..]) {
        move_connection(paused, connection.key, connection.worker, item.worker);
    }
    (
        connections.iter().filter(|it| it.is_client && it.cost > 0).count(),
        shards.iter().map(|it| it.work).sum(),
    )
}

fn move_connection(paused: &mut Paused, key: usize, from: usize, to: usize) {
    if from != to {
        paused.shared.network.release(key, &paused.workers.at(from).poller);
        paused.shared.network.adopt(key, &mut paused.workers.at(to).poller);
    }
}
