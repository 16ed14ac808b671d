//! Numbers of seven bits a byte, the lowest first, as the wire and the disk have them.
//!
//! A message passes through some fifty of them. prost's own functions are not inlined, and copy each byte as a slice.

const CONTINUATION_BITS: u64 = 0x8080_8080_8080_8080;

/// Appends a number.
#[inline(always)]
pub fn put(number: u64, out: &mut Vec<u8>) {
    match number {
        ..0x80 => out.push(number as u8),
        0x80..0x4000 => out.extend_from_slice(&[number as u8 | 0x80, (number >> 7) as u8]),
        _ => put_long(number, out),
    }
}

/// Spreads the bits over one word, because a loop's length would often be mispredicted.
#[inline]
fn put_long(number: u64, out: &mut Vec<u8>) {
    if number >= 1 << 56 || out.capacity() - out.len() < 8 {
        return prost::encoding::encode_varint(number, out);
    }
    let (start, (word, length)) = (out.len(), spread(number));
    out.extend_from_slice(&word);
    out.truncate(start + length);
}

/// The encoding of a number below 2^56, and its length.
#[inline(always)]
fn spread(number: u64) -> ([u8; 8], usize) {
    let length = prost::encoding::encoded_len_varint(number);
    let word = number & 0x0fff_ffff | (number & 0x00ff_ffff_f000_0000) << 4;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
    let word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
    ((word | (CONTINUATION_BITS >> 8) >> (8 * (8 - length))).to_le_bytes(), length)
}

/// Where bytes and numbers are written.
pub(crate) trait Sink {
    fn byte(&mut self, byte: u8);
    fn number(&mut self, number: u64);
}

impl Sink for Vec<u8> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.push(byte);
    }

    #[inline(always)]
    fn number(&mut self, number: u64) {
        put(number, self);
    }
}

/// Room for a few numbers at the end of a buffer. Its length stays in a register, and no branch depends on a number's size.
pub(crate) struct Head<'a> {
    room: &'a mut [u8; HEAD_BYTES],
    length: usize,
}

const HEAD_BYTES: usize = 96;

/// Appends what `write` writes, which must be at most 88 bytes.
#[inline(always)]
pub(crate) fn put_head(out: &mut Vec<u8>, write: impl FnOnce(&mut Head)) {
    let start = out.len();
    out.extend_from_slice(&[0; HEAD_BYTES]);
    let mut head = Head { room: out.last_chunk_mut().expect("it has just been added"), length: 0 };
    write(&mut head);
    let length = head.length;
    out.truncate(start + length);
}

impl Sink for Head<'_> {
    #[inline(always)]
    fn byte(&mut self, byte: u8) {
        self.room[self.length] = byte;
        self.length += 1;
    }

    #[inline(always)]
    fn number(&mut self, number: u64) {
        if number >= 1 << 56 {
            prost::encoding::encode_varint(number, &mut &mut self.room[self.length..]);
            self.length += prost::encoding::encoded_len_varint(number);
        } else {
            let (word, length) = spread(number);
            self.room[self.length..][..8].copy_from_slice(&word);
            self.length += length;
        }
    }
}

/// Takes a number off the front. `None` if it is cut short, or does not fit in 64 bits.
#[inline(always)]
pub fn take(bytes: &mut &[u8]) -> Option<u64> {
    let (number, length) = match **bytes {
        [low @ ..0x80, ..] => (low.into(), 1),
        [low, high @ ..0x80, ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, 2),
        _ => peek_long(bytes),
    };
    *bytes = bytes.get(length..)?;
    Some(number)
}

/// Gives the first number and its length, which is beyond the end if it is malformed.
#[inline]
fn peek_long(bytes: &[u8]) -> (u64, usize) {
    let word = bytes.first_chunk().map_or(u64::MAX, |&word| u64::from_le_bytes(word));
    let last_bytes = !word & CONTINUATION_BITS;
    if last_bytes == 0 {
        let mut rest = bytes;
        let number = prost::encoding::decode_varint(&mut rest);
        return number.map_or((0, usize::MAX), |number| (number, bytes.len() - rest.len()));
    }
    let word = word & (last_bytes ^ (last_bytes - 1));
    let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
    let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
    let word = word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4;
    (word, last_bytes.trailing_zeros() as usize / 8 + 1)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn numbers_of_every_length_are_written_and_read_as_by_prost(bits: u64, after: Vec<u8>, room in 0..20_usize) {
            for number in (0..=64).map(|shift| bits.unbounded_shr(shift)) {
                let (mut ours, mut theirs) = (Vec::with_capacity(room), Vec::new());
                put(number, &mut ours);
                prost::encoding::encode_varint(number, &mut theirs);
                prop_assert_eq!(&ours, &theirs);
                ours.extend(&after);
                let mut rest = &ours[..];
                prop_assert_eq!((take(&mut rest), rest), (Some(number), &after[..]));
            }
        }

        #[test]
        fn what_prost_refuses_is_refused(bytes in prop::collection::vec(0x70..=0xff_u8, 0..12)) {
            prop_assert_eq!(take(&mut &bytes[..]), prost::encoding::decode_varint(&mut &bytes[..]).ok());
        }
    }
}
