//! Counts the bytes that pass the sockets, with TLS and without packet headers. Clouds charge for those between zones.

use runnel_engine::Node;
use runnel_proto::NodeId;
use runnel_proto::wire::Cluster;

use super::Network;
use super::connection::{Connection, Party};

#[derive(Default)]
pub(super) struct Traffic {
    to_other_zones: u64,
    from_clients: u64,
    to_clients: u64,
}

impl Traffic {
    /// Adds what a connection has carried since it was last counted.
    pub fn count(&mut self, connection: &mut Connection) {
        let (read, written) = connection.link.take_byte_counts();
        match connection.party {
            Party::Client(_) => {
                self.from_clients += read;
                self.to_clients += written;
            }
            Party::Node(_) if connection.crosses_zones => self.to_other_zones += written,
            _ => {}
        }
    }
}

/// Whether two members are known to be in different zones.
fn are_apart(cluster: &Cluster, one: NodeId, other: NodeId) -> bool {
    let zone = |node| cluster.member(node).map(|member| &member.zone).filter(|zone| !zone.is_empty());
    zone(one).zip(zone(other)).is_some_and(|(one, other)| one != other)
}

/// Whether any member is known to be in another zone than `node`.
pub(super) fn has_other_zones(cluster: &Cluster, node: NodeId) -> bool {
    cluster.members.iter().any(|member| are_apart(cluster, node, NodeId(member.id)))
}

impl Network {
    pub(super) fn review_traffic(&mut self, broker: &Node) {
        for (_, connection) in self.connections.iter_mut() {
            if let Party::Node(peer) = connection.party {
                connection.crosses_zones = are_apart(broker.cluster(), self.node, peer);
            }
            self.traffic.count(connection);
        }
    }

    /// The names and values of the metrics about bytes.
    pub fn traffic_counters(&self) -> [(&'static str, u64); 3] {
        let Traffic { to_other_zones, from_clients, to_clients } = self.traffic;
        [
            ("bytes_to_other_zones", to_other_zones),
            ("bytes_from_clients", from_clients),
            ("bytes_to_clients", to_clients),
        ]
    }
}
