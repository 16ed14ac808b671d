//! The faults that a run is to have, and the record of those that it had.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{SliceRandom, index};
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::scenario::{Fault, FaultKind, Scenario, Target};
use crate::time::{Moment, Schedule};

/// Keeps a `draw` with no gap from going on for ever.
const MIN_GAP: Duration = Duration::from_millis(100);

/// The faults of a run in the order of their times. Every process of the run makes the same plan.
#[derive(Clone, Debug)]
pub struct Plan {
    pub of_nodes: Vec<Fault>,
    /// With the numbers of the agents that each hits.
    pub of_agents: Vec<(Fault, Vec<usize>)>,
}

impl Plan {
    pub fn new(scenario: &Scenario, seed: u64) -> Plan {
        let mut random = StdRng::seed_from_u64(seed);
        let mut faults = scenario.faults.clone();
        if let Some(draw) = &scenario.draw {
            let (mut at, mut deck) = (Duration::ZERO, vec![]);
            while at < scenario.measure {
                at += draw.every.draw(&mut random).max(MIN_GAP);
                if deck.is_empty() {
                    deck.clone_from(&draw.kinds);
                    deck.shuffle(&mut random);
                }
                let kind = deck.pop().expect("a draw has kinds");
                let node = if random.random() { Target::Any } else { Target::Leader };
                let lasts = draw.lasts.draw(&mut random);
                faults.push(Fault::new(at, kind, lasts, node));
            }
        }
        faults.retain(|fault| fault.at < scenario.measure);
        faults.sort_by_key(|fault| fault.at);
        let (of_agents, of_nodes): (Vec<_>, _) =
            faults.into_iter().partition(|fault| fault.kind.hits_agents());
        let with_agents = |fault: Fault| {
            (fault, index::sample(&mut random, scenario.agents, fault.agents.min(scenario.agents)).into_vec())
        };
        Plan { of_nodes, of_agents: of_agents.into_iter().map(with_agents).collect() }
    }

    /// Faults of agents always happen on time.
    pub fn agent_records(&self, schedule: &Schedule) -> impl Iterator<Item = Record> {
        self.of_agents.iter().map(|(fault, agents)| {
            let began = schedule.start + fault.at;
            let (what, recovered) = (format!("agents {agents:?}"), Some(began + fault.lasts));
            Record { recovered, ..Record::new(fault.kind, what, began) }
        })
    }
}

/// A fault that happened.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub kind: FaultKind,
    /// Whom it hit.
    pub what: String,
    pub began: Moment,
    /// How many entries a replica's log was behind its leader's just before, at most, in a run that asks.
    #[serde(default)]
    pub lag_entries: Option<u64>,
    /// From the node's start to its saying that it serves.
    pub restart: Option<Duration>,
    /// When the cluster was next seen to be whole.
    pub recovered: Option<Moment>,
    /// When `runnel cluster wait` next succeeded, in a run that has a use for it.
    pub rested: Option<Moment>,
}

impl Record {
    pub fn new(kind: FaultKind, what: String, began: Moment) -> Record {
        Record { kind, what, began, lag_entries: None, restart: None, recovered: None, rested: None }
    }
}
