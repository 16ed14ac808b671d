//! Faults: planned from the seed, and for nodes carried out on a local cluster and undone.

mod director;
mod disturbance;
pub mod network;
pub mod outside;
mod plan;

pub use director::Director;
pub use disturbance::Disturbance;
pub use plan::{Plan, Record};
