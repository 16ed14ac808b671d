//! Has nodes start with either of two releases during a storm, while an operator tries to finalize the upgrade.
//!
//! Both are this code. The old one claims to read only the format before the newest, in which the cluster is founded.

use std::collections::BTreeMap;

use runnel_client::protocol::Operation;
use runnel_proto::NodeId;
use runnel_proto::versions::DISK_FORMAT;

use super::{ClientId, Event, World};
use crate::agenda::millis;
use crate::chance::Chance;

pub(super) const OLD: u32 = NEW - 1;
const NEW: u32 = DISK_FORMAT.newest;

pub(super) enum ReleaseEvent {
    Finalize,
    /// The process that a node started after so many starts has written its stamp.
    Stamped(NodeId, u64),
}

pub(super) struct Releases {
    chance: Chance,
    /// The operator's, for as long as the storm lasts.
    client: Option<ClientId>,
    /// One start in so many is with the old release.
    rarity: Option<u64>,
    /// The disk with which each node was last stamped with the new format.
    stamped: BTreeMap<NodeId, u64>,
}

impl Releases {
    pub fn draw(seed: u64) -> Releases {
        let mut chance = Chance::new(seed.rotate_left(32));
        Releases { rarity: Some(chance.pick(&[2, 3, 6])), chance, client: None, stamped: BTreeMap::new() }
    }
}

impl World {
    /// If the setup says so, tries to finalize again and again, until [`World::stop_finalizing`].
    pub(crate) fn keep_finalizing(&mut self) {
        if self.releases.is_some() {
            let client = self.add_operator();
            let releases = self.releases.as_mut().expect("it has been seen");
            releases.client = Some(client);
            let pause = releases.chance.span(millis(1)..millis(8_000));
            self.later(pause, Event::Release(ReleaseEvent::Finalize));
        }
    }

    /// Gives up whatever has not been answered. Every later start is with the new release.
    pub(crate) fn stop_finalizing(&mut self) {
        let Some(releases) = &mut self.releases else { return };
        releases.rarity = None;
        releases.client.take().into_iter().for_each(|client| self.kill_client(client));
    }

    /// Upgrades the remaining nodes of a whole cluster one by one, and requires that the new format becomes active.
    pub(crate) fn finish_upgrade(&mut self) {
        if self.releases.is_none() || self.member_ids().len() < self.cluster.members.len() {
            return;
        }
        for node in self.member_ids() {
            if self.status(node).is_some_and(|status| status.newest_format == OLD) {
                self.kill(node);
                self.start(node);
                self.await_whole();
            }
        }
        let client = self.add_operator();
        let limit = self.now() + millis(20_000);
        while self.cluster.format() < NEW {
            assert!(self.now() < limit, "the upgrade does not end: {}", self.describe_nodes());
            self.administer(client, Operation::Finalize(NEW));
            self.run_for(millis(500));
        }
        self.kill_client(client);
    }

    /// The newest format of the release with which a node starts. An operator whose old one refuses the folder starts the new one.
    pub(super) fn draw_release(&mut self, id: NodeId) -> u32 {
        let is_refused = self.is_stamped(id) || self.node(id).given.stamp() > OLD;
        let Some(releases) = &mut self.releases else { return NEW };
        let is_old = releases.rarity.is_some_and(|rarity| releases.chance.one_in(rarity));
        if is_old && !is_refused { OLD } else { NEW }
    }

    fn is_stamped(&self, id: NodeId) -> bool {
        let disk = self.nodes[id.0 as usize - 1].disk;
        self.releases.as_ref().is_some_and(|it| it.stamped.get(&id) == Some(&disk))
    }

    /// A disk that has been rolled back may be from before its stamp.
    pub(super) fn forget_stamp(&mut self, id: NodeId) {
        self.releases.iter_mut().for_each(|releases| _ = releases.stamped.remove(&id));
    }

    /// Call after a node's turn. It does what the driver does about formats, and says false if that has ended the process.
    pub(super) fn review_release(&mut self, id: NodeId) -> bool {
        if self.releases.is_none() {
            self.process_mut(id).expect("it is running").broker.set_stamp(NEW);
            return true;
        }
        let (is_stamped, starts, is_active) =
            (self.is_stamped(id), self.starts(id), self.cluster.format() == NEW);
        if !(is_stamped && is_active) {
            let blocks = self.store_counter(id, "blocks_written");
            assert_eq!(blocks, Some(0), "node {id} has written blocks where the old release may still run");
        }
        let broker = &mut self.process_mut(id).expect("it is running").broker;
        if broker.unreadable_format().is_some() {
            self.coverage.add("upgrade", "an old node stops", 1);
            self.kill(id);
            self.restart_soon(id);
            return false;
        }
        broker.set_stamp(if is_stamped { NEW } else { OLD });
        let must_stamp = broker.cluster().stamp() == NEW && !is_stamped;
        if is_active && !is_stamped && broker.serves() {
            assert!(self.cluster.member(id).is_none(), "node {id} serves the new format without its stamp");
        }
        if must_stamp {
            let pause =
                self.releases.as_mut().expect("it has been seen").chance.span(millis(1)..millis(2_000));
            self.later(pause, Event::Release(ReleaseEvent::Stamped(id, starts)));
        }
        true
    }

    pub(super) fn handle_release(&mut self, event: ReleaseEvent) {
        match event {
            ReleaseEvent::Finalize => {
                let Some(Releases { client: Some(client), chance, .. }) = &mut self.releases else { return };
                let (client, pause) = (*client, chance.span(millis(100)..millis(1_500)));
                if self.cluster.stamp() == OLD {
                    self.administer(client, Operation::Finalize(NEW));
                    self.later(pause, Event::Release(ReleaseEvent::Finalize));
                } else {
                    self.coverage.add("upgrade", "finalized in a storm", 1);
                }
            }
            ReleaseEvent::Stamped(id, starts) if self.starts(id) == starts && self.process(id).is_some() => {
                let disk = self.node(id).disk;
                self.releases.iter_mut().for_each(|releases| _ = releases.stamped.insert(id, disk));
            }
            ReleaseEvent::Stamped(..) => {}
        }
    }
}
