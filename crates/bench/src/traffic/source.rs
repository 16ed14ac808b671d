//! Turns a scenario's activities into arrivals.
//!
//! An arrival's time follows from the one before it and never from the clock, so the load is open loop.

use std::time::Duration;

use rand::{Rng, RngExt};
use rand_distr::Exp1;

use super::pick::Picker;
use super::{ChannelId, Share};
use crate::measure::ClassId;
use crate::scenario::{Action, Activity, Arrivals, Scenario};
use crate::time::{Moment, Schedule};

/// One thread's share of an activity.
#[derive(Debug)]
pub struct Source {
    pub activity: Activity,
    pub class: ClassId,
    first_channel: ChannelId,
    /// `None` if the activity makes its own channels.
    picker: Option<Picker>,
    per_s: f64,
    /// What the scenario's present step multiplies `per_s` by.
    factor: f64,
    /// Since the activity began. Gaps can be shorter than the microseconds of a `Moment`.
    elapsed_s: f64,
    /// How many gaps ahead the next arrival lies, if they are even.
    even_gaps: f64,
}

impl Source {
    /// The activities that have any channel in this share.
    pub fn all(scenario: &Scenario, share: Share) -> Vec<Source> {
        let (mut sources, mut first_channel) = (vec![], ChannelId(0));
        for (class, spec) in (0..).map(ClassId).zip(scenario.classes.values()) {
            for activity in spec.activities.values().filter(|activity| activity.per_s > 0.0) {
                let (picker, fraction) = match activity.action {
                    Action::Converse(_) => (None, 1.0 / share.count as f64),
                    _ => match Picker::new(activity.pick, spec.channels, share) {
                        Some((picker, fraction)) => (Some(picker), fraction),
                        None => continue,
                    },
                };
                sources.push(Source {
                    activity: activity.clone(),
                    class,
                    first_channel,
                    picker,
                    per_s: activity.per_s * fraction,
                    factor: scenario.rate_factor(Duration::ZERO),
                    elapsed_s: 0.0,
                    // Keeps the even arrivals of different threads apart.
                    even_gaps: (share.index as f64 + 0.5) / share.count as f64,
                });
            }
            first_channel.0 += share.items(spec.channels).count() as u32;
        }
        sources
    }

    /// Draws the time of the next arrival. `None` once the activity is over.
    pub fn advance(
        &mut self,
        scenario: &Scenario,
        schedule: &Schedule,
        random: &mut impl Rng,
    ) -> Option<Moment> {
        let from = self.activity.from.map_or(schedule.warm_up, |from| schedule.start + from);
        let to = self.activity.to.map_or(schedule.end, |to| schedule.end.min(schedule.start + to));
        let after = |seconds: f64| Moment(from.0.saturating_add((seconds * 1e6) as u64));
        let gaps = match self.activity.arrivals {
            Arrivals::Poisson => random.sample(Exp1),
            Arrivals::Even => std::mem::replace(&mut self.even_gaps, 1.0),
        };
        self.factor = scenario.rate_factor(after(self.elapsed_s).since(schedule.start));
        self.elapsed_s += gaps / (self.per_s * self.factor);
        Some(after(self.elapsed_s)).filter(|&at| at < to)
    }

    /// Draws an arrival's channel. `None` if the activity makes its own.
    pub fn pick(&mut self, random: &mut impl Rng) -> Option<ChannelId> {
        Some(ChannelId(self.first_channel.0 + self.picker.as_mut()?.pick(self.per_s * self.factor, random)))
    }
}
