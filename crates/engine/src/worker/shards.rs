//! A worker's shards, and which of them have work to do.

use std::collections::VecDeque;

use runnel_proto::ShardId;
use runnel_shard::shard::Shard;

#[derive(Default)]
pub struct Shards {
    /// By id.
    all: Vec<Option<Box<Shard>>>,
    /// Those that must be advanced in this turn, in the order in which they were touched.
    touched: VecDeque<ShardId>,
    is_touched: Vec<bool>,
}

impl Shards {
    pub fn insert(&mut self, replica: Shard) {
        let (shard, length) = (replica.shard, self.all.len().max(replica.shard.0 as usize + 1));
        self.all.resize_with(length, || None);
        self.is_touched.resize(length, false);
        self.all[shard.0 as usize] = Some(Box::new(replica));
        self.touch(shard);
    }

    pub fn remove(&mut self, shard: ShardId) -> Box<Shard> {
        self.all[shard.0 as usize].take().expect("the caller has just seen it")
    }

    pub fn get(&self, shard: ShardId) -> Option<&Shard> {
        self.all.get(shard.0 as usize)?.as_deref()
    }

    /// A shard, for a change that gives it nothing to do.
    #[inline]
    pub fn get_mut(&mut self, shard: ShardId) -> Option<&mut Shard> {
        self.all.get_mut(shard.0 as usize)?.as_deref_mut()
    }

    /// A shard, which will be advanced in this turn.
    #[inline]
    pub fn touch(&mut self, shard: ShardId) -> Option<&mut Shard> {
        let replica = self.all.get_mut(shard.0 as usize)?.as_deref_mut()?;
        if !std::mem::replace(&mut self.is_touched[shard.0 as usize], true) {
            self.touched.push_back(shard);
        }
        Some(replica)
    }

    /// In the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = &Shard> {
        self.all.iter().filter_map(Option::as_deref)
    }

    /// The same, for changes that give them nothing to do.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.all.iter_mut().filter_map(Option::as_deref_mut)
    }

    pub fn into_shards(self) -> impl Iterator<Item = Box<Shard>> {
        self.all.into_iter().flatten()
    }

    pub fn touch_all(&mut self, mut act: impl FnMut(&mut Shard)) {
        for shard in 0..self.all.len() as u32 {
            if let Some(replica) = self.touch(ShardId(shard)) {
                act(replica);
            }
        }
    }

    pub fn has_touched(&self) -> bool {
        !self.touched.is_empty()
    }

    /// The next shard to advance. It may have been removed since it was touched.
    pub(super) fn pop_touched(&mut self) -> Option<ShardId> {
        let shard = self.touched.pop_front()?;
        self.is_touched[shard.0 as usize] = false;
        Some(shard)
    }
}
