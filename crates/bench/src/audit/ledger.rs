//! All that is known of one channel with one group: its sends, its positions, and when it may die.
//!
//! Each call takes a [`Before`] from [`Ledger::ask`]. Its answer must reflect at least that, and at most
//! what has been asked for by the time that it arrives.

use std::time::Duration;

use runnel_client::limits::PAGE_BYTES;
use runnel_client::{ChannelInfo, Page, Position};

use super::sends::{Fate, Sends};
use super::{Hold, SendNumber, Timing, Verdict, body};
use crate::time::Moment;

/// How long after its `idle` a channel may linger.
const DEATH_GRACE: Duration = Duration::from_secs(10);

/// What the channel's topic and the clocks allow.
#[derive(Clone, Copy, Debug)]
pub struct Rules {
    pub idle: Duration,
    /// How far the cluster's clock may be from the generator's.
    pub tolerance: Duration,
    /// Until then no message of this run is older than the topic's `history`.
    pub all_held_until: Moment,
}

/// What was certain when a call was made.
#[derive(Clone, Copy, Debug)]
pub struct Before {
    pub at: Moment,
    pub last: Position,
    committed: Position,
    alive_until: Moment,
    /// The life of `last` had to be over.
    overdue: bool,
}

#[derive(Debug, Default)]
pub struct Ledger {
    sends: Sends,
    last: Position,
    committed: Position,
    /// The highest position that anyone has tried to commit.
    offered: Position,
    /// The life of `last` can't end before this.
    alive_until: Moment,
    /// With nothing unread and no call on its way, it must have ended by this.
    dead_by: Moment,
    calls: u32,
    in_doubt: bool,
}

impl Ledger {
    /// The highest position that is known to exist.
    pub fn last(&self) -> Position {
        self.last
    }

    pub fn committed(&self) -> Position {
        self.committed
    }

    pub fn has_unread(&self) -> bool {
        self.committed < self.last
    }

    /// Whether some message has not even been handed to a commit.
    pub fn has_waiting(&self) -> bool {
        self.offered < self.last
    }

    pub fn has_calls(&self) -> bool {
        self.calls > 0
    }

    pub fn has_unanswered_sends(&self) -> bool {
        self.sends.any_unanswered()
    }

    /// Whether a call ended as unknown, and so may yet take effect.
    pub fn in_doubt(&self) -> bool {
        self.in_doubt
    }

    pub fn next_send(&self) -> SendNumber {
        self.sends.next_number()
    }

    /// The earliest and the latest that the channel can die if it is left alone with nothing unread.
    pub fn death(&self) -> (Moment, Moment) {
        (self.alive_until, self.dead_by)
    }

    /// Stops measuring the messages that have not been delivered.
    pub fn take_timings(&mut self) -> impl Iterator<Item = Timing> {
        self.sends.take_timings()
    }

    /// A call is being made. [`Self::ended`] must follow.
    pub fn ask(&mut self, at: Moment) -> Before {
        let overdue = at > self.dead_by && !(self.has_calls() || self.has_unread() || self.in_doubt);
        self.calls += 1;
        Before { at, last: self.last, committed: self.committed, alive_until: self.alive_until, overdue }
    }

    pub fn ended(&mut self, unknown: bool) {
        self.calls -= 1;
        self.in_doubt |= unknown;
    }

    pub fn sending(&mut self, timing: Option<Timing>) -> SendNumber {
        self.sends.push(timing)
    }

    pub fn sent(
        &mut self,
        number: SendNumber,
        at: Position,
        before: &Before,
        now: Moment,
        rules: &Rules,
    ) -> Verdict {
        let verdict = self.place(number, at).and(self.sends.answer(number, Fate::Acknowledged));
        self.was_active(at.life, before, now, rules);
        self.sends.forget(self.committed);
        verdict.and(self.check_life(at.life, before, now))
    }

    pub fn send_failed(&mut self, number: SendNumber, unknown: bool) -> Verdict {
        let verdict = self.sends.answer(number, if unknown { Fate::Unknown } else { Fate::Refused });
        self.sends.forget(self.committed);
        verdict
    }

    /// An attach was told `position`. No other attach was on its way, so every commit that was ever ok
    /// came before it.
    pub fn attached(
        &mut self,
        position: Position,
        before: &Before,
        now: Moment,
        rules: &Rules,
    ) -> (Hold, Verdict) {
        let verdict = self.check_life(position.life, before, now);
        let verdict = verdict.and(self.learn_committed(position, self.committed, before));
        self.was_active(position.life, before, now, rules);
        (Hold::new(position, self.next_send()), verdict)
    }

    /// A loan was told `position`. No loan with a higher token has been seen, so every commit that is known
    /// to have been ok came before it.
    pub fn lent(&mut self, position: Position) -> (Hold, Verdict) {
        let before = Before {
            at: Moment(0),
            last: Position::START,
            committed: self.committed,
            alive_until: Moment(0),
            overdue: false,
        };
        let verdict = self.learn_committed(position, self.committed, &before);
        (Hold::new(position, self.next_send()), verdict)
    }

    /// Checks a delivery. `successor` is a newer hold whose attach has been answered.
    pub fn check_delivery(
        &mut self,
        hold: &mut Hold,
        successor: Option<&Hold>,
        number: SendNumber,
        position: Position,
    ) -> Verdict {
        self.place(number, position).and(hold.take(position))?;
        let displaced = successor.is_some_and(|newer| number >= newer.first_own_send);
        require!(!displaced, NewestAttachWins, "{position} went to a holder displaced before it was sent");
        Ok(())
    }

    /// `Some` on a send's first delivery, with its timing if it has one.
    pub fn delivered(&mut self, number: SendNumber) -> Option<Option<Timing>> {
        self.sends.deliver(number)
    }

    pub fn committing(&mut self, position: Position) {
        self.offered = self.offered.max(position);
    }

    /// A commit was ok. `successor` is a newer hold whose attach has been answered.
    pub fn commit_done(
        &mut self,
        position: Position,
        successor: Option<&Hold>,
        before: &Before,
        now: Moment,
        rules: &Rules,
    ) -> Verdict {
        // Only a commit that finds the channel alive prolongs its life.
        let life = if now < self.alive_until { position.life } else { 0 };
        self.was_active(life, before, now, rules);
        self.committed = self.committed.max(position);
        self.sends.forget(self.committed);
        let resumed_at = successor.map_or(Position::START, |newer| newer.resumed_at);
        require!(
            resumed_at == Position::START || position <= resumed_at,
            NewestAttachWins,
            "a displaced holder committed {position} after its successor had resumed from {resumed_at}"
        );
        Ok(())
    }

    /// The channel is suspended or backs off, and need not die meanwhile.
    pub fn paused(&mut self, until: Moment, rules: &Rules) {
        self.dead_by = self.dead_by.max(until + DEATH_GRACE + rules.tolerance);
    }

    pub fn deleting(&mut self) {
        self.alive_until = Moment(0);
    }

    pub fn deleted(&mut self, now: Moment) {
        self.dead_by = now;
    }

    /// A call found that the channel does not exist.
    pub fn found_absent(&mut self, before: &Before, now: Moment) -> Verdict {
        self.check_life(0, before, now).and(self.learn_committed(Position::START, Position::START, before))
    }

    pub fn inspected(&mut self, info: &ChannelInfo, before: &Before, now: Moment) -> Verdict {
        if !info.exists {
            return self.found_absent(before, now);
        }
        let last = info.last.unwrap_or_default();
        self.learn_last(last, before, now)?;
        require!(info.groups.len() == 1, PositionsAdvance, "inspect shows {} groups", info.groups.len());
        let (committed, unread) = (info.groups[0].committed.unwrap_or_default(), info.groups[0].unread);
        let adds_up = committed.life == last.life && committed.seq + unread == last.seq;
        require!(adds_up, PositionsAdvance, "{unread} are said to be unread from {committed} to {last}");
        self.learn_committed(committed, before.committed, before)
    }

    /// Checks the answer to a read of the last `count` messages.
    pub fn replayed(
        &mut self,
        page: &Page,
        count: u64,
        key: body::Key,
        before: &Before,
        now: Moment,
        rules: &Rules,
    ) -> Verdict {
        self.learn_last(page.end, before, now)?;
        for pair in page.messages.windows(2) {
            let (earlier, later) = (pair[0].position, pair[1].position);
            require!(later == earlier.next(), Ordered, "a read goes from {earlier} to {later}");
        }
        for message in &page.messages {
            self.place(body::check(key, &message.body)?, message.position)?;
        }
        if page.messages.iter().map(|message| message.body.len() + 64).sum::<usize>() >= PAGE_BYTES {
            return Ok(());
        }
        let (end, found) = (page.end, page.messages.len() as u64);
        let reaches_end = page.messages.last().is_none_or(|message| message.position == end);
        require!(reaches_end, Durable, "a read of the last messages stops short of {end}");
        let read = if self.offered.life < end.life { 0 } else { self.offered.seq };
        let held = match now < rules.all_held_until {
            true => end.seq,
            false if self.offered.life > end.life => 0,
            false => end.seq.saturating_sub(read),
        };
        require!(
            found >= held.min(count),
            Durable,
            "a read finds {found} of the {held} messages up to {end}"
        );
        Ok(())
    }

    fn place(&mut self, number: SendNumber, position: Position) -> Verdict {
        self.last = self.last.max(position);
        self.sends.place(number, position, self.offered)
    }

    /// A send, attach or commit was ok, and was certainly activity in `life`.
    fn was_active(&mut self, life: u64, before: &Before, now: Moment, rules: &Rules) {
        if life > 0 && life == self.last.life {
            self.alive_until = self.alive_until.max(before.at + rules.idle - rules.tolerance);
        }
        self.dead_by = self.dead_by.max(now + rules.idle + DEATH_GRACE + rules.tolerance);
    }

    /// An answer shows the channel in `life`, or with 0 in none.
    fn check_life(&self, life: u64, before: &Before, now: Moment) -> Verdict {
        let last = before.last;
        if last == Position::START {
            return Ok(());
        }
        if life == last.life {
            require!(!before.overdue, Reclaiming, "life {life} goes on after it had to end");
            return Ok(());
        }
        require!(life == 0 || life > last.life, PositionsAdvance, "life {life} follows {last}");
        require!(self.offered >= last, Durable, "the channel went with {last} unread");
        let early = before.alive_until.since(now);
        require!(early.is_zero(), Reclaiming, "life {} ended at least {early:?} early", last.life);
        Ok(())
    }

    fn learn_last(&mut self, last: Position, before: &Before, now: Moment) -> Verdict {
        self.check_life(last.life, before, now)?;
        require!(last >= before.last, Durable, "the channel ends at {last}, but had {}", before.last);
        let explained = last <= self.last || self.sends.any_unplaced();
        require!(explained, Once, "the channel ends at {last}, but sends reach only {}", self.last);
        self.last = self.last.max(last);
        Ok(())
    }

    /// An answer gives the committed position, which had reached `floor`.
    fn learn_committed(&mut self, position: Position, floor: Position, before: &Before) -> Verdict {
        let fell = position != Position::START && position < floor;
        require!(!fell, PositionsAdvance, "the committed position fell from {floor} to {position}");
        let offered = self.offered;
        let asked_for = position.seq == 0 || position <= offered;
        require!(asked_for, PositionsAdvance, "{position} is committed, but commits reach only {offered}");
        // A life that has ended was read to its end, even if no commit was answered.
        let reached = if position == Position::START { before.last } else { position };
        self.committed = self.committed.max(reached);
        self.sends.forget(self.committed);
        Ok(())
    }
}
