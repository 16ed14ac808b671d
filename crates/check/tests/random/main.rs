//! The judge against random histories from a model: none of the correct ones may fail, and each of the
//! model's bugs must be found.

mod broker;
mod client;
mod world;

use std::collections::BTreeSet;

use rayon::prelude::*;
use runnel_check::{Promise, Status, check};

use broker::Bug;

/// `RUNNEL_CHECK_SEEDS` asks for another number.
const CORRECT_SEEDS: u64 = 3_000;
const SEEDS_FOR_A_BUG: u64 = 200;

#[test]
fn correct_histories_pass_and_exercise_every_promise() {
    let seeds = std::env::var("RUNNEL_CHECK_SEEDS").map_or(CORRECT_SEEDS, |seeds| seeds.parse().unwrap());
    let held = (0..seeds).into_par_iter().flat_map_iter(|seed| {
        let report = check(&world::history(seed, None));
        assert!(report.passed(), "seed {seed}: {report}");
        report.promises(Status::Held)
    });
    // The model has no pools. The simulator exercises those promises, on the real broker.
    let modelled = Promise::ALL.into_iter().filter(|it| !matches!(it, Promise::Loans | Promise::Lending));
    assert_eq!(held.collect::<BTreeSet<_>>(), modelled.collect());
}

#[test]
fn each_bug_of_the_model_breaks_its_promise() {
    for (bug, promise) in [
        (Bug::ForgetsSendAtFailover, Promise::Durable),
        (Bug::ForgetsCommitAtFailover, Promise::Durable),
        (Bug::KeepsCursorAtHandBack, Promise::Ordered),
        (Bug::AppliesSendTwice, Promise::Once),
        (Bug::AcceptsStaleHolder, Promise::NewestAttachWins),
        (Bug::ForgetsSuspensionAtFailover, Promise::Suspension),
        (Bug::IgnoresSuspension, Promise::Suspension),
        (Bug::HolderOverrulesOperator, Promise::Suspension),
        (Bug::ReclaimsUnread, Promise::Reclaiming),
        (Bug::ReclaimsSuspended, Promise::Reclaiming),
        (Bug::InspectIsActivity, Promise::Reclaiming),
        (Bug::IgnoresBackoff, Promise::Fail),
    ] {
        let is_caught = |seed: &u64| {
            check(&world::history(*seed, Some(bug))).promises(Status::Violated).contains(&promise)
        };
        let caught = (0..SEEDS_FOR_A_BUG).into_par_iter().filter(is_caught).count();
        println!("{bug:?}: caught in {caught} of {SEEDS_FOR_A_BUG} histories");
        assert!(caught > 0, "{bug:?} did not break {promise}");
    }
}
