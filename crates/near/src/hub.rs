//! The thread that reads and writes a process's trunks, and on a node forwards between them.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token, Waker};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags};
use socket2::{Domain, SockRef, Socket, Type};

use crate::trunk::{CLOSE, HELLO, OPEN, PING, Route, Trunk, take_frame};
use crate::{PORT_OFFSET, Pipe, SETTINGS, number};

const WAKER: Token = Token(usize::MAX);
const LISTENER: Token = Token(usize::MAX - 1);
const READ_BYTES: usize = 256 << 10;
const SWEEP_INTERVAL: Duration = Duration::from_millis(50);
/// The streams' windows bound a trunk's backlog. One that still reaches this is closed.
const MAX_BACKLOG_BYTES: usize = 128 << 20;

pub struct Hub {
    waker: Waker,
    is_asleep: AtomicBool,
    must_stop: AtomicBool,
    /// The trunks that have got a first frame.
    pub dirty: Mutex<Vec<usize>>,
    /// Trunks that the thread has yet to watch.
    new: Mutex<Vec<Line>>,
    tokens: AtomicUsize,
    own_ip: Option<IpAddr>,
}

/// The hub's side of a trunk.
struct Line {
    trunk: Arc<Trunk>,
    socket: TcpStream,
    /// The beginning of a frame.
    partial: Vec<u8>,
    /// What the socket has not taken.
    sending: Vec<u8>,
    is_full: bool,
    interval: Duration,
    written_at: Instant,
    heard_at: Instant,
}

type Accept = Box<dyn Fn(Pipe) + Send>;

/// The hub ends when this is dropped.
pub struct Gateway(Arc<Hub>, Option<std::thread::JoinHandle<()>>);

impl Drop for Gateway {
    fn drop(&mut self) {
        self.0.must_stop.store(true, SeqCst);
        self.0.wake();
        _ = self.1.take().map(|thread| thread.join());
    }
}

/// Makes the node that listens at `own` a gateway, if the trial is on. `accept` gets the pipes that end here.
pub fn serve<A: Fn(Pipe) + Send + 'static>(
    own: SocketAddr,
    accept: impl FnOnce() -> io::Result<A>,
) -> io::Result<Option<Gateway>> {
    if number("RUNNEL_NEAR").unwrap_or(0) == 0 {
        return Ok(None);
    }
    let address = SocketAddr::new(own.ip(), own.port() + PORT_OFFSET);
    let listener = TcpListener::bind(address)?;
    // As on the node's own port (journal 1901).
    SockRef::from(&listener).set_tcp_mss(8_960)?;
    SockRef::from(&listener).listen(4_096)?;
    tracing::info!(%address, "serving as a near node");
    let (hub, thread) = Hub::start(Some((listener, Box::new(accept()?))))?;
    Ok(Some(Gateway(hub, Some(thread))))
}

impl Hub {
    pub fn start(door: Option<(TcpListener, Accept)>) -> io::Result<(Arc<Hub>, std::thread::JoinHandle<()>)> {
        let (poll, mut door) = (Poll::new()?, door);
        let mut own_ip = None;
        if let Some((listener, _)) = &mut door {
            poll.registry().register(listener, LISTENER, Interest::READABLE)?;
            own_ip = Some(listener.local_addr()?.ip()).filter(|ip| !ip.is_unspecified());
        }
        let hub = Arc::new(Hub {
            waker: Waker::new(poll.registry(), WAKER)?,
            is_asleep: AtomicBool::new(false),
            must_stop: AtomicBool::new(false),
            dirty: Mutex::default(),
            new: Mutex::default(),
            tokens: AtomicUsize::new(0),
            own_ip,
        });
        let switch = Switch { hub: hub.clone(), peers: HashMap::default(), accepted: Vec::new() };
        let thread = Thread { poll, door, switch, lines: HashMap::default(), waiting: Vec::new() };
        Ok((hub, std::thread::Builder::new().name("near".into()).spawn(move || thread.run())?))
    }

    pub fn wake(&self) {
        if self.is_asleep.swap(false, SeqCst) {
            _ = self.waker.wake();
        }
    }

    /// The name is looked up on this thread, which a product could not afford.
    pub fn dial(self: &Arc<Hub>, node: &str, interval: Duration) -> io::Result<Arc<Trunk>> {
        let mut to = node.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6).ok_or(ErrorKind::NotFound)?;
        to.set_port(to.port() + PORT_OFFSET);
        let socket = Socket::new(Domain::for_address(to), Type::STREAM.nonblocking(), None)?;
        socket.set_reuse_address(true)?;
        self.own_ip.iter().try_for_each(|&ip| socket.bind(&SocketAddr::new(ip, 0).into()))?;
        match socket.connect(&to.into()) {
            Err(error) if error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error()) => {
                Err(error)
            }
            _ => Ok(self.add(TcpStream::from_std(socket.into()), to, true, interval)),
        }
    }

    fn add(
        self: &Arc<Hub>,
        socket: TcpStream,
        peer: SocketAddr,
        dialled: bool,
        interval: Duration,
    ) -> Arc<Trunk> {
        _ = socket.set_nodelay(true);
        // A trunk is as busy as a link between nodes, which BBR starves (journal 4021).
        _ = SockRef::from(&socket).set_tcp_congestion(b"reno");
        let trunk = Arc::new(Trunk {
            hub: self.clone(),
            token: self.tokens.fetch_add(1, SeqCst),
            peer,
            unsent: Mutex::default(),
            routes: Mutex::default(),
            is_dead: AtomicBool::new(false),
            next_stream: u32::from(dialled).into(),
        });
        let now = Instant::now();
        self.new.lock().push(Line {
            trunk: trunk.clone(),
            socket,
            partial: Vec::new(),
            sending: Vec::new(),
            is_full: dialled,
            interval,
            written_at: now,
            heard_at: now,
        });
        trunk
    }
}

struct Thread {
    poll: Poll,
    door: Option<(TcpListener, Accept)>,
    switch: Switch,
    lines: HashMap<usize, Line>,
    /// The trunks whose frames wait for their interval.
    waiting: Vec<usize>,
}

impl Thread {
    fn run(mut self) {
        let (hub, mut scratch) = (self.switch.hub.clone(), vec![0; READ_BYTES]);
        let (mut events, mut sweep_at) = (Events::with_capacity(4_096), Instant::now());
        let (mut alarm, mut began, mut is_busy) = (sweep_at, sweep_at, false);
        while !hub.must_stop.load(SeqCst) {
            if is_busy {
                std::thread::sleep(
                    (began + SETTINGS.rest).min(alarm).saturating_duration_since(Instant::now()),
                );
            }
            let rested_at = Instant::now();
            _ = self.poll.poll(&mut events, Some(Duration::ZERO));
            if events.is_empty() && alarm > rested_at {
                hub.is_asleep.store(true, SeqCst);
                if hub.dirty.lock().is_empty() {
                    let timeout = (alarm - rested_at).try_into().ok();
                    _ = rustix::event::poll(
                        &mut [PollFd::new(self.poll.registry(), PollFlags::IN)],
                        timeout.as_ref(),
                    );
                    _ = self.poll.poll(&mut events, Some(Duration::ZERO));
                }
                hub.is_asleep.store(false, SeqCst);
            }
            began = Instant::now();
            is_busy = began - rested_at < SETTINGS.rest;
            for event in &events {
                match event.token() {
                    WAKER => {}
                    LISTENER => self.accept(),
                    Token(token) => self.serve(token, event, &mut scratch, began),
                }
            }
            for pipe in self.switch.accepted.drain(..) {
                self.door.as_ref().map(|(_, accept)| accept(pipe)).unwrap_or_default();
            }
            if began >= sweep_at {
                sweep_at = began + SWEEP_INTERVAL;
                self.sweep(rested_at);
            }
            alarm = self.write(sweep_at);
        }
        Vec::from_iter(self.lines.keys().copied()).into_iter().for_each(|token| self.close(token));
    }

    fn accept(&mut self) {
        while let Some(Ok((socket, peer))) = self.door.as_ref().map(|(listener, _)| listener.accept()) {
            self.switch.hub.add(socket, peer, false, SETTINGS.client_interval);
        }
    }

    fn serve(&mut self, token: usize, event: &mio::event::Event, scratch: &mut [u8], now: Instant) {
        let Some(line) = self.lines.get_mut(&token) else { return };
        if event.is_writable() && std::mem::take(&mut line.is_full) {
            self.waiting.push(token);
        }
        let has_ended = event.is_read_closed() || event.is_error();
        if (event.is_readable() || has_ended) && line.read(scratch, has_ended, &mut self.switch, now).is_err()
        {
            self.close(token);
        }
    }

    /// Writes what is due, and says when more will be.
    fn write(&mut self, mut alarm: Instant) -> Instant {
        self.waiting.append(&mut self.switch.hub.dirty.lock());
        for mut line in std::mem::take(&mut *self.switch.hub.new.lock()) {
            let (token, interest) = (line.trunk.token, Interest::READABLE | Interest::WRITABLE);
            _ = self.poll.registry().register(&mut line.socket, Token(token), interest);
            self.lines.insert(token, line);
        }
        let (now, mut broken) = (Instant::now(), Vec::new());
        self.waiting.retain(|token| {
            let Some(line) = self.lines.get_mut(token).filter(|line| !line.is_full) else { return false };
            let due = line.written_at + line.interval;
            if due > now && line.sending.is_empty() {
                alarm = alarm.min(due);
                return true;
            }
            broken.extend(line.write(now).err().map(|_| *token));
            false
        });
        broken.into_iter().for_each(|token| self.close(token));
        alarm
    }

    /// All that had come by `now` has been read.
    fn sweep(&mut self, now: Instant) {
        let mut dead = Vec::new();
        for (&token, line) in &self.lines {
            let unsent = line.trunk.unsent.lock().len();
            if now > line.heard_at + SETTINGS.silence || unsent > MAX_BACKLOG_BYTES {
                tracing::warn!(peer = %line.trunk.peer, unsent, "gave up a trunk");
                dead.push(token);
            } else if unsent == 0 && now > line.written_at + SETTINGS.silence / 4 {
                line.trunk.push(0, PING, []);
            }
        }
        dead.into_iter().for_each(|token| self.close(token));
    }

    fn close(&mut self, token: usize) {
        let Some(Line { trunk, .. }) = self.lines.remove(&token) else { return };
        trunk.is_dead.store(true, SeqCst);
        let routes = std::mem::take(&mut *trunk.routes.lock());
        routes.into_values().for_each(end);
        *trunk.unsent.lock() = Vec::new();
    }
}

fn end(route: Route) {
    match route {
        Route::Local(end) => _ = end.handle_frame(CLOSE, &[]),
        Route::Onward(trunk, stream) => {
            trunk.routes.lock().remove(&stream);
            trunk.push(stream, CLOSE, []);
        }
    }
}

impl Line {
    fn read(
        &mut self,
        scratch: &mut [u8],
        to_end: bool,
        switch: &mut Switch,
        now: Instant,
    ) -> io::Result<()> {
        loop {
            let count = match self.socket.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                outcome => outcome?,
            };
            self.heard_at = now;
            let mut joined = std::mem::take(&mut self.partial);
            let mut bytes = &scratch[..count];
            if !joined.is_empty() {
                joined.extend_from_slice(bytes);
                bytes = &joined;
            }
            switch.route(&mut bytes, &self.trunk, &mut self.interval)?;
            self.partial = bytes.to_vec();
            if count < scratch.len() && !to_end {
                return Ok(());
            }
        }
    }

    fn write(&mut self, now: Instant) -> io::Result<()> {
        let mut unsent = self.trunk.unsent.lock();
        match self.sending.is_empty() {
            true => std::mem::swap(&mut self.sending, &mut unsent),
            false if self.sending.len() > MAX_BACKLOG_BYTES => return Err(ErrorKind::OutOfMemory.into()),
            false => self.sending.append(&mut unsent),
        }
        drop(unsent);
        while !self.sending.is_empty() && !self.is_full {
            self.written_at = now;
            match self.socket.write(&self.sending) {
                Ok(count) => drop(self.sending.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_full = true,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// Sends each frame where it belongs.
struct Switch {
    hub: Arc<Hub>,
    /// The trunks to other nodes, by their addresses.
    peers: HashMap<String, Arc<Trunk>>,
    accepted: Vec<Pipe>,
}

impl Switch {
    fn route(&mut self, bytes: &mut &[u8], trunk: &Arc<Trunk>, interval: &mut Duration) -> io::Result<()> {
        let mut routes = trunk.routes.lock();
        while let Some((stream, kind, body)) = take_frame(bytes) {
            match kind {
                PING => {}
                HELLO => {
                    *interval = SETTINGS.link_interval;
                    self.peers.insert(String::from_utf8_lossy(body).into(), trunk.clone());
                }
                OPEN => match self.open(trunk, stream, body) {
                    Some(route) => _ = routes.insert(stream, route),
                    None => _ = trunk.push(stream, CLOSE, []),
                },
                CLOSE => routes.remove(&stream).into_iter().for_each(end),
                _ => match routes.get(&stream) {
                    Some(Route::Local(end)) if !end.handle_frame(kind, body) => {
                        return Err(ErrorKind::InvalidData.into());
                    }
                    Some(Route::Onward(next, stream)) => _ = next.push(*stream, kind, [body]),
                    _ => {}
                },
            }
        }
        Ok(())
    }

    fn open(&mut self, from: &Arc<Trunk>, stream: u32, body: &[u8]) -> Option<Route> {
        let (own, target) = std::str::from_utf8(body).ok()?.split_once(' ')?;
        if own == target {
            let (pipe, route) = Pipe::new(from.clone(), stream);
            self.accepted.push(pipe);
            return Some(route);
        }
        if self.peers.get(target).is_none_or(|trunk| trunk.is_dead.load(SeqCst)) {
            let trunk = self.hub.dial(target, SETTINGS.link_interval).ok()?;
            trunk.push(0, HELLO, [own.as_bytes()]);
            self.peers.insert(target.into(), trunk);
        }
        let next = self.peers.get(target).filter(|next| !Arc::ptr_eq(next, from))?;
        let onward = next.new_stream();
        next.routes.lock().insert(onward, Route::Onward(from.clone(), stream));
        next.push(onward, OPEN, [target, " ", target].map(str::as_bytes));
        Some(Route::Onward(next.clone(), onward))
    }
}
