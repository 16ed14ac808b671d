//! The engine's event loop. Each iteration reads all input that has arrived, and then calls [`Node::step`], which
//! decides the order of the rest.
//!
//! Input that arrives during one iteration is handled together in the next, and appends that are made during
//! one sync share the next. So the busier the node is, the more each sync and each packet carries, and a
//! lone message waits for nothing.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use mio::{Events, Poll, Token, Waker};
use runnel_engine::Distrusted;
use runnel_engine::Driver;
use runnel_engine::Node;
use runnel_engine::Start;
use runnel_model::read_queue::Ticket;
use runnel_model::storage::{Done, Job, Mark};
use runnel_model::time;
use runnel_proto::wire::Cluster;
use runnel_shard::StartError;
use runnel_store::{Folder, LogBuffer, Opened, Options, Store};

use crate::acceptor::{Acceptor, Admitted};
use crate::disk::{Disk, Synced};
use crate::membership::Membership;
use crate::network::{Dialled, Network};
use crate::pace::Pace;
use crate::token_checker::{Finding, TokenChecker};
use crate::untaken::{Counted, Untaken};
use crate::uptime::MonotonicClock;
use crate::{Config, Error, Vitals};

const WAKER: Token = Token(usize::MAX);
/// How often the things are done that are in no hurry.
const HOUSEKEEPING: Duration = Duration::from_millis(250);

#[allow(clippy::large_enum_variant, reason = "nearly all are the large one")]
enum News {
    Disk(Result<Done, runnel_store::Error>, Option<Counted>),
    Synced(Result<Synced, runnel_store::Error>),
    Dialled(Dialled),
    Admitted(Admitted),
    Found(Finding),
}

/// How other threads reach the engine.
#[derive(Clone)]
struct Mailbox(Sender<News>, Arc<Waker>);

impl Mailbox {
    fn post(&self, news: News) {
        // If the engine has gone, nobody wants to know.
        if self.0.send(news).is_ok() {
            self.1.wake().expect("an event counter can be written");
        }
    }
}

struct Engine<'a> {
    broker: Node,
    network: Network,
    disk: Disk,
    token_checker: Option<TokenChecker>,
    store: Arc<Store>,
    folder: &'a Folder,
    poll: Poll,
    mailbox: Mailbox,
    news: Receiver<News>,
    may_have_set_aside: bool,
    has_set_aside: bool,
}

/// What the broker may use during one step.
struct Server<'a, R> {
    network: &'a mut Network,
    disk: &'a mut Disk,
    report_dial: &'a R,
    has_spare_cores: bool,
}

impl<R: Fn(Dialled) + Clone + Send + 'static> Driver for Server<'_, R> {
    type Log = LogBuffer;

    fn append(
        &mut self,
        append: impl FnOnce(&mut LogBuffer) -> Result<Mark, Distrusted>,
    ) -> Result<(), Distrusted> {
        self.disk.log().append(append)
    }

    fn write_to_nodes(&mut self, broker: &mut Node) {
        self.network.write_to_nodes(broker, self.report_dial);
    }

    fn write_to_clients(&mut self, broker: &mut Node) {
        self.network.write_to_clients(broker, self.has_spare_cores);
    }

    fn start_sync(&mut self) {
        self.disk.log().wake();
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
    folder: &Folder,
    membership: &mut Membership,
    stop: &AtomicBool,
) -> Result<(), Error> {
    let clock = MonotonicClock::start();
    let node = membership.node;
    let options = Options { clock: process_age, ..Options::default() };
    let Opened { store, buffer, writer, recovered } = folder.open(options)?;
    let mut limits = runnel_model::config::Config::default();
    limits.cache_bytes = config.cache_bytes.unwrap_or(limits.cache_bytes);
    limits.recent_bytes = (limits.cache_bytes / 8) as usize;
    limits.session_bytes = config.session_bytes.unwrap_or(limits.session_bytes);
    limits.move_bytes_per_second = config.move_rate.unwrap_or(limits.move_bytes_per_second);
    (limits.needs_tokens, limits.per_connection) = (config.token_keys.is_some(), config.per_connection);
    limits.http_address = config.http_address.clone();
    limits.waits_when_alone = membership.waits_when_alone;
    let start = Start {
        config: limits,
        cluster,
        node,
        disk: disk_id,
        seed: rand::random(),
        now: time::Instant::ZERO + clock.elapsed(),
        boot: clock.boot(),
    };
    let mut broker = Node::start(start, recovered).map_err(|error| match error {
        StartError::Unreadable(what) => runnel_store::Error::Unreadable(what).into(),
        StartError::Distrusted(why) => Error::Distrusted(why),
    })?;
    if let Some(proven) = membership.proven_mark {
        broker.succeed(proven);
    }
    tracing::info!(node = node.0, address = config.address(), took = ?clock.elapsed(), "recovered");

    let poll = Poll::new()?;
    let (sender, news) = crossbeam_channel::unbounded();
    let mailbox = Mailbox(sender, Arc::new(Waker::new(poll.registry(), WAKER)?));
    let porter = mailbox.clone();
    let admit = move |admitted| porter.post(News::Admitted(admitted));
    let sockets = config.vitals.sockets();
    let open =
        |credentials| Acceptor::open(listener.try_clone()?, credentials, config.limits, sockets, admit);
    let _acceptor = config.tls.clone().map(open).transpose()?;
    let runner = mailbox.clone();
    let post = |keys| TokenChecker::post(keys, move |finding| runner.post(News::Found(finding)));
    let token_checker = config.token_keys.clone().map(post).transpose()?;
    let network = Network::new(poll.registry().try_clone()?, listener, node, config, clock)?;
    std::thread::scope(|scope| {
        let (reporter, syncer) = (mailbox.clone(), mailbox.clone());
        let untaken = Arc::new(Untaken::default());
        let disk = Disk::start(
            scope,
            &store,
            buffer,
            writer,
            move |result| {
                let counted = result.as_ref().ok().and_then(|done| untaken.admit(done));
                reporter.post(News::Disk(result, counted))
            },
            move |result| syncer.post(News::Synced(result)),
        )?;
        let may_have_set_aside = true;
        let mut engine = Engine {
            broker,
            network,
            disk,
            token_checker,
            store,
            folder,
            poll,
            mailbox,
            news,
            may_have_set_aside,
            has_set_aside: true,
        };
        let ended = folder.waiting_for_room(|| engine.run(membership, &config.vitals, stop));
        membership.broker_ended(&engine.broker);
        ended
    })
}

impl Engine<'_> {
    fn run(&mut self, membership: &mut Membership, vitals: &Vitals, stop: &AtomicBool) -> Result<(), Error> {
        let mut events = Events::with_capacity(1_024);
        let mut housekeeping_due = Instant::now();
        let (mailbox, mut pace) = (self.mailbox.clone(), Pace::new());
        let report_dial = move |dialled| mailbox.post(News::Dialled(dialled));
        loop {
            let idle = if self.network.has_input() {
                Duration::ZERO
            } else {
                let until_turn =
                    self.broker.next_turn_at().since(time::Instant::ZERO + self.network.elapsed());
                until_turn.min(self.network.until_postponed())
            };
            if !idle.is_zero() {
                pace.gather();
            }
            let idle =
                idle.min(self.broker.next_turn_at().since(time::Instant::ZERO + self.network.elapsed()));
            match self.poll.poll(&mut events, Some(idle)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            let now = self.network.tell_time(&mut self.broker);
            pace.turn_begins(now);

            self.take_input(&events)?;
            // After a pause within the turn, connections would seem silent that have only not been looked at.
            if now >= housekeeping_due && now.elapsed() < 4 * HOUSEKEEPING {
                housekeeping_due = now + HOUSEKEEPING;
                membership.keep(&mut self.broker, self.network.has_links(), now)?;
                self.keep_house()?;
                vitals.heartbeat(now, stop.load(Ordering::Relaxed), &mut self.broker);
            }
            let (network, disk, has_spare_cores) =
                (&mut self.network, &mut self.disk, pace.has_spare_cores());
            let mut server = Server { network, disk, report_dial: &report_dial, has_spare_cores };
            self.broker.step(&mut server).map_err(|Distrusted| self.why_distrusted())?;
            self.disk.wake(self.broker.is_busy());

            if stop.load(Ordering::Relaxed) && self.continue_stop(vitals) {
                return Ok(());
            }
        }
    }

    fn why_distrusted(&self) -> Error {
        let why = self.broker.distrust().unwrap_or_default().to_owned();
        match self.broker.unreadable() {
            Some(what) => runnel_store::Error::Unreadable(what).into(),
            None if self.broker.superseded().is_some() => Error::Superseded(why),
            None => Error::Distrusted(why),
        }
    }

    /// Takes the next step of a stop, and says whether the node may go.
    fn continue_stop(&mut self, vitals: &Vitals) -> bool {
        // The HTTP requests under way usually end through the other nodes, after this one has stopped.
        let has_last_requests = self.broker.must_end_requests_first() && !vitals.drain();
        self.broker.announce_stop(has_last_requests);
        if has_last_requests {
            return false;
        }
        self.broker.prepare_to_stop();
        self.broker.may_stop()
    }

    fn take_input(&mut self, events: &Events) -> Result<(), Error> {
        for event in events.iter().filter(|event| event.token() != WAKER) {
            self.network.handle_event(event, &mut self.broker);
        }
        self.network.read(&mut self.broker);
        // No more than are there now, since the TLS acceptor can keep up with this loop.
        for news in self.news.try_iter().take(self.news.len()) {
            match news {
                News::Dialled(dialled) => self.network.handle_dialled(dialled, &mut self.broker),
                News::Admitted(admitted) => self.network.handle_admitted(admitted, &mut self.broker),
                News::Found(Finding::Verdict(id, verdict)) => {
                    self.network.handle_verdict(id, verdict, &mut self.broker)
                }
                News::Found(Finding::Keys(keys)) => self.broker.handle_keys(&keys),
                News::Disk(result, _counted) => self.broker.handle_done(result?),
                News::Synced(result) => {
                    // After a failed sync nobody knows what the disk holds, so that ends the node.
                    let Synced { end, mark, began_at, ended_at } = result?;
                    self.broker.handle_done(Done::Synced(end, mark));
                    self.broker.record_sync(ended_at - began_at);
                }
            }
        }
        self.token_checker.iter().for_each(|token_checker| token_checker.take(&mut self.broker));
        Ok(())
    }

    fn keep_house(&mut self) -> Result<(), Error> {
        self.network.sweep(&mut self.broker);
        self.broker.set_longest_read(self.disk.longest_read());
        let (messages, took) = self.store.read_totals();
        self.broker.set_read_totals(messages, took);
        if let Some(entry) = self.broker.unreadable() {
            return Err(runnel_store::Error::Unreadable(entry).into());
        }
        self.broker.set_driver_counters([&self.store.counters()[..], &self.network.counters()].concat());
        if self.network.is_among_strangers() {
            return Err(match self.broker.cluster().last_node {
                1 => Error::Claimed,
                _ => Error::Foreign("the other nodes are of a different cluster".into()),
            });
        }
        if self.may_have_set_aside
            && (self.broker.is_whole() || self.broker.needs_room_to_rebuild())
            && !self.broker.misses_messages()
        {
            self.may_have_set_aside = false;
            for kept in self.folder.discard_set_aside(self.broker.cluster())? {
                tracing::warn!(
                    "{} was set aside before a salvage, or has served although it was old or alone, or is not known to be this cluster's, and \
                     may hold the only copy of some messages. It is never deleted automatically",
                    kept.display()
                );
            }
        }
        // Only a start sets data aside, so the engine stops asking the disk once there is none.
        self.has_set_aside = self.has_set_aside && self.folder.has_set_aside();
        self.broker.set_has_set_aside(self.has_set_aside);
        Ok(())
    }
}
