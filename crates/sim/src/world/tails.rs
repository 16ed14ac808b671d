//! Applications that tail channels. The order of their pages is checked here, and each page is a read in the history.

use std::collections::BTreeMap;

use runnel_check::history::{self, Operation as Line, ReadStart};
use runnel_client::protocol::{TailEvent, TailId};
use runnel_client::{Code, Follow, FollowStart, Followed, Position, Reply, wire};

use super::{ClientId, Event, World};
use crate::agenda::{Moment, micros, millis};
use crate::chance::Chance;
use crate::record::{self, Subject};

const MOST_AT_ONCE: usize = 24;

/// A tail that has been opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reader(pub(super) ClientId, pub(super) TailId);

#[derive(Clone, Copy)]
pub(super) enum TailStep {
    Take,
    Close,
}

/// A tail, as its application knows it.
#[derive(Debug)]
pub struct Tail {
    subject: Subject,
    /// Its first call is linearizable, so each page shows the channel as it was at some time since then.
    opened_at: Moment,
    is_slow: bool,
    /// Where its next page must begin, once its channel exists.
    reached: Option<Position>,
    /// Every message that was taken.
    pub taken: Vec<Position>,
    /// Whether it has come to the end of a closed channel, or else why it has failed.
    pub ended: Option<Result<(), Code>>,
}

pub(super) struct Tails {
    /// It is apart, so that a seed's workload and faults are drawn as they are without tails.
    chance: Chance,
    open: BTreeMap<Reader, Tail>,
}

impl Tails {
    pub fn new(seed: u64) -> Tails {
        Tails { chance: Chance::new(seed.rotate_left(17)), open: BTreeMap::new() }
    }
}

impl World {
    /// Opens a tail, whose pages are taken as they come. `first` must not go on from an earlier follow.
    pub fn open_tail(&mut self, client: ClientId, subject: &Subject, first: Follow) -> Reader {
        let (now, timeout) = (self.instant(), self.client(client).deadline);
        let id = self.client(client).machine.open_tail(now, timeout, subject.to_channel(None), first);
        let (subject, opened_at) = (subject.clone(), self.now);
        let tail = Tail { subject, opened_at, is_slow: false, reached: None, taken: Vec::new(), ended: None };
        self.tails.open.insert(Reader(client, id), tail);
        self.settle(client);
        Reader(client, id)
    }

    /// What an open tail has had.
    pub fn tail(&self, reader: Reader) -> &Tail {
        &self.tails.open[&reader]
    }

    /// Ends a tail.
    pub fn close_tail(&mut self, reader: Reader) {
        let (Reader(client, id), now) = (reader, self.instant());
        self.tails.open.remove(&reader);
        self.client(client).machine.close_tail(now, id);
        self.settle(client);
    }

    /// Most windows are so small, and most waits so short, that a tail makes many calls in its few seconds.
    pub(super) fn maybe_tail(&mut self, client: ClientId, subject: &Subject) {
        // A send waits behind its own client's read of the bucket, so such a probe would say nothing about its shard.
        if self.setup.cold_after.is_some() && self.probers.contains(&client) {
            return;
        }
        let Tails { chance, open } = &mut self.tails;
        if open.len() >= MOST_AT_ONCE || !chance.one_in(4) {
            return;
        }
        let starts =
            [None, Some(FollowStart::AtEnd(wire::Empty {})), Some(FollowStart::After(Position::START))];
        let first = Follow {
            start: chance.pick(&starts),
            wait: if chance.one_in(4) { 0 } else { chance.scaled(16..12_000) as u32 },
            max_bytes: if chance.one_in(3) { chance.scaled(1..4_096) as u32 } else { 0 },
            window: if chance.one_in(3) { 0 } else { chance.scaled(1..16_384) as u32 },
            await_creation: !chance.one_in(4),
            ..Follow::default()
        };
        let (life, is_slow) =
            (chance.span(millis(1)..millis(64)).max(millis(chance.within(0..10_000))), chance.one_in(5));
        let reader = self.open_tail(client, subject, first);
        self.tails.open.entry(reader).and_modify(|tail| tail.is_slow = is_slow);
        self.later(life, Event::Tail(reader, TailStep::Close));
    }

    pub(super) fn take_from_tail_soon(&mut self, reader: Reader) {
        let is_slow = self.tails.open.get(&reader).is_some_and(|tail| tail.is_slow);
        let pause = self.tails.chance.span(micros(10)..if is_slow { millis(2_000) } else { millis(1) });
        self.later(pause, Event::Tail(reader, TailStep::Take));
    }

    pub(super) fn tail_step(&mut self, reader: Reader, step: TailStep) {
        match step {
            _ if !self.tails.open.contains_key(&reader) => {}
            _ if self.client(reader.0).is_frozen() => self.later(millis(100), Event::Tail(reader, step)),
            TailStep::Take if self.client(reader.0).is_gone => {}
            TailStep::Take => self.take_from_tail(reader),
            TailStep::Close => self.close_tail(reader),
        }
    }

    fn take_from_tail(&mut self, reader: Reader) {
        let (Reader(client, id), now) = (reader, self.instant());
        let ended = loop {
            match self.client(client).machine.take_from_tail(id) {
                TailEvent::Page(page) => self.check_page(reader, page),
                TailEvent::Waiting | TailEvent::Idle => break None,
                TailEvent::Finished => break Some(Ok(())),
                TailEvent::Failed(failure) => break Some(Err(failure.code())),
            }
        };
        self.tails.open.entry(reader).and_modify(|tail| tail.ended = ended);
        if self.client(client).machine.continue_tail(now, id) {
            self.coverage.add("tail", "goes on with another call", 1);
        }
        self.settle(client);
    }

    fn check_page(&mut self, reader: Reader, page: Box<Followed>) {
        let tail = self.tails.open.get_mut(&reader).expect("it is open");
        let after = page.after.unwrap_or_default();
        assert!(tail.reached.is_none_or(|reached| reached == after), "a tail has jumped\n{tail:?}\n{page:?}");
        let mut next = after;
        for message in &page.messages {
            next = next.next();
            assert_eq!(message.position, Some(next), "a tail has a gap or a repeat\n{tail:?}");
            tail.taken.push(next);
        }
        tail.reached = page.end.map(|_| next);
        let (Subject { topic, channel }, start) = (tail.subject.clone(), record::time(tail.opened_at));
        if tail.subject.is_recorded() && !page.messages.is_empty() {
            let (first, limit) = (ReadStart::From(after.next()), page.messages.len() as u32);
            let mut operation = Line::Read { start: first, limit, outcome: history::Outcome::Unknown };
            record::ended(&mut operation, &Ok(Reply::Followed(page)), None, 0);
            let (client, end) = (self.client_name(reader.0).clone(), record::time(self.now));
            let line = history::Call { client, topic, channel, start, end, number: None, operation };
            self.note(history::Event::Call(line));
            self.coverage.add("tail", "page in the history", 1);
        }
    }
}
