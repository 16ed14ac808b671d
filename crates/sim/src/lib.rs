//! Runs Runnel's production broker, store and client in one thread, on a clock and a network that a
//! seed decides. The same seed does the same thing, down to the last packet.
//!
//! - [`World`] is the machines, the wires between them and what can be done to both. A test can
//!   script it. All the while its `audit` asserts what clients can't see.
//! - In a world with `streams`, a `model` replays the log and judges every answer by it.
//! - [`simulate`] draws a world from a seed, puts a `workload`, a `nemesis` and perhaps an `operator`
//!   on it, and then ends it as a script would: it heals, requires progress, reads everything back and
//!   judges the history.
//!
//! Every failure is a panic. `docs/internals/simulation.md` says how to run seeds and look into one.

mod agenda;
mod audit;
mod availability;
mod chance;
mod coverage;
mod crowding;
mod ending;
mod endurance;
mod erasing;
mod haunting;
mod lending;
mod model;
mod nemesis;
mod operator;
mod outage;
mod pools;
mod record;
mod repairs;
mod rest;
mod run;
mod service;
mod setup;
mod streams;
mod workload;
mod world;

pub use availability::{Allowance, AvailabilityWatch};
pub use chance::Chance;
pub use coverage::Coverage;
pub use crowding::Crowd;
pub use record::{EPOCH, Subject};
pub use run::{
    AIMED_DAMAGE, CHANGING, COLD, CROWDED, CROWDED_STORMS, Campaign, DAMAGED_AGAIN, DAMAGING, DRIFTING,
    EFFECTS, ERASING, Failure, GRAY, LAST_COPIES, LASTING, LEAPING, LEAPS_AND_RESTARTS, LOW_LIMITS,
    MANY_BAD_DISKS, MORE_LASTING, ONE_WORKER, OVERLAPPING, PEAKING, POOLED, RESTORING, SECOND_FAULTS,
    SLOW_LINKS, SPLITTING, STRAINED, STREAMING, TAILING, Transcript, UNREACHABLE, UPGRADING, simulate,
    simulate_all, simulate_lasting,
};
pub use service::ServiceWatch;
pub use setup::Setup;
pub use world::{Backup, BucketHealth, ClientId, Damage, HoldId, Terms, Ticket, WorkerId, World};
