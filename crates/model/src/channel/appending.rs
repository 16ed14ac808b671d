//! The conditions of an append, and what it does to a record once they are met.

use runnel_proto::wire::append::Mode;
use runnel_proto::wire::appended::Verdict;
use runnel_proto::wire::{Appended, Form, Topic};
use runnel_proto::{Code, Position, Token};

use super::form::{Extras, is_same_type};
use super::{Producer, Record};
use crate::ids::{GroupId, LogTime, SessionId};

/// All of an append but its messages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Terms<'a> {
    /// Whether the channel may, or must, exist already.
    pub mode: Mode,
    /// The form of a channel that it makes. Otherwise the content type to match, and whether to close.
    pub form: Form,
    /// Empty if it has none.
    pub order: &'a [u8],
    /// Who counts it.
    pub producer: Option<Producer>,
    /// The last position that the channel must have. [`Position::START`] means that it must not exist.
    pub expected_last: Option<Position>,
    /// The life that the channel must be in.
    pub expected_life: Option<u64>,
    /// A message of the channel that a group must not have committed.
    pub expected_unread: Option<(GroupId, Position)>,
    /// How many messages it has.
    pub count: u64,
    /// The entry has a producer or a generation, and keeps the outcome that format 7 gave it. It forgets producers without
    /// fencing them, and its generation is only that of `expected_last`.
    pub is_of_format_7: bool,
}

/// Whether an append with this verdict takes effect.
pub fn is_accepted(verdict: Verdict) -> bool {
    matches!(verdict, Verdict::Added | Verdict::Created)
}

impl Producer {
    /// Nothing if this append is the one that must follow the producer's `last`.
    pub fn judge_after(self, last: Option<Producer>) -> Option<Verdict> {
        let (epoch, place) = (self.epoch, (self.seq, self.part));
        match last {
            None => (place != (0, 0)).then_some(Verdict::Gap),
            Some(last) if epoch < last.epoch => Some(Verdict::StaleEpoch),
            Some(last) if epoch > last.epoch => (place != (0, 0)).then_some(Verdict::EpochBegunLate),
            Some(last) if place < last.next() => Some(Verdict::Repeated),
            Some(last) => (place != last.next()).then_some(Verdict::Gap),
        }
    }
}

impl Record {
    /// The verdict on an append. What a producer has had accepted is repeated whatever has happened since.
    pub fn judge(&self, terms: &Terms) -> Result<Verdict, Code> {
        let plain = Extras::default();
        let Extras { form, order, .. } = self.extras.as_deref().unwrap_or(&plain);
        let is_same_type = is_same_type(&form.content_type, &terms.form.content_type);
        let last = if self.exists() { self.position(self.last) } else { Position::START };
        let is_wrong_position = terms.expected_last.is_some_and(|expected| expected != last)
            || terms.expected_life.is_some_and(|life| life != last.life)
            || terms.expected_unread.is_some_and(|(group, message)| !self.is_unread(group, message));
        match terms.mode {
            Mode::Existing if !self.exists() => return Err(Code::NoSuchChannel),
            Mode::New if self.exists() && is_wrong_position => return Ok(Verdict::WrongPosition),
            Mode::New if self.exists() => {
                let settings = |form: &Form| (form.closed, form.abandoned, form.expiry, form.abandon_after);
                let is_same = is_same_type && settings(form) == settings(&terms.form);
                return Ok(if is_same { Verdict::Exists } else { Verdict::OtherForm });
            }
            _ => {}
        }
        let only_closes = terms.form.closed && terms.count == 0 && terms.producer.is_none();
        let has_types = !form.content_type.is_empty() && !terms.form.content_type.is_empty();
        Ok(match self.judge_producer(terms) {
            Some(verdict @ (Verdict::StaleEpoch | Verdict::Repeated)) => verdict,
            // A writer that closes too late must learn that its readers were told of an abandonment.
            _ if form.abandoned => Verdict::IsClosed,
            _ if form.closed && only_closes && is_wrong_position => Verdict::WrongPosition,
            _ if form.closed && only_closes => Verdict::Repeated,
            _ if form.closed => Verdict::IsClosed,
            _ if terms.count != 0 && has_types && !is_same_type => Verdict::OtherForm,
            Some(verdict) => verdict,
            None if !terms.order.is_empty() && terms.order <= &order[..] => Verdict::OutOfOrder,
            None if is_wrong_position => Verdict::WrongPosition,
            None if self.exists() => Verdict::Added,
            None => Verdict::Created,
        })
    }

    fn is_unread(&self, group: GroupId, message: Position) -> bool {
        self.retains(message) && self.cursor(group).is_some_and(|cursor| cursor.committed < message.seq)
    }

    /// Whether an append is that of a worker which has this channel on loan, and says so by its producer.
    pub fn is_by_borrower(&self, terms: &Terms, session: SessionId) -> bool {
        terms.producer.is_some_and(|producer| {
            let hold = (Token(producer.epoch), session);
            self.cursors.iter().any(|cursor| cursor.is_lent() && (cursor.token(), cursor.session()) == hold)
                && producer.is_of_a_loan()
        })
    }

    /// Whether an append without messages would create the record, or give it a longer order.
    pub fn would_grow(&self, terms: &Terms) -> bool {
        !self.exists() || terms.order.len() > self.extras.as_ref().map_or(0, |extras| extras.order.len())
    }

    pub fn has_producer(&self, producer: Producer) -> bool {
        self.extras.as_ref().is_some_and(|extras| extras.producers.last_of(producer.id).is_some())
    }

    /// Nothing if the append is its producer's next, or has no producer.
    fn judge_producer(&self, terms: &Terms) -> Option<Verdict> {
        let (producer, last) = (terms.producer?, self.last_of_producer(terms));
        // Nothing says how far a forgotten producer had got, so any append of its epoch may be a repeat.
        if last.is_none() && self.fence(terms).is_some() {
            return Some(Verdict::StaleEpoch);
        }
        producer.judge_after(last)
    }

    fn fence(&self, terms: &Terms) -> Option<u64> {
        self.extras.as_ref()?.producers.fence(terms.producer?, terms.is_of_format_7)
    }

    fn last_of_producer(&self, terms: &Terms) -> Option<Producer> {
        self.extras.as_ref()?.producers.last_of(terms.producer?.id)
    }

    /// Does all of an accepted append but add its messages, which [`Record::push`] then must. `lives`
    /// counts the shard's births.
    pub fn accept(
        &mut self,
        terms: &Terms,
        topic: &Topic,
        (now, latest): (LogTime, LogTime),
        lives: &mut u64,
    ) -> Result<(), Code> {
        if terms.count != 0 {
            self.check_room(topic, terms.count)?;
        }
        // The last that can refuse, and only where there are producers already.
        if let Some(producer) = terms.producer {
            self.extras.get_or_insert_default().producers.accept(
                producer,
                (now, latest),
                terms.is_of_format_7,
            )?;
        }
        if !terms.order.is_empty() {
            terms.order.clone_into(&mut self.extras.get_or_insert_default().order);
        }
        if !self.exists() && terms.form != Form::default() {
            self.extras.get_or_insert_default().form = terms.form.clone();
        } else if terms.form.closed {
            self.extras.get_or_insert_default().form.closed = true;
        }
        self.enliven(latest, lives);
        Ok(())
    }

    /// The answer to an append, from the record as it has left it.
    pub fn appended(&self, terms: &Terms, verdict: Verdict) -> Appended {
        let producer = match (self.last_of_producer(terms), verdict) {
            (None, Verdict::StaleEpoch) => self.fence(terms).unwrap_or(0),
            (None, _) => 0,
            (Some(last), Verdict::StaleEpoch) => last.epoch,
            (Some(last), Verdict::Gap) => last.next().0,
            (Some(last), _) => last.seq,
        };
        let end = self.exists().then(|| self.position(self.last));
        Appended { verdict: verdict.into(), end, closed: self.is_closed(), producer, generation: 0 }
    }
}
