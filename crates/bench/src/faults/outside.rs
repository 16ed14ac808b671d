//! Keeps the record of faults that somebody else causes, at the times and nodes that the scenario names.
//!
//! Stalls and bystanders are then counted just as for a run's own faults. Nothing here can tell whether
//! a fault really happened, so compare the series with the plan.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use runnel_client::ShardId;

use super::{Disturbance, Record};
use crate::cluster::probe::Survey;
use crate::scenario::FaultKind;
use crate::stage::Stage;
use crate::time::{Moment, Schedule};

/// Every part of a run asks every node, so not too often.
const SURVEY_GAP: Duration = Duration::from_secs(1);

/// Returns once the cluster is whole after the last fault, or the measured time is over.
pub fn observe(
    stage: &Stage,
    schedule: &Schedule,
    disturbance: &Disturbance,
    addresses: &[SocketAddr],
) -> Vec<Record> {
    let (faults, clock) = (&stage.scenario.outside, stage.clock);
    let sleep_until = |at: Moment| thread::sleep(at.since(clock.now()));
    let mut records: Vec<Record> = vec![];
    for (index, fault) in faults.iter().enumerate() {
        let began = schedule.start + fault.at;
        sleep_until(began);
        if records.iter().all(|record| record.recovered.is_some()) {
            disturbance.end_all(began);
        }
        for shard in &stage.description.shards {
            if shard.nodes.iter().any(|node| fault.nodes.contains(node)) {
                disturbance.begin(ShardId(shard.id));
            }
        }
        let what = fault.what.clone();
        records.push(Record::new(FaultKind::Outside, what, began));

        let next = faults.get(index + 1).map_or(schedule.end, |next| schedule.start + next.at);
        let mut due = began + fault.lasts;
        // A survey of silent nodes takes a while, and must not make the next fault late.
        while due + 2 * SURVEY_GAP < next {
            sleep_until(due);
            if Survey::take(addresses).unready().is_none() {
                records
                    .iter_mut()
                    .for_each(|record| record.recovered = record.recovered.or(Some(clock.now())));
                break;
            }
            due = clock.now() + SURVEY_GAP;
        }
    }
    records
}
