//! Who holds a channel, or may come back to hold it. Pools and `inspect` ask that, and three parts have the answer.

use runnel_model::channel::Cursor;
use runnel_model::ids::{ConnectionId, SessionId};
use runnel_model::time::Instant;

use super::holds::Holds;
use super::invitations::Invitations;
use crate::leader::admission::bindings::Bindings;
use crate::leader::context::LeaderContext;
use crate::state::SlotId;

#[derive(Clone, Copy)]
pub struct Holders<'a> {
    pub holds: &'a Holds,
    pub bindings: &'a Bindings,
    pub invitations: &'a Invitations,
}

impl Holders<'_> {
    /// Until when pools must leave a session's channels alone, because its holds may yet come back.
    pub fn expected_until(&self, session: SessionId, cx: &LeaderContext) -> Instant {
        self.invitations.expected_until(session, self.bindings, cx.read())
    }

    /// The connection that has a group's hold, or is bringing it back.
    pub fn connection_of(
        &self,
        slot: Option<SlotId>,
        cursor: &Cursor,
        cx: &LeaderContext,
    ) -> Option<ConnectionId> {
        if let Some(id) = slot.and_then(|slot| self.holds.find(&cx.state.table, slot, cursor.group)) {
            return Some(self.holds[id].connection);
        }
        // The client's last reattaches may still be waiting for their records.
        let binding = self.bindings.get(cursor.session());
        let returning = binding.filter(|it| cx.now < it.expected_until).and_then(|it| it.connection);
        self.invitations.connection_of(cursor.session()).or(returning).filter(|_| cursor.is_held_by_session())
    }
}
