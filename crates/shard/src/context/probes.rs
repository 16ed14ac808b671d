//! Finding out why a pool worker is silent, before one of its loans overruns.
//!
//! The node sends the worker a `Pong`, and the driver says whether TCP acknowledges it. A process that has frozen still has
//! a system that does. A machine that has vanished or is cut off does not. For a relayed connection only the first
//! relay can see that, and it reports a machine that does not. The node also asks each relay for a heartbeat, which shows
//! that the silence is not the relay's.

use std::time::Duration;

use runnel_model::config::{PROBE_TIMEOUT, TICK};
use runnel_model::ids::ConnectionId;
use runnel_model::time::Instant;
use runnel_proto::wire::{Empty, event};

use super::{Context, NodeEvent, ReadContext};

/// A relay repeats its report after each [`PROBE_TIMEOUT`] for as long as it is true, so an older one has lapsed.
const REPORT_LIFETIME: Duration = Duration::from_millis(1_250);
/// How long a node exchanges heartbeats with a relay for the sake of one probe.
pub const RELAY_TIMEOUT: Duration = Duration::from_secs(2);

/// A probe that has not been acknowledged.
#[derive(Clone, Copy)]
pub struct Probe {
    sent_at: Instant,
    /// When the driver last said so.
    checked_at: Instant,
}

impl Context<'_> {
    /// Probes a connection, unless a probe is under way or the other end has shown life since that time.
    pub fn probe_client(&mut self, id: ConnectionId, since: Instant) {
        let Some(client) = self.local.clients.all.get(&id) else { return };
        let mut probes = self.local.clients.probes.lock();
        if client.shared.heard_at.get().max(client.shared.acknowledged_at.get()) >= since
            || probes.contains_key(&id)
        {
            return;
        }
        probes.insert(id, Probe { sent_at: self.now, checked_at: self.now });
        drop(probes);
        for &relay in client.relays.iter().filter(|&&relay| self.view.cluster.member(relay).is_some()) {
            self.out.emit(NodeEvent::RelayProbed(relay));
        }
        self.local.clients.send(id, event::Kind::Pong(Empty {}));
    }

    /// See [`Node::check_probes`](runnel_engine::Node::check_probes).
    pub fn check_probes(&mut self, mut is_acknowledged: impl FnMut(ConnectionId, Duration) -> bool) {
        let (now, peers) = (self.now, &self.view.peers.all);
        self.local.clients.probes.lock().retain(|id, probe| {
            let client =
                self.local.clients.all.get(id).filter(|client| client.shared.heard_at.get() <= probe.sent_at);
            let Some(client) = client else { return false };
            if now < probe.checked_at + TICK / 2 {
                return true;
            }
            probe.checked_at = now;
            let is_there = |relay| peers.get(relay).is_some_and(|peer| peer.sent_arrived_at > probe.sent_at);
            let is_answered = match client.is_relayed {
                true => client.relays.iter().all(is_there),
                false => is_acknowledged(*id, now - probe.sent_at),
            };
            if is_answered {
                client.shared.acknowledged_at.advance_to(probe.sent_at);
            }
            !is_answered && (!client.is_relayed || now < probe.sent_at + RELAY_TIMEOUT)
        });
    }
}

impl ReadContext<'_> {
    /// Whether a client's machine acknowledges nothing, while this node still hears from others.
    pub fn has_vanished(&self, id: ConnectionId) -> bool {
        let Some(client) = self.local.clients.all.get(&id) else { return false };
        if client.is_relayed {
            // A report that has waited during this node's pause may be of any age.
            return client.shared.unreachable_at.get()
                > client.shared.heard_at.get().max(self.view.pause_grace_until)
                && self.now <= client.shared.unreachable_at.get() + REPORT_LIFETIME;
        }
        let Some(probe) = self.local.clients.probes.lock().get(&id).copied() else { return false };
        let is_heard = |peer: &super::Peer| peer.sent_arrived_at > probe.sent_at + PROBE_TIMEOUT / 2;
        client.shared.heard_at.get() <= probe.sent_at
            && probe.sent_at.max(self.view.pause_grace_until) + PROBE_TIMEOUT <= probe.checked_at
            && (self.view.cluster.members.len() == 1 || self.view.peers.all.values().any(is_heard))
    }
}
