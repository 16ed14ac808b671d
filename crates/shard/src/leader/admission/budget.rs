//! How much memory sessions may take in a shard, and how subjects share it.
//!
//! The leader decides before it writes to the log, so replicas need no budget of their own and cannot differ, and a
//! restart rebuilds no more than was admitted. Nothing that was admitted is dropped to make room.
//!
//! A subject may take a quarter of what the other subjects have left, so that there is always room for a newcomer.
//! This is the "dynamic threshold" by which network switches share their buffers (Choudhury and Hahne, 1998).
//! Outcomes may take only half of a subject's share, so that deep pipelines leave room for new sessions.
//!
//! A few dozen subjects could still leave next to nothing, and every browser tab may be a subject. So all outcomes
//! together may take only half of the budget, and the [last part](runnel_model::shares) of that half and of the whole is
//! kept for subjects that use little.

use runnel_cluster::placement::REPLICAS;
use runnel_model::ids::SubjectId;
use runnel_model::shares::is_short;
use runnel_proto::wire::Cluster;
use runnel_proto::{Code, Error};

use crate::state::{Usage, UsageSums};

/// A subject's share is what the other subjects have left, divided by this.
const SHARE_DIVISOR: u64 = 4;
/// While all subjects together use no more than the budget divided by this, none can have reached its share.
const AMPLE_DIVISOR: u64 = 2 * SHARE_DIVISOR + 2;
/// Room for about 250 sessions.
const LEAST_AFTER_SPLITS: u64 = 128 << 10;
/// A subject with no more than this is admitted also when the shard is short of room.
const MODEST: Usage = Usage { sessions: 4, outcomes: 64 };

/// One shard's budget for sessions, as its leader applies it.
#[derive(Debug, Default)]
pub struct Budget {
    bytes: u64,
    /// The sessions and calls that are on their way through the log. Each call counts as one more outcome.
    pub proposed: UsageSums,
}

impl Budget {
    /// Divides a node's budget evenly among the replicas that a node of this cluster has on average. Both halves of a split get all of
    /// its sessions, so splits take no shard's part below [`LEAST_AFTER_SPLITS`].
    pub fn resize(&mut self, node_bytes: u64, cluster: &Cluster) {
        let nodes = cluster.members.len().max(1);
        let part = |shards: usize| node_bytes / (shards * REPLICAS.min(nodes)).div_ceil(nodes).max(1) as u64;
        self.bytes = part(cluster.shards.len());
        if self.bytes < LEAST_AFTER_SPLITS {
            self.bytes =
                part(cluster.shards.iter().filter(|it| it.parent == 0).count()).min(LEAST_AFTER_SPLITS);
        }
    }

    /// Whether a subject may have one more session.
    pub fn admits_session(&self, applied: &UsageSums, subject: SubjectId) -> bool {
        let (used, share) = self.standing(applied, subject);
        let (wanted, all) = (used + Usage::SESSION, applied.total() + self.proposed.total() + Usage::SESSION);
        let is_modest = subject == SubjectId::NO_TOKEN || wanted.sessions <= MODEST.sessions;
        wanted.bytes() <= share && fits(all.bytes(), self.bytes, is_modest)
    }

    /// Whether a subject may have one more outcome, beyond those that its sessions have reserved.
    #[inline]
    pub fn admits_outcome(&self, applied: &UsageSums, subject: SubjectId) -> bool {
        let all = applied.total() + self.proposed.total() + Usage::OUTCOME;
        let is_ample = all.bytes() <= self.bytes / AMPLE_DIVISOR;
        debug_assert!(!is_ample || self.has_share_for_outcome(applied, subject, all));
        is_ample || self.has_share_for_outcome(applied, subject, all)
    }

    fn has_share_for_outcome(&self, applied: &UsageSums, subject: SubjectId, all: Usage) -> bool {
        let (used, share) = self.standing(applied, subject);
        let wanted = used + Usage::OUTCOME;
        let is_modest = subject == SubjectId::NO_TOKEN || wanted.outcomes <= MODEST.outcomes;
        wanted.bytes() <= share
            && wanted.outcome_bytes() <= share / 2
            && fits(all.outcome_bytes(), self.bytes / 2, is_modest)
            && fits(all.bytes(), self.bytes, is_modest)
    }

    /// Whether a session that is away should be forgotten early, because its own subject is running short of what
    /// it takes up. What other subjects do plays no part, so that they cannot push it out.
    pub fn is_in_the_way(&self, applied: &UsageSums, subject: SubjectId, session: Usage) -> bool {
        let (used, full_share) = (applied.of(subject), share_of(self.bytes, subject));
        used.session_bytes() > full_share / 2 || session.outcomes > 0 && used.outcome_bytes() > full_share / 4
    }

    /// Whether enough is in use that [`Budget::is_in_the_way`] could hold for any session.
    pub fn may_be_short(&self, applied: &UsageSums) -> bool {
        applied.total().bytes() > self.bytes / SHARE_DIVISOR / 4
    }

    /// What a subject uses or has been promised, and the bytes that it may use.
    #[inline]
    fn standing(&self, applied: &UsageSums, subject: SubjectId) -> (Usage, u64) {
        let used = applied.of(subject) + self.proposed.of(subject);
        let others = applied.total() + self.proposed.total() - used;
        (used, share_of(self.bytes.saturating_sub(others.bytes()), subject))
    }
}

#[inline]
fn fits(total: u64, capacity: u64, is_modest: bool) -> bool {
    if is_modest { total <= capacity } else { !is_short(total as usize, capacity as usize) }
}

/// Clients without a token are either all of a cluster's clients, or the nodes' own, which serve every subject's
/// HTTP requests. So they may take all that is left.
#[inline]
fn share_of(left: u64, subject: SubjectId) -> u64 {
    if subject == SubjectId::NO_TOKEN { left } else { left / SHARE_DIVISOR }
}

#[cold]
pub fn too_many_outcomes() -> Error {
    let why = "the shard remembers all the calls that it may for this token's subject; keep fewer in flight, or raise --max-session-bytes";
    Error::new(Code::Overloaded, why)
}

#[cfg(test)]
mod tests {
    use runnel_cluster::control;
    use runnel_model::config::Config;
    use runnel_proto::limits::MAX_AWAITED;
    use runnel_proto::wire::Member;

    use super::*;

    const ALICE: SubjectId = SubjectId(1);
    const MALLORY: SubjectId = SubjectId(2);

    fn default_budget(nodes: u32) -> Budget {
        let members = (0..nodes).map(|node| Member { address: format!("node:{node}"), ..Member::default() });
        let cluster = control::found(1, members.collect(), control::default_shards(nodes));
        let mut budget = Budget::default();
        budget.resize(Config::default().session_bytes, &cluster);
        budget
    }

    /// Takes all that the budget gives a subject.
    fn fill(budget: &Budget, sums: &mut UsageSums, subject: SubjectId) {
        while budget.admits_outcome(sums, subject) {
            sums.add(subject, Usage::OUTCOME);
        }
        while budget.admits_session(sums, subject) {
            sums.add(subject, Usage::SESSION);
        }
    }

    #[test]
    fn by_default_one_subject_has_room_for_3000_agent_servers_and_the_deepest_pipeline() {
        for (nodes, subject) in
            [1, 3, 40, 200].into_iter().flat_map(|n| [(n, ALICE), (n, SubjectId::NO_TOKEN)])
        {
            let (budget, mut sums) = (default_budget(nodes), UsageSums::default());
            sums.add(subject, Usage { sessions: 3_000, outcomes: MAX_AWAITED.into() });
            assert!(budget.admits_session(&sums, subject) && budget.admits_outcome(&sums, subject));
        }
    }

    #[test]
    fn splits_do_not_shrink_a_very_small_budget() {
        let (mut cluster, mut budget) = (control::found(1, vec![Member::default(); 3], 1), Budget::default());
        for id in 2..20 {
            cluster.insert_shard(runnel_proto::wire::Shard {
                id,
                parent: 1,
                first_hash: id,
                ..Default::default()
            });
        }
        budget.resize(32 << 10, &cluster);
        let mut sums = UsageSums::default();
        sums.add(SubjectId::NO_TOKEN, Usage { sessions: 10, outcomes: 0 });
        assert!(budget.admits_session(&sums, SubjectId::NO_TOKEN));
        assert_eq!(budget.bytes, 16 << 10);
    }

    #[test]
    fn greedy_subjects_together_stay_within_the_budget_and_leave_room_for_a_newcomer() {
        let (budget, mut sums) = (default_budget(3), UsageSums::default());
        (10..30).for_each(|subject| fill(&budget, &mut sums, SubjectId(subject)));
        assert!(budget.admits_session(&sums, ALICE));
        (30..1_000).for_each(|subject| fill(&budget, &mut sums, SubjectId(subject)));
        fill(&budget, &mut sums, SubjectId::NO_TOKEN);
        assert!(sums.total().bytes() <= budget.bytes);
    }

    #[test]
    fn hundreds_of_greedy_subjects_leave_room_for_a_newcomer_and_for_the_nodes_own_clients() {
        let (budget, mut sums) = (default_budget(3), UsageSums::default());
        (10..400).for_each(|subject| fill(&budget, &mut sums, SubjectId(subject)));
        assert!(budget.admits_session(&sums, ALICE) && budget.admits_session(&sums, SubjectId::NO_TOKEN));
    }

    #[test]
    fn the_outcomes_of_any_number_of_subjects_leave_room_for_3000_agent_servers() {
        let (budget, mut sums) = (default_budget(3), UsageSums::default());
        for subject in (10..2_000).map(SubjectId) {
            while budget.admits_outcome(&sums, subject) {
                sums.add(subject, Usage::OUTCOME);
            }
        }
        sums.add(ALICE, Usage { sessions: 3_000, outcomes: 0 });
        assert!(budget.admits_session(&sums, ALICE));
    }

    #[test]
    fn only_its_own_subject_can_have_a_session_forgotten_early() {
        let (budget, mut sums) = (default_budget(3), UsageSums::default());
        let session = Usage { sessions: 1, outcomes: 100 };
        sums.add(ALICE, session);
        fill(&budget, &mut sums, MALLORY);
        fill(&budget, &mut sums, SubjectId::NO_TOKEN);
        assert!(budget.may_be_short(&sums));
        assert!(budget.is_in_the_way(&sums, MALLORY, session));
        assert!(!budget.is_in_the_way(&sums, ALICE, session));
    }
}
