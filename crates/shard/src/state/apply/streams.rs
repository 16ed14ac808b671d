//! The short way of a send: into its channel's [open](crate::state::decoded) record, without a look at the slot or the name.
//!
//! The rules are those of [`State::send`]. It spares only the settling before them, and the bookkeeping after.

use runnel_model::channel::Record;
use runnel_model::ids::TopicId;

use super::{Caller, Observer, Subject};
use crate::state::decoded::Place;
use crate::state::{Pending, SlotId, State};

impl State {
    /// Says whether the send has been applied. If not, nothing has changed.
    #[inline(always)]
    pub(super) fn send_to_open_record(
        &mut self,
        caller: Caller,
        message: &[u8],
        (slot, place, topic): (SlotId, Place, TopicId),
        entry: &Pending,
        observer: &mut impl Observer,
    ) -> bool {
        if !self.table.is_open(slot, place, self.summary.time) || !self.sessions.may_follow(caller.origin) {
            return false;
        }
        let Some(mut record) = self.table.decoded_at(place).take_if(|it| !it.has_many_writers()) else {
            return false;
        };
        let added = caller.added(entry.locate(message));
        let result = self.send(caller, topic, &mut record, added);
        if let Ok(outcome) = result {
            let eras = self.summary.eras_mut(topic).expect("the send has been accepted");
            eras.stats.add_unread_bytes(added.size.into());
            self.sessions.record(caller.origin, outcome);
            self.table.forbid_reading(Some(slot));
            observer.sent(self, caller.origin, Subject { slot, record: &record }, message, &entry.data);
            self.table.forbid_reading(None);
        }
        *self.table.decoded_at(place) = Some(record);
        result.is_ok()
    }

    /// Lets the next sends take the short way, if they would change nothing about the slot but `record`, which it has just been
    /// given, and nothing in the topic's stats but the unread bytes.
    #[inline]
    pub(super) fn open_record(&mut self, slot: SlotId, topic: TopicId, record: &Record) {
        if self.table.is_streaming(slot)
            && record.has_plain_backlog()
            && self.summary.is_settled(topic, record)
            && let Some(eras) = self.summary.eras(topic)
        {
            self.table.open_record(slot, record.settled_until(eras.topic(), self.summary.time));
        }
    }
}
