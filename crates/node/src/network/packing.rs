//! Decides which connections are [packed](runnel_proto::packing), and with how many slots.
//!
//! Packing costs CPU and saves only what crosses zones. So a link is packed if it leads to another zone, and a client's
//! connection if the cluster has several. Each gets slots by the most that it has carried in a second, and a quiet one none.

use std::time::Duration;

use bytes::Bytes;
use runnel_cluster::packing::Items;
use runnel_engine::Node;
use runnel_proto::Error;
use runnel_proto::packing::{Events, MAX_SLOTS, Packer, Requests, Unpacker};

use super::Network;
use super::connection::Party;

const REVIEW_PERIOD: Duration = Duration::from_secs(1);
/// A stream of 25 small messages a second carries this much, and needs a slot.
const BYTES_PER_SECOND_FOR_A_SLOT: usize = 4 << 10;
const SPARE_SLOTS: usize = 8;
/// For each direction of all clients together. A slot takes about 300 B, and never much over 1 KiB.
const CLIENT_SLOTS: usize = 128 << 10;
/// A connection gets no more than this from the second half of those, so a few cannot take them all.
const MODEST_SLOTS: usize = 64;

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
    /// Since the last review.
    plain_bytes: usize,
}

impl ClientPacking {
    pub fn new() -> Box<ClientPacking> {
        Box::new(ClientPacking { packer: Packer::default(), unpacker: Unpacker::new(0), plain_bytes: 0 })
    }

    pub fn pack(&mut self, frames: Vec<u8>) -> Vec<u8> {
        self.plain_bytes += frames.len();
        if self.packer.allowed() == 0 { frames } else { self.packer.pack(&frames) }
    }

    pub fn unpack(&mut self, frame: Bytes) -> Result<Bytes, Error> {
        self.unpacker.unpack(frame).inspect(|plain| self.plain_bytes += plain.len())
    }

    /// Grants more slots if its rate calls for them, and adds them to `total`.
    fn review(&mut self, span: Duration, total: &mut usize) {
        let (had, wanted) = (self.packer.allowed(), slots_for(std::mem::take(&mut self.plain_bytes), span));
        let room = |most: usize| had + most.saturating_sub(*total);
        let slots = wanted.min(room(CLIENT_SLOTS / 2).max(room(CLIENT_SLOTS).min(MODEST_SLOTS)));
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
    /// Since the last review.
    plain_bytes: usize,
}

impl LinkPacking {
    pub fn pack(&mut self, frames: Vec<u8>) -> Vec<u8> {
        self.plain_bytes += frames.len();
        if self.is_on { self.packer.pack(&frames) } else { frames }
    }
}

impl Network {
    pub(super) fn review_packing(&mut self, broker: &Node) {
        let span = self.now - self.packing_reviewed_at;
        if !self.packs || span < REVIEW_PERIOD {
            return;
        }
        self.packing_reviewed_at = self.now;
        for link in self.peers.values_mut().flat_map(|peer| &mut peer.links) {
            let (connection, packing) = (self.connections.at(link.key), link.packing.get_mut());
            let slots = slots_for(std::mem::take(&mut packing.plain_bytes), span);
            packing.packer.allow(slots);
            packing.is_on = connection.peer_unpacks && connection.crosses_zones && slots > 0;
        }
        let has_zones = super::traffic::has_other_zones(broker.cluster(), self.node);
        let clients = self.connections.iter_mut().filter(|(_, it)| matches!(it.party, Party::Client(_)));
        let clients = Vec::from_iter(clients.filter_map(|(_, it)| it.packing.as_deref_mut()));
        let mut total = clients.iter().map(|it| it.packer.allowed()).sum();
        for client in clients {
            if has_zones {
                client.review(span, &mut total);
            } else {
                client.plain_bytes = 0;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quiet_clients_get_no_slots_and_greedy_ones_leave_some_for_all_others() {
        let mut total = 0;
        let mut slots_at = |plain_bytes| {
            let mut client = ClientPacking { plain_bytes, ..*ClientPacking::new() };
            client.review(REVIEW_PERIOD, &mut total);
            client.packer.allowed()
        };
        assert_eq!(
            [1_000, 1 << 30, 1 << 30, 1 << 30, 8 << 10].map(&mut slots_at),
            [0, MAX_SLOTS, MAX_SLOTS, MODEST_SLOTS, 10]
        );
        assert_eq!((0..2_000).map(|_| slots_at(1 << 30)).last(), Some(0));
        assert_eq!(total, CLIENT_SLOTS);
    }
}
