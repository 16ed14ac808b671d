//! All that a run has seen, before any of it is summarised. The parts of one run add up exactly.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use runnel_check::availability::Exercised;
use serde::{Deserialize, Serialize};

use crate::faults::{Placement, Record};
use crate::measure::meter::Reading;
use crate::measure::stages::Stages;
use crate::measure::{Tally, Usage};
use crate::time::Moment;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub scenario: String,
    pub seed: u64,
    /// How many processes shared the load.
    pub parts: u64,
    /// Which of them this is, from 0.
    pub part: u64,
    pub nodes: usize,
    #[serde(default)]
    pub zones: u32,
    pub agents: usize,
    /// Those of the nodes and of the generator.
    pub cores: (usize, usize),
    pub classes: Vec<String>,
    pub steps: usize,
    /// The p99 up to which a step counts as held.
    pub held_p99: Duration,
    /// How long the cluster is given to settle after a fault or a step has begun.
    pub settle: Duration,
    /// Of the measured time.
    pub start: Moment,
    pub faults_planned: usize,
    /// In the order in which they began.
    pub faults: Vec<Record>,
    pub placement: Option<Placement>,
    pub tally: Tally,
    pub cold: Option<crate::cold::Seen>,
    /// For each second, or empty where there is no `/proc`.
    pub usage: Vec<Usage>,
    pub counters: Counters,
    /// The nodes' stages over the measured time, and in each second if the scenario asks for that.
    #[serde(default)]
    pub stages: Stages,
    #[serde(default)]
    pub stages_by_second: Vec<Stages>,
    /// Of each part's history.
    pub judgments: Vec<runnel_check::Report>,
    /// How often promises 11 and 12 applied, if they were judged.
    pub availability: Option<Exercised>,
}

/// What the nodes say of themselves, added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    /// Over the measured time.
    pub change: BTreeMap<String, i64>,
    pub at_end: BTreeMap<String, u64>,
    /// How far the shards' terms rose.
    pub elections: u64,
}

impl Measurements {
    /// Every part has seen the same nodes and faults, so those are taken from the first.
    pub fn merge(mut parts: Vec<Measurements>) -> Result<Measurements> {
        parts.sort_by_key(|part| part.part);
        ensure!(parts.is_sorted_by(|a, b| a.part < b.part), "a part is named twice");
        let (count, mut parts) = (parts.len() as u64, parts.into_iter());
        let mut whole = parts.next().context("there is nothing to merge")?;
        ensure!(count == whole.parts, "the run had {} parts, not {count}", whole.parts);
        for part in parts {
            let run = |it: &Measurements| (it.scenario.clone(), it.seed, it.start, it.tally.seconds.len());
            ensure!(run(&part) == run(&whole), "the parts differ in their scenario, seed or times");
            whole.tally = whole.tally.plus(part.tally);
            whole.cores.1 += part.cores.1;
            whole.usage.iter_mut().zip(&part.usage).for_each(|(sum, usage)| sum.add(usage));
            whole.judgments.extend(part.judgments);
        }
        Ok(whole)
    }

    /// Adds what a meter read on one of the nodes' machines, as far as that falls in the measured time.
    pub fn add_readings(&mut self, readings: &[Reading]) {
        let first = (self.start.millis() + 500) / 1_000 + 1;
        self.usage.resize(self.tally.seconds.len(), Usage::default());
        for Reading { until, usage } in readings {
            if let Some(sum) = until.checked_sub(first).and_then(|second| self.usage.get_mut(second as usize))
            {
                sum.add(usage);
            }
        }
    }
}
