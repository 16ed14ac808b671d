//! Tells the `raft` crate of the changes of members that have been applied.

use raft::eraftpb::ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
use raft::eraftpb::{ConfChangeSingle, ConfChangeType, ConfState};
use raft::{Changer, StateRole};
use runnel_model::command::Membership;
use runnel_model::ids::ReplicaId;
use runnel_model::summary::Summary;

use super::Consensus;

const VALID: &str = "a leader proposes only changes that are valid";

pub(super) fn conf_state(summary: &Summary) -> ConfState {
    let [old, new] = summary.majorities().map(Vec::from_iter);
    let voters_outgoing = if summary.is_exchanging() { old } else { Vec::new() };
    ConfState { voters_outgoing, ..ConfState::from((new, summary.learners.clone())) }
}

fn single(change_type: ConfChangeType, node_id: u64) -> ConfChangeSingle {
    ConfChangeSingle { change_type, node_id, ..ConfChangeSingle::default() }
}

impl Consensus {
    /// Whether every change of members so far has been applied.
    pub fn members_are_settled(&self) -> bool {
        !self.raft.has_pending_conf()
    }

    pub fn change_members(&mut self, change: &Membership) {
        match change {
            Membership::AddLearner(replica) => self.change_one(AddLearnerNode, replica.0),
            Membership::Promote(replica) => self.change_one(AddNode, replica.0),
            Membership::Remove(replica) => self.change_one(RemoveNode, replica.0),
            Membership::BeginMove(_) | Membership::Split(_) | Membership::Narrow { .. } => return,
            Membership::Exchange { coming, going } => self.begin_exchange(coming, going),
            Membership::Complete => self.complete_exchange(),
            Membership::Revert => self.revert_exchange(),
            Membership::Salvage(voter) => self.keep_only(voter.0),
        }
        // One that is being removed may have been elected first. The crate would let it go on leading.
        if self.role() != StateRole::Follower && !self.raft.prs().conf().voters().contains(self.raft.id) {
            self.step_down(0);
        }
        // Only this commits anything, so the sets of voters on the way here have no say.
        self.raft.post_conf_change();
    }

    fn change_one(&mut self, change_type: ConfChangeType, id: u64) {
        let (conf, changes) = Changer::new(self.raft.prs()).simple(&[single(change_type, id)]).expect(VALID);
        let next = self.last_index();
        self.raft.mut_prs().apply_conf(conf, changes, next);
    }

    fn begin_exchange(&mut self, coming: &[ReplicaId], going: &[ReplicaId]) {
        let added = coming.iter().map(|id| single(AddNode, id.0));
        let singles: Vec<_> = added.chain(going.iter().map(|id| single(RemoveNode, id.0))).collect();
        let (conf, changes) = Changer::new(self.raft.prs()).enter_joint(false, &singles).expect(VALID);
        let next = self.last_index();
        self.raft.mut_prs().apply_conf(conf, changes, next);
    }

    fn complete_exchange(&mut self) {
        let (conf, changes) = Changer::new(self.raft.prs()).leave_joint().expect(VALID);
        let next = self.last_index();
        self.raft.mut_prs().apply_conf(conf, changes, next);
    }

    /// The crate knows only the way forward. So this goes there, forgetting nobody's progress, and back.
    fn revert_exchange(&mut self) {
        let ConfState { voters: new, voters_outgoing: old, .. } = self.raft.prs().conf().to_conf_state();
        let (conf, _) = Changer::new(self.raft.prs()).leave_joint().expect(VALID);
        self.raft.mut_prs().apply_conf(conf, Vec::new(), 0);
        old.iter().for_each(|&id| self.change_one(AddNode, id));
        new.iter().filter(|id| !old.contains(id)).for_each(|&id| self.change_one(RemoveNode, id));
    }

    fn keep_only(&mut self, voter: u64) {
        if !self.raft.prs().conf().to_conf_state().voters_outgoing.is_empty() {
            self.complete_exchange();
        }
        self.change_one(AddNode, voter);
        let others: Vec<u64> = self.raft.prs().iter().map(|(id, _)| *id).filter(|&id| id != voter).collect();
        others.into_iter().for_each(|id| self.change_one(RemoveNode, id));
    }
}
