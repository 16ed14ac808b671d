//! The short way of a send: into its channel's [`Stream`](runnel_model::channel::Stream), without a look at the record.
//!
//! It refuses nothing. Whatever it is not sure of goes the long way, through [`State::send`].

use runnel_model::channel::{Added, Record};
use runnel_model::ids::TopicId;
use runnel_model::storage::Placed;

use super::{Caller, Observer, Streamed};
use crate::state::decoded::Place;
use crate::state::{Outcome, Pending, SlotId, State};

impl State {
    /// Says whether the send has been applied. If not, nothing has changed.
    #[inline(always)]
    pub(super) fn send_to_stream(
        &mut self,
        Caller { origin, on_behalf_of, .. }: Caller,
        (message, added): (&[u8], Added),
        (slot, place, topic): (SlotId, Place, TopicId),
        entry: &Pending,
        observer: &mut impl Observer,
    ) -> bool {
        let (time, stream) = (self.summary.time, self.table.stream_mut(place));
        let Some(eras) = self.summary.eras_mut(topic) else { return false };
        if self.latest != time || eras.stats.admit(eras.topic(), false, true, time).is_err() {
            return false;
        }
        if !self.sessions.may_follow(origin) {
            return false;
        }
        let writer = on_behalf_of.unwrap_or_else(|| self.sessions.subject(origin.session));
        let Some(position) = stream.push(writer, time, added) else { return false };
        self.sessions.record(origin, Outcome::Sent(position));
        eras.stats.add_unread_bytes(added.size.into());
        let (address, length) = (added.location.address, added.location.length);
        self.placed.push(Placed { topic, position, address, length, time });
        let attached = stream.attached();
        observer.streamed(
            self,
            Streamed { origin, slot, topic, position, attached, message, entry: &entry.data },
        );
        true
    }

    /// Lets the next sends take the short way, if they would change nothing about the slot but `record`, which it has just been given.
    #[inline]
    pub(super) fn open_stream(&mut self, slot: SlotId, topic: TopicId, record: &Record) {
        if self.table.is_streaming(slot)
            && self.summary.is_settled(topic, record)
            && let Some(eras) = self.summary.eras(topic)
        {
            let stream = self.table.begin_stream(slot, eras.topic().history);
            stream.open(record, eras, self.summary.time, self.summary.generation());
        }
    }
}
