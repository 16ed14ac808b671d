use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::pack::seal_blob;

const KEY: [u8; 16] = [7; 16];

type Message = (LogTime, Vec<u8>);

fn encode(messages: &[Message]) -> Vec<u8> {
    let mut bytes = Vec::new();
    messages.iter().for_each(|(time, content)| Messages::put(&mut bytes, *time, content));
    bytes
}

fn extent(messages: &[Message]) -> ColdExtent {
    ColdExtent { first: 1, count: messages.len() as u32, key: KEY, erased: Some(0), ..ColdExtent::default() }
}

/// Makes up messages from the English of the licence.
struct Author {
    chance: StdRng,
    words: Vec<&'static str>,
    time: LogTime,
}

impl Author {
    fn new() -> Author {
        let words = include_str!("../../../../../LICENSE").split_whitespace().collect();
        Author { chance: StdRng::seed_from_u64(1), words, time: 1_800_000_000_000 }
    }

    /// Has runs of three words in common with other texts.
    fn text(&mut self, words: usize) -> Vec<String> {
        let starts = Vec::from_iter((0..words).map(|_| self.chance.random_range(..self.words.len() - 3)));
        let runs = starts.into_iter().flat_map(|start| &self.words[start..start + 3]);
        runs.take(words).map(|word| format!(" {word}")).collect()
    }

    fn message(&mut self, body: String, longest_gap: u64) -> Message {
        self.time += self.chance.random_range(5..longest_gap);
        (self.time, format!("\0{body}").into())
    }

    fn tokens(&mut self, count: usize, wrap: fn(&str) -> String) -> Vec<Message> {
        self.text(count).iter().map(|word| self.message(wrap(word), 45)).collect()
    }

    /// Each answer repeats a state of so many words.
    fn turns(&mut self, count: usize, state_words: usize) -> Vec<Message> {
        let (state, mut messages) = (self.text(state_words).concat(), Vec::new());
        for turn in 0..count {
            let (id, words) = (self.chance.random::<u128>(), self.chance.random_range(20..400));
            let [question, answer] = [words / 10, words].map(|words| self.text(words).concat());
            let records = [
                format!(r#"{{"type":"message","id":"{id:x}","content":"{question}"}}"#),
                format!(r#"{{"type":"start","turn":{turn},"attempt":1}}"#),
                format!(r#"{{"type":"end","turn":{turn},"output":"{answer}","state":"{state}"}}"#),
            ];
            messages.extend(records.map(|record| self.message(record, 20_000)));
        }
        messages
    }
}

fn delta(word: &str) -> String {
    format!(r#"{{"type":"text-delta","id":"5f0c1d7e9ab34c6288e1f4d0","delta":"{word}"}}"#)
}

fn chunk(word: &str) -> String {
    let head = r#""id":"chatcmpl-9xQ2rT7LmW4vB8nZ1kD5hF3s","object":"chat.completion.chunk","created":1800000000,"model":"a-model-2027-01-01","system_fingerprint":"fp_3c8e71a0d4""#;
    format!(
        r#"{{{head},"choices":[{{"index":0,"delta":{{"content":"{word}"}},"logprobs":null,"finish_reason":null}}]}}"#
    )
}

#[test]
fn a_key_opens_its_own_message_and_the_later_ones_and_no_other() {
    let mut author = Author::new();
    let noise = Vec::from_iter((0..1 << 20).map(|_| author.chance.random::<u8>()));
    let odd = vec![(5, Vec::new()), (u64::MAX, noise), (3, Vec::new()), (3, vec![0; 1 << 20]), (0, vec![0])];
    let (mut sealer, mut codecs) = (Sealer::new(), Vec::new());
    for messages in [author.tokens(40, delta), author.turns(4, 8_000), odd, author.tokens(1, chunk)] {
        let (mut sealed, mut extent) = (sealer.seal(KEY, &encode(&messages)), extent(&messages));
        for dead in 0..messages.len() {
            extent.erase_before(1 + dead as u64);
            assert!(open_extent(&extent, &sealed).unwrap() == encode(&messages[dead..]));
            assert_eq!(open_extent(&ColdExtent { erased: Some(0), ..extent }, &sealed).is_ok(), dead == 0);
        }
        codecs.push(decrypt(Keys::derive(KEY, messages.len()).outer, &mut sealed).unwrap()[0]);
    }
    assert_eq!(codecs[..2], Codec::ALL.map(|codec| codec as u8));
}

#[test]
fn what_a_living_key_decrypts_has_nothing_of_a_dead_message() {
    let mut chance = StdRng::seed_from_u64(1);
    let [secret, other, living] = [(); 3].map(|()| chance.random::<[u8; 32]>().repeat(2));
    let pieces_with = |dead: &Vec<u8>| {
        let mut sealed = Sealer::new().seal(KEY, &encode(&[(1, dead.clone()), (2, living.clone())]));
        let keys = Keys::derive(derive_keys(KEY)[0], 1);
        let mut reader = Reader(&decrypt(keys.outer, &mut sealed).unwrap()[1..]);
        let numbers = decompress(reader.string().unwrap(), &mut Decompressor::default()).unwrap();
        let (living, dead) = reader.0.split_at(numbers[2].into());
        (living.to_vec(), dead.to_vec())
    };
    let ((living_piece, dead_piece), (other_living_piece, _)) = (pieces_with(&secret), pieces_with(&other));
    assert_eq!(living_piece, other_living_piece);
    let unencrypted = Codec::ALL.map(|codec| {
        let pieces = PieceWriter::new().compress(codec, [&living[..], &secret].into_iter()).unwrap();
        pieces.bytes[pieces.lengths[0]..].to_vec()
    });
    let is_opened_by = |key: [u8; 16]| {
        let mut piece = dead_piece.clone();
        apply_keystream(&key, &mut piece);
        unencrypted.contains(&piece)
    };
    let [living_key, own_key] = derive_keys(KEY);
    assert!(is_opened_by(own_key) && !unencrypted.contains(&dead_piece));
    assert!(!derive_keys(living_key).into_iter().chain([living_key]).any(is_opened_by));
}

#[test]
fn no_changed_bit_passes() {
    let messages = Author::new().tokens(5, delta);
    let sealed = Sealer::new().seal(KEY, &encode(&messages));
    for at in 0..sealed.len() {
        let mut changed = sealed.clone();
        changed[at] ^= 1;
        assert!(
            open_extent(&extent(&messages), &changed).is_err() && !is_intact(&extent(&messages), &changed)
        );
        assert!(open_extent(&extent(&messages), &sealed[..at]).is_err());
    }
    let (mut cut, single) = (extent(&messages), ColdExtent { erased: None, ..extent(&messages) });
    cut.erase_before(3);
    assert!(is_intact(&cut, &sealed) && is_intact(&single, &seal_blob(KEY, b"", &mut compressor())));
}

/// A piece that just fills the room which a step was given must neither lose bytes nor take the next one's.
#[test]
fn pieces_of_every_size_come_back_from_both_codecs() {
    let (mut chance, mut writer) = (StdRng::seed_from_u64(1), PieceWriter::new());
    let lengths = (0..1_200).chain((12..18).flat_map(|bits| (1 << bits) - 2..(1 << bits) + 2));
    let messages = Vec::from_iter(lengths.flat_map(|length| {
        [u8::MAX, 3, 0].map(|most| Vec::from_iter((0..length).map(|_| chance.random_range(..=most))))
    }));
    for codec in Codec::ALL {
        let pieces = writer.compress(codec, messages.iter().map(|it| &it[..])).unwrap();
        let (mut reader, mut rest) = (PieceReader::new(codec).unwrap(), &pieces.bytes[..]);
        for (message, length) in messages.iter().zip(pieces.lengths) {
            let mut read = Vec::new();
            reader.read(rest.split_off(..length).unwrap(), &mut read).unwrap();
            assert!(read == *message, "{codec:?} has changed a message of {} bytes", message.len());
        }
    }
}

/// With `--nocapture` it prints the sizes.
#[test]
fn chained_keys_cost_less_than_half_as_much_again_as_a_single_key() {
    let (mut author, mut sealer) = (Author::new(), Sealer::new());
    let loads = [
        ("300 bare tokens", author.tokens(300, str::to_owned)),
        ("20,000 bare tokens", author.tokens(20_000, str::to_owned)),
        ("300 deltas", author.tokens(300, delta)),
        ("12,000 deltas", author.tokens(12_000, delta)),
        ("300 chunks", author.tokens(300, chunk)),
        ("3,800 chunks", author.tokens(3_800, chunk)),
        ("1 turn", author.turns(1, 0)),
        ("20 turns", author.turns(20, 0)),
        ("500 turns", author.turns(500, 0)),
        ("20 turns that repeat a state", author.turns(20, 7_000)),
    ];
    let mut worst = 0.0;
    for (name, messages) in loads {
        let plain = encode(&messages);
        let (single, chained) =
            (seal_blob(KEY, &plain, &mut compressor()).len(), sealer.seal(KEY, &plain).len());
        let growth = chained as f64 / single as f64;
        println!("{name}: {} bytes, {single} with a single key, {chained} chained, {growth:.2}", plain.len());
        worst = growth.max(worst);
    }
    assert!(worst <= 1.5);
}
