//! Replicas without a running node: what a backup takes from stopped disks, and what a restore puts on new ones.
//!
//! A stopped replica has a checkpoint and the entries after it, and does not know which of the last ones were committed.
//! So a backup does what an election would. Of a shard's replicas it takes the most up-to-date log, which has every committed
//! entry if the replicas are a majority, and applies all of it. Each other replica applies only the entries that it shares
//! with that log. A position then means the same message in all of them, and any can stand in for a damaged one.
//!
//! The cluster may go on after the backup, and elect a leader that lacks the last of those entries. Their positions then go to
//! other messages. So the entries that may not be committed get a generation of their own, in which no reader has ever been.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use runnel_cluster::control;
use runnel_cluster::control::salvage;
pub use runnel_cluster::control::salvage::{GENERATION, GENERATION_LEAP};
use runnel_model::codec::Malformed;
use runnel_model::config::{Boot, Config};
use runnel_model::counters::Counters;
use runnel_model::ids::{LogTime, ReplicaId, SpaceId};
use runnel_model::notes::{Identity, Measured, Note, Witnessed};
use runnel_model::storage::{Changes, EntryHeader, Log, Records, Recovered};
use runnel_model::summary::{LogEnd, Summary};
use runnel_model::time::Instant;
use runnel_proto::wire::{self, Cluster, Member};
use runnel_proto::{NodeId, ShardId};
use runnel_shard::StartError;
use runnel_shard::state::State;

use crate::{Node, Start};

/// What recovery makes of one node's disk.
pub struct StoppedNode {
    /// The newest description in its log.
    pub cluster: Cluster,
    /// Its replicas, but for those that have never had an entry.
    pub replicas: Vec<StoppedReplica>,
    /// The lowest space that has never been used.
    pub next_space: SpaceId,
    /// How far its own disk has got.
    pub own_mark: Witnessed,
    /// How far it knows other nodes' disks to have got.
    pub witnessed: Vec<Witnessed>,
    /// The last time at which it is known to have run.
    pub ran_at: Measured,
}

impl StoppedNode {
    /// Recovers as the node's own start would, after a reboot.
    pub fn recover(
        cluster: Cluster,
        node: NodeId,
        disk: u64,
        recovered: Recovered,
    ) -> Result<StoppedNode, StartError> {
        let (config, now) = (Config::default(), Instant::ZERO);
        let start = Start {
            config,
            cluster,
            node,
            disk,
            seed: disk,
            now,
            boot: Some(Boot { id: 0, uptime_at_zero: Duration::ZERO }),
        };
        let mut node = Node::start(start, recovered)?.into_stopped();
        node.replicas.retain(|replica| replica.log.end().index != 0);
        Ok(node)
    }
}

/// One replica's last checkpoint, and the entries after it.
pub struct StoppedReplica {
    /// Its shard.
    pub shard: ShardId,
    /// Its log.
    pub log: LogOutline,
    state: State,
}

/// Enough of a replica's log to compare it with another.
#[derive(Clone, Debug)]
pub struct LogOutline {
    /// Whose log it is.
    pub replica: ReplicaId,
    /// The entry that the log follows, and then the last entry of each term.
    ends: Vec<LogEnd>,
    /// The highest index that the replica knew to be committed.
    pub committed: u64,
    /// The entries of a replica that has no copy of its shard to apply them to, since only another replica can use them.
    /// `None` if it has a copy.
    orphans: Option<Vec<(EntryHeader, Bytes)>>,
}

impl LogOutline {
    /// The last entry. The log with the greatest end would win an election.
    pub fn end(&self) -> LogEnd {
        *self.ends.last().expect("it has the entry that the log follows")
    }

    /// Whether the replica has the state that its log follows.
    pub fn has_copy(&self) -> bool {
        self.orphans.is_none()
    }

    /// The last index up to which this log equals a more up-to-date one. `None` if even its checkpoint may differ, because
    /// a salvage has gone on without it.
    fn shared_with(&self, newer: &LogOutline) -> Option<u64> {
        let in_same_term = self.ends.iter().filter_map(|own| {
            let theirs = newer.ends.iter().rfind(|theirs| theirs.term == own.term)?;
            Some(own.index.min(theirs.index))
        });
        let committed = (newer.end().term < self.end().term + GENERATION_LEAP).then_some(self.committed);
        in_same_term.chain(committed).max().filter(|&shared| shared >= self.ends[0].index)
    }

    /// Whether the replica's copy can be brought to the end of a more up-to-date log that has no copy of its own.
    fn can_adopt(&self, newer: &LogOutline) -> bool {
        self.has_copy()
            && !newer.has_copy()
            && self.end() <= newer.end()
            && self.shared_with(newer).is_some_and(|shared| shared >= newer.ends[0].index)
    }

    /// The last index of this log, which is the newest of `logs`, that no later leader can replace.
    pub fn surely_committed(&self, logs: &[LogOutline], placed: &wire::Shard) -> u64 {
        let known = logs.iter().filter_map(|log| Some(log.shared_with(self)?.min(log.committed)));
        let in_last_term = logs.iter().filter(|log| log.end().term == self.end().term);
        let mut ends = BTreeMap::<ReplicaId, u64>::new();
        for log in in_last_term {
            let end = ends.entry(log.replica).or_default();
            *end = log.end().index.max(*end);
        }
        let mut ends = Vec::from_iter(ends.into_values());
        ends.sort_unstable();
        let on_majority = ends.into_iter().nth_back(placed.all_node_ids().count() / 2);
        known.chain(on_majority).max().unwrap_or(0)
    }

    /// The last index of this log, which is the newest of `logs`, that all copies can be brought to. Those that end before
    /// another's checkpoint don't count.
    pub fn common_end(&self, logs: &[LogOutline]) -> u64 {
        let copies = logs.iter().filter(|log| log.has_copy());
        let spans = copies.filter_map(|log| Some((log.ends[0].index, log.shared_with(self)?)));
        let checkpoint = spans.clone().map(|(first, _)| first).max().unwrap_or(0);
        spans.map(|(_, last)| last).filter(|&last| last >= checkpoint).min().unwrap_or(checkpoint)
    }

    /// The most up-to-date of one shard's logs that some copy can be brought to the end of.
    pub fn newest_usable(logs: &[LogOutline]) -> Option<&LogOutline> {
        let is_usable = |log: &&LogOutline| log.has_copy() || logs.iter().any(|other| other.can_adopt(log));
        logs.iter().filter(is_usable).max_by_key(|log| (log.end(), log.has_copy()))
    }
}

impl StoppedReplica {
    pub(crate) fn new(identity: Identity, mut state: State) -> StoppedReplica {
        let base = identity.discarded.unwrap_or(LogEnd::of(&state.summary));
        let has_copy = identity.discarded.is_none() && !state.is_placeholder();
        let entries = &*state.pending_mut();
        let mut ends = vec![base];
        for EntryHeader { term, index, .. } in entries.iter().map(|entry| entry.header) {
            if ends.len() > 1 {
                ends.pop_if(|end| end.term == term);
            }
            ends.push(LogEnd { term, index });
        }
        let committed = entries.iter().map(|entry| entry.header.commit).fold(base.index, u64::max);
        let orphans =
            (!has_copy).then(|| entries.iter().map(|entry| (entry.header, entry.data.clone())).collect());
        let log = LogOutline { replica: ReplicaId(identity.replica), ends, committed, orphans };
        StoppedReplica { shard: ShardId(identity.shard), log, state }
    }

    /// Where its disk has it.
    pub fn space(&self) -> SpaceId {
        self.state.space
    }

    /// Takes on the entries of `newest` that it lacks, if that log has no copy, and appends them to `log`. Returns the last
    /// index that the replica may then apply, or `None` if it is of no use.
    pub fn follow(&mut self, newest: &LogOutline, log: &mut impl Log) -> Option<u64> {
        let shared = self.log.shared_with(newest).filter(|_| self.log.has_copy())?;
        if !self.log.can_adopt(newest) {
            return Some(shared);
        }
        for (header, data) in newest.orphans.iter().flatten().filter(|(header, _)| header.index > shared) {
            let header = EntryHeader { space: self.state.space, ..*header };
            self.state.append(header, log.append_entry(header, data), data.clone());
        }
        Some(newest.end().index)
    }

    /// The names whose records [`StoppedReplica::apply`] needs.
    pub fn wanted(&mut self) -> Records {
        self.state.prepare_ahead(usize::MAX);
        self.state.table.take_wanted(usize::MAX).unwrap_or_default().1
    }

    /// Applies the entries up to `last`, and gives what a checkpoint must store. Those after `committed` are in a generation
    /// that begins `now`. The children of any splits among them follow the replica itself.
    pub fn apply(
        mut self,
        committed: u64,
        last: u64,
        wanted: &Records,
        now: LogTime,
        next_space: &mut SpaceId,
    ) -> Result<Vec<Changes>, Malformed> {
        self.state.loaded(wanted)?;
        while self.state.apply_next(committed.min(last), &mut Counters::default()).is_some() {}
        let summary = &mut self.state.summary;
        if summary.index < last {
            summary.generations.push(generation_above(highest_number(summary), now));
        }
        while self.state.apply_next(last, &mut Counters::default()).is_some() {}
        if self.state.summary.index < last {
            return Err(Malformed);
        }
        let mut changes = vec![self.state.take_changes()];
        changes
            .extend(self.state.take_offspring(|| std::mem::replace(next_space, SpaceId(next_space.0 + 1))));
        Ok(changes)
    }
}

/// The highest number that a shard has given out as a term, a life, a fencing token, a session or a generation.
pub fn highest_number(summary: &Summary) -> u64 {
    summary.term.max(summary.lives).max(summary.tokens).max(summary.last_session).max(summary.generation())
}

fn generation_above(highest: u64, now: LogTime) -> u64 {
    salvage::first_version(&Cluster { version: highest, ..Cluster::default() }, now)
}

/// Describes a new cluster with the shards, topics and settings of `before`. Its version is its generation, which lies above
/// `highest` and, if `now` is right, above all that any earlier cluster has given out.
pub fn refound(before: &Cluster, id: u64, founders: Vec<Member>, highest: u64, now: LogTime) -> Cluster {
    let generation = generation_above(highest, now);
    let mut cluster = control::found(id, founders, before.shards.len() as u32 - 1);
    for (shard, earlier) in cluster.shards.iter_mut().zip(&before.shards) {
        (shard.id, shard.first_hash, shard.parent) = (earlier.id, earlier.first_hash, earlier.parent);
    }
    cluster.shard_places.clone_from(&before.shard_places);
    // Its parent's copy still has its channels. A parent comes before its children, and splits them off before it serves.
    for (place, child) in before.shards.iter().enumerate().filter(|(_, shard)| shard.is_pending) {
        let nodes = cluster.shard(ShardId(child.parent)).map(|it| it.nodes.clone()).unwrap_or_default();
        let child = &mut cluster.shards[place];
        (child.nodes, child.founders, child.is_pending) = (nodes, Vec::new(), true);
    }
    let is_zone = |zone: &&String| cluster.members.iter().any(|member| member.zone == **zone);
    // Every field is named, so that nobody can add a setting without deciding what a restore does with it.
    Cluster {
        version: generation,
        topics_version: generation,
        founders: cluster.founders,
        topics: before.topics.clone(),
        topic_index: before.topic_index.clone(),
        // The backup may lack the control group's last entries, and a shard may still have records of what they created.
        last_id: before.last_id.saturating_add(salvage::IDS),
        heal_after: before.heal_after,
        erase_within: before.erase_within,
        backed_up_at: before.backed_up_at,
        drained_zones: before.drained_zones.iter().filter(is_zone).cloned().collect(),
        splits_by_order_only: before.splits_by_order_only,
        bucket: before.bucket.clone(),
        cold_after: before.cold_after,
        // Only `cluster finalize` shuts an earlier release out of a cluster or its archive.
        active_format: before.stamp(),
        required_format: before.stamp(),

        id,
        members: cluster.members,
        shards: cluster.shards,
        shard_places: cluster.shard_places,
        last_node: cluster.last_node,
        epoch: cluster.epoch,
        replaced_ids: cluster.replaced_ids,
        replaced_epochs: cluster.replaced_epochs,
        surviving_disks: cluster.surviving_disks,
        // A backup has nothing that had died before it, so an order to erase has no work left.
        erase_before: cluster.erase_before,
        diffs_from: cluster.diffs_from,
        removals: cluster.removals,
        has_earlier_topics: cluster.has_earlier_topics,
        hides_topics: false,
    }
}

/// The state with which every founder of a restored shard begins. It has no sessions and no leases.
pub fn refounded_summary(cluster: &Cluster, shard: ShardId, before: Summary) -> Summary {
    let founders = cluster.shard(shard).into_iter().flat_map(|shard| &shard.founders);
    let summary = Summary {
        // As in a new shard, this counts as an entry that no log has.
        index: before.index.max(1),
        term: cluster.version,
        voters: founders.map(|&node| ReplicaId::founder(NodeId(node)).0).collect(),
        learners: Vec::new(),
        coming: Vec::new(),
        going: Vec::new(),
        members_changed_at: 0,
        moved_version: 0,
        disk_full: false,
        handles: Vec::new(),
        ..before
    };
    let mut state = State::new(SpaceId(0), summary, 0);
    state.begin_generation(cluster.version);
    state.summary.enter_generation();
    state.summary
}

/// The space in which a restored node keeps a shard.
pub fn refounded_space(shard: ShardId) -> SpaceId {
    SpaceId(shard.0 + 1)
}

/// Appends the note by which a restored node finds its replicas. The control group has no checkpoint, and begins as in any
/// new cluster.
pub fn note_refounded_replicas(cluster: &Cluster, node: NodeId, log: &mut impl Log) {
    let identity = |shard: ShardId| Identity {
        shard: shard.0,
        replica: ReplicaId::founder(node).0,
        space: refounded_space(shard).0,
        term: if shard == ShardId::CONTROL { 1 } else { cluster.version },
        is_saved: shard != ShardId::CONTROL,
        ..Identity::default()
    };
    let replicas = cluster
        .shards_on(node)
        .filter(|shard| !shard.is_pending)
        .map(|shard| identity(ShardId(shard.id)))
        .collect();
    Note { replicas, ..Note::default() }.append(refounded_space(ShardId(cluster.shards.len() as u32)), log);
}

#[cfg(test)]
mod tests {
    use runnel_model::command::{Command, TIME_BYTES};
    use runnel_model::ids::SubjectId;
    use runnel_model::message::Address;
    use runnel_shard::state::Sessions;

    use super::*;

    /// Counts the entries that are appended.
    #[derive(Default)]
    struct Counted(u64);

    impl Log for Counted {
        fn append_entry(&mut self, _: EntryHeader, _: &[u8]) -> Address {
            self.0 += 1;
            Address(self.0)
        }

        fn append_note(&mut self, _: &[u8]) -> Address {
            unreachable!("only entries are adopted")
        }
    }

    /// A replica whose log follows `base` and has entries of these terms, none known to be committed. Each entry opens a
    /// session for a client that is named after its term and index.
    fn replica(has_copy: bool, (term, index): (u64, u64), terms: &[u64]) -> StoppedReplica {
        let base = LogEnd { term, index };
        let mut state = match has_copy {
            true => State::new(SpaceId(1), Summary { index, term, ..Summary::default() }, 0),
            false => State::placeholder(SpaceId(2), base, 0),
        };
        for (index, &term) in (index + 1..).zip(terms) {
            let mut data = vec![0; TIME_BYTES];
            Command::Open([(10 * term + index) as u8; 16], SubjectId(0)).encode(&mut data);
            state.append(EntryHeader { index, term, ..EntryHeader::default() }, Address(0), data.into());
        }
        StoppedReplica::new(Identity { discarded: (!has_copy).then_some(base), ..Identity::default() }, state)
    }

    /// The entries that each replica applies, as ten times the term plus the index.
    fn applied<const N: usize>(replicas: [StoppedReplica; N]) -> [Option<Vec<u8>>; N] {
        let logs = Vec::from_iter(replicas.iter().map(|replica| replica.log.clone()));
        let newest = LogOutline::newest_usable(&logs).unwrap();
        replicas.map(|mut replica| {
            let last = replica.follow(newest, &mut Counted::default())?;
            let wanted = replica.wanted();
            let sessions = Sessions::restore(
                &replica.apply(last, last, &wanted, 0, &mut SpaceId(9)).unwrap()[0].sessions,
            )
            .unwrap();
            Some((0..=u8::MAX).filter(|&name| sessions.of_client(&[name; 16]).is_some()).collect())
        })
    }

    #[test]
    fn a_deposed_leader_s_longer_log_loses_and_applies_only_what_it_shares() {
        let replicas = [replica(true, (1, 1), &[1, 1, 1]), replica(true, (1, 1), &[1, 2])];
        assert_eq!(applied(replicas), [Some(vec![12]), Some(vec![12, 23])]);
    }

    #[test]
    fn entries_that_only_a_replica_without_a_copy_has_are_applied_to_another_s_copy() {
        let replicas = [replica(true, (1, 1), &[1, 1]), replica(false, (1, 2), &[2, 2])];
        assert_eq!(applied(replicas), [Some(vec![12, 23, 24]), None]);
    }

    #[test]
    fn an_entry_is_surely_committed_only_if_a_majority_has_it_in_the_last_term() {
        let committed = |nodes: u32, logs: &[(u64, &[u64])]| {
            let outline =
                |&(id, terms)| LogOutline { replica: ReplicaId(id), ..replica(true, (1, 1), terms).log };
            let logs = Vec::from_iter(logs.iter().map(outline));
            logs[0]
                .surely_committed(&logs, &wire::Shard { nodes: (1..=nodes).collect(), ..Default::default() })
        };
        assert_eq!(committed(3, &[(1, &[1, 1, 1]), (2, &[1, 1]), (3, &[])]), 3);
        assert_eq!(committed(3, &[(1, &[1, 2]), (2, &[1, 1])]), 1);
        assert_eq!(committed(3, &[(1, &[1, 1]), (1, &[1, 1])]), 1, "two copies of one disk are one replica");
        assert_eq!(committed(1, &[(1, &[1, 1])]), 3);
    }

    #[test]
    fn entries_that_no_copy_reaches_are_left_out() {
        let replicas = [replica(true, (1, 1), &[1]), replica(false, (1, 3), &[1])];
        assert_eq!(applied(replicas), [Some(vec![12]), None]);
    }

    #[test]
    fn a_replica_that_a_salvage_has_left_behind_stands_in_for_no_message() {
        let replicas = [replica(true, (1, 9), &[]), replica(true, (1, 2), &[1 << 40])];
        assert_eq!(applied(replicas)[0], None);
    }
}
