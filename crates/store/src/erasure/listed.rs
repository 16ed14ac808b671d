//! Tells erased messages from damaged ones, for readers that learnt of a message before it was erased.

use parking_lot::Mutex;
use runnel_model::message::Location;

use crate::contents;
use crate::error::Error;
use crate::parts::Parts;
use crate::segments::{SegmentId, offset_of};

/// Where the listed messages lie in the segment that was last asked about. The scrub or a transfer may meet a hundred
/// thousand erased messages in a row, and must not decode the segment's contents for each.
#[derive(Default)]
pub struct ListedOffsets(Mutex<Option<Listed>>);

struct Listed {
    segment: SegmentId,
    /// Of the catalog.
    version: u64,
    /// In rising order.
    offsets: Vec<u32>,
}

/// Whether a message that fails its checksum has been erased, and so is no damage.
pub fn has_erased(parts: &Parts, location: Location) -> Result<bool, Error> {
    let (view, segment) = (parts.ledger.view(), SegmentId::of(location.address));
    if !view.catalog.standing.erasure.is_stripped(segment) {
        return Ok(false);
    }
    let version = view.catalog.version;
    let lacks_it = |listed: &Listed| listed.offsets.binary_search(&offset_of(location.address)).is_err();
    if let Some(listed) = &*parts.listed_offsets.0.lock()
        && (listed.segment, listed.version) == (segment, version)
    {
        return Ok(lacks_it(listed));
    }
    let mut offsets = Vec::new();
    for piece in contents::pieces(&*view.index, segment.at(0)) {
        offsets.extend(piece?.items.iter().map(|item| offset_of(item.location.address)));
    }
    offsets.sort_unstable();
    Ok(lacks_it(parts.listed_offsets.0.lock().insert(Listed { segment, version, offsets })))
}
