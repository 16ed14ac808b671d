//! Short numbers that stand for channels' names in one shard's log.
//!
//! A leader [binds](crate::command::Command::Bind) a handle to the name of a channel that is streaming, and then logs its sends and appends as
//! [rows](crate::command::Command::Row), which have the name nowhere. A handle stands for a name, and not for a life or a session, so the
//! order of the log decides every race just as it does for other sends. Which names are bound changes only when an entry is applied.

use runnel_proto::id;

use crate::channel::Key;
use crate::codec::{Malformed, Put, Reader};
use crate::ids::TopicId;

id! {
    /// It is below [`MAX_HANDLES`].
    Handle(u16)
}

/// Every checkpoint of a shard has all bound names. Further channels stream under their names.
pub const MAX_HANDLES: usize = 4_096;
/// Handles are unbound a part at a time.
pub const PARTS: u8 = 16;

impl Handle {
    /// The part that it is unbound with.
    #[inline]
    pub fn part(self) -> u8 {
        (self.0 % u16::from(PARTS)) as u8
    }

    #[inline]
    pub(crate) fn encode(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0.to_le_bytes());
    }

    #[inline]
    pub(crate) fn decode(reader: &mut Reader) -> Result<Handle, Malformed> {
        let number = u16::from_le_bytes(reader.array()?);
        if usize::from(number) < MAX_HANDLES { Ok(Handle(number)) } else { Err(Malformed) }
    }
}

/// `handle (2, little-endian) | topic | name`
pub fn encode_binding(out: &mut Vec<u8>, handle: Handle, key: Key) {
    handle.encode(out);
    out.number(key.topic.0);
    out.string(key.name);
}

pub(crate) fn decode_binding<'a>(reader: &mut Reader<'a>) -> Result<(Handle, Key<'a>), Malformed> {
    Ok((Handle::decode(reader)?, Key { topic: TopicId(reader.number()?), name: reader.string()? }))
}

/// Takes [`Summary::handles`](crate::summary::Summary::handles) apart.
pub fn decode_bindings(bytes: &[u8]) -> Result<Vec<(Handle, Key<'_>)>, Malformed> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(|| (!reader.is_empty()).then(|| decode_binding(&mut reader))).collect()
}
