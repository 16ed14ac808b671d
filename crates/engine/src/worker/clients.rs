//! What a worker does with a welcomed client's requests to shards, and with the end of its connection.

use runnel_model::channel::Evidence;
use runnel_model::ids::ConnectionId;
use runnel_model::time::Instant;
use runnel_proto::ShardId;
use runnel_proto::wire::{Request, request};
use runnel_shard::context::NodeView;
use runnel_shard::leader::Leading;

use super::Worker;

impl Worker {
    /// Passes a welcomed client's request to the leader that it is for. Gives back any other, which is for the node.
    #[inline]
    pub fn handle_request(
        &mut self,
        id: ConnectionId,
        request: Request,
        view: &NodeView,
        now: Instant,
    ) -> Option<Request> {
        use request::Kind::{Call, Credit, Deferred, Open, Pass};
        let leads = |shard| self.shards.get(ShardId(shard)).is_some_and(|replica| replica.leader().is_some());
        let is_for_leader = match &request.kind {
            // Any access token allows these. The leader checks what a call does.
            Some(Call(_) | Credit(_) | Deferred(_) | Pass(_)) => true,
            Some(Open(open)) => leads(open.shard),
            _ => false,
        };
        match self.local.clients.all.get_mut(&id) {
            Some(connection) if is_for_leader && connection.client.is_some() && !connection.closing => {
                connection.heard_at = now
            }
            _ => return Some(request),
        }
        match request.kind {
            Some(Call(call)) => self.with_leader(ShardId(call.shard), view, now, |mut it| it.call(id, &call)),
            Some(Credit(credit)) => {
                self.with_leader(ShardId(credit.shard), view, now, |mut it| it.credit(id, &credit))
            }
            Some(Deferred(report)) => self
                .with_leader(ShardId(report.shard), view, now, |mut it| it.report_deferred(id, report.holds)),
            Some(Pass(pass)) => self.with_leader(ShardId(pass.shard), view, now, |mut it| it.pass(id, &pass)),
            Some(Open(open)) => self.with_leader(ShardId(open.shard), view, now, |mut it| it.open(id, open)),
            _ => unreachable!("it is for a leader"),
        }
        None
    }

    /// Ends a connection's sessions and holds in every shard.
    pub fn unbind(&mut self, id: ConnectionId, view: &NodeView, now: Instant) {
        self.tell_leaders(view, now, |mut leading| leading.unbind(id));
    }

    /// Tells every shard that the client of a connection may have died.
    pub fn note_departure(&mut self, id: ConnectionId, evidence: Evidence, view: &NodeView, now: Instant) {
        self.tell_leaders(view, now, |mut leading| leading.note_departure(id, evidence));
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
