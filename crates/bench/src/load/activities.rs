//! Turns an arrival into calls.

use rand::RngExt;
use runnel_check::history::SuspendEnd;

use super::state::{ChannelId, Chore, Hold, HoldState, Step};
use super::worker::Worker;
use crate::measure::ClassId;
use crate::scenario::{Action, Suspender};
use crate::time::{Moment, Schedule};
use crate::traffic::Source;

impl Worker {
    /// Adds the standing channels.
    pub fn populate(&mut self) {
        let (stage, share) = (self.stage.clone(), self.share);
        let own = stage.scenario.classes.values().map(|spec| share.items(spec.channels).count());
        // Spare room costs nothing until it is used, and growing would stall the measured time.
        self.channels.reserve(2 * own.sum::<usize>());
        for (class, spec) in (0..).map(ClassId).zip(stage.scenario.classes.values()) {
            for _ in share.items(spec.channels) {
                self.add_channel(class);
            }
        }
    }

    /// `index` is the source's place among the worker's.
    pub fn plan_arrival(&mut self, index: usize, source: &mut Source, schedule: &Schedule) {
        if let Some(at) = source.advance(&self.stage.scenario, schedule, &mut self.random) {
            self.plan(at, Step::Arrival(index));
        }
    }

    pub fn arrive(&mut self, index: usize, source: &mut Source, schedule: &Schedule, at: Moment) {
        let now = self.now();
        if let Some(second) = self.tally.second(at) {
            second.lag.record(now.since(at));
        }
        let channel = source.pick(&mut self.random).unwrap_or_else(|| self.add_channel(source.class));
        self.act(index, source, channel, schedule, at);
        self.plan_arrival(index, source, schedule);
    }

    /// An action that the channel's state rules out, such as moving one that is between holders, is skipped.
    fn act(&mut self, index: usize, source: &Source, channel: ChannelId, schedule: &Schedule, at: Moment) {
        self.channels[channel].touched = true;
        match source.activity.action {
            Action::Send {} => match self.agents.next_burst(self.channels[channel].sender, at) {
                Some(burst) => self.plan(burst, Step::Send(channel)),
                None => self.send(channel, at),
            },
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
            Action::Converse(conversation) => self.begin_conversation(channel, index, &conversation, at),
        }
    }
}
