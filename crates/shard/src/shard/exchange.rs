//! How a leader changes several voters at once, by Raft's joint consensus.
//!
//! Taken one at a time, a move within a zone would pass through four voters with two of them there, and so
//! would the way between three seats and five. During an exchange every decision needs a majority of the old
//! voters and one of the new, so a loss stops the shard only if it would have before, or would after.
//!
//! No other member changes meanwhile, so whatever goes wrong must end the exchange, one way or the other.

use runnel_model::command::Membership;
use runnel_model::config::SILENCE;
use runnel_model::ids::ReplicaId;
use runnel_proto::wire;

use super::Shard;
use crate::context::ReadContext;

fn ids(numbers: &[u64]) -> impl Iterator<Item = ReplicaId> + '_ {
    numbers.iter().copied().map(ReplicaId)
}

fn is_silent(id: ReplicaId, cx: ReadContext) -> bool {
    let is_heard = cx.view.peers.all.get(&id.node()).is_some_and(|peer| peer.heard_within(cx.now, SILENCE));
    id.node() != cx.view.node && !is_heard
}

impl Shard {
    pub(super) fn is_well(&self, id: ReplicaId, cx: ReadContext) -> bool {
        id == self.id() || self.followers.keeps_up(id, cx.now)
    }

    /// Whether this replica loses its vote when the exchange is completed.
    pub(super) fn is_going(&self) -> bool {
        self.state.summary.going.contains(&self.id().0)
    }

    /// Puts a learner that keeps up in the place of a voter that the shard is leaving.
    pub(super) fn replacement(
        &self,
        learner: ReplicaId,
        placed: &wire::Shard,
        cx: ReadContext,
    ) -> Option<Membership> {
        let zone = |id: ReplicaId| cx.view.cluster.member(id.node()).map(|member| &member.zone);
        // There is a choice only if one move has overtaken another.
        let going = self.unwanted_voters(placed).min_by_key(|&id| {
            (!is_silent(id, cx), zone(id) != zone(learner), self.is_well(id, cx), id == self.id())
        })?;
        Some(Membership::Exchange { coming: vec![learner], going: vec![going] })
    }

    /// Takes away two voters that the shard is leaving, if it can do without them.
    pub(super) fn reduction(&self, placed: &wire::Shard, cx: ReadContext) -> Option<Membership> {
        let mut going: Vec<ReplicaId> = self.unwanted_voters(placed).collect();
        going.sort_by_key(|&id| (self.is_well(id, cx), id == self.id()));
        going.truncate(2);
        let staying = || self.voters().filter(|id| !going.contains(id));
        let well = staying().filter(|&id| self.is_well(id, cx)).count();
        let drops_the_well = going.iter().all(|&id| self.is_well(id, cx));
        let needed = if drops_the_well { staying().count() } else { staying().count() / 2 + 1 };
        (well >= needed).then_some(Membership::Exchange { coming: Vec::new(), going })
    }

    /// The end of an exchange in which a voter has been lost, which can only then be removed.
    pub(super) fn end_for_loss(&self, lost: ReplicaId) -> Membership {
        let coming = &self.state.summary.coming;
        let can_revert = !coming.contains(&self.id().0);
        if self.is_going() || can_revert && coming.contains(&lost.0) {
            Membership::Revert
        } else {
            Membership::Complete
        }
    }

    /// The end of the exchange, if it is time. A leader never takes its own vote away: it hands over first.
    pub(super) fn end_of_exchange(&self, placed: &wire::Shard, cx: ReadContext) -> Option<Membership> {
        let (coming, going) = (&self.state.summary.coming, &self.state.summary.going);
        let is_wanted = |id: ReplicaId| placed.nodes.contains(&id.node().0);
        let is_in_vain = ids(coming).any(|id| !is_wanted(id) || is_silent(id, cx));
        let is_called_off = is_in_vain || ids(going).any(is_wanted);
        let old_are_well = ids(going).all(|id| self.is_well(id, cx));
        if is_called_off && (old_are_well || self.is_going()) && !coming.contains(&self.id().0) {
            return Some(Membership::Revert);
        }
        let is_due = is_called_off || !old_are_well || ids(coming).all(|id| self.is_well(id, cx));
        (is_due && !self.is_going()).then_some(Membership::Complete)
    }
}
