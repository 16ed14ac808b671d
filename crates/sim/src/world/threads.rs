//! The threads of a node that has several workers. Each takes its steps at moments that are drawn from the seed, and
//! some are slow. Now and then a control step changes their number, or moves a shard.
//!
//! A step takes no simulated time, so steps never overlap. Whatever else real threads can do to the order of events,
//! these can too.

use std::ops::Range;
use std::time::Duration;

use prost::Message;
use runnel_engine::{Mail, Worker};
use runnel_model::message::Address;
use runnel_model::storage::Mark;
use runnel_model::time::Instant;
use runnel_proto::NodeId;

use super::nodes::{Input, Process, TURN};
use super::output::{Gatherer, Output};
use super::{Event, World};
use crate::agenda::{Moment, micros, millis};

/// How long a thread takes to wake up: usually, and if it has to wait for a core.
const QUICK: Range<Duration> = TURN..micros(200);
const SLOW: Range<Duration> = micros(200)..millis(10);
/// A control step changes the number of workers once in so many times, and moves a shard as often.
const STEPS_PER_CHANGE: u64 = 50;

pub struct Thread {
    /// It has not been handed to the worker yet.
    mail: Vec<Mail>,
    /// The newest sync that the worker has not been told of.
    synced: Option<Synced>,
    awaits_sync: bool,
    is_slow: bool,
    step_at: Option<Moment>,
}

#[derive(Clone, Copy)]
pub struct Synced {
    end: Address,
    mark: Mark,
    at: Instant,
}

impl Process {
    /// The worker that reads some input, unless only a control step can take it.
    fn reader_of(&self, input: &Input) -> Option<usize> {
        let source = match input {
            Input::Peer(from, _) => from.0.into(),
            Input::Requests(id, _) | Input::Drained(id) if self.broker.is_welcomed(*id) => id.0,
            Input::Disk(_) => self.id.0,
            _ => return None,
        };
        source.checked_rem(self.threads.len() as u64).map(|worker| worker as usize)
    }

    /// Begins the node's turn, which is a control step if it has several workers. Gives the input for it: what only the
    /// node can take, and all that came before that.
    pub(super) fn begin_turn(&mut self, now: Instant, wall: u64) -> Vec<Input> {
        if !self.threads.is_empty() {
            let mut workers = self.broker.lend_workers();
            for (thread, worker) in self.threads.iter_mut().zip(&mut workers) {
                thread.mail.drain(..).for_each(|mail| worker.handle_mail(mail));
            }
            self.broker.return_workers(workers);
        }
        self.broker.set_time(now, wall);
        for Synced { end, mark, at } in self.syncs.drain(..) {
            self.broker.handle_synced(end, mark, at);
        }
        let last = self.inbox.iter().rposition(|input| self.reader_of(input).is_none());
        self.inbox.drain(..last.map_or(0, |at| at + 1)).collect()
    }
}

impl World {
    /// Call in a node's turn, before its step.
    pub(super) fn reorganise_workers(&mut self, id: NodeId) {
        let process = self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running");
        let (broker, chance) = (&mut process.broker, &mut self.scheduling);
        if self.setup.max_workers > 1 && chance.one_in(STEPS_PER_CHANGE) {
            let before = broker.worker_count();
            broker.set_workers(chance.within(1..self.setup.max_workers + 1) as usize);
            if broker.worker_count() != before {
                self.coverage.reach(if broker.worker_count() > before {
                    "workers_added"
                } else {
                    "workers_removed"
                });
            }
        }
        if broker.worker_count() > 1
            && chance.one_in(STEPS_PER_CHANGE)
            && let Some(load) = chance.pick_any(&broker.shard_loads())
        {
            broker.move_shard(load.shard, (load.worker + 1) % broker.worker_count());
            self.coverage.reach("shards_moved_between_workers");
        }
    }

    /// Call at the end of a node's turn.
    pub(super) fn release_workers(&mut self, id: NodeId) {
        let process = self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running");
        let count = Some(process.broker.worker_count()).filter(|&count| count > 1).unwrap_or(0);
        process.threads.resize_with(count, || Thread {
            mail: Vec::new(),
            synced: None,
            awaits_sync: false,
            is_slow: self.scheduling.one_in(4),
            step_at: None,
        });
        let readers = Vec::from_iter(process.inbox.iter().map(|input| process.reader_of(input)));
        if count > 0 {
            let workers = process.broker.lend_workers();
            workers.iter().enumerate().for_each(|(index, worker)| self.plan_next_step(id, index, worker));
            self.process_mut(id).expect("it is running").broker.return_workers(workers);
        }
        readers.into_iter().for_each(|reader| self.wake_reader(id, reader));
    }

    /// Has some input read by a node that has several workers.
    pub(super) fn post_to_threads(&mut self, id: NodeId, input: Input) {
        let process = self.process_mut(id).expect("it is running");
        let reader = process.reader_of(&input);
        process.inbox.push(input);
        self.wake_reader(id, reader);
    }

    /// Does what the log's thread does after a sync: it wakes the workers that wait, and goes on with the next batch.
    pub(super) fn publish_sync(&mut self, id: NodeId, end: Address, mark: Mark) {
        let synced = Synced { end, mark, at: self.read_clocks(id).0 };
        let process = self.process_mut(id).expect("it is running");
        process.storage.is_syncing = false;
        process.syncs.push(synced);
        process.threads.iter_mut().for_each(|thread| thread.synced = Some(synced));
        for index in Vec::from_iter((0..process.threads.len()).filter(|&at| process.threads[at].awaits_sync))
        {
            self.wake_worker(id, index, self.now);
        }
        self.start_disk_work(id, Vec::new());
    }

    fn wake_reader(&mut self, id: NodeId, reader: Option<usize>) {
        match reader {
            Some(index) => self.wake_worker(id, index, self.now),
            None => {
                // The server rate-limits control steps, so some come late.
                let delay = if self.scheduling.one_in(8) { SLOW } else { QUICK };
                let at = self.now + self.scheduling.span(delay);
                self.wake(id, at);
            }
        }
    }

    /// The first moment from `due` on at which a node's first worker, which also takes its control steps, has a core.
    pub(super) fn when_first_worker_runs(&self, id: NodeId, due: Moment) -> Moment {
        let period = self.nodes.get(id.0 as usize - 1).and_then(|node| node.worker_period);
        period.map_or(due, |period| period * due.as_nanos().div_ceil(period.as_nanos()) as u32)
    }

    fn wake_worker(&mut self, id: NodeId, index: usize, due: Moment) {
        let due = if index == 0 { self.when_first_worker_runs(id, due.max(self.now)) } else { due };
        let process = self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running");
        let thread = &mut process.threads[index];
        let at = due.max(self.now) + self.scheduling.span(if thread.is_slow { SLOW } else { QUICK });
        if thread.step_at.is_none_or(|planned| at < planned) {
            thread.step_at = Some(at);
            self.agenda.add(at, Event::WorkerStep(id, index));
        }
    }

    fn plan_next_step(&mut self, id: NodeId, index: usize, worker: &Worker) {
        self.process_mut(id).expect("it is running").threads[index].awaits_sync = worker.awaits_sync();
        if let Some(due) = worker.next_step_at() {
            self.wake_worker(id, index, self.moment_when(id, due));
        }
        if worker.wants_control() {
            self.wake_reader(id, None);
        }
    }

    pub(super) fn worker_step(&mut self, id: NodeId, index: usize) {
        let now = self.now;
        let Some(process) = self.process_mut(id) else { return };
        let planned = process.threads.get_mut(index).and_then(|it| it.step_at.take_if(|at| *at <= now));
        if planned.is_none() || process.is_paused {
            return;
        }
        let _span = tracing::info_span!("node", id = id.0, worker = index, at = ?now).entered();
        let mut readers =
            Vec::from_iter(process.inbox.iter().map_while(|it| process.reader_of(it))).into_iter();
        let inputs = Vec::from_iter(process.inbox.extract_if(.., |_| readers.next() == Some(index)));
        inputs.iter().for_each(|input| self.audit_input(id, input));
        let (time, wall) = self.read_clocks(id);

        let process = self.nodes[id.0 as usize - 1].process.as_deref_mut().expect("it is running");
        let mut workers = process.broker.lend_workers();
        let (worker, view, thread) =
            (&mut *workers[index], process.broker.view(), &mut process.threads[index]);
        worker.set_time(time, wall, view);
        thread.mail.drain(..).for_each(|mail| worker.handle_mail(mail));
        if let Some(Synced { end, mark, at }) = thread.synced.take() {
            worker.handle_synced(end, mark, at);
        }
        for input in inputs {
            match input {
                Input::Peer(from, items) => items.into_iter().for_each(|item| worker.route_peer(from, item)),
                Input::Requests(from, requests) => {
                    requests.iter().for_each(|it| worker.route_request(from, &it.encode_to_vec(), view))
                }
                Input::Drained(to) => worker.handle_backlog(to, self.connections.backlog(to, 0, &self.setup)),
                Input::Disk(done) => worker.route_done(*done),
                _ => unreachable!("only a control step takes the rest"),
            }
        }
        let mail = Vec::from_iter(std::iter::from_fn(|| worker.poll_mail()));
        let mut driver = Gatherer {
            storage: &mut process.storage,
            dismissed: &mut process.dismissed,
            connections: &self.connections,
            setup: &self.setup,
            scheduling: &mut self.scheduling,
            output: Output::default(),
        };
        worker.step(view, &mut driver);
        let output = driver.output;
        if worker.is_halted() {
            self.coverage.reach("workers_halted");
        }
        self.plan_next_step(id, index, worker);
        self.process_mut(id).expect("it is running").broker.return_workers(workers);

        for (to, mail) in mail {
            self.coverage.reach("mail_between_workers");
            self.process_mut(id).expect("it is running").threads[to].mail.push(mail);
            self.wake_worker(id, to, now);
        }
        for frames in &output.to_clients {
            self.post(id, if frames.is_last { Input::Dismissed } else { Input::Drained }(frames.connection));
        }
        if output.is_pause_wanted {
            self.coverage.reach("worker_steps_cut_short");
            self.wake(id, now);
        }
        self.review_leases(id);
        self.start_disk_work(id, output.jobs);
        self.write_to_nodes(id, output.to_nodes);
        self.write_to_clients(id, output.to_clients);
        self.review_disk(id);
    }

    /// Lets a paused node's threads go on, in any order.
    pub(super) fn wake_all_threads(&mut self, id: NodeId) {
        match self.process(id).expect("it is running").threads.len() {
            0 => self.wake(id, self.now),
            count => (0..count).map(Some).chain([None]).for_each(|reader| self.wake_reader(id, reader)),
        }
    }
}
