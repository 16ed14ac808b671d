//! Compares ways to compress a link between nodes: bytes and CPU for a message, and whether lengths betray another's text.

#![allow(dead_code)]

mod body {
    #[derive(Clone, Copy)]
    pub struct Key(pub u64);

    pub fn scramble(mut word: u64) -> u64 {
        word = (word ^ (word >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        word = (word ^ (word >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        word ^ (word >> 31)
    }
}
#[path = "../src/audit/events.rs"]
mod events;

use std::collections::HashMap;
use std::io::Write;
use std::time::Instant;

use body::{Key, scramble};
use runnel_cluster::packing::Items;
use runnel_cluster::peer::{Entry, Item, Kind, RaftMessage};
use runnel_model::command::{Command, Origin};
use runnel_model::fingerprint::Fingerprint;
use runnel_model::handles::Handle;
use runnel_model::ids::{SessionId, TopicId};
use runnel_model::message::{NameHash, Stored};
use runnel_proto::packing::{MAX_SLOTS, Packer, Unpacker};
use runnel_proto::{frame, wire};
use zstd::zstd_safe::{CCtx, CParameter, DCtx};

#[derive(Clone, Copy)]
pub struct SendNumber(u32);

const STREAMS: u64 = 4_000;
const MESSAGES: u64 = 800_000;
const BATCH: usize = 20;
/// A frame's magic number and header, which a format of our own could leave out.
const ZSTD_HEADER_BYTES: usize = 6;

struct Batch {
    frames: Vec<u8>,
    bodies: Vec<(u64, Vec<u8>)>,
}

fn batch(bodies: Vec<(u64, Vec<u8>)>, numbers: &mut HashMap<u64, u64>, time: u64) -> Batch {
    let mut data = time.to_le_bytes().to_vec();
    for (channel, body) in &bodies {
        let (session, mut message) = (channel % 300, Vec::new());
        let number = numbers.entry(session).and_modify(|it| *it += 1).or_insert(100_000);
        let send = wire::Send { body: body.clone().into(), headers: vec![] };
        Stored::encode_nameless(&mut message, TopicId(1), NameHash(scramble(*channel) as u32), time, &send);
        let fingerprint = Fingerprint((scramble(*number ^ session << 40) as u32).to_le_bytes());
        let origin = Origin {
            session: SessionId(session),
            number: *number,
            awaited: time as u32 % 9,
            fingerprint,
            previous: 0,
        };
        Command::Row(origin, Handle(*channel as u16), &message).encode(&mut data);
    }
    let entries = vec![Entry { term: 2, membership: false, data: data.into() }];
    let raft = RaftMessage { shard: 3, term: 2, index: time % 1_000_000, entries, ..Default::default() };
    let mut writer = frame::Writer::default();
    writer.push(&Item { kind: Some(Kind::Raft(raft)) });
    Batch { frames: writer.take(), bodies }
}

fn traffic(has_events: bool) -> Vec<Batch> {
    let (mut sent, mut numbers) = (vec![0; STREAMS as usize], HashMap::new());
    let mut messages = (0..MESSAGES).map(|index| {
        let (channel, mut body) = (scramble(index) % STREAMS, Vec::new());
        sent[channel as usize] += 1;
        match has_events {
            true => events::write(&mut body, Key(scramble(!channel)), SendNumber(sent[channel as usize])),
            false => body.extend((0..100).map(|at| scramble(index << 8 | at) as u8)),
        }
        (channel, body)
    });
    let times = (0..MESSAGES / BATCH as u64).map(|index| 1_800_000_000_000 + index / 14);
    times.map(|time| batch(messages.by_ref().take(BATCH).collect(), &mut numbers, time)).collect()
}

/// Compresses a batch, restores it, and gives the bytes between.
type Contender = Box<dyn FnMut(&Batch) -> usize>;

fn shared_window() -> Contender {
    let mut encoder = zstd::stream::write::Encoder::new(Vec::new(), 1).unwrap();
    let mut decoder = zstd::stream::write::Decoder::new(Vec::new()).unwrap();
    Box::new(move |batch| {
        encoder.write_all(&batch.frames).and_then(|()| encoder.flush()).unwrap();
        decoder.write_all(encoder.get_ref()).and_then(|()| decoder.flush()).unwrap();
        assert_eq!(decoder.get_mut().drain(..).as_slice(), batch.frames);
        encoder.get_mut().drain(..).count()
    })
}

/// Compresses each body alone, and counts the rest of the frames as they are.
fn by_body(mut one: impl FnMut(u64, &[u8]) -> usize + 'static) -> Contender {
    Box::new(move |batch| {
        let saved = batch
            .bodies
            .iter()
            .map(|(channel, body)| body.len().saturating_sub(one(*channel, body) - ZSTD_HEADER_BYTES));
        batch.frames.len() - saved.sum::<usize>()
    })
}

fn public_dictionary() -> Contender {
    let mut dictionary = Vec::new();
    (0..30).for_each(|key| events::write(&mut dictionary, Key(key), SendNumber(7)));
    let mut encoder = zstd::bulk::Compressor::with_dictionary(1, &dictionary).unwrap();
    let mut decoder = zstd::bulk::Decompressor::with_dictionary(&dictionary).unwrap();
    by_body(move |_, body| {
        let packed = encoder.compress(body).unwrap();
        assert_eq!(decoder.decompress(&packed, 1_024).unwrap(), body);
        packed.len()
    })
}

fn previous_as_dictionary() -> Contender {
    let (mut encoder, mut decoder, mut last) =
        (CCtx::create(), DCtx::create(), HashMap::<u64, Vec<u8>>::new());
    encoder.set_parameter(CParameter::ChecksumFlag(false)).unwrap();
    let (mut packed, mut plain) = (Vec::with_capacity(2_048), Vec::with_capacity(2_048));
    by_body(move |channel, body| {
        let previous = last.entry(channel).or_default();
        encoder.compress_using_dict(&mut packed, body, previous, 1).unwrap();
        decoder.decompress_using_dict(&mut plain, &packed, previous).unwrap();
        assert_eq!(plain, body);
        previous.clone_from(&plain);
        packed.len()
    })
}

fn whole_fields() -> Contender {
    let (mut packer, mut unpacker, mut plain) =
        (Packer::<Items>::default(), Unpacker::<Items>::new(MAX_SLOTS), Vec::new());
    packer.allow(MAX_SLOTS);
    Box::new(move |batch| {
        let packed = packer.pack(&batch.frames);
        unpacker.unpack_into(&packed[4..], &mut plain).unwrap();
        assert_eq!(plain, batch.frames[4..]);
        packed.len()
    })
}

/// How many bytes a guess saves whose first half is right, if it is sent to `channel` after a secret in channel 1.
fn betrayed(make: fn() -> Contender, channel: u64) -> isize {
    let after_secret = |guess: &str| {
        let (mut contender, mut numbers) = (make(), HashMap::new());
        let event =
            |text: &str| format!(r#"{{"type":"text-delta","id":"abc","delta":"{text}"}}"#).into_bytes();
        let sends = [(channel, "x"), (1, "Gk38vPq0Zr7LmW2y"), (channel, guess)];
        sends.map(|(to, text)| contender(&batch(vec![(to, event(text))], &mut numbers, 9)))[2] as isize
    };
    after_secret("Tb59nHs1Yc4XdJ6e") - after_secret("Gk38vPq0Yc4XdJ6e")
}

fn main() {
    let contenders: [(&str, fn() -> Contender); 5] = [
        ("plain rows", || Box::new(|batch| batch.frames.len())),
        ("zstd, one window", shared_window),
        ("zstd, public dictionary", public_dictionary),
        ("zstd, previous message", previous_as_dictionary),
        ("whole fields", whole_fields),
    ];
    let loads = [traffic(false), traffic(true)];
    for (name, make) in
        contenders.into_iter().filter(|(name, _)| name.contains(&std::env::args().nth(1).unwrap_or_default()))
    {
        print!("{name:24}");
        for (load, label) in loads.iter().zip(["random", "events"]) {
            let (began, bytes) = (
                Instant::now(),
                {
                    let mut contender = make();
                    load.iter().map(move |batch| contender(batch))
                }
                .sum::<usize>(),
            );
            let nanos = began.elapsed().as_nanos() / u128::from(MESSAGES);
            print!("{label} {:5.1} B {nanos:5} ns  ", bytes as f64 / MESSAGES as f64);
        }
        println!(
            "half a guess saves {} B in another channel, {} B in the same",
            betrayed(make, 2),
            betrayed(make, 1)
        );
    }
}
