//! The rules for names, and the hash that gives a channel its shard.

use crate::limits::MAX_NAME_BYTES;
use crate::{Code, Error};

/// The topic, and the group in it, that exist from the start.
pub const DEFAULT: &str = "default";

/// The other topic that exists from the start. It has no groups, and keeps what it is sent.
pub const STREAMS: &str = "streams";
/// What `inspect` and `list` call the holder of a lease.
pub const LEASE_HOLDER: &str = "lease";
/// In a topic that holds turns, the channel that lists a folder's conversations has this after the folder's name.
pub const TURNS_INDEX: &str = "/.conversations";
/// In a topic that holds turns, a longer name is no conversation's. That leaves room for the names of its outputs.
pub const MAX_CONVERSATION_BYTES: usize = 230;
/// A message with a header of this name is private: only a token with `consume` on its channel can read it.
pub const PRIVATE_HEADER: &str = "runnel-private";

/// Whether a header's name is [`PRIVATE_HEADER`]. Libraries for HTTP change the case of names, which must uncover nothing.
pub fn is_private_header(name: &str) -> bool {
    name.eq_ignore_ascii_case(PRIVATE_HEADER)
}

impl crate::wire::Message {
    pub fn is_private(&self) -> bool {
        self.headers.iter().any(|header| is_private_header(&header.name))
    }
}

/// On the wire an empty topic or group stands for [`DEFAULT`].
pub fn or_default(name: &[u8]) -> &[u8] {
    if name.is_empty() { DEFAULT.as_bytes() } else { name }
}

/// A channel's name is 1 to 255 bytes of UTF-8.
pub fn check_channel(name: &[u8]) -> Result<(), Error> {
    if name.is_empty() || name.len() > MAX_NAME_BYTES {
        let length = name.len();
        return Err(Error::new(
            Code::BadName,
            format!("a channel's name must have 1 to {MAX_NAME_BYTES} bytes, and this one has {length}"),
        ));
    }
    match name.is_ascii() || std::str::from_utf8(name).is_ok() {
        true => Ok(()),
        false => Err(Error::new(Code::BadName, "a channel's name must be UTF-8")),
    }
}

/// A topic's or group's name is 1 to 255 of `A-Z a-z 0-9 . _ -`, so that it fits in a URL or a flag.
pub fn check_label(kind: &str, name: &[u8]) -> Result<(), Error> {
    let allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"._-".contains(byte);
    if name.is_empty() || name.len() > MAX_NAME_BYTES || !name.iter().all(allowed) {
        return Err(Error::new(
            Code::BadName,
            format!("a {kind}'s name must be 1 to {MAX_NAME_BYTES} letters, digits, '.', '_' or '-'"),
        ));
    }
    Ok(())
}

/// CRC-32 because every language has it at hand. Shards own ranges, so the multiplication carries
/// every bit of it into the top ones.
pub fn hash(topic: &[u8], channel: &[u8]) -> u32 {
    let mut crc = crc32fast::Hasher::new();
    crc.update(or_default(topic));
    crc.update(&[0]);
    crc.update(channel);
    crc.finalize().wrapping_mul(0x9E37_79B1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_is_the_documented_one() {
        assert_eq!(hash(b"default", b"chat-1"), 3777149465);
        assert_eq!(hash(b"", b"chat-1"), hash(b"default", b"chat-1"));
    }

    #[test]
    fn names_are_checked_at_their_edges() {
        assert!(check_channel("é/ \n".as_bytes()).is_ok());
        assert!(check_channel(&[b'a'; 255]).is_ok());
        for bad in [&b""[..], &[b'a'; 256], &[0xff]] {
            assert_eq!(check_channel(bad).unwrap_err().code(), Code::BadName);
        }
        assert!(check_label("topic", b"a.B_9-").is_ok());
        assert!(check_label("topic", b"a/b").is_err());
    }
}
