//! A worker's shards, and which of them have work to do.

use std::collections::VecDeque;

use runnel_model::ids::SpaceId;
use runnel_proto::ShardId;
use runnel_shard::shard::Shard;

#[derive(Default)]
pub struct Shards {
    /// By id.
    all: Vec<Option<Box<Shard>>>,
    /// Those that must be advanced in this turn, in the order in which they were touched.
    touched: VecDeque<ShardId>,
    is_touched: Vec<bool>,
    /// By id: the work that each has done, as [`ShardLoad`](super::ShardLoad) counts it.
    work: Vec<u64>,
}

impl Shards {
    pub fn insert(&mut self, replica: Box<Shard>) {
        let (shard, length) = (replica.shard, self.all.len().max(replica.shard.0 as usize + 1));
        self.all.resize_with(length, || None);
        self.is_touched.resize(length, false);
        self.work.resize(length, 0);
        self.all[shard.0 as usize] = Some(replica);
        self.touch(shard);
    }

    pub fn remove(&mut self, shard: ShardId) -> Box<Shard> {
        self.all[shard.0 as usize].take().expect("the caller has just seen it")
    }

    pub fn get(&self, shard: ShardId) -> Option<&Shard> {
        self.all.get(shard.0 as usize)?.as_deref()
    }

    pub fn of_space(&self, space: SpaceId) -> Option<ShardId> {
        self.iter().find(|replica| replica.state.space == space).map(|replica| replica.shard)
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

    pub(super) fn touched(&self) -> Vec<ShardId> {
        self.touched.iter().copied().collect()
    }

    pub(super) fn take_touched_followers(&mut self) -> Vec<ShardId> {
        let follows = |shard: &ShardId| *shard != ShardId::CONTROL && self.get(*shard).is_some_and(|it| it.leader().is_none());
        let followers = Vec::from_iter(self.touched.iter().copied().filter(follows));
        followers.iter().for_each(|shard| self.is_touched[shard.0 as usize] = false);
        self.touched.retain(|shard| self.is_touched[shard.0 as usize]);
        followers
    }

    pub(super) fn count_work(&mut self, shard: ShardId, work: u64) {
        self.work[shard.0 as usize] += work;
    }

    pub(super) fn take_work(&mut self) -> impl Iterator<Item = (ShardId, u64)> {
        let work = self.work.iter_mut().map(std::mem::take);
        self.all.iter().zip(work).filter_map(|(replica, work)| Some((replica.as_ref()?.shard, work)))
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
