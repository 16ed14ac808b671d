//! A buffer in front of the record of a channel that is streaming.
//!
//! A record lies in a dozen lines of the processor's cache, and a [`Stream`] in two. So a send that the record is known to
//! accept is only noted here, and later *folded* into the record with those that followed it.
//!
//! A fold does for each message just what its send would have done, with the send's own time. So it makes no difference when
//! a replica folds, or whether it has a stream at all. For that, a stream takes no message that could be refused, that completes
//! a run, or before which the record might have had to be [settled](Record::settle).

use runnel_proto::Position;

use super::{Added, Cursor, Eras, RUN_LENGTH, Record};
use crate::ids::{LogTime, SubjectId};
use crate::message::{Address, Location};

const CAPACITY: usize = RUN_LENGTH as usize - 1;

/// The messages that a record lacks, and how many more may join them. The default has none and takes none.
#[derive(Clone, Debug, Default)]
#[repr(C, align(128))]
pub struct Stream {
    /// The channel's last message, which may be one of these.
    last: Position,
    /// The last time at which the record is certainly settled.
    until: LogTime,
    /// The subject that all of the messages count against.
    writer: SubjectId,
    /// A message is taken while some of these bytes are left.
    room_bytes: u16,
    room_messages: u8,
    count: u8,
    attached: Attached,
    /// By how many milliseconds each message was sent before `until`.
    leads: [u8; CAPACITY],
    lengths: [u16; CAPACITY],
    sizes: [u16; CAPACITY],
    addresses: [Address; CAPACITY],
}

/// What a leader must know of a channel's groups to deliver a message without the record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attached(u8);

impl Attached {
    /// Some group is paused or has a loan, or there are too many.
    const UNKNOWN: Attached = Attached(u8::MAX);

    fn of(cursors: &[Cursor]) -> Attached {
        if cursors.iter().any(|cursor| cursor.open_at() != 0 || cursor.is_lent()) {
            return Attached::UNKNOWN;
        }
        let count = cursors.iter().filter(|cursor| cursor.is_held_by_session()).count();
        count.try_into().map_or(Attached::UNKNOWN, Attached)
    }

    /// Whether sessions hold exactly so many of the groups, and every group may have every message.
    #[inline]
    pub fn is(self, holds: usize) -> bool {
        self != Attached::UNKNOWN && usize::from(self.0) == holds
    }
}

impl Stream {
    /// Begins to take messages for a record that is settled at `now`, unless a further one would change more than the size of its
    /// backlog in the topic's stats. The stream must be [closed](Stream::close) before the topic, the shard's generation or the
    /// owner of a hold changes.
    #[inline]
    pub fn open(&mut self, record: &Record, eras: &Eras, now: LogTime, generation: u64) {
        debug_assert!(self.is_empty(), "the record must have all of its messages");
        let is_plain = record.has_plain_backlog() && !record.is_closed() && !record.has_many_writers();
        if !is_plain || !record.is_in_generation(generation) {
            return self.close();
        }
        let room = record.room(eras.topic());
        self.last = record.position(record.last);
        self.until = record.settled_until(eras.topic(), now).min(now.saturating_add(u8::MAX.into()));
        self.room_bytes = room.bytes.try_into().unwrap_or(u16::MAX);
        self.room_messages = room.messages.min(CAPACITY as u64 - record.last % RUN_LENGTH) as u8;
        self.attached = Attached::of(&record.cursors);
    }

    /// Takes no more messages, but keeps those that it has.
    #[inline]
    pub fn close(&mut self) {
        self.room_messages = 0;
    }

    /// Forgets its messages, which the record now has, and takes no more.
    #[inline]
    pub fn clear(&mut self) {
        (self.count, self.room_messages) = (0, 0);
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Whether it has room for a message that is sent at `now`.
    #[inline]
    pub fn is_open(&self, now: LogTime) -> bool {
        self.room_messages != 0 && self.room_bytes != 0 && now <= self.until
    }

    /// See [`Attached`].
    #[inline]
    pub fn attached(&self) -> Attached {
        self.attached
    }

    /// Takes a message and gives its position, unless only the record can say what becomes of it. The time must not be in doubt.
    #[inline]
    pub fn push(
        &mut self,
        writer: SubjectId,
        now: LogTime,
        Added { location, size }: Added,
    ) -> Option<Position> {
        if !self.is_open(now) || !self.is_empty() && writer != self.writer {
            return None;
        }
        let (length, size) = (location.length.try_into().ok()?, size.try_into().ok()?);
        let at = usize::from(self.count);
        self.leads[at] = (self.until - now).try_into().expect("the log's time never goes back");
        (self.addresses[at], self.lengths[at], self.sizes[at]) = (location.address, length, size);
        (self.writer, self.count, self.room_messages) = (writer, self.count + 1, self.room_messages - 1);
        self.room_bytes = self.room_bytes.saturating_sub(size);
        self.last.seq += 1;
        Some(self.last)
    }
}

impl Record {
    /// Folds a stream's messages into the record that it was opened for. `history` is the topic's as of then.
    #[inline]
    pub fn push_many(&mut self, stream: &Stream, history: u64) {
        for at in 0..usize::from(stream.count) {
            let time = stream.until - LogTime::from(stream.leads[at]);
            let location = Location { address: stream.addresses[at], length: stream.lengths[at].into() };
            self.note_activity_of_writer(time);
            let run = self.push(history, time, Added { location, size: stream.sizes[at].into() });
            assert!(run.is_none(), "a stream takes no message that completes a run");
            if !self.is_written_only_by(stream.writer) {
                self.note_writer(stream.writer, stream.sizes[at].into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use runnel_proto::Token;
    use runnel_proto::wire::{Group, Topic};

    use super::*;
    use crate::ids::{GroupId, SessionId};

    const HOLD: (GroupId, Token, SessionId) = (GroupId(1), Token(1), SessionId(1));

    fn send(
        record: &mut Record,
        eras: &Eras,
        writer: SubjectId,
        now: LogTime,
        message: Added,
    ) -> Option<Position> {
        record.settle(eras, now, |_| true);
        record.send(eras.topic(), (now, now), message, &mut { now }).ok()?;
        if !record.is_written_only_by(writer) {
            record.note_writer(writer, message.size.into());
        }
        Some(record.position(record.last))
    }

    #[test]
    fn a_stream_takes_two_lines_of_the_cache() {
        assert_eq!(size_of::<Stream>(), 128);
    }

    proptest! {
        #[test]
        fn a_stream_that_is_folded_at_random_leaves_the_record_of_plain_sends(
            (history, idle) in (prop_oneof![0..300u64, Just(60_000)], prop_oneof![1..300u64, Just(60_000)]),
            (max_unread_messages, max_unread_bytes) in (prop_oneof![Just(0), 1..30u64], prop_oneof![Just(0), 1..3_000u64]),
            lease in prop::option::of(1..2_000u32),
            steps in prop::collection::vec((0..20u8, 0..40u64, prop_oneof![30 => 1..200u32, 1 => 60_000..70_000u32]), 0..300),
        ) {
            let groups = vec![Group { id: 1, name: "g".into() }];
            let topic = Topic { groups, history, idle, max_unread_messages, max_unread_bytes, ..Topic::default() };
            let (eras, mut plain, mut now) = (Eras::new(topic, 0), Record::default(), 1);
            plain.settle(&eras, now, |_| true);
            match lease {
                Some(span) => plain.lease(HOLD.0, HOLD.1, span, now).unwrap(),
                None => plain.attach(HOLD.0, HOLD.1, HOLD.2, now).unwrap(),
            }
            let (mut folded, mut stream) = (plain.clone(), Stream::default());
            for (kind, gap, size) in steps {
                now += if kind == 0 { 10 * gap } else { gap };
                let message = Added { location: Location { address: Address(now), length: size / 2 }, size };
                let writer = SubjectId(if kind == 1 { gap % 4 } else { 0 });
                let expected = (kind < 16).then(|| send(&mut plain, &eras, writer, now, message));
                if let Some(expected) = expected
                    && let Some(position) = stream.push(writer, now, message)
                {
                    prop_assert_eq!(Some(position), expected);
                    continue;
                }
                folded.push_many(&stream, history);
                stream.clear();
                if let Some(expected) = expected {
                    prop_assert_eq!(send(&mut folded, &eras, writer, now, message), expected);
                }
                prop_assert_eq!(&folded, &plain);
                for record in [&mut plain, &mut folded] {
                    record.settle(&eras, now, |_| true);
                    if kind >= 18 {
                        let position = record.position(record.last.saturating_sub(gap % 4));
                        _ = record.commit(HOLD, position, now, now);
                    }
                }
                if folded.is_settled(&eras, now, |_| true) {
                    stream.open(&folded, &eras, now, 0);
                }
            }
        }
    }
}
