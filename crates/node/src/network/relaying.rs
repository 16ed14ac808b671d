//! Hands a client's connection over to the relay's threads, with the addresses that may lead to its target.

use std::net::SocketAddr;
use std::os::fd::AsRawFd;

use mio::unix::SourceFd;
use runnel_cluster::peer::Lane;
use runnel_engine::Node;
use runnel_proto::NodeId;
use runnel_shard::Relay;

use super::Network;

impl Network {
    pub(super) fn hand_to_relay(&mut self, key: usize, relay: Relay, broker: &Node) {
        self.leave_lobby(key);
        let Some(connection) = self.remove(key) else { return };
        let advertised = |node| broker.cluster().member(node).map(|member| member.address.clone());
        let Some(address) = advertised(relay.target) else { return };
        let linked = self.linked_address(relay.target, &address).filter(|linked| *linked != address);
        let second_relays = relay.second_relays.iter().copied().filter_map(advertised);
        let addresses = [address].into_iter().chain(linked).chain(second_relays).collect();
        let socket = connection.link.outlet.as_raw_fd();
        let deregistered = self.registry.deregister(&mut SourceFd(&socket));
        if let Err(error) =
            deregistered.and_then(|()| self.relays.start(connection.link, connection.share, relay, addresses))
            && self.complaints.is_due("a relay can't start", self.now)
        {
            tracing::warn!(%error, "can't relay a client's connection");
        }
    }

    /// The IP address from which a peer speaks to this node, with its advertised port. A node that has restarted with
    /// a new IP address dials its peers at once, so this is right long before its name resolves to the new address.
    fn linked_address(&self, node: NodeId, advertised: &str) -> Option<String> {
        let ip = self.link_to(node, Lane::Main)?.outlet.stream.peer_addr().ok()?.ip().to_canonical();
        let port = advertised.rsplit_once(':')?.1.parse().ok()?;
        Some(SocketAddr::new(ip, port).to_string())
    }

    /// The names and values of the metrics about client connections that this node relays to other nodes.
    pub fn counters(&self) -> [(&'static str, u64); 4] {
        self.relays.counters()
    }
}
