//! Orders splits during a storm, and strikes a node at the very moment at which it has taken one of a split's steps.

use std::time::Duration;

use runnel_client::protocol::Operation;
use runnel_model::command::Membership;
use runnel_model::storage::Logged;
use runnel_proto::{NodeId, ShardId};

use super::{ClientId, Event, World};
use crate::agenda::millis;
use crate::audit::decode_notes;
use crate::chance::Chance;

/// A run ends with no more shards than this, beyond those that it began with.
const MAX_SPLITS: usize = 12;

/// What a node has just done for a split. See `shard/split.rs`.
#[derive(Clone, Copy, Debug)]
pub enum SplitStep {
    /// It has made the pending child durable in its description.
    Described,
    /// It has synced the split's entry.
    Logged,
    /// It has applied the entry, and is about to store the checkpoint.
    Applied,
    /// It has stored the checkpoint, and has not started the child.
    Saved,
    /// It has synced the child's identity.
    Started,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum Blow {
    Kill,
    CutPower,
    Isolate,
}

pub(super) enum SplitEvent {
    Order,
    OrderFor(ShardId),
    Strike(NodeId, Blow),
    Mend(NodeId),
}

pub(super) struct Splitter {
    chance: Chance,
    client: ClientId,
    /// One step in so many is followed by a blow.
    rarity: Option<u64>,
    /// Their processes may be killed, but their machines must not reboot.
    timekeepers: Vec<NodeId>,
}

impl World {
    /// If the setup says so, has shards split, with faults at their steps, until [`World::stop_splitting`].
    pub(crate) fn keep_splitting(&mut self, chance: &mut Chance, timekeepers: Vec<NodeId>) {
        if self.setup.splits {
            let mut chance = chance.fork();
            let (client, rarity) = (self.add_operator(), chance.pick(&[4, 10, 30, 1_000]));
            self.splitter = Some(Splitter { chance, client, rarity: Some(rarity), timekeepers });
            self.later(millis(300), Event::Split(SplitEvent::Order));
        }
    }

    /// If the setup says so, has each shard split once within `span`. That brings no faults of its own, and leaves
    /// every shard with one of the [channels to probe](World::channels_to_probe).
    pub(crate) fn split_each_once(&mut self, chance: &mut Chance, span: Duration) {
        if self.setup.splits {
            let (mut chance, client) = (chance.fork(), self.add_operator());
            for shard in (1..=self.shard_count()).map(ShardId) {
                self.later(chance.span(millis(1)..span), Event::Split(SplitEvent::OrderFor(shard)));
            }
            self.splitter = Some(Splitter { chance, client, rarity: None, timekeepers: Vec::new() });
        }
    }

    pub(crate) fn stop_splitting(&mut self) {
        self.splitter.take().into_iter().for_each(|splitter| self.kill_client(splitter.client));
    }

    pub(super) fn split_event(&mut self, event: SplitEvent) {
        let Some(Splitter { chance, client, .. }) = &mut self.splitter else { return };
        let (pause, client) = (chance.span(millis(20)..millis(2_500)), *client);
        match event {
            SplitEvent::Order if self.cluster.shards.len() <= self.setup.shards as usize + MAX_SPLITS => {
                let shard = ShardId(chance.within(1..self.cluster.shards.len() as u64) as u32);
                self.administer(client, Operation::SplitShard(shard));
                self.later(pause, Event::Split(SplitEvent::Order));
            }
            SplitEvent::OrderFor(shard) => _ = self.administer(client, Operation::SplitShard(shard)),
            SplitEvent::Strike(node, blow) if self.node_ids().contains(&node) => {
                tracing::info!(node = node.0, at = ?self.now, ?blow, is_spared = self.must_keep_witnesses(), "strikes");
                match blow {
                    // As for the nemesis: the contract needs an old disk's witnesses to run until they have recorded what they know.
                    Blow::Kill | Blow::CutPower if self.must_keep_witnesses() => {}
                    Blow::Kill => self.kill(node),
                    Blow::CutPower => self.cut_power(node),
                    Blow::Isolate => self.isolate(node),
                }
                self.later(pause, Event::Split(SplitEvent::Mend(node)));
            }
            SplitEvent::Mend(node) => {
                self.rejoin(node);
                self.start(node);
            }
            SplitEvent::Order | SplitEvent::Strike(..) => {}
        }
    }

    pub(super) fn split_step(&mut self, node: NodeId, step: SplitStep) {
        if let Some(Splitter { chance, rarity: Some(rarity), timekeepers, .. }) = &mut self.splitter
            && chance.one_in(*rarity)
        {
            let blow = match chance.pick(&[Blow::Kill, Blow::CutPower, Blow::Isolate]) {
                Blow::CutPower if timekeepers.contains(&node) => Blow::Kill,
                blow => blow,
            };
            self.coverage.add("split", format_args!("{blow:?} when {step:?}"), 1);
            self.later(millis(0), Event::Split(SplitEvent::Strike(node, blow)));
        }
    }

    /// Looks for a split's steps in a batch that a node has synced.
    pub(super) fn watch_for_splits(&mut self, node: NodeId, appends: &[Logged]) {
        if self.splitter.is_none() {
            return;
        }
        let is_split = |data: &[u8]| matches!(Membership::decode(data), Ok(Membership::Split(_)));
        if appends
            .iter()
            .any(|it| matches!(it, Logged::Entry(header, _, data) if header.membership && is_split(data)))
        {
            self.split_step(node, SplitStep::Logged);
        }
        // The note that begins a checkpoint repeats everything.
        for note in decode_notes(appends).filter(|note| !note.has_served) {
            let described = note.cluster.or(note.cluster_diff.and_then(|diff| diff.changed));
            if described.is_some_and(|cluster| cluster.shards.iter().any(|shard| shard.is_pending)) {
                self.split_step(node, SplitStep::Described);
            } else if matches!(note.replicas[..], [parent, child] if child.shard != 0 && parent.last_child == child.shard)
            {
                self.split_step(node, SplitStep::Started);
            }
        }
    }
}
