//! Finds a session's holds by their tokens, which every delivery and every commit's answer has to do.
//!
//! The table has only the holds' ids. The token is compared in the hold itself, which is about to be used
//! anyway, so a lookup misses the cache hardly more than it must.

use std::hash::BuildHasher;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use runnel_proto::Token;
use slab::Slab;

use super::agenda::HoldId;
use super::hold::Hold;

#[derive(Debug, Default)]
pub(crate) struct Tokens {
    table: HashTable<HoldId>,
}

impl Tokens {
    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn find(&self, token: Token, holds: &Slab<Hold>) -> Option<HoldId> {
        self.table.find(hash(token), |&id| token_of(id, holds) == token).copied()
    }

    pub fn insert(&mut self, id: HoldId, holds: &Slab<Hold>) {
        self.table.insert_unique(hash(token_of(id, holds)), id, |&id| hash(token_of(id, holds)));
    }

    pub fn remove(&mut self, id: HoldId, holds: &Slab<Hold>) {
        let entry = self.table.find_entry(hash(token_of(id, holds)), |&other| other == id);
        entry.expect("a hold is listed until it is lost or let go of").remove();
    }

    /// Sorted, because the table's own order differs between processors.
    pub fn all(&self) -> Vec<HoldId> {
        let mut all: Vec<_> = self.table.iter().copied().collect();
        all.sort_unstable();
        all
    }
}

fn token_of(id: HoldId, holds: &Slab<Hold>) -> Token {
    holds[id.0 as usize].token
}

fn hash(token: Token) -> u64 {
    FixedState::default().hash_one(token)
}
