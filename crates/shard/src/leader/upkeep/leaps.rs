//! What a leader says in the log while most wall clocks disagree with the log's time. They may have been set right.

use std::time::Duration;

use runnel_model::channel::Lead;
use runnel_model::command::Command;
use runnel_model::ids::{LogTime, TopicId};
use runnel_model::time::Instant;
use runnel_proto::ShardId;

use crate::leader::context::LeaderContext;

/// The lead is logged again once it is out by more than so many milliseconds.
pub const LEAD_TOLERANCE: u64 = 300;
/// The end of a false leap is logged again after this long, if it has not been applied.
const REPEAT_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Leaps {
    proposed_lead: Option<Lead>,
    /// The time to which this leader has last proposed to leap. The clocks may go further before that is applied.
    proposed_leap: LogTime,
    /// The start of the cluster whose gap this leader has proposed last.
    proposed_power_on: Option<u64>,
    /// The greatest lag that has been logged since most wall clocks were last not ahead.
    logged_lag: u64,
    may_repeat_at: Instant,
}

impl Leaps {
    /// Logs what has changed about the clocks.
    pub fn review(&mut self, cx: &mut LeaderContext) {
        let is_settled = cx.view.clock.is_settled(cx.now);
        // A restore's gap must come before the first session, since it begins a generation.
        if cx.shard == ShardId::CONTROL || !is_settled && !cx.state.summary.is_newly_restored {
            return;
        }
        cx.time();
        let powered_on_at = cx.view.clock.powered_on_at;
        if let Some(to) = cx.term.unlogged_gap().filter(|_| Some(powered_on_at) > self.proposed_power_on) {
            self.proposed_power_on = Some(powered_on_at);
            cx.proposals.push(Command::Gap { to, powered_on_at }, cx.now);
        }
        if !is_settled {
            return;
        }
        if let Some(to) = cx.term.unlogged_leap().filter(|_| self.proposed_leap <= cx.state.summary.time) {
            self.proposed_leap = to;
            cx.proposals.push(Command::LeapTo(to), cx.now);
        }
        let (time, logged) =
            (cx.running_time(), self.proposed_lead.unwrap_or(cx.state.summary.lead.unwrap_or_default()));
        let expected = logged.at_log_time(time);
        let millis = cx.view.clock.possible_lead(time, cx.now);
        if millis.abs_diff(expected) > LEAD_TOLERANCE || millis == 0 && logged.millis != 0 {
            // A lead that has lost only a little is being made up. If that guess is wrong, the next change corrects it.
            let shrinks = millis != 0 && (millis..millis + 2 * LEAD_TOLERANCE).contains(&expected);
            let lead =
                *self.proposed_lead.insert(Lead { millis, shrinks_from: if shrinks { time } else { 0 } });
            mark_times_of_day(cx);
            cx.proposals.push(Command::Lead(lead), cx.now);
        }
        // If the clocks are ahead again, it was their return that was false, and the dates that it dropped are needed.
        let lag = cx.view.clock.possible_lag(time, cx.now);
        if lag == 0 {
            self.logged_lag = 0;
        } else if self.logged_lag == 0 || lag > self.logged_lag + LEAD_TOLERANCE {
            self.logged_lag = lag;
            // They may have been ahead already while too few of them were heard.
            let unheard = cx.state.summary.leap_dates.iter().filter(|it| it.width >= Lead::UNKNOWN);
            let since = unheard.map(|it| it.from).fold(cx.view.clock.lags_since(), u64::min);
            cx.proposals.push(Command::DatedInLeap(since, lag), cx.now);
        }
        if cx.now >= self.may_repeat_at
            && let Some(since) = cx.view.clock.leaps_refuted_since(time)
        {
            self.refute_dates(since, time, cx);
        }
    }

    /// Takes back the dates of leaps that have come back. As much of them stays as wide bounds can hide.
    fn refute_dates(&mut self, since: LogTime, time: LogTime, cx: &mut LeaderContext) {
        let width = cx.view.clock.hidden_lag(time, cx.now);
        let dates = cx.state.summary.leap_dates.iter();
        let refuted = dates.filter(|it| it.from >= since || it.is_refuted_at(time));
        let is_news = refuted.clone().any(|it| width == 0 || it.width > width + LEAD_TOLERANCE);
        let Some(from) = refuted.map(|it| it.from).min().filter(|_| is_news) else { return };
        self.may_repeat_at = cx.now + REPEAT_GAP;
        let hidden = (width != 0).then_some(Command::DatedInLeap(from, width));
        let commands = [Command::ClocksAgree, Command::NoLeapSince(since)];
        cx.proposals.push_together(commands.into_iter().chain(hidden), cx.now);
    }

    /// Call before logging a call that has a time of day.
    pub fn expect_time_of_day(&mut self, topic: TopicId, cx: &mut LeaderContext) {
        self.review(cx);
        if !cx.state.summary.eras(topic).is_some_and(|eras| eras.has_times_of_day) {
            cx.proposals.push(Command::TimesOfDay(topic), cx.now);
        }
    }
}

/// Has all that format 6 has suspended count as suspended until a time of day, since its records do not tell. Call before logging a
/// lead, or a suspension for a duration, which must not be taken for one of those.
pub fn mark_times_of_day(cx: &mut LeaderContext) {
    if !cx.state.summary.marks_times_of_day {
        cx.proposals.push(Command::MarkTimesOfDay, cx.now);
    }
}
