//! What a driver needs if its application is in another language, and cannot ask the machine at every step.

use std::collections::BTreeSet;

use runnel_proto::Error;

use super::Machine;
use super::room::no_room;
use crate::agenda::{CallId, HoldId, MemberId};
use crate::call::Call;
use crate::channel::Channel;
use crate::connection::Haste;
use crate::hold::Preview;
use crate::message::HoldEvent;
use crate::pipelines::ChannelKey;
use crate::time::Instant;

impl Machine {
    /// Chooses the id of the next call, which must be above all earlier ones.
    pub fn name_next_call(&mut self, id: CallId) {
        assert!(id.0 > self.last_call, "the ids of calls must rise");
        self.last_call = id.0 - 1;
    }

    /// Chooses the id of the next member, which must be above all earlier ones.
    pub fn name_next_member(&mut self, id: MemberId) {
        assert!(id.0 > self.last_member, "the ids of members must rise");
        self.last_member = id.0 - 1;
    }

    /// Makes one call or member with an id from a second series, which must be apart from the application's. Such
    /// ids say nothing of the order among the application's calls, so an append is independent of all others, and no call waits for a query.
    pub fn aside<T>(&mut self, id: u64, make: impl FnOnce(&mut Machine) -> T) -> T {
        let before = (self.last_call, self.last_member, self.config.independent_sends);
        (self.last_call, self.last_member, self.config.independent_sends) = (id - 1, id - 1, true);
        let made = make(self);
        (self.last_call, self.last_member, self.config.independent_sends) = before;
        made
    }

    /// Shows a live hold's next messages without taking them. Answer each `Readable` with this.
    ///
    /// The driver may give the copies to the application in order. For each that it gives, it must
    /// [`take`](Self::take) the original before it reports anything else to the machine.
    pub fn preview(&mut self, id: HoldId, show: impl FnMut(Preview)) {
        self.hold(id).preview(show);
    }

    /// Makes an event the hold's next again, because it was taken in `round` but never reached the application.
    pub fn give_back(&mut self, id: HoldId, event: HoldEvent, round: u64) {
        self.hold(id).give_back(event, round);
        self.announce(id);
    }

    /// Whether the hold's next event is one that was given back.
    pub fn has_given_back(&self, id: HoldId) -> bool {
        self.holds[id.0 as usize].has_given_back()
    }

    /// A loan's deadline in milliseconds, as last asked for.
    pub fn loan_deadline(&self, id: HoldId) -> Option<u32> {
        self.loans.get(&id).map(|terms| terms.deadline)
    }

    /// Why a member that has not left is no longer in its pool.
    pub fn dismissal(&self, id: MemberId) -> Option<&Error> {
        self.members.get(&id)?.ended.as_ref()
    }

    /// The error with which a machine that is no longer running refuses calls.
    pub fn closed_by(&self) -> &Error {
        &self.closed_by
    }

    /// Blocks a channel as if the machine had refused a send with this id, which the driver has refused itself.
    pub fn block(&mut self, channel: &Channel, send: CallId, cause: &Error) {
        self.pipelines.block(&ChannelKey::new(&channel.topic, &channel.name), send, self.sender, cause);
    }

    /// Ends calls as their deadlines would, or with `spares_sent` only those that have not been sent. This takes time
    /// in proportion to all unanswered calls, so cancel many at once.
    pub fn cancel(&mut self, now: Instant, ids: &BTreeSet<CallId>, spares_sent: bool) {
        for &id in ids {
            if self.unrouted.contains_key(&id) {
                self.expire_unrouted(now, id);
            } else if self.room_waiters.contains_key(&id) {
                self.end_wait(id, Err(no_room()));
            }
        }
        if !spares_sent {
            self.cancel_merged(now, ids);
        }
        let is_wanted = |call: &Call| {
            call.caller.is_some_and(|caller| ids.contains(&caller.id)) && !(spares_sent && call.is_sent)
        };
        for shard in self.shards_where(|session| session.has_calls() || session.throttle.is_active()) {
            // The throttled sends go first, since the end of a numbered one may give them numbers.
            for &id in ids {
                if self.session(shard).throttle.get(id).is_some() {
                    self.expire_throttled(shard, id);
                }
            }
            for number in self.session(shard).numbers_where(is_wanted) {
                self.expire(now, shard, number);
            }
        }
        self.advance_lines(now);
    }

    /// Makes everything urgent that is waiting for another request to ride with.
    pub fn stop_lingering(&mut self) {
        for id in self.connections.established() {
            if let Some(connection) = self.connections.get_mut(id).filter(|it| it.is_lingering()) {
                connection.hasten(Haste::Now, &mut self.agenda);
            }
        }
    }
}
