//! What a worker does with a welcomed client's requests to shards, and with the end of its connection.

use runnel_model::channel::Evidence;
use runnel_model::ids::ConnectionId;
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_proto::wire::{Empty, Request, Route, event, request};
use runnel_shard::context::NodeView;
use runnel_shard::leader::Leading;
use runnel_shard::shard::Shard;

use super::Worker;

/// The shard that a request is for, if it is for one.
#[inline]
pub fn shard_of_request(request: &Request) -> Option<ShardId> {
    match request.kind.as_ref()? {
        request::Kind::Call(call) => Some(ShardId(call.shard)),
        request::Kind::Credit(credit) => Some(ShardId(credit.shard)),
        request::Kind::Deferred(report) => Some(ShardId(report.shard)),
        request::Kind::Pass(pass) => Some(ShardId(pass.shard)),
        request::Kind::Open(open) => Some(ShardId(open.shard)),
        request::Kind::BackupQuery(query) => Some(ShardId(query.shard)),
        _ => None,
    }
}

impl Worker {
    /// Takes a request that is for one of this worker's shards, or that any worker can answer. Gives back any other,
    /// which is for the node. Any access token allows those that it takes, and a leader checks what a call does.
    #[inline]
    pub(crate) fn handle_request(
        &mut self,
        id: ConnectionId,
        request: Request,
        view: &NodeView,
        now: Instant,
    ) -> Option<Request> {
        let Some(connection) = self.local.clients.all.get(&id).filter(|it| it.client.is_some()) else {
            return Some(request);
        };
        if connection.closing {
            return None;
        }
        // These are the relay's words, and no sign that its client lives.
        if connection.is_relayed && matches!(request.kind, Some(request::Kind::Unreachable(_))) {
            connection.shared.unreachable_at.advance_to(now);
            return None;
        }
        connection.shared.heard_at.advance_to(now);
        match request.kind {
            Some(request::Kind::Ping(_)) => self.local.clients.send(id, event::Kind::Pong(Empty {})),
            Some(request::Kind::Cluster(_)) => self.split(view, now).1.describe_to(id),
            _ if shard_of_request(&request).is_some() => self.pass_to_shard(id, request, view, now),
            _ => return Some(request),
        }
        None
    }

    /// Asks a client to keep fewer sends in flight.
    pub fn slow_down(&mut self, id: ConnectionId) {
        self.local.clients.send(id, event::Kind::SlowDown(Empty {}));
    }

    /// Notes a sign of life from a client. Says whether it has been welcomed.
    #[inline]
    pub(super) fn hear_from(&self, id: ConnectionId, now: Instant) -> bool {
        let welcomed = self.local.clients.all.get(&id).filter(|connection| connection.client.is_some());
        welcomed.inspect(|connection| connection.shared.heard_at.advance_to(now)).is_some()
    }

    #[inline]
    pub(super) fn pass_to_shard(
        &mut self,
        id: ConnectionId,
        request: Request,
        view: &NodeView,
        now: Instant,
    ) {
        use request::Kind::{Call, Credit, Deferred, Open, Pass};
        match request.kind {
            Some(Call(call)) => self.with_leader(ShardId(call.shard), view, now, |mut it| it.call(id, &call)),
            Some(Credit(credit)) => {
                self.with_leader(ShardId(credit.shard), view, now, |mut it| it.credit(id, &credit))
            }
            Some(Deferred(report)) => self
                .with_leader(ShardId(report.shard), view, now, |mut it| it.report_deferred(id, report.holds)),
            Some(Pass(pass)) => self.with_leader(ShardId(pass.shard), view, now, |mut it| it.pass(id, &pass)),
            Some(Open(open)) => {
                let replica = self.shards.get(ShardId(open.shard));
                if replica.is_some_and(|replica| replica.leader().is_some()) {
                    return self.with_leader(ShardId(open.shard), view, now, |mut it| it.open(id, open));
                }
                let route = replica.map_or(Route { shard: open.shard, ..Route::default() }, Shard::route);
                // The client may be looking for the shard where it no longer is.
                self.split(view, now).1.announce_to(id);
                self.local.clients.send(id, event::Kind::Closed(route));
            }
            Some(request::Kind::BackupQuery(query)) => self.read_for_backup(id, query, view, now),
            _ => unreachable!("it is for a shard"),
        }
    }

    /// Ends a connection's sessions and holds in every shard.
    pub(crate) fn unbind(&mut self, id: ConnectionId, view: &NodeView, now: Instant) {
        self.tell_leaders(view, now, |mut leading| leading.unbind(id));
    }

    /// Tells every shard that the client of a connection may have died.
    pub(crate) fn note_departure(
        &mut self,
        id: ConnectionId,
        evidence: Evidence,
        view: &NodeView,
        now: Instant,
    ) {
        self.tell_leaders(view, now, |mut leading| leading.note_departure(id, evidence));
    }

    /// Tells every shard that a client has been silent for so long that its recalled loans may have killed it.
    pub(crate) fn note_silence(&mut self, id: ConnectionId, view: &NodeView, now: Instant) {
        self.tell_leaders(view, now, |mut leading| leading.blame_stragglers(id, Evidence::Doubtful));
    }

    fn tell_leaders(&mut self, view: &NodeView, now: Instant, mut act: impl FnMut(Leading)) {
        let (shards, mut cx) = self.split(view, now);
        for replica in shards.iter_mut() {
            if let Some(leading) = replica.leading(&mut cx) {
                act(leading);
            }
        }
    }
}
