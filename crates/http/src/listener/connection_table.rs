//! Who is connected, and who goes when there is no room.
//!
//! A newcomer is never refused, since idle callers could then fail the node's probes and have it killed. It ends the
//! connection that has been idle longest. One with a live read is never ended for another; instead, live reads may not
//! take the last places.
//!
//! A connection costs next to nothing until it speaks, and from then on its caller decides how much TLS and HTTP must
//! buffer. So those that have spoken and have not been let in, the strangers, have a much lower limit of their own.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures_util::future::AbortHandle;
use parking_lot::Mutex;
use runnel_client::{Code, Error};
use runnel_node::shares::is_short;
use runnel_node::{Lobby, Shares, Sockets, SubjectId, Ticket};
use slab::Slab;
use tokio::sync::watch;
use tokio::time::Instant;

use super::exchange::Exchange;
use super::outflow::Unwritten;
use super::tasks::Cuttable;

/// For a handshake and a request's head, and so also between requests.
const PATIENCE: Duration = Duration::from_secs(10);
/// Instead, once a request for a stream has been let in. It is longer than proxies keep an idle connection.
const KEEP_ALIVE: Duration = Duration::from_secs(75);
/// So many places, or a quarter, are not for live reads.
const SPARE: usize = 512;
/// HTTP/2 has many on one connection.
const READS_PER_PLACE: usize = 4;
/// A subject with no more live reads is let in also when the node is short of room for them.
const MODEST_READS: usize = 16;
/// Of requests other than live reads. With more under way in all, a connection that has many of them is cut when it
/// adds one. A caller that has never been let in has the lower bound.
const MAX_REQUESTS: usize = 65_536;
const MAX_STRANGERS_REQUESTS: usize = 4_096;
/// An unfinished TLS handshake can take 75 KiB, so this many take 300 MiB.
const MAX_STRANGERS: usize = 4_096;
const MANY_REQUESTS: u32 = 8;
/// Connections that have been cut, and whose tasks have yet to close them.
const MAX_LEAVING: usize = 32;
const SWEEP_EVERY: Duration = Duration::from_millis(250);

/// How long a caller may still use an idle connection once the node is stopping. Node.js and httpx drop theirs after 4
/// or 5 s. A request that crosses the closing of its connection fails, and the stock producer does not repeat it.
const REUSE: Duration = Duration::from_millis(5_500);
/// Instead, for a connection on which no request for a stream has been let in.
const FIRST_REQUEST: Duration = Duration::from_millis(500);

/// The steps by which the server stops.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// No caller has ever come.
    #[default]
    Unused,
    Accepting,
    /// It is accepting the connections that callers have already begun.
    Closing,
    /// The port is closed. Connections that are open get one more answer each.
    Closed,
    /// The process is about to end, so requests for streams are refused.
    Ended,
}

pub struct ConnectionTable {
    limit: usize,
    sockets: Arc<Sockets>,
    stop: Arc<AtomicBool>,
    phase: watch::Sender<Phase>,
    pub(super) unwritten: Mutex<Unwritten>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    connections: Slab<Connection>,
    /// Those without a live read, each in the order in which they became so.
    idle: BTreeMap<u64, usize>,
    busy: BTreeMap<u64, usize>,
    tickets: u64,
    strangers: Lobby<usize>,
    exchanges: Slab<Weak<Exchange>>,
    /// Connections with a live read, and such reads.
    kept: usize,
    reads: usize,
    readers: Shares,
    /// The most connections, when one was last accepted.
    room: usize,
    leaving: usize,
    is_swept: bool,
}

struct Connection {
    /// Taken when it is cut.
    cutter: Option<AbortHandle>,
    requests: u32,
    reads: u32,
    ticket: u64,
    since: Instant,
    is_trusted: bool,
    /// Its place among the strangers.
    stranger: Option<Ticket>,
}

/// For the metrics.
#[derive(Debug)]
pub struct Figures {
    pub connections: usize,
    pub reads: usize,
    pub unwritten_bytes: usize,
    pub cuts: u64,
}

/// A connection's place.
pub struct Seat {
    pub connection_table: Arc<ConnectionTable>,
    key: usize,
    /// Of the whole connection.
    pub(super) cutter: AbortHandle,
    /// A copy of the table's flag, which spares later requests its lock.
    is_trusted: AtomicBool,
    /// Known once the caller has spoken.
    address: OnceLock<IpAddr>,
}

impl ConnectionTable {
    pub fn new(limit: usize, sockets: Arc<Sockets>, stop: Arc<AtomicBool>) -> ConnectionTable {
        ConnectionTable {
            limit,
            sockets,
            stop,
            phase: watch::Sender::default(),
            unwritten: Mutex::default(),
            state: Mutex::default(),
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.load(Ordering::Relaxed)
    }

    pub fn phase(&self) -> Phase {
        *self.phase.borrow()
    }

    /// Goes on to a phase, unless it is further already.
    pub fn enter(&self, phase: Phase) {
        self.phase.send_if_modified(|present| std::mem::replace(present, phase.max(*present)) < phase);
    }

    pub(super) async fn until(&self, phase: Phase) {
        let _ = self.phase.subscribe().wait_for(|present| *present >= phase).await;
    }

    /// Whether a request is under way, or is likely to come on a connection that is open.
    pub fn expects_requests(&self) -> bool {
        let state = self.state.lock();
        let idle = state.idle.values().rev().map(|&key| &state.connections[key]);
        let mut recent = idle.take_while(|connection| connection.since.elapsed() < REUSE);
        !state.exchanges.is_empty() || recent.any(|it| it.is_trusted || it.since.elapsed() < FIRST_REQUEST)
    }

    /// How many requests are under way, live reads included.
    pub fn requests(&self) -> usize {
        self.state.lock().exchanges.len()
    }

    pub fn figures(&self) -> Figures {
        let (state, unwritten) = (self.state.lock(), self.unwritten.lock());
        let (connections, reads) = (state.connections.len(), state.reads);
        Figures { connections, reads, unwritten_bytes: unwritten.bytes, cuts: unwritten.cuts }
    }

    /// Waits until those that have been cut have given their files back.
    pub(super) async fn settled(&self) {
        while self.state.lock().leaving >= MAX_LEAVING {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }

    pub(super) fn admit(self: &Arc<Self>) -> (Arc<Seat>, Cuttable) {
        let (room, task) = (self.limit.min(self.sockets.room_for_http()), Cuttable::new());
        let mut state = self.state.lock();
        state.room = room;
        // Two go for one if the room has shrunk, so that the native port gets the files that it has been left.
        for _ in 0..2 {
            if state.connections.len() - state.leaving >= room {
                state.displace();
            }
        }
        let (cutter, since) = (Some(task.cutter()), Instant::now());
        let connection =
            Connection { cutter, requests: 0, reads: 0, ticket: 0, since, is_trusted: false, stranger: None };
        let key = state.connections.insert(connection);
        state.enlist(key);
        self.sockets.set_http(state.connections.len());
        if !std::mem::replace(&mut state.is_swept, true) {
            tokio::spawn(self.clone().sweep());
        }
        (
            Arc::new(Seat {
                connection_table: self.clone(),
                key,
                cutter: task.cutter(),
                is_trusted: false.into(),
                address: OnceLock::new(),
            }),
            task,
        )
    }

    /// Runs for as long as anyone is connected. Each round looks at a quarter of the exchanges.
    async fn sweep(self: Arc<Self>) {
        for round in (0..4).cycle() {
            tokio::time::sleep(SWEEP_EVERY).await;
            let (now, is_stopping) = (Instant::now(), self.is_stopping());
            let exchanges: Vec<_> = {
                let mut state = self.state.lock();
                if state.connections.is_empty() {
                    return state.is_swept = false;
                }
                state.cut_idle(now);
                let due = state.exchanges.iter().filter(|(key, _)| is_stopping || key % 4 == round);
                due.map(|(_, exchange)| exchange.clone()).collect()
            };
            exchanges.iter().filter_map(Weak::upgrade).for_each(|exchange| exchange.review(now));
        }
    }
}

impl State {
    fn spare(&self) -> usize {
        SPARE.min(self.room.div_ceil(4))
    }

    /// A newcomer is idle too, so if only a few are, they are the ones to protect.
    fn displace(&mut self) {
        let (idle, busy) = (self.idle.values().next(), self.busy.values().next());
        let oldest = if self.idle.len() > self.spare() / 4 { idle } else { busy.or(idle) };
        if let Some(&key) = oldest {
            self.cut(key);
        }
    }

    fn cut_idle(&mut self, now: Instant) {
        let idle = self.idle.values().map(|&key| (key, &self.connections[key]));
        let overdue = idle
            .take_while(|(_, connection)| now >= connection.since + PATIENCE)
            .filter(|(_, connection)| !connection.is_trusted || now >= connection.since + KEEP_ALIVE);
        overdue.map(|(key, _)| key).collect::<Vec<_>>().into_iter().for_each(|key| self.cut(key));
    }

    fn forget_stranger(&mut self, key: usize) {
        if let Some(ticket) = self.connections[key].stranger.take() {
            self.strangers.leave(ticket);
        }
    }

    fn cut(&mut self, key: usize) {
        self.change(key, |connection| connection.cutter.take().into_iter().for_each(|task| task.abort()));
    }

    fn change(&mut self, key: usize, change: impl FnOnce(&mut Connection)) {
        self.delist(key);
        change(&mut self.connections[key]);
        self.enlist(key);
    }

    fn enlist(&mut self, key: usize) {
        self.tickets += 1;
        let connection = &mut self.connections[key];
        (connection.ticket, connection.since) = (self.tickets, Instant::now());
        self.reads += connection.reads as usize;
        match connection {
            Connection { cutter: None, .. } => self.leaving += 1,
            Connection { reads: 1.., .. } => self.kept += 1,
            Connection { requests: 1.., .. } => drop(self.busy.insert(self.tickets, key)),
            _ => drop(self.idle.insert(self.tickets, key)),
        }
    }

    fn delist(&mut self, key: usize) {
        let connection = &self.connections[key];
        self.reads -= connection.reads as usize;
        match connection {
            Connection { cutter: None, .. } => self.leaving -= 1,
            Connection { reads: 1.., .. } => self.kept -= 1,
            Connection { requests: 1.., ticket, .. } => drop(self.busy.remove(ticket)),
            Connection { ticket, .. } => drop(self.idle.remove(ticket)),
        }
    }
}

impl Seat {
    /// `make` is given the exchange's key.
    pub(super) fn begin(&self, make: impl FnOnce(usize) -> Exchange) -> Arc<Exchange> {
        let mut state = self.connection_table.state.lock();
        state.change(self.key, |connection| connection.requests += 1);
        let Connection { requests, reads, is_trusted, .. } = state.connections[self.key];
        let most = if is_trusted { MAX_REQUESTS } else { MAX_STRANGERS_REQUESTS };
        if requests - reads > MANY_REQUESTS && state.exchanges.len() - state.reads >= most {
            state.cut(self.key);
        }
        let entry = state.exchanges.vacant_entry();
        let exchange = Arc::new(make(entry.key()));
        entry.insert(Arc::downgrade(&exchange));
        exchange
    }

    /// The caller has sent its first bytes, and is a stranger until it is trusted.
    pub(super) fn has_spoken(&self, host: IpAddr) {
        _ = self.address.set(host.to_canonical());
        let mut state = self.connection_table.state.lock();
        state.connections[self.key].stranger = Some(state.strangers.enter(host, |_| self.key));
        if let Some(displaced) = state.strangers.displace_beyond(MAX_STRANGERS) {
            state.cut(displaced);
        }
    }

    pub(super) fn address(&self) -> Option<IpAddr> {
        self.address.get().copied()
    }

    pub(super) fn trust(&self) {
        if self.is_trusted.swap(true, Ordering::Relaxed) {
            return;
        }
        let mut state = self.connection_table.state.lock();
        state.connections[self.key].is_trusted = true;
        state.forget_stranger(self.key);
    }

    pub(super) fn begin_read(&self, subject: SubjectId) -> Result<(), Error> {
        let mut state = self.connection_table.state.lock();
        let places = state.room - state.spare();
        let needs_place = state.connections[self.key].reads == 0;
        let is_modest = state.readers.is_modest(subject, 1, MODEST_READS);
        let has_place = state.kept < places && (is_modest || !is_short(state.kept + 1, places));
        let has_room =
            state.readers.admits(subject, 1, READS_PER_PLACE * self.connection_table.limit, MODEST_READS);
        if (needs_place && !has_place) || !has_room {
            let message = "the node has all the live readers that it can, in all or for this token's subject; try another, or raise \
                           --max-http-connections and the limit on open files";
            return Err(Error::new(Code::Overloaded, message));
        }
        state.change(self.key, |connection| connection.reads += 1);
        state.readers.count(subject, 1);
        Ok(())
    }

    /// `reader` is the subject of an exchange that was a live read.
    pub(super) fn end(&self, exchange: usize, reader: Option<SubjectId>) {
        let mut state = self.connection_table.state.lock();
        state.exchanges.remove(exchange);
        state.change(self.key, |connection| {
            connection.requests -= 1;
            connection.reads -= u32::from(reader.is_some());
        });
        if let Some(subject) = reader {
            state.readers.count(subject, -1);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut state = self.connection_table.state.lock();
        state.delist(self.key);
        state.forget_stranger(self.key);
        state.connections.remove(self.key);
        self.connection_table.sockets.set_http(state.connections.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn connection_table() -> Arc<ConnectionTable> {
        Arc::new(ConnectionTable::new(200, Arc::default(), Arc::default()))
    }

    /// A connection that begins so many requests, and finishes none.
    fn connect(connection_table: &Arc<ConnectionTable>, requests: usize, is_trusted: bool) -> AbortHandle {
        let (seat, task) = connection_table.admit();
        let cutter = task.cutter();
        task.spawn(async move {
            is_trusted.then(|| seat.trust());
            let _begun: Vec<_> = (0..requests).map(|_| Exchange::begin(seat.clone())).collect();
            std::future::pending().await
        });
        cutter
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_connection_lasts_longer_if_its_caller_has_been_let_in() {
        let connection_table = connection_table();
        let all = [(0, false), (0, true), (1, false)]
            .map(|(requests, trust)| connect(&connection_table, requests, trust));
        tokio::time::sleep(PATIENCE + 2 * SWEEP_EVERY).await;
        assert_eq!(all.each_ref().map(AbortHandle::is_aborted), [true, false, false]);
        tokio::time::sleep(KEEP_ALIVE).await;
        assert_eq!(all.each_ref().map(AbortHandle::is_aborted), [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_that_have_spoken_are_few_and_a_flood_of_them_displaces_itself() {
        let connection_table = Arc::new(ConnectionTable::new(50_000, Arc::default(), Arc::default()));
        let speak = |host: u8| {
            let (seat, _) = connection_table.admit();
            seat.has_spoken(IpAddr::from([10, 0, 0, host]));
            seat
        };
        let (trusted, other_host) = (speak(1), speak(2));
        trusted.trust();
        let flood: Vec<_> = (0..MAX_STRANGERS + 100).map(|_| speak(1)).collect();
        assert!(flood.iter().filter(|seat| !seat.cutter.is_aborted()).count() < MAX_STRANGERS);
        // With a low limit on open files, the flood has displaced these two for want of places.
        if connection_table.state.lock().room > 2 * MAX_STRANGERS {
            assert!(!trusted.cutter.is_aborted() && !other_host.cutter.is_aborted());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_subject_leaves_live_reads_and_their_places_for_another() {
        for reads_per_connection in [1, 256] {
            let connection_table = connection_table();
            let fill = |_| {
                let (seat, _) = connection_table.admit();
                let reads =
                    (0..reads_per_connection).filter(|_| seat.begin_read(SubjectId(1)).is_ok()).count();
                (reads > 0).then_some(seat)
            };
            let greedy: Vec<_> = (0..200).filter_map(fill).collect();
            assert!(greedy.len() < 200 && connection_table.admit().0.begin_read(SubjectId(2)).is_ok());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn strangers_with_many_requests_each_are_bounded_and_hinder_no_other() {
        let connection_table = connection_table();
        (0..100).for_each(|_| drop(connect(&connection_table, 256, false)));
        let others = [connect(&connection_table, 1, false), connect(&connection_table, 256, true)];
        tokio::time::sleep(SWEEP_EVERY).await;
        assert_eq!(connection_table.state.lock().exchanges.len(), MAX_STRANGERS_REQUESTS + 1 + 256);
        assert!(!others.iter().any(AbortHandle::is_aborted));
    }
}
