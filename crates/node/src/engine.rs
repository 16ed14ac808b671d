//! The engine's event loop, which runs the control step: it takes all input that concerns the node as a whole, and then
//! calls [`Node::step`], which decides the order of the rest.
//!
//! While the node has one worker, every iteration is a control step, and includes that worker's work. With
//! [several](crate::threads), the loop runs the first of them, and pauses them all when a control step is due.
//!
//! Input that arrives during one iteration is handled together in the next, and appends that are made during
//! one sync share the next. So the busier the node is, the more each sync and each packet carries, and a
//! lone message waits for nothing.

use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, unbounded};
use runnel_engine::life_cycle::LifeCycle;
use runnel_engine::{Distrusted, Driver, Node, Start};
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Job, Mark};
use runnel_proto::wire::Cluster;
use runnel_shard::StartError;
use runnel_store::{Folder, LogBuffer, Opened, Options, Store};

use crate::acceptor::{Acceptor, Admitted};
use crate::bucket_mark::BucketMark;
use crate::disk::{Disk, give_way};
use crate::kept_damage::{DamageWatch, Work};
use crate::membership::Membership;
use crate::network::{Dialled, Network, Poller};
use crate::pace::Pace;
use crate::stages::{Stage, Stages};
use crate::threads::{
    Alarm, ControlBudget, Mailbox, Pausable, Paused, Scaling, Shared, Sleeper, Syncs, Urgency, WorkerThread,
    patience,
};
use crate::time_slice::TimeSlice;
use crate::token_checker::{Finding, TokenChecker};
use crate::untaken::Untaken;
use crate::uptime::StepClock;
use crate::{Config, Error, WorkerTimes};

/// How often the things are done that are in no hurry.
const HOUSEKEEPING: Duration = Duration::from_millis(250);
/// A little less than a tick. Fast clients can fill a narrow link for a second in that time.
const LINK_QUEUES_PERIOD: Duration = Duration::from_millis(20);

/// What other threads have for the control step.
enum News {
    /// After a failed write or sync nobody knows what the disk holds, so this ends the node.
    DiskFailed(runnel_store::Error),
    Dialled(Dialled),
    Admitted(Admitted),
    Found(Finding),
}

/// Sends to the engine's thread, and wakes it.
fn reporter<T>(sender: &Sender<T>, mailbox: &Arc<Mailbox>) -> impl Fn(T) + Clone + use<T> {
    let (sender, mailbox) = (sender.clone(), mailbox.clone());
    move |news| {
        // If the engine has gone, nobody wants to know.
        _ = sender.send(news);
        mailbox.alert();
    }
}

struct Engine<'scope, 'env> {
    config: &'env Config,
    store: Arc<Store>,
    folder: &'env Folder,
    stop: &'env AtomicBool,
    token_checker: Option<TokenChecker>,
    bucket_mark: BucketMark,
    damage_watch: DamageWatch,
    news: Receiver<News>,
    sleeper: Sleeper,
    pace: Pace,
    scaling: Scaling<'scope, 'env>,
    budget: ControlBudget,
    /// When the control step that is due was first put off for a straggler.
    put_off_at: Option<Instant>,
    syncs_seen: u64,
    housekeeping_due: Instant,
    link_queues_due: Instant,
    /// How often several workers have been paused, and for how long in all.
    pauses: u64,
    time_paused: Duration,
    stages: Stages,
    may_have_set_aside: bool,
    has_set_aside: bool,
}

/// What the broker may use during a control step.
struct ControlDriver<'a> {
    network: &'a mut Network,
    disk: &'a Disk,
}

impl Driver<Node> for ControlDriver<'_> {
    type Log = LogBuffer;

    fn append(
        &mut self,
        append: impl FnOnce(&mut LogBuffer) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        self.disk.log().append(append)
    }

    fn start_sync(&mut self) {
        self.disk.log().wake();
    }

    fn write_to_nodes(&mut self, broker: &mut Node) {
        self.network.write_to_nodes(broker);
    }

    fn write_to_clients(&mut self, broker: &mut Node) {
        self.network.write_to_clients(broker);
    }

    fn start_job(&mut self, job: Job, ticket: Option<Ticket>) {
        self.disk.run(job, ticket);
    }
}

fn process_age() -> Duration {
    static START: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);
    START.elapsed()
}

/// Recovers the disk, and serves until `stop` is set. A disk that can't be trusted is an error.
pub fn run(
    config: &Config,
    cluster: Cluster,
    disk_id: u64,
    listener: TcpListener,
    (folder, damage_watch, life): (&Folder, DamageWatch, &LifeCycle),
    membership: &mut Membership,
    stop: &AtomicBool,
) -> Result<(), Error> {
    let clock = StepClock::start();
    let node = membership.node;
    let damage = damage_watch.damage.clone();
    let avoids_old_tables = damage.avoids(Work::Merging);
    let options = Options {
        clock: process_age,
        give_way,
        avoids_old_tables,
        tunes_for_peaks: true,
        ..Options::default()
    };
    let Opened { store, buffer, writer, recovered } = folder.open(options)?;
    let mut limits = runnel_model::config::Config::default();
    limits.memory_bytes = config.memory_bytes.unwrap_or(limits.memory_bytes);
    limits.checkpoint_bytes = limits.checkpoint_bytes.min(limits.memory().checkpoint_bytes());
    limits.cache_bytes = config.cache_bytes.unwrap_or(limits.cache_bytes);
    limits.recent_bytes = (limits.cache_bytes / 8) as usize;
    limits.all_pool_channels = (limits.cache_bytes / 4_096) as usize;
    limits.session_bytes = config.session_bytes.unwrap_or(limits.session_bytes);
    limits.move_bytes_per_second = config.move_rate.unwrap_or(limits.move_bytes_per_second);
    (limits.needs_tokens, limits.per_connection) = (config.token_keys.is_some(), config.per_connection);
    limits.http_address = config.http_address.clone();
    let places = folder.places();
    (limits.place, limits.first_place) = (places.present, places.first);
    // A cluster that has only just been founded cannot have grown.
    limits.waits_when_alone = !config.runs_alone() && !life.is_new();
    let start = Start {
        config: limits,
        cluster,
        node,
        disk: disk_id,
        seed: rand::random(),
        now: clock.at(Instant::now()),
        boot: clock.boot(),
    };
    let mut broker = Node::start(start, recovered).map_err(|error| match error {
        StartError::Unreadable(what) => runnel_store::Error::Unreadable(what).into(),
        StartError::Distrusted(why) => Error::Distrusted(why),
    })?;
    config.vitals.set_ledger(broker.ledger().clone());
    broker.set_index_doubted(folder.is_marked_damaged()?);
    broker.set_backed_up(folder.is_marked_backed_up(broker.cluster())?);
    broker.count_earlier_damage(life.damage_found());
    if let Some(proven) = life.proven_mark() {
        broker.succeed(proven);
    }
    damage_watch.mark_replicas(&mut broker);
    tracing::info!(node = node.0, address = config.address(), took = ?clock.now().elapsed(), "recovered");

    let sleeper = Sleeper::new()?;
    let ((news_sender, news), (result_sender, results)) = (unbounded(), unbounded());
    let (report, report_result) =
        (reporter(&news_sender, &sleeper.mailbox), reporter(&result_sender, &sleeper.mailbox));
    let [for_acceptor, for_token_checker, for_dials, for_jobs, for_log] = std::array::repeat(report);
    let admit = move |admitted| for_acceptor(News::Admitted(admitted));
    let sockets = config.vitals.sockets();
    let open =
        |credentials| Acceptor::open(listener.try_clone()?, credentials, config.limits, sockets, admit);
    let _acceptor = config.tls.clone().map(open).transpose()?;
    let post = |keys| TokenChecker::post(keys, move |finding| for_token_checker(News::Found(finding)));
    let token_checker = config.token_keys.clone().map(post).transpose()?;
    let report_dial = move |dialled| for_dials(News::Dialled(dialled));
    let network = Network::new(sleeper.registry().try_clone()?, listener, node, config, clock, report_dial)?;
    let first_worker = WorkerThread::new(0, Poller::new(0, sleeper.registry(), clock)?);

    let (untaken, syncs) = (Arc::new(Untaken::default()), Arc::new(Syncs::default()));
    let report_job = move |result| match result {
        Ok(done) => {
            let counted = untaken.admit(&done);
            report_result((done, counted));
        }
        Err(error) => for_jobs(News::DiskFailed(error)),
    };
    let report_sync = |result| match result {
        Ok(synced) => syncs.publish(synced),
        Err(error) => for_log(News::DiskFailed(error)),
    };
    std::thread::scope(|disk_threads| {
        let disk =
            Disk::start(disk_threads, node, (&store, damage), buffer, writer, report_job, report_sync)?;
        let bucket_mark = BucketMark::start(disk_threads, folder, disk_id)?;
        let (syncs, mailboxes) = (syncs.clone(), vec![sleeper.mailbox.clone()]);
        let shared =
            Shared { broker, network, results, disk, syncs, mailboxes, control_requests: Default::default() };
        let all = Pausable::new(shared, first_worker);
        let ended = std::thread::scope(|worker_threads| {
            let mut engine = Engine {
                config,
                store,
                folder,
                stop,
                token_checker,
                bucket_mark,
                damage_watch,
                news,
                sleeper,
                pace: Pace::new(),
                scaling: Scaling::new(worker_threads, &all, config),
                budget: ControlBudget::new(Instant::now()),
                put_off_at: None,
                syncs_seen: 0,
                housekeeping_due: Instant::now(),
                link_queues_due: Instant::now(),
                pauses: 0,
                time_paused: Duration::ZERO,
                stages: Stages::default(),
                may_have_set_aside: true,
                has_set_aside: true,
            };
            folder.waiting_for_room(|| engine.run(&all, membership))
        });
        all.pause(|paused| membership.broker_ended(&paused.shared.broker));
        match &ended {
            Ok(()) => config.vitals.set_end(None),
            Err(error @ Error::Store(runnel_store::Error::Io(_))) => {
                config.vitals.set_end(Some(error.to_string()))
            }
            // The folder has yet to be set aside or marked.
            Err(_) => {}
        }
        ended
    })
}

impl Engine<'_, '_> {
    fn run(&mut self, all: &Pausable, membership: &mut Membership) -> Result<(), Error> {
        let mut next = Some(Alarm::now());
        while let Some(alarm) = next {
            self.sleeper.sleep(alarm, &mut self.pace);
            next = all.step(0, |shared, first| self.step_first_worker(shared, first)).flatten();
            if next.is_none() {
                next = self.try_control_step(all, membership)?;
            }
        }
        Ok(())
    }

    /// Gives no alarm once the node has stopped.
    fn try_control_step(
        &mut self,
        all: &Pausable,
        membership: &mut Membership,
    ) -> Result<Option<Alarm>, Error> {
        let began = Instant::now();
        let due_at = self.put_off_at.take().unwrap_or(began);
        let next = all.try_pause(patience(began - due_at), |paused| {
            let next = self.control_step(paused, began, membership);
            if !matches!(next, Ok(Some(_))) {
                // The node keeps its workers, so no thread may take another step.
                self.scaling.end_threads(1, paused);
            }
            next
        });
        next.unwrap_or_else(|| {
            all.step(0, |shared, _| shared.control_requests.call_off());
            self.put_off_at = Some(due_at);
            self.time_paused += began.elapsed();
            Ok(Some(Alarm::now()))
        })
    }

    /// Runs a step of the first worker, if there are several. Gives no alarm if a control step is due.
    fn step_first_worker(&self, shared: &Shared, first: &mut WorkerThread) -> Option<Alarm> {
        if shared.mailboxes.len() == 1 {
            return None;
        }
        shared
            .control_requests
            .set_has_budget(self.budget.wait(Urgency::WithinBudget, Instant::now()).is_zero());
        let alarm = first.step(&self.sleeper.events, &self.pace, shared);
        let (now, is_wanted_here) = (Instant::now(), !self.news.is_empty() || shared.network.has_input());
        let urgency = shared.control_requests.urgency().or(is_wanted_here.then_some(Urgency::WithinBudget));
        let until_wanted = urgency.map_or(Duration::MAX, |urgency| self.budget.wait(urgency, now));
        let wait = until_wanted.min(shared.broker.next_turn_at().since(first.poller.clock.at(now)));
        let delay = self.put_off_at.map_or(Duration::ZERO, |at| now - at);
        let wait = wait.max(shared.control_requests.wait_for_stragglers(delay));
        if wait.is_zero() {
            shared.control_requests.grant();
            return None;
        }
        Some(Alarm { at: alarm.at.min(now + wait), ..alarm })
    }

    /// Gives no alarm once the node has stopped.
    fn control_step(
        &mut self,
        paused: &mut Paused,
        began: Instant,
        membership: &mut Membership,
    ) -> Result<Option<Alarm>, Error> {
        let had_several = paused.workers.len() > 1;
        paused.collect_workers();
        let now = self.take_input(paused)?;
        if now >= self.link_queues_due {
            self.link_queues_due = now + LINK_QUEUES_PERIOD;
            paused.shared.network.report_link_queues(&mut paused.shared.broker);
        }
        // After a pause of the process, connections would seem silent that have only not been looked at.
        if had_several && now >= self.housekeeping_due + 3 * HOUSEKEEPING {
            self.housekeeping_due = now + HOUSEKEEPING;
        }
        if now >= self.housekeeping_due && now.elapsed() < 4 * HOUSEKEEPING {
            self.housekeeping_due = now + HOUSEKEEPING;
            membership.keep(&mut paused.shared.broker, paused.shared.network.has_links(), now)?;
            paused.workers.iter_mut().for_each(|thread| self.stages.take_from(&mut thread.poller.stages));
            paused.shared.broker.set_stages(self.stages.by_name());
            self.keep_house(&mut paused.shared)?;
            self.damage_watch.review(&paused.shared.broker, now)?;
            if self.store.has_scrubbed_index() && paused.shared.broker.set_index_doubted(false) {
                self.folder.unmark_damaged()?;
            }
            self.show_life(&mut paused.shared.broker, now);
        }
        self.scaling.review(paused, now);

        let Shared { broker, network, disk, .. } = &mut paused.shared;
        loop {
            broker.step(&mut ControlDriver { network, disk }).map_err(|Distrusted| why_distrusted(broker))?;
            if !network.close_outdated_links(broker) {
                break;
            }
        }
        disk.wake(broker.is_busy());
        disk.background.follow_node(broker.worker_count(), broker.is_checkpoint_awaited());
        if self.stop.load(Ordering::Relaxed) && self.continue_stop(broker) {
            network.write_staged(broker);
            return Ok(None);
        }
        self.scaling.follow_node(paused);
        paused.release_workers();

        let ended = Instant::now();
        if had_several {
            self.budget.spend(ended);
            self.pauses += 1;
            self.time_paused += ended - began;
            self.stages.record(Stage::Pause, ended - began, 1);
        } else {
            paused.workers.at(0).count_step(ended - began, &self.pace, &paused.shared.disk);
        }
        Ok(Some(self.alarm_after_control_step(paused, ended)))
    }

    fn alarm_after_control_step(&self, paused: &mut Paused, now: Instant) -> Alarm {
        let Shared { broker, network, syncs, results, .. } = &paused.shared;
        if paused.workers.len() > 1 {
            return Alarm { spacing: paused.workers.at(0).spacing(&paused.shared), ..Alarm::now() };
        }
        if network.has_input() || !results.is_empty() || !self.news.is_empty() {
            return Alarm::now();
        }
        syncs.alert_after(self.syncs_seen, &self.sleeper.mailbox);
        let poller = &paused.workers.at(0).poller;
        let idle = broker.next_turn_at().since(poller.clock.at(now)).min(poller.idle_for(true));
        Alarm { at: now + idle, ..Alarm::now() }
    }

    /// Takes the next step of a stop, and says whether the node may go.
    fn continue_stop(&self, broker: &mut Node) -> bool {
        // The HTTP requests under way usually end through the other nodes, after this one has stopped.
        let has_last_requests = broker.must_end_requests_first() && !self.config.vitals.drain();
        broker.announce_stop(has_last_requests);
        if has_last_requests {
            return false;
        }
        broker.prepare_to_stop();
        broker.may_stop()
    }

    /// Tells the broker the time, which it returns, and all that has happened.
    fn take_input(&mut self, paused: &mut Paused) -> Result<Instant, Error> {
        let Shared { broker, network, results, syncs, disk, .. } = &mut paused.shared;
        let now = network.tell_time(broker);
        if paused.workers.len() == 1 {
            paused.workers.at(0).poller.serve_alone(&self.sleeper.events, network, disk.log(), broker);
        }
        paused.workers.iter_mut().for_each(|thread| network.settle(&mut thread.poller, broker));
        network.read(broker);

        // No more than are there now, since other threads can keep up with these loops.
        let (result_count, news_count) = (results.len(), self.news.len());
        for synced in syncs.take_for_node(&mut self.syncs_seen) {
            if synced.ended_at > network.clock.now() {
                network.tell_time(broker);
            }
            broker.handle_synced(synced.end, synced.mark, network.clock.at(synced.ended_at));
            broker.record_sync(synced.ended_at - synced.began_at);
            self.stages.record(Stage::LogQueue, (synced.began_at - synced.opened_at) / 2, synced.bytes);
            self.stages.record(Stage::LogSync, synced.ended_at - synced.began_at, synced.bytes);
        }
        for (done, _counted) in results.try_iter().take(result_count) {
            broker.handle_done(done);
        }
        let time_slice = TimeSlice::begin();
        for news in self.news.try_iter().take(news_count) {
            match news {
                News::DiskFailed(error) => return Err(error.into()),
                News::Dialled(dialled) => network.handle_dialled(dialled, broker),
                News::Admitted(admitted) => network.handle_admitted(admitted, broker),
                News::Found(Finding::Verdict(id, verdict)) => network.handle_verdict(id, verdict, broker),
                News::Found(Finding::Keys(keys)) => broker.handle_keys(&keys),
            }
            if time_slice.is_over() {
                break;
            }
        }
        self.token_checker.iter().for_each(|token_checker| token_checker.take(broker));
        Ok(now)
    }

    /// A control step waits for every worker, so a node with one that hangs shows no life.
    fn show_life(&self, broker: &mut Node, now: Instant) {
        let times = WorkerTimes { busy: self.scaling.busy_totals().to_vec(), paused: self.time_paused };
        self.config.vitals.heartbeat(now, self.stop.load(Ordering::Relaxed), times, broker);
    }

    fn keep_house(&mut self, Shared { broker, network, disk, .. }: &mut Shared) -> Result<(), Error> {
        network.sweep(broker);
        network.report_packet_counts(broker);
        self.config.tune_allocator.inspect(|tune| tune(broker.are_checkpoints_frequent()));
        broker.set_longest_read(disk.longest_read());
        let (messages, took) = self.store.read_totals();
        broker.set_read_totals(messages, took);
        if let Some(entry) = broker.unreadable() {
            return Err(runnel_store::Error::Unreadable(entry).into());
        }
        let workers = [("workers", broker.worker_count() as u64), ("worker_pauses", self.pauses)];
        let rests = [("background_rest_millis", disk.background.rested().as_millis() as u64)];
        let checks =
            [(runnel_archive::MARK_CHECKS, self.bucket_mark.follow(broker.cluster(), broker.cold_bytes()))];
        broker.set_driver_counters(
            [
                &self.store.counters()[..],
                &network.counters(),
                &network.traffic_counters(),
                &workers,
                &rests,
                &checks,
            ]
            .concat(),
        );
        if network.is_among_strangers() {
            return Err(match broker.cluster().last_node {
                1 => Error::Claimed,
                _ => Error::Foreign("the other nodes are of a different cluster".into()),
            });
        }
        if self.may_have_set_aside
            && (broker.is_whole() || broker.needs_room_to_rebuild())
            && !broker.misses_messages()
        {
            self.may_have_set_aside = false;
            for kept in self.folder.discard_set_aside(broker.cluster())? {
                tracing::warn!(
                    "{} was set aside before a salvage, or has served although it was old or alone, or is not known to be this cluster's, and \
                     may hold the only copy of some messages. It is never deleted automatically",
                    kept.display()
                );
            }
        }
        // Only a start sets data aside, so the engine stops asking the disk once there is none.
        self.has_set_aside = self.has_set_aside && self.folder.has_set_aside();
        broker.set_has_set_aside(self.has_set_aside);
        Ok(())
    }
}

fn why_distrusted(broker: &Node) -> Error {
    let why = broker.distrust().unwrap_or_default().to_owned();
    match broker.unreadable() {
        Some(what) => runnel_store::Error::Unreadable(what).into(),
        None if broker.superseded().is_some() => Error::Superseded(why),
        None => Error::Distrusted(why),
    }
}
