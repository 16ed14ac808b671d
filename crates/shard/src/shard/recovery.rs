//! How a replica comes to be: as a founder, empty, or from its last checkpoint and the log after it.

use bytes::Bytes;
use runnel_model::ids::{ReplicaId, SpaceId};
use runnel_model::message::Address;
use runnel_model::notes::{CheckpointNote, Identity};
use runnel_model::storage::{EntryHeader, Saved};
use runnel_model::summary::{LogEnd, Summary};
use runnel_proto::ShardId;

use super::Shard;
use super::lease::Leases;
use super::message_repair::MessageRepair;
use crate::consensus::{Consensus, EntryLog, Vote};
use crate::context::Context;
use crate::state::State;

/// Why a broker can't start from a disk.
#[derive(Debug)]
pub enum StartError {
    /// The named thing has passed its checksum, and only another release can read it. The disk must be left as it is.
    Unreadable(String),
    /// The disk contradicts itself, so none of it may be kept.
    Distrusted(String),
}

/// One space's entries, put together from the appends that recovery has read.
#[derive(Default)]
pub struct Replay {
    entries: Vec<(EntryHeader, Address, Bytes)>,
    commit: u64,
    /// The last entry that the space's newest checkpoint reflects, according to the notes.
    checkpoint: Option<LogEnd>,
    /// Entries that checkpoints have named as the one before those which they kept for other members.
    kept_after: Vec<LogEnd>,
}

impl Replay {
    pub fn push(&mut self, header: EntryHeader, address: Address, data: Bytes) {
        self.commit = self.commit.max(header.commit);
        let first = self.entries.first().map_or(0, |(first, ..)| first.index);
        match header.index.checked_sub(first).map(|at| at as usize).filter(|&at| at <= self.entries.len()) {
            // The same entry, written again. It does not replace those after it.
            Some(at) if self.entries.get(at).is_some_and(|(old, ..)| old.term == header.term) => {
                return self.entries[at].1 = address;
            }
            Some(at) => self.entries.truncate(at),
            None => self.entries.clear(),
        }
        self.entries.push((header, address, data));
    }

    /// Takes what a note says about one of the space's checkpoints.
    pub fn note_checkpoint(&mut self, note: CheckpointNote) {
        self.checkpoint = Some(note.last_applied);
        self.kept_after.extend(note.kept_after);
    }

    /// The checkpoint that the entries follow, if the index should have had it and does not.
    fn lost_checkpoint(&self, identity: &Identity) -> Option<LogEnd> {
        // A log that has never had a checkpoint begins at index 2 on a founder, and at 1 after a salvage from nothing.
        let is_whole_log = self.entries.first().is_some_and(|(first, ..)| first.index <= 2);
        self.checkpoint.filter(|noted| identity.is_saved || noted.index > 1 && !is_whole_log)
    }
}

/// The state with which a shard begins. It counts as entry 1, which no log has, so a replica that
/// comes later can't do without a transfer, and learns the members from that.
fn founding_state(shard: ShardId, space: SpaceId, cx: &mut Context) -> State {
    let founders = cx.view.cluster.shard(shard).map(|shard| shard.founders.clone()).unwrap_or_default();
    let summary = Summary {
        index: 1,
        term: 1,
        voters: founders.into_iter().map(|node| ReplicaId::founder(runnel_proto::NodeId(node)).0).collect(),
        ..Summary::default()
    };
    State::new(space, summary, cx.local.random())
}

impl Shard {
    /// One of the shard's first voters.
    pub fn founder(shard: ShardId, cx: &mut Context) -> Shard {
        let state = founding_state(shard, cx.quotas.new_space(), cx);
        let vote = Vote { term: 1, for_replica: 0 };
        let consensus =
            Consensus::new(ReplicaId::founder(cx.view.node), EntryLog::after(1, 1), vote, 1, &state.summary);
        Shard::new(shard, consensus, state, cx)
    }

    /// A replica that nobody knows yet. It has no vote until the leader has brought it up to date.
    pub fn empty(shard: ShardId, cx: &mut Context) -> Shard {
        let id = ReplicaId::fresh(cx.view.node, cx.local.random());
        let state = State::new(cx.quotas.new_space(), Summary::default(), cx.local.random());
        let consensus = Consensus::new(id, EntryLog::default(), Vote::default(), 0, &state.summary);
        Shard::new(shard, consensus, state, cx)
    }

    /// Fails if the checkpoint and the log don't fit together. A replica whose checkpoint is missing starts as damaged.
    pub fn recover(
        identity: Identity,
        saved: Option<Saved>,
        replay: Replay,
        cx: &mut Context,
    ) -> Result<Shard, StartError> {
        let (shard, id, space) =
            (ShardId(identity.shard), ReplicaId(identity.replica), SpaceId(identity.space));
        let unreadable = |_| StartError::Unreadable(format!("a session of shard {shard}"));
        let distrusted = |why| Err(StartError::Distrusted(format!("shard {shard}{why}")));
        let lost =
            replay.lost_checkpoint(&identity).filter(|_| saved.is_none() && identity.discarded.is_none());
        let missing_messages = saved.as_ref().map_or(0, |saved| saved.missing_messages);
        let mut state = match saved {
            Some(saved) => State::restore(saved, cx.local.random()).map_err(unreadable)?,
            None if let Some(checkpoint) = lost => State::placeholder(space, checkpoint, cx.local.random()),
            None if identity.is_saved => return distrusted(" has lost its checkpoint"),
            None if identity.is_log_only => {
                State::placeholder(space, identity.discarded.unwrap_or_default(), cx.local.random())
            }
            None if id == ReplicaId::founder(cx.view.node) && identity.discarded.is_none() => {
                founding_state(shard, space, cx)
            }
            None => State::new(space, Summary::default(), cx.local.random()),
        };
        let (applied, applied_term) = (state.summary.index, state.summary.term);

        // Entries from before the checkpoint are kept too: they spare a slow follower a transfer.
        let mut entries = replay.entries.into_iter().peekable();
        let first_header = entries.peek().map(|&(first, ..)| first).filter(|first| first.index <= applied);
        let mut log = match first_header {
            None => EntryLog::after(applied, applied_term),
            Some(first) => match replay.kept_after.iter().find(|before| before.index + 1 == first.index) {
                Some(before) => EntryLog::after(before.index, before.term),
                // An entry can be sent only with the term of the one before it, so the first serves as the base.
                None => {
                    entries.next();
                    EntryLog::after(first.index, first.term)
                }
            },
        };
        let mut last_term = applied_term;
        for (header, address, data) in entries {
            if header.index != log.last() + 1 {
                return distrusted("'s log does not follow on from its checkpoint");
            }
            log.push(header, address, data.clone());
            last_term = header.term;
            if header.index > applied {
                if !State::can_read(&header, &data) {
                    return Err(StartError::Unreadable(format!("entry {} of shard {shard}", header.index)));
                }
                state.append(header, address, data);
            }
        }
        let commit = replay.commit.max(identity.members_changed_at).max(applied);
        if raft::Storage::term(&log, applied) != Ok(applied_term)
            || commit > log.last()
            || last_term > identity.term
        {
            return distrusted("'s log contradicts its checkpoint");
        }
        let vote = Vote { term: identity.term, for_replica: identity.vote };
        let consensus = Consensus::new(id, log, vote, commit, &state.summary);
        let mut replica = Shard {
            noted: identity,
            // A checkpoint can be ahead of the notes. A move waits until they too have the change.
            members_changed_at: identity.members_changed_at.max(state.summary.members_changed_at),
            leases: Leases::after_restart(cx.now),
            discarded: identity.discarded,
            message_repair: MessageRepair::new(missing_messages),
            ..Shard::new(shard, consensus, state, cx)
        };
        replica.splits.last_child = identity.last_child;
        if identity.is_repairing || lost.is_some() {
            replica.mark_damaged(cx);
        }
        Ok(replica)
    }

    /// What the log must say of this replica.
    pub fn identity(&self) -> Identity {
        let Vote { term, for_replica: vote } = self.consensus.vote();
        Identity {
            shard: self.shard.0,
            replica: self.id().0,
            space: self.state.space.0,
            term,
            vote,
            is_repairing: self.is_repairing(),
            is_saved: self.state.saved_index() != 0 || self.has_lost_checkpoint(),
            members_changed_at: self.members_changed_at,
            discarded: self.discarded,
            is_log_only: self.is_log_only(),
            last_child: self.splits.last_child,
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use runnel_model::notes::Note;
    use runnel_model::storage::Log;
    use runnel_model::time::Instant;
    use runnel_proto::NodeId;
    use runnel_proto::wire::Member;

    use super::*;
    use crate::context::Fixture;

    /// A log that keeps the identities which are noted in it.
    #[derive(Default)]
    struct NotedIdentities(Vec<Identity>);

    impl Log for NotedIdentities {
        fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
            unreachable!("the replica has no leader")
        }

        fn append_note(&mut self, note: &[u8]) -> Address {
            self.0.extend(Note::decode(note).unwrap().replicas);
            Address(self.0.len() as u64)
        }
    }

    /// A log that ends a batch wherever it may, and keeps each batch's number of entries.
    #[derive(Default)]
    struct Batches(Vec<usize>);

    impl Log for Batches {
        fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
            self.0.push(1);
            Address(100)
        }

        fn append_note(&mut self, _: &[u8]) -> Address {
            unreachable!("only entries are carried")
        }

        fn together(&mut self, append: impl FnOnce(&mut dyn Log)) {
            let mut batch = Batches::default();
            append(&mut batch);
            self.0.push(batch.0.len());
        }
    }

    #[test]
    fn no_crash_parts_the_entries_that_a_stuck_replica_writes_again() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(2), cluster, Instant::ZERO);
        fixture
            .quotas
            .room
            .reported(runnel_model::storage::Room { free_bytes: 1 << 40, ..Default::default() }, 0);
        let mut replica = Shard::founder(ShardId(1), &mut fixture.context());
        for index in 2..5 {
            let header =
                EntryHeader { space: replica.state.space, index, term: 1, commit: 1, membership: false };
            replica.state.append(header, Address(index), Bytes::new());
            replica.consensus.log_mut().push(header, Address(index), Bytes::new());
        }
        let mut log = Batches::default();
        replica.unapplied_from(Address(50), true, &mut fixture.context(), &mut log);
        assert_eq!(log.0, [3]);
    }

    #[test]
    fn an_intact_session_that_cannot_be_read_is_no_reason_for_distrust() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(2), cluster, Instant::ZERO);
        let sessions = vec![(runnel_model::ids::SessionId(1), Bytes::from_static(&[0xff]))];
        let saved = Saved {
            space: SpaceId(1),
            summary: Summary::default(),
            sessions,
            missing_messages: 0,
            fork: None,
        };
        let recovered =
            Shard::recover(Identity::default(), Some(saved), Replay::default(), &mut fixture.context());
        assert!(matches!(recovered, Err(StartError::Unreadable(_))));
    }

    #[test]
    fn a_replica_keeps_its_vote_through_a_restart() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(2), cluster, Instant::ZERO);
        let [first, second] = [1, 3].map(|node| ReplicaId::founder(NodeId(node)).0);
        let ask_for_vote = |replica: &mut Shard, candidate| {
            replica.consensus.step(raft::eraftpb::Message {
                msg_type: raft::eraftpb::MessageType::MsgRequestVote,
                from: candidate,
                to: replica.id().0,
                term: 2,
                index: 1,
                log_term: 1,
                ..Default::default()
            });
            replica.consensus.vote()
        };

        let (mut replica, mut log) =
            (Shard::founder(ShardId(1), &mut fixture.context()), NotedIdentities::default());
        assert_eq!(ask_for_vote(&mut replica, first), Vote { term: 2, for_replica: first });
        replica.advance(&mut fixture.context(), &mut log);

        let identity = *log.0.last().unwrap();
        let mut restarted =
            Shard::recover(identity, None, Replay::default(), &mut fixture.context()).unwrap();
        assert_eq!(ask_for_vote(&mut restarted, second), Vote { term: 2, for_replica: first });
    }

    #[test]
    fn a_change_of_members_that_only_the_checkpoint_has_is_reported_once_the_log_has_it_too() {
        let (me, leader, space) = (NodeId(2), NodeId(1), SpaceId(1));
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(me, cluster, Instant::ZERO);

        // The node lost power after a checkpoint with the change at index 7, and before it had noted that change.
        let voters = [1, 2, 3].map(|node| ReplicaId::founder(NodeId(node)).0).to_vec();
        let summary = Summary { index: 7, term: 2, members_changed_at: 7, voters, ..Summary::default() };
        let identity = Identity {
            shard: 1,
            replica: ReplicaId::founder(me).0,
            space: space.0,
            term: 2,
            is_saved: true,
            members_changed_at: 5,
            ..Identity::default()
        };
        let saved = Saved { space, summary, sessions: Vec::new(), missing_messages: 0, fork: None };
        let mut replica =
            Shard::recover(identity, Some(saved), Replay::default(), &mut fixture.context()).unwrap();

        let mut log = NotedIdentities::default();
        replica.advance(&mut fixture.context(), &mut log);
        replica.tick(&mut fixture.context(), 0);
        assert!(
            replica.report(leader, fixture.read()).members_known_at < 7,
            "the change is reported before its note is durable"
        );
        assert_eq!(log.0.last().map(|noted| noted.members_changed_at), Some(7));

        replica.synced(Address(u64::MAX));
        replica.tick(&mut fixture.context(), 0);
        assert_eq!(replica.report(leader, fixture.read()).members_known_at, 7);
    }
}
