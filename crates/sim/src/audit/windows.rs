//! What is in flight to each hold: a broker delivers only while less than the window is uncredited.

use std::time::Duration;

use foldhash::HashMap;
use runnel_model::ids::ConnectionId;
use runnel_proto::limits::window_cost;
use runnel_proto::wire::{Attach, Call, Credit, Delivery, Held, Reattach, call};
use runnel_proto::{ShardId, Token};

use crate::agenda::Moment;

#[derive(Default)]
pub struct Windows {
    /// What is left of each window, and when it was last delivered into.
    left: HashMap<(ConnectionId, ShardId, Token), (i64, Moment)>,
    /// How long each hold's window has been full, counting no more than `round_trip` each time.
    full: HashMap<(ShardId, Token), Duration>,
    round_trip: Duration,
}

impl Windows {
    /// `round_trip` is the longest that a healthy network and a prompt application keep a window full.
    pub fn new(round_trip: Duration) -> Windows {
        Windows { round_trip, ..Windows::default() }
    }

    /// For how long a hold's broker has had to wait for its credit, through no fault of the broker or the library.
    pub fn full_for(&self, shard: ShardId, token: Token) -> Duration {
        self.full.get(&(shard, token)).copied().unwrap_or_default()
    }

    pub fn granted(&mut self, connection: ConnectionId, call: &Call, held: &Held) {
        if let Some(
            call::Kind::Attach(Attach { window, .. }) | call::Kind::Reattach(Reattach { window, .. }),
        ) = call.kind
        {
            self.left
                .insert((connection, ShardId(call.shard), Token(held.token)), (window.into(), Moment::ZERO));
        }
    }

    pub fn credited(&mut self, connection: ConnectionId, credit: &Credit, now: Moment) {
        let hold = (connection, ShardId(credit.shard), Token(credit.token));
        let Some((left, delivered_at)) = self.left.get_mut(&hold) else { return };
        let was_full = *left <= 0;
        *left += i64::from(credit.cost);
        if was_full && *left > 0 {
            *self.full.entry((hold.1, hold.2)).or_default() += (now - *delivered_at).min(self.round_trip);
        }
    }

    pub fn assert_room(
        &mut self,
        connection: ConnectionId,
        Delivery { shard, token, message, .. }: &Delivery,
        now: Moment,
    ) {
        let left = self.left.get_mut(&(connection, ShardId(*shard), Token(*token)));
        let (left, delivered_at) =
            left.filter(|(left, _)| *left > 0).expect("a delivery goes only into a window that has room");
        *delivered_at = now;
        *left -=
            message.as_ref().map_or(0, |message| i64::from(window_cost(&message.body, &message.headers)));
    }
}
