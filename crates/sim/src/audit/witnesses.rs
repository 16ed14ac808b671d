//! A node's witnesses are replaced only when the old and the new have recorded a write by which its disk
//! knew of the change. Then an older disk is found out by the old ones, and a newer one asks the new.

use foldhash::HashMap;
use runnel_model::storage::Mark;
use runnel_proto::NodeId;
use runnel_proto::wire::{Cluster, Member};

use super::Notes;
use crate::coverage::Coverage;

/// By node and `witnesses_version`, the lowest mark with which its disk has had that.
#[derive(Default)]
pub struct Witnesses(HashMap<(NodeId, u64), Mark>);

impl Witnesses {
    pub fn synced(&mut self, node: NodeId, mark: Mark, descriptions: &[Cluster]) {
        for cluster in descriptions {
            if let Some(member) = cluster.member(node) {
                let lowest = self.0.entry((node, member.witnesses_version)).or_insert(mark);
                *lowest = mark.min(*lowest);
            }
        }
    }

    pub fn described(&self, before: &Cluster, now: &Cluster, notes: &Notes, coverage: &mut Coverage) {
        for was in &before.members {
            let id = NodeId(was.id);
            // A dead node without replicas has nothing that a rollback could harm, and one that is alone no promise.
            let is_bound =
                |is: &&Member| !is.witnesses.is_empty() && (!is.dead || now.shards_on(id).next().is_some());
            let Some(is) = now.member(id).filter(is_bound).filter(|is| is.witnesses != was.witnesses) else {
                continue;
            };
            let knew_at =
                self.0.get(&(id, was.witnesses_version)).filter(|_| was.next_witnesses == is.witnesses);
            let is_recorded = |list| knew_at.is_some_and(|&mark| notes.have_enough_recorded(list, id, mark));
            assert!(
                is_recorded(&was.witnesses) && is_recorded(&is.witnesses),
                "witnesses were replaced too soon: {was:?} has {:?}",
                is.witnesses
            );
            coverage.reach("witness_changes_audited");
        }
    }
}
