//! How one thread's agents differ: some are far busier than the rest, and some send in bursts.

use std::time::Duration;

use rand::{Rng, RngExt};
use rand_distr::weighted::WeightedAliasIndex;

use crate::scenario::Scenario;
use crate::time::Moment;

/// Agents are counted from 0 within the thread.
#[derive(Debug)]
pub struct Habits {
    weights: WeightedAliasIndex<f64>,
    /// For each agent that sends in bursts, the microseconds by which its bursts are offset.
    burst_phases: Vec<Option<u64>>,
    burst_gap: Duration,
}

impl Habits {
    pub fn new(scenario: &Scenario, agents: usize, random: &mut impl Rng) -> Habits {
        let (busy, bursts) = (scenario.busy_agents, scenario.bursts);
        let busy_count = (busy.share * agents as f64).ceil() as usize;
        let weights = (0..agents).map(|agent| if agent < busy_count { busy.times } else { 1.0 });
        // These are spread evenly, so that busy and quiet agents both have their share of them.
        let bursting_below = |agent: usize| (bursts.share * agent as f64).round();
        let phase = |agent: usize| {
            (bursting_below(agent + 1) > bursting_below(agent))
                .then(|| random.random_range(0..bursts.every.as_micros() as u64))
        };
        Habits {
            weights: WeightedAliasIndex::new(weights.collect()).expect("the scenario has been checked"),
            burst_phases: (0..agents).map(phase).collect(),
            burst_gap: bursts.every,
        }
    }

    /// Draws the agent that is to hold a channel, or to send to it.
    pub fn draw(&self, random: &mut impl Rng) -> usize {
        random.sample(&self.weights)
    }

    /// The time of an agent's first burst from `at` on. `None` if the agent sends each message at once.
    pub fn next_burst(&self, agent: usize, at: Moment) -> Option<Moment> {
        let phase = self.burst_phases[agent]?;
        Some(Moment((at.0 + phase).next_multiple_of(self.burst_gap.as_micros() as u64) - phase))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::path::Path;

    use super::*;

    #[test]
    fn in_tokens_a_tenth_of_the_agents_have_half_of_the_channels_and_a_fifth_send_in_bursts() {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../bench/scenarios/tokens.toml");
        let habits = Habits::new(&Scenario::load(&file, &[], 1.0).unwrap(), 30, &mut rand::rng());
        let to_busy = (0..57_000).filter(|_| habits.draw(&mut rand::rng()) < 3).count();
        assert!((29_000..31_000).contains(&to_busy), "{to_busy}");

        let bursts_in_a_second = |agent| {
            let times = (1_000..2_000).map(Moment::from_millis);
            let bursts =
                times.filter_map(|at| habits.next_burst(agent, at).inspect(|&burst| assert!(burst >= at)));
            bursts.collect::<BTreeSet<_>>().len()
        };
        let bursts: Vec<usize> = (0..30).map(bursts_in_a_second).filter(|&bursts| bursts > 0).collect();
        assert!(bursts.len() == 6 && bursts.iter().all(|bursts| (20..=21).contains(bursts)), "{bursts:?}");
    }
}
