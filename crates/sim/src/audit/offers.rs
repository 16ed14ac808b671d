//! A channel is offered over a token only when that holder has been away for as long as it is awaited.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use runnel_proto::wire::{Offer, answer, event};
use runnel_proto::{NodeId, ShardId, Token};

use crate::agenda::Moment;
use crate::coverage::Coverage;

#[derive(Default)]
pub struct Offers {
    /// When a node last granted a hold, or delivered to it.
    served: HashMap<(NodeId, ShardId, Token), Moment>,
    /// These are not awaited, but lapse. The model judges that.
    pub leases: HashSet<(ShardId, Token)>,
    absence: Duration,
}

impl Offers {
    /// A node's clock may run a tenth fast.
    pub fn new(absence: Duration) -> Offers {
        Offers { absence: absence * 9 / 10, ..Offers::default() }
    }

    /// Takes all that one turn of a broker sends, in which an offer may have come before a grant.
    pub fn sent<'a>(
        &mut self,
        node: NodeId,
        events: impl Iterator<Item = &'a event::Kind> + Clone,
        now: Moment,
        coverage: &mut Coverage,
    ) {
        for event in events.clone() {
            if let &event::Kind::Offer(ref offer @ Offer { shard, token, .. }) = event
                && let Some(&at) = self.served.get(&(node, ShardId(shard), Token(token)))
                && !self.leases.contains(&(ShardId(shard), Token(token)))
            {
                coverage.reach("offers_over_absent_holders");
                assert!(
                    now >= at + self.absence,
                    "a channel was offered whose holder was there: {offer:?}, at {at:?}"
                );
            }
        }
        for event in events {
            let (shard, token) = match event {
                event::Kind::Delivery(delivery) => (delivery.shard, delivery.token),
                event::Kind::Answer(answer) => match &answer.kind {
                    Some(answer::Kind::Held(held)) => (answer.shard, held.token),
                    _ => continue,
                },
                _ => continue,
            };
            self.served.insert((node, ShardId(shard), Token(token)), now);
        }
    }
}
