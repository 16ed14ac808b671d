//! What happens to a hold, from the answer to its attach to its end. An agent commits each message as
//! soon as it has taken it, and attaches again if it loses a channel that it still wants.

use std::time::Duration;

use runnel_check::Promise;
use runnel_check::history::HoldEndReason;
use runnel_client::{Code, Error, Held, Holder, Message, Outcome, Position};

use super::agents::{AgentId, Condition};
use super::backlog::{Backlog, Release};
use super::state::{AttachTiming, ChannelId, Hold, HoldSlot, HoldState, Step};
use super::worker::Worker;
use crate::audit::{SendNumber, Verdict, Violation, body};
use crate::measure::End;
use crate::time::Moment;

impl Worker {
    pub fn on_attached(&mut self, slot: HoldSlot, outcome: Outcome<(Holder, Held)>) {
        let now = self.now();
        let HoldState::Attaching { ref asked, timing } = self.holds[slot].state else {
            panic!("the client library answered an attach twice");
        };
        let (asked, channel) = (**asked, asked.channel);
        self.record_attach(&asked, outcome.as_ref().map(|(_, held)| held), now);
        self.call_ended(&asked, outcome.as_ref().err());
        let verdict = match outcome {
            Ok((holder, Held { committed, .. })) => {
                let rules = self.class(channel).rules;
                let (audit, verdict) =
                    self.channels[channel].ledger.attached(committed, &asked.before, now, &rules);
                self.holds[slot].state = HoldState::Held { holder, audit };
                self.time_attach(channel, timing, committed, asked.before.last, now);
                verdict
            }
            Err(failure) => {
                self.holds[slot].state = HoldState::Failed { timing };
                self.retry_later(channel, failure.code(), now);
                self.check_cause(&asked, &failure)
            }
        };
        self.judge(channel, verdict);
        self.advance(channel);
    }

    pub fn on_message(&mut self, slot: HoldSlot, message: &Message) {
        let Hold { channel, agent, .. } = self.holds[slot];
        if !self.agents.is_running(agent) {
            return;
        }
        let now = self.now();
        self.record_delivery(slot, message, now);
        let earlier_life = self.channels[channel].ledger.last().life;
        let verdict = body::check(self.key(channel), &message.body).and_then(|number| {
            let verdict = self.check_delivery(slot, number, message.position, now);
            self.time_delivery(channel, number, now);
            verdict
        });
        self.judge(channel, verdict);
        self.count_birth(channel, earlier_life, now);
        // When many pauses end at once, a delivery can overtake the step that ends its channel's pause.
        if self.channels[channel].paused
            && self.pauses[&channel].ends <= now
            && !self.pauses[&channel].awaits_resume
        {
            self.unpause(channel, self.pauses[&channel].ends);
        }

        let state = &mut self.channels[channel];
        if state.hold == Some(slot) {
            let fails = !state.paused && std::mem::take(&mut state.fail_next);
            self.time_backlog(channel, message.position, now);
            if fails {
                return self.fail(channel);
            }
        }
        if self.class(channel).awaits_commits {
            self.commit(slot, message.position);
        } else {
            self.commit_unawaited(slot, message.position, now);
        }
    }

    pub fn on_handed_back(&mut self, slot: HoldSlot, held: &Held) {
        self.record_hand_back(slot, self.now());
        if let Hold { channel, state: HoldState::Held { ref mut audit, .. }, .. } = self.holds[slot] {
            let verdict = audit.handed_back(held.committed);
            self.judge(channel, verdict);
        }
    }

    pub fn on_lost(&mut self, slot: HoldSlot, error: &Error) {
        let Hold { channel, agent, id, .. } = self.holds[slot];
        let now = self.now();
        let reason = match error.code() {
            Code::Displaced => HoldEndReason::Displaced,
            Code::LoanOverrun => HoldEndReason::Overrun,
            _ => HoldEndReason::Lost,
        };
        if self.is_pooled(channel) {
            self.count_end("loan", End::Lost(error.code()));
            return self.end_loan(slot, reason);
        }
        self.record_end((agent, channel, id), reason, now);
        if error.code() == Code::Displaced && !self.may_be_displaced(channel, id) {
            let what = "the newest holder was told that it is displaced".to_owned();
            self.judge(channel, Err(Violation { promise: Promise::NewestAttachWins, what }));
        }
        self.holds.remove(slot.0 as usize);
        if self.channels[channel].hold != Some(slot) {
            return;
        }
        self.channels[channel].hold = None;
        self.count_end("hold", End::Lost(error.code()));
        match self.agents[agent].condition {
            Condition::Killed { outage } if outage > Duration::ZERO => {
                self.plan(now + outage, Step::Attach { channel, except: agent });
            }
            _ => self.attach(channel, None, now),
        }
    }

    /// Whatever a killed or frozen agent holds, or has yet to send, waits for it and not for the broker.
    pub fn excuse_agent(&mut self, agent: AgentId) {
        let asked =
            self.calls.iter().filter(|(_, asked)| asked.agent == agent).map(|(_, asked)| asked.channel);
        for channel in self.held_by(agent).chain(asked).collect::<Vec<_>>() {
            self.excuse(channel);
        }
    }

    pub fn thaw(&mut self, agent: AgentId, since: Moment) {
        self.agents.thaw(agent);
        let now = self.now();
        self.record_freeze(agent, since, now);
        for (_, hold) in self.holds.iter_mut().filter(|(_, hold)| hold.agent == agent) {
            if let HoldState::Attaching { timing, .. } | HoldState::Failed { timing } = &mut hold.state {
                timing.frozen += now.since(since.max(timing.scheduled));
            }
        }
        for channel in self.held_by(agent).collect::<Vec<_>>() {
            self.advance(channel);
        }
    }

    fn held_by(&self, agent: AgentId) -> impl Iterator<Item = ChannelId> {
        self.holds.iter().filter(move |(_, hold)| hold.agent == agent).map(|(_, hold)| hold.channel)
    }

    fn check_delivery(
        &mut self,
        slot: HoldSlot,
        number: SendNumber,
        position: Position,
        now: Moment,
    ) -> Verdict {
        let Hold { channel, id, .. } = self.holds[slot];
        let (successor, is_loan) = (self.successor(channel, id), self.is_pooled(channel));
        let HoldState::Held { audit, .. } = &mut self.holds[slot].state else {
            panic!("the client library delivered before it answered the attach");
        };
        let state = &mut self.channels[channel];
        state.ledger.check_delivery(audit, successor.as_ref(), number, position)?;
        let Some(pause) = state.paused.then(|| &self.pauses[&channel]) else { return Ok(()) };
        // A loan gets its number when it is taken, and may have begun before that.
        let bound = pause.asked_by == Some(id) || id >= pause.first_later_hold && !is_loan;
        pause.audit.map_or(Ok(()), |suspension| suspension.check(number, bound, now))
    }

    fn time_attach(
        &mut self,
        channel: ChannelId,
        timing: AttachTiming,
        committed: Position,
        last: Position,
        now: Moment,
    ) {
        let Some(second) = self.tally.second(timing.scheduled) else { return };
        let since = timing.scheduled + timing.frozen;
        second.attaches.end(now.since(since));
        if committed != Position::START && committed < last && !self.channels[channel].paused {
            self.backlogs.insert(channel, Backlog::new(Release::Attach, since, last));
        }
    }

    fn time_delivery(&mut self, channel: ChannelId, number: SendNumber, now: Moment) {
        let channel = &mut self.channels[channel];
        let Some(timing) = channel.ledger.delivered(number) else { return };
        self.delivered += 1;
        self.tally.count(now, |second| &mut second.delivered);
        if let Some(timing) = timing {
            let disturbed = self.disturbance.since(channel.shard, timing.scheduled);
            self.tally.end_wait(channel.class, timing, now, disturbed);
        }
    }

    fn time_backlog(&mut self, channel: ChannelId, position: Position, now: Moment) {
        let Some(backlog) = self.backlogs.get_mut(&channel) else { return };
        backlog.time_delivery(position, now, &mut self.tally);
        if position >= backlog.last {
            self.backlogs.remove(&channel);
        }
    }
}
