//! One TCP connection: what has been received and not parsed, and what the socket has not taken.
//! An idle one holds no buffer, other than that of TLS. Whichever thread writes also encrypts.

use std::collections::VecDeque;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes, BytesMut};
use mio::net::TcpStream;
use parking_lot::Mutex;
use runnel_shard::context::{PacketCounts, QueueSample};
use runnel_tls::Credentials;
use rustls::ClientConnection;
use socket2::{Domain, Socket, Type};

/// A connection takes a round trip, however slow the link. The system repeats a request that is lost after a second.
const DIAL_TIMEOUT: Duration = Duration::from_millis(1_900);
/// The most pieces in one write.
const MAX_SLICES: usize = 16;
/// For each of a handshake's reads and writes, and for all of them.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most that is encrypted ahead of the socket.
const SEALED_BYTES: usize = 256 << 10;

/// The system takes no more for a client while it has this much that it has not been able to send.
#[cfg(target_os = "linux")]
const SYSTEM_UNSENT_BYTES: u32 = 32 << 10;
/// How long the system tries to send what is left for a client whose connection has been closed.
#[cfg(target_os = "linux")]
const LAST_WORDS_TIMEOUT: Duration = Duration::from_secs(10);
/// By then the system shows that it owes a packet, even if its own firewall or routes kept it from sending one.
#[cfg(target_os = "linux")]
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(800);

/// What a queued piece costs beside its bytes.
const PIECE_BYTES: usize = 96;

/// A TLS connection whose handshake is over.
pub type Session = Box<rustls::Connection>;

/// A socket that blocks, with its TLS if the node has that.
pub struct Line {
    pub stream: std::net::TcpStream,
    pub session: Option<Session>,
}

impl Line {
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(session) = &mut self.session else { return self.stream.write_all(bytes) };
        session.set_buffer_limit(None);
        session.writer().write_all(bytes)?;
        while session.wants_write() {
            session.write_tls(&mut self.stream)?;
        }
        Ok(())
    }

    /// Waits until there is more in `received`.
    pub fn receive(&mut self, received: &mut BytesMut) -> io::Result<()> {
        let (before, mut scratch) = (received.len(), [0; 4_096]);
        take_in(self.session.as_deref_mut(), &[], received)?;
        while received.len() == before {
            match self.stream.read(&mut scratch)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => take_in(self.session.as_deref_mut(), &scratch[..count], received)?,
            }
        }
        Ok(())
    }
}

/// Adds to `received` what the bytes off a socket hold, and whatever came with the end of the handshake.
fn take_in(
    session: Option<&mut rustls::Connection>,
    mut bytes: &[u8],
    received: &mut BytesMut,
) -> io::Result<()> {
    let Some(session) = session else {
        received.extend_from_slice(bytes);
        return Ok(());
    };
    received.reserve(bytes.len());
    loop {
        let mut reader = session.reader();
        while let Ok(clear @ [_, ..]) = reader.fill_buf() {
            received.extend_from_slice(clear);
            let count = clear.len();
            reader.consume(count);
        }
        // It takes nothing more once the other end has said that it is closing.
        if bytes.is_empty() || session.read_tls(&mut bytes)? == 0 {
            return Ok(());
        }
        session.process_new_packets().map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
    }
}

/// Connects to a node. With credentials, the other end has proved that it is one. Blocks.
pub fn call(from: IpAddr, to: &str, credentials: Option<&Credentials>) -> io::Result<Line> {
    let mut stream = dial(from, to)?;
    let Some(credentials) = credentials else { return Ok(Line { stream, session: None }) };
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    stream.set_write_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let mut session = ClientConnection::new(credentials.client_config(), credentials.node_name())
        .map_err(io::Error::other)?;
    shake_hands(&mut session, &mut stream).map_err(runnel_tls::explain)?;
    Ok(Line { stream, session: Some(Box::new(session.into())) })
}

/// The library's own loop would let whoever has the address keep this thread, a byte at a time.
fn shake_hands(session: &mut ClientConnection, stream: &mut std::net::TcpStream) -> io::Result<()> {
    let started = Instant::now();
    while session.is_handshaking() || session.wants_write() {
        if started.elapsed() >= HANDSHAKE_TIMEOUT {
            return Err(ErrorKind::WouldBlock.into());
        } else if session.wants_write() {
            session.write_tls(stream)?;
        } else if session.read_tls(stream)? == 0 {
            return Err(io::Error::new(
                ErrorKind::UnexpectedEof,
                "the node hung up; has it been given --tls?",
            ));
        } else if let Err(error) = session.process_new_packets() {
            // So that the other end can say what is wrong, too.
            let _ = session.write_tls(stream);
            return Err(io::Error::new(ErrorKind::InvalidData, error));
        }
    }
    Ok(())
}

/// Connects from the node's own address, so that a firewall can tell nodes on one host apart. Blocks.
/// A name is looked up each time, since it may be new or have moved.
fn dial(from: IpAddr, to: &str) -> io::Result<std::net::TcpStream> {
    let fits = |address: &SocketAddr| from.is_unspecified() || address.is_ipv4() == from.is_ipv4();
    let mut dialled = Err(ErrorKind::AddrNotAvailable.into());
    for address in to.to_socket_addrs()?.filter(fits) {
        dialled = dialled.or_else(|_| connect(from, address));
    }
    dialled
}

fn connect(from: IpAddr, address: SocketAddr) -> io::Result<std::net::TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // Without this, the port that the system picks could not be listened on by a node that restarts.
    socket.set_reuse_address(true)?;
    if !from.is_unspecified() {
        socket.bind(&SocketAddr::new(from, 0).into())?;
    }
    socket.connect_timeout(&address.into(), DIAL_TIMEOUT)?;
    Ok(socket.into())
}

/// Keeps the TCP segments of all that a listener accepts, in both directions, to those of a jumbo frame.
///
/// Where packets may be far larger, as in some tunnels, a receiver's window can shrink below one segment. A Linux sender
/// with a full segment then waits for a timer that each incoming packet restarts, so a burst of calls would wait
/// until the deliveries on its connection pause (journal 1901).
pub fn limit_segments(_listener: &std::net::TcpListener) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(_listener).set_tcp_mss(8_960)?;
    Ok(())
}

/// The engine's end of a connection.
pub struct Link {
    pub outlet: Arc<Outlet>,
    pub received: BytesMut,
    /// The other end has closed, so a short read does not mean that there is nothing more to learn.
    pub hung_up: bool,
    /// The other end has shown a node's certificate.
    pub is_node: bool,
    has_tls: bool,
    /// What has been read since the bytes were last counted.
    read_bytes: u64,
}

impl Link {
    pub fn new(stream: TcpStream, mut session: Option<Session>, is_node: bool) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        let (has_tls, mut received) = (session.is_some(), BytesMut::new());
        take_in(session.as_deref_mut(), &[], &mut received)?;
        session.iter_mut().for_each(|session| session.set_buffer_limit(Some(SEALED_BYTES)));
        let outlet = Arc::new(Outlet { stream, unsent: Mutex::new(Unsent { session, ..Unsent::default() }) });
        Ok(Link { outlet, received, hung_up: false, is_node, has_tls, read_bytes: 0 })
    }

    /// Reads once. Says how much came, and whether there may be more. The end of the stream is an error.
    pub fn read(&mut self, scratch: &mut [u8]) -> io::Result<(usize, bool)> {
        match (&self.outlet.stream).read(scratch) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => {
                self.read_bytes += count as u64;
                let mut unsent = self.has_tls.then(|| self.outlet.unsent.lock());
                let session = unsent.as_mut().and_then(|unsent| unsent.session.as_deref_mut());
                take_in(session, &scratch[..count], &mut self.received)?;
                Ok((count, count == scratch.len() || self.hung_up))
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok((0, false)),
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok((0, true)),
            Err(error) => Err(error),
        }
    }

    /// Keeps what a client leaves unread in the node's own memory, where it is counted. Linux would take megabytes for
    /// each connection, and once those have used up its memory for TCP, the links between nodes stall too.
    pub fn limit_system_buffer(&self) {
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&self.outlet.stream).set_tcp_notsent_lowat(SYSTEM_UNSENT_BYTES);
    }

    /// Call before a client's connection is closed, after which the system would keep its buffer for minutes.
    pub fn limit_last_words(&self) {
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&self.outlet.stream).set_tcp_user_timeout(Some(LAST_WORDS_TIMEOUT));
    }

    /// How many bytes have been read from the socket and written to it since the last call.
    pub fn take_byte_counts(&mut self) -> (u64, u64) {
        (std::mem::take(&mut self.read_bytes), std::mem::take(&mut self.outlet.unsent.lock().written_bytes))
    }

    pub fn release_buffer(&mut self) {
        if self.received.is_empty() {
            self.received = BytesMut::new();
        }
    }
}

/// The sending half, which any thread may flush.
pub struct Outlet {
    pub stream: TcpStream,
    unsent: Mutex<Unsent>,
}

#[derive(Default)]
struct Unsent {
    pieces: VecDeque<Bytes>,
    bytes: usize,
    /// What has been written of the first piece, whose memory is freed only as a whole.
    written_of_first: usize,
    /// The socket has refused more, and the engine will hear when it has room.
    is_full: bool,
    /// It holds what has been encrypted and not written, which `bytes` leaves out.
    session: Option<Session>,
    /// What the socket has taken since the bytes were last counted.
    written_bytes: u64,
}

impl Outlet {
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "no library here reads `TCP_INFO`")]
    fn tcp_info(&self) -> Option<libc::tcp_info> {
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` has only integers, and the system writes no more than `size` bytes of it.
        unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (socket, to) = (self.as_raw_fd(), (&raw mut info).cast());
            (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut size) == 0).then_some(info)
        }
    }

    /// Has the connection use Reno if the system has chosen BBR. Every process may choose Reno.
    ///
    /// BBR sizes its window by the least round trip. Where busy machines make the usual one ten times as long, a link between
    /// nodes then falls behind its traffic, and commits wait for a second behind megabytes in the socket (journal 4021).
    pub fn avoid_bbr(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        {
            let socket = socket2::SockRef::from(&self.stream);
            if socket.tcp_congestion()?.starts_with(b"bbr") {
                socket.set_tcp_congestion(b"reno")?;
            }
        }
        Ok(())
    }

    /// How many packets with data have been sent and lost. Only Linux tells.
    #[cfg(target_os = "linux")]
    pub fn packet_counts(&self) -> Option<PacketCounts> {
        // A receiver that is short of CPU acknowledges late, and then reports that it has got the packet twice.
        let lost = |info: &libc::tcp_info| info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups);
        self.tcp_info().map(|info| PacketCounts { sent: info.tcpi_data_segs_out, lost: lost(&info) })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn packet_counts(&self) -> Option<PacketCounts> {
        None
    }

    /// How much waits to be sent, if the socket has not taken it all or that `is_wanted` anyway. Only Linux tells how fast that goes.
    #[cfg(target_os = "linux")]
    pub fn queue(&self, is_wanted: bool) -> Option<QueueSample> {
        let waiting = Some(self.unsent.lock().bytes as u64).filter(|&bytes| bytes != 0 || is_wanted)?;
        let info = self.tcp_info().filter(|info| info.tcpi_bytes_acked != 0)?;
        Some(QueueSample {
            unsent: waiting + u64::from(info.tcpi_notsent_bytes),
            acknowledged: info.tcpi_bytes_acked,
            is_full: waiting != 0,
        })
    }

    #[cfg(not(target_os = "linux"))]
    pub fn queue(&self, _is_wanted: bool) -> Option<QueueSample> {
        None
    }

    /// Whether the other machine has acknowledged anything within `span`, at whose start something was written to it.
    /// One whose process has long left its buffer full is asked seldom, so it is enough that it owes no answer.
    #[cfg(target_os = "linux")]
    pub fn is_acknowledged(&self, span: Duration) -> bool {
        /// The age of an acknowledgment is counted in these, so a prompt one can seem older than what it answers.
        const KERNEL_TICK: Duration = Duration::from_millis(10);
        let Some(info) = self.tcp_info() else { return true };
        let owes_nothing = info.tcpi_unacked == 0 && info.tcpi_probes == 0;
        Duration::from_millis(info.tcpi_last_ack_recv.into()) < span + KERNEL_TICK
            || owes_nothing && span >= RETRANSMISSION_TIMEOUT
    }

    #[cfg(not(target_os = "linux"))]
    pub fn is_acknowledged(&self, _: Duration) -> bool {
        true
    }

    /// Queues bytes, and says how many are queued in all.
    pub fn push(&self, mut bytes: Vec<u8>) -> usize {
        let mut unsent = self.unsent.lock();
        // It may wait for long, and the smallest answer comes in a buffer of kilobytes.
        if unsent.is_full {
            bytes.shrink_to_fit();
        }
        unsent.bytes += bytes.len();
        unsent.pieces.push_back(bytes.into());
        unsent.bytes
    }

    /// About how much memory is taken up by what the socket has not taken.
    pub fn memory(&self) -> usize {
        let unsent = self.unsent.lock();
        let sealed = if unsent.is_full && unsent.session.is_some() { SEALED_BYTES } else { 0 };
        unsent.bytes + unsent.written_of_first + unsent.pieces.len() * PIECE_BYTES + sealed
    }

    /// Notes that the socket has room. Says whether anything was waiting for that.
    pub fn has_room(&self) -> bool {
        std::mem::take(&mut self.unsent.lock().is_full)
    }

    /// Writes as much as the socket takes, and says how much is left.
    pub fn flush(&self) -> io::Result<usize> {
        let unsent = &mut *self.unsent.lock();
        while !unsent.is_full {
            let mut slices = [IoSlice::new(&[]); MAX_SLICES];
            slices.iter_mut().zip(&unsent.pieces).for_each(|(slice, bytes)| *slice = IoSlice::new(bytes));
            let on_socket = |&count: &usize| unsent.written_bytes += count as u64;
            let written = match (&mut unsent.session, &slices[..unsent.pieces.len().min(MAX_SLICES)]) {
                (Some(session), _) if session.wants_write() => {
                    session.write_tls(&mut &self.stream).inspect(on_socket).map(|_| 0)
                }
                (_, []) => break,
                (Some(session), pieces) => match session.writer().write_vectored(pieces) {
                    // It has failed, or been finished.
                    Ok(0) => Err(ErrorKind::WriteZero.into()),
                    written => written,
                },
                (None, [only]) => (&self.stream).write(only).inspect(on_socket),
                (None, several) => (&self.stream).write_vectored(several).inspect(on_socket),
            };
            match written {
                Ok(count) => unsent.advance(count),
                Err(error) if error.kind() == ErrorKind::WouldBlock => unsent.is_full = true,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(unsent.bytes)
    }

    /// Writes what it can, and then ends this direction. To close with bytes unread would reset the
    /// connection, and lose what was written.
    pub fn finish(&self) {
        let _ = self.flush();
        self.unsent.lock().session.iter_mut().for_each(|session| session.send_close_notify());
        let _ = self.flush();
        let _ = self.stream.shutdown(std::net::Shutdown::Write);
    }
}

impl AsRawFd for Outlet {
    fn as_raw_fd(&self) -> RawFd {
        self.stream.as_raw_fd()
    }
}

impl Unsent {
    fn advance(&mut self, mut count: usize) {
        self.bytes -= count;
        while let Some(sent) = self.pieces.pop_front_if(|bytes| bytes.len() <= count) {
            (count, self.written_of_first) = (count - sent.len(), 0);
        }
        self.written_of_first += count;
        self.pieces.front_mut().into_iter().for_each(|partly_sent| partly_sent.advance(count));
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::{Ipv4Addr, TcpListener};

    use super::*;

    /// A listener with a full queue drops a request, so the connection takes the second after which that is repeated.
    #[test]
    fn a_connection_may_take_a_second() {
        let ip = IpAddr::from(Ipv4Addr::LOCALHOST);
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::new(ip, 0).into()).unwrap();
        socket.listen(0).unwrap();
        let listener = TcpListener::from(socket);
        let address = listener.local_addr().unwrap();
        let _queued = connect(ip, address).unwrap();

        let began = Instant::now();
        let dialling = std::thread::spawn(move || connect(ip, address));
        std::thread::sleep(Duration::from_millis(200));
        listener.accept().unwrap();
        // On a busy machine this thread may have missed the repeated request too.
        let was_in_time = began.elapsed() < Duration::from_millis(900);
        assert!(dialling.join().unwrap().is_ok() || !was_in_time);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn bbr_is_replaced_and_any_other_congestion_control_is_kept() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        for wanted in ["bbr", "cubic", "reno"] {
            let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let socket = Socket::from(stream.try_clone().unwrap());
            // The system may have or allow only Reno.
            if socket.set_tcp_congestion(wanted.as_bytes()).is_ok() {
                Link::new(TcpStream::from_std(stream), None, true).unwrap().outlet.avoid_bbr().unwrap();
                let expected = if wanted == "bbr" { "reno" } else { wanted };
                assert!(socket.tcp_congestion().unwrap().starts_with(expected.as_bytes()), "{wanted}");
            }
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_prompt_acknowledgment_is_seen_although_the_kernel_counts_in_ticks() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let near = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut far, _) = listener.accept().unwrap();
        let mut writer = near.try_clone().unwrap();
        let link = Link::new(TcpStream::from_std(near), None, false).unwrap();
        far.set_nodelay(true).unwrap();
        let is_seen = |_: &u32| {
            let sent_at = Instant::now();
            // The reply carries the acknowledgment, which would otherwise be delayed.
            writer.write_all(b"?").unwrap();
            far.read_exact(&mut [0]).unwrap();
            far.write_all(b"!").unwrap();
            std::thread::sleep(Duration::from_millis(1));
            link.outlet.is_acknowledged(sent_at.elapsed())
        };
        // This thread can lose its core between reading the two clocks.
        assert!((0..400).filter(is_seen).count() >= 380);
    }
}
