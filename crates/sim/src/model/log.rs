//! Each shard's committed entries, going by what replicas have durably called committed.

use std::collections::BTreeMap;

use bytes::Bytes;
use foldhash::HashMap;
use runnel_model::command::Membership;
use runnel_model::ids::{ReplicaId, SpaceId};
use runnel_model::storage::Logged;
use runnel_proto::ShardId;

use crate::agenda::Moment;
use crate::audit::spaces::Spaces;

#[derive(Clone)]
pub struct Entry {
    /// When it was first on a disk. Nobody can have applied it before.
    pub written_at: Moment,
    pub term: u64,
    /// Empty for a change of members.
    pub data: Bytes,
}

#[derive(Default)]
pub struct Logs {
    /// By shard, index and term.
    written: HashMap<(ShardId, u64, u64), Entry>,
    /// The index and term of what each copy has and does not know to be committed.
    pending: HashMap<(ShardId, ReplicaId, SpaceId), Vec<(u64, u64)>>,
    committed: HashMap<ShardId, BTreeMap<u64, u64>>,
    /// For each child, the entries that would split it off, by shard, index and term.
    splits: HashMap<ShardId, Vec<(ShardId, u64, u64)>>,
}

impl Logs {
    /// Takes what a disk has synced or recovered.
    pub fn stored(&mut self, spaces: &Spaces, appends: &[Logged], now: Moment) {
        for append in appends {
            let Logged::Entry(header, _, data) = append else { continue };
            let Some((shard, replica)) = spaces.owner(header.space) else { continue };
            if header.membership
                && let Ok(Membership::Split(split)) = Membership::decode(data)
            {
                self.splits.entry(split.child).or_default().push((shard, header.index, header.term));
            }
            let data = if header.membership { Bytes::new() } else { data.clone() };
            self.written.entry((shard, header.index, header.term)).or_insert(Entry {
                written_at: now,
                term: header.term,
                data,
            });
            let pending = self.pending.entry((shard, replica, header.space)).or_default();
            pending.retain(|(index, _)| *index < header.index);
            pending.push((header.index, header.term));
            self.known((shard, replica, header.space), header.commit);
        }
    }

    /// A copy knows that its log is committed up to this index.
    pub fn known(&mut self, copy: (ShardId, ReplicaId, SpaceId), commit: u64) {
        let pending = self.pending.entry(copy).or_default();
        for (index, term) in pending.extract_if(.., |(index, _)| *index <= commit) {
            let first = *self.committed.entry(copy.0).or_default().entry(index).or_insert(term);
            assert_eq!(first, term, "shard {} has committed two entries at {index}", copy.0);
        }
    }

    pub fn parent_of(&self, shard: ShardId) -> Option<ShardId> {
        Some(self.splits.get(&shard)?[0].0)
    }

    /// In their order, after those that the shard's parent had before their split. Call when the cluster has healed.
    pub fn committed(&self, shard: ShardId) -> Vec<Entry> {
        self.places(shard).iter().map(|place| self.written[place].clone()).collect()
    }

    fn places(&self, shard: ShardId) -> Vec<(ShardId, u64, u64)> {
        let mut places = self.parent_of(shard).map(|parent| self.places(parent)).unwrap_or_default();
        while places.pop_if(|last| !self.splits[&shard].contains(last)).is_some() {}
        let mut terms = self.committed.get(&shard).cloned().unwrap_or_default();
        let last = terms.last_key_value().map_or((0, 0), |(&index, &term)| (index, term));
        let tails = self.pending.iter().filter(|(copy, _)| copy.0 == shard).map(|(_, tail)| tail);
        // A healed shard's last leader has the best log, and has told nobody of its last commit.
        let best = tails.max_by_key(|tail| tail.last().map(|&(index, term)| (term, index)));
        terms.extend(
            best.into_iter().flatten().filter(|(index, term)| *index > last.0 && *term >= last.1).copied(),
        );
        let indexes: Vec<u64> = terms.keys().copied().collect();
        assert!(indexes.windows(2).all(|pair| pair[0] + 1 == pair[1]), "shard {shard}'s log has a hole");
        places.extend(terms.into_iter().map(|(index, term)| (shard, index, term)));
        places
    }
}
