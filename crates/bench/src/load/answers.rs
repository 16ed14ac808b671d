//! Takes the outcome of every call other than an attach to the audit and the tally, and acts on it.

use std::time::Duration;

use runnel_check::Promise;
use runnel_check::history::{HoldId, SuspendEnd};
use runnel_client::{Code, Failure, Outcome, Paused, Reply};

use super::backlog::{Backlog, Release};
use super::state::{Asked, ChannelId, Chore, HoldState, Question, Step};
use super::worker::Worker;
use crate::audit::{Suspension, Verdict, Violation};
use crate::measure::End;
use crate::time::Moment;

/// Before a call that the generator can't do without is made again.
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Worker {
    pub fn on_done(&mut self, tag: u64, outcome: Outcome<Reply>) {
        let (asked, now) = (self.calls.remove(tag as usize), self.now());
        self.record_call(&asked, &outcome, now);
        self.call_ended(&asked, outcome.as_ref().err());
        let earlier_life = self.channels[asked.channel].ledger.last().life;
        let verdict = match outcome {
            Ok(reply) => self.on_reply(&asked, reply, now),
            Err(failure) => self.on_failure(&asked, &failure, now),
        };
        self.judge(asked.channel, verdict);
        self.count_birth(asked.channel, earlier_life, now);
        self.advance(asked.channel);
    }

    pub fn call_ended(&mut self, asked: &Asked, failure: Option<&Failure>) {
        let end = match failure {
            None => End::Ok,
            Some(Failure::Refused(error)) => End::Refused(error.code()),
            Some(Failure::Unknown(error)) => End::Unknown(error.code()),
        };
        self.channels[asked.channel].ledger.ended(matches!(end, End::Unknown(_)));
        self.count_end(asked.question.name(), end);
    }

    /// Counts a birth if the channel is now known in a later life, and then the earlier life's death too.
    pub fn count_birth(&mut self, channel: ChannelId, earlier_life: u64, now: Moment) {
        if self.channels[channel].ledger.last().life > earlier_life {
            self.tally.birth(now);
            if earlier_life > 0 {
                self.tally.death(now);
            }
        }
    }

    fn on_reply(&mut self, asked: &Asked, reply: Reply, now: Moment) -> Verdict {
        let Asked { channel, ref before, question, .. } = *asked;
        let rules = self.class(channel).rules;
        match (question, reply) {
            (Question::Send { number, .. }, Reply::Sent(position)) => {
                return self.channels[channel].ledger.sent(number, position, before, now, &rules);
            }
            (Question::Commit { hold, position }, Reply::Done) => {
                self.tally.count(now, |second| &mut second.commits);
                let successor = self.successor(channel, hold);
                return self.channels[channel].ledger.commit_done(
                    position,
                    successor.as_ref(),
                    before,
                    now,
                    &rules,
                );
            }
            (Question::Read { last }, Reply::Page(page)) => {
                let key = self.key(channel);
                return self.channels[channel].ledger.replayed(&page, last, key, before, now, &rules);
            }
            (Question::Inspect, Reply::Channel(info)) => {
                return self.channels[channel].ledger.inspected(&info, before, now);
            }
            (Question::Suspend { end, waiting, resumed, .. }, Reply::Paused(paused)) => {
                let asked_end = match end {
                    SuspendEnd::ForMs(millis) => before.at + Duration::from_millis(millis),
                    SuspendEnd::UntilMs(millis) => Moment::from_millis(millis),
                };
                self.on_paused(channel, paused, Some(asked_end - rules.tolerance), resumed);
                (0..waiting).for_each(|_| self.send(channel, now));
            }
            (Question::Fail { .. }, Reply::Paused(paused)) => self.on_paused(channel, paused, None, false),
            (Question::Resume, Reply::Done) => self.unpause(channel, now),
            (Question::Delete, Reply::Done) => {
                self.channels[channel].ledger.deleted(now);
                self.plan(now + RETRY_DELAY, Step::Inspect(channel));
            }
            (Question::Detach { .. }, Reply::Done) => {}
            (question, reply) => panic!("the client library answered {question:?} with {reply:?}"),
        }
        Ok(())
    }

    fn on_failure(&mut self, asked: &Asked, failure: &Failure, now: Moment) -> Verdict {
        let (channel, unknown) = (asked.channel, matches!(failure, Failure::Unknown(_)));
        let state = &mut self.channels[channel];
        let mut retry = state.chore != Chore::None;
        let mut verdict = Ok(());
        match (asked.question, failure.code()) {
            (Question::Read { .. } | Question::Delete, Code::NoSuchChannel) => {
                return state.ledger.found_absent(&asked.before, now);
            }
            (Question::Send { number, scheduled }, _) => {
                verdict = state.ledger.send_failed(number, unknown);
                self.tally.count(scheduled, |second| &mut second.failed);
            }
            (Question::Commit { .. }, _) => retry = true,
            (Question::Suspend { .. } | Question::Fail { .. }, _) => {
                self.unpause(channel, now);
                retry = true;
            }
            (Question::Resume, _) if state.chore != Chore::Drain => {
                self.plan(now + RETRY_DELAY, Step::Resume(channel))
            }
            (Question::Inspect, _) if state.chore == Chore::Drain => state.chore = Chore::Inspect,
            (Question::Read { .. }, _) if state.chore == Chore::Finish => state.chore = Chore::Replay,
            _ => {}
        }
        if retry {
            self.retry_later(channel, failure.code(), now);
        }
        verdict.and(self.check_cause(asked, failure))
    }

    /// A failure must have a cause that can be true.
    pub fn check_cause(&self, asked: &Asked, failure: &Failure) -> Verdict {
        let possible = match (failure.code(), asked.question) {
            (Code::Overloaded | Code::DiskFull | Code::Unavailable | Code::Deadline, _) => true,
            (Code::EarlierSendRefused, Question::Send { .. }) => true,
            (Code::SessionForgotten | Code::HoldLost, _) => true,
            (Code::Closed, _) => !self.agents.is_running(asked.agent),
            // Its successor may not have been taken yet. The history says whether a loan ended rightly.
            (Code::Displaced | Code::LoanEnded | Code::LoanOverrun, _) if self.is_pooled(asked.channel) => {
                true
            }
            (Code::Displaced, question) => {
                question.hold().is_some_and(|hold| self.may_be_displaced(asked.channel, hold))
            }
            // A commit that was on its way may have covered the message.
            (Code::NothingUnread, Question::Fail { .. }) => true,
            (Code::Unread, Question::Delete) => self.channels[asked.channel].ledger.in_doubt(),
            _ => false,
        };
        let what = || format!("{} failed: {}", asked.question.name(), failure.error());
        if possible { Ok(()) } else { Err(Violation { promise: Promise::Refusal, what: what() }) }
    }

    /// Whether it is not the channel's newest hold, or an attach of unknown outcome may have come after it.
    pub fn may_be_displaced(&self, channel: ChannelId, hold: HoldId) -> bool {
        self.hold(channel).is_none_or(|newest| newest.id != hold) || self.channels[channel].ledger.in_doubt()
    }

    pub fn retry_later(&mut self, channel: ChannelId, cause: Code, now: Moment) {
        if cause == Code::Overloaded {
            self.slow_chores();
        }
        if !std::mem::replace(&mut self.channels[channel].retrying, true) {
            self.plan(now + RETRY_DELAY, Step::Retry(channel));
        }
    }

    /// Makes up for whatever failed: an attach, a commit, or a step of a chore.
    pub fn retry(&mut self, channel: ChannelId) {
        self.channels[channel].retrying = false;
        if let Some(slot) = self.channels[channel].hold {
            match self.holds[slot].state {
                HoldState::Failed { timing } => self.attach_again(slot, timing),
                HoldState::Held { audit, .. }
                    if audit.furthest() > self.channels[channel].ledger.committed() =>
                {
                    self.commit(slot, audit.furthest());
                }
                _ => {}
            }
        }
        self.advance(channel);
    }

    fn on_paused(&mut self, channel: ChannelId, paused: Paused, silent_until: Option<Moment>, resumed: bool) {
        let (rules, now) = (self.class(channel).rules, self.now());
        let ends = Moment::from_millis(paused.suspended_until.max(paused.retry_at)).max(now);
        let ledger = &mut self.channels[channel].ledger;
        ledger.paused(ends, &rules);
        let pause = self.pauses.get_mut(&channel).expect("a pause lasts while its call is on its way");
        pause.ends = ends;
        pause.awaits_resume = resumed;
        pause.first_later_hold = HoldId(self.calls_made + 1);
        // An earlier suspend or resume of unknown outcome may yet replace this one.
        let silent_until = silent_until.filter(|_| !ledger.in_doubt());
        pause.audit = silent_until.map(|ends| Suspension { ends, first_later_send: ledger.next_send() });
        match resumed {
            true => self.plan(now + ends.since(now) / 2, Step::Resume(channel)),
            false => self.plan(ends, Step::Unpause(channel)),
        }
    }

    /// From now on the channel's messages are timed again, and those that have waited are due.
    pub fn unpause(&mut self, channel: ChannelId, since: Moment) {
        self.channels[channel].paused = false;
        self.pauses.remove(&channel);
        let ledger = &self.channels[channel].ledger;
        if ledger.has_waiting() && self.holder(channel).is_some() && self.tally.measures(since) {
            self.backlogs.insert(channel, Backlog::new(Release::EndOfPause, since, ledger.last()));
        }
    }
}
