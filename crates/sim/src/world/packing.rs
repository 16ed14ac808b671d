//! Packs frames as a node's sockets do between zones. It happens in no time and draws no chances, so it changes no seed.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};
use runnel_cluster::packing::Items;
use runnel_model::ids::ConnectionId;
use runnel_proto::packing::{Events, Packer, Protocol, Requests, Unpacker};
use runnel_proto::{NodeId, frame, wire};

/// So few that keys often lack a slot, or take another's.
const MAX_SLOTS: usize = 12;

/// A node's end of a client's connection.
pub struct ClientPacking {
    packer: Packer<Events>,
    unpacker: Unpacker<Requests>,
    /// Each write to the client raises its slots by one, up to this. With 0 the node is one that does not pack.
    most_slots: usize,
}

impl ClientPacking {
    pub fn new(id: ConnectionId) -> ClientPacking {
        let most_slots = [0, 2, MAX_SLOTS][id.0 as usize % 3];
        ClientPacking { packer: Packer::default(), unpacker: Unpacker::new(0), most_slots }
    }

    pub fn pack(&mut self, frames: Vec<u8>) -> Vec<u8> {
        if let slots = self.packer.allowed() + 1
            && slots <= self.most_slots
        {
            self.packer.allow(slots);
            self.packer.grant(slots);
            self.unpacker.allow(slots);
        }
        if self.most_slots == 0 { frames } else { self.packer.pack(&frames) }
    }

    pub fn requests(&mut self, frames: &[u8]) -> Vec<wire::Request> {
        let requests = unpack(&mut self.unpacker, frames).into_iter().flat_map(frame::items);
        requests.map(|request| request.expect("a frame is well formed")).collect()
    }
}

fn unpack<P: Protocol>(unpacker: &mut Unpacker<P>, frames: &[u8]) -> Vec<Bytes> {
    let mut frames = BytesMut::from(frames);
    let frames = std::iter::from_fn(|| frame::split(&mut frames).expect("a frame is of a legal size"));
    frames.map(|frame| unpacker.unpack(frame).expect("a packed frame is well formed")).collect()
}

/// Simulated links lose and repeat single frames, which TCP does not. So packing is checked before they do.
#[derive(Default)]
pub struct LinkPacking(BTreeMap<(NodeId, NodeId), (Packer<Items>, Unpacker<Items>)>);

impl LinkPacking {
    /// Panics unless the frames come back as they were. One link in three is checked.
    pub fn check(&mut self, from: NodeId, to: NodeId, frames: &[u8]) {
        if !(from.0 + to.0).is_multiple_of(3) {
            return;
        }
        let ends = || (Packer::default(), Unpacker::new(MAX_SLOTS));
        let (packer, unpacker) = self.0.entry((from, to)).or_insert_with(ends);
        packer.allow(MAX_SLOTS);
        let packed = packer.pack(frames);
        assert!(
            unpack(unpacker, &packed).concat() == unpack(unpacker, frames).concat(),
            "packing has changed an item"
        );
    }
}
