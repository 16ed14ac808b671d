//! Checks a channel that has one sender, one holder and one life, with a few counters.
//!
//! The sender repeats a call until it is answered, and gives a refused send's number to its next send. So
//! send `n` must be at seq `n + 1`, and each answer has exactly one right value.

use std::collections::VecDeque;

use runnel_client::limits::PAGE_BYTES;
use runnel_client::{ChannelInfo, Position};
use runnel_proto::wire::{Message, Page};

use super::body::{self, Key};
use super::{SendNumber, Verdict, events};
use crate::time::Moment;

/// Each counter is the seq of the last message that has come so far.
#[derive(Debug, Default)]
pub struct Sequence {
    /// 0 until an answer or a delivery tells.
    life: u64,
    sent: u32,
    acknowledged: u32,
    delivered: u32,
    committed: u32,
    /// If the bodies are [`events`], which have no stamps: the times for which the undelivered ones were scheduled.
    #[expect(
        clippy::box_collection,
        reason = "a million channels with stamped bodies pay only for the pointer"
    )]
    event_times: Option<Box<VecDeque<Moment>>>,
}

impl Sequence {
    /// For a channel whose bodies are [`events`].
    pub fn of_events() -> Sequence {
        Sequence { event_times: Some(Box::default()), ..Sequence::default() }
    }

    pub fn has_events(&self) -> bool {
        self.event_times.is_some()
    }

    /// Call this with each [`Self::sending`].
    pub fn note_scheduled(&mut self, at: Moment) {
        if let Some(times) = &mut self.event_times {
            times.push_back(at);
        }
    }

    pub fn position(&self, seq: u32) -> Position {
        Position::new(self.life, seq.into())
    }

    pub fn sent(&self) -> u32 {
        self.sent
    }

    pub fn delivered(&self) -> u32 {
        self.delivered
    }

    pub fn committed(&self) -> u32 {
        self.committed
    }

    /// Whether all sends before this one are known to have succeeded.
    pub fn follows_acknowledged(&self, number: SendNumber) -> bool {
        self.acknowledged >= number.0
    }

    pub fn sending(&mut self) -> SendNumber {
        self.sent += 1;
        SendNumber(self.sent - 1)
    }

    pub fn on_sent(&mut self, number: SendNumber, at: Position) -> Verdict {
        self.acknowledged = self.acknowledged.max(number.0 + 1);
        self.place(number, at)
    }

    /// Every later send must be refused too. Make no new one until they all have been answered.
    pub fn on_refused(&mut self, number: SendNumber) -> Verdict {
        self.sent -= 1;
        self.event_times.as_mut().and_then(|times| times.pop_back());
        let stored = self.acknowledged.max(self.delivered);
        require!(
            number.0 >= stored,
            Once,
            "send {number} was refused, yet the channel has {stored} messages"
        );
        Ok(())
    }

    /// Returns the time for which the message was scheduled.
    pub fn on_delivery(&mut self, key: Key, message: &Message) -> Verdict<Moment> {
        let (at, last) = (message.position.unwrap_or_default(), self.position(self.delivered));
        self.delivered = self.delivered.max(at.seq as u32);
        require!(at.seq > last.seq, Ordered, "{at} was delivered after {last}, with no hand-back");
        require!(at.seq == last.seq + 1, Ordered, "{at} was delivered after {last}, leaving a gap");
        let stamp = self.check_message(key, message)?;
        Ok(stamp.or_else(|| self.event_times.as_mut()?.pop_front()).expect("the send was made, and so noted"))
    }

    pub fn on_committed(&mut self, seq: u32) {
        self.committed = self.committed.max(seq);
    }

    /// Checks the committed position in an answer. Commits up to `floor` were ok before the call was made.
    pub fn check_committed(&self, position: Position, floor: u32) -> Verdict {
        let (floor, taken) = (self.position(floor), self.position(self.delivered));
        let fell = floor.seq > 0 && position < floor;
        require!(!fell, PositionsAdvance, "the committed position fell from {floor} to {position}");
        let asked_for = position.seq == 0 || position <= taken;
        require!(asked_for, PositionsAdvance, "{position} is committed, but commits reach only {taken}");
        Ok(())
    }

    /// Checks that every message has been delivered.
    pub fn check_arrival(&self) -> Verdict {
        let (taken, last) = (self.position(self.delivered), self.position(self.sent));
        require!(
            taken >= last,
            NoSilentDrops,
            "the holder gets nothing after {taken}, though {last} was sent"
        );
        Ok(())
    }

    /// Checks an inspect that was made after every other call had been answered.
    pub fn check_inspected(&self, info: &ChannelInfo) -> Verdict {
        self.check_end(info.last.unwrap_or_default())?;
        let committed = info.groups.first().and_then(|group| group.committed);
        self.check_committed(committed.unwrap_or_default(), self.committed)
    }

    /// Checks such a read of the last messages, of which the topic must still retain `retained`.
    pub fn check_replayed(&mut self, key: Key, page: &Page, retained: u32) -> Verdict {
        let end = page.end.unwrap_or_default();
        self.check_end(end)?;
        let mut last = None::<Position>;
        for message in &page.messages {
            self.check_message(key, message)?;
            let at = message.position.unwrap_or_default();
            if let Some(earlier) = last.replace(at) {
                require!(at == earlier.next(), Ordered, "a read goes from {earlier} to {at}");
            }
        }
        if page.messages.iter().map(|message| message.body.len() + 64).sum::<usize>() < PAGE_BYTES {
            require!(
                last.is_none_or(|last| last == end),
                Durable,
                "a read of the last messages stops short of {end}"
            );
            let (found, due) = (page.messages.len(), retained.min(self.sent) as usize);
            require!(found >= due, Durable, "a read finds {found} of the last {due} messages up to {end}");
        }
        Ok(())
    }

    fn check_end(&self, end: Position) -> Verdict {
        let last = self.position(self.sent);
        require!(end >= last, Durable, "the channel ends at {end}, but had {last}");
        let is_explained = end == last || end.seq + last.seq == 0;
        require!(is_explained, Once, "the channel ends at {end}, but sends reach only {last}");
        Ok(())
    }

    /// Gives the body's stamp, if it has one.
    fn check_message(&mut self, key: Key, message: &Message) -> Verdict<Option<Moment>> {
        let at = message.position.unwrap_or_default();
        require!(message.headers.is_empty(), NoDamage, "{at} has headers that were never sent");
        if self.has_events() {
            let number = SendNumber((at.seq as u32).saturating_sub(1));
            require!(
                events::is_intact(key, number, &message.body),
                NoDamage,
                "{at} is not the event that was sent"
            );
            return self.place(number, at).map(|()| None);
        }
        let (number, scheduled) = body::check_stamped(key, &message.body)?;
        self.place(number, at).map(|()| Some(scheduled))
    }

    fn place(&mut self, number: SendNumber, at: Position) -> Verdict {
        if self.life == 0 {
            self.life = at.life;
        }
        require!(number.0 < self.sent, Once, "{at} holds send {number}, which was refused or never made");
        let due = self.position(number.0 + 1);
        require!(at == due && at.life > 0, Ordered, "send {number} is at {at}, and belongs at {due}");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use runnel_check::Promise;
    use runnel_proto::wire::GroupInfo;

    use super::*;

    const KEY: Key = Key(7);
    const LIFE: u64 = 5;

    fn at(seq: u64) -> Position {
        Position::new(LIFE, seq)
    }

    fn message(number: u32, seq: u64) -> Message {
        let mut body = BytesMut::new();
        body::write_stamped(&mut body, KEY, SendNumber(number), 43, Moment(1_000 + u64::from(number)));
        Message { position: Some(at(seq)), body: body.freeze(), ..Message::default() }
    }

    /// Of three sends, the first has been acknowledged, delivered and committed.
    fn under_way() -> Sequence {
        let mut sequence = Sequence::default();
        let numbers = [(); 3].map(|()| sequence.sending());
        sequence.on_sent(numbers[0], at(1)).unwrap();
        assert_eq!(sequence.on_delivery(KEY, &message(0, 1)), Ok(Moment(1_000)));
        sequence.on_committed(1);
        sequence
    }

    fn broken<T>(verdict: Verdict<T>) -> Option<Promise> {
        verdict.err().map(|violation| violation.promise)
    }

    #[test]
    fn only_the_next_message_may_be_delivered() {
        let deliver = |message: Message| broken(under_way().on_delivery(KEY, &message));
        assert_eq!(deliver(message(1, 2)), None);
        let reborn = Message { position: Some(Position::new(LIFE + 1, 2)), ..message(1, 2) };
        for wrong in [message(0, 1), message(2, 3), message(0, 2), message(2, 2), reborn] {
            assert_eq!(deliver(wrong), Some(Promise::Ordered));
        }
        assert_eq!(deliver(message(3, 2)), Some(Promise::Once));
        assert_eq!(broken(under_way().check_arrival()), Some(Promise::NoSilentDrops));
    }

    #[test]
    fn a_body_that_is_changed_cut_or_from_another_channel_is_noticed() {
        let sound = message(1, 2);
        let flipped = (0..8 * sound.body.len()).map(|bit| {
            let mut body = sound.body.to_vec();
            body[bit / 8] ^= 1 << (bit % 8);
            body.into()
        });
        for body in flipped.chain((0..sound.body.len()).map(|length| sound.body.slice(..length))) {
            let verdict = under_way().on_delivery(KEY, &Message { body, ..sound.clone() });
            assert_eq!(broken(verdict), Some(Promise::NoDamage));
        }
        assert_eq!(broken(under_way().on_delivery(Key(8), &sound)), Some(Promise::NoDamage));
    }

    #[test]
    fn an_event_must_be_that_of_its_position_and_keeps_its_time_through_a_refusal() {
        let deliver = |number| {
            let mut sequence = Sequence::of_events();
            for scheduled in [10, 20] {
                sequence.sending();
                sequence.note_scheduled(Moment(scheduled));
                if scheduled == 10 {
                    sequence.on_refused(SendNumber(0)).unwrap();
                }
            }
            let mut body = Vec::new();
            events::write(&mut body, KEY, SendNumber(number));
            sequence
                .on_delivery(KEY, &Message { position: Some(at(1)), body: body.into(), ..Message::default() })
        };
        assert_eq!((deliver(0), broken(deliver(1))), (Ok(Moment(20)), Some(Promise::NoDamage)));
    }

    #[test]
    fn a_send_has_its_own_position_unless_it_or_an_earlier_one_was_refused() {
        assert_eq!(broken(under_way().on_sent(SendNumber(2), at(3))), None);
        assert_eq!(broken(under_way().on_sent(SendNumber(1), at(3))), Some(Promise::Ordered));
        assert_eq!(broken(under_way().on_refused(SendNumber(0))), Some(Promise::Once));
        let mut sequence = under_way();
        sequence.on_refused(SendNumber(1)).unwrap();
        assert_eq!(broken(sequence.on_sent(SendNumber(2), at(2))), Some(Promise::Once));
    }

    #[test]
    fn reading_back_finds_what_was_lost_or_added() {
        let inspect = |last, committed| {
            let groups = vec![GroupInfo { committed: Some(at(committed)), ..GroupInfo::default() }];
            broken(under_way().check_inspected(&ChannelInfo {
                last: Some(at(last)),
                groups,
                ..Default::default()
            }))
        };
        assert_eq!(
            [inspect(3, 1), inspect(2, 1), inspect(4, 1)],
            [None, Some(Promise::Durable), Some(Promise::Once)]
        );
        assert_eq!([inspect(3, 0), inspect(3, 2)], [Some(Promise::PositionsAdvance); 2]);

        let replay = |numbers: &[u32], retained| {
            let messages = numbers.iter().map(|&number| message(number, u64::from(number) + 1)).collect();
            broken(under_way().check_replayed(
                KEY,
                &Page { messages, end: Some(at(3)), generation: 0 },
                retained,
            ))
        };
        assert_eq!([replay(&[0, 1, 2], 100), replay(&[2], 0)], [None; 2]);
        assert_eq!([replay(&[1, 2], 100), replay(&[0, 1], 0)], [Some(Promise::Durable); 2]);
        assert_eq!(replay(&[0, 2], 0), Some(Promise::Ordered));
    }
}
