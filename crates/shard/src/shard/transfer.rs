//! Getting a whole shard from another node, when the leader's log no longer reaches this replica, or to
//! [repair](super::repair) it.
//!
//! The replica pulls the other's last checkpoint chunk by chunk into a new space. Until the last one
//! is durable nothing else changes, so a transfer can be dropped at any point.
//!
//! On a narrow link a chunk may wait for minutes behind others, and a second copy would only lengthen that queue. So a
//! replica that waits sends reminders, which keep the export alive. It pulls again only when a receipt comes without the chunk.

use std::time::Duration;

use bytes::Bytes;
use runnel_cluster::peer::{Chunk, Kind};
use runnel_cluster::placement::REPLICAS;
use runnel_model::codec::Malformed;
use runnel_model::config::SILENCE;
use runnel_model::ids::SpaceId;
use runnel_model::message::Address;
use runnel_model::notes::Note;
use runnel_model::storage::{Import, Job, JobId, Log, Saved};
use runnel_model::time::Instant;
use runnel_proto::wire::Cluster;
use runnel_proto::{NodeId, ShardId};

use super::Shard;
use super::message_repair::MessageRepair;
use crate::consensus::Vote;
use crate::context::{Context, LastChunk, NodeEvent, PullState, Purpose};
use crate::state::State;

/// How often the sender is reminded of a pull that it has not answered.
const REPEAT: Duration = Duration::from_millis(500);
/// A transfer that makes no progress for this long is dropped.
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Transfer {
    /// The node to pull from, and when it last said that a transfer is needed or offered one for a repair.
    needed: Option<(NodeId, Instant)>,
    pull: Option<Pull>,
    /// No pull begins before then, because the last one did not fit on the disk or was too old.
    retry_at: Instant,
    /// The last one did not fit, so the wait also ends when the disk is no longer nearly full.
    awaits_room: bool,
    /// How many pulls in a row have been dropped for their silence. One chunk may take longer than [`TIMEOUT`].
    timeouts: u32,
}

struct Pull {
    from: NodeId,
    id: u64,
    space: SpaceId,
    /// The last entry of the replica's own checkpoint, when the transfer began.
    own_index: u64,
    /// Where the log says that the space is taken. Nothing is stored in it before that is durable.
    noted: Option<Address>,
    chunk: u64,
    importing: Option<JobId>,
    /// When to ask for the chunk, or to remind its sender.
    ask_at: Instant,
    /// How often chunks have been pulled, and whether the last of those pulls may yet be answered.
    pulls: u32,
    is_awaited: bool,
    /// When the chunk was last pulled.
    asked_at: Option<Instant>,
    progress_at: Instant,
    /// The leader's estimate of the transfer's size, and how much has come.
    estimated_bytes: u64,
    received_bytes: u64,
    /// That estimate without what earlier attempts have added.
    leader_bytes: u64,
    /// The rest does not fit on the disk at present, so no chunk is asked for.
    is_paused: bool,
}

impl Transfer {
    /// None is needed or under way.
    pub fn is_absent(&self) -> bool {
        self.needed.is_none() && self.pull.is_none()
    }

    /// Whether some node has a checkpoint for this replica now.
    pub fn has_source(&self) -> bool {
        self.needed.is_some()
    }

    /// The node to pull from, if a transfer is needed.
    pub fn source(&self) -> Option<NodeId> {
        self.needed.map(|(node, _)| node)
    }

    /// Takes a node's offer of a checkpoint for a repair. A leader's is preferred, since its log continues the checkpoint.
    pub fn offered(&mut self, node: NodeId, is_leader: bool, now: Instant) {
        if self.needed.is_none_or(|(source, _)| source == node) || is_leader && self.pull.is_none() {
            self.needed = Some((node, now));
        }
    }

    /// A chunk is not overdue while those ahead of it are still coming. To begin anew would only
    /// lengthen the queue, until no transfer could end.
    fn wait_behind(&mut self, last: LastChunk) {
        if let Some(pull) = &mut self.pull
            && let Some(asked_at) = pull.asked_at
            // The sender's disk may answer pulls a little out of order.
            && last.asked_at.is_none_or(|theirs| theirs <= asked_at + REPEAT)
        {
            pull.progress_at = pull.progress_at.max(last.arrived_at);
        }
    }

    /// The pull or reminder that it is time to send, and to whom.
    fn take_due_pull(&mut self, shard: ShardId, now: Instant) -> Option<(NodeId, Chunk)> {
        let pull = self
            .pull
            .as_mut()
            .filter(|pull| pull.importing.is_none() && !pull.is_paused && now >= pull.ask_at)?;
        let is_reminder = std::mem::replace(&mut pull.is_awaited, true);
        if !is_reminder {
            (pull.pulls, pull.asked_at) = (pull.pulls + 1, Some(now));
        }
        pull.ask_at = now + REPEAT;
        let reminder = if is_reminder { pull.pulls } else { 0 };
        Some((
            pull.from,
            Chunk { shard: shard.0, transfer: pull.id, number: pull.chunk, data: Bytes::new(), reminder },
        ))
    }

    /// 0 if no transfer is under way.
    pub fn space(&self) -> SpaceId {
        self.pull.as_ref().map_or(SpaceId(0), |pull| pull.space)
    }
}

/// Whether the shard is moving here while it has all of its copies, so that there is no hurry.
fn is_planned(shard: ShardId, node: NodeId, cluster: &Cluster) -> bool {
    let Some(shard) = cluster.shard(shard) else { return false };
    let is_dead = |node| cluster.member(node).is_some_and(|member| member.dead);
    // A salvage removes the lost nodes, so only the count shows the loss. A small cluster that grows has lost nothing.
    let copies = shard.all_node_ids().filter(|node| !shard.joining.contains(&node.0)).count();
    let has_lost_copies = copies < REPLICAS && cluster.shards[0].salvaged_version > 0;
    shard.joining.contains(&node.0) && !shard.all_node_ids().any(is_dead) && !has_lost_copies
}

impl Shard {
    /// The leader says that its log starts after `base`, that this replica is short of it, and to copy from `node`.
    pub(super) fn out_of_reach(&mut self, node: NodeId, base: u64, cx: &mut Context) {
        let is_past = self.consensus.committed() >= base;
        if is_past || self.is_log_only() {
            self.consensus.report_committed();
        }
        // A checkpoint from before the discarded log's end would be in vain, so the replica waits for the next.
        // A damaged replica pulls only what is offered for its repair.
        if self.discarded.map_or(!is_past, |end| base >= end.index) && !self.repair.is_damaged {
            self.transfer.needed = Some((node, cx.now));
        }
    }

    /// Ends the pause before the next pull.
    pub fn hasten_transfer(&mut self, now: Instant) {
        self.transfer.retry_at = now;
    }

    /// Whether the leader has said that this replica needs a transfer.
    pub fn awaits_transfer(&self) -> bool {
        self.transfer.needed.is_some()
    }

    /// Whether a transfer is under way, and has room to go on.
    pub(super) fn is_receiving(&self) -> bool {
        self.transfer.pull.as_ref().is_some_and(|pull| !pull.is_paused)
    }

    pub fn is_pulling(&self) -> bool {
        self.transfer.pull.is_some()
    }

    /// `None` if no transfer is needed, or it waits for something other than its turn.
    pub fn pull_state(&self, now: Instant) -> Option<PullState> {
        if let Some(&Pull { from, received_bytes, .. }) = self.transfer.pull.as_ref() {
            return Some(PullState::Pulling { from, received_bytes, expected_bytes: self.expected_bytes() });
        }
        let from = self.transfer.source()?;
        let is_ready = now >= self.transfer.retry_at
            && self.demand.waiting_since.is_none()
            && !self.has_unsaved_entries();
        is_ready.then_some(PullState::Waiting { from })
    }

    /// About how much a transfer that is under way has yet to receive.
    pub fn expected_bytes(&self) -> u64 {
        self.transfer.pull.as_ref().map_or(0, |pull| pull.estimated_bytes.saturating_sub(pull.received_bytes))
    }

    /// Begins a transfer that is needed if it fits, pauses one that has stopped fitting, and drops one that is stuck.
    pub(super) fn tend_transfer(&mut self, cx: &mut Context) {
        let (room, size) = (self.room_for_transfer(cx.read()), self.current_bytes(cx.read()));
        let (now, expected_bytes) = (cx.now, self.expected_bytes());
        // The store puts this replica's own messages in the place of any tombstones, but only those of a checkpoint.
        let must_save = self.transfer.has_source() && self.has_unsaved_entries();
        if must_save && self.state.has_changes() {
            cx.out.emit(NodeEvent::CheckpointWanted);
        }
        let transfer = &mut self.transfer;
        if let Some(pull) = &mut transfer.pull {
            pull.is_paused = expected_bytes >= room;
            if pull.is_paused && expected_bytes == 0 {
                // The next attempt must wait for more room than this one has taken. Chunks are not packed, so their size says little.
                let stored_bytes = cx.quotas.room.size_of(pull.space);
                let least = stored_bytes + stored_bytes / 4;
                self.demand.underestimate = least.saturating_sub(pull.leader_bytes);
                self.demand.underestimate_lapses_below = pull.leader_bytes - pull.leader_bytes / 4;
            }
        }
        if let Some(last) = transfer.pull.as_ref().and_then(|pull| cx.quotas.last_chunk(pull.from)) {
            transfer.wait_behind(last);
        }
        transfer.needed.take_if(|(_, at)| now >= *at + SILENCE);
        let source = transfer.source();
        // A transfer outlives a change of leader, for as long as its source goes on answering.
        let patience = |pull: &Pull| match source {
            Some(node) if node != pull.from => 2 * REPEAT,
            _ => TIMEOUT * (1 << transfer.timeouts.min(3)),
        };
        let is_silent =
            |pull: &mut Pull| pull.importing.is_none() && now >= pull.progress_at + patience(pull);
        transfer.timeouts += u32::from(transfer.pull.take_if(is_silent).is_some());
        if transfer.awaits_room && !cx.view.health.nearly_full {
            (transfer.awaits_room, transfer.retry_at) = (false, now);
        }
        let may_begin = !must_save && transfer.pull.is_none() && now >= transfer.retry_at;
        if let Some(from) = source.filter(|&from| may_begin && cx.quotas.try_begin_pull(from, size, room)) {
            let (id, space) = (cx.local.random(), cx.quotas.new_space());
            transfer.pull = Some(Pull {
                from,
                id,
                space,
                own_index: self.state.saved_index(),
                noted: None,
                chunk: 0,
                importing: None,
                ask_at: now,
                pulls: 0,
                is_awaited: false,
                asked_at: None,
                progress_at: now,
                estimated_bytes: size,
                received_bytes: 0,
                leader_bytes: self.demand.catch_up.shard_bytes,
                is_paused: false,
            });
        }
        let waits = match &transfer.pull {
            Some(pull) => pull.is_paused,
            None if source.is_some() => size >= room,
            None => self.demand.is_paused,
        };
        self.demand.waiting_since = waits.then(|| self.demand.waiting_since.unwrap_or(now));
    }

    /// Asks for the next chunk, if it is time to.
    pub(super) fn pull(&mut self, cx: &mut Context, log: &mut impl Log) {
        let Some(pull) = &mut self.transfer.pull else { return };
        pull.noted.get_or_insert_with(|| Note::default().append(cx.quotas.next_space(), log));
        if let Some((from, pull)) = self.transfer.take_due_pull(self.shard, cx.now) {
            cx.send(from, Kind::Pull(pull));
        }
    }

    /// Whether another node may copy this replica's last checkpoint.
    pub fn can_export(&self) -> bool {
        self.state.saved_index() != 0 && !self.repair.is_damaged
    }

    pub fn chunk_arrived(&mut self, from: NodeId, chunk: Chunk, cx: &mut Context) {
        let is_next = |pull: &&mut Pull| {
            (pull.id, pull.chunk) == (chunk.transfer, chunk.number) && pull.importing.is_none()
        };
        let may_have_last_copy = !self.has_vote() && !self.repair.is_damaged;
        let pull = self.transfer.pull.as_mut().filter(is_next);
        if chunk.reminder != 0 {
            if let Some(pull) = pull.filter(|pull| pull.pulls == chunk.reminder) {
                (pull.is_awaited, pull.ask_at, pull.progress_at) = (false, cx.now, cx.now);
            }
            return;
        }
        let asked_at = pull.as_ref().and_then(|pull| pull.asked_at);
        cx.quotas.note_chunk(from, LastChunk { asked_at, arrived_at: cx.now });
        let Some(pull) = pull else { return };
        match pull.noted.filter(|_| !chunk.data.is_empty()) {
            Some(noted) => {
                (pull.asked_at, pull.is_awaited) = (None, false);
                pull.received_bytes += chunk.data.len() as u64;
                cx.quotas.room.count_bytes(chunk.data.len() as u64);
                pull.ask_at = if is_planned(self.shard, cx.view.node, &cx.view.cluster) {
                    let counted = chunk.data.len().unbounded_shr(self.demand.copies_received);
                    cx.quotas.pace_move(counted, cx.view.config.move_bytes_per_second, cx.now)
                } else {
                    cx.now
                };
                let job = *pull.importing.insert(cx.local.jobs.expect(self.shard, Purpose::Import));
                let import = Import {
                    allows_blocks: cx.view.cluster.format() >= runnel_proto::versions::BLOCKS_FORMAT,
                    space: pull.space,
                    replaces: self.state.space,
                    may_have_last_copy,
                    chunk: chunk.data,
                };
                cx.local.jobs.push_after(noted, Job::Import(job, import));
            }
            None => self.transfer = Transfer::default(),
        }
    }

    pub fn imported(&mut self, job: JobId, result: Result<Option<Saved>, Malformed>, cx: &mut Context) {
        let Some(pull) = self.transfer.pull.as_mut().filter(|pull| pull.importing == Some(job)) else {
            return;
        };
        if let Ok(None) = result {
            *pull = Pull {
                chunk: pull.chunk + 1,
                importing: None,
                progress_at: cx.now.max(pull.ask_at),
                ..*pull
            };
            return;
        }
        let Pull { from, own_index, .. } = *pull;
        self.transfer = Transfer::default();
        let saved = result.map(|saved| saved.expect("it was the last chunk"));
        match saved.and_then(|saved| Ok((saved.missing_messages, State::restore(saved, cx.local.random())?)))
        {
            Ok((1.., state)) if self.has_entries_after(own_index, &state) => {
                tracing::info!(
                    shard = self.shard.0,
                    "a transfer lacks messages that this replica may have, and will start again"
                )
            }
            Ok((_, state)) if self.must_keep_upper_half(from, &state.summary, cx.read()) => {
                tracing::info!(
                    shard = self.shard.0,
                    "a shard that has been split off may need this replica's messages, so its transfer will start again"
                );
                // It can give only the messages that it knows to be committed.
                self.consensus.commit_within(&state.summary.term_ends());
                self.transfer.retry_at = cx.now + TIMEOUT;
            }
            Ok((_, state)) if self.must_copy_upper_half_first(&state.summary, cx.read()) => {
                tracing::info!(shard = self.shard.0, "a shard that has been split off must be copied first");
                self.transfer.retry_at = cx.now + TIMEOUT;
            }
            Ok((missing_messages, state)) => self.install(state, missing_messages, cx),
            Err(_) if cx.view.health.nearly_full => {
                tracing::warn!(
                    shard = self.shard.0,
                    "a shard transfer does not fit on the disk, and will start again"
                );
                (self.transfer.awaits_room, self.transfer.retry_at) = (true, cx.now + TIMEOUT);
            }
            Err(error) => {
                tracing::warn!(shard = self.shard.0, %error, "a shard transfer failed, and will start again")
            }
        }
    }

    /// Whether the replica has committed entries after `index`, going by a state that it has received too. The store has
    /// not looked for those entries' messages, and finds them only once they are in a checkpoint.
    fn has_entries_after(&mut self, index: u64, received: &State) -> bool {
        if !self.can_apply() {
            return false;
        }
        self.consensus.commit_within(&received.summary.term_ends());
        self.consensus.committed() > index
    }

    pub(super) fn install(&mut self, state: State, missing_messages: u64, cx: &mut Context) {
        let (index, term) = (state.summary.index, state.summary.term);
        let has_good_copy = self.has_copy() && !self.repair.is_damaged;
        if has_good_copy && index <= self.consensus.committed() || self.consensus.leads() {
            // The log has caught up meanwhile.
        } else if self.repair.is_damaged && index < self.state.summary.index {
            // The checkpoint lacks entries that a damaged replica has applied, and so no longer has in memory.
        } else if self.discarded.is_some_and(|end| index < end.index) {
            // The checkpoint lacks entries that this replica may have confirmed. A later one will have them.
            self.transfer.retry_at = cx.now + TIMEOUT;
        } else if has_good_copy && self.consensus.has_entry(index, term) {
            // The entries after it may have been confirmed to a leader, and must not be dropped.
            self.consensus.commit_to(index);
        } else if self.must_split_before(&state.summary) {
            // The checkpoint has only the lower half, and this replica may be one of just two that have the upper.
        } else {
            let (leader, vote) = (self.consensus.leader(), self.consensus.vote());
            let vote = if term > vote.term { Vote { term, for_replica: 0 } } else { vote };
            let same_term = vote.term == self.consensus.term();
            self.consensus = self.consensus.after_transfer(vote, &state.summary);
            self.repair.finish();
            self.splits.copied_first_from = 0;
            self.message_repair = MessageRepair::new(missing_messages);
            (self.state, self.discarded, self.demand.underestimate) = (state, None, 0);
            self.note_own_hashes(&cx.view.cluster);
            if let Some(leader) = leader.filter(|_| same_term) {
                self.consensus.follow(leader, vote.term, 0);
            }
            cx.local.counters.transfers += 1;
            self.demand.note_new_copy(cx.now);
            tracing::info!(shard = self.shard.0, index, "received the shard");
        }
        self.consensus.report_committed();
    }
}

#[cfg(test)]
mod tests {
    use runnel_proto::wire::Member;

    use super::*;
    use crate::context::Fixture;

    #[test]
    fn a_transfer_that_did_not_fit_begins_again_as_soon_as_there_is_room() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(3), cluster, Instant::ZERO);
        let mut replica = Shard::empty(ShardId(1), &mut fixture.context());
        let is_pulling = |replica: &mut Shard, fixture: &mut Fixture, is_nearly_full| {
            fixture.view.health.nearly_full = is_nearly_full;
            replica.out_of_reach(NodeId(1), 9, &mut fixture.context());
            replica.tend_transfer(&mut fixture.context());
            replica.is_pulling()
        };
        assert!(is_pulling(&mut replica, &mut fixture, true));
        replica.transfer.pull.as_mut().unwrap().importing = Some(JobId(1));
        replica.imported(JobId(1), Err(Malformed), &mut fixture.context());
        assert!(!is_pulling(&mut replica, &mut fixture, true));
        assert!(is_pulling(&mut replica, &mut fixture, false));
    }

    #[test]
    fn chunks_that_are_slow_to_come_are_not_pulled_again_and_again() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 1);
        let mut fixture = Fixture::new(NodeId(3), cluster, Instant::ZERO);
        let (mut replica, mut pulls) = (Shard::empty(ShardId(1), &mut fixture.context()), 0);
        replica.out_of_reach(NodeId(1), 9, &mut fixture.context());
        replica.tend_transfer(&mut fixture.context());
        for number in 0..10 {
            for _ in 0..80 {
                let due = replica.transfer.take_due_pull(ShardId(1), fixture.now);
                pulls += usize::from(due.is_some_and(|(_, pull)| pull.reminder == 0));
                fixture.now += runnel_model::config::TICK;
            }
            let pull = replica.transfer.pull.as_mut().unwrap();
            pull.noted = Some(Address::default());
            let chunk =
                Chunk { shard: 1, transfer: pull.id, number, data: Bytes::from_static(b"x"), reminder: 0 };
            replica.chunk_arrived(NodeId(1), chunk, &mut fixture.context());
            let job = replica.transfer.pull.as_ref().unwrap().importing.unwrap();
            replica.imported(job, Ok(None), &mut fixture.context());
        }
        assert_eq!(pulls, 10);
    }

    /// 60 shards pull five chunks each over one link, which carries a chunk in 2 s. It loses the answer to one pull.
    #[test]
    fn many_transfers_over_one_narrow_link_all_end() {
        let cluster = runnel_cluster::control::found(1, vec![Member::default(); 3], 60);
        let mut fixture = Fixture::new(NodeId(3), cluster, Instant::ZERO);
        let mut replicas =
            Vec::from_iter((1..=60).map(|id| Shard::empty(ShardId(id), &mut fixture.context())));
        let (mut link, mut pulls) = (std::collections::VecDeque::new(), 0);
        for tick in 1..26_000 {
            replicas.retain(|replica| replica.transfer.pull.as_ref().is_none_or(|pull| pull.chunk < 5));
            for replica in &mut replicas {
                replica.out_of_reach(NodeId(1), 9, &mut fixture.context());
                replica.tend_transfer(&mut fixture.context());
                match replica.transfer.take_due_pull(replica.shard, fixture.now) {
                    Some((_, pull @ Chunk { reminder: 0, .. })) => {
                        pulls += 1;
                        link.extend(
                            (pulls != 70).then_some(Chunk { data: Bytes::from_static(b"x"), ..pull }),
                        );
                    }
                    reminder => link.extend(reminder.map(|(_, receipt)| receipt)),
                }
            }
            let mut has_carried_one = tick % 80 == 0;
            while let Some(chunk) =
                link.pop_front_if(|it| it.reminder != 0 || std::mem::take(&mut has_carried_one))
            {
                let Some(replica) = replicas.iter_mut().find(|it| it.shard.0 == chunk.shard) else {
                    continue;
                };
                replica.transfer.pull.iter_mut().for_each(|pull| pull.noted = Some(Address::default()));
                replica.chunk_arrived(NodeId(1), chunk, &mut fixture.context());
                if let Some(job) = replica.transfer.pull.as_ref().and_then(|pull| pull.importing) {
                    replica.imported(job, Ok(None), &mut fixture.context());
                }
            }
            fixture.now += runnel_model::config::TICK;
            fixture.context().quotas.recount_pulls(Default::default());
        }
        assert_eq!(replicas.len(), 0, "these have not ended after {pulls} pulls");
        assert_eq!(pulls, 60 * 5 + 1);
    }

    #[test]
    fn a_copy_that_replaces_one_lost_in_a_salvage_is_not_a_planned_move() {
        let is_paced = |salvaged_version, nodes: &[u32], leaving: &[u32]| {
            let mut cluster = runnel_cluster::control::found(1, vec![Member::default(); 4], 1);
            cluster.shards[0].salvaged_version = salvaged_version;
            let shard = &mut cluster.shards[1];
            (shard.nodes, shard.joining, shard.leaving) = (nodes.into(), vec![4], leaving.into());
            is_planned(ShardId(1), NodeId(4), &cluster)
        };
        assert!(!is_paced(9, &[1, 4], &[]) && !is_paced(9, &[1, 2, 4], &[]));
        assert!(is_paced(9, &[1, 2, 4], &[3]), "a later move is paced again");
        assert!(is_paced(0, &[1, 4], &[]), "the growth of a single node is paced");
    }
}
