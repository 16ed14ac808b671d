//! Where the blocks of one life lie. All blocks between two multiples of [`MAX_MESSAGES`] share a key, so one lookup, which
//! Bloom filters make cheap, finds any of them.
//!
//! ```text
//! places  (last seq | count | address | length | plain bytes)*      by rising address
//! ```
//!
//! Blocks may overlap each other and moved messages. As among moved entries, the highest address counts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use runnel_model::codec::{Malformed, Put, Reader};
use runnel_model::ids::SpaceId;
use runnel_model::message::{Address, Location};
use runnel_proto::Position;

use super::MAX_MESSAGES;
use crate::contents::{Item, Label};
use crate::error::Error;
use crate::index::Snapshot;
use crate::keys::{IndexKey, Writes};
use crate::ledger::View;
use crate::segments::SegmentId;

/// Where one block lies.
#[derive(Clone, Copy)]
pub struct Place {
    pub block: Item,
    /// The size of its frame's content, by which its messages are measured while it is damaged.
    pub plain_bytes: u64,
}

/// The position in the key of a message's block.
fn key_of(at: Position) -> Position {
    Position::new(at.life, at.seq.next_multiple_of(MAX_MESSAGES))
}

fn decode(life: u64, bytes: &[u8]) -> Result<Vec<Place>, Malformed> {
    let (mut reader, mut blocks) = (Reader(bytes), Vec::new());
    while !reader.is_empty() {
        let (position, count) = (Position::new(life, reader.number()?), reader.number()?);
        let location = Location { address: Address(reader.number()?), length: reader.number()? };
        blocks.push(Place { block: Item { position, location, count }, plain_bytes: reader.number()? });
    }
    Ok(blocks)
}

fn load(index: &dyn Snapshot, home: SpaceId, key: Position) -> Result<Vec<Place>, Error> {
    let bytes = index.get(&IndexKey::Blocks(home, key).to_vec())?;
    decode(key.life, bytes.as_deref().unwrap_or_default()).map_err(|_| Error::malformed("list of blocks"))
}

/// Whether a value is well formed, and `test` is true of each of its addresses.
pub fn lie_only_in(bytes: &[u8], test: impl Fn(Address) -> bool) -> bool {
    decode(0, bytes).is_ok_and(|blocks| blocks.iter().all(|it| test(it.block.location.address)))
}

/// Adds new blocks, which come by rising address. `view` must have every earlier one, and no other may be added until these are committed.
pub fn write(view: &View, blocks: &[(Label, Place)], writes: &mut Writes) -> Result<(), Error> {
    let mut changed = BTreeMap::new();
    for &(label, place @ Place { block, .. }) in blocks {
        let (home, key) = (view.catalog.home(label.space, block.position.life), key_of(block.position));
        let places = match changed.entry((home, key)) {
            Entry::Occupied(places) => places.into_mut(),
            Entry::Vacant(vacant) => {
                let mut places = load(&*view.index, home, key)?;
                places.retain(|it| {
                    view.catalog.segments.contains_key(&SegmentId::of(it.block.location.address))
                });
                vacant.insert(places)
            }
        };
        let seqs = block.seqs();
        places.retain(|Place { block: earlier, .. }| {
            !(seqs.contains(earlier.seqs().start()) && seqs.contains(earlier.seqs().end()))
        });
        places.push(place);
    }
    for ((home, key), places) in changed {
        writes.put_with(IndexKey::Blocks(home, key), |out| {
            for Place { block: Item { position, location, count }, plain_bytes } in places {
                for number in
                    [position.seq, count.into(), location.address.0, location.length.into(), plain_bytes]
                {
                    out.number(number);
                }
            }
        });
    }
    Ok(())
}

/// Looks up blocks in one view of the index, and remembers the last key's.
#[derive(Default)]
pub struct PlaceReader {
    key: Option<Position>,
    places: Vec<Place>,
}

impl PlaceReader {
    /// The block that a message was last packed into.
    pub fn find(
        &mut self,
        index: &dyn Snapshot,
        home: SpaceId,
        at: Position,
    ) -> Result<Option<Place>, Error> {
        if self.key != Some(key_of(at)) {
            *self = PlaceReader { places: load(index, home, key_of(at))?, key: Some(key_of(at)) };
        }
        Ok(self.places.iter().rfind(|it| it.block.seqs().contains(&at.seq)).copied())
    }
}
