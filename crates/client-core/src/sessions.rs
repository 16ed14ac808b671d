//! A client's sessions by their shards. Every step of every call looks one up, so this is a plain array.

use std::ops::Index;

use runnel_proto::ShardId;

use crate::session::Session;

#[derive(Debug, Default)]
pub(crate) struct Sessions(Vec<Option<Box<Session>>>);

impl Sessions {
    pub fn get(&self, shard: &ShardId) -> Option<&Session> {
        self.0.get(shard.0 as usize)?.as_deref()
    }

    pub fn get_mut(&mut self, shard: &ShardId) -> Option<&mut Session> {
        self.0.get_mut(shard.0 as usize)?.as_deref_mut()
    }

    /// The shard must be one of the cluster's, whose ids are small.
    pub fn get_or_begin(&mut self, shard: ShardId) -> &mut Session {
        let index = shard.0 as usize;
        if index >= self.0.len() {
            self.0.resize_with(index + 1, || None);
        }
        self.0[index].get_or_insert_default()
    }

    /// In the order of the shards.
    pub fn iter(&self) -> impl Iterator<Item = (ShardId, &Session)> {
        self.0.iter().zip(0..).filter_map(|(session, shard)| Some((ShardId(shard), session.as_deref()?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &Session> {
        self.0.iter().filter_map(Option::as_deref)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.0.iter_mut().filter_map(Option::as_deref_mut)
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl Index<&ShardId> for Sessions {
    type Output = Session;

    fn index(&self, shard: &ShardId) -> &Session {
        self.get(shard).expect("a session lasts until the machine closes")
    }
}
