//! One TCP connection: what has been received and not parsed, and what the socket has not taken.
//! An idle one holds no buffer.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use mio::net::TcpStream;
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

const DIAL_PATIENCE: Duration = Duration::from_millis(500);
/// The most pieces in one write.
const MAX_SLICES: usize = 16;

/// Connects from the node's own address, so that a firewall can tell nodes on one host apart. Blocks.
/// A name is looked up each time, since it may be new or have moved.
pub fn dial(from: IpAddr, to: &str) -> io::Result<std::net::TcpStream> {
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
    socket.connect_timeout(&address.into(), DIAL_PATIENCE)?;
    Ok(socket.into())
}

/// The engine's end of a connection.
pub struct Link {
    pub outlet: Arc<Outlet>,
    pub received: BytesMut,
    /// The other end has closed, so a short read does not mean that there is nothing more to learn.
    pub hung_up: bool,
}

impl Link {
    pub fn new(stream: TcpStream) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        let outlet = Arc::new(Outlet { stream, unsent: Mutex::default() });
        Ok(Link { outlet, received: BytesMut::new(), hung_up: false })
    }

    /// Reads once. Says how much came, and whether there may be more. The end of the stream is an error.
    pub fn read(&mut self, scratch: &mut [u8]) -> io::Result<(usize, bool)> {
        match (&self.outlet.stream).read(scratch) {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => {
                self.received.extend_from_slice(&scratch[..count]);
                Ok((count, count == scratch.len() || self.hung_up))
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok((0, false)),
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok((0, true)),
            Err(error) => Err(error),
        }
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
    /// The socket has refused more, and the engine will hear when it has room.
    is_full: bool,
}

impl Outlet {
    /// Queues bytes, and says how many are queued in all.
    pub fn push(&self, bytes: Vec<u8>) -> usize {
        let mut unsent = self.unsent.lock();
        unsent.bytes += bytes.len();
        unsent.pieces.push_back(bytes.into());
        unsent.bytes
    }

    /// Notes that the socket has room. Says whether anything was waiting for that.
    pub fn has_room(&self) -> bool {
        std::mem::take(&mut self.unsent.lock().is_full)
    }

    /// Writes as much as the socket takes, and says how much is left.
    pub fn flush(&self) -> io::Result<usize> {
        let unsent = &mut *self.unsent.lock();
        while !unsent.pieces.is_empty() && !unsent.is_full {
            let mut slices = [IoSlice::new(&[]); MAX_SLICES];
            slices.iter_mut().zip(&unsent.pieces).for_each(|(slice, bytes)| *slice = IoSlice::new(bytes));
            let written = match &slices[..unsent.pieces.len().min(MAX_SLICES)] {
                [only] => (&self.stream).write(only),
                several => (&self.stream).write_vectored(several),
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
}

impl Unsent {
    fn advance(&mut self, mut count: usize) {
        self.bytes -= count;
        while let Some(sent) = self.pieces.pop_front_if(|bytes| bytes.len() <= count) {
            count -= sent.len();
        }
        self.pieces.front_mut().into_iter().for_each(|partly_sent| partly_sent.advance(count));
    }
}
