//! Runnel's load generator: scenarios, load and faults. It sees the broker only as a client does, and
//! as processes. `docs/reference/benchmarks.md` says how to use it, and what exactly it counts.
//!
//! A `run` reads a `scenario` and starts a [`cluster`]. Threads offer the scenario's `traffic`, either through the
//! client library (`load`) or without it (`light`). They take every answer to the `audit` and to what they
//! `measure`, while `faults` harms the nodes. The `report` is made from the sum.

mod audit;
pub mod cluster;
mod cold;
mod command;
mod faults;
mod light;
mod load;
mod machine;
mod measure;
mod progress;
mod readers;
mod report;
mod run;
mod scenario;
mod stage;
mod time;
mod traffic;

pub use command::{Args, run};
