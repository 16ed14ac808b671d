//! The extents that were fetched last. One may have thousands of messages, and a replay takes them a page at a time.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use runnel_model::cold::{ColdExtent, PackId};

/// What an entry takes beside its messages.
const ENTRY_BYTES: usize = 256;

/// An extent's pack and offset, and the oldest message that its key opens.
type Place = (PackId, u32, u64);

fn place(extent: &ColdExtent) -> Place {
    (extent.pack, extent.offset, extent.first_readable())
}

/// Decrypted and decompressed extents. The oldest go first.
pub struct ExtentCache {
    max_bytes: usize,
    entries: Mutex<Entries>,
}

#[derive(Default)]
struct Entries {
    by_place: BTreeMap<Place, Bytes>,
    by_age: VecDeque<Place>,
    bytes: usize,
}

impl ExtentCache {
    pub fn new(max_bytes: usize) -> ExtentCache {
        ExtentCache { max_bytes, entries: Mutex::default() }
    }

    pub(super) fn get(&self, extent: &ColdExtent) -> Option<Bytes> {
        self.entries.lock().by_place.get(&place(extent)).cloned()
    }

    pub(super) fn insert(&self, extent: &ColdExtent, messages: Bytes) {
        let (place, Entries { by_place, by_age, bytes }) = (place(extent), &mut *self.entries.lock());
        if let Entry::Vacant(entry) = by_place.entry(place) {
            *bytes += messages.len() + ENTRY_BYTES;
            entry.insert(messages);
            by_age.push_back(place);
        }
        while let Some(oldest) = by_age.pop_front_if(|_| *bytes > self.max_bytes) {
            *bytes -= by_place.remove(&oldest).expect("each is listed once").len() + ENTRY_BYTES;
        }
    }
}
