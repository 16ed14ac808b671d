//! One step of one of several workers.
//!
//! 1. It reads its sockets, and posts what is for other workers' shards, one batch for each. During a pass over its
//!    clients, it also writes to some of them.
//! 2. It takes its own mail, and the news of syncs.
//! 3. It advances its shards. They append to the shared log, and write to other nodes at once.
//! 4. It posts its output for clients to the workers that have their sockets.

use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::Events;
use runnel_engine::{Distrusted, Driver, Worker};
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Job, Mark};
use runnel_store::LogBuffer;

use super::sleeper::{Alarm, Sleeper};
use super::{Letter, Pausable, Shared, Urgency, policy};
use crate::disk::Disk;
use crate::network::{ClientOutput, Lent, Poller};
use crate::pace::{CoreShares, Pace};
use crate::stages::Stage;
use crate::untaken::Counted;

const LENT: &str = "each of several threads has a worker between control steps";
/// How long a worker sleeps when it has no deadline.
const LONGEST_SLEEP: Duration = Duration::from_secs(60);
/// A worker tells peers that the node lives when a tick is this late, and again at this interval.
const ALIVE_INTERVAL: Duration = Duration::from_millis(40);

/// All that belongs to one worker's thread, and that the control step can reach.
pub struct WorkerThread {
    index: usize,
    pub poller: Poller,
    /// The node has it during the control step, and always if it is the only one.
    worker: Option<Box<Worker>>,
    syncs_seen: u64,
    alarm_at: Instant,
    /// When it last told peers that the node lives.
    told_alive_at: Instant,
    /// When its last step ended.
    counted_at: Instant,
    /// The time that its steps have taken.
    pub busy: Duration,
    /// The part of that which was in [long](policy::LONG_STEP) steps.
    pub late: Duration,
    pub steps: u32,
    pub shares: CoreShares,
}

/// The loop of each thread but the engine's.
pub(super) fn run(index: usize, mut sleeper: Sleeper, all: &Pausable) {
    let (mut alarm, mut pace) = (Alarm::now(), Pace::new());
    while sleeper.sleep(alarm, &mut pace) {
        // A later thread may have this one's number by now.
        let step = |shared: &Shared, thread: &mut WorkerThread| {
            sleeper.mailbox.begin_step().then(|| thread.step(&sleeper.events, &pace, shared))
        };
        let Some(next) = all.step(index, step).flatten() else { break };
        alarm = next;
    }
}

impl WorkerThread {
    pub fn new(index: usize, poller: Poller) -> WorkerThread {
        let alarm_at = Instant::now();
        WorkerThread {
            index,
            poller,
            worker: None,
            syncs_seen: 0,
            alarm_at,
            told_alive_at: alarm_at,
            counted_at: alarm_at,
            busy: Duration::ZERO,
            late: Duration::ZERO,
            steps: 0,
            shares: CoreShares::default(),
        }
    }

    pub fn step(&mut self, events: &Events, pace: &Pace, shared: &Shared) -> Alarm {
        let began = Instant::now();
        shared.control_requests.begin_step(self.index);
        self.stand_in_for_heartbeats(began, shared);
        self.take_mail(shared);
        self.serve_sockets(events, shared);
        self.take_mail(shared);
        self.advance(shared);
        self.post_mail(shared);
        self.ask_for_news(shared);
        self.alarm_at = self.next_step_at(shared);
        self.count_step(began.elapsed(), pace, &shared.disk);
        if shared.control_requests.end_step(self.index) {
            shared.control_requests.ask(Urgency::AtOnce);
            shared.mailboxes[0].alert();
        }
        Alarm {
            at: self.alarm_at,
            is_exact: true,
            spacing: self.spacing(shared),
            is_input_gathered: shared.network.spaces_writes(),
        }
    }

    /// The least time between two of its steps, if it is one of several.
    pub fn spacing(&self, shared: &Shared) -> Duration {
        policy::step_spacing(self.poller.client_interval(), shared.mailboxes.len())
    }

    pub fn count_step(&mut self, took: Duration, pace: &Pace, disk: &Disk) {
        let now = Instant::now();
        let core_wait = (now - std::mem::replace(&mut self.counted_at, now)).mul_f64(pace.shares().waited);
        disk.background.count_step(took, self.poller.oldest_client_wait(), core_wait);
        // A long step holds up more messages.
        self.poller.stages.record(Stage::Step, took, took.as_nanos() as usize);
        self.busy += took;
        if took >= policy::LONG_STEP {
            self.late += took;
        }
        // The policy knows a worker that is behind by its long steps, so the slices of a pass count as one.
        self.steps += u32::from(!self.poller.has_further_slice());
        self.shares = pace.shares();
    }

    /// Heartbeats need a control step, so one worker without a core would otherwise cost the node all its shards.
    fn stand_in_for_heartbeats(&mut self, now: Instant, shared: &Shared) {
        let lateness = self.poller.clock.at(now).since(shared.broker.next_turn_at());
        if lateness.min(now - self.told_alive_at) >= ALIVE_INTERVAL {
            self.told_alive_at = now;
            self.poller.tell_peers_alive(&shared.network);
        }
    }

    fn serve_sockets(&mut self, events: &Events, shared: &Shared) {
        let (network, view) = (&shared.network, shared.broker.view());
        let broker = &mut Lent { worker: self.worker.as_mut().expect(LENT), view };
        self.poller.clock.tell(broker);
        self.poller.handle_events(events, network, broker);
        self.poller.read_nodes(network, broker);
        post_mail(broker.worker, None, shared);
        self.poller.begin_slice(network, broker);
        let must_stop = || shared.control_requests.is_pause_wanted(self.index);
        let mut all_counted = Vec::new();
        if has_room(shared) {
            self.poller.read_clients(network, shared.disk.log(), broker, must_stop);
            // Only one worker takes results, so that those of one shard keep their order.
            let count = if self.index == 0 { shared.results.len() } else { 0 };
            for (done, counted) in shared.results.try_iter().take(count) {
                broker.worker.route_done(done);
                all_counted.extend(counted);
            }
        }
        post_mail(broker.worker, (!all_counted.is_empty()).then(|| all_counted.into()), shared);
        self.poller.write_to_clients(network, broker, must_stop);
    }

    fn post_mail(&mut self, shared: &Shared) {
        post_mail(self.worker.as_mut().expect(LENT), None, shared);
    }

    fn take_mail(&mut self, shared: &Shared) {
        let worker = self.worker.as_mut().expect(LENT);
        for letter in shared.mailboxes[self.index].take() {
            match letter {
                Letter::ForShards(mail, _counted, posted_at) => {
                    self.poller.stages.record(Stage::Mailbox, posted_at.elapsed(), mail.bytes());
                    worker.handle_mail(mail);
                }
                Letter::ForClients(output) => self.poller.stage(&output, &shared.network),
            }
        }
    }

    fn advance(&mut self, shared: &Shared) {
        let (worker, view) = (self.worker.as_mut().expect(LENT), shared.broker.view());
        let synced = shared.syncs.newest(&mut self.syncs_seen);
        self.poller.clock.tell(&mut Lent { worker, view });
        if let Some(synced) = synced {
            worker.handle_synced(synced.end, synced.mark, self.poller.clock.at(synced.ended_at));
        }
        worker.step(view, &mut WorkerDriver { index: self.index, poller: &mut self.poller, shared });
        shared.disk.wake(shared.broker.is_busy());
    }

    /// Sees to it that the worker gets the sync or the control step that it waits for.
    fn ask_for_news(&self, shared: &Shared) {
        let worker = self.worker.as_ref().expect(LENT);
        if worker.awaits_sync() {
            shared.syncs.alert_after(self.syncs_seen, &shared.mailboxes[self.index]);
        }
        let urgency = if worker.is_halted() || shared.network.is_over_limit() {
            Urgency::AtOnce
        } else if worker.wants_control() || self.poller.wants_control() {
            Urgency::WithinBudget
        } else {
            return;
        };
        if shared.control_requests.ask(urgency) {
            shared.mailboxes[0].alert();
        }
    }

    fn next_step_at(&self, shared: &Shared) -> Instant {
        let (worker, now) = (self.worker.as_ref().expect(LENT), Instant::now());
        let until_due = worker.next_step_at().map(|at| at.since(self.poller.clock.at(now)));
        now + until_due.unwrap_or(LONGEST_SLEEP).min(self.poller.idle_for(has_room(shared)))
    }

    pub(super) fn give_back(&mut self, shared: &Shared) -> Box<Worker> {
        self.take_mail(shared);
        self.worker.take().expect(LENT)
    }

    pub(super) fn lend(&mut self, worker: Box<Worker>, shared: &Shared) {
        self.worker = Some(worker);
        self.post_mail(shared);
        self.ask_for_news(shared);
        if self.next_step_at(shared) < self.alarm_at {
            shared.mailboxes[self.index].alert();
        }
    }
}

/// Whether workers may take in more from clients and from the disk. If not, they look again after the clients' interval.
fn has_room(shared: &Shared) -> bool {
    !shared.mailboxes.iter().any(|mailbox| mailbox.is_full())
}

fn post_mail(worker: &mut Worker, counted: Option<Arc<[Counted]>>, shared: &Shared) {
    while let Some((to, mail)) = worker.poll_mail() {
        let bytes = mail.bytes();
        shared.mailboxes[to].post(Letter::ForShards(mail, counted.clone(), Instant::now()), bytes);
        shared.mailboxes[to].alert();
    }
}

/// What a worker may use while it advances its shards.
struct WorkerDriver<'a> {
    index: usize,
    poller: &'a mut Poller,
    shared: &'a Shared,
}

impl Driver<Worker> for WorkerDriver<'_> {
    type Log = LogBuffer;

    fn append(
        &mut self,
        append: impl FnOnce(&mut LogBuffer) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        self.shared.disk.log().append(append)
    }

    fn is_pause_wanted(&mut self) -> bool {
        self.shared.control_requests.is_pause_wanted(self.index)
    }

    fn start_sync(&mut self) {
        self.shared.disk.log().wake();
    }

    fn write_to_nodes(&mut self, worker: &mut Worker) {
        while let Some((node, lane, frames)) = worker.poll_peer() {
            self.poller.write_to_node(node, lane, frames, &self.shared.network);
        }
    }

    fn write_to_clients(&mut self, worker: &mut Worker) {
        let Shared { broker, network, mailboxes, control_requests, .. } = self.shared;
        let mut outputs =
            Vec::from_iter(mailboxes.iter().map(|_| ClientOutput::new(self.poller.clock.now())));
        while let Some((id, frames, is_last)) = worker.poll_client() {
            if let Some(writer) = network.writer_of(id) {
                outputs[writer].push(id, &frames, is_last);
            }
            worker.reuse(frames);
        }
        for (writer, output) in outputs.into_iter().enumerate().filter(|(_, output)| !output.is_empty()) {
            if writer == self.index {
                self.poller.stage(&output, network);
                continue;
            }
            let (bytes, is_urgent) = (output.bytes(), output.is_urgent());
            mailboxes[writer].post(Letter::ForClients(output), bytes);
            if is_urgent {
                mailboxes[writer].alert();
            }
        }
        let must_stop = || control_requests.is_pause_wanted(self.index);
        let broker = &mut Lent { worker, view: broker.view() };
        self.poller.write_to_clients(network, broker, must_stop);
    }

    fn start_job(&mut self, job: Job, ticket: Option<Ticket>) {
        self.shared.disk.run(job, ticket);
    }
}
