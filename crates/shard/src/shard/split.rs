//! How a shard splits in two, on the nodes that it is on, without copying anything.
//!
//! The **parent** keeps the lower half of its hashes, and the **child** gets the upper half. An ordinary move may then take either
//! elsewhere.
//!
//! 1. The control group adds the child to the description as *pending*, on its parent's nodes. Neither moves while it is.
//!    It does so at an operator's order, when the leader [finds the shard outgrown](Shard::outgrown_end), or when nodes lead too few.
//! 2. The parent's leader sees a child whose hashes it still covers. Once a majority is [ready](Shard::must_stop_for_split), it closes every
//!    session, as when it resigns, and proposes [`Split`]. No replica begins to serve while a split is [due](Shard::due_split), so no
//!    later entry is for the upper half. A follower takes the entry only once its own description has the child.
//! 3. Each replica applies the entry. That narrows its summary, and sets a copy of the summary and of all sessions aside as
//!    [`Offspring`](crate::state::Offspring). The leader serves the lower half again at once, in the same term.
//! 4. The node takes a checkpoint. It stores the parent's unsaved records, of both halves, and the offspring in a new space that
//!    shares the parent's keys. After a crash the node therefore has both halves, or applies the entry again.
//! 5. The node starts the child from that checkpoint, as after a restart. It has its parent's replica id, so the parent's voters
//!    are its voters, and its log begins after the split's entry. They elect a leader, which waits out the parent's leases.
//! 6. Any replica that has applied the entry tells the control group, which ends the pending state. No client waits for that: it
//!    learns of the split when it opens the parent, forks its session, and retries each call in the half that has its channel.
//!
//! A replica id must not vote twice in one term, so a replica passes its id to each child **once**, and notes that in the
//! same append as the child's identity.
//!
//! **A replica that misses the entry** gets the lower half by a transfer. It passes its id to a child that has no copy, so that one
//! keeps its vote and is sent the upper half. A replica that has the entry in its log takes no transfer that would skip it. The
//! majority that committed a split therefore has the child's data. If that lacks damaged messages, the absent replica may have their
//! last copies. So it answers the child's requests for them, and takes the lower half only once it has. A replica of the
//! child that is out of reach may lack messages too, and nobody can tell. The upper half is then copied first.
//! Nor does the old copy go in any other way, as for lack of room, while the upper half is [unproven](Shard::unproven_descendants).
//!
//! **After a salvage or a restore** the parent may be back before a split that has happened. It then repeats the split, and the
//! offspring has no voters. That becomes a replica only on the disk from which a salvage has the child go on.

use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::{EntryType, Message};
use runnel_cluster::peer::{Kind, MessageCopies};
use runnel_model::command::{Membership, Split};
use runnel_model::ids::ReplicaId;
use runnel_model::summary::{LogEnd, Summary};
use runnel_model::time::Instant;
use runnel_proto::{NodeId, ShardId, wire};

use super::Shard;
use super::lease::Leases;
use super::message_repair::{MessageRepair, is_within_reach};
use crate::consensus::{Consensus, EntryLog, Vote};
use crate::context::{Context, NodeEvent, Peer, ReadContext};
use crate::state::State;

/// A leader waits no longer than this for slow disks to get ready for a split.
const MAX_PREPARATION: Duration = Duration::from_secs(7);

/// What a replica keeps track of for splits.
#[derive(Default)]
pub struct Splits {
    /// See [`runnel_model::notes::Identity::last_child`]. Shards are numbered in the order of their splits.
    pub(super) last_child: u32,
    /// The version of the last description that asked for no split. That stays so until the state is replaced.
    pub(super) settled_version: u64,
    /// Since when it has gone on serving although a split is due.
    postponed_since: Option<Instant>,
    /// While it leads: when the span began over which its load is judged, and [`State::calls_applied`] then.
    span: Option<(Instant, u64)>,
    /// It was too large or too busy in the last span.
    is_outgrown: bool,
    /// The children from this hash on get their copies by transfers, while this replica still has their data. 0 means none.
    pub(super) copied_first_from: u32,
    /// The entry that split this shard off, if a salvage has doubted it before it had applied any other.
    pub(super) doubted_origin: Option<LogEnd>,
}

impl Splits {
    pub(super) fn after_child(last_child: u32) -> Splits {
        Splits { last_child, ..Splits::default() }
    }

    fn forget_load(&mut self) {
        (self.span, self.is_outgrown) = (None, false);
    }
}

fn is_known_split(first_hash: u32, cx: ReadContext) -> bool {
    cx.view.cluster.shards.binary_search_by_key(&first_hash, |it| it.first_hash).is_ok()
}

/// Each comes with its entry's index.
fn splits_in(append: &Message) -> impl Iterator<Item = (u64, Split)> {
    let changes = append.entries.iter().filter(|entry| entry.entry_type != EntryType::EntryNormal);
    changes.filter_map(|entry| match Membership::decode(&entry.data) {
        Ok(Membership::Split(split)) => Some((entry.index, split)),
        _ => None,
    })
}

impl Shard {
    pub(super) fn judge_growth(&mut self, cx: ReadContext) {
        if self.leader.is_none() || self.shard == ShardId::CONTROL {
            return self.splits.forget_load();
        }
        let (config, calls) = (&cx.view.config, self.state.calls_applied);
        let (began, earlier_calls) = *self.splits.span.get_or_insert((cx.now, calls));
        if cx.now >= began + config.split_after {
            let rate = calls.saturating_sub(earlier_calls) as f64 / (cx.now - began).as_secs_f64();
            self.splits.is_outgrown =
                rate > config.split_rate as f64 || self.current_bytes(cx) > config.split_bytes;
            self.splits.span = Some((cx.now, calls));
        }
    }

    /// Where this shard's hashes end, if they are too many for one shard.
    pub fn outgrown_end(&self) -> Option<u32> {
        self.splits.is_outgrown.then_some(self.state.summary.end_hash)
    }

    /// The oldest split that the description has and this replica has not applied.
    pub(super) fn due_split(&mut self, cx: ReadContext) -> Option<Split> {
        let cluster = &cx.view.cluster;
        if self.leader.is_some() && self.splits.settled_version == cluster.version {
            return None;
        }
        let child = cluster.children_of(self.shard).find(|it| self.state.summary.covers(it.first_hash));
        let child = self.inherited_child(cluster).or(child);
        self.splits.settled_version = if child.is_none() { cluster.version } else { 0 };
        child.map(|it| Split { child: ShardId(it.id), first_hash: it.first_hash, is_repeat: !it.is_pending })
    }

    /// Whether a due split keeps this replica from serving. One that serves already goes on, as if it had yet to hear of the
    /// split, while slow disks are busy with checkpoints for which the upper half would have to wait.
    pub(super) fn must_stop_for_split(&mut self, cx: ReadContext) -> bool {
        let postponed_since = self.splits.postponed_since.take().unwrap_or(cx.now);
        let Some(split) = self.due_split(cx) else { return false };
        let is_ready = |id: &ReplicaId| match cx.view.peers.all.get(&id.node()) {
            _ if id.node() == cx.view.node => !cx.view.health.is_unready_to_split,
            peer => is_within_reach(id.node(), cx) && peer.is_some_and(|it| !it.health.is_unready_to_split),
        };
        let postpones = self.leader.is_some()
            && !split.is_repeat
            && cx.now < postponed_since + MAX_PREPARATION
            && !self.is_majority(&Vec::from_iter(self.voters().filter(is_ready)), None);
        self.splits.postponed_since = postpones.then_some(postponed_since);
        !postpones
    }

    /// Step 2. Call it while this replica leads in Raft and does not serve.
    pub(super) fn propose_split(&mut self, cx: &mut Context) {
        let may_propose = self.consensus.members_are_settled()
            && !self.followers.is_handing_over(self.consensus.term())
            && !self.is_repairing();
        if may_propose && let Some(split) = self.due_split(cx.read()) {
            tracing::info!(shard = self.shard.0, child = split.child.0, "splitting");
            // A half that a salvage has emptied has all hashes, and applies no split until it has been narrowed.
            let change = self.narrowing(&cx.view.cluster).unwrap_or(Membership::Split(split));
            self.consensus.propose(Bytes::from(change.encode()), true);
        }
    }

    /// Whether an append has a split that this replica must not take yet.
    ///
    /// If only a node survived that has not heard of the child, nobody would own the child's hashes. A split that this replica
    /// [could not apply](Shard::last_to_apply) is taken only from a leader that needs it for the commit, since the child's copy may depend on that.
    /// A log-only replica never helps to commit one. It could not make the child, which would then begin with a single copy.
    pub(super) fn refuses_split_in(&self, append: &Message, cx: ReadContext) -> bool {
        splits_in(append).any(|(index, split)| {
            cx.view.cluster.shard(split.child).is_none()
                || match index <= append.commit {
                    true => self.would_discard_upper_half(split, cx),
                    false => self.is_log_only(),
                }
        })
    }

    /// The last committed entry before any split that would throw away an upper half which is still needed.
    pub(super) fn last_to_apply(&self, cx: ReadContext) -> u64 {
        let committed = self.consensus.committed();
        let last_child = cx.view.cluster.shard(ShardId(self.splits.last_child));
        if !last_child.is_some_and(|it| it.parent != 0 && self.state.summary.covers(it.first_hash)) {
            return committed;
        }
        let mut splits = self.state.pending_splits(committed);
        splits
            .find(|&(_, split)| self.would_discard_upper_half(split, cx))
            .map_or(committed, |(index, _)| index - 1)
    }

    /// A replica that has passed its id to the child already does not keep the offspring.
    fn would_discard_upper_half(&self, split: Split, cx: ReadContext) -> bool {
        let has_passed_id = !split.is_repeat && split.child.0 <= self.splits.last_child;
        has_passed_id && self.must_keep_hashes_from(split.first_hash, cx)
    }

    /// Step 3 is done.
    pub(super) fn split_applied(&mut self, cx: &mut Context) {
        cx.local.counters.splits += 1;
        self.splits.forget_load();
        cx.out.emit(NodeEvent::CheckpointWanted);
        if self.consensus.leads() {
            // The followers must hear of the commit, and the control group of the split.
            let seats =
                cx.view.cluster.shard(ShardId::CONTROL).into_iter().flat_map(wire::Shard::all_node_ids);
            self.member_nodes().chain(seats).for_each(|node| cx.out.emit(NodeEvent::ProbeWanted(node)));
        }
    }

    /// Whether a checkpoint from another replica would make this one skip a split that it can still make, or lose its offspring.
    pub(super) fn must_split_before(&mut self, received: &Summary) -> bool {
        let is_in_log =
            |it: &&LogEnd| it.index > self.state.summary.index && self.consensus.has_entry(it.index, it.term);
        let unapplied = received.splits.iter().rfind(is_in_log).filter(|_| self.can_apply());
        if let Some(entry) = unapplied {
            self.consensus.commit_to(entry.index);
        }
        unapplied.is_some() || !self.state.offspring.is_empty()
    }

    /// Whether a node must not replace its copy yet, because that may be from before a split and have messages that a child lacks.
    pub fn withholds_transfer(&self, node: NodeId, cx: &mut Context) -> bool {
        let Some(&child) = cx.view.awaited_copies.get(&(node, self.shard)) else {
            return self.state.offspring.iter().any(|it| it.space.is_some());
        };
        // This tells it which of its entries are committed, as the child's own requests cannot.
        let request = MessageCopies {
            shard: self.shard.0,
            cluster_version: cx.view.cluster.version,
            term_ends: self.state.summary.term_ends(),
            ..MessageCopies::default()
        };
        cx.send(node, Kind::Wanted(request));
        cx.out.emit(NodeEvent::RepairAwaited(child));
        true
    }

    /// An empty or discarded replica has none, though its summary covers every hash.
    fn has_messages_to_keep(&self) -> bool {
        self.can_apply() && self.has_copy() && !self.is_empty()
    }

    /// Whether `other` is a descendant whose messages this replica would lose if `received` took the place of its state.
    fn gives_up(&self, other: &wire::Shard, received: &Summary, cx: ReadContext) -> bool {
        self.state.summary.covers(other.first_hash)
            && !received.covers(other.first_hash)
            && cx.view.cluster.lineage(other).skip(1).any(|it| it.id == self.shard.0)
    }

    /// Whether `received` would replace messages that a descendant may need, and `sender` could not know that.
    ///
    /// A sender that has the descendant [withholds](Shard::withholds_transfer) the transfer itself. Otherwise some other node of the
    /// descendant must be within reach, and none of those may await this copy.
    pub(super) fn must_keep_upper_half(&self, sender: NodeId, received: &Summary, cx: ReadContext) -> bool {
        let (own, cluster) = (&self.state.summary, &cx.view.cluster);
        if !self.has_messages_to_keep() || received.end_hash == 0 || !own.covers(received.end_hash) {
            return false;
        }
        let is_given_up = |it: &&wire::Shard| self.gives_up(it, received, cx);
        let may_need_copy = |it: &wire::Shard| {
            let has_copy = |node: &NodeId| !it.joining.contains(&node.0) && *node != cx.view.node;
            let holders = Vec::from_iter(it.all_node_ids().filter(has_copy));
            if holders.contains(&sender) && !it.leaving.contains(&sender.0) {
                return false;
            }
            let awaits = |node: NodeId| cx.view.peers.all[&node].awaited_copies.contains(&self.shard.0);
            let mut heard =
                it.all_node_ids().filter(|&node| node != cx.view.node && is_within_reach(node, cx));
            heard.any(awaits) || !holders.iter().any(|&node| is_within_reach(node, cx))
        };
        !is_known_split(received.end_hash, cx)
            || cluster.shards_on(cx.view.node).filter(is_given_up).any(may_need_copy)
    }

    /// Whether `received` must wait until the descendants that it lacks have copies of their own on this node, which this brings about.
    ///
    /// That is so while fewer than two other nodes of a descendant report a copy. One that is absent may have tombstones, and one that
    /// was log-only at the split has nothing. The one that remains could be left with the only intact copy of a message.
    pub(super) fn must_copy_upper_half_first(&mut self, received: &Summary, cx: ReadContext) -> bool {
        let must_wait = received.end_hash != 0
            && self.must_keep_hashes_from(received.end_hash, cx)
            && !self.must_split_before(received);
        if must_wait {
            self.splits.copied_first_from = received.end_hash;
        }
        must_wait
    }

    /// Whether this node has a copy of a descendant that needs nothing from `node`'s copy of this shard.
    fn has_own_copy_without(&self, node: NodeId, descendant: &wire::Shard, cx: ReadContext) -> bool {
        cx.view.own_copies.contains(&ShardId(descendant.id))
            && !cx.view.awaited_copies.contains_key(&(node, self.shard))
    }

    /// The descendants from `first_hash` on that are placed on `node`, and that two others of their nodes are not known to have whole.
    /// A restart forgets only what proves them whole.
    fn unproven_descendants<'a>(
        &'a self,
        node: NodeId,
        first_hash: u32,
        cx: ReadContext<'a>,
    ) -> impl Iterator<Item = &'a wire::Shard> {
        let cluster = &cx.view.cluster;
        let above = &cluster.shards[cluster.shards.partition_point(|it| it.first_hash < first_hash)..];
        let descendants = above.iter().take_while(|it| cluster.lineage(it).any(|it| it.id == self.shard.0));
        descendants.filter(move |it| {
            let is_settled = |other: &NodeId| !it.joining.contains(&other.0);
            let is_whole = |other: &NodeId| match cx.view.peers.all.get(other) {
                _ if *other == cx.view.node => self.has_own_copy_without(node, it, cx),
                // Only a leader goes by what an absent node said last. A joining one may have deleted that replica since.
                Some(peer) => {
                    let is_current = is_within_reach(*other, cx) && peer.copies.contains(&it.id);
                    peer.whole_copies.contains(&it.id)
                        && (is_current || node != cx.view.node && is_settled(other))
                }
                None => false,
            };
            let others = || it.all_node_ids().filter(|&other| other != node);
            it.is_on(node) && others().filter(is_whole).count() < others().filter(is_settled).count().min(2)
        })
    }

    /// See [`CatchUp::unproven_from`](runnel_cluster::peer::CatchUp::unproven_from). Only a follower without room is worth a search.
    pub(super) fn first_unproven_hash(&self, follower: ReplicaId, cx: ReadContext) -> Option<u32> {
        let end = Some(self.state.summary.end_hash).filter(|&end| end != 0)?;
        if !self.followers.waits_for_room(follower) || !is_known_split(end, cx) {
            return Some(end);
        }
        self.unproven_descendants(follower.node(), end, cx).next().map(|it| it.first_hash)
    }

    /// Whether this copy is from before the split at `first_hash`, and may be one of just two with some message above that.
    fn must_keep_hashes_from(&self, first_hash: u32, cx: ReadContext) -> bool {
        let me = cx.view.node;
        let is_needed = |it: &wire::Shard| {
            self.state.summary.covers(it.first_hash) && !self.has_own_copy_without(me, it, cx)
        };
        self.keeps_messages_at(first_hash)
            && (!is_known_split(first_hash, cx)
                || self.unproven_descendants(me, first_hash, cx).any(is_needed))
    }

    /// Whether this copy must not be discarded, since it has messages of a descendant that the leader cannot answer for, or
    /// that is being copied first.
    pub(super) fn must_keep_for_descendants(&self, cx: ReadContext) -> bool {
        let last_child = cx.view.cluster.shard(ShardId(self.splits.last_child)).filter(|it| it.parent != 0);
        let mut hashes =
            last_child.map(|it| it.first_hash).into_iter().chain(self.demand.catch_up.unproven_from);
        // A newer description may have further splits.
        let knows_more = |peer: &Peer| peer.cluster_version > cx.view.cluster.version;
        hashes.any(|hash| {
            self.keeps_messages_at(hash) && cx.view.peers.all.values().any(knows_more)
                || self.must_keep_hashes_from(hash, cx)
        })
    }

    /// Whether this replica has a sound copy that includes a hash.
    pub fn keeps_messages_at(&self, hash: u32) -> bool {
        self.state.summary.covers(hash) && self.has_messages_to_keep()
    }

    /// Whether this replica has yet to pass its id to one of its shard's children.
    pub fn owes_id_to(&self, child: &wire::Shard) -> bool {
        child.id > self.splits.last_child && !self.is_empty()
    }

    /// Whether this replica has what one of its shard's children begins with, or will once it has applied the split.
    pub fn has_data_of(&self, child: &wire::Shard) -> bool {
        let covers = !self.state.is_placeholder()
            && self.state.summary.covers(child.first_hash)
            && !(1..=child.first_hash).contains(&self.splits.copied_first_from);
        self.owes_id_to(child)
            && self.has_copy()
            && (covers || self.state.offspring.iter().any(|it| it.shard.0 == child.id))
    }

    /// Where the hashes end that this replica and its offspring have together, as in [`Summary::end_hash`].
    pub(super) fn end_hash(&self) -> u32 {
        self.state.offspring.first().map_or(&self.state.summary, |it| &it.summary).end_hash
    }

    /// Step 5: gives the next child whose checkpoint is durable. Its identity must be noted together with this replica's.
    pub fn take_child(&mut self, cx: &mut Context) -> Option<Shard> {
        let last_child = self.splits.last_child;
        let offspring =
            self.state.offspring.extract_if(.., |it| it.is_saved).find(|it| it.shard.0 > last_child)?;
        let shard = offspring.shard;
        let state =
            State::restore(offspring.into_saved(), cx.local.random()).expect("its parent has these sessions");
        let mut child = self.pass_id_to(shard, state, cx);
        child.message_repair = MessageRepair::uncounted();
        Some(child)
    }

    /// A replica with this one's vote and no copy, for a child whose split this one has missed. It must be noted likewise.
    pub fn child_without_copy(&mut self, shard: ShardId, cx: &mut Context) -> Shard {
        let state = State::new(cx.quotas.new_space(), Summary::default(), cx.local.random());
        let mut child = self.pass_id_to(shard, state, cx);
        child.discarded = self.has_vote().then(LogEnd::default);
        child
    }

    /// Takes the news that this replica has applied nothing since it was split off, and that a salvage has doubted its shard.
    pub fn doubt_origin(&mut self) {
        self.splits.doubted_origin = Some(LogEnd::of(&self.state.summary));
    }

    /// Whether this replica knows of any voter. The offspring of a repeated split does not.
    pub fn has_voters(&self) -> bool {
        !self.state.summary.voters.is_empty()
    }

    fn pass_id_to(&mut self, shard: ShardId, state: State, cx: &mut Context) -> Shard {
        assert!(shard.0 > std::mem::replace(&mut self.splits.last_child, shard.0), "an id is passed on once");
        let Summary { index, term, members_changed_at, .. } = state.summary;
        let vote = Vote { term, for_replica: 0 };
        let consensus = Consensus::new(self.id(), EntryLog::after(index, term), vote, index, &state.summary);
        // A leader from before the split may still be delivering the child's channels.
        let mut leases = Leases::new(cx.now);
        leases.hear_of(self.leases.others_end_at().since(cx.now), cx.now);
        let mut child = Shard { leases, members_changed_at, ..Shard::new(shard, consensus, state, cx) };
        if self.is_returning(cx.now) {
            child.note_return(cx.now);
        }
        child
    }
}
