//! What nodes have made durable besides entries: their votes, and their testimony as witnesses.

use std::collections::BTreeMap;

use foldhash::HashMap;
use prost::Message as _;
use runnel_cluster::peer::RaftMessage;
use runnel_model::ids::ReplicaId;
use runnel_model::notes::{Identity, Note, Witnessed};
use runnel_model::storage::{Logged, Mark};
use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId};

#[derive(Default)]
pub struct Notes {
    /// By shard, voter and term.
    votes: HashMap<(ShardId, ReplicaId, u64), ReplicaId>,
    /// The highest of each replica.
    terms: HashMap<(ShardId, ReplicaId), u64>,
    /// The last identity that each replica has synced.
    identities: HashMap<(ShardId, ReplicaId), Identity>,
    /// By witness and node, the highest that was ever recorded.
    marks: HashMap<(NodeId, NodeId), Mark>,
}

/// The notes among some appends.
pub fn decode(appends: &[Logged]) -> impl Iterator<Item = Note> {
    appends.iter().filter_map(|append| match append {
        Logged::Note(note) => Some(Note::decode(&note[..]).expect("a broker wrote it")),
        Logged::Entry(..) => None,
    })
}

/// What a log that has been recovered holds.
pub struct Contents {
    /// The last that it has.
    pub description: Cluster,
    pub replicas: Vec<(ShardId, ReplicaId)>,
    /// The excused witnesses that the disk may start without.
    pub excused: Vec<u32>,
}

impl Contents {
    pub fn of(appends: &[Logged], given: &Cluster) -> Contents {
        let (mut description, mut replicas) = (None, BTreeMap::new());
        let mut excused = Vec::new();
        for mut note in decode(appends) {
            note.update_description(&mut description);
            if let Some(excuse) = note.excuse {
                excused = if excuse.is_granted { excuse.witnesses } else { Vec::new() };
            }
            replicas.extend(note.replicas.iter().map(|it| (ShardId(it.shard), ReplicaId(it.replica))));
        }
        Contents {
            description: description.filter(|it| it.version > given.version).unwrap_or_else(|| given.clone()),
            excused,
            replicas: replicas.into_iter().filter(|(_, replica)| replica.0 != 0).collect(),
        }
    }
}

impl Notes {
    /// Takes what recovery has read, some of which is old.
    pub fn recovered(&mut self, node: NodeId, appends: &[Logged]) {
        decode(appends).for_each(|note| self.add(node, note));
    }

    pub fn synced(&mut self, node: NodeId, appends: &[Logged]) {
        for note in decode(appends) {
            for &Identity { shard, replica, term, vote, .. } in &note.replicas {
                let cast = self.votes.get(&(ShardId(shard), ReplicaId(replica), term));
                assert!(
                    cast.is_none_or(|cast| cast.0 == vote),
                    "a vote was forgotten: node {node}, shard {shard}"
                );
            }
            note.replicas.iter().for_each(|&identity| self.assert_no_vote_in_repair(node, identity));
            self.add(node, note);
        }
    }

    /// Promise 10: a replica in which damage has been found casts no new vote, not even for itself, until it has a new copy.
    fn assert_no_vote_in_repair(&mut self, node: NodeId, now: Identity) {
        let before = self.identities.insert((ShardId(now.shard), ReplicaId(now.replica)), now);
        let has_voted = |before: Identity| {
            before.is_repairing
                && now.is_repairing
                && now.vote != 0
                && (now.term, now.vote) != (before.term, before.vote)
                && now.space == before.space
        };
        assert!(
            !before.is_some_and(has_voted),
            "a damaged replica has voted: node {node}, shard {}",
            now.shard
        );
    }

    fn add(&mut self, witness: NodeId, note: Note) {
        for identity in &note.replicas {
            let highest =
                self.terms.entry((ShardId(identity.shard), ReplicaId(identity.replica))).or_default();
            *highest = identity.term.max(*highest);
        }
        for Identity { shard, replica, term, vote, .. } in note.replicas.into_iter().filter(|it| it.vote != 0)
        {
            self.votes.insert((ShardId(shard), ReplicaId(replica), term), ReplicaId(vote));
        }
        for Witnessed { node, mark } in note.witnessed {
            let highest = self.marks.entry((witness, NodeId(node))).or_default();
            *highest = mark.max(*highest);
        }
    }

    /// A later term does as well as the vote itself, since it rules out any further vote in this one.
    pub fn assert_vote(&self, &RaftMessage { shard, from, to, term, .. }: &RaftMessage) {
        let cast = self.votes.get(&(ShardId(shard), ReplicaId(from), term));
        let has_moved_on = self.terms.get(&(ShardId(shard), ReplicaId(from))) > Some(&term);
        assert!(
            cast.map_or(has_moved_on, |cast| *cast == ReplicaId(to)),
            "a vote was sent before it was durable: shard {shard}, term {term}"
        );
    }

    /// Whether half of some witnesses have recorded a node's mark, or a later one.
    pub fn have_enough_recorded(&self, witnesses: &[u32], node: NodeId, mark: Mark) -> bool {
        let has_recorded =
            |&&it: &&u32| self.marks.get(&(NodeId(it), node)).copied().unwrap_or_default() >= mark;
        witnesses.iter().filter(has_recorded).count() >= witnesses.len().div_ceil(2)
    }
}
