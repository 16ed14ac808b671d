//! Decides which connections are [packed](runnel_proto::packing), and with how many slots.
//!
//! Packing costs CPU and saves only what crosses zones. So a link is packed if it leads to another zone, and a client's
//! connection if the cluster has several. Each gets slots by the most that it has carried in a second, and a quiet one none.
//! Slots are never taken back, so a client gets many only once it uses those that it has.
//!
//! Messages come before bytes. A node whose input waits packs nothing for a while, and nor does anybody for it: its peers know
//! that from its heartbeats, and its clients are granted no slots. A link whose frames hardly shrink rests for as long.

use std::time::{Duration, Instant};

use bytes::Bytes;
use runnel_cluster::packing::Items;
use runnel_cluster::peer::Health;
use runnel_engine::Node;
use runnel_proto::Error;
use runnel_proto::packing::{Events, MAX_SLOTS, Packer, Requests, SLOT_BYTES, Unpacker};

use super::Network;
use super::connection::Party;

const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A stream of 25 small messages a second carries this much, and needs a slot.
const BYTES_PER_SECOND_FOR_A_SLOT: usize = 4 << 10;
const SPARE_SLOTS: usize = 8;
/// The most memory that a granted slot takes, in both directions together. Usually it is about 600 B.
const GRANTED_SLOT_BYTES: usize = 2 * (SLOT_BYTES + 256);
/// The slots of all clients may take this part of the budget for their answers.
const BUDGET_DIVISOR: usize = 4;
/// A connection gets no more than this from the second half of those, so a few cannot take them all.
const MODEST_SLOTS: usize = 64;
/// Beyond that it is granted at most so many times as many as it has used.
const GROWTH: usize = 8;

/// A node whose input waits this long on average has no CPU to spare.
const STRAINED_INPUT_WAIT: Duration = Duration::from_millis(4);
/// Its input waits less once it has stopped packing, which does not show that it could begin again.
const REST: Duration = Duration::from_secs(15);
/// A link is packed only while that saves one in so many bytes. Random bodies save one in nine.
const LEAST_SAVING: usize = 5;

/// The time for which packing is left off.
#[derive(Default)]
pub(super) struct Rest {
    until: Option<Instant>,
}

impl Rest {
    /// Begins it anew if there is cause, and says whether it lasts.
    fn review(&mut self, has_cause: bool, now: Instant) -> bool {
        if has_cause {
            self.until = Some(now + REST);
        }
        self.until.is_some_and(|until| now < until)
    }
}

fn is_strained(health: &Health) -> bool {
    Duration::from_micros(health.input_wait_micros.into()) >= STRAINED_INPUT_WAIT
}

/// The slots for a connection that has carried so many plain bytes in `span`.
fn slots_for(bytes: usize, span: Duration) -> usize {
    match (bytes as f64 / span.as_secs_f64()) as usize / BYTES_PER_SECOND_FOR_A_SLOT {
        0 => 0,
        slots => MAX_SLOTS.min(SPARE_SLOTS + slots),
    }
}

/// Both directions of a client that has said that it unpacks.
pub(super) struct ClientPacking {
    packer: Packer<Events>,
    unpacker: Unpacker<Requests>,
    is_resting: bool,
    /// The next write is packed in any case, to carry the grant of no slots.
    must_tell: bool,
    /// Since the last review.
    plain_bytes: usize,
}

impl ClientPacking {
    pub fn new() -> Box<ClientPacking> {
        Box::new(ClientPacking {
            packer: Packer::default(),
            unpacker: Unpacker::new(0),
            is_resting: false,
            must_tell: false,
            plain_bytes: 0,
        })
    }

    pub fn pack(&mut self, frames: Vec<u8>) -> Vec<u8> {
        self.plain_bytes += frames.len();
        let packs = std::mem::take(&mut self.must_tell) || !self.is_resting;
        if packs && self.packer.allowed() > 0 { self.packer.pack(&frames) } else { frames }
    }

    /// Both ends keep their slots through a rest, and what the client has packed meanwhile is still taken.
    fn set_resting(&mut self, is_resting: bool) {
        if std::mem::replace(&mut self.is_resting, is_resting) != is_resting {
            self.packer.grant(if is_resting { 0 } else { self.packer.allowed() });
            self.must_tell = true;
        }
    }

    pub fn unpack(&mut self, frame: Bytes) -> Result<Bytes, Error> {
        self.unpacker.unpack(frame).inspect(|plain| self.plain_bytes += plain.len())
    }

    /// Grants more slots if its rate calls for them, and adds them to `total`, which may reach `all`.
    fn review(&mut self, span: Duration, total: &mut usize, all: usize) {
        let (had, wanted) = (self.packer.allowed(), slots_for(std::mem::take(&mut self.plain_bytes), span));
        let room = |most: usize| had + most.saturating_sub(*total);
        let wanted = wanted.min(MODEST_SLOTS.max(GROWTH * self.packer.used().max(self.unpacker.used())));
        let slots = wanted.min(room(all / 2).max(room(all).min(MODEST_SLOTS)));
        if slots > had {
            *total += slots - had;
            self.packer.allow(slots);
            self.packer.grant(slots);
            self.unpacker.allow(slots);
        }
    }
}

/// The sending direction of a link to another node.
#[derive(Default)]
pub(super) struct LinkPacking {
    packer: Packer<Items>,
    is_on: bool,
    rest: Rest,
    /// Both since the last review.
    plain_bytes: usize,
    saved_bytes: usize,
}

impl LinkPacking {
    pub fn pack(&mut self, frames: Vec<u8>) -> Vec<u8> {
        self.plain_bytes += frames.len();
        if !self.is_on {
            return frames;
        }
        let packed = self.packer.pack(&frames);
        self.saved_bytes += frames.len().saturating_sub(packed.len());
        packed
    }

    /// `span` is the time since the last review.
    fn review(&mut self, is_wanted: bool, may_rest: bool, span: Duration, now: Instant) {
        let (plain, saved) = (std::mem::take(&mut self.plain_bytes), std::mem::take(&mut self.saved_bytes));
        let slots = slots_for(plain, span);
        let is_resting = self.rest.review(may_rest && self.is_on && saved < plain / LEAST_SAVING, now);
        self.packer.allow(slots);
        self.is_on = is_wanted && slots > 0 && !is_resting;
    }
}

impl Network {
    pub(super) fn review_packing(&mut self, broker: &Node) {
        let span = self.now - self.packing_reviewed_at;
        if !self.packs {
            return;
        }
        let (view, now, may_rest) = (broker.view(), self.now, !self.always_packs);
        let was_resting = self.packing_rest.review(false, now);
        let is_resting = self.packing_rest.review(may_rest && is_strained(&view.health), now);
        if span < REVIEW_PERIOD && is_resting == was_resting {
            return;
        }
        self.packing_reviewed_at = now;
        for ((node, _), peer) in &mut self.peers {
            let is_peer_strained = view.peers.all.get(node).is_some_and(|peer| is_strained(&peer.health));
            for link in &mut peer.links {
                let (connection, packing) = (self.connections.at(link.key), link.packing.get_mut());
                packing.rest.review(may_rest && is_peer_strained, now);
                packing.review(
                    connection.peer_unpacks && connection.crosses_zones && !is_resting,
                    may_rest,
                    span,
                    now,
                );
            }
        }
        let has_zones = super::traffic::has_other_zones(broker.cluster(), self.node);
        let clients = self.connections.iter_mut().filter(|(_, it)| matches!(it.party, Party::Client(_)));
        let clients = Vec::from_iter(clients.filter_map(|(_, it)| it.packing.as_deref_mut()));
        let mut total = clients.iter().map(|it| it.packer.allowed()).sum();
        let all = self.limits.buffered_bytes / BUDGET_DIVISOR / GRANTED_SLOT_BYTES;
        for client in clients {
            client.set_resting(is_resting);
            if has_zones && !is_resting {
                client.review(span, &mut total, all);
            } else {
                client.plain_bytes = 0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::frame::{PlainDelivery, Writer};
    use runnel_proto::{Position, ShardId, Token};

    use super::*;

    const ALL: usize = 4 * MAX_SLOTS;

    /// The slots of a client that has carried so many bytes a second, for a while, over so many channels.
    fn settled_slots(plain_bytes: usize, channels: usize, total: &mut usize) -> usize {
        let (mut client, mut frames) = (ClientPacking::new(), Writer::default());
        for token in (0..channels as u64).map(Token) {
            let (shard, position) = (ShardId(1), Position::new(1, 1));
            frames.push_delivery(PlainDelivery {
                shard,
                token,
                position,
                time: 1,
                body: b"a",
                writer_tag: 0,
            });
        }
        let frames = frames.take();
        for _ in 0..5 {
            client.pack(frames.clone());
            client.plain_bytes = plain_bytes;
            client.review(REVIEW_PERIOD, total, ALL);
        }
        client.packer.allowed()
    }

    #[test]
    fn quiet_clients_get_no_slots_and_greedy_ones_leave_some_for_all_others() {
        let mut total = 0;
        assert_eq!(
            [1_000, 1 << 30, 1 << 30, 1 << 30, 8 << 10].map(|bytes| settled_slots(bytes, 5_000, &mut total)),
            [0, MAX_SLOTS, MAX_SLOTS, MODEST_SLOTS, 10]
        );
        assert_eq!((0..2_000).map(|_| settled_slots(1 << 30, 1, &mut total)).last(), Some(0));
        assert_eq!(total, ALL);
    }

    #[test]
    fn a_resting_node_packs_nothing_and_tells_its_client_so_and_both_go_on_afterwards() {
        let (mut node, mut client) = (ClientPacking::new(), Unpacker::<Events>::new(MAX_SLOTS));
        node.plain_bytes = 8 << 10;
        node.review(REVIEW_PERIOD, &mut 0, ALL);
        let write = |is_resting| {
            let (mut frames, shard, position) = (Writer::default(), ShardId(1), Position::new(1, 1));
            let body = br#"{"text":"the same each time"}"#;
            frames.push_delivery(PlainDelivery {
                shard,
                token: Token(1),
                position,
                time: 1,
                body,
                writer_tag: 0,
            });
            let plain = frames.take();
            node.set_resting(is_resting);
            let sent = Bytes::from(node.pack(plain.clone())).split_off(4);
            assert_eq!(client.unpack(sent.clone()).unwrap(), plain[4..]);
            (runnel_proto::packing::is_packed(&sent), client.granted())
        };
        assert_eq!([false, true, true, false].map(write), [(true, 10), (true, 0), (false, 0), (true, 10)]);
    }

    #[test]
    fn a_link_whose_frames_hardly_shrink_is_tried_only_now_and_then() {
        let seconds_on = |saved_percent: usize| {
            let (mut link, start) = (LinkPacking::default(), Instant::now());
            let is_on = |second: &u64| {
                (link.plain_bytes, link.saved_bytes) = (1_000_000, 10_000 * saved_percent);
                link.review(true, true, REVIEW_PERIOD, start + Duration::from_secs(*second));
                link.is_on
            };
            (0..64).filter(is_on).count()
        };
        assert_eq!([11, 75].map(seconds_on), [4, 64]);
    }

    #[test]
    fn a_fast_replay_of_one_channel_does_not_take_the_slots_that_streams_need() {
        assert_eq!(settled_slots(1 << 30, 1, &mut 0), MODEST_SLOTS);
    }
}
