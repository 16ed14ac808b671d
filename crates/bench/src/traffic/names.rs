//! Channels' names, which follow from a key and so need not be stored.

use super::{ChannelId, Share};
use crate::audit::body::{Key, scramble};

pub const PREFIX_BYTES: usize = 8;
pub const USUAL_PREFIX: [u8; PREFIX_BYTES] = *b"session-";

/// No other channel of the run has the same key.
pub fn key(name_seed: u64, share: Share, channel: ChannelId) -> Key {
    Key(scramble(scramble(name_seed) ^ (share.index << 32 | u64::from(channel.0))))
}

/// Looks as random as a UUID, so that the broker gains nothing from shared prefixes.
pub fn name(prefix: [u8; PREFIX_BYTES], key: Key) -> [u8; 40] {
    let bits = u128::from(key.0) << 64 | u128::from(scramble(key.0));
    let mut name = [0; 40];
    name[..PREFIX_BYTES].copy_from_slice(&prefix);
    for (digits, byte) in name[PREFIX_BYTES..].as_chunks_mut().0.iter_mut().zip(bits.to_be_bytes()) {
        *digits = [byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]);
    }
    name
}
