//! What a worker's shards may use of the node's [memory for records](runnel_model::memory) until the next tick.
//!
//! The node measures its tables at each tick, and divides what is left among its workers. So nothing has to be given back when
//! a replica moves or ends, and workers share no count.

use std::collections::VecDeque;

use runnel_proto::ShardId;

/// How a node stands with its memory, as of its last tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryState {
    /// Changes come faster than checkpoints save them.
    pub is_unsaved_short: bool,
    /// The channel tables are well beyond the cache's size, and must evict what they can.
    pub is_cache_overrun: bool,
    /// The channel tables are at their bound, so only the records that are needed first are looked up.
    pub are_tables_full: bool,
    /// One of those has held since the checkpoint before the last began, so a replica may be behind and yet not stuck.
    pub was_short: bool,
    /// Replicas that wait for memory can expect some, since no checkpoint has hung.
    pub is_relief_coming: bool,
    /// The followers have as many unapplied entries as may wait in memory.
    pub is_backlog_full: bool,
}

/// The memory that a worker's shards may add to what is unsaved. Once that is used up, they take turns.
#[derive(Clone, Debug)]
pub struct ApplyCredit {
    bytes: u64,
    /// How much of that only leaders may use.
    leaders_reserve: u64,
    /// How much a shard may use in one turn.
    turn_bytes: u64,
    /// The followers that wait for a turn, and the leaders.
    waiting: [VecDeque<ShardId>; 2],
    turn: Option<ShardId>,
}

impl Default for ApplyCredit {
    fn default() -> ApplyCredit {
        ApplyCredit { bytes: 1, leaders_reserve: 0, turn_bytes: 1, waiting: Default::default(), turn: None }
    }
}

impl ApplyCredit {
    pub fn renew(&mut self, bytes: u64, leaders_reserve: u64, turn_bytes: u64) {
        (self.bytes, self.leaders_reserve, self.turn_bytes) = (bytes, leaders_reserve, turn_bytes.max(1));
    }

    fn left(&self, leads: bool) -> u64 {
        self.bytes.saturating_sub(if leads { 0 } else { self.leaders_reserve })
    }

    /// How much a shard may use now. The entry that reaches this is still applied whole.
    #[inline]
    pub fn allowance(&self, shard: ShardId, leads: bool) -> u64 {
        match self.turn == Some(shard) {
            true => self.left(leads).min(self.turn_bytes),
            false if self.waiting[usize::from(leads)].is_empty() => self.left(leads),
            false => 0,
        }
    }

    #[inline]
    pub fn spend(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_sub(bytes);
    }

    /// Queues a shard that has committed entries, and no allowance left for them.
    #[cold]
    pub fn await_turn(&mut self, shard: ShardId, leads: bool) {
        self.turn.take_if(|turn| *turn == shard);
        let waiting = &mut self.waiting[usize::from(leads)];
        if !waiting.contains(&shard) {
            waiting.push_back(shard);
        }
    }

    /// Whether [`Self::next_turn`] would give a shard.
    #[inline]
    pub fn has_turns(&self) -> bool {
        [true, false].into_iter().any(|leads| self.can_serve(leads))
    }

    #[inline]
    fn can_serve(&self, leads: bool) -> bool {
        !self.waiting[usize::from(leads)].is_empty() && self.left(leads) > 0
    }

    /// Ends the last turn, and gives the shard that has the next.
    pub fn next_turn(&mut self) -> Option<ShardId> {
        let leads = [true, false].into_iter().find(|&leads| self.can_serve(leads));
        self.turn = leads.and_then(|leads| self.waiting[usize::from(leads)].pop_front());
        self.turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: ShardId = ShardId(1);
    const B: ShardId = ShardId(2);
    const C: ShardId = ShardId(3);

    #[test]
    fn followers_leave_the_reserve_to_leaders() {
        let mut credit = ApplyCredit::default();
        credit.renew(100, 30, 10);
        credit.spend(credit.allowance(A, false));
        credit.await_turn(A, false);
        assert_eq!((credit.next_turn(), credit.allowance(B, true)), (None, 30));
    }

    #[test]
    fn a_shard_with_a_long_backlog_goes_behind_the_others_after_its_turn() {
        let mut credit = ApplyCredit::default();
        [A, B].into_iter().for_each(|shard| credit.await_turn(shard, false));
        credit.renew(100, 0, 10);
        assert_eq!(credit.allowance(C, false), 0, "a newcomer goes ahead of those that wait");
        assert_eq!((credit.next_turn(), credit.allowance(A, false)), (Some(A), 10));
        credit.await_turn(A, false);
        assert_eq!([(); 3].map(|()| credit.next_turn()), [Some(B), Some(A), None]);
        assert_eq!(credit.allowance(C, false), 100);
    }
}
