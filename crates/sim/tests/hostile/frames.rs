//! Any bytes are decoded or refused, with memory in proportion to how many have arrived.

use bytes::BytesMut;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use runnel_cluster::peer::Item;
use runnel_proto::frame;
use runnel_proto::limits::MAX_FRAME_BYTES;
use runnel_proto::wire::{Call, Event, Header, Request, Send, call, request};

use crate::strategies;

/// The worst is an empty header: two bytes become 56, in a list that is copied as it doubles.
const MEMORY_PER_BYTE: usize = 96;
const FIXED_MEMORY: usize = 4 << 10;

fn decode_as<T: prost::Message + Default>(bytes: &[u8]) {
    let memory = allocation_counter::measure(|| {
        let mut received = BytesMut::from(bytes);
        while let Ok(Some(frame)) = frame::split(&mut received) {
            frame::items::<T>(frame).for_each(drop);
        }
    });
    assert!(memory.bytes_max as usize <= FIXED_MEMORY + MEMORY_PER_BYTE * bytes.len(), "{memory:?}");
}

/// As a node reads a client, as it reads another node, and as a client reads a node.
fn decode(bytes: &[u8]) {
    decode_as::<Request>(bytes);
    decode_as::<Item>(bytes);
    decode_as::<Event>(bytes);
}

fn encode(requests: Vec<request::Kind>) -> Vec<u8> {
    let mut writer = frame::Writer::default();
    requests.into_iter().for_each(|kind| writer.push(&Request { kind: Some(kind) }));
    writer.take()
}

/// A frame of one item.
fn framed(item: &[u8]) -> Vec<u8> {
    let mut body = vec![0x0a];
    prost::encode_length_delimiter(item.len(), &mut body).unwrap();
    [&((body.len() + item.len()) as u32).to_be_bytes()[..], &body, item].concat()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4_096))]

    #[test]
    fn noise_is_decoded_or_refused(bytes in vec(prop_oneof![any::<u8>(), 0..0x40u8], 0..200)) {
        decode(&bytes);
        decode(&framed(&bytes));
    }

    #[test]
    fn mutated_frames_are_decoded_or_refused(
        requests in vec(strategies::request(), 1..4),
        edits in vec((any::<Index>(), 0..3usize, vec(prop_oneof![any::<u8>(), Just(0xff)], 0..6)), 1..4),
    ) {
        let mut bytes = encode(requests).split_off(4);
        for (at, removed, inserted) in edits {
            let at = at.index(bytes.len() + 1);
            bytes.splice(at..bytes.len().min(at + removed), inserted);
        }
        decode(&[&(bytes.len() as u32).to_be_bytes()[..], &bytes].concat());
    }
}

#[test]
fn the_costliest_frames_stay_within_the_bound() {
    let send = Send { headers: vec![Header::default(); MAX_FRAME_BYTES / 2 - 16], ..Send::default() };
    let call = Call { kind: Some(call::Kind::Send(send)), ..Call::default() };
    decode(&encode(vec![request::Kind::Call(call)]));
    // Each byte opens a group within the last, which must not use up the stack.
    decode(&framed(&vec![0x7b; 1 << 20]));
}
