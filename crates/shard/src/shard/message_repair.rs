//! How a replica gets back single messages that are damaged on its disk, or that came as tombstones in a transfer.
//!
//! Such damage harms neither the term, the vote, the log nor the records, so the replica goes on voting and leading. A
//! position means the same message on every replica that has applied it, so any of them can give a copy, whether it is a
//! voter, a learner, far behind, or no longer a member.
//!
//! While any message is missing, the replica makes *passes* over its tombstones:
//!
//! 1. A [`Repair`] job lists a batch of them.
//! 2. The batch goes to each of the shard's nodes as [`Kind::Wanted`]. This node looks too, since a read may mend.
//! 3. Each answers with [`Kind::Found`], from its last checkpoint.
//! 4. The next job stores the first copies that came, and lists the next batch.
//!
//! A tombstone is never final, so passes go on for as long as the message is held, at longer and longer pauses. They
//! also show which nodes lack every missing message. A leader lets no other node give up its copy of the shard.

use std::collections::BTreeSet;
use std::time::Duration;

use runnel_cluster::peer::{Kind, MessageCopies};
use runnel_model::config::{HEARTBEAT, SILENCE};
use runnel_model::storage::{Copies, FindCopies, Job, JobId, Positioned, Remainder, Repair, Repaired};
use runnel_model::summary::LogEnd;
use runnel_model::time::Instant;
use runnel_proto::{NodeId, Position, ShardId};

use super::Shard;
use crate::context::{Context, CopyRequest, NodeEvent, Purpose, ReadContext};

/// The pause after a pass that has repaired nothing doubles from the first of these to the second.
const SHORTEST_PAUSE: Duration = HEARTBEAT;
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A batch goes on without the answers that take longer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(4);
/// For how long a disk counts as unfit for a leader.
const UNFIT_FOR: Duration = Duration::from_secs(60);
/// So many newly damaged messages are more than one sector's. A reader would wait for each batch of those that follow.
const MUCH_DAMAGE: u64 = 128;
/// After a copy could not be stored, each pass may write more in vain, so nothing hastens one.
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_secs(5);

/// A replica's missing messages, and its search for them.
#[derive(Default)]
pub struct MessageRepair {
    /// How many tombstones the store has for the replica.
    tombstones: u64,
    /// The store knows of damaged messages that have no tombstones yet.
    has_suspects: bool,
    /// The nodes that have said that they have none of the missing messages.
    lacking: BTreeSet<NodeId>,
    pass: Option<Pass>,
    /// The nodes that were within reach when the last pass began.
    asked: BTreeSet<NodeId>,
    /// A pass should begin as soon as it may, whatever `pause` is.
    is_pass_wanted: bool,
    last_pass_ended_at: Instant,
    pause: Duration,
    progress: RepairProgress,
    /// Until then the disk counts as unable to take copies, and as unfit for a leader.
    cannot_store_until: Instant,
    unfit_until: Instant,
    /// What is committed in this shard, by the last request for copies.
    heard_term_ends: Vec<LogEnd>,
}

/// What a read that waits for a repair goes by.
#[derive(Clone, Copy, Debug, Default)]
pub struct RepairProgress {
    /// How many messages have been repaired.
    pub repaired: u64,
    /// How many passes have begun, which is also the latest one's number.
    pub passes: u64,
    /// The latest pass which has shown that no node can give any of the messages that were missing when it began.
    pub last_hopeless_pass: u64,
}

struct Pass {
    step: Step,
    /// The nodes that have had no message of any batch so far, and those of them that could read all that they have.
    empty_handed: BTreeSet<NodeId>,
    lacking: BTreeSet<NodeId>,
    /// Some missing message has no tombstone, or has been found and not stored. The answers then prove nothing.
    is_incomplete: bool,
    has_repaired: bool,
    /// How many tombstones it has listed and not removed.
    remaining: u64,
}

enum Step {
    Storing(JobId),
    Asking { id: u64, last: Position, awaited: BTreeSet<NodeId>, until: Instant },
}

impl MessageRepair {
    /// For a copy of the shard that has so many tombstones.
    pub fn new(tombstones: u64) -> MessageRepair {
        MessageRepair { tombstones, ..MessageRepair::default() }
    }

    /// For the child of a split, which may have any of its parent's tombstones.
    pub(super) fn uncounted() -> MessageRepair {
        MessageRepair { has_suspects: true, ..MessageRepair::default() }
    }

    fn is_needed(&self) -> bool {
        self.tombstones > 0 || self.has_suspects
    }
}

/// Whether an operator has asked for a node to be emptied, and it has been declared dead.
pub(super) fn is_given_up(node: NodeId, cx: ReadContext) -> bool {
    cx.view.cluster.member(node).is_none_or(|member| member.dead && member.draining)
}

pub(super) fn is_within_reach(node: NodeId, cx: ReadContext) -> bool {
    let peer = cx.view.peers.all.get(&node).filter(|peer| peer.heard_within(cx.now, SILENCE));
    node == cx.view.node || peer.is_some_and(|peer| peer.health.serving)
}

impl Shard {
    /// How many of the replica's messages are missing.
    pub fn missing_messages(&self) -> u64 {
        self.message_repair.tombstones
    }

    /// Whether any is, or may be.
    pub fn misses_messages(&self) -> bool {
        self.message_repair.is_needed()
    }

    pub fn repair_progress(&self) -> RepairProgress {
        self.message_repair.progress
    }

    /// Whether readers are better served by another node. This one's disk has lately had much damage, or had no room
    /// for a copy, or could not read one back.
    pub fn has_unfit_disk(&self, now: Instant) -> bool {
        now < self.message_repair.unfit_until
    }

    /// Whether `node` may have the last intact copy of a message, and so must keep its copy of the shard.
    pub(super) fn may_have_last_copy(&self, node: NodeId, cx: ReadContext) -> bool {
        let repair = &self.message_repair;
        repair.is_needed() && !repair.lacking.contains(&node) && !is_given_up(node, cx)
    }

    /// The nodes, this one included, that may yet give a missing message.
    pub fn possible_sources(&self, cx: ReadContext) -> Vec<NodeId> {
        self.shard_nodes(cx).into_iter().filter(|&node| self.may_have_last_copy(node, cx)).collect()
    }

    /// The nodes that may have a copy of the shard. The description and the log may each be ahead of the other.
    fn shard_nodes(&self, cx: ReadContext) -> BTreeSet<NodeId> {
        let placed = cx.view.cluster.shard(self.shard).into_iter().flat_map(|shard| shard.all_node_ids());
        placed.chain(self.member_nodes()).chain([cx.view.node]).collect()
    }

    fn sources_within_reach(&self, cx: ReadContext) -> BTreeSet<NodeId> {
        self.shard_nodes(cx).into_iter().filter(|&node| is_within_reach(node, cx)).collect()
    }

    /// Takes the store's news that it has found damaged messages.
    pub fn messages_damaged(&mut self, cx: &mut Context) {
        let repair = &mut self.message_repair;
        (repair.has_suspects, repair.pause) = (true, Duration::ZERO);
        repair.lacking.clear();
        if let Some(pass) = &mut repair.pass {
            pass.is_incomplete = true;
        }
        self.hasten_message_repair(cx);
    }

    /// Has a pass begin soon, as when a read waits for a missing message.
    pub fn hasten_message_repair(&mut self, cx: &mut Context) {
        self.message_repair.is_pass_wanted = true;
        self.tend_message_repair(cx);
    }

    /// Begins a pass that is due, or goes on without answers that will not come.
    pub(super) fn tend_message_repair(&mut self, cx: &mut Context) {
        let repair = &self.message_repair;
        match &repair.pass {
            Some(Pass { step: Step::Asking { awaited, until, .. }, .. })
                if cx.now >= *until || !awaited.iter().any(|&node| is_within_reach(node, cx.read())) =>
            {
                self.end_batch(Vec::new(), cx)
            }
            None if cx.view.health.serving && (repair.is_needed() || repair.is_pass_wanted) => {
                let sources = self.sources_within_reach(cx.read());
                let is_urgent = repair.is_pass_wanted || !sources.is_subset(&repair.asked);
                let pause = match is_urgent {
                    _ if cx.now < repair.cannot_store_until => PAUSE_AFTER_A_FAILURE,
                    true => repair.pause.min(SHORTEST_PAUSE),
                    false => repair.pause,
                };
                if cx.now >= repair.last_pass_ended_at + pause {
                    self.begin_pass(sources, cx);
                }
            }
            _ => {}
        }
    }

    fn begin_pass(&mut self, sources: BTreeSet<NodeId>, cx: &mut Context) {
        let step = self.store_copies(Vec::new(), Position::START, cx);
        let repair = &mut self.message_repair;
        let (empty_handed, lacking) = (sources.clone(), sources.clone());
        repair.pass = Some(Pass {
            step,
            empty_handed,
            lacking,
            is_incomplete: false,
            has_repaired: false,
            remaining: 0,
        });
        (repair.asked, repair.is_pass_wanted) = (sources, false);
        repair.progress.passes += 1;
    }

    fn store_copies(&self, copies: Vec<Positioned>, after: Position, cx: &mut Context) -> Step {
        let job = cx.local.jobs.expect(self.shard, Purpose::Repair);
        cx.local.jobs.push(Job::Repair(job, Repair { space: self.state.space, copies, after }));
        Step::Storing(job)
    }

    /// Takes the result of a [`Repair`] job.
    pub fn repair_job_done(&mut self, job: JobId, result: Repaired, cx: &mut Context) {
        let repair = &mut self.message_repair;
        let is_awaited = |pass: &&mut Pass| matches!(pass.step, Step::Storing(it) if it == job);
        let Some(pass) = repair.pass.as_mut().filter(is_awaited) else { return };
        repair.tombstones = (repair.tombstones + result.added).saturating_sub(result.removed);
        repair.progress.repaired += result.repaired;
        pass.remaining = (pass.remaining + result.listed).saturating_sub(result.removed);
        pass.has_repaired |= result.repaired > 0;
        pass.is_incomplete |= result.awaits_checkpoint || result.has_failed_to_store;
        if result.awaits_checkpoint && self.state.has_changes() {
            cx.out.emit(NodeEvent::CheckpointWanted);
        }
        if result.added > 0 {
            repair.lacking.clear();
        }
        if result.repaired > 0 {
            tracing::info!(shard = self.shard.0, count = result.repaired, "repaired damaged messages");
        }
        if result.has_failed_to_store {
            tracing::warn!(shard = self.shard.0, "a repair has no room, or can't read back what it stores");
            repair.cannot_store_until = cx.now + UNFIT_FOR;
        }
        if result.has_failed_to_store || result.added >= MUCH_DAMAGE {
            repair.unfit_until = cx.now + UNFIT_FOR;
        }
        match result.last {
            Some(last) if result.tombstones.is_empty() => {
                let step = self.store_copies(Vec::new(), last, cx);
                self.set_step(step);
            }
            Some(last) => self.ask_for_copies(result.tombstones, last, cx),
            None => self.end_pass(cx),
        }
    }

    fn set_step(&mut self, step: Step) {
        self.message_repair.pass.as_mut().expect("a pass is under way").step = step;
    }

    fn ask_for_copies(&mut self, tombstones: Vec<Positioned>, last: Position, cx: &mut Context) {
        let (id, awaited) = (cx.local.random(), self.message_repair.asked.clone());
        let wanted = MessageCopies {
            shard: self.shard.0,
            id,
            cluster_version: cx.view.cluster.version,
            messages: tombstones,
            term_ends: self.state.summary.term_ends(),
            ..MessageCopies::default()
        };
        for &node in &awaited {
            match node == cx.view.node {
                true => self.copies_wanted(node, wanted.clone(), cx),
                false => cx.send(node, Kind::Wanted(wanted.clone())),
            }
        }
        self.set_step(Step::Asking { id, last, awaited, until: cx.now + ANSWER_TIMEOUT });
    }

    /// Looks for the messages that the replica on `node` lacks.
    pub fn copies_wanted(&mut self, node: NodeId, wanted: MessageCopies, cx: &mut Context) {
        // The log of a shard that has been split off says nothing about this one's.
        if wanted.shard == self.shard.0 {
            self.message_repair.heard_term_ends = wanted.term_ends;
        }
        // A wanted message may be in an entry that this replica has never heard to be committed, and no leader may be
        // able to say so any more.
        let is_in_doubt =
            self.can_apply() && !self.consensus.commit_within(&self.message_repair.heard_term_ends);
        let purpose = Purpose::Copies(CopyRequest {
            from: node,
            shard: ShardId(wanted.shard),
            id: wanted.id,
            cluster_version: cx.view.cluster.version,
        });
        let (job, has_unsaved_entries) =
            (cx.local.jobs.expect(self.shard, purpose), is_in_doubt || self.has_unsaved_entries());
        let find = FindCopies { space: self.state.space, tombstones: wanted.messages, has_unsaved_entries };
        cx.local.jobs.push(Job::FindCopies(job, find));
    }

    /// Answers a request with what the disk has found.
    pub fn give_copies(&mut self, request: CopyRequest, copies: Copies, cx: &mut Context) {
        if copies.awaits_checkpoint && self.state.has_changes() {
            cx.out.emit(NodeEvent::CheckpointWanted);
        }
        let answer = MessageCopies {
            shard: request.shard.0,
            id: request.id,
            cluster_version: request.cluster_version,
            messages: copies.messages,
            term_ends: Vec::new(),
            remainder: copies.remainder.into(),
        };
        match request.from == cx.view.node {
            true => self.copies_found(request.from, answer, cx),
            false => cx.send(request.from, Kind::Found(answer)),
        }
    }

    /// Whether the replica has messages that its next checkpoint will have, and that its last one lacks.
    pub(super) fn has_unsaved_entries(&self) -> bool {
        self.can_apply() && self.state.saved_index() < self.consensus.committed()
    }

    pub(super) fn can_apply(&self) -> bool {
        !self.state.is_placeholder() && !self.is_repairing()
    }

    /// Takes a node's answer to a batch.
    pub fn copies_found(&mut self, node: NodeId, copies: MessageCopies, cx: &mut Context) {
        let Some(pass) = &mut self.message_repair.pass else { return };
        let Step::Asking { id: asked, awaited, .. } = &mut pass.step else { return };
        if *asked != copies.id || !awaited.remove(&node) {
            return;
        }
        if !copies.messages.is_empty() || copies.remainder() == Remainder::AskAgain {
            pass.empty_handed.remove(&node);
        }
        if !copies.messages.is_empty() || copies.remainder() != Remainder::Absent {
            pass.lacking.remove(&node);
            self.message_repair.lacking.remove(&node);
        }
        if !copies.messages.is_empty() || awaited.is_empty() {
            self.end_batch(copies.messages, cx);
        }
    }

    fn end_batch(&mut self, copies: Vec<Positioned>, cx: &mut Context) {
        let pass = self.message_repair.pass.as_mut().expect("a pass is under way");
        let Step::Asking { last, ref awaited, .. } = pass.step else { unreachable!("a batch was asked for") };
        pass.empty_handed.retain(|node| !awaited.contains(node));
        pass.lacking.retain(|node| !awaited.contains(node));
        let step = self.store_copies(copies, last, cx);
        self.set_step(step);
    }

    fn end_pass(&mut self, cx: &mut Context) {
        let (nodes, repair) = (self.shard_nodes(cx.read()), &mut self.message_repair);
        let pass = repair.pass.take().expect("a pass is under way");
        // After a split, only a pass shows which half has which.
        repair.tombstones = pass.remaining;
        repair.last_pass_ended_at = cx.now;
        repair.pause = match pass.has_repaired {
            true => Duration::ZERO,
            false => (2 * repair.pause).clamp(SHORTEST_PAUSE, LONGEST_PAUSE),
        };
        if !pass.is_incomplete {
            repair.has_suspects = false;
            repair.lacking.extend(pass.lacking);
            let has_nothing = |node: &NodeId| {
                pass.empty_handed.contains(node)
                    || repair.lacking.contains(node)
                    || is_given_up(*node, cx.read())
            };
            if nodes.iter().all(has_nothing) {
                repair.progress.last_hopeless_pass = repair.progress.passes;
            }
        }
        self.tend_message_repair(cx);
    }
}
