//! The records of channels that are streaming, kept decoded so that each message need not decode and encode one.
//!
//! A decoded record takes about five times the memory, so the table keeps all others encoded. Which records are decoded
//! differs between replicas, and must make no difference to what an entry does.

use std::sync::Arc;

use runnel_model::channel::Record;
use slab::Slab;

/// The most that one replica keeps, which take about 3 MiB. Further channels stream at the ordinary cost.
const MAX_RECORDS: usize = 4_096;

const LENT: &str = "a record is lent only while one call changes it";

struct Entry<Owner> {
    owner: Owner,
    /// Shared only so that the leader can look at it while it has the whole state borrowed.
    record: Option<Arc<Record>>,
}

/// Where a record is among the decoded ones.
#[derive(Clone, Copy)]
pub struct Place(pub u16);

/// Each record has an `Owner`, which is its slot in the table.
pub struct DecodedRecords<Owner>(Slab<Entry<Owner>>);

impl<Owner> Default for DecodedRecords<Owner> {
    fn default() -> Self {
        DecodedRecords(Slab::new())
    }
}

impl<Owner: Copy> DecodedRecords<Owner> {
    pub fn has_room(&self) -> bool {
        self.0.len() < MAX_RECORDS
    }

    pub fn bytes(&self) -> u64 {
        (self.0.len() * size_of::<Record>()) as u64
    }

    pub fn insert(&mut self, owner: Owner, record: Record) -> Place {
        assert!(self.has_room());
        Place(self.0.insert(Entry { owner, record: Some(Arc::new(record)) }) as u16)
    }

    pub fn remove(&mut self, place: Place) {
        self.0.remove(place.0.into());
        if self.0.is_empty() {
            self.0 = Slab::new();
        }
    }

    #[inline]
    pub fn get(&self, place: Place) -> &Arc<Record> {
        self.0[place.0.into()].record.as_ref().expect(LENT)
    }

    /// Takes a record out, to be changed and given back.
    #[inline]
    pub fn lend(&mut self, place: Place) -> Arc<Record> {
        self.0[place.0.into()].record.take().expect(LENT)
    }

    #[inline]
    pub fn give_back(&mut self, place: Place, record: Arc<Record>) {
        self.0[place.0.into()].record = Some(record);
    }

    pub fn owners(&self) -> impl Iterator<Item = Owner> {
        self.0.iter().map(|(_, entry)| entry.owner)
    }
}
