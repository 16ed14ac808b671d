//! Which shards a pool's member joins.
//!
//! In a large cluster, a member of a large pool joins one shard in `stride`, chosen at random. Nobody assigns them.
//! Each join says how many members it stands for, so each shard can estimate the whole pool, and answers with that.
//! The member then takes the stride that leaves every shard about [`MEMBERS_PER_SHARD`].

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use runnel_proto::ShardId;
use runnel_proto::wire::PoolSize;

use crate::time::Instant;

/// Members spread out at half of this, where a shard's chance to have none is e^-32.
const MEMBERS_PER_SHARD: u32 = 64;
/// A member joins at least about so many shards, so that they give it even work.
const MIN_SHARDS: usize = 64;
/// How often a member asks one of its shards for the pool's size.
const SURVEY_PERIOD: Duration = Duration::from_millis(500);
/// The longest that it waits for an answer before it asks another.
const LONGEST_SURVEY: Duration = Duration::from_secs(16);
/// While few members have room, the busy ones draw other shards this often. Some shards' members may all be stuck.
const DRAW_PERIOD: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Reach {
    /// The shard that it joined first, which it never leaves.
    home: ShardId,
    seed: u64,
    /// A power of two, so that a smaller stride only adds shards.
    stride: u32,
    max_stride: u32,
    /// The shard whose answer counts next. Heeding all would halve the stride many times for one reason.
    surveyed: Option<ShardId>,
    /// How many surveys in a row have had no answer. Each doubles the wait for the next, or over a slow link none would count.
    unanswered: u32,
    surveyed_at: Option<Instant>,
    /// When the member last had no room.
    full_at: Option<Instant>,
    /// When it last drew its shards, or last heard that enough members have room.
    content_at: Option<Instant>,
}

impl Reach {
    pub fn everywhere() -> Reach {
        let (surveyed, surveyed_at, full_at, content_at) = Default::default();
        let home = ShardId::CONTROL;
        Reach {
            home,
            seed: 0,
            stride: 1,
            max_stride: 1,
            surveyed,
            unanswered: 0,
            surveyed_at,
            full_at,
            content_at,
        }
    }

    /// Begins with the fewest shards, so that a fleet which starts all at once does not first join them all.
    /// `shuffled` has the cluster's shards, and the home first.
    pub fn begin(now: Instant, shuffled: &[ShardId]) -> Reach {
        let mut reach = Reach { home: shuffled[0], seed: hash(shuffled), ..Reach::everywhere() };
        reach.fit(shuffled.len());
        reach.survey(now, reach.home);
        Reach { stride: reach.max_stride, ..reach }
    }

    /// The cluster has so many shards.
    pub fn fit(&mut self, shards: usize) {
        self.max_stride = 1 << (shards / MIN_SHARDS).max(1).ilog2();
    }

    pub fn covers(&self, shard: ShardId) -> bool {
        self.stride == 1 || shard == self.home || hash((self.seed, shard)).is_multiple_of(self.stride.into())
    }

    /// For [`Join::stands_for`](runnel_proto::wire::Join::stands_for).
    pub fn stands_for(&self) -> u32 {
        if self.max_stride == 1 { 0 } else { self.stride }
    }

    pub fn note_full(&mut self, now: Instant) {
        self.full_at = Some(now);
    }

    pub fn is_survey_due(&self, now: Instant) -> bool {
        let wait = SURVEY_PERIOD.saturating_mul(2u32.saturating_pow(self.unanswered)).min(LONGEST_SURVEY);
        self.max_stride > 1 && self.surveyed_at.is_none_or(|at| now >= at + wait)
    }

    pub fn survey(&mut self, now: Instant, shard: ShardId) {
        self.unanswered = self.unanswered.saturating_add(self.surveyed.is_some().into());
        (self.surveyed, self.surveyed_at) = (Some(shard), Some(now));
    }

    /// Takes a shard's answer to a join, and says whether that has changed the reach.
    pub fn learn(&mut self, now: Instant, shard: ShardId, size: PoolSize) -> bool {
        if self.surveyed.take_if(|surveyed| *surveyed == shard).is_none() {
            return false;
        }
        self.unanswered = 0;
        // Members that are stuck with their loans serve no shard, so one with room to spare does not count on them.
        let is_busy = self.full_at.is_some_and(|at| now < at + 2 * SURVEY_PERIOD);
        let (members, with_room) = (size.members / self.stride, size.with_room / self.stride);
        let before = (self.stride, self.seed);
        if with_room >= MEMBERS_PER_SHARD / 2 {
            self.content_at = Some(now);
            if with_room >= MEMBERS_PER_SHARD * 2 {
                self.stride = self.max_stride.min(self.stride * 2);
            }
        } else if members < MEMBERS_PER_SHARD / 2 || !is_busy {
            self.stride = self.stride.div_ceil(2);
        } else if self.stride > 1 && now >= *self.content_at.get_or_insert(now) + DRAW_PERIOD {
            (self.seed, self.content_at) = (hash(self.seed), Some(now));
        }
        (self.stride, self.seed) != before
    }
}

fn hash(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARDS: u32 = 1_024;

    fn fleet(now: Instant, members: u32) -> Vec<Reach> {
        let mut shards = Vec::from_iter((1..=SHARDS).map(ShardId));
        let member = |number: u32| {
            shards.sort_by_cached_key(|shard| hash((number, *shard)));
            Reach::begin(now, &shards)
        };
        (0..members).map(member).collect()
    }

    /// The first `with_room` members ask their homes in turn, several times over.
    fn settle(fleet: &mut [Reach], with_room: usize, now: Instant) {
        for at in (0..with_room).cycle().take(5 * with_room) {
            let home = fleet[at].home;
            let count =
                |some: &[Reach]| some.iter().filter(|it| it.covers(home)).map(Reach::stands_for).sum();
            let size = PoolSize { members: count(fleet), with_room: count(&fleet[..with_room]) };
            fleet[at].survey(now, home);
            fleet[at].learn(now, home, size);
        }
    }

    /// The fewest and the most members that any shard has.
    fn coverage(fleet: &[Reach]) -> (usize, usize) {
        let counts = (1..=SHARDS).map(|shard| fleet.iter().filter(|it| it.covers(ShardId(shard))).count());
        (counts.clone().min().unwrap(), counts.max().unwrap())
    }

    #[test]
    fn every_shard_keeps_some_members_and_none_gets_very_many_while_a_pool_shrinks() {
        let now = Instant::now();
        let mut fleet = fleet(now, 1_500);
        for members in [1_500, 500, 100, 20, 1] {
            fleet.truncate(members);
            settle(&mut fleet, members, now);
            let (fewest, most) = coverage(&fleet);
            assert!(fewest >= members.min(16) && most <= 160, "{members} members: {fewest} to {most}");
        }
    }

    #[test]
    fn a_busy_member_among_stuck_ones_keeps_to_few_shards_and_comes_to_each_in_time() {
        let mut now = Instant::now();
        let mut member = fleet(now, 1)[0];
        let mut unvisited = Vec::from_iter((1..=SHARDS).map(ShardId));
        for _ in 0..400 {
            now += DRAW_PERIOD;
            member.note_full(now);
            member.survey(now, member.home);
            member.learn(now, member.home, PoolSize { members: 1_500, with_room: 0 });
            unvisited.retain(|&shard| !member.covers(shard));
        }
        assert_eq!((member.stride, unvisited), (16, vec![]));
    }

    #[test]
    fn a_lone_member_joins_every_shard_however_late_the_answers_are() {
        for round_trip in [800, 2_500].map(Duration::from_millis) {
            let mut now = Instant::now();
            let (mut member, mut answers) = (fleet(now, 1)[0], std::collections::VecDeque::new());
            for shard in (1..=160).map(ShardId) {
                now += Duration::from_millis(250);
                while let Some((_, from)) = answers.pop_front_if(|(due, _)| *due <= now) {
                    member.learn(now, from, PoolSize { members: member.stride, with_room: member.stride });
                }
                if member.is_survey_due(now) {
                    member.survey(now, shard);
                    answers.push_back((now + round_trip, shard));
                }
            }
            assert_eq!(member.stride, 1);
        }
    }

    #[test]
    fn a_few_members_with_room_join_every_shard_however_many_are_stuck() {
        let now = Instant::now();
        let mut fleet = fleet(now, 1_500);
        settle(&mut fleet, 3, now);
        assert_eq!(coverage(&fleet[..3]), (3, 3));
    }
}
