//! The comparison of every shard's replicas with which each run ends.
//!
//! The audit compares only checkpoints that happen to fall on the same entry, and clients see only leaders.

use std::path::PathBuf;

use runnel_archive::{ComparedShard, Error, StoppedDisks};
use runnel_engine::offline::StoppedNode;
use runnel_proto::NodeId;
use runnel_store::Opened;

use super::World;
use super::nodes::REBUILD;
use crate::agenda::millis;

impl World {
    /// Requires equal replicas. If the cluster `is_healed`, this waits until all voters of all shards can be compared.
    pub(crate) fn compare_replicas(&mut self, is_healed: bool) {
        let limit = self.now + REBUILD;
        loop {
            let running = self.member_ids().into_iter().filter(|&id| self.process(id).is_some());
            let (sound, harmed): (Vec<_>, Vec<_>) = running.partition(|&id| self.is_readable(id));
            let shards = self.compare_disks(&sound).expect("a sound disk can be read");
            let wrong = shards.iter().find(|shard| !shard.is_sound());
            assert!(wrong.is_none(), "replicas differ at the end\n{wrong:#?}");
            let partial = shards.iter().find(|shard| shard.voters_left_out > harmed.len());
            if !is_healed || partial.is_none() {
                return;
            }
            assert!(self.now < limit, "replicas can't be compared\n{partial:?}\n{}", self.describe_nodes());
            self.run_for(millis(130));
        }
    }

    /// A disk may have damage that its node has not found yet.
    fn is_readable(&self, id: NodeId) -> bool {
        !(self.harms_any_disk || self.is_bad(id)) || self.compare_disks(&[id]).is_ok()
    }

    fn compare_disks(&self, nodes: &[NodeId]) -> Result<Vec<ComparedShard>, Error> {
        if nodes.is_empty() {
            return Ok(Vec::new());
        }
        let names = Vec::from_iter(nodes.iter().map(|id| PathBuf::from(format!("node {id}"))));
        let open = |place: usize| self.open_copy(nodes[place]).map_err(Error::Refused);
        let disks = StoppedDisks::replay(&names, open, 0)?;
        disks.shards().into_iter().map(|shard| disks.compare(shard)).collect()
    }

    fn open_copy(&self, id: NodeId) -> Result<(Opened, StoppedNode, ()), String> {
        let node = &self.nodes[id.0 as usize - 1];
        let drive = node.drive.clone();
        drive.set_capacity(u64::MAX);
        let mut opened = drive.open(self.setup.options).map_err(|error| error.to_string())?;
        let recovered = std::mem::take(&mut opened.recovered);
        let stopped = StoppedNode::recover(node.given.clone(), id, node.disk, recovered);
        Ok((opened, stopped.map_err(|error| format!("{error:?}"))?, ()))
    }
}

#[cfg(test)]
mod tests {
    use runnel_model::channel::Key;
    use runnel_model::ids::{SpaceId, TopicId};
    use runnel_model::storage::{Changes, Checkpoint, Job, Saved};

    use super::*;
    use crate::{Setup, Subject};

    #[test]
    #[should_panic(expected = "replicas differ at the end")]
    fn a_run_fails_if_a_replica_lacks_a_channel_as_after_a_splice() {
        let mut world = World::ready(Setup::plain(3, 0));
        let client = world.add_client();
        let send = world.send(client, &Subject::new("default", "chat"), 100);
        world.outcome(send).unwrap();
        world.run_for(2 * world.setup.config.checkpoint_age);

        world.kill(NodeId(3));
        let opened = world.nodes[2].drive.open(world.setup.options).unwrap();
        let mut checkpoint = Checkpoint::default();
        for Saved { space, summary, .. } in opened.recovered.spaces {
            let mut changes = Changes { space, summary, ..Changes::default() };
            (0..4).for_each(|topic| changes.records.push(Key { topic: TopicId(topic), name: b"chat" }, &[]));
            checkpoint.spaces.push(space);
            checkpoint.next_space = checkpoint.next_space.max(SpaceId(space.0 + 1));
            checkpoint.changes.push(changes);
        }
        opened.store.run(Job::Checkpoint(checkpoint), &mut Vec::new()).unwrap();
        world.start(NodeId(3));
        world.judge();
    }
}
