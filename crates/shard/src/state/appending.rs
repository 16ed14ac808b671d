//! Adding messages to a channel: one by a send, or any number by an append.

use runnel_model::append::{Append, Receipt};
use runnel_model::channel::{Added, Record, Run, is_accepted};
use runnel_model::counters::Counters;
use runnel_model::ids::TopicId;
use runnel_model::message::{Address, Location};
use runnel_model::stats::with_loan_headroom;
use runnel_model::storage::Placed;
use runnel_proto::wire::Topic;
use runnel_proto::{Code, Position};

use super::apply::Caller;
use super::{Outcome, Pending, State};
use crate::prefetch::prefetch_ahead;

/// An expected last position that is never met.
const NO_CHANNEL_S_LAST: Position = Position::new(0, u64::MAX);

impl Pending {
    /// Where a part of its data lies.
    #[inline]
    pub(super) fn locate(&self, message: &[u8]) -> Location {
        let offset = message.as_ptr() as u64 - self.data.as_ptr() as u64;
        Location { address: Address(self.address.0 + offset), length: message.len() as u32 }
    }
}

impl State {
    #[inline(always)]
    pub(super) fn send(
        &mut self,
        caller: Caller,
        topic: TopicId,
        record: &mut Record,
        message: Added,
    ) -> Result<Outcome, Code> {
        let (time, mut lives) = (self.summary.time, self.summary.lives);
        let eras = self.summary.eras(topic).ok_or(Code::UnknownTopic)?;
        eras.stats.admit(eras.topic(), !record.is_in_use(), true, time)?;
        record.accept_send(eras.topic(), self.latest, &mut lives)?;
        let run = record.push(eras.topic().history, time, message);
        self.summary.lives = lives;
        self.place(topic, record, message.location, run);
        self.note_writer(caller, record, message.size.into());
        Ok(Outcome::Sent(record.position(record.last)))
    }

    /// Everything that can refuse comes before the first message is added.
    #[inline(never)]
    pub(super) fn apply_append(
        &mut self,
        caller: Caller,
        record: &mut Record,
        mut append: Append,
        entry: &Pending,
        counters: &mut Counters,
    ) -> Result<Outcome, Code> {
        let generation = append.expected_generation;
        let is_undone = |position| generation.is_some_and(|it| !self.summary.has_kept(record, position, it));
        if append.skip().is_some_and(is_undone) {
            return Err(Code::NotHeld);
        }
        let unread = append.terms.expected_unread.map(|(_, message)| message);
        let trimmed = append.effects.and_then(|(_, effects)| effects.trim_through);
        let mut others = unread.into_iter().chain(trimmed).filter(|_| !append.terms.is_of_format_7);
        if append.terms.expected_last.is_some_and(is_undone) || others.any(is_undone) {
            append.terms.expected_last = Some(NO_CHANNEL_S_LAST);
        }
        let (terms, topic) = (&append.terms, append.key.topic);
        let (time, mut lives) = (self.summary.time, self.summary.lives);
        let eras = self.summary.eras(topic).ok_or(Code::UnknownTopic)?;
        if let (Some(message), Some((group, effects))) = (append.skip(), append.effects) {
            // No limit refuses the record of a skip, since it only takes the place of the unread message.
            let history = eras.topic().history;
            record.skip(group, message, self.latest)?;
            if let Some(message) = append.messages().next().filter(|_| !record.is_closed()) {
                let run = record.push(history, time, entry.locate(message));
                self.place(topic, record, entry.locate(message), run);
                self.note_writer(caller, record, message.len() as u64);
            }
            record.take_effects(group, &effects, self.latest);
            return Ok(Outcome::Done);
        }
        let is_absent = !record.exists();
        let verdict = record.judge(terms)?;
        if is_accepted(verdict) {
            let only_closes = !is_absent && terms.count == 0 && terms.form.closed;
            if let Some(code) = caller.unpaid.filter(|_| !only_closes) {
                return Err(code);
            }
            // The leader has checked the disks for an append with messages.
            if self.summary.disk_full && terms.count == 0 && record.would_grow(terms) {
                return Err(Code::DiskFull);
            }
            let is_by_borrower = terms.count != 0 && record.is_by_borrower(terms, caller.origin.session);
            let mut has_headroom = is_by_borrower || append.steers_turn && eras.topic().holds_turns;
            let mut is_unlimited = is_by_borrower;
            if let Some((group, effects)) = &append.effects {
                record.check_effects(*group, effects, record.is_by_borrower(terms, caller.origin.session))?;
                // A channel that is both paused and full could otherwise never drain.
                let would_wake = record.would_wake(*group, effects);
                has_headroom |= terms.count != 0 && would_wake;
                // A worker's own records may have used up the headroom.
                let is_lent = record.cursor(*group).is_some_and(|cursor| cursor.is_lent());
                is_unlimited |= append.steers_turn && (is_lent || would_wake);
            }
            if is_unlimited && eras.topic().holds_turns {
                // What it commits stays on the disks too, so a limit on what is unread would bound nothing here.
                record.accept(terms, &Topic::default(), (time, self.latest), &mut lives)?;
            } else if has_headroom {
                let limits = with_loan_headroom(eras.topic(), record.borrowed(), terms.count);
                let has_reserve =
                    append.has_reserve && eras.topic().holds_turns && record.has_reserve(terms.count);
                let admitted = eras.stats.admit_borrower(eras.topic());
                match admitted.and_then(|()| record.accept(terms, &limits, (time, self.latest), &mut lives)) {
                    Err(Code::LimitReached | Code::TopicFull) if has_reserve => {
                        // Counting it as borrowed would renew the reserve.
                        has_headroom = false;
                        record.accept(terms, &Topic::default(), (time, self.latest), &mut lives)?;
                    }
                    result => result?,
                }
            } else {
                eras.stats.admit(eras.topic(), !record.is_in_use(), terms.count != 0, time)?;
                record.accept(terms, eras.topic(), (time, self.latest), &mut lives)?;
            }
            counters.bulk += terms.count.saturating_sub(1);
            let history = eras.topic().history;
            self.summary.lives = lives;
            let mut bytes = 0;
            for message in append.messages().map(|message| caller.added(entry.locate(message))) {
                bytes += u64::from(message.size);
                if has_headroom {
                    record.count_borrowed(message.size);
                }
                let run = record.push(history, time, message);
                self.place(topic, record, message.location, run);
            }
            if bytes > 0 || is_absent {
                self.note_writer(caller, record, bytes);
            }
            if let Some((group, effects)) = &append.effects {
                let had_deaths = record.cursor(*group).is_some_and(|cursor| cursor.worker_deaths > 0);
                record.take_effects(*group, effects, self.latest);
                if had_deaths {
                    self.summary.remove_cleared_verdicts(append.key, record);
                }
            }
        }
        Ok(Outcome::Appended(Receipt::new(record.appended(terms, verdict), terms.count != 0)))
    }

    /// Has a call's messages count against its subject, or the record that it has made without any.
    #[inline]
    pub(super) fn note_writer(&self, caller: Caller, record: &mut Record, bytes: u64) {
        let writer = caller.on_behalf_of.unwrap_or_else(|| self.sessions.subject(caller.origin.session));
        if !record.is_written_only_by(writer) {
            record.note_writer(writer, bytes);
        }
    }

    /// Notes for the next checkpoint where a record's last message lies, and the run that it completed.
    #[inline(always)]
    fn place(&mut self, topic: TopicId, record: &mut Record, location: Location, run: Option<Run>) {
        record.note_generation(self.summary.generation());
        let (position, time) = (record.position(record.last), self.summary.time);
        if let Some(run) = run {
            self.runs.insert(position, run);
        }
        let Location { address, length } = location;
        self.placed.push(Placed { topic, position, address, length, time });
        prefetch_ahead(&self.placed, 8);
    }
}
