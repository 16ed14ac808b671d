//! Reads the faults that are in force from the simulated machines and wires, and never from a broker.

use runnel_check::availability::{Conditions, Machine};
use runnel_proto::NodeId;

use super::{ClientId, World};

impl World {
    pub(crate) fn conditions(&self, client: ClientId) -> Conditions {
        let machine = |id: NodeId| {
            let node = &self.nodes[id.0 as usize - 1];
            let machine = Machine {
                runs: node.process.as_ref().is_some_and(|process| !process.is_paused),
                starts: node.starts,
                is_disk_hung: node.is_hung,
                is_hampered: node.slowness.is_some() || !(node.sync_delay + node.lookup_delay).is_zero(),
                is_disk_filled: node.is_filled,
                is_disk_bad: self.is_bad(id),
                is_disk_emptied: self.is_bad(id) && node.has_forgotten,
                is_near_client: self.client_reaches(client, id),
            };
            (id, machine)
        };
        let delays = self.links.delays.iter().filter(|(_, delay)| !delay.is_zero());
        Conditions {
            machines: self.node_ids().into_iter().map(machine).collect(),
            cuts: self.links.cut.clone(),
            delays: delays.map(|(&link, &delay)| (link, delay)).collect(),
        }
    }
}
