//! Turns a scenario's activities into arrivals, and an arrival into calls.
//!
//! An arrival's time follows from the one before it and never from the clock, so the load is open loop.

use std::time::Duration;

use rand::RngExt;
use rand_distr::Exp1;
use runnel_check::history::SuspendEnd;

use super::pick::Picker;
use super::state::{ChannelId, Chore, Hold, HoldState, Step};
use super::worker::Worker;
use crate::measure::ClassId;
use crate::scenario::{Action, Activity, Arrivals, Suspender};
use crate::time::{Moment, Schedule};

/// A worker's share of an activity.
#[derive(Debug)]
pub struct Source {
    index: usize,
    pub activity: Activity,
    class: ClassId,
    first_channel: ChannelId,
    /// `None` if the activity makes its own channels.
    picker: Option<Picker>,
    per_s: f64,
    /// Since the warm-up began. Gaps can be shorter than the microseconds of a `Moment`.
    elapsed_s: f64,
}

impl Worker {
    /// Adds the standing channels, and returns the activities that have any on this worker.
    pub fn populate(&mut self) -> Vec<Source> {
        let (stage, share) = (self.stage.clone(), self.share);
        let own = stage.scenario.classes.values().map(|spec| share.items(spec.channels).count());
        // Spare room costs nothing until it is used, and growing would stall the measured time.
        self.channels.reserve(2 * own.sum::<usize>());
        let mut sources = vec![];
        for (class, spec) in (0..).map(ClassId).zip(stage.scenario.classes.values()) {
            let first_channel = ChannelId(self.channels.len() as u32);
            for _ in share.items(spec.channels) {
                self.add_channel(class);
            }
            for activity in spec.activities.values().filter(|activity| activity.per_s > 0.0) {
                let (picker, fraction) = match activity.action {
                    Action::Converse(_) => (None, 1.0 / share.count as f64),
                    _ => match Picker::new(activity.pick, spec.channels, share) {
                        Some((picker, fraction)) => (Some(picker), fraction),
                        None => continue,
                    },
                };
                let (index, activity, per_s) = (sources.len(), activity.clone(), activity.per_s * fraction);
                sources.push(Source { index, activity, class, first_channel, picker, per_s, elapsed_s: 0.0 });
            }
        }
        sources
    }

    pub fn plan_first_arrival(&mut self, source: &mut Source, schedule: &Schedule) {
        let from = source.activity.from.map_or(schedule.warm_up, |from| schedule.start + from);
        source.elapsed_s = from.since(schedule.warm_up).as_secs_f64();
        // Keeps the even arrivals of different workers apart.
        let phase = (self.share.index as f64 + 0.5) / self.share.count as f64;
        self.plan_arrival(source, schedule, from, phase);
    }

    pub fn arrive(&mut self, source: &mut Source, schedule: &Schedule, at: Moment) {
        let now = self.now();
        if let Some(second) = self.tally.second(at) {
            second.lag.record(now.since(at));
        }
        let channel = match &mut source.picker {
            Some(picker) => ChannelId(source.first_channel.0 + picker.pick(&mut self.random)),
            None => self.add_channel(source.class),
        };
        self.act(source, channel, schedule, at);
        self.plan_arrival(source, schedule, at, 1.0);
    }

    /// `even_gaps` is how far ahead the arrival lies if they are even.
    fn plan_arrival(&mut self, source: &mut Source, schedule: &Schedule, after: Moment, even_gaps: f64) {
        let gaps = match source.activity.arrivals {
            Arrivals::Poisson => self.random.sample(Exp1),
            Arrivals::Even => even_gaps,
        };
        source.elapsed_s +=
            gaps / (source.per_s * self.stage.scenario.rate_factor(after.since(schedule.start)));
        let at = schedule.warm_up + Duration::try_from_secs_f64(source.elapsed_s).unwrap_or(Duration::MAX);
        if at < source.activity.to.map_or(schedule.end, |to| schedule.end.min(schedule.start + to)) {
            self.plan(at, Step::Arrival(source.index));
        }
    }

    /// An action that the channel's state rules out, such as moving one that is between holders, is skipped.
    fn act(&mut self, source: &Source, channel: ChannelId, schedule: &Schedule, at: Moment) {
        self.channels[channel].touched = true;
        match source.activity.action {
            Action::Send {} => self.send(channel, at),
            Action::TakeOver {} => {
                if let Some(&Hold { agent, state: HoldState::Held { .. }, .. }) = self.hold(channel) {
                    self.attach(channel, Some(agent), at);
                }
            }
            Action::Move { away, waiting } => {
                let Some(except) = self.holder(channel).map(|(hold, _)| hold.agent) else { return };
                self.detach(channel);
                (0..waiting).for_each(|_| self.send(channel, at));
                let back = at + away.draw(&mut self.random);
                self.plan(back, Step::Attach { channel, except });
            }
            Action::Wake { stay } => {
                if self.channels[channel].hold.is_none() && self.channels[channel].chore == Chore::None {
                    self.attach(channel, None, at);
                    let leaves = at + stay.draw(&mut self.random);
                    self.plan(leaves, Step::Leave(channel));
                }
                self.send(channel, at);
            }
            Action::Suspend { .. } if self.channels[channel].paused => {}
            Action::Suspend { by, lasts, until, waiting, resumed } => {
                let end = match lasts {
                    Some(lasts) => SuspendEnd::ForMs(lasts.draw(&mut self.random).as_millis() as u64),
                    None => SuspendEnd::UntilMs((schedule.start + until.unwrap_or_default()).millis()),
                };
                let resumed = self.random.random_bool(resumed);
                self.suspend(channel, by == Suspender::Holder, end, waiting, resumed);
            }
            Action::Fail {} => {
                self.channels[channel].fail_next = true;
                self.send(channel, at);
            }
            Action::Leave { away } => self.leave_pool(source.class, away, at),
            Action::Read {} => self.read(channel),
            Action::Inspect {} => self.inspect(channel),
            Action::Converse(conversation) => {
                self.begin_conversation(channel, source.index, &conversation, at)
            }
        }
    }
}
