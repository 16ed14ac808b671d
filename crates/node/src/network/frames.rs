//! Keeps a client's frame from making a turn long.
//!
//! What a frame costs depends on its items, and not on how many bytes the turn has read: the last byte of a frame can
//! set off a million calls, or one with two million headers. So a large frame, the rest of one with many items, and
//! any that comes too late for the step's [time](TimeSlice) is postponed.
//! Such frames take turns after all others, and nothing more is read from their connections meanwhile.
//!
//! Small messages wait for all that is ahead of them in the log. So a frame with a large message also waits until the log's
//! next batch is small. Large messages then queue in their senders' sockets, and get what small ones leave of the disk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use prost::encoding::{DecodeContext, WireType, decode_key, skip_field};
use runnel_engine::Node;
use runnel_model::ids::ConnectionId;
use runnel_proto::frame::{self, Items};
use runnel_proto::limits::{MAX_APPENDED, MAX_HEADERS};
use runnel_proto::wire::Request;
use runnel_proto::{Code, Error};

use super::connection::{Connection, Ending, Party};
use super::intake::Reservation;
use super::poller::tell_progress;
use super::{Broker, Network, Poller};
use crate::limits::Share;
use crate::log_queue::LogQueue;
use crate::overload::Senders;
use crate::time_slice::{self, TimeSlice};

/// The most of one frame that is passed to the broker at once, unless a single item is larger.
/// One append can have as many messages, and cannot be sliced.
const SLICE_ITEMS: usize = MAX_APPENDED;
const SLICE_BYTES: usize = 512 << 10;
/// A frame that begins with a larger item, or has more than a slice, waits for the log.
const BULK_ITEM_BYTES: usize = 64 << 10;
/// It waits while the log's next batch has so much, and is looked at again after this time.
const FULL_BATCH_BYTES: usize = 256 << 10;
const BULK_POLL: Duration = Duration::from_millis(1);
/// A worker takes one such frame in this time however full the log is, since other nodes' entries could keep it so.
const MAX_BULK_GAP: Duration = Duration::from_millis(100);
/// A larger request has its parts counted before it is decoded, since two bytes of it can become a struct of 56.
const COUNTED_BYTES: usize = 128 << 10;
/// The paths of field numbers from a request to the headers of a send, the messages of an append, and their headers.
/// Each has the most that is decoded, which is enough for a call that is a little over its limit to get its own refusal.
const PARTS: [(&[u32], usize); 3] = [
    (&[1, 8, 2], 16 * MAX_HEADERS),
    (&[1, 24, 2], 8 * MAX_APPENDED),
    (&[1, 24, 2, 2], (MAX_HEADERS + 1) * MAX_APPENDED),
];

/// What is left of a frame.
pub(super) struct Rest {
    items: Items<Request>,
    /// Of the whole frame, which stays in memory.
    bytes: usize,
    reservation: Option<Reservation>,
}

#[derive(Default)]
pub(super) struct Postponed {
    keys: VecDeque<usize>,
    resting_until: Option<Instant>,
    bulk: BulkGate,
}

/// Decides when a frame with a large message may go to the log.
#[derive(Default)]
struct BulkGate {
    /// Since when it has held frames back without letting one pass.
    closed_since: Option<Instant>,
    /// It has held a frame back since the last time that none was postponed.
    is_holding: bool,
    /// Only those who send large messages can shorten its queue. The log may be busy with others' and still keep up.
    senders: Senders,
}

impl BulkGate {
    fn admits(&mut self, next_batch_bytes: usize, now: Instant) -> bool {
        let admits = next_batch_bytes < FULL_BATCH_BYTES
            || now >= *self.closed_since.get_or_insert(now) + MAX_BULK_GAP;
        self.closed_since.take_if(|_| admits);
        admits
    }
}

impl Postponed {
    pub fn push(&mut self, key: usize) {
        self.keys.push_back(key);
    }

    /// The senders of large messages who should be asked to slow down, since frames keep waiting for the log.
    pub fn pick_heavy(&mut self, now: Instant) -> Vec<ConnectionId> {
        self.bulk.senders.pick_heavy(!self.bulk.is_holding, now)
    }

    /// How long the worker may sleep before it must go on with postponed frames.
    pub fn idle_for(&self) -> Duration {
        match self.resting_until {
            _ if self.keys.is_empty() => Duration::MAX,
            Some(until) => until.saturating_duration_since(Instant::now()),
            None => Duration::ZERO,
        }
    }
}

impl Rest {
    pub(super) fn unreserved_bytes(&self) -> usize {
        if self.reservation.is_some() { 0 } else { self.bytes }
    }

    fn is_bulk(&self) -> bool {
        self.items.bytes_left() > SLICE_BYTES
            || self.items.peek().is_some_and(|item| item.len() > BULK_ITEM_BYTES)
    }

    /// Has `take_one` take each request of the next slice, and says how many bytes that was.
    fn slice(
        &mut self,
        mut take_one: impl FnMut(&mut Items<Request>) -> Result<(), Error>,
    ) -> Result<usize, Error> {
        let before = self.items.bytes_left();
        for _ in 0..SLICE_ITEMS {
            if let Some(item) = self.items.peek().filter(|item| item.len() > COUNTED_BYTES) {
                check_parts(item)?;
            }
            if self.items.bytes_left() == 0 {
                break;
            }
            take_one(&mut self.items)?;
            if before - self.items.bytes_left() >= SLICE_BYTES {
                break;
            }
        }
        Ok(before - self.items.bytes_left())
    }
}

fn check_parts(request: &[u8]) -> Result<(), Error> {
    for (path, most) in PARTS {
        let mut left = most;
        if count_down(request, path, &mut left).is_none() {
            return Err(Error::new(Code::BadFrame, "a call has far more headers or messages than any may"));
        }
    }
    Ok(())
}

/// Takes one from `left` for each field at the end of `path`. Gives `None` if there are too many.
/// Whatever is malformed ends the count, and is left for decoding to refuse.
fn count_down(mut message: &[u8], path: &[u32], left: &mut usize) -> Option<()> {
    let Some((&wanted, deeper)) = path.split_first() else {
        return left.checked_sub(1).map(|less| *left = less);
    };
    while !message.is_empty() {
        let Ok((number, wire_type)) = decode_key(&mut message) else { break };
        if (number, wire_type) == (wanted, WireType::LengthDelimited) {
            let length = prost::decode_length_delimiter(&mut message).ok();
            let Some(field) = length.and_then(|length| message.split_off(..length)) else { break };
            count_down(field, deeper, left)?;
        } else if skip_field(wire_type, number, &mut message, DecodeContext::default()).is_err() {
            break;
        }
    }
    Some(())
}

impl Network {
    /// Keeps the clients whose frames wait for long from taking the node for dead, since their pings wait too.
    pub(super) fn tell_held_back(&mut self, broker: &mut Node) {
        for (_, connection) in self.connections.iter_mut().filter(|(_, it)| it.is_held_back()) {
            tell_progress(connection, self.now, broker);
        }
    }
}

impl Poller {
    /// Takes a whole frame from a client that has been welcomed.
    pub(super) fn take_frame(
        &mut self,
        key: usize,
        connection: &mut Connection,
        id: ConnectionId,
        frame: Bytes,
        broker: &mut impl Broker,
    ) -> Result<(), Error> {
        let reservation = connection.take_reservation();
        let wire_bytes = frame.len();
        let frame = match &mut connection.packing {
            Some(packing) => packing.unpack(frame)?,
            None => frame,
        };
        // A client's share of the node goes by its calls, however few bytes they have come in.
        let saved = frame.len().saturating_sub(wire_bytes);
        if saved > 0 {
            connection.cost += saved;
            self.senders.count(id, connection.share.as_ref().map(Share::subject), saved);
        }
        let has_room = saved == 0 || self.parsed < 2 * SLICE_BYTES;
        let mut rest = Rest { bytes: frame.len(), items: frame::items(frame), reservation };
        if has_room && !rest.is_bulk() && !self.time_slice.is_over() {
            self.parsed += rest.slice(|requests| broker.handle_request(id, requests))?;
        }
        self.postpone(key, connection, rest);
        Ok(())
    }

    fn postpone(&mut self, key: usize, connection: &mut Connection, rest: Rest) {
        if rest.items.bytes_left() > 0 {
            connection.rest = Some(Box::new(rest));
            self.postponed.push(key);
        }
    }

    /// Gives postponed frames a slice each, for as long as the step has room.
    pub(super) fn take_postponed(&mut self, network: &Network, log: &LogQueue, broker: &mut impl Broker) {
        if !self.postponed.idle_for().is_zero() {
            return;
        }
        let began = self.clock.tell(broker);
        (self.parsed, self.time_slice) = (0, TimeSlice::begin());
        let mut held = Vec::new();
        for _ in 0..self.postponed.keys.len() {
            let Some(key) = self.postponed.keys.pop_front_if(|_| self.parsed < SLICE_BYTES) else { break };
            self.with(key, network, |poller, connection| {
                let is_bulk = connection.rest.as_ref().is_some_and(|rest| rest.is_bulk());
                if is_bulk && !poller.postponed.bulk.admits(log.waiting_bytes() + poller.parsed, began) {
                    held.push(key);
                    return Ok(());
                }
                if let (Some(mut rest), Party::Client(id)) = (connection.rest.take(), connection.party) {
                    let unparsed = connection.link.received.len();
                    let bytes = rest
                        .slice(|requests| broker.handle_request(id, requests))
                        .map_err(Ending::Rejected)?;
                    poller.parsed += bytes;
                    if is_bulk {
                        let subject = connection.share.as_ref().map(Share::subject);
                        poller.postponed.bulk.senders.count(id, subject, bytes);
                    }
                    poller.postpone(key, connection, *rest);
                    poller.parse(key, connection, network, broker).map_err(Ending::Rejected)?;
                    connection.count_half_sent(unparsed, began, &network.totals);
                }
                poller.queue(key, connection);
                Ok(())
            });
            if self.time_slice.is_over() {
                break;
            }
        }
        // Frames that have overrun their time then wait for as long as they took.
        let ended = self.clock.tell(broker);
        let rest = match ended - began {
            took if took > time_slice::LENGTH => Some(took),
            _ => {
                (!held.is_empty() && self.postponed.keys.is_empty() && self.parsed == 0).then_some(BULK_POLL)
            }
        };
        self.postponed.resting_until = rest.map(|rest| ended + rest);
        let Postponed { keys, bulk, .. } = &mut self.postponed;
        bulk.is_holding = !held.is_empty() || bulk.is_holding && !keys.is_empty();
        held.into_iter().rev().for_each(|key| keys.push_front(key));
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::{ClientFrame, Empty, request};

    use super::*;

    fn decode(requests: &mut Items<Request>) -> Result<(), Error> {
        requests.next().unwrap().map(drop)
    }

    #[test]
    fn a_call_with_absurdly_many_parts_is_refused_and_the_largest_legal_one_is_not() {
        use runnel_proto::wire::{Append, Call, Header, Send, call};
        let send = |headers| Send { headers: vec![Header::default(); headers], ..Send::default() };
        let append = |messages, headers| {
            call::Kind::Append(Box::new(Append {
                messages: vec![send(headers); messages],
                ..Append::default()
            }))
        };
        let is_taken = |kind| {
            let call = Call { shard: 1, kind: Some(kind), ..Call::default() };
            let frame = ClientFrame { requests: vec![Request { kind: Some(request::Kind::Call(call)) }] };
            let frame = Bytes::from(prost::Message::encode_to_vec(&frame));
            Rest { bytes: frame.len(), items: frame::items(frame), reservation: None }.slice(decode).is_ok()
        };
        assert!(is_taken(append(MAX_APPENDED, MAX_HEADERS)));
        assert_eq!(
            [call::Kind::Send(send(100_000)), append(100_000, 0), append(1, 700_000)].map(is_taken),
            [false; 3]
        );
    }

    #[test]
    fn large_messages_wait_for_the_log_but_never_for_long() {
        let (mut gate, start) = (BulkGate::default(), Instant::now());
        let mut admits = |millis, bytes| gate.admits(bytes, start + Duration::from_millis(millis));
        assert!(admits(0, 0) && !admits(1, FULL_BATCH_BYTES) && admits(2, FULL_BATCH_BYTES - 1));
        assert_eq!(Vec::from_iter((10..300).filter(|&millis| admits(millis, 1 << 30))), [110, 211]);
    }

    #[test]
    fn a_slice_is_bounded_in_items_and_in_bytes_and_none_is_lost() {
        let slices = |kind: request::Kind, count| {
            let frame = ClientFrame { requests: vec![Request { kind: Some(kind) }; count] };
            let frame = Bytes::from(prost::Message::encode_to_vec(&frame));
            let mut rest = Rest { bytes: frame.len(), items: frame::items(frame), reservation: None };
            let next = || {
                let mut count = 0;
                rest.slice(|requests| decode(requests).inspect(|()| count += 1)).unwrap();
                Some(count).filter(|&count| count > 0)
            };
            Vec::from_iter(std::iter::from_fn(next))
        };
        assert_eq!(slices(request::Kind::Ping(Empty {}), 21_808), [10_000, 10_000, 1_808]);
        assert_eq!(slices(request::Kind::Renew("x".repeat(300 << 10)), 5), [2, 2, 1]);
    }
}
