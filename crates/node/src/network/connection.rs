//! One connection, and the table of all of them.
//!
//! The control step adds and removes connections, and reads those that have yet to prove who they are. Each of the others
//! has one worker that reads it. To move a connection is to name another worker, and to register its socket there.

use std::io;
use std::net::IpAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use mio::event::Event;
use parking_lot::{Mutex, MutexGuard};
use runnel_cluster::packing::Items;
use runnel_cluster::peer::Lane;
use runnel_model::ids::ConnectionId;
use runnel_proto::packing::Unpacker;
use runnel_proto::spacing::Spacing;
use runnel_proto::{Error, NodeId};
use slab::Slab;

use super::Broker;
use super::frames::Rest;
use super::intake::Admission;
use super::packing::ClientPacking;
use crate::limits::{KEY_BITS, Share};
use crate::link::Link;
use crate::lobby::Ticket;

/// A connection that leaves this much unread is closed.
pub(super) const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// A read or a write costs about as much as passing on this many bytes.
const SYSTEM_CALL_BYTES: usize = 4 << 10;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Party {
    /// Its preamble has not come.
    Unknown,
    /// Its id is a count, and then its key.
    Client(ConnectionId),
    /// A node that has not greeted yet.
    Greeting,
    Node(NodeId),
    /// It has been told why, and goes when it has closed its end or had its time.
    Leaving,
}

/// What has become of a connection. Only the control step can act on it.
pub(super) enum Ending {
    /// The other end has closed it, it has broken, or it has left too much unread.
    Broken,
    /// It has sent something malformed.
    Rejected(Error),
    /// The broker's last words to this client have been written.
    Dismissed(ConnectionId),
}

/// The sums over all connections.
#[derive(Default)]
pub(super) struct Totals {
    /// Without the frames that have a reservation.
    pub half_sent: Total,
    pub buffered: Total,
}

#[derive(Default)]
pub(super) struct Total(AtomicUsize);

impl Total {
    pub fn get(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Changes one connection's `part` of the sum. Most parts stay 0, so workers seldom write to the sum.
    pub fn set(&self, part: &mut usize, bytes: usize) {
        if *part != bytes {
            self.0.fetch_add(bytes.wrapping_sub(*part), Relaxed);
            *part = bytes;
        }
    }
}

pub(super) struct Connection {
    pub link: Link,
    /// A client's output that waits to share a write with more.
    pub staged: Vec<u8>,
    /// What a client's socket had not taken at the last write.
    pub unsent: usize,
    /// The memory that its unsent answers took then.
    pub buffered: usize,
    /// The part of that which the broker keeps for requests that it has given up.
    stale: usize,
    pub party: Party,
    /// The node that this end dialled, if it did.
    pub dialled: Option<NodeId>,
    /// What a connection between nodes is for. The end that dials decides.
    pub lane: Lane,
    /// It is with a node of another zone.
    pub crosses_zones: bool,
    /// The other node understands packed frames.
    pub peer_unpacks: bool,
    /// For the other node's frames, once it has packed one.
    pub unpacker: Option<Box<Unpacker<Items>>>,
    /// If it is a client's that understands packed frames.
    pub packing: Option<Box<ClientPacking>>,
    pub heard_at: Instant,
    /// Until it has proved who it is.
    pub ticket: Option<Ticket>,
    pub is_welcomed: bool,
    /// Whatever more it sends is dropped.
    pub is_rejected: bool,
    /// Once its access token has been verified.
    pub share: Option<Share>,
    /// What it has in memory of frames that have no reservation.
    pub half_sent: usize,
    /// Since when it has had an unfinished frame without finishing any.
    pub half_sent_at: Option<Instant>,
    pub admission: Admission,
    /// When a worker last read some of its bytes, or its frame was admitted.
    pub read_at: Instant,
    /// The beginning of the last pass over the clients in which it was written to.
    pub written_in_pass: Option<Instant>,
    /// Its slot is the one that the client has been told.
    pub spacing: Spacing,
    pub host: Option<IpAddr>,
    /// When the client was last told that an unfinished frame of its own is still arriving.
    pub progress_told_at: Instant,
    /// Of a frame that has been postponed.
    pub rest: Option<Box<Rest>>,
    /// The socket may have bytes, and whether it is in its reader's queue of those.
    pub readable: bool,
    pub queued: bool,
    /// Frames may have come behind its greeting. They must be parsed before a read can find that it has closed.
    pub has_early_frames: bool,
    /// What its reads and writes have cost since the load was last reviewed, in bytes.
    pub cost: usize,
}

impl Connection {
    pub fn new(link: Link, party: Party, dialled: Option<NodeId>, now: Instant) -> Connection {
        Connection {
            host: link.outlet.stream.peer_addr().ok().map(|address| address.ip()),
            // Bytes may have come with the end of a handshake.
            readable: !link.received.is_empty(),
            link,
            staged: Vec::new(),
            unsent: 0,
            buffered: 0,
            stale: 0,
            party,
            dialled,
            lane: Lane::Main,
            crosses_zones: false,
            peer_unpacks: false,
            unpacker: None,
            packing: None,
            heard_at: now,
            ticket: None,
            is_welcomed: false,
            is_rejected: false,
            share: None,
            half_sent: 0,
            half_sent_at: None,
            admission: Admission::NotNeeded,
            read_at: now,
            written_in_pass: None,
            spacing: Spacing::default(),
            progress_told_at: now,
            rest: None,
            queued: false,
            has_early_frames: false,
            cost: 0,
        }
    }

    pub fn is_stranger(&self) -> bool {
        self.ticket.is_some() && !self.link.is_node
    }

    /// Whether it has proved who it is, and so is read by a worker.
    pub fn is_established(&self) -> bool {
        self.is_welcomed || matches!(self.party, Party::Node(_))
    }

    /// Notes what its socket is ready for. Says whether output was waiting for that.
    pub fn note_event(&mut self, event: &Event) -> bool {
        self.link.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.link.hung_up;
        event.is_writable() && self.link.outlet.has_room()
    }

    /// Reads once, and says how much came. The end of the stream is an error.
    pub fn read(&mut self, scratch: &mut [u8]) -> io::Result<usize> {
        self.readable = false;
        let (count, may_have_more) = self.link.read(scratch)?;
        self.readable = may_have_more;
        self.cost += SYSTEM_CALL_BYTES + count;
        Ok(count)
    }

    /// Counts what is left of its bytes when its whole frames have been taken from `unparsed` of them.
    pub fn count_half_sent(&mut self, unparsed: usize, now: Instant, totals: &Totals) {
        let is_exempt = matches!(self.party, Party::Node(_));
        let bytes = if is_exempt { 0 } else { self.link.received.len() };
        let has_progressed = bytes < unparsed;
        if bytes > 0 && has_progressed {
            // One byte could keep the memory of the largest frame before it.
            self.link.received = self.link.received[..].into();
        }
        let since = self.half_sent_at.filter(|_| !has_progressed).unwrap_or(now);
        self.half_sent_at = (bytes > 0 || self.rest.is_some()).then_some(since);
        let unreserved = if matches!(self.admission, Admission::Reserved(_)) { 0 } else { bytes };
        let postponed = self.rest.as_ref().map_or(0, |rest| rest.unreserved_bytes());
        totals.half_sent.set(&mut self.half_sent, unreserved + postponed);
    }

    pub fn drop_input(&mut self, totals: &Totals) {
        (self.link.received, self.rest, self.admission, self.half_sent_at) = Default::default();
        totals.half_sent.set(&mut self.half_sent, 0);
    }

    pub fn count_buffered(&mut self, broker: &impl Broker, totals: &Totals) {
        self.stale = match self.party {
            Party::Client(id) => broker.stale_bytes(id).unwrap_or(self.stale),
            _ => 0,
        };
        totals.buffered.set(&mut self.buffered, self.link.outlet.memory() + self.stale);
    }

    /// Writes what has been staged, as far as the socket takes it.
    pub fn flush(&mut self, broker: &mut impl Broker, totals: &Totals) -> Result<(), Ending> {
        self.unstage();
        let Ok(unsent @ ..MAX_BACKLOG_BYTES) = self.link.outlet.flush() else { return Err(Ending::Broken) };
        self.unsent = unsent;
        if let Party::Client(id) = self.party {
            broker.handle_backlog(id, unsent);
            self.count_buffered(broker, totals);
        }
        Ok(())
    }

    fn unstage(&mut self) {
        if !self.staged.is_empty() {
            self.cost += SYSTEM_CALL_BYTES + self.staged.len();
            let frames = std::mem::take(&mut self.staged);
            self.link.outlet.push(match &mut self.packing {
                Some(packing) => packing.pack(frames),
                None => frames,
            });
        }
    }

    /// Writes its last words behind what has been staged, and closes this end.
    pub fn leave(&mut self, last_words: &[u8], now: Instant, totals: &Totals) {
        self.party = Party::Leaving;
        self.heard_at = now;
        self.drop_input(totals);
        self.staged.extend_from_slice(last_words);
        self.unstage();
        self.link.outlet.finish();
        totals.buffered.set(&mut self.buffered, self.link.outlet.memory());
    }
}

pub(super) fn key_of(id: ConnectionId) -> usize {
    (id.0 & ((1 << KEY_BITS) - 1)) as usize
}

/// Outside the control step only a connection's own worker locks it, so nobody ever waits for these mutexes.
#[derive(Default)]
pub(super) struct Connections {
    all: Slab<Mutex<Connection>>,
    /// By key. Every worker looks here for each piece of output, so this lies apart from all that changes often.
    workers: Vec<Option<u16>>,
}

impl Connections {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn next_key(&self) -> usize {
        self.all.vacant_key()
    }

    pub fn insert(&mut self, connection: Connection) {
        let key = self.all.insert(Mutex::new(connection));
        self.workers.resize(self.workers.len().max(key + 1), None);
    }

    pub fn remove(&mut self, key: usize) -> Option<Connection> {
        let connection = self.all.try_remove(key)?;
        self.workers[key] = None;
        Some(connection.into_inner())
    }

    pub fn get_mut(&mut self, key: usize) -> Option<&mut Connection> {
        self.all.get_mut(key).map(Mutex::get_mut)
    }

    pub fn at(&mut self, key: usize) -> &mut Connection {
        self.all[key].get_mut()
    }

    pub fn lock(&self, key: usize) -> Option<MutexGuard<'_, Connection>> {
        self.all.get(key).map(Mutex::lock)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (usize, &mut Connection)> {
        self.all.iter_mut().map(|(key, connection)| (key, connection.get_mut()))
    }

    /// Those that have a worker, each with its key and its worker.
    pub fn assigned(&mut self) -> impl Iterator<Item = (usize, usize, &mut Connection)> {
        let workers = &self.workers;
        self.all.iter_mut().filter_map(|(key, it)| Some((key, workers[key]?.into(), it.get_mut())))
    }

    pub fn keys_where(&mut self, mut is_wanted: impl FnMut(&Connection) -> bool) -> Vec<usize> {
        self.iter_mut().filter(|(_, connection)| is_wanted(connection)).map(|(key, _)| key).collect()
    }

    /// The worker that reads a connection, unless the control step does.
    pub fn worker(&self, key: usize) -> Option<usize> {
        self.workers.get(key).copied().flatten().map(usize::from)
    }

    pub fn set_worker(&mut self, key: usize, worker: usize) {
        self.workers[key] = Some(worker as u16);
    }
}
