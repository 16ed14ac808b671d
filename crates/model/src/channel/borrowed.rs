//! How much of a channel's backlog its borrowers have added themselves.
//!
//! Only their appends change the count. A commit cannot say whose messages it has passed, so the count errs upwards until
//! every group has committed the last of theirs.

use super::Record;
use crate::codec::{Malformed, Put, Reader};

/// Messages that were appended by a channel's borrowers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Borrowed {
    /// How many there are.
    pub messages: u64,
    /// Their size, as stored.
    pub bytes: u64,
    /// The `seq` of the newest, or 0 if there is none.
    last: u64,
}

/// So many stops or replies may follow a worker's records that have used up the headroom.
const RESERVE_MESSAGES: u64 = 16;

impl Record {
    pub fn has_reserve(&self, count: u64) -> bool {
        let borrowed = self.borrowed();
        borrowed.messages > 0 && self.last + count <= borrowed.last + RESERVE_MESSAGES
    }

    /// At least what borrowers have added and some group has not committed.
    #[inline]
    pub fn borrowed(&self) -> Borrowed {
        let Some(extras) = &self.extras else { return Borrowed::default() };
        let Borrowed { messages, bytes, last } = extras.borrowed;
        match last.saturating_sub(self.read_by_all()) {
            0 => Borrowed::default(),
            unread => {
                Borrowed { messages: messages.min(unread), bytes: bytes.min(self.backlog.bytes()), last }
            }
        }
    }

    /// Counts a borrower's message of so many bytes, just before it is pushed.
    pub fn count_borrowed(&mut self, bytes: u32) {
        let before = self.borrowed();
        self.extras.get_or_insert_default().borrowed = Borrowed {
            messages: before.messages + 1,
            bytes: before.bytes + u64::from(bytes),
            last: self.last + 1,
        };
    }
}

impl Borrowed {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.number(self.last);
        if self.last != 0 {
            out.number(self.messages);
            out.number(self.bytes);
        }
    }

    pub(super) fn decode(reader: &mut Reader) -> Result<Borrowed, Malformed> {
        match reader.number()? {
            0 => Ok(Borrowed::default()),
            last => Ok(Borrowed { last, messages: reader.number()?, bytes: reader.number()? }),
        }
    }
}
