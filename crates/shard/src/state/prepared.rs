//! What is kept of an entry's commands from its preparation until it is applied.
//!
//! By then the entry's bytes have left the processor's cache. A send is therefore kept taken apart, and a follower
//! applies it without looking at them again.

use std::ops::Range;

use runnel_model::append::Append;
use runnel_model::channel::Key;
use runnel_model::codec::{Malformed, Reader};
use runnel_model::command::{self, Action, Command, Membership, Origin};
use runnel_model::handles::Handle;
use runnel_model::message::Stored;
use runnel_model::storage::EntryHeader;

use super::SlotId;
use crate::prefetch::{prefetch, prefetch_ahead};

/// Few commands take less. It decides only how much room their list starts with.
const USUAL_COMMAND_BYTES: usize = 96;
const MAX_FIRST_ROOM: usize = 2_048;
const READ_AHEAD_BYTES: usize = 1_024;

/// One command, which is known to be well formed.
pub struct Prepared {
    origin: Origin,
    /// Where in the entry a send's message lies, or all of any other command.
    bytes: Range<u32>,
    kind: Kind,
    /// The one that has been pinned for it, if its kind has one.
    pub slot: SlotId,
}

/// A slot is pinned for a `Send`, and for a command `OfChannel`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Send,
    Row(Handle),
    AppendRow(Handle),
    /// Any other command that names a channel.
    OfChannel,
    OfShard,
}

impl Prepared {
    /// `entry` is the data that it was prepared from.
    #[inline(always)]
    pub fn command<'a>(&self, entry: &'a [u8]) -> Command<'a> {
        let bytes = self.bytes(entry);
        match self.kind {
            Kind::Send => Command::Call(self.origin, Action::Send(bytes)),
            Kind::Row(handle) => Command::Row(self.origin, handle, bytes),
            _ => Command::decode(&mut Reader(bytes)).expect("it has been decoded before"),
        }
    }

    /// A send's message, or all of any other command.
    #[inline(always)]
    pub fn bytes<'a>(&self, entry: &'a [u8]) -> &'a [u8] {
        &entry[self.bytes.start as usize..self.bytes.end as usize]
    }

    #[inline]
    pub(super) fn kind(&self) -> Kind {
        self.kind
    }

    /// All zero unless it is a call.
    #[inline]
    pub fn origin(&self) -> &Origin {
        &self.origin
    }
}

/// Checks that an entry can be decoded, and gives its commands. Adds the name of each channel that one of them changes.
#[inline]
pub fn prepare<'a>(
    header: &EntryHeader,
    data: &'a [u8],
    keys: &mut Vec<Key<'a>>,
) -> Result<Vec<Prepared>, Malformed> {
    if header.membership {
        return Membership::decode(data).map(|_| Vec::new());
    }
    let (_, mut reader) = command::split_entry(data);
    let room = reader.0.len().div_ceil(USUAL_COMMAND_BYTES).min(MAX_FIRST_ROOM);
    let mut commands = Vec::with_capacity(room);
    prefetch(&data[..data.len().min(READ_AHEAD_BYTES)]);
    let offset = |reader: Reader| (data.len() - reader.0.len()) as u32;
    let slot = SlotId::default();
    while !reader.is_empty() {
        // Where a command begins depends on the one before, so the processor would wait for each.
        reader.0.get(READ_AHEAD_BYTES..READ_AHEAD_BYTES + USUAL_COMMAND_BYTES).into_iter().for_each(prefetch);
        prefetch_ahead(&commands, 8);
        if let Some((origin, handle, message)) = Command::decode_row(&mut reader)? {
            if Stored::decode(message)?.key().is_some() {
                return Err(Malformed);
            }
            let bytes = offset(reader) - message.len() as u32..offset(reader);
            commands.push(Prepared { origin, bytes, kind: Kind::Row(handle), slot });
        } else if let Some((origin, message)) = Command::decode_send(&mut reader) {
            keys.push(Stored::decode(message)?.key().ok_or(Malformed)?);
            let bytes = offset(reader) - message.len() as u32..offset(reader);
            commands.push(Prepared { origin, bytes, kind: Kind::Send, slot });
        } else {
            let (start, command) = (offset(reader), Command::decode(&mut reader)?);
            let key = command.key()?;
            keys.extend(key);
            let kind = if key.is_some() { Kind::OfChannel } else { Kind::OfShard };
            let (origin, kind) = match command {
                Command::Call(origin, _) => (origin, kind),
                Command::AppendRow(origin, handle, append) => {
                    Append::check_row(append)?;
                    (origin, Kind::AppendRow(handle))
                }
                _ => (Origin::default(), kind),
            };
            commands.push(Prepared { origin, bytes: start..offset(reader), kind, slot });
        }
    }
    Ok(commands)
}

/// `slots` are those of the names that [`prepare`] has given for these commands.
#[inline]
pub fn give_slots(commands: &mut [Prepared], slots: &[SlotId]) {
    let named = commands.iter_mut().filter(|it| matches!(it.kind, Kind::Send | Kind::OfChannel));
    named.zip(slots).for_each(|(command, &slot)| command.slot = slot);
}
