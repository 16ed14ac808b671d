//! Disks that lie, as far as the contract lets them and no less.
//!
//! One node at a time has a bad disk. It stays bad until what was harmed has gone and the node is a voter
//! everywhere again, so damage that nobody has found yet counts. And a disk loses its last writes only
//! where that can be known: see [`World::can_be_found_out`].

use raft::eraftpb::MessageType;
use runnel_check::history::FaultKind;
use runnel_core::peer::RaftMessage;
use runnel_core::storage::Mark;
use runnel_proto::wire::node_status::State;
use runnel_proto::wire::{Empty, request};
use runnel_proto::{NodeId, ShardId};
use runnel_store::memory::Drive;

use super::World;

/// What is done to one file, or to the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// One bit is flipped.
    Flip,
    /// The file is cut short.
    Truncate,
    /// The file vanishes.
    Lose,
    /// The index fails its checksums.
    Index,
}

pub struct BadDisk {
    node: NodeId,
    /// Those of the present disk that have been damaged.
    files: Vec<String>,
    /// Nothing but setting it aside will do.
    must_go: bool,
    /// It has lost writes, so it must take no part in any shard.
    is_old: bool,
    /// Only running processes know that.
    rests_on_memory: bool,
}

impl World {
    fn witnesses(&self, id: NodeId) -> Vec<NodeId> {
        self.cluster.member(id).expect("members are fixed").witness_ids().collect()
    }

    /// Keeps a copy of a node's disk as it is now, if the node is whole.
    pub fn copy_disk(&mut self, id: NodeId) {
        if self.process(id).is_some_and(|process| process.broker.is_whole()) && !self.is_bad(id) {
            let node = self.node(id);
            node.copy = Some((node.drive.clone(), node.disk));
        }
    }

    /// Kills a node and empties its disk. Says false, and does nothing, if the contract forbids that now.
    pub fn wipe(&mut self, id: NodeId) -> bool {
        let is_allowed = self.setup.nodes >= 3 && self.bad_disk.as_ref().is_none_or(|bad| bad.node == id);
        if is_allowed {
            self.kill(id);
            self.fault(FaultKind::DiskWiped, format!("node {id}"));
            self.coverage.reach("disks_wiped");
            self.replace_disk(id);
        }
        is_allowed
    }

    /// Kills a node and gives it the copy of its disk. Says whether the contract allows that now.
    pub fn roll_back(&mut self, id: NodeId) -> bool {
        let Some((drive, disk)) = self.node(id).copy.clone() else { return false };
        let Some(mark) = self.recovered_mark(&drive).filter(|&mark| mark < self.node(id).past.mark) else {
            return false;
        };
        let Some(bad) = self.can_be_found_out(id, mark).filter(|_| self.may_harm()) else { return false };
        self.kill(id);
        self.fault(FaultKind::DiskRolledBack, format!("node {id} to {mark:?}"));
        self.coverage.reach("disks_rolled_back");
        (self.node(id).drive, self.node(id).disk, self.bad_disk) = (drive, disk, Some(bad));
        true
    }

    /// Damages a node's disk, and kills it if a process could not go on. Says whether the contract
    /// allows that now.
    pub fn damage(&mut self, id: NodeId, damage: Damage) -> bool {
        let files = self.node(id).drive.files();
        let (Some((file, length)), true) = (self.chance.pick_any(&files), self.may_harm()) else {
            return false;
        };
        let place = self.chance.within(0..length * 8);
        // Most of a batch's sector is padding, so half of the flips go where its contents are.
        let place = if self.chance.one_in(2) { place } else { place - place % 4_096 + place % 1_024 };
        let act = |drive: &Drive| match damage {
            Damage::Flip => drive.flip_bit(&file, place),
            Damage::Truncate => drive.truncate(&file, place / 8),
            Damage::Lose => drive.lose(&file),
            Damage::Index => drive.damage_index(),
        };
        // Damage at the very end of the log can't be told from a torn write, and so is a rollback.
        let trial = self.node(id).drive.clone();
        act(&trial);
        let lost_to = self.recovered_mark(&trial).filter(|&mark| mark < self.node(id).past.mark);
        let bad = match lost_to {
            Some(mark) => self.can_be_found_out(id, mark),
            None => {
                Some(BadDisk { must_go: damage == Damage::Index, ..BadDisk::new(id, vec![file.clone()]) })
            }
        };
        let Some(bad) = bad else { return false };
        if lost_to.is_some() || matches!(damage, Damage::Truncate | Damage::Lose) {
            self.end_process(id);
        }
        self.fault(FaultKind::DiskDamaged, format!("node {id}: {damage:?} in {file} at bit {place}"));
        self.coverage.reach("disks_damaged");
        act(&self.node(id).drive);
        self.bad_disk = Some(bad);
        true
    }

    /// Vouches for the disk of a node that waits for its witnesses, if the disk is in truth good.
    pub fn vouch(&mut self, id: NodeId) {
        if !self.is_bad(id) && self.status(id).is_some_and(|status| status.state() == State::Waiting) {
            self.coverage.reach("disks_vouched_for");
            self.ask_once(id, request::Kind::Vouch(Empty {}));
        }
    }

    fn may_harm(&self) -> bool {
        self.setup.nodes >= 3 && !self.has_bad_disk()
    }

    /// How far a drive says that it has got, unless it can tell that it is damaged.
    fn recovered_mark(&self, drive: &Drive) -> Option<Mark> {
        let trial = drive.clone();
        trial.set_capacity(u64::MAX);
        trial.open(self.setup.options).ok().map(|opened| opened.recovered.mark)
    }

    /// Whether a disk that goes back to `mark` must be found out. Either it loses something that was
    /// confirmed long enough before the node's last confirmed write, or so many of its witnesses are running
    /// and have heard a later mark that it can't start without meeting one.
    fn can_be_found_out(&self, id: NodeId, mark: Mark) -> Option<BadDisk> {
        let is_recorded = self.nodes[id.0 as usize - 1].past.long_confirmed() > mark;
        let witnesses = self.witnesses(id);
        let knows = |&&witness: &&NodeId| {
            let node = &self.nodes[witness.0 as usize - 1];
            let heard = node.process.as_ref().and_then(|process| process.heard.get(&id));
            node.trap.is_none() && !node.is_filled && heard.is_some_and(|heard| *heard > mark)
        };
        let is_heard = witnesses.iter().filter(knows).count() >= witnesses.len().div_ceil(2);
        let old = BadDisk {
            must_go: true,
            is_old: true,
            rests_on_memory: !is_recorded,
            ..BadDisk::new(id, Vec::new())
        };
        (is_recorded || is_heard).then_some(old)
    }

    /// Whether an old disk might go unseen if another node were to stop now.
    pub(crate) fn must_keep_witnesses(&self) -> bool {
        self.bad_disk.as_ref().is_some_and(|bad| bad.rests_on_memory)
    }

    pub(crate) fn has_bad_disk(&self) -> bool {
        self.bad_disk.is_some()
    }

    fn is_bad(&self, id: NodeId) -> bool {
        self.bad_disk.as_ref().is_some_and(|bad| bad.node == id)
    }

    pub(super) fn assert_bad(&self, id: NodeId, why: &str) {
        let is_harmed = self.bad_disk.as_ref().is_some_and(|bad| bad.must_go || !bad.files.is_empty());
        assert!(self.is_bad(id) && is_harmed, "a healthy disk is distrusted: node {id} says that {why}");
    }

    /// A node no longer trusts its disk, and starts again with an empty one.
    pub(super) fn set_aside(&mut self, id: NodeId, why: &str) {
        tracing::info!(node = id.0, at = ?self.now, "sets its disk aside: {why}");
        self.assert_bad(id, why);
        self.end_process(id);
        self.replace_disk(id);
        self.start(id);
    }

    fn replace_disk(&mut self, id: NodeId) {
        let (drive, disk) = (Drive::new(self.chance.number()), self.chance.number());
        let node = self.node(id);
        (node.drive, node.disk) = (drive, disk);
        node.past.forget_entries();
        self.bad_disk = Some(BadDisk::new(id, Vec::new()));
    }

    /// A node has sent something that only a member of a shard sends.
    pub(super) fn took_part(&mut self, id: NodeId, message: &RaftMessage) {
        let is_old = self.bad_disk.as_ref().is_some_and(|bad| bad.node == id && bad.is_old);
        assert!(!is_old, "a node takes part with an old disk: node {id} in shard {}", message.shard);
        if message.kind == MessageType::MsgRequestVoteResponse as i32 && !message.reject {
            self.audit.notes.assert_vote(message);
        }
        if message.kind == MessageType::MsgAppendResponse as i32 && !message.reject {
            let (now, past) = (self.now, &mut self.node(id).past);
            past.confirms(ShardId(message.shard), message.index, now);
            let (mark, witnesses) = (past.long_confirmed(), self.witnesses(id));
            let recorded =
                witnesses.iter().filter(|&&witness| self.audit.notes.has_recorded(witness, id, mark));
            let is_enough = recorded.count() >= witnesses.len().div_ceil(2);
            assert!(is_enough, "a node confirms writes that its witnesses lag behind: node {id} at {mark:?}");
        }
    }

    /// Call after a node's turn: its disk may be good again.
    pub(super) fn review_disk(&mut self, id: NodeId) {
        let node = &self.nodes[id.0 as usize - 1];
        let process = node.process.as_ref().expect("it is running");
        self.bad_disk.take_if(|bad| {
            bad.node == id
                && !bad.must_go
                && process.broker.is_whole()
                && !node.drive.files().iter().any(|(file, _)| bad.files.contains(file))
        });
    }
}

impl BadDisk {
    fn new(node: NodeId, files: Vec<String>) -> BadDisk {
        BadDisk { node, files, must_go: false, is_old: false, rests_on_memory: false }
    }
}
