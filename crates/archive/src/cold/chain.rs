//! An extent's bytes in a pack. Each message has a key of its own [in a chain](runnel_model::cold), and yet they are compressed together.
//!
//! ```text
//! extent   AES-GCM(codec | length | zstd(numbers) | piece*)
//! numbers  the newest time | the gap to each older one* | the length of a piece*
//! piece    AES-CTR(one compressed message)
//! ```
//!
//! All lists begin with the newest message. Messages die oldest first, so no living [piece](super::compression) depends on a dead one.
//! The outer key is the one that follows the last message's. Any living key leads to it, so one tag serves for the whole extent,
//! and the times and compressed sizes of erased messages can be read until all have died.
//!
//! An extent with a single key is a blob, as in a backup's pack.

use std::path::Path;

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use bytes::Bytes;
use runnel_model::backup::Messages;
use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::cold::{ColdExtent, derive_keys};
use runnel_model::ids::LogTime;
use zstd::bulk::{Compressor, Decompressor};

use super::compression::{Codec, PieceReader, PieceWriter, Pieces};
use crate::Error;
use crate::pack::{compressor, decompress, decrypt, encrypt, open_blob};

const COMPRESSES: &str = "compression in memory does not fail";

/// The keys that encrypt some consecutive messages.
struct Keys {
    newest_first: Vec<[u8; 16]>,
    outer: [u8; 16],
}

impl Keys {
    /// `key` is the oldest message's in the chain.
    fn derive(mut key: [u8; 16], count: usize) -> Keys {
        let mut keys = vec![[0; 16]; count];
        keys.iter_mut().rev().for_each(|own| [key, *own] = derive_keys(key));
        Keys { newest_first: keys, outer: key }
    }
}

/// Encrypts or decrypts a piece. Each key is for only one, so the counter starts at zero.
fn apply_keystream(key: &[u8; 16], piece: &mut [u8]) {
    let cipher = UnboundCipherKey::new(&AES_128, key).and_then(EncryptingKey::ctr);
    let done = cipher.and_then(|it| it.less_safe_encrypt(piece, EncryptionContext::Iv128([0; 16].into())));
    done.expect("the key and the counter have the right lengths");
}

/// Makes extents with chained keys.
pub struct Sealer {
    pieces: PieceWriter,
    numbers: Compressor<'static>,
}

impl Sealer {
    pub fn new() -> Sealer {
        Sealer { pieces: PieceWriter::new(), numbers: compressor() }
    }

    /// Takes what [`Messages::put`] has written. The key must be new.
    pub fn seal(&mut self, key: [u8; 16], messages: &[u8]) -> Vec<u8> {
        let mut reader = Reader(messages);
        let mut messages = Vec::from_iter(std::iter::from_fn(|| Messages::take(&mut reader).ok()));
        messages.reverse();
        let contents = || messages.iter().map(|&(_, content)| content);
        let tries =
            Codec::ALL.map(|codec| (codec, self.pieces.compress(codec, contents()).expect(COMPRESSES)));
        let (codec, Pieces { mut bytes, lengths }) =
            tries.into_iter().min_by_key(|(_, pieces)| pieces.bytes.len()).expect("there are codecs");

        let (mut numbers, mut later) = (Vec::new(), 0_u64);
        for (at, &(time, _)) in messages.iter().enumerate() {
            numbers.number(if at == 0 { time } else { later.wrapping_sub(time) });
            later = time;
        }
        lengths.iter().for_each(|&length| numbers.number(length as u64));

        let (keys, mut rest) = (Keys::derive(key, messages.len()), &mut bytes[..]);
        for (key, length) in keys.newest_first.iter().zip(lengths) {
            apply_keystream(key, rest.split_off_mut(..length).expect("the lengths add up"));
        }
        let mut extent = vec![codec as u8];
        extent.string(&self.numbers.compress(&numbers).expect(COMPRESSES));
        extent.extend_from_slice(&bytes);
        encrypt(keys.outer, extent)
    }
}

/// Checks, decrypts and decompresses an extent. Gives its messages from [`ColdExtent::first_readable`] on, for [`Messages::take`].
pub fn open_extent(extent: &ColdExtent, sealed: &[u8]) -> Result<Bytes, Error> {
    let opened = match extent.erased {
        None => open_blob(extent.key, sealed, &mut Decompressor::default()),
        Some(erased) => {
            let keys = Keys::derive(extent.key, (extent.count - erased) as usize);
            decrypt(keys.outer, &mut sealed.to_vec()).and_then(|bytes| {
                open_pieces(bytes, extent.count, &keys).map_err(|_| "has an extent that can't be decoded")
            })
        }
    };
    opened.map(Bytes::from).map_err(|why| Error::damaged(Path::new(&extent.pack.to_string()), why))
}

/// Whether an extent has the bytes that it was sealed with. That takes a fraction of the time of opening it.
pub fn is_intact(extent: &ColdExtent, sealed: &[u8]) -> bool {
    let living = extent.erased.map_or(0, |erased| extent.count - erased);
    decrypt(Keys::derive(extent.key, living as usize).outer, &mut sealed.to_vec()).is_ok()
}

fn open_pieces(bytes: &[u8], count: u32, keys: &Keys) -> Result<Vec<u8>, Malformed> {
    let mut reader = Reader(bytes);
    let [tag] = reader.array()?;
    let codec = Codec::ALL.into_iter().find(|&codec| codec as u8 == tag).ok_or(Malformed)?;
    let numbers = decompress(reader.string()?, &mut Decompressor::default()).map_err(|_| Malformed)?;
    let mut numbers = Reader(&numbers);
    let mut times: Vec<LogTime> = vec![numbers.number()?];
    for _ in 1..count {
        times.push(times[times.len() - 1].wrapping_sub(numbers.number()?));
    }

    let mut stream = PieceReader::new(codec).map_err(|_| Malformed)?;
    let (mut contents, mut places) = (Vec::new(), Vec::new());
    for key in &keys.newest_first {
        let length: u32 = numbers.number()?;
        let (mut piece, start) =
            (reader.0.split_off(..length as usize).ok_or(Malformed)?.to_vec(), contents.len());
        apply_keystream(key, &mut piece);
        stream.read(&piece, &mut contents).map_err(|_| Malformed)?;
        places.push(start..contents.len());
    }
    let mut messages = Vec::new();
    for (time, place) in times.into_iter().zip(places).rev() {
        Messages::put(&mut messages, time, &contents[place]);
    }
    Ok(messages)
}

#[cfg(test)]
mod tests;
