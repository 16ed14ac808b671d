//! Changes of a shard's replicas, and the generations that a salvage or a restore begins.

use runnel_cluster::control::salvage::{GENERATION, MAX_EXACT};
use runnel_model::command::Membership;
use runnel_model::ids::{ReplicaId, SessionId};
use runnel_model::storage::EntryHeader;

use crate::state::State;

impl State {
    pub(super) fn change_members(&mut self, change: &Membership, entry: EntryHeader) {
        let summary = &mut self.summary;
        summary.members_changed_at = entry.index;
        let numbers = |ids: &[ReplicaId]| ids.iter().map(|id| id.0).collect::<Vec<_>>();
        let changed = match change {
            Membership::AddLearner(id) | Membership::Promote(id) | Membership::Remove(id) => vec![id.0],
            Membership::Exchange { coming, .. } => numbers(coming),
            Membership::Complete => summary.going.clone(),
            Membership::Revert => summary.coming.clone(),
            Membership::BeginMove(version) => return summary.moved_version = *version,
            Membership::Salvage(id) => return self.salvage(*id, entry.term),
            Membership::Split(_) | Membership::Narrow { .. } => return,
        };
        summary.voters.retain(|voter| !changed.contains(voter));
        summary.learners.retain(|learner| !changed.contains(learner));
        (summary.coming, summary.going) = Default::default();
        match change {
            Membership::AddLearner(_) => summary.learners.extend(changed),
            Membership::Promote(_) => summary.voters.extend(changed),
            Membership::Exchange { going, .. } => {
                summary.voters.extend(&changed);
                (summary.coming, summary.going) = (changed, numbers(going));
            }
            _ => {}
        }
    }

    fn salvage(&mut self, voter: ReplicaId, term: u64) {
        let summary = &mut self.summary;
        (summary.voters, summary.learners) = (vec![voter.0], Vec::new());
        (summary.coming, summary.going) = Default::default();
        self.begin_generation(term);
    }

    /// Numbers lives, tokens and sessions from `term` on, and ends every session and lease. A client whose session went on
    /// would count on outcomes and holds that may have been lost.
    pub fn begin_generation(&mut self, term: u64) {
        self.table.close_records();
        let summary = &mut self.summary;
        // A restored shard whose clocks were ahead may have numbered itself above this term.
        let is_ahead = summary.tokens_at_salvage > term.max(GENERATION);
        let term = if is_ahead { summary.tokens_at_salvage + GENERATION } else { term };
        summary.is_newly_restored = false;
        summary.sessions.drain(..).for_each(|session| self.sessions.forget(SessionId(session)));
        summary.topics.iter_mut().for_each(|eras| eras.stats.forget_holds());
        for last in [&mut summary.lives, &mut summary.tokens, &mut summary.last_session] {
            *last = term.max(*last);
        }
        summary.verdicts.clear();
        summary.tokens_at_salvage = summary.tokens;
    }

    /// A restore's plan is numbered by one machine's clock. If that was slow, the old cluster may have given out higher numbers.
    /// So before its first session, the shard begins a generation by the time on which its nodes agree. That also tells two
    /// clusters apart that have started from the same restored folders.
    #[cold]
    pub(super) fn number_by_own_time(&mut self) {
        (self.summary.is_newly_restored, self.summary.powered_on_at) = (false, 0);
        let micros = self.summary.time.saturating_mul(1_000);
        if (self.summary.tokens_at_salvage + 1..MAX_EXACT - GENERATION).contains(&micros) {
            self.begin_generation(micros);
            self.summary.enter_generation();
        }
    }
}
