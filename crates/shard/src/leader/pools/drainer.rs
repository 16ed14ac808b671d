//! Which member is asked to let its loans run out, so that a last attempt can have its client alone.
//!
//! If all did, the whole pool would stand still. The shards agree on one without talking, by ranking clients alike.

use std::hash::BuildHasher;
use std::time::Duration;

use runnel_model::command::ClientId;
use runnel_model::time::Instant;

/// A client that has not been asked for this long is full, frozen or gone, or has begun a last attempt.
const LAPSE: Duration = Duration::from_secs(2);
/// The ranking changes once the channel has waited this long, and whenever its wait has doubled, since a job may never end.
const FIRST_TERM: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Drainer {
    client: Option<ClientId>,
    offered_at: Instant,
}

impl Drainer {
    /// Whether to ask this client, which is being offered a last attempt that has been ready for so long.
    pub fn asks(&mut self, client: Option<ClientId>, waited: Duration, now: Instant) -> bool {
        let term = (waited.as_secs() / FIRST_TERM.as_secs()).checked_ilog2();
        let rank = |client| foldhash::quality::FixedState::default().hash_one((client, term));
        let is_asked =
            self.client.is_none() || self.offered_at + LAPSE <= now || rank(client) <= rank(self.client);
        if is_asked {
            *self = Drainer { client, offered_at: now };
        }
        is_asked
    }
}
