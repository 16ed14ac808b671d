//! The side of a trunk that all threads share: its frames to write, and where each stream's frames go.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::hub::Hub;
use crate::pipe::End;

/// A frame has its stream in 4 bytes, its length in 3, and its kind in 1.
pub const HEADER_BYTES: usize = 8;
pub const DATA: u8 = 0;
/// It has the addresses of the node that gets the frame and of the target, with a space between.
pub const OPEN: u8 = 1;
pub const CLOSE: u8 = 2;
/// The reader has taken so many more bytes. Gateways only pass it on, so they hold one window for a stream at most.
pub const CREDIT: u8 = 3;
pub const PING: u8 = 4;
/// The node that has dialled names itself, so that the other uses the same trunk.
pub const HELLO: u8 = 5;

pub enum Route {
    Local(Arc<End>),
    Onward(Arc<Trunk>, u32),
}

pub struct Trunk {
    pub hub: Arc<Hub>,
    pub token: usize,
    pub peer: SocketAddr,
    pub unsent: Mutex<Vec<u8>>,
    pub routes: Mutex<HashMap<u32, Route>>,
    /// It is set before `routes` is emptied.
    pub is_dead: AtomicBool,
    /// Odd at the end that has dialled, and even at the other.
    pub next_stream: AtomicU32,
}

impl Trunk {
    pub fn new_stream(&self) -> u32 {
        self.next_stream.fetch_add(2, Relaxed)
    }

    /// Queues a frame. Says whether it is the first, for which the hub must be woken.
    pub fn push<'a>(&self, stream: u32, kind: u8, pieces: impl IntoIterator<Item = &'a [u8]>) -> bool {
        if self.is_dead.load(Relaxed) {
            return false;
        }
        let mut unsent = self.unsent.lock();
        let start = unsent.len();
        unsent.extend_from_slice(&[0; HEADER_BYTES]);
        pieces.into_iter().for_each(|piece| unsent.extend_from_slice(piece));
        let length = (unsent.len() - start - HEADER_BYTES) as u64;
        let header = u64::from(stream) | length << 32 | u64::from(kind) << 56;
        unsent[start..start + HEADER_BYTES].copy_from_slice(&header.to_le_bytes());
        drop(unsent);
        if start == 0 {
            self.hub.dirty.lock().push(self.token);
        }
        start == 0
    }

    pub fn send(&self, stream: u32, kind: u8, body: &[u8]) {
        if self.push(stream, kind, [body]) {
            self.hub.wake();
        }
    }
}

/// Takes the first whole frame: its stream, kind and body.
pub fn take_frame<'a>(bytes: &mut &'a [u8]) -> Option<(u32, u8, &'a [u8])> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let header = u64::from_le_bytes(*header);
    let (body, rest) = rest.split_at_checked((header >> 32) as usize & 0xff_ffff)?;
    *bytes = rest;
    Some((header as u32, (header >> 56) as u8, body))
}
