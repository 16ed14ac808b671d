//! One channel as the documents describe it. It shares no rule with the broker's record.

use std::collections::BTreeMap;
use std::rc::Rc;

use runnel_model::channel::{Death, Lead, Terms};
use runnel_model::ids::GroupId;
use runnel_proto::wire::append::Mode;
use runnel_proto::wire::appended::Verdict;
use runnel_proto::wire::form::Expiry;
use runnel_proto::wire::{Appended, Form, Paused, Topic};
use runnel_proto::{Code, NEVER, Position};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Owner {
    Session(u64),
    /// To a session, up to a message.
    Loan(u64, u64),
    Lease {
        span: u64,
        lapses_at: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hold {
    pub token: u64,
    pub round: u64,
    /// The round that the last skip or deletion began.
    pub round_after_skip: u64,
    /// Whether that took an unread message, and the holder has neither committed nor failed a later one.
    pub may_fail_late: bool,
    pub owner: Owner,
}

/// One group's part.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cursor {
    pub committed: u64,
    pub hold: Option<Hold>,
    pub paused: Paused,
    /// The end of the latest suspension by an operator, which may have passed.
    pub operator_until: u64,
    /// The latest time of day until which it is suspended, or 0, and by how much the log's time is ahead of that.
    pub time_of_day: u64,
    pub lead: Lead,
    /// Whether the operator gave a time of day.
    pub is_operator_s_time: bool,
    /// Whether that operator named no group.
    pub is_for_all: bool,
    /// How many of the attempts were deaths of workers.
    pub deaths: u32,
    /// The fencing token of the loan that the first of those deaths ended. Earlier ones have been cleared.
    pub first_death: u64,
    /// How long the latest dead worker's loan had run. Like the next two, it means nothing without `deaths`.
    pub lasted: u32,
    pub repeats: u32,
    pub is_crash_looping: bool,
}

/// What goes when a channel dies.
#[derive(Clone, Debug, Default)]
pub struct Life {
    /// 0 if there is none.
    pub number: u64,
    pub last: u64,
    /// From when its lifetimes count.
    pub active_at: u64,
    /// The same without the gaps since.
    pub active_date: u64,
    /// The latest send or append that was accepted.
    written_at: u64,
    pub form: Form,
    /// By how much gaps have put its `expires_at` off.
    expiry_put_off: u64,
    pub order: Vec<u8>,
    /// The last epoch and seq of each.
    producers: BTreeMap<[u8; 16], (u64, u64)>,
    /// The last message that is older than `history`, and the later ones in their steps, each with its time.
    aged: u64,
    aged_at: u64,
    steps: Vec<(u64, u64)>,
}

#[derive(Clone, Debug)]
pub struct Channel {
    pub topic: Rc<Topic>,
    pub life: Life,
    /// By the group's id.
    pub cursors: BTreeMap<u32, Cursor>,
    /// The end of a suspension of every group that waits for the topic to have one again, or 0.
    pub awaiting_until: u64,
    /// Whether that is a time of day.
    pub is_awaiting_time: bool,
    /// The log's lead, if the topic's times of day allow for it.
    pub lead: Option<Lead>,
}

impl Cursor {
    pub fn opens_at(&self) -> u64 {
        if self.paused.parked { NEVER } else { self.resumes_at().max(self.paused.retry_at) }
    }

    /// The log's time at which its suspensions end.
    fn resumes_at(&self) -> u64 {
        match (self.paused.suspended_until, self.time_of_day) {
            (end @ 0, _) | (end, 0) => end,
            (end, time) => end.max(time.saturating_add(self.lead.at(time))),
        }
    }

    /// Leaves only the operator's suspension.
    pub fn drop_holder_s_suspension(&mut self) {
        self.paused.suspended_until = self.operator_until;
        self.time_of_day = if self.is_operator_s_time { self.operator_until } else { 0 };
    }

    /// Counts the death of the worker that has this loan, if it still does.
    pub fn abandon(&mut self, token: u64, death: Death, topic: &Topic, now: u64) {
        if self.hold.take_if(|hold| hold.token == token && matches!(hold.owner, Owner::Loan(..))).is_some() {
            self.count_death(token, death, self.deaths > 0, topic, now);
        }
    }

    pub fn blame(&mut self, token: u64, death: Death, topic: &Topic, now: u64) {
        if !self.paused.parked {
            self.count_death(token, death, self.deaths > 0 && self.hold.is_none(), topic, now);
            self.first_death = self.first_death.min(token);
        }
    }

    /// The back-offs are those of the table in `docs/build/pools.md`.
    pub fn count_death(&mut self, token: u64, death: Death, backs_off: bool, topic: &Topic, now: u64) {
        if self.deaths == 0 {
            (self.first_death, self.repeats, self.is_crash_looping) = (token, 0, false);
        } else if death.lasted.abs_diff(self.lasted) <= 250 + death.lasted / 32 {
            self.repeats += 1;
        } else {
            self.repeats = 0;
        }
        let is_excused = self.deaths > 0 && u64::from(death.lasted) > 2 * u64::from(self.lasted) + 2_001;
        (self.deaths, self.lasted) = (self.deaths + 1, death.lasted);
        if backs_off {
            let level = if is_excused { 0 } else { self.repeats.max(self.deaths.saturating_sub(6)) };
            let (least, most) = match level {
                0 => (1, 2),
                1 => (1, 4),
                2 => (4, 16),
                3 => (16, 32),
                4..=7 => (128 << (2 * (level - 4)), 512 << (2 * (level - 4))),
                _ => (32_768, 86_400),
            };
            let (mut unit, mut longest) = (topic.backoff, topic.max_backoff);
            if topic.max_attempts != 0 && self.paused.attempts >= topic.max_attempts {
                (unit, longest) = (unit.max(1_000), longest.max(86_400_000));
            }
            let backoff = unit * least + unit * (most - least) * u64::from(death.jitter) / 256;
            self.paused.retry_at = self.paused.retry_at.max(now + 1 + backoff.min(longest));
            self.is_crash_looping |= level >= 3;
        }
        self.paused.attempts += 1;
    }

    pub fn end_crash_loop(&mut self) {
        if std::mem::take(&mut self.is_crash_looping) && self.deaths > 0 {
            self.paused.retry_at = 0;
        }
    }

    pub fn hand_back(&mut self) {
        self.hold.take_if(|hold| matches!(hold.owner, Owner::Loan(..)));
        self.hold.iter_mut().for_each(|hold| hold.round += 1);
    }

    pub fn hand_back_after_skip(&mut self, was_unread: bool) {
        self.hand_back();
        if let Some(hold) = &mut self.hold {
            hold.round_after_skip = hold.round;
            hold.may_fail_late |= was_unread && !self.paused.parked;
        }
    }

    pub fn move_on(&mut self) {
        if let Some(hold) = &mut self.hold {
            hold.may_fail_late = false;
        }
    }

    /// The hold with this token, or why there is none.
    pub fn fence(&self, token: u64, is_its_owner: impl Fn(Owner) -> bool) -> Result<Hold, Code> {
        match self.hold {
            Some(hold) if hold.token == token && is_its_owner(hold.owner) => Ok(hold),
            Some(hold) if hold.token > token => Err(Code::Displaced),
            _ => Err(Code::HoldLost),
        }
    }

    /// Has a lease last until its span and its slack from now, and at least `until`.
    pub fn renew(&mut self, token: u64, now: u64, until: u64) {
        if let Some(hold) = self.hold.as_mut().filter(|hold| hold.token == token)
            && let Owner::Lease { span, lapses_at } = &mut hold.owner
        {
            *lapses_at = (now + *span * 5 / 4 + 1_000).max(until).max(*lapses_at);
        }
    }
}

fn essence(form: &Form) -> String {
    form.content_type.split(';').next().unwrap_or_default().trim().to_lowercase()
}

impl Channel {
    pub fn new(topic: Rc<Topic>) -> Channel {
        let cursors = topic.groups.iter().map(|group| (group.id, Cursor::default())).collect();
        Channel {
            topic,
            life: Life::default(),
            cursors,
            awaiting_until: 0,
            is_awaiting_time: false,
            lead: None,
        }
    }

    pub fn exists(&self) -> bool {
        self.life.number != 0
    }

    pub fn is_suspended(&self) -> bool {
        self.awaiting_until != 0 || self.cursors.values().any(|cursor| cursor.paused.suspended_until != 0)
    }

    pub fn at(&self, seq: u64) -> Position {
        Position::new(self.life.number, seq)
    }

    pub fn end(&self) -> Option<Position> {
        self.exists().then(|| self.at(self.life.last))
    }

    pub fn form(&self) -> Option<&Form> {
        Some(&self.life.form).filter(|&form| *form != Form::default())
    }

    pub fn cursor(&self, group: &[u8]) -> Option<&Cursor> {
        self.cursors.get(&self.topic.group(group)?.id)
    }

    pub fn unread(&self) -> u64 {
        self.cursors.values().map(|cursor| self.life.last - cursor.committed).max().unwrap_or(0)
    }

    /// The last message that is no longer held.
    pub fn gone(&self) -> u64 {
        self.life.aged.min(self.life.last - self.unread())
    }

    pub fn is_past_its_expiry(&self, now: u64) -> bool {
        match self.life.form.expiry {
            Some(Expiry::Ttl(ttl)) => self.life.active_at + ttl < now,
            Some(Expiry::ExpiresAt(time)) => {
                time.saturating_add(self.lead.unwrap_or_default().at(time).max(self.life.expiry_put_off))
                    < now
            }
            None => false,
        }
    }

    /// Lets time pass. `is_forgotten` says whether a session has ended.
    pub fn age(&mut self, now: u64, is_forgotten: impl Fn(u64) -> bool) {
        for cursor in self.cursors.values_mut() {
            let overtime = if cursor.is_operator_s_time { cursor.lead.at(cursor.time_of_day) } else { 0 };
            if cursor.operator_until.saturating_add(overtime) <= now {
                cursor.operator_until = 0;
            }
            if cursor.resumes_at() <= now {
                (cursor.paused.suspended_until, cursor.time_of_day) = (0, 0);
            }
            if cursor.paused.retry_at <= now {
                cursor.paused.retry_at = 0;
            }
            cursor.hold.take_if(|hold| match hold.owner {
                Owner::Session(session) | Owner::Loan(session, _) => is_forgotten(session),
                Owner::Lease { lapses_at, .. } => lapses_at <= now,
            });
        }
        let lead = self.lead.filter(|_| self.is_awaiting_time).unwrap_or_default();
        if self.awaiting_until.saturating_add(lead.at(self.awaiting_until)) <= now {
            self.awaiting_until = 0;
        }
        let Life { form, written_at, .. } = &mut self.life;
        if !form.closed && (1..now.saturating_sub(*written_at)).contains(&form.abandon_after) {
            (form.closed, form.abandoned) = (true, true);
        }
        let is_due =
            self.is_past_its_expiry(now) || self.life.active_at.saturating_add(self.topic.idle) < now;
        if self.exists() && is_due && !self.is_suspended() && self.unread() == 0 {
            self.die();
        }
        while self.life.steps.first().is_some_and(|(_, time)| time.saturating_add(self.topic.history) < now) {
            (self.life.aged, self.life.aged_at) = self.life.steps.remove(0);
        }
    }

    /// Keeps what is left of the life, as the log skips a short gap of so many milliseconds.
    pub fn skip_gap(&mut self, gap: u64) {
        let Life { active_at, written_at, steps, form, expiry_put_off, .. } = &mut self.life;
        let times = [active_at, written_at].into_iter().chain(steps.iter_mut().map(|(_, time)| time));
        times.filter(|time| **time != 0).for_each(|time| *time += gap);
        if let Some(Expiry::ExpiresAt(time)) = form.expiry {
            let lead = Some(self.lead.unwrap_or_default().at(time)).filter(|&it| it < Lead::UNKNOWN);
            *expiry_put_off = lead.unwrap_or(0).max(*expiry_put_off) + gap;
        }
    }

    pub fn die(&mut self) {
        (self.life, self.awaiting_until) = (Life::default(), 0);
        self.cursors
            .values_mut()
            .for_each(|cursor| *cursor = Cursor { hold: cursor.hold, ..Cursor::default() });
    }

    pub fn set_topic(&mut self, topic: Rc<Topic>) {
        let mut new = Cursor { committed: self.gone(), ..Cursor::default() };
        let for_all = self.cursors.values().find(|it| it.is_for_all).map(|it| it.operator_until);
        let until = for_all.unwrap_or(std::mem::take(&mut self.awaiting_until));
        (new.paused.suspended_until, new.operator_until, new.is_for_all) = (until, until, until != 0);
        let is_time = self.cursors.values().find(|it| it.is_for_all).map(|it| it.is_operator_s_time);
        self.is_awaiting_time = is_time.unwrap_or(self.is_awaiting_time);
        (new.is_operator_s_time, new.lead) = (self.is_awaiting_time, self.lead.unwrap_or_default());
        new.drop_holder_s_suspension();
        if topic.groups.is_empty() {
            self.awaiting_until = until;
        }
        let cursor = |id| (id, self.cursors.get(&id).copied().unwrap_or(new));
        self.cursors = topic.groups.iter().map(|group| cursor(group.id)).collect();
        self.topic = topic;
    }

    /// The checks come in the order in which the protocol gives them.
    fn verdict(&self, terms: &Terms) -> Result<Verdict, Code> {
        let Life { form, order, producers, .. } = &self.life;
        if terms.mode == Mode::Existing && !self.exists() {
            return Err(Code::NoSuchChannel);
        }
        let end = self.end().unwrap_or_default();
        let is_unread = |(group, message): (GroupId, Position)| {
            let is_after = |cursor: &Cursor| (cursor.committed + 1..=end.seq).contains(&message.seq);
            message.life == end.life && self.cursors.get(&group.0).is_some_and(is_after)
        };
        let has_moved = terms.expected_last.is_some_and(|last| last != end)
            || !terms.expected_unread.is_none_or(is_unread);
        if terms.mode == Mode::New && self.exists() {
            if has_moved {
                return Ok(Verdict::WrongPosition);
            }
            let [has, wants] =
                [form, &terms.form].map(|form| Form { content_type: essence(form), ..form.clone() });
            return Ok(if has == wants { Verdict::Exists } else { Verdict::OtherForm });
        }
        let counts = terms.producer.map(|it| ((it.epoch, it.seq), producers.get(&it.id).copied()));
        let is_typed = |form: &Form| !form.content_type.is_empty();
        let differs = is_typed(form) && is_typed(&terms.form) && essence(form) != essence(&terms.form);
        Ok(match counts {
            Some((this, Some(last))) if this.0 < last.0 => Verdict::StaleEpoch,
            Some((this, Some(last))) if this <= last => Verdict::Repeated,
            None if form.closed && !form.abandoned && terms.form.closed && terms.count == 0 => {
                if has_moved {
                    Verdict::WrongPosition
                } else {
                    Verdict::Repeated
                }
            }
            _ if form.closed => Verdict::IsClosed,
            _ if differs && terms.count > 0 => Verdict::OtherForm,
            Some(((epoch, 1..), Some(last))) if epoch > last.0 => Verdict::EpochBegunLate,
            Some(((_, seq @ 1..), last)) if last.is_none_or(|last| seq > last.1 + 1) => Verdict::Gap,
            _ if !terms.order.is_empty() && *terms.order <= **order => Verdict::OutOfOrder,
            _ if has_moved => Verdict::WrongPosition,
            _ if self.exists() => Verdict::Added,
            _ => Verdict::Created,
        })
    }

    /// `lives` counts the shard's births. No workload uses up the headroom of appends that end a pause.
    pub fn append(
        &mut self,
        terms: &Terms,
        ends_pause: bool,
        now: u64,
        lives: &mut u64,
    ) -> Result<Appended, Code> {
        let verdict = self.verdict(terms)?;
        if matches!(verdict, Verdict::Added | Verdict::Created) {
            let limit = self.topic.max_unread_messages;
            let has_headroom = ends_pause && self.topic.history == NEVER;
            if limit != 0 && !has_headroom && terms.count != 0 && self.unread() + terms.count > limit {
                return Err(Code::LimitReached);
            }
            if verdict == Verdict::Created {
                *lives += 1;
                (self.life.number, self.life.form) = (*lives, terms.form.clone());
            }
            self.life.add(terms, now, (self.topic.history / 4).max(1));
        }
        let last = terms.producer.and_then(|producer| self.life.producers.get(&producer.id));
        let producer = last.map_or(0, |&(epoch, seq)| match verdict {
            Verdict::StaleEpoch => epoch,
            Verdict::Gap => seq + 1,
            _ => seq,
        });
        Ok(Appended {
            verdict: verdict.into(),
            end: self.end(),
            closed: self.life.form.closed,
            producer,
            generation: 0,
        })
    }
}

impl Life {
    pub fn note_activity(&mut self, now: u64) {
        self.active_at = self.active_at.max(now);
        self.active_date = self.active_at;
    }

    /// Takes the messages up to this one out of the history, and says whether there were any.
    pub fn trim(&mut self, seq: u64) -> bool {
        let kept = self.steps.partition_point(|step| step.0 < seq);
        let Some(&(_, time)) = self.steps.get(kept).filter(|_| seq > self.aged) else { return false };
        (self.aged, self.aged_at) = (seq, time);
        self.steps.retain(|step| step.0 > seq);
        true
    }

    /// Begins a new step after a message, and then keeps only the last step of each `width`.
    /// Steps from before `outlived` have gone.
    pub fn split(&mut self, seq: u64, time: u64, width: u64, outlived: u64) {
        let (earlier, later) = self.steps.split_at(self.steps.partition_point(|step| step.0 < seq));
        if seq <= self.aged || !later.first().is_some_and(|next| seq < next.0 && time < next.1) {
            return;
        }
        let time = time.max(earlier.last().map_or(self.aged_at, |step| step.1));
        let all = [earlier, &[(seq, time)], later].concat();
        let steps =
            Vec::from_iter(all.chunk_by(|a, b| a.1 / width == b.1 / width).map(|it| it[it.len() - 1]));
        if steps.len() <= 8 {
            self.steps = steps;
            while self.steps.first().is_some_and(|(_, time)| *time < outlived) {
                (self.aged, self.aged_at) = self.steps.remove(0);
            }
        }
    }

    /// Messages leave the history in steps of `width`, of which a channel has eight at most.
    fn add(&mut self, terms: &Terms, now: u64, width: u64) {
        self.note_activity(now);
        let now = self.active_at;
        (self.last, self.written_at) = (self.last + terms.count, now);
        self.form.closed |= terms.form.closed;
        self.producers.extend(terms.producer.map(|it| (it.id, (it.epoch, it.seq))));
        if !terms.order.is_empty() {
            self.order = terms.order.into();
        }
        if terms.count != 0 {
            self.steps.pop_if(|(_, time)| *time / width == now / width);
            self.steps.push((self.last, now));
            self.steps.drain(..self.steps.len().saturating_sub(8));
        }
    }
}
