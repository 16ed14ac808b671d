//! Message bodies that are fresh and incompressible, yet can be checked without being remembered.
//!
//! A body is its send's number, then bytes that follow from that number, its length and its channel.
//! A stamped body also ends with the time for which it was scheduled, so that not even that is remembered.

use bytes::{Bytes, BytesMut};

use super::{SendNumber, Verdict};
use crate::time::Moment;

/// The least that leaves a damaged or misplaced body no real chance to pass.
pub const MIN_BYTES: usize = 16;
pub const MIN_STAMPED_BYTES: usize = MIN_BYTES + STAMP_BYTES;
const NUMBER_BYTES: usize = 4;
const STAMP_BYTES: usize = 8;

/// Stands for one channel of one run.
#[derive(Clone, Copy, Debug)]
pub struct Key(pub u64);

/// A body of `length` bytes, which is at least [`MIN_BYTES`].
pub fn make(key: Key, number: SendNumber, length: usize) -> Bytes {
    let mut body = vec![0; length];
    fill(&mut body, key, number);
    body.into()
}

/// Appends a stamped body of `length` bytes, which is at least [`MIN_STAMPED_BYTES`].
pub fn write_stamped(out: &mut BytesMut, key: Key, number: SendNumber, length: usize, scheduled: Moment) {
    let start = out.len();
    out.resize(start + length, 0);
    let (body, stamp) = out[start..].split_last_chunk_mut().expect("it is long enough");
    fill(body, Key(key.0 ^ scheduled.0), number);
    *stamp = (scheduled.0 ^ stamp_mask(body)).to_le_bytes();
}

/// The send that made this stamped body, and the time for which it was scheduled.
pub fn check_stamped(key: Key, body: &[u8]) -> Verdict<(SendNumber, Moment)> {
    let length = body.len();
    require!(length >= MIN_STAMPED_BYTES, NoDamage, "a body has only {length} bytes");
    let (body, stamp) = body.split_last_chunk().expect("the length has been checked");
    let scheduled = Moment(u64::from_le_bytes(*stamp) ^ stamp_mask(body));
    Ok((check_filled(Key(key.0 ^ scheduled.0), body, length)?, scheduled))
}

/// Makes a stamp as incompressible as the bytes before it.
fn stamp_mask(body: &[u8]) -> u64 {
    scramble(u64::from_le_bytes(*body.last_chunk().expect("a body is longer than a word")))
}

fn fill(body: &mut [u8], key: Key, number: SendNumber) {
    let mut words = words(key, number, body.len());
    let (head, rest) = body.split_at_mut(NUMBER_BYTES);
    head.copy_from_slice(&number.0.to_le_bytes());
    let (whole, tail) = rest.as_chunks_mut();
    whole.fill_with(&mut words);
    tail.copy_from_slice(&words()[..tail.len()]);
}

/// The send that made this body.
pub fn check(key: Key, body: &[u8]) -> Verdict<SendNumber> {
    let length = body.len();
    require!(length >= MIN_BYTES, NoDamage, "a body has only {length} bytes");
    check_filled(key, body, length)
}

/// Checks the bytes that [`fill`] wrote in a body of `length`.
fn check_filled(key: Key, filled: &[u8], length: usize) -> Verdict<SendNumber> {
    let (number, rest) = filled.split_first_chunk::<NUMBER_BYTES>().expect("the length has been checked");
    let number = SendNumber(u32::from_le_bytes(*number));
    let mut words = words(key, number, filled.len());
    let (whole, tail) = rest.as_chunks::<8>();
    let intact = whole.iter().all(|word| *word == words()) && *tail == words()[..tail.len()];
    require!(intact, NoDamage, "a body of {length} bytes was never sent to this channel");
    Ok(number)
}

/// SplitMix64's finaliser, which maps no two numbers to the same one.
pub fn scramble(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    word ^ (word >> 31)
}

fn words(key: Key, number: SendNumber, length: usize) -> impl FnMut() -> [u8; 8] {
    let mut state = key.0 ^ scramble(u64::from(number.0) << 32 | length as u64);
    move || {
        state = state.wrapping_add(0x9E37_79B9_7F4A_7C15);
        scramble(state).to_le_bytes()
    }
}
