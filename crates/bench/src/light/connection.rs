//! One connection to a node, with or without TLS. Nothing here blocks.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::ToSocketAddrs;

use bytes::{Bytes, BytesMut};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use runnel_proto::frame::{self, Caller};
use runnel_proto::packing;
use runnel_proto::spacing::Spacing;
use runnel_proto::wire::{Request, request};
use runnel_tls::Tls;
use rustls::ClientConnection;

use crate::time::Moment;

pub struct Connection {
    socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
    requests: frame::Writer,
    /// Bytes that the socket has yet to take. With TLS they are encrypted.
    unsent: Vec<u8>,
    /// Plain bytes that have yet to be taken as frames.
    received: BytesMut,
    packing: packing::Client,
    pub spacing: Spacing,
}

impl Connection {
    pub fn dial(
        address: &str,
        tls: Option<&Tls>,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Connection> {
        let mut socket = TcpStream::connect(address.to_socket_addrs()?.next().ok_or(ErrorKind::NotFound)?)?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE)?;
        let secure = |tls: &Tls| {
            let (config, name) = tls.towards(address)?;
            let mut tls = ClientConnection::new(config, name).map_err(io::Error::other)?;
            tls.set_buffer_limit(None);
            io::Result::Ok(Box::new(tls))
        };
        let mut connection = Connection {
            socket,
            tls: tls.map(secure).transpose()?,
            requests: frame::Writer::default(),
            unsent: vec![],
            received: BytesMut::new(),
            packing: packing::Client::default(),
            spacing: Spacing::default(),
        };
        connection.enqueue(Caller::Client.preamble().to_vec())?;
        Ok(connection)
    }

    /// Adds a request to those that the next [`Self::flush`] writes.
    pub fn push(&mut self, request: request::Kind) {
        match request {
            request::Kind::Call(call) => self.requests.push_call(&call),
            other => self.requests.push(&Request { kind: Some(other) }),
        }
    }

    /// Writes as much as the socket takes, unless the node has asked for a wait.
    pub fn flush(&mut self, now: Moment) -> io::Result<()> {
        let now = now.since(Moment(0));
        if !self.spacing.wait(now).is_zero() {
            return Ok(());
        }
        if !self.requests.is_empty() {
            self.spacing.note_write(now);
        }
        let frames = self.packing.pack(self.requests.take());
        self.enqueue(frames)?;
        if !self.unsent.is_empty() {
            match self.socket.write(&self.unsent) {
                Ok(written) => drop(self.unsent.drain(..written)),
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads all that has arrived. `scratch` is shared by a thread's connections, so that it stays in the cache.
    pub fn fill(&mut self, scratch: &mut [u8]) -> io::Result<()> {
        loop {
            let length = match self.socket.read(scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                outcome => outcome?,
            };
            self.accept(&scratch[..length])?;
            if length < scratch.len() {
                return Ok(());
            }
        }
    }

    pub fn next_frame(&mut self) -> Result<Option<Bytes>, runnel_proto::Error> {
        frame::split(&mut self.received)?.map(|frame| self.packing.unpack(frame)).transpose()
    }

    fn enqueue(&mut self, plain: Vec<u8>) -> io::Result<()> {
        match &mut self.tls {
            None if self.unsent.is_empty() => self.unsent = plain,
            None => self.unsent.extend_from_slice(&plain),
            Some(tls) => {
                tls.writer().write_all(&plain)?;
                while tls.wants_write() {
                    tls.write_tls(&mut self.unsent)?;
                }
            }
        }
        Ok(())
    }

    fn accept(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else {
            self.received.extend_from_slice(bytes);
            return Ok(());
        };
        while !bytes.is_empty() && tls.read_tls(&mut bytes)? > 0 {
            tls.process_new_packets().map_err(io::Error::other)?;
            let mut reader = tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let length = plain.len();
                self.received.extend_from_slice(plain);
                reader.consume(length);
            }
        }
        Ok(())
    }
}
